//! Writes piece blocks: about 1,000 consecutive pieces and their text.
//!
//! ```text
//! block = table(length, 2 * insertion entry + is_typed, 4 * first deletion entry + step + 1)
//!         varint(byte_count) varint(length) lz4(text)
//!         table(insertion index, first deletion index, right depth, left depth)
//!         table(piece index, 2 * count + continues_list)     the pieces with later deletions
//!         table(4 * entry + step + 1, index, extension)      `count` rows for each, oldest first
//! ```
//!
//! [`super::column`] describes tables, and entries are those of the block's [`super::summary`].
//! `extension` is how far a deletion extends past its piece. With `continues_list`, a piece also
//! has the deletions that extend past the previous piece with later deletions.
//!
//! A version that the summary answers needs nothing after the text. Block boundaries depend on the
//! pieces at the boundary, not on positions, so an edit changes only the blocks around it.

use bytes::Bytes;
use cdg_delta::binary::{write_bytes, write_varint};

use super::column::{push_row, write_table};
use super::summary::SummaryWriter;
use crate::content::Content;
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece};

/// A piece weighs 1, plus 1 for this many characters, so that blocks of pasted text stay small.
pub const CHARACTERS_PER_WEIGHT: u32 = 64;
/// The minimum weight of a block, and the mean weight from there to the next boundary.
const BOUNDARY_WEIGHT: u32 = if cfg!(test) { 3 } else { 512 };
pub const MEAN_BLOCK_WEIGHT: u32 = 2 * BOUNDARY_WEIGHT;
const MAX_BLOCK_WEIGHT: u32 = 4 * BOUNDARY_WEIGHT;
pub const MAX_BLOCK_CHARACTER_COUNT: u32 =
    MAX_BLOCK_WEIGHT * CHARACTERS_PER_WEIGHT + MAX_PIECE_LENGTH;

/// What the root of a snapshot holds about one piece block.
#[derive(Clone)]
pub struct BlockHeader {
    pub checksum: u32,
    pub piece_count: u32,
    pub character_count: u32,
    pub summary: Bytes,
}

/// Cuts a sequence of pieces into blocks.
pub struct BlockEncoder {
    summary: SummaryWriter,
    tables: Tables,
    pub blocks: Vec<(BlockHeader, Bytes)>,
}

#[derive(Default)]
struct Tables {
    weight: u32,
    text: Vec<u8>,
    shapes: [Vec<u32>; 3],
    details: [Vec<u32>; 4],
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
        content.copy_text(piece.content_start, piece.length.into(), &mut tables.text);
        let insertion_entry = summary.add_stamp(insertion, piece.length, 1);
        let deletion_entry = summary.add_stamp(deletion, piece.length, -1);
        push_row(
            &mut tables.shapes,
            [
                piece.length.into(),
                insertion_entry << 1 | insertion.step as u32,
                deletion_entry << 2 | (deletion.step + 1) as u32,
            ],
        );
        push_row(
            &mut tables.details,
            [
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
            [tables.shapes[0].len() as u32 - 1, prefix],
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
        let Tables {
            text,
            compressed_text,
            output,
            ..
        } = tables;
        let max_length =
            lz4::block::compress_bound(text.len()).expect("a block is smaller than 2 GB");
        compressed_text.resize(max_length, 0);
        let compressed_length = lz4::block::compress_to_buffer(text, None, false, compressed_text)
            .expect("compression into a buffer of the LZ4 bound succeeds");
        output.clear();
        write_table(output, &tables.shapes);
        write_varint(output, text.len() as u64);
        write_bytes(output, &compressed_text[..compressed_length]);
        for table in [
            &mut tables.details[..],
            &mut tables.lists,
            &mut tables.later_deletions,
        ] {
            write_table(output, table);
            table.iter_mut().for_each(Vec::clear);
        }
        let header = BlockHeader {
            checksum: crc32fast::hash(output),
            piece_count: tables.shapes[0].len() as u32,
            character_count: tables.shapes[0].iter().sum(),
            summary: self.summary.take_summary().into(),
        };
        self.blocks.push((header, Bytes::copy_from_slice(output)));
        text.clear();
        tables.shapes.iter_mut().for_each(Vec::clear);
        tables.previous_list = (0, 0);
    }
}
