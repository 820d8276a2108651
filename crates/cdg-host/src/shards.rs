//! The host's side of replication: leadership, proposals and read indexes of each shard.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use cdg_wire::{Refusal, Response, ShardId, ThreadName};

use super::blobs::ShardBlobs;
use super::completion::{Completion, ConfirmedRead};
use super::entry::ENTRY_OVERHEAD_BYTES;
use super::keys::{parse_thread_name, write_erasure_version};
use super::{ConnectionId, Host, HostOutput};
use crate::store::WriteBatch;

const NO_LEADER_RETRY_DELAY_MS: u32 = 50;
/// Writes to one shard share a proposal up to this size.
const MAX_MERGED_BYTES: usize = 128 << 10;
/// Raft may drop a read index request without notice.
const READ_INDEX_TIMEOUT_MS: u64 = 1000;
/// The most barriers and requests of one connection that may wait for a read index.
const MAX_PENDING_READ_COUNT: usize = 1024;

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

struct ProposedWrite {
    /// The proposal that holds the write.
    id: u64,
    byte_count: usize,
    completion: Completion,
}

struct ReadRequest {
    id: u64,
    deadline_ms: u64,
    /// The number of reads that were queued before the request. Later ones need a new request.
    read_count: usize,
}

#[derive(Default)]
pub(super) struct Shard {
    pub route: ShardRoute,
    pub is_leader: bool,
    /// The proposed thread deletions and fingerprints, which the applied state does not show.
    pending_erasure_count: usize,
    /// The threads of those deletions. It is cleared when none is pending.
    pub deleted_threads: Vec<ThreadName>,
    /// Counts the losses of leadership, which outdate the reads of a running job.
    pub leadership_epoch: u64,
    /// The number of batches that this node has applied as a follower.
    pub applied_count: u64,
    /// The fetches that wait for this follower to apply more of the log.
    pub stalled_fetches: BTreeSet<ConnectionId>,
    pub blobs: ShardBlobs,
    open_proposal: Option<OpenProposal>,
    proposals: VecDeque<ProposedWrite>,
    reads: Vec<(ConnectionId, ConfirmedRead)>,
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

impl Host {
    pub fn set_route(&mut self, shard: ShardId, route: ShardRoute) {
        let Some(state) = self.shards.get_mut(shard as usize) else {
            return;
        };
        let was_readable = mem::replace(&mut state.route, route).is_readable;
        if was_readable && !state.route.is_readable && !state.is_leader {
            self.unload_shard(shard);
        }
    }

    /// Starts hosting the shard. Call it only when an entry of the current term, and every earlier
    /// proposal, is applied.
    pub fn handle_leadership_gained(&mut self, shard: ShardId) {
        if self
            .shards
            .get(shard as usize)
            .is_some_and(|state| !state.is_leader)
        {
            self.unload_shard(shard);
            self.shards[shard as usize].is_leader = true;
            self.resume_background_work(shard, Vec::new());
            self.start_blob_maintenance(shard);
        }
    }

    /// Stops hosting the shard: closes its sessions, and forgets its proposals and read requests.
    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        let Some(state) = self
            .shards
            .get_mut(shard as usize)
            .filter(|state| state.is_leader)
        else {
            return;
        };
        let (route, leadership_epoch) = (state.route.clone(), state.leadership_epoch + 1);
        let state = mem::replace(
            state,
            Shard {
                route,
                leadership_epoch,
                ..Shard::default()
            },
        );
        let refusal = state.create_redirect();
        self.proposing_shards.retain(|&other| other != shard);
        self.outbox.outputs.retain(|output| match output {
            HostOutput::Propose { shard: other, .. }
            | HostOutput::ReadIndex { shard: other, .. } => *other != shard,
            _ => true,
        });
        for proposal in state.proposals {
            self.pending_bytes -= proposal.byte_count;
            if let Completion::Erasure { connection, id } = proposal.completion {
                self.answer_request(connection, id, Err(refusal.clone()));
            }
        }
        self.cancel_blob_tasks(shard);
        for (connection, read) in state.reads {
            if !matches!(read, ConfirmedRead::Blobs(_))
                && self.finish_read(connection)
                && let ConfirmedRead::Request { id, .. } = read
            {
                self.answer_request(connection, id, Err(refusal.clone()));
            }
        }
        self.unload_shard(shard);
    }

    fn unload_shard(&mut self, shard: ShardId) {
        let refusal = self.shards[shard as usize].create_redirect();
        for thread in self.threads.list_ids(shard) {
            self.unload_thread(thread, &refusal);
        }
    }

    /// Drops what this follower has read of the threads that the purging `batch` changes.
    fn unload_erased_threads(&mut self, shard: ShardId, batch: &WriteBatch) {
        let refusal = self.shards[shard as usize].create_redirect();
        for operation in &batch.operations {
            if let Some(name) = parse_thread_name(operation.get_fields().1)
                && let Some(thread) = self.threads.find_id(shard, &name)
            {
                self.unload_thread(thread, &refusal);
            }
        }
    }

    pub(super) fn propose_batch(
        &mut self,
        shard: ShardId,
        mut batch: WriteBatch,
        completion: Completion,
    ) {
        if batch.purge {
            write_erasure_version(&mut batch);
        }
        let state = &mut self.shards[shard as usize];
        let byte_count = batch.get_byte_count() + 2 * ENTRY_OVERHEAD_BYTES;
        match completion {
            Completion::Thread(id) => self.threads[id].pending_bytes += byte_count,
            Completion::Erasure { .. } => state.pending_erasure_count += 1,
            Completion::Blobs(_) => {}
        }
        self.pending_bytes += byte_count;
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
                    Some(previous) => self.outbox.outputs.push_back(previous.into_output(shard)),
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
    }

    pub(super) fn take_open_proposal(&mut self) -> Option<HostOutput> {
        let shard = self.proposing_shards.pop()?;
        Some(
            self.shards[shard as usize]
                .open_proposal
                .take()?
                .into_output(shard),
        )
    }

    /// Reports that readers now see `batch`. `proposal` is set if this host proposed it.
    pub fn handle_applied(&mut self, shard: ShardId, proposal: Option<u64>, batch: &WriteBatch) {
        let Some(state) = self.shards.get_mut(shard as usize) else {
            return;
        };
        if !state.is_leader {
            state.applied_count += 1;
            for connection in mem::take(&mut state.stalled_fetches) {
                self.resume_download(connection, None);
            }
            if batch.purge {
                self.unload_erased_threads(shard, batch);
            }
            return;
        }
        while let Some(applied) = self.shards[shard as usize]
            .proposals
            .pop_front_if(|oldest| Some(oldest.id) <= proposal)
        {
            assert_eq!(
                Some(applied.id),
                proposal,
                "shard {shard} skipped a proposal"
            );
            self.pending_bytes -= applied.byte_count;
            match applied.completion {
                Completion::Thread(thread) => self.commit_write(thread, applied.byte_count),
                Completion::Blobs(task) => self.finish_blob_task(task),
                Completion::Erasure { connection, id } => {
                    let state = &mut self.shards[shard as usize];
                    state.pending_erasure_count -= 1;
                    if state.pending_erasure_count == 0 {
                        state.deleted_threads.clear();
                    }
                    self.answer_request(connection, id, Ok(Response::Done));
                }
            }
        }
    }

    /// Runs `read` after a read index that is requested after this call.
    pub(super) fn queue_read(
        &mut self,
        shard: ShardId,
        connection: ConnectionId,
        read: ConfirmedRead,
    ) -> Result<(), Refusal> {
        let Some(state) = self.connections.get_mut(&connection) else {
            return Ok(());
        };
        if state.pending_read_count == MAX_PENDING_READ_COUNT {
            let reason = format!("the connection has {MAX_PENDING_READ_COUNT} unanswered reads");
            return Err(Refusal::Retry {
                delay_ms: NO_LEADER_RETRY_DELAY_MS,
                reason,
            });
        }
        state.pending_read_count += 1;
        self.shards[shard as usize].reads.push((connection, read));
        self.request_read_index(shard);
        Ok(())
    }

    /// As [`Self::queue_read`], for a task of a blob request. It has no connection.
    pub(super) fn queue_blob_read(&mut self, shard: ShardId, task: u64) {
        self.shards[shard as usize]
            .reads
            .push((0, ConfirmedRead::Blobs(task)));
        self.request_read_index(shard);
    }

    fn request_read_index(&mut self, shard: ShardId) {
        let state = &mut self.shards[shard as usize];
        if state.read_request.is_none() && !state.reads.is_empty() {
            self.last_operation_id += 1;
            let id = self.last_operation_id;
            let deadline_ms = self.now_ms + READ_INDEX_TIMEOUT_MS;
            state.read_request = Some(ReadRequest {
                id,
                deadline_ms,
                read_count: state.reads.len(),
            });
            self.outbox
                .outputs
                .push_back(HostOutput::ReadIndex { shard, request: id });
        }
    }

    pub(super) fn retry_read_requests(&mut self) {
        for shard in 0..self.config.shard_count {
            let request = &mut self.shards[shard as usize].read_request;
            if request
                .take_if(|request| request.deadline_ms <= self.now_ms)
                .is_some()
            {
                self.request_read_index(shard);
            }
        }
    }

    /// Reports that a quorum confirmed `request`, and that the log is applied up to its index.
    pub fn handle_read_confirmed(&mut self, shard: ShardId, request: u64) {
        let Some(state) = self.shards.get_mut(shard as usize) else {
            return;
        };
        let Some(confirmed) = state.read_request.take_if(|pending| pending.id == request) else {
            return;
        };
        let reads: Vec<_> = state.reads.drain(..confirmed.read_count).collect();
        for (connection, read) in reads {
            if !matches!(read, ConfirmedRead::Blobs(_)) && !self.finish_read(connection) {
                continue;
            }
            let result = match read {
                ConfirmedRead::Barrier { id } => self.answer_barrier(connection, id),
                ConfirmedRead::Blobs(task) => {
                    self.schedule_blob_task(shard, task);
                    Ok(())
                }
                ConfirmedRead::Refusal(refusal) => Err(refusal),
                ConfirmedRead::CursorCheck(request) => {
                    self.check_cursors(connection, request, true)
                }
                ConfirmedRead::Request { id, request } => {
                    self.run_request(connection, shard, id, request);
                    Ok(())
                }
            };
            if let Err(refusal) = result {
                self.refuse_connection(connection, refusal);
            }
        }
        self.request_read_index(shard);
    }

    /// Counts one read of `connection` as finished. Returns whether the connection is still open.
    fn finish_read(&mut self, connection: ConnectionId) -> bool {
        self.connections
            .get_mut(&connection)
            .map(|state| state.pending_read_count -= 1)
            .is_some()
    }
}
