//! Loads the runs that weaves lack, in the order of their arrival, so that each chunk is decoded once.
//!
//! A weave queues the runs and merges them together at its next read. Queued runs count toward the
//! memory budget by their decoded size. A file that exceeds it is merged early, and its pieces and
//! text move to its snapshot.

use std::collections::VecDeque;

use cdg_delta::{FileId, RunBody};
use cdg_graph::{Clock, DeltaId};
use cdg_text::SpliceRun;
use rustc_hash::FxHashMap;

use super::snapshot_names::SnapshotNames;
use super::weave_cache::{CachedWeave, LaterRuns, MissingRun};
use crate::index::{FileRecord, Index, RunKind, RunNumber};
use crate::{Document, MAIN_BRANCH, Result, Source};

/// Replaying this much inserted text costs about as much as replaying one more delta.
const BYTES_PER_REPLAY_UNIT: usize = 256;
/// Each read checks the runs whose merge is deferred. This many checks cost about as much as that merge.
const MAX_DEFERRAL_COUNT: u32 = 256;
/// A run costs as much as this many keystrokes in a step of [`Document::prepare_merges`].
const RUN_COST: u64 = 64;
/// One step takes about 3 ms, so that it delays no local edit for long.
const STEP_COST: u64 = 100_000;
/// Less is merged quickly enough when it is read.
const MIN_STEP_COST: u64 = 2000;
/// A replay of this many files leaves little in a chunk that a later read needs.
const MIN_STREAMED_FILE_COUNT: usize = 64;
/// The size of a queued run without its edits and its text.
const RUN_OVERHEAD_BYTES: usize = 128;

impl LaterRuns {
    /// Returns `runs` with those that the file `record` has gained. Returns `None` unless they are all in
    /// new records, of which the weave can have no part.
    fn add_new_runs(mut self, index: &Index, record: &FileRecord) -> Option<VecDeque<MissingRun>> {
        let numbers = record.splice_runs.iter().rev();
        let new_count = numbers.take_while(|&&run| run >= self.end).count();
        let numbers = (record.splice_runs).iter_from(record.splice_runs.len() - new_count);
        let (mut delta_count, mut is_sorted, mut previous) = (self.counts[0], true, self.end);
        self.runs.extend(numbers.map(|&run| {
            let record = &index.runs[run];
            delta_count += u64::from(record.delta_count);
            is_sorted &= std::mem::replace(&mut previous, run) <= run;
            MissingRun {
                run,
                weave_index: 0,
                id: record.get_id(),
                end_sequence: record.get_end_sequence(),
            }
        }));
        if !is_sorted {
            self.runs.make_contiguous().sort_by_key(|run| run.run);
        }
        (delta_count == record.splice_count).then_some(self.runs)
    }
}

impl CachedWeave {
    /// As [`Self::list_missing_runs`], in ascending order.
    fn take_missing_runs(&mut self, index: &Index) -> VecDeque<MissingRun> {
        let later = std::mem::take(&mut self.later_runs);
        let Some(record) = index.files.find_record(self.file) else {
            return VecDeque::new();
        };
        let extended = (later.counts[1] == self.weave.get_delta_count())
            .then(|| later.add_new_runs(index, record));
        extended.flatten().unwrap_or_else(|| {
            let mut runs = Vec::from_iter(self.list_missing_runs(index, record));
            runs.reverse();
            runs.sort_by_key(|run| run.run);
            runs.into()
        })
    }

    /// Keeps `runs`, which are all that the weave lacks, for [`Self::take_missing_runs`].
    fn keep_missing_runs(&mut self, index: &Index, mut runs: VecDeque<MissingRun>) {
        // Of the records that arrive later, such a weave may already have some.
        if self.has_unknown_deltas {
            return;
        }
        if runs.is_empty() {
            runs.shrink_to_fit();
        }
        let record = index.files.find_record(self.file);
        self.later_runs = LaterRuns {
            counts: [
                record.map_or(0, |record| record.splice_count),
                self.weave.get_delta_count(),
            ],
            end: index.runs.get_next_number(),
            runs,
        };
    }

    /// Lists the splices that the weave lacks, on all branches, with the weave index 0.
    fn list_missing_runs(
        &self,
        index: &Index,
        record: &FileRecord,
    ) -> impl Iterator<Item = MissingRun> {
        let mut missing_count = match self.has_unknown_deltas {
            true => u64::MAX,
            false => (record.splice_count).wrapping_sub(self.weave.get_delta_count()),
        };
        let runs = record.splice_runs.iter().rev();
        let runs = runs.map_while(move |&run| {
            let (mut id, end_sequence) =
                (index.runs[run].get_id(), index.runs[run].get_end_sequence());
            id.sequence = self
                .weave
                .get_end_sequence(id.actor)
                .clamp(id.sequence, end_sequence);
            let remaining_count = missing_count.wrapping_sub((end_sequence - id.sequence).into());
            (std::mem::replace(&mut missing_count, remaining_count) != 0).then_some(MissingRun {
                run,
                weave_index: 0,
                id,
                end_sequence,
            })
        });
        runs.filter(|run| run.id.sequence < run.end_sequence)
    }

    /// Lists the splices to merge for a read of the versions `clocks`, in ascending order and with the weave index 0.
    pub(super) fn select_needed_runs(
        &mut self,
        index: &Index,
        clocks: &[Clock],
    ) -> Vec<MissingRun> {
        let Some(&new_clock) = clocks.iter().rfind(|&&clock| clock != self.last_clock) else {
            return Vec::new();
        };
        self.last_clock = new_clock;
        let mut missing = Vec::from(self.take_missing_runs(index));
        let missing_count = missing.len();
        // Reading the past, or another branch, must not pay for the runs outside its version.
        if self.deferral_count < MAX_DEFERRAL_COUNT
            && !index.graph.is_latest(new_clock, missing_count)
        {
            // An actor's runs are mostly adjacent, and share one lookup.
            let mut last_actor = None;
            missing.retain(|run| {
                let actor = run.id.actor;
                last_actor.take_if(|(other, _)| *other != actor);
                let (_, included_count) = *last_actor.get_or_insert_with(|| {
                    let get_count = |&clock| index.graph.get_included_count(clock, actor);
                    (actor, clocks.iter().map(get_count).fold(0, u32::max))
                });
                run.id.sequence < included_count
            });
        }
        self.deferral_count = if missing.len() == missing_count {
            0
        } else {
            self.deferral_count + 1
        };
        self.has_unknown_deltas =
            self.has_unknown_deltas && !self.weave.is_within_graph(&index.graph);
        self.merge_count += u64::from(!missing.is_empty());
        missing
    }
}

impl<S: Source> Document<S> {
    /// Adds `runs` to `weaves`, which are among the `file_count` files of a read. After an error the
    /// weaves must be dropped.
    pub(super) fn queue_runs(
        &mut self,
        weaves: &mut [Box<CachedWeave>],
        mut runs: Vec<MissingRun>,
        file_count: usize,
    ) -> Result<()> {
        if runs.is_empty() {
            return Ok(());
        }
        runs.sort_by_key(|run| run.run);
        let options = self.options;
        let weave_bytes: usize = weaves.iter().map(|cached| cached.get_memory_bytes()).sum();
        let used_bytes = weave_bytes + self.weaves.get_byte_count();
        let mut free_bytes = options
            .get_replay_budget()
            .saturating_sub(used_bytes)
            .max(options.get_step_bytes());
        let mut run = SpliceRun {
            id: runs[0].id,
            count: 0,
            body: RunBody::default(),
        };
        for MissingRun {
            weave_index,
            mut id,
            end_sequence,
            ..
        } in runs
        {
            if let Some(&revival) = self.index.revivals.get(&id) {
                let cached = &mut weaves[weave_index as usize];
                cached.replay_cost += 1;
                (cached.weave.apply_revival(&self.index.graph, id, revival))
                    .inspect_err(|_| self.reject_snapshot(cached.file))?;
                continue;
            }
            while id.sequence < end_sequence {
                let cached = &mut weaves[weave_index as usize];
                self.loader
                    .load_splices_into(&self.index, id, end_sequence, &mut run)?;
                let (character_count, byte_count) = (
                    cached.weave.get_character_count(),
                    run.body.get_byte_count(),
                );
                options.check_history_length(
                    cached.file,
                    character_count,
                    std::iter::once(&run.body),
                )?;
                id.sequence += run.count;
                cached.replay_cost +=
                    u64::from(run.count) + (byte_count / BYTES_PER_REPLAY_UNIT) as u64;
                cached
                    .weave
                    .queue_run(&self.index.graph, &run)
                    .inspect_err(|_| self.reject_snapshot(cached.file))?;
                cached.unspilled_bytes += RUN_OVERHEAD_BYTES + byte_count;
                free_bytes = free_bytes.saturating_sub(RUN_OVERHEAD_BYTES + byte_count);
                // Small steps would divide a bulk merge of many edits, but cost little for a few long ones.
                let is_mostly_text = 2 * (cached.unspilled_bytes / BYTES_PER_REPLAY_UNIT) as u64
                    > cached.replay_cost;
                if cached.unspilled_bytes
                    > options.get_step_bytes() / if is_mostly_text { 4 } else { 1 }
                {
                    free_bytes += cached.unspilled_bytes;
                    self.spill_weave(cached)?;
                }
                if file_count >= MIN_STREAMED_FILE_COUNT {
                    self.loader.evict_chunks(options.get_chunk_budget() / 4);
                }
                if free_bytes == 0 {
                    free_bytes = self.spill_largest_weaves(weaves)?;
                }
            }
        }
        Ok(())
    }

    /// Spills the weaves that have grown the most until that frees one step. Returns the bytes freed.
    fn spill_largest_weaves(&mut self, weaves: &mut [Box<CachedWeave>]) -> Result<usize> {
        let mut weaves = Vec::from_iter(
            weaves
                .iter_mut()
                .filter(|cached| cached.unspilled_bytes > 0),
        );
        weaves.sort_by_key(|cached| cached.unspilled_bytes);
        let mut freed_bytes = 0;
        while freed_bytes <= self.options.get_step_bytes()
            && let Some(cached) = weaves.pop()
        {
            freed_bytes += cached.unspilled_bytes;
            self.spill_weave(cached)?;
        }
        Ok(freed_bytes)
    }

    /// Does a few milliseconds of the work of merging the latest runs: the part that later runs do
    /// not affect. Call it during a large download. Returns whether there was any work.
    pub fn prepare_merges(&mut self) -> Result<bool> {
        let (mut files, mut cost) = (FxHashMap::<FileId, DeltaId>::default(), 0);
        let (mut end, mut previous_actor) = (self.index.runs.get_next_number(), None);
        for (number, run) in self.index.runs.list_records(self.next_unprepared_run) {
            // Extending a segment composes it again, so a step does not end between two runs of one actor.
            if previous_actor.replace(run.get_id().actor) != Some(run.get_id().actor)
                && cost >= STEP_COST
                || cost >= 2 * STEP_COST
            {
                end = number;
                break;
            }
            if let Some(file) = run.file.filter(|_| run.kind == RunKind::Splices) {
                files.insert(self.index.files[file].id, run.get_id());
                cost += RUN_COST + u64::from(run.delta_count);
            }
        }
        let max_bytes = self.options.get_replay_budget() - self.options.get_chunk_budget();
        if self.weaves.get_byte_count() > max_bytes {
            return Ok(false);
        }
        if cost < MIN_STEP_COST.min(self.options.snapshot_interval.max(1)) {
            // Without a view, the merge needs the memory that earlier files would take.
            return Ok(self.prepare_tree()
                || match self.is_head_view_expected() {
                    true => self.prepare_earlier_files()?,
                    false => self.resolve_next_file(),
                });
        }
        self.next_unprepared_run = end;
        // The base text may not have arrived yet. The read that needs the file reports any error.
        let snapshot_names = self.list_snapshot_names(files.len());
        let weaves = files
            .into_iter()
            .filter_map(|(file, splice)| self.take_edited_weave(file, splice, &snapshot_names));
        // The last read of these left runs out, and the next would have to merge all that are queued.
        let (skipped, mut weaves): (Vec<_>, Vec<_>) =
            weaves.partition(|cached| cached.deferral_count > 0);
        self.weaves.is_tree_stale = skipped.is_empty();
        (skipped.into_iter()).for_each(|cached| self.insert_weave(cached));
        self.queue_prepared_runs(&mut weaves, end)?;
        // A view needs only queued runs, and resolving them in rounds costs more time and memory than once.
        let has_view = self.is_head_view_expected();
        for mut cached in weaves {
            cached.merge_count = 0;
            let is_resolvable = !has_view && cached.weave.prepare_merge();
            (self.resolvable_files).extend(is_resolvable.then_some(cached.file));
            self.insert_weave(cached);
        }
        Ok(true)
    }

    /// Moves the tree to the head of `main`, unless no runs were prepared since the last call.
    fn prepare_tree(&mut self) -> bool {
        let is_stale = std::mem::take(&mut self.weaves.is_tree_stale);
        if is_stale {
            // A manifest may not have arrived yet.
            (self
                .get_head(MAIN_BRANCH)
                .and_then(|head| self.check_out(&head)))
            .ok();
        }
        is_stale
    }

    /// Adds to `weaves` the runs before `end` that they lack. After an error they must be dropped.
    pub(super) fn queue_prepared_runs(
        &mut self,
        weaves: &mut [Box<CachedWeave>],
        end: RunNumber,
    ) -> Result<()> {
        let (mut runs, mut later_runs) = (Vec::new(), Vec::new());
        for (cached, weave_index) in weaves.iter_mut().zip(0..) {
            let mut missing = cached.take_missing_runs(&self.index);
            let due_count = missing.partition_point(|run| run.run < end);
            let due_runs = missing.drain(..due_count);
            runs.extend(due_runs.map(|run| MissingRun { weave_index, ..run }));
            later_runs.push(missing);
        }
        self.queue_runs(weaves, runs, weaves.len())?;
        for (cached, runs) in weaves.iter_mut().zip(later_runs) {
            cached.keep_missing_runs(&self.index, runs);
        }
        self.loader.evict_chunks(0);
        Ok(())
    }

    /// Each round of resolution has a cost of its own, so it uses only the time in which no runs wait.
    /// Returns whether a file was due.
    fn resolve_next_file(&mut self) -> bool {
        let Some(file) = self.resolvable_files.pop_first() else {
            return false;
        };
        if let Some(mut cached) = self.weaves.remove(file) {
            match cached.weave.resolve_queued_runs(&self.index.graph) {
                Ok(()) => self.insert_weave(cached),
                Err(_) => self.reject_snapshot(file),
            }
        }
        true
    }

    /// Takes the weave of `file`, which the delta `splice` edits.
    fn take_edited_weave(
        &mut self,
        file: FileId,
        splice: DeltaId,
        snapshot_names: &SnapshotNames,
    ) -> Option<Box<CachedWeave>> {
        if let FileId::Created(_) = file {
            return self.take_file_weave(file, None, snapshot_names).ok();
        }
        if self.tree.compute_state(file, &self.index).is_none() {
            self.check_out(&[splice]).ok()?;
        }
        let base = self.tree.compute_state(file, &self.index)?.base;
        self.take_file_weave(file, base, snapshot_names).ok()
    }
}
