//! `cdg-bench replay`: sends editing traces through the product's encoding and engine.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Unit};
use cdg_delta::{Chunk, Run};
use cdg_graph::{ActorId, DeltaId};
use rand::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::report::print_json_line;
use crate::trace::{TRACE_FILE_PATH, Trace, read_traces};

const DUPLICATE_PROBABILITY: f64 = 0.25;
/// The engine merges lazily, so only a read between deliveries makes the order reach it.
const READ_PROBABILITY: f64 = 0.75;

#[derive(clap::Args)]
pub struct Arguments {
    /// A .json trace, or .jsonl with one trace a line, optionally .gz
    file: PathBuf,
    /// Also print the index of the transaction that inserted each character
    #[arg(long)]
    blame: bool,
    /// Deliver the transactions one at a time in a random causal order, with duplicates
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Serialize)]
struct Output {
    text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    blame: Option<Vec<usize>>,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    for (index, trace) in read_traces(&arguments.file)?.iter().enumerate() {
        let output = replay_trace(trace, arguments)
            .with_context(|| format!("cannot replay trace {index}"))?;
        print_json_line(&output)?;
    }
    Ok(())
}

fn replay_trace(trace: &Trace, arguments: &Arguments) -> Result<Output> {
    let converted = trace.to_runs()?;
    let mut transaction_indexes: FxHashMap<ActorId, Vec<usize>> = FxHashMap::default();
    let mut runs = Vec::new();
    for (index, transaction) in converted.transactions.into_iter().enumerate() {
        for run in transaction {
            let indexes = transaction_indexes.entry(run.header.id.actor).or_default();
            indexes.resize(run.header.get_end_sequence() as usize, index);
            runs.push(run);
        }
    }
    let get_transaction_index = |id: DeltaId| transaction_indexes[&id.actor][id.sequence as usize];

    let mut document = Document::<MemorySource>::default();
    document.add_runs(&converted.setup)?;
    match arguments.seed {
        Some(seed) => deliver_in_random_order(&mut document, &runs, seed)?,
        None => {
            for chunk in Chunk::encode_all(&runs) {
                document.add_chunk(chunk)?;
            }
        }
    }
    if let Some(&id) = document.list_invalid_deltas()?.first() {
        bail!(
            "a patch of transaction {} is past the end of the text",
            get_transaction_index(id)
        );
    }
    let version = document.get_head(MAIN_BRANCH)?;
    let mut output = Output {
        text: document.read_file(&version, TRACE_FILE_PATH)?,
        blame: None,
    };
    if arguments.blame {
        let blame = output.blame.insert(Vec::new());
        for span in document.blame_file(&version, TRACE_FILE_PATH, 0, None, Unit::Scalar)? {
            blame.resize(
                blame.len() + span.length as usize,
                get_transaction_index(span.delta),
            );
        }
    }
    Ok(output)
}

fn deliver_in_random_order(
    document: &mut Document<MemorySource>,
    runs: &[Run],
    seed: u64,
) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut delivered = Vec::new();
    for index in draw_causal_order(runs, &mut random) {
        let chunk = Chunk::encode(&runs[index..=index]);
        document.add_chunk(chunk.clone())?;
        delivered.push(chunk);
        if random.random_bool(DUPLICATE_PROBABILITY) {
            document.add_chunk(delivered[random.random_range(0..delivered.len())].clone())?;
        }
        if random.random_bool(READ_PROBABILITY) {
            let version = document.get_head(MAIN_BRANCH)?;
            document.get_file_length(&version, TRACE_FILE_PATH, Unit::Scalar)?;
        }
    }
    Ok(())
}

/// Returns a random topological order. Every parent is the last delta of a run, or of the setup.
fn draw_causal_order(runs: &[Run], random: &mut SmallRng) -> Vec<usize> {
    let indexes: FxHashMap<DeltaId, usize> = runs
        .iter()
        .map(|run| run.header.get_last_id())
        .zip(0..)
        .collect();
    let mut children = vec![Vec::new(); runs.len()];
    let mut missing_counts = vec![0_usize; runs.len()];
    for (index, run) in runs.iter().enumerate() {
        for &parent in run.header.parents.iter().filter_map(|id| indexes.get(id)) {
            children[parent].push(index);
            missing_counts[index] += 1;
        }
    }
    let mut ready: Vec<usize> = (0..runs.len())
        .filter(|&index| missing_counts[index] == 0)
        .collect();
    let mut order = Vec::with_capacity(runs.len());
    while !ready.is_empty() {
        let index = ready.swap_remove(random.random_range(0..ready.len()));
        order.push(index);
        for &child in &children[index] {
            missing_counts[child] -= 1;
            if missing_counts[child] == 0 {
                ready.push(child);
            }
        }
    }
    order
}
