//! Line diffs, and the line-based three-way merge.

use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput};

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
