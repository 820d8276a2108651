//! Writes piece blocks: about 1,000 consecutive pieces and their text.
//!
//! A block is stored as two parts. A piece is *transient* if the stretch that inserted it also
//! deleted it first, as with a corrected typo. No version that the summary answers shows one, so the
//! text of those versions needs only the first part.
//!
//! ```text
//! outline = text                                               of the pieces that are not transient
//!           table(length, insertion entry, first deletion entry)   the same; equal neighbors joined
//! details = text                                               of the transient pieces
//!           table(length, 2 * insertion entry + is_typed, 4 * first deletion entry + step + 1,
//!                 insertion index, first deletion index, right depth, left depth)
//!           table(piece index, 2 * count + continues_list)     the pieces with later deletions
//!           table(4 * entry + step + 1, index, extension)      `count` rows for each, oldest first
//! text    = varint(byte_count) varint(length) lz4(UTF-8)
//! ```
//!
//! [`super::column`] describes tables, and entries are those of the block's [`super::summary`].
//! `extension` is how far a deletion extends past its piece. With `continues_list`, a piece also
//! has the deletions that extend past the previous piece with later deletions.
//!
//! Block boundaries depend on the pieces at the boundary, not on positions, so an edit changes only
//! the blocks around it.

use std::hint::select_unpredictable;

use bytes::Bytes;
use cdg_delta::binary::{write_bytes, write_varint};

use super::column::{list_rows, push_row, write_table};
use super::summary::SummaryWriter;
use crate::content::Content;
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece};

/// A piece weighs 1, plus 1 for this many characters, so that blocks of pasted text stay small.
pub const CHARACTERS_PER_WEIGHT: u32 = 64;
/// The minimum weight of a block, and the mean weight from there to the next boundary.
const BOUNDARY_WEIGHT: u32 = if cfg!(test) { 3 } else { 512 };
pub const MEAN_BLOCK_WEIGHT: u32 = 2 * BOUNDARY_WEIGHT;
pub const MAX_BLOCK_WEIGHT: u32 = 4 * BOUNDARY_WEIGHT;
pub const MAX_BLOCK_CHARACTER_COUNT: u32 =
    MAX_BLOCK_WEIGHT * CHARACTERS_PER_WEIGHT + MAX_PIECE_LENGTH;

#[derive(Clone, Copy)]
pub enum Part {
    Outline,
    Details,
}

/// What the root of a snapshot holds about one piece block.
#[derive(Clone)]
pub struct BlockHeader {
    /// One for each [`Part`].
    pub checksums: [u32; 2],
    pub piece_count: u32,
    pub character_count: u32,
    pub summary: Bytes,
}

/// Cuts a sequence of pieces into blocks.
pub struct BlockEncoder {
    summary: SummaryWriter,
    tables: Tables,
    pub blocks: Vec<(BlockHeader, [Bytes; 2])>,
}

#[derive(Default)]
struct Tables {
    weight: u32,
    /// One for each [`Part`].
    texts: [Vec<u8>; 2],
    outline: [Vec<u32>; 3],
    pieces: [Vec<u32>; 7],
    lists: [Vec<u32>; 2],
    later_deletions: [Vec<u32>; 3],
    /// The list head and the child depth of the previous piece with later deletions.
    previous_list: (u32, u32),
    deletion_buffer: Vec<DeletionRange>,
    compressed_text: Vec<u8>,
    output: Vec<u8>,
}

impl BlockEncoder {
    pub fn new(stretch_count: usize) -> Self {
        Self {
            summary: SummaryWriter::new(stretch_count),
            tables: Tables::default(),
            blocks: Vec::new(),
        }
    }

    #[inline]
    pub fn add_piece(&mut self, piece: &Piece, content: &Content, deletions: &DeletionLists) {
        let (insertion, deletion) = (piece.get_insertion(), piece.get_first_deletion());
        let identity = (u64::from(insertion.stretch) << 40)
            ^ (u64::from(insertion.index) << 24)
            ^ u64::from(piece.right_depth);
        let weight = 1 + u32::from(piece.length) / CHARACTERS_PER_WEIGHT;
        let is_selected = identity.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
            < (u64::from(weight) << 32) / u64::from(BOUNDARY_WEIGHT);
        if self.tables.weight
            >= if is_selected {
                BOUNDARY_WEIGHT
            } else {
                MAX_BLOCK_WEIGHT
            }
        {
            self.end_block();
        }

        let Self {
            summary, tables, ..
        } = self;
        tables.weight += weight;
        let insertion_entry = summary.add_stamp(insertion, piece.length, 1);
        let deletion_entry = summary.add_stamp(deletion, piece.length, -1);
        let (length, is_transient) = (piece.length.into(), insertion_entry == deletion_entry);
        content.copy_text(
            piece.content_start,
            length,
            &mut tables.texts[usize::from(is_transient)],
        );
        push_row(
            &mut tables.pieces,
            [
                length,
                insertion_entry << 1 | insertion.step as u32,
                deletion_entry << 2 | (deletion.step + 1) as u32,
                insertion.index.into(),
                deletion.index.into(),
                piece.right_depth,
                piece.left_depth,
            ],
        );
        if piece.later_deletions != 0 {
            self.add_later_deletions(piece, deletion_entry, deletions);
        }
    }

    fn add_later_deletions(&mut self, piece: &Piece, first_entry: u32, deletions: &DeletionLists) {
        let Self {
            summary, tables, ..
        } = self;
        let previous_list = std::mem::replace(
            &mut tables.previous_list,
            (piece.later_deletions, piece.get_child_depth()),
        );
        let mut continues_list = false;
        for (node, deletion) in deletions.list_nodes(piece.later_deletions) {
            continues_list = (node, piece.right_depth) == previous_list;
            if continues_list {
                break;
            }
            tables
                .deletion_buffer
                .extend((deletion.end_depth > piece.right_depth).then_some(deletion));
        }
        let prefix = (tables.deletion_buffer.len() as u32) << 1 | u32::from(continues_list);
        push_row(
            &mut tables.lists,
            [tables.pieces[0].len() as u32 - 1, prefix],
        );
        while let Some(deletion) = tables.deletion_buffer.pop() {
            let stamp = deletion.get_stamp(piece.right_depth);
            let extension = deletion.end_depth.saturating_sub(piece.get_child_depth());
            let extension = extension.min(MAX_PIECE_LENGTH);
            let entry = summary.add_stamp(stamp, piece.length + extension as u16, 0);
            push_row(
                &mut tables.later_deletions,
                [
                    entry << 2 | (stamp.step + 1) as u32,
                    stamp.index.into(),
                    extension,
                ],
            );
        }
        let later_deletions = deletions.list_deletions(piece).skip(1);
        summary.add_pairs(first_entry, later_deletions.map(|stamp| stamp.stretch));
    }

    /// Ends the current block, unless it is empty.
    #[inline(never)]
    pub fn end_block(&mut self) {
        let tables = &mut self.tables;
        if std::mem::take(&mut tables.weight) == 0 {
            return;
        }
        tables.fill_outline();
        let Tables {
            texts,
            outline,
            pieces,
            lists,
            later_deletions,
            compressed_text,
            output,
            ..
        } = tables;
        let (piece_count, character_count) = (pieces[0].len() as u32, pieces[0].iter().sum());
        let mut encode_part = |part: Part, tables: &mut [&mut [Vec<u32>]]| {
            output.clear();
            write_text(output, &texts[part as usize], compressed_text);
            texts[part as usize].clear();
            for table in tables {
                write_table(output, table);
                table.iter_mut().for_each(Vec::clear);
            }
            Bytes::copy_from_slice(output)
        };
        let parts = [
            encode_part(Part::Outline, &mut [outline]),
            encode_part(Part::Details, &mut [pieces, lists, later_deletions]),
        ];
        let header = BlockHeader {
            checksums: parts.each_ref().map(|part| crc32fast::hash(part)),
            piece_count,
            character_count,
            summary: self.summary.take_summary().into(),
        };
        self.blocks.push((header, parts));
        tables.previous_list = (0, 0);
    }
}

impl Tables {
    fn fill_outline(&mut self) {
        let [lengths, insertions, deletions] = self.outline.each_mut().map(|column| {
            column.resize(self.pieces[0].len() + 1, 0);
            &mut column[..]
        });
        // Row 0 is empty. Each piece is written after the last row, which avoids branches.
        let (mut row, mut row_entries) = (0, (0, 0));
        for [length, insertion, deletion, ..] in list_rows(&self.pieces) {
            let entries = (insertion >> 1, deletion >> 2);
            let is_listed = entries.0 != entries.1;
            (insertions[row + 1], deletions[row + 1]) = entries;
            row += usize::from(
                is_listed & ((entries.0 != row_entries.0) | (entries.1 != row_entries.1)),
            );
            row_entries = select_unpredictable(is_listed, entries, row_entries);
            lengths[row] += u32::from(is_listed) * length;
        }
        self.outline
            .iter_mut()
            .for_each(|column| column.truncate(row + 1));
    }
}

fn write_text(output: &mut Vec<u8>, text: &[u8], buffer: &mut Vec<u8>) {
    let max_length = lz4::block::compress_bound(text.len()).expect("a block is smaller than 2 GB");
    buffer.resize(max_length.max(buffer.len()), 0);
    let length = lz4::block::compress_to_buffer(text, None, false, buffer)
        .expect("compression into a buffer of the LZ4 bound succeeds");
    write_varint(output, text.len() as u64);
    write_bytes(output, &buffer[..length]);
}
