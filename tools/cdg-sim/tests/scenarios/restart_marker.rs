//! A restart beside a dead node, and one counterexample for each rule of the restart marker.

use cdg_sim::cluster::{ClusterOptions, LinkState, StopMode};
use cdg_storage::SimulatedDisk;

use crate::support::*;

const KEY: &str = "acknowledged";

#[test]
fn restarted_processes_resume_beside_a_dead_node() {
    for dead_rank in 0..3 {
        let (mut cluster, nodes) = start_group();
        assert!(write_key(&mut cluster, nodes[0], KEY));
        cluster.stop_node(nodes[dead_rank], StopMode::PowerLoss);
        for offset in [1, 2, 2, 1] {
            restart_process(&mut cluster, nodes[(dead_rank + offset) % 3]);
            let start_time = cluster.get_time();
            write_to_leader(&mut cluster, &nodes, "later");
            assert!(cluster.get_time() - start_time < 3 * SECOND);
        }
        assert_recovers_with_keys(&mut cluster, &[KEY, "later"]);
        assert_eq!(get_status(&mut cluster, nodes[0]).timeline, Some(0));
    }
}

#[test]
fn marker_survives_a_crash_at_any_time_of_a_start() {
    for delay_ms in 0..40 {
        let (mut cluster, nodes @ [dead, restarted, _]) = start_group();
        cluster.stop_node(dead, StopMode::PowerLoss);
        for _ in 0..3 {
            restart_process(&mut cluster, restarted);
            cluster.run_for(SECOND / 1000 * delay_ms);
        }
        write_to_leader(&mut cluster, &nodes, KEY);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn marker_refuses_a_disk_that_lacks_one_write() {
    for is_disk_empty in [false, true] {
        let (mut cluster, [leader, rolled_back, lagging]) = start_group();
        cluster.set_links(lagging, &[leader], LinkState::Cut);
        let disk = match is_disk_empty {
            true => SimulatedDisk::default(),
            false => cluster.copy_disk(rolled_back),
        };
        assert!(write_key(&mut cluster, leader, KEY));
        cluster.stop_node(leader, StopMode::Kill);
        restart_with_disk(&mut cluster, rolled_back, disk);
        assert_no_leader(&mut cluster);
        // The marker of a process that has not recovered proves nothing either.
        restart_process(&mut cluster, rolled_back);
        assert_no_leader(&mut cluster);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn marker_refuses_a_disk_that_was_copied_during_a_transfer() {
    for delay_ms in (0..400).step_by(2) {
        let (mut cluster, [leader, rolled_back, lagging]) = start_group();
        cluster.stop_node(rolled_back, StopMode::Kill);
        for index in 0..30 {
            assert!(write_key(&mut cluster, leader, &format!("key{index}")));
        }
        cluster.run_for(SECOND / 5);
        cluster.start_node(rolled_back);
        cluster.run_for(SECOND / 1000 * delay_ms);
        let old_disk = cluster.copy_disk(rolled_back);
        cluster.set_links(lagging, &[leader], LinkState::Cut);
        assert!(write_key(&mut cluster, leader, KEY));
        cluster.stop_node(leader, StopMode::Kill);
        restart_with_disk(&mut cluster, rolled_back, old_disk);
        cluster.run_for(5 * SECOND);
        assert_recovers_with_keys(&mut cluster, &[KEY]);
    }
}

#[test]
fn resumed_process_keeps_its_floor() {
    let (mut cluster, [leader, emptied, lagging]) = start_group();
    let old_disk = cluster.copy_disk(emptied);
    cluster.set_links(lagging, &[leader], LinkState::Cut);
    assert!(write_key(&mut cluster, leader, KEY));
    // The former leader reports its log, but its cut link keeps it from recovering.
    reboot_node(&mut cluster, leader);
    restart_with_disk(&mut cluster, emptied, old_disk);
    cluster.run_for(SECOND);
    cluster.stop_node(leader, StopMode::Kill);
    restart_process(&mut cluster, emptied);
    assert_no_leader(&mut cluster);
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn marker_of_a_replaced_machine_is_refused() {
    let (mut cluster, [replaced, holder, lagging]) = start_group();
    // Further restarts must not carry the incarnation past that of the replacement.
    cluster.stop_node(replaced, StopMode::Kill);
    cluster.replace_machine(replaced, SimulatedDisk::default());
    wait_until_healthy(&mut cluster);
    cluster.set_links(lagging, &[replaced, holder], LinkState::Cut);
    write_to_leader(&mut cluster, &[replaced, holder], KEY);

    cluster.stop_node(holder, StopMode::Kill);
    cluster.swap_machines(replaced);
    cluster.destroy_detached_machine(replaced);
    for _ in 0..3 {
        restart_process(&mut cluster, replaced);
        cluster.run_for(SECOND);
    }
    cluster.open_all_links();
    assert_no_leader(&mut cluster);
    assert!(cluster.read_shard(replaced, 0).is_none());
    assert_recovers_with_keys(&mut cluster, &[KEY]);
}

#[test]
fn all_shards_resume_beside_a_dead_node() {
    let mut cluster = start_cluster(ClusterOptions {
        shard_count: 256,
        ..ClusterOptions::default()
    });
    cluster.stop_node(1, StopMode::PowerLoss);
    restart_process(&mut cluster, 2);
    assert!(cluster.wait_until(3 * SECOND, |cluster| get_status(cluster, 2).is_writable));
}
