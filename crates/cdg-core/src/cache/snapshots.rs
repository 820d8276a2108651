//! Loads and saves the snapshots of weaves.
//!
//! A stored snapshot is the weave's own blocks followed by one fingerprint block. Blocks are
//! verified on demand, so any read or encoding can find damage. It then drops the weave, and the
//! file's next load replays the deltas.

use bytes::Bytes;
use cdg_delta::{DecodeError, FileId};
use cdg_text::Weave;
use rustc_hash::FxHashSet;

use super::batches::plan_batches;
use super::history_limit::skip_oversized_files;
use super::map_items;
use super::weaves::{CachedWeave, Overflow};
use crate::index::{FileRecord, Index, RunNumber};
use crate::tree::BaseText;
use crate::{Document, Options, Result, Source};

/// Storing a snapshot takes about as long as encoding a weave of this size.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 64 << 10;
/// Files share chunks, so each step of a pass over all files may decompress every chunk.
const STEP_BYTES_PER_THREAD: usize = 16 << 20;
/// A step holds the bodies of all its runs, so it does not grow with more threads than this.
const MAX_STEP_THREAD_COUNT: usize = 8;
/// Runs that are this many positions apart are probably in different chunks.
const CHUNK_RUN_COUNT: u64 = 512;
/// What a file is charged, in replayed deltas, for each chunk that it needs.
const CHUNK_REPLAY_COST: u64 = 256;

pub(super) type EncodedSnapshot = (FileId, Result<Vec<Bytes>, DecodeError>);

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

fn estimate_replay_cost(index: &Index, record: &FileRecord) -> u64 {
    let get_chunk = |&series: &RunNumber| index.runs[series].position / CHUNK_RUN_COUNT;
    let chunks = record
        .splice_runs
        .chunk_by(|left, right| get_chunk(left) == get_chunk(right));
    record.splice_count + chunks.count() as u64 * CHUNK_REPLAY_COST
}

impl<S: Source> Document<S> {
    /// Returns `None` if the snapshot is absent, stale or known to be damaged.
    pub(super) fn load_snapshot(&mut self, file: FileId, base: Option<BaseText>) -> Option<Weave> {
        if !self.options.reads_snapshots
            || self.damaged_snapshots.remove(&file)
            || self.index.files.find_record(file)?.splice_runs.is_empty()
        {
            return None;
        }
        let (blocks, mut fingerprint) = (self.loader.source.open_snapshot(file)?, Vec::new());
        blocks.read_block(blocks.get_block_count().checked_sub(1)?, &mut fingerprint)?;
        if fingerprint != compute_fingerprint(&self.index, file, base) {
            return None;
        }
        Weave::decode_snapshot(blocks, base.is_some()).ok()
    }

    /// Drops the weave of `file`, and makes its next load ignore the snapshot.
    pub(super) fn reject_snapshot(&mut self, file: FileId) {
        self.weaves.remove(file);
        self.damaged_snapshots.insert(file);
    }

    pub(super) fn write_snapshots(&mut self, snapshots: Vec<EncodedSnapshot>) -> Result<()> {
        let mut valid_snapshots = Vec::new();
        for (file, blocks) in snapshots {
            match blocks {
                Ok(blocks) => valid_snapshots.push((file, blocks)),
                Err(_) => self.reject_snapshot(file),
            }
        }
        if !valid_snapshots.is_empty() {
            let redaction_count = self.get_redaction_count();
            self.loader
                .source
                .write_snapshots(valid_snapshots, redaction_count)?;
        }
        Ok(())
    }

    /// Writes a snapshot of each loaded file that is due according to [`Options::snapshot_interval`].
    /// Returns the number of snapshots written.
    pub fn save_snapshots(&mut self) -> Result<usize> {
        self.save_costliest_snapshots(usize::MAX)
    }

    /// As [`Self::save_snapshots`], but only for the `max_count` files that have replayed the most
    /// for their size. The cost of a snapshot follows the size, and its gain the replayed deltas.
    pub fn save_costliest_snapshots(&mut self, max_count: usize) -> Result<usize> {
        let (index, options) = (&self.index, self.options);
        let mut weaves: Vec<_> = self
            .weaves
            .values_mut()
            .filter(|cached| cached.needs_snapshot(options))
            .collect();
        weaves.sort_by_cached_key(|cached| {
            let byte_count = SNAPSHOT_OVERHEAD_BYTES + cached.weave.get_total_bytes() as u64;
            byte_count / cached.replay_cost
        });
        weaves.truncate(max_count);
        let files: FxHashSet<_> = weaves.iter().map(|cached| cached.file).collect();
        let snapshots = map_items(weaves, options.is_parallel, |cached| {
            cached.encode_snapshot(index)
        });
        self.write_snapshots(snapshots)?;
        let mut reloaded_files = Vec::new();
        for cached in self.weaves.values_mut() {
            if files.contains(&cached.file) {
                cached.replay_cost = 0;
                reloaded_files.extend(cached.weave.is_backed_by_snapshot().then_some(cached.file));
            }
        }
        // Loading the new snapshot takes less time than scanning the edited blocks again and again.
        for file in reloaded_files {
            self.weaves.remove(file);
        }
        Ok(files.len())
    }

    /// Merges every file whose replay costs at least [`Options::snapshot_interval`] deltas, on any
    /// branch, and brings its snapshot up to date. The merged files are not cached.
    ///
    /// It proceeds in steps, smallest files first, and returns false as soon as `should_continue` does.
    pub fn update_snapshots(&mut self, should_continue: impl Fn() -> bool) -> Result<bool> {
        let interval = self.options.snapshot_interval;
        let (clock, states) = self.list_edited_files(|index, record| {
            record.splice_count >= interval || estimate_replay_cost(index, record) >= interval
        })?;
        let thread_count = if self.options.is_parallel {
            rayon::current_num_threads()
        } else {
            1
        };
        let step_bytes = thread_count.min(MAX_STEP_THREAD_COUNT) * STEP_BYTES_PER_THREAD;
        for batch in plan_batches(&self.index, &states, step_bytes) {
            if !should_continue() {
                return Ok(false);
            }
            let step = Vec::from_iter(
                batch
                    .file_indexes
                    .iter()
                    .map(|&index| states[index].clone()),
            );
            skip_oversized_files(step, |states| {
                self.map_weaves(states, clock, Overflow::SaveAll, |_, _, _, _| ())
            })?;
        }
        self.save_snapshots()?;
        Ok(true)
    }
}

impl CachedWeave {
    pub(super) fn needs_snapshot(&self, options: Options) -> bool {
        // Saving costs time in proportion to the whole weave, however little of it has changed.
        let size_factor = 1 + (self.weave.get_total_bytes() >> 20) as u64;
        self.replay_cost >= options.snapshot_interval.max(1).saturating_mul(size_factor)
    }

    pub(super) fn encode_snapshot(&self, index: &Index) -> EncodedSnapshot {
        let mut result = self.weave.encode_snapshot();
        if let Ok(blocks) = &mut result {
            blocks.push(compute_fingerprint(index, self.file, self.base));
        }
        (self.file, result)
    }
}
