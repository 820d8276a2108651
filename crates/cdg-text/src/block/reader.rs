//! Decodes and validates blocks. Validation guarantees that no use of the pieces panics. Only the
//! checksum protects their meaning.

use std::cell::Cell;
use std::ops::{Deref, DerefMut, Range};

use cdg_delta::binary::Reader;

use super::Block;
use super::column::{list_rows, read_table, visit_selected};
use super::summary::SummaryReader;
use crate::content::MAX_CONTENT_LENGTH;
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece, Slice, Stamp};
use crate::storage::Storage;
use crate::stretches::{NO_STRETCH, Stretches};
use crate::{DamagedSnapshot, Result};

/// The first columns, which suffice for the visible characters of a version that the summary answers.
const SLICE_COLUMN_COUNT: usize = 5;

thread_local! {
    static READER: Cell<Option<Box<BlockReader>>> = const { Cell::new(None) };
}

/// Buffers for decoding one block at a time.
#[derive(Default)]
pub struct BlockReader {
    bytes: Vec<u8>,
    pub summary: SummaryReader,
    /// The stretch of each entry.
    stretches: Vec<u32>,
    columns: [Vec<u32>; 8],
    lists: [Vec<u32>; 2],
    later_deletions: [Vec<u32>; 3],
    pieces: Vec<Piece>,
}

/// The reader of this thread, whose buffers are in the CPU cache. Dropping it puts it back.
pub struct ThreadReader(Option<Box<BlockReader>>);

impl Deref for ThreadReader {
    type Target = BlockReader;

    fn deref(&self) -> &BlockReader {
        self.0
            .as_ref()
            .expect("only the destructor takes the reader")
    }
}

impl DerefMut for ThreadReader {
    fn deref_mut(&mut self) -> &mut BlockReader {
        self.0
            .as_mut()
            .expect("only the destructor takes the reader")
    }
}

impl Drop for ThreadReader {
    fn drop(&mut self) {
        READER.set(self.0.take());
    }
}

#[inline(always)]
fn decode_step(code: u32) -> i8 {
    (code & 3).min(2) as i8 - 1
}

fn is_within(column: &[u32], range: Range<u32>) -> bool {
    column
        .iter()
        .fold(true, |is_within, value| is_within & range.contains(value))
}

impl BlockReader {
    pub fn take() -> ThreadReader {
        ThreadReader(Some(READER.take().unwrap_or_default()))
    }

    /// Returns the length of `block` at the version `counts`, if its summary answers that version.
    pub fn evaluate_summary(&mut self, block: &Block, counts: &[u16]) -> Result<Option<u32>> {
        let length = self.summary.compute_length(&block.summary, counts)?;
        (length <= Some(block.piece_count * MAX_PIECE_LENGTH))
            .then_some(length)
            .ok_or(DamagedSnapshot)
    }

    /// Reads the first `column_count` columns of `block`, and with all of them its other tables.
    fn read_columns(
        &mut self,
        block: &Block,
        storage: &Storage,
        stretches: &Stretches,
        column_count: usize,
    ) -> Result<()> {
        let mut reader = Reader::new(storage.read_block(&block.data, &mut self.bytes)?);
        let piece_count = read_table(&mut reader, &mut self.columns[..column_count])?;
        if column_count == self.columns.len() {
            read_table(&mut reader, &mut self.lists)?;
            read_table(&mut reader, &mut self.later_deletions)?;
        }
        self.stretches.clear();
        self.stretches.push(NO_STRETCH);
        self.stretches
            .extend(self.summary.read_stretches(&block.summary)?);
        let entry_count = self.stretches.len() as u32;
        let is_valid = piece_count == block.piece_count as usize
            && is_within(&self.stretches[1..], stretches.get_valid_range())
            && is_within(&self.columns[0], 1..MAX_PIECE_LENGTH + 1)
            && is_within(&self.columns[1], 2..entry_count << 1)
            && is_within(&self.columns[2], 0..entry_count << 2)
            && is_within(&self.columns[3], 0..MAX_CONTENT_LENGTH);
        is_valid.then_some(()).ok_or(DamagedSnapshot)
    }

    /// Returns the pieces of `block`, whose later deletions go to `deletions`.
    pub fn decode_pieces(
        &mut self,
        block: &Block,
        storage: &Storage,
        stretches: &Stretches,
        deletions: &mut DeletionLists,
    ) -> Result<&[Piece]> {
        self.read_columns(block, storage, stretches, self.columns.len())?;
        if !is_within(&self.columns[6], 1..MAX_CONTENT_LENGTH + 1) {
            return Err(DamagedSnapshot);
        }
        let stretches = &self.stretches[..];
        let assemble_piece = |row: [u32; 8]| {
            let [
                length,
                insertion,
                deletion,
                content_start,
                insertion_index,
                deletion_index,
                right_depth,
                left_depth,
            ] = row;
            let insertion = Stamp {
                stretch: stretches[insertion as usize >> 1],
                index: insertion_index as u16,
                step: (insertion & 1) as i8,
            };
            let mut piece = Piece::new(insertion, content_start, length as u16);
            (piece.right_depth, piece.left_depth) = (right_depth, left_depth);
            piece.set_first_deletion(Stamp {
                stretch: stretches[deletion as usize >> 2],
                index: deletion_index as u16,
                step: decode_step(deletion),
            });
            piece
        };
        self.pieces.clear();
        self.pieces
            .extend(list_rows(&self.columns).map(assemble_piece));
        self.link_later_deletions(deletions)
            .ok_or(DamagedSnapshot)?;
        Ok(&self.pieces)
    }

    fn link_later_deletions(&mut self, deletions: &mut DeletionLists) -> Option<()> {
        let mut rows = list_rows(&self.later_deletions);
        let (mut list_head, mut child_depth) = (0, 0);
        for [piece_index, prefix] in list_rows(&self.lists) {
            let piece = self.pieces.get_mut(piece_index as usize)?;
            let continues_list = prefix & 1 != 0;
            if !piece.has_deletion() | (continues_list & (piece.right_depth != child_depth)) {
                return None;
            }
            list_head *= u32::from(continues_list);
            for _ in 0..prefix >> 1 {
                let [deletion, index, extension] = rows.next()?;
                let stamp = Stamp {
                    stretch: *self.stretches.get(deletion as usize >> 2)?,
                    index: index as u16,
                    step: decode_step(deletion),
                };
                let length = u32::from(piece.length) + extension.min(MAX_PIECE_LENGTH);
                list_head = deletions.push_node(
                    list_head,
                    DeletionRange::new(piece.right_depth, length, stamp),
                );
            }
            (piece.later_deletions, child_depth) = (list_head, piece.get_child_depth());
        }
        Some(())
    }

    /// Fills the empty `slices` with the characters of `block` that are visible at the selected version.
    pub fn list_slices(
        &mut self,
        block: &Block,
        storage: &Storage,
        stretches: &Stretches,
        slices: &mut Vec<Slice>,
    ) -> Result<()> {
        if self.evaluate_summary(block, &stretches.counts)?.is_none() {
            let mut deletions = DeletionLists::default();
            for piece in self.decode_pieces(block, storage, stretches, &mut deletions)? {
                let range = deletions.get_visible_range(piece, &stretches.counts);
                slices.extend((!range.is_empty()).then(|| Slice::from_piece(piece, range)));
            }
            return Ok(());
        }
        // At this version, the entries of its insertion and first deletion decide about a whole piece.
        self.read_columns(block, storage, stretches, SLICE_COLUMN_COUNT)?;
        let (inclusions, stretches, row_count) = (
            &self.summary.inclusions[..],
            &self.stretches[..],
            block.piece_count as usize,
        );
        let [lengths, insertions, deletions, content_starts, indexes] =
            std::array::from_fn(|column| &self.columns[column][..row_count]);
        let is_visible = |row: usize| {
            inclusions[insertions[row] as usize >> 1] & !inclusions[deletions[row] as usize >> 2]
        };
        visit_selected(row_count, is_visible, |row| {
            let stamp = Stamp {
                stretch: stretches[insertions[row] as usize >> 1],
                index: indexes[row] as u16,
                step: (insertions[row] & 1) as i8,
            };
            slices.push(Slice::new(
                stamp,
                content_starts[row],
                0..lengths[row] as u16,
            ));
        });
        Ok(())
    }
}
