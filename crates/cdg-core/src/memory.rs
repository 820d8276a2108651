//! An in-memory [`Source`] for tests, benchmarks and the simulator.

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, FileId, Run};
use rustc_hash::FxHashMap;

use crate::{
    BlockSource, Commit, Document, Error, ErrorKind, Options, Result, Source, SourceError,
};

/// Keeps chunks as they were added. The document masks redacted text when it reads them.
#[derive(Clone, Default)]
pub struct MemorySource {
    chunks: Vec<(u64, Chunk)>,
    end_position: u64,
    blobs: FxHashMap<BlobId, Bytes>,
    snapshots: FxHashMap<FileId, Vec<Bytes>>,
}

impl MemorySource {
    pub fn get_snapshot(&self, file: FileId) -> Option<Vec<Bytes>> {
        self.snapshots.get(&file).cloned()
    }

    /// Stores `chunk` and returns the position of its first run.
    pub fn add_chunk(&mut self, chunk: Chunk, run_count: usize) -> u64 {
        let position = self.end_position;
        self.chunks.push((position, chunk));
        self.end_position += run_count as u64;
        position
    }

    pub fn add_blob(&mut self, content: Bytes) -> BlobId {
        let blob = BlobId::compute(&content);
        self.blobs.insert(blob, content);
        blob
    }

    /// Lists each chunk after the position of its first run.
    pub fn list_chunks(&self) -> &[(u64, Chunk)] {
        &self.chunks
    }
}

impl Source for MemorySource {
    fn read_chunk(&mut self, position: u64) -> Result<(u64, Chunk), SourceError> {
        let end = self.chunks.partition_point(|(start, _)| *start <= position);
        self.chunks[..end].last().cloned().ok_or_else(|| {
            SourceError::new(
                ErrorKind::Corrupt,
                format!("no chunk holds run position {position}"),
            )
        })
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        Ok(self.blobs.get(&blob).cloned())
    }

    fn open_snapshot(&mut self, file: FileId) -> Option<Box<dyn BlockSource>> {
        Some(Box::new(self.get_snapshot(file)?))
    }

    fn write_snapshots(
        &mut self,
        snapshots: Vec<(FileId, Vec<Bytes>)>,
        _redaction_count: usize,
    ) -> Result<(), SourceError> {
        self.snapshots.extend(snapshots);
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
        for (position, chunk) in chunks {
            let series = chunk
                .decode_headers()
                .map(cdg_delta::SeriesTable::from_iter)
                .map_err(|cause| Error::CorruptChunk { position, cause })?;
            document.ingest_series(position, &series)?;
        }
        Ok(document)
    }

    /// Stores and ingests `chunk`. Returns the number of new deltas.
    pub fn add_chunk(&mut self, chunk: Chunk) -> Result<u64> {
        let position = self.get_source().end_position;
        let series = chunk
            .decode_headers()
            .map(cdg_delta::SeriesTable::from_iter)
            .map_err(|cause| Error::CorruptChunk { position, cause })?;
        let delta_count = self.ingest_series(position, &series)?;
        self.get_source_mut().add_chunk(chunk, series.iter().len());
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
