//! Key-value writes and reads that go straight to a node, without retries or redirects.
//!
//! They are cheap and reach deposed leaders, so they test the replication layer at many more
//! instants than sync clients do. A key is *confirmed* once a write of it was acknowledged or a
//! read has returned it. Every later read must return it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cdg_host::store::WriteBatch;
use cdg_node::{ShardId, ShardRequest, ShardResponse};
use cdg_wire::Refusal;
use rand::Rng;

use crate::Violation;
use crate::cluster::{Cluster, ShardContent};
use crate::violation::ensure;

/// Prefixes that the host does not use.
const UNIQUE_PREFIX: u8 = b'p';
const OVERWRITTEN_PREFIXES: [u8; 2] = [b'a', b'z'];
/// A read covers this many of the newest confirmed keys, and all keys after them.
const READ_KEY_COUNT: usize = 4;

enum Probe {
    Write { key: Bytes },
    Read { expected_keys: Vec<Bytes> },
}

pub(super) struct Probes {
    /// Indexed by shard.
    confirmed_keys: Vec<BTreeSet<Bytes>>,
    pending: BTreeMap<u64, (ShardId, Probe)>,
    /// The requests that were pending at a restore.
    abandoned_ids: BTreeSet<u64>,
    write_count: u32,
}

impl Probes {
    pub fn new(shard_count: u32) -> Self {
        Self {
            confirmed_keys: vec![BTreeSet::new(); shard_count as usize],
            pending: BTreeMap::new(),
            abandoned_ids: BTreeSet::new(),
            write_count: 0,
        }
    }

    pub fn get_confirmed_count(&self) -> u64 {
        self.confirmed_keys
            .iter()
            .map(|keys| keys.len() as u64)
            .sum()
    }

    /// Withdraws the confirmations of the keys that the restored shards lack.
    pub fn handle_restore(&mut self, shards: &[ShardContent]) {
        self.abandoned_ids
            .extend(std::mem::take(&mut self.pending).into_keys());
        for (keys, content) in self.confirmed_keys.iter_mut().zip(shards) {
            keys.retain(|key| content.contains_key(&key[..]));
        }
    }

    /// Sends a probe to every node that considers itself the leader of a random shard.
    pub fn send_probes(&mut self, cluster: &mut Cluster) {
        let shard = cluster
            .get_random()
            .random_range(0..self.confirmed_keys.len() as ShardId);
        for node in cluster.list_nodes() {
            if cluster
                .get_node(node)
                .is_some_and(|running| running.get_leader(shard) == Some(node))
            {
                let (request, probe) = match cluster.get_random().random() {
                    true => self.create_write(shard),
                    false => self.create_read(shard),
                };
                self.pending
                    .insert(cluster.send_request(node, request), (shard, probe));
            }
        }
    }

    pub fn handle_response(
        &mut self,
        request_id: u64,
        result: Result<ShardResponse, Refusal>,
    ) -> Result<(), Violation> {
        let Some((shard, probe)) = self.pending.remove(&request_id) else {
            assert!(
                self.abandoned_ids.remove(&request_id),
                "a request has one response"
            );
            return Ok(());
        };
        let confirmed_keys = &mut self.confirmed_keys[shard as usize];
        match (probe, result) {
            (Probe::Write { key }, Ok(ShardResponse::Written)) => drop(confirmed_keys.insert(key)),
            (Probe::Read { expected_keys }, Ok(ShardResponse::Page(page))) => {
                let keys: BTreeSet<Bytes> = page.entries.into_iter().map(|(key, _)| key).collect();
                for key in expected_keys {
                    ensure!(
                        Freshness,
                        keys.contains(&key),
                        "a read of shard {shard} lacks the confirmed key {key:?}"
                    );
                }
                confirmed_keys.extend(keys);
            }
            (_, Err(Refusal::Redirect { .. } | Refusal::Retry { .. })) => {}
            (_, result) => panic!("unexpected response {result:?}"),
        }
        Ok(())
    }

    pub fn check_shard(
        &self,
        shard: ShardId,
        entries: &BTreeMap<Vec<u8>, Bytes>,
    ) -> Result<(), Violation> {
        for key in &self.confirmed_keys[shard as usize] {
            ensure!(
                Durability,
                entries.contains_key(&key[..]),
                "shard {shard} has lost the confirmed key {key:?}"
            );
        }
        Ok(())
    }

    fn create_write(&mut self, shard: ShardId) -> (ShardRequest, Probe) {
        self.write_count += 1;
        let key = Bytes::from(format!("{}{:05}", UNIQUE_PREFIX as char, self.write_count));
        let mut batch = WriteBatch::default();
        batch.put(key.clone(), Bytes::new());
        // Overwrites and deletions at both ends of the key range make the order of application
        // matter, also on both sides of a shard transfer's cursor.
        for prefix in OVERWRITTEN_PREFIXES {
            batch.put(vec![prefix, (self.write_count % 5) as u8], key.clone());
            batch.delete(vec![prefix, (self.write_count % 7) as u8]);
        }
        (ShardRequest::Write { shard, batch }, Probe::Write { key })
    }

    fn create_read(&self, shard: ShardId) -> (ShardRequest, Probe) {
        let newest_keys = self.confirmed_keys[shard as usize].iter().rev();
        let expected_keys: Vec<Bytes> = newest_keys.take(READ_KEY_COUNT).cloned().collect();
        let request = ShardRequest::Scan {
            shard,
            start: expected_keys
                .last()
                .cloned()
                .unwrap_or(Bytes::from_static(&[UNIQUE_PREFIX])),
            end: Some(Bytes::from_static(&[UNIQUE_PREFIX + 1])),
            max_bytes: 1 << 20,
        };
        (request, Probe::Read { expected_keys })
    }
}
