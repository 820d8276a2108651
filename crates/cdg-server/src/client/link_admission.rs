//! Bounds the memory of a link until one of its streams has a valid token.
//!
//! Anyone can open a link, and HTTP/2 buffers every stream and byte that it reads. So an unverified
//! link is read only as far as its allowance, and the rest waits in the socket.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

use crate::transport::Stream;

/// Enough for the first streams of a node's link, so that other links cannot keep it waiting.
const INITIAL_ALLOWANCE_BYTES: u64 = 1024;
const EXTENDED_ALLOWANCE_BYTES: u64 = 32 << 10;
/// The number of a node's links that may have the extended allowance at once.
pub(super) const MAX_EXTENSION_COUNT: usize = 16;
const MAX_UNVERIFIED_STREAM_COUNT: usize = 8;
/// The time in which the streams that were read last start their verification.
const STREAM_START_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct LinkAdmission {
    /// The link counts as a client until it is verified.
    slot: Mutex<Option<OwnedSemaphorePermit>>,
    extension: Mutex<Option<OwnedSemaphorePermit>>,
    unverified_streams: Semaphore,
    /// Cancelled by the first valid token.
    verification: CancellationToken,
}

impl LinkAdmission {
    pub fn new(slot: Option<OwnedSemaphorePermit>) -> Arc<Self> {
        Arc::new(Self {
            slot: slot.into(),
            extension: Mutex::default(),
            unverified_streams: Semaphore::new(MAX_UNVERIFIED_STREAM_COUNT),
            verification: CancellationToken::new(),
        })
    }

    pub fn is_verified(&self) -> bool {
        self.verification.is_cancelled()
    }

    /// Ends the limits, and moves the link to one of `link_slots` if any is free.
    pub fn mark_verified(&self, link_slots: &Arc<Semaphore>) {
        if self.is_verified() {
            return;
        }
        self.verification.cancel();
        self.unverified_streams.close();
        *self.extension.lock() = None;
        if let Ok(slot) = link_slots.clone().try_acquire_owned() {
            *self.slot.lock() = Some(slot);
        }
    }

    /// Waits until a further stream may run.
    pub async fn admit_stream(&self) -> Option<SemaphorePermit<'_>> {
        self.unverified_streams.acquire().await.ok()
    }

    /// Returns `link` with its input limited. `extensions` is shared by all links of the node.
    pub fn limit_input(self: &Arc<Self>, link: Stream, extensions: Arc<Semaphore>) -> Stream {
        Box::new(LimitedLink {
            link: link.take(INITIAL_ALLOWANCE_BYTES),
            allowances: vec![
                Box::pin(self.clone().wait_until_verified()),
                Box::pin(self.clone().acquire_extension(extensions)),
            ],
        })
    }

    async fn acquire_extension(self: Arc<Self>, extensions: Arc<Semaphore>) -> u64 {
        let permit = self
            .verification
            .run_until_cancelled(extensions.acquire_owned())
            .await;
        let mut extension = self.extension.lock();
        *extension = permit.and_then(Result::ok).filter(|_| !self.is_verified());
        EXTENDED_ALLOWANCE_BYTES
    }

    /// Allows nothing if every stream that was read has ended without a valid token.
    async fn wait_until_verified(self: Arc<Self>) -> u64 {
        let wait_for_streams = async {
            tokio::time::sleep(STREAM_START_TIMEOUT).await;
            drop(
                self.unverified_streams
                    .acquire_many(MAX_UNVERIFIED_STREAM_COUNT as u32)
                    .await,
            );
        };
        self.verification
            .run_until_cancelled(wait_for_streams)
            .await;
        if self.is_verified() { u64::MAX } else { 0 }
    }
}

struct LimitedLink {
    link: Take<Stream>,
    /// Each returns the number of further bytes that may be read. The last one is next.
    allowances: Vec<BoxFuture<'static, u64>>,
}

impl AsyncRead for LimitedLink {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.link.limit() == 0 {
            let allowance = self.allowances.last_mut();
            let allowance =
                allowance.ok_or_else(|| io::Error::other("the link has no valid token"))?;
            let byte_count = ready!(allowance.as_mut().poll(context));
            self.allowances.pop();
            self.link.set_limit(byte_count);
        }
        Pin::new(&mut self.link).poll_read(context, buffer)
    }
}

impl AsyncWrite for LimitedLink {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.link.get_mut()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.link.get_mut()).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.link.get_ref().is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.link.get_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.link.get_mut()).poll_shutdown(context)
    }
}
