//! The changes that git made on one side of a merge.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{Certainty, FileId, FileMode, GitRecord, Operation};
use cdg_graph::DeltaId;
use rustc_hash::FxHashSet;

use crate::index::Index;
use crate::query::merge_sides::MergeSides;
use crate::{Document, FileDiff, HistoryFilter, MAIN_BRANCH, Result, Source};

pub struct GitChange {
    /// The git record, which is also the version before the change.
    pub delta: DeltaId,
    pub record: Arc<GitRecord>,
    /// The version after the change.
    pub last_delta: DeltaId,
    /// Without splices.
    pub files: Vec<FileDiff>,
    /// The result of [`Document::is_start_record`].
    pub is_start: bool,
}

/// For a [`GitChange`] of a merge's source, its paths in the latest ancestor of its commit that the
/// source or the target had before. `None` stands for an absent file. Unknown ones are left out.
///
/// A start of the source has an empty entry if the target has its commit. If git has dropped the commit
/// of a start from the target, those changes have their paths in the latest ancestor that is left.
///
/// A commit record of the source has an entry if another commit of the target has all of its changes. That
/// has the files of the common ancestors with those changes.
pub type GitBases = BTreeMap<DeltaId, BTreeMap<String, Option<(FileMode, Bytes)>>>;

impl Index {
    /// Returns whether `delta` belongs to a change by git.
    pub(crate) fn is_git_write(&self, delta: DeltaId) -> bool {
        let cause = self.get_cause(delta);
        (self.git_records.iter()).any(|(record, _)| self.get_cause(*record) == cause)
    }

    /// Lists the files of the changes by git that only one of `sides` has.
    pub(in crate::query) fn list_unshared_git_files(&self, sides: MergeSides) -> FxHashSet<FileId> {
        let records = self.git_records.iter().map(|(id, _)| *id).filter(|&id| {
            self.graph.includes(sides.target, id) != self.graph.includes(sides.source, id)
        });
        (records.flat_map(|id| self.list_edited_files(self.get_cause(id)))).collect()
    }
}

impl<S: Source> Document<S> {
    /// Lists the changes by git that `version` has and `other` lacks, ancestors first.
    pub fn list_unmerged_git_changes(
        &mut self,
        version: &[DeltaId],
        other: &[DeltaId],
    ) -> Result<Vec<GitChange>> {
        let (other_clock, mut changes) = (self.get_clock(other)?, Vec::new());
        for (delta, record) in self.list_git_records(version)? {
            let cause = self.index.get_cause(delta);
            // A record that is its own cause only names the git branch.
            if cause == delta || self.index.graph.includes(other_clock, delta) {
                continue;
            }
            let last_delta = self.find_last_git_write(version, delta)?;
            let files = self.list_changed_files(&[delta], &[last_delta])?;
            changes.push(GitChange {
                delta,
                record,
                last_delta,
                files,
                is_start: last_delta == delta && self.is_start_record(version, delta)?,
            });
        }
        Ok(changes)
    }

    /// Returns the last delta in `version` of the change that begins with the git `record`.
    pub fn find_last_git_write(&mut self, version: &[DeltaId], record: DeltaId) -> Result<DeltaId> {
        let filter = HistoryFilter::Cause(self.index.get_cause(record));
        // A later fork or merge may have this change as its inferred cause.
        Ok((self.list_history(version, filter)?.into_iter())
            .rfind(|&id| self.index.get_certainty(id) == Certainty::Exact)
            .unwrap_or(record))
    }

    /// Returns whether the git change of `record` follows a fork marker and has no files in `version`.
    /// It then states that its commit has the changes of the version at which the branch starts.
    pub fn is_start_record(&mut self, version: &[DeltaId], record: DeltaId) -> Result<bool> {
        Ok(self.follows_fork(record)? && self.find_last_git_write(version, record)? == record)
    }

    /// Returns whether the git change of `record` is the first write of its branch.
    pub(super) fn follows_fork(&mut self, record: DeltaId) -> Result<bool> {
        match self
            .get_run_structure(self.index.get_cause(record))?
            .parents[..]
        {
            [parent] => Ok(self.get_run_structure(parent)?.operation == Operation::Fork),
            _ => Ok(false),
        }
    }

    /// Lists the branch of `version`, the branch that it was forked from, and so on, each with its fork
    /// marker. The last one has no marker outside the version `since`.
    pub fn list_branch_ancestry(
        &mut self,
        version: &[DeltaId],
        since: &[DeltaId],
    ) -> Result<Vec<(Arc<str>, Option<DeltaId>)>> {
        let (mut branch, mut ancestry) = (self.find_branch(version)?, Vec::new());
        let since_clock = self.get_clock(since)?;
        let markers = self.list_history(version, HistoryFilter::ForksAndMerges)?;
        for marker in markers.into_iter().rev() {
            if *branch == *MAIN_BRANCH || self.index.graph.includes(since_clock, marker) {
                continue;
            }
            let header = self.get_run_structure(marker)?;
            if header.operation == Operation::Fork && header.branch == branch {
                ancestry.push((branch, Some(marker)));
                branch = self.find_branch(&header.parents)?;
            }
        }
        ancestry.push((branch, None));
        Ok(ancestry)
    }

    /// Returns the branch of the last delta of `version`.
    fn find_branch(&mut self, version: &[DeltaId]) -> Result<Arc<str>> {
        match version
            .iter()
            .max_by_key(|&&id| self.index.get_order_key(id))
        {
            Some(&id) => Ok(self.get_run_structure(id)?.branch),
            None => Ok(MAIN_BRANCH.into()),
        }
    }
}
