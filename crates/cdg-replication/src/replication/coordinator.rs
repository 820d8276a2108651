//! The decisions that the leader of the membership group makes for the whole cluster.

use cdg_wire::Version;

use super::Replication;
use crate::leader_balancer::balance_leader_load;
use crate::membership::{Member, Membership};
use crate::status::is_drained;
use crate::{Condition, MemberState, MembershipChange, MembershipError, NodeId, NotLeader};

/// Leaders are balanced after the cluster has been stable this long, so that loads have settled.
const LOAD_BALANCING_TICKS: u64 = 50;

impl Replication {
    /// Starts a quorum read of the membership, and returns its ID.
    pub fn begin_membership_read(&mut self) -> Result<u64, NotLeader> {
        self.last_membership_read += 1;
        let read_id = self.last_membership_read;
        self.request_read(self.context.config.shard_count, read_id)
            .map(|()| read_id)
    }

    /// Whether this node's membership includes every change that was committed before the read
    /// began. It may never become true if this node stops leading.
    pub fn is_membership_read_confirmed(&self, read_id: u64) -> bool {
        self.context.confirmed_membership_read >= read_id
    }

    /// On the membership leader: returns true if `change` is committed, and otherwise proposes it
    /// unless another change is in progress. Only a result after a confirmed read is authoritative.
    pub fn change_membership(&mut self, change: MembershipChange) -> Result<bool, MembershipError> {
        if !self.groups[self.context.config.shard_count as usize].is_serving() {
            return Err(MembershipError::NotLeader);
        }
        if matches!(change, MembershipChange::AddWitness { .. }) && self.get_version() < Version::V4
        {
            return Err(MembershipError::UnfinishedUpgrade);
        }
        let mut membership = (*self.context.membership).clone();
        membership.apply_change(change)?;
        let is_committed = membership == *self.context.membership;
        self.propose_membership(membership);
        Ok(is_committed)
    }

    /// Proposes `membership` if it is new, this node leads, and no other change is in progress.
    pub(super) fn propose_membership(&mut self, membership: Membership) {
        let id = self.context.config.shard_count;
        let group = &mut self.groups[id as usize];
        if group.can_propose_replicas() && membership != *self.context.membership {
            tracing::info!(members = ?membership.members, "changing the membership or the placement");
            group.propose_membership(&mut self.context, membership);
            self.dirty_groups.insert(id);
        }
    }

    /// On the membership leader: marks nodes as lost or returned, deletes drained leavers, and
    /// records the addresses with which nodes have started.
    pub(super) fn update_members(&mut self) {
        if !self.groups[self.context.config.shard_count as usize].can_propose_replicas() {
            return;
        }
        let update = self
            .context
            .membership
            .list_peers()
            .find_map(|(node, member)| self.plan_member_update(node, member))
            .or_else(|| self.plan_target_replacements());
        if let Some(membership) = update {
            self.propose_membership(membership);
        }
    }

    /// Chooses other targets where the replica of an inactive member would move to a node without space.
    fn plan_target_replacements(&self) -> Option<Membership> {
        let (current, peers) = (&*self.context.membership, &self.context.peers);
        let is_low = |node| peers.has_any_condition(node, Condition::LowDiskSpace);
        let is_inactive = |node| {
            current
                .members
                .get(&node)
                .is_some_and(|member| member.state != MemberState::Active)
        };
        let mut updated = None;
        for (id, group) in (0..).zip(&self.groups) {
            let replicas = group.get_replicas();
            if !replicas.list_nodes().any(is_inactive) {
                continue;
            }
            for &node in current.get_target(id) {
                // A copy that has started continues until the disk is full.
                let can_copy =
                    replicas.contains(node) && !peers.has_any_condition(node, Condition::FullDisk);
                if is_low(node) && !replicas.voters.contains(&node) && !can_copy {
                    updated
                        .get_or_insert_with(|| current.clone())
                        .replace_target(id, node, |other| {
                            peers.is_reachable(other) && !is_low(other)
                        });
                }
            }
        }
        updated
    }

    fn plan_member_update(&self, node: NodeId, member: &Member) -> Option<Membership> {
        let (current, peers) = (&*self.context.membership, &self.context.peers);
        let is_lost = peers.get_silent_ticks(node) >= self.context.config.lost_node_ticks;
        let with_state = |state| {
            let mut membership = current.clone();
            membership
                .set_state(node, state)
                .is_ok()
                .then_some(membership)
        };
        let address = peers.get_address(node).filter(|_| peers.is_reachable(node));
        if let Some(address) = address.filter(|address| *address != member.address) {
            let mut membership = current.clone();
            address.clone_into(&mut membership.members.get_mut(&node)?.address);
            return Some(membership);
        }
        match member.state {
            MemberState::Active if is_lost && current.is_replaceable(node) => {
                with_state(MemberState::Lost)
            }
            MemberState::Lost if peers.is_reachable(node) => with_state(MemberState::Active),
            MemberState::Leaving if is_drained(&self.context, &self.groups, node) => {
                let mut membership = current.clone();
                membership.members.remove(&node);
                Some(membership)
            }
            _ => None,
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

    /// Returns the target nodes of each group that can lead, with its leader first. Returns `None`
    /// unless this node can change the placement and no election or handover is due.
    fn get_stable_placement(&self) -> Option<Vec<Vec<NodeId>>> {
        if !self.groups[self.context.config.shard_count as usize].can_propose_replicas() {
            return None;
        }
        let list_candidates = |id| {
            let (leader, target) = (self.get_leader(id)?, self.get_target(id));
            let mut nodes = target.to_vec();
            nodes.retain(|&node| node == leader || self.context.peers.can_lead(node));
            nodes.sort_by_key(|&node| node != leader);
            let is_stable = nodes.first() == Some(&leader)
                && (target[0] == leader || !self.context.peers.can_lead(target[0]));
            is_stable.then_some(nodes)
        };
        (0..=self.context.config.shard_count)
            .map(list_candidates)
            .collect()
    }
}
