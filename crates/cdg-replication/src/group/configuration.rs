//! Replica sets, and the quorums that follow from them.
//!
//! A set takes effect when it is committed. A replica of a group with two voters recovers from one
//! report, which needs two more rules that the Raft library lacks:
//!
//! - Once a set of two voters is in a replica's log, even uncommitted, its elections and commits
//!   need both of them. Another replica may already have recovered against that set.
//! - An acknowledgement counts only if its sender has fsynced a committed set in which it votes.
//!   Until then, it could recover as if no quorum had included it.

use std::sync::Arc;

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};
use raft::{INVALID_ID, StateRole};

use super::Group;
use crate::NodeId;
use crate::context::Context;
use crate::format::record::Change;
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
        let ReplicaSet {
            position,
            voters,
            learners,
            ..
        } = &**replicas;
        tracing::debug!(
            group = self.id,
            ?position,
            ?voters,
            ?learners,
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

    /// Configures the library with the set that is in effect. Call it after any change to the log
    /// or to the committed set.
    pub(super) fn update_quorum(&mut self) {
        let demotion = self
            .get_proposed_set()
            .filter(|set| set.voters.len() == MIN_VOTER_COUNT && set.contains(self.raft.id));
        let effective = demotion.unwrap_or(&self.replicas);
        if effective.position == self.quorum_position
            || effective.position == LogPosition::default()
        {
            return;
        }
        let effective = effective.clone();
        self.quorum_position = effective.position;
        for &node in &effective.voters {
            if !self.is_in_quorum(node) && node != self.raft.id {
                self.reset_progress(node);
            }
        }
        // The library changes one voter at a time and refuses an empty set, so additions go first.
        let voters = effective
            .voters
            .iter()
            .map(|&node| (ConfChangeType::AddNode, node));
        let learners = effective
            .learners
            .iter()
            .map(|&node| (ConfChangeType::AddLearnerNode, node));
        let mut removed = Vec::from_iter(self.raft.prs().iter().map(|(&node, _)| node));
        removed.retain(|&node| !effective.contains(node));
        let removals = removed
            .into_iter()
            .map(|node| (ConfChangeType::RemoveNode, node));
        for (change_type, node_id) in voters.chain(learners).chain(removals) {
            let single = ConfChangeSingle {
                change_type,
                node_id,
                ..ConfChangeSingle::default()
            };
            let change = ConfChangeV2 {
                changes: vec![single].into(),
                ..ConfChangeV2::default()
            };
            self.raft
                .apply_conf_change(&change)
                .expect("a single change that keeps a voter is valid");
        }
    }

    /// Starts or restarts recovery as a replica, or erases the state of a removed replica.
    pub(super) fn update_role(&mut self, context: &mut Context) {
        if !self.is_replica() {
            self.recovery.reset();
            self.discard_state(context);
            self.raft.leader_id = INVALID_ID;
        } else if self.get_floor().is_none() || self.recovery.is_querying() {
            self.start_recovery(context);
        }
    }
}
