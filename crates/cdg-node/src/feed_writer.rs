//! Adds the keys of the [change feed](cdg_host::feed) to the batches that this node proposes.

use cdg_host::feed::{FeedCursor, FeedEpoch};
use cdg_host::store::WriteBatch;
use cdg_replication::{Replication, ShardId};

pub(crate) struct FeedWriter {
    /// Indexed by shard ID.
    epochs: Vec<Option<FeedEpoch>>,
    next_nonce: u64,
    now_ms: u64,
    /// A leader of version 3 may write no marks, so the feed begins with cluster version 4.
    pub is_enabled: bool,
}

impl FeedWriter {
    pub fn new(shard_count: u32, nonce: u64, is_enabled: bool) -> Self {
        Self {
            epochs: (0..shard_count).map(|_| None).collect(),
            next_nonce: nonce,
            now_ms: 0,
            is_enabled,
        }
    }

    /// Frees the finished epochs.
    pub fn handle_tick(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        for epoch in &mut self.epochs {
            epoch.take_if(|epoch| epoch.is_finished(now_ms));
        }
    }

    /// Makes the next batch of `shard` start an epoch.
    pub fn end_epoch(&mut self, shard: ShardId) {
        self.epochs[shard as usize] = None;
    }

    /// `batch` must be the next proposal of `shard`.
    pub fn add_keys(&mut self, replication: &Replication, shard: ShardId, batch: &mut WriteBatch) {
        if !self.is_enabled {
            return;
        }
        let epoch = self.epochs[shard as usize].get_or_insert_with(|| {
            self.next_nonce = self.next_nonce.wrapping_add(1);
            let cursor = FeedCursor {
                epoch: replication.get_last_index(shard) + 1,
                nonce: self.next_nonce,
            };
            FeedEpoch::start(cursor, self.now_ms, batch)
        });
        epoch.add_marks(batch);
    }
}
