//! Sync without faults, and the bytes that it takes.

use cdg_sync::MemoryStore;
use cdg_wire::{Request, Response, UploaderRecord, get_thread_shard};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

/// Returns a world whose first replica has synced one message from each of 3,000 actors.
fn create_world_with_many_actors() -> World {
    let mut world = World::new();
    let replica = world.add_replica();
    for actor in 0..3000 {
        world.save_run(replica, Writer::new(actor).write_message("hello"));
    }
    assert_eq!(world.sync_replica(replica).unwrap().uploaded_count, 3000);
    world
}

#[test]
fn replicas_exchange_deltas_and_learn_the_uploader() {
    let mut world = World::new();
    let first = world.add_replica_with(THREAD, "joelle:write", MemoryStore::default());
    let second = world.add_replica();
    let message = Writer::new(1).write_message("one");
    world.save_run(first, message.clone());
    world.save_run(second, Writer::new(2).write_random_message(100_000));
    world.sync_replica(first).unwrap();
    let report = world.sync_replica(second).unwrap();
    assert_eq!((report.uploaded_count, report.downloaded_count), (1, 1));
    assert!(
        report.bytes_received < 256,
        "the upload was sent back: {report:?}"
    );
    assert_eq!(
        world.replicas[second].store.get_uploader(message.header.id),
        Some(&UploaderRecord::new("joelle".into()))
    );
    world.assert_convergence();
}

#[test]
fn handshake_size_is_independent_of_the_actor_count() {
    let mut world = create_world_with_many_actors();
    let copy = world.copy_replica(0);
    let report = world.sync_replica(copy).unwrap();
    assert!(
        report.bytes_sent <= 256 && report.bytes_received <= 256,
        "{report:?}"
    );

    let unsynced = world.add_replica();
    for actor in 3000..6000 {
        world.save_run(unsynced, Writer::new(actor).write_message("hello"));
    }
    world.start_sync(unsynced);
    assert!((1..=256).contains(&world.replicas[unsynced].client.get_status().bytes_sent));
}

#[test]
fn live_keystroke_takes_under_33_bytes() {
    let mut world = create_world_with_many_actors();
    let (typist, peer) = (0, world.copy_replica(0));
    let mut writer = Writer::new(u64::MAX);
    world.set_live(typist, true);
    world.set_live(peer, true);
    world.advance_time(20);
    world.save_run(typist, writer.write_message("typing"));
    world.save_run(typist, writer.write_keystroke(5000));
    world.advance_time(20);
    let count_bytes = |world: &World| {
        [typist, peer]
            .map(|replica| world.replicas[replica].client.get_status())
            .map(|status| status.bytes_sent + status.bytes_received)
    };
    let before = count_bytes(&world);
    world.save_run(typist, writer.write_keystroke(5001));
    world.advance_time(20);
    for (before, after) in before.into_iter().zip(count_bytes(&world)) {
        assert!(
            (1..33).contains(&(after - before)),
            "{} bytes",
            after - before
        );
    }
    assert_eq!(world.replicas[peer].store.get_delta_count(), 3003);
}

#[test]
fn shared_unsynced_prefix_is_uploaded_once() {
    for actor_count in [1, 200] {
        let mut world = World::new();
        let parent = world.add_replica();
        for actor in 0..actor_count {
            world.save_run(
                parent,
                Writer::new(actor).write_random_message(200_000 / actor_count as usize),
            );
        }
        let mut requests = Vec::new();
        for actor in 1000..1030 {
            let child = world.copy_replica(parent);
            world.save_run(child, Writer::new(actor).write_message("own"));
            requests.push((child, world.start_sync(child)));
        }
        let reports = requests
            .into_iter()
            .map(|(child, request)| world.finish_sync(child, request).unwrap());
        assert_eq!(
            reports.map(|report| report.uploaded_count).sum::<u64>(),
            actor_count + 30
        );
        world.assert_convergence();
        assert_eq!(world.get_metrics().duplicate_run_count, 0);
    }
}

#[test]
fn copies_that_sync_at_once_all_learn_the_uploader() {
    let mut world = World::new_tiny();
    let (original, message) = (world.add_replica(), Writer::new(1).write_message("shared"));
    world.save_run(original, message.clone());
    let replicas = [original, world.copy_replica(original)];
    for (replica, request) in replicas.map(|replica| (replica, world.start_sync(replica))) {
        world.finish_sync(replica, request).unwrap();
        let store = &world.replicas[replica].store;
        assert!(store.get_uploader(message.header.id).is_some());
    }
}

#[test]
fn cursors_and_uploaders_survive_joining() {
    let mut world = World::new_tiny();
    let users = ["ann", "bob"];
    let replicas = users.map(|user| {
        world.add_replica_with(THREAD, &format!("{user}:write"), MemoryStore::default())
    });
    let mut writers = [Writer::new(0), Writer::new(1)];
    for index in (0..2).cycle().take(40) {
        world.save_run(replicas[index], writers[index].write_message("line"));
        world.sync_replica(replicas[index]).unwrap();
        world.copy_replica(replicas[index]);
    }
    world.advance_time(100);
    assert!(world.list_host_chunks().len() <= 12);
    let reader = world.add_replica();
    world.assert_convergence();
    assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
    for run in world.list_replica_runs(reader) {
        let id = run.header.id;
        assert_eq!(
            world.replicas[reader].store.get_uploader(id),
            Some(&UploaderRecord::new(users[id.actor.0 as usize].into()))
        );
    }
}

#[test]
fn idle_threads_are_evicted_and_load_again() {
    let mut world = World::new_tiny();
    let mut writers: Vec<_> = (0..50).map(Writer::new).collect();
    for index in 0..writers.len() {
        world.add_replica_with(
            &format!("project/{index}"),
            WRITER_TOKEN,
            MemoryStore::default(),
        );
    }
    for _ in 0..3 {
        for (replica, writer) in writers.iter_mut().enumerate() {
            world.save_run(replica, writer.write_random_message(100));
            let report = world.sync_replica(replica).unwrap();
            assert_eq!((report.uploaded_count, report.downloaded_count), (1, 0));
        }
        world.wait_until(|world| world.get_metrics().connection_count == 0);
        assert!(world.get_metrics().loaded_thread_count < 25);
    }
}

#[test]
fn thread_list_has_the_size_and_the_last_activity_once_the_sessions_have_ended() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let author = world.add_replica();
    for _ in 0..2 {
        world.advance_time(1000);
        world.save_run(author, writer.write_message("line"));
        world.sync_replica(author).unwrap();
    }
    world.wait_until(|world| world.get_metrics().connection_count == 0);
    let shard = get_thread_shard(&parse_name(THREAD), SHARD_COUNT);
    let request = Request::ListThreads {
        shard,
        prefix: String::new(),
        after: String::new(),
    };
    let Ok(Response::Threads { threads, .. }) = world.send_request(WRITER_TOKEN, request) else {
        panic!("the thread list was refused")
    };
    let byte_count = world
        .list_host_chunks()
        .iter()
        .map(|chunk| chunk.as_bytes().len() as u64)
        .sum();
    assert_eq!(
        (threads[0].byte_count, threads[0].last_activity_ms / 1000),
        (byte_count, 2)
    );
    assert_eq!(
        world.nodes[0].host.list_top_uploaders(10),
        [("writer".into(), byte_count)]
    );
}
