//! Recognizes a commit that reverts or repeats another one. `git commit` deletes the references that
//! `git revert -n`, `git cherry-pick -n` and `git merge --squash` leave.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use super::history::TIMESTAMP_LAG;
use super::objects::MAX_PATH_ARGUMENT_COUNT;
use super::{GitState, Repository, TreeEntry};
use crate::diff::list_words;
use crate::disk::list_ancestors;
use crate::error::Result;

/// A merge replaces the index within this time after it has stored its tree.
const MAX_MERGE_DURATION: Duration = Duration::from_secs(1);
/// Parts of the messages that git prepares for the commit of a merge result.
const MERGE_MESSAGE_PARTS: [&str; 3] = [
    "This reverts commit ",
    "(cherry picked from commit ",
    "Squashed commit of the following",
];
/// How many commits that add, or that remove, one of the files are compared with a new commit.
const MAX_COMPARED_COMMIT_COUNT: usize = 8;

impl Repository {
    /// Returns whether the message of `commit` states that it reverts or repeats other commits.
    pub(crate) fn has_replay_message(&self, commit: &str) -> Result<bool> {
        let arguments = [
            "log",
            "-n1",
            "--no-show-signature",
            "--format=%B",
            commit,
            "--",
        ];
        let message = self.query(&arguments)?.unwrap_or_default();
        let first_word = list_words(&message).find(|word| !word.is_empty());
        Ok(
            first_word.is_some_and(|word| word.eq_ignore_ascii_case("revert"))
                || MERGE_MESSAGE_PARTS
                    .iter()
                    .any(|part| message.contains(part)),
        )
    }

    /// Lists those of `paths` that `commit` removes by reverting one of its recent ancestors, or by
    /// repeating a recent commit of another branch, which is not in `new_commits`.
    /// It must change every file that the other commit does. If it also has an edit of another file,
    /// its message or a tree that was stored after `state` must show the merge.
    pub(crate) fn list_replayed_removals(
        &self,
        commit: &str,
        new_commits: &[String],
        paths: &BTreeSet<&str>,
        state: &GitState,
    ) -> Result<Vec<String>> {
        let changes = self.list_commit_changes(commit, false)?;
        let mut removed_paths = Vec::from_iter(paths.iter().copied());
        removed_paths.retain(|path| changes.get(*path) == Some(&true));
        let mut replayed_paths = Vec::new();
        if removed_paths.is_empty() {
            return Ok(replayed_paths);
        }
        let entries = self.diff_commits(Some(&format!("{commit}^")), commit)?;
        let edits = (entries.iter())
            .filter(|entry| self.is_stored_after_write(&entry.object, &entry.path) == Some(true));
        let edited_paths = Vec::from_iter(edits.map(|entry| &entry.path));
        let ancestors = self.list_recent_commits(&[commit])?;
        let mut revisions = vec!["--exclude=refs/stash", "--all", "--not", "HEAD"];
        revisions.extend(new_commits.iter().map(String::as_str));
        let others = self.list_recent_commits(&revisions)?;
        for (commits, is_reverted) in [(ancestors, true), (others, false)] {
            let filter = if is_reverted { "A" } else { "D" };
            let option = format!("--diff-filter={filter}");
            let mut arguments = vec![
                "diff-tree",
                "--stdin",
                "-r",
                "-s",
                "--no-renames",
                &option,
                "--",
            ];
            arguments.extend(removed_paths.iter().take(MAX_PATH_ARGUMENT_COUNT));
            let output = self.diff_each_commit(&arguments, &commits)?;
            for other in (String::from_utf8_lossy(&output).lines()).take(MAX_COMPARED_COMMIT_COUNT)
            {
                let expected = match self.list_commit_changes(other, is_reverted) {
                    // A merge would have fetched the trees.
                    Err(_) if self.is_partial_clone()? => continue,
                    result => result?,
                };
                let mut merged_entries = entries.clone();
                merged_entries.retain(|entry| expected.contains_key(&entry.path));
                if (expected.iter()).all(|(path, is_removed)| changes.get(path) == Some(is_removed))
                    && (edited_paths.iter().all(|path| expected.contains_key(*path))
                        || self.has_replay_message(commit)?
                        || self.has_merge_tree(commit, &merged_entries, state) == Some(true))
                {
                    let paths = removed_paths
                        .iter()
                        .filter(|path| expected.contains_key(**path));
                    replayed_paths.extend(paths.map(ToString::to_string));
                }
            }
        }
        Ok(replayed_paths)
    }

    /// Returns whether git stored, after `state` and before `commit`, the tree of that commit's parent
    /// with only `entries` changed. A merge stores that tree, and `git rm` does not. `None` is unknown.
    fn has_merge_tree(
        &self,
        commit: &str,
        entries: &[TreeEntry],
        state: &GitState,
    ) -> Option<bool> {
        let parent = self.list_parents(commit).ok()?.into_iter().next()?;
        let tree = self.compute_tree_id(&parent, entries).ok()?;
        let min_time = self
            .read_storage_time(&parent)
            .max(Some(state.get_time()?))?;
        if let Some(time) = self.read_last_storage_time(&tree) {
            return Some(time > min_time);
        }
        // Storing any object of a pack again sets the time of that pack. Only a merge does so before
        // it removes a file and replaces the index.
        let removal = entries.iter().find(|entry| entry.mode.is_none())?;
        let directories = list_ancestors(&removal.path).filter(|path| self.has_file(path));
        let directory = self.root.join(directories.max_by_key(|path| path.len())?);
        let removal_time = directory.metadata().ok()?.modified().ok()?;
        let index_time = self.read_index_replacement_time(state.index_inode?)?;
        let commit_time = self.read_storage_time(commit)?;
        Some(self.list_pack_times().into_iter().any(|time| {
            [
                min_time,
                time,
                removal_time,
                index_time,
                time + MAX_MERGE_DURATION,
            ]
            .is_sorted()
                && time + TIMESTAMP_LAG < commit_time
        }))
    }

    /// Returns for each path that `commit` or its revert changes whether it removes the file.
    /// A root commit has no changes.
    fn list_commit_changes(
        &self,
        commit: &str,
        is_reverted: bool,
    ) -> Result<HashMap<String, bool>> {
        let entries = match self.list_parents(commit)?.first() {
            None => Vec::new(),
            Some(parent) if is_reverted => self.diff_commits(Some(commit), parent)?,
            Some(parent) => self.diff_commits(Some(parent), commit)?,
        };
        Ok(HashMap::from_iter(
            (entries.into_iter()).map(|entry| (entry.path, entry.mode.is_none())),
        ))
    }
}
