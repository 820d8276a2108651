//! Tells the writes of a merge from those of users, by the records that follow them.
//!
//! | Record | Sides | Meaning |
//! | --- | --- | --- |
//! | Check | The target and the source | The merge wrote what precedes the record, but neither side |
//! | Tree conflict | Deltas and an empty version | Those deltas conflict |
//! | Replacement | One removal, twice | The record's file continues the file of that removal |

use cdg_delta::{Certainty, ConflictRecord, FileId, Operation};
use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};

use crate::index::{FileRecord, Index};
use crate::{ConflictKind, Document, Result, Source};

/// The lower actors, whose first byte is 0, belong to merges. Their register writes thus lose against every
/// concurrent write by a user.
pub(crate) const MIN_USER_ACTOR: ActorId = ActorId(1 << 56);

/// Returns the kind and the sides of the conflict of the file tree that `record` states.
pub(crate) fn decode_tree_conflict(record: &ConflictRecord) -> Option<(ConflictKind, &Frontier)> {
    match &record.sides {
        [sides, other] if other.is_empty() => Some((ConflictKind::EditRemove, sides)),
        [other, sides] if other.is_empty() => Some((ConflictKind::Binary, sides)),
        _ => None,
    }
}

pub(crate) fn encode_replacement(removal: DeltaId) -> ConflictRecord {
    ConflictRecord {
        sides: [removal.into(), removal.into()],
        regions: Box::default(),
    }
}

/// Returns the removal that `record` names, if it is a replacement.
fn decode_replacement(record: &ConflictRecord) -> Option<DeltaId> {
    match (&record.sides[0][..], &record.sides[1][..]) {
        (&[removal], &[other]) if removal == other => Some(removal),
        _ => None,
    }
}

impl FileRecord {
    /// Lists the records in `clock` of the three-way checks that wrote `delta`: it precedes them, but neither side.
    pub(super) fn list_writing_merges(
        &self,
        graph: &Graph,
        clock: Clock,
        delta: DeltaId,
    ) -> impl Iterator<Item = DeltaId> {
        let record = self.merge_writes.find_record(delta);
        record.filter(|&id| graph.includes(clock, id)).into_iter()
    }

    /// Returns whether a three-way check of this file in `clock` wrote `delta`.
    pub(super) fn is_merge_write(&self, graph: &Graph, clock: Clock, delta: DeltaId) -> bool {
        self.list_writing_merges(graph, clock, delta)
            .next()
            .is_some()
    }
}

impl<S: Source> Document<S> {
    /// Returns the version after the writes of the merge whose marker is `marker`.
    pub fn find_merge_result(&mut self, marker: DeltaId) -> Result<Frontier> {
        let header = self.get_run_structure(marker)?;
        // The writes follow the marker directly, and share its cause. If a user's later edits may have that
        // cause and that actor too, the last write is a record.
        let is_exclusive = header.certainty == Certainty::Inferred
            || (marker.sequence == 0 && marker.actor < MIN_USER_ACTOR);
        let (mut result, mut last) = (marker, marker);
        while last.sequence + 1 < self.index.graph.get_actor_length(marker.actor) {
            let next = self.get_run_structure(last.advance_by(1))?;
            if next.parents[..] != [last]
                || (next.cause, next.certainty) != (header.cause, header.certainty)
                || next.operation.get_file().is_none()
            {
                break;
            }
            last = next.get_last_id();
            if is_exclusive || matches!(next.operation, Operation::MarkConflict { .. }) {
                result = last;
            }
        }
        Ok(result.into())
    }
}

impl Index {
    /// Returns whether git, or a merge in `clock`, wrote the edit `delta` of `file`.
    pub(super) fn is_rewrite(&self, file: FileId, clock: Clock, delta: DeltaId) -> bool {
        self.is_git_write(delta)
            || (self.files.find_record(file))
                .is_some_and(|file| file.is_merge_write(&self.graph, clock, delta))
    }

    /// Returns whether neither git nor a merge wrote the removal `id`.
    pub(super) fn is_user_removal(&self, id: DeltaId) -> bool {
        id.actor >= MIN_USER_ACTOR && !self.is_git_write(id)
    }

    /// Returns the file by which a merge in `clock` has replaced that of `removal`. The record follows directly.
    pub(super) fn find_replacement(&self, removal: DeltaId, clock: Clock) -> Option<FileId> {
        let next = Some(removal.advance_by(1)).filter(|&id| self.graph.includes(clock, id))?;
        let file = &self.files[self.runs.find_record(next)?.file?];
        let mut records = file.tree_records.iter();
        (records.any(|(id, record)| *id == next && decode_replacement(record) == Some(removal)))
            .then_some(file.id)
    }

    /// Returns whether `clock` has created `file`, unless that is imported, and has not removed it.
    pub(super) fn is_file_shown(&self, file: FileId, clock: Clock) -> bool {
        !matches!(file, FileId::Created(id) if !self.graph.includes(clock, id))
            && (self.files.find_record(file)).is_none_or(|record| !self.is_removed(record, clock))
    }

    /// Returns whether `side` has changed `file` to keep it, whatever its content: by a user's resolution, or
    /// beside the file by which a merge in `other_side` has replaced it, as the two hold different edits.
    pub(super) fn is_kept_deliberately(
        &self,
        file: FileId,
        [side, other_side]: [Clock; 2],
    ) -> bool {
        let is_shown = |kept| self.is_file_shown(kept, side);
        self.files.find_record(file).is_some_and(|record| {
            let mut removals = record.removals.list_past_writes(&self.graph, other_side);
            let is_replaced = removals.any(|&(id, ())| {
                !self.graph.includes(side, id)
                    && self.find_replacement(id, other_side).is_some_and(is_shown)
            });
            let is_resolved = |change: DeltaId| {
                let mut resolutions = record.resolutions.list_past_writes(&self.graph, side);
                change.actor < MIN_USER_ACTOR
                    && resolutions.any(|&(id, ())| self.graph.is_ancestor(change, id))
            };
            (self.list_file_changes(record, side))
                .any(|id| !self.graph.includes(other_side, id) && (is_replaced || is_resolved(id)))
        })
    }

    /// Lists `file` and the others that merges in `clock` have replaced by it or it by, in any number of steps.
    pub(super) fn list_related_files(&self, file: FileId, clock: Clock) -> Vec<FileId> {
        let (mut files, mut visited_count) = (vec![file], 0);
        while let Some(&file) = files.get(visited_count) {
            visited_count += 1;
            let record = self.files.find_record(file).into_iter();
            let removals =
                record.flat_map(|record| record.removals.list_past_writes(&self.graph, clock));
            let later_files =
                removals.filter_map(|&(removal, ())| self.find_replacement(removal, clock));
            let earlier_files = self
                .list_replacements(file, clock)
                .into_iter()
                .map(|(_, record)| record.id);
            for other in later_files.chain(earlier_files) {
                files.extend((!files.contains(&other)).then_some(other));
            }
        }
        files
    }

    /// Returns whether a user has removed one of the [`Self::list_related_files`] in `clock`, but not in `other_clock`.
    pub(super) fn has_related_removal(
        &self,
        file: FileId,
        [clock, other_clock]: [Clock; 2],
    ) -> bool {
        let files = self.list_related_files(file, clock).into_iter();
        let records = files.filter_map(|file| self.files.find_record(file));
        let mut removals =
            records.flat_map(|record| record.removals.list_past_writes(&self.graph, clock));
        removals.any(|&(id, ())| !self.graph.includes(other_clock, id) && self.is_user_removal(id))
    }

    /// Lists the removals in `clock` by which merges have replaced another file by `file`, directly or in
    /// several steps, each with the removed file.
    pub(super) fn list_replacements(
        &self,
        file: FileId,
        clock: Clock,
    ) -> Vec<(DeltaId, &FileRecord)> {
        let (mut replacements, mut pending) =
            (Vec::new(), Vec::from_iter(self.files.find_record(file)));
        while let Some(kept) = pending.pop() {
            for (id, record) in &kept.tree_records {
                if let Some(removal) = decode_replacement(record)
                    && self.graph.includes(clock, *id)
                    && self.graph.is_ancestor(removal, *id)
                    && replacements.iter().all(|&(other, _)| other != removal)
                    && let Some(removed) = self.runs.find_record(removal).and_then(|run| run.file)
                {
                    replacements.push((removal, &self.files[removed]));
                    pending.push(&self.files[removed]);
                }
            }
        }
        replacements
    }
}
