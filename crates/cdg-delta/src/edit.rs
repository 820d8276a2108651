//! Run-length encoding of splices.
//!
//! An edit takes one byte in the tag column, `kind | has_jump << 3 | min(length, 15) << 4`, and
//! these varints in the operand column:
//!
//! 1. `length - 15`, if `length` is at least 15;
//! 2. the inserted length, for [`EditKind::Replace`];
//! 3. the signed distance from the cursor, if `has_jump`. The cursor is the end of the previous
//!    edit. The distance is measured to the end of the deleted range, because most deletions
//!    remove the text before the cursor; for a forward deletion it is measured to the start.
//!
//! `length` is the deleted length, or the inserted length of an edit that deletes nothing.

use std::hint::select_unpredictable;

use crate::binary::{Reader, write_signed, write_varint};

const HAS_JUMP: u8 = 8;
const LENGTH_ESCAPE: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EditKind {
    /// One delta for each character, inserted at ascending offsets.
    Type = 0,
    /// One delta that only inserts.
    Insert = 1,
    /// One delta for each character, deleted from the end of the range to its start.
    Backspace = 2,
    /// One delta for each character, deleted from the start of the range to its end.
    ForwardDelete = 3,
    /// One delta that only deletes.
    Delete = 4,
    /// One delta that deletes and then inserts.
    Replace = 5,
}

/// One splice, or several adjacent single-character splices. Lengths count Unicode scalar values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edit {
    pub kind: EditKind,
    /// The lowest affected offset.
    pub offset: u32,
    pub delete_count: u32,
    pub insert_count: u32,
}

impl Edit {
    pub(crate) fn from_splice(offset: u32, delete_count: u32, insert_count: u32) -> Self {
        let kind = match (delete_count, insert_count) {
            (0, 1) => EditKind::Type,
            (0, _) => EditKind::Insert,
            (1, 0) => EditKind::Backspace,
            (_, 0) => EditKind::Delete,
            _ => EditKind::Replace,
        };
        Self {
            kind,
            offset,
            delete_count,
            insert_count,
        }
    }

    #[inline]
    pub fn get_delta_count(&self) -> u32 {
        use EditKind::{Backspace, ForwardDelete, Type};
        let has_delta_per_character = matches!(self.kind, Type | Backspace | ForwardDelete);
        select_unpredictable(
            has_delta_per_character,
            self.insert_count | self.delete_count,
            1,
        )
    }

    /// Keeps the first `count` deltas, which are not all, and returns the others.
    pub(crate) fn split_off(&mut self, count: u32) -> Self {
        let mut suffix = *self;
        if self.kind == EditKind::Type {
            (suffix.offset, suffix.insert_count) = (self.offset + count, self.insert_count - count);
            self.insert_count = count;
        } else {
            (self.delete_count, suffix.delete_count) = (count, self.delete_count - count);
            if self.kind == EditKind::Backspace {
                self.offset += suffix.delete_count;
            }
        }
        suffix
    }

    /// Absorbs the single splice `next` if it continues this edit.
    pub(crate) fn try_extend(&mut self, next: Self) -> bool {
        use EditKind::{Backspace, ForwardDelete, Type};
        let distance = i64::from(next.offset) - i64::from(self.offset);
        match (self.kind, next.kind) {
            (Type, Type) if distance == i64::from(self.insert_count) => {}
            (Backspace, Backspace) if distance == -1 => self.offset = next.offset,
            (Backspace, Backspace) if distance == 0 && self.delete_count == 1 => {
                self.kind = ForwardDelete
            }
            (ForwardDelete, Backspace) if distance == 0 => {}
            _ => return false,
        }
        self.insert_count += next.insert_count;
        self.delete_count += next.delete_count;
        true
    }

    #[inline]
    fn get_anchor_distance(kind: EditKind, delete_count: u32) -> u32 {
        if kind == EditKind::ForwardDelete {
            0
        } else {
            delete_count
        }
    }

    pub(crate) fn write(self, cursor: &mut u32, tags: &mut Vec<u8>, operands: &mut Vec<u8>) {
        let length = if self.delete_count > 0 {
            self.delete_count
        } else {
            self.insert_count
        };
        let anchor = self
            .offset
            .wrapping_add(Self::get_anchor_distance(self.kind, self.delete_count));
        let jump = anchor.wrapping_sub(*cursor) as i32;
        let jump_flag = if jump == 0 { 0 } else { HAS_JUMP };
        tags.push(self.kind as u8 | jump_flag | (length.min(LENGTH_ESCAPE) as u8) << 4);
        if length >= LENGTH_ESCAPE {
            write_varint(operands, (length - LENGTH_ESCAPE).into());
        }
        if self.kind == EditKind::Replace {
            write_varint(operands, self.insert_count.into());
        }
        if jump != 0 {
            write_signed(operands, jump.into());
        }
        *cursor = self.offset.wrapping_add(self.insert_count);
    }
}

/// The edits of a run body. Iteration stops at the first malformed edit.
#[derive(Clone)]
pub struct Edits<'a> {
    tags: &'a [u8],
    operands: Reader<'a>,
    cursor: u32,
}

impl<'a> Edits<'a> {
    #[inline]
    pub fn new(tags: &'a [u8], operands: &'a [u8]) -> Self {
        Self {
            tags,
            operands: Reader::new(operands),
            cursor: 0,
        }
    }

    /// Returns whether both columns were decoded to their ends.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.tags.is_empty() && self.operands.is_empty()
    }
}

impl Iterator for Edits<'_> {
    type Item = Edit;

    #[inline(always)]
    fn next(&mut self) -> Option<Edit> {
        use EditKind::{Backspace, Delete, ForwardDelete, Insert, Replace, Type};
        let (&tag, remaining_tags) = self.tags.split_first()?;
        let kind =
            *[Type, Insert, Backspace, ForwardDelete, Delete, Replace].get(usize::from(tag & 7))?;
        let mut length = u32::from(tag >> 4);
        if length == LENGTH_ESCAPE {
            length = u32::try_from(self.operands.take_varint()?)
                .ok()?
                .checked_add(length)?;
        }
        let delete_count = select_unpredictable(matches!(kind, Type | Insert), 0, length);
        let mut insert_count = length - delete_count;
        if kind == Replace {
            insert_count = self.operands.take_varint()?.try_into().ok()?;
        }
        if tag & HAS_JUMP != 0 {
            self.cursor = self
                .cursor
                .wrapping_add(self.operands.take_signed()? as u32);
        }
        let offset = self
            .cursor
            .wrapping_sub(Edit::get_anchor_distance(kind, delete_count));
        let edit = Edit {
            kind,
            offset,
            delete_count,
            insert_count,
        };
        // An edit has at least one delta, and the offset of each one fits in 32 bits.
        let last_delta_index = edit.get_delta_count().checked_sub(1)?;
        if offset.checked_add(last_delta_index).is_none() && kind != ForwardDelete {
            return None;
        }
        self.cursor = offset.wrapping_add(insert_count);
        self.tags = remaining_tags;
        Some(edit)
    }
}
