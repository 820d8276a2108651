//! The effect of one segment on a file. It depends on the file only through a minimum length.
//!
//! Everything that a segment inserts after one character of the file is one Fugue subtree, whose
//! root is the character that it inserted there first. So only that root needs a position among
//! concurrent insertions. Offsets are tree offsets: the file starts with one character that is not text.

mod composer;
mod edits;
mod group_index;

use cdg_graph::DeltaId;

pub use self::composer::Composer;
use crate::piece::{Depths, Piece, Stamp};

/// The deletion step of a piece that its segment does not delete.
const NOT_DELETED: i8 = 2;

/// What a segment did at one offset of the file.
#[derive(Clone, Copy)]
pub struct Change {
    /// The first deleted character, or the character that the inserted pieces follow.
    pub offset: u32,
    /// The number of deleted characters, or of inserted pieces.
    pub count: u32,
    /// The delta that deleted the first character, or that inserted the root.
    pub index: u16,
    deletion_step: i8,
}

/// A piece in half the space. Its deltas count from the start of its segment, and its
/// depths from the root of its subtree.
#[derive(Clone, Copy)]
pub struct PatchPiece {
    content_start: u32,
    right_depth: u32,
    left_depth: u16,
    insertion_index: u16,
    deletion_index: u16,
    /// `length << 3 | (deletion step + 1) << 1 | insertion step`.
    packed_length: u16,
}

#[derive(Clone, Default)]
pub struct Patch {
    /// In ascending order.
    pub changes: Vec<Change>,
    /// The pieces of all insertions, in order, including those that the segment deletes again.
    pub pieces: Vec<PatchPiece>,
    /// The first ID and the count of deltas that are out of range.
    pub invalid_deltas: Vec<(DeltaId, u32)>,
    /// The shortest file on which the segment has the same effect.
    pub min_file_length: u32,
}

/// Where the deltas of a patch are in a weave.
#[derive(Clone, Copy)]
pub struct PatchOrigin {
    pub stretch: u32,
    pub first_index: u16,
}

impl Change {
    /// Returns the stamp of the first deleted character, or `None` for an insertion.
    #[inline(always)]
    pub fn get_deletion(&self, origin: PatchOrigin) -> Option<Stamp> {
        (self.deletion_step != NOT_DELETED).then_some(Stamp {
            stretch: origin.stretch,
            index: origin.first_index + self.index,
            step: self.deletion_step,
        })
    }
}

impl PatchPiece {
    /// Returns the piece in a weave where the root of its subtree has the depths `root`.
    #[inline(always)]
    pub fn unpack(self, origin: PatchOrigin, root: Depths) -> Piece {
        let insertion = Stamp {
            stretch: origin.stretch,
            index: origin.first_index + self.insertion_index,
            step: (self.packed_length & 1) as i8,
        };
        let mut piece = Piece::new(insertion, self.content_start, self.packed_length >> 3);
        let step = (self.packed_length >> 1 & 3) as i8 - 1;
        let is_deleted = step != NOT_DELETED;
        piece.set_first_deletion(Stamp {
            stretch: u32::from(is_deleted) * origin.stretch,
            index: u16::from(is_deleted) * origin.first_index.wrapping_add(self.deletion_index),
            step: i8::from(is_deleted) * step,
        });
        piece.right_depth = root.right.wrapping_add(self.right_depth);
        piece.left_depth =
            (u32::from(self.right_depth == 0) * root.left).wrapping_add(self.left_depth.into());
        piece
    }
}

impl Patch {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.changes[..]) + size_of_val(&self.pieces[..])
    }
}
