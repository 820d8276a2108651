//! The initial files of a thread, and the work of one actor on them.

use std::collections::hash_map::Entry;

use anyhow::Result;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options};
use cdg_delta::{FileId, Role, Run, join_runs};
use cdg_graph::{ActorId, Frontier};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{ActorLog, Corpus, Editor, Profile, WorkloadArguments, create_zipf_distribution};
use crate::digest::compute_hash;

const FILE_COUNT: usize = 200;
const FILE_LENGTH: u32 = 10_000;

pub struct Generator {
    pub corpus: Corpus,
    pub arguments: WorkloadArguments,
    /// The runs that create the initial files.
    pub base_runs: Vec<Run>,
    pub base_version: Frontier,
    files: Vec<FileId>,
    popularity: WeightedIndex<f64>,
}

/// Returns a document that keeps every file in memory, so that its answers use no snapshot.
pub fn create_reference_document() -> Document<MemorySource> {
    let options = Options {
        memory_budget_bytes: usize::MAX / 4,
        reads_snapshots: false,
        ..Options::default()
    };
    Document::new(MemorySource::default(), options)
}

impl Generator {
    pub fn new(arguments: WorkloadArguments) -> Result<Self> {
        let corpus = Corpus::from_environment()?;
        let mut random = SmallRng::seed_from_u64(arguments.size.seed);
        let mut log = ActorLog::new(ActorId(random.random()), Frontier::default(), MAIN_BRANCH);
        log.add_message(Role::System, "Create the initial files");
        let file_count = if arguments.profile == Profile::OneFile {
            1
        } else {
            FILE_COUNT
        };
        let files = (0..file_count)
            .map(|index| {
                log.create_file(
                    &format!("src/file_{index:03}.rs"),
                    corpus.draw_text(FILE_LENGTH, &mut random),
                )
            })
            .collect();
        Ok(Self {
            corpus,
            arguments,
            base_runs: log.take_runs(),
            base_version: log.get_version(),
            files,
            popularity: create_zipf_distribution(file_count),
        })
    }

    /// Returns an editor whose random choices depend only on the seed, `purpose` and `index`.
    pub fn create_editor(&self, purpose: &str, index: usize) -> Editor<'_> {
        let WorkloadArguments {
            size,
            profile,
            run_length,
        } = self.arguments;
        let random = SmallRng::seed_from_u64(compute_hash((size.seed, purpose, index)));
        Editor::new(&self.corpus, profile, run_length, index, random)
    }

    /// Returns `saves` as they are once they have been synced.
    pub fn join_saves(&self, saves: Vec<Run>) -> Vec<Run> {
        if self.arguments.profile.has_single_saves() {
            join_runs(saves)
        } else {
            saves
        }
    }

    pub fn draw_file(&self, random: &mut SmallRng) -> FileId {
        self.files[self.popularity.sample(random)]
    }

    /// Edits until `log` has `delta_count` deltas. `get_length` gives a file's length at the
    /// version where the actor started.
    pub fn fill_log(
        &self,
        editor: &mut Editor<'_>,
        log: &mut ActorLog,
        delta_count: u32,
        mut get_length: impl FnMut(FileId) -> Result<u32>,
    ) -> Result<()> {
        let mut lengths = FxHashMap::default();
        while log.get_delta_count() < delta_count {
            let file = self.draw_file(&mut editor.random);
            let length = match lengths.entry(file) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(get_length(file)?),
            };
            editor.add_burst(log, file, length, delta_count - log.get_delta_count());
        }
        Ok(())
    }

    /// Returns `delta_count` deltas that start at `version` and end on `main`. In `agent` and
    /// `mixed` they are a fork that merges back.
    pub fn generate_actor(
        &self,
        index: usize,
        version: Frontier,
        delta_count: u32,
        get_length: impl FnMut(FileId) -> Result<u32>,
    ) -> Result<ActorLog> {
        let mut editor = self.create_editor("actor", index);
        let actor = ActorId(editor.random.random());
        if !matches!(self.arguments.profile, Profile::Agent | Profile::Mixed) {
            let mut log = ActorLog::new(actor, version, MAIN_BRANCH);
            self.fill_log(&mut editor, &mut log, delta_count, get_length)?;
            return Ok(log);
        }
        let mut log = ActorLog::start_fork(actor, version);
        self.fill_log(&mut editor, &mut log, delta_count - 1, get_length)?;
        log.merge_into_main(ActorId(editor.random.random()), &[]);
        Ok(log)
    }

    /// Returns the runs of `actor_count` concurrent actors that start from the initial files.
    pub fn generate_concurrent_actors(
        &self,
        actor_count: usize,
        delta_count: u32,
    ) -> Result<Vec<Vec<Run>>> {
        (0..actor_count)
            .into_par_iter()
            .map(|index| {
                let version = self.base_version.clone();
                let mut log =
                    self.generate_actor(index, version, delta_count, |_| Ok(FILE_LENGTH))?;
                Ok(self.join_saves(log.take_runs()))
            })
            .collect()
    }
}
