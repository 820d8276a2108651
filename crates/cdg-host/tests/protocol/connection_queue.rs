//! What a client does when its node is at `max_connections`.

use cdg_sync::{Cause, SyncError};
use cdg_wire::{ServerEncoder, ServerFrame};

use crate::harness::{SYNC_TIMEOUT_MS, World};
use crate::writer::Writer;

/// Delivers `frame` on the oldest connection of `replica`, and returns that socket.
fn deliver_frame(world: &mut World, replica: usize, frame: ServerFrame) -> u64 {
    let (socket, mut bytes) = (world.list_open_sockets(replica)[0], Vec::new());
    ServerEncoder::default().encode_frame(&frame, &mut bytes);
    world.replicas[replica].client.handle_bytes(socket, &bytes);
    world.advance_replica(replica);
    socket
}

#[test]
fn client_closes_after_the_syncs_that_had_started_and_later_ones_reconnect() {
    let mut world = World::new();
    let (replica, mut writer) = (world.add_replica(), Writer::new(1));
    world.sync_replica(replica).unwrap();
    world.has_quorum = false;
    world.save_run(replica, writer.write_message("first"));
    let first = world.start_sync(replica);
    let socket = deliver_frame(&mut world, replica, ServerFrame::CloseWhenIdle);
    world.advance_time(200);
    assert_eq!(world.list_open_sockets(replica), [socket]);

    world.has_quorum = true;
    let mut requests = vec![first];
    for _ in 0..20 {
        world.save_run(replica, writer.write_message("later"));
        requests.push(world.start_sync(replica));
        world.advance_time(1);
    }
    assert!(!world.list_open_sockets(replica).contains(&socket));
    for request in requests {
        world.finish_sync(replica, request).unwrap();
    }
}

#[test]
fn live_client_keeps_its_connection_until_it_stops() {
    let mut world = World::new();
    let replica = world.add_replica();
    world.set_live(replica, true);
    world.advance_time(100);
    let socket = deliver_frame(&mut world, replica, ServerFrame::CloseWhenIdle);
    world.sync_replica(replica).unwrap();
    assert_eq!(world.list_open_sockets(replica), [socket]);
    world.set_live(replica, false);
    world.advance_time(10);
    assert!(world.list_open_sockets(replica).is_empty());
}

#[test]
fn sync_that_stays_in_the_queue_times_out_with_its_position() {
    let mut world = World::new();
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.is_silent = true);
    let replica = world.add_replica();
    let request = world.start_sync(replica);
    world.advance_replica(replica);
    deliver_frame(&mut world, replica, ServerFrame::Queued { position: 7 });
    world.advance_time(SYNC_TIMEOUT_MS / 2);
    let error = world.replicas[replica].client.get_status().last_error;
    assert!(
        matches!(
            error,
            Some(SyncError::Unavailable(Cause::Queued { position: 7, .. }))
        ),
        "{error:?}"
    );
    let error = world.finish_sync(replica, request).unwrap_err();
    assert!(error.to_string().contains("max_connections"), "{error}");
}
