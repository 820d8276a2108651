//! Forks whose edits are resolved to points in a tree but not yet part of it, and the passes that
//! combine the two.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_graph::ActorId;

use super::deletion_sweep::DeletionSweep;
use crate::piece::{DeletionLists, Piece, Stamp};
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_value};
use crate::tree::{PieceTree, Position};
use crate::view::{Slice, push_slice};

/// The boundary before one character of the tree: its piece's ordinal, then 16 bits of offset.
pub(super) type Point = u64;

/// What one fork inserted after one character of the tree.
pub(super) struct Subtree {
    pub point: Point,
    /// The depths and the actor of the root.
    pub right_depth: u32,
    pub left_depth: u32,
    pub actor: ActorId,
    pub pieces: Range<u32>,
}

/// A deleted range within one piece of the tree.
pub(super) struct Deletion {
    pub point: Point,
    pub length: u16,
    pub stamp: Stamp,
}

#[derive(Default)]
pub struct ResolvedForks {
    pub(super) pieces: Vec<Piece>,
    pub(super) subtrees: Vec<Subtree>,
    pub(super) deletions: Vec<Deletion>,
}

/// Visits each piece after the root, the end sentinel included, with its first point.
#[inline]
fn visit_tree_pieces(tree: &PieceTree, mut visit: impl FnMut(Point, &Piece)) {
    let mut point = 0;
    for (pieces, _) in tree.list_leaves(Position { leaf: 0, index: 1 }) {
        for piece in pieces {
            point += 1 << 16;
            visit(point, piece);
        }
    }
}

impl ResolvedForks {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.pieces[..])
            + size_of_val(&self.subtrees[..])
            + size_of_val(&self.deletions[..])
    }

    pub(super) fn sort_by_point(&mut self) {
        // At one point, a deeper subtree belongs to the preceding character's own descendants.
        self.subtrees.sort_unstable_by_key(|subtree| subtree.point);
        for subtrees in self
            .subtrees
            .chunk_by_mut(|left, right| left.point == right.point)
        {
            subtrees.sort_unstable_by_key(|subtree| {
                (
                    Reverse(subtree.right_depth),
                    subtree.left_depth,
                    subtree.actor,
                )
            });
        }
        self.deletions
            .sort_unstable_by_key(|deletion| deletion.point);
    }

    fn get_pieces(&self, subtree: &Subtree) -> &[Piece] {
        &self.pieces[subtree.pieces.start as usize..subtree.pieces.end as usize]
    }

    /// Visits the pieces of the merged weave in order. `lists` starts as the lists of `tree`.
    pub fn visit_merged_pieces(
        &self,
        tree: &PieceTree,
        lists: &mut DeletionLists,
        mut visit: impl FnMut(&[Piece], &DeletionLists),
    ) {
        let mut subtrees = self.subtrees.iter().peekable();
        let mut deletions = self.deletions.iter().peekable();
        let mut sweep = DeletionSweep::default();
        visit_tree_pieces(tree, |mut point, piece| {
            let mut remainder = *piece;
            loop {
                while let Some(subtree) = subtrees.next_if(|subtree| subtree.point == point) {
                    visit(self.get_pieces(subtree), lists);
                }
                if remainder.length == 0 {
                    return;
                }
                while let Some(deletion) = deletions.next_if(|deletion| deletion.point == point) {
                    sweep.start_deletion(&remainder, deletion.length, deletion.stamp, lists);
                }
                let subtree_point = subtrees.peek().map_or(Point::MAX, |subtree| subtree.point);
                let deletion_point = deletions
                    .peek()
                    .map_or(Point::MAX, |deletion| deletion.point);
                let max_length =
                    (subtree_point.min(deletion_point) - point).min(remainder.length.into());
                let piece = sweep.take_prefix(&mut remainder, max_length as u16, lists);
                point += u64::from(piece.length);
                visit(&[piece], lists);
            }
        });
    }

    /// Lists the characters of the merged weave that are visible at the selected version.
    pub fn list_slices(&self, tree: &PieceTree) -> Vec<Slice> {
        let counts = &tree.stretches.counts[..];
        let get_deleted_range = |deletion: &Deletion| {
            let range = deletion.stamp.get_included_range(deletion.length, counts);
            deletion.point + u64::from(range.start)..deletion.point + u64::from(range.end)
        };
        let mut deleted: Vec<_> = self.deletions.iter().map(get_deleted_range).collect();
        deleted.sort_by_key(|range| range.start);
        let mut deleted = deleted.into_iter().peekable();
        let mut subtrees = self.subtrees.iter().peekable();
        let mut upcoming_subtrees = self.subtrees.iter().skip(PREFETCH_DISTANCE);
        let mut slices = Vec::with_capacity(self.pieces.len());
        visit_tree_pieces(tree, |piece_point, piece| {
            let visible = tree.deletions.get_visible_range(piece, counts);
            let mut start = visible.start;
            loop {
                let subtree = subtrees.next_if(|subtree| subtree.point >> 16 == piece_point >> 16);
                let end = subtree.map_or(u16::MAX, |subtree| subtree.point as u16);
                while let Some(range) =
                    deleted.next_if(|range| range.start < piece_point + u64::from(end))
                {
                    push_slice(
                        &mut slices,
                        piece,
                        start..(range.start as u16).clamp(start, visible.end),
                    );
                    start = (range.end as u16).clamp(start, visible.end);
                }
                let end = end.clamp(start, visible.end);
                push_slice(&mut slices, piece, std::mem::replace(&mut start, end)..end);
                let Some(subtree) = subtree else { return };
                if let Some(upcoming) = upcoming_subtrees.next() {
                    prefetch_value(&self.pieces[upcoming.pieces.start as usize]);
                    prefetch_value(&self.pieces[upcoming.pieces.end as usize - 1]);
                }
                for piece in self.get_pieces(subtree) {
                    push_slice(
                        &mut slices,
                        piece,
                        tree.deletions.get_visible_range(piece, counts),
                    );
                }
            }
        });
        slices
    }
}
