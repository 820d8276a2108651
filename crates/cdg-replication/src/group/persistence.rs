//! A group's path to disk: log records, fsync ordering, application, truncation and checkpoints.

use std::collections::VecDeque;
use std::mem;

use raft::eraftpb::{HardState, MessageType, Snapshot};

use super::{Group, ReplicaLog};
use crate::Output;
use crate::context::Context;
use crate::format::checkpoint::CheckpointWriter;
use crate::format::packet::{Message, TransferOffer};
use crate::format::record::Change;
use crate::replica_set::LogPosition;

pub(super) struct Persistence {
    /// The last recorded term and vote.
    recorded_vote: (u64, u64),
    /// The record that holds the group's latest change.
    last_sequence: u64,
    /// For each unsynced record with entries: its sequence number and the end of the log.
    unsynced_positions: VecDeque<(u64, LogPosition)>,
    /// The last evicted entry; 0 once every replica has it.
    evicted_index: u64,
    /// The end of the fsynced log.
    pub synced_position: LogPosition,
}

impl Persistence {
    pub fn new(hard_state: &HardState, synced_position: LogPosition) -> Self {
        Self {
            recorded_vote: (hard_state.term, hard_state.vote),
            last_sequence: 0,
            evicted_index: 0,
            unsynced_positions: VecDeque::new(),
            synced_position,
        }
    }
}

impl Group {
    pub fn has_unsynced_changes(&self, context: &Context) -> bool {
        self.persistence.last_sequence > context.get_persisted_sequence()
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        let positions = &mut self.persistence.unsynced_positions;
        while let Some((_, position)) = positions.pop_front_if(|(next, _)| *next <= sequence) {
            self.persistence.synced_position = position;
            self.raft.on_persist_entries(position.index, position.term);
        }
    }

    pub fn get_retained_bytes(&self) -> usize {
        self.raft.store().get_memory_bytes()
    }

    /// Whether a lagging replica probably needs a transfer already, whatever else is retained.
    pub fn has_evicted_entries(&self) -> bool {
        self.persistence.evicted_index > 0
    }

    /// Drops the applied entries up to `index` from memory, although a replica may lack them.
    pub fn evict_entries(&mut self, index: u64) {
        let log = &mut self.raft.raft_log;
        let index = index.min(log.applied);
        if index >= log.first_index() {
            log.store.truncate_prefix(index);
            self.persistence.evicted_index = index;
        }
    }

    /// Drops the applied entries up to `replicated_index`, which every replica has.
    pub(super) fn truncate_log(&mut self, replicated_index: u64) {
        let log = &mut self.raft.raft_log;
        log.store.truncate_prefix(replicated_index.min(log.applied));
        if replicated_index >= self.persistence.evicted_index {
            self.persistence.evicted_index = 0;
        }
    }

    /// Adds the group to checkpoint `id`. The group must be flushed.
    pub fn write_checkpoint(&mut self, writer: &mut CheckpointWriter, id: u64) {
        let log = &self.raft.raft_log;
        let state = [
            Change::Vote {
                term: self.raft.term,
                vote: self.raft.vote,
            },
            Change::Replicas(&self.replicas),
        ];
        let entries = log
            .store
            .list_entries(log.applied + 1..log.last_index() + 1);
        let changes = state.into_iter().chain(entries.map(Change::Entry));
        let applied = self.get_position(log.applied);
        match &mut self.transfer {
            Some(transfer) if transfer.is_copied() => {
                transfer.assign_checkpoint(id);
                writer.add_group(
                    transfer.progress.position,
                    self.consistent_index,
                    None,
                    changes,
                );
            }
            Some(transfer) => writer.add_group(
                applied,
                self.consistent_index,
                Some(&transfer.progress),
                changes,
            ),
            None => writer.add_group(applied, self.consistent_index, None, changes),
        }
    }

    pub(super) fn record_change(&mut self, context: &mut Context, change: Change) {
        self.persistence.last_sequence = context.record_change(self.id, change);
    }

    /// Writes the new term, vote and entries to the node log.
    pub(super) fn record_changes(&mut self, context: &mut Context) {
        let (term, vote) = (self.raft.term, self.raft.vote);
        if mem::replace(&mut self.persistence.recorded_vote, (term, vote)) != (term, vote) {
            self.record_change(context, Change::Vote { term, vote });
        }
        let log = &mut self.raft.raft_log;
        if log.unstable.entries.is_empty() {
            return;
        }
        for entry in &log.unstable.entries {
            context.record_change(self.id, Change::Entry(entry));
            log.store.append_entry(entry.clone());
        }
        let (position, commit_index) = (log.store.get_last_position(), log.committed);
        log.stable_entries(position.index, position.term);
        // The commit index is only a hint for the next start, so it never causes its own fsync.
        self.record_change(context, Change::Commit(commit_index));
        self.persistence
            .unsynced_positions
            .push_back((self.persistence.last_sequence, position));
    }

    pub(super) fn apply_entries(&mut self, context: &mut Context) {
        let log = &self.raft.raft_log;
        let end_index = log.committed.min(log.persisted);
        if end_index <= log.applied {
            return;
        }
        let mut applied_bytes = 0;
        for entry in log.store.list_entries(log.applied + 1..end_index + 1) {
            if !entry.data.is_empty() {
                applied_bytes += entry.data.len();
                let (index, payload) = (entry.index, entry.data.clone());
                context.emit_for_shard(
                    self.id,
                    Output::Apply {
                        shard: self.id,
                        index,
                        payload,
                    },
                );
            }
        }
        self.raft.commit_apply(end_index);
        if let Some(leadership) = &mut self.leadership {
            leadership.release_bytes(context, applied_bytes);
        }
    }

    /// Sends Raft's messages. Votes and acknowledgements wait for the fsync of what they promise.
    /// Appends do not, so the leader's and the followers' fsyncs overlap; nor do heartbeats, so a
    /// slow disk causes no election.
    pub(super) fn send_messages(&mut self, context: &mut Context) {
        for message in self.raft.msgs.drain(..) {
            let sequence = match message.msg_type {
                MessageType::MsgAppendResponse
                | MessageType::MsgRequestVote
                | MessageType::MsgRequestVoteResponse => self.persistence.last_sequence,
                _ => 0,
            };
            let peer = message.to;
            let message = match message.snapshot.as_ref().map(Snapshot::get_metadata) {
                Some(metadata) => Message::TransferOffer(TransferOffer {
                    replicas: self.replicas.clone(),
                    term: message.term,
                    position: LogPosition {
                        term: metadata.term,
                        index: metadata.index,
                    },
                }),
                None => Message::Raft(message),
            };
            context.send_after_sync(sequence, peer, self.id, message);
        }
    }

    /// Erases the log, the applied state and any partial transfer.
    pub(super) fn discard_state(&mut self, context: &mut Context) {
        if self.transfer.take().is_none() && self.raft.raft_log.last_index() == 0 {
            return;
        }
        tracing::debug!(group = self.id, position = ?self.get_last_position(), "discarding the replica");
        self.restart_log(LogPosition::default());
        self.update_leadership(context);
        self.discard_count += 1;
        self.consistent_index = 0;
        self.record_change(context, Change::Discard);
        context.emit_for_shard(self.id, Output::ClearShard { shard: self.id });
    }

    /// Continues as a follower with an empty log after the durable, applied position `base`.
    pub(super) fn restart_log(&mut self, base: LogPosition) {
        let hard_state = HardState {
            commit: base.index,
            ..self.raft.hard_state()
        };
        let (node, leader) = (self.raft.id, self.raft.leader_id);
        self.raft = ReplicaLog::new(base).into_raft(node, hard_state, &self.replicas);
        if leader != node {
            self.raft.leader_id = leader;
        }
        self.persistence.unsynced_positions.clear();
        self.persistence.synced_position = base;
    }
}
