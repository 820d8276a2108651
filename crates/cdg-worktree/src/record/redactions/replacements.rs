//! Keeps a redaction out of a new value that its author could not see, such as an unsynced one.
//!
//! An edit keeps the punctuation that the old and the new value share, and a redaction names those
//! characters too. The file on disk still has them, so they are recorded again before a checkout.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_core::Unit;
use cdg_delta::REDACTION_PLACEHOLDER;

use super::rotation::is_credential_rotated;
use crate::clock::get_time_ms;
use crate::disk::split_path;
use crate::error::Result;
use crate::record::Recorder;

/// Returns the splices that give the `ranges` of `recorded` their characters in `disk`. It omits the
/// lines that `disk` no longer has.
fn find_splices(recorded: &str, ranges: &[Range<u32>], disk: &str) -> Vec<(u64, u64, String)> {
    let disk_lines = Vec::from_iter(disk.lines().map(|line| Vec::from_iter(line.chars())));
    let (mut splices, mut line_start) = (Vec::new(), 0);
    for (line_index, full_line) in recorded.split_inclusive('\n').enumerate() {
        let start = line_start;
        line_start += full_line.chars().count();
        let line = Vec::from_iter(full_line.lines().flat_map(str::chars));
        let line_ranges = (ranges.iter())
            .filter(|range| {
                start <= range.start as usize && range.end as usize <= start + line.len()
            })
            .map(|range| range.start as usize - start..range.end as usize - start);
        let is_equal = |other: &&Vec<char>| {
            other.len() == line.len()
                && (line.iter().zip(*other))
                    .all(|(old, new)| old == new || *old == REDACTION_PLACEHOLDER)
        };
        for range in line_ranges {
            // Beside further placeholders, the characters are still a part of a secret.
            let neighbors = [range.start.wrapping_sub(1), range.end];
            if (neighbors.iter()).any(|&index| line.get(index) == Some(&REDACTION_PLACEHOLDER)) {
                continue;
            }
            let candidates = match disk_lines.get(line_index).filter(is_equal) {
                Some(other) => std::slice::from_ref(other),
                None => &disk_lines[..],
            };
            let mut texts = BTreeSet::from_iter(
                candidates
                    .iter()
                    .filter(is_equal)
                    .map(|other| &other[range.clone()]),
            );
            if let Some(text) = texts.pop_first()
                && texts.is_empty()
                && *text != line[range.clone()]
            {
                splices.push((
                    (start + range.start) as u64,
                    range.len() as u64,
                    String::from_iter(text),
                ));
            }
        }
    }
    splices
}

/// Returns whether `disk` shows that the `ranges` of `recorded` are the public parts of one value.
fn is_remnant_public(
    recorded: &str,
    ranges: &[Range<u32>],
    deleted_count: usize,
    disk: &str,
) -> bool {
    let (splices, mut text) = (
        find_splices(recorded, ranges, disk),
        Vec::from_iter(recorded.chars()),
    );
    let ranges = Vec::from_iter(
        ranges
            .iter()
            .map(|range| range.start as usize..range.end as usize),
    );
    if splices.len() != ranges.len() {
        return false;
    }
    for (range, (.., kept_text)) in ranges.iter().zip(splices) {
        text.splice(range.clone(), kept_text.chars());
    }
    is_credential_rotated(&text, &ranges, deleted_count)
}

impl Recorder<'_> {
    /// Records again the characters that the redactions since the last checkout have erased in this
    /// directory's replacements.
    pub(super) fn restore_reused_characters(&mut self) -> Result<()> {
        let (branch, base) = (self.replica.get_branch().to_owned(), &self.state.base);
        let document = self.replica.get_document();
        let root = self.capture.get_layout().get_root();
        if self.state.branches.is_deferred() || matches!(root.try_exists(), Ok(false)) {
            return Ok(());
        }
        let mut edits = Vec::new();
        let root = self.capture.open_root()?;
        let read_disk_text = |path: &str| {
            let (directory, metadata) =
                (root.find_file(path)).filter(|_| !self.state.path_bases.contains_key(path))?;
            let content = directory.read_file(split_path(path).1, &metadata).ok()?;
            content.as_text().map(str::to_owned)
        };
        let is_public = |path: &str, recorded: &str, ranges: &[Range<u32>], deleted_count| {
            read_disk_text(path)
                .is_some_and(|disk| is_remnant_public(recorded, ranges, deleted_count, &disk))
        };
        for (path, ranges) in
            document.list_reused_placeholders(base, self.author, &branch, is_public)?
        {
            if let Some(disk) = &read_disk_text(&path) {
                let recorded = document.read_file_bytes(base, &path)?;
                let splices = find_splices(&String::from_utf8_lossy(&recorded), &ranges, disk);
                edits.extend((!splices.is_empty()).then_some((path, splices)));
            }
        }
        if edits.is_empty() {
            return Ok(());
        }
        self.write_at_base(get_time_ms(), |transaction, state| {
            for (path, splices) in &edits {
                transaction.edit_file(path, splices, Unit::Scalar)?;
            }
            state.branches.has_edits = true;
            Ok(())
        })
    }
}
