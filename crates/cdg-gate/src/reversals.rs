//! Finds the hunks that exactly undo received changes, whichever way the diff describes them.
//!
//! A diff chooses one of many alignments. It may describe the reversal of a swap by moving the other
//! line, or attribute a deleted space to a local one. So this module reads the history as a regular
//! expression in which each received segment is optional, and matches that against the saved text.
//! A match may start and end wherever the diff finds unchanged text, and it skips new lines, so that
//! other edits of the save do not hide it.

use std::ops::Range;

use cdg_diff::{Replacement, list_line_ranges, list_words};
use rustc_hash::FxHashSet;

use crate::changes::{Change, get_touching_blocks, intersect_ranges};
use crate::history::History;

/// Only periodic text has more partial matches. Beyond this count, the search assumes that they are
/// complete at the next change, so that it stays linear.
const MAX_MATCH_COUNT: usize = 32;

/// Returns, for each of `changes`, whether a part of it only undoes whole received segments.
pub(crate) fn find_reversals(history: &History, saved: &str, changes: &[Change]) -> Vec<bool> {
    let new_lines = list_new_lines(history, saved, changes);
    let tokens = changes.iter().enumerate();
    let tokens =
        tokens.flat_map(|(index, change)| change.tokens.iter().zip(std::iter::repeat(index)));
    let tokens = Vec::from_iter(tokens);
    // A word that looks new can also be the join of two segments, so one pass omits nothing.
    let mut omissions = vec![Vec::new(), new_lines.concat()];
    omissions.dedup();
    let mut reversed_ranges = Vec::from_iter(omissions.into_iter().flat_map(|omitted_lines| {
        let matcher = Matcher {
            text: FilteredText::new(saved, omitted_lines),
            tokens: &tokens,
            matches: Vec::new(),
            reversed_ranges: Vec::new(),
        };
        matcher.match_history(history)
    }));
    reversed_ranges.sort_unstable_by_key(|range| range.start);
    let (mut is_reversal, mut end) = (vec![false; changes.len()], 0);
    for range in reversed_ranges {
        for &(_, index) in &tokens[range.start.max(end)..range.end.max(end)] {
            is_reversal[index] = true;
        }
        end = end.max(range.end);
    }
    for ((change, lines), is_reversal) in changes.iter().zip(new_lines).zip(&mut is_reversal) {
        let new_length: usize = lines.iter().map(Range::len).sum();
        *is_reversal &= !change.old_text.is_empty() || new_length < change.new_text.len();
    }
    is_reversal
}

/// Lists, for each of `changes`, its lines that keep nothing of the base but whitespace, and that
/// have a word which no earlier version had.
fn list_new_lines(history: &History, saved: &str, changes: &[Change]) -> Vec<Vec<Range<usize>>> {
    let mut new_words = FxHashSet::from_iter(changes.iter().flat_map(Change::list_inserted_words));
    let texts = history.segments.iter().map(|(_, segment)| &segment.text);
    for word in texts.flat_map(|text| list_words(text)) {
        if new_words.is_empty() {
            break;
        }
        new_words.remove(word);
    }
    let count_printed_bytes = |range: Range<usize>| {
        (saved.as_bytes()[range].iter())
            .filter(|byte| !byte.is_ascii_whitespace())
            .count()
    };
    let list_lines = |change: &Change| {
        let start = change.lines.new.start;
        let lines =
            list_line_ranges(change.new_text).map(|line| start + line.start..start + line.end);
        Vec::from_iter(lines.filter(|line| {
            let tokens = get_touching_blocks(&change.tokens, |token| &token.new, line).iter();
            let inserted =
                tokens.map(|token| count_printed_bytes(intersect_ranges(&token.new, line)));
            list_words(&saved[line.clone()]).any(|word| new_words.contains(word))
                && inserted.sum::<usize>() == count_printed_bytes(line.clone())
        }))
    };
    changes.iter().map(list_lines).collect()
}

/// The saved text without its new lines.
struct FilteredText {
    bytes: Vec<u8>,
    /// The range of each omitted line in the saved text, and its offset in `bytes`.
    omissions: Vec<(Range<usize>, usize)>,
}

impl FilteredText {
    fn new(saved: &str, omitted_lines: Vec<Range<usize>>) -> Self {
        let (mut bytes, mut omissions, mut offset) = (Vec::new(), Vec::new(), 0);
        for line in omitted_lines {
            bytes.extend_from_slice(&saved.as_bytes()[offset..line.start]);
            offset = line.end;
            omissions.push((line, bytes.len()));
        }
        bytes.extend_from_slice(&saved.as_bytes()[offset..]);
        Self { bytes, omissions }
    }

    /// Converts an offset of the saved text, unless it is inside an omitted line.
    fn map_offset(&self, offset: usize) -> Option<usize> {
        let count = (self.omissions).partition_point(|(line, _)| line.start < offset);
        (self.omissions[..count].last()).map_or(Some(offset), |(line, start)| {
            Some(start + offset.checked_sub(line.end)?)
        })
    }
}

/// A match of the history from some point up to the current one. Of equivalent ones, the longest is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PartialMatch {
    /// Where it ends in the filtered text.
    end: usize,
    /// Whether it has neither omitted visible text nor consumed a tombstone.
    is_literal: bool,
    /// The index of the first token change after its start.
    first_index: usize,
}

struct Matcher<'a> {
    text: FilteredText,
    /// All token changes, each with the index of its hunk.
    tokens: &'a [(&'a Replacement, usize)],
    matches: Vec<PartialMatch>,
    /// The ranges of `tokens` that a complete match spans.
    reversed_ranges: Vec<Range<usize>>,
}

impl Matcher<'_> {
    fn match_history(mut self, history: &History) -> Vec<Range<usize>> {
        let mark_undone = |partial: &PartialMatch| PartialMatch {
            is_literal: false,
            ..*partial
        };
        let mut alternatives = Vec::new();
        self.align_matches(0);
        for (range, segment) in &history.segments {
            if segment.is_visible() {
                if segment.is_received_insertion() {
                    alternatives.extend(self.matches.iter().map(mark_undone));
                }
                self.consume_visible_text(&history.base, range);
            } else if segment.is_received_deletion() {
                alternatives.extend(self.matches.iter().map(mark_undone));
                consume_text(&mut alternatives, &self.text, &segment.text);
            }
            self.matches.append(&mut alternatives);
            self.align_matches(range.end);
        }
        self.reversed_ranges
    }

    /// Consumes `range` of `base`, and aligns the matches at each end of a token change within it.
    fn consume_visible_text(&mut self, base: &str, range: &Range<usize>) {
        let mut offset = range.start;
        let first_index = (self.tokens).partition_point(|(token, _)| token.old.end <= range.start);
        for index in first_index..self.tokens.len() {
            let old = self.tokens[index].0.old.clone();
            if old.start >= range.end {
                break;
            }
            for boundary in [old.start, old.end] {
                if offset < boundary && boundary < range.end {
                    consume_text(&mut self.matches, &self.text, &base[offset..boundary]);
                    self.align_matches(boundary);
                    offset = boundary;
                }
            }
        }
        consume_text(&mut self.matches, &self.text, &base[offset..range.end]);
    }

    /// If the diff has unchanged text at `offset` of the base, reports the matches that agree with
    /// it, and starts a new one. They all continue, because later changes may cancel each other.
    fn align_matches(&mut self, offset: usize) {
        // An insertion at `offset` has unchanged text on both sides.
        let first_index = (self.tokens).partition_point(|(token, _)| token.old.start < offset);
        let last_index = (self.tokens).partition_point(|(token, _)| token.old.end <= offset);
        let map_offset = |index: usize| {
            self.text.map_offset(match self.tokens[..index].last() {
                Some((token, _)) => token.new.end + offset.saturating_sub(token.old.end),
                None => offset,
            })
        };
        for index in first_index..=last_index {
            let Some(end) = map_offset(index) else {
                continue;
            };
            for partial in &self.matches {
                if partial.end == end && !partial.is_literal && partial.first_index < index {
                    self.reversed_ranges.push(partial.first_index..index);
                }
            }
            self.matches.push(PartialMatch {
                end,
                is_literal: true,
                first_index: index,
            });
        }
        self.matches.sort_unstable();
        self.matches
            .dedup_by_key(|partial| (partial.end, partial.is_literal));
        if self.matches.len() > MAX_MATCH_COUNT {
            let end_index = self.tokens.len().min(last_index + 1);
            let dropped = self.matches.drain(MAX_MATCH_COUNT / 2..);
            let start_index = dropped.map(|partial| partial.first_index).min();
            (self.reversed_ranges).extend(start_index.map(|index| index..end_index));
        }
    }
}

/// Extends each of `matches` by `expected`, and removes those that `text` does not continue so.
fn consume_text(matches: &mut Vec<PartialMatch>, text: &FilteredText, expected: &str) {
    matches.retain_mut(|partial| {
        let remainder = &text.bytes[partial.end..];
        partial.end += expected.len();
        remainder.starts_with(expected.as_bytes())
    });
}
