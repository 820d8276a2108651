//! The leader of each shard, as the node thread publishes it to the connection tasks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_node::{MAX_ADVANCE_INTERVAL, Node, NodeId};
use cdg_protocol::{Refusal, ThreadName, get_thread_shard};
use tokio::sync::watch;

/// A session waits this long for an election. A refusal would close the connection, and the clients
/// of a failed node would repeat their handshakes on the nodes that hold the election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Local,
    Remote(Arc<str>),
}

/// Indexed by shard. `None` while the leader is unknown or silent.
type RouteTable = Vec<Option<Route>>;

#[derive(Clone)]
pub(crate) struct Routes(watch::Sender<RouteTable>);

fn find_route<'a>(table: &'a RouteTable, thread: &ThreadName) -> Option<&'a Route> {
    table[get_thread_shard(thread, table.len() as u32) as usize].as_ref()
}

impl Routes {
    pub fn new(shard_count: u32) -> Self {
        Self(watch::Sender::new(vec![None; shard_count as usize]))
    }

    pub fn get_shard_count(&self) -> u32 {
        self.0.borrow().len() as u32
    }

    async fn wait_until(&self, condition: impl FnMut(&RouteTable) -> bool) {
        drop(self.0.subscribe().wait_for(condition).await);
    }

    /// Returns the route to the host of `thread`, or `None` if no election ends in time.
    pub async fn wait_for_host(&self, thread: &ThreadName) -> Option<Route> {
        let election = self.wait_until(|table| find_route(table, thread).is_some());
        tokio::time::timeout(ELECTION_TIMEOUT, election)
            .await
            .ok()?;
        find_route(&self.0.borrow(), thread).cloned()
    }

    /// Returns the refusal for a relayed session once `thread` has a host other than `address`.
    pub async fn wait_for_new_host(&self, thread: &ThreadName, address: &Arc<str>) -> Refusal {
        let current = Route::Remote(address.clone());
        self.wait_until(|table| find_route(table, thread).is_some_and(|route| *route != current))
            .await;
        Refusal::Retry {
            delay_ms: 0,
            reason: format!("thread {thread} has a new host"),
        }
    }

    /// Completes when the node at `address` has led a shard and then leads none, as when it fails.
    pub async fn wait_for_departure(&self, address: &Arc<str>) {
        let route = Some(Route::Remote(address.clone()));
        self.wait_until(|table| table.contains(&route)).await;
        self.wait_until(|table| !table.contains(&route)).await;
    }
}

pub(crate) struct RoutePublisher {
    routes: Routes,
    node_id: NodeId,
    leaders: Vec<Option<NodeId>>,
    check_time: Instant,
    publication_time: Instant,
}

impl RoutePublisher {
    /// A leader's address can change without a change of leader.
    const MAX_TABLE_AGE: Duration = Duration::from_secs(1);

    pub fn new(routes: Routes, node_id: NodeId) -> Self {
        let leaders = vec![None; routes.0.borrow().len()];
        Self {
            routes,
            node_id,
            leaders,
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
            is_stale |= std::mem::replace(published, leader) != leader;
        }
        if !is_stale {
            return;
        }
        self.publication_time = now;
        let table = Vec::from_iter(self.leaders.iter().map(|&leader| match leader? {
            leader if leader == self.node_id => Some(Route::Local),
            leader => Some(Route::Remote(node.get_address(leader)?.into())),
        }));
        if *self.routes.0.borrow() != table {
            self.routes.0.send_replace(table);
        }
    }
}
