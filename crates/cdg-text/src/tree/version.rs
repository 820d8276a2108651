//! Changes of the selected version. Their cost follows the difference between the two versions.

use std::ops::Range;

use cdg_graph::{Clock, Graph};

use super::{LEAF_CAPACITY, PieceTree, list_set_bits};
use crate::block::summary::Summary;
use crate::memory::{PREFETCH_DISTANCE, prefetch_value};
use crate::piece::Piece;
use crate::{DamagedSnapshot, Result};

impl PieceTree {
    /// Selects `clock`, and passes each stretch whose count changes to `handle_change`.
    #[inline]
    pub fn select_version_with(
        &mut self,
        graph: &Graph,
        clock: Clock,
        mut handle_change: impl FnMut(u32),
    ) -> Result<()> {
        if !self.is_counted {
            self.ensure_root();
            self.stretches
                .select_version(graph, clock, |change| handle_change(change.stretch));
            return self.count_all_leaves();
        }
        if clock == self.stretches.get_clock() {
            return Ok(());
        }
        self.index_touches()?;
        let (selection_index, mut min_stretch) = (self.selection.get_index(), u32::MAX);
        self.stretches.select_version(graph, clock, |change| {
            handle_change(change.stretch);
            min_stretch = min_stretch.min(change.stretch);
            if change.is_retreat {
                self.has_retreated = true;
            } else {
                self.deletion_skips[selection_index].handle_advance(change.stretch);
            }
            for touch in change.touches {
                let leaf = &mut self.leaves[touch.leaf as usize];
                if leaf.recount_mask == 0 {
                    self.recount_queue.push(touch.leaf);
                }
                leaf.recount_mask |= if leaf.is_edited {
                    u32::MAX
                } else {
                    touch.piece_mask
                };
            }
        });
        if !self.recount_queue.is_empty() {
            self.release_cursor();
        }
        while let Some(leaf) = self.recount_queue.pop() {
            if let Some(&upcoming) = self.recount_queue.iter().nth_back(PREFETCH_DISTANCE) {
                let upcoming = &self.leaves[upcoming as usize];
                prefetch_value(upcoming.get_lengths(self.selection));
                let pieces = list_set_bits(upcoming.recount_mask)
                    .map_while(|index| upcoming.pieces.get(index));
                pieces.for_each(prefetch_value);
            }
            let edited = &mut self.leaves[leaf as usize];
            if edited.recount_mask == u32::MAX {
                // Stretches are numbered as they are merged, and it is mostly the latest that change.
                edited.recount_mask = edited.get_pieces().iter().rev().fold(0, |mask, piece| {
                    let stretch = piece
                        .get_insertion()
                        .stretch
                        .max(piece.get_first_deletion().stretch);
                    mask << 1 | u32::from((stretch >= min_stretch) | (piece.later_deletions != 0))
                });
            }
            self.recount_leaf(leaf)?;
        }
        Ok(())
    }

    /// Lists in order the leaves that selecting `clock` would affect.
    pub fn list_changed_leaves(&mut self, graph: &Graph, clock: Clock) -> Result<Vec<u32>> {
        self.publish_edits();
        self.index_touches()?;
        let (old_clock, mut leaves) = (self.stretches.get_clock(), Vec::new());
        self.stretches.select_version(graph, clock, |change| {
            leaves.extend(change.touches.iter().map(|touch| touch.leaf));
        });
        self.stretches.select_version(graph, old_clock, |_| {});
        leaves.sort_unstable();
        leaves.dedup();
        leaves.sort_by_cached_key(|&leaf| self.get_path_key(leaf));
        Ok(leaves)
    }

    /// Visits the pieces of the leaf `number` with their visible ranges. Returns the next leaf's number.
    #[inline]
    pub fn visit_visible_ranges(
        &self,
        number: u32,
        mut visit: impl FnMut(&Piece, Range<u16>),
    ) -> Result<u32> {
        let (leaf, counts) = (&self.leaves[number as usize], &self.stretches.counts[..]);
        if leaf.block.is_some() {
            self.map_pieces(leaf, |pieces, deletions| {
                for piece in pieces {
                    visit(piece, deletions.get_visible_range(piece, counts));
                }
            })?;
            return Ok(leaf.next);
        }
        for (piece, &length) in leaf
            .get_pieces()
            .iter()
            .zip(leaf.get_lengths(self.selection))
        {
            // Only a partly visible piece needs its deletions, of which it may have thousands.
            match length == 0 || length == piece.length {
                true => visit(piece, 0..length),
                false => visit(piece, self.deletions.get_visible_range(piece, counts)),
            }
        }
        Ok(leaf.next)
    }

    /// Returns a key that sorts leaves in document order: their slots from the root down.
    fn get_path_key(&self, leaf: u32) -> u128 {
        let (mut key, mut link) = (0, self.leaves[leaf as usize].parent);
        while let Some(branch) = self.branches.get(link.branch as usize) {
            key = key >> 8 | u128::from(link.slot) << 120;
            link = branch.parent;
        }
        key
    }

    /// Lets each stretch learn its leaves, which the first change of version needs.
    #[inline]
    fn index_touches(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_touch_index, true) {
            Ok(())
        } else {
            self.record_all_touches()
        }
    }

    #[cold]
    fn record_all_touches(&mut self) -> Result<()> {
        self.release_cursor();
        self.stretches.clear_touches();
        for leaf in 0..self.leaves.len() as u32 {
            self.record_touches(leaf);
            let Some(block) = &self.leaves[leaf as usize].block else {
                continue;
            };
            for stretch in Summary::parse(&block.summary)?.list_stretches() {
                self.stretches
                    .counts
                    .get(stretch as usize)
                    .ok_or(DamagedSnapshot)?;
                self.stretches.record_touch(stretch, leaf, u32::MAX);
            }
        }
        Ok(())
    }

    fn count_all_leaves(&mut self) -> Result<()> {
        self.is_counted = true;
        (0..self.leaves.len()).try_for_each(|leaf| {
            self.leaves[leaf].recount_mask = u32::MAX;
            self.recount_leaf(leaf as u32)
        })
    }

    /// Recounts the pieces in the leaf's `recount_mask`.
    #[inline]
    fn recount_leaf(&mut self, number: u32) -> Result<()> {
        let leaf = &mut self.leaves[number as usize];
        if leaf.block.is_some() {
            leaf.recount_mask = 0;
            return self.recount_packed_leaf(number);
        }
        let all_pieces = u32::MAX >> (32 - leaf.piece_count);
        let piece_mask = std::mem::take(&mut leaf.recount_mask) & all_pieces;
        let (visible_lengths, pieces) = (&mut leaf.visible_lengths, &*leaf.pieces);
        let (selection_index, counts) = (self.selection.get_index(), &self.stretches.counts[..]);
        let (mut change, mut has_partial_piece) = (0u32, false);
        for index in list_set_bits(piece_mask) {
            let piece = &pieces[index % LEAF_CAPACITY];
            let length = self.deletion_skips[selection_index].compute_visible_length(
                piece,
                &self.deletions,
                counts,
            );
            has_partial_piece |= (length != 0) & (length != piece.length);
            let previous_length = std::mem::replace(
                &mut visible_lengths[selection_index][index % LEAF_CAPACITY],
                length,
            );
            change = change
                .wrapping_add(length.into())
                .wrapping_sub(previous_length.into());
        }
        leaf.has_partial_piece |= has_partial_piece;
        let link = leaf.parent;
        self.add_to_ancestors(link, change);
        self.visible_length = self.visible_length.wrapping_add(change);
        Ok(())
    }
}
