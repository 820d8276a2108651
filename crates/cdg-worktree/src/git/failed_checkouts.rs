//! Finds the removals that a failed or interrupted git command may have made.
//!
//! Git first removes all files that its target lacks, and removes each other file before it runs that
//! file's filter. If it then stops, neither its index nor its reflog has a record, and the result
//! cannot be told from `rm` of the same files.

use std::collections::BTreeSet;

use super::history::is_null_object;
use super::{Repository, Settings, UnstagedRemovals};
use crate::error::Result;

/// Only the references with the latest commits count as targets, because each costs a diff.
const MAX_TARGET_COUNT_OPTION: &str = "--count=20";

impl Repository {
    /// Lists the paths of `unstaged` that the start of a checkout of a reference explains.
    pub fn list_checkout_removals(
        &self,
        unstaged: &UnstagedRemovals,
        settings: &Settings,
    ) -> Result<BTreeSet<String>> {
        let (head, removals, mut paths) =
            (unstaged.head.as_str(), &unstaged.paths, BTreeSet::new());
        // The commit may have been garbage collected.
        if self.resolve_commit(head)?.is_none() {
            return Ok(paths);
        }
        let filtered_paths = BTreeSet::from_iter(
            self.select_filtered_paths(settings, Vec::from_iter(removals.iter().cloned()))?,
        );
        for target in self
            .list_target_commits()?
            .iter()
            .filter(|target| *target != head)
        {
            let entries = match self.diff_commits(Some(head), target) {
                // Git has changed no file for a tree that it has not fetched.
                Err(_) if self.is_partial_clone()? => continue,
                result => result?,
            };
            let mut absent_entries = entries
                .iter()
                .filter(|entry| is_null_object(&entry.object))
                .peekable();
            let has_all_removals = absent_entries.peek().is_some()
                && absent_entries
                    .all(|entry| removals.contains(&entry.path) || !self.has_file(&entry.path));
            paths.extend(entries.into_iter().map(|entry| entry.path).filter(|path| {
                filtered_paths.contains(path) || (has_all_removals && removals.contains(path))
            }));
        }
        Ok(paths)
    }

    fn list_target_commits(&self) -> Result<BTreeSet<String>> {
        let output = self.query(&[
            "for-each-ref",
            "--sort=-creatordate",
            MAX_TARGET_COUNT_OPTION,
            "--format=%(objecttype) %(objectname)%0a%(*objecttype) %(*objectname)",
            "refs/heads",
            "refs/remotes",
            "refs/tags",
        ])?;
        let lines = output.iter().flat_map(|output| output.lines());
        Ok(lines
            .filter_map(|line| Some(line.strip_prefix("commit ")?.to_owned()))
            .collect())
    }
}
