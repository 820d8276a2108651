//! The movements of `HEAD` between two snapshots, and the blobs of recent commits.

use std::collections::{HashMap, HashSet};

use super::objects::MAX_PATH_ARGUMENT_COUNT;
use super::{GitSnapshot, Repository, split_fields};
use crate::digest::compute_digest;
use crate::error::Result;

/// The whole reflog of `HEAD` is read only if this many entries do not reach the previous snapshot.
const MAX_REFLOG_ENTRY_COUNT: usize = 200;
pub(super) const MAX_RECENT_COMMITS_OPTION: &str = "-n300";
/// Reflog entries have no ID and can repeat, so a position is the digests of this many.
const REFLOG_POSITION_LENGTH: usize = 8;

/// How the reflog entry of `git branch -m` begins. The old name follows.
const RENAME_PREFIX: &str = "Branch: renamed refs/heads/";
/// How the reflog entry of `git stash` begins.
const STASH_RESET_PREFIX: &str = "reset: moving to HEAD ";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MovementKind {
    /// It writes no file.
    Commit,
    /// The commit of a merge that began after the previous snapshot. It may also have edits.
    MergeCommit,
    /// The reflog does not tell a hard reset from one that writes no file.
    Reset,
    /// A checkout, pull, merge, rebase or any other movement, which writes the files that it changes.
    Checkout,
}

/// Consecutive movements of `HEAD` of one kind.
#[derive(Debug, PartialEq)]
pub struct Movement {
    pub kind: MovementKind,
    pub from: Option<String>,
    pub to: String,
    /// Whether one of the movements is the reset of a stash.
    pub has_stash_reset: bool,
    /// The commits that the movements created, oldest first.
    pub new_commits: Vec<String>,
}

impl Repository {
    /// Returns one "COMMIT SUBJECT SELECTOR" line for each of the latest entries, newest first.
    fn read_reflog(&self, reference: &str, entry_count: usize) -> Result<String> {
        let arguments = [
            "log",
            "-g",
            &format!("-n{entry_count}"),
            "--no-show-signature",
            "--date=unix",
            "--format=%H %gs %gd",
            reference,
            "--",
        ];
        Ok(self.query(&arguments)?.unwrap_or_default())
    }

    pub(super) fn read_reflog_position(&self) -> Result<Vec<String>> {
        let reflog = self.read_reflog("HEAD", REFLOG_POSITION_LENGTH)?;
        Ok(reflog.lines().map(compute_digest).collect())
    }

    /// Lists the names that `branch` had before `git branch -m`, newest first, unless a branch has them now.
    pub(crate) fn list_former_names(&self, branch: &str) -> Result<Vec<String>> {
        let (reference, mut names) = (format!("refs/heads/{branch}"), Vec::new());
        if self.resolve_commit(&reference)?.is_none() {
            return Ok(names);
        }
        for line in self
            .read_reflog(&reference, MAX_REFLOG_ENTRY_COUNT)?
            .lines()
        {
            if let Some((_, subject)) = line.split_once(' ')
                && let Some((name, _)) = subject
                    .strip_prefix(RENAME_PREFIX)
                    .and_then(|rest| rest.split_once(' '))
                && self
                    .resolve_commit(&format!("refs/heads/{name}"))?
                    .is_none()
            {
                names.push(name.to_owned());
            }
        }
        Ok(names)
    }

    /// Lists the movements of `HEAD` between two snapshots, oldest first.
    pub(crate) fn list_movements(
        &self,
        old: &GitSnapshot,
        new: &GitSnapshot,
    ) -> Result<Vec<Movement>> {
        let has_moved = (&old.head, &old.reflog_position) != (&new.head, &new.reflog_position);
        let Some(head) = new.head.as_deref().filter(|_| has_moved) else {
            return Ok(Vec::new());
        };
        let mut reflog = self.read_reflog("HEAD", MAX_REFLOG_ENTRY_COUNT)?;
        if reflog.lines().count() == MAX_REFLOG_ENTRY_COUNT
            && list_new_entries(&reflog, old, head).is_none()
        {
            reflog = self.read_reflog("HEAD", i32::MAX as usize)?;
        }
        let entries = match list_new_entries(&reflog, old, head) {
            Some(entries) => entries,
            None if old.branch == new.branch && self.is_local_commit(head, old)? => {
                vec![(head, "commit: ")]
            }
            None => vec![(head, "checkout: ")],
        };
        Ok(join_entries(&entries, old))
    }

    /// Without a reflog, returns whether `head` continues that of `old` by commits that no other branch has.
    fn is_local_commit(&self, head: &str, old: &GitSnapshot) -> Result<bool> {
        let references = self.query(&["for-each-ref", "--count=2", "--contains", head])?;
        let Some(old_head) = old.head.as_deref().filter(|old_head| *old_head != head) else {
            return Ok(false);
        };
        Ok(
            references.is_some_and(|references| references.lines().count() == 1)
                && self.resolve_commit(old_head)?.is_some()
                && self
                    .query(&["merge-base", "--is-ancestor", old_head, head])?
                    .is_some()
                && !self.has_merged_commits(old_head, head, old.branch.as_deref())?,
        )
    }

    /// Returns whether a commit after `old_head`, up to `head`, is a merge or on another branch than `branch`.
    fn has_merged_commits(&self, old_head: &str, head: &str, branch: Option<&str>) -> Result<bool> {
        let (range, exclusion) = (
            format!("{old_head}..{head}"),
            format!("--exclude={}", branch.unwrap_or_default()),
        );
        let count_commits =
            |options: &[&str]| self.query(&[&["rev-list", "--count", &range], options].concat());
        Ok(count_commits(&[])?
            != count_commits(&[
                "--no-merges",
                "--not",
                &exclusion,
                "--branches",
                "--remotes",
            ])?)
    }

    /// Lists the old and the new object of each change of `paths` in the latest commits
    /// of all references and of `revisions`, other than `excluded_commits`, newest first.
    pub(crate) fn list_recent_changes(
        &self,
        revisions: &[&str],
        excluded_commits: &[String],
        paths: &[&str],
    ) -> Result<HashMap<String, Vec<[String; 2]>>> {
        if paths.is_empty() {
            return Ok(HashMap::new());
        }
        let commits = self.list_recent_commits(&[&["--all"], revisions].concat())?;
        let is_included = |line: &&[u8]| {
            !excluded_commits
                .iter()
                .any(|commit| line.starts_with(commit.as_bytes()))
        };
        let commits = Vec::from_iter(
            commits
                .split_inclusive(|byte| *byte == b'\n')
                .filter(is_included),
        )
        .concat();
        self.list_commit_changes(&commits, paths)
    }

    /// Lists the old and the new object of each change in `commits`, which has one on each line. Empty
    /// `paths` select all files.
    pub(super) fn list_commit_changes(
        &self,
        commits: &[u8],
        paths: &[&str],
    ) -> Result<HashMap<String, Vec<[String; 2]>>> {
        let mut changes = HashMap::<_, Vec<_>>::new();
        let mut arguments = vec![
            "diff-tree",
            "--stdin",
            "-r",
            "-m",
            "-z",
            "--root",
            "--no-renames",
            "--no-commit-id",
            "--",
        ];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let selected_paths: HashSet<_> = paths.iter().collect();
        let output = self.diff_each_commit(&arguments, commits)?;
        for fields in split_fields(&output).chunks_exact(2) {
            if let [Some(description), Some(path)] = fields
                && (paths.is_empty() || selected_paths.contains(path))
                && let [_, _, old, new, _] = Vec::from_iter(description.split(' '))[..]
            {
                changes
                    .entry((*path).to_owned())
                    .or_default()
                    .push([old, new].map(str::to_owned));
            }
        }
        Ok(changes)
    }

    /// Lists the latest commits of `revisions`, one on each line.
    fn list_recent_commits(&self, revisions: &[&str]) -> Result<Vec<u8>> {
        let arguments = ["rev-list", "--ignore-missing", MAX_RECENT_COMMITS_OPTION];
        self.run(&[&arguments, revisions, &["--"]].concat(), b"")
    }

    /// Runs `git diff-tree --stdin` with `arguments` on those of `commits` whose trees are present.
    fn diff_each_commit(&self, arguments: &[&str], commits: &[u8]) -> Result<Vec<u8>> {
        match self.run(arguments, commits) {
            // Git stops at the first tree that it has not fetched, and has written no file from it.
            Err(_) if self.is_partial_clone()? => {
                let commits = self.select_fetched_commits(commits)?;
                Ok(self.capture_output(arguments, &commits)?.stdout)
            }
            result => result,
        }
    }

    pub(super) fn is_partial_clone(&self) -> Result<bool> {
        let pattern = r"^(extensions\.partialclone|remote\..*\.promisor)$";
        Ok(self.query(&["config", "--get-regexp", pattern])?.is_some())
    }

    /// Returns input for `git diff-tree --stdin` that compares each of `commits` whose tree is
    /// present with the next such commit. `commits` has one on each line.
    fn select_fetched_commits(&self, commits: &[u8]) -> Result<Vec<u8>> {
        let arguments = [
            "log",
            "--stdin",
            "--no-walk=unsorted",
            "--no-show-signature",
            "--format=%T %H",
        ];
        let trees = self.run(&arguments, commits)?;
        let output = self.run(&["cat-file", "--batch-check=%(objecttype) %(rest)"], &trees)?;
        let output = String::from_utf8_lossy(&output);
        let fetched = Vec::from_iter(output.lines().filter_map(|line| line.strip_prefix("tree ")));
        Ok(String::from_iter(fetched.windows(2).map(|pair| pair.join(" ") + "\n")).into_bytes())
    }
}

/// Returns whether `object` is the ID that a diff shows for an absent file.
pub(super) fn is_null_object(object: &str) -> bool {
    object.bytes().all(|digit| digit == b'0')
}

/// Lists the commit and the subject of each entry of `reflog` after `old`, oldest first. Returns `None`
/// if those entries do not lead from the commit of `old` to `new_head`.
fn list_new_entries<'a>(
    reflog: &'a str,
    old: &GitSnapshot,
    new_head: &str,
) -> Option<Vec<(&'a str, &'a str)>> {
    let digests = Vec::from_iter(reflog.lines().map(compute_digest));
    let mut entries = Vec::from_iter(reflog.lines().filter_map(|line| line.split_once(' ')));
    entries.first().filter(|(commit, _)| *commit == new_head)?;
    let is_old_position = |index: &usize| {
        (digests[*index..].iter().take(REFLOG_POSITION_LENGTH)).eq(&old.reflog_position)
    };
    let new_count = ((0..digests.len()).find(is_old_position))
        .or_else(|| (entries.iter()).position(|(commit, _)| Some(*commit) == old.head.as_deref()))
        .or(old.head.is_none().then_some(entries.len()))?;
    entries.truncate(new_count);
    entries.retain(|(_, subject)| !subject.starts_with(RENAME_PREFIX));
    entries.reverse();
    Some(entries)
}

fn join_entries(entries: &[(&str, &str)], old: &GitSnapshot) -> Vec<Movement> {
    let mut movements = Vec::<Movement>::new();
    for &(commit, subject) in entries {
        let (action, description) = subject.split_once(": ").unwrap_or(("checkout", ""));
        let kind = match action {
            "commit" | "commit (amend)" | "commit (initial)" => MovementKind::Commit,
            // The previous scan has seen what the merge wrote.
            "commit (merge)" if old.is_merging && movements.is_empty() => MovementKind::Commit,
            "commit (merge)" => MovementKind::MergeCommit,
            "reset" => MovementKind::Reset,
            _ => MovementKind::Checkout,
        };
        let from = (movements.last()).map_or(old.head.clone(), |last| Some(last.to.clone()));
        let is_continued =
            |last: &mut Movement| last.kind == kind && kind != MovementKind::MergeCommit;
        let mut movement = movements.pop_if(is_continued).unwrap_or(Movement {
            kind,
            from,
            to: String::new(),
            has_stash_reset: false,
            new_commits: Vec::new(),
        });
        commit.clone_into(&mut movement.to);
        movement.has_stash_reset |= subject.starts_with(STASH_RESET_PREFIX);
        let is_existing = description.starts_with("Fast-forward")
            || [
                "checkout", "reset", "clone", "(start)", "(finish)", "(abort)",
            ]
            .iter()
            .any(|name| action.ends_with(name));
        (movement.new_commits).extend((!is_existing).then(|| commit.to_owned()));
        movements.push(movement);
    }
    movements
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Formats each movement as "KIND FROM-TO NEW_COMMITS".
    fn parse_movements(reflog: &str, old: &GitSnapshot, new_head: &str) -> Option<Vec<String>> {
        let movements = join_entries(&list_new_entries(reflog, old, new_head)?, old);
        let format_movement = |movement: Movement| {
            let (from, new_commits) = (movement.from.unwrap(), movement.new_commits.concat());
            format!("{:?} {from}-{} {new_commits}", movement.kind, movement.to)
        };
        Some(movements.into_iter().map(format_movement).collect())
    }

    #[test]
    fn joins_adjacent_movements_of_one_kind() {
        let reflog = "e rebase (finish): x\nd rebase (start): x\nc commit: fix\nb pull: Fast-forward\na clone: x";
        let old = GitSnapshot::from_commit(Some("a"));
        let expected = ["Checkout a-b ", "Commit b-c c", "Checkout c-e "];
        assert_eq!(parse_movements(reflog, &old, "e").unwrap(), expected);
        assert_eq!(parse_movements("", &old, "e"), None);
    }

    #[test]
    fn finds_a_reset_that_repeats_the_previous_entry() {
        let mut old = GitSnapshot::from_commit(Some("a"));
        old.reflog_position = ["a reset: x", "a clone: x"].map(compute_digest).into();
        assert_eq!(
            parse_movements("a reset: x\na clone: x", &old, "a"),
            Some(Vec::new())
        );
        let reflog = "a reset: x\na reset: x\na clone: x";
        assert_eq!(parse_movements(reflog, &old, "a").unwrap(), ["Reset a-a "]);
    }
}
