//! An upload, with the summary that lets the host accept it without reading its runs.

use std::sync::Arc;

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;
use cdg_delta::{BlobId, Chunk, DecodeError, Operation, Run, RunHeader};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{BlobKind, write_list};
use crate::cursor::{read_actor, write_actor};
use crate::{Cursor, DeltaRange};

// Within these limits, the stream encoding is smaller than a chunk.
const MAX_LIVE_RUN_COUNT: usize = 16;
const MAX_LIVE_PARENT_COUNT: usize = 64;
const MAX_LIVE_BODY_BYTES: usize = 512;

/// One range for each actor, in order of first appearance.
pub(crate) type DeltaRanges = SmallVec<[DeltaRange; 1]>;

pub(crate) fn write_ranges(output: &mut Vec<u8>, ranges: &[DeltaRange]) {
    write_list(output, ranges, |output, range| {
        write_actor(output, range.actor);
        write_varint(output, range.start.into());
        write_varint(output, range.end.into());
    });
}

pub(crate) fn read_ranges(reader: &mut Reader<'_>) -> Result<DeltaRanges, DecodeError> {
    reader.read_list("actor count", MAX_CHUNK_RUN_COUNT, |reader| {
        Ok(DeltaRange {
            actor: read_actor(reader)?,
            start: reader.read_u32()?,
            end: reader.read_u32()?,
        })
    })
}

/// Structurally valid runs in causal order. Each actor's runs are consecutive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upload {
    pub(crate) chunk: Chunk,
    /// The decoded runs, if they are few enough to travel in the stream encoding.
    pub(crate) live_runs: Option<Arc<Vec<Run>>>,
    pub(crate) ranges: DeltaRanges,
    /// The deltas that the host must already hold: the latest of each actor.
    pub(crate) dependencies: SmallVec<[DeltaId; 2]>,
    pub(crate) redactions: Vec<Run>,
    /// The blobs that the runs name, without repeats.
    pub(crate) blobs: Vec<(BlobKind, BlobId)>,
    /// The cursor of a log that holds only these runs.
    pub(crate) suffix: Cursor,
    /// The time of the first run.
    pub(crate) time_ms: u64,
}

impl Upload {
    /// `runs` must be valid and fit in one chunk.
    pub fn from_runs(runs: Vec<Run>) -> Result<Self, DecodeError> {
        Self::from_decoded_chunk(Chunk::encode(&runs), runs)
    }

    /// Validates every run of `chunk`.
    pub fn from_chunk(chunk: Chunk) -> Result<Self, DecodeError> {
        let runs = chunk.decode_runs()?;
        Self::from_decoded_chunk(chunk, runs)
    }

    pub(crate) fn from_decoded_chunk(chunk: Chunk, runs: Vec<Run>) -> Result<Self, DecodeError> {
        let first_run = runs
            .first()
            .ok_or(DecodeError::Invalid("upload has no runs"))?;
        let headers = runs.iter().map(|run| &run.header);
        let mut upload = Self {
            chunk,
            live_runs: None,
            ranges: SmallVec::new(),
            dependencies: SmallVec::new(),
            redactions: Vec::new(),
            blobs: Vec::new(),
            suffix: Cursor::from_headers(headers.clone()),
            time_ms: first_run.header.time_ms,
        };
        upload.summarize_headers(headers)?;
        upload.live_runs = is_live_size(&runs).then(|| Arc::new(runs));
        Ok(upload)
    }

    fn summarize_headers<'a>(
        &mut self,
        headers: impl Iterator<Item = &'a RunHeader>,
    ) -> Result<(), DecodeError> {
        let mut range_indexes = FxHashMap::<_, usize>::default();
        let mut dependencies = FxHashMap::default();
        for header in headers {
            for id in header.list_dependencies() {
                let index = range_indexes.get(&id.actor);
                if index.is_none_or(|&index| id.sequence >= self.ranges[index].end) {
                    let latest = dependencies.entry(id.actor).or_insert(id);
                    *latest = id.max(*latest);
                }
            }
            let range = DeltaRange::from(header);
            let index = *range_indexes
                .entry(range.actor)
                .or_insert(self.ranges.len());
            match self.ranges.get_mut(index) {
                None => self.ranges.push(range),
                Some(previous) if previous.end == range.start => previous.end = range.end,
                Some(_) => return Err(DecodeError::Invalid("an actor's runs are not consecutive")),
            }
            if header.is_redaction() {
                self.redactions.push(header.clone().into());
            }
            for &blob in header.list_blobs() {
                self.blobs.push((BlobKind::from_header(header), blob));
            }
        }
        self.blobs.sort_unstable();
        self.blobs.dedup();
        self.dependencies = dependencies.into_values().collect();
        Ok(())
    }

    pub fn get_byte_count(&self) -> usize {
        self.chunk.as_bytes().len()
    }

    pub fn get_delta_count(&self) -> u64 {
        self.ranges.iter().map(DeltaRange::get_delta_count).sum()
    }
}

fn is_live_size(runs: &[Run]) -> bool {
    let has_small_header = |run: &Run| {
        run.header.parents.len() <= MAX_LIVE_PARENT_COUNT
            && !matches!(
                run.header.operation,
                Operation::Import { .. } | Operation::Redact { .. }
            )
    };
    runs.len() <= MAX_LIVE_RUN_COUNT
        && runs.iter().all(has_small_header)
        && runs
            .iter()
            .map(|run| run.body.get_byte_count())
            .sum::<usize>()
            <= MAX_LIVE_BODY_BYTES
}
