//! The number of copies of each line that the result of a merge may have.
//!
//! A line diff takes a line that a merge has reordered for one that a user has deleted and inserted.
//! Counts do not depend on any alignment, so they show each line that this would drop, revive or double.

use std::ops::RangeInclusive;

use rustc_hash::{FxHashMap, FxHashSet};

use super::three_way::Chunk;

/// What the history says about the lines of a merge, beyond its base.
#[derive(Default)]
pub(in crate::query) struct LineEvidence {
    /// For these, the base cannot tell whether one side has inserted them or the other has deleted them.
    pub doubtful: FxHashSet<String>,
    /// The sorted indexes of the lines of each side whose characters, or copies of them, a user has deleted
    /// in the other.
    pub deleted: [Vec<usize>; 2],
    /// The lines of each side whose characters, or copies of them, the other shows too.
    pub shared: [Vec<String>; 2],
    /// The lines of a side that equal one which a user has deleted in the other.
    pub equal_to_deleted: FxHashSet<String>,
    /// If a user of the other side has removed the file, the lines of each side that no user there has deleted or
    /// had in that file.
    pub undeleted: [Vec<String>; 2],
    /// The pairs of different lines of the target and the source that have common characters.
    pub variants: Vec<[String; 2]>,
    /// The lines of each side that a merge has copied in the other. Both have thus had them.
    pub copied: [Vec<String>; 2],
    /// The lines of the conflicts that each side still lists. Replacing their characters would end those.
    pub conflicting: [FxHashSet<String>; 2],
    /// The lines of the conflicts that one side lists and the other has resolved. A repair would overrule that.
    pub resolved: FxHashSet<String>,
}

pub(in crate::query) type LineCounts<'a> = FxHashMap<&'a str, usize>;

pub(in crate::query) fn count_lines<'a>(
    lines: impl IntoIterator<Item = &'a str>,
) -> LineCounts<'a> {
    let mut counts = LineCounts::default();
    for line in lines {
        *counts.entry(line).or_default() += 1;
    }
    counts
}

pub(in crate::query) struct LineBounds<'a> {
    /// In the base and the two sides.
    counts: FxHashMap<&'a str, [usize; 3]>,
    doubtful_lines: FxHashSet<&'a str>,
    deleted_counts: [LineCounts<'a>; 2],
    shared_counts: [LineCounts<'a>; 2],
    required_lines: FxHashSet<&'a str>,
}

impl<'a> LineBounds<'a> {
    /// `texts` are the lines of the base and the two sides, and `chunks` their three-way merge.
    pub fn new(texts: [&[&'a str]; 3], chunks: &[Chunk], evidence: &'a LineEvidence) -> Self {
        let mut counts = FxHashMap::<_, [usize; 3]>::default();
        for (index, text) in texts.into_iter().enumerate() {
            for &line in text {
                counts.entry(line).or_default()[index] += 1;
            }
        }
        // The copies of a repeated line are unrelated, so a change that both sides made counts as the base's.
        let repeated_lines = counts
            .iter()
            .filter(|(_, counts)| counts.iter().any(|&count| count > 1));
        let repeated_lines = FxHashSet::from_iter(repeated_lines.map(|(line, _)| *line));
        for chunk in chunks
            .iter()
            .filter(|chunk| chunk.is_equal && chunk.is_changed[0])
        {
            for (lines, change) in [
                (&texts[1][chunk.sides[0].clone()], 1),
                (&texts[0][chunk.base.clone()], -1),
            ] {
                for line in lines.iter().filter(|line| repeated_lines.contains(*line)) {
                    let [base, ..] = counts.entry(line).or_default();
                    *base = base.saturating_add_signed(change);
                }
            }
        }
        let count_evidence = |lines: &'a Vec<String>| count_lines(lines.iter().map(String::as_str));
        for (line, count) in evidence.copied.iter().flat_map(count_evidence) {
            let [base, ..] = counts.entry(line).or_default();
            *base = count.max(*base);
        }
        // One side has inserted and deleted such a line. It may be the line that the other side shows.
        let unmatched_lines = (evidence.equal_to_deleted.iter())
            .filter(|line| matches!(counts.get(line.as_str()), Some([0, 0, _] | [0, _, 0])));
        let get_counts = |line: &String| counts.get(line.as_str()).copied().unwrap_or_default();
        // The base makes such a line a deletion, which no user has made.
        let undeleted_lines = (0..2).flat_map(|side| {
            (evidence.undeleted[side].iter())
                .filter(move |line| get_counts(line)[0] > 0 && get_counts(line)[2 - side] == 0)
        });
        // The base makes such lines two insertions, although they are two edits of one line.
        let edited_lines = (evidence.variants.iter())
            .filter(|pair| matches!(pair.each_ref().map(get_counts), [[0, _, 0], [0, 0, _]]));
        let doubtful_lines = (evidence.doubtful.iter().chain(unmatched_lines))
            .chain(undeleted_lines.chain(edited_lines.flatten()));
        Self {
            doubtful_lines: doubtful_lines.map(String::as_str).collect(),
            counts,
            required_lines: FxHashSet::default(),
            shared_counts: evidence.shared.each_ref().map(count_evidence),
            deleted_counts: [0, 1].map(|side| {
                let indexes = evidence.deleted[side].iter();
                count_lines(indexes.filter_map(|&index| texts[1 + side].get(index).copied()))
            }),
        }
    }

    /// Keeps one copy of each of `lines`, which both sides have.
    pub fn require_lines(self, required_lines: FxHashSet<&'a str>) -> Self {
        Self {
            required_lines,
            ..self
        }
    }

    /// Changes in one direction may be the same change or different ones. Other changes add up.
    pub fn get_bounds(&self, line: &str) -> RangeInclusive<usize> {
        let [base, first, second] = self.counts.get(line).copied().unwrap_or_default();
        let (min, max) = (first.min(second), first.max(second));
        let sum = (first + second).saturating_sub(base);
        let (lower, upper) = if self.doubtful_lines.contains(line) {
            (min, max)
        } else if min > base {
            (max, sum)
        } else if max < base {
            (
                sum.max(usize::from(self.required_lines.contains(line))),
                min,
            )
        } else {
            (sum, sum)
        };
        let deleted_count: usize = self
            .deleted_counts
            .iter()
            .filter_map(|counts| counts.get(line))
            .sum();
        let shared_counts = self
            .shared_counts
            .iter()
            .map(|counts| counts.get(line).copied());
        let shared_count = shared_counts.min().flatten();
        let undeleted_count = (first + second)
            .saturating_sub(deleted_count + shared_count.unwrap_or(0))
            .max(min);
        lower.min(undeleted_count)..=upper.min(undeleted_count)
    }

    /// Returns the least number of copies of `line` in a result with a conflict there. Accepting a conflict
    /// deletes nothing, so it shows a doubtful line.
    pub fn get_shown_count(&self, line: &str) -> usize {
        let bounds = self.get_bounds(line);
        match self.doubtful_lines.contains(line) {
            true => *bounds.end(),
            false => *bounds.start(),
        }
    }

    /// Returns whether the sides disagree about a doubtful `line`, so that no count is known to be right.
    fn is_undecided(&self, line: &str) -> bool {
        self.doubtful_lines.contains(line) && self.get_bounds(line).count() > 1
    }

    /// Lists the lines that are wrong in a result with `counts`, even if its conflicts add any of `optional`.
    pub fn list_violations(
        &self,
        counts: &LineCounts<'a>,
        optional: &LineCounts<'_>,
    ) -> FxHashSet<&'a str> {
        let lines = self.counts.keys().chain(counts.keys()).copied();
        let violations = lines.filter(|line| {
            let [count, extra_count] =
                [counts, optional].map(|counts| counts.get(line).copied().unwrap_or(0));
            let bounds = self.get_bounds(line);
            count > *bounds.end()
                || count + extra_count < *bounds.start()
                || self.is_undecided(line)
        });
        violations.collect()
    }

    pub fn has_undecided_line(&self) -> bool {
        self.doubtful_lines
            .iter()
            .any(|line| self.is_undecided(line))
    }

    pub fn permits_result(&self, lines: impl IntoIterator<Item = &'a str>) -> bool {
        (self.list_violations(&count_lines(lines), &LineCounts::default())).is_empty()
    }
}
