//! Finds the hunks that undo a received change.
//!
//! Protection follows both identity and value. By identity, a hunk may not delete a received
//! character, or insert a tombstone's text beside it. By value, it may not remove the last copy of
//! received text, or bring back deleted text elsewhere. The second part protects text that this
//! directory has moved or copied, whose characters are its own, without any stored state.

use std::cell::OnceCell;
use std::ops::Range;

use cdg_diff::{Replacement, diff_text_lines, hash_line, is_word_character, list_words};
use rustc_hash::FxHashSet;

use crate::changes::{Change, contains_range, has_equal_block, intersect_ranges, list_line_hashes};
use crate::history::{History, LocatedSegment, Provenance};
use crate::reason::HoldReason;

/// A change with more partial matches than this counts as a reversal, which keeps the search linear.
const MAX_MATCH_COUNT: usize = 64;
/// How far a tombstone's word extends into the visible text on each side, in characters.
const MAX_AFFIX_LENGTH: usize = 256;

pub(crate) struct ReceivedChanges<'a> {
    history: &'a History<'a>,
    saved: &'a str,
    /// Words that received changes inserted, that were deleted since, and that `saved` lacks.
    vanished_words: OnceCell<FxHashSet<&'a str>>,
    /// Hashes of the lines with received text that this directory has deleted or moved.
    moved_lines: OnceCell<FxHashSet<u64>>,
    /// Words that received changes deleted, and that the base lacks.
    deleted_words: OnceCell<FxHashSet<&'a str>>,
    /// Hashes of the lines that received changes deleted, and that the base lacks.
    deleted_lines: OnceCell<FxHashSet<u64>>,
    /// The text without received changes, and the blocks that lead to it from the base.
    reversal: OnceCell<(String, Vec<Replacement>)>,
}

impl<'a> ReceivedChanges<'a> {
    pub fn new(history: &'a History<'a>, saved: &'a str) -> Self {
        Self {
            history,
            saved,
            vanished_words: OnceCell::new(),
            moved_lines: OnceCell::new(),
            deleted_words: OnceCell::new(),
            deleted_lines: OnceCell::new(),
            reversal: OnceCell::new(),
        }
    }

    pub fn find_reason(&self, change: &Change) -> Option<HoldReason> {
        if self.deletes_characters(change) || self.deletes_copy(change) {
            Some(HoldReason::DeletesReceivedText)
        } else if self.restores_tombstone(change) || self.restores_absent_text(change) {
            Some(HoldReason::RestoresDeletedText)
        } else if (change.tokens.iter()).any(|token| self.reverses_segments(token, change))
            || self.reverses_lines(change)
        {
            Some(HoldReason::ReversesReceivedChange)
        } else {
            None
        }
    }

    /// Lists the parts of `range` that received changes inserted, trimmed of whitespace, each with
    /// the range of its segment.
    fn list_received_ranges(
        &self,
        range: &Range<usize>,
    ) -> impl Iterator<Item = [Range<usize>; 2]> {
        let segments = self.history.get_segments(range).iter();
        let segments = segments.filter(|(_, segment)| segment.is_received_insertion());
        segments.filter_map(move |(segment_range, _)| {
            let part = intersect_ranges(segment_range, range);
            let text = &self.history.base[part.clone()];
            let trimmed = part.end - text.trim_start().len()..part.start + text.trim_end().len();
            (!trimmed.is_empty()).then(|| [trimmed, segment_range.clone()])
        })
    }

    fn deletes_characters(&self, change: &Change) -> bool {
        if !change.new_text.is_empty() {
            let mut deletions = change.tokens.iter().map(|token| &token.old);
            return deletions.any(|range| self.list_received_ranges(range).next().is_some());
        }
        // A deletion passes if one of its positions has only local text, unless another position
        // covers a whole received insertion, which a stale buffer would lack.
        let (mut local_start, mut max_local_length) = (change.slide_range.start, 0);
        for [part, segment_range] in self.list_received_ranges(&change.slide_range) {
            if contains_range(&change.slide_range, &segment_range) {
                return true;
            }
            max_local_length = max_local_length.max(part.start - local_start);
            local_start = part.end;
        }
        max_local_length.max(change.slide_range.end - local_start) < change.old_text.len()
    }

    fn deletes_copy(&self, change: &Change) -> bool {
        if change.old_text.is_empty() {
            return false;
        }
        let vanished_words = self.vanished_words.get_or_init(|| {
            self.collect_tombstone_words(|(_, segment)| segment.is_received_insertion(), self.saved)
        });
        let moved_lines = self.moved_lines.get_or_init(|| self.collect_moved_lines());
        (change.list_deleted_words()).any(|word| vanished_words.contains(word))
            || has_exclusive_line(change.old_text, change.new_text, moved_lines)
    }

    /// Collects the words of the tombstones that are selected, other than those of `text`.
    fn collect_tombstone_words(
        &self,
        is_selected: impl Fn(&LocatedSegment) -> bool,
        text: &str,
    ) -> FxHashSet<&'a str> {
        let tombstones = (self.history.segments.iter())
            .filter(|located| !located.1.is_visible() && is_selected(located));
        let mut words =
            FxHashSet::from_iter(tombstones.flat_map(|(_, segment)| list_words(&segment.text)));
        for word in list_words(text) {
            if words.is_empty() {
                break;
            }
            words.remove(word);
        }
        words
    }

    fn collect_moved_lines(&self) -> FxHashSet<u64> {
        let mut hashes = FxHashSet::default();
        let (mut line, mut has_received_word) = (String::new(), false);
        for (_, segment) in &self.history.segments {
            match segment.deletion {
                Some(Provenance::Received) => {}
                Some(Provenance::Local) => {
                    for part in segment.text.split_inclusive('\n') {
                        line.push_str(part);
                        has_received_word |=
                            segment.is_received_insertion() && part.contains(is_word_character);
                        if part.ends_with('\n') {
                            hashes.extend(has_received_word.then(|| hash_line(&line)));
                            (line, has_received_word) = (String::new(), false);
                        }
                    }
                }
                None => {
                    hashes.extend(has_received_word.then(|| hash_line(&line)));
                    (line, has_received_word) = (String::new(), false);
                }
            }
        }
        hashes.extend(has_received_word.then(|| hash_line(&line)));
        hashes
    }

    /// Returns whether `change` inserts a word of a received deletion at its position. For a deleted
    /// line without words, punctuation counts.
    fn restores_tombstone(&self, change: &Change) -> bool {
        let segments = self.history.get_segments(&change.slide_range);
        let mut texts = Vec::new();
        for group in segments.chunk_by(|first, second| first.0 == second.0) {
            let deleted = group
                .iter()
                .filter(|(_, segment)| segment.is_received_deletion());
            let parts = Vec::from_iter(deleted.map(|(_, segment)| segment.text.as_str()));
            if !parts.is_empty() {
                texts.push((group[0].0.start, parts.concat(), parts));
            }
        }
        if texts.is_empty() {
            return false;
        }
        let words = FxHashSet::from_iter(change.list_inserted_words());
        let characters = FxHashSet::from_iter(change.list_inserted_texts().flat_map(str::chars));
        let has_word = |text: &str| list_words(text).any(|word| words.contains(word));
        let has_punctuation = |line: &str| {
            !line.contains(is_word_character)
                && line
                    .contains(|other: char| !other.is_whitespace() && characters.contains(&other))
        };
        texts.iter().any(|(offset, joined, parts)| {
            has_word(&self.add_affixes(*offset, joined))
                || (parts.iter()).any(|part| has_word(part) || part.lines().any(has_punctuation))
        })
    }

    /// Completes the first and the last word of `tombstone` with the visible text around `offset`.
    fn add_affixes(&self, offset: usize, tombstone: &str) -> String {
        fn measure_affix(characters: impl Iterator<Item = char>, is_joined: bool) -> usize {
            let affix = characters.take_while(|&other| is_joined && is_word_character(other));
            affix.take(MAX_AFFIX_LENGTH).map(char::len_utf8).sum()
        }
        let (before, after) = self.history.base.split_at(offset);
        let prefix_length = measure_affix(
            before.chars().rev(),
            tombstone.starts_with(is_word_character),
        );
        let suffix_length = measure_affix(after.chars(), tombstone.ends_with(is_word_character));
        [
            &before[offset - prefix_length..],
            tombstone,
            &after[..suffix_length],
        ]
        .concat()
    }

    fn restores_absent_text(&self, change: &Change) -> bool {
        if change.new_text.is_empty() {
            return false;
        }
        let base = &self.history.base;
        let deleted_words = self.deleted_words.get_or_init(|| {
            self.collect_tombstone_words(|(_, segment)| segment.is_received_deletion(), base)
        });
        let deleted_lines = self.deleted_lines.get_or_init(|| {
            let segments = self.history.segments.iter();
            let deleted = segments.filter(|(_, segment)| segment.is_received_deletion());
            let mut hashes = FxHashSet::from_iter(
                deleted.flat_map(|(_, segment)| list_line_hashes(&segment.text)),
            );
            if !hashes.is_empty() {
                list_line_hashes(base).for_each(|hash| _ = hashes.remove(&hash));
            }
            hashes
        });
        (change.list_inserted_words()).any(|word| deleted_words.contains(word))
            || has_exclusive_line(change.new_text, change.old_text, deleted_lines)
    }

    /// Returns whether undoing some whole received segments gives exactly the new text of `token`.
    /// This protects whitespace, whose other changes pass.
    fn reverses_segments(&self, token: &Replacement, change: &Change) -> bool {
        let base = &self.history.base;
        // Equal whitespace characters are interchangeable, so the whole gap is compared.
        let before = base[change.slide_range.start..token.old.start].trim_end();
        let after = base[token.old.end..change.slide_range.end].trim_start();
        let mut range =
            change.slide_range.start + before.len()..change.slide_range.end - after.len();
        if change.old_text.is_empty() || change.new_text.is_empty() {
            range = change.slide_range.clone();
        }
        if range.start == change.slide_range.start && range.start > 0 {
            range.start -= 1; // The line break before the hunk, which an inserted line can start with.
        }
        let segments = self.history.get_segments(&range);
        let is_optional = |(segment_range, segment): &LocatedSegment| {
            segment.is_received_deletion()
                || (segment.is_visible()
                    && segment.is_received_insertion()
                    && contains_range(&range, segment_range))
        };
        if !segments.iter().any(is_optional) {
            return false;
        }
        let expected = [
            &base[range.start..token.old.start],
            &self.saved[token.new.clone()],
            &base[token.old.end..range.end],
        ]
        .concat();
        // The lengths of the prefixes of `expected` that the segments so far can produce.
        let mut offsets = vec![0];
        for located @ (segment_range, segment) in segments {
            let text = match segment.is_received_deletion() {
                true => &segment.text,
                false => &base[intersect_ranges(segment_range, &range)],
            };
            let matches = (offsets.iter()).filter(|&&offset| expected[offset..].starts_with(text));
            let mut next_offsets = Vec::from_iter(matches.map(|offset| offset + text.len()));
            if is_optional(located) {
                next_offsets.append(&mut offsets);
                next_offsets.sort_unstable();
                next_offsets.dedup();
            }
            if next_offsets.len() > MAX_MATCH_COUNT {
                return true;
            }
            offsets = next_offsets;
        }
        offsets.contains(&expected.len())
    }

    /// Returns whether undoing all received changes produces `change` too. A diff can describe that
    /// by local lines alone, as when it reverses a swap by moving the other line.
    fn reverses_lines(&self, change: &Change) -> bool {
        let (text, blocks) = self.reversal.get_or_init(|| {
            let text = self.history.build_local_text();
            let blocks = diff_text_lines(&self.history.base, &text);
            (text, blocks)
        });
        has_equal_block(blocks, text, change)
    }
}

/// Returns whether `text` has a line of `hashes` that `other_text` lacks.
fn has_exclusive_line(text: &str, other_text: &str, hashes: &FxHashSet<u64>) -> bool {
    if hashes.is_empty() {
        return false;
    }
    let other_hashes = FxHashSet::from_iter(list_line_hashes(other_text));
    list_line_hashes(text).any(|hash| hashes.contains(&hash) && !other_hashes.contains(&hash))
}
