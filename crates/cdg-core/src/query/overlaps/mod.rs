//! Finds the regions of one file where concurrent splices overlap.
//!
//! Everything is measured in the visible offsets of the version, where a tombstone is a point. The
//! *extent* of a deletion runs from its first tombstone to its last. A character that is visible
//! inside an extent is either a descendant of the deletion or concurrent with it.
//!
//! 1. Each character with several deleters, and each deletion with concurrent text in its extent,
//!    is an overlap, unless an edit that touches it descends from all of its sides.
//! 2. Overlaps that touch are joined into a region.
//! 3. Fugue puts replacement text before the tombstones it replaces, so each region grows to the
//!    left over text that descends from one of its deletions. It is checked and joined again.

mod insertions;

use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use cdg_text::{Deleter, Fragment, Span, Weave};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use self::insertions::find_insertion_overlaps;
use super::merge_sides::MergeSides;
use crate::Result;

/// Up to this many deletions at one offset cost less to keep than to deduplicate.
const MAX_UNSORTED_DELETION_COUNT: usize = 64;

/// A closed interval of visible offsets.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Extent {
    pub start: u32,
    pub end: u32,
}

pub(super) struct Overlap {
    pub extent: Extent,
    /// The conflicting deltas. An ID may repeat.
    pub sides: Vec<DeltaId>,
    /// Those of `sides` that conflict by deleting.
    deletions: Vec<DeltaId>,
}

/// Consecutive tombstones with more than one deleter.
struct SharedDeletion {
    offset: u32,
    length: u32,
    deleters: SmallVec<[Deleter; 2]>,
}

/// The edits of one version of a file, by visible offset.
struct EditMap<'a> {
    graph: &'a Graph,
    merge: Option<MergeSides>,
    resolutions: &'a [DeltaId],
    visible_spans: Vec<(u32, Span)>,
    /// In a merge, the offsets of the visible spans with text that the target lacks.
    source_span_offsets: Vec<u32>,
    /// At least each actor's latest deletion at each offset.
    deletions: Vec<(u32, DeltaId)>,
    /// The causally maximal edits that touch each extent seen so far.
    latest_edits: FxHashMap<Extent, Frontier>,
    /// The causally maximal edits of the whole file, and those of them that have seen each actor.
    file_tips: Option<Frontier>,
    tips_by_actor: FxHashMap<ActorId, Vec<DeltaId>>,
    /// Overlaps that share a deletion, or an inserted character, end up in one region. So only the
    /// first of them lists it: with 300 forks, each could be in 300 overlaps.
    listed_deletions: FxHashSet<DeltaId>,
}

fn get_deleter_at(deleter: &Deleter, index: u32) -> DeltaId {
    DeltaId::new(
        deleter.id.actor,
        deleter
            .id
            .sequence
            .wrapping_add(index.wrapping_mul(deleter.step as u32)),
    )
}

fn get_origin_at(span: &Span, index: u32) -> Option<DeltaId> {
    span.origin.map(|origin| {
        if span.is_typed {
            origin.advance_by(index)
        } else {
            origin
        }
    })
}

/// Keeps the last delta of each actor, which descends from the others.
fn retain_latest(ids: &mut Vec<DeltaId>) {
    ids.sort_unstable_by(|first, second| second.cmp(first));
    ids.dedup_by_key(|id| id.actor);
}

/// Returns whether one of `candidates` descends from all `sides`.
pub(super) fn has_common_descendant(
    graph: &Graph,
    sides: &[DeltaId],
    candidates: &[DeltaId],
) -> bool {
    let mut clocks = candidates
        .iter()
        .filter_map(|&id| graph.get_delta_clock(id));
    clocks.any(|clock| sides.iter().all(|&side| graph.includes(clock, side)))
}

/// Lists the uncleared overlaps of the version `clock`, by offset. With `merge`, whose result
/// `clock` is, lists only those between its two sides, and scans only the text around the source's edits.
pub(super) fn find_overlaps(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    merge: Option<MergeSides>,
    resolutions: &[DeltaId],
) -> Result<Vec<Overlap>> {
    let mut edits = EditMap {
        graph,
        merge,
        resolutions,
        visible_spans: Vec::new(),
        source_span_offsets: Vec::new(),
        deletions: Vec::new(),
        latest_edits: FxHashMap::default(),
        file_tips: None,
        tips_by_actor: FxHashMap::default(),
        listed_deletions: FxHashSet::default(),
    };
    let (extents, shared_deletions) = edits.scan_fragments(weave, clock)?;

    let mut deletions: Vec<_> = extents.iter().map(|(&id, &extent)| (id, extent)).collect();
    deletions.sort_unstable_by_key(|(_, extent)| extent.start);
    let mut overlaps = find_insertion_overlaps(&mut edits, &deletions);
    for shared in &shared_deletions {
        edits.check_shared_deletion(shared, &extents, &mut overlaps);
    }
    let mut regions = join_overlaps(overlaps);
    regions.retain_mut(|region| {
        edits.include_replacement_text(region);
        let mut sides = region.sides.clone();
        retain_latest(&mut sides);
        !edits.is_cleared(region.extent, &sides)
    });
    Ok(join_overlaps(regions))
}

fn join_overlaps(mut overlaps: Vec<Overlap>) -> Vec<Overlap> {
    overlaps.sort_unstable_by_key(|overlap| overlap.extent.start);
    overlaps.dedup_by(|next, region| {
        let is_touching = next.extent.start <= region.extent.end;
        if is_touching {
            region.extent.end = region.extent.end.max(next.extent.end);
            region.sides.append(&mut next.sides);
            region.deletions.append(&mut next.deletions);
        }
        is_touching
    });
    overlaps
}

impl EditMap<'_> {
    /// Adds the edits of `weave` at `clock`. Returns the extent of each deletion, unless it is a
    /// point, and the tombstones with several deleters.
    fn scan_fragments(
        &mut self,
        weave: &mut Weave,
        clock: Clock,
    ) -> Result<(FxHashMap<DeltaId, Extent>, Vec<SharedDeletion>)> {
        let (graph, merge) = (self.graph, self.merge);
        let mut extents = FxHashMap::<DeltaId, Extent>::default();
        let mut shared_deletions = Vec::new();
        let (mut offset, mut gap_deletions) = (0, Vec::new());
        let mut deleters = Vec::new();
        let add_fragment =
            |fragment: Fragment<'_>| {
                deleters.clear();
                deleters.extend(fragment.deleters.iter().filter(|deleter| {
                    merge.is_none_or(|merge| merge.is_exclusive(graph, deleter.id))
                }));
                let length = fragment.span.length;
                if fragment.offset != offset {
                    self.add_deletions(offset, &mut gap_deletions);
                    offset = fragment.offset;
                }
                if fragment.deleters.is_empty() {
                    self.add_visible_span(offset, fragment.span);
                } else if deleters.len() > 1 {
                    shared_deletions.push(SharedDeletion {
                        offset,
                        length,
                        deleters: SmallVec::from_slice(&deleters),
                    });
                }
                for deleter in &deleters {
                    // With a step, each delta deleted one character, so its extent is a point.
                    if deleter.step == 0 {
                        extents
                            .entry(deleter.id)
                            .or_insert(Extent {
                                start: offset,
                                end: offset,
                            })
                            .end = offset;
                    }
                    gap_deletions.push(deleter.id.max(get_deleter_at(deleter, length - 1)));
                }
            };
        match merge {
            None => weave.visit_fragments(graph, clock, add_fragment)?,
            Some(merge) => {
                // Text that every exclusive delta saw, and that is still visible, is in none of their extents.
                let roots = merge.list_exclusive_roots(graph);
                let is_boundary = |span: Span| {
                    span.origin.is_none_or(|origin| {
                        roots.iter().all(|&root| graph.is_ancestor(origin, root))
                            && !merge.is_exclusive(graph, origin)
                    })
                };
                weave.visit_changed_fragments(
                    graph,
                    clock,
                    merge.target,
                    is_boundary,
                    add_fragment,
                )?;
            }
        }
        self.add_deletions(offset, &mut gap_deletions);
        let extents: FxHashMap<_, _> = extents
            .into_iter()
            .filter(|(_, extent)| extent.start < extent.end)
            .collect();

        Ok((extents, shared_deletions))
    }

    fn add_visible_span(&mut self, offset: u32, span: Span) {
        self.visible_spans.push((offset, span));
        if let Some((merge, origin)) = self.merge.zip(get_origin_at(&span, span.length - 1))
            && !self.graph.includes(merge.target, origin)
        {
            self.source_span_offsets.push(offset);
        }
    }

    fn add_deletions(&mut self, offset: u32, deletions: &mut Vec<DeltaId>) {
        if deletions.len() > MAX_UNSORTED_DELETION_COUNT {
            retain_latest(deletions);
        }
        self.deletions
            .extend(deletions.drain(..).map(|id| (offset, id)));
    }

    /// Lists the visible spans, clipped to `start..end`, each after its offset.
    fn list_spans(
        &self,
        start: u32,
        end: u32,
    ) -> impl DoubleEndedIterator<Item = (u32, Span)> + ExactSizeIterator {
        let spans = &self.visible_spans[..self
            .visible_spans
            .partition_point(|(offset, _)| *offset < end)];
        let spans = &spans[spans.partition_point(|(offset, span)| offset + span.length <= start)..];
        spans.iter().map(move |(offset, span)| {
            let clipped_start = start.max(*offset);
            let length = end.min(offset + span.length) - clipped_start;
            (
                clipped_start,
                Span {
                    length,
                    origin: get_origin_at(span, clipped_start - offset),
                    ..*span
                },
            )
        })
    }

    fn create_overlap(&mut self, extent: Extent, deletions: &[DeltaId]) -> Overlap {
        let deletions = deletions.iter().copied();
        let deletions: Vec<_> = deletions
            .filter(|&id| self.listed_deletions.insert(id))
            .collect();
        Overlap {
            extent,
            sides: deletions.clone(),
            deletions,
        }
    }

    fn check_shared_deletion(
        &mut self,
        shared: &SharedDeletion,
        extents: &FxHashMap<DeltaId, Extent>,
        overlaps: &mut Vec<Overlap>,
    ) {
        let is_uniform = shared.deleters.iter().all(|deleter| deleter.step == 0);
        for index in 0..if is_uniform { 1 } else { shared.length } {
            let sides: Vec<_> = shared
                .deleters
                .iter()
                .map(|deleter| get_deleter_at(deleter, index))
                .collect();
            let mut extent = Extent {
                start: shared.offset,
                end: shared.offset,
            };
            for other in sides.iter().filter_map(|side| extents.get(side)) {
                extent = Extent {
                    start: extent.start.min(other.start),
                    end: extent.end.max(other.end),
                };
            }
            if !self.is_cleared(extent, &sides) {
                overlaps.push(self.create_overlap(extent, &sides));
            }
        }
    }

    fn include_replacement_text(&self, region: &mut Overlap) {
        // A descendant of any deletion of an actor descends from that actor's first one.
        region.deletions.sort_unstable();
        region.deletions.dedup_by_key(|id| id.actor);
        let is_replacement = |span: &Span, index| {
            get_origin_at(span, index).is_some_and(|origin| {
                // The search starts at the deletion of the text's own actor, which is the likely one.
                let own_index = region
                    .deletions
                    .partition_point(|id| id.actor < origin.actor);
                let (before, after) = region.deletions.split_at(own_index);
                after
                    .iter()
                    .chain(before)
                    .any(|&deletion| self.graph.is_ancestor(deletion, origin))
            })
        };
        for (offset, span) in self.list_spans(0, region.extent.start).rev() {
            if !is_replacement(&span, 0) {
                let indexes = (1..span.length).rev();
                region.extent.start -= indexes
                    .take_while(|&index| is_replacement(&span, index))
                    .count() as u32;
                break;
            }
            region.extent.start = offset;
        }
    }

    /// Returns whether a resolution, or an edit that touches `extent`, descends from all `sides`.
    /// In a merge, an overlap that one version already had counts as cleared.
    fn is_cleared(&mut self, extent: Extent, sides: &[DeltaId]) -> bool {
        if let Some(merge) = self.merge {
            // No delta of either version descends from sides that the merge joins.
            return !merge.joins_deltas(self.graph, sides);
        }
        has_common_descendant(self.graph, sides, self.resolutions)
            || (self.has_descendant_in_file(sides)
                && has_common_descendant(self.graph, sides, self.get_latest_edits(extent)))
    }

    /// Returns the causally maximal edits that touch `extent`.
    fn get_latest_edits(&mut self, extent: Extent) -> &Frontier {
        if !self.latest_edits.contains_key(&extent) {
            self.latest_edits
                .insert(extent, self.find_latest_edits(extent));
        }
        &self.latest_edits[&extent]
    }

    /// Returns whether any edit of the file descends from all `sides`. For unrelated forks this is
    /// much faster than listing the edits of an extent.
    fn has_descendant_in_file(&mut self, sides: &[DeltaId]) -> bool {
        let (graph, actor) = (self.graph, sides[0].actor);
        let whole_file = Extent {
            start: 0,
            end: u32::MAX - 1,
        };
        let file_tips = self
            .file_tips
            .take()
            .unwrap_or_else(|| self.find_latest_edits(whole_file));
        let tips = self.file_tips.insert(file_tips).iter().copied();
        let tips = tips.filter(|&tip| graph.is_ancestor(DeltaId::new(actor, 0), tip));
        let tips = self
            .tips_by_actor
            .entry(actor)
            .or_insert_with(|| tips.collect());
        has_common_descendant(graph, sides, tips)
    }

    fn find_latest_edits(&self, extent: Extent) -> Frontier {
        let start = self
            .deletions
            .partition_point(|(offset, _)| *offset < extent.start);
        let deletions = self.deletions[start..]
            .iter()
            .take_while(|(offset, _)| *offset <= extent.end)
            .map(|(_, id)| *id);
        let spans = self.list_spans(extent.start.saturating_sub(1), extent.end + 1);
        let mut edits = deletions
            .chain(spans.filter_map(|(_, span)| get_origin_at(&span, span.length - 1)))
            .collect();
        retain_latest(&mut edits);
        self.graph.reduce_frontier(&edits)
    }
}
