//! Archived chunks: the commit of a pointer, reads, outages of the bucket, redaction and deletion.

use std::ops::Range;
use std::sync::mpsc;

use cdg_delta::{Chunk, Run, RunBody};
use cdg_host::archive::{
    Candidate, IdlePage, ObjectName, ObjectPointer, StoredObject, visit_pointers,
};
use cdg_host::count_unfinished_redactions;
use cdg_sync::SyncError;
use cdg_wire::{
    ClientFrame, OpenRequest, Refusal, Request, Response, ShardId, Upload, Version,
    get_thread_shard,
};
use rand::prelude::*;

use crate::bucket::BucketReader;
use crate::erasure::write_redaction;
use crate::harness::{SHARD_COUNT, THREAD, World, parse_name};
use crate::writer::Writer;

const MIN_OBJECT_BYTES: usize = 1;

fn get_shard() -> ShardId {
    get_thread_shard(&parse_name(THREAD), SHARD_COUNT)
}

fn list_pointers(world: &World) -> Vec<ObjectPointer> {
    let (mut pointers, reader) = (Vec::new(), &mut &world.nodes[world.leader].shards);
    visit_pointers(reader, get_shard(), |_, pointer| pointers.push(pointer)).unwrap();
    pointers
}

fn store_object(world: &mut World, gap: Range<u64>) -> Option<StoredObject> {
    let reader = &mut BucketReader(&world.nodes[world.leader].shards, &world.bucket);
    let candidate = Candidate::read(
        reader,
        get_shard(),
        &parse_name(THREAD),
        gap,
        MIN_OBJECT_BYTES,
    );
    let candidate = candidate.unwrap()?;
    let id = StdRng::seed_from_u64(world.bucket.objects.len() as u64).random();
    let pointer = ObjectPointer {
        name: ObjectName { term: 1, id },
        key: [0; 32],
        byte_count: candidate.content.len(),
        range: candidate.source.range,
    };
    world.bucket.objects.insert(id, candidate.content.into());
    Some(StoredObject {
        pointer,
        source: candidate.source,
        entry_records: candidate.entry_records,
    })
}

fn start_commit(world: &mut World, object: StoredObject) -> mpsc::Receiver<()> {
    let (sender, receiver) = mpsc::channel();
    let on_commit = Box::new(move || sender.send(()).unwrap_or_default());
    let host = &mut world.nodes[world.leader].host;
    drop(host.commit_object(&parse_name(THREAD), object, on_commit));
    receiver
}

/// Returns whether the pointer was committed.
fn commit_object(world: &mut World, object: StoredObject) -> bool {
    let receiver = start_commit(world, object);
    world.advance_time(50);
    receiver.try_recv().is_ok()
}

fn list_gaps(world: &World) -> Vec<Range<u64>> {
    let reader = &mut &world.nodes[world.leader].shards;
    let page = IdlePage::read(reader, get_shard(), "", u64::MAX, false, MIN_OBJECT_BYTES).unwrap();
    Vec::from_iter(page.threads.into_iter().flat_map(|thread| thread.gaps))
}

fn archive_thread(world: &mut World) {
    world.cut_connections();
    world.advance_time(200);
    for gap in list_gaps(world) {
        let object = store_object(world, gap).unwrap();
        assert!(commit_object(world, object));
    }
}

/// Uploads a secret between inline chunks and chunks in pieces. Returns its unsaved redaction.
fn upload_secret(world: &mut World) -> Run {
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    let secret = writer.write_message("key=abc");
    world.save_run(author, secret.clone());
    for byte_count in [100, 3000, 100, 9000] {
        world.sync_replica(author).unwrap();
        world.save_run(author, writer.write_random_message(byte_count));
    }
    world.sync_replica(author).unwrap();
    write_redaction(&mut writer, secret.header.id, 4, 3)
}

fn wait_until_erased(world: &mut World) {
    world.wait_until(|world| {
        count_unfinished_redactions(&mut &world.nodes[world.leader].shards, get_shard()) == Ok(0)
    });
}

/// Returns whether an object that has a pointer holds `text`, in any of its chunks.
fn has_readable_text(world: &World, chunks: &[Chunk], text: &str) -> bool {
    let has_text = |chunk: &&Chunk| {
        let runs = chunk.decode_runs().unwrap();
        runs.iter().any(|run| run.body.get_text() == text)
    };
    chunks.iter().filter(has_text).any(|chunk| {
        list_pointers(world).iter().any(|pointer| {
            let mut windows =
                world.bucket.objects[&pointer.name.id].windows(chunk.as_bytes().len());
            windows.any(|window| window == chunk.as_bytes())
        })
    })
}

#[test]
fn archived_thread_leaves_the_shard_and_downloads_unchanged() {
    for mut world in [World::new(), World::new_tiny()] {
        upload_secret(&mut world);
        let stored_bytes = world.nodes[1].shards.get_byte_count();
        archive_thread(&mut world);
        assert!(world.nodes[1].shards.get_byte_count() < stored_bytes / 5);
        assert_eq!(list_gaps(&world), []);
        world.add_replica();
        world.assert_convergence();
        world.elect_leader(1);
        world.add_replica();
        world.assert_convergence();
    }
}

#[test]
fn pointer_needs_cluster_version_4() {
    let mut world = World::new();
    upload_secret(&mut world);
    world.nodes[0].host.set_cluster_version(Version::V3);
    let object = store_object(&mut world, 0..u64::MAX).unwrap();
    assert!(!commit_object(&mut world, object) && list_pointers(&world).is_empty());
}

#[test]
fn outage_refuses_downloads_but_not_uploads_or_deletions() {
    let mut world = World::new_tiny();
    let mut writers = [1, 2].map(|actor| (Writer::new(actor), world.add_replica()));
    for index in 0..40 {
        let (writer, replica) = &mut writers[index / 2 % 2];
        world.save_run(*replica, writer.write_random_message(20));
        world.sync_replica(*replica).unwrap();
        world.copy_replica(*replica);
    }
    archive_thread(&mut world);
    assert!(world.list_host_chunks().len() < 20);
    world.elect_leader(1);
    world.bucket.is_unavailable = true;
    world.job_duration_ms = 20;

    // The cursors of most copies are inside joined entries of two actors.
    let delta_count = world.list_replica_runs(writers[1].1).len() as u64;
    for replica in 2..world.replicas.len() {
        world.save_run(
            replica,
            Writer::new(10 + replica as u64).write_message("new"),
        );
        world.set_live(replica, true);
        world.wait_until(|world| world.replicas[replica].store.get_unacknowledged_count() == 0);
        world.set_live(replica, false);
    }
    assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
    let reader = world.add_replica();
    let result = world.sync_replica(reader);
    assert!(
        matches!(result, Err(SyncError::Unavailable(_))),
        "{result:?}"
    );

    world.bucket.is_unavailable = false;
    world.assert_convergence();
    assert_eq!(world.list_host_runs().len() as u64, delta_count + 40);

    world.bucket.is_unavailable = true;
    world.job_duration_ms = 0;
    let thread = parse_name(THREAD);
    let response = world.send_request("admin:admin", Request::DeleteThread { thread });
    assert!(matches!(response, Ok(Response::Done)) && list_pointers(&world).is_empty());
}

#[test]
fn pointer_is_refused_after_a_redaction_or_another_pointer() {
    for is_rewritten in [false, true] {
        let mut world = World::new();
        let redaction = upload_secret(&mut world);
        let object = store_object(&mut world, 0..u64::MAX).unwrap();
        world.save_run(0, redaction);
        world.job_duration_ms = 20;
        world.sync_replica(0).unwrap();
        if is_rewritten {
            wait_until_erased(&mut world);
            world.advance_time(100);
        } else {
            assert!(store_object(&mut world, 0..u64::MAX).is_none());
        }
        assert!(!commit_object(&mut world, object) && list_pointers(&world).is_empty());
    }
    let mut world = World::new();
    upload_secret(&mut world);
    let objects = [0..2, 0..u64::MAX, 1..3].map(|gap| store_object(&mut world, gap).unwrap());
    let results = objects.map(|object| commit_object(&mut world, object));
    assert_eq!(results, [true, false, false]);
}

#[test]
fn redaction_erases_the_pointer_after_an_outage_and_a_failover_at_any_time() {
    for failover_ms in 0..16 {
        let mut world = World::new_tiny();
        let redaction = upload_secret(&mut world);
        archive_thread(&mut world);
        let chunks = world.list_host_chunks();
        world.bucket.is_unavailable = true;
        world.save_run(0, redaction);
        world.sync_replica(0).unwrap();
        world.advance_time(1500);
        let reader = &mut &world.nodes[0].shards;
        assert_eq!(count_unfinished_redactions(reader, get_shard()), Ok(1));
        assert!(has_readable_text(&world, &chunks, "key=abc"));

        world.bucket.is_unavailable = false;
        let stored_bytes = world.nodes[0].shards.get_byte_count();
        world.wait_until(|world| world.nodes[0].shards.get_byte_count() != stored_bytes);
        world.advance_time(failover_ms);
        world.elect_leader(1);
        wait_until_erased(&mut world);
        assert!(list_pointers(&world).is_empty());
        assert_eq!(world.list_stored_runs()[0].body.get_text(), "key=***");

        archive_thread(&mut world);
        assert!(
            !list_pointers(&world).is_empty() && !has_readable_text(&world, &chunks, "key=abc")
        );
        world.add_replica();
        world.assert_convergence();
    }
}

#[test]
fn random_uploads_redactions_and_failovers_beside_archiving_converge() {
    let mut pointer_count = 0;
    for seed in 0..30 {
        let (mut world, mut random) = (World::new_tiny(), StdRng::seed_from_u64(seed));
        let mut writers = [1, 2].map(|actor| (Writer::new(actor), world.add_replica()));
        let (mut secrets, mut objects, mut seen_chunks) = (Vec::new(), Vec::new(), Vec::new());
        let mut redacted_texts = Vec::new();
        world.job_duration_ms = seed % 4;
        (0..2).for_each(|replica| world.set_live(replica, true));
        for step in 0..120 {
            let (writer, replica) = &mut writers[random.random_range(0..2)];
            match random.random_range(0..12) {
                0..3 => {
                    let run = writer.write_random_message(random.random_range(1..2000));
                    world.save_run(*replica, run);
                }
                3 => {
                    let run = writer.write_message(&format!("key={step}"));
                    secrets.push(run.clone());
                    world.save_run(*replica, run);
                }
                4 => {
                    if let Some(secret) = secrets.pop() {
                        world.save_run(*replica, write_redaction(writer, secret.header.id, 0, 3));
                        redacted_texts.push(secret.body.get_text().to_owned());
                    }
                }
                5..7 => {
                    world.bucket.is_unavailable = false;
                    seen_chunks.extend(world.list_host_chunks());
                    let gap = list_gaps(&world).choose(&mut random).cloned();
                    objects.extend(gap.and_then(|gap| store_object(&mut world, gap)));
                }
                7..9 => drop(objects.pop().map(|object| start_commit(&mut world, object))),
                9 => world.elect_leader(random.random_range(0..3)),
                10 => world.bucket.is_unavailable = random.random(),
                _ => {
                    world.cut_connections();
                    let reader = world.add_replica();
                    world.start_sync(reader);
                }
            }
            world.advance_time(random.random_range(0..30));
        }
        world.bucket.is_unavailable = false;
        world.assert_convergence();
        wait_until_erased(&mut world);
        pointer_count += list_pointers(&world).len();
        assert!(
            world.list_stored_runs() == world.list_host_runs(),
            "seed {seed}"
        );
        for text in redacted_texts {
            assert!(
                !has_readable_text(&world, &seen_chunks, &text),
                "seed {seed}"
            );
        }
    }
    assert!(pointer_count > 10, "{pointer_count}");
}

/// Empties the bucket, and tells the leader about it.
fn lose_objects(world: &mut World) {
    world.bucket.is_unavailable = true;
    world.job_duration_ms = 5;
    let ids = list_pointers(world)
        .into_iter()
        .map(|pointer| pointer.name.id);
    let objects = [(parse_name(THREAD), ids.collect())].into();
    (world.nodes[world.leader].host).set_lost_objects(get_shard(), objects);
    world.advance_time(20);
}

#[test]
fn any_writer_refills_the_joined_entries_of_a_lost_object() {
    for has_actor_orders in [true, false] {
        let mut world = World::new_tiny();
        let mut writers = [1, 2].map(|actor| (Writer::new(actor), world.add_replica()));
        let mut parents = None;
        for index in 0..40 {
            let (writer, replica) = &mut writers[index / 2 % 2];
            world.sync_replica(*replica).unwrap();
            let mut run = writer.write_random_message(20);
            if let Some(parent) = parents.replace(run.header.get_last_id()) {
                run.header.parents = [parent].into_iter().collect();
            }
            world.save_run(*replica, run);
            world.sync_replica(*replica).unwrap();
            world.copy_replica(*replica);
        }
        let holder = world.add_replica_with(THREAD, "other:write", Default::default());
        world.sync_replica(holder).unwrap();
        world.cut_connections();
        world.advance_time(200);
        let expected = world.list_host_runs();
        let mut object = store_object(&mut world, 0..u64::MAX).unwrap();
        (object.entry_records.operations).retain(|operation| {
            has_actor_orders || operation.get_fields().1.iter().nth_back(8) != Some(&b'o')
        });
        assert!(commit_object(&mut world, object));
        world.elect_leader(1);
        lose_objects(&mut world);

        world.sync_replica(holder).unwrap();
        assert!(list_pointers(&world).is_empty());
        assert!(world.list_host_runs() == expected);
        world.add_replica();
        world.assert_convergence();
        assert_eq!(world.get_metrics().cursor_mismatch_count, 0);
    }
}

#[test]
fn refill_is_verified_and_redacted() {
    let mut world = World::new_tiny();
    let redaction = upload_secret(&mut world);
    let (secret, outdated) = (world.list_host_runs().remove(0), world.copy_replica(0));
    archive_thread(&mut world);
    let mut connection = world.open_raw_session("root:admin");
    lose_objects(&mut world);
    let forgery = Run {
        body: RunBody::from_text("key=xyz".to_owned()),
        ..secret.clone()
    };
    let upload = Upload::Chunk(Chunk::encode(&[forgery]));
    let offset = secret.header.get_delta_count() as u64 - 1;
    world.send_frame(
        &mut connection,
        ClientFrame::TranscriptBackfill { offset, upload },
    );
    world.advance_time(100);

    let redactor = world.add_replica();
    world.save_run(redactor, redaction);
    world.set_live(redactor, true);
    world.wait_until(|world| world.replicas[redactor].store.get_unacknowledged_count() == 0);
    world.set_live(redactor, false);
    world.sync_replica(outdated).unwrap();
    wait_until_erased(&mut world);
    assert!(list_pointers(&world).is_empty());
    assert_eq!(world.list_stored_runs()[0].body.get_text(), "key=***");
    world.assert_convergence();
}

#[test]
fn parts_refill_an_entry_only_with_its_digest_or_from_trusted_users() {
    for has_digest in [true, false] {
        let mut world = World::new();
        let (author, mut writer) = (world.add_replica(), Writer::new(1));
        let runs = ["first", "other", "third"].map(|text| writer.write_message(text));
        for run in &runs {
            world.save_run(author, run.clone());
        }
        world.sync_replica(author).unwrap();
        assert_eq!(world.list_host_chunks().len(), 1);
        world.cut_connections();
        world.advance_time(200);
        let expected = world.list_host_runs();
        let mut object = store_object(&mut world, 0..u64::MAX).unwrap();
        let offset = object.pointer.range.end_offset - 1;
        (object.entry_records.operations).retain(|operation| {
            has_digest || operation.get_fields().1.iter().nth_back(8) != Some(&b'm')
        });
        assert!(commit_object(&mut world, object));
        lose_objects(&mut world);
        // Returns whether the entry is restored.
        let mut offer_runs = |token, runs: &[Run]| {
            let mut connection = world.connect_raw(token);
            let open = ClientFrame::Open(OpenRequest::new(parse_name(THREAD)).into());
            world.send_frame(&mut connection, open);
            world.advance_time(100);
            let upload = Upload::Chunk(Chunk::encode(runs));
            world.send_frame(
                &mut connection,
                ClientFrame::TranscriptBackfill { offset, upload },
            );
            world.advance_time(100);
            list_pointers(&world).is_empty()
        };
        let forgery = [Run {
            body: RunBody::from_text("wrong".to_owned()),
            ..runs[2].clone()
        }];

        assert!(!offer_runs("mallory:write", &forgery));
        assert!(!offer_runs("root:admin", &runs[..2]));
        assert_eq!(offer_runs("other:write", &runs[1..]), has_digest);
        assert_eq!(offer_runs("mallory:write", &forgery), has_digest);
        assert!(offer_runs("second:admin", &runs[2..]));
        assert!(world.list_host_runs() == expected);
        world.add_replica();
        world.assert_convergence();
    }
}

#[test]
fn only_a_forced_deletion_erases_a_thread_with_a_lost_object() {
    let mut world = World::new();
    upload_secret(&mut world);
    archive_thread(&mut world);
    lose_objects(&mut world);
    world.job_duration_ms = 0;
    let thread = parse_name(THREAD);
    let request = Request::DeleteThread {
        thread: thread.clone(),
    };
    let response = world.send_request("admin:admin", request);
    assert!(matches!(response, Err(Refusal::Invalid(_))), "{response:?}");
    let response = world.send_request("admin:admin", Request::ForceDeleteThread { thread });
    assert!(matches!(response, Ok(Response::Done)) && list_pointers(&world).is_empty());
}
