//! Finds a line that was inserted twice, concurrently or as a copy, and of which each side of a merge has deleted another
//! copy. Each side has meant to keep one, but the union has none.

use std::ops::Range;

use cdg_delta::split_at_scalar;
use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::excerpts::{Excerpt, MergedText, Replacement, compute_visible_range};
use super::windows::MAX_DISTANCE;
use crate::Result;
use crate::index::Index;
use crate::query::join_ranges;
use crate::query::lines::Lines;
use crate::query::merge_sides::are_concurrent;

/// For each line, the offset and the insertion of each deleted copy.
type DeletedLines = FxHashMap<String, Vec<(u32, DeltaId)>>;

/// Returns the common parts of two sorted lists of ranges. Ranges that only touch have an empty one.
fn intersect_ranges(first: &[Range<u32>], second: &[Range<u32>]) -> Vec<Range<u32>> {
    let parts = first.iter().flat_map(|range| {
        let later = second[second.partition_point(|other| other.end < range.start)..].iter();
        (later.take_while(|other| other.start <= range.end))
            .map(|other| range.start.max(other.start)..range.end.min(other.end))
    });
    parts.collect()
}

/// Lists the sorted ranges of `excerpts` at which the ancestor `ancestor_index` has a line break, or all the text of a
/// line, that the merged text lacks. Each begins at the start of its line, because a concurrent insertion may split a deletion.
pub(super) fn list_line_deletions(excerpts: &[Excerpt], ancestor_index: usize) -> Vec<Range<u32>> {
    let mut ranges = Vec::new();
    for excerpt in excerpts {
        let lines = Lines::with_start(&excerpt.text, excerpt.range.start);
        let is_blank = |range| lines.get_text(range).chars().all(char::is_whitespace);
        for Replacement { range, text } in &excerpt.replacements[ancestor_index] {
            let line_start = lines.get_start(lines.find_line(range.start));
            let is_whole_line = || {
                is_blank(line_start..range.start)
                    && is_blank(range.end..lines.get_start(lines.find_line(range.end) + 1))
            };
            if text.contains('\n') || (!text.is_empty() && is_whole_line()) {
                ranges.push(line_start..range.end);
            }
        }
    }
    join_ranges(&mut ranges);
    ranges
}

impl Index {
    /// Returns the delta of this thread that first wrote the text of `insertion`.
    pub(super) fn find_original(&self, insertion: DeltaId) -> DeltaId {
        let origin = (self.get_attribution(insertion)).and_then(|found| found.origin.as_ref());
        (origin.filter(|origin| origin.thread.is_none()))
            .map_or(insertion, |origin| origin.character.delta)
    }

    /// Returns whether two insertions of one text are concurrent, or copies of one original. A copy stands for its
    /// original too.
    pub(super) fn are_twins(&self, pair: [DeltaId; 2]) -> bool {
        let roots = pair.map(|id| self.find_original(id));
        (pair[0] != pair[1] && roots[0] == roots[1])
            || are_concurrent(&self.graph, pair)
            || (roots != pair && are_concurrent(&self.graph, roots))
    }
}

impl MergedText<'_> {
    /// Lists the lines of the text in `ranges` that `side` shows, and the other side has deleted.
    fn list_deleted_lines(&mut self, side: Clock, ranges: &[Range<u32>]) -> Result<DeletedLines> {
        let (graph, mut parts) = (self.graph, Vec::new());
        for range in ranges {
            self.visit_fragments(range.clone(), |fragment| {
                if let Some(insertion) =
                    (fragment.span.origin).filter(|_| !fragment.deleters.is_empty())
                {
                    let get_count = |actor| graph.get_included_count(side, actor);
                    let Range { start, end } = compute_visible_range(&fragment, get_count);
                    let content = fragment.content_start + start..fragment.content_start + end;
                    parts.extend((start < end).then_some((fragment.offset, insertion, content)));
                }
            })?;
        }
        let content = (self.weave).read_content(parts.iter().map(|(.., range)| range.clone()))?;
        let (mut remaining_text, mut lines) = (&content[..], DeletedLines::default());
        for group in
            parts.chunk_by(|left, right| (left.0, left.1.actor) == (right.0, right.1.actor))
        {
            let length = group.iter().map(|(.., range)| range.len()).sum();
            let (text, rest) =
                split_at_scalar(remaining_text, length).expect("the content has every part");
            remaining_text = rest;
            for line in text.lines().filter(|line| !line.trim().is_empty()) {
                (lines.entry(line.into()).or_default()).push((group[0].0, group[0].1));
            }
        }
        Ok(lines)
    }

    /// Lists the sorted offsets of such copies. `changes` are those of the first side, and `deletions` those of them that
    /// delete lines. A second copy is in the [`Self::find_context`] of `changes`. With `is_balanced`, the second side has
    /// not many more edits.
    pub(super) fn find_crossed_deletions(
        &mut self,
        index: &Index,
        [base, first_side, second_side]: [Clock; 3],
        [changes, deletions]: [&[Range<u32>]; 2],
        is_balanced: bool,
    ) -> Result<Vec<u32>> {
        let first_lines = self.list_deleted_lines(second_side, deletions)?;
        if first_lines.is_empty() {
            return Ok(Vec::new());
        }
        let groups = changes.chunk_by(|left, right| right.start - left.end <= 2 * MAX_DISTANCE);
        let ranges =
            groups.map(|group| self.find_context(base, group[0].start..group[group.len() - 1].end));
        let mut ranges = ranges.collect::<Result<Vec<_>>>()?;
        join_ranges(&mut ranges);
        let edited_ranges = match is_balanced {
            true => intersect_ranges(&ranges, &self.list_edited_ranges(first_side)?),
            false => ranges.clone(),
        };
        let mut crossings = Vec::new();
        for (line, second) in self.list_deleted_lines(first_side, &edited_ranges)? {
            let mut pairs = (first_lines.get(&line).into_iter().flatten())
                .flat_map(|left| second.iter().map(move |right| [*left, *right]));
            let pair = pairs.find(|pair| index.are_twins(pair.map(|(_, id)| id)));
            crossings.extend(pair.map(|pair| (line, pair.map(|(offset, _)| offset))));
        }
        if crossings.is_empty() {
            return Ok(Vec::new());
        }
        let texts =
            (ranges.into_iter()).map(|range| self.weave.read_range(self.graph, self.clock, range));
        let texts = texts.collect::<std::result::Result<Vec<_>, _>>()?;
        let shown_lines = FxHashSet::from_iter(texts.iter().flat_map(|text| text.lines()));
        crossings.retain(|(line, _)| !shown_lines.contains(line.as_str()));
        let mut offsets = Vec::from_iter(crossings.into_iter().flat_map(|(_, offsets)| offsets));
        offsets.sort_unstable();
        Ok(offsets)
    }
}
