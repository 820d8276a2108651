//! Client connections that arrive through an HTTP ingress. The binary messages of a WebSocket carry
//! the same bytes as a connection to the client port.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Extension, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cdg_wire::negotiation::PROTOCOL_NAME;
use futures_util::{SinkExt, StreamExt, stream};
use tokio::io::AsyncBufReadExt;
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};

use super::{ClientContext, Connection};
use crate::transport::{HANDSHAKE_TIMEOUT, run_with_timeout};

/// A receiver sees no byte of a message until it has all of it.
const MAX_SENT_MESSAGE_BYTES: usize = 16 << 10;
const MAX_RECEIVED_MESSAGE_BYTES: usize = 64 << 10;
const READ_BUFFER_BYTES: usize = 4096;

pub(crate) async fn upgrade_connection(
    State(context): State<Arc<ClientContext>>,
    Extension(remote_address): Extension<SocketAddr>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let Some(connection) = context.admit_connection(remote_address, None) else {
        let refusal = context.create_full_refusal();
        return (StatusCode::SERVICE_UNAVAILABLE, format!("{refusal}\n")).into_response();
    };
    upgrade
        .protocols([PROTOCOL_NAME])
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(MAX_RECEIVED_MESSAGE_BYTES)
        .max_frame_size(MAX_RECEIVED_MESSAGE_BYTES)
        .max_message_size(MAX_RECEIVED_MESSAGE_BYTES)
        .on_upgrade(|socket| serve_websocket(connection, socket))
}

async fn serve_websocket(connection: Connection, socket: WebSocket) {
    let (sink, messages) = socket.split();
    let mut reader = StreamReader::new(messages.map(|message| match message {
        Ok(Message::Binary(bytes)) => Ok(bytes),
        Ok(_) => Ok(Bytes::new()),
        Err(error) => Err(io::Error::other(error)),
    }));
    let sink = sink
        .sink_map_err(io::Error::other)
        .with_flat_map(|bytes: Bytes| {
            let parts = bytes.chunks(MAX_SENT_MESSAGE_BYTES);
            stream::iter(Vec::from_iter(
                parts.map(|part| Ok(Message::Binary(bytes.slice_ref(part)))),
            ))
        });
    if let Ok(&[first_byte, ..]) = run_with_timeout(HANDSHAKE_TIMEOUT, reader.fill_buf()).await {
        let transport = tokio::io::join(reader, SinkWriter::new(CopyToBytes::new(sink)));
        // The HTTP listener has TLS whenever the client listener has.
        connection
            .serve_transport(transport, first_byte, true)
            .await;
    }
}
