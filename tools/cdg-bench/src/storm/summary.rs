//! The storm's report, from the samples of one machine or of several.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use super::input::Description;
use super::sample::{Sample, Samples};
use crate::report::{Distribution, round_figure};

pub fn summarize_samples(description: &Description, samples: &Samples) -> Value {
    let summarize =
        |get_value: fn(&Sample) -> f64| Distribution::from_iter(samples.values().map(get_value));
    let summarize_known = |get_value: fn(&Sample) -> Option<f64>| {
        Distribution::from_iter(samples.values().filter_map(get_value))
    };
    let bytes_sent: Option<u64> = samples.values().map(|sample| sample.bytes_sent).sum();
    json!({
        "workload": description,
        "rejoin_ms": summarize(|sample| sample.rejoin_ms),
        "ready_ms": summarize(|sample| sample.ready_ms),
        "acknowledged_ms": summarize(|sample| sample.acknowledged_ms),
        "files_parts_ms": summarize(|sample| sample.downloaded_ms),
        "phase_ms": {
            "1_upload_and_download_files": summarize(|sample| sample.downloaded_ms),
            "2_merge_and_read": summarize(|sample| sample.read_ms - sample.downloaded_ms),
            "3_edit": summarize(|sample| sample.edited_ms - sample.read_ms),
            "4_read_message": summarize(|sample| sample.ready_ms - sample.edited_ms),
            "5_download_transcripts": summarize(|sample| sample.rejoin_ms - sample.ready_ms),
        },
        "confirmed_ms": summarize_known(|sample| sample.confirmed_ms),
        "confirmed_cpu_ms": summarize_known(|sample| sample.confirmed_cpu_ms),
        "head_view_file_count": summarize_known(|sample| sample.head_view_file_count),
        "head_view_replica_count": samples.values().filter(|sample| sample.head_view_file_count > Some(0.0)).count(),
        "ready_cpu_ms": summarize_known(|sample| sample.ready_cpu_ms),
        "cpu_ms": summarize_known(|sample| sample.cpu_ms),
        "peak_memory_mib": summarize_known(|sample| sample.peak_memory_mib),
        "bytes_sent": bytes_sent,
        "bytes_received": samples.values().map(|sample| sample.bytes_received).sum::<Option<u64>>(),
        "upload_ratio": bytes_sent.map(|bytes| round_figure(bytes as f64 / description.unsynced.bytes as f64)),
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
