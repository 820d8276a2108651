//! A store, the document over it, and one writer.
//!
//! The store is authoritative: the document ingests a run only after the store has committed it,
//! whether this replica, the sync driver or another process wrote it. So a failed save leaves
//! nothing to roll back.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use cdg_core::{MAIN_BRANCH, Options, StateHash, Writer};
use cdg_delta::Chunk;
use cdg_graph::{ActorId, DeltaId, Frontier};

use crate::checkpoint::Checkpointer;
use crate::sync::StateHashReport;
use crate::{Batch, Document, Error, Store, StoreError, Transaction};

/// The snapshot file that holds the store's delta count at the last pass over all files.
const SNAPSHOT_PROGRESS: &str = "progress";
/// Replaying this many deltas takes a few milliseconds.
const MAX_UNCOVERED_DELTA_COUNT: u64 = 16_384;

/// Reads and edits one thread. Any number of replicas, in any processes, can share a store.
pub struct Replica {
    document: Document,
    writer: Writer,
    /// The document holds exactly the runs before this store position.
    end_position: u64,
    checkpointer: Checkpointer,
    is_flush_deferred: bool,
}

/// Returns `CDG_AUTHOR`, else the login name, else `unknown`.
pub fn get_default_author() -> String {
    let mut values = ["CDG_AUTHOR", "USER", "LOGNAME"]
        .into_iter()
        .flat_map(std::env::var);
    values
        .find(|name| !name.is_empty())
        .or_else(|| whoami::fallible::username().ok())
        .unwrap_or_else(|| "unknown".into())
}

impl Replica {
    /// Opens or creates the store of `thread`, on branch `main` and with a fresh actor.
    pub fn open(directory: &Path, thread: &str, author: &str) -> Result<Self, Error> {
        Self::from_store(Store::open(directory, thread)?, author)
    }

    pub fn from_store(store: Store, author: &str) -> Result<Self, Error> {
        Self::with_options(store, author, Options::default())
    }

    pub fn with_options(store: Store, author: &str, options: Options) -> Result<Self, Error> {
        let mut replica = Self::new_unrefreshed(store, author, options);
        replica.refresh().map(|_| replica)
    }

    /// Leaves it to the first read or write to ingest the store's deltas, and to report their damage.
    pub fn new_unrefreshed(store: Store, author: &str, options: Options) -> Self {
        let mut checkpointer = Checkpointer::default();
        let (document, end_position) = checkpointer
            .load_document(&store, options)
            .unwrap_or_else(|| (Document::new(store, options), 0));
        Self {
            document,
            writer: Writer::new(ActorId(rand::random()), author, MAIN_BRANCH),
            end_position,
            checkpointer,
            is_flush_deferred: false,
        }
    }

    pub fn get_store(&self) -> &Store {
        self.document.get_source()
    }

    /// Does a few milliseconds of the work of merging the runs that arrived since the last read.
    /// Call it during a large download. Returns whether another call has work at once.
    pub fn prepare_merges(&mut self) -> Result<bool, Error> {
        self.refresh()?;
        Ok(self.document.prepare_merges()?)
    }

    /// Ingests the runs that others have stored. Returns whether there were any.
    pub fn refresh(&mut self) -> Result<bool, Error> {
        let erasure_count = self.get_store().get_foreign_erasure_count()?;
        self.document.set_foreign_erasure_count(erasure_count);
        let start = self.end_position;
        self.get_store()
            .clone()
            .read_series(start, |positions, series| {
                self.document.ingest_series(&series)?;
                self.checkpointer.new_series_count += series.iter().len();
                self.end_position = positions.end;
                Ok::<_, Error>(())
            })?;
        Ok(self.end_position > start)
    }

    /// Refreshes the document and returns it.
    pub fn read(&mut self) -> Result<&mut Document, Error> {
        self.refresh()?;
        Ok(&mut self.document)
    }

    /// Returns the document as of the last refresh.
    pub fn get_document(&mut self) -> &mut Document {
        &mut self.document
    }

    pub fn get_branch(&self) -> &str {
        self.writer.get_branch()
    }

    /// Refreshes the document and returns the head of the current branch.
    pub fn get_head(&mut self) -> Result<Frontier, Error> {
        self.refresh()?;
        Ok(self.document.get_head(self.writer.get_branch())?)
    }

    /// Makes an existing `branch` current, and returns its head.
    pub fn switch_branch(&mut self, branch: &str) -> Result<Frontier, Error> {
        let head = self.read()?.get_head(branch)?;
        self.writer.set_branch(branch);
        Ok(head)
    }

    /// Forks `branch` from `version` or the current head, switches to it, and returns its head.
    pub fn create_branch(
        &mut self,
        branch: &str,
        version: Option<&[DeltaId]>,
        cause: Option<DeltaId>,
    ) -> Result<Frontier, Error> {
        let head = self.get_head()?;
        let previous_branch = self.writer.get_branch().clone();
        self.writer.set_branch(branch);
        self.document
            .begin_fork(
                &mut self.writer,
                version.unwrap_or(&head),
                cause,
                get_time_ms(),
            )
            .map(Transaction::finish)
            .map_err(Error::from)
            .and_then(|commit| self.save(commit, Batch::default()))
            .inspect_err(|_| self.writer.set_branch(&previous_branch))
    }

    pub fn rotate_actor(&mut self) -> ActorId {
        self.writer.rotate_actor()
    }

    /// Runs `build` at the head of the current branch and saves its writes atomically.
    pub fn write<T>(
        &mut self,
        build: impl FnOnce(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<T, Error> {
        Ok(self.write_at(None, build)?.0)
    }

    /// As [`Replica::write`], but at `version`, which is at or before the head. Also returns the
    /// version after the writes.
    pub fn write_at<T>(
        &mut self,
        version: Option<&[DeltaId]>,
        build: impl FnOnce(&mut Transaction) -> cdg_core::Result<T>,
    ) -> Result<(T, Frontier), Error> {
        self.write_batch_at(version, get_time_ms(), |transaction, _| {
            Ok(build(transaction)?)
        })
    }

    /// As [`Replica::write`], with a batch for metadata and blobs that commit with the writes.
    pub fn write_batch<T, E: From<Error>>(
        &mut self,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<T, E> {
        Ok(self.write_batch_at(None, get_time_ms(), build)?.0)
    }

    /// Combines [`Replica::write_at`] and [`Replica::write_batch`], for deltas made at the Unix
    /// time `time_ms`.
    pub fn write_batch_at<T, E: From<Error>>(
        &mut self,
        version: Option<&[DeltaId]>,
        time_ms: u64,
        build: impl FnOnce(&mut Transaction, &mut Batch) -> Result<T, E>,
    ) -> Result<(T, Frontier), E> {
        self.refresh()?;
        let mut batch = Batch::default();
        let mut transaction = self
            .document
            .begin_transaction(&mut self.writer, version, time_ms)
            .map_err(Error::from)?;
        let value = build(&mut transaction, &mut batch)?;
        let commit = transaction.finish();
        Ok((value, self.save(commit, batch)?))
    }

    /// Returns the state hash of `version`, and the report by which the host compares it with those
    /// of other replicas. There is no report if the cluster erased a blob that no known redaction
    /// names, because replicas that downloaded it earlier still show its content.
    pub fn compute_state_hash(
        &mut self,
        version: &Frontier,
    ) -> Result<(StateHash, Option<StateHashReport>), Error> {
        let hash = self.document.compute_state_hash(version)?;
        let report = StateHashReport {
            key: self.document.compute_state_key(version),
            hash: std::array::from_fn(|index| hash.0[index]),
        };
        let is_comparable =
            self.get_store().count_redacted_blobs()? == self.document.get_redacted_blob_count();
        Ok((hash, is_comparable.then_some(report)))
    }

    /// Makes writes return before their fsync, so that one [`Store::flush`] can cover several. The
    /// caller must not report a write as saved before that flush.
    pub fn defer_flushes(&mut self) {
        self.is_flush_deferred = true;
    }

    /// Merges each file with much history beyond its snapshot, and persists a new one, so that the
    /// next process opens any version quickly. Call it after bulk writes or a large download.
    pub fn save_snapshots(&mut self) -> Result<(), Error> {
        self.save_snapshots_while(|| true)
    }

    /// As [`Replica::save_snapshots`], but merges no further file once `should_continue` is false.
    pub fn save_snapshots_while(
        &mut self,
        should_continue: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let is_stale = self.are_snapshots_stale()?;
        self.checkpointer
            .save_if_due(&self.document, self.end_position)?;
        if !is_stale {
            self.document.save_snapshots()?;
            return Ok(());
        }
        if !self.document.update_snapshots(should_continue)? {
            return Ok(());
        }
        let delta_count = self.document.get_graph().get_delta_count().to_le_bytes();
        let blocks = [Bytes::copy_from_slice(&delta_count)];
        Ok(self.get_store().write_snapshot(
            SNAPSHOT_PROGRESS,
            &blocks,
            self.document.get_redaction_count(),
        )?)
    }

    /// Does one short step of [`Replica::save_snapshots`], which merges nothing: it saves the index
    /// and one file that is in memory, if they are due. Returns whether it saved a file.
    pub fn save_next_snapshot(&mut self) -> Result<bool, Error> {
        self.checkpointer
            .save_if_due(&self.document, self.end_position)?;
        Ok(self.document.save_costliest_snapshots(1)? > 0)
    }

    /// Returns whether the store has gained many deltas since any process last ran
    /// [`Replica::save_snapshots`] over all files.
    pub fn are_snapshots_stale(&mut self) -> Result<bool, Error> {
        let blocks = self
            .get_store()
            .read_snapshot(SNAPSHOT_PROGRESS)
            .unwrap_or_default();
        let covered_count = blocks.concat().try_into().map_or(0, u64::from_le_bytes);
        let delta_count = self.read()?.get_graph().get_delta_count();
        Ok(delta_count.abs_diff(covered_count) > MAX_UNCOVERED_DELTA_COUNT)
    }

    fn save(&mut self, commit: cdg_core::Commit, mut batch: Batch) -> Result<Frontier, Error> {
        batch.blobs.extend(commit.blobs);
        batch.chunks = Chunk::encode_all(&commit.runs);
        let positions = self.get_store().commit_unsynced(batch)?.positions;
        if positions.end - positions.start != commit.runs.len() as u64 {
            return Err(StoreError::ConflictingRun(commit.runs[0].header.id).into());
        }
        if !self.is_flush_deferred {
            self.get_store().flush()?;
        }
        if positions.start == self.end_position {
            self.document.ingest_runs(&commit.runs)?;
            self.checkpointer.new_series_count += commit.runs.len();
            self.end_position = positions.end;
        } else {
            self.refresh()?;
        }
        Ok(commit.version)
    }
}

fn get_time_ms() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
