//! Event counts and durations that the server measures around the node, exported as metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use cdg_node::LatencyHistogram;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn increment(&self) {
        self.add(1);
    }

    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// The objects of the shards that the node led in its last pass.
#[derive(Clone, Copy, Default)]
pub(crate) struct ArchiveInventory {
    pub object_count: u64,
    pub byte_count: u64,
    pub missing_count: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub certificate_expiry_time: Mutex<Option<SystemTime>>,
    pub turn_durations: Mutex<LatencyHistogram>,
    pub log_sync_durations: Mutex<LatencyHistogram>,
    pub refused_connections: Counter,
    /// Connections that arrived while the node had `max_connections`.
    pub excess_connections: Counter,
    /// When each user last connected with a client below the latest version.
    pub outdated_clients: Mutex<BTreeMap<Arc<str>, SystemTime>>,
    pub authentication_failures: Counter,
    pub dropped_audit_events: Counter,
    pub peer_handshake_failures: Counter,
    pub dropped_packets: Counter,
    pub peer_sent_bytes: Counter,
    pub head_views: Counter,
    pub head_view_mismatches: Counter,
    pub archive_stored_objects: Counter,
    pub archive_stored_bytes: Counter,
    pub archive_reads: Counter,
    pub archive_read_bytes: Counter,
    pub archive_deleted_objects: Counter,
    pub archive_errors: Counter,
    pub archive_inventory: Mutex<ArchiveInventory>,
    pub index_backlog: Mutex<cdg_index::Backlog>,
    pub index_restarts: Counter,
    /// The last erasure version of the node that the files of the index are known to reflect.
    pub index_erasure_version: Mutex<Option<u64>>,
}
