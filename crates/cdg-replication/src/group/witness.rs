//! Witnesses: members that hold a group's log without its payloads.
//!
//! A quorum is a majority of the voters, and also of the voters and witnesses together. With three
//! voters and one or two witnesses, three nodes therefore know of every vote and commit, and a voter
//! can recover while another one is dead.
//!
//! A witness receives an entry only once a majority of the voters has fsynced it. Otherwise it could
//! be ahead of all running voters, and block every election. Its acknowledgement then costs another
//! round trip, so the leader asks for it only when the last voter is late.

use raft::ProgressState;
use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};

use super::Group;
use super::log::MAX_INFLIGHT_APPENDS;
use crate::NodeId;
use crate::config::HEARTBEAT_TICKS;
use crate::context::Context;

/// How long a commit waits for the last voter before the witnesses are asked.
const HEDGE_DELAY_MS: u64 = 3;
const MAX_UNACKNOWLEDGED_ENTRY_COUNT: u64 = 16 << 10;

/// Measures how long the oldest entry on a majority of the voters has waited for its commit.
#[derive(Default)]
pub(super) struct WitnessTimer {
    index: u64,
    deadline_ms: u64,
    /// The time for which a flush of the group was last scheduled.
    flush_time_ms: u64,
}

impl Group {
    pub(super) fn is_witness(&self) -> bool {
        self.replicas.witnesses.contains(&self.raft.id)
    }

    /// Leaves the library only the probes of witnesses. [`Self::send_to_witness`] sends their entries.
    pub(super) fn limit_inflight_appends(&mut self) {
        for (node, progress) in self.raft.mut_prs().iter_mut() {
            let is_witness = self.replicas.witnesses.contains(node);
            progress
                .ins
                .set_cap(if is_witness { 0 } else { MAX_INFLIGHT_APPENDS });
        }
    }

    /// Removes from `message` the payloads, and the entries that a witness may not have yet.
    pub(super) fn prepare_for_witness(&self, message: &mut RaftMessage) {
        if message.entries.is_empty() {
            return;
        }
        let is_current = self.leadership.is_some() && message.term == self.raft.term;
        let last_index = if is_current {
            self.get_majority_index()
        } else {
            0
        };
        message.entries.retain(|entry| entry.index <= last_index);
        for entry in message.entries.iter_mut() {
            entry.data.clear();
        }
    }

    /// On a leader, sends the entries whose commit a late or dead voter is delaying.
    pub(super) fn request_witness_acknowledgements(&mut self, context: &mut Context) {
        if self.get_witnesses().is_empty() {
            return;
        }
        let (index, commit_index) = (self.get_majority_index(), self.raft.raft_log.committed);
        let is_late = |&node: &NodeId| {
            self.get_matched_index(node) < commit_index || !context.peers.is_reachable(node)
        };
        let has_late_voter = self.replicas.voters.iter().any(is_late);
        let Some(leadership) = self.leadership.as_mut().filter(|_| index > commit_index) else {
            return;
        };
        let timer = &mut leadership.witness_timer;
        if timer.index <= commit_index {
            (timer.index, timer.deadline_ms) = (index, context.time_ms + HEDGE_DELAY_MS);
        }
        if has_late_voter || context.time_ms >= timer.deadline_ms {
            self.send_to_witnesses(index);
        } else if timer.flush_time_ms <= context.time_ms {
            timer.flush_time_ms = timer.deadline_ms;
            context.schedule_flush(self.id, timer.deadline_ms);
        }
    }

    /// On a leader, keeps the witnesses close to the log, and repeats what they have not acknowledged.
    pub(super) fn tick_witnesses(&mut self, context: &Context) {
        if self.get_witnesses().is_empty() || !context.tick.is_multiple_of(HEARTBEAT_TICKS) {
            return;
        }
        for &node in &self.replicas.witnesses {
            if let Some(progress) = self.raft.mut_prs().get_mut(node)
                && progress.state == ProgressState::Replicate
            {
                progress.next_idx = progress.matched + 1;
            }
        }
        self.send_to_witnesses(self.get_majority_index());
    }

    /// The last index that is committed, or that a majority of the voters has fsynced.
    fn get_majority_index(&self) -> u64 {
        let voters = &self.replicas.voters;
        let list_indexes = || voters.iter().map(|&node| self.get_matched_index(node));
        let has_majority = |&index: &u64| {
            list_indexes().filter(|&other| other >= index).count() >= raft::majority(voters.len())
        };
        list_indexes()
            .filter(has_majority)
            .fold(self.raft.raft_log.committed, u64::max)
    }

    fn send_to_witnesses(&mut self, last_index: u64) {
        for &node in &self.replicas.clone().witnesses {
            self.send_to_witness(node, last_index);
        }
    }

    fn send_to_witness(&mut self, node: NodeId, last_index: u64) {
        let base_index = self.raft.store().get_base().index;
        let progress = self.raft.mut_prs().get_mut(node);
        let Some(progress) = progress.filter(|progress| progress.state == ProgressState::Replicate)
        else {
            return;
        };
        let first_index = progress.next_idx;
        let last_index = last_index.min(progress.matched + MAX_UNACKNOWLEDGED_ENTRY_COUNT);
        if first_index <= base_index {
            // The library then offers a transfer.
            return progress.become_probe();
        }
        if first_index > last_index {
            return;
        }
        progress.next_idx = last_index + 1;
        let previous = self.get_position(first_index - 1);
        let entries = self
            .raft
            .store()
            .list_entries(first_index..last_index + 1)
            .map(|entry| Entry {
                term: entry.term,
                index: entry.index,
                context: entry.context.clone(),
                ..Entry::default()
            });
        let message = RaftMessage {
            msg_type: MessageType::MsgAppend,
            to: node,
            term: self.raft.term,
            log_term: previous.term,
            index: previous.index,
            commit: self.raft.raft_log.committed,
            entries: entries.collect(),
            ..RaftMessage::default()
        };
        self.raft.msgs.push(message);
    }
}
