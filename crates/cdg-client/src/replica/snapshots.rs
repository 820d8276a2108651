//! Saves the caches that let the next process open any version quickly.

use super::Replica;
use crate::checkpoint::{read_count, write_delta_count};
use crate::{Error, Lease, LeaseKind};

/// The snapshot file that holds the store's delta count at the last pass over all files.
const SNAPSHOT_PROGRESS: &str = "progress";
/// Replaying this many deltas takes a few milliseconds.
const MAX_UNCOVERED_DELTA_COUNT: u64 = 16_384;

impl Replica {
    /// Merges each file with much history beyond its snapshot, and persists a new one, unless another
    /// process is doing so. Call it after bulk writes or a large download, or use [`crate::Maintenance`].
    pub fn save_snapshots(&mut self) -> Result<(), Error> {
        self.confirm_head_view()?;
        if self.get_store().is_read_only() {
            return Ok(());
        }
        self.refresh()?;
        self.save_loaded_snapshots()?;
        if self.are_snapshots_stale()?
            && let Some(lease) = self.get_store().try_acquire_lease(LeaseKind::Merge)?
        {
            self.merge_all_files(&lease, || true)?;
        }
        Ok(())
    }

    /// Saves the index and the files that are in memory, if they are due. It merges nothing.
    pub fn save_loaded_snapshots(&mut self) -> Result<(), Error> {
        self.checkpointer.save_if_due(&mut self.document)?;
        Ok(self.document.save_snapshots().map(drop)?)
    }

    /// As [`Self::save_loaded_snapshots`], for at most one file. Returns whether it saved one.
    pub(crate) fn save_next_snapshot(&mut self) -> Result<bool, Error> {
        self.checkpointer.save_if_due(&mut self.document)?;
        Ok(self.document.save_costliest_snapshots(1)? > 0)
    }

    /// Returns whether the store has gained many deltas since any process last merged all files.
    pub(crate) fn are_snapshots_stale(&self) -> Result<bool, Error> {
        let store = self.get_store();
        let covered_count = read_count(store, SNAPSHOT_PROGRESS);
        Ok(store.get_delta_count()?.abs_diff(covered_count) > MAX_UNCOVERED_DELTA_COUNT)
    }

    /// Updates stale snapshots until `should_continue` is false or `lease` is lost. A later pass
    /// skips the files that are done.
    pub(crate) fn merge_all_files(
        &mut self,
        lease: &Lease,
        should_continue: impl Fn() -> bool,
    ) -> Result<(), Error> {
        if !self.are_snapshots_stale()? {
            return Ok(());
        }
        lease.renew_during(|| {
            self.refresh()?;
            self.save_loaded_snapshots()?;
            if (self.document).update_snapshots(|| should_continue() && lease.renew())? {
                write_delta_count(&self.document, SNAPSHOT_PROGRESS)?;
            }
            Ok(())
        })
    }
}
