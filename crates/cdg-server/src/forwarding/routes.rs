//! The leader of each shard, as the node thread publishes it to the connection tasks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_node::{MAX_ADVANCE_INTERVAL, Node, NodeId, ShardId};
use cdg_wire::{Refusal, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A session waits this long for an election. A refusal would close the connection, and the clients
/// of a failed node would repeat their handshakes on the nodes that hold the election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Local,
    Remote(Arc<str>),
}

/// A member that forwards to those that this node cannot reach.
pub(super) struct IndirectRoute {
    pub address: Arc<str>,
    pub targets: Vec<String>,
}

/// Each shard has its own channel, so that an election wakes only the sessions of that shard.
#[derive(Clone)]
pub(crate) struct Routes {
    /// `None` while the leader is unknown or silent.
    shards: Arc<[watch::Sender<Option<Route>>]>,
    /// The addresses of the other nodes that lead a shard.
    leaders: watch::Sender<BTreeSet<Arc<str>>>,
    /// The addresses of the leaders that have fallen silent, until they return.
    silent_leaders: watch::Sender<BTreeSet<Arc<str>>>,
    indirect_route: Arc<Mutex<Option<IndirectRoute>>>,
}

impl Routes {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shards: (0..shard_count).map(|_| watch::Sender::default()).collect(),
            leaders: watch::Sender::default(),
            silent_leaders: watch::Sender::default(),
            indirect_route: Arc::default(),
        }
    }

    pub(super) fn set_indirect_route(&self, indirect_route: Option<IndirectRoute>) {
        *self.indirect_route.lock() = indirect_route;
    }

    /// Returns the member through which this node reaches `target`, if it has no direct path. `None`
    /// stands for a leader that this node does not know.
    pub fn find_indirect_route(&self, target: Option<&str>) -> Option<Arc<str>> {
        let indirect_route = self.indirect_route.lock();
        let IndirectRoute { address, targets } = indirect_route.as_ref()?;
        let is_target = target.is_none_or(|target| targets.iter().any(|other| other == target));
        is_target.then(|| address.clone())
    }

    pub fn has_host(&self, thread: &ThreadName) -> bool {
        self.shards[self.get_shard(thread) as usize]
            .borrow()
            .is_some()
    }

    pub fn get_shard(&self, thread: &ThreadName) -> ShardId {
        get_thread_shard(thread, self.shards.len() as u32)
    }

    async fn wait_for_route(&self, thread: &ThreadName, excluded: Option<Route>) -> Option<Route> {
        let mut updates = self.shards[self.get_shard(thread) as usize].subscribe();
        let route = updates
            .wait_for(|route| route.is_some() && *route != excluded)
            .await;
        route.ok()?.clone()
    }

    /// Returns the route to the host of `thread`, or `None` if no election ends in time.
    pub async fn wait_for_host(&self, thread: &ThreadName) -> Option<Route> {
        tokio::time::timeout(ELECTION_TIMEOUT, self.wait_for_route(thread, None))
            .await
            .ok()?
    }

    /// Returns the refusal for a relayed session once `thread` has a host other than `address`.
    pub async fn wait_for_new_host(&self, thread: &ThreadName, address: &Arc<str>) -> Refusal {
        match self
            .wait_for_route(thread, Some(Route::Remote(address.clone())))
            .await
        {
            Some(Route::Remote(host)) => Refusal::Redirect {
                address: host.to_string(),
            },
            _ => Refusal::Retry {
                delay_ms: 0,
                reason: format!("thread {thread} has a new host"),
            },
        }
    }

    /// Completes while the node at `address` is silent on its peer port, if it led a shard when that began.
    pub async fn wait_for_silence(&self, address: &Arc<str>) {
        let mut updates = self.silent_leaders.subscribe();
        drop(updates.wait_for(|silent| silent.contains(address)).await);
    }

    /// Completes when the node at `address` has led a shard and then leads none, as when it fails.
    pub async fn wait_for_departure(&self, address: &Arc<str>) {
        let mut updates = self.leaders.subscribe();
        for is_leader in [true, false] {
            drop(
                updates
                    .wait_for(|leaders| leaders.contains(address) == is_leader)
                    .await,
            );
        }
    }
}

fn publish_value<T: PartialEq>(channel: &watch::Sender<T>, value: T) {
    channel.send_if_modified(|current| std::mem::replace(current, value) != *current);
}

pub(crate) struct RoutePublisher {
    routes: Routes,
    node_id: NodeId,
    leaders: Vec<Option<NodeId>>,
    silent_leaders: BTreeSet<NodeId>,
    check_time: Instant,
    publication_time: Instant,
}

impl RoutePublisher {
    /// A leader's address can change without a change of leader.
    const MAX_TABLE_AGE: Duration = Duration::from_secs(1);

    pub fn new(routes: Routes, node_id: NodeId) -> Self {
        let leaders = vec![None; routes.shards.len()];
        Self {
            routes,
            node_id,
            leaders,
            silent_leaders: BTreeSet::new(),
            check_time: Instant::now(),
            publication_time: Instant::now(),
        }
    }

    pub fn publish_changes(&mut self, node: &Node, now: Instant) {
        if now - self.check_time < MAX_ADVANCE_INTERVAL {
            return;
        }
        self.check_time = now;
        let mut is_stale = now - self.publication_time >= Self::MAX_TABLE_AGE;
        for (shard, published) in (0..).zip(&mut self.leaders) {
            let leader = (node.get_leader(shard)).filter(|&leader| !node.is_suspected(leader));
            if leader.is_none() {
                self.silent_leaders.extend(node.get_leader(shard));
            }
            is_stale |= std::mem::replace(published, leader) != leader;
        }
        if !is_stale {
            return;
        }
        self.publication_time = now;
        let mut addresses = BTreeSet::new();
        for (&leader, channel) in self.leaders.iter().zip(&*self.routes.shards) {
            let route = leader.and_then(|leader| match leader == self.node_id {
                true => Some(Route::Local),
                false => Some(Route::Remote(node.get_address(leader)?.into())),
            });
            if let Some(Route::Remote(address)) = &route {
                addresses.insert(address.clone());
            }
            publish_value(channel, route);
        }
        publish_value(&self.routes.leaders, addresses);
        self.silent_leaders.retain(|&id| node.is_suspected(id));
        let silent = (self.silent_leaders.iter()).filter_map(|&id| node.get_address(id));
        publish_value(&self.routes.silent_leaders, silent.map(Arc::from).collect());
    }
}
