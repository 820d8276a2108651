//! Finds the members whose client ports this node reaches, and whether any reaches its own.
//!
//! Raft uses only the peer ports. Relays, blobs and token checks use the client ports, and need a path
//! from every node to every leader. So each node probes the others, forwards through an [`IndirectRoute`] where
//! it has no direct path, and gives up its leaderships if it is isolated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use cdg_node::{Node, NodeId};
use cdg_replication::{Condition, MemberState, NodeStatus};
use cdg_wire::{Refusal, Request, Response};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::RequestForwarder;
use super::routes::IndirectRoute;
use crate::admin::AdminRequest;
use crate::inbox::Inbox;

/// Times are counted in rounds of this length, so that a pause of this node is no silence of others.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const INDIRECT_ROUTE_ROUND_COUNT: u32 = 3;
const ISOLATION_ROUND_COUNT: u32 = 10;

/// Answers the probes of other members.
#[derive(Default)]
pub(crate) struct ProbeResponder {
    reachable_nodes: Mutex<BTreeSet<NodeId>>,
    silent_round_count: AtomicU32,
}

impl ProbeResponder {
    /// Returns the members that this node reaches on both ports.
    pub fn answer_probe(&self) -> BTreeSet<NodeId> {
        self.silent_round_count.store(0, Ordering::Relaxed);
        self.reachable_nodes.lock().clone()
    }
}

/// A member from which this node receives packets on the peer port.
#[derive(Default)]
struct ProbedPeer {
    probe: Option<JoinHandle<Result<Response, Refusal>>>,
    silent_round_count: u32,
    /// Its last answer.
    reachable_nodes: BTreeSet<NodeId>,
}

impl ProbedPeer {
    async fn advance_round(&mut self, forwarder: &RequestForwarder, address: &str) {
        self.silent_round_count += u32::from(self.probe.is_some());
        if let Some(probe) = self.probe.take_if(|probe| probe.is_finished())
            && let Ok(Ok(Response::Admin(answer))) = probe.await
        {
            *self = Self {
                reachable_nodes: serde_json::from_slice(&answer).unwrap_or_default(),
                ..Self::default()
            }
        }
        self.probe.get_or_insert_with(|| {
            let payload =
                serde_json::to_vec(&AdminRequest::Probe).expect("requests are serializable");
            tokio::spawn(forwarder.send_directly(address, Request::Admin(payload.into())))
        });
    }

    fn is_reachable(&self) -> bool {
        self.silent_round_count < INDIRECT_ROUTE_ROUND_COUNT
    }
}

pub(crate) struct Prober {
    node_id: NodeId,
    /// It has the node's token.
    forwarder: RequestForwarder,
    responder: Arc<ProbeResponder>,
    peers: BTreeMap<NodeId, ProbedPeer>,
    round_count: usize,
}

impl Prober {
    pub fn new(
        node_id: NodeId,
        forwarder: RequestForwarder,
        responder: Arc<ProbeResponder>,
    ) -> Self {
        Self {
            node_id,
            forwarder,
            responder,
            peers: BTreeMap::new(),
            round_count: 0,
        }
    }

    /// Runs until the node stops. It must not share the runtime of the clients, whose stall it detects.
    pub async fn run_rounds(mut self, inbox: Arc<Inbox>) -> Result<(), Refusal> {
        loop {
            tokio::time::sleep(ROUND_INTERVAL).await;
            self.round_count += 1;
            let mut members = inbox.call_node(|node| node.get_status().nodes).await?;
            members.retain(|member| {
                member.id != self.node_id && member.state != MemberState::NoReplicas
            });
            let mut previous_peers = std::mem::take(&mut self.peers);
            for member in members.iter().filter(|member| member.is_reachable) {
                let mut peer = previous_peers.remove(&member.id).unwrap_or_default();
                peer.advance_round(&self.forwarder, &member.address).await;
                self.peers.insert(member.id, peer);
            }
            let (reachable, unreachable): (Vec<_>, Vec<_>) =
                members.into_iter().partition(|member| {
                    self.peers
                        .get(&member.id)
                        .is_some_and(ProbedPeer::is_reachable)
                });
            *self.responder.reachable_nodes.lock() =
                reachable.iter().map(|member| member.id).collect();
            let (indirect_route, is_isolated) = (
                self.select_indirect_route(reachable, &unreachable),
                self.detect_isolation(),
            );
            let address = indirect_route
                .as_ref()
                .map(|indirect_route| indirect_route.address.to_string());
            self.forwarder.routes.set_indirect_route(indirect_route);
            inbox
                .call_node(move |node| report_connectivity(node, address, is_isolated))
                .await?;
        }
    }

    /// Prefers a member that reaches all that any member reaches of `unreachable`. Otherwise those that
    /// reach a part take turns, so that a repeated request finds its path.
    fn select_indirect_route(
        &self,
        mut candidates: Vec<NodeStatus>,
        unreachable: &[NodeStatus],
    ) -> Option<IndirectRoute> {
        let targets = BTreeSet::from_iter(unreachable.iter().map(|member| member.id));
        let list_targets = |member: &NodeStatus| &self.peers[&member.id].reachable_nodes & &targets;
        candidates.retain(|member| !list_targets(member).is_empty());
        let all_targets = BTreeSet::from_iter(candidates.iter().flat_map(list_targets));
        let index = candidates
            .iter()
            .position(|member| list_targets(member) == all_targets);
        let index = index.or(self.round_count.checked_rem(candidates.len()))?;
        Some(IndirectRoute {
            address: candidates[index].address.as_str().into(),
            targets: unreachable
                .iter()
                .map(|member| member.address.clone())
                .collect(),
        })
    }

    /// Returns whether no peer's probes arrive, or none of several peers answers.
    fn detect_isolation(&self) -> bool {
        let silent_round_count = &self.responder.silent_round_count;
        if self.peers.is_empty() {
            silent_round_count.store(0, Ordering::Relaxed);
        }
        let is_silent = |peer: &ProbedPeer| peer.silent_round_count >= ISOLATION_ROUND_COUNT;
        silent_round_count.fetch_add(1, Ordering::Relaxed) >= ISOLATION_ROUND_COUNT
            || (self.peers.len() > 1 && self.peers.values().all(is_silent))
    }
}

fn report_connectivity(node: &mut Node, indirect_route_address: Option<String>, is_isolated: bool) {
    node.set_indirect_route(indirect_route_address);
    let replication = node.get_replication();
    // An invalid certificate has the same effect, and is the more precise diagnosis.
    let is_present = is_isolated && !replication.has_condition(Condition::InvalidCertificate);
    replication.set_condition(Condition::BlockedClientPort, is_present);
}
