//! The host's output queue.

use std::collections::VecDeque;

use cdg_wire::{Refusal, Request, Response, ServerFrame, ShardId};

use crate::ConnectionId;
use crate::config::HostMetrics;
use crate::store::WriteBatch;

#[derive(Debug)]
pub enum HostOutput {
    Send {
        connection: ConnectionId,
        frame: ServerFrame,
    },
    /// Close the connection after its queued frames. The host ignores later frames from it.
    Close { connection: ConnectionId },
    /// Propose `batch`, in order. If it cannot be proposed, call [`crate::Host::handle_leadership_lost`]
    /// before the next [`crate::Host::poll_output`].
    Propose {
        shard: ShardId,
        proposal: u64,
        batch: WriteBatch,
    },
    /// Send `request` to the node at `address`, on a connection that is marked as final, with the
    /// token of `connection` or else this node's. Then call [`crate::Host::handle_forwarded`], also after a failure.
    Forward {
        id: u64,
        address: String,
        connection: Option<ConnectionId>,
        request: Request,
    },
    /// Confirm leadership with a quorum, then call [`crate::Host::handle_read_confirmed`].
    ReadIndex { shard: ShardId, request: u64 },
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub outputs: VecDeque<HostOutput>,
    pub metrics: HostMetrics,
}

impl Outbox {
    pub fn send_frame(&mut self, connection: ConnectionId, frame: ServerFrame) {
        self.outputs
            .push_back(HostOutput::Send { connection, frame });
    }

    pub fn send_response(
        &mut self,
        connection: ConnectionId,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        if let Err(refusal) = &result {
            self.count_refusal(refusal);
        }
        self.send_frame(connection, ServerFrame::Response { id, result });
    }

    pub fn count_refusal(&mut self, refusal: &Refusal) {
        match refusal {
            Refusal::Redirect { .. } => self.metrics.redirect_count += 1,
            _ => self.metrics.refusal_count += 1,
        }
    }
}
