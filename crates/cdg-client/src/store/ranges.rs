//! Ranges of deltas, and the parts of runs that they select.

use cdg_delta::{Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::DeltaRange;
use serde::{Deserialize, Serialize};

/// The stored form of the deltas of `actor` with the sequence numbers `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SequenceRange {
    pub actor: ActorId,
    pub start: u32,
    pub end: u32,
}

impl SequenceRange {
    pub fn get_first_id(self) -> DeltaId {
        DeltaId::new(self.actor, self.start)
    }

    pub fn get_end_id(self) -> DeltaId {
        DeltaId::new(self.actor, self.end)
    }

    pub fn get_delta_count(self) -> u64 {
        (self.end - self.start).into()
    }

    /// Adds `next` if it starts at the end of the range, and returns whether it does.
    pub fn try_extend(&mut self, next: Self) -> bool {
        let is_adjacent = self.get_end_id() == next.get_first_id();
        if is_adjacent {
            self.end = next.end;
        }
        is_adjacent
    }

    /// Returns the part within the sequence numbers `start..end`, unless it is empty.
    pub fn intersect(self, start: u32, end: u32) -> Option<Self> {
        let (start, end) = (self.start.max(start), self.end.min(end));
        (start < end).then_some(Self { start, end, ..self })
    }
}

impl From<DeltaId> for SequenceRange {
    fn from(DeltaId { actor, sequence }: DeltaId) -> Self {
        Self {
            actor,
            start: sequence,
            end: sequence.saturating_add(1),
        }
    }
}

impl From<&RunHeader> for SequenceRange {
    fn from(header: &RunHeader) -> Self {
        Self {
            end: header.get_end_sequence(),
            ..header.id.into()
        }
    }
}

impl From<DeltaRange> for SequenceRange {
    fn from(DeltaRange { actor, start, end }: DeltaRange) -> Self {
        Self { actor, start, end }
    }
}

impl From<SequenceRange> for DeltaRange {
    fn from(SequenceRange { actor, start, end }: SequenceRange) -> Self {
        Self { actor, start, end }
    }
}

pub(super) fn count_deltas(ranges: impl IntoIterator<Item = SequenceRange>) -> u64 {
    ranges.into_iter().map(SequenceRange::get_delta_count).sum()
}

/// Returns, in the order of `runs`, their parts within the sorted, disjoint `ranges`.
pub(super) fn select_runs(runs: &[Run], ranges: &[SequenceRange]) -> Vec<Run> {
    let mut selected = Vec::new();
    for run @ Run { header, .. } in runs {
        let first_index = ranges.partition_point(|range| range.get_end_id() <= header.id);
        let overlaps = (ranges[first_index..].iter())
            .take_while(|range| range.actor == header.id.actor)
            .map_while(|range| range.intersect(header.id.sequence, header.get_end_sequence()));
        selected.extend(overlaps.map(|range| run.slice(range.start..range.end)));
    }
    selected
}
