//! Event counts of the socket tasks, exported as metrics.

use std::sync::atomic::{AtomicU64, Ordering};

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

#[derive(Default)]
pub(crate) struct Counters {
    pub refused_connections: Counter,
    pub authentication_failures: Counter,
    pub peer_handshake_failures: Counter,
    pub dropped_packets: Counter,
    pub peer_sent_bytes: Counter,
}
