//! Judges, from lines alone, which earlier content a saved file was edited from.

use std::borrow::Cow;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::diff::{Replacement, diff_lines, diff_text, list_words};
use crate::disk::content::{FileContent, MAX_TEXT_BYTES};

/// Bounds the lines of each hunk that [`Hunk::revises`] compares pairwise.
const MAX_COMPARED_LINE_COUNT: usize = 1000;
const FORMATTING_BYTES: &[u8] = b" \t\r\"',;";
/// A formatter inserts these when it splits a line.
const WRAPPING_CHARACTERS: [char; 6] = ['\n', '(', ')', '{', '}', '\\'];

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

/// As [`is_intermediate`], without the characters and line breaks that a formatter changes.
fn is_formatted_intermediate(contents @ [recorded, source, saved]: [&FileContent; 3]) -> bool {
    let remove_formatting = |content: &FileContent| FileContent {
        mode: content.mode,
        bytes: (content.bytes.iter().copied())
            .filter(|byte| !FORMATTING_BYTES.contains(byte))
            .collect(),
    };
    // A save that keeps a reformatting of `recorded` is closer to it, or has its lines.
    measure_distance(Some(source), saved) <= measure_distance(Some(recorded), saved)
        && {
            let [recorded, source, saved] = contents.map(remove_formatting);
            is_intermediate([&recorded, &source, &saved])
                || restore_line_breaks([&recorded, &source, &saved])
                    .is_some_and(|saved| is_intermediate([&recorded, &source, &saved]))
        }
        && {
            let texts = contents.map(decode_text);
            !(count_lines(texts.each_ref().map(|text| &**text)).into_iter()).any(
                |(line, counts)| {
                    matches!(counts, [(1..), 0, (1..)]) && line.contains(char::is_alphanumeric)
                },
            )
        }
}

/// Returns `saved` with the lines of `source` in place of those that it has only split or joined, unless
/// `recorded` has done so too. Returns `None` if there are no such lines.
fn restore_line_breaks(contents: [&FileContent; 3]) -> Option<FileContent> {
    let [recorded, source, saved] = contents.map(|content| content.as_text().map(split_lines));
    let (source, saved) = (source?, saved?);
    let recorded_blocks = list_rewrapped_blocks(&source, &recorded?).into_iter();
    let recorded_indexes = FxHashSet::from_iter(recorded_blocks.flat_map(|block| block.old));
    let (mut text, mut index) = (String::new(), 0);
    for Replacement { old, new } in list_rewrapped_blocks(&source, &saved) {
        if old.len() != new.len()
            && has_same_order([&source[old.clone()], &saved[new.clone()]])
            && !old.clone().any(|line| recorded_indexes.contains(&line))
        {
            text.extend(saved[index..new.start].iter().chain(&source[old]).copied());
            index = new.end;
        }
    }
    (index > 0).then(|| FileContent {
        mode: contents[2].mode,
        bytes: (text + &saved[index..].concat()).into(),
    })
}

/// Returns whether one of `blocks` is a subsequence of the other, apart from line breaks and backslashes. A formatter
/// adds or removes brackets, but moves none.
fn has_same_order(blocks: [&[&str]; 2]) -> bool {
    let mut texts = blocks.map(|lines| lines.concat().replace(['\n', '\\'], ""));
    texts.sort_by_key(String::len);
    let mut remaining = texts[1].bytes();
    (texts[0].bytes()).all(|byte| remaining.any(|other| other == byte))
}

/// Lists the ranges of changed lines that differ only in `WRAPPING_CHARACTERS`, in ascending order.
fn list_rewrapped_blocks(old: &[&str], new: &[&str]) -> Vec<Replacement> {
    let mut blocks = Vec::new();
    for hunk in diff_lines(old, new) {
        let [old_lines, new_lines] =
            [&old[hunk.old.clone()], &new[hunk.new.clone()]].map(|lines| {
                let lines = lines.iter().take(MAX_COMPARED_LINE_COUNT);
                Vec::from_iter(lines.map(|line| line.replace(WRAPPING_CHARACTERS, "")))
            });
        let (mut old_index, mut new_index) = (0, 0);
        while old_index < old_lines.len() {
            let found = (new_index..new_lines.len()).find_map(|index| {
                Some(index).zip(count_equal_lines(
                    &old_lines[old_index..],
                    &new_lines[index..],
                ))
            });
            let Some((index, [old_count, new_count])) = found else {
                old_index += 1;
                continue;
            };
            let (old_start, new_start) = (hunk.old.start + old_index, hunk.new.start + index);
            blocks.push(Replacement {
                old: old_start..old_start + old_count,
                new: new_start..new_start + new_count,
            });
            (old_index, new_index) = (old_index + old_count, index + new_count);
        }
    }
    blocks
}

/// Returns the lengths of the shortest prefixes of `old` and `new` that have equal concatenations,
/// with the empty lines after them. The first lines must not be empty.
fn count_equal_lines(old: &[String], new: &[String]) -> Option<[usize; 2]> {
    let sides = [old, new];
    if sides.iter().any(|lines| lines[0].is_empty()) {
        return None;
    }
    // `remainder` is the text by which the side at `shorter_index` is behind the other.
    let (mut counts, mut remainder, mut shorter_index) = ([1, 0], old[0].as_str(), 1);
    while !remainder.is_empty() {
        let line = sides[shorter_index].get(counts[shorter_index])?;
        counts[shorter_index] += 1;
        remainder = match remainder.strip_prefix(line.as_str()) {
            Some(rest) => rest,
            None => {
                shorter_index = 1 - shorter_index;
                line.strip_prefix(remainder)?
            }
        };
    }
    for (count, lines) in counts.iter_mut().zip(sides) {
        *count += lines[*count..]
            .iter()
            .take_while(|line| line.is_empty())
            .count();
    }
    Some(counts)
}

/// As [`is_intermediate`], but also where both changes are in the same lines: by token, `saved` is
/// closer to `source`, and has its own changes only apart from those to `recorded`.
pub fn is_stale_save(contents @ [recorded, source, saved]: [&FileContent; 3]) -> bool {
    // A conversion of the encoding replaces remote lines, and a conflict of blobs may hide the whole save.
    let is_converted = saved.as_text().is_some() != recorded.as_text().is_some();
    if (is_converted || (saved.as_text().is_none() && !are_mergeable_blobs(contents)))
        && !lacks_whole_change([source, recorded, saved])
    {
        return false;
    }
    let [recorded, source, saved] = contents.map(decode_text);
    is_intermediate(contents) || is_formatted_intermediate(contents) || {
        let (missing, own) = (diff_text(&source, &recorded), diff_text(&source, &saved));
        let is_absent = |change: &Replacement| {
            let next = own.get(own.partition_point(|other| other.old.end < change.old.start));
            next.is_none_or(|other| change.old.end < other.old.start)
        };
        let measure_changes = |changes: &[Replacement]| {
            changes
                .iter()
                .map(|change| change.old.len() + change.new.len())
                .sum::<usize>()
        };
        // A move of inserted text is not an edit of other tokens.
        !own.is_empty()
            && missing
                .iter()
                .all(|change| is_absent(change) && !recorded[change.new.clone()].contains('\n'))
            && measure_changes(&own) < measure_changes(&diff_text(&recorded, &saved))
    }
}

/// Returns whether `saved` has a revision of a line that was inserted from `before` to `after`, with
/// all of its words that `source` lacks. Its author has then read a later text than `source`.
pub fn revises_insertion(
    [before, after]: [&FileContent; 2],
    source: &FileContent,
    saved: &FileContent,
) -> bool {
    let [before, after, source, saved] = [before, after, source, saved].map(decode_text);
    let known_words = FxHashSet::from_iter(list_words(&source));
    let [originals, revisions] = [(&before, &after), (&source, &saved)].map(|(old, new)| {
        let hunks = LineDiff::new(old, new).hunks.into_iter();
        Vec::from_iter(
            hunks
                .flat_map(|hunk| hunk.distinctive_lines)
                .take(MAX_COMPARED_LINE_COUNT),
        )
    });
    originals.into_iter().any(|original| {
        let new_words =
            Vec::from_iter(list_words(original).filter(|word| !known_words.contains(word)));
        !new_words.is_empty()
            && revisions.iter().any(|line| {
                is_revision(line, original)
                    && new_words
                        .iter()
                        .all(|word| list_words(line).any(|other| other == *word))
            })
    })
}

/// Returns whether `later` has changed lines of `source` apart from its byte `ranges`, and `saved` has
/// no change at or beside any that `later` has changed.
pub fn lacks_changes_outside(contents: [&FileContent; 3], ranges: &[Range<usize>]) -> bool {
    let [source, later, saved] = contents.map(decode_text);
    let (own, lines) = (LineDiff::new(&source, &saved), split_lines(&later));
    let mut offsets = vec![0];
    for line in &lines {
        offsets.push(offsets[offsets.len() - 1] + line.len());
    }
    let hunks = diff_lines(&split_lines(&source), &lines);
    let is_outside = |hunk: &Replacement| {
        (ranges.iter())
            .all(|range| range.end < offsets[hunk.new.start] || offsets[hunk.new.end] < range.start)
    };
    hunks.iter().any(is_outside)
        && hunks
            .iter()
            .all(|hunk| own.find_adjacent_hunks(&hunk.old).is_empty())
}

/// Returns whether `later` has changed a position of `source` at or beside which `saved` has no change.
pub fn lacks_whole_change(contents: [&FileContent; 3]) -> bool {
    let [source, later, saved] = contents.map(decode_text);
    let own = LineDiff::new(&source, &saved);
    (LineDiff::new(&source, &later).hunks.iter())
        .any(|hunk| own.find_adjacent_hunks(&hunk.old_range).is_empty())
}

/// Returns whether `saved` lacks all changes from `source` to `recorded`, and has no edit beside them.
/// Those must be the changes from `source` to `received`, and a later one at another position.
pub fn lacks_change_and_later_edit([source, received, recorded, saved]: [&FileContent; 4]) -> bool {
    source.bytes != received.bytes
        && lacks_changes_outside([source, recorded, saved], &[])
        && !undoes_change([source, received, recorded].map(Some))
        && lacks_whole_change([source, recorded, received])
        && is_stale_save([recorded, source, saved])
}

/// Returns whether `saved` may be an edit of `later`, because it keeps or revises the changes from
/// `source` to `later`. If there are none, it must lack a change to `recorded` and have no edit beside it.
pub fn may_continue_change(
    [source, later, saved]: [&FileContent; 3],
    recorded: &FileContent,
) -> bool {
    if source == later {
        return lacks_whole_change([source, recorded, saved]);
    }
    measure_distance(Some(later), saved) <= measure_distance(Some(source), saved)
        || revises_insertion([source, later], source, saved)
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

/// Returns whether `contents` are texts with a common line, of which at least one is not UTF-8.
pub fn are_mergeable_blobs(contents: [&FileContent; 3]) -> bool {
    contents.iter().any(|content| content.as_text().is_none())
        && (contents.iter())
            .all(|content| has_lines(content) && content.as_text() == content.as_mergeable_text())
        && count_lines(contents.map(decode_text).each_ref().map(|text| &**text))
            .values()
            .any(|counts| !counts.contains(&0))
}

/// Applies the changed lines of both `recorded` and `saved` to `source`. Where both have changed one
/// position differently, the result has the lines of `recorded` and then those of `saved`.
/// Also returns whether they conflict: they have changed the same or adjacent lines.
pub fn merge_lines(contents: [&FileContent; 3]) -> (Vec<u8>, bool) {
    let [recorded, source, saved] = contents.map(decode_text);
    let [recorded_lines, source_lines, saved_lines] = contents
        .map(|content| Vec::from_iter(content.bytes.split_inclusive(|byte| *byte == b'\n')));
    let mut hunks = Vec::new();
    for (text, lines) in [(&recorded, &recorded_lines), (&saved, &saved_lines)] {
        let diff = diff_lines(&split_lines(&source), &split_lines(text));
        hunks.extend(diff.into_iter().map(|hunk| (hunk.old, &lines[hunk.new])));
    }
    hunks.sort_by_key(|(range, _)| (range.start, !range.is_empty()));
    hunks.dedup();
    let has_conflict = hunks
        .windows(2)
        .any(|pair| pair[1].0.start <= pair[0].0.end);
    hunks.push((source_lines.len()..source_lines.len(), &[]));
    let (mut merged, mut index) = (Vec::new(), 0);
    for (range, inserted) in hunks {
        let unchanged = &source_lines[index..index.max(range.start)];
        for line in unchanged.iter().chain(inserted) {
            // The last line of either side may have no line ending.
            if merged.last().is_some_and(|byte| *byte != b'\n') {
                merged.extend(source.contains("\r\n").then_some(b'\r'));
                merged.push(b'\n');
            }
            merged.extend_from_slice(line);
        }
        index = index.max(range.end);
    }
    (merged, has_conflict)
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

#[cfg(test)]
mod tests {
    use cdg_delta::FileMode;

    use super::*;

    /// Each word of the arguments is one line.
    fn is_stale(source: &str, recorded: &str, saved: &str) -> bool {
        let contents = [recorded, source, saved].map(|words| FileContent {
            mode: FileMode::Regular,
            bytes: (words.replace(' ', "\n") + "\n").into(),
        });
        is_stale_save(contents.each_ref())
    }

    #[test]
    fn a_stale_save_is_detected_after_any_remote_line_move() {
        let source = ["a", "b", "c", "d", "e", "f", "g"];
        let insert_line = |lines: &[&str], index: usize, line: &str| {
            [&lines[..index], &[line], &lines[index..]]
                .concat()
                .join(" ")
        };
        let list_pairs =
            |count: usize| (0..count * count).map(move |index| (index / count, index % count));
        for (old_index, new_index) in list_pairs(source.len()) {
            let mut moved = source.to_vec();
            let line = moved.remove(old_index);
            moved.insert(new_index, line);
            for (remote_index, own_index) in list_pairs(source.len() + 1) {
                let recorded = insert_line(&moved, remote_index, "remote");
                let recorded_lines = Vec::from_iter(recorded.split(' '));
                for (saved, expected) in [
                    (insert_line(&source, own_index, "own"), true),
                    (insert_line(&recorded_lines, own_index, "own"), false),
                    (moved.join(" "), false),
                ] {
                    assert_eq!(
                        is_stale(&source.join(" "), &recorded, &saved),
                        expected,
                        "recorded: {recorded}, saved: {saved}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_stale_save_may_resemble_or_overlap_the_remote_change() {
        for (recorded, saved) in [
            ("a first{ } b c d", "a b c second{ } d"),
            ("a b c d first{ }", "a b c d second{ }"),
            ("a import_os b c d", "a b c import_re d"),
            ("a b2 c d remote", "a b3 c d"),
            ("b a c d remote", "a b2 c d"),
            ("b c a d remote", "b own c d"),
        ] {
            assert!(is_stale("a b c d", recorded, saved), "saved: {saved}");
        }
    }

    #[test]
    fn a_save_is_stale_if_it_edits_only_other_tokens_of_a_changed_line() {
        for (saved, expected) in [
            ("f(peer,80)", true),
            ("f(peer,443)", false),
            ("f(host,8080)", false),
            ("f(host,80)", false),
        ] {
            assert_eq!(
                is_stale("f(host,80)", "f(host,443)", saved),
                expected,
                "saved: {saved}"
            );
        }
    }

    #[test]
    fn a_save_that_splits_or_joins_a_changed_line_is_stale_only_with_its_old_tokens() {
        for (source, recorded, saved, expected) in [
            ("a f(x,y) b", "a f(x,z) b", "own a f( x, y, ) b", true),
            ("a f(x,y) b", "a f(x,z) b", "own a f( x, z, ) b", false),
            ("a f(x,y) b", "a f(x,z) b", "own a f( x, w, ) b", false),
            ("a f(x,y) b", "a f(x,z) b", "a f( x, y, ) b", false),
            ("a f( x, y ) b", "a f( x, z ) b", "own a f(x,y) b", true),
            ("a f( x, y ) b", "a f( x, z ) b", "own a f(x,z) b", false),
            (
                "a g(x) v=x+y b",
                "a g(x) v=x+z b",
                "own a g( x ) v=( x +y ) b",
                true,
            ),
            ("a v=x+y*z b", "a v=(x+y)*z b", "own a v=(x+y) *z b", false),
            ("a f(x,y) b", "a f(x, y) b", "own a f( x, y ) b", false),
        ] {
            assert_eq!(
                is_stale(source, recorded, saved),
                expected,
                "saved: {saved}"
            );
        }
    }

    #[test]
    fn an_edit_of_the_remote_change_is_not_stale() {
        for (recorded, saved) in [
            ("a remote b c d", "a b c d"),
            ("a remote b c d", "a b c remote d"),
            ("a timeout=1 b c d", "a timeout=2 b c d"),
            ("a w x y z c d", "a own c d"),
            ("a w x y z b c d", "a w b c d own"),
            ("a w b c x y z d", "own a w b c d"),
            ("b c x y z d", "b c d"),
        ] {
            assert!(!is_stale("a b c d", recorded, saved), "saved: {saved}");
        }
    }
}
