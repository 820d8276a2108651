//! Separates what git has undone in a file from what the thread's own edits have undone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::{BlobId, FileMode};
use cdg_graph::DeltaId;

use super::merge_file;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::record::{list_git_changes, read_content};

/// For the cause of each write by git, the commit of `HEAD` after it.
type CommitsByCause = BTreeMap<DeltaId, Arc<str>>;

pub fn map_git_causes(document: &mut Document, version: &[DeltaId]) -> Result<CommitsByCause> {
    let changes = list_git_changes(document, version)?.into_iter();
    let pairs = changes.map(|(delta, commit)| Ok((document.get_cause(delta)?.0, commit)));
    pairs.collect()
}

#[derive(Clone, Copy)]
struct Change<'a> {
    delta: DeltaId,
    /// Set only if git made the change.
    commit: Option<&'a str>,
    /// Whether the same write by git continues, so that the disk never had the content at `delta`.
    is_partial: bool,
}

/// The last state of a file that both the thread and the target's commits had.
pub struct CommittedContents {
    pub delta: DeltaId,
    /// It has several items if the two histories had them in different orders.
    pub contents: Vec<Option<FileContent>>,
    /// Whether an edit gave the content, and no commit of the checkout has it.
    pub may_be_coincidence: bool,
}

pub struct FileHistory<'a> {
    document: &'a mut Document,
    repository: &'a Repository,
    path: &'a str,
    /// Sorted by causal depth.
    changes: Vec<Change<'a>>,
}

impl<'a> FileHistory<'a> {
    /// `deltas` are the changes of the file at `path`, in any order.
    pub fn new(
        document: &'a mut Document,
        repository: &'a Repository,
        path: &'a str,
        deltas: &[DeltaId],
        commits: &'a CommitsByCause,
    ) -> Result<Self> {
        let graph = document.get_graph();
        let deltas = BTreeSet::from_iter(deltas.iter().map(|&id| (graph.get_depth(id), id)));
        let (mut changes, mut later_causes) = (Vec::new(), BTreeSet::new());
        for (_, delta) in deltas.into_iter().rev() {
            let (cause, ..) = document.get_cause(delta)?;
            let commit = commits.get(&cause).map(|commit| &**commit);
            changes.push(Change {
                delta,
                commit,
                is_partial: commit.is_some() && !later_causes.insert(cause),
            });
        }
        changes.reverse();
        Ok(Self {
            document,
            repository,
            path,
            changes,
        })
    }

    /// Aligns the file's contents in the thread with those in the commits of `range`, and returns the end
    /// of the longest common sequence. `git commit` changes no file, so the thread has no record of it.
    /// At `base_version`, the thread's `HEAD` had none of those commits. `local_heads` are those of the checkout.
    pub fn find_committed_contents(
        &mut self,
        range: &[String],
        base_version: &[DeltaId],
        local_heads: &[String],
    ) -> Result<Option<CommittedContents>> {
        let contents = self.list_committed_contents(range)?;
        let mut matches = Vec::new();
        for change in self.changes.clone().into_iter().rev() {
            if contents.is_empty() || change.is_partial {
                continue;
            }
            let content = read_content(self.document, &[change.delta], self.path)?;
            let Some(index) = contents.iter().position(|committed| *committed == content) else {
                continue;
            };
            // The thread has not chosen to undo what git brought and took away again.
            if (self.document).contains_version(base_version, &[change.delta])?
                || self.is_missing_from_later_heads(change.delta, &content, &range[1..])?
            {
                let bases = range.iter().filter_map(|commit| commit.strip_prefix('^'));
                let older_contents = [&contents[index + 1..], &self.read_commits(bases)?].concat();
                if self.may_be_undone_by_git(&[change.delta], &older_contents)? {
                    continue;
                }
            }
            matches.push((change, index));
            if let [(_, 0)] = matches[..] {
                break;
            }
        }
        // For each of `contents`, the longest common sequence that ends with it, and its last change.
        let mut sequences = vec![(0, None); contents.len()];
        for (change, first_index) in matches.into_iter().rev() {
            for index in first_index..contents.len() {
                if contents[index] == contents[first_index] {
                    let lengths = sequences[index + 1..].iter().map(|(length, _)| *length);
                    sequences[index] = (lengths.max().unwrap_or(0) + 1, Some(change));
                }
            }
        }
        let max_length = sequences.iter().map(|(length, _)| *length).max();
        let ends = sequences.into_iter().zip(contents);
        let ends = ends.filter(|((length, _), _)| Some(*length) == max_length);
        let (changes, contents): (Vec<_>, Vec<_>) =
            (ends.filter_map(|((_, change), content)| Some((change?, content)))).unzip();
        let Some(last) = changes.last() else {
            return Ok(None);
        };
        let local_range = [local_heads, &range[1..]].concat();
        Ok(Some(CommittedContents {
            delta: last.delta,
            may_be_coincidence: last.commit.is_none()
                && (local_heads.is_empty()
                    || !(self.list_committed_contents(&local_range)?)
                        .contains(&contents[contents.len() - 1])),
            contents,
        }))
    }

    /// Calls `visit` with each content of the file after `version`, and with whether git wrote it.
    pub fn visit_contents(
        &mut self,
        version: &[DeltaId],
        mut visit: impl FnMut(&Option<FileContent>, bool),
    ) -> Result<()> {
        for change in self.list_later_changes(version)? {
            if !change.is_partial {
                let content = read_content(self.document, &[change.delta], self.path)?;
                visit(&content, change.commit.is_some());
            }
        }
        Ok(())
    }

    /// Applies git's writes after `version`, but not the edits between them, to the content at `version`.
    /// Returns `false` only if the result still has each change from `older_contents` to that content.
    pub fn may_be_undone_by_git(
        &mut self,
        version: &[DeltaId],
        older_contents: &[Option<FileContent>],
    ) -> Result<bool> {
        let (changes, document) = (self.list_later_changes(version)?, &mut *self.document);
        let writes = changes.iter().filter(|change| change.commit.is_some());
        // Concurrent writes have no order in which to apply them.
        if !writes.is_sorted_by(|old, new| document.get_graph().is_ancestor(old.delta, new.delta)) {
            return Ok(true);
        }
        let content = read_content(document, version, self.path)?;
        let mut result = content.clone();
        // A write that returns the file to an earlier content also returns to the result of that time.
        let mut earlier_results = HashMap::from([(compute_key(&content), result.clone())]);
        for group in changes.chunk_by(|left, right| left.commit.and(right.commit).is_some()) {
            let new = read_content(document, &[group[group.len() - 1].delta], self.path)?;
            if group[0].commit.is_some() {
                let parents = document.get_run_structure(group[0].delta)?.parents;
                let old = read_content(document, &parents, self.path)?;
                result = match earlier_results.get(&compute_key(&new)) {
                    _ if old == new => result,
                    _ if older_contents.contains(&new) => new.clone(),
                    Some(earlier) => earlier.clone(),
                    None => match merge_file(self.repository, [&old, &new, &result])? {
                        Some(merged) => merged,
                        None => return Ok(true),
                    },
                };
            }
            earlier_results.insert(compute_key(&new), result.clone());
        }
        for older in older_contents {
            if merge_file(self.repository, [older, &content, &result])?.as_ref() != Some(&result) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether git has written the file both up to `delta` and after it, as in an aborted merge,
    /// and the history of no `HEAD` at the later writes has `content`, apart from the commits of `exclusions`.
    fn is_missing_from_later_heads(
        &mut self,
        delta: DeltaId,
        content: &Option<FileContent>,
        exclusions: &[String],
    ) -> Result<bool> {
        let later_changes = self.list_later_changes(&[delta])?;
        let names = BTreeSet::from_iter(later_changes.iter().filter_map(|change| change.commit));
        let graph = self.document.get_graph();
        let mut writes = self.changes.iter().filter(|change| change.commit.is_some());
        if names.is_empty() || !writes.any(|write| graph.is_ancestor(write.delta, delta)) {
            return Ok(false);
        }
        let mut heads = Vec::new();
        for name in names {
            heads.extend(self.repository.resolve_recorded_commit(name)?);
        }
        Ok(heads.is_empty()
            || !self
                .list_committed_contents(&[&heads, exclusions].concat())?
                .contains(content))
    }

    /// Lists the changes outside `version` that descend from one of its tips, if it has any.
    fn list_later_changes(&mut self, version: &[DeltaId]) -> Result<Vec<Change<'a>>> {
        let mut changes = Vec::new();
        for change in &self.changes {
            let graph = self.document.get_graph();
            if (version.is_empty()
                || version
                    .iter()
                    .any(|&tip| graph.is_ancestor(tip, change.delta)))
                && !self.document.contains_version(version, &[change.delta])?
            {
                changes.push(*change);
            }
        }
        Ok(changes)
    }

    /// Lists the latest contents of the file in the commits of `range`, newest first.
    fn list_committed_contents(&self, range: &[String]) -> Result<Vec<Option<FileContent>>> {
        let commits = self.repository.list_path_commits(range, self.path)?;
        self.read_commits(commits.iter().map(String::as_str))
    }

    /// Omits the contents that cannot be read.
    fn read_commits<'b>(
        &self,
        commits: impl Iterator<Item = &'b str>,
    ) -> Result<Vec<Option<FileContent>>> {
        let (paths, mut contents) = ([self.path.to_owned()].into(), Vec::new());
        for commit in commits {
            contents.extend(self.repository.read_paths(commit, &paths)?.into_values());
        }
        Ok(contents)
    }
}

fn compute_key(content: &Option<FileContent>) -> Option<(FileMode, BlobId)> {
    (content.as_ref()).map(|content| (content.mode, BlobId::compute(&content.bytes)))
}
