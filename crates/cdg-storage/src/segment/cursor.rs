//! Iteration over segments with ascending, disjoint key ranges.

use std::sync::Arc;

use super::layer::Chunk;
use super::{Block, BlockCache, Layer, Location, Segment, TREE_HEIGHT, Value};
use crate::error::{Damage, Result, StorageError};
use crate::key::{KeyRange, KeyRef};

pub(crate) struct SegmentCursor<'a> {
    /// The current segment and its successors in one chunk.
    segments: &'a [Arc<Segment>],
    later_chunks: &'a [Chunk],
    /// No segment that starts here or later is read.
    end: KeyRef<'a>,
    /// The blocks from the root to the current entry, each with an entry index. Empty at the end.
    path: Vec<(Arc<Block>, usize)>,
}

impl<'a> SegmentCursor<'a> {
    /// Returns a cursor at the first key in `range`. It may continue past the end of `range`.
    pub fn seek(layer: &'a Layer, range: KeyRange<'a>, cache: &BlockCache) -> Result<Self> {
        Self::open(layer.split_at_key(range.start), range, cache)
    }

    pub fn seek_in_segment(
        segment: &'a Arc<Segment>,
        range: KeyRange<'a>,
        cache: &BlockCache,
    ) -> Result<Self> {
        let count = usize::from(range.start <= segment.metadata.last_key.as_ref());
        Self::open((&std::slice::from_ref(segment)[..count], &[]), range, cache)
    }

    fn open(
        (segments, later_chunks): (&'a [Arc<Segment>], &'a [Chunk]),
        range: KeyRange<'a>,
        cache: &BlockCache,
    ) -> Result<Self> {
        let mut cursor = Self {
            segments,
            later_chunks,
            end: range.end,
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

    pub fn get_value(&self) -> &Value {
        self.get_entry().expect("the cursor is not at the end").1
    }

    /// Returns the current value, with an external one loaded.
    pub fn read_value(&self) -> Result<Value> {
        let segment = &self.segments[0];
        match *self.get_value() {
            Value::External(location) if segment.lost_offsets.contains(&location.offset) => {
                Ok(Value::Deleted)
            }
            Value::External(location) => (segment.read_location(location).map(Value::Inline))
                .map_err(|error| error.with_damage(self.describe_damage(location))),
            ref value => Ok(value.clone()),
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

    /// `location` belongs to the last entry of the path, or is the root if the path is empty.
    fn describe_damage(&self, location: Location) -> Damage {
        let metadata = &self.segments[0].metadata;
        let last_key = self.get_key().unwrap_or(metadata.last_key.as_ref());
        let mut path = self.path.iter().rev();
        let previous = path.find_map(|(block, index)| block.get_entry(index.checked_sub(1)?));
        let first_key = match previous {
            _ if self.path.len() == TREE_HEIGHT => last_key,
            Some((key, _)) => key,
            None => metadata.first_key.as_ref(),
        };
        Damage {
            segment_number: metadata.number,
            offset: location.offset,
            first_key: first_key.to_key(),
            last_key: last_key.to_key(),
        }
    }

    /// Leaves exhausted blocks and descends to a data entry, skipping keys less than `min_key`.
    fn complete_path(&mut self, min_key: KeyRef<'_>, cache: &BlockCache) -> Result<()> {
        while let Some(segment) = self.segments.first() {
            let location = match self.get_entry() {
                None if self.path.is_empty() && self.end <= segment.metadata.first_key.as_ref() => {
                    break;
                }
                None if self.path.is_empty() => Some(segment.metadata.root),
                None => {
                    self.path.pop();
                    None
                }
                Some(_) if self.path.len() == TREE_HEIGHT => break,
                Some((_, Value::External(location))) => Some(*location),
                Some(_) => {
                    let reason = "an index entry has no block location";
                    return Err(StorageError::new_corrupt(segment.get_file_name(), reason));
                }
            };
            let Some(location) =
                location.filter(|next| !segment.lost_offsets.contains(&next.offset))
            else {
                match self.path.last_mut() {
                    Some((_, index)) => *index += 1,
                    None => self.segments = &self.segments[1..],
                }
                if self.segments.is_empty()
                    && let Some(chunk) = self.later_chunks.split_off_first()
                {
                    self.segments = chunk;
                }
                continue;
            };
            let block = segment
                .load_block(location, cache)
                .map_err(|error| error.with_damage(self.describe_damage(location)))?;
            let index = block.find_lower_bound(min_key.max(segment.metadata.start_key.as_ref()));
            self.path.push((block, index));
        }
        Ok(())
    }
}
