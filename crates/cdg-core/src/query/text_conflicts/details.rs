//! The base and the sides of a conflict.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use cdg_delta::{ConflictRecord, FileId};
use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashMap;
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
                ConflictDetail {
                    sides: (conflict.deltas.iter().zip(&conflict.edits))
                        .map(|(&delta, edit)| ConflictSide {
                            delta,
                            ..sides[edit].clone()
                        })
                        .collect(),
                    ..ConflictDetail::default()
                }
            }));
            details.extend(match group[0].offset {
                Some(_) => self.add_conflict_texts(version, group, &group_details, unit)?,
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

    /// Returns `details` with the lines and the texts of `overlaps`, which are in one file.
    fn add_conflict_texts(
        &mut self,
        version: &[DeltaId],
        overlaps: &[Conflict],
        details: &[ConflictDetail],
        unit: Unit,
    ) -> Result<Vec<ConflictDetail>> {
        let (clock, state) = self.open_text_file(version, &overlaps[0].path)?;
        let (mut ancestor_lists, mut merge_bases) = (Vec::new(), FxHashMap::default());
        for overlap in overlaps {
            let mut merge_base = Clock::default();
            if let Some((id, record)) =
                self.find_joining_merge(state.entry.file, clock, &overlap.deltas)
            {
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
            let mut get_clock = |deltas: &[DeltaId]| {
                let clock = self.get_clock(deltas)?;
                Ok(self.index.graph.join_clocks(clock, merge_base))
            };
            let union_clock = get_clock(&overlap.deltas)?;
            let clocks = overlap.deltas.iter().map(|&id| get_clock(&[id]));
            let mut clocks = clocks.collect::<Result<Vec<_>>>()?;
            clocks.insert(0, intersect_clocks(&mut self.index.graph, &clocks)?);
            ancestor_lists.push((&overlap.deltas, clocks, union_clock));
        }
        self.map_weave(&state, &[clock], |index, weave, offsets| {
            let (graph, mut details) = (&index.graph, details.to_vec());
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
