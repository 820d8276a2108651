//! Three hosts, any number of clients, and the pipes between them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use cdg_delta::{Chunk, Run};
use cdg_host::store::{MemoryShards, WriteBatch};
use cdg_host::{
    ConnectionId, Host, HostConfig, HostJobResult, HostMetrics, HostOutput, ShardRoute,
    WORKER_COUNT, read_stored_chunks, read_thread_chunks,
};
use cdg_sync::{
    ClientConfig, ClientOutput, MemoryStore, SocketId, SyncClient, SyncError, SyncReport,
    SyncTimeout, Until,
};
use cdg_wire::cache_frame::CACHE_SCHEME;
use cdg_wire::negotiation::ClusterHash;
use cdg_wire::{
    ClientDecoder, ClientEncoder, ClientFrame, ClusterIdentity, Identity, OpenRequest, Refusal,
    Request, Response, ServerDecoder, ServerEncoder, ServerFrame, ThreadName, Version,
    get_thread_shard,
};

use crate::bucket::{BucketReader, MemoryBucket};

pub const SHARD_COUNT: u32 = 2;
pub const THREAD: &str = "project/thread";
/// A test token is `USER:ROLE`, for the project of [`THREAD`].
pub const WRITER_TOKEN: &str = "writer:write";
const HOST_COUNT: usize = 3;
/// An address that leads to the leader.
const LOAD_BALANCER: &str = "balancer";
pub const SYNC_TIMEOUT_MS: u64 = 20_000;
pub const SYNC_TIMEOUT: SyncTimeout = SyncTimeout::Deadline(Duration::from_millis(SYNC_TIMEOUT_MS));

pub struct Node {
    pub host: Host,
    pub shards: MemoryShards,
    /// A silent node receives nothing, and its connections stay open.
    pub is_silent: bool,
    /// A lagging node applies nothing.
    pub is_lagging: bool,
    /// The time between two turns of the node.
    pub turn_interval_ms: u64,
    /// What large downloads may still send.
    pub link_bytes: usize,
    /// The results of each busy worker, and the time at which the host gets them.
    job_results: BTreeMap<u8, (u64, Vec<HostJobResult>)>,
}

pub struct Replica {
    pub client: SyncClient,
    pub store: MemoryStore,
    /// While paused, it takes no turn, and its input accumulates.
    pub is_paused: bool,
    /// The version that the nodes take its new connections to offer.
    pub version: Version,
    /// The connection to its cache, and what it has sent there. The test answers.
    pub cache_connection: Option<(SocketId, Vec<u8>)>,
    results: BTreeMap<u64, Result<SyncReport, SyncError>>,
}

#[derive(Default)]
struct Pipe {
    node: usize,
    /// `None` for a raw connection, whose output goes to `World::raw_inputs`.
    client: Option<(usize, SocketId)>,
    input: BytesMut,
    /// The part of the input that has reached the node.
    arrived_input: BytesMut,
    decoder: ServerDecoder,
    encoder: ServerEncoder,
}

/// A connection on which the test sends frames itself.
pub struct RawConnection {
    id: ConnectionId,
    encoder: ClientEncoder,
    decoder: ClientDecoder,
}

pub struct World {
    pub now_ms: u64,
    pub nodes: Vec<Node>,
    pub replicas: Vec<Replica>,
    pub bucket: MemoryBucket,
    pub leader: usize,
    /// Without a quorum, proposals and read indexes wait.
    pub has_quorum: bool,
    /// Clients then know only [`LOAD_BALANCER`], and their other connection attempts get no answer.
    pub is_firewalled: bool,
    /// The time between the snapshot of a job and its result.
    pub job_duration_ms: u64,
    /// The rate of each connection towards its node.
    pub upload_bytes_per_ms: usize,
    /// Whether the nodes leave requests unanswered.
    pub drops_requests: bool,
    pub cluster: ClusterIdentity,
    /// For the clients that are added later.
    pub piece_bytes: usize,
    /// The size of the largest batch that was proposed.
    pub max_batch_bytes: usize,
    /// The requests that nodes have sent to other members, by address. None is answered.
    pub forwarded_requests: Vec<(String, Request)>,
    replication_queue: VecDeque<HostOutput>,
    pipes: BTreeMap<ConnectionId, Pipe>,
    raw_inputs: BTreeMap<ConnectionId, BytesMut>,
    last_connection: ConnectionId,
}

pub fn parse_name(name: &str) -> ThreadName {
    name.parse().unwrap()
}

impl World {
    pub fn new() -> Self {
        Self::with_config(HostConfig {
            shard_count: SHARD_COUNT,
            ..HostConfig::default()
        })
    }

    pub fn new_tiny() -> Self {
        Self::with_config(HostConfig::new_tiny(SHARD_COUNT))
    }

    pub fn with_config(config: HostConfig) -> Self {
        let create_node = |_| Node {
            host: Host::new(config.clone()),
            shards: MemoryShards::default(),
            is_silent: false,
            is_lagging: false,
            turn_interval_ms: 1,
            link_bytes: usize::MAX,
            job_results: BTreeMap::new(),
        };
        let mut world = Self {
            now_ms: 0,
            nodes: (0..HOST_COUNT).map(create_node).collect(),
            replicas: Vec::new(),
            bucket: MemoryBucket::default(),
            leader: 0,
            has_quorum: true,
            is_firewalled: false,
            job_duration_ms: 0,
            upload_bytes_per_ms: usize::MAX,
            drops_requests: false,
            cluster: ClusterIdentity::default(),
            piece_bytes: usize::MAX,
            max_batch_bytes: 0,
            forwarded_requests: Vec::new(),
            replication_queue: VecDeque::new(),
            pipes: BTreeMap::new(),
            raw_inputs: BTreeMap::new(),
            last_connection: 0,
        };
        world.elect_leader(0);
        world
    }

    /// Moves every shard to `leader`. Uncommitted proposals are lost.
    pub fn elect_leader(&mut self, leader: usize) {
        self.replication_queue.clear();
        self.leader = leader;
        for (index, node) in self.nodes.iter_mut().enumerate() {
            for shard in 0..SHARD_COUNT {
                let followers = (0..HOST_COUNT)
                    .filter(|&other| other != leader)
                    .map(|other| other.to_string())
                    .collect();
                node.host.set_route(
                    shard,
                    ShardRoute {
                        leader: (index != leader).then(|| leader.to_string()),
                        followers,
                        successor: None,
                        is_readable: true,
                    },
                );
                node.host.handle_leadership_lost(shard);
                if index == leader {
                    node.host.handle_leadership_gained(shard);
                }
            }
        }
    }

    pub fn restore_backup(&mut self, backup: &MemoryShards) {
        self.cluster.timeline += 1;
        self.cut_connections();
        self.nodes
            .iter_mut()
            .for_each(|node| node.shards = backup.clone());
        (0..HOST_COUNT).for_each(|node| self.elect_leader(node));
    }

    pub fn get_metrics(&self) -> HostMetrics {
        self.nodes[self.leader].host.get_metrics()
    }

    pub fn add_replica(&mut self) -> usize {
        self.add_replica_with(THREAD, WRITER_TOKEN, MemoryStore::default())
    }

    pub fn copy_replica(&mut self, replica: usize) -> usize {
        self.add_replica_with(THREAD, WRITER_TOKEN, self.replicas[replica].store.clone())
    }

    pub fn add_replica_with(&mut self, thread: &str, token: &str, store: MemoryStore) -> usize {
        let servers = match self.is_firewalled {
            true => vec![LOAD_BALANCER.into()],
            false => (0..HOST_COUNT).map(|node| node.to_string()).collect(),
        };
        let config = ClientConfig::new(
            servers,
            token.into(),
            parse_name(thread),
            self.replicas.len() as u64,
        );
        let client = SyncClient::new(ClientConfig {
            piece_bytes: self.piece_bytes,
            ..config
        });
        self.replicas.push(Replica {
            client,
            store,
            is_paused: false,
            version: Version::LATEST,
            cache_connection: None,
            results: BTreeMap::new(),
        });
        self.replicas.len() - 1
    }

    pub fn save_run(&mut self, replica: usize, run: Run) {
        self.replicas[replica]
            .store
            .save_chunk(Chunk::encode(&[run]))
            .unwrap();
        self.replicas[replica].client.handle_saved();
        self.advance_replica(replica);
    }

    pub fn set_live(&mut self, replica: usize, is_live: bool) {
        self.set_live_until(replica, is_live.then_some(Until::Complete));
    }

    pub fn set_live_until(&mut self, replica: usize, until: Option<Until>) {
        self.replicas[replica].client.set_live_until(until);
        self.advance_replica(replica);
    }

    pub fn start_sync(&mut self, replica: usize) -> u64 {
        self.start_sync_until(replica, Until::Complete)
    }

    pub fn start_sync_until(&mut self, replica: usize, until: Until) -> u64 {
        let request =
            self.replicas[replica]
                .client
                .start_sync_until(self.now_ms, SYNC_TIMEOUT, until);
        self.advance_replica(replica);
        request
    }

    pub fn finish_sync(&mut self, replica: usize, request: u64) -> Result<SyncReport, SyncError> {
        self.wait_until(|world| world.replicas[replica].results.contains_key(&request));
        self.replicas[replica].results.remove(&request).unwrap()
    }

    pub fn sync_replica(&mut self, replica: usize) -> Result<SyncReport, SyncError> {
        let request = self.start_sync(replica);
        self.finish_sync(replica, request)
    }

    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + 2 * SYNC_TIMEOUT_MS;
        while !condition(self) {
            assert!(self.now_ms < deadline_ms, "the condition stayed false");
            self.advance_time(1);
        }
    }

    /// Advances a client only on input or at its deadline, so a missing deadline stalls the test.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            self.replicate_outputs();
            (0..HOST_COUNT).for_each(|node| self.advance_node(node));
            for replica in 0..self.replicas.len() {
                if self.is_due(replica) {
                    self.advance_replica(replica);
                }
            }
        }
    }

    fn is_due(&self, replica: usize) -> bool {
        self.replicas[replica]
            .client
            .get_deadline_ms()
            .is_some_and(|deadline_ms| deadline_ms <= self.now_ms)
    }

    pub fn advance_replica(&mut self, index: usize) {
        if self.replicas[index].is_paused {
            return;
        }
        for _ in 0..1000 {
            let Replica { client, store, .. } = &mut self.replicas[index];
            client.advance(self.now_ms, store);
            while let Some(output) = self.replicas[index].client.poll_output() {
                self.run_client_output(index, output);
            }
            if !self.is_due(index) {
                return;
            }
        }
        panic!("the deadline of replica {index} does not advance");
    }

    fn run_client_output(&mut self, replica: usize, output: ClientOutput) {
        let find_pipe = |socket| {
            self.pipes
                .iter()
                .find(|(_, pipe)| pipe.client == Some((replica, socket)))
                .map(|(&id, _)| id)
        };
        match output {
            ClientOutput::Connect { socket, address } if address.starts_with(CACHE_SCHEME) => {
                self.replicas[replica].cache_connection = Some((socket, Vec::new()));
                self.replicas[replica].client.handle_connected(socket);
            }
            ClientOutput::Connect { socket, address } => {
                let node = address.parse().unwrap_or(self.leader);
                if self.is_firewalled && address != LOAD_BALANCER {
                    return;
                }
                let id = self.add_pipe(node, Some((replica, socket)));
                self.replicas[replica].client.handle_connected(socket);
                if !self.nodes[node].is_silent {
                    let hash = ClusterHash::compute(&self.cluster.id);
                    self.deliver_frame(id, &ServerFrame::ClusterHash(hash));
                }
            }
            ClientOutput::Send { socket, bytes } => {
                if let Some(id) = find_pipe(socket) {
                    self.pipes
                        .get_mut(&id)
                        .unwrap()
                        .input
                        .extend_from_slice(&bytes);
                } else if let Some((id, output)) = &mut self.replicas[replica].cache_connection
                    && *id == socket
                {
                    output.extend(bytes);
                }
            }
            ClientOutput::Close { socket } => {
                if let Some(id) = find_pipe(socket) {
                    self.remove_pipe(id);
                }
            }
            ClientOutput::SyncFinished { request, result } => {
                drop(self.replicas[replica].results.insert(request, result))
            }
        }
    }

    fn add_pipe(&mut self, node: usize, client: Option<(usize, SocketId)>) -> ConnectionId {
        self.last_connection += 1;
        self.pipes.insert(
            self.last_connection,
            Pipe {
                node,
                client,
                ..Pipe::default()
            },
        );
        self.last_connection
    }

    /// Returns the replica at the pipe's end.
    fn remove_pipe(&mut self, id: ConnectionId) -> Option<usize> {
        let pipe = self.pipes.remove(&id)?;
        self.nodes[pipe.node].host.handle_disconnect(id);
        let (replica, socket) = pipe.client?;
        self.replicas[replica]
            .client
            .handle_closed(socket, SyncError::Unavailable("connection closed".into()));
        Some(replica)
    }

    pub fn list_open_sockets(&self, replica: usize) -> Vec<SocketId> {
        let clients = self.pipes.values().filter_map(|pipe| pipe.client);
        clients
            .filter_map(|(index, socket)| (index == replica).then_some(socket))
            .collect()
    }

    pub fn cut_connections(&mut self) {
        for id in self.pipes.keys().copied().collect::<Vec<_>>() {
            if let Some(replica) = self.remove_pipe(id) {
                self.advance_replica(replica);
            }
        }
    }

    fn replicate_outputs(&mut self) {
        while let Some(output) = self.replication_queue.pop_front_if(|_| self.has_quorum) {
            for (index, node) in self
                .nodes
                .iter_mut()
                .enumerate()
                .filter(|(_, node)| !node.is_lagging)
            {
                match &output {
                    HostOutput::Propose {
                        shard,
                        proposal,
                        batch,
                    } => {
                        let batch = WriteBatch::decode(&batch.encode()).unwrap();
                        self.max_batch_bytes = self.max_batch_bytes.max(batch.get_byte_count());
                        node.shards.apply(*shard, &batch);
                        node.host.handle_applied(
                            *shard,
                            (index == self.leader).then_some(*proposal),
                            &batch,
                        );
                    }
                    HostOutput::ReadIndex { shard, request } if index == self.leader => {
                        node.host.handle_read_confirmed(*shard, *request);
                    }
                    _ => {}
                }
            }
        }
    }

    fn advance_node(&mut self, index: usize) {
        let Node {
            host,
            shards,
            is_silent: false,
            turn_interval_ms,
            link_bytes,
            job_results,
            ..
        } = &mut self.nodes[index]
        else {
            return;
        };
        if !self.now_ms.is_multiple_of(*turn_interval_ms) {
            return;
        }
        host.set_cluster(self.cluster);
        host.handle_tick(self.now_ms);
        for (&id, pipe) in self.pipes.iter_mut().filter(|(_, pipe)| pipe.node == index) {
            let byte_count = pipe.input.len().min(self.upload_bytes_per_ms);
            pipe.arrived_input.unsplit(pipe.input.split_to(byte_count));
            while let Some(frame) = pipe.decoder.decode_frame(&mut pipe.arrived_input).unwrap() {
                match frame {
                    ClientFrame::Hello { token, version } => {
                        let (user, role) = token.split_once(':').unwrap();
                        let identity = match user {
                            cdg_wire::NODE_USER => Identity::new_node(),
                            _ => Identity {
                                user: user.into(),
                                roles: [("project".to_owned(), role.parse().unwrap())].into(),
                            },
                        };
                        host.handle_connect(
                            id,
                            Arc::new(identity),
                            (pipe.client)
                                .map_or(version, |(replica, _)| self.replicas[replica].version),
                        );
                    }
                    ClientFrame::Request { .. } if self.drops_requests => {}
                    frame => host.handle_frame(id, frame),
                }
            }
        }
        loop {
            *link_bytes = link_bytes.saturating_sub(host.run_deferred_work(*link_bytes));
            for worker in 0..WORKER_COUNT {
                job_results.entry(worker).or_insert_with(|| {
                    let results = host
                        .poll_jobs(worker)
                        .into_iter()
                        .map(|job| job.run(&mut BucketReader(shards, &self.bucket)));
                    (self.now_ms + self.job_duration_ms, results.collect())
                });
            }
            job_results.retain(|_, (_, results)| !results.is_empty());
            let finished =
                Vec::from_iter(job_results.extract_if(.., |_, (end_ms, _)| *end_ms <= self.now_ms));
            if finished.is_empty() {
                break;
            }
            for result in finished.into_iter().flat_map(|(_, (_, results))| results) {
                host.handle_job_result(result);
            }
        }
        let mut woken_replicas = Vec::new();
        while let Some(output) = self.nodes[index].host.poll_output() {
            match output {
                HostOutput::Send { connection, frame } => {
                    woken_replicas.extend(self.deliver_frame(connection, &frame))
                }
                HostOutput::Close { connection } => {
                    woken_replicas.extend(self.remove_pipe(connection))
                }
                HostOutput::Forward {
                    address, request, ..
                } => self.forwarded_requests.push((address, request)),
                output => self.replication_queue.push_back(output),
            }
        }
        woken_replicas.dedup();
        woken_replicas
            .into_iter()
            .for_each(|replica| self.advance_replica(replica));
    }

    fn deliver_frame(&mut self, id: ConnectionId, frame: &ServerFrame) -> Option<usize> {
        let (pipe, mut bytes) = (self.pipes.get_mut(&id)?, Vec::new());
        pipe.encoder.encode_frame(frame, &mut bytes);
        let Some((replica, socket)) = pipe.client else {
            self.raw_inputs
                .entry(id)
                .or_default()
                .extend_from_slice(&bytes);
            return None;
        };
        self.replicas[replica].client.handle_bytes(socket, &bytes);
        Some(replica)
    }

    pub fn connect_raw(&mut self, token: &str) -> RawConnection {
        let id = self.add_pipe(self.leader, None);
        let mut connection = RawConnection {
            id,
            encoder: ClientEncoder::default(),
            decoder: ClientDecoder::default(),
        };
        self.exchange_frames(
            &mut connection,
            ClientFrame::Hello {
                token: token.into(),
                version: Version::LATEST,
            },
        );
        connection
    }

    pub fn open_raw_session(&mut self, token: &str) -> RawConnection {
        let mut connection = self.connect_raw(token);
        let open = ClientFrame::Open(OpenRequest::new(parse_name(THREAD)).into());
        assert!(matches!(
            self.exchange_frames(&mut connection, open)[..],
            [.., ServerFrame::Opened(_)]
        ));
        connection
    }

    /// Sends `frame`, and returns every frame that has arrived a few milliseconds later.
    pub fn exchange_frames(
        &mut self,
        connection: &mut RawConnection,
        frame: ClientFrame,
    ) -> Vec<ServerFrame> {
        self.send_frame(connection, frame);
        self.receive_frames(connection)
    }

    pub fn send_frame(&mut self, connection: &mut RawConnection, frame: ClientFrame) {
        let mut bytes = Vec::new();
        connection.encoder.encode_frame(&frame, &mut bytes);
        self.pipes
            .get_mut(&connection.id)
            .unwrap()
            .input
            .extend_from_slice(&bytes);
    }

    pub fn receive_frames(&mut self, connection: &mut RawConnection) -> Vec<ServerFrame> {
        self.advance_time(5);
        let input = self.raw_inputs.entry(connection.id).or_default();
        let frames = std::iter::from_fn(|| connection.decoder.decode_frame(input).unwrap());
        frames
            .filter(|frame| !matches!(frame, ServerFrame::CreditRequest(_)))
            .collect()
    }

    pub fn send_request(&mut self, token: &str, request: Request) -> Result<Response, Refusal> {
        let mut connection = self.connect_raw(token);
        match self
            .exchange_frames(&mut connection, ClientFrame::Request { id: 1, request })
            .remove(0)
        {
            ServerFrame::Response { id: 1, result } => result,
            frame => panic!("unexpected frame {frame:?}"),
        }
    }

    /// Returns the runs of a replica, sorted by ID.
    pub fn list_replica_runs(&self, replica: usize) -> Vec<Run> {
        decode_sorted_runs(self.replicas[replica].store.list_chunks())
    }

    /// Returns the committed runs of [`THREAD`], sorted by ID.
    pub fn list_host_runs(&mut self) -> Vec<Run> {
        decode_sorted_runs(&self.list_host_chunks())
    }

    pub fn list_host_chunks(&mut self) -> Vec<Chunk> {
        let name = parse_name(THREAD);
        read_thread_chunks(
            &mut BucketReader(&self.nodes[self.leader].shards, &self.bucket),
            get_thread_shard(&name, SHARD_COUNT),
            &name,
        )
        .unwrap()
    }

    /// Returns the runs of [`THREAD`] as the leader stores them, before pending redactions.
    pub fn list_stored_runs(&self) -> Vec<Run> {
        let name = parse_name(THREAD);
        let mut shards = BucketReader(&self.nodes[self.leader].shards, &self.bucket);
        decode_sorted_runs(
            &read_stored_chunks(&mut shards, get_thread_shard(&name, SHARD_COUNT), &name).unwrap(),
        )
    }

    /// Syncs every replica twice, and checks that each then holds exactly the host's runs.
    pub fn assert_convergence(&mut self) {
        let replicas = 0..self.replicas.len();
        for replica in replicas.clone().chain(replicas.clone()) {
            self.sync_replica(replica).unwrap();
        }
        let expected = self.list_host_runs();
        for replica in replicas {
            assert!(
                self.list_replica_runs(replica) == expected,
                "replica {replica} differs from the host"
            );
            assert_eq!(self.replicas[replica].store.get_unacknowledged_count(), 0);
        }
    }
}

/// Returns one run for each delta that has its transcript, so that joins make no difference.
fn decode_sorted_runs(chunks: &[Chunk]) -> Vec<Run> {
    let mut runs = Vec::new();
    for chunk in chunks.iter().filter(|chunk| chunk.has_transcript()) {
        let mut unsplit = chunk.decode_runs().unwrap();
        while let Some(run) = unsplit.pop() {
            let (start, end) = (run.header.id.sequence, run.header.get_end_sequence());
            match start.midpoint(end) {
                middle if middle == start => runs.push(run),
                middle => unsplit.extend([run.slice(start..middle), run.slice(middle..end)]),
            }
        }
    }
    runs.sort_by_key(|run| run.header.id);
    runs
}
