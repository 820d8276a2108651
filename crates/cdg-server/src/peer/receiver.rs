//! Accepts peer connections and forwards their packets to the node thread.

use std::io;
use std::sync::Arc;

use cdg_replication::MAX_PACKET_BYTES;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::PeerContext;
use super::handshake::authenticate_inbound;
use super::probes::{PROBE_MARKER, answer_probe};
use crate::budget::ByteBudget;
use crate::config::MIB;
use crate::inbox::Event;
use crate::transport::{HANDSHAKE_TIMEOUT, Stream, accept_socket, run_with_timeout};

/// Further unauthenticated connections are closed immediately.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Reading from a connection pauses while this much of its data waits for the node thread.
const MAX_QUEUED_BYTES: usize = 16 * MIB;
const READ_BUFFER_BYTES: usize = 64 * 1024;

pub(crate) async fn serve_peers(listener: TcpListener, context: Arc<PeerContext>) {
    let handshake_slots = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    loop {
        let (socket, remote_address) = accept_socket(&listener).await;
        let Ok(slot) = handshake_slots.clone().try_acquire_owned() else {
            context.counters.peer_handshake_failures.increment();
            continue;
        };
        let context = context.clone();
        tokio::spawn(async move {
            let handshake =
                run_with_timeout(HANDSHAKE_TIMEOUT, authenticate_inbound(socket, &context)).await;
            drop(slot);
            match handshake {
                Ok(stream) => {
                    let Err(error) = receive_packets(stream, &context).await;
                    tracing::debug!(%remote_address, %error, "peer connection closed");
                }
                Err(error) => {
                    context.counters.peer_handshake_failures.increment();
                    tracing::warn!(%remote_address, %error, "peer handshake failed");
                }
            }
        });
    }
}

async fn receive_packets(
    stream: Stream,
    context: &PeerContext,
) -> io::Result<std::convert::Infallible> {
    let budget = ByteBudget::new(MAX_QUEUED_BYTES);
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
    loop {
        let length = match reader.read_u32().await? {
            PROBE_MARKER => {
                answer_probe(&mut reader).await?;
                continue;
            }
            length => length as usize,
        };
        if length > MAX_PACKET_BYTES {
            return Err(io::Error::other(format!(
                "packet length {length} exceeds {MAX_PACKET_BYTES}"
            )));
        }
        let _permit = budget.reserve_bytes(length).await;
        let mut packet = Vec::with_capacity(length);
        let mut body = (&mut reader).take(length as u64);
        while packet.len() < length {
            if body.read_buf(&mut packet).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        context.inbox.push_event(Event::Packet {
            packet: packet.into(),
            _permit,
        });
    }
}
