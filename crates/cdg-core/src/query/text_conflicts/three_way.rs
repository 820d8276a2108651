//! Compares a merged text with the line-based three-way merge of its sides.

use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput};

/// Histogram diff, which git merges with, is quadratic at worst. Myers diff bounds its cost.
const MAX_HISTOGRAM_LINE_COUNT: usize = 20_000;
/// Stands for a conflict in the three-way result. It equals no line, because it has two breaks.
const CONFLICT_LINE: &str = "\n\n";

/// Corresponding ranges of line indexes.
struct Hunk {
    old: Range<usize>,
    new: Range<usize>,
}

fn diff_lines(old: &[&str], new: &[&str]) -> Vec<Hunk> {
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

/// Applies the changes of both `sides` to `base`. Different changes that touch become [`CONFLICT_LINE`].
fn merge_lines<'a>(base: &[&'a str], sides: [&[&'a str]; 2]) -> Vec<&'a str> {
    let mut hunks = sides.map(|side| diff_lines(base, side).into_iter().peekable());
    let (mut merged, mut base_end, mut side_ends) = (Vec::new(), 0, [0; 2]);
    while let Some(start) = hunks
        .iter_mut()
        .filter_map(|hunks| Some(hunks.peek()?.old.start))
        .min()
    {
        let (mut end, mut last_hunks) = (start, [None, None]);
        while let Some((side, hunk)) =
            (0..2).find_map(|side| Some((side, hunks[side].next_if(|hunk| hunk.old.start <= end)?)))
        {
            end = end.max(hunk.old.end);
            last_hunks[side] = Some(hunk);
        }
        let [first, second] = [0, 1].map(|side| {
            let side_start = side_ends[side] + (start - base_end);
            side_ends[side] = match &last_hunks[side] {
                Some(hunk) => hunk.new.end + (end - hunk.old.end),
                None => side_start + (end - start),
            };
            &sides[side][side_start..side_ends[side]]
        });
        merged.extend(&base[base_end..start]);
        merged.extend(match &last_hunks {
            [None, _] => second,
            [_, Some(_)] if first != second => &[CONFLICT_LINE],
            _ => first,
        });
        base_end = end;
    }
    merged.extend(&base[base_end..]);
    merged
}

/// Lists the ranges of lines of `merged` at which the three-way merge conflicts or differs from it.
pub(super) fn find_conflicting_lines(
    base: &str,
    sides: [&str; 2],
    merged: &str,
) -> Vec<Range<usize>> {
    let [base, first, second, merged] =
        [base, sides[0], sides[1], merged].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let expected = merge_lines(&base, [&first, &second]);
    if expected == merged {
        return Vec::new();
    }
    diff_lines(&expected, &merged)
        .into_iter()
        .map(|hunk| hunk.new)
        .collect()
}
