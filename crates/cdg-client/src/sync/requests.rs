//! Blocking requests outside a thread session: administration, thread lists and deletion.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use cdg_protocol::client::SocketId;
use cdg_protocol::wire::{
    ClientDecoder, ClientEncoder, ClientFrame, Request, Response, ServerFrame, ThreadSummary,
};
use cdg_protocol::{Refusal, ThreadName, split_token};

use super::network::{Network, SocketEvent};
use super::{ServerConfig, SyncError};

const MIN_RETRY_DELAY_MS: u32 = 50;
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A node that answers no ping for this long is given up, and another is tried.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// More consecutive redirects than this are a loop between nodes with old routes.
const MAX_REDIRECT_COUNT: u32 = 3;

struct Peer {
    socket: SocketId,
    input: BytesMut,
    decoder: ClientDecoder,
    error: Option<SyncError>,
}

/// Each request follows redirects, waits when asked to, and tries the other servers, until the
/// timeout. A request whose response is lost is sent again.
pub struct RequestClient {
    servers: Vec<String>,
    secret: String,
    timeout: Duration,
    network: Network,
    /// The open connections by address.
    peers: HashMap<String, Peer>,
    /// The source of socket and request IDs.
    last_id: u64,
}

impl RequestClient {
    pub fn new(config: ServerConfig, timeout: Duration) -> Result<Self, SyncError> {
        if config.servers.is_empty() {
            return Err(SyncError::Invalid("no server address is configured".into()));
        }
        let (servers, secret) = (
            config.servers.clone(),
            split_token(&config.token).0.to_owned(),
        );
        Ok(Self {
            servers,
            secret,
            timeout,
            network: Network::new(config)?,
            peers: HashMap::new(),
            last_id: 0,
        })
    }

    pub fn send_admin(&mut self, payload: Bytes) -> Result<Bytes, SyncError> {
        match self.send_request(&Request::Admin(payload))? {
            Response::Admin(payload) => Ok(payload),
            _ => Err(SyncError::from_protocol_violation(
                "expected an administrative response",
            )),
        }
    }

    /// Lists the readable threads whose names start with `prefix`, sorted by name.
    pub fn list_threads(&mut self, prefix: &str) -> Result<Vec<ThreadSummary>, SyncError> {
        let (mut summaries, mut shard, mut after) = (Vec::new(), 0, String::new());
        loop {
            let request = Request::ListThreads {
                shard,
                prefix: prefix.to_owned(),
                after,
            };
            let Response::Threads {
                shard_count,
                threads,
                next_after,
            } = self.send_request(&request)?
            else {
                return Err(SyncError::from_protocol_violation("expected a thread list"));
            };
            summaries.extend(threads);
            after = next_after;
            shard += u32::from(after.is_empty());
            if shard >= shard_count {
                summaries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
                return Ok(summaries);
            }
        }
    }

    pub fn delete_thread(&mut self, thread: &ThreadName) -> Result<(), SyncError> {
        self.send_request(&Request::DeleteThread {
            thread: thread.clone(),
        })
        .map(drop)
    }

    pub fn send_request(&mut self, request: &Request) -> Result<Response, SyncError> {
        let deadline = Instant::now() + self.timeout;
        let (mut address, mut redirect_count) = (self.servers[0].clone(), 0);
        loop {
            let (error, delay_ms) = match self.exchange_frames(&address, request, deadline) {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(Refusal::Redirect { address: leader }))
                    if redirect_count < MAX_REDIRECT_COUNT =>
                {
                    (address, redirect_count) = (leader, redirect_count + 1);
                    continue;
                }
                Ok(Err(refusal @ Refusal::Retry { delay_ms, .. })) => (refusal.into(), delay_ms),
                Ok(Err(refusal)) => (refusal.into(), 0),
                Err(error) => {
                    self.close_peer(&address);
                    (error, 0)
                }
            };
            let delay = Duration::from_millis(delay_ms.max(MIN_RETRY_DELAY_MS).into())
                .mul_f32(rand::random_range(1.0..2.0));
            if !matches!(error, SyncError::Unavailable(_)) || Instant::now() + delay >= deadline {
                return Err(error);
            }
            std::thread::sleep(delay);
            self.servers.rotate_left(1);
            (address, redirect_count) = (self.servers[0].clone(), 0);
        }
    }

    /// Sends `request` to one node, and waits for its answer.
    fn exchange_frames(
        &mut self,
        address: &str,
        request: &Request,
        deadline: Instant,
    ) -> Result<Result<Response, Refusal>, SyncError> {
        let socket = self.connect_peer(address)?;
        self.last_id += 1;
        self.send_frame(
            socket,
            &ClientFrame::Request {
                id: self.last_id,
                request: request.clone(),
            },
        );
        let (mut last_input, mut last_ping) = (Instant::now(), Instant::now());
        loop {
            let peer = self
                .peers
                .get_mut(address)
                .expect("connect_peer added the peer");
            match peer
                .decoder
                .decode_frame(&mut peer.input)
                .map_err(SyncError::from_protocol_violation)?
            {
                Some(ServerFrame::Response { id, result }) if id == self.last_id => {
                    return Ok(result);
                }
                Some(ServerFrame::Refused(refusal)) => {
                    self.close_peer(address);
                    return Ok(Err(refusal));
                }
                Some(ServerFrame::CreditRequest(byte_count)) => {
                    self.send_frame(socket, &ClientFrame::Credit(byte_count))
                }
                Some(_) => {}
                None => {
                    peer.error.take().map_or(Ok(()), Err)?;
                    let remaining = deadline
                        .min(last_input + SILENCE_TIMEOUT)
                        .saturating_duration_since(Instant::now());
                    if remaining.is_zero() {
                        return Err(SyncError::Unavailable(format!(
                            "{address} did not respond in time"
                        )));
                    }
                    if last_ping.elapsed() >= PING_INTERVAL {
                        last_ping = Instant::now();
                        self.send_frame(socket, &ClientFrame::Ping);
                    }
                    if self.receive_bytes(socket, remaining.min(PING_INTERVAL)) {
                        last_input = Instant::now();
                    }
                }
            }
        }
    }

    /// Buffers the input of every peer. Returns whether `awaited_socket` had any.
    fn receive_bytes(&mut self, awaited_socket: SocketId, timeout: Duration) -> bool {
        let mut has_input = false;
        self.network.poll_events(Some(timeout), |socket, event| {
            has_input |= socket == awaited_socket;
            match (
                self.peers.values_mut().find(|peer| peer.socket == socket),
                event,
            ) {
                (Some(peer), SocketEvent::Received(bytes)) => peer.input.extend_from_slice(bytes),
                (Some(peer), SocketEvent::Closed(error)) => peer.error = Some(error),
                _ => {}
            }
        });
        has_input
    }

    fn connect_peer(&mut self, address: &str) -> Result<SocketId, SyncError> {
        if let Some(peer) = self.peers.get(address).filter(|peer| peer.error.is_none()) {
            return Ok(peer.socket);
        }
        self.last_id += 1;
        let socket = self.last_id;
        self.network.connect(socket, address)?;
        self.peers.insert(
            address.to_owned(),
            Peer {
                socket,
                input: BytesMut::new(),
                decoder: ClientDecoder::default(),
                error: None,
            },
        );
        self.send_frame(
            socket,
            &ClientFrame::Hello {
                token: self.secret.clone(),
            },
        );
        Ok(socket)
    }

    fn close_peer(&mut self, address: &str) {
        if let Some(peer) = self.peers.remove(address) {
            self.network.close(peer.socket);
        }
    }

    fn send_frame(&mut self, socket: SocketId, frame: &ClientFrame) {
        let mut bytes = Vec::new();
        // Only uploads depend on the encoder's state.
        ClientEncoder::default().encode_frame(frame, &mut bytes);
        self.network.send_bytes(socket, &bytes);
    }
}
