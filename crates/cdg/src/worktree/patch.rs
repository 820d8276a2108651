//! Formats the difference between two versions as a unified diff that `git apply` accepts.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use cdg_client::Document;
use cdg_core::FileEntry;
use cdg_graph::DeltaId;
use cdg_worktree::diff::diff_lines;
use cdg_worktree::encode_mode;
use serde::Serialize;

use super::arguments::PathFilter;
use super::output::{Printer, Style};

const CONTEXT_LINE_COUNT: usize = 3;

#[derive(Serialize)]
pub struct FilePatch {
    pub path: Arc<str>,
    /// Set if the file was renamed.
    pub old_path: Option<Arc<str>>,
    pub status: &'static str,
    pub added_line_count: usize,
    pub removed_line_count: usize,
    patch: String,
}

pub fn build_patches(
    document: &mut Document,
    from: &[DeltaId],
    to: &[DeltaId],
    filter: &PathFilter,
) -> Result<Vec<FilePatch>> {
    let mut diffs = document.list_changed_files(from, to)?;
    diffs.retain(|diff| {
        diff.old
            .iter()
            .chain(&diff.new)
            .any(|entry| filter.matches_path(&entry.path))
    });
    let new_texts = read_texts(document, to, diffs.iter().map(|diff| &diff.new))?;
    let old_texts = read_texts(document, from, diffs.iter().map(|diff| &diff.old))?;
    let mut patches = Vec::new();
    for ((diff, old_text), new_text) in diffs.iter().zip(old_texts).zip(new_texts) {
        let (old, new) = (diff.old.as_ref(), diff.new.as_ref());
        let (Some(source), Some(target)) = (old.or(new), new.or(old)) else {
            continue;
        };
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
        if old.and_then(|entry| entry.blob) != new.and_then(|entry| entry.blob) {
            patch.patch += &format!("Binary files {old_name} and {new_name} differ\n");
        } else if old_text != new_text {
            patch.patch += &format!("--- {old_name}\n+++ {new_name}\n");
            patch.append_hunks(&old_text, &new_text);
        } else if metadata.is_empty() {
            continue;
        }
        patches.push(patch);
    }
    patches.sort_by(|left, right| left.path.cmp(&right.path));
    Ok(patches)
}

/// Reads `entries` together, because files share chunks. An absent or binary file is empty.
fn read_texts<'a>(
    document: &mut Document,
    version: &[DeltaId],
    entries: impl Iterator<Item = &'a Option<FileEntry>> + Clone,
) -> Result<Vec<String>> {
    let entries = entries.map(|entry| entry.as_ref().filter(|entry| entry.blob.is_none()));
    let paths = Vec::from_iter(entries.clone().flatten().map(|entry| &*entry.path));
    let mut texts = document.read_files(version, &paths)?.into_iter();
    Ok(entries
        .map(|entry| entry.and_then(|_| texts.next()).unwrap_or_default())
        .collect())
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
    fn append_hunks(&mut self, old_text: &str, new_text: &str) {
        let old: Vec<&str> = old_text.split_inclusive('\n').collect();
        let new: Vec<&str> = new_text.split_inclusive('\n').collect();
        let changes = diff_lines(&old, &new);
        for hunk in
            changes.chunk_by(|left, right| right.old.start - left.old.end <= 2 * CONTEXT_LINE_COUNT)
        {
            let (first, last) = (&hunk[0], &hunk[hunk.len() - 1]);
            let leading_count = first.old.start.min(CONTEXT_LINE_COUNT);
            let trailing_count = (old.len() - last.old.end).min(CONTEXT_LINE_COUNT);
            let old_range = first.old.start - leading_count..last.old.end + trailing_count;
            let new_range = first.new.start - leading_count..last.new.end + trailing_count;
            self.patch += &format!(
                "@@ -{} +{} @@\n",
                format_range(&old_range),
                format_range(&new_range)
            );
            let mut index = old_range.start;
            for change in hunk {
                self.append_lines(" ", &old[index..change.old.start]);
                self.append_lines("-", &old[change.old.clone()]);
                self.append_lines("+", &new[change.new.clone()]);
                self.removed_line_count += change.old.len();
                self.added_line_count += change.new.len();
                index = change.old.end;
            }
            self.append_lines(" ", &old[index..old_range.end]);
        }
    }

    fn append_lines(&mut self, prefix: &str, lines: &[&str]) {
        for line in lines {
            let suffix = if line.ends_with('\n') {
                ""
            } else {
                "\n\\ No newline at end of file\n"
            };
            self.patch.extend([prefix, line, suffix]);
        }
    }

    pub fn print_patch(&self, printer: &mut Printer) -> io::Result<()> {
        let mut is_in_header = true;
        for line in self.patch.split_inclusive('\n') {
            is_in_header &= !line.starts_with('@');
            let style = match line.as_bytes()[0] {
                _ if is_in_header => Style::Bold,
                b'@' => Style::Cyan,
                b'-' => Style::Red,
                b'+' => Style::Green,
                _ => Style::Plain,
            };
            printer.print_content(style, line.as_bytes())?;
        }
        Ok(())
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
