//! Finds the deletions that have concurrent text in their extents.
//!
//! When thousands of forks replace one line, each extent holds nearly all of the new text. So a
//! deletion is decided from as few spans as possible, and each span is reported once.

use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::Span;
use rustc_hash::FxHashMap;

use super::{EditMap, Extent, Overlap, get_origin_at};
use crate::query::merge_sides::MergeSides;

/// An edit, for finding those that may descend from two concurrent ones.
struct RankedEdit {
    latest_parent_rank: Option<u32>,
    offset: u32,
    /// Empty for a deletion.
    span: Span,
}

struct InsertionSweep<'a, 'b> {
    edits: &'a mut EditMap<'b>,
    /// The number of spans in the extents so far.
    visited_span_count: usize,
    /// All edits, by descending rank. It is built once the extents have cost as much.
    ranked_edits: Vec<RankedEdit>,
    /// For an edit, the offset up to which it descends from all text of the extents so far.
    included_ends: FxHashMap<DeltaId, u32>,
    /// The text before this offset is reported or passed, except for `unreported`.
    reported_end: u32,
    unreported: Vec<(u32, u32)>,
}

/// Lists the uncleared overlaps of `deletions`, which are sorted by the start of their extents. An
/// overlap omits the sides that an earlier, intersecting one has.
pub(super) fn find_insertion_overlaps(
    edits: &mut EditMap<'_>,
    deletions: &[(DeltaId, Extent)],
) -> Vec<Overlap> {
    let mut sweep = InsertionSweep {
        edits,
        visited_span_count: 0,
        ranked_edits: Vec::new(),
        included_ends: FxHashMap::default(),
        reported_end: 0,
        unreported: Vec::new(),
    };
    let check_deletion = |&(deletion, extent): &(DeltaId, Extent)| {
        let is_overlap = match sweep.edits.merge {
            Some(merge) => sweep.is_joined_overlap(merge, deletion, extent),
            None => sweep.is_uncleared_overlap(deletion, extent),
        };
        is_overlap.then(|| {
            let mut overlap = sweep.edits.create_overlap(extent, &[deletion]);
            overlap
                .sides
                .append(&mut sweep.take_sides(deletion, extent));
            overlap
        })
    };
    deletions.iter().filter_map(check_deletion).collect()
}

/// Lists the deltas of `span` that do not descend from `deletion`. They are a prefix.
fn list_span_sides(graph: &Graph, deletion: DeltaId, span: Span) -> impl Iterator<Item = DeltaId> {
    let origin_count = if span.is_typed { span.length } else { 1 };
    let origins = (0..origin_count).map_while(move |index| get_origin_at(&span, index));
    origins.take_while(move |&origin| !graph.is_ancestor(deletion, origin))
}

impl InsertionSweep<'_, '_> {
    fn list_sides(&self, deletion: DeltaId, start: u32, end: u32) -> impl Iterator<Item = DeltaId> {
        let spans = (start < end).then(|| self.edits.list_spans(start, end));
        spans
            .into_iter()
            .flatten()
            .flat_map(move |(_, span)| list_span_sides(self.edits.graph, deletion, span))
    }

    /// Returns whether `extent` has a side outside the one version of `merge` that has `deletion`.
    fn is_joined_overlap(&self, merge: MergeSides, deletion: DeltaId, extent: Extent) -> bool {
        let graph = self.edits.graph;
        let (mut clock, mut start) = (merge.source, extent.start);
        if graph.includes(merge.target, deletion) {
            let offsets = &self.edits.source_span_offsets;
            let first = offsets.get(offsets.partition_point(|&offset| offset < extent.start));
            (clock, start) = (merge.target, first.copied().unwrap_or(extent.end));
        }
        self.list_sides(deletion, start, extent.end)
            .any(|side| !graph.includes(clock, side))
    }

    fn is_uncleared_overlap(&mut self, deletion: DeltaId, extent: Extent) -> bool {
        let Some(side) = self.list_sides(deletion, extent.start, extent.end).next() else {
            return false;
        };
        let (graph, resolutions) = (self.edits.graph, self.edits.resolutions);
        let candidates = self.list_candidates([deletion, side], extent);
        !resolutions.iter().chain(&candidates).any(|&candidate| {
            graph.get_delta_clock(candidate).is_some_and(|clock| {
                graph.includes(clock, deletion) && graph.includes(clock, side) && {
                    let start = self.skip_included_text(candidate, clock, extent);
                    self.list_sides(deletion, start, extent.end)
                        .all(|side| graph.includes(clock, side))
                }
            })
        })
    }

    /// Returns an offset before which `clock`, that of `candidate`, includes all text of `extent`.
    fn skip_included_text(&mut self, candidate: DeltaId, clock: Clock, extent: Extent) -> u32 {
        let end = self.included_ends.entry(candidate).or_default();
        *end = extent.start.max(*end);
        if *end < extent.end {
            let is_excluded = |(_, span): &(u32, Span)| {
                get_origin_at(span, span.length - 1)
                    .is_some_and(|id| !self.edits.graph.includes(clock, id))
            };
            let excluded = self.edits.list_spans(*end, extent.end).find(is_excluded);
            *end = excluded.map_or(extent.end, |(offset, _)| offset);
        }
        *end
    }

    /// Lists edits that touch `extent`: at least the latest that descend from both concurrent `ids`.
    fn list_candidates(&mut self, ids: [DeltaId; 2], extent: Extent) -> Vec<DeltaId> {
        let span_count = self.edits.list_spans(extent.start, extent.end).len();
        self.visited_span_count += span_count;
        if self.visited_span_count
            > 2 * (self.edits.visible_spans.len() + self.edits.deletions.len())
        {
            if self.ranked_edits.is_empty() {
                self.rank_edits();
            }
            // Such an edit has at least one of the two outside its own segment.
            let ranks = ids.map(|id| self.edits.graph.get_arrival(id).map(|arrival| arrival.rank));
            let count = self
                .ranked_edits
                .partition_point(|edit| edit.latest_parent_rank >= ranks[0].min(ranks[1]));
            if count <= span_count {
                let edits = self.ranked_edits[..count].iter();
                return edits
                    .filter(|edit| {
                        edit.offset <= extent.end && edit.offset + edit.span.length >= extent.start
                    })
                    .filter_map(|edit| {
                        let last_index = edit.span.length.saturating_sub(1);
                        get_origin_at(&edit.span, last_index.min(extent.end - edit.offset))
                    })
                    .collect();
            }
        }
        if !self.edits.has_descendant_in_file(&ids) {
            return Vec::new();
        }
        self.edits.get_latest_edits(extent).to_vec()
    }

    fn rank_edits(&mut self) {
        let deletions = self.edits.deletions.iter().map(|&(offset, id)| {
            (
                offset,
                Span {
                    length: 0,
                    origin: Some(id),
                    is_typed: false,
                },
            )
        });
        let rank_edit = |(offset, span): (u32, Span)| {
            let last_id = get_origin_at(&span, span.length.saturating_sub(1))?;
            let latest_parent_rank = self.edits.graph.get_arrival(last_id)?.latest_parent_rank;
            Some(RankedEdit {
                latest_parent_rank,
                offset,
                span,
            })
        };
        let edits = self.edits.visible_spans.iter().copied().chain(deletions);
        self.ranked_edits = edits.filter_map(rank_edit).collect();
        self.ranked_edits
            .sort_unstable_by_key(|edit| std::cmp::Reverse(edit.latest_parent_rank));
    }

    /// Returns the sides of `deletion` that are not reported yet.
    fn take_sides(&mut self, deletion: DeltaId, extent: Extent) -> Vec<DeltaId> {
        let mut sides = Vec::new();
        let mut ranges = std::mem::take(&mut self.unreported);
        ranges.push((self.reported_end, extent.end));
        self.reported_end = self.reported_end.max(extent.end);
        for (start, end) in ranges {
            let (start, inner_end) = (start.max(extent.start), end.min(extent.end));
            if end > inner_end {
                self.unreported.push((start.max(inner_end), end));
            }
            if start >= inner_end {
                continue;
            }
            for (offset, span) in self.edits.list_spans(start, inner_end) {
                let previous_count = sides.len();
                sides.extend(list_span_sides(self.edits.graph, deletion, span));
                if sides[previous_count..].last().copied() != get_origin_at(&span, span.length - 1)
                {
                    self.unreported.push((offset, offset + span.length));
                }
            }
        }
        sides
    }
}
