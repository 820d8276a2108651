//! A piece table of visible text only, whose splice has no data-dependent branch in the usual case.
//!
//! The entries are in small groups. A search is one vectorized comparison with a group's offsets,
//! and a splice is one copy of fixed size, however many entries it removes.

use crate::group_index::GroupIndex;

const GROUP_CAPACITY: usize = if cfg!(test) { 8 } else { 32 };

/// Seeks are linear. If the mean edit passes more groups than this, the weave's tree is faster.
const MAX_MEAN_SEEK_DISTANCE: usize = if cfg!(test) { 2 } else { 4096 };

/// Bounds the initial length, and separately the total of all insertions.
pub const MAX_LENGTH: u32 = 1 << 27;
/// The end offset of unused entries. Splices shift it too, but never down to a real offset.
const UNUSED_END: i32 = 1 << 30;

/// The position after one character of a source, which is the initial text (0) or an insertion.
#[derive(Clone, Copy, Default)]
pub struct SourcePosition {
    pub source: u32,
    pub offset: u32,
}

/// A splice that leaves the first and the last character of the initial text in place.
#[derive(Clone, Copy, Default)]
pub struct Splice {
    pub offset: u32,
    pub delete_count: u32,
    pub insert_count: u32,
    /// The output: the position after the character before `offset`.
    pub left_end: SourcePosition,
}

/// Fewer than `GROUP_CAPACITY` consecutive non-empty entries.
/// The arrays are padded for copies of fixed size.
#[derive(Clone)]
#[repr(C, align(64))]
struct Group {
    /// Where each entry ends, from the start of the group.
    ends: [i32; 2 * GROUP_CAPACITY],
    /// Where each entry ends in its source.
    source_ends: [SourcePosition; 2 * GROUP_CAPACITY],
    count: usize,
}

impl Group {
    const EMPTY: Self = Self {
        ends: [UNUSED_END; _],
        source_ends: [SourcePosition {
            source: 0,
            offset: 0,
        }; _],
        count: 0,
    };

    #[inline(always)]
    fn count_ends_below(&self, offset: i32) -> usize {
        let ends = self.ends[..GROUP_CAPACITY].iter();
        ends.map(|&end| u32::from(end < offset)).sum::<u32>() as usize
    }

    /// Moves the entries from the index `from` on to `to`, and adds `shift` to their offsets.
    #[inline(always)]
    fn move_entries(&mut self, from: usize, to: usize, shift: i32) {
        let (from, to) = (from % GROUP_CAPACITY, to % GROUP_CAPACITY);
        let mut ends = [0; GROUP_CAPACITY];
        for (end, old_end) in ends.iter_mut().zip(&self.ends[from..from + GROUP_CAPACITY]) {
            *end = old_end + shift;
        }
        self.ends[to..to + GROUP_CAPACITY].copy_from_slice(&ends);
        self.source_ends
            .copy_within(from..from + GROUP_CAPACITY, to);
        self.count = self.count + to - from;
    }

    /// Applies a splice within this group, and returns its `left_end`.
    #[inline(always)]
    fn splice(
        &mut self,
        start: u32,
        delete_count: u32,
        inserted_end: SourcePosition,
    ) -> SourcePosition {
        let insert_count = inserted_end.offset;
        let left = self.count_ends_below(start as i32) % GROUP_CAPACITY;
        let right = self.count_ends_below((start + delete_count + 1) as i32);
        let mut left_end = self.source_ends[left];
        left_end.offset -= self.ends[left] as u32 - start;
        let inserted = left + usize::from(insert_count > 0);
        self.move_entries(
            right,
            inserted + 1,
            insert_count as i32 - delete_count as i32,
        );
        // Without an insertion, the second assignment overwrites the first.
        (self.ends[inserted], self.source_ends[inserted]) =
            ((start + insert_count) as i32, inserted_end);
        (self.ends[left], self.source_ends[left]) = (start as i32, left_end);
        left_end
    }
}

#[derive(Default)]
pub struct PieceTable {
    groups: Vec<Group>,
    index: GroupIndex,
}

impl PieceTable {
    /// Replaces the content by `MAX_LENGTH` characters of source 0.
    pub fn reset(&mut self) {
        let mut group = Group::EMPTY;
        (group.ends[0], group.source_ends[0].offset) = (MAX_LENGTH as i32, MAX_LENGTH);
        group.count = 1;
        self.groups.clear();
        self.groups.push(group);
        self.index.reset(MAX_LENGTH);
    }

    pub fn count_entries(&self) -> usize {
        let groups = self.index.numbers.iter();
        groups
            .map(|&number| self.groups[number as usize].count)
            .sum()
    }

    /// Visits the length and the source end of each entry, in order.
    #[inline(always)]
    pub fn visit_entries(&self, mut visit: impl FnMut(u32, SourcePosition)) {
        for &number in &self.index.numbers {
            let (group, mut start) = (&self.groups[number as usize], 0);
            for (&end, &source_end) in group.ends[..group.count].iter().zip(&group.source_ends) {
                visit((end - start) as u32, source_end);
                start = end;
            }
        }
    }

    /// Applies `splices`, whose insertions are the sources from 1 on, and sets their `left_end`.
    /// Returns `None` if they are too scattered.
    #[inline(always)]
    #[must_use]
    pub fn apply_splices(&mut self, splices: &mut [Splice]) -> Option<()> {
        let (mut index, mut seek_distance) = (0, 0);
        while let Some(splice) = splices.get_mut(index) {
            let previous_rank = self.index.rank;
            self.index.seek_offset(splice.offset - 1);
            seek_distance += self.index.rank.abs_diff(previous_rank);
            if seek_distance > index * MAX_MEAN_SEEK_DISTANCE {
                return None;
            }
            let (group_start, mut length) = (self.index.start, self.index.lengths[self.index.rank]);
            let available_count = group_start + length - splice.offset;
            if splice.delete_count > available_count {
                self.delete_after_group(splice.delete_count - available_count);
                splice.delete_count = available_count;
            }
            let group = &mut self.groups[self.index.get_current_number()];
            while let Some(splice) = splices.get_mut(index)
                && (splice.offset > group_start)
                    & (splice.offset + splice.delete_count <= group_start + length)
                    & (group.count + 2 < GROUP_CAPACITY)
            {
                index += 1;
                let inserted_end = SourcePosition {
                    source: index as u32,
                    offset: splice.insert_count,
                };
                splice.left_end = group.splice(
                    splice.offset - group_start,
                    splice.delete_count,
                    inserted_end,
                );
                length = length + splice.insert_count - splice.delete_count;
            }
            self.index.lengths[self.index.rank] = length;
            if group.count + 2 >= GROUP_CAPACITY {
                self.split_group();
            }
        }
        Some(())
    }

    /// Deletes the `count` characters that follow the current group.
    #[inline(always)]
    fn delete_after_group(&mut self, mut count: u32) {
        let mut rank = self.index.rank + 1;
        while count >= self.index.lengths[rank] {
            count -= self.index.lengths[rank];
            rank += 1;
        }
        let group = &mut self.groups[self.index.numbers[rank] as usize];
        group.move_entries(group.count_ends_below(count as i32 + 1), 0, -(count as i32));
        self.index.lengths[rank] -= count;
        self.index.lengths.drain(self.index.rank + 1..rank);
        self.index.numbers.drain(self.index.rank + 1..rank);
    }

    #[inline(always)]
    fn split_group(&mut self) {
        const HALF: usize = GROUP_CAPACITY / 2;
        let number = self.groups.len();
        self.groups.push(Group::EMPTY);
        let (right, others) = self.groups.split_last_mut().expect("a group was pushed");
        let left = &mut others[self.index.get_current_number()];
        let left_length = left.ends[HALF - 1];
        for index in 0..HALF {
            right.ends[index] =
                std::mem::replace(&mut left.ends[HALF + index], UNUSED_END) - left_length;
        }
        right.source_ends[..HALF].copy_from_slice(&left.source_ends[HALF..GROUP_CAPACITY]);
        (left.count, right.count) = (HALF, left.count - HALF);
        right.ends[right.count..][..2].fill(UNUSED_END);
        self.index
            .split_current(number, right.ends[right.count - 1] as u32);
    }
}
