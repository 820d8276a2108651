//! What one replica of a storm reports.

use std::collections::BTreeMap;

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

/// Samples by replica index.
pub type Samples = BTreeMap<usize, Sample>;

/// Times count from the common start time, so they include any delay in scheduling the process.
#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    /// With `--arrival-s`, when the replica connected. The other times then count from there.
    pub arrival_ms: f64,
    pub observation: Option<Observation>,
    /// The replica's own deltas are acknowledged.
    pub acknowledged_ms: f64,
    /// Every delta is in the local store, perhaps without its transcript.
    pub downloaded_ms: f64,
    /// Every file has been read at the final version.
    pub read_ms: f64,
    /// An edit to the busiest file has been saved and read back.
    pub edited_ms: f64,
    /// The message behind another replica's character has been read.
    pub ready_ms: f64,
    /// Every transcript is in the local store too, and that is fsynced.
    pub rejoin_ms: f64,
    /// The replica's own merge has confirmed what it read through a head view. Without one, it is `read_ms`.
    pub confirmed_ms: Option<f64>,
    pub confirmed_cpu_ms: Option<f64>,
    pub head_view_file_count: Option<f64>,
    pub ready_cpu_ms: Option<f64>,
    pub cpu_ms: Option<f64>,
    pub bytes_sent: Option<u64>,
    pub bytes_received: Option<u64>,
    pub peak_memory_mib: Option<f64>,
}

/// What a replica read when it became ready.
#[derive(Serialize, Deserialize)]
pub struct Observation {
    pub version: Frontier,
    pub digest: String,
    pub offset: u64,
    pub message_hash: u64,
}
