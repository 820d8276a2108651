//! Decides whether an edit call that has succeeded proves a change.
//!
//! The call's edits are applied to the file's previous text as its tool applies them. A change is
//! proven if that result has it at the same position, apart from whitespace. Added lines have no old
//! text, so their position does not matter. An edit that replaces the whole file proves nothing.

use std::borrow::Cow;
use std::ops::Range;

use rustc_hash::FxHashSet;

use crate::diff::{Replacement, diff_text, hash_line};
use crate::hooks::event::StatedEdit;
use crate::hooks::patches::apply_patch_section;

/// What the edits of one call do to one file.
pub enum Replay {
    /// They turn the old text into the new text.
    Complete {
        /// The texts are equal only after [`normalize_text`].
        is_normalized: bool,
    },
    /// The new text has other changes too.
    Partial {
        /// Whether `text` and the ranges refer to the result of [`normalize_text`].
        is_normalized: bool,
        /// The offset in the old text of each byte that normalization has removed.
        removed_offsets: Vec<usize>,
        text: String,
        changes: Vec<Replacement>,
        /// The hashes of the lines that `changes` insert.
        added_lines: FxHashSet<u64>,
    },
}

/// Claude Code matches and writes CRLF and typographic quotes for the LF and straight quotes of its input.
fn normalize_text(text: &str) -> String {
    String::from_iter(text.chars().filter_map(normalize_character))
}

fn normalize_character(character: char) -> Option<char> {
    match character {
        '\r' => None,
        '\u{2018}' | '\u{2019}' => Some('\''),
        '\u{201c}' | '\u{201d}' => Some('"'),
        _ => Some(character),
    }
}

/// An edit that has succeeded has replaced every occurrence: the tool refuses an ambiguous one.
pub(super) fn apply_edits(edits: &[&StatedEdit], old: &str, is_normalized: bool) -> Option<String> {
    let convert = |text| match is_normalized {
        true => Cow::from(normalize_text(text)),
        false => Cow::from(text),
    };
    edits
        .iter()
        .try_fold(convert(old).into_owned(), |text, edit| {
            let old_text = convert(edit.old_text.as_ref()?);
            match &edit.patch {
                Some(section) => apply_patch_section(&convert(&section.body), &text),
                // An empty `old_string` creates the file.
                None if old_text.is_empty() => {
                    (text.trim().is_empty()).then(|| convert(&edit.new_text).into_owned())
                }
                None => (text.contains(&*old_text))
                    .then(|| text.replace(&*old_text, &convert(&edit.new_text))),
            }
        })
}

fn remove_whitespace(text: &str) -> String {
    String::from_iter(text.split_whitespace())
}

/// Returns `range` of `text` without the whitespace at its ends, unless it has nothing else.
fn trim_range(text: &str, range: Range<usize>) -> Range<usize> {
    let part = &text[range.clone()];
    match part.trim().len() {
        0 => range,
        length => {
            let start = range.end - part.trim_start().len();
            start..start + length
        }
    }
}

impl Replay {
    /// Returns `None` unless `edits` turn `old` into `new`.
    pub fn compute_complete(edits: &[&StatedEdit], old: &str, new: &str) -> Option<Self> {
        let is_normalized = match apply_edits(edits, old, false) {
            _ if edits.is_empty() => return None,
            Some(text) if text == new => false,
            _ if apply_edits(edits, old, true)? == normalize_text(new) => true,
            _ => return None,
        };
        Some(Self::Complete { is_normalized })
    }

    /// Returns `None` if `edits` do not apply to `old`.
    pub fn compute(edits: &[&StatedEdit], old: &str, new: &str) -> Option<Self> {
        if let Some(replay) = Self::compute_complete(edits, old, new) {
            return Some(replay);
        }
        let (text, is_normalized) = [false, true].into_iter().find_map(|is_normalized| {
            Some((apply_edits(edits, old, is_normalized)?, is_normalized))
        })?;
        let changes = match is_normalized {
            true => diff_text(&normalize_text(old), &text),
            false => diff_text(old, &text),
        };
        let characters = old.char_indices().filter(|_| is_normalized);
        let removed_offsets = characters.flat_map(|(offset, character)| {
            let kept_length = normalize_character(character).map_or(0, char::len_utf8);
            offset + kept_length..offset + character.len_utf8()
        });
        let added_lines = (changes.iter()).flat_map(|change| text[change.new.clone()].lines());
        Some(Self::Partial {
            added_lines: added_lines.map(hash_line).collect(),
            is_normalized,
            removed_offsets: removed_offsets.collect(),
            text,
            changes,
        })
    }

    /// Returns whether the edits delete what `change` deletes from `old`, and insert there what it inserts.
    pub fn proves_change(&self, change: &Replacement, old: &str, new: &str) -> bool {
        let mut inserted = Cow::from(&new[change.new.clone()]);
        let (is_normalized, removed_offsets, text, changes, added_lines) = match self {
            Self::Complete { is_normalized } => {
                return !is_normalized
                    || normalize_text(&old[change.old.clone()]) != normalize_text(&inserted);
            }
            Self::Partial {
                is_normalized,
                removed_offsets,
                text,
                changes,
                added_lines,
            } => (is_normalized, removed_offsets, text, changes, added_lines),
        };
        let mut deleted = trim_range(old, change.old.clone());
        let is_whitespace = old[deleted.clone()].trim().is_empty() && inserted.trim().is_empty();
        if *is_normalized {
            let map_offset =
                |offset: usize| offset - removed_offsets.partition_point(|other| *other < offset);
            deleted = map_offset(deleted.start)..map_offset(deleted.end);
            inserted = normalize_text(&inserted).into();
        }
        let is_added =
            |line: &str| line.trim().is_empty() || added_lines.contains(&hash_line(line));
        if change.old.is_empty()
            && !is_whitespace
            && inserted.ends_with('\n')
            && inserted.lines().all(is_added)
        {
            return true;
        }
        let index = changes.partition_point(|stated| stated.old.end < deleted.end);
        let mut overlapping =
            (changes[index..].iter()).take_while(|stated| stated.old.start <= deleted.start);
        overlapping.any(|stated| {
            let stated_text = &text[stated.new.clone()];
            match is_whitespace {
                true => stated.old == deleted && stated_text == inserted,
                false => remove_whitespace(stated_text).contains(&remove_whitespace(&inserted)),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the old and the new text of each change that the edit proves.
    fn list_proven_changes(edit: [Option<&str>; 2], old: &str, new: &str) -> Vec<String> {
        let edit = StatedEdit {
            path: String::new(),
            old_text: edit[0].map(str::to_owned),
            new_text: edit[1].unwrap_or_default().to_owned(),
            patch: None,
        };
        let replay = Replay::compute(&[&edit], old, new);
        let mut changes = diff_text(old, new);
        changes.retain(|change| {
            (replay.as_ref()).is_some_and(|replay| replay.proves_change(change, old, new))
        });
        let format_change =
            |change: Replacement| format!("{}>{}", &old[change.old], &new[change.new]);
        changes.into_iter().map(format_change).collect()
    }

    #[test]
    fn an_edit_proves_only_its_own_change() {
        let old = "a = 1\nkept\nteammate\nother\nb = 1\n";
        for (edit, new, expected) in [
            // A stale buffer with the proposed edit.
            (
                ["a = 1", "a = 2"],
                "a = 2\nkept\nother\nb = 1\n",
                &["1>2"][..],
            ),
            // An equal change at another position.
            (
                ["a = 1", "a = 2"],
                "a = 1\nkept\nteammate\nother\nb = 2\n",
                &[],
            ),
            // The context of an edit is not deleted by it.
            (
                ["1\nkept\nteammate", "2\nkept\nteammate"],
                "a = 2\nkept\nother\nb = 1\n",
                &["1>2"],
            ),
            // Another text at the stated position.
            (
                ["a = 1", "a = 2"],
                "a = 3\nkept\nteammate\nother\nb = 1\n",
                &[],
            ),
            (
                ["absent", "a = 2"],
                "a = 2\nkept\nteammate\nother\nb = 1\n",
                &[],
            ),
            (
                ["= 1", "= 2"],
                "a = 2\nkept\nteammate\nother\nb = 2\n",
                &["1>2", "1>2"],
            ),
            // A formatter has run before the scan.
            (
                ["a = 1", "a = f(x,y)"],
                "a = f(x, y)\nkept\n teammate\nother\nb = 1\n",
                &["1>f(x, y)"],
            ),
        ] {
            assert_eq!(
                list_proven_changes(edit.map(Some), old, new),
                expected,
                "{new}"
            );
        }
    }

    #[test]
    fn line_endings_and_quotes_are_matched_as_the_tool_does() {
        let (old, new) = ("It’s\r\na = 1\r\nb = 1\r\n", "It’s\r\na = 2\r\nb = 2\r\n");
        let edit = [Some("It's\na = 1"), Some("It's\na = 2")];
        assert_eq!(list_proven_changes(edit, old, new), ["1>2"]);
    }

    #[test]
    fn replacing_the_whole_file_proves_nothing() {
        assert!(list_proven_changes([None, Some("b\n")], "a\n", "b\n").is_empty());
        assert_eq!(
            list_proven_changes([Some(""), Some("b\n")], "", "b\n"),
            [">b\n"]
        );
    }
}
