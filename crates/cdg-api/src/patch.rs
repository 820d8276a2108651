//! Formats the difference between two versions as a unified diff that `git apply` accepts.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use cdg_client::Document;
use cdg_core::{FileDiff, FileEntry, Unit};
use cdg_delta::{BlobId, FileId, FileMode};
use cdg_graph::{ActorId, DeltaId};
use cdg_worktree::diff::{Replacement, diff_lines, format_binary_patch};
use cdg_worktree::encode_mode;
use cdg_worktree::revert::FileState;
use ropey::Rope;
use serde::Serialize;

use crate::revisions::PathFilter;

const SHA1_DIGIT_COUNT: usize = 40;
const CONTEXT_LINE_COUNT: usize = 3;
/// The unchanged lines on each side of the splices, within which the diff may move a hunk.
const MARGIN_LINE_COUNT: usize = 100;

#[derive(Serialize)]
pub struct FilePatch {
    pub path: Arc<str>,
    /// Set if the file was renamed.
    pub old_path: Option<Arc<str>>,
    pub status: &'static str,
    pub added_line_count: usize,
    pub removed_line_count: usize,
    pub patch: String,
}

/// Keeps the texts of the files that it has read, so that a later patch costs only its changes.
#[derive(Default)]
pub struct PatchBuilder {
    version: Vec<DeltaId>,
    /// Text files at `version`.
    texts: HashMap<FileId, Rope>,
    has_binary_content: bool,
}

fn select_text_entry(entry: &Option<FileEntry>) -> Option<&FileEntry> {
    entry.as_ref().filter(|entry| entry.blob.is_none())
}

/// Git expresses a change between a symlink and a file as a removal and a creation.
fn split_type_change(
    diff: FileDiff,
    [old_text, new_text]: [Rope; 2],
) -> Vec<(FileDiff, [Rope; 2])> {
    let is_symlink = |entry: &FileEntry| entry.mode == FileMode::Symlink;
    if (diff.old.as_ref().zip(diff.new.as_ref()))
        .is_none_or(|(old, new)| is_symlink(old) == is_symlink(new))
    {
        return vec![(diff, [old_text, new_text])];
    }
    let create_diff = |old, new| FileDiff {
        old,
        new,
        splices: Vec::new(),
    };
    vec![
        (create_diff(diff.old, None), [old_text, Rope::new()]),
        (create_diff(None, diff.new), [Rope::new(), new_text]),
    ]
}

impl PatchBuilder {
    /// Without `has_binary_content`, a patch only says that binary files differ, and git refuses it.
    pub fn new(has_binary_content: bool) -> Self {
        Self {
            has_binary_content,
            ..Self::default()
        }
    }

    pub fn build_patches(
        &mut self,
        document: &mut Document,
        from: &[DeltaId],
        to: &[DeltaId],
        filter: &PathFilter,
    ) -> Result<Vec<FilePatch>> {
        if !self.texts.is_empty() {
            let is_cached = |entry: &FileEntry| self.texts.contains_key(&entry.file);
            for diff in document.select_diffs(&self.version, from, is_cached, Unit::Scalar)? {
                self.apply_diff(&diff);
            }
        }
        self.version = from.to_vec();
        let is_selected = |entry: &FileEntry| filter.matches_path(&entry.path);
        let diffs = document.select_diffs(from, to, is_selected, Unit::Scalar)?;
        // Files share chunks, so they are read together.
        let (files, paths): (Vec<_>, Vec<_>) = (diffs.iter())
            .filter_map(|diff| select_text_entry(&diff.old))
            .filter(|entry| !self.texts.contains_key(&entry.file))
            .map(|entry| (entry.file, &*entry.path))
            .unzip();
        let texts =
            document.map_paths(from, &paths, |reader| reader.read_text().map(Rope::from))?;
        self.texts.extend(files.into_iter().zip(texts));
        self.version = to.to_vec();
        let mut patches = Vec::new();
        for diff in diffs {
            let texts = self.apply_diff(&diff);
            for (diff, [old_text, new_text]) in split_type_change(diff, texts) {
                let binary_patch = (self.has_binary_content && has_blob_change(&diff))
                    .then(|| read_binary_patch(document, [from, to], &diff));
                patches.extend(build_patch(
                    &diff,
                    &old_text,
                    &new_text,
                    binary_patch.transpose()?,
                ));
            }
        }
        // Git applies patches in order, so a removal precedes the file that takes its path.
        patches.sort_by_key(|patch| (patch.path.clone(), patch.status != "deleted"));
        Ok(patches)
    }

    /// Returns the texts before and after `diff`. An absent or binary file is empty.
    fn apply_diff(&mut self, diff: &FileDiff) -> [Rope; 2] {
        let old_text = select_text_entry(&diff.old)
            .and_then(|entry| self.texts.remove(&entry.file))
            .unwrap_or_default();
        let Some(entry) = select_text_entry(&diff.new) else {
            return [old_text, Rope::new()];
        };
        let mut new_text = old_text.clone();
        for (offset, delete_count, text) in &diff.splices {
            new_text.remove(*offset as usize..(offset + delete_count) as usize);
            new_text.insert(*offset as usize, text);
        }
        self.texts.insert(entry.file, new_text.clone());
        [old_text, new_text]
    }
}

fn has_blob_change(diff: &FileDiff) -> bool {
    let [old, new] = [&diff.old, &diff.new].map(|entry| entry.as_ref()?.blob);
    old != new
}

fn read_binary_patch(
    document: &mut Document,
    [from, to]: [&[DeltaId]; 2],
    diff: &FileDiff,
) -> Result<String> {
    let [old, new] = [(from, &diff.old), (to, &diff.new)].map(|(version, entry)| {
        (entry
            .as_ref()
            .map(|entry| document.read_file_bytes(version, &entry.path)))
        .transpose()
    });
    let digit_count =
        (document.get_import_commit(to)?).map_or(SHA1_DIGIT_COUNT, |commit| commit.len());
    Ok(format_binary_patch(
        old?.as_deref(),
        new?.as_deref(),
        digit_count,
    ))
}

/// Returns the patch between two states of a file that are in no version.
pub fn build_state_patch(states: [Option<&FileState>; 2]) -> Option<FilePatch> {
    let [old, new] = states.map(|state| {
        state.map(|(path, content)| FileEntry {
            file: FileId::Created(DeltaId::new(ActorId(0), 0)),
            path: path.as_str().into(),
            claimed_path: None,
            mode: content.mode,
            blob: content
                .as_text()
                .is_none()
                .then(|| BlobId::compute(&content.bytes)),
            imported_blob: None,
        })
    });
    let [old_text, new_text] = states.map(|state| {
        Rope::from(
            state
                .and_then(|(_, content)| content.as_text())
                .unwrap_or_default(),
        )
    });
    build_patch(
        &FileDiff {
            old,
            new,
            splices: Vec::new(),
        },
        &old_text,
        &new_text,
        None,
    )
}

/// Returns `None` if neither the content nor the metadata differs.
fn build_patch(
    diff: &FileDiff,
    old_text: &Rope,
    new_text: &Rope,
    binary_patch: Option<String>,
) -> Option<FilePatch> {
    let (old, new) = (diff.old.as_ref(), diff.new.as_ref());
    let (source, target) = (old.or(new)?, new.or(old)?);
    let (status, metadata) = describe_metadata(old, new);
    let format_name = |prefix, entry: Option<&FileEntry>| {
        entry.map_or("/dev/null".to_owned(), |entry| {
            quote_path(prefix, &entry.path)
        })
    };
    let (old_name, new_name) = (format_name("a/", old), format_name("b/", new));
    let mut patch = FilePatch {
        path: target.path.clone(),
        old_path: (source.path != target.path).then(|| source.path.clone()),
        status,
        added_line_count: 0,
        removed_line_count: 0,
        patch: format!(
            "diff --git {} {}\n{metadata}",
            quote_path("a/", &source.path),
            quote_path("b/", &target.path)
        ),
    };
    let changes = list_line_changes(diff, old_text, new_text);
    if has_blob_change(diff) {
        // Without an `index` line, git would skip the file silently.
        patch.patch += &binary_patch.unwrap_or_else(|| {
            format!("index 0000000..0000000\nBinary files {old_name} and {new_name} differ\n")
        });
    } else if !changes.is_empty() {
        patch.patch += &format!("--- {old_name}\n+++ {new_name}\n");
        patch.append_hunks(old_text, new_text, &changes);
    } else if metadata.is_empty() {
        return None;
    }
    Some(patch)
}

/// Compares the lines from the first splice of `diff` to the last, or all lines if it has none.
fn list_line_changes(diff: &FileDiff, old_text: &Rope, new_text: &Rope) -> Vec<Replacement> {
    let start = diff.splices.first().map_or(0, |splice| splice.0 as usize);
    let end = (diff.splices.last()).map_or(new_text.len_chars(), |(offset, _, text)| {
        *offset as usize + text.chars().count()
    });
    let [prefix_count, suffix_count] = [
        new_text.char_to_line(start),
        new_text.len_lines() - 1 - new_text.char_to_line(end),
    ]
    .map(|line_count| line_count.saturating_sub(MARGIN_LINE_COUNT));
    let excerpts = [old_text, new_text].map(|text| {
        let end = text.line_to_char(text.len_lines() - suffix_count);
        String::from(text.slice(text.line_to_char(prefix_count)..end))
    });
    let [old_lines, new_lines] =
        (excerpts.each_ref()).map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let shift_range = |range: Range<usize>| range.start + prefix_count..range.end + prefix_count;
    let changes = diff_lines(&old_lines, &new_lines).into_iter();
    Vec::from_iter(changes.map(|change| Replacement {
        old: shift_range(change.old),
        new: shift_range(change.new),
    }))
}

/// Returns the file's status and git's extended header lines.
fn describe_metadata(old: Option<&FileEntry>, new: Option<&FileEntry>) -> (&'static str, String) {
    let format_mode = |label: &str, entry: Option<&FileEntry>| {
        entry
            .map(|entry| format!("{label} mode {:o}\n", encode_mode(entry.mode)))
            .unwrap_or_default()
    };
    let (Some(source), Some(target)) = (old, new) else {
        let status = if old.is_none() { "added" } else { "deleted" };
        return (
            status,
            format_mode("deleted file", old) + &format_mode("new file", new),
        );
    };
    let mut lines = String::new();
    if source.mode != target.mode {
        lines = format_mode("old", old) + &format_mode("new", new);
    }
    if source.path == target.path {
        return ("modified", lines);
    }
    let (from, to) = (quote_path("", &source.path), quote_path("", &target.path));
    (
        "renamed",
        format!("{lines}rename from {from}\nrename to {to}\n"),
    )
}

fn quote_path(prefix: &str, path: &str) -> String {
    let needs_escape =
        |character: char| character.is_ascii_control() || matches!(character, '"' | '\\');
    if !path.contains(needs_escape) {
        return format!("{prefix}{path}");
    }
    let escape = |character| match needs_escape(character) {
        true => format!("\\{:03o}", character as u32),
        false => character.to_string(),
    };
    format!(
        "\"{prefix}{}\"",
        path.chars().map(escape).collect::<String>()
    )
}

impl FilePatch {
    fn append_hunks(&mut self, old: &Rope, new: &Rope, changes: &[Replacement]) {
        // A rope counts an empty line after the last line break.
        let last_index = old.len_lines() - 1;
        let line_count = last_index + usize::from(old.line(last_index).len_bytes() > 0);
        for hunk in
            changes.chunk_by(|left, right| right.old.start - left.old.end <= 2 * CONTEXT_LINE_COUNT)
        {
            let (first, last) = (&hunk[0], &hunk[hunk.len() - 1]);
            let leading_count = first.old.start.min(CONTEXT_LINE_COUNT);
            let trailing_count = (line_count - last.old.end).min(CONTEXT_LINE_COUNT);
            let old_range = first.old.start - leading_count..last.old.end + trailing_count;
            let new_range = first.new.start - leading_count..last.new.end + trailing_count;
            self.patch += &format!(
                "@@ -{} +{} @@\n",
                format_range(&old_range),
                format_range(&new_range)
            );
            let mut index = old_range.start;
            for change in hunk {
                self.append_lines(" ", old, index..change.old.start);
                self.append_lines("-", old, change.old.clone());
                self.append_lines("+", new, change.new.clone());
                self.removed_line_count += change.old.len();
                self.added_line_count += change.new.len();
                index = change.old.end;
            }
            self.append_lines(" ", old, index..old_range.end);
        }
    }

    fn append_lines(&mut self, prefix: &str, text: &Rope, range: Range<usize>) {
        for line in text.lines_at(range.start).take(range.len()) {
            self.patch += prefix;
            self.patch.extend(line.chunks());
            if !self.patch.ends_with('\n') {
                self.patch += "\n\\ No newline at end of file\n";
            }
        }
    }
}

/// An empty range is written as the number of the line before it.
fn format_range(range: &Range<usize>) -> String {
    format!(
        "{},{}",
        range.start + usize::from(!range.is_empty()),
        range.len()
    )
}
