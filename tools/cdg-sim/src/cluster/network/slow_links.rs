//! Syncs over a client link with a rate, a delay, a queue and outages. Each must finish within bounds
//! of time and bytes that follow from the link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options, Writer};
use cdg_delta::{Chunk, FileMode, Role};
use cdg_graph::ActorId;
use cdg_host::ConnectionId;
use cdg_node::NodeConfig;
use cdg_sync::{
    ClientConfig, ClientOutput, LinkStatus, MemoryStore, ReplicaStore, SocketId, SyncClient,
    SyncError, SyncTimeout, Until,
};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

use crate::cluster::{
    Cluster, ClusterOptions, Notification, SocketEvent, StopMode, format_address,
};

const STEP_MS: u64 = 10;
const PACKET_BYTES: usize = 1400;
const OUTAGE_PERIOD_MS: u64 = 17_000;
const OUTAGE_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outages {
    None,
    /// Connections resume afterwards.
    Silent,
    /// Each outage resets all connections.
    Resetting,
    /// Each outage also kills the client, and a new one starts on its store.
    Restarting,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    bytes_per_ms: u64,
    round_trip_ms: u64,
    queue_ms: u64,
    outages: Outages,
}

/// One direction of a link.
#[derive(Default)]
struct Direction {
    /// What each connection's sender holds, because the queue is full.
    unsent: BTreeMap<ConnectionId, VecDeque<SocketEvent>>,
    /// The packets in the queue or on the wire, with their arrival times.
    packets: VecDeque<(u64, ConnectionId, SocketEvent)>,
    /// The time at which the queue is empty, multiplied by the rate.
    busy_until: u64,
    carried_bytes: u64,
}

impl Direction {
    fn send_event(&mut self, connection: ConnectionId, event: SocketEvent) {
        let unsent = self.unsent.entry(connection).or_default();
        match event {
            SocketEvent::Data(bytes) => unsent.extend(
                bytes
                    .chunks(PACKET_BYTES)
                    .map(|packet| SocketEvent::Data(packet.to_vec())),
            ),
            event => unsent.push_back(event),
        }
    }

    /// Fills the queue from the connections in turn, and returns the packets that have arrived.
    fn take_arrivals(&mut self, link: Link, now_ms: u64) -> Vec<(u64, ConnectionId, SocketEvent)> {
        self.busy_until = self.busy_until.max(now_ms * link.bytes_per_ms);
        while !self.unsent.is_empty()
            && self.busy_until < (now_ms + link.queue_ms) * link.bytes_per_ms
        {
            self.unsent.retain(|&connection, events| {
                let event = events.pop_front().expect("empty buffers are removed");
                self.busy_until += event.get_byte_count() as u64;
                self.carried_bytes += event.get_byte_count() as u64;
                self.packets.push_back((
                    self.busy_until / link.bytes_per_ms + link.round_trip_ms / 2,
                    connection,
                    event,
                ));
                !events.is_empty()
            });
        }
        std::iter::from_fn(|| {
            self.packets
                .pop_front_if(|(arrival_ms, ..)| *arrival_ms <= now_ms)
        })
        .collect()
    }
}

fn start_client(cluster: &mut Cluster, now_ms: u64) -> SyncClient {
    let servers = cluster
        .list_nodes()
        .into_iter()
        .map(format_address)
        .collect();
    let mut client = SyncClient::new(ClientConfig::new(
        servers,
        "user".into(),
        "a/b".parse().unwrap(),
        cluster.get_random().random(),
    ));
    client.start_sync_until(
        now_ms,
        SyncTimeout::Silence(Duration::from_secs(30)),
        Until::Complete,
    );
    client
}

/// Returns the duration of a sync of `store`, and the bytes that the link carried.
fn run_sync(cluster: &mut Cluster, link: Link, store: &mut MemoryStore) -> (u64, u64) {
    let (mut client, start_time) = (start_client(cluster, 0), cluster.get_time());
    let (mut uplink, mut downlink) = (Direction::default(), Direction::default());
    let mut connections = BTreeMap::<SocketId, ConnectionId>::new();
    // The link's clock stands still during an outage.
    let mut link_ms = 0;
    for now_ms in (0..3_600_000).step_by(STEP_MS as usize) {
        while let Some(Notification::Socket { connection, event }) =
            cluster.poll_notification(start_time + Duration::from_millis(now_ms))
        {
            downlink.send_event(connection, event);
        }
        downlink
            .unsent
            .retain(|connection, _| connections.values().any(|open| open == connection));
        if link.outages == Outages::None || now_ms % OUTAGE_PERIOD_MS < OUTAGE_PERIOD_MS - OUTAGE_MS
        {
            link_ms += STEP_MS;
            for (_, connection, event) in uplink.take_arrivals(link, link_ms) {
                cluster.send_to_node(connection, event);
            }
            for (_, connection, event) in downlink.take_arrivals(link, link_ms) {
                let socket = connections
                    .iter()
                    .find(|(_, open)| **open == connection)
                    .map_or(0, |(&socket, _)| socket);
                match event {
                    SocketEvent::Connected => client.handle_connected(socket),
                    SocketEvent::Data(bytes) => client.handle_bytes(socket, &bytes),
                    SocketEvent::Closed => {
                        client.handle_closed(socket, SyncError::Unavailable("closed".into()))
                    }
                }
            }
        } else if link.outages == Outages::Restarting {
            for connection in std::mem::take(&mut connections).into_values() {
                uplink
                    .unsent
                    .insert(connection, [SocketEvent::Closed].into());
            }
            client = start_client(cluster, now_ms);
            continue;
        } else if link.outages == Outages::Resetting {
            connections.keys().for_each(|&socket| {
                client.handle_closed(socket, SyncError::Unavailable("reset".into()))
            });
        }
        client.update_link(|socket| {
            let unsent = connections
                .get(&socket)
                .and_then(|connection| uplink.unsent.get(connection));
            LinkStatus {
                unsent_bytes: unsent
                    .into_iter()
                    .flatten()
                    .map(SocketEvent::get_byte_count)
                    .sum(),
                round_trip_ms: 0,
            }
        });
        client.advance(now_ms, store);
        while let Some(output) = client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    connections.insert(socket, cluster.open_connection(&address));
                }
                ClientOutput::Send { socket, bytes } => {
                    uplink.send_event(connections[&socket], SocketEvent::Data(bytes))
                }
                ClientOutput::Close { socket } => drop(uplink.unsent.insert(
                    connections.remove(&socket).unwrap(),
                    [SocketEvent::Closed].into(),
                )),
                ClientOutput::SyncFinished { result, .. } => {
                    assert!(result.is_ok(), "{result:?} on {link:?}");
                    return (now_ms, uplink.carried_bytes + downlink.carried_bytes);
                }
            }
        }
    }
    panic!("the sync did not finish within an hour on {link:?}");
}

/// Starts a cluster with the limits of a real one, which `configure` may change.
pub(super) fn start_cluster(seed: u64, configure: impl Fn(&mut NodeConfig)) -> Cluster {
    start_sharded_cluster(seed, 3, configure)
}

pub(super) fn start_sharded_cluster(
    seed: u64,
    shard_count: u32,
    configure: impl Fn(&mut NodeConfig),
) -> Cluster {
    let mut cluster = Cluster::new(ClusterOptions {
        seed,
        shard_count,
        ..ClusterOptions::default()
    });
    for node in cluster.list_nodes() {
        cluster.stop_node(node, StopMode::Kill);
        let config = &mut cluster.machines.get_mut(&node).unwrap().config;
        (
            config.replication.max_pending_bytes,
            config.replication.max_retained_bytes,
        ) = (64 << 20, 64 << 20);
        *config = NodeConfig::new(config.replication.clone());
        configure(config);
        cluster.start_node(node);
    }
    assert!(cluster.wait_until(Duration::from_secs(60), |cluster| {
        cluster.get_healthy_status().is_some()
    }));
    cluster
}

/// Returns a store with about a megabyte in items of one size, and its compressed size.
fn create_store(random: &mut StdRng, item_count: usize, is_blob: bool) -> (MemoryStore, u64) {
    let mut document = Document::new(MemorySource::default(), Options::default());
    let mut writer = Writer::new(ActorId(1), "user", MAIN_BRANCH);
    let mut transaction = document.begin_transaction(&mut writer, None, 0).unwrap();
    for index in 0..item_count {
        let text = Alphanumeric.sample_string(random, 1_400_000 / item_count);
        match is_blob {
            true => transaction
                .create_binary_file(&index.to_string(), text.into(), FileMode::Regular)
                .map(drop),
            false => transaction
                .append_message(Role::Tool, &text, None, None)
                .map(drop),
        }
        .unwrap();
    }
    let (commit, mut store) = (transaction.finish(), MemoryStore::default());
    for (_, content) in commit.blobs {
        store.insert_blob(content);
    }
    for chunk in Chunk::encode_all(&commit.runs) {
        store.save_chunk(chunk).unwrap();
    }
    (store, 1_400_000 / 4 * 3)
}

#[test]
fn every_sync_finishes_within_the_bounds_of_its_link() {
    for seed in 0..48 {
        let mut cluster = start_cluster(seed, |_| {});
        let random = cluster.get_random();
        let link = Link {
            bytes_per_ms: [8, 32, 125, 1250][seed as usize % 4],
            round_trip_ms: *[20, 200, 600].choose(random).unwrap(),
            queue_ms: *[100, 1000, 4000].choose(random).unwrap(),
            outages: [
                Outages::None,
                Outages::Silent,
                Outages::Resetting,
                Outages::Restarting,
            ][seed as usize / 4 % 4],
        };
        let (item_count, is_blob) = (*[1, 5, 20, 200].choose(random).unwrap(), random.random());
        let ((mut author, payload_bytes), mut reader) = (
            create_store(random, item_count, is_blob),
            MemoryStore::default(),
        );
        // A reset loses the queue and a piece, and costs a backoff and a handshake.
        let (byte_factor, time_factor) = match link.outages {
            Outages::None => (1.3, 1.3),
            Outages::Silent => (1.3, 1.3 * 17.0 / 12.0),
            Outages::Resetting | Outages::Restarting => (3.0, 6.0),
        };
        let max_bytes = (byte_factor * payload_bytes as f64) as u64;
        let max_duration_ms = (time_factor * payload_bytes as f64) as u64 / link.bytes_per_ms
            + 12 * link.round_trip_ms
            + 500;
        for store in [&mut author, &mut reader] {
            let (duration_ms, byte_count) = run_sync(&mut cluster, link, store);
            assert!(
                duration_ms <= max_duration_ms && byte_count <= max_bytes,
                "seed {seed}, {link:?}: {duration_ms} of {max_duration_ms} ms, {byte_count} of {max_bytes} bytes"
            );
        }
        assert!(reader.read_partial_download().is_none());
        assert_eq!(reader.get_delta_count(), author.get_delta_count());
        for header in author.list_blob_headers().unwrap() {
            let id = &header.list_blobs()[0];
            assert!(reader.read_blob(id) == author.read_blob(id));
        }
    }
}

#[test]
fn blob_download_finishes_although_no_connection_carries_a_whole_piece() {
    let mut cluster = start_cluster(0, |_| {});
    let (mut author, _) = create_store(cluster.get_random(), 1, true);
    let fast_link = Link {
        bytes_per_ms: 1250,
        round_trip_ms: 20,
        queue_ms: 100,
        outages: Outages::None,
    };
    run_sync(&mut cluster, fast_link, &mut author);
    let slow_link = Link {
        bytes_per_ms: 4,
        round_trip_ms: 200,
        queue_ms: 100,
        outages: Outages::Resetting,
    };
    let mut reader = MemoryStore::default();
    run_sync(&mut cluster, slow_link, &mut reader);
    let headers = author.list_blob_headers().unwrap();
    let ids = Vec::from_iter(
        headers
            .iter()
            .flat_map(|header| header.list_blobs().to_vec()),
    );
    assert!(!ids.is_empty());
    for id in &ids {
        assert!(reader.read_blob(id).unwrap() == author.read_blob(id).unwrap());
    }
}
