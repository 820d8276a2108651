//! Yrs, Loro and diamond-types: encodes the benchmark's edits in their formats, and merges them.
//!
//! Encoding is untimed. It performs each actor's edits on a document of that library, as an
//! application would.

pub mod deep_thread;
pub mod diamond_types;
pub mod loro;
mod loro_changes;
pub mod yrs;

use anyhow::{Context, Result};
use bytes::Bytes;
use cdg_delta::{FileId, Operation, Run};
use cdg_graph::{ActorId, Clock, Graph};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::edits::Edits;

/// The busiest file. A merge ends with an edit to it, to show that the state is editable.
const FIRST_TEXT_NAME: &str = "0";

/// One writer's document in another library.
pub trait PeerDocument: Sized {
    fn new(peer_id: u64) -> Result<Self>;
    fn import_updates(&mut self, updates: &[&[u8]]) -> Result<()>;
    /// Applies each run's splices to the named text, and returns one update that holds them all.
    fn apply_runs(&mut self, runs: &[(&str, &Run)]) -> Result<Vec<u8>>;
    /// Returns the whole history as one update.
    fn export_history(&self) -> Result<Vec<u8>>;
}

/// Short text names and small peer IDs, which keep the peers' encodings compact.
struct Names {
    files: FxHashMap<FileId, String>,
    sorted_actors: Vec<ActorId>,
}

impl Names {
    fn new<'a>(runs: impl Iterator<Item = &'a Run>) -> Self {
        let (mut files, mut sorted_actors) = (FxHashMap::default(), Vec::new());
        for run in runs {
            sorted_actors.push(run.header.id.actor);
            if let Some(file) = run.header.operation.get_file() {
                let index = files.len();
                files.entry(file).or_insert_with(|| index.to_string());
            }
        }
        sorted_actors.sort_unstable();
        sorted_actors.dedup();
        Self {
            files,
            sorted_actors,
        }
    }

    fn get_peer_id(&self, actor: ActorId) -> u64 {
        self.sorted_actors.partition_point(|&other| other <= actor) as u64
    }

    fn name_splices<'a>(&'a self, run: &'a Run) -> Option<(&'a str, &'a Run)> {
        match &run.header.operation {
            Operation::Splices { file, .. } => Some((&self.files[file], run)),
            _ => None,
        }
    }
}

/// Returns one update for the history and one for each backlog.
pub fn encode_updates<D: PeerDocument>(edits: &Edits) -> Result<Vec<Bytes>> {
    let names = Names::new(edits.list_runs());
    let history = encode_history::<D>(&edits.history, &names)?;
    let encode_backlog = |runs: &Vec<Run>| {
        let mut document = D::new(names.get_peer_id(runs[0].header.id.actor))?;
        document.import_updates(&[&history])?;
        document.apply_runs(&Vec::from_iter(
            runs.iter().filter_map(|run| names.name_splices(run)),
        ))
    };
    let backlogs = edits
        .backlogs
        .par_iter()
        .map(encode_backlog)
        .collect::<Result<Vec<_>>>()?;
    Ok([history]
        .into_iter()
        .chain(backlogs)
        .map(Bytes::from)
        .collect())
}

/// Keeps a document for each actor, which imports what it lacks before each of the actor's runs.
fn encode_history<D: PeerDocument>(runs: &[Run], names: &Names) -> Result<Vec<u8>> {
    let mut graph = Graph::default();
    for run in runs {
        graph.add_run(
            run.header.id,
            run.header.get_delta_count(),
            &run.header.parents,
        )?;
    }
    let mut documents: FxHashMap<ActorId, (D, Clock)> = FxHashMap::default();
    let mut updates: Vec<Vec<u8>> = Vec::new();
    let mut update_indexes = std::collections::BTreeMap::<(ActorId, u32), usize>::new();
    for (name, run) in runs.iter().filter_map(|run| names.name_splices(run)) {
        let id = run.header.id;
        let (mut document, clock) = match documents.remove(&id.actor) {
            Some(state) => state,
            None => (D::new(names.get_peer_id(id.actor))?, Clock::default()),
        };
        let mut missing = Vec::new();
        graph.diff_clocks(
            clock,
            graph.get_parent_clock(id).context("unknown run")?,
            |actor, from, to| {
                missing.extend(
                    update_indexes
                        .range((actor, from)..(actor, to))
                        .map(|(_, &index)| index),
                );
            },
        );
        missing.sort_unstable();
        document.import_updates(&Vec::from_iter(
            missing.iter().map(|&index| updates[index].as_slice()),
        ))?;
        update_indexes.insert((id.actor, id.sequence), updates.len());
        updates.push(document.apply_runs(&[(name, run)])?);
        if run.header.get_end_sequence() < graph.get_actor_length(id.actor) {
            let clock = graph
                .get_delta_clock(run.header.get_last_id())
                .context("unknown run")?;
            documents.insert(id.actor, (document, clock));
        }
    }
    let mut document = D::new(0)?;
    document.import_updates(&Vec::from_iter(updates.iter().map(Vec::as_slice)))?;
    document.export_history()
}
