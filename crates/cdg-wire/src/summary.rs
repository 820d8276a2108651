//! The summary that lets a host or a store accept runs without reading them again.
//!
//! ```text
//! dependencies = count (actor varint(sequence))*
//! ```

use std::borrow::Borrow;

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{Chunk, DecodeError, Run, RunHeader};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::range::{read_actor, write_actor};
use crate::{DeltaRange, DeltaRanges, write_list};

/// Describes runs in causal order, of which each actor's are consecutive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    /// One range for each actor, in order of first appearance. There is at least one.
    pub ranges: DeltaRanges,
    /// The deltas that the receiver must already hold: the latest of each actor.
    pub dependencies: SmallVec<[DeltaId; 2]>,
    pub redactions: Vec<Run>,
    /// The headers of the runs that need blobs.
    pub blob_headers: Vec<RunHeader>,
}

impl RunSummary {
    pub fn from_runs(runs: &[Run]) -> Result<Self, DecodeError> {
        Self::from_headers(runs.iter().map(|run| &run.header))
    }

    /// Decodes only the structure of `chunk`, unless it has redactions and their times.
    pub fn from_chunk(chunk: &Chunk) -> Result<Self, DecodeError> {
        let summary = Self::from_headers(chunk.decode_structure()?)?;
        if summary.redactions.is_empty() || !chunk.has_transcript() {
            return Ok(summary);
        }
        Self::from_headers(chunk.decode_headers()?)
    }

    pub fn from_headers(
        headers: impl IntoIterator<Item = impl Borrow<RunHeader>>,
    ) -> Result<Self, DecodeError> {
        let mut summary = Self::default();
        let mut range_indexes = FxHashMap::<_, usize>::default();
        let mut dependencies = FxHashMap::default();
        let mut index = 0;
        for header in headers {
            let header = header.borrow();
            header.list_dependencies().for_each(|id| {
                // Most runs depend only on the actor of the run before them.
                let range = (summary
                    .ranges
                    .get(index)
                    .filter(|range| range.actor == id.actor))
                .or_else(|| summary.ranges.get(*range_indexes.get(&id.actor)?));
                if range.is_none_or(|range| id.sequence >= range.end) {
                    let latest = dependencies.entry(id.actor).or_insert(id);
                    *latest = id.max(*latest);
                }
            });
            let range = DeltaRange::from(header);
            if summary
                .ranges
                .get(index)
                .is_none_or(|previous| previous.actor != range.actor)
            {
                index = *range_indexes
                    .entry(range.actor)
                    .or_insert(summary.ranges.len());
            }
            match summary.ranges.get_mut(index) {
                None => summary.ranges.push(range),
                Some(previous) if previous.end == range.start => previous.end = range.end,
                Some(_) => return Err(DecodeError::Invalid("an actor's runs are not consecutive")),
            }
            if header.is_redaction() {
                summary.redactions.push(header.clone().into());
            } else if !header.list_blobs().is_empty() {
                summary.blob_headers.push(header.clone());
            }
        }
        if summary.ranges.is_empty() {
            return Err(DecodeError::Invalid("a chunk has no runs"));
        }
        summary.dependencies = dependencies.into_values().collect();
        Ok(summary)
    }

    pub fn write_dependencies(&self, output: &mut Vec<u8>) {
        write_list(output, &self.dependencies, |output, id| {
            write_actor(output, id.actor);
            write_varint(output, id.sequence.into());
        });
    }

    /// Returns the summary of the deltas `ranges`, which have no redactions and need no blobs.
    pub fn read_dependencies(
        reader: &mut Reader<'_>,
        ranges: DeltaRanges,
    ) -> Result<Self, DecodeError> {
        let read_id =
            |reader: &mut Reader<'_>| Ok(DeltaId::new(read_actor(reader)?, reader.read_u32()?));
        let dependencies = reader.read_list("dependency count", usize::MAX, read_id)?;
        if ranges.is_empty() {
            return Err(DecodeError::Invalid("a chunk has no runs"));
        }
        Ok(Self {
            ranges,
            dependencies,
            ..Self::default()
        })
    }

    /// Returns the ID of the first delta of the first run.
    pub fn get_first_id(&self) -> DeltaId {
        self.ranges[0].get_first_id()
    }
}
