//! Moves the replicas of shards that refuse uploads because too few of their nodes have disk space.
//!
//! The placement balances replica counts. While a node is low on space, every node also reports its
//! [`DiskUsage`] to the membership leader. That leader waits until all other moves have ended, because they
//! may free the disks. It then gives each such shard a majority of nodes with space, if its bytes fit there.

use std::collections::BTreeMap;

use cdg_wire::Version;

use super::Replication;
use crate::format::packet::Message;
use crate::membership::Membership;
use crate::{Condition, DiskUsage, NodeId, ShardId};

/// How long no replica must have moved, so that erasures and reports have followed the last move.
const SETTLING_TICKS: u64 = 50;
const MAX_REPORT_AGE_TICKS: u64 = 30;

#[derive(Default)]
pub(super) struct DiskReports {
    reports: BTreeMap<NodeId, DiskReport>,
    settled_ticks: u64,
}

struct DiskReport {
    usage: DiskUsage,
    received_tick: u64,
}

impl Replication {
    /// While this is true, call [`Self::report_disk_usage`] once a second.
    pub fn needs_disk_usage(&self) -> bool {
        let mut nodes = self.context.membership.members.keys();
        self.get_version() >= Version::V4 && nodes.any(|&node| self.is_low_on_space(node))
    }

    pub fn report_disk_usage(&mut self, mut usage: DiskUsage) {
        // The store may still hold the bytes of a replica that has moved away.
        let shard_count = self.context.config.shard_count;
        (usage.shard_bytes).retain(|&shard, _| shard < shard_count && self.is_replica(shard));
        match self.get_leader(shard_count) {
            Some(node) if node == self.context.config.node_id => {
                self.handle_disk_usage(node, usage)
            }
            Some(node) => (self.context.peers).send(node, &Message::DiskUsage(usage).into()),
            None => {}
        }
    }

    pub(super) fn handle_disk_usage(&mut self, node: NodeId, usage: DiskUsage) {
        let received_tick = self.context.tick;
        let report = DiskReport {
            usage,
            received_tick,
        };
        self.disk_reports.reports.insert(node, report);
    }

    /// On the membership leader: changes the targets of the shards without space.
    pub(super) fn balance_disk_space(&mut self) {
        let tick = self.context.tick;
        (self.disk_reports.reports)
            .retain(|_, report| tick - report.received_tick <= MAX_REPORT_AGE_TICKS);
        if self.disk_reports.reports.is_empty() || self.has_running_moves() {
            self.disk_reports.settled_ticks = 0;
            return;
        }
        self.disk_reports.settled_ticks += 1;
        if self
            .disk_reports
            .settled_ticks
            .is_multiple_of(SETTLING_TICKS)
        {
            self.propose_membership(self.plan_space_moves());
        }
    }

    fn is_low_on_space(&self, node: NodeId) -> bool {
        (self.context.peers).has_any_condition(node, Condition::LowDiskSpace)
    }

    fn has_space(&self, node: NodeId) -> bool {
        self.context.peers.is_reachable(node) && !self.is_low_on_space(node)
    }

    /// Whether some group with a leader has yet to copy a replica to a node with space.
    fn has_running_moves(&self) -> bool {
        (0..).zip(&self.groups).any(|(id, group)| {
            let is_pending = |&node: &NodeId| {
                self.has_space(node) && !group.get_replicas().voters.contains(&node)
            };
            self.get_leader(id).is_some() && self.get_target(id).iter().any(is_pending)
        })
    }

    /// Returns the largest size of `shard`, once a majority of its voters has reported.
    fn get_shard_bytes(&self, shard: ShardId) -> Option<u64> {
        let voters = &self.groups[shard as usize].get_replicas().voters;
        let reports = (voters.iter()).filter_map(|node| self.disk_reports.reports.get(node));
        let sizes = (reports.clone()).filter_map(|report| report.usage.shard_bytes.get(&shard));
        (reports.count() >= raft::majority(voters.len())).then(|| *sizes.max().unwrap_or(&0))
    }

    /// Small shards go first, so that the space restores as many as it can.
    fn plan_space_moves(&self) -> Membership {
        let mut membership = (*self.context.membership).clone();
        let reports = self.disk_reports.reports.iter();
        let mut spare_bytes =
            BTreeMap::from_iter(reports.map(|(&node, report)| (node, report.usage.spare_bytes)));
        let shards = 0..self.context.config.shard_count;
        let mut sizes =
            Vec::from_iter(shards.filter_map(|shard| Some((self.get_shard_bytes(shard)?, shard))));
        sizes.sort_unstable();
        for (byte_count, shard) in sizes {
            let (old_target, replicas) = (
                self.get_target(shard),
                self.groups[shard as usize].get_replicas(),
            );
            let get_needed_bytes = |node| byte_count * u64::from(!replicas.voters.contains(&node));
            let fits_on = |node| {
                let spare_bytes = spare_bytes.get(&node).copied().unwrap_or(0);
                let has_room = replicas.voters.contains(&node) || spare_bytes > byte_count;
                self.has_space(node) && has_room
            };
            let has_majority = |target: &[NodeId]| {
                let usable = target.iter().filter(|&&node| self.has_space(node));
                usable.count() >= raft::majority(target.len())
            };
            let mut low_nodes = old_target.to_vec();
            low_nodes.retain(|&node| self.is_low_on_space(node));
            // A target that has no copy yet would never get one.
            low_nodes.sort_by_key(|node| replicas.voters.contains(node));
            for node in low_nodes {
                if !has_majority(membership.get_target(shard)) {
                    membership.replace_target(shard, node, fits_on);
                }
            }
            if !has_majority(membership.get_target(shard)) {
                membership.placement[shard as usize] = old_target.to_vec();
            }
            let target = membership.get_target(shard).iter();
            for &node in target.filter(|node| !old_target.contains(node)) {
                (spare_bytes.entry(node)).and_modify(|spare| *spare -= get_needed_bytes(node));
            }
        }
        membership
    }
}
