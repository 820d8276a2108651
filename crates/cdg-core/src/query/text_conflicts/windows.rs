//! Selects the *windows* of a three-way check: the lines around the changes of one side.
//!
//! A line diff can align a change elsewhere than its splices only across lines that equal others nearby. So a
//! window ends after a few *anchors*: lines that no side has changed, and that are unique there. In text
//! without anchors it ends after a fixed number of the base's line breaks, or at the first proof of a conflict.

use std::ops::Range;

use cdg_graph::Clock;
use cdg_text::Span;
use rustc_hash::FxHashMap;

use super::excerpts::{Excerpt, MergedText, apply_replacements, select_replacements};
use super::three_way::split_lines;
use crate::Result;
use crate::query::join_ranges;
use crate::query::lines::Lines;

/// The anchors on each side of a change.
const CONTEXT_ANCHOR_COUNT: usize = 3;
/// The most lines of the base on each side of a change.
const CONTEXT_LINE_COUNT: usize = 128;
/// The characters that are read first on each side of a change, beyond its length.
const INITIAL_MARGIN: u32 = 256;
const MARGIN_GROWTH_FACTOR: u32 = 6;
/// How much more visible text each further search for a line break reads.
const BLOCK_GROWTH_FACTOR: u32 = 32;
/// The distance in characters up to which an equal change of the other side is found in another line.
pub(super) const MAX_DISTANCE: u32 = 8192;

/// Its range starts and ends at line breaks of the base, or at the ends of the file.
pub(super) struct Window {
    pub range: Range<u32>,
    pub excerpt_index: usize,
    /// If the window is a conflict, the part of its excerpt that has a change of each side. The excerpt may
    /// then lack the rest of the window.
    pub proof: Option<Range<u32>>,
}

/// Where the windows of one excerpt can end. All lists are sorted.
struct Boundaries {
    /// The offsets after the line breaks that the base has too.
    common_starts: Vec<u32>,
    unchanged_lines: Vec<Range<u32>>,
    anchors: Vec<Range<u32>>,
}

impl Boundaries {
    fn new(excerpt: &Excerpt, lines: &Lines<'_>) -> Self {
        let mut insertions = excerpt.replacements[0].iter().peekable();
        let starts = (1..lines.get_count()).map(|line| lines.get_start(line));
        let common_starts = starts.filter(|&start| {
            while insertions.next_if(|next| next.range.end < start).is_some() {}
            (insertions.peek()).is_none_or(|next| start <= next.range.start)
        });
        let base = apply_replacements(lines, &excerpt.range, &excerpt.replacements[0]);
        let mut counts = FxHashMap::<&str, [usize; 2]>::default();
        for (index, text) in [lines.text, &base].into_iter().enumerate() {
            (split_lines(text).into_iter())
                .for_each(|line| counts.entry(line).or_default()[index] += 1);
        }
        let (mut unchanged_lines, mut anchors) = (Vec::new(), Vec::new());
        // The last line has no line break, and the first may lack its start.
        for line in usize::from(excerpt.range.start > 0)..lines.get_count() - 1 {
            let range = lines.get_range(&(line..line + 1));
            let is_unchanged = (excerpt.replacements.iter())
                .all(|list| select_replacements(list, &(range.start..range.end - 1)).is_empty());
            if is_unchanged {
                anchors.extend((counts[lines.get_line(line)] == [1, 1]).then(|| range.clone()));
                unchanged_lines.push(range);
            }
        }
        Self {
            common_starts: common_starts.collect(),
            unchanged_lines,
            anchors,
        }
    }

    /// Returns the start and the end of the window of `change`, where the excerpt has them.
    fn find_window(&self, change: &Range<u32>) -> [Option<u32>; 2] {
        let (starts, anchors) = (&self.common_starts, &self.anchors);
        let line_index = starts.partition_point(|&start| start <= change.start);
        let anchor_index = anchors.partition_point(|anchor| anchor.end <= change.start);
        let start = [
            (line_index.checked_sub(CONTEXT_LINE_COUNT + 1)).map(|index| starts[index]),
            (anchor_index.checked_sub(CONTEXT_ANCHOR_COUNT)).map(|index| anchors[index].start),
        ];
        let line_index = starts.partition_point(|&start| start < change.end);
        let anchor_index = anchors.partition_point(|anchor| anchor.start < change.end);
        let end = [
            starts.get(line_index + CONTEXT_LINE_COUNT).copied(),
            (anchors.get(anchor_index + CONTEXT_ANCHOR_COUNT - 1)).map(|anchor| anchor.end),
        ];
        [
            start.into_iter().flatten().max(),
            end.into_iter().flatten().min(),
        ]
    }

    /// Returns the changed lines of `excerpt` around `change`, up to the nearest unchanged ones.
    fn find_changed_range(&self, excerpt: &Excerpt, change: &Range<u32>) -> Range<u32> {
        let lines = &self.unchanged_lines;
        let before = lines[..lines.partition_point(|line| line.end <= change.start)].last();
        let after = lines[lines.partition_point(|line| line.start < change.end)..].first();
        before.map_or(excerpt.range.start, |line| line.end)
            ..after.map_or(excerpt.range.end, |line| line.start)
    }
}

/// If the base and the sides all differ in `range` of `excerpt`, returns the range from `change` to the nearest
/// change of each side.
fn find_proof(
    (excerpt, lines): (&Excerpt, &Lines<'_>),
    range: &Range<u32>,
    change: &Range<u32>,
) -> Option<Range<u32>> {
    let [base, target, source] =
        [0, 1, 2].map(|index| apply_replacements(lines, range, &excerpt.replacements[index]));
    if base == target || base == source || target == source {
        return None;
    }
    let mut proof = change.clone();
    for replacements in &excerpt.replacements[1..] {
        // The inner end of a replacement may be its only visible or deleted text near `change`.
        let offsets = select_replacements(replacements, range)
            .iter()
            .map(|replacement| {
                (change.start).clamp(replacement.range.start, replacement.range.end)
            });
        let offset = offsets.min_by_key(|offset| offset.abs_diff(change.start))?;
        proof = proof.start.min(offset.saturating_sub(1))..proof.end.max(offset + 1);
    }
    Some(proof.start.max(range.start)..proof.end.min(range.end))
}

impl MergedText<'_> {
    /// Lists the offsets after those line breaks in `range` that `base` has inserted.
    fn list_common_starts(&mut self, base: Clock, range: Range<u32>) -> Result<Vec<u32>> {
        let (graph, mut offset, mut spans) = (self.graph, range.start, Vec::new());
        let is_common = |span: Span, index: u32| {
            let distance = index * u32::from(span.is_typed);
            (span.origin).is_none_or(|id| graph.includes(base, id.advance_by(distance)))
        };
        // If `base` lacks the first character of a span, it lacks all. The text of the spans before and after
        // the remaining ones is not decoded.
        self.weave.visit_spans(graph, self.clock, range, |span| {
            if is_common(span, 0) {
                spans.push((offset, span));
            }
            offset += span.length;
        })?;
        let Some((&(first_offset, _), &(last_offset, last_span))) = spans.first().zip(spans.last())
        else {
            return Ok(Vec::new());
        };
        let range = first_offset..last_offset + last_span.length;
        let text = self.weave.read_range(graph, self.clock, range)?;
        let lines = Lines::with_start(&text, first_offset);
        let mut starts = (1..lines.get_count())
            .map(|line| lines.get_start(line))
            .peekable();
        let mut common_starts = Vec::new();
        for (offset, span) in spans {
            while let Some(start) = starts.next_if(|&start| start <= offset + span.length) {
                if start > offset && is_common(span, start - 1 - offset) {
                    common_starts.push(start);
                }
            }
        }
        Ok(common_starts)
    }

    /// Extends each end of `range` that is an end of `excerpt` to the nearest line break of `base`. It reads
    /// only visible text.
    fn extend_range(
        &mut self,
        base: Clock,
        excerpt: &Excerpt,
        range: &Range<u32>,
    ) -> Result<Range<u32>> {
        let Range { mut start, mut end } = *range;
        // Each read decodes pages of text again, so the blocks grow.
        let get_block_length =
            |distance: u32| MAX_DISTANCE.max(distance.saturating_mul(BLOCK_GROWTH_FACTOR));
        while start > 0 && range.start == excerpt.range.start {
            let block = start.saturating_sub(get_block_length(range.start - start))..start;
            start = block.start;
            if let Some(&common_start) = self.list_common_starts(base, block)?.last() {
                start = common_start;
                break;
            }
        }
        while end < self.length && range.end == excerpt.range.end {
            let block = end..self
                .length
                .min(end.saturating_add(get_block_length(end - range.end)));
            end = block.end;
            if let Some(&common_start) = self.list_common_starts(base, block)?.first() {
                end = common_start;
                break;
            }
        }
        Ok(start..end)
    }

    /// Extends `range` on each side by at least [`MAX_DISTANCE`] characters and [`CONTEXT_LINE_COUNT`] lines of `base`.
    /// It reads only visible text.
    pub(super) fn find_context(&mut self, base: Clock, range: Range<u32>) -> Result<Range<u32>> {
        let (Range { mut start, mut end }, mut line_counts) = (range.clone(), [0; 2]);
        while start > 0 && line_counts[0] <= CONTEXT_LINE_COUNT {
            let block = start.saturating_sub(MAX_DISTANCE.max(range.start - start))..start;
            start = block.start;
            line_counts[0] += self.list_common_starts(base, block)?.len();
        }
        while end < self.length && line_counts[1] <= CONTEXT_LINE_COUNT {
            let block =
                end..(self.length).min(end.saturating_add(MAX_DISTANCE.max(end - range.end)));
            end = block.end;
            line_counts[1] += self.list_common_starts(base, block)?.len();
        }
        Ok(start..end)
    }

    /// Returns the windows of `changes` in `excerpt`. If it is too short for a change, that one's margin grows.
    fn find_windows(
        &mut self,
        base: Clock,
        (excerpt_index, excerpt): (usize, &Excerpt),
        changes: &mut [(Range<u32>, u32)],
    ) -> Result<Option<Vec<Window>>> {
        let lines = Lines::with_start(&excerpt.text, excerpt.range.start);
        let boundaries = Boundaries::new(excerpt, &lines);
        let (mut windows, mut is_complete, mut compared_range) = (Vec::<Window>::new(), true, None);
        for (change, margin) in changes {
            let last_conflict = windows.last().filter(|window| window.proof.is_some());
            if last_conflict.is_some_and(|window| change.end < window.range.end) {
                continue;
            }
            let [start, end] = boundaries.find_window(change);
            let start = start.or((excerpt.range.start == 0).then_some(0));
            let end = end.or((excerpt.range.end == self.length).then_some(self.length));
            let (range, proof) = if let Some((start, end)) = start.zip(end) {
                (start..end, None)
            } else if (*margin >= MAX_DISTANCE
                || (*margin > INITIAL_MARGIN && boundaries.common_starts.is_empty()))
                && let range = boundaries.find_changed_range(excerpt, change)
                && ((start.is_none() && range.start == excerpt.range.start)
                    || (end.is_none() && range.end == excerpt.range.end))
                && compared_range.replace(range.clone()) != Some(range.clone())
                && let Some(proof) = find_proof((excerpt, &lines), &range, change)
            {
                (self.extend_range(base, excerpt, &range)?, Some(proof))
            } else {
                let max_margin = if *margin < MAX_DISTANCE {
                    MAX_DISTANCE
                } else {
                    u32::MAX
                };
                *margin = margin.saturating_mul(MARGIN_GROWTH_FACTOR).min(max_margin);
                is_complete = false;
                continue;
            };
            windows.push(Window {
                range,
                excerpt_index,
                proof,
            });
        }
        Ok(is_complete.then_some(windows))
    }

    /// Returns the sorted, disjoint windows of the sorted `changes`, and the excerpts that have them.
    /// `ancestors` are the base, the target and the source.
    pub(super) fn read_windows(
        &mut self,
        changes: &[Range<u32>],
        ancestors: [Clock; 3],
    ) -> Result<(Vec<Window>, Vec<Excerpt>)> {
        let mut changes = Vec::from_iter(
            changes
                .iter()
                .map(|change| (change.clone(), INITIAL_MARGIN)),
        );
        // The excerpts that are long enough for all their changes.
        let (mut excerpts, mut windows_by_range) = (Vec::new(), FxHashMap::default());
        loop {
            let mut ranges = Vec::from_iter(changes.iter().map(|(change, margin)| {
                let margin = margin.saturating_add(change.len() as u32);
                change.start.saturating_sub(margin)
                    ..self.length.min(change.end.saturating_add(margin))
            }));
            join_ranges(&mut ranges);
            let mut new_ranges = ranges.clone();
            new_ranges.retain(|range| !windows_by_range.contains_key(range));
            if new_ranges.is_empty() {
                let windows = ranges
                    .iter()
                    .filter_map(|range| windows_by_range.remove(range));
                return Ok((join_windows(windows.flatten()), excerpts));
            }
            for excerpt in self.read_excerpts(&new_ranges, &ancestors)? {
                let first =
                    changes.partition_point(|(change, _)| change.start < excerpt.range.start);
                let end = changes.partition_point(|(change, _)| change.end <= excerpt.range.end);
                let indexed_excerpt = (excerpts.len(), &excerpt);
                if let Some(windows) =
                    self.find_windows(ancestors[0], indexed_excerpt, &mut changes[first..end])?
                {
                    windows_by_range.insert(excerpt.range.clone(), windows);
                    excerpts.push(excerpt);
                }
            }
        }
    }
}

/// Joins the conflicts that touch, and likewise the other windows, from which it then removes the conflicts.
fn join_windows(windows: impl Iterator<Item = Window>) -> Vec<Window> {
    let (conflicts, others): (Vec<_>, Vec<_>) = windows.partition(|window| window.proof.is_some());
    let [conflicts, others] = [conflicts, others].map(|mut windows| {
        windows.sort_by_key(|window| window.range.start);
        windows.dedup_by(|next, window| {
            let is_touching = next.range.start <= window.range.end;
            if is_touching {
                window.range.end = window.range.end.max(next.range.end);
            }
            is_touching
        });
        windows
    });
    let mut windows = Vec::new();
    for Window {
        mut range,
        excerpt_index,
        ..
    } in others
    {
        let mut add_window = |range| {
            windows.push(Window {
                range,
                excerpt_index,
                proof: None,
            })
        };
        let (first, end) = (
            conflicts.partition_point(|conflict| conflict.range.end <= range.start),
            conflicts.partition_point(|conflict| conflict.range.start < range.end),
        );
        for conflict in &conflicts[first..end.max(first)] {
            if range.start < conflict.range.start {
                add_window(range.start..conflict.range.start);
            }
            range.start = conflict.range.end;
        }
        if !range.is_empty() || end <= first {
            add_window(range);
        }
    }
    windows.extend(conflicts);
    windows.sort_by_key(|window| window.range.start);
    windows
}
