//! How a leader moves its group toward the target placement, one step at a time.
//!
//! A replica moves by three committed changes: add a learner, promote it once it has caught up,
//! remove the old voter. The group never has fewer complete replicas than before the move.

use std::sync::Arc;

use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Group;
use crate::NodeId;
use crate::config::MAX_STALLED_TICKS;
use crate::context::Context;
use crate::membership::Membership;
use crate::replica_set::{LogPosition, ReplicaSet};

/// A failed handover pauses the group for an election timeout, so attempts are this far apart.
const HANDOVER_RETRY_TICKS: u64 = 100;
/// Later than a node stops accepting leadership, so that a stall of all disks causes no handover.
const HANDOVER_STALLED_TICKS: u64 = 2 * MAX_STALLED_TICKS;

impl Group {
    pub fn can_propose_replicas(&self) -> bool {
        let mut unstable_entries = self.raft.raft_log.unstable_entries().iter();
        self.is_serving()
            && self.raft.store().get_proposed_set().is_none()
            && unstable_entries.all(|entry| entry.context.is_empty())
    }

    /// Requires [`Self::can_propose_replicas`].
    pub fn propose_membership(&mut self, membership: Membership) {
        let membership = Some(Arc::new(membership));
        self.propose_replicas(ReplicaSet {
            membership,
            ..(*self.replicas).clone()
        });
    }

    /// Whether this node leads the group and is filling a reachable learner.
    pub fn is_moving_replica(&self, context: &Context) -> bool {
        self.leadership.is_some()
            && self
                .replicas
                .learners
                .iter()
                .any(|&node| context.peers.is_reachable(node))
    }

    /// Whether this node leads the group although another voter could.
    pub fn can_hand_over(&self, context: &Context) -> bool {
        self.leadership.is_some()
            && self
                .replicas
                .voters
                .iter()
                .any(|&node| self.is_successor(context, node))
    }

    /// Hands leadership to the preferred leader, or to any voter when this node must not lead.
    pub fn balance_leader(&mut self, context: &mut Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.is_serving()) else {
            return;
        };
        if context.tick < leadership.next_handover_tick && !context.is_shutting_down {
            return;
        }
        let is_stalled = context.stalled_ticks >= HANDOVER_STALLED_TICKS;
        if context.handover_budget == 0 && !is_stalled {
            return;
        }
        let target = context.membership.get_target(self.id);
        let is_successor = |node: &NodeId| self.is_successor(context, *node);
        let successor = if context.is_shutting_down || is_stalled {
            let successors = self.replicas.voters.iter().copied().filter(is_successor);
            successors
                .max_by_key(|&node| (self.get_matched_index(node), target.get(1) == Some(&node)))
        } else if !target.contains(&self.raft.id) {
            target.iter().copied().find(is_successor)
        } else {
            // Writes pause until the successor has the whole log, so its lag must be small.
            let preferred = target.first().copied().filter(is_successor);
            preferred.filter(|&node| self.get_matched_index(node) >= leadership.recent_commit_index)
        };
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

    pub(super) fn balance_replicas(&mut self, context: &mut Context, move_budget: &mut usize) {
        if !self.matches_target(context)
            && self.can_propose_replicas()
            && let Some(replicas) = self.plan_change(context, move_budget)
        {
            self.propose_replicas(replicas);
        } else {
            self.balance_leader(context);
        }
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

    fn plan_change(&self, context: &Context, move_budget: &mut usize) -> Option<ReplicaSet> {
        let target = context.membership.get_target(self.id);
        if target.is_empty() {
            return None;
        }
        let mut replicas = (*self.replicas).clone();
        if let Some(learner) = replicas.learners.pop() {
            if target.contains(&learner) {
                replicas
                    .voters
                    .push(self.is_caught_up(context, learner).then_some(learner)?);
            }
        } else if replicas.voters.len() > target.len() {
            // The leader never removes itself; it hands over first.
            let voters = self.replicas.voters.iter().copied();
            let surplus = voters.filter(|node| *node != self.raft.id && !target.contains(node));
            let removed = surplus.min_by_key(|&node| self.is_caught_up(context, node))?;
            replicas.voters.retain(|&node| node != removed);
            if !replicas
                .voters
                .iter()
                .all(|&node| self.is_caught_up(context, node))
            {
                return None;
            }
        } else {
            let mut missing = target
                .iter()
                .copied()
                .filter(|&node| !replicas.contains(node));
            let learner = missing.find(|&node| context.peers.is_reachable(node))?;
            *move_budget = move_budget.checked_sub(1)?;
            replicas.learners.push(learner);
        }
        Some(replicas)
    }

    fn propose_replicas(&mut self, mut replicas: ReplicaSet) {
        let index = self.raft.raft_log.last_index() + 1;
        replicas.position = LogPosition {
            term: self.raft.term,
            index,
        };
        self.append_entry(replicas.to_entry());
    }

    fn is_successor(&self, context: &Context, node: NodeId) -> bool {
        self.replicas.voters.contains(&node)
            && context.peers.can_lead(node)
            && self.is_caught_up(context, node)
    }
}
