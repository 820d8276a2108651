//! No process, history or restore is taken for another one.

use cdg_node::NodeId;
use cdg_replication::Condition;
use cdg_sim::cluster::{Cluster, LinkState, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY: &str = "acknowledged";

#[test]
fn replaced_process_that_returns_recovers_before_it_votes() {
    for restarts_witness in [false, true] {
        let (mut cluster, [replaced, holder, lagging]) = start_group();
        cluster.replace_machine(replaced, SimulatedDisk::default());
        cluster.run_for(3 * SECOND);
        wait_until_healthy(&mut cluster);
        if restarts_witness {
            cluster.stop_node(lagging, StopMode::PowerLoss);
            assert_recovers_with_keys(&mut cluster, &[]);
        }
        cluster.set_links(lagging, &[replaced, holder], LinkState::Cut);
        write_to_leader(&mut cluster, &[replaced, holder], KEY);

        cluster.open_all_links();
        cluster.set_links(holder, &[replaced, lagging], LinkState::Cut);
        cluster.swap_machines(replaced);
        cluster.destroy_detached_machine(replaced);
        cluster.run_for(3 * SECOND);
        assert_no_leader(&mut cluster);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn node_reports_only_after_it_has_synced_the_new_incarnation() {
    let (mut cluster, [_, restarted, stalled]) = start_group();
    cluster.update_conditions(stalled, |conditions| conditions.is_disk_stalled = true);
    reboot_node(&mut cluster, restarted);
    cluster.run_for(TIMEOUT);
    assert!(cluster.read_shard(restarted, 0).is_none());
    cluster.update_conditions(stalled, |conditions| conditions.is_disk_stalled = false);
    assert_recovers_with_keys(&mut cluster, &[]);
}

/// Forces two recoveries that do not know of each other. Returns the stopped node with the first
/// history, and the two running nodes with the second, which holds `KEY`.
fn create_diverged_histories(forfeited_count: usize) -> (Cluster, [NodeId; 3]) {
    let (mut cluster, nodes @ [first, emptied, second]) = start_group();
    cluster.stop_node(second, StopMode::Reboot);
    reboot_node(&mut cluster, emptied);
    cluster.force_recovery(emptied);
    for index in 0..forfeited_count {
        write_to_leader(&mut cluster, &nodes, &format!("forfeited{index}"));
    }
    let first_timeline = get_status(&mut cluster, first).timeline;
    cluster.stop_node(first, StopMode::Reboot);
    restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
    cluster.start_node(second);
    cluster.run_for(SECOND);
    cluster.force_recovery(second);
    for key in ["later0", "later1", KEY] {
        write_to_leader(&mut cluster, &nodes, key);
    }
    assert!(![None, Some(0), first_timeline].contains(&get_status(&mut cluster, second).timeline));
    (cluster, nodes)
}

#[test]
fn history_of_an_earlier_forced_recovery_is_discarded() {
    for forfeited_count in [1, 3, 10] {
        let (mut cluster, [first, ..]) = create_diverged_histories(forfeited_count);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
        assert!(!has_applied_key(&mut cluster, first, "forfeited0"));
    }
}

#[test]
fn one_peer_cannot_overrule_a_history_even_by_force() {
    let (mut cluster, [first, emptied, second]) = create_diverged_histories(10);
    cluster.stop_node(emptied, StopMode::Reboot);
    reboot_node(&mut cluster, second);
    cluster.start_node(first);
    cluster.run_for(SECOND);
    cluster.force_recovery(first);
    assert_no_leader(&mut cluster);
    assert!(
        get_metrics(&mut cluster, second)
            .conditions
            .contains(Condition::DivergedHistory)
    );
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn empty_replica_between_two_histories_follows_the_one_that_it_learned_first() {
    let (mut cluster, nodes @ [first, emptied, second]) = create_diverged_histories(10);
    restart_with_disk(&mut cluster, emptied, SimulatedDisk::default());
    reboot_node(&mut cluster, second);
    cluster.run_for(SECOND);
    cluster.start_node(first);
    // The empty replica has learned the second history from its replica set, which decides.
    write_to_leader(&mut cluster, &nodes, "new");
    assert_recovers_with_keys(&mut cluster, &[KEY, "new"]);
}

/// Forces a recovery of `candidate` and `witness`, and kills both after `delivery_count` exchanges.
fn interrupt_recovery(
    cluster: &mut Cluster,
    [candidate, witness]: [NodeId; 2],
    delivery_count: u32,
) {
    cluster.start_node(candidate);
    cluster.start_node(witness);
    cluster.run_for(3 * SECOND);
    cluster.force_recovery(witness);
    cluster.set_links(candidate, &[witness], LinkState::Captured);
    for _ in 0..delivery_count {
        cluster.deliver_captured_packets();
        cluster.run_for(SECOND / 10);
    }
    cluster.stop_node(candidate, StopMode::Reboot);
    cluster.stop_node(witness, StopMode::Reboot);
    cluster.deliver_captured_packets();
    cluster.open_all_links();
    cluster.run_for(SECOND);
}

#[test]
fn two_interrupted_forced_recoveries_need_no_operator() {
    let mut discard_count = 0;
    for (first_count, second_count) in
        (4..16).flat_map(|first| (4..16).map(move |second| (first, second)))
    {
        let (mut cluster, nodes @ [first, second, witness]) = start_group();
        assert!(write_key(&mut cluster, first, KEY));
        for node in nodes {
            cluster.stop_node(node, StopMode::Reboot);
        }
        interrupt_recovery(&mut cluster, [first, witness], first_count);
        interrupt_recovery(&mut cluster, [second, witness], second_count);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
        for node in nodes {
            discard_count += get_metrics(&mut cluster, node).discarded_history_count;
        }
    }
    assert_ne!(discard_count, 0, "no histories diverged");
}

#[test]
fn repeated_requests_of_one_command_force_each_replica_once() {
    for delay_ticks in 0..18 {
        let (mut cluster, [dead, survivor, lagging]) = start_group();
        cluster.stop_node(lagging, StopMode::Reboot);
        assert!(write_key(&mut cluster, dead, KEY));
        cluster.stop_node(dead, StopMode::Reboot);
        cluster.run_for(SECOND / 10 * delay_ticks);
        cluster.start_node(lagging);
        // The only eligible candidate is late, so the lagging replica queries several times.
        cluster.update_conditions(survivor, |conditions| conditions.is_clock_stopped = true);
        for _ in 0..16 {
            cluster
                .get_node(survivor)
                .unwrap()
                .get_replication()
                .force_recover(7);
            cluster.run_for(SECOND / 2);
        }
        cluster.update_conditions(survivor, |conditions| conditions.is_clock_stopped = false);
        // One for the shard, and one for the membership group.
        assert_eq!(get_metrics(&mut cluster, lagging).forced_recovery_count, 2);
        write_to_leader(&mut cluster, &[survivor], "forced");
        assert_recovers_with_keys(&mut cluster, &[KEY, "forced"]);
    }
}

#[test]
fn restore_keeps_the_cluster_id_and_refuses_a_disk_from_before_it() {
    let (mut cluster, _) = start_group();
    let (before, old_disk) = (get_status(&mut cluster, 1), cluster.copy_disk(1));
    cluster.restore_backup(&[[(KEY.into(), "value".into())].into()]);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
    let after = get_status(&mut cluster, 1);
    assert_eq!(
        (before.cluster_id, before.timeline),
        (after.cluster_id, Some(0))
    );
    assert_ne!(after.timeline, Some(0));

    cluster.inject_disk_error(1, |_| {});
    restart_with_disk(&mut cluster, 1, old_disk);
    assert!(cluster.get_node(1).is_none());
}

#[test]
fn loss_of_two_disks_starts_a_timeline() {
    for emptied_count in [1, 2] {
        let (mut cluster, nodes) = start_group();
        assert!(write_key(&mut cluster, nodes[0], KEY));
        cluster.run_for(SECOND);
        for &node in &nodes[..emptied_count] {
            restart_with_disk(&mut cluster, node, SimulatedDisk::default());
        }
        assert_recovers_with_keys(&mut cluster, &[KEY]);
        let timeline = get_status(&mut cluster, nodes[0]).timeline.unwrap();
        assert_eq!(timeline != 0, emptied_count == 2);
    }
}
