//! The characters of one file in the union of a merge's sides, deleted ones included.
//!
//! A character's *position* counts the characters before it, visible or not.

use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::Weave;
use rustc_hash::FxHashMap;

use super::excerpts::compute_visible_range;
use super::later_edits::list_edits;
use super::lost_text::find_lost_text;
use crate::Result;
use crate::index::Index;
use crate::query::merge_sides::MergeSides;

/// The index of the union among the texts of a [`CharacterMap`]. The sides have 0 and 1.
pub(super) const UNION: usize = 2;
/// The index of the text that [`find_lost_text`] finds.
pub(super) const LOST: usize = 3;

#[derive(Default)]
pub(in crate::query) struct CharacterMap {
    /// For each text, the first offset and the positions of each range that it shows.
    shown: [Vec<(u32, Range<u32>)>; 4],
    pub(super) lost_text: String,
    /// The sorted positions that a user has deleted.
    user_deletions: Vec<Range<u32>>,
}

impl CharacterMap {
    /// `clock` is the union of `sides`.
    pub fn read(
        index: &Index,
        (file, weave): (FileId, &mut Weave),
        sides: MergeSides,
        clock: Clock,
    ) -> Result<Self> {
        let (graph, mut map, mut position) = (&index.graph, Self::default(), 0);
        let (mut offsets, mut user_edits) = ([0; 3], FxHashMap::default());
        let mut is_by_user = |id: DeltaId| {
            *(user_edits.entry(id)).or_insert_with(|| !index.is_rewrite(file, clock, id))
        };
        weave.visit_fragments(graph, clock, |fragment| {
            for (text, clock) in [sides.target, sides.source, clock].into_iter().enumerate() {
                let get_count = |actor| graph.get_included_count(clock, actor);
                let Range { start, end } = compute_visible_range(&fragment, get_count);
                if start < end {
                    map.shown[text].push((offsets[text], position + start..position + end));
                    offsets[text] += end - start;
                }
            }
            let end = position + fragment.span.length;
            if list_edits(&fragment, 0).1.any(&mut is_by_user) {
                map.user_deletions.push(position..end);
            }
            position = end;
        })?;
        let (lost_ranges, mut offset);
        ((lost_ranges, map.lost_text), offset) = (find_lost_text(index, (file, weave), clock)?, 0);
        for range in lost_ranges {
            map.shown[LOST].push((offset, range.clone()));
            offset += range.len() as u32;
        }
        Ok(map)
    }

    /// Lists the positions of `range` of `text`.
    pub(super) fn list_positions(&self, text: usize, range: Range<u32>) -> Vec<Range<u32>> {
        let shown = &self.shown[text];
        let first = shown.partition_point(|(offset, run)| offset + run.len() as u32 <= range.start);
        let runs = shown[first..].iter();
        let runs = runs.take_while(|(offset, _)| *offset < range.end);
        Vec::from_iter(runs.map(|(offset, run)| {
            let start = run.start + range.start.saturating_sub(*offset);
            start..run.end.min(run.start + (range.end - offset))
        }))
    }

    /// Returns the number of characters that `text` shows before `position`.
    pub(super) fn get_offset(&self, text: usize, position: u32) -> u32 {
        let shown = &self.shown[text];
        let last = shown[..shown.partition_point(|(_, run)| run.start < position)].last();
        last.map_or(0, |(offset, run)| {
            offset + run.end.min(position) - run.start
        })
    }

    /// Lists the positions of the lost text that is in `range` of the union or at its ends.
    pub(super) fn list_lost_positions(
        &self,
        range: Range<u32>,
    ) -> impl Iterator<Item = Range<u32>> {
        let ranges = self.shown[LOST]
            .iter()
            .map(|(_, positions)| positions.clone());
        ranges.filter(move |positions| {
            (range.start..=range.end).contains(&self.get_offset(UNION, positions.start))
        })
    }

    /// Divides `positions` into ranges, each with whether the union shows it.
    pub(super) fn split_by_visibility(&self, positions: Range<u32>) -> Vec<(Range<u32>, bool)> {
        let (mut start, mut parts) = (positions.start, Vec::new());
        let offsets = self.get_offset(UNION, start)..self.get_offset(UNION, positions.end);
        for visible in self.list_positions(UNION, offsets) {
            let hidden = std::mem::replace(&mut start, visible.end)..visible.start;
            parts.extend([(hidden, false), (visible, true)]);
        }
        parts.push((start..positions.end, false));
        parts.retain(|(range, _)| !range.is_empty());
        parts
    }

    pub(super) fn has_user_deletion(&self, positions: &Range<u32>) -> bool {
        let index = (self.user_deletions).partition_point(|range| range.end <= positions.start);
        (self.user_deletions.get(index)).is_some_and(|range| range.start < positions.end)
    }
}
