//! Loads and saves snapshots.
//!
//! A file's stored snapshot is the weave's own blocks followed by one fingerprint block. Blocks are
//! verified on demand, so any read or encoding can find damage. It then drops the weave, and the
//! file's next load replays the deltas.

use bytes::Bytes;
use cdg_delta::FileId;
use cdg_delta::binary::{append_checksum, verify_checksum};
use cdg_text::{DamagedSnapshot, Snapshot, Weave};

use super::history_limit::skip_oversized_files;
use super::map_items;
use super::weave_cache::CachedWeave;
use crate::index::{FileRecord, Index};
use crate::tree::BaseText;
use crate::{Document, Options, Result, Source};

/// Storing a snapshot takes about as long as encoding a weave of this size.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 64 << 10;
/// Records whose numbers are this far apart are probably in different chunks.
const CHUNK_RECORD_COUNT: u32 = 64;
/// What a file is charged, in replayed deltas, for each chunk that it needs.
const CHUNK_REPLAY_COST: u64 = 256;
/// A snapshot gains too little for a cheaper file.
const MIN_SNAPSHOT_COST: u64 = CHUNK_REPLAY_COST + 32;
/// The files without snapshots may have this many snapshot intervals of deltas together.
const TOTAL_REPLAY_FACTOR: u64 = 512;

/// Identifies the inputs of a snapshot, other than runs, so that a stale one is never used.
fn compute_fingerprint(index: &Index, file: FileId, base: Option<BaseText>) -> Bytes {
    let (mut hasher, redactions) = (blake3::Hasher::new(), &index.redactions);
    hasher.update(file.to_string().as_bytes());
    if let Some(base) = base {
        let range_count = redactions.blob_ranges.get(&base.blob).map_or(0, Vec::len);
        hasher
            .update(&base.blob.0)
            .update(&base.scalar_count.to_le_bytes())
            .update(&[redactions.blobs.contains(&base.blob).into()])
            .update(&(range_count as u64).to_le_bytes());
    }
    for redaction in redactions.files.get(&file).into_iter().flatten() {
        hasher.update(redaction.to_string().as_bytes());
    }
    Bytes::copy_from_slice(hasher.finalize().as_bytes())
}

/// Returns the cost of replaying the file `record` in deltas, or `None` if it is at least `limit`.
fn estimate_replay_cost(record: &FileRecord, limit: u64) -> Option<u64> {
    if record.splice_count >= limit {
        return None;
    }
    let pairs = record
        .splice_runs
        .iter()
        .zip(record.splice_runs.iter_from(1));
    let gaps = pairs.filter(|(left, right)| left.get_distance(**right) >= CHUNK_RECORD_COUNT);
    Some(record.splice_count + (1 + gaps.count() as u64) * CHUNK_REPLAY_COST)
        .filter(|&cost| cost < limit)
}

/// Returns the replay cost from which a file needs a snapshot. It is below `interval` if the cheaper files
/// have too many deltas together.
fn compute_snapshot_threshold(index: &Index, interval: u64) -> u64 {
    let records = index.files.list_records().iter();
    let mut files =
        Vec::from_iter(records.filter_map(|record| {
            Some((estimate_replay_cost(record, interval)?, record.splice_count))
        }));
    files.sort_unstable();
    let mut total_count = 0;
    let first_excess = files.into_iter().find(|&(cost, splice_count)| {
        total_count += splice_count;
        cost >= MIN_SNAPSHOT_COST && total_count > interval.saturating_mul(TOTAL_REPLAY_FACTOR)
    });
    first_excess.map_or(interval, |(cost, _)| cost)
}

impl<S: Source> Document<S> {
    /// Returns what [`Self::write_cached`] last stored as `name`, unless it is damaged.
    pub fn read_cached(&mut self, name: &str) -> Option<Vec<u8>> {
        let mut block = Vec::new();
        let blocks = self
            .options
            .reads_snapshots
            .then(|| self.loader.source.open_snapshot(name))??;
        blocks.read_block(0, &mut block)?;
        let redaction_count = (self.get_redaction_count() as u64).to_le_bytes();
        block.truncate(
            verify_checksum(&block)
                .ok()?
                .strip_suffix(&redaction_count)?
                .len(),
        );
        Some(block)
    }

    /// Stores derived data as the snapshot `name`, which must be valid as a file name. The next
    /// redaction discards it.
    pub fn write_cached(&mut self, name: &str, mut bytes: Vec<u8>) -> Result<()> {
        if self.has_doubtful_reads() {
            return Ok(());
        }
        bytes.extend((self.get_redaction_count() as u64).to_le_bytes());
        append_checksum(&mut bytes, 0);
        self.write_snapshots(vec![(name.to_owned(), vec![bytes.into()].into())])
    }

    pub(crate) fn write_snapshots(&mut self, snapshots: Vec<(String, Snapshot)>) -> Result<()> {
        if !snapshots.is_empty() {
            let redaction_count = self.get_redaction_count();
            self.loader
                .source
                .write_snapshots(snapshots, redaction_count)?;
        }
        Ok(())
    }

    /// Returns `None` if the snapshot is absent, stale or damaged.
    pub(super) fn load_snapshot(&mut self, file: FileId, base: Option<BaseText>) -> Option<Weave> {
        self.index.files.find_record(file)?.splice_runs.last()?;
        let (blocks, mut fingerprint) = (
            self.loader.source.open_snapshot(&file.to_string())?,
            Vec::new(),
        );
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

    /// Writes the snapshots of `weaves`, and removes those that turn out to be damaged.
    #[expect(
        clippy::vec_box,
        reason = "the weaves move between this list and the cache"
    )]
    pub(super) fn save_weaves(&mut self, weaves: &mut Vec<Box<CachedWeave>>) -> Result<()> {
        // Each thread's heap keeps some memory, so a few small evictions do not use the pool.
        let byte_count: usize = weaves.iter().map(|cached| cached.get_memory_bytes()).sum();
        let (index, is_large) = (&self.index, byte_count >= self.options.get_step_bytes() / 4);
        let encoded = map_items(
            std::mem::take(weaves),
            self.options.is_parallel && is_large,
            |mut cached| (cached.weave.encode_snapshot(&index.graph), cached),
        );
        let mut snapshots = Vec::new();
        for (blocks, cached) in encoded {
            let Ok(mut blocks) = blocks else {
                self.reject_snapshot(cached.file);
                continue;
            };
            blocks.push_block(compute_fingerprint(&self.index, cached.file, cached.base));
            snapshots.push((cached.file.to_string(), blocks));
            weaves.push(cached);
        }
        self.write_snapshots(snapshots)?;
        weaves.iter_mut().for_each(|cached| cached.replay_cost = 0);
        Ok(())
    }

    /// Merges the queued runs of `cached`, and frees its memory by moving it to its snapshot. It stays
    /// in memory if the source cannot store that.
    pub(super) fn spill_weave(&mut self, cached: &mut CachedWeave) -> Result<(), DamagedSnapshot> {
        let (file, base) = (cached.file, cached.base);
        cached.unspilled_bytes = 0;
        let result = cached.weave.encode_snapshot(&self.index.graph);
        let mut blocks = result.inspect_err(|_| self.reject_snapshot(file))?;
        blocks.push_block(compute_fingerprint(&self.index, file, base));
        let (name, root) = (file.to_string(), blocks.get_block(0));
        let mut stored_root = Vec::new();
        // Another process may replace the snapshot at any time.
        if self.write_snapshots(vec![(name.clone(), blocks)]).is_ok()
            && let Some(stored) = self.loader.source.open_snapshot(&name)
            && stored.read_block(0, &mut stored_root).is_some()
            && root.is_some_and(|root| root == stored_root)
            && let Ok(weave) = Weave::decode_snapshot(stored, base.is_some())
        {
            (cached.weave, cached.replay_cost) = (weave, 0);
        }
        cached.loaded_bytes = cached.weave.get_memory_bytes();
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
        let options = self.options;
        let due = self
            .weaves
            .list_weaves()
            .filter(|cached| cached.needs_snapshot(options));
        let mut files = Vec::from_iter(due.map(|cached| {
            let byte_count = SNAPSHOT_OVERHEAD_BYTES + cached.weave.get_total_bytes() as u64;
            (byte_count / cached.replay_cost, cached.file)
        }));
        files.sort_unstable();
        files.truncate(max_count);
        let (mut weaves, mut byte_count, mut saved_count) = (Vec::new(), 0, 0);
        while let Some((_, file)) = files.pop() {
            weaves.extend(
                self.weaves
                    .remove(file)
                    .inspect(|cached| byte_count += cached.get_memory_bytes()),
            );
            if byte_count < self.get_group_bytes() && !files.is_empty() {
                continue;
            }
            if let Err(error) = self.save_weaves(&mut weaves) {
                self.cache_weaves(weaves);
                return Err(error);
            }
            // A weave that is loaded from its snapshot takes far less memory.
            (saved_count, byte_count) = (saved_count + weaves.drain(..).count(), 0);
        }
        Ok(saved_count)
    }

    /// Merges every file whose replay costs at least [`Options::snapshot_interval`] deltas, on any
    /// branch, and brings its snapshot up to date. The threshold is lower if very many files are below it.
    ///
    /// It proceeds in steps, smallest files first, and returns false as soon as `should_continue` does.
    /// A later call skips the files that are done.
    pub fn update_snapshots(&mut self, should_continue: impl Fn() -> bool) -> Result<bool> {
        let threshold = compute_snapshot_threshold(&self.index, self.options.snapshot_interval);
        let (clock, states) =
            self.list_edited_files(|_, record| estimate_replay_cost(record, threshold).is_none())?;
        let update_files = |document: &mut Self| {
            skip_oversized_files(states.clone(), |states| {
                document.visit_weave_groups(states, &[clock], |document, group| {
                    if !should_continue() {
                        return Ok(false);
                    }
                    let weaves = group.into_iter().map(|(_, cached)| cached);
                    document.save_weaves(
                        &mut weaves.filter(|cached| cached.replay_cost > 0).collect(),
                    )?;
                    Ok(true)
                })
            })
        };
        let is_complete = should_continue()
            && update_files(self)?
            && (self.damaged_snapshots.is_empty() || update_files(self)?);
        if is_complete {
            self.save_snapshots()?;
            self.update_external_ids()?;
        }
        Ok(is_complete)
    }
}

impl CachedWeave {
    pub(super) fn needs_snapshot(&self, options: Options) -> bool {
        // Saving costs time in proportion to the whole weave, however little of it has changed.
        let size_factor = 1 + (self.weave.get_total_bytes() >> 20) as u64;
        self.replay_cost >= options.snapshot_interval.max(1).saturating_mul(size_factor)
    }
}
