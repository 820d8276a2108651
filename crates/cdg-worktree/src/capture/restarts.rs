//! Recognizes the scans after a restart or a new mount, before which writes may have been lost.
//!
//! The gate holds each deletion that such a scan finds. A file that was left without bytes, or with
//! only zeros, and has not been written since, is written again instead.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::disk_state::DiskState;
use super::removed_files::get_creation_time_ms;
use crate::disk::split_path;
use crate::error::Result;
use crate::git::compute_object_id;
use crate::platform::{read_boot_id, read_boot_time_ms, read_mount_id};

/// The [`Mount`] at the last scan of all files.
pub(super) const MOUNT_KEY: &str = "mount";
/// Set by a scan that finds an emptied file, until a hook has tried to write it again.
const REWRITE_REQUEST_KEY: &str = "has_emptied_files";
/// A program writes a file within this time after creating it.
const MAX_WRITE_DELAY_MS: u64 = 1_000;

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Mount {
    boot_id: Option<String>,
    /// That of `/`. Each container and sandbox has its own mounts of the same file systems.
    namespace_mount_id: Option<u64>,
    mount_id: Option<u64>,
}

impl Mount {
    pub fn read(root: &Path) -> Self {
        Self {
            boot_id: read_boot_id(),
            namespace_mount_id: read_mount_id("/".as_ref()),
            mount_id: read_mount_id(root),
        }
    }

    /// Returns a time after the last write that may have been lost since `old`.
    fn find_loss_time_ms(&self, old: &Self) -> Option<u64> {
        if self.boot_id != old.boot_id {
            return read_boot_time_ms();
        }
        (self.namespace_mount_id == old.namespace_mount_id && self.mount_id != old.mount_id)
            .then_some(u64::MAX)
    }
}

impl Capture {
    /// Returns a time after the last write that may have been lost since the last scan of all files.
    pub(super) fn find_restart_time_ms(&self, mount: &Mount) -> Result<Option<u64>> {
        let old_mount = self.database.get_value(MOUNT_KEY)?;
        Ok(old_mount.and_then(|old| mount.find_loss_time_ms(&old)))
    }

    /// Removes from `state` the changes that may be the loss of a file's data. Returns their paths.
    pub(super) fn extract_emptied_files(
        &self,
        state: &mut DiskState,
        restart_time_ms: Option<u64>,
    ) -> Result<Vec<String>> {
        let Some(time_ms) = restart_time_ms else {
            return Ok(Vec::new());
        };
        let root = self.open_root()?;
        let is_emptied = |path: &str| {
            let (directory, metadata) = root.find_file(path)?;
            let bytes = directory
                .read_file(split_path(path).1, &metadata)
                .ok()?
                .bytes;
            let is_in_git = || {
                (self.get_checkout())
                    .and_then(|repository| repository.find_indexed_object(path))
                    .is_some_and(|object| object == compute_object_id(&bytes, object.len()))
            };
            // A mount has no known time, so only a file that has never had durable data counts then.
            let change_time_ms = metadata.get_change_time_ms();
            let creation_time_ms = get_creation_time_ms(&self.layout.get_root().join(path));
            Some(
                change_time_ms < time_ms
                    && (time_ms < u64::MAX
                        || change_time_ms < creation_time_ms + MAX_WRITE_DELAY_MS)
                    && bytes.iter().all(|byte| *byte == 0)
                    && !is_in_git(),
            )
        };
        let changes = state.changes.extract_if(.., |change| {
            !state.created_paths.contains(&change.path) && is_emptied(&change.path) == Some(true)
        });
        let paths = Vec::from_iter(changes.map(|change| change.path));
        if !paths.is_empty() {
            self.database.set_value(REWRITE_REQUEST_KEY, &true)?;
        }
        Ok(paths)
    }

    pub fn has_rewrite_request(&self) -> Result<bool> {
        Ok(self.database.get_value(REWRITE_REQUEST_KEY)? == Some(true))
    }

    pub fn remove_rewrite_request(&self) -> Result<()> {
        self.database.remove_value(REWRITE_REQUEST_KEY)
    }
}
