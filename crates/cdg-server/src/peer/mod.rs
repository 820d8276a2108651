//! The transport between nodes.
//!
//! Each node dials one one-way connection to each peer for each lane, so heartbeats never queue
//! behind log entries or shard transfers. After the [`handshake`], a connection carries packets as
//! `length: u32 (big-endian), bytes`. Replication tolerates loss, so packets are dropped when a
//! queue is full or a peer is unreachable. The log lane also carries [`probes`] and their echoes.

mod handshake;
mod probes;
mod receiver;
mod sender;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use receiver::serve_peers;
pub(crate) use sender::PeerLinks;

use crate::counters::Counters;
use crate::inbox::Inbox;
use crate::secret::MemberSecrets;
use crate::tls::Tls;

pub(crate) struct PeerContext {
    pub node_id: cdg_node::NodeId,
    pub cluster_id: crate::ClusterId,
    /// The first timeline of this node's restore.
    pub restore_timeline: u64,
    /// Takes the address of a member at which a later restore of this cluster answers.
    pub successor_sender: tokio::sync::mpsc::Sender<String>,
    pub secrets: MemberSecrets,
    pub tls: Option<Tls>,
    pub address_map: BTreeMap<String, String>,
    pub inbox: Arc<Inbox>,
    pub counters: Arc<Counters>,
}
