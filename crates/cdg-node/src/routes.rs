//! Derives the host's redirect targets from the replication state.

use std::collections::BTreeSet;

use cdg_host::{Host, ShardRoute};
use cdg_replication::{NodeId, Replication, ShardId, ShardStatus};

pub(crate) struct RouteTable {
    node_id: NodeId,
    /// What the host was last told, indexed by shard ID.
    routes: Vec<Route>,
}

/// A [`ShardRoute`] with node IDs, which are cheaper to compare than addresses.
#[derive(Clone, Default, PartialEq)]
struct Route {
    leader: Option<NodeId>,
    usable_voters: Vec<NodeId>,
    successor: Option<NodeId>,
    is_readable: bool,
}

impl RouteTable {
    pub fn new(config: &cdg_replication::Config) -> Self {
        Self {
            node_id: config.node_id,
            routes: vec![Route::default(); config.shard_count as usize],
        }
    }

    /// Returns whether the host can serve a session of `shard`, or redirect it to a responsive node.
    pub fn has_leader(&self, replication: &Replication, shard: ShardId) -> bool {
        let leader = self.routes[shard as usize].leader;
        leader.is_some_and(|node| !replication.is_suspected(node))
    }

    /// Returns the address of the leader of `shard`, unless it is unknown or this node.
    pub fn get_leader_address(&self, replication: &Replication, shard: ShardId) -> Option<String> {
        self.get_peer_address(replication, replication.get_leader(shard)?)
    }

    /// Updates the whole route of one shard. All outputs of `replication` must have been applied,
    /// or it may report a shard as readable too early.
    pub fn update_route(
        &mut self,
        replication: &Replication,
        status: ShardStatus,
        host: &mut Host,
    ) {
        let mut usable_voters = status.voters;
        usable_voters.retain(|&node| !replication.is_degraded(node));
        let mut target = replication.get_target(status.shard).iter().copied();
        let route = Route {
            leader: status.leader,
            successor: target.find(|node| *node != self.node_id && usable_voters.contains(node)),
            usable_voters,
            is_readable: replication.is_readable(status.shard),
        };
        if self.routes[status.shard as usize] != route {
            self.routes[status.shard as usize] = route;
            self.publish_route(replication, status.shard, host);
            self.publish_members(replication, host);
        }
    }

    /// Tells `host` how far the followers are in the shards whose downloads it may delegate to one.
    pub fn publish_matched_indexes(&self, replication: &Replication, host: &mut Host) {
        for shard in host.list_storm_shards() {
            let indexes = (self.routes[shard as usize].usable_voters.iter()).filter_map(|&node| {
                let address = self.get_peer_address(replication, node)?;
                Some((address, replication.get_matched_index(shard, node)))
            });
            host.set_matched_indexes(shard, indexes.collect());
        }
    }

    /// Tells `host` which other members can serve its downloads.
    fn publish_members(&self, replication: &Replication, host: &mut Host) {
        let nodes = BTreeSet::from_iter(self.routes.iter().flat_map(|route| &route.usable_voters));
        host.set_members(
            nodes
                .into_iter()
                .filter_map(|&node| self.get_peer_address(replication, node))
                .collect(),
        );
    }

    pub fn update_leader(&mut self, replication: &Replication, shard: ShardId, host: &mut Host) {
        let leader = replication.get_leader(shard);
        if self.routes[shard as usize].leader != leader {
            self.routes[shard as usize].leader = leader;
            self.publish_route(replication, shard, host);
        }
    }

    /// Stops `host` from reading `shard` until an update says that it is readable.
    pub fn mark_unreadable(&mut self, replication: &Replication, shard: ShardId, host: &mut Host) {
        self.routes[shard as usize].is_readable = false;
        self.publish_route(replication, shard, host);
    }

    fn publish_route(&self, replication: &Replication, shard: ShardId, host: &mut Host) {
        let route = &self.routes[shard as usize];
        let get_address = |node: &NodeId| self.get_peer_address(replication, *node);
        let route = ShardRoute {
            leader: route.leader.as_ref().and_then(get_address),
            followers: route.usable_voters.iter().filter_map(get_address).collect(),
            successor: route.successor.as_ref().and_then(get_address),
            is_readable: route.is_readable,
        };
        host.set_route(shard, route);
    }

    fn get_peer_address(&self, replication: &Replication, node: NodeId) -> Option<String> {
        let address = replication.get_address(node)?;
        (node != self.node_id).then(|| address.to_owned())
    }
}
