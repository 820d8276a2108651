//! Reads of files whose unmerged runs are mostly concurrent forks, as after a reconnect storm.
//!
//! Such a file's text and provenance come from an [`Overlay`], at a fraction of the cost of a
//! merge. That answers one state of the file. A read of any other state merges it.

use std::collections::VecDeque;

use cdg_delta::FileId;
use cdg_graph::Clock;
use cdg_text::{MaterializedText, Overlay, TipForks};

use super::batches::plan_batches;
use super::lru::LruMap;
use super::map_items;
use super::weaves::{CachedWeave, Overflow};
use crate::index::{Index, RunRecord};
use crate::tree::{BaseText, FileState};
use crate::{Document, Result, Source};

/// An overlay scans the whole weave. Scanning this much takes as long as merging one delta.
const MAX_WEAVE_BYTES_PER_DELTA: u64 = 200;

pub(crate) type TextCache = LruMap<FileId, CachedText>;

pub(crate) struct CachedText {
    base: Option<BaseText>,
    clock: Clock,
    text: MaterializedText,
}

impl CachedText {
    /// Returns whether the file is the same at `clock`.
    fn is_valid_at(&self, index: &Index, state: &FileState, clock: Clock) -> bool {
        let mut is_valid = self.base == state.base;
        index
            .graph
            .diff_clocks(self.clock, clock, |actor, from, to| {
                let is_other_file = |run: &RunRecord| {
                    run.file
                        .is_none_or(|file| index.files[file].id != state.entry.file)
                };
                is_valid = is_valid
                    && index
                        .runs
                        .list_actor_runs(actor, from.min(to)..from.max(to))
                        .all(is_other_file);
            });
        is_valid
    }
}

pub(super) struct OverlayJob {
    file_index: usize,
    cached: Box<CachedWeave>,
    pub overlay: Overlay,
    tips: TipForks,
    /// The series of `tips` that `overlay` lacks, in store order.
    pub fork_series: VecDeque<RunRecord>,
    /// The series to merge into the weave.
    other_series: Vec<RunRecord>,
}

impl<S: Source> Document<S> {
    /// Calls `read` with the text of each file at `clock`. The result is `None` for a file that
    /// must be read from its weave instead.
    pub(crate) fn map_materialized_texts<T: Send>(
        &mut self,
        states: &[FileState],
        clock: Clock,
        overflow: Overflow,
        read: impl Fn(&Index, &FileState, &MaterializedText) -> T + Sync,
    ) -> Result<Vec<Option<T>>> {
        let mut results: Vec<_> = states.iter().map(|_| None).collect();
        let mut batches = Vec::new();
        for batch in plan_batches(&self.index, states, self.options.weave_cache_bytes) {
            let mut jobs = Vec::new();
            for &file_index in &batch.file_indexes {
                let state = &states[file_index];
                if let Some(cached) = self.texts.remove(state.entry.file) {
                    if cached.is_valid_at(&self.index, state, clock) {
                        results[file_index] = Some(read(&self.index, state, &cached.text));
                        self.cache_text(state, clock, cached.text);
                    }
                } else {
                    jobs.extend(self.plan_overlay(file_index, state, clock)?);
                }
            }
            self.enforce_weave_budget(overflow);
            batches.push((batch, jobs));
        }
        if batches.len() > 1 {
            self.build_missing_patches(batches.iter_mut().flat_map(|(_, jobs)| jobs).collect())?;
        }
        while let Some((batch, mut jobs)) = batches.pop() {
            let series = jobs.iter_mut().map(|job| {
                job.other_series
                    .drain(..)
                    .chain(job.fork_series.drain(..))
                    .collect()
            });
            let runs = self
                .loader
                .load_splice_runs(&self.index, series.collect())?;
            for (job, runs) in jobs.iter().zip(&runs) {
                job.cached.check_capacity(&self.options, runs)?;
            }
            let (index, is_parallel) =
                (&self.index, self.options.is_parallel && batch.is_parallel());
            let outputs = map_items(
                jobs.into_iter().zip(runs).collect(),
                is_parallel,
                |(job, runs)| {
                    let OverlayJob {
                        file_index,
                        mut cached,
                        mut overlay,
                        tips,
                        ..
                    } = job;
                    let (fork_runs, other_runs) =
                        runs.into_iter().partition(|run| tips.contains_run(run.id));
                    overlay.add_runs(&index.graph, fork_runs);
                    cached.merge_runs(index, other_runs);
                    let text =
                        overlay.materialize_text(&tips, &mut cached.weave, &index.graph, clock);
                    // Freeing the weave lets the next file reuse its memory.
                    let is_kept = text.is_none() || !cached.matches_snapshot();
                    let output = text.map(|text| (read(index, &states[file_index], &text), text));
                    (file_index, output, is_kept.then_some(cached))
                },
            );
            for (file_index, output, cached) in outputs {
                if let Some((result, text)) = output {
                    results[file_index] = Some(result);
                    self.cache_text(&states[file_index], clock, text);
                }
                if let Some(cached) = cached {
                    self.cache_weave(cached);
                }
            }
            self.enforce_weave_budget(overflow);
        }
        Ok(results)
    }

    /// Returns `None` if a merge is about as fast.
    fn plan_overlay(
        &mut self,
        file_index: usize,
        state: &FileState,
        clock: Clock,
    ) -> Result<Option<OverlayJob>> {
        let (file, min_delta_count) = (state.entry.file, self.options.snapshot_interval.max(1));
        let record = self.index.files.find_record(file);
        if record.is_none_or(|record| record.splice_count < min_delta_count) {
            return Ok(None);
        }
        let cached = self.take_weave(state)?;
        let index = &self.index;
        let list_series = || {
            let series = cached.list_missing_series(index).rev();
            series.filter(|series| index.graph.includes(clock, series.get_id()))
        };
        let tips = (!cached.is_merged_at(clock))
            .then(|| {
                TipForks::find(
                    &index.graph,
                    clock,
                    list_series().map(|series| (series.get_id(), series.delta_count)),
                )
            })
            .flatten()
            .filter(|tips| {
                tips.delta_count >= min_delta_count.max(tips.other_delta_count)
                    && tips.delta_count * MAX_WEAVE_BYTES_PER_DELTA
                        >= cached.weave.get_total_bytes() as u64
            });
        let Some(tips) = tips else {
            self.cache_weave(cached);
            return Ok(None);
        };
        let mut overlay = self.prepared.take_overlay(file);
        overlay.retain_forks(&tips);
        let (mut fork_series, other_series): (Vec<_>, _) = list_series()
            .rev()
            .partition(|series| tips.contains_run(series.get_id()));
        fork_series.retain(|series| !overlay.has_patch(series.get_id()));
        fork_series.shrink_to_fit();
        Ok(Some(OverlayJob {
            file_index,
            cached,
            overlay,
            tips,
            fork_series: fork_series.into(),
            other_series,
        }))
    }

    fn cache_text(&mut self, state: &FileState, clock: Clock, text: MaterializedText) {
        self.prepared.cancel_steps(&self.index);
        let (byte_count, base) = (text.get_memory_bytes(), state.base);
        self.texts.insert(
            state.entry.file,
            CachedText { base, clock, text },
            byte_count,
        );
        self.texts.evict_to(self.options.weave_cache_bytes);
    }

    /// Returns the text of one file at `clock`, unless it must be read from its weave.
    pub(crate) fn materialize_text(
        &mut self,
        state: &FileState,
        clock: Clock,
    ) -> Result<Option<(&Index, &MaterializedText)>> {
        let results = self.map_materialized_texts(
            std::slice::from_ref(state),
            clock,
            Overflow::Save,
            |_, _, _| (),
        )?;
        let cached = results[0].and_then(|()| self.texts.find_floor(state.entry.file));
        Ok(cached.map(|(_, cached)| (&self.index, &cached.text)))
    }
}
