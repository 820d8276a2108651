//! An in-memory [`Source`] for tests, benchmarks and the simulator.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, Run, SeriesTable};
use cdg_graph::{DeltaId, Graph};
use rustc_hash::FxHashMap;

use crate::{
    BlockSource, Commit, Document, Error, ErrorKind, HeadView, Options, Result, Source, SourceError,
};

/// Keeps chunks as they were added. The document masks redacted text when it reads them.
#[derive(Clone, Default)]
pub struct MemorySource {
    chunks: Vec<Chunk>,
    /// The chunk of the deltas from each key up to the next key.
    chunk_indexes: BTreeMap<DeltaId, usize>,
    blobs: FxHashMap<BlobId, Bytes>,
    snapshots: FxHashMap<String, Vec<Bytes>>,
    pub head_view: Option<Arc<HeadView>>,
}

/// Lists, for each actor, the first delta of `series` that `graph` lacks.
fn list_first_new_ids(graph: &Graph, series: &SeriesTable) -> Vec<DeltaId> {
    let mut last_sequences = FxHashMap::default();
    for DeltaId { actor, sequence } in series.iter().map(|series| series.get_last_id()) {
        let last_sequence = last_sequences.entry(actor).or_default();
        *last_sequence = sequence.max(*last_sequence);
    }
    let find_first_id = |(actor, last_sequence)| {
        let sequence = graph.get_actor_length(actor);
        (sequence <= last_sequence).then_some(DeltaId { actor, sequence })
    };
    last_sequences
        .into_iter()
        .filter_map(find_first_id)
        .collect()
}

impl MemorySource {
    pub fn get_snapshot(&self, name: &str) -> Option<Vec<Bytes>> {
        self.snapshots.get(name).cloned()
    }

    pub fn add_blob(&mut self, content: Bytes) -> BlobId {
        let blob = BlobId::compute(&content);
        self.blobs.insert(blob, content);
        blob
    }

    pub fn list_chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    /// Replaces the chunk at `index` in [`Self::list_chunks`] by one with the same deltas.
    pub fn replace_chunk(&mut self, index: usize, chunk: Chunk) {
        self.chunks[index] = chunk;
    }
}

impl Source for MemorySource {
    fn read_chunk(
        &mut self,
        delta: DeltaId,
        _needs_transcript: bool,
    ) -> Result<Chunk, SourceError> {
        match self.chunk_indexes.range(..=delta).next_back() {
            Some((_, &index)) => Ok(self.chunks[index].clone()),
            None => Err(SourceError::new(
                ErrorKind::Corrupt,
                format!("no chunk holds delta {delta}"),
            )),
        }
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        Ok(self.blobs.get(&blob).cloned())
    }

    fn get_head_view(&self) -> Option<Arc<HeadView>> {
        self.head_view.clone()
    }

    fn is_head_view_expected(&self) -> bool {
        self.head_view.is_some()
    }

    fn open_snapshot(&mut self, name: &str) -> Option<Box<dyn BlockSource>> {
        Some(Box::new(self.get_snapshot(name)?))
    }

    fn write_snapshots(
        &mut self,
        snapshots: Vec<(String, cdg_text::Snapshot)>,
        _redaction_count: usize,
    ) -> Result<(), SourceError> {
        for (name, snapshot) in snapshots {
            self.snapshots.insert(
                name,
                (0..).map_while(|index| snapshot.get_block(index)).collect(),
            );
        }
        Ok(())
    }
}

impl Default for Document<MemorySource> {
    fn default() -> Self {
        Self::new(MemorySource::default(), Options::default())
    }
}

impl Document<MemorySource> {
    /// Ingests the chunks that `source` already holds, as a new process does with a store.
    pub fn open(source: MemorySource, options: Options) -> Result<Self> {
        let chunks = source.chunks.clone();
        let mut document = Self::new(source, options);
        for chunk in &chunks {
            document.ingest_chunk(chunk)?;
        }
        Ok(document)
    }

    /// Stores and ingests `chunk`. Returns the number of new deltas.
    pub fn add_chunk(&mut self, chunk: Chunk) -> Result<u64> {
        let series = chunk.decode_series().map_err(Error::InvalidChunk)?;
        let first_ids = list_first_new_ids(self.get_graph(), &series);
        let delta_count = self.ingest_series(&series)?;
        let source = self.get_source_mut();
        let index = source.chunks.len();
        source
            .chunk_indexes
            .extend(first_ids.into_iter().map(|id| (id, index)));
        source.chunks.push(chunk);
        Ok(delta_count)
    }

    /// Encodes, stores and ingests `runs`. Returns the number of new deltas.
    pub fn add_runs(&mut self, runs: &[Run]) -> Result<u64> {
        Chunk::encode_all(runs)
            .into_iter()
            .map(|chunk| self.add_chunk(chunk))
            .sum()
    }

    /// Stores and ingests the blobs and runs of `commit`. Returns the number of new deltas.
    pub fn add_commit(&mut self, commit: &Commit) -> Result<u64> {
        self.get_source_mut()
            .blobs
            .extend(commit.blobs.iter().cloned());
        self.add_runs(&commit.runs)
    }
}
