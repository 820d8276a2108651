//! Forks whose edits are resolved to points in a tree but not yet part of it, and the passes that
//! combine the two.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_graph::ActorId;

use super::deletion_sweep::DeletionSweep;
use super::packed::PackedPiece;
use crate::piece::{DeletionLists, Piece, Stamp};
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_value};
use crate::sort::sort_by_point;
use crate::stretches::RESERVED_STRETCH_COUNT;
use crate::tree::{PieceTree, Position};
use crate::view::{Slice, push_slice};

/// The boundary before one character of the tree: its piece's ordinal, then 16 bits of offset.
pub(super) type Point = u64;

/// What one fork inserted after one character of the tree.
#[derive(Clone)]
pub(super) struct Subtree {
    pub point: Point,
    /// The depths and the actor of the root.
    pub right_depth: u32,
    pub left_depth: u32,
    pub actor: ActorId,
    pub fork: u32,
    pub pieces: Range<u32>,
}

/// A deleted range within one piece of the tree.
#[derive(Clone)]
pub(super) struct Deletion {
    /// The point, then 16 bits of length.
    packed_range: u64,
    stamp: Stamp,
}

impl Deletion {
    pub fn new(point: Point, length: u16, stamp: Stamp) -> Self {
        Self {
            packed_range: point << 16 | u64::from(length),
            stamp,
        }
    }

    fn get_point(&self) -> Point {
        self.packed_range >> 16
    }

    fn get_length(&self) -> u16 {
        self.packed_range as u16
    }
}

pub(super) struct ForkPieces {
    pub pieces: Vec<PackedPiece>,
    pub content_shift: u32,
    pub stretch_shift: u32,
}

impl ForkPieces {
    /// Lists the pieces of one subtree, with depths relative to its root.
    #[inline(always)]
    pub fn list_pieces(&self, range: &Range<u32>) -> impl DoubleEndedIterator<Item = Piece> {
        let pieces = &self.pieces[range.start as usize..range.end as usize];
        pieces
            .iter()
            .map(|piece| piece.unpack(self.content_shift, self.stretch_shift))
    }
}

#[derive(Default)]
pub struct ResolvedForks {
    pub(super) forks: Vec<ForkPieces>,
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
        self.count_pieces() * size_of::<PackedPiece>()
            + size_of_val(&self.subtrees[..])
            + size_of_val(&self.deletions[..])
    }

    pub(super) fn sort_by_point(&mut self) {
        // At one point, a deeper subtree belongs to the preceding character's own descendants.
        sort_by_point(
            &mut self.subtrees,
            |subtree| subtree.point,
            |subtree| {
                (
                    Reverse(subtree.right_depth),
                    subtree.left_depth,
                    subtree.actor,
                )
            },
        );
        sort_by_point(&mut self.deletions, Deletion::get_point, |_| ());
    }

    fn count_pieces(&self) -> usize {
        self.forks.iter().map(|fork| fork.pieces.len()).sum()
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
                    for mut piece in self.forks[subtree.fork as usize].list_pieces(&subtree.pieces)
                    {
                        piece.left_depth = piece
                            .left_depth
                            .wrapping_add(u32::from(piece.right_depth == 0) * subtree.left_depth);
                        piece.right_depth += subtree.right_depth;
                        visit(&[piece], lists);
                    }
                }
                if remainder.length == 0 {
                    return;
                }
                while let Some(deletion) =
                    deletions.next_if(|deletion| deletion.get_point() == point)
                {
                    sweep.start_deletion(&remainder, deletion.get_length(), deletion.stamp, lists);
                }
                let subtree_point = subtrees.peek().map_or(Point::MAX, |subtree| subtree.point);
                let deletion_point = deletions
                    .peek()
                    .map_or(Point::MAX, |deletion| deletion.get_point());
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
        let includes_all = tree
            .stretches
            .list_stretches()
            .iter()
            .zip(counts)
            .skip(RESERVED_STRETCH_COUNT)
            .all(|(stretch, &count)| count == stretch.length);
        if includes_all {
            self.list_visible_slices(tree, |piece| {
                0..u16::from(!piece.has_deletion()) * piece.length
            })
        } else {
            self.list_visible_slices(tree, |piece| {
                tree.deletions.get_visible_range(piece, counts)
            })
        }
    }

    fn list_visible_slices(
        &self,
        tree: &PieceTree,
        get_visible_range: impl Fn(&Piece) -> Range<u16>,
    ) -> Vec<Slice> {
        let counts = &tree.stretches.counts[..];
        let get_deleted_range = |deletion: &Deletion| {
            let range = deletion
                .stamp
                .get_included_range(deletion.get_length(), counts);
            deletion.get_point() + u64::from(range.start)
                ..deletion.get_point() + u64::from(range.end)
        };
        let mut deleted = Vec::<Range<Point>>::new();
        for range in self.deletions.iter().map(get_deleted_range) {
            match deleted.last_mut() {
                Some(last) if (last.start..=last.end).contains(&range.start) => {
                    last.end = last.end.max(range.end)
                }
                _ => deleted.push(range),
            }
        }
        deleted.sort_by_key(|range| range.start);
        let mut deleted = deleted.into_iter().peekable();
        let mut subtrees = self.subtrees.iter().peekable();
        let mut upcoming_subtrees = self.subtrees.iter().skip(PREFETCH_DISTANCE);
        let mut slices = Vec::with_capacity(self.count_pieces());
        visit_tree_pieces(tree, |piece_point, piece| {
            let visible = get_visible_range(piece);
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
                    let pieces = &self.forks[upcoming.fork as usize].pieces;
                    prefetch_value(&pieces[upcoming.pieces.start as usize]);
                    prefetch_value(&pieces[upcoming.pieces.end as usize - 1]);
                }
                for piece in self.forks[subtree.fork as usize].list_pieces(&subtree.pieces) {
                    push_slice(&mut slices, &piece, get_visible_range(&piece));
                }
            }
        });
        slices
    }
}
