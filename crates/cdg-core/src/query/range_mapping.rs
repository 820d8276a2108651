//! Finds a range of one text in another text, by a diff.

use std::ops::Range;

use super::lines::Lines;
use super::text_conflicts::three_way::{diff_lines, split_lines};

/// Returns the range of `new` that corresponds to `range` of `old`, if `new` has its lines.
pub(super) fn map_unchanged_range(old: &str, new: &str, range: Range<u32>) -> Option<Range<u32>> {
    let (old_lines, new_lines) = (Lines::new(old), Lines::new(new));
    if range.end > old_lines.get_start(old_lines.get_count()) {
        return None;
    }
    let lines = old_lines.find_lines(&range);
    let hunks = diff_lines(&split_lines(old), &split_lines(new));
    let line = match hunks.iter().rfind(|hunk| hunk.old.start < lines.end) {
        Some(hunk) => hunk.new.end + lines.start.checked_sub(hunk.old.end)?,
        None => lines.start,
    };
    let start = new_lines.get_start(line) + range.start - old_lines.get_start(lines.start);
    Some(start..start + range.len() as u32)
}

/// Splits `text` into runs of letters and digits, and single other characters.
fn split_words(mut text: &str) -> Vec<&str> {
    let words = std::iter::from_fn(|| {
        let length = text
            .find(|character: char| !character.is_alphanumeric())
            .unwrap_or(text.len());
        let word;
        (word, text) = text.split_at(length.max(text.chars().next()?.len_utf8()));
        Some(word)
    });
    words.collect()
}

/// Lists the ranges of `old` that a diff of words leaves unchanged, each with its offset in `new`.
fn list_unchanged_words(old: &str, new: &str) -> Vec<(Range<u32>, u32)> {
    let words = [old, new].map(split_words);
    let [old_offsets, new_offsets] = words.each_ref().map(|words| {
        let ends = words.iter().scan(0, |end, word| {
            *end += word.chars().count() as u32;
            Some(*end)
        });
        Vec::from_iter(std::iter::once(0).chain(ends))
    });
    let (mut ranges, mut start, mut new_start) = (Vec::new(), 0, 0);
    for hunk in diff_lines(&words[0], &words[1]) {
        ranges.push((start..old_offsets[hunk.old.start], new_start));
        (start, new_start) = (old_offsets[hunk.old.end], new_offsets[hunk.new.end]);
    }
    ranges.push((start..old_offsets[words[0].len()], new_start));
    ranges
}

/// Returns the range of `new` from the first to the last unchanged character of `range` of `old`, if more than half of
/// `range` and more than half of its lines are unchanged.
pub(super) fn map_edited_range(old: &str, new: &str, range: Range<u32>) -> Option<Range<u32>> {
    let (old_lines, new_lines) = (Lines::new(old), Lines::new(new));
    if range.end > old_lines.get_start(old_lines.get_count()) {
        return None;
    }
    let lines = old_lines.find_lines(&range);
    let mut hunks = diff_lines(&split_lines(old), &split_lines(new));
    hunks.retain(|hunk| hunk.old.start < lines.end && lines.start < hunk.old.end);
    let (first, last) = hunks.first().zip(hunks.last())?;
    let before = first.old.start.saturating_sub(lines.start);
    let after = lines.end.saturating_sub(last.old.end);
    let old_window = old_lines.get_range(&(first.old.start - before..last.old.end + after));
    let new_window = new_lines.get_range(&(first.new.start - before..last.new.end + after));
    let unchanged = list_unchanged_words(
        old_lines.get_text(old_window.clone()),
        new_lines.get_text(new_window.clone()),
    );
    let map_range = |range: Range<u32>| {
        let parts = unchanged.iter().filter_map(|(part, new_start)| {
            let start = part.start.max(range.start - old_window.start);
            let end = part.end.min(range.end - old_window.start);
            let map_offset = |offset: u32| new_window.start + new_start + (offset - part.start);
            (start < end).then(|| map_offset(start)..map_offset(end))
        });
        let parts = Vec::from_iter(parts);
        let unchanged_count: usize = parts.iter().map(Range::len).sum();
        (2 * unchanged_count > range.len()).then(|| parts[0].start..parts[parts.len() - 1].end)
    };
    map_range(old_lines.get_range(&lines)).and(map_range(range))
}
