//! Writes the pieces of the tree and of a layer's patches in order, as a tree of packed blocks.

use super::deletion_sweep::DeletionSweep;
use super::{Deletion, Layer, Point, create_point, sort_by_point, sort_subtrees, visit_ranges};
use crate::block::BlockWriter;
use crate::piece::Piece;
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_value};
use crate::tree::{LEAF_CAPACITY, PieceTree};

/// Writes the pieces of the tree or of one patch, and splits them at subtrees and deletions.
struct PieceSplitter<'a> {
    /// The deletions that have not started, sorted.
    deletions: &'a [Deletion],
    /// The first piece of which nothing is written.
    next_ordinal: u32,
    /// The unwritten part of the previous piece, and its point.
    remainder: Piece,
    point: Point,
    sweep: DeletionSweep,
}

impl<'a> PieceSplitter<'a> {
    fn new(deletions: &'a [Deletion], first_ordinal: u32) -> Self {
        let point = create_point(first_ordinal, 0);
        Self {
            deletions: &deletions
                [deletions.partition_point(|deletion| deletion.get_point() < point)..],
            next_ordinal: first_ordinal,
            remainder: Piece::default(),
            point,
            sweep: DeletionSweep::default(),
        }
    }

    /// Returns the next point before `end` at which a deletion starts, or `end`.
    #[inline(always)]
    fn get_limit(&self, end: Point) -> Point {
        self.deletions
            .first()
            .map_or(end, |deletion| deletion.get_point().min(end))
    }

    /// Writes the characters up to `end`. `copy_pieces` writes the pieces with some ordinals unchanged.
    #[inline(always)]
    fn write_until(
        &mut self,
        end: Point,
        writer: &mut BlockWriter,
        mut copy_pieces: impl FnMut(&mut BlockWriter, std::ops::Range<u32>),
    ) {
        loop {
            if self.remainder.length > 0 {
                self.write_remainder(end, writer);
            }
            if create_point(self.next_ordinal, 0) >= end {
                return;
            }
            // The piece at the limit is copied too, and taken back in order to split it.
            let split_ordinal = ((self.get_limit(end) + 1) >> 16) as u32;
            self.point = create_point(split_ordinal, 0);
            let end_ordinal = split_ordinal + u32::from(self.point < end);
            copy_pieces(
                writer,
                std::mem::replace(&mut self.next_ordinal, end_ordinal)..end_ordinal,
            );
            if self.point >= end {
                return;
            }
            self.remainder = writer.pop_piece();
        }
    }

    fn write_remainder(&mut self, end: Point, writer: &mut BlockWriter) {
        while self.remainder.length > 0 && self.point < end {
            while let [deletion, later @ ..] = self.deletions
                && deletion.get_point() == self.point
            {
                self.sweep.start_deletion(
                    &self.remainder,
                    deletion.get_length(),
                    deletion.stamp,
                    &mut writer.deletions,
                );
                self.deletions = later;
            }
            let max_length = (self.get_limit(end) - self.point).min(self.remainder.length.into());
            let piece = self.sweep.take_prefix(
                &mut self.remainder,
                max_length as u16,
                &mut writer.deletions,
            );
            self.point += u64::from(piece.length);
            writer.push_pieces([piece]);
        }
    }
}

impl Layer {
    /// Adds the layer to `tree`, and packs all of its leaves. Packed leaves that the layer does not
    /// change are kept as they are.
    pub fn write_tree(mut self, tree: &mut PieceTree) {
        sort_subtrees(&mut self.subtrees, &self.patches);
        sort_by_point(&mut self.deletions, Deletion::get_point, |_| ());
        let Self {
            subtrees,
            deletions,
            patches,
            ..
        } = &self;
        let (mut cursors, mut splitters): (Vec<_>, Vec<_>) = (patches.iter())
            .map(|patch| {
                let start = create_point(patch.first_ordinal, 0);
                let cursor = subtrees.partition_point(|subtree| subtree.point < start);
                (
                    cursor as u32,
                    PieceSplitter::new(deletions, patch.first_ordinal),
                )
            })
            .unzip();
        let mut writer = BlockWriter::new(std::mem::take(&mut tree.deletions), &tree.stretches);
        let (mut tree_splitter, mut leaves) = (
            PieceSplitter::new(deletions, 1),
            tree.list_leaves(0).peekable(),
        );
        visit_ranges(subtrees, &mut cursors, self.tree_end, |index, range| {
            if let Some(index) = index {
                // Neighboring subtrees come from different patches, too many for the hardware to prefetch.
                if let Some(upcoming) = subtrees.get(index as usize + PREFETCH_DISTANCE) {
                    let patch = &patches[upcoming.patch as usize];
                    prefetch_value(
                        &patch.pieces[(upcoming.first_ordinal - patch.first_ordinal) as usize],
                    );
                    prefetch_value(
                        &patch.pieces[(upcoming.end_ordinal - 1 - patch.first_ordinal) as usize],
                    );
                }
                let subtree = &subtrees[index as usize];
                return splitters[subtree.patch as usize].write_until(
                    range.end,
                    &mut writer,
                    |writer, ordinals| {
                        writer.push_pieces(
                            patches[subtree.patch as usize].list_pieces(subtree, ordinals),
                        )
                    },
                );
            }
            tree_splitter.write_until(range.end, &mut writer, |writer, ordinals| {
                while let Some(leaf) = leaves.peek()
                    && let first_ordinal = leaf.rank * LEAF_CAPACITY as u32
                    && first_ordinal < ordinals.end
                {
                    let pieces = leaf.get_pieces();
                    let [start, end] = [ordinals.start, ordinals.end].map(|ordinal| {
                        pieces
                            .len()
                            .min(ordinal.saturating_sub(first_ordinal) as usize)
                    });
                    match &leaf.block {
                        Some(block) => writer.push_block(block),
                        None => writer.push_pieces(pieces[start..end].iter().copied()),
                    }
                    if end < pieces.len() {
                        return;
                    }
                    leaves.next();
                }
            });
        });
        drop(leaves);
        let blocks = writer.finish();
        *tree = PieceTree::from_blocks(
            blocks,
            std::mem::take(&mut tree.stretches),
            tree.storage.clone(),
        );
    }
}
