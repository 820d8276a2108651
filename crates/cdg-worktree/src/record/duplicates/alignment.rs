//! Finds duplicates that the two sides split differently. For example, one inserted `"\nb"` before
//! a line break, and the other `"b\n"` after it.
//!
//! Where both sides have equal lines, their union must have those lines too. So the import's
//! insertions there are duplicates, and its deletions there are undone.

use std::collections::HashMap;
use std::ops::Range;

use cdg_client::Document;
use cdg_core::Unit;
use cdg_graph::DeltaId;

use crate::diff::{Replacement, diff_lines};
use crate::error::Result;

/// One side's version of a file.
pub struct SideText {
    pub text: String,
    /// The scalar offset after each line.
    line_ends: Vec<u64>,
    /// The scalar range from the first to the last visible character of each delta.
    ranges: HashMap<DeltaId, Range<u64>>,
}

impl SideText {
    pub fn read(document: &mut Document, version: &[DeltaId], path: &str) -> Result<Self> {
        let text = document.read_file(version, path)?;
        let line_ends = text.split_inclusive('\n').scan(0, |end, line| {
            *end += line.chars().count() as u64;
            Some(*end)
        });
        let mut ranges = HashMap::new();
        for span in document.blame_file(version, path, 0, None, Unit::Scalar)? {
            let end = span.offset + span.length;
            ranges.entry(span.delta).or_insert(span.offset..end).end = end;
        }
        Ok(Self {
            line_ends: line_ends.collect(),
            text,
            ranges,
        })
    }

    /// Returns the indexes of the lines that the non-empty `range` intersects.
    fn find_lines(&self, range: &Range<u64>) -> Range<usize> {
        let find_line = |offset| self.line_ends.partition_point(|end| *end <= offset);
        find_line(range.start)..find_line(range.end - 1) + 1
    }
}

pub struct Alignment {
    own: SideText,
    pub other: SideText,
    /// The line ranges that differ, from the import's side to the other.
    differences: Vec<Replacement>,
    /// The other side's exclusive insertions and their lines.
    other_insertions: Vec<(DeltaId, Range<usize>)>,
}

impl Alignment {
    pub fn new(
        own: SideText,
        other: SideText,
        other_deltas: impl Iterator<Item = DeltaId>,
    ) -> Self {
        let [own_lines, other_lines] =
            [&own, &other].map(|side| Vec::from_iter(side.text.split_inclusive('\n')));
        let locate_delta = |delta| Some((delta, other.find_lines(other.ranges.get(&delta)?)));
        Self {
            differences: diff_lines(&own_lines, &other_lines),
            other_insertions: other_deltas.filter_map(locate_delta).collect(),
            own,
            other,
        }
    }

    /// Lists the other side's insertions that produce the same lines as the import's `delta`.
    pub fn list_equal_insertions(&self, delta: DeltaId) -> Vec<DeltaId> {
        let Some(lines) = self
            .own
            .ranges
            .get(&delta)
            .map(|range| self.own.find_lines(range))
        else {
            return Vec::new();
        };
        let count = self
            .differences
            .partition_point(|difference| difference.old.start < lines.end);
        let start = match self.differences[..count].last() {
            Some(last) if last.old.end > lines.start => return Vec::new(),
            Some(last) => lines.start - last.old.end + last.new.end,
            None => lines.start,
        };
        self.list_other_insertions(start..start + lines.len())
    }

    /// Returns whether both sides rewrote the lines of `range`, in the other side's text, equally.
    pub fn is_rewritten_equally(&self, range: &Range<u64>) -> bool {
        let lines = self.other.find_lines(range);
        !self
            .differences
            .iter()
            .any(|difference| do_ranges_intersect(&difference.new, &lines))
            && !self.list_other_insertions(lines).is_empty()
    }

    fn list_other_insertions(&self, lines: Range<usize>) -> Vec<DeltaId> {
        let insertions = self.other_insertions.iter();
        insertions
            .filter(|(_, range)| do_ranges_intersect(range, &lines))
            .map(|(delta, _)| *delta)
            .collect()
    }
}

fn do_ranges_intersect(first: &Range<usize>, second: &Range<usize>) -> bool {
    first.start < second.end && second.start < first.end
}
