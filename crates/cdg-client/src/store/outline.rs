//! What the store needs to know about a chunk's structure.

use std::collections::hash_map::Entry;

use cdg_delta::{Chunk, DecodeError, Operation};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::chunks::ChunkRanges;
use super::ranges::SequenceRange;
use super::redactions::RedactionTargets;

pub(super) struct ChunkOutline {
    pub chunk: Chunk,
    pub ranges: ChunkRanges,
    /// The last delta of each actor that must be stored before the chunk, and a run that needs it.
    pub dependencies: FxHashMap<ActorId, (DeltaId, DeltaId)>,
    pub redactions: Vec<(ActorId, RedactionTargets)>,
}

impl ChunkOutline {
    pub fn new(chunk: Chunk) -> Result<Self, DecodeError> {
        let table = chunk.decode_series()?;
        let mut ranges = FxHashMap::<ActorId, SequenceRange>::default();
        let (mut dependencies, mut redactions) = (FxHashMap::default(), Vec::new());
        for series in table.iter() {
            let id = series.id;
            let mut require = |dependency: DeltaId| {
                let last = (dependencies.entry(dependency.actor)).or_insert((dependency, id));
                *last = (dependency, id).max(*last);
            };
            let is_external = |dependency: &DeltaId| match dependency.actor == id.actor {
                true => dependency.sequence >= id.sequence,
                false => (ranges.get(&dependency.actor))
                    .is_none_or(|range| dependency.sequence >= range.end),
            };
            if id == series.template.id {
                let dependencies = series.template.list_dependencies();
                dependencies.filter(is_external).for_each(&mut require);
            } else {
                let parents = series.parents.iter().copied();
                parents.filter(is_external).for_each(&mut require);
            }
            let range = match ranges.entry(id.actor) {
                Entry::Occupied(entry) if entry.get().end == id.sequence => entry.into_mut(),
                Entry::Occupied(_) => {
                    return Err(DecodeError::Invalid("an actor's runs are not consecutive"));
                }
                Entry::Vacant(entry) => {
                    if let Some(sequence) = id.sequence.checked_sub(1) {
                        require(DeltaId::new(id.actor, sequence));
                    }
                    entry.insert(id.into())
                }
            };
            range.end = id.sequence + series.get_delta_count();
            if let Operation::Redact {
                ranges,
                blobs,
                blob_ranges,
            } = &series.template.operation
            {
                let targets = RedactionTargets {
                    ranges: ranges.to_vec(),
                    blobs: blobs.to_vec(),
                    blob_ranges: blob_ranges.to_vec(),
                };
                redactions.push((id.actor, targets));
            }
        }
        let mut ranges: ChunkRanges = ranges.into_values().collect();
        ranges.sort_unstable();
        Ok(Self {
            chunk,
            ranges,
            dependencies,
            redactions,
        })
    }
}
