//! Finds out whether a private file may have existed during a shell call, and is gone.
//!
//! A scan notices the removal of a private file that an earlier scan has seen, and a watcher reports
//! the others. Without a watcher, a file that existed only between two scans leaves nothing but the
//! change time of its directory. Any such change may therefore have been a private file.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::Capture;
use crate::disk::handle::Metadata;
use crate::disk::{list_ancestors, split_path};
use crate::error::Result;
use crate::watch::change_log::query_changed_paths;

const LAST_CHANGES_KEY: &str = "last_directory_changes";

/// What scans have found. Each time is the change time of a directory.
#[derive(Default, Serialize, Deserialize)]
struct LastChanges {
    /// The last creation, removal or rename of an entry.
    time_ms: u64,
    /// The last removal of a private entry, and its path.
    private_removal: Option<(u64, String)>,
}

/// Returns 0 if the file system does not record it.
pub(super) fn get_creation_time_ms(path: &Path) -> u64 {
    let time = (path.symlink_metadata()).and_then(|metadata| metadata.created());
    let duration = time.unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH);
    duration.unwrap_or_default().as_millis() as u64
}

impl Capture {
    fn load_last_changes(&self) -> Result<LastChanges> {
        Ok((self.database.get_value(LAST_CHANGES_KEY)?).unwrap_or_default())
    }

    /// Notes the `directories` whose records a scan has changed. Call this inside a database transaction.
    pub(super) fn note_directory_changes(&self, directories: &BTreeSet<&str>) -> Result<()> {
        let root = self.layout.get_root();
        let read_time_ms = |directory: &str| {
            Some((Metadata::read(&root.join(directory)).ok()?).get_change_time_ms())
        };
        let Some(time_ms) = directories.iter().copied().filter_map(read_time_ms).max() else {
            return Ok(());
        };
        let mut changes = self.load_last_changes()?;
        changes.time_ms = changes.time_ms.max(time_ms);
        for path in self.database.list_ignored_paths()? {
            if directories.contains(split_path(&path).0)
                && root.join(&path).symlink_metadata().is_err()
            {
                self.database.remove_ignored_path(&path)?;
                let time_ms = list_ancestors(&path).map_while(read_time_ms).last();
                let removal = time_ms.map(|time_ms| (time_ms, path));
                changes.private_removal = changes.private_removal.max(removal);
            }
        }
        self.database.set_value(LAST_CHANGES_KEY, &changes)
    }

    /// Returns a private path that a scan has found removed since `start_time_ms`.
    pub(super) fn find_scanned_removal(&self, start_time_ms: u64) -> Result<Option<String>> {
        let removal = self.load_last_changes()?.private_removal;
        Ok(removal.and_then(|(time_ms, path)| (time_ms >= start_time_ms).then_some(path)))
    }

    /// Returns whether a scan has found that an entry was created, removed or renamed since `start_time_ms`.
    pub(super) fn has_directory_change(&self, start_time_ms: u64) -> Result<bool> {
        Ok(self.load_last_changes()?.time_ms >= start_time_ms)
    }

    /// Lists the private paths that were removed since `start_time_ms`. Returns `None` unless a watcher
    /// has observed all of that time. The caller holds the scan lease.
    pub(super) fn list_watched_removals(&self, start_time_ms: u64) -> Result<Option<Vec<String>>> {
        let directory_count = self.database.get_directory_count()? as usize;
        let Some(changed) = query_changed_paths(&self.layout).filter(|changed| {
            changed.watched_directory_count == directory_count
                && (changed.removals_since_ms).is_some_and(|since_ms| since_ms < start_time_ms)
        }) else {
            return Ok(None);
        };
        let mut paths = Vec::new();
        for (time_ms, path) in changed.removals {
            if time_ms >= start_time_ms && self.is_private(&path)? {
                paths.push(path);
            }
        }
        Ok(Some(paths))
    }
}
