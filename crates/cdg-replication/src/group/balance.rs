//! How a leader moves its group toward the target placement, one step at a time.
//!
//! A replica moves by three committed changes: add a learner, promote it once it has caught up,
//! remove the old voter. The group never has fewer complete replicas than before the move.
//!
//! A dead voter is demoted to a learner, so that the recovery of another voter does not wait for it. A group
//! with witnesses recovers from their reports instead.

use std::sync::Arc;

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};

use super::Group;
use super::configuration::MIN_VOTER_COUNT;
use crate::config::{DEMOTION_TICKS, MAX_STALLED_TICKS, MAX_VOTER_COUNT};
use crate::context::Context;
use crate::format::ControlEntry;
use crate::membership::Membership;
use crate::replica_set::{LogPosition, ReplicaSet};
use crate::{Condition, NodeId};

/// A failed handover pauses the group for an election timeout, so attempts are this far apart.
const HANDOVER_RETRY_TICKS: u64 = 100;
/// Later than a node stops accepting leadership, so that a stall of all disks causes no handover.
const HANDOVER_STALLED_TICKS: u64 = 2 * MAX_STALLED_TICKS;

/// The new role of one node.
enum ReplicaChange {
    Voter(NodeId),
    Learner(NodeId),
    Removal(NodeId),
}

/// Whether `receiver` reports that it receives nothing from `sender`.
pub(super) fn is_cut_from(context: &Context, sender: NodeId, receiver: NodeId) -> bool {
    context
        .peers
        .list_unreachable_from(receiver, &context.membership)
        .contains(&sender)
}

impl Group {
    pub fn can_propose_replicas(&self) -> bool {
        self.is_serving() && self.raft.store().get_proposed_set().is_none()
    }

    /// Requires [`Self::can_propose_replicas`].
    pub fn propose_membership(&mut self, context: &mut Context, membership: Membership) {
        let membership = Some(Arc::new(membership));
        self.propose_replicas(
            context,
            ReplicaSet {
                membership,
                ..(*self.replicas).clone()
            },
        );
    }

    /// Whether this node leads the group and is filling a reachable learner.
    pub fn is_moving_replica(&self, context: &Context) -> bool {
        let mut learners = self.replicas.learners.iter();
        self.leadership.is_some() && learners.any(|&node| context.peers.is_reachable(node))
    }

    /// On a leader, lists the replicas that have not caught up.
    pub fn list_lagging_nodes(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let nodes = self.replicas.list_nodes();
        nodes.filter(|&node| self.is_serving() && !self.is_caught_up(context, node))
    }

    /// Whether this node leads the group although another voter could.
    pub fn can_hand_over(&self, context: &Context) -> bool {
        self.replicas
            .voters
            .iter()
            .any(|&node| self.is_successor(context, node))
    }

    /// Whether this node is a voter whose restart would wait for a voter that can be demoted.
    pub fn awaits_demotion(&self, context: &Context) -> bool {
        self.replicas.voters.contains(&self.raft.id)
            && self.has_reached_floor()
            && self.find_dead_voter(context).is_some()
    }

    /// Hands leadership to the preferred leader, or to any voter when this node must not lead.
    pub fn balance_leader(&mut self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.is_serving()) else {
            return;
        };
        if context.tick < leadership.next_handover_tick
            && !context.has_any_condition(Condition::ShuttingDown)
        {
            return;
        }
        let is_urgent = context.stalled_ticks >= HANDOVER_STALLED_TICKS
            || context.has_any_condition(Condition::SLOW);
        if context.handover_budget == 0 && !is_urgent {
            return;
        }
        if is_urgent || context.has_any_condition(Condition::REQUIRES_HANDOVER) {
            return self.hand_over_to_any_voter(context);
        }
        let target = context.membership.get_target(self.id);
        let is_successor = |node: &NodeId| self.is_successor(context, *node);
        let successor = if target.contains(&self.raft.id) {
            // Writes pause until the successor has the whole log, so its lag must be small. A node
            // that is copying other shards has no disk bandwidth to spare.
            let preferred = target.first().copied().filter(is_successor);
            preferred.filter(|node| {
                self.get_matched_index(*node) >= leadership.recent_commit_index
                    && !context.lagging_nodes.contains_key(node)
            })
        } else {
            target.iter().copied().find(is_successor)
        };
        self.hand_over(context, successor);
    }

    pub(super) fn hand_over_to_any_voter(&mut self, context: &mut Context) {
        let target = context.membership.get_target(self.id);
        let successors = self
            .replicas
            .voters
            .iter()
            .copied()
            .filter(|&node| self.is_successor(context, node));
        let recent_index = self
            .leadership
            .as_ref()
            .map_or(0, |leadership| leadership.recent_commit_index);
        let get_priority = |&node: &NodeId| {
            (
                self.get_matched_index(node).min(recent_index),
                target.get(1) == Some(&node),
            )
        };
        let successor = successors.max_by_key(get_priority);
        self.hand_over(context, successor);
    }

    pub(super) fn balance_replicas(&mut self, context: &mut Context, move_budget: &mut usize) {
        if self.can_propose_replicas()
            && let Some(replicas) = self.plan_witness_change(context)
        {
            return self.propose_replicas(context, replicas);
        }
        let change = self
            .can_propose_replicas()
            .then(|| self.plan_change(context, move_budget));
        let Some(change) = change.flatten() else {
            self.balance_leader(context);
            return self.leave_surplus_role(context);
        };
        let (ReplicaChange::Voter(node)
        | ReplicaChange::Learner(node)
        | ReplicaChange::Removal(node)) = change;
        let mut replicas = (*self.replicas).clone();
        replicas.voters.retain(|&other| other != node);
        replicas.learners.retain(|&other| other != node);
        match change {
            ReplicaChange::Voter(_) => replicas.voters.push(node),
            ReplicaChange::Learner(_) => replicas.learners.push(node),
            ReplicaChange::Removal(_) => {}
        }
        self.propose_replicas(context, replicas);
    }

    pub(super) fn matches_target(&self, context: &Context) -> bool {
        let (target, voters) = (
            context.membership.get_target(self.id),
            &self.replicas.voters,
        );
        self.replicas.learners.is_empty()
            && voters.len() == target.len()
            && target.iter().all(|node| voters.contains(node))
    }

    pub(super) fn propose_replicas(&mut self, context: &mut Context, mut replicas: ReplicaSet) {
        let (term, index) = (self.raft.term, self.raft.raft_log.last_index() + 1);
        (replicas.position, replicas.history) = (LogPosition { term, index }, self.get_history());
        replicas.is_stable = !replicas.witnesses.is_empty()
            && (&replicas.voters, &replicas.witnesses)
                == (&self.replicas.voters, &self.replicas.witnesses);
        self.append_entry(Entry {
            context: ControlEntry::Replicas(replicas).encode(),
            ..Entry::default()
        });
        // A demotion changes the quorum before the next message is handled.
        self.record_changes(context);
    }

    /// A leader never removes itself. If it is the only surplus voter, it hands over even to a
    /// degraded node, because the move may be what frees that node's disk.
    fn leave_surplus_role(&mut self, context: &mut Context) {
        let target = context.membership.get_target(self.id);
        let is_ready = |node: &NodeId| {
            self.replicas.voters.contains(node) && self.is_caught_up(context, *node)
        };
        let is_due = self
            .leadership
            .as_ref()
            .is_some_and(|leadership| context.tick >= leadership.next_handover_tick);
        if !target.contains(&self.raft.id)
            && is_due
            && context.handover_budget > 0
            && self.is_serving()
            && target.iter().all(is_ready)
        {
            self.hand_over(context, target.first().copied());
        }
    }

    fn hand_over(&mut self, context: &mut Context, successor: Option<NodeId>) {
        if let (Some(from), Some(leadership)) = (successor, &mut self.leadership) {
            leadership.next_handover_tick = context.tick + HANDOVER_RETRY_TICKS;
            context.handover_budget = context.handover_budget.saturating_sub(1);
            self.step(RaftMessage {
                msg_type: MessageType::MsgTransferLeader,
                from,
                ..RaftMessage::default()
            });
        }
    }

    fn plan_change(&self, context: &Context, move_budget: &mut usize) -> Option<ReplicaChange> {
        let (target, peers) = (context.membership.get_target(self.id), &context.peers);
        let (voters, learners) = (
            self.replicas.voters.iter().copied(),
            self.replicas.learners.iter().copied(),
        );
        let is_caught_up = |node| self.is_caught_up(context, node);
        let list_others = |node| voters.clone().filter(move |&other| other != node);
        // If another voter still hears the node, those two can outlive this leader.
        if let Some(dead) = self.find_dead_voter(context)
            && list_others(dead).all(|other| {
                is_caught_up(other)
                    && (peers.is_reachable(dead)
                        || is_cut_from(context, dead, other)
                        || self.is_blocked_voter(context, dead))
            })
        {
            return Some(ReplicaChange::Learner(dead));
        }
        if target.is_empty() || self.matches_target(context) {
            return None;
        }
        // A demoted node keeps its copy until the group has enough voters without it.
        let is_needed = |node| {
            target.contains(&node)
                || (voters.len() < target.len() && learners.len() < MAX_VOTER_COUNT)
        };
        if let Some(learner) = learners.clone().find(|&node| !is_needed(node)) {
            return Some(ReplicaChange::Removal(learner));
        }
        if voters.len() > target.len() {
            let surplus = list_others(self.raft.id).filter(|node| !target.contains(node));
            let removed = surplus.min_by_key(|&node| is_caught_up(node))?;
            return list_others(removed)
                .all(is_caught_up)
                .then_some(ReplicaChange::Removal(removed));
        }
        if let Some(learner) = learners.clone().find(|&node| is_caught_up(node)) {
            return Some(ReplicaChange::Voter(learner));
        }
        if self.is_moving_replica(context) || learners.len() == MAX_VOTER_COUNT {
            return None;
        }
        let has_space = |node| {
            peers.is_reachable(node) && !peers.has_any_condition(node, Condition::LowDiskSpace)
        };
        let added = target
            .iter()
            .find(|&&node| !self.replicas.has_member(node) && has_space(node))?;
        *move_budget = move_budget.checked_sub(1)?;
        Some(ReplicaChange::Learner(*added))
    }

    /// Whether `node` cannot finish its recovery, because its link to another voter is cut.
    fn is_blocked_voter(&self, context: &Context, node: NodeId) -> bool {
        let is_cut = |&other: &NodeId| {
            is_cut_from(context, node, other) || is_cut_from(context, other, node)
        };
        node != self.raft.id
            && self.get_matched_index(node) == 0
            && context.peers.is_recovery_blocked(node)
            && self.replicas.voters.iter().any(is_cut)
    }

    /// The only voter that cannot answer a query or recover, if that has lasted long or one other is shutting down.
    fn find_dead_voter(&self, context: &Context) -> Option<NodeId> {
        let (peers, voters) = (&context.peers, &self.replicas.voters);
        if voters.len() <= MIN_VOTER_COUNT
            || !self.replicas.witnesses.is_empty()
            || self.replicas.learners.len() == MAX_VOTER_COUNT
        {
            return None;
        }
        let mut failed = voters
            .iter()
            .filter_map(|&node| Some((node, peers.get_failure_ticks(node)?)));
        let (node, failure_ticks) = failed.next().or_else(|| {
            let blocked = voters
                .iter()
                .find(|&&node| self.is_blocked_voter(context, node));
            Some((*blocked?, DEMOTION_TICKS))
        })?;
        if failed.next().is_some() || context.has_any_condition(Condition::StalledDisk) {
            return None;
        }
        let stopping = voters
            .iter()
            .filter(|&&node| peers.has_any_condition(node, Condition::ShuttingDown));
        (stopping.count() == 1 || failure_ticks >= DEMOTION_TICKS).then_some(node)
    }

    fn is_successor(&self, context: &Context, node: NodeId) -> bool {
        node != self.raft.id
            && self.is_in_quorum(node)
            && self.replicas.contains(node)
            && context.peers.can_lead(node)
            && self.is_caught_up(context, node)
    }
}
