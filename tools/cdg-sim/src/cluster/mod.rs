//! Real nodes on virtual time, simulated disks and a simulated network.
//!
//! Nothing happens between calls: time advances only in [`Cluster::poll_notification`].

mod caches;
mod control;
mod network;
mod process;
mod replacement;
mod scheduler;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_cache::CacheMetrics;
use cdg_host::ConnectionId;
use cdg_host::store::{ShardReader, WriteBatch};
use cdg_node::{
    ClusterStatus, Echo, Node, NodeConfig, NodeError, NodeId, NodeMetrics, Probe, ShardId,
    ShardRequest, ShardResponse, create_node,
};
use cdg_storage::{Disk, DiskFile, SimulatedDisk};
use cdg_wire::negotiation::ClusterHash;
use cdg_wire::{Refusal, ServerEncoder, ServerFrame, Version};
use rand::Rng;
use rand::rngs::StdRng;
use rustc_hash::FxHasher;

use self::caches::Caches;
pub use self::caches::{CacheCondition, CacheOptions, get_cache_address};
pub use self::control::StopMode;
use self::network::Network;
pub use self::network::{LinkState, PacketFaults};
pub use self::process::Conditions;
use self::process::Process;
use self::replacement::DetachedMachine;
pub use self::scheduler::SocketEvent;
use self::scheduler::{End, Event, Input, Scheduler};

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub seed: u64,
    /// The founders have the IDs 1 to `node_count`.
    pub node_count: u64,
    pub shard_count: u32,
    /// The version with which the cluster is created.
    pub version: Version,
    pub max_network_latency: Duration,
    pub max_disk_latency: Duration,
    pub max_retained_bytes: usize,
    pub transfer_bytes_per_tick: usize,
    pub lost_node_ticks: u64,
    pub caches: CacheOptions,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            node_count: 3,
            shard_count: 1,
            version: Version::LATEST,
            max_network_latency: Duration::from_millis(2),
            max_disk_latency: Duration::from_millis(5),
            max_retained_bytes: 2 << 10,
            transfer_bytes_per_tick: 4 << 10,
            lost_node_ticks: 600,
            caches: CacheOptions::default(),
        }
    }
}

/// Something that a client of the cluster observes.
#[derive(Debug)]
pub enum Notification {
    Response {
        request_id: u64,
        result: Result<ShardResponse, Refusal>,
    },
    Socket {
        connection: ConnectionId,
        event: SocketEvent,
    },
}

/// Everything outside the machines.
struct Environment {
    scheduler: Scheduler,
    network: Network,
    notifications: VecDeque<Notification>,
    max_disk_latency: Duration,
}

struct Machine {
    config: NodeConfig,
    disk: SimulatedDisk,
    restart_marker: Arc<dyn DiskFile>,
    process: Option<Process>,
    detached: Option<DetachedMachine>,
    /// A disk error was injected, so the node may refuse to start or stop itself.
    may_fail: bool,
    has_power: bool,
}

pub struct Cluster {
    options: ClusterOptions,
    environment: Environment,
    machines: BTreeMap<NodeId, Machine>,
    caches: Caches,
    /// The last metrics of each process that has ended.
    final_metrics: Vec<NodeMetrics>,
    trace_hasher: FxHasher,
}

/// The keys and values of one shard.
pub type ShardContent = BTreeMap<Vec<u8>, Bytes>;

pub(crate) fn create_batch(content: &ShardContent) -> WriteBatch {
    let mut batch = WriteBatch::default();
    for (key, value) in content {
        batch.put(key.clone(), value.clone());
    }
    batch
}

fn create_restart_marker() -> Arc<dyn DiskFile> {
    let file = SimulatedDisk::default().create_file("marker");
    file.expect("a new disk has no faults").into()
}

pub fn format_address(node: NodeId) -> String {
    format!("node{node}:1")
}

fn parse_address(address: &str) -> Option<NodeId> {
    address
        .strip_prefix("node")?
        .strip_suffix(":1")?
        .parse()
        .ok()
}

impl Cluster {
    /// Creates a cluster and starts its nodes.
    pub fn new(options: ClusterOptions) -> Self {
        let mut scheduler = Scheduler::new(options.seed);
        let mut cluster = Self {
            caches: Caches::new(&mut scheduler, options.caches),
            environment: Environment {
                scheduler,
                network: Network::new(options.max_network_latency),
                notifications: VecDeque::new(),
                max_disk_latency: options.max_disk_latency,
            },
            options,
            machines: BTreeMap::new(),
            final_metrics: Vec::new(),
            trace_hasher: FxHasher::default(),
        };
        for node in 1..=cluster.options.node_count {
            cluster.add_machine(node);
            let nonce = cluster.get_random().random();
            let Machine { config, disk, .. } = &cluster.machines[&node];
            create_node(config, Arc::new(disk.clone()), nonce).expect("the disk is empty");
            cluster.start_node(node);
        }
        cluster
    }

    /// Adds a stopped machine with an empty disk. It is not yet a member.
    pub fn add_machine(&mut self, node: NodeId) {
        let seeds = (1..=self.options.node_count)
            .chain([node])
            .map(|seed| (seed, format_address(seed)));
        let config = NodeConfig::new_tiny(cdg_replication::Config {
            shard_count: self.options.shard_count,
            version: self.options.version,
            max_retained_bytes: self.options.max_retained_bytes,
            max_pending_bytes: 8 << 10,
            transfer_chunk_bytes: 512,
            transfer_bytes_per_tick: self.options.transfer_bytes_per_tick,
            lost_node_ticks: self.options.lost_node_ticks,
            ..cdg_replication::Config::new(1, node, seeds.collect())
        });
        let machine = Machine {
            config,
            disk: SimulatedDisk::default(),
            restart_marker: create_restart_marker(),
            process: None,
            detached: None,
            may_fail: false,
            has_power: false,
        };
        assert!(
            self.machines.insert(node, machine).is_none(),
            "node {node} already exists"
        );
    }

    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    pub fn get_time(&self) -> Duration {
        self.environment.scheduler.now
    }

    pub fn get_random(&mut self) -> &mut StdRng {
        &mut self.environment.scheduler.random
    }

    /// Lists all machines, whether their nodes run or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    /// Returns `None` unless the node is running.
    pub fn get_node(&mut self, node: NodeId) -> Option<&mut Node> {
        Some(&mut self.machines.get_mut(&node)?.process.as_mut()?.node)
    }

    /// Returns the status if all members report the same healthy and balanced cluster.
    pub fn get_healthy_status(&self) -> Option<ClusterStatus> {
        let get_status =
            |node: &NodeId| Some(self.machines.get(node)?.process.as_ref()?.node.get_status());
        self.machines.keys().filter_map(get_status).find(|status| {
            let mut members = status.nodes.iter().map(|member| get_status(&member.id));
            status.is_healthy
                && status.is_balanced
                && members.all(|other| other.as_ref() == Some(status))
        })
    }

    /// Formats each node's view of the cluster, one line a node.
    pub fn format_status(&self) -> String {
        let lines = self.machines.iter().map(|(node, machine)| {
            let Some(process) = &machine.process else {
                return format!("\nnode {node}: stopped");
            };
            let ClusterStatus {
                is_healthy,
                nodes,
                shards,
                ..
            } = process.node.get_status();
            let members: Vec<_> = nodes
                .iter()
                .map(|member| (member.id, member.state, Vec::from_iter(member.conditions)))
                .collect();
            let shards = shards.iter().map(|shard| {
                (
                    shard.leader,
                    &shard.voters,
                    &shard.learners,
                    &shard.witnesses,
                )
            });
            let shards: Vec<_> = shards.collect();
            format!(
                "\nnode {node}: is_healthy {is_healthy}, members {members:?}, shards {shards:?}"
            )
        });
        lines.collect()
    }

    /// Returns a node's local copy of `shard`, or `None` if it is incomplete or damaged.
    pub fn read_shard(&mut self, node: NodeId, shard: ShardId) -> Option<ShardContent> {
        let node = self.get_node(node).filter(|node| node.is_readable(shard))?;
        let mut entries = BTreeMap::new();
        let mut visit = |key: &[u8], value| entries.insert(key.to_vec(), value).is_none();
        node.create_reader(shard)
            .scan(shard, &[], &[u8::MAX], &mut visit)
            .ok()?;
        Some(entries)
    }

    /// Returns the metrics of every past and present process.
    pub fn list_metrics(&self) -> Vec<NodeMetrics> {
        let processes = self
            .machines
            .values()
            .filter_map(|machine| machine.process.as_ref());
        processes
            .map(|process| process.node.get_metrics())
            .chain(self.final_metrics.iter().cloned())
            .collect()
    }

    /// Returns the metrics of every past and present cache.
    pub fn list_cache_metrics(&self) -> Vec<CacheMetrics> {
        self.caches.list_metrics()
    }

    pub fn set_cache_condition(&mut self, index: usize, condition: CacheCondition) {
        self.caches
            .set_condition(&mut self.environment.scheduler, index, condition);
    }

    /// A hash of the content and arrival time of everything that nodes have sent.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace_hasher.finish()
    }

    /// Returns the request ID. A node that is stopped, or stops, never responds.
    pub fn send_request(&mut self, node: NodeId, request: ShardRequest) -> u64 {
        let request_id = self.environment.scheduler.allocate_id();
        self.deliver_input(node, Input::Request(request_id, request));
        request_id
    }

    /// Runs until the next notification, or until the time `deadline`.
    pub fn poll_notification(&mut self, deadline: Duration) -> Option<Notification> {
        while self.environment.notifications.is_empty() {
            match self.environment.scheduler.pop_event(deadline)? {
                Event::Packet {
                    sender,
                    receiver,
                    packet,
                } => {
                    (self.get_time(), &packet).hash(&mut self.trace_hasher);
                    if self.get_node(receiver).is_some() {
                        self.deliver_input(receiver, Input::Packet(packet));
                    } else if self.is_refusing_connections(receiver, sender) {
                        self.deliver_input(sender, Input::PeerDisconnected(receiver));
                    }
                }
                Event::Input {
                    node,
                    process_id,
                    input,
                } => {
                    if self.get_process_id(node) == Some(process_id) {
                        self.deliver_input(node, input);
                    } else {
                        self.deliver_detached_input(node, process_id, input);
                    }
                }
                Event::Forward {
                    receiver,
                    origin,
                    request,
                } => self.deliver_input(receiver, Input::Forward(origin, request)),
                Event::Probe {
                    sender,
                    process_id,
                    receiver,
                    probe,
                } => self.echo_probe(sender, process_id, receiver, probe),
                Event::Restart { node } => {
                    if self
                        .machines
                        .get(&node)
                        .is_some_and(|machine| machine.has_power)
                    {
                        self.start_node(node);
                    }
                }
                Event::Cache(event) => self
                    .caches
                    .handle_event(&mut self.environment.scheduler, event),
                Event::Client { connection, event } => {
                    (self.get_time(), &event).hash(&mut self.trace_hasher);
                    return Some(Notification::Socket { connection, event });
                }
            }
        }
        self.environment.notifications.pop_front()
    }

    /// Runs for `duration`, and drops all notifications.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while self.poll_notification(deadline).is_some() {}
    }

    /// Runs until `condition` holds, and drops all notifications. Returns false after `timeout`.
    #[must_use]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.get_time() + timeout;
        while !condition(self) {
            if self.get_time() >= deadline {
                return false;
            }
            self.run_for(Duration::from_millis(50));
        }
        true
    }

    pub(crate) fn open_connection(&mut self, address: &str) -> ConnectionId {
        if let Some(connection) = self
            .caches
            .open_connection(&mut self.environment.scheduler, address)
        {
            return connection;
        }
        let node = self
            .machines
            .keys()
            .copied()
            .find(|&node| format_address(node) == address);
        let process_id = node.and_then(|node| self.get_process_id(node));
        let Environment {
            scheduler, network, ..
        } = &mut self.environment;
        let connection = scheduler.allocate_id();
        network.add_connection(connection, node.unwrap_or(0), process_id.unwrap_or(0));
        network.send_to_node(scheduler, connection, SocketEvent::Connected);
        let event = process_id.map_or(SocketEvent::Closed, |_| SocketEvent::Connected);
        network.send_to_client(scheduler, connection, event);
        if let Some(node) = node.filter(|_| process_id.is_some()) {
            let cluster_id = self.machines[&node].config.replication.cluster_id;
            let frame = ServerFrame::ClusterHash(ClusterHash::compute(&cluster_id.to_le_bytes()));
            let mut bytes = Vec::new();
            ServerEncoder::default().encode_frame(&frame, &mut bytes);
            network.send_to_client(scheduler, connection, SocketEvent::Data(bytes));
        }
        connection
    }

    pub(crate) fn send_to_node(&mut self, connection: ConnectionId, event: SocketEvent) {
        let Environment {
            scheduler, network, ..
        } = &mut self.environment;
        match self.caches.has_connection(connection) {
            true => self
                .caches
                .send_event(scheduler, End::Replica(connection), event),
            false => network.send_to_node(scheduler, connection, event),
        }
    }

    /// Returns `probe` to the process `process_id` of `sender`, unless `peer` is stopped or paused.
    fn echo_probe(&mut self, sender: NodeId, process_id: u64, peer: NodeId, probe: Probe) {
        let Environment {
            scheduler, network, ..
        } = &mut self.environment;
        let process = self
            .machines
            .get(&peer)
            .and_then(|machine| machine.process.as_ref());
        if let Some(process) = process.filter(|process| !process.conditions.is_paused) {
            let received_us = process.get_clock(scheduler.now).as_micros() as u64;
            let input = Input::Echo(Echo {
                peer,
                probe,
                received_us,
            });
            network.send_event(
                scheduler,
                peer,
                sender,
                Event::Input {
                    node: sender,
                    process_id,
                    input,
                },
            );
        }
    }

    fn get_process_id(&self, node: NodeId) -> Option<u64> {
        Some(self.machines.get(&node)?.process.as_ref()?.id)
    }

    /// Whether the kernel of the stopped `node` answers `peer` with a reset.
    fn is_refusing_connections(&self, node: NodeId, peer: NodeId) -> bool {
        self.machines
            .get(&node)
            .is_some_and(|machine| machine.has_power)
            && self.environment.network.get_link(node, peer) == LinkState::Open
    }

    fn deliver_input(&mut self, node: NodeId, input: Input) {
        self.update_process(node, |process, environment| {
            process.handle_input(environment, input)
        });
    }

    /// Calls `update` if `node` is running, and stops the node if it fails.
    fn update_process(
        &mut self,
        node: NodeId,
        update: impl FnOnce(&mut Process, &mut Environment) -> Result<(), NodeError>,
    ) {
        let _span = tracing::info_span!("node", id = node, time = ?self.get_time()).entered();
        if let Some(Machine {
            process: Some(process),
            ..
        }) = self.machines.get_mut(&node)
            && let Err(error) = update(process, &mut self.environment)
        {
            self.handle_node_error(node, &error);
        }
    }
}
