//! The checks that run after all faults have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use cdg_delta::Chunk;
use cdg_host::read_stored_chunks;
use cdg_host::store::MemoryShards;
use cdg_sync::Until;
use cdg_wire::{ThreadName, get_thread_shard};

use super::{StoreHandle, Workload};
use crate::cluster::{Cluster, ShardContent, create_batch};
use crate::violation::ensure;
use crate::{Check, Violation};

const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);
/// Lets followers learn the final commit index, which takes one heartbeat.
const SETTLING_TIME: Duration = Duration::from_secs(1);

impl Workload {
    pub fn run_audit(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        // The existing replicas are suspended, so that they cannot upload what the cluster lost.
        let new_replicas = (0..self.threads.len()).map(|thread_index| {
            self.open_replica(
                cluster,
                StoreHandle {
                    thread_index,
                    store: Default::default(),
                },
            )
        });
        let new_replicas = new_replicas.collect();
        let mut old_replicas = std::mem::replace(&mut self.replicas, new_replicas);
        for replica in &mut old_replicas {
            replica.set_offline(cluster, true);
            replica.check_state(&mut self.threads[replica.thread_index])?;
        }
        self.sync_all_replicas(cluster)
            .map_err(|violation| match violation.check {
                Check::Freshness => Violation::new(Check::Durability, violation.detail),
                _ => violation,
            })?;

        for mut replica in old_replicas {
            replica.set_offline(cluster, false);
            self.replicas.push(replica);
        }
        // The first round uploads everything, and the second downloads it.
        self.sync_all_replicas(cluster)?;
        self.sync_all_replicas(cluster)?;
        let mut thread_restorers = BTreeMap::new();
        for mut replica in self.replicas.drain(..) {
            let model = &mut self.threads[replica.thread_index];
            replica.check_state(model)?;
            model.check_erasure(replica.store.content.borrow().list_chunks())?;
            let restorers = model.list_restorers(&replica.store.content.borrow());
            let expected = thread_restorers
                .entry(replica.thread_index)
                .or_insert_with(|| restorers.clone());
            let difference = restorers.symmetric_difference(expected).next();
            ensure!(
                Convergence,
                difference.is_none(),
                "only some replicas name the restorer {difference:?}"
            );
            replica.reset_connections(cluster);
        }
        self.audit_nodes(cluster)
    }

    fn sync_all_replicas(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        self.wait_for_syncs(cluster)?;
        for index in 0..self.replicas.len() {
            let replica = &mut self.replicas[index];
            replica.successful_sync_count = 0;
            replica.start_sync(
                cluster,
                &self.threads[replica.thread_index],
                LIVENESS_TIMEOUT,
                Until::Complete,
            );
            self.update_replica(cluster, index, |_, _| {})?;
        }
        self.wait_for_syncs(cluster)?;
        for replica in &self.replicas {
            ensure!(
                Liveness,
                replica.successful_sync_count == 1,
                "a sync failed: {:?}{}",
                replica.get_last_error(),
                cluster.format_status()
            );
        }
        Ok(())
    }

    fn wait_for_syncs(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let deadline = cluster.get_time() + 2 * LIVENESS_TIMEOUT;
        while self.replicas.iter().any(|replica| replica.is_syncing()) {
            ensure!(
                Liveness,
                cluster.get_time() < deadline,
                "a sync ignored its timeout"
            );
            self.run_step(cluster, deadline)?;
        }
        Ok(())
    }

    fn audit_nodes(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        let mut copies = BTreeMap::new();
        // Reading can uncover a flipped bit, and then the node needs time to repair itself.
        let is_readable = cluster.wait_until(LIVENESS_TIMEOUT, |cluster| {
            let previous_copies = std::mem::take(&mut copies);
            cluster.run_for(SETTLING_TIME);
            let Some(status) = cluster.get_healthy_status() else {
                return false;
            };
            let is_complete = status.shards.iter().all(|shard| {
                shard.voters.iter().all(|&node| {
                    let entries = cluster.read_shard(node, shard.shard);
                    entries
                        .map(|entries| copies.insert((shard.shard, node), entries))
                        .is_some()
                })
            });
            // A background write of the host reaches its followers one heartbeat later.
            is_complete && copies == previous_copies
        });
        ensure!(
            Liveness,
            is_readable,
            "the cluster is not healthy:{}",
            cluster.format_status()
        );

        let shard_count = cluster.get_options().shard_count;
        for (&(shard, node), entries) in &copies {
            self.probes.check_shard(shard, entries)?;
            let mut others = copies.range((shard, 0)..(shard, node));
            let is_equal = others.all(|(_, other)| other == entries);
            ensure!(
                ReplicaEquality,
                is_equal,
                "shard {shard} differs on node {node}"
            );
            for thread in self
                .threads
                .iter()
                .filter(|thread| get_thread_shard(&thread.name, shard_count) == shard)
            {
                thread.check_erasure(&read_thread_log(entries, &thread.name))?;
            }
        }
        Ok(())
    }
}

pub(super) fn read_thread_log(content: &ShardContent, thread: &ThreadName) -> Vec<Chunk> {
    let mut reader = MemoryShards::default();
    reader.apply(0, &create_batch(content));
    read_stored_chunks(&mut reader, 0, thread).expect("the thread log is valid")
}
