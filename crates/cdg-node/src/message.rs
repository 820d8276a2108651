//! The requests and outputs that a node exchanges with its driver.

use bytes::Bytes;
use cdg_host::ConnectionId;
use cdg_host::store::WriteBatch;
use cdg_replication::{Lane, NodeId, ShardId};
use cdg_wire::{Refusal, Request, ServerFrame};

use crate::link_window::Probe;
use crate::scans::Page;
use crate::{Job, NodeError};

#[derive(Debug)]
pub enum NodeOutput {
    SendFrame {
        connection: ConnectionId,
        frame: ServerFrame,
    },
    /// Close `connection` after its queued frames. Later frames from it are ignored.
    Close { connection: ConnectionId },
    /// Deliver the concatenation of the parts in `packet`. Loss, duplication and reordering are safe.
    SendPacket {
        peer: NodeId,
        lane: Lane,
        packet: Vec<Bytes>,
    },
    /// Send `probe` behind the packets of [`Lane::Log`]. The peer's driver returns it at once with its
    /// own time, for [`Node::handle_echo`](crate::Node::handle_echo). Loss is safe.
    SendProbe { peer: NodeId, probe: Probe },
    /// See [`cdg_host::HostOutput::Forward`].
    Forward {
        id: u64,
        address: String,
        connection: Option<ConnectionId>,
        request: Request,
    },
    /// Run the job, and pass its result to [`Node::handle_job_result`](crate::Node::handle_job_result).
    RunJob(Job),
    /// The only answer to a [`ShardRequest`]. A refused write may still commit.
    Response {
        request_id: u64,
        result: Result<ShardResponse, Refusal>,
    },
    /// The node cannot continue, and the process must exit.
    Stopped(NodeError),
}

/// Direct access to a shard on its leader, for data that the host does not manage, and for backups.
#[derive(Clone)]
pub enum ShardRequest {
    Write {
        shard: ShardId,
        batch: WriteBatch,
    },
    /// Reads a page that includes every write committed before the request.
    Scan {
        shard: ShardId,
        start: Bytes,
        /// Exclusive. `None` is the end of the shard.
        end: Option<Bytes>,
        /// The page ends with the first entry that reaches this size.
        max_bytes: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShardResponse {
    Written,
    Page(Page),
}

impl ShardRequest {
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Write { shard, .. } | Self::Scan { shard, .. } => *shard,
        }
    }
}
