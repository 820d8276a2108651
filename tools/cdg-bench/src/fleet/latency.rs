//! Latency histograms that can be merged across event loops and machines.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::report::Distribution;

/// A recorded value is rounded up to this many binary digits: by at most 1.6%.
const SIGNIFICANT_BITS: u32 = 7;

/// Counts by index, which grow as needed.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts(pub Vec<u32>);

impl Counts {
    pub fn increment(&mut self, index: usize) {
        *get_or_extend(&mut self.0, index) += 1;
    }

    pub fn add_counts(&mut self, other: &Self) {
        for (index, count) in other.0.iter().enumerate().rev() {
            *get_or_extend(&mut self.0, index) += count;
        }
    }
}

fn get_or_extend<T: Default>(values: &mut Vec<T>, index: usize) -> &mut T {
    if index >= values.len() {
        values.resize_with(index + 1, T::default);
    }
    &mut values[index]
}

fn get_bucket_index(latency_us: u64) -> usize {
    let shift = (latency_us.max(1).ilog2() + 1).saturating_sub(SIGNIFICANT_BITS);
    ((u64::from(shift) << (SIGNIFICANT_BITS - 1)) + latency_us.div_ceil(1 << shift)) as usize
}

fn get_bucket_limit_us(index: usize) -> usize {
    let shift = (index >> (SIGNIFICANT_BITS - 1)).saturating_sub(1);
    (index - (shift << (SIGNIFICANT_BITS - 1))) << shift
}

/// One histogram for each second of the run, by the time at which a request was scheduled.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline(Vec<Counts>);

impl Timeline {
    pub fn record_latency(&mut self, scheduled_us: u64, now_us: u64) {
        get_or_extend(&mut self.0, (scheduled_us / 1_000_000) as usize)
            .increment(get_bucket_index(now_us.saturating_sub(scheduled_us)));
    }

    pub fn add_timeline(&mut self, other: &Self) {
        for (second, histogram) in other.0.iter().enumerate() {
            get_or_extend(&mut self.0, second).add_counts(histogram);
        }
    }

    pub fn create_report(&self, warm_up_s: u64) -> Value {
        let mut total = Counts::default();
        for histogram in self.0.iter().skip(warm_up_s as usize) {
            total.add_counts(histogram);
        }
        let mut report = json!(summarize_histogram(&total));
        let seconds = Vec::from_iter(self.0.iter().map(summarize_histogram));
        report["p99_by_second"] = seconds.iter().map(|second| second.p99).collect();
        report["max_by_second"] = seconds.iter().map(|second| second.max).collect();
        report
    }
}

fn summarize_histogram(histogram: &Counts) -> Distribution {
    let buckets = histogram
        .0
        .iter()
        .enumerate()
        .filter(|(_, count)| **count > 0);
    Distribution::from_sorted_counts(
        buckets.map(|(index, &count)| (get_bucket_limit_us(index) as f64 / 1e3, count as usize)),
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
