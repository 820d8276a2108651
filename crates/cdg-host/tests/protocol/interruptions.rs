//! Finished work survives the end of a session, and only new work counts as progress.

use std::time::Duration;

use bytes::Bytes;
use cdg_delta::{FileMode, ManifestEntry, Operation, RunBody, encode_manifest};
use cdg_sync::{Cause, ReplicaStore, SyncError, SyncTimeout, Until};
use rand::prelude::*;

use crate::blobs::import_repository;
use crate::files_first::{add_ready_replica, count_pending, sync_messages};
use crate::harness::{THREAD, World};
use crate::writer::Writer;

fn count_bytes(world: &World, replica: usize) -> u64 {
    let status = world.replicas[replica].client.get_status();
    status.bytes_sent + status.bytes_received
}

fn start_sync_with_silence_timeout(world: &mut World, replica: usize) -> u64 {
    let timeout = SyncTimeout::Silence(Duration::from_secs(5));
    let client = &mut world.replicas[replica].client;
    let request = client.start_sync_until(world.now_ms, timeout, Until::Complete);
    world.advance_replica(replica);
    request
}

#[test]
fn upload_resumes_after_later_saves_also_in_a_new_process() {
    for (message_count, is_restarted) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut world = World::new();
        let (author, mut writer) = (world.add_replica(), Writer::new(1));
        for _ in 0..message_count {
            world.save_run(author, writer.write_random_message(900_000 / message_count));
        }
        world.job_duration_ms = 50;
        world.set_live(author, true);
        world.wait_until(|world| count_bytes(world, author) > 600_000);
        world.advance_time(10);
        assert!(world.list_host_chunks().is_empty());
        world.set_live(author, false);
        world.save_run(author, writer.write_message("later"));
        let replica = if is_restarted {
            world.copy_replica(author)
        } else {
            author
        };
        let report = world.sync_replica(replica).unwrap();
        assert!(report.bytes_sent < 100_000, "{report:?}");
        assert_eq!(world.replicas[replica].store.read_partial_upload(), None);
        world.assert_convergence();
    }
}

#[test]
fn import_finishes_although_every_session_ends_early() {
    let mut world = World::new();
    let (author, ..) = import_repository(&mut world, THREAD, 10_000);
    world.upload_bytes_per_ms = 2000;
    world.set_live(author, true);
    for _ in 0..20 {
        world.advance_time(150);
        world.cut_connections();
    }
    assert_eq!(world.replicas[author].store.get_unacknowledged_count(), 0);
}

#[test]
fn receipts_from_before_a_restore_are_not_reused() {
    let mut world = World::new();
    let backup = world.nodes[0].shards.clone();
    let (author, _, blobs) = import_repository(&mut world, THREAD, 10_000);
    world.upload_bytes_per_ms = 2000;
    let request = world.start_sync(author);
    world.advance_time(400);
    world.restore_backup(&backup);
    world.finish_sync(author, request).unwrap();
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    let store = &mut world.replicas[reader].store;
    assert!(blobs.iter().all(|id| store.contains_blob(id).unwrap()));
}

fn import_random_file(world: &mut World, replica: usize, writer: &mut Writer, byte_count: usize) {
    let (store, mut content) = (&mut world.replicas[replica].store, vec![0; byte_count]);
    StdRng::seed_from_u64(1).fill_bytes(&mut content);
    let entry = ManifestEntry {
        path: "image.bin".into(),
        mode: FileMode::Regular,
        blob: store.insert_blob(Bytes::from(content)),
        scalar_count: None,
    };
    let parts = encode_manifest(&[entry]).into_iter();
    let manifest = parts.map(|part| store.insert_blob(part)).collect();
    let operation = Operation::Import {
        commit: "c0".into(),
        manifest,
    };
    world.save_run(replica, writer.write_run(operation, RunBody::default()));
}

#[test]
fn entries_that_wait_for_blobs_survive_a_cut_but_not_a_restore() {
    // The larger message fills the inbox.
    for (message_bytes, is_restored) in [(500_000, false), (7_000_000, false), (500_000, true)] {
        let mut world = World::new();
        let backup = world.nodes[0].shards.clone();
        let (author, reader, mut writer) =
            (world.add_replica(), world.add_replica(), Writer::new(1));
        world.save_run(author, writer.write_message("import"));
        import_random_file(&mut world, author, &mut writer, 1_000_000);
        world.sync_replica(author).unwrap();
        world.save_run(author, writer.write_random_message(message_bytes));
        let entry_bytes = world.sync_replica(author).unwrap().bytes_sent;
        world.drops_requests = true;
        let request = world.start_sync(reader);
        world.advance_time(200);
        assert!(count_bytes(&world, reader) > entry_bytes * 9 / 10);
        world.drops_requests = false;
        match is_restored {
            true => world.restore_backup(&backup),
            false => world.cut_connections(),
        }
        let report = world.finish_sync(reader, request).unwrap();
        assert!(
            report.bytes_received < entry_bytes + 1_100_000,
            "{report:?}"
        );
        assert!(world.list_replica_runs(reader) == world.list_host_runs());
        world.assert_convergence();
    }
}

#[test]
fn requested_transcripts_survive_a_cut() {
    let mut world = World::new();
    let messages = sync_messages(&mut world, 100);
    let reader = add_ready_replica(&mut world);
    let (start_bytes, pending_count) = (count_bytes(&world, reader), count_pending(&world, reader));
    let ids = messages.iter().map(|message| message.header.id).collect();
    let client = &mut world.replicas[reader].client;
    let request = client.fetch_transcripts(world.now_ms, crate::harness::SYNC_TIMEOUT, ids);
    world.advance_replica(reader);
    world.wait_until(|world| count_bytes(world, reader) > start_bytes + 1_000_000);
    world.cut_connections();
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.is_silent = true);
    world.advance_time(100);
    assert!(count_pending(&world, reader) <= pending_count - 25);
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.is_silent = false);
    world.finish_sync(reader, request).unwrap();
    world.assert_convergence();
}

#[test]
fn refused_upload_times_out_although_its_bytes_arrive() {
    let mut world = World::new();
    let author = world.add_replica();
    world.nodes[0]
        .host
        .set_upload_refusal(Some("the disk is full"));
    world.upload_bytes_per_ms = 500;
    world.save_run(author, Writer::new(1).write_random_message(300_000));
    let request = start_sync_with_silence_timeout(&mut world, author);
    let error = world.finish_sync(author, request).unwrap_err();
    assert!(
        matches!(error, SyncError::Unavailable(Cause::NoProgress { .. })),
        "{error}"
    );
    assert!(count_bytes(&world, author) < 500_000);
    world.nodes[0].host.set_upload_refusal(None);
    world.assert_convergence();
}

#[test]
fn answers_that_every_session_repeats_are_no_progress() {
    let mut world = World::new();
    let (author, mut writer, _) = import_repository(&mut world, THREAD, 10);
    world.sync_replica(author).unwrap();
    import_random_file(&mut world, author, &mut writer, 1_000_000);
    world.upload_bytes_per_ms = 10;
    let request = start_sync_with_silence_timeout(&mut world, author);
    for _ in 0..20 {
        world.advance_time(500);
        world.cut_connections();
    }
    world.upload_bytes_per_ms = usize::MAX;
    let error = world.finish_sync(author, request).unwrap_err();
    assert!(
        matches!(error, SyncError::Unavailable(Cause::NoProgress { .. })),
        "{error}"
    );
}

#[test]
fn sync_waits_while_another_process_renews_the_download_lease() {
    let mut world = World::new();
    let (author, reader) = (world.add_replica(), world.add_replica());
    world.save_run(author, Writer::new(1).write_random_message(5_000_000));
    world.sync_replica(author).unwrap();
    world.replicas[reader].store.is_lease_taken = true;
    let request = start_sync_with_silence_timeout(&mut world, reader);
    world.advance_time(10_000);
    assert!(world.list_replica_runs(reader).is_empty());
    world.replicas[reader].store.is_lease_taken = false;
    world.finish_sync(reader, request).unwrap();
}

#[test]
fn sync_times_out_while_the_holders_of_the_download_lease_receive_nothing() {
    let mut world = World::new();
    let (author, reader) = (world.add_replica(), world.add_replica());
    world.save_run(author, Writer::new(1).write_random_message(5_000_000));
    world.sync_replica(author).unwrap();
    let store = &mut world.replicas[reader].store;
    (store.is_lease_taken, store.is_lease_holder_stalled) = (true, true);
    let request = start_sync_with_silence_timeout(&mut world, reader);
    world.advance_time(10_000);
    world.replicas[reader].store.is_lease_taken = false;
    world.finish_sync(reader, request).unwrap_err();
}

#[test]
fn reader_with_a_new_blob_still_downloads() {
    let mut world = World::new();
    sync_messages(&mut world, 30);
    // The new host must load the thread, so it refuses the blob before the session opens.
    world.elect_leader(1);
    (world.job_duration_ms, world.is_firewalled) = (20, true);
    let reader = world.add_replica_with(THREAD, "reader:read", Default::default());
    let blob = world.replicas[reader]
        .store
        .insert_blob(Bytes::from_static(b"\0binary"));
    let (file, mut writer) = (cdg_delta::FileId::Imported([7; 16]), Writer::new(2));
    world.save_run(reader, writer.write_message("local"));
    let operation = Operation::SetBlob {
        file,
        blob: Some(blob),
    };
    world.save_run(reader, writer.write_run(operation, RunBody::default()));
    let error = world.sync_replica(reader).unwrap_err();
    assert!(matches!(error, SyncError::Unauthorized(_)), "{error}");
    assert_eq!(world.list_replica_runs(reader).len(), 32);
}
