//! An order-statistic B-tree of pieces, counted by their visible length at the selected version.
//!
//! Pieces are never removed, so nodes only split. The first piece is the Fugue root, a visible
//! character that is not text: tree offsets are one more than text offsets, and every insertion has
//! a left neighbor. The last piece is an empty sentinel that ends every search.

mod builder;
mod search;
mod split;
mod version;
mod window;

use std::ops::Range;

use smallvec::SmallVec;

pub use self::builder::TreeBuilder;
pub use self::search::OrderKey;
use self::search::Summary;
use crate::piece::{DeletionLists, Piece, Stamp};
use crate::prefetch::prefetch_value;
use crate::stretches::{NO_STRETCH, Stretches};
use crate::view::Slice;

const LEAF_CAPACITY: usize = if cfg!(test) { 8 } else { 32 };
const BRANCH_CAPACITY: usize = if cfg!(test) { 4 } else { 32 };
/// One insertion or deletion adds at most this many pieces to a leaf.
const MAX_ADDED_PIECE_COUNT: usize = 2;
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
    /// Zero after the last piece. The padding lets an insertion move a fixed number of entries.
    visible_lengths: [u16; 2 * LEAF_CAPACITY],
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
    visible_lengths: [u32; BRANCH_CAPACITY],
    children: [u32; BRANCH_CAPACITY],
    child_count: usize,
    has_leaf_children: bool,
    parent: ParentLink,
    /// One bit for each entry of `summaries` that is current.
    valid_summaries: u64,
    /// Filled on demand, because only concurrent insertions at one position need them.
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

pub struct PieceTree {
    leaves: Vec<Leaf>,
    branches: Vec<Branch>,
    root: u32,
    visible_length: u32,
    cursor: Cursor,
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
            visible_lengths: [0; 2 * LEAF_CAPACITY],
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
    fn sum_visible_lengths(&self) -> u32 {
        self.data.visible_lengths[..LEAF_CAPACITY]
            .iter()
            .map(|&length| u32::from(length))
            .sum()
    }

    #[inline(always)]
    fn insert_piece(&mut self, index: usize, piece: Piece, visible_length: u16) {
        let moved = index..self.piece_count.into();
        self.data.pieces.copy_within(moved, index + 1);
        self.data
            .visible_lengths
            .copy_within(index..index + LEAF_CAPACITY, index + 1);
        self.data.visible_lengths[index] = visible_length;
        self.data.pieces[index] = piece;

        self.piece_count += 1;
        self.is_edited = true;
    }
}

impl Branch {
    fn new(has_leaf_children: bool) -> Self {
        Self {
            visible_lengths: [0; BRANCH_CAPACITY],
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
                &leaf.data.visible_lengths[range],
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
        let mut offset = leaf.data.visible_lengths[..position.index]
            .iter()
            .map(|&length| u32::from(length))
            .sum();
        let mut link = leaf.parent;
        while let Some(branch) = self.branches.get(link.branch as usize) {
            offset += branch.visible_lengths[..link.slot as usize]
                .iter()
                .sum::<u32>();
            link = branch.parent;
        }
        offset
    }

    /// Updates the ancestors and the total after a change to a leaf that the cursor does not hold.
    fn publish_leaf_length(&mut self, leaf: u32) {
        let change = self.update_ancestors(leaf, self.leaves[leaf as usize].sum_visible_lengths());
        self.visible_length = self.visible_length.wrapping_add(change);
    }

    /// Returns the wrapping difference from the leaf's previous length.
    #[inline]
    fn update_ancestors(&mut self, leaf: u32, visible_length: u32) -> u32 {
        let mut link = self.leaves[leaf as usize].parent;
        let change = visible_length
            .wrapping_sub(self.branches[link.branch as usize].visible_lengths[link.slot as usize]);
        while let Some(branch) = self.branches.get_mut(link.branch as usize) {
            let length = &mut branch.visible_lengths[link.slot as usize];
            *length = length.wrapping_add(change);
            branch.valid_summaries &= !(1 << link.slot);
            link = branch.parent;
        }
        change
    }

    #[inline]
    fn release_cursor(&mut self) {
        let cursor = std::mem::take(&mut self.cursor);
        if cursor.stretch != NO_STRETCH {
            self.update_ancestors(cursor.leaf, cursor.leaf_length);
        }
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
        let lengths = &self.leaves[leaf as usize].data.visible_lengths;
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
        let mut range = 0..leaf.visible_lengths[position.index];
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
                prefetch_value(&leaf.visible_lengths);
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
                .zip(&leaf.visible_lengths)
                .skip_while(|(_, length)| {
                    end += u32::from(**length);
                    end <= offset
                });
            pieces.take(2).for_each(|(piece, _)| prefetch_value(piece));
        }
    }

    fn seek_leaf(&mut self, offset: u32) {
        self.release_cursor();
        self.cursor = self.find_leaf(offset);
    }

    /// Returns a cursor at the start of the leaf with `offset`. The tree's cursor must be released.
    #[inline]
    fn find_leaf(&self, offset: u32) -> Cursor {
        let (mut branch, mut start) = (&self.branches[self.root as usize], 0);
        loop {
            let mut slot = 0;
            while start + branch.visible_lengths[slot] <= offset {
                start += branch.visible_lengths[slot];
                slot += 1;
            }
            if branch.has_leaf_children {
                let (leaf, leaf_length) = (branch.children[slot], branch.visible_lengths[slot]);
                return Cursor {
                    leaf,
                    leaf_start: start,
                    leaf_length,
                    index: 0,
                    piece_start: start,
                    stretch: NO_STRETCH,
                };
            }
            branch = &self.branches[branch.children[slot] as usize];
        }
    }

    /// As [`Self::seek_offset`], but the piece is wholly visible and its leaf has room for an edit.
    #[inline(always)]
    pub fn seek_for_edit(&mut self, offset: u32) -> (Position, u16) {
        loop {
            let (position, piece_offset) = self.seek_offset(offset);
            let leaf = &self.leaves[position.leaf as usize];
            if leaf.is_full() {
                self.split_cursor_leaf();
            } else if leaf.data.visible_lengths[position.index]
                != leaf.data.pieces[position.index].length
            {
                self.split_partly_visible_piece(position);
            } else {
                return (position, piece_offset);
            }
        }
    }

    #[cold]
    fn split_partly_visible_piece(&mut self, position: Position) {
        self.release_cursor();
        let leaf = &mut self.leaves[position.leaf as usize];
        let piece = &mut leaf.data.pieces[position.index];
        let range = self
            .deletions
            .get_visible_range(piece, &self.stretches.counts);
        let suffix = piece.split_off(if range.start > 0 {
            range.start
        } else {
            range.end
        });
        leaf.insert_piece(position.index + 1, suffix, 0);
        self.recount_leaf(position.leaf, u32::MAX);
    }

    /// Splits the wholly visible piece at the cursor after `length` characters.
    #[inline(always)]
    pub fn split_at_cursor(&mut self, length: u16) {
        let Cursor { leaf, index, .. } = self.cursor;
        let leaf = &mut self.leaves[leaf as usize];
        let suffix = leaf.data.pieces[index].split_off(length);
        leaf.data.visible_lengths[index] = length;
        leaf.insert_piece(index + 1, suffix, suffix.length);
    }

    /// Inserts the visible `piece` after the wholly visible piece at the cursor.
    #[inline(always)]
    pub fn insert_after_cursor(&mut self, piece: Piece) {
        let Cursor { leaf, index, .. } = self.cursor;
        let leaf = &mut self.leaves[leaf as usize];
        if leaf.data.pieces[index].try_append(&piece) {
            leaf.data.visible_lengths[index] += piece.length;
        } else {
            self.cursor.piece_start += u32::from(leaf.data.visible_lengths[index]);
            self.cursor.index += 1;
            leaf.insert_piece(index + 1, piece, piece.length);
        }
        self.record_edit(piece.get_insertion().stretch, piece.length.into());
    }

    /// Inserts the visible `piece` before the piece at `position`.
    pub fn insert_before(&mut self, mut position: Position, piece: Piece) {
        self.release_cursor();
        if self.leaves[position.leaf as usize].is_full() {
            let right = self.split_leaf(position.leaf, LEAF_CAPACITY / 2);
            if let Some(index) = position.index.checked_sub(LEAF_CAPACITY / 2) {
                position = Position { leaf: right, index };
            }
        }
        self.leaves[position.leaf as usize].insert_piece(position.index, piece, piece.length);
        self.stretches
            .record_touch(piece.get_insertion().stretch, position.leaf, u32::MAX);
        self.publish_leaf_length(position.leaf);
    }

    /// Deletes `count` visible characters from the tree offset `offset`.
    #[inline(always)]
    pub fn delete_range(&mut self, offset: u32, mut count: u32, mut deletion: Stamp) {
        while count > 0 {
            let (position, piece_offset) = self.seek_for_edit(offset);
            let mut length = self.get_piece(position).length - piece_offset;
            if piece_offset > 0 {
                self.split_at_cursor(piece_offset);
                (self.cursor.index, self.cursor.piece_start) = (position.index + 1, offset);
            }
            if count < length.into() {
                length = count as u16;
                self.split_at_cursor(length);
            }
            let leaf = &mut self.leaves[position.leaf as usize].data;
            self.deletions
                .add_deletion(&mut leaf.pieces[self.cursor.index], deletion);
            leaf.visible_lengths[self.cursor.index] = 0;
            self.record_edit(deletion.stretch, -i32::from(length));
            deletion = deletion.shift_by(length);
            count -= u32::from(length);
        }
    }

    #[inline]
    fn record_edit(&mut self, stretch: u32, length_change: i32) {
        self.cursor.leaf_length = self.cursor.leaf_length.wrapping_add_signed(length_change);
        self.visible_length = self.visible_length.wrapping_add_signed(length_change);
        if std::mem::replace(&mut self.cursor.stretch, stretch) != stretch {
            self.stretches
                .record_touch(stretch, self.cursor.leaf, u32::MAX);
        }
    }
}
