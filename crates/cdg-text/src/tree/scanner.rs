//! Finds many ascending offsets in a tree that does not change meanwhile.

use std::ops::Range;

use super::{BRANCH_CAPACITY, LEAF_CAPACITY, PieceTree, Position};
use crate::prefetch::prefetch_value;

/// Unlike the tree's cursor, it steps only over visible pieces, and never back.
pub struct Scanner {
    /// The parent of the current leaf, the slot after that leaf, and their tree offsets at the end.
    branch: u32,
    next_slot: usize,
    branch_end: u32,
    leaf_end: u32,
    lengths: [u16; LEAF_CAPACITY],
    /// The visible pieces of the leaf after the current one.
    remaining_mask: u32,
    position: Position,
    piece_offsets: Range<u32>,
}

impl Scanner {
    pub fn new(tree: &mut PieceTree) -> Self {
        tree.release_cursor();
        Self {
            branch: 0,
            next_slot: 0,
            branch_end: 0,
            leaf_end: 0,
            lengths: [0; _],
            remaining_mask: 0,
            position: Position { leaf: 0, index: 0 },
            piece_offsets: 0..0,
        }
    }

    /// As [`PieceTree::seek_character`], for an `offset` of at least the previous one.
    /// `get_piece_length` lets a caller with its own index avoid a cache miss on the piece.
    #[inline(always)]
    pub fn seek_character(
        &mut self,
        tree: &PieceTree,
        offset: u32,
        get_piece_length: impl Fn(Position) -> u32,
    ) -> (Position, Range<u16>) {
        if offset >= self.leaf_end {
            self.enter_leaf(tree, offset);
        }
        while offset >= self.piece_offsets.end {
            self.position.index = self.remaining_mask.trailing_zeros() as usize;
            self.remaining_mask &= self.remaining_mask - 1;
            let start = self.piece_offsets.end;
            self.piece_offsets = start..start + u32::from(self.lengths[self.position.index]);
        }
        let Range { start, end } = self.piece_offsets;
        let mut range = 0..(end - start) as u16;
        if end - start != get_piece_length(self.position) {
            range = tree.get_visible_range(self.position);
        }
        (
            self.position,
            range.start + (offset - start) as u16..range.end,
        )
    }

    #[inline(always)]
    fn enter_leaf(&mut self, tree: &PieceTree, offset: u32) {
        if offset >= self.branch_end {
            (self.branch, self.next_slot) = (tree.root, 0);
            (self.leaf_end, self.branch_end) = (0, tree.visible_length);
        }
        let (mut slot, mut start) = (self.next_slot, self.leaf_end);
        let branch = loop {
            let branch = &tree.branches[self.branch as usize];
            let lengths = &branch.visible_lengths[tree.selection.get_index()];
            while start + lengths[slot] <= offset {
                start += lengths[slot];
                slot += 1;
            }
            self.leaf_end = start + lengths[slot];
            if branch.has_leaf_children {
                break branch;
            }
            (self.branch, self.branch_end, slot) = (branch.children[slot], self.leaf_end, 0);
        };
        let get_lengths = |slot: usize| {
            tree.leaves[branch.children[slot % BRANCH_CAPACITY] as usize]
                .get_lengths(tree.selection)
        };
        prefetch_value(get_lengths(slot + 1));
        prefetch_value(get_lengths(slot + 2));
        self.lengths = *get_lengths(slot);
        self.remaining_mask = compute_nonzero_mask(&self.lengths);
        (self.position.leaf, self.next_slot) = (branch.children[slot], slot + 1);
        self.piece_offsets = start..start;
    }
}

/// Compares with vector instructions, and gathers each 8 results with one multiplication.
#[inline(always)]
fn compute_nonzero_mask(lengths: &[u16; LEAF_CAPACITY]) -> u32 {
    let mut flags = [0; LEAF_CAPACITY];
    for (flag, &length) in flags.iter_mut().zip(lengths) {
        *flag = u8::from(length != 0);
    }
    flags.as_chunks().0.iter().rfold(0, |mask, &bytes| {
        mask << 8 | (u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u32
    })
}
