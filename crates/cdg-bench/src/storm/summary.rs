//! The storm's report, from the samples of one machine or of several.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use super::input::Description;
use super::replica::Sample;
use crate::report::{Distribution, round_figure};

/// Samples by replica index.
pub type Samples = BTreeMap<usize, Sample>;

pub fn summarize_samples(description: &Description, samples: &Samples) -> Value {
    let summarize =
        |get_value: fn(&Sample) -> f64| Distribution::from_iter(samples.values().map(get_value));
    let bytes_sent: u64 = samples.values().map(|sample| sample.bytes_sent).sum();
    json!({
        "workload": description,
        "rejoin_ms": summarize(|sample| sample.rejoin_ms),
        "acknowledged_ms": summarize(|sample| sample.acknowledged_ms),
        "phase_ms": {
            "1_start": summarize(|sample| sample.started_ms),
            "2_connect": summarize(|sample| sample.connected_ms - sample.started_ms),
            "3_negotiate": summarize(|sample| sample.negotiated_ms - sample.connected_ms),
            "4_upload_and_commit": summarize(|sample| sample.acknowledged_ms - sample.negotiated_ms),
            "5_download_and_write": summarize(|sample| sample.downloaded_ms - sample.acknowledged_ms),
            "6_fsync": summarize(|sample| sample.stored_ms - sample.downloaded_ms),
            "7_merge_and_read": summarize(|sample| sample.rejoin_ms - sample.stored_ms),
        },
        "sync_cpu_ms": summarize(|sample| sample.sync_cpu_ms),
        "merge_cpu_ms": summarize(|sample| sample.merge_cpu_ms),
        "peak_memory_mib": Distribution::from_iter(samples.values().filter_map(|sample| sample.peak_memory_mib)),
        "bytes_sent": bytes_sent,
        "bytes_received": samples.values().map(|sample| sample.bytes_received).sum::<u64>(),
        "upload_ratio": round_figure(bytes_sent as f64 / description.unsynced.bytes as f64),
    })
}

/// Combines the reports of one storm's replica ranges, which must cover every replica once.
pub fn combine_reports(reports: &[Value]) -> Result<Value> {
    let description = Description::deserialize(&reports[0]["workload"])?;
    let mut samples = Samples::new();
    for report in reports {
        for (index, sample) in Samples::deserialize(&report["samples"])? {
            ensure!(
                samples.insert(index, sample).is_none(),
                "replica {index} is in two reports"
            );
        }
    }
    let (actual, expected) = (samples.len(), description.replica_count);
    ensure!(
        actual == expected,
        "the reports cover {actual} of {expected} replicas"
    );
    let mut combined = summarize_samples(&description, &samples);
    combined["roofline"] = reports[0]["roofline"].clone();
    Ok(combined)
}
