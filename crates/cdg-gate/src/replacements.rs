//! Finds the published saves that other directories must be told of.
//!
//! A save that replaces a file can always follow git's discard of its uncommitted lines. Holding each
//! one would stop most edits of one's own work, so it is published with a notice instead.

use rustc_hash::FxHashMap;

use crate::reformatting::is_reformatting;

/// Counts the lines of `text` that are not blank, without their indentation.
fn count_lines(text: &str) -> FxHashMap<&str, usize> {
    let mut counts = FxHashMap::default();
    for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
        *counts.entry(line).or_default() += 1;
    }
    counts
}

/// The lines of which a save has removed or changed a copy, each with its count before the save.
pub struct RemovedLines<'a>(FxHashMap<&'a str, usize>);

impl<'a> RemovedLines<'a> {
    pub fn new(old: &'a str, new: &str) -> Self {
        let (mut counts, new_counts) = (count_lines(old), count_lines(new));
        counts.retain(|line, count| new_counts.get(line) < Some(count));
        if !counts.is_empty() && is_reformatting(old, new) {
            counts.clear();
        }
        Self(counts)
    }

    /// Returns whether a return to `baseline` would have removed one of the lines.
    pub fn exceeds_baseline(&self, baseline: &str) -> bool {
        let counts = count_lines(baseline);
        (self.0.iter()).any(|(line, count)| counts.get(line) < Some(count))
    }

    pub fn intersects_text(&self, text: &str) -> bool {
        text.lines().any(|line| self.0.contains_key(line.trim()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_loss_of_an_uncommitted_line_exceeds_the_baseline() {
        let (baseline, old) = ("a\nb\n}\n", "a\nb\nown one\n}\n}\n");
        for (new, expected) in [
            ("a\nb\nown two\n}\n}\n", true),
            ("a\nb\nown one\n}\n", true),
            ("a\nown one\n}\n}\n", false),
            ("own one\na\nb\nmore\n}\n}\n", false),
            ("a\r\n\nb\n  own\n  one\n}}", false),
        ] {
            let lines = RemovedLines::new(old, new);
            assert_eq!(lines.exceeds_baseline(baseline), expected, "{new:?}");
        }
    }
}
