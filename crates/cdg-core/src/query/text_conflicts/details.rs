//! The base and the sides of a conflict.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use cdg_delta::{ConflictRecord, FileId};
use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use super::later_edits::ConflictSides;
use super::line_breaks::LineBreaks;
use super::side_texts::read_ancestor_texts;
use crate::query::merge_sides::intersect_clocks;
use crate::{Conflict, Document, Result, Source, Unit};

/// Lines count from 1. They and the texts are set only for an overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ConflictDetail {
    pub line: Option<usize>,
    /// The conflicting lines as they merged.
    pub merged: Option<String>,
    /// Those lines in the common ancestors of the sides.
    pub base: Option<String>,
    pub sides: Vec<ConflictSide>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ConflictSide {
    /// The side's last conflicting delta.
    pub delta: DeltaId,
    /// The cause of its last edit of a line that another side changed too, or else of `delta`.
    pub message: DeltaId,
    pub author: Arc<str>,
    pub branch: Arc<str>,
    /// The number of the first line in the side's version: `delta`, and what both merged versions have.
    pub line: Option<usize>,
    /// Its lines in that version, with the edits of them that no side's version has.
    pub text: Option<String>,
}

impl<S: Source> Document<S> {
    /// Describes `conflict`, which was listed at `version` in `unit`.
    pub fn describe_conflict(
        &mut self,
        version: &[DeltaId],
        conflict: &Conflict,
        unit: Unit,
    ) -> Result<ConflictDetail> {
        Ok(self
            .describe_conflicts(version, std::slice::from_ref(conflict), unit)?
            .remove(0))
    }

    /// As [`Self::describe_conflict`]. Consecutive conflicts of one file share the counting of its lines.
    pub fn describe_conflicts(
        &mut self,
        version: &[DeltaId],
        conflicts: &[Conflict],
        unit: Unit,
    ) -> Result<Vec<ConflictDetail>> {
        self.build_conflict_details(version, conflicts, unit, false)
    }

    /// With `joins_sides`, the sides of an overlap are those of [`Self::group_sides`].
    pub(super) fn build_conflict_details(
        &mut self,
        version: &[DeltaId],
        conflicts: &[Conflict],
        unit: Unit,
        joins_sides: bool,
    ) -> Result<Vec<ConflictDetail>> {
        let mut ids = Vec::from_iter(
            conflicts
                .iter()
                .flat_map(|conflict| conflict.edits.iter().copied()),
        );
        self.sort_for_reading(&mut ids);
        let mut sides = FxHashMap::default();
        for delta in ids {
            let header = self.get_run_structure(delta)?;
            let side = ConflictSide {
                delta,
                message: self.index.get_cause(delta),
                author: header.author,
                branch: header.branch,
                line: None,
                text: None,
            };
            sides.insert(delta, side);
        }
        let mut details = Vec::new();
        let is_same_text = |left: &Conflict, right: &Conflict| {
            (&left.path, left.offset.is_some()) == (&right.path, right.offset.is_some())
        };
        for group in conflicts.chunk_by(is_same_text) {
            let group_details = Vec::from_iter(group.iter().map(|conflict| {
                let deltas = match conflict.offset {
                    Some(_) => &conflict.deltas[..],
                    None => &conflict.edits,
                };
                ConflictDetail {
                    sides: (deltas.iter().zip(&conflict.edits))
                        .map(|(&delta, edit)| ConflictSide {
                            delta,
                            ..sides[edit].clone()
                        })
                        .collect(),
                    ..ConflictDetail::default()
                }
            }));
            details.extend(match group[0].offset {
                Some(_) => {
                    self.add_conflict_texts(version, group, group_details, unit, joins_sides)?
                }
                None => group_details,
            });
        }
        Ok(details)
    }

    /// Finds the first record in `clock` with conflicts of `file` whose merge brought `deltas` together.
    fn find_joining_merge(
        &self,
        file: FileId,
        clock: Clock,
        deltas: &[DeltaId],
    ) -> Option<(DeltaId, Arc<ConflictRecord>)> {
        let graph = &self.index.graph;
        let contains_deltas = |tips: &[DeltaId]| {
            (deltas.iter()).all(|&delta| tips.iter().any(|&tip| graph.is_ancestor(delta, tip)))
        };
        let records = self.index.files.find_record(file)?.conflict_records.iter();
        let records = records.filter(|(id, record)| {
            !record.regions.is_empty()
                && graph.includes(clock, *id)
                && contains_deltas(&[*id])
                && record.sides.iter().all(|side| {
                    side.iter().all(|&tip| graph.is_ancestor(tip, *id)) && !contains_deltas(side)
                })
        });
        records
            .min_by_key(|(id, _)| self.index.get_order_key(*id))
            .cloned()
    }

    /// Lists the deltas that are in a conflict of `file` in one of the versions of the merge `record`.
    fn list_conflicting_deltas(
        &mut self,
        file: FileId,
        record: &ConflictRecord,
    ) -> Result<FxHashSet<DeltaId>> {
        let mut deltas = FxHashSet::default();
        for version in &record.sides {
            if let Some(entry) = self.find_entry(version, file)? {
                for conflict in
                    self.list_conflicts(version, Some(&entry.path), None, Unit::Scalar)?
                {
                    deltas.extend(conflict.deltas.iter());
                }
            }
        }
        Ok(deltas)
    }

    /// Groups the deltas of `sides`, in order. Those that only one version of the merge `record` has
    /// are one group, apart from the `conflicting_deltas` of that version.
    fn group_sides(
        &self,
        record: &ConflictRecord,
        sides: &[ConflictSide],
        conflicting_deltas: &FxHashSet<DeltaId>,
    ) -> Vec<Vec<DeltaId>> {
        let (mut groups, mut indexes) = (vec![Vec::new(); sides.len()], [None; 2]);
        for (mut index, &ConflictSide { delta, .. }) in sides.iter().enumerate() {
            let [is_in_target, is_in_source] = (record.sides.each_ref()).map(|version| {
                version
                    .iter()
                    .any(|&tip| self.index.graph.is_ancestor(delta, tip))
            });
            if is_in_target != is_in_source && !conflicting_deltas.contains(&delta) {
                index = *indexes[usize::from(is_in_source)].get_or_insert(index);
            }
            groups[index].push(delta);
        }
        groups.retain(|group| !group.is_empty());
        groups
    }

    /// Returns `details` with the lines and the texts of `overlaps`, which are in one file.
    fn add_conflict_texts(
        &mut self,
        version: &[DeltaId],
        overlaps: &[Conflict],
        mut details: Vec<ConflictDetail>,
        unit: Unit,
        joins_sides: bool,
    ) -> Result<Vec<ConflictDetail>> {
        let (clock, state) = self.open_text_file(version, &overlaps[0].path)?;
        let (mut ancestor_lists, mut merge_bases) = (Vec::new(), FxHashMap::default());
        let mut conflicting_deltas = FxHashMap::default();
        for (overlap, detail) in overlaps.iter().zip(&mut details) {
            let mut groups = Vec::from_iter(overlap.deltas.iter().map(|&delta| vec![delta]));
            let mut merge_base = Clock::default();
            if let Some((id, record)) =
                self.find_joining_merge(state.entry.file, clock, &overlap.deltas)
            {
                if joins_sides && groups.len() > 2 {
                    let branch = self.get_run_structure(id)?.branch;
                    detail.sides.sort_by_key(|side| side.branch != branch);
                    let deltas = match conflicting_deltas.entry(id) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            entry.insert(self.list_conflicting_deltas(state.entry.file, &record)?)
                        }
                    };
                    groups = self.group_sides(&record, &detail.sides, deltas);
                    (detail.sides).retain(|side| groups.iter().any(|group| group[0] == side.delta));
                }
                merge_base = match merge_bases.entry(id) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        let clocks = [
                            self.get_clock(&record.sides[0])?,
                            self.get_clock(&record.sides[1])?,
                        ];
                        *entry.insert(intersect_clocks(&mut self.index.graph, &clocks)?)
                    }
                };
            }
            // A side's last edit may precede edits that both merged versions have.
            // A further side that they both have is there to show text which those edits have deleted.
            let mut get_clock = |deltas: &[DeltaId]| {
                let (clock, graph) = (self.get_clock(deltas)?, &mut self.index.graph);
                let is_earlier = overlap.deltas.len() > 2
                    && deltas.iter().all(|&id| graph.includes(merge_base, id));
                Ok(match is_earlier {
                    true => clock,
                    false => graph.join_clocks(clock, merge_base),
                })
            };
            let union_clock = get_clock(&overlap.deltas)?;
            let clocks = groups.iter().map(|group| get_clock(group));
            let mut clocks = clocks.collect::<Result<Vec<_>>>()?;
            clocks.insert(0, intersect_clocks(&mut self.index.graph, &clocks)?);
            ancestor_lists.push((groups, clocks, union_clock));
        }
        self.map_weave(&state, &[clock], |index, weave, offsets| {
            let (graph, mut details) = (&index.graph, details.clone());
            let offsets = offsets.get_map(weave, graph, clock, unit)?;
            let ranges = overlaps.iter().map(|overlap| {
                offsets.convert_to_scalars(overlap.offset.unwrap_or(0), overlap.length.unwrap_or(0))
            });
            let ranges = ranges.collect::<Result<Vec<_>>>()?;
            let end = ranges.iter().map(|range| range.start).max().unwrap_or(0);
            let line_breaks = LineBreaks::read(weave, graph, clock, end)?;
            let record = index.files.find_record(state.entry.file);
            let is_merge_edit = |id| {
                record
                    .is_some_and(|file| file.list_writing_merges(graph, clock, id).next().is_some())
            };
            for ((detail, range), (deltas, ancestors, union_clock)) in
                details.iter_mut().zip(ranges).zip(&ancestor_lists)
            {
                let mut texts =
                    read_ancestor_texts(weave, graph, clock, range.clone(), ancestors)?.into_iter();
                detail.base = texts.next();
                let sides = ConflictSides {
                    graph,
                    deltas,
                    clocks: &ancestors[1..],
                    union_clock: *union_clock,
                    is_merge_edit: &is_merge_edit,
                };
                let edited_texts = sides.read_edited_texts(weave, clock, range.clone())?;
                let mut texts = edited_texts.map_or(texts, Vec::into_iter);
                for (side, &side_clock) in detail.sides.iter_mut().zip(&ancestors[1..]) {
                    side.line = Some(line_breaks.count_before(graph, side_clock, range.start) + 1);
                    side.text = texts.next();
                }
                detail.line = Some(line_breaks.count_before(graph, clock, range.start) + 1);
                detail.merged = Some(weave.read_range(graph, clock, range)?);
            }
            Ok(details)
        })
    }
}
