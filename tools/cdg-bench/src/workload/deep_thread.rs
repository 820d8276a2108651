//! The deep thread: actor i forks from the merge of actors 1 to i - 20, so no version is critical.

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MemorySource, Unit};
use cdg_delta::{FileId, Run};
use cdg_graph::{DeltaId, Frontier};

use super::{Generator, create_reference_document};

pub const ACTOR_COUNT: usize = 3_000;
/// With `ACTOR_COUNT`, five million deltas.
pub const ACTOR_DELTA_COUNT: u32 = 1_667;
/// The number of actors that are concurrent with each other.
pub const FORK_WIDTH: usize = 20;

pub struct DeepThread {
    /// All runs in causal order, those of the initial files first.
    pub runs: Vec<Run>,
    /// The last delta of each actor.
    pub tips: Vec<DeltaId>,
    /// Holds `runs`.
    pub document: Document<MemorySource>,
}

/// Returns the merge of the actors that end at `tips`, which are the thread's first ones.
pub fn merge_actors(tips: &[DeltaId]) -> Frontier {
    tips.iter().rev().take(FORK_WIDTH).copied().collect()
}

/// Returns the version at which the actor after those in `tips` starts.
pub fn get_fork_version(base: &Frontier, tips: &[DeltaId]) -> Frontier {
    match tips.len().checked_sub(FORK_WIDTH) {
        Some(last_index) => merge_actors(&tips[..=last_index]),
        None => base.clone(),
    }
}

/// Returns a function that gives a file's length at `version`.
pub fn create_length_reader(
    document: &mut Document<MemorySource>,
    version: Frontier,
) -> Result<impl FnMut(FileId) -> Result<u32>> {
    let entries = document.list_files(&version)?;
    Ok(move |file| {
        let entry = entries.iter().find(|entry| entry.file == file);
        let path = &entry
            .with_context(|| format!("file {file} is missing"))?
            .path;
        Ok(document.get_file_length(&version, path, Unit::Scalar)? as u32)
    })
}

impl DeepThread {
    pub fn generate(generator: &Generator) -> Result<Self> {
        let mut document = create_reference_document();
        let mut runs = generator.base_runs.clone();
        document.add_runs(&runs)?;
        let mut tips = Vec::new();
        for index in 0..generator.arguments.size.scale_count(ACTOR_COUNT) {
            let version = get_fork_version(&generator.base_version, &tips);
            let get_length = create_length_reader(&mut document, version.clone())?;
            let mut log =
                generator.generate_actor(index, version, ACTOR_DELTA_COUNT, get_length)?;
            tips.push(log.get_version()[0]);
            let actor_runs = generator.join_saves(log.take_runs());
            document.add_runs(&actor_runs)?;
            runs.extend(actor_runs);
        }
        let invalid_count = document.list_invalid_deltas()?.len();
        ensure!(
            invalid_count == 0,
            "{invalid_count} splices are out of range"
        );
        Ok(Self {
            runs,
            tips,
            document,
        })
    }

    pub fn get_head(&self) -> Frontier {
        merge_actors(&self.tips)
    }
}
