//! Tells `git clean` from `rm`.
//!
//! `git clean` writes nothing in the git directory, but it reads `info/exclude` just before it
//! removes files. The access time of that file shows this, if it was reset beforehand: by default,
//! file systems update only an access time that is older than the last modification.
//! That gives the first listing. The last git command of any kind is the access time of `config`,
//! whose modification time is kept in the future for the same reason.

use std::collections::HashSet;
use std::fs::{File, FileTimes};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::history::TIMESTAMP_LAG;
use super::{Repository, split_fields};
use crate::disk::handle::Metadata;
use crate::error::Result;

/// `git clean` removes its files within this time after it has started.
const MAX_REMOVAL_DELAY_MS: u64 = 1_000;
/// How far the modification time of `config` is at least ahead of the clock after a scan.
const CONFIG_TIME_OFFSET: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy)]
pub struct AccessTimes {
    /// When git first read its ignore rules after the last scan.
    pub listing_time_ms: u64,
    /// When the last git command started.
    command_time_ms: Option<u64>,
}

/// When a scan's removals were made.
#[derive(Clone, Copy)]
pub struct RemovalTime {
    /// When a name last changed in their directories.
    pub latest_ms: u64,
    /// `false` if other names changed too, so that the removals may be older than `latest_ms`.
    pub is_exact: bool,
}

impl AccessTimes {
    /// Returns whether `removal` is known to have directly followed the listing.
    pub fn precedes_removal(&self, removal: RemovalTime) -> bool {
        removal.latest_ms <= self.listing_time_ms + MAX_REMOVAL_DELAY_MS
    }
}

pub(super) fn convert_to_ms(time: SystemTime) -> Option<u64> {
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

impl Repository {
    /// Returns when git first read its ignore rules after [`Self::reset_listing_time`].
    pub(crate) fn get_listing_time_ms(&self) -> Option<u64> {
        let time = self.get_exclude_path().metadata().ok()?.accessed().ok()?;
        convert_to_ms(time).filter(|time_ms| *time_ms > 0)
    }

    /// Returns `None` if git has not listed the untracked files. Call it before running git.
    pub(crate) fn read_access_times(&self) -> Option<AccessTimes> {
        let read_command_time = || {
            let metadata = self.get_common_directory().join("config").metadata().ok()?;
            let time = metadata.accessed().ok()?;
            convert_to_ms(time).filter(|_| metadata.modified().is_ok_and(|limit| time < limit))
        };
        Some(AccessTimes {
            listing_time_ms: self.get_listing_time_ms()?,
            command_time_ms: read_command_time(),
        })
    }

    /// Makes the file system record the time of each git command. After a failure it is unknown.
    pub(crate) fn track_command_time(&self) {
        let (path, min_time) = (
            self.get_common_directory().join("config"),
            SystemTime::now() + CONFIG_TIME_OFFSET,
        );
        if path
            .metadata()
            .and_then(|metadata| metadata.modified())
            .is_ok_and(|time| time < min_time)
        {
            File::open(path)
                .and_then(|file| file.set_modified(min_time + CONFIG_TIME_OFFSET))
                .ok();
        }
    }

    pub(crate) fn reset_listing_time(&self) {
        if self.get_listing_time_ms().is_some() {
            // After a failure, the next `git clean` is recorded as an edit.
            File::open(self.get_exclude_path())
                .and_then(|file| file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH)))
                .ok();
        }
    }

    /// Returns when a command last locked the index, which modifies the git directory.
    fn read_lock_time_ms(&self) -> u64 {
        Metadata::read(&self.git_directory)
            .map_or(u64::MAX, |metadata| metadata.get_change_time_ms())
    }

    /// Returns whether the file at `path` is too new for the command at `command_time_ms` to have written it.
    pub(crate) fn is_created_after_command(&self, path: &str, command_time_ms: u64) -> bool {
        let metadata = self.root.join(path).symlink_metadata();
        let time = metadata.and_then(|metadata| metadata.created()).ok();
        time.and_then(convert_to_ms) > Some(command_time_ms + MAX_REMOVAL_DELAY_MS)
    }

    /// Returns whether the file at `path` was created while the last git command ran, from
    /// `command_time_ms` until it unlocked the index, and was written in place afterwards.
    pub(crate) fn is_edited_after_command_write(&self, path: &str, command_time_ms: u64) -> bool {
        let compare_times = || {
            let metadata = self.root.join(path).symlink_metadata().ok()?;
            let (creation_time, write_time) = (metadata.created().ok()?, metadata.modified().ok()?);
            let (creation_time_ms, lock_time_ms) =
                (convert_to_ms(creation_time)?, self.read_lock_time_ms());
            let max_time_ms =
                convert_to_ms(write_time)?.min(command_time_ms + MAX_REMOVAL_DELAY_MS);
            // A save by a rename can start in the timer tick in which a command ends. One that lists
            // the untracked files, such as `git status`, restores no hunk.
            let has_listed = (self.get_listing_time_ms())
                .is_some_and(|time_ms| (command_time_ms..=creation_time_ms).contains(&time_ms));
            Some(
                !has_listed
                    && [command_time_ms, creation_time_ms, lock_time_ms, max_time_ms].is_sorted()
                    && creation_time + TIMESTAMP_LAG < write_time,
            )
        };
        compare_times() == Some(true)
    }

    /// Returns whether the last git command, which started at `command_time_ms`, had ended before
    /// `removal`, and no earlier one has listed the untracked files.
    pub(crate) fn has_ended_before(
        &self,
        command_time_ms: u64,
        times: Option<AccessTimes>,
        removal: RemovalTime,
    ) -> bool {
        let has_unlocked = (command_time_ms..removal.latest_ms).contains(&self.read_lock_time_ms());
        removal.is_exact
            && match times {
                Some(times) => {
                    has_unlocked && command_time_ms <= times.listing_time_ms + MAX_REMOVAL_DELAY_MS
                }
                None => has_unlocked || command_time_ms + MAX_REMOVAL_DELAY_MS < removal.latest_ms,
            }
    }

    /// Returns whether `git clean` explains the removal of those of `paths` that are not in `HEAD`.
    /// `is_new` accepts the files that have appeared since the last scan.
    ///
    /// Where the times allow both, the answer is `git clean` if it would have left the same files.
    pub(crate) fn was_cleaned(
        &self,
        paths: &[&str],
        is_new: impl Fn(&str) -> bool,
        times: AccessTimes,
        removal: RemovalTime,
    ) -> Result<bool> {
        let entries = self.list_tree("HEAD", paths).unwrap_or_default();
        let committed_paths: HashSet<_> = entries.iter().map(|entry| entry.path.as_str()).collect();
        let file_count = paths
            .iter()
            .filter(|path| !committed_paths.contains(*path))
            .count();
        if file_count == 0 {
            return Ok(false);
        }
        // Other commands that read the rules lock the index, which modifies the git directory.
        let lock_time_ms = self.read_lock_time_ms();
        let is_immediate = |time_ms: u64| removal.latest_ms <= time_ms + MAX_REMOVAL_DELAY_MS;
        if lock_time_ms < times.listing_time_ms
            && (is_immediate(times.listing_time_ms) || !removal.is_exact)
        {
            return Ok(true);
        }
        if let Some(time_ms) = times.command_time_ms
            && removal.is_exact
            && time_ms <= removal.latest_ms
            && time_ms != lock_time_ms
        {
            let is_last_removal_cleaned = lock_time_ms < time_ms && is_immediate(time_ms);
            // Within one timer tick, a command that locked the index may have followed the removal.
            if is_last_removal_cleaned || (paths.len() == 1 && time_ms < removal.latest_ms) {
                return Ok(is_last_removal_cleaned);
            }
        }
        // A later command has locked the index, but the removal directly followed the first listing.
        if removal.is_exact
            && times.listing_time_ms <= removal.latest_ms
            && is_immediate(times.listing_time_ms)
            && times.command_time_ms >= Some(removal.latest_ms)
        {
            return Ok(true);
        }
        // Without `-d`, it leaves untracked directories.
        let output = self.run(
            &[
                "ls-files",
                "-z",
                "--others",
                "--directory",
                "--exclude-standard",
            ],
            b"",
        )?;
        Ok(split_fields(&output)
            .into_iter()
            .flatten()
            .all(|path| path.ends_with('/') || is_new(path)))
    }
}
