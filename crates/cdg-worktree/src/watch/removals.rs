//! Recognizes the first part of an `rm -rf` of the whole working directory.
//!
//! That part equals a deliberate removal, so removals wait until the program that makes them has
//! ended. Every scan applies [`has_running_remover`]. The watcher, and commands in other directories,
//! can also wait for programs that keep no directory open, which [`RemovalTracker`] does.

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

fn list_removals(scan: &DiskState) -> impl Iterator<Item = &String> {
    let removals = (scan.changes.iter()).filter(|change| change.content.is_none());
    (removals.map(|change| &change.path)).chain(&scan.deferred_removals)
}

/// A move creates a file for each that it removes.
fn may_be_move(scan: &DiskState) -> bool {
    list_removals(scan).count() <= scan.get_creation_count()
}

fn is_removal_program(reader: &DirectoryReader) -> bool {
    REMOVAL_PROGRAMS.contains(&reader.program.as_str())
}

fn may_be_removing(reader: &DirectoryReader) -> bool {
    reader.is_suspended
        || is_removal_program(reader)
        || get_time_ms().abs_diff(reader.change_time_ms) < READER_IDLE_MS
}

/// Returns whether a process may be removing `root`, or has done so. Agents and editors keep the
/// directory in which they work open, and cdg keeps its store open, so they do not count.
pub fn has_running_remover(root: &Path) -> bool {
    let is_remover = |reader: &DirectoryReader| {
        is_removal_program(reader)
            || (!reader.is_inside && reader.program != "cdg" && may_be_removing(reader))
    };
    // In this order, a remover is either still running or has finished.
    list_directory_readers(root).iter().any(is_remover) || !root.exists()
}

#[derive(Default)]
pub struct RemovalTracker {
    /// The paths of the unrecorded removals, and when a scan first found exactly those.
    pending: Option<(Vec<String>, Instant)>,
    /// The processes that have outlasted earlier removals.
    unrelated_process_ids: Vec<u32>,
}

impl RemovalTracker {
    /// Returns whether the program that removed files in `scan` may still be removing `root`.
    pub fn is_removal_running(&mut self, root: &Path, scan: &DiskState) -> bool {
        let Some(duration) = self.measure_stable_duration(scan) else {
            if self.pending.take().is_some() {
                let readers = list_directory_readers(root);
                self.unrelated_process_ids =
                    Vec::from_iter(readers.iter().map(|reader| reader.process_id));
            }
            return false;
        };
        let is_directory_gone = |path: &String| !root.join(split_path(path).0).exists();
        let delay = match list_removals(scan).any(is_directory_gone) {
            _ if may_be_move(scan) => Duration::ZERO,
            true if !scan.has_git_activity() => DIRECTORY_REMOVAL_DELAY,
            _ => SETTLE_DELAY,
        };
        duration < delay || (duration < READER_TIMEOUT && self.has_remover(root, scan))
    }

    /// As [`Self::is_removal_running`], for a command that cannot wait long. `scan` started at `scan_time_ms`.
    pub fn has_unfinished_removal(
        &mut self,
        root: &Path,
        scan: &DiskState,
        scan_time_ms: u64,
    ) -> bool {
        self.measure_stable_duration(scan).is_some_and(|duration| {
            // The time of a directory also changes with the names of ignored files.
            let age = Duration::from_millis(scan_time_ms.abs_diff(scan.rename_time_ms));
            (duration.max(age) < SETTLE_DELAY && !may_be_move(scan))
                || self.has_remover(root, scan)
                || !root.exists()
        })
    }

    /// Returns for how long scans have found the same removals as `scan`, if it has any.
    fn measure_stable_duration(&mut self, scan: &DiskState) -> Option<Duration> {
        let paths = Vec::from_iter(list_removals(scan).cloned());
        if paths.is_empty() {
            return None;
        }
        self.pending.take_if(|(old_paths, _)| *old_paths != paths);
        Some(
            self.pending
                .get_or_insert((paths, Instant::now()))
                .1
                .elapsed(),
        )
    }

    fn has_remover(&self, root: &Path, scan: &DiskState) -> bool {
        // Deferred removals keep their index entries, so such a scan cannot tell whether `root` is empty.
        let may_be_emptied = scan.is_root_emptied() || !scan.deferred_removals.is_empty();
        list_directory_readers(root).iter().any(|reader| {
            !self.unrelated_process_ids.contains(&reader.process_id)
                && (may_be_emptied || may_be_removing(reader))
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs::File;
    use std::process::Command;

    use super::*;

    #[test]
    fn deferred_removals_wait_for_a_reader_that_has_become_idle_since_the_scan() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let listing = File::open(&root).unwrap();
        let mut reader = (Command::new("sleep").arg("600").stdin(listing).spawn()).unwrap();
        std::thread::sleep(Duration::from_millis(READER_IDLE_MS + 100));
        let mut scan = DiskState::default();
        scan.deferred_removals.push("tax.py".to_owned());
        let has_remover = RemovalTracker::default().has_remover(&root, &scan);
        reader.kill().unwrap();
        reader.wait().unwrap();
        assert!(has_remover);
    }
}
