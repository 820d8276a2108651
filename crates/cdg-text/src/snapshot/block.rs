//! Writes piece blocks: about 8,000 consecutive pieces as compressed columns.
//!
//! | Column | Entry |
//! | --- | --- |
//! | text | the characters of all pieces, in UTF-8 |
//! | flags | one byte for each piece |
//! | lengths | one byte for each piece; 0 takes the length from the next column |
//! | long lengths | a varint |
//! | insertion stretches | a varint for each piece with `NEW_INSERTION_STRETCH` |
//! | deletion stretches | a varint for each piece with `NEW_DELETION_STRETCH` |
//! | later deletions | for each piece with `HAS_LATER_DELETIONS`, the varint `2 * count + continues_list`, then `count` pairs of varints: `4 * stretch + step + 1`, and how far the deletion extends past the piece |
//! | indexes | for each stamp, the signed difference from the block's previous index in that stretch |
//! | depths | for each piece, `signed(difference from the previous piece's child depth) << 1 \| has_left_depth`, then the left depth |
//!
//! With `continues_list`, the piece also has the deletions that extend past the previous piece with
//! later deletions.
//!
//! The text at most versions needs only the columns before the indexes. Block boundaries depend
//! on the pieces at the boundary, not on positions, so an edit changes only its own block.

use bytes::Bytes;
use cdg_delta::binary::{write_compressed, write_signed, write_varint};

use super::finish_block;
use crate::content::Content;
use crate::piece::{DeletionLists, DeletionRange, Piece, Stamp};
use crate::stretches::NO_STRETCH;

pub const COMPRESSION_LEVEL: i32 = 1;
const MEAN_BLOCK_PIECE_COUNT: u64 = if cfg!(test) { 6 } else { 8192 };
/// A block also ends when its text or its later deletions reach this size.
const MAX_BLOCK_COLUMN_BYTES: usize = 256 << 10;

pub const NEW_INSERTION_STRETCH: u8 = 1;
pub const NEW_DELETION_STRETCH: u8 = 2;
/// The first deletion is in the insertion's stretch.
pub const IS_DELETED_BY_INSERTER: u8 = 4;
/// The first deletion is in the latest entry of the deletion stretches.
pub const IS_DELETED_BY_OTHER: u8 = 8;
pub const HAS_LATER_DELETIONS: u8 = 16;
pub const IS_TYPED: u8 = 32;
/// The top two bits hold the first deletion's step plus 1.
pub const DELETION_STEP_SHIFT: u8 = 6;

/// The previous index of each stretch within one block.
pub struct IndexPredictor {
    /// The block number and the index.
    entries: Vec<(u32, u16)>,
    block_number: u32,
}

impl IndexPredictor {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            entries: vec![(0, 0); stretch_count],
            block_number: 0,
        }
    }

    pub fn start_block(&mut self) {
        self.block_number += 1;
    }

    #[inline]
    pub fn get_index(&mut self, stretch: u32) -> &mut u16 {
        let entry = &mut self.entries[stretch as usize];
        *entry = (
            self.block_number,
            if entry.0 == self.block_number {
                entry.1
            } else {
                0
            },
        );
        &mut entry.1
    }
}

#[derive(Default)]
struct BlockWriter {
    text: Vec<u8>,
    flags: Vec<u8>,
    lengths: Vec<u8>,
    long_lengths: Vec<u8>,
    insertion_stretches: Vec<u8>,
    deletion_stretches: Vec<u8>,
    later_deletions: Vec<u8>,
    indexes: Vec<u8>,
    depths: Vec<u8>,
    insertion_stretch: u32,
    deletion_stretch: u32,
    child_depth: u32,
    /// The list head and the child depth of the previous piece with later deletions.
    previous_list: (u32, u32),
    deletion_buffer: Vec<DeletionRange>,
}

impl BlockWriter {
    #[inline]
    fn write_piece(
        &mut self,
        piece: &Piece,
        content: &Content,
        deletions: &DeletionLists,
        predictor: &mut IndexPredictor,
    ) {
        content.copy_text(piece.content_start, piece.length.into(), &mut self.text);
        self.lengths
            .push(piece.length.try_into().unwrap_or_else(|_| {
                write_varint(&mut self.long_lengths, piece.length.into());
                0
            }));

        let (insertion, deletion) = (piece.get_insertion(), piece.get_first_deletion());
        let mut flags =
            (insertion.step as u8 * IS_TYPED) | ((deletion.step + 1) as u8) << DELETION_STEP_SHIFT;
        if std::mem::replace(&mut self.insertion_stretch, insertion.stretch) != insertion.stretch {
            flags |= NEW_INSERTION_STRETCH;
            write_varint(&mut self.insertion_stretches, insertion.stretch.into());
        }
        self.write_index(insertion, predictor);
        if deletion.stretch != NO_STRETCH {
            self.write_index(deletion, predictor);
            if deletion.stretch == insertion.stretch {
                flags |= IS_DELETED_BY_INSERTER;
            } else if std::mem::replace(&mut self.deletion_stretch, deletion.stretch)
                == deletion.stretch
            {
                flags |= IS_DELETED_BY_OTHER;
            } else {
                flags |= IS_DELETED_BY_OTHER | NEW_DELETION_STRETCH;
                write_varint(&mut self.deletion_stretches, deletion.stretch.into());
            }
            if piece.later_deletions != 0 {
                flags |= HAS_LATER_DELETIONS;
                self.write_later_deletions(piece, deletions, predictor);
            }
        }
        self.flags.push(flags);

        let child_depth = std::mem::replace(&mut self.child_depth, piece.get_child_depth());
        let depth_change = i64::from(child_depth) - i64::from(piece.right_depth);
        write_signed(
            &mut self.depths,
            depth_change << 1 | i64::from(piece.left_depth != 0),
        );
        if piece.left_depth != 0 {
            write_varint(&mut self.depths, piece.left_depth.into());
        }
    }

    #[inline]
    fn write_index(&mut self, stamp: Stamp, predictor: &mut IndexPredictor) {
        let previous_index = std::mem::replace(predictor.get_index(stamp.stretch), stamp.index);
        write_signed(
            &mut self.indexes,
            (stamp.index.wrapping_sub(previous_index) as i16).into(),
        );
    }

    fn write_later_deletions(
        &mut self,
        piece: &Piece,
        deletions: &DeletionLists,
        predictor: &mut IndexPredictor,
    ) {
        let previous_list = std::mem::replace(
            &mut self.previous_list,
            (piece.later_deletions, piece.get_child_depth()),
        );
        let mut continues_list = false;
        for (node, deletion) in deletions.list_nodes(piece.later_deletions) {
            continues_list = (node, piece.right_depth) == previous_list;
            if continues_list {
                break;
            }
            self.deletion_buffer
                .extend((deletion.end_depth > piece.right_depth).then_some(deletion));
        }
        write_varint(
            &mut self.later_deletions,
            (self.deletion_buffer.len() as u64) << 1 | u64::from(continues_list),
        );
        // Oldest first, so that decoding restores the order of the list.
        while let Some(deletion) = self.deletion_buffer.pop() {
            let stamp = deletion.get_stamp(piece.right_depth);
            write_varint(
                &mut self.later_deletions,
                u64::from(stamp.stretch) << 2 | (stamp.step + 1) as u64,
            );
            write_varint(
                &mut self.later_deletions,
                deletion
                    .end_depth
                    .saturating_sub(piece.get_child_depth())
                    .into(),
            );
            self.write_index(stamp, predictor);
        }
    }

    #[inline]
    fn is_boundary_before(&self, piece: &Piece) -> bool {
        let insertion = piece.get_insertion();
        let identity = (u64::from(insertion.stretch) << 40)
            ^ (u64::from(insertion.index) << 24)
            ^ u64::from(piece.right_depth);
        // Long pieces count as several, so that blocks of pasted text also end by hash, not by size.
        let weight = 1 + u64::from(piece.length / 16);
        let is_selected = identity.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
            < (weight << 32) / MEAN_BLOCK_PIECE_COUNT;
        (is_selected && !self.flags.is_empty())
            || self.text.len().max(self.later_deletions.len()) >= MAX_BLOCK_COLUMN_BYTES
    }

    fn take_block(&mut self) -> Bytes {
        let mut block = Vec::new();
        for column in [
            &mut self.text,
            &mut self.flags,
            &mut self.lengths,
            &mut self.long_lengths,
            &mut self.insertion_stretches,
            &mut self.deletion_stretches,
            &mut self.later_deletions,
            &mut self.indexes,
            &mut self.depths,
        ] {
            write_compressed(&mut block, column, COMPRESSION_LEVEL);
            column.clear();
        }
        (
            self.insertion_stretch,
            self.deletion_stretch,
            self.child_depth,
        ) = (NO_STRETCH, NO_STRETCH, 0);
        self.previous_list = (0, 0);
        finish_block(block)
    }
}

/// Cuts a sequence of pieces into blocks.
pub struct BlockEncoder {
    writer: BlockWriter,
    predictor: IndexPredictor,
    blocks: Vec<Bytes>,
}

impl BlockEncoder {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            writer: BlockWriter::default(),
            predictor: IndexPredictor::new(stretch_count),
            blocks: Vec::new(),
        }
    }

    #[inline]
    pub fn add_piece(&mut self, piece: &Piece, content: &Content, deletions: &DeletionLists) {
        if self.writer.is_boundary_before(piece) {
            self.blocks.push(self.writer.take_block());
            self.predictor.start_block();
        }
        self.writer
            .write_piece(piece, content, deletions, &mut self.predictor);
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.blocks.push(self.writer.take_block());
        self.blocks
    }
}
