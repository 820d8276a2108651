//! Error types, one for each operation.

use cdg_delta::DecodeError;
use cdg_wire::Version;
use thiserror::Error;

use crate::NodeId;
use crate::limits::{
    MAX_ADDRESS_BYTES, MAX_MEMBER_COUNT, MAX_PAYLOAD_BYTES, MAX_ZONE_BYTES, REPLICATION_FACTOR,
};

#[derive(Debug, Error)]
pub enum OpenError {
    /// The data directory must be discarded; the peers fill it again.
    #[error("replication state is corrupt: {0}")]
    Corrupt(#[from] DecodeError),
    /// The data directory belongs to another node or cluster, and must not be discarded.
    #[error("data directory has {0}")]
    Mismatch(Mismatch),
    #[error("invalid replication configuration: {0}")]
    InvalidConfig(&'static str),
}

/// A refused packet. Messages before the malformed one have been handled.
#[derive(Debug, Error)]
pub enum PacketError {
    #[error("malformed peer packet: {0}")]
    Malformed(#[from] DecodeError),
    #[error("peer packet has {0}")]
    Mismatch(Mismatch),
}

/// A field that identifies another node or cluster.
#[derive(Debug, Error)]
#[error("{name} {actual}, but the configured {name} is {configured}")]
pub struct Mismatch {
    pub name: &'static str,
    pub actual: String,
    pub configured: String,
}

#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub enum ProposalError {
    #[error(transparent)]
    NotLeader(#[from] NotLeader),
    #[error("the payload has {0} bytes; expected 1 to {MAX_PAYLOAD_BYTES}")]
    InvalidLength(usize),
}

#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
#[error("this node is not the leader of the shard")]
pub struct NotLeader {
    /// The leader, when one is known.
    pub leader: Option<NodeId>,
}

#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum MembershipError {
    #[error("this node is not the leader of the membership group")]
    NotLeader,
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    #[error(
        "a node needs a nonzero ID, an address of 1 to {MAX_ADDRESS_BYTES} bytes, and no zone or one of 1 to {MAX_ZONE_BYTES} bytes"
    )]
    InvalidNode,
    #[error("node {node} is already a member with address {address}")]
    Conflict { node: NodeId, address: String },
    #[error(
        "node {0} cannot change between a node with replicas, a witness and a site node; remove it first"
    )]
    RoleChange(NodeId),
    #[error("at least {REPLICATION_FACTOR} active nodes must remain; add a node first")]
    TooFewNodes,
    #[error("a cluster has at most {MAX_MEMBER_COUNT} nodes")]
    TooManyNodes,
    /// Recovery is not safe across such a change. For example, a sole voter queries nobody, so an
    /// old copy of its disk would form a second cluster.
    #[error("a cluster of 1 or 2 nodes cannot grow; restore its backup into a larger cluster")]
    FixedSizeCluster,
    #[error("a witness needs cluster version 4; run `cdg cluster upgrade --finish` first")]
    UnfinishedUpgrade,
}

#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
pub enum UpgradeError {
    #[error("node {0} is unreachable, so its version is unknown: start it, or remove it")]
    UnreachableNode(NodeId),
    #[error("node {node} supports only version {version}: upgrade it, or remove it")]
    OutdatedNode { node: NodeId, version: Version },
}
