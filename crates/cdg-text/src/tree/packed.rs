//! Packed leaves, each of which stands for a whole [`Block`].
//!
//! A packed leaf is counted from its summary, and a read decodes it into a temporary buffer. Only
//! a seek or a search that ends in it *expands* it, into as many ordinary leaves as it needs.

use cdg_graph::{Clock, Graph};

use super::{Branch, LEAF_CAPACITY, Leaf, NO_NODE, ParentLink, PieceTree, Position};
use crate::block::{Block, BlockReader};
use crate::piece::{DeletionLists, Piece, Slice, Stamp, list_base_pieces};
use crate::storage::Storage;
use crate::stretches::Stretches;
use crate::{DamagedSnapshot, Result};

/// A leaf is expanded after this many diffs, or versions that its summary has failed to answer.
const MAX_DECODE_COUNT: u8 = if cfg!(test) { 3 } else { 8 };

impl PieceTree {
    /// Returns a tree with only the root sentinel.
    fn with_root(stretches: Stretches, storage: Storage) -> Self {
        let mut tree = Self {
            leaves: vec![Leaf::new(ParentLink { branch: 0, slot: 0 }, NO_NODE)],
            branches: vec![Branch::new(true)],
            stretches,
            storage,
            ..Self::default()
        };
        tree.stretches.clear_touches();
        tree.push_piece(Piece::new(Stamp::BASE, 0, 1));
        tree
    }

    /// Appends `piece` to a tree that is not counted.
    fn push_piece(&mut self, piece: Piece) {
        let mut last = self.leaves.len() - 1;
        if usize::from(self.leaves[last].piece_count) == LEAF_CAPACITY
            || self.leaves[last].block.is_some()
        {
            last = self.add_leaf_after(last as u32, [0; 2]) as usize;
        }
        let leaf = &mut self.leaves[last];
        leaf.pieces[usize::from(leaf.piece_count)] = piece;
        leaf.piece_count += 1;
    }

    /// Returns a tree of the first `length` characters of the content.
    pub fn with_base_text(length: u32) -> Self {
        if length == 0 {
            Self::default()
        } else {
            Self::build_base_tree(length)
        }
    }

    /// Allocates the nodes of an empty tree. Thousands of new files may wait for their first merge.
    pub(super) fn ensure_root(&mut self) {
        if self.leaves.is_empty() {
            *self = Self::build_base_tree(0);
        }
    }

    fn build_base_tree(length: u32) -> Self {
        let mut tree = Self::with_root(Stretches::new(true), Storage::default());
        list_base_pieces(length).for_each(|piece| tree.push_piece(piece));
        tree.push_piece(Piece::new(Stamp::BASE, 0, 0));
        tree
    }

    pub fn from_blocks(blocks: Vec<Block>, stretches: Stretches, storage: Storage) -> Self {
        let mut tree = Self::with_root(stretches, storage);
        tree.leaves.reserve_exact(blocks.len() + 1);
        for block in blocks {
            let leaf = tree.add_leaf_after(tree.leaves.len() as u32 - 1, [0; 2]);
            tree.packed_leaf_count += 1;
            tree.packed_bytes += block.get_memory_bytes();
            tree.packed_piece_count += block.piece_count as usize;
            tree.leaves[leaf as usize].block = Some(Box::new(block));
        }
        tree.push_piece(Piece::new(Stamp::BASE, 0, 0));
        tree
    }

    pub fn get_packed_piece_count(&self) -> usize {
        self.packed_piece_count
    }

    /// Returns about the number of pieces that packing the tree encodes or passes.
    pub fn estimate_packing_cost(&self) -> usize {
        self.leaves.len() * LEAF_CAPACITY
    }

    /// Gives the leaves ascending ranks, with gaps for the expansion of packed ones. Returns the number
    /// of ranks and the position of the end sentinel.
    pub fn rank_leaves(&mut self) -> (usize, Position) {
        self.ensure_root();
        let (mut number, mut rank) = (0, 0);
        loop {
            let leaf = &mut self.leaves[number as usize];
            leaf.rank = rank;
            rank += leaf
                .block
                .as_ref()
                .map_or(1, |block| block.piece_count.div_ceil(LEAF_CAPACITY as u32));
            if leaf.next == NO_NODE {
                return (
                    rank as usize,
                    Position {
                        leaf: number,
                        index: usize::from(leaf.piece_count) - 1,
                    },
                );
            }
            number = leaf.next;
        }
    }

    #[inline(always)]
    pub fn get_leaf_rank(&self, leaf: u32) -> usize {
        self.leaves[leaf as usize].rank as usize
    }

    /// Calls `read` with the pieces of `leaf`, packed or not, and with their later deletions.
    #[inline]
    pub fn map_pieces<T>(
        &self,
        leaf: &Leaf,
        read: impl FnOnce(&[Piece], &DeletionLists) -> T,
    ) -> Result<T> {
        let Some(block) = &leaf.block else {
            return Ok(read(leaf.get_pieces(), &self.deletions));
        };
        let (mut reader, mut deletions) = (BlockReader::take(), DeletionLists::default());
        let pieces = reader.decode_pieces(
            block,
            &self.storage,
            &self.stretches,
            &mut deletions,
            |_| true,
        )?;
        Ok(read(pieces, &deletions))
    }

    /// As [`Self::map_pieces`], for a reader of insertions only. Later deletions divide no packed piece.
    pub fn map_rows<T>(&self, leaf: &Leaf, read: impl FnOnce(&[Piece]) -> T) -> Result<T> {
        let Some(block) = &leaf.block else {
            return Ok(read(leaf.get_pieces()));
        };
        let (mut reader, mut deletions) = (BlockReader::take(), DeletionLists::default());
        let (storage, stretches) = (&self.storage, &self.stretches);
        let rows = reader.decode_pieces(block, storage, stretches, &mut deletions, |_| false)?;
        Ok(read(rows))
    }

    /// Counts the packed leaf `number` at the selected version.
    #[inline(never)]
    pub(super) fn recount_packed_leaf(&mut self, number: u32) -> Result<()> {
        let (leaf, counts) = (&self.leaves[number as usize], &self.stretches.counts[..]);
        let block = leaf.block.as_ref().expect("the leaf is packed");
        let summary_length = BlockReader::take().evaluate_summary(block, counts)?;
        let length = match summary_length {
            Some(length) => length,
            None => {
                let mut slices = Vec::new();
                BlockReader::take().list_slices(
                    block,
                    &self.storage,
                    &self.stretches,
                    &mut slices,
                )?;
                slices.iter().map(Slice::get_length).sum()
            }
        };
        self.visible_length = (self.visible_length - self.get_leaf_length(leaf))
            .checked_add(length)
            .ok_or(DamagedSnapshot)?;
        self.update_ancestors(number, length);
        summary_length.map_or_else(|| self.record_decode(number), |_| Ok(()))
    }

    /// Counts one decoding of the leaf `number` if it is packed, which may expand it.
    pub fn record_decode(&mut self, number: u32) -> Result<()> {
        let leaf = &mut self.leaves[number as usize];
        if leaf.block.is_some() {
            leaf.decode_count += 1;
            if leaf.decode_count == MAX_DECODE_COUNT {
                self.release_cursor();
                self.expand_leaf(number)?;
            }
        }
        Ok(())
    }

    /// Expands every packed leaf. A tree that is not counted yet selects `clock` first.
    pub fn expand_packed_leaves(&mut self, graph: &Graph, clock: Clock) -> Result<()> {
        if self.packed_leaf_count == 0 {
            return Ok(());
        }
        if !self.is_counted {
            self.select_version_with(graph, clock, |_| {})?;
        }
        self.release_cursor();
        // The touches of a packed leaf name all its pieces, so the next change of version indexes them again.
        self.has_touch_index = false;
        self.leaves.reserve(self.packed_piece_count / LEAF_CAPACITY);
        for number in 0..self.leaves.len() as u32 {
            if self.leaves[number as usize].block.is_some() {
                self.expand_leaf(number)?;
            }
        }
        Ok(())
    }

    /// Replaces the packed leaf `number` by ordinary leaves, of which the first keeps its number.
    #[cold]
    pub(super) fn expand_leaf(&mut self, mut number: u32) -> Result<()> {
        let leaf = &mut self.leaves[number as usize];
        let (block, link, first_rank) = (
            leaf.block.take().expect("the leaf is packed"),
            leaf.parent,
            leaf.rank,
        );
        self.packed_leaf_count -= 1;
        self.packed_bytes -= block.get_memory_bytes();
        self.packed_piece_count -= block.piece_count as usize;
        self.add_to_ancestors(link, 0);
        let mut reader = BlockReader::take();
        let pieces = reader.decode_pieces(
            &block,
            &self.storage,
            &self.stretches,
            &mut self.deletions,
            |_| true,
        )?;
        let mut remaining_lengths = self.branches[link.branch as usize]
            .visible_lengths
            .each_ref()
            .map(|lengths| lengths[link.slot as usize]);
        for (pieces, rank) in pieces.chunks(LEAF_CAPACITY).zip(first_rank..) {
            if rank > first_rank {
                number = self.add_leaf_after(number, remaining_lengths);
            }
            let leaf = &mut self.leaves[number as usize];
            leaf.pieces[..pieces.len()].copy_from_slice(pieces);
            (leaf.piece_count, leaf.rank) = (pieces.len() as u8, rank);
            let selections = [
                (self.selection.get_index(), &self.stretches.counts[..]),
                (
                    self.selection.get_other_index(),
                    self.stretches.get_alternate_counts(),
                ),
            ];
            for &(selection, counts) in &selections[..=usize::from(self.alternate.exists)] {
                let skips = &mut self.deletion_skips[selection];
                for (length, piece) in leaf.visible_lengths[selection].iter_mut().zip(pieces) {
                    *length = skips.compute_visible_length(piece, &self.deletions, counts);
                    leaf.has_partial_piece |= (*length != 0) & (*length != piece.length);
                }
                let remaining_length =
                    remaining_lengths[selection].checked_sub(leaf.sum_lengths(selection));
                remaining_lengths[selection] = remaining_length.ok_or(DamagedSnapshot)?;
            }
            if rank > first_rank {
                self.record_touches(number);
            }
        }
        (remaining_lengths == [0; 2])
            .then_some(())
            .ok_or(DamagedSnapshot)
    }
}
