//! Compares file contents by their lines.

use std::borrow::Cow;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::diff::diff_lines;
use crate::disk::content::{FileContent, MAX_TEXT_BYTES};

/// Returns whether `saved` lacks a line that `later` has inserted into `base`, or keeps one that it has
/// deleted. Recording `saved` as an edit of `later` would undo that change.
pub fn undoes_change(contents: [Option<&FileContent>; 3]) -> bool {
    let texts = contents.map(|content| content.map(decode_text).unwrap_or_default());
    let counts = count_lines(texts.each_ref().map(|text| &**text));
    let [base, later, saved] = texts.each_ref().map(|text| split_lines(text));
    let [absent_base_indexes, absent_later_indexes] = [&base, &later].map(|lines| {
        FxHashSet::from_iter(
            diff_lines(lines, &saved)
                .into_iter()
                .flat_map(|hunk| hunk.old),
        )
    });
    // Each diff may align repeated lines differently, so their counts must agree.
    diff_lines(&base, &later).into_iter().any(|mut hunk| {
        hunk.new.any(|index| {
            let count @ [_, later_count, saved_count] = counts[later[index]];
            absent_later_indexes.contains(&index) && (saved_count < later_count || count == [1; 3])
        }) || hunk.old.any(|index| {
            let [_, later_count, saved_count] = counts[base[index]];
            !absent_base_indexes.contains(&index) && saved_count > later_count
        })
    })
}

/// Returns whether the lines that both have are at most a tenth of the shorter content.
pub fn is_unrelated(old: &FileContent, new: &FileContent) -> bool {
    10 * measure_shared_lines(old, new) <= new.bytes.len().min(old.bytes.len())
}

/// Returns whether `new` keeps at most a tenth of `old`, so that `old` may have moved to another path.
pub fn is_replaced(old: &FileContent, new: &FileContent) -> bool {
    is_unrelated(old, new) || 10 * measure_shared_lines(old, new) <= measure_shared_lines(old, old)
}

pub fn measure_shared_lines(old: &FileContent, new: &FileContent) -> usize {
    let (old_lines, new_lines) = (list_content_lines(old), list_content_lines(new));
    new_lines
        .intersection(&old_lines)
        .map(|line| line.len())
        .sum()
}

pub fn list_content_lines(content: &FileContent) -> FxHashSet<&[u8]> {
    if !has_lines(content) {
        return FxHashSet::default();
    }
    (content.bytes.split(|byte| *byte == b'\n'))
        .map(<[u8]>::trim_ascii)
        .filter(|line| !line.is_empty())
        .collect()
}

/// Returns whether `content` is text in some encoding whose lines can be compared, such as Latin-1.
fn has_lines(content: &FileContent) -> bool {
    content.as_text().is_some()
        || (content.bytes.len() <= MAX_TEXT_BYTES && !content.bytes.contains(&0))
}

/// Maps each byte that is not UTF-8 to its own private-use character, so that different lines stay different.
fn decode_text(content: &FileContent) -> Cow<'_, str> {
    if let Ok(text) = str::from_utf8(&content.bytes) {
        return text.into();
    }
    let mut text = String::new();
    for chunk in content.bytes.utf8_chunks() {
        text += chunk.valid();
        let bytes = chunk.invalid().iter();
        text.extend(bytes.filter_map(|&byte| char::from_u32(0xe000 + u32::from(byte))));
    }
    text.into()
}

fn split_lines(text: &str) -> Vec<&str> {
    text.split_inclusive('\n').collect()
}

/// Counts each line in each of `texts`.
pub fn count_lines(texts: [&str; 3]) -> FxHashMap<&str, [usize; 3]> {
    let mut counts = FxHashMap::<&str, [usize; 3]>::default();
    for (index, text) in texts.into_iter().enumerate() {
        for line in split_lines(text) {
            counts.entry(line).or_default()[index] += 1;
        }
    }
    counts
}
