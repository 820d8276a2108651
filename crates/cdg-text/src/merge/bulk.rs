//! Merges many concurrent forks at once: compose, resolve, sort.
//!
//! 1. Each fork is applied to a placeholder for the file, in a [`Composer`], so it stays in the
//!    CPU cache. Everything that the fork inserted after one character of the file is
//!    one Fugue subtree, whose root is the character that it inserted there first.
//! 2. The offsets of those subtrees and of the deleted ranges are resolved to points in the
//!    weave, which does not change during this step.
//! 3. All forks' results are sorted by point. [`super::resolved`] combines them with the tree in
//!    one pass, when a read needs it.

use std::ops::Range;

use cdg_graph::Graph;

use super::Fork;
use super::apply::{Successor, place_piece};
use super::compose::Composer;
use super::edits::apply_run;
use super::resolved::{Deletion, Point, ResolvedForks, Subtree};
use crate::Weave;
use crate::piece::Stamp;
use crate::stretches::BASE_STRETCH;
use crate::tree::{PieceTree, Position};

/// The changes whose cache misses overlap.
const BATCH_CHANGE_COUNT: usize = if cfg!(test) { 3 } else { 30 };
/// A smaller tree stays in the CPU cache.
const MIN_PREFETCH_LEAF_COUNT: usize = if cfg!(test) { 2 } else { 256 };

/// What a fork did at one tree offset of its placeholder.
enum Change {
    /// The indexes of the pieces that follow that character.
    Insertion(Range<u32>),
    /// The length of the range that starts with that character.
    Deletion(u16, Stamp),
}

struct Resolver {
    /// The ordinal of the first piece of each leaf of the weave's tree.
    leaf_ordinals: Vec<u32>,
    output: ResolvedForks,
}

pub(super) fn resolve_forks(
    weave: &mut Weave,
    graph: &Graph,
    forks: &[Fork<'_>],
    edit_count: usize,
) -> ResolvedForks {
    let Weave {
        tree,
        content,
        invalid_deltas,
        ..
    } = weave;
    let mut resolver = Resolver {
        leaf_ordinals: tree.compute_leaf_ordinals(),
        output: ResolvedForks::default(),
    };
    resolver.output.pieces.reserve(edit_count * 5 / 4);
    resolver.output.subtrees.reserve(edit_count / 4);
    resolver.output.deletions.reserve(edit_count * 3 / 4);
    let mut composer = Composer::default();
    for fork in forks {
        tree.select_version(graph, fork.runs[0].1);
        composer.reset(tree.get_text_length(), tree.stretches.counts.len() as u32);
        fork.runs
            .iter()
            .for_each(|(run, _)| apply_run(&mut composer, run, content, invalid_deltas));
        resolver.resolve_fork(tree, &composer);
    }
    resolver.output.sort_by_point();
    resolver.output
}

impl Resolver {
    fn get_point(&self, position: Position, offset: u16) -> Point {
        (u64::from(self.leaf_ordinals[position.leaf as usize]) + position.index as u64) << 16
            | u64::from(offset)
    }

    fn resolve_fork(&mut self, tree: &mut PieceTree, composer: &Composer) {
        for &stretch in &composer.stretches {
            tree.stretches.add_stretch(stretch);
        }
        let (mut offset, mut subtree_start) = (0, self.output.pieces.len() as u32);
        let mut changes = Vec::with_capacity(BATCH_CHANGE_COUNT + 1);
        for piece in composer.list_pieces() {
            if piece.get_insertion().stretch != BASE_STRETCH {
                self.output.pieces.push(*piece);
                continue;
            }
            let subtree_end = self.output.pieces.len() as u32;
            if subtree_start < subtree_end {
                changes.push((offset, Change::Insertion(subtree_start..subtree_end)));
                subtree_start = subtree_end;
            }
            if piece.has_deletion() {
                changes.push((
                    offset + 1,
                    Change::Deletion(piece.length, piece.get_first_deletion()),
                ));
            }
            offset += u32::from(piece.length);
            if changes.len() >= BATCH_CHANGE_COUNT {
                self.resolve_changes(tree, &mut changes);
            }
        }
        changes.push((
            offset,
            Change::Insertion(subtree_start..self.output.pieces.len() as u32),
        ));
        self.resolve_changes(tree, &mut changes);
    }

    /// Resolves and removes `changes`, which have ascending tree offsets.
    fn resolve_changes(&mut self, tree: &mut PieceTree, changes: &mut Vec<(u32, Change)>) {
        if tree.get_leaf_count() >= MIN_PREFETCH_LEAF_COUNT {
            tree.prefetch_offsets(changes.iter().map(|(offset, _)| *offset));
        }
        for (offset, change) in changes.drain(..) {
            match change {
                Change::Insertion(pieces) => self.resolve_subtree(tree, offset, pieces),
                Change::Deletion(length, stamp) => {
                    self.resolve_deletion(tree, offset, length, stamp)
                }
            }
        }
    }

    #[inline]
    fn resolve_subtree(&mut self, tree: &mut PieceTree, offset: u32, pieces: Range<u32>) {
        let (start, end) = (pieces.start as usize, pieces.end as usize);
        // In the placeholder, a character's right depth is its tree offset. Left children precede their parent.
        let private_depth = offset + 1;
        let Some(&private_root) = self.output.pieces[start..end]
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
        for piece in &mut self.output.pieces[start..end] {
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
        self.output.subtrees.push(Subtree {
            point,
            right_depth: root.right_depth,
            left_depth: root.left_depth,
            actor: tree.summarize_piece(&root).min_key.actor,
            pieces,
        });
    }

    #[inline(never)]
    fn resolve_deletion(
        &mut self,
        tree: &mut PieceTree,
        offset: u32,
        total_length: u16,
        stamp: Stamp,
    ) {
        let mut start = 0;
        while start < total_length {
            let (position, visible_range) = tree.seek_character(offset + u32::from(start));
            let length = (total_length - start).min(visible_range.end - visible_range.start);
            self.output.deletions.push(Deletion::new(
                self.get_point(position, visible_range.start),
                length,
                stamp.shift_by(start),
            ));
            start += length;
        }
    }
}
