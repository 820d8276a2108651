//! An order-statistic B-tree of pieces, counted by their visible length at the selected version.
//!
//! Pieces are never removed, so nodes only split. The first piece is the Fugue root, a visible
//! character that is not text: tree offsets are one more than text offsets, and every insertion has
//! a left neighbor. The last piece is an empty sentinel that ends every search.

mod alternate;
mod deletion_skips;
mod edit;
mod insertion;
mod packed;
mod prefix_sum;
mod revival;
mod scan;
mod search;
mod split;
mod version;

use std::ops::{Deref, DerefMut, Range};

pub use self::alternate::Requester;
use self::alternate::{Alternate, RequestHistory, Selection};
use self::deletion_skips::DeletionSkips;
use self::prefix_sum::sum_prefix;
pub use self::scan::{OffsetScanner, PieceOffsets};
pub use self::search::OrderKey;
use self::search::Summary;
use crate::Result;
use crate::block::Block;
use crate::piece::{DeletionLists, Piece};
use crate::storage::Storage;
use crate::stretches::{NO_STRETCH, Stretches};

pub const LEAF_CAPACITY: usize = if cfg!(test) { 8 } else { 32 };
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

/// Allocated at the first write, which a packed leaf never has.
#[derive(Default)]
struct LeafPieces(Option<Box<[Piece; LEAF_CAPACITY]>>);

#[cold]
fn allocate_pieces() -> Box<[Piece; LEAF_CAPACITY]> {
    Box::new([Piece::EMPTY; LEAF_CAPACITY])
}

impl Deref for LeafPieces {
    type Target = [Piece; LEAF_CAPACITY];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        self.0.as_deref().unwrap_or(&[Piece::EMPTY; LEAF_CAPACITY])
    }
}

impl DerefMut for LeafPieces {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.get_or_insert_with(allocate_pieces)
    }
}

pub struct Leaf {
    pieces: LeafPieces,
    /// For each selection. Zero after the last piece.
    visible_lengths: [[u16; LEAF_CAPACITY]; 2],
    /// Whether any selected version has shown only a part of a piece.
    has_partial_piece: bool,
    pub block: Option<Box<Block>>,
    /// The number of versions that the summary of `block` did not answer.
    decode_count: u8,
    /// See [`PieceTree::rank_leaves`].
    pub rank: u32,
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

#[derive(Default)]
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
    pub storage: Storage,
    packed_bytes: usize,
    packed_leaf_count: usize,
    packed_piece_count: usize,
}

#[inline]
fn list_set_bits(mut mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = std::num::NonZero::new(mask)?.trailing_zeros();
        mask &= mask - 1;
        Some(index as usize)
    })
}

impl Leaf {
    fn new(parent: ParentLink, next: u32) -> Self {
        Self {
            pieces: LeafPieces::default(),
            visible_lengths: [[0; LEAF_CAPACITY]; 2],
            has_partial_piece: false,
            block: None,
            decode_count: 0,
            rank: 0,
            parent,
            next,
            piece_count: 0,
            is_edited: false,
            recount_mask: 0,
        }
    }

    #[inline]
    pub fn get_pieces(&self) -> &[Piece] {
        &self.pieces[..self.piece_count.into()]
    }

    #[inline]
    fn is_full(&self) -> bool {
        usize::from(self.piece_count) + MAX_ADDED_PIECE_COUNT > LEAF_CAPACITY
    }

    #[inline]
    fn get_lengths(&self, selection: Selection) -> &[u16; LEAF_CAPACITY] {
        &self.visible_lengths[selection.get_index()]
    }

    #[inline]
    fn sum_lengths(&self, selection_index: usize) -> u32 {
        let lengths = self.visible_lengths[selection_index].iter();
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

    pub fn get_memory_bytes(&self) -> usize {
        // The constant covers each leaf's entries in the lists of touched leaves.
        (self.leaves.len() - self.packed_leaf_count) * size_of::<[Piece; LEAF_CAPACITY]>()
            + self.leaves.len() * (size_of::<Leaf>() + 64)
            + size_of_val(&self.branches[..])
            + self.stretches.get_memory_bytes()
            + self.deletions.get_memory_bytes()
            + self.packed_bytes
    }

    #[inline]
    pub fn get_piece(&self, position: Position) -> &Piece {
        &self.leaves[position.leaf as usize].pieces[position.index]
    }

    /// Returns the position after `position`, which is not the last.
    #[inline]
    fn get_next_position(&mut self, position: Position) -> Result<Position> {
        let Leaf {
            piece_count, next, ..
        } = self.leaves[position.leaf as usize];
        if position.index + 1 < piece_count.into() {
            return Ok(Position {
                index: position.index + 1,
                ..position
            });
        }
        if self.leaves[next as usize].block.is_some() {
            self.expand_leaf(next)?;
        }
        Ok(Position {
            leaf: next,
            index: 0,
        })
    }

    pub fn get_leaf(&self, number: u32) -> &Leaf {
        &self.leaves[number as usize]
    }

    /// Lists the leaves in order, from the leaf `first` on. The first of all is leaf 0.
    pub fn list_leaves(&self, first: u32) -> impl Iterator<Item = &Leaf> + Clone {
        std::iter::successors(self.leaves.get(first as usize), |leaf| {
            self.leaves.get(leaf.next as usize)
        })
    }

    /// Returns the visible length of `leaf`. Its edits must be published.
    #[inline]
    fn get_leaf_length(&self, leaf: &Leaf) -> u32 {
        self.branches[leaf.parent.branch as usize].visible_lengths[self.selection.get_index()]
            [leaf.parent.slot as usize]
    }

    /// Returns the visible characters of the piece at `position`.
    pub fn get_visible_range(&self, position: Position) -> Range<u16> {
        self.deletions
            .get_visible_range(self.get_piece(position), &self.stretches.counts)
    }

    /// Returns the tree offset of `leaf`. All edits must be published.
    #[inline]
    pub fn compute_leaf_offset(&self, leaf: &Leaf) -> u32 {
        self.compute_child_offset(leaf.parent)
    }

    /// Returns the tree offset of the leaf or branch at `link`.
    #[inline]
    fn compute_child_offset(&self, mut link: ParentLink) -> u32 {
        let mut offset = 0;
        while let Some(branch) = self.branches.get(link.branch as usize) {
            offset += sum_prefix(
                &branch.visible_lengths[self.selection.get_index()],
                link.slot as usize,
            );
            link = branch.parent;
        }
        offset
    }

    /// Stores the `visible_length` of `leaf` in its ancestors, and invalidates their summaries of it.
    #[inline]
    fn update_ancestors(&mut self, leaf: u32, visible_length: u32) {
        let leaf = &self.leaves[leaf as usize];
        self.add_to_ancestors(
            leaf.parent,
            visible_length.wrapping_sub(self.get_leaf_length(leaf)),
        );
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
    fn seek_offset(&mut self, offset: u32) -> Result<(Position, u16)> {
        if offset.wrapping_sub(self.cursor.leaf_start) >= self.cursor.leaf_length {
            self.seek_leaf(offset)?;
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
        Ok((Position { leaf, index }, (offset - piece_start) as u16))
    }

    /// As [`Self::seek_offset`], but returns the piece's visible characters from that one on.
    #[inline(always)]
    pub fn seek_character(&mut self, offset: u32) -> Result<(Position, Range<u16>)> {
        let (position, skipped_count) = self.seek_offset(offset)?;
        let leaf = &self.leaves[position.leaf as usize];
        let mut range = 0..leaf.visible_lengths[self.selection.get_index()][position.index];
        if leaf.has_partial_piece && range.end != leaf.pieces[position.index].length {
            range = self.get_visible_range(position);
        }
        Ok((position, range.start + skipped_count..range.end))
    }

    fn seek_leaf(&mut self, offset: u32) -> Result<()> {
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
            if self.leaves[cursor.leaf as usize].block.is_some() {
                self.expand_leaf(cursor.leaf)?;
                cursor = self.find_leaf(offset);
            }
        }
        self.previous_cursor = PreviousCursor {
            visible_length: (offset < self.cursor.leaf_start).then_some(self.visible_length),
            cursor: std::mem::replace(&mut self.cursor, cursor),
        };
        Ok(())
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
