//! The member list and target placement, replicated by the membership group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::config::{is_valid_address, is_valid_zone};
use crate::limits::{MAX_MEMBER_COUNT, REPLICATION_FACTOR};
use crate::placement::{PlacedNode, balance_placement, count_zones};
use crate::{Config, GroupId, MembershipError, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MembershipChange {
    /// Adds a node, or makes a draining node active again. Without `zone`, a member keeps its zone.
    Add {
        node: NodeId,
        address: String,
        zone: Option<String>,
    },
    /// Adds a node in the state [`MemberState::NoReplicas`].
    AddWithoutReplicas { node: NodeId, address: String },
    /// Adds a node in the state [`MemberState::Witness`].
    AddWitness {
        node: NodeId,
        address: String,
        zone: Option<String>,
    },
    /// Moves all replicas off a node, which stays a member.
    Drain { node: NodeId },
    /// Drains a node, then deletes it from the member list.
    Remove { node: NodeId },
}

/// Only `Active` nodes are assigned replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Active,
    Draining,
    Leaving,
    /// Silent for [`Config::lost_node_ticks`]. It becomes active again when it returns.
    Lost,
    /// Only forwards and caches. It lacks the cluster secret, so it is no peer of the other nodes.
    NoReplicas,
    /// Is a peer and a witness of groups, but holds no replicas.
    Witness,
}

impl MemberState {
    /// Whether a member can be added again in the state `other`.
    fn has_role_of(self, other: Self) -> bool {
        self == other
            || ![self, other]
                .iter()
                .any(|state| matches!(state, Self::NoReplicas | Self::Witness))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub address: String,
    pub zone: Option<String>,
    pub state: MemberState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Membership {
    pub members: BTreeMap<NodeId, Member>,
    /// The highest ID that a member has ever had.
    pub last_node_id: NodeId,
    /// For each group, the nodes that should be its voters, with the preferred leader first.
    pub placement: Vec<Vec<NodeId>>,
}

impl Membership {
    /// The membership of a new cluster, whose founders are `config.seeds`.
    pub fn create_initial(config: &Config) -> Self {
        let members = config.seeds.iter().map(|(&node, address)| {
            (
                node,
                Member {
                    address: address.clone(),
                    zone: config.zones.get(&node).cloned(),
                    state: MemberState::Active,
                },
            )
        });
        let mut membership = Self {
            members: members.collect(),
            last_node_id: config.seeds.keys().copied().fold(0, NodeId::max),
            placement: vec![Vec::new(); config.shard_count as usize + 1],
        };
        membership.rebalance();
        membership
    }

    pub fn get_target(&self, group: GroupId) -> &[NodeId] {
        self.placement
            .get(group as usize)
            .map_or(&[], Vec::as_slice)
    }

    /// The members that take part in replication.
    pub fn list_peers(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.state != MemberState::NoReplicas)
    }

    /// Applies `change`, idempotently. A refused change modifies nothing.
    pub fn apply_change(&mut self, change: MembershipChange) -> Result<(), MembershipError> {
        match change {
            MembershipChange::Add {
                node,
                address,
                zone,
            } => {
                let state = MemberState::Active;
                self.add_member(
                    node,
                    Member {
                        address,
                        zone,
                        state,
                    },
                )
            }
            MembershipChange::AddWithoutReplicas { node, address } => {
                let (zone, state) = (None, MemberState::NoReplicas);
                self.add_member(
                    node,
                    Member {
                        address,
                        zone,
                        state,
                    },
                )
            }
            MembershipChange::AddWitness {
                node,
                address,
                zone,
            } => {
                let state = MemberState::Witness;
                self.add_member(
                    node,
                    Member {
                        address,
                        zone,
                        state,
                    },
                )
            }
            MembershipChange::Drain { node } => self.set_state(node, MemberState::Draining),
            MembershipChange::Remove { node }
                if self.list_peers().any(|(peer, _)| peer == node) =>
            {
                self.set_state(node, MemberState::Leaving)
            }
            MembershipChange::Remove { node } => {
                self.members.remove(&node);
                Ok(())
            }
        }
    }

    pub fn set_state(&mut self, node: NodeId, state: MemberState) -> Result<(), MembershipError> {
        let other_count = self.list_active().filter(|other| other.id != node).count();
        let member = self
            .members
            .get_mut(&node)
            .ok_or(MembershipError::UnknownNode(node))?;
        if state != MemberState::Leaving && !member.state.has_role_of(state) {
            return Err(MembershipError::RoleChange(node));
        }
        if state != MemberState::Active && other_count < REPLICATION_FACTOR {
            return Err(MembershipError::TooFewNodes);
        }
        if std::mem::replace(&mut member.state, state) != state {
            self.rebalance();
        }
        Ok(())
    }

    /// Whether the replicas of `node` fit on other active nodes without spanning fewer zones.
    pub fn is_replaceable(&self, node: NodeId) -> bool {
        let remaining_count = count_zones(self.list_active().filter(|other| other.id != node));
        remaining_count >= count_zones(self.list_active()).min(REPLICATION_FACTOR)
    }

    /// Replaces `node` in the target of `group` by the eligible active node with the fewest replicas,
    /// unless each would make the group span fewer zones.
    pub fn replace_target(
        &mut self,
        group: GroupId,
        node: NodeId,
        is_eligible: impl Fn(NodeId) -> bool,
    ) {
        let target = self.get_target(group);
        let count_zones_with = |replacement| {
            count_zones(self.list_active().filter(|other| {
                other.id == replacement || (other.id != node && target.contains(&other.id))
            }))
        };
        let candidates = self.list_active().map(|other| other.id).filter(|&other| {
            !target.contains(&other)
                && is_eligible(other)
                && count_zones_with(other) >= count_zones_with(node)
        });
        let count_replicas = |other: &NodeId| {
            self.placement
                .iter()
                .filter(|target| target.contains(other))
                .count()
        };
        if let Some(replacement) = candidates.min_by_key(count_replicas)
            && let Some(rank) = target.iter().position(|&other| other == node)
        {
            self.placement[group as usize][rank] = replacement;
        }
    }

    fn add_member(&mut self, node: NodeId, mut member: Member) -> Result<(), MembershipError> {
        if node == 0
            || !is_valid_address(&member.address)
            || !member.zone.as_deref().is_none_or(is_valid_zone)
        {
            return Err(MembershipError::InvalidNode);
        }
        for (&id, other) in &self.members {
            if (id == node) != (other.address == member.address) {
                let address = other.address.clone();
                return Err(MembershipError::Conflict { node: id, address });
            }
        }
        let is_peer = |member: &Member| member.state != MemberState::NoReplicas;
        match self.members.get(&node) {
            Some(old) if !old.state.has_role_of(member.state) => {
                return Err(MembershipError::RoleChange(node));
            }
            Some(old) => member.zone = member.zone.or_else(|| old.zone.clone()),
            None if is_peer(&member) && self.list_peers().count() < REPLICATION_FACTOR => {
                return Err(MembershipError::FixedSizeCluster);
            }
            None if self.members.len() >= MAX_MEMBER_COUNT => {
                return Err(MembershipError::TooManyNodes);
            }
            None => {}
        }
        if self.members.get(&node) != Some(&member) {
            self.members.insert(node, member);
            self.last_node_id = self.last_node_id.max(node);
            self.rebalance();
        }
        Ok(())
    }

    fn list_active(&self) -> impl Iterator<Item = PlacedNode<'_>> {
        let members = self
            .list_peers()
            .filter(|(_, member)| member.state == MemberState::Active);
        members.map(|(id, member)| PlacedNode {
            id,
            zone: member.zone.as_deref(),
        })
    }

    fn rebalance(&mut self) {
        let mut placement = std::mem::take(&mut self.placement);
        balance_placement(&mut placement, &Vec::from_iter(self.list_active()));
        self.placement = placement;
    }
}
