//! The session of a client whose thread another node hosts. Its frames pass through undecoded.

use std::sync::Arc;

use bytes::BytesMut;
use cdg_protocol::wire::{ClientEncoder, ClientFrame, get_frame_bytes};
use cdg_protocol::{Refusal, ThreadName};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::task::JoinHandle;

use super::Outbox;
use crate::forwarding::{Lane, RequestForwarder, Route};
use crate::transport::Stream;

const MIN_READ_BYTES: usize = 1024;

pub(super) struct Relay {
    upstream: WriteHalf<Stream>,
    downstream: JoinHandle<()>,
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.downstream.abort();
    }
}

fn create_reconnect_refusal(reason: String) -> Refusal {
    Refusal::Retry {
        delay_ms: 0,
        reason,
    }
}

impl Relay {
    /// Connects to the host of `thread` at `address`, and passes its frames to `outbox`.
    pub async fn open(
        forwarder: &RequestForwarder,
        address: Arc<str>,
        thread: ThreadName,
        outbox: Arc<Outbox>,
    ) -> Result<Self, Refusal> {
        let (routes, route) = (forwarder.routes.clone(), Route::Remote(address.clone()));
        let mut host_change = Box::pin(async move {
            routes.wait_for_new_host(&thread, &route).await;
            create_reconnect_refusal(format!("thread {thread} has a new host"))
        });
        let stream = tokio::select! {
            stream = forwarder.links.open_connection(&address, Lane::Sessions, &forwarder.token) => stream?,
            refusal = &mut host_change => return Err(refusal),
        };
        let (reader, upstream) = tokio::io::split(stream);
        let downstream = tokio::spawn(async move {
            let refusal = tokio::select! {
                () = copy_frames(reader, &outbox) => create_reconnect_refusal(format!("the host {address} closed the session")),
                refusal = host_change => refusal,
            };
            outbox.close_with_refusal(refusal);
        });
        Ok(Self {
            upstream,
            downstream,
        })
    }

    /// Sends whole frames. The other direction reports a failure, after the host's refusal.
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.upstream.write_all(bytes).await.ok();
    }

    /// `frame` must not depend on the state of the encoder.
    pub async fn send_frame(&mut self, frame: &ClientFrame) {
        let mut bytes = Vec::new();
        ClientEncoder::default().encode_frame(frame, &mut bytes);
        self.send_bytes(&bytes).await;
    }
}

/// Copies whole frames, so that this node's responses can lie between them.
async fn copy_frames(mut stream: ReadHalf<Stream>, outbox: &Outbox) {
    let mut buffer = BytesMut::with_capacity(MIN_READ_BYTES);
    while let Ok(1..) = stream.read_buf(&mut buffer).await {
        let mut end = 0;
        while let Some(length) = get_frame_bytes(&buffer[end..])
            && end + length <= buffer.len()
        {
            end += length;
        }
        if end > 0 {
            outbox.push_encoded(buffer.split_to(end).freeze());
            outbox.wait_until_empty().await;
        }
        if buffer.is_empty() && end > MIN_READ_BYTES {
            // An idle session must not keep the allocation of a large frame.
            buffer = BytesMut::new();
        }
        let missing_bytes = get_frame_bytes(&buffer).map_or(0, |length| length - buffer.len());
        buffer.reserve(missing_bytes.max(MIN_READ_BYTES));
    }
}
