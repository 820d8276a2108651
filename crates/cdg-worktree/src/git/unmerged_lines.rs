//! Finds the lines that a merge may have brought from the commits that `HEAD` lacks.
//!
//! `git commit` deletes all that `git merge --squash` or `git cherry-pick -n` leaves in the git
//! directory. If the result has no label, it cannot be told from typing the same lines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use cdg_delta::FileMode;
use cdg_diff::{diff_text_lines, hash_line, is_word_character};
use rustc_hash::FxHashSet;

use super::baseline::{GitBaseline, UnscannedCommits};
use super::history::{MAX_RECENT_COMMITS_OPTION, is_null_object};
use super::{Repository, TreeEntry};
use crate::error::Result;

/// The hashes of the lines with a word that changes have removed from a file, and added to it.
#[derive(Default)]
struct ChangedLines([FxHashSet<u64>; 2]);

fn hash_lines(text: &str) -> FxHashSet<u64> {
    let lines = text.lines().filter(|line| line.contains(is_word_character));
    lines.map(hash_line).collect()
}

impl ChangedLines {
    fn from_texts(texts: [&str; 2]) -> Self {
        let [old, new] = texts.map(hash_lines);
        Self([&old - &new, &new - &old])
    }

    /// Adds the lines by which a merge of this change is recognized: of each block, the added ones or,
    /// without any, the removed ones.
    fn add_change(&mut self, texts @ [old, new]: [&str; 2]) {
        let Self([removed, added]) = Self::from_texts(texts);
        for block in diff_text_lines(old, new) {
            match &hash_lines(&new[block.new]) & &added {
                lines if lines.is_empty() => {
                    self.0[0].extend(&hash_lines(&old[block.old]) & &removed)
                }
                lines => self.0[1].extend(lines),
            }
        }
    }

    fn intersects(&self, other: &Self) -> bool {
        (self.0.iter().zip(&other.0)).any(|(own, other)| !own.is_disjoint(other))
    }
}

/// What the commits that one repository's `HEAD` lacks have changed.
#[derive(Default)]
pub struct UnmergedLines {
    /// For each of [`UnscannedCommits::paths`], by its path in the outermost repository.
    by_path: BTreeMap<String, ChangedLines>,
    /// Those of the files that the disk lacks. A merge follows their renames.
    absent_files: ChangedLines,
}

impl UnmergedLines {
    /// Returns whether the change of `texts` at `path` adds or removes a line as those commits do.
    pub fn shares_line(&self, path: &str, texts: [&str; 2]) -> bool {
        let lines = ChangedLines::from_texts(texts);
        (self.by_path.get(path))
            .is_some_and(|own| own.intersects(&lines) || self.absent_files.intersects(&lines))
    }
}

impl Repository {
    /// Returns an item for this repository and for each submodule in which git may have committed a merge of one of `paths`.
    pub fn list_unmerged_lines(
        &self,
        baseline: &GitBaseline,
        paths: &BTreeSet<String>,
    ) -> Result<Vec<UnmergedLines>> {
        let mut repositories = Vec::from_iter(
            (baseline.unscanned_commits.iter()).map(|commits| (self.clone(), commits)),
        );
        if !baseline.submodule_commits.is_empty() {
            repositories.extend(self.open_submodules()?.into_iter().filter_map(|submodule| {
                let commits = baseline.submodule_commits.get(&submodule.submodule_path)?;
                Some((submodule, commits))
            }));
        }
        repositories.retain(|(repository, commits)| {
            (commits.paths.iter()).any(|path| paths.contains(&repository.add_prefix(path)))
        });
        (repositories.into_iter())
            .map(|(repository, commits)| repository.read_unmerged_lines(commits))
            .collect()
    }

    fn read_unmerged_lines(&self, unscanned: &UnscannedCommits) -> Result<UnmergedLines> {
        let mut revisions = self.list_loose_commits(UNIX_EPOCH)?;
        revisions.extend(
            unscanned
                .commits
                .iter()
                .map(|commit| format!("^{commit}\n")),
        );
        let arguments = [
            "rev-list",
            "--ignore-missing",
            MAX_RECENT_COMMITS_OPTION,
            "--no-merges",
            "--all",
            "--reflog",
            "--stdin",
        ];
        let commits = self.run(&arguments, revisions.as_bytes())?;
        let mut lines = UnmergedLines::default();
        (lines.by_path).extend(
            unscanned
                .paths
                .iter()
                .map(|path| (self.add_prefix(path), ChangedLines::default())),
        );
        for (path, mut changes) in self.list_commit_changes(&commits, &[])? {
            let target = match lines.by_path.get_mut(&self.add_prefix(&path)) {
                Some(target) => target,
                None if self.has_file(&path) => continue,
                None => {
                    changes.retain(|objects| !objects.iter().any(|object| is_null_object(object)));
                    &mut lines.absent_files
                }
            };
            let entries = Vec::from_iter(changes.into_iter().flatten().map(|object| TreeEntry {
                path: path.clone(),
                mode: (!is_null_object(&object)).then(FileMode::default),
                object,
            }));
            for files in self.read_files(&entries)?.as_chunks::<2>().0 {
                let texts = files.each_ref().map(|file| file.as_ref()?.as_text());
                target.add_change(texts.map(Option::unwrap_or_default));
            }
        }
        Ok(lines)
    }
}
