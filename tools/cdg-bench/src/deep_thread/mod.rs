//! `cdg-bench deep-thread`: old versions, blame, ancestry and disk size on a long history.
//!
//! Stores are checked against an in-memory document that uses no snapshot, and that document is
//! checked against the model.

mod ancestry;
mod cases;
mod query;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cdg_client::{Replica, Store};
use cdg_delta::Chunk;
use cdg_testkit::RpcProcess;
use serde_json::{Value, json};

use self::cases::{ANY_VERSION_SHARE, CaseGenerator, OLD_VERSION_SHARE};
pub use self::query::run_worker;
use self::query::{Case, Query};
use crate::model::Model;
#[cfg(feature = "peers")]
use crate::peers::deep_thread::{Peer, measure_peer};
use crate::report::{Distribution, measure_time, print_report, round_figure};
use crate::scratch::{ScratchDirectory, copy_directory, evict_page_cache, get_directory_bytes};
use crate::system::get_core_count;
use crate::target::{AUTHOR, TargetArguments, create_thread_name, save_chunks, save_snapshots};
use crate::workload::deep_thread::DeepThread;
use crate::workload::{Generator, Totals, WorkloadArguments};

const MODEL_VERSION_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// Random queries of each kind
    #[arg(long, default_value = "100")]
    samples: NonZeroUsize,
    /// Skip the store that is filled by sync, which needs a cluster
    #[arg(long)]
    offline: bool,
    /// Copy the local store to this new directory, for a profiler or the viewer
    #[arg(long)]
    save_store: Option<PathBuf>,
    /// Also measure these libraries, whose inputs take minutes to encode
    #[cfg(feature = "peers")]
    #[arg(long, value_enum, value_delimiter = ',')]
    peers: Vec<Peer>,
}

struct ReadCases {
    old_text: Vec<Case>,
    any_text: Vec<Case>,
    old_provenance: Vec<Case>,
    blame: Vec<Case>,
}

impl ReadCases {
    fn draw(cases: &mut CaseGenerator<'_>, count: usize) -> Result<Self> {
        let mut draw_cases = |count, share: std::ops::Range<f64>, create_query: fn(_) -> Query| {
            let draw_case = |_| {
                let version = cases.draw_version(share.clone());
                cases.create_case(create_query(version))
            };
            (0..count).map(draw_case).collect::<Result<Vec<_>>>()
        };
        Ok(Self {
            old_text: draw_cases(count, OLD_VERSION_SHARE, |version| Query::AllText {
                version,
            })?,
            any_text: draw_cases(count, ANY_VERSION_SHARE, |version| Query::AllText {
                version,
            })?,
            old_provenance: draw_cases(count.div_ceil(5), OLD_VERSION_SHARE, |version| {
                Query::AllProvenance { version }
            })?,
            blame: (0..count)
                .map(|_| cases.draw_blame_case())
                .collect::<Result<_>>()?,
        })
    }
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    if let Some(path) = &arguments.save_store {
        ensure!(
            !path.exists(),
            "--save-store {} already exists",
            path.display()
        );
    }
    let generator = Generator::new(arguments.workload)?;
    let thread = DeepThread::generate(&generator)?;
    let actor_count = thread.tips.len();
    let chunks = Chunk::encode_all(&thread.runs);
    let mut totals = Totals::default();
    totals.add_runs(&thread.runs);
    totals.add_chunks(&chunks);
    let mut cases = CaseGenerator {
        generator: &generator,
        thread,
        random: generator.create_editor("queries", 0).random,
    };
    let mut report = json!({
        "workload": arguments.workload,
        "corpus": generator.corpus.source,
        "totals": totals,
        "actor_count": actor_count,
        "model_checked_file_count": verify_reference(&mut cases)?,
        "is_ancestor_us": ancestry::measure_ancestry(actor_count, &mut cases.random)?,
        "is_ancestor_at_10x_us": ancestry::measure_ancestry(10 * actor_count, &mut cases.random)?,
    });
    let reads = ReadCases::draw(&mut cases, arguments.samples.get())?;

    let scratch = ScratchDirectory::new()?;
    let store = scratch.join("local");
    save_snapshots(save_chunks(
        &store,
        &create_thread_name("deep", None),
        &chunks,
    )?)?;
    if let Some(path) = &arguments.save_store {
        copy_directory(&store, path)?;
    }
    report["local_store"] = measure_local_store(&store, &reads)?;
    if !arguments.offline {
        report["synced_store"] = measure_synced_store(&arguments.target, &store, &reads)?;
    }
    #[cfg(feature = "peers")]
    {
        let peers = arguments.peers.iter();
        report["peers"] = peers
            .map(|&peer| measure_peer(peer, &mut cases.thread))
            .collect::<Result<_>>()?;
    }
    let keystrokes = (0..arguments.samples.get()).map(|_| cases.draw_old_keystroke_case());
    let keystrokes = keystrokes.collect::<Result<Vec<_>>>()?;
    report["local_store"]["merge_old_keystroke"] =
        measure_processes(&store, &keystrokes, Setup::OneCore)?;
    Store::open_existing(&store)?.remove_snapshots()?;
    let subset = &reads.old_text[..reads.old_provenance.len()];
    report["without_snapshots"] = json!({
        "open_old_version": measure_processes(&store, subset, Setup::OneCore)?,
        "open_old_version_all_cores": measure_processes(&store, subset, Setup::AllCores)?,
    });
    print_report("deep-thread", report)
}

/// Checks the reference document against the model, at the head and at random versions.
fn verify_reference(cases: &mut CaseGenerator<'_>) -> Result<usize> {
    let mut model = Model::from_runs(&cases.thread.runs)?;
    for _ in 0..MODEL_VERSION_COUNT {
        let version = cases.draw_version(ANY_VERSION_SHARE);
        model.verify_document(&mut cases.thread.document, &version)?;
    }
    let head = cases.thread.get_head();
    model.verify_document(&mut cases.thread.document, &head)
}

fn measure_local_store(store: &Path, reads: &ReadCases) -> Result<Value> {
    let subset = &reads.old_text[..reads.old_provenance.len()];
    Ok(json!({
        "open_old_version": measure_processes(store, &reads.old_text, Setup::OneCore)?,
        "open_old_version_all_cores": measure_processes(store, subset, Setup::AllCores)?,
        "open_old_version_cold_cache": measure_processes(store, subset, Setup::ColdCache)?,
        "open_old_version_with_provenance": measure_processes(store, &reads.old_provenance, Setup::OneCore)?,
        "open_any_version": measure_processes(store, &reads.any_text, Setup::OneCore)?,
        "blame_new_process": measure_processes(store, &reads.blame, Setup::OneCore)?,
        "blame_warm": measure_warm_queries(store, &reads.blame)?,
        "disk_bytes": get_directory_bytes(store)?,
    }))
}

/// Uploads `source`, then measures a store that a new `cdg rpc` process fills with one `sync`.
fn measure_synced_store(
    arguments: &TargetArguments,
    source: &Path,
    reads: &ReadCases,
) -> Result<Value> {
    let target = arguments.start_target()?;
    let source = Store::open_existing(source)?;
    target.sync_store(&source)?;
    let store = target.scratch.join("synced");
    let program = arguments.program.find_cdg_program()?;
    let mut process =
        RpcProcess::start(program, &store, source.get_thread(), Some(&target.endpoint))?;
    let (_, sync_ms) = measure_time(|| Ok(process.call("sync", json!({}))?))?;
    let first_open = measure_processes(&store, &reads.old_text[..1], Setup::OneCore)?;
    let ((), exit_ms) = measure_time(|| Ok(process.close()?))?;
    Ok(json!({
        "sync_ms": round_figure(sync_ms),
        "exit_ms": round_figure(exit_ms),
        "open_old_version_as_sync_returns": first_open,
        "open_old_version": measure_processes(&store, &reads.old_text, Setup::OneCore)?,
        "disk_bytes": get_directory_bytes(&store)?,
    }))
}

#[derive(Clone, Copy, PartialEq)]
enum Setup {
    OneCore,
    AllCores,
    /// One core, and none of the store's files in the page cache.
    ColdCache,
}

/// Runs each case in a new process.
fn measure_processes(store: &Path, cases: &[Case], setup: Setup) -> Result<Value> {
    let thread_count = if setup == Setup::AllCores {
        get_core_count()
    } else {
        1
    };
    let mut samples = Vec::new();
    for case in cases {
        if setup == Setup::ColdCache && !evict_page_cache(store)? {
            return Ok(Value::Null);
        }
        samples.push(case.run_in_new_process(store, thread_count)?);
    }
    let (replies, times): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
    Ok(json!({
        "time_ms": Distribution::from_iter(times),
        "cpu_ms": Distribution::from_iter(replies.iter().map(|reply| reply.cpu_ms)),
        "peak_memory_mib": replies.iter().filter_map(|reply| reply.peak_memory_mib).reduce(f64::max),
    }))
}

/// Runs the cases in one process that has loaded their files. Each is timed right after a query
/// of another version, and again at the same version.
fn measure_warm_queries(store: &Path, cases: &[Case]) -> Result<Value> {
    let mut replica = Replica::from_store(Store::open_existing(store)?, AUTHOR)?;
    let mut measure_case = |case: &Case| {
        let (answer, time_ms) = measure_time(|| case.query.compute_answer(replica.read()?))?;
        case.verify_answer(answer).map(|()| time_ms)
    };
    cases
        .iter()
        .try_for_each(|case| measure_case(case).map(drop))?;
    let (mut first_times, mut second_times) = (Vec::new(), Vec::new());
    for case in cases {
        first_times.push(measure_case(case)?);
        second_times.push(measure_case(case)?);
    }
    Ok(json!({
        "random_version_ms": Distribution::from_iter(first_times),
        "same_version_ms": Distribution::from_iter(second_times),
    }))
}
