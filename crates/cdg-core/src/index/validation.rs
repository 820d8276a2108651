//! Checks that a table of runs can be ingested as a whole.

use std::hint::select_unpredictable;

use cdg_delta::{RunSeries, SeriesKind, SeriesTable};
use cdg_graph::{ActorId, DeltaId, Graph};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::{FileTable, Index};
use crate::{Error, Result};

/// The number of deltas that each actor has after the series validated so far.
#[derive(Default)]
struct PendingLengths {
    indexes: FxHashMap<ActorId, usize>,
    /// The first ID that each actor lacks.
    ends: SmallVec<[DeltaId; 4]>,
    /// The indexes of the last two distinct actors. Most parents are theirs, and need no lookup.
    recent_indexes: [usize; 2],
}

impl PendingLengths {
    #[inline]
    fn is_missing(&self, graph: &Graph, id: DeltaId) -> bool {
        let previous = self
            .ends
            .get(self.recent_indexes[1])
            .filter(|end| end.actor == id.actor);
        match previous.or_else(|| Some(&self.ends[*self.indexes.get(&id.actor)?])) {
            Some(end) => id.sequence >= end.sequence,
            None => !graph.contains(id),
        }
    }

    /// Returns the index of `actor` in `ends`.
    fn add_actor(&mut self, graph: &Graph, actor: ActorId) -> usize {
        *self.indexes.entry(actor).or_insert_with(|| {
            self.ends
                .push(DeltaId::new(actor, graph.get_actor_length(actor)));
            self.ends.len() - 1
        })
    }

    #[inline]
    fn mark_recent(&mut self, index: usize) {
        let [current, previous] = self.recent_indexes;
        self.recent_indexes = [
            index,
            select_unpredictable(index == current, previous, current),
        ];
    }
}

impl Index {
    /// Returns whether any delta of `table` is known, or repeats an earlier one.
    pub(super) fn validate_series(&self, table: &SeriesTable) -> Result<bool> {
        let mut pending = PendingLengths::default();
        // The index in `pending` for each template whose dependencies are present.
        let mut actor_indexes: SmallVec<[Option<usize>; 4]> =
            smallvec![None; table.get_template_count()];
        let (mut has_known_deltas, mut previous_parents) = (false, &[][..]);
        for series in table.iter() {
            let (id, known_index) = (series.id, &mut actor_indexes[series.template_index]);
            let index = known_index.unwrap_or_else(|| pending.add_actor(&self.graph, id.actor));
            pending.mark_recent(index);
            let length = pending.ends[index].sequence;
            let is_missing = |other: &DeltaId| match other.actor == id.actor {
                true => other.sequence >= length,
                false => pending.is_missing(&self.graph, *other),
            };
            let missing_dependency = if known_index.is_some() && id.sequence <= length {
                let is_checked = series.parents.len() > 2
                    && std::mem::replace(&mut previous_parents, series.parents) == series.parents;
                let parents = if is_checked { &[] } else { series.parents };
                let cause = match series.kind {
                    SeriesKind::Message(_) => Some(series.cause).filter(|&cause| cause != id),
                    SeriesKind::MessageChunks => Some(series.cause),
                    SeriesKind::Other => None,
                };
                let parent = parents.iter().copied().find(is_missing);
                parent.or(cause.filter(is_missing))
            } else {
                *known_index = Some(index);
                series.get_header().list_dependencies().find(is_missing)
            };
            if let Some(dependency) = missing_dependency {
                return Err(Error::MissingDependency {
                    run: id,
                    dependency,
                });
            }
            if id.sequence < length {
                has_known_deltas = true;
                if self.has_different_delta(series) {
                    return Err(Error::ConflictingRun(id));
                }
            }
            pending.ends[index].sequence = length.max(id.sequence + series.get_delta_count());
        }
        Ok(has_known_deltas)
    }

    /// Returns whether the first delta of `series` is known to change another file.
    fn has_different_delta(&self, series: RunSeries<'_>) -> bool {
        let file = self.runs.find_record(series.id).and_then(|run| run.file);
        self.graph.contains(series.id)
            && file.map(|file| self.files[file].id) != FileTable::get_changed_file(series.template)
    }
}
