//! Lost quorums, silent hosts, cut connections and restored backups.

use cdg_sync::SyncError;
use cdg_wire::StateHashReport;

use crate::harness::World;
use crate::writer::Writer;

#[test]
fn nothing_is_acknowledged_or_broadcast_before_the_commit() {
    let mut world = World::new();
    let (author, peer) = (world.add_replica(), world.add_replica());
    world.set_live(author, true);
    world.set_live(peer, true);
    world.has_quorum = false;
    world.save_run(author, Writer::new(1).write_message("one"));
    let relay = world.copy_replica(author);
    world.set_live(relay, true);
    world.advance_time(5000);
    for replica in [author, relay] {
        assert_eq!(world.replicas[replica].store.get_unacknowledged_count(), 1);
    }
    assert_eq!(world.replicas[peer].store.get_delta_count(), 0);
    world.elect_leader(1);
    world.has_quorum = true;
    world.wait_until(|world| world.replicas[peer].store.get_delta_count() == 1);
}

#[test]
fn host_without_a_quorum_confirms_neither_a_sync_nor_a_mismatch() {
    let mut world = World::new();
    let (author, reader) = (world.add_replica(), world.add_replica());
    world.save_run(author, Writer::new(1).write_message("one"));
    world.sync_replica(author).unwrap();
    world.restore_backup(&Default::default());
    world.has_quorum = false;
    for replica in [author, reader] {
        assert!(matches!(
            world.sync_replica(replica),
            Err(SyncError::Unavailable(_))
        ));
    }
    assert_eq!(world.replicas[author].store.get_unacknowledged_count(), 0);
}

#[test]
fn silent_host_is_abandoned_and_not_dialed_again() {
    let mut world = World::new();
    let replica = world.add_replica();
    world.set_live(replica, true);
    world.advance_time(1000);
    world.nodes[0].is_silent = true;
    world.save_run(replica, Writer::new(1).write_message("one"));
    // Until the election, the other nodes redirect to the silent host.
    world.advance_time(1600);
    world.elect_leader(1);
    world.advance_time(200);
    assert_eq!(world.replicas[replica].store.get_unacknowledged_count(), 0);
}

#[test]
fn upload_resumes_after_lost_acknowledgements() {
    let mut world = World::new();
    let (replica, mut writer) = (world.add_replica(), Writer::new(1));
    for _ in 0..40 {
        world.save_run(replica, writer.write_random_message(200_000));
    }
    let request = world.start_sync(replica);
    world.wait_until(|world| world.get_metrics().upload_count > 0);
    assert!(world.get_metrics().upload_count < 40);
    world.cut_connections();
    world.finish_sync(replica, request).unwrap();
    assert_eq!(world.get_metrics().upload_count, 40);
    world.assert_convergence();
}

#[test]
fn replicas_upload_again_what_a_restored_backup_lacks() {
    let mut world = World::new();
    let (author, other, mut writer) = (world.add_replica(), world.add_replica(), Writer::new(1));
    world.save_run(author, writer.write_message("in the backup"));
    world.sync_replica(author).unwrap();
    let backup = world.nodes[0].shards.clone();
    world.save_run(author, writer.write_message("lost"));
    world.sync_replica(author).unwrap();
    world.restore_backup(&backup);
    // The log regains its old length, so only the chain hash differs.
    world.save_run(other, Writer::new(2).write_message("after the restore"));
    world.sync_replica(other).unwrap();
    let report = world.sync_replica(author).unwrap();
    assert_eq!((report.uploaded_count, report.downloaded_count), (1, 1));
    assert_eq!(world.list_host_runs().len(), 3);
}

#[test]
fn delegated_downloads_survive_silent_and_lagging_followers() {
    for has_faults in [false, true] {
        let mut world = World::new_tiny();
        let (author, mut writer) = (world.add_replica(), Writer::new(1));
        for index in 0..10 {
            world.nodes[1].is_lagging = has_faults && index >= 5;
            world.save_run(author, writer.write_random_message(4000));
            world.sync_replica(author).unwrap();
        }
        world.nodes[2].is_silent = has_faults;
        for _ in 0..3 {
            world.add_replica();
        }
        world.assert_convergence();
        assert_eq!(world.get_metrics().delegation_count, 2);
        let get_served_bytes = |node: usize| world.nodes[node].host.get_metrics().downloaded_bytes;
        assert!(get_served_bytes(1) > 0);
        assert_eq!(get_served_bytes(0) == get_served_bytes(2), !has_faults);
    }
}

#[test]
fn unequal_state_hashes_are_reported() {
    let mut world = World::new();
    let replicas = [(); 3].map(|()| world.add_replica());
    world.save_run(0, Writer::new(1).write_message("one"));
    world.sync_replica(0).unwrap();
    world.elect_leader(1);
    for (replica, hash) in replicas.into_iter().zip([1, 1, 2]) {
        world.replicas[replica]
            .client
            .report_state_hash(StateHashReport {
                key: [9; 16],
                hash: [hash; 16],
            });
        assert_eq!(
            matches!(world.sync_replica(replica), Err(SyncError::Corrupt(_))),
            hash == 2
        );
    }
    assert_eq!(world.get_metrics().hash_mismatch_count, 1);
    world.assert_convergence();
}
