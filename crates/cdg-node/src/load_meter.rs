//! Measures the sessions and the write rate of each shard, for the balancing of leaders.

use std::collections::BTreeMap;

use cdg_host::ConnectionId;
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_replication::{ShardId, ShardLoad, TICK_INTERVAL_MS};

/// A count that loses this fraction in each tick converges to its rate per second.
const DECAY_DIVISOR: u32 = (1000 / TICK_INTERVAL_MS) as u32;

pub(crate) struct LoadMeter {
    session_shards: BTreeMap<ConnectionId, ShardId>,
    /// Indexed by shard ID.
    loads: Vec<ShardLoad>,
}

impl LoadMeter {
    pub fn new(shard_count: u32) -> Self {
        Self {
            session_shards: BTreeMap::new(),
            loads: vec![ShardLoad::default(); shard_count as usize],
        }
    }

    pub fn add_session(&mut self, connection: ConnectionId, shard: ShardId) {
        self.remove_session(connection);
        self.session_shards.insert(connection, shard);
        self.loads[shard as usize].connection_count += 1;
    }

    pub fn remove_session(&mut self, connection: ConnectionId) {
        if let Some(shard) = self.session_shards.remove(&connection) {
            self.loads[shard as usize].connection_count -= 1;
        }
    }

    pub fn record_proposal(&mut self, shard: ShardId, batch: &WriteBatch) {
        let operations = batch.operations.iter();
        let puts = operations.filter(|operation| matches!(operation, WriteOperation::Put { .. }));
        self.loads[shard as usize].writes_per_second += puts.count() as u32;
    }

    /// Calls `report_load` for each shard. The rates are averages over about the last second.
    pub fn handle_tick(&mut self, mut report_load: impl FnMut(ShardId, ShardLoad)) {
        for (shard, load) in (0..).zip(&mut self.loads) {
            report_load(shard, *load);
            load.writes_per_second -= load.writes_per_second.div_ceil(DECAY_DIVISOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_follows_the_sessions_and_the_write_rate() {
        let (mut meter, mut batch) = (LoadMeter::new(1), WriteBatch::default());
        (0..100).for_each(|_| batch.put("key", "value"));
        for connection in [1, 2, 2, 3] {
            meter.add_session(connection, 0);
        }
        meter.remove_session(3);
        let mut reported = ShardLoad::default();
        for _ in 0..100 {
            meter.record_proposal(0, &batch);
            meter.handle_tick(|_, load| reported = load);
        }
        assert_eq!(reported.connection_count, 2);
        assert!(reported.writes_per_second.abs_diff(1000) < 10);
    }
}
