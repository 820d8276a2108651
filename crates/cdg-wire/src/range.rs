//! Ranges of one actor's deltas: the unit of logs, cursors and duplicate checks.

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;
use cdg_delta::{DecodeError, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use smallvec::SmallVec;

use crate::write_list;

/// The deltas of `actor` with sequence numbers in `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeltaRange {
    pub actor: ActorId,
    pub start: u32,
    pub end: u32,
}

/// One range for each actor.
pub type DeltaRanges = SmallVec<[DeltaRange; 1]>;

impl DeltaRange {
    pub fn contains(&self, id: DeltaId) -> bool {
        self.actor == id.actor && (self.start..self.end).contains(&id.sequence)
    }

    pub fn get_first_id(&self) -> DeltaId {
        DeltaId::new(self.actor, self.start)
    }

    pub fn get_delta_count(&self) -> u64 {
        (self.end - self.start).into()
    }

    /// Returns the deltas that are in both ranges, if there are any.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.min(other.end));
        (self.actor == other.actor && start < end).then_some(Self {
            actor: self.actor,
            start,
            end,
        })
    }
}

impl From<&RunHeader> for DeltaRange {
    fn from(header: &RunHeader) -> Self {
        Self {
            actor: header.id.actor,
            start: header.id.sequence,
            end: header.get_end_sequence(),
        }
    }
}

pub fn count_deltas(ranges: &[DeltaRange]) -> u64 {
    ranges.iter().map(DeltaRange::get_delta_count).sum()
}

pub fn write_ranges(output: &mut Vec<u8>, ranges: &[DeltaRange]) {
    write_list(output, ranges, |output, range| {
        write_actor(output, range.actor);
        write_varint(output, range.start.into());
        write_varint(output, range.end.into());
    });
}

pub fn read_ranges(reader: &mut Reader<'_>) -> Result<DeltaRanges, DecodeError> {
    reader.read_list("actor count", MAX_CHUNK_RUN_COUNT, |reader| {
        let (actor, start, end) = (read_actor(reader)?, reader.read_u32()?, reader.read_u32()?);
        if start >= end {
            return Err(DecodeError::Invalid("a range has no deltas"));
        }
        Ok(DeltaRange { actor, start, end })
    })
}

pub fn write_actor(output: &mut Vec<u8>, actor: ActorId) {
    output.extend_from_slice(&actor.0.to_le_bytes());
}

pub fn read_actor(reader: &mut Reader<'_>) -> Result<ActorId, DecodeError> {
    Ok(ActorId(u64::from_le_bytes(reader.read_array()?)))
}
