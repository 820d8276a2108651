//! `cdg-bench storm`: replica processes with offline work rejoin one thread at the same moment.
//!
//! Preparation uploads the deep thread from one store, copies that store for each replica and
//! saves the replica's backlog in the copy. Only the rejoin is timed.

mod activity;
mod arrivals;
mod barrier;
mod breakdown;
mod client;
mod input;
pub mod replica;
mod roofline;
mod rpc_connection;
mod sample;
mod summary;
mod watch_client;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde_json::json;

use self::activity::Sampler;
pub use self::breakdown::describe_time;
use self::input::{Parameters, StormInput};
use self::sample::Samples;
pub use self::summary::combine_reports;
use self::summary::summarize_samples;
use crate::report::{measure_time, print_report, round_figure};
use crate::scratch::copy_directory;
use crate::system::get_core_count;
use crate::target::{
    STEP_TIMEOUT, Target, TargetArguments, create_thread_name, get_start_delay, save_chunks,
    save_runs_singly, save_snapshots,
};
use crate::worker::{Worker, create_worker_command};

/// The store that holds the synced deep thread.
const TEMPLATE_DIRECTORY: &str = "template";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    parameters: Parameters,
    #[command(flatten)]
    target: TargetArguments,
    /// Read the generated deltas from this file, or write them to it when it does not exist
    #[arg(long)]
    input: Option<PathBuf>,
    /// Only generate the deltas, write --input and describe the workload
    #[arg(long)]
    generate_only: bool,
    /// Run only replicas START..END, and print their samples for `combine`
    #[arg(long, value_parser = parse_range, requires = "server")]
    range: Option<Range<usize>>,
    /// Run only the first N replicas, and upload the others' deltas before the start
    #[arg(long, conflicts_with_all = ["range", "shared_prefix"])]
    processes: Option<NonZeroUsize>,
    /// Start those replicas as new sandboxes: with empty stores, one merging thread and no deltas of their own
    #[arg(long, requires = "processes", conflicts_with_all = ["watch", "arrival_s"])]
    empty_stores: bool,
    /// Connect at this Unix time, in seconds [default: once all replicas on all machines are prepared]
    #[arg(long)]
    start_at: Option<u64>,
    /// A thread that does not exist yet [default: a name derived from the start time]
    #[arg(long)]
    thread: Option<String>,
    /// Drive each replica through `cdg rpc` instead of the library
    #[arg(long)]
    rpc: bool,
    /// Give each replica a working directory, and run `cdg watch` in it
    #[arg(long, conflicts_with_all = ["rpc", "replicas_per_store"])]
    watch: bool,
    /// Leave each replica open, idle and disconnected for this long first, in which it runs its maintenance
    #[arg(long, default_value_t = 0)]
    idle_s: u64,
    /// Connect the replicas one after another over this many seconds, and let each edit once it is ready
    #[arg(long, conflicts_with_all = ["rpc", "watch", "replicas_per_store"])]
    arrival_s: Option<u64>,
    /// This many consecutive replicas share one store
    #[arg(long, default_value_t = NonZeroUsize::MIN)]
    replicas_per_store: NonZeroUsize,
    /// Kill the thread's host this long after the start
    #[arg(long, conflicts_with = "server")]
    kill_host_after_ms: Option<u64>,
    /// Compare the state hashes of only this many replicas. All of them compare their files
    #[arg(long)]
    state_hashes: Option<usize>,
}

fn parse_range(text: &str) -> Result<Range<usize>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let range = start.parse()?..end.parse()?;
    ensure!(
        range.start < range.end,
        "expected START to be less than END"
    );
    Ok(range)
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let input = StormInput::load_or_generate(arguments.input.as_deref(), arguments.parameters)?;
    let description = &input.description;
    if arguments.generate_only {
        return print_report("storm", json!({ "workload": description }));
    }
    let replica_count = description.replica_count;
    let process_count = arguments.processes.map_or(replica_count, usize::from);
    let range = arguments.range.clone().unwrap_or(0..process_count);
    ensure!(
        range.end <= replica_count,
        "replicas {range:?} are not among the storm's {replica_count}"
    );
    ensure!(
        arguments.range.is_none() || arguments.start_at.is_some() || arguments.thread.is_some(),
        "--range needs --thread or --start-at, so that all machines use one thread"
    );
    let thread = arguments
        .thread
        .clone()
        .unwrap_or_else(|| create_thread_name("storm", arguments.start_at));
    let mut target = arguments.target.start_target()?;
    // Preparation bypasses the cache, so that it starts the storm empty and without connections.
    target.config.cache = None;
    let mut roofline = roofline::measure_roofline(
        &input.list_all_unsynced_chunks(),
        range.len(),
        &target.scratch,
    )?;
    let ((mut workers, pids), preparation_ms) =
        measure_time(|| start_replicas(arguments, &target, &thread, &input, range.clone()))?;
    let first_uploaded = if arguments.empty_stores {
        0
    } else {
        process_count
    };
    upload_backlogs(&target, &thread, &input, first_uploaded..replica_count)?;

    let start_at = match (arguments.start_at, &arguments.range) {
        (None, Some(range)) => Some(barrier::wait_for_machines(
            &target,
            &thread,
            "barrier",
            range.len(),
            replica_count,
        )?),
        (start_at, _) => start_at,
    };
    let sampler = (cfg!(target_os = "linux") && arguments.range.is_some())
        .then(|| Sampler::start(pids))
        .transpose()?;
    start_rejoin(arguments, &target, &thread, start_at, &mut workers)?;
    let mut samples = Samples::new();
    for (index, worker) in range.zip(&mut workers) {
        samples.insert(index, worker.read_value(STEP_TIMEOUT)?);
    }
    let activity = sampler.map(Sampler::finish).transpose()?;
    let nodes = target.describe_nodes()?;
    if arguments.arrival_s.is_some() {
        arrivals::verify_observations(&input, &samples)?;
    }
    workers.truncate(arguments.state_hashes.unwrap_or(usize::MAX));
    verify_state_hashes(&mut workers, &description.state_hash, &mut samples)?;
    let mut report = summarize_samples(description, &samples);
    report["nodes"] = nodes;
    report["interface"] = json!(match (arguments.rpc, arguments.watch) {
        (true, _) => "rpc",
        (_, true) => "watch",
        _ => "library",
    });

    let cpu_ms: f64 = samples.values().filter_map(|sample| sample.cpu_ms).sum();
    roofline["replica_cpu_ms"] = json!(round_figure(cpu_ms / get_core_count() as f64));
    report["roofline"] = roofline;
    report["equal_state_hash_count"] = json!(workers.len());
    report["preparation_ms"] = json!(preparation_ms.round());
    report["kill_host_after_ms"] = json!(arguments.kill_host_after_ms);
    report["arrival_s"] = json!(arguments.arrival_s);
    report["start_at"] = json!(start_at);
    if arguments.range.is_some() {
        report["samples"] = json!(samples);
        report["activity"] = json!(activity);
    }
    print_report("storm", report)
}

/// Creates the store of the synced deep thread. One machine uploads it, and the others download it.
fn prepare_template(
    target: &Target,
    thread: &str,
    input: &StormInput,
    is_uploader: bool,
) -> Result<()> {
    let history = if is_uploader {
        input.get_history()
    } else {
        &[]
    };
    let store = save_chunks(&target.scratch.join(TEMPLATE_DIRECTORY), thread, history)?;
    let (history_count, deadline) = (
        input.description.history.deltas,
        Instant::now() + STEP_TIMEOUT,
    );
    target.sync_store(&store)?;
    while store.get_delta_count()? < history_count && Instant::now() < deadline {
        std::thread::sleep(barrier::POLL_INTERVAL);
        target.sync_store(&store)?;
    }
    let delta_count = store.get_delta_count()?;
    ensure!(
        delta_count == history_count,
        "thread {thread} has {delta_count} deltas, expected the {history_count} of its history"
    );
    save_snapshots(store)
}

/// Returns the replica processes of `range`, each with its store open and disconnected, and the
/// IDs of the processes that hold those stores.
fn start_replicas(
    arguments: &Arguments,
    target: &Target,
    thread: &str,
    input: &StormInput,
    range: Range<usize>,
) -> Result<(Vec<Worker>, Vec<u32>)> {
    let template = target.scratch.join(TEMPLATE_DIRECTORY);
    prepare_template(target, thread, input, range.start == 0)?;
    if arguments.watch && arguments.range.is_some() {
        // `cdg clone` uploads deltas, which would fail the delta count of a slower machine's template.
        let replica_count = input.description.replica_count;
        barrier::wait_for_machines(target, thread, "templates", range.len(), replica_count)?;
    }
    let thread_count = match arguments.empty_stores {
        true => 1,
        false => (get_core_count() / range.len()).max(1),
    };
    let find_program = || arguments.target.program.find_cdg_program();
    let prepare_store = |indexes: &[usize]| {
        let directory = target.scratch.join(format!("replica-{}", indexes[0]));
        let save = |store: &Path| save_backlogs(store, thread, input, indexes);
        if arguments.watch {
            watch_client::prepare_directory(&find_program()?, target, thread, &directory, save)?;
        } else if arguments.empty_stores {
            cdg_client::Store::open(&directory, thread)?;
        } else {
            copy_directory(&template, &directory)?;
            save(&directory)?;
        }
        Ok(directory)
    };
    let (indexes, group_size) = (Vec::from_iter(range), arguments.replicas_per_store.get());
    let directories: Vec<_> =
        (indexes.par_chunks(group_size).map(prepare_store)).collect::<Result<_>>()?;
    let mut workers = Vec::new();
    for (position, index) in indexes.iter().enumerate() {
        let mut command = create_worker_command("storm-replica", thread_count)?;
        command
            .arg(&directories[position / group_size])
            .arg(format!("{index}"))
            .arg(format!("--idle-s={}", arguments.idle_s));
        if arguments.rpc || arguments.watch {
            let option = if arguments.rpc { "--rpc" } else { "--watch" };
            command.arg(option).arg(find_program()?);
        }
        if let Some(seconds) = arguments.arrival_s {
            command.arg(format!("--arrival-s={seconds}"));
        }
        target.endpoint.apply_to(&mut command);
        let mut worker = Worker::spawn(&mut command)?;
        worker.send_value(&input.description)?;
        workers.push(worker);
    }
    let pids = (workers.iter_mut())
        .map(|worker| worker.read_value(STEP_TIMEOUT))
        .collect::<Result<_>>()?;
    Ok((workers, pids))
}

/// Saves the offline work of the replicas `indexes` in the store in `directory`.
fn save_backlogs(
    directory: &Path,
    thread: &str,
    input: &StormInput,
    indexes: &[usize],
) -> Result<()> {
    let save_backlog = match input
        .description
        .parameters
        .workload
        .profile
        .has_single_saves()
    {
        true => save_runs_singly,
        false => save_chunks,
    };
    for &index in indexes {
        save_backlog(directory, thread, &input.list_unsynced_chunks(index))?;
    }
    Ok(())
}

/// Uploads the deltas of the replicas in `range`, which have no process.
fn upload_backlogs(
    target: &Target,
    thread: &str,
    input: &StormInput,
    range: Range<usize>,
) -> Result<()> {
    let chunks = Vec::from_iter(range.flat_map(|index| input.list_unsynced_chunks(index)));
    if !chunks.is_empty() {
        let store = save_chunks(&target.scratch.join(TEMPLATE_DIRECTORY), thread, &chunks)?;
        target.sync_store(&store)?;
    }
    Ok(())
}

/// Sends the common start time, waits for it, and kills the host if that is requested.
fn start_rejoin(
    arguments: &Arguments,
    target: &Target,
    thread: &str,
    start_at: Option<u64>,
    workers: &mut [Worker],
) -> Result<()> {
    let cluster = target.cluster.as_ref();
    let host = cluster
        .map(|cluster| cluster.find_host(thread))
        .transpose()?;
    let start = SystemTime::now() + get_start_delay(start_at)?;
    workers
        .iter_mut()
        .try_for_each(|worker| worker.send_value(&start))?;
    let kill_time = start + Duration::from_millis(arguments.kill_host_after_ms.unwrap_or(0));
    std::thread::sleep(
        kill_time
            .duration_since(SystemTime::now())
            .unwrap_or_default(),
    );
    if let (Some(cluster), Some(host), Some(_)) = (cluster, host, arguments.kill_host_after_ms) {
        cluster.kill_node(host)?;
    }
    Ok(())
}

/// Also raises the peak memory in `samples` to what each replica needed for its hash.
fn verify_state_hashes(
    workers: &mut [Worker],
    expected: &str,
    samples: &mut Samples,
) -> Result<()> {
    workers
        .iter_mut()
        .try_for_each(|worker| worker.send_value(&()))?;
    for (worker, sample) in workers.iter_mut().zip(samples.values_mut()) {
        let actual: String;
        (actual, sample.peak_memory_mib) = worker.read_value(STEP_TIMEOUT)?;
        ensure!(
            actual == expected,
            "a replica has state hash {actual}, expected {expected}"
        );
    }
    Ok(())
}
