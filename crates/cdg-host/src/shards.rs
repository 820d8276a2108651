//! The host's side of replication: leadership, proposals and read indexes of each shard.

use std::collections::VecDeque;
use std::mem;
use std::ops::{Index, IndexMut};

use cdg_wire::{OpenRequest, Refusal, Request, ShardId};

use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::keys::write_erasure_version;
use crate::outbox::{HostOutput, Outbox};
use crate::store::WriteBatch;
use crate::{ConnectionId, ThreadId};

pub(crate) const NO_LEADER_RETRY_DELAY_MS: u32 = 50;
/// Writes to one shard share a proposal up to this size.
const MAX_MERGED_BYTES: usize = 128 << 10;
/// Raft may drop a read index request without notice.
const READ_INDEX_TIMEOUT_MS: u64 = 1000;

/// What replication knows about a shard. Addresses are those that clients connect to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardRoute {
    /// `None` if the leader is unknown or is this node.
    pub leader: Option<String>,
    /// The other reachable replicas. Only the leader needs them.
    pub followers: Vec<String>,
    /// The follower that campaigns first if the leader fails.
    pub successor: Option<String>,
    /// Whether this node holds a recovered, complete replica.
    pub is_readable: bool,
}

/// What to do when a proposal is applied.
pub(crate) enum Completion {
    /// Commit the thread's oldest pending write.
    Thread(ThreadId),
    /// Check later uploads for the fingerprint that request `id` has written.
    Fingerprint {
        connection: ConnectionId,
        id: u64,
        project: String,
    },
    /// Answer request `id`. This empty write was proposed after the write of that request was applied.
    Barrier { connection: ConnectionId, id: u64 },
    /// End the shard's oldest pending deletion of a thread, which request `id` has written.
    Deletion { connection: ConnectionId, id: u64 },
    /// Continue request `id`, whose thread an earlier write has deleted. This write is empty.
    RepeatedDeletion { connection: ConnectionId, id: u64 },
    /// End a write of the sweeper: the change of a policy by `request`, or the shard's oldest pending deletion.
    Retention {
        request: Option<(ConnectionId, u64)>,
        is_deletion: bool,
    },
    /// End a task of a blob request.
    Blobs(u64),
}

/// What to do when a quorum has confirmed that the applied state is current.
pub(crate) enum ConfirmedRead {
    Client(ConnectionId, ClientRead),
    /// Run a task of a blob request.
    Blobs(u64),
}

pub(crate) enum ClientRead {
    Barrier { id: u64 },
    CursorCheck(Box<OpenRequest>),
    Refusal(Refusal),
    Request { id: u64, request: Request },
}

/// The proposal that a shard's small writes join until the driver polls for it.
struct OpenProposal {
    id: u64,
    byte_count: usize,
    batch: WriteBatch,
}

impl OpenProposal {
    fn into_output(self, shard: ShardId) -> HostOutput {
        HostOutput::Propose {
            shard,
            proposal: self.id,
            batch: self.batch,
        }
    }
}

pub(crate) struct ProposedWrite {
    /// The proposal that holds the write.
    id: u64,
    pub byte_count: usize,
    pub completion: Completion,
}

struct ReadRequest {
    id: u64,
    deadline_ms: u64,
    /// The number of reads that were queued before the request. Later ones need a new request.
    read_count: usize,
}

#[derive(Default)]
pub(crate) struct Shard {
    pub route: ShardRoute,
    pub is_leader: bool,
    /// Counts the losses of leadership, which outdate the reads of a running job.
    pub leadership_epoch: u64,
    open_proposal: Option<OpenProposal>,
    proposals: VecDeque<ProposedWrite>,
    reads: Vec<ConfirmedRead>,
    read_request: Option<ReadRequest>,
}

impl Shard {
    pub fn create_redirect(&self) -> Refusal {
        match &self.route.leader {
            Some(address) => Refusal::Redirect {
                address: address.clone(),
            },
            None => Refusal::Retry {
                delay_ms: NO_LEADER_RETRY_DELAY_MS,
                reason: "the shard has no leader".into(),
            },
        }
    }

    pub fn check_leader(&self) -> Result<(), Refusal> {
        if self.is_leader {
            Ok(())
        } else {
            Err(self.create_redirect())
        }
    }
}

pub(crate) struct ShardTable {
    shards: Vec<Shard>,
    /// The source of proposal and read request IDs.
    last_operation_id: u64,
    /// The shards with an open proposal.
    proposing_shards: Vec<ShardId>,
}

impl Index<ShardId> for ShardTable {
    type Output = Shard;

    fn index(&self, shard: ShardId) -> &Shard {
        &self.shards[shard as usize]
    }
}

impl IndexMut<ShardId> for ShardTable {
    fn index_mut(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[shard as usize]
    }
}

impl ShardTable {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shards: (0..shard_count).map(|_| Shard::default()).collect(),
            last_operation_id: 0,
            proposing_shards: Vec::new(),
        }
    }

    pub fn get(&self, shard: ShardId) -> Option<&Shard> {
        self.shards.get(shard as usize)
    }

    /// Ends the leadership of `shard`. Returns its writes and reads, which will never complete.
    pub fn step_down(
        &mut self,
        outbox: &mut Outbox,
        shard: ShardId,
    ) -> (VecDeque<ProposedWrite>, Vec<ConfirmedRead>) {
        let follower = Shard {
            route: self[shard].route.clone(),
            leadership_epoch: self[shard].leadership_epoch + 1,
            ..Shard::default()
        };
        let leader = mem::replace(&mut self[shard], follower);
        self.proposing_shards.retain(|&other| other != shard);
        outbox.outputs.retain(|output| match output {
            HostOutput::Propose { shard: other, .. }
            | HostOutput::ReadIndex { shard: other, .. } => *other != shard,
            _ => true,
        });
        (leader.proposals, leader.reads)
    }

    /// Returns the size that the write counts until it is applied.
    pub fn propose_batch(
        &mut self,
        outbox: &mut Outbox,
        shard: ShardId,
        mut batch: WriteBatch,
        completion: Completion,
    ) -> usize {
        if batch.purge {
            write_erasure_version(&mut batch);
        }
        let state = &mut self.shards[shard as usize];
        let byte_count = batch.get_byte_count() + 2 * ENTRY_OVERHEAD_BYTES;
        let id = match &mut state.open_proposal {
            Some(open)
                if open.byte_count + byte_count <= MAX_MERGED_BYTES
                    && open.batch.purge == batch.purge =>
            {
                open.batch.operations.extend(batch.operations);
                open.byte_count += byte_count;
                open.id
            }
            open => {
                self.last_operation_id += 1;
                match open.replace(OpenProposal {
                    id: self.last_operation_id,
                    byte_count,
                    batch,
                }) {
                    Some(previous) => outbox.outputs.push_back(previous.into_output(shard)),
                    None => self.proposing_shards.push(shard),
                }
                self.last_operation_id
            }
        };
        state.proposals.push_back(ProposedWrite {
            id,
            byte_count,
            completion,
        });
        byte_count
    }

    pub fn take_open_proposal(&mut self) -> Option<HostOutput> {
        let shard = self.proposing_shards.pop()?;
        Some(
            self.shards[shard as usize]
                .open_proposal
                .take()?
                .into_output(shard),
        )
    }

    /// Removes the oldest write of the applied `proposal`, if it has one left.
    pub fn pop_applied_write(&mut self, shard: ShardId, proposal: u64) -> Option<ProposedWrite> {
        let write = (self[shard].proposals).pop_front_if(|oldest| oldest.id <= proposal)?;
        assert_eq!(write.id, proposal, "shard {shard} skipped a proposal");
        Some(write)
    }

    /// Keeps `read` until a read index that is requested after this call is confirmed.
    pub fn queue_read(
        &mut self,
        outbox: &mut Outbox,
        now_ms: u64,
        shard: ShardId,
        read: ConfirmedRead,
    ) {
        self[shard].reads.push(read);
        self.request_read_index(outbox, now_ms, shard);
    }

    /// Requests a read index if reads of `shard` wait for one, and none is outstanding.
    pub fn request_read_index(&mut self, outbox: &mut Outbox, now_ms: u64, shard: ShardId) {
        let state = &mut self.shards[shard as usize];
        if state.read_request.is_none() && !state.reads.is_empty() {
            self.last_operation_id += 1;
            let id = self.last_operation_id;
            let deadline_ms = now_ms + READ_INDEX_TIMEOUT_MS;
            state.read_request = Some(ReadRequest {
                id,
                deadline_ms,
                read_count: state.reads.len(),
            });
            outbox
                .outputs
                .push_back(HostOutput::ReadIndex { shard, request: id });
        }
    }

    pub fn retry_read_requests(&mut self, outbox: &mut Outbox, now_ms: u64) {
        for shard in 0..self.shards.len() as ShardId {
            let request = &mut self[shard].read_request;
            if request
                .take_if(|request| request.deadline_ms <= now_ms)
                .is_some()
            {
                self.request_read_index(outbox, now_ms, shard);
            }
        }
    }

    /// Removes the reads that the confirmed `request` covers.
    pub fn take_confirmed_reads(&mut self, shard: ShardId, request: u64) -> Vec<ConfirmedRead> {
        let state = &mut self[shard];
        let confirmed = state.read_request.take_if(|pending| pending.id == request);
        let read_count = confirmed.map_or(0, |confirmed| confirmed.read_count);
        state.reads.drain(..read_count).collect()
    }
}
