//! Decodes and validates blocks. Validation guarantees that no use of the pieces panics. Only the
//! checksum protects their meaning.

use std::cell::Cell;
use std::ops::{Deref, DerefMut, Range};

use cdg_delta::binary::Reader;

use super::later_deletions::DeletionSweep;
use super::summary::Summary;
use super::{Block, HAS_LATER_DELETIONS, LaterDeletion, MAX_BLOCK_LENGTH, MAX_ROW_COUNT};
use crate::column::{list_rows, read_table};
use crate::content::MAX_CONTENT_LENGTH;
use crate::memory::run_vectorized;
use crate::piece::{DeletionLists, MAX_PIECE_LENGTH, Piece, Slice, Stamp};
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
    /// Whether the last version that a summary answered has each entry.
    inclusions: Vec<bool>,
    /// The stretch of each entry.
    stretches: Vec<u32>,
    columns: [Vec<u32>; 8],
    later_deletions: [Vec<u32>; 4],
    selected_rows: Vec<u16>,
    sweep: DeletionSweep,
    /// The rows with later deletions, each with the range of its pieces in `parts`.
    divided_rows: Vec<(u32, Range<u32>)>,
    parts: Vec<Piece>,
    rows: Vec<Piece>,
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
    let distances = column.iter().map(|value| value.wrapping_sub(range.start));
    column.is_empty()
        || run_vectorized(
            #[inline(always)]
            || distances.fold(0, u32::max),
        ) < range.len() as u32
}

impl BlockReader {
    pub fn take() -> ThreadReader {
        ThreadReader(Some(READER.take().unwrap_or_default()))
    }

    /// Returns the length of `block` at the version `counts`, if its summary answers that version.
    pub fn evaluate_summary(&mut self, block: &Block, counts: &[u16]) -> Result<Option<u32>> {
        let length =
            Summary::parse(&block.summary)?.compute_length(counts, &mut self.inclusions)?;
        (length <= Some(MAX_BLOCK_LENGTH))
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
        let row_count = read_table(&mut reader, &mut self.columns[..column_count])?;
        if column_count == self.columns.len() {
            read_table(&mut reader, &mut self.later_deletions)?;
        }
        self.stretches.clear();
        self.stretches.push(NO_STRETCH);
        self.stretches
            .extend(Summary::parse(&block.summary)?.list_stretches());
        let entry_count = self.stretches.len() as u32;
        let is_valid = (1..=MAX_ROW_COUNT.min(block.piece_count as usize)).contains(&row_count)
            && is_within(&self.stretches[1..], stretches.get_valid_range())
            && is_within(&self.columns[0], 1..MAX_PIECE_LENGTH + 1)
            && is_within(&self.columns[1], 2..entry_count << 1)
            && is_within(&self.columns[2], 0..entry_count << 3)
            && is_within(&self.columns[3], 0..MAX_CONTENT_LENGTH);
        is_valid.then_some(()).ok_or(DamagedSnapshot)
    }

    /// Returns the pieces of `block`. Those of its later deletions whose stretch `is_needed` go to
    /// `deletions`.
    pub fn decode_pieces(
        &mut self,
        block: &Block,
        storage: &Storage,
        stretches: &Stretches,
        deletions: &mut DeletionLists,
        is_needed: impl Fn(u32) -> bool,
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
                stretch: stretches[deletion as usize >> 3],
                index: deletion_index as u16,
                step: decode_step(deletion),
            });
            piece
        };
        self.rows.clear();
        self.rows
            .extend(list_rows(&self.columns).map(assemble_piece));
        let [entries, _, content_starts, lengths] = &self.later_deletions;
        if !(is_within(entries, 4..(stretches.len() as u32) << 2)
            && is_within(content_starts, 0..MAX_CONTENT_LENGTH)
            && is_within(lengths, 1..MAX_PIECE_LENGTH + 1))
        {
            return Err(DamagedSnapshot);
        }
        let assemble_deletion = |[entry, index, content_start, length]: [u32; 4]| LaterDeletion {
            content_start,
            length: length as u16,
            stamp: Stamp {
                stretch: stretches[entry as usize >> 2],
                index: index as u16,
                step: decode_step(entry),
            },
        };
        let later_deletions = list_rows(&self.later_deletions).map(assemble_deletion);
        if !(self.sweep).reset(later_deletions.filter(|deletion| is_needed(deletion.stamp.stretch)))
        {
            return Ok(&self.rows);
        }
        self.divide_rows(deletions);
        (self.pieces.len() <= block.piece_count as usize)
            .then_some(&self.pieces[..])
            .ok_or(DamagedSnapshot)
    }

    /// Sets `pieces` to `rows` with the deletions of `sweep`.
    fn divide_rows(&mut self, deletions: &mut DeletionLists) {
        let (rows, codes, divided) = (&self.rows[..], &self.columns[2][..], &mut self.divided_rows);
        divided.clear();
        let is_divided = |code: &u32| (code & HAS_LATER_DELETIONS != 0) & (code >> 3 != 0);
        let selected = select_rows(codes.iter().map(is_divided), &mut self.selected_rows).iter();
        divided.extend(selected.map(|&row| (row.into(), rows[usize::from(row)].content_start..0)));
        divided.sort_unstable_by_key(|(_, range)| range.start);
        self.parts.clear();
        for (row, range) in divided.iter_mut() {
            let (mut row, start) = (rows[*row as usize], self.parts.len() as u32);
            while row.length > 0 {
                self.parts.push(self.sweep.take_piece(&mut row, deletions));
            }
            *range = start..self.parts.len() as u32;
        }
        divided.sort_unstable_by_key(|(row, _)| *row);
        self.pieces.clear();
        let mut next_row = 0;
        for (row, range) in divided.drain(..) {
            self.pieces.extend_from_slice(&rows[next_row..row as usize]);
            (self.pieces).extend_from_slice(&self.parts[range.start as usize..range.end as usize]);
            next_row = row as usize + 1;
        }
        self.pieces.extend_from_slice(&rows[next_row..]);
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
            let is_needed = |stretch| stretches.counts[stretch as usize] > 0;
            for piece in self.decode_pieces(block, storage, stretches, &mut deletions, is_needed)? {
                let range = deletions.get_visible_range(piece, &stretches.counts);
                slices.extend((!range.is_empty()).then(|| Slice::from_piece(piece, range)));
            }
            return Ok(());
        }
        // At this version, the entries of its insertion and first deletion decide about a whole piece.
        self.read_columns(block, storage, stretches, SLICE_COLUMN_COUNT)?;
        let (inclusions, stretches) = (&self.inclusions[..], &self.stretches[..]);
        let [lengths, insertions, deletions, content_starts, indexes, ..] = &self.columns;
        let (insertions, content_starts) = (&insertions[..], &content_starts[..insertions.len()]);
        let (lengths, indexes) = (&lengths[..insertions.len()], &indexes[..insertions.len()]);
        let get_slice = |&row: &u16| {
            let row = usize::from(row);
            let stamp = Stamp {
                stretch: stretches[insertions[row] as usize >> 1],
                index: indexes[row] as u16,
                step: (insertions[row] & 1) as i8,
            };
            Slice::new(stamp, content_starts[row], 0..lengths[row] as u16)
        };
        let rows = if inclusions[1..].contains(&false) {
            let is_visible = |(&insertion, &deletion): (&u32, &u32)| {
                inclusions[insertion as usize >> 1] & !inclusions[deletion as usize >> 3]
            };
            select_rows(
                insertions.iter().zip(deletions).map(is_visible),
                &mut self.selected_rows,
            )
        } else {
            select_rows(
                deletions.iter().map(|code| code >> 3 == 0),
                &mut self.selected_rows,
            )
        };
        slices.extend(rows.iter().map(get_slice));
        Ok(())
    }
}

/// Returns the indexes at which `selection` is true, without a branch on its items.
#[inline(always)]
fn select_rows(selection: impl Iterator<Item = bool>, buffer: &mut Vec<u16>) -> &[u16] {
    const CAPACITY: usize = MAX_ROW_COUNT.next_power_of_two();
    buffer.resize(CAPACITY, 0);
    let (rows, mut count) = (&mut buffer[..CAPACITY], 0);
    for (row, is_selected) in selection.enumerate() {
        rows[count % CAPACITY] = row as u16;
        count += usize::from(is_selected);
    }
    &rows[..count]
}
