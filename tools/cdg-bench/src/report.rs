//! Summaries of samples, and the JSON report that every benchmark prints.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Value, json};

use crate::system;

/// Nearest-rank percentiles. The name of the field that holds it gives the unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    pub count: usize,
    pub min: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Distribution {
    /// Summarizes (value, sample count) pairs in ascending order of value.
    pub fn from_sorted_counts(counts: impl Iterator<Item = (f64, usize)> + Clone) -> Self {
        let count: usize = counts.clone().map(|(_, count)| count).sum();
        let get_percentile = |percent: usize| {
            let mut rank = 0;
            let pair = counts.clone().find(|pair| {
                rank += pair.1;
                rank * 100 >= count * percent
            });
            pair.map_or(0.0, |(value, _)| round_figure(value))
        };
        let [min, p50, p90, p99, max] = [0, 50, 90, 99, 100].map(get_percentile);
        Self {
            count,
            min,
            p50,
            p90,
            p99,
            max,
        }
    }
}

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(samples: I) -> Self {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable_by(f64::total_cmp);
        Self::from_sorted_counts(samples.iter().map(|&sample| (sample, 1)))
    }
}

/// Rounds to three decimal places.
pub fn round_figure(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1e6
}

pub fn get_unix_time_ms() -> f64 {
    to_milliseconds(UNIX_EPOCH.elapsed().unwrap_or_default())
}

/// Returns the result of `operation` and its wall time in milliseconds.
pub fn measure_time<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let start = Instant::now();
    let result = operation()?;
    Ok((result, to_milliseconds(start.elapsed())))
}

/// Prints the JSON object `report` with the benchmark's name and a description of the machine.
pub fn print_report(benchmark: &str, mut report: Value) -> Result<()> {
    report["benchmark"] = json!(benchmark);
    report["machine"] = json!({
        "core_count": system::get_core_count(),
        "load_average": system::get_load_average(),
    });
    Ok(writeln!(std::io::stdout(), "{report:#}")?)
}

pub fn read_report(path: &Path) -> Result<Value> {
    let describe_failure = || format!("cannot read report {}", path.display());
    serde_json::from_slice(&std::fs::read(path).with_context(describe_failure)?)
        .with_context(describe_failure)
}

pub fn print_json_line(value: &impl Serialize) -> Result<()> {
    Ok(writeln!(
        std::io::stdout(),
        "{}",
        serde_json::to_string(value)?
    )?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let actual: Distribution = (1..=300).rev().map(f64::from).collect();
        assert_eq!(
            actual,
            Distribution {
                count: 300,
                min: 1.0,
                p50: 150.0,
                p90: 270.0,
                p99: 297.0,
                max: 300.0
            }
        );
        assert_eq!(Distribution::from_iter([1.0, 2.0, 3.0]).p99, 3.0);
        assert_eq!(Distribution::from_iter([]), Distribution::default());
    }
}
