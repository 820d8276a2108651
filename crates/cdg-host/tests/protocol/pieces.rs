//! Large deltas travel and are stored in pieces.

use cdg_delta::Chunk;
use cdg_host::store::ShardReader;
use cdg_wire::{
    ClientFrame, MAX_PIECE_BYTES, Refusal, Request, Response, RunSummary, ServerFrame, Upload,
    compute_content_hash, get_thread_shard,
};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::validation::upload_runs;
use crate::writer::Writer;

const SECRET: &[u8] = b"unfinished secret";

#[test]
fn large_delta_resumes_at_a_byte_offset_in_both_directions() {
    let mut world = World::new();
    let (author, reader) = (world.add_replica(), world.add_replica());
    world.save_run(author, Writer::new(1).write_random_message(40_000_000));
    let chunk_bytes = world.replicas[author].store.list_chunks()[0]
        .as_bytes()
        .len() as u64;
    let count_bytes = |world: &World, replica: usize| {
        let status = world.replicas[replica].client.get_status();
        status.bytes_sent + status.bytes_received
    };
    for replica in [author, reader] {
        let request = world.start_sync(replica);
        world.wait_until(|world| count_bytes(world, replica) > chunk_bytes / 2);
        assert_eq!(world.list_host_chunks().len(), replica);
        world.cut_connections();
        world.elect_leader(replica + 1);
        world.finish_sync(replica, request).unwrap();
        assert!(count_bytes(&world, replica) < chunk_bytes * 11 / 10);
    }
    assert!(world.max_batch_bytes < MAX_PIECE_BYTES + 1024);
    world.assert_convergence();
}

#[test]
fn follower_confirms_only_valid_pieces_and_only_to_a_node() {
    let run = Writer::new(1).write_random_message(5000);
    let summary = RunSummary::from_runs(std::slice::from_ref(&run)).unwrap();
    let confirmation = Some((summary, run.header.time_ms).into());
    let valid_bytes = Chunk::encode(&[run]).as_bytes().clone();
    let truncated_bytes = valid_bytes.slice(..valid_bytes.len() - 1);
    for (bytes, hashed_bytes, expected) in [
        (&valid_bytes, &valid_bytes, confirmation),
        (&valid_bytes, &truncated_bytes, None),
        (&truncated_bytes, &truncated_bytes, None),
    ] {
        let (mut world, hash) = (World::new(), compute_content_hash(hashed_bytes));
        let request = Request::ValidateChunk {
            thread: parse_name(THREAD),
            item_number: 0,
            byte_count: bytes.len() as u32,
            hash,
        };
        let result = world.send_request(WRITER_TOKEN, request.clone());
        assert!(matches!(result, Err(Refusal::Unauthorized(_))));

        let mut session = world.open_raw_session(WRITER_TOKEN);
        let leader = std::mem::replace(&mut world.leader, 1);
        let mut follower = world.connect_raw("node:admin");
        world.leader = leader;
        let frame = ClientFrame::Request { id: 1, request };
        assert_eq!(world.exchange_frames(&mut follower, frame.clone()), []);
        let (offset, bytes) = (0, bytes.clone());
        world.exchange_frames(
            &mut session,
            ClientFrame::Piece {
                hash,
                offset,
                bytes,
            },
        );
        let result = Ok(Response::ValidChunk(expected));
        let expected_frames = [ServerFrame::Response { id: 1, result }];
        assert_eq!(world.receive_frames(&mut follower), expected_frames);
        // This request follows the pieces.
        assert_eq!(world.exchange_frames(&mut follower, frame), expected_frames);
    }
}

fn upload_secret_piece(world: &mut World, next_frame: Option<ClientFrame>) -> Vec<ServerFrame> {
    let mut connection = world.open_raw_session(WRITER_TOKEN);
    let piece = ClientFrame::Piece {
        hash: [1; 16],
        offset: 0,
        bytes: SECRET.into(),
    };
    let byte_count = SECRET.len() as u32;
    assert_eq!(
        world.exchange_frames(&mut connection, piece),
        [ServerFrame::PieceStored { byte_count }]
    );
    assert!(holds_secret(world));
    next_frame.map_or(Vec::new(), |frame| {
        world.exchange_frames(&mut connection, frame)
    })
}

fn holds_secret(world: &World) -> bool {
    let (shard, mut is_found) = (get_thread_shard(&parse_name(THREAD), SHARD_COUNT), false);
    let result = world.nodes[0]
        .shards
        .clone()
        .scan(shard, &[], &[u8::MAX], &mut |_, value| {
            is_found |= value == SECRET;
            true
        });
    result.map(|()| is_found).unwrap()
}

#[test]
fn unfinished_pieces_expire_also_after_a_failover() {
    let mut world = World::new_tiny();
    upload_secret_piece(&mut world, None);
    world.elect_leader(1);
    world.wait_until(|world| !holds_secret(world));
}

#[test]
fn redaction_erases_unfinished_pieces() {
    let mut world = World::new();
    upload_secret_piece(&mut world, None);
    upload_runs(
        &mut world,
        WRITER_TOKEN,
        vec![Writer::new(1).write_redaction(&[], &[])],
    );
    assert!(!holds_secret(&world));
}

#[test]
fn fingerprint_erases_the_unfinished_pieces_of_its_project() {
    let mut world = World::new();
    upload_secret_piece(&mut world, None);
    let request = Request::SetFingerprint {
        shard: get_thread_shard(&parse_name(THREAD), SHARD_COUNT),
        project: "project".into(),
        thread: None,
        text: "unfinished".into(),
        is_active: true,
        expected_revision: None,
    };
    world.send_request("admin:write", request).unwrap();
    assert!(!holds_secret(&world));
}

#[test]
fn fingerprint_erases_the_pieces_of_a_thread_that_a_new_host_has_not_loaded() {
    let mut world = World::new();
    upload_secret_piece(&mut world, None);
    world.job_duration_ms = 200;
    world.elect_leader(1);
    let request = Request::SetFingerprint {
        shard: get_thread_shard(&parse_name(THREAD), SHARD_COUNT),
        project: "project".into(),
        thread: None,
        text: "unfinished".into(),
        is_active: true,
        expected_revision: None,
    };
    let mut connection = world.connect_raw("admin:write");
    world.send_frame(&mut connection, ClientFrame::Request { id: 1, request });
    world.advance_time(5000);
    assert!(!holds_secret(&world));
}

#[test]
fn returning_replica_does_not_send_the_pieces_of_a_redacted_delta() {
    for job_duration_ms in [0, 5, 50] {
        let mut world = World::new();
        let (author, message) = (
            world.add_replica(),
            Writer::new(1).write_random_message(2_000_000),
        );
        let range = cdg_delta::TextRange {
            delta: message.header.id,
            offset: 10,
            length: 20,
        };
        world.save_run(author, message);
        let copy = world.copy_replica(author);
        world.save_run(author, Writer::new(2).write_redaction(&[range], &[]));
        world.sync_replica(author).unwrap();
        world.job_duration_ms = job_duration_ms;
        let report = world.sync_replica(copy).unwrap();
        assert!(report.bytes_sent < 2000, "{report:?}");
        world.assert_convergence();
    }
}

#[test]
fn pieces_with_another_hash_are_discarded() {
    let mut world = World::new();
    let replies = upload_secret_piece(
        &mut world,
        Some(ClientFrame::Upload(Upload::Pieces([1; 16]))),
    );
    assert_eq!(
        replies,
        [ServerFrame::UploadsRefused {
            accepted_count: 1,
            delay_ms: 0
        }]
    );
    assert!(!holds_secret(&world));
}
