//! Decoded chunks, found by delta ID.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::{Chunk, DecodeError, FileBodies, Run, RunBody, SeriesTable};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use super::lru::LruMap;
use super::splice_rows::SpliceRowCache;
use crate::{Error, Result, Source};

/// The size of a cached chunk's allocations and map entries, without its runs.
const CHUNK_OVERHEAD_BYTES: usize = 768;

/// What a read needs of a chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChunkPart {
    /// Headers, splices and comments. Times, external IDs and message text may be absent.
    Files,
    /// Headers with their times and external IDs. Bodies may be absent.
    Headers,
    /// Everything.
    Transcript,
}

enum Content {
    Files(SeriesTable, FileBodies),
    Runs(Vec<Run>),
}

/// Consecutive deltas of one actor in a chunk.
pub(super) struct DeltaRange {
    pub start: DeltaId,
    pub end_sequence: u32,
    /// The first sequence number of each run, and its index in the chunk.
    runs: Vec<(u32, u32)>,
}

pub(super) struct DecodedChunk {
    key: u64,
    part: ChunkPart,
    content: Content,
    /// Sorted and disjoint.
    pub ranges: Vec<DeltaRange>,
}

impl Content {
    fn decode(chunk: &Chunk, part: ChunkPart) -> Result<Self, DecodeError> {
        Ok(match part {
            ChunkPart::Files => Self::Files(chunk.decode_series()?, chunk.decode_file_bodies()?),
            ChunkPart::Headers => {
                Self::Runs(chunk.decode_headers()?.into_iter().map(Run::from).collect())
            }
            ChunkPart::Transcript => Self::Runs(chunk.decode_runs()?),
        })
    }

    /// Returns the first ID and the delta count of the run at `run_index`.
    #[inline]
    fn get_deltas(&self, run_index: usize) -> Option<(DeltaId, u32)> {
        match self {
            Self::Files(table, _) => table
                .get(run_index)
                .map(|run| (run.id, run.get_delta_count())),
            Self::Runs(runs) => runs
                .get(run_index)
                .map(|run| (run.header.id, run.header.get_delta_count())),
        }
    }

    fn list_ranges(&self) -> Vec<DeltaRange> {
        let (mut ranges, mut last_ranges) = (Vec::<DeltaRange>::new(), FxHashMap::default());
        let mut current = usize::MAX;
        for (run_index, (id, count)) in (0..).map_while(|index| self.get_deltas(index)).enumerate()
        {
            if ranges
                .get(current)
                .is_none_or(|range| range.start.actor != id.actor)
            {
                current = last_ranges.get(&id.actor).copied().unwrap_or(usize::MAX);
            }
            if ranges
                .get(current)
                .is_none_or(|range| range.end_sequence != id.sequence)
            {
                current = ranges.len();
                last_ranges.insert(id.actor, current);
                ranges.push(DeltaRange {
                    start: id,
                    end_sequence: 0,
                    runs: Vec::new(),
                });
            }
            ranges[current].end_sequence = id.sequence + count;
            ranges[current].runs.push((id.sequence, run_index as u32));
        }
        ranges.sort_unstable_by_key(|range| range.start);
        // A chunk may repeat deltas.
        ranges.dedup_by(|next, previous| {
            if next.start.actor == previous.start.actor {
                next.start.sequence = next.start.sequence.max(previous.end_sequence);
            }
            next.start.sequence >= next.end_sequence
        });
        ranges
    }

    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Files(table, bodies) => table.get_memory_bytes() + bodies.get_byte_count(),
            Self::Runs(runs) => {
                let get_bytes = |run: &Run| {
                    size_of_val(run) + size_of_val(&*run.header.parents) + run.body.get_byte_count()
                };
                runs.iter().map(get_bytes).sum()
            }
        }
    }
}

impl DecodedChunk {
    fn has_part(&self, part: ChunkPart) -> bool {
        self.part == part || self.part == ChunkPart::Transcript
    }

    fn find_run(&self, id: DeltaId) -> Option<usize> {
        let range = self.ranges[..self.ranges.partition_point(|range| range.start <= id)].last()?;
        (range.start.actor == id.actor && id.sequence < range.end_sequence).then(|| {
            range.runs[range
                .runs
                .partition_point(|&(start, _)| start <= id.sequence)
                - 1]
            .1 as usize
        })
    }

    /// Returns the first ID, the delta count and the body of a run that [`ChunkCache::find_run`] found.
    #[inline]
    pub fn get_body(&self, run_index: usize) -> (DeltaId, u32, RunBody) {
        let (id, count) = self
            .content
            .get_deltas(run_index)
            .expect("the run was found");
        let body = match &self.content {
            Content::Files(_, bodies) => bodies.get_body(run_index).unwrap_or_default(),
            Content::Runs(runs) => runs[run_index].body.clone(),
        };
        (id, count, body)
    }

    /// Returns the run that [`ChunkCache::find_run`] found for `delta`.
    pub fn get_run(&self, run_index: usize, delta: DeltaId) -> Run {
        match &self.content {
            Content::Files(table, _) => Run {
                header: table
                    .get(run_index)
                    .expect("the run was found")
                    .find_header(delta),
                body: self.get_body(run_index).2,
            },
            Content::Runs(runs) => runs[run_index].clone(),
        }
    }

    /// Lists the runs of a chunk that was decoded with its transcript.
    pub fn list_complete_runs(&self) -> &[Run] {
        match &self.content {
            Content::Files(..) => &[],
            Content::Runs(runs) => runs,
        }
    }
}

pub(super) struct ChunkCache {
    chunks: LruMap<u64, Arc<DecodedChunk>>,
    /// The key of a cached chunk that has a range from each ID on.
    keys: BTreeMap<DeltaId, u64>,
    next_key: u64,
    /// The chunk and the index of the run that was found last. Most reads are sequential.
    cursor: Option<(Arc<DecodedChunk>, usize)>,
    splice_rows: SpliceRowCache,
    max_bytes: usize,
}

impl ChunkCache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            chunks: LruMap::default(),
            keys: BTreeMap::new(),
            next_key: 0,
            cursor: None,
            splice_rows: SpliceRowCache::default(),
            max_bytes,
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    pub fn insert_runs(&mut self, runs: Vec<Run>) {
        self.insert_content(Content::Runs(runs), ChunkPart::Transcript);
    }

    /// Notes the headers `table` of the ingested `chunk` for its first replay.
    pub fn insert_splice_rows(&mut self, chunk: &Chunk, table: &SeriesTable) {
        (self.splice_rows).insert_rows(chunk, table, self.max_bytes / 2);
    }

    fn insert_content(&mut self, content: Content, part: ChunkPart) -> Arc<DecodedChunk> {
        let (key, ranges) = (self.next_key, content.list_ranges());
        self.next_key += 1;
        let mut byte_count = CHUNK_OVERHEAD_BYTES + content.get_memory_bytes();
        for range in &ranges {
            let ids = range.start..DeltaId::new(range.start.actor, range.end_sequence);
            self.keys.extract_if(ids, |_, _| true).for_each(drop);
            self.keys.insert(range.start, key);
            byte_count += 2 * size_of_val(range) + size_of_val(&range.runs[..]);
        }
        let chunk = Arc::new(DecodedChunk {
            key,
            part,
            content,
            ranges,
        });
        self.chunks.insert(key, chunk.clone(), byte_count);
        self.evict_to(self.max_bytes);
        chunk
    }

    /// Keeps the most recently used chunk, and as many others as fit in `max_bytes` with it.
    pub fn evict_to(&mut self, max_bytes: usize) {
        for evicted in self.chunks.evict_to(max_bytes) {
            for range in &evicted.ranges {
                if self.keys.get(&range.start) == Some(&evicted.key) {
                    self.keys.remove(&range.start);
                }
            }
        }
    }

    /// Returns a chunk with `part` that holds the delta `id`, and the index of that delta's run.
    #[inline]
    pub fn find_run(
        &mut self,
        source: &mut impl Source,
        id: DeltaId,
        part: ChunkPart,
    ) -> Result<(&Arc<DecodedChunk>, usize)> {
        let cursor = match self.find_cached_run(id, part) {
            Some(cursor) => cursor,
            None => {
                self.decode_chunk(&source.read_chunk(id, part != ChunkPart::Files)?, id, part)?
            }
        };
        let (chunk, run_index) = self.cursor.insert(cursor);
        Ok((chunk, *run_index))
    }

    /// Returns the first ID and the delta count of the stored run that holds the splice `id`, and sets `body`.
    #[inline]
    pub fn find_splices(
        &mut self,
        source: &mut impl Source,
        id: DeltaId,
        body: &mut RunBody,
    ) -> Result<(DeltaId, u32)> {
        if let Some(run) = self.splice_rows.find_splices(id, body) {
            return Ok(run);
        }
        let cursor = match self.find_cached_run(id, ChunkPart::Files) {
            Some(cursor) => cursor,
            None => {
                let chunk = source.read_chunk(id, false)?;
                (self.splice_rows.open_chunk(&chunk, id))
                    .map_err(|cause| Error::CorruptChunk { delta: id, cause })?;
                if let Some(run) = self.splice_rows.find_splices(id, body) {
                    return Ok(run);
                }
                self.decode_chunk(&chunk, id, ChunkPart::Files)?
            }
        };
        let (chunk, run_index) = self.cursor.insert(cursor);
        let (id, count);
        (id, count, *body) = chunk.get_body(*run_index);
        Ok((id, count))
    }

    #[inline]
    fn find_cached_run(
        &mut self,
        id: DeltaId,
        part: ChunkPart,
    ) -> Option<(Arc<DecodedChunk>, usize)> {
        let cursor = self.cursor.take().filter(|(chunk, _)| chunk.has_part(part));
        let cursor = cursor.and_then(|(chunk, run_index)| {
            let run_index = match chunk.content.get_deltas(run_index + 1) {
                Some((next_id, _)) if next_id == id => run_index + 1,
                _ => chunk.find_run(id)?,
            };
            Some((chunk, run_index))
        });
        if cursor.is_some() {
            return cursor;
        }
        let (_, &key) = self.keys.range(..=id).next_back()?;
        let chunk = self.chunks.get(key).filter(|chunk| chunk.has_part(part))?;
        Some((chunk.clone(), chunk.find_run(id)?))
    }

    #[inline(never)]
    fn decode_chunk(
        &mut self,
        chunk: &Chunk,
        delta: DeltaId,
        part: ChunkPart,
    ) -> Result<(Arc<DecodedChunk>, usize)> {
        let content = Content::decode(chunk, part).map_err(|cause| match cause {
            DecodeError::MissingTranscript => Error::MissingTranscript(delta),
            cause => Error::CorruptChunk { delta, cause },
        })?;
        let chunk = self.insert_content(content, part);
        let cause = DecodeError::Invalid("the chunk lacks the delta");
        let run_index = chunk
            .find_run(delta)
            .ok_or(Error::CorruptChunk { delta, cause })?;
        Ok((chunk, run_index))
    }
}
