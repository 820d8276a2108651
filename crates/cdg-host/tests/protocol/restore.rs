//! Other clusters, new timelines and migrated stores.

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, FileMode, Operation, RunBody};
use cdg_graph::ActorId;
use cdg_host::store::WriteBatch;
use cdg_sync::{Cause, MemoryStore, Progress, ReplicaStore, SyncError, SyncState};
use cdg_wire::{Refusal, Request, Response, UploaderRecord};

use crate::erasure::write_redaction;
use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::validation::upload_runs;
use crate::writer::Writer;

#[test]
fn another_cluster_is_refused_until_it_is_adopted() {
    let [mut production, mut staging] = [(); 2].map(|()| World::new());
    staging.cluster.id = [1; 16];
    upload_runs(
        &mut staging,
        WRITER_TOKEN,
        vec![Writer::new(2).write_message("staging")],
    );
    let laptop = production.add_replica();
    production.sync_replica(laptop).unwrap();
    let laptop = staging.add_replica_with(
        THREAD,
        WRITER_TOKEN,
        production.replicas[laptop].store.clone(),
    );
    staging.save_run(laptop, Writer::new(1).write_message("production"));
    let result = staging.sync_replica(laptop);
    assert!(
        matches!(&result, Err(SyncError::Invalid(Cause::OtherCluster { .. }))),
        "{result:?}"
    );
    assert_eq!(
        (
            staging.list_host_runs().len(),
            staging.list_replica_runs(laptop).len()
        ),
        (1, 1)
    );

    staging.replicas[laptop].client.adopt_cluster();
    let report = staging.sync_replica(laptop).unwrap();
    assert_eq!(
        (
            report.uploaded_count,
            report.downloaded_count,
            report.is_new_timeline
        ),
        (1, 1, true)
    );
}

#[test]
fn migrated_store_negotiates_quietly_with_its_own_cluster_only() {
    let messages = [1, 2].map(|actor| Writer::new(actor).write_message("line"));
    // The store's delta is a prefix of the log, is later in the log, or is absent.
    for (log_indexes, is_own_cluster, is_restored) in [
        (&[0, 1][..], true, false),
        (&[1, 0], true, false),
        (&[1], false, false),
        (&[1], false, true),
    ] {
        let mut world = World::new();
        for &index in log_indexes {
            upload_runs(&mut world, WRITER_TOKEN, vec![messages[index].clone()]);
        }
        if is_restored {
            let backup = world.nodes[0].shards.clone();
            world.restore_backup(&backup);
        }
        let acknowledged = vec![(ActorId(1), 1)];
        let (state, mut store) = (
            SyncState::from_format_1(acknowledged.clone()),
            MemoryStore::default(),
        );
        store.save_chunk(Chunk::encode(&messages[..1])).unwrap();
        store
            .commit_progress(&Progress {
                state,
                acknowledged,
                ..Progress::default()
            })
            .unwrap();
        let replica = world.add_replica_with(THREAD, WRITER_TOKEN, store);
        let result = world.sync_replica(replica);
        let counts = result.map(|report| {
            (
                report.uploaded_count,
                report.downloaded_count,
                report.is_new_timeline,
            )
        });
        assert_eq!(counts.ok(), is_own_cluster.then_some((0, 1, false)));
        assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
    }
}

#[test]
fn reader_keeps_syncing_with_lost_deltas_and_with_its_own_saves() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let secret = writer.write_message("key");
    upload_runs(&mut world, WRITER_TOKEN, vec![secret.clone()]);
    let backup = world.nodes[0].shards.clone();
    upload_runs(&mut world, WRITER_TOKEN, vec![writer.write_message("lost")]);
    let reader = world.add_replica_with(THREAD, "reader:read", MemoryStore::default());
    world.sync_replica(reader).unwrap();
    world.restore_backup(&backup);
    assert!(world.sync_replica(reader).unwrap().is_new_timeline);
    assert_eq!(world.replicas[reader].store.get_unacknowledged_count(), 1);

    world.save_run(reader, Writer::new(2).write_message("local"));
    upload_runs(
        &mut world,
        WRITER_TOKEN,
        vec![write_redaction(&mut writer, secret.header.id, 0, 3)],
    );
    assert!(matches!(
        world.sync_replica(reader),
        Err(SyncError::Unauthorized(_))
    ));
    assert_eq!(world.list_replica_runs(reader)[0].body.get_text(), "***");
    assert_eq!(world.replicas[reader].store.get_unacknowledged_count(), 2);
}

#[test]
fn restored_delta_keeps_its_uploader_and_names_who_restored_it() {
    let (mut world, message) = (World::new(), Writer::new(1).write_message("line"));
    let [alice, bob] = ["alice:write", "bob:write"]
        .map(|token| world.add_replica_with(THREAD, token, MemoryStore::default()));
    world.save_run(alice, message.clone());
    world.assert_convergence();
    let store = world.replicas[alice].store.clone();
    for (user, restored_by) in [
        ("alice", None),
        ("bob", Some("bob".into())),
        ("alice", None),
    ] {
        world.restore_backup(&Default::default());
        let restorer = world.add_replica_with(THREAD, &format!("{user}:write"), store.clone());
        world.sync_replica(restorer).unwrap();
        let reader = world.add_replica();
        assert!(!world.sync_replica(reader).unwrap().is_new_timeline);
        let expected = UploaderRecord {
            user: "alice".into(),
            restored_by,
        };
        // The cursors of the first two match the log again.
        for replica in [alice, bob, restorer, reader] {
            world.sync_replica(replica).unwrap();
            let record = world.replicas[replica]
                .store
                .get_uploader(message.header.id);
            assert_eq!(record, Some(&expected), "replica {replica}");
        }
    }
}

/// Returns a restored cluster that has lost only a blob, the replica that holds it, and its ID.
fn restore_without_blob() -> (World, usize, BlobId) {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let author = world.add_replica();
    let blob = world.replicas[author]
        .store
        .insert_blob(Bytes::from("image"));
    let operation = Operation::CreateFile {
        path: "image".into(),
        mode: FileMode::Regular,
        blob: Some(blob),
    };
    world.save_run(author, writer.write_message("line"));
    world.save_run(author, writer.write_run(operation, RunBody::default()));
    world.sync_replica(author).unwrap();
    let (mut backup, mut batch) = (world.nodes[0].shards.clone(), WriteBatch::default());
    batch.delete_range("A", "d");
    (0..SHARD_COUNT).for_each(|shard| backup.apply(shard, &batch));
    world.restore_backup(&backup);
    (world, author, blob)
}

#[test]
fn blobs_are_offered_although_a_reader_saw_the_new_timeline_first() {
    let (mut world, mut replica, blob) = restore_without_blob();
    for token in ["reader:read", "reader:read", WRITER_TOKEN] {
        replica = world.add_replica_with(THREAD, token, world.replicas[replica].store.clone());
        world.sync_replica(replica).unwrap();
    }
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    assert_eq!(
        world.replicas[reader].store.read_blob(&blob),
        Ok(Some("image".into()))
    );
}

#[test]
fn new_timeline_makes_a_replica_offer_its_blobs_although_its_cursor_matches() {
    let (mut world, author, blob) = restore_without_blob();
    for is_first_sync in [true, false] {
        let report = world.sync_replica(author).unwrap();
        assert_eq!(
            (report.uploaded_count, report.is_new_timeline),
            (0, is_first_sync)
        );
    }
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    assert_eq!(
        world.replicas[reader].store.read_blob(&blob),
        Ok(Some("image".into()))
    );
}

#[test]
fn deleting_a_thread_that_a_restore_has_lost_reserves_its_name() {
    let mut world = World::new();
    let request = Request::DeleteThread {
        thread: parse_name(THREAD),
    };
    assert!(matches!(
        world.send_request("root:admin", request.clone()),
        Err(Refusal::NotFound(_))
    ));
    let laptop = world.add_replica();
    world.save_run(laptop, Writer::new(1).write_message("customer data"));
    world.sync_replica(laptop).unwrap();
    world.restore_backup(&Default::default());
    assert_eq!(
        world.send_request("root:admin", request),
        Ok(Response::Done)
    );
    assert!(matches!(
        world.sync_replica(laptop),
        Err(SyncError::NotFound(_))
    ));
}
