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
/// If a node answers no ping for this long, the request goes to another node.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// More consecutive redirects than this are a loop between nodes with old routes.
const MAX_REDIRECT_COUNT: u32 = 3;

struct Peer {
    socket: SocketId,
    input: BytesMut,
    decoder: ClientDecoder,
    error: Option<SyncError>,
}

/// The reason that an attempt failed, and the delay that the node requested.
struct Failure {
    error: SyncError,
    delay_ms: u32,
}

impl From<SyncError> for Failure {
    fn from(error: SyncError) -> Self {
        Self { error, delay_ms: 0 }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let delay_ms = match refusal {
            Refusal::Retry { delay_ms, .. } => delay_ms,
            _ => 0,
        };
        Self {
            error: refusal.into(),
            delay_ms,
        }
    }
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

    /// Lists the first `limit` readable threads whose names start with `prefix`, sorted by name.
    /// Each round reads one page of every shard that can still contribute.
    pub fn list_threads(
        &mut self,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<ThreadSummary>, SyncError> {
        let mut summaries: Vec<ThreadSummary> = Vec::new();
        // The first response tells the shard count.
        let (mut cursors, mut started_shard_count) = (vec![(0, String::new())], 1);
        while !cursors.is_empty() {
            let (shards, requests): (Vec<_>, Vec<_>) = cursors
                .drain(..)
                .map(|(shard, after)| {
                    (
                        shard,
                        Request::ListThreads {
                            shard,
                            prefix: prefix.to_owned(),
                            after,
                        },
                    )
                })
                .unzip();
            for (shard, response) in shards.into_iter().zip(self.send_requests(&requests)?) {
                let Response::Threads {
                    shard_count,
                    threads,
                    next_after,
                } = response
                else {
                    return Err(SyncError::from_protocol_violation("expected a thread list"));
                };
                summaries.extend(threads);
                cursors.extend((!next_after.is_empty()).then_some((shard, next_after)));
                cursors
                    .extend((started_shard_count..shard_count).map(|shard| (shard, String::new())));
                started_shard_count = shard_count;
            }
            summaries.sort_by(|left, right| left.name.cmp(&right.name));
            if let Some(first_excluded) = summaries.get(limit) {
                cursors.retain(|(_, after)| after.as_str() < first_excluded.name.as_str());
                summaries.truncate(limit);
            }
        }
        Ok(summaries)
    }

    pub fn delete_thread(&mut self, thread: &ThreadName) -> Result<(), SyncError> {
        self.send_request(&Request::DeleteThread {
            thread: thread.clone(),
        })
        .map(drop)
    }

    pub fn send_request(&mut self, request: &Request) -> Result<Response, SyncError> {
        Ok(self.send_requests(std::slice::from_ref(request))?.remove(0))
    }

    /// Pipelines independent requests, and returns their responses in the same order.
    fn send_requests(&mut self, requests: &[Request]) -> Result<Vec<Response>, SyncError> {
        let deadline = Instant::now() + self.timeout;
        let mut responses = vec![None; requests.len()];
        while let Err(Failure { error, delay_ms }) =
            self.run_attempt(requests, &mut responses, deadline)
        {
            let delay = Duration::from_millis(delay_ms.max(MIN_RETRY_DELAY_MS).into())
                .mul_f32(rand::random_range(1.0..2.0));
            if !matches!(error, SyncError::Unavailable(_)) || Instant::now() + delay >= deadline {
                return Err(error);
            }
            std::thread::sleep(delay);
            self.servers.rotate_left(1);
        }
        Ok(responses.into_iter().flatten().collect())
    }

    /// Sends the unanswered requests to the first server, and follows their redirects.
    fn run_attempt(
        &mut self,
        requests: &[Request],
        responses: &mut [Option<Response>],
        deadline: Instant,
    ) -> Result<(), Failure> {
        let unanswered_indexes = (0..requests.len()).filter(|&index| responses[index].is_none());
        let mut routes: Vec<_> = unanswered_indexes
            .map(|index| (index, self.servers[0].clone()))
            .collect();
        let mut outcome = Ok(());
        for redirect_count in 0..=MAX_REDIRECT_COUNT {
            let mut indexes_by_address = HashMap::<String, HashMap<u64, usize>>::new();
            for (index, address) in routes.drain(..) {
                let socket = self.connect_peer(&address)?;
                self.last_id += 1;
                self.send_frame(
                    socket,
                    &ClientFrame::Request {
                        id: self.last_id,
                        request: requests[index].clone(),
                    },
                );
                indexes_by_address
                    .entry(address)
                    .or_default()
                    .insert(self.last_id, index);
            }
            for (address, mut indexes) in indexes_by_address {
                while !indexes.is_empty() {
                    let (id, result) = self
                        .receive_response(&address, deadline)
                        .inspect_err(|_| self.close_peer(&address))?;
                    match (indexes.remove(&id), result) {
                        // The response belongs to an earlier attempt.
                        (None, _) => {}
                        (Some(index), Ok(response)) => responses[index] = Some(response),
                        (Some(index), Err(Refusal::Redirect { address }))
                            if redirect_count < MAX_REDIRECT_COUNT =>
                        {
                            routes.push((index, address))
                        }
                        (Some(_), Err(refusal)) => outcome = Err(refusal.into()),
                    }
                }
            }
        }
        outcome
    }

    /// Waits for the next response of one node. After an error, its connection is unusable.
    fn receive_response(
        &mut self,
        address: &str,
        deadline: Instant,
    ) -> Result<(u64, Result<Response, Refusal>), Failure> {
        let socket = self.peers[address].socket;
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
                Some(ServerFrame::Response { id, result }) => return Ok((id, result)),
                Some(ServerFrame::Refused(refusal)) => return Err(refusal.into()),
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
                        ))
                        .into());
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
