//! Downloads a thread into a temporary store, as an ordinary client.
//!
//! A thread imports a whole repository and edits a few files. So a first download skips the content
//! of large imports, and a second one adds only the files that the thread has edited.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_client::sync::{ServerConfig, SyncDriver, SyncTimeout};
use cdg_client::{Replica, SpaceCheck, Store};
use cdg_core::Options;
use cdg_delta::{BlobId, BlobRange, FileId, Run, RunHeader, decode_manifest_part};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState};
use cdg_wire::{ClusterId, DeltaRange, UploaderRecord};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Result;
use crate::extraction::list_runs;

pub const SYNC_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(10));
/// A manifest part with at most this many files costs less than a second download.
const MAX_EAGER_FILE_COUNT: usize = 16;

struct BlobSelection {
    is_optional: Box<dyn Fn(&BlobId) -> bool + Send>,
    imported_files: FxHashMap<FileId, BlobId>,
    skipped_blobs: FxHashSet<BlobId>,
    required_blobs: FxHashSet<BlobId>,
}

/// An imported file that the thread has not edited may be skipped if its blob `is_optional`.
pub fn download_thread(
    config: &ServerConfig,
    thread: &str,
    directory: &Path,
    has_space: &SpaceCheck,
    is_optional: impl Fn(&BlobId) -> bool + Send + 'static,
) -> Result<Replica> {
    let selection = Arc::new(Mutex::new(BlobSelection {
        is_optional: Box::new(is_optional),
        imported_files: FxHashMap::default(),
        skipped_blobs: FxHashSet::default(),
        required_blobs: FxHashSet::default(),
    }));
    let run_download = |name: &str| -> Result<Replica> {
        let store = Store::open_temporary(&directory.join(name), thread, has_space.clone())?;
        let sparse_store = SparseStore {
            store: store.clone(),
            selection: selection.clone(),
        };
        SyncDriver::start(config.clone(), thread.parse()?, sparse_store)?.sync(SYNC_TIMEOUT)?;
        let options = Options {
            is_parallel: false,
            ..Options::default()
        };
        Ok(Replica::with_options(store, "index", options)?)
    };
    let mut replica = run_download("first")?;
    if selection.lock().skipped_blobs.is_empty() {
        return Ok(replica);
    }
    let mut required_blobs = FxHashSet::default();
    for delta in list_runs(replica.get_document())? {
        let file = replica
            .get_document()
            .get_run_structure(delta)?
            .operation
            .get_file();
        required_blobs
            .extend(file.and_then(|file| selection.lock().imported_files.get(&file).copied()));
    }
    if required_blobs.is_empty() {
        return Ok(replica);
    }
    drop(replica);
    selection.lock().required_blobs = required_blobs;
    run_download("second")
}

/// Reports the skipped blobs as stored.
struct SparseStore {
    store: Store,
    selection: Arc<Mutex<BlobSelection>>,
}

macro_rules! delegate_to_store {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&mut self, $($argument: $type),*) -> Result<$result, StoreError> {
            ReplicaStore::$name(&mut self.store, $($argument),*)
        }
    )*};
}

impl ReplicaStore for SparseStore {
    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError> {
        let selection = self.selection.lock();
        let is_skipped =
            selection.skipped_blobs.contains(id) && !selection.required_blobs.contains(id);
        Ok(is_skipped || self.store.contains_blob(id)?)
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        let parts = blobs
            .iter()
            .filter_map(|(_, content)| decode_manifest_part(content.as_ref()?).ok());
        let mut selection = self.selection.lock();
        for entry in parts
            .filter(|entries| entries.len() > MAX_EAGER_FILE_COUNT)
            .flatten()
        {
            if !(selection.is_optional)(&entry.blob) {
                continue;
            }
            selection
                .imported_files
                .insert(FileId::derive(&entry.path, entry.blob), entry.blob);
            selection.skipped_blobs.insert(entry.blob);
        }
        ReplicaStore::save_blobs(&mut self.store, blobs)
    }

    delegate_to_store! {
        get_sync_state() -> SyncState;
        list_unacknowledged() -> Vec<DeltaRange>;
        read_unacknowledged(lengths: &dyn Fn(ActorId) -> u32, max_bytes: usize) -> Vec<Payload>;
        read_unacknowledged_redactions(lengths: &dyn Fn(ActorId) -> u32) -> Vec<Run>;
        read_payload(id: DeltaId) -> Option<Payload>;
        list_uploaders(range: DeltaRange) -> Vec<(DeltaRange, UploaderRecord)>;
        list_pending_transcripts() -> Vec<PendingTranscript>;
        commit_progress(progress: &Progress) -> u64;
        reset_progress(cluster: ClusterId) -> ();
        clear_downloads() -> ();
        list_blob_headers() -> Vec<RunHeader>;
        read_blob(id: &BlobId) -> Option<Bytes>;
        has_blobs() -> bool;
        erase_blobs(ids: &[BlobId], ranges: &[BlobRange]) -> ();
        list_blob_ranges(id: &BlobId) -> Vec<BlobRange>;
    }
}
