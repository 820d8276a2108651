//! Merges: the marker, the deletion of duplicate changes, and the records of the three-way check.

use cdg_delta::limits::{MAX_PARENT_COUNT, MAX_REFERENCE_COUNT};
use cdg_delta::{ConflictRecord, Operation, RunBody};
use cdg_graph::{DeltaId, Frontier};

use super::transaction::TreeStatus;
use crate::query::{MergeCheck, MergeEdit, encode_replacement};
use crate::{Conflict, Error, GitBases, Result, Source, Transaction, Unit};

impl<S: Source> Transaction<'_, S> {
    /// Merges the head of `branch`, deletes the second copy of each change that both sides made, and
    /// records the three-way check of each text file that both changed.
    ///
    /// Returns `false`, and writes nothing, if `branch` is already merged. It must be the first write.
    pub fn merge_branch(&mut self, branch: &str) -> Result<bool> {
        self.merge_branch_with_git(branch, &GitBases::new())
    }

    /// As [`Self::merge_branch`], with what a repository knows about git's changes on `branch`.
    pub fn merge_branch_with_git(&mut self, branch: &str, git_bases: &GitBases) -> Result<bool> {
        let (target, source) = (self.commit.version.clone(), self.document.get_head(branch)?);
        if source
            .iter()
            .all(|&id| self.document.index.graph.includes(self.clock, id))
        {
            return Ok(false);
        }
        let check = self.check_merge(&target, &source, Some(git_bases))?;
        self.write_with_actor_of(&check, |transaction| {
            transaction.commit.version = target.iter().chain(source.iter()).copied().collect();
            let source_branch = branch.into();
            (transaction.add_marker(Operation::Merge { source_branch }, &source))
                .inspect_err(|_| transaction.commit.version = target)?;
            transaction.clock = check.clock;
            // A refused or empty edit has cached its file's length before the merge.
            transaction.pending_texts.clear();
            transaction.write_check(&check)
        })?;
        self.merge_check = Some(check);
        Ok(true)
    }

    /// Lists up to `limit` conflicts that [`Self::merge_branch`] added, with offsets at its result.
    pub fn list_merge_conflicts(
        &mut self,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        match &self.merge_check {
            Some(check) => self
                .document
                .list_checked_conflicts(check, true, limit, unit),
            None => Ok(Vec::new()),
        }
    }

    /// Does what [`Self::merge_branch`] does after its marker, for `local_version` and the received
    /// tips that are concurrent with it. Returns whether that wrote anything. It must be the first
    /// write, at a version that contains `local_version`.
    pub fn reconcile_changes(&mut self, local_version: &[DeltaId]) -> Result<bool> {
        let local_clock = self.document.get_clock(local_version)?;
        let graph = &self.document.index.graph;
        let tips = self.commit.version.iter().copied();
        let received = Frontier::from_iter(tips.filter(|&id| !graph.includes(local_clock, id)));
        if received.is_empty()
            || local_version
                .iter()
                .any(|&id| !graph.includes(self.clock, id))
            || self.document.contains_version(&received, local_version)?
        {
            return Ok(false);
        }
        let mut check = self.check_merge(local_version, &received, None)?;
        self.document.retain_effective_checks(&mut check)?;
        self.write_with_actor_of(&check, |transaction| transaction.write_check(&check))?;
        Ok(!self.commit.runs.is_empty())
    }

    fn check_merge(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        git_bases: Option<&GitBases>,
    ) -> Result<MergeCheck> {
        if !self.commit.runs.is_empty() {
            return Err(Error::MergeAfterWrite);
        }
        self.tree_status = TreeStatus::Unloaded;
        (self.document)
            .run_without_head_view(|document| document.check_merge(target, source, git_bases))
    }

    /// A merge that changes the file tree takes an actor of its own.
    fn write_with_actor_of(
        &mut self,
        check: &MergeCheck,
        write: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        match check
            .writes
            .iter()
            .any(|writes| !writes.operations.is_empty())
        {
            true => self.write_with_merge_actor(write),
            false => write(self),
        }
    }

    fn write_check(&mut self, check: &MergeCheck) -> Result<()> {
        let marker_cause = self.get_marker_cause(&check.versions[1]);
        let cause = std::mem::replace(&mut self.cause, marker_cause);
        let result = self.write_check_results(check);
        self.cause = cause;
        result
    }

    fn write_tree_changes(&mut self, check: &MergeCheck) -> Result<()> {
        for writes in &check.writes {
            for operation in &writes.operations {
                let id = self.add_run(operation.clone(), RunBody::default())?;
                if let Some(file) = writes.replacement {
                    let record = encode_replacement(id).into();
                    self.add_run(Operation::MarkConflict { file, record }, RunBody::default())?;
                }
            }
        }
        Ok(())
    }

    fn write_merge_edit(&mut self, path: &str, edit: &MergeEdit) -> Result<()> {
        match edit {
            MergeEdit::Delete(range) => {
                let splices = [(range.start.into(), range.len() as u64, "")];
                self.edit_file(path, &splices, Unit::Scalar).map(drop)
            }
            MergeEdit::Revive(revival, text) => self.revive_text(path, *revival, text),
            MergeEdit::Copy { offset, parts, .. } => {
                let mut offset = u64::from(*offset);
                for (text, origin) in parts {
                    let splice = (offset, 0, &**text);
                    self.edit_file_with_origin(path, splice, origin.clone(), Unit::Scalar)?;
                    offset += text.chars().count() as u64;
                }
                Ok(())
            }
        }
    }

    fn write_check_results(&mut self, check: &MergeCheck) -> Result<()> {
        self.tree_status = TreeStatus::Loaded;
        self.write_tree_changes(check)?;
        check.files.iter().try_for_each(|(file, path)| {
            if !file.duplicates.is_empty() && file.repairs.is_empty() {
                let splices = file
                    .duplicates
                    .iter()
                    .rev()
                    .map(|range| (range.start.into(), range.len() as u64, ""));
                self.edit_file(path, &Vec::from_iter(splices), Unit::Scalar)?;
            }
            for edit in &file.edits {
                self.write_merge_edit(path, edit)?;
            }
            // Without a record, concurrent edits of adjacent lines still conflict.
            if check
                .versions
                .iter()
                .any(|version| version.len() > MAX_PARENT_COUNT)
            {
                return Ok(());
            }
            let groups = file
                .regions
                .chunks(file.regions.len().div_ceil(MAX_REFERENCE_COUNT).max(1));
            let regions =
                groups.map(|group| (group[0].start, group[group.len() - 1].end - group[0].start));
            let record = ConflictRecord {
                sides: check.versions.clone(),
                regions: regions.collect(),
            }
            .into();
            self.add_run(
                Operation::MarkConflict {
                    file: file.state.entry.file,
                    record,
                },
                RunBody::default(),
            )
            .map(drop)
        })
    }
}
