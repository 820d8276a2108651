//! The text at a segment's parents: the tree's selected version, changed by the included patches.

use std::ops::Range;

use cdg_graph::{Clock, Graph};

use super::{Layer, Point, Subtree, create_point, sort_by_point, sort_subtrees, visit_ranges};
use crate::Result;
use crate::tree::{LEAF_CAPACITY, PieceTree, Position};

/// Visible characters that are adjacent in the tree's selected version, or in one piece of a patch.
#[derive(Clone, Copy)]
pub(super) struct ViewRange {
    /// The tree offset of the first character, or its point in a patch.
    pub start: u64,
    pub length: u32,
    /// The index in [`View::subtrees`], or [`IN_TREE`].
    pub subtree: u32,
}

pub(super) const IN_TREE: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct View {
    /// The patches with a delta in the version.
    patches: Vec<u32>,
    /// Their subtrees whose roots are in the version, sorted.
    pub subtrees: Vec<Subtree>,
    /// The points that they delete in the version, sorted by start.
    deleted: Vec<Range<Point>>,
    /// For each of `patches`, the next index in `subtrees` and in `deleted`.
    subtree_cursors: Vec<u32>,
    deletion_cursors: Vec<u32>,
    pub ranges: Vec<ViewRange>,
}

/// Visits the parts of `range` that are in none of `deleted` from `cursor` on. Calls with one cursor
/// must pass ascending ranges.
#[inline(always)]
fn visit_undeleted(
    mut range: Range<Point>,
    deleted: &[Range<Point>],
    cursor: &mut u32,
    mut visit: impl FnMut(Range<Point>),
) {
    while range.start < range.end {
        let next = deleted
            .get(*cursor as usize)
            .filter(|next| next.start < range.end);
        let (gap_end, deletion_end) =
            next.map_or((range.end, Point::MAX), |next| (next.start, next.end));
        if range.start < gap_end {
            visit(range.start..gap_end);
        }
        range.start = range.start.max(deletion_end);
        *cursor += u32::from(deletion_end <= range.end);
    }
}

impl Layer {
    /// Selects `clock` in the tree and in the patches, and returns the length of its text.
    pub fn select_version(
        &mut self,
        tree: &mut PieceTree,
        graph: &Graph,
        clock: Clock,
    ) -> Result<u32> {
        let first_stretch = self
            .patches
            .first()
            .map_or(u32::MAX, |patch| patch.origin.stretch);
        let included = &mut self.view.patches;
        tree.select_version_with(graph, clock, |stretch| {
            included.extend(stretch.checked_sub(first_stretch))
        })?;
        included.retain(|&patch| tree.stretches.counts[(first_stretch + patch) as usize] > 0);
        included.sort_unstable();
        included.dedup();
        self.collect_changes(&tree.stretches.counts);
        self.list_view_ranges(tree);
        Ok(self
            .view
            .ranges
            .iter()
            .map(|range| range.length)
            .sum::<u32>()
            - 1)
    }

    /// Fills the view's lists with the changes of its patches that the version `counts` includes.
    fn collect_changes(&mut self, counts: &[u16]) {
        let view = &mut self.view;
        view.subtrees.clear();
        view.deleted.clear();
        for patch in view
            .patches
            .iter()
            .map(|&patch| &self.patches[patch as usize])
        {
            let subtrees = self.subtrees[patch.subtrees.clone()].iter();
            let count = counts[patch.origin.stretch as usize];
            view.subtrees
                .extend(subtrees.filter(|subtree| subtree.root_index < count));
            view.deleted.extend(
                self.deletions[patch.deletions.clone()]
                    .iter()
                    .map(|deletion| {
                        let range = deletion
                            .stamp
                            .get_included_range(deletion.get_length(), counts);
                        deletion.get_point() + u64::from(range.start)
                            ..deletion.get_point() + u64::from(range.end)
                    }),
            );
        }
        sort_subtrees(&mut view.subtrees, &self.patches);
        sort_by_point(&mut view.deleted, |range| range.start, |_| ());
        view.subtree_cursors.resize(self.patches.len(), 0);
        view.deletion_cursors.resize(self.patches.len(), 0);
        for patch in view.patches.iter().map(|&patch| patch as usize) {
            let start = create_point(self.patches[patch].first_ordinal, 0);
            view.subtree_cursors[patch] =
                view.subtrees
                    .partition_point(|subtree| subtree.point < start) as u32;
            view.deletion_cursors[patch] =
                view.deleted.partition_point(|range| range.start < start) as u32;
        }
    }

    fn list_view_ranges(&mut self, tree: &mut PieceTree) {
        let View {
            subtrees,
            deleted,
            subtree_cursors,
            deletion_cursors,
            ranges,
            ..
        } = &mut self.view;
        ranges.clear();
        let (mut offsets, mut tree_cursor) = (tree.scan_offsets(), 0);
        let tree = offsets.get_tree();
        visit_ranges(subtrees, subtree_cursors, self.tree_end, |index, range| {
            let Some(index) = index else {
                return visit_undeleted(range, deleted, &mut tree_cursor, |range| {
                    let [start, end] = [range.start, range.end].map(|point| {
                        let ordinal = (point >> 16) as usize;
                        let (leaf, index) = (
                            self.leaves[ordinal / LEAF_CAPACITY],
                            ordinal % LEAF_CAPACITY,
                        );
                        offsets.compute_offset(Position { leaf, index }, point as u16)
                    });
                    if start < end {
                        ranges.push(ViewRange {
                            start: start.into(),
                            length: end - start,
                            subtree: IN_TREE,
                        });
                    }
                });
            };
            let subtree = &subtrees[index as usize];
            let ordinals = (range.start >> 16) as u32..((range.end - 1) >> 16) as u32 + 1;
            let cursor = &mut deletion_cursors[subtree.patch as usize];
            for (piece, ordinal) in self.patches[subtree.patch as usize]
                .list_pieces(subtree, ordinals.clone())
                .zip(ordinals)
            {
                let visible = tree
                    .deletions
                    .get_visible_range(&piece, &tree.stretches.counts);
                let visible = create_point(ordinal, visible.start).max(range.start)
                    ..create_point(ordinal, visible.end).min(range.end);
                visit_undeleted(visible, deleted, cursor, |Range { start, end }| {
                    ranges.push(ViewRange {
                        start,
                        length: (end - start) as u32,
                        subtree: index,
                    })
                });
            }
        });
    }
}
