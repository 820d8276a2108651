//! One seed of disasters: nodes stop and lose disks while an operator forces recoveries and restores
//! backups, again and again.
//!
//! These commands may lose data, so the workload is key-value writes with an exact model of what
//! must survive. A restore keeps the backup. A forced recovery keeps everything, unless a disk is
//! old or empty: then only later acknowledgements are promised.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cdg_host::feed::is_feed_key;
use cdg_host::store::WriteBatch;
use cdg_node::{NodeId, ShardId, ShardRequest};
use cdg_replication::Condition;
use cdg_storage::SimulatedDisk;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::Violation;
use crate::cluster::{Cluster, Notification, ShardContent, StopMode};
use crate::faults::choose_stop_mode;
use crate::violation::ensure;

const ROUND_COUNT: usize = 6;
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const DIVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Disasters {
    pub restore_count: u64,
    promised_keys: BTreeSet<(ShardId, Vec<u8>)>,
    /// Includes the keys that may be lost, but only with a new timeline.
    acknowledged_keys: BTreeSet<(ShardId, Vec<u8>)>,
    pending_writes: BTreeMap<u64, (ShardId, Vec<u8>)>,
    write_count: u32,
    /// Whether a disk has been old or empty since the cluster was last healthy.
    has_lost_disk: bool,
    /// Whether a forced recovery has excluded a node from a quorum since then. That node does not know its
    /// exclusion, so only an empty disk is tolerated beside it, and no old one.
    has_excluded_node: bool,
    forced_quorum_count: u64,
    disk_copies: BTreeMap<NodeId, SimulatedDisk>,
    /// Indexed by shard.
    backup: Vec<ShardContent>,
    forced_recovery_count: u64,
    timelines: Vec<u64>,
    allows_new_timeline: bool,
}

impl Disasters {
    pub fn run(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        self.allows_new_timeline = true;
        self.backup = self.run_audit(cluster)?;
        for _ in 0..ROUND_COUNT {
            match cluster.get_random().random_range(0..12) {
                0 => self.backup = self.run_audit(cluster)?,
                1 => self.restore_backup(cluster),
                _ => self.run_outage(cluster),
            }
        }
        self.run_audit(cluster).map(drop)
    }

    /// Stops one node, or two of a larger cluster, and restarts others, then writes while the operator forces recovery.
    fn run_outage(&mut self, cluster: &mut Cluster) {
        let mut nodes = cluster.list_nodes();
        nodes.shuffle(cluster.get_random());
        for (index, &node) in nodes.iter().enumerate() {
            if index == 0 || cluster.get_random().random() {
                let mode = choose_stop_mode(cluster);
                cluster.stop_node(node, mode);
            }
        }
        if !self.has_lost_disk && cluster.get_random().random_ratio(1, 3) {
            tracing::info!(node = nodes[1], "losing a disk");
            self.has_lost_disk = true;
            let copy = self.disk_copies.remove(&nodes[1]);
            let copy = copy.filter(|_| !self.has_excluded_node);
            cluster.replace_disk(nodes[1], copy.unwrap_or_default());
        } else if cluster.get_random().random() {
            self.disk_copies
                .insert(nodes[0], cluster.copy_disk(nodes[0]));
        }
        if nodes.len() > 3 && cluster.get_random().random_ratio(1, 3) {
            let node = nodes.pop().expect("nodes is not empty");
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        nodes[1..].iter().for_each(|&node| cluster.start_node(node));
        let random = cluster.get_random();
        let (command_id, loss) = (random.random(), [0.0, 0.0, 0.1][random.random_range(0..3)]);
        // Recovery is forced after 18 to 20 steps, and a dead voter is demoted after 100.
        let step_counts =
            [0..40, 18..26, 25..50, 25..50, 95..130][random.random_range(0..5)].clone();
        let step_count = random.random_range(step_counts);
        cluster.get_packet_faults().loss = loss;
        for _ in 0..step_count {
            if let Some(node) = cluster.get_node(nodes[1]) {
                node.get_replication().force_recover(command_id);
            }
            self.run_step(cluster);
        }
        cluster.get_packet_faults().loss = 0.0;
    }

    /// Writes to every node that considers itself a leader.
    fn run_step(&mut self, cluster: &mut Cluster) {
        let shard = self.write_count % cluster.get_options().shard_count;
        self.write_count += 1;
        for node in cluster.list_nodes() {
            if cluster
                .get_node(node)
                .is_some_and(|running| running.get_leader(shard) == Some(node))
            {
                let (key, mut batch) = (
                    format!("p{:04}-{node}", self.write_count),
                    WriteBatch::default(),
                );
                batch.put(key.clone(), Bytes::new());
                let request_id = cluster.send_request(node, ShardRequest::Write { shard, batch });
                self.pending_writes.insert(request_id, (shard, key.into()));
            }
        }
        let deadline = cluster.get_time() + STEP_INTERVAL;
        while let Some(notification) = cluster.poll_notification(deadline) {
            if let Notification::Response {
                request_id,
                result: Ok(_),
            } = notification
            {
                let key = self.pending_writes.remove(&request_id);
                self.promised_keys.extend(key.clone());
                self.acknowledged_keys.extend(key);
            }
        }
        self.observe_forced_recoveries(cluster);
    }

    fn observe_forced_recoveries(&mut self, cluster: &Cluster) {
        let metrics = cluster.list_metrics();
        let count = metrics
            .iter()
            .map(|node| node.replication.forced_quorum_count)
            .sum();
        self.has_excluded_node |= std::mem::replace(&mut self.forced_quorum_count, count) < count;
        let count = metrics
            .iter()
            .map(|node| node.replication.forced_recovery_count)
            .sum();
        if std::mem::replace(&mut self.forced_recovery_count, count) < count {
            self.allows_new_timeline = true;
            if self.has_lost_disk {
                self.promised_keys.clear();
            }
        }
    }

    fn restore_backup(&mut self, cluster: &mut Cluster) {
        tracing::info!("restoring the backup");
        self.promised_keys.clear();
        // A restore begins a new change feed.
        for (shard, content) in (0..).zip(&self.backup) {
            self.promised_keys.extend(
                content
                    .keys()
                    .filter(|key| !is_feed_key(key))
                    .map(|key| (shard, key.clone())),
            );
        }
        cluster.restore_backup(&self.backup);
        self.disk_copies.clear();
        self.restore_count += 1;
        (self.has_lost_disk, self.has_excluded_node) = (false, false);
        self.allows_new_timeline = true;
    }

    /// Follows the operator's procedure for two histories of which neither has a majority: stop one
    /// of the two nodes, force recovery, and start it again.
    fn resolve_divergence(&mut self, cluster: &mut Cluster) {
        let list_diverged = |cluster: &mut Cluster| {
            let mut nodes = cluster.list_nodes();
            nodes.retain(|&node| {
                cluster.get_node(node).is_some_and(|node| {
                    node.get_metrics()
                        .replication
                        .conditions
                        .contains(Condition::DivergedHistory)
                })
            });
            nodes
        };
        for _ in 0..cluster.get_options().node_count {
            if cluster.wait_until(DIVERGENCE_TIMEOUT, |cluster| {
                cluster.get_healthy_status().is_some()
            }) {
                return;
            }
            let [stopped, kept, ..] = list_diverged(cluster)[..] else {
                return;
            };
            cluster.stop_node(stopped, StopMode::Kill);
            cluster.force_recovery(kept);
            cluster.run_for(DIVERGENCE_TIMEOUT);
            cluster.start_node(stopped);
        }
    }

    /// Starts all nodes, checks them once they are healthy, and returns the content of each shard.
    fn run_audit(&mut self, cluster: &mut Cluster) -> Result<Vec<ShardContent>, Violation> {
        tracing::info!("starting an audit");
        cluster
            .list_nodes()
            .into_iter()
            .for_each(|node| cluster.start_node(node));
        self.resolve_divergence(cluster);
        let mut status = None;
        // The second sample lets followers learn the commit index.
        let is_healthy = cluster.wait_until(LIVENESS_TIMEOUT, |cluster| {
            cluster.run_for(10 * STEP_INTERVAL);
            std::mem::replace(&mut status, cluster.get_healthy_status()).is_some()
                && status.is_some()
        });
        ensure!(
            Liveness,
            is_healthy,
            "the cluster is not healthy:{}",
            cluster.format_status()
        );
        let status = status.expect("the cluster is healthy");
        self.observe_forced_recoveries(cluster);
        (self.has_lost_disk, self.has_excluded_node) = (false, false);

        let mut contents = Vec::new();
        for shard in &status.shards {
            let copies = shard
                .voters
                .iter()
                .map(|&node| cluster.read_shard(node, shard.shard));
            let mut copies = BTreeSet::from_iter(copies);
            ensure!(
                ReplicaEquality,
                copies.len() == 1,
                "the voters of shard {} differ",
                shard.shard
            );
            contents.push(copies.pop_first().flatten().unwrap_or_default());
        }
        let is_lost =
            |(shard, key): &&(ShardId, Vec<u8>)| !contents[*shard as usize].contains_key(key);
        let lost_key = self.promised_keys.iter().find(is_lost);
        ensure!(
            Durability,
            lost_key.is_none(),
            "the promised key {lost_key:?} is lost"
        );

        let timeline = status.timeline.expect("a healthy node knows every group");
        let has_lost_keys = self.acknowledged_keys.iter().any(|key| is_lost(&key));
        let is_valid = match self.timelines.last() == Some(&timeline) {
            true => !has_lost_keys,
            false => self.allows_new_timeline && !self.timelines.contains(&timeline),
        };
        ensure!(
            Timeline,
            is_valid,
            "timeline {timeline} follows {:?}; has_lost_keys is {has_lost_keys}",
            self.timelines
        );
        self.acknowledged_keys.retain(|key| !is_lost(&key));
        self.timelines.push(timeline);
        self.allows_new_timeline = false;
        Ok(contents)
    }
}
