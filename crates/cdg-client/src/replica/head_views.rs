//! Bounds the time for which a replica relies on a head view, and reports a wrong one.

use std::time::{Duration, Instant};

use cdg_core::HeadViewStatus;

use super::Replica;
use crate::Error;

/// If the owner has run no background work for this long, the next read or write confirms the view.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct HeadViewMonitor {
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

    /// As [`Self::confirm_head_view`], for one file. Returns whether there was one.
    pub(crate) fn confirm_next_file_view(&mut self) -> Result<bool, Error> {
        let result = self.document.confirm_next_file_view();
        self.report_head_view_mismatch();
        Ok(result?)
    }

    pub(super) fn confirm_overdue_head_view(&mut self) -> Result<(), Error> {
        let (now, status) = (Instant::now(), self.report_head_view_mismatch());
        let confirmed_time = self.head_view_monitor.confirmed_time.get_or_insert(now);
        if status.unconfirmed_file_count == 0 {
            *confirmed_time = now;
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
