//! The session of a client whose thread another node hosts. Its frames pass through undecoded.

use std::sync::Arc;

use bytes::BytesMut;
use cdg_protocol::Refusal;
use cdg_protocol::wire::{ClientDecoder, get_frame_bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::JoinHandle;

use super::Outbox;

use crate::transport::Stream;

const MIN_READ_BYTES: usize = 1024;
/// Frames are read at once, while their payloads are cached, and the host's credit bounds them. This
/// limit is for a client that grants credit without reading.
const MAX_QUEUED_BYTES: usize = 32 << 20;

pub(super) struct Relay {
    upstream: WriteHalf<Stream>,
    downstream: JoinHandle<()>,
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.downstream.abort();
    }
}

impl Relay {
    /// Passes the frames from `stream` to `outbox`, until it closes or `host_change` completes.
    pub fn start(
        stream: Stream,
        outbox: Arc<Outbox>,
        host_change: impl Future<Output = Refusal> + Send + 'static,
    ) -> Self {
        let (reader, upstream) = tokio::io::split(stream);
        let downstream = tokio::spawn(async move {
            outbox.close_with_refusal(tokio::select! {
                        refusal = copy_frames(reader, &outbox) => refusal,
            refusal = host_change => refusal,
                    });
        });
        Self {
            upstream,
            downstream,
        }
    }

    /// Sends whole frames. The other direction reports a failure, after the host's refusal.
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.upstream.write_all(bytes).await.ok();
    }
}

/// Copies whole frames, so that this node's responses can lie between them. Returns the last one.
async fn copy_frames(mut stream: ReadHalf<Stream>, outbox: &Outbox) -> Refusal {
    let mut buffer = BytesMut::with_capacity(MIN_READ_BYTES);
    while let Ok(1..) = stream.read_buf(&mut buffer).await {
        let mut end = 0;
        while let Some(length) = get_frame_bytes(&buffer[end..])
            && end + length <= buffer.len()
        {
            if let Some(refusal) = ClientDecoder::decode_refusal(&buffer[end..end + length]) {
                outbox.push_encoded(buffer.split_to(end).freeze());
                return refusal;
            }
            end += length;
        }
        if end > 0 && outbox.push_encoded(buffer.split_to(end).freeze()) > MAX_QUEUED_BYTES {
            outbox.wait_until_empty().await;
        }
        if buffer.is_empty() && end > MIN_READ_BYTES {
            // An idle session must not keep the allocation of a large frame.
            buffer = BytesMut::new();
        }
        let missing_bytes = get_frame_bytes(&buffer).map_or(0, |length| length - buffer.len());
        buffer.reserve(missing_bytes.max(MIN_READ_BYTES));
    }
    Refusal::Retry {
        delay_ms: 0,
        reason: "the host closed the session".into(),
    }
}
