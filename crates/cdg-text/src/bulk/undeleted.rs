//! Lists the characters of the tree and of an open layer that nothing has deleted.
//!
//! They are the text of the version that has all deltas, unless one of those is a revival. Listing them takes
//! a fraction of the time of [`Layer::write_tree`], and the layer stays open.

use std::ops::Range;

use super::{Layer, Point, create_point, sort_by_point, sort_subtrees, visit_ranges};
use crate::Result;
use crate::memory::{PREFETCH_DISTANCE, prefetch_value};
use crate::piece::Piece;
use crate::tree::{LEAF_CAPACITY, PieceTree};

/// A position in the sorted deletions of the tree or of one patch.
#[derive(Clone, Copy, Default)]
struct DeletionCursor {
    index: u32,
    /// The greatest end of a deletion before `index`.
    deleted_end: Point,
}

fn is_undeleted_text(piece: &Piece) -> bool {
    !piece.has_deletion() && !piece.is_sentinel()
}

impl DeletionCursor {
    /// Visits the undeleted content of the part in `range` of `piece`, which has `ordinal`. `deletions` are
    /// packed ranges, followed by a sentinel.
    #[inline(always)]
    fn visit_piece(
        &mut self,
        deletions: &[u64],
        (piece, ordinal): (&Piece, u32),
        range: &Range<Point>,
        visit: &mut impl FnMut(u32, u32),
    ) {
        let origin = create_point(ordinal, 0);
        let mut start = range.start.max(origin);
        let end = range.end.min(origin + u64::from(piece.length));
        while start < end && is_undeleted_text(piece) {
            let deletion = deletions[self.index as usize];
            if deletion >> 16 <= start {
                let deletion_end = (deletion >> 16) + u64::from(deletion as u16);
                (self.index, self.deleted_end) =
                    (self.index + 1, self.deleted_end.max(deletion_end));
            } else if start < self.deleted_end {
                start = self.deleted_end;
            } else {
                let length = end.min(deletion >> 16) - start;
                visit(piece.content_start + (start - origin) as u32, length as u32);
                start += length;
            }
        }
    }
}

impl Layer {
    /// Visits the content start and the length of the undeleted parts of all pieces, in document order.
    pub fn visit_undeleted(&self, tree: &PieceTree, mut visit: impl FnMut(u32, u32)) -> Result<()> {
        let (mut subtrees, pieces) = (self.subtrees.clone(), &self.pieces);
        sort_subtrees(&mut subtrees, &self.patches);
        let deletions = self.deletions.iter().map(|deletion| deletion.packed_range);
        let mut deletions = Vec::from_iter(deletions);
        sort_by_point(&mut deletions, |deletion| deletion >> 16);
        let indexes = self.list_cursors(deletions.iter().map(|deletion| deletion >> 16));
        let mut cursors = Vec::from_iter(indexes.into_iter().map(|index| DeletionCursor {
            index,
            deleted_end: 0,
        }));
        deletions.push(u64::MAX);
        let mut subtree_cursors = self.list_cursors(subtrees.iter().map(|subtree| subtree.point));
        let (mut leaves, mut tree_cursor) =
            (tree.list_leaves(0).peekable(), DeletionCursor::default());
        let mut result = Ok(());
        let visit_range = |index: Option<u32>, range: Range<Point>| {
            let ordinals = (range.start >> 16) as u32..((range.end - 1) >> 16) as u32 + 1;
            if let Some(index) = index {
                if let Some(upcoming) = subtrees.get(index as usize + PREFETCH_DISTANCE) {
                    prefetch_value(&pieces.get_from(upcoming.first_ordinal)[0]);
                }
                let subtree = &subtrees[index as usize];
                let cursor = &mut cursors[subtree.patch as usize];
                for (piece, ordinal) in pieces.list_pieces(subtree, ordinals.clone()).zip(ordinals)
                {
                    cursor.visit_piece(&deletions, (&piece, ordinal), &range, &mut visit);
                }
                return;
            }
            while let Some(&leaf) = leaves.peek()
                && let first_ordinal = leaf.rank * LEAF_CAPACITY as u32
                && first_ordinal < ordinals.end
            {
                let end_ordinal = first_ordinal + leaf.get_pieces().len() as u32;
                for ordinal in ordinals.start.max(first_ordinal)..ordinals.end.min(end_ordinal) {
                    let piece = &leaf.get_pieces()[(ordinal - first_ordinal) as usize];
                    tree_cursor.visit_piece(&deletions, (piece, ordinal), &range, &mut visit);
                }
                if range.end < create_point(end_ordinal, 0) {
                    return;
                }
                leaves.next();
                // The layer has no point in a packed leaf.
                if leaf.block.is_some() && result.is_ok() {
                    result = tree.map_rows(leaf, |rows| {
                        let rows = rows.iter().filter(|row| is_undeleted_text(row));
                        rows.for_each(|row| visit(row.content_start, row.length.into()));
                    });
                }
            }
        };
        visit_ranges(&subtrees, &mut subtree_cursors, self.tree_end, visit_range);
        result
    }
}
