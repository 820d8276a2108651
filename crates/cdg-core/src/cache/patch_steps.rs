//! Builds the missing patches of many files in one pass over their chunks.
//!
//! Files share chunks, so loading the runs of each batch of files decompresses every chunk once for
//! each batch. Patches are much smaller than their runs, so those of all files usually fit in memory.

use super::map_items;
use super::materialized::OverlayJob;
use crate::index::RunRecord;
use crate::{Document, Result, Source};

/// With an agent's block edits, the runs of one step take about 25 MB.
const STEP_DELTA_COUNT: u64 = 1 << 17;

impl<S: Source> Document<S> {
    /// Moves the forks' series of `jobs` into their overlays, in store order, until the patches
    /// exceed their budget.
    pub(super) fn build_missing_patches(&mut self, mut jobs: Vec<&mut OverlayJob>) -> Result<()> {
        for end_position in plan_steps(&jobs) {
            let byte_count: usize = jobs.iter().map(|job| job.overlay.get_memory_bytes()).sum();
            if byte_count >= self.options.patch_cache_bytes {
                break;
            }
            let series = jobs.iter_mut().map(|job| {
                let is_due = |series: &RunRecord| series.position < end_position;
                let count = job.fork_series.partition_point(is_due);
                job.fork_series.drain(..count).collect()
            });
            let runs = self
                .loader
                .load_splice_runs(&self.index, series.collect())?;
            self.loader.clear_bodies();
            let graph = &self.index.graph;
            let tasks = jobs
                .iter_mut()
                .zip(runs)
                .filter(|(_, runs)| !runs.is_empty());
            map_items(tasks.collect(), self.options.is_parallel, |(job, runs)| {
                job.overlay.add_runs(graph, runs)
            });
        }
        Ok(())
    }
}

/// Returns the end position of each step.
fn plan_steps(jobs: &[&mut OverlayJob]) -> Vec<u64> {
    let mut all_series = Vec::from_iter(jobs.iter().flat_map(|job| &job.fork_series));
    all_series.sort_unstable_by_key(|series| series.position);
    let (mut end_positions, mut delta_count) = (Vec::new(), 0);
    // Extending a patch rebuilds it, so a step never ends between two runs of one actor.
    for group in all_series.chunk_by(|left, right| left.get_id().actor == right.get_id().actor) {
        if delta_count < STEP_DELTA_COUNT {
            end_positions.pop();
        } else {
            delta_count = 0;
        }
        delta_count += group
            .iter()
            .map(|series| u64::from(series.delta_count))
            .sum::<u64>();
        end_positions.extend(group.last().map(|series| series.get_end_position()));
    }
    end_positions
}
