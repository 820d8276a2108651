//! Finds the lines of one file at which concurrent edits conflict.
//!
//! Edits that a three-way check has compared conflict only in the regions of its record. Any other
//! concurrent edits conflict if they are on the same line or on adjacent lines.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::ConflictRecord;
use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use super::edit_map::{
    DeletedText, EditMap, EditSpan, Effect, SpanIndex, list_deleted_texts, list_latest_ids,
    reduce_edits,
};
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, has_common_descendant};

/// The most time between concurrent keystrokes of people who see each other's edits.
const MAX_LIVE_INTERVAL_MS: u64 = 5000;
/// The most deltas of one such person that the other has not received.
const MAX_LIVE_LAG: u32 = 256;
/// From this many concurrent edits of a line on, one test for live typing precedes those of each pair.
const MIN_TYPIST_COUNT: usize = 3;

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
        let tips = edits.get_line_tips(graph, line);
        let is_common = |tip: DeltaId| sides.iter().all(|&side| graph.is_ancestor(tip, side));
        let tips = Frontier::from_iter(tips.iter().copied().filter(|&tip| !is_common(tip)));
        let target = get_clock(tips.first()?);
        tips.get(1)?;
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
    /// The records from which a correction must descend too, because no side shows what their merges did.
    records: Vec<DeltaId>,
}

/// Two concurrent writes to different copies of one text.
#[derive(Clone)]
pub(super) struct Race {
    pub range: Range<u32>,
    pub sides: [DeltaId; 2],
    /// Whether a check that has merged `sides` ends the conflict. Otherwise only a user does.
    pub is_checkable: bool,
}

impl From<(Range<u32>, [DeltaId; 2])> for Race {
    fn from((range, sides): (Range<u32>, [DeltaId; 2])) -> Self {
        Self {
            range,
            sides,
            is_checkable: true,
        }
    }
}

impl Region {
    fn new(lines: Range<usize>, sides: Vec<DeltaId>) -> Self {
        Self {
            lines,
            sides,
            records: Vec::new(),
        }
    }
}

/// The branch and the time in milliseconds of deltas that may be live typing, or `None` for a delta
/// that is not a splice of a single character.
pub(super) type Keystrokes = FxHashMap<DeltaId, Option<(Arc<str>, u64)>>;

pub(super) struct CheckedMerge {
    pub id: DeltaId,
    pub record: Arc<ConflictRecord>,
    pub sides: MergeSides,
    /// The actors in which `sides` differ, if they are few.
    pub actors: Option<Box<[ActorId]>>,
}

impl CheckedMerge {
    /// Returns the number of deltas of `actor` that both sides have.
    fn count_shared_deltas(&self, graph: &Graph, actor: ActorId) -> u32 {
        let [target, source] =
            (self.sides.get_clocks(0)).map(|clock| graph.get_included_count(clock, actor));
        target.min(source)
    }
}

pub(super) struct OverlapFinder<'a> {
    pub graph: &'a Graph,
    pub lines: &'a Lines<'a>,
    /// Otherwise `lines` is only the start of the file, and its empty last line stands for the rest.
    pub is_complete: bool,
    pub edits: &'a EditMap,
    pub resolutions: &'a [DeltaId],
    pub merges: &'a [CheckedMerge],
    /// For an actor, the index of each merge in which only the source has some of its deltas.
    pub merges_by_actor: &'a FxHashMap<ActorId, Vec<usize>>,
    /// Returns whether a three-way check wrote an edit.
    pub is_merge_edit: &'a dyn Fn(DeltaId) -> bool,
    /// The recorded regions that users have corrected without having the record, each with that record. Those
    /// users saw the conflicts of unchecked edits instead, so the record settles nothing there.
    pub unseen_regions: Vec<(Range<usize>, DeltaId)>,
    /// For an actor, the greatest number of its deltas that both sides of a merge have.
    pub shared_counts: FxHashMap<ActorId, u32>,
    pub keystrokes: &'a Keystrokes,
    /// The deltas that `keystrokes` lacks. Unless there are none, the result is invalid.
    pub missing_keystrokes: &'a mut Vec<DeltaId>,
    /// Returns whether the search ends at a conflict of some sides, whose region is then not computed.
    pub is_sufficient: &'a dyn Fn(&[DeltaId]) -> bool,
}

/// Lists the records of those of `merges` in which each side has another delta of `pair`. `merges_by_actor` is as in
/// [`OverlapFinder`].
pub(super) fn list_joining_checks<'a>(
    graph: &'a Graph,
    merges: &'a [CheckedMerge],
    merges_by_actor: &'a FxHashMap<ActorId, Vec<usize>>,
    [first, second]: [DeltaId; 2],
) -> impl Iterator<Item = DeltaId> + 'a {
    [[first, second], [second, first]].into_iter().flat_map(
        move |pair @ [source_edit, target_edit]| {
            let indexes = merges_by_actor
                .get(&source_edit.actor)
                .into_iter()
                .flatten();
            let checks = indexes.map(|&index| &merges[index]).filter(
                move |CheckedMerge { sides, .. }| {
                    graph.includes(sides.source, source_edit)
                        && graph.includes(sides.target, target_edit)
                        && sides.joins_deltas(graph, &pair)
                },
            );
            checks.map(|merge| merge.id)
        },
    )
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

fn join_regions(graph: &Graph, mut regions: Vec<Region>) -> Vec<Region> {
    regions.sort_by_key(|region| region.lines.start);
    regions.dedup_by(|next, region| {
        let is_touching = next.lines.start <= region.lines.end;
        if is_touching {
            region.lines.end = region.lines.end.max(next.lines.end);
            region.sides.append(&mut next.sides);
            region.records.append(&mut next.records);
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
/// `actors` are those in which `sides` differ, if they are known.
pub(super) fn find_nearest_effects(
    graph: &Graph,
    edits: &EditMap,
    lines: &Lines<'_>,
    region: &Range<usize>,
    (sides, actors): (MergeSides, Option<&[ActorId]>),
) -> ([Effect; 2], usize) {
    let mut margin = 0;
    loop {
        let spans = edits.list_edits(&(region.start.saturating_sub(margin)..region.end + margin));
        let is_relevant = |span: &&EditSpan| actors.is_none_or(|actors| span.has_actor(actors));
        let spans = Vec::from_iter(spans.iter().filter(is_relevant));
        let effects = [0, 1].map(|side| {
            let [clock, other_clock] = sides.get_clocks(side);
            Effect::compute(graph, spans.iter().copied(), clock, other_clock)
        });
        if margin > lines.get_count() || effects.iter().all(|effect| !effect.ids.is_empty()) {
            return (effects, region.end + margin);
        }
        margin = 2 * margin + 1;
    }
}

impl OverlapFinder<'_> {
    /// Lists the overlaps that the rest of the file cannot change. `recorded_regions` are those of the
    /// unresolved `merges`. Each overlap has the result of [`Self::widen_to_corrections`]. Returns `None` at the
    /// first conflict that `is_sufficient`.
    pub fn find_overlaps(
        &mut self,
        recorded_regions: &[(&CheckedMerge, Range<u32>)],
        races: &[Race],
    ) -> Option<Vec<(Overlap, Option<Range<usize>>)>> {
        let (mut recorded_regions, recorded_line) = self.find_recorded_regions(recorded_regions);
        let (mut regions, unchecked_line) = self.find_unchecked_regions(recorded_line)?;
        let mut undecided_line = recorded_line.min(unchecked_line);
        let mut open_parts = Vec::from_iter(
            recorded_regions
                .iter()
                .map(|region| (region.lines.clone(), region.sides.clone())),
        );
        regions.append(&mut recorded_regions);
        for Race {
            range,
            sides,
            is_checkable,
        } in races
        {
            let lines = self.lines.find_lines(range);
            if !self.is_complete && lines.end + 1 >= self.lines.get_count() {
                undecided_line = undecided_line.min(lines.start);
            } else if !self.is_resolved(sides, self.edits.list_edits(&lines))
                && !self.is_corrected(sides, &lines)
            {
                if !is_checkable || !self.is_checked(*sides, None, |_| true) {
                    regions.push(Region::new(lines.clone(), sides.to_vec()));
                }
                open_parts.push((lines, sides.to_vec()));
            }
        }
        // The latest sides of joined regions may lack the text of a race or of a record there, so its own sides stay.
        let mut starts = Vec::from_iter(regions.iter().map(|region| region.lines.start));
        starts.sort_unstable();
        let is_joined = |lines: &Range<usize>| {
            let first = starts.partition_point(|&start| start < lines.start);
            starts.get(first + 1).is_some_and(|&next| next <= lines.end)
        };
        let mut regions = join_regions(self.graph, regions);
        for (lines, sides) in open_parts {
            let first = regions.partition_point(|region| region.lines.end < lines.start);
            let touching = regions[first..].iter_mut();
            for region in touching.take_while(|region| region.lines.start <= lines.end) {
                if is_joined(&region.lines) {
                    region.sides.extend(&sides);
                }
            }
        }
        let convert_region = |region: Region| {
            let (range, widened) = (
                self.lines.get_range(&region.lines),
                self.widen_to_corrections(&region),
            );
            let sides = region.sides.into_iter().collect();
            (
                Overlap::new(self.graph, self.edits, self.lines, range, sides),
                widened,
            )
        };
        let decided = (regions.into_iter()).take_while(|region| region.lines.end < undecided_line);
        Some(decided.map(convert_region).collect())
    }

    /// Examines the gaps before `end_line`. Also returns the first line that a region of the rest of the file may reach.
    fn find_unchecked_regions(&mut self, end_line: usize) -> Option<(Vec<Region>, usize)> {
        let (mut regions, line_count) = (Vec::new(), self.lines.get_count());
        let gap_count = if self.is_complete {
            line_count + 1
        } else {
            end_line.min(line_count - 1)
        };
        for line in 0..gap_count {
            let spans = self.edits.list_edits(&(line..line));
            if spans.len() > 1 {
                let tips = self.edits.list_gap_tips(self.graph, line);
                if let Some(sides) = self.find_conflicting_tips(spans, line, &tips) {
                    if self.missing_keystrokes.is_empty() && (self.is_sufficient)(&sides) {
                        return None;
                    }
                    regions.push(Region::new(line..line, sides));
                }
            }
        }
        self.add_mixed_lines(&mut regions, gap_count);
        let mut min_line = 0;
        for index in 0..regions.len() {
            let max_line = regions
                .get(index + 1)
                .map_or(self.lines.get_count(), |next| next.lines.start);
            let Region { lines, sides, .. } = &mut regions[index];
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
        for Region { lines, sides, .. } in &mut regions {
            let edits = reduce_edits(self.graph, list_latest_ids(self.edits.list_edits(lines)));
            let mut edits = edits.to_vec();
            edits.retain(|&id| !has_common_descendant(self.graph, sides, &[id]));
            sides.extend(edits);
        }
        Some((regions, undecided_line))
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
            let tips = self.edits.get_line_tips(self.graph, line);
            if let Some(sides) = self.find_conflicting_tips(spans, line, tips)
                && list_mixed_lines(self.graph, self.edits, lines.clone(), &sides).count() > 0
            {
                regions.push(Region::new(lines, sides));
            }
        }
        regions.sort_by_key(|region| region.lines.start);
    }

    /// Returns whether one of `ids` descends from all `sides`. The edits of a merge correct nothing.
    fn has_correction(&self, sides: &[DeltaId], mut ids: impl Iterator<Item = DeltaId>) -> bool {
        ids.any(|id| {
            has_common_descendant(self.graph, sides, &[id])
                && !sides.contains(&id)
                && !(self.is_merge_edit)(id)
        })
    }

    fn has_adjacent_correction(&self, sides: &[DeltaId], lines: &Range<usize>) -> bool {
        self.edits.list_edits(lines).iter().any(|span| {
            self.has_correction(sides, std::iter::once(span.get_latest_id()))
                && self.edits.was_adjacent(self.graph, span, lines)
                && !self.deletes_later_neighbor(sides, lines, span)
                && !self.has_unseen_deletion(sides, lines, span.get_latest_id())
                && !self.has_unseen_edit(sides, self.edits.list_edits(lines), span.get_latest_id())
        })
    }

    /// Returns whether `span` only deletes text beside `lines` that was inserted after all `sides`.
    /// That insertion has corrected nothing, so neither does its deletion.
    fn deletes_later_neighbor(
        &self,
        sides: &[DeltaId],
        lines: &Range<usize>,
        span: &EditSpan,
    ) -> bool {
        let is_later = |id| !sides.contains(&id) && has_common_descendant(self.graph, sides, &[id]);
        !lines.is_empty()
            && [2 * lines.start, 2 * lines.end].contains(&span.slot)
            && (0..span.positions.len() as u32).all(|index| {
                span.get_deleted_insertion(index).is_some_and(is_later)
                    || !is_later(span.get_id(index))
            })
    }

    /// Returns whether a user has deleted text within `lines`, concurrently with `correction` and with one of
    /// `sides`. For the writer of `correction`, that text may have separated its edit from the conflict.
    fn has_unseen_deletion(
        &self,
        sides: &[DeltaId],
        lines: &Range<usize>,
        correction: DeltaId,
    ) -> bool {
        let clock = (self.graph.get_delta_clock(correction)).expect("the edit was ingested");
        let spans = self.edits.list_inner_edits(lines).iter();
        spans.filter(|span| span.is_deletion()).any(|span| {
            let actor = span.first_id.actor;
            let unseen = DeltaId::new(actor, self.graph.get_included_count(clock, actor));
            let id = unseen.max(span.get_earliest_id());
            id <= span.get_latest_id()
                && !has_common_descendant(self.graph, sides, &[id])
                && !(self.is_merge_edit)(id)
        })
    }

    /// Returns whether `spans` have an edit that the writer of `decision` has not seen, so that this writer has
    /// decided on another text. An edit does not count if a check has compared it with `decision`, or with each of `sides`
    /// that it lacks.
    fn has_unseen_edit(&self, sides: &[DeltaId], spans: &[EditSpan], decision: DeltaId) -> bool {
        let clock = (self.graph.get_delta_clock(decision)).expect("the decision was ingested");
        spans.iter().any(|span| {
            let actor = span.first_id.actor;
            let unseen = DeltaId::new(actor, self.graph.get_included_count(clock, actor));
            let sequences =
                unseen.max(span.get_earliest_id()).sequence..=span.get_latest_id().sequence;
            (sequences.map(|sequence| DeltaId::new(actor, sequence)))
                .take_while(|&id| !has_common_descendant(self.graph, sides, &[id]))
                .any(|id| {
                    let is_checked = |other| self.is_checked([id, other], None, |_| true);
                    !is_checked(decision)
                        && !(sides.iter())
                            .all(|&side| self.graph.is_ancestor(side, id) || is_checked(side))
                })
        })
    }

    /// Returns whether a resolution has seen `sides`, and the other edits of `spans`.
    fn is_resolved(&self, sides: &[DeltaId], spans: &[EditSpan]) -> bool {
        self.resolutions.iter().any(|&id| {
            has_common_descendant(self.graph, sides, &[id])
                && !self.has_unseen_edit(sides, spans, id)
        })
    }

    /// Returns whether `lines`, and each mixed one of them, have a correction.
    fn is_corrected(&self, sides: &[DeltaId], lines: &Range<usize>) -> bool {
        self.has_adjacent_correction(sides, lines)
            && list_mixed_lines(self.graph, self.edits, lines.clone(), sides).all(|(line, tips)| {
                let is_later = |&tip: &DeltaId| !has_common_descendant(self.graph, &[tip], sides);
                tips.iter().all(is_later)
                    || self.has_correction(sides, self.edits.list_own_edit_ids(line))
            })
    }

    /// Returns the lines of `region` with the adjacent ones that have a correction, if there are such lines.
    fn widen_to_corrections(&self, region: &Region) -> Option<Range<usize>> {
        let seen_deltas = [&region.sides[..], &region.records].concat();
        let has_correction = |&line: &usize| {
            let spans = self.edits.list_line_edits(line).iter();
            self.has_correction(&seen_deltas, spans.map(EditSpan::get_latest_id))
        };
        let lines = self.lines.find_lines(&self.lines.get_range(&region.lines));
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

    /// Returns `tips`, the causally maximal edits of `spans`, if they conflict. A merge's own edit hides no conflict
    /// between the edits that precede it. `spans` are at `line`, or at the gap before it.
    fn find_conflicting_tips(
        &mut self,
        spans: &[EditSpan],
        line: usize,
        tips: &[DeltaId],
    ) -> Option<Vec<DeltaId>> {
        if self.has_conflicting_pair(spans, line, tips) {
            return Some(tips.to_vec());
        }
        tips.iter().find(|&&tip| (self.is_merge_edit)(tip))?;
        let mut ids = list_latest_ids(spans);
        ids.retain(|&id| !(self.is_merge_edit)(id));
        let tips = reduce_edits(self.graph, ids);
        self.has_conflicting_pair(spans, line, &tips)
            .then(|| tips.to_vec())
    }

    /// Returns whether two of `tips`, the causally maximal edits of `spans`, conflict.
    fn has_conflicting_pair(&mut self, spans: &[EditSpan], line: usize, tips: &[DeltaId]) -> bool {
        let graph = self.graph;
        if tips.len() < 2 || self.is_resolved(tips, spans) {
            return false;
        }
        // Of tips that made equal deletions, only the first is compared with the others.
        let (index, mut distinct_tips) = (&SpanIndex::new(spans, tips.len()), Vec::new());
        let missing_count = self.missing_keystrokes.len();
        let deleted_texts =
            match tips.len() == 2 || (self.resolutions.is_empty() && self.merges.is_empty()) {
                true => Vec::new(),
                false => {
                    let tips = FxHashSet::from_iter(tips);
                    list_deleted_texts(spans, |id| tips.contains(&id) && !(self.is_merge_edit)(id))
                }
            };
        // Without the times of the keystrokes, the scan is repeated anyway.
        let is_typed = tips.len() >= MIN_TYPIST_COUNT
            && (self.are_all_live_typing(spans, tips)
                || self.missing_keystrokes.len() > missing_count);
        'tips: for &tip in tips.iter().filter(|_| !is_typed) {
            for &other in &distinct_tips {
                match self.compare_edits(index, line, [tip, other], &deleted_texts) {
                    Comparison::Conflicting => return true,
                    Comparison::Equal => continue 'tips,
                    Comparison::Compatible => {}
                }
            }
            distinct_tips.push(tip);
        }
        // A merge does not check the edits that both of its sides have, and later edits may hide them. That holds
        // for all merges together, and for each one that has checked a pair of `tips`.
        let checks = self.list_checks(tips);
        (std::iter::once(None).chain(checks.into_iter().map(Some))).any(|check| {
            let shared_edits = spans.iter().filter_map(|span| {
                let actor = span.first_id.actor;
                let count = match check {
                    Some(index) => self.merges[index].count_shared_deltas(graph, actor),
                    None => self.get_shared_count(actor),
                };
                let id = (span.get_latest_id()).min(DeltaId::new(actor, count.checked_sub(1)?));
                (span.get_earliest_id() <= id).then_some(id)
            });
            let shared_edits = shared_edits.collect();
            reduce_edits(graph, shared_edits).iter().any(|&other| {
                (tips.iter()).any(|&tip| {
                    !graph.is_ancestor(other, tip)
                        && self.compare_edits(index, line, [tip, other], &[])
                            == Comparison::Conflicting
                })
            })
        })
    }

    /// Lists the indexes of the merges in which each side has one of `tips` that the other lacks.
    fn list_checks(&self, tips: &[DeltaId]) -> Vec<usize> {
        let indexes = tips
            .iter()
            .filter_map(|tip| self.merges_by_actor.get(&tip.actor));
        let mut indexes = Vec::from_iter(indexes.flatten().copied());
        indexes.sort_unstable();
        indexes.dedup();
        indexes.retain(|&index| {
            [0, 1]
                .map(|side| self.merges[index].sides.get_clocks(side))
                .iter()
                .all(|&[own, other]| {
                    (tips.iter()).any(|&tip| {
                        self.graph.includes(own, tip) && !self.graph.includes(other, tip)
                    })
                })
        });
        indexes
    }

    fn get_shared_count(&mut self, actor: ActorId) -> u32 {
        *self.shared_counts.entry(actor).or_insert_with(|| {
            let (length, mut count) = (self.graph.get_actor_length(actor), 0);
            for merge in self.merges.iter().rev() {
                count = count.max(merge.count_shared_deltas(self.graph, actor));
                if count == length {
                    break;
                }
            }
            count
        })
    }

    /// Returns whether a resolution or a three-way check has seen the concurrent edits `pair`, which may be at `line`.
    /// It does not count if it has shown one of `deleted_texts` that neither edit had: it has not seen their current result.
    fn is_settled(
        &self,
        pair: [DeltaId; 2],
        (line, spans): (usize, &[EditSpan]),
        deleted_texts: &[DeletedText],
    ) -> bool {
        let graph = self.graph;
        let is_current = |decision: DeltaId| {
            !deleted_texts.iter().any(|text| {
                graph.is_ancestor(text.insertion, decision)
                    && !has_common_descendant(graph, &[text.insertion], &pair)
                    && !(text.deletions.iter()).any(|&id| graph.is_ancestor(id, decision))
            })
        };
        (self.resolutions.iter()).any(|&id| {
            has_common_descendant(graph, &pair, &[id])
                && is_current(id)
                && !self.has_unseen_edit(&pair, spans, id)
        }) || self.is_checked(pair, Some(line), is_current)
    }

    /// Compares what the concurrent edits `tip` and `other`, with their ancestors, did to `spans`.
    fn compare_edits(
        &mut self,
        spans: &SpanIndex<'_>,
        line: usize,
        [tip, other]: [DeltaId; 2],
        deleted_texts: &[DeletedText],
    ) -> Comparison {
        if self.is_settled([tip, other], (line, spans.spans), deleted_texts) {
            return Comparison::Compatible;
        }
        let graph = self.graph;
        let [target, source] =
            [tip, other].map(|id| graph.get_delta_clock(id).expect("the edit was ingested"));
        let sides = MergeSides { target, source };
        let effects = compute_effects(graph, spans, sides);
        let [first, second] = &effects;
        if !first.has_insertions && !second.has_insertions && first.deletions == second.deletions {
            // A third edit may conflict with the deletion of text that only one of them has had.
            match first.has_hidden_deletions || second.has_hidden_deletions {
                true => Comparison::Compatible,
                false => Comparison::Equal,
            }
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
        effect.ids.is_empty() || (effect.is_part_of(other) && (self.is_merge_edit)(tip))
    }

    /// Returns whether a three-way check that `is_current` has merged the two deltas of `pair`.
    fn is_checked(
        &self,
        pair: [DeltaId; 2],
        line: Option<usize>,
        is_current: impl Fn(DeltaId) -> bool,
    ) -> bool {
        list_joining_checks(self.graph, self.merges, self.merges_by_actor, pair).any(|id| {
            is_current(id)
                && !(self.unseen_regions.iter()).any(|(lines, record)| {
                    *record == id
                        && line.is_some_and(|line| (lines.start..=lines.end).contains(&line))
                })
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
        self.are_simultaneous_keystrokes(first.ids.iter().chain(&second.ids))
    }

    /// Returns true only if each pair of `tips`, the causally maximal edits of `spans`, is live typing there.
    fn are_all_live_typing(&mut self, spans: &[EditSpan], tips: &[DeltaId]) -> bool {
        let graph = self.graph;
        let clocks = Vec::from_iter(tips.iter().filter_map(|&tip| graph.get_delta_clock(tip)));
        let (mut common_counts, mut ids, mut deleted_positions) =
            (FxHashMap::default(), Vec::new(), FxHashSet::default());
        for span in spans {
            let actor = span.first_id.actor;
            let common_count = *common_counts.entry(actor).or_insert_with(|| {
                let mut counts = clocks
                    .iter()
                    .map(|&clock| graph.get_included_count(clock, actor));
                counts
                    .try_fold(u32::MAX, |min, count| (count > 0).then_some(min.min(count)))
                    .unwrap_or(0)
            });
            if span.get_latest_id().sequence < common_count {
                continue;
            }
            for (position, id) in span
                .list_characters()
                .filter(|(_, id)| common_count <= id.sequence)
            {
                if id.sequence - common_count >= MAX_LIVE_LAG
                    || ids.last() == Some(&id)
                    || (span.is_deletion() && !deleted_positions.insert(position))
                {
                    return false;
                }
                ids.push(id);
            }
        }
        self.are_simultaneous_keystrokes(ids.iter())
    }

    /// Returns whether `ids` are keystrokes on one branch within [`MAX_LIVE_INTERVAL_MS`].
    fn are_simultaneous_keystrokes<'b>(
        &mut self,
        ids: impl Iterator<Item = &'b DeltaId> + Clone,
    ) -> bool {
        let (mut branch, mut min_time_ms, mut max_time_ms) = (None, u64::MAX, 0);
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

    /// Returns true only if the region `lines` of `record` is corrected, whatever its sides: the latest edits of each
    /// line follow the record, or combine nothing. Most regions of a long history are, and this test is far cheaper.
    fn is_superseded(&self, record: DeltaId, lines: &Range<usize>) -> bool {
        if !self.is_complete && lines.end + 1 >= self.lines.get_count() {
            return false;
        }
        let (graph, mut corrections) = (self.graph, Vec::new());
        for line in lines.clone() {
            let tips = self.edits.get_line_tips(graph, line);
            if tips.len() > 1 && tips.iter().any(|&tip| graph.is_ancestor(tip, record)) {
                return false;
            }
            corrections.extend(tips.iter().copied());
        }
        let latest = corrections
            .into_iter()
            .max_by_key(|&id| graph.get_depth(id));
        latest.is_some_and(|id| {
            self.has_correction(&[record], std::iter::once(id))
                && !self.has_unseen_deletion(&[record], lines, id)
                && !self.has_unseen_edit(&[record], self.edits.list_edits(lines), id)
        })
    }

    /// Also returns the first line of the regions that depend on the rest of the file.
    fn find_recorded_regions(
        &mut self,
        recorded_regions: &[(&CheckedMerge, Range<u32>)],
    ) -> (Vec<Region>, usize) {
        let (graph, mut regions, mut undecided_line) = (self.graph, Vec::new(), usize::MAX);
        for (merge, range) in recorded_regions {
            let lines = self.lines.find_lines(range);
            if lines.start >= undecided_line {
                continue;
            }
            if self.is_superseded(merge.id, &lines) {
                continue;
            }
            let (effects, end_line) = find_nearest_effects(
                graph,
                self.edits,
                self.lines,
                &lines,
                (merge.sides, merge.actors.as_deref()),
            );
            if !self.is_complete && end_line + 1 >= self.lines.get_count() {
                undecided_line = lines.start;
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
            // neither can a user who lacks the text that this merge has added there, or an earlier one has revived.
            let is_added = |span: &EditSpan| {
                let id = span.first_id;
                (id.actor == merge.id.actor
                    && merge.sides.joins_deltas(graph, &[id])
                    && id < merge.id)
                    || (span.is_revival()
                        && graph.is_ancestor(id, merge.id)
                        && !has_common_descendant(graph, &[id], &sides))
            };
            let has_added_text = (lines.clone()).any(|line| {
                self.edits
                    .list_line_edits(line)
                    .iter()
                    .any(|span| !span.is_deletion() && is_added(span))
            });
            let record = std::slice::from_ref(&merge.id);
            let needs_record = has_added_text || !merge.sides.joins_deltas(graph, &sides);
            let seen_deltas = if needs_record { record } else { &sides };
            let spans = self.edits.list_edits(&lines);
            if sides.is_empty()
                || self.is_resolved(seen_deltas, spans)
                || self.is_resolved(record, spans)
            {
                continue;
            }
            if !self.is_corrected(seen_deltas, &lines) {
                let records = Vec::from_iter(needs_record.then_some(merge.id));
                regions.push(Region {
                    records,
                    ..Region::new(lines, sides)
                });
            } else if !self.has_adjacent_correction(record, &lines) {
                self.unseen_regions.push((lines, merge.id));
            }
        }
        (regions, undecided_line)
    }
}
