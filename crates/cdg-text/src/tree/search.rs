//! Logarithmic searches among concurrent insertions, on subtree summaries computed on demand.

use cdg_graph::ActorId;

use super::{BRANCH_CAPACITY, PieceTree, Position};
use crate::Result;
use crate::block::summary::Summary as BlockSummary;
use crate::piece::Piece;
use crate::stretches::Stretches;

/// Orders characters by Fugue depth, and siblings by actor. Siblings never share an actor.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderKey {
    pub right_depth: u32,
    pub left_depth: u32,
    pub actor: ActorId,
}

impl OrderKey {
    #[inline]
    pub fn from_piece(piece: &Piece, stretches: &Stretches) -> Self {
        Self {
            right_depth: piece.right_depth,
            left_depth: piece.left_depth,
            actor: stretches.get_delta(piece.get_insertion().stretch, 0).actor,
        }
    }
}

/// Describes the first characters of one or more pieces.
#[derive(Clone, Copy)]
pub struct Summary {
    pub min_key: OrderKey,
    /// Whether any of them is inserted at the selected version.
    pub has_inserted: bool,
}

impl Summary {
    fn combine(self, other: Self) -> Self {
        Self {
            min_key: self.min_key.min(other.min_key),
            has_inserted: self.has_inserted | other.has_inserted,
        }
    }
}

/// Returns the first match among the indexes below `count` that lie beyond `start`, if it is set.
fn find_index(
    start: Option<usize>,
    count: usize,
    is_forward: bool,
    mut is_match: impl FnMut(usize) -> bool,
) -> Option<usize> {
    if is_forward {
        (start.map_or(0, |start| start + 1)..count).find(|&index| is_match(index))
    } else {
        (0..start.unwrap_or(count)).rfind(|&index| is_match(index))
    }
}

impl PieceTree {
    #[inline]
    fn summarize_piece(&self, piece: &Piece) -> Summary {
        Summary {
            min_key: OrderKey::from_piece(piece, &self.stretches),
            has_inserted: piece.is_inserted(&self.stretches.counts),
        }
    }

    fn summarize_child(&mut self, number: u32, slot: usize) -> Summary {
        let branch = &self.branches[number as usize];
        let index = 2 * slot + self.selection.get_index();
        if branch.valid_summaries & 1 << index != 0 {
            return branch.summaries[index];
        }
        let child = branch.children[slot];
        let summary = if branch.has_leaf_children
            && let Some(block) = &self.leaves[child as usize].block
        {
            let has_inserted = BlockSummary::parse(&block.summary)
                .map_or(true, |summary| summary.has_inserted(&self.stretches.counts));
            Some(Summary {
                min_key: block.min_key,
                has_inserted,
            })
        } else if branch.has_leaf_children {
            let pieces = self.leaves[child as usize].get_pieces().iter();
            pieces
                .map(|piece| self.summarize_piece(piece))
                .reduce(Summary::combine)
        } else {
            let slots = 0..self.branches[child as usize].child_count;
            slots
                .map(|slot| self.summarize_child(child, slot))
                .reduce(Summary::combine)
        };
        let summary = summary.expect("nodes are not empty");
        let branch = &mut self.branches[number as usize];
        branch.summaries.resize(2 * BRANCH_CAPACITY, summary);
        branch.summaries[index] = summary;
        branch.valid_summaries |= 1 << index;
        summary
    }

    /// Returns the first piece after `start` that matches. `is_match` holds for a sentinel, and for
    /// a combined summary exactly if it holds for one of the parts.
    pub fn find_next(
        &mut self,
        start: Position,
        is_match: impl Fn(Summary) -> bool,
    ) -> Result<Position> {
        self.find_piece(start, true, is_match)
    }

    /// As [`Self::find_next`], but returns the last piece before `start`.
    pub fn find_previous(
        &mut self,
        start: Position,
        is_match: impl Fn(Summary) -> bool,
    ) -> Result<Position> {
        self.find_piece(start, false, is_match)
    }

    #[inline]
    fn find_piece(
        &mut self,
        start: Position,
        is_forward: bool,
        is_match: impl Fn(Summary) -> bool,
    ) -> Result<Position> {
        let search_leaf = |tree: &Self, leaf: u32, start| {
            let pieces = tree.leaves[leaf as usize].get_pieces();
            find_index(start, pieces.len(), is_forward, |index| {
                is_match(tree.summarize_piece(&pieces[index]))
            })
            .map(|index| Position { leaf, index })
        };
        if let Some(position) = search_leaf(self, start.leaf, Some(start.index)) {
            return Ok(position);
        }
        self.publish_edits();
        let get_start = |tree: &Self| {
            let link = tree.leaves[start.leaf as usize].parent;
            (link.branch, Some(link.slot as usize))
        };
        let (mut number, mut start) = get_start(self);
        loop {
            let child_count = self.branches[number as usize].child_count;
            let slot = find_index(start, child_count, is_forward, |slot| {
                is_match(self.summarize_child(number, slot))
            });
            let branch = &self.branches[number as usize];
            (number, start) = match slot {
                None => (branch.parent.branch, Some(branch.parent.slot as usize)),
                Some(slot) if branch.has_leaf_children => {
                    let leaf = branch.children[slot];
                    if self.leaves[leaf as usize].block.is_none() {
                        return Ok(search_leaf(self, leaf, None)
                            .expect("a matching leaf has a matching piece"));
                    }
                    self.expand_leaf(leaf)?;
                    get_start(self)
                }
                Some(slot) => (branch.children[slot], None),
            };
        }
    }
}
