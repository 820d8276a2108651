//! Finds the commits that no reference may have, such as those of a deleted branch or a dropped stash.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use super::Repository;
use crate::error::{IoContext, Result};

/// Starts the subject of the commit in which `git stash` saves the index.
const STASHED_INDEX_PREFIX: &str = "index on ";

/// Lists the files of `directory` that were written at `since` or later.
fn list_recent_files(directory: &Path, since: SystemTime) -> Result<Vec<PathBuf>> {
    // `git gc` may delete any of these meanwhile.
    let is_recent = |path: &Path| {
        since == UNIX_EPOCH
            || (path.metadata().and_then(|file| file.modified())).is_ok_and(|time| time >= since)
    };
    if !is_recent(directory) {
        return Ok(Vec::new());
    }
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.add_context("list", directory)?,
    };
    let paths = entries.map(|entry| Ok(entry.add_context("list", directory)?.path()));
    let mut paths = paths.collect::<Result<Vec<_>>>()?;
    paths.retain(|path| is_recent(path));
    Ok(paths)
}

impl Repository {
    /// Lists the commits that are in no pack and were written at `since` or later, one on each line.
    pub(super) fn list_loose_commits(&self, since: SystemTime) -> Result<String> {
        let (directory, mut objects) = (self.get_common_directory().join("objects"), String::new());
        for prefix in (0..=u8::MAX).map(|byte| format!("{byte:02x}")) {
            for path in list_recent_files(&directory.join(&prefix), since)? {
                objects += &format!(
                    "{prefix}{}\n",
                    path.file_name().unwrap_or_default().display()
                );
            }
        }
        self.select_commits(&objects)
    }

    /// Lists the unreachable commits that `git gc` has packed at `since` or later, one on each line.
    fn list_cruft_commits(&self, since: SystemTime) -> Result<String> {
        let (directory, mut objects) = (
            self.get_common_directory().join("objects/pack"),
            String::new(),
        );
        for path in list_recent_files(&directory, since)? {
            if path
                .extension()
                .is_some_and(|extension| extension == "mtimes")
                && let Ok(index) = fs::read(path.with_extension("idx"))
            {
                // Each line is "OFFSET OBJECT (CHECKSUM)".
                let output = self.run(&["show-index"], &index)?;
                let output = String::from_utf8_lossy(&output);
                let names = output.lines().filter_map(|line| line.split(' ').nth(1));
                objects.extend(names.flat_map(|name| [name, "\n"]));
            }
        }
        self.select_commits(&objects)
    }

    /// `objects` and the result have one object on each line.
    fn select_commits(&self, objects: &str) -> Result<String> {
        if objects.is_empty() {
            return Ok(String::new());
        }
        let arguments = [
            "cat-file",
            "--batch-check=%(objecttype) %(objectname)",
            "--buffer",
        ];
        let output = self.run(&arguments, objects.as_bytes())?;
        let output = String::from_utf8_lossy(&output);
        let lines = output.split_inclusive('\n');
        Ok(lines
            .filter_map(|line| line.strip_prefix("commit "))
            .collect())
    }

    /// Lists the stashes that were created at `since` or later, newest first, also if they have been dropped.
    pub(super) fn list_created_stashes(&self, since: SystemTime) -> Result<Vec<String>> {
        let (loose_commits, cruft_commits) = (
            self.list_loose_commits(since)?,
            self.list_cruft_commits(since)?,
        );
        let commits = loose_commits + &cruft_commits;
        // A stash has at least two commits.
        if commits.lines().nth(1).is_none() {
            return Ok(Vec::new());
        }
        let arguments = [
            "log",
            "--stdin",
            "--no-walk=unsorted",
            "--ignore-missing",
            "--no-show-signature",
            "--format=%H%x09%ct%x09%P%x09%s",
        ];
        let output = self.run(&arguments, commits.as_bytes())?;
        let output = String::from_utf8_lossy(&output);
        let since_s = since
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        let cruft_commits = BTreeSet::from_iter(cruft_commits.lines());
        let (mut index_commits, mut stashes) = (BTreeSet::new(), Vec::new());
        for line in output.lines() {
            let [commit, time_s, parents, subject] = Vec::from_iter(line.splitn(4, '\t'))[..]
            else {
                continue;
            };
            let time_s: u64 = time_s.parse().unwrap_or_default();
            if subject.starts_with(STASHED_INDEX_PREFIX) {
                index_commits.insert(commit);
            } else if time_s >= since_s || !cruft_commits.contains(commit) {
                let index_commit = parents.split(' ').nth(1);
                stashes.extend(index_commit.map(|parent| (Reverse(time_s), commit, parent)));
            }
        }
        stashes.retain(|(_, _, parent)| index_commits.contains(parent));
        stashes.sort_unstable();
        Ok(Vec::from_iter(
            stashes.into_iter().map(|(_, stash, _)| stash.to_owned()),
        ))
    }
}
