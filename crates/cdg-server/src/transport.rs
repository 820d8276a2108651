//! TCP listeners and streams with optional TLS, shared by the three services of a node.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use cdg_client::sync::resolver::{CONNECTION_ATTEMPT_DELAY, prefer_address, resolve_name};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::ServerError;
use crate::tls::Tls;

/// Covers the TLS handshake and authentication of an accepted connection.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets one piece of an upload or download leave in one system call. The buffer holds only unsent records.
pub(crate) const MAX_TLS_BUFFER_BYTES: usize = 320 << 10;

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// The kernel takes no more data for a client while it holds this much that it has not sent, so an
/// acknowledgement does not wait behind a whole socket buffer.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// An unresponsive connection to a node is replaced after this long. Otherwise the exponential backoff
/// of TCP retransmission would keep it silent long after a partition has healed.
#[cfg(target_os = "linux")]
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub(crate) type Stream = Box<dyn Transport>;

/// Binds a listener that belongs to the current tokio runtime. An unspecified address accepts IPv4
/// and, if the machine has it, IPv6.
pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener, ServerError> {
    let bind = |address: SocketAddr| {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        TcpListener::from_std(socket.into())
    };
    let result = match address.ip().is_unspecified() {
        true => bind((Ipv6Addr::UNSPECIFIED, address.port()).into()).or_else(|_| bind(address)),
        false => bind(address),
    };
    result.map_err(|source| ServerError::Listen {
        address: address.to_string(),
        source,
    })
}

/// Returns the next connection. Errors, such as a full descriptor table, are logged and retried.
pub(crate) async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) if configure_socket(&socket).is_ok() => return (socket, address),
            // The other side has already reset the connection.
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "failed to accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Connects to the node at `name`, a `host:port`, by racing its addresses (RFC 8305). `timeout` does
/// not include the name lookup, and also bounds later retransmissions.
pub(crate) async fn connect_socket(name: &str, timeout: Duration) -> io::Result<TcpStream> {
    let (sender, resolution) = tokio::sync::oneshot::channel();
    resolve_name(name, |addresses| drop(sender.send(addresses)));
    let addresses = resolution
        .await
        .map_err(io::Error::other)?
        .map_err(io::Error::other)?;
    let socket = run_with_timeout(timeout, race_addresses(addresses)).await?;
    prefer_address(name, socket.peer_addr()?);
    configure_socket(&socket)?;
    #[cfg(target_os = "linux")]
    SockRef::from(&socket).set_tcp_user_timeout(Some(timeout.max(MIN_RETRANSMISSION_TIMEOUT)))?;
    Ok(socket)
}

async fn race_addresses(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

pub(crate) fn limit_unsent_bytes(_socket: &TcpStream) {
    // Some sandboxes lack the option, which only lowers latency.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(_socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// Performs the server side of the TLS handshake when `tls` is set.
pub(crate) async fn accept_stream(socket: TcpStream, tls: Option<&Tls>) -> io::Result<Stream> {
    Ok(match tls {
        Some(tls) => Box::new(tls.acceptor.accept(socket).await?),
        None => Box::new(socket),
    })
}

/// Runs `operation`, and reports an expired `timeout` as an I/O error.
pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(timeout, operation).await?
}
