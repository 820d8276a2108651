//! All Raft groups of one node, as a deterministic state machine without I/O or a clock.
//!
//! Each shard is one Raft group whose entries are opaque payloads. One more group, which the API
//! never exposes, holds the member list and the placement of shards. [`Replication`] is the entry
//! point, and `docs/internals/replication.md` explains the protocols.
//!
//! Invariants:
//! - A payload is applied only after a majority of its shard's voters has fsynced it.
//! - After every start, a replica takes no part in its group until it has queried the other
//!   replicas, because it cannot tell from its own disk that the disk is old. A restart marker
//!   can prove that the disk is current.
//! - No process, history or cluster is taken for another one.
//! - No node writes what a member cannot read: see [`Replication::get_version`].
//! - Safety never depends on the rate of ticks.

mod condition;
mod config;
mod context;
mod disk_usage;
mod error;
mod format;
mod group;
mod history;
mod incarnation;
mod latency;
mod leader_balancer;
mod limits;
mod membership;
mod metrics;
mod output;
mod peers;
mod placement;
mod replica_set;
mod replication;
mod resume;
mod status;
mod stored_replicas;

pub use condition::{Condition, Conditions};
pub use config::{Config, DEFAULT_SHARD_COUNT, MAX_PACKET_BYTES, TICK_INTERVAL_MS, is_valid_zone};
pub use disk_usage::DiskUsage;
pub use error::{
    MembershipError, Mismatch, NotLeader, OpenError, PacketError, ProposalError, UpgradeError,
};
pub use format::checkpoint::{create_initial_checkpoint, list_initial_shards};
pub use format::resume_state::get_max_resume_state_bytes;
pub use leader_balancer::ShardLoad;
pub use limits::MAX_PAYLOAD_BYTES;
pub use membership::{MemberState, MembershipChange};
pub use metrics::Metrics;
pub use output::{
    Checkpoint, ChunkRequest, JournalAppend, JournalCursor, KeyRange, Lane, Output, TransferRange,
};
pub use replication::Replication;
pub use status::{ClusterStatus, NodeStatus, ShardStatus};
pub use stored_replicas::{StoredReplica, list_stored_replicas};

/// Nonzero identifier of a node. It is configuration, so it survives the loss of the node's disk.
pub type NodeId = u64;

/// Index of a shard, below [`Config::shard_count`].
pub type ShardId = u32;

/// A [`ShardId`], or [`Config::shard_count`] for the membership group.
type GroupId = u32;
