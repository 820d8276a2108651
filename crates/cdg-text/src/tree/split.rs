//! Node splits. They move lengths between siblings and leave the ancestors' totals unchanged.

use super::{BRANCH_CAPACITY, Branch, Cursor, LEAF_CAPACITY, Leaf, NO_NODE, ParentLink, PieceTree};

impl PieceTree {
    /// Splits the cursor's leaf in half. The cursor stays at its piece.
    #[inline(never)]
    pub(super) fn split_cursor_leaf(&mut self) {
        const HALF: usize = LEAF_CAPACITY / 2;
        self.publish_edits();
        let Cursor { leaf, index, .. } = self.cursor;
        let right = self.split_leaf(leaf, HALF);
        let left_length = self.leaves[leaf as usize].sum_lengths(self.selection.get_index());
        if index < HALF {
            self.cursor.leaf_length = left_length;
        } else {
            (self.cursor.leaf, self.cursor.index) = (right, index - HALF);
            self.cursor.leaf_start += left_length;
            self.cursor.leaf_length -= left_length;
        }
    }

    /// Moves the pieces from `index` on to a new leaf, and returns its number.
    pub(super) fn split_leaf(&mut self, leaf: u32, index: usize) -> u32 {
        let left = &self.leaves[leaf as usize];
        let (moved, selection_count) = (
            index..usize::from(left.piece_count),
            1 + usize::from(self.alternate.exists),
        );
        let mut moved_lengths = [0; 2];
        for (sum, lengths) in moved_lengths
            .iter_mut()
            .zip(&left.visible_lengths[..selection_count])
        {
            *sum = lengths[moved.clone()]
                .iter()
                .map(|&length| u32::from(length))
                .sum();
        }
        let number = self.add_leaf_after(leaf, moved_lengths);
        let [left, right] = self
            .leaves
            .get_disjoint_mut([leaf as usize, number as usize])
            .expect("the leaves differ");
        right.pieces[..moved.len()].copy_from_slice(&left.pieces[moved.clone()]);
        for selection in 0..selection_count {
            right.visible_lengths[selection][..moved.len()]
                .swap_with_slice(&mut left.visible_lengths[selection][moved.clone()]);
        }
        right.has_partial_piece = left.has_partial_piece;
        (left.piece_count, right.piece_count) = (index as u8, moved.len() as u8);
        self.record_touches(number);
        number
    }

    /// Adds an empty leaf after `leaf`, from which it takes `moved_lengths`, and returns its number.
    pub(super) fn add_leaf_after(&mut self, leaf: u32, moved_lengths: [u32; 2]) -> u32 {
        let number = self.leaves.len() as u32;
        let left = &mut self.leaves[leaf as usize];
        let (link, next) = (left.parent, std::mem::replace(&mut left.next, number));
        self.leaves.push(Leaf::new(link, next));
        self.insert_sibling(link, number, moved_lengths);
        number
    }

    /// Adds `leaf` to the list of every stretch that has a stamp in it.
    pub(super) fn record_touches(&mut self, leaf: u32) {
        if !self.has_touch_index {
            return;
        }
        let mut previous_head = 0;
        self.leaves[leaf as usize].is_edited = false;
        for (index, piece) in self.leaves[leaf as usize].get_pieces().iter().enumerate() {
            self.stretches
                .record_touch(piece.get_insertion().stretch, leaf, 1 << index);
            self.stretches
                .record_touch(piece.get_first_deletion().stretch, leaf, 1 << index);
            if piece.later_deletions != 0 {
                let nodes = self.deletions.list_nodes(piece.later_deletions);
                for (_, deletion) in nodes.take_while(|(node, _)| *node != previous_head) {
                    self.stretches.record_touch(
                        deletion.get_stamp(0).stretch,
                        leaf,
                        u32::MAX << index,
                    );
                }
                previous_head = piece.later_deletions;
            }
        }
    }

    /// Inserts `child` after the node at `left`, from which it takes `moved_lengths`.
    fn insert_sibling(&mut self, left: ParentLink, child: u32, moved_lengths: [u32; 2]) {
        let branch = &mut self.branches[left.branch as usize];
        let slot = left.slot as usize + 1;
        branch
            .children
            .copy_within(slot..branch.child_count, slot + 1);
        branch.children[slot] = child;
        for (lengths, length) in branch.visible_lengths.iter_mut().zip(moved_lengths) {
            lengths.copy_within(slot..branch.child_count, slot + 1);
            lengths[slot] = length;
            lengths[slot - 1] -= length;
        }
        branch.child_count += 1;
        branch.valid_summaries &= (1 << (2 * left.slot)) - 1;
        let is_full = branch.child_count == BRANCH_CAPACITY;
        self.link_children(left.branch, slot);
        if is_full {
            self.split_branch(left.branch);
        }
    }

    fn link_children(&mut self, number: u32, first_slot: usize) {
        let Branch {
            child_count,
            has_leaf_children,
            ..
        } = self.branches[number as usize];
        for slot in first_slot..child_count {
            let child = self.branches[number as usize].children[slot];
            let link = ParentLink {
                branch: number,
                slot: slot as u32,
            };
            if has_leaf_children {
                self.leaves[child as usize].parent = link;
            } else {
                self.branches[child as usize].parent = link;
            }
        }
    }

    fn split_branch(&mut self, branch: u32) {
        const HALF: usize = BRANCH_CAPACITY / 2;
        if self.branches[branch as usize].parent.branch == NO_NODE {
            let mut root = Branch::new(false);
            root.children[0] = branch;
            let child_lengths = &self.branches[branch as usize].visible_lengths;
            for (lengths, child_lengths) in root.visible_lengths.iter_mut().zip(child_lengths) {
                lengths[0] = child_lengths.iter().sum();
            }
            self.root = self.branches.len() as u32;
            self.branches.push(root);
            self.link_children(self.root, 0);
        }
        let number = self.branches.len() as u32;
        let left = &mut self.branches[branch as usize];
        let mut right = Branch::new(left.has_leaf_children);
        right.children[..HALF].copy_from_slice(&left.children[HALF..]);
        for (right, left) in right
            .visible_lengths
            .iter_mut()
            .zip(&mut left.visible_lengths)
        {
            right[..HALF].swap_with_slice(&mut left[HALF..]);
        }
        (left.child_count, right.child_count) = (HALF, HALF);
        let link = left.parent;
        let moved_lengths = right.visible_lengths.map(|lengths| lengths.iter().sum());
        self.branches.push(right);
        self.link_children(number, 0);
        self.insert_sibling(link, number, moved_lengths);
    }
}
