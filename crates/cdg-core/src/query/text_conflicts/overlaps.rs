//! Lists the overlaps of files. A page reads only as much of a file's start as it needs.

use std::ops::Range;

use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use cdg_text::{Ancestor, Weave};
use rustc_hash::FxHashMap;

use super::edit_map::EditMap;
use super::lost_lines::list_lost_lines;
use super::lost_text::{list_lost_copies, list_lost_revivals};
use super::overlap_finder::{
    CheckedMerge, Keystrokes, Overlap, OverlapFinder, Race, list_joining_checks,
};
use super::side_texts::read_ancestor_texts;
use crate::cache::ChunkPart;
use crate::index::{FileRecord, Index, is_check_record};
use crate::query::anchors::AnchoredRange;
use crate::query::copies::{RootIndex, list_crossed_deletions};
use crate::query::lines::Lines;
use crate::query::merge_sides::{MergeSides, are_concurrent, has_common_descendant};
use crate::tree::FileState;
use crate::{Document, Error, FileReader, Result, Source};

/// The characters that are scanned first for each overlap, and
/// the factor by which each further scan is longer.
const INITIAL_PREFIX_LENGTH: u32 = 16;
const PREFIX_GROWTH_FACTOR: u32 = 8;
const MAX_LISTED_ACTOR_COUNT: usize = 32;

/// The first overlaps of a file, by offset.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(in crate::query) struct FileOverlaps {
    pub overlaps: Vec<Overlap>,
    /// Whether the file has no others.
    pub is_complete: bool,
    /// Whether a search for [`OverlapQuery::Existence`] has found one that `overlaps` lacks.
    #[serde(skip)]
    has_unlisted_overlap: bool,
}

impl FileOverlaps {
    pub fn has_overlap(&self) -> bool {
        self.has_unlisted_overlap || !self.overlaps.is_empty()
    }
}

/// What a search for the overlaps of a file must return.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::query) enum OverlapQuery {
    /// At least this many overlaps, or all.
    First(usize),
    /// Only [`FileOverlaps::has_overlap`]. The region of the first overlap can be most of the file, and this needs only its start.
    Existence,
}

/// Returns whether a splice or a revival of `file` in `clock` descends from all `sides`.
fn has_later_edit(index: &Index, (file, clock): (&FileRecord, Clock), sides: &[DeltaId]) -> bool {
    let graph = &index.graph;
    let newest = (sides.iter()).max_by_key(|side| graph.get_actor_number(side.actor));
    let &newest = newest.expect("a conflict has sides");
    // A run that precedes `newest` was complete before that arrived, and so were all runs before it in the list.
    let runs = (file.splice_runs.iter().rev().map(|&run| &index.runs[run])).take_while(|run| {
        let last_id = run.get_id().advance_by(run.delta_count - 1);
        last_id == newest || !graph.is_ancestor(last_id, newest)
    });
    (runs.filter_map(|run| index.get_last_included_id(run, clock)))
        .any(|edit| graph.is_ancestor(newest, edit) && has_common_descendant(graph, sides, &[edit]))
}

/// What a version has recorded about the conflicts of one file.
struct ConflictRecords {
    resolutions: Vec<DeltaId>,
    merges: Vec<CheckedMerge>,
    /// As in [`OverlapFinder`].
    merges_by_actor: FxHashMap<ActorId, Vec<usize>>,
    /// The edits of the files that merges have replaced by this one.
    replaced_files: RootIndex,
    /// The overlaps that the writers of [`Self::list_outdated_resolutions`] saw, each anchored at its resolution.
    resolved_regions: Vec<AnchoredRange>,
}

impl ConflictRecords {
    /// Collects the valid records of `file` in the version `clock`.
    fn collect(graph: &mut Graph, file: &FileRecord, clock: Clock) -> Result<Self> {
        let (mut merges, mut merges_by_actor) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        for (id, record) in file.conflict_records.iter().cloned() {
            let [target, source] = &record.sides;
            let mut tips = target.iter().chain(source.iter());
            if graph.includes(clock, id)
                && is_check_record(&record)
                && tips.all(|&tip| graph.is_ancestor(tip, id))
            {
                let sides = MergeSides {
                    target: graph.get_clock(target)?,
                    source: graph.get_clock(source)?,
                };
                let mut actors = Vec::new();
                graph.diff_clocks(
                    sides.target,
                    sides.source,
                    |actor, target_count, source_count| {
                        actors.push(actor);
                        if source_count > target_count {
                            merges_by_actor.entry(actor).or_default().push(merges.len());
                        }
                    },
                );
                // With many actors, the list would save little, and those of all merges would be quadratic.
                let actors = (actors.len() <= MAX_LISTED_ACTOR_COUNT).then(|| actors[..].into());
                merges.push(CheckedMerge {
                    id,
                    record,
                    sides,
                    actors,
                });
            }
        }
        let resolutions = file.resolutions.list_writes(graph, clock);
        Ok(Self {
            resolutions: resolutions.iter().map(|(id, ())| *id).collect(),
            merges,
            merges_by_actor,
            replaced_files: RootIndex::default(),
            resolved_regions: Vec::new(),
        })
    }

    /// Lists the last edit in `clock` of each run of `file` that may have an edit which is concurrent with
    /// `resolution`, and which no check has compared with it.
    fn list_unseen_edits<'a>(
        &'a self,
        index: &'a Index,
        (file, clock): (&'a FileRecord, Clock),
        resolution: DeltaId,
    ) -> impl Iterator<Item = DeltaId> {
        let (graph, runs) = (&index.graph, file.splice_runs.iter().rev());
        let seen = (graph.get_delta_clock(resolution)).expect("the resolution was ingested");
        let list_checks = move |id| {
            list_joining_checks(graph, &self.merges, &self.merges_by_actor, [id, resolution])
        };
        runs.filter_map(move |&run| {
            let run = &index.runs[run];
            let last = index.get_last_included_id(run, clock)?;
            let first = DeltaId::new(last.actor, graph.get_included_count(seen, last.actor))
                .max(run.get_id());
            let is_unseen = first <= last
                && !graph.is_ancestor(resolution, first)
                && !list_checks(first).any(|check| list_checks(last).any(|other| other == check));
            is_unseen.then_some(last)
        })
    }

    /// Lists the resolutions that have not seen a revival. That cancels deletions, so the conflict which they were
    /// part of can no longer be derived at `clock`.
    fn list_outdated_resolutions(
        &self,
        index: &Index,
        (file, clock): (&FileRecord, Clock),
    ) -> Vec<DeltaId> {
        let resolutions = self.resolutions.iter().copied().filter(|&resolution| {
            file.has_restored_text
                && (self.list_unseen_edits(index, (file, clock), resolution))
                    .any(|id| index.revivals.contains_key(&id))
        });
        resolutions.collect()
    }
}

/// Returns the range of each of `regions` in the text at `clock`, which has `text_length` characters.
fn map_regions(
    regions: &[AnchoredRange],
    weave: &mut Weave,
    (graph, clock): (&Graph, Clock),
    text_length: u32,
) -> Result<Vec<Range<u32>>> {
    // The second anchor of an empty region is the character after it.
    let anchors = regions.iter().flat_map(|&region| {
        let next = (region.length == 0).then_some(AnchoredRange {
            length: 1,
            ..region
        });
        std::iter::once(region).chain(next)
    });
    let mut ranges =
        AnchoredRange::map_ranges(&Vec::from_iter(anchors), weave, graph, clock)?.into_iter();
    let mut take_range = || ranges.next().expect("each anchor has a range");
    // An empty region is about deleted text, which may be on either side of a later insertion there.
    Ok(Vec::from_iter(regions.iter().map(|region| {
        let range = take_range();
        match (region.length == 0).then(&mut take_range) {
            Some(next) if next.start < range.start => range.start..text_length,
            Some(next) => range.start..next.start,
            None => range,
        }
    })))
}

/// Lists the lines with a revival that is concurrent with `resolution`, in or beside the `range` that it has resolved.
fn list_unseen_revivals(
    graph: &Graph,
    (edits, lines): (&EditMap, &Lines<'_>),
    resolution: DeltaId,
    range: &Range<u32>,
) -> impl Iterator<Item = Race> {
    let region = lines.find_lines(range);
    let spans = edits
        .list_slots((2 * region.start).saturating_sub(1)..=2 * region.end + 1)
        .iter();
    let revivals = spans.filter(move |span| {
        span.is_revival() && are_concurrent(graph, [span.first_id, resolution])
    });
    revivals.map(move |span| {
        let line = span.slot / 2;
        (
            lines.get_range(&(line..line + 1)),
            [span.first_id, resolution],
        )
            .into()
    })
}

/// Returns whether `selected` of `lines`, the text at `clock`, are as in the version of one of `sides`, or `None`
/// if that depends on the text after `lines`. With `is_complete`, there is none.
fn equals_side(
    weave: &mut Weave,
    (graph, clock): (&Graph, Clock),
    (lines, is_complete): (&Lines<'_>, bool),
    selected: &Range<usize>,
    sides: &[DeltaId],
) -> Result<Option<bool>> {
    let side_clocks = sides.iter().filter_map(|&side| graph.get_delta_clock(side));
    let ancestors = Vec::from_iter([Clock::default()].into_iter().chain(side_clocks));
    let expected = lines.get_text(lines.get_range(selected));
    let mut has_side = |selected: &Range<usize>, is_match: &dyn Fn(&str) -> bool| -> Result<bool> {
        let texts =
            read_ancestor_texts(weave, graph, clock, lines.get_range(selected), &ancestors)?;
        Ok(texts[1..].iter().any(|text| is_match(text)))
    };
    // In a much edited file, `selected` can be most of it, and already the first line differs.
    let is_compatible = |text: &str| expected.starts_with(text) || text.starts_with(expected);
    if selected.len() > 2 && !has_side(&(selected.start..selected.start + 1), &is_compatible)? {
        return Ok(Some(false));
    }
    if !is_complete && selected.end + 1 >= lines.get_count() {
        return Ok(None);
    }
    has_side(selected, &|text| text == expected).map(Some)
}

impl FileReader<'_> {
    /// Lists where a merge has copied or deduplicated text that another writer concurrently deleted or copied,
    /// with those two deltas.
    fn list_merge_races(&mut self, replaced_files: &RootIndex) -> Result<Vec<Race>> {
        let (index, clock, file) = (self.index, self.clock, self.state.entry.file);
        let record = index.files.find_record(file).expect("the file has splices");
        if record.merge_writes.list_editing_records().is_empty() {
            return Ok(Vec::new());
        }
        let crossings =
            list_crossed_deletions(index, (record, self.get_weave()), clock)?.into_iter();
        let mut pairs =
            Vec::from_iter(crossings.map(|crossing| (crossing.range, crossing.deletions)));
        if !record.has_restored_text {
            return Ok(pairs.into_iter().map(Race::from).collect());
        }
        let roots = RootIndex::read(index, (file, self.get_weave()), [clock, Clock::default()])?;
        let copies = (roots.spans.iter()).filter_map(|span| Some((span, span.merge_edit?)));
        let matches = copies.flat_map(|(span, copy)| {
            let deletions = roots
                .list_deletions(span)
                .chain(replaced_files.list_deletions(span))
                .chain(replaced_files.list_removals(span));
            deletions.map(move |(range, deletion)| (range, [copy, deletion]))
        });
        let lost_copies = list_lost_copies(index, (record, self.get_weave()), clock)?.into_iter();
        let lost_copies = lost_copies.chain(list_lost_revivals(index, self.get_weave(), clock)?);
        pairs.extend(lost_copies.map(|(offset, pair)| (offset..offset, pair)));
        pairs.extend(roots.list_double_copies(&index.graph));
        pairs.extend(matches.filter(|(_, pair)| are_concurrent(&index.graph, *pair)));
        Ok(pairs.into_iter().map(Race::from).collect())
    }

    /// Answers `query`. The result is invalid if it adds to `missing_keystrokes`.
    fn find_overlaps(
        &mut self,
        records @ ConflictRecords {
            resolutions,
            merges,
            merges_by_actor,
            replaced_files,
            resolved_regions,
        }: &ConflictRecords,
        keystrokes: &Keystrokes,
        missing_keystrokes: &mut Vec<DeltaId>,
        query: OverlapQuery,
    ) -> Result<FileOverlaps> {
        let (index, clock, length) = (self.index, self.clock, self.get_length()?);
        let graph = &index.graph;
        let record = index.files.find_record(self.state.entry.file);
        let merge_races = self.list_merge_races(replaced_files)?;
        let (weave, mut region_merges, mut anchors) = (self.get_weave(), Vec::new(), Vec::new());
        // Only an edit that is concurrent with a resolution can keep one of the earlier regions open.
        let is_final = |&resolution: &DeltaId| {
            record.is_none_or(|record| {
                (records.list_unseen_edits(index, (record, clock), resolution))
                    .next()
                    .is_none()
            })
        };
        let final_resolutions = Vec::from_iter(resolutions.iter().copied().filter(is_final));
        for merge in merges
            .iter()
            .filter(|merge| !has_common_descendant(graph, &[merge.id], &final_resolutions))
        {
            for &(offset, length) in &merge.record.regions {
                region_merges.push(merge);
                anchors.push(AnchoredRange {
                    delta: merge.id,
                    offset,
                    length,
                });
            }
        }
        let ranges = map_regions(&anchors, weave, (graph, clock), length)?;
        let recorded_regions = Vec::from_iter(region_merges.into_iter().zip(ranges));
        let resolved_ranges = map_regions(resolved_regions, weave, (graph, clock), length)?;
        let limit = match query {
            OverlapQuery::First(count) => count,
            OverlapQuery::Existence => 1,
        };
        // Only an edit that descends from all sides of a region can clear it, and joining regions only adds sides.
        let is_sufficient = &|sides: &[DeltaId]| {
            query == OverlapQuery::Existence
                && record.is_some_and(|record| !has_later_edit(index, (record, clock), sides))
        };
        let mut end = INITIAL_PREFIX_LENGTH
            .saturating_mul(limit.try_into().unwrap_or(u32::MAX))
            .max(1);
        loop {
            let (is_complete, mut text) = (end >= length, weave.read_range(graph, clock, 0..end)?);
            if !is_complete {
                text.truncate(text.rfind('\n').map_or(0, |index| index + 1));
            }
            let lines = &Lines::new(&text);
            let mut edits = EditMap::build(weave, graph, (clock, &Ancestor::default()), lines)?;
            edits.locate_deleted_breaks(weave)?;
            let is_merge_edit =
                &|id| record.is_some_and(|record| record.is_merge_write(graph, clock, id));
            let mut races = list_lost_lines(index, weave, &edits, lines, is_merge_edit)?;
            races.extend(merge_races.iter().cloned());
            for (region, range) in resolved_regions.iter().zip(&resolved_ranges) {
                races.extend(list_unseen_revivals(
                    graph,
                    (&edits, lines),
                    region.delta,
                    range,
                ));
            }
            let mut finder = OverlapFinder {
                graph,
                lines,
                is_complete,
                edits: &edits,
                resolutions,
                merges,
                merges_by_actor,
                is_merge_edit,
                unseen_regions: Vec::new(),
                shared_counts: FxHashMap::default(),
                keystrokes,
                missing_keystrokes,
                is_sufficient,
            };
            let Some(candidates) = finder.find_overlaps(&recorded_regions, &races) else {
                return Ok(FileOverlaps {
                    has_unlisted_overlap: true,
                    ..FileOverlaps::default()
                });
            };
            let mut overlaps = Vec::new();
            for (overlap, widened) in candidates {
                // Restoring a line that one side has deleted is an edit beside the region.
                let is_restored = widened.map(|widened| {
                    equals_side(
                        weave,
                        (graph, clock),
                        (lines, is_complete),
                        &widened,
                        &overlap.sides,
                    )
                });
                match is_restored.transpose()?.unwrap_or(Some(false)) {
                    None => break,
                    Some(true) => {}
                    Some(false) => overlaps.push(overlap),
                }
            }
            if is_complete || overlaps.len() >= limit {
                return Ok(FileOverlaps {
                    overlaps,
                    is_complete,
                    has_unlisted_overlap: false,
                });
            }
            end = end.saturating_mul(PREFIX_GROWTH_FACTOR);
            if end > length / 2 {
                end = length;
            }
        }
    }
}

impl<S: Source> Document<S> {
    pub(in crate::query) fn may_have_overlaps(&self, state: &FileState) -> bool {
        let record = self.index.files.find_record(state.entry.file);
        state.entry.blob.is_none()
            && record.is_some_and(|record| {
                record.has_concurrent_splices || !record.conflict_records.is_empty()
            })
    }

    /// Answers `query` for each of `states`, which are text files with splices.
    pub(in crate::query) fn find_overlaps(
        &mut self,
        states: &[FileState],
        clock: Clock,
        query: OverlapQuery,
    ) -> Result<Vec<FileOverlaps>> {
        let mut records = FxHashMap::default();
        for state in states {
            let (graph, files) = (&mut self.index.graph, &self.index.files);
            let file = files
                .find_record(state.entry.file)
                .expect("the file has splices");
            let mut file_records = ConflictRecords::collect(graph, file, clock)?;
            let resolutions = file_records.list_outdated_resolutions(&self.index, (file, clock));
            let replacements = self.index.list_replacements(file.id, clock);
            let replaced_files =
                Vec::from_iter(replacements.iter().map(|(_, replaced)| replaced.id));
            if !file.merge_writes.list_editing_records().is_empty() {
                self.add_root_edits(
                    &mut file_records.replaced_files,
                    replaced_files,
                    [clock, Clock::default()],
                )?;
            }
            for delta in resolutions {
                let parents = (self.index.graph.get_parent_clock(delta))
                    .expect("the resolution was ingested");
                let files = self.find_overlaps(
                    std::slice::from_ref(state),
                    parents,
                    OverlapQuery::First(usize::MAX),
                )?;
                let ranges = files
                    .into_iter()
                    .flat_map(|file| file.overlaps)
                    .map(|overlap| overlap.range);
                (file_records.resolved_regions).extend(ranges.map(|range| AnchoredRange {
                    delta,
                    offset: range.start,
                    length: range.len() as u32,
                }));
            }
            records.insert(state.entry.file, file_records);
        }
        let mut results = vec![FileOverlaps::default(); states.len()];
        let (mut pending_indexes, mut keystrokes) =
            (Vec::from_iter(0..states.len()), Keystrokes::default());
        // Files are scanned in parallel, where no run can be loaded. A scan that needs one is repeated.
        while !pending_indexes.is_empty() {
            let pending_states = pending_indexes.iter().map(|&index| states[index].clone());
            let outputs = self.map_text_files(pending_states.collect(), clock, |reader| {
                let (records, mut missing_ids) = (&records[&reader.state.entry.file], Vec::new());
                Ok((
                    reader.find_overlaps(records, &keystrokes, &mut missing_ids, query)?,
                    missing_ids,
                ))
            })?;
            let mut missing_ids = Vec::new();
            for (index, (overlaps, ids)) in std::mem::take(&mut pending_indexes)
                .into_iter()
                .zip(outputs)
            {
                results[index] = overlaps;
                pending_indexes.extend(ids.first().map(|_| index));
                missing_ids.extend(ids);
            }
            self.load_keystrokes(missing_ids, &mut keystrokes)?;
        }
        Ok(results)
    }

    fn load_keystrokes(
        &mut self,
        mut ids: Vec<DeltaId>,
        keystrokes: &mut Keystrokes,
    ) -> Result<()> {
        self.sort_for_reading(&mut ids);
        let (mut ids, mut times) = (
            ids.into_iter().peekable(),
            cdg_delta::KeystrokeTimes::default(),
        );
        while let Some(&first_id) = ids.peek() {
            if self.index.revivals.contains_key(&first_id) {
                keystrokes.extend(ids.next().map(|id| (id, None)));
                continue;
            }
            let run = self
                .loader
                .load_run(&self.index, first_id, ChunkPart::Files)?;
            for (splice, index) in run.body.list_splices().zip(0..) {
                let Some(id) = ids.next_if_eq(&run.header.id.advance_by(index)) else {
                    continue;
                };
                let mut keystroke = None;
                if splice.delete_count as usize + splice.text.chars().take(2).count() == 1 {
                    if times.find_time_ms(id).is_none() {
                        times = self.read_keystroke_times(id)?;
                    }
                    let time_ms = times.find_time_ms(id).ok_or(Error::MissingTranscript(id))?;
                    keystroke = Some((run.header.branch.clone(), time_ms));
                }
                keystrokes.insert(id, keystroke);
            }
        }
        Ok(())
    }

    /// Returns the times of the chunk that holds `delta`, or none if they are not stored.
    fn read_keystroke_times(&mut self, delta: DeltaId) -> Result<cdg_delta::KeystrokeTimes> {
        for needs_transcript in [false, true] {
            match (self.loader.source.read_chunk(delta, needs_transcript)?).decode_keystroke_times()
            {
                Err(cdg_delta::DecodeError::MissingTranscript) => {}
                result => return result.map_err(|cause| Error::CorruptChunk { delta, cause }),
            }
        }
        Ok(Default::default())
    }
}
