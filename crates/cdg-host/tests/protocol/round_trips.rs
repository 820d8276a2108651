//! The round trips of a new session, and what it sends before the host has answered.

use std::collections::BTreeSet;

use bytes::Bytes;
use cdg_delta::{FileMode, Operation, RunBody};
use cdg_host::store::ShardReader;
use cdg_sync::{Cause, MemoryStore, SyncError};
use cdg_wire::{Request, UploaderRecord};

use crate::harness::{SHARD_COUNT, SYNC_TIMEOUT_MS, THREAD, World};
use crate::writer::Writer;

/// Returns a new client on a store that has synced before, and the writer of that store.
fn restart_synced_replica(world: &mut World) -> (usize, Writer) {
    let (replica, mut writer) = (world.add_replica(), Writer::new(1));
    world.save_run(replica, writer.write_message("first"));
    world.sync_replica(replica).unwrap();
    (world.copy_replica(replica), writer)
}

fn create_single_address_world() -> World {
    let mut world = World::new();
    world.is_firewalled = true;
    world
}

/// Counts the milliseconds in which the client sends something, until the host has a new upload.
fn count_flights_until_upload(world: &mut World, replica: usize) -> usize {
    let upload_count = world.get_metrics().upload_count;
    let (request, mut byte_counts) = (world.start_sync(replica), BTreeSet::new());
    while world.get_metrics().upload_count == upload_count {
        assert!(world.now_ms < SYNC_TIMEOUT_MS, "no upload has arrived");
        byte_counts.insert(world.replicas[replica].client.get_status().bytes_sent);
        world.advance_time(1);
    }
    assert_eq!(
        world.finish_sync(replica, request).unwrap().uploaded_count,
        1
    );
    byte_counts.len()
}

#[test]
fn save_travels_in_the_first_flight_and_in_the_third_if_it_names_a_new_blob() {
    let mut world = create_single_address_world();
    let (replica, mut writer) = restart_synced_replica(&mut world);

    let message = writer.write_random_message(5000);
    world.save_run(replica, message.clone());
    assert_eq!(count_flights_until_upload(&mut world, replica), 1);
    let uploader = world.replicas[replica]
        .store
        .get_uploader(message.header.id);
    assert_eq!(uploader, Some(&UploaderRecord::new("writer".into())));

    let replica = world.copy_replica(replica);
    let blob = world.replicas[replica].store.insert_blob("content".into());
    world.save_run(
        replica,
        writer.write_run(
            Operation::CreateFile {
                path: "a".into(),
                mode: FileMode::Regular,
                blob: Some(blob),
            },
            RunBody::default(),
        ),
    );
    assert_eq!(count_flights_until_upload(&mut world, replica), 3);
    world.assert_convergence();
}

#[test]
fn early_upload_is_not_sent_to_another_cluster() {
    let mut world = create_single_address_world();
    let (replica, mut writer) = restart_synced_replica(&mut world);
    world.cluster.id = [9; 16];
    world.save_run(replica, writer.write_random_message(5000));
    let result = world.sync_replica(replica);
    assert!(
        matches!(result, Err(SyncError::Invalid(Cause::OtherCluster { .. }))),
        "{result:?}"
    );
    assert!(world.replicas[replica].client.get_status().bytes_sent <= 256);
}

#[test]
fn new_blob_of_a_deleted_thread_is_not_stored() {
    const CONTENT: &[u8] = b"k3Zq8VwN5tXb1LrY";
    let mut world = create_single_address_world();
    let (replica, mut writer) = restart_synced_replica(&mut world);
    let thread = THREAD.parse().unwrap();
    world
        .send_request("root:admin", Request::DeleteThread { thread })
        .unwrap();
    let operation = Operation::CreateFile {
        path: "a".into(),
        mode: FileMode::Regular,
        blob: Some(world.replicas[replica].store.insert_blob(CONTENT.into())),
    };
    world.save_run(replica, writer.write_run(operation, RunBody::default()));
    world.sync_replica(replica).unwrap_err();
    world.advance_time(1000);
    assert!(!has_stored_bytes(&mut world, CONTENT));
}

#[test]
fn early_duplicate_does_not_count_as_uploaded() {
    let mut world = create_single_address_world();
    let (original, mut writer) = restart_synced_replica(&mut world);
    world.save_run(original, writer.write_message("shared"));
    let copy = world.copy_replica(original);
    world.save_run(copy, Writer::new(2).write_message("own"));
    for replica in [original, copy] {
        assert_eq!(world.sync_replica(replica).unwrap().uploaded_count, 1);
    }
    world.assert_convergence();
}

#[test]
fn reader_downloads_after_its_early_upload_is_refused() {
    let mut world = create_single_address_world();
    restart_synced_replica(&mut world);
    let reader = world.add_replica_with(THREAD, "reader:read", MemoryStore::default());
    world.save_run(reader, Writer::new(2).write_message("own"));
    let result = world.sync_replica(reader);
    assert!(
        matches!(
            result,
            Err(SyncError::Unauthorized(Cause::MissingWriteRole { .. }))
        ),
        "{result:?}"
    );
    assert_eq!(world.replicas[reader].store.get_delta_count(), 2);
    assert_eq!(world.list_host_runs().len(), 1);
}

#[test]
fn fetch_from_an_unreachable_follower_takes_the_route_of_its_session() {
    let mut world = World::new_tiny();
    world.is_firewalled = true;
    let author = world.add_replica();
    world.save_run(author, Writer::new(1).write_random_message(4000));
    world.sync_replica(author).unwrap();
    for _ in 0..3 {
        let reader = world.add_replica();
        let report = world.sync_replica(reader).unwrap();
        assert!(report.completed_ms < 200, "{report:?}");
    }
    assert_eq!(world.get_metrics().delegation_count, 2);
    world.assert_convergence();
}

pub fn has_stored_bytes(world: &mut World, bytes: &[u8]) -> bool {
    let (shards, mut is_found) = (&mut world.nodes[world.leader].shards, false);
    for shard in 0..SHARD_COUNT {
        let mut search_value = |_: &[u8], value: Bytes| {
            is_found |= value.windows(bytes.len()).any(|window| window == bytes);
            true
        };
        shards
            .scan(shard, &[], &[u8::MAX], &mut search_value)
            .unwrap();
    }
    is_found
}

#[test]
fn sync_waits_for_its_blob_erasure_if_the_replies_to_its_first_flight_arrive_together() {
    const SECRET: &[u8] = b"k3Zq8VwN5tXb1LrY";
    for pause_ms in (0..60).step_by(4) {
        let mut world = create_single_address_world();
        let (author, mut writer) = restart_synced_replica(&mut world);
        let blob = world.replicas[author].store.insert_blob(SECRET.into());
        let operation = Operation::CreateFile {
            path: "a".into(),
            mode: FileMode::Regular,
            blob: Some(blob),
        };
        world.save_run(author, writer.write_run(operation, RunBody::default()));
        world.sync_replica(author).unwrap();
        assert!(has_stored_bytes(&mut world, SECRET));

        let replica = world.copy_replica(author);
        world.save_run(replica, Writer::new(9).write_redaction(&[], &[blob]));
        world.job_duration_ms = 10;
        let request = world.start_sync(replica);
        world.advance_time(1);
        world.replicas[replica].is_paused = true;
        world.advance_time(pause_ms);
        world.replicas[replica].is_paused = false;
        world.advance_replica(replica);
        world.finish_sync(replica, request).unwrap();
        assert!(
            !has_stored_bytes(&mut world, SECRET),
            "pause_ms is {pause_ms}"
        );
    }
}
