//! Blocking operations and assertions on shard 0.

use std::time::Duration;

use cdg_host::store::{ShardReader, WriteBatch};
use cdg_node::{ClusterStatus, MembershipChange, NodeId, ShardRequest, ShardResponse};
use cdg_sim::cluster::{Cluster, ClusterOptions, Notification, StopMode, format_address};
use cdg_storage::{Disk, SimulatedDisk};

pub const SECOND: Duration = Duration::from_secs(1);
/// Long enough for several elections.
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub fn start_cluster(options: ClusterOptions) -> Cluster {
    let mut cluster = Cluster::new(options);
    wait_until_healthy(&mut cluster);
    cluster
}

/// Returns a healthy cluster of three nodes, and the leader followed by the two followers.
pub fn start_group() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::new(ClusterOptions::default());
    let voters = wait_until_healthy(&mut cluster).shards[0].voters.clone();
    assert_eq!(list_leaders(&mut cluster), voters[..1]);
    (cluster, voters.try_into().unwrap())
}

#[track_caller]
pub fn wait_until_healthy(cluster: &mut Cluster) -> ClusterStatus {
    let is_healthy = cluster.wait_until(4 * TIMEOUT, |cluster| {
        cluster.get_healthy_status().is_some()
    });
    assert!(
        is_healthy,
        "the cluster is not healthy:{}",
        cluster.format_status()
    );
    cluster.get_healthy_status().unwrap()
}

pub fn get_status(cluster: &mut Cluster, node: NodeId) -> ClusterStatus {
    cluster.get_node(node).unwrap().get_status()
}

pub fn get_metrics(cluster: &mut Cluster, node: NodeId) -> cdg_replication::Metrics {
    cluster.get_node(node).unwrap().get_metrics().replication
}

/// Lists the nodes that consider themselves the serving leader.
pub fn list_leaders(cluster: &mut Cluster) -> Vec<NodeId> {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|&id| {
        cluster
            .get_node(id)
            .is_some_and(|node| node.get_leader(0) == Some(id))
    });
    nodes
}

#[track_caller]
pub fn wait_for_leader(cluster: &mut Cluster, candidates: &[NodeId]) -> NodeId {
    let find_leader = |cluster: &mut Cluster| {
        list_leaders(cluster)
            .into_iter()
            .find(|node| candidates.contains(node))
    };
    assert!(
        cluster.wait_until(TIMEOUT, |cluster| find_leader(cluster).is_some()),
        "no leader was elected"
    );
    find_leader(cluster).unwrap()
}

#[track_caller]
pub fn assert_no_leader(cluster: &mut Cluster) {
    let has_leader = cluster.wait_until(TIMEOUT, |cluster| !list_leaders(cluster).is_empty());
    assert!(
        !has_leader,
        "a leader was elected:{}",
        cluster.format_status()
    );
}

/// Restarts only the process, so that the restart marker remains.
pub fn restart_process(cluster: &mut Cluster, node: NodeId) {
    cluster.stop_node(node, StopMode::Kill);
    cluster.start_node(node);
}

pub fn reboot_node(cluster: &mut Cluster, node: NodeId) {
    cluster.stop_node(node, StopMode::Reboot);
    cluster.start_node(node);
}

pub fn restart_with_disk(cluster: &mut Cluster, node: NodeId, disk: SimulatedDisk) {
    cluster.replace_disk(node, disk);
    cluster.start_node(node);
}

/// The disk on which a voter starts after a power loss.
#[derive(Clone, Copy, PartialEq)]
pub enum DiskKind {
    Intact,
    Old,
    Empty,
}

impl DiskKind {
    pub const ALL: [Self; 3] = [Self::Intact, Self::Old, Self::Empty];
}

/// Restarts `node` beside an unreachable replica. An empty disk must wait for a forced recovery,
/// which this starts.
#[track_caller]
pub fn restart_after_power_loss(
    cluster: &mut Cluster,
    node: NodeId,
    kind: DiskKind,
    old_disk: SimulatedDisk,
) {
    cluster.stop_node(node, StopMode::PowerLoss);
    match kind {
        DiskKind::Intact => cluster.start_node(node),
        DiskKind::Old => restart_with_disk(cluster, node, old_disk),
        DiskKind::Empty => {
            restart_with_disk(cluster, node, SimulatedDisk::default());
            cluster.run_for(TIMEOUT);
            for leader in list_leaders(cluster) {
                assert!(!write_key(cluster, leader, "unsafe"));
            }
            cluster.force_recovery(node);
        }
    }
}

pub fn send_write(cluster: &mut Cluster, node: NodeId, key: &str) -> u64 {
    let mut batch = WriteBatch::default();
    batch.put(key.to_owned(), format!("{:>100?}", cluster.get_time()));
    cluster.send_request(node, ShardRequest::Write { shard: 0, batch })
}

/// Returns `None` after a refusal or a timeout.
pub fn wait_for_response(cluster: &mut Cluster, expected_id: u64) -> Option<ShardResponse> {
    let deadline = cluster.get_time() + TIMEOUT;
    loop {
        if let Notification::Response { request_id, result } =
            cluster.poll_notification(deadline)?
            && request_id == expected_id
        {
            return result.ok();
        }
    }
}

/// Returns whether the write was acknowledged.
#[must_use]
pub fn write_key(cluster: &mut Cluster, node: NodeId, key: &str) -> bool {
    let request_id = send_write(cluster, node, key);
    wait_for_response(cluster, request_id).is_some()
}

/// Whether the local state of `node` shows `key`.
pub fn has_applied_key(cluster: &mut Cluster, node: NodeId, key: &str) -> bool {
    cluster
        .get_node(node)
        .unwrap()
        .create_reader(0)
        .get(0, key.as_bytes())
        .unwrap()
        .is_some()
}

/// Opens all links and starts all nodes, then expects identical replicas that hold `keys`.
#[track_caller]
pub fn assert_recovers_with_keys(cluster: &mut Cluster, keys: &[&str]) {
    cluster.open_all_links();
    for node in cluster.list_nodes() {
        cluster.start_node(node);
    }
    wait_until_healthy(cluster);
    cluster.run_for(SECOND);
    let voters = wait_until_healthy(cluster).shards[0].voters.clone();
    let expected = cluster.read_shard(voters[0], 0).unwrap();
    for key in keys {
        assert!(expected.contains_key(key.as_bytes()), "key {key} is lost");
    }
    for node in voters {
        assert_eq!(
            cluster.read_shard(node, 0).as_ref(),
            Some(&expected),
            "node {node}"
        );
    }
}

/// Commits `change`, and waits until all replicas have moved.
#[track_caller]
pub fn change_membership(cluster: &mut Cluster, change: MembershipChange) -> ClusterStatus {
    assert!(
        cluster.wait_until(TIMEOUT, |cluster| cluster.change_membership(&change)
            == Ok(true))
    );
    cluster.run_for(SECOND);
    wait_until_healthy(cluster)
}

#[track_caller]
pub fn add_node(cluster: &mut Cluster, node: NodeId) -> ClusterStatus {
    cluster.add_machine(node);
    cluster.start_node(node);
    change_membership(
        cluster,
        MembershipChange::Add {
            node,
            address: format_address(node),
            zone: None,
        },
    )
}

/// The sorted voters of shard 0, as `node` knows them.
pub fn list_voters(cluster: &mut Cluster, node: NodeId) -> Vec<NodeId> {
    let mut voters = get_status(cluster, node).shards.swap_remove(0).voters;
    voters.sort_unstable();
    voters
}

/// Waits for a leader among `nodes`, and writes `key` there.
#[track_caller]
pub fn write_to_leader(cluster: &mut Cluster, nodes: &[NodeId], key: &str) {
    let is_written = cluster.wait_until(TIMEOUT, |cluster| {
        let leader = wait_for_leader(cluster, nodes);
        write_key(cluster, leader, key)
    });
    assert!(is_written, "no leader accepted {key}");
}

pub fn set_free_space(cluster: &mut Cluster, node: NodeId, free_bytes: u64) {
    cluster.inject_disk_error(node, |disk| {
        disk.set_capacity(1 << 30);
        disk.set_capacity((1 << 30) - disk.get_space().unwrap().available_bytes + free_bytes);
    });
    cluster.run_for(2 * SECOND);
}
