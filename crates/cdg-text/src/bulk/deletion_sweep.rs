//! Applies overlapping deletions to one piece, from left to right.
//!
//! When 300 forks delete the same text, every character can be its own piece with 300 deletions.
//! The pieces therefore share one list, to which each deletion is added once. Ended deletions stay
//! in the list until they outnumber the others, so time and memory are linear in the deletions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::piece::{DeletionLists, DeletionRange, Piece, Stamp};

#[derive(Default)]
pub struct DeletionSweep {
    /// The active deletion that ends last, if the piece has no deletion of its own. It is not listed.
    longest: Option<DeletionRange>,
    /// The deletions that the sweep added to the list at `head`.
    listed: Vec<DeletionRange>,
    head: u32,
    end_depths: BinaryHeap<Reverse<u32>>,
}

impl DeletionSweep {
    /// Starts a deletion of the first `length` characters of `remainder`.
    #[inline]
    pub fn start_deletion(
        &mut self,
        remainder: &Piece,
        length: u16,
        stamp: Stamp,
        lists: &mut DeletionLists,
    ) {
        let mut deletion = DeletionRange::new(remainder.right_depth, length.into(), stamp);
        self.end_depths.push(Reverse(deletion.end_depth));
        if !remainder.has_deletion() {
            let Some(longest) = &mut self.longest else {
                return self.longest = Some(deletion);
            };
            if longest.end_depth < deletion.end_depth {
                std::mem::swap(longest, &mut deletion);
            }
        }
        let head = if self.listed.is_empty() {
            remainder.later_deletions
        } else {
            self.head
        };
        self.head = lists.push_node(head, deletion);
        self.listed.push(deletion);
    }

    /// Splits off at most `max_length` characters with the same deletions.
    #[inline]
    pub fn take_prefix(
        &mut self,
        remainder: &mut Piece,
        max_length: u16,
        lists: &mut DeletionLists,
    ) -> Piece {
        let mut piece = *remainder;
        let Some(&Reverse(end_depth)) = self.end_depths.peek() else {
            *remainder = piece.split_off(max_length);
            return piece;
        };
        *remainder = piece.split_off(max_length.min((end_depth - piece.right_depth) as u16));
        if let Some(longest) = self.longest {
            let stamp = longest.get_stamp(piece.right_depth);
            lists.add_deletion(&mut piece, stamp);
        }
        if !self.listed.is_empty() {
            piece.later_deletions = self.head;
        }

        let depth = remainder.right_depth;
        while self.end_depths.peek() == Some(&Reverse(depth)) {
            self.end_depths.pop();
        }
        self.longest = self.longest.filter(|longest| longest.end_depth > depth);
        let active_count = self.end_depths.len() - usize::from(self.longest.is_some());
        if self.listed.len() > 2 * active_count {
            self.listed.retain(|deletion| deletion.end_depth > depth);
            self.head = self
                .listed
                .iter()
                .fold(remainder.later_deletions, |head, &deletion| {
                    lists.push_node(head, deletion)
                });
        }
        piece
    }
}
