//! An order-statistic B-tree of pieces, counted by their visible length at the selected version.
//!
//! Pieces are never removed, so nodes only split. The first piece is the Fugue root, a visible
//! character that is not text: tree offsets are one more than text offsets, and every insertion has
//! a left neighbor. The last piece is an empty sentinel that ends every search.

mod alternate;
mod builder;
mod deletion_skips;
mod edit;
mod search;
mod split;
mod version;
mod window;

use std::ops::Range;

use smallvec::SmallVec;

pub use self::alternate::Requester;
use self::alternate::{Alternate, RequestHistory, Selection};
pub use self::builder::TreeBuilder;
use self::deletion_skips::DeletionSkips;
pub use self::search::OrderKey;
use self::search::Summary;
pub use self::version::ChangedLeaf;
use crate::piece::{DeletionLists, Piece};
use crate::prefetch::prefetch_value;
use crate::stretches::{NO_STRETCH, Stretches};
use crate::view::Slice;

const LEAF_CAPACITY: usize = if cfg!(test) { 8 } else { 32 };
const BRANCH_CAPACITY: usize = if cfg!(test) { 4 } else { 32 };
/// One insertion or deletion adds at most this many pieces to a leaf.
const MAX_ADDED_PIECE_COUNT: usize = 2;
/// A seek tries this many leaves from the cursor on before it descends from the root.
const MAX_SIBLING_DISTANCE: usize = 8;
const NO_NODE: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Position {
    pub leaf: u32,
    pub index: usize,
}

#[derive(Clone, Copy)]
struct ParentLink {
    branch: u32,
    slot: u32,
}

#[repr(C, align(64))]
struct LeafPieces {
    pieces: [Piece; LEAF_CAPACITY],
    /// For each selection. Zero after the last piece.
    visible_lengths: [[u16; LEAF_CAPACITY]; 2],
}

struct Leaf {
    data: Box<LeafPieces>,
    parent: ParentLink,
    next: u32,
    piece_count: u8,
    /// Whether the piece masks of the leaf's touches are outdated.
    is_edited: bool,
    /// The pieces whose visible lengths are outdated.
    recount_mask: u32,
}

struct Branch {
    visible_lengths: [[u32; BRANCH_CAPACITY]; 2],
    children: [u32; BRANCH_CAPACITY],
    child_count: usize,
    has_leaf_children: bool,
    parent: ParentLink,
    /// One bit for each entry of `summaries` that is current.
    valid_summaries: u64,
    /// For each slot and selection. Filled on demand, because only concurrent insertions at one
    /// position need them.
    summaries: Vec<Summary>,
}

/// The last visited piece. Edits cluster, so most seeks end in the same leaf.
#[derive(Clone, Copy, Default)]
struct Cursor {
    leaf: u32,
    leaf_start: u32,
    /// The visible length of the leaf; 0 if the cursor is unset.
    leaf_length: u32,
    index: usize,
    piece_start: u32,
    /// The stretch of the last edit, or `NO_STRETCH` if the ancestors of the leaf are up to date.
    stretch: u32,
}

impl Cursor {
    #[inline]
    fn new(leaf: u32, leaf_start: u32, leaf_length: u32) -> Self {
        Self {
            leaf,
            leaf_start,
            leaf_length,
            index: 0,
            piece_start: leaf_start,
            stretch: NO_STRETCH,
        }
    }
}

/// Where the cursor was before it moved to its present leaf. Two writers take turns in two leaves.
#[derive(Clone, Copy, Default)]
struct PreviousCursor {
    cursor: Cursor,
    /// The tree's visible length at that time, if the edits since then precede `cursor`.
    visible_length: Option<u32>,
}

pub struct PieceTree {
    leaves: Vec<Leaf>,
    branches: Vec<Branch>,
    root: u32,
    visible_length: u32,
    cursor: Cursor,
    previous_cursor: PreviousCursor,
    selection: Selection,
    alternate: Alternate,
    requests: RequestHistory,
    /// Whether any change of version has removed deltas.
    has_retreated: bool,
    /// For each selection.
    deletion_skips: [DeletionSkips; 2],
    recount_queue: Vec<u32>,
    /// A new tree is counted at the first version that is selected, and its stretches learn their
    /// leaves at the second. Most trees are read at only one.
    is_counted: bool,
    has_touch_index: bool,
    pub stretches: Stretches,
    pub deletions: DeletionLists,
}

#[inline]
fn list_set_bits(mut mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = std::num::NonZero::new(mask)?.trailing_zeros();
        mask &= mask - 1;
        Some(index as usize)
    })
}

/// Lists the indexes of one leaf's nonzero lengths, without an unpredictable branch for each.
#[inline]
pub fn list_visible_indexes(visible_lengths: &[u16]) -> impl Iterator<Item = usize> + use<> {
    let lengths = visible_lengths.iter().rev();
    list_set_bits(lengths.fold(0, |mask, &length| mask << 1 | u32::from(length != 0)))
}

impl Leaf {
    fn new(parent: ParentLink, next: u32) -> Self {
        let data = LeafPieces {
            visible_lengths: [[0; LEAF_CAPACITY]; 2],
            pieces: [Piece::default(); LEAF_CAPACITY],
        };
        Self {
            data: Box::new(data),
            parent,
            next,
            piece_count: 0,
            is_edited: false,
            recount_mask: 0,
        }
    }

    #[inline]
    fn get_pieces(&self) -> &[Piece] {
        &self.data.pieces[..self.piece_count.into()]
    }

    #[inline]
    fn is_full(&self) -> bool {
        usize::from(self.piece_count) + MAX_ADDED_PIECE_COUNT > LEAF_CAPACITY
    }

    #[inline]
    fn get_lengths(&self, selection: Selection) -> &[u16; LEAF_CAPACITY] {
        &self.data.visible_lengths[selection.get_index()]
    }

    #[inline]
    fn sum_lengths(&self, selection_index: usize) -> u32 {
        let lengths = self.data.visible_lengths[selection_index].iter();
        lengths.map(|&length| u32::from(length)).sum()
    }
}

impl Branch {
    fn new(has_leaf_children: bool) -> Self {
        Self {
            visible_lengths: [[0; BRANCH_CAPACITY]; 2],
            children: [0; BRANCH_CAPACITY],
            child_count: 1,
            has_leaf_children,
            parent: ParentLink {
                branch: NO_NODE,
                slot: 0,
            },
            valid_summaries: 0,
            summaries: Vec::new(),
        }
    }
}

impl PieceTree {
    /// Returns the length of the text at the selected version.
    #[inline]
    pub fn get_text_length(&self) -> u32 {
        self.visible_length - 1
    }

    pub fn get_leaf_count(&self) -> usize {
        self.leaves.len()
    }

    /// Returns, by leaf number, the number of pieces before each leaf.
    pub fn compute_leaf_ordinals(&self) -> Vec<u32> {
        let mut ordinals = vec![0; self.leaves.len()];
        let (mut number, mut ordinal) = (0, 0);
        while let Some(leaf) = self.leaves.get(number) {
            ordinals[number] = ordinal;
            ordinal += u32::from(leaf.piece_count);
            number = leaf.next as usize;
        }
        ordinals
    }

    pub fn get_memory_bytes(&self) -> usize {
        // The constant covers each leaf's entries in the lists of touched leaves.
        self.leaves.len() * (size_of::<Leaf>() + size_of::<LeafPieces>() + 64)
            + size_of_val(&self.branches[..])
            + self.stretches.get_memory_bytes()
            + self.deletions.get_memory_bytes()
    }

    #[inline]
    pub fn get_piece(&self, position: Position) -> &Piece {
        &self.leaves[position.leaf as usize].data.pieces[position.index]
    }

    /// Returns the position after `position`, which is not the last.
    #[inline]
    pub fn get_next_position(&self, position: Position) -> Position {
        let leaf = &self.leaves[position.leaf as usize];
        if position.index + 1 < leaf.piece_count.into() {
            Position {
                index: position.index + 1,
                ..position
            }
        } else {
            Position {
                leaf: leaf.next,
                index: 0,
            }
        }
    }

    /// Lists the pieces and their visible lengths from `start` on, one leaf at a time.
    pub fn list_leaves(&self, mut start: Position) -> impl Iterator<Item = (&[Piece], &[u16])> {
        std::iter::from_fn(move || {
            let leaf = self.leaves.get(start.leaf as usize)?;
            let range = start.index..leaf.piece_count.into();
            start = Position {
                leaf: leaf.next,
                index: 0,
            };
            Some((
                &leaf.data.pieces[range.clone()],
                &leaf.get_lengths(self.selection)[range],
            ))
        })
    }

    /// Visits the non-empty `range` of text offsets, which is within the text.
    #[inline]
    pub fn visit_slices(&mut self, range: Range<u32>, mut visit: impl FnMut(&Self, Slice)) {
        let mut remaining_count = range.end - range.start;
        let (position, mut skipped_count) = self.seek_offset(range.start + 1);
        for (pieces, visible_lengths) in self.list_leaves(position) {
            for index in list_visible_indexes(visible_lengths) {
                let (piece, visible_length) = (&pieces[index], visible_lengths[index]);
                let length = remaining_count.min((visible_length - skipped_count).into()) as u16;
                let mut start = std::mem::take(&mut skipped_count);
                if visible_length != piece.length {
                    start += self
                        .deletions
                        .get_visible_range(piece, &self.stretches.counts)
                        .start;
                }
                visit(self, Slice::from_piece(piece, start..start + length));
                remaining_count -= u32::from(length);
                if remaining_count == 0 {
                    return;
                }
            }
        }
    }

    /// Lists all pieces of text in order.
    pub fn list_pieces(&self) -> impl Iterator<Item = &Piece> {
        let pieces = self
            .list_leaves(Position { leaf: 0, index: 0 })
            .flat_map(|(pieces, _)| pieces);
        pieces.filter(|piece| !piece.is_sentinel())
    }

    /// Returns the visible characters of the piece at `position`.
    pub fn get_visible_range(&self, position: Position) -> Range<u16> {
        self.deletions
            .get_visible_range(self.get_piece(position), &self.stretches.counts)
    }

    /// Returns the tree offset of the piece at `position`.
    pub fn compute_offset(&mut self, position: Position) -> u32 {
        self.release_cursor();
        let leaf = &self.leaves[position.leaf as usize];
        let mut offset = leaf.get_lengths(self.selection)[..position.index]
            .iter()
            .map(|&length| u32::from(length))
            .sum();
        let mut link = leaf.parent;
        while let Some(branch) = self.branches.get(link.branch as usize) {
            offset += branch.visible_lengths[self.selection.get_index()][..link.slot as usize]
                .iter()
                .sum::<u32>();
            link = branch.parent;
        }
        offset
    }

    /// Stores the `visible_length` of `leaf` in its ancestors, and invalidates their summaries of it.
    #[inline]
    fn update_ancestors(&mut self, leaf: u32, visible_length: u32) {
        let link = self.leaves[leaf as usize].parent;
        let lengths = &self.branches[link.branch as usize].visible_lengths;
        let previous_length = lengths[self.selection.get_index()][link.slot as usize];
        self.add_to_ancestors(link, visible_length.wrapping_sub(previous_length));
    }

    #[inline(always)]
    fn add_to_ancestors(&mut self, mut link: ParentLink, length_change: u32) {
        while let Some(branch) = self.branches.get_mut(link.branch as usize) {
            let slot = link.slot as usize % BRANCH_CAPACITY;
            let length = &mut branch.visible_lengths[self.selection.get_index()][slot];
            *length = length.wrapping_add(length_change);
            branch.valid_summaries &= !(0b11 << (2 * slot));
            link = branch.parent;
        }
    }

    /// Brings the ancestors of the cursor's leaf up to date.
    #[inline]
    fn publish_edits(&mut self) {
        if std::mem::replace(&mut self.cursor.stretch, NO_STRETCH) != NO_STRETCH {
            self.update_ancestors(self.cursor.leaf, self.cursor.leaf_length);
        }
    }

    #[inline]
    fn release_cursor(&mut self) {
        self.publish_edits();
        self.cursor = Cursor::default();
        self.previous_cursor = PreviousCursor::default();
    }

    /// Moves the cursor to the piece with the visible character at the tree offset `offset`.
    /// Returns the number of visible characters before it in the piece.
    #[inline(always)]
    pub fn seek_offset(&mut self, offset: u32) -> (Position, u16) {
        if offset.wrapping_sub(self.cursor.leaf_start) >= self.cursor.leaf_length {
            self.seek_leaf(offset);
        }
        let Cursor {
            leaf,
            mut index,
            mut piece_start,
            ..
        } = self.cursor;
        let lengths = self.leaves[leaf as usize].get_lengths(self.selection);
        while piece_start > offset {
            index -= 1;
            piece_start -= u32::from(lengths[index]);
        }
        while piece_start + u32::from(lengths[index]) <= offset {
            piece_start += u32::from(lengths[index]);
            index += 1;
        }
        (self.cursor.index, self.cursor.piece_start) = (index, piece_start);
        (Position { leaf, index }, (offset - piece_start) as u16)
    }

    /// As [`Self::seek_offset`], but returns the piece's visible characters from that one on.
    #[inline(always)]
    pub fn seek_character(&mut self, offset: u32) -> (Position, Range<u16>) {
        let (position, skipped_count) = self.seek_offset(offset);
        let leaf = &self.leaves[position.leaf as usize].data;
        let mut range = 0..leaf.visible_lengths[self.selection.get_index()][position.index];
        if range.end != leaf.pieces[position.index].length {
            range = self.get_visible_range(position);
        }
        (position, range.start + skipped_count..range.end)
    }

    /// Prefetches the pieces at the ascending tree offsets `offsets`. Seeking them one by one would
    /// wait for two cache misses each.
    pub fn prefetch_offsets(&mut self, offsets: impl Iterator<Item = u32>) {
        self.release_cursor();
        let mut targets = SmallVec::<[_; 32]>::new();
        let mut leaf_end = 0;
        for offset in offsets {
            if offset >= leaf_end {
                let cursor = self.find_leaf(offset);
                let leaf = &*self.leaves[cursor.leaf as usize].data;
                prefetch_value(&leaf.visible_lengths[self.selection.get_index()]);
                targets.push((leaf, Some(offset - cursor.leaf_start)));
                leaf_end = cursor.leaf_start + cursor.leaf_length;
            } else if let Some((_, only_offset)) = targets.last_mut() {
                *only_offset = None;
            }
        }
        for (leaf, only_offset) in targets {
            let Some(offset) = only_offset else {
                leaf.pieces.iter().step_by(2).for_each(prefetch_value);
                continue;
            };
            let mut end = 0;
            let pieces = leaf
                .pieces
                .iter()
                .zip(&leaf.visible_lengths[self.selection.get_index()])
                .skip_while(|(_, length)| {
                    end += u32::from(**length);
                    end <= offset
                });
            pieces.take(2).for_each(|(piece, _)| prefetch_value(piece));
        }
    }

    fn seek_leaf(&mut self, offset: u32) {
        self.publish_edits();
        let PreviousCursor {
            mut cursor,
            visible_length,
        } = self.previous_cursor;
        let shift = visible_length.map_or(0, |length| self.visible_length.wrapping_sub(length));
        cursor.leaf_start = cursor.leaf_start.wrapping_add(shift);
        cursor.piece_start = cursor.piece_start.wrapping_add(shift);
        if offset.wrapping_sub(cursor.leaf_start) >= cursor.leaf_length {
            cursor = self
                .find_next_sibling(offset)
                .unwrap_or_else(|| self.find_leaf(offset));
        }
        self.previous_cursor = PreviousCursor {
            visible_length: (offset < self.cursor.leaf_start).then_some(self.visible_length),
            cursor: std::mem::replace(&mut self.cursor, cursor),
        };
    }

    /// As [`Self::find_leaf`], but tries only the leaves after the cursor's that share its parent.
    #[inline]
    fn find_next_sibling(&self, offset: u32) -> Option<Cursor> {
        let link = self.leaves[self.cursor.leaf as usize].parent;
        let branch = &self.branches[link.branch as usize];
        let lengths = &branch.visible_lengths[self.selection.get_index()];
        let mut start = self.cursor.leaf_start;
        let children = lengths.iter().zip(&branch.children);
        for (&length, &leaf) in children.skip(link.slot as usize).take(MAX_SIBLING_DISTANCE) {
            if offset.wrapping_sub(start) < length {
                return Some(Cursor::new(leaf, start, length));
            }
            start += length;
        }
        None
    }

    /// Returns a cursor at the start of the leaf with `offset`. All edits must be published.
    #[inline]
    fn find_leaf(&self, offset: u32) -> Cursor {
        let (mut branch, mut start) = (&self.branches[self.root as usize], 0);
        loop {
            let (lengths, mut slot) = (&branch.visible_lengths[self.selection.get_index()], 0);
            while start + lengths[slot] <= offset {
                start += lengths[slot];
                slot += 1;
            }
            if branch.has_leaf_children {
                return Cursor::new(branch.children[slot], start, lengths[slot]);
            }
            branch = &self.branches[branch.children[slot] as usize];
        }
    }
}
