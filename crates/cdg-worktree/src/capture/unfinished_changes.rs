//! Selects the changes that a running program has yet to finish. No scan records them, whether a hook, a
//! command or the watcher makes it, and however long that program runs.
//!
//! Git changes files before it writes the index that explains why. The first part of an `rm -rf` of the
//! whole working directory equals a deliberate removal.

use std::collections::BTreeSet;

use super::Capture;
use super::file_rules::FileRules;
use crate::disk::scan::{DiskChange, Scan};
use crate::git::GitSnapshot;
use crate::watch::removals::has_running_remover;

#[derive(Default)]
pub(super) struct UnfinishedChanges {
    pub paths: BTreeSet<String>,
    /// The removals in `paths`, if they wait for a program other than git.
    pub deferred_removals: Vec<String>,
}

impl Capture {
    /// Lists the removals of `scan`, the new paths to which those files have moved, and the files that
    /// git may have written, if the program that may have made these changes is still running.
    pub(super) fn list_unfinished_changes(
        &self,
        scan: &Scan,
        rules: &FileRules,
        git: &GitSnapshot,
    ) -> UnfinishedChanges {
        let mut unfinished = UnfinishedChanges::default();
        let changes =
            (scan.changes.iter()).filter(|change| !rules.hidden_paths.contains(&change.path));
        if changes.clone().next().is_none() {
            return unfinished;
        }
        let git_start_ms = (self.get_checkout())
            .and_then(|repository| repository.find_running_write(git, scan.rename_time_ms));
        let digests = BTreeSet::from_iter(scan.list_removals().map(|(_, digest)| digest));
        if git_start_ms.is_none() {
            let removals = changes.clone().filter(|change| change.file.is_none());
            let paths = Vec::from_iter(removals.map(|change| change.path.clone()));
            if paths.is_empty() || !has_running_remover(self.layout.get_root()) {
                return unfinished;
            }
            unfinished.deferred_removals = paths;
        }
        let is_unfinished = |change: &&DiskChange| {
            let (Some((_, metadata)), Some(entry)) = (&change.file, scan.find_entry(&change.path))
            else {
                return change.file.is_none();
            };
            // Git replaces a file instead of writing into it.
            let is_replaced = entry.identity.is_none()
                || change.old_entry.and_then(|old| old.identity) != entry.identity;
            (change.old_entry.is_none() && digests.contains(&entry.disk_digest))
                || (is_replaced
                    && git_start_ms
                        .is_some_and(|start_ms| metadata.get_change_time_ms() >= start_ms))
        };
        unfinished.paths = (changes
            .filter(is_unfinished)
            .map(|change| change.path.clone()))
        .collect();
        unfinished
    }
}
