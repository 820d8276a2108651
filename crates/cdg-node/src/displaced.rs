//! The copy of a shard whose log a forced recovery has replaced. It has the format of a data directory.

use std::sync::Arc;

use bytes::Bytes;
use cdg_host::ThreadRevision;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_replication::ShardId;
use cdg_storage::{Disk, ShardSnapshot, Storage, StorageConfig};

use crate::shard_store::ShardStore;
use crate::{NodeError, ObjectReader, SnapshotReader};

pub type SaveError = Box<dyn std::error::Error + Send + Sync>;

/// Where the driver keeps displaced shards until the surviving history has their deltas.
pub trait DisplacedShardStore: Send + Sync {
    /// Returns when the copy is durable. After an error the node stops, and erases nothing.
    fn save_shard(&self, shard: DisplacedShard) -> Result<(), SaveError>;

    fn has_shards(&self) -> bool;
}

pub struct DisplacedShard {
    pub id: ShardId,
    pub(crate) snapshot: ShardSnapshot,
    /// The encoded batches that follow `snapshot` in the log.
    pub(crate) payloads: Vec<Bytes>,
    /// How many of the last `payloads` are not known to be committed.
    pub(crate) uncommitted_count: usize,
}

fn has_thread_deletion(shard: ShardId, payload: &Bytes) -> Result<bool, NodeError> {
    let batch =
        WriteBatch::decode(payload).map_err(|source| NodeError::InvalidBatch { shard, source })?;
    Ok(batch.operations.iter().any(|operation| match operation {
        WriteOperation::Put { key, value } => {
            ThreadRevision::parse_put(key, value).is_some_and(|(_, revision)| revision.is_deleted)
        }
        _ => false,
    }))
}

impl DisplacedShard {
    /// Writes the shard to the empty `disk` with bounded memory. The copy is durable when this returns.
    pub fn write_copy(self, config: StorageConfig, disk: Arc<dyn Disk>) -> Result<(), NodeError> {
        let write_checkpoint = |store: &mut ShardStore| {
            store.storage.begin_checkpoint(0, vec![Bytes::new()]);
            store.storage.run_jobs()
        };
        let mut store = ShardStore::new(Storage::open(config, disk, 0)?.0);
        let mut result = Ok(());
        self.snapshot.scan(&[], None, |key, value| {
            (store.storage.get_store()).put(self.id, Bytes::copy_from_slice(key), value);
            if store.storage.is_checkpoint_required() {
                result = write_checkpoint(&mut store);
            }
            result.is_ok()
        })?;
        result?;
        let committed_count = self.payloads.len() - self.uncommitted_count;
        for (index, payload) in self.payloads.iter().enumerate() {
            // The command of an uncommitted deletion may have failed, and its thread may be in use.
            // A quorum stores a commit index that covers a deletion before the host acknowledges it.
            if index < committed_count || !has_thread_deletion(self.id, payload)? {
                store.apply_payload(self.id, payload, true)?;
            }
        }
        Ok(write_checkpoint(&mut store)?)
    }
}

/// Reads the copy of `shard` that [`DisplacedShard::write_copy`] has written to `disk`.
pub fn open_displaced_shard(
    config: StorageConfig,
    disk: Arc<dyn Disk>,
    shard: ShardId,
    objects: Option<Arc<dyn ObjectReader>>,
    nonce: u64,
) -> Result<SnapshotReader, NodeError> {
    let mut store = ShardStore::new(Storage::open(config, disk, nonce)?.0);
    store.objects = objects;
    Ok(store.create_reader(shard))
}
