//! Latency histograms that can be merged across event loops and machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::report::Distribution;

/// A recorded value is rounded up to this many binary digits: by at most 1.6%.
const SIGNIFICANT_BITS: u32 = 7;

/// Sample counts by microseconds.
type Histogram = BTreeMap<u64, usize>;

/// One histogram for each second of the run, by the time at which an upload was scheduled.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline(Vec<Histogram>);

impl Timeline {
    pub fn record_latency(&mut self, scheduled_us: u64, now_us: u64) {
        let latency_us = now_us.saturating_sub(scheduled_us).max(1);
        let step = 1 << (latency_us.ilog2() + 1).saturating_sub(SIGNIFICANT_BITS);
        let histogram = self.get_histogram((scheduled_us / 1_000_000) as usize);
        *histogram
            .entry(latency_us.next_multiple_of(step))
            .or_default() += 1;
    }

    fn get_histogram(&mut self, second: usize) -> &mut Histogram {
        self.0
            .resize_with(self.0.len().max(second + 1), Histogram::new);
        &mut self.0[second]
    }

    pub fn add_timeline(&mut self, other: &Self) {
        for (second, histogram) in other.0.iter().enumerate() {
            add_histogram(self.get_histogram(second), histogram);
        }
    }

    pub fn create_report(&self, warm_up_s: u64) -> Value {
        let mut total = Histogram::new();
        self.0
            .iter()
            .skip(warm_up_s as usize)
            .for_each(|histogram| add_histogram(&mut total, histogram));
        let mut report = json!(summarize_histogram(&total));
        report["p99_by_second"] = self
            .0
            .iter()
            .map(|histogram| summarize_histogram(histogram).p99)
            .collect();
        report
    }
}

fn add_histogram(total: &mut Histogram, other: &Histogram) {
    for (&latency_us, count) in other {
        *total.entry(latency_us).or_default() += count;
    }
}

fn summarize_histogram(histogram: &Histogram) -> Distribution {
    Distribution::from_sorted_counts(
        histogram
            .iter()
            .map(|(&latency_us, &count)| (latency_us as f64 / 1e3, count)),
    )
}

#[derive(Default, Serialize, Deserialize)]
pub struct Latencies {
    pub acknowledged: Timeline,
    /// Until another replica of the thread has stored the upload.
    pub visible: Timeline,
}

impl Latencies {
    pub fn add_latencies(&mut self, other: &Self) {
        self.acknowledged.add_timeline(&other.acknowledged);
        self.visible.add_timeline(&other.visible);
    }

    pub fn create_report(&self, warm_up_s: u64) -> Value {
        json!({
            "acknowledged_ms": self.acknowledged.create_report(warm_up_s),
            "visible_ms": self.visible.create_report(warm_up_s),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_timelines_keep_seconds_apart_and_round_up() {
        let (mut first, mut second) = (Timeline::default(), Timeline::default());
        first.record_latency(0, 100);
        second.record_latency(1_000_000, 1_010_001);
        first.add_timeline(&second);
        assert_eq!(
            first.create_report(1)["p99_by_second"],
            json!([0.1, 10.112])
        );
        assert_eq!(first.create_report(0)["count"], 2);
        assert_eq!(first.create_report(1)["count"], 1);
    }
}
