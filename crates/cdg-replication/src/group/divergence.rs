//! Replicas whose logs a forced recovery has separated.
//!
//! A replica with a divergent [`History`] is ignored, apart from queries and reports. No epoch or
//! term can tell which history is the current one, so a replica gives up its own only when the
//! other voters agree against it.
//!
//! Invariant: before a replica gives up entries for the log of another epoch, it has the driver save them.

use std::sync::Arc;

use raft::eraftpb::Message as RaftMessage;
use rand::Rng;

use super::Group;
use crate::context::Context;
use crate::format::ControlEntry;
use crate::format::record::Change;
use crate::history::{History, get_epoch};
use crate::replica_set::LogPosition;
use crate::{NodeId, Output};

/// The number of agreeing peers that can overrule a replica's history.
const MIN_DIVERGED_PEER_COUNT: usize = 2;

impl Group {
    /// The longest history that the log, the replica set or a transfer belongs to.
    pub fn get_history(&self) -> History {
        let log_history = self.raft.store().get_history(u64::MAX);
        let target_history = self.get_transfer_target().map(|target| &target.history);
        let histories = [&log_history, &self.replicas.history]
            .into_iter()
            .chain(target_history);
        histories
            .max_by_key(|history| history.as_bytes().len())
            .cloned()
            .unwrap_or_default()
    }

    /// Records whether the `history` of `peer` diverges from this node's, and returns that.
    pub fn compare_history(&mut self, peer: NodeId, history: &History) -> bool {
        let is_diverged =
            !history.as_bytes().is_empty() && history.diverges_from(&self.get_history());
        if is_diverged {
            self.diverged_peers.insert(peer);
        } else {
            self.diverged_peers.remove(&peer);
        }
        is_diverged
    }

    pub fn has_diverged_peers(&self) -> bool {
        !self.diverged_peers.is_empty()
    }

    /// Turns the empty entry of a new leader into a recovery entry, if it is the first of its epoch.
    pub(super) fn add_recovery_id(&mut self, context: &mut Context) {
        let last = self.get_last_position();
        if get_epoch(last.term) <= get_epoch(self.get_position(last.index - 1).term) {
            return;
        }
        let control =
            ControlEntry::Recovery(self.get_history().with_id(context.random.random())).encode();
        let sent = self
            .raft
            .msgs
            .iter_mut()
            .flat_map(|message| message.entries.iter_mut());
        for entry in sent.chain(&mut self.raft.r.raft_log.unstable.entries) {
            if LogPosition::from(&*entry) == last {
                entry.context = control.clone();
            }
        }
        self.record_changes(context);
    }

    /// Erases the group's state and replica set if the reports overrule its history. Only the term
    /// and the vote remain. Returns whether it did.
    pub(super) fn discard_overruled_history(&mut self, context: &mut Context) -> bool {
        let diverged = self.recovery.list_diverged_reporters(&self.get_history());
        // A node without a replica has nothing to lose, so it does not wait for a dead voter.
        let is_required =
            |node| node != self.raft.id && (self.is_replica() || context.peers.is_reachable(node));
        let mut voters = self.replicas.voters.iter();
        if diverged.len() < MIN_DIVERGED_PEER_COUNT
            || self.recovery.has_diverged_reports()
            || voters.any(|node| is_required(*node) && !diverged.contains(node))
        {
            return false;
        }
        tracing::warn!(group = self.id, peers = ?diverged, "discarding a history that a later forced recovery replaced");
        let replicas = self.recovery.restart_without_state();
        self.save_displaced_state(context);
        self.discard_state(context);
        (self.replicas, self.route) = (Arc::default(), None);
        self.set_forced_voters(None);
        self.record_change(context, Change::Replicas(&Default::default()));
        self.restart_log(LogPosition::default(), History::default());
        self.diverged_peers.clear();
        context.metrics.discarded_history_count += 1;
        self.adopt_replicas(context, &replicas);
        true
    }

    /// Call before entries are erased at the request of a leader or a replica set of `term`.
    pub(super) fn save_earlier_epoch(&mut self, context: &mut Context, term: u64) {
        if get_epoch(term) > get_epoch(self.get_last_position().term) {
            self.save_displaced_state(context);
        }
    }

    /// Call before Raft handles the append `message`. The commit index is only a hint after a restart,
    /// so the entries that it overwrites may have been acknowledged in an earlier epoch.
    pub(super) fn save_overwritten_entries(
        &mut self,
        context: &mut Context,
        message: &RaftMessage,
    ) {
        let log = &self.raft.raft_log;
        if get_epoch(message.term) > get_epoch(log.last_term())
            && log.match_term(message.index, message.log_term)
            && (1..=log.last_index()).contains(&log.find_conflict(&message.entries))
        {
            self.save_displaced_state(context);
        }
    }

    /// Saves nothing of an incomplete replica, because complete ones have all that it has.
    fn save_displaced_state(&mut self, context: &mut Context) {
        let position = self.get_last_position();
        if !self.is_replica()
            || self.transfer.is_some()
            || position.index == 0
            || position < self.consistency.position
        {
            return;
        }
        self.record_changes(context);
        let (shard, log) = (self.id, &self.raft.raft_log);
        let output = Output::SaveDisplacedShard {
            shard,
            payloads: log.store.list_payloads(log.applied),
            uncommitted_count: (log.store.list_payloads(log.committed.max(log.applied))).len(),
        };
        context.emit_for_shard(shard, output);
    }

    /// A forced recovery can drop entries that an absent replica has committed, and Raft never
    /// compares committed entries. That replica's history is a prefix of the leader's. It is detected
    /// when a leader of a later epoch finds no match at or after the replica's commit index. Chunks
    /// of an earlier epoch that are ahead of the log cannot be compared at all.
    pub(super) fn discard_lost_entries(
        &mut self,
        context: &mut Context,
        leader_term: u64,
        probe: LogPosition,
    ) {
        let (log, epoch) = (&self.raft.raft_log, get_epoch(leader_term));
        let has_lost_entries = probe.index <= log.committed
            && epoch > get_epoch(log.last_term())
            && probe != self.get_position(log.committed);
        let has_unverified_chunks =
            !self.is_consistent() && epoch > get_epoch(self.consistency.source_term);
        // Only the loss of two voters' disks leaves a witness with entries that the leader lacks.
        let is_contradicted_witness = self.is_witness()
            && probe.index == log.committed
            && probe != self.get_position(log.committed);
        if has_lost_entries && self.is_replica() && log.committed > LogPosition::INITIAL.index {
            tracing::warn!(
                group = self.id,
                commit_index = log.committed,
                "discarding a log that a forced recovery replaced"
            );
            context.metrics.discarded_log_count += 1;
        }
        if has_lost_entries || is_contradicted_witness || has_unverified_chunks {
            self.save_earlier_epoch(context, leader_term);
            self.discard_state(context);
            // The leader may hold the only other copy of entries that this replica acknowledged.
            self.recovery.raise_floor(LogPosition {
                term: leader_term,
                index: 0,
            });
        }
    }
}
