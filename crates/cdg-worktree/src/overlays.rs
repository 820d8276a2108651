//! Compares a commit with the version at which the branch of its git worktree starts.
//!
//! That version may have edits that the commit omits, or lack some of the commit's. Recording the
//! difference would delete text that nobody deleted. So it stays local, as an *overlay* on each file:
//!
//! ```text
//!   commit ----- overlay ----> start version
//!     |                             |
//!   edits                     the same edits
//!     v                             v
//!    disk ------ overlay ----> the branch
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_client::Document;
use cdg_delta::FileMode;
use cdg_graph::DeltaId;

use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::disk::is_recordable_path;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::find_first_import;
use crate::record::read_content;

/// One file in a commit and in a start version. `None` stands for an absent file.
pub struct Overlay {
    pub committed: Option<FileContent>,
    pub start: Option<FileContent>,
}

impl Overlay {
    /// Returns the branch's file for the disk's `file`, or `None` if an edit touches the overlay.
    pub fn convert_to_branch(&self, file: &Option<FileContent>) -> Option<Option<FileContent>> {
        merge_files([&self.committed, &self.start, file], EqualChanges::Refuse)
    }

    /// The inverse of [`Self::convert_to_branch`].
    pub fn convert_to_disk(&self, file: &Option<FileContent>) -> Option<Option<FileContent>> {
        merge_files([&self.start, &self.committed, file], EqualChanges::Refuse)
    }

    /// As [`Self::convert_to_branch`], for a `file` that may already have parts of the start version.
    pub fn complete_file(&self, file: &Option<FileContent>) -> Option<Option<FileContent>> {
        merge_files([&self.committed, &self.start, file], EqualChanges::KeepOne)
    }

    /// Returns whether `file` has every change from the commit to the start version.
    pub fn is_contained_in(&self, file: &Option<FileContent>) -> bool {
        self.complete_file(file).as_ref() == Some(file)
    }
}

/// Reads the overlays of `paths`. It omits a path whose file `repository` cannot read.
pub fn read_overlays(
    document: &mut Document,
    start: &[DeltaId],
    (repository, commit): (&Repository, &str),
    paths: &BTreeSet<String>,
) -> Result<BTreeMap<String, Overlay>> {
    let mut overlays = BTreeMap::new();
    if !paths.is_empty() {
        for (path, committed) in repository.read_paths(commit, paths)? {
            let start = read_content(document, start, &path)?;
            overlays.insert(path, Overlay { committed, start });
        }
    }
    Ok(overlays)
}

/// Reads the overlay of each path at which `start` differs from `commit`.
pub fn find_overlays(
    document: &mut Document,
    start: &[DeltaId],
    (repository, commit): (&Repository, &str),
) -> Result<BTreeMap<String, Overlay>> {
    let (import, import_commit) = find_first_import(document, start)?.unzip();
    let diffs = document.list_changed_files(import.as_slice(), start)?;
    let entries = diffs.into_iter().flat_map(|diff| [diff.old, diff.new]);
    let mut paths = BTreeSet::from_iter(entries.flatten().map(|entry| entry.path.to_string()));
    let entries = repository.diff_commits(import_commit.as_deref(), commit)?;
    paths.extend(entries.into_iter().map(|entry| entry.path));
    paths.retain(|path| is_recordable_path(path));
    let mut overlays = read_overlays(document, start, (repository, commit), &paths)?;
    overlays.retain(|_, overlay| overlay.committed != overlay.start);
    Ok(overlays)
}

/// What a merge does with a change that both sides have made.
#[derive(Clone, Copy, PartialEq)]
enum EqualChanges {
    /// The worktree's own change must reach the parent, even if that discards its equal one.
    Refuse,
    KeepOne,
}

fn merge_values<T: PartialEq>([base, first, second]: [T; 3], equal: EqualChanges) -> Option<T> {
    if first == base {
        Some(second)
    } else {
        (second == base || (equal == EqualChanges::KeepOne && first == second)).then_some(first)
    }
}

/// Merges the changes from the first of `sides` to the other two. Returns `None` if they touch.
fn merge_files(
    sides: [&Option<FileContent>; 3],
    equal: EqualChanges,
) -> Option<Option<FileContent>> {
    if let Some(file) = merge_values(sides, equal) {
        return Some(file.clone());
    }
    let files = [sides[0].as_ref()?, sides[1].as_ref()?, sides[2].as_ref()?];
    if files.iter().any(|file| file.mode == FileMode::Symlink) {
        return None;
    }
    let mode = merge_values(files.map(|file| file.mode), equal)?;
    let bytes = merge_values(files.map(|file| &file.bytes), equal)
        .cloned()
        .or_else(|| {
            let [base, first, second] = files.map(FileContent::as_mergeable_text);
            merge_texts([base?, first?, second?], equal).map(Into::into)
        })?;
    Some(Some(FileContent { mode, bytes }))
}

/// As in git, changes touch unless an unchanged line separates them.
fn merge_texts(texts: [&str; 3], equal: EqualChanges) -> Option<String> {
    let [base, sides @ ..] = &texts.map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let mut hunks = Vec::<(Range<usize>, &[&str])>::new();
    for side in sides {
        let changes = diff_lines(base, side).into_iter();
        hunks.extend(changes.map(|change| (change.old, &side[change.new])));
    }
    hunks.sort_by_key(|(range, _)| range.start);
    if equal == EqualChanges::KeepOne {
        hunks.dedup();
    }
    if hunks
        .windows(2)
        .any(|pair| pair[1].0.start <= pair[0].0.end)
    {
        return None;
    }
    let (mut text, mut line_index) = (String::new(), 0);
    for (range, lines) in hunks {
        text.extend(base[line_index..range.start].iter().chain(lines).copied());
        line_index = range.end;
    }
    text.extend(base[line_index..].iter().copied());
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `lines` becomes a line.
    fn create_file(lines: &str) -> Option<FileContent> {
        let text = String::from_iter(lines.chars().flat_map(|line| [line, '\n']));
        Some(FileContent {
            mode: FileMode::Regular,
            bytes: text.into(),
        })
    }

    fn create_overlay(committed: &str, start: &str) -> Overlay {
        Overlay {
            committed: create_file(committed),
            start: create_file(start),
        }
    }

    #[test]
    fn an_edit_that_touches_no_hunk_is_converted_in_both_directions() {
        let overlay = create_overlay("abcdefg", "abUcdeg");
        for [disk, branch] in [
            ["abcdefg", "abUcdeg"],
            ["Eabcdefg", "EabUcdeg"],
            ["bcEefg", "bUcEeg"],
            ["abcdefgE", "abUcdegE"],
        ] {
            let [disk, branch] = [disk, branch].map(create_file);
            assert_eq!(overlay.convert_to_branch(&disk), Some(branch.clone()));
            assert_eq!(overlay.convert_to_disk(&branch), Some(disk));
        }
    }

    #[test]
    fn an_adjacent_or_equal_edit_and_a_removal_touch_the_overlay() {
        let overlay = create_overlay("abcde", "abUde");
        for disk in ["abEde", "aEcde", "abcEde", "abcEe", "abUde", "EabUde"] {
            assert_eq!(
                overlay.convert_to_branch(&create_file(disk)),
                None,
                "{disk}"
            );
        }
        assert_eq!(overlay.convert_to_branch(&None), None);
    }

    #[test]
    fn completing_a_file_adds_only_the_hunks_that_it_lacks() {
        let overlay = create_overlay("abcde", "UabcdeV");
        let completed = overlay.complete_file(&create_file("UabEde"));
        assert_eq!(completed, Some(create_file("UabEdeV")));
    }

    #[test]
    fn the_mode_and_the_content_are_separate() {
        let make_executable = |file: Option<FileContent>| {
            let mode = FileMode::Executable;
            file.map(|file| FileContent { mode, ..file })
        };
        let overlay = Overlay {
            committed: create_file("a"),
            start: make_executable(create_file("a")),
        };
        let converted = overlay.convert_to_branch(&create_file("b"));
        assert_eq!(converted, Some(make_executable(create_file("b"))));
        assert_eq!(overlay.convert_to_branch(&overlay.start), None);
    }
}
