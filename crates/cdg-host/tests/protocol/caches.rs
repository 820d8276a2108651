//! A replica with a scripted cache.

use std::collections::BTreeSet;

use cdg_wire::blocks::CacheIdentity;
use cdg_wire::cache_frame::{CacheDecoder, CacheFrame};

use crate::harness::{Replica, World};
use crate::writer::Writer;

const CACHE_ADDRESS: &str = "127.0.0.1:7410";
/// Together, the messages exceed the inbox.
const MESSAGE_COUNT: u64 = 16;
const MESSAGE_BYTES: usize = 1 << 20;

fn send_cache_frame(replica: &mut Replica, frame: CacheFrame) {
    let (mut bytes, (socket, _)) = (Vec::new(), replica.cache_connection.as_ref().unwrap());
    frame.encode(&mut bytes);
    replica.client.handle_bytes(*socket, &bytes);
}

/// Answers as an empty cache does, so that the replica requests each block from the host.
fn request_fills(replica: &mut Replica) {
    let bytes = std::mem::take(&mut replica.cache_connection.as_mut().unwrap().1);
    let (mut decoder, mut input) = (CacheDecoder::default(), &bytes[..]);
    while let Some(frame) = decoder.decode_frame(&mut input).unwrap() {
        if let CacheFrame::Get { id, .. } | CacheFrame::Prefetch { id, .. } = frame {
            send_cache_frame(replica, CacheFrame::Fill(id));
        }
    }
}

#[test]
fn session_frames_are_handled_before_the_blocks_that_fill_the_inbox() {
    let mut world = World::new();
    let (author, mut writer) = (world.add_replica(), Writer::new(1));
    for _ in 0..MESSAGE_COUNT {
        world.save_run(author, writer.write_random_message(MESSAGE_BYTES));
        world.sync_replica(author).unwrap();
    }
    let reader = world.add_replica();
    world.replicas[reader]
        .client
        .set_cache(CACHE_ADDRESS.into());
    world.set_live(reader, true);
    world.wait_until(|world| world.replicas[reader].cache_connection.is_some());
    let address = CACHE_ADDRESS.parse().unwrap();
    let hello = CacheFrame::Hello(CacheIdentity { group: 1, address });
    send_cache_frame(&mut world.replicas[reader], hello);
    world.advance_replica(reader);
    world.advance_time(20);

    // The blocks and the acknowledgement of an upload both arrive before the next turn.
    request_fills(&mut world.replicas[reader]);
    world.save_run(reader, Writer::new(2).write_message("line"));
    world.replicas[reader].is_paused = true;
    world.advance_time(20);
    let Replica { client, store, .. } = &mut world.replicas[reader];
    assert_eq!(client.get_status().uploaded_count, 0);
    client.advance(world.now_ms, store);
    assert_eq!(client.get_status().uploaded_count, 1);

    // Without new input, the blocks take several commits, so they have filled the inbox in that turn.
    let mut downloaded_counts = BTreeSet::new();
    for _ in 0..2 * MESSAGE_COUNT {
        client.advance(world.now_ms, store);
        downloaded_counts.insert(client.get_status().downloaded_count);
        while client.poll_output().is_some() {}
    }
    downloaded_counts.remove(&0);
    assert!(downloaded_counts.len() > 1, "{downloaded_counts:?}");
}
