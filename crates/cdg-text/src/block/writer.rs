//! Cuts a sequence of rows into blocks, and encodes them.

use bytes::Bytes;

use super::summary::{StampTotals, SummaryWriter};
use super::{Block, HAS_LATER_DELETIONS, LaterDeletion, MAX_ROW_COUNT, TARGET_ROW_COUNT};
use crate::column::{set_rows, write_table};
use crate::memory::run_vectorized;
use crate::patch::{PatchOrigin, PatchPiece};
use crate::piece::{DeletionLists, Depths, MAX_PIECE_LENGTH, Piece};
use crate::storage::BlockData;
use crate::stretches::Stretches;
use crate::tree::OrderKey;

/// Without the padding, the columns would compete for the same sets of the CPU cache.
const COLUMN_CAPACITY: usize = MAX_ROW_COUNT + 16;

pub struct BlockWriter<'a> {
    stretches: &'a Stretches,
    summary: SummaryWriter,
    columns: [[u32; COLUMN_CAPACITY]; 8],
    row_count: usize,
    max_row_count: usize,
    /// Their stamps name entries, not stretches.
    later_deletions: Vec<LaterDeletion>,
    /// The same for those from `lists`, which may repeat.
    listed_deletions: Vec<LaterDeletion>,
    deletion_columns: [Vec<u32>; 4],
    lists: &'a DeletionLists,
    /// For each node of `lists`: the number of the last pass that wrote it, and the entry of the first
    /// deletion of the last row that reached it. Each block and each revived piece starts a pass.
    written_nodes: Vec<(u32, u32)>,
    cut_count: u32,
    output: Vec<u8>,
    blocks: Vec<Block>,
}

impl<'a> BlockWriter<'a> {
    /// `lists` has the later deletions of the pieces that are passed to [`Self::push_piece`].
    pub fn new(lists: &'a DeletionLists, stretches: &'a Stretches) -> Self {
        Self {
            stretches,
            summary: SummaryWriter::new(stretches.counts.len()),
            columns: [[0; COLUMN_CAPACITY]; 8],
            row_count: 0,
            max_row_count: TARGET_ROW_COUNT,
            later_deletions: Vec::new(),
            listed_deletions: Vec::new(),
            deletion_columns: Default::default(),
            lists,
            written_nodes: vec![(0, 0); lists.get_node_count() + 1],
            cut_count: 0,
            output: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Announces the number of the tree's pieces up to its next packed leaf, so that no short block
    /// remains before that leaf.
    pub fn expect_pieces(&mut self, piece_count: usize) {
        self.max_row_count = match piece_count <= MAX_ROW_COUNT {
            true => MAX_ROW_COUNT,
            false => piece_count.div_ceil(piece_count.div_ceil(TARGET_ROW_COUNT)),
        };
    }

    /// Makes room for one row, and returns the number of its block, from 1 on.
    #[inline(always)]
    pub fn reserve_row(&mut self) -> u32 {
        if self.row_count >= self.max_row_count {
            self.encode_block();
        }
        self.blocks.len() as u32 + 1
    }

    #[inline(always)]
    fn set_row(&mut self, row: usize, piece: &Piece, entries: [u32; 2], flags: u32) {
        let (insertion, deletion) = (piece.get_insertion(), piece.get_first_deletion());
        let columns = &mut self.columns;
        columns[0][row] = piece.length.into();
        columns[1][row] = entries[0] << 1 | insertion.step as u32;
        columns[2][row] = entries[1] << 3 | flags | (deletion.step + 1) as u32;
        columns[3][row] = piece.content_start;
        columns[4][row] = insertion.index.into();
        columns[5][row] = deletion.index.into();
        columns[6][row] = piece.right_depth;
        columns[7][row] = piece.left_depth;
    }

    /// Adds `piece` with the later deletions in its list. With `has_other_deletions`, it also has some
    /// of those that were passed to [`Self::add_later_deletion`].
    #[inline(always)]
    pub fn push_piece(&mut self, piece: &Piece, has_other_deletions: bool) {
        self.reserve_row();
        let entries = [
            self.summary
                .add_stamp(piece.get_insertion(), piece.length, 1),
            self.summary
                .add_stamp(piece.get_first_deletion(), piece.length, -1),
        ];
        let has_list = piece.later_deletions != 0;
        let flags = u32::from(has_other_deletions | has_list) * HAS_LATER_DELETIONS;
        self.set_row(self.row_count, piece, entries, flags);
        self.row_count += 1;
        if has_list {
            self.add_listed_deletions(piece, entries[1]);
        }
    }

    /// Adds `pieces` of the patch that is all of `stretch`, whose subtree's root has the depths `root`.
    #[inline(always)]
    pub fn push_patch_pieces(&mut self, mut pieces: &[PatchPiece], stretch: u32, root: Depths) {
        while !pieces.is_empty() {
            self.reserve_row();
            let count = pieces.len().min(self.max_row_count - self.row_count);
            let (entry, mut totals) = (self.summary.ensure_entry(stretch), StampTotals::EMPTY);
            let origin = PatchOrigin {
                stretch: entry,
                first_index: 0,
            };
            for (piece, row) in pieces[..count].iter().zip(self.row_count..) {
                let piece = piece.unpack(origin, root);
                let deletion = piece.get_first_deletion();
                // A piece's deletion follows its insertion.
                let last_index = piece.get_insertion().shift_by(piece.length - 1).index;
                totals.add_totals(StampTotals {
                    first_index: piece.get_insertion().index.into(),
                    last_index: (StampTotals::from_stamp(deletion, piece.length, 0).last_index)
                        .max(last_index.into()),
                    length_change: i32::from(!piece.has_deletion()) * i32::from(piece.length),
                });
                self.set_row(row, &piece, [entry, deletion.stretch], 0);
            }
            self.summary.add_totals(entry, totals);
            self.row_count += count;
            pieces = &pieces[count..];
        }
    }

    /// Adds `deletion` to the block of the reserved row. `covering_stretch` also deletes all of its
    /// characters that follow in that block.
    #[inline(always)]
    pub fn add_later_deletion(&mut self, mut deletion: LaterDeletion, covering_stretch: u32) {
        deletion.stamp.stretch = self.summary.add_stamp(deletion.stamp, deletion.length, 0);
        let covering_entry = self.summary.ensure_entry(covering_stretch);
        self.summary
            .add_pair(deletion.stamp.stretch, covering_entry);
        self.later_deletions.push(deletion);
    }

    /// A revival has replaced the list of each piece that it revived. The deletions of the preceding
    /// pieces then end at `piece`, and the following pieces list theirs again.
    #[cold]
    fn cut_listed_deletions(&mut self, piece: &Piece) {
        let mut stamps = self.lists.list_deletions(piece);
        if stamps.any(|stamp| self.stretches.find_derivation(stamp.stretch).is_some()) {
            self.cut_count += 1;
            for deletion in &mut self.listed_deletions {
                let distance = piece.content_start.wrapping_sub(deletion.content_start);
                if (1..deletion.length.into()).contains(&distance) {
                    deletion.length = distance as u16;
                }
            }
        }
    }

    #[inline(never)]
    fn add_listed_deletions(&mut self, piece: &Piece, first_entry: u32) {
        if self.stretches.has_derived_stretches() {
            self.cut_listed_deletions(piece);
        }
        let number = self.blocks.len() as u32 + 1 + self.cut_count;
        for (node, deletion) in self.lists.list_nodes(piece.later_deletions) {
            let (previous_number, previous_entry) = std::mem::replace(
                &mut self.written_nodes[node as usize],
                (number, first_entry),
            );
            if previous_number == number {
                // The rest of the list requires `previous_entry`, and so also `first_entry`.
                if previous_entry != first_entry {
                    self.summary.add_pair(previous_entry, first_entry);
                }
                return;
            }
            if deletion.end_depth > piece.right_depth {
                let length = (deletion.end_depth - piece.right_depth).min(MAX_PIECE_LENGTH) as u16;
                let mut stamp = deletion.get_stamp(piece.right_depth);
                stamp.stretch = self.summary.add_stamp(stamp, length, 0);
                self.summary.add_pair(stamp.stretch, first_entry);
                self.listed_deletions.push(LaterDeletion {
                    content_start: piece.content_start,
                    length,
                    stamp,
                });
            }
        }
    }

    pub fn push_block(&mut self, block: &Block) {
        self.encode_block();
        self.blocks.push(block.clone());
    }

    pub fn take_blocks(&mut self) -> Vec<Block> {
        self.encode_block();
        std::mem::take(&mut self.blocks)
    }

    /// Writes the table of later deletions, and returns their number.
    fn write_later_deletions(&mut self) -> usize {
        // A stretch deletes a character once, so ranges with equal ends are parts of one deletion.
        let get_key = |deletion: &LaterDeletion| {
            u64::from(deletion.get_content_end()) << 32 | u64::from(deletion.stamp.stretch)
        };
        let listed = &mut self.listed_deletions;
        listed.sort_unstable_by_key(|deletion| (get_key(deletion), deletion.content_start));
        listed.dedup_by_key(|deletion| get_key(deletion));
        self.later_deletions.append(listed);
        set_rows(
            &mut self.deletion_columns,
            &self.later_deletions,
            |deletion| {
                [
                    deletion.stamp.stretch << 2 | (deletion.stamp.step + 1) as u32,
                    deletion.stamp.index.into(),
                    deletion.content_start,
                    deletion.length.into(),
                ]
            },
        );
        let count = self.later_deletions.drain(..).len();
        write_table(&mut self.output, &self.deletion_columns, count);
        count
    }

    #[inline(never)]
    fn encode_block(&mut self) {
        let row_count = std::mem::take(&mut self.row_count);
        if row_count == 0 {
            return;
        }
        let [lengths, insertions, .., right_depths, left_depths] = &self.columns;
        let right_depths = &right_depths[..row_count];
        let right_depth = run_vectorized(
            #[inline(always)]
            || right_depths.iter().copied().fold(u32::MAX, u32::min),
        );
        let get_key = |row: usize| OrderKey {
            right_depth,
            left_depth: left_depths[row],
            actor: (self.stretches)
                .get_delta(self.summary.get_stretch(insertions[row] >> 1), 0)
                .actor,
        };
        let shallowest = right_depths
            .iter()
            .enumerate()
            .filter_map(|(row, &depth)| (depth == right_depth).then_some(row));
        let min_key = shallowest.map(get_key).min().expect("a block has rows");
        let length: u32 = lengths[..row_count].iter().sum();
        self.output.clear();
        write_table(&mut self.output, &self.columns, row_count);
        let deletion_count = self.write_later_deletions();
        let data_bytes = self.output.len();
        self.summary.write_summary(&mut self.output);
        let mut data = Bytes::copy_from_slice(&self.output);
        self.blocks.push(Block {
            piece_count: (row_count + 2 * deletion_count).min(length as usize) as u32,
            min_key,
            summary: data.split_off(data_bytes),
            data: BlockData::Memory(data),
        });
    }
}
