//! The durable state of one node: a write-ahead log of opaque records, and an ordered key-value
//! store that is partitioned into shards.
//!
//! ```text
//! append_record ──> log files ─────────────────────────┐
//! put, delete ────> memtable ──> segment files ──> manifest (with the caller's checkpoint)
//! ```
//!
//! The store becomes durable only at a checkpoint. After a restart it holds exactly the state at
//! the last durable checkpoint, and the caller replays the records that were appended after it.
//!
//! [`Storage`] has no threads and no clock. It reads synchronously, and returns every write as a
//! [`Job`] that the driver runs. The crate knows nothing about Raft or about threads of deltas.

mod config;
mod disk;
mod durable_position;
mod error;
mod fields;
mod file;
mod file_list;
mod job;
mod key;
mod log;
mod manifest;
mod pacing;
mod quarantine;
mod segment;
mod space;
mod storage;
mod store;

pub use config::StorageConfig;
pub use disk::{Disk, DiskFile, DiskSpace, ReadOnlyDisk, RealDisk, SimulatedDisk};
pub use durable_position::DurablePosition;
pub use error::{Damage, StorageError};
pub use job::{Job, JobKind, JobResult};
pub use key::{ShardId, ShardRange, get_successor};
pub use quarantine::quarantine_files;
pub use segment::ShardSizes;
pub use space::SpaceLevel;
pub use storage::{RecoveredState, Storage, StorageEvent, StorageMetrics};
pub use store::{SegmentStore, ShardSnapshot};
