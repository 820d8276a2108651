//! Finds the lines of one file at which concurrent edits conflict.
//!
//! Edits that a three-way check has compared conflict only in the regions of its record. Any other
//! concurrent edits conflict if they are on the same line or on adjacent lines.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::ConflictRecord;
use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use cdg_text::Weave;
use rustc_hash::FxHashMap;

use super::edit_map::{EditMap, EditSpan, Effect};
use crate::cache::ChunkPart;
use crate::index::FileRecord;
use crate::query::anchors::AnchoredRange;
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, has_common_descendant};
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// The most time between concurrent keystrokes of people who see each other's edits.
const MAX_LIVE_INTERVAL_MS: u64 = 5000;
/// The most deltas of one such person that the other has not received.
const MAX_LIVE_LAG: u32 = 256;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(in crate::query) struct Overlap {
    pub range: Range<u32>,
    /// The causally maximal conflicting deltas.
    pub sides: Frontier,
}

struct Region {
    lines: Range<usize>,
    sides: Vec<DeltaId>,
}

/// What has been loaded of the deltas that may be live typing.
#[derive(Default)]
struct Keystrokes {
    /// `None` for a delta that is not a splice of a single character.
    branches: FxHashMap<DeltaId, Option<Arc<str>>>,
    /// Times are in the transcript, which may be pending. So they are loaded only if they decide.
    times_ms: FxHashMap<DeltaId, u64>,
}

struct CheckedMerge {
    id: DeltaId,
    record: Arc<ConflictRecord>,
    sides: MergeSides,
}

struct OverlapFinder<'a> {
    graph: &'a Graph,
    lines: &'a Lines<'a>,
    edits: &'a EditMap,
    resolutions: &'a [DeltaId],
    merges: &'a [CheckedMerge],
    /// For an actor, each merge in which only the source has some of its deltas.
    merges_by_actor: FxHashMap<ActorId, Vec<MergeSides>>,
    keystrokes: &'a Keystrokes,
    /// The deltas that `keystrokes` lacks. Unless there are none, the result is invalid.
    missing_branches: Vec<DeltaId>,
    missing_times: Vec<DeltaId>,
}

fn reduce_edits(graph: &Graph, mut ids: Vec<DeltaId>) -> Frontier {
    ids.sort_unstable_by(|first, second| second.cmp(first));
    ids.dedup_by_key(|id| id.actor);
    graph.reduce_frontier(&ids)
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
        region.sides = reduce_edits(graph, std::mem::take(&mut region.sides)).to_vec();
    }
    regions
}

fn compute_effects(graph: &Graph, spans: &[EditSpan], sides: MergeSides) -> [Effect; 2] {
    [(sides.target, sides.source), (sides.source, sides.target)]
        .map(|(clock, other_clock)| Effect::compute(graph, spans, clock, other_clock))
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
            effect.ids
        }
    };
    reduce_edits(
        graph,
        effects
            .into_iter()
            .zip(versions)
            .flat_map(list_ids)
            .collect(),
    )
}

/// Returns the effects of both `sides` on a region of a three-way check. A line diff may align a change
/// elsewhere than its splices, so `region` is widened until it has edits of both.
pub(super) fn find_nearest_effects(
    graph: &Graph,
    edits: &EditMap,
    lines: &Lines<'_>,
    region: &Range<usize>,
    sides: MergeSides,
) -> [Effect; 2] {
    let mut margin = 0;
    loop {
        let spans = edits.list_edits(&(region.start.saturating_sub(margin)..region.end + margin));
        let effects = compute_effects(graph, spans, sides);
        if margin > lines.get_count() || effects.iter().all(|effect| !effect.ids.is_empty()) {
            return effects;
        }
        margin = 2 * margin + 1;
    }
}

impl OverlapFinder<'_> {
    fn find_overlaps(&mut self, weave: &mut Weave, clock: Clock) -> Result<Vec<Overlap>> {
        let mut regions = self.find_unchecked_regions();
        regions.append(&mut self.find_recorded_regions(weave, clock)?);
        let convert_region = |region: Region| Overlap {
            range: self.lines.get_range(&region.lines),
            sides: region.sides.into_iter().collect(),
        };
        Ok(join_regions(self.graph, regions)
            .into_iter()
            .map(convert_region)
            .collect())
    }

    fn find_unchecked_regions(&mut self) -> Vec<Region> {
        let mut regions = Vec::new();
        for line in 0..=self.lines.get_count() {
            let spans = self.edits.list_edits(&(line..line));
            if spans.len() > 1 {
                let tips = reduce_edits(self.graph, list_latest_ids(spans));
                if self.has_conflicting_pair(spans, &tips) {
                    regions.push(Region {
                        lines: line..line,
                        sides: tips.to_vec(),
                    });
                }
            }
        }
        let mut min_line = 0;
        for index in 0..regions.len() {
            let max_line = regions
                .get(index + 1)
                .map_or(self.lines.get_count(), |next| next.lines.start);
            let Region { lines, sides } = &mut regions[index];
            while lines.start > min_line && self.is_changed_by_some(lines.start - 1, sides) {
                lines.start -= 1;
            }
            while lines.end < max_line && self.is_changed_by_some(lines.end, sides) {
                lines.end += 1;
            }
            min_line = lines.end;
        }
        let mut regions = join_regions(self.graph, regions);
        regions.retain_mut(|region| {
            let edits = reduce_edits(
                self.graph,
                list_latest_ids(self.edits.list_edits(&region.lines)),
            );
            let is_cleared = has_common_descendant(self.graph, &region.sides, &edits);
            region.sides.extend(edits.iter());
            !is_cleared
        });
        regions
    }

    /// Returns whether `line` has an edit that some of `sides` descend from, but not all.
    fn is_changed_by_some(&self, line: usize, sides: &[DeltaId]) -> bool {
        self.edits.list_line_edits(line).iter().any(|span| {
            let (start, end) = (
                span.get_earliest_id().sequence,
                span.get_latest_id().sequence + 1,
            );
            let clocks = sides
                .iter()
                .filter_map(|&side| self.graph.get_delta_clock(side));
            let mut counts = clocks.map(|clock| {
                self.graph
                    .get_included_count(clock, span.first_id.actor)
                    .clamp(start, end)
            });
            let first_count = counts.next();
            counts.any(|count| Some(count) != first_count)
        })
    }

    /// Returns whether two of `tips`, the causally maximal edits of `spans`, conflict.
    fn has_conflicting_pair(&mut self, spans: &[EditSpan], tips: &[DeltaId]) -> bool {
        let graph = self.graph;
        if tips.len() < 2 || has_common_descendant(graph, tips, self.resolutions) {
            return false;
        }
        // Of tips that made equal deletions, only the first is compared with the others.
        let mut distinct_tips = Vec::new();
        'tips: for &tip in tips {
            for &other in &distinct_tips {
                if has_common_descendant(graph, &[tip, other], self.resolutions)
                    || self.is_checked(tip, other)
                    || self.is_checked(other, tip)
                {
                    continue;
                }
                let [target, source] = [tip, other]
                    .map(|id| graph.get_delta_clock(id).expect("the edit was ingested"));
                let sides = MergeSides { target, source };
                let effects = compute_effects(graph, spans, sides);
                let [first, second] = &effects;
                if !first.has_insertions
                    && !second.has_insertions
                    && first.deletions == second.deletions
                {
                    continue 'tips;
                }
                if !self.is_redundant(tip, first, second)
                    && !self.is_redundant(other, second, first)
                    && !self.is_live_typing(&effects, sides)
                {
                    return true;
                }
            }
            distinct_tips.push(tip);
        }
        false
    }

    /// Returns whether `effect`, which ends with `tip`, is empty or only deletes duplicates that
    /// `other` deletes too.
    fn is_redundant(&self, tip: DeltaId, effect: &Effect, other: &Effect) -> bool {
        let is_shared = |range: &Range<u32>| {
            other
                .deletions
                .iter()
                .any(|other| other.start <= range.start && range.end <= other.end)
        };
        let has_tip = |merge: &CheckedMerge| {
            self.graph.is_ancestor(tip, merge.id) && merge.sides.joins_deltas(self.graph, &[tip])
        };
        effect.ids.is_empty()
            || (!effect.has_insertions
                && effect.deletions.iter().all(is_shared)
                && self.merges.iter().any(has_tip))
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
        if !has_small_lag(first, sides.source)
            || !has_small_lag(second, sides.target)
            || first.deletions.iter().any(is_shared)
        {
            return false;
        }
        let mut branch = None;
        let ids = first.ids.iter().chain(&second.ids);
        for id in ids.clone() {
            let Some(keystroke) = self.keystrokes.branches.get(id) else {
                self.missing_branches.extend(ids);
                return false;
            };
            if keystroke
                .as_ref()
                .is_none_or(|name| *branch.get_or_insert(name) != name)
            {
                return false;
            }
        }
        let (mut min_time_ms, mut max_time_ms) = (u64::MAX, 0);
        for id in ids.clone() {
            let Some(&time_ms) = self.keystrokes.times_ms.get(id) else {
                self.missing_times.extend(ids);
                return false;
            };
            (min_time_ms, max_time_ms) = (min_time_ms.min(time_ms), max_time_ms.max(time_ms));
        }
        branch.is_some() && max_time_ms - min_time_ms <= MAX_LIVE_INTERVAL_MS
    }

    fn find_recorded_regions(&mut self, weave: &mut Weave, clock: Clock) -> Result<Vec<Region>> {
        let graph = self.graph;
        let (mut merges, mut ranges) = (Vec::new(), Vec::new());
        for merge in self
            .merges
            .iter()
            .filter(|merge| !has_common_descendant(graph, &[merge.id], self.resolutions))
        {
            for &(offset, length) in &merge.record.regions {
                merges.push(merge);
                ranges.push(AnchoredRange {
                    delta: merge.id,
                    offset,
                    length,
                });
            }
        }
        let mut regions = Vec::new();
        for (merge, range) in merges
            .into_iter()
            .zip(AnchoredRange::map_ranges(&ranges, weave, graph, clock)?)
        {
            let lines = self.lines.find_lines(&range);
            let spans = self.edits.list_edits(&lines);
            let effects = find_nearest_effects(graph, self.edits, self.lines, &lines, merge.sides);
            if self.is_live_typing(&effects, merge.sides) {
                continue;
            }
            let sides = list_merge_edits(graph, effects, &merge.record.sides).to_vec();
            // The deletions of duplicates precede the record, and clear nothing.
            let mut later_edits = list_latest_ids(spans);
            later_edits.retain(|&id| !graph.is_ancestor(id, merge.id));
            later_edits.extend(self.resolutions);
            if !sides.is_empty() && !has_common_descendant(graph, &sides, &later_edits) {
                regions.push(Region { lines, sides });
            }
        }
        Ok(regions)
    }
}

/// Lists the valid records of `file` in the version `clock`.
fn list_checked_merges(
    graph: &mut Graph,
    file: &FileRecord,
    clock: Clock,
) -> Result<Vec<CheckedMerge>> {
    let mut merges = Vec::new();
    for (id, record) in file.conflict_records.iter().cloned() {
        let [target, source] = &record.sides;
        if graph.includes(clock, id)
            && target
                .iter()
                .chain(source.iter())
                .all(|&tip| graph.is_ancestor(tip, id))
        {
            let sides = MergeSides {
                target: graph.get_clock(target)?,
                source: graph.get_clock(source)?,
            };
            merges.push(CheckedMerge { id, record, sides });
        }
    }
    Ok(merges)
}

impl<S: Source> Document<S> {
    /// Lists, by offset, the overlaps of each of `states`, which are text files with splices.
    pub(in crate::query) fn find_overlaps(
        &mut self,
        states: &[FileState],
        clock: Clock,
    ) -> Result<Vec<Vec<Overlap>>> {
        let mut inputs = FxHashMap::default();
        for state in states {
            let (graph, files) = (&mut self.index.graph, &self.index.files);
            let record = files
                .find_record(state.entry.file)
                .expect("the file has splices");
            let resolutions = Vec::from_iter(
                record
                    .resolutions
                    .list_writes(graph, clock)
                    .iter()
                    .map(|(id, ())| *id),
            );
            inputs.insert(
                record.id,
                (resolutions, list_checked_merges(graph, record, clock)?),
            );
        }
        let mut results = vec![Vec::new(); states.len()];
        let (mut pending_indexes, mut keystrokes) =
            (Vec::from_iter(0..states.len()), Keystrokes::default());
        // Files are scanned in parallel, where no run can be loaded. A scan that needs one is repeated.
        while !pending_indexes.is_empty() {
            let pending_states = pending_indexes
                .iter()
                .map(|&index| states[index].clone())
                .collect();
            let outputs = self.map_text_files(pending_states, clock, |reader| {
                let (resolutions, merges) = &inputs[&reader.state.entry.file];
                let (graph, text) = (&reader.index.graph, reader.read_text()?);
                let (weave, lines) = (reader.get_weave(), &Lines::new(&text));
                let mut finder = OverlapFinder {
                    graph,
                    lines,
                    edits: &EditMap::build(weave, graph, clock, lines)?,
                    resolutions,
                    merges,
                    merges_by_actor: FxHashMap::default(),
                    keystrokes: &keystrokes,
                    missing_branches: Vec::new(),
                    missing_times: Vec::new(),
                };
                Ok((
                    finder.find_overlaps(weave, clock)?,
                    [finder.missing_branches, finder.missing_times],
                ))
            })?;
            let (mut missing_branches, mut missing_times) = (Vec::new(), Vec::new());
            for (index, (overlaps, [branch_ids, time_ids])) in std::mem::take(&mut pending_indexes)
                .into_iter()
                .zip(outputs)
            {
                results[index] = overlaps;
                pending_indexes.extend(branch_ids.first().or(time_ids.first()).map(|_| index));
                missing_branches.extend(branch_ids);
                missing_times.extend(time_ids);
            }
            self.load_keystrokes(missing_branches, ChunkPart::Files, &mut keystrokes)?;
            self.load_keystrokes(missing_times, ChunkPart::Transcript, &mut keystrokes)?;
        }
        Ok(results)
    }

    fn load_keystrokes(
        &mut self,
        mut ids: Vec<DeltaId>,
        part: ChunkPart,
        keystrokes: &mut Keystrokes,
    ) -> Result<()> {
        ids.sort_unstable();
        ids.dedup();
        let mut ids = ids.into_iter().peekable();
        while let Some(&first_id) = ids.peek() {
            let run = self.loader.load_run(&self.index, first_id, part)?;
            for (delta, index) in run.list_deltas().zip(0..) {
                if let Some(id) = ids.next_if_eq(&run.header.id.advance_by(index)) {
                    let size = delta.splice.delete_count as usize
                        + delta.splice.text.chars().take(2).count();
                    let branch = (size == 1).then(|| run.header.branch.clone());
                    keystrokes.branches.insert(id, branch);
                    if part == ChunkPart::Transcript {
                        keystrokes.times_ms.insert(id, delta.time_ms);
                    }
                }
            }
        }
        Ok(())
    }
}
