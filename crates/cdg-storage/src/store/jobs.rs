//! The blocking work on segments: flush, compaction and checksum verification.
//!
//! Each job writes at most one segment and one sealed file, and may run again after a write error.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::memtable::FrozenMemtable;
use super::merge::Merger;
use super::tombstone::RangeTombstone;
use crate::error::Result;
use crate::file::{Directory, FileName};
use crate::key::{Key, KeyRange, KeyRef};
use crate::segment::{BlockCache, Layer, SealedReference, Segment, SegmentWriter, Value};

/// The parameters and the result of writing one segment.
pub(super) struct SegmentOutput {
    /// The sealed file has the next number.
    pub number: u64,
    pub generation: u64,
    pub block_bytes: usize,
    /// For the segment and the sealed file together.
    pub max_bytes: u64,
    pub sealed_value_bytes: usize,
    /// Deletions are needed only while an older layer exists.
    pub keeps_deletions: bool,
    /// The result. `None` if the input had no entry to keep.
    pub segment: Option<Segment>,
    pub sealed_file: Option<Segment>,
    /// For each sealed file, the size of the values whose references the input has and the result lacks.
    pub dropped_bytes: BTreeMap<u64, u64>,
    /// The first key that was not written because the output had reached `max_bytes`.
    pub next_key: Option<Key>,
}

/// Writes a frozen memtable as one segment.
pub(crate) struct FlushJob {
    pub(super) memtable: Arc<FrozenMemtable>,
    pub(super) output: SegmentOutput,
}

/// Merges the first entries of adjacent layers, until the output is full.
pub(crate) struct CompactionJob {
    /// From oldest to newest.
    pub(super) layers: Vec<Layer>,
    pub(super) tombstones: Vec<RangeTombstone>,
    pub(super) output: SegmentOutput,
}

/// Verifies the checksums of about `max_bytes` of one segment.
pub(crate) struct ScrubJob {
    pub(super) segment: Arc<Segment>,
    pub(super) max_bytes: usize,
    /// Where to start, and afterwards where to continue; `None` at the end of the segment.
    pub(super) next_key: Option<Key>,
}

impl SegmentOutput {
    /// Writes the entries of `merger` whose keys satisfy `filter`.
    pub fn write_segment(
        &mut self,
        directory: &Directory,
        merger: Merger<'_>,
        filter: impl Fn(KeyRef<'_>) -> Result<bool>,
    ) -> Result<()> {
        let result = self.write_entries(directory, merger, filter);
        for number in (self.number..=self.number + 1).filter(|_| result.is_err()) {
            // The partial file would keep the disk full. If this fails too, the next attempt
            // overwrites the file, or the next start removes it.
            let _ = directory.remove_file(&FileName::Segment(number));
        }
        result
    }

    fn write_entries(
        &mut self,
        directory: &Directory,
        merger: Merger<'_>,
        filter: impl Fn(KeyRef<'_>) -> Result<bool>,
    ) -> Result<()> {
        let (mut writer, mut sealed_writer) = (None, None);
        let add_entry =
            |writer: &mut Option<SegmentWriter>, number, key: KeyRef<'_>, value| match writer {
                Some(writer) => writer.add_entry(key, value),
                None => writer
                    .insert(SegmentWriter::create(directory, number, self.block_bytes)?)
                    .add_entry(key, value),
            };
        let dropped_references = merger.visit_entries(|key, source| {
            let sizes = writer
                .iter()
                .chain(&sealed_writer)
                .map(SegmentWriter::get_byte_count);
            if sizes.sum::<u64>() >= self.max_bytes {
                self.next_key = Some(key.to_key());
                return Ok(false);
            }
            if !filter(key)? {
                return Ok(true);
            }
            let value = match source.read_value()? {
                Value::Deleted if !self.keeps_deletions => return Ok(true),
                Value::Inline(bytes) if bytes.len() >= self.sealed_value_bytes => {
                    let (id, length) = (self.number + 1, bytes.len() as u32);
                    add_entry(&mut sealed_writer, id, key, Value::Inline(bytes))?;
                    Value::Sealed(SealedReference { id, length })
                }
                value => value,
            };
            add_entry(&mut writer, self.number, key, value).map(|()| true)
        })?;
        self.dropped_bytes.clear();
        for SealedReference { id, length } in dropped_references {
            *self.dropped_bytes.entry(id).or_default() += u64::from(length);
        }
        if let Some(writer) = writer {
            self.sealed_file = sealed_writer
                .map(|writer| writer.finish(self.generation))
                .transpose()?;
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
        self.output.write_segment(directory, merger, |_| Ok(true))
    }
}

impl CompactionJob {
    pub fn run(&mut self, directory: &Directory) -> Result<()> {
        let cache = BlockCache::default();
        let mut merger = Merger::new(KeyRange::ALL, &self.tombstones, &cache);
        merger.add_layers(&self.layers)?;
        self.output.write_segment(directory, merger, |_| Ok(true))
    }
}

impl ScrubJob {
    pub fn run(&mut self) -> Result<()> {
        let (start, cache) = (
            self.next_key.take().unwrap_or_default(),
            BlockCache::default(),
        );
        let mut merger = Merger::new(
            KeyRange {
                start: start.as_ref(),
                ..KeyRange::ALL
            },
            &[],
            &cache,
        );
        merger.add_segment(&self.segment)?;
        let mut byte_count = 0;
        let result = merger.visit_entries(|key, source| {
            if byte_count >= self.max_bytes {
                self.next_key = Some(key.to_key());
            } else if let Value::Inline(value) = source.read_value()? {
                byte_count += value.len();
            }
            byte_count += key.bytes.len();
            Ok(self.next_key.is_none())
        });
        result.map(drop)
    }
}
