//! Locates the remnants of a recorded file in another state of that file.
//!
//! The store has placeholders where the disk has the erased characters, so a line is found by the rest
//! of its text. All offsets count scalars.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::REDACTION_PLACEHOLDER;

use crate::ranges::merge_ranges;

/// A recorded text, with the ranges of placeholders whose characters must stay on disk.
pub struct RemnantText {
    characters: Vec<char>,
    /// Sorted and disjoint.
    ranges: Vec<Range<usize>>,
}

fn is_line_end(text: &[char], offset: usize) -> bool {
    matches!(&text[offset..], [] | ['\n', ..] | ['\r', '\n', ..])
}

fn get_line_range(text: &[char], offset: usize) -> Range<usize> {
    let previous_break = text[..offset].iter().rposition(|&other| other == '\n');
    let end = (offset..text.len()).find(|&end| is_line_end(text, end));
    previous_break.map_or(0, |index| index + 1)..end.unwrap_or(text.len())
}

/// Returns whether `text` has the line `pattern` at `start`. A placeholder matches any character,
/// also a line break.
fn has_line_at(text: &[char], start: usize, pattern: &[char]) -> bool {
    let is_match = |(actual, expected): (&char, &char)| {
        actual == expected || *expected == REDACTION_PLACEHOLDER
    };
    (text.get(start..start + pattern.len())).is_some_and(|line| {
        line.iter().zip(pattern).all(is_match) && is_line_end(text, start + pattern.len())
    })
}

fn find_lines(text: &[char], pattern: &[char]) -> Vec<usize> {
    let starts = (0..text.len()).filter(|&start| start == 0 || text[start - 1] == '\n');
    starts
        .filter(|&start| has_line_at(text, start, pattern))
        .collect()
}

fn shift_range(range: &Range<usize>, old_start: usize, new_start: usize) -> Range<usize> {
    range.start - old_start + new_start..range.end - old_start + new_start
}

pub fn has_only_placeholders(text: &[char], ranges: &[Range<usize>]) -> bool {
    (ranges.iter().flat_map(|range| &text[range.clone()]))
        .all(|&character| character == REDACTION_PLACEHOLDER)
}

impl RemnantText {
    /// `ranges` may overlap, and have any order.
    pub fn new(text: &str, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let convert_range = |range: Range<u32>| range.start as usize..range.end as usize;
        let ranges = merge_ranges(ranges.into_iter().map(convert_range).collect());
        Self {
            characters: text.chars().collect(),
            ranges,
        }
    }

    pub fn get_ranges(&self) -> &[Range<usize>] {
        &self.ranges
    }

    /// Returns whether `text` differs from the recorded text only where that has placeholders.
    pub fn matches_text(&self, text: &[char]) -> bool {
        text.len() == self.characters.len() && has_line_at(text, 0, &self.characters)
    }

    /// Returns the position of each range in `text`. Returns `None` without ranges, or if the line of
    /// one is edited, removed or ambiguous there.
    pub fn locate_ranges(&self, text: &[char]) -> Option<Vec<Range<usize>>> {
        let recorded = &self.characters[..];
        if self.ranges.is_empty() {
            return None;
        } else if self.matches_text(text) {
            return Some(self.ranges.clone());
        }
        let locate_range = |range: &Range<usize>| {
            let line = get_line_range(recorded, range.start);
            let [old_starts, new_starts] =
                [recorded, text].map(|text| find_lines(text, &recorded[line.clone()]));
            let mut pairs = old_starts.iter().zip(&new_starts);
            let has_equal_order = old_starts.len() == new_starts.len()
                && pairs.clone().all(|(&old_start, &new_start)| {
                    has_line_at(text, new_start, &recorded[old_start..][..line.len()])
                });
            let (_, &new_start) = pairs.find(|(old_start, _)| **old_start == line.start)?;
            has_equal_order.then(|| shift_range(range, line.start, new_start))
        };
        self.ranges.iter().map(locate_range).collect()
    }

    /// Returns whether the recorded text has every line of `text`.
    pub fn contains_lines(&self, text: &[char]) -> bool {
        let is_break = |character: &char| *character == '\n';
        let lines = BTreeSet::from_iter(self.characters.split(is_break));
        (text.split(is_break)).all(|line| line.is_empty() || lines.contains(line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn locates_a_remnant_only_on_its_unchanged_line() {
        let recorded = RemnantText::new("é=1\nk=****new\nk=12345678\n", std::iter::once(6..10));
        for (text, expected_start) in [
            ("é=1\nk=old-new\nk=12345678\n", Some(6)),
            ("k=old-new\r\nmore", Some(2)),
            ("x\nk=o\nd-new", Some(4)),
            ("é=1\nk=old-newer\n", None),
            ("é=1\n k=old-new\n", None),
            ("k=old-new\nk=two-new\n", None),
            ("", None),
        ] {
            let ranges = recorded.locate_ranges(&Vec::from_iter(text.chars()));
            assert_eq!(
                ranges.map(|ranges| ranges[0].start),
                expected_start,
                "{text}"
            );
        }
    }

    #[test]
    fn does_not_take_another_line_of_equal_length_for_the_remnant() {
        let recorded = RemnantText::new("****\nabcd\n", std::iter::once(0..4));
        let locate = |text: &str| recorded.locate_ranges(&Vec::from_iter(text.chars()));
        assert_eq!(locate("1\nword\nabcd\n").unwrap()[0], 2..6);
        assert_eq!(locate("1\nabcd\nword\n"), None);
    }
}
