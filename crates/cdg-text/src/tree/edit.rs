//! Insertions and deletions at the selected version.
//!
//! An edit changes only its leaf. The ancestors are updated when the cursor leaves that leaf.

use super::{Cursor, LEAF_CAPACITY, PieceTree, Position};
use crate::piece::{Piece, Stamp};

impl PieceTree {
    /// As [`Self::seek_offset`], but the piece is wholly visible and its leaf has room for an edit.
    #[inline(always)]
    pub fn seek_for_edit(&mut self, offset: u32) -> (Position, u16) {
        loop {
            let (position, piece_offset) = self.seek_offset(offset);
            let leaf = &self.leaves[position.leaf as usize];
            if leaf.is_full() {
                self.split_cursor_leaf();
            } else if leaf.get_lengths(self.selection)[position.index]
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
        let range = self.get_visible_range(position);
        if range.start > 0 {
            self.split_piece(position, range.start, [0, range.end - range.start]);
        } else {
            self.split_piece(position, range.end, [range.end, 0]);
        }
        self.update_ancestors(position.leaf, self.cursor.leaf_length);
    }

    /// Splits the wholly visible piece at the cursor after `length` characters.
    #[inline(always)]
    pub fn split_at_cursor(&mut self, length: u16) {
        let Cursor { leaf, index, .. } = self.cursor;
        let position = Position { leaf, index };
        let suffix_length = self.get_piece(position).length - length;
        self.split_piece(position, length, [length, suffix_length]);
    }

    /// Splits the piece at `position` after `length` characters, into parts with `visible_lengths`.
    #[inline(always)]
    fn split_piece(&mut self, position: Position, length: u16, visible_lengths: [u16; 2]) {
        let Position { leaf, index } = position;
        let data = &mut self.leaves[leaf as usize].data;
        let suffix = data.pieces[index].split_off(length);
        data.visible_lengths[self.selection.get_index()][index] = visible_lengths[0];
        self.insert_piece(leaf, index + 1, suffix, visible_lengths[1]);
        if self.alternate.exists {
            let data = &mut *self.leaves[leaf as usize].data;
            let lengths = &mut data.visible_lengths[self.selection.get_other_index()];
            lengths[index + 1] = if lengths[index] == length + suffix.length {
                suffix.length
            } else {
                let counts = self.stretches.get_alternate_counts();
                self.deletions.get_visible_range(&suffix, counts).len() as u16
            };
            lengths[index] -= lengths[index + 1];
        }
    }

    /// Inserts `piece` at `index` in the leaf `number`. It is invisible in the alternate selection.
    #[inline(always)]
    fn insert_piece(&mut self, number: u32, index: usize, piece: Piece, visible_length: u16) {
        let leaf = &mut self.leaves[number as usize];
        let moved = index..leaf.piece_count.into();
        leaf.data.pieces.copy_within(moved.clone(), index + 1);
        leaf.data.pieces[index] = piece;
        if self.alternate.exists {
            for lengths in &mut leaf.data.visible_lengths {
                lengths.copy_within(moved.clone(), index + 1);
                lengths[index] = 0;
            }
        } else {
            // The unused second array is padding for a move of fixed size, which has no branch.
            let lengths = leaf.data.visible_lengths.as_flattened_mut();
            lengths.copy_within(index..index + LEAF_CAPACITY, index + 1);
        }
        leaf.data.visible_lengths[self.selection.get_index()][index] = visible_length;
        leaf.piece_count += 1;
        leaf.is_edited = true;
    }

    /// Inserts the visible `piece` after the wholly visible piece at the cursor.
    #[inline(always)]
    pub fn insert_after_cursor(&mut self, piece: Piece) {
        let Cursor { leaf, index, .. } = self.cursor;
        let data = &mut *self.leaves[leaf as usize].data;
        let visible_length = &mut data.visible_lengths[self.selection.get_index()][index];
        if data.pieces[index].try_append(&piece) {
            *visible_length += piece.length;
        } else {
            self.cursor.piece_start += u32::from(*visible_length);
            self.cursor.index += 1;
            self.insert_piece(leaf, index + 1, piece, piece.length);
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
        self.insert_piece(position.leaf, position.index, piece, piece.length);
        self.stretches
            .record_touch(piece.get_insertion().stretch, position.leaf, u32::MAX);
        let length = self.leaves[position.leaf as usize].sum_lengths(self.selection.get_index());
        self.update_ancestors(position.leaf, length);
        self.visible_length += u32::from(piece.length);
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
            leaf.visible_lengths[self.selection.get_index()][self.cursor.index] = 0;
            self.record_edit(deletion.stretch, -i32::from(length));
            deletion = deletion.shift_by(length);
            count -= u32::from(length);
        }
    }

    /// Records that `stretch` changed the cursor's leaf.
    #[inline(always)]
    fn record_edit(&mut self, stretch: u32, length_change: i32) {
        self.cursor.leaf_length = self.cursor.leaf_length.wrapping_add_signed(length_change);
        self.visible_length = self.visible_length.wrapping_add_signed(length_change);
        if std::mem::replace(&mut self.cursor.stretch, stretch) != stretch {
            self.stretches
                .record_touch(stretch, self.cursor.leaf, u32::MAX);
        }
    }
}
