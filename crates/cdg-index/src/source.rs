//! A document that reads its chunks from the node's own replica, and writes nothing to disk.
//!
//! Only blobs can cross the network, and only those that a query of the document needs: manifests,
//! and the imported files that the thread has edited.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_client::ThreadSource;
use cdg_core::{BlockSource, ErrorKind, Options, Snapshot, Source, SourceError};
use cdg_delta::{BlobId, Chunk};
use cdg_graph::DeltaId;
use cdg_host::LogEntry;
use cdg_wire::ThreadName;
use rustc_hash::FxHashMap;

use crate::{Error, Result};

/// At this size, a source drops its chunks and blobs. It reads them again when they are needed.
const MAX_CACHED_BYTES: usize = 64 << 20;
/// The memory of a document for each decoded byte of a chunk or blob, approximately.
const MEMORY_PER_DECODED_BYTE: usize = 3;
const MEMORY_PER_ENTRY_BYTES: usize = 1 << 10;
const MIN_MEMORY_BYTES: usize = 64 << 10;

pub(crate) type Document<'a> = cdg_core::Document<NodeSource<'a>>;

/// What a worker reads from its node.
pub(crate) trait NodeReader {
    /// Reads entries from the one that contains `offset`. The page is empty at the end of the log.
    fn read_log_page(&self, thread: &ThreadName, offset: u64) -> Result<Vec<LogEntry>>;

    /// Returns `None` if `blob` is erased.
    fn download_blob(&self, project: &str, blob: BlobId) -> Result<Option<Bytes>>;
}

struct RangeLocation {
    /// A join only merges entries, so the entry with this offset always holds the range.
    offset: u64,
    uploader: Arc<str>,
}

pub(crate) struct NodeSource<'a> {
    node: &'a dyn NodeReader,
    pub thread: ThreadName,
    /// The document has ingested the log up to this offset.
    end_offset: u64,
    /// Keyed by the last delta of each range.
    locations: BTreeMap<DeltaId, RangeLocation>,
    /// Keyed by end offset, with the start offset.
    chunks: BTreeMap<u64, (u64, Chunk)>,
    blobs: FxHashMap<BlobId, Option<Bytes>>,
    cached_bytes: usize,
    /// An estimate that includes the document.
    pub memory_bytes: usize,
}

pub(crate) fn create_document<'a>(node: &'a dyn NodeReader, thread: &ThreadName) -> Document<'a> {
    let source = NodeSource {
        node,
        thread: thread.clone(),
        end_offset: 0,
        locations: BTreeMap::new(),
        chunks: BTreeMap::new(),
        blobs: FxHashMap::default(),
        cached_bytes: 0,
        memory_bytes: MIN_MEMORY_BYTES,
    };
    let options = Options {
        is_parallel: false,
        ..Options::default()
    };
    Document::new(source, options)
}

/// Ingests the entries that `document` lacks, at least up to `end_offset`.
pub(crate) fn extend_document(document: &mut Document<'_>, end_offset: u64) -> Result<()> {
    // A thread in format 1 has the offset 0, and reading it starts its migration.
    while let offset = document.get_source().end_offset
        && offset < end_offset.max(1)
    {
        for (entry, chunk) in document.get_source_mut().read_page(offset)? {
            let source = document.get_source_mut();
            source.end_offset = entry.end_offset;
            source.memory_bytes +=
                MEMORY_PER_ENTRY_BYTES + MEMORY_PER_DECODED_BYTE * chunk.get_decoded_bytes();
            for (last_id, uploader) in entry.uploaders {
                let (offset, uploader) = (entry.end_offset - 1, uploader.into());
                (source.locations).insert(last_id, RangeLocation { offset, uploader });
            }
            document.ingest_chunk(&chunk)?;
        }
    }
    Ok(())
}

impl NodeSource<'_> {
    /// Returns the authenticated uploader of `delta`, unless that is `author`.
    pub fn get_relayer(&self, delta: DeltaId, author: &str) -> Option<String> {
        let uploader = &*self.find_location(delta)?.uploader;
        (uploader != author).then(|| uploader.to_owned())
    }

    /// Lists the authenticated uploaders of `delta_count` deltas from `first_id` on.
    pub fn list_uploaders(
        &self,
        first_id: DeltaId,
        delta_count: u32,
    ) -> impl Iterator<Item = &str> {
        let last_id = first_id.advance_by(delta_count - 1);
        let earlier = self
            .locations
            .range(first_id..last_id)
            .map(|(_, location)| location);
        earlier
            .chain(self.find_location(last_id))
            .map(|location| &*location.uploader)
    }

    fn find_location(&self, delta: DeltaId) -> Option<&RangeLocation> {
        let (last_id, location) = self.locations.range(delta..).next()?;
        (last_id.actor == delta.actor).then_some(location)
    }

    /// Reads and caches the entry that contains `offset`, and some later ones.
    fn read_page(&mut self, offset: u64) -> Result<Vec<(LogEntry, Chunk)>> {
        let entries = self.node.read_log_page(&self.thread, offset)?;
        if entries.is_empty() {
            return Err(Error::UnreadableLog { offset });
        }
        let cache_chunk = |entry: LogEntry| {
            let chunk = Chunk::from_bytes(entry.chunk.clone())?;
            self.reserve_cache(entry.chunk.len());
            (self.chunks).insert(entry.end_offset, (entry.start_offset, chunk.clone()));
            Ok((entry, chunk))
        };
        entries.into_iter().map(cache_chunk).collect()
    }

    fn reserve_cache(&mut self, byte_count: usize) {
        if self.cached_bytes + byte_count > MAX_CACHED_BYTES {
            (self.chunks, self.blobs, self.cached_bytes) = Default::default();
        }
        self.cached_bytes += byte_count;
    }
}

fn create_source_error(error: Error) -> SourceError {
    SourceError::new(ErrorKind::Unavailable, error)
}

impl ThreadSource for NodeSource<'_> {
    fn get_thread(&self) -> &str {
        self.thread.as_str()
    }
}

impl Source for NodeSource<'_> {
    fn read_chunk(&mut self, delta: DeltaId, _: bool) -> Result<Chunk, SourceError> {
        let Some(&RangeLocation { offset, .. }) = self.find_location(delta) else {
            let message = format!("no log entry holds delta {delta}");
            return Err(SourceError::new(ErrorKind::Corrupt, message));
        };
        if let Some((_, (start_offset, chunk))) = self.chunks.range(offset + 1..).next()
            && *start_offset <= offset
        {
            return Ok(chunk.clone());
        }
        let mut page = self.read_page(offset).map_err(create_source_error)?;
        Ok(page.swap_remove(0).1)
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        if !self.blobs.contains_key(&blob) {
            let content = self.node.download_blob(self.thread.get_project(), blob);
            let content = content.map_err(create_source_error)?;
            let byte_count = content.as_ref().map_or(0, Bytes::len);
            self.memory_bytes += MEMORY_PER_DECODED_BYTE * byte_count;
            self.reserve_cache(byte_count);
            self.blobs.insert(blob, content);
        }
        Ok(self.blobs[&blob].clone())
    }

    fn is_blob_erased(&mut self, blob: BlobId) -> Result<bool, SourceError> {
        Ok(self.read_blob(blob)?.is_none())
    }

    fn open_snapshot(&mut self, _: &str) -> Option<Box<dyn BlockSource>> {
        None
    }

    fn write_snapshots(&mut self, _: Vec<(String, Snapshot)>, _: usize) -> Result<(), SourceError> {
        Ok(())
    }
}
