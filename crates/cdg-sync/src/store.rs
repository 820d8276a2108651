//! What the client state machine needs from a replica's store.

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Chunk, DecodeError, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::{ClusterId, DeltaRange, DeltaRanges, RunSummary, UploaderRecord};

use super::SyncState;

/// Runs in causal order.
#[derive(Clone, Debug)]
pub enum Payload {
    /// It may lack its transcript, unless it holds a redaction that the store lacks.
    Chunk(Chunk),
    Runs(Vec<Run>),
}

impl Payload {
    pub fn to_chunk(&self) -> Chunk {
        match self {
            Self::Chunk(chunk) => chunk.clone(),
            Self::Runs(runs) => Chunk::encode(runs),
        }
    }

    pub fn has_transcript(&self) -> bool {
        !matches!(self, Self::Chunk(chunk) if !chunk.has_transcript())
    }

    /// Fails for a chunk without its transcript.
    pub fn into_runs(self) -> Result<Vec<Run>, DecodeError> {
        match self {
            Self::Chunk(chunk) => chunk.decode_runs(),
            Self::Runs(runs) => Ok(runs),
        }
    }
}

/// One entry of the thread's log, which the host has validated.
#[derive(Clone, Debug)]
pub struct Download {
    pub payload: Payload,
    pub summary: RunSummary,
    /// The uploader of every delta in the payload. It is empty for an entry that was fetched only
    /// for its transcript.
    pub uploaders: Vec<(DeltaRange, UploaderRecord)>,
}

/// Applied in the order of its fields.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub state: SyncState,
    /// The lengths that the host has acknowledged. An actor may repeat.
    pub acknowledged: Vec<(ActorId, u32)>,
    /// What the host recorded for this replica's uploads.
    pub uploaders: Vec<(DeltaRange, UploaderRecord)>,
    /// In causal order. They may hold deltas that the store has, also as the first part of a run.
    pub downloads: Vec<Download>,
    /// Transcript parts, each with a delta of its chunk. One that fits no stored files part is
    /// ignored.
    pub transcripts: Vec<(DeltaId, Bytes)>,
}

/// A stored chunk that lacks its transcript.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingTranscript {
    pub ranges: DeltaRanges,
    pub decoded_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("another process reset the store's sync state")]
    Stale,
    #[error("{}", super::Cause::UnconfirmedName)]
    UnconfirmedName,
    /// The store's own check of its thread name is running or has failed.
    #[error("{error}")]
    NameCheck {
        error: super::SyncError,
        has_progress: bool,
    },
    #[error("{0}")]
    Corrupt(String),
    #[error("{0}")]
    Storage(String),
}

/// The store of one thread. Beside deltas and blobs, it keeps a [`SyncState`], the acknowledged
/// length of each actor, and the uploaders of deltas. Several processes may share it.
pub trait ReplicaStore {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError>;

    /// Lists the unacknowledged deltas of each actor that has some, oldest actor first.
    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError>;

    /// Reads, in commit order and in their stored form, the saves and chunks that hold an
    /// unacknowledged delta whose sequence number is at least `get_sent_length` of its actor. They
    /// may hold other deltas too. Stops once their decoded size reaches `max_bytes`.
    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Payload>, StoreError>;

    /// Reads the unacknowledged redactions whose actor has a `get_sent_length` of 0.
    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>, StoreError>;

    /// Reads the save or the chunk that holds the delta `id`.
    fn read_payload(&mut self, id: DeltaId) -> Result<Option<Payload>, StoreError>;

    /// Lists the recorded uploaders that overlap `range`, in ascending order.
    fn list_uploaders(
        &mut self,
        range: DeltaRange,
    ) -> Result<Vec<(DeltaRange, UploaderRecord)>, StoreError>;

    /// Lists the chunks that lack their transcripts, in commit order.
    fn list_pending_transcripts(&mut self) -> Result<Vec<PendingTranscript>, StoreError>;

    /// Takes or renews the right to run a large download for all processes that share the store.
    /// Returns false while another process has it. It only saves bandwidth.
    fn acquire_download_lease(&mut self) -> bool {
        true
    }

    fn release_download_lease(&mut self) {}

    /// Removes the redacted bytes that an earlier, failed erasure has left on disk.
    fn finish_erasure(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Notes in the lease that its holder's transfer has advanced since it took the lease.
    fn mark_download_progress(&mut self) {}

    /// Returns whether the lease's holder has called [`Self::mark_download_progress`].
    fn has_download_progress(&mut self) -> bool {
        false
    }

    /// Stores `progress` in one transaction, and returns the number of new deltas. After an error
    /// nothing has changed, and the call may be repeated.
    ///
    /// - If [`SyncState::merge`] fails, the error is [`StoreError::Stale`].
    /// - The downloads that have transcripts complete each pending chunk that they cover together.
    /// - Each range in [`Download::uploaders`] that continues an acknowledged prefix extends it, up
    ///   to the first delta that was stored before and differs from the downloaded one. Without both
    ///   transcripts, deltas count as different.
    /// - An uploader replaces the one that was recorded for the same delta.
    /// - The store's redactions are applied to downloads and to transcripts.
    fn commit_progress(&mut self, progress: &Progress) -> Result<u64, StoreError>;

    /// In one transaction: calls [`SyncState::reset`], and makes every delta unacknowledged. The
    /// recorded uploaders stay.
    fn reset_progress(&mut self, cluster: ClusterId) -> Result<(), StoreError>;

    /// Calls [`SyncState::clear_downloads`]. Deltas and acknowledgements stay.
    fn clear_downloads(&mut self) -> Result<(), StoreError>;

    /// Lists the headers of all runs that need blobs or redact them. It is called once for each new
    /// timeline, so it may read the whole store.
    fn list_blob_headers(&mut self) -> Result<Vec<RunHeader>, StoreError>;

    /// Lists those headers in order to upload their blobs to a cluster that may have lost them.
    fn list_offered_blob_headers(&mut self) -> Result<Vec<RunHeader>, StoreError> {
        self.list_blob_headers()
    }

    /// Replaces or removes the pieces of an unfinished download. They are a cache, so this need not
    /// be durable and may fail silently.
    fn replace_partial_download(&mut self, _bytes: Option<&[u8]>) {}

    fn read_partial_download(&mut self) -> Option<Bytes> {
        None
    }

    /// As [`Self::replace_partial_download`], for the record of the chunks that are partly uploaded.
    fn replace_partial_upload(&mut self, _bytes: Option<&[u8]>) {}

    fn read_partial_upload(&mut self) -> Option<Vec<u8>> {
        None
    }

    /// Returns whether the blob is stored or redacted.
    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError>;

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>, StoreError>;

    /// Saves downloaded blobs, before the deltas that need them. `None` marks a redacted blob.
    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError>;

    /// Returns whether any blob is stored. If none is, [`Self::erase_blobs`] is not called.
    fn has_blobs(&mut self) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Erases those of `ids` that are stored, and `ranges`, because the cluster has erased them. The
    /// store keeps the ranges, and also applies them to a blob that is saved later.
    fn erase_blobs(&mut self, _ids: &[BlobId], _ranges: &[BlobRange]) -> Result<(), StoreError> {
        Ok(())
    }

    /// Lists the blobs that were saved with redacted ranges, so that their hashes were not checked.
    fn list_unverified_blobs(&mut self) -> Result<Vec<BlobId>, StoreError> {
        Ok(Vec::new())
    }

    /// Replaces one of those by `content`, which the cluster has verified, and stops listing it.
    fn replace_unverified_blob(&mut self, _id: BlobId, _content: Bytes) -> Result<(), StoreError> {
        Ok(())
    }

    /// Lists the blobs and the ranges that the store has erased for the redactions of other threads.
    fn list_foreign_erasures(&mut self) -> Result<(Vec<BlobId>, Vec<BlobRange>), StoreError> {
        Ok(Default::default())
    }

    /// Lists the IDs of the project's removed fingerprints, which a restored cluster may have lost.
    /// Returns `None` if this kind of store does not keep them.
    fn list_removal_ids(&mut self) -> Result<Option<Vec<BlobId>>, StoreError> {
        Ok(None)
    }

    /// Adds `ids` to those.
    fn save_removal_ids(&mut self, _ids: &[BlobId]) -> Result<(), StoreError> {
        Ok(())
    }

    /// Lists the redacted ranges of a blob.
    fn list_blob_ranges(&mut self, _id: &BlobId) -> Result<Vec<BlobRange>, StoreError> {
        Ok(Vec::new())
    }
}
