//! Bounds the time for which a replica relies on a head view, and reports a wrong one.

use std::time::{Duration, Instant};

use cdg_core::HeadViewStatus;

use super::Replica;
use crate::Error;

/// If the owner has run no background work for this long, the next read or write confirms the view.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(10);

/// The merges wait for the transcripts, whose download needs the same core, if those will arrive within this time.
const MAX_TRANSCRIPT_DELAY: Duration = Duration::from_millis(2500);
/// Their rate is unknown for this long.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(300);

/// Returns whether a download that has reduced `start_bytes` to `pending_bytes` in `elapsed` ends soon.
fn is_download_ending(elapsed: Duration, start_bytes: u64, pending_bytes: u64) -> bool {
    let fraction = 1.0 - pending_bytes as f64 / start_bytes.max(pending_bytes).max(1) as f64;
    pending_bytes > 0
        && (elapsed < MIN_RATE_WINDOW || elapsed < MAX_TRANSCRIPT_DELAY.mul_f64(fraction))
}

#[derive(Default)]
pub(super) struct HeadViewMonitor {
    /// When background work first found an unconfirmed read, and the pending transcript bytes then.
    first_step: Option<(Instant, u64)>,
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
        let first_step = &mut self.head_view_monitor.first_step;
        let (time, start_bytes) =
            *first_step.get_or_insert_with(|| (Instant::now(), pending_bytes));
        if is_download_ending(time.elapsed(), start_bytes, pending_bytes) {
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
            self.head_view_monitor.first_step = None;
        } else if now >= *confirmed_time + MAX_UNCONFIRMED_TIME {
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
    fn merges_wait_only_for_a_download_that_ends_soon() {
        let is_ending = |elapsed_ms, pending_bytes| {
            is_download_ending(Duration::from_millis(elapsed_ms), 1000, pending_bytes)
        };
        assert!(is_ending(100, 1000) && is_ending(1000, 500) && is_ending(2400, 1));
        assert!(!is_ending(100, 0) && !is_ending(1000, 900) && !is_ending(2500, 1));
        assert!(!is_ending(400, 2000));
    }
}
