//! Insertions and deletions at the selected version.
//!
//! An edit changes only its leaf. The ancestors are updated when the cursor leaves that leaf.

use cdg_graph::ActorId;

use super::{Cursor, LEAF_CAPACITY, PieceTree, Position};
use crate::Result;
use crate::piece::{Depths, Piece, Stamp};

impl PieceTree {
    /// As [`Self::seek_offset`], but the piece is wholly visible and its leaf has room for an edit.
    #[inline(always)]
    fn seek_for_edit(&mut self, offset: u32) -> Result<(Position, u16)> {
        loop {
            let (position, piece_offset) = self.seek_offset(offset)?;
            let leaf = &self.leaves[position.leaf as usize];
            if leaf.is_full() {
                self.split_cursor_leaf();
            } else if leaf.get_lengths(self.selection)[position.index]
                != leaf.pieces[position.index].length
            {
                self.split_partly_visible_piece(position);
            } else {
                return Ok((position, piece_offset));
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
    fn split_at_cursor(&mut self, length: u16) {
        let Cursor { leaf, index, .. } = self.cursor;
        let position = Position { leaf, index };
        let suffix_length = self.get_piece(position).length - length;
        self.split_piece(position, length, [length, suffix_length]);
    }

    /// Splits the piece at `position` after `length` characters, into parts with `visible_lengths`.
    #[inline(always)]
    pub(super) fn split_piece(
        &mut self,
        position: Position,
        length: u16,
        visible_lengths: [u16; 2],
    ) {
        let Position { leaf, index } = position;
        let node = &mut self.leaves[leaf as usize];
        let suffix = node.pieces[index].split_off(length);
        node.visible_lengths[self.selection.get_index()][index] = visible_lengths[0];
        self.insert_piece(leaf, index + 1, suffix, visible_lengths[1]);
        if self.alternate.exists {
            let node = &mut self.leaves[leaf as usize];
            let lengths = &mut node.visible_lengths[self.selection.get_other_index()];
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
        leaf.pieces.copy_within(moved.clone(), index + 1);
        leaf.pieces[index] = piece;
        if self.alternate.exists {
            for lengths in &mut leaf.visible_lengths {
                lengths.copy_within(moved.clone(), index + 1);
                lengths[index] = 0;
            }
        } else {
            // The unused second array is padding for a move of fixed size, which has no branch.
            let lengths = leaf.visible_lengths.as_flattened_mut();
            lengths.copy_within(index..index + LEAF_CAPACITY, index + 1);
        }
        leaf.visible_lengths[self.selection.get_index()][index] = visible_length;
        leaf.piece_count += 1;
        leaf.is_edited = true;
    }

    /// Moves the cursor to where a subtree by `actor` goes whose left neighbor has the tree offset
    /// `offset`. Returns the depths of its root.
    #[inline(always)]
    pub fn seek_insertion_point(&mut self, offset: u32, actor: ActorId) -> Result<Depths> {
        let (left, piece_offset) = self.seek_for_edit(offset)?;
        let point = self.find_insertion_point(left, piece_offset + 1, actor)?;
        let (mut successor, successor_offset) = point.successor;
        if successor_offset > 0 {
            self.split_at_cursor(successor_offset);
            successor.index += 1;
        }
        if successor
            == (Position {
                index: left.index + 1,
                ..left
            })
        {
            (self.cursor.index, self.cursor.piece_start) = (successor.index, offset + 1);
        } else {
            self.move_cursor(successor);
        }
        Ok(point.root)
    }

    fn move_cursor(&mut self, position: Position) {
        let left = &self.leaves[self.cursor.leaf as usize];
        // Staying at the end of the leaf lets typing continue its last piece.
        if position
            == (Position {
                leaf: left.next,
                index: 0,
            })
        {
            self.cursor.index = left.piece_count.into();
            self.cursor.piece_start = self.cursor.leaf_start + self.cursor.leaf_length;
            return;
        }
        self.release_cursor();
        let leaf = &self.leaves[position.leaf as usize];
        self.cursor = Cursor::new(
            position.leaf,
            self.compute_leaf_offset(leaf),
            self.get_leaf_length(leaf),
        );
        let lengths = leaf.get_lengths(self.selection)[..position.index].iter();
        self.cursor.piece_start += lengths.map(|&length| u32::from(length)).sum::<u32>();
        self.cursor.index = position.index;
    }

    /// Inserts `piece`, whose stamps are in the selected version, before the cursor.
    #[inline(always)]
    pub fn insert_at_cursor(&mut self, piece: Piece) {
        if usize::from(self.leaves[self.cursor.leaf as usize].piece_count) == LEAF_CAPACITY {
            self.split_cursor_leaf();
        }
        let Cursor { leaf, index, .. } = self.cursor;
        let (node, length) = (
            &mut self.leaves[leaf as usize],
            u16::from(!piece.has_deletion()) * piece.length,
        );
        if index > 0 && node.pieces[index - 1].try_append(&piece) {
            node.visible_lengths[self.selection.get_index()][index - 1] += length;
        } else {
            self.cursor.index += 1;
            self.insert_piece(leaf, index, piece, length);
        }
        self.cursor.piece_start += u32::from(length);
        self.record_edit(piece.get_insertion().stretch, length.into());
    }

    /// Deletes `count` visible characters from the tree offset `offset`.
    #[inline(always)]
    pub fn delete_range(&mut self, offset: u32, mut count: u32, mut deletion: Stamp) -> Result<()> {
        while count > 0 {
            let (position, piece_offset) = self.seek_for_edit(offset)?;
            let mut length = self.get_piece(position).length - piece_offset;
            if piece_offset > 0 {
                self.split_at_cursor(piece_offset);
                (self.cursor.index, self.cursor.piece_start) = (position.index + 1, offset);
            }
            if count < length.into() {
                length = count as u16;
                self.split_at_cursor(length);
            }
            let leaf = &mut self.leaves[position.leaf as usize];
            self.deletions
                .add_deletion(&mut leaf.pieces[self.cursor.index], deletion);
            leaf.visible_lengths[self.selection.get_index()][self.cursor.index] = 0;
            self.record_edit(deletion.stretch, -i32::from(length));
            deletion = deletion.shift_by(length);
            count -= u32::from(length);
        }
        Ok(())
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
