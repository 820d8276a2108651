//! Which nodes a leader chooses as witnesses.
//!
//! With two witnesses, a group survives every failure of two nodes that it survives without them. With
//! one, it stops if that witness and a voter fail together, so a failed witness is removed at once, and
//! no witness is chosen that would make the group depend on one zone.

use std::ops::Bound::{Excluded, Unbounded};

use cdg_wire::Version;

use super::Group;
use super::balance::is_cut_from;
use crate::config::ELECTION_TICKS;
use crate::context::Context;
use crate::limits::REPLICATION_FACTOR;
use crate::replica_set::{ReplicaSet, has_quorum};
use crate::{MemberState, NodeId};

impl Group {
    /// On a leader, the next set if the witnesses must change, or if the set is not yet stable.
    pub(super) fn plan_witness_change(&self, context: &Context) -> Option<ReplicaSet> {
        let current = &self.replicas.witnesses;
        let mut witnesses = self.choose_witnesses(context);
        // The voters commit without a new witness until it has caught up.
        let can_add = || {
            witnesses
                .iter()
                .all(|&node| context.peers.is_reachable(node))
                && self
                    .replicas
                    .voters
                    .iter()
                    .all(|&node| self.is_caught_up(context, node))
        };
        if !witnesses.iter().all(|node| current.contains(node)) && !can_add() {
            witnesses.retain(|node| current.contains(node));
        }
        (!self.has_stable_witnesses(&witnesses)).then(|| ReplicaSet {
            witnesses,
            ..(*self.replicas).clone()
        })
    }

    /// On a leader, whether the witnesses are those that it would choose.
    pub(super) fn has_chosen_witnesses(&self, context: &Context) -> bool {
        self.has_stable_witnesses(&self.choose_witnesses(context))
    }

    fn has_stable_witnesses(&self, witnesses: &[NodeId]) -> bool {
        self.replicas.witnesses == witnesses && (witnesses.is_empty() || self.replicas.is_stable)
    }

    /// Returns two nodes if possible, and prefers the current witnesses in their order.
    fn choose_witnesses(&self, context: &Context) -> Vec<NodeId> {
        let (target, current) = (
            context.membership.get_target(self.id),
            &self.replicas.witnesses,
        );
        let Some(&preferred_leader) = target.first() else {
            // The membership is unknown.
            return current.clone();
        };
        if context.get_version() < Version::V4 || self.replicas.voters.len() < REPLICATION_FACTOR {
            return Vec::new();
        }
        // The groups of one leader share their witnesses, and so their packets.
        let members = &context.membership.members;
        let successors = members.range((Excluded(preferred_leader), Unbounded));
        let others = successors
            .chain(members.range(..preferred_leader))
            .map(|(&node, _)| node);
        let candidates = (current.iter().copied())
            .chain(others.filter(|node| !current.contains(node)))
            .filter(|&node| self.is_eligible_witness(context, node));
        let mut pairs = candidates.clone().enumerate().flat_map(|(index, first)| {
            candidates
                .clone()
                .skip(index + 1)
                .map(move |second| [first, second])
        });
        let pair = pairs.find(|pair| self.survives_zone_outages(context, pair));
        let find_single = || {
            candidates
                .clone()
                .find(|&node| self.survives_zone_outages(context, &[node]))
        };
        pair.map_or_else(|| Vec::from_iter(find_single()), Vec::from)
    }

    fn is_eligible_witness(&self, context: &Context, node: NodeId) -> bool {
        let member = context.membership.members.get(&node);
        !self.replicas.contains(node)
            && !context.membership.get_target(self.id).contains(&node)
            && member.is_some_and(|member| {
                matches!(member.state, MemberState::Active | MemberState::Witness)
            })
            && context
                .peers
                .get_failure_ticks(node)
                .is_none_or(|ticks| ticks < ELECTION_TICKS)
            && !is_cut_from(context, self.raft.id, node)
    }

    /// Whether the group has a quorum with `witnesses` in each outage of a zone in which it has one without.
    fn survives_zone_outages(&self, context: &Context, witnesses: &[NodeId]) -> bool {
        let voters = &self.replicas.voters;
        let get_zone = |node| context.membership.members.get(&node)?.zone.as_deref();
        witnesses
            .iter()
            .filter_map(|&node| get_zone(node))
            .all(|zone| {
                let is_running = |node| get_zone(node) != Some(zone);
                has_quorum(voters, witnesses, is_running) || !has_quorum(voters, &[], is_running)
            })
    }
}
