//! One connection of the client: its buffers, its codecs and its keepalive.

use std::collections::VecDeque;

use bytes::BytesMut;

use super::{ClientOutput, SocketId, SyncError};
use crate::cursor::mix_bits;
use crate::wire::{ClientDecoder, ClientEncoder, ClientFrame, ServerFrame};

/// The silence after which the client pings, while it expects a reply.
const BUSY_PING_INTERVAL_MS: u64 = 400;
/// The same for an idle connection. It doubles with each ping until other frames arrive, because a
/// node may have tens of thousands of idle connections.
const MIN_IDLE_PING_INTERVAL_MS: u64 = 2000;
const MAX_IDLE_PING_INTERVAL_MS: u64 = 16_000;
/// The time allowed for the reply to a ping, and for each of connecting and the first reply.
pub const RESPONSE_TIMEOUT_MS: u64 = 1100;

/// What all of a client's sockets share.
pub struct Transport {
    pub now_ms: u64,
    pub token: String,
    pub outputs: VecDeque<ClientOutput>,
    pub bytes_sent: u64,
    last_socket: SocketId,
    random_state: u64,
}

impl Transport {
    pub fn new(token: String, seed: u64) -> Self {
        Self {
            now_ms: 0,
            token,
            outputs: VecDeque::new(),
            bytes_sent: 0,
            last_socket: 0,
            random_state: seed,
        }
    }

    /// Returns a pseudorandom number in `0..=max`.
    pub fn draw_number(&mut self, max: u64) -> u64 {
        self.random_state = mix_bits(self.random_state);
        self.random_state % (max + 1)
    }
}

#[derive(Clone, Copy)]
enum Keepalive {
    Quiet {
        since_ms: u64,
    },
    /// A ping or a connect is queued. Its timeout starts in the next turn, when the driver has
    /// sent it, so that a slow store is not mistaken for a silent node.
    Probing,
    Waiting {
        deadline_ms: u64,
    },
}

pub struct Socket {
    pub id: SocketId,
    pub address: String,
    is_connected: bool,
    /// The error that closed the socket. It is reported after the buffered frames.
    error: Option<SyncError>,
    /// The start of the next frame.
    input: BytesMut,
    frames: VecDeque<ServerFrame>,
    output: Vec<u8>,
    encoder: ClientEncoder,
    decoder: ClientDecoder,
    has_new_input: bool,
    is_busy: bool,
    keepalive: Keepalive,
    idle_ping_interval_ms: u64,
    timeout_ms: u64,
    pub is_timed_out: bool,
}

impl Socket {
    /// Starts to connect, and queues the Hello frame.
    pub fn connect(transport: &mut Transport, address: String, timeout_ms: u64) -> Self {
        transport.last_socket += 1;
        let id = transport.last_socket;
        transport.outputs.push_back(ClientOutput::Connect {
            socket: id,
            address: address.clone(),
        });
        let mut socket = Self {
            id,
            address,
            is_connected: false,
            error: None,
            input: BytesMut::new(),
            frames: VecDeque::new(),
            output: Vec::new(),
            encoder: ClientEncoder::default(),
            decoder: ClientDecoder::default(),
            has_new_input: false,
            is_busy: true,
            keepalive: Keepalive::Probing,
            idle_ping_interval_ms: MIN_IDLE_PING_INTERVAL_MS,
            timeout_ms,
            is_timed_out: false,
        };
        socket.send_frame(&ClientFrame::Hello {
            token: transport.token.clone(),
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
        self.has_new_input = true;
        self.input.extend_from_slice(bytes);
        while self.error.is_none() {
            match self.decoder.decode_frame(&mut self.input) {
                Ok(Some(frame)) => self.frames.push_back(frame),
                Ok(None) => break,
                Err(error) => self.error = Some(SyncError::from_protocol_violation(error)),
            }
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

    /// Returns the next frame. Credit requests are answered here, so a node sends more only as
    /// fast as the client consumes frames.
    pub fn receive_frame(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        loop {
            match self.frames.pop_front() {
                Some(ServerFrame::Pong) => {
                    self.idle_ping_interval_ms =
                        (2 * self.idle_ping_interval_ms).min(MAX_IDLE_PING_INTERVAL_MS);
                }
                Some(ServerFrame::Progress | ServerFrame::Relayed { .. }) => {}
                Some(ServerFrame::CreditRequest(byte_count)) => {
                    self.send_frame(&ClientFrame::Credit(byte_count))
                }
                Some(frame) => {
                    self.idle_ping_interval_ms = MIN_IDLE_PING_INTERVAL_MS;
                    return Ok(Some(frame));
                }
                None => return self.error.clone().map_or(Ok(None), Err),
            }
        }
    }

    /// Pings a silent node, and fails if it stays silent. Call it once in each turn, before any
    /// other use of the socket.
    pub fn check_keepalive(&mut self, now_ms: u64) -> Result<(), SyncError> {
        if std::mem::take(&mut self.has_new_input) {
            self.keepalive = Keepalive::Quiet { since_ms: now_ms };
        }
        if now_ms < self.get_deadline_ms(now_ms) {
            return Ok(());
        }
        self.keepalive = match self.keepalive {
            Keepalive::Quiet { .. } => {
                self.send_frame(&ClientFrame::Ping);
                Keepalive::Probing
            }
            Keepalive::Probing => Keepalive::Waiting {
                deadline_ms: now_ms + self.timeout_ms,
            },
            Keepalive::Waiting { .. } => {
                self.is_timed_out = true;
                return Err(SyncError::Unavailable(format!(
                    "{} did not respond within {} ms",
                    self.address, self.timeout_ms
                )));
            }
        };
        Ok(())
    }

    /// Ends a turn: hands the queued bytes to the driver. `is_busy` is whether a reply is expected.
    pub fn flush_output(&mut self, transport: &mut Transport, is_busy: bool) {
        if let Keepalive::Quiet { since_ms } = &mut self.keepalive
            && is_busy
            && !self.is_busy
        {
            *since_ms = transport.now_ms;
        }
        self.is_busy = is_busy;
        if self.has_output() {
            transport.bytes_sent += self.output.len() as u64;
            transport.outputs.push_back(ClientOutput::Send {
                socket: self.id,
                bytes: std::mem::take(&mut self.output),
            });
        }
    }

    pub fn has_output(&self) -> bool {
        self.is_connected && !self.output.is_empty()
    }

    pub fn get_deadline_ms(&self, now_ms: u64) -> u64 {
        match self.keepalive {
            Keepalive::Quiet { since_ms } if self.is_busy => since_ms + BUSY_PING_INTERVAL_MS,
            Keepalive::Quiet { since_ms } => since_ms + self.idle_ping_interval_ms,
            Keepalive::Probing => now_ms,
            Keepalive::Waiting { deadline_ms } => deadline_ms,
        }
    }
}
