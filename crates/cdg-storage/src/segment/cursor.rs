//! Iteration over segments with ascending, disjoint key ranges.

use std::sync::Arc;

use bytes::Bytes;

use super::{Block, BlockCache, Segment, TREE_HEIGHT, Value};
use crate::error::{Result, StorageError};
use crate::key::{KeyRange, KeyRef};

pub(crate) struct SegmentCursor<'a> {
    /// The current segment and its successors.
    segments: &'a [Segment],
    /// The blocks from the root to the current entry, each with an entry index. Empty at the end.
    path: Vec<(Arc<Block>, usize)>,
}

impl<'a> SegmentCursor<'a> {
    /// Returns a cursor at the first key in `range`. It may continue past the end of `range`.
    pub fn seek(segments: &'a [Segment], range: KeyRange<'_>, cache: &BlockCache) -> Result<Self> {
        let is_before_start = |segment: &Segment| segment.metadata.last_key.as_ref() < range.start;
        let is_before_end = |segment: &Segment| segment.metadata.first_key.as_ref() < range.end;
        let segments = &segments[segments.partition_point(is_before_start)..];
        let mut cursor = Self {
            segments: &segments[..segments.partition_point(is_before_end)],
            path: Vec::new(),
        };
        cursor.complete_path(range.start, cache)?;
        Ok(cursor)
    }

    /// Returns `None` at the end. The other methods require a current entry.
    pub fn get_key(&self) -> Option<KeyRef<'_>> {
        self.get_entry().map(|(key, _)| key)
    }

    pub fn get_generation(&self) -> u64 {
        self.segments[0].metadata.generation
    }

    /// Returns `None` if the current entry is a deletion.
    pub fn read_value(&self) -> Result<Option<Bytes>> {
        match self.get_entry().expect("the cursor is not at the end").1 {
            Value::Deleted => Ok(None),
            Value::Inline(bytes) => Ok(Some(bytes.clone())),
            Value::External(location) => self.segments[0].read_location(*location).map(Some),
        }
    }

    pub fn advance(&mut self, cache: &BlockCache) -> Result<()> {
        self.path[TREE_HEIGHT - 1].1 += 1;
        self.complete_path(KeyRange::ALL.start, cache)
    }

    fn get_entry(&self) -> Option<(KeyRef<'_>, &Value)> {
        let (block, index) = self.path.last()?;
        block.get_entry(*index)
    }

    /// Leaves exhausted blocks and descends to a data entry, skipping keys less than `min_key`.
    fn complete_path(&mut self, min_key: KeyRef<'_>, cache: &BlockCache) -> Result<()> {
        while let Some(segment) = self.segments.first() {
            let location = match self.get_entry() {
                None if self.path.is_empty() => segment.metadata.root,
                None => {
                    self.path.pop();
                    match self.path.last_mut() {
                        Some((_, index)) => *index += 1,
                        None => self.segments = &self.segments[1..],
                    }
                    continue;
                }
                Some(_) if self.path.len() == TREE_HEIGHT => break,
                Some((_, Value::External(location))) => *location,
                Some(_) => {
                    let reason = "an index entry has no block location";
                    return Err(StorageError::new_corrupt(segment.get_file_name(), reason));
                }
            };
            let block = segment.load_block(location, cache)?;
            let index = block.find_lower_bound(min_key);
            self.path.push((block, index));
        }
        Ok(())
    }
}
