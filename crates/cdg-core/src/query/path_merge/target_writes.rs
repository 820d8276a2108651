//! Selects git's writes that can have brought a change of the source into the target.

use cdg_delta::Operation;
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
        let (document, delta) = (
            &mut *self.document,
            self.target_changes[write.change_index].delta,
        );
        let ancestry = document.list_branch_ancestry(self.target, &[])?;
        let is_own = |branch: &str| ancestry.iter().any(|(name, _)| **name == *branch);
        if is_own(&document.get_run_structure(delta)?.branch) {
            return Ok(false);
        }
        for marker in document.list_history(self.target, HistoryFilter::ForksAndMerges)? {
            if !document.index.graph.is_ancestor(delta, marker) {
                continue;
            }
            let header = document.get_run_structure(marker)?;
            if header.operation != Operation::Fork && is_own(&header.branch) {
                let changes = document.list_group_changes(group, self.sides.target);
                let merge_writes = changes.into_iter().map(|(id, _)| id).filter(|&id| {
                    id.actor == marker.actor && document.index.get_cause(id) == header.cause
                });
                let last_write = merge_writes.fold(marker, DeltaId::max);
                let merged = self.read_group(group, last_write)?;
                return Ok(contains_changes([&write.new, &write.old, &merged])
                    || (write.new.is_none() && merged.is_some()));
            }
        }
        Ok(false)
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
            if self.read_group(group, id)? == write.new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_group(&mut self, group: &FileGroup, id: DeltaId) -> Result<Option<FileVersion>> {
        let files = group.files.iter().copied().map(Some);
        Ok(self
            .document
            .read_file_versions(&[id], files)?
            .into_iter()
            .flatten()
            .next())
    }
}
