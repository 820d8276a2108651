//! A session's uploads that are not proposed yet.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_delta::Run;
use cdg_wire::{
    BlobReceipt, ContentHash, DeltaRange, Refusal, RunDigest, RunSummary, Upload, UploaderRecord,
    Uploaders, ValidUpload,
};

use crate::admission::{Grant, Stage, WriteClass};
use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::items::StagedItem;
use crate::log_reader::Locator;
use crate::pieces::UploadedChunk;
use crate::secret_check::SecretMatches;

/// What the frames before an upload say about it.
#[derive(Default)]
pub(crate) struct UploadProofs {
    pub blob_receipt: BlobReceipt,
    pub former_uploaders: Uploaders,
}

pub(crate) enum UploadStep {
    Upload(Upload, UploadProofs),
    /// The client sends no more before the reply. `byte_count` is 0 if it has not named the size.
    Announcement {
        hash: ContentHash,
        byte_count: usize,
    },
    Piece {
        hash: ContentHash,
        offset: u32,
        bytes: Bytes,
    },
    Backfill {
        offset: u64,
        upload: Upload,
    },
    Digest(RunDigest),
}

impl UploadStep {
    pub(super) fn get_class(&self) -> WriteClass {
        match self {
            Self::Digest(_) => WriteClass::Essential,
            Self::Upload(Upload::Valid(upload), _) if !upload.summary.redactions.is_empty() => {
                WriteClass::Essential
            }
            Self::Upload(Upload::Valid(upload), _) if upload.live_runs.is_some() => {
                WriteClass::Live
            }
            _ => WriteClass::Bulk,
        }
    }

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
                Self::Backfill { upload, .. } => get_upload_bytes(upload),
                Self::Announcement { .. } => 0,
                Self::Piece { bytes, .. } => bytes.len(),
                Self::Digest(digest) => size_of_val(&digest.ranges[..]),
            }
    }
}

/// A valid upload on its way into the log.
pub(crate) struct Candidate {
    pub upload: ValidUpload,
    /// The stored pieces that hold exactly `upload`'s chunk.
    pub item: Option<StagedItem>,
    /// Whether no delta of the client's upload has been removed as a duplicate.
    pub is_whole: bool,
    /// Whether the log's redactions have been applied to it.
    pub is_redacted: bool,
    pub former_uploaders: Vec<(DeltaRange, UploaderRecord)>,
    pub has_blob_receipt: bool,
    /// The version of the thread's cached fingerprints at the start of its last secret check.
    pub fingerprint_version: u64,
}

impl Candidate {
    /// Returns a candidate that names no blob and has no stored pieces.
    pub fn new(upload: ValidUpload) -> Self {
        Self {
            upload,
            item: None,
            is_whole: true,
            is_redacted: false,
            former_uploaders: Vec::new(),
            has_blob_receipt: true,
            fingerprint_version: 0,
        }
    }
}

/// An upload that waits for the redaction of its secrets.
pub(crate) enum CheckedUpload {
    Append(Box<Candidate>),
    /// It has the text of the entry at this offset.
    Backfill(u64, UploadedChunk),
}

impl CheckedUpload {
    pub fn get_item(&self) -> Option<StagedItem> {
        match self {
            Self::Append(candidate) => candidate.item,
            Self::Backfill(_, chunk) => chunk.get_item(),
        }
    }
}

/// What a client's chunk is for.
pub(crate) enum ChunkPurpose {
    Append(UploadProofs),
    /// It has the text of the entry at this offset.
    Backfill(u64),
}

/// What a blocked step has waited for, with the state that it needs to continue.
pub(crate) enum StepEvent {
    /// The admission controller lets the step run.
    Admitted(Box<UploadStep>),
    /// A job can read the chunk.
    ChunkReadable(UploadedChunk, ChunkPurpose),
    /// With the follower's confirmation, if it has sent one in time.
    FollowerAnswered(StagedItem, UploadProofs, Option<Box<(RunSummary, u64)>>),
    Validated {
        item: Option<StagedItem>,
        proofs: UploadProofs,
        /// Whether the job has counted in the thread's `validation_count`.
        is_local: bool,
        /// `None` if the pieces of the chunk were erased.
        result: Result<Option<Box<ValidUpload>>, Refusal>,
    },
    SecretsSearched {
        upload: CheckedUpload,
        /// The version of the thread's cached fingerprints when the job was created.
        fingerprint_version: u64,
        result: Result<SecretMatches, Refusal>,
    },
    /// With the redactions that are not proposed yet.
    RedactionsCommitted(CheckedUpload, Vec<Run>),
    DigestChecked {
        hash: [u8; 16],
        is_match: Result<bool, Refusal>,
    },
    /// A job can read the deltas that the candidate repeats.
    DuplicatesReadable(Box<Candidate>),
    DuplicatesRemoved(Box<Reconciliation>),
    Backfilled {
        offset: u64,
        item: Option<StagedItem>,
        /// `None` if the pieces of the chunk were erased.
        offered_ranges: Result<Option<Vec<DeltaRange>>, Refusal>,
    },
}

/// The comparison of a candidate with the deltas of the log that have its IDs.
pub(crate) struct Reconciliation {
    pub candidate: Candidate,
    pub known_deltas: Locator,
    /// The thread's content version when the job was created.
    pub content_version: u64,
    /// The redacted new deltas, and the number of known runs.
    pub result: Result<(Option<ValidUpload>, usize), Refusal>,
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
    /// What waits for a window of the admission controller. Most sessions never have one.
    pub(super) waiting_step: Option<Box<UploadStep>>,
    /// Held from the answer to an announcement until its upload has arrived.
    pub(super) transfer_grant: Option<Grant>,
    /// Held from the start of the running step until its commit.
    pub(super) commit_grant: Option<Grant>,
}

impl UploadState {
    /// Keeps `grant`, and returns the one that it replaces.
    pub fn replace_grant(&mut self, grant: Grant) -> Option<Grant> {
        match grant.stage {
            Stage::Transfer => self.transfer_grant.replace(grant),
            Stage::Commit => self.commit_grant.replace(grant),
        }
    }

    /// Returns whether the running step is the session's first, so that no reply precedes its own.
    pub fn is_first_step(&self) -> bool {
        self.accepted_count == 1
    }
}
