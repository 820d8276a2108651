//! One node's view of the whole cluster.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::group::Group;
use crate::{MemberState, NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every replica has recovered and caught up, and no replica has to move.
    pub is_healthy: bool,
    /// Every shard has a serving leader.
    pub is_writable: bool,
    /// Every shard is led by its preferred node.
    pub is_balanced: bool,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub address: String,
    pub state: MemberState,
    pub is_reachable: bool,
    pub replica_count: u32,
    pub leader_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub is_healthy: bool,
}

/// Counters since the node opened, and gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metrics {
    /// Counter: times that this node became the serving leader of a group.
    pub leader_change_count: u64,
    pub led_shard_count: u64,
    /// This node's replicas that have not recovered and caught up, plus the groups whose replica
    /// set it does not know yet.
    pub recovering_replica_count: u64,
    /// Committed entries that the slowest replica of any group led by this node lacks.
    pub max_lag_entries: u64,
    /// Memory held by log entries.
    pub retained_bytes: u64,
    /// Counter: finished incoming shard transfers.
    pub transfer_count: u64,
    /// Counter: bytes received by shard transfers.
    pub transfer_bytes: u64,
}

pub(crate) fn compute_status(context: &Context, groups: &[Group]) -> ClusterStatus {
    let shard_groups = &groups[..context.config.shard_count as usize];
    let shards: Vec<ShardStatus> = (0..)
        .zip(shard_groups)
        .map(|(shard, group)| ShardStatus {
            shard,
            leader: group.get_leader(context),
            voters: group.get_replicas().voters.clone(),
            learners: group.get_replicas().learners.clone(),
            is_healthy: group.get_health(context).is_healthy,
        })
        .collect();
    let nodes = context
        .membership
        .members
        .iter()
        .map(|(&id, member)| NodeStatus {
            id,
            address: context
                .peers
                .get_address(id)
                .unwrap_or(&member.address)
                .to_owned(),
            state: member.state,
            is_reachable: context.peers.is_reachable(id),
            replica_count: shard_groups
                .iter()
                .filter(|group| group.get_replicas().contains(id))
                .count() as u32,
            leader_count: shards
                .iter()
                .filter(|shard| shard.leader == Some(id))
                .count() as u32,
        });
    let is_writable = shard_groups
        .iter()
        .all(|group| group.get_health(context).is_serving);
    let has_preferred_leader = |shard: &ShardStatus| {
        shard.leader.as_ref() == context.membership.get_target(shard.shard).first()
    };
    ClusterStatus {
        is_healthy: groups
            .iter()
            .all(|group| group.get_health(context).is_healthy),
        is_writable,
        is_balanced: is_writable && shards.iter().all(has_preferred_leader),
        nodes: nodes.collect(),
        shards,
    }
}

pub(crate) fn compute_metrics(context: &Context, groups: &[Group]) -> Metrics {
    let shard_groups = &groups[..context.config.shard_count as usize];
    let is_recovering = |group: &&Group| {
        group.get_replicas().voters.is_empty() || (group.is_replica() && !group.is_readable())
    };
    Metrics {
        led_shard_count: shard_groups
            .iter()
            .filter(|group| group.is_serving())
            .count() as u64,
        recovering_replica_count: groups.iter().filter(is_recovering).count() as u64,
        max_lag_entries: groups.iter().map(Group::get_lag).max().unwrap_or(0),
        retained_bytes: groups.iter().map(Group::get_retained_bytes).sum::<usize>() as u64,
        ..context.metrics
    }
}
