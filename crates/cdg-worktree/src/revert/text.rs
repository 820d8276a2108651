//! Undoes one change of a text that has changed since.

use std::collections::BTreeSet;
use std::iter::zip;
use std::ops::Range;

use cdg_diff::{Replacement, diff_text_lines};

use super::later_writes::LaterWrites;
use super::tracked_text::TrackedText;

#[derive(Default)]
pub struct RevertedText {
    pub text: TrackedText,
    /// The lines of the current text, from 1, at which a part of the change is undone already.
    pub undone_lines: Vec<usize>,
}

/// Returns whether the order or the result of the two replacements of one text would be a guess.
fn is_overlapping(left: &Replacement, right: &Replacement) -> bool {
    let (left, right) = (&left.old, &right.old);
    left == right || (left.start < right.end && right.start < left.end)
}

/// Counts the occurrences of `part` in `text` that overlap or touch `range`.
fn count_occurrences(text: &str, range: &Range<usize>, part: &str) -> usize {
    let start = text.ceil_char_boundary(range.start.saturating_sub(part.len()));
    let end = text.floor_char_boundary(range.end + part.len());
    text[start..end].matches(part).count()
}

/// Returns whether a later change has put `restored` at or beside `site`, which maps a range of `after`
/// to `current`. A diff can attach that text to a neighboring change, which does not overlap `site`.
fn is_restored_already(
    after: &str,
    current: &str,
    later_blocks: &[Replacement],
    site: &Replacement,
    restored: &str,
) -> bool {
    let has_gained = |range: &Replacement| {
        count_occurrences(current, &range.new, restored)
            > count_occurrences(after, &range.old, restored)
    };
    let first = later_blocks.partition_point(|block| block.old.end < site.old.start);
    let mut blocks =
        (later_blocks[first..].iter()).take_while(|block| block.old.start <= site.old.end);
    restored.contains(char::is_alphanumeric)
        && (has_gained(site) || restored.contains('\n') && blocks.any(has_gained))
}

/// Returns the line ending whose LF is at `offset` of `text`.
fn get_line_ending(text: &str, offset: usize) -> &'static str {
    match text[..offset].ends_with('\r') {
        true => "\r\n",
        false => "\n",
    }
}

/// Returns the line ending of `text`, or `None` if it has none or both kinds.
fn find_uniform_line_ending(text: &str) -> Option<&'static str> {
    let mut endings = (text.match_indices('\n')).map(|(offset, _)| get_line_ending(text, offset));
    let first = endings.next()?;
    endings.all(|ending| ending == first).then_some(first)
}

/// Returns whether the line ending before or after `site` differs between `after` and `current`.
fn has_converted_neighbor(after: &str, current: &str, site: &Replacement) -> bool {
    let list_endings = |text: &str, range: &Range<usize>| {
        let next = text[range.end..].find('\n').map(|index| range.end + index);
        [text[..range.start].rfind('\n'), next].map(|offset| Some(get_line_ending(text, offset?)))
    };
    zip(
        list_endings(after, &site.old),
        list_endings(current, &site.new),
    )
    .any(|(old, new)| old.is_some() && new.is_some() && old != new)
}

/// Applies to `current` the inverse of the change from `before` to `after`. The error lists the lines
/// of `current`, from 1, at which a later change overlaps it or has moved its text. A later conversion
/// of all line endings also applies to the restored text.
pub fn revert_text(
    [before, after, current]: [&TrackedText; 3],
    later: &LaterWrites,
) -> Result<RevertedText, Vec<usize>> {
    let (redeleted_lines, concurrent) = (&later.redeleted_lines, later.concurrent_text.as_ref());
    match [before, after, current].map(|text| find_uniform_line_ending(&text.text)) {
        [Some(original), Some(old), Some(new)] if original == old && old != new => {
            let converted = [before, after, current].map(|text| text.convert_line_endings(new));
            let concurrent = concurrent.map(|text| text.convert_line_endings(new));
            merge_inverse(
                converted.each_ref(),
                current,
                redeleted_lines,
                concurrent.as_ref(),
            )
        }
        _ => merge_inverse(
            [before, after, current],
            current,
            redeleted_lines,
            concurrent,
        ),
    }
}

/// Compares the three `texts` by ID. `kept` has the bytes of the last one, and the IDs that stay.
fn merge_inverse(
    texts: [&TrackedText; 3],
    kept: &TrackedText,
    redeleted_lines: &BTreeSet<String>,
    concurrent: Option<&TrackedText>,
) -> Result<RevertedText, Vec<usize>> {
    let mut concurrent_deletions = concurrent.map_or_else(Vec::new, |text| texts[0].diff_ids(text));
    concurrent_deletions.retain(|change| !change.old.is_empty());
    let [before, after, current] = texts.map(|text| &*text.text);
    let later_changes = texts[1].diff_ids(texts[2]);
    let later_blocks = diff_text_lines(after, current);
    let (mut result, mut conflict_lines, mut end) = (RevertedText::default(), Vec::new(), 0);
    let find_line = |offset: usize| current[..offset].matches('\n').count() + 1;
    for inverse in texts[1].diff_ids(texts[0]) {
        let first = later_changes.partition_point(|later| later.old.end < inverse.old.start);
        let mut nearby = later_changes[first..]
            .iter()
            .take_while(|later| later.old.start <= inverse.old.end);
        if let Some(later) = nearby.find(|later| is_overlapping(later, &inverse)) {
            let removed = after[inverse.old.clone()].trim();
            let is_moved = removed.contains(char::is_alphanumeric)
                && (later_changes.iter()).any(|other| current[other.new.clone()].contains(removed));
            let is_equal = later.old == inverse.old
                && current[later.new.clone()] == before[inverse.new.clone()];
            match is_equal && !is_moved {
                true => result.undone_lines.push(find_line(later.new.start)),
                false => conflict_lines.push(find_line(later.new.start)),
            }
            continue;
        }
        let earlier_count =
            later_changes.partition_point(|later| later.old.end <= inverse.old.start);
        let start = match later_changes[..earlier_count].last() {
            Some(later) => later.new.end + (inverse.old.start - later.old.end),
            None => inverse.old.start,
        };
        let site = Replacement {
            new: start..start + inverse.old.len(),
            old: inverse.old,
        };
        let restored = &before[inverse.new.clone()];
        let is_redeleted = |line: &str| {
            line.contains(char::is_alphanumeric) && redeleted_lines.contains(line.trim())
        };
        // Text that a concurrent edit has deleted too returns only if that edit's replacement is gone.
        let is_deleted_twice = !restored.is_empty()
            && (concurrent_deletions.iter()).any(|other| {
                other.old.start < inverse.new.end && inverse.new.start < other.old.end
            });
        let has_later_block = || {
            (later_blocks.iter())
                .any(|block| block.old.start <= site.old.end + 1 && site.old.start <= block.old.end)
        };
        if is_deleted_twice && (site.old.is_empty() || has_later_block())
            || site.old.is_empty() && restored.lines().any(is_redeleted)
            || is_restored_already(after, current, &later_blocks, &site, restored)
            || restored.contains('\n') && has_converted_neighbor(after, current, &site)
        {
            conflict_lines.push(find_line(start));
            continue;
        }
        result.text.append_range(kept, end..start);
        result.text.append_range(texts[0], inverse.new);
        end = site.new.end;
    }
    result.text.append_range(kept, end..current.len());
    conflict_lines.dedup();
    match conflict_lines.is_empty() {
        true => Ok(result),
        false => Err(conflict_lines),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each text keeps the IDs that a diff finds in the previous one, as if a scan had recorded it.
    fn revert_plain_text(before: &str, after: &str, current: &str) -> Result<String, Vec<usize>> {
        let before = TrackedText::create_git_text(before, 0);
        let after = TrackedText::create_git_text(after, 1).adopt_ids(&before);
        let current = TrackedText::create_git_text(current, 2).adopt_ids(&after);
        Ok(
            revert_text([&before, &after, &current], &LaterWrites::default())?
                .text
                .text,
        )
    }

    #[test]
    fn later_changes_stay_unless_they_overlap() {
        for (before, after, current, expected) in [
            ("a\nc\n", "a\nb\nc\n", "z\na\nb\nC\n", Ok("z\na\nC\n")),
            ("f(x, 1)\n", "f(x, 2)\n", "f(é, 2)\r\n", Ok("f(é, 1)\r\n")),
            ("a\nb\nc\n", "a\nc\n", "a\nc\nd", Ok("a\nb\nc\nd")),
            ("x = 1\n", "x = 2\n", "x = 1\n", Ok("x = 1\n")),
            ("a\nx = 1\n", "a\nx = 2\n", "a\nx = 3\n", Err(vec![2])),
            ("a\nb\nc\n", "a\nc\n", "a\nnew\nc\n", Err(vec![2])),
            (
                "a\nb\nc\n",
                "new\na\nb\nc\n",
                "a\nb\nc\nnew\n",
                Err(vec![1]),
            ),
        ] {
            let result = revert_plain_text(before, after, current);
            assert_eq!(result, expected.map(str::to_owned), "{current:?}");
        }
    }

    #[test]
    fn restored_lines_follow_a_later_conversion_of_line_endings() {
        for (before, after, current, expected) in [
            ("a\nb\nc\n", "a\nc\n", "a\r\nc\r\n", Ok("a\r\nb\r\nc\r\n")),
            ("a\r\nb\r\nc", "a\r\nc", "z\na\nc", Ok("z\na\nb\nc")),
            ("a\nc\n", "a\nb\nc\n", "a\r\nb\r\nc\r\n", Ok("a\r\nc\r\n")),
            ("a\nb\nc\nd\n", "a\nc\nd\n", "a\r\nc\r\nd\n", Err(vec![2])),
            ("a\nb\r\nc\n", "a\nc\n", "a\r\nc\r\n", Err(vec![2])),
            ("a\nb\r\nc\n", "a\nc\n", "a\nc\nd\n", Ok("a\nb\r\nc\nd\n")),
        ] {
            let result = revert_plain_text(before, after, current);
            assert_eq!(result, expected.map(str::to_owned), "{current:?}");
        }
    }

    #[test]
    fn text_that_is_restored_beside_a_later_change_is_not_duplicated() {
        let texts = [
            ["one\n", "two\n", "three\n"],
            [
                "    let a = f(1);\n",
                "    let b = f(2);\n",
                "    g(a, b);\n",
            ],
            ["é one\r\n", "é two\r\né 2\r\n", "é three\r\n"],
            ["f(a", ", b", ", c)\n"],
        ];
        for [first, removed, last] in texts {
            let (before, after) = ([first, removed, last].concat(), [first, last].concat());
            let list_variants = |text: &str| [text.to_owned(), text.to_uppercase()];
            for first in list_variants(first) {
                for last in list_variants(last) {
                    let current = format!("{first}{removed}{last}");
                    if let Ok(reverted) = revert_plain_text(&before, &after, &current) {
                        assert_eq!(reverted, current);
                    }
                }
            }
        }
    }
}
