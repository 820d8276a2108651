//! Finds which of git's writes have reached the files of a side, and can have brought it a change.

use cdg_delta::{FileId, Operation, RunHeader};
use cdg_graph::DeltaId;

use super::bases::{BaseFinder, GitWrite, MAX_COMPARED_VERSION_COUNT};
use super::file_version::{FileVersion, contains_changes};
use super::groups::FileGroup;
use crate::{HistoryFilter, Result, Source};

impl<S: Source> BaseFinder<'_, S> {
    /// Returns the target's `writes` without discards, and without those that a merge has left out.
    pub(super) fn select_possible_merges(
        &mut self,
        group: &FileGroup,
        writes: &[GitWrite],
    ) -> Result<Vec<GitWrite>> {
        let mut selected = Vec::new();
        for write in writes {
            if !self.is_left_out(group, write)? && !self.is_discard(group, write)? {
                selected.push(write.clone());
            }
        }
        Ok(selected)
    }

    /// Returns whether `write` is on another branch, and the target's merge of that branch undid it.
    fn is_left_out(&mut self, group: &FileGroup, write: &GitWrite) -> Result<bool> {
        let delta = write.delta;
        let Some(marker) = self.find_first_merge(self.target, delta)? else {
            return Ok(false);
        };
        if write.defines_start {
            return Ok(true);
        }
        let result = self.document.find_merge_result(marker.id)?;
        let merged = self.read_group(group, &result)?;
        Ok(contains_changes([&write.new, &write.old, &merged])
            || (write.new.is_none() && merged.is_some()))
    }

    /// If `write` is from another worktree's branch, returns the merge that brought it into `side`, and the
    /// file after it. That merge has left a return to an older commit out, but restored only what its target had.
    pub(super) fn read_first_merge_result(
        &mut self,
        side: usize,
        group: &FileGroup,
        write: &GitWrite,
    ) -> Result<Option<(DeltaId, Option<FileVersion>)>> {
        let (version, changes) = [
            (self.target, self.target_changes),
            (self.source, self.source_changes),
        ][side];
        let (delta, graph) = (
            changes[write.change_index].delta,
            &self.document.index.graph,
        );
        let has_start = (changes.iter())
            .any(|change| change.is_start && graph.is_ancestor(change.delta, delta));
        if !has_start && !self.document.follows_fork(delta)? {
            return Ok(None);
        }
        let Some(marker) = self.find_first_merge(version, delta)? else {
            return Ok(None);
        };
        let result = self.document.find_merge_result(marker.id)?;
        Ok(Some((marker.id, self.read_group(group, &result)?)))
    }

    /// Returns the file after each of the source's [`crate::Document::list_later_merges`] of `delta`.
    pub(super) fn read_later_merge_results(
        &mut self,
        group: &FileGroup,
        delta: DeltaId,
    ) -> Result<Vec<Option<FileVersion>>> {
        let markers = self.document.list_later_merges(self.source, delta)?;
        let files = markers.into_iter().map(|marker| {
            let result = self.document.find_merge_result(marker)?;
            self.read_group(group, &result)
        });
        files.collect()
    }

    /// If the source's `write` has recorded an overlay, removes from `edits` the writes of its later merges.
    /// The versions between those have parts of the overlay, and were never on disk.
    pub(super) fn remove_overlay_restorations(
        &mut self,
        edits: &mut Vec<(DeltaId, FileId)>,
        write: &GitWrite,
    ) -> Result<()> {
        let delta = write.delta;
        if !self.document.repeats_start_record(delta)? {
            return Ok(());
        }
        for marker in self.document.list_later_merges(self.source, delta)? {
            let result = self.document.find_merge_result(marker)?;
            let graph = &self.document.index.graph;
            edits.retain(|&(id, _)| {
                !(graph.is_ancestor(marker, id)
                    && result.iter().any(|&tip| graph.is_ancestor(id, tip)))
            });
        }
        Ok(())
    }

    /// Returns whether `delta` is on the branch of `version`, or on one from which that was forked.
    pub(super) fn is_own_change(&mut self, version: &[DeltaId], delta: DeltaId) -> Result<bool> {
        let branch = self.document.get_run_structure(delta)?.branch;
        let ancestry = self.document.list_branch_ancestry(version, &[])?;
        Ok(ancestry.iter().any(|(name, _)| *name == branch))
    }

    /// Returns the marker of the merge that brought `delta` from another branch into `version`.
    fn find_first_merge(
        &mut self,
        version: &[DeltaId],
        delta: DeltaId,
    ) -> Result<Option<RunHeader>> {
        let document = &mut *self.document;
        let ancestry = document.list_branch_ancestry(version, &[])?;
        let is_own = |branch: &str| ancestry.iter().any(|(name, _)| **name == *branch);
        if is_own(&document.get_run_structure(delta)?.branch) {
            return Ok(None);
        }
        for marker in document.list_history(version, HistoryFilter::ForksAndMerges)? {
            if !document.index.graph.is_ancestor(delta, marker) {
                continue;
            }
            let header = document.get_run_structure(marker)?;
            if header.operation != Operation::Fork && is_own(&header.branch) {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    /// Returns whether `write` kept `HEAD` and returned the file to an earlier version, as a stash does.
    fn is_discard(&mut self, group: &FileGroup, write: &GitWrite) -> Result<bool> {
        let change = &self.target_changes[write.change_index];
        if change.record.previous_commit.as_ref() != Some(&change.record.commit) {
            return Ok(false);
        }
        let clock = self.document.get_clock(&[change.delta])?;
        let mut changes = self.document.list_group_changes(group, clock);
        changes.retain(|&(id, _)| self.document.index.graph.includes(self.sides.source, id));
        changes.sort_by_cached_key(|&(id, _)| self.document.index.get_order_key(id));
        let latest = changes.iter().rev().take(MAX_COMPARED_VERSION_COUNT);
        let imports = self.document.list_imports(&[change.delta])?;
        for id in (imports.iter().map(|(id, _)| *id)).chain(latest.map(|(id, _)| *id)) {
            if self.read_group(group, &[id])? == write.new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_group(
        &mut self,
        group: &FileGroup,
        version: &[DeltaId],
    ) -> Result<Option<FileVersion>> {
        let files = group.files.iter().copied().map(Some);
        Ok(self
            .document
            .read_file_versions(version, files)?
            .into_iter()
            .flatten()
            .next())
    }
}
