//! Selects the leaves around a change, so that a scan can skip the rest of the file.

use std::collections::HashSet;
use std::ops::Range;

use super::{NO_NODE, PieceTree, Position};
use crate::piece::Piece;

impl PieceTree {
    /// Extends each of the ordered `leaves` in both directions to a leaf with visible characters
    /// that satisfy `is_boundary`. Returns each leaf once, in order, with its text offset.
    pub fn expand_leaves(
        &mut self,
        leaves: Vec<u32>,
        is_boundary: impl Fn(&Self, &Piece, Range<u16>) -> bool,
    ) -> Vec<(u32, u32)> {
        let has_boundary = |tree: &Self, leaf| {
            tree.list_leaf_pieces(leaf).any(|piece| {
                let range = tree
                    .deletions
                    .get_visible_range(piece, &tree.stretches.counts);
                !range.is_empty() && is_boundary(tree, piece, range)
            })
        };
        let (mut expanded, mut visited) = (Vec::<(u32, u32)>::new(), HashSet::new());
        for center in leaves {
            if visited.contains(&center) && expanded.last().is_some_and(|(last, _)| *last != center)
            {
                continue;
            }
            let mut leaf = center;
            while !visited.contains(&leaf)
                && (leaf == center || !has_boundary(self, leaf))
                && let Some(previous_offset) = self
                    .compute_offset(Position { leaf, index: 0 })
                    .checked_sub(1)
            {
                leaf = self.seek_offset(previous_offset).0.leaf;
            }
            let mut is_after_center = false;
            while leaf != NO_NODE {
                if visited.insert(leaf) {
                    expanded.push((
                        leaf,
                        self.compute_offset(Position { leaf, index: 0 })
                            .saturating_sub(1),
                    ));
                }
                if is_after_center && has_boundary(self, leaf) {
                    break;
                }
                is_after_center |= leaf == center;
                leaf = self.leaves[leaf as usize].next;
            }
        }
        expanded
    }

    /// Lists the pieces of text in `leaf`.
    pub fn list_leaf_pieces(&self, leaf: u32) -> impl Iterator<Item = &Piece> {
        self.leaves[leaf as usize]
            .get_pieces()
            .iter()
            .filter(|piece| !piece.is_sentinel())
    }
}
