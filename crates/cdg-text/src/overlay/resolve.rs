//! Locates the changes of patches in a tree, each at its own version.
//!
//! A location is a character index: the number of preceding characters, visible or not.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_graph::{ActorId, Graph};

use super::bit_set::BitSet;
use super::patch::Patch;
use crate::merge::{Successor, position_piece};
use crate::piece::Piece;
use crate::sort::sort_by_point;
use crate::tree::{PieceTree, Position, Scanner};

/// The changes whose cache misses overlap.
const BATCH_CHANGE_COUNT: usize = if cfg!(test) { 3 } else { 32 };
/// A smaller tree stays in the CPU cache.
const MIN_PREFETCH_LEAF_COUNT: usize = if cfg!(test) { 2 } else { 1024 };

/// The inserted text of one change, which precedes the character at `character_index`.
#[derive(Clone)]
pub struct Insertion {
    pub character_index: u32,
    /// The depths of the subtree's root. Inside a piece, all roots at one character index have the same
    /// right depth, so it is given as 0.
    right_depth: u32,
    left_depth: u32,
    pub patch: u32,
    pub change: u32,
}

pub(super) struct Resolution {
    /// The ordinal of the first piece of each leaf.
    leaf_ordinals: Vec<u32>,
    /// The index of each piece's first character, by ordinal.
    pub piece_starts: Vec<u32>,
    /// In document order.
    pub insertions: Vec<Insertion>,
    pub deleted: BitSet,
}

impl Resolution {
    /// Returns `None` if the file is too short for one of `patches`.
    pub fn resolve_patches(tree: &mut PieceTree, graph: &Graph, patches: &[Patch]) -> Option<Self> {
        let (mut piece_starts, mut character_count) = (Vec::new(), 0);
        for (pieces, _) in tree.list_leaves(Position { leaf: 0, index: 0 }) {
            piece_starts.extend(pieces.iter().map(|piece| {
                character_count += u32::from(piece.length);
                character_count - u32::from(piece.length)
            }));
        }
        let mut resolution = Self {
            leaf_ordinals: tree.compute_leaf_ordinals(),
            piece_starts,
            insertions: Vec::with_capacity(patches.iter().map(|patch| patch.changes.len()).sum()),
            deleted: BitSet::new(character_count),
        };
        for (patch, number) in patches.iter().zip(0..) {
            tree.select_version(graph, patch.fork.parent_clock);
            if tree.get_text_length() < patch.min_file_length {
                return None;
            }
            resolution.resolve_patch(tree, patch, number);
        }
        // At one point, a deeper subtree belongs to the preceding character's own descendants.
        sort_by_point(
            &mut resolution.insertions,
            |insertion| insertion.character_index.into(),
            |insertion| {
                let actor = patches[insertion.patch as usize].fork.start.actor;
                (Reverse(insertion.right_depth), insertion.left_depth, actor)
            },
        );
        Some(resolution)
    }

    #[inline]
    fn get_character_index(&self, position: Position, offset: u16) -> u32 {
        let ordinal = self.leaf_ordinals[position.leaf as usize] as usize + position.index;
        self.piece_starts[ordinal] + u32::from(offset)
    }

    /// The piece at `position` is not the last.
    #[inline]
    fn get_piece_length(&self, position: Position) -> u32 {
        let next = Position {
            index: position.index + 1,
            ..position
        };
        self.get_character_index(next, 0) - self.get_character_index(position, 0)
    }

    /// Returns the character index and the depths of a subtree whose left neighbor is the first of
    /// the characters `visible` of the piece at `left`.
    #[inline(always)]
    fn place_insertion(
        &self,
        tree: &mut PieceTree,
        left: Position,
        visible: Range<u16>,
        actor: ActorId,
    ) -> (u32, u32, u32) {
        let next_index = self.get_character_index(left, visible.start + 1);
        // This usual case of `position_piece` needs no access to the piece.
        if visible.len() > 1 {
            return (next_index, 0, 1);
        }
        let mut root = Piece::default();
        match position_piece(tree, left, visible.start + 1, &mut root, actor) {
            Successor::SamePiece => (next_index, 0, root.left_depth),
            Successor::NextPiece => (next_index, root.right_depth, root.left_depth),
            Successor::Concurrent(successor) => (
                self.get_character_index(successor, 0),
                root.right_depth,
                root.left_depth,
            ),
        }
    }

    fn resolve_patch(&mut self, tree: &mut PieceTree, patch: &Patch, number: u32) {
        let mut scanner = Scanner::new(tree);
        // Single keystrokes at random offsets each have a leaf of their own.
        let is_sparse = patch.spans.len() < patch.changes.len();
        for ([previous, change], change_index) in patch.changes.array_windows().zip(1..) {
            if is_sparse
                && change_index % BATCH_CHANGE_COUNT == 1
                && tree.get_leaf_count() >= MIN_PREFETCH_LEAF_COUNT
            {
                let batch = patch.changes[change_index..]
                    .iter()
                    .take(BATCH_CHANGE_COUNT);
                tree.prefetch_offsets(batch.map(|change| change.offset - 1));
            }
            if change.span_end > previous.span_end {
                let (left, range) = scanner.seek_character(tree, change.offset - 1, |piece| {
                    self.get_piece_length(piece)
                });
                let (character_index, right_depth, left_depth) =
                    self.place_insertion(tree, left, range, patch.fork.start.actor);
                self.insertions.push(Insertion {
                    character_index,
                    right_depth,
                    left_depth,
                    patch: number,
                    change: change_index as u32,
                });
            }
            let mut offsets = change.offset..change.offset + change.delete_count;
            while !offsets.is_empty() {
                let (position, range) = scanner
                    .seek_character(tree, offsets.start, |piece| self.get_piece_length(piece));
                let length = offsets.len().min(range.len()) as u32;
                let start = self.get_character_index(position, range.start);
                self.deleted.insert_range(start..start + length);
                offsets.start += length;
            }
        }
    }
}
