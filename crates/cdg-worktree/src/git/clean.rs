//! Tells `git clean` from `rm`.
//!
//! `git clean` writes nothing in the git directory, but it reads `info/exclude` just before it
//! removes files. The access time of that file shows this, if it was reset beforehand: by default,
//! file systems update only an access time that is older than the last modification.

use std::fs::{File, FileTimes};
use std::time::UNIX_EPOCH;

use super::{Repository, split_fields};
use crate::error::Result;

/// `git status` reads the file too, so for a single removal the two must be this close in time.
const MAX_REMOVAL_DELAY_MS: u64 = 1_000;

impl Repository {
    /// Returns when git first read its ignore rules after [`Self::reset_listing_time`].
    pub(crate) fn get_listing_time_ms(&self) -> Option<u64> {
        let time = self.get_exclude_path().metadata().ok()?.accessed().ok()?;
        Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
            .filter(|time_ms| *time_ms > 0)
    }

    pub(crate) fn reset_listing_time(&self) {
        if self.get_listing_time_ms().is_some() {
            // After a failure, the next `git clean` is recorded as an edit.
            File::open(self.get_exclude_path())
                .and_then(|file| file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH)))
                .ok();
        }
    }

    /// Returns whether `git clean` explains the removal of `file_count` untracked files, `delay_ms`
    /// after git read its ignore rules.
    pub(crate) fn was_cleaned(&self, file_count: usize, delay_ms: u64) -> Result<bool> {
        if file_count == 0 || (file_count == 1 && delay_ms > MAX_REMOVAL_DELAY_MS) {
            return Ok(false);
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
            .all(|path| path.ends_with('/')))
    }
}
