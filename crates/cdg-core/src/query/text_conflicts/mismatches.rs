//! Compares a merged text with the line-based three-way merge of its sides, and decides what each
//! difference becomes: a repair, nothing, or a conflict.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::line_counts::{LineBounds, LineEvidence, count_lines};
use super::three_way::{Chunk, list_chunks, split_lines};
use crate::Result;

/// The side and the index of a line.
pub(in crate::query) type SideLine = (usize, usize);

/// A line whose characters the merged text and both sides share, with its index in each.
pub(super) struct SharedLine {
    pub merged: usize,
    pub sides: [usize; 2],
}

pub(super) enum Decision {
    /// The merged lines stay.
    Keep,
    /// These lines of the three-way merge replace them.
    Repair(Vec<SideLine>),
    /// They are a conflict. The result lacks `missing_lines`, which nobody has deleted.
    Conflict { missing_lines: Vec<SideLine> },
}

/// The text between two shared lines that the three-way merge matches too.
pub(super) struct Segment {
    /// In the merged text.
    pub lines: Range<usize>,
    side_lines: [Range<usize>; 2],
    pub decision: Decision,
}

/// What the characters of the merged text show. Ranges count its lines.
pub(super) trait TextHistory {
    fn list_shared_lines(&self) -> Vec<SharedLine>;

    /// Returns whether git or a merge, this one included, has deleted, in `lines`, text that `side` shows.
    fn has_replaced_text(&mut self, lines: &Range<usize>, side: usize) -> Result<bool>;

    /// `is_misaligned` says that `lines` has a shared line, which the three-way merge has aligned with another.
    fn can_repair(&mut self, lines: &Range<usize>, is_misaligned: bool) -> Result<bool>;
}

pub(super) struct MergeTexts<'a> {
    base: Vec<&'a str>,
    sides: [Vec<&'a str>; 2],
    merged: Vec<&'a str>,
    chunks: Vec<Chunk>,
}

const CONFLICT: Decision = Decision::Conflict {
    missing_lines: Vec::new(),
};

impl<'a> MergeTexts<'a> {
    pub fn new(base: &'a str, sides: [&'a str; 2], merged: &'a str) -> Self {
        let (base, sides) = (split_lines(base), sides.map(split_lines));
        Self {
            chunks: list_chunks(&base, [&sides[0], &sides[1]]),
            merged: split_lines(merged),
            base,
            sides,
        }
    }

    /// Lists the segments that need a repair or are conflicts. With `evidence`, the result must be within its
    /// [`LineBounds`]. The segment of the start of each of `crossed_lines` is a conflict.
    pub fn find_mismatches(
        &self,
        evidence: Option<&LineEvidence>,
        crossed_lines: &[usize],
        history: &mut impl TextHistory,
    ) -> Result<Vec<Segment>> {
        let Self {
            base,
            sides,
            merged,
            chunks,
        } = self;
        // For each line of the first side, the equal line of the second, and its index in `expected`.
        let (mut expected, mut matches) = (Vec::new(), vec![None; sides[0].len()]);
        for chunk in chunks {
            let Some(side) = chunk.select_side() else {
                expected.push(None);
                continue;
            };
            for (index, line) in chunk.sides[side].clone().enumerate() {
                if chunk.is_equal {
                    let [first, second] = chunk.sides.each_ref().map(|range| range.start + index);
                    matches[first] = Some((second, expected.len()));
                }
                expected.push(Some((side, line)));
            }
        }
        let is_equal = |expected: &[Option<SideLine>], merged: &[&str]| {
            let texts = (expected.iter()).map(|line| line.map(|(side, line)| sides[side][line]));
            texts.eq(merged.iter().copied().map(Some))
        };
        // No repair deletes the last copy of a line that both sides have.
        let bounds = evidence.map(|evidence| {
            let [first, second, merged] = [&sides[0], &sides[1], merged]
                .map(|lines| FxHashSet::from_iter(lines.iter().copied()));
            LineBounds::new([base, &sides[0], &sides[1]], chunks, evidence)
                .require_lines(&(&first & &second) & &merged)
        });
        if is_equal(&expected, merged)
            && crossed_lines.is_empty()
            && evidence.is_none_or(|evidence| evidence.conflicting.iter().all(FxHashSet::is_empty))
            && (bounds.as_ref()).is_none_or(|bounds| bounds.permits_result(merged.iter().copied()))
        {
            return Ok(Vec::new());
        }
        let shared_lines = history.list_shared_lines();
        let boundaries = shared_lines.iter().filter_map(|line| {
            let (second, index) = matches[line.sides[0]]?;
            (second == line.sides[1]).then_some((index, line.merged, line.sides))
        });
        let last_ends = (expected.len(), merged.len(), sides.each_ref().map(Vec::len));
        let (mut segments, mut starts) = (Vec::new(), (0, 0, [0; 2]));
        for ends in boundaries.chain([last_ends]) {
            let (expected, lines) = (&expected[starts.0..ends.0], starts.1..ends.1);
            let side_lines = [0, 1].map(|side| starts.2[side]..ends.2[side]);
            starts = (ends.0 + 1, ends.1 + 1, ends.2.map(|end| end + 1));
            let is_changed =
                |side: usize| sides[side][side_lines[side].clone()] != merged[lines.clone()];
            let index = shared_lines.partition_point(|line| line.merged < lines.start);
            let is_misaligned =
                (shared_lines.get(index)).is_some_and(|line| line.merged < lines.end);
            let has_conflict = [0, 1].map(|side| {
                let mut lines = sides[side][side_lines[side].clone()].iter();
                evidence.is_some_and(|evidence| {
                    lines.any(|line| evidence.conflicting[side].contains(*line))
                })
            });
            let has_resolution = || {
                let mut lines = (0..2).flat_map(|side| &sides[side][side_lines[side].clone()]);
                evidence.is_some_and(|evidence| lines.any(|line| evidence.resolved.contains(*line)))
            };
            let decision = if (has_conflict[0] && history.has_replaced_text(&lines, 0)?)
                || (has_conflict[1] && history.has_replaced_text(&lines, 1)?)
                || (crossed_lines.iter()).any(|line| (lines.start..=lines.end).contains(line))
            {
                CONFLICT
            } else if !is_equal(expected, &merged[lines.clone()]) {
                match Option::<Vec<_>>::from_iter(expected.iter().copied()) {
                    Some(expected)
                        if has_conflict == [false; 2]
                            && !has_resolution()
                            && !(is_misaligned && self.is_reordering(&expected, &lines))
                            && history.can_repair(&lines, is_misaligned)? =>
                    {
                        Decision::Repair(expected)
                    }
                    _ => CONFLICT,
                }
            } else if is_changed(0) || is_changed(1) {
                Decision::Keep
            } else {
                continue;
            };
            segments.push(Segment {
                lines,
                side_lines,
                decision,
            });
        }
        if let Some((bounds, evidence)) = bounds.zip(evidence) {
            for segment in &mut segments {
                if let Decision::Repair(expected) = &segment.decision
                    && self.restores_deleted_line(evidence, expected, &segment.lines)
                {
                    self.withdraw_repair(segment);
                }
            }
            self.enforce_bounds(&mut segments, &bounds);
            self.add_missing_lines(&mut segments, &bounds);
        }
        segments.retain(|segment| !matches!(segment.decision, Decision::Keep));
        Ok(segments)
    }

    /// Returns whether `expected` has the merged `lines` in another order. If one of those is shared, that would
    /// move it only because the line diff has matched it with an equal line.
    fn is_reordering(&self, expected: &[SideLine], lines: &Range<usize>) -> bool {
        count_lines(expected.iter().map(|&(side, line)| self.sides[side][line]))
            == count_lines(self.merged[lines.clone()].iter().copied())
    }

    /// Returns whether replacing the merged `lines` by `expected` would add a line that a user has deleted.
    fn restores_deleted_line(
        &self,
        evidence: &LineEvidence,
        expected: &[SideLine],
        lines: &Range<usize>,
    ) -> bool {
        let get_text = |&(side, line): &SideLine| self.sides[side][line];
        let old_counts = count_lines(self.merged[lines.clone()].iter().copied());
        let new_counts = count_lines(expected.iter().map(get_text));
        let deleted = (expected.iter())
            .filter(|(side, line)| evidence.deleted[*side].binary_search(line).is_ok());
        (deleted.map(get_text)).any(|text| old_counts.get(text) < new_counts.get(text))
    }

    /// Keeps the merged lines of `segment`, unless two adjacent ones are adjacent in neither side. A three-way
    /// merge of lines makes such a pair only in a conflict.
    fn withdraw_repair(&self, segment: &mut Segment) {
        let list_pairs = |text: &[&'a str], lines: &Range<usize>| {
            let lines = text[lines.clone()].iter().copied();
            Vec::from_iter([""].into_iter().chain(lines.clone()).zip(lines.chain([""])))
        };
        let side_pairs =
            (0..2).flat_map(|side| list_pairs(&self.sides[side], &segment.side_lines[side]));
        let side_pairs = FxHashSet::from_iter(side_pairs);
        let pairs = list_pairs(&self.merged, &segment.lines);
        segment.decision = match pairs.iter().all(|pair| side_pairs.contains(pair)) {
            true => Decision::Keep,
            false => CONFLICT,
        };
    }

    fn list_side_lines(&self, segment: &Segment) -> impl Iterator<Item = &'a str> {
        (0..2).flat_map(|side| {
            self.sides[side][segment.side_lines[side].clone()]
                .iter()
                .copied()
        })
    }

    /// Lists the lines of the result. Those of conflicts are included only with `has_conflicts`.
    fn list_result(&self, segments: &[Segment], has_conflicts: bool) -> Vec<&'a str> {
        let (mut result, mut start) = (Vec::new(), 0);
        for Segment {
            lines, decision, ..
        } in segments
        {
            let replacement = match decision {
                Decision::Repair(expected) => &expected[..],
                Decision::Conflict { .. } if !has_conflicts => &[],
                _ => continue,
            };
            result.extend(&self.merged[std::mem::replace(&mut start, lines.end)..lines.start]);
            result.extend(
                replacement
                    .iter()
                    .map(|&(side, line)| self.sides[side][line]),
            );
        }
        result.extend(&self.merged[start..]);
        result
    }

    /// Withdraws the repairs that have a wrong line. Once none is left, each segment with one is a conflict.
    fn enforce_bounds<'b>(&self, segments: &mut [Segment], bounds: &LineBounds<'b>)
    where
        'a: 'b,
    {
        let is_conflict = |segment: &Segment| matches!(segment.decision, Decision::Conflict { .. });
        let is_repair = |segment: &Segment| matches!(segment.decision, Decision::Repair(_));
        loop {
            let conflicts = segments.iter().filter(|segment| is_conflict(segment));
            let optional = count_lines(conflicts.flat_map(|segment| self.list_side_lines(segment)));
            let counts = count_lines(self.list_result(segments, false));
            let violations = bounds.list_violations(&counts, &optional);
            let mut suspects = Vec::from_iter(segments.iter_mut().filter(|segment| {
                let merged = self.merged[segment.lines.clone()].iter().copied();
                !is_conflict(segment)
                    && (merged.chain(self.list_side_lines(segment)))
                        .any(|line| violations.contains(line))
            }));
            if suspects.is_empty() {
                return;
            } else if suspects.iter().any(|segment| is_repair(segment)) {
                for segment in suspects.into_iter().filter(|segment| is_repair(segment)) {
                    self.withdraw_repair(segment);
                }
            } else {
                suspects
                    .iter_mut()
                    .for_each(|segment| segment.decision = CONFLICT);
            }
        }
    }

    fn add_missing_lines(&self, segments: &mut [Segment], bounds: &LineBounds<'_>) {
        let mut counts = count_lines(self.list_result(segments, true));
        for segment in segments {
            let Decision::Conflict { missing_lines } = &mut segment.decision else {
                continue;
            };
            for (side, lines) in segment.side_lines.iter().enumerate() {
                for line in lines.clone() {
                    let text = self.sides[side][line];
                    let count = counts.entry(text).or_default();
                    if *count < bounds.get_shown_count(text) {
                        *count += 1;
                        missing_lines.push((side, line));
                    }
                }
            }
        }
    }
}
