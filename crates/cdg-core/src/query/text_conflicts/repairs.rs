//! The splices that turn a merged text into the three-way merge of its sides.

use std::ops::Range;

use cdg_delta::Origin;

use super::three_way::diff_lines;
use crate::query::lines::Lines;

/// Replaces `range` of the merged text without duplicates.
pub(crate) struct Repair {
    pub range: Range<u32>,
    pub copies: Vec<CopiedText>,
}

/// A range of the text of one side.
pub(crate) struct CopiedText {
    pub side: usize,
    pub range: Range<u32>,
    /// Its text, divided by origin. [`list_repairs`] leaves it empty.
    pub parts: Vec<(String, Origin)>,
}

impl Repair {
    pub fn list_parts(&self) -> impl Iterator<Item = &(String, Origin)> {
        self.copies.iter().flat_map(|copy| &copy.parts)
    }

    pub(super) fn get_length_change(&self) -> i64 {
        let lengths = self.copies.iter().map(|copy| copy.range.len() as i64);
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
        let blocks = expected[hunk.new].chunk_by(|left, right| (left.0, left.1 + 1) == *right);
        let copies = blocks.map(|block| {
            let (side, line) = block[0];
            CopiedText {
                side,
                range: sides[side].get_range(&(line..line + block.len())),
                parts: Vec::new(),
            }
        });
        Repair {
            range: merged.get_range(&(lines.start + hunk.old.start..lines.start + hunk.old.end)),
            copies: copies.collect(),
        }
    });
    repairs.collect()
}
