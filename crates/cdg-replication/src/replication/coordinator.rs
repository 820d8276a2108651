//! The decisions that the leader of the membership group makes for the whole cluster.

use super::Replication;
use crate::leader_balancer::balance_leader_load;
use crate::membership::Membership;
use crate::{MemberState, NodeId};

/// Leaders are balanced after the cluster has been stable this long, so that loads have settled.
const LOAD_BALANCING_TICKS: u64 = 50;

impl Replication {
    /// Proposes `membership` if it is new, this node leads, and no other change is in progress.
    pub(super) fn propose_membership(&mut self, membership: Membership) {
        let id = self.context.config.shard_count;
        let group = &mut self.groups[id as usize];
        if group.can_propose_replicas() && membership != *self.context.membership {
            tracing::info!(members = ?membership.members, "changing the membership or the placement");
            group.propose_membership(membership);
            self.dirty_groups.insert(id);
        }
    }

    /// On the membership leader: marks nodes as lost or returned, and deletes drained leavers.
    pub(super) fn update_member_states(&mut self) {
        let context = &self.context;
        if !self.groups[context.config.shard_count as usize].can_propose_replicas() {
            return;
        }
        let update = context
            .membership
            .members
            .iter()
            .find_map(|(&node, member)| {
                let is_lost =
                    context.peers.get_silent_ticks(node) >= context.config.lost_node_ticks;
                // Without a recent announcement, a group's replica set may be unknown or outdated.
                let is_drained = || {
                    self.groups.iter().all(|group| {
                        group.get_health(context).is_serving && !group.get_replicas().contains(node)
                    })
                };
                let new_state = match member.state {
                    MemberState::Active if is_lost => Some(MemberState::Lost),
                    MemberState::Lost if context.peers.is_reachable(node) => {
                        Some(MemberState::Active)
                    }
                    MemberState::Leaving if is_drained() => None,
                    _ => return None,
                };
                let mut membership = (*context.membership).clone();
                match new_state {
                    Some(state) => membership.set_state(node, state).ok()?,
                    None => drop(membership.members.remove(&node)),
                }
                Some(membership)
            });
        if let Some(membership) = update {
            self.propose_membership(membership);
        }
    }

    /// On the membership leader: changes preferred leaders according to the announced loads.
    pub(super) fn balance_load(&mut self) {
        let Some(current) = self.get_stable_placement() else {
            self.stable_ticks = 0;
            return;
        };
        self.stable_ticks += 1;
        if !self.stable_ticks.is_multiple_of(LOAD_BALANCING_TICKS) {
            return;
        }
        let loads = Vec::from_iter(self.groups.iter().map(|group| group.load));
        let mut balanced = current.clone();
        balance_leader_load(&mut balanced, &loads);
        let mut membership = (*self.context.membership).clone();
        for ((target, old), new) in membership.placement.iter_mut().zip(current).zip(balanced) {
            if new[0] != old[0] {
                target.sort_by_key(|&node| node != new[0]);
            }
        }
        self.propose_membership(membership);
    }

    /// Returns the reachable target nodes of each group, with its leader first. Returns `None`
    /// unless this node can change the placement and no election or handover is due.
    fn get_stable_placement(&self) -> Option<Vec<Vec<NodeId>>> {
        if !self.groups[self.context.config.shard_count as usize].can_propose_replicas() {
            return None;
        }
        let list_candidates = |id| {
            let (leader, target) = (self.get_leader(id)?, self.get_target(id));
            let mut nodes = target.to_vec();
            nodes.retain(|&node| self.is_reachable(node));
            nodes.sort_by_key(|&node| node != leader);
            let is_stable = nodes.first() == Some(&leader)
                && (target[0] == leader || !self.is_reachable(target[0]));
            is_stable.then_some(nodes)
        };
        (0..=self.context.config.shard_count)
            .map(list_candidates)
            .collect()
    }
}
