//! Elections, handovers and their durations.

use std::time::Duration;

use bytes::Bytes;
use cdg_node::{NodeId, ShardRequest};
use cdg_replication::DEFAULT_SHARD_COUNT;
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};

use crate::support::*;

fn create_options() -> ClusterOptions {
    ClusterOptions {
        shard_count: DEFAULT_SHARD_COUNT,
        max_retained_bytes: 1 << 20,
        ..ClusterOptions::default()
    }
}

#[track_caller]
fn assert_leads_all_shards_within(cluster: &mut Cluster, nodes: &[NodeId], timeout: Duration) {
    assert!(cluster.wait_until(timeout, |cluster| {
        let counts = nodes
            .iter()
            .map(|&node| get_metrics(cluster, node).led_shard_count);
        counts.sum::<u64>() == u64::from(DEFAULT_SHARD_COUNT)
    }));
}

fn count_leader_changes(cluster: &Cluster) -> u64 {
    cluster
        .list_metrics()
        .iter()
        .map(|metrics| metrics.replication.leader_change_count)
        .sum()
}

#[test]
fn new_and_restarted_clusters_are_writable_within_a_second() {
    let mut cluster = Cluster::new(create_options());
    assert_leads_all_shards_within(&mut cluster, &[1, 2, 3], SECOND);
    (1..=3).for_each(|node| cluster.stop_node(node, StopMode::PowerLoss));
    (1..=3).for_each(|node| cluster.start_node(node));
    assert_leads_all_shards_within(&mut cluster, &[1, 2, 3], SECOND);
}

#[test]
fn failover_takes_under_a_second_after_a_crash_and_leaders_return() {
    let mut cluster = start_cluster(create_options());
    cluster.stop_node(1, StopMode::Kill);
    assert_leads_all_shards_within(&mut cluster, &[2, 3], SECOND);
    cluster.start_node(1);
    for node in wait_until_healthy(&mut cluster).nodes {
        assert!((84..=86).contains(&node.leader_count), "{node:?}");
    }
}

#[test]
fn failover_takes_under_three_seconds_after_a_silent_cut() {
    let mut cluster = start_cluster(create_options());
    cluster.set_links(1, &[2, 3], LinkState::Cut);
    assert_leads_all_shards_within(&mut cluster, &[2, 3], 3 * SECOND);
}

#[test]
fn leader_that_can_send_but_not_receive_is_replaced_within_three_seconds() {
    let mut cluster = start_cluster(create_options());
    cluster.set_link(2, 1, LinkState::Cut);
    cluster.set_link(3, 1, LinkState::Cut);
    assert_leads_all_shards_within(&mut cluster, &[2, 3], 3 * SECOND);
}

#[test]
fn shutdown_hands_over_all_shards() {
    let mut cluster = start_cluster(create_options());
    cluster.get_node(1).unwrap().begin_shutdown();
    assert!(!cluster.get_node(1).unwrap().is_handover_complete());
    assert_leads_all_shards_within(&mut cluster, &[2, 3], SECOND / 4);
    assert!(cluster.get_node(1).unwrap().is_handover_complete());
    cluster.run_for(5 * SECOND);
    assert_eq!(get_metrics(&mut cluster, 1).led_shard_count, 0);
}

#[test]
fn leader_with_a_stalled_disk_hands_over() {
    let (mut cluster, [stalled, first, second]) = start_group();
    cluster.update_conditions(stalled, |conditions| conditions.is_disk_stalled = true);
    send_write(&mut cluster, stalled, "pending");
    let leader = wait_for_leader(&mut cluster, &[first, second]);
    assert!(write_key(&mut cluster, leader, "key"));
}

#[test]
fn deposed_leader_confirms_no_read() {
    let (mut cluster, [deposed, first, second]) = start_group();
    cluster.update_conditions(deposed, |conditions| conditions.is_paused = true);
    cluster.set_links(deposed, &[first, second], LinkState::Cut);
    let leader = wait_for_leader(&mut cluster, &[first, second]);
    assert!(write_key(&mut cluster, leader, "key"));
    cluster.update_conditions(deposed, |conditions| conditions.is_paused = false);
    assert!(list_leaders(&mut cluster).contains(&deposed));
    let request = ShardRequest::Scan {
        shard: 0,
        start: Bytes::new(),
        end: None,
        max_bytes: 1,
    };
    let request_id = cluster.send_request(deposed, request);
    assert!(wait_for_response(&mut cluster, request_id).is_none());
}

#[test]
fn starved_nodes_slow_disks_and_an_isolated_follower_cause_no_election() {
    let mut cluster = start_cluster(ClusterOptions {
        shard_count: 1,
        ..create_options()
    });
    let initial_count = count_leader_changes(&cluster);
    // Each node alone stalls for less than the election timeout, then all stall for much longer.
    for (nodes, duration) in [
        (1..=1, SECOND),
        (2..=2, SECOND),
        (3..=3, SECOND),
        (1..=3, TIMEOUT),
    ] {
        for (is_paused, duration) in [(true, duration), (false, SECOND / 2)] {
            for node in nodes.clone() {
                cluster.update_conditions(node, |conditions| conditions.is_paused = is_paused);
            }
            cluster.run_for(duration);
        }
    }
    let leader = list_leaders(&mut cluster)[0];
    for is_disk_stalled in [true, false] {
        for node in 1..=3 {
            cluster.update_conditions(node, |conditions| {
                conditions.is_disk_stalled = is_disk_stalled
            });
        }
        send_write(&mut cluster, leader, "key");
        cluster.run_for(10 * SECOND);
    }
    let follower = (1..=3)
        .find(|&node| get_metrics(&mut cluster, node).leader_change_count == 0)
        .unwrap();
    cluster.set_links(follower, &[1, 2, 3], LinkState::Cut);
    cluster.run_for(TIMEOUT);
    assert_recovers_with_keys(&mut cluster, &["key"]);
    assert_eq!(count_leader_changes(&cluster), initial_count);
}
