//! Checks the engine's answers against the Fugue model.
//!
//! The model selects a version for each run that does not continue the previous one, so it is quadratic
//! on some histories. Each file has a work budget, and a file that exceeds it is left unchecked.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, OriginSpan, Source};
use cdg_delta::{FileId, Operation, Run};
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_model::FugueTree;
use rayon::prelude::*;

use crate::digest::{FileDigest, compute_file_digest};

/// Node visits allowed for one file: a few seconds.
const WORK_BUDGET: usize = 100_000_000;

pub struct Model {
    graph: Graph,
    files: BTreeMap<FileId, FileModel>,
}

impl Model {
    /// Builds the model of `runs`, which are in causal order.
    pub fn from_runs<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Result<Self> {
        let mut graph = Graph::default();
        let mut file_runs: BTreeMap<FileId, Vec<&Run>> = BTreeMap::new();
        for run in runs {
            graph.add_run(
                run.header.id,
                run.header.get_delta_count(),
                &run.header.parents,
            )?;
            if let Operation::Splices { file, .. } = run.header.operation {
                file_runs.entry(file).or_default().push(run);
            }
        }
        let files = file_runs
            .into_par_iter()
            .filter_map(|(file, runs)| Some((file, FileModel::from_runs(&graph, &runs)?)))
            .collect();
        Ok(Self { graph, files })
    }

    /// Compares text and provenance at `version`. Returns the number of files compared.
    pub fn verify_document<S: Source>(
        &mut self,
        document: &mut Document<S>,
        version: &[DeltaId],
    ) -> Result<usize> {
        let clock = self.graph.get_clock(version)?;
        let actual = document.map_files(version, |reader| {
            Ok((reader.get_entry().file, compute_file_digest(reader)?))
        })?;
        let actual = BTreeMap::from_iter(actual);
        self.files.par_iter().try_for_each(|(file, tree)| {
            if matches!(*file, FileId::Created(id) if !self.graph.includes(clock, id)) {
                return Ok(());
            }
            let actual = actual
                .get(file)
                .with_context(|| format!("file {file} is missing"))?;
            let expected = tree.compute_digest(&self.graph, clock);
            ensure!(
                *actual == expected,
                "file {file} at {version:?} is {actual:?}, but the model gives {expected:?}"
            );
            Ok(())
        })?;
        Ok(self.files.len())
    }
}

struct FileModel {
    tree: FugueTree,
    /// The cause of the splices from each ID on.
    causes: BTreeMap<DeltaId, DeltaId>,
}

impl FileModel {
    fn from_runs(graph: &Graph, runs: &[&Run]) -> Option<Self> {
        let (mut tree, mut work, mut previous) = (FugueTree::new(""), 0, None);
        for run in runs {
            let id = run.header.id;
            let clock = graph.get_parent_clock(id)?;
            if !previous.is_some_and(|previous| continues_view(graph, previous, id, clock)) {
                work += tree.select_version(|id| graph.includes(clock, id));
            }
            for (index, splice) in (0..).zip(run.body.list_splices()) {
                let (offset, delete_count) = (splice.offset as usize, splice.delete_count as usize);
                tree.apply_splice(id.advance_by(index), offset, delete_count, splice.text);
            }
            previous = Some(run.header.get_last_id());
            if work > WORK_BUDGET {
                return None;
            }
        }
        let causes = runs
            .iter()
            .map(|run| (run.header.id, run.header.cause))
            .collect();
        Some(Self { tree, causes })
    }

    fn compute_digest(&self, graph: &Graph, clock: Clock) -> FileDigest {
        let (mut digest, mut text) = (FileDigest::from_text(""), String::new());
        for character in self.tree.list_visible(|id| graph.includes(clock, id)) {
            let delta = character.origin.expect("there is no base text");
            let (_, &message) = self
                .causes
                .range(..=delta)
                .next_back()
                .expect("a run has the delta");
            text.push(character.value);
            digest.add_span(OriginSpan {
                length: 1,
                delta,
                is_typed: false,
                message,
            });
        }
        digest.text = crc32fast::hash(text.as_bytes());
        digest
    }
}

/// Whether `clock`, the version before `id`, adds only deltas of the same actor to `previous`.
fn continues_view(graph: &Graph, previous: DeltaId, id: DeltaId, clock: Clock) -> bool {
    let mut is_continued = previous.actor == id.actor;
    if is_continued && let Some(previous_clock) = graph.get_delta_clock(previous) {
        graph.diff_clocks(previous_clock, clock, |actor, _, _| {
            is_continued &= actor == id.actor
        });
    }
    is_continued
}
