//! The local store: the durable bytes of one thread, shared by processes and threads.
//!
//! ```text
//! store.db     SQLite: chunk index, small chunks and blobs, acknowledgements, metadata
//! pack         append-only payloads of large commits, referenced from store.db
//! snapshots/   one checksummed cache file for each snapshot; safe to delete
//! saved        lower bounds on the saved commits and runs, to detect their loss
//! *.lock       empty files that carry advisory locks
//! ```
//!
//! Invariants:
//! - Each run is stored once, after its dependencies. Its ordinal is its *position*, which never
//!   changes. Chunk boundaries do change, because small chunks are repacked.
//! - The store holds a prefix of each actor's deltas, and a prefix of that is acknowledged.
//! - A payload is durable in `pack` before `store.db` refers to it.
//! - No file names a path, a process or a writer's identity, so a store can be moved or copied.

mod actors;
mod blobs;
mod boundary;
mod check;
mod chunks;
mod commit;
mod commit_number;
mod connections;
mod database;
mod erasure;
mod error;
mod listeners;
mod lock;
mod metadata;
mod pack;
mod redactions;
mod repack;
mod snapshots;
mod source;
mod sync_progress;
mod vfs;
mod watermark;

use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use actors::{ActorState, Counts, Upload};
pub use commit::{Batch, Commit};
pub use error::StoreError;
pub use listeners::Listener;
pub use vfs::{register_vfs, reserve_checksum_bytes};

use database::Database;
use error::{IoContext, Result};
use listeners::Listeners;
use pack::Pack;
use watermark::Watermark;

/// A handle to a local store. Clones share connections, locks and listeners.
#[derive(Clone)]
pub struct Store {
    shared: Arc<SharedState>,
}

struct SharedState {
    directory: PathBuf,
    thread: String,
    database: Database,
    pack: Pack,
    watermark: Watermark,
    listeners: Listeners,
}

impl Store {
    /// Opens the store of `thread` in `directory`, and creates it on first use.
    pub fn open(directory: &Path, thread: &str) -> Result<Self> {
        if !Database::exists(directory) {
            create_directory_durably(directory).add_context("create", directory)?;
            Database::create(directory, thread)?;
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

    /// Opens the store in `directory`, whichever thread it holds.
    pub fn open_existing(directory: &Path) -> Result<Self> {
        if !Database::exists(directory) {
            return Err(StoreError::NotFound(directory.to_owned()));
        }
        let directory = std::path::absolute(directory).add_context("resolve", directory)?;
        let watermark = Watermark::open(&directory)?;
        // It is read first, so that a concurrent save is not mistaken for a rollback.
        let saved = watermark.read_bounds();
        let (database, thread) = Database::open(&directory)?;
        if saved.is_some_and(|saved| database.get_last_commit().is_before(saved.commit)) {
            return Err(watermark.report_loss());
        }
        let shared = Arc::new(SharedState {
            pack: Pack::open(&directory)?,
            watermark,
            listeners: Listeners::default(),
            directory,
            thread,
            database,
        });
        let store = Self { shared };
        store.try_finish_erasure();
        if let Err(error) = store.flush_earlier_commits() {
            // A store on a full disk must still open for reading.
            tracing::debug!(%error, "failed to fsync the commits of an earlier process");
        }
        Ok(store)
    }

    /// A process can die between a commit and its fsync. Its caller then finds that write in the
    /// reopened store and does not repeat it, so it must be durable by then.
    fn flush_earlier_commits(&self) -> Result<()> {
        if self.extend_flush_to_all_runs()? {
            self.flush()?;
        }
        Ok(())
    }

    pub fn get_thread(&self) -> &str {
        &self.shared.thread
    }

    pub fn get_directory(&self) -> &Path {
        &self.shared.directory
    }

    /// Makes the next [`Store::flush`] also cover the runs that other processes have stored.
    /// Returns false if all runs are known to be durable already.
    pub fn extend_flush_to_all_runs(&self) -> Result<bool> {
        let SharedState {
            watermark,
            database,
            ..
        } = &*self.shared;
        let end_position = self.get_end_position()?;
        if watermark.read_bounds().map_or(0, |saved| saved.position) >= end_position {
            return Ok(false);
        }
        // All processes append to one log, so the fsync of an empty commit covers theirs.
        database.write(|_| Ok(()))?;
        watermark.record_save(end_position);
        Ok(true)
    }

    /// Makes every commit of this handle and its clones survive power loss.
    pub fn flush(&self) -> Result<()> {
        self.shared
            .watermark
            .advance_after(|| self.shared.database.flush())
    }
}

/// Creates `directory` and its missing ancestors, and syncs each new directory entry.
fn create_directory_durably(directory: &Path) -> std::io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    std::fs::create_dir_all(&directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(sync_path)
}

fn sync_path(path: &Path) -> std::io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
