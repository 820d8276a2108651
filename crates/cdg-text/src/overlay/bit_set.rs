//! A set of character indexes with operations on short ranges.

use std::ops::Range;

pub struct BitSet(Vec<u8>);

/// The bits that one unaligned load of 8 bytes yields at any bit offset.
const WINDOW_LENGTH: u32 = if cfg!(test) { 3 } else { 56 };

impl BitSet {
    /// Returns an empty set for the indexes up to `max_index`.
    pub fn new(max_index: u32) -> Self {
        Self(vec![0; max_index as usize / 8 + 8])
    }

    #[inline]
    pub fn insert_range(&mut self, mut range: Range<u32>) {
        loop {
            let length = (range.end - range.start).min(WINDOW_LENGTH);
            let bytes = self.0[range.start as usize / 8..].first_chunk_mut();
            let bytes = bytes.expect("the set is padded");
            let mask = ((1 << length) - 1) << (range.start % 8);
            *bytes = (u64::from_le_bytes(*bytes) | mask).to_le_bytes();
            range.start += length;
            if range.is_empty() {
                return;
            }
        }
    }

    /// Returns the first index in `range` whose membership is `is_member`, or the end of `range`.
    #[inline]
    pub fn find_index(&self, mut range: Range<u32>, is_member: bool) -> u32 {
        loop {
            let bytes = self.0[range.start as usize / 8..].first_chunk();
            let word = u64::from_le_bytes(*bytes.expect("the set is padded"));
            let matches = if is_member { word } else { !word } >> (range.start % 8);
            let remaining_count = range.end - range.start;
            let distance = matches.trailing_zeros().min(remaining_count);
            if distance <= WINDOW_LENGTH {
                return range.start + distance;
            }
            range.start += WINDOW_LENGTH;
        }
    }
}
