//! Slow nodes and full disks.

use std::time::Duration;

use cdg_node::{MembershipChange, NodeId};
use cdg_replication::{Condition, Conditions};
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};

use crate::support::*;

fn write_for(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 100 {
        for leader in list_leaders(cluster) {
            send_write(cluster, leader, "key");
        }
        cluster.run_for(SECOND / 10);
    }
}

/// The simulated latency of a job averages a quarter of `extra_disk_latency`.
fn set_disk_latency(cluster: &mut Cluster, node: NodeId, mean: Duration) {
    cluster.update_conditions(node, |conditions| conditions.extra_disk_latency = 4 * mean);
}

/// Gives every node a turn each 10 ms, as the real driver does.
fn run_busy(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 10 {
        for node in cluster.list_nodes() {
            send_write(cluster, node, "key");
        }
        cluster.run_for(SECOND / 100);
    }
}

/// Lets `nodes` run for `run_time` after each `pause`.
fn pause_repeatedly(
    cluster: &mut Cluster,
    nodes: &[NodeId],
    pause: Duration,
    run_time: Duration,
    count: usize,
) {
    for (is_paused, duration) in [(true, pause), (false, run_time)].repeat(count) {
        for &node in nodes {
            cluster.update_conditions(node, |conditions| conditions.is_paused = is_paused);
        }
        run_busy(cluster, duration);
    }
}

fn get_conditions(cluster: &mut Cluster, observer: NodeId, node: NodeId) -> Conditions {
    get_status(cluster, observer).nodes[node as usize - 1].conditions
}

#[test]
fn leader_with_a_slow_disk_hands_over_until_it_is_fast_again() {
    let (mut cluster, [slow, observer, _]) = start_group();
    set_disk_latency(&mut cluster, slow, SECOND * 3 / 10);
    write_for(&mut cluster, 4 * SECOND);
    for _ in 0..60 {
        assert!(!list_leaders(&mut cluster).contains(&slow));
        write_for(&mut cluster, SECOND);
    }
    assert!(get_conditions(&mut cluster, observer, slow).contains(Condition::SlowDisk));
    set_disk_latency(&mut cluster, slow, Duration::ZERO);
    assert_recovers_with_keys(&mut cluster, &["key"]);
    assert_eq!(list_leaders(&mut cluster), [slow]);
}

#[test]
fn leader_that_pauses_repeatedly_hands_over_within_five_seconds() {
    for (pause, run_time, count) in [
        (SECOND * 6 / 5, SECOND / 50, 4),
        (SECOND / 5, SECOND / 50, 22),
        (SECOND * 9 / 100, SECOND / 100, 50),
    ] {
        let (mut cluster, [slow, observer, _]) = start_group();
        run_busy(&mut cluster, 5 * SECOND);
        pause_repeatedly(&mut cluster, &[slow], pause, run_time, count);
        assert!(!list_leaders(&mut cluster).contains(&slow), "{pause:?}");
        assert_eq!(
            get_conditions(&mut cluster, observer, slow),
            Condition::SlowResponses
        );
    }
}

#[test]
fn followers_replace_a_slow_leader_that_cannot_finish_its_handover() {
    let (mut cluster, [slow, followers @ ..]) = start_group();
    run_busy(&mut cluster, 5 * SECOND);
    pause_repeatedly(&mut cluster, &[slow], SECOND * 6 / 5, SECOND / 50, 2);
    // Without the acknowledgements of its last entries, the leader cannot start a handover.
    for follower in followers {
        cluster.set_link(follower, slow, LinkState::Cut);
    }
    run_busy(&mut cluster, SECOND / 100);
    pause_repeatedly(&mut cluster, &[slow], SECOND * 6 / 5, SECOND / 50, 1);
    assert_eq!(
        get_conditions(&mut cluster, followers[0], slow),
        Condition::SlowResponses
    );
    cluster.update_conditions(slow, |conditions| conditions.is_paused = true);
    run_busy(&mut cluster, SECOND);
    assert!(
        list_leaders(&mut cluster)
            .iter()
            .any(|node| followers.contains(node))
    );
}

#[test]
fn leader_with_a_moderately_slow_disk_hands_over() {
    let (mut cluster, [slow, ..]) = start_group();
    write_for(&mut cluster, 2 * SECOND);
    set_disk_latency(&mut cluster, slow, SECOND * 6 / 100);
    write_for(&mut cluster, 10 * SECOND);
    assert!(!list_leaders(&mut cluster).contains(&slow));
}

#[test]
fn isolated_or_common_pauses_cause_no_handover() {
    for (paused_count, pause, run_time) in [
        (1, SECOND * 3 / 2, 5 * SECOND),
        (3, SECOND * 6 / 5, SECOND / 50),
        (3, SECOND / 10, SECOND / 100),
    ] {
        let (mut cluster, nodes) = start_group();
        run_busy(&mut cluster, 5 * SECOND);
        for _ in 0..60 {
            pause_repeatedly(&mut cluster, &nodes[..paused_count], pause, run_time, 1);
            assert_eq!(list_leaders(&mut cluster), nodes[..1], "{pause:?}");
            assert!(
                nodes
                    .iter()
                    .all(|&node| get_conditions(&mut cluster, node, node).is_empty()),
                "{pause:?}"
            );
        }
    }
}

#[test]
fn equally_slow_disks_cause_no_handover() {
    let (mut cluster, nodes) = start_group();
    for node in nodes {
        set_disk_latency(&mut cluster, node, SECOND / 5);
    }
    for _ in 0..600 {
        write_for(&mut cluster, SECOND / 10);
        assert_eq!(list_leaders(&mut cluster), nodes[..1]);
    }
}

#[test]
fn uploads_stop_only_when_no_majority_has_disk_space() {
    const LOW_BYTES: u64 = 50 << 10;
    let (mut cluster, [first, second, third]) = start_group();
    let lacks_disk_space = |cluster: &mut Cluster, node| {
        cluster
            .get_node(node)
            .unwrap()
            .get_replication()
            .list_shards_without_space()
            .eq([0])
    };
    set_free_space(&mut cluster, first, LOW_BYTES);
    assert_eq!(list_leaders(&mut cluster), [second]);
    assert!(!lacks_disk_space(&mut cluster, second));
    assert_eq!(
        get_conditions(&mut cluster, third, first),
        Condition::LowDiskSpace
    );
    assert!(!get_status(&mut cluster, third).is_healthy);

    set_free_space(&mut cluster, third, LOW_BYTES);
    assert!(lacks_disk_space(&mut cluster, second));
    assert!(write_key(&mut cluster, second, "revocation"));
    for node in [first, third] {
        set_free_space(&mut cluster, node, 1 << 20);
    }
    assert!(!lacks_disk_space(&mut cluster, second));
    assert_recovers_with_keys(&mut cluster, &["revocation"]);
}

fn start_five_nodes(low_nodes: &[NodeId]) -> Cluster {
    let mut cluster = start_cluster(ClusterOptions {
        node_count: 5,
        shard_count: 20,
        ..ClusterOptions::default()
    });
    for &node in low_nodes {
        set_free_space(&mut cluster, node, 56 << 10);
    }
    cluster
}

#[test]
fn uploads_continue_in_shards_whose_majority_has_disk_space() {
    let mut cluster = start_five_nodes(&[1, 2]);
    let shards = get_status(&mut cluster, 3).shards;
    let expected = Vec::from_iter(
        shards
            .iter()
            .filter(|shard| shard.voters.contains(&1) && shard.voters.contains(&2))
            .map(|shard| shard.shard),
    );
    let mut actual = Vec::new();
    for node in 3..=5 {
        actual.extend(
            cluster
                .get_node(node)
                .unwrap()
                .get_replication()
                .list_shards_without_space(),
        );
    }
    actual.sort_unstable();
    assert!(!expected.is_empty());
    assert_eq!(actual, expected);
}

#[test]
fn replicas_of_a_removed_node_avoid_a_node_without_disk_space() {
    for removed in 2..=5 {
        let mut cluster = start_five_nodes(&[1]);
        cluster.stop_node(removed, StopMode::Kill);
        let change = MembershipChange::Remove { node: removed };
        assert!(
            cluster.wait_until(TIMEOUT, |cluster| cluster.change_membership(&change)
                == Ok(true))
        );
        for _ in 0..30 {
            set_free_space(&mut cluster, 1, 48 << 10);
        }
        assert_eq!(get_status(&mut cluster, 1).nodes.len(), 4, "node {removed}");
    }
}
