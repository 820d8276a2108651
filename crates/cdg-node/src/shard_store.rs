//! Adapts the storage to the host's write batches and read interface.

use std::sync::Arc;

use bytes::Bytes;
use cdg_host::archive::is_archived_range;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_replication::ShardId;
use cdg_storage::{Storage, StorageError};

use crate::snapshot_reader::{ReadErrorSlot, SnapshotReader};
use crate::{NodeError, ObjectReader, ThreadChanges};

pub(crate) struct ShardStore {
    pub storage: Storage,
    /// `None` until the driver first asks for changes.
    pub changes: Option<ThreadChanges>,
    /// See [`crate::Node::get_erasure_version`].
    pub erasure_version: u64,
    pub objects: Option<Arc<dyn ObjectReader>>,
    read_error: ReadErrorSlot,
}

impl ShardStore {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            changes: None,
            erasure_version: 0,
            objects: None,
            read_error: ReadErrorSlot::default(),
        }
    }

    /// `is_log_entry` is false for a chunk of a transfer, whose range deletions may all be erasures.
    pub fn apply_batch(&mut self, shard: ShardId, batch: &WriteBatch, is_log_entry: bool) {
        self.erasure_version += u64::from(batch.purge);
        let store = self.storage.get_store();
        for operation in &batch.operations {
            match operation {
                WriteOperation::Put { key, value } => {
                    if let Some(changes) = &mut self.changes {
                        changes.record_put(key, value);
                    }
                    if batch.purge && !cdg_host::feed::is_feed_key(key) {
                        store.erase_key(shard, key);
                    }
                    store.put(shard, key.clone(), value.clone());
                }
                WriteOperation::Delete { key } if batch.purge => store.erase_key(shard, key),
                WriteOperation::Delete { key } => store.delete(shard, key.clone()),
                WriteOperation::DeleteRange { start, end }
                    if is_log_entry && is_archived_range(batch, start) =>
                {
                    store.delete_range(shard, start, end);
                }
                WriteOperation::DeleteRange { start, end } => {
                    store.erase_range(shard, start, Some(end));
                }
            }
        }
    }

    /// Erases keys that a transfer replaces, or that the node no longer replicates.
    pub fn erase_range(&mut self, shard: ShardId, start: &[u8], end: Option<&[u8]>) {
        self.erasure_version += 1;
        self.storage.get_store().erase_range(shard, start, end);
        if let Some(changes) = &mut self.changes {
            changes.replaced_shards.insert(shard);
        }
    }

    /// Applies the encoded batch `payload`, and returns it decoded.
    pub fn apply_payload(
        &mut self,
        shard: ShardId,
        payload: &Bytes,
        is_log_entry: bool,
    ) -> Result<WriteBatch, NodeError> {
        let batch = WriteBatch::decode(payload)
            .map_err(|source| NodeError::InvalidBatch { shard, source })?;
        self.apply_batch(shard, &batch, is_log_entry);
        Ok(batch)
    }

    pub fn create_reader(&mut self, shard: ShardId) -> SnapshotReader {
        SnapshotReader {
            snapshot: Some(self.storage.get_store().create_snapshot(shard)),
            error: self.read_error.clone(),
            objects: self.objects.clone(),
        }
    }

    /// Fails if a reader from [`Self::create_reader`] has failed since the last call.
    pub fn check_reads(&mut self) -> Result<(), StorageError> {
        self.read_error.lock().take().map_or(Ok(()), Err)
    }
}
