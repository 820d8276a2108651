//! Storms over node links of a limited rate, beside a live thread. All times are virtual, and nodes
//! and clients take no CPU time, so the results show admission and scheduling alone.

mod caches;
mod invalid_uploads;

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use cdg_delta::{Chunk, FileId, Operation, Role, Run, RunBody, RunHeader, SpliceWriter};
use cdg_graph::{ActorId, DeltaId};
use cdg_host::ConnectionId;
use cdg_node::{NodeConfig, NodeId};
use cdg_sync::{
    ClientConfig, ClientOutput, MemoryStore, ReplicaStore, SocketId, SyncClient, SyncError, Until,
};
use cdg_wire::{ServerEncoder, ServerFrame, get_thread_shard};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;

use super::bandwidth::Bandwidth;
use super::slow_links::{start_cluster, start_sharded_cluster};
use crate::cluster::caches::Caches;
use crate::cluster::{
    CacheOptions, Cluster, Notification, SocketEvent, StopMode, format_address, get_cache_address,
};

const STEP: Duration = Duration::from_micros(250);
const ONE_WAY_DELAY: Duration = Duration::from_millis(1);
const STORM_THREAD: &str = "storm/thread";
const LIVE_INTERVAL_MS: u64 = 10;
/// The time from a replica's last files part to its edit.
const READ_DURATION_MS: u64 = 200;
const MAX_DURATION_MS: u64 = 60_000;

/// The encoded answer to the offer of a backlog.
static EMPTY_INVENTORY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (frame, mut bytes) = (ServerFrame::Inventory { lengths: vec![0] }, Vec::new());
    ServerEncoder::default().encode_frame(&frame, &mut bytes);
    bytes
});

#[derive(Clone, Copy, Debug)]
struct Storm {
    replica_count: u64,
    /// Each replica's backlog has this many keystrokes of about a byte, and a message of this
    /// compressed size.
    keystroke_count: u32,
    transcript_bytes: usize,
    /// The time that a replica takes to encode its backlog, once the host has answered its offer.
    encoding_ms: u64,
    /// The size of the edit that each replica saves once it has all files. A real one has a parent in
    /// every backlog. Unless it is 0, the replica also reads a message then.
    ready_edit_bytes: usize,
    link_bytes_per_second: u64,
    /// A replica does nothing else while it stores what it has received, at this rate.
    store_bytes_per_second: u64,
    /// Whether the storm ends with its last acknowledgement, before its downloads.
    ends_with_uploads: bool,
}

/// Times are milliseconds from the start, for the slowest replica.
#[derive(Debug, Default)]
struct Outcome {
    acknowledged_ms: u64,
    thread_acknowledged_ms: BTreeMap<String, u64>,
    ready_ms: u64,
    message_read_ms: u64,
    rejoined_ms: u64,
    /// The slowest acknowledgement of an edit in another thread of the storm's shard.
    live_ms: u64,
    uploaded_bytes: u64,
    refusal_count: u64,
    remote_validation_count: u64,
    /// The socket writes between each node and replicas, until the last acknowledgement.
    write_counts: BTreeMap<NodeId, u64>,
    /// What the nodes have sent to replicas.
    downloaded_bytes: u64,
    /// The part of that from the nodes that have received uploads.
    host_downloaded_bytes: u64,
    /// How often a cache has left a source, and how many replicas have left their caches.
    avoided_source_count: u64,
    cache_error_count: usize,
}

struct Replica {
    client: SyncClient,
    store: MemoryStore,
    connections: BTreeMap<SocketId, ConnectionId>,
    has_input: bool,
    edit_ms: Option<u64>,
    has_edited: bool,
    message_read_ms: u64,
    /// How long the backlog takes to encode. It is 0 once that has started.
    encoding_ms: u64,
    /// The client sends and receives nothing before this time.
    busy_until_ms: u64,
    store_bytes_per_ms: u64,
    /// The received bytes whose storing has taken no time yet.
    unstored_bytes: u64,
}

impl Replica {
    fn start(cluster: &mut Cluster, thread: &str, store: MemoryStore, encoding_ms: u64) -> Self {
        let servers = cluster
            .list_nodes()
            .into_iter()
            .map(format_address)
            .collect();
        let seed = cluster.get_random().random();
        let config = ClientConfig::new(servers, "user".into(), thread.parse().unwrap(), seed);
        let mut client = SyncClient::new(config);
        client.set_live_until(Some(Until::Files));
        Self {
            client,
            store,
            connections: BTreeMap::new(),
            has_input: true,
            edit_ms: None,
            has_edited: false,
            message_read_ms: 0,
            encoding_ms,
            busy_until_ms: 0,
            store_bytes_per_ms: u64::MAX,
            unstored_bytes: 0,
        }
    }

    fn save_message(&mut self, actor: u64, sequence: u32, text: &str) {
        let message = create_message(actor, sequence, text);
        self.store.save_chunk(Chunk::encode(&[message])).unwrap();
        self.client.handle_saved();
        self.has_input = true;
    }

    fn handle_event(&mut self, now_ms: u64, socket: SocketId, event: SocketEvent) {
        self.has_input = true;
        if matches!(&event, SocketEvent::Data(bytes) if *bytes == *EMPTY_INVENTORY) {
            self.busy_until_ms = now_ms + std::mem::take(&mut self.encoding_ms);
        }
        match event {
            SocketEvent::Connected => self.client.handle_connected(socket),
            SocketEvent::Data(bytes) => {
                self.unstored_bytes += bytes.len() as u64;
                self.client.handle_bytes(socket, &bytes)
            }
            SocketEvent::Closed => self
                .client
                .handle_closed(socket, SyncError::Unavailable("closed".into())),
        }
    }

    /// Returns the connections that the client has opened.
    fn advance(&mut self, cluster: &mut Cluster, now_ms: u64) -> Vec<(ConnectionId, SocketId)> {
        let is_due = self
            .client
            .get_deadline_ms()
            .is_some_and(|time_ms| time_ms <= now_ms);
        let mut opened = Vec::new();
        if now_ms < self.busy_until_ms || !(std::mem::take(&mut self.has_input) || is_due) {
            return opened;
        }
        self.client.advance(now_ms, &mut self.store);
        self.busy_until_ms = now_ms + self.unstored_bytes / self.store_bytes_per_ms;
        self.unstored_bytes %= self.store_bytes_per_ms;
        while let Some(output) = self.client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    let connection = cluster.open_connection(&address);
                    self.connections.insert(socket, connection);
                    opened.push((connection, socket));
                }
                ClientOutput::Send { socket, bytes } => {
                    cluster.send_to_node(self.connections[&socket], SocketEvent::Data(bytes));
                    self.has_input = true;
                }
                ClientOutput::Close { socket } => {
                    cluster.send_to_node(self.connections[&socket], SocketEvent::Closed)
                }
                ClientOutput::SyncFinished { result, .. } => {
                    result.unwrap();
                    self.message_read_ms = now_ms;
                }
            }
        }
        opened
    }
}

fn create_run(actor: u64, sequence: u32, operation: Operation, body: RunBody) -> Run {
    let id = DeltaId::new(ActorId(actor), sequence);
    let parent = sequence
        .checked_sub(1)
        .map(|sequence| DeltaId::new(id.actor, sequence));
    let header = RunHeader {
        id,
        parents: parent.into_iter().collect(),
        branch: "main".into(),
        author: "user".into(),
        time_ms: 0,
        cause: DeltaId::new(id.actor, 0),
        certainty: Default::default(),
        attribution: None,
        operation,
    };
    Run { header, body }
}

fn create_message(actor: u64, sequence: u32, text: &str) -> Run {
    let operation = Operation::Message {
        role: Role::User,
        external_id: None,
    };
    create_run(actor, sequence, operation, RunBody::from_text(text))
}

fn create_backlog(storm: Storm, actor: u64, random: &mut StdRng) -> MemoryStore {
    // A random letter or digit takes six bits.
    let transcript = Alphanumeric.sample_string(random, 1 + storm.transcript_bytes / 3 * 4);
    let (keys, mut splices) = (
        Alphanumeric.sample_string(random, storm.keystroke_count as usize),
        SpliceWriter::default(),
    );
    for offset in 0..keys.len() {
        splices.push(offset as u32, 0, &keys[offset..=offset]);
    }
    let typing = Operation::Splices {
        file: FileId::Imported([7; 16]),
        count: storm.keystroke_count,
    };
    let runs = [
        create_message(actor, 0, &transcript),
        create_run(actor, 1, typing, splices.finish()),
    ];
    let mut store = MemoryStore::default();
    store.save_chunk(Chunk::encode(&runs)).unwrap();
    store
}

fn find_live_thread(shard_count: u32) -> String {
    let get_shard = |name: &str| get_thread_shard(&name.parse().unwrap(), shard_count);
    let mut names = (0..).map(|index| format!("live/{index}"));
    names
        .find(|name| get_shard(name) == get_shard(STORM_THREAD))
        .unwrap()
}

fn run_storm(storm: Storm, seed: u64, configure: impl Fn(&mut NodeConfig)) -> Outcome {
    run_cached_storm(storm, seed, 0, configure, |_, _| {})
}

/// The replicas use `cache_count` caches in rotation. `inject_faults` gets the time since the start.
fn run_cached_storm(
    storm: Storm,
    seed: u64,
    cache_count: usize,
    configure: impl Fn(&mut NodeConfig),
    inject_faults: impl FnMut(&mut Cluster, u64),
) -> Outcome {
    let threads = vec![STORM_THREAD.to_owned(); storm.replica_count as usize];
    let cluster = start_cluster(seed, configure);
    run_storm_in_threads(storm, &threads, cluster, cache_count, inject_faults)
}

/// `threads` has the thread of each replica. Several threads need `ends_with_uploads`.
fn run_storm_in_threads(
    storm: Storm,
    threads: &[String],
    mut cluster: Cluster,
    cache_count: usize,
    mut inject_faults: impl FnMut(&mut Cluster, u64),
) -> Outcome {
    let options = CacheOptions {
        cache_count,
        ..CacheOptions::default()
    };
    cluster.caches = Caches::new(&mut cluster.environment.scheduler, options);
    cluster.environment.network.bandwidth =
        Some(Bandwidth::new(storm.link_bytes_per_second, ONE_WAY_DELAY));
    let stores = Vec::from_iter(
        (1..=storm.replica_count).map(|actor| create_backlog(storm, actor, cluster.get_random())),
    );
    let mut stores = Some(stores);
    let live_thread = find_live_thread(cluster.get_options().shard_count);
    // The live replica comes first.
    let mut replicas = vec![Replica::start(
        &mut cluster,
        &live_thread,
        MemoryStore::default(),
        0,
    )];
    let (mut sockets, mut outcome) = (
        BTreeMap::<ConnectionId, (usize, SocketId)>::new(),
        Outcome::default(),
    );
    let (origin, mut live_save_times) = (cluster.get_time(), Vec::new());
    // The nodes measure their unloaded links first.
    let start_ms = 1000;
    let delta_count = storm.replica_count * u64::from(storm.keystroke_count + 1);
    for step in 1.. {
        let now_ms = (STEP * step).as_millis() as u64;
        assert!(
            now_ms < MAX_DURATION_MS,
            "{storm:?} has not ended: {outcome:?}"
        );
        while let Some(notification) = cluster.poll_notification(origin + STEP * step) {
            if let Notification::Socket { connection, event } = notification {
                let (index, socket) = sockets[&connection];
                replicas[index].handle_event(now_ms, socket, event);
            }
        }
        for store in stores.take_if(|_| now_ms >= start_ms).into_iter().flatten() {
            let thread = &threads[replicas.len() - 1];
            let mut replica = Replica::start(&mut cluster, thread, store, storm.encoding_ms);
            replica.store_bytes_per_ms = storm.store_bytes_per_second / 1000;
            if let Some(index) = replicas.len().checked_rem(cache_count) {
                replica
                    .client
                    .set_cache(get_cache_address(index).to_string());
            }
            replicas.push(replica);
        }
        if let Some(elapsed_ms) = now_ms.checked_sub(start_ms) {
            inject_faults(&mut cluster, elapsed_ms);
        }
        let live = &mut replicas[0];
        if now_ms >= live_save_times.len() as u64 * LIVE_INTERVAL_MS {
            live.save_message(0, live_save_times.len() as u32, "edit");
            live_save_times.push(now_ms);
        }
        for (index, replica) in replicas.iter_mut().enumerate() {
            let opened = replica.advance(&mut cluster, now_ms).into_iter();
            sockets.extend(opened.map(|(connection, socket)| (connection, (index, socket))));
        }
        let environment = &mut cluster.environment;
        let bandwidth = environment.network.bandwidth.as_mut().unwrap();
        bandwidth.advance(&mut environment.scheduler);

        let (Some(elapsed_ms), [live, replicas @ ..]) =
            (now_ms.checked_sub(start_ms), &mut replicas[..])
        else {
            continue;
        };
        let oldest_ms =
            live_save_times.get(live.store.get_acknowledged_length(ActorId(0)) as usize);
        outcome.live_ms = outcome
            .live_ms
            .max(oldest_ms.map_or(0, |saved_ms| now_ms - saved_ms));
        let mut is_uploading = false;
        for ((replica, thread), actor) in replicas.iter_mut().zip(threads).zip(1..) {
            if replica.store.get_delta_count() >= delta_count
                && storm.ready_edit_bytes > 0
                && now_ms >= *replica.edit_ms.get_or_insert(now_ms + READ_DURATION_MS)
                && !std::mem::replace(&mut replica.has_edited, true)
            {
                let length = storm.ready_edit_bytes / 3 * 4;
                let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(actor), length);
                replica.save_message(actor, storm.keystroke_count + 1, &text);
                let other_actor = ActorId(1 + (actor * 7) % 16 * storm.replica_count / 16);
                let (timeout, message) = (Duration::from_secs(60), DeltaId::new(other_actor, 0));
                (replica.client).fetch_transcripts(now_ms, timeout.into(), vec![message]);
            }
            if !replica.has_edited && replica.store.get_unacknowledged_count() > 0 {
                is_uploading = true;
                (outcome.thread_acknowledged_ms).insert(thread.clone(), elapsed_ms);
            }
        }
        if is_uploading {
            (outcome.acknowledged_ms, outcome.ready_ms) = (elapsed_ms, elapsed_ms);
            (outcome.write_counts).clone_from(&bandwidth.client_write_counts);
        } else if storm.ends_with_uploads {
            break;
        } else if replicas
            .iter()
            .any(|replica| replica.store.get_delta_count() < delta_count)
        {
            outcome.ready_ms = elapsed_ms;
        } else if replicas
            .iter_mut()
            .all(|replica| replica.store.list_pending_transcripts().unwrap().is_empty())
        {
            outcome.rejoined_ms = elapsed_ms;
            break;
        }
    }
    for metrics in cluster.list_metrics() {
        outcome.uploaded_bytes += metrics.host.uploaded_bytes;
        outcome.remote_validation_count += metrics.host.remote_validation_count;
        outcome.refusal_count += metrics.host.refusal_count;
        outcome.downloaded_bytes += metrics.host.downloaded_bytes;
        if metrics.host.uploaded_bytes > 0 {
            outcome.host_downloaded_bytes += metrics.host.downloaded_bytes;
        }
    }
    for metrics in cluster.list_cache_metrics() {
        outcome.avoided_source_count += metrics.failed_peer_count + metrics.slow_source_count;
    }
    let read_times = replicas.iter().map(|replica| replica.message_read_ms);
    outcome.message_read_ms = read_times.max().unwrap().saturating_sub(start_ms);
    let statuses = replicas.iter().map(|replica| replica.client.get_status());
    outcome.cache_error_count = statuses
        .filter(|status| status.cache_error.is_some())
        .count();
    outcome
}

#[test]
fn uploads_go_first_and_live_edits_pass_a_storm() {
    let storm = Storm {
        replica_count: 120,
        keystroke_count: 50_000,
        transcript_bytes: 570_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 400_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let outcome = run_storm(storm, 0, |_| {});
    // The host sends two copies of each upload.
    let link_ms = 2 * outcome.uploaded_bytes * 1000 / storm.link_bytes_per_second;
    assert!(outcome.acknowledged_ms < 2 * link_ms, "{outcome:?}");
    assert!(outcome.live_ms < link_ms / 3, "{outcome:?}");
    assert_eq!(outcome.refusal_count, 0);
    let control = run_storm(storm, 0, |config| {
        config.host.min_large_upload_bytes = usize::MAX
    });
    assert!(
        control.live_ms > 2 * outcome.live_ms,
        "{outcome:?}; without the windows {control:?}"
    );
}

#[test]
fn live_edits_of_another_shard_do_not_wait_for_the_backlog() {
    let storm = Storm {
        replica_count: 80,
        keystroke_count: 50_000,
        transcript_bytes: 570_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 250_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let shard_count = 6;
    let mut cluster = start_sharded_cluster(0, shard_count, |_| {});
    let mut locate_thread = |name: &str| {
        let shard = get_thread_shard(&name.parse().unwrap(), shard_count);
        (shard, cluster.get_node(1).unwrap().get_leader(shard))
    };
    let (live_shard, live_host) = locate_thread(STORM_THREAD);
    let thread = (0..100).map(|index| format!("storm/{index}")).find(|name| {
        let (shard, host) = locate_thread(name);
        shard != live_shard && host == live_host
    });
    let threads = vec![thread.unwrap(); storm.replica_count as usize];
    let outcome = run_storm_in_threads(storm, &threads, cluster, 0, |_, _| {});
    println!("{outcome:?}");
    assert!(outcome.live_ms < 50, "{outcome:?}");
}

#[test]
fn followers_validate_the_uploads_of_a_busy_host() {
    let storm = Storm {
        replica_count: 40,
        keystroke_count: 10_000,
        transcript_bytes: 300_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 400_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let outcome = run_storm(storm, 0, |config| config.host.local_validation_count = 0);
    assert!(outcome.remote_validation_count >= 30, "{outcome:?}");
    let control = run_storm(storm, 0, |config| {
        config.host.local_validation_count = usize::MAX
    });
    assert_eq!(control.remote_validation_count, 0);
    // No request has waited for a heartbeat or for its timeout.
    assert!(
        outcome.acknowledged_ms < control.acknowledged_ms + 30,
        "{outcome:?}; on the host alone {control:?}"
    );
}

#[test]
fn failed_follower_delays_no_commit() {
    let storm = Storm {
        replica_count: 60,
        keystroke_count: 10_000,
        transcript_bytes: 600_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 100_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let outcome = run_storm(storm, 0, |_| {});
    // The host sends two copies of each upload.
    let link_ms = 2 * outcome.uploaded_bytes * 1000 / storm.link_bytes_per_second;
    assert!(outcome.acknowledged_ms < link_ms * 3 / 2, "{outcome:?}");
    for follower_index in 0..2 {
        let mut is_stopped = false;
        let faulty = run_cached_storm(
            storm,
            0,
            0,
            |_| {},
            |cluster, elapsed_ms| {
                if elapsed_ms >= link_ms / 2 && !std::mem::replace(&mut is_stopped, true) {
                    let shard = get_thread_shard(
                        &STORM_THREAD.parse().unwrap(),
                        cluster.get_options().shard_count,
                    );
                    let host = cluster.get_node(1).unwrap().get_leader(shard);
                    let mut followers = cluster.list_nodes();
                    followers.retain(|&node| Some(node) != host);
                    cluster.stop_node(followers[follower_index], StopMode::PowerLoss);
                }
            },
        );
        assert!(
            faulty.live_ms < outcome.live_ms + 100,
            "{faulty:?}; {outcome:?}"
        );
        assert!(faulty.acknowledged_ms < link_ms + 400, "{faulty:?}");
    }
}

#[test]
fn backlogs_smaller_than_a_piece_wait_and_are_not_refused() {
    let storm = Storm {
        replica_count: 200,
        keystroke_count: 15_000,
        transcript_bytes: 170_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 400_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    // The backlogs are three times what a thread may have pending.
    let outcome = run_storm(storm, 0, |config| config.host.max_pending_bytes = 24 << 20);
    assert_eq!(outcome.refusal_count, 0);
    let link_ms = 2 * outcome.uploaded_bytes * 1000 / storm.link_bytes_per_second;
    assert!(outcome.acknowledged_ms < 2 * link_ms, "{outcome:?}");
}

#[test]
fn small_storms_do_not_wait_for_a_large_one() {
    // The replicas of the large storm connect first.
    let replica_counts = [110, 10, 10, 10, 10, 10, 10, 10, 10, 10];
    let threads = Vec::from_iter(
        (replica_counts.iter().enumerate())
            .flat_map(|(index, &count)| vec![format!("storm/{index}"); count]),
    );
    let storm = Storm {
        replica_count: threads.len() as u64,
        keystroke_count: 15_000,
        transcript_bytes: 400_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 200_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let outcome = run_storm_in_threads(storm, &threads, start_cluster(0, |_| {}), 0, |_, _| {});
    assert_eq!(outcome.refusal_count, 0);
    // Several hosts share the threads, so no link carries two copies of all uploads.
    let link_ms = outcome.uploaded_bytes * 1000 / storm.link_bytes_per_second;
    assert!(outcome.acknowledged_ms < 2 * link_ms, "{outcome:?}");
    for &acknowledged_ms in outcome.thread_acknowledged_ms.values().skip(1) {
        assert!(
            acknowledged_ms < outcome.acknowledged_ms * 9 / 10,
            "{outcome:?}"
        );
    }
}

#[test]
fn downloads_keep_the_links_of_all_nodes_busy() {
    let storm = Storm {
        replica_count: 24,
        keystroke_count: 50_000,
        transcript_bytes: 250_000,
        encoding_ms: 0,
        ready_edit_bytes: 0,
        link_bytes_per_second: 30_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: false,
    };
    let outcome = run_storm(storm, 0, |_| {});
    // Three links carry each upload to two followers and to the other replicas.
    let sent_bytes = (storm.replica_count + 1) * outcome.uploaded_bytes;
    let link_ms = sent_bytes * 1000 / (3 * storm.link_bytes_per_second);
    assert!(outcome.rejoined_ms < link_ms * 3 / 2, "{outcome:?}");
    assert!(outcome.ready_ms < outcome.rejoined_ms / 2, "{outcome:?}");
}

#[test]
fn edits_of_ready_replicas_do_not_keep_the_others_on_a_slow_node() {
    let storm = Storm {
        replica_count: 96,
        keystroke_count: 40_000,
        transcript_bytes: 40_000,
        encoding_ms: 0,
        ready_edit_bytes: 2000,
        link_bytes_per_second: 60_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: false,
    };
    let slow_down_host = |cluster: &mut Cluster, elapsed_ms| {
        if elapsed_ms == 1000 {
            let shard_count = cluster.get_options().shard_count;
            let shard = get_thread_shard(&STORM_THREAD.parse().unwrap(), shard_count);
            let host = cluster.get_node(1).unwrap().get_leader(shard).unwrap();
            let bandwidth = cluster.environment.network.bandwidth.as_mut().unwrap();
            (bandwidth.egress_rates).insert(host, storm.link_bytes_per_second / 3);
        }
    };
    let outcome = run_cached_storm(storm, 0, 0, |_| {}, slow_down_host);
    let files_bytes = outcome.uploaded_bytes - storm.replica_count * storm.transcript_bytes as u64;
    let total_rate = storm.link_bytes_per_second * 7 / 3;
    let link_ms = (storm.replica_count - 1) * files_bytes * 1000 / total_rate;
    assert!(outcome.ready_ms < link_ms * 3 / 2, "{link_ms}; {outcome:?}");
}

#[test]
#[ignore = "prints the figures of large storms, and needs several gigabytes"]
fn measure_large_storms() {
    let mixed = Storm {
        replica_count: 300,
        keystroke_count: 50_000,
        transcript_bytes: 570_000,
        encoding_ms: 100,
        ready_edit_bytes: 0,
        link_bytes_per_second: 700_000_000,
        store_bytes_per_second: u64::MAX,
        ends_with_uploads: true,
    };
    let storms = [
        ("mixed uploads", mixed),
        (
            "mixed, 48 replicas",
            Storm {
                replica_count: 48,
                ends_with_uploads: false,
                ..mixed
            },
        ),
        (
            "mixed uploads of 1,000 replicas",
            Storm {
                replica_count: 1000,
                keystroke_count: 15_000,
                transcript_bytes: 171_000,
                encoding_ms: 30,
                ..mixed
            },
        ),
        (
            "typing uploads",
            Storm {
                transcript_bytes: 0,
                keystroke_count: 65_000,
                encoding_ms: 5,
                ..mixed
            },
        ),
        (
            "typing, 120 replicas",
            Storm {
                replica_count: 120,
                transcript_bytes: 0,
                keystroke_count: 65_000,
                encoding_ms: 5,
                ends_with_uploads: false,
                ..mixed
            },
        ),
        (
            "imports",
            Storm {
                replica_count: 60,
                transcript_bytes: 6_000_000,
                ..mixed
            },
        ),
    ];
    for (name, storm) in storms {
        for seed in 0..3 {
            println!("{name}: {:?}", run_storm(storm, seed, |_| {}));
        }
    }
}
