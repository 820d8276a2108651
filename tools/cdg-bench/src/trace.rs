//! Editing traces in the Eg-walker paper's JSON format, and their conversion to runs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cdg_core::MAIN_BRANCH;
use cdg_delta::{Role, Run, SpliceWriter};
use cdg_graph::{ActorId, DeltaId, Frontier, Graph};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::workload::ActorLog;

/// The path of the single file that a trace edits.
pub const TRACE_FILE_PATH: &str = "trace.txt";
/// A transaction is cut into runs of about this size.
const TARGET_RUN_BYTES: usize = 1 << 20;

/// Offset, delete count and inserted text.
pub type Patch = (u32, u32, String);

#[derive(Deserialize)]
pub struct Trace {
    #[serde(rename = "txns")]
    pub transactions: Vec<Transaction>,
}

#[derive(Deserialize)]
pub struct Transaction {
    /// Absent: the transaction follows the previous one.
    parents: Option<Vec<usize>>,
    #[serde(default)]
    agent: i128,
    pub patches: Vec<Patch>,
}

pub struct TraceRuns {
    /// Creates the causing message and the empty file.
    pub setup: Vec<Run>,
    /// The runs of each transaction. One that changes nothing has none.
    pub transactions: Vec<Vec<Run>>,
}

pub fn get_trace_directory() -> Option<PathBuf> {
    std::env::var_os("CDG_TRACE_DIR").map(PathBuf::from)
}

/// Reads a `.json` or `.jsonl` file, which is gzip-compressed when its name ends in `.gz`.
pub fn read_traces<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let parse_file = || -> Result<Vec<T>> {
        let mut input: Box<dyn Read> = Box::new(File::open(path)?);
        if path.extension().is_some_and(|extension| extension == "gz") {
            input = Box::new(flate2::read::MultiGzDecoder::new(input));
        }
        let text = std::io::read_to_string(input)?;
        let traces = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
        Ok(traces.into_iter().collect::<Result<_, _>>()?)
    };
    parse_file().with_context(|| format!("cannot read trace file {}", path.display()))
}

pub fn read_single_trace<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let [trace] = <[T; 1]>::try_from(read_traces(path)?)
        .ok()
        .with_context(|| format!("{} must hold exactly one trace", path.display()))?;
    Ok(trace)
}

impl Trace {
    /// Converts the trace to runs whose actor IDs sort as the agent numbers do.
    pub fn to_runs(&self) -> Result<TraceRuns> {
        let mut setup = ActorLog::new(ActorId(0), Frontier::default(), MAIN_BRANCH);
        let cause = setup.add_message(Role::System, "Replay of an editing trace");
        let file = setup.create_file(TRACE_FILE_PATH, "");
        let mut graph = Graph::default();
        graph.add_run(cause, setup.get_delta_count(), &[])?;

        let mut actors = self.assign_actors();
        let mut versions: Vec<Frontier> = Vec::new();
        let mut transactions = Vec::new();
        for (index, transaction) in self.transactions.iter().enumerate() {
            let previous_index = index.checked_sub(1);
            let mut parents = setup.get_version().to_vec();
            for &parent in transaction
                .parents
                .as_deref()
                .unwrap_or(previous_index.as_slice())
            {
                parents.extend_from_slice(versions.get(parent).with_context(|| {
                    format!("parent {parent} of transaction {index} is not an earlier transaction")
                })?);
            }
            let parents = graph.reduce_frontier(&parents);
            let actor = actors
                .get_mut(&transaction.agent)
                .expect("every agent has an actor");
            if !can_extend_actor(&graph, *actor, &parents) {
                actor.0 += 1;
            }
            let id = DeltaId::new(*actor, graph.get_actor_length(*actor));
            let mut log = setup.resume_at(id, parents.clone());
            let mut splices = SpliceWriter::default();
            for (offset, delete_count, text) in &transaction.patches {
                if *delete_count > 0 || !text.is_empty() {
                    splices.push(*offset, *delete_count, text);
                }
                if splices.get_byte_count() >= TARGET_RUN_BYTES {
                    log.add_splices(file, std::mem::take(&mut splices));
                }
            }
            log.add_splices(file, splices);
            if log.get_delta_count() > id.sequence {
                graph.add_run(id, log.get_delta_count() - id.sequence, &parents)?;
            }
            versions.push(log.get_version());
            transactions.push(log.take_runs());
        }
        Ok(TraceRuns {
            setup: setup.take_runs(),
            transactions,
        })
    }

    /// The agent's rank is the high half of an actor ID. The low half counts the times that the
    /// agent wrote concurrently with itself, which takes a new actor.
    fn assign_actors(&self) -> BTreeMap<i128, ActorId> {
        let mut actors: BTreeMap<_, _> = self
            .transactions
            .iter()
            .map(|transaction| (transaction.agent, ActorId(0)))
            .collect();
        for (rank, actor) in (1..).zip(actors.values_mut()) {
            *actor = ActorId(rank << 32);
        }
        actors
    }
}

fn can_extend_actor(graph: &Graph, actor: ActorId, parents: &[DeltaId]) -> bool {
    graph
        .get_actor_length(actor)
        .checked_sub(1)
        .is_none_or(|sequence| {
            let last = DeltaId::new(actor, sequence);
            parents
                .iter()
                .any(|&parent| graph.is_ancestor(last, parent))
        })
}
