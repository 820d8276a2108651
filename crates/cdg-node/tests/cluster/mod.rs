//! Nodes on simulated disks, joined by a network without loss or delay, in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cdg_host::store::WriteBatch;
use cdg_node::{
    MAX_ADVANCE_INTERVAL, Node, NodeBuilder, NodeConfig, NodeError, NodeId, NodeOutput, ShardId,
    ShardRequest, ShardResponse,
};
use cdg_storage::SimulatedDisk;
use cdg_wire::Refusal;

pub const SHARD: ShardId = 1;
pub const SHARD_COUNT: u32 = 3;
const MAX_STEP_COUNT: usize = 6000;

#[derive(Default)]
pub struct Cluster {
    pub disks: BTreeMap<NodeId, SimulatedDisk>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub stop_errors: BTreeMap<NodeId, NodeError>,
    response: Option<Result<ShardResponse, Refusal>>,
    pub now: Duration,
    start_count: u64,
}

impl Cluster {
    /// Starts nodes `1..=node_count`, whose [`SHARD`] holds `initial_batches`.
    pub fn start(node_count: NodeId, initial_batches: &[WriteBatch]) -> Self {
        let mut cluster = Self::default();
        cluster
            .disks
            .extend((1..=node_count).map(|id| (id, SimulatedDisk::default())));
        for id in 1..=node_count {
            let mut builder = cluster.create_builder(id).unwrap();
            for batch in initial_batches {
                builder.write_batch(SHARD, batch).unwrap();
            }
            builder.finish().unwrap();
            cluster.start_node(id).unwrap();
        }
        cluster.wait_until_healthy();
        cluster
    }

    pub fn create_builder(&self, id: NodeId) -> Result<NodeBuilder, NodeError> {
        NodeBuilder::new(&self.get_config(id), Arc::new(self.disks[&id].clone()), id)
    }

    /// Starts node `id`, after killing it if it is running.
    pub fn start_node(&mut self, id: NodeId) -> Result<(), NodeError> {
        self.nodes.remove(&id);
        self.start_count += 1;
        let disk = Arc::new(self.disks[&id].clone());
        self.nodes
            .insert(id, Node::open(self.get_config(id), disk, self.start_count)?);
        Ok(())
    }

    pub fn get_node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        for _ in 0..MAX_STEP_COUNT {
            self.run_step();
            if condition(self) {
                return;
            }
        }
        panic!("timeout while waiting until {description}");
    }

    pub fn wait_until_healthy(&mut self) {
        self.wait_until("the cluster is healthy", |cluster| {
            let mut statuses = cluster.nodes.values().map(Node::get_status);
            statuses.all(|status| status.is_healthy && status.is_balanced)
        });
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        let mut ids = self.nodes.keys().copied();
        ids.find(|id| self.nodes[id].get_leader(SHARD) == Some(*id))
    }

    pub fn send_request(
        &mut self,
        id: NodeId,
        request: ShardRequest,
    ) -> Result<ShardResponse, Refusal> {
        self.get_node(id).handle_request(0, request);
        self.wait_until("the node responds", |cluster| cluster.response.is_some());
        self.response.take().unwrap()
    }

    /// Sends `request` to the current leader until it succeeds.
    pub fn run_request(&mut self, request: ShardRequest) -> ShardResponse {
        let mut response = None;
        self.wait_until("the request succeeds", |cluster| {
            let leader = cluster.find_leader();
            response = leader.and_then(|id| cluster.send_request(id, request.clone()).ok());
            response.is_some()
        });
        response.unwrap()
    }

    fn get_config(&self, id: NodeId) -> NodeConfig {
        let seeds = self.disks.keys().map(|id| (*id, format!("address-{id}")));
        NodeConfig::new_tiny(cdg_replication::Config {
            shard_count: SHARD_COUNT,
            max_retained_bytes: 2048,
            transfer_chunk_bytes: 512,
            ..cdg_replication::Config::new(1, id, seeds.collect())
        })
    }

    fn run_step(&mut self) {
        self.now += MAX_ADVANCE_INTERVAL;
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            let now = self.now;
            self.get_node(id).advance(now);
            while let Some(output) = self.nodes.get_mut(&id).and_then(Node::poll_output) {
                self.process_output(id, output);
            }
        }
    }

    fn process_output(&mut self, id: NodeId, output: NodeOutput) {
        match output {
            NodeOutput::SendPacket { peer, packet, .. } => match self.nodes.get_mut(&peer) {
                Some(node) => node.handle_packet(packet.concat().into()).unwrap(),
                None => self.get_node(id).handle_peer_disconnected(peer),
            },
            NodeOutput::SendProbe { .. } => {}
            NodeOutput::RunJob(job) => self.get_node(id).handle_job_result(job.run()),
            NodeOutput::Response { result, .. } => {
                assert!(
                    self.response.replace(result).is_none(),
                    "duplicate response"
                );
            }
            NodeOutput::Stopped(error) => {
                self.nodes.remove(&id);
                self.stop_errors.insert(id, error);
            }
            NodeOutput::SendFrame { .. }
            | NodeOutput::Close { .. }
            | NodeOutput::Forward { .. } => {}
        }
    }
}
