//! Blobs are stored once for each project, before the deltas that need them.

use bytes::Bytes;
use cdg_delta::{
    BlobId, BlobRange, FileMode, ManifestEntry, Operation, Run, RunBody, encode_manifest,
    redact_blob,
};
use cdg_host::store::WriteBatch;
use cdg_host::{HostConfig, read_next_blobs};
use cdg_sync::{MemoryStore, ReplicaStore, SyncError};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobKind, BlobOperation, BlobReceipt, BlobRedaction, BlobResult, ClientFrame,
    MAX_ITEM_COUNT, Request, Response, Upload,
};
use rand::prelude::*;

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World};
use crate::writer::Writer;

/// Adds a replica of `thread` with an unsynced import of `file_count` files.
pub fn import_repository(
    world: &mut World,
    thread: &str,
    file_count: usize,
) -> (usize, Writer, Vec<BlobId>) {
    let mut store = MemoryStore::default();
    let create_entry = |index| {
        let blob = store.insert_blob(Bytes::from(format!("the content of file {index}")));
        ManifestEntry {
            path: format!("{index:06}").into(),
            mode: FileMode::Regular,
            blob,
            scalar_count: None,
        }
    };
    let entries: Vec<_> = (0..file_count).map(create_entry).collect();
    let manifest = encode_manifest(&entries)
        .into_iter()
        .map(|part| store.insert_blob(part))
        .collect();
    let replica = world.add_replica_with(thread, WRITER_TOKEN, store);
    let mut writer = Writer::new(replica as u64);
    world.save_run(replica, writer.write_message("import"));
    world.save_run(
        replica,
        writer.write_run(
            Operation::Import {
                commit: "c0".into(),
                manifest,
            },
            RunBody::default(),
        ),
    );
    (
        replica,
        writer,
        entries.iter().map(|entry| entry.blob).collect(),
    )
}

#[test]
fn second_thread_of_a_repository_uploads_almost_nothing() {
    let mut world = World::new();
    let (first, ..) = import_repository(&mut world, "project/first", 20_000);
    let (second, _, blobs) = import_repository(&mut world, THREAD, 20_000);
    let first_bytes = world.sync_replica(first).unwrap().bytes_sent;
    let second_bytes = world.sync_replica(second).unwrap().bytes_sent;
    assert!(
        second_bytes * 50 < first_bytes,
        "{second_bytes} of {first_bytes} bytes"
    );
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    assert!(blobs.iter().all(|id| {
        world.replicas[reader]
            .store
            .read_blob(id)
            .unwrap()
            .is_some()
    }));
}

#[test]
fn delta_is_uploaded_only_after_its_blobs_commit() {
    let mut world = World::new();
    let (replica, _, ids) = import_repository(&mut world, THREAD, 100);
    world.has_quorum = false;
    world.set_live(replica, true);
    world.advance_time(5000);
    assert_eq!(world.get_metrics().upload_count, 0);
    world.elect_leader(1);
    world.has_quorum = true;
    world.wait_until(|world| world.get_metrics().upload_count > 0);
    world.set_live(replica, false);
    let checks = ids.into_iter().map(|id| BlobOperation::Check {
        id,
        kind: BlobKind::File,
    });
    let results = send_operations(&mut world, checks.collect());
    assert!(
        results
            .iter()
            .all(|result| matches!(result, BlobResult::Stored(_)))
    );
}

pub fn send_operations(world: &mut World, operations: Vec<BlobOperation>) -> Vec<BlobResult> {
    match world.send_request(
        WRITER_TOKEN,
        Request::Blobs {
            project: "project".into(),
            operations,
        },
    ) {
        Ok(Response::Blobs(results)) => results,
        response => panic!("unexpected response {response:?}"),
    }
}

#[test]
fn redacted_blob_is_not_uploaded_again() {
    let mut world = World::new();
    let (replica, mut writer, blobs) = import_repository(&mut world, THREAD, 2);
    world.sync_replica(replica).unwrap();
    world.save_run(replica, writer.write_redaction(&[], &blobs[..1]));
    world.sync_replica(replica).unwrap();
    let (laptop, ..) = import_repository(&mut world, "project/laptop", 3);
    world.sync_replica(laptop).unwrap();
    let reader = world.add_replica_with("project/laptop", WRITER_TOKEN, MemoryStore::default());
    world.sync_replica(reader).unwrap();
    let store = &mut world.replicas[reader].store;
    assert_eq!(
        (store.contains_blob(&blobs[0]), store.read_blob(&blobs[0])),
        (Ok(true), Ok(None))
    );
    assert!(store.read_blob(&blobs[1]).unwrap().is_some());
}

#[test]
fn delta_whose_blob_exists_nowhere_is_not_acknowledged() {
    let mut world = World::new();
    let author = world.add_replica();
    for run in write_blob_runs(BlobKind::File, BlobId([1; 32])) {
        world.save_run(author, run);
    }
    assert!(matches!(
        world.sync_replica(author),
        Err(SyncError::Corrupt(_))
    ));
    assert_eq!(world.list_host_runs(), []);
}

fn write_blob_runs(kind: BlobKind, blob: BlobId) -> Vec<Run> {
    let operation = match kind {
        BlobKind::File => Operation::CreateFile {
            path: "a".into(),
            mode: FileMode::Regular,
            blob: Some(blob),
        },
        BlobKind::ManifestPart => Operation::Import {
            commit: "c0".into(),
            manifest: [blob].into(),
        },
    };
    let mut writer = Writer::new(1);
    vec![
        writer.write_message("one"),
        writer.write_run(operation, RunBody::default()),
    ]
}

fn request_receipt(world: &mut World, operation: BlobOperation) -> Option<BlobReceipt> {
    match send_operations(world, vec![operation])[0] {
        BlobResult::Stored(receipt) => Some(receipt),
        _ => None,
    }
}

#[test]
fn host_refuses_a_delta_unless_the_cluster_has_all_its_blobs() {
    let mut world = World::new();
    let file = BlobId::compute(b"file");
    let entry = ManifestEntry {
        path: "a".into(),
        mode: FileMode::Regular,
        blob: file,
        scalar_count: None,
    };
    let part = encode_manifest(&[entry]).remove(0);
    let is_accepted = |world: &mut World, kind, blob, receipt: Option<BlobReceipt>| {
        let mut connection = world.open_raw_session(WRITER_TOKEN);
        if let Some(receipt) = receipt {
            world.exchange_frames(&mut connection, ClientFrame::BlobReceipt(receipt));
        }
        let upload = Upload::Runs(write_blob_runs(kind, blob));
        world.exchange_frames(&mut connection, ClientFrame::Upload(upload));
        !world.list_host_runs().is_empty()
    };
    let (kind, part_id) = (BlobKind::ManifestPart, BlobId::compute(&part));
    let certify_part = |world: &mut World, receipt: Option<_>| {
        request_receipt(
            world,
            BlobOperation::Certify {
                id: part_id,
                files_receipt: receipt.unwrap_or_default(),
            },
        )
    };
    let part_receipt = request_receipt(&mut world, BlobOperation::new_put(part_id, &part, 0));
    assert_eq!(
        request_receipt(&mut world, BlobOperation::new_put(file, b"other", 0)),
        None
    );
    for receipt in [None, part_receipt] {
        assert_eq!(certify_part(&mut world, receipt), None);
        assert!(!is_accepted(&mut world, BlobKind::File, file, receipt));
        assert!(!is_accepted(&mut world, kind, part_id, receipt));
    }
    let receipt = request_receipt(&mut world, BlobOperation::new_put(file, b"file", 0));
    let receipt = certify_part(&mut world, receipt);
    assert!(is_accepted(&mut world, kind, part_id, receipt));
}

#[test]
fn blobs_that_another_thread_redacts_leave_syncing_and_live_replicas() {
    let mut world = World::new();
    let file_count = 2 * MAX_ITEM_COUNT + 2;
    let (redactor, mut writer, ids) = import_repository(&mut world, THREAD, file_count);
    let (laptop, ..) = import_repository(&mut world, "project/laptop", file_count);
    let (watcher, ..) = import_repository(&mut world, "project/watcher", file_count);
    world.set_live(watcher, true);
    for replica in [redactor, laptop, watcher] {
        world.sync_replica(replica).unwrap();
    }
    world.save_run(redactor, writer.write_redaction(&[], &ids[1..]));
    world.sync_replica(redactor).unwrap();

    let list_stored = |world: &mut World, replica: usize| {
        let store = &mut world.replicas[replica].store;
        Vec::from_iter(
            ids.iter()
                .filter(|id| store.read_blob(id).unwrap().is_some()),
        )
    };
    world.sync_replica(laptop).unwrap();
    assert_eq!(list_stored(&mut world, laptop), [&ids[0]]);
    world.advance_time(70_000);
    assert_eq!(list_stored(&mut world, watcher), [&ids[0]]);
}

fn generate_bytes(byte_count: usize) -> Bytes {
    let mut bytes = vec![0; byte_count];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes.into()
}

/// Adds a replica of `thread` with an unsynced file.
fn add_file(world: &mut World, thread: &str, content: &Bytes) -> usize {
    let replica = world.add_replica_with(thread, WRITER_TOKEN, MemoryStore::default());
    let id = world.replicas[replica].store.insert_blob(content.clone());
    for run in write_blob_runs(BlobKind::File, id) {
        world.save_run(replica, run);
    }
    replica
}

fn sync_and_read(world: &mut World, replica: usize, id: BlobId) -> Option<Bytes> {
    world.sync_replica(replica).unwrap();
    world.replicas[replica].store.read_blob(&id).unwrap()
}

fn download_blob(world: &mut World, id: BlobId) -> Option<Bytes> {
    let reader = world.add_replica();
    sync_and_read(world, reader, id)
}

#[test]
fn blob_arrives_after_the_later_entries_have_filled_the_inbox() {
    for should_fail_over in [false, true] {
        let (mut world, content) = (World::new(), generate_bytes(100));
        let author = add_file(&mut world, THREAD, &content);
        world.sync_replica(author).unwrap();
        let mut writer = Writer::new(9);
        for _ in 0..8 {
            world.save_run(author, writer.write_random_message(1 << 20));
            world.sync_replica(author).unwrap();
        }
        let reader = world.add_replica();
        let request = world.start_sync(reader);
        let count_served_bytes = |world: &World| -> u64 {
            (world.nodes.iter())
                .map(|node| node.host.get_metrics().downloaded_bytes)
                .sum()
        };
        world.wait_until(|world| count_served_bytes(world) > 0);
        // The read of a blob needs a quorum, and the running download does not.
        world.has_quorum = false;
        world.advance_time(300);
        assert!(count_served_bytes(&world) > 4 << 20);
        assert_eq!(world.replicas[reader].store.get_delta_count(), 0);
        world.has_quorum = true;
        if should_fail_over {
            world.elect_leader(1);
        }
        world.finish_sync(reader, request).unwrap();
        let stored = world.replicas[reader]
            .store
            .read_blob(&BlobId::compute(&content));
        assert_eq!(stored, Ok(Some(content)));
    }
}

#[test]
fn blob_is_erased_exactly_if_its_redaction_commits_wherever_the_client_and_the_host_fail() {
    let mut outcomes = Vec::new();
    for delay_ms in 0..12 {
        let (mut world, content) = (World::new(), generate_bytes(100));
        let (redactor, id) = (
            add_file(&mut world, THREAD, &content),
            BlobId::compute(&content),
        );
        world.sync_replica(redactor).unwrap();
        world.job_duration_ms = 2;
        world.save_run(redactor, Writer::new(9).write_redaction(&[], &[id]));
        world.start_sync(redactor);
        world.advance_time(delay_ms);
        let backup = world.nodes[world.leader].shards.clone();

        let mut world = World::new();
        world.restore_backup(&backup);
        world.advance_time(500);
        let has_delta = (world.list_host_runs().iter()).any(|run| run.header.is_redaction());
        let is_erased = read_stored_blob(&mut world, id).is_none();
        assert_eq!(is_erased, has_delta, "delay_ms is {delay_ms}");
        outcomes.push(is_erased);

        // A deletion of the thread must not cancel the erasure.
        let mut world = World::new();
        world.job_duration_ms = 50;
        world.restore_backup(&backup);
        let thread = THREAD.parse().unwrap();
        let deletion = Request::DeleteThread { thread };
        let (mut connection, request) = (world.connect_raw("root:admin"), deletion.clone());
        world.send_frame(&mut connection, ClientFrame::Request { id: 1, request });
        world.advance_time(1000);
        world.job_duration_ms = 0;
        world.advance_time(100);
        assert_eq!(
            world.send_request("root:admin", deletion),
            Ok(Response::Done)
        );
        assert_eq!(read_stored_blob(&mut world, id).is_none(), has_delta);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn upload_resumes_after_its_stored_pieces_and_replaces_wrong_ones() {
    let content = generate_bytes(40 * BLOB_PIECE_BYTES + 1);
    let id = BlobId::compute(&content);
    for (stored_content, expected_piece_count) in [(&content[..], 10), (&content[1..], 50)] {
        let mut world = World::new();
        for index in 0..30 {
            send_operations(
                &mut world,
                vec![BlobOperation::new_put(id, stored_content, index)],
            );
        }
        let author = add_file(&mut world, THREAD, &content);
        let bytes_sent = world.sync_replica(author).unwrap().bytes_sent;
        assert_eq!(bytes_sent as usize / BLOB_PIECE_BYTES, expected_piece_count);
        assert!(world.max_batch_bytes < 6 * BLOB_PIECE_BYTES);
        assert!(download_blob(&mut world, id).unwrap() == content);
    }
}

#[test]
fn abandoned_pieces_expire() {
    let (mut world, content) = (World::new(), generate_bytes(2 * BLOB_PIECE_BYTES));
    let (id, kind) = (BlobId::compute(&content), BlobKind::File);
    send_operations(&mut world, vec![BlobOperation::new_put(id, &content, 0)]);
    for stored_piece_count in [1, 0] {
        world.now_ms += 7 * 3_600_000;
        world.advance_time(10);
        let results = send_operations(&mut world, vec![BlobOperation::Check { id, kind }]);
        assert_eq!(results, [BlobResult::Missing { stored_piece_count }]);
    }
}

#[test]
fn redacted_ranges_reach_every_thread_and_survive_a_restore() {
    let mut random = StdRng::seed_from_u64(1);
    for (scalar_count, is_uploaded_first) in
        [(100, false), (100, true), (300_000, false), (300_000, true)]
    {
        let text = String::from_iter((0..scalar_count).map(|_| random.random_range('一'..'鿿')));
        let (content, mut world) = (Bytes::from(text), World::new());
        let (blob, empty_backup) = (BlobId::compute(&content), world.nodes[0].shards.clone());
        // In the large file, each range covers the boundary of two pieces.
        let offsets =
            (0..14).map(|index: u32| (index * BLOB_PIECE_BYTES as u32 / 3).saturating_sub(4));
        let ranges = Vec::from_iter(offsets.map(|offset| BlobRange {
            blob,
            is_text: true,
            offset,
            length: 9,
        }));
        let expected = redact_blob(blob, &content, &ranges).map(Bytes::from);
        let [redactor, laptop] =
            [THREAD, "project/laptop"].map(|thread| add_file(&mut world, thread, &content));
        if is_uploaded_first {
            world.sync_replica(laptop).unwrap();
        }
        let mut redaction = Writer::new(9).write_redaction(&[], &[blob]);
        redaction.header.operation = Operation::Redact {
            ranges: [].into(),
            blobs: [].into(),
            blob_ranges: ranges.into(),
        };
        world.save_run(redactor, redaction);
        assert!(sync_and_read(&mut world, redactor, blob) == expected);
        assert!(sync_and_read(&mut world, laptop, blob) == expected);
        assert!(read_stored_blob(&mut world, blob) == expected);
        assert!(download_blob(&mut world, blob) == expected);
        assert!(world.max_batch_bytes < 6 * BLOB_PIECE_BYTES);

        world.restore_backup(&empty_backup);
        world.sync_replica(laptop).unwrap();
        assert!(read_stored_blob(&mut world, blob) == expected);
    }
}

/// Uploads `content` under `id`, and returns whether the cluster has issued a receipt.
fn upload_content(world: &mut World, id: BlobId, content: &[u8]) -> bool {
    let indexes = 0..content.len().div_ceil(BLOB_PIECE_BYTES) as u32;
    let puts = indexes.map(|index| BlobOperation::new_put(id, content, index));
    puts.chain(BlobOperation::new_finish(id, content))
        .fold(false, |_, operation| {
            request_receipt(world, operation).is_some()
        })
}

fn create_byte_range(blob: BlobId, offset: u32) -> BlobRange {
    BlobRange {
        blob,
        is_text: false,
        offset,
        length: 4,
    }
}

fn send_redaction(world: &mut World, range: BlobRange) {
    let redaction = BlobRedaction {
        blob: range.blob,
        ranges: [range].into(),
    };
    assert_eq!(
        send_operations(world, vec![redaction.into()]),
        [BlobResult::Done]
    );
}

#[test]
fn unfinished_upload_stores_no_redacted_range() {
    let secret = "k3Zq8-für-N5tXb1LrY";
    // The second copy spans two pieces.
    let filler = "é".repeat(BLOB_PIECE_BYTES / 2 - 7);
    let text = format!("{filler}{secret}").repeat(6);
    let (content, id) = (text.as_bytes(), BlobId::compute(text.as_bytes()));
    for (is_text, has_gap) in [(false, false), (false, true), (true, false), (true, true)] {
        let measure = |text: &str| if is_text { text.chars().count() } else { text.len() } as u32;
        let ranges = Vec::from_iter(text.match_indices(secret).map(|(start, _)| BlobRange {
            blob: id,
            is_text,
            offset: measure(&text[..start]),
            length: measure(secret),
        }));
        let mut world = World::new();
        ranges
            .iter()
            .for_each(|&range| send_redaction(&mut world, range));
        for index in u32::from(has_gap)..4 {
            send_operations(&mut world, vec![BlobOperation::new_put(id, content, index)]);
        }
        for shard in 0..SHARD_COUNT {
            let shards = &mut world.nodes[world.leader].shards;
            for blob in read_next_blobs(shards, shard, "project", None, usize::MAX).unwrap() {
                assert!(!blob.content.iter().any(u8::is_ascii_alphanumeric));
            }
        }
        let replica = add_file(&mut world, THREAD, &Bytes::from(text.clone()));
        world.sync_replica(replica).unwrap();
        assert!(
            read_stored_blob(&mut world, id) == redact_blob(id, content, &ranges).map(Bytes::from)
        );
    }
}

#[test]
fn piece_that_was_redacted_at_the_offsets_of_another_copy_is_requested_again() {
    let content = "é".repeat(BLOB_PIECE_BYTES).into_bytes();
    let (mut world, id) = (World::new(), BlobId::compute(&content));
    let ranges = [0, 40_000].map(|offset| BlobRange {
        is_text: true,
        ..create_byte_range(id, offset)
    });
    let expected = redact_blob(id, &content, &ranges).unwrap();
    ranges
        .iter()
        .for_each(|&range| send_redaction(&mut world, range));
    for (copy, index) in [(&expected, 0), (&content, 1), (&content, 0)] {
        send_operations(&mut world, vec![BlobOperation::new_put(id, copy, index)]);
    }
    let results = send_operations(
        &mut world,
        Vec::from_iter(BlobOperation::new_finish(id, &content)),
    );
    assert_eq!(
        results,
        [BlobResult::Missing {
            stored_piece_count: 1
        }]
    );
    assert!(upload_content(&mut world, id, &content));
    assert!(read_stored_blob(&mut world, id) == Some(expected.into()));
}

#[test]
fn unverified_content_is_not_served_for_another_uploaders_file() {
    let sizes = [100, 2 * BLOB_PIECE_BYTES + 1];
    for (byte_count, wrong_count) in sizes
        .into_iter()
        .flat_map(|size| sizes.map(|other| (size, other)))
    {
        let (mut world, content) = (World::new(), generate_bytes(byte_count));
        let (id, wrong_content) = (BlobId::compute(&content), vec![7; wrong_count]);
        let range = create_byte_range(id, 0);
        let expected = redact_blob(id, &content, &[range]).map(Bytes::from);
        send_redaction(&mut world, range);
        assert!(upload_content(&mut world, id, &wrong_content));
        let backup = world.nodes[0].shards.clone();

        let author = add_file(&mut world, THREAD, &content);
        world.replicas[author]
            .store
            .erase_blobs(&[], &[range])
            .unwrap();
        assert!(sync_and_read(&mut world, author, id) == expected);
        upload_content(&mut world, id, &wrong_content);
        assert!(download_blob(&mut world, id).is_none());

        assert!(upload_content(&mut world, id, &content));
        upload_content(&mut world, id, &wrong_content);
        assert!(download_blob(&mut world, id) == expected);

        world.restore_backup(&backup);
        assert!((0..2).any(|_| upload_content(&mut world, id, &content)));
        assert!(read_stored_blob(&mut world, id) == expected);
    }
}

/// Deletes the blobs and their redactions, as a forced recovery can, and returns the result IDs that
/// replicas have kept.
fn lose_blobs(world: &mut World) -> Vec<BlobOperation> {
    world.advance_time(100);
    let listing = BlobOperation::ListRedactions {
        shard_key: 0,
        blob: None,
        after: Bytes::from_static(&[u8::MAX; 12]),
    };
    let Some(BlobResult::Redactions { redactions, .. }) =
        send_operations(world, vec![listing]).pop()
    else {
        panic!("the redactions are not listed");
    };
    let (mut shards, mut batch) = (world.nodes[0].shards.clone(), WriteBatch::default());
    batch.delete_range("B", "C");
    (0..SHARD_COUNT).for_each(|shard| shards.apply(shard, &batch));
    world.restore_backup(&shards);
    redactions.into_iter().map(Into::into).collect()
}

#[test]
fn substituted_content_is_not_served() {
    let sizes = [100, 2 * BLOB_PIECE_BYTES + 1];
    for (byte_count, is_substituted_first, is_redacted_first) in (sizes.into_iter())
        .flat_map(|size| [0, 1, 2, 3].map(|flags| (size, flags & 1 > 0, flags & 2 > 0)))
    {
        let (mut world, content) = (World::new(), generate_bytes(byte_count));
        let (id, wrong_content) = (BlobId::compute(&content), vec![7; byte_count]);
        let range = create_byte_range(id, 0);
        let expected = Bytes::from(redact_blob(id, &content, &[range]).unwrap());
        if is_redacted_first {
            send_redaction(&mut world, range);
        }
        assert!(upload_content(&mut world, id, &content));
        if !is_redacted_first {
            send_redaction(&mut world, range);
        }
        upload_content(&mut world, id, &wrong_content);
        assert!(read_stored_blob(&mut world, id) == Some(expected.clone()));

        let results = lose_blobs(&mut world);
        send_redaction(&mut world, range);
        if is_substituted_first {
            upload_content(&mut world, id, &wrong_content);
        }
        send_operations(&mut world, results);
        upload_content(&mut world, id, &wrong_content);
        assert!(read_stored_blob(&mut world, id).is_none());
        assert!((0..2).any(|_| upload_content(&mut world, id, &expected)));
        upload_content(&mut world, id, &wrong_content);
        assert!(read_stored_blob(&mut world, id) == Some(expected));
    }
}

/// A restore changes the cluster secret, and without the previous directory also the result key.
#[test]
fn a_recorded_result_outlasts_a_change_of_the_cluster_secret() {
    for is_key_lost in [false, true] {
        let (mut world, content) = (World::new(), generate_bytes(100));
        let id = BlobId::compute(&content);
        let range = create_byte_range(id, 0);
        assert!(upload_content(&mut world, id, &content));
        send_redaction(&mut world, range);
        let results = lose_blobs(&mut world);

        let mut restored = World::with_config(HostConfig {
            shard_count: SHARD_COUNT,
            receipt_keys: [[1; 32]; 2],
            result_key: [is_key_lost.into(); 32],
            ..HostConfig::default()
        });
        send_redaction(&mut restored, range);
        send_operations(&mut restored, results);
        upload_content(&mut restored, id, &[7; 100]);
        assert!(
            read_stored_blob(&mut restored, id).is_none(),
            "the substituted content is served"
        );
        let copy = redact_blob(id, &content, &[range]).unwrap();
        upload_content(&mut restored, id, &copy);
        let expected = (!is_key_lost).then_some(&copy[..]);
        assert_eq!(read_stored_blob(&mut restored, id).as_deref(), expected);
    }
}

#[test]
fn a_shard_that_has_lost_a_result_gets_it_from_the_other_shards() {
    let (mut world, content) = (World::new(), generate_bytes(100));
    let id = BlobId::compute(&content);
    let range = create_byte_range(id, 0);
    assert!(upload_content(&mut world, id, &content));
    send_redaction(&mut world, range);
    world.advance_time(100);
    let (mut shards, mut batch) = (world.nodes[0].shards.clone(), WriteBatch::default());
    batch.delete_range("B", "C");
    shards.apply(
        cdg_wire::blobs::get_blob_shard_key(&id) % SHARD_COUNT,
        &batch,
    );
    world.restore_backup(&shards);
    send_redaction(&mut world, range);
    let copy = redact_blob(id, &content, &[range]).unwrap();
    for (upload, expected) in [(&[7; 100][..], None), (&copy, Some(&copy[..]))] {
        while !upload_content(&mut world, id, upload) {
            world.advance_time(100);
        }
        assert_eq!(read_stored_blob(&mut world, id).as_deref(), expected);
    }
}

#[test]
fn a_copy_that_matches_no_recorded_result_needs_an_administrator() {
    let (mut world, content) = (World::new(), generate_bytes(100));
    let id = BlobId::compute(&content);
    let ranges = [0, 50].map(|offset| create_byte_range(id, offset));
    assert!(upload_content(&mut world, id, &content));
    send_redaction(&mut world, ranges[0]);
    let results = lose_blobs(&mut world);
    send_operations(&mut world, results);
    // The second range was redacted while no node had the blob.
    (ranges.iter()).for_each(|&range| send_redaction(&mut world, range));
    let copy = redact_blob(id, &content, &ranges).unwrap();
    for (token, expected) in [(WRITER_TOKEN, None), ("root:admin", Some(&copy[..]))] {
        let request = Request::Blobs {
            project: "project".into(),
            operations: vec![BlobOperation::new_put(id, &copy, 0)],
        };
        world.send_request(token, request).unwrap();
        assert_eq!(read_stored_blob(&mut world, id).as_deref(), expected);
    }
}

/// No node has seen the original, so an honest and a forged redacted copy are twins.
#[test]
fn a_blob_that_was_never_verified_is_served_only_while_all_its_copies_agree() {
    let content = generate_bytes(100);
    let (id, wrong_content) = (BlobId::compute(&content), Bytes::from(vec![7; 100]));
    let range = create_byte_range(id, 0);
    let [honest, forged] = [&content, &wrong_content]
        .map(|content| Bytes::from(redact_blob(id, content, &[range]).unwrap()));
    for (first, second) in [(&honest, &forged), (&forged, &honest)] {
        let mut world = World::new();
        let (writer, reader) = (add_file(&mut world, THREAD, &content), world.add_replica());
        let store = &mut world.replicas[writer].store;
        store.erase_blobs(&[], &[range]).unwrap();
        store.replace_unverified_blob(id, first.clone()).unwrap();
        world.sync_replica(writer).unwrap();
        assert_eq!(sync_and_read(&mut world, reader, id).as_ref(), Some(first));
        let store = &mut world.replicas[reader].store;
        assert_eq!(store.list_unverified_blobs(), Ok(vec![id]));

        upload_content(&mut world, id, second);
        assert!(download_blob(&mut world, id).is_none());
        assert!(upload_content(&mut world, id, &content));
        upload_content(&mut world, id, &forged);
        assert_eq!(sync_and_read(&mut world, reader, id), Some(honest.clone()));
    }
}

#[test]
fn a_downloaded_wrong_copy_is_replaced_once_the_cluster_has_the_original() {
    for byte_count in [100, 2 * BLOB_PIECE_BYTES + 1] {
        let (mut world, content) = (World::new(), generate_bytes(byte_count));
        let (id, wrong_content) = (BlobId::compute(&content), Bytes::from(vec![7; byte_count]));
        let range = create_byte_range(id, 0);
        let [expected, wrong] = [&content, &wrong_content]
            .map(|content| redact_blob(id, content, &[range]).map(Bytes::from));
        let (author, reader) = (add_file(&mut world, THREAD, &content), world.add_replica());
        let store = &mut world.replicas[author].store;
        store.erase_blobs(&[], &[range]).unwrap();
        store.replace_unverified_blob(id, wrong_content).unwrap();
        world.sync_replica(author).unwrap();
        for _ in 0..2 {
            assert!(sync_and_read(&mut world, reader, id) == wrong);
        }

        assert!((0..2).any(|_| upload_content(&mut world, id, &content)));
        assert!(sync_and_read(&mut world, reader, id) == expected);
        let store = &mut world.replicas[reader].store;
        assert_eq!(store.list_unverified_blobs(), Ok(Vec::new()));
    }
}

#[test]
fn copies_with_different_redactions_do_not_conflict() {
    for byte_count in [100, 2 * BLOB_PIECE_BYTES + 1] {
        let (mut world, content) = (World::new(), generate_bytes(byte_count));
        let id = BlobId::compute(&content);
        let ranges = [0, 50].map(|offset| create_byte_range(id, offset));
        for (thread, range) in [THREAD, "project/laptop"].into_iter().zip(ranges) {
            let replica = add_file(&mut world, thread, &content);
            world.replicas[replica]
                .store
                .erase_blobs(&[], &[range])
                .unwrap();
            world.sync_replica(replica).unwrap();
        }
        let expected = redact_blob(id, &content, &ranges).map(Bytes::from);
        assert!(download_blob(&mut world, id) == expected);
    }
}

#[test]
fn concurrent_piece_does_not_overwrite_a_verified_blob() {
    let (mut world, content) = (World::new(), generate_bytes(100));
    let id = BlobId::compute(&content);
    let contents = [&content[..], &[7; BLOB_PIECE_BYTES + 1]];
    let puts = contents.map(|content| BlobOperation::new_put(id, content, 0));
    send_operations(&mut world, puts.into());
    assert!(read_stored_blob(&mut world, id) == Some(content));
}

/// Reads the pieces that the cluster serves, without the redaction that a client applies.
fn read_stored_blob(world: &mut World, id: BlobId) -> Option<Bytes> {
    let pieces = (0..).map_while(|index| {
        let results = send_operations(
            world,
            vec![BlobOperation::Get {
                id,
                index,
                max_bytes: u32::MAX,
            }],
        );
        let mut reader = cdg_delta::binary::Reader::new(results[0].get_content()?);
        Some(
            reader
                .read_compressed(BLOB_PIECE_BYTES)
                .unwrap()
                .into_owned(),
        )
    });
    Some(Bytes::from_iter(pieces.flatten())).filter(|content| !content.is_empty())
}

#[test]
fn format_1_blobs_migrate_across_failovers_while_a_replica_waits() {
    let contents = [
        generate_bytes(30 * BLOB_PIECE_BYTES),
        "small".into(),
        "".into(),
        "secret".into(),
    ];
    let ids = contents.each_ref().map(|content| BlobId::compute(content));
    let mut batch = WriteBatch::default();
    let build_key = |kind: &[u8], id: &BlobId| [b"bproject\0", kind, &id.0].concat();
    for (id, content) in ids.iter().zip(&contents[..3]) {
        let mut compressed = Vec::new();
        cdg_delta::binary::write_compressed(&mut compressed, content, 3);
        batch.put(build_key(b"v", id), compressed);
        batch.put(build_key(b"m", id), vec![0]);
    }
    batch.put(build_key(b"m", &ids[3]), vec![1]);
    batch.put(build_key(b"r", &ids[3]), Vec::new());
    batch.delete_range("B", "C");
    for (index, content) in contents.iter().enumerate() {
        let mut world = World::new();
        let author = add_file(&mut world, THREAD, content);
        world.sync_replica(author).unwrap();
        let project_shard = cdg_wire::get_project_shard("project", SHARD_COUNT);
        let deletion = WriteBatch {
            operations: batch.operations.last().cloned().into_iter().collect(),
            purge: false,
        };
        for node in &mut world.nodes {
            node.shards.apply(project_shard, &batch);
            node.shards.apply(1 - project_shard, &deletion);
        }
        let reader = world.add_replica();
        world.set_live(reader, true);
        for leader in [1, 2, 0] {
            world.elect_leader(leader);
            world.advance_time(8);
        }
        assert!(
            sync_and_read(&mut world, reader, ids[index]).as_ref()
                == (index < 3).then_some(content)
        );
        assert_eq!(
            world.replicas[reader].store.contains_blob(&ids[index]),
            Ok(true)
        );
        world.advance_time(1000);
        assert_eq!(
            send_operations(&mut world, vec![BlobOperation::AwaitMigration]),
            [BlobResult::Done]
        );
    }
}

#[test]
fn format_1_blobs_are_read_with_their_redactions_while_their_migration_waits() {
    let (content, secret) = (generate_bytes(9 * BLOB_PIECE_BYTES), Bytes::from("key=abc"));
    let absent = Bytes::from("absent");
    let range = BlobRange {
        blob: BlobId::compute(&secret),
        is_text: false,
        offset: 4,
        length: 3,
    };
    let redacted = Bytes::from(cdg_delta::redact_blob(range.blob, &secret, &[range]).unwrap());
    let erased = Bytes::from("erased");
    for (file, expected) in [
        (&content, Some(&content)),
        (&secret, Some(&redacted)),
        (&erased, None),
        (&absent, None),
    ] {
        let (mut world, id) = (World::new(), BlobId::compute(file));
        let author = add_file(&mut world, THREAD, file);
        world.sync_replica(author).unwrap();
        let (mut deletion, mut batch) = (WriteBatch::default(), WriteBatch::default());
        deletion.delete_range("B", "C");
        for content in [&content, &secret, &erased] {
            let mut compressed = Vec::new();
            cdg_delta::binary::write_compressed(&mut compressed, content, 3);
            let key = [&b"bproject\0v"[..], &BlobId::compute(content).0].concat();
            batch.put(key, compressed);
        }
        let project_shard = cdg_wire::get_project_shard("project", SHARD_COUNT);
        for node in &mut world.nodes {
            (0..SHARD_COUNT).for_each(|shard| node.shards.apply(shard, &deletion));
            node.shards.apply(project_shard, &batch);
            node.host.set_overload(Some("the disk is full"));
        }
        world.elect_leader(1);
        let mut redactions = BlobRedaction::from_ranges(&[range]);
        redactions.push(BlobRedaction::new_erasure(BlobId::compute(&erased)));
        send_operations(&mut world, redactions.into_iter().map(Into::into).collect());

        let reader = world.add_replica();
        assert!(sync_and_read(&mut world, reader, id).as_ref() == expected);
        let operations = vec![
            BlobOperation::AwaitMigration,
            BlobOperation::GetUnmigrated {
                id: range.blob,
                index: 0,
            },
        ];
        let piece = BlobResult::Piece {
            piece_count: 1,
            is_redacted: true,
            content: Ok(cdg_wire::blobs::compress_piece(&redacted)),
        };
        assert_eq!(
            send_operations(&mut world, operations),
            [BlobResult::Unmigrated, piece]
        );
    }
}

#[test]
fn lost_blob_reaches_a_replica_that_synced_before_it_was_restored() {
    let (mut world, content) = (World::new(), generate_bytes(100));
    let (author, id) = (
        add_file(&mut world, THREAD, &content),
        BlobId::compute(&content),
    );
    world.sync_replica(author).unwrap();
    let (mut shards, mut batch) = (world.nodes[0].shards.clone(), WriteBatch::default());
    batch.delete_range("B", "C");
    (0..SHARD_COUNT).for_each(|shard| shards.apply(shard, &batch));
    world.restore_backup(&shards);
    let reader = world.add_replica();
    assert_eq!(sync_and_read(&mut world, reader, id), None);
    let restarted_reader = world.copy_replica(reader);
    world.sync_replica(author).unwrap();
    for replica in [reader, restarted_reader] {
        assert_eq!(
            sync_and_read(&mut world, replica, id),
            Some(content.clone())
        );
    }
}

#[test]
fn blob_requests_of_many_connections_share_batches_of_jobs() {
    let mut world = World::new();
    let mut connections = Vec::from_iter((0..200).map(|_| world.connect_raw(WRITER_TOKEN)));
    world.job_duration_ms = 100;
    for connection in &mut connections {
        let (id, kind) = (BlobId::compute(b"absent"), BlobKind::File);
        let request = Request::Blobs {
            project: crate::harness::parse_name(THREAD).get_project().into(),
            operations: vec![BlobOperation::Check { id, kind }],
        };
        world.send_frame(connection, ClientFrame::Request { id: 1, request });
    }
    world.advance_time(5 * world.job_duration_ms);
    for connection in &mut connections {
        assert_eq!(world.receive_frames(connection).len(), 1);
    }
}
