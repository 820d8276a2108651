//! Reads runs and blobs from the source, with redactions applied.
//!
//! Stored runs need not have the boundaries that they had when they were ingested, and may extend
//! past the known deltas. A redaction may span the deltas of one save, so it is applied to the whole
//! stored run, before any slicing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, Operation, Run, RunBody, RunHeader, SeriesTable, redact_blob};
use cdg_graph::{ActorId, DeltaId};
use cdg_text::SpliceRun;
use rustc_hash::FxHashMap;

use super::chunks::{ChunkCache, ChunkPart};
use crate::index::Index;
use crate::{Error, Options, Result, Source};

/// A range of sequence numbers for each of some actors.
pub(crate) type ActorRanges = FxHashMap<ActorId, Range<u32>>;

pub(crate) struct Loader<S> {
    pub source: S,
    chunks: ChunkCache,
}

/// Returns `body`, which has `count` deltas from `id`, with placeholders if a redaction names one.
#[inline]
fn redact_body(index: &Index, id: DeltaId, count: u32, body: &RunBody) -> Option<RunBody> {
    if index.redactions.ranges.is_empty() {
        return None;
    }
    let ranges = index.redactions.ranges.range(id..id.advance_by(count));
    let ranges: Vec<_> = ranges.flat_map(|(_, ranges)| ranges).copied().collect();
    let mut body = body.clone();
    body.redact(id, &ranges).then_some(body)
}

/// Removes from `ranges` the deltas from `start` to `end_sequence` that are next in their range.
fn take_next_deltas(
    ranges: &mut ActorRanges,
    start: DeltaId,
    end_sequence: u32,
) -> Option<Range<u32>> {
    let range = ranges.get_mut(&start.actor)?;
    let taken = range.start..range.end.min(end_sequence);
    (start.sequence <= taken.start && !taken.is_empty()).then(|| {
        range.start = taken.end;
        taken
    })
}

impl<S: Source> Loader<S> {
    pub fn new(source: S, options: Options) -> Self {
        Self {
            source,
            chunks: ChunkCache::new(options.get_chunk_budget()),
        }
    }

    pub fn cache_runs(&mut self, runs: Vec<Run>) {
        self.chunks.insert_runs(runs);
    }

    pub fn cache_splice_rows(&mut self, chunk: &Chunk, table: &SeriesTable) {
        self.chunks.insert_splice_rows(chunk, table);
    }

    /// Frees the chunks that a replay has consumed, except the last one and up to `max_bytes`.
    pub fn evict_chunks(&mut self, max_bytes: usize) {
        self.chunks.evict_to(max_bytes);
    }

    pub fn clear_chunks(&mut self) {
        self.chunks.clear();
    }

    /// Returns the known deltas of the stored run that holds `delta`.
    pub fn load_run(&mut self, index: &Index, delta: DeltaId, part: ChunkPart) -> Result<Run> {
        index.check_delta(delta)?;
        let known_sequences = 0..index.graph.get_actor_length(delta.actor);
        self.load_slice(index, delta, known_sequences, part)
    }

    /// Returns the headers of the known messages in the stored chunk that holds `delta`.
    pub fn load_message_headers(
        &mut self,
        index: &Index,
        delta: DeltaId,
    ) -> Result<Vec<RunHeader>> {
        index.check_delta(delta)?;
        let (chunk, _) = (self.chunks).find_run(&mut self.source, delta, ChunkPart::Headers)?;
        let headers = chunk.list_complete_runs().iter().map(|run| &run.header);
        let messages = headers.filter(|header| {
            matches!(header.operation, Operation::Message { .. }) && index.graph.contains(header.id)
        });
        Ok(messages.cloned().collect())
    }

    /// Calls `visit` with the files part of each stored run that holds one of `deltas`. Each chunk is
    /// decoded once, even if it interleaves many actors.
    pub fn visit_runs(
        &mut self,
        index: &Index,
        mut deltas: BTreeSet<DeltaId>,
        mut visit: impl FnMut(Run),
    ) -> Result<()> {
        while let Some(&first) = deltas.first() {
            index.check_delta(first)?;
            let (chunk, _) = self
                .chunks
                .find_run(&mut self.source, first, ChunkPart::Files)?;
            for range in &chunk.clone().ranges {
                let end = DeltaId::new(range.start.actor, range.end_sequence);
                let mut ids = deltas.extract_if(range.start..end, |_| true).peekable();
                while let Some(id) = ids.next() {
                    let run = self.load_run(index, id, ChunkPart::Files)?;
                    while ids.next_if(|&next| run.header.contains(next)).is_some() {}
                    visit(run);
                }
            }
        }
        Ok(())
    }

    /// Returns runs that consist of the `count` deltas from `id`, in order.
    pub fn load_runs(
        &mut self,
        index: &Index,
        mut id: DeltaId,
        count: u32,
        part: ChunkPart,
    ) -> Result<Vec<Run>> {
        let (mut runs, end_sequence) = (Vec::new(), id.sequence + count);
        while id.sequence < end_sequence {
            let run = self.load_slice(index, id, id.sequence..end_sequence, part)?;
            id.sequence = run.header.get_end_sequence();
            runs.push(run);
        }
        Ok(runs)
    }

    /// Returns the part in `sequences` of the stored run that holds `delta`.
    fn load_slice(
        &mut self,
        index: &Index,
        delta: DeltaId,
        sequences: Range<u32>,
        part: ChunkPart,
    ) -> Result<Run> {
        let (chunk, run_index) = self.chunks.find_run(&mut self.source, delta, part)?;
        let Run { header, body } = chunk.get_run(run_index, delta);
        let sequences =
            sequences.start.max(header.id.sequence)..sequences.end.min(header.get_end_sequence());
        if part == ChunkPart::Headers
            || (part == ChunkPart::Files && header.operation.has_message_text())
        {
            return Ok(header.slice(sequences).into());
        }
        let body = redact_body(index, header.id, header.get_delta_count(), &body).unwrap_or(body);
        Ok(Run { header, body }.slice(sequences))
    }

    /// Returns the splices from `id` on that are in its stored run and before `end_sequence`.
    pub fn load_splices(
        &mut self,
        index: &Index,
        id: DeltaId,
        end_sequence: u32,
    ) -> Result<SpliceRun> {
        let mut run = SpliceRun {
            id,
            count: 0,
            body: RunBody::default(),
        };
        self.load_splices_into(index, id, end_sequence, &mut run)
            .map(|()| run)
    }

    /// As [`Self::load_splices`]. Reusing `run` avoids two atomic operations, each of which waits for all
    /// earlier stores.
    #[inline]
    pub fn load_splices_into(
        &mut self,
        index: &Index,
        id: DeltaId,
        end_sequence: u32,
        run: &mut SpliceRun,
    ) -> Result<()> {
        let body = &mut run.body;
        let (stored_id, stored_count) = self.chunks.find_splices(&mut self.source, id, body)?;
        if let Some(redacted) = redact_body(index, stored_id, stored_count, body) {
            *body = redacted;
        }
        let count = end_sequence.min(stored_id.sequence + stored_count) - id.sequence;
        if count < stored_count {
            let parts = body.split_splices([id.sequence - stored_id.sequence, count]);
            *body = parts.last().unwrap_or_default();
        }
        (run.id, run.count) = (id, count);
        Ok(())
    }

    /// Calls `visit` with runs that have `part`, which is not `Files`, and
    /// with the sequence numbers of each that are in `ranges`
    /// and were not visited before. A chunk is decoded about once, whatever the budget. Returns the
    /// deltas of each chunk whose transcript is not stored.
    pub fn scan_transcripts(
        &mut self,
        index: &Index,
        mut ranges: ActorRanges,
        part: ChunkPart,
        mut visit: impl FnMut(&Run, Range<u32>),
    ) -> Result<Vec<ActorRanges>> {
        let get_key = |(&actor, range): (&ActorId, &Range<u32>)| {
            (!range.is_empty())
                .then(|| Reverse(index.get_order_key(DeltaId::new(actor, range.start))))
        };
        // In causal order, the deltas of a chunk are usually the next ones of all its actors.
        let mut queue: BinaryHeap<_> = ranges.iter().filter_map(get_key).collect();
        let mut missing = Vec::new();
        while let Some(Reverse((_, id))) = queue.pop() {
            if ranges[&id.actor].start == id.sequence {
                match self.chunks.find_run(&mut self.source, id, part) {
                    Ok((chunk, _)) => {
                        visit_next_runs(index, chunk.list_complete_runs(), &mut ranges, &mut visit)
                    }
                    Err(Error::MissingTranscript(_)) => {
                        missing.push(self.skip_chunk(id, &mut ranges)?)
                    }
                    Err(error) => return Err(error),
                }
            }
            queue.extend(get_key((&id.actor, &ranges[&id.actor])));
        }
        Ok(missing)
    }

    /// Removes from `ranges` the next deltas that are in the chunk of `id`, and returns them.
    fn skip_chunk(&mut self, id: DeltaId, ranges: &mut ActorRanges) -> Result<ActorRanges> {
        let (chunk, _) = self
            .chunks
            .find_run(&mut self.source, id, ChunkPart::Files)?;
        let skipped = chunk.ranges.iter().filter_map(|range| {
            Some((
                range.start.actor,
                take_next_deltas(ranges, range.start, range.end_sequence)?,
            ))
        });
        Ok(skipped.collect())
    }

    /// Returns the content of `blob`, or `None` if it is redacted as a whole.
    pub fn read_blob(&mut self, index: &Index, blob: BlobId) -> Result<Option<Bytes>> {
        if index.redactions.blobs.contains(&blob) {
            return Ok(None);
        }
        match self.source.read_blob(blob)? {
            Some(content) => {
                let ranges = index.redactions.blob_ranges.get(&blob);
                let redacted = ranges.and_then(|ranges| redact_blob(blob, &content, ranges));
                Ok(Some(redacted.map_or(content, Bytes::from)))
            }
            None if self.source.is_blob_erased(blob)? => Ok(None),
            None => Err(Error::MissingBlob(blob)),
        }
    }
}

fn visit_next_runs(
    index: &Index,
    runs: &[Run],
    ranges: &mut ActorRanges,
    visit: &mut impl FnMut(&Run, Range<u32>),
) {
    for run in runs {
        let header = &run.header;
        if let Some(sequences) = take_next_deltas(ranges, header.id, header.get_end_sequence()) {
            match redact_body(index, header.id, header.get_delta_count(), &run.body) {
                Some(body) => visit(
                    &Run {
                        header: header.clone(),
                        body,
                    },
                    sequences,
                ),
                None => visit(run, sequences),
            }
        }
    }
}
