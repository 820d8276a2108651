//! Applies one segment's edits to a placeholder for the file.
//!
//! A segment is sequential, so this needs no versions and no search among concurrent insertions. The
//! nodes form a linked list and never move. Only the visible ones are indexed by offset, in small
//! gap buffers. Most edits are at the cursor, so they only push or pop an entry.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::group_index::GroupIndex;
use super::{Change, NOT_DELETED, Patch, PatchPiece};
use crate::piece::MAX_PIECE_LENGTH;

const GROUP_CAPACITY: usize = if cfg!(test) { 4 } else { 32 };
/// The right depth of the placeholder's nodes.
const PLACEHOLDER: u32 = u32::MAX;

/// A part of the placeholder, or a [`PatchPiece`] of any length.
#[derive(Clone, Copy)]
struct Node {
    /// The tree offset in the file, or the index in the content.
    start: u32,
    length: u32,
    right_depth: u32,
    next: u32,
    left_depth: u16,
    insertion_index: u16,
    deletion_index: u16,
    is_typed: bool,
    deletion_step: i8,
}

impl Node {
    /// Keeps the first `length` characters and returns the others.
    #[inline(always)]
    fn split_off(&mut self, length: u32) -> Self {
        let suffix = Self {
            start: self.start + length,
            length: self.length - length,
            right_depth: self.right_depth.saturating_add(length),
            left_depth: 0,
            insertion_index: self.insertion_index + u16::from(self.is_typed) * length as u16,
            ..*self
        };
        self.length = length;
        suffix
    }

    #[inline(always)]
    fn pack(self) -> PatchPiece {
        PatchPiece {
            content_start: self.start,
            right_depth: self.right_depth,
            packed_length: u32::from(self.left_depth) << 16
                | self.length << 3
                | ((self.deletion_step + 1) as u32) << 1
                | u32::from(self.is_typed),
            packed_indexes: u32::from(self.deletion_index) << 16 | u32::from(self.insertion_index),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    node: u32,
    length: u32,
}

/// Consecutive visible nodes, around a gap.
#[derive(Default)]
struct Group {
    entries: [Entry; GROUP_CAPACITY],
    gap: Range<usize>,
    /// The number of characters before the gap.
    gap_offset: u32,
}

impl Group {
    #[inline(always)]
    fn push_entry(&mut self, entry: Entry) {
        self.entries[self.gap.start % GROUP_CAPACITY] = entry;
        self.gap.start += 1;
        self.gap_offset += entry.length;
    }

    #[inline(always)]
    fn get_last_entry(&mut self) -> &mut Entry {
        &mut self.entries[(self.gap.start - 1) % GROUP_CAPACITY]
    }

    /// Moves the gap to the first end of an entry that is at or after the positive `offset`.
    #[inline(always)]
    fn move_gap(&mut self, offset: u32) {
        let (Range { mut start, mut end }, mut gap_offset) = (self.gap.clone(), self.gap_offset);
        if gap_offset < offset {
            while gap_offset < offset {
                let entry = self.entries[end % GROUP_CAPACITY];
                self.entries[start % GROUP_CAPACITY] = entry;
                (start, end, gap_offset) = (start + 1, end + 1, gap_offset + entry.length);
            }
        } else {
            while let entry = self.entries[(start - 1) % GROUP_CAPACITY]
                && gap_offset - entry.length >= offset
            {
                (start, end, gap_offset) = (start - 1, end - 1, gap_offset - entry.length);
                self.entries[end % GROUP_CAPACITY] = entry;
            }
        }
        (self.gap, self.gap_offset) = (start..end, gap_offset);
    }
}

/// Splits the node `number` after `length` characters, and returns the second part's number.
#[inline(always)]
fn split_node(nodes: &mut Vec<Node>, number: u32, length: u32) -> u32 {
    let suffix_number = nodes.len() as u32;
    let node = &mut nodes[number as usize];
    let suffix = node.split_off(length);
    node.next = suffix_number;
    nodes.push(suffix);
    suffix_number
}

#[derive(Default)]
pub struct Composer {
    /// Node 0 starts the placeholder. The list is circular.
    nodes: Vec<Node>,
    groups: Vec<Group>,
    index: GroupIndex,
    /// The number of the current group, and the tree offset of its gap.
    group: usize,
    cursor: u32,
    text_length: u32,
}

impl Composer {
    #[inline]
    pub(super) fn reset(&mut self, file_length: u32) {
        let length = file_length + 1;
        self.nodes.clear();
        self.nodes.push(Node {
            start: 0,
            length,
            right_depth: PLACEHOLDER,
            next: 0,
            left_depth: 0,
            insertion_index: 0,
            deletion_index: 0,
            is_typed: false,
            deletion_step: NOT_DELETED,
        });
        self.groups.resize_with(1, Group::default);
        (self.groups[0].gap, self.groups[0].gap_offset) = (0..GROUP_CAPACITY, 0);
        self.groups[0].push_entry(Entry { node: 0, length });
        self.index.reset(length);
        (self.group, self.cursor, self.text_length) = (0, length, file_length);
    }

    #[inline(always)]
    pub(super) fn get_text_length(&self) -> u32 {
        self.text_length
    }

    /// Moves the cursor to the positive tree offset `offset`. Its group then has an entry before the
    /// gap, and room for one more.
    #[inline(always)]
    fn seek_offset(&mut self, offset: u32) {
        let gap = &self.groups[self.group].gap;
        if (offset != self.cursor) | (gap.start == 0) | gap.is_empty() {
            self.move_cursor(offset);
        }
    }

    #[inline(always)]
    fn move_cursor(&mut self, offset: u32) {
        loop {
            if (offset - 1).wrapping_sub(self.index.start) >= self.index.lengths[self.index.rank] {
                self.index.seek_offset(offset - 1);
                self.group = self.index.get_current_number();
            }
            if self.groups[self.group].gap.len() >= 2 {
                break;
            }
            self.split_group();
        }
        let (group, group_offset) = (&mut self.groups[self.group], offset - self.index.start);
        group.move_gap(group_offset);
        let length = std::mem::replace(&mut group.gap_offset, group_offset) - group_offset;
        if length > 0 {
            let left = group.get_last_entry();
            left.length -= length;
            let node = split_node(&mut self.nodes, left.node, left.length);
            group.gap.end -= 1;
            group.entries[group.gap.end % GROUP_CAPACITY] = Entry { node, length };
        }
        self.cursor = offset;
    }

    #[inline(never)]
    fn split_group(&mut self) {
        let (left, mut right) = (&mut self.groups[self.group], Group::default());
        let count = GROUP_CAPACITY - left.gap.len();
        left.entries.copy_within(left.gap.end.., left.gap.start);
        (left.gap, right.gap) = (GROUP_CAPACITY / 2..GROUP_CAPACITY, 0..GROUP_CAPACITY);
        for &entry in &left.entries[GROUP_CAPACITY / 2..count] {
            right.push_entry(entry);
        }
        left.gap_offset = self.index.lengths[self.index.rank] - right.gap_offset;
        self.index
            .split_current(self.groups.len(), right.gap_offset);
        self.groups.push(right);
    }

    /// Deletes `count` characters from the tree offset `offset`. Character `k` is deleted by the delta
    /// `delta_index + step * k`.
    #[inline(always)]
    pub(super) fn delete_range(&mut self, offset: u32, mut count: u32, delta_index: u16, step: i8) {
        self.text_length -= count;
        while count > 0 {
            self.seek_offset(offset + count);
            let group = &mut self.groups[self.group];
            let entry = group.get_last_entry();
            let (mut node, length) = (entry.node, entry.length.min(count));
            if length < entry.length {
                entry.length -= length;
                node = split_node(&mut self.nodes, node, entry.length);
            } else {
                group.gap.start -= 1;
            }
            group.gap_offset -= length;
            self.index.lengths[self.index.rank] -= length;
            self.cursor -= length;
            count -= length;
            let node = &mut self.nodes[node as usize];
            node.deletion_index =
                delta_index.wrapping_add((count as u16).wrapping_mul(step as u16));
            node.deletion_step = step;
        }
    }

    /// Inserts the range `content` after the character at the tree offset `offset`.
    #[inline(always)]
    pub(super) fn insert_text(
        &mut self,
        offset: u32,
        content: Range<u32>,
        delta_index: u16,
        is_typed: bool,
    ) {
        self.seek_offset(offset + 1);
        let (group, length) = (&mut self.groups[self.group], content.end - content.start);
        let Entry {
            node: left,
            length: left_length,
        } = *group.get_last_entry();
        let node = self.nodes.len() as u32;
        let left = &mut self.nodes[left as usize];
        let right_depth = select_unpredictable(
            left.right_depth == PLACEHOLDER,
            0,
            left.right_depth.wrapping_add(left_length),
        );
        let next = std::mem::replace(&mut left.next, node);
        // If the next node has the same left neighbor, the new one is its left child.
        let successor = &self.nodes[next as usize];
        self.nodes.push(Node {
            start: content.start,
            length,
            right_depth,
            next,
            left_depth: select_unpredictable(
                successor.right_depth == right_depth,
                successor.left_depth + 1,
                0,
            ),
            insertion_index: delta_index,
            deletion_index: 0,
            is_typed,
            deletion_step: NOT_DELETED,
        });
        group.push_entry(Entry { node, length });
        self.cursor += length;
        self.index.lengths[self.index.rank] += length;
        self.text_length += length;
    }

    #[inline]
    pub(super) fn write_patch(&self, patch: &mut Patch) {
        let Patch {
            changes, pieces, ..
        } = patch;
        changes.clear();
        pieces.clear();
        let mut node = self.nodes[0];
        loop {
            if node.deletion_step != NOT_DELETED {
                changes.push(Change {
                    offset: node.start,
                    count: node.length,
                    index: node.deletion_index,
                    deletion_step: node.deletion_step,
                });
            }
            let (offset, first_piece, mut index) =
                (node.start + node.length - 1, pieces.len(), u16::MAX);
            node = self.nodes[node.next as usize];
            while node.right_depth != PLACEHOLDER {
                index = index.min(node.insertion_index);
                while node.length > MAX_PIECE_LENGTH {
                    let mut suffix = node.split_off(MAX_PIECE_LENGTH);
                    suffix.deletion_index = node.deletion_index.wrapping_add(
                        (MAX_PIECE_LENGTH as u16).wrapping_mul(node.deletion_step as u16),
                    );
                    pieces.push(std::mem::replace(&mut node, suffix).pack());
                }
                pieces.push(node.pack());
                node = self.nodes[node.next as usize];
            }
            if pieces.len() > first_piece {
                changes.push(Change {
                    offset,
                    count: (pieces.len() - first_piece) as u32,
                    index,
                    deletion_step: NOT_DELETED,
                });
            }
            if node.start == 0 {
                return;
            }
        }
    }
}
