//! One node's view of the whole cluster.

use cdg_wire::Version;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::group::Group;
use crate::limits::REPLICATION_FACTOR;
use crate::metrics::Metrics;
use crate::placement::{PlacedNode, count_zones};
use crate::replica_set::has_quorum;
use crate::{Condition, Conditions, MemberState, NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster_id: [u8; 16],
    pub restore_id: u64,
    /// See [`crate::Replication::get_version`].
    #[serde(default)]
    pub version: Version,
    /// See [`crate::Replication::get_timeline`].
    pub timeline: Option<u64>,
    /// Grows with each change of the membership.
    pub membership_index: u64,
    /// The highest ID that a member has ever had.
    pub last_node_id: NodeId,
    /// The number of shards with two voters in one zone.
    pub zone_conflict_count: u32,
    /// Every replica has recovered and caught up, no replica has to move, and no node with replicas
    /// lacks disk space or a valid certificate.
    pub is_healthy: bool,
    /// Every shard has a serving leader.
    pub is_writable: bool,
    /// Every shard is led by its preferred node.
    pub is_balanced: bool,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
}

impl ClusterStatus {
    /// Returns whether `node` is a voter of a shard of which this view reaches no quorum.
    pub fn lacks_quorum(&self, node: NodeId) -> bool {
        let is_reachable = |id| {
            self.nodes
                .iter()
                .any(|other| other.id == id && other.is_reachable)
        };
        self.shards.iter().any(|shard| {
            shard.voters.contains(&node)
                && !has_quorum(&shard.voters, &shard.witnesses, is_reachable)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub address: String,
    pub zone: Option<String>,
    pub state: MemberState,
    pub is_reachable: bool,
    /// The node that answers knows of no process of this one. Release 0.4 never reports that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unstarted: bool,
    /// The cluster version that the node writes. `None` if the node that answers has not heard from it, or
    /// supports only version 3.
    pub version: Option<Version>,
    /// The latest version that the node's program supports, with the same meaning of `None`.
    pub latest_version: Option<Version>,
    /// Empty for an unreachable node.
    pub conditions: Conditions,
    /// The members from which the node receives nothing.
    pub unreachable_peers: Vec<NodeId>,
    /// The node is not active, and every group's leader has confirmed that it has no replica.
    pub is_drained: bool,
    pub replica_count: u32,
    pub leader_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    #[serde(default)]
    pub witnesses: Vec<NodeId>,
    pub is_healthy: bool,
}

pub(crate) fn compute_timeline(context: &Context, groups: &[Group]) -> Option<u64> {
    groups.iter().map(Group::get_replicas).try_fold(
        context.config.restore_id,
        |timeline, replicas| {
            let fingerprint = replicas.history.get_fingerprint() & context.config.recovery_mask;
            (!replicas.voters.is_empty()).then_some(timeline ^ fingerprint)
        },
    )
}

/// Whether no replica set contains `node`, and none will under the current membership.
pub(crate) fn is_drained(context: &Context, groups: &[Group], node: NodeId) -> bool {
    groups.iter().all(|group| {
        !group.get_replicas().has_member(node)
            && group.get_membership_index(context) >= context.membership_index
    })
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
            witnesses: group.get_replicas().witnesses.clone(),
            is_healthy: group.get_health(context).is_healthy,
        })
        .collect();
    // Release 0.4 cannot decode a status that names a later condition.
    let hidden_conditions = match context.get_version() > Version::V4 {
        true => Conditions::empty(),
        false => Condition::DisplacedShards.into(),
    };
    let nodes = context
        .membership
        .members
        .iter()
        .map(|(&id, member)| NodeStatus {
            id,
            zone: member.zone.clone(),
            address: member.address.clone(),
            state: member.state,
            is_reachable: context.peers.is_reachable(id),
            is_unstarted: context.peers.get_incarnation(id).number == 0,
            version: (context.peers.get_versions(id)).map(|versions| versions.active),
            latest_version: (context.peers.get_versions(id)).map(|versions| versions.latest),
            conditions: context.peers.get_conditions(id) - hidden_conditions,
            unreachable_peers: context.peers.list_unreachable_from(id, &context.membership),
            is_drained: !matches!(member.state, MemberState::Active | MemberState::Witness)
                && is_drained(context, groups, id),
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
    let has_zone_conflict = |shard: &&ShardStatus| {
        let get_zone = |id| context.membership.members.get(&id)?.zone.as_deref();
        count_zones(shard.voters.iter().map(|&id| PlacedNode {
            id,
            zone: get_zone(id),
        })) < shard.voters.len()
    };
    let nodes = Vec::from_iter(nodes);
    let is_usable = |node: &NodeStatus| {
        let has_moved =
            node.is_reachable && context.peers.get_address(node.id) != Some(&node.address);
        let is_failed_witness = node.state == MemberState::Witness && !node.is_reachable;
        let has_displaced_shards = node.is_reachable
            && (context.peers).has_any_condition(node.id, Condition::DisplacedShards);
        !has_moved
            && !has_displaced_shards
            && !is_failed_witness
            && (node.replica_count == 0 || node.conditions.is_disjoint(Condition::UNHEALTHY))
    };
    ClusterStatus {
        cluster_id: context.config.cluster_id.to_le_bytes(),
        restore_id: context.config.restore_id,
        version: context.get_version(),
        timeline: compute_timeline(context, groups),
        membership_index: context.membership_index,
        last_node_id: context.membership.last_node_id,
        zone_conflict_count: shards.iter().filter(has_zone_conflict).count() as u32,
        is_healthy: nodes.iter().all(is_usable)
            && groups
                .iter()
                .all(|group| group.get_health(context).is_healthy),
        is_writable,
        is_balanced: is_writable && shards.iter().all(has_preferred_leader),
        nodes,
        shards,
    }
}

pub(crate) fn compute_metrics(context: &Context, groups: &[Group]) -> Metrics {
    let shard_groups = &groups[..context.config.shard_count as usize];
    let is_recovering = |group: &&Group| {
        let replicas = group.get_replicas();
        let is_demoted = replicas.voters.len() < REPLICATION_FACTOR
            && replicas.learners.contains(&context.config.node_id);
        let is_ready = if group.is_replica() {
            group.is_readable()
        } else {
            !group.is_member() || group.has_reached_floor()
        };
        replicas.voters.is_empty() || is_demoted || !is_ready
    };
    Metrics {
        conditions: context.peers.get_conditions(context.config.node_id),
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
