//! The storage interface of a [`crate::Document`].

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Chunk};
use cdg_graph::DeltaId;
use cdg_text::{BlockSource, Snapshot};

use crate::error::SourceError;
use crate::{HeadView, HeadViewKey};

/// Stored chunks, blobs and snapshots. Only the thread that calls the document calls the source.
///
/// Chunks may overlap, and a source may join their runs or encode them again at any time.
pub trait Source {
    /// Returns a chunk that holds `delta`. With `needs_transcript`, it has its transcript part if
    /// that is stored.
    fn read_chunk(&mut self, delta: DeltaId, needs_transcript: bool) -> Result<Chunk, SourceError>;

    /// Returns whether the transcript part for `delta` is stored.
    fn has_transcript(&mut self, delta: DeltaId) -> Result<bool, SourceError> {
        Ok(self.read_chunk(delta, true)?.has_transcript())
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError>;

    /// Returns whether the cluster had erased `blob` before it could be downloaded. Threads share
    /// blobs, so the redaction need not be a delta of this thread.
    fn is_blob_erased(&mut self, _blob: BlobId) -> Result<bool, SourceError> {
        Ok(false)
    }

    /// Lists the redacted ranges of `blob`, including those that no delta of this thread names.
    fn list_blob_ranges(&mut self, _blob: BlobId) -> Result<Vec<BlobRange>, SourceError> {
        Ok(Vec::new())
    }

    /// Returns the latest head view on which two nodes agree.
    fn get_head_view(&self) -> Option<Arc<HeadView>> {
        None
    }

    /// Returns whether the present download has a head view, or will probably get one.
    fn is_head_view_expected(&self) -> bool {
        false
    }

    /// Asks for the view of `key`, with any cursor. Returns at once whether it is being fetched.
    fn request_head_view(&self, _key: HeadViewKey) -> bool {
        false
    }

    /// Returns when the requested view has arrived or its fetch has failed, or after `timeout`.
    fn wait_for_head_view(&self, _timeout: std::time::Duration) {}

    /// Called when a read of many files has ended, if it is the first that relies on an unconfirmed view.
    fn record_head_view_read(&self) {}

    /// Returns the blocks last written as `name`. A missing or damaged block causes a rebuild.
    fn open_snapshot(&mut self, name: &str) -> Option<Box<dyn BlockSource>>;

    /// Lists the names of all snapshots, or returns `None` if they are unknown or more than `max_count`.
    fn list_snapshot_names(&mut self, _max_count: usize) -> Option<Vec<String>> {
        None
    }

    /// Replaces snapshots, which need not be durable. A source that holds more than
    /// `redaction_count` redactions must drop them, because they may contain redacted text.
    fn write_snapshots(
        &mut self,
        snapshots: Vec<(String, Snapshot)>,
        redaction_count: usize,
    ) -> Result<(), SourceError>;
}
