//! Cuts a sequence of pieces into blocks, and encodes them.

use bytes::Bytes;

use super::Block;
use super::column::{push_row, visit_selected, write_table};
use super::summary::SummaryWriter;
use crate::piece::{DeletionLists, DeletionRange, MAX_PIECE_LENGTH, Piece};
use crate::storage::BlockData;
use crate::stretches::Stretches;
use crate::tree::OrderKey;

const BLOCK_PIECE_COUNT: usize = if cfg!(test) { 10 } else { 1024 };
/// The last block before a packed leaf also takes a remainder of less than half a block.
pub const MAX_BLOCK_PIECE_COUNT: usize = BLOCK_PIECE_COUNT * 3 / 2;

pub struct BlockWriter<'a> {
    /// The later deletions of the pieces.
    pub deletions: DeletionLists,
    stretches: &'a Stretches,
    pending: Vec<Piece>,
    summary: SummaryWriter,
    columns: [Vec<u32>; 8],
    lists: ListTables,
    output: Vec<u8>,
    blocks: Vec<Block>,
}

#[derive(Default)]
struct ListTables {
    lists: [Vec<u32>; 2],
    later_deletions: [Vec<u32>; 3],
    /// The list head and the child depth of the previous piece with later deletions.
    previous_list: (u32, u32),
    deletion_buffer: Vec<DeletionRange>,
}

impl<'a> BlockWriter<'a> {
    pub fn new(deletions: DeletionLists, stretches: &'a Stretches) -> Self {
        Self {
            deletions,
            stretches,
            pending: Vec::new(),
            summary: SummaryWriter::new(stretches.counts.len()),
            // Columns of exactly one page each would compete for the same sets of the CPU cache.
            columns: std::array::from_fn(|_| Vec::with_capacity(MAX_BLOCK_PIECE_COUNT + 1)),
            lists: ListTables::default(),
            output: Vec::new(),
            blocks: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push_pieces(&mut self, pieces: impl IntoIterator<Item = Piece>) {
        if self.pending.len() > MAX_BLOCK_PIECE_COUNT {
            self.encode_pending(false);
        }
        self.pending.extend(pieces);
    }

    /// Takes back the last piece of the last [`Self::push_pieces`].
    #[inline(always)]
    pub fn pop_piece(&mut self) -> Piece {
        self.pending.pop().expect("a piece was pushed")
    }

    pub fn push_block(&mut self, block: &Block) {
        self.encode_pending(true);
        self.blocks.push(block.clone());
    }

    pub fn finish(mut self) -> Vec<Block> {
        self.encode_pending(true);
        self.blocks
    }

    /// Encodes the pending pieces, except the last block's unless `is_end`.
    #[inline(never)]
    fn encode_pending(&mut self, is_end: bool) {
        let (mut pending, mut start) = (std::mem::take(&mut self.pending), 0);
        while pending.len() - start > if is_end { 0 } else { MAX_BLOCK_PIECE_COUNT } {
            let remaining = &pending[start..];
            let count = if remaining.len() > MAX_BLOCK_PIECE_COUNT {
                BLOCK_PIECE_COUNT
            } else {
                remaining.len()
            };
            self.encode_block(&remaining[..count]);
            start += count;
        }
        pending.drain(..start);
        self.pending = pending;
    }

    fn encode_block(&mut self, pieces: &[Piece]) {
        let Self {
            summary,
            lists,
            output,
            ..
        } = self;
        let mut columns = self.columns.each_mut().map(|column| {
            column.resize(pieces.len(), 0);
            &mut column[..pieces.len()]
        });
        // In one pass, each load would wait for the addresses of the stores to the summary's entries.
        for (index, piece) in pieces.iter().enumerate() {
            let (insertion, deletion) = (piece.get_insertion(), piece.get_first_deletion());
            let insertion_entry = summary.ensure_entry(insertion.stretch);
            let deletion_entry = summary.ensure_entry(deletion.stretch);
            let row = [
                piece.length.into(),
                insertion_entry << 1 | insertion.step as u32,
                deletion_entry << 2 | (deletion.step + 1) as u32,
                piece.content_start,
                insertion.index.into(),
                deletion.index.into(),
                piece.right_depth,
                piece.left_depth,
            ];
            columns
                .iter_mut()
                .zip(row)
                .for_each(|(column, value)| column[index] = value);
        }
        let [_, insertions, deletions, .., right_depths, _] = columns.map(|column| &*column);
        for ((piece, insertion), deletion) in pieces.iter().zip(insertions).zip(deletions) {
            summary.add_stamp(insertion >> 1, piece.get_insertion(), piece.length, 1);
            summary.add_stamp(deletion >> 2, piece.get_first_deletion(), piece.length, -1);
        }
        visit_selected(
            pieces.len(),
            |index| pieces[index].later_deletions != 0,
            |index| {
                lists.add_later_deletions(
                    index,
                    &pieces[index],
                    deletions[index] >> 2,
                    &self.deletions,
                    summary,
                )
            },
        );
        let min_depth = right_depths.iter().copied().fold(u32::MAX, u32::min);
        let shallowest = pieces
            .iter()
            .zip(right_depths)
            .filter(|&(_, &depth)| depth == min_depth);
        let min_key = shallowest
            .map(|(piece, _)| OrderKey::from_piece(piece, self.stretches))
            .min();
        output.clear();
        write_table(output, &self.columns);
        for table in [&mut lists.lists[..], &mut lists.later_deletions] {
            write_table(output, table);
            table.iter_mut().for_each(Vec::clear);
        }
        lists.previous_list = (0, 0);
        self.blocks.push(Block {
            piece_count: pieces.len() as u32,
            min_key: min_key.expect("a block has pieces"),
            summary: summary.take_summary().into(),
            data: BlockData::Memory(Bytes::copy_from_slice(output)),
        });
    }
}

impl ListTables {
    fn add_later_deletions(
        &mut self,
        piece_index: usize,
        piece: &Piece,
        first_entry: u32,
        deletions: &DeletionLists,
        summary: &mut SummaryWriter,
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
        let prefix = (self.deletion_buffer.len() as u32) << 1 | u32::from(continues_list);
        push_row(&mut self.lists, [piece_index as u32, prefix]);
        while let Some(deletion) = self.deletion_buffer.pop() {
            let stamp = deletion.get_stamp(piece.right_depth);
            let extension = deletion.end_depth.saturating_sub(piece.get_child_depth());
            let extension = extension.min(MAX_PIECE_LENGTH);
            let entry = summary.add_later_deletion(stamp, piece.length + extension as u16);
            push_row(
                &mut self.later_deletions,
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
}
