//! Divides the rows of a block into pieces, at the ends of their later deletions.
//!
//! When 300 forks delete the same text, every character can be its own piece with 300 deletions.
//! The pieces therefore share one list, to which each deletion is added once. Ended deletions stay
//! in the list until they outnumber the others, so time and memory are linear in the deletions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::LaterDeletion;
use crate::piece::{DeletionLists, DeletionRange, Piece};

#[derive(Default)]
pub struct DeletionSweep {
    /// The deletions that have not started, by descending start.
    pending: Vec<LaterDeletion>,
    /// The nodes of the list at `head`, each with its end in the content.
    listed: Vec<(u32, DeletionRange)>,
    head: u32,
    active_ends: BinaryHeap<Reverse<u32>>,
}

impl DeletionSweep {
    /// Starts a sweep over `deletions`, and returns whether there are any.
    pub fn reset(&mut self, deletions: impl Iterator<Item = LaterDeletion>) -> bool {
        self.pending.clear();
        self.pending.extend(deletions);
        self.pending
            .sort_unstable_by_key(|deletion| Reverse(deletion.content_start));
        self.listed.clear();
        self.active_ends.clear();
        self.head = 0;
        !self.pending.is_empty()
    }

    /// Splits off the first piece of `row`. Calls must pass ascending ranges of the content.
    #[inline]
    pub fn take_piece(&mut self, row: &mut Piece, lists: &mut DeletionLists) -> Piece {
        let start = row.content_start;
        while self.active_ends.peek().is_some_and(|end| end.0 <= start) {
            self.active_ends.pop();
        }
        if self.listed.len() > 2 * self.active_ends.len() {
            self.listed.retain(|&(end, _)| end > start);
            let deletions = self.listed.iter();
            self.head = deletions.fold(0, |head, &(_, deletion)| lists.push_node(head, deletion));
        }
        while let Some(deletion) = self.pending.pop_if(|next| next.content_start <= start) {
            let end = deletion.get_content_end();
            if end > start {
                let stamp = deletion
                    .stamp
                    .shift_by((start - deletion.content_start) as u16);
                let range = DeletionRange::new(row.right_depth, end - start, stamp);
                self.head = lists.push_node(self.head, range);
                self.listed.push((end, range));
                self.active_ends.push(Reverse(end));
            }
        }
        let next_start = self
            .pending
            .last()
            .map_or(u32::MAX, |next| next.content_start);
        let end = self.active_ends.peek().map_or(u32::MAX, |end| end.0);
        let mut piece = *row;
        piece.later_deletions = self.head;
        *row = piece.split_off((end.min(next_start) - start).min(row.length.into()) as u16);
        piece
    }
}
