//! A log-structured, ordered key-value store for all shards of a node.
//!
//! A read merges the memtable, the frozen memtable of a running checkpoint, and the layers of
//! segments. Memory does not depend on the number of keys: it is the two memtables, the block
//! cache, and two keys for each segment.

mod erasure;
mod files;
mod jobs;
mod layout;
mod memtable;
mod merge;
mod scrubber;
mod sealed;
mod size_meter;
mod snapshot;
mod tombstone;

use std::sync::Arc;

use bytes::Bytes;

pub(crate) use self::erasure::ErasureJob;
pub(crate) use self::files::{FileMap, FileMetadata, FileRole, StoredFile};
pub(crate) use self::jobs::{CompactionJob, FlushJob, ScrubJob};
pub(crate) use self::layout::{Layout, LayoutChanges, LayoutMetadata};
pub(crate) use self::memtable::FrozenMemtable;
use self::memtable::Memtable;
pub(crate) use self::scrubber::Scrubber;
pub(crate) use self::size_meter::{MeasurementJob, SizeMeter};
pub use self::snapshot::ShardSnapshot;
pub(crate) use self::tombstone::RangeTombstone;
use crate::config::StorageConfig;
use crate::error::Result;
use crate::key::{KeyRange, ShardId, get_successor};
use crate::segment::BlockCache;

/// Writes are visible at once, and become durable with the next checkpoint.
pub struct SegmentStore {
    memtable: Memtable,
    frozen_memtable: Option<Arc<FrozenMemtable>>,
    pub(crate) layout: Layout,
    cache: Arc<BlockCache>,
}

impl SegmentStore {
    pub(crate) fn new(layout: Layout, config: &StorageConfig) -> Self {
        Self {
            memtable: Memtable::new(layout.get_generation() + 1, config.sealed_value_bytes),
            frozen_memtable: None,
            layout,
            cache: Arc::new(BlockCache::new(config.block_cache_bytes)),
        }
    }

    pub fn put(&mut self, shard: ShardId, key: Bytes, value: Bytes) {
        self.memtable.insert(shard, key, Some(value));
    }

    /// Deletes `key`. Its old values stay on disk until a compaction reaches them.
    pub fn delete(&mut self, shard: ShardId, key: Bytes) {
        self.memtable.insert(shard, key, None);
    }

    /// Deletes `key` and schedules the physical erasure of its old values.
    pub fn erase_key(&mut self, shard: ShardId, key: &[u8]) {
        self.erase_range(shard, key, Some(&get_successor(key)));
    }

    /// Deletes the keys in `start..end` and schedules the physical erasure of their values.
    /// Without `end`, the range extends to the end of `shard`.
    pub fn erase_range(&mut self, shard: ShardId, start: &[u8], end: Option<&[u8]>) {
        self.add_tombstone(KeyRange::new(shard, start, end), true);
    }

    /// Deletes the keys in `start..end`. Their erasure only frees space, so it may wait for others, but not beyond
    /// the next [`Self::erase_range`] in `shard`.
    pub fn delete_range(&mut self, shard: ShardId, start: &[u8], end: &[u8]) {
        self.add_tombstone(KeyRange::new(shard, start, Some(end)), false);
    }

    /// Deletes all keys of `shard`. Their erasure only frees space, so it may wait for others.
    pub fn delete_shard(&mut self, shard: ShardId) {
        self.add_tombstone(KeyRange::new(shard, &[], None), false);
    }

    fn add_tombstone(&mut self, range: KeyRange<'_>, is_due: bool) {
        self.memtable.remove_range(range);
        let tombstone = RangeTombstone {
            start: range.start.to_key(),
            end: range.end.to_key(),
            generation: self.memtable.generation,
            is_due,
            is_swept: false,
        };
        self.layout.add_tombstone(tombstone);
    }

    /// Returns the current state of `shard`, without copying entries or reading the disk.
    pub fn create_snapshot(&mut self, shard: ShardId) -> ShardSnapshot {
        ShardSnapshot {
            shard,
            generation: self.memtable.generation,
            entries: self.memtable.share_entries(shard),
            frozen_memtable: self.frozen_memtable.clone(),
            layers: self.layout.get_files().layers.clone(),
            sealed_files: self.layout.get_files().sealed_files.clone(),
            tombstones: self.layout.tombstones.clone(),
            cache: self.cache.clone(),
        }
    }

    pub fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>> {
        self.create_snapshot(shard).get(key)
    }

    /// See [`ShardSnapshot::scan`].
    pub fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: Option<&[u8]>,
        visit: impl FnMut(&[u8], Bytes) -> bool,
    ) -> Result<()> {
        self.create_snapshot(shard).scan(start, end, visit)
    }

    pub(crate) fn get_memtable_generation(&self) -> u64 {
        self.memtable.generation
    }

    pub(crate) fn get_memtable_bytes(&self) -> usize {
        self.memtable.get_byte_count()
    }

    pub(crate) fn get_frozen_memtable_bytes(&self) -> usize {
        let frozen = self.frozen_memtable.as_deref();
        frozen.map_or(0, FrozenMemtable::get_byte_count)
    }

    /// Returns whether a tombstone from after the last [`Self::freeze_memtable`] is due.
    pub(crate) fn has_new_tombstones(&self) -> bool {
        let tombstones = self.layout.tombstones.iter().rev();
        tombstones
            .take_while(|tombstone| tombstone.generation == self.memtable.generation)
            .any(|tombstone| tombstone.is_due)
    }

    /// Starts a new memtable, and returns the job that flushes the current one.
    pub(crate) fn freeze_memtable(&mut self) -> FlushJob {
        let memtable = Arc::new(self.memtable.freeze());
        let previous = self.frozen_memtable.replace(memtable.clone());
        assert!(previous.is_none(), "the previous memtable is not flushed");
        let output = self.layout.create_flush_output(&memtable);
        FlushJob { memtable, output }
    }

    /// Replaces the frozen memtable by its segment, and returns the last reference to it.
    pub(crate) fn complete_flush(&mut self, job: FlushJob) -> Arc<FrozenMemtable> {
        self.layout.complete_flush(job.output);
        self.frozen_memtable = None;
        job.memtable
    }
}
