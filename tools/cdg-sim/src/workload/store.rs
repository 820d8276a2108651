//! A client store that can be full or shared, and that checks what the sync client writes to it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{
    MemoryStore, Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState,
};
use cdg_wire::{ClusterId, DeltaRange, UploaderRecord};

use crate::{Check, Violation};

/// Splits a small backlog into many uploads, so that faults fall between them.
const MAX_READ_BYTES: usize = 256;
const LEASE_DURATION: Duration = Duration::from_secs(2);

/// The actor of the process that holds a lease, and its expiry time.
type Lease = Option<(ActorId, Duration)>;

/// What the processes on one store share.
#[derive(Clone, Default)]
pub(super) struct SharedStore {
    pub content: RefCell<MemoryStore>,
    pub download_lease: Cell<Lease>,
}

pub(super) struct CheckedStore<'a> {
    pub store: &'a mut MemoryStore,
    pub download_lease: &'a Cell<Lease>,
    pub actor: ActorId,
    pub time: Duration,
    pub is_cluster_restored: bool,
    pub is_full: bool,
    /// The sync client would retry after an error, so a failed check is reported here.
    pub violation: Option<Violation>,
}

impl CheckedStore<'_> {
    fn check_space(&self) -> Result<(), StoreError> {
        if self.is_full {
            Err(StoreError::Storage("simulated full disk".to_owned()))
        } else {
            Ok(())
        }
    }
}

impl ReplicaStore for CheckedStore<'_> {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError> {
        self.store.get_sync_state()
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError> {
        self.store.list_unacknowledged()
    }

    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Payload>, StoreError> {
        self.store
            .read_unacknowledged(get_sent_length, max_bytes.min(MAX_READ_BYTES))
    }

    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>, StoreError> {
        self.store.read_unacknowledged_redactions(get_sent_length)
    }

    fn read_payload(&mut self, id: DeltaId) -> Result<Option<Payload>, StoreError> {
        self.store.read_payload(id)
    }

    fn list_uploaders(
        &mut self,
        range: DeltaRange,
    ) -> Result<Vec<(DeltaRange, UploaderRecord)>, StoreError> {
        self.store.list_uploaders(range)
    }

    fn list_pending_transcripts(&mut self) -> Result<Vec<PendingTranscript>, StoreError> {
        self.store.list_pending_transcripts()
    }

    fn list_blob_headers(&mut self) -> Result<Vec<RunHeader>, StoreError> {
        self.store.list_blob_headers()
    }

    fn acquire_download_lease(&mut self) -> bool {
        let is_available = (self.download_lease.get())
            .is_none_or(|(holder, expiry_time)| holder == self.actor || expiry_time <= self.time);
        if is_available {
            self.download_lease
                .set(Some((self.actor, self.time + LEASE_DURATION)));
        }
        is_available
    }

    fn release_download_lease(&mut self) {
        (self.download_lease).update(|lease| lease.filter(|&(holder, _)| holder != self.actor));
    }

    fn commit_progress(&mut self, progress: &Progress) -> Result<u64, StoreError> {
        self.check_space()?;
        let result = self.store.commit_progress(progress);
        result.inspect_err(|error| {
            if *error != StoreError::Stale {
                self.violation = Some(Violation::new(Check::CausalOrder, error));
            }
        })
    }

    /// Only a restore may invalidate a cursor.
    fn reset_progress(&mut self, cluster: ClusterId) -> Result<(), StoreError> {
        let detail = "the host's log does not contain a cursor that the host has issued";
        if !self.is_cluster_restored {
            self.violation = Some(Violation::new(Check::Durability, detail));
        }
        self.store.reset_progress(cluster)
    }

    fn clear_downloads(&mut self) -> Result<(), StoreError> {
        self.store.clear_downloads()
    }

    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError> {
        self.store.contains_blob(id)
    }

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>, StoreError> {
        self.store.read_blob(id)
    }

    fn has_blobs(&mut self) -> Result<bool, StoreError> {
        self.store.has_blobs()
    }

    fn list_blob_ranges(&mut self, id: &BlobId) -> Result<Vec<BlobRange>, StoreError> {
        self.store.list_blob_ranges(id)
    }

    fn erase_blobs(&mut self, ids: &[BlobId], ranges: &[BlobRange]) -> Result<(), StoreError> {
        self.store.erase_blobs(ids, ranges)
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        self.check_space()?;
        self.store.save_blobs(blobs)
    }
}
