//! The summary that lets a host or a store accept runs without reading them again.

use std::borrow::Borrow;

use cdg_delta::{Chunk, DecodeError, Run, RunHeader};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{DeltaRange, DeltaRanges};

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

    fn from_headers(
        headers: impl IntoIterator<Item = impl Borrow<RunHeader>>,
    ) -> Result<Self, DecodeError> {
        let mut summary = Self::default();
        let mut range_indexes = FxHashMap::<_, usize>::default();
        let mut dependencies = FxHashMap::default();
        for header in headers {
            let header = header.borrow();
            for id in header.list_dependencies() {
                let index = range_indexes.get(&id.actor);
                if index.is_none_or(|&index| id.sequence >= summary.ranges[index].end) {
                    let latest = dependencies.entry(id.actor).or_insert(id);
                    *latest = id.max(*latest);
                }
            }
            let range = DeltaRange::from(header);
            let index = *range_indexes
                .entry(range.actor)
                .or_insert(summary.ranges.len());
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

    /// Returns the ID of the first delta of the first run.
    pub fn get_first_id(&self) -> DeltaId {
        self.ranges[0].get_first_id()
    }
}
