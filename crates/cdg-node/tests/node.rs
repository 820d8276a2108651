//! Checkpoints, shard transfer, repair, full disks, erasure and load balancing on a small cluster.

mod cluster;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::RevisionRequest;
use cdg_host::feed::{FeedCursor, read_feed_term};
use cdg_host::store::{ShardReader, WriteBatch};
use cdg_node::{Node, NodeError, NodeId, NodeOutput, ShardId, ShardRequest, ShardResponse};
use cdg_storage::{Disk, SimulatedDisk, StorageError};
use cdg_wire::{
    ClientFrame, Identity, OpenRequest, Refusal, Request, Response, ServerFrame, ThreadName,
    get_thread_shard,
};
use cluster::{Cluster, SHARD, SHARD_COUNT};

fn create_key(index: u32) -> Bytes {
    format!("key-{index:05}").into()
}

/// The value is larger than half a block, so segments store it without compression.
fn create_value(index: u32) -> Bytes {
    format!("<value-{index:070}>").into()
}

fn create_batch(index: u32) -> WriteBatch {
    let mut batch = WriteBatch::default();
    batch.put(create_key(index), create_value(index));
    batch
}

fn create_write(batch: WriteBatch) -> ShardRequest {
    let shard = SHARD;
    ShardRequest::Write { shard, batch }
}

fn list_expected_entries(entry_count: u32) -> Vec<(Bytes, Bytes)> {
    (0..entry_count)
        .map(|index| (create_key(index), create_value(index)))
        .collect()
}

fn write_entries(cluster: &mut Cluster, indexes: Range<u32>) {
    for index in indexes {
        cluster.run_request(create_write(create_batch(index)));
    }
}

fn start_with_entries(node_count: NodeId, entry_count: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count, &[]);
    write_entries(&mut cluster, 0..entry_count);
    wait_for_entries(&mut cluster, entry_count);
    cluster
}

/// Waits until the cluster is healthy and every node holds exactly the first `entry_count` entries.
fn wait_for_entries(cluster: &mut Cluster, entry_count: u32) {
    let expected = list_expected_entries(entry_count);
    cluster.wait_until("every node has all entries", |cluster| {
        cluster.nodes.values_mut().all(|node| {
            let mut entries = Vec::new();
            let result = node
                .create_reader(SHARD)
                .scan(SHARD, b"k", b"l", &mut |key, value| {
                    entries.push((Bytes::copy_from_slice(key), value));
                    true
                });
            result.is_ok() && entries == expected
        })
    });
    cluster.wait_until_healthy();
}

fn corrupt_segments(disk: &SimulatedDisk) {
    for name in disk.list_files().unwrap() {
        if name.ends_with(".segment") {
            disk.open_file(&name)
                .unwrap()
                .write_at(0, b"damage")
                .unwrap();
        }
    }
}

fn has_quarantined_files(disk: &SimulatedDisk) -> bool {
    let names = disk.list_files().unwrap();
    names.iter().any(|name| name.ends_with(".quarantined"))
}

#[test]
fn committed_writes_survive_a_power_loss_of_all_nodes() {
    let mut cluster = Cluster::start(3, &[]);
    for round in 0..10 {
        write_entries(&mut cluster, round * 25..(round + 1) * 25);
        assert!(cluster.nodes[&1].get_metrics().storage.checkpoint_count > 0);
        for id in 1..=3 {
            cluster.disks[&id].crash(u64::from(round) * 3 + id);
            cluster.start_node(id).unwrap();
        }
    }
    wait_for_entries(&mut cluster, 250);
}

#[test]
fn a_restored_cluster_serves_its_initial_data_in_pages() {
    let mut cluster = Cluster::start(3, &Vec::from_iter((0..200).rev().map(create_batch)));
    let (mut entries, mut next_key) = (Vec::new(), Some(Bytes::new()));
    while let Some(start) = next_key {
        let request = ShardRequest::Scan {
            shard: SHARD,
            start,
            end: Some(create_key(150)),
            max_bytes: 1000,
        };
        let ShardResponse::Page(page) = cluster.run_request(request) else {
            panic!("expected a page");
        };
        assert!(page.entries.len() <= 12);
        entries.extend(page.entries);
        next_key = page.next_key;
    }
    assert_eq!(entries, list_expected_entries(150));
    assert!(matches!(
        cluster.create_builder(1),
        Err(NodeError::AlreadyExists)
    ));
}

#[test]
fn a_follower_redirects_and_an_unknown_shard_is_invalid() {
    let mut cluster = Cluster::start(3, &[]);
    let leader = cluster.find_leader().unwrap();
    let result = cluster.send_request(leader % 3 + 1, create_write(create_batch(0)));
    let address = format!("address-{leader}");
    assert_eq!(result, Err(Refusal::Redirect { address }));

    let (shard, batch) = (1000, create_batch(0));
    let result = cluster.send_request(leader, ShardRequest::Write { shard, batch });
    assert!(matches!(result, Err(Refusal::Invalid(_))));
}

/// Returns the result that `node` gives at `now`, without a timer event, to a client's request for `shard`.
fn send_client_request(
    node: &mut Node,
    now: Duration,
    shard: ShardId,
) -> Option<Result<Response, Refusal>> {
    let (connection, prefix, after) = (shard.into(), String::new(), String::new());
    let identity = Identity::new_admin("user").into();
    node.handle_connect(connection, identity, cdg_wire::Version::LATEST);
    let request = Request::ListThreads {
        shard,
        prefix,
        after,
    };
    node.handle_frame(connection, ClientFrame::Request { id: 0, request });
    node.advance(now);
    std::iter::from_fn(|| node.poll_output()).find_map(|output| match output {
        NodeOutput::SendFrame {
            frame: ServerFrame::Response { result, .. },
            ..
        } => Some(result),
        _ => None,
    })
}

#[test]
fn a_request_is_routed_to_a_new_leader_as_soon_as_the_node_reports_it() {
    for shard in 0..SHARD_COUNT {
        let mut cluster = Cluster::start(3, &[]);
        let failed_id = cluster.nodes[&1].get_leader(shard).unwrap();
        cluster.nodes.remove(&failed_id);
        let mut route = None;
        cluster.wait_until("a follower knows the new leader", |cluster| {
            route = cluster.nodes.iter().find_map(|(&id, node)| {
                let leader = node.get_leader(shard)?;
                (leader != id && leader != failed_id).then_some((id, leader))
            });
            route.is_some()
        });
        let ((follower, leader), now) = (route.unwrap(), cluster.now);
        let address = format!("address-{leader}");
        assert_eq!(
            send_client_request(cluster.get_node(follower), now, shard),
            Some(Err(Refusal::Redirect { address })),
            "shard {shard}"
        );
    }
}

#[test]
fn empty_and_old_disks_are_filled_by_shard_transfer() {
    let mut cluster = start_with_entries(3, 20);
    let old_disk = cluster.disks[&2].create_copy();
    write_entries(&mut cluster, 20..200);
    for (id, disk) in [(1, SimulatedDisk::default()), (2, old_disk)] {
        cluster.disks.insert(id, disk);
        cluster.start_node(id).unwrap();
        wait_for_entries(&mut cluster, 200);
        assert!(cluster.nodes[&id].get_metrics().replication.transfer_count > 0);
    }
}

#[test]
fn corruption_in_unread_data_is_found_and_repaired_on_each_node_in_turn() {
    let mut cluster = start_with_entries(3, 100);
    for id in 1..=3 {
        let disk = cluster.disks[&id].clone();
        corrupt_segments(&disk);
        cluster.wait_until("no damaged file is left", |_| {
            !disk.contains_bytes(b"damage")
        });
        wait_for_entries(&mut cluster, 100);
        let metrics = cluster.nodes[&id].get_metrics();
        assert!(metrics.storage.damaged_block_count > 0 && metrics.repair_count == 0);
    }
}

#[test]
fn damage_that_a_local_reader_finds_is_repaired() {
    let mut cluster = start_with_entries(3, 100);
    let (disk, now) = (cluster.disks[&1].clone(), cluster.now);
    corrupt_segments(&disk);
    let node = cluster.get_node(1);
    let mut reader = node.create_reader(SHARD);
    assert!(reader.scan(SHARD, b"k", b"l", &mut |_, _| true).is_err());
    // No job has run since the corruption, so the scrubber cannot have found it.
    node.advance(now);
    assert_eq!(node.get_metrics().storage.damaged_block_count, 1);
    assert!(!node.is_readable(SHARD));
    cluster.wait_until("no damaged file is left", |_| {
        !disk.contains_bytes(b"damage")
    });
    wait_for_entries(&mut cluster, 100);
}

#[test]
fn corruption_at_start_is_repaired() {
    let mut cluster = start_with_entries(3, 50);
    cluster.disks[&1].remove_file("manifest").unwrap();
    cluster.start_node(1).unwrap();
    assert!(has_quarantined_files(&cluster.disks[&1]));
    wait_for_entries(&mut cluster, 50);
}

#[test]
fn a_rebuild_gets_the_space_of_the_quarantined_files() {
    let mut cluster = start_with_entries(3, 50);
    let disk = cluster.disks[&1].clone();
    let manifest = disk.create_file("manifest").unwrap();
    manifest.write_at(0, &vec![1; 1 << 20]).unwrap();
    disk.set_capacity(1 << 30);
    disk.set_capacity((1 << 30) - disk.get_space().unwrap().available_bytes + (48 << 10));
    cluster.start_node(1).unwrap();
    assert!(has_quarantined_files(&disk));
    wait_for_entries(&mut cluster, 50);
}

#[test]
fn a_node_without_peers_stops_on_corruption_and_keeps_its_files() {
    let mut cluster = start_with_entries(1, 50);
    corrupt_segments(&cluster.disks[&1]);
    cluster.wait_until("the node stops", |cluster| cluster.nodes.is_empty());
    assert!(cluster.stop_errors[&1].is_corruption());
    assert!(!has_quarantined_files(&cluster.disks[&1]));
}

#[test]
fn a_failed_sync_stops_the_node_without_an_acknowledgement() {
    let mut cluster = start_with_entries(1, 5);
    cluster.disks[&1].fail_next_sync();
    assert!(
        cluster
            .send_request(1, create_write(create_batch(5)))
            .is_err()
    );
    let error = &cluster.stop_errors[&1];
    assert!(matches!(
        error,
        NodeError::Storage(StorageError::Sync { .. })
    ));

    // The write is readable after a restart, so it must now survive a power loss.
    for _ in 0..2 {
        cluster.start_node(1).unwrap();
        wait_for_entries(&mut cluster, 6);
        cluster.disks[&1].crash(0);
    }
}

#[test]
fn a_leader_with_a_full_disk_hands_over_and_catches_up_later() {
    let mut cluster = start_with_entries(3, 10);
    let leader = cluster.find_leader().unwrap();
    cluster.disks[&leader].set_full(true);
    write_entries(&mut cluster, 10..200);
    let metrics = cluster.nodes[&leader].get_metrics().storage;
    assert!(metrics.is_disk_full && metrics.memtable_bytes < 16 << 10);

    cluster.disks[&leader].set_full(false);
    wait_for_entries(&mut cluster, 200);
}

#[test]
fn full_disks_refuse_writes_until_space_returns() {
    let mut cluster = start_with_entries(1, 10);
    cluster.disks[&1].set_full(true);
    cluster.start_node(1).unwrap();
    cluster.wait_until("a write fails", |cluster| {
        cluster.nodes[&1].get_metrics().storage.is_disk_full
    });
    let result = cluster.send_request(1, create_write(create_batch(10)));
    assert!(matches!(result, Err(Refusal::Retry { reason, .. }) if reason.contains("full")));

    cluster.disks[&1].set_full(false);
    write_entries(&mut cluster, 10..20);
    wait_for_entries(&mut cluster, 20);
}

#[test]
fn a_purge_erases_old_values_from_every_disk_including_one_that_was_offline() {
    let mut cluster = start_with_entries(3, 110);
    cluster.nodes.remove(&3);
    let mut batch = WriteBatch::default();
    batch.put(create_key(1), "redacted");
    batch.delete(create_key(109));
    batch.delete_range(create_key(50), create_key(52));
    batch.purge = true;
    cluster.run_request(create_write(batch));
    cluster.start_node(3).unwrap();

    let erased_values = [1, 50, 51, 109].map(create_value);
    for disk in cluster.disks.clone().values() {
        let is_erased = |value: &Bytes| !disk.contains_bytes(value);
        cluster.wait_until("the values are erased", |_| {
            erased_values.iter().all(is_erased)
        });
        assert!(!is_erased(&create_value(52)));
    }
}

#[test]
fn restored_data_is_stored_only_on_the_replicas_that_a_purge_reaches() {
    let mut cluster = Cluster::start(5, &[create_batch(0)]);
    let count_copies = |cluster: &Cluster| {
        let disks = cluster.disks.values();
        disks
            .filter(|disk| disk.contains_bytes(&create_value(0)))
            .count()
    };
    assert_eq!(count_copies(&cluster), 3);
    let mut batch = WriteBatch::default();
    batch.delete_range(create_key(0), create_key(1));
    cluster.run_request(create_write(batch));
    cluster.wait_until("no copy is left", |cluster| count_copies(cluster) == 0);
}

#[test]
fn busy_shards_are_separated_while_a_node_is_down() {
    let mut cluster = Cluster::start(4, &[]);
    let list_leaders = |cluster: &Cluster| -> Option<Vec<NodeId>> {
        let node = cluster.nodes.values().next()?;
        let get_leader = |shard| {
            node.get_leader(shard)
                .filter(|id| cluster.nodes.contains_key(id))
        };
        (0..SHARD_COUNT).map(get_leader).collect()
    };
    let failed_node = cluster.find_leader().unwrap();
    cluster.nodes.remove(&failed_node);
    cluster.run_request(create_write(create_batch(0)));
    let successor = cluster.find_leader().unwrap();
    let count_led_shards = |cluster: &Cluster| {
        list_leaders(cluster).map(|leaders| leaders.iter().filter(|id| **id == successor).count())
    };
    assert_eq!(count_led_shards(&cluster), Some(2));

    let node = cluster.get_node(successor);
    for connection in 0..6000 {
        let thread: ThreadName = format!("project/{connection}").parse().unwrap();
        if node.get_leader(get_thread_shard(&thread, SHARD_COUNT)) == Some(successor) {
            node.handle_connect(
                connection,
                Identity::new_admin("user").into(),
                cdg_wire::Version::LATEST,
            );
            node.handle_frame(
                connection,
                ClientFrame::Open(OpenRequest::new(thread).into()),
            );
        }
    }
    cluster.wait_until("the successor has handed over a shard", |cluster| {
        count_led_shards(cluster) == Some(1)
    });
}

fn get_used_bytes(disk: &SimulatedDisk) -> u64 {
    let names = disk.list_files().unwrap();
    names
        .iter()
        .map(|name| disk.open_file(name).unwrap().get_length().unwrap())
        .sum()
}

#[test]
fn a_full_node_applies_erasures_and_resumes_once_they_have_freed_space() {
    let mut cluster = start_with_entries(3, 10);
    let full = cluster.find_leader().unwrap() % 3 + 1;
    let disk = cluster.disks[&full].clone();
    disk.set_capacity(get_used_bytes(&disk) + (128 << 10));
    write_entries(&mut cluster, 0..2000);
    let count_unapplied = |cluster: &mut Cluster| {
        cluster
            .get_node(full)
            .get_replication()
            .count_unapplied_erasures()
    };
    assert!(disk.contains_bytes(&create_value(20)) && !disk.contains_bytes(&create_value(1990)));

    // This erasure frees too little space for the entries before it.
    let mut batch = WriteBatch {
        purge: true,
        ..WriteBatch::default()
    };
    batch.put(create_key(20), "redacted");
    batch.put(create_key(5), create_value(5));
    cluster.run_request(create_write(batch));
    cluster.wait_until("the value is erased", |cluster| {
        assert_ne!(count_unapplied(cluster), 0);
        !disk.contains_bytes(&create_value(20))
    });
    assert!(!cluster.nodes[&full].is_readable(SHARD));

    let mut batch = WriteBatch::default();
    batch.delete_range(create_key(10), create_key(2000));
    cluster.run_request(create_write(batch));
    wait_for_entries(&mut cluster, 10);
    cluster.wait_until("no erasure is unapplied", |cluster| {
        count_unapplied(cluster) == 0
    });
}

#[test]
fn an_acknowledged_erasure_is_pending_until_every_disk_has_applied_it() {
    let mut cluster = start_with_entries(3, 50);
    let mut batch = WriteBatch::default();
    batch.delete_range(create_key(1), create_key(2));
    cluster.run_request(create_write(batch));
    let is_erased = |cluster: &mut Cluster| {
        let is_pending = cluster.nodes.values_mut().any(|node| {
            node.get_metrics().storage.pending_erasure_count > 0
                || node.get_replication().count_unapplied_erasures() > 0
        });
        assert!(
            is_pending
                || !cluster
                    .disks
                    .values()
                    .any(|disk| disk.contains_bytes(&create_value(1)))
        );
        !is_pending
    };
    cluster.wait_until("no erasure is pending", is_erased);

    cluster.nodes.retain(|&id, _| id == 1);
    cluster.wait_until("the isolated node cannot rule out an erasure", |cluster| {
        !is_erased(cluster)
    });
}

/// Returns whether the leader's change feed is complete, and whether `cursor` can be used.
fn check_feed(cluster: &mut Cluster, cursor: FeedCursor) -> (bool, bool) {
    let node = cluster.get_node(cluster.find_leader().unwrap());
    let reader = &mut node.create_reader(SHARD);
    let (since, start) = (Some(cursor), Vec::new());
    let page = (RevisionRequest { since, start }).read_page(reader, SHARD, 100);
    let write_term = node.get_replication().get_last_write_term(SHARD);
    (
        read_feed_term(reader, SHARD).unwrap() >= write_term,
        !page.unwrap().has_invalid_cursor,
    )
}

fn read_feed_head(cluster: &mut Cluster) -> FeedCursor {
    let node = cluster.get_node(cluster.find_leader().unwrap());
    let head = FeedCursor::read_head(&mut node.create_reader(SHARD), SHARD);
    head.unwrap().unwrap()
}

#[test]
fn a_leader_without_marks_invalidates_the_earlier_feed_cursors() {
    let restart_leader = |cluster: &mut Cluster| {
        cluster.start_node(cluster.find_leader().unwrap()).unwrap();
        cluster.wait_until_healthy();
    };
    for node_count in [1, 3] {
        let cluster = &mut start_with_entries(node_count, 1);
        let cursor = read_feed_head(cluster);
        restart_leader(cluster);
        write_entries(cluster, 1..2);
        assert_eq!(check_feed(cluster, cursor), (true, true));

        // A direct proposal has no marks, like that of an earlier build.
        restart_leader(cluster);
        cluster.wait_until("the leader accepts the proposal", |cluster| {
            let leader = cluster.get_node(cluster.find_leader().unwrap());
            (leader.get_replication())
                .propose(SHARD, create_batch(2).encode())
                .is_ok()
        });
        wait_for_entries(cluster, 3);
        assert!(!check_feed(cluster, cursor).0);
        restart_leader(cluster);
        assert!(!check_feed(cluster, cursor).0);
        write_entries(cluster, 3..4);
        assert_eq!(check_feed(cluster, cursor), (true, false));
        let cursor = read_feed_head(cluster);
        assert_eq!(check_feed(cluster, cursor), (true, true));
    }
}
