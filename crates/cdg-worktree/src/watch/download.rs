//! Decides when a large download has ended. Each of its batches would otherwise rewrite the same files.

use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::{Duration, Instant};

use cdg_client::sync::{SyncDriver, Until};

/// With this many new deltas, files are written only when the download has paused and the host has
/// nothing more to send, or at the maximum delay.
pub const MIN_LARGE_DOWNLOAD_DELTA_COUNT: u64 = 10_000;
const DOWNLOAD_PAUSE: Duration = Duration::from_millis(600);
/// The host is asked this long into a pause, so that it has answered by the end.
const BARRIER_DELAY: Duration = Duration::from_millis(300);
const MAX_CHECKOUT_DELAY: Duration = Duration::from_secs(10);

/// The deltas that have arrived since the last checkout.
struct PendingDownload {
    delta_count: u64,
    start_time: Instant,
    last_time: Instant,
    /// Disconnects at the end of a sync that started after `last_time`.
    barrier: Option<Receiver<()>>,
}

impl PendingDownload {
    /// A busy host pauses downloads, so a pause alone is no sign of the end.
    fn is_finished(&mut self, driver: Option<&SyncDriver>, now: Instant) -> bool {
        if self.delta_count < MIN_LARGE_DOWNLOAD_DELTA_COUNT
            || now >= self.start_time + MAX_CHECKOUT_DELAY
        {
            return true;
        }
        if now < self.last_time + BARRIER_DELAY {
            return false;
        }
        let has_more = driver.is_some_and(|driver| {
            let barrier = self.barrier.get_or_insert_with(|| {
                let (sender, receiver) = channel();
                driver.start_sync_until(Until::Files, MAX_CHECKOUT_DELAY, move |_| drop(sender));
                receiver
            });
            barrier.try_recv() == Err(TryRecvError::Empty)
        });
        !has_more && now >= self.last_time + DOWNLOAD_PAUSE
    }
}

#[derive(Default)]
pub struct DownloadTracker {
    /// The driver's count at the last update.
    downloaded_count: u64,
    pending: Option<PendingDownload>,
}

impl DownloadTracker {
    /// Returns whether a large download was in progress at the last update.
    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn update_progress(&mut self, driver: Option<&SyncDriver>) {
        let now = Instant::now();
        let status = driver.map(SyncDriver::get_status).unwrap_or_default();
        let old_count = std::mem::replace(&mut self.downloaded_count, status.downloaded_count);
        let new_count = status.downloaded_count.saturating_sub(old_count);
        if new_count > 0 {
            let old = self.pending.take();
            self.pending = Some(PendingDownload {
                delta_count: new_count + old.as_ref().map_or(0, |old| old.delta_count),
                start_time: old.map_or(now, |old| old.start_time),
                last_time: now,
                barrier: None,
            });
        }
        let driver = driver.filter(|_| status.is_connected);
        (self.pending).take_if(|download| download.is_finished(driver, now));
    }
}
