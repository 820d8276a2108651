//! Wire messages and the client and host sync state machines. `docs/internals/protocol.md` describes the
//! protocol.
//!
//! This crate has no sockets, files, threads or clocks. Drivers pass in bytes and the time, and
//! carry out the outputs, so the server and the simulator run the same code.

mod access;
pub mod client;
mod cluster;
mod cursor;
pub mod host;
mod name;
mod range;
mod refusal;
mod restoration;
mod slicing;
pub mod store;
mod summary;
pub mod timeline;
pub mod wire;

pub use access::{
    ALL_PROJECTS, AccessRole, Identity, NODE_USER, compute_certificate_pin, split_token,
};
pub use cluster::{ClusterId, ClusterIdentity, ExpectedCluster};
pub use cursor::Cursor;
pub use name::{ShardId, ThreadName, ThreadNameError, get_project_shard, get_thread_shard};
pub use range::{DeltaRange, DeltaRanges};
pub use refusal::Refusal;
pub use restoration::Restoration;
pub use summary::RunSummary;
pub use wire::UploaderRecord;
