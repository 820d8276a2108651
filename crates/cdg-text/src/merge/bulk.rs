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

use super::OrderedRun;
use super::apply::{Successor, position_piece};
use super::composed::{Change, ComposedFork};
use super::resolved::{Deletion, ForkPieces, Point, ResolvedForks, Subtree};
use crate::MergedWeave;
use crate::piece::Stamp;
use crate::stretches::RESERVED_STRETCH_COUNT;
use crate::tree::{PieceTree, Position};

/// The changes whose cache misses overlap.
const BATCH_CHANGE_COUNT: usize = if cfg!(test) { 3 } else { 32 };
/// A smaller tree stays in the CPU cache.
const MIN_PREFETCH_LEAF_COUNT: usize = if cfg!(test) { 2 } else { 256 };

pub(super) struct Resolver {
    /// The ordinal of the first piece of each leaf of the weave's tree.
    leaf_ordinals: Vec<u32>,
    output: ResolvedForks,
}

impl Resolver {
    pub fn new(tree: &PieceTree, edit_count: usize) -> Self {
        let mut output = ResolvedForks::default();
        output.subtrees.reserve(edit_count / 5);
        output.deletions.reserve(edit_count * 3 / 5);
        Self {
            leaf_ordinals: tree.compute_leaf_ordinals(),
            output,
        }
    }

    pub fn finish(mut self) -> ResolvedForks {
        self.output.sort_by_point();
        self.output
    }

    fn get_point(&self, position: Position, offset: u16) -> Point {
        (u64::from(self.leaf_ordinals[position.leaf as usize]) + position.index as u64) << 16
            | u64::from(offset)
    }

    /// Resolves `fork`, the composition of `runs`, at the selected version of `weave`.
    pub fn resolve_fork(
        &mut self,
        weave: &mut MergedWeave,
        runs: &[OrderedRun<'_>],
        fork: ComposedFork,
    ) {
        let tree = &mut weave.tree;
        let stretch_shift = (tree.stretches.counts.len() - RESERVED_STRETCH_COUNT) as u32;
        self.output.forks.push(ForkPieces {
            pieces: fork.pieces,
            content_shift: weave.content.get_length(),
            stretch_shift,
        });
        for (run, _) in runs {
            weave.content.append_text(run.body.get_text());
        }
        for stretch in fork.stretches {
            tree.stretches.add_stretch(stretch);
        }
        weave.invalid_deltas.extend(fork.invalid_deltas);
        for changes in fork.changes.chunks(BATCH_CHANGE_COUNT) {
            if tree.get_leaf_count() >= MIN_PREFETCH_LEAF_COUNT {
                tree.prefetch_offsets(changes.iter().map(|(offset, _)| *offset));
            }
            for (offset, change) in changes.iter().cloned() {
                match change {
                    Change::Insertion(pieces) => self.resolve_subtree(tree, offset, pieces),
                    Change::Deletion(length, mut stamp) => {
                        stamp.stretch += stretch_shift;
                        self.resolve_deletion(tree, offset, length, stamp);
                    }
                }
            }
        }
    }

    #[inline]
    fn resolve_subtree(&mut self, tree: &mut PieceTree, offset: u32, pieces: Range<u32>) {
        let fork = self.output.forks.len() - 1;
        let root = self.output.forks[fork]
            .list_pieces(&pieces)
            .rfind(|piece| piece.right_depth == 0);
        let mut root = root.expect("an insertion has a root");
        let (position, visible_range) = tree.seek_character(offset);
        let actor = tree.summarize_piece(&root).min_key.actor;
        let point = match position_piece(tree, position, visible_range.start + 1, &mut root, actor)
        {
            Successor::SamePiece => self.get_point(position, visible_range.start + 1),
            Successor::NextPiece => self.get_point(tree.get_next_position(position), 0),
            Successor::Concurrent(successor) => self.get_point(successor, 0),
        };
        self.output.subtrees.push(Subtree {
            point,
            right_depth: root.right_depth,
            left_depth: root.left_depth,
            actor,
            fork: fork as u32,
            pieces,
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
