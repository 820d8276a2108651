//! The storm's encoded deltas and expected results, which a file carries between runs and machines.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Unit};
use cdg_delta::{Chunk, Run};
use cdg_graph::DeltaId;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::archive::{read_archive, write_archive};
use crate::digest::{compute_hash, compute_text_digest, compute_tree_digest};
use crate::model::Model;
use crate::workload::backlog::{ForkPoint, generate_backlog};
use crate::workload::deep_thread::{DeepThread, create_length_reader};
use crate::workload::{
    BacklogArguments, Generator, MIN_FORK_DELTA_COUNT, Totals, WorkloadArguments,
    compute_zipf_weights,
};

#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Parameters {
    #[command(flatten)]
    #[serde(flatten)]
    pub workload: WorkloadArguments,
    #[command(flatten)]
    #[serde(flatten)]
    backlog: BacklogArguments,
    /// Divide the same total among the replicas by Zipf's law with exponent 1
    #[arg(long)]
    unequal: bool,
    /// Fork every replica from one parent with this many unsynced deltas, which all of them hold
    #[arg(long, value_parser = clap::value_parser!(u32).range(i64::from(MIN_FORK_DELTA_COUNT)..))]
    shared_prefix: Option<u32>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub parameters: Parameters,
    pub corpus: String,
    pub replica_count: usize,
    pub history: Totals,
    /// The shared prefix and every backlog.
    pub unsynced: Totals,
    /// The part of `unsynced.bytes` that a replica needs in order to be ready.
    pub unsynced_file_bytes: u64,
    pub model_checked_file_count: usize,
    /// Of every file's text and provenance at the final version.
    pub digest: String,
    /// Of their paths and text alone.
    pub text_digest: String,
    pub state_hash: String,
    /// The file with the most splices.
    pub busiest_path: String,
    /// Characters of that file by different replicas.
    probes: Vec<Probe>,
}

/// A character at the final version, and the hash of the text of the message behind it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    replica: usize,
    pub offset: u64,
    pub message_hash: u64,
}

impl Description {
    /// Returns a character by another replica than `replica`, if the busiest file has one.
    pub fn select_probe(&self, replica: usize) -> Option<&Probe> {
        let mut candidates = self.probes.iter().cycle().skip(replica).take(2);
        candidates.find(|probe| probe.replica != replica)
    }
}

pub struct StormInput {
    pub description: Description,
    /// The deep thread, the shared prefix, then each replica's backlog, with one run for each save.
    groups: Vec<Vec<Chunk>>,
}

impl StormInput {
    pub fn get_history(&self) -> &[Chunk] {
        &self.groups[0]
    }

    /// Returns the chunks that replica `index` holds and the host lacks.
    pub fn list_unsynced_chunks(&self, index: usize) -> Vec<Chunk> {
        [self.groups[1].as_slice(), &self.groups[2 + index]].concat()
    }

    pub fn list_all_unsynced_chunks(&self) -> Vec<Chunk> {
        self.groups[1..].concat()
    }

    /// Reads `path` if it exists. Otherwise generates the input and writes it there.
    pub fn load_or_generate(path: Option<&Path>, parameters: Parameters) -> Result<Self> {
        if let Some(path) = path.filter(|path| path.exists()) {
            let input =
                Self::read_file(path).with_context(|| format!("cannot load {}", path.display()))?;
            let actual = input.description.parameters;
            ensure!(
                actual == parameters,
                "{} was generated with other options: {}",
                path.display(),
                serde_json::to_string(&actual)?
            );
            return Ok(input);
        }
        let input = Self::generate(parameters)?;
        path.map(|path| input.write_file(path)).transpose()?;
        Ok(input)
    }

    /// Layout: JSON of the description and each group's chunk count, then the chunks.
    fn write_file(&self, path: &Path) -> Result<()> {
        let chunk_counts = Vec::from_iter(self.groups.iter().map(Vec::len));
        let header = serde_json::to_vec(&(&self.description, chunk_counts))?;
        let chunks = self
            .groups
            .iter()
            .flatten()
            .map(|chunk| &chunk.as_bytes()[..]);
        write_archive(path, [header.as_slice()].into_iter().chain(chunks))
    }

    fn read_file(path: &Path) -> Result<Self> {
        let mut entries = read_archive(path)?.into_iter();
        let header = entries.next().context("the file is empty")?;
        let (description, chunk_counts): (Description, Vec<usize>) =
            serde_json::from_slice(&header)?;
        let is_complete = chunk_counts.len() == 2 + description.replica_count
            && chunk_counts.iter().sum::<usize>() == entries.len();
        ensure!(is_complete, "the file is truncated");
        let read_group = |&count: &usize| {
            entries
                .by_ref()
                .take(count)
                .map(Chunk::from_bytes)
                .collect()
        };
        Ok(Self {
            description,
            groups: chunk_counts
                .iter()
                .map(read_group)
                .collect::<Result<_, _>>()?,
        })
    }

    fn generate(parameters: Parameters) -> Result<Self> {
        let generator = Generator::new(parameters.workload)?;
        let mut thread = DeepThread::generate(&generator)?;
        let mut history = Totals::default();
        let mut groups = vec![Chunk::encode_all(&thread.runs)];
        history.add_runs(&thread.runs);
        history.add_chunks(&groups[0]);
        let mut unsynced = Totals::default();
        let mut run_groups = vec![std::mem::take(&mut thread.runs)];
        generate_unsynced_runs(&generator, &mut thread, parameters, |saves| {
            unsynced.add_runs(&saves);
            let save_groups = Vec::from_iter(Chunk::group_runs(&saves));
            groups.push(save_groups.into_par_iter().map(Chunk::encode).collect());
            run_groups.push(generator.join_saves(saves));
        })?;
        let joined_chunks: Vec<_> = run_groups[1..]
            .par_iter()
            .flat_map(|runs| Chunk::encode_all(runs))
            .collect();
        unsynced.add_chunks(&joined_chunks);
        let files_parts = joined_chunks.iter().map(|chunk| chunk.split_transcript().0);
        let unsynced_file_bytes = files_parts.map(|chunk| chunk.as_bytes().len() as u64).sum();
        let mut document = thread.document;
        for chunk in joined_chunks {
            document.add_chunk(chunk)?;
        }
        let invalid_count = document.list_invalid_deltas()?.len();
        ensure!(
            invalid_count == 0,
            "{invalid_count} splices are out of range"
        );
        let version = document.get_head(MAIN_BRANCH)?;
        let files = document.map_files(&version, |reader| {
            Ok((reader.get_entry().path.clone(), reader.read_text()?))
        })?;
        let (busiest_path, probes) = select_probes(&mut document, &version, &run_groups[2..])?;
        let description = Description {
            text_digest: compute_text_digest(
                files.iter().map(|(path, text)| (&path[..], &text[..])),
            )
            .to_string(),
            busiest_path,
            probes,
            parameters,
            corpus: generator.corpus.source.to_owned(),
            replica_count: groups.len() - 2,
            history,
            unsynced,
            unsynced_file_bytes,
            digest: compute_tree_digest(&mut document, &version)?.to_string(),
            state_hash: document.compute_state_hash(&version)?.to_string(),
            model_checked_file_count: Model::from_runs(run_groups.iter().flatten())?
                .verify_document(&mut document, &version)?,
        };
        Ok(Self {
            description,
            groups,
        })
    }
}

/// Returns the path of the file in which `backlogs` have the most splices, and probes in that file.
fn select_probes(
    document: &mut Document<MemorySource>,
    version: &[DeltaId],
    backlogs: &[Vec<Run>],
) -> Result<(String, Vec<Probe>)> {
    const MAX_PROBE_COUNT: usize = 16;
    let (mut splice_counts, mut replicas) = (FxHashMap::<_, u32>::default(), FxHashMap::default());
    for (replica, runs) in backlogs.iter().enumerate() {
        for Run { header, .. } in runs {
            *splice_counts
                .entry(header.operation.get_file())
                .or_default() += header.get_delta_count();
            replicas.insert(header.id.actor, replica);
        }
    }
    let entries = document.list_files(version)?;
    let busiest = entries
        .iter()
        .max_by_key(|entry| splice_counts.get(&Some(entry.file)));
    let path = busiest.context("the thread has no file")?.path.to_string();
    let mut probes = Vec::<Probe>::new();
    for span in document.blame_file(version, &path, 0, None, Unit::Scalar)? {
        if let Some(&replica) = replicas.get(&span.delta.actor)
            && probes.len() < MAX_PROBE_COUNT
            && probes.iter().all(|probe| probe.replica != replica)
        {
            let message_hash = compute_hash(document.get_message(span.message)?.text);
            probes.push(Probe {
                replica,
                offset: span.offset,
                message_hash,
            });
        }
    }
    Ok((path, probes))
}

/// Visits the saves of the shared prefix, then each replica's fork with its merge into `main`.
fn generate_unsynced_runs(
    generator: &Generator,
    thread: &mut DeepThread,
    parameters: Parameters,
    mut visit: impl FnMut(Vec<Run>),
) -> Result<()> {
    let mut head = thread.get_head();
    let mut prefix = Vec::new();
    if let Some(delta_count) = parameters.shared_prefix {
        let get_length = create_length_reader(&mut thread.document, head.clone())?;
        let mut log = generator.generate_actor(thread.tips.len(), head, delta_count, get_length)?;
        head = log.get_version();
        prefix = log.take_runs();
        thread
            .document
            .add_runs(&generator.join_saves(prefix.clone()))?;
    }
    visit(prefix);
    let replica_count = parameters
        .backlog
        .get_replica_count(&parameters.workload.size);
    let total_count = f64::from(parameters.backlog.deltas) * replica_count as f64;
    let exponent = if parameters.unequal { 1.0 } else { 0.0 };
    for (index, weight) in compute_zipf_weights(replica_count, exponent)
        .into_iter()
        .enumerate()
    {
        let point = match parameters.shared_prefix {
            Some(_) => ForkPoint {
                version: head.clone(),
                actor_count: thread.tips.len(),
                main_head: head.clone(),
            },
            None => ForkPoint::from_index(thread, index, replica_count),
        };
        let delta_count = ((total_count * weight).round() as u32).max(MIN_FORK_DELTA_COUNT);
        visit(generate_backlog(
            generator,
            thread,
            index,
            point,
            delta_count,
        )?);
    }
    Ok(())
}
