//! The session of a client whose thread another node hosts. Its frames pass through undecoded.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cdg_wire::{ClientDecoder, Refusal, get_frame_bytes};
use futures_util::StreamExt;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::task::JoinHandle;

use super::Outbox;
use crate::budget::ByteBudget;
use crate::forwarding::{BlockReader, LinkConnection, wait_for_excess_input};
use crate::transport::Stream;

/// A larger frame is passed on as references to the blocks in the payload cache.
const MAX_COPIED_FRAME_BYTES: usize = 4096;
/// Frames are read at once, while their payloads are cached, and the host's credit bounds them. This
/// limit is for a client that grants credit without reading.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A session uses the node's budget only beyond this, so that clients that do not read stop no others.
const EXEMPT_QUEUED_BYTES: usize = 64 << 10;
const EXCESS_RETRY_DELAY_MS: u32 = 1000;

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
    /// Passes the frames from `connection` to `outbox`, until it closes or `host_change` completes.
    pub fn start(
        connection: LinkConnection,
        outbox: Arc<Outbox>,
        budget: ByteBudget,
        host_change: impl Future<Output = Refusal> + Send + 'static,
    ) -> Self {
        let (reader, upstream) = (connection.reader, connection.writer);
        let (progress, flow_control) = (connection.progress, connection.flow_control);
        let downstream = tokio::spawn(async move {
            let report_progress = async {
                loop {
                    progress.notified().await;
                    outbox.report_progress();
                }
            };
            let refusal = tokio::select! {
                refusal = pass_frames(reader, &flow_control, &outbox, &budget) => refusal,
                refusal = report_progress => refusal,
                refusal = host_change => Some(refusal),
            };
            outbox.close_with_refusal(refusal.unwrap_or_else(|| Refusal::Retry {
                delay_ms: 0,
                reason: "the host closed the session".into(),
            }));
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

/// Passes on whole frames, so that this node's responses can lie between them. Returns the host's
/// refusal, or `None` if the stream ends without one.
async fn pass_frames(
    reader: BlockReader,
    flow_control: &OnceLock<h2::FlowControl>,
    outbox: &Outbox,
    budget: &ByteBudget,
) -> Option<Refusal> {
    let (mut blocks, input) = reader.into_inner_with_chunk();
    let mut input = input.unwrap_or_default();
    loop {
        let mut end = 0;
        while let Some(length) = get_frame_bytes(&input[end..])
            && end + length <= input.len()
        {
            if let Some(refusal) = ClientDecoder::decode_refusal(&input[end..end + length]) {
                outbox.push_encoded([input.split_to(end)]);
                return Some(refusal);
            }
            end += length;
        }
        let queued_bytes = match get_frame_bytes(&input) {
            _ if end > 0 => outbox.push_encoded([input.split_to(end)]),
            Some(mut missing_bytes) if missing_bytes > MAX_COPIED_FRAME_BYTES => {
                let mut parts = Vec::new();
                while missing_bytes > input.len() {
                    missing_bytes -= input.len();
                    parts.push(std::mem::replace(&mut input, blocks.next().await?.ok()?));
                }
                parts.push(input.split_to(missing_bytes));
                outbox.push_encoded(parts)
            }
            _ => {
                let block = blocks.next().await?.ok()?;
                input = match input.is_empty() {
                    true => block,
                    false => Bytes::from([input, block].concat()),
                };
                continue;
            }
        };
        if queued_bytes > MAX_QUEUED_BYTES
            || (queued_bytes > EXEMPT_QUEUED_BYTES && !outbox.reserve_encoded_bytes(budget))
        {
            tokio::select! {
                () = outbox.wait_until_empty() => {}
                () = Box::pin(wait_for_excess_input(flow_control.get(), budget)) => {
                    return Some(Refusal::Retry {
                        delay_ms: EXCESS_RETRY_DELAY_MS,
                        reason: "the unread download exceeds the budget of the relaying node".into(),
                    });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cdg_wire::{ServerEncoder, ServerFrame};

    use super::*;
    use crate::client::outbox::Outgoing;
    use crate::forwarding::{ClientHello, Hop, Lane, Links, accept_streams};
    use crate::write_buffer::WriteBuffer;

    #[tokio::test]
    async fn frames_pass_unchanged_up_to_the_refusal_however_the_blocks_are_cut() {
        let (mut encoder, mut expected) = (ServerEncoder::default(), Vec::new());
        for length_count in [1, 9000, 200, 5000, 3] {
            let lengths = vec![7; length_count];
            encoder.encode_frame(&ServerFrame::Inventory { lengths }, &mut expected);
        }
        let (refusal, mut input) = (Refusal::Invalid("reason".into()), expected.clone());
        encoder.encode_frame(&ServerFrame::Refused(refusal.clone()), &mut input);
        for block_bytes in [1, 5, 4096, input.len()] {
            let blocks = input.chunks(block_bytes).map(Bytes::copy_from_slice);
            let blocks = futures_util::stream::iter(Vec::from_iter(blocks.map(Ok)));
            let (outbox, mut actual) = (Outbox::default(), Vec::new());
            let result = pass_frames(
                BlockReader::new(blocks.boxed()),
                &OnceLock::new(),
                &outbox,
                &ByteBudget::new(MAX_QUEUED_BYTES),
            )
            .await;
            assert_eq!(result, Some(refusal.clone()));
            for outgoing in outbox.take_frames().await.unwrap() {
                if let Outgoing::Encoded(bytes) = outgoing {
                    actual.extend(bytes);
                }
            }
            assert!(actual == expected, "blocks of {block_bytes} bytes");
        }
    }

    #[tokio::test]
    async fn session_ends_if_its_unread_download_exceeds_the_budget() {
        let (mut frame, lengths) = (Vec::new(), vec![7; 1000]);
        ServerEncoder::default().encode_frame(&ServerFrame::Inventory { lengths }, &mut frame);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        tokio::spawn(async move {
            let link = Box::new(listener.accept().await?.0);
            accept_streams(link, ByteBudget::new(1 << 20), |mut stream, payloads| {
                let mut buffer = WriteBuffer {
                    inline: frame.repeat(8000),
                    shared: Vec::new(),
                };
                tokio::spawn(async move {
                    payloads.replace_payloads(&mut buffer).await?;
                    buffer.write_to(&mut stream).await?;
                    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
                });
            })
            .await
        });
        let links = Links::new(None, Default::default());
        let connection = links
            .open_connection(
                &address,
                Lane::Sessions,
                Hop::Final,
                &ClientHello::new("token"),
            )
            .await
            .unwrap();
        let outbox = Arc::<Outbox>::default();
        let mut relay = Relay::start(
            connection,
            outbox.clone(),
            ByteBudget::new(1 << 20),
            std::future::pending(),
        );
        let end = tokio::time::timeout(std::time::Duration::from_secs(50), &mut relay.downstream);
        end.await
            .expect("the relay holds 7 MB beyond its budget")
            .unwrap();
        let frames = outbox.take_frames().await.unwrap();
        let delay_ms = frames.iter().find_map(|outgoing| match outgoing {
            Outgoing::Frame(ServerFrame::Refused(Refusal::Retry { delay_ms, .. })) => {
                Some(*delay_ms)
            }
            _ => None,
        });
        assert_eq!(delay_ms, Some(EXCESS_RETRY_DELAY_MS));
    }

    #[tokio::test]
    async fn clients_that_do_not_read_share_one_budget() {
        let (mut frame, lengths) = (Vec::new(), vec![7; 1000]);
        ServerEncoder::default().encode_frame(&ServerFrame::Inventory { lengths }, &mut frame);
        let (budget, outboxes) = (
            ByteBudget::new(2 * MAX_QUEUED_BYTES),
            [(); 6].map(|()| Outbox::default()),
        );
        for outbox in &outboxes {
            let blocks = futures_util::stream::repeat(Bytes::from(frame.repeat(16))).map(Ok);
            let flow_control = OnceLock::new();
            let relay = pass_frames(
                BlockReader::new(blocks.boxed()),
                &flow_control,
                outbox,
                &budget,
            );
            assert!(futures_util::FutureExt::now_or_never(relay).is_none());
        }
        let queued_bytes: usize = outboxes.iter().map(|outbox| outbox.push_encoded([])).sum();
        assert!(
            queued_bytes < 2 * MAX_QUEUED_BYTES + 12 * EXEMPT_QUEUED_BYTES,
            "{queued_bytes}"
        );
    }
}
