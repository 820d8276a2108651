//! Applies one fork's edits to a placeholder for the file.
//!
//! A fork is sequential, so this needs no versions and no search among concurrent insertions. The
//! pieces form a linked list and never move. Only the visible ones are indexed by offset, in
//! groups so small that inserting an entry is a copy of fixed size.

use cdg_graph::DeltaId;

use super::edits::EditTarget;
use crate::group_index::GroupIndex;
use crate::piece::{MAX_PIECE_LENGTH, Piece, Stamp};
use crate::stretches::{BASE_STRETCH, MAX_STRETCH_LENGTH, RESERVED_STRETCH_COUNT, Stretch};

const GROUP_CAPACITY: usize = if cfg!(test) { 4 } else { 32 };
/// A run continues the previous stretch while that has added fewer pieces. The threshold rises with
/// each stretch, which keeps their number small enough to pack.
const MIN_STRETCH_PIECE_COUNT: usize = if cfg!(test) { 3 } else { 32 };

/// Consecutive visible pieces. The arrays are padded for copies of fixed size.
#[derive(Clone)]
struct Group {
    lengths: [u16; 2 * GROUP_CAPACITY + 1],
    pieces: [u32; 2 * GROUP_CAPACITY + 1],
    count: usize,
}

impl Group {
    const EMPTY: Self = Self {
        lengths: [0; _],
        pieces: [0; _],
        count: 0,
    };

    #[inline(always)]
    fn move_entries(&mut self, from: usize, to: usize) {
        let (from, to) = (from.min(GROUP_CAPACITY), to.min(GROUP_CAPACITY));
        self.lengths.copy_within(from..from + GROUP_CAPACITY, to);
        self.pieces.copy_within(from..from + GROUP_CAPACITY, to);
        self.count = self.count + to - from;
    }

    #[inline(always)]
    fn insert_entry(&mut self, index: usize, piece: u32, length: u16) {
        self.move_entries(index, index + 1);
        (self.pieces[index], self.lengths[index]) = (piece, length);
    }
}

/// The last visited entry.
#[derive(Clone, Copy, Default)]
struct Cursor {
    index: usize,
    entry_start: u32,
}

#[derive(Default)]
pub struct Composer {
    /// Piece 0 is the root. The list is circular.
    pieces: Vec<Piece>,
    next_pieces: Vec<u32>,
    groups: Vec<Group>,
    index: GroupIndex,
    cursor: Cursor,
    text_length: u32,
    pub stretches: Vec<Stretch>,
    stretch_start_piece: usize,
    /// The placeholder grows on demand, up to `file_length`, and always extends past every edit.
    placeholder_length: u32,
    file_length: u32,
}

impl Composer {
    /// Starts a fork on a file of `file_length` characters.
    pub fn reset(&mut self, file_length: u32) {
        self.pieces.clear();
        self.pieces.push(Piece::new(Stamp::BASE, 0, 1));
        self.groups.clear();
        self.groups.push(Group::EMPTY);
        self.groups[0].insert_entry(0, 0, 1);
        self.index.reset(1);
        self.next_pieces.clear();
        self.next_pieces.push(0);
        self.stretches.clear();
        (self.cursor, self.file_length) = (Cursor::default(), file_length);
        (self.text_length, self.placeholder_length) = (0, 0);
    }

    #[cold]
    fn extend_placeholder(&mut self, required_length: u64) {
        while required_length >= self.text_length.into()
            && self.placeholder_length < self.file_length
        {
            let length = (self.file_length - self.placeholder_length).min(MAX_PIECE_LENGTH);
            self.insert_piece(
                self.text_length,
                Piece::new(Stamp::BASE, self.placeholder_length, length as u16),
            );
            self.placeholder_length += length;
        }
    }

    pub fn count_inserted_pieces(&self) -> usize {
        self.pieces
            .iter()
            .filter(|piece| piece.get_insertion().stretch != BASE_STRETCH)
            .count()
    }

    /// Lists the pieces in order. Those of the placeholder are in the base stretch.
    pub fn list_pieces(&self) -> impl Iterator<Item = &Piece> {
        let mut number = 0;
        std::iter::from_fn(move || {
            number = self.next_pieces[number] as usize;
            (number != 0).then(|| &self.pieces[number])
        })
    }

    /// Links `piece` after the piece `previous`, and returns its number.
    #[inline(always)]
    fn link_piece(&mut self, previous: u32, piece: Piece) -> u32 {
        let number = self.pieces.len() as u32;
        let next = std::mem::replace(&mut self.next_pieces[previous as usize], number);
        self.pieces.push(piece);
        self.next_pieces.push(next);
        number
    }

    /// Splits the piece `number` after `length` characters, and returns the second part's number.
    #[inline(always)]
    fn split_piece(&mut self, number: u32, length: u16) -> u32 {
        let suffix = self.pieces[number as usize].split_off(length);
        self.link_piece(number, suffix)
    }

    /// Moves the cursor to the entry with the tree offset `offset`, in a group with room for two
    /// more. Returns the group's number and the offset in the entry.
    #[inline(always)]
    fn seek_offset(&mut self, offset: u32) -> (usize, u16) {
        loop {
            let Cursor {
                mut index,
                mut entry_start,
            } = self.cursor;
            let number = self.index.get_current_number();
            let group = &self.groups[number];
            if offset.wrapping_sub(self.index.start) >= self.index.lengths[self.index.rank] {
                self.seek_group(offset);
            } else if group.count + 2 > GROUP_CAPACITY {
                self.split_group();
            } else {
                while entry_start > offset {
                    index -= 1;
                    entry_start -= u32::from(group.lengths[index]);
                }
                while entry_start + u32::from(group.lengths[index]) <= offset {
                    entry_start += u32::from(group.lengths[index]);
                    index += 1;
                }
                (self.cursor.index, self.cursor.entry_start) = (index, entry_start);
                return (number, (offset - entry_start) as u16);
            }
        }
    }

    fn seek_group(&mut self, offset: u32) {
        self.index.seek_offset(offset);
        self.rewind_cursor();
    }

    fn rewind_cursor(&mut self) {
        (self.cursor.index, self.cursor.entry_start) = (0, self.index.start);
    }

    fn split_group(&mut self) {
        let left = &mut self.groups[self.index.get_current_number()];
        let mut right = left.clone();
        left.count = GROUP_CAPACITY / 2;
        right.move_entries(left.count, 0);
        let moved_length = right.lengths[..right.count]
            .iter()
            .map(|&length| u32::from(length))
            .sum();
        self.index.split_current(self.groups.len(), moved_length);
        self.groups.push(right);
        self.rewind_cursor();
    }
}

impl EditTarget for Composer {
    #[inline(always)]
    fn probe_text_length(&mut self, required_length: u64) -> u32 {
        if required_length >= self.text_length.into() {
            self.extend_placeholder(required_length);
        }
        self.text_length
    }

    #[inline(always)]
    fn append_deltas(&mut self, id: DeltaId, count: u32, is_run_start: bool) -> (u32, u16) {
        let is_continued = self.stretches.last().is_some_and(|stretch| {
            let is_small = || {
                self.pieces.len() - self.stretch_start_piece
                    < MIN_STRETCH_PIECE_COUNT + 4 * self.stretches.len()
            };
            (!is_run_start || (stretch.start.actor == id.actor && is_small()))
                && id.sequence + count - stretch.start.sequence <= MAX_STRETCH_LENGTH
        });
        if !is_continued {
            self.stretches.push(Stretch {
                start: id,
                length: 0,
            });
            self.stretch_start_piece = self.pieces.len();
        }
        let last = self.stretches.len() - 1;
        let index = id.sequence - self.stretches[last].start.sequence;
        self.stretches[last].length = (index + count) as u16;
        ((RESERVED_STRETCH_COUNT + last) as u32, index as u16)
    }

    #[inline(always)]
    fn delete_range(&mut self, offset: u32, mut count: u32, mut deletion: Stamp) {
        self.text_length -= count;
        while count > 0 {
            let (group, prefix_length) = self.seek_offset(offset + 1);
            let index = self.cursor.index;
            let mut number = self.groups[group].pieces[index];
            let available_length = self.groups[group].lengths[index] - prefix_length;
            let length = count.min(available_length.into()) as u16;
            let suffix_length = available_length - length;
            // The entry is replaced by one for each of the prefix and the suffix that is not empty.
            let suffix_index = index + usize::from(prefix_length > 0);
            self.groups[group]
                .move_entries(index + 1, suffix_index + usize::from(suffix_length > 0));
            if prefix_length > 0 {
                self.groups[group].lengths[index] = prefix_length;
                number = self.split_piece(number, prefix_length);
            }
            if suffix_length > 0 {
                self.groups[group].pieces[suffix_index] = self.split_piece(number, length);
                self.groups[group].lengths[suffix_index] = suffix_length;
            }
            self.pieces[number as usize].set_first_deletion(deletion);
            self.index.lengths[self.index.rank] -= u32::from(length);
            deletion = deletion.shift_by(length);
            count -= u32::from(length);
        }
    }

    #[inline(always)]
    fn insert_piece(&mut self, offset: u32, mut piece: Piece) {
        let (group, entry_offset) = self.seek_offset(offset);
        let (index, left_length) = (self.cursor.index, entry_offset + 1);
        let left = self.groups[group].pieces[index];
        let suffix_length = self.groups[group].lengths[index] - left_length;
        if suffix_length > 0 {
            let suffix = self.split_piece(left, left_length);
            self.groups[group].lengths[index] = left_length;
            self.groups[group].insert_entry(index + 1, suffix, suffix_length);
        }
        piece.right_depth = self.pieces[left as usize].get_child_depth();
        piece.set_left_depth(&self.pieces[self.next_pieces[left as usize] as usize]);
        if self.pieces[left as usize].try_append(&piece) {
            self.groups[group].lengths[index] += piece.length;
        } else {
            let number = self.link_piece(left, piece);
            self.groups[group].insert_entry(index + 1, number, piece.length);
            (self.cursor.index, self.cursor.entry_start) = (index + 1, offset + 1);
        }
        self.index.lengths[self.index.rank] += u32::from(piece.length);
        self.text_length += u32::from(piece.length);
    }
}
