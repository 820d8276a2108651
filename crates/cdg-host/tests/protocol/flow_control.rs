//! Overload and slow readers.

use cdg_host::HostConfig;
use cdg_sync::{ClientConfig, MemoryStore, SyncClient, SyncError};
use cdg_wire::{ClientFrame, ServerEncoder, ServerFrame, Upload};

use crate::harness::{SHARD_COUNT, THREAD, WRITER_TOKEN, World, parse_name};
use crate::writer::Writer;

#[test]
fn stuck_reader_receives_only_its_window() {
    let mut world = World::new_tiny();
    let mut reader = world.open_raw_session("reader:read");
    world.exchange_frames(&mut reader, ClientFrame::Subscribe(true));
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    for _ in 0..200 {
        world.save_run(author, writer.write_random_message(200));
        world.sync_replica(author).unwrap();
    }
    let sent_bytes = world.get_metrics().downloaded_bytes as usize;
    assert!((1..=HostConfig::new_tiny(1).download_window_bytes).contains(&sent_bytes));
}

#[test]
fn overloaded_host_bounds_its_memory_and_drains_every_backlog() {
    let mut world = World::new_tiny();
    world.piece_bytes = 40_000;
    for actor in 0..20 {
        let (replica, mut writer) = (world.add_replica(), Writer::new(actor));
        for _ in 0..3 {
            world.save_run(replica, writer.write_random_message(50_000));
        }
        world.set_live(replica, true);
    }
    world.wait_until(|world| {
        assert!(world.get_metrics().pending_bytes < 60_000);
        world
            .replicas
            .iter()
            .all(|replica| replica.store.get_delta_count() == 60)
    });
    assert!(world.get_metrics().refusal_count > 0);
    world.assert_convergence();
}

#[test]
fn one_thread_cannot_take_all_capacity() {
    let mut world = World::new_tiny();
    let (mut busy, mut writer) = (world.open_raw_session(WRITER_TOKEN), Writer::new(1));
    world.has_quorum = false;
    let mut frames = Vec::new();
    for _ in 0..50 {
        let upload = Upload::Runs(vec![writer.write_message("line")]);
        frames.extend(world.exchange_frames(&mut busy, ClientFrame::Upload(upload)));
    }
    let [ServerFrame::UploadsRefused { accepted_count, .. }] = frames[..] else {
        panic!("unexpected frames {frames:?}")
    };
    let other = world.add_replica_with("project/other", WRITER_TOKEN, MemoryStore::default());
    world.save_run(other, Writer::new(2).write_message("line"));
    world.start_sync(other);
    world.wait_until(|world| world.get_metrics().upload_count == accepted_count + 1);
}

#[test]
fn full_disk_refuses_uploads_and_serves_downloads() {
    let mut world = World::new();
    let (first, second) = (world.add_replica(), world.add_replica());
    world.save_run(first, Writer::new(1).write_message("one"));
    world.sync_replica(first).unwrap();
    world.nodes[0].host.set_overload(Some("the disk is full"));
    world.save_run(second, Writer::new(2).write_message("two"));
    assert!(
        matches!(world.sync_replica(second), Err(SyncError::Unavailable(cause)) if cause.to_string().contains("disk is full"))
    );
    assert_eq!(world.replicas[second].store.get_delta_count(), 2);
    world.nodes[0].host.set_overload(None);
    world.assert_convergence();
}

#[test]
fn downloads_move_away_from_a_slow_follower() {
    let mut world = World::new_tiny();
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    for _ in 0..40 {
        world.save_run(author, writer.write_random_message(4000));
        world.sync_replica(author).unwrap();
    }
    world.nodes[2].turn_interval_ms = 100;
    for _ in 0..60 {
        let replica = world.add_replica();
        world.start_sync(replica);
    }
    world.assert_convergence();
    let served_bytes = [0, 1, 2].map(|node| world.nodes[node].host.get_metrics().downloaded_bytes);
    assert!(
        2 * served_bytes[2] < served_bytes[0].min(served_bytes[1]),
        "{served_bytes:?}"
    );
}

#[test]
fn bulk_quota_holds_only_large_downloads_and_is_shared_between_threads() {
    let mut world = World::with_config(HostConfig {
        min_delegated_bytes: u64::MAX,
        piece_bytes: 16 << 10,
        download_window_bytes: 16 << 10,
        ..HostConfig::new_tiny(SHARD_COUNT)
    });
    let threads = [
        ("project/storm", 8000, 20),
        ("project/large", 8000, 1),
        ("project/small", 10, 1),
    ];
    for (thread, byte_count, _) in threads {
        let author = world.add_replica_with(thread, WRITER_TOKEN, MemoryStore::default());
        world.save_run(author, Writer::new(1).write_random_message(byte_count));
        world.sync_replica(author).unwrap();
    }
    world.nodes[0].link_bytes = 0;
    let readers = threads.map(|(thread, _, reader_count)| {
        Vec::from_iter((0..reader_count).map(|_| {
            let reader = world.add_replica_with(thread, WRITER_TOKEN, MemoryStore::default());
            world.start_sync(reader);
            reader
        }))
    });
    let mut count_finished_readers = |quota_bytes| {
        world.nodes[0].link_bytes = quota_bytes;
        world.advance_time(100);
        let is_finished = |reader: &&usize| world.replicas[**reader].store.get_delta_count() > 0;
        readers
            .each_ref()
            .map(|readers| readers.iter().filter(is_finished).count())
    };
    assert_eq!(count_finished_readers(0), [0, 0, 1]);
    assert_eq!(count_finished_readers(1).iter().sum::<usize>(), 2);
    assert_eq!(count_finished_readers(1), [1, 1, 1]);
    assert_eq!(count_finished_readers(usize::MAX), [20, 1, 1]);
}

#[test]
fn large_download_waits_a_bounded_time_for_an_acknowledgement() {
    let mut world = World::new();
    let (author, replica) = (world.add_replica(), world.add_replica());
    world.save_run(author, Writer::new(1).write_random_message(200_000));
    world.sync_replica(author).unwrap();
    world.has_quorum = false;
    world.save_run(replica, Writer::new(2).write_message("line"));
    world.set_live(replica, true);
    world.advance_time(100);
    assert_eq!(world.replicas[replica].store.get_delta_count(), 1);
    world.advance_time(500);
    assert_eq!(world.replicas[replica].store.get_delta_count(), 2);
}

#[test]
fn large_uploads_start_in_arrival_order_even_if_the_first_ones_stall() {
    let mut world = World::new();
    let mut sessions = Vec::from_iter((0..30).map(|_| world.open_raw_session(WRITER_TOKEN)));
    let expected = [ServerFrame::PieceStored { byte_count: 0 }];
    for (session, index) in sessions.iter_mut().zip(0..) {
        let (hash, offset, bytes) = ([index; 16], 0, Default::default());
        world.send_frame(
            session,
            ClientFrame::Piece {
                hash,
                offset,
                bytes,
            },
        );
    }
    assert_eq!(world.receive_frames(&mut sessions[0]), expected);
    assert_eq!(world.receive_frames(&mut sessions[29]), []);
    world.advance_time(1000);
    for session in &mut sessions[1..] {
        assert_eq!(world.receive_frames(session), expected);
    }
}

#[test]
fn relayed_session_moves_to_its_host_before_a_large_upload_if_it_can() {
    for (host, expected_socket) in [("0", 2), ("2", 1)] {
        let (mut world, mut writer) = (World::new(), Writer::new(1));
        world.nodes[2].is_silent = true;
        let replica = world.add_replica();
        let config =
            ClientConfig::new(vec!["0".into()], WRITER_TOKEN.into(), parse_name(THREAD), 0);
        world.replicas[replica].client = SyncClient::new(config);
        world.save_run(replica, writer.write_message("prompt"));
        for offset in 0..10_000 {
            world.save_run(replica, writer.write_keystroke(offset));
        }
        let request = world.start_sync(replica);
        world.advance_replica(replica);
        let (mut hint, host) = (Vec::new(), Some(host.into()));
        ServerEncoder::default().encode_frame(&ServerFrame::Relayed { host }, &mut hint);
        world.replicas[replica].client.handle_bytes(1, &hint);
        world.finish_sync(replica, request).unwrap();
        assert_eq!(world.list_open_sockets(replica), [expected_socket]);
        assert_eq!(world.get_metrics().duplicate_run_count, 0);
        world.assert_convergence();
    }
}
