//! Finds the second copy of a change that both sides of a merge made.
//!
//! Replicas may delete duplicates concurrently, each knowing other copies. So the copy that stays
//! follows one partial order: a change that deleted more of the old text precedes one that deleted
//! only a part of that, and of changes with equal deletions the one with the lowest inserting delta
//! comes first. No replica deletes the first copy.

use std::ops::Range;

use cdg_graph::DeltaId;

use super::replacements::Replacement;
use crate::Result;
use crate::query::lines::Lines;

/// In repetitive text, equal changes can be recorded at different lines. Up to this many groups of
/// changed lines are therefore compared together.
const MAX_GROUP_COUNT: usize = 64;

/// A difference between one side and the merged text.
struct Difference {
    side: usize,
    /// The merged text that `side` lacks.
    range: Range<u32>,
    /// The number of characters of `side` that the merged text lacks there.
    delete_count: u32,
}

/// Whole lines of the merged text.
struct Group {
    lines: Range<usize>,
    difference_indexes: Range<usize>,
    /// The corresponding range of each side.
    side_ranges: [Range<u32>; 2],
}

fn group_differences(merged: &Lines<'_>, start: u32, differences: &[Difference]) -> Vec<Group> {
    let (mut groups, mut shifts) = (Vec::<Group>::new(), [start.wrapping_neg(); 2]);
    for (index, difference) in differences.iter().enumerate() {
        let lines = merged.find_lines(&difference.range);
        if groups
            .last()
            .is_none_or(|last| last.lines.end < lines.start)
        {
            let starts = shifts.map(|shift| merged.get_start(lines.start).wrapping_add(shift));
            groups.push(Group {
                lines: lines.clone(),
                difference_indexes: index..index,
                side_ranges: starts.map(|start| start..start),
            });
        }
        let shift = &mut shifts[difference.side];
        *shift = shift
            .wrapping_add(difference.delete_count)
            .wrapping_sub(difference.range.len() as u32);
        let group = groups.last_mut().expect("a group was pushed");
        group.lines.end = group.lines.end.max(lines.end);
        group.difference_indexes.end = index + 1;
        for (range, shift) in group.side_ranges.iter_mut().zip(shifts) {
            range.end = merged.get_start(group.lines.end).wrapping_add(shift);
        }
    }
    groups
}

/// Lists the sorted ranges to delete from `merged`. `replacements` turn its lines from the offset
/// `start` on into each of `sides`.
/// `find_lowest_delta` returns the lowest delta that inserted a range of `merged`.
pub(super) fn find_duplicates(
    merged: &Lines<'_>,
    start: u32,
    sides: [&str; 2],
    replacements: [&[Replacement]; 2],
    mut find_lowest_delta: impl FnMut(Range<u32>) -> Result<Option<DeltaId>>,
) -> Result<Vec<Range<u32>>> {
    let mut differences = Vec::new();
    for (side, replacements) in replacements.into_iter().enumerate() {
        differences.extend(
            replacements
                .iter()
                .map(|Replacement { range, text }| Difference {
                    side,
                    range: range.clone(),
                    delete_count: text.chars().count() as u32,
                }),
        );
    }
    differences.sort_by_key(|difference| difference.range.start);
    let (groups, sides) = (
        group_differences(merged, start, &differences),
        sides.map(Lines::new),
    );
    let (mut duplicates, mut remaining) = (Vec::new(), &groups[..]);
    while let [first, ..] = remaining {
        let is_equal_up_to = |last: &Group| {
            let [left, right] =
                [0, 1].map(|side| first.side_ranges[side].start..last.side_ranges[side].end);
            left.len() == right.len() && sides[0].get_text(left) == sides[1].get_text(right)
        };
        let last_index = remaining
            .iter()
            .take(MAX_GROUP_COUNT)
            .position(is_equal_up_to);
        if let Some(last_index) = last_index {
            let window = &differences
                [first.difference_indexes.start..remaining[last_index].difference_indexes.end];
            let mut lowest_deltas = [Vec::new(), Vec::new()];
            let mut is_complete = [true; 2];
            for difference in window {
                is_complete[difference.side] &= difference.delete_count == 0;
                lowest_deltas[1 - difference.side]
                    .extend(find_lowest_delta(difference.range.clone())?);
            }
            let kept_side = (0..2)
                .filter(|&side| is_complete[side])
                .min_by_key(|&side| lowest_deltas[side].iter().min());
            let copies = window.iter().filter(|difference| {
                Some(difference.side) == kept_side && !difference.range.is_empty()
            });
            duplicates.extend(copies.map(|difference| difference.range.clone()));
        }
        remaining = &remaining[last_index.unwrap_or(0) + 1..];
    }
    Ok(duplicates)
}
