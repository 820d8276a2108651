//! Keeps the document's index in a snapshot file, so that opening ingests only recent runs.
//!
//! A checkpoint is valid if the store holds its deltas. It may not, as after the log was restored from
//! a backup. Decoding checks no invariant of the index, so a keyed digest rejects an altered one.

use cdg_core::Options;

use crate::{Document, Error, Store, StoreError};

/// The snapshot file with the delta count of the checkpoint. It is only a hint.
const LENGTH_SNAPSHOT_NAME: &str = "index-length";
/// A checkpoint replaces an open document, and so its caches, only if it has this many more deltas.
const MIN_RELOAD_DELTA_COUNT: u64 = 1_000_000;
/// Ingesting this many series takes about a millisecond.
const MIN_INTERVAL_SERIES_COUNT: usize = 512;
/// A larger checkpoint is rewritten less often, which keeps the total cost of rewriting linear.
const MAX_BYTES_PER_NEW_SERIES: usize = 2048;

#[derive(Default)]
pub(crate) struct Checkpointer {
    /// The series that were ingested after the last checkpoint.
    pub new_series_count: usize,
    last_byte_count: usize,
}

impl Checkpointer {
    /// Returns the checkpointed document, unless there is no valid checkpoint.
    pub fn load_document(&mut self, store: &Store, options: Options) -> Option<Document> {
        if !options.reads_snapshots {
            return None;
        }
        let document = Document::from_checkpoint(store.clone(), options, |bytes| {
            self.last_byte_count = bytes.len();
            store.compute_cache_digest(bytes)
        })?;
        let is_stored = store.contains_deltas(&document.get_graph().get_frontier());
        is_stored.ok()?.then_some(document)
    }

    /// Returns the document that another process has checkpointed, if it is far ahead of `document`.
    pub fn load_newer_document(
        &mut self,
        document: &Document,
        options: Options,
    ) -> Option<Document> {
        let store = document.get_source();
        let min_count = document.get_graph().get_delta_count() + MIN_RELOAD_DELTA_COUNT;
        if store.get_delta_count().ok()? < min_count
            || read_count(store, LENGTH_SNAPSHOT_NAME) < min_count
        {
            return None;
        }
        let newer = self.load_document(store, options)?;
        (newer.get_graph().get_delta_count() >= min_count).then_some(newer)
    }

    /// Writes a checkpoint if enough has been ingested since the last one.
    pub fn save_if_due(&mut self, document: &mut Document) -> Result<(), Error> {
        if self.new_series_count
            < MIN_INTERVAL_SERIES_COUNT.max(self.last_byte_count / MAX_BYTES_PER_NEW_SERIES)
        {
            return Ok(());
        }
        let store = &document.get_source().clone();
        let newer_counts = document.get_graph().get_delta_count() + 1..=store.get_delta_count()?;
        if newer_counts.contains(&read_count(store, LENGTH_SNAPSHOT_NAME)) {
            return Ok(());
        }
        *self = Self {
            new_series_count: 0,
            last_byte_count: document.save_checkpoint(|bytes| store.compute_cache_digest(bytes))?,
        };
        Ok(write_delta_count(document, LENGTH_SNAPSHOT_NAME)?)
    }
}

/// Returns the count in the snapshot file `name`, or 0 if there is none.
pub(crate) fn read_count(store: &Store, name: &str) -> u64 {
    let blocks = store.read_snapshot(name).unwrap_or_default();
    blocks.concat().try_into().map_or(0, u64::from_le_bytes)
}

pub(crate) fn write_delta_count(document: &Document, name: &str) -> Result<(), StoreError> {
    let block = document
        .get_graph()
        .get_delta_count()
        .to_le_bytes()
        .to_vec();
    (document.get_source()).write_snapshot(name, &[block.into()], document.get_redaction_count())
}
