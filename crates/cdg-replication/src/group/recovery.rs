//! Recovery: how a replica whose disk may be old or empty rejoins its group.
//!
//! Raft assumes that a replica keeps its votes and acknowledged entries. A node cannot tell whether
//! its disk did, so after every start each replica ignores Raft until the other voters have
//! reported their terms and log positions. Every majority that included this replica also included
//! one of them, so the reports bound what it may have forgotten:
//!
//! - It may have voted in the highest reported term, so it treats that vote as spent.
//! - It may have acknowledged entries up to the highest reported position, the *floor*, so it
//!   supports no candidate, itself included, whose log is behind the floor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raft::INVALID_ID;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Group;
use crate::NodeId;
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::context::Context;
use crate::format::packet::{Message, Report};
use crate::replica_set::{LogPosition, ReplicaSet};

/// The bits of a term above this count forced recoveries.
const EPOCH_SHIFT: u32 = 40;

#[derive(Default)]
pub(super) struct Recovery {
    /// `None` until the first round of queries completes.
    floor: Option<LogPosition>,
    /// The reports of the running round, all for the current replica set.
    reports: Option<BTreeMap<NodeId, Report>>,
}

impl Recovery {
    pub fn is_querying(&self) -> bool {
        self.reports.is_some()
    }
}

impl Group {
    /// Whether this replica has recovered and its log has reached the floor.
    pub fn has_reached_floor(&self) -> bool {
        self.get_floor()
            .is_some_and(|floor| self.get_last_position() >= floor)
    }

    /// Answers in any state, or a restart of all nodes would deadlock.
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        replicas: &Arc<ReplicaSet>,
    ) {
        self.adopt_replicas(context, replicas);
        self.reset_progress(peer);
        // Unsynced entries can still be lost, which would leave a floor that no log reaches.
        let commit_position = self.get_position(self.raft.raft_log.committed);
        let proposed_set = self.raft.store().get_proposed_set();
        let proposed_set = proposed_set.filter(|set| set.position > self.replicas.position);
        let report = Report {
            replicas: self.replicas.clone(),
            term: self.raft.term,
            position: self.persistence.synced_position.max(commit_position),
            proposed_voters: proposed_set
                .map(|set| set.voters.clone())
                .unwrap_or_default(),
        };
        context.peers.send(peer, self.id, &Message::Report(report));
    }

    pub fn handle_report(&mut self, context: &mut Context, peer: NodeId, report: Report) {
        self.adopt_replicas(context, &report.replicas);
        if let Some(reports) = &mut self.recovery.reports
            && report.replicas.position == self.replicas.position
        {
            reports.insert(peer, report);
            self.try_finish_recovery(context);
        }
    }

    /// The least log position of a supportable candidate; `None` while recovering.
    pub(super) fn get_floor(&self) -> Option<LogPosition> {
        self.recovery
            .floor
            .map(|floor| floor.max(self.replicas.position))
    }

    /// Returns whether Raft may see `message`.
    pub(super) fn admit_message(&self, context: &mut Context, message: &RaftMessage) -> bool {
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                if !self.is_replica() || !self.replicas.voters.contains(&message.from) {
                    // One side has an old replica set. The query and its report update it.
                    self.send_query(context, message.from);
                    return false;
                }
                self.get_floor()
                    .is_some_and(|floor| LogPosition::from(message) >= floor)
            }
            MessageType::MsgTimeoutNow => self.can_campaign(context),
            _ => self.recovery.floor.is_some(),
        }
    }

    /// A forced recovery can drop entries that an absent replica has committed, and Raft never
    /// compares committed entries. Such a replica is detected when a leader of a later epoch finds
    /// no match at or after the replica's commit index.
    pub(super) fn discard_if_diverged(
        &mut self,
        context: &mut Context,
        leader_term: u64,
        probe: LogPosition,
    ) {
        let log = &self.raft.raft_log;
        if probe.index <= log.committed
            && leader_term >> EPOCH_SHIFT > log.last_term() >> EPOCH_SHIFT
            && probe != self.get_position(log.committed)
        {
            self.discard_state(context);
        }
    }

    pub(super) fn start_recovery(&mut self, context: &mut Context) {
        self.recovery.reports = Some(BTreeMap::new());
        self.send_queries(context);
        self.try_finish_recovery(context);
    }

    pub(super) fn tick_recovery(&mut self, context: &mut Context) {
        if self.recovery.floor.is_some() {
            if self.raft.leader_id != INVALID_ID || self.has_reached_floor() {
                self.recovery.reports = None;
            } else if !self.recovery.is_querying() && context.tick.is_multiple_of(ELECTION_TICKS) {
                // The only log that reached the floor may have been lost since it was reported.
                self.start_recovery(context);
            }
        }
        if self.recovery.is_querying() && context.tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.send_queries(context);
            self.try_finish_recovery(context);
        }
    }

    pub(super) fn query_restarted_peer(&self, context: &mut Context, peer: NodeId) {
        if self.list_missing_reports().contains(&peer) {
            self.send_query(context, peer);
        }
    }

    pub(super) fn send_query(&self, context: &mut Context, peer: NodeId) {
        context
            .peers
            .send(peer, self.id, &Message::Query(self.replicas.clone()));
    }

    fn send_queries(&self, context: &mut Context) {
        for peer in self.list_missing_reports() {
            self.send_query(context, peer);
        }
    }

    /// The committed voters, and each proposed set of voters, which may be committed elsewhere.
    fn list_voter_sets(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        let reports = self.recovery.reports.iter().flat_map(BTreeMap::values);
        reports
            .map(|report| &report.proposed_voters)
            .chain([&self.replicas.voters])
    }

    fn list_missing_reports(&self) -> BTreeSet<NodeId> {
        let Some(reports) = &self.recovery.reports else {
            return BTreeSet::new();
        };
        let voters = self.list_voter_sets().flatten().copied();
        voters
            .filter(|node| *node != self.raft.id && !reports.contains_key(node))
            .collect()
    }

    fn try_finish_recovery(&mut self, context: &mut Context) {
        let Some(reports) = &self.recovery.reports else {
            return;
        };
        let count_reports = |voters: &[NodeId]| {
            voters
                .iter()
                .filter(|node| reports.contains_key(node))
                .count()
        };
        let count_self = |voters: &[NodeId]| usize::from(voters.contains(&self.raft.id));
        // A majority without this replica, or all other voters where there is no such majority.
        // A sole voter therefore needs no report.
        let is_complete = self.list_voter_sets().all(|voters| {
            let other_count = voters.len() - count_self(voters);
            count_reports(voters) >= raft::majority(voters.len()).min(other_count)
        });
        let mut term = reports
            .values()
            .map(|report| report.term)
            .fold(self.raft.term, u64::max);
        if !is_complete {
            let voters = &self.replicas.voters;
            let is_absent = |&node: &NodeId| context.peers.get_silent_ticks(node) >= ELECTION_TICKS;
            let is_forced = context.tick < context.forced_recovery_end_tick
                && count_reports(voters) + count_self(voters) >= raft::majority(voters.len())
                && self.list_missing_reports().iter().all(is_absent);
            if !is_forced {
                return;
            }
            tracing::warn!(
                group = self.id,
                "finishing recovery without the unreachable voters"
            );
            term = ((term >> EPOCH_SHIFT) + 1) << EPOCH_SHIFT;
        }
        // A proposed voter cannot campaign, so its log must not be the only one at the floor. It
        // is not needed: three of four voters include two of the previous three.
        let voter_reports = self
            .replicas
            .voters
            .iter()
            .filter_map(|node| reports.get(node));
        let floor = voter_reports
            .map(|report| report.position)
            .max()
            .unwrap_or_default();
        tracing::debug!(group = self.id, term, ?floor, position = ?self.get_last_position(), "finished recovery");
        self.recovery = Recovery {
            floor: Some(floor),
            reports: None,
        };
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
        if self.raft.vote == INVALID_ID {
            self.raft.vote = self.raft.id;
        }
        self.start_election_timer(context);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use crate::format::record::StoredGroup;

    /// Sessions drop a vote request that was sent to an earlier process, so no sequence of packets
    /// reaches this rule.
    #[test]
    fn vote_in_the_adopted_term_is_spent() {
        let seeds = (1..=3).map(|node| (node, format!("node{node}"))).collect();
        let context = &mut Context::new(Config::new(0, 1, seeds), 1);
        let position = LogPosition::INITIAL;
        let replicas = Arc::new(ReplicaSet {
            position,
            voters: vec![1, 2, 3],
            ..ReplicaSet::default()
        });
        let mut group = Group::open(context, 0, StoredGroup::default());
        for (peer, term) in [(2, 7), (3, 6)] {
            let report = Report {
                replicas: replicas.clone(),
                term,
                position,
                proposed_voters: Vec::new(),
            };
            group.handle_report(context, peer, report);
        }
        for (term, is_rejected) in [(7, true), (8, false)] {
            let request = RaftMessage {
                msg_type: MessageType::MsgRequestVote,
                from: 3,
                term,
                log_term: position.term,
                index: position.index,
                ..RaftMessage::default()
            };
            group.handle_raft_message(context, request);
            assert_eq!(
                group.raft.msgs.pop().unwrap().reject,
                is_rejected,
                "term {term}"
            );
        }
    }
}
