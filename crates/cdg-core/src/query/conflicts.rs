//! Conflicts: concurrent changes that merged deterministically but may not have merged correctly.

use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::merge_sides::MergeSides;
use super::overlaps::{find_overlaps, has_common_descendant};
use crate::index::{FileRecord, Index, Register};
use crate::tree::{FileState, Tree, list_parent_directories};
use crate::{Document, FileReader, Result, Source, Unit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// Concurrent splices deleted the same character, or one inserted inside the other's deletion.
    Overlap,
    /// Concurrent renames gave one file different paths.
    Rename,
    /// Several files, or a file and a directory, have the same path.
    PathCollision,
    /// A change that is concurrent with a removal kept the file.
    EditRemove,
    /// Concurrent writes gave one file different binary contents, or binary content and text.
    Binary,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub path: Arc<str>,
    /// The messages that caused the conflicting deltas, sorted.
    pub messages: Vec<DeltaId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub length: Option<u64>,
}

/// Finds the conflicts of one version that need no text.
#[derive(Clone, Copy)]
struct ConflictFinder<'a> {
    index: &'a Index,
    clock: Clock,
    /// If set, the conflicts that one of its versions already had are omitted.
    merge: Option<MergeSides>,
}

impl ConflictFinder<'_> {
    fn create_conflict(self, kind: ConflictKind, path: &Arc<str>, sides: &[DeltaId]) -> Conflict {
        let mut messages = Vec::from_iter(sides.iter().map(|&side| self.index.get_cause(side)));
        messages.sort_unstable();
        messages.dedup();
        Conflict {
            kind,
            path: path.clone(),
            messages,
            offset: None,
            length: None,
        }
    }

    fn list_write_ids<T>(self, register: &Register<T>) -> Vec<DeltaId> {
        register
            .list_writes(&self.index.graph, self.clock)
            .iter()
            .map(|(id, _)| *id)
            .collect()
    }

    fn list_resolutions(self, file: FileId) -> Vec<DeltaId> {
        self.index
            .files
            .find_record(file)
            .map_or(Vec::new(), |record| {
                self.list_write_ids(&record.resolutions)
            })
    }

    fn is_omitted(self, file: FileId, sides: &[DeltaId]) -> bool {
        self.merge
            .is_some_and(|merge| !merge.joins_deltas(&self.index.graph, sides))
            || has_common_descendant(&self.index.graph, sides, &self.list_resolutions(file))
    }

    /// Returns the causally maximal writes of `register` if their values differ.
    fn find_competing_writes<T: PartialEq>(self, register: &Register<T>) -> Option<Vec<DeltaId>> {
        let writes = register.list_writes(&self.index.graph, self.clock);
        writes
            .iter()
            .any(|(_, value)| *value != writes[0].1)
            .then(|| self.list_write_ids(register))
    }

    /// Returns `writes` and those of `changes` that are concurrent with them, if there are any.
    fn find_concurrent_changes(
        self,
        mut writes: Vec<DeltaId>,
        changes: impl Iterator<Item = DeltaId>,
    ) -> Option<Vec<DeltaId>> {
        let graph = &self.index.graph;
        writes.first()?;
        let is_concurrent = |&change: &DeltaId| {
            !has_common_descendant(graph, &[change], &writes)
                && !has_common_descendant(graph, &writes, &[change])
        };
        let concurrent_changes: Vec<_> = changes.filter(is_concurrent).collect();
        concurrent_changes.first()?;
        writes.extend(concurrent_changes);
        Some(writes)
    }

    fn find_edit_remove(self, record: &FileRecord) -> Option<Vec<DeltaId>> {
        let list_changes = || self.index.list_file_changes(record, self.clock);
        let sides =
            self.find_concurrent_changes(self.list_write_ids(&record.removals), list_changes())?;
        let latest_sides = self.index.graph.reduce_frontier(&sides);
        let is_cleared = list_changes()
            .any(|change| has_common_descendant(&self.index.graph, &latest_sides, &[change]));
        (!is_cleared).then_some(sides)
    }

    /// Finds competing blobs, or splices that a concurrently written blob hides.
    fn find_binary_conflict(self, record: &FileRecord, state: &FileState) -> Option<Vec<DeltaId>> {
        self.find_competing_writes(&record.blob).or_else(|| {
            state.entry.blob?;
            let runs = record.splice_runs.iter().map(|&run| &self.index.runs[run]);
            let splices = runs.filter_map(|run| self.index.get_last_included_id(run, self.clock));
            self.find_concurrent_changes(self.list_write_ids(&record.blob), splices)
        })
    }

    fn list_file_conflicts(self, state: &FileState) -> impl Iterator<Item = Conflict> {
        let candidates = self
            .index
            .files
            .find_record(state.entry.file)
            .map(|record| {
                [
                    (
                        ConflictKind::Rename,
                        self.find_competing_writes(&record.path),
                    ),
                    (ConflictKind::EditRemove, self.find_edit_remove(record)),
                    (
                        ConflictKind::Binary,
                        self.find_binary_conflict(record, state),
                    ),
                ]
            });
        candidates
            .into_iter()
            .flatten()
            .filter_map(move |(kind, sides)| {
                let sides = sides.filter(|sides| !self.is_omitted(state.entry.file, sides))?;
                Some(self.create_conflict(kind, &state.entry.path, &sides))
            })
    }

    /// Lists the unresolved collisions at the claimed path of `file`, or at any path.
    fn list_path_collisions(self, tree: &Tree, file: Option<FileId>) -> Vec<Conflict> {
        let is_selected = |path: &&Arc<str>| {
            file.is_none_or(|file| tree.paths.list_claimants(path).contains(&file))
        };
        let paths: Vec<_> = tree
            .paths
            .list_contested_paths()
            .filter(is_selected)
            .collect();
        let directories = paths.iter().filter(|path| tree.paths.is_directory(path));
        let mut directory_writes: FxHashMap<&str, _> =
            directories.map(|&path| (&**path, Vec::new())).collect();
        if !directory_writes.is_empty() {
            for state in tree.list_claims() {
                for directory in list_parent_directories(&state.entry.path) {
                    directory_writes
                        .entry(directory)
                        .and_modify(|writes| writes.push(state.path_write));
                }
            }
        }
        let conflicts = paths.into_iter().filter_map(|path| {
            let files = tree.paths.list_claimants(path);
            let mut sides: Vec<_> = files
                .iter()
                .filter_map(|&file| tree.find_claim(file))
                .map(|state| state.path_write)
                .collect();
            // A directory's side is its oldest path, so that a later file does not reopen the conflict.
            let writes = directory_writes.get(&**path).into_iter().flatten();
            sides.extend(writes.min_by_key(|&&id| self.index.get_order_key(id)));
            let is_omitted = files.iter().any(|&file| self.is_omitted(file, &sides));
            (!is_omitted).then(|| self.create_conflict(ConflictKind::PathCollision, path, &sides))
        });
        conflicts.collect()
    }
}

impl FileReader<'_> {
    fn list_overlaps(
        &mut self,
        merge: Option<MergeSides>,
        limit: usize,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let finder = ConflictFinder {
            index: self.index,
            clock: self.clock,
            merge,
        };
        let resolutions = finder.list_resolutions(self.state.entry.file);
        let overlaps = find_overlaps(
            self.get_weave(),
            &finder.index.graph,
            finder.clock,
            merge,
            &resolutions,
        )?;
        let offsets = self.build_offset_map(unit)?;
        let conflicts = overlaps.iter().take(limit).map(|overlap| {
            let (offset, length) =
                offsets.convert_to_units(overlap.extent.start..overlap.extent.end);
            let conflict = finder.create_conflict(
                ConflictKind::Overlap,
                &self.state.entry.path,
                &overlap.sides,
            );
            Conflict {
                offset: Some(offset),
                length: Some(length),
                ..conflict
            }
        });
        Ok(conflicts.collect())
    }
}

impl<S: Source> Document<S> {
    /// Lists up to `limit` conflicts of the file at `path`, or of all files. File-tree conflicts come
    /// first, by path, and then overlaps, by path and offset.
    pub fn list_conflicts(
        &mut self,
        version: &[DeltaId],
        path: Option<&str>,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let clock = self.check_out(version)?;
        let states = match path {
            Some(path) => vec![self.tree.get_file(path)?],
            None => self.tree.select_states(
                self.index
                    .files
                    .list_records()
                    .iter()
                    .map(|record| record.id),
            ),
        };
        let colliding_file = path.map(|_| states[0].entry.file);
        self.collect_conflicts(clock, None, states, colliding_file, limit, unit)
    }

    /// Lists up to `limit` conflicts between `target` and `source` in their merge. Apart from path
    /// collisions, only the files that both sides changed are examined.
    pub fn list_merge_conflicts(
        &mut self,
        target: &[DeltaId],
        source: &[DeltaId],
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        if self.contains_version(target, source)? {
            return Ok(Vec::new());
        }
        let merge = MergeSides {
            target: self.get_clock(target)?,
            source: self.get_clock(source)?,
        };
        let [target_files, source_files] = self.index.diff_files(merge.target, merge.source);
        let clock = self.check_out(&[target, source].concat())?;
        let states = self.tree.select_states(
            target_files
                .intersection(&source_files)
                .map(|&file| self.index.files[file].id),
        );
        self.collect_conflicts(clock, Some(merge), states, None, limit, unit)
    }

    /// Lists the conflicts of `states`, and the path collisions of `colliding_file` or of all files.
    fn collect_conflicts(
        &mut self,
        clock: Clock,
        merge: Option<MergeSides>,
        mut states: Vec<FileState>,
        colliding_file: Option<FileId>,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let finder = ConflictFinder {
            index: &self.index,
            clock,
            merge,
        };
        let mut conflicts = finder.list_path_collisions(&self.tree, colliding_file);
        conflicts.extend(
            states
                .iter()
                .flat_map(|state| finder.list_file_conflicts(state)),
        );
        conflicts
            .sort_by(|first, second| (&first.path, first.kind).cmp(&(&second.path, second.kind)));

        let files = &self.index.files;
        states.retain(|state| {
            files
                .find_record(state.entry.file)
                .is_some_and(|record| record.has_concurrent_splices)
        });
        // With a limit, files are scanned one at a time, so that the scan can stop early.
        let (batch_size, limit) = limit.map_or((usize::MAX, usize::MAX), |limit| (1, limit));
        for batch in states.chunks(batch_size) {
            if conflicts.len() >= limit {
                break;
            }
            let overlaps = self.map_text_files(batch.to_vec(), clock, |reader| {
                reader.list_overlaps(merge, limit, unit)
            })?;
            conflicts.extend(overlaps.into_iter().flatten());
        }
        conflicts.truncate(limit);
        Ok(conflicts)
    }
}
