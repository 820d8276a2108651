//! The storage interface of a [`crate::Document`].

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, FileId};
use cdg_text::BlockSource;

use crate::ErrorKind;

/// Stored chunks, blobs and snapshots. Only the thread that calls the document calls the source.
///
/// Each stored run has a *position*: the runs of a chunk have consecutive positions, and a position
/// is never reused. A source may join adjacent chunks at any time.
pub trait Source {
    /// Returns the chunk that holds the run at `position`, after the position of its first run.
    fn read_chunk(&mut self, position: u64) -> Result<(u64, Chunk), SourceError>;

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError>;

    /// Returns whether the cluster had erased `blob` before it could be downloaded. Threads share
    /// blobs, so the redaction need not be a delta of this thread.
    fn is_blob_erased(&mut self, _blob: BlobId) -> Result<bool, SourceError> {
        Ok(false)
    }

    /// Returns the blocks last written for `file`. A missing or damaged block causes a rebuild.
    fn open_snapshot(&mut self, file: FileId) -> Option<Box<dyn BlockSource>>;

    /// Replaces snapshots, which need not be durable. A source that holds more than
    /// `redaction_count` redactions must drop them, because they may contain redacted text.
    fn write_snapshots(
        &mut self,
        snapshots: Vec<(FileId, Vec<Bytes>)>,
        redaction_count: usize,
    ) -> Result<(), SourceError>;
}

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct SourceError {
    kind: ErrorKind,
    cause: Box<dyn std::error::Error + Send + Sync>,
}

impl SourceError {
    pub fn new(
        kind: ErrorKind,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self {
            kind,
            cause: cause.into(),
        }
    }

    pub fn get_kind(&self) -> ErrorKind {
        self.kind
    }
}
