//! Finds the hunks that undo a received change.
//!
//! Protection follows both identity and value. By identity, a hunk may not delete a received
//! character, or insert a tombstone's text beside it. By value, it may not remove the last copy of
//! received text, or bring back deleted text elsewhere. The second part protects text that this
//! directory has moved or copied, whose characters are its own, without any stored state.

use std::cell::OnceCell;
use std::ops::Range;

use cdg_diff::{hash_line, is_word_character, list_words};
use rustc_hash::FxHashSet;

use crate::changes::{Change, intersect_ranges, list_line_hashes};
use crate::history::{History, LocatedSegment, Provenance};
use crate::reason::HoldReason;
use crate::reversals::find_reversals;

/// How far a tombstone's word extends into the visible text on each side, in characters.
const MAX_AFFIX_LENGTH: usize = 256;

pub(crate) struct ReceivedChanges<'a> {
    history: &'a History<'a>,
    saved: &'a str,
    changes: &'a [Change<'a>],
    /// Words that received changes inserted, that were deleted since, and that `saved` lacks.
    vanished_words: OnceCell<FxHashSet<&'a str>>,
    /// Hashes of the lines with received text that this directory has deleted or moved.
    moved_lines: OnceCell<FxHashSet<u64>>,
    /// Words that received changes deleted, and that the base lacks.
    deleted_words: OnceCell<FxHashSet<&'a str>>,
    /// Hashes of the lines that received changes deleted, and that the base lacks.
    deleted_lines: OnceCell<FxHashSet<u64>>,
    /// For each change, whether it exactly undoes received segments.
    reversals: OnceCell<Vec<bool>>,
}

impl<'a> ReceivedChanges<'a> {
    pub fn new(history: &'a History<'a>, saved: &'a str, changes: &'a [Change<'a>]) -> Self {
        Self {
            history,
            saved,
            changes,
            vanished_words: OnceCell::new(),
            moved_lines: OnceCell::new(),
            deleted_words: OnceCell::new(),
            deleted_lines: OnceCell::new(),
            reversals: OnceCell::new(),
        }
    }

    /// Returns why the change at `index` is held.
    pub fn find_reason(&self, index: usize) -> Option<HoldReason> {
        let change = &self.changes[index];
        let find_reversals = || find_reversals(self.history, self.saved, self.changes);
        if self.deletes_characters(change) || self.deletes_copy(change) {
            Some(HoldReason::DeletesReceivedText)
        } else if self.restores_tombstone(change) || self.restores_absent_text(change) {
            Some(HoldReason::RestoresDeletedText)
        } else if self.reversals.get_or_init(find_reversals)[index] {
            Some(HoldReason::ReversesReceivedChange)
        } else {
            None
        }
    }

    /// Lists the parts of `range` that received changes inserted, trimmed of whitespace.
    fn list_received_ranges(&self, range: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let segments = self.history.get_segments(range).iter();
        let segments = segments.filter(|(_, segment)| segment.is_received_insertion());
        segments.filter_map(move |(segment_range, _)| {
            let part = intersect_ranges(segment_range, range);
            let text = &self.history.base[part.clone()];
            let trimmed = part.end - text.trim_start().len()..part.start + text.trim_end().len();
            (!trimmed.is_empty()).then_some(trimmed)
        })
    }

    fn deletes_characters(&self, change: &Change) -> bool {
        if !change.new_text.is_empty() {
            let mut deletions = change.tokens.iter().map(|token| &token.old);
            return deletions.any(|range| self.list_received_ranges(range).next().is_some());
        }
        // A deletion passes if one of its positions has only local text. `find_reversals` still holds
        // it if another position is a whole received insertion.
        let (mut local_start, mut max_local_length) = (change.slide_range.start, 0);
        for part in self.list_received_ranges(&change.slide_range) {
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
                .filter(|located| located.1.is_received_deletion() && !self.is_duplicate(located));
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

    /// Returns whether a tombstone is whole lines that the base still has, as after a move or after a
    /// merge of equal insertions. Only their exact return undoes anything.
    fn is_duplicate(&self, (range, segment): &LocatedSegment) -> bool {
        let mut hashes = list_line_hashes(&segment.text).peekable();
        (range.start == 0 || self.history.base[..range.start].ends_with('\n'))
            && segment.text.ends_with('\n')
            && hashes.peek().is_some()
            && hashes.all(|hash| !self.get_deleted_lines().contains(&hash))
    }

    fn get_deleted_lines(&self) -> &FxHashSet<u64> {
        self.deleted_lines.get_or_init(|| {
            let segments = self.history.segments.iter();
            let deleted = segments.filter(|(_, segment)| segment.is_received_deletion());
            let mut hashes = FxHashSet::from_iter(
                deleted.flat_map(|(_, segment)| list_line_hashes(&segment.text)),
            );
            if !hashes.is_empty() {
                list_line_hashes(&self.history.base).for_each(|hash| _ = hashes.remove(&hash));
            }
            hashes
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
        (change.list_inserted_words()).any(|word| deleted_words.contains(word))
            || has_exclusive_line(change.new_text, change.old_text, self.get_deleted_lines())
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
