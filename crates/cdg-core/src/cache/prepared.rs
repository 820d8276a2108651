//! Merge work that is done while a download is still in progress.

use cdg_delta::FileId;
use cdg_graph::DeltaId;
use cdg_text::Overlay;
use rustc_hash::FxHashMap;

use crate::index::{Index, RunRecord};
use crate::{Document, Result, Source};

/// One step takes about 3 ms, so that it delays no local edit for long.
const STEP_DELTA_COUNT: u32 = 100_000;
/// Less is merged quickly enough when it is read.
const MIN_STEP_DELTA_COUNT: u32 = 1000;

#[derive(Default)]
pub(crate) struct PreparedMerges {
    overlays: FxHashMap<FileId, Overlay>,
    byte_count: usize,
    /// The files with an overlay whose weaves are still to be loaded, each with one of its splices.
    unloaded_files: Vec<(FileId, DeltaId)>,
    /// No step starts before this run position.
    min_position: u64,
}

impl PreparedMerges {
    /// Cancels the steps for the known runs. Once reads have begun, steps would repeat their work.
    pub fn cancel_steps(&mut self, index: &Index) {
        let last_series = index.runs.get_last_number();
        self.min_position = last_series.map_or(0, |series| index.runs[series].get_end_position());
        self.unloaded_files.clear();
    }

    pub fn take_overlay(&mut self, file: FileId) -> Overlay {
        let overlay = self.overlays.remove(&file).unwrap_or_default();
        self.byte_count -= overlay.get_memory_bytes();
        overlay
    }
}

/// The splices of one step.
#[derive(Default)]
struct Step {
    series: FxHashMap<FileId, Vec<RunRecord>>,
    delta_count: u32,
    end_position: u64,
}

fn plan_step(index: &Index, position: u64) -> Step {
    let (mut step, mut previous_actor) = (Step::default(), None);
    for record in index.runs.list_records(position) {
        let actor = record.get_id().actor;
        if previous_actor.replace(actor) != Some(actor) && step.delta_count >= STEP_DELTA_COUNT {
            break;
        }
        step.end_position = record.get_end_position();
        // A rename or another change without splices is not part of a patch.
        if let Some(file) = record.file.map(|file| &index.files[file])
            && file
                .splice_runs
                .binary_search_by_key(&record.position, |&run| index.runs[run].position)
                .is_ok()
        {
            step.series.entry(file.id).or_default().push(*record);
            step.delta_count = step.delta_count.saturating_add(record.delta_count);
        }
    }
    step
}

impl<S: Source> Document<S> {
    /// Does one step of the work of reading the runs from `position` on: it reduces some of them to
    /// patches, or else loads one of their files. Returns the position of the next step, or `None`
    /// if none is worthwhile.
    pub fn prepare_merges(&mut self, position: u64) -> Result<Option<u64>> {
        let position = position.max(self.prepared.min_position);
        let step = plan_step(&self.index, position);
        if step.delta_count >= MIN_STEP_DELTA_COUNT
            && self.prepared.byte_count < self.options.patch_cache_bytes
        {
            self.build_patches(step.series)?;
            return Ok(Some(step.end_position));
        }
        let Some((file, splice)) = self.prepared.unloaded_files.pop() else {
            return Ok(None);
        };
        self.preload_weave(file, splice)?;
        Ok(Some(position))
    }

    fn build_patches(&mut self, series: FxHashMap<FileId, Vec<RunRecord>>) -> Result<()> {
        let (files, series): (Vec<_>, Vec<_>) = series.into_iter().unzip();
        let runs = self.loader.load_splice_runs(&self.index, series)?;
        // A read needs only the patches, and the next step reuses this memory while it is in the CPU cache.
        self.loader.clear_bodies();
        // A step is too short to gain from more threads, each of which would touch memory of its own.
        for (file, runs) in files.into_iter().zip(runs) {
            let mut overlay = self.prepared.take_overlay(file);
            if overlay.get_memory_bytes() == 0 {
                self.prepared.unloaded_files.push((file, runs[0].id));
            }
            overlay.add_runs(&self.index.graph, runs);
            self.prepared.byte_count += overlay.get_memory_bytes();
            self.prepared.overlays.insert(file, overlay);
        }
        Ok(())
    }

    fn preload_weave(&mut self, file: FileId, splice: DeltaId) -> Result<()> {
        if self.weaves.get_byte_count() >= self.options.weave_cache_bytes
            || !self.prepared.overlays.contains_key(&file)
        {
            return Ok(());
        }
        if self.tree.compute_state(file, &self.index).is_none() {
            self.check_out(&[splice])?;
        }
        // The base text may not have arrived yet. The read that needs the file reports any error.
        if let Some(state) = self.tree.compute_state(file, &self.index)
            && let Ok(mut cached) = self.take_weave(&state)
        {
            Overlay::prepare_weave(&mut cached.weave, &self.index.graph);
            self.cache_weave(cached);
        }
        Ok(())
    }
}
