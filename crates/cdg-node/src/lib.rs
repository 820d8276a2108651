//! The deterministic state machine of one server node.
//!
//! ```text
//! client frames <──> Host ──propose──> Replication <──> peer packets
//!                     │                     │ persist, apply
//!                     └────────read────> Storage ──> jobs
//! ```
//!
//! [`Node`] has no sockets, threads or clock, so the server and the simulator run the same code.
//! It adds three policies to the parts that it joins: when to checkpoint, when to refuse writes,
//! and what to do after a storage failure.

mod builder;
mod config;
mod deferred_sessions;
mod displaced;
mod engine;
mod error;
mod feed_writer;
mod host_jobs;
mod job;
mod link_window;
mod load_meter;
mod message;
mod metrics;
mod node;
mod object_reader;
mod restart_marker;
mod routes;
mod scans;
mod shard_store;
mod snapshot_reader;
mod thread_changes;
mod transfer;

pub use builder::{NodeBuilder, create_node};
pub use cdg_replication::{ClusterStatus, Lane, MembershipChange, NodeId, NodeStatus, ShardId};
pub use cdg_storage::StorageMetrics;
pub use config::NodeConfig;
pub use displaced::{DisplacedShard, DisplacedShardStore, SaveError, open_displaced_shard};
pub use engine::MAX_ADVANCE_INTERVAL;
pub use error::NodeError;
pub use host_jobs::{BatchJob, BatchJobResult, HostBatch};
pub use job::{Job, JobKind, JobResult};
pub use link_window::{Echo, Probe};
pub use message::{NodeOutput, ShardRequest, ShardResponse};
pub use metrics::{LatencyHistogram, NodeMetrics};
pub use node::Node;
pub use object_reader::ObjectReader;
pub use scans::Page;
pub use snapshot_reader::SnapshotReader;
pub use thread_changes::ThreadChanges;
