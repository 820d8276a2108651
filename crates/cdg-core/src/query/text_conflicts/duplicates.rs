//! Finds the second copy of a change that both sides of a merge made.
//!
//! Replicas may delete duplicates concurrently, each knowing other edits. So the copy that stays is
//! chosen for each character, by an order that is equal on every replica and depends on no other edit:
//! *git copies* come last, and otherwise the order of the text applies. A character is deleted only if its
//! copy precedes it, so no replica deletes the first.
//!
//! A git copy is text that git inserted on another branch than `main`, as in a new worktree. Teammates
//! have the original, and their concurrent edits name its characters.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_graph::{DeltaId, Graph};

use super::excerpts::Replacement;
use crate::Result;
use crate::query::join_ranges;
use crate::query::lines::Lines;

/// In repetitive text, equal changes can be recorded at different lines. Up to this many groups of
/// changed lines are therefore compared together.
const MAX_GROUP_COUNT: usize = 64;
/// How many of each side's first insertions at one position are compared.
const MAX_INSERTION_COUNT: usize = 32;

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

fn group_differences(merged: &Lines<'_>, differences: &[Difference]) -> Vec<Group> {
    let start = merged.get_start(0);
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

/// The ranges of the merged text that each delta inserted.
pub(super) type Insertions = BTreeMap<DeltaId, Vec<Range<u32>>>;

/// Two sides that insert different text at one position may have begun with the same lines, as a
/// directory and its copy do. Returns the sorted ranges of the second copies of those.
/// With `has_deletion`, the positions may have differed, so copies must also have equal causal depths.
fn find_first_duplicates(
    merged: &Lines<'_>,
    graph: &Graph,
    sides: [Insertions; 2],
    has_deletion: bool,
) -> Vec<Range<u32>> {
    let mut sides = sides.map(|insertions| {
        let mut insertions = Vec::from_iter(insertions);
        insertions.sort_by_cached_key(|(delta, _)| graph.get_depth(*delta));
        insertions.truncate(MAX_INSERTION_COUNT);
        insertions
    });
    let is_line_start =
        |offset: u32| offset == merged.get_start(0) || merged.get_text(offset - 1..offset) == "\n";
    let read_lines = |ranges: &[Range<u32>]| match ranges {
        [range] if is_line_start(range.start) && is_line_start(range.end) => {
            Some(merged.get_text(range.clone())).filter(|text| text.contains(char::is_alphanumeric))
        }
        // Text that was inserted into a copy would lose its context.
        _ => None,
    };
    let mut pairs = Vec::new();
    for left in sides[0].clone() {
        let is_first = |side: usize, delta: DeltaId| {
            sides[side]
                .iter()
                .all(|(other, _)| *other == delta || !graph.is_ancestor(*other, delta))
        };
        if let Some(text) = read_lines(&left.1)
            && let Some(right) = sides[1]
                .iter()
                .find(|right| read_lines(&right.1) == Some(text))
            && is_first(0, left.0)
            && is_first(1, right.0)
            && (!has_deletion || graph.get_depth(left.0) == graph.get_depth(right.0))
        {
            let pair = [left, right.clone()];
            sides
                .iter_mut()
                .for_each(|side| side.retain(|insertion| !pair.contains(insertion)));
            pairs.push(pair);
        }
    }
    let second_copies = pairs.iter().map(|[(_, left), (_, right)]| {
        std::cmp::max_by_key(&left[0], &right[0], |range| range.start).clone()
    });
    let mut ranges = Vec::from_iter(second_copies);
    ranges.sort_by_key(|range| range.start);
    ranges
}

/// Lists, for each character that `side` has instead of `range`, its offset in the merged text.
fn list_side_offsets(
    range: Range<u32>,
    differences: &[Difference],
    side: usize,
) -> impl Iterator<Item = Option<u32>> {
    let differences = (differences.iter()).filter(move |difference| difference.side == side);
    let gaps = differences.map(|difference| (difference.range.clone(), difference.delete_count));
    let mut start = range.start;
    gaps.chain([(range.end..range.end, 0)])
        .flat_map(move |(gap, delete_count)| {
            let visible = std::mem::replace(&mut start, gap.end)..gap.start;
            (visible.map(Some)).chain(std::iter::repeat_n(None, delete_count as usize))
        })
}

/// Returns whether one of `ranges`, which are sorted and disjoint, contains `range`.
fn contains_range(ranges: &[Range<u32>], range: &Range<u32>) -> bool {
    let next = ranges.get(ranges.partition_point(|other| other.end < range.end));
    next.is_some_and(|other| other.start <= range.start)
}

/// Both sides have one text instead of `range`. Returns the sorted ranges of the second copies of its
/// characters, or `None` if deleting them does not give that text.
/// `git_copies` are sorted, maximal ranges.
fn find_second_copies(
    range: Range<u32>,
    differences: &[Difference],
    git_copies: &[Range<u32>],
) -> Option<Vec<Range<u32>>> {
    let is_git_copy = |offset: u32| contains_range(git_copies, &(offset..offset + 1));
    // In repetitive text, git may have inserted its copy at another line, which pairs it with common text.
    let original_side = (0..2).find(|&side| {
        differences
            .iter()
            .all(|difference| match difference.side == side {
                true => difference.delete_count == 0 && difference.range.clone().all(is_git_copy),
                false => !difference.range.clone().any(is_git_copy),
            })
    });
    let [left, right] = [0, 1].map(|side| list_side_offsets(range.clone(), differences, side));
    let (mut first_copies, mut last_kept) = (Vec::<Range<u32>>::new(), None);
    for (left, right) in left.zip(right) {
        let kept = match original_side {
            Some(side) => [left, right][side],
            None => {
                (left.into_iter().chain(right)).min_by_key(|&offset| (is_git_copy(offset), offset))
            }
        };
        if kept <= std::mem::replace(&mut last_kept, kept) {
            return None;
        }
        match (first_copies.last_mut(), kept?) {
            (Some(last), offset) if last.end == offset => last.end += 1,
            (_, offset) => first_copies.push(offset..offset + 1),
        }
    }
    let starts = std::iter::once(range.start).chain(first_copies.iter().map(|kept| kept.end));
    let ends = first_copies
        .iter()
        .map(|kept| kept.start)
        .chain([range.end]);
    let gaps = starts.zip(ends).map(|(start, end)| start..end);
    let gaps = Vec::from_iter(gaps.filter(|gap| !gap.is_empty()));
    let mut insertions = Vec::from_iter(differences.iter().map(|other| other.range.clone()));
    join_ranges(&mut insertions);
    let is_inserted = |gap| contains_range(&insertions, gap);
    gaps.iter().all(is_inserted).then_some(gaps)
}

/// Converts an offset of the merged text to one in the text without `duplicates`.
pub(super) fn remove_duplicates<'a>(
    offset: u32,
    duplicates: impl IntoIterator<Item = &'a Range<u32>>,
) -> u32 {
    let lengths =
        (duplicates.into_iter()).map(|range| range.end.min(offset).saturating_sub(range.start));
    offset - lengths.sum::<u32>()
}

/// Lists the sorted ranges to delete from `merged`. `replacements` turn it into each of `sides`.
/// `list_insertions` splits a range of `merged` by the deltas that inserted it.
pub(super) fn find_duplicates(
    merged: &Lines<'_>,
    sides: [&str; 2],
    replacements: [&[Replacement]; 2],
    graph: &Graph,
    is_git_copy: impl Fn(DeltaId) -> bool,
    mut list_insertions: impl FnMut(Range<u32>) -> Result<Insertions>,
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
        group_differences(merged, &differences),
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
            let range = merged.get_range(&(first.lines.start..remaining[last_index].lines.end));
            let insertions = list_insertions(range.clone())?.into_iter();
            let git_copies = insertions.filter(|(delta, _)| is_git_copy(*delta));
            let mut git_copies = Vec::from_iter(git_copies.flat_map(|(_, ranges)| ranges));
            join_ranges(&mut git_copies);
            duplicates.extend(find_second_copies(range, window, &git_copies).unwrap_or_default());
        } else {
            let group = &differences[first.difference_indexes.clone()];
            for adjacent in group
                .chunk_by(|left, right| left.range.end >= right.range.start)
                .filter(|adjacent| adjacent.len() > 1)
            {
                let mut insertions = [Insertions::new(), Insertions::new()];
                for difference in adjacent {
                    for (delta, ranges) in list_insertions(difference.range.clone())? {
                        insertions[difference.side]
                            .entry(delta)
                            .or_default()
                            .extend(ranges);
                    }
                }
                let has_deletion = |side| {
                    adjacent
                        .iter()
                        .any(|difference| difference.side == side && difference.delete_count > 0)
                };
                // Equal replacements of two adjacent lines are two changes.
                if !(has_deletion(0) && has_deletion(1)) {
                    duplicates.extend(find_first_duplicates(
                        merged,
                        graph,
                        insertions,
                        has_deletion(0) || has_deletion(1),
                    ));
                }
            }
        }
        remaining = &remaining[last_index.unwrap_or(0) + 1..];
    }
    Ok(duplicates)
}
