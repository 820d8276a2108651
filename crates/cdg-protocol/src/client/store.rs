//! What the client state machine needs from a replica's store.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{BlobId, Chunk, DecodeError, Run, RunHeader};
use cdg_graph::ActorId;

use crate::{Cursor, DeltaRange};

const FORMAT_VERSION: u8 = 1;

/// What a store knows about its thread's log. The encoding is `version generation cursor cursor`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncState {
    /// Counts resets, so that progress from before a reset is not recorded after it.
    generation: u64,
    /// The store holds this prefix of the log.
    pub(super) downloaded: Cursor,
    /// This prefix of the log holds every delta that the store counts as acknowledged.
    pub(super) acknowledged: Cursor,
}

impl SyncState {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        write_varint(&mut output, self.generation);
        self.downloaded.encode(&mut output);
        self.acknowledged.encode(&mut output);
        output
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        let state = Self {
            generation: reader.read_varint()?,
            downloaded: Cursor::decode(reader)?,
            acknowledged: Cursor::decode(reader)?,
        };
        reader.expect_end().map(|()| state)
    }

    /// Takes the further cursors of `other`. Returns false, and changes nothing, if a reset lies
    /// between the two states.
    #[must_use]
    pub fn merge(&mut self, other: &Self) -> bool {
        if self.generation == other.generation {
            self.downloaded.advance_to(other.downloaded);
            self.acknowledged.advance_to(other.acknowledged);
        }
        self.generation == other.generation
    }

    pub fn reset(&mut self) {
        *self = Self {
            generation: self.generation + 1,
            ..Self::default()
        };
    }
}

#[derive(Clone, Debug)]
pub enum Payload {
    Chunk {
        chunk: Chunk,
        headers: Vec<RunHeader>,
    },
    /// A live edit.
    Runs(Vec<Run>),
}

impl Payload {
    pub fn into_chunk(self) -> (Chunk, Vec<RunHeader>) {
        match self {
            Self::Chunk { chunk, headers } => (chunk, headers),
            Self::Runs(runs) => (
                Chunk::encode(&runs),
                runs.into_iter().map(|run| run.header).collect(),
            ),
        }
    }

    pub fn list_headers(&self) -> impl Iterator<Item = &RunHeader> {
        let (headers, runs): (&[RunHeader], &[Run]) = match self {
            Self::Chunk { headers, .. } => (headers, &[]),
            Self::Runs(runs) => (&[], runs),
        };
        headers.iter().chain(runs.iter().map(|run| &run.header))
    }
}

/// One entry of the thread's log.
#[derive(Clone, Debug)]
pub struct Download {
    pub payload: Payload,
    /// The authenticated uploader of every delta in the payload. It is empty for redactions that
    /// arrive ahead of their own entry.
    pub uploaders: Vec<(DeltaRange, Arc<str>)>,
}

#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// In log order. They may hold runs that the store has.
    pub downloads: Vec<Download>,
    /// The lengths that the host has acknowledged. An actor may repeat.
    pub acknowledged: Vec<(ActorId, u32)>,
    pub state: SyncState,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("another process reset the store's sync state")]
    Stale,
    #[error("{0}")]
    Corrupt(String),
    #[error("{0}")]
    Storage(String),
}

/// The store of one thread. Beside deltas and blobs, it keeps a [`SyncState`] and the acknowledged
/// length of each actor. Several processes may share it.
pub trait ReplicaStore {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError>;

    /// Lists the unacknowledged deltas of each actor that has some, oldest actor first.
    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError>;

    /// Reads, in save order, the chunks that hold an unacknowledged delta whose sequence number is
    /// at least `get_sent_length` of its actor. Stops once they reach `max_bytes`.
    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Chunk>, StoreError>;

    /// Reads the unacknowledged redactions whose actor has a `get_sent_length` of 0.
    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>, StoreError>;

    /// In one transaction: merges the sync state, or fails with [`StoreError::Stale`]; stores the
    /// new runs; and raises the acknowledged lengths. Returns the number of new deltas.
    ///
    /// Each range in [`Download::uploaders`] that continues an acknowledged prefix extends it, up
    /// to the first stored run that differs from the downloaded one.
    fn commit_progress(&mut self, progress: Progress) -> Result<u64, StoreError>;

    /// In one transaction: resets the sync state, and makes every delta unacknowledged.
    fn reset_progress(&mut self) -> Result<(), StoreError>;

    /// Returns whether the blob is stored or redacted.
    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError>;

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>, StoreError>;

    /// Saves verified blobs, before the deltas that need them. `None` marks a redacted blob.
    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError>;

    /// Returns whether any blob is stored. If none is, [`Self::erase_blobs`] is not called.
    fn has_blobs(&mut self) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Erases those of `ids` that are stored, because the cluster has erased them.
    fn erase_blobs(&mut self, _ids: &[BlobId]) -> Result<(), StoreError> {
        Ok(())
    }
}
