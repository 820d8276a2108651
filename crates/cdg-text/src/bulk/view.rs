//! The text at a segment's parents: the tree's selected version, changed by the included patches.

use std::ops::Range;

use cdg_graph::{Clock, Graph};

use super::{Layer, Point, Subtree, create_point, sort_by_point, sort_subtrees, visit_ranges};
use crate::Result;
use crate::patch::Change;
use crate::stretches::Stretches;
use crate::tree::{LEAF_CAPACITY, OffsetScanner, PieceOffsets, PieceTree, Position};

/// Visible characters that are adjacent in the tree's selected version, or in one piece of a patch.
#[derive(Clone, Copy)]
pub(super) struct ViewRange {
    /// The tree offset of the first character, or its point in a patch.
    pub start: u64,
    pub length: u32,
    pub is_in_tree: bool,
}

/// An open layer is closed once its views have passed its changes this many times.
const MAX_VIEW_COST_FACTOR: usize = if cfg!(test) { 4 } else { 32 };
/// The same if one view has this share of them, and at least [`MIN_LARGE_VIEW_CHANGE_COUNT`].
const LARGE_VIEW_DIVISOR: usize = 2;
const MIN_LARGE_VIEW_CHANGE_COUNT: usize = if cfg!(test) { 16 } else { 1 << 15 };
/// Applying a patch to a view is this many times as fast as building the view.
const VIEW_UPDATE_SPEEDUP: usize = 8;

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
    /// The total length of `ranges`.
    length: u32,
    /// The changes of the last patch, which `ranges` and `subtrees` lack.
    pub last_changes: Vec<Change>,
    /// Whether the selected version is the previous one with the whole last patch.
    follows_last_patch: bool,
    /// The number of changes in `patches`, and that all views so far have passed.
    change_count: usize,
    total_cost: usize,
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

#[inline(never)]
fn locate_ordinal(offsets: &mut OffsetScanner<'_>, leaves: &[u32], ordinal: usize) -> PieceOffsets {
    offsets.locate_piece(Position {
        leaf: leaves[ordinal / LEAF_CAPACITY],
        index: ordinal % LEAF_CAPACITY,
    })
}

impl Layer {
    /// Selects `clock` in the tree and in the patches.
    pub fn select_version(
        &mut self,
        tree: &mut PieceTree,
        graph: &Graph,
        clock: Clock,
    ) -> Result<()> {
        let first_stretch = self.get_first_stretch();
        let (view, mut changed_stretch_count) = (&mut self.view, 0);
        tree.select_version_with(graph, clock, |stretch| {
            changed_stretch_count += 1;
            view.patches.extend(stretch.checked_sub(first_stretch))
        })?;
        let (counts, stretches) = (&tree.stretches.counts, tree.stretches.list_stretches());
        view.follows_last_patch = changed_stretch_count == 1
            && !self.patches.is_empty()
            && counts.last() == stretches.last().map(|stretch| &stretch.length);
        let count_changes = |&patch: &u32| {
            let patch = &self.patches[patch as usize];
            1 + patch.subtrees.len() + patch.deletions.len()
        };
        if view.follows_last_patch {
            view.change_count += view.patches.last().map_or(0, count_changes);
        } else {
            view.patches
                .retain(|&patch| counts[(first_stretch + patch) as usize] > 0);
            view.patches.sort_unstable();
            view.patches.dedup();
            view.change_count = view.patches.iter().map(count_changes).sum();
        }
        view.total_cost += view.change_count
            / if view.follows_last_patch {
                VIEW_UPDATE_SPEEDUP
            } else {
                1
            };
        Ok(())
    }

    /// Returns whether a segment at the selected version still belongs in this layer.
    pub fn has_few_ancestors(&self) -> bool {
        let change_count = self.patches.len() + self.subtrees.len() + self.deletions.len();
        self.view.total_cost <= change_count * MAX_VIEW_COST_FACTOR
            && self.view.change_count
                < MIN_LARGE_VIEW_CHANGE_COUNT.max(change_count / LARGE_VIEW_DIVISOR)
    }

    /// Makes the view show the selected version, and returns the length of its text.
    pub fn update_view(&mut self, tree: &mut PieceTree) -> u32 {
        if self.view.follows_last_patch {
            self.apply_last_patch();
        } else {
            self.collect_changes(&tree.stretches);
            self.list_view_ranges(tree);
            self.view.length = self.view.ranges.iter().map(|range| range.length).sum();
        }
        self.view.length - 1
    }

    fn apply_last_patch(&mut self) {
        let (view, patch) = (&mut self.view, &self.patches[self.patches.len() - 1]);
        let (origin, piece_count) = (
            self.pieces.get_origin(0),
            self.pieces.get_from(patch.first_ordinal).len(),
        );
        let new_subtrees = &self.subtrees[patch.subtrees.clone()];
        let capacity = view.ranges.len() + view.last_changes.len() + piece_count;
        let mut old_ranges = std::mem::replace(&mut view.ranges, Vec::with_capacity(capacity));
        let (mut index, mut offset) = (0, 0);
        // Passes the old characters before `end`, and appends them to `ranges` if that is set.
        let mut advance_to = |end: u32, ranges: Option<&mut Vec<ViewRange>>| {
            let (start, mut remaining) = (index, end.saturating_sub(offset));
            offset += remaining;
            index += old_ranges[start..]
                .iter()
                .map_while(|range| {
                    remaining
                        .checked_sub(range.length)
                        .map(|length| remaining = length)
                })
                .count();
            let prefix = old_ranges
                .get_mut(index)
                .filter(|_| remaining > 0)
                .map(|range| {
                    let prefix = ViewRange {
                        length: remaining,
                        ..*range
                    };
                    range.start += u64::from(remaining);
                    range.length -= remaining;
                    prefix
                });
            if let Some(ranges) = ranges {
                ranges.extend_from_slice(&old_ranges[start..index]);
                ranges.extend(prefix);
            }
        };
        let mut subtrees = new_subtrees.iter();
        for change in &view.last_changes {
            let is_deletion = change.get_deletion(origin).is_some();
            advance_to(
                change.offset + u32::from(!is_deletion),
                Some(&mut view.ranges),
            );
            if is_deletion {
                advance_to(change.offset + change.count, None);
                view.length -= change.count;
            } else if let Some(subtree) = subtrees.next() {
                let ordinals = subtree.first_ordinal..subtree.end_ordinal;
                let pieces = self
                    .pieces
                    .list_pieces(subtree, ordinals.clone())
                    .zip(ordinals);
                view.ranges
                    .extend(pieces.filter(|(piece, _)| !piece.has_deletion()).map(
                        |(piece, ordinal)| {
                            view.length += u32::from(piece.length);
                            ViewRange {
                                start: create_point(ordinal, 0),
                                length: piece.length.into(),
                                is_in_tree: false,
                            }
                        },
                    ));
            }
        }
        advance_to(u32::MAX, Some(&mut view.ranges));
        // Merges the new subtrees into the sorted ones, from the end.
        let (mut added, mut old_count) = (new_subtrees.to_vec(), view.subtrees.len());
        sort_subtrees(&mut added, &self.patches);
        view.subtrees.extend_from_slice(&added);
        while let Some(subtree) = added.pop() {
            let index = view.subtrees[..old_count].partition_point(|other| {
                other.point < subtree.point
                    || (other.point == subtree.point
                        && other.get_sibling_key(&self.patches)
                            < subtree.get_sibling_key(&self.patches))
            });
            view.subtrees.copy_within(
                index..std::mem::replace(&mut old_count, index),
                index + added.len() + 1,
            );
            view.subtrees[index + added.len()] = subtree;
        }
    }

    /// Fills the view's lists with the changes of its patches that the version `counts` includes.
    fn collect_changes(&mut self, stretches: &Stretches) {
        let (view, counts) = (&mut self.view, &stretches.counts[..]);
        view.subtrees.clear();
        view.deleted.clear();
        for &number in &view.patches {
            let patch = &self.patches[number as usize];
            let subtrees = &self.subtrees[patch.subtrees.clone()];
            let deletions = self.deletions[patch.deletions.clone()].iter();
            let stretch = self.pieces.get_origin(number).stretch as usize;
            let count = counts[stretch];
            if count == stretches.list_stretches()[stretch].length {
                view.subtrees.extend_from_slice(subtrees);
                view.deleted.extend(deletions.map(|deletion| {
                    deletion.get_point()..deletion.get_point() + u64::from(deletion.get_length())
                }));
                continue;
            }
            (view.subtrees).extend(subtrees.iter().filter(|subtree| subtree.root_index < count));
            view.deleted.extend(deletions.map(|deletion| {
                let range = (deletion.stamp).get_included_range(deletion.get_length(), counts);
                deletion.get_point() + u64::from(range.start)
                    ..deletion.get_point() + u64::from(range.end)
            }));
        }
        sort_subtrees(&mut view.subtrees, &self.patches);
        sort_by_point(&mut view.deleted, |range| range.start);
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
        // Each deletion and each subtree ends one range and starts the next, in the same piece.
        let (mut last_ordinal, mut piece) =
            (0, offsets.locate_piece(Position { leaf: 0, index: 0 }));
        let mut compute_offset = |point: Point| {
            let ordinal = (point >> 16) as usize;
            if std::mem::replace(&mut last_ordinal, ordinal) != ordinal {
                piece = locate_ordinal(&mut offsets, &self.leaves, ordinal);
            }
            piece.compute_offset(point as u16)
        };
        visit_ranges(subtrees, subtree_cursors, self.tree_end, |index, range| {
            let Some(index) = index else {
                return visit_undeleted(range, deleted, &mut tree_cursor, |range| {
                    let (start, end) = (compute_offset(range.start), compute_offset(range.end));
                    if start < end {
                        ranges.push(ViewRange {
                            start: start.into(),
                            length: end - start,
                            is_in_tree: true,
                        });
                    }
                });
            };
            let subtree = &subtrees[index as usize];
            let ordinals = (range.start >> 16) as u32..((range.end - 1) >> 16) as u32 + 1;
            let cursor = &mut deletion_cursors[subtree.patch as usize];
            for (piece, ordinal) in self
                .pieces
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
                        is_in_tree: false,
                    })
                });
            }
        });
    }
}
