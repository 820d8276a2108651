//! The forms of an upload, and its validation.
//!
//! ```text
//! upload = 0 chunk | 1 hash
//! ```

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::Reader;
use cdg_delta::limits::check_limit;
use cdg_delta::{BlobId, Chunk, DecodeError, Operation, Run};

use crate::{BlobKind, MAX_PIECE_BYTES, RunSummary, read_shared_bytes};

// Within these limits, the stream encoding is smaller than a chunk.
const MAX_LIVE_RUN_COUNT: usize = 16;
/// Of all runs together. The first write after a storm has one for each backlog.
const MAX_LIVE_PARENT_COUNT: usize = 1024;
const MAX_LIVE_BODY_BYTES: usize = 512;
/// The decoder validates a chunk up to this decoded size. A larger one waits for authorization.
const MAX_SMALL_DECODED_BYTES: usize = 16 << 10;

/// The first 128 bits of the BLAKE3 hash of an encoded chunk.
pub type ContentHash = [u8; 16];

pub fn compute_content_hash(bytes: &[u8]) -> ContentHash {
    blake3::hash(bytes).as_bytes().as_chunks().0[0]
}

/// Runs in causal order. Each actor's are consecutive, and redactions are not mixed with others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Upload {
    /// Travels in the stream encoding.
    Runs(Vec<Run>),
    /// After a restore, it may lack its transcript.
    Chunk(Chunk),
    /// A chunk that was sent in pieces.
    Pieces(ContentHash),
    /// What the decoder makes of a small upload.
    Valid(Box<ValidUpload>),
}

impl Upload {
    /// Returns the payload that must follow.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) -> Option<&Bytes> {
        output.push(matches!(self, Self::Pieces(_)).into());
        match self {
            Self::Runs(runs) => output.extend_from_slice(Chunk::encode(runs).as_bytes()),
            Self::Chunk(chunk) => return Some(chunk.as_bytes()),
            Self::Pieces(hash) => output.extend_from_slice(hash),
            Self::Valid(upload) => return Some(upload.chunk.as_bytes()),
        }
        None
    }

    pub(crate) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        if reader.read_u8()? != 0 {
            return reader.read_array().map(Self::Pieces);
        }
        let bytes = read_shared_bytes(reader, source);
        check_limit("upload size in bytes", bytes.len(), MAX_PIECE_BYTES)?;
        Chunk::from_bytes(bytes).map(Self::Chunk)
    }

    pub(crate) fn validate_if_small(self) -> Result<Self, DecodeError> {
        match self {
            Self::Chunk(chunk) if chunk.get_decoded_bytes() <= MAX_SMALL_DECODED_BYTES => {
                Ok(Self::Valid(ValidUpload::from_chunk(chunk)?.into()))
            }
            upload => Ok(upload),
        }
    }
}

/// A chunk whose runs are structurally valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidUpload {
    pub chunk: Chunk,
    /// The decoded runs, if they are few enough to travel in the stream encoding.
    pub live_runs: Option<Arc<Vec<Run>>>,
    pub summary: RunSummary,
    /// The time of the first run.
    pub time_ms: u64,
}

impl ValidUpload {
    /// `runs` must be valid and fit in one chunk.
    pub fn from_runs(runs: Vec<Run>) -> Result<Self, DecodeError> {
        Self::from_decoded_chunk(Chunk::encode(&runs), runs)
    }

    /// Validates every run of `chunk`, and its transcript if it has one.
    pub fn from_chunk(chunk: Chunk) -> Result<Self, DecodeError> {
        let runs = crate::slicing::decode_available_runs(&chunk)?;
        Self::from_decoded_chunk(chunk, runs)
    }

    fn from_decoded_chunk(chunk: Chunk, runs: Vec<Run>) -> Result<Self, DecodeError> {
        let summary = RunSummary::from_runs(&runs)?;
        let redaction_count = summary.redactions.len();
        if redaction_count > 0 && (redaction_count < runs.len() || !chunk.has_transcript()) {
            return Err(DecodeError::Invalid(
                "redactions must be uploaded complete and without other runs",
            ));
        }
        Ok(Self {
            summary,
            time_ms: runs[0].header.time_ms,
            live_runs: (chunk.has_transcript() && is_live_size(&runs)).then(|| Arc::new(runs)),
            chunk,
        })
    }
}

/// Lists the blobs that the runs of `summary` name, without repeats.
pub fn list_blobs(summary: &RunSummary) -> Vec<(BlobKind, BlobId)> {
    let mut blobs = Vec::new();
    for header in &summary.blob_headers {
        let kind = BlobKind::from_header(header);
        blobs.extend(header.list_blobs().iter().map(|&id| (kind, id)));
    }
    blobs.sort_unstable();
    blobs.dedup();
    blobs
}

pub fn is_live_size(runs: &[Run]) -> bool {
    let has_small_header = |run: &Run| {
        !matches!(
            run.header.operation,
            Operation::Import { .. }
                | Operation::Redact { .. }
                | Operation::Git(_)
                | Operation::MarkConflict { .. }
        )
    };
    let body_bytes = || runs.iter().map(|run| run.body.get_byte_count());
    let parent_counts = runs.iter().map(|run| run.header.parents.len());
    runs.len() <= MAX_LIVE_RUN_COUNT
        && runs.iter().all(has_small_header)
        && parent_counts.sum::<usize>() <= MAX_LIVE_PARENT_COUNT
        && body_bytes().sum::<usize>() <= MAX_LIVE_BODY_BYTES
}
