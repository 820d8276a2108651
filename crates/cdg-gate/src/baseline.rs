//! Finds the hunks that return published text to a baseline, such as the file in git's `HEAD`.
//!
//! `git restore` or `git stash` leaves the same bytes as undoing the edits by hand. Holding both
//! keeps one directory's git command from changing the files of another.

use std::cell::LazyCell;

use cdg_diff::{Replacement, diff_text_lines, list_line_ranges, list_words};
use rustc_hash::FxHashSet;

use crate::changes::{
    Change, get_touching_blocks, has_equal_block, intersect_ranges, list_line_hashes,
};

pub(crate) struct Baseline<'a> {
    text: &'a str,
    /// From the base to `text`: the reversal of each uncommitted change.
    reversals: Vec<Replacement>,
    /// From `text` to the saved text: what is uncommitted after the save.
    remainders: Vec<Replacement>,
    /// Those of `reversals` of whose lines the save keeps nothing.
    discarded_blocks: Vec<Replacement>,
}

impl<'a> Baseline<'a> {
    /// `changes` are those of the save that may follow a return to `text`.
    pub fn new(text: &'a str, base: &str, saved: &str, changes: &[Change]) -> Self {
        let reversals = diff_text_lines(base, text);
        let words = LazyCell::new(|| FxHashSet::from_iter(list_words(text)));
        let discarded_blocks = (reversals.iter()).filter(|block| {
            let start = changes.partition_point(|change| change.slide_range.end <= block.old.start);
            let end = changes.partition_point(|change| change.slide_range.start < block.old.end);
            start < end && is_discarded([base, text], block, &changes[start..end], &words)
        });
        Self {
            text,
            discarded_blocks: discarded_blocks.cloned().collect(),
            reversals,
            remainders: diff_text_lines(text, saved),
        }
    }

    pub fn is_restored_by(&self, change: &Change) -> bool {
        let range = &change.slide_range;
        let reversals = get_touching_blocks(&self.reversals, |block| &block.old, range);
        let remainders =
            get_touching_blocks(&self.remainders, |block| &block.new, &change.lines.new);
        let discarded_blocks =
            get_touching_blocks(&self.discarded_blocks, |block| &block.old, range);
        !reversals.is_empty()
            && (remainders.is_empty()
                || has_equal_block(reversals, self.text, change)
                || restores_line(change, remainders)
                || (discarded_blocks.iter())
                    .any(|block| !intersect_ranges(&block.old, range).is_empty()))
    }
}

/// Returns whether `changes`, which overlap the uncommitted `block`, remove its lines and keep none of
/// its own words. Git's reversal of `block`, followed by any edit there, has that result.
///
/// A kept word shows that the writer had the block's text, so that git has not taken it from the writer.
fn is_discarded(
    [base, baseline]: [&str; 2],
    block: &Replacement,
    changes: &[Change],
    baseline_words: &FxHashSet<&str>,
) -> bool {
    let (mut kept_texts, mut offset) = (Vec::new(), block.old.start);
    for change in changes {
        kept_texts.push(&base[offset..change.slide_range.start.max(offset)]);
        offset = change.slide_range.end.clamp(offset, block.old.end);
    }
    kept_texts.push(&base[offset..block.old.end]);
    let count_lines = |text: &str| text.lines().count();
    // A line that only differs from the baseline's, and that the save replaces, is the writer's to change.
    let loses_lines = count_lines(&base[block.old.clone()])
        > count_lines(&baseline[block.new.clone()])
        || (changes.iter())
            .any(|change| count_lines(change.old_text) > count_lines(change.new_text));
    if !loses_lines
        || kept_texts.into_iter().flat_map(list_words).next().is_some()
        || (changes.iter()).all(|change| change.list_deleted_words().next().is_none())
    {
        return false;
    }
    let old_words = FxHashSet::from_iter(list_words(&base[block.old.clone()]));
    (changes
        .iter()
        .flat_map(|change| list_words(change.new_text)))
    .all(|word| !old_words.contains(word) || baseline_words.contains(word))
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
