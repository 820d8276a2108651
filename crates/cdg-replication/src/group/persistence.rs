//! A group's path to disk: log records, fsync ordering, application, truncation and checkpoints.

use std::collections::VecDeque;
use std::mem;

use raft::eraftpb::{HardState, MessageType};

use super::{ConsistencyBound, Group, ReplicaLog};
use crate::context::Context;
use crate::format::Roles;
use crate::format::checkpoint::CheckpointWriter;
use crate::format::group_base::GroupBase;
use crate::format::packet::{Message, TransferOffer};
use crate::format::record::Change;
use crate::history::History;
use crate::replica_set::LogPosition;
use crate::{JournalAppend, Lane, Output};

pub(super) struct Persistence {
    /// The last recorded term and vote.
    recorded_vote: (u64, u64),
    /// The record that holds the group's latest change.
    last_sequence: u64,
    /// For each unsynced record with entries: its sequence number and the end of the log.
    unsynced_positions: VecDeque<(u64, LogPosition)>,

    /// The end of the fsynced log.
    pub synced_position: LogPosition,
}

impl Persistence {
    pub fn new(hard_state: &HardState, synced_position: LogPosition) -> Self {
        Self {
            recorded_vote: (hard_state.term, hard_state.vote),
            last_sequence: 0,

            unsynced_positions: VecDeque::new(),
            synced_position,
        }
    }
}

impl Group {
    pub fn has_unsynced_changes(&self, context: &Context) -> bool {
        self.persistence.last_sequence > context.get_persisted_sequence()
    }

    /// The record that holds the group's latest change.
    pub(super) fn get_last_sequence(&self) -> u64 {
        self.persistence.last_sequence
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        let positions = &mut self.persistence.unsynced_positions;
        while let Some((_, position)) = positions.pop_front_if(|(next, _)| *next <= sequence) {
            self.persistence.synced_position = position;
            self.raft.on_persist_entries(position.index, position.term);
        }
    }

    /// Adds the group to checkpoint `id`. The group must be flushed.
    pub fn write_checkpoint(
        &mut self,
        context: &Context,
        writer: &mut CheckpointWriter,
        id: u64,
    ) -> Option<JournalAppend> {
        let replaces_log = self
            .transfer
            .as_mut()
            .is_some_and(|transfer| transfer.assign_checkpoint(id));
        let append = self.journal_retained_entries(context);
        let log = &self.raft.raft_log;
        let mut base = GroupBase {
            applied: self.get_position(log.applied),
            history: log.store.get_history(log.applied),
            consistency: self.consistency,
            journal: self.journal.range,
            transfer: self
                .transfer
                .as_ref()
                .map(|transfer| transfer.progress.clone()),
        };
        if replaces_log
            && let Some(target) = base
                .transfer
                .as_mut()
                .and_then(|progress| progress.target.take())
        {
            (base.applied, base.history) = (target.position, target.history);
            base.transfer.take_if(|progress| progress.keys.is_none());
        }
        let (term, vote) = (self.raft.term, self.raft.vote);
        let entries = log
            .store
            .list_entries(log.applied + 1..log.last_index() + 1)
            .filter(|_| !replaces_log);
        let state = [
            Change::Vote { term, vote },
            Change::Replicas(&self.replicas),
        ];
        writer.add_group(&base, state.into_iter().chain(entries.map(Change::Entry)));
        append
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
        self.update_quorum();
    }

    pub(super) fn apply_entries(&mut self, context: &mut Context) {
        let log = &self.raft.raft_log;
        let end_index = log.committed.min(log.persisted);
        if end_index <= log.applied || self.transfer.is_some() {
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
        self.shrink_probes(0);
        let is_from_voter = self.replicas.voters.contains(&self.raft.id) || self.is_witness();
        let mut messages = mem::take(&mut self.raft.msgs);
        for mut message in messages.drain(..) {
            let sequence = match message.msg_type {
                MessageType::MsgAppendResponse
                | MessageType::MsgRequestVote
                | MessageType::MsgRequestVoteResponse => self.persistence.last_sequence,
                _ => 0,
            };
            let peer = message.to;
            let message = match message.msg_type {
                // The log may have been replaced since the library created the message.
                MessageType::MsgSnapshot
                    if message.term != self.raft.term || self.leadership.is_none() =>
                {
                    continue;
                }
                MessageType::MsgSnapshot => {
                    let position = self.raft.store().get_base();
                    Message::TransferOffer(TransferOffer {
                        replicas: self.replicas.clone(),
                        term: message.term,
                        position,
                        journal_start: self.get_journal_start(),
                        history: self.raft.store().get_history(position.index),
                    })
                }
                _ => {
                    let is_for_witness = self.replicas.witnesses.contains(&peer);
                    if is_for_witness {
                        self.prepare_for_witness(&mut message);
                    }
                    let roles = Roles {
                        is_from_voter,
                        is_for_witness,
                    };
                    if self.is_backlog_append(context, &message) {
                        let envelope = self.create_envelope(Message::Raft { message, roles });
                        context.peers.send_on_lane(peer, Lane::Backlog, &envelope);
                        continue;
                    }
                    Message::Raft { message, roles }
                }
            };
            context.send_after_sync(sequence, peer, self.create_envelope(message));
        }
        self.raft.msgs = messages;
    }

    /// Erases the log, the applied state and any partial transfer.
    pub(super) fn discard_state(&mut self, context: &mut Context) {
        if self.transfer.take().is_none() && self.raft.raft_log.last_index() == 0 {
            return;
        }
        tracing::debug!(group = self.id, position = ?self.get_last_position(), "discarding the replica");
        self.restart_log(LogPosition::default(), History::default());
        self.update_leadership(context);
        self.clear_journal(context);
        self.state_version += 1;
        self.consistency = ConsistencyBound::default();
        self.record_change(context, Change::Discard);
        context.emit_for_shard(self.id, Output::ClearShard { shard: self.id });
    }

    /// Continues as a follower with an empty log after the durable, applied position `base`.
    pub(super) fn restart_log(&mut self, base: LogPosition, history: History) {
        let hard_state = HardState {
            commit: base.index,
            ..self.raft.hard_state()
        };
        let (node, leader) = (self.raft.id, self.raft.leader_id);
        self.raft = ReplicaLog::new(base, history).into_raft(node, hard_state, &self.replicas);
        self.quorum_position = LogPosition::default();
        self.update_quorum();
        if leader != node {
            self.raft.leader_id = leader;
        }
        self.persistence.unsynced_positions.clear();
        self.persistence.synced_position = base;
    }
}
