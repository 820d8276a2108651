//! Finds the lines of one file at which concurrent edits conflict.
//!
//! Edits that a three-way check has compared conflict only in the regions of its record. Any other
//! concurrent edits conflict if they are on the same line or on adjacent lines.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::ConflictRecord;
use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use super::edit_map::{EditMap, EditSpan, Effect, SpanIndex};
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, has_common_descendant};

/// The most time between concurrent keystrokes of people who see each other's edits.
const MAX_LIVE_INTERVAL_MS: u64 = 5000;
/// The most deltas of one such person that the other has not received.
const MAX_LIVE_LAG: u32 = 256;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(in crate::query) struct Overlap {
    pub range: Range<u32>,
    /// The causally maximal conflicting deltas.
    pub sides: Frontier,
    /// For each of `sides`, its last edit of a mixed line, or else itself.
    pub edits: Vec<DeltaId>,
}

impl Overlap {
    pub(super) fn new(
        graph: &Graph,
        edits: &EditMap,
        lines: &Lines<'_>,
        range: Range<u32>,
        sides: Frontier,
    ) -> Self {
        let mixed_lines = list_mixed_lines(graph, edits, lines.find_lines(&range), &sides);
        let mut ids = Vec::from_iter(mixed_lines.flat_map(|(_, tips)| tips.to_vec()));
        ids.sort_by_cached_key(|&id| (graph.get_depth(id), id));
        let find_edit = |&side: &DeltaId| {
            let key = (graph.get_depth(side), side);
            let earlier = &ids[..ids.partition_point(|&id| (graph.get_depth(id), id) <= key)];
            *(earlier.iter().rfind(|&&id| graph.is_ancestor(id, side))).unwrap_or(&side)
        };
        let edits = sides.iter().map(find_edit).collect();
        Self {
            range,
            sides,
            edits,
        }
    }
}

/// Lists those of `lines` that combine different edits of several `sides`, each with the latest of them.
fn list_mixed_lines(
    graph: &Graph,
    edits: &EditMap,
    lines: Range<usize>,
    sides: &[DeltaId],
) -> impl Iterator<Item = (usize, Frontier)> {
    let get_clock = |id: &DeltaId| graph.get_delta_clock(*id).expect("the edit was ingested");
    lines.filter_map(move |line| {
        let spans = Some(edits.list_line_edits(line)).filter(|spans| spans.len() > 1)?;
        let tips = reduce_edits(graph, list_latest_ids(spans));
        let is_common = |tip: DeltaId| sides.iter().all(|&side| graph.is_ancestor(tip, side));
        let tips = Frontier::from_iter(tips.iter().copied().filter(|&tip| !is_common(tip)));
        let target = get_clock(tips.first()?);
        let spans = &SpanIndex::new(spans, tips.len());
        let is_mixed = tips[1..].iter().map(get_clock).any(|source| {
            let [first, second] = compute_effects(graph, spans, MergeSides { target, source });
            !first.is_part_of(&second) && !second.is_part_of(&first)
        });
        is_mixed.then_some((line, tips))
    })
}

#[derive(PartialEq)]
enum Comparison {
    /// Both only delete the same characters.
    Equal,
    Compatible,
    Conflicting,
}

struct Region {
    lines: Range<usize>,
    sides: Vec<DeltaId>,
}

/// The branch and the time in milliseconds of deltas that may be live typing, or `None` for a delta
/// that is not a splice of a single character.
pub(super) type Keystrokes = FxHashMap<DeltaId, Option<(Arc<str>, u64)>>;

pub(super) struct CheckedMerge {
    pub id: DeltaId,
    pub record: Arc<ConflictRecord>,
    pub sides: MergeSides,
}

pub(super) struct OverlapFinder<'a> {
    pub graph: &'a Graph,
    pub lines: &'a Lines<'a>,
    /// Otherwise `lines` is only the start of the file, and its empty last line stands for the rest.
    pub is_complete: bool,
    pub edits: &'a EditMap,
    pub resolutions: &'a [DeltaId],
    pub merges: &'a [CheckedMerge],
    /// For an actor, each merge in which only the source has some of its deltas.
    pub merges_by_actor: FxHashMap<ActorId, Vec<MergeSides>>,
    /// For an actor, the greatest number of its deltas that both sides of a merge have.
    pub shared_counts: FxHashMap<ActorId, u32>,
    pub keystrokes: &'a Keystrokes,
    /// The deltas that `keystrokes` lacks. Unless there are none, the result is invalid.
    pub missing_keystrokes: &'a mut Vec<DeltaId>,
}

fn reduce_edits(graph: &Graph, mut ids: Vec<DeltaId>) -> Frontier {
    ids.sort_unstable_by(|first, second| second.cmp(first));
    ids.dedup_by_key(|id| id.actor);
    graph.reduce_frontier(&ids)
}

/// As [`reduce_edits`], but keeps the two latest `ids` if one descends from all others. A source that
/// git has reverted can conflict with its own ancestor.
fn reduce_sides(graph: &Graph, mut ids: Vec<DeltaId>) -> Frontier {
    let latest = reduce_edits(graph, ids.clone());
    let &[last] = &latest[..] else { return latest };
    ids.retain(|&id| id != last);
    reduce_edits(graph, ids)
        .iter()
        .copied()
        .chain([last])
        .collect()
}

fn list_latest_ids(spans: &[EditSpan]) -> Vec<DeltaId> {
    spans.iter().map(EditSpan::get_latest_id).collect()
}

fn join_regions(graph: &Graph, mut regions: Vec<Region>) -> Vec<Region> {
    regions.sort_by_key(|region| region.lines.start);
    regions.dedup_by(|next, region| {
        let is_touching = next.lines.start <= region.lines.end;
        if is_touching {
            region.lines.end = region.lines.end.max(next.lines.end);
            region.sides.append(&mut next.sides);
        }
        is_touching
    });
    for region in &mut regions {
        region.sides = reduce_sides(graph, std::mem::take(&mut region.sides)).to_vec();
    }
    regions
}

fn compute_effects(graph: &Graph, spans: &SpanIndex<'_>, sides: MergeSides) -> [Effect; 2] {
    [(sides.target, sides.source), (sides.source, sides.target)]
        .map(|(clock, other_clock)| spans.compute_effect(graph, clock, other_clock))
}

/// Returns the latest edits of both `effects`. A side without any is represented by its version.
pub(super) fn list_merge_edits(
    graph: &Graph,
    effects: [Effect; 2],
    versions: &[Frontier; 2],
) -> Frontier {
    let list_ids = |(effect, version): (Effect, &Frontier)| {
        if effect.ids.is_empty() {
            version.to_vec()
        } else {
            reduce_edits(graph, [effect.ids, effect.hidden_ids].concat()).to_vec()
        }
    };
    reduce_sides(
        graph,
        effects
            .into_iter()
            .zip(versions)
            .flat_map(list_ids)
            .collect(),
    )
}

/// Returns the effects of both `sides` on a region of a three-way check. A line diff may align a change
/// elsewhere than its splices, so `region` is widened until it has edits of both. Also returns its end.
pub(super) fn find_nearest_effects(
    graph: &Graph,
    edits: &EditMap,
    lines: &Lines<'_>,
    region: &Range<usize>,
    sides: MergeSides,
) -> ([Effect; 2], usize) {
    let mut margin = 0;
    loop {
        let spans = edits.list_edits(&(region.start.saturating_sub(margin)..region.end + margin));
        let effects = compute_effects(graph, &SpanIndex::new(spans, 2), sides);
        if margin > lines.get_count() || effects.iter().all(|effect| !effect.ids.is_empty()) {
            return (effects, region.end + margin);
        }
        margin = 2 * margin + 1;
    }
}

impl OverlapFinder<'_> {
    /// Lists the overlaps that the rest of the file cannot change. `recorded_regions` are those of the
    /// unresolved `merges`. `merge_races` have a merge's edit, and a concurrent one of the same text.
    pub fn find_overlaps(
        &mut self,
        recorded_regions: &[(&CheckedMerge, Range<u32>)],
        merge_races: &[(Range<u32>, [DeltaId; 2])],
    ) -> Vec<Overlap> {
        let (mut regions, mut undecided_line) = self.find_unchecked_regions();
        regions.append(&mut self.find_recorded_regions(recorded_regions, &mut undecided_line));
        for (range, sides @ [first, second]) in merge_races {
            let lines = self.lines.find_lines(range);
            if !self.is_complete && lines.end + 1 >= self.lines.get_count() {
                undecided_line = undecided_line.min(lines.start);
            } else if !self.is_settled(*first, *second) && !self.is_corrected(sides, &lines) {
                regions.push(Region {
                    lines,
                    sides: sides.to_vec(),
                });
            }
        }
        let convert_region = |region: Region| {
            let (range, sides) = (
                self.lines.get_range(&region.lines),
                region.sides.into_iter(),
            );
            Overlap::new(self.graph, self.edits, self.lines, range, sides.collect())
        };
        join_regions(self.graph, regions)
            .into_iter()
            .take_while(|region| region.lines.end < undecided_line)
            .map(convert_region)
            .collect()
    }

    /// Also returns the first line that a region of the rest of the file may reach.
    fn find_unchecked_regions(&mut self) -> (Vec<Region>, usize) {
        let (mut regions, line_count) = (Vec::new(), self.lines.get_count());
        let gap_count = if self.is_complete {
            line_count + 1
        } else {
            line_count - 1
        };
        for line in 0..gap_count {
            let spans = self.edits.list_edits(&(line..line));
            if spans.len() > 1 {
                let (sides, lines) = (self.find_conflicting_tips(spans), line..line);
                regions.extend(sides.map(|sides| Region { lines, sides }));
            }
        }
        self.add_mixed_lines(&mut regions, gap_count);
        let mut min_line = 0;
        for index in 0..regions.len() {
            let max_line = regions
                .get(index + 1)
                .map_or(self.lines.get_count(), |next| next.lines.start);
            let Region { lines, sides } = &mut regions[index];
            let clocks = sides
                .iter()
                .filter_map(|&side| self.graph.get_delta_clock(side));
            let sides = &Vec::from_iter(clocks);
            while lines.start > min_line && self.is_changed_by_some(lines.start - 1, sides) {
                lines.start -= 1;
            }
            while lines.end < max_line && self.is_changed_by_some(lines.end, sides) {
                lines.end += 1;
            }
            min_line = lines.end;
        }
        let mut regions = join_regions(self.graph, regions);
        let undecided_line = match self.is_complete {
            true => usize::MAX,
            false => regions.pop().map_or(0, |region| region.lines.start),
        };
        regions.retain(|region| !self.is_corrected(&region.sides, &region.lines));
        for Region { lines, sides } in &mut regions {
            let edits = reduce_edits(self.graph, list_latest_ids(self.edits.list_edits(lines)));
            let mut edits = edits.to_vec();
            edits.retain(|&id| !has_common_descendant(self.graph, sides, &[id]));
            sides.extend(edits);
        }
        (regions, undecided_line)
    }

    /// Adds the conflicting mixed lines beside which `regions` has none of the first `gap_count` gaps,
    /// as after later edits of both adjacent lines.
    fn add_mixed_lines(&mut self, regions: &mut Vec<Region>, gap_count: usize) {
        let gaps = FxHashSet::from_iter(regions.iter().map(|region| region.lines.start));
        for line in 0..gap_count.saturating_sub(1) {
            let (spans, lines) = (self.edits.list_line_edits(line), line..line + 1);
            if spans.len() < 2 || gaps.contains(&lines.start) || gaps.contains(&lines.end) {
                continue;
            }
            if let Some(sides) = self.find_conflicting_tips(spans)
                && list_mixed_lines(self.graph, self.edits, lines.clone(), &sides).count() > 0
            {
                regions.push(Region { lines, sides });
            }
        }
        regions.sort_by_key(|region| region.lines.start);
    }

    /// Returns whether a three-way check wrote the edit `id`.
    fn is_merge_edit(&self, id: DeltaId) -> bool {
        self.merges.iter().any(|merge| {
            id.actor == merge.id.actor
                && id.sequence < merge.id.sequence
                && merge.sides.joins_deltas(self.graph, &[id])
        })
    }

    /// Returns whether one of `ids` descends from all `sides`. The edits of a merge correct nothing.
    fn has_correction(&self, sides: &[DeltaId], mut ids: impl Iterator<Item = DeltaId>) -> bool {
        ids.any(|id| {
            has_common_descendant(self.graph, sides, &[id])
                && !sides.contains(&id)
                && !self.is_merge_edit(id)
        })
    }

    /// Returns whether `lines`, and each mixed one of them, have a correction.
    fn is_corrected(&self, sides: &[DeltaId], lines: &Range<usize>) -> bool {
        let is_correction = |span: &EditSpan| {
            self.has_correction(sides, std::iter::once(span.get_latest_id()))
                && self.edits.was_adjacent(self.graph, span, lines)
        };
        self.edits.list_edits(lines).iter().any(is_correction)
            && list_mixed_lines(self.graph, self.edits, lines.clone(), sides).all(|(line, tips)| {
                let is_later = |&tip: &DeltaId| !has_common_descendant(self.graph, &[tip], sides);
                tips.iter().all(is_later)
                    || self.has_correction(sides, self.edits.list_own_edit_ids(line))
            })
    }

    /// Returns the lines of `overlap` with the adjacent ones that have a correction, if there are such lines.
    pub fn widen_to_corrections(&self, overlap: &Overlap) -> Option<Range<usize>> {
        let has_correction = |&line: &usize| {
            self.has_correction(
                &overlap.sides,
                self.edits
                    .list_line_edits(line)
                    .iter()
                    .map(EditSpan::get_latest_id),
            )
        };
        let lines = self.lines.find_lines(&overlap.range);
        let start = lines.start - (0..lines.start).rev().take_while(has_correction).count();
        let end = lines.end
            + (lines.end..self.lines.get_count())
                .take_while(has_correction)
                .count();
        Some(start..end).filter(|widened| *widened != lines)
    }

    /// Returns whether `line` has an edit that some of `sides` descend from, but not all.
    fn is_changed_by_some(&self, line: usize, sides: &[Clock]) -> bool {
        self.edits.list_line_edits(line).iter().any(|span| {
            let (start, end) = (
                span.get_earliest_id().sequence,
                span.get_latest_id().sequence + 1,
            );
            let mut counts = sides.iter().map(|&clock| {
                self.graph
                    .get_included_count(clock, span.first_id.actor)
                    .clamp(start, end)
            });
            let first_count = counts.next();
            counts.any(|count| Some(count) != first_count)
        })
    }

    /// Returns the causally maximal edits of `spans` if they conflict. A merge's own edit hides no conflict
    /// between the edits that precede it.
    fn find_conflicting_tips(&mut self, spans: &[EditSpan]) -> Option<Vec<DeltaId>> {
        let tips = reduce_edits(self.graph, list_latest_ids(spans));
        if self.has_conflicting_pair(spans, &tips) {
            return Some(tips.to_vec());
        }
        tips.iter().find(|&&tip| self.is_merge_edit(tip))?;
        let mut ids = list_latest_ids(spans);
        ids.retain(|&id| !self.is_merge_edit(id));
        let tips = reduce_edits(self.graph, ids);
        self.has_conflicting_pair(spans, &tips)
            .then(|| tips.to_vec())
    }

    /// Returns whether two of `tips`, the causally maximal edits of `spans`, conflict.
    fn has_conflicting_pair(&mut self, spans: &[EditSpan], tips: &[DeltaId]) -> bool {
        let graph = self.graph;
        if tips.len() < 2 || has_common_descendant(graph, tips, self.resolutions) {
            return false;
        }
        // Of tips that made equal deletions, only the first is compared with the others.
        let (index, mut distinct_tips) = (&SpanIndex::new(spans, tips.len()), Vec::new());
        'tips: for &tip in tips {
            for &other in &distinct_tips {
                match self.compare_edits(index, tip, other) {
                    Comparison::Conflicting => return true,
                    Comparison::Equal => continue 'tips,
                    Comparison::Compatible => {}
                }
            }
            distinct_tips.push(tip);
        }
        // A merge does not check the edits that both of its sides have, and later edits may hide them.
        let shared_edits = spans.iter().filter_map(|span| {
            let last_sequence = self.get_shared_count(span.first_id.actor).checked_sub(1)?;
            let id = span
                .get_latest_id()
                .min(DeltaId::new(span.first_id.actor, last_sequence));
            (span.get_earliest_id() <= id).then_some(id)
        });
        let shared_edits = shared_edits.collect();
        reduce_edits(graph, shared_edits).iter().any(|&other| {
            (tips.iter()).any(|&tip| {
                !graph.is_ancestor(other, tip)
                    && self.compare_edits(index, tip, other) == Comparison::Conflicting
            })
        })
    }

    fn get_shared_count(&mut self, actor: ActorId) -> u32 {
        *self.shared_counts.entry(actor).or_insert_with(|| {
            let get_count = |clock| self.graph.get_included_count(clock, actor);
            let sides = self.merges.iter().map(|merge| merge.sides);
            let counts = sides.map(|sides| get_count(sides.target).min(get_count(sides.source)));
            counts.max().unwrap_or(0)
        })
    }

    /// Returns whether a resolution or a three-way check has seen the concurrent edits `first` and `second`.
    fn is_settled(&mut self, first: DeltaId, second: DeltaId) -> bool {
        has_common_descendant(self.graph, &[first, second], self.resolutions)
            || self.is_checked(first, second)
            || self.is_checked(second, first)
    }

    /// Compares what the concurrent edits `tip` and `other`, with their ancestors, did to `spans`.
    fn compare_edits(&mut self, spans: &SpanIndex<'_>, tip: DeltaId, other: DeltaId) -> Comparison {
        if self.is_settled(tip, other) {
            return Comparison::Compatible;
        }
        let graph = self.graph;
        let [target, source] =
            [tip, other].map(|id| graph.get_delta_clock(id).expect("the edit was ingested"));
        let sides = MergeSides { target, source };
        let effects = compute_effects(graph, spans, sides);
        let [first, second] = &effects;
        if !first.has_insertions && !second.has_insertions && first.deletions == second.deletions {
            Comparison::Equal
        } else if self.is_redundant(tip, first, second)
            || self.is_redundant(other, second, first)
            || self.is_live_typing(&effects, sides)
        {
            Comparison::Compatible
        } else {
            Comparison::Conflicting
        }
    }

    /// Returns whether `effect`, which ends with `tip`, is empty or only deletes duplicates that
    /// `other` deletes too.
    fn is_redundant(&self, tip: DeltaId, effect: &Effect, other: &Effect) -> bool {
        effect.ids.is_empty() || (effect.is_part_of(other) && self.is_merge_edit(tip))
    }

    /// Returns whether a three-way check merged a source with `source_edit` into a target with `target_edit`.
    fn is_checked(&mut self, source_edit: DeltaId, target_edit: DeltaId) -> bool {
        let (graph, actor) = (self.graph, source_edit.actor);
        let has_new_deltas = |sides: &MergeSides| {
            graph.get_included_count(sides.source, actor)
                > graph.get_included_count(sides.target, actor)
        };
        let list_merges = || {
            self.merges
                .iter()
                .map(|merge| merge.sides)
                .filter(has_new_deltas)
                .collect()
        };
        self.merges_by_actor
            .entry(actor)
            .or_insert_with(list_merges)
            .iter()
            .any(|sides| {
                graph.includes(sides.source, source_edit)
                    && graph.includes(sides.target, target_edit)
                    && sides.joins_deltas(graph, &[source_edit, target_edit])
            })
    }

    /// Returns whether `effects` are nearly simultaneous keystrokes on one branch that delete no
    /// character twice.
    fn is_live_typing(&mut self, effects: &[Effect; 2], sides: MergeSides) -> bool {
        let [first, second] = effects;
        let has_small_lag = |effect: &Effect, other_clock| {
            effect.ids.iter().all(|id| {
                id.sequence - self.graph.get_included_count(other_clock, id.actor) < MAX_LIVE_LAG
            })
        };
        let is_shared = |range: &Range<u32>| {
            second
                .deletions
                .iter()
                .any(|other| other.start < range.end && range.start < other.end)
        };
        if first.has_long_edit
            || second.has_long_edit
            || !has_small_lag(first, sides.source)
            || !has_small_lag(second, sides.target)
            || first.deletions.iter().any(is_shared)
        {
            return false;
        }
        let (mut branch, mut min_time_ms, mut max_time_ms) = (None, u64::MAX, 0);
        let ids = first.ids.iter().chain(&second.ids);
        for id in ids.clone() {
            match self.keystrokes.get(id) {
                Some(&Some((ref name, time_ms))) if *branch.get_or_insert(name) == name => {
                    (min_time_ms, max_time_ms) =
                        (min_time_ms.min(time_ms), max_time_ms.max(time_ms))
                }
                Some(_) => return false,
                None => {
                    self.missing_keystrokes.extend(ids);
                    return false;
                }
            }
        }
        branch.is_some() && max_time_ms - min_time_ms <= MAX_LIVE_INTERVAL_MS
    }

    /// Lowers `undecided_line` to the start of each region that depends on the rest of the file.
    fn find_recorded_regions(
        &mut self,
        recorded_regions: &[(&CheckedMerge, Range<u32>)],
        undecided_line: &mut usize,
    ) -> Vec<Region> {
        let (graph, mut regions) = (self.graph, Vec::new());
        for (merge, range) in recorded_regions {
            let lines = self.lines.find_lines(range);
            if lines.start >= *undecided_line {
                continue;
            }
            let (effects, end_line) =
                find_nearest_effects(graph, self.edits, self.lines, &lines, merge.sides);
            if !self.is_complete && end_line + 1 >= self.lines.get_count() {
                *undecided_line = lines.start;
                continue;
            }
            // If the merge has deleted all edits of a side as duplicates, the last ones stand for it.
            let typed_effects = effects.clone().map(|mut effect| {
                if effect.ids.is_empty() {
                    effect.ids = reduce_edits(graph, effect.hidden_ids.clone()).to_vec();
                }
                effect
            });
            if self.is_live_typing(&typed_effects, merge.sides) {
                continue;
            }
            let sides = list_merge_edits(graph, effects, &merge.record.sides).to_vec();
            // What one merged version has done after all sides cannot have decided the merge's conflict, and
            // neither can a user who lacks the text that the merge has added there.
            let is_added = |span: &EditSpan| {
                span.first_id.actor == merge.id.actor
                    && merge.sides.joins_deltas(graph, &[span.first_id])
                    && span.first_id < merge.id
            };
            let has_added_text = (lines.clone()).any(|line| {
                self.edits
                    .list_line_edits(line)
                    .iter()
                    .any(|span| !span.is_deletion() && is_added(span))
            });
            let seen_deltas = match merge.sides.joins_deltas(graph, &sides) && !has_added_text {
                true => &sides[..],
                false => std::slice::from_ref(&merge.id),
            };
            if !sides.is_empty()
                && !has_common_descendant(graph, seen_deltas, self.resolutions)
                && !self.is_corrected(seen_deltas, &lines)
            {
                regions.push(Region { lines, sides });
            }
        }
        regions
    }
}
