//! Writes the pieces of the tree and of a layer's patches in order, as a tree of packed blocks.
//!
//! Among the deletions that cover a character, the one that ends last is its first deletion. So a
//! piece is divided only where that changes, however many forks delete parts of it.

use std::ops::Range;

use super::{
    Deletion, Layer, Point, Subtree, create_point, sort_by_point, sort_subtrees, visit_ranges,
};
use crate::block::{Block, BlockWriter, LaterDeletion};
use crate::memory::{PREFETCH_DISTANCE, prefetch_value};
use crate::piece::{Piece, Stamp};
use crate::tree::{LEAF_CAPACITY, Leaf, PieceTree};

/// The deletions of a piece that have started. Offsets count from the start of the piece.
#[derive(Clone, Copy)]
struct PieceState {
    /// The deletion that ends last, shifted back to offset 0, and its end.
    first: Stamp,
    first_end: u16,
    later_end: u16,
    /// Where the piece's entries in [`RowWriter::later_deletions`] start.
    later_index: u32,
    /// The block that has those entries.
    block_number: u32,
}

/// Divides pieces into rows, at subtrees and at deletions.
struct RowWriter<'a> {
    blocks: BlockWriter<'a>,
    /// Sorted, and followed by a sentinel.
    deletions: &'a [Deletion],
    /// The pieces that a subtree has interrupted, outermost first.
    interrupted: Vec<PieceState>,
    /// The later deletions of those pieces and of the current one.
    later_deletions: Vec<LaterDeletion>,
}

impl RowWriter<'_> {
    /// Writes the characters at `range`, whose deletions start at the index `cursor`. `copy_pieces`
    /// writes the pieces with some ordinals unchanged.
    #[inline(always)]
    fn write_range(
        &mut self,
        Range { mut start, end }: Range<Point>,
        cursor: &mut u32,
        get_piece: impl Fn(u32) -> Piece,
        copy_pieces: impl Fn(&mut BlockWriter, Range<u32>),
    ) {
        while start < end {
            let mut ordinal = (start >> 16) as u32;
            if start as u16 == 0 {
                let limit = self.deletions[*cursor as usize].get_point().min(end);
                let first_ordinal = std::mem::replace(&mut ordinal, ((limit + 1) >> 16) as u32);
                copy_pieces(&mut self.blocks, first_ordinal..ordinal);
                start = create_point(ordinal, 0);
                if start >= end {
                    return;
                }
            }
            self.write_piece(get_piece(ordinal), start..end, cursor);
            start = create_point(ordinal + 1, 0);
        }
    }

    /// Writes the part of `piece` that is in `range`, which starts in it.
    #[inline(always)]
    fn write_piece(&mut self, piece: Piece, range: Range<Point>, cursor: &mut u32) {
        let (mut offset, origin) = (range.start as u16, range.start & !0xffff);
        let end = (range.end - origin).min(piece.length.into()) as u16;
        let mut state = match offset {
            0 => PieceState {
                first: piece.get_first_deletion(),
                first_end: u16::from(piece.has_deletion()) * piece.length,
                later_end: 0,
                later_index: self.later_deletions.len() as u32,
                block_number: self.blocks.reserve_row(),
            },
            _ => self
                .interrupted
                .pop()
                .expect("a subtree interrupted the piece"),
        };
        while offset < end {
            let block_number = self.blocks.reserve_row();
            if std::mem::replace(&mut state.block_number, block_number) != block_number {
                self.repeat_later_deletions(state, piece.content_start + u32::from(offset));
            }
            let mut row_end = if state.first_end > offset {
                state.first_end.min(end)
            } else {
                end
            };
            while let deletion = &self.deletions[*cursor as usize]
                && deletion.get_point() < origin + u64::from(row_end)
            {
                let (start, mut stamp) = (deletion.get_point() as u16, deletion.stamp);
                let mut deletion_end = start + deletion.get_length();
                if deletion_end > state.first_end {
                    if start > offset {
                        row_end = start;
                        break;
                    }
                    row_end = deletion_end.min(end);
                    let first = stamp.shift_by(start.wrapping_neg());
                    stamp = std::mem::replace(&mut state.first, first).shift_by(start);
                    std::mem::swap(&mut state.first_end, &mut deletion_end);
                }
                *cursor += 1;
                if deletion_end > start {
                    let later = LaterDeletion {
                        content_start: piece.content_start + u32::from(start),
                        length: deletion_end - start,
                        stamp,
                    };
                    self.blocks.add_later_deletion(later, state.first.stretch);
                    self.later_deletions.push(later);
                    state.later_end = state.later_end.max(deletion_end);
                }
            }
            let mut row = piece.get_part(offset..row_end);
            let is_deleted = state.first_end > offset;
            row.set_first_deletion(std::hint::select_unpredictable(
                is_deleted,
                state.first.shift_by(offset),
                Stamp::NONE,
            ));
            self.blocks.push_piece(&row, state.later_end > offset);
            offset = row_end;
        }
        if end < piece.length {
            self.interrupted.push(state);
        } else {
            self.later_deletions.truncate(state.later_index as usize);
        }
    }

    /// Adds to a new block the later deletions of a piece that continues there from `content_start`.
    #[cold]
    fn repeat_later_deletions(&mut self, state: PieceState, content_start: u32) {
        let indexes = state.later_index as usize..;
        let has_ended = |deletion: &mut LaterDeletion| deletion.get_content_end() <= content_start;
        (self.later_deletions.extract_if(indexes.clone(), has_ended)).for_each(drop);
        for &deletion in &self.later_deletions[indexes] {
            self.blocks
                .add_later_deletion(deletion, state.first.stretch);
        }
    }
}

/// Returns the number of pieces in `leaves` before the first packed one.
fn count_expanded_pieces<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> usize {
    let expanded = leaves.take_while(|leaf| leaf.block.is_none());
    expanded.map(|leaf| leaf.get_pieces().len()).sum()
}

impl Layer {
    /// Adds the layer to `tree`, and packs all of its leaves. Packed leaves that the layer does not
    /// change are kept as they are.
    pub fn write_tree(mut self, tree: &mut PieceTree) {
        self.view = Default::default();
        sort_subtrees(&mut self.subtrees, &self.patches);
        sort_by_point(&mut self.deletions, Deletion::get_point);
        self.deletions.reserve_exact(1);
        self.deletions.push(Deletion {
            packed_range: u64::MAX,
            stamp: Stamp::NONE,
        });
        let blocks = self.write_blocks(tree);
        let (stretches, storage) = (std::mem::take(&mut tree.stretches), tree.storage.clone());
        drop((self, std::mem::take(tree)));
        *tree = PieceTree::from_blocks(blocks, stretches, storage);
    }

    /// Returns for each patch the index of the first of the sorted `points` in it or in a later one.
    pub(super) fn list_cursors(&self, points: impl Iterator<Item = Point>) -> Vec<u32> {
        let (mut points, mut index) = (points.peekable(), 0);
        let starts = self
            .patches
            .iter()
            .map(|patch| create_point(patch.first_ordinal, 0));
        let find_index = |start| {
            while points.next_if(|&point| point < start).is_some() {
                index += 1;
            }
            index
        };
        starts.map(find_index).collect()
    }

    fn write_blocks(&self, tree: &PieceTree) -> Vec<Block> {
        let (subtrees, pieces) = (&self.subtrees[..], &self.pieces);
        let mut subtree_cursors = self.list_cursors(subtrees.iter().map(|subtree| subtree.point));
        let mut cursors = self.list_cursors(self.deletions.iter().map(Deletion::get_point));
        let mut writer = RowWriter {
            blocks: BlockWriter::new(&tree.deletions, &tree.stretches),
            deletions: &self.deletions,
            interrupted: Vec::new(),
            later_deletions: Vec::new(),
        };
        let (mut leaves, mut tree_cursor) = (tree.list_leaves(0).peekable(), 0);
        writer
            .blocks
            .expect_pieces(count_expanded_pieces(leaves.clone()));
        visit_ranges(
            subtrees,
            &mut subtree_cursors,
            self.tree_end,
            |index, range| {
                if let Some(index) = index {
                    // Neighboring subtrees come from different patches, too many for the hardware to prefetch.
                    if let Some(upcoming) = subtrees.get(index as usize + PREFETCH_DISTANCE) {
                        prefetch_value(&pieces.get_from(upcoming.first_ordinal)[0]);
                        prefetch_value(&pieces.get_from(upcoming.end_ordinal - 1)[0]);
                    }
                    let Subtree { patch, root, .. } = subtrees[index as usize];
                    let origin = pieces.get_origin(patch);
                    return writer.write_range(
                        range,
                        &mut cursors[patch as usize],
                        |ordinal| pieces.get_from(ordinal)[0].unpack(origin, root),
                        |blocks, ordinals| {
                            blocks.push_patch_pieces(
                                &pieces.get_from(ordinals.start)[..ordinals.len()],
                                origin.stretch,
                                root,
                            )
                        },
                    );
                }
                while let Some(&leaf) = leaves.peek()
                    && let first_ordinal = leaf.rank * LEAF_CAPACITY as u32
                    && create_point(first_ordinal, 0) < range.end
                {
                    let pieces = leaf.get_pieces();
                    let get_index = |ordinal: u32| (ordinal - first_ordinal) as usize;
                    // The first piece of the tree is its root sentinel.
                    let start = create_point(first_ordinal.max(1), 0);
                    let end = create_point(first_ordinal + pieces.len() as u32, 0);
                    writer.write_range(
                        range.start.max(start)..range.end.min(end),
                        &mut tree_cursor,
                        |ordinal| pieces[get_index(ordinal)],
                        |blocks, Range { start, end }| {
                            let pieces = pieces[get_index(start)..get_index(end)].iter();
                            pieces.for_each(|piece| blocks.push_piece(piece, false))
                        },
                    );
                    if range.end < end {
                        return;
                    }
                    leaves.next();
                    if let Some(block) = &leaf.block {
                        writer.blocks.push_block(block);
                        writer
                            .blocks
                            .expect_pieces(count_expanded_pieces(leaves.clone()));
                    } else if let Some(next) = leaves.peek() {
                        next.get_pieces().iter().step_by(2).for_each(prefetch_value);
                    }
                }
            },
        );
        writer.blocks.take_blocks()
    }
}
