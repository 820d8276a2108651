//! The differences between a merged text and the three-way merge of its sides.

use std::ops::Range;

use super::character_map::{CharacterMap, LOST, UNION};
use super::duplicates::remove_duplicates;
use super::three_way::diff_lines;
use crate::query::lines::Lines;

/// Replaces `range` of the merged text without duplicates.
pub(crate) struct Repair {
    pub range: Range<u32>,
    pub pieces: Vec<SideText>,
}

/// A range of the text of one side, within one line, or of the text [`LOST`].
#[derive(Clone)]
pub(crate) struct SideText {
    pub side: usize,
    pub range: Range<u32>,
}

impl Repair {
    pub(super) fn get_length_change(&self) -> i64 {
        let lengths = self.pieces.iter().map(|piece| piece.range.len() as i64);
        lengths.sum::<i64>() - self.range.len() as i64
    }
}

/// Lists the repairs that turn `lines` of `merged` into `expected`: lines of `sides`, by side and index.
pub(in crate::query) fn list_repairs<'a>(
    merged: &Lines<'a>,
    lines: Range<usize>,
    expected: &[(usize, usize)],
    sides: &[Lines<'a>; 2],
) -> Vec<Repair> {
    let old = Vec::from_iter(lines.clone().map(|line| merged.get_line(line)));
    let new = Vec::from_iter(
        expected
            .iter()
            .map(|&(side, line)| sides[side].get_line(line)),
    );
    let repairs = diff_lines(&old, &new).into_iter().map(|hunk| {
        let pieces = expected[hunk.new].iter().map(|&(side, line)| SideText {
            side,
            range: sides[side].get_range(&(line..line + 1)),
        });
        Repair {
            range: merged.get_range(&(lines.start + hunk.old.start..lines.start + hunk.old.end)),
            pieces: pieces.collect(),
        }
    });
    repairs.collect()
}

/// Lists the repairs that show those characters of `lines` of `sides` again, each at its position, which
/// only git or a merge has deleted, and the lost text in `range`. That and the `duplicates` of the earlier
/// windows and of this one are in the union.
pub(super) fn list_restoring_repairs(
    characters: &CharacterMap,
    (lines, sides): (&[(usize, usize)], &[Lines<'_>; 2]),
    range: Range<u32>,
    duplicates: [&[Range<u32>]; 2],
) -> Vec<Repair> {
    let lost_ranges = characters.list_lost_positions(range);
    let mut hidden_ranges = Vec::from_iter(lost_ranges.map(|range| (range, LOST)));
    for &(side, line) in lines {
        let positions = characters.list_positions(side, sides[side].get_range(&(line..line + 1)));
        let parts = (positions.into_iter()).flat_map(|range| characters.split_by_visibility(range));
        hidden_ranges.extend(parts.filter_map(|(range, is_visible)| {
            (!is_visible && !characters.has_user_deletion(&range)).then_some((range, side))
        }));
    }
    hidden_ranges.sort_by_key(|(range, _)| range.start);
    hidden_ranges.dedup_by(|(next, _), (range, _)| {
        next.start = next.start.max(range.end);
        next.start >= next.end
    });
    let repairs = hidden_ranges.into_iter().map(|(positions, side)| {
        let offset = remove_duplicates(
            characters.get_offset(UNION, positions.start),
            duplicates.into_iter().flatten(),
        );
        let start = characters.get_offset(side, positions.start);
        Repair {
            range: offset..offset,
            pieces: vec![SideText {
                side,
                range: start..start + positions.len() as u32,
            }],
        }
    });
    repairs.collect()
}
