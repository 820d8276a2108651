//! Adding, draining, removing and losing nodes.

use cdg_node::{ClusterStatus, MembershipChange};
use cdg_replication::{MemberState, MembershipError};
use cdg_sim::cluster::{ClusterOptions, StopMode, format_address};
use cdg_storage::{Disk, SimulatedDisk};

use crate::support::*;

fn create_options(node_count: u64, shard_count: u32) -> ClusterOptions {
    ClusterOptions {
        node_count,
        shard_count,
        max_retained_bytes: 1 << 20,
        lost_node_ticks: 100,
        ..ClusterOptions::default()
    }
}

/// The membership group is balanced with the shards but not counted, so the spread can be 2.
#[track_caller]
fn assert_even_load(status: &ClusterStatus) {
    let loads = status
        .nodes
        .iter()
        .map(|node| (node.replica_count, node.leader_count));
    let (replica_counts, leader_counts): (Vec<u32>, Vec<u32>) = loads.unzip();
    for counts in [replica_counts, leader_counts] {
        assert!(
            counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 2,
            "{counts:?}"
        );
    }
}

#[test]
fn cluster_grows_from_3_to_30_nodes_with_even_load() {
    let mut cluster = start_cluster(create_options(3, 64));
    let leader = list_leaders(&mut cluster)[0];
    assert!(write_key(&mut cluster, leader, "key"));
    for node in 4..=30 {
        let status = add_node(&mut cluster, node);
        assert_eq!(status.nodes.len() as u64, node);
        assert_even_load(&status);
    }
    assert_recovers_with_keys(&mut cluster, &["key"]);
}

#[test]
fn all_founders_can_be_replaced() {
    let mut cluster = start_cluster(create_options(3, 8));
    let leader = list_leaders(&mut cluster)[0];
    assert!(write_key(&mut cluster, leader, "key"));
    for node in 1..=3 {
        add_node(&mut cluster, node + 3);
        change_membership(&mut cluster, MembershipChange::Remove { node });
        cluster.run_for(SECOND);
        assert_eq!(wait_until_healthy(&mut cluster).nodes.len(), 3);
        assert!(!has_applied_key(&mut cluster, node, "key"));
        cluster.destroy_machine(node);
    }
    // None of this node's seeds exists any more.
    restart_with_disk(&mut cluster, 4, SimulatedDisk::default());
    assert_recovers_with_keys(&mut cluster, &["key"]);
}

#[test]
fn drained_node_holds_nothing_until_it_is_added_again() {
    let mut cluster = start_cluster(create_options(4, 16));
    let status = change_membership(&mut cluster, MembershipChange::Drain { node: 1 });
    assert_eq!(
        (status.nodes[0].state, status.nodes[0].replica_count),
        (MemberState::Draining, 0)
    );
    assert_even_load(&change_membership(
        &mut cluster,
        MembershipChange::Add {
            node: 1,
            address: format_address(1),
            zone: None,
        },
    ));
}

#[test]
fn replicas_of_a_lost_node_are_created_again_and_move_back() {
    for lost in 1..=4 {
        let mut cluster = start_cluster(create_options(4, 16));
        let leader = list_leaders(&mut cluster)[0];
        assert!(write_key(&mut cluster, leader, "key"));
        cluster.stop_node(lost, StopMode::PowerLoss);
        cluster.run_for(TIMEOUT);
        let status = get_status(&mut cluster, lost % 4 + 1);
        assert!(status.is_healthy);
        assert_eq!(status.nodes[lost as usize - 1].state, MemberState::Lost);
        assert!(
            status
                .shards
                .iter()
                .all(|shard| shard.voters.len() == 3 && !shard.voters.contains(&lost))
        );

        cluster.start_node(lost);
        cluster.run_for(SECOND);
        assert_recovers_with_keys(&mut cluster, &["key"]);
        assert_even_load(&wait_until_healthy(&mut cluster));
    }
}

#[test]
fn replicas_of_a_lost_node_wait_for_spare_disk_space() {
    let mut cluster = start_cluster(create_options(4, 16));
    for node in 1..=3 {
        // The free space is between the reserve and twice the reserve.
        cluster.inject_disk_error(node, |disk| {
            let file = disk.create_file("unrelated").unwrap();
            disk.set_capacity(20 << 20);
            let available_bytes = disk.get_space().unwrap().available_bytes;
            file.set_length(available_bytes - (120 << 10)).unwrap();
        });
    }
    cluster.stop_node(4, StopMode::PowerLoss);
    cluster.run_for(TIMEOUT);
    let status = get_status(&mut cluster, 1);
    assert_eq!(status.nodes[3].state, MemberState::Lost);
    assert!(status.is_writable && !status.is_healthy);

    for node in 1..=3 {
        cluster.inject_disk_error(node, |disk| disk.set_capacity(40 << 20));
    }
    cluster.run_for(TIMEOUT);
    assert!(get_status(&mut cluster, 1).is_healthy);
}

#[test]
fn dead_node_of_three_is_replaced_by_a_new_one() {
    let mut cluster = start_cluster(create_options(3, 16));
    cluster.destroy_machine(3);
    cluster.add_machine(4);
    cluster.start_node(4);
    for change in [
        MembershipChange::Add {
            node: 4,
            address: format_address(4),
            zone: None,
        },
        MembershipChange::Remove { node: 3 },
    ] {
        cluster.run_for(TIMEOUT);
        cluster.change_membership(&change).unwrap();
    }
    let nodes = wait_until_healthy(&mut cluster).nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|node| node.id)), [1, 2, 4]);
}

#[test]
fn invalid_changes_are_refused() {
    use MembershipChange::{Add, Drain, Remove};
    let conflict = MembershipError::Conflict {
        node: 2,
        address: format_address(2),
    };
    for (node_count, change, expected) in [
        (3, Drain { node: 2 }, MembershipError::TooFewNodes),
        (3, Remove { node: 2 }, MembershipError::TooFewNodes),
        (3, Drain { node: 9 }, MembershipError::UnknownNode(9)),
        (
            3,
            Add {
                node: 0,
                address: format_address(4),
                zone: None,
            },
            MembershipError::InvalidNode,
        ),
        (
            3,
            Add {
                node: 4,
                address: String::new(),
                zone: None,
            },
            MembershipError::InvalidNode,
        ),
        (
            3,
            Add {
                node: 2,
                address: format_address(4),
                zone: None,
            },
            conflict.clone(),
        ),
        (
            3,
            Add {
                node: 4,
                address: format_address(2),
                zone: None,
            },
            conflict,
        ),
        (
            1,
            Add {
                node: 4,
                address: format_address(4),
                zone: None,
            },
            MembershipError::FixedSizeCluster,
        ),
        (
            2,
            Add {
                node: 4,
                address: format_address(4),
                zone: None,
            },
            MembershipError::FixedSizeCluster,
        ),
    ] {
        let mut cluster = start_cluster(create_options(node_count, 1));
        assert_eq!(cluster.change_membership(&change), Err(expected));
    }
}
