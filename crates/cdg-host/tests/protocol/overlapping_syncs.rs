//! A later sync never delays an earlier one.

use crate::harness::{SYNC_TIMEOUT_MS, World};
use crate::writer::Writer;

#[test]
fn syncs_of_a_store_with_a_blob_finish_while_further_ones_start() {
    let mut world = World::new();
    world
        .nodes
        .iter_mut()
        .for_each(|node| node.turn_interval_ms = 100);
    let (replica, mut writer) = (world.add_replica(), Writer::new(1));
    world.replicas[replica].store.insert_blob("content".into());
    let mut requests = Vec::new();
    while world.now_ms < SYNC_TIMEOUT_MS + 2000 {
        world.save_run(replica, writer.write_message("text"));
        requests.push(world.start_sync(replica));
        world.advance_time(50);
    }
    for request in requests {
        world.finish_sync(replica, request).unwrap();
    }
}
