//! A session's uploads that are not proposed yet.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_wire::{BlobReceipt, ContentHash, RunDigest, Upload, Uploaders};

use super::entry::ENTRY_OVERHEAD_BYTES;

/// What the frames before an upload say about it.
#[derive(Default)]
pub(super) struct UploadProofs {
    pub blob_receipt: BlobReceipt,
    pub former_uploaders: Uploaders,
}

pub(super) enum UploadStep {
    Upload(Upload, UploadProofs),
    Piece {
        hash: ContentHash,
        offset: u32,
        bytes: Bytes,
    },
    Fill {
        offset: u64,
        upload: Upload,
    },
    Digest(RunDigest),
}

impl UploadStep {
    pub(super) fn get_memory_bytes(&self) -> usize {
        let get_upload_bytes = |upload: &Upload| match upload {
            Upload::Chunk(chunk) => chunk.as_bytes().len(),
            Upload::Valid(upload) => upload.chunk.as_bytes().len(),
            Upload::Runs(_) | Upload::Pieces(_) => 0,
        };
        ENTRY_OVERHEAD_BYTES
            + match self {
                Self::Upload(upload, proofs) => {
                    get_upload_bytes(upload) + proofs.former_uploaders.get_memory_bytes()
                }
                Self::Fill { upload, .. } => get_upload_bytes(upload),
                Self::Piece { bytes, .. } => bytes.len(),
                Self::Digest(digest) => size_of_val(&digest.ranges[..]),
            }
    }
}

#[derive(Default)]
pub(super) struct UploadState {
    pub next_proofs: UploadProofs,
    /// The number of admitted steps, including the running one and those in `queue`.
    pub(super) accepted_count: u64,
    /// Later steps may depend on a refused one, so all are dropped until the next offer.
    pub is_refused: bool,
    /// Whether a step is waiting for a job or a commit.
    pub(super) is_blocked: bool,
    pub(super) queue: VecDeque<UploadStep>,
    /// The memory of the steps in `queue`, and of the running one, which has `running_bytes`.
    pub queued_bytes: usize,
    pub(super) running_bytes: usize,
}

impl UploadState {
    /// Returns whether the running step is the session's first, so that no reply precedes its own.
    pub fn is_first_step(&self) -> bool {
        self.accepted_count == 1
    }
}
