//! The order and the lengths of a list of small groups of pieces.
//!
//! A fork has few enough groups that a linear search from the last one beats a tree.

/// A seek skips this many groups at a time, with one vectorized sum.
const SEEK_STRIDE: usize = if cfg!(test) { 2 } else { 16 };

#[derive(Default)]
pub struct GroupIndex {
    /// The number and the length of each group, in document order.
    pub numbers: Vec<u32>,
    pub lengths: Vec<u32>,
    /// The current group's index in those lists, and its offset.
    pub rank: usize,
    pub start: u32,
}

impl GroupIndex {
    /// Leaves only group 0, with `length` characters.
    pub fn reset(&mut self, length: u32) {
        self.numbers.clear();
        self.numbers.push(0);
        self.lengths.clear();
        self.lengths.push(length);
        (self.rank, self.start) = (0, 0);
    }

    #[inline(always)]
    pub fn get_current_number(&self) -> usize {
        self.numbers[self.rank] as usize
    }

    /// Makes the group with the character at `offset` current.
    #[inline(always)]
    pub fn seek_offset(&mut self, offset: u32) {
        let (lengths, mut rank, mut start) = (&self.lengths[..], self.rank, self.start);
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
        (self.rank, self.start) = (rank, start);
    }

    /// Records that the last `length` characters of the current group moved to the new group `number`.
    #[inline]
    pub fn split_current(&mut self, number: usize, length: u32) {
        self.lengths[self.rank] -= length;
        self.lengths.insert(self.rank + 1, length);
        self.numbers.insert(self.rank + 1, number as u32);
    }
}
