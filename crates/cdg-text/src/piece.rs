//! Pieces: runs of adjacent characters with one insertion and the same deletions.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::stretches::{BASE_STRETCH, NO_STRETCH};

/// Leaves 3 of 16 bits for flags. Small in tests, so that they cross it.
pub const MAX_PIECE_LENGTH: u32 = if cfg!(test) { 5 } else { (1 << 13) - 1 };

/// The deltas that inserted or deleted the characters of a piece: character `k` belongs to the
/// delta at `index + step * k` in `stretch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub stretch: u32,
    pub index: u16,
    pub step: i8,
}

impl Stamp {
    pub const BASE: Self = Self {
        stretch: BASE_STRETCH,
        index: 0,
        step: 0,
    };

    /// The deletion of a piece that has none.
    pub const NONE: Self = Self {
        stretch: NO_STRETCH,
        ..Self::BASE
    };

    /// Returns the stamp of the characters from `distance` on. Indexes wrap.
    #[inline]
    pub fn shift_by(self, distance: u16) -> Self {
        Self {
            index: self
                .index
                .wrapping_add(distance.wrapping_mul(self.step as u16)),
            ..self
        }
    }

    /// Returns those of the first `length` characters whose deltas are included in `counts`.
    #[inline]
    pub fn get_included_range(self, length: u16, counts: &[u16]) -> Range<u16> {
        let mut excluded = 0..length.into();
        self.exclude_from(&mut excluded, counts);
        if self.step > 0 {
            0..excluded.start.min(length.into()) as u16
        } else {
            excluded.end.max(0) as u16..length
        }
    }

    /// Removes from `range` the characters whose deltas are included in `counts`.
    #[inline]
    fn exclude_from(self, range: &mut Range<i32>, counts: &[u16]) {
        let included_count = i32::from(counts[self.stretch as usize]) - i32::from(self.index);
        // The steps of neighboring pieces are unrelated, so branches would be mispredicted.
        let whole_end = select_unpredictable((self.step == 0) & (included_count > 0), 0, i32::MAX);
        range.start = range
            .start
            .max(select_unpredictable(self.step > 0, included_count, 0));
        range.end = range.end.min(select_unpredictable(
            self.step < 0,
            1 - included_count,
            whole_end,
        ));
    }
}

/// The two depths of a character; see [`Piece`].
#[derive(Clone, Copy)]
pub struct Depths {
    pub right: u32,
    pub left: u32,
}

impl Depths {
    /// Returns the depths of a new character with the right depth `right`. It is the left child of
    /// `next`, the following piece in its version, if both have the same left neighbor. Otherwise it is
    /// that neighbor's right child.
    #[inline(always)]
    pub fn from_successor(right: u32, next: &Piece) -> Self {
        Self {
            right,
            left: select_unpredictable(
                next.right_depth == right,
                next.left_depth.wrapping_add(1),
                0,
            ),
        }
    }
}

/// A character's position in the Fugue tree is kept as two depths, which never change.
/// `right_depth` counts the right edges from the root, and `left_depth` the left edges after the
/// last right edge. Within a piece, each character is the right child of the previous one.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(32))]
pub struct Piece {
    pub content_start: u32,
    pub right_depth: u32,
    pub left_depth: u32,
    insertion_stretch: u32,
    deletion_stretch: u32,
    /// The head of a list in [`DeletionLists`], or 0.
    pub later_deletions: u32,
    pub length: u16,
    insertion_index: u16,
    deletion_index: u16,
    insertion_step: i8,
    deletion_step: i8,
}

impl Piece {
    pub const EMPTY: Self = Self::new(Stamp::NONE, 0, 0);

    #[inline]
    pub const fn new(insertion: Stamp, content_start: u32, length: u16) -> Self {
        Self {
            content_start,
            length,
            insertion_stretch: insertion.stretch,
            insertion_index: insertion.index,
            insertion_step: insertion.step,
            right_depth: 0,
            left_depth: 0,
            deletion_stretch: NO_STRETCH,
            deletion_index: 0,
            deletion_step: 0,
            later_deletions: 0,
        }
    }

    /// The first and the last piece of a tree are not text.
    pub fn is_sentinel(&self) -> bool {
        self.right_depth == 0
    }

    #[inline]
    pub fn get_insertion(&self) -> Stamp {
        Stamp {
            stretch: self.insertion_stretch,
            index: self.insertion_index,
            step: self.insertion_step,
        }
    }

    /// Returns the deletion that was merged first. Its stretch is `NO_STRETCH` if there is none.
    #[inline]
    pub fn get_first_deletion(&self) -> Stamp {
        Stamp {
            stretch: self.deletion_stretch,
            index: self.deletion_index,
            step: self.deletion_step,
        }
    }

    #[inline]
    pub fn has_deletion(&self) -> bool {
        self.deletion_stretch != NO_STRETCH
    }

    #[inline]
    pub fn set_first_deletion(&mut self, stamp: Stamp) {
        self.deletion_stretch = stamp.stretch;
        self.deletion_index = stamp.index;
        self.deletion_step = stamp.step;
    }

    /// Returns the `right_depth` of a character whose left neighbor at insertion was the last one.
    #[inline]
    pub fn get_child_depth(&self) -> u32 {
        self.right_depth + u32::from(self.length)
    }

    /// Returns whether the first character is inserted at the version described by `counts`.
    #[inline]
    pub fn is_inserted(&self, counts: &[u16]) -> bool {
        counts[self.insertion_stretch as usize] > self.insertion_index
    }

    #[inline]
    pub fn get_inserted_length(&self, counts: &[u16]) -> u16 {
        let included_count =
            counts[self.insertion_stretch as usize].saturating_sub(self.insertion_index);
        let shift = (1 - self.insertion_step as u32) * 16;
        (u32::from(included_count) << shift).min(self.length.into()) as u16
    }

    /// Absorbs `next` if it continues this piece's typing.
    #[inline]
    pub fn try_append(&mut self, next: &Self) -> bool {
        let end_index = self.get_insertion().shift_by(self.length).index;
        let is_continuation = (end_index == next.insertion_index)
            & (self.insertion_step == next.insertion_step)
            && self.insertion_stretch == next.insertion_stretch
            && self.content_start + u32::from(self.length) == next.content_start
            && (next.right_depth, next.left_depth) == (self.get_child_depth(), 0)
            && !(self.has_deletion() | next.has_deletion())
            && u32::from(self.length + next.length) <= MAX_PIECE_LENGTH;
        if is_continuation {
            self.length += next.length;
        }
        is_continuation
    }

    #[inline(always)]
    pub fn get_part(&self, Range { start, end }: Range<u16>) -> Self {
        Self {
            content_start: self.content_start + u32::from(start),
            right_depth: self.right_depth + u32::from(start),
            left_depth: select_unpredictable(start == 0, self.left_depth, 0),
            length: end - start,
            insertion_index: self.get_insertion().shift_by(start).index,
            deletion_index: self.get_first_deletion().shift_by(start).index,
            ..*self
        }
    }

    /// Keeps the first `length` characters and returns the others.
    #[inline]
    pub fn split_off(&mut self, length: u16) -> Self {
        let suffix = self.get_part(length..self.length);
        self.length = length;
        suffix
    }
}

const IS_TYPED: u16 = 1 << 15;

/// Adjacent visible characters of one piece.
#[derive(Clone, Copy, Default)]
pub struct Slice {
    pub content_start: u32,
    stretch: u32,
    index: u16,
    /// The length, with the flag `IS_TYPED`.
    packed_length: u16,
}

impl Slice {
    #[inline]
    pub fn new(insertion: Stamp, content_start: u32, range: Range<u16>) -> Self {
        Self {
            content_start: content_start + u32::from(range.start),
            stretch: insertion.stretch,
            index: insertion.shift_by(range.start).index,
            packed_length: (range.end - range.start) | (insertion.step as u16 * IS_TYPED),
        }
    }

    #[inline]
    pub fn from_piece(piece: &Piece, range: Range<u16>) -> Self {
        Self::new(piece.get_insertion(), piece.content_start, range)
    }

    #[inline]
    pub fn get_length(&self) -> u32 {
        (self.packed_length & !IS_TYPED).into()
    }

    #[inline]
    pub fn get_insertion(&self) -> Stamp {
        Stamp {
            stretch: self.stretch,
            index: self.index,
            step: (self.packed_length / IS_TYPED) as i8,
        }
    }
}

/// Lists the pieces of a base text that is the first `length` characters of the content.
pub fn list_base_pieces(length: u32) -> impl Iterator<Item = Piece> {
    (0..length)
        .step_by(MAX_PIECE_LENGTH as usize)
        .map(move |start| Piece {
            right_depth: start + 1,
            ..Piece::new(
                Stamp::BASE,
                start,
                (length - start).min(MAX_PIECE_LENGTH) as u16,
            )
        })
}

/// A deletion addressed by right depth, which rises by 1 along a piece and survives its splits.
#[derive(Clone, Copy)]
pub struct DeletionRange {
    /// Shifted back to depth 0.
    stamp: Stamp,
    pub end_depth: u32,
}

impl DeletionRange {
    /// `stamp` is that of the character at `start_depth`.
    #[inline]
    pub fn new(start_depth: u32, length: u32, stamp: Stamp) -> Self {
        Self {
            stamp: stamp.shift_by((start_depth as u16).wrapping_neg()),
            end_depth: start_depth + length,
        }
    }

    #[inline]
    pub fn get_stamp(&self, depth: u32) -> Stamp {
        self.stamp.shift_by(depth as u16)
    }
}

/// The second and later deletions of pieces, which only concurrent deltas and revivals cause.
///
/// The lists are immutable, and the parts of a split piece share their tails. A list may therefore
/// hold deletions that end before its piece.
#[derive(Clone, Default)]
pub struct DeletionLists {
    /// A deletion and the next node. Nodes are numbered from 1.
    nodes: Vec<(DeletionRange, u32)>,
}

impl DeletionLists {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.nodes[..])
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the head of a list of `deletion` followed by the list at `head`.
    #[inline]
    pub fn push_node(&mut self, head: u32, deletion: DeletionRange) -> u32 {
        self.nodes.push((deletion, head));
        self.nodes.len() as u32
    }

    #[inline]
    pub fn add_deletion(&mut self, piece: &mut Piece, stamp: Stamp) {
        if piece.has_deletion() {
            let deletion = DeletionRange::new(piece.right_depth, piece.length.into(), stamp);
            piece.later_deletions = self.push_node(piece.later_deletions, deletion);
        } else {
            piece.set_first_deletion(stamp);
        }
    }

    /// Gives `piece` the deletions `stamps`, of which there is at least one, in a list of its own.
    pub fn replace_deletions(&mut self, piece: &mut Piece, stamps: &[Stamp]) {
        piece.later_deletions = 0;
        piece.set_first_deletion(stamps[0]);
        for &stamp in &stamps[1..] {
            self.add_deletion(piece, stamp);
        }
    }

    /// Lists the nodes from `head` on with their numbers, newest first.
    #[inline]
    pub fn list_nodes(&self, mut head: u32) -> impl Iterator<Item = (u32, DeletionRange)> {
        std::iter::from_fn(move || {
            let (deletion, next) = self.nodes[head.checked_sub(1)? as usize];
            Some((std::mem::replace(&mut head, next), deletion))
        })
    }

    #[inline]
    fn list_later_deletions(&self, piece: &Piece) -> impl Iterator<Item = Stamp> {
        self.list_nodes(piece.later_deletions)
            .filter(|(_, deletion)| deletion.end_depth > piece.right_depth)
            .map(|(_, deletion)| deletion.get_stamp(piece.right_depth))
    }

    pub fn list_deletions(&self, piece: &Piece) -> impl Iterator<Item = Stamp> {
        let first = piece.has_deletion().then(|| piece.get_first_deletion());
        first.into_iter().chain(self.list_later_deletions(piece))
    }

    /// Returns the visible characters, which are adjacent because each stamp is monotonic.
    #[inline(always)]
    pub fn get_visible_range(&self, piece: &Piece, counts: &[u16]) -> Range<u16> {
        self.get_visible_range_with(piece, counts, |head| head)
    }

    /// As [`Self::get_visible_range`]. `skip_excluded` may advance a list past excluded deletions.
    #[inline(always)]
    pub fn get_visible_range_with(
        &self,
        piece: &Piece,
        counts: &[u16],
        skip_excluded: impl FnOnce(u32) -> u32,
    ) -> Range<u16> {
        let mut range = 0..piece.get_inserted_length(counts).into();
        piece.get_first_deletion().exclude_from(&mut range, counts);
        if select_unpredictable(range.start < range.end, piece.later_deletions, 0) != 0 {
            let piece = Piece {
                later_deletions: skip_excluded(piece.later_deletions),
                ..*piece
            };
            range = self.exclude_later_deletions(&piece, range, counts);
        }
        let end = range.end.max(0);
        range.start.min(end) as u16..end as u16
    }

    #[inline(never)]
    fn exclude_later_deletions(
        &self,
        piece: &Piece,
        mut range: Range<i32>,
        counts: &[u16],
    ) -> Range<i32> {
        for deletion in self.list_later_deletions(piece) {
            deletion.exclude_from(&mut range, counts);
            if range.is_empty() {
                break;
            }
        }
        range
    }
}
