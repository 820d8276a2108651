//! A node on a simulated disk, in virtual time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cdg_node::{MAX_ADVANCE_INTERVAL, Node, NodeConfig, NodeId, NodeOutput, create_node};
use cdg_storage::SimulatedDisk;
use cdg_wire::{ClientFrame, Identity, ServerFrame};

const STEPS_PER_FRAME: usize = 3;
const MAX_ELECTION_STEP_COUNT: usize = 100;

pub struct SimulatedNode {
    pub node: Node,
    pub disk: SimulatedDisk,
    now: Duration,
}

fn create_config(id: NodeId, node_count: NodeId) -> NodeConfig {
    let members = (1..=node_count).map(|id| (id, id.to_string())).collect();
    NodeConfig::new_tiny(cdg_replication::Config {
        shard_count: 1,
        ..cdg_replication::Config::new(1, id, members)
    })
}

impl SimulatedNode {
    pub fn create(id: NodeId, node_count: NodeId) -> Self {
        let disk = SimulatedDisk::default();
        create_node(&create_config(id, node_count), Arc::new(disk.clone()), id).unwrap();
        Self::open(id, node_count, disk).unwrap()
    }

    pub fn open(id: NodeId, node_count: NodeId, disk: SimulatedDisk) -> Option<Self> {
        let node = Node::open(create_config(id, node_count), Arc::new(disk.clone()), id).ok()?;
        Some(Self {
            node,
            disk,
            now: Duration::ZERO,
        })
    }

    /// Advances the time, runs the jobs and returns the other outputs.
    pub fn run_step(&mut self) -> Vec<NodeOutput> {
        self.now += MAX_ADVANCE_INTERVAL;
        self.node.advance(self.now);
        let mut outputs = Vec::new();
        while let Some(output) = self.node.poll_output() {
            match output {
                NodeOutput::RunJob(job) => self.node.handle_job_result(job.run()),
                output => outputs.push(output),
            }
        }
        outputs
    }

    /// Serves one connection of an administrator, and returns the replies.
    pub fn serve_frames(
        &mut self,
        frames: impl IntoIterator<Item = ClientFrame>,
    ) -> Vec<ServerFrame> {
        // A node on a damaged directory may never lead.
        for _ in 0..MAX_ELECTION_STEP_COUNT {
            if self.node.get_leader(0).is_some() {
                break;
            }
            self.run_step();
        }
        let mut replies = self.collect_replies();
        self.node.handle_connect(
            1,
            Arc::new(Identity::new_admin("admin")),
            cdg_wire::Version::LATEST,
        );
        let mut frames = VecDeque::from_iter(frames);
        frames.retain(|frame| !matches!(frame, ClientFrame::Hello { .. }));
        while let Some(frame) = frames.pop_front() {
            self.node.handle_frame(1, frame);
            for reply in self.collect_replies() {
                if let ServerFrame::CreditRequest(byte_count) = reply {
                    frames.push_back(ClientFrame::Credit(byte_count));
                }
                replies.push(reply);
            }
        }
        self.node.handle_disconnect(1);
        replies
    }

    fn collect_replies(&mut self) -> Vec<ServerFrame> {
        let outputs = (0..STEPS_PER_FRAME).flat_map(|_| self.run_step());
        outputs
            .filter_map(|output| match output {
                NodeOutput::SendFrame { frame, .. } => Some(frame),
                _ => None,
            })
            .collect()
    }
}
