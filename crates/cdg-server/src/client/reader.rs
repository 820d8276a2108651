//! Reads and decodes client frames within node-wide memory budgets.
//!
//! Small frames are decoded on the connection's task. A large frame reserves memory as its bytes
//! arrive, so neither partial frames nor announced lengths can exhaust it. It is decoded on a blocking
//! thread, so live edits of other connections do not wait behind its decompression.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, BytesMut};
use cdg_wire::negotiation::RESTART_MARKER;
use cdg_wire::{ClientFrame, Refusal, ServerDecoder, get_frame_bytes};
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Outbox;
use crate::budget::ByteBudget;
use crate::config::{Limits, MIB};
use crate::forwarding::ClientHello;
use crate::refusal::create_retry_refusal;
use crate::transport::Stream;

const MAX_LENGTH_PREFIX_BYTES: usize = 5;
const MIN_READ_BYTES: usize = 1024;
const MAX_SMALL_FRAME_BYTES: usize = 16 * 1024;
const SMALL_FRAME_BUDGET_BYTES: usize = 32 * MIB;
const REQUEST_BUDGET_BYTES: usize = 32 * MIB;
const READ_REQUEST_BUDGET_BYTES: usize = 32 * MIB;
const RESPONSE_BUDGET_BYTES: usize = 48 * MIB;
const LINK_INPUT_BUDGET_BYTES: usize = 512 * MIB;
const RELAY_BUDGET_BYTES: usize = 512 * MIB;
/// Approximates the memory and the node thread time of a frame, apart from its payload.
const FRAME_OVERHEAD_BYTES: usize = 512;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A sender that stalls this long inside a large frame loses its reservation.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ReceiveBudgets {
    small_frames: ByteBudget,
    large_frames: ByteBudget,
    /// Requests that are not answered yet, and whose responses are small.
    pub(super) requests: ByteBudget,
    /// The other requests. They wait for as long as their clients take to read earlier responses.
    pub(super) read_requests: ByteBudget,
    /// Responses that are not written yet.
    pub(super) responses: ByteBudget,
    /// Frames of relayed sessions that are not written yet.
    pub(super) relayed_frames: ByteBudget,
    /// Bytes that links have received for streams that have not read them yet.
    pub(super) link_input: ByteBudget,
    /// Bounds the processor share and the decompression memory of large frames.
    decoder_slots: Arc<Semaphore>,
}

impl ReceiveBudgets {
    pub fn new(limits: &Limits, decoder_count: usize) -> Self {
        Self {
            small_frames: ByteBudget::new(SMALL_FRAME_BUDGET_BYTES),
            large_frames: ByteBudget::new(limits.receive_buffer_mib.get() as usize * MIB),
            requests: ByteBudget::new(REQUEST_BUDGET_BYTES),
            read_requests: ByteBudget::new(READ_REQUEST_BUDGET_BYTES),
            responses: ByteBudget::new(RESPONSE_BUDGET_BYTES),
            relayed_frames: ByteBudget::new(RELAY_BUDGET_BYTES),
            link_input: ByteBudget::new(LINK_INPUT_BUDGET_BYTES),
            decoder_slots: Arc::new(Semaphore::new(decoder_count)),
        }
    }
}

/// The reason that a connection reads no more frames.
pub(super) enum ReadError {
    Closed,
    Refused(Refusal),
}

impl From<Refusal> for ReadError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

pub(super) struct FrameBatch {
    /// Whole frames to relay, which arrived before `frames`.
    pub undecoded: BytesMut,
    /// Only the last one may need routing.
    pub frames: Vec<ClientFrame>,
    pub permit: OwnedSemaphorePermit,
}

pub(super) struct FrameReader {
    stream: ReadHalf<Stream>,
    decoder: ServerDecoder,
    buffer: BytesMut,
    read_size: usize,
    /// The memory of the large frame that is arriving.
    reservation: Option<OwnedSemaphorePermit>,
}

impl FrameReader {
    pub fn new(stream: ReadHalf<Stream>) -> Self {
        Self {
            stream,
            decoder: ServerDecoder::default(),
            buffer: BytesMut::new(),
            read_size: MIN_READ_BYTES,
            reservation: None,
        }
    }

    /// Returns the first frame. Nothing after it is decoded before authentication.
    pub async fn read_hello(&mut self) -> Result<ClientHello, ReadError> {
        loop {
            match self.decoder.decode_frame(&mut self.buffer)? {
                Some(ClientFrame::Hello { token, version }) => {
                    let token = token.into();
                    return Ok(ClientHello { token, version });
                }
                Some(_) => {
                    return Err(Refusal::Invalid("the first frame must be Hello".to_owned()).into());
                }
                None => self.fill_buffer().await?,
            }
        }
    }

    /// Returns the start of the next frame, up to its tag or beyond, without consuming it.
    pub async fn peek_frame(&mut self) -> Result<&[u8], ReadError> {
        while ServerDecoder::read_tag(&self.buffer).is_none()
            && self.buffer.len() <= MAX_LENGTH_PREFIX_BYTES
        {
            self.fill_buffer().await?;
        }
        Ok(&self.buffer)
    }

    /// With `is_relaying`, only requests are decoded. A frame that arrives slowly is reported as
    /// [`ClientFrame::Progress`], because the client's pings wait behind it.
    pub async fn read_frames(
        &mut self,
        budgets: &ReceiveBudgets,
        outbox: &Outbox,
        is_relaying: bool,
    ) -> Result<FrameBatch, ReadError> {
        let mut frame_start_time = None;
        loop {
            let buffered_bytes = self.buffer.len();
            let large_length = get_frame_bytes(&self.buffer)
                .filter(|&length| length.min(buffered_bytes) >= MAX_SMALL_FRAME_BYTES);
            if let Some(length) = large_length.filter(|&length| length <= buffered_bytes) {
                let batch = Box::pin(self.take_large_frame(length, budgets, is_relaying));
                return report_progress_during(batch, outbox).await;
            }
            let (undecoded, mut frames) = self.take_small_frames(is_relaying)?;
            if frames.is_empty()
                && undecoded.is_empty()
                && buffered_bytes > 0
                && frame_start_time.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_INTERVAL
            {
                frames.push(ClientFrame::Progress);
            }
            if !frames.is_empty() || !undecoded.is_empty() {
                let byte_count =
                    buffered_bytes - self.buffer.len() + frames.len() * FRAME_OVERHEAD_BYTES;
                // A relay may wait long for its host, and must not hold the budget of live edits.
                let permit = budgets
                    .small_frames
                    .reserve_bytes(byte_count - undecoded.len())
                    .await;
                return Ok(FrameBatch {
                    undecoded,
                    frames,
                    permit,
                });
            }
            match large_length {
                Some(length) => Box::pin(self.fill_large_frame(length, budgets, outbox)).await?,
                None => self.fill_buffer().await?,
            }
        }
    }

    /// Takes the complete frames, up to the first that needs routing.
    fn take_small_frames(
        &mut self,
        is_relaying: bool,
    ) -> Result<(BytesMut, Vec<ClientFrame>), Refusal> {
        let mut undecoded = BytesMut::new();
        while is_relaying
            && let Some(frame) =
                get_frame_bytes(&self.buffer).and_then(|length| self.buffer.get(..length))
            && !ServerDecoder::is_request(frame)
        {
            undecoded.unsplit(self.buffer.split_to(frame.len()));
        }
        let mut frames = Vec::new();
        while !frames.last().is_some_and(needs_routing)
            && let buffered_bytes = self.buffer.len()
&& let Some(frame) = self.decoder.decode_frame(&mut self.buffer)?
// The decoder reports progress by bytes, which is too often on a fast link.
&& self.buffer.len() < buffered_bytes
        {
            frames.push(frame);
        }
        Ok((undecoded, frames))
    }

    /// Discards the frames before the client's restart marker, and starts again.
    pub async fn skip_to_restart(&mut self) -> Result<(), ReadError> {
        (self.decoder, self.reservation) = (ServerDecoder::default(), None);
        let mut remaining_bytes = 0;
        loop {
            if remaining_bytes == 0 && self.buffer.first() == Some(&RESTART_MARKER) {
                self.buffer = BytesMut::from(&self.buffer[1..]);
                return Ok(());
            }
            if remaining_bytes == 0 {
                remaining_bytes = get_frame_bytes(&self.buffer).unwrap_or(0);
            }
            match remaining_bytes.min(self.buffer.len()) {
                0 if self.buffer.len() > MAX_LENGTH_PREFIX_BYTES => return Err(ReadError::Closed),
                0 => self.fill_buffer().await?,
                byte_count => {
                    self.buffer.advance(byte_count);
                    remaining_bytes -= byte_count;
                }
            }
        }
    }

    /// Reads until the client closes. Closing with unread input would reset the connection, and the
    /// client could lose the last frames.
    pub async fn discard_input(&mut self) {
        while self.fill_buffer().await.is_ok() {
            self.buffer.clear();
        }
    }

    /// Reads once into a frame of `length` bytes. Its buffer doubles whenever it is full.
    async fn fill_large_frame(
        &mut self,
        length: usize,
        budgets: &ReceiveBudgets,
        outbox: &Outbox,
    ) -> Result<(), ReadError> {
        if self.reservation.is_none() || self.buffer.len() == self.buffer.capacity() {
            let capacity = length.min(2 * self.buffer.len());
            report_progress_during(self.extend_reservation(capacity, budgets), outbox).await?;
            let received = std::mem::replace(&mut self.buffer, BytesMut::with_capacity(capacity));
            self.buffer.extend_from_slice(&received);
        }
        let free_bytes = (self.buffer.capacity().min(length)) - self.buffer.len();
        let read = timeout(
            STALL_TIMEOUT,
            read_bytes(&mut self.stream, &mut self.buffer, free_bytes),
        );
        read.await.unwrap_or(Err(ReadError::Closed)).map(drop)
    }

    fn get_reserved_bytes(&self) -> usize {
        self.reservation
            .as_ref()
            .map_or(0, OwnedSemaphorePermit::num_permits)
    }

    /// Fails after a timeout, because partial frames may all be waiting for each other's memory.
    async fn extend_reservation(
        &mut self,
        total_bytes: usize,
        budgets: &ReceiveBudgets,
    ) -> Result<(), Refusal> {
        let total_bytes = budgets.large_frames.clamp_size(total_bytes) as usize;
        let missing_bytes = total_bytes.saturating_sub(self.get_reserved_bytes());
        if missing_bytes > 0 {
            let permit = timeout(
                RESERVATION_TIMEOUT,
                budgets.large_frames.reserve_bytes(missing_bytes),
            )
            .await;
            let earlier = self.reservation.take();
            let Ok(mut permit) = permit else {
                self.buffer = BytesMut::new();
                return Err(create_retry_refusal("the node's receive buffer is full"));
            };
            earlier
                .into_iter()
                .for_each(|earlier| permit.merge(earlier));
            self.reservation = Some(permit);
        }
        Ok(())
    }

    async fn take_large_frame(
        &mut self,
        length: usize,
        budgets: &ReceiveBudgets,
        is_relaying: bool,
    ) -> Result<FrameBatch, ReadError> {
        self.extend_reservation(length, budgets).await?;
        let mut batch = FrameBatch {
            undecoded: self.buffer.split_to(length),
            frames: Vec::new(),
            permit: self
                .reservation
                .take()
                .expect("the frame has a reservation"),
        };
        // The rest must not keep the frame's allocation alive.
        self.buffer = BytesMut::from(&self.buffer[..]);
        if !is_relaying || ServerDecoder::is_request(&batch.undecoded) {
            batch.frames = self
                .decode_large_frame(std::mem::take(&mut batch.undecoded), budgets)
                .await?;
        }
        Ok(batch)
    }

    async fn decode_large_frame(
        &mut self,
        mut buffer: BytesMut,
        budgets: &ReceiveBudgets,
    ) -> Result<Vec<ClientFrame>, ReadError> {
        // The decoder does not read the bytes of a piece.
        if ServerDecoder::is_piece(&buffer) {
            return Ok(Vec::from_iter(self.decoder.decode_frame(&mut buffer)?));
        }
        let slot = budgets.decoder_slots.clone().acquire_owned().await;
        let mut decoder = std::mem::take(&mut self.decoder);
        let decoding = tokio::task::spawn_blocking(move || {
            let _slot = slot;
            let frames = decoder.decode_frame(&mut buffer).map(Vec::from_iter);
            (decoder, frames)
        });
        let (decoder, frames) = decoding.await.map_err(|_| ReadError::Closed)?;
        self.decoder = decoder;
        Ok(frames?)
    }

    /// Reads once. The read size follows the traffic, so an idle connection holds little memory.
    async fn fill_buffer(&mut self) -> Result<(), ReadError> {
        if self.buffer.is_empty() && self.buffer.capacity() > 2 * self.read_size {
            self.buffer = BytesMut::new();
        }
        self.buffer.reserve(self.read_size);
        let byte_count = read_bytes(&mut self.stream, &mut self.buffer, self.read_size).await?;
        self.read_size = (4 * byte_count).clamp(MIN_READ_BYTES, MAX_SMALL_FRAME_BYTES);
        Ok(())
    }
}

async fn read_bytes(
    stream: &mut ReadHalf<Stream>,
    buffer: &mut BytesMut,
    max_bytes: usize,
) -> Result<usize, ReadError> {
    match stream.read_buf(&mut buffer.limit(max_bytes)).await {
        Ok(0) | Err(_) => Err(ReadError::Closed),
        Ok(byte_count) => Ok(byte_count),
    }
}

/// Tells the client that its frame is waiting for this node, until `operation` completes.
pub(super) async fn report_progress_during<T>(
    operation: impl Future<Output = T>,
    outbox: &Outbox,
) -> T {
    let mut operation = std::pin::pin!(operation);
    loop {
        if let Ok(result) = timeout(PROGRESS_INTERVAL, &mut operation).await {
            return result;
        }
        outbox.report_progress();
    }
}

/// Returns whether `frame` may have to go elsewhere than to the node thread, or changes where later
/// frames go.
pub(super) fn needs_routing(frame: &ClientFrame) -> bool {
    matches!(
        frame,
        ClientFrame::Open { .. }
            | ClientFrame::Route { .. }
            | ClientFrame::Fetch { .. }
            | ClientFrame::Relayed { .. }
            | ClientFrame::Request { .. }
    )
}
