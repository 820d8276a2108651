//! Merges memtables and segments into one sorted sequence, for reads, flushes and compactions.

use std::cmp::Ordering;
use std::sync::Arc;

use super::memtable::{MemtableEntry, MemtableIterator};
use super::tombstone::{RangeTombstone, TombstoneFilter};
use crate::error::Result;
use crate::key::{KeyRange, KeyRef};
use crate::segment::{BlockCache, Layer, SealedReference, Segment, SegmentCursor, Value};

/// A position in one sorted input.
pub(super) enum MergeInput<'a> {
    Memtable {
        current: Option<MemtableEntry<'a>>,
        remaining: MemtableIterator<'a>,
        generation: u64,
    },
    Segments(SegmentCursor<'a>),
}

/// Visits the newest entry of each key in a range. Add the inputs from newest to oldest.
pub(super) struct Merger<'a> {
    range: KeyRange<'a>,
    filter: TombstoneFilter<'a>,
    cache: &'a BlockCache,
    sources: Vec<MergeInput<'a>>,
}

impl MergeInput<'_> {
    fn get_key(&self) -> Option<KeyRef<'_>> {
        match self {
            Self::Memtable { current, .. } => current.map(|(key, _)| key),
            Self::Segments(cursor) => cursor.get_key(),
        }
    }

    fn get_generation(&self) -> u64 {
        match self {
            Self::Memtable { generation, .. } => *generation,
            Self::Segments(cursor) => cursor.get_generation(),
        }
    }

    pub fn get_sealed_reference(&self) -> Option<SealedReference> {
        let Self::Segments(cursor) = self else {
            return None;
        };
        let Value::Sealed(reference) = cursor.get_value() else {
            return None;
        };
        Some(*reference)
    }

    /// Never returns an external value.
    pub fn read_value(&self) -> Result<Value> {
        match self {
            Self::Memtable { current, .. } => Ok(current
                .and_then(|(_, value)| value.clone())
                .map_or(Value::Deleted, Value::Inline)),
            Self::Segments(cursor) => cursor.read_value(),
        }
    }

    fn advance(&mut self, cache: &BlockCache) -> Result<()> {
        match self {
            Self::Memtable {
                current, remaining, ..
            } => *current = remaining.next(),
            Self::Segments(cursor) => cursor.advance(cache)?,
        }
        Ok(())
    }
}

impl<'a> Merger<'a> {
    pub fn new(
        range: KeyRange<'a>,
        tombstones: &'a [RangeTombstone],
        cache: &'a BlockCache,
    ) -> Self {
        Self {
            range,
            filter: TombstoneFilter::new(tombstones, range),
            cache,
            sources: Vec::new(),
        }
    }

    /// `entries` must start at the start of the range.
    pub fn add_memtable(&mut self, generation: u64, mut entries: MemtableIterator<'a>) {
        self.add_source(MergeInput::Memtable {
            current: entries.next(),
            remaining: entries,
            generation,
        });
    }

    pub fn add_segment(&mut self, segment: &'a Arc<Segment>) -> Result<()> {
        let cursor = SegmentCursor::seek_in_segment(segment, self.range, self.cache)?;
        self.add_source(MergeInput::Segments(cursor));
        Ok(())
    }

    /// `layers` is ordered from oldest to newest.
    pub fn add_layers(&mut self, layers: &'a [Layer]) -> Result<()> {
        for layer in layers.iter().rev() {
            let cursor = SegmentCursor::seek(layer, self.range, self.cache)?;
            self.add_source(MergeInput::Segments(cursor));
        }
        Ok(())
    }

    fn add_source(&mut self, source: MergeInput<'a>) {
        if source.get_key().is_some_and(|key| key < self.range.end) {
            self.sources.push(source);
        }
    }

    /// Calls `visit` in key order until it returns `false`. Entries under a range tombstone are
    /// skipped, but deletions of single keys are visited. Returns the references that were skipped
    /// or overwritten.
    pub fn visit_entries(
        mut self,
        mut visit: impl FnMut(KeyRef<'_>, &MergeInput<'_>) -> Result<bool>,
    ) -> Result<Vec<SealedReference>> {
        let mut dropped = Vec::new();
        // The indexes of the sources that are at the smallest key, newest first.
        let mut indexes = Vec::new();
        loop {
            let mut smallest_key = self.range.end;
            for (index, source) in self.sources.iter().enumerate() {
                let Some(key) = source.get_key() else {
                    continue;
                };
                match key.cmp(&smallest_key) {
                    Ordering::Less => indexes.clear(),
                    Ordering::Equal if !indexes.is_empty() => {}
                    _ => continue,
                }
                smallest_key = key;
                indexes.push(index);
            }
            let Some(newest) = indexes.first().map(|index| &self.sources[*index]) else {
                return Ok(dropped);
            };
            let is_deleted = self
                .filter
                .is_deleted(smallest_key, newest.get_generation());
            if !is_deleted && !visit(smallest_key, newest)? {
                return Ok(dropped);
            }
            for (rank, index) in indexes.drain(..).enumerate() {
                if is_deleted || rank > 0 {
                    dropped.extend(self.sources[index].get_sealed_reference());
                }
                self.sources[index].advance(self.cache)?;
            }
        }
    }
}
