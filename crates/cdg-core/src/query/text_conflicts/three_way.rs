//! Compares a merged text with the line-based three-way merge of its sides.

use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput};
use rustc_hash::{FxHashMap, FxHashSet};

/// Histogram diff, which git merges with, is quadratic at worst. Myers diff bounds its cost.
const MAX_HISTOGRAM_LINE_COUNT: usize = 20_000;

/// Corresponding ranges of line indexes.
pub(in crate::query) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

pub(in crate::query) fn split_lines(text: &str) -> Vec<&str> {
    text.split_inclusive('\n').collect()
}

pub(in crate::query) fn diff_lines(old: &[&str], new: &[&str]) -> Vec<Hunk> {
    let mut input = InternedInput::default();
    input.update_before(old.iter().copied());
    input.update_after(new.iter().copied());
    let is_small = old.len() + new.len() <= MAX_HISTOGRAM_LINE_COUNT;
    let mut diff = Diff::compute(
        if is_small {
            Algorithm::Histogram
        } else {
            Algorithm::Myers
        },
        &input,
    );
    diff.postprocess_no_heuristic(&input);
    let widen_range = |range: Range<u32>| range.start as usize..range.end as usize;
    diff.hunks()
        .map(|hunk| Hunk {
            old: widen_range(hunk.before),
            new: widen_range(hunk.after),
        })
        .collect()
}

/// Corresponding lines of a base and two sides. Changes that touch are in one chunk.
pub(in crate::query) struct Chunk {
    pub base: Range<usize>,
    pub sides: [Range<usize>; 2],
    pub is_changed: [bool; 2],
    /// Whether the sides have the same lines.
    pub is_equal: bool,
}

impl Chunk {
    /// Returns the side whose lines the merge has, or `None` for a conflict.
    pub fn select_side(&self) -> Option<usize> {
        match self.is_changed {
            [true, true] if !self.is_equal => None,
            [false, true] => Some(1),
            _ => Some(0),
        }
    }
}

/// Divides all lines of `base` and `sides` into chunks.
pub(in crate::query) fn list_chunks(base: &[&str], sides: [&[&str]; 2]) -> Vec<Chunk> {
    let mut hunks = sides.map(|side| diff_lines(base, side).into_iter().peekable());
    let (mut chunks, mut start, mut side_ends) = (Vec::new(), 0, [0; 2]);
    loop {
        let (mut end, mut last_hunks) = (start, [None, None]);
        while let Some((side, hunk)) =
            (0..2).find_map(|side| Some((side, hunks[side].next_if(|hunk| hunk.old.start <= end)?)))
        {
            end = end.max(hunk.old.end);
            last_hunks[side] = Some(hunk);
        }
        let is_changed = last_hunks.each_ref().map(Option::is_some);
        if is_changed == [false; 2] {
            let starts = (hunks.iter_mut()).filter_map(|hunks| Some(hunks.peek()?.old.start));
            end = starts.min().unwrap_or(base.len());
            if end == start {
                return chunks;
            }
        }
        let ranges = [0, 1].map(|side| {
            let side_end = match &last_hunks[side] {
                Some(hunk) => hunk.new.end + (end - hunk.old.end),
                None => side_ends[side] + (end - start),
            };
            std::mem::replace(&mut side_ends[side], side_end)..side_end
        });
        chunks.push(Chunk {
            base: std::mem::replace(&mut start, end)..end,
            is_equal: sides[0][ranges[0].clone()] == sides[1][ranges[1].clone()],
            sides: ranges,
            is_changed,
        });
    }
}

/// A line whose characters the merged text and both sides share, with its index in each.
pub(super) struct SharedLine {
    pub merged: usize,
    pub sides: [usize; 2],
}

/// Lines of a merged text at which the three-way merge conflicts or differs from it.
pub(in crate::query) struct Mismatch {
    pub lines: Range<usize>,
    /// The side and the index of each line of the three-way merge, or `None` if that conflicts, or
    /// has fewer copies of a line than both sides and the merged text.
    pub expected: Option<Vec<(usize, usize)>>,
    /// Whether `lines` has a shared line, which the three-way merge has aligned with another one.
    pub is_misaligned: bool,
}

/// Returns whether `result` has fewer copies of some line than each of `texts`.
fn has_lost_line<'a>(texts: [&[&'a str]; 3], result: impl Iterator<Item = &'a str>) -> bool {
    let mut surpluses = FxHashMap::<_, [isize; 3]>::default();
    for (index, text) in texts.into_iter().enumerate() {
        for &line in text {
            surpluses.entry(line).or_default()[index] += 1;
        }
    }
    for line in result {
        surpluses
            .entry(line)
            .and_modify(|counts| *counts = counts.map(|count| count - 1));
    }
    (surpluses.values()).any(|counts| counts.iter().all(|&count| count > 0))
}

/// Compares `merged` with the three-way merge. Each mismatch extends to the nearest `shared_lines` that
/// the three-way merge matches too, so it holds all of each side's text between them.
/// `is_criss_cross` says that each side has a merge of the file that the other lacks.
pub(super) fn find_mismatches(
    base: &str,
    sides: [&str; 2],
    merged: &str,
    is_criss_cross: bool,
    list_shared_lines: impl FnOnce() -> Vec<SharedLine>,
) -> Vec<Mismatch> {
    let (base, sides, merged) = (
        split_lines(base),
        sides.map(split_lines),
        split_lines(merged),
    );
    // For each line of the first side, the equal line of the second, and its index in `expected`.
    let (mut expected, mut matches) = (Vec::new(), vec![None; sides[0].len()]);
    for chunk in list_chunks(&base, [&sides[0], &sides[1]]) {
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
    let is_equal = |expected: &[Option<(usize, usize)>], merged: &[&str]| {
        let texts = (expected.iter()).map(|line| line.map(|(side, line)| sides[side][line]));
        texts.eq(merged.iter().copied().map(Some))
    };
    if is_equal(&expected, &merged) {
        return Vec::new();
    }
    let shared_lines = list_shared_lines();
    let boundaries = shared_lines.iter().filter_map(|line| {
        let (second, index) = matches[line.sides[0]]?;
        (second == line.sides[1]).then_some((index, line.merged, line.sides))
    });
    // A base that unites two versions has both copies of their equal change. If each side has kept
    // another copy, the three-way merge deletes both.
    let [first_lines, second_lines] = sides.each_ref().map(FxHashSet::from_iter);
    let kept_lines = expected.iter().flatten();
    let kept_lines = FxHashSet::from_iter(kept_lines.map(|&(side, line)| &sides[side][line]));
    let lost_lines = &(&first_lines & &second_lines) - &kept_lines;
    let (mut mismatches, mut starts) = (Vec::new(), (0, 0, [0; 2]));
    for ends in boundaries.chain([(expected.len(), merged.len(), sides.each_ref().map(Vec::len))]) {
        let (expected, lines) = (&expected[starts.0..ends.0], starts.1..ends.1);
        if !is_equal(expected, &merged[lines.clone()]) {
            let expected = Option::from_iter(expected.iter().copied()).filter(
                |expected: &Vec<(usize, usize)>| {
                    let [first, second] =
                        [0, 1].map(|side| &sides[side][starts.2[side]..ends.2[side]]);
                    let (merged, result) = (
                        &merged[lines.clone()],
                        expected.iter().map(|&(side, line)| sides[side][line]),
                    );
                    !(is_criss_cross
                        && (merged.iter().any(|line| lost_lines.contains(line))
                            || has_lost_line([first, second, merged], result)))
                },
            );
            let index = shared_lines.partition_point(|line| line.merged < lines.start);
            let is_misaligned =
                (shared_lines.get(index)).is_some_and(|line| line.merged < lines.end);
            mismatches.push(Mismatch {
                lines,
                expected,
                is_misaligned,
            });
        }
        starts = (ends.0 + 1, ends.1 + 1, ends.2.map(|end| end + 1));
    }
    mismatches
}
