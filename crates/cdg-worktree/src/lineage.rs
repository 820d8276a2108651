//! Judges, from lines alone, which earlier content a saved file was edited from.

use rustc_hash::FxHashSet;

use crate::diff::diff_lines;
use crate::disk::content::FileContent;

/// Returns the number of lines that must be deleted and inserted to turn `old` into `new`.
pub fn measure_distance(old: Option<&FileContent>, new: &FileContent) -> usize {
    LineDiff::new(old, new).get_size()
}

/// Returns whether `saved` is an edit of `source` rather than of `recorded`: it has a change of its
/// own, and neither has nor revises any change from `source` to `recorded`.
pub fn is_intermediate([recorded, source, saved]: [&FileContent; 3]) -> bool {
    let (missing, own) = (
        LineDiff::new(Some(source), recorded),
        LineDiff::new(Some(source), saved),
    );
    missing.get_size().min(own.get_size()) > 0
        && missing.get_size() + own.get_size() == measure_distance(Some(recorded), saved)
        && !own.revises(&missing)
}

/// Returns whether the lines that both have are at most a tenth of the shorter content.
pub fn is_unrelated(old: &FileContent, new: &FileContent) -> bool {
    let (old_lines, new_lines) = (list_content_lines(old), list_content_lines(new));
    let shared_size: usize = new_lines
        .intersection(&old_lines)
        .map(|line| line.len())
        .sum();
    10 * shared_size <= new.bytes.len().min(old.bytes.len())
}

pub fn list_content_lines(content: &FileContent) -> FxHashSet<&str> {
    let text = content.as_text().unwrap_or_default();
    text.lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .collect()
}

struct LineDiff {
    deleted_count: usize,
    inserted_lines: Vec<String>,
}

impl LineDiff {
    /// Bounds the pairs of lines that [`Self::revises`] compares.
    const MAX_COMPARED_LINE_COUNT: usize = 1000;

    fn new(old: Option<&FileContent>, new: &FileContent) -> Self {
        let texts = [old, Some(new)]
            .map(|content| String::from_utf8_lossy(content.map_or(&[], |content| &content.bytes)));
        let [old_lines, new_lines] = texts
            .each_ref()
            .map(|text| Vec::from_iter(text.split_inclusive('\n')));
        let replacements = diff_lines(&old_lines, &new_lines);
        let inserted = replacements
            .iter()
            .flat_map(|replacement| &new_lines[replacement.new.clone()]);
        Self {
            deleted_count: replacements
                .iter()
                .map(|replacement| replacement.old.len())
                .sum(),
            inserted_lines: inserted.map(|line| line.trim().to_owned()).collect(),
        }
    }

    fn get_size(&self) -> usize {
        self.deleted_count + self.inserted_lines.len()
    }

    /// Returns whether an inserted line starts and ends with two thirds of one that `other` inserts.
    fn revises(&self, other: &Self) -> bool {
        let is_revision = |line: &String, original: &String| {
            let prefix_length = line
                .bytes()
                .zip(original.bytes())
                .take_while(|(left, right)| left == right)
                .count();
            let suffix_length = line
                .bytes()
                .rev()
                .zip(original.bytes().rev())
                .take_while(|(left, right)| left == right)
                .count();
            3 * (prefix_length + suffix_length) > 2 * original.len()
        };
        let [lines, originals] = [self, other].map(|diff| {
            diff.inserted_lines
                .iter()
                .take(Self::MAX_COMPARED_LINE_COUNT)
        });
        lines.into_iter().any(|line| {
            originals
                .clone()
                .any(|original| is_revision(line, original))
        })
    }
}
