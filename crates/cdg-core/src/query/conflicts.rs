//! Conflicts: concurrent changes that merged deterministically but may not have merged correctly.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::{FileId, FileMode, Operation};
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::FxHashMap;

use super::file_index::FileIndex;
use super::merge_sides::{MergeSides, are_concurrent, has_common_descendant};
use super::merge_writes::{MIN_USER_ACTOR, decode_tree_conflict};
use super::path_merge::FileWrites;
use super::text_conflicts::{FileOverlaps, Overlap, OverlapQuery};
use crate::index::{FileRecord, Index, Register, RunKind};
use crate::tree::{FileState, Tree, list_parent_directories};
use crate::unit::OffsetMap;
use crate::{Conflict, ConflictKind, Document, Error, Result, Source, Unit};

const OVERLAP_INDEX_NAME: &str = "overlaps-11";
/// Whether each file has an overlap. It is far smaller than the overlaps themselves.
const CONFLICTED_FILE_INDEX_NAME: &str = "conflicted-files-10";

/// The result of [`Document::check_paths`]. All other paths have no conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConflictPaths {
    pub conflicted: BTreeSet<Arc<str>>,
    /// Their conflicts depend on keystroke times in the pending transcript of a chunk of version 2.
    pub unchecked: BTreeSet<Arc<str>>,
}

/// Finds the conflicts of one version that need no text.
#[derive(Clone, Copy)]
pub(super) struct ConflictFinder<'a> {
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
        let deltas = self.index.graph.reduce_frontier(sides);
        Conflict {
            kind,
            path: path.clone(),
            messages,
            offset: None,
            length: None,
            edits: deltas.to_vec(),
            deltas,
        }
    }

    /// As [`Self::create_conflict`], for the `sides` that a merge has recorded for `file`. If the changes
    /// of the file are not concurrent, the record also has the merged versions, which name no side.
    fn create_recorded_conflict(
        self,
        kind: ConflictKind,
        file: &FileState,
        sides: &[DeltaId],
    ) -> Conflict {
        let conflict = self.create_conflict(kind, &file.entry.path, sides);
        let changes_path = |delta: DeltaId| {
            let number = self.index.runs.find_record(delta).and_then(|run| run.file);
            number
                .map(|number| &self.index.files[number])
                .is_some_and(|record| {
                    let writes = record.path.list_writes(&self.index.graph, self.clock);
                    record.id == file.entry.file
                        || writes.iter().any(|(_, path)| *path == file.entry.path)
                })
        };
        // Replicas receive several records in different orders.
        let sides = Frontier::from_iter(sides.iter().copied());
        let mut edits = sides.to_vec();
        edits.retain(|&side| !conflict.deltas.contains(&side) || changes_path(side));
        if edits.len() < 2 || (edits.len() == sides.len() && conflict.deltas.len() > 1) {
            return conflict;
        }
        let messages = self
            .create_conflict(kind, &file.entry.path, &edits)
            .messages;
        Conflict {
            messages,
            edits,
            ..conflict
        }
    }

    pub(super) fn convert_overlap(
        self,
        state: &FileState,
        overlap: &Overlap,
        offsets: &OffsetMap,
    ) -> Conflict {
        let (offset, length) = Some(offsets.convert_to_units(overlap.range.clone())).unzip();
        Conflict {
            offset,
            length,
            deltas: overlap.sides.clone(),
            edits: overlap.edits.clone(),
            ..self.create_conflict(ConflictKind::Overlap, &state.entry.path, &overlap.edits)
        }
    }

    /// Lists the conflicts of `states`, and the path collisions of `colliding_file` or of all files.
    pub(super) fn list_tree_conflicts(
        self,
        tree: &Tree,
        states: &[FileState],
        colliding_file: Option<FileId>,
    ) -> Vec<Conflict> {
        let mut conflicts = self.list_path_collisions(tree, colliding_file);
        conflicts.extend(
            states
                .iter()
                .flat_map(|state| self.list_file_conflicts(state)),
        );
        conflicts
            .sort_by(|first, second| (&first.path, first.kind).cmp(&(&second.path, second.kind)));
        conflicts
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

    /// Returns whether one version of the merge already had all of `deltas`.
    fn is_in_one_side(self, deltas: &[DeltaId]) -> bool {
        (self.merge).is_some_and(|merge| !merge.joins_deltas(&self.index.graph, deltas))
    }

    fn is_omitted(self, file: FileId, sides: &[DeltaId]) -> bool {
        self.is_in_one_side(sides)
            || has_common_descendant(&self.index.graph, sides, &self.list_resolutions(file))
    }

    /// Returns the causally maximal writes of `register` if their values differ.
    pub(super) fn find_competing_writes<T: PartialEq>(
        self,
        register: &Register<T>,
    ) -> Option<Vec<DeltaId>> {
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

    /// Returns whether `change` is a splice that a three-way check of the file wrote.
    fn is_merge_splice(self, file: &FileRecord, change: DeltaId) -> bool {
        let (graph, run) = (&self.index.graph, self.index.runs.find_record(change));
        run.is_some_and(|run| run.kind == RunKind::Splices)
            && file.is_merge_write(graph, self.clock, change)
    }

    fn find_edit_remove(self, record: &FileRecord) -> Option<Vec<DeltaId>> {
        let list_changes = || self.index.list_file_changes(record, self.clock);
        let sides =
            self.find_concurrent_changes(self.list_write_ids(&record.removals), list_changes())?;
        let latest_sides = self.index.graph.reduce_frontier(&sides);
        (!self.has_later_change(record, &latest_sides)).then_some(sides)
    }

    /// Finds the concurrent replacements by `record` and by another file that stands for it, if both have stayed.
    /// At one path, they are a collision instead.
    pub(super) fn find_competing_replacements(self, record: &FileRecord) -> Option<Vec<DeltaId>> {
        let (index, mut sides) = (self.index, Vec::new());
        let replacements = index.list_replacements(record.id, self.clock);
        replacements.first()?;
        let get_path = |file: &'_ FileRecord| {
            (file.path.get_winner(&index.graph, self.clock)).map(|(_, path)| path.clone())
        };
        let others = index.list_related_files(record.id, self.clock).into_iter();
        let others = (others.filter(|&file| index.is_file_shown(file, self.clock)))
            .filter_map(|file| index.files.find_record(file));
        for other in others.filter(|other| get_path(other) != get_path(record)) {
            let other_replacements = index.list_replacements(other.id, self.clock);
            let pairs = (replacements.iter())
                .flat_map(|first| other_replacements.iter().map(|second| [first.0, second.0]));
            let is_open = |pair: &[DeltaId; 2]| {
                are_concurrent(&index.graph, *pair)
                    && [record, other].into_iter().all(|file| {
                        let resolutions = self.list_resolutions(file.id);
                        !self.has_later_change(file, pair)
                            && !has_common_descendant(&index.graph, pair, &resolutions)
                    })
            };
            sides.extend(pairs.filter(is_open).flatten());
        }
        Some(sides).filter(|sides| !sides.is_empty())
    }

    /// Finds the removals of the other files that stand for `record`, each with a concurrent replacement by it.
    fn find_replaced_removal(self, record: &FileRecord) -> Option<Vec<DeltaId>> {
        let (graph, mut sides) = (&self.index.graph, Vec::new());
        let replacements = self.index.list_replacements(record.id, self.clock);
        replacements.first()?;
        let related_files = self.index.list_related_files(record.id, self.clock);
        let others =
            (related_files[1..].iter()).filter_map(|&file| self.index.files.find_record(file));
        for &(removal, ()) in
            others.flat_map(|other| other.removals.list_past_writes(graph, self.clock))
        {
            for &(replacement, _) in &replacements {
                let pair = [replacement, removal];
                if are_concurrent(graph, pair)
                    && self.index.find_replacement(removal, self.clock).is_none()
                    && !self.has_later_change(record, &pair)
                    && !has_common_descendant(graph, &pair, &self.list_resolutions(record.id))
                {
                    sides.extend(pair);
                }
            }
        }
        Some(sides).filter(|sides| !sides.is_empty())
    }

    /// Finds competing modes of which one has replaced the file by a symbolic link, or that merges have
    /// copied from different versions of another file.
    pub(super) fn find_type_conflict(self, record: &FileRecord) -> Option<Vec<DeltaId>> {
        let writes = record.mode.list_writes(&self.index.graph, self.clock);
        let is_conflict = writes.iter().all(|(id, _)| id.actor < MIN_USER_ACTOR)
            || writes.iter().any(|(_, mode)| *mode == FileMode::Symlink);
        let sides = (self
            .find_competing_writes(&record.mode)
            .filter(|_| is_conflict))
        .or_else(|| self.find_crossed_writes(&record.mode))?;
        (!self.has_later_change(record, &sides)).then_some(sides)
    }

    /// Returns the causally maximal writes of `register` if each is a merge's, and lacks a user's write of
    /// another value. Each merge may then have kept a value that the other's user had just overwritten.
    fn find_crossed_writes<T: PartialEq>(self, register: &Register<T>) -> Option<Vec<DeltaId>> {
        let graph = &self.index.graph;
        let writes = register.list_writes(graph, self.clock);
        let is_crossed = writes.len() > 1
            && writes.iter().all(|(id, value)| {
                id.actor < MIN_USER_ACTOR
                    && (register.list_past_writes(graph, self.clock)).any(|(other, other_value)| {
                        other.actor >= MIN_USER_ACTOR
                            && other_value != value
                            && !graph.is_ancestor(*other, *id)
                    })
            });
        is_crossed.then(|| self.list_write_ids(register))
    }

    fn has_later_change(self, record: &FileRecord, deltas: &[DeltaId]) -> bool {
        self.index
            .list_file_changes(record, self.clock)
            .any(|change| {
                has_common_descendant(&self.index.graph, deltas, &[change])
                    && !self.is_merge_splice(record, change)
            })
    }

    /// Finds the conflicts of `kind` that merges have recorded, because no deltas show them.
    fn find_recorded_conflict(self, file: &FileRecord, kind: ConflictKind) -> Option<Vec<DeltaId>> {
        let (graph, mut deltas) = (&self.index.graph, Vec::new());
        for (id, record) in &file.tree_records {
            if let Some((_, sides)) = decode_tree_conflict(record).filter(|found| found.0 == kind)
                && graph.includes(self.clock, *id)
                && sides.iter().all(|&side| graph.is_ancestor(side, *id))
                && !self.has_later_change(file, &[*id])
            {
                deltas.extend(sides.iter());
            }
        }
        Some(deltas).filter(|deltas| !deltas.is_empty())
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

    pub(super) fn list_file_conflicts(self, state: &FileState) -> impl Iterator<Item = Conflict> {
        let file = state.entry.file;
        let candidates = self.index.files.find_record(file).map(|record| {
            let is_listed = |sides: &Vec<DeltaId>| !self.is_omitted(file, sides);
            let edit_remove = (self
                .find_recorded_conflict(record, ConflictKind::EditRemove)
                .filter(is_listed))
            .or_else(|| self.find_edit_remove(record).filter(is_listed))
            .or_else(|| self.find_replaced_removal(record).filter(is_listed))
            .or_else(|| self.find_type_conflict(record).filter(is_listed))
            .or_else(|| self.find_competing_replacements(record).filter(is_listed));
            let binary = (self
                .find_recorded_conflict(record, ConflictKind::Binary)
                .filter(is_listed))
            .or_else(|| self.find_binary_conflict(record, state).filter(is_listed));
            [
                (
                    ConflictKind::Rename,
                    (self.find_competing_writes(&record.path))
                        .or_else(|| self.find_crossed_writes(&record.path))
                        .filter(is_listed),
                ),
                (ConflictKind::EditRemove, edit_remove),
                (ConflictKind::Binary, binary),
            ]
        });
        (candidates.into_iter().flatten()).filter_map(move |(kind, sides)| {
            let is_recorded = sides.is_some()
                && (self.index.files.find_record(file))
                    .is_some_and(|record| self.find_recorded_conflict(record, kind) == sides);
            Some(match is_recorded {
                true => self.create_recorded_conflict(kind, state, &sides?),
                false => self.create_conflict(kind, &state.entry.path, &sides?),
            })
        })
    }

    /// Lists the conflicts that a file has after `writes`, other than overlaps and collisions.
    pub(super) fn list_remaining_conflicts(
        self,
        tree: &Tree,
        writes: &FileWrites,
    ) -> Vec<Conflict> {
        let mut conflicts = (tree.find_state(writes.file)).map_or(Vec::new(), |state| {
            self.list_conflicts_after(&state, &writes.operations)
        });
        // A listing omits a recorded conflict whose sides a resolution has seen.
        let resolutions = self.list_resolutions(writes.file);
        conflicts.retain(|conflict| {
            !has_common_descendant(&self.index.graph, &conflict.deltas, &resolutions)
        });
        conflicts
    }

    /// As [`Self::list_remaining_conflicts`], for the `operations` of the file of `state`.
    pub(super) fn list_conflicts_after(
        self,
        state: &FileState,
        operations: &[Operation],
    ) -> Vec<Conflict> {
        let mut conflicts = Vec::from_iter(self.list_file_conflicts(state));
        for operation in operations {
            let (kind, sides) = match operation {
                Operation::MarkConflict { record, .. } => decode_tree_conflict(record).unzip(),
                Operation::RenameFile { .. } => (Some(ConflictKind::Rename), None),
                Operation::SetBlob { .. } => (Some(ConflictKind::Binary), None),
                _ => (Some(ConflictKind::EditRemove), None),
            };
            conflicts.retain(|conflict| Some(conflict.kind) != kind);
            let recorded = kind.zip(sides);
            conflicts.extend(
                recorded.map(|(kind, sides)| self.create_recorded_conflict(kind, state, sides)),
            );
        }
        conflicts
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
            // A resolution has not seen the collision if one of the files was removed then.
            let records = files
                .iter()
                .filter_map(|&file| self.index.files.find_record(file));
            let mut resolutions =
                Vec::from_iter(files.iter().flat_map(|&file| self.list_resolutions(file)));
            resolutions.retain(|&id| {
                let clock = self
                    .index
                    .graph
                    .get_delta_clock(id)
                    .expect("the resolution was ingested");
                !records
                    .clone()
                    .any(|record| self.index.is_removed(record, clock))
            });
            let is_omitted = self.is_in_one_side(&sides)
                || has_common_descendant(&self.index.graph, &sides, &resolutions);
            (!is_omitted).then(|| {
                let mut conflict = self.create_conflict(ConflictKind::PathCollision, path, &sides);
                // A merge has brought back a file that precedes the other.
                if conflict.deltas.len() == 1 {
                    conflict.edits = Frontier::from_iter(sides).to_vec();
                }
                conflict
            })
        });
        conflicts.collect()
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
        self.list_conflict_page(version, path, 0, limit, unit)
    }

    /// As [`Self::list_conflicts`], without the first `skip_count` conflicts.
    pub fn list_conflict_page(
        &mut self,
        version: &[DeltaId],
        path: Option<&str>,
        skip_count: usize,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let clock = self.check_out(version)?;
        let file = path.map(|path| self.tree.get_file(path)).transpose()?;
        let candidates =
            self.list_conflict_candidates(clock, file.map(|state| state.entry.file), |_| true);
        self.complete_conflict_page(version, candidates, skip_count, limit, unit)
    }

    /// As [`Self::list_conflict_page`], for the paths that `is_selected`.
    pub fn select_conflicts(
        &mut self,
        version: &[DeltaId],
        is_selected: impl Fn(&str) -> bool,
        skip_count: usize,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let clock = self.check_out(version)?;
        let candidates = self.list_conflict_candidates(clock, None, is_selected);
        self.complete_conflict_page(version, candidates, skip_count, limit, unit)
    }

    /// Returns a page of `conflicts` followed by the overlaps of `states`.
    fn complete_conflict_page(
        &mut self,
        version: &[DeltaId],
        (mut conflicts, mut states): (Vec<Conflict>, Vec<FileState>),
        mut skip_count: usize,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Conflict>> {
        let clock = self.get_clock(version)?;
        skip_count -= conflicts.drain(..skip_count.min(conflicts.len())).len();
        let (mut batch_size, limit) = limit.map_or((usize::MAX, usize::MAX), |limit| (1, limit));
        conflicts.truncate(limit);
        if states.is_empty() || conflicts.len() == limit {
            return Ok(conflicts);
        }
        // Only a scan of the whole file proves that it has no overlap.
        let checked = self.load_file_index::<bool>(CONFLICTED_FILE_INDEX_NAME, clock);
        states.retain(|state| checked.get_entry(state.entry.file) != Some(false));
        let mut stored = self.load_file_index::<FileOverlaps>(OVERLAP_INDEX_NAME, clock);
        for (index, state) in states.iter().enumerate() {
            if conflicts.len() == limit {
                break;
            }
            let needed_count = skip_count.saturating_add(limit - conflicts.len());
            let find_entry = |stored: &FileIndex<FileOverlaps>, state: &FileState| {
                let entry = stored.get_entry(state.entry.file)?;
                (entry.is_complete || entry.overlaps.len() >= needed_count)
                    .then_some(entry.overlaps)
            };
            let mut overlaps = find_entry(&stored, state);
            if overlaps.is_none() {
                // Files share chunks, so they are merged together. Doubling lets a page end early.
                let missing = states[index..]
                    .iter()
                    .filter(|state| find_entry(&stored, state).is_none());
                let batch = Vec::from_iter(missing.take(batch_size).cloned());
                batch_size = batch_size.saturating_mul(2);
                for (state, entry) in batch.iter().zip(self.find_overlaps(
                    &batch,
                    clock,
                    OverlapQuery::First(needed_count),
                )?) {
                    stored.insert_entry(state.entry.file, &entry);
                    overlaps.get_or_insert(entry.overlaps);
                }
            }
            let overlaps = overlaps.unwrap_or_default();
            let (skipped, overlaps) = overlaps.split_at(skip_count.min(overlaps.len()));
            skip_count -= skipped.len();
            if !overlaps.is_empty() {
                let offsets = self.build_result_offset_map(state, clock, unit)?;
                let finder = self.create_finder(clock, None);
                let overlaps = overlaps.iter().take(limit - conflicts.len());
                conflicts.extend(
                    overlaps.map(|overlap| finder.convert_overlap(state, overlap, &offsets)),
                );
            }
        }
        self.save_file_index(&stored, version);
        Ok(conflicts)
    }

    /// Lists the paths that are known to have a conflict and that `is_selected`.
    pub fn list_conflicted_paths(
        &mut self,
        version: &[DeltaId],
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<Arc<str>>> {
        Ok(self.check_paths(version, is_selected)?.conflicted)
    }

    /// Checks the paths that `is_selected` for conflicts. It needs no transcript.
    pub fn check_paths(
        &mut self,
        version: &[DeltaId],
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<ConflictPaths> {
        let clock = self.check_out(version)?;
        let (conflicts, mut states) = self.list_conflict_candidates(clock, None, is_selected);
        let mut paths = ConflictPaths::default();
        (paths.conflicted).extend(conflicts.into_iter().map(|conflict| conflict.path));
        states.retain(|state| !paths.conflicted.contains(&state.entry.path));
        if states.is_empty() {
            return Ok(paths);
        }
        let mut stored = self.load_file_index::<bool>(CONFLICTED_FILE_INDEX_NAME, clock);
        let missing = states
            .iter()
            .filter(|state| stored.get_entry(state.entry.file).is_none());
        let missing = Vec::from_iter(missing.cloned());
        let mut batches = vec![&missing[..]];
        while let Some(batch) = batches.pop() {
            match self.find_overlaps(batch, clock, OverlapQuery::Existence) {
                Err(Error::MissingTranscript(_)) if batch.len() > 1 => {
                    batches.extend(batch.chunks(1))
                }
                Err(Error::MissingTranscript(_)) => {}
                entries => batch.iter().zip(entries?).for_each(|(state, entry)| {
                    stored.insert_entry(state.entry.file, &entry.has_overlap())
                }),
            }
        }
        self.save_file_index(&stored, version);
        for FileState { entry, .. } in states {
            match stored.get_entry(entry.file) {
                Some(true) => paths.conflicted.insert(entry.path),
                Some(false) => continue,
                None => paths.unchecked.insert(entry.path),
            };
        }
        Ok(paths)
    }

    /// Returns the file-tree conflicts of `file` or of all files, and by path those files that may have
    /// overlaps, at the paths that `is_selected`. The tree must be at `clock`.
    fn list_conflict_candidates(
        &self,
        clock: Clock,
        file: Option<FileId>,
        is_selected: impl Fn(&str) -> bool,
    ) -> (Vec<Conflict>, Vec<FileState>) {
        let records = self.index.files.list_records().iter();
        let records = records.filter(|record| record.may_have_conflicts());
        let mut states = match file {
            Some(file) => self.tree.select_states(std::iter::once(file)),
            None => self.tree.select_states(records.map(|record| record.id)),
        };
        states.retain(|state| is_selected(&state.entry.path));
        let mut conflicts =
            (self.create_finder(clock, None)).list_tree_conflicts(&self.tree, &states, file);
        conflicts.retain(|conflict| is_selected(&conflict.path));
        states.retain(|state| self.may_have_overlaps(state));
        (conflicts, states)
    }

    /// Returns a map that converts valid scalar ranges of a file to `unit`. Scalars need no text.
    pub(super) fn build_result_offset_map(
        &mut self,
        state: &FileState,
        clock: Clock,
        unit: Unit,
    ) -> Result<OffsetMap> {
        if unit == Unit::Scalar {
            return Ok(OffsetMap::from_scalar_count(u32::MAX));
        }
        self.map_weave(state, &[clock], |index, weave, offsets| {
            Ok(offsets.get_map(weave, &index.graph, clock, unit)?)
        })
    }

    pub(crate) fn has_file_conflict(
        &self,
        kind: ConflictKind,
        state: &FileState,
        clock: Clock,
    ) -> bool {
        let mut conflicts = self.create_finder(clock, None).list_file_conflicts(state);
        conflicts.any(|conflict| conflict.kind == kind)
    }

    pub(super) fn create_finder(
        &self,
        clock: Clock,
        merge: Option<MergeSides>,
    ) -> ConflictFinder<'_> {
        ConflictFinder {
            index: &self.index,
            clock,
            merge,
        }
    }
}
