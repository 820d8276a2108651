//! The inputs from replication: routes, leadership, applied writes and confirmed reads.

use std::mem;

use cdg_wire::{Response, ShardId};

use super::Host;
use crate::ConnectionId;
use crate::inventory::encode_answer;
use crate::shards::{ClientRead, Completion, ConfirmedRead, ShardRoute};
use crate::store::WriteBatch;

impl Host {
    /// Returns the shards for which [`Self::set_matched_indexes`] is due after each tick.
    pub fn list_storm_shards(&self) -> std::collections::BTreeSet<ShardId> {
        (self.distributor).list_storm_shards(&self.context, &self.shard_host.threads)
    }

    /// Sets the address of each healthy follower of `shard`, with the last index that it has stored.
    pub fn set_matched_indexes(&mut self, shard: ShardId, indexes: Vec<(String, u64)>) {
        self.distributor.set_matched_indexes(shard, indexes);
    }

    pub fn set_route(&mut self, shard: ShardId, route: ShardRoute) {
        if self.context.shards.get(shard).is_none() {
            return;
        }
        let state = &mut self.context.shards[shard];
        let was_readable = mem::replace(&mut state.route, route).is_readable;
        if was_readable && !state.route.is_readable && !state.is_leader {
            self.shard_host.unload_shard(&mut self.context, shard);
            self.dispatch_events();
        }
    }

    pub fn is_leader(&self, shard: ShardId) -> bool {
        (self.context.shards.get(shard)).is_some_and(|state| state.is_leader)
    }

    /// Starts hosting the shard. Call it only when an entry of the current term, and every earlier
    /// proposal, is applied.
    pub fn handle_leadership_gained(&mut self, shard: ShardId) {
        let context = &mut self.context;
        if context
            .shards
            .get(shard)
            .is_some_and(|state| !state.is_leader)
        {
            self.shard_host.unload_shard(context, shard);
            context.shards[shard].is_leader = true;
            self.shard_host.resume_background_work(shard, Vec::new());
            self.blobs.handle_leadership_gained(shard);
            self.sweeper.handle_leadership_gained(context, shard);
            self.dispatch_events();
        }
    }

    /// Stops hosting the shard: closes its sessions, and forgets its proposals and read requests.
    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        let context = &mut self.context;
        if !context
            .shards
            .get(shard)
            .is_some_and(|state| state.is_leader)
        {
            return;
        }
        let (writes, reads) = context.shards.step_down(&mut context.outbox, shard);
        let refusal = context.shards[shard].create_redirect();
        for write in writes {
            context.admission.pending_bytes -= write.byte_count;
            if let Completion::Fingerprint { connection, id, .. }
            | Completion::Barrier { connection, id }
            | Completion::Deletion { connection, id }
            | Completion::RepeatedDeletion { connection, id }
            | Completion::Retention {
                request: Some((connection, id)),
                ..
            } = write.completion
            {
                context.answer_request(connection, id, Err(refusal.clone()));
            }
        }
        self.blobs.handle_leadership_lost(context, shard);
        self.sweeper.handle_leadership_lost(shard);
        for read in reads {
            if let ConfirmedRead::Client(connection, read) = read
                && context.finish_client_read(connection)
                && let ClientRead::Request { id, .. } = read
            {
                context.answer_request(connection, id, Err(refusal.clone()));
            }
        }
        self.shard_host.unload_shard(context, shard);
        self.dispatch_events();
    }

    /// Reports that readers now see `batch`. `proposal` is set if this host proposed it.
    pub fn handle_applied(&mut self, shard: ShardId, proposal: Option<u64>, batch: &WriteBatch) {
        let Some(state) = self.context.shards.get(shard) else {
            return;
        };
        let is_leader = state.is_leader;
        (self.shard_host).update_coverage(&mut self.context, shard, batch);
        if !is_leader {
            self.start_applied_validations(shard, batch);
            self.distributor
                .handle_follower_write(&self.shard_host.threads, shard);
            self.shard_host
                .unload_erased_threads(&mut self.context, shard, batch);
            return self.dispatch_events();
        }
        while let Some(write) =
            proposal.and_then(|id| self.context.shards.pop_applied_write(shard, id))
        {
            let context = &mut self.context;
            context.admission.pending_bytes -= write.byte_count;
            match write.completion {
                Completion::Thread(thread) => {
                    self.shard_host
                        .commit_write(context, thread, write.byte_count)
                }
                Completion::Blobs(task) => self.blobs.finish_task(context, task),
                Completion::Fingerprint {
                    connection,
                    id,
                    project,
                } => {
                    self.shard_host.invalidate_fingerprints(shard, &project);
                    // The answer follows the uploads that were not checked for the fingerprint.
                    let completion = Completion::Barrier { connection, id };
                    context.propose_batch(shard, WriteBatch::default(), completion);
                }
                Completion::Barrier { connection, id } => {
                    context.answer_request(connection, id, Ok(Response::Done))
                }
                Completion::Retention {
                    request,
                    is_deletion,
                } => {
                    self.sweeper.finish_write(shard);
                    if is_deletion {
                        self.shard_host.commit_deletion(shard);
                    }
                    if let Some((connection, id)) = request {
                        context.answer_request(connection, id, Ok(encode_answer(true)));
                    }
                }
                Completion::Deletion { connection, id }
                | Completion::RepeatedDeletion { connection, id } => {
                    if matches!(write.completion, Completion::Deletion { .. }) {
                        self.shard_host.commit_deletion(shard);
                    }
                    // Replicas store their commit index only with a later entry, and a displaced
                    // shard drops the deletions after that index.
                    let completion = Completion::Barrier { connection, id };
                    context.propose_batch(shard, WriteBatch::default(), completion);
                }
            }
            self.dispatch_events();
        }
    }

    /// Reports that a quorum confirmed `request`, and that the log is applied up to its index.
    pub fn handle_read_confirmed(&mut self, shard: ShardId, request: u64) {
        if self.context.shards.get(shard).is_none() {
            return;
        }
        for read in self.context.shards.take_confirmed_reads(shard, request) {
            match read {
                ConfirmedRead::Blobs(task) => {
                    self.blobs.schedule_task(&mut self.context, shard, task)
                }
                ConfirmedRead::Client(connection, read) => {
                    self.run_client_read(shard, connection, read)
                }
            }
            self.dispatch_events();
        }
        let context = &mut self.context;
        context
            .shards
            .request_read_index(&mut context.outbox, context.now_ms, shard);
    }

    fn run_client_read(&mut self, shard: ShardId, connection: ConnectionId, read: ClientRead) {
        if !self.context.finish_client_read(connection) {
            return;
        }
        let result = match read {
            ClientRead::Barrier { id } => self.answer_barrier(connection, id),
            ClientRead::Refusal(refusal) => Err(refusal),
            ClientRead::CursorCheck(request) => {
                self.shard_host
                    .check_confirmed_cursors(&mut self.context, connection, request)
            }
            ClientRead::Request { id, request } => {
                return self.start_request_job(connection, shard, id, request);
            }
        };
        if let Err(refusal) = result {
            self.context.refuse_connection(connection, refusal);
        }
    }
}
