//! The cost of deltas does not depend on how they were saved, and joining changes no answer.

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, Run, join_runs};
use cdg_protocol::wire::ServerFrame;

use crate::harness::{WRITER_TOKEN, World};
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
