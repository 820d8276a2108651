//! Compares file contents by their lines.

use std::borrow::Cow;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::diff::diff_lines;
use crate::disk::content::{FileContent, MAX_TEXT_BYTES};

/// Bounds the lines of each hunk that [`Hunk::revises`] compares pairwise.
const MAX_COMPARED_LINE_COUNT: usize = 1000;

/// Returns the number of lines that a diff deletes and inserts to turn `old` into `new`.
pub fn measure_distance(old: Option<&FileContent>, new: &FileContent) -> usize {
    let (old, new) = (old.map(decode_text).unwrap_or_default(), decode_text(new));
    diff_lines(&split_lines(&old), &split_lines(&new))
        .iter()
        .map(|replacement| replacement.old.len() + replacement.new.len())
        .sum()
}

/// Returns whether `saved` is an edit of `source` rather than of `recorded`: it is closer to
/// `source`, has a change of its own, and has no insertion from `source` to `recorded`.
/// If it may have revised one of those hunks, it must also lack another one entirely.
pub fn is_intermediate([recorded, source, saved]: [&FileContent; 3]) -> bool {
    let [recorded_text, source_text, saved_text] = [recorded, source, saved].map(decode_text);
    let missing = LineDiff::new(&source_text, &recorded_text);
    let own = LineDiff::new(&source_text, &saved_text);
    // Diff sizes are not additive: each diff may align moved or repeated lines differently.
    let distance = measure_distance(Some(recorded), saved);
    let has_own_change = has_own_line_count([&recorded_text, &source_text, &saved_text])
        || (own.size > 0 && own.size + distance > missing.size);
    // Common lines such as braces reduce `distance`, so distinctive lines take precedence.
    let is_closer = own.size < distance
        || missing
            .hunks
            .iter()
            .all(|hunk| !hunk.distinctive_lines.is_empty());
    if !has_own_change
        || !is_closer
        || missing.size == 0
        || own.contains_insertion(&missing)
        || missing.contains_insertion(&own)
    {
        return false;
    }
    let (mut has_revised_hunk, mut has_absent_hunk) = (false, false);
    for hunk in &missing.hunks {
        let own_hunks = own.find_adjacent_hunks(&hunk.old_range);
        has_absent_hunk |= own_hunks.is_empty();
        for own_hunk in own_hunks {
            if !hunk.inserted_lines.is_empty() && own_hunk.inserted_lines == hunk.inserted_lines {
                return false;
            }
            has_revised_hunk |= own_hunk.revises(hunk);
        }
    }
    has_absent_hunk || !has_revised_hunk
}

/// Returns whether `later` has changed a position of `source` at or beside which `saved` has no change.
pub fn lacks_whole_change(contents: [&FileContent; 3]) -> bool {
    let [source, later, saved] = contents.map(decode_text);
    let own = LineDiff::new(&source, &saved);
    (LineDiff::new(&source, &later).hunks.iter())
        .any(|hunk| own.find_adjacent_hunks(&hunk.old_range).is_empty())
}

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

fn measure_shared_lines(old: &FileContent, new: &FileContent) -> usize {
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
pub fn has_lines(content: &FileContent) -> bool {
    content.as_text().is_some()
        || (content.bytes.len() <= MAX_TEXT_BYTES && !content.bytes.contains(&0))
}

/// Maps each byte that is not UTF-8 to its own private-use character, so that different lines stay different.
pub fn decode_text(content: &FileContent) -> Cow<'_, str> {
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

fn count_lines(texts: [&str; 3]) -> FxHashMap<&str, [usize; 3]> {
    let mut counts = FxHashMap::<&str, [usize; 3]>::default();
    for (index, text) in texts.into_iter().enumerate() {
        for line in split_lines(text) {
            counts.entry(line).or_default()[index] += 1;
        }
    }
    counts
}

/// Returns whether some line occurs more often, or less often, in the last of `texts` than in both others.
pub fn has_own_line_count(texts: [&str; 3]) -> bool {
    count_lines(texts)
        .into_values()
        .any(|[first, second, last]| last < first.min(second) || last > first.max(second))
}

/// Returns whether `line` starts and ends with two thirds of `original`.
fn is_revision(line: &str, original: &str) -> bool {
    let is_equal = |(left, right): &(u8, u8)| left == right;
    let prefix = line.bytes().zip(original.bytes());
    let suffix = line.bytes().rev().zip(original.bytes().rev());
    3 * (prefix.take_while(is_equal).count() + suffix.take_while(is_equal).count())
        > 2 * original.len()
}

/// One replacement of a diff. Its lines are trimmed.
struct Hunk<'a> {
    old_range: Range<usize>,
    inserted_lines: Vec<&'a str>,
    /// Those of `inserted_lines` that have a letter or digit, and do not occur in the old text.
    distinctive_lines: Vec<&'a str>,
}

impl Hunk<'_> {
    /// Returns whether both hunks replace one old line, or most lines of the shorter hunk are
    /// revisions. Only the distinctive lines of a hunk count, if it has any.
    fn revises(&self, other: &Self) -> bool {
        let [lines, originals] = [self, other].map(|hunk| {
            let lines = match hunk.distinctive_lines.is_empty() {
                true => &hunk.inserted_lines,
                false => &hunk.distinctive_lines,
            };
            lines.iter().take(MAX_COMPARED_LINE_COUNT)
        });
        let shorter_count = lines.len().min(originals.len());
        let revisions = lines.filter(|line| {
            originals
                .clone()
                .any(|original| is_revision(line, original))
        });
        self.old_range.start.max(other.old_range.start)
            < self.old_range.end.min(other.old_range.end)
            || 2 * revisions.count() > shorter_count
    }
}

struct LineDiff<'a> {
    hunks: Vec<Hunk<'a>>,
    /// The number of deleted and inserted lines.
    size: usize,
}

impl<'a> LineDiff<'a> {
    fn new(old: &str, new: &'a str) -> Self {
        let (old_lines, new_lines) = (split_lines(old), split_lines(new));
        let known_lines = FxHashSet::from_iter(old_lines.iter().map(|line| line.trim()));
        let (mut hunks, mut size) = (Vec::new(), 0);
        for replacement in diff_lines(&old_lines, &new_lines) {
            size += replacement.old.len() + replacement.new.len();
            let lines = new_lines[replacement.new].iter().map(|line| line.trim());
            hunks.push(Hunk {
                old_range: replacement.old,
                inserted_lines: lines.clone().collect(),
                distinctive_lines: lines
                    .filter(|line| {
                        line.contains(char::is_alphanumeric) && !known_lines.contains(line)
                    })
                    .collect(),
            });
        }
        Self { hunks, size }
    }

    /// Returns the hunks that overlap or adjoin `old_range`.
    fn find_adjacent_hunks(&self, old_range: &Range<usize>) -> &[Hunk<'a>] {
        let start = self
            .hunks
            .partition_point(|hunk| hunk.old_range.end < old_range.start);
        let end = self
            .hunks
            .partition_point(|hunk| hunk.old_range.start <= old_range.end);
        &self.hunks[start..end]
    }

    /// Returns whether this diff inserts, at any position, most distinctive lines of a hunk of `other`.
    fn contains_insertion(&self, other: &Self) -> bool {
        let lines =
            FxHashSet::from_iter(self.hunks.iter().flat_map(|hunk| &hunk.distinctive_lines));
        other.hunks.iter().any(|hunk| {
            let shared_lines = hunk
                .distinctive_lines
                .iter()
                .filter(|line| lines.contains(line));
            2 * shared_lines.count() > hunk.distinctive_lines.len()
        })
    }
}
