//! Tells when git first replaced its index after a scan.
//!
//! Git renames a new index over the old one, which sets the change time of the old inode. A hard link
//! keeps that inode, so that later commands do not hide the time.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::{Repository, TreeEntry};
use crate::layout::GIT_STATE_DIRECTORY_NAME;

impl Repository {
    fn get_link_directory(&self) -> PathBuf {
        (self.git_directory.join(GIT_STATE_DIRECTORY_NAME)).join("index_links")
    }

    /// Links the current index, and removes all other links but that of `kept_inode`. Returns the inode
    /// number of the index, or `None` if it cannot be linked.
    pub(super) fn link_index(&self, kept_inode: Option<u64>) -> Option<u64> {
        let (index_path, directory) = (self.git_directory.join("index"), self.get_link_directory());
        let inode = index_path.metadata().ok()?.ino();
        fs::create_dir(&directory).ok();
        let mut is_linked = false;
        for entry in fs::read_dir(&directory).ok()?.flatten() {
            // In a copy of the repository, the name differs from the inode number.
            let linked_inode = (entry.metadata().ok().map(|link| link.ino()))
                .filter(|number| entry.file_name() == *number.to_string());
            if linked_inode == Some(inode) {
                is_linked = true;
            } else if linked_inode.is_none() || linked_inode != kept_inode {
                fs::remove_file(entry.path()).ok();
            }
        }
        (is_linked || fs::hard_link(index_path, directory.join(inode.to_string())).is_ok())
            .then_some(inode)
    }

    /// Lists the entries at `paths` of the linked index with `inode`, if it can still be read.
    pub(super) fn list_linked_entries(
        &self,
        inode: u64,
        paths: &BTreeSet<&str>,
    ) -> Option<Vec<TreeEntry>> {
        let path = self
            .get_link_directory()
            .join(inode.to_string())
            .canonicalize()
            .ok()?;
        Self {
            index_path: Some(path),
            ..self.clone()
        }
        .list_index_entries(paths)
        .ok()
    }

    /// Returns whether the index with `inode` is known to have been replaced after the last write to `path`.
    pub(super) fn is_index_replaced_after_write(&self, inode: u64, path: &str) -> bool {
        let file = self.root.join(path).symlink_metadata();
        file.is_ok_and(|file| {
            self.read_index_replacement_time(inode) > Some(get_change_time(&file))
        })
    }

    /// Returns when git replaced the index with `inode`, if it is known to have.
    pub(super) fn read_index_replacement_time(&self, inode: u64) -> Option<SystemTime> {
        let link = self
            .get_link_directory()
            .join(inode.to_string())
            .metadata()
            .ok()?;
        ((link.ino(), link.nlink()) == (inode, 1)).then(|| get_change_time(&link))
    }
}

pub(super) fn get_change_time(metadata: &fs::Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}
