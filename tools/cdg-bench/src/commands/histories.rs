//! The histories of `cdg-bench commands`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, MemorySource};
use cdg_delta::{Chunk, Role, Run};
use cdg_graph::ActorId;
use clap::{Parser, ValueEnum};

use super::difficult_histories::Case;
use crate::archive::{read_archive, write_archive};
use crate::model::Model;
use crate::shapes::Shape;
use crate::workload::backlog::{ForkPoint, generate_backlog};
use crate::workload::deep_thread::DeepThread;
use crate::workload::{
    ActorLog, Corpus, Generator, Profile, SizeArguments, Totals, WorkloadArguments,
    create_reference_document,
};

const PROFILES: [&str; 4] = ["mixed", "agent", "typing", "keystroke"];
/// The options of `cdg-bench merge` for each fork shape.
const SHAPES: [(&str, &str); 3] = [
    ("plain", "--rounds 1"),
    ("pulling", "--rounds 10 --upstream-size 10 --pull-rate 1"),
    ("nested", "--rounds 4 --nesting-rate 1"),
];
/// At 1x, a profile or a shape has this fraction of a full storm.
const STORM_FRACTION: f64 = 0.1;
/// A clone reconciles a few tips, which would change the head. So a history ends in one tip, or in many.
const MIN_UNJOINED_TIP_COUNT: usize = 16;
const FORK_COUNT: usize = 300;
const FORK_DELTA_COUNT: u32 = 50_000;

#[derive(Parser)]
#[command(no_binary_name = true)]
struct ShapeOptions {
    #[command(flatten)]
    shape: Shape,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub struct HistorySummary {
    totals: Totals,
    model_checked_file_count: usize,
}

pub struct History {
    pub summary: HistorySummary,
    pub chunks: Vec<Chunk>,
    /// It uses no snapshot and no stored index, and its head equals the model's.
    pub reference: Document<MemorySource>,
}

pub fn list_history_names() -> Vec<String> {
    let cases = Case::value_variants()
        .iter()
        .filter_map(Case::to_possible_value);
    let names = PROFILES.into_iter().chain(SHAPES.map(|(name, _)| name));
    names
        .map(str::to_owned)
        .chain(cases.map(|case| case.get_name().to_owned()))
        .collect()
}

/// Returns groups of runs, each of which one replica uploads.
fn generate_runs(name: &str, size: SizeArguments) -> Result<Vec<Vec<Run>>> {
    if let Ok(case) = Case::from_str(name, false) {
        return Ok(vec![case.generate_runs(&Corpus::from_environment()?, size)]);
    }
    let size = SizeArguments {
        scale: size.scale * STORM_FRACTION,
        ..size
    };
    let fork_count = size.scale_count(FORK_COUNT).max(2);
    let delta_count = size.scale_count(FORK_COUNT * FORK_DELTA_COUNT as usize) / fork_count;
    let delta_count = (delta_count as u32).max(crate::workload::MIN_FORK_DELTA_COUNT);
    if let Some((_, options)) = SHAPES.iter().find(|shape| shape.0 == name) {
        let shape = ShapeOptions::try_parse_from(options.split(' '))?.shape;
        return Ok(vec![shape.generate_runs(
            &Generator::new(size.into())?,
            fork_count,
            delta_count,
        )?]);
    }
    let profile = Profile::from_str(name, false).ok().with_context(|| {
        format!(
            "unknown history {name:?}; the histories are {:?}",
            list_history_names()
        )
    })?;
    let generator = Generator::new(WorkloadArguments {
        profile,
        ..size.into()
    })?;
    let mut thread = DeepThread::generate(&generator)?;
    let mut groups = vec![std::mem::take(&mut thread.runs)];
    for index in 0..fork_count {
        let point = ForkPoint::from_index(&thread, index, fork_count);
        groups.push(generator.join_saves(generate_backlog(
            &generator,
            &mut thread,
            index,
            point,
            delta_count,
        )?));
    }
    Ok(groups)
}

fn ingest_chunks(chunks: &[Chunk]) -> Result<Document<MemorySource>> {
    let mut document = create_reference_document();
    for chunk in chunks {
        document.add_chunk(chunk.clone())?;
    }
    Ok(document)
}

impl History {
    /// Reads the history from `cache_directory`, or generates it and writes it there.
    pub fn load_or_generate(
        name: &str,
        size: SizeArguments,
        cache_directory: Option<&Path>,
    ) -> Result<Self> {
        cache_directory.map_or(Ok(()), std::fs::create_dir_all)?;
        let path = cache_directory
            .map(|directory| directory.join(format!("{name}-{}-{}", size.scale, size.seed)));
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let mut entries = read_archive(path)?.into_iter();
            let summary = serde_json::from_slice(&entries.next().unwrap_or_default())?;
            let chunks = entries
                .map(Chunk::from_bytes)
                .collect::<Result<Vec<_>, _>>()?;
            return Ok(Self {
                summary,
                reference: ingest_chunks(&chunks)?,
                chunks,
            });
        }
        let mut groups = generate_runs(name, size)?;
        let mut chunks = Vec::from_iter(groups.iter().flat_map(|runs| Chunk::encode_all(runs)));
        let (mut reference, mut totals) = (ingest_chunks(&chunks)?, Totals::default());
        let head = reference.get_head(MAIN_BRANCH)?;
        if head.len() < MIN_UNJOINED_TIP_COUNT {
            let mut log = ActorLog::new(ActorId(size.seed), head, MAIN_BRANCH);
            log.add_message(Role::User, "Join the tips");
            groups.push(log.take_runs());
            chunks.push(Chunk::encode(&groups[groups.len() - 1]));
            reference.add_chunk(chunks[chunks.len() - 1].clone())?;
        }
        totals.add_runs(groups.iter().flatten());
        totals.add_chunks(&chunks);
        ensure!(
            reference.list_invalid_deltas()?.is_empty(),
            "a splice of {name} is out of range"
        );
        let head = reference.get_head(MAIN_BRANCH)?;
        let mut model = Model::from_runs(groups.iter().flatten())?;
        let summary = HistorySummary {
            totals,
            model_checked_file_count: model.verify_document(&mut reference, &head)?,
        };
        if let Some(path) = path {
            let entries = chunks.iter().map(|chunk| chunk.as_bytes().clone());
            write_archive(
                &path,
                [serde_json::to_vec(&summary)?.into()]
                    .into_iter()
                    .chain(entries),
            )?;
        }
        Ok(Self {
            summary,
            chunks,
            reference,
        })
    }
}
