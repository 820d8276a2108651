//! Pairs the lines of a new text with equal lines of an earlier one.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::diff::{Replacement, diff_lines, hash_line, is_word_character, list_line_ranges};

/// A text and its lines.
pub struct Lines<'a> {
    pub text: &'a str,
    pub ranges: Vec<Range<usize>>,
    pub lines: Vec<&'a str>,
}

/// `length` consecutive lines that are equal apart from their indentation and line breaks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LineRun {
    pub source: usize,
    pub target: usize,
    pub length: usize,
}

impl LineRun {
    pub fn get_targets(&self) -> Range<usize> {
        self.target..self.target + self.length
    }

    pub fn get_sources(&self) -> Range<usize> {
        self.source..self.source + self.length
    }
}

impl<'a> Lines<'a> {
    pub fn new(text: &'a str) -> Self {
        let ranges = Vec::from_iter(list_line_ranges(text));
        let lines = ranges.iter().map(|range| &text[range.clone()]).collect();
        Self {
            text,
            ranges,
            lines,
        }
    }

    pub fn diff_to(&self, new: &Lines<'_>) -> Vec<Replacement> {
        diff_lines(&self.lines, &new.lines)
    }

    /// Returns `(hash, index)` for the lines at `indexes` that have a word. Beyond `max_count`, it
    /// keeps the lowest hashes, so that samples of similar texts overlap.
    pub fn sample_hashes(
        &self,
        indexes: impl Iterator<Item = usize>,
        max_count: usize,
    ) -> Vec<(u64, usize)> {
        let indexes = indexes.filter(|index| self.lines[*index].contains(is_word_character));
        let mut hashes = Vec::from_iter(indexes.map(|index| (hash_line(self.lines[index]), index)));
        hashes.sort_unstable();
        hashes.truncate(max_count);
        hashes
    }

    /// Returns whether the ascending `deletions`, which count bytes, leave at least half of the letters
    /// and digits of the line at `index`.
    pub fn is_mostly_kept(&self, index: usize, deletions: &[Range<usize>]) -> bool {
        let line = &self.ranges[index];
        let first_index = deletions.partition_point(|range| range.end <= line.start);
        let deleted_size: usize = (deletions[first_index..].iter())
            .take_while(|range| range.start < line.end)
            .map(|range| {
                measure_line(&self.text[range.start.max(line.start)..range.end.min(line.end)])
            })
            .sum();
        let size = measure_line(self.lines[index]);
        size > 0 && 2 * deleted_size <= size
    }

    fn index_lines(&self, indexes: impl Iterator<Item = usize>) -> FxHashMap<&'a str, Vec<usize>> {
        let mut positions = FxHashMap::<_, Vec<_>>::default();
        indexes.for_each(|index| {
            positions
                .entry(self.lines[index].trim())
                .or_default()
                .push(index)
        });
        positions
    }
}

/// Counts the letters and digits of `line`.
pub fn measure_line(line: &str) -> usize {
    line.chars()
        .filter(|character| is_word_character(*character))
        .count()
}

pub fn contains_index(ranges: &[Range<usize>], index: usize) -> bool {
    let position = ranges.partition_point(|range| range.end <= index);
    ranges
        .get(position)
        .is_some_and(|range| range.contains(&index))
}

/// Lists the lines of `source` in `eligible` that a diff aligns with open lines of `target`.
pub fn align_lines(
    source: &Lines<'_>,
    eligible: &[Range<usize>],
    target: &Lines<'_>,
    is_open: impl Fn(usize) -> bool,
) -> Vec<LineRun> {
    let (source_count, target_count) = (source.lines.len(), target.lines.len());
    let end = Replacement {
        old: source_count..source_count,
        new: target_count..target_count,
    };
    let (mut runs, mut source_start, mut target_start) = (Vec::<LineRun>::new(), 0, 0);
    for gap in source.diff_to(target).into_iter().chain([end]) {
        let pairs = (source_start..gap.old.start).zip(target_start..);
        for (source, target) in
            pairs.filter(|pair| contains_index(eligible, pair.0) && is_open(pair.1))
        {
            match runs.last_mut() {
                Some(run) if (run.get_sources().end, run.get_targets().end) == (source, target) => {
                    run.length += 1
                }
                _ => runs.push(LineRun {
                    source,
                    target,
                    length: 1,
                }),
            }
        }
        (source_start, target_start) = (gap.old.end, gap.new.end);
    }
    runs
}

/// Lists disjoint runs, at any position, of lines of `source` in `eligible` and open lines of
/// `target`. Each comes with its lines that occur once in each.
pub fn find_moved_lines<'a>(
    source: &Lines<'_>,
    eligible: &[Range<usize>],
    target: &Lines<'a>,
    is_open: impl Fn(usize) -> bool,
) -> Vec<(LineRun, Vec<&'a str>)> {
    let eligible_indexes = eligible.iter().flat_map(Range::clone);
    let source_positions =
        source.index_lines(eligible_indexes.filter(|index| *index < source.lines.len()));
    let target_positions = target.index_lines(0..target.lines.len());
    let find_unique_source = |index: usize| {
        let line = target.lines[index].trim();
        let positions = source_positions
            .get(line)
            .filter(|_| line.contains(is_word_character))?;
        (positions.len() == 1 && target_positions[line].len() == 1).then_some(positions[0])
    };
    let is_match = |&(source_index, target_index): &(usize, usize)| {
        contains_index(eligible, source_index)
            && is_open(target_index)
            && source.lines[source_index].trim() == target.lines[target_index].trim()
    };
    let (mut runs, mut previous_end) = (Vec::new(), 0);
    for index in (0..target.lines.len()).filter(|index| is_open(*index)) {
        if index >= previous_end
            && let Some(seed) = find_unique_source(index)
        {
            let before = (0..seed)
                .rev()
                .zip((previous_end..index).rev())
                .take_while(is_match)
                .count();
            let after = (seed..source.lines.len())
                .zip(index..target.lines.len())
                .take_while(is_match)
                .count();
            let run = LineRun {
                source: seed - before,
                target: index - before,
                length: before + after,
            };
            let unique = run
                .get_targets()
                .filter(|index| find_unique_source(*index).is_some());
            runs.push((
                run,
                unique.map(|index| target.lines[index].trim()).collect(),
            ));
            previous_end = index + after;
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn common_lines_move_only_beside_a_unique_line() {
        let source = Lines::new("}\nfn first() {\n}\n\nkept\n}\n");
        let target = Lines::new("}\nother\n  fn first() {\r\n  }\r\n\r\nkept\n");
        let run = LineRun {
            source: 1,
            target: 2,
            length: 3,
        };
        assert_eq!(
            find_moved_lines(&source, &[0..4, 5..6], &target, |_| true),
            [(run, vec!["fn first() {"])]
        );
    }
}
