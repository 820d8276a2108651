//! Applies edits in place, to the tree whose selected version is their run's parents.

use cdg_graph::{ActorId, DeltaId};

use super::edits::EditTarget;
use crate::piece::{Piece, Stamp};
use crate::stretches::NO_STRETCH;
use crate::tree::{OrderKey, PieceTree, Position};

/// A run continues its actor's stretch if that has touched at most this many leaves. Live
/// co-editing selects a version at almost every run boundary, so these stretches must stay small.
const MAX_LEAF_COUNT_BETWEEN_RUNS: usize = 1;
/// The same for transformed runs, whose versions are rarely selected.
const MAX_LEAF_COUNT_BETWEEN_TRANSFORMED_RUNS: usize = if cfg!(test) { 2 } else { 16 };
/// Bounds the cost of selecting a version in the middle of a run.
const MAX_LEAF_COUNT_WITHIN_RUN: usize = if cfg!(test) { 3 } else { 4096 };

pub struct TreeWriter<'a> {
    tree: &'a mut PieceTree,
    actor: ActorId,
    /// The actor's latest stretch.
    stretch: u32,
    max_leaf_count_between_runs: usize,
}

impl<'a> TreeWriter<'a> {
    pub fn new(tree: &'a mut PieceTree, actor: ActorId) -> Self {
        Self {
            stretch: tree
                .stretches
                .find_last_stretch(actor)
                .unwrap_or(NO_STRETCH),
            tree,
            actor,
            max_leaf_count_between_runs: MAX_LEAF_COUNT_BETWEEN_RUNS,
        }
    }

    pub fn with_long_stretches(self) -> Self {
        Self {
            max_leaf_count_between_runs: MAX_LEAF_COUNT_BETWEEN_TRANSFORMED_RUNS,
            ..self
        }
    }
}

impl EditTarget for TreeWriter<'_> {
    #[inline]
    fn probe_text_length(&mut self, _required_length: u64) -> u32 {
        self.tree.get_text_length()
    }

    #[inline(always)]
    fn append_deltas(&mut self, id: DeltaId, count: u32, is_run_start: bool) -> (u32, u16) {
        let max_leaf_count = if is_run_start {
            self.max_leaf_count_between_runs
        } else {
            MAX_LEAF_COUNT_WITHIN_RUN
        };
        let index = self
            .tree
            .stretches
            .append_deltas(&mut self.stretch, id, count, max_leaf_count);
        (self.stretch, index)
    }

    #[inline(always)]
    fn delete_range(&mut self, offset: u32, count: u32, deletion: Stamp) {
        self.tree.delete_range(offset + 1, count, deletion);
    }

    #[inline(always)]
    fn insert_piece(&mut self, offset: u32, mut piece: Piece) {
        let (position, piece_offset) = self.tree.seek_for_edit(offset);
        match position_piece(
            self.tree,
            position,
            piece_offset + 1,
            &mut piece,
            self.actor,
        ) {
            Successor::SamePiece => self.tree.split_at_cursor(piece_offset + 1),
            Successor::NextPiece => {}
            Successor::Concurrent(successor) => return self.tree.insert_before(successor, piece),
        }
        self.tree.insert_after_cursor(piece);
    }
}

/// Where the character after a new piece is, relative to the piece of its left neighbor.
pub enum Successor {
    SamePiece,
    NextPiece,
    Concurrent(Position),
}

/// Sets the depths of `piece` by the Fugue rule and finds its position. Its left neighbor is the last
/// of the first `left_length` characters of the piece at `left`.
///
/// The characters inserted directly after one left neighbor all have the same `right_depth`, and
/// follow it with their subtrees. So the neighbor has a right child at the selected version exactly
/// if the next inserted character has that depth, and `piece` then becomes that one's left child.
#[inline(always)]
pub fn position_piece(
    tree: &mut PieceTree,
    left: Position,
    left_length: u16,
    piece: &mut Piece,
    actor: ActorId,
) -> Successor {
    let left_piece = tree.get_piece(left);
    piece.right_depth = left_piece.right_depth + u32::from(left_length);
    piece.left_depth = 0;
    if left_length < left_piece.length {
        if left_length < left_piece.get_inserted_length(&tree.stretches.counts) {
            piece.left_depth = 1;
            return Successor::SamePiece;
        }
        return position_beside_typing(tree, left, piece, actor);
    }
    let next = tree.get_piece(tree.get_next_position(left));
    let has_children = next.right_depth == piece.right_depth;
    if has_children & !next.is_inserted(&tree.stretches.counts) {
        return Successor::Concurrent(position_among_concurrent(tree, left, piece, actor).1);
    }
    piece.set_left_depth(next);
    Successor::NextPiece
}

/// Positions `piece` when the rest of the piece at `left` is concurrent with it. That rest is the
/// left neighbor's first child, but has no entry of its own in the tree.
#[cold]
fn position_beside_typing(
    tree: &mut PieceTree,
    left: Position,
    piece: &mut Piece,
    actor: ActorId,
) -> Successor {
    let (predecessor, successor) = position_among_concurrent(tree, left, piece, actor);
    let typing_actor = tree.summarize_piece(tree.get_piece(left)).min_key.actor;
    if predecessor == left && piece.left_depth == 0 && actor < typing_actor {
        Successor::SamePiece
    } else {
        Successor::Concurrent(successor)
    }
}

/// Positions `piece` among the concurrent insertions after `left`. Returns the root of the preceding
/// subtree, or `left`, and the piece that follows `piece`.
#[inline(never)]
fn position_among_concurrent(
    tree: &mut PieceTree,
    left: Position,
    piece: &mut Piece,
    actor: ActorId,
) -> (Position, Position) {
    let depth = piece.right_depth;
    let end = tree.find_next(left, |summary| {
        summary.has_inserted || summary.min_key.right_depth < depth
    });
    piece.set_left_depth(tree.get_piece(end));
    // The siblings' subtrees end at `end`, in ascending order. The last smaller key before `end` is
    // the preceding sibling, or else whatever precedes all siblings.
    let key = OrderKey {
        right_depth: depth,
        left_depth: piece.left_depth,
        actor,
    };
    let predecessor = tree.find_previous(end, |summary| summary.min_key < key);
    (
        predecessor,
        tree.find_next(predecessor, |summary| summary.min_key.right_depth <= depth),
    )
}
