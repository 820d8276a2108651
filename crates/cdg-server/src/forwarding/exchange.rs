//! One request of a site node to a member, and its answer.

use bytes::BytesMut;
use cdg_wire::{ClientDecoder, ClientFrame, Refusal, Request, ServerFrame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{LinkConnection, encode_frame};
use crate::admin::AdminRequest;
use crate::refusal::create_retry_refusal;

pub(super) fn create_admin_frame(request: &AdminRequest) -> ClientFrame {
    let payload = serde_json::to_vec(request).expect("the request is serializable");
    ClientFrame::Request {
        id: 0,
        request: Request::Admin(payload.into()),
    }
}

pub(super) fn create_route_refusal(address: &str) -> Refusal {
    create_retry_refusal(format!(
        "the site node cannot reach the host through {address}"
    ))
}

/// Sends `frame`, which has exactly one answer, and reads that.
pub(super) async fn exchange_frames(
    stream: &mut LinkConnection,
    frame: &ClientFrame,
) -> Option<ServerFrame> {
    stream.writer.write_all(&encode_frame(frame)).await.ok()?;
    let mut input = BytesMut::new();
    while stream.reader.read_buf(&mut input).await.ok()? > 0 {
        if let Some(answer) = ClientDecoder::default().decode_frame(&mut input).ok()? {
            return Some(answer);
        }
    }
    None
}
