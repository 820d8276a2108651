//! Passes over the selected version in order. They expand no packed leaf.

use std::ops::Range;

use super::prefix_sum::{sum_prefix, sum_short_prefix};
use super::{NO_NODE, PieceTree, Position, list_set_bits};
use crate::block::BlockReader;
use crate::piece::Slice;
use crate::{DamagedSnapshot, Result};

/// The visible characters of one piece.
#[derive(Clone, Copy, Default)]
pub struct PieceOffsets {
    /// The tree offset of the first, and its index in the piece.
    start: u32,
    first: u16,
    length: u16,
}

impl PieceOffsets {
    /// Returns the number of visible characters of the tree before character `offset` of the piece.
    #[inline(always)]
    pub fn compute_offset(self, offset: u16) -> u32 {
        self.start + u32::from(offset.saturating_sub(self.first).min(self.length))
    }
}

/// Computes the tree offsets of ascending positions.
pub struct OffsetScanner<'a> {
    tree: &'a PieceTree,
    /// The last leaf, and its tree offset.
    leaf: u32,
    leaf_start: u32,
    /// The same for its parent.
    branch: u32,
    branch_start: u32,
}

impl<'a> OffsetScanner<'a> {
    pub fn get_tree(&self) -> &'a PieceTree {
        self.tree
    }

    /// Returns the number of visible characters before character `offset` of the piece at `position`.
    #[inline(always)]
    pub fn compute_offset(&mut self, position: Position, offset: u16) -> u32 {
        self.locate_piece(position).compute_offset(offset)
    }

    #[inline(always)]
    pub fn locate_piece(&mut self, position: Position) -> PieceOffsets {
        let leaf = &self.tree.leaves[position.leaf as usize];
        if std::mem::replace(&mut self.leaf, position.leaf) != position.leaf {
            let branch = &self.tree.branches[leaf.parent.branch as usize];
            if std::mem::replace(&mut self.branch, leaf.parent.branch) != leaf.parent.branch {
                self.branch_start = self.tree.compute_child_offset(branch.parent);
            }
            let lengths = &branch.visible_lengths[self.tree.selection.get_index()];
            self.leaf_start = self.branch_start + sum_prefix(lengths, leaf.parent.slot as usize);
        }
        let lengths = leaf.get_lengths(self.tree.selection);
        let start = self.leaf_start + sum_short_prefix(lengths, position.index);
        let length = lengths[position.index];
        let first = match leaf.has_partial_piece && length > 0 {
            true => self.tree.get_visible_range(position).start,
            false => 0,
        };
        PieceOffsets {
            start,
            first,
            length,
        }
    }
}

impl PieceTree {
    pub fn scan_offsets(&mut self) -> OffsetScanner<'_> {
        self.publish_edits();
        OffsetScanner {
            tree: self,
            leaf: NO_NODE,
            leaf_start: 0,
            branch: NO_NODE,
            branch_start: 0,
        }
    }

    /// Returns the leaf of the character before the text offset `offset`, and its first text offset.
    pub fn find_preceding_leaf(&mut self, offset: u32) -> (u32, u32) {
        self.publish_edits();
        let cursor = self.find_leaf(offset.min(self.get_text_length()));
        (cursor.leaf, cursor.leaf_start.saturating_sub(1))
    }

    /// Returns the text offsets of the leaf `number`. All edits must be published.
    pub fn compute_text_range(&self, number: u32) -> Range<u32> {
        let leaf = self.get_leaf(number);
        let start = self.compute_leaf_offset(leaf);
        start.saturating_sub(1)..(start + self.get_leaf_length(leaf)).saturating_sub(1)
    }

    /// Visits the visible characters in `range`, which counts text offsets, one leaf at a time.
    #[inline]
    pub fn visit_slices(
        &mut self,
        range: Range<u32>,
        mut visit: impl FnMut(&Self, &[Slice]),
    ) -> Result<()> {
        let range = range.start.saturating_add(1)..range.end.min(self.get_text_length()) + 1;
        if range.is_empty() {
            return Ok(());
        }
        self.publish_edits();
        let first = self.find_leaf(range.start);
        let leaves = self
            .list_leaves(first.leaf)
            .scan(first.leaf_start, |end, leaf| {
                let start = std::mem::replace(end, *end + self.get_leaf_length(leaf));
                (start < range.end).then_some((start..*end, leaf))
            });
        let leaves = leaves.filter(|(offsets, _)| !offsets.is_empty());
        self.storage.prefetch_blocks(
            leaves
                .clone()
                .filter_map(|(_, leaf)| Some(&leaf.block.as_ref()?.data)),
        );
        let (mut reader, mut slices) = (BlockReader::take(), Vec::new());
        for (offsets, leaf) in leaves {
            slices.clear();
            if let Some(block) = &leaf.block {
                reader.list_slices(block, &self.storage, &self.stretches, &mut slices)?;
                if slices.iter().map(Slice::get_length).sum::<u32>() != offsets.end - offsets.start
                {
                    return Err(DamagedSnapshot);
                }
            } else {
                let lengths = leaf.get_lengths(self.selection).iter().rev();
                let pieces = list_set_bits(
                    lengths.fold(0, |mask, &length| mask << 1 | u32::from(length != 0)),
                )
                .map(|index| &leaf.pieces[index]);
                slices.extend(pieces.map(|piece| {
                    Slice::from_piece(
                        piece,
                        self.deletions
                            .get_visible_range(piece, &self.stretches.counts),
                    )
                }));
            }
            if offsets.start < range.start || offsets.end > range.end {
                let mut end = offsets.start;
                slices.retain_mut(|slice| {
                    let start = end;
                    end += slice.get_length();
                    let [first, last] = [range.start, range.end]
                        .map(|offset| (offset.clamp(start, end) - start) as u16);
                    *slice = Slice::new(slice.get_insertion(), slice.content_start, first..last);
                    first < last
                });
            }
            visit(self, &slices);
        }
        Ok(())
    }
}
