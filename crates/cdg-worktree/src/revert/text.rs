//! Undoes one change of a text that has changed since.

use crate::diff::{Replacement, diff_text};

#[derive(Debug, Default, PartialEq)]
pub struct RevertedText {
    pub text: String,
    /// The lines of the current text, from 1, at which a part of the change is undone already.
    pub undone_lines: Vec<usize>,
}

/// Returns whether the order or the result of the two replacements of one text would be a guess.
fn is_overlapping(left: &Replacement, right: &Replacement) -> bool {
    let (left, right) = (&left.old, &right.old);
    left == right || (left.start < right.end && right.start < left.end)
}

/// Applies to `current` the inverse of the change from `before` to `after`. The error lists the lines
/// of `current`, from 1, at which a later change overlaps it or has moved its text.
pub fn revert_text(before: &str, after: &str, current: &str) -> Result<RevertedText, Vec<usize>> {
    let later_changes = diff_text(after, current);
    let (mut result, mut conflict_lines, mut end) = (RevertedText::default(), Vec::new(), 0);
    let find_line = |offset: usize| current[..offset].matches('\n').count() + 1;
    for inverse in diff_text(after, before) {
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
        result
            .text
            .extend([&current[end..start], &before[inverse.new]]);
        end = start + inverse.old.len();
    }
    result.text += &current[end..];
    conflict_lines.dedup();
    match conflict_lines.is_empty() {
        true => Ok(result),
        false => Err(conflict_lines),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let result = revert_text(before, after, current).map(|reverted| reverted.text);
            assert_eq!(result, expected.map(str::to_owned), "{current:?}");
        }
    }
}
