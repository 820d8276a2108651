//! Bounds the time for which a replica relies on a head view, and reports a wrong one.

use std::time::{Duration, Instant};

use cdg_core::HeadViewStatus;

use super::Replica;
use crate::Error;

/// If the owner has run no background work for this long after a read, the next read or write confirms the view.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(10);

/// Transcripts that arrive at this rate keep a core busy, so the merges wait for them.
const MIN_BUSY_BYTES_PER_SECOND: f64 = 20e6;
const RATE_WINDOW: Duration = Duration::from_millis(300);
const MAX_TRANSCRIPT_DELAY: Duration = Duration::from_secs(5);

/// Measures the download of transcripts, from the first step of background work on.
struct TranscriptRate {
    start_time: Instant,
    /// When the present window began, and the pending bytes then.
    window_start: (Instant, u64),
    was_last_window_busy: bool,
}

impl TranscriptRate {
    fn new(now: Instant, pending_bytes: u64) -> Self {
        Self {
            start_time: now,
            window_start: (now, pending_bytes),
            was_last_window_busy: true,
        }
    }

    /// Returns whether the merges should wait.
    fn update(&mut self, now: Instant, pending_bytes: u64) -> bool {
        let (window_time, window_bytes) = self.window_start;
        if now >= window_time + RATE_WINDOW {
            let min_bytes = MIN_BUSY_BYTES_PER_SECOND * (now - window_time).as_secs_f64();
            self.was_last_window_busy =
                window_bytes.saturating_sub(pending_bytes) as f64 >= min_bytes;
            self.window_start = (now, pending_bytes);
        }
        pending_bytes > 0
            && self.was_last_window_busy
            && now < self.start_time + MAX_TRANSCRIPT_DELAY
    }
}

#[derive(Default)]
pub(super) struct HeadViewMonitor {
    transcript_rate: Option<TranscriptRate>,
    /// The last refresh at which no read was unconfirmed.
    confirmed_time: Option<Instant>,
    has_reported_mismatch: bool,
}

impl Replica {
    /// Returns whether reads have used a head view, and whether this replica's merge has confirmed them.
    pub fn get_head_view_status(&self) -> HeadViewStatus {
        self.document.get_head_view_status()
    }

    /// Merges the files that were read through a head view, and compares the results with it.
    /// [`Self::prepare_merges`] and [`crate::Maintenance`] do that in steps.
    pub fn confirm_head_view(&mut self) -> Result<HeadViewStatus, Error> {
        let result = self.document.confirm_head_view();
        self.report_head_view_mismatch();
        Ok(result.map(|()| self.get_head_view_status())?)
    }

    /// As [`Self::confirm_head_view`], for one file. Returns false if there is none, or if it is too early.
    pub(crate) fn confirm_next_file_view(&mut self) -> Result<bool, Error> {
        let pending_bytes = self.get_store().get_counts()?.pending_transcript_bytes;
        let (now, rate) = (Instant::now(), &mut self.head_view_monitor.transcript_rate);
        let rate = rate.get_or_insert_with(|| TranscriptRate::new(now, pending_bytes));
        if rate.update(now, pending_bytes) {
            return Ok(false);
        }
        let result = self.document.confirm_next_file_view();
        self.report_head_view_mismatch();
        Ok(result?)
    }

    pub(super) fn confirm_overdue_head_view(&mut self) -> Result<(), Error> {
        let (now, status) = (Instant::now(), self.report_head_view_mismatch());
        let confirmed_time = self.head_view_monitor.confirmed_time.get_or_insert(now);
        if status.unconfirmed_file_count == 0 {
            *confirmed_time = now;
            self.head_view_monitor.transcript_rate = None;
            return Ok(());
        }
        // On a busy machine the read itself can take longer than the limit.
        let read_time = (self.document.get_source().get_head_view_slot()).get_read_time();
        if now
            >= read_time.map_or(*confirmed_time, |time| time.max(*confirmed_time))
                + MAX_UNCONFIRMED_TIME
        {
            self.confirm_head_view()?;
        }
        Ok(())
    }

    fn report_head_view_mismatch(&mut self) -> HeadViewStatus {
        let status = self.get_head_view_status();
        if status.has_mismatch
            && !std::mem::replace(&mut self.head_view_monitor.has_reported_mismatch, true)
        {
            tracing::error!(
                thread = self.get_store().get_thread(),
                "the cluster's head view differs from this replica's merge and was dropped; read the \
                 files again, and check the edits that were saved since the sync began"
            );
            self.get_store().get_head_view_slot().report_mismatch();
        }
        status
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        if !std::thread::panicking()
            && let Err(error) = self.confirm_head_view()
        {
            tracing::warn!(%error, "failed to confirm the head view");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_wait_only_while_transcripts_arrive_quickly() {
        let start_time = Instant::now();
        let mut rate = TranscriptRate::new(start_time, 900_000_000);
        let mut is_waiting = |elapsed_ms, pending_mb: u64| {
            let now = start_time + Duration::from_millis(elapsed_ms);
            rate.update(now, pending_mb * 1_000_000)
        };
        assert!(is_waiting(100, 900), "the rate is unknown");
        assert!(is_waiting(300, 880));
        assert!(!is_waiting(600, 876), "the download is slow");
        assert!(is_waiting(900, 850), "it has recovered");
        assert!(!is_waiting(1000, 0), "it has ended");
        assert!(!is_waiting(5000, 100), "the longest delay has passed");
    }
}
