//! The migration of a log that release 0.1 has written.
//!
//! The fixture is the shard of that release's host, with tiny limits, after it received each run of
//! [`write_history`] as one upload. Never regenerate it.

use bytes::Bytes;
use cdg_delta::Run;
use cdg_host::DiskHeadroom;
use cdg_host::store::{MemoryShards, WriteBatch};
use cdg_wire::{Request, Response, UploaderRecord, get_thread_shard};

use crate::erasure::write_redaction;
use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::validation::upload_runs;
use crate::writer::Writer;

const FIXTURE: &[u8] = include_bytes!("../fixtures/format-1-shard.bin");

/// Returns each run with its uploader, and a redacted message that was never uploaded.
fn write_history() -> (Vec<(Run, &'static str)>, Run) {
    let (mut ann, mut bob) = (Writer::new(1), Writer::new(2));
    let secret = ann.write_message("key=abc");
    let mut runs = vec![
        (secret.clone(), "ann"),
        (bob.write_message("typing"), "bob"),
    ];
    runs.extend((0..20).map(|offset| (ann.write_keystroke(offset), "ann")));
    runs.push((write_redaction(&mut bob, secret.header.id, 4, 3), "bob"));
    runs.extend((0..20).map(|offset| {
        (
            bob.write_keystroke(offset),
            ["ann", "bob"][offset as usize / 10],
        )
    }));
    let large_text = String::from_iter((0..900_u64).map(|index| index.pow(5).to_string()));
    runs.push((ann.write_message(&large_text), "ann"));
    let late_secret = bob.write_message("key=def");
    runs.push((
        write_redaction(&mut bob, late_secret.header.id, 4, 3),
        "bob",
    ));
    (runs, late_secret)
}

fn add_fixture(shards: &mut MemoryShards) {
    let batch = WriteBatch::decode(&Bytes::from_static(FIXTURE)).unwrap();
    shards.apply(get_thread_shard(&parse_name(THREAD), SHARD_COUNT), &batch);
}

#[test]
fn migration_resumes_after_a_failover_or_a_restore_at_any_step() {
    let (mut history, late_secret) = write_history();
    history.push((late_secret.clone(), "writer"));
    history.sort_by_key(|(run, _)| run.header.id);
    let operations = history.iter().map(|(run, _)| &run.header.operation);
    let ranges = Vec::from_iter(
        operations
            .flat_map(|operation| operation.list_redacted_ranges())
            .copied(),
    );
    for (run, _) in &mut history {
        run.header.time_ms = run.header.operation.round_time(run.header.time_ms);
        run.redact(&ranges);
    }
    for (delay_ms, is_restored) in
        (1..60).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)])
    {
        let mut world = World::new_tiny();
        world
            .nodes
            .iter_mut()
            .for_each(|node| add_fixture(&mut node.shards));
        let reader = world.add_replica();
        world.start_sync(reader);
        world.advance_time(delay_ms);
        if is_restored {
            // The backup read the old entries before the migration, and the new ones after.
            let mut backup = world.nodes[0].shards.clone();
            add_fixture(&mut backup);
            world.restore_backup(&backup);
        } else {
            world.elect_leader(1);
        }
        world.sync_replica(reader).unwrap();
        upload_runs(&mut world, WRITER_TOKEN, vec![late_secret.clone()]);
        world.assert_convergence();
        assert!(
            world
                .list_stored_runs()
                .iter()
                .eq(history.iter().map(|(run, _)| run)),
            "{delay_ms}"
        );
        for (run, user) in &history {
            let uploader = world.replicas[reader].store.get_uploader(run.header.id);
            assert_eq!(uploader, Some(&UploaderRecord::new((*user).into())));
        }
    }
}

#[test]
fn migration_waits_for_disk_space_and_records_the_size() {
    let (mut world, thread) = (World::new_tiny(), parse_name(THREAD));
    for node in &mut world.nodes {
        add_fixture(&mut node.shards);
        node.host.set_disk_headroom(DiskHeadroom::Exhausted);
        node.host.request_migration(&thread);
    }
    let run_count = write_history().0.len();
    world.advance_time(1000);
    assert!(world.list_stored_runs().len() < run_count);
    for node in &mut world.nodes {
        node.host.set_disk_headroom(DiskHeadroom::Scarce);
    }
    world.advance_time(1000);
    assert_eq!(world.list_stored_runs().len(), run_count);

    let request = Request::ListThreads {
        shard: get_thread_shard(&thread, SHARD_COUNT),
        prefix: String::new(),
        after: String::new(),
    };
    let Ok(Response::Threads { threads, .. }) = world.send_request(WRITER_TOKEN, request) else {
        panic!("expected a list of threads")
    };
    assert!(threads[0].byte_count > 4000, "{threads:?}");
}

#[test]
fn thread_is_read_while_the_disk_is_too_full_for_its_migration() {
    let (mut world, run_count) = (World::new_tiny(), write_history().0.len());
    let set_headroom = |world: &mut World, headroom| {
        (world.nodes.iter_mut()).for_each(|node| node.host.set_disk_headroom(headroom))
    };
    (world.nodes.iter_mut()).for_each(|node| add_fixture(&mut node.shards));
    set_headroom(&mut world, DiskHeadroom::Full);
    let [reader, writer] = [(); 2].map(|()| world.add_replica());
    world.sync_replica(reader).unwrap();
    let (runs, shards) = (
        world.list_replica_runs(reader),
        world.nodes[0].shards.clone(),
    );
    assert!(runs.len() == run_count && world.list_stored_runs().len() < run_count);

    world.save_run(writer, Writer::new(3).write_message("waits"));
    world.set_live(writer, true);
    world.advance_time(1000);
    assert_eq!(world.list_replica_runs(writer).len(), run_count + 1);
    assert!(world.nodes[0].shards == shards);

    set_headroom(&mut world, DiskHeadroom::Scarce);
    world.wait_until(|world| world.replicas[writer].store.get_unacknowledged_count() == 0);
    let mut migrated_runs = world.list_host_runs();
    migrated_runs.retain(|run| run.header.id.actor.0 != 3);
    assert_eq!(migrated_runs, runs);
    assert_eq!(world.sync_replica(reader).unwrap().downloaded_count, 1);
    assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
}
