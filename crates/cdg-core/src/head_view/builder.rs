//! Computes head views from a thread's log while it grows.
//!
//! A replica merges a file when it is read, within a small memory budget. The builder keeps every
//! large file in memory, and does all but the indexing on the `rayon` pool.

use std::cmp::Reverse;

use bytes::Bytes;
use cdg_delta::{Chunk, FileBodies, FileId, Operation, SeriesTable};
use cdg_graph::{Clock, DeltaId, Frontier};
use cdg_text::{MAX_CONTENT_LENGTH, SpliceRun, ViewEncoder};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::format::{ENGINE_VERSION, HeadView, HeadViewKey, compute_redaction_digest};
use crate::index::Index;
use crate::{Document, Error, MAIN_BRANCH, MAX_FILE_LENGTH, Options, Result, Source};

/// A replica merges a file with fewer splices about as fast as it decodes its view.
const MIN_SPLICE_COUNT: u64 = 256;
/// This many chunks are indexed while the next ones are decoded.
const BATCH_CHUNK_COUNT: usize = 16;

#[derive(Default)]
struct FileMerger {
    /// The runs that `encoder` lacks. Their bodies have no text, and keep their chunks' edits in memory.
    pending_runs: Vec<SpliceRun>,
    splice_count: u64,
    /// `None` while the file is small.
    encoder: Option<Box<ViewEncoder>>,
    is_too_long: bool,
    is_resolvable: bool,
    /// The last view, after the digest of its version's splices.
    last_view: Option<(u64, Option<Bytes>)>,
}

impl FileMerger {
    /// Queues the runs of the version `clock`. Those of other branches would only slow every merge.
    fn queue_pending_runs(&mut self, index: &Index, clock: Clock) -> Result<()> {
        let Some(encoder) = &mut self.encoder else {
            return Ok(());
        };
        let is_included = |run: &mut SpliceRun| index.graph.includes(clock, run.id);
        for run in self.pending_runs.extract_if(.., is_included) {
            let free_count = MAX_CONTENT_LENGTH - encoder.get_weave().get_character_count();
            self.is_too_long |= run.body.count_inserted_characters() > free_count.into();
            match index.revivals.get(&run.id) {
                _ if self.is_too_long => break,
                Some(&revival) => {
                    (encoder.get_weave()).apply_revival(&index.graph, run.id, revival)?
                }
                None => encoder.queue_run(&index.graph, &run)?,
            }
        }
        Ok(())
    }

    fn get_memory_bytes(&mut self) -> usize {
        (self.encoder.as_mut()).map_or(0, |encoder| encoder.get_weave().get_memory_bytes())
    }
}

/// Returns the number of splices of `file` in `clock`, and a digest of that set.
fn summarize_splices(index: &Index, file: FileId, clock: Clock) -> (u64, u64) {
    let runs = index.files.find_record(file).into_iter();
    let last_ids = runs
        .flat_map(|record| record.splice_runs.iter())
        .filter_map(|&run| {
            let run = &index.runs[run];
            Some((run.get_id(), index.get_last_included_id(run, clock)?))
        });
    last_ids.fold((0, 0), |(count, digest), (first_id, last_id)| {
        let hash =
            xxhash_rust::xxh3::xxh3_64_with_seed(&last_id.sequence.to_le_bytes(), last_id.actor.0);
        (
            count + u64::from(last_id.sequence - first_id.sequence + 1),
            u64::wrapping_add(digest, hash),
        )
    })
}

fn decode_chunks(chunks: &[Chunk]) -> Result<Vec<(SeriesTable, FileBodies)>> {
    let decode = |chunk: &Chunk| Ok((chunk.decode_series()?, chunk.decode_file_edits()?));
    let decoded: Result<_, _> = chunks.par_iter().map(decode).collect();
    decoded.map_err(Error::InvalidChunk)
}

/// It reads only the manifests of imports from its source. After an error it must be dropped.
pub struct HeadViewBuilder<S> {
    document: Document<S>,
    files: FxHashMap<FileId, FileMerger>,
    min_splice_count: u64,
    /// The last head of `main` whose runs were queued.
    queued_head: Frontier,
}

impl<S: Source + Send> HeadViewBuilder<S> {
    pub fn new(source: S) -> Self {
        Self::with_min_splice_count(source, MIN_SPLICE_COUNT)
    }

    /// The views list the files with at least `min_splice_count` splices, which is not 0.
    pub fn with_min_splice_count(source: S, min_splice_count: u64) -> Self {
        let options = Options {
            // The index stays uncompressed.
            memory_budget_bytes: usize::MAX / 32,
            ..Options::default()
        };
        Self {
            document: Document::new(source, options),
            files: FxHashMap::default(),
            min_splice_count,
            queued_head: Frontier::default(),
        }
    }

    /// Adds the next `chunks` of the log, which may overlap earlier ones and lack their transcripts.
    pub fn add_chunks(&mut self, chunks: &[Chunk]) -> Result<()> {
        let mut decoded = Vec::new();
        for batch in chunks.chunks(BATCH_CHUNK_COUNT).chain([&[][..]]) {
            let index_chunks = || {
                (std::mem::take(&mut decoded).into_iter())
                    .try_for_each(|(series, bodies)| self.index_chunk(&series, &bodies))
            };
            let (result, next) = rayon::join(index_chunks, || decode_chunks(batch));
            decoded = result.and(next)?;
        }
        self.create_encoders()?;
        match self.document.get_head(MAIN_BRANCH) {
            Ok(head) if head != self.queued_head => {
                let clock = self.document.get_clock(&head)?;
                self.queued_head = head;
                self.queue_version(clock)
            }
            _ => Ok(()),
        }
    }

    fn queue_version(&mut self, clock: Clock) -> Result<()> {
        self.map_files(
            |merger| !merger.pending_runs.is_empty(),
            |index, _, merger| {
                merger.queue_pending_runs(index, clock)?;
                merger.is_resolvable = (merger.encoder.as_mut())
                    .is_some_and(|encoder| encoder.get_weave().prepare_merge());
                Ok(())
            },
        )?;
        Ok(())
    }

    fn index_chunk(&mut self, table: &SeriesTable, bodies: &FileBodies) -> Result<()> {
        let (graph, mut known_lengths) = (self.document.get_graph(), FxHashMap::default());
        for (row_index, series) in table.iter().enumerate() {
            let (Operation::Splices { file, .. } | Operation::Revive { file, .. }) =
                series.template.operation
            else {
                continue;
            };
            let (id, count) = (series.id, series.get_delta_count());
            let known_length =
                (known_lengths.entry(id.actor)).or_insert_with(|| graph.get_actor_length(id.actor));
            let known_count = known_length.saturating_sub(id.sequence);
            if known_count >= count {
                continue;
            }
            *known_length = id.sequence + count;
            let mut body = bodies.get_body(row_index).unwrap_or_default();
            if known_count > 0 {
                let parts = body.split_splices([known_count, count - known_count]);
                body = parts.last().unwrap_or_default();
            }
            let merger = self.files.entry(file).or_default();
            merger.splice_count += u64::from(count - known_count);
            merger.pending_runs.push(SpliceRun {
                id: id.advance_by(known_count),
                count: count - known_count,
                body,
            });
        }
        self.document.ingest_series(table).map(drop)
    }

    /// Starts the merge of each file that has become large.
    fn create_encoders(&mut self) -> Result<()> {
        for (&file, merger) in &mut self.files {
            if merger.encoder.is_some() || merger.splice_count < self.min_splice_count {
                continue;
            }
            let document = &mut self.document;
            let mut base_length = 0;
            if let FileId::Imported(_) = file {
                if document.tree.compute_state(file, &document.index).is_none() {
                    document.check_out(&document.get_graph().get_frontier())?;
                }
                let Some(state) = document.tree.compute_state(file, &document.index) else {
                    continue;
                };
                base_length = state.base.map_or(0, |base| base.scalar_count);
            }
            if base_length as usize <= MAX_FILE_LENGTH {
                merger.encoder = Some(ViewEncoder::new(base_length).into());
            }
        }
        Ok(())
    }

    /// Maps the large files that `is_selected` in parallel, the largest first.
    fn map_files<T: Send>(
        &mut self,
        is_selected: impl Fn(&FileMerger) -> bool,
        map: impl Fn(&Index, FileId, &mut FileMerger) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let files = self.files.iter_mut();
        let files = files.filter(|(_, merger)| merger.encoder.is_some() && is_selected(merger));
        let mut files = Vec::from_iter(files.map(|(&file, merger)| {
            let cost = (merger.pending_runs.len(), merger.get_memory_bytes());
            (Reverse(cost), file, merger)
        }));
        files.sort_unstable_by_key(|&(cost, ..)| cost);
        let index = &self.document.index;
        let results = files.into_iter().par_bridge();
        results
            .map(|(_, file, merger)| map(index, file, merger))
            .collect()
    }

    /// Does the part of the next merge that later chunks do not affect. Returns whether there was any.
    pub fn prepare_merges(&mut self) -> Result<bool> {
        let resolve_runs = |index: &Index, _, merger: &mut FileMerger| {
            merger.is_resolvable = false;
            let mut weaves = merger.encoder.iter_mut().map(|encoder| encoder.get_weave());
            Ok(weaves.try_for_each(|weave| weave.resolve_queued_runs(&index.graph))?)
        };
        Ok(!self
            .map_files(|merger| merger.is_resolvable, resolve_runs)?
            .is_empty())
    }

    pub fn contains_delta(&self, id: DeltaId) -> bool {
        self.document.get_graph().contains(id)
    }

    /// Returns the key of the head of `main`. `cursor` is that of the chunks so far.
    pub fn create_key(&mut self, cursor: (u64, u64)) -> Result<HeadViewKey> {
        let version = self.document.get_head(MAIN_BRANCH)?;
        Ok(HeadViewKey::new(&self.document.index, cursor, version))
    }

    /// Returns `None` if `key` has deltas that the builder lacks, other redactions or another engine.
    pub fn build_view(&mut self, key: &HeadViewKey) -> Result<Option<HeadView>> {
        let Some(clock) = self.document.get_clock(&key.version).ok().filter(|_| {
            key.engine_version == ENGINE_VERSION
                && key.redaction_digest == compute_redaction_digest(&self.document.index)
        }) else {
            return Ok(None);
        };
        self.queue_version(clock)?;
        let min_splice_count = self.min_splice_count;
        let encode_view = |index: &Index, file, merger: &mut FileMerger| {
            let (splice_count, digest) = summarize_splices(index, file, clock);
            let Some(encoder) = merger
                .encoder
                .as_mut()
                .filter(|_| splice_count >= min_splice_count)
            else {
                return Ok(None);
            };
            let view = match merger.last_view.take() {
                Some((last_digest, view)) if last_digest == digest => view,
                _ => encoder.encode_view(&index.graph, clock)?.map(Bytes::from),
            };
            merger.last_view = Some((digest, view.clone()));
            Ok(view.map(|view| (file, view)))
        };
        let views = self.map_files(|merger| !merger.is_too_long, encode_view)?;
        let mut files = Vec::from_iter(views.into_iter().flatten());
        files.sort_unstable_by_key(|&(file, _)| file);
        Ok(Some(HeadView {
            key: key.clone(),
            files,
        }))
    }
}
