//! Merges many concurrent forks at once: compose, resolve, sort, rebuild.
//!
//! 1. Each fork is applied to a private tree that holds only a placeholder for the file, so it
//!    stays in the CPU cache. Everything that the fork inserted after one character of the file is
//!    one Fugue subtree, whose root is the character that it inserted there first.
//! 2. The offsets of those subtrees and of the deleted ranges are resolved to points in the
//!    weave, which does not change during this step.
//! 3. All forks' results are sorted by point, and one pass writes a new tree.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_graph::{ActorId, Graph};

use super::Fork;
use super::apply::{Successor, apply_run, place_piece};
use super::deletion_sweep::DeletionSweep;
use crate::Weave;
use crate::piece::{Piece, Stamp};
use crate::stretches::{BASE_STRETCH, NO_STRETCH, RESERVED_STRETCH_COUNT};
use crate::tree::{PieceTree, Position, TreeBuilder};

/// The boundary before one character of the old tree: its piece's ordinal, then 16 bits of offset.
type Point = u64;

struct Subtree {
    point: Point,
    /// The depths and the actor of the root.
    right_depth: u32,
    left_depth: u32,
    actor: ActorId,
    pieces: Range<u32>,
}

/// A deleted range within one piece of the old tree.
struct Deletion {
    point: Point,
    length: u16,
    stamp: Stamp,
}

struct BulkMerge {
    /// The ordinal of the first piece of each leaf of the old tree.
    leaf_ordinals: Vec<u32>,
    pieces: Vec<Piece>,
    subtrees: Vec<Subtree>,
    deletions: Vec<Deletion>,
}

pub(super) fn merge_forks(weave: &mut Weave, graph: &Graph, forks: &[Fork<'_>], edit_count: usize) {
    let Weave {
        tree,
        content,
        invalid_deltas,
        ..
    } = weave;
    let mut merge = BulkMerge {
        leaf_ordinals: tree.compute_leaf_ordinals(),
        pieces: Vec::with_capacity(edit_count * 5 / 4),
        subtrees: Vec::new(),
        deletions: Vec::new(),
    };
    for fork in forks {
        tree.select_version(graph, fork.runs[0].1);
        let mut private_tree = PieceTree::with_base_text(tree.get_text_length());
        fork.runs
            .iter()
            .for_each(|(run, _)| apply_run(&mut private_tree, run, content, invalid_deltas));
        merge.resolve_fork(tree, &private_tree);
    }
    merge.rebuild_tree(tree);
}

impl BulkMerge {
    fn get_point(&self, position: Position, offset: u16) -> Point {
        (u64::from(self.leaf_ordinals[position.leaf as usize]) + position.index as u64) << 16
            | u64::from(offset)
    }

    fn resolve_fork(&mut self, tree: &mut PieceTree, private_tree: &PieceTree) {
        let stretch_shift = (tree.stretches.counts.len() - RESERVED_STRETCH_COUNT) as u32;
        for &stretch in &private_tree.stretches.list_stretches()[RESERVED_STRETCH_COUNT..] {
            tree.stretches.add_stretch(stretch);
        }
        let (mut offset, mut subtree_start) = (0, self.pieces.len());
        private_tree.list_pieces().for_each(|piece| {
            let piece = piece.renumber_stretches(stretch_shift);
            if piece.get_insertion().stretch != BASE_STRETCH {
                return self.pieces.push(piece);
            }
            self.resolve_subtree(
                tree,
                offset,
                std::mem::replace(&mut subtree_start, self.pieces.len()),
            );
            if piece.get_first_deletion().stretch != NO_STRETCH {
                self.resolve_deletion(tree, offset, piece.length, piece.get_first_deletion());
            }
            offset += u32::from(piece.length);
        });
        self.resolve_subtree(tree, offset, subtree_start);
    }

    /// Resolves `self.pieces[start..]`, which the fork inserted at the text offset `offset`.
    #[inline]
    fn resolve_subtree(&mut self, tree: &mut PieceTree, offset: u32, start: usize) {
        // In the placeholder, a character's right depth is its tree offset. Left children precede their parent.
        let private_depth = offset + 1;
        let Some(&private_root) = self.pieces[start..]
            .iter()
            .rfind(|piece| piece.right_depth == private_depth)
        else {
            return;
        };
        let (position, visible_range) = tree.seek_character(offset);
        let mut root = private_root;
        let point = match place_piece(tree, position, visible_range.start + 1, &mut root) {
            Successor::SamePiece => self.get_point(position, visible_range.start + 1),
            Successor::NextPiece => self.get_point(tree.get_next_position(position), 0),
            Successor::Concurrent(successor) => self.get_point(successor, 0),
        };
        let left_shift = root.left_depth.wrapping_sub(private_root.left_depth);
        for piece in &mut self.pieces[start..] {
            piece.left_depth =
                piece
                    .left_depth
                    .wrapping_add(if piece.right_depth == private_depth {
                        left_shift
                    } else {
                        0
                    });
            piece.right_depth = root.right_depth + (piece.right_depth - private_depth);
        }
        self.subtrees.push(Subtree {
            point,
            right_depth: root.right_depth,
            left_depth: root.left_depth,
            actor: tree.summarize_piece(&root).min_key.actor,
            pieces: start as u32..self.pieces.len() as u32,
        });
    }

    #[inline]
    fn resolve_deletion(
        &mut self,
        tree: &mut PieceTree,
        offset: u32,
        total_length: u16,
        stamp: Stamp,
    ) {
        let mut start = 0;
        while start < total_length {
            let (position, visible_range) = tree.seek_character(offset + u32::from(start) + 1);
            let length = (total_length - start).min(visible_range.end - visible_range.start);
            self.deletions.push(Deletion {
                point: self.get_point(position, visible_range.start),
                length,
                stamp: stamp.shift_by(start),
            });
            start += length;
        }
    }

    fn rebuild_tree(mut self, tree: &mut PieceTree) {
        // At one point, a deeper subtree belongs to the preceding character's own descendants.
        self.subtrees.sort_unstable_by_key(|subtree| {
            (
                subtree.point,
                Reverse(subtree.right_depth),
                subtree.left_depth,
                subtree.actor,
            )
        });
        self.deletions
            .sort_unstable_by_key(|deletion| deletion.point);
        let mut subtrees = self.subtrees.iter().peekable();
        let mut deletions = self.deletions.iter().peekable();

        let mut builder = TreeBuilder::new(
            std::mem::take(&mut tree.stretches),
            std::mem::take(&mut tree.deletions),
        );
        let (mut sweep, mut piece_point) = (DeletionSweep::default(), 0);
        let old_pieces = tree
            .list_leaves(Position { leaf: 0, index: 1 })
            .flat_map(|(pieces, _)| pieces);
        old_pieces.copied().for_each(|mut remainder| {
            piece_point += 1 << 16;
            let mut point = piece_point;
            loop {
                while let Some(subtree) = subtrees.next_if(|subtree| subtree.point == point) {
                    builder.push_pieces(
                        &self.pieces[subtree.pieces.start as usize..subtree.pieces.end as usize],
                    );
                }
                if remainder.length == 0 {
                    return;
                }
                while let Some(deletion) = deletions.next_if(|deletion| deletion.point == point) {
                    sweep.start_deletion(
                        &remainder,
                        deletion.length,
                        deletion.stamp,
                        builder.get_deletions(),
                    );
                }
                let next_point = subtrees
                    .peek()
                    .map_or(Point::MAX, |subtree| subtree.point)
                    .min(
                        deletions
                            .peek()
                            .map_or(Point::MAX, |deletion| deletion.point),
                    );
                let max_length = (next_point - point).min(remainder.length.into()) as u16;
                let piece = sweep.take_prefix(&mut remainder, max_length, builder.get_deletions());
                point += u64::from(piece.length);
                builder.push_piece(piece);
            }
        });
        *tree = builder.finish();
    }
}
