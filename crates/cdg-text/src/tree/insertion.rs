//! The Fugue rule: where a new character goes among concurrent insertions.
//!
//! The characters inserted directly after one left neighbor all have the same right depth, and follow
//! it with their subtrees. So the neighbor has a right child at the selected version exactly if the next
//! inserted character has that depth, and the new character then becomes that one's left child.

use cdg_graph::ActorId;

use super::{OrderKey, PieceTree, Position};
use crate::Result;
use crate::piece::Depths;

/// A piece, and the offset of a character in it.
pub type CharacterPosition = (Position, u16);

pub struct InsertionPoint {
    pub root: Depths,
    /// The character that follows the new one.
    pub successor: CharacterPosition,
    /// The first character after the left neighbor that is inserted at the selected version, or that
    /// does not descend from that neighbor.
    pub gap_end: CharacterPosition,
}

impl PieceTree {
    /// Positions a character by `actor` whose left neighbor is the last of the first `left_length`
    /// characters of the piece at `left`.
    #[inline(always)]
    pub fn find_insertion_point(
        &mut self,
        left: Position,
        left_length: u16,
        actor: ActorId,
    ) -> Result<InsertionPoint> {
        let left_piece = self.get_piece(left);
        let depth = left_piece.right_depth + u32::from(left_length);
        let (root, successor) = if left_length < left_piece.length {
            if left_length >= left_piece.get_inserted_length(&self.stretches.counts) {
                return self.search_insertion_point((left, left_length), depth, actor);
            }
            (
                Depths {
                    right: depth,
                    left: 1,
                },
                (left, left_length),
            )
        } else {
            let position = self.get_next_position(left)?;
            let next = self.get_piece(position);
            if (next.right_depth == depth) & !next.is_inserted(&self.stretches.counts) {
                return self.search_insertion_point((left, left_length), depth, actor);
            }
            (Depths::from_successor(depth, next), (position, 0))
        };
        Ok(InsertionPoint {
            root,
            successor,
            gap_end: successor,
        })
    }

    /// Handles the case that concurrent insertions follow the left neighbor.
    #[inline(never)]
    fn search_insertion_point(
        &mut self,
        (left, left_length): CharacterPosition,
        depth: u32,
        actor: ActorId,
    ) -> Result<InsertionPoint> {
        let end = self.find_next(left, |summary| {
            summary.has_inserted || summary.min_key.right_depth < depth
        })?;
        let root = Depths::from_successor(depth, self.get_piece(end));
        // The siblings' subtrees end at `end`, in ascending order. The last smaller key before `end` is
        // the preceding sibling, or else whatever precedes all siblings.
        let key = OrderKey {
            right_depth: depth,
            left_depth: root.left,
            actor,
        };
        let predecessor = self.find_previous(end, |summary| summary.min_key < key)?;
        // The rest of the left piece is the neighbor's first child, but has no entry of its own.
        let left_piece = self.get_piece(left);
        let precedes_rest = left_length < left_piece.length
            && predecessor == left
            && root.left == 0
            && actor < OrderKey::from_piece(left_piece, &self.stretches).actor;
        let successor = match precedes_rest {
            true => (left, left_length),
            false => (
                self.find_next(predecessor, |summary| summary.min_key.right_depth <= depth)?,
                0,
            ),
        };
        Ok(InsertionPoint {
            root,
            successor,
            gap_end: (end, 0),
        })
    }
}
