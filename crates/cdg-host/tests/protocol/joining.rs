//! The cost of deltas does not depend on how they were saved, and joining changes no answer.

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, Run, join_runs};
use cdg_host::store::{MemoryShards, ShardReader, WriteBatch};
use cdg_host::{count_unfinished_redactions, read_stored_chunks};
use cdg_wire::{ServerFrame, get_thread_shard};

use crate::erasure::write_redaction;
use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::validation::upload_runs;
use crate::writer::Writer;

fn count_host_runs(world: &mut World) -> usize {
    world
        .list_host_chunks()
        .iter()
        .map(Chunk::get_run_count)
        .sum()
}

fn write_keystrokes(count: u32) -> Vec<Run> {
    let mut writer = Writer::new(1);
    let mut runs = vec![writer.write_message("typing")];
    runs.extend((0..count).map(|offset| writer.write_keystroke(offset)));
    runs
}

#[test]
fn backlog_of_single_saves_uploads_as_a_few_joined_runs() {
    let (mut world, runs) = (World::new(), write_keystrokes(50_000));
    let author = world.add_replica();
    runs.iter()
        .for_each(|run| world.save_run(author, run.clone()));
    let report = world.sync_replica(author).unwrap();
    assert!(
        report.uploaded_count == 50_001 && report.bytes_sent < 1000,
        "{report:?}"
    );
    assert!(count_host_runs(&mut world) <= 8);
    assert!(world.list_host_runs() == runs);
}

#[test]
fn joined_run_may_straddle_the_lengths_of_the_host_and_of_a_replica() {
    let (mut world, runs) = (World::new(), write_keystrokes(20));
    let holder = world.add_replica();
    runs[..15]
        .iter()
        .for_each(|run| world.save_run(holder, run.clone()));
    for prefix in [&runs[..10], &runs[..]] {
        let reply = upload_runs(&mut world, WRITER_TOKEN, join_runs(prefix.to_vec()));
        assert!(
            matches!(reply, Some(ServerFrame::Acknowledged { .. })),
            "{reply:?}"
        );
    }
    let report = world.sync_replica(holder).unwrap();
    assert_eq!((report.uploaded_count, report.downloaded_count), (0, 6));
    assert_eq!(world.list_host_runs(), runs);
    world.assert_convergence();
}

#[test]
fn cursors_inside_a_run_that_the_host_has_joined_stay_valid() {
    let mut world = World::new_tiny();
    let author = world.add_replica();
    for run in write_keystrokes(40) {
        world.save_run(author, run);
        world.sync_replica(author).unwrap();
        world.copy_replica(author);
    }
    world.advance_time(100);
    assert!(count_host_runs(&mut world) <= 12);
    world.assert_convergence();
    assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
}

#[test]
fn join_is_bounded_by_the_decoded_size() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    let author = world.add_replica();
    for _ in 0..20 {
        world.save_run(author, writer.write_message(&"a".repeat(200_000)));
        world.sync_replica(author).unwrap();
    }
    world.advance_time(100);
    let chunks = world.list_host_chunks();
    assert!(chunks.len() < 20);
    assert!(
        chunks
            .iter()
            .all(|chunk| chunk.get_decoded_bytes() <= TARGET_CHUNK_BYTES)
    );
}

#[test]
fn large_stored_chunk_of_single_saves_is_joined_before_its_upload() {
    let (mut world, runs) = (World::new(), write_keystrokes(20_000));
    let author = world.add_replica();
    let store = &mut world.replicas[author].store;
    store.save_chunk(Chunk::encode(&runs)).unwrap();
    world.sync_replica(author).unwrap();
    assert!(count_host_runs(&mut world) <= 8);
}

#[test]
fn small_entries_stay_cached_only_while_a_session_may_read_them() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let [author, listener, reader] = [(); 3].map(|()| world.add_replica());
    for replica in [author, listener] {
        world.set_live(replica, true);
    }
    world.advance_time(5000);
    world.save_run(author, writer.write_random_message(1000));
    world.wait_until(|world| world.replicas[listener].store.get_delta_count() == 1);
    assert_eq!(world.get_metrics().cached_bytes, 0);
    world.sync_replica(reader).unwrap();
    assert!(world.get_metrics().cached_bytes > 0);
    world.advance_time(10_000);
    assert_eq!(world.get_metrics().cached_bytes, 0);
}

fn get_shard() -> u32 {
    get_thread_shard(&parse_name(THREAD), SHARD_COUNT)
}

/// Returns a put for each key of the thread that has `kind`.
fn read_thread_keys(shards: &mut MemoryShards, kind: u8) -> WriteBatch {
    let [start, end] = [kind, kind + 1].map(|kind| [b"t", THREAD.as_bytes(), &[0, kind]].concat());
    let mut batch = WriteBatch::default();
    shards
        .scan(get_shard(), &start, &end, &mut |key, value| {
            batch.put(key.to_vec(), value);
            true
        })
        .unwrap();
    batch
}

/// Uploads a large entry, a secret and small entries. Returns the shards before the join, and a redaction.
fn join_small_entries(world: &mut World, entry_bytes: usize) -> (MemoryShards, Run) {
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    world.set_live(author, true);
    world.save_run(author, writer.write_random_message(3000));
    world.sync_replica(author).unwrap();
    let secret = writer.write_message("key=abc");
    world.save_run(author, secret.clone());
    for _ in 0..240 {
        world.save_run(author, writer.write_random_message(entry_bytes));
        world.sync_replica(author).unwrap();
    }
    let unjoined = world.nodes[0].shards.clone();
    world.cut_connections();
    world.replicas.clear();
    world.advance_time(1000);
    assert_eq!(world.list_host_chunks().len(), 2);
    (
        unjoined,
        write_redaction(&mut writer, secret.header.id, 4, 3),
    )
}

#[test]
fn redaction_reaches_a_restored_enclosing_entry_after_another_join() {
    let mut world = World::new();
    let (mut backup, redaction) = join_small_entries(&mut world, 1000);
    backup.apply(
        get_shard(),
        &read_thread_keys(&mut world.nodes[0].shards, b'l'),
    );
    world.restore_backup(&backup);
    world.open_raw_session(WRITER_TOKEN);
    world.cut_connections();
    world.advance_time(1000);
    assert_eq!(world.list_host_chunks().len(), 3);

    world.job_duration_ms = 20;
    let author = world.add_replica();
    world.sync_replica(author).unwrap();
    world.save_run(author, redaction);
    world.start_sync(author);
    for expected_count in [1, 0] {
        world.wait_until(|world| {
            count_unfinished_redactions(&mut world.nodes[0].shards.clone(), get_shard())
                == Ok(expected_count)
        });
    }
    let chunks = read_stored_chunks(&mut world.nodes[0].shards, get_shard(), &parse_name(THREAD));
    for chunk in &chunks.unwrap()[1..3] {
        assert_eq!(chunk.decode_runs().unwrap()[0].body.get_text(), "key=***");
    }
}

#[test]
fn restored_pieces_stay_only_if_an_entry_names_them() {
    for has_entry in [false, true] {
        let mut world = World::with_config(cdg_host::HostConfig {
            shard_count: SHARD_COUNT,
            piece_bytes: 4096,
            ..Default::default()
        });
        let (mut backup, _) = join_small_entries(&mut world, 100);
        for kind in [b'p', b'u'].into_iter().chain(has_entry.then_some(b'l')) {
            let batch = read_thread_keys(&mut world.nodes[0].shards, kind);
            assert!(!batch.operations.is_empty());
            backup.apply(get_shard(), &batch);
        }
        world.restore_backup(&backup);
        let reader = world.add_replica();
        world.sync_replica(reader).unwrap();
        assert_eq!(world.list_replica_runs(reader).len(), 242);
        let pieces = read_thread_keys(&mut world.nodes[0].shards, b'p').operations;
        for piece in read_thread_keys(&mut backup, b'p').operations {
            assert_eq!(pieces.contains(&piece), has_entry);
        }
    }
}

#[test]
fn only_a_shard_without_disk_space_refuses_uploads() {
    for shard in 0..SHARD_COUNT {
        let mut world = World::new();
        world.nodes[0].host.set_shards_without_space([shard].into());
        let reply = upload_runs(&mut world, WRITER_TOKEN, write_keystrokes(1));
        assert_eq!(
            matches!(reply, Some(ServerFrame::Acknowledged { .. })),
            shard != get_shard(),
            "{reply:?}"
        );
    }
}
