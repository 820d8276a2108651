//! Adds the keys of the [change feed](cdg_host::feed) to the batches that this node proposes.

use cdg_host::feed::{FeedCursor, FeedEpoch, mark_all_keys, read_feed_term, write_feed_term};
use cdg_host::store::WriteBatch;
use cdg_replication::{Replication, ShardId};

use crate::shard_store::ShardStore;

pub(crate) struct FeedWriter {
    /// Indexed by shard ID.
    epochs: Vec<Option<FeedEpoch>>,
    /// Indexed by shard ID: whether this leadership has proposed its feed term.
    has_feed_term: Vec<bool>,
    next_nonce: u64,
    now_ms: u64,
    /// A leader of version 3 may write no marks, so the feed begins with cluster version 4.
    pub is_enabled: bool,
}

impl FeedWriter {
    pub fn new(shard_count: u32, nonce: u64, is_enabled: bool) -> Self {
        Self {
            epochs: (0..shard_count).map(|_| None).collect(),
            has_feed_term: vec![false; shard_count as usize],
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

    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        self.end_epoch(shard);
        self.has_feed_term[shard as usize] = false;
    }

    /// `batch` must be the next proposal of `shard`.
    pub fn add_keys(
        &mut self,
        replication: &Replication,
        store: &mut ShardStore,
        shard: ShardId,
        batch: &mut WriteBatch,
    ) {
        if !self.is_enabled {
            return;
        }
        let epoch = self.epochs[shard as usize].get_or_insert_with(|| {
            self.next_nonce = self.next_nonce.wrapping_add(1);
            let cursor = FeedCursor {
                epoch: replication.get_last_index(shard) + 1,
                nonce: self.next_nonce,
            };
            if !std::mem::replace(&mut self.has_feed_term[shard as usize], true) {
                // The reader also reports its error to the engine, which repairs the shard.
                let feed_term = read_feed_term(&mut store.create_reader(shard), shard);
                if !feed_term.is_ok_and(|term| term >= replication.get_last_write_term(shard)) {
                    mark_all_keys(cursor.epoch, batch);
                }
                write_feed_term(replication.get_last_term(shard), batch);
            }
            FeedEpoch::start(cursor, self.now_ms, batch)
        });
        epoch.add_marks(batch);
    }
}
