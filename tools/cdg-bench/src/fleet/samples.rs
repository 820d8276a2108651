//! What an event loop has measured, in a form that can be merged across loops and machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::latency::{Counts, Latencies, Timeline};
use crate::workload::Totals;

#[derive(Default, Serialize, Deserialize)]
pub struct Samples {
    pub totals: Totals,
    pub connection_count: usize,
    /// The live replicas' connection attempts during the schedule.
    pub dial_count: u64,
    /// Uploads that were scheduled after the warm-up.
    pub upload_count: u64,
    /// Acknowledged uploads, by the second in which the acknowledgement arrived.
    pub acknowledgement_counts: Counts,
    pub latencies: Latencies,
    pub watched_shard_latencies: Latencies,
    pub sync_latencies: BTreeMap<SyncKind, Timeline>,
    /// How late the generator itself sent each upload. Latencies include it.
    pub generator_lag: Timeline,
}

impl Samples {
    pub fn add_samples(&mut self, other: &Self) {
        self.totals.add_totals(other.totals);
        self.connection_count += other.connection_count;
        self.dial_count += other.dial_count;
        self.upload_count += other.upload_count;
        self.acknowledgement_counts
            .add_counts(&other.acknowledgement_counts);
        self.latencies.add_latencies(&other.latencies);
        self.watched_shard_latencies
            .add_latencies(&other.watched_shard_latencies);
        for (&kind, timeline) in &other.sync_latencies {
            self.sync_latencies
                .entry(kind)
                .or_default()
                .add_timeline(timeline);
        }
        self.generator_lag.add_timeline(&other.generator_lag);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncKind {
    /// A returning replica of a live thread uploads a save and downloads what it has missed.
    Warm,
    /// An empty replica downloads a thread that has no session, with the blobs of its import.
    Cold,
    /// A new thread uploads the import of a new commit and its first work.
    Import,
}
