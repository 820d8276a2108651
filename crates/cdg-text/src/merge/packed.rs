//! A piece of a composed fork, in half the space. Its values are relative to the fork, so they
//! are small, and these pieces are most of the memory of a bulk merge.

use crate::piece::{Piece, Stamp};
use crate::stretches::NO_STRETCH;

/// The bit widths of the values that a read needs, and of the others. Each row sums to 64 or less.
const FIELD_WIDTHS: [[u32; 5]; 2] = [
    [22, 15, 9, 16, 1],
    [9, 16, 2, 21, if cfg!(test) { 3 } else { 16 }],
];

#[derive(Clone, Copy)]
pub struct PackedPiece([u64; 2]);

impl PackedPiece {
    /// Returns `None` if a value of `piece`, which has at most one deletion, is too large.
    #[inline(always)]
    pub fn new(piece: &Piece) -> Option<Self> {
        let (insertion, deletion) = (piece.get_insertion(), piece.get_first_deletion());
        let rows = [
            [
                piece.content_start,
                piece.length.into(),
                insertion.stretch,
                insertion.index.into(),
                insertion.step as u32,
            ],
            [
                deletion.stretch,
                deletion.index.into(),
                (deletion.step + 1) as u32,
                piece.right_depth,
                piece.left_depth,
            ],
        ];
        let (mut words, mut excess_bits) = ([0; 2], 0);
        for row in 0..2 {
            let mut shift = 0;
            for (&value, width) in rows[row].iter().zip(&FIELD_WIDTHS[row]) {
                excess_bits |= value >> width;
                words[row] |= u64::from(value) << shift;
                shift += width;
            }
        }
        (excess_bits == 0).then_some(Self(words))
    }

    /// Returns the piece in a weave where the fork's text starts at `content_shift` and its stretch
    /// numbers are higher by `stretch_shift`.
    #[inline(always)]
    pub fn unpack(self, content_shift: u32, stretch_shift: u32) -> Piece {
        let [content_start, length, stretch, index, step] = self.unpack_row(0);
        let insertion = Stamp {
            stretch: stretch + stretch_shift,
            index: index as u16,
            step: step as i8,
        };
        let mut piece = Piece::new(insertion, content_start + content_shift, length as u16);
        let [stretch, index, step, right_depth, left_depth] = self.unpack_row(1);
        let stretch = stretch + u32::from(stretch != NO_STRETCH) * stretch_shift;
        piece.set_first_deletion(Stamp {
            stretch,
            index: index as u16,
            step: step as i8 - 1,
        });
        (piece.right_depth, piece.left_depth) = (right_depth, left_depth);
        piece
    }

    #[inline(always)]
    fn unpack_row(self, row: usize) -> [u32; 5] {
        let (mut word, mut values) = (self.0[row], [0; 5]);
        for (value, width) in values.iter_mut().zip(FIELD_WIDTHS[row]) {
            *value = (word % (1 << width)) as u32;
            word >>= width;
        }
        values
    }
}
