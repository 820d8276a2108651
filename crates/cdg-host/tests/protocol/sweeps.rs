//! Nothing from before a fingerprint is served until the sweep has covered it. No scan runs here.

use bytes::Bytes;
use cdg_delta::{FileMode, Operation, RunBody};
use cdg_host::store::WriteBatch;
use cdg_host::{ScanState, Sweep};
use cdg_sync::{MemoryStore, ReplicaStore};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobOperation, BlobResult, PENDING_SCAN_REASON, Request, Response, ShardId,
    get_thread_shard,
};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

const SECRET: &str = "secret-k3Zq8N5tXb";

fn set_fingerprint(world: &mut World, text: &str, is_active: bool) {
    for shard in 0..SHARD_COUNT {
        let request = Request::SetFingerprint {
            shard,
            project: "project".into(),
            thread: None,
            text: text.into(),
            is_active,
            expected_revision: None,
        };
        world.send_request("admin:write", request).unwrap();
    }
}

fn apply_batch(world: &mut World, shard: ShardId, batch: &WriteBatch) {
    for node in &mut world.nodes {
        node.shards.apply(shard, batch);
        node.host.handle_applied(shard, None, batch);
    }
}

/// Records the end of each unfinished sweep.
pub fn finish_sweeps(world: &mut World) {
    for shard in 0..SHARD_COUNT {
        for (project, sweep) in Sweep::list_unfinished(&mut world.nodes[0].shards, shard).unwrap() {
            apply_batch(world, shard, &sweep.build_completion(&project));
        }
    }
}

fn read_scan_state(world: &mut World, unix_ms: u64) -> ScanState {
    let thread = parse_name(THREAD);
    let shard = get_thread_shard(&thread, SHARD_COUNT);
    let state = ScanState::read(&mut world.nodes[0].shards, shard, &thread, unix_ms);
    state.unwrap().unwrap()
}

fn write_coverage(world: &mut World, state: &ScanState) {
    let thread = parse_name(THREAD);
    let shard = get_thread_shard(&thread, SHARD_COUNT);
    apply_batch(world, shard, &state.build_coverage(&thread));
}

fn create_thread() -> (World, Writer, usize) {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    let author = world.add_replica();
    world.save_run(author, writer.write_message(SECRET));
    world.sync_replica(author).unwrap();
    (world, writer, author)
}

#[track_caller]
fn assert_withheld(world: &mut World) {
    let reader = world.add_replica();
    let error = world.sync_replica(reader).unwrap_err().to_string();
    assert!(error.contains(PENDING_SCAN_REASON), "{error}");
    assert!(world.list_replica_runs(reader).is_empty());
    let requests = world.nodes[world.leader].host.take_scan_requests();
    assert_eq!(requests, [parse_name(THREAD)].into());
}

#[track_caller]
fn assert_served(world: &mut World) {
    let reader = world.add_replica();
    world.sync_replica(reader).unwrap();
    assert_eq!(world.list_replica_runs(reader), world.list_host_runs());
}

#[test]
fn earlier_entries_wait_for_a_scan_of_all_fingerprints_on_any_host() {
    for has_failover in [false, true] {
        let (mut world, ..) = create_thread();
        set_fingerprint(&mut world, SECRET, true);
        let first_state = read_scan_state(&mut world, 0);
        set_fingerprint(&mut world, "another-secret", true);
        write_coverage(&mut world, &first_state);
        if has_failover {
            world.elect_leader(1);
        }
        assert_withheld(&mut world);
        let state = read_scan_state(&mut world, 0);
        write_coverage(&mut world, &state);
        assert_served(&mut world);
        // Neither a renewal nor a removal needs another scan.
        set_fingerprint(&mut world, SECRET, true);
        set_fingerprint(&mut world, "another-secret", false);
        world.elect_leader(2);
        assert_served(&mut world);
        set_fingerprint(&mut world, "another-secret", true);
        assert_withheld(&mut world);
        finish_sweeps(&mut world);
        assert_served(&mut world);
    }
}

#[test]
fn current_replicas_keep_syncing_and_outdated_ones_keep_uploading() {
    let (mut world, mut writer, author) = create_thread();
    let (current, outdated) = (world.add_replica(), world.add_replica());
    world.sync_replica(current).unwrap();
    set_fingerprint(&mut world, SECRET, true);
    world.save_run(author, writer.write_message("later"));
    for replica in [author, current] {
        world.sync_replica(replica).unwrap();
    }
    assert_eq!(world.list_replica_runs(current), world.list_host_runs());

    let run = Writer::new(2).write_message("offline");
    world.save_run(outdated, run.clone());
    world.sync_replica(outdated).unwrap_err();
    assert!(world.list_host_runs().contains(&run));
    assert_eq!(world.list_replica_runs(outdated), [run]);
}

#[test]
fn the_renewal_of_a_fingerprint_of_release_0_3_1_starts_a_sweep() {
    let (mut world, ..) = create_thread();
    set_fingerprint(&mut world, SECRET, true);
    finish_sweeps(&mut world);
    let mut batch = WriteBatch::default();
    for suffix in [0, 1] {
        batch.delete([&b"f\x02project"[..], &[suffix]].concat());
    }
    (0..SHARD_COUNT).for_each(|shard| apply_batch(&mut world, shard, &batch));
    assert_served(&mut world);
    set_fingerprint(&mut world, SECRET, true);
    assert_withheld(&mut world);
}

#[test]
fn a_thread_that_starts_during_a_sweep_needs_no_scan() {
    let mut world = World::new();
    set_fingerprint(&mut world, SECRET, true);
    let author = world.add_replica();
    world.save_run(author, Writer::new(1).write_message("text"));
    world.sync_replica(author).unwrap();
    world.elect_leader(1);
    assert_served(&mut world);
}

#[test]
fn a_fingerprint_does_not_expire_before_its_sweep_ends() {
    let (mut world, ..) = create_thread();
    set_fingerprint(&mut world, SECRET, true);
    assert!(
        !read_scan_state(&mut world, u64::MAX)
            .fingerprints
            .is_empty()
    );
    finish_sweeps(&mut world);
    assert!(
        read_scan_state(&mut world, u64::MAX)
            .fingerprints
            .is_empty()
    );
}

#[test]
fn no_piece_with_a_part_of_the_text_is_served_during_a_sweep() {
    let (mut world, mut store) = (World::new(), MemoryStore::default());
    let content = [
        "x".repeat(BLOB_PIECE_BYTES - 9),
        SECRET.into(),
        "y".repeat(4 * BLOB_PIECE_BYTES),
    ];
    let id = store.insert_blob(Bytes::from(content.concat()));
    let author = world.add_replica_with(THREAD, WRITER_TOKEN, store);
    let (mut writer, blob) = (Writer::new(1), Some(id));
    let operation = Operation::CreateFile {
        path: "a".into(),
        mode: FileMode::Regular,
        blob,
    };
    world.save_run(author, writer.write_message("one"));
    world.save_run(author, writer.write_run(operation, RunBody::default()));
    world.sync_replica(author).unwrap();
    assert!(world.replicas[author].store.contains_blob(&id).unwrap());
    let is_served = |world: &mut World, index| {
        let request = Request::Blobs {
            project: "project".into(),
            operations: vec![BlobOperation::Get {
                id,
                index,
                max_bytes: u32::MAX,
            }],
        };
        let Ok(Response::Blobs(results)) = world.send_request(WRITER_TOKEN, request) else {
            panic!("the request for piece {index} failed");
        };
        matches!(results[..], [BlobResult::Piece { .. }])
    };
    assert!(is_served(&mut world, 0));
    set_fingerprint(&mut world, SECRET, true);
    let results = [0, 1, 4].map(|index| is_served(&mut world, index));
    assert_eq!(results, [false, false, true]);
}
