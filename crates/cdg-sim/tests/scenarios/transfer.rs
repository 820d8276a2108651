//! Log truncation and shard transfer.

use cdg_node::{NodeId, ShardRequest};
use cdg_protocol::store::WriteBatch;
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY_COUNT: u64 = 1000;
/// A lower bound: the values alone.
const SHARD_BYTES: u64 = KEY_COUNT * 100;

fn write_keys(cluster: &mut Cluster, leader: NodeId) {
    for index in 0..KEY_COUNT {
        assert!(write_key(cluster, leader, &format!("key{index:03}")));
    }
}

/// Returns a cluster whose second node has received about half of the shard.
fn start_transfer() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes @ [leader, receiver, _]) = start_group();
    write_keys(&mut cluster, leader);
    cluster.run_for(2 * SECOND);
    restart_with_disk(&mut cluster, receiver, SimulatedDisk::default());
    assert!(cluster.wait_until(
        TIMEOUT,
        |cluster| get_metrics(cluster, receiver).transfer_bytes > SHARD_BYTES / 2
    ));
    assert!(cluster.read_shard(receiver, 0).is_none());
    (cluster, nodes)
}

#[test]
fn log_memory_is_bounded_while_a_replica_is_down() {
    let (mut cluster, [leader, absent, follower]) = start_group();
    cluster.stop_node(absent, StopMode::Kill);
    write_keys(&mut cluster, leader);
    cluster.run_for(SECOND);
    let max_bytes = cluster.get_options().max_retained_bytes as u64;
    for node in [leader, follower] {
        assert!(get_metrics(&mut cluster, node).retained_bytes <= max_bytes);
    }
    assert_recovers_with_keys(&mut cluster, &["key000", "key999"]);
    assert_eq!(get_metrics(&mut cluster, absent).transfer_count, 1);
}

#[test]
fn short_outage_needs_no_transfer() {
    let (mut cluster, [leader, absent, _]) = start_group();
    cluster.stop_node(absent, StopMode::PowerLoss);
    assert!(write_key(&mut cluster, leader, "key"));
    cluster.run_for(TIMEOUT);
    assert_recovers_with_keys(&mut cluster, &["key"]);
    assert_eq!(get_metrics(&mut cluster, absent).transfer_count, 0);
}

#[test]
fn transfer_is_throttled() {
    let (mut cluster, [_, receiver, _]) = start_transfer();
    let initial_bytes = get_metrics(&mut cluster, receiver).transfer_bytes;
    cluster.run_for(SECOND);
    let byte_count = get_metrics(&mut cluster, receiver).transfer_bytes - initial_bytes;
    let tick_count = byte_count / cluster.get_options().transfer_bytes_per_tick as u64;
    assert!(
        (8..=11).contains(&tick_count),
        "{byte_count} bytes in one second"
    );
}

#[test]
fn transfer_converges_while_keys_are_overwritten() {
    let (mut cluster, [leader, ..]) = start_transfer();
    for key in ["key000", "key999", "key000", "key500", "a", "z"] {
        assert!(write_key(&mut cluster, leader, key));
    }
    assert_recovers_with_keys(&mut cluster, &["a", "z"]);
}

#[test]
fn transfer_resumes_after_the_receiver_loses_power() {
    let (mut cluster, [_, receiver, _]) = start_transfer();
    cluster.stop_node(receiver, StopMode::PowerLoss);
    assert_recovers_with_keys(&mut cluster, &["key000", "key999"]);
    assert!(get_metrics(&mut cluster, receiver).transfer_bytes < SHARD_BYTES * 3 / 4);
}

#[test]
fn transfer_resumes_from_another_leader_after_a_cut() {
    let (mut cluster, [leader, receiver, successor]) = start_transfer();
    cluster.set_links(leader, &[receiver], LinkState::Cut);
    cluster.run_for(3 * SECOND);
    cluster.get_node(leader).unwrap().begin_shutdown();
    wait_for_leader(&mut cluster, &[successor]);
    assert!(cluster.wait_until(TIMEOUT, |cluster| cluster.read_shard(receiver, 0).is_some()));
    assert!(get_metrics(&mut cluster, receiver).transfer_bytes < SHARD_BYTES * 5 / 4);
    restart_node(&mut cluster, leader);
    assert_recovers_with_keys(&mut cluster, &["key000", "key999"]);
}

#[test]
fn transfer_resumes_after_all_nodes_lose_power() {
    let (mut cluster, nodes @ [leader, _, follower]) = start_transfer();
    for node in nodes {
        cluster.stop_node(node, StopMode::PowerLoss);
    }
    for node in nodes {
        cluster.start_node(node);
    }
    // A node reports only after it has synced the new incarnations.
    cluster.run_for(SECOND / 125);
    assert!(list_leaders(&mut cluster).is_empty());
    // The sender has forgotten its commit index, and cannot commit without the receiver.
    cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = true);
    wait_for_leader(&mut cluster, &[leader]);
    cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = false);
    assert_recovers_with_keys(&mut cluster, &["key000", "key999"]);
}

#[test]
fn outage_of_twice_the_retention_budget_transfers_about_half_of_the_shards() {
    const SHARD_COUNT: u32 = 32;
    const VALUE_BYTES: usize = 2000;
    let max_retained_bytes = 1 << 20;
    let mut cluster = start_cluster(ClusterOptions {
        shard_count: SHARD_COUNT,
        max_retained_bytes,
        transfer_bytes_per_tick: 1 << 20,
        ..ClusterOptions::default()
    });
    cluster.stop_node(3, StopMode::Kill);
    cluster.run_for(2 * SECOND);
    for shard in (0..SHARD_COUNT)
        .cycle()
        .take(2 * max_retained_bytes / VALUE_BYTES)
    {
        let mut batch = WriteBatch::default();
        batch.put("key", vec![0; VALUE_BYTES]);
        let leader = cluster.get_node(1).unwrap().get_leader(shard).unwrap();
        cluster.send_request(leader, ShardRequest::Write { shard, batch });
        cluster.run_for(SECOND / 20);
    }
    assert_recovers_with_keys(&mut cluster, &["key"]);
    let transfer_count = get_metrics(&mut cluster, 3).transfer_count;
    assert!(
        (12..=20).contains(&transfer_count),
        "{transfer_count} transfers"
    );
}
