//! Merged files: loading, reading and eviction.
//!
//! A file's weave comes from the cache, else from its snapshot, else from its base text.
//! [`super::replay`] adds the runs that it lacks when a read needs them.

use cdg_delta::limits::MAX_RUN_BYTES;
use cdg_delta::{FileId, REDACTION_PLACEHOLDER};
use cdg_graph::{Clock, DeltaId};
use cdg_text::Weave;

use super::history_limit::skip_oversized_files;
use super::map_items;
use super::snapshot_names::SnapshotNames;
use super::sweep::MIN_LOADED_BYTES;
use super::weave_cache::{CachedWeave, WeaveCache};
use crate::index::{FileRecord, Index};
use crate::tree::{BaseText, FileState};
use crate::unit::OffsetCache;
use crate::{Document, Error, Result, Source};

/// Smaller weaves take less time to merge and read than waking other threads does.
const MIN_PARALLEL_BYTES: usize = 256 << 10;
/// A file that is being edited is packed instead of evicted if it has grown by this much since its load.
const MIN_SPILLED_BYTES: usize = 1 << 20;

/// A read of more files than the cache holds keeps only the weaves from this size on, and those in use.
const MIN_RETAINED_BYTES: usize = 64 << 10;
const MAX_UNMEASURED_PAGE_COUNT: usize = 512;

impl<S: Source> Document<S> {
    /// Calls `read` with the weave of one file, which is complete for the versions `clocks`. If
    /// that finds the snapshot damaged, `read` is called again with a rebuilt weave.
    pub(crate) fn map_weave<T>(
        &mut self,
        state: &FileState,
        clocks: &[Clock],
        read: impl Fn(&Index, &mut Weave, &mut OffsetCache) -> Result<T>,
    ) -> Result<T> {
        let try_read = |document: &mut Self| {
            let mut cached = document.take_weave(state)?;
            let runs = cached.select_needed_runs(&document.index, clocks);
            document.queue_runs(std::slice::from_mut(&mut cached), runs, 1)?;
            document.update_head_view();
            document.attach_head_view(cached.file, &mut cached.weave);
            match read(&document.index, &mut cached.weave, &mut cached.offsets) {
                Err(error @ Error::DamagedSnapshot(_)) => Err(error),
                result => {
                    document.cache_weaves([cached]);
                    result
                }
            }
        };
        match try_read(self) {
            Err(Error::DamagedSnapshot(_)) => {
                self.reject_snapshot(state.entry.file);
                try_read(self)
            }
            result => result,
        }
    }

    /// As [`Self::map_weave`] for each of `states`, in parallel. Files share chunks, so the runs of
    /// all files whose weaves fit in the budget are loaded in one pass.
    pub(crate) fn map_weaves<T: Send>(
        &mut self,
        states: &[FileState],
        clocks: &[Clock],
        read: impl Fn(&Index, &FileState, &mut Weave, &mut OffsetCache) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let mut results: Vec<_> = states.iter().map(|_| None).collect();
        let (options, files) = (self.options, &self.index.files);
        let mut edited =
            (states.iter()).filter(|state| files.find_record(state.entry.file).is_some());
        let exceeds_cache = (edited.nth(options.get_weave_budget() / MIN_LOADED_BYTES)).is_some();
        if exceeds_cache {
            // Preparing would load the weaves again that this read drops.
            self.next_unprepared_run = self.index.runs.get_next_number();
        }
        // Unedited files are cheap to reload, and a large tree of them would evict the rest.
        let is_retained = |cached: &CachedWeave| {
            cached.weave.get_delta_count() > 0
                && (!exceeds_cache
                    || cached.is_live()
                    || cached.weave.get_total_bytes() >= MIN_RETAINED_BYTES
                    || cached.needs_snapshot(options))
        };
        self.visit_weave_groups_with_view(states, clocks, |document, mut group| {
            document.update_head_view();
            for (_, cached) in &mut group {
                document.attach_head_view(cached.file, &mut cached.weave);
            }
            let (index, is_parallel) = (&document.index, document.is_parallel_group(&group));
            let outputs = map_items(group, is_parallel, |(file_index, mut cached)| {
                let CachedWeave { weave, offsets, .. } = &mut *cached;
                (
                    file_index,
                    read(index, &states[file_index], weave, offsets),
                    cached,
                )
            });
            let mut weaves = Vec::new();
            for (file_index, result, cached) in outputs {
                if let Err(Error::DamagedSnapshot(_)) = result {
                    document.reject_snapshot(cached.file);
                    continue;
                }
                results[file_index] = Some(result?);
                weaves.extend(is_retained(&cached).then_some(cached));
            }
            document.cache_weaves(weaves);
            Ok(true)
        })?;
        let complete_result = |(result, state): (Option<T>, &FileState)| match result {
            Some(result) => Ok(result),
            None => self.map_weave(state, clocks, |index, weave, offsets| {
                read(index, state, weave, offsets)
            }),
        };
        results
            .into_iter()
            .zip(states)
            .map(complete_result)
            .collect()
    }

    /// Returns the size of the weaves that are merged at one time. With one thread, each file reuses the
    /// memory that the previous one has freed.
    pub(super) fn get_group_bytes(&self) -> usize {
        match self.options.is_parallel && rayon::current_num_threads() > 1 {
            true => self.options.get_step_bytes(),
            false => MIN_PARALLEL_BYTES,
        }
    }

    fn is_parallel_group(&self, group: &[(usize, Box<CachedWeave>)]) -> bool {
        let sizes = group
            .iter()
            .map(|(_, cached)| cached.weave.get_total_bytes());
        self.options.is_parallel && sizes.sum::<usize>() >= MIN_PARALLEL_BYTES
    }

    /// Takes a file's weave out of the cache, or loads it.
    pub(super) fn take_weave(&mut self, state: &FileState) -> Result<Box<CachedWeave>> {
        self.take_file_weave(state.entry.file, state.base, &SnapshotNames::default())
    }

    pub(super) fn take_file_weave(
        &mut self,
        file: FileId,
        base: Option<BaseText>,
        snapshot_names: &SnapshotNames,
    ) -> Result<Box<CachedWeave>> {
        if let Some(cached) = self
            .weaves
            .remove(file)
            .filter(|cached| cached.base == base)
        {
            return Ok(cached);
        }
        let weave = self.load_weave(file, base, snapshot_names)?;
        Ok(Box::new(CachedWeave {
            file,
            base,
            has_unknown_deltas: !weave.is_within_graph(&self.index.graph),
            loaded_bytes: weave.get_memory_bytes(),
            weave,
            offsets: OffsetCache::default(),
            later_runs: Default::default(),
            deferral_count: 0,
            merge_count: 0,
            last_clock: Clock::default(),
            replay_cost: 0,
            unspilled_bytes: 0,
        }))
    }

    fn load_weave(
        &mut self,
        file: FileId,
        base: Option<BaseText>,
        snapshot_names: &SnapshotNames,
    ) -> Result<Weave> {
        if self.options.reads_snapshots
            && !self.damaged_snapshots.remove(&file)
            && snapshot_names.may_contain(file)
            && let Some(weave) = self.load_snapshot(file, base)
        {
            return Ok(weave);
        }
        let Some(base) = base else {
            return Ok(Weave::new(""));
        };
        Ok(match self.loader.read_blob(&self.index, base.blob)? {
            Some(bytes) => Weave::new(&String::from_utf8_lossy(&bytes)),
            None => {
                let length = base.scalar_count.min(MAX_RUN_BYTES as u32) as usize;
                Weave::new(&REDACTION_PLACEHOLDER.to_string().repeat(length))
            }
        })
    }

    pub(super) fn insert_weave(&mut self, cached: Box<CachedWeave>) {
        let byte_count = cached.get_memory_bytes();
        // A read leaves a single insertion unmerged.
        let is_read = cached.merge_count > 0 && cached.weave.find_single_insertion().is_some();
        let is_pending = (cached.weave.has_unmerged_runs() && !is_read)
            || (!cached.is_live() && cached.needs_snapshot(self.options));
        let weaves = match is_pending {
            true => &mut self.weaves.pending,
            false => &mut self.weaves.others,
        };
        weaves.insert(cached.file, cached, byte_count);
    }

    /// Caches `weaves`, and evicts the files that exceed the budget. Files that wait for their merge or
    /// their snapshot may use the larger budget of a replay.
    pub(super) fn cache_weaves(&mut self, weaves: impl IntoIterator<Item = Box<CachedWeave>>) {
        let options = self.options;
        for mut cached in weaves {
            let budget = match cached.is_live() {
                true => options.get_weave_budget(),
                false => options.get_replay_budget(),
            };
            if cached.get_memory_bytes() > cached.loaded_bytes + budget / 2
                && self.spill_weave(&mut cached).is_err()
            {
                continue;
            }
            self.insert_weave(cached);
        }
        // The reads of several files share pages, so they get a larger budget than ingestion.
        if self.index_pages.lock_blocks().read_count > MAX_UNMEASURED_PAGE_COUNT {
            self.index_pages.lock_blocks().read_count = 0;
            self.index_bytes = self.index.limit_memory(options.get_replay_budget() / 2);
        }
        let WeaveCache {
            others, pending, ..
        } = &mut self.weaves;
        let (max_bytes, used_bytes) = (
            options.get_weave_budget(),
            self.index_bytes + pending.get_byte_count(),
        );
        let mut evicted = others.evict_to(max_bytes.saturating_sub(used_bytes).max(max_bytes / 4));
        evicted.extend(pending.evict_to(options.get_replay_budget()));
        // Replaying a few edits of a large file unpacks most of it again, so it stays in its packed form.
        let is_unpacked = |cached: &mut Box<CachedWeave>| {
            cached.is_live() && cached.get_memory_bytes() > cached.loaded_bytes + MIN_SPILLED_BYTES
        };
        for mut cached in Vec::from_iter(evicted.extract_if(.., is_unpacked)) {
            if self.spill_weave(&mut cached).is_ok() {
                self.insert_weave(cached);
            }
        }
        evicted.retain(|cached| cached.needs_snapshot(options));
        // A lost snapshot only costs a replay, so a full disk must not fail the read that evicts.
        self.save_weaves(&mut evicted).ok();
    }

    /// Lists the splices that replay treats as no-ops because they are out of range.
    pub fn list_invalid_deltas(&mut self) -> Result<Vec<DeltaId>> {
        let (clock, states) = self.list_edited_files(|_, _| true)?;
        let mut ids = skip_oversized_files(states, |states| {
            self.map_weaves(states, &[clock], |index, _, weave, _| {
                Ok(weave.list_invalid_deltas(&index.graph)?)
            })
        })?
        .concat();
        ids.retain(|&id| self.index.graph.contains(id));
        ids.sort_unstable();
        Ok(ids)
    }

    /// Returns the version of all deltas, and each file with splices that `is_selected`.
    /// That includes removed files and those of all branches.
    pub(crate) fn list_edited_files(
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
