//! Keeps a site's link, and so its cache, through an outage.
//!
//! TCP doubles the delay between retransmissions, so it could stay silent after an outage for as long
//! as that lasted, and time out although the path works.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use cdg_client::sync::read_round_trip_ms;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The range that Linux accepts.
const MIN_DELAY_LIMIT_MS: u64 = 1000;
const MAX_DELAY_LIMIT_MS: u64 = 120_000;
/// A link whose queue has grown suddenly needs this much backoff to measure its round trip again.
const MAX_BACKOFF_FACTOR: u64 = 8;

/// Keeps the longest delay between retransmissions near the round trip of `socket`. It never returns, and
/// must not be polled after `socket` is closed.
pub(super) async fn limit_retransmission_backoff(socket: RawFd) {
    loop {
        let limit_ms = (MAX_BACKOFF_FACTOR * read_round_trip_ms(&socket))
            .clamp(MIN_DELAY_LIMIT_MS, MAX_DELAY_LIMIT_MS);
        if let Err(error) = set_delay_limit(socket, limit_ms as i32) {
            tracing::debug!(%error, "cannot limit the retransmission delay of a link");
            return std::future::pending().await;
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}

#[cfg(target_os = "linux")]
fn set_delay_limit(socket: RawFd, limit_ms: i32) -> io::Result<()> {
    /// Since Linux 6.15.
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let (value, length) = (
        (&raw const limit_ms).cast(),
        size_of::<i32>() as libc::socklen_t,
    );
    // SAFETY: `value` is valid for reads of `length` bytes.
    match unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn set_delay_limit(_: RawFd, _: i32) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
