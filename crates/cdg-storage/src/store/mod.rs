//! A log-structured, ordered key-value store for all shards of a node.
//!
//! A read merges the memtable, the frozen memtable of a running checkpoint, and the layers of
//! segments. Memory does not depend on the number of keys: it is the two memtables, the block
//! cache, and two keys for each segment.

mod jobs;
mod layout;
mod memtable;
mod merge;
mod scrubber;
mod tombstone;

use std::sync::Arc;

use bytes::Bytes;

pub(crate) use self::jobs::{CompactionJob, ErasureJob, FlushJob, ScrubJob};
pub(crate) use self::layout::{Layout, LayoutMetadata};
pub(crate) use self::memtable::FrozenMemtable;
use self::memtable::Memtable;
use self::merge::Merger;
pub(crate) use self::scrubber::Scrubber;
pub(crate) use self::tombstone::RangeTombstone;
use crate::error::Result;
use crate::key::{KeyRange, ShardId, get_successor};
use crate::segment::BlockCache;

/// Writes are visible at once, and become durable with the next checkpoint.
pub struct SegmentStore {
    memtable: Memtable,
    frozen_memtable: Option<Arc<FrozenMemtable>>,
    pub(crate) layout: Layout,
    cache: BlockCache,
}

impl SegmentStore {
    pub(crate) fn new(layout: Layout, block_cache_bytes: usize) -> Self {
        Self {
            memtable: Memtable::new(layout.get_generation() + 1),
            frozen_memtable: None,
            layout,
            cache: BlockCache::new(block_cache_bytes),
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
        let range = KeyRange::new(shard, start, end);
        self.memtable.remove_range(range);
        self.layout.tombstones.push(RangeTombstone {
            start: range.start.to_key(),
            end: range.end.to_key(),
            generation: self.memtable.generation,
        });
    }

    pub fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>> {
        let mut result = None;
        self.scan(shard, key, Some(&get_successor(key)), |_, value| {
            result = Some(value);
            false
        })?;
        Ok(result)
    }

    /// Calls `visit` for the keys in `start..end`, in ascending order, until it returns `false`.
    /// Without `end`, the range extends to the end of `shard`.
    pub fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], Bytes) -> bool,
    ) -> Result<()> {
        let range = KeyRange::new(shard, start, end);
        let mut merger = Merger::new(range, &self.layout.tombstones, &mut self.cache);
        merger.add_memtable(
            self.memtable.generation,
            self.memtable.iterate_from(range.start),
        );
        if let Some(frozen) = &self.frozen_memtable {
            merger.add_memtable(frozen.generation, frozen.iterate_range(range));
        }
        for layer in self.layout.layers.iter().rev() {
            merger.add_layer(layer)?;
        }
        merger.visit_entries(|key, source| {
            let value = source.read_value()?;
            Ok(value.is_none_or(|value| visit(key.bytes, value)))
        })
    }

    pub(crate) fn get_memtable_bytes(&self) -> usize {
        self.memtable.get_byte_count()
    }

    pub(crate) fn get_frozen_memtable_bytes(&self) -> usize {
        let frozen = self.frozen_memtable.as_deref();
        frozen.map_or(0, FrozenMemtable::get_byte_count)
    }

    /// Returns whether a range was erased since [`Self::freeze_memtable`].
    pub(crate) fn has_new_tombstones(&self) -> bool {
        let newest = self.layout.tombstones.last();
        newest.is_some_and(|tombstone| tombstone.generation == self.memtable.generation)
    }

    /// Starts a new memtable, and returns the job that flushes the current one.
    pub(crate) fn freeze_memtable(&mut self) -> FlushJob {
        let memtable = Arc::new(self.memtable.freeze());
        let previous = self.frozen_memtable.replace(memtable.clone());
        assert!(previous.is_none(), "the previous memtable is not flushed");
        let output = self.layout.create_output(memtable.generation);
        FlushJob { memtable, output }
    }

    /// Replaces the frozen memtable by its segment, and returns the last reference to it.
    pub(crate) fn complete_flush(&mut self, job: FlushJob) -> Arc<FrozenMemtable> {
        self.layout.complete_flush(job.output);
        self.frozen_memtable = None;
        job.memtable
    }
}
