//! Merged files: loading, replay, eviction and snapshots.
//!
//! A file's weave comes from the cache, else from its snapshot, else from its base text. The runs
//! that it lacks are then replayed on it, so a reader always sees every known run.
//!
//! A stored snapshot is one fingerprint block followed by the weave's own blocks.

use bytes::Bytes;
use cdg_delta::limits::MAX_BLOB_BYTES;
use cdg_delta::{FileId, REDACTION_PLACEHOLDER};
use cdg_graph::DeltaId;
use cdg_text::{SpliceRun, Weave};

use super::lru::LruMap;
use super::map_items;
use crate::index::{Index, RunRecord};
use crate::tree::{BaseText, FileState};
use crate::{Document, Options, Result, Source};

/// The expected growth of a weave for each delta. It sizes batches before bodies are decoded.
const ESTIMATED_BYTES_PER_DELTA: usize = 16;
/// Replaying this much inserted text costs about as much as replaying one more delta.
const BYTES_PER_REPLAY_UNIT: usize = 256;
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
    /// Calls `read` with the merged weave of one file.
    pub(crate) fn map_weave<T>(
        &mut self,
        state: &FileState,
        read: impl FnOnce(&Index, &mut Weave) -> T,
    ) -> Result<T> {
        let job = self.create_merge_job(state)?;
        let runs = self.load_splice_runs(&job.missing_runs)?;
        let mut cached = job.merge_runs(&self.index, runs);
        let result = read(&self.index, &mut cached.weave);
        self.cache_weave(cached);
        self.evict_weaves(self.options.weave_cache_bytes);
        Ok(result)
    }

    /// Calls `read` with the merged weave of each file, in parallel. Files are merged in batches
    /// that count toward the memory budget.
    pub(crate) fn map_weaves<T: Send>(
        &mut self,
        states: &[FileState],
        read: impl Fn(&Index, &FileState, &mut Weave) -> T + Sync,
    ) -> Result<Vec<T>> {
        let budget = self.options.weave_cache_bytes;
        let mut results = Vec::with_capacity(states.len());
        while results.len() < states.len() {
            let (mut jobs, mut batch_bytes) = (Vec::new(), 0);
            for state in &states[results.len()..] {
                let job = self.create_merge_job(state)?;
                batch_bytes += job.estimate_bytes();
                jobs.push(job);
                if batch_bytes >= budget / 2 {
                    break;
                }
            }
            self.evict_weaves(budget.saturating_sub(batch_bytes));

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
            let index = &self.index;
            let is_parallel = self.options.is_parallel && batch_bytes >= MIN_PARALLEL_BYTES;
            let outputs = map_items(jobs, is_parallel, |(runs, job): (_, MergeJob<'_>)| {
                let state = job.state;
                let mut cached = job.merge_runs(index, runs);
                (read(index, state, &mut cached.weave), cached)
            });
            for (result, cached) in outputs {
                results.push(result);
                // Unedited files are cheap to reload, and a large tree of them would evict the rest.
                if cached.merged_run_count > 0 {
                    self.cache_weave(cached);
                }
            }
        }
        self.evict_weaves(budget);
        Ok(results)
    }

    fn create_merge_job<'a>(&mut self, state: &'a FileState) -> Result<MergeJob<'a>> {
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
        cached.merged_run_count = runs.len();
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
        let mut evicted = self.weaves.evict_to(max_bytes);
        // A lost snapshot only costs a replay, so a full disk must not fail the read that evicts.
        write_snapshots(
            evicted.iter_mut(),
            &self.index,
            self.options,
            &mut self.loader.source,
        )
        .ok();
    }

    /// Writes a snapshot of each loaded file that has replayed at least
    /// [`Options::snapshot_interval`] deltas. Returns the number of snapshots written.
    pub fn save_snapshots(&mut self) -> Result<usize> {
        write_snapshots(
            self.weaves.values_mut(),
            &self.index,
            self.options,
            &mut self.loader.source,
        )
    }

    /// Merges every file that has at least [`Options::snapshot_interval`] deltas, on any branch,
    /// and then calls [`Self::save_snapshots`].
    pub fn update_snapshots(&mut self) -> Result<usize> {
        let states = self.list_edited_files(self.options.snapshot_interval)?;
        self.map_weaves(&states, |_, _, _| ())?;
        self.save_snapshots()
    }

    /// Lists the splices that replay treats as no-ops because they are out of range.
    pub fn list_invalid_deltas(&mut self) -> Result<Vec<DeltaId>> {
        let states = self.list_edited_files(1)?;
        let mut ids = self
            .map_weaves(&states, |_, _, weave| weave.list_invalid_deltas().to_vec())?
            .concat();
        ids.retain(|&id| self.index.graph.contains(id));
        ids.sort_unstable();
        Ok(ids)
    }

    /// Lists the files of all branches with at least `min_splice_count` splices, removed ones too.
    pub(crate) fn list_edited_files(&mut self, min_splice_count: u64) -> Result<Vec<FileState>> {
        self.check_out(&self.index.graph.get_frontier())?;
        let records = self.index.files.list_records().iter();
        let records = records.filter(|record| record.splice_count >= min_splice_count.max(1));
        Ok(records
            .filter_map(|record| self.tree.compute_state(record.id, &self.index))
            .collect())
    }
}

impl MergeJob<'_> {
    fn estimate_bytes(&self) -> usize {
        let delta_count: usize = self
            .missing_runs
            .iter()
            .map(|run| run.delta_count as usize)
            .sum();
        self.cached.weave.get_memory_bytes() + delta_count * ESTIMATED_BYTES_PER_DELTA
    }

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

/// Writes those of `weaves` whose replay cost has reached the interval, and returns their number.
fn write_snapshots<'a>(
    weaves: impl Iterator<Item = &'a mut Box<CachedWeave>>,
    index: &Index,
    options: Options,
    source: &mut impl Source,
) -> Result<usize> {
    let mut weaves: Vec<_> = weaves
        .filter(|cached| cached.replay_cost >= options.snapshot_interval.max(1))
        .collect();
    if weaves.is_empty() {
        return Ok(0);
    }
    let snapshots = map_items(weaves.iter_mut().collect(), options.is_parallel, |cached| {
        let mut blocks = vec![compute_fingerprint(index, cached.file, cached.base)];
        blocks.extend(cached.weave.encode_snapshot());
        (cached.file, blocks)
    });
    source.write_snapshots(snapshots, index.redactions.ids.len())?;
    for cached in &mut weaves {
        cached.replay_cost = 0;
    }
    Ok(weaves.len())
}
