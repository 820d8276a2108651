//! The effect of one segment on a file. It depends on the file only through a minimum length.
//!
//! Everything that a segment inserts after one character of the file is one Fugue subtree, whose
//! root is the character that it inserted there first. So only that root needs a position among
//! concurrent insertions. Offsets are tree offsets: the file starts with one character that is not text.

mod composer;
mod edits;
mod group_index;

use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::DeltaId;

pub use self::composer::Composer;
use crate::column::{list_rows, read_table, set_rows, write_table};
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
    /// `left depth << 16 | length << 3 | (deletion step + 1) << 1 | insertion step`.
    packed_length: u32,
    /// `deletion index << 16 | insertion index`. The former is 0 without a deletion.
    packed_indexes: u32,
}

#[derive(Default)]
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
            index: origin.first_index + self.packed_indexes as u16,
            step: (self.packed_length & 1) as i8,
        };
        let mut piece = Piece::new(
            insertion,
            self.content_start,
            self.packed_length as u16 >> 3,
        );
        let step = (self.packed_length >> 1 & 3) as i8 - 1;
        let is_deleted = step != NOT_DELETED;
        piece.set_first_deletion(Stamp {
            stretch: u32::from(is_deleted) * origin.stretch,
            index: u16::from(is_deleted)
                * origin
                    .first_index
                    .wrapping_add((self.packed_indexes >> 16) as u16),
            step: i8::from(is_deleted) * step,
        });
        piece.right_depth = root.right.wrapping_add(self.right_depth);
        piece.left_depth =
            (u32::from(self.right_depth == 0) * root.left).wrapping_add(self.packed_length >> 16);
        piece
    }
}

/// A patch that waits for its merge, as bit-packed columns of less than half its size.
pub struct PackedPatch(Box<[u8]>);

/// Buffers for the columns of a [`PackedPatch`].
#[derive(Default)]
pub struct PatchColumns {
    changes: [Vec<u32>; 3],
    pieces: [Vec<u32>; 6],
}

impl PackedPatch {
    /// Packs `patch`, which has no invalid deltas.
    pub fn new(patch: &Patch, columns: &mut PatchColumns) -> Self {
        let mut output = Vec::with_capacity(size_of_val(&patch.pieces[..]) + 256);
        write_varint(&mut output, patch.min_file_length.into());
        set_rows(&mut columns.changes, &patch.changes, |change| {
            let stamp = u32::from(change.index) << 2 | (change.deletion_step + 1) as u32;
            [change.offset, change.count, stamp]
        });
        write_table(&mut output, &columns.changes, patch.changes.len());
        set_rows(&mut columns.pieces, &patch.pieces, |piece| {
            [
                piece.content_start,
                piece.right_depth,
                piece.packed_length >> 16,
                piece.packed_length & 0xffff,
                piece.packed_indexes >> 16,
                piece.packed_indexes & 0xffff,
            ]
        });
        write_table(&mut output, &columns.pieces, patch.pieces.len());
        Self(output[..].into())
    }

    /// Sets `patch` to this one and returns `Some`, if that applies to a file of `file_length` characters.
    pub fn unpack(
        &self,
        file_length: u32,
        columns: &mut PatchColumns,
        patch: &mut Patch,
    ) -> Option<()> {
        let mut reader = Reader::new(&self.0);
        patch.min_file_length = reader
            .read_u32()
            .ok()
            .filter(|&length| length <= file_length)?;
        read_table(&mut reader, &mut columns.changes).ok()?;
        read_table(&mut reader, &mut columns.pieces).ok()?;
        patch.invalid_deltas.clear();
        patch.changes.clear();
        patch.changes.extend(
            list_rows(&columns.changes).map(|[offset, count, stamp]| Change {
                offset,
                count,
                index: (stamp >> 2) as u16,
                deletion_step: (stamp & 3) as i8 - 1,
            }),
        );
        patch.pieces.clear();
        patch
            .pieces
            .extend(list_rows(&columns.pieces).map(|row| PatchPiece {
                content_start: row[0],
                right_depth: row[1],
                packed_length: row[2] << 16 | row[3],
                packed_indexes: row[4] << 16 | row[5],
            }));
        Some(())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.len()
    }
}
