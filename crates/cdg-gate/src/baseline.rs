//! Finds the hunks that return published text to a baseline, such as the file in git's `HEAD`.
//!
//! `git restore` or `git stash` leaves the same bytes as undoing the edits by hand. Holding both
//! keeps one directory's git command from changing the files of another.

use std::cell::OnceCell;

use cdg_diff::{Replacement, diff_text_lines, list_line_ranges, list_words};
use rustc_hash::FxHashSet;

use crate::changes::{
    Change, contains_range, get_touching_blocks, has_equal_block, intersect_ranges,
    list_line_hashes,
};

pub(crate) struct Baseline<'a> {
    text: &'a str,
    base: &'a str,
    /// From the base to `text`: the reversal of each uncommitted change.
    reversals: Vec<Replacement>,
    /// From `text` to the saved text: what is uncommitted after the save.
    remainders: Vec<Replacement>,
    /// Whether the save replaces every uncommitted line.
    is_discarded: bool,
    words: OnceCell<FxHashSet<&'a str>>,
}

impl<'a> Baseline<'a> {
    pub fn new(text: &'a str, base: &'a str, saved: &str, changes: &[Change]) -> Self {
        let reversals = diff_text_lines(base, text);
        let is_covered = |reversal: &Replacement| {
            let index = changes.partition_point(|change| change.slide_range.end < reversal.old.end);
            (changes[index..].iter().take(2))
                .any(|change| contains_range(&change.slide_range, &reversal.old))
        };
        Self {
            text,
            base,
            is_discarded: reversals.iter().all(is_covered),
            reversals,
            remainders: diff_text_lines(text, saved),
            words: OnceCell::new(),
        }
    }

    pub fn is_restored_by(&self, change: &Change) -> bool {
        let reversals =
            get_touching_blocks(&self.reversals, |block| &block.old, &change.slide_range);
        let remainders =
            get_touching_blocks(&self.remainders, |block| &block.new, &change.lines.new);
        !reversals.is_empty()
            && (remainders.is_empty()
                || has_equal_block(reversals, self.text, change)
                || restores_line(change, remainders)
                || (self.is_discarded && self.replaces_added_lines(change, reversals)))
    }

    /// Returns whether `change` removes uncommitted lines and keeps none of their own words. Editing
    /// the baseline at that position has the same result.
    fn replaces_added_lines(&self, change: &Change, reversals: &[Replacement]) -> bool {
        let adds_lines = |block: &Replacement| {
            self.base[block.old.clone()].lines().count()
                > self.text[block.new.clone()].lines().count()
        };
        if change.list_deleted_words().next().is_none() || !reversals.iter().any(adds_lines) {
            return false;
        }
        let baseline_words = self.words.get_or_init(|| list_words(self.text).collect());
        let old_words = FxHashSet::from_iter(list_words(change.old_text));
        list_words(change.new_text)
            .all(|word| !old_words.contains(word) || baseline_words.contains(word))
    }
}

/// Returns whether `change` inserts a line of the baseline: one that is outside `remainders`.
fn restores_line(change: &Change, remainders: &[Replacement]) -> bool {
    let old_hashes = FxHashSet::from_iter(list_line_hashes(change.old_text));
    let start = change.lines.new.start;
    list_line_ranges(change.new_text).any(|line| {
        let range = start + line.start..start + line.end;
        let mut blocks = get_touching_blocks(remainders, |block| &block.new, &range).iter();
        blocks.all(|block| intersect_ranges(&block.new, &range).is_empty())
            && list_line_hashes(&change.new_text[line]).any(|hash| !old_hashes.contains(&hash))
    })
}
