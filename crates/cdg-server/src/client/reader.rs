//! Reads and decodes client frames within node-wide memory budgets.
//!
//! Small frames are decoded on the connection's task. A large frame reserves its whole length before
//! it is read, so partial frames cannot exhaust memory, and is decoded on a blocking thread, so live
//! edits of other connections do not wait behind its decompression.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{BufMut, BytesMut};
use cdg_protocol::Refusal;
use cdg_protocol::wire::{ClientFrame, ServerDecoder};
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Outbox;
use super::admission::AdmissionWindow;
use crate::budget::ByteBudget;
use crate::config::{Limits, MIB};
use crate::inbox::create_retry_refusal;
use crate::transport::Stream;

const MIN_READ_BYTES: usize = 1024;
const MAX_SMALL_FRAME_BYTES: usize = 16 * 1024;
const SMALL_FRAME_BUDGET_BYTES: usize = 32 * MIB;
/// Approximates the memory and the node thread time of a frame, apart from its payload.
const FRAME_OVERHEAD_BYTES: usize = 512;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A sender that stalls this long inside a large frame loses its reservation.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A sender that is slower than this on average, after `STALL_TIMEOUT`, also loses it.
const MIN_BYTES_PER_SECOND: usize = 16 * 1024;

pub(crate) struct ReceiveBudgets {
    small_frames: ByteBudget,
    large_frames: ByteBudget,
    /// Bounds the processor share and the decompression memory of large frames.
    decoder_slots: Arc<Semaphore>,
    admission: AdmissionWindow,
}

impl ReceiveBudgets {
    pub fn new(limits: &Limits, decoder_count: usize) -> Self {
        Self {
            small_frames: ByteBudget::new(SMALL_FRAME_BUDGET_BYTES),
            large_frames: ByteBudget::new(limits.receive_buffer_mib.get() as usize * MIB),
            decoder_slots: Arc::new(Semaphore::new(decoder_count)),
            admission: AdmissionWindow::new(),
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
    pub frames: Vec<ClientFrame>,
    pub permit: OwnedSemaphorePermit,
}

pub(super) struct FrameReader {
    stream: ReadHalf<Stream>,
    decoder: ServerDecoder,
    buffer: BytesMut,
    read_size: usize,
}

impl FrameReader {
    pub fn new(stream: ReadHalf<Stream>) -> Self {
        Self {
            stream,
            decoder: ServerDecoder::default(),
            buffer: BytesMut::new(),
            read_size: MIN_READ_BYTES,
        }
    }

    /// Returns the token of the first frame. Nothing after it is decoded before authentication.
    pub async fn read_token(&mut self) -> Result<String, ReadError> {
        loop {
            match self.decoder.decode_frame(&mut self.buffer)? {
                Some(ClientFrame::Hello { token }) => return Ok(token),
                Some(_) => {
                    return Err(Refusal::Invalid("the first frame must be Hello".to_owned()).into());
                }
                None => self.fill_buffer().await?,
            }
        }
    }

    /// `report_progress` is called periodically while a large frame arrives or waits, because the
    /// client's pings wait behind that frame.
    pub async fn read_frames(
        &mut self,
        budgets: &ReceiveBudgets,
        outbox: &Outbox,
        report_progress: impl Fn(FrameBatch),
    ) -> Result<FrameBatch, ReadError> {
        loop {
            let buffered_bytes = self.buffer.len();
            let frames = decode_frames(&mut self.decoder, &mut self.buffer)?;
            if !frames.is_empty() {
                let byte_count =
                    buffered_bytes - self.buffer.len() + frames.len() * FRAME_OVERHEAD_BYTES;
                let permit = budgets.small_frames.reserve_bytes(byte_count).await;
                return Ok(FrameBatch { frames, permit });
            }
            match self.decoder.get_pending_frame_bytes(&self.buffer) {
                Some(length) if length > MAX_SMALL_FRAME_BYTES => {
                    return Box::pin(self.read_large_frame(
                        length,
                        budgets,
                        outbox,
                        report_progress,
                    ))
                    .await;
                }
                _ => self.fill_buffer().await?,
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

    async fn read_large_frame(
        &mut self,
        length: usize,
        budgets: &ReceiveBudgets,
        outbox: &Outbox,
        report_progress: impl Fn(FrameBatch),
    ) -> Result<FrameBatch, ReadError> {
        let report_progress = || {
            if let Some(permit) = budgets.small_frames.try_reserve_bytes(FRAME_OVERHEAD_BYTES) {
                let frames = vec![ClientFrame::Progress];
                report_progress(FrameBatch { frames, permit });
            }
        };
        let mut progress_time = Instant::now();
        let permit = timeout(
            RESERVATION_TIMEOUT,
            budgets.large_frames.reserve_bytes(length),
        )
        .await
        .map_err(|_| create_retry_refusal("the node's receive buffer is full"))?;
        let mut buffer = BytesMut::with_capacity(length);
        buffer.extend_from_slice(&std::mem::take(&mut self.buffer));

        let transfer_timeout =
            STALL_TIMEOUT + Duration::from_secs((length / MIN_BYTES_PER_SECOND) as u64);
        let transfer = async {
            while buffer.len() < length {
                let missing_bytes = length - buffer.len();
                let read = read_bytes(&mut self.stream, &mut buffer, missing_bytes);
                timeout(STALL_TIMEOUT, read)
                    .await
                    .unwrap_or(Err(ReadError::Closed))?;
                if progress_time.elapsed() >= PROGRESS_INTERVAL {
                    progress_time = Instant::now();
                    report_progress();
                }
            }
            Ok(())
        };
        timeout(transfer_timeout, transfer)
            .await
            .unwrap_or(Err(ReadError::Closed))?;

        let mut admission = std::pin::pin!(async {
            let earlier_bytes = budgets.large_frames.get_reserved_bytes() - permit.num_permits();
            budgets
                .admission
                .admit_frame(length, earlier_bytes, outbox)
                .await;
            let frames = self.decode_large_frame(buffer, budgets).await?;
            Ok(FrameBatch { frames, permit })
        });
        loop {
            match timeout(PROGRESS_INTERVAL, &mut admission).await {
                Ok(result) => return result,
                Err(_) => report_progress(),
            }
        }
    }

    async fn decode_large_frame(
        &mut self,
        mut buffer: BytesMut,
        budgets: &ReceiveBudgets,
    ) -> Result<Vec<ClientFrame>, ReadError> {
        let slot = budgets.decoder_slots.clone().acquire_owned().await;
        let mut decoder = std::mem::take(&mut self.decoder);
        let decoding = tokio::task::spawn_blocking(move || {
            let _slot = slot;
            let frames = decode_frames(&mut decoder, &mut buffer);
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

fn decode_frames(
    decoder: &mut ServerDecoder,
    buffer: &mut BytesMut,
) -> Result<Vec<ClientFrame>, Refusal> {
    std::iter::from_fn(|| decoder.decode_frame(buffer).transpose()).collect()
}
