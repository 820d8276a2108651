//! A view of a store that a sync can only download into.

use bytes::Bytes;
use cdg_client::Store;
use cdg_delta::{BlobId, BlobRange, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState};
use cdg_wire::{ClusterId, DeltaRange, UploaderRecord};

type Result<T> = std::result::Result<T, StoreError>;

pub struct DownloadOnlyStore(pub Store);

macro_rules! delegate_to_store {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&mut self, $($argument: $type),*) -> $output {
            ReplicaStore::$name(&mut self.0, $($argument),*)
        }
    )*};
}

impl ReplicaStore for DownloadOnlyStore {
    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>> {
        Ok(Vec::new())
    }

    fn read_unacknowledged(
        &mut self,
        _: &dyn Fn(ActorId) -> u32,
        _: usize,
    ) -> Result<Vec<Payload>> {
        Ok(Vec::new())
    }

    fn read_unacknowledged_redactions(&mut self, _: &dyn Fn(ActorId) -> u32) -> Result<Vec<Run>> {
        Ok(Vec::new())
    }

    fn read_payload(&mut self, _: DeltaId) -> Result<Option<Payload>> {
        Ok(None)
    }

    /// With an empty list, the store would record that a restored cluster has all its blobs.
    fn list_offered_blob_headers(&mut self) -> Result<Vec<RunHeader>> {
        if self.0.get_counts()?.delta_count == 0 {
            return Ok(Vec::new());
        }
        Err(StoreError::Storage(
            "the cluster may have lost blobs of this thread; sync it first".into(),
        ))
    }

    delegate_to_store! {
        get_sync_state() -> Result<SyncState>;
        list_uploaders(range: DeltaRange) -> Result<Vec<(DeltaRange, UploaderRecord)>>;
        list_pending_transcripts() -> Result<Vec<PendingTranscript>>;
        commit_progress(progress: &Progress) -> Result<u64>;
        reset_progress(cluster: ClusterId) -> Result<()>;
        list_blob_headers() -> Result<Vec<RunHeader>>;
        clear_downloads() -> Result<()>;
        contains_blob(id: &BlobId) -> Result<bool>;
        read_blob(id: &BlobId) -> Result<Option<Bytes>>;
        save_blobs(blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<()>;
        has_blobs() -> Result<bool>;
        erase_blobs(ids: &[BlobId], ranges: &[BlobRange]) -> Result<()>;
        list_unverified_blobs() -> Result<Vec<BlobId>>;
        replace_unverified_blob(id: BlobId, content: Bytes) -> Result<()>;
        list_blob_ranges(id: &BlobId) -> Result<Vec<BlobRange>>;
    }
}
