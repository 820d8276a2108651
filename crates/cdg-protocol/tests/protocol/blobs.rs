//! Blobs are stored once for each project, before the deltas that need them.

use bytes::Bytes;
use cdg_delta::{BlobId, FileMode, ManifestEntry, Operation, Run, RunBody, encode_manifest};
use cdg_protocol::client::{MemoryStore, ReplicaStore, SyncError};
use cdg_protocol::wire::{
    BlobKind, BlobReceipt, ClientFrame, EncodedBlob, MAX_ITEM_COUNT, Request, Response, Upload,
};

use crate::harness::{THREAD, WRITER_TOKEN, World};
use crate::writer::Writer;

/// Adds a replica of `thread` with an unsynced import of `file_count` files.
fn import_repository(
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
    let response = world.send_request(
        WRITER_TOKEN,
        Request::FindMissingBlobs {
            project: "project".into(),
            ids,
        },
    );
    assert_eq!(response, Ok(Response::MissingBlobs(Vec::new())));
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

/// Stores `content`, and requests its receipt.
fn put_blob(world: &mut World, kind: BlobKind, content: &[u8]) -> Option<BlobReceipt> {
    let (project, ids) = (String::from("project"), vec![BlobId::compute(content)]);
    let request = Request::PutBlobs {
        project: project.clone(),
        blobs: vec![EncodedBlob::compress(content)],
    };
    world.send_request(WRITER_TOKEN, request).unwrap();
    match world.send_request(WRITER_TOKEN, Request::CertifyBlobs { project, ids, kind }) {
        Ok(Response::Receipts(receipts)) => receipts[0],
        response => panic!("unexpected response {response:?}"),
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
    assert_eq!(put_blob(&mut world, kind, &part), None);
    for receipt in [None, put_blob(&mut world, BlobKind::File, &part)] {
        assert!(!is_accepted(&mut world, BlobKind::File, file, receipt));
        assert!(!is_accepted(&mut world, kind, part_id, receipt));
    }
    put_blob(&mut world, BlobKind::File, b"file");
    let receipt = put_blob(&mut world, kind, &part);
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
