//! A store, the document over it, and one writer.
//!
//! The store is authoritative: the document ingests a run only after the store has committed it,
//! whether this replica, the sync driver or another process wrote it. So a failed save leaves
//! nothing to roll back.

mod actor_tags;
mod head_views;
mod races;
mod requests;
mod snapshots;
mod transcripts;
mod writes;

use std::collections::VecDeque;
use std::path::Path;

use cdg_core::{MAIN_BRANCH, Options, StateHash, Writer};
use cdg_delta::SeriesTable;
use cdg_graph::{ActorId, Frontier};

pub use requests::WriteRequest;
pub use transcripts::TranscriptFetcher;

use self::head_views::HeadViewMonitor;
use crate::checkpoint::Checkpointer;
use crate::sync::StateHashReport;
use crate::{Document, Error, Store, StoreError};

/// A branch whose writer was dropped continues with a new actor.
const MAX_IDLE_WRITER_COUNT: usize = 256;

/// Reads and edits one thread. Any number of replicas, in any processes, can share a store.
pub struct Replica {
    document: Document,
    options: Options,
    writer: Writer,
    /// The writers of other branches, most recently used first.
    idle_writers: VecDeque<Writer>,
    checkpointer: Checkpointer,
    is_flush_deferred: bool,
    head_view_monitor: HeadViewMonitor,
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
        if options.reads_head_views && options.reads_snapshots {
            store.get_head_view_slot().register_reader();
        }
        let mut checkpointer = Checkpointer::default();
        let document = checkpointer
            .load_document(&store, options)
            .unwrap_or_else(|| Document::new(store, options));
        Self {
            document,
            options,
            writer: Writer::new(ActorId(rand::random()), author, MAIN_BRANCH),
            idle_writers: VecDeque::new(),
            checkpointer,
            is_flush_deferred: false,
            head_view_monitor: HeadViewMonitor::default(),
        }
    }

    pub fn get_options(&self) -> Options {
        self.options
    }

    pub fn get_store(&self) -> &Store {
        self.document.get_source()
    }

    /// Does a few milliseconds of the work of merging the runs that arrived since the last read, or
    /// merges one file that was read through a head view. Call it during and after a large download.
    /// Returns whether another call has work at once.
    pub fn prepare_merges(&mut self) -> Result<bool, Error> {
        self.refresh()?;
        if self.get_head_view_status().unconfirmed_file_count > 0 {
            return self.confirm_next_file_view();
        }
        Ok(self.document.prepare_merges()?)
    }

    /// Ingests the runs that others have stored. Returns whether there were any.
    pub fn refresh(&mut self) -> Result<bool, Error> {
        self.confirm_overdue_head_view()?;
        if let Some(document) =
            (self.checkpointer).load_newer_document(&self.document, self.options)
        {
            self.confirm_head_view()?;
            self.document = document;
            return self.refresh().map(|_| true);
        }
        let erasure_count = self.get_store().get_foreign_erasure_count()?;
        self.document.set_foreign_erasure_count(erasure_count);
        self.ingest_new_chunks(|_| {})
    }

    fn ingest_new_chunks(&mut self, mut observe: impl FnMut(&SeriesTable)) -> Result<bool, Error> {
        let mut has_ingested = false;
        loop {
            let graph = self.document.get_graph();
            let get_length = |actor| graph.get_actor_length(actor);
            let new = (self.get_store()).read_new_chunks(graph.get_delta_count(), &get_length)?;
            for chunk in new.chunks {
                let table = chunk.decode_series().map_err(StoreError::InvalidChunk)?;
                self.document.ingest_decoded_chunk(&chunk, &table)?;
                self.checkpointer.new_series_count += table.iter().len();
                observe(&table);
                has_ingested = true;
            }
            if !new.has_more {
                return Ok(has_ingested);
            }
        }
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
        self.select_writer(branch);
        Ok(head)
    }

    /// Makes `branch` current only while `operation` runs. Reads and writes report an unknown branch.
    pub fn use_branch<T>(&mut self, branch: &str, operation: impl FnOnce(&mut Self) -> T) -> T {
        let previous_branch = self.writer.get_branch().clone();
        self.select_writer(branch);
        let result = operation(self);
        self.select_writer(&previous_branch);
        result
    }

    /// Each branch keeps its actor, so that alternating between branches creates no actors.
    fn select_writer(&mut self, branch: &str) {
        let has_branch = |writer: &Writer| **writer.get_branch() == *branch;
        if has_branch(&self.writer) {
            return;
        }
        let writer = (self.idle_writers.iter().position(has_branch))
            .and_then(|index| self.idle_writers.remove(index))
            .unwrap_or_else(|| self.writer.fork(ActorId(rand::random()), branch));
        (self.idle_writers).push_front(std::mem::replace(&mut self.writer, writer));
        self.idle_writers.truncate(MAX_IDLE_WRITER_COUNT);
    }

    pub fn rotate_actor(&mut self) -> ActorId {
        self.writer.rotate_actor()
    }

    /// Returns the report by which the host compares the files of `version` with those of other
    /// replicas. Its key covers the blobs that other threads have redacted, because replicas learn
    /// of those at different times. There is none if the document lacks a redaction of the store.
    pub fn compute_hash_report(
        &mut self,
        version: &Frontier,
    ) -> Result<Option<StateHashReport>, Error> {
        let file_hash = self.document.compute_file_hash(version)?;
        self.build_hash_report(version, file_hash)
    }

    /// Returns the state hash of `version`, and what [`Self::compute_hash_report`] returns.
    pub fn compute_state_hash(
        &mut self,
        version: &Frontier,
    ) -> Result<(StateHash, Option<StateHashReport>), Error> {
        let (file_hash, hash) = self.document.compute_file_and_state_hashes(version)?;
        Ok((hash, self.build_hash_report(version, file_hash)?))
    }

    fn build_hash_report(
        &self,
        version: &Frontier,
        file_hash: StateHash,
    ) -> Result<Option<StateHashReport>, Error> {
        let (store, mut key) = (self.get_store(), self.document.compute_state_key(version));
        if let Some(digest) = store.hash_foreign_blob_redactions()? {
            key = blake3::keyed_hash(digest.as_bytes(), &key)
                .as_bytes()
                .as_chunks()
                .0[0];
        }
        let report = StateHashReport {
            key,
            hash: std::array::from_fn(|index| file_hash.0[index]),
        };
        let is_comparable = store.get_redaction_count()? == self.document.get_redaction_count();
        Ok(is_comparable.then_some(report))
    }
}
