//! A piece table of visible text only, whose splice has no data-dependent branch in the usual case.
//!
//! The entries are in small groups. A search is one vectorized comparison with a group's offsets,
//! and a splice is one copy of fixed size, however many entries it removes.

const GROUP_CAPACITY: usize = if cfg!(test) { 8 } else { 32 };
/// A seek skips this many groups at a time, with one vectorized sum.
const SEEK_STRIDE: usize = if cfg!(test) { 2 } else { 16 };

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
    /// The number and the length of each group, in document order.
    group_order: Vec<u32>,
    group_lengths: Vec<u32>,
    /// The last edited group's index in `group_order`, and its offset.
    rank: usize,
    group_start: u32,
}

impl PieceTable {
    /// Replaces the content by `MAX_LENGTH` characters of source 0.
    pub fn reset(&mut self) {
        let mut group = Group::EMPTY;
        (group.ends[0], group.source_ends[0].offset) = (MAX_LENGTH as i32, MAX_LENGTH);
        group.count = 1;
        self.groups.clear();
        self.groups.push(group);
        self.group_order.clear();
        self.group_order.push(0);
        self.group_lengths.clear();
        self.group_lengths.push(MAX_LENGTH);
        (self.rank, self.group_start) = (0, 0);
    }

    pub fn count_entries(&self) -> usize {
        let groups = self.group_order.iter();
        groups
            .map(|&number| self.groups[number as usize].count)
            .sum()
    }

    /// Visits the length and the source end of each entry, in order.
    #[inline(always)]
    pub fn visit_entries(&self, mut visit: impl FnMut(u32, SourcePosition)) {
        for &number in &self.group_order {
            let (group, mut start) = (&self.groups[number as usize], 0);
            for (&end, &source_end) in group.ends[..group.count].iter().zip(&group.source_ends) {
                visit((end - start) as u32, source_end);
                start = end;
            }
        }
    }

    /// Applies `splices`, whose insertions are the sources from 1 on, and sets their `left_end`.
    #[inline(always)]
    pub fn apply_splices(&mut self, splices: &mut [Splice]) {
        let mut index = 0;
        while let Some(splice) = splices.get_mut(index) {
            self.seek_group(splice.offset - 1);
            let (group_start, mut length) = (self.group_start, self.group_lengths[self.rank]);
            let available_count = group_start + length - splice.offset;
            if splice.delete_count > available_count {
                self.delete_after_group(splice.delete_count - available_count);
                splice.delete_count = available_count;
            }
            let group = &mut self.groups[self.group_order[self.rank] as usize];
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
            self.group_lengths[self.rank] = length;
            if group.count + 2 >= GROUP_CAPACITY {
                self.split_group();
            }
        }
    }

    /// Makes the group with the character at `offset` current.
    #[inline(always)]
    fn seek_group(&mut self, offset: u32) {
        let (lengths, mut rank, mut start) = (&self.group_lengths[..], self.rank, self.group_start);
        while start > offset {
            let stride = lengths[..rank].last_chunk::<SEEK_STRIDE>();
            (rank, start) = stride.map_or((0, 0), |stride| {
                (rank - SEEK_STRIDE, start - stride.iter().sum::<u32>())
            });
        }
        while let Some(stride) = lengths[rank..].first_chunk::<SEEK_STRIDE>()
            && let end = start + stride.iter().sum::<u32>()
            && end <= offset
        {
            (rank, start) = (rank + SEEK_STRIDE, end);
        }
        while start + lengths[rank] <= offset {
            start += lengths[rank];
            rank += 1;
        }
        (self.rank, self.group_start) = (rank, start);
    }

    /// Deletes the `count` characters that follow the current group.
    #[inline(always)]
    fn delete_after_group(&mut self, mut count: u32) {
        let mut rank = self.rank + 1;
        while count >= self.group_lengths[rank] {
            count -= self.group_lengths[rank];
            rank += 1;
        }
        let group = &mut self.groups[self.group_order[rank] as usize];
        group.move_entries(group.count_ends_below(count as i32 + 1), 0, -(count as i32));
        self.group_lengths[rank] -= count;
        self.group_lengths.drain(self.rank + 1..rank);
        self.group_order.drain(self.rank + 1..rank);
    }

    #[inline(always)]
    fn split_group(&mut self) {
        const HALF: usize = GROUP_CAPACITY / 2;
        let number = self.groups.len();
        self.groups.push(Group::EMPTY);
        let (right, others) = self.groups.split_last_mut().expect("a group was pushed");
        let left = &mut others[self.group_order[self.rank] as usize];
        let left_length = left.ends[HALF - 1];
        for index in 0..HALF {
            right.ends[index] =
                std::mem::replace(&mut left.ends[HALF + index], UNUSED_END) - left_length;
        }
        right.source_ends[..HALF].copy_from_slice(&left.source_ends[HALF..GROUP_CAPACITY]);
        (left.count, right.count) = (HALF, left.count - HALF);
        right.ends[right.count..][..2].fill(UNUSED_END);
        let length = std::mem::replace(&mut self.group_lengths[self.rank], left_length as u32);
        self.group_lengths
            .insert(self.rank + 1, length - left_length as u32);
        self.group_order.insert(self.rank + 1, number as u32);
    }
}
