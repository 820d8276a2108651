//! Converts the offsets of a patch to points, at the selected version.

use cdg_graph::ActorId;

use super::view::ViewRange;
use super::{Deletion, Layer, Point, ResolvedPatch, Subtree, create_point};
use crate::Result;
use crate::memory::{reserve_gradually, reserve_in_proportion};
use crate::patch::Patch;
use crate::piece::{Depths, Piece, Stamp};
use crate::tree::PieceTree;

/// The position of a new subtree among the characters of the tree or of one subtree.
struct Placement {
    point: Point,
    root: Depths,
    /// The first character after the left neighbor that is inserted at the selected version, or that
    /// does not descend from that neighbor.
    gap_end: Point,
}

/// Finds ascending offsets in the ranges of a view.
#[derive(Default)]
struct ViewCursor {
    index: usize,
    start: u32,
}

impl ViewCursor {
    /// Returns the part from `offset` on of the range that holds that offset.
    #[inline(always)]
    fn seek_offset(&mut self, ranges: &[ViewRange], offset: u32) -> ViewRange {
        while self.start + ranges[self.index].length <= offset {
            self.start += ranges[self.index].length;
            self.index += 1;
        }
        let (range, distance) = (ranges[self.index], offset - self.start);
        ViewRange {
            start: range.start + u64::from(distance),
            length: range.length - distance,
            ..range
        }
    }
}

impl Layer {
    /// Adds `patch`, whose parents are the selected version and whose stretch is the last one. At most
    /// `later_edit_count` edits follow it in this round.
    pub fn add_patch(
        &mut self,
        tree: &mut PieceTree,
        patch: &mut Patch,
        actor: ActorId,
        later_edit_count: usize,
    ) -> Result<()> {
        let (first_subtree, first_deletion) = (self.subtrees.len(), self.deletions.len());
        let first_ordinal = self.pieces.first_ordinal + self.pieces.items.len() as u32;
        let (origin, mut next_ordinal) = (
            self.pieces.get_origin(self.patches.len() as u32),
            first_ordinal,
        );
        // An edit adds about one piece, so this estimates the final sizes and saves copies.
        let growth =
            (later_edit_count as f32 / (self.pieces.items.len() + 1) as f32).clamp(0.25, 16.0);
        reserve_in_proportion(&mut self.pieces.items, patch.pieces.len(), growth);
        reserve_in_proportion(&mut self.subtrees, patch.changes.len(), growth);
        reserve_in_proportion(&mut self.deletions, 8 * patch.changes.len(), growth);
        self.pieces.items.extend_from_slice(&patch.pieces);
        let mut cursor = ViewCursor::default();
        for change in &patch.changes {
            if let Some(stamp) = change.get_deletion(origin) {
                self.add_deletion(
                    tree,
                    &mut cursor,
                    change.offset..change.offset + change.count,
                    stamp,
                )?;
                continue;
            }
            let left = cursor.seek_offset(&self.view.ranges, change.offset);
            let Placement { point, root, .. } = self.place_subtree(tree, left, actor)?;
            self.subtrees.push(Subtree {
                point,
                root,
                root_index: change.index,
                patch: self.patches.len() as u32,
                first_ordinal: next_ordinal,
                end_ordinal: next_ordinal + change.count,
            });
            next_ordinal += change.count;
        }
        std::mem::swap(&mut self.view.last_changes, &mut patch.changes);
        reserve_gradually(&mut self.patches, 1);
        self.patches.push(ResolvedPatch {
            first_ordinal,
            actor,
            subtrees: first_subtree..self.subtrees.len(),
            deletions: first_deletion..self.deletions.len(),
        });
        Ok(())
    }

    #[inline(always)]
    fn add_deletion(
        &mut self,
        tree: &mut PieceTree,
        cursor: &mut ViewCursor,
        mut offsets: std::ops::Range<u32>,
        mut stamp: Stamp,
    ) -> Result<()> {
        while !offsets.is_empty() {
            let range = cursor.seek_offset(&self.view.ranges, offsets.start);
            let (mut point, mut length) =
                (range.start, range.length.min(offsets.end - offsets.start));
            if range.is_in_tree {
                let (position, visible) = tree.seek_character(range.start as u32)?;
                point = self.create_tree_point(tree, position, visible.start);
                length = length.min((visible.end - visible.start).into());
            }
            reserve_gradually(&mut self.deletions, 1);
            self.deletions.push(Deletion {
                packed_range: point << 16 | u64::from(length),
                stamp,
            });
            stamp = stamp.shift_by(length as u16);
            offsets.start += length;
        }
        Ok(())
    }

    /// Positions a subtree whose left neighbor is the first character of `left`.
    #[inline(always)]
    fn place_subtree(
        &mut self,
        tree: &mut PieceTree,
        left: ViewRange,
        actor: ActorId,
    ) -> Result<Placement> {
        let (mut gap_start, mut placement) = if left.is_in_tree {
            let (position, visible) = tree.seek_character(left.start as u32)?;
            let found = tree.find_insertion_point(position, visible.start + 1, actor)?;
            let [gap_start, point, gap_end] = [
                (position, visible.start + 1),
                found.successor,
                found.gap_end,
            ]
            .map(|(position, offset)| self.create_tree_point(tree, position, offset));
            (
                gap_start,
                Placement {
                    point,
                    root: found.root,
                    gap_end,
                },
            )
        } else {
            let ordinal = (left.start >> 16) as u32;
            let subtree = &self.subtrees[self
                .subtrees
                .partition_point(|subtree| subtree.end_ordinal <= ordinal)];
            let mut pieces = self.pieces.list_pieces(subtree, ordinal..ordinal + 1);
            let depth = pieces.next().expect("the range has one piece").right_depth
                + u32::from(left.start as u16)
                + 1;
            (
                left.start + 1,
                self.place_in_subtree(tree, subtree, left.start + 1, depth, actor),
            )
        };
        // The neighbor's first child at the selected version may be in another included patch.
        let subtrees = &self.view.subtrees[..];
        while let Some(next) =
            subtrees.get(subtrees.partition_point(|subtree| subtree.point < gap_start))
            && next.point <= placement.gap_end
            && next.root.right == placement.root.right
        {
            gap_start = create_point(next.first_ordinal, 0);
            placement = self.place_in_subtree(tree, next, gap_start, next.root.right, actor);
        }
        Ok(placement)
    }

    /// Does what [`PieceTree::find_insertion_point`] does, among the characters of `subtree` from
    /// `start` on, for a root with the right depth `depth`.
    fn place_in_subtree(
        &self,
        tree: &PieceTree,
        subtree: &Subtree,
        start: Point,
        depth: u32,
        actor: ActorId,
    ) -> Placement {
        let patch = &self.patches[subtree.patch as usize];
        let list_pieces = || {
            let ordinals = (start >> 16) as u32..subtree.end_ordinal;
            self.pieces
                .list_pieces(subtree, ordinals.clone())
                .zip(ordinals)
                .filter_map(|(mut piece, ordinal)| {
                    let point = create_point(ordinal, 0).max(start);
                    if point as u16 > 0 {
                        piece = piece.split_off(point as u16);
                    }
                    (piece.length > 0).then_some((point, piece))
                })
        };
        let is_gap_end =
            |piece: &Piece| piece.is_inserted(&tree.stretches.counts) || piece.right_depth < depth;
        let (gap_end, next) = list_pieces()
            .find(|(_, piece)| is_gap_end(piece))
            .unwrap_or((subtree.get_end_point(), Piece::EMPTY));
        let root = Depths::from_successor(depth, &next);
        // The gap is not empty only if the selected version has a part of the patch.
        let mut point = None;
        for (piece_point, piece) in list_pieces().take_while(|&(point, _)| point < gap_end) {
            if piece.right_depth == depth {
                point = point
                    .or(Some(piece_point))
                    .filter(|_| (piece.left_depth, patch.actor) > (root.left, actor));
            }
        }
        Placement {
            point: point.unwrap_or(gap_end),
            root,
            gap_end,
        }
    }
}
