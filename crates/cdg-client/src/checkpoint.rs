//! Keeps the document's index in a snapshot file, so that opening ingests only recent runs.
//!
//! The file has three blocks: the end position, the store's history hash at that position, and the
//! encoded index. The hash rejects a checkpoint that has outlived its runs, as after the database
//! was restored from a backup and then grew differently.

use bytes::Bytes;
use cdg_core::Options;

use crate::{Document, Store, StoreError};

const SNAPSHOT_NAME: &str = "index";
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
    /// Returns the checkpointed document and its end position, unless there is no valid checkpoint.
    pub fn load_document(&mut self, store: &Store, options: Options) -> Option<(Document, u64)> {
        if !options.reads_snapshots {
            return None;
        }
        let [position, hash, index] = store.read_snapshot(SNAPSHOT_NAME)?.try_into().ok()?;
        let end_position = u64::from_le_bytes(position[..].try_into().ok()?);
        if store.get_history_hash(end_position).ok()??.to_le_bytes() != hash[..] {
            return None;
        }
        self.last_byte_count = index.len();
        Some((
            Document::from_checkpoint(store.clone(), options, &index)?,
            end_position,
        ))
    }

    /// Writes a checkpoint if enough has been ingested since the last one.
    pub fn save_if_due(
        &mut self,
        document: &Document,
        end_position: u64,
    ) -> Result<(), StoreError> {
        if self.new_series_count
            < MIN_INTERVAL_SERIES_COUNT.max(self.last_byte_count / MAX_BYTES_PER_NEW_SERIES)
        {
            return Ok(());
        }
        let store = document.get_source();
        let Some(hash) = store.get_history_hash(end_position)? else {
            return Ok(());
        };
        let index = document.encode_checkpoint();
        *self = Self {
            new_series_count: 0,
            last_byte_count: index.len(),
        };
        let blocks = [
            end_position.to_le_bytes().into(),
            hash.to_le_bytes().into(),
            index,
        ];
        store.write_snapshot(
            SNAPSHOT_NAME,
            &blocks.map(Bytes::from),
            document.get_redaction_count(),
        )
    }
}
