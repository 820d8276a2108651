//! Creates the data directory of a founding node, empty or from a backup.

use std::sync::Arc;

use bytes::Bytes;
use cdg_host::feed::is_feed_key;
use cdg_host::store::WriteBatch;
use cdg_replication::{ShardId, create_initial_checkpoint, list_initial_shards};
use cdg_storage::{Disk, Storage};

use crate::shard_store::ShardStore;
use crate::{NodeConfig, NodeError};

/// Initializes `disk` as a founding node of the cluster of `config.replication.seeds`.
/// `nonce` must be random.
pub fn create_node(config: &NodeConfig, disk: Arc<dyn Disk>, nonce: u64) -> Result<(), NodeError> {
    NodeBuilder::new(config, disk, nonce)?.finish()
}

/// As [`create_node`], with initial data. Every founding node must receive the same data, or keep
/// an uninitialized directory. The node is not a cluster member until [`Self::finish`] returns.
pub struct NodeBuilder {
    store: ShardStore,
    initial_checkpoint: Bytes,
    shards: Vec<ShardId>,
}

impl NodeBuilder {
    pub fn new(config: &NodeConfig, disk: Arc<dyn Disk>, nonce: u64) -> Result<Self, NodeError> {
        let (mut storage, recovered) = Storage::open(config.storage, disk, nonce)?;
        if !recovered.is_new {
            return Err(NodeError::AlreadyExists);
        }
        storage.raise_format_version(config.replication.version.0);
        Ok(Self {
            store: ShardStore::new(storage),
            initial_checkpoint: create_initial_checkpoint(&config.replication),
            shards: list_initial_shards(&config.replication),
        })
    }

    /// Applies `batch` if this node is a replica of `shard`. Batches may come in any key order, and
    /// memory stays bounded.
    pub fn write_batch(&mut self, shard: ShardId, batch: &WriteBatch) -> Result<(), NodeError> {
        if self.shards.binary_search(&shard).is_ok() {
            // The epochs of a change feed are log indexes, which begin again.
            let mut batch = batch.clone();
            (batch.operations).retain(|operation| !is_feed_key(operation.get_fields().1));
            self.store.apply_batch(shard, &batch, false);
        }
        if self.store.storage.is_checkpoint_required() {
            self.write_checkpoint(Bytes::new())?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), NodeError> {
        self.write_checkpoint(self.initial_checkpoint.clone())
    }

    fn write_checkpoint(&mut self, bytes: Bytes) -> Result<(), NodeError> {
        self.store.storage.begin_checkpoint(0, vec![bytes]);
        Ok(self.store.storage.run_jobs()?)
    }
}
