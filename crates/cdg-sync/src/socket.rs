//! One connection of the client: its buffers, its codecs, its backpressure and its keepalive.

use std::collections::VecDeque;
use std::mem;

use bytes::{Buf, BytesMut};
use cdg_wire::negotiation::{ClusterHash, RESTART_MARKER};
use cdg_wire::{
    ClientDecoder, ClientEncoder, ClientFrame, MAX_PIECE_BYTES, ServerFrame, Version, mix_bits,
};

use super::{Cause, ClientOutput, SocketId, SyncError};

/// The silence after which the client pings, while it expects a reply.
const BUSY_PING_INTERVAL_MS: u64 = 400;
const IDLE_PING_INTERVAL_MS: u64 = 3000;
/// The time allowed for the reply to a ping, beyond the round trips below.
pub const RESPONSE_TIMEOUT_MS: u64 = 1100;
/// Covers three retransmission timeouts of TCP in a row.
const TIMEOUT_ROUND_TRIP_COUNT: u64 = 8;
const MAX_TIMEOUT_MS: u64 = 15_000;
const MIN_BATCH_BYTES: usize = 16 << 10;
/// A batch is what the socket has taken in one such interval.
const BATCH_INTERVAL_MS: u64 = 500;
const MAX_BACKOFF_MS: u64 = 3000;

/// What all of a client's sockets share.
pub struct Transport {
    pub now_ms: u64,
    pub token: String,
    pub configured_servers: Vec<String>,
    pub cache_address: Option<String>,
    /// The cache's last failure, and the time until which it is not used.
    pub cache_failure: Option<(SyncError, u64)>,
    pub outputs: VecDeque<ClientOutput>,
    pub bytes_sent: u64,
    /// The last time that any transfer advanced. Handshakes, pongs and refusals do not count.
    pub progress_ms: u64,
    /// Counts the times that an upload has advanced.
    pub upload_progress_count: u64,
    /// Since when uploads have been refused. The arrival of their bytes is then no progress.
    pub refusal_start_ms: Option<u64>,
    last_socket: SocketId,
    random_state: u64,
}

impl Transport {
    pub fn new(token: String, seed: u64) -> Self {
        Self {
            now_ms: 0,
            token,
            configured_servers: Vec::new(),
            cache_address: None,
            cache_failure: None,
            outputs: VecDeque::new(),
            bytes_sent: 0,
            progress_ms: 0,
            upload_progress_count: 0,
            refusal_start_ms: None,
            last_socket: 0,
            random_state: seed,
        }
    }

    /// Starts to connect.
    pub fn open_socket(&mut self, address: String) -> SocketId {
        self.last_socket += 1;
        let socket = self.last_socket;
        self.outputs
            .push_back(ClientOutput::Connect { socket, address });
        socket
    }

    /// Returns the address of the cache, unless that has recently failed.
    pub fn get_usable_cache(&self) -> Option<&String> {
        let retry_ms = self
            .cache_failure
            .as_ref()
            .map_or(0, |(_, retry_ms)| *retry_ms);
        self.cache_address
            .as_ref()
            .filter(|_| retry_ms <= self.now_ms)
    }

    pub fn record_upload_progress(&mut self) {
        (self.progress_ms, self.refusal_start_ms) = (self.now_ms, None);
        self.upload_progress_count += 1;
    }

    pub fn record_upload_refusal(&mut self) {
        self.refusal_start_ms.get_or_insert(self.now_ms);
    }

    /// Returns a pseudorandom number in `0..=max`.
    pub fn draw_number(&mut self, max: u64) -> u64 {
        self.random_state = mix_bits(self.random_state);
        self.random_state % (max + 1)
    }

    /// Returns the delay before a retry of something that has been failing since `start_ms`. It is
    /// a random fraction of that time, so it grows exponentially.
    pub fn draw_backoff_ms(&mut self, start_ms: u64, min_delay_ms: u64) -> u64 {
        let delay_ms = self
            .get_backoff_ms(start_ms)
            .max(min_delay_ms.min(MAX_BACKOFF_MS / 2));
        delay_ms + self.draw_number(delay_ms)
    }

    /// As [`Self::draw_backoff_ms`], without the jitter.
    pub fn get_backoff_ms(&self, start_ms: u64) -> u64 {
        (self.now_ms.saturating_sub(start_ms) / 12).min(MAX_BACKOFF_MS / 2)
    }
}

/// What a driver knows about the TCP connection of a socket.
#[derive(Clone, Copy, Default)]
pub struct LinkStatus {
    /// What the driver holds, and the kernel has not taken.
    pub unsent_bytes: usize,
    /// The kernel's estimate plus its variation, or 0 if that is unknown.
    pub round_trip_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Keepalive {
    Quiet {
        since_ms: u64,
    },
    /// A ping or a connect is queued. Its timeout starts in the next turn, when the driver has
    /// sent it, so that a slow store is not mistaken for a silent node.
    Probing,
    Waiting {
        since_ms: u64,
    },
    Suspected {
        since_ms: u64,
    },
}

pub struct Socket {
    pub id: SocketId,
    pub address: String,
    pub is_connected: bool,
    pub dialed_ms: u64,
    /// The time of the first turn after TCP connected.
    pub connected_ms: Option<u64>,
    /// Whether a frame other than a refusal has arrived.
    pub has_answered: bool,
    /// The host, if the node relays the session and has named it.
    pub host_hint: Option<String>,
    /// Whether the server is a site node or an HTTP ingress, whose clients dial no other node.
    pub is_only_route: bool,
    pub cluster_hash: Option<ClusterHash>,
    /// The restore of a node that refuses the token.
    pub restore_id: Option<u64>,
    /// The negotiated version. Only the host of a session raises it.
    pub version: Version,
    /// Whether the node has offered [`Self::restart`].
    pub is_restartable: bool,
    /// Whether other clients wait for the node's connections.
    pub is_close_requested: bool,
    /// The last sync that had started when the client learned that.
    pub last_admitted_request: Option<u64>,
    /// `Some` while the connection waits in the queue of a full node. The node then counts as silent,
    /// so that the dialer probes the others.
    queue_position: Option<u32>,
    /// The error that closed the socket. It is reported after the buffered frames.
    pub error: Option<SyncError>,
    /// The start of the next frame.
    input: BytesMut,
    frames: VecDeque<ServerFrame>,
    output: Vec<u8>,
    encoder: ClientEncoder,
    decoder: ClientDecoder,
    has_new_input: bool,
    has_progress: bool,
    /// Whether the node has reported that a frame is on its way.
    has_progress_report: bool,
    is_busy: bool,
    keepalive: Keepalive,
    /// The time that the host takes to answer a ping. It follows an increase at once, and a decrease gradually.
    pub round_trip_ms: u64,
    pub link: LinkStatus,
    /// Whether a bulk frame was sent since the client last expected no reply.
    has_sent_bulk: bool,
    /// Whether the last turn ended without send capacity.
    was_full: bool,
    /// The current batch interval, the bytes sent in it, and those sent in the one before.
    recent_output: (u64, usize, usize),
}

impl Socket {
    /// Starts to connect, and queues the Hello frame.
    pub fn connect(transport: &mut Transport, address: String) -> Self {
        let id = transport.open_socket(address.clone());
        Self::start_protocol(transport, id, address)
    }

    /// Returns the same connection as if it were new.
    pub fn restart(self, transport: &Transport) -> Self {
        let mut socket = Self::start_protocol(transport, self.id, self.address);
        socket.output.insert(0, RESTART_MARKER);
        (socket.is_connected, socket.connected_ms) = (true, Some(transport.now_ms));
        socket
    }

    fn start_protocol(transport: &Transport, id: SocketId, address: String) -> Self {
        let mut socket = Self {
            id,
            is_only_route: address.starts_with("https://"),
            address,
            is_connected: false,
            dialed_ms: transport.now_ms,
            connected_ms: None,
            has_answered: false,
            host_hint: None,
            cluster_hash: None,
            restore_id: None,
            version: Version::V3,
            is_restartable: false,
            is_close_requested: false,
            last_admitted_request: None,
            queue_position: None,
            error: None,
            input: BytesMut::new(),
            frames: VecDeque::new(),
            output: Vec::new(),
            encoder: ClientEncoder::default(),
            decoder: ClientDecoder::default(),
            has_new_input: false,
            has_progress: false,
            has_progress_report: false,
            is_busy: true,
            keepalive: Keepalive::Probing,
            round_trip_ms: 0,
            link: LinkStatus::default(),
            has_sent_bulk: false,
            was_full: false,
            recent_output: (0, 0, 0),
        };
        socket.send_frame(&ClientFrame::Hello {
            token: transport.token.clone(),
            version: Version::LATEST,
        });
        socket
    }

    pub fn close(self, transport: &mut Transport) {
        transport
            .outputs
            .push_back(ClientOutput::Close { socket: self.id });
    }

    pub fn handle_connected(&mut self) {
        (self.is_connected, self.has_new_input) = (true, true);
    }

    /// Splits frames off at once. A buffer that held a whole window would be copied as it grew, and
    /// the allocator would reuse little of it.
    pub fn handle_bytes(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
        while self.error.is_none() {
            if self.input.first() == Some(&RESTART_MARKER) {
                self.input.advance(1);
                self.is_restartable = true;
            }
            match self.decoder.decode_frame(&mut self.input) {
                Ok(Some(frame)) => self.add_frame(frame),
                Ok(None) => break,
                Err(error) => self.error = Some(SyncError::from_protocol_violation(error)),
            }
        }
        self.has_progress |= !self.input.is_empty();
        self.has_new_input |= !self.input.is_empty();
    }

    fn add_frame(&mut self, frame: ServerFrame) {
        use ServerFrame::{Item, Piece, Pong, Progress, Refused, Relayed};
        if let ServerFrame::Queued { position } = frame {
            let previous = self.queue_position.replace(position);
            self.has_progress |= previous.is_some_and(|previous| position < previous);
            return;
        }
        if self.queue_position.take().is_some() {
            // The wait in the queue is no sample of the round trip.
            self.keepalive = Keepalive::Probing;
        }
        self.has_answered |= !matches!(
            frame,
            Refused(_)
                | Relayed { .. }
                | ServerFrame::ClusterHash(_)
                | ServerFrame::CloseWhenIdle
                | ServerFrame::Restore(_)
        );
        // After an outage, TCP can take as long again to retransmit. Other replicas' edits arrive
        // meanwhile, so they do not show that the host receives this client's frames.
        self.has_new_input |= !(self.is_busy && matches!(frame, ServerFrame::Runs { .. }));
        self.has_progress |= matches!(frame, Item { .. } | Piece { .. } | ServerFrame::Block(_));
        self.has_progress_report |= matches!(frame, Progress);
        match frame {
            Pong | Progress => {}
            ServerFrame::CloseWhenIdle => {
                // A full node closes a connection that does not answer.
                self.is_close_requested = true;
                self.send_frame(&ClientFrame::Ping);
            }
            Relayed { host: None } => self.is_only_route = true,
            Relayed { host } => self.host_hint = host,
            ServerFrame::ClusterHash(hash) => self.cluster_hash = Some(hash),
            ServerFrame::Restore(restore_id) => self.restore_id = Some(restore_id),
            ServerFrame::ClusterVersion(version) => self.version = version,
            frame => self.frames.push_back(frame),
        }
    }

    pub fn handle_closed(&mut self, error: SyncError) {
        self.error.get_or_insert(error);
    }

    /// Returns the size of the received bytes that are not decoded yet.
    pub fn get_buffered_bytes(&self) -> usize {
        self.input.len()
    }

    pub fn send_frame(&mut self, frame: &ClientFrame) {
        self.encoder.encode_frame(frame, &mut self.output);
    }

    /// Returns the size for a bulk frame, which the link carries within a second or two.
    pub fn get_batch_bytes(&self) -> usize {
        let (_, current_bytes, previous_bytes) = self.recent_output;
        (current_bytes.max(previous_bytes) / 4).clamp(MIN_BATCH_BYTES, MAX_PIECE_BYTES)
    }

    /// Returns whether a bulk frame may be queued. A turn follows when this becomes true again.
    pub fn has_send_capacity(&self) -> bool {
        self.link.unsent_bytes + self.output.len() < 2 * self.get_batch_bytes()
    }

    /// Returns the next frame. Credit requests are answered here, so a node sends more only as
    /// fast as the client consumes frames.
    pub fn receive_frame(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        loop {
            match self.take_frame()? {
                Some(ServerFrame::CreditRequest(byte_count)) => {
                    self.send_frame(&ClientFrame::Credit(byte_count))
                }
                frame => return Ok(frame),
            }
        }
    }

    /// As [`Self::receive_frame`], but the caller answers credit requests.
    pub fn take_frame(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        match self.frames.pop_front() {
            None => self.error.clone().map_or(Ok(None), Err),
            frame => Ok(frame),
        }
    }

    /// As [`Self::receive_frame`], but leaves all frames queued except responses and the final refusal.
    pub fn receive_response(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        let is_selected = |frame: &_| {
            matches!(
                frame,
                ServerFrame::Response { .. } | ServerFrame::Refused(_)
            )
        };
        match self.frames.iter().position(is_selected) {
            Some(index) => Ok(self.frames.remove(index)),
            None => self.error.clone().map_or(Ok(None), Err),
        }
    }

    /// Pings a silent node, and suspects it if it stays silent. Call it once in each turn, before
    /// any other use of the socket.
    pub fn check_keepalive(&mut self, transport: &mut Transport) {
        let now_ms = transport.now_ms;
        if mem::take(&mut self.has_progress) {
            transport.progress_ms = now_ms;
        }
        if mem::take(&mut self.has_progress_report) && transport.refusal_start_ms.is_none() {
            transport.record_upload_progress();
        }
        if mem::take(&mut self.has_new_input) {
            self.connected_ms.get_or_insert(now_ms);
            // A longer silence was an outage, and not a round trip.
            if let Keepalive::Waiting { since_ms } | Keepalive::Suspected { since_ms } =
                self.keepalive
                && let sample_ms @ ..MAX_TIMEOUT_MS = now_ms.saturating_sub(since_ms)
            {
                self.round_trip_ms = sample_ms.max(sample_ms.midpoint(self.round_trip_ms));
            }
            self.keepalive = Keepalive::Quiet { since_ms: now_ms };
        }
        if now_ms < self.get_keepalive_ms(now_ms) {
            return;
        }
        self.keepalive = match self.keepalive {
            Keepalive::Quiet { .. } => {
                self.send_frame(&ClientFrame::Ping);
                Keepalive::Probing
            }
            Keepalive::Probing => Keepalive::Waiting { since_ms: now_ms },
            Keepalive::Waiting { since_ms } | Keepalive::Suspected { since_ms } => {
                Keepalive::Suspected { since_ms }
            }
        };
    }

    /// Returns the silence after a ping that makes the node suspected.
    pub fn get_timeout_ms(&self) -> u64 {
        let link_ms = TIMEOUT_ROUND_TRIP_COUNT * self.link.round_trip_ms;
        (RESPONSE_TIMEOUT_MS + link_ms.max(2 * self.round_trip_ms)).min(MAX_TIMEOUT_MS)
    }

    /// Estimates the bytes that the link carries in one round trip.
    pub fn get_bandwidth_delay_bytes(&self) -> usize {
        let (_, current_bytes, previous_bytes) = self.recent_output;
        let interval_ms = BATCH_INTERVAL_MS as usize;
        current_bytes.max(previous_bytes) * self.link.round_trip_ms as usize / interval_ms
    }

    /// Returns since when the driver has been waiting for TCP to connect, if it still is.
    pub fn get_connect_start_ms(&self) -> Option<u64> {
        match self.keepalive {
            Keepalive::Waiting { since_ms } | Keepalive::Suspected { since_ms }
                if !self.is_connected =>
            {
                Some(since_ms)
            }
            _ => None,
        }
    }

    pub fn is_suspected(&self) -> bool {
        matches!(self.keepalive, Keepalive::Suspected { .. })
    }

    /// Returns since when the connection has been silent in the middle of a bulk transfer.
    pub fn get_stall_start_ms(&self) -> Option<u64> {
        match self.keepalive {
            Keepalive::Suspected { since_ms } if self.has_sent_bulk || !self.input.is_empty() => {
                Some(since_ms)
            }
            _ => None,
        }
    }

    pub fn get_silence_error(&self) -> Option<SyncError> {
        if let Some(position) = self.queue_position {
            let address = self.address.clone();
            return Some(SyncError::Unavailable(Cause::Queued { address, position }));
        }
        let create_error = || {
            SyncError::Unavailable(Cause::SilentServer {
                address: self.address.clone(),
                timeout_ms: self.get_timeout_ms(),
            })
        };
        self.is_suspected().then(create_error)
    }

    /// Ends a turn: hands the queued bytes to the driver. `is_busy` is whether a reply is expected.
    pub fn flush_output(&mut self, transport: &mut Transport, is_busy: bool) {
        if let Keepalive::Quiet { since_ms } = &mut self.keepalive
            && is_busy
            && !self.is_busy
        {
            *since_ms = transport.now_ms;
        }
        (self.is_busy, self.was_full) = (is_busy, !self.has_send_capacity());
        self.has_sent_bulk =
            is_busy && (self.has_sent_bulk || self.output.len() >= MIN_BATCH_BYTES);
        if !self.has_output() {
            return;
        }
        let (interval, byte_count) = (transport.now_ms / BATCH_INTERVAL_MS, self.output.len());
        self.recent_output = match self.recent_output {
            (last, current_bytes, previous_bytes) if last == interval => {
                (interval, current_bytes + byte_count, previous_bytes)
            }
            (last, previous_bytes, _) if last + 1 == interval => {
                (interval, byte_count, previous_bytes)
            }
            _ => (interval, byte_count, 0),
        };
        transport.bytes_sent += byte_count as u64;
        transport.outputs.push_back(ClientOutput::Send {
            socket: self.id,
            bytes: mem::take(&mut self.output),
        });
    }

    pub fn has_output(&self) -> bool {
        self.is_connected && !self.output.is_empty()
    }

    pub fn get_deadline_ms(&self, now_ms: u64) -> u64 {
        if self.was_full && self.has_send_capacity() {
            return now_ms;
        }
        self.get_keepalive_ms(now_ms)
    }

    fn get_keepalive_ms(&self, now_ms: u64) -> u64 {
        match self.keepalive {
            Keepalive::Quiet { since_ms } if self.is_busy => since_ms + BUSY_PING_INTERVAL_MS,
            Keepalive::Quiet { since_ms } => since_ms + IDLE_PING_INTERVAL_MS,
            Keepalive::Probing => now_ms,
            Keepalive::Waiting { since_ms } => since_ms + self.get_timeout_ms(),
            Keepalive::Suspected { .. } => u64::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_that_only_sends_after_an_outage_is_suspected_again() {
        let mut transport = Transport::new(String::new(), 1);
        let mut socket = Socket::connect(&mut transport, "host".into());
        socket.handle_connected();
        let mut run_turns = |socket: &mut Socket, duration_ms, frame: Option<ServerFrame>| {
            for _ in 0..duration_ms / 100 {
                frame
                    .iter()
                    .for_each(|frame| socket.add_frame(frame.clone()));
                socket.check_keepalive(&mut transport);
                socket.flush_output(&mut transport, true);
                transport.now_ms += 100;
            }
            socket.is_suspected()
        };
        assert!(run_turns(&mut socket, 40_000, None));
        assert!(!run_turns(
            &mut socket,
            100,
            Some(ServerFrame::CreditRequest(1))
        ));
        let edit = ServerFrame::Runs {
            end: Default::default(),
            uploader: "other".into(),
            runs: Default::default(),
        };
        assert!(run_turns(&mut socket, 2000, Some(edit)));
    }
}
