//! Keeps the edits that a git worktree's branch has only started with out of its exports.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_core::HistoryFilter;
use cdg_delta::Operation;
use cdg_graph::DeltaId;

use super::files::FileSides;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::{StartRecord, find_start_record};
use crate::overlays::{Overlay, find_overlays};

#[derive(Default)]
pub struct ExportOverlays {
    overlays: BTreeMap<String, Overlay>,
    /// Whether the target of the export has the commit at which the worktree started.
    has_commit: bool,
}

/// Returns whether the branch of `version` has merged the branch that it started from.
fn has_merged_parent(
    document: &mut Document,
    version: &[DeltaId],
    start: &StartRecord,
) -> Result<bool> {
    let branch = document.get_run_structure(start.delta)?.branch;
    let ancestry = document.list_branch_ancestry(version, &[])?;
    let own_count = ancestry.iter().position(|(name, _)| *name == branch);
    let (own, parents) = ancestry.split_at(own_count.map_or(0, |index| index + 1));
    for marker in document.list_history(version, HistoryFilter::ForksAndMerges)? {
        let header = document.get_run_structure(marker)?;
        if let Operation::Merge { source_branch } = &header.operation
            && own.iter().any(|(name, _)| *name == header.branch)
            && parents.iter().any(|(name, _)| name == source_branch)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl ExportOverlays {
    pub fn find(
        document: &mut Document,
        version: &[DeltaId],
        repository: &Repository,
        target: Option<&str>,
    ) -> Result<Self> {
        let Some(start) = find_start_record(document, version)? else {
            return Ok(Self::default());
        };
        let (Some(commit), Some(target), false) = (
            repository.resolve_recorded_commit(&start.record.commit)?,
            target,
            has_merged_parent(document, version, &start)?,
        ) else {
            return Ok(Self::default());
        };
        let mut overlays = find_overlays(document, &[start.delta], (repository, &commit))?;
        // The change that ends an overlay repeats the record of the start.
        for change in document.list_unmerged_git_changes(version, &[start.delta])? {
            let diffs = (change.files.iter()).filter(|_| change.record == start.record);
            for entry in diffs.flat_map(|diff| diff.old.iter().chain(&diff.new)) {
                overlays.remove(&*entry.path);
            }
        }
        Ok(Self {
            overlays,
            has_commit: repository.is_ancestor(&commit, target)?,
        })
    }

    /// Adds the overlay of `sides` to each of its bases, so that it is no change of the thread.
    /// `is_exported` says that the bases may be later than the start version.
    pub fn adjust_bases(&self, sides: &mut FileSides, is_exported: bool) {
        let Some(overlay) = self.overlays.get(&sides.path) else {
            return;
        };
        for base in sides.bases.iter_mut().chain(&mut sides.other_bases) {
            match overlay.complete_file(base) {
                Some(completed) => *base = completed,
                None if self.has_commit && !is_exported => base.clone_from(&overlay.start),
                None => {}
            }
        }
    }
}
