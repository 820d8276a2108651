//! The visible characters of one version, as a flat list.
//!
//! A weave that has just merged many forks is often read at one version and then dropped.
//! A view answers those reads in one pass and in a tenth of the memory of a tree.

use std::ops::Range;

use cdg_graph::Clock;

use crate::piece::{Piece, Stamp};

const IS_TYPED: u16 = 1 << 15;
const INDEX_INTERVAL: usize = if cfg!(test) { 3 } else { 256 };

/// Adjacent visible characters of one piece.
#[derive(Clone, Copy)]
pub struct Slice {
    pub content_start: u32,
    stretch: u32,
    index: u16,
    /// The length, with the flag `IS_TYPED`.
    packed_length: u16,
}

impl Slice {
    #[inline]
    fn new(insertion: Stamp, content_start: u32, range: Range<u16>) -> Self {
        Self {
            content_start: content_start + u32::from(range.start),
            stretch: insertion.stretch,
            index: insertion.shift_by(range.start).index,
            packed_length: (range.end - range.start) | (insertion.step as u16 * IS_TYPED),
        }
    }

    #[inline]
    pub fn from_piece(piece: &Piece, range: Range<u16>) -> Self {
        Self::new(piece.get_insertion(), piece.content_start, range)
    }

    #[inline]
    pub fn get_length(&self) -> u32 {
        (self.packed_length & !IS_TYPED).into()
    }

    #[inline]
    pub fn get_insertion(&self) -> Stamp {
        Stamp {
            stretch: self.stretch,
            index: self.index,
            step: (self.packed_length / IS_TYPED) as i8,
        }
    }
}

/// Appends the characters `range` of `piece`, if there are any, without branching on that.
#[inline(always)]
pub fn push_slice(slices: &mut Vec<Slice>, piece: &Piece, range: Range<u16>) {
    let count = slices.len() + usize::from(range.start < range.end);
    slices.push(Slice::from_piece(piece, range));
    slices.truncate(count);
}

pub struct View {
    pub clock: Clock,
    pub length: u32,
    slices: Vec<Slice>,
    /// The offset of every `INDEX_INTERVAL`-th slice.
    offsets: Vec<u32>,
}

impl View {
    pub fn new(clock: Clock, slices: Vec<Slice>) -> Self {
        let (mut offsets, mut length) = (Vec::new(), 0);
        for group in slices.chunks(INDEX_INTERVAL) {
            offsets.push(length);
            length += group.iter().map(Slice::get_length).sum::<u32>();
        }
        Self {
            clock,
            length,
            slices,
            offsets,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.slices[..])
    }

    /// Visits the non-empty `range`, which is within the text.
    #[inline]
    pub fn visit_slices(&self, range: Range<u32>, visit: impl FnMut(Slice)) {
        let group = self
            .offsets
            .partition_point(|&offset| offset <= range.start)
            - 1;
        visit_clipped_slices(
            &self.slices[group * INDEX_INTERVAL..],
            self.offsets[group],
            range,
            visit,
        );
    }
}

/// Visits the parts of `slices`, which begin at the offset `start`, that lie in `range`. The range
/// is not empty and ends after `start`.
#[inline]
pub fn visit_clipped_slices(
    slices: &[Slice],
    mut start: u32,
    range: Range<u32>,
    mut visit: impl FnMut(Slice),
) {
    for mut slice in slices.iter().copied() {
        let end = start + slice.get_length();
        if start < range.start || end > range.end {
            let clipped =
                (range.start.clamp(start, end) - start) as u16..(range.end.min(end) - start) as u16;
            slice = Slice::new(slice.get_insertion(), slice.content_start, clipped);
        }
        if end > range.start {
            visit(slice);
        }
        if end >= range.end {
            return;
        }
        start = end;
    }
}
