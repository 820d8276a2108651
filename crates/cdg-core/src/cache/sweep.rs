//! Completes the weaves of many files in one sweep over the chunks.
//!
//! Files are loaded in the order of their first runs, and handed to the reader as soon as the sweep has
//! passed their last ones. So only the files whose runs span the sweep's position are in memory together,
//! and each chunk is decoded once. If those files exceed the budget, the sweep ends and another begins.

use cdg_graph::Clock;

use super::weave_cache::{CachedWeave, MissingRun};
use crate::index::RunNumber;
use crate::tree::FileState;
use crate::{Document, Error, Result, Source};

/// About the size of a small file after its replay.
pub(super) const MIN_LOADED_BYTES: usize = 12 << 10;
/// The sweep advances after loading this many files, or as many as it has unfinished.
const MIN_BATCH_FILE_COUNT: usize = 256;

/// Weaves, each after its index in the requested files.
pub(super) type WeaveGroup = Vec<(usize, Box<CachedWeave>)>;

/// A file whose runs are not all queued.
struct UnfinishedFile {
    file_index: usize,
    /// In descending order.
    runs: Vec<MissingRun>,
    /// Zero for a weave that was cached.
    charged_bytes: usize,
}

#[derive(Default)]
#[expect(clippy::vec_box, reason = "the weaves come from the cache")]
struct Sweep {
    files: Vec<UnfinishedFile>,
    /// One for each of `files`.
    weaves: Vec<Box<CachedWeave>>,
    finished: WeaveGroup,
    /// The totals of `charged_bytes` for `files` and for `finished`.
    unfinished_bytes: usize,
    finished_bytes: usize,
}

impl Sweep {
    /// Removes the runs before `end`, or all runs, from `files`.
    fn take_runs(&mut self, end: Option<RunNumber>) -> Vec<MissingRun> {
        let mut runs = Vec::new();
        for (file, weave_index) in self.files.iter_mut().zip(0..) {
            while let Some(run) = (file.runs).pop_if(|run| end.is_none_or(|end| run.run < end)) {
                runs.push(MissingRun { weave_index, ..run });
            }
        }
        runs
    }

    fn collect_finished_files(&mut self) {
        let files = std::mem::take(&mut self.files).into_iter();
        for (file, cached) in files.zip(std::mem::take(&mut self.weaves)) {
            if file.runs.is_empty() {
                self.unfinished_bytes -= file.charged_bytes;
                self.finished_bytes += file.charged_bytes;
                self.finished.push((file.file_index, cached));
            } else {
                self.files.push(file);
                self.weaves.push(cached);
            }
        }
    }
}

impl<S: Source> Document<S> {
    /// Calls `visit` with groups of weaves that are complete for `clocks`, until it returns false. Returns
    /// whether it never did. Files whose snapshots turn out to be damaged may be omitted.
    pub(super) fn visit_weave_groups(
        &mut self,
        states: &[FileState],
        clocks: &[Clock],
        mut visit: impl FnMut(&mut Self, WeaveGroup) -> Result<bool>,
    ) -> Result<bool> {
        let mut order = Vec::from_iter(states.iter().enumerate().map(|(file_index, state)| {
            let record = self.index.files.find_record(state.entry.file);
            let first_run = record.and_then(|record| record.splice_runs.get(0).copied());
            (first_run, file_index)
        }));
        order.sort_unstable();
        let edited_count = order.len() - order.partition_point(|(run, _)| run.is_none());
        let snapshot_names = self.list_snapshot_names(edited_count);
        let (mut order, mut sweep) = (order.into_iter().peekable(), Sweep::default());
        let max_bytes = self.options.get_weave_budget();
        while order.peek().is_some() {
            for _ in 0..MIN_BATCH_FILE_COUNT.max(sweep.files.len()) {
                let has_room = sweep.unfinished_bytes + sweep.finished_bytes <= max_bytes;
                let Some((_, file_index)) = order.next_if(|_| has_room) else {
                    break;
                };
                let (state, cached_bytes) = (&states[file_index], self.weaves.get_byte_count());
                let mut cached =
                    self.take_file_weave(state.entry.file, state.base, &snapshot_names)?;
                let charged_bytes = match cached_bytes == self.weaves.get_byte_count() {
                    true => cached.get_memory_bytes().max(MIN_LOADED_BYTES),
                    false => 0,
                };
                let mut runs = cached.select_needed_runs(&self.index, clocks);
                runs.reverse();
                sweep.unfinished_bytes += charged_bytes;
                sweep.weaves.push(cached);
                sweep.files.push(UnfinishedFile {
                    file_index,
                    runs,
                    charged_bytes,
                });
            }
            let next_run = order.peek().map(|(run, _)| run.unwrap_or_default());
            let mut result = self.advance_sweep(&mut sweep, next_run, states.len());
            if result.is_ok() && sweep.unfinished_bytes > max_bytes / 4 * 3 {
                result = self.advance_sweep(&mut sweep, None, states.len());
            }
            match result {
                Err(Error::DamagedSnapshot(_)) => {
                    (sweep.files, sweep.weaves, sweep.unfinished_bytes) = Default::default();
                }
                result => result?,
            }
            if order.peek().is_none()
                || sweep.finished_bytes >= self.get_group_bytes()
                || sweep.unfinished_bytes + sweep.finished_bytes > max_bytes
            {
                sweep.finished_bytes = 0;
                if !self.visit_finished_weaves(std::mem::take(&mut sweep.finished), &mut visit)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Queues the runs before `end`, or all runs. After an error the unfinished weaves must be dropped.
    fn advance_sweep(
        &mut self,
        sweep: &mut Sweep,
        end: Option<RunNumber>,
        file_count: usize,
    ) -> Result<()> {
        let runs = sweep.take_runs(end);
        self.queue_runs(&mut sweep.weaves, runs, file_count)?;
        sweep.collect_finished_files();
        Ok(())
    }

    /// The largest merges come first, so that the others reuse their memory, and the largest other files
    /// last, so that they stay cached.
    pub(super) fn visit_finished_weaves(
        &mut self,
        mut weaves: WeaveGroup,
        visit: &mut impl FnMut(&mut Self, WeaveGroup) -> Result<bool>,
    ) -> Result<bool> {
        weaves.sort_by_cached_key(|(_, cached)| {
            let sign = if cached.weave.has_unmerged_runs() {
                1
            } else {
                -1
            };
            sign * cached.get_memory_bytes() as isize
        });
        let max_bytes = self.get_group_bytes();
        while !weaves.is_empty() {
            let mut byte_count = 0;
            let fitting = weaves.iter().rev().take_while(|(_, cached)| {
                byte_count += cached.get_memory_bytes();
                byte_count <= max_bytes
            });
            let group = weaves.split_off(weaves.len() - fitting.count().max(1));
            if !visit(self, group)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
