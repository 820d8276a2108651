//! One replica process of the storm that stores every delta, but reads the files that a merger ships.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::SystemTime;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes, BytesMut};
use cdg_client::sync::{Network, ServerConfig, SocketEvent};
use cdg_client::{Document, Replica, Store};
use cdg_graph::DeltaId;
use cdg_text::Weave;

use super::read_base_snapshot;
use crate::digest::{compute_file_digest, compute_hash};
use crate::report::{print_json_line, to_milliseconds};
use crate::storm::replica::Sample;
use crate::system;
use crate::target::{AUTHOR, STEP_TIMEOUT, start_driver};
use crate::worker::Parent;

#[derive(clap::Args)]
pub struct Arguments {
    store: PathBuf,
    /// Deltas in the thread after every replica has uploaded
    delta_count: u64,
    /// The address of a `storm-merger`
    merger: String,
}

pub fn run_worker(arguments: &Arguments) -> Result<()> {
    let parent = Parent::connect();
    let mut replica = Replica::from_store(Store::open_existing(&arguments.store)?, AUTHOR)?;
    let store = replica.get_store().clone();
    let (commit_sender, commits) = mpsc::sync_channel(1);
    let _listener = store.add_listener(move |_| _ = commit_sender.try_send(()));
    print_json_line(&())?;

    let start: SystemTime = parent.read_value()?;
    std::thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
    let get_elapsed_ms = || to_milliseconds(start.elapsed().unwrap_or_default());
    let start_cpu_ms = system::get_cpu_time_ms();
    let config = ServerConfig::from_environment(None)?;
    let driver = start_driver(config.clone(), &store)?;
    let started_ms = get_elapsed_ms();
    driver.set_live(true);
    let (report_sender, reports) = mpsc::channel();
    driver.start_sync(STEP_TIMEOUT, move |result| _ = report_sender.send(result));

    let mut network = Network::new(config)?;
    network.connect(0, &arguments.merger)?;
    let waker = network.get_waker();
    let ((request_sender, requests), (frame_sender, frames)) = (mpsc::channel(), mpsc::channel());
    std::thread::spawn(move || {
        let result = receive_frames(network, &requests, &frame_sender);
        frame_sender.send(result.map(|never| match never {}))
    });

    while store.get_counts()?.delta_count < arguments.delta_count {
        replica.refresh()?;
        commits
            .recv_timeout(STEP_TIMEOUT)
            .context("the download stalled")?;
    }
    // A shipment is unusable without the deltas, so it must not take their bandwidth.
    request_sender.send(())?;
    waker.wake()?;
    let report = reports.recv()??;
    let downloaded_ms = get_elapsed_ms();
    store.flush()?;
    let (stored_ms, stored_cpu_ms) = (get_elapsed_ms(), system::get_cpu_time_ms());
    let version = replica.get_head()?;
    let (digest, shipped_bytes) = read_shipped_files(replica.get_document(), &version, &frames)?;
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
        bytes_received: status.bytes_received + shipped_bytes,
        peak_memory_mib: system::get_peak_memory_mib(std::process::id()),
        digest: digest.to_string(),
    })?;

    parent.read_value::<()>()?;
    print_json_line(&replica.get_document().compute_state_hash(&version)?)
}

/// Forwards `requests` to the merger and its frames to `frames`, until the connection fails.
fn receive_frames(
    mut network: Network,
    requests: &Receiver<()>,
    frames: &Sender<Result<Bytes>>,
) -> Result<std::convert::Infallible> {
    let mut received = BytesMut::new();
    loop {
        let mut result = Ok(());
        network.poll_events(None, |_, event| match event {
            SocketEvent::Connected => {}
            SocketEvent::Received(bytes) => received.extend_from_slice(bytes),
            SocketEvent::Closed(error) => result = Err(error),
        });
        if requests.try_recv().is_ok() {
            network.send_bytes(0, &[0]);
        }
        while let Some(length) = received
            .first_chunk()
            .map(|&bytes| u32::from_le_bytes(bytes) as usize)
            && received.len() >= 4 + length
        {
            frames.send(Ok(received.split_to(4 + length).freeze().slice(4..)))?;
        }
        result?;
    }
}

/// Returns the digest of every file's text and provenance, and the size of the shipments.
fn read_shipped_files(
    document: &mut Document,
    version: &[DeltaId],
    frames: &Receiver<Result<Bytes>>,
) -> Result<(u64, u64)> {
    let entries = document.list_files(version)?;
    let (mut digests, mut byte_count) = (vec![None; entries.len()], 0);
    for _ in &entries {
        let mut frame = frames.recv_timeout(STEP_TIMEOUT)??;
        byte_count += frame.len() as u64;
        let file_index = frame.get_u32_le() as usize;
        let entry = &entries[file_index];
        let base = read_base_snapshot(document.get_source_mut(), entry.file)?;
        let weave = Weave::decode_shipment(&frame, base)?;
        digests[file_index] =
            Some(document.map_shipped_file(version, &entry.path, weave, compute_file_digest)?);
    }
    Ok((
        compute_hash(Vec::from_iter(digests.into_iter().flatten())),
        byte_count,
    ))
}
