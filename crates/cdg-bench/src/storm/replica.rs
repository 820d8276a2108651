//! One replica process of the storm.
//!
//! It answers three times: when its store is open; with a `Sample`, after it receives the start
//! time and rejoins; and with its state hash, after it receives `null`.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use cdg_client::sync::ServerConfig;
use cdg_client::{Replica, Store};
use serde::{Deserialize, Serialize};

use crate::digest::compute_tree_digest;
use crate::report::{print_json_line, to_milliseconds};
use crate::system;
use crate::target::{AUTHOR, STEP_TIMEOUT, start_driver};
use crate::worker::Parent;

#[derive(clap::Args)]
pub struct Arguments {
    store: PathBuf,
    /// Deltas in the thread after every replica has uploaded
    delta_count: u64,
}

/// Times count from the common start time, so they include any delay in scheduling the process.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub started_ms: f64,
    pub connected_ms: f64,
    pub negotiated_ms: f64,
    /// The replica's own deltas are acknowledged.
    pub acknowledged_ms: f64,
    /// Every delta is in the local store.
    pub downloaded_ms: f64,
    /// The local store is fsynced.
    pub stored_ms: f64,
    /// Every file's text and provenance have been read at the final version.
    pub rejoin_ms: f64,
    pub sync_cpu_ms: f64,
    pub merge_cpu_ms: f64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub peak_memory_mib: Option<f64>,
    pub digest: String,
}

pub fn run_worker(arguments: &Arguments) -> Result<()> {
    let parent = Parent::connect();
    let mut replica = Replica::from_store(Store::open_existing(&arguments.store)?, AUTHOR)?;
    replica.refresh()?;
    let store = replica.get_store().clone();
    let (commit_sender, commits) = mpsc::sync_channel(1);
    let _listener = store.add_listener(move |_| _ = commit_sender.try_send(()));
    print_json_line(&())?;

    let start: SystemTime = parent.read_value()?;
    std::thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
    let get_elapsed_ms = || to_milliseconds(start.elapsed().unwrap_or_default());
    let start_cpu_ms = system::get_cpu_time_ms();
    let driver = start_driver(ServerConfig::from_environment(None)?, &store)?;
    let started_ms = get_elapsed_ms();
    driver.set_live(true);
    let (report_sender, reports) = mpsc::channel();
    driver.start_sync(STEP_TIMEOUT, move |result| _ = report_sender.send(result));
    while store.get_counts()?.delta_count < arguments.delta_count {
        if replica.prepare_merges()? {
            continue;
        }
        commits.recv_timeout(STEP_TIMEOUT).with_context(|| {
            format!(
                "the download stalled; last error: {:?}",
                driver.get_status().last_error
            )
        })?;
    }
    let report = reports.recv()??;
    let downloaded_ms = get_elapsed_ms();
    store.flush()?;
    let stored_ms = get_elapsed_ms();
    let stored_cpu_ms = system::get_cpu_time_ms();
    replica.refresh()?;
    let version = replica.get_head()?;
    let digest = compute_tree_digest(replica.get_document(), &version)?.to_string();
    let status = driver.get_status();
    print_json_line(&Sample {
        rejoin_ms: get_elapsed_ms(),
        started_ms,
        connected_ms: started_ms + report.connected_ms as f64,
        negotiated_ms: started_ms + report.negotiated_ms as f64,
        acknowledged_ms: started_ms + report.acknowledged_ms as f64,
        downloaded_ms,
        stored_ms,
        sync_cpu_ms: stored_cpu_ms - start_cpu_ms,
        merge_cpu_ms: system::get_cpu_time_ms() - stored_cpu_ms,
        bytes_sent: status.bytes_sent,
        bytes_received: status.bytes_received,
        peak_memory_mib: system::get_peak_memory_mib(std::process::id()),
        digest,
    })?;

    parent.read_value::<()>()?;
    print_json_line(&replica.get_document().compute_state_hash(&version)?)
}
