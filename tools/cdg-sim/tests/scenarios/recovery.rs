//! One counterexample for each rule about old, empty and damaged disks.

use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY: &str = "acknowledged";

/// Returns a stopped leader, a stopped node that has lost the acknowledged `KEY`, and a running
/// node that never had it. Only the leader's disk holds `KEY`.
fn lose_acknowledged_entry(is_disk_empty: bool) -> (Cluster, [u64; 3]) {
    let (mut cluster, [leader, rolled_back, lagging]) = start_group();
    let old_disk = cluster.copy_disk(rolled_back);
    cluster.set_links(lagging, &[leader], LinkState::Cut);
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.stop_node(leader, StopMode::Reboot);
    cluster.replace_disk(
        rolled_back,
        if is_disk_empty {
            SimulatedDisk::default()
        } else {
            old_disk
        },
    );
    (cluster, [leader, rolled_back, lagging])
}

#[test]
fn old_or_empty_disk_does_not_vote_before_both_peers_report() {
    for is_disk_empty in [false, true] {
        let (mut cluster, [_, rolled_back, _]) = lose_acknowledged_entry(is_disk_empty);
        cluster.start_node(rolled_back);
        assert_no_leader(&mut cluster);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn recovered_replica_supports_no_candidate_behind_the_floor() {
    for is_disk_empty in [false, true] {
        let (mut cluster, [leader, rolled_back, _]) = lose_acknowledged_entry(is_disk_empty);
        // The former leader reports its log, but its cut link keeps it from recovering.
        cluster.start_node(leader);
        cluster.start_node(rolled_back);
        assert_no_leader(&mut cluster);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn recovering_replica_does_not_count_toward_a_commit() {
    let (mut cluster, [leader, restarted, absent]) = start_group();
    cluster.stop_node(absent, StopMode::PowerLoss);
    reboot_node(&mut cluster, restarted);
    assert!(!write_key(&mut cluster, leader, KEY));
    assert!(cluster.read_shard(restarted, 0).is_none());
    assert_recovers_with_keys(&mut cluster, &[]);
}

#[test]
fn reports_sent_to_an_earlier_process_are_ignored() {
    let (mut cluster, [leader, rolled_back, lagging]) = start_group();
    cluster.set_link(leader, rolled_back, LinkState::Mirrored);
    reboot_node(&mut cluster, rolled_back);
    wait_until_healthy(&mut cluster);
    cluster.open_all_links();

    let old_disk = cluster.copy_disk(rolled_back);
    cluster.set_links(lagging, &[leader], LinkState::Cut);
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.stop_node(leader, StopMode::Reboot);
    restart_with_disk(&mut cluster, rolled_back, old_disk);
    cluster.deliver_captured_packets();
    assert_no_leader(&mut cluster);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn acknowledgements_from_an_earlier_process_are_ignored() {
    let (mut cluster, [leader, rolled_back, absent]) = start_group();
    let old_disk = cluster.copy_disk(rolled_back);
    cluster.stop_node(absent, StopMode::PowerLoss);
    cluster.set_link(rolled_back, leader, LinkState::Captured);
    send_write(&mut cluster, leader, KEY);
    cluster.run_for(SECOND / 10);

    cluster.open_all_links();
    restart_with_disk(&mut cluster, rolled_back, old_disk);
    cluster.run_for(SECOND / 10);
    cluster.deliver_captured_packets();
    cluster.run_for(TIMEOUT);
    assert!(!has_applied_key(&mut cluster, leader, KEY));
}

#[test]
fn restart_resets_the_progress_that_the_leader_has_counted() {
    let (mut cluster, [leader, rolled_back, absent]) = start_group();
    let old_disk = cluster.copy_disk(rolled_back);
    cluster.stop_node(absent, StopMode::PowerLoss);
    cluster.update_conditions(leader, |conditions| conditions.is_disk_stalled = true);
    send_write(&mut cluster, leader, KEY);
    cluster.run_for(SECOND / 10);

    restart_with_disk(&mut cluster, rolled_back, old_disk);
    cluster.run_for(SECOND / 10);
    cluster.update_conditions(leader, |conditions| conditions.is_disk_stalled = false);
    cluster.run_for(TIMEOUT);
    assert!(!has_applied_key(&mut cluster, leader, KEY));
}

#[test]
fn recovered_replica_adopts_the_highest_term_and_rejects_a_deposed_leader() {
    let (mut cluster, [deposed, first, second]) = start_group();
    let old_disks = [first, second].map(|node| (node, cluster.copy_disk(node)));
    cluster.update_conditions(deposed, |conditions| conditions.is_paused = true);
    cluster.set_links(deposed, &[first, second], LinkState::Cut);
    let leader = wait_for_leader(&mut cluster, &[first, second]);
    assert!(write_key(&mut cluster, leader, KEY));

    // The new leader reports its term, but stays in recovery and so sends no heartbeat.
    let (rolled_back, old_disk) = old_disks
        .into_iter()
        .find(|(node, _)| *node != leader)
        .unwrap();
    reboot_node(&mut cluster, leader);
    restart_with_disk(&mut cluster, rolled_back, old_disk);
    cluster.set_links(deposed, &[rolled_back], LinkState::Open);
    cluster.update_conditions(deposed, |conditions| conditions.is_paused = false);
    assert!(!write_key(&mut cluster, deposed, "conflicting"));
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn full_restart_with_one_empty_disk_needs_no_operator() {
    for empty_node in 1..=3 {
        let (mut cluster, nodes) = start_group();
        assert!(write_key(&mut cluster, nodes[0], KEY));
        for node in nodes {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        cluster.replace_disk(empty_node, SimulatedDisk::default());
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn floor_is_queried_again_when_the_only_log_that_reached_it_is_lost() {
    let (mut cluster, [leader, first, second]) = start_group();
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.stop_node(first, StopMode::Reboot);
    cluster.stop_node(second, StopMode::Reboot);
    assert!(!write_key(&mut cluster, leader, "uncommitted"));

    // A node that is shutting down reports its log, but does not campaign.
    cluster.get_node(leader).unwrap().begin_shutdown();
    cluster.start_node(first);
    cluster.start_node(second);
    assert_no_leader(&mut cluster);
    cluster.replace_disk(leader, SimulatedDisk::default());
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn sole_voter_skips_recovery() {
    let mut cluster = start_cluster(ClusterOptions {
        node_count: 1,
        ..ClusterOptions::default()
    });
    assert!(write_key(&mut cluster, 1, KEY));
    cluster.stop_node(1, StopMode::PowerLoss);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn removed_replicas_forward_an_old_disk_to_the_newest_replica_set() {
    let (mut cluster, [first, second, rolled_back]) = start_group();
    let old_disk = cluster.copy_disk(rolled_back);
    add_node(&mut cluster, 4);
    add_node(&mut cluster, 5);
    for node in [first, second] {
        change_membership(&mut cluster, cdg_node::MembershipChange::Drain { node });
    }
    let leader = wait_for_leader(&mut cluster, &[rolled_back, 4, 5]);
    assert!(write_key(&mut cluster, leader, KEY));

    // The three original voters restart together, apart from the new ones.
    for node in [first, second, rolled_back] {
        cluster.set_links(node, &[4, 5], LinkState::Cut);
        reboot_node(&mut cluster, node);
    }
    restart_with_disk(&mut cluster, rolled_back, old_disk);
    cluster.run_for(TIMEOUT);
    assert!(list_leaders(&mut cluster).iter().all(|&node| node >= 4));
    assert!(
        get_status(&mut cluster, rolled_back).shards[0]
            .voters
            .contains(&4)
    );
    assert!(cluster.read_shard(rolled_back, 0).is_none());
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn cluster_is_unhealthy_until_a_restarted_replica_has_caught_up() {
    let (mut cluster, nodes @ [leader, restarted, _]) = start_group();
    cluster.stop_node(restarted, StopMode::PowerLoss);
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.start_node(restarted);
    cluster.update_conditions(restarted, |conditions| conditions.is_disk_stalled = true);
    cluster.run_for(SECOND / 50);
    let is_any_healthy = |cluster: &mut Cluster| {
        nodes
            .iter()
            .any(|&node| get_status(cluster, node).is_healthy)
    };
    assert!(!cluster.wait_until(TIMEOUT, is_any_healthy));
    cluster.update_conditions(restarted, |conditions| conditions.is_disk_stalled = false);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn empty_directories_never_create_a_cluster() {
    for node_count in [1, 3] {
        let mut cluster = start_cluster(ClusterOptions {
            node_count,
            ..ClusterOptions::default()
        });
        for node in 1..=node_count {
            restart_with_disk(&mut cluster, node, SimulatedDisk::default());
        }
        assert_no_leader(&mut cluster);
    }
}

#[test]
fn damaged_disk_is_repaired_from_peers() {
    let (mut cluster, [leader, ..]) = start_group();
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.stop_node(leader, StopMode::Reboot);
    for _ in 0..20 {
        assert!(cluster.flip_bit(leader));
    }
    assert_recovers_with_keys(&mut cluster, &[KEY]);
    assert_eq!(
        cluster.get_node(leader).unwrap().get_metrics().repair_count,
        1
    );
}

#[test]
fn failed_sync_stops_the_node() {
    let (mut cluster, [leader, ..]) = start_group();
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.inject_disk_error(leader, SimulatedDisk::fail_next_sync);
    let start_count = cluster.list_metrics().len();
    assert!(!write_key(&mut cluster, leader, "unsynced"));
    assert_recovers_with_keys(&mut cluster, &[KEY]);
    assert_eq!(cluster.list_metrics().len(), start_count + 1);
}

#[test]
fn force_recover_resumes_a_shard_with_one_dead_and_one_restarted_node() {
    let (mut cluster, [dead, restarted, survivor]) = start_group();
    assert!(write_key(&mut cluster, dead, KEY));
    cluster.stop_node(dead, StopMode::PowerLoss);
    reboot_node(&mut cluster, restarted);
    assert_no_leader(&mut cluster);
    cluster.force_recovery(survivor);
    let leader = wait_for_leader(&mut cluster, &[restarted, survivor]);
    assert!(write_key(&mut cluster, leader, "forced"));
    assert_recovers_with_keys(&mut cluster, &[KEY, "forced"]);
}

#[test]
fn node_that_returns_after_a_lossy_force_recover_discards_its_diverged_state() {
    for (lost_count, new_count) in [(2, 10), (10, 2), (5, 4), (5, 100), (100, 5), (100, 100)] {
        let (mut cluster, [dead, rolled_back, lagging]) = start_group();
        let old_disk = cluster.copy_disk(rolled_back);
        cluster.set_links(lagging, &[dead], LinkState::Cut);
        for index in 0..lost_count {
            assert!(write_key(&mut cluster, dead, &format!("lost{index}")));
        }
        cluster.stop_node(dead, StopMode::Reboot);
        restart_with_disk(&mut cluster, rolled_back, old_disk);
        assert_no_leader(&mut cluster);
        cluster.force_recovery(lagging);
        let leader = wait_for_leader(&mut cluster, &[rolled_back, lagging]);
        for index in 0..new_count {
            assert!(write_key(&mut cluster, leader, &format!("forced{index}")));
        }
        assert_recovers_with_keys(&mut cluster, &["forced0"]);
    }
}

#[test]
fn empty_node_learns_the_timeline_while_other_groups_have_no_leader() {
    for emptied in 3..=5 {
        let mut cluster = start_cluster(ClusterOptions {
            node_count: 5,
            shard_count: 20,
            ..ClusterOptions::default()
        });
        for node in [1, 2, emptied] {
            cluster.stop_node(node, StopMode::Reboot);
        }
        restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
        cluster.run_for(5 * SECOND);
        assert_eq!(get_status(&mut cluster, emptied).timeline, Some(0));
        assert_recovers_with_keys(&mut cluster, &[]);
    }
}
