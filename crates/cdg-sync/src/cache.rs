//! The connection to a cache, which turns the references of a fetch into their payloads.
//!
//! The host's frames keep their order, except that requested deltas and entries pass the stream of
//! transcripts. The cache gets only block IDs and ciphertext, and a block counts only if it has the hash
//! that the host has named.

use std::collections::VecDeque;
use std::mem;

use cdg_wire::blocks::{BlockId, BlockReference, CacheIdentity, SealedBlock};
use cdg_wire::cache_frame::{CACHE_HEARTBEAT_INTERVAL_MS, CACHE_SCHEME, CacheDecoder, CacheFrame};
use cdg_wire::{ClientFrame, ItemContent, ItemHeader, ServerFrame, Stream};

use super::cache_speed::{SpeedCheck, Verdict};
use super::socket::{Socket, Transport};
use super::{Cause, ClientOutput, SocketId, SyncError};

/// A cache that owes an answer fails after this silence.
const SILENCE_TIMEOUT_MS: u64 = 1000;
/// A longer interval between two turns was spent in the store, or was a pause of this process.
const MAX_STEP_MS: u64 = 2 * CACHE_HEARTBEAT_INTERVAL_MS;
/// The cache holds the blocks beyond this size, because each new page of memory costs a replica more
/// than its decryption.
const WINDOW_BYTES: usize = 3 << 20;

/// The payload of a queued frame.
struct AwaitedBlock {
    reference: Box<BlockReference>,
    content: Option<SealedBlock>,
    /// Whether the host was asked for it.
    is_requested: bool,
}

fn get_block_bytes(block: &Option<AwaitedBlock>) -> usize {
    block
        .as_ref()
        .map_or(0, |block| block.reference.byte_count as usize)
}

fn get_stream(frame: &ServerFrame) -> Option<Stream> {
    match frame {
        ServerFrame::Piece { stream, .. } => Some(*stream),
        ServerFrame::Item { header, .. } => Some(header.get_stream()),
        ServerFrame::ReadFinished => Some(Stream::Requested),
        ServerFrame::TranscriptOffset(_) | ServerFrame::CreditRequest(_) => {
            Some(Stream::Transcripts)
        }
        _ => None,
    }
}

/// Returns the offset of the transcript stream after `frame`, if that states it.
fn get_transcript_offset(frame: &ServerFrame) -> Option<u64> {
    match frame {
        ServerFrame::Item {
            header: ItemHeader::Transcript { end_offset, .. },
            ..
        }
        | ServerFrame::TranscriptOffset(end_offset) => Some(*end_offset),
        _ => None,
    }
}

pub struct CacheConnection {
    pub id: SocketId,
    address: String,
    pub is_connected: bool,
    /// Set by the cache's first frame.
    pub identity: Option<CacheIdentity>,
    /// Why the cache has failed.
    pub failure: Option<String>,
    decoder: CacheDecoder,
    /// The blocks to request from the host in the next turn.
    requests: Vec<BlockId>,
    /// The size of the awaited blocks that the cache has sent since the last turn.
    received_bytes: u64,
    has_new_input: bool,
    output: Vec<u8>,
    /// Blocks from the host. Each has its own buffer, so that no allocation grows to the whole window.
    encoded_blocks: Vec<Vec<u8>>,
    /// The reference that applies to the host's next frame.
    reference: Option<Box<BlockReference>>,
    queue: VecDeque<(ServerFrame, Option<AwaitedBlock>)>,
    /// The end offset of the latest entry in it.
    entry_offset: u64,
    /// The number of frames at its front whose blocks the cache may send, and the size of those.
    window_count: usize,
    window_bytes: usize,
    /// The time of the last turn, if that ended with nothing to do but to wait for the cache.
    wait_start_ms: Option<u64>,
    silence_ms: u64,
    speed: SpeedCheck,
}

impl CacheConnection {
    pub fn connect(transport: &mut Transport, address: String) -> Self {
        Self {
            id: transport.open_socket(format!("{CACHE_SCHEME}{address}")),
            address,
            is_connected: false,
            identity: None,
            failure: None,
            decoder: CacheDecoder::default(),
            requests: Vec::new(),
            received_bytes: 0,
            has_new_input: false,
            output: Vec::new(),
            encoded_blocks: Vec::new(),
            reference: None,
            queue: VecDeque::new(),
            entry_offset: 0,
            window_count: 0,
            window_bytes: 0,
            wait_start_ms: Some(transport.now_ms),
            silence_ms: 0,
            speed: SpeedCheck::new(),
        }
    }

    pub fn handle_bytes(&mut self, mut bytes: &[u8]) {
        self.has_new_input = true;
        while self.failure.is_none() {
            match self.decoder.decode_frame(&mut bytes) {
                Ok(Some(CacheFrame::Block(block))) => self.received_bytes += self.add_block(&block),
                Ok(Some(CacheFrame::Heartbeat)) => {}
                Ok(Some(CacheFrame::Hello(identity))) if self.identity.is_none() => {
                    self.identity = Some(identity)
                }
                Ok(Some(CacheFrame::Fill(id))) => self.request_block(id),
                Ok(Some(_)) => self.failure = Some("it sent an unexpected frame".into()),
                Ok(None) => break,
                Err(error) => self.failure = Some(error.to_string()),
            }
        }
    }

    pub fn handle_closed(&mut self, error: &SyncError) {
        self.failure.get_or_insert_with(|| error.to_string());
    }

    fn list_missing_blocks(&mut self, id: BlockId) -> impl Iterator<Item = &mut AwaitedBlock> {
        (self
            .queue
            .iter_mut()
            .filter_map(|(_, block)| block.as_mut()))
        .filter(move |block| block.reference.id == id && block.content.is_none())
    }

    /// Returns the size of `block`, or 0 if no frame waits for it.
    fn add_block(&mut self, block: &SealedBlock) -> u64 {
        let mut byte_count = 0;
        for awaited in self.list_missing_blocks(block.get_id()) {
            awaited.content = Some(block.clone());
            byte_count = block.get_ciphertext().len() as u64;
        }
        byte_count
    }

    fn request_block(&mut self, id: BlockId) {
        let block = self.list_missing_blocks(id).next();
        if block.is_some_and(|block| !mem::replace(&mut block.is_requested, true)) {
            self.requests.push(id);
        }
    }

    /// Returns the block that holds up the next frame.
    fn get_blocking_block(&self) -> Option<&AwaitedBlock> {
        (self.queue.front()?.1.as_ref()).filter(|block| block.content.is_none())
    }

    /// Returns whether the fetch waits for the cache, and not for the host.
    pub fn is_waiting(&self) -> bool {
        self.identity.is_none()
            || self
                .get_blocking_block()
                .is_some_and(|block| !block.is_requested)
    }

    /// Takes all frames of `host`, also while the inbox is full, because other replicas wait for the blocks
    /// among them.
    pub fn exchange_blocks(
        &mut self,
        transport: &mut Transport,
        host: &mut Socket,
    ) -> Result<(), SyncError> {
        let now_ms = transport.now_ms;
        let wait_ms =
            (self.wait_start_ms.take()).map_or(0, |start_ms| (now_ms - start_ms).min(MAX_STEP_MS));
        self.silence_ms = match mem::take(&mut self.has_new_input) {
            true => 0,
            false => self.silence_ms + wait_ms,
        };
        self.speed.add_wait(wait_ms);
        if self.received_bytes > 0 {
            self.speed.add_bytes(mem::take(&mut self.received_bytes));
            transport.progress_ms = now_ms;
        }
        while let Some(frame) = host.take_frame()? {
            self.add_host_frame(now_ms, frame)?;
        }
        self.fill_window();
        // Bytes that complete no greeting or block are no reason to keep waiting for the first frame.
        let is_greeting_late = self.identity.is_none() && self.speed.is_late();
        if self.silence_ms >= SILENCE_TIMEOUT_MS || is_greeting_late {
            self.failure
                .get_or_insert_with(|| format!("it was silent for {SILENCE_TIMEOUT_MS} ms"));
        }
        if let Some(id) = self
            .get_blocking_block()
            .filter(|block| !block.is_requested)
            .map(|block| block.reference.id)
        {
            match self.speed.check_speed(now_ms, id) {
                Verdict::Wait => {}
                Verdict::Probe => self.request_block(id),
                Verdict::TooSlow => self.failure = Some("it is much slower than the host".into()),
            }
        }
        for id in mem::take(&mut self.requests) {
            host.send_frame(&ClientFrame::ReadBlock(id));
        }
        self.failure.clone().map_or(Ok(()), |reason| {
            let address = self.address.clone();
            Err(SyncError::Unavailable(Cause::FailedCache {
                address,
                reason,
            }))
        })
    }

    fn add_host_frame(&mut self, now_ms: u64, frame: ServerFrame) -> Result<(), SyncError> {
        match (frame, self.reference.take()) {
            (ServerFrame::BlockReference(reference), None) => self.reference = Some(reference),
            (ServerFrame::Block(block), None) => {
                self.speed.add_host_block(
                    now_ms,
                    block.get_id(),
                    block.get_ciphertext().len() as u64,
                );
                if self.add_block(&block) > 0 {
                    let mut bytes = Vec::new();
                    CacheFrame::Block(*block).encode(&mut bytes);
                    self.encoded_blocks.push(bytes);
                }
            }
            (ServerFrame::Refused(_), _) => {
                return Err(SyncError::from_protocol_violation(
                    "the host has ended the fetch",
                ));
            }
            (frame, reference) => self.queue_frame(frame, reference),
        }
        Ok(())
    }

    /// Records that `frame` is the host's latest. Returns whether it passes the transcripts that end the queue.
    fn record_frame_order(&mut self, frame: &ServerFrame) -> bool {
        let ServerFrame::Item {
            header: ItemHeader::Entry { end, .. },
            ..
        } = frame
        else {
            return get_stream(frame) == Some(Stream::Requested);
        };
        // A whole entry advances a transcript stream that has reached it, so their order matters then.
        let start_offset = mem::replace(&mut self.entry_offset, end.offset);
        (self.queue.iter().rev())
            .take_while(|(other, _)| get_stream(other) == Some(Stream::Transcripts))
            .find_map(|(other, _)| get_transcript_offset(other))
            .is_some_and(|offset| offset < start_offset)
    }

    fn queue_frame(&mut self, frame: ServerFrame, reference: Option<Box<BlockReference>>) {
        let is_urgent = self.record_frame_order(&frame);
        let passed_frames = (self.queue.iter().rev())
            .take_while(|(other, _)| is_urgent && get_stream(other) == Some(Stream::Transcripts));
        let index = self.queue.len() - passed_frames.count();
        let block = reference.map(|reference| AwaitedBlock {
            reference,
            content: None,
            is_requested: false,
        });
        self.fill_window();
        let is_in_window = index < self.window_count
            || index == self.window_count && (is_urgent || self.window_bytes < WINDOW_BYTES);
        if is_in_window {
            self.window_count += 1;
            self.window_bytes += get_block_bytes(&block);
        }
        if let Some(block) = &block {
            let (id, route, can_fill) = (block.reference.id, block.reference.route.clone(), true);
            let request = match is_in_window {
                true => CacheFrame::Get {
                    id,
                    route,
                    can_fill,
                },
                false => CacheFrame::Prefetch { id, route },
            };
            request.encode(&mut self.output);
        }
        self.queue.insert(index, (frame, block));
    }

    /// Asks the cache for the next blocks, up to [`WINDOW_BYTES`].
    fn fill_window(&mut self) {
        while self.window_bytes < WINDOW_BYTES
            && let Some((_, block)) = self.queue.get(self.window_count)
        {
            self.window_count += 1;
            self.window_bytes += get_block_bytes(block);
            if let Some(AwaitedBlock {
                reference,
                content: None,
                ..
            }) = block
            {
                let (id, route, can_fill) = (reference.id, reference.route.clone(), true);
                CacheFrame::Get {
                    id,
                    route,
                    can_fill,
                }
                .encode(&mut self.output);
            }
        }
    }

    /// Returns the host's next frame, if its payload has arrived.
    pub fn receive_frame(&mut self, host: &mut Socket) -> Result<Option<ServerFrame>, SyncError> {
        while self.get_blocking_block().is_none()
            && let Some((mut frame, block)) = self.queue.pop_front()
        {
            self.window_count -= 1;
            self.window_bytes -= get_block_bytes(&block);
            self.fill_window();
            match (
                &mut frame,
                block.and_then(|block| Some((block.content?, block.reference.key))),
            ) {
                (ServerFrame::CreditRequest(byte_count), None) => {
                    host.send_frame(&ClientFrame::Credit(*byte_count));
                    continue;
                }
                (_, None) => {}
                (
                    ServerFrame::Piece { bytes, .. }
                    | ServerFrame::Item {
                        content: ItemContent::Inline(bytes),
                        ..
                    },
                    Some((content, key)),
                ) => {
                    *bytes = (content.into_plaintext(&key))
                        .map_err(SyncError::from_protocol_violation)?;
                }
                _ => {
                    return Err(SyncError::from_protocol_violation(
                        "a reference precedes a frame without a payload",
                    ));
                }
            }
            return Ok(Some(frame));
        }
        Ok(None)
    }

    pub fn has_output(&self) -> bool {
        self.is_connected && !(self.output.is_empty() && self.encoded_blocks.is_empty())
    }

    /// Ends a turn.
    pub fn flush_output(&mut self, transport: &mut Transport) {
        self.wait_start_ms = self.is_waiting().then_some(transport.now_ms);
        if self.has_output() {
            let requests = Some(mem::take(&mut self.output)).filter(|bytes| !bytes.is_empty());
            for bytes in requests.into_iter().chain(self.encoded_blocks.drain(..)) {
                transport.bytes_sent += bytes.len() as u64;
                transport.outputs.push_back(ClientOutput::Send {
                    socket: self.id,
                    bytes,
                });
            }
        }
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        Some(self.wait_start_ms? + CACHE_HEARTBEAT_INTERVAL_MS)
    }
}
