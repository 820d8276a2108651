//! Forced recovery of a group whose running nodes are no quorum.
//!
//! The running replicas elect a leader among themselves in a new epoch. Before it serves, it commits a
//! set with these *forced voters* and without witnesses. They are a majority of the voters, or two of a
//! demoted group's three replicas. Either way they intersect every quorum and every other choice of forced
//! voters, so nothing is lost while their disks are intact.

use raft::INVALID_ID;

use super::Group;
use super::configuration::MIN_VOTER_COUNT;
use crate::NodeId;
use crate::config::MAX_VOTER_COUNT;
use crate::context::Context;
use crate::replica_set::{LogPosition, ReplicaSet};

impl Group {
    /// Whether the group has no leader, and may need forced voters for the current command.
    pub(super) fn may_need_forced_voters(&self, context: &Context) -> bool {
        let is_running = |node| !context.is_absent(node);
        self.is_replica()
            && self.raft.leader_id == INVALID_ID
            && self.get_new_force_command(context).is_some()
            && !self.replicas.voters.iter().all(|&node| is_running(node))
            && (!self.replicas.witnesses.is_empty() || !self.replicas.has_quorum(is_running))
    }

    /// Returns the forced voters and their highest position, if this node is one of them. All running
    /// members must have reported.
    pub(super) fn choose_forced_voters(&self) -> Option<(Vec<NodeId>, LogPosition)> {
        let ReplicaSet {
            voters,
            learners,
            witnesses,
            ..
        } = &*self.replicas;
        let get_position = |node| match node == self.raft.id {
            true => Some(self.get_reported_position()),
            false => self
                .list_usable_reports()
                .find(|(other, _)| *other == node)
                .map(|(_, report)| report.position),
        };
        let is_running = |node| get_position(node).is_some();
        let find_highest =
            |nodes: &[NodeId]| nodes.iter().filter_map(|&node| get_position(node)).max();
        // A witness refuses its vote to a shorter log.
        if self.replicas.has_quorum(is_running) && find_highest(witnesses) <= find_highest(voters) {
            return None;
        }
        let mut forced = voters.clone();
        forced.retain(|&node| is_running(node));
        if forced.len() < raft::majority(voters.len()) {
            let &[demoted] = &learners[..] else {
                return None;
            };
            forced.push(demoted);
            if voters.len() != MIN_VOTER_COUNT
                || forced.len() != MIN_VOTER_COUNT
                || !is_running(demoted)
            {
                return None;
            }
        }
        // A proposed set may be committed already, or become so with the first forced entry.
        let own_proposal = self.get_proposed_set().map(|set| &set.voters);
        let spare_count = forced.len() - raft::majority(forced.len());
        let intersects_quorums = self.list_voter_sets().chain(own_proposal).all(|voters| {
            let count = voters.iter().filter(|node| forced.contains(node)).count();
            2 * count.saturating_sub(spare_count) >= voters.len()
        });
        let floor = find_highest(&forced)?;
        (intersects_quorums && forced.contains(&self.raft.id)).then_some((forced, floor))
    }

    /// Returns a voter that has reached its floor to the committed set, if all voters run again. Call it
    /// only when the group has no leader.
    ///
    /// A forced learner that restarts forgets that it may campaign, yet refuses its vote to a shorter
    /// log. This step is safe at any time, because it is equivalent to a restart with the marker.
    pub(super) fn abandon_forced_voters(&mut self, context: &Context) {
        let voters = &self.replicas.voters;
        if self.forced_voters.is_some()
            && self.has_reached_floor()
            && voters.contains(&self.raft.id)
            && voters.iter().all(|&node| !context.is_absent(node))
        {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.set_forced_voters(None);
            self.update_quorum();
        }
    }

    /// The set that the forced voters commit.
    pub(super) fn create_forced_set(&self) -> Option<ReplicaSet> {
        let voters = self.forced_voters.clone()?;
        let learners = self
            .replicas
            .list_nodes()
            .filter(|node| !voters.contains(node));
        Some(ReplicaSet {
            learners: learners.take(MAX_VOTER_COUNT).collect(),
            voters,
            witnesses: Vec::new(),
            ..(*self.replicas).clone()
        })
    }
}
