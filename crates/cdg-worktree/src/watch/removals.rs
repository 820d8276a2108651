//! Keeps the watcher from recording the first part of an `rm -rf` of the whole working directory.
//!
//! That part equals a deliberate removal, so removals wait until the program that makes them has
//! ended. A hook or a command in the directory records them at once.

use std::path::Path;
use std::time::{Duration, Instant};

use super::SETTLE_DELAY;
use crate::capture::disk_state::DiskState;
use crate::disk::split_path;
use crate::platform::list_directory_readers;

/// The delay after the removal of a whole directory, for programs that keep no directory open.
const DIRECTORY_REMOVAL_DELAY: Duration = Duration::from_secs(10);
/// A process that keeps a directory open for this long after the last removal is not removing it.
const READER_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct RemovalTracker {
    /// The number of unrecorded removals, and when a scan first found that many.
    pending: Option<(usize, Instant)>,
    /// The processes that have outlasted earlier removals.
    unrelated_process_ids: Vec<u32>,
}

impl RemovalTracker {
    /// Returns whether the program that removed files in `scan` may still be removing `root`.
    pub fn is_removal_running(&mut self, root: &Path, scan: &DiskState) -> bool {
        let mut removals = scan
            .changes
            .iter()
            .filter(|change| change.content.is_none());
        let count = removals.clone().count();
        // A move creates a file for each that it removes.
        if count <= scan.get_creation_count() {
            if self.pending.take().is_some() {
                self.unrelated_process_ids = list_directory_readers(root);
            }
            return false;
        }
        self.pending.take_if(|(old_count, _)| *old_count != count);
        let duration = self
            .pending
            .get_or_insert((count, Instant::now()))
            .1
            .elapsed();
        let delay = match removals.any(|change| !root.join(split_path(&change.path).0).exists()) {
            true if !scan.has_git_activity() => DIRECTORY_REMOVAL_DELAY,
            _ => SETTLE_DELAY,
        };
        let is_new = |id: &u32| !self.unrelated_process_ids.contains(id);
        duration < delay
            || (duration < READER_TIMEOUT && list_directory_readers(root).iter().any(is_new))
    }
}
