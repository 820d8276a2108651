//! Reboots and returns beside a dead node, and one counterexample for each rule of witnesses.

use cdg_node::{MembershipChange, NodeId};
use cdg_replication::MembershipError;
use cdg_sim::cluster::{Cluster, ClusterOptions, LinkState, StopMode, format_address};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY: &str = "acknowledged";

/// Returns a healthy cluster, the leader and the followers of shard 0, and its witnesses.
fn start_witnessed_group(node_count: u64, seed: u64) -> (Cluster, [NodeId; 3], Vec<NodeId>) {
    let mut cluster = Cluster::new(ClusterOptions {
        node_count,
        seed,
        ..ClusterOptions::default()
    });
    let shard = wait_until_healthy(&mut cluster).shards.swap_remove(0);
    assert_eq!(shard.witnesses.len() as u64, (node_count - 3).min(2));
    (cluster, shard.voters.try_into().unwrap(), shard.witnesses)
}

fn create_witness_change(node: NodeId) -> MembershipChange {
    MembershipChange::AddWitness {
        node,
        address: format_address(node),
        zone: None,
    }
}

#[test]
fn voter_reboots_beside_a_dead_voter_with_any_disk() {
    for node_count in [4, 5] {
        for (dead_rank, offset, kind) in
            (0..18).map(|case| (case % 3, 1 + case / 3 % 2, DiskKind::ALL[case / 6]))
        {
            let (mut cluster, voters, _) = start_witnessed_group(node_count, 0);
            let (dead, rebooted) = (voters[dead_rank], voters[(dead_rank + offset) % 3]);
            let old_disk = cluster.copy_disk(rebooted);
            assert!(write_key(&mut cluster, voters[0], KEY));
            cluster.run_for(SECOND / 10);
            cluster.stop_node(dead, StopMode::PowerLoss);
            restart_after_power_loss(&mut cluster, rebooted, kind, old_disk);
            let start_time = cluster.get_time();
            write_to_leader(&mut cluster, &voters, "later");
            assert!(cluster.get_time() - start_time < 3 * SECOND);
            assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
            let timeline = get_status(&mut cluster, dead).timeline;
            assert_eq!(timeline == Some(0), kind != DiskKind::Empty);
        }
    }
}

#[test]
fn power_loss_under_writes_needs_no_operator_although_one_node_stays_down() {
    for seed in 0..200 {
        let (mut cluster, voters, _) = start_witnessed_group(4 + seed % 2, seed);
        assert!(write_key(&mut cluster, voters[0], KEY));
        if seed % 3 == 0 {
            cluster.set_links(voters[2], &voters[..1], LinkState::Cut);
        }
        for index in 0..10 + seed % 20 {
            send_write(&mut cluster, voters[0], &format!("key{index}"));
            cluster.run_for(SECOND / 1000);
        }
        let nodes = cluster.list_nodes();
        for &node in &nodes {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        cluster.open_all_links();
        let dead = nodes[seed as usize / 2 % nodes.len()];
        for node in nodes.into_iter().filter(|&node| node != dead) {
            cluster.start_node(node);
        }
        write_to_leader(&mut cluster, &voters, "later");
        assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
    }
}

#[test]
fn voter_returns_after_a_long_outage_beside_a_dead_voter() {
    for dead_rank in [0, 1] {
        let (mut cluster, voters @ [leader, _, returning], _) = start_witnessed_group(4, 0);
        cluster.stop_node(returning, StopMode::PowerLoss);
        cluster.run_for(20 * SECOND);
        for index in 0..50 {
            assert!(write_key(&mut cluster, leader, &format!("key{index}")));
        }
        cluster.stop_node(voters[dead_rank], StopMode::PowerLoss);
        cluster.start_node(returning);
        write_to_leader(&mut cluster, &voters, "later");
        assert_recovers_with_keys(&mut cluster, &["key49", "later"]);
    }
}

/// Returns a stopped leader, a node that has lost the acknowledged `KEY`, and one that never had it.
fn lose_acknowledged_entry(node_count: u64) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, voters @ [leader, rolled_back, lagging], _) =
        start_witnessed_group(node_count, 0);
    let old_disk = cluster.copy_disk(rolled_back);
    cluster.set_links(lagging, &[leader], LinkState::Cut);
    assert!(write_key(&mut cluster, leader, KEY));
    cluster.stop_node(leader, StopMode::PowerLoss);
    restart_with_disk(&mut cluster, rolled_back, old_disk);
    (cluster, voters)
}

#[test]
fn witness_exposes_an_old_disk() {
    for node_count in [4, 5] {
        let (mut cluster, _) = lose_acknowledged_entry(node_count);
        assert_no_leader(&mut cluster);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn forced_recovery_overrides_a_witness_that_is_ahead() {
    for node_count in [4, 5] {
        let (mut cluster, voters) = lose_acknowledged_entry(node_count);
        cluster.run_for(3 * SECOND);
        cluster.force_recovery(voters[2]);
        write_to_leader(&mut cluster, &voters, "forced");
        assert_recovers_with_keys(&mut cluster, &["forced"]);
        assert_ne!(get_status(&mut cluster, voters[0]).timeline, Some(0));
    }
}

#[test]
fn loss_of_two_disks_starts_a_timeline_whenever_the_second_one_starts() {
    for delay in [0, 5] {
        let (mut cluster, [leader, follower, lagging], _) = start_witnessed_group(4, 0);
        cluster.set_links(lagging, &[leader], LinkState::Cut);
        assert!(write_key(&mut cluster, leader, "lost"));
        for node in [leader, follower] {
            cluster.replace_disk(node, SimulatedDisk::default());
        }
        cluster.open_all_links();
        cluster.start_node(leader);
        cluster.run_for(delay * SECOND);
        assert_recovers_with_keys(&mut cluster, &[]);
        assert_ne!(get_status(&mut cluster, lagging).timeline, Some(0));
    }
}

#[test]
fn voter_and_sole_witness_that_die_together_need_a_forced_recovery() {
    for (dead_rank, is_rebooted) in [(0, false), (0, true), (2, false), (2, true)] {
        let (mut cluster, voters, witnesses) = start_witnessed_group(4, 0);
        assert!(write_key(&mut cluster, voters[0], KEY));
        for node in [voters[dead_rank], witnesses[0]] {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        if is_rebooted {
            reboot_node(&mut cluster, voters[1]);
        }
        cluster.run_for(3 * SECOND);
        assert_no_leader(&mut cluster);
        cluster.force_recovery(voters[1]);
        write_to_leader(&mut cluster, &voters, "forced");
        assert_recovers_with_keys(&mut cluster, &[KEY, "forced"]);
    }
}

#[test]
fn two_witnesses_survive_a_dead_voter_with_any_dead_witness() {
    for (voter_rank, witness_rank) in (0..6).map(|case| (case % 3, case / 3)) {
        let (mut cluster, voters, witnesses) = start_witnessed_group(5, 0);
        for node in [voters[voter_rank], witnesses[witness_rank]] {
            cluster.stop_node(node, StopMode::PowerLoss);
        }
        write_to_leader(&mut cluster, &voters, KEY);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn dead_witness_is_replaced_or_removed() {
    for node_count in [4, 6] {
        let (mut cluster, voters, witnesses) = start_witnessed_group(node_count, 0);
        cluster.stop_node(witnesses[0], StopMode::PowerLoss);
        cluster.run_for(3 * SECOND);
        let current = get_status(&mut cluster, voters[0])
            .shards
            .swap_remove(0)
            .witnesses;
        assert!(!current.contains(&witnesses[0]));
        assert_eq!(current.len() as u64, node_count - 4);
        cluster.stop_node(voters[0], StopMode::PowerLoss);
        write_to_leader(&mut cluster, &voters, KEY);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn every_shard_survives_the_outage_of_any_of_three_zones() {
    for node_count in 4..=7 {
        let mut cluster = start_cluster(ClusterOptions {
            node_count,
            shard_count: 12,
            ..ClusterOptions::default()
        });
        for node in 1..=node_count {
            let (address, zone) = (format_address(node), Some(format!("zone{}", node % 3)));
            change_membership(
                &mut cluster,
                MembershipChange::Add {
                    node,
                    address,
                    zone,
                },
            );
        }
        let has_witnesses = |cluster: &mut Cluster| {
            get_status(cluster, 1)
                .shards
                .iter()
                .all(|shard| shard.witnesses.len() == 2)
        };
        assert_eq!(has_witnesses(&mut cluster), node_count > 4);
        for zone in 0..3 {
            for node in (1..=node_count).filter(|node| node % 3 == zone) {
                cluster.stop_node(node, StopMode::PowerLoss);
            }
            cluster.run_for(4 * SECOND);
            assert!(get_status(&mut cluster, zone + 1).is_writable);
            assert_recovers_with_keys(&mut cluster, &[]);
        }
    }
}

#[test]
fn witness_stores_no_payload_and_gets_all_data_as_a_replica() {
    let (mut cluster, voters, witnesses) = start_witnessed_group(4, 0);
    cluster.stop_node(voters[2], StopMode::PowerLoss);
    assert!(write_key(&mut cluster, voters[0], KEY));
    assert!(cluster.copy_disk(voters[1]).contains_bytes(KEY.as_bytes()));
    let witness_disk = cluster.copy_disk(witnesses[0]);
    assert!(!witness_disk.contains_bytes(KEY.as_bytes()));
    assert!(cluster.read_shard(witnesses[0], 0).is_none());
    cluster.start_node(voters[2]);

    let status = change_membership(&mut cluster, MembershipChange::Drain { node: voters[1] });
    assert!(status.shards[0].voters.contains(&witnesses[0]));
    assert_recovers_with_keys(&mut cluster, &[KEY]);
    // The old disk skips the sets between its two roles.
    restart_with_disk(&mut cluster, witnesses[0], witness_disk);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn three_nodes_add_and_remove_a_witness_without_replicas() {
    let mut cluster = start_cluster(ClusterOptions {
        shard_count: 8,
        ..ClusterOptions::default()
    });
    cluster.add_machine(4);
    cluster.start_node(4);
    let status = change_membership(&mut cluster, create_witness_change(4));
    assert!(status.shards.iter().all(|shard| shard.witnesses == [4]));
    assert_eq!(status.nodes[3].replica_count, 0);
    for change in [
        MembershipChange::Drain { node: 4 },
        MembershipChange::Add {
            node: 4,
            address: format_address(4),
            zone: None,
        },
    ] {
        assert_eq!(
            cluster.change_membership(&change),
            Err(MembershipError::RoleChange(4))
        );
    }
    assert_eq!(
        cluster.change_membership(&create_witness_change(1)),
        Err(MembershipError::RoleChange(1))
    );

    cluster.stop_node(4, StopMode::PowerLoss);
    cluster.run_for(5 * SECOND);
    let status = get_status(&mut cluster, 1);
    assert!(status.is_writable && !status.is_healthy);
    let status = change_membership(&mut cluster, MembershipChange::Remove { node: 4 });
    assert_eq!(status.nodes.len(), 3);
}

#[test]
fn slow_voter_does_not_delay_commits() {
    let (mut cluster, [leader, _, slow], _) = start_witnessed_group(4, 0);
    cluster.update_conditions(slow, |conditions| conditions.is_disk_stalled = true);
    // An idle simulated node advances only once in a tick.
    assert!(write_key(&mut cluster, leader, KEY));
    let start_time = cluster.get_time();
    for index in 0..20 {
        assert!(write_key(&mut cluster, leader, &format!("key{index}")));
    }
    assert!(cluster.get_time() - start_time < SECOND / 2);
}
