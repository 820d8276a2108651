//! `cdg-bench scaling`: times difficult histories at 1x and 10x, to find superlinear costs.

mod cases;

use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Unit};
use cdg_delta::{Chunk, Run};
use clap::ValueEnum;
use rand::prelude::*;
use serde_json::{Value, json};

use self::cases::{Case, SHARED_FILE_PATH};
use crate::digest::compute_tree_digest;
use crate::model::Model;
use crate::report::{print_json_line, print_report, round_figure};
use crate::system;
use crate::worker::{Worker, create_worker_command};
use crate::workload::{Corpus, SizeArguments, Totals};

/// In the order in which a worker reports them.
const PHASES: [&str; 7] = [
    "encode",
    "ingest",
    "merge_and_read",
    "list_conflicts",
    "state_hash",
    "old_versions",
    "live",
];
/// n log n gives about 13. The rest allows for cache misses, and quadratic growth gives 100.
const MAX_GROWTH: f64 = 25.0;
/// Growth is not judged below this time at 10x.
const MIN_SIGNIFICANT_MS: f64 = 50.0;
const OLD_VERSION_COUNT: usize = 5;
/// The message, the file's creation and its initial text.
const SETUP_RUN_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    size: SizeArguments,
    /// Cases to run [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Timeout of one phase, in seconds
    #[arg(long, default_value_t = 60)]
    timeout_s: u64,
}

#[derive(clap::Args)]
pub struct CaseArguments {
    #[arg(value_enum)]
    case: Case,
    #[command(flatten)]
    size: SizeArguments,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let cases = if arguments.cases.is_empty() {
        Case::value_variants()
    } else {
        &arguments.cases
    };
    let results = cases
        .iter()
        .map(|&case| compare_sizes(case, arguments))
        .collect::<Result<Value>>()?;
    let corpus = Corpus::from_environment()?.source;
    print_report(
        "scaling",
        json!({ "workload": arguments.size, "corpus": corpus, "cases": results }),
    )
}

fn compare_sizes(case: Case, arguments: &Arguments) -> Result<Value> {
    let (small, large) = (
        measure_case(case, 1.0, arguments)?,
        measure_case(case, 10.0, arguments)?,
    );
    let is_superlinear = |phase: &&str| match (
        small["cpu_ms"][phase].as_f64(),
        large["cpu_ms"][phase].as_f64(),
    ) {
        (Some(small_ms), Some(large_ms)) => {
            large_ms > MIN_SIGNIFICANT_MS.max(small_ms * MAX_GROWTH)
        }
        _ => false,
    };
    let superlinear_phases = Vec::from_iter(PHASES.into_iter().filter(is_superlinear));
    Ok(
        json!({ "case": case, "at_1x": small, "at_10x": large, "superlinear_phases": superlinear_phases }),
    )
}

fn measure_case(case: Case, factor: f64, arguments: &Arguments) -> Result<Value> {
    let mut command = create_worker_command("scaling-case", 1)?;
    command.arg(
        case.to_possible_value()
            .expect("no case is skipped")
            .get_name(),
    );
    command.arg(format!("--seed={}", arguments.size.seed));
    command.arg(format!("--scale={}", arguments.size.scale * factor));
    let mut worker = Worker::spawn(&mut command)?;
    let timeout = Duration::from_secs(arguments.timeout_s);
    let mut times = json!({});
    for phase in PHASES {
        match worker.poll_value(timeout)? {
            Some(cpu_ms) => times[phase] = cpu_ms,
            None => return Ok(json!({ "cpu_ms": times, "timed_out_phase": phase })),
        }
    }
    let mut report = worker
        .poll_value(timeout)?
        .unwrap_or(json!({ "timed_out_phase": "verification" }));
    report["cpu_ms"] = times;
    Ok(report)
}

/// Runs `phase` and prints its CPU time in milliseconds.
fn time_phase<T, E>(phase: impl FnOnce() -> Result<T, E>) -> Result<T>
where
    anyhow::Error: From<E>,
{
    let start_ms = system::get_cpu_time_ms();
    let result = phase()?;
    print_json_line(&round_figure(system::get_cpu_time_ms() - start_ms)).map(|()| result)
}

/// Prints the CPU time of each of `PHASES`, then a description of the history.
pub fn run_worker(arguments: &CaseArguments) -> Result<()> {
    let runs = arguments
        .case
        .generate_runs(&Corpus::from_environment()?, arguments.size);
    let chunks = time_phase(|| anyhow::Ok(Chunk::encode_all(&runs)))?;
    let mut document = Document::<MemorySource>::default();
    let version = time_phase(|| {
        chunks
            .iter()
            .try_for_each(|chunk| document.add_chunk(chunk.clone()).map(drop))?;
        document.get_head(MAIN_BRANCH)
    })?;
    time_phase(|| compute_tree_digest(&mut document, &version))?;
    time_phase(|| document.list_conflicts(&version, None, None, Unit::Scalar))?;
    let state_hash = time_phase(|| document.compute_state_hash(&version))?;
    let mut random = SmallRng::seed_from_u64(arguments.size.seed);
    time_phase(|| {
        runs.choose_multiple(&mut random, OLD_VERSION_COUNT)
            .try_for_each(|run| compute_tree_digest(&mut document, &[run.header.id]).map(drop))
    })?;
    let peak_memory_mib = system::get_peak_memory_mib(std::process::id());
    let mut live_document = time_phase(|| deliver_live(&runs))?;

    ensure!(
        live_document.compute_state_hash(&version)? == state_hash,
        "live delivery gives a different state"
    );
    ensure!(
        document.list_invalid_deltas()?.is_empty(),
        "a splice is out of range"
    );
    let mut totals = Totals::default();
    totals.add_runs(&runs);
    totals.add_chunks(&chunks);
    print_json_line(&json!({
        "totals": totals,
        "peak_memory_mib": peak_memory_mib,
        "model_checked_file_count": Model::from_runs(&runs)?.verify_document(&mut document, &version)?,
    }))
}

/// Delivers one run at a time, and reads the shared file's length at the head after each.
fn deliver_live(runs: &[Run]) -> Result<Document<MemorySource>> {
    let mut document = Document::<MemorySource>::default();
    let (setup, rest) = runs.split_at(SETUP_RUN_COUNT);
    document.add_runs(setup)?;
    for run in rest.chunks(1) {
        document.add_runs(run)?;
        let version = document.get_head(MAIN_BRANCH)?;
        document.get_file_length(&version, SHARED_FILE_PATH, Unit::Scalar)?;
    }
    Ok(document)
}
