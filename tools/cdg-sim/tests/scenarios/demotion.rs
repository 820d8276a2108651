//! A restart does not wait for a dead voter, and one counterexample for each rule of demotion.

use cdg_node::NodeId;
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY: &str = "acknowledged";

/// Returns the leader, the other voter, and a running learner whose links are cut.
fn demote_voter() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes @ [leader, follower, demoted]) = start_group();
    cluster.set_links(demoted, &[leader, follower], LinkState::Cut);
    cluster.run_for(9 * SECOND);
    assert_eq!(list_voters(&mut cluster, follower).len(), 3);
    cluster.run_for(2 * SECOND);
    assert_eq!(
        get_status(&mut cluster, follower).shards[0].learners,
        [demoted]
    );
    (cluster, nodes)
}

#[test]
fn either_remaining_voter_recovers_from_the_other_with_any_disk() {
    for (index, kind) in (0..6).map(|case| (case % 2, DiskKind::ALL[case / 2])) {
        let (mut cluster, nodes) = demote_voter();
        let old_disk = cluster.copy_disk(nodes[index]);
        assert!(write_key(&mut cluster, nodes[0], KEY));
        restart_after_power_loss(&mut cluster, nodes[index], kind, old_disk);
        let start_time = cluster.get_time();
        write_to_leader(&mut cluster, &nodes, "later");
        assert!(cluster.get_time() - start_time < 3 * SECOND);
        assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
    }
}

#[test]
fn shutdown_waits_for_the_immediate_demotion_of_a_dead_voter() {
    for node_count in [3, 5] {
        let mut cluster = start_cluster(ClusterOptions {
            node_count,
            shard_count: 20,
            ..ClusterOptions::default()
        });
        cluster.stop_node(1, StopMode::Reboot);
        cluster.get_node(2).unwrap().begin_shutdown();
        assert!(cluster.wait_until(2 * SECOND, |cluster| {
            cluster.get_node(2).unwrap().is_handover_complete()
        }));
        reboot_node(&mut cluster, 2);
        cluster.run_for(5 * SECOND);
        assert!(get_status(&mut cluster, 2).is_writable);
        assert_eq!(get_metrics(&mut cluster, 2).recovering_replica_count, 0);
        assert_recovers_with_keys(&mut cluster, &[]);
    }
}

#[test]
fn voter_that_only_the_leader_cannot_reach_is_not_demoted() {
    let (mut cluster, [leader, follower, distant]) = start_group();
    cluster.set_links(distant, &[leader], LinkState::Cut);
    cluster.run_for(TIMEOUT);
    let status = get_status(&mut cluster, follower);
    assert_eq!(
        status.nodes[distant as usize - 1].unreachable_peers,
        [leader]
    );
    cluster.stop_node(leader, StopMode::Reboot);
    write_to_leader(&mut cluster, &[follower, distant], KEY);
}

#[test]
fn uncommitted_demotion_needs_both_remaining_voters() {
    let (mut cluster, [leader, follower, demoted]) = start_group();
    cluster.set_links(demoted, &[leader, follower], LinkState::Cut);
    cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = true);
    cluster.run_for(11 * SECOND);
    cluster.open_all_links();
    // If these two could commit, the leader could later recover from the follower alone.
    assert!(!write_key(&mut cluster, leader, "unsafe"));
    assert_eq!(list_voters(&mut cluster, leader).len(), 3);
    cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = false);
    assert_recovers_with_keys(&mut cluster, &[]);
}

#[test]
fn acknowledgement_of_a_replica_that_has_not_synced_its_promotion_does_not_count() {
    for link in [LinkState::Open, LinkState::Captured] {
        let (mut cluster, [leader, follower, promoted]) = demote_voter();
        // The promotion commits only after the learner has acknowledged a later entry.
        cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = true);
        cluster.set_links(promoted, &[leader], LinkState::Open);
        cluster.run_for(SECOND);
        cluster.set_link(leader, follower, LinkState::Cut);
        cluster.set_link(promoted, leader, link);
        send_write(&mut cluster, leader, "unsafe");
        cluster.run_for(SECOND / 10);
        cluster.set_links(promoted, &[leader], LinkState::Cut);
        cluster.update_conditions(follower, |conditions| conditions.is_disk_stalled = false);
        cluster.run_for(SECOND / 10);
        cluster.deliver_captured_packets();
        cluster.run_for(SECOND / 10);
        assert_eq!(list_voters(&mut cluster, leader).len(), 3);
        assert!(!has_applied_key(&mut cluster, leader, "unsafe"));
        assert_recovers_with_keys(&mut cluster, &[]);
    }
}

#[test]
fn restart_does_not_wait_for_a_voter_whose_disk_has_been_stalled() {
    let (mut cluster, [leader, follower, stalled]) = start_group();
    cluster.update_conditions(stalled, |conditions| conditions.is_disk_stalled = true);
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.run_for(12 * SECOND);
    reboot_node(&mut cluster, leader);
    write_to_leader(&mut cluster, &[leader, follower], "later");
    cluster.update_conditions(stalled, |conditions| conditions.is_disk_stalled = false);
    assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
}

#[test]
fn forced_recovery_counts_the_demoted_node() {
    for (dead_rank, is_rebooted) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut cluster, nodes) = demote_voter();
        for index in 0..50 {
            assert!(write_key(&mut cluster, nodes[0], &format!("key{index}")));
        }
        let (dead, survivor, demoted) = (nodes[dead_rank], nodes[1 - dead_rank], nodes[2]);
        cluster.stop_node(dead, StopMode::PowerLoss);
        if is_rebooted {
            reboot_node(&mut cluster, survivor);
            reboot_node(&mut cluster, demoted);
        }
        cluster.run_for(3 * SECOND);
        // One of three nodes is no majority.
        cluster.force_recovery(survivor);
        assert_no_leader(&mut cluster);
        cluster.open_all_links();
        assert_no_leader(&mut cluster);
        cluster.force_recovery(demoted);
        write_to_leader(&mut cluster, &[survivor, demoted], "forced");
        assert_recovers_with_keys(&mut cluster, &["key49", "forced"]);
    }
}

#[test]
fn forced_recovery_continues_from_the_demoted_node_if_the_voter_is_empty() {
    let (mut cluster, [dead, emptied, demoted]) = start_group();
    assert!(write_key(&mut cluster, dead, KEY));
    cluster.run_for(SECOND);
    cluster.stop_node(demoted, StopMode::Reboot);
    cluster.run_for(12 * SECOND);
    cluster.stop_node(dead, StopMode::PowerLoss);
    cluster.start_node(demoted);
    cluster.run_for(SECOND);
    assert_eq!(
        get_status(&mut cluster, demoted).shards[0].learners,
        [demoted]
    );
    restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
    cluster.run_for(3 * SECOND);
    cluster.force_recovery(emptied);
    write_to_leader(&mut cluster, &[emptied, demoted], "forced");
    assert_recovers_with_keys(&mut cluster, &[KEY, "forced"]);
}

/// Stops one of two voters while all logs are equal. Returns the other voter, and the learner, which wins
/// each forced election because that voter is low on disk space.
fn prepare_election_of_learner() -> (Cluster, [NodeId; 2]) {
    let (mut cluster, [stopped, voter, learner]) = demote_voter();
    assert!(write_key(&mut cluster, stopped, KEY));
    // The leader stops before it receives the acknowledgement for which it would promote the learner.
    cluster.set_link(stopped, learner, LinkState::Open);
    cluster.set_link(learner, stopped, LinkState::Captured);
    assert!(cluster.wait_until(TIMEOUT, |cluster| {
        cluster.deliver_captured_packets();
        cluster.run_for(SECOND / 20);
        has_applied_key(cluster, learner, KEY)
    }));
    cluster.stop_node(stopped, StopMode::Reboot);
    cluster.open_all_links();
    set_free_space(&mut cluster, voter, 56 << 10);
    cluster.run_for(SECOND);
    (cluster, [voter, learner])
}

/// For each of `round_counts`, forces recovery and reboots the learner after that many rounds of packets.
/// Then expects a healthy cluster. Returns whether the learner was serving before its last reboot.
fn run_interrupted_forced_recoveries(round_counts: &[u32]) -> bool {
    println!("round_counts: {round_counts:?}");
    let (mut cluster, [voter, learner]) = prepare_election_of_learner();
    let mut is_serving = false;
    for &round_count in round_counts {
        assert!(round_count < 100, "the learner never became the leader");
        cluster.set_links(learner, &[voter], LinkState::Captured);
        cluster.force_recovery(learner);
        for _ in 0..round_count {
            cluster.deliver_captured_packets();
            cluster.run_for(SECOND / 20);
        }
        is_serving = list_leaders(&mut cluster) == [learner];
        cluster.stop_node(learner, StopMode::Reboot);
        cluster.open_all_links();
        // The command expires meanwhile, so it does not force the next process.
        cluster.run_for(5 * SECOND);
        cluster.start_node(learner);
        cluster.run_for(2 * SECOND);
    }
    set_free_space(&mut cluster, voter, 1 << 20);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
    is_serving
}

/// The learner can have the longest log and no forced voters, while the voter requires its vote: by its
/// own forced voters, or by a proposed set.
#[test]
fn group_elects_a_leader_after_one_or_two_interrupted_forced_recoveries() {
    for first_count in (0..).take_while(|&count| !run_interrupted_forced_recoveries(&[count])) {
        let mut second_count = 0;
        while !run_interrupted_forced_recoveries(&[first_count, second_count]) {
            second_count += 1;
        }
    }
}

/// Demotes a voter, stops the leader and empties the other voter. Returns those three nodes.
fn lose_both_remaining_voters() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, [stopped, emptied, demoted]) = start_group();
    assert!(write_key(&mut cluster, stopped, KEY));
    cluster.run_for(SECOND);
    cluster.stop_node(demoted, StopMode::Reboot);
    cluster.run_for(12 * SECOND);
    assert!(write_key(&mut cluster, stopped, "after demotion"));
    cluster.stop_node(stopped, StopMode::Reboot);
    restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
    cluster.start_node(demoted);
    cluster.run_for(2 * SECOND);
    (cluster, [demoted, stopped, emptied])
}

#[test]
fn ignored_voter_may_return_with_a_demotion_at_any_time_of_a_forced_recovery() {
    for delay_ms in (0..600).step_by(4) {
        let (mut cluster, [demoted, stopped, emptied]) = lose_both_remaining_voters();
        let replication = cluster.get_node(demoted).unwrap().get_replication();
        replication.force_recover(1);
        cluster.run_for(SECOND / 1000 * delay_ms);
        // The new leader then reaches the returning voter before it learns of its demotion.
        cluster.set_links(demoted, &[emptied], LinkState::Cut);
        cluster.run_for(SECOND / 10);
        // Until the new leader has a follower, the complete log must win.
        let key_count = if cluster.read_shard(emptied, 0).is_some() {
            1
        } else {
            2
        };
        cluster.start_node(stopped);
        cluster.run_for(SECOND);
        assert_recovers_with_keys(&mut cluster, &[KEY, "after demotion"][..key_count]);
    }
}

#[test]
fn forced_recovery_passes_a_replica_set_that_no_remaining_log_holds() {
    let (mut cluster, [dead, emptied, lagging]) = start_group();
    assert!(write_key(&mut cluster, dead, KEY));
    cluster.run_for(SECOND);
    let old_disk = cluster.copy_disk(lagging);
    cluster.stop_node(lagging, StopMode::Reboot);
    cluster.run_for(12 * SECOND);
    assert_recovers_with_keys(&mut cluster, &[KEY]);

    // The old disk learns the set of its promotion, and none of the entries before it.
    cluster.stop_node(emptied, StopMode::Reboot);
    restart_with_disk(&mut cluster, lagging, old_disk);
    cluster.run_for(SECOND);
    cluster.stop_node(dead, StopMode::Reboot);
    restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
    cluster.run_for(SECOND);
    cluster.force_recovery(lagging);
    write_to_leader(&mut cluster, &[emptied, lagging], "later");
    assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
}

#[test]
fn voter_that_cannot_recover_across_a_cut_link_is_demoted() {
    for (blocked_rank, restarted_rank) in [(2, 0), (2, 1), (1, 0), (0, 1)] {
        for kind in DiskKind::ALL {
            let (mut cluster, nodes) = start_group();
            let (blocked, restarted) = (nodes[blocked_rank], nodes[restarted_rank]);
            cluster.set_links(blocked, &[restarted], LinkState::Cut);
            reboot_node(&mut cluster, blocked);
            cluster.run_for(12 * SECOND);
            let status = get_status(&mut cluster, restarted);
            assert_eq!(status.shards[0].learners, [blocked]);
            assert!(
                status
                    .nodes
                    .iter()
                    .all(|node| node.id == restarted || node.unreachable_peers.is_empty())
            );
            let old_disk = cluster.copy_disk(restarted);
            write_to_leader(&mut cluster, &nodes, KEY);
            restart_after_power_loss(&mut cluster, restarted, kind, old_disk);
            write_to_leader(&mut cluster, &nodes, "later");
            assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
        }
    }
}
