//! Tells which files are older than the first git command that can have written one after a scan.
//!
//! Git reads `info/attributes` before it writes or compares a file. A scan resets the access time of
//! that file, and a `relatime` mount then records only the first read.

use std::fs::{self, File, FileTimes};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::index_links::get_change_time;
use super::{GitState, Repository};

/// A `relatime` mount replaces an access time of this age at the next read.
const MAX_ACCESS_TIME_AGE: Duration = Duration::from_secs(24 * 3600);
const PROBE_FILE_NAME: &str = "first_read_time";

/// Creates an empty file if `path` is absent.
fn set_access_time(path: &Path, time: SystemTime) -> io::Result<()> {
    let file = File::options().create(true).append(true).open(path)?;
    file.set_times(FileTimes::new().set_accessed(time))
}

impl Repository {
    /// Returns the path of `info/attributes`, which linked worktrees share.
    pub(super) fn get_attributes_path(&self) -> PathBuf {
        self.get_common_directory().join("info/attributes")
    }

    /// Returns the change time and the access time of `info/attributes`.
    pub(crate) fn read_attributes_times(&self) -> Option<(SystemTime, SystemTime)> {
        let metadata = self.get_attributes_path().symlink_metadata().ok()?;
        Some((get_change_time(&metadata), metadata.accessed().ok()?))
    }

    /// Makes the file system record the next read of `info/attributes`, and returns the time of the
    /// reset. Returns `None` after a failure, or if a running command may already have read the file.
    pub(crate) fn reset_attributes_time(&self) -> Option<SystemTime> {
        let path = self.get_attributes_path();
        let is_locked = || self.git_directory.join("index.lock").exists();
        if is_locked() || path.symlink_metadata().is_ok_and(|file| !file.is_file()) {
            return None;
        }
        if (self.read_attributes_times()).is_none_or(|(_, time)| time != UNIX_EPOCH) {
            set_access_time(&path, UNIX_EPOCH).ok()?;
        }
        let (reset_time, _) = self.read_attributes_times()?;
        (!is_locked()).then_some(reset_time)
    }

    /// Returns whether a read replaces an old access time and keeps a recent one.
    fn has_first_read_times(&self) -> bool {
        let path = self.get_time_path(PROBE_FILE_NAME);
        let is_kept = |time| {
            set_access_time(&path, time).and(fs::read(&path)).ok()?;
            Some(path.metadata().ok()?.accessed().ok()? == time)
        };
        is_kept(UNIX_EPOCH) == Some(false)
            && is_kept(SystemTime::now() + MAX_ACCESS_TIME_AGE) == Some(true)
    }

    /// Selects those of `paths` whose files were created after `reset_time`, and before git can have
    /// written any. `state` and `reset_time` are from the same scan.
    pub(crate) fn select_paths_before_git<'p>(
        &self,
        paths: impl Iterator<Item = &'p str>,
        state: &GitState,
        reset_time: SystemTime,
    ) -> Vec<&'p str> {
        // In this order, the access time includes the command that wrote any of these files.
        let mut files = Vec::from_iter(paths.filter_map(|path| {
            let metadata = self.root.join(path).symlink_metadata().ok()?;
            let time = metadata.created().ok()?;
            // Git reads no attributes to write a symlink.
            (metadata.is_file() && time >= reset_time).then_some((path, time))
        }));
        let Some((change_time, access_time)) = self.read_attributes_times() else {
            return Vec::new();
        };
        // A scan of another worktree may have reset the access time again.
        if files.is_empty()
            || change_time != reset_time
            || access_time >= reset_time + MAX_ACCESS_TIME_AGE
            || !self.has_first_read_times()
        {
            return Vec::new();
        }
        files.retain(|(_, time)| access_time == UNIX_EPOCH || *time < access_time);
        // Another implementation of git may have cached the attributes. A command must therefore have
        // started between the creation of a file and the first replacement of the index.
        if !self.is_in_state(state) {
            let replacement_time =
                (state.index_inode).and_then(|inode| self.read_index_replacement_time(inode));
            let start_time = [self.get_listing_time_ms(), self.read_user_command_time_ms()]
                .into_iter()
                .flatten()
                .map(|time_ms| UNIX_EPOCH + Duration::from_millis(time_ms))
                .chain([access_time])
                .filter(|time| Some(*time) <= replacement_time)
                .max();
            files.retain(|(_, time)| Some(*time) < start_time);
        }
        files.into_iter().map(|(path, _)| path).collect()
    }
}
