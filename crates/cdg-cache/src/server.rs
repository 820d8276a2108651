//! Runs a [`Cache`] on sockets. Each connection has a task, which reads, hashes and writes outside the
//! lock of the state machine.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::routing::get;
use cdg_wire::cache_frame::{CACHE_GREETING, CACHE_GREETING_REPLY, CacheFrame};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::cache::{Cache, CacheOutput, ConnectionId, TICK_INTERVAL_MS};
use crate::config::CacheConfig;
use crate::metrics::CacheMetrics;

const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Closes the connection of a machine that has disappeared, after 30 s.
const KEEPALIVE: socket2::TcpKeepalive = socket2::TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);
#[cfg(target_os = "linux")]
const MAX_SILENCE_DURATION: Duration = Duration::from_secs(30);
/// The time to read one frame's body, or to write one batch.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One write takes frames until it has this many, or this size.
const MAX_BATCH_FRAME_COUNT: usize = 64;
const MAX_BATCH_BYTES: usize = 256 << 10;

struct Task {
    has_frames: Arc<Notify>,
    handle: AbortHandle,
}

struct State {
    cache: Cache,
    tasks: HashMap<ConnectionId, Task>,
}

#[derive(Clone)]
struct Server(Arc<Mutex<State>>);

enum Endpoint {
    Client(TcpStream),
    Peer(SocketAddr),
}

/// Serves `listener`, and `/metrics` on `metrics_listener`, until `stop_signal` completes. Returns the
/// final metrics.
pub async fn run_cache(
    config: CacheConfig,
    listener: TcpListener,
    metrics_listener: Option<TcpListener>,
    stop_signal: impl Future<Output = ()>,
) -> CacheMetrics {
    let server = Server(Arc::new(Mutex::new(State {
        cache: Cache::new(config),
        tasks: HashMap::new(),
    })));
    tokio::select! {
        () = server.accept_clients(listener) => {}
        () = server.send_ticks() => {}
        () = server.serve_metrics(metrics_listener) => {}
        () = stop_signal => {}
    }
    let state = server.0.lock();
    state.tasks.values().for_each(|task| task.handle.abort());
    state.cache.get_metrics()
}

impl Server {
    /// Passes an input to the state machine, and carries out its outputs.
    fn update_cache<T>(&self, update: impl FnOnce(&mut Cache) -> T) -> T {
        let mut state = self.0.lock();
        let result = update(&mut state.cache);
        self.run_outputs(&mut state);
        result
    }

    fn run_outputs(&self, state: &mut State) {
        while let Some(output) = state.cache.poll_output() {
            match output {
                CacheOutput::Connect {
                    connection,
                    address,
                } => self.spawn_task(state, connection, Endpoint::Peer(address)),
                CacheOutput::Wake { connection } => {
                    if let Some(task) = state.tasks.get(&connection) {
                        task.has_frames.notify_one();
                    }
                }
                CacheOutput::Close { connection } => {
                    if let Some(task) = state.tasks.remove(&connection) {
                        task.handle.abort();
                    }
                }
            }
        }
    }

    fn spawn_task(&self, state: &mut State, connection: ConnectionId, endpoint: Endpoint) {
        let (server, has_frames) = (self.clone(), Arc::new(Notify::new()));
        let notify = has_frames.clone();
        let task = tokio::spawn(async move {
            if let Err(error) = server.run_connection(connection, endpoint, &notify).await {
                tracing::debug!(connection, %error, "connection ended");
            }
            server.update_cache(|cache| cache.handle_closed(connection));
        });
        let handle = task.abort_handle();
        state.tasks.insert(connection, Task { has_frames, handle });
    }

    async fn accept_clients(&self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let mut state = self.0.lock();
                    if let Some(connection) = state.cache.accept_connection() {
                        self.spawn_task(&mut state, connection, Endpoint::Client(stream));
                    }
                    self.run_outputs(&mut state);
                }
                Err(error) => {
                    tracing::warn!(%error, "failed to accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn send_ticks(&self) {
        let (epoch, mut ticks) = (
            Instant::now(),
            interval(Duration::from_millis(TICK_INTERVAL_MS)),
        );
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.update_cache(|cache| cache.handle_tick(epoch.elapsed().as_millis() as u64));
        }
    }

    async fn serve_metrics(&self, listener: Option<TcpListener>) {
        if let Some(listener) = listener {
            let server = self.clone();
            let format_metrics =
                move || std::future::ready(server.0.lock().cache.get_metrics().format_text());
            let router = Router::new()
                .route("/metrics", get(format_metrics))
                .route("/healthz", get("ok\n"));
            if let Err(error) = axum::serve(listener, router).await {
                tracing::error!(%error, "failed to serve metrics");
            }
        }
        std::future::pending().await
    }

    async fn run_connection(
        &self,
        connection: ConnectionId,
        endpoint: Endpoint,
        has_frames: &Notify,
    ) -> io::Result<()> {
        let mut stream = timeout(GREETING_TIMEOUT, exchange_greetings(endpoint)).await??;
        let (reader, writer) = stream.split();
        tokio::select! {
            result = self.read_frames(connection, reader) => result,
            result = self.write_frames(connection, writer, has_frames) => result,
        }
    }

    async fn read_frames(&self, connection: ConnectionId, reader: ReadHalf<'_>) -> io::Result<()> {
        let mut reader = BufReader::new(reader);
        loop {
            let mut header = [0; 5];
            reader.read_exact(&mut header).await?;
            let (tag, body_bytes) = CacheFrame::decode_header(header).map_err(io::Error::other)?;
            let body = timeout(TRANSFER_TIMEOUT, read_body(&mut reader, body_bytes)).await??;
            let frame = CacheFrame::decode_body(tag, body).map_err(io::Error::other)?;
            self.update_cache(|cache| cache.handle_frame(connection, frame));
        }
    }

    async fn write_frames(
        &self,
        connection: ConnectionId,
        mut writer: WriteHalf<'_>,
        has_frames: &Notify,
    ) -> io::Result<()> {
        loop {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            self.update_cache(|cache| {
                while batch.len() < MAX_BATCH_FRAME_COUNT
                    && byte_count < MAX_BATCH_BYTES
                    && let Some(frame) = cache.poll_frame(connection)
                {
                    let parts = frame.encode_parts();
                    byte_count += parts.1.len();
                    batch.push(parts);
                }
            });
            if batch.is_empty() {
                has_frames.notified().await;
                continue;
            }
            let parts = batch
                .iter()
                .flat_map(|(head, ciphertext, tail)| [&head[..], ciphertext, tail]);
            let mut slices =
                Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new));
            timeout(TRANSFER_TIMEOUT, write_slices(&mut writer, &mut slices)).await??;
        }
    }
}

/// Nothing that a replica has chosen is sent to an address before it has answered as a cache.
async fn exchange_greetings(endpoint: Endpoint) -> io::Result<TcpStream> {
    let (mut stream, is_client) = match endpoint {
        Endpoint::Client(stream) => (stream, true),
        Endpoint::Peer(address) => (TcpStream::connect(address).await?, false),
    };
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    // Keepalive probes are sent only while no data is unacknowledged.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(MAX_SILENCE_DURATION))?;
    #[cfg(target_os = "linux")]
    disable_local_pacing(&stream);
    if is_client {
        expect_bytes(&mut stream, CACHE_GREETING).await?;
        stream.write_all(CACHE_GREETING_REPLY).await?;
    } else {
        stream.write_all(CACHE_GREETING).await?;
        expect_bytes(&mut stream, CACHE_GREETING_REPLY).await?;
    }
    Ok(stream)
}

/// Selects Reno if both ends of `stream` are on this machine. No link can be congested there, and BBR
/// would pace the segments with a timer each. See `journal/replica-kernel-time.md`.
#[cfg(target_os = "linux")]
fn disable_local_pacing(stream: &TcpStream) {
    if let (Ok(local), Ok(peer)) = (stream.local_addr(), stream.peer_addr())
        && (peer.ip() == local.ip() || peer.ip().to_canonical().is_loopback())
    {
        // Some sandboxes lack the option, which only saves CPU time.
        let _ = socket2::SockRef::from(stream).set_tcp_congestion(b"reno");
    }
}

async fn expect_bytes(stream: &mut TcpStream, expected: &[u8]) -> io::Result<()> {
    match read_body(stream, expected.len()).await? == expected {
        true => Ok(()),
        false => Err(io::Error::other(
            "the other end does not use the cache protocol",
        )),
    }
}

async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    byte_count: usize,
) -> io::Result<Vec<u8>> {
    let (mut body, mut reader) = (
        Vec::with_capacity(byte_count),
        reader.take(byte_count as u64),
    );
    while body.len() < byte_count {
        if reader.read_buf(&mut body).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(body)
}

async fn write_slices(
    writer: &mut WriteHalf<'_>,
    mut slices: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !slices.is_empty() {
        match writer.write_vectored(slices).await? {
            0 => return Err(ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut slices, byte_count),
        }
    }
    Ok(())
}
