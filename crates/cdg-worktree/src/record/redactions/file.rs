//! Finds the redacted ranges of a file in an edited state of it.
//!
//! The placeholders of the base version are aligned with the file: first by whole lines, which finds
//! them in renamed, copied and reordered files, and then through a diff. Where the redacted text is
//! known, only that text is masked there. Otherwise any text of its length is.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_client::Document;
use cdg_delta::{BlobId, REDACTION_PLACEHOLDER};
use cdg_graph::DeltaId;

use crate::diff::diff_text;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::record::files::read_content;

/// A longer redacted text is more than a token, and may have been edited within.
const MAX_TOKEN_LENGTH: usize = 256;
/// Bounds the search for one file's redacted text to about a second.
const MAX_HASHED_BYTES: usize = 1 << 30;

/// Redacted texts, in the form that [`decode_content`] returns.
pub type Secrets = BTreeSet<Vec<char>>;

/// The scalars of a text file, or the bytes of a binary file as if it were Latin-1.
pub fn decode_content(bytes: &[u8], is_text: bool) -> Vec<char> {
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
pub fn edit_content<T>(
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

pub fn mask_occurrences(
    text: &mut [char],
    secret: &[char],
    is_selected: impl Fn(Range<usize>) -> bool,
) {
    for end in secret.len()..=text.len() {
        let range = end - secret.len()..end;
        if text[range.clone()] == *secret && is_selected(range.clone()) {
            mask_characters(&mut text[range]);
        }
    }
}

fn is_token_character(character: char) -> bool {
    character.is_alphanumeric() || "-_+/\0".contains(character)
}

/// A file at the base version that has placeholders.
pub struct RedactedFile {
    pub content: FileContent,
    pub is_text: bool,
    characters: Vec<char>,
    /// The ranges of `characters` that are redacted.
    ranges: Vec<Range<usize>>,
    /// The parts of `ranges` that different deltas wrote.
    pieces: Vec<Range<usize>>,
    /// The lengths of the ranges whose text is either among the secrets, or in no changed file.
    pub verified_lengths: BTreeSet<usize>,
    /// Those of them for which no changed file has a mere fragment of that text.
    pub unfragmented_lengths: BTreeSet<usize>,
}

impl RedactedFile {
    fn new(content: FileContent, is_text: bool, byte_ranges: &[Range<usize>]) -> Self {
        let characters = decode_content(&content.bytes, is_text);
        let (mut ranges, mut byte_offset, mut offset) = (Vec::<Range<usize>>::new(), 0, 0);
        let mut pieces = Vec::new();
        for range in byte_ranges {
            let gap = decode_content(&content.bytes[byte_offset..range.start], is_text);
            (byte_offset, offset) = (range.end, offset + gap.len() + range.len());
            pieces.push(offset - range.len()..offset);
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
            pieces,
            verified_lengths: BTreeSet::new(),
            unfragmented_lengths: BTreeSet::new(),
        }
    }

    pub fn load(document: &mut Document, base: &[DeltaId], path: &str) -> Result<Option<Self>> {
        let Some(entry) = document.find_file(base, path)? else {
            return Ok(None);
        };
        let ranges = document.list_redacted_pieces(base, path)?;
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

    /// Limits masking to the texts that are known.
    pub fn mark_verified(&mut self) {
        self.verified_lengths = self.ranges.iter().map(Range::len).collect();
        self.unfragmented_lengths = self.verified_lengths.clone();
    }

    /// Lists the ranges that an erased text of `length` characters identifies, because it can be all
    /// of one, or a piece that is at least half of it, or span several. Each is its length, and its
    /// offset from the start of the text.
    pub fn list_identified_ranges(&self, length: usize) -> BTreeSet<(usize, isize)> {
        let parts = self.ranges.iter().chain(&self.pieces);
        let ranges = parts
            .filter(|part| part.len() == length)
            .filter_map(|part| {
                let index = (self.ranges).partition_point(|range| range.end <= part.start);
                let range = self.ranges.get(index)?;
                (range.len() <= 2 * length)
                    .then(|| (range.len(), -((part.start - range.start) as isize)))
            });
        let groups = self.ranges.iter().enumerate().filter_map(|(index, first)| {
            let ranges = &self.ranges[index..];
            let last_index = ranges.binary_search_by_key(&(first.start + length), |last| last.end);
            Some(&ranges[..=last_index.ok()?])
        });
        let spanned_ranges = groups.flat_map(|group| {
            (group.iter()).map(|range| (range.len(), (range.start - group[0].start) as isize))
        });
        ranges.chain(spanned_ranges).collect()
    }

    /// Returns the part of `changes` which, in place of all ranges, gives this file the hash
    /// `old_blob` that it had before the redaction.
    pub fn recover_text(&mut self, old_blob: BlobId, changes: &[FileChange]) -> Option<Vec<char>> {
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
                    !(self.is_redacted(offset) && self.is_redacted(offset + length - 1))
                        && is_placeholder(&window[length - 1..])
                        && is_placeholder(window)
                })
        };
        if self.verified_lengths.contains(&length)
            || has_masked_copy()
            || self.ranges.iter().any(|range| range.len() != length)
            || [
                BlobId::compute(&self.content.bytes),
                IndexEntry::UNREAD.blob,
            ]
            .contains(&old_blob)
        {
            return None;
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
                    return None;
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
        let secret = candidates.into_iter().find(is_secret).map(Vec::from);
        // Several ranges may hold different texts.
        if secret.is_some() || self.ranges.len() == 1 {
            self.verified_lengths.insert(length);
        }
        secret
    }

    /// Masks each changed line of `new` that equals a redacted line, apart from the placeholders.
    pub fn mask_equal_lines(&self, new: &mut [char], secrets: &Secrets) {
        let mut start = 0;
        let is_verified =
            (self.ranges.iter()).all(|range| self.verified_lengths.contains(&range.len()));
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
                    let mut remaining = line;
                    for expected in
                        pattern.chunk_by(|left, right| left.is_none() == right.is_none())
                    {
                        let part;
                        (part, remaining) = remaining.split_at_mut(expected.len());
                        if expected[0].is_none()
                            && (secrets.contains(&*part)
                                || !(is_verified || self.verified_lengths.contains(&part.len())))
                        {
                            part.fill(REDACTION_PLACEHOLDER);
                        }
                    }
                }
            }
        }
    }

    /// Masks the redacted text in `new`, an edited state of this file. Returns `false` if that text
    /// cannot be told from an edit.
    pub fn mask_aligned_text(&self, new: &mut [char], secrets: &Secrets) -> bool {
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
            // Placeholders replace line breaks, so a diff takes most lines of a passage for insertions.
            let margin = if self.is_token(range) { 0 } else { 2 };
            let touching = &replacements
                [replacements.partition_point(|[old, _]| old.end + margin <= range.start)..];
            let touching =
                &touching[..touching.partition_point(|[old, _]| old.start < range.end + margin)];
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
            let (replacement, length) = (&mut new[start..end], range.len());
            // A hash of a whole passage says nothing once the passage has been edited within.
            let may_be_edited =
                !self.is_token(range) && !self.unfragmented_lengths.contains(&length);
            if may_be_edited || !self.verified_lengths.contains(&length) {
                return mask_replacement(replacement, length, self.is_token(range));
            }
            for secret in secrets.iter().filter(|secret| secret.len() == length) {
                mask_occurrences(replacement, secret, |_| true);
            }
            true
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
            file.mask_equal_lines(&mut new, &Secrets::new());
            let actual = file
                .mask_aligned_text(&mut new, &Secrets::new())
                .then(|| String::from_iter(new));
            assert_eq!(
                actual,
                is_recorded.then(|| edited.replace("SECRET", "************"))
            );
        }
    }
}
