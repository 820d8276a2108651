//! Selects which of two equal files at one path a merge keeps.
//!
//! A removal names one file ID, so a merge keeps the file that the users of the branch have. Concurrent
//! merges may then keep different files. Each therefore repeats the mode of its file,
//! and this change keeps the file despite a concurrent merge's removal.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::{FileId, Operation};
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merge_sides::MergeSides;
use super::path_merge::FileWrites;
use crate::index::{FileRecord, Index};
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// Returns whether `side` has changes of `file` that `other_side` lacks, and all only repeat its mode.
fn has_only_repeated_mode(
    index: &Index,
    file: &FileRecord,
    [side, other_side]: [Clock; 2],
) -> bool {
    let graph = &index.graph;
    let is_unshared = |id: &DeltaId| !graph.includes(other_side, *id);
    let repetitions = file
        .mode
        .list_past_writes(graph, side)
        .filter(|(id, mode)| {
            let parents = graph.get_parent_clock(*id).filter(|_| is_unshared(id));
            let previous = parents.and_then(|parents| file.mode.get_winner(graph, parents));
            previous.is_some_and(|(_, previous_mode)| previous_mode == mode)
        });
    let repetitions = Vec::from_iter(repetitions.map(|(id, _)| *id));
    let removals = file.removals.list_past_writes(graph, side);
    !repetitions.is_empty()
        && (index.list_file_changes(file, side))
            .chain(removals.map(|(id, ())| *id))
            .filter(is_unshared)
            .all(|id| repetitions.contains(&id))
}

fn plan_removal(file: FileId, replacement: Option<FileId>) -> FileWrites {
    FileWrites {
        file,
        state: None,
        operations: vec![Operation::RemoveFile { file }],
        replacement,
    }
}

fn plan_mode_write(state: FileState) -> FileWrites {
    let (file, mode) = (state.entry.file, state.entry.mode);
    FileWrites {
        file,
        state: Some(state),
        operations: vec![Operation::SetMode { file, mode }],
        replacement: None,
    }
}

impl<S: Source> Document<S> {
    /// Returns whether the target's file stays. If the target was forked from the source, the lower ID
    /// does: the merge back would otherwise always replace the source's file.
    pub(super) fn prefers_target_file(&mut self, [target, source]: &[Frontier; 2]) -> Result<bool> {
        let (source_branch, _) = self.list_branch_ancestry(source, source)?.remove(0);
        let ancestry = self.list_branch_ancestry(target, &[])?;
        let mut upstream_branches = ancestry[1..].iter().map(|(branch, _)| branch);
        Ok(upstream_branches.all(|branch| *branch != source_branch))
    }

    /// Returns whether the competing modes of `file` at `clock` are listed as a conflict.
    pub(super) fn has_type_conflict(&self, file: FileId, clock: Clock) -> bool {
        let record = self.index.files.find_record(file);
        (record.and_then(|record| self.create_finder(clock, None).find_type_conflict(record)))
            .is_some()
    }

    /// Gives each of `files` whose mode one side has only repeated the removal or the mode of the other.
    pub(super) fn override_repeated_modes(
        &mut self,
        files: &[FileId],
        versions: &[Frontier; 2],
        sides: MergeSides,
    ) -> Result<Vec<FileWrites>> {
        let records = Vec::from_iter(
            files
                .iter()
                .filter_map(|&file| self.index.files.find_record(file)),
        );
        let file_lists =
            [[sides.source, sides.target], [sides.target, sides.source]].map(|clocks| {
                let records = (records.iter()).filter(|file| {
                    has_only_repeated_mode(&self.index, file, clocks)
                        && !self.index.is_kept_deliberately(file.id, clocks)
                });
                Vec::from_iter(records.map(|file| file.id))
            });
        let (union, mut writes) = ([&versions[0][..], &versions[1]].concat(), Vec::new());
        for (files, version) in file_lists.iter().zip(versions) {
            if files.is_empty() {
                continue;
            }
            self.check_out(version)?;
            let changes = Vec::from_iter(files.iter().filter_map(|&file| {
                let entry = self.tree.compute_state(file, &self.index)?.entry;
                Some((self.tree.paths.list_claimants(&entry.path).to_vec(), entry))
            }));
            let clock = self.check_out(&union)?;
            for (claimants, entry) in changes {
                let Some(mut state) = self.tree.find_claim(entry.file).cloned() else {
                    continue;
                };
                if claimants.contains(&entry.file) {
                    if std::mem::replace(&mut state.entry.mode, entry.mode) != entry.mode
                        || self.has_type_conflict(entry.file, clock)
                    {
                        writes.push(plan_mode_write(state));
                    }
                } else if (claimants.iter()).all(|&file| self.tree.find_claim(file).is_some()) {
                    // Of two files that the sides have kept instead of each other, the lower ID stays.
                    let is_replaced = |other: &FileId| {
                        *other > entry.file && file_lists.iter().any(|files| files.contains(other))
                    };
                    writes.push(match claimants.first() {
                        Some(other) if is_replaced(other) => plan_mode_write(state),
                        other => plan_removal(entry.file, other.copied()),
                    });
                } else {
                    // Each side has removed the other's copy. A later change ends the conflict.
                    writes.push(plan_mode_write(state));
                }
            }
        }
        // A file is replaced only by one that stays.
        let removals = writes.iter().filter(|writes| writes.state.is_none());
        let removed_files = FxHashSet::from_iter(removals.map(|writes| writes.file));
        for writes in &mut writes {
            if (writes.replacement).is_some_and(|file| removed_files.contains(&file))
                && let Some(state) = self.tree.find_claim(writes.file)
            {
                *writes = plan_mode_write(state.clone());
            }
        }
        Ok(writes)
    }

    /// Changes each file that `writes` keep instead of another, so that concurrent removals cannot hide both.
    /// The tree must be at the union of the sides.
    pub(super) fn protect_kept_files(&self, writes: &mut Vec<FileWrites>) {
        let removals = writes.iter().filter(|writes| !writes.operations.is_empty());
        let kept_files = removals.filter_map(|writes| writes.replacement);
        let kept_files = BTreeSet::from_iter(kept_files);
        let indexes = FxHashMap::from_iter(
            writes
                .iter()
                .enumerate()
                .map(|(index, writes)| (writes.file, index)),
        );
        for file in kept_files {
            match indexes.get(&file) {
                Some(&index) => writes[index].ensure_change(),
                None => writes.extend(self.tree.find_claim(file).cloned().map(plan_mode_write)),
            }
        }
    }

    /// Lists the paths that are contested in one of `versions`.
    pub(super) fn list_previously_contested_paths(
        &mut self,
        versions: &[Frontier; 2],
    ) -> Result<FxHashSet<Arc<str>>> {
        let mut paths = FxHashSet::default();
        for version in versions {
            self.check_out(version)?;
            paths.extend(self.tree.paths.list_contested_paths().cloned());
        }
        Ok(paths)
    }

    /// Returns the writes that leave one of the equal files which the merge brings to one path. Without
    /// `is_branch_merge`, that is the lowest ID. It leaves the tree at the union of `versions`.
    pub(super) fn remove_duplicate_files(
        &mut self,
        versions: &[Frontier; 2],
        sides: MergeSides,
        is_branch_merge: bool,
        previously_contested_paths: &FxHashSet<Arc<str>>,
        skipped_files: &FxHashSet<FileId>,
    ) -> Result<Vec<FileWrites>> {
        let (union, mut writes) = ([&versions[0][..], &versions[1]].concat(), Vec::new());
        self.check_out(&union)?;
        let mut groups = Vec::from_iter(self.tree.paths.list_contested_paths().map(|path| {
            let files = self.tree.paths.list_claimants(path).iter();
            let files = files.filter(|file| !skipped_files.contains(file));
            (
                path.clone(),
                Vec::from_iter(files.filter_map(|&file| self.tree.find_state(file))),
            )
        }));
        if is_branch_merge && !groups.is_empty() && self.prefers_target_file(versions)? {
            self.check_out(&versions[0])?;
            for (_, states) in &mut groups {
                states.sort_by_key(|state| self.tree.find_claim(state.entry.file).is_none());
            }
            self.check_out(&union)?;
        }
        for (path, states) in groups {
            for (index, state) in states.iter().enumerate() {
                for kept in &states[..index] {
                    let path_writes = [kept.path_write, state.path_write];
                    if kept.entry.mode == state.entry.mode
                        && kept.entry.blob == state.entry.blob
                        && (sides.joins_deltas(&self.index.graph, &path_writes)
                            || !previously_contested_paths.contains(&path))
                        && (state.entry.blob.is_some()
                            || self.read_file(&union, &kept.entry.path)?
                                == self.read_file(&union, &state.entry.path)?)
                    {
                        writes.push(plan_removal(state.entry.file, Some(kept.entry.file)));
                        break;
                    }
                }
            }
        }
        Ok(writes)
    }
}
