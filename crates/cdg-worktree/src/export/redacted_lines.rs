//! A redaction changes the thread's copy of a commit, but not git's. An export must not take that
//! difference for a change by either side.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use bytes::Bytes;

use crate::disk::content::FileContent;

/// Maps each redacted line of a file in git to its form in the thread.
#[derive(Default)]
pub struct RedactedLines(HashMap<Bytes, Bytes>);

impl RedactedLines {
    /// `ranges` are the bytes of `masked` that are placeholders for characters of `original`.
    pub fn find(masked: &Bytes, ranges: &[Range<usize>], original: &Bytes) -> Self {
        let (mut lines, mut line_offset) = (HashMap::new(), 0);
        let is_redacted = |offset: usize| {
            let index = ranges.partition_point(|range| range.end <= offset);
            ranges
                .get(index)
                .is_some_and(|range| range.contains(&offset))
        };
        for masked_line in split_lines(masked) {
            let text = String::from_utf8_lossy(&masked_line);
            let pattern = Vec::from_iter(text.char_indices().map(|(offset, character)| {
                (!is_redacted(line_offset + offset)).then_some(character)
            }));
            line_offset += masked_line.len();
            if !pattern.contains(&None) {
                continue;
            }
            let matches = HashSet::<Bytes>::from_iter(split_lines(original).filter(|line| {
                let line = String::from_utf8_lossy(line);
                line.chars().count() == pattern.len()
                    && (line.chars().zip(&pattern)).all(|(actual, expected)| {
                        expected.is_none_or(|expected| expected == actual)
                    })
            }));
            if matches.len() == 1 {
                lines.extend(matches.into_iter().map(|line| (line, masked_line.clone())));
            }
        }
        Self(lines)
    }

    pub fn mask_content(&self, content: &Option<FileContent>) -> Option<FileContent> {
        Some(replace_lines(content.as_ref()?, &self.0))
    }

    /// Restores the lines of `merged` that [`Self::mask_content`] replaces in `target`.
    pub fn restore_content(
        &self,
        merged: &Option<FileContent>,
        target: &Option<FileContent>,
    ) -> Option<FileContent> {
        let lines = target.iter().flat_map(|target| split_lines(&target.bytes));
        let originals = lines.filter_map(|line| Some((self.0.get(&line)?.clone(), line)));
        Some(replace_lines(merged.as_ref()?, &originals.collect()))
    }
}

fn split_lines(bytes: &Bytes) -> impl Iterator<Item = Bytes> {
    let lines = bytes.split_inclusive(|byte| *byte == b'\n');
    lines.map(|line| bytes.slice_ref(line))
}

fn replace_lines(content: &FileContent, replacements: &HashMap<Bytes, Bytes>) -> FileContent {
    if replacements.is_empty() {
        return content.clone();
    }
    let lines = split_lines(&content.bytes);
    let lines = lines.map(|line| replacements.get(&line).cloned().unwrap_or(line));
    FileContent {
        mode: content.mode,
        bytes: Vec::from_iter(lines).concat().into(),
    }
}
