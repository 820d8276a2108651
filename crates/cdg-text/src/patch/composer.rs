//! Applies one segment's edits to a placeholder for the file.
//!
//! A segment is sequential, so this needs no versions and no search among concurrent insertions. The
//! nodes form a linked list and never move. Only the visible ones are indexed by offset, in groups so
//! small that inserting an entry is a copy of fixed size.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::group_index::GroupIndex;
use super::{Change, NOT_DELETED, Patch, PatchPiece};
use crate::piece::MAX_PIECE_LENGTH;

const GROUP_CAPACITY: usize = if cfg!(test) { 4 } else { 16 };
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
            left_depth: self.left_depth,
            insertion_index: self.insertion_index,
            deletion_index: self.deletion_index,
            packed_length: (self.length as u16) << 3
                | ((self.deletion_step + 1) as u16) << 1
                | u16::from(self.is_typed),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    node: u32,
    length: u32,
}

/// Consecutive visible nodes. The array is padded for copies of fixed size.
#[derive(Clone, Default)]
struct Group {
    entries: [Entry; 2 * GROUP_CAPACITY],
    count: usize,
}

impl Group {
    #[inline(always)]
    fn move_entries(&mut self, from: usize, to: usize) {
        let (from, to) = (from.min(GROUP_CAPACITY), to.min(GROUP_CAPACITY));
        self.entries.copy_within(from..from + GROUP_CAPACITY, to);
        self.count = self.count + to - from;
    }
}

#[derive(Default)]
pub struct Composer {
    /// Node 0 starts the placeholder. The list is circular.
    nodes: Vec<Node>,
    groups: Vec<Group>,
    index: GroupIndex,
    /// The last visited entry of the current group, and its tree offset.
    entry_index: usize,
    entry_start: u32,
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
        (self.groups[0].entries[0], self.groups[0].count) = (Entry { node: 0, length }, 1);
        self.index.reset(length);
        (self.entry_index, self.entry_start, self.text_length) = (0, 0, file_length);
    }

    #[inline(always)]
    pub(super) fn get_text_length(&self) -> u32 {
        self.text_length
    }

    /// Splits the node `number` after `length` characters, and returns the second part's number.
    #[inline(always)]
    fn split_node(&mut self, number: u32, length: u32) -> u32 {
        let suffix_number = self.nodes.len() as u32;
        let node = &mut self.nodes[number as usize];
        let suffix = node.split_off(length);
        node.next = suffix_number;
        self.nodes.push(suffix);
        suffix_number
    }

    /// Moves to the entry with the tree offset `offset`, in a group with room for two more. Returns
    /// the group's number and the offset in the entry.
    #[inline(always)]
    fn seek_offset(&mut self, offset: u32) -> (usize, u32) {
        loop {
            let number = self.index.get_current_number();
            let group = &self.groups[number];
            if offset.wrapping_sub(self.index.start) >= self.index.lengths[self.index.rank] {
                self.seek_group(offset);
            } else if group.count + 2 > GROUP_CAPACITY {
                self.split_group();
            } else {
                let (mut index, mut start) = (self.entry_index, self.entry_start);
                while start > offset {
                    index -= 1;
                    start -= group.entries[index].length;
                }
                while start + group.entries[index].length <= offset {
                    start += group.entries[index].length;
                    index += 1;
                }
                (self.entry_index, self.entry_start) = (index, start);
                return (number, offset - start);
            }
        }
    }

    fn seek_group(&mut self, offset: u32) {
        self.index.seek_offset(offset);
        (self.entry_index, self.entry_start) = (0, self.index.start);
    }

    fn split_group(&mut self) {
        let left = &mut self.groups[self.index.get_current_number()];
        let mut right = left.clone();
        left.count = GROUP_CAPACITY / 2;
        right.move_entries(left.count, 0);
        let moved_length = right.entries[..right.count]
            .iter()
            .map(|entry| entry.length)
            .sum();
        self.index.split_current(self.groups.len(), moved_length);
        self.groups.push(right);
        (self.entry_index, self.entry_start) = (0, self.index.start);
    }

    /// Deletes `count` characters from the tree offset `offset`. Character `k` is deleted by the delta
    /// `delta_index + step * k`.
    #[inline(always)]
    pub(super) fn delete_range(
        &mut self,
        offset: u32,
        mut count: u32,
        mut delta_index: u16,
        step: i8,
    ) {
        self.text_length -= count;
        while count > 0 {
            let (group, prefix_length) = self.seek_offset(offset);
            let index = self.entry_index;
            let Entry { mut node, length } = self.groups[group].entries[index];
            let deleted_length = count.min(length - prefix_length);
            let suffix_length = length - prefix_length - deleted_length;
            // The entry is replaced by one for each of the prefix and the suffix that is not empty.
            let suffix_index = index + usize::from(prefix_length > 0);
            let next_index = suffix_index + usize::from(suffix_length > 0);
            if next_index != index + 1 {
                self.groups[group].move_entries(index + 1, next_index);
            }
            if prefix_length > 0 {
                self.groups[group].entries[index].length = prefix_length;
                node = self.split_node(node, prefix_length);
            }
            if suffix_length > 0 {
                self.groups[group].entries[suffix_index] = Entry {
                    node: self.split_node(node, deleted_length),
                    length: suffix_length,
                };
            }
            let node = &mut self.nodes[node as usize];
            (node.deletion_index, node.deletion_step) = (delta_index, step);
            self.index.lengths[self.index.rank] -= deleted_length;
            delta_index =
                delta_index.wrapping_add((deleted_length as u16).wrapping_mul(step as u16));
            count -= deleted_length;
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
        let (group, entry_offset) = self.seek_offset(offset);
        let (index, left_length, length) = (
            self.entry_index,
            entry_offset + 1,
            content.end - content.start,
        );
        let left = self.groups[group].entries[index];
        self.groups[group].move_entries(
            index + 1,
            index + 2 + usize::from(left_length < left.length),
        );
        if left_length < left.length {
            self.groups[group].entries[index].length = left_length;
            self.groups[group].entries[index + 2] = Entry {
                node: self.split_node(left.node, left_length),
                length: left.length - left_length,
            };
        }
        let node = self.nodes.len() as u32;
        let left = &mut self.nodes[left.node as usize];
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
        self.groups[group].entries[index + 1] = Entry { node, length };
        (self.entry_index, self.entry_start) = (index + 1, offset + 1);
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
