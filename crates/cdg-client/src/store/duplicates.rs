//! Compares downloaded deltas with the stored, unacknowledged ones that have their IDs, so that only
//! equal content counts as acknowledged.
//!
//! A different header is an error. Only the host can judge different text, because one side may show
//! a redaction that the other lacks.

use cdg_delta::{DeltaContent, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::Store;
use super::actors::ActorState;
use super::chunks::report_corrupt_chunk;
use super::error::{Result, StoreError};
use super::outline::ChunkOutline;
use super::ranges::{SequenceRange, select_runs};

/// The decoded size of the downloaded chunks that one comparison keeps in memory.
const MAX_BUFFERED_BYTES: usize = 4 << 20;

pub(super) struct DuplicateChecker<'a> {
    store: &'a Store,
    /// Disjoint runs that await their comparison.
    runs: Vec<Run>,
    buffered_bytes: usize,
    checked_lengths: FxHashMap<ActorId, u32>,
    first_differences: FxHashMap<ActorId, u32>,
}

impl<'a> DuplicateChecker<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self {
            store,
            runs: Vec::new(),
            buffered_bytes: 0,
            checked_lengths: FxHashMap::default(),
            first_differences: FxHashMap::default(),
        }
    }

    pub fn add_chunk(
        &mut self,
        outline: &ChunkOutline,
        stored_actors: &FxHashMap<ActorId, ActorState>,
    ) -> Result<()> {
        let find_unchecked = |range: &SequenceRange| {
            let stored = stored_actors[&range.actor];
            let checked_length =
                (self.checked_lengths.entry(range.actor)).or_insert(stored.acknowledged_length);
            let range = range.intersect(*checked_length, stored.length)?;
            *checked_length = range.end;
            Some(range)
        };
        let ranges: Vec<_> = outline.ranges.iter().filter_map(find_unchecked).collect();
        if ranges.is_empty() || !outline.chunk.has_transcript() {
            for range in ranges {
                self.record_difference(range.get_first_id());
            }
            return Ok(());
        }
        let runs = (outline.chunk.decode_runs()).map_err(StoreError::InvalidChunk)?;
        self.runs.extend(select_runs(&runs, &ranges));
        self.buffered_bytes += outline.chunk.get_decoded_bytes();
        if self.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.compare_buffered_runs()?;
        }
        Ok(())
    }

    /// Returns, for each actor, the first sequence number whose content differs or is unknown.
    pub fn finish(mut self) -> Result<FxHashMap<ActorId, u32>> {
        if !self.runs.is_empty() {
            self.compare_buffered_runs()?;
        }
        Ok(self.first_differences)
    }

    fn record_difference(&mut self, id: DeltaId) {
        let sequence = self.first_differences.entry(id.actor).or_insert(u32::MAX);
        *sequence = id.sequence.min(*sequence);
    }

    fn compare_buffered_runs(&mut self) -> Result<()> {
        self.buffered_bytes = 0;
        let mut runs = std::mem::take(&mut self.runs);
        runs.sort_unstable_by_key(|run| run.header.id);
        let ranges = Vec::from_iter(runs.iter().map(|run| SequenceRange::from(&run.header)));
        let entries = self.store.lock_state()?.find_chunks(ranges.iter().copied());
        for entry in entries {
            let downloaded = select_runs(&runs, &entry.ranges);
            if entry.is_pending() {
                (downloaded.iter()).for_each(|run| self.record_difference(run.header.id));
                continue;
            }
            let stored = (entry.read_chunk(&self.store.shared.files, true)?).decode_runs();
            let stored = stored.map_err(|error| report_corrupt_chunk(&entry, error))?;
            let mut stored = select_runs(&select_runs(&stored, &entry.ranges), &ranges);
            stored.sort_unstable_by_key(|run| run.header.id);
            for (left, right) in list_deltas(&downloaded).zip(list_deltas(&stored)) {
                if !left.has_equal_header(&right) {
                    return Err(StoreError::ConflictingRun(left.id));
                }
                if left.content != right.content {
                    self.record_difference(left.id);
                }
            }
        }
        Ok(())
    }
}

struct Delta<'a> {
    id: DeltaId,
    run_header: &'a RunHeader,
    content: DeltaContent<'a>,
}

impl Delta<'_> {
    /// The earlier deltas of both runs must have equal headers.
    fn has_equal_header(&self, other: &Self) -> bool {
        let get_header = |delta: &Self| RunHeader {
            time_ms: 0,
            ..(delta.run_header).slice(delta.id.sequence..delta.id.sequence + 1)
        };
        let starts_run = self.id == self.run_header.id || other.id == other.run_header.id;
        self.content.time_ms == other.content.time_ms
            && (!starts_run || get_header(self) == get_header(other))
    }
}

fn list_deltas(runs: &[Run]) -> impl Iterator<Item = Delta<'_>> {
    runs.iter().flat_map(|run| {
        run.list_deltas().zip(0..).map(|(content, index)| Delta {
            id: run.header.id.advance_by(index),
            run_header: &run.header,
            content,
        })
    })
}
