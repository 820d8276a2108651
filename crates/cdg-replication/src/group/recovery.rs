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
//!
//! In a group with witnesses, their reports can replace that of one voter, and one of two voters needs
//! no report of the demoted node. That node may have been this replica's partner in a forced recovery. So
//! the replica first asks every node for its replica set, and skips no report if its disk is empty or lacks
//! the set of an epoch that it has had.
//!
//! A replica that [resumes](crate::resume) has forgotten nothing. It waits for one report, which shows that
//! a peer accepts its incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raft::INVALID_ID;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Group;
use super::configuration::MIN_VOTER_COUNT;
use crate::NodeId;
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::context::Context;
use crate::format::Roles;
use crate::format::packet::{Message, Query, Report};
use crate::history::{History, get_epoch, get_first_term, get_next_epoch_term};
use crate::replica_set::{LogPosition, ReplicaSet};

/// How long a round waits for a report that it can skip, and for the replica sets of the other nodes. Only
/// the reports of all voters show that a majority of their disks is empty.
const OPTIONAL_REPORT_TICKS: u64 = 2 * HEARTBEAT_TICKS;
/// The ID of a query that asks only for the replica set. No round counts its report.
const SET_QUERY_ID: u64 = u32::MAX as u64;

#[derive(Default)]
pub(super) struct Recovery {
    /// `None` until the first round of queries completes.
    floor: Option<LogPosition>,
    /// The record that makes the term and the vote of the last round durable.
    floor_sequence: u64,
    /// The floor of the previous process, until the first round completes.
    resumed_floor: Option<LogPosition>,
    /// The reports of the running round, each with its sender's history. Those that do not diverge
    /// are all for the current replica set.
    reports: Option<BTreeMap<NodeId, (History, Report)>>,
    /// When the running round asked every node for its replica set.
    broadcast_tick: Option<u64>,
    /// The last floor that only a witness had reported.
    witnessed_floor: Option<LogPosition>,
    /// Changes when the replica loses its state, which invalidates earlier reports.
    query_id: u64,
    /// The commands that have forced this replica. Forcing it again would interrupt the election.
    forced_command_ids: Vec<u64>,
}

impl Recovery {
    pub fn new(resumed_floor: Option<LogPosition>) -> Self {
        Self {
            resumed_floor,
            ..Self::default()
        }
    }

    pub fn is_querying(&self) -> bool {
        self.reports.is_some()
    }

    pub fn reset(&mut self) {
        (self.floor, self.reports) = (None, None);
        (self.resumed_floor, self.witnessed_floor) = (None, None);
    }

    /// Behaves like a start with an empty disk, and returns the newest reported replica set.
    pub fn restart_without_state(&mut self) -> Arc<ReplicaSet> {
        let sets = self.list_reports().map(|(_, _, report)| &report.replicas);
        let newest = sets.max_by_key(|replicas| replicas.position).cloned();
        self.reset();
        self.query_id += 1;
        newest.unwrap_or_default()
    }

    pub fn raise_floor(&mut self, position: LogPosition) {
        for floor in [&mut self.floor, &mut self.resumed_floor]
            .into_iter()
            .flatten()
        {
            *floor = position.max(*floor);
        }
    }

    pub fn remove_report(&mut self, peer: NodeId) {
        if let Some(reports) = &mut self.reports {
            reports.remove(&peer);
        }
    }

    pub fn list_diverged_reporters(&self, history: &History) -> Vec<NodeId> {
        let diverged = self
            .list_reports()
            .filter(|(_, other, _)| other.diverges_from(history));
        diverged.map(|(node, ..)| node).collect()
    }

    /// Whether two reports diverge from each other.
    pub fn has_diverged_reports(&self) -> bool {
        self.list_reports()
            .any(|(_, history, _)| !self.list_diverged_reporters(history).is_empty())
    }

    fn has_report(&self, node: NodeId) -> bool {
        self.reports
            .as_ref()
            .is_some_and(|reports| reports.contains_key(&node))
    }

    fn list_reports(&self) -> impl Iterator<Item = (NodeId, &History, &Report)> {
        self.reports
            .iter()
            .flatten()
            .map(|(&node, (history, report))| (node, history, report))
    }
}

impl Group {
    /// Whether this replica has recovered, and its log has reached the floor and its applied state.
    pub fn has_reached_floor(&self) -> bool {
        self.get_floor()
            .is_some_and(|floor| self.get_last_position() >= floor.max(self.consistency.position))
    }

    /// Whether this replica is a voter that still waits for its first round of reports.
    pub fn is_recovering_voter(&self) -> bool {
        self.get_floor().is_none() && self.replicas.voters.contains(&self.raft.id)
    }

    /// Makes the replica wait for all reports, because another process has had this node's ID.
    pub fn cancel_resumption(&mut self) {
        self.recovery.resumed_floor = None;
    }

    /// Raises the term of an old disk to the epoch in the restart marker, so that the evidence of a forced
    /// recovery also survives a reboot. An empty disk keeps term 0, which has the same effect.
    pub(super) fn restore_epoch(&mut self, context: &mut Context) {
        let term = get_first_term(context.resume.get_epoch(self.id));
        if (1..term).contains(&self.raft.term) {
            self.raft.become_follower(term, INVALID_ID);
            self.record_changes(context);
        }
    }

    /// Updates the floor from which the next process resumes, and the epoch.
    pub(super) fn publish_floor(&self, context: &mut Context) {
        let Recovery {
            floor,
            floor_sequence,
            resumed_floor,
            ..
        } = self.recovery;
        let synced_floor = floor.filter(|_| floor_sequence <= context.get_persisted_sequence());
        context
            .resume
            .set_floor(self.id, synced_floor.or(resumed_floor));
        (context.resume).raise_epoch(self.id, get_epoch(self.raft.term));
    }

    /// Asks every reachable member for the replica set, if none is known. A group without a leader
    /// announces none, and the node serves no shard until it knows the sets of all groups.
    pub fn query_unknown_replicas(&self, context: &mut Context) {
        if self.replicas.voters.is_empty() && context.tick.is_multiple_of(ELECTION_TICKS) {
            context
                .peers
                .broadcast(&self.create_envelope(self.create_query()));
        }
    }

    /// Answers in any state, or a restart of all nodes would deadlock.
    pub fn handle_query(&mut self, context: &mut Context, peer: NodeId, query: &Query) {
        if !self.diverged_peers.contains(&peer) {
            self.adopt_replicas(context, &query.replicas);
        }
        self.reset_progress(peer);
        let report = Report {
            query_id: query.id,
            replicas: self.replicas.clone(),
            term: self.raft.term,
            position: self.get_reported_position(),
            proposed_voters: self
                .get_proposed_set()
                .map(|set| set.voters.clone())
                .unwrap_or_default(),
        };
        // The report promises that this node ignores earlier processes of `peer`, also after a restart.
        let envelope = self.create_envelope(Message::Report(report));
        context.send_after_sync(context.get_incarnation_sequence(), peer, envelope);
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        history: History,
        report: Report,
    ) {
        let is_diverged = self.diverged_peers.contains(&peer);
        if !is_diverged {
            self.adopt_replicas(context, &report.replicas);
            self.update_proposed_voter(peer, &report);
        }
        if let Some(reports) = &mut self.recovery.reports
            && report.query_id == self.recovery.query_id
            && (is_diverged || report.replicas.position == self.replicas.position)
        {
            reports.insert(peer, (history, report));
            self.try_finish_recovery(context);
        }
    }

    /// Unsynced entries can still be lost, which would leave a floor that no log reaches.
    pub(super) fn get_reported_position(&self) -> LogPosition {
        let commit_position = self.get_position(self.raft.raft_log.committed);
        self.persistence.synced_position.max(commit_position)
    }

    /// The least log position of a supportable candidate; `None` while recovering.
    pub(super) fn get_floor(&self) -> Option<LogPosition> {
        self.recovery.floor
    }

    /// Returns whether Raft may see `message`.
    pub(super) fn admit_message(
        &self,
        context: &mut Context,
        message: &RaftMessage,
        roles: Roles,
    ) -> bool {
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                if !self.is_member() || !self.may_lead(message.from) {
                    // One side has an old replica set. The query and its report update it.
                    self.send_query(context, message.from);
                    return false;
                }
                self.get_floor()
                    .is_some_and(|floor| LogPosition::from(message) >= floor)
            }
            // A forced recovery on an old set can elect a node that the newer set has demoted. It must
            // learn that set before this replica erases a longer log for it.
            MessageType::MsgAppend | MessageType::MsgHeartbeat
                if self.is_member() && !self.may_lead(message.from) =>
            {
                self.send_query(context, message.from);
                false
            }
            // One side has an old replica set, and a replica must not take entries without payloads.
            MessageType::MsgAppend if roles.is_for_witness != self.is_witness() => {
                self.send_query(context, message.from);
                false
            }
            MessageType::MsgTimeoutNow => self.can_campaign(context),
            _ => self.recovery.floor.is_some(),
        }
    }

    pub(super) fn start_recovery(&mut self, context: &mut Context) {
        self.recovery.reports = Some(BTreeMap::new());
        self.recovery.broadcast_tick = None;
        self.send_queries(context);
        self.try_finish_recovery(context);
    }

    pub(super) fn tick_recovery(&mut self, context: &mut Context) {
        let is_periodic = context.tick.is_multiple_of(ELECTION_TICKS);
        // A peer that discards its history leaves `diverged_peers`, but its report stays divergent.
        let had_diverged_peers = is_periodic
            && (self.has_diverged_peers()
                || self.recovery.has_diverged_reports()
                || self.has_contradicting_report());
        if is_periodic {
            self.diverged_peers
                .retain(|&peer| context.peers.is_reachable(peer));
        }
        if !self.needs_floor(context) && !self.has_diverged_peers() {
            self.recovery.reports = None;
        } else if (is_periodic && (had_diverged_peers || !self.recovery.is_querying()))
            || (!self.recovery.is_querying() && self.may_need_forced_voters(context))
        {
            // The only log that reached the floor, or a divergent one, may have been lost since it
            // was reported.
            self.start_recovery(context);
        }
        if self.recovery.is_querying() && context.tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.send_queries(context);
            self.try_finish_recovery(context);
        }
    }

    /// Discards the reports that are older than a new command to force recovery.
    pub fn refresh_reports(&mut self, context: &mut Context) {
        if self.needs_floor(context) {
            self.start_recovery(context);
        }
    }

    pub(super) fn query_new_peer(&self, context: &mut Context, peer: NodeId) {
        if self.list_unreported_nodes(context).contains(&peer) {
            self.send_query(context, peer);
        }
    }

    pub(super) fn send_query(&self, context: &mut Context, peer: NodeId) {
        self.send_message(context, peer, self.create_query());
    }

    fn create_query(&self) -> Message {
        Message::Query(Query {
            id: self.recovery.query_id,
            replicas: self.replicas.clone(),
        })
    }

    fn needs_floor(&self, context: &Context) -> bool {
        let is_stuck = self.raft.leader_id == INVALID_ID && !self.has_reached_floor();
        self.is_member()
            && (self.recovery.floor.is_none() || is_stuck || self.may_need_forced_voters(context))
    }

    fn send_queries(&self, context: &mut Context) {
        let mut peers = self.list_unreported_nodes(context);
        if self.has_diverged_peers() {
            let others = self.replicas.learners.iter().chain(&self.diverged_peers);
            peers.extend(others.filter(|&&node| !self.recovery.has_report(node)));
        }
        for peer in peers {
            self.send_query(context, peer);
        }
    }

    /// Whether a report diverges from this replica's history.
    fn has_contradicting_report(&self) -> bool {
        let history = self.get_history();
        !self.recovery.list_diverged_reporters(&history).is_empty()
    }

    /// The reports that do not diverge from this replica's history.
    pub(super) fn list_usable_reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let history = self.get_history();
        let reports = self
            .recovery
            .list_reports()
            .filter(move |(_, other, _)| !other.diverges_from(&history));
        reports.map(|(node, _, report)| (node, report))
    }

    /// The committed voters, and each proposed set of voters, which may be committed elsewhere.
    pub(super) fn list_voter_sets(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        let proposed = self
            .list_usable_reports()
            .map(|(_, report)| &report.proposed_voters);
        proposed.chain([&self.replicas.voters])
    }

    fn list_missing_reports(&self) -> BTreeSet<NodeId> {
        if !self.recovery.is_querying() {
            return BTreeSet::new();
        }
        let voters = self.list_voter_sets().flatten().copied();
        voters
            .filter(|&node| node != self.raft.id && !self.recovery.has_report(node))
            .collect()
    }

    /// The voters of [`Self::list_missing_reports`], and the other members whose report is of use.
    fn list_unreported_nodes(&self, context: &Context) -> BTreeSet<NodeId> {
        let learners = (self.may_need_forced_voters(context) || self.lacks_learner_report())
            .then_some(&self.replicas.learners);
        let others = learners
            .into_iter()
            .flatten()
            .chain(&self.replicas.witnesses);
        let mut nodes = self.list_missing_reports();
        nodes.extend(others.filter(|&&node| {
            self.recovery.is_querying() && node != self.raft.id && !self.recovery.has_report(node)
        }));
        nodes
    }

    /// The operator's current command, unless it has forced this replica already.
    pub(super) fn get_new_force_command(&self, context: &Context) -> Option<u64> {
        let command_id = context.forced_recovery?.command_id;
        (!self.recovery.forced_command_ids.contains(&command_id)).then_some(command_id)
    }

    /// Whether this is one of two voters, and a node that could have been its forced partner has not reported.
    fn lacks_learner_report(&self) -> bool {
        let ReplicaSet {
            voters, learners, ..
        } = &*self.replicas;
        voters.len() == MIN_VOTER_COUNT
            && voters.contains(&self.raft.id)
            && learners.iter().any(|&node| !self.recovery.has_report(node))
    }

    /// Whether the log of a learner reaches the replica set, and that of no voter does. A forced recovery
    /// has then committed a demotion without the other voter, and the learner may hold the only copy of
    /// acknowledged entries.
    fn is_only_learner_complete(&self, voter_position: LogPosition) -> bool {
        let set = &self.replicas;
        set.voters.len() == MIN_VOTER_COUNT
            && voter_position.max(self.get_last_position()) < set.position
            && (self.list_usable_reports()).any(|(node, report)| {
                set.learners.contains(&node) && report.position >= set.position
            })
    }

    /// Whether the round may end without a replica that could have been this voter's partner in a forced
    /// recovery. The first call of a round asks every node for its replica set.
    fn may_skip_replica(&mut self, context: &mut Context) -> bool {
        let may_lack_forced_set = self.raft.term == 0
            || get_epoch(self.raft.term) > get_epoch(self.replicas.position.term);
        if may_lack_forced_set && self.replicas.voters.contains(&self.raft.id) {
            return false;
        }
        let query = self.create_envelope(Message::Query(Query {
            id: SET_QUERY_ID,
            replicas: self.replicas.clone(),
        }));
        let broadcast_tick = self.recovery.broadcast_tick.get_or_insert_with(|| {
            context.peers.broadcast(&query);
            context.tick
        });
        context.tick >= *broadcast_tick + OPTIONAL_REPORT_TICKS
    }

    /// Returns the highest reported position, if the reports of voters and witnesses intersect every
    /// quorum without this replica.
    fn compute_witnessed_floor(&self) -> Option<LogPosition> {
        let ReplicaSet {
            voters,
            witnesses,
            is_stable,
            ..
        } = &*self.replicas;
        // Entries before a stable set, or after a proposed one, may have had other quorums.
        if !is_stable
            || self
                .list_usable_reports()
                .any(|(_, report)| !report.proposed_voters.is_empty())
            || self.has_contradicting_report()
        {
            return None;
        }
        let reports = self
            .list_usable_reports()
            .filter(|(node, _)| voters.contains(node) || witnesses.contains(node));
        let positions = Vec::from_iter(reports.map(|(_, report)| report.position));
        let member_count = voters.len() + witnesses.len();
        let is_complete = positions.len() > member_count - raft::majority(member_count);
        positions.into_iter().max().filter(|_| is_complete)
    }

    /// Whether a majority of the voters, this one included, have started on empty disks. Committed
    /// entries may then be lost, and a new epoch tells the clients so.
    fn has_empty_majority(&self) -> bool {
        let voters = &self.replicas.voters;
        let empty_peers = self
            .list_usable_reports()
            .filter(|(node, report)| voters.contains(node) && report.term == 0);
        self.raft.term == 0
            && voters.contains(&self.raft.id)
            && empty_peers.count() + 1 >= raft::majority(voters.len())
    }

    fn try_finish_recovery(&mut self, context: &mut Context) {
        if !self.recovery.is_querying()
            || self.discard_overruled_history(context)
            || !self.needs_floor(context)
        {
            return;
        }
        let voters = &self.replicas.voters;
        // A proposed voter cannot campaign, so its log must not be the only one at the floor. It
        // is not needed: its acknowledgements do not count yet. Neither holds for a forced partner.
        let is_partner = |node| self.proposed_voter == Some((node, self.replicas.position));
        let voter_reports = self
            .list_usable_reports()
            .filter(|(node, _)| voters.contains(node) || is_partner(*node));
        let floor = voter_reports.map(|(_, report)| report.position).max();
        let is_contradicted = self.has_contradicting_report();
        // A history serves only after a replica set has published it, and a committed one would
        // decide between these reports. Without a proposed one, neither history has served a request.
        let may_have_served = !self.list_missing_reports().is_empty()
            || (self.list_usable_reports()).any(|(_, report)| !report.proposed_voters.is_empty());
        let is_undecided = if is_contradicted {
            floor.is_none()
        } else {
            self.recovery.has_diverged_reports() && may_have_served
        };
        if is_undecided {
            return;
        }
        let count_reports = |voters: &[NodeId]| {
            voters
                .iter()
                .filter(|&&node| self.recovery.has_report(node))
                .count()
        };
        let count_self = |voters: &[NodeId]| usize::from(voters.contains(&self.raft.id));
        // A majority without this replica, or all other voters where there is no such majority.
        // A sole voter therefore needs no report.
        let is_complete = self.list_voter_sets().all(|voters| {
            let other_count = voters.len() - count_self(voters);
            count_reports(voters) >= raft::majority(voters.len()).min(other_count)
        });
        let resumed_floor = self
            .recovery
            .resumed_floor
            .filter(|_| floor.is_some() && !is_contradicted);
        let floor = floor.unwrap_or_default();
        // The replica set can outlive every log that held it. The next set needs a later position.
        let term = self
            .list_usable_reports()
            .map(|(_, report)| report.term)
            .fold(self.raft.term.max(self.replicas.position.term), u64::max);
        let force_command = self.get_new_force_command(context).filter(|_| {
            !is_contradicted
                && self
                    .list_unreported_nodes(context)
                    .into_iter()
                    .all(|node| context.is_absent(node))
        });
        let has_voter_majority =
            count_reports(voters) + count_self(voters) >= raft::majority(voters.len());
        if let Some(command_id) = force_command
            && self.may_need_forced_voters(context)
            && let Some((voters, floor)) = self.choose_forced_voters()
        {
            context.metrics.forced_quorum_count += 1;
            self.set_forced_voters(Some(voters));
            self.force_recovery(context, command_id, term, floor);
        } else if is_complete
            && !self.is_only_learner_complete(floor)
            && (!self.lacks_learner_report() || self.may_skip_replica(context))
        {
            // A majority of the voters had each entry of a witness.
            let has_lost_entries =
                self.recovery.witnessed_floor > Some(floor.max(self.get_last_position()));
            let is_new_epoch = has_lost_entries || self.has_empty_majority();
            self.finish_recovery(
                context,
                if is_new_epoch {
                    get_next_epoch_term(term)
                } else {
                    term
                },
                floor,
            );
        } else if let Some(resumed_floor) = resumed_floor {
            self.finish_recovery(context, term, floor.max(resumed_floor));
            // The previous process has synced all that this floor depends on.
            self.recovery.floor_sequence = 0;
        } else if let Some(witnessed_floor) = self.compute_witnessed_floor()
            && self.may_skip_replica(context)
        {
            self.finish_recovery(context, term, witnessed_floor);
            self.recovery.witnessed_floor = (witnessed_floor > floor).then_some(witnessed_floor);
        } else if let Some(command_id) = force_command.filter(|_| has_voter_majority) {
            self.force_recovery(context, command_id, term, floor);
        }
    }

    fn force_recovery(
        &mut self,
        context: &mut Context,
        command_id: u64,
        term: u64,
        floor: LogPosition,
    ) {
        tracing::warn!(
            group = self.id,
            "finishing recovery without the unreachable voters"
        );
        self.recovery.forced_command_ids.push(command_id);
        context.metrics.forced_recovery_count += 1;
        // The applied state has parts of entries that no remaining log holds.
        if floor.index > 0 && self.consistency.position > floor.max(self.get_last_position()) {
            self.discard_state(context);
        }
        self.raft
            .become_follower(get_next_epoch_term(term), INVALID_ID);
        self.update_quorum();
        self.finish_recovery(context, self.raft.term, floor);
    }

    fn finish_recovery(&mut self, context: &mut Context, term: u64, floor: LogPosition) {
        tracing::debug!(group = self.id, term, ?floor, position = ?self.get_last_position(), "finished recovery");
        self.recovery.reset();
        self.recovery.floor = Some(floor);
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
        if self.raft.vote == INVALID_ID {
            self.raft.vote = self.raft.id;
        }
        self.record_changes(context);
        self.recovery.floor_sequence = self
            .get_last_sequence()
            .max(context.get_incarnation_sequence());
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
        let context = &mut Context::new(Config::new(0, 1, seeds), 1, BTreeMap::new());
        let position = LogPosition::INITIAL;
        let replicas = Arc::new(ReplicaSet {
            position,
            voters: vec![1, 2, 3],
            ..ReplicaSet::default()
        });
        let mut group = Group::open(context, 0, StoredGroup::default());
        for (peer, term) in [(2, 7), (3, 6)] {
            let report = Report {
                query_id: 0,
                replicas: replicas.clone(),
                term,
                position,
                proposed_voters: Vec::new(),
            };
            group.handle_report(context, peer, History::default(), report);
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
            let roles = Roles {
                is_from_voter: true,
                is_for_witness: false,
            };
            group.handle_raft_message(context, request, roles);
            assert_eq!(
                group.raft.msgs.pop().unwrap().reject,
                is_rejected,
                "term {term}"
            );
        }
    }
}
