//! Merged files: loading, replay, eviction and snapshots.
//!
//! A file's weave comes from the cache, else from its snapshot, else from its base text. The runs
//! that it lacks are replayed on it when a read needs one of them.
//!
//! A stored snapshot is one fingerprint block followed by the weave's own blocks.

use bytes::Bytes;
use cdg_delta::limits::MAX_BLOB_BYTES;
use cdg_delta::{FileId, REDACTION_PLACEHOLDER};
use cdg_graph::{Clock, DeltaId};
use cdg_text::{SpliceRun, Weave};

use super::batches::{Batch, plan_batches};
use super::lru::LruMap;
use super::map_items;
use crate::index::{Index, RunRecord};
use crate::tree::{BaseText, FileState};
use crate::{Document, Options, Result, Source};

/// Replaying this much inserted text costs about as much as replaying one more delta.
const BYTES_PER_REPLAY_UNIT: usize = 256;
/// Each read checks the runs whose merge is deferred, so their number is bounded.
const MAX_DEFERRED_RUN_COUNT: usize = 16_384;
/// A smaller batch takes less time to merge and read than waking other threads does.
const MIN_PARALLEL_BYTES: usize = 256 << 10;

pub(crate) type WeaveCache = LruMap<FileId, Box<CachedWeave>>;

pub(crate) struct CachedWeave {
    file: FileId,
    base: Option<BaseText>,
    weave: Weave,
    /// The number of the file's splice series at the last merge.
    merged_run_count: usize,
    /// The work, in deltas, of rebuilding the weave from the stored snapshot.
    replay_cost: u64,
}

/// What a read of many files does with the weaves that exceed the memory budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overflow {
    /// Writes their snapshots, so that the next read does not merge them again.
    Save,
    /// Drops them. This read ends sooner, and [`Document::update_snapshots`] merges them again.
    Discard,
}

/// A weave, taken out of the cache, and the runs that it lacks.
struct MergeJob<'a> {
    state: &'a FileState,
    cached: Box<CachedWeave>,
    missing_runs: Vec<RunRecord>,
}

/// Identifies the inputs of a snapshot, other than runs, so that a stale one is never used.
fn compute_fingerprint(index: &Index, file: FileId, base: Option<BaseText>) -> Bytes {
    let mut hasher = blake3::Hasher::new();
    hasher.update(file.to_string().as_bytes());
    if let Some(base) = base {
        hasher
            .update(&base.blob.0)
            .update(&base.scalar_count.to_le_bytes());
        hasher.update(&[index.redactions.blobs.contains(&base.blob).into()]);
    }
    for redaction in index.redactions.files.get(&file).into_iter().flatten() {
        hasher.update(redaction.to_string().as_bytes());
    }
    Bytes::copy_from_slice(hasher.finalize().as_bytes())
}

impl<S: Source> Document<S> {
    /// Calls `read` with the weave of one file, which is complete for the versions `clocks`.
    pub(crate) fn map_weave<T>(
        &mut self,
        state: &FileState,
        clocks: &[Clock],
        read: impl FnOnce(&Index, &mut Weave) -> T,
    ) -> Result<T> {
        let job = self.create_merge_job(state, clocks)?;
        let runs = self.load_splice_runs(&job.missing_runs)?;
        let mut cached = job.merge_runs(&self.index, runs);
        let result = read(&self.index, &mut cached.weave);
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
        read: impl Fn(&Index, &FileState, &mut Weave) -> T + Sync,
    ) -> Result<Vec<T>> {
        let options = self.options;
        let mut results: Vec<_> = states.iter().map(|_| None).collect();
        let mut batches = plan_batches(&self.index, states, options.weave_cache_bytes);
        while let Some(Batch {
            file_indexes,
            byte_count,
        }) = batches.pop()
        {
            let jobs = file_indexes
                .iter()
                .map(|&file_index| self.create_merge_job(&states[file_index], &[clock]));
            let jobs = jobs.collect::<Result<Vec<_>>>()?;
            self.evict_weaves(options.weave_cache_bytes.saturating_sub(byte_count));
            let missing_runs: Vec<_> = jobs
                .iter()
                .flat_map(|job| &job.missing_runs)
                .copied()
                .collect();
            let mut runs = self.load_splice_runs(&missing_runs)?.into_iter();
            let jobs = jobs
                .into_iter()
                .map(move |job| (runs.by_ref().take(job.missing_runs.len()).collect(), job))
                .collect();

            let (index, is_cached) = (&self.index, batches.is_empty());
            let is_parallel = options.is_parallel && byte_count >= MIN_PARALLEL_BYTES;
            let outputs = map_items(jobs, is_parallel, |(runs, job): (_, MergeJob<'_>)| {
                let state = job.state;
                let mut cached = job.merge_runs(index, runs);
                let result = read(index, state, &mut cached.weave);
                let is_saved =
                    !is_cached && overflow == Overflow::Save && cached.needs_snapshot(options);
                (
                    result,
                    is_saved.then(|| cached.encode_snapshot(index)),
                    is_cached.then_some(cached),
                )
            });
            let mut snapshots = Vec::new();
            for (file_index, (result, snapshot, cached)) in file_indexes.into_iter().zip(outputs) {
                results[file_index] = Some(result);
                snapshots.extend(snapshot);
                // Unedited files are cheap to reload, and a large tree of them would evict the rest.
                if let Some(cached) = cached.filter(|cached| cached.weave.get_run_count() > 0) {
                    self.cache_weave(cached);
                }
            }
            self.spill_snapshots(snapshots);
        }
        self.evict_weaves(options.weave_cache_bytes);
        Ok(results.into_iter().flatten().collect())
    }

    fn create_merge_job<'a>(
        &mut self,
        state: &'a FileState,
        clocks: &[Clock],
    ) -> Result<MergeJob<'a>> {
        let (file, base) = (state.entry.file, state.base);
        let mut cached = match self
            .weaves
            .remove(file)
            .filter(|cached| cached.base == base)
        {
            Some(cached) => cached,
            None => {
                let weave = self.load_weave(file, base)?;
                Box::new(CachedWeave {
                    file,
                    base,
                    weave,
                    merged_run_count: 0,
                    replay_cost: 0,
                })
            }
        };
        let runs = self
            .index
            .files
            .find_record(file)
            .map_or(&[][..], |record| &record.splice_runs);
        // The last merged series may have grown since. The missing runs of a series are a suffix.
        let mut missing_runs = Vec::new();
        for &series in &runs[cached.merged_run_count.saturating_sub(1)..] {
            let start = missing_runs.len();
            let latest_runs = self.index.runs[series].list_runs().rev();
            missing_runs
                .extend(latest_runs.take_while(|run| !cached.weave.contains_run(run.get_id())));
            missing_runs[start..].reverse();
        }
        // Reading the past, or another branch, must not pay for newer runs. If any run is needed,
        // all are merged, because one replay of many runs is faster than several replays.
        let is_needed = |run: &RunRecord| {
            clocks
                .iter()
                .any(|&clock| self.index.graph.includes(clock, run.get_id()))
        };
        if !(1..=MAX_DEFERRED_RUN_COUNT).contains(&missing_runs.len())
            || missing_runs.iter().any(is_needed)
        {
            cached.merged_run_count = runs.len();
        } else {
            missing_runs.clear();
        }
        Ok(MergeJob {
            state,
            cached,
            missing_runs,
        })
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

    /// Returns `None` if the snapshot is absent, unreadable, stale or damaged.
    fn load_snapshot(&mut self, file: FileId, base: Option<BaseText>) -> Option<Weave> {
        if !self.options.reads_snapshots
            || self.index.files.find_record(file)?.splice_runs.is_empty()
        {
            return None;
        }
        let mut blocks = self.loader.source.read_snapshot(file).ok()??.into_iter();
        blocks
            .next()
            .filter(|block| *block == compute_fingerprint(&self.index, file, base))?;
        Weave::decode_snapshot(blocks.collect()).ok()
    }

    fn load_splice_runs(&mut self, runs: &[RunRecord]) -> Result<Vec<SpliceRun>> {
        let bodies = self.loader.load_bodies(&self.index, runs)?;
        Ok(runs
            .iter()
            .zip(bodies)
            .map(|(record, body)| SpliceRun {
                id: record.get_id(),
                count: record.delta_count,
                body,
            })
            .collect())
    }

    fn cache_weave(&mut self, cached: Box<CachedWeave>) {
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

    fn spill_snapshots(&mut self, snapshots: Vec<(FileId, Vec<Bytes>)>) {
        if !snapshots.is_empty() {
            // A lost snapshot only costs a replay, so a full disk must not fail the read that evicts.
            self.loader
                .source
                .write_snapshots(snapshots, self.index.redactions.ids.len())
                .ok();
        }
    }

    /// Writes a snapshot of each loaded file that has replayed at least
    /// [`Options::snapshot_interval`] deltas. Returns the number of snapshots written.
    pub fn save_snapshots(&mut self) -> Result<usize> {
        let (index, options) = (&self.index, self.options);
        let mut weaves: Vec<_> = self
            .weaves
            .values_mut()
            .filter(|cached| cached.needs_snapshot(options))
            .collect();
        if !weaves.is_empty() {
            let snapshots = map_items(weaves.iter_mut().collect(), options.is_parallel, |cached| {
                cached.encode_snapshot(index)
            });
            self.loader
                .source
                .write_snapshots(snapshots, index.redactions.ids.len())?;
        }
        for cached in &mut weaves {
            cached.replay_cost = 0;
        }
        Ok(weaves.len())
    }

    /// Merges every file that has at least [`Options::snapshot_interval`] deltas, on any branch,
    /// and then calls [`Self::save_snapshots`].
    pub fn update_snapshots(&mut self) -> Result<usize> {
        self.map_edited_files(self.options.snapshot_interval, |_| ())?;
        self.save_snapshots()
    }

    /// Lists the splices that replay treats as no-ops because they are out of range.
    pub fn list_invalid_deltas(&mut self) -> Result<Vec<DeltaId>> {
        let mut ids = self
            .map_edited_files(1, |weave| weave.list_invalid_deltas().to_vec())?
            .concat();
        ids.retain(|&id| self.index.graph.contains(id));
        ids.sort_unstable();
        Ok(ids)
    }

    /// Reads the fully merged weave of each file with at least `min_splice_count` splices. That
    /// includes removed files and those of all branches.
    fn map_edited_files<T: Send>(
        &mut self,
        min_splice_count: u64,
        read: impl Fn(&Weave) -> T + Sync,
    ) -> Result<Vec<T>> {
        let clock = self.check_out(&self.index.graph.get_frontier())?;
        let records = self.index.files.list_records().iter();
        let records = records.filter(|record| record.splice_count >= min_splice_count.max(1));
        let states: Vec<_> = records
            .filter_map(|record| self.tree.compute_state(record.id, &self.index))
            .collect();
        self.map_weaves(&states, clock, Overflow::Save, |_, _, weave| read(weave))
    }
}

impl MergeJob<'_> {
    fn merge_runs(mut self, index: &Index, runs: Vec<SpliceRun>) -> Box<CachedWeave> {
        if !runs.is_empty() {
            self.cached.weave.merge_runs(&index.graph, &runs);
        }
        for run in runs {
            self.cached.replay_cost +=
                u64::from(run.count) + (run.body.get_byte_count() / BYTES_PER_REPLAY_UNIT) as u64;
        }
        self.cached
    }
}

impl CachedWeave {
    fn needs_snapshot(&self, options: Options) -> bool {
        self.replay_cost >= options.snapshot_interval.max(1)
    }

    fn encode_snapshot(&self, index: &Index) -> (FileId, Vec<Bytes>) {
        let mut blocks = vec![compute_fingerprint(index, self.file, self.base)];
        blocks.extend(self.weave.encode_snapshot());
        (self.file, blocks)
    }
}
