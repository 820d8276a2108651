//! Finds out which files git itself has written, from the movements of `HEAD`.

use std::time::Duration;

use super::{Repository, TreeEntry, split_fields};
use crate::disk::handle::DirectoryHandle;
use crate::error::{IoContext, Result};

/// Files in the git directory of which at least one changes when git writes to the working tree.
const ACTIVITY_FILES: [&str; 4] = ["HEAD", "index", "logs/HEAD", "reftable/tables.list"];

/// A checkout writes the files, then the index, and moves `HEAD` within about this time.
const HEAD_UPDATE_DELAY: Duration = Duration::from_millis(500);

/// Bounds the length of an import's message.
const MAX_EARLIER_COMMIT_COUNT: usize = 10_000;
const ABBREVIATED_COMMIT_LENGTH: usize = 12;

pub fn abbreviate_commit(commit: &str) -> &str {
    commit.get(..ABBREVIATED_COMMIT_LENGTH).unwrap_or(commit)
}

impl Repository {
    /// Returns a value that changes when git moves `HEAD` or writes files. Starts no process.
    pub(crate) fn get_activity_fingerprint(&self) -> Result<u64> {
        let directory = DirectoryHandle::open_root(&self.git_directory)
            .add_context("open", &self.git_directory)?;
        let files = ACTIVITY_FILES.iter();
        let found = files.filter_map(|name| directory.get_child_metadata(name).ok()?);
        Ok(found.fold(0, |sum, metadata| sum ^ metadata.get_fingerprint().0))
    }

    /// Returns whether a git command may be in the middle of writing the working tree.
    pub(crate) fn is_busy(&self) -> bool {
        let is_locked = |name: &str| self.git_directory.join(name).exists();
        let get_index_age = || {
            self.git_directory
                .join("index")
                .metadata()
                .ok()?
                .modified()
                .ok()?
                .elapsed()
                .ok()
        };
        is_locked("index.lock")
            || is_locked("HEAD.lock")
            || get_index_age().is_some_and(|age| age < HEAD_UPDATE_DELAY)
    }

    /// Returns the commit that an unfinished `git merge` is merging.
    pub(crate) fn get_merge_head(&self) -> Result<Option<String>> {
        if self.git_directory.join("MERGE_HEAD").exists() {
            return self.resolve_commit("MERGE_HEAD");
        }
        Ok(None)
    }

    /// Lists the checkouts, pulls, rebases and resets that moved `HEAD` from `old_head` to
    /// `new_head`, as `(from, to)` commits. A commit is left out, because it writes no files.
    pub(crate) fn list_checkouts(
        &self,
        old_head: Option<&str>,
        new_head: &str,
    ) -> Result<Vec<(Option<String>, String)>> {
        let arguments = [
            "log",
            "-g",
            "-n1000",
            "--no-show-signature",
            "--format=%H %gs",
            "HEAD",
            "--",
        ];
        let output = self.run(&arguments, b"")?;
        Ok(parse_checkouts(
            &String::from_utf8_lossy(&output),
            old_head,
            new_head,
        ))
    }

    /// Lists the commits that a checkout from `from` to `to` passes over, newest first, and then
    /// `from`. They are abbreviated.
    pub(crate) fn list_earlier_commits(&self, from: &str, to: &str) -> Result<Vec<String>> {
        let (limit, excluded) = (format!("-n{MAX_EARLIER_COMMIT_COUNT}"), format!("^{from}"));
        let arguments = [
            "rev-list",
            "--ignore-missing",
            "--topo-order",
            "--skip=1",
            &limit,
            to,
            &excluded,
            "--",
        ];
        let output = self.run(&arguments, b"")?;
        let text = String::from_utf8_lossy(&output);
        Ok(text
            .lines()
            .chain([from])
            .map(|commit| abbreviate_commit(commit).to_owned())
            .collect())
    }

    /// Lists the entries of `to` that differ from `from`, removals included.
    pub(crate) fn diff_commits(&self, from: Option<&str>, to: &str) -> Result<Vec<TreeEntry>> {
        let Some(from) = from else {
            return self.list_tree(to, &[]);
        };
        let Ok(output) = self.run(&["diff-tree", "-r", "-z", "--no-renames", from, to], b"") else {
            // `from` has been garbage collected.
            return self.list_tree(to, &[]);
        };
        // Each entry is ":OLD_MODE NEW_MODE OLD_OBJECT NEW_OBJECT STATUS", then its path.
        let parse_entry = |fields: &[Option<&str>]| {
            let mut words = fields[0]?.split(' ');
            TreeEntry::parse(fields[1]?, words.nth(1)?, words.nth(1)?)
        };
        Ok(split_fields(&output)
            .chunks_exact(2)
            .filter_map(parse_entry)
            .collect())
    }
}

/// `reflog` has one "COMMIT SUBJECT" line for each movement, newest first.
fn parse_checkouts(
    reflog: &str,
    old_head: Option<&str>,
    new_head: &str,
) -> Vec<(Option<String>, String)> {
    let mut entries: Vec<_> = reflog
        .lines()
        .filter_map(|line| line.split_once(' '))
        .collect();
    match entries
        .iter()
        .position(|(commit, _)| Some(*commit) == old_head)
    {
        Some(index) if entries[0].0 == new_head => entries.truncate(index),
        None if old_head.is_none() && !entries.is_empty() => {}
        _ => entries = vec![(new_head, "")],
    }
    let mut checkouts: Vec<(Option<String>, String)> = Vec::new();
    let (mut previous, mut follows_checkout) = (old_head, false);
    for (commit, subject) in entries.into_iter().rev() {
        let is_checkout = !subject.starts_with("commit");
        match checkouts.last_mut() {
            Some((_, to)) if is_checkout && follows_checkout => *to = commit.to_owned(),
            _ if is_checkout => checkouts.push((previous.map(str::to_owned), commit.to_owned())),
            _ => {}
        }
        (previous, follows_checkout) = (Some(commit), is_checkout);
    }
    checkouts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_adjacent_checkouts_and_skips_commits() {
        let reflog =
            "e rebase (finish)\nd rebase (start)\nc commit: fix\nb pull: Fast-forward\na clone\n";
        let create_pair = |from: &str, to: &str| (Some(from.to_owned()), to.to_owned());
        let expected = [create_pair("a", "b"), create_pair("c", "e")];
        assert_eq!(parse_checkouts(reflog, Some("a"), "e"), expected);
        assert_eq!(parse_checkouts("", Some("a"), "e"), [create_pair("a", "e")]);
        assert_eq!(
            parse_checkouts("a commit (initial): start\n", None, "a"),
            []
        );
    }
}
