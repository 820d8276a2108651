//! The counters of a cache.

use std::fmt::Write;

/// The first four fields are gauges. The others count since the cache started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CacheMetrics {
    pub connection_count: u64,
    pub stored_bytes: u64,
    pub pending_block_count: u64,
    pub request_count: u64,
    pub bytes_from_replicas: u64,
    pub bytes_from_peers: u64,
    pub bytes_to_replicas: u64,
    pub bytes_to_peers: u64,
    pub failed_peer_count: u64,
    pub probe_count: u64,
    pub slow_source_count: u64,
}

impl CacheMetrics {
    /// Returns the text format of Prometheus.
    pub fn format_text(&self) -> String {
        let mut text = String::new();
        for (name, help, value) in [
            ("connections", "Open connections", self.connection_count),
            (
                "stored_bytes",
                "Bytes of blocks in memory",
                self.stored_bytes,
            ),
            (
                "pending_blocks",
                "Blocks that clients wait for",
                self.pending_block_count,
            ),
            ("requests", "Unanswered requests", self.request_count),
            (
                "from_replicas_bytes_total",
                "Bytes that replicas fetched from a node",
                self.bytes_from_replicas,
            ),
            (
                "from_peers_bytes_total",
                "Bytes received from other caches",
                self.bytes_from_peers,
            ),
            (
                "to_replicas_bytes_total",
                "Bytes sent to replicas",
                self.bytes_to_replicas,
            ),
            (
                "to_peers_bytes_total",
                "Bytes sent to other caches",
                self.bytes_to_peers,
            ),
            (
                "failed_peers_total",
                "Caches that were unreachable, silent or wrong",
                self.failed_peer_count,
            ),
            (
                "probes_total",
                "Late blocks that were also requested from a node",
                self.probe_count,
            ),
            (
                "slow_sources_total",
                "Sources that were much slower than a probe",
                self.slow_source_count,
            ),
        ] {
            let kind = if name.ends_with("_total") {
                "counter"
            } else {
                "gauge"
            };
            let name = format!("cdg_cache_{name}");
            writeln!(
                text,
                "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}"
            )
            .ok();
        }
        text
    }
}
