//! Redaction in the host's log, and thread deletion.

use cdg_delta::{Operation, Run, TextRange};
use cdg_graph::DeltaId;
use cdg_host::ScanState;
use cdg_sync::{MemoryStore, SyncError};
use cdg_wire::{ClientFrame, MAX_ITEM_COUNT, Request, Response, ServerFrame, get_thread_shard};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::round_trips::has_stored_bytes;
use crate::validation::upload_runs;
use crate::writer::Writer;

pub fn write_redaction(writer: &mut Writer, run: DeltaId, offset: u32, length: u32) -> Run {
    writer.write_redaction(
        &[TextRange {
            delta: run,
            offset,
            length,
        }],
        &[],
    )
}

/// Checks that `runs` hold the redaction of each placeholder, and no redacted text.
pub fn assert_exact_erasure(runs: &[Run]) {
    let operations = runs.iter().map(|run| &run.header.operation);
    let ranges: Vec<_> = operations
        .flat_map(Operation::list_redacted_ranges)
        .collect();
    for Run { header, body } in runs {
        let ranges: Vec<_> = ranges
            .iter()
            .filter(|range| range.delta == header.id)
            .collect();
        for (character, offset) in body.get_text().chars().zip(0..16) {
            let is_redacted = ranges
                .iter()
                .any(|range| (range.offset..range.offset + range.length).contains(&offset));
            assert_eq!(
                character == '*',
                is_redacted,
                "offset {offset} of run {}",
                header.id
            );
        }
    }
}

/// Saves a secret and then several windows of other runs. Returns the secret's unsaved redaction.
fn save_secret_and_backlog(world: &mut World, replica: usize) -> Run {
    let mut writer = Writer::new(1);
    let secret = writer.write_message("key=abc");
    world.save_run(replica, secret.clone());
    for _ in 0..40 {
        world.save_run(replica, writer.write_random_message(400_000));
    }
    write_redaction(&mut writer, secret.header.id, 4, 3)
}

#[test]
fn interrupted_upload_leaves_no_placeholders_without_their_redaction() {
    let mut world = World::new();
    let author = world.add_replica();
    let redaction = save_secret_and_backlog(&mut world, author);
    world.save_run(author, redaction);
    world.set_live(author, true);
    world.wait_until(|world| world.get_metrics().upload_count > 1);
    world.set_live(author, false);
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    let runs = world.list_replica_runs(reader);
    assert!(runs.len() < 40 && runs[0].body.get_text() == "key=***");
    assert_exact_erasure(&runs);
}

#[test]
fn interrupted_download_leaves_no_placeholders_without_their_redaction() {
    let mut world = World::new();
    let author = world.add_replica();
    let redaction = save_secret_and_backlog(&mut world, author);
    world.sync_replica(author).unwrap();
    world.save_run(author, redaction);
    world.sync_replica(author).unwrap();
    let reader = world.add_replica_with(THREAD, "reader:read", MemoryStore::default());
    let request = world.start_sync(reader);
    world.wait_until(|world| world.replicas[reader].store.get_delta_count() > 0);
    let runs = world.list_replica_runs(reader);
    assert!(runs.len() < 40 && runs[0].body.get_text() == "key=***");
    assert_exact_erasure(&runs);
    world.finish_sync(reader, request).unwrap();
    world.assert_convergence();
}

#[test]
fn redaction_that_arrives_with_its_target_is_not_counted_as_uploaded() {
    let mut world = World::new();
    let author = world.add_replica();
    let redaction = save_secret_and_backlog(&mut world, author);
    world.sync_replica(author).unwrap();
    world.save_run(author, redaction);
    assert_eq!(world.sync_replica(author).unwrap().uploaded_count, 1);
    let reader = world.add_replica();
    assert_eq!(world.sync_replica(reader).unwrap().uploaded_count, 0);
}

#[test]
fn redaction_erases_a_target_that_is_uploaded_after_a_failover() {
    let mut world = World::new();
    let (watcher, mut writer) = (world.add_replica(), Writer::new(1));
    let runs = ["one", "key=abc"].map(|text| writer.write_message(text));
    let redaction = write_redaction(&mut writer, runs[1].header.id, 4, 3);
    upload_runs(&mut world, WRITER_TOKEN, vec![redaction]);
    world.set_live(watcher, true);
    for (leader, run) in (1..).zip(runs) {
        world.elect_leader(leader);
        world.advance_time(500);
        upload_runs(&mut world, WRITER_TOKEN, vec![run]);
    }
    assert_eq!(world.list_host_runs()[1].body.get_text(), "key=***");
    world.assert_convergence();
}

fn list_thread_names(world: &mut World, prefix: &str) -> Vec<String> {
    let mut names = Vec::new();
    for shard in 0..SHARD_COUNT {
        let mut next_page = Some(String::new());
        while let Some(after) = next_page {
            let response = world.send_request(
                WRITER_TOKEN,
                Request::ListThreads {
                    shard,
                    prefix: prefix.into(),
                    after,
                },
            );
            let Ok(Response::Threads {
                threads,
                next_after,
                ..
            }) = response
            else {
                panic!("unexpected response {response:?}")
            };
            names.extend(threads.iter().map(|thread| thread.name.to_string()));
            next_page = Some(next_after).filter(|after| !after.is_empty());
        }
    }
    names
}

#[test]
fn returning_laptop_does_not_bring_redacted_text_back() {
    let mut world = World::new();
    let (laptop, mut writer) = (world.add_replica(), Writer::new(1));
    let secret = writer.write_message("key=abc token=déf");
    world.save_run(laptop, secret.clone());
    upload_runs(&mut world, WRITER_TOKEN, vec![secret.clone()]);
    // The second redaction must build on the first, which is not committed yet.
    world.has_quorum = false;
    for offset in [4, 14] {
        upload_runs(
            &mut world,
            WRITER_TOKEN,
            vec![write_redaction(&mut writer, secret.header.id, offset, 3)],
        );
    }
    world.has_quorum = true;
    assert!(matches!(
        upload_runs(&mut world, WRITER_TOKEN, vec![secret]),
        Some(ServerFrame::Acknowledged { .. })
    ));
    world.add_replica();
    world.assert_convergence();
    assert_eq!(
        world.list_host_runs()[0].body.get_text(),
        "key=*** token=***"
    );
}

#[test]
fn deleted_thread_stays_deleted() {
    let mut world = World::new();
    let (replica, mut writer) = (world.add_replica(), Writer::new(1));
    let neighbor = world.add_replica_with("project/thread2", WRITER_TOKEN, MemoryStore::default());
    world.save_run(replica, writer.write_message("one"));
    world.save_run(neighbor, Writer::new(2).write_message("one"));
    world.sync_replica(replica).unwrap();
    world.sync_replica(neighbor).unwrap();
    assert_eq!(
        world.send_request(
            "root:admin",
            Request::DeleteThread {
                thread: parse_name(THREAD)
            }
        ),
        Ok(Response::Done)
    );
    world.save_run(replica, writer.write_message("two"));
    assert!(matches!(
        world.sync_replica(replica),
        Err(SyncError::NotFound(_))
    ));
    assert_eq!(world.list_host_runs(), []);
    assert_eq!(list_thread_names(&mut world, ""), ["project/thread2"]);
    let reader = world.add_replica_with("project/thread2", WRITER_TOKEN, MemoryStore::default());
    assert_eq!(world.sync_replica(reader).unwrap().downloaded_count, 1);
}

#[test]
fn repeated_deletion_is_answered_without_an_audit_event() {
    for delay_ms in 0..40 {
        let mut world = World::with_config(cdg_host::HostConfig {
            get_unix_ms: Some(|| 1),
            ..cdg_host::HostConfig::new_tiny(SHARD_COUNT)
        });
        let replica = world.add_replica();
        world.save_run(replica, Writer::new(1).write_message("one"));
        world.sync_replica(replica).unwrap();
        let mut connections =
            ["original:admin", "resender:admin"].map(|token| world.connect_raw(token));
        world.job_duration_ms = 20;
        for connection in &mut connections {
            let request = Request::DeleteThread {
                thread: parse_name(THREAD),
            };
            world.send_frame(connection, ClientFrame::Request { id: 1, request });
            world.advance_time(delay_ms);
        }
        world.advance_time(200);
        for connection in &mut connections {
            let frames = world.receive_frames(connection);
            assert!(
                matches!(
                    frames[..],
                    [ServerFrame::Response {
                        id: 1,
                        result: Ok(Response::Done)
                    }]
                ),
                "{frames:?}"
            );
        }
        let users = [b"original", b"resender"].into_iter();
        let event_count = users
            .filter(|user| has_stored_bytes(&mut world, *user))
            .count();
        assert_eq!(event_count, 1, "delay_ms is {delay_ms}");
    }
}

#[test]
fn thread_list_is_paged_and_filtered_by_prefix() {
    let mut world = World::new();
    let thread_count = 3 * MAX_ITEM_COUNT;
    for index in 0..thread_count {
        let replica = world.add_replica_with(
            &format!("project/{index:04}"),
            WRITER_TOKEN,
            MemoryStore::default(),
        );
        world.save_run(replica, Writer::new(1).write_message("one"));
        world.start_sync(replica);
    }
    world.advance_time(20);
    assert_eq!(
        list_thread_names(&mut world, "project/").len(),
        thread_count
    );
    assert_eq!(list_thread_names(&mut world, "project/01").len(), 100);
}

#[test]
fn join_that_overlaps_a_redaction_does_not_restore_its_text() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    let _open_session = world.open_raw_session(WRITER_TOKEN);
    world.job_duration_ms = 200;
    let secret = writer.write_message("secret");
    upload_runs(&mut world, WRITER_TOKEN, vec![secret.clone()]);
    for _ in 0..10 {
        upload_runs(&mut world, WRITER_TOKEN, vec![writer.write_message("line")]);
    }
    let redaction = write_redaction(&mut writer, secret.header.id, 0, 6);
    upload_runs(&mut world, WRITER_TOKEN, vec![redaction]);
    assert_eq!(world.list_host_chunks().len(), 12);
    world.advance_time(500);
    assert!(world.list_host_chunks()[0].get_run_count() > 1);
    assert_eq!(world.list_stored_runs()[0].body.get_text(), "******");
}

#[test]
fn large_redaction_is_served_at_once_and_rewritten_in_small_steps_across_a_failover() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    world.piece_bytes = 512;
    let (author, mut ranges) = (world.add_replica(), Vec::new());
    for _ in 0..60 {
        let message = writer.write_random_message(5000);
        ranges.push(TextRange {
            delta: message.header.id,
            offset: 2,
            length: 5,
        });
        world.save_run(author, message);
        world.sync_replica(author).unwrap();
    }
    world.job_duration_ms = 20;
    world.nodes.iter_mut().for_each(|node| {
        node.host
            .set_upload_refusal(Some("the disk is nearly full"))
    });
    world.save_run(author, writer.write_redaction(&ranges, &[]));
    world.sync_replica(author).unwrap();
    let count_rewritten = |world: &World| {
        let runs = world.list_stored_runs();
        runs.iter()
            .filter(|run| run.body.get_text().contains('*'))
            .count()
    };
    let reader = world.add_replica();
    world.start_sync(reader);
    world.wait_until(|world| count_rewritten(world) >= 30);
    assert_exact_erasure(&world.list_replica_runs(reader));
    assert_exact_erasure(&world.list_host_runs());

    world.cut_connections();
    world.replicas.clear();
    world.elect_leader(1);
    world.wait_until(|world| count_rewritten(world) == 60);
    assert_exact_erasure(&world.list_stored_runs());
    assert!(world.max_batch_bytes < 4096, "{}", world.max_batch_bytes);
}

#[test]
fn a_scan_checkpoint_holds_until_the_thread_or_the_fingerprints_change() {
    let (mut world, mut writer, thread) = (World::new(), Writer::new(1), THREAD.parse().unwrap());
    let (author, shard) = (world.add_replica(), get_thread_shard(&thread, SHARD_COUNT));
    let set_fingerprint = |world: &mut World, text: &str| {
        let request = Request::SetFingerprint {
            shard,
            project: "project".into(),
            thread: None,
            text: text.into(),
            is_active: true,
            expected_revision: None,
        };
        assert!(world.send_request("reader:read", request.clone()).is_err());
        world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
    };
    let read_state = |world: &mut World, unix_ms| {
        let state = ScanState::read(&mut world.nodes[0].shards, shard, &thread, unix_ms);
        state.unwrap().unwrap()
    };
    for delta_count in 1..=2 {
        world.save_run(author, writer.write_message("text"));
        world.sync_replica(author).unwrap();
        set_fingerprint(&mut world, "secret-123");
        let state = read_state(&mut world, 0);
        assert!(!state.is_scanned);
        let batch = state.build_checkpoint(&thread, delta_count, false);
        world.nodes[0].shards.apply(shard, &batch);
        set_fingerprint(&mut world, "secret-123");
        crate::sweeps::finish_sweeps(&mut world);
        for (unix_ms, expected_bytes) in [(0, Some(10)), (u64::MAX, None)] {
            let state = read_state(&mut world, unix_ms);
            assert!(state.is_scanned && !state.has_gaps);
            assert_eq!(state.fingerprints.get_max_text_bytes(), expected_bytes);
        }
    }
    set_fingerprint(&mut world, "another-secret");
    assert!(!read_state(&mut world, 0).is_scanned);
}

#[test]
fn fingerprints_follow_the_clock_and_a_renewal_after_the_expiry_needs_another_scan() {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;
    const DAY_MS: u64 = 24 * 3_600_000;
    static UNIX_MS: AtomicU64 = AtomicU64::new(0);
    let mut world = World::with_config(cdg_host::HostConfig {
        get_unix_ms: Some(|| UNIX_MS.load(Relaxed)),
        ..cdg_host::HostConfig::new_tiny(SHARD_COUNT)
    });
    let (author, thread) = (world.add_replica(), THREAD.parse().unwrap());
    let shard = get_thread_shard(&thread, SHARD_COUNT);
    world.save_run(author, Writer::new(1).write_message("text"));
    world.sync_replica(author).unwrap();
    let set_fingerprint = |world: &mut World, text: &str, day: u64| {
        UNIX_MS.store(day * DAY_MS, Relaxed);
        let request = Request::SetFingerprint {
            shard,
            project: "project".into(),
            thread: None,
            text: text.into(),
            is_active: true,
            expected_revision: None,
        };
        world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
        crate::sweeps::finish_sweeps(world);
        let state = ScanState::read(&mut world.nodes[0].shards, shard, &thread, day * DAY_MS);
        state.unwrap().unwrap()
    };
    set_fingerprint(&mut world, "the-longest-secret", 0);
    let state = set_fingerprint(&mut world, "second-secret", 100);
    assert_eq!(state.fingerprints.get_max_text_bytes(), Some(13));
    (world.nodes[0].shards).apply(shard, &state.build_checkpoint(&thread, 1, false));
    assert!(!set_fingerprint(&mut world, "the-longest-secret", 100).is_scanned);

    set_fingerprint(&mut world, "second-secret", 1000);
    let state = set_fingerprint(&mut world, "second-secret", 101);
    assert_eq!(state.fingerprints.get_max_text_bytes(), Some(18));
}

#[test]
fn a_delayed_request_does_not_revive_a_fingerprint_after_a_write_of_another_one() {
    let mut world = World::new();
    let mut set_fingerprint = |text: &str, is_active, expected_revision| {
        let request = Request::SetFingerprint {
            shard: 0,
            project: "project".into(),
            thread: None,
            text: text.into(),
            is_active,
            expected_revision: Some(expected_revision),
        };
        let response = world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
        response
    };
    set_fingerprint("allowed-text", true, 0);
    set_fingerprint("allowed-text", false, 1);
    set_fingerprint("another-secret", true, 0);
    assert_eq!(
        set_fingerprint("allowed-text", true, 0),
        cdg_wire::Response::RevisionMismatch(2)
    );
}

#[test]
fn a_removal_covers_the_earlier_records_of_its_fingerprint() {
    use cdg_host::FingerprintSet;
    use cdg_host::store::{ShardReader, WriteBatch};
    let set_fingerprint = |world: &mut World, is_active| {
        let request = Request::SetFingerprint {
            shard: 0,
            project: "project".into(),
            thread: None,
            text: "allowed-text".into(),
            is_active,
            expected_revision: None,
        };
        world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
    };
    for (is_legacy, is_renewed) in [(true, false), (true, true), (false, true)] {
        let (mut world, mut records) = (World::new(), Vec::new());
        // Each write has another expiry time, as in two shards.
        for _ in 0..2 {
            set_fingerprint(&mut world, true);
            let mut batch = WriteBatch::default();
            let result = world.nodes[0]
                .shards
                .scan(0, b"fproject", b"g", &mut |key, mut value| {
                    // Release 0.3 writes neither the revision nor the ID.
                    value.truncate(value.len() - if is_legacy { 33 } else { 0 });
                    batch.put(key.to_vec(), value);
                    true
                });
            result.unwrap();
            records.push(batch);
            world.advance_time(30_000);
        }
        let mut backup = world.nodes[0].shards.clone();
        backup.apply(0, &records[0]);
        world.restore_backup(&backup);
        if is_renewed {
            set_fingerprint(&mut world, true);
        }
        set_fingerprint(&mut world, false);
        for record in &records {
            let mut shards = world.nodes[0].shards.clone();
            shards.apply(0, record);
            let fingerprints =
                FingerprintSet::read(&mut shards, 0, &THREAD.parse().unwrap(), 0).unwrap();
            assert_eq!(
                fingerprints.get_max_text_bytes(),
                None,
                "{is_legacy} {is_renewed}"
            );
        }
    }
}

#[test]
fn a_returned_removal_does_not_end_a_later_fingerprint_of_a_shard_that_missed_it() {
    use cdg_host::store::{ShardReader, WriteBatch};
    use cdg_host::{FingerprintSet, is_blob_erasure_key};
    let mut world = World::new();
    for (shard, is_active) in [(0, true), (0, false), (1, true)] {
        let request = Request::SetFingerprint {
            shard,
            project: "project".into(),
            thread: None,
            text: "secret-123".into(),
            is_active,
            expected_revision: None,
        };
        world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
    }
    let (shards, mut removals) = (&mut world.nodes[0].shards, WriteBatch::default());
    let result = shards.scan(0, b"B", b"C", &mut |key, value| {
        if is_blob_erasure_key(key) {
            removals.put(key.to_vec(), value);
        }
        true
    });
    result.unwrap();
    assert_eq!(removals.operations.len(), 1);
    shards.apply(1, &removals);
    let fingerprints = FingerprintSet::read(shards, 1, &THREAD.parse().unwrap(), 0).unwrap();
    assert_eq!(fingerprints.get_max_text_bytes(), Some(10));
}

#[test]
fn a_removal_ends_the_fingerprint_of_a_thread_despite_a_delayed_request_or_a_backup() {
    use cdg_host::FingerprintSet;
    use cdg_host::store::{ShardReader, WriteBatch};
    let (mut world, thread) = (World::new(), THREAD.parse().unwrap());
    let set_fingerprint = |world: &mut World, is_active: bool, expected_revision| {
        let request = Request::SetFingerprint {
            shard: 0,
            project: "project".into(),
            thread: is_active.then(|| THREAD.parse().unwrap()),
            text: "allowed-text".into(),
            is_active,
            expected_revision: Some(expected_revision),
        };
        world.send_request("admin:write", request).unwrap();
        world.advance_time(100);
    };
    let has_fingerprint = |world: &mut World| {
        let fingerprints = FingerprintSet::read(&mut world.nodes[0].shards, 0, &thread, 0);
        fingerprints.unwrap().get_max_text_bytes().is_some()
    };
    set_fingerprint(&mut world, true, 0);
    assert!(has_fingerprint(&mut world));
    let mut backup = WriteBatch::default();
    let result = (world.nodes[0].shards).scan(0, b"f", b"g", &mut |key, value| {
        assert!(
            !key.starts_with(b"fproject\0"),
            "release 0.3 would apply it to every thread"
        );
        backup.put(key.to_vec(), value);
        true
    });
    result.unwrap();
    set_fingerprint(&mut world, false, 1);
    set_fingerprint(&mut world, true, 0);
    assert!(!has_fingerprint(&mut world));
    world.nodes[0].shards.apply(0, &backup);
    assert!(!has_fingerprint(&mut world));
}
