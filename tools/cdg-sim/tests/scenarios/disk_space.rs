//! Replicas leave full disks, as far as their bytes fit elsewhere.

use bytes::Bytes;
use cdg_host::store::WriteBatch;
use cdg_node::{MembershipChange, NodeId, ShardId, ShardRequest};
use cdg_replication::Condition;
use cdg_sim::cluster::{Cluster, ClusterOptions, format_address};
use cdg_storage::Disk;
use rand::Rng;

use crate::support::*;

const SHARD_COUNT: ShardId = 12;
/// The reserve of the simulated nodes.
const RESERVE_BYTES: u64 = 64 << 10;
const CAPACITY_BYTES: u64 = 2 << 20;

/// Shard 0 gets 200 KB.
fn start_with_large_shard(node_count: u64) -> Cluster {
    let mut cluster = start_cluster(ClusterOptions {
        node_count,
        shard_count: SHARD_COUNT,
        ..ClusterOptions::default()
    });
    for index in 0..200 {
        let (mut batch, random) = (WriteBatch::default(), cluster.get_random());
        let value = Bytes::from_iter((0..1000).map(|_| random.random::<u8>()));
        batch.put(format!("key-{index}"), value);
        let leader = list_leaders(&mut cluster)[0];
        let request_id = cluster.send_request(leader, ShardRequest::Write { shard: 0, batch });
        wait_for_response(&mut cluster, request_id).unwrap();
        cluster.run_for(SECOND / 20);
    }
    cluster
}

fn set_free_space(cluster: &mut Cluster, node: NodeId, free_bytes: u64) {
    cluster.inject_disk_error(node, |disk| {
        let file = disk.create_file("unrelated").unwrap();
        disk.set_capacity(CAPACITY_BYTES);
        let available_bytes = disk.get_space().unwrap().available_bytes;
        file.set_length(available_bytes - free_bytes).unwrap();
    });
}

/// Something else takes all the space that `full_nodes` free.
fn run_with_full_disks(cluster: &mut Cluster, full_nodes: &[NodeId]) {
    for _ in 0..600 {
        for &node in full_nodes {
            set_free_space(cluster, node, RESERVE_BYTES * 3 / 4);
        }
        cluster.run_for(SECOND / 10);
    }
}

fn list_shards_without_space(cluster: &mut Cluster) -> Vec<ShardId> {
    let status = get_status(cluster, 1);
    assert!(status.is_writable, "{}", cluster.format_status());
    let mut shards = Vec::new();
    for node in cluster.list_nodes() {
        let replication = cluster.get_node(node).unwrap().get_replication();
        shards.extend(replication.list_shards_without_space());
    }
    shards.sort_unstable();
    shards
}

#[test]
fn two_added_nodes_restore_the_uploads_of_every_shard() {
    let mut cluster = start_with_large_shard(3);
    for node in [4, 5] {
        run_with_full_disks(&mut cluster, &[1, 2, 3]);
        let shards = list_shards_without_space(&mut cluster);
        assert_eq!(shards, Vec::from_iter(0..SHARD_COUNT));
        cluster.add_machine(node);
        cluster.start_node(node);
        let change = MembershipChange::Add {
            node,
            address: format_address(node),
            zone: None,
        };
        assert!(cluster.wait_until(TIMEOUT, |cluster| {
            cluster.change_membership(&change) == Ok(true)
        }));
    }
    run_with_full_disks(&mut cluster, &[1, 2, 3]);
    assert_eq!(list_shards_without_space(&mut cluster), [0; 0]);
    for node in 1..=3 {
        set_free_space(&mut cluster, node, CAPACITY_BYTES / 2);
    }
    assert_recovers_with_keys(&mut cluster, &["key-0", "key-199"]);
}

#[test]
fn shard_moves_only_to_nodes_on_which_it_fits() {
    let mut cluster = start_with_large_shard(5);
    let full_nodes = list_voters(&mut cluster, 1);
    let other_nodes = Vec::from_iter((1..=5).filter(|node| !full_nodes.contains(node)));
    // Shard 0 would leave them less than their reserve.
    for &node in &other_nodes {
        set_free_space(&mut cluster, node, 4 * RESERVE_BYTES);
    }
    run_with_full_disks(&mut cluster, &full_nodes);
    assert_eq!(list_shards_without_space(&mut cluster), [0]);
    let status = get_status(&mut cluster, 1);
    for &node in &other_nodes {
        let conditions = status.nodes[node as usize - 1].conditions;
        assert!(!conditions.contains(Condition::LowDiskSpace));
        assert!(!status.shards[0].learners.contains(&node));
        set_free_space(&mut cluster, node, CAPACITY_BYTES / 2);
    }
    run_with_full_disks(&mut cluster, &full_nodes);
    assert_eq!(list_shards_without_space(&mut cluster), [0; 0]);
}
