//! The encoding of the link window's probes and their echoes. Integers are big-endian.
//!
//! ```text
//! probe = 0: u32, sent_us: u64, sent_bytes: u64, queued_bytes: u64
//! echo  = sent_us: u64, sent_bytes: u64, queued_bytes: u64, received_us: u64
//! ```

use std::convert::Infallible;
use std::io;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::{Buf, BufMut};
use cdg_node::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::inbox::{Event, Inbox};
use crate::transport::Transport;
use cdg_node::{Echo, Probe};

/// Takes the position of a packet's length. No packet is empty.
pub(super) const PROBE_MARKER: u32 = 0;
const PROBE_BYTES: usize = 24;
const PADDING_PROBE_COUNT: usize = 64;
const ECHO_BYTES: usize = PROBE_BYTES + 8;

pub(super) fn write_probe(output: &mut Vec<u8>, probe: &Probe) {
    output.put_u32(PROBE_MARKER);
    output.put_u64(probe.sent_us);
    output.put_u64(probe.sent_bytes);
    output.put_u64(probe.queued_bytes);
}

/// Writes more than an Ethernet frame holds, as probes whose echoes the caller must discard.
pub(super) fn write_padding(output: &mut Vec<u8>) {
    for _ in 0..PADDING_PROBE_COUNT {
        output.put_u32(PROBE_MARKER);
        output.put_bytes(0, PROBE_BYTES);
    }
}

/// Reads the probe that follows a marker, and sends its echo.
pub(super) async fn answer_probe(stream: &mut impl Transport) -> io::Result<()> {
    let mut echo = [0; ECHO_BYTES];
    stream.read_exact(&mut echo[..PROBE_BYTES]).await?;
    echo[PROBE_BYTES..].copy_from_slice(&read_clock_us().to_be_bytes());
    stream.write_all(&echo).await?;
    stream.flush().await
}

/// Forwards the echoes of `peer` to the node thread until `stream` closes.
pub(super) async fn receive_echoes(
    mut stream: impl AsyncRead + Unpin,
    peer: NodeId,
    inbox: &Inbox,
) -> io::Result<Infallible> {
    loop {
        let mut bytes = [0; ECHO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let mut fields = &bytes[..];
        inbox.push_event(Event::Echo(Echo {
            peer,
            probe: Probe {
                sent_us: fields.get_u64(),
                sent_bytes: fields.get_u64(),
                queued_bytes: fields.get_u64(),
            },
            received_us: fields.get_u64(),
        }));
    }
}

/// A monotonic clock. It starts at the Unix time, so that a restart keeps peers' baselines valid.
fn read_clock_us() -> u64 {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (ORIGIN.0 + ORIGIN.1.elapsed()).as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn echo_returns_the_probe() {
        let probe = Probe {
            sent_us: 1,
            sent_bytes: 2,
            queued_bytes: 3,
        };
        let (mut dialer, mut acceptor) = tokio::io::duplex(64);
        let mut bytes = Vec::new();
        write_probe(&mut bytes, &probe);
        dialer.write_all(&bytes).await.unwrap();
        assert_eq!(acceptor.read_u32().await.unwrap(), PROBE_MARKER);
        answer_probe(&mut acceptor).await.unwrap();
        drop(acceptor);

        let (inbox, mut events) = (Inbox::default(), Vec::new());
        let Err(error) = receive_echoes(dialer, 7, &inbox).await;
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        inbox.take_events(&mut events, Duration::ZERO);
        assert!(
            matches!(&events[..], [Event::Echo(echo)] if (echo.peer, echo.probe) == (7, probe))
        );
    }
}
