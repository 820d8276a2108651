//! A thread syncs while the shard of its new blobs, or of a redaction's record, has no leader.

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, FileMode, Operation, RunBody, redact_blob};
use cdg_host::read_next_blobs;
use cdg_host::store::MemoryShards;
use cdg_sync::{MemoryStore, ReplicaStore};
use cdg_wire::blobs::get_blob_shard_key;
use cdg_wire::{BLOB_PIECE_BYTES, BlobOperation, ClientFrame, Request, ShardId, get_thread_shard};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

fn get_other_shard() -> ShardId {
    1 - get_thread_shard(&parse_name(THREAD), SHARD_COUNT)
}

/// Returns a content of `byte_count` bytes whose blob belongs to the other shard.
fn generate_content(byte_count: usize) -> Bytes {
    let is_selected = |content: &Bytes| {
        get_blob_shard_key(&BlobId::compute(content)) % SHARD_COUNT == get_other_shard()
    };
    (0..=u8::MAX)
        .map(|byte| Bytes::from(vec![byte; byte_count]))
        .find(is_selected)
        .unwrap()
}

/// Stops the other shard, and syncs a file with `content`. Returns its author.
fn upload_during_outage(world: &mut World, writer: &mut Writer, content: &Bytes) -> usize {
    world.nodes[world.leader]
        .host
        .handle_leadership_lost(get_other_shard());
    let mut store = MemoryStore::default();
    let operation = Operation::CreateFile {
        path: "a".into(),
        mode: FileMode::Regular,
        blob: Some(store.insert_blob(content.clone())),
    };
    let author = world.add_replica_with(THREAD, WRITER_TOKEN, store);
    world.save_run(author, writer.write_message("one"));
    world.save_run(author, writer.write_run(operation, RunBody::default()));
    world.sync_replica(author).unwrap();
    author
}

fn download_blob(world: &mut World, id: BlobId) -> Option<Bytes> {
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    world.replicas[reader].store.read_blob(&id).unwrap()
}

fn list_stored_contents(shards: &MemoryShards, shard: ShardId) -> Vec<Vec<u8>> {
    let blobs = read_next_blobs(&mut shards.clone(), shard, "project", None, usize::MAX).unwrap();
    blobs.into_iter().map(|blob| blob.content).collect()
}

#[test]
fn a_blob_is_served_during_the_outage_of_its_shard_and_at_once_after_it() {
    for byte_count in [100, 20 * BLOB_PIECE_BYTES + 1] {
        let (mut world, content) = (World::new(), generate_content(byte_count));
        let id = BlobId::compute(&content);
        upload_during_outage(&mut world, &mut Writer::new(1), &content);
        assert!(download_blob(&mut world, id).as_ref() == Some(&content));
        world.elect_leader(1);
        assert!(download_blob(&mut world, id).as_ref() == Some(&content));
        assert!(list_stored_contents(&world.nodes[1].shards, get_other_shard()) == [content]);
    }
}

#[test]
fn a_node_that_is_cut_from_a_leader_lets_its_indirect_route_decide_on_an_outage() {
    const REQUEST_COUNT: u64 = 3;
    let mut world = World::new();
    let host = &mut world.nodes[world.leader].host;
    host.handle_leadership_lost(get_other_shard());
    host.set_indirect_route(Some("1".into()));
    let operation = BlobOperation::Get {
        id: BlobId::compute(&generate_content(100)),
        index: 0,
        max_bytes: 1000,
    };
    let request = Request::Blobs {
        project: "project".into(),
        operations: vec![BlobOperation::InShard {
            shard_key: 1 - get_other_shard(),
            is_fallback: true,
            operation: operation.into(),
        }],
    };
    let mut connection = world.connect_raw(WRITER_TOKEN);
    for id in 0..REQUEST_COUNT {
        let request = request.clone();
        let frames = world.exchange_frames(&mut connection, ClientFrame::Request { id, request });
        assert!(frames.is_empty(), "{frames:?}");
        world.advance_time(4000);
    }
    let expected = vec![("1".to_owned(), request); REQUEST_COUNT as usize];
    assert_eq!(world.forwarded_requests, expected);
}

#[test]
fn a_backup_that_read_the_shard_of_a_blob_before_its_relocation_has_the_blob() {
    let (mut world, content) = (World::new(), generate_content(100));
    upload_during_outage(&mut world, &mut Writer::new(1), &content);
    world.elect_leader(0);
    world.advance_time(2000);
    let (mut backup, mut batch) = (
        world.nodes[0].shards.clone(),
        cdg_host::store::WriteBatch::default(),
    );
    assert_eq!(list_stored_contents(&backup, get_other_shard()).len(), 1);
    batch.delete_range("A", "D");
    backup.apply(get_other_shard(), &batch);
    world.replicas.clear();
    world.restore_backup(&backup);
    assert_eq!(
        download_blob(&mut world, BlobId::compute(&content)),
        Some(content)
    );
}

#[test]
fn a_redaction_erases_the_copy_from_an_outage_and_is_pending_until_the_shard_returns() {
    for (byte_count, is_whole) in [(100, true), (100, false), (3 * BLOB_PIECE_BYTES, false)] {
        let (mut world, mut writer) = (World::new(), Writer::new(1));
        let content = generate_content(byte_count);
        let (blob, author) = (
            BlobId::compute(&content),
            upload_during_outage(&mut world, &mut writer, &content),
        );
        // Two redactions of one request rewrite the same piece.
        let ranges = [10, 50].map(|offset| BlobRange {
            blob,
            is_text: false,
            offset,
            length: 4,
        });
        let mut expected = Vec::from_iter(redact_blob(blob, &content, &ranges));
        for (group, actor) in ranges.chunks(1).zip(100..) {
            let (blobs, ranges) = if is_whole {
                (&[blob][..], &[][..])
            } else {
                (&[][..], group)
            };
            let actor = cdg_graph::ActorId(actor);
            world.save_run(
                author,
                cdg_delta::Run::new_redaction(actor, "writer".into(), 0, &[], blobs, ranges),
            );
        }
        expected.retain(|_| !is_whole);
        assert!(world.sync_replica(author).unwrap().is_erasure_pending);
        assert!(list_stored_contents(&world.nodes[0].shards, 1 - get_other_shard()) == expected);

        world.elect_leader(1);
        assert!(!world.sync_replica(author).unwrap().is_erasure_pending);
        assert!(download_blob(&mut world, blob).map(Vec::from) == expected.first().cloned());
        world.advance_time(2000);
        for shard in 0..SHARD_COUNT {
            assert!(list_stored_contents(&world.nodes[1].shards, shard) == expected);
        }
    }
}
