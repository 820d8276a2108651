//! Keeps the watcher, and commands in other directories, from recording the first part of an `rm -rf` of the whole working directory.
//!
//! That part equals a deliberate removal, so removals wait until the program that makes them has
//! ended. A hook or a command in the directory records them at once.

use std::path::Path;
use std::time::{Duration, Instant};

use super::SETTLE_DELAY;
use crate::capture::disk_state::DiskState;
use crate::clock::get_time_ms;
use crate::disk::split_path;
use crate::platform::{DirectoryReader, list_directory_readers};

/// The delay after the removal of a whole directory, for programs that keep no directory open.
const DIRECTORY_REMOVAL_DELAY: Duration = Duration::from_secs(10);
/// A process that keeps a directory open for this long after the last removal is not removing it.
const READER_TIMEOUT: Duration = Duration::from_secs(300);
/// A process whose open directories have not changed for this long is not removing their files.
const READER_IDLE_MS: u64 = 5_000;
/// These remove files even while they are idle, as when they wait for a confirmation.
const REMOVAL_PROGRAMS: [&str; 2] = ["rm", "find"];

/// Returns the number of removals in `scan`, unless moves may explain all of them.
fn count_removals(scan: &DiskState) -> Option<usize> {
    let removals = (scan.changes.iter()).filter(|change| change.content.is_none());
    Some(removals.count()).filter(|count| *count > scan.get_creation_count())
}

fn may_be_removing(reader: &DirectoryReader, scan: &DiskState) -> bool {
    scan.is_root_emptied()
        || reader.is_suspended
        || REMOVAL_PROGRAMS.contains(&reader.program.as_str())
        || get_time_ms().abs_diff(reader.change_time_ms) < READER_IDLE_MS
}

/// As [`RemovalTracker::is_removal_running`], from the one `scan` that started at `scan_time_ms`.
pub fn has_unfinished_removal(root: &Path, scan: &DiskState, scan_time_ms: u64) -> bool {
    let is_remover = |reader: &DirectoryReader| may_be_removing(reader, scan);
    count_removals(scan).is_some()
        && (u128::from(scan_time_ms.abs_diff(scan.rename_time_ms)) < SETTLE_DELAY.as_millis()
            || list_directory_readers(root).iter().any(is_remover)
            || !root.exists())
}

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
        let Some(count) = count_removals(scan) else {
            if self.pending.take().is_some() {
                self.unrelated_process_ids = Vec::from_iter(
                    list_directory_readers(root)
                        .iter()
                        .map(|reader| reader.process_id),
                );
            }
            return false;
        };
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
        let is_remover = |reader: &DirectoryReader| {
            !self.unrelated_process_ids.contains(&reader.process_id)
                && may_be_removing(reader, scan)
        };
        duration < delay
            || (duration < READER_TIMEOUT && list_directory_readers(root).iter().any(is_remover))
    }
}
