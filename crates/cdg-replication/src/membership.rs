//! The member list and target placement, replicated by the membership group.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::config::{MAX_MEMBER_COUNT, REPLICATION_FACTOR, is_valid_address};
use crate::placement::balance_placement;
use crate::{Config, GroupId, MembershipError, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MembershipChange {
    /// Adds a node, or makes a draining node active again.
    Add { node: NodeId, address: String },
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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub address: String,
    pub state: MemberState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Membership {
    pub members: BTreeMap<NodeId, Member>,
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
                    state: MemberState::Active,
                },
            )
        });
        let mut membership = Self {
            members: members.collect(),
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

    /// Applies `change`, idempotently. A refused change modifies nothing.
    pub fn apply_change(&mut self, change: &MembershipChange) -> Result<(), MembershipError> {
        match *change {
            MembershipChange::Add { node, ref address } => self.add_member(node, address),
            MembershipChange::Drain { node } => self.set_state(node, MemberState::Draining),
            MembershipChange::Remove { node } if !self.members.contains_key(&node) => Ok(()),
            MembershipChange::Remove { node } => self.set_state(node, MemberState::Leaving),
        }
    }

    pub fn set_state(&mut self, node: NodeId, state: MemberState) -> Result<(), MembershipError> {
        let other_count = self.list_active().filter(|&other| other != node).count();
        let member = self
            .members
            .get_mut(&node)
            .ok_or(MembershipError::UnknownNode(node))?;
        if state != MemberState::Active && other_count < REPLICATION_FACTOR {
            return Err(MembershipError::TooFewNodes);
        }
        member.state = state;
        self.rebalance();
        Ok(())
    }

    fn add_member(&mut self, node: NodeId, address: &str) -> Result<(), MembershipError> {
        if node == 0 || !is_valid_address(address) {
            return Err(MembershipError::InvalidNode);
        }
        for (&other, member) in &self.members {
            if (other == node) != (member.address == address) {
                let address = member.address.clone();
                return Err(MembershipError::Conflict {
                    node: other,
                    address,
                });
            }
        }
        if !self.members.contains_key(&node) {
            match self.members.len() {
                ..REPLICATION_FACTOR => return Err(MembershipError::FixedSizeCluster),
                MAX_MEMBER_COUNT.. => return Err(MembershipError::TooManyNodes),
                _ => {}
            }
        }
        let member = Member {
            address: address.to_owned(),
            state: MemberState::Active,
        };
        self.members.insert(node, member);
        self.rebalance();
        Ok(())
    }

    fn list_active(&self) -> impl Iterator<Item = NodeId> + '_ {
        let members = self.members.iter();
        members
            .filter(|(_, member)| member.state == MemberState::Active)
            .map(|(&node, _)| node)
    }

    fn rebalance(&mut self) {
        let nodes: Vec<NodeId> = self.list_active().collect();
        balance_placement(&mut self.placement, &nodes);
    }
}
