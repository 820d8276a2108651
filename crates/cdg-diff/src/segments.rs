//! Bounds the cost of a diff to O(n log n) by cutting large inputs into small segments.
//!
//! Myers and histogram diffs are quadratic on inputs that really occur, such as a regenerated data
//! file. A large input is therefore cut at anchors, as in patience diff: runs of items that occur
//! exactly once on each side, in the same order. What has no anchors is cut into proportional
//! windows, which gives a correct but possibly longer diff.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Replacement, list_gaps, trim_equal_ends};

/// The most items, of both sides together, that are diffed without looking for anchors.
const MAX_SEGMENT_LENGTH: usize = 4096;
const WINDOW_LENGTH: usize = 512;
/// Long runs come first: they are unique even in text with a small vocabulary.
const ANCHOR_LENGTHS: [usize; 3] = [8, 1, 1];

type DiffFunction = fn(&[&str], &[&str]) -> Vec<Replacement>;

/// Returns the changed ranges of item indexes, by applying `diff_segment` to each segment.
pub fn diff_in_segments(
    old: &[&str],
    new: &[&str],
    diff_segment: DiffFunction,
) -> Vec<Replacement> {
    let mut differ = Differ {
        old,
        new,
        diff_segment,
        replacements: Vec::new(),
    };
    differ.diff_range(
        Replacement {
            old: 0..old.len(),
            new: 0..new.len(),
        },
        &ANCHOR_LENGTHS,
    );
    differ.replacements
}

struct Differ<'a> {
    old: &'a [&'a str],
    new: &'a [&'a str],
    diff_segment: DiffFunction,
    replacements: Vec<Replacement>,
}

impl Differ<'_> {
    fn diff_range(&mut self, range: Replacement, anchor_lengths: &[usize]) {
        let is_small =
            |range: &Replacement| range.old.len() + range.new.len() <= MAX_SEGMENT_LENGTH;
        // A small range is not trimmed, because its context decides where an insertion is placed.
        if is_small(&range) {
            return self.add_segment(range);
        }
        let Some(range) = trim_equal_ends(range, self.old, self.new) else {
            return;
        };
        if is_small(&range) || range.old.is_empty() || range.new.is_empty() {
            self.add_segment(range);
        } else if let [anchor_length, remaining_lengths @ ..] = anchor_lengths {
            let anchors = self.find_anchors(&range, *anchor_length);
            list_gaps(&range, anchors).for_each(|gap| self.diff_range(gap, remaining_lengths));
        } else {
            let count = (range.old.len() + range.new.len()).div_ceil(WINDOW_LENGTH);
            for index in 0..count {
                let get_window = |side: &Range<usize>| {
                    side.start + side.len() * index / count
                        ..side.start + side.len() * (index + 1) / count
                };
                self.add_segment(Replacement {
                    old: get_window(&range.old),
                    new: get_window(&range.new),
                });
            }
        }
    }

    fn add_segment(&mut self, range: Replacement) {
        if range.old.is_empty() != range.new.is_empty() {
            return self.replacements.push(range);
        }
        let changes =
            (self.diff_segment)(&self.old[range.old.clone()], &self.new[range.new.clone()]);
        self.replacements.extend(
            changes
                .into_iter()
                .map(|Replacement { old, new }| Replacement {
                    old: range.old.start + old.start..range.old.start + old.end,
                    new: range.new.start + new.start..range.new.start + new.end,
                }),
        );
    }

    /// Returns ascending `(old index, new index)` pairs at which unique runs of `length` items start.
    fn find_anchors(&self, range: &Replacement, length: usize) -> Vec<(usize, usize)> {
        // The value is `None` for a hash that occurs more than once.
        let index_runs = |items: &[&str], range: &Range<usize>| {
            let mut indexes: FxHashMap<u64, Option<usize>> = FxHashMap::default();
            for (run, index) in items[range.clone()].windows(length).zip(range.clone()) {
                let entry = indexes.entry(FxBuildHasher.hash_one(run));
                entry
                    .and_modify(|known| *known = None)
                    .or_insert(Some(index));
            }
            indexes
        };
        let new_indexes = index_runs(self.new, &range.new);
        let mut pairs: Vec<_> = index_runs(self.old, &range.old)
            .into_iter()
            .filter_map(|(hash, old_index)| old_index.zip(*new_indexes.get(&hash)?))
            .filter(|(old_index, new_index)| self.old[*old_index] == self.new[*new_index])
            .collect();
        pairs.sort_unstable();
        select_longest_increasing(&pairs)
    }
}

/// Returns a longest subsequence of `pairs` whose second elements increase.
fn select_longest_increasing(pairs: &[(usize, usize)]) -> Vec<(usize, usize)> {
    // `tails[k]` is the index of the smallest pair that ends a subsequence of length `k + 1`.
    let mut tails: Vec<usize> = Vec::new();
    let mut predecessors = Vec::with_capacity(pairs.len());
    for (index, pair) in pairs.iter().enumerate() {
        let length = tails.partition_point(|tail| pairs[*tail].1 < pair.1);
        predecessors.push(tails[..length].last().copied());
        match tails.get_mut(length) {
            Some(tail) => *tail = index,
            None => tails.push(index),
        }
    }
    let indexes = std::iter::successors(tails.last().copied(), |index| predecessors[*index]);
    let mut selected: Vec<_> = indexes.map(|index| pairs[index]).collect();
    selected.reverse();
    selected
}
