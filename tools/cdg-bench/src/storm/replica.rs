//! One replica process of the storm.
//!
//! It receives the storm's description, and answers three times: with the ID of the process that has opened its store; with a
//! `Sample`, after it receives the start time and rejoins; and with its state hash and its peak
//! memory, after it receives `null`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use cdg_graph::DeltaId;

use super::arrivals::rejoin_and_edit;
use super::client::{LibraryClient, RpcClient, Status, StormClient};
use super::input::Description;
use super::sample::Sample;
use super::watch_client::WatchClient;
use crate::digest::compute_hash;
use crate::report::{print_json_line, to_milliseconds};
use crate::system;
use crate::worker::Parent;

#[derive(clap::Args)]
pub struct Arguments {
    /// A store, or with --watch a working directory
    directory: PathBuf,
    index: usize,
    #[arg(long)]
    idle_s: u64,
    /// Drive `rpc` of this cdg program instead of the library
    #[arg(long)]
    rpc: Option<PathBuf>,
    /// Run `watch` of this cdg program instead
    #[arg(long)]
    watch: Option<PathBuf>,
    #[arg(long)]
    arrival_s: Option<u64>,
}

pub fn run_worker(arguments: &Arguments) -> Result<()> {
    let parent = Parent::connect();
    let expected: Description = parent.read_value()?;
    if let Some(duration) = arguments.arrival_s.map(Duration::from_secs) {
        let mut client = LibraryClient::open(&arguments.directory)?;
        print_json_line(&client.get_pid())?;
        let period = (parent.read_value()?, duration);
        let (sample, version) = rejoin_and_edit(&mut client, &expected, arguments.index, period)?;
        print_json_line(&sample)?;
        return print_state_hash(&parent, &mut client, &version);
    }
    let mut client: Box<dyn StormClient> = match (&arguments.rpc, &arguments.watch) {
        (Some(program), _) => Box::new(RpcClient::start(program, &arguments.directory)?),
        (_, Some(program)) => Box::new(WatchClient::open(program, &arguments.directory)?),
        _ => Box::new(LibraryClient::open(&arguments.directory)?),
    };
    client.run_maintenance(Duration::from_secs(arguments.idle_s));
    let pid = client.get_pid();
    print_json_line(&pid)?;

    let start: SystemTime = parent.read_value()?;
    std::thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
    let get_elapsed_ms = || to_milliseconds(start.elapsed().unwrap_or_default());
    let start_cpu_s = system::get_process_cpu_seconds(pid);
    let get_cpu_ms = || Some(1e3 * (system::get_process_cpu_seconds(pid)? - start_cpu_s?));
    let (mut acknowledged_ms, mut confirmed_ms) = (None, None);
    let mut wait_until = |client: &mut dyn StormClient, is_done: &dyn Fn(&Status) -> bool| loop {
        let status = client.get_status()?;
        if status.unacknowledged_count == 0 {
            acknowledged_ms.get_or_insert_with(get_elapsed_ms);
        }
        ensure!(!status.head_view.has_mismatch, "a head view was wrong");
        if status.head_view.used_file_count > 0 && status.head_view.unconfirmed_file_count == 0 {
            confirmed_ms.get_or_insert_with(get_elapsed_ms);
        }
        if is_done(&status) && acknowledged_ms.is_some() {
            return anyhow::Ok(get_elapsed_ms());
        }
        client.wait_for_change()?;
    };

    client.connect()?;
    // An edit of a ready replica follows all the storm's deltas in the log, so it cannot make up
    // for a missing one.
    let delta_count = expected.history.deltas + expected.unsynced.deltas;
    let downloaded_ms = wait_until(&mut *client, &|status| status.delta_count >= delta_count)?;
    let version = client.verify_files(&expected)?;
    let read_ms = get_elapsed_ms();
    client.verify_edit(
        &format!("ready-{}", arguments.index),
        &expected.busiest_path,
    )?;
    let edited_ms = get_elapsed_ms();
    if let Some(probe) = expected.select_probe(arguments.index) {
        let text = client.read_cause(&version, &expected.busiest_path, probe.offset)?;
        ensure!(
            compute_hash(&text) == probe.message_hash,
            "offset {} of {} leads to a wrong message",
            probe.offset,
            expected.busiest_path
        );
    }
    let (ready_ms, ready_cpu_ms) = (get_elapsed_ms(), get_cpu_ms());
    wait_until(&mut *client, &|status| status.pending_transcript_bytes == 0)?;
    client.flush_store()?;
    let (rejoin_ms, cpu_ms) = (get_elapsed_ms(), get_cpu_ms());
    let (bytes_sent, bytes_received) = client.get_traffic().unzip();
    wait_until(&mut *client, &|status| {
        status.head_view.unconfirmed_file_count == 0
    })?;
    let head_view = client.get_status()?.head_view;
    print_json_line(&Sample {
        acknowledged_ms: client
            .get_acknowledged_ms()?
            .or(acknowledged_ms)
            .unwrap_or(rejoin_ms),
        downloaded_ms,
        read_ms,
        edited_ms,
        ready_ms,
        rejoin_ms,
        confirmed_ms: confirmed_ms.or(Some(read_ms)),
        confirmed_cpu_ms: get_cpu_ms(),
        head_view_file_count: Some(head_view.used_file_count as f64),
        ready_cpu_ms,
        cpu_ms,
        bytes_sent,
        bytes_received,
        peak_memory_mib: system::get_peak_memory_mib(pid),
        ..Sample::default()
    })?;
    print_state_hash(&parent, &mut *client, &version)
}

fn print_state_hash(
    parent: &Parent,
    client: &mut dyn StormClient,
    version: &[DeltaId],
) -> Result<()> {
    parent.read_value::<()>()?;
    print_json_line(&(
        client.compute_state_hash(version)?,
        system::get_peak_memory_mib(client.get_pid()),
    ))
}
