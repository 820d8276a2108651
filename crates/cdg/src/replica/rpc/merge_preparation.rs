//! Decides when `cdg rpc` uses the idle time of a large download to prepare its merges.

use std::time::Duration;

use cdg_client::Replica;

/// How often a download in progress is checked for new forks.
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Fewer deltas between two checks are live edits, not a download.
const MIN_DOWNLOAD_DELTA_COUNT: u64 = 10_000;

#[derive(Default)]
pub struct MergePreparer {
    checked_download_count: u64,
    /// The time until the next step, while a download is in progress.
    delay: Option<Duration>,
}

impl MergePreparer {
    pub fn get_delay(&self) -> Duration {
        self.delay.unwrap_or(Duration::MAX)
    }

    pub fn run_due_work(&mut self, replica: &mut Replica, downloaded_count: u64) {
        let previous_count = std::mem::replace(&mut self.checked_download_count, downloaded_count);
        let is_due = downloaded_count >= previous_count + MIN_DOWNLOAD_DELTA_COUNT
            || self.get_delay().is_zero();
        self.delay = is_due.then(|| match replica.prepare_merges() {
            Ok(true) => Duration::ZERO,
            // The read that needs the same runs reports an error.
            Ok(false) | Err(_) => DOWNLOAD_POLL_INTERVAL,
        });
    }
}
