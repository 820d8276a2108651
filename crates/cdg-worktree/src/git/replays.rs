//! Recognizes a commit that reverts or repeats another one. `git commit` deletes all other traces of
//! `git revert -n`, `git cherry-pick -n` and `git merge --squash`.

use std::collections::{BTreeSet, HashMap};

use super::Repository;
use super::objects::MAX_PATH_ARGUMENT_COUNT;
use crate::error::Result;

/// How many commits that add, or that remove, one of the files are compared with a new commit.
const MAX_COMPARED_COMMIT_COUNT: usize = 8;

impl Repository {
    /// Lists those of `paths` that `commit` removes by reverting one of its recent ancestors, or by
    /// repeating a recent commit of another branch, which is not in `new_commits`.
    /// It must change every file that the other commit does, and have no edit of another file.
    pub(crate) fn list_replayed_removals(
        &self,
        commit: &str,
        new_commits: &[String],
        paths: &BTreeSet<&str>,
    ) -> Result<Vec<String>> {
        let changes = self.list_commit_changes(commit, false)?;
        let mut removed_paths = Vec::from_iter(paths.iter().copied());
        removed_paths.retain(|path| changes.get(*path) == Some(&true));
        let mut replayed_paths = Vec::new();
        if removed_paths.is_empty() {
            return Ok(replayed_paths);
        }
        let entries = self
            .diff_commits(Some(&format!("{commit}^")), commit)?
            .into_iter();
        let edits = entries
            .filter(|entry| self.is_stored_after_write(&entry.object, &entry.path) == Some(true));
        let edited_paths = Vec::from_iter(edits.map(|entry| entry.path));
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
                if (expected.iter()).all(|(path, is_removed)| changes.get(path) == Some(is_removed))
                    && edited_paths.iter().all(|path| expected.contains_key(path))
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
