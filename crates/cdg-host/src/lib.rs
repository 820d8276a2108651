//! The host state machine: every thread session and request of one node.
//!
//! ```text
//!                                  +-> ShardHost     sessions, uploads and rewrites of threads
//! driver <-> Host (the router) <---+-> Distributor   downloads and broadcasts
//!                                  +-> BlobService   blob requests and erasures
//!                                  +-> Sweeper       retention
//! ```
//!
//! No component calls another. Each takes inputs through its methods and reports typed events, which
//! the router passes on. They share a `Context`: the clock, the connections, the output queue, the
//! replication of shards and admission control. The distributor also reads the shard host's threads,
//! and the sweeper loads and deletes them.
//! The blob service reaches a shard that its host does not lead by forwarding, so several hosts can
//! divide the shards of one node.
//!
//! Nothing here outlives leadership: all durable state is in the shard. The components read no disk
//! and decode no chunk. Jobs do, with the functions of the other top-level modules.

mod admission;
pub mod archive;
pub mod audit;
mod backfill;
mod blobs;
mod catalog;
mod config;
mod context;
mod deletion;
mod disk_headroom;
pub mod displaced;
mod distributor;
mod duplicates;
mod entry;
mod fair_queue;
pub mod feed;
mod fingerprints;
mod index;
pub mod inventory;
mod items;
mod jobs;
mod joining;
mod keys;
mod late_redactions;
mod loading;
mod local_log;
mod log_reader;
mod migration;
mod outbox;
mod pieces;
mod redaction;
mod redaction_records;
mod restorations;
mod restored_shard;
mod retention;
mod revision;
mod rewrite;
mod router;
mod scan_state;
mod secret_check;
mod shard_host;
mod shards;
pub mod store;
mod sweep_state;

pub use self::blobs::{
    BlobWindow, StoredBlob, fold_next_blobs, is_blob_erasure_key, read_next_blobs,
};
pub use self::config::{HostConfig, HostMetrics};
pub use self::disk_headroom::DiskHeadroom;
pub use self::fingerprints::{FingerprintSet, FingerprintState};
pub use self::jobs::WORKER_COUNT;
pub use self::keys::{ERASURE_VERSION_KEY, build_catalog_key, parse_thread_name};
pub use self::late_redactions::{append_late_redactions, find_redacted_thread};
pub use self::loading::read_thread_chunks;
pub use self::local_log::{FilesPage, LogEntry, read_end_offset, read_files_page, read_log_page};
pub use self::log_reader::read_stored_chunks;
pub use self::outbox::HostOutput;
pub use self::redaction::count_unfinished_redactions;
pub use self::restored_shard::RestoredShard;
pub use self::revision::{RevisionPage, RevisionRequest, ThreadRevision};
pub use self::router::{Host, HostJob, HostJobResult};
pub use self::scan_state::{ScanState, ThreadPage};
pub use self::shards::ShardRoute;
pub use self::sweep_state::Sweep;

/// Chosen by the driver, and never reused.
pub type ConnectionId = u64;

/// Identifies one load of a thread. It is never reused, so a stale ID finds nothing.
type ThreadId = u64;
