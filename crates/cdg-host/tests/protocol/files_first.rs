//! Files arrive before transcripts, and text that a restore has lost is filled by any holder.

use cdg_delta::{Chunk, Run, RunBody};
use cdg_host::HostConfig;
use cdg_sync::{Cause, MemoryStore, ReplicaStore, SyncError, Until};
use cdg_wire::{ClientFrame, Upload};

use crate::erasure::{assert_exact_erasure, write_redaction};
use crate::harness::{SHARD_COUNT, SYNC_TIMEOUT, THREAD, WRITER_TOKEN, World};
use crate::validation::upload_runs;
use crate::writer::Writer;

const AUTHOR: usize = 0;

/// Adds the replica [`AUTHOR`], which syncs `count` large messages one by one.
pub fn sync_messages(world: &mut World, count: usize) -> Vec<Run> {
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    let messages = Vec::from_iter((0..count).map(|_| writer.write_random_message(40_000)));
    for message in &messages {
        world.save_run(author, message.clone());
        world.sync_replica(author).unwrap();
    }
    messages
}

/// Adds a replica that disconnects as soon as it is ready.
pub fn add_ready_replica(world: &mut World) -> usize {
    let replica = world.add_replica();
    let request = world.start_sync_until(replica, Until::Files);
    world.finish_sync(replica, request).unwrap();
    world.set_live(replica, false);
    replica
}

pub fn count_pending(world: &World, replica: usize) -> usize {
    let chunks = world.replicas[replica].store.list_chunks();
    chunks
        .iter()
        .filter(|chunk| !chunk.has_transcript())
        .count()
}

fn fetch_transcript(world: &mut World, replica: usize, message: &Run) -> Result<(), SyncError> {
    let client = &mut world.replicas[replica].client;
    let request = client.fetch_transcripts(world.now_ms, SYNC_TIMEOUT, vec![message.header.id]);
    world.advance_replica(replica);
    world.finish_sync(replica, request).map(drop)
}

#[test]
fn transcripts_keep_arriving_after_the_replica_is_ready() {
    let mut world = World::new();
    let messages = sync_messages(&mut world, 100);
    let reader = world.add_replica();
    let request = world.start_sync_until(reader, Until::Files);
    let report = world.finish_sync(reader, request).unwrap();
    assert!(
        report.downloaded_count == 100 && report.bytes_received < 300_000,
        "{report:?}"
    );
    world.cut_connections();
    world.wait_until(|world| count_pending(world, reader) == 0);
    assert!(world.list_replica_runs(reader) == messages);
    assert!(world.replicas[reader].client.get_status().bytes_received < 3_100_000);
}

#[test]
fn transcripts_of_one_session_do_not_delay_the_files_of_another() {
    let mut world = World::with_config(HostConfig {
        shard_count: SHARD_COUNT,
        min_delegated_bytes: u64::MAX,
        ..HostConfig::default()
    });
    sync_messages(&mut world, 50);
    for _ in 0..10 {
        world.nodes[0].link_bytes = 0;
        let reader = world.add_replica();
        let request = world.start_sync_until(reader, Until::Files);
        world.advance_time(20);
        for _ in 0..3 {
            if world.replicas[reader].store.get_delta_count() < 50 {
                world.nodes[0].link_bytes = 1;
                world.advance_time(5);
            }
        }
        assert_eq!(
            world.finish_sync(reader, request).unwrap().downloaded_count,
            50
        );
        assert_eq!(count_pending(&world, reader), 50);
    }
}

#[test]
fn requested_transcript_arrives_ahead_of_the_others() {
    let mut world = World::new_tiny();
    let messages = sync_messages(&mut world, 10);
    let reader = add_ready_replica(&mut world);
    fetch_transcript(&mut world, reader, &messages[9]).unwrap();
    assert!(world.list_replica_runs(reader).contains(&messages[9]));
    assert!(count_pending(&world, reader) >= 8);
}

#[test]
fn redaction_applies_to_a_transcript_that_is_pending() {
    for is_redacted_by_reader in [false, true] {
        let mut world = World::new_tiny();
        let messages = sync_messages(&mut world, 3);
        let reader = add_ready_replica(&mut world);
        let redactor = if is_redacted_by_reader {
            reader
        } else {
            AUTHOR
        };
        world.save_run(
            redactor,
            write_redaction(&mut Writer::new(2), messages[2].header.id, 3, 4),
        );
        world.assert_convergence();
        assert_eq!(world.list_replica_runs(reader).len(), 4);
        assert_exact_erasure(&world.list_replica_runs(reader));
    }
}

/// Restores an empty backup, and syncs a replica that has edited on top of a message whose text it
/// never got. Returns that replica and the message.
fn lose_transcript(world: &mut World) -> (usize, Run) {
    let message = sync_messages(world, 1).remove(0);
    let (editor, mut writer) = (add_ready_replica(world), Writer::new(2));
    writer.parent = Some(message.header.id);
    world.save_run(editor, writer.write_message("reply"));
    world.restore_backup(&Default::default());
    assert_eq!(world.sync_replica(editor).unwrap().uploaded_count, 2);
    (editor, message)
}

#[test]
fn holder_fills_the_transcript_that_a_restore_has_lost() {
    let mut world = World::new_tiny();
    let (editor, message) = lose_transcript(&mut world);
    let result = fetch_transcript(&mut world, editor, &message);
    assert!(
        matches!(
            &result,
            Err(SyncError::Unavailable(Cause::LostTranscript { .. }))
        ),
        "{result:?}"
    );

    let forgery = Run {
        body: RunBody::from_text("forged".repeat(500)),
        ..message.clone()
    };
    let mut connection = world.open_raw_session("root:admin");
    let upload = Upload::Chunk(Chunk::encode(&[forgery]));
    world.exchange_frames(
        &mut connection,
        ClientFrame::TranscriptBackfill { offset: 0, upload },
    );
    world.elect_leader(1);
    assert!(!world.list_host_chunks()[0].has_transcript());

    world.sync_replica(AUTHOR).unwrap();
    assert!(world.list_host_runs()[0] == message);
    world.assert_convergence();
    assert_eq!(
        world.replicas[editor].store.list_pending_transcripts(),
        Ok(Vec::new())
    );
}

#[test]
fn only_its_author_uploader_or_administrator_fills_text_that_was_redacted_after_its_digest() {
    for token in ["author:write", WRITER_TOKEN, "root:admin"] {
        let mut world = World::new_tiny();
        let (_, message) = lose_transcript(&mut world);
        world.save_run(
            AUTHOR,
            write_redaction(&mut Writer::new(3), message.header.id, 3, 4),
        );
        for token in ["other:write", token] {
            assert!(!world.list_host_chunks()[0].has_transcript());
            let holder =
                world.add_replica_with(THREAD, token, world.replicas[AUTHOR].store.clone());
            world.sync_replica(holder).unwrap();
        }
        world.assert_convergence();
        assert_eq!(world.list_host_runs().len(), 3);
        for replica in &world.replicas {
            let record = replica.store.get_uploader(message.header.id).unwrap();
            assert_eq!(record.restored_by.as_deref(), token.split(':').next());
        }
        assert_exact_erasure(&world.list_stored_runs());
    }
}

#[test]
fn holder_fills_in_the_sync_that_races_with_the_upload_without_text() {
    for delay_ms in 0..12 {
        let mut world = World::new_tiny();
        let messages = sync_messages(&mut world, 1);
        let editor = add_ready_replica(&mut world);
        world.restore_backup(&Default::default());
        let request = world.start_sync(AUTHOR);
        world.advance_time(delay_ms);
        world.start_sync(editor);
        world.finish_sync(AUTHOR, request).unwrap();
        assert!(world.list_host_runs() == messages, "delay_ms is {delay_ms}");
    }
}

#[test]
fn holder_of_a_part_of_an_entry_fills_that_part() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    let messages = [(); 3].map(|()| writer.write_random_message(40_000));
    let add_holder = |world: &mut World, token, count| {
        let mut store = MemoryStore::default();
        store.save_chunk(Chunk::encode(&messages[..count])).unwrap();
        let holder = world.add_replica_with(THREAD, token, store);
        world.sync_replica(holder).unwrap();
    };
    add_holder(&mut world, WRITER_TOKEN, 3);
    let editor = add_ready_replica(&mut world);
    world.restore_backup(&Default::default());
    world.sync_replica(editor).unwrap();
    // The digest cannot verify a part, so the first one must come from the uploader.
    for (token, count, filled_count) in [
        ("other:write", 2, 0),
        (WRITER_TOKEN, 1, 1),
        ("other:write", 2, 2),
    ] {
        add_holder(&mut world, token, count);
        assert!(world.list_host_runs() == messages[..filled_count]);
        world.elect_leader(count);
    }
    world.assert_convergence();
    assert!(world.list_host_runs() == messages);
}

#[test]
fn chunk_without_its_transcript_may_straddle_the_restored_log() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    let (messages, mut store) = (
        [(); 2].map(|()| writer.write_random_message(40_000)),
        MemoryStore::default(),
    );
    store.save_chunk(Chunk::encode(&messages)).unwrap();
    let author = world.add_replica_with(THREAD, WRITER_TOKEN, store);
    world.sync_replica(author).unwrap();
    let editor = add_ready_replica(&mut world);
    world.restore_backup(&Default::default());
    upload_runs(&mut world, WRITER_TOKEN, messages[..1].to_vec());
    world.sync_replica(editor).unwrap();
    assert!(!world.list_host_chunks()[1].has_transcript());
    world.assert_convergence();
    assert!(world.list_host_runs() == messages);
}

#[test]
fn pending_text_may_be_restored_in_an_entry_whose_dependencies_the_replica_lacks() {
    let mut world = World::new_tiny();
    let message = sync_messages(&mut world, 1).remove(0);
    let reader = add_ready_replica(&mut world);
    assert_eq!(count_pending(&world, reader), 1);
    world.restore_backup(&Default::default());
    let (mut parent_writer, mut child_writer) = (Writer::new(2), Writer::new(3));
    for _ in 0..20 {
        let parent = parent_writer.write_random_message(40_000);
        child_writer.parent = Some(parent.header.id);
        upload_runs(&mut world, WRITER_TOKEN, vec![parent]);
    }
    upload_runs(
        &mut world,
        WRITER_TOKEN,
        vec![message, child_writer.write_message("child")],
    );
    assert_eq!(world.sync_replica(reader).unwrap().downloaded_count, 21);
    assert_eq!(count_pending(&world, reader), 0);
}

#[test]
fn new_files_do_not_wait_for_the_turn_of_their_sessions_transcripts() {
    let mut world = World::new();
    sync_messages(&mut world, 20);
    let reader = add_ready_replica(&mut world);
    world.nodes[0].link_bytes = 0;
    world.set_live_until(reader, Some(Until::Files));
    world.advance_time(50);
    world.save_run(AUTHOR, Writer::new(2).write_message("new"));
    world.sync_replica(AUTHOR).unwrap();
    world.wait_until(|world| world.replicas[reader].store.get_delta_count() == 21);
    assert!(count_pending(&world, reader) > 0);
}

#[test]
fn no_node_sends_transcripts_for_a_while_if_many_sessions_lack_files() {
    let mut world = World::new();
    sync_messages(&mut world, 20);
    world.nodes[0].link_bytes = 0;
    world.nodes[1].link_bytes = 0;
    world.nodes[2].link_bytes = 0;
    let readers = [(); 24].map(|()| world.add_replica());
    for reader in readers {
        world.set_live_until(reader, Some(Until::Files));
    }
    world.advance_time(50);
    world.nodes[1].link_bytes = usize::MAX;
    world.advance_time(100);
    let has_files = |&reader: &usize| world.replicas[reader].store.get_delta_count() == 20;
    let ready = Vec::from_iter(readers.into_iter().filter(has_files));
    assert!(
        !ready.is_empty()
            && ready
                .iter()
                .all(|&reader| count_pending(&world, reader) == 20)
    );
    for node in &mut world.nodes {
        node.link_bytes = usize::MAX;
    }
    world.advance_time(1000);
    assert!(
        readers
            .iter()
            .all(|&reader| count_pending(&world, reader) == 0)
    );
}

#[test]
fn a_session_without_progress_does_not_renew_the_download_lease() {
    let mut world = World::new();
    sync_messages(&mut world, 100);
    let reader = add_ready_replica(&mut world);
    let get_renewal_count = |world: &World| world.replicas[reader].store.lease_renewal_count;
    let initial_count = get_renewal_count(&world);
    world.set_live(reader, true);
    world.wait_until(|world| get_renewal_count(world) > initial_count);
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.is_silent = true);
    world.advance_time(3500);
    let stalled_count = get_renewal_count(&world);
    world.advance_time(30_000);
    assert_eq!(get_renewal_count(&world), stalled_count);
    assert_ne!(count_pending(&world, reader), 0);
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.is_silent = false);
    world.wait_until(|world| count_pending(world, reader) == 0);
}
