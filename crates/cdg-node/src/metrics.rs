//! Counters and gauges of one node.

use std::sync::Arc;
use std::time::Duration;

use cdg_host::HostMetrics;
use cdg_storage::StorageMetrics;

const BUCKET_BOUNDS_US: [u64; 14] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 10_000_000,
];

/// A repair resets every counter except `repair_count`.
#[derive(Clone)]
pub struct NodeMetrics {
    pub host: HostMetrics,
    /// The users who have uploaded the most bytes of deltas to this node, in descending order.
    pub top_uploaders: Vec<(Arc<str>, u64)>,
    pub replication: cdg_replication::Metrics,
    pub storage: StorageMetrics,
    /// The time from a proposal until it is applied and acknowledged.
    pub commit_latency: LatencyHistogram,
    /// How often this process has quarantined a corrupt data directory.
    pub repair_count: u64,
}

#[derive(Clone, Debug, Default)]
pub struct LatencyHistogram {
    /// The last element counts the samples above all bounds.
    counts: [u64; BUCKET_BOUNDS_US.len() + 1],
    sum: Duration,
}

impl LatencyHistogram {
    pub fn record_sample(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.counts[BUCKET_BOUNDS_US.partition_point(|bound| *bound < latency_us)] += 1;
        self.sum += latency;
    }

    /// Returns each finite upper bound with the number of samples at or below it.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        let buckets = BUCKET_BOUNDS_US.into_iter().zip(self.counts);
        buckets.scan(0, |cumulative_count, (bound_us, count)| {
            *cumulative_count += count;
            Some((Duration::from_micros(bound_us), *cumulative_count))
        })
    }

    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn get_sum(&self) -> Duration {
        self.sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_cumulative_and_include_their_bound() {
        let mut histogram = LatencyHistogram::default();
        for latency_us in [250, 251, 60_000_000] {
            histogram.record_sample(Duration::from_micros(latency_us));
        }
        let counts: Vec<u64> = histogram.list_buckets().map(|(_, count)| count).collect();
        assert_eq!(counts[..2], [1, 2]);
        assert_eq!(counts.last(), Some(&2));
        assert_eq!(histogram.get_count(), 3);
    }
}
