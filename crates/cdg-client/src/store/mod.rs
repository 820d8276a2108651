//! The local store: the durable bytes of one thread, shared by processes and threads.
//!
//! ```text
//! N.log        the only source of truth: generation N of the append-only log of commits
//! data/        large and sealed payloads, to which the log refers
//! snapshots/   one checksummed cache file for each snapshot; safe to delete
//! watermark    a lower bound on the durable commits, to detect their loss
//! *.lease      empty files that carry leases
//! store.db     an empty database that makes a format 1 process refuse the store
//! ```
//!
//! Invariants:
//! - Each delta is stored after its dependencies. Chunk and run boundaries change when the log is sealed.
//! - The store holds a prefix of each actor's deltas, and a prefix of that is acknowledged.
//! - A data file is durable before a commit refers to it.
//! - No file names an absolute path, a process or a writer's identity, so a store can be moved or copied.

mod actors;
mod backlog;
mod blobs;
mod check;
mod chunks;
mod commit;
mod damaged_blobs;
mod data_files;
mod digest_search;
mod direct_io;
mod disk;
mod duplicates;
mod erased_digests;
mod erasure;
mod error;
#[cfg(test)]
mod failed_appends;
mod format1;
mod items;
mod joining;
mod lease;
mod listeners;
mod log;
mod log_file;
mod metadata;
mod missing_blobs;
mod name_resolver;
mod outline;
mod plan;
mod ranges;
mod recent_chunks;
mod record;
mod redactions;
mod seal;
#[cfg(test)]
mod simulation;
mod snapshots;
mod source;
mod state;
mod sync_progress;
mod temporary;
mod usage_lock;
mod users;
mod watermark;

use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};

pub use actors::{ActorState, Counts};
pub use chunks::NewChunks;
pub use commit::{Batch, Commit, Fence};
pub use digest_search::{ErasedDigest, FRAGMENT_BYTES, find_digest_matches};
pub use error::StoreError;
pub use format1::register_vfs;
pub use lease::{Lease, LeaseKind};
pub use listeners::Listener;
pub use metadata::RequestKey;
pub use sync_progress::NameCheckId;
pub use temporary::SpaceCheck;
pub use usage_lock::{PENDING_PREFIX, Retirement, revoke_retirement};
pub use users::Upload;

use data_files::{DATA_DIRECTORY, DataFiles};
use disk::{Disk, SystemDisk, create_directory_durably};
use error::{IoContext, Result};
use listeners::Listeners;
use log::Log;
use log_file::{create_log_file, find_last_generation};
use parking_lot::MappedMutexGuard;
use state::{Edit, Identity, State};

use crate::head_view_slot::HeadViewSlot;

/// A handle to a local store. Clones share its state and its listeners.
#[derive(Clone)]
pub struct Store {
    shared: Arc<SharedState>,
    /// Held while the sync client of this handle runs a large download.
    download_lease: Option<Arc<Lease>>,
    /// See [`Self::with_name_check`].
    checks_name: bool,
    /// See [`Self::with_free_name`].
    free_name_check: Option<NameCheckId>,
    /// See [`Self::with_name_resolver`].
    name_resolver: Option<Arc<name_resolver::NameResolver>>,
    is_name_check_due: bool,
    /// See [`Self::set_fence`].
    fence: std::sync::Weak<Fence>,
}

struct SharedState {
    disk: Arc<dyn Disk>,
    tuning: Tuning,
    directory: PathBuf,
    thread: String,
    cache_key: u64,
    log: Log,
    files: DataFiles,
    recent_chunks: recent_chunks::RecentChunks,
    blob_store: Option<Store>,
    listeners: Listeners,
    head_view_slot: Arc<HeadViewSlot>,
    /// Holds the migrated copy of a read-only store.
    temporary_directory: OnceLock<tempfile::TempDir>,
}

#[derive(Clone, Copy)]
struct Tuning {
    /// The growth of the log after which it is sealed. Opening replays at most about this much.
    seal_interval_bytes: u64,
    /// A batch with this many payload bytes gets a data file, at the cost of two more fsyncs.
    min_data_file_bytes: usize,
    /// The least growth for which a backlog is encoded. The upload encodes fewer deltas in a few milliseconds.
    min_backlog_delta_count: u64,
}

const TUNING: Tuning = Tuning {
    seal_interval_bytes: 256 << 10,
    min_data_file_bytes: 64 << 10,
    min_backlog_delta_count: 2048,
};

impl Store {
    /// Returns whether `directory` holds a store, of any format.
    pub fn exists(directory: &Path) -> bool {
        format1::has_database(directory)
            || matches!(find_last_generation(&SystemDisk, directory), Ok(Some(_)))
    }

    /// Opens the store of `thread` in `directory`, and creates it on first use.
    pub fn open(directory: &Path, thread: &str) -> Result<Self> {
        Self::open_or_create(directory, thread, None)
    }

    /// As [`Self::open`], but new blobs go to the blob store in `blob_directory`, which any number of
    /// threads can share. The store records that directory, relative to its own.
    pub fn open_with_shared_blobs(
        directory: &Path,
        thread: &str,
        blob_directory: &Path,
    ) -> Result<Self> {
        Self::open(blob_directory, "")?;
        create_directory_durably(&resolve_path(directory)?).add_context("create", directory)?;
        let relative_path = compute_relative_path(directory, blob_directory)?;
        let store = Self::open_or_create(directory, thread, Some(relative_path.clone()))?;
        if store.shared.blob_store.is_some() || store.is_read_only() {
            return Ok(store);
        }
        store.change_identity(|identity| identity.blob_directory = Some(relative_path.clone()))
    }

    /// Makes the store hold `thread`, and returns a new handle. Other handles keep the old name.
    pub fn rename_thread(&self, thread: &str) -> Result<Self> {
        self.change_identity(|identity| identity.thread = thread.to_owned())
    }

    fn change_identity(&self, change: impl Fn(&mut Identity)) -> Result<Self> {
        self.shared.log.commit(|state, _| {
            let mut identity = state.identity.clone();
            identity.iter_mut().for_each(&change);
            Ok(identity.map(|identity| vec![Edit::SetIdentity(identity)]))
        })?;
        self.flush()?;
        Self::open_existing(self.get_directory())
    }

    fn open_or_create(
        directory: &Path,
        thread: &str,
        blob_directory: Option<PathBuf>,
    ) -> Result<Self> {
        if !Self::exists(directory) {
            let directory = &resolve_path(directory)?;
            create_directory_durably(&directory.join(DATA_DIRECTORY))
                .add_context("create", directory)?;
            create_first_log_file(&SystemDisk, directory, thread, blob_directory)?;
            format1::write_refusal_database(directory)?;
        }
        let store = Self::open_existing(directory)?;
        if store.get_thread() != thread {
            return Err(StoreError::ThreadMismatch {
                directory: directory.to_owned(),
                stored: store.get_thread().to_owned(),
                requested: thread.to_owned(),
            });
        }
        Ok(store)
    }

    /// Opens the store in `directory`, whichever thread it holds, and migrates it from format 1.
    pub fn open_existing(directory: &Path) -> Result<Self> {
        if !Self::exists(directory) {
            return Err(StoreError::NotFound(directory.to_owned()));
        }
        let directory = resolve_path(directory)?;
        if let Some(copy) = format1::migrate_read_only_store(&directory)? {
            let store = Self::open_existing(copy.path())?;
            store.shared.log.refuse_writes();
            store.shared.temporary_directory.get_or_init(|| copy);
            return Ok(store);
        }
        format1::migrate_store(&directory)?;
        let had_watermark = directory.join(watermark::WATERMARK_FILE).exists();
        let store = Self::open_on_disk(Arc::new(SystemDisk), directory, TUNING)?;
        if let Err(error) = store.update_blob_epoch(had_watermark) {
            // A store on a full or read-only disk must still open.
            tracing::debug!(%error, "failed to record a possible loss of blobs");
        }
        Ok(store)
    }

    fn open_on_disk(disk: Arc<dyn Disk>, directory: PathBuf, tuning: Tuning) -> Result<Self> {
        let log = Log::open(disk.clone(), &directory, tuning.seal_interval_bytes)?;
        let identity = log.lock_state()?.identity.clone();
        let identity = identity.expect("an open log has an identity");
        let blob_directory = identity.blob_directory.map(|path| directory.join(path));
        let shared = Arc::new(SharedState {
            blob_store: (blob_directory.as_deref().map(Self::open_existing)).transpose()?,
            files: DataFiles::new(disk.clone(), &directory),
            recent_chunks: Default::default(),
            listeners: Listeners::default(),
            head_view_slot: Arc::default(),
            temporary_directory: OnceLock::new(),
            thread: identity.thread,
            cache_key: identity.cache_key,
            disk,
            tuning,
            directory,
            log,
        });
        let store = Self {
            shared,
            download_lease: None,
            checks_name: false,
            free_name_check: None,
            name_resolver: None,
            is_name_check_due: false,
            fence: Default::default(),
        };
        if !store.is_read_only() {
            store.try_finish_erasure();
        }
        // A process can die between a commit and its fsync. Its caller then finds that write in the
        // reopened store and does not repeat it, so it must be durable by then.
        if store.extend_flush_to_all_runs()?
            && let Err(error) = store.flush()
        {
            // A store on a full disk must still open for reading.
            tracing::debug!(%error, "failed to fsync the commits of an earlier process");
        }
        Ok(store)
    }

    pub fn get_thread(&self) -> &str {
        &self.shared.thread
    }

    pub fn get_directory(&self) -> &Path {
        &self.shared.directory
    }

    /// Returns whether the file system or the permissions allow only reads.
    pub fn is_read_only(&self) -> bool {
        self.shared.log.is_read_only()
    }

    /// Returns a hash of `bytes` that cannot be computed without the log.
    pub(crate) fn compute_cache_digest(&self, bytes: &[u8]) -> [u8; 32] {
        let key = blake3::derive_key("cdg cache digest", &self.shared.cache_key.to_le_bytes());
        blake3::keyed_hash(&key, bytes).into()
    }

    /// Makes the replicas of this handle and its clones read only what they have merged themselves.
    pub fn disable_head_views(&self) {
        self.shared.head_view_slot.disable_views();
    }

    pub(crate) fn get_head_view_slot(&self) -> &Arc<HeadViewSlot> {
        &self.shared.head_view_slot
    }

    fn lock_state(&self) -> Result<MappedMutexGuard<'_, State>> {
        self.shared.log.lock_state()
    }

    /// Makes the next [`Store::flush`] also cover the runs that other processes have stored.
    /// Returns false if all runs are known to be durable already.
    pub fn extend_flush_to_all_runs(&self) -> Result<bool> {
        self.shared.log.require_all_chunks()
    }

    /// Makes every commit of this handle and its clones survive power loss.
    pub fn flush(&self) -> Result<()> {
        self.shared.log.flush()
    }
}

fn create_first_log_file(
    disk: &dyn Disk,
    directory: &Path,
    thread: &str,
    blob_directory: Option<PathBuf>,
) -> Result<()> {
    let identity = Identity {
        thread: thread.to_owned(),
        blob_directory,
        cache_key: disk.generate_id(),
    };
    create_log_file(disk, directory, 1, (1, &[Edit::SetIdentity(identity)]))
}

fn resolve_path(path: &Path) -> Result<PathBuf> {
    std::path::absolute(path).add_context("resolve", path)
}

/// Returns the path from the directory `source` to the directory `target`.
fn compute_relative_path(source: &Path, target: &Path) -> Result<PathBuf> {
    let source = source.canonicalize().add_context("resolve", source)?;
    let target = target.canonicalize().add_context("resolve", target)?;
    let pairs = source.components().zip(target.components());
    let common_count = pairs.take_while(|(left, right)| left == right).count();
    let parents = (source.components().skip(common_count)).map(|_| Component::ParentDir);
    let path: PathBuf = (parents.chain(target.components().skip(common_count))).collect();
    match path.to_str() {
        Some(_) => Ok(path),
        None => Err(std::io::ErrorKind::InvalidFilename.into()).add_context("record", &target),
    }
}
