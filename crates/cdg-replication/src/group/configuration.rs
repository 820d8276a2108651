//! Replica sets, and the quorums that follow from them.
//!
//! A set takes effect when it is committed. A replica of a group with two voters recovers from one
//! report, which needs two more rules that the Raft library lacks:
//!
//! - Once a set of two voters is in a replica's log, even uncommitted, its elections and commits
//!   need both of them. Another replica may already have recovered against that set.
//! - An acknowledgement counts only if its sender has fsynced a committed set in which it votes.
//!   Until then, it could recover as if no quorum had included it.
//!
//! With witnesses, the library has a joint configuration: the voters, and the voters with the witnesses.

use std::sync::Arc;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, INVALID_ID, StateRole};

use super::Group;
use crate::NodeId;
use crate::context::Context;
use crate::format::packet::Report;
use crate::format::record::Change;
use crate::history::get_epoch;
use crate::replica_set::{LogPosition, ReplicaSet};

/// A demotion never leaves fewer voters.
pub(super) const MIN_VOTER_COUNT: usize = 2;

impl Group {
    /// Switches to the committed set `replicas`, unless the current set is at least as new.
    pub(super) fn adopt_replicas(&mut self, context: &mut Context, replicas: &Arc<ReplicaSet>) {
        if replicas.position <= self.replicas.position {
            return;
        }
        let remains_leader = self.raft.state == StateRole::Leader
            && replicas.voters.contains(&self.raft.id)
            && self.get_last_position() >= replicas.position;
        if self.raft.state != StateRole::Follower && !remains_leader {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        // A forced leader first commits the sets that its log had from earlier epochs.
        if !remains_leader || get_epoch(replicas.position.term) == get_epoch(self.raft.term) {
            self.set_forced_voters(None);
        }
        if !replicas.contains(self.raft.id) {
            self.save_earlier_epoch(context, replicas.position.term);
        }
        if replicas.witnesses.contains(&self.raft.id) != self.is_witness() {
            // A log without payloads must never pass for a replica's, so it is erased first.
            self.recovery.reset();
            self.discard_state(context);
        }
        let ReplicaSet {
            position,
            voters,
            learners,
            witnesses,
            ..
        } = &**replicas;
        tracing::debug!(
            group = self.id,
            ?position,
            ?voters,
            ?learners,
            ?witnesses,
            "adopted a replica set"
        );
        self.replicas = replicas.clone();
        self.recovery.raise_floor(replicas.position);
        self.update_quorum();
        self.record_change(context, Change::Replicas(replicas));
        context.update_membership(replicas);
        self.request_announcement();
        self.update_role(context);
    }

    /// The uncommitted set in the log, if it is newer than the committed one.
    pub(super) fn get_proposed_set(&self) -> Option<&ReplicaSet> {
        let proposed = self.raft.store().get_proposed_set();
        proposed.filter(|set| set.position > self.replicas.position)
    }

    /// Whether the library counts the votes and acknowledgements of `node`.
    pub(super) fn is_in_quorum(&self, node: NodeId) -> bool {
        self.raft.prs().conf().voters().contains(node)
    }

    /// Whether the replies of `node` count only once it has fsynced a set in which it votes. A forced
    /// recovery, also an interrupted one, counts a learner in order to commit that set.
    pub(super) fn requires_synced_promotion(&self, node: NodeId) -> bool {
        self.is_in_quorum(node) && !self.replicas.learners.contains(&node)
    }

    /// The uncommitted set of two voters, which is in effect as soon as it is in the log.
    ///
    /// One of two committed voters ignores a forced set that excludes it. Its partner could otherwise
    /// require its vote, while it requires that of a learner that cannot campaign.
    fn get_proposed_two_voter_set(&self) -> Option<&ReplicaSet> {
        let has_two_voters = |set: &ReplicaSet| set.voters.len() == MIN_VOTER_COUNT;
        self.get_proposed_set().filter(|set| {
            has_two_voters(set)
                && set.contains(self.raft.id)
                && (set.voters.contains(&self.raft.id) || !has_two_voters(&self.replicas))
        })
    }

    /// A forced recovery can fail, so the voters that it has excluded are still followed. Its proposed
    /// set can require the vote of a learner with the longest log, which must then be able to lead.
    pub(super) fn may_lead(&self, node: NodeId) -> bool {
        let is_proposed_voter = match node == self.raft.id {
            true => {
                (self.get_proposed_two_voter_set()).is_some_and(|set| set.voters.contains(&node))
            }
            false => self.proposed_voter == Some((node, self.replicas.position)),
        };
        is_proposed_voter
            || self.replicas.voters.contains(&node)
            || self.get_voters().contains(&node)
    }

    /// Records whether the log of the learner `peer` proposes it and this node as the only voters.
    pub(super) fn update_proposed_voter(&mut self, peer: NodeId, report: &Report) {
        if self.replicas.learners.contains(&peer) {
            let voters = &report.proposed_voters;
            let is_pair = voters[..] == [peer, self.raft.id] || voters[..] == [self.raft.id, peer];
            self.proposed_voter = is_pair.then_some((peer, report.replicas.position));
        }
    }

    /// The voters that count toward a quorum.
    pub(super) fn get_voters(&self) -> &[NodeId] {
        self.forced_voters.as_ref().unwrap_or(&self.replicas.voters)
    }

    /// The witnesses that count toward a quorum.
    pub(super) fn get_witnesses(&self) -> &[NodeId] {
        match self.forced_voters {
            Some(_) => &[],
            None => &self.replicas.witnesses,
        }
    }

    /// Call [`Self::update_quorum`] afterwards.
    pub(super) fn set_forced_voters(&mut self, voters: Option<Vec<NodeId>>) {
        if self.forced_voters != voters {
            (self.forced_voters, self.quorum_position) = (voters, LogPosition::default());
        }
    }

    /// Configures the library with the set that is in effect. Call it after any change to the log
    /// or to the committed set.
    pub(super) fn update_quorum(&mut self) {
        let effective = self.get_proposed_two_voter_set().unwrap_or(&self.replicas);
        if effective.position == self.quorum_position
            || effective.position == LogPosition::default()
        {
            return;
        }
        let position = effective.position;
        let effective = self
            .create_forced_set()
            .unwrap_or_else(|| effective.clone());
        self.quorum_position = position;
        for &node in &effective.voters {
            if !self.is_in_quorum(node) && node != self.raft.id {
                self.reset_progress(node);
            }
        }
        self.configure_library(&effective);
        self.limit_inflight_appends();
        // Only now may the library commit with the new quorum.
        self.raft.post_conf_change();
    }

    fn configure_library(&mut self, set: &ReplicaSet) {
        let create_change = |change_type, node_id| ConfChangeSingle {
            change_type,
            node_id,
            ..ConfChangeSingle::default()
        };
        let add_voter = |&node: &NodeId| create_change(ConfChangeType::AddNode, node);
        let (next_index, tracker) = (self.raft.raft_log.last_index(), self.raft.mut_prs());
        if !tracker.conf().to_conf_state().voters_outgoing.is_empty() {
            let (configuration, changes) = Changer::new(tracker)
                .leave_joint()
                .expect("the configuration is joint");
            tracker.apply_conf(configuration, changes, next_index);
        }
        // The library changes one voter at a time and refuses an empty set, so additions go first.
        let learners = (set.learners.iter().chain(&set.witnesses))
            .map(|&node| create_change(ConfChangeType::AddLearnerNode, node));
        let removed = tracker.iter().filter(|(node, _)| !set.has_member(**node));
        let removals = Vec::from_iter(
            removed.map(|(&node, _)| create_change(ConfChangeType::RemoveNode, node)),
        );
        for change in set
            .voters
            .iter()
            .map(add_voter)
            .chain(learners)
            .chain(removals)
        {
            let (configuration, changes) = Changer::new(tracker)
                .simple(&[change])
                .expect("a single change that keeps a voter is valid");
            tracker.apply_conf(configuration, changes, next_index);
        }
        if !set.witnesses.is_empty() {
            let additions = Vec::from_iter(set.witnesses.iter().map(add_voter));
            let (configuration, changes) = Changer::new(tracker)
                .enter_joint(false, &additions)
                .expect("the configuration is simple and has a voter");
            tracker.apply_conf(configuration, changes, next_index);
        }
    }

    /// Starts or restarts recovery as a member, or erases the state of a removed one.
    pub(super) fn update_role(&mut self, context: &mut Context) {
        if !self.is_member() {
            self.recovery.reset();
            self.discard_state(context);
            self.raft.leader_id = INVALID_ID;
        } else if self.get_floor().is_none() || self.recovery.is_querying() {
            self.start_recovery(context);
        }
    }
}
