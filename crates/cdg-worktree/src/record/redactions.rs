//! Keeps redacted text that is still on disk from being recorded again.
//!
//! The store no longer knows the text, only its length and its surroundings. A part of a changed file
//! is that text if, in place of the placeholders, it gives the hash that the file last had on disk.
//! Where that does not decide, the placeholders of the base version are aligned with the file: first
//! by whole lines, which finds them in renamed, copied and reordered files, and then through a diff.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_client::Document;
use cdg_delta::{BlobId, REDACTION_PLACEHOLDER};
use cdg_graph::DeltaId;

use super::read_content;
use super::renames::match_renames;
use crate::diff::diff_text;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::error::Result;

/// A longer redacted text is more than a token, and may have been edited within.
const MAX_TOKEN_LENGTH: usize = 256;
/// Bounds the search for one file's redacted text to about a second.
const MAX_HASHED_BYTES: usize = 1 << 30;

/// The scalars of a text file, or the bytes of a binary file as if it were Latin-1.
fn decode_content(bytes: &[u8], is_text: bool) -> Vec<char> {
    match str::from_utf8(bytes) {
        Ok(text) if is_text => text.chars().collect(),
        _ => bytes.iter().map(|&byte| byte.into()).collect(),
    }
}

fn encode_content(characters: &[char], is_text: bool) -> Vec<u8> {
    match is_text {
        true => String::from_iter(characters).into(),
        false => characters
            .iter()
            .map(|&character| character as u8)
            .collect(),
    }
}

/// Calls `mask` with the characters of `content`, and stores them again.
fn edit_content<T>(
    content: &mut FileContent,
    is_text: bool,
    mask: impl FnOnce(&mut [char]) -> T,
) -> T {
    let is_text = is_text && str::from_utf8(&content.bytes).is_ok();
    let mut characters = decode_content(&content.bytes, is_text);
    let result = mask(&mut characters);
    content.bytes = encode_content(&characters, is_text).into();
    result
}

fn mask_characters(characters: &mut [char]) {
    characters
        .iter_mut()
        .filter(|character| **character != '\0')
        .for_each(|character| *character = REDACTION_PLACEHOLDER);
}

fn is_token_character(character: char) -> bool {
    character.is_alphanumeric() || "-_+/\0".contains(character)
}

/// A file at the base version that has placeholders.
struct RedactedFile {
    content: FileContent,
    is_text: bool,
    characters: Vec<char>,
    /// The ranges of `characters` that are redacted.
    ranges: Vec<Range<usize>>,
}

impl RedactedFile {
    fn new(content: FileContent, is_text: bool, byte_ranges: &[Range<usize>]) -> Self {
        let characters = decode_content(&content.bytes, is_text);
        let (mut ranges, mut byte_offset, mut offset) = (Vec::<Range<usize>>::new(), 0, 0);
        for range in byte_ranges {
            let gap = decode_content(&content.bytes[byte_offset..range.start], is_text);
            (byte_offset, offset) = (range.end, offset + gap.len() + range.len());
            match ranges.last_mut() {
                // A redaction keeps the zero bytes of UTF-16.
                Some(last) if gap.iter().all(|&character| character == '\0') => last.end = offset,
                _ => ranges.push(offset - range.len()..offset),
            }
        }
        Self {
            content,
            is_text,
            characters,
            ranges,
        }
    }

    fn load(document: &mut Document, base: &[DeltaId], path: &str) -> Result<Option<Self>> {
        let Some(entry) = document.find_file(base, path)? else {
            return Ok(None);
        };
        let ranges = document.list_redacted_ranges(base, path)?;
        if ranges.is_empty() {
            return Ok(None);
        }
        Ok(read_content(document, base, path)?
            .map(|content| Self::new(content, entry.blob.is_none(), &ranges)))
    }

    fn is_token(&self, range: &Range<usize>) -> bool {
        range.len() <= MAX_TOKEN_LENGTH && range.len() < self.characters.len()
    }

    fn is_redacted(&self, offset: usize) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= offset);
        self.ranges
            .get(index)
            .is_some_and(|range| range.contains(&offset))
    }

    /// Masks exactly the redacted text in `changes`, given the hash `old_blob` of this file before the
    /// redaction. Returns `false` if that text may be in them, although it was not found.
    fn mask_verified_text(&self, old_blob: BlobId, changes: &mut [FileChange]) -> bool {
        let length = self.ranges[0].len();
        let is_placeholder = |window: &[char]| {
            window
                .iter()
                .all(|&character| character == REDACTION_PLACEHOLDER)
        };
        // A copy that was masked when it was recorded is in no range.
        let has_masked_copy = || {
            self.characters
                .windows(length)
                .enumerate()
                .any(|(offset, window)| {
                    is_placeholder(window)
                        && !(self.is_redacted(offset) && self.is_redacted(offset + length - 1))
                })
        };
        if !self.is_token(&self.ranges[0])
            || has_masked_copy()
            || self.ranges.iter().any(|range| range.len() != length)
            || [
                BlobId::compute(&self.content.bytes),
                IndexEntry::UNREAD.blob,
            ]
            .contains(&old_blob)
        {
            return false;
        }
        let contents = changes.iter().filter_map(|change| change.content.as_ref());
        let texts =
            Vec::from_iter(contents.map(|content| decode_content(&content.bytes, self.is_text)));
        let is_line_end = |character: &char| *character == '\n';
        let (old_lines, mut candidates) = (
            BTreeSet::from_iter(self.characters.split_inclusive(is_line_end)),
            Vec::new(),
        );
        for text in &texts {
            let mut start = 0;
            for line in text.split_inclusive(is_line_end) {
                if !old_lines.contains(line) {
                    candidates.extend(text[start..].windows(length).take(line.len()));
                }
                start += line.len();
                if candidates.len() * self.content.bytes.len().max(1024) > MAX_HASHED_BYTES {
                    return false;
                }
            }
        }
        let gap_ends = self
            .ranges
            .iter()
            .map(|range| range.start)
            .chain([self.characters.len()]);
        let gap_starts = [0]
            .into_iter()
            .chain(self.ranges.iter().map(|range| range.end));
        let gaps = Vec::from_iter(
            gap_starts
                .zip(gap_ends)
                .map(|(start, end)| encode_content(&self.characters[start..end], self.is_text)),
        );
        let is_secret = |candidate: &&[char]| {
            BlobId::compute(&gaps.join(&encode_content(candidate, self.is_text)[..])) == old_blob
        };
        let Some(secret) = candidates.into_iter().find(is_secret) else {
            // Several ranges may hold different texts.
            return self.ranges.len() == 1;
        };
        for content in changes
            .iter_mut()
            .filter_map(|change| change.content.as_mut())
        {
            edit_content(content, self.is_text, |text| {
                for end in length..=text.len() {
                    if text[end - length..end] == *secret {
                        mask_characters(&mut text[end - length..end]);
                    }
                }
            });
        }
        true
    }

    /// Masks each changed line of `new` that equals a redacted line, apart from the placeholders.
    fn mask_equal_lines(&self, new: &mut [char]) {
        let mut start = 0;
        let (mut patterns, mut old_lines) = (BTreeSet::new(), BTreeSet::new());
        for line in self
            .characters
            .split_inclusive(|&character| character == '\n')
        {
            let pattern = Vec::from_iter(
                line.iter()
                    .zip(start..)
                    .map(|(&character, offset)| (!self.is_redacted(offset)).then_some(character)),
            );
            // A line without a word would match every line of its length.
            let is_specific = pattern
                .iter()
                .flatten()
                .any(|character| character.is_alphanumeric());
            patterns.extend((pattern.contains(&None) && is_specific).then_some(pattern));
            old_lines.insert(line);
            start += line.len();
        }
        for start in 0..new.len() {
            if start > 0 && new[start - 1] != '\n' {
                continue;
            }
            for pattern in &patterns {
                let is_line_end = pattern.last() == Some(&Some('\n'))
                    || new
                        .get(start + pattern.len())
                        .is_none_or(|next| next.is_whitespace());
                if let Some(line) = new
                    .get_mut(start..start + pattern.len())
                    .filter(|_| is_line_end)
                    && line.iter().zip(pattern).all(|(&actual, expected)| {
                        expected.is_none_or(|expected| expected == actual)
                    })
                    && !old_lines.contains(&*line)
                {
                    for (actual, expected) in line.iter_mut().zip(pattern) {
                        *actual = expected.unwrap_or(REDACTION_PLACEHOLDER);
                    }
                }
            }
        }
    }

    /// Masks the redacted text in `new`, an edited state of this file. Returns `false` if that text
    /// cannot be told from an edit.
    fn mask_aligned_text(&self, new: &mut [char]) -> bool {
        let texts = [&self.characters[..], &*new].map(String::from_iter);
        let (mut replacements, mut byte_offsets, mut offsets) = (Vec::new(), [0; 2], [0; 2]);
        for replacement in diff_text(&texts[0], &texts[1]) {
            replacements.push(
                [(0, replacement.old), (1, replacement.new)].map(|(side, range)| {
                    let start = offsets[side]
                        + texts[side][byte_offsets[side]..range.start].chars().count();
                    (byte_offsets[side], offsets[side]) =
                        (range.end, start + texts[side][range].chars().count());
                    start..offsets[side]
                }),
            );
        }
        self.ranges.iter().all(|range| {
            let touching =
                &replacements[replacements.partition_point(|[old, _]| old.end <= range.start)..];
            let touching = &touching[..touching.partition_point(|[old, _]| old.start < range.end)];
            let (Some([first_old, first_new]), Some([last_old, last_new])) =
                (touching.first(), touching.last())
            else {
                return true;
            };
            let start = first_new
                .start
                .saturating_sub(first_old.start.saturating_sub(range.start));
            let end = new
                .len()
                .min(last_new.end + range.end.saturating_sub(last_old.end));
            mask_replacement(&mut new[start..end], range.len(), self.is_token(range))
        })
    }
}

/// Masks each part of `replacement` that can be a redacted text of `length` characters. Returns
/// `false` if there is none, although `replacement` may hold some of that text.
fn mask_replacement(replacement: &mut [char], length: usize, is_token: bool) -> bool {
    if replacement.len() == length && is_token {
        mask_characters(replacement);
        return true;
    }
    let is_in_token = |offset: usize| {
        replacement
            .get(offset)
            .copied()
            .is_some_and(is_token_character)
    };
    let is_candidate = |&start: &usize| {
        !is_in_token(start.wrapping_sub(1))
            && is_in_token(start)
            && !is_in_token(start + length)
            && !replacement[start..start + length]
                .iter()
                .any(|character| character.is_whitespace())
    };
    let starts =
        Vec::from_iter((0..(replacement.len() + 1).saturating_sub(length)).filter(is_candidate));
    for &start in &starts {
        mask_characters(&mut replacement[start..start + length]);
    }
    match is_token {
        true => replacement
            .split(|&character| !is_token_character(character))
            .all(|token| token.len() < length - length / 4),
        false => !starts.is_empty() || replacement.len() < length / 2,
    }
}

/// Returns `changes` with placeholders for the text that is redacted at `base`. Also returns the
/// paths that are left out, because their edits cannot be told from that text.
pub fn mask_redacted_text(
    document: &mut Document,
    base: &[DeltaId],
    changes: &[FileChange],
    old_blobs: &BTreeMap<String, BlobId>,
) -> Result<(Vec<FileChange>, Vec<String>)> {
    let mut paths = BTreeSet::from_iter(
        document
            .list_redacted_paths(base)?
            .iter()
            .map(ToString::to_string),
    );
    paths.extend(changes.iter().map(|change| change.path.clone()));
    let mut files = BTreeMap::new();
    for path in paths {
        files.extend(RedactedFile::load(document, base, &path)?.map(|file| (path, file)));
    }
    let mut changes = changes.to_vec();
    files.retain(|path, file| {
        old_blobs
            .get(path)
            .is_none_or(|blob| !file.mask_verified_text(*blob, &mut changes))
    });
    let (mut removed, mut created) = (Vec::new(), Vec::new());
    for FileChange { path, content } in changes.iter_mut().filter(|_| !files.is_empty()) {
        let Some(content) = content else {
            removed.extend(
                files
                    .get(path)
                    .map(|file| (path.clone(), file.content.clone())),
            );
            continue;
        };
        let is_created = document.find_file(base, path)?.is_none();
        for (_, file) in files
            .iter()
            .filter(|(redacted_path, _)| is_created || *redacted_path == path)
        {
            edit_content(content, file.is_text, |new| file.mask_equal_lines(new));
        }
        created.extend(is_created.then(|| (path.clone(), content.clone())));
    }
    let mut old_paths = BTreeMap::new();
    for (path, content) in &created {
        // A file that is mostly redacted text resembles its old state only in its length.
        let has_equal_length =
            |(_, old): &&(String, FileContent)| old.bytes.len() == content.bytes.len();
        old_paths.extend(
            removed
                .iter()
                .find(has_equal_length)
                .map(|(old_path, _)| (path, old_path)),
        );
    }
    let renames = match_renames(&Vec::from_iter(&removed), &Vec::from_iter(&created));
    old_paths.extend(
        renames
            .into_iter()
            .map(|(old, new)| (&created[new].0, &removed[old].0)),
    );
    let mut refused_paths = Vec::new();
    changes.retain_mut(|FileChange { path, content }| {
        let file = files.get(old_paths.get(&*path).copied().unwrap_or(path));
        let is_masked = file.zip(content.as_mut()).is_none_or(|(file, content)| {
            edit_content(content, file.is_text, |new| file.mask_aligned_text(new))
        });
        refused_paths.extend((!is_masked).then(|| path.clone()));
        is_masked
    });
    Ok((changes, refused_paths))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn masks_the_redacted_range_and_keeps_the_edits_around_it() {
        let content = FileContent {
            mode: Default::default(),
            bytes: "é = a * b\nkey = ************\n".into(),
        };
        let file = RedactedFile::new(content, true, std::slice::from_ref(&(17..29)));
        for (edited, is_recorded) in [
            ("é = a + b\nkey = SECRET\n", true),
            ("key = SECRET\né = a * b\nkey = SECRET\n", true),
            ("é = a * b\napi_key = SECRET # prod\n", true),
            ("é = a * b\nkey = \"SECRET\"\n", true),
            ("é = a * b\nkey = env(\"KEY\")\n", true),
            ("é = a * b\n", true),
            ("é = a * b\nkey = SECRET2\n", false),
        ] {
            let mut new = Vec::from_iter(edited.replace("SECRET", "sk-123-45678").chars());
            file.mask_equal_lines(&mut new);
            let actual = file
                .mask_aligned_text(&mut new)
                .then(|| String::from_iter(new));
            assert_eq!(
                actual,
                is_recorded.then(|| edited.replace("SECRET", "************"))
            );
        }
    }
}
