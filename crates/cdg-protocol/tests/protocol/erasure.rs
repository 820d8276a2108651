//! Redaction in the host's log, and thread deletion.

use cdg_delta::{Operation, Run, RunBody, TextRange};
use cdg_graph::DeltaId;
use cdg_protocol::client::{MemoryStore, SyncError};
use cdg_protocol::wire::{MAX_ITEM_COUNT, Request, Response, ServerFrame};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::validation::upload_runs;
use crate::writer::Writer;

pub fn write_redaction(writer: &mut Writer, run: DeltaId, offset: u32, length: u32) -> Run {
    writer.write_run(
        Operation::Redact {
            ranges: [TextRange {
                run,
                offset,
                length,
            }]
            .into(),
            blobs: [].into(),
        },
        RunBody::default(),
    )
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
fn repack_that_overlaps_a_redaction_does_not_restore_its_text() {
    let (mut world, mut writer) = (World::new_tiny(), Writer::new(1));
    world.runs_repack_jobs = false;
    let secret = writer.write_message("secret");
    upload_runs(&mut world, WRITER_TOKEN, vec![secret.clone()]);
    for _ in 0..10 {
        upload_runs(&mut world, WRITER_TOKEN, vec![writer.write_message("line")]);
    }
    let node = &mut world.nodes[0];
    let job = node.host.poll_repack_job(&mut node.shards).unwrap();
    let redaction = write_redaction(&mut writer, secret.header.id, 0, 6);
    upload_runs(&mut world, WRITER_TOKEN, vec![redaction]);
    world.nodes[0].host.handle_repack_result(job.run());
    world.runs_repack_jobs = true;
    world.advance_time(100);
    let packed_runs = world.list_host_chunks()[0].decode_runs().unwrap();
    assert!(packed_runs.len() > 1);
    assert_ne!(packed_runs[0].body.get_text(), "secret");
}
