//! Merged files: loading, replay and eviction.
//!
//! A file's weave comes from the cache, else from its snapshot, else from its base text. The runs
//! that it lacks are replayed on it when a read needs them.

use std::sync::atomic::{AtomicUsize, Ordering};

use cdg_delta::limits::MAX_BLOB_BYTES;
use cdg_delta::{FileId, REDACTION_PLACEHOLDER};
use cdg_graph::{Clock, DeltaId};
use cdg_text::{SpliceRun, Weave};

use super::batches::plan_batches;
use super::history_limit::skip_oversized_files;
use super::lru::LruMap;
use super::map_items;
use super::snapshots::EncodedSnapshot;
use crate::index::{FileRecord, Index, RunNumber, RunRecord};
use crate::tree::{BaseText, FileState};
use crate::unit::OffsetCache;
use crate::{Document, Result, Source};

/// Replaying this much inserted text costs about as much as replaying one more delta.
const BYTES_PER_REPLAY_UNIT: usize = 256;
/// Each read checks the runs whose merge is deferred, so after this many reads they are merged.
const MAX_DEFERRAL_COUNT: u32 = 32;

pub(crate) type WeaveCache = LruMap<FileId, Box<CachedWeave>>;

pub(crate) struct CachedWeave {
    pub file: FileId,
    pub base: Option<BaseText>,
    pub weave: Weave,
    offsets: OffsetCache,
    /// The weave has this many of the file's first series, though the last may have grown.
    merged_series_count: usize,
    /// The number of reads since the weave last had all series.
    deferral_count: u32,
    /// The last version read. The weave has all of its runs.
    last_clock: Clock,
    /// The work, in deltas, of rebuilding the weave from the stored snapshot.
    pub replay_cost: u64,
}

/// What a read of many files does with the weaves that exceed the memory budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overflow {
    /// Writes their snapshots, so that the next read does not merge them again.
    Save,
    /// Drops them. This read ends sooner, and [`Document::update_snapshots`] merges them again.
    Discard,
    /// Writes the snapshot of every changed weave and keeps none, for files that are not read again.
    /// The caller has planned the files as one batch.
    SaveAll,
}

impl<S: Source> Document<S> {
    /// Calls `read` with the weave of one file, which is complete for the versions `clocks`. If
    /// that finds the snapshot damaged, `read` is called again with a rebuilt weave.
    pub(crate) fn map_weave<T>(
        &mut self,
        state: &FileState,
        clocks: &[Clock],
        read: impl Fn(&Index, &mut Weave, &mut OffsetCache) -> T,
    ) -> Result<T> {
        let (mut cached, missing_series) = self.plan_merge(state, clocks)?;
        let runs = self
            .loader
            .load_splice_runs(&self.index, vec![missing_series])?
            .remove(0);
        cached.check_capacity(&self.options, &runs)?;
        cached.merge_runs(&self.index, runs);
        let result = read(&self.index, &mut cached.weave, &mut cached.offsets);
        if cached.weave.check_intact().is_err() {
            self.reject_snapshot(cached.file);
            return self.map_weave(state, clocks, read);
        }
        self.cache_weave(cached);
        self.evict_weaves(self.options.weave_cache_bytes);
        Ok(result)
    }

    /// Calls `read` with the weave of each file, which is complete for the version `clock`.
    ///
    /// Files are merged largest first, in parallel batches that fit the memory budget. Only the last
    /// batch is cached. The other weaves are freed as soon as they are read, so that the next merge
    /// reuses their memory.
    pub(crate) fn map_weaves<T: Send>(
        &mut self,
        states: &[FileState],
        clock: Clock,
        overflow: Overflow,
        read: impl Fn(&Index, &FileState, &mut Weave, &mut OffsetCache) -> T + Sync,
    ) -> Result<Vec<T>> {
        let options = self.options;
        let mut results: Vec<_> = states.iter().map(|_| None).collect();
        let max_batch_bytes = match overflow {
            Overflow::SaveAll => usize::MAX,
            Overflow::Save | Overflow::Discard => options.weave_cache_bytes,
        };
        let mut batches = plan_batches(&self.index, states, max_batch_bytes);
        while let Some(batch) = batches.pop() {
            let is_parallel = options.is_parallel && batch.is_parallel();
            let (file_indexes, byte_count) = (batch.file_indexes, batch.byte_count);
            let weaves = file_indexes
                .iter()
                .map(|&file_index| self.plan_merge(&states[file_index], &[clock]));
            let (weaves, missing_series): (Vec<_>, Vec<_>) = weaves.collect::<Result<_>>()?;
            self.evict_weaves(options.weave_cache_bytes.saturating_sub(byte_count));
            let runs = self.loader.load_splice_runs(&self.index, missing_series)?;
            for (cached, runs) in weaves.iter().zip(&runs) {
                cached.check_capacity(&options, runs)?;
            }
            let jobs = file_indexes.iter().zip(weaves).zip(runs).collect();

            let (index, kept_bytes) = (&self.index, AtomicUsize::new(0));
            let outputs = map_items(jobs, is_parallel, |((&file_index, mut cached), runs)| {
                cached.merge_runs(index, runs);
                let result = read(
                    index,
                    &states[file_index],
                    &mut cached.weave,
                    &mut cached.offsets,
                );
                // Large splices make weaves much larger than the batch's estimate.
                let is_kept = batches.is_empty()
                    && overflow != Overflow::SaveAll
                    && kept_bytes.fetch_add(cached.weave.get_memory_bytes(), Ordering::Relaxed)
                        <= options.weave_cache_bytes;
                let is_saved = match overflow {
                    Overflow::Save => !is_kept && cached.needs_snapshot(options),
                    Overflow::Discard => false,
                    Overflow::SaveAll => !cached.matches_snapshot(),
                };
                (
                    cached.weave.check_intact().ok().map(|()| result),
                    is_saved.then(|| cached.encode_snapshot(index)),
                    is_kept.then_some(cached),
                )
            });
            let mut snapshots = Vec::new();
            for (file_index, (result, snapshot, cached)) in file_indexes.into_iter().zip(outputs) {
                results[file_index] = result;
                snapshots.extend(snapshot);
                // Unedited files are cheap to reload, and a large tree of them would evict the rest.
                if let Some(cached) = cached.filter(|cached| cached.weave.get_delta_count() > 0) {
                    self.cache_weave(cached);
                }
            }
            self.spill_snapshots(snapshots);
        }
        self.enforce_weave_budget(overflow);
        let complete_result = |(result, state): (Option<T>, &FileState)| match result {
            Some(result) => Ok(result),
            None => {
                self.reject_snapshot(state.entry.file);
                self.map_weave(state, &[clock], |index, weave, offsets| {
                    read(index, state, weave, offsets)
                })
            }
        };
        results
            .into_iter()
            .zip(states)
            .map(complete_result)
            .collect()
    }

    pub(super) fn enforce_weave_budget(&mut self, overflow: Overflow) {
        let max_bytes = self.options.weave_cache_bytes;
        match overflow {
            Overflow::Save | Overflow::SaveAll => self.evict_weaves(max_bytes),
            Overflow::Discard => drop(self.weaves.evict_to(max_bytes)),
        }
    }

    /// Takes a file's weave out of the cache, or loads it.
    pub(super) fn take_weave(&mut self, state: &FileState) -> Result<Box<CachedWeave>> {
        let (file, base) = (state.entry.file, state.base);
        if let Some(cached) = self
            .weaves
            .remove(file)
            .filter(|cached| cached.base == base)
        {
            return Ok(cached);
        }
        let mut cached = Box::new(CachedWeave {
            file,
            base,
            weave: self.load_weave(file, base)?,
            offsets: OffsetCache::default(),
            merged_series_count: 0,
            deferral_count: 0,
            last_clock: Clock::default(),
            replay_cost: 0,
        });
        cached.merged_series_count = cached.count_merged_series(&self.index);
        Ok(cached)
    }

    /// Takes a file's weave, and lists the series to merge into it for the versions `clocks`.
    fn plan_merge(
        &mut self,
        state: &FileState,
        clocks: &[Clock],
    ) -> Result<(Box<CachedWeave>, Vec<RunRecord>)> {
        let mut cached = self.take_weave(state)?;
        let Some(&new_clock) = clocks.iter().rfind(|&&clock| clock != cached.last_clock) else {
            return Ok((cached, Vec::new()));
        };
        cached.last_clock = new_clock;
        let series_count = cached.list_series(&self.index).len();
        let mut missing_series = Vec::with_capacity(series_count - cached.merged_series_count);
        missing_series.extend(cached.list_missing_series(&self.index));
        // Reading the past, or another branch, must not pay for the runs outside its version.
        let missing_count = missing_series.len();
        if cached.deferral_count < MAX_DEFERRAL_COUNT
            && !self.index.graph.is_latest(new_clock, missing_count)
        {
            missing_series.retain(|series| {
                clocks
                    .iter()
                    .any(|&clock| self.index.graph.includes(clock, series.get_id()))
            });
        }
        if missing_series.len() == missing_count {
            cached.merged_series_count = series_count;
            cached.deferral_count = 0;
            if self.prepared.take_overlay(cached.file).get_memory_bytes() > 0 {
                self.prepared.cancel_steps(&self.index);
            }
        } else {
            cached.deferral_count += 1;
        }
        Ok((cached, missing_series))
    }

    fn load_weave(&mut self, file: FileId, base: Option<BaseText>) -> Result<Weave> {
        if let Some(weave) = self.load_snapshot(file, base) {
            return Ok(weave);
        }
        let Some(base) = base else {
            return Ok(Weave::new(""));
        };
        Ok(match self.loader.read_blob(&self.index, base.blob)? {
            Some(bytes) => Weave::new(&String::from_utf8_lossy(&bytes)),
            None => Weave::new(
                &REDACTION_PLACEHOLDER
                    .to_string()
                    .repeat(base.scalar_count.min(MAX_BLOB_BYTES as u32) as usize),
            ),
        })
    }

    pub(super) fn cache_weave(&mut self, cached: Box<CachedWeave>) {
        if cached.weave.check_intact().is_err() {
            return self.reject_snapshot(cached.file);
        }
        let byte_count = size_of::<CachedWeave>() + cached.weave.get_memory_bytes();
        self.weaves.insert(cached.file, cached, byte_count);
    }

    fn evict_weaves(&mut self, max_bytes: usize) {
        let (index, options) = (&self.index, self.options);
        let mut evicted = self.weaves.evict_to(max_bytes);
        evicted.retain(|cached| cached.needs_snapshot(options));
        let snapshots = map_items(evicted, options.is_parallel, |cached| {
            cached.encode_snapshot(index)
        });
        self.spill_snapshots(snapshots);
    }

    fn spill_snapshots(&mut self, snapshots: Vec<EncodedSnapshot>) {
        // A lost snapshot only costs a replay, so a full disk must not fail the read that evicts.
        self.write_snapshots(snapshots).ok();
    }

    /// Lists the splices that replay treats as no-ops because they are out of range.
    pub fn list_invalid_deltas(&mut self) -> Result<Vec<DeltaId>> {
        let (clock, states) = self.list_edited_files(|_, _| true)?;
        let mut ids = skip_oversized_files(states, |states| {
            self.map_weaves(states, clock, Overflow::Save, |_, _, weave, _| {
                weave.list_invalid_deltas().to_vec()
            })
        })?
        .concat();
        ids.retain(|&id| self.index.graph.contains(id));
        ids.sort_unstable();
        Ok(ids)
    }

    /// Returns the version of all deltas, and each file with splices that `is_selected`.
    /// That includes removed files and those of all branches.
    pub(super) fn list_edited_files(
        &mut self,
        is_selected: impl Fn(&Index, &FileRecord) -> bool,
    ) -> Result<(Clock, Vec<FileState>)> {
        let clock = self.check_out(&self.index.graph.get_frontier())?;
        let records = self.index.files.list_records().iter();
        let records =
            records.filter(|record| record.splice_count > 0 && is_selected(&self.index, record));
        let states: Vec<_> = records
            .filter_map(|record| self.tree.compute_state(record.id, &self.index))
            .collect();
        Ok((clock, states))
    }
}

impl CachedWeave {
    fn list_series<'a>(&self, index: &'a Index) -> &'a [RunNumber] {
        let record = index.files.find_record(self.file);
        record.map_or(&[], |record| &record.splice_runs)
    }

    /// Returns a number of first series that the weave has, and visits only the later ones.
    fn count_merged_series(&self, index: &Index) -> usize {
        let delta_count = self.weave.get_delta_count();
        let record = index.files.find_record(self.file);
        let Some(record) =
            record.filter(|_| delta_count > 0 && self.weave.is_within_graph(&index.graph))
        else {
            return 0;
        };
        let mut missing_count = record.splice_count.wrapping_sub(delta_count);
        let mut series = &record.splice_runs[..];
        while missing_count != 0
            && let Some(&last) = series.split_off_last()
        {
            let missing = index.runs[last].get_suffix(|id| !self.weave.contains_run(id));
            missing_count =
                missing_count.wrapping_sub(missing.map_or(0, |runs| runs.delta_count.into()));
        }
        series.len()
    }

    /// Lists the file's unmerged series, on all branches, ancestors first.
    pub(super) fn list_missing_series(
        &self,
        index: &Index,
    ) -> impl DoubleEndedIterator<Item = RunRecord> {
        // The last merged series may have grown since. The missing runs of a series are a suffix.
        let unchecked_series =
            &self.list_series(index)[self.merged_series_count.saturating_sub(1)..];
        unchecked_series
            .iter()
            .filter_map(|&series| index.runs[series].get_suffix(|id| !self.weave.contains_run(id)))
    }

    /// Returns true only if the weave has all runs of the version `clock`.
    pub(super) fn is_merged_at(&self, clock: Clock) -> bool {
        self.last_clock == clock
    }

    pub(super) fn matches_snapshot(&self) -> bool {
        self.replay_cost == 0
    }

    pub(super) fn merge_runs(&mut self, index: &Index, runs: Vec<SpliceRun>) {
        if !runs.is_empty() {
            self.weave.merge_runs(&index.graph, &runs);
        }
        for run in runs {
            self.replay_cost +=
                u64::from(run.count) + (run.body.get_byte_count() / BYTES_PER_REPLAY_UNIT) as u64;
        }
    }
}
