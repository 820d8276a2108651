//! The free parts of an address range. Allocation takes the smallest one that fits, and adjacent ones
//! are joined.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(crate) struct FreeExtents {
    /// By start.
    lengths: BTreeMap<usize, usize>,
    /// Lengths with their starts.
    by_length: BTreeSet<(usize, usize)>,
}

impl FreeExtents {
    pub const fn new() -> Self {
        Self {
            lengths: BTreeMap::new(),
            by_length: BTreeSet::new(),
        }
    }

    /// Returns the start of `length` bytes that are no longer free.
    pub fn allocate_extent(&mut self, length: usize) -> Option<usize> {
        let &(_, start) = self.by_length.range((length, 0)..).next()?;
        self.allocate_at(start, length).then_some(start)
    }

    /// Takes `length` bytes at `start`. Returns false if some of them are not free.
    pub fn allocate_at(&mut self, start: usize, length: usize) -> bool {
        let extent = (self.lengths.range(..=start).next_back())
            .map(|(&free_start, &free_length)| free_start..free_start + free_length);
        let Some(extent) = extent.filter(|extent| start + length <= extent.end) else {
            return false;
        };
        self.remove_extent(extent.start);
        self.insert_extent(extent.start..start);
        self.insert_extent(start + length..extent.end);
        true
    }

    /// No byte of `range` may be free.
    pub fn free_extent(&mut self, mut range: Range<usize>) {
        if let Some((&start, &length)) = self.lengths.range(..range.start).next_back()
            && start + length == range.start
        {
            range.start -= self.remove_extent(start);
        }
        range.end += self.remove_extent(range.end);
        self.insert_extent(range);
    }

    pub fn list_extents(&self) -> impl Iterator<Item = Range<usize>> {
        (self.lengths.iter()).map(|(&start, &length)| start..start + length)
    }

    fn insert_extent(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            self.lengths.insert(range.start, range.len());
            self.by_length.insert((range.len(), range.start));
        }
    }

    /// Returns the length of the extent at `start`, or 0 if there is none.
    fn remove_extent(&mut self, start: usize) -> usize {
        let length = self.lengths.remove(&start);
        (length.inspect(|&length| _ = self.by_length.remove(&(length, start)))).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smallest_extent_is_allocated_and_neighbors_are_joined() {
        let mut extents = FreeExtents::new();
        for range in [0..30, 40..50, 60..100] {
            extents.free_extent(range);
        }
        assert_eq!(extents.allocate_extent(41), None);
        assert_eq!(extents.allocate_extent(10), Some(40));
        assert_eq!(extents.allocate_extent(10), Some(0));
        assert!(!extents.allocate_at(10, 21) && !extents.allocate_at(40, 1));
        assert!(extents.allocate_at(70, 5));
        for range in [40..50, 30..40, 0..10, 50..60, 70..75] {
            extents.free_extent(range);
        }
        assert_eq!(extents.allocate_extent(100), Some(0));
        assert_eq!(extents.list_extents().count(), 0);
    }
}
