//! Locates the text that an edit call states in the old and the new content of a file.
//!
//! Lines are compared without their whitespace, because agents convert line endings, strip trailing
//! spaces and match patches loosely.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::proofs::Replay;
use crate::diff::{
    Replacement, diff_text, hash_line, is_word_character, list_line_ranges, list_word_ranges,
};
use crate::hooks::event::StatedEdit;
use crate::ranges::merge_ranges;

/// Finding the line of each target takes time in proportion to that line's length.
const MAX_TARGET_COUNT: usize = 64;

pub struct IndexedText<'a> {
    text: &'a str,
    /// The range and hash of each line that is not blank.
    lines: Vec<(Range<usize>, u64)>,
    hashes: FxHashSet<u64>,
}

struct StatedLine<'a> {
    hash: u64,
    /// Set for the first and the last line of a replacement, which may be part of a longer line.
    fragment: Option<&'a str>,
}

/// The byte ranges that a call states, in ascending order.
pub struct Statement {
    /// `None` if the call replaces the whole file.
    old_ranges: Option<Vec<Range<usize>>>,
    new_ranges: Vec<Range<usize>>,
    /// Where the old content has the old texts of the edits, if it has them all.
    target_ranges: Option<Vec<Range<usize>>>,
    /// Whether the old content has the text that the call replaces.
    pub is_applicable: bool,
    /// Whether the change leaves the texts of the edits as they were. The call has then not run,
    /// unless a formatter has moved its lines.
    pub has_unchanged_targets: bool,
}

impl<'a> IndexedText<'a> {
    pub fn new(text: &'a str) -> Self {
        let ranges = list_line_ranges(text).filter(|range| !text[range.clone()].trim().is_empty());
        let lines = Vec::from_iter(ranges.map(|range| (range.clone(), hash_line(&text[range]))));
        let hashes = lines.iter().map(|(_, hash)| *hash).collect();
        Self {
            text,
            lines,
            hashes,
        }
    }

    fn contains_line(&self, line: &StatedLine<'_>) -> bool {
        self.hashes.contains(&line.hash)
            || line.fragment.is_some_and(|text| self.text.contains(text))
    }

    fn contains_half(&self, lines: &[&StatedLine<'_>]) -> bool {
        2 * lines.iter().filter(|line| self.contains_line(line)).count() >= lines.len()
    }

    /// Lists the first line index of each of up to `limit` runs of lines that equal `stated`.
    fn locate_runs(&self, stated: &[StatedLine<'_>], limit: usize) -> Vec<usize> {
        let is_equal = |((range, hash), line): (&(Range<usize>, u64), &StatedLine<'_>)| {
            *hash == line.hash
                || (line.fragment).is_some_and(|text| self.text[range.clone()].contains(text))
        };
        let runs = self.lines.windows(stated.len().max(1)).enumerate();
        let equal_runs = runs.filter(|(_, run)| run.iter().zip(stated).all(is_equal));
        equal_runs.map(|(index, _)| index).take(limit).collect()
    }

    /// `excluded_ranges` must be in ascending order.
    fn locate_lines(
        &self,
        stated: &[StatedLine<'_>],
        excluded_ranges: &[Range<usize>],
    ) -> Vec<Range<usize>> {
        let hashes: FxHashSet<u64> = stated.iter().map(|line| line.hash).collect();
        let lines = self.lines.iter().filter(|(_, hash)| hashes.contains(hash));
        let mut ranges = Vec::from_iter(lines.map(|(range, _)| range.clone()));
        for fragment in stated.iter().filter_map(|line| line.fragment) {
            let offsets = self.text.match_indices(fragment);
            ranges.extend(offsets.map(|(offset, _)| offset..offset + fragment.len()));
        }
        ranges.retain(|range| !has_overlap(excluded_ranges, range.start, range.end));
        merge_ranges(ranges)
    }
}

fn locate_targets(edits: &[&StatedEdit], old: &str) -> Option<Vec<Range<usize>>> {
    let mut ranges = Vec::new();
    for edit in edits {
        let text = edit.old_text.as_deref();
        let text = text.filter(|text| !text.trim().is_empty() && old.contains(text))?;
        let offsets = old.match_indices(text);
        ranges.extend(offsets.map(|(offset, _)| offset..offset + text.len()));
    }
    Some(merge_ranges(ranges))
}

fn list_stated_lines(text: &str, is_whole_file: bool) -> impl Iterator<Item = StatedLine<'_>> {
    list_line_ranges(text).filter_map(move |range| {
        let line = &text[range.clone()];
        let is_fragment = !is_whole_file && (range.start == 0 || !line.ends_with('\n'));
        (!line.trim().is_empty()).then(|| StatedLine {
            hash: hash_line(line),
            fragment: is_fragment.then(|| line.trim()),
        })
    })
}

/// Lists the ranges of the lines of which `new` has gained more copies than `edits` add, except those
/// that the other lines of their edit identify.
fn locate_surplus_lines(
    edits: &[&StatedEdit],
    old: &IndexedText<'_>,
    new: &IndexedText<'_>,
) -> Vec<Range<usize>> {
    let count_additions = |removed: Vec<u64>, added: Vec<u64>| {
        let mut counts = FxHashMap::<u64, usize>::default();
        for hash in added {
            *counts.entry(hash).or_default() += 1;
        }
        for hash in removed {
            (counts.entry(hash)).and_modify(|count| *count = count.saturating_sub(1));
        }
        counts
    };
    let [removed, added] = [old, new].map(|text| text.lines.iter().map(|line| line.1).collect());
    let mut surplus_counts = count_additions(removed, added);
    let (mut stated_indexes, mut stated_hashes) = (FxHashSet::default(), FxHashSet::default());
    for edit in edits {
        let old_text = edit.old_text.as_deref().unwrap_or_default();
        let stated =
            [old_text, &edit.new_text].map(|text| Vec::from_iter(list_stated_lines(text, false)));
        let target_count = match stated[0].len() {
            0 => 1,
            1 => old.text.matches(old_text.trim()).count().max(1),
            _ => old.locate_runs(&stated[0], usize::MAX).len().max(1),
        };
        let [removed, added] =
            (stated.each_ref()).map(|lines| Vec::from_iter(lines.iter().map(|line| line.hash)));
        for (hash, added_count) in count_additions(removed, added) {
            stated_hashes.insert(hash);
            (surplus_counts.entry(hash))
                .and_modify(|count| *count = count.saturating_sub(added_count * target_count));
        }
        let starts = new.locate_runs(&stated[1], target_count + 1);
        if starts.len() <= target_count {
            stated_indexes.extend(
                starts
                    .iter()
                    .flat_map(|start| *start..start + stated[1].len()),
            );
        }
    }
    let lines = new
        .lines
        .iter()
        .enumerate()
        .filter(|(index, (range, hash))| {
            surplus_counts[hash] > 0
                && stated_hashes.contains(hash)
                && !stated_indexes.contains(index)
                && new.text[range.clone()].contains(is_word_character)
        });
    lines.map(|(_, (range, _))| range.clone()).collect()
}

/// Counts the occurrences in `text` of the old and the new text of each of `edits`, ignoring whitespace.
pub fn count_edit_texts(edits: &[&StatedEdit], text: &str) -> Vec<usize> {
    let remove_whitespace = |text: &str| String::from_iter(text.split_whitespace());
    let text = remove_whitespace(text);
    (edits
        .iter()
        .flat_map(|edit| edit.old_text.iter().chain([&edit.new_text])))
    .map(|stated| remove_whitespace(stated))
    .filter(|stated| !stated.is_empty())
    .map(|stated| text.matches(&stated).count())
    .collect()
}

/// If `edits` turn `old` into `new`, but `diff` changes lines that they do not name, returns a diff
/// that does not.
pub fn diff_targets(
    edits: &[&StatedEdit],
    [old, new]: [&str; 2],
    diff: &[Replacement],
) -> Option<Vec<Replacement>> {
    let ranges = locate_targets(edits, old)?.into_iter().map(|range| {
        let start = old[..range.start]
            .rfind('\n')
            .map_or(0, |offset| offset + 1);
        let rest = &old.as_bytes()[range.end - 1..];
        start
            ..rest
                .iter()
                .position(|byte| *byte == b'\n')
                .map_or(old.len(), |length| range.end + length)
    });
    let ranges = merge_ranges(ranges.take(MAX_TARGET_COUNT).collect());
    if diff.iter().all(|change| {
        (ranges.iter()).any(|range| range.start <= change.old.start && change.old.end <= range.end)
    }) {
        return None;
    }
    let (mut text, mut old_offset, mut changes) = (String::new(), 0, Vec::new());
    for range in ranges {
        text += &old[old_offset..range.start];
        let lines = edits
            .iter()
            .try_fold(old[range.clone()].to_owned(), |lines, edit| {
                Some(lines.replace(edit.old_text.as_ref()?, &edit.new_text))
            })?;
        changes.extend(
            diff_text(&old[range.clone()], &lines)
                .into_iter()
                .map(|change| Replacement {
                    old: range.start + change.old.start..range.start + change.old.end,
                    new: text.len() + change.new.start..text.len() + change.new.end,
                }),
        );
        text += &lines;
        old_offset = range.end;
    }
    (text + &old[old_offset..] == new).then_some(changes)
}

impl Statement {
    /// Returns `None` unless the change from `old` to `new` includes `edits`.
    pub fn locate(
        edits: &[&StatedEdit],
        old: &IndexedText<'_>,
        new: &IndexedText<'_>,
    ) -> Option<Self> {
        let is_whole_file = edits.iter().any(|edit| edit.old_text.is_none());
        let (mut old_lines, mut new_lines) = (Vec::new(), Vec::new());
        for StatedEdit {
            old_text, new_text, ..
        } in edits
        {
            old_lines.extend(list_stated_lines(
                old_text.as_deref().unwrap_or_default(),
                false,
            ));
            new_lines.extend(list_stated_lines(new_text, is_whole_file));
        }
        if Replay::compute_complete(edits, old.text, new.text).is_some() {
            return Some(Self {
                old_ranges: None,
                new_ranges: Vec::from_iter(std::iter::once(0..new.text.len())),
                target_ranges: None,
                is_applicable: true,
                has_unchanged_targets: false,
            });
        }
        let added_lines = Vec::from_iter(new_lines.iter().filter(|line| !old.contains_line(line)));
        // A formatter or a later call may have replaced some of the lines before the scan.
        let is_included = match (added_lines.is_empty(), is_whole_file) {
            (false, _) => new.contains_half(&added_lines),
            (true, false) => new_lines.iter().all(|line| new.contains_line(line)),
            (true, true) => new_lines
                .iter()
                .map(|line| line.hash)
                .eq(new.lines.iter().map(|line| line.1)),
        };
        is_included.then(|| Self {
            old_ranges: (!is_whole_file).then(|| old.locate_lines(&old_lines, &[])),
            new_ranges: match is_whole_file {
                true => new.locate_lines(&new_lines, &[]),
                false => new.locate_lines(&new_lines, &locate_surplus_lines(edits, old, new)),
            },
            has_unchanged_targets: !is_whole_file
                && count_edit_texts(edits, old.text) == count_edit_texts(edits, new.text),
            target_ranges: locate_targets(edits, old.text),
            is_applicable: old.contains_half(&Vec::from_iter(&old_lines)),
        })
    }

    /// Returns whether the call states what `change` inserts or, if that is nothing, what it deletes.
    pub fn covers_change(&self, change: &Replacement, old: &str, new: &str) -> bool {
        // A diff or a formatter may shift whole lines, but not a change within one.
        let texts = [&old[change.old.clone()], &new[change.new.clone()]];
        if let Some(ranges) = &self.target_ranges
            && !texts.iter().any(|text| text.contains('\n'))
            && !shares_line(ranges, old, &change.old)
        {
            return false;
        }
        if !new[change.new.clone()].trim().is_empty() {
            return covers_range(&self.new_ranges, new, &change.new);
        }
        let ranges = self.old_ranges.as_ref();
        ranges.is_none_or(|ranges| covers_range(ranges, old, &change.old))
    }
}

/// Returns whether one of `ranges` overlaps `range`, or no line break of `text` separates them.
fn shares_line(ranges: &[Range<usize>], text: &str, range: &Range<usize>) -> bool {
    let is_same_line = |start: usize, end: usize| start >= end || !text[start..end].contains('\n');
    let (before, after) =
        ranges.split_at(ranges.partition_point(|stated| stated.end <= range.start));
    before
        .last()
        .is_some_and(|stated| is_same_line(stated.end, range.start))
        || after
            .first()
            .is_some_and(|stated| is_same_line(range.end, stated.start))
}

/// `ranges` must be disjoint and in ascending order.
fn has_overlap(ranges: &[Range<usize>], start: usize, end: usize) -> bool {
    let index = ranges.partition_point(|range| range.end <= start);
    ranges.get(index).is_some_and(|range| range.start < end)
}

/// A diff may shift the punctuation at the ends of a change, so only words need to be in `ranges`.
fn covers_range(ranges: &[Range<usize>], text: &str, range: &Range<usize>) -> bool {
    let overlaps = |start: usize, end: usize| has_overlap(ranges, start, end);
    let part = &text[range.clone()];
    part.trim().is_empty()
        || (overlaps(range.start.saturating_sub(1), range.end + 1)
            && list_word_ranges(part)
                .all(|word| overlaps(range.start + word.start, range.start + word.end)))
}
