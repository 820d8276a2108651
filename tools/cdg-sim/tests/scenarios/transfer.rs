//! Log truncation and shard transfer.

use cdg_host::store::WriteBatch;
use cdg_node::{NodeId, ShardRequest};
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};
use cdg_storage::{Disk, SimulatedDisk};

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
    reboot_node(&mut cluster, leader);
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

#[test]
fn replica_that_missed_evicted_entries_receives_only_the_changed_keys() {
    const MISSED_COUNT: u64 = 100;
    for restarts_peers in [false, true] {
        let (mut cluster, nodes @ [leader, follower, absent]) = start_group();
        write_keys(&mut cluster, leader);
        cluster.stop_node(absent, StopMode::PowerLoss);
        for index in 0..MISSED_COUNT {
            assert!(write_key(&mut cluster, leader, &format!("missed{index}")));
        }
        cluster.run_for(TIMEOUT);
        for node in [leader, follower].into_iter().filter(|_| restarts_peers) {
            reboot_node(&mut cluster, node);
            write_to_leader(&mut cluster, &nodes, "key000");
        }
        assert_recovers_with_keys(&mut cluster, &["key999", "missed0", "missed99"]);
        let byte_count = get_metrics(&mut cluster, absent).transfer_bytes;
        assert!(
            (1..MISSED_COUNT * 125).contains(&byte_count),
            "{byte_count} bytes"
        );
    }
}

#[test]
fn rebuild_keeps_its_progress_while_the_log_is_evicted() {
    let (mut cluster, [leader, receiver, _]) = start_transfer();
    let mut write_count = 0;
    while cluster.read_shard(receiver, 0).is_none() {
        write_count += 1;
        assert!(
            write_count < KEY_COUNT && write_key(&mut cluster, leader, &format!("a{write_count}"))
        );
        cluster.run_for(SECOND / 100);
    }
    assert!(write_count > 50);
    assert_recovers_with_keys(&mut cluster, &["a1", "key999"]);
    assert!(get_metrics(&mut cluster, receiver).transfer_bytes < (KEY_COUNT + write_count) * 125);
}

#[test]
fn rebuilding_node_leads_only_after_its_last_shard() {
    const SHARD_COUNT: u32 = 12;
    let mut cluster = start_cluster(ClusterOptions {
        shard_count: SHARD_COUNT,
        transfer_bytes_per_tick: 2000,
        ..ClusterOptions::default()
    });
    for shard in 0..SHARD_COUNT {
        let leader = cluster.get_node(1).unwrap().get_leader(shard).unwrap();
        let mut batch = WriteBatch::default();
        (0..10).for_each(|index| batch.put(format!("key{index}"), vec![0; 2000]));
        let id = cluster.send_request(leader, ShardRequest::Write { shard, batch });
        assert!(wait_for_response(&mut cluster, id).is_some());
        cluster.run_for(SECOND);
    }
    restart_with_disk(&mut cluster, 3, Default::default());
    assert!((0..600).any(|_| {
        cluster.run_for(SECOND / 10);
        get_metrics(&mut cluster, 3).led_shard_count > 0
    }));
    // Each leader knows only of its own shards.
    assert!(get_metrics(&mut cluster, 3).transfer_bytes > 200_000);
    assert_recovers_with_keys(&mut cluster, &["key9"]);
}

#[test]
fn damaged_block_of_a_leader_is_repaired_in_place() {
    for power_loss_ms in (0..400).step_by(20) {
        let (mut cluster, [damaged, ..]) = start_group();
        write_keys(&mut cluster, damaged);
        cluster.run_for(SECOND);
        cluster.inject_disk_error(damaged, |disk| {
            let name = disk
                .list_files()
                .unwrap()
                .into_iter()
                .find(|name| name.ends_with(".segment"));
            disk.open_file(&name.unwrap())
                .unwrap()
                .write_at(0, b"damage")
                .unwrap();
        });
        assert!(cluster.read_shard(damaged, 0).is_none());
        cluster.run_for(SECOND / 1000 * power_loss_ms);
        cluster.stop_node(damaged, StopMode::PowerLoss);
        cluster.start_node(damaged);
        cluster.run_for(TIMEOUT);
        assert_recovers_with_keys(&mut cluster, &["key000", "key999"]);
        assert!(!cluster.copy_disk(damaged).contains_bytes(b"damage"));
        for metrics in cluster.list_metrics() {
            assert!(
                metrics.repair_count == 0 && metrics.replication.transfer_bytes < SHARD_BYTES / 50
            );
        }
    }
}

#[test]
fn chunk_whose_read_is_slow_is_not_requested_again() {
    let (mut cluster, [leader, receiver, follower]) = start_transfer();
    for _ in 0..3 {
        for node in [leader, follower] {
            cluster.update_conditions(node, |conditions| conditions.is_disk_stalled = true);
        }
        cluster.run_for(10 * SECOND);
        let initial_bytes = get_metrics(&mut cluster, receiver).transfer_bytes;
        // Only the reply to the original request can arrive.
        cluster.update_conditions(leader, |conditions| conditions.is_disk_stalled = false);
        cluster.update_conditions(leader, |conditions| conditions.is_disk_stalled = true);
        cluster.run_for(SECOND);
        assert!(get_metrics(&mut cluster, receiver).transfer_bytes > initial_bytes);
    }
}
