//! Tells `git clean` from `rm`.
//!
//! `git clean` writes nothing in the git directory, but it reads `info/exclude` just before it
//! removes files. The access time of that file shows this, if it was reset beforehand: by default,
//! file systems update only an access time that is older than the last modification.

use std::collections::{HashMap, HashSet};
use std::fs::{File, FileTimes};
use std::time::UNIX_EPOCH;

use super::{Repository, split_fields};
use crate::disk::handle::Metadata;
use crate::error::Result;

/// `git status` reads the file too, so for a single removal the two must be this close in time.
const MAX_REMOVAL_DELAY_MS: u64 = 1_000;

#[derive(Clone, Copy)]
pub struct RemovalTimes {
    /// When git read its ignore rules.
    pub listing_time_ms: u64,
    /// The time from then to the last removal.
    pub delay_ms: u64,
}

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

    /// Returns whether `git clean` explains the removal of those of `paths` that are not in `HEAD`.
    /// `moves` maps each path that the same scan found created to its old path.
    pub(crate) fn was_cleaned(
        &self,
        paths: &[&str],
        moves: &HashMap<&str, &str>,
        times: RemovalTimes,
    ) -> Result<bool> {
        let old_paths = Vec::from_iter(paths.iter().chain(moves.values()).copied());
        let entries = self.list_tree("HEAD", &old_paths).unwrap_or_default();
        let committed_paths: HashSet<_> = entries.iter().map(|entry| entry.path.as_str()).collect();
        // The removal of a moved file must not be attributed to git.
        if moves.values().any(|path| !committed_paths.contains(path)) {
            return Ok(false);
        }
        let file_count = paths
            .iter()
            .filter(|path| !committed_paths.contains(*path))
            .count();
        let is_immediate = times.delay_ms <= MAX_REMOVAL_DELAY_MS;
        if file_count == 0 || (file_count == 1 && !is_immediate) {
            return Ok(false);
        }
        // Other commands that read the rules lock the index, which modifies the git directory.
        if is_immediate
            && Metadata::read(&self.git_directory)
                .is_ok_and(|metadata| metadata.get_change_time_ms() < times.listing_time_ms)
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
            .all(|path| path.ends_with('/') || moves.contains_key(path)))
    }
}
