//! The blocking work on segments: flush, compaction, erasure and checksum verification.
//!
//! Each job writes at most one segment, and may run again after a write error.

use std::slice;
use std::sync::Arc;

use super::layout::Layer;
use super::memtable::FrozenMemtable;
use super::merge::Merger;
use super::tombstone::RangeTombstone;
use crate::error::Result;
use crate::file::{Directory, FileName};
use crate::key::{Key, KeyRange};
use crate::segment::{BlockCache, Segment, SegmentCursor, SegmentWriter};

/// The parameters and the result of writing one segment.
pub(super) struct SegmentOutput {
    pub number: u64,
    pub generation: u64,
    pub block_bytes: usize,
    pub max_bytes: u64,
    /// Deletions are needed only while an older layer exists.
    pub keeps_deletions: bool,
    /// The result. `None` if the input had no entry to keep.
    pub segment: Option<Segment>,
    /// The first key that was not written because the segment had reached `max_bytes`.
    pub next_key: Option<Key>,
}

/// Writes a frozen memtable as one segment.
pub(crate) struct FlushJob {
    pub(super) memtable: Arc<FrozenMemtable>,
    pub(super) output: SegmentOutput,
}

/// Merges adjacent layers from `start_key` on, until one segment is full.
pub(crate) struct CompactionJob {
    /// From oldest to newest.
    pub(super) layers: Vec<Layer>,
    pub(super) start_key: Key,
    pub(super) tombstones: Vec<RangeTombstone>,
    pub(super) output: SegmentOutput,
}

/// Rewrites one segment without the entries that `tombstones` delete, if it has any.
pub(crate) struct ErasureJob {
    pub(super) segment: Segment,
    pub(super) tombstones: Vec<RangeTombstone>,
    pub(super) output: SegmentOutput,
}

/// Verifies every checksum of one segment.
pub(crate) struct ScrubJob {
    pub(super) segment: Segment,
}

impl SegmentOutput {
    fn write_segment(&mut self, directory: &Directory, merger: Merger<'_>) -> Result<()> {
        let result = self.write_entries(directory, merger);
        if result.is_err() {
            // The partial file would keep the disk full. If this fails too, the next attempt
            // overwrites the file, or the next start removes it.
            let _ = directory.remove_file(&FileName::Segment(self.number));
        }
        result
    }

    fn write_entries(&mut self, directory: &Directory, merger: Merger<'_>) -> Result<()> {
        let mut writer = None;
        merger.visit_entries(|key, source| {
            if writer.as_ref().map_or(0, SegmentWriter::get_byte_count) >= self.max_bytes {
                self.next_key = Some(key.to_key());
                return Ok(false);
            }
            let value = source.read_value()?;
            if value.is_none() && !self.keeps_deletions {
                return Ok(true);
            }
            let writer = match &mut writer {
                Some(writer) => writer,
                None => writer.insert(SegmentWriter::create(
                    directory,
                    self.number,
                    self.block_bytes,
                )?),
            };
            writer.add_entry(key, value)?;
            Ok(true)
        })?;
        if let Some(writer) = writer {
            self.segment = Some(writer.finish(self.generation)?);
            directory.sync_names()?;
        }
        Ok(())
    }
}

impl FlushJob {
    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        let cache = BlockCache::default();
        let mut merger = Merger::new(KeyRange::ALL, &[], &cache);
        let entries = self.memtable.iterate_range(KeyRange::ALL);
        merger.add_memtable(self.memtable.generation, entries);
        self.output.write_segment(directory, merger)
    }
}

impl CompactionJob {
    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        let range = KeyRange {
            start: self.start_key.as_ref(),
            ..KeyRange::ALL
        };
        let cache = BlockCache::default();
        let mut merger = Merger::new(range, &self.tombstones, &cache);
        for layer in self.layers.iter().rev() {
            merger.add_layer(layer)?;
        }
        self.output.write_segment(directory, merger)
    }
}

impl ErasureJob {
    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        let layer = slice::from_ref(&self.segment);
        let cache = BlockCache::default();
        for range in self.tombstones.iter().map(RangeTombstone::get_range) {
            let cursor = SegmentCursor::seek(layer, range, &cache)?;
            if cursor.get_key().is_some_and(|key| key < range.end) {
                let mut merger = Merger::new(KeyRange::ALL, &self.tombstones, &cache);
                merger.add_layer(layer)?;
                return self.output.write_segment(directory, merger);
            }
        }
        let segment = self.output.segment.insert(self.segment.clone());
        segment.metadata.generation = self.output.generation;
        Ok(())
    }
}

impl ScrubJob {
    pub fn run(&self) -> Result<()> {
        let cache = BlockCache::default();
        let mut merger = Merger::new(KeyRange::ALL, &[], &cache);
        merger.add_layer(slice::from_ref(&self.segment))?;
        merger.visit_entries(|_, source| source.read_value().map(|_| true))
    }
}
