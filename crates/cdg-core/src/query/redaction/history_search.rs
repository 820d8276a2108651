//! Finds a text, and the prefixes from which it was typed, in every version of a file.
//!
//! Where an edit has completed imported text to the secret, only the inserted characters are selected.
//! The imported ones are a template, which other threads share.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_graph::{Clock, DeltaId};

use super::history::{ChangeObserver, EditedFile, TextBuffer};
use super::selection::Selection;
use super::{Occurrences, find_occurrences};
use crate::query::join_ranges;
use crate::{Document, Result, Source};

const MIN_PREFIX_LENGTH: usize = 8;
/// A prefix that more characters of its word follow is a different word, not a mistyped one.
const MAX_MISTYPED_COUNT: usize = 2;

/// Characters of one version.
type Match = (Clock, Range<u32>);

/// An offset at which the pattern, or a prefix of it, has been.
struct Candidate {
    offset: usize,
    /// They count as matches once the whole pattern is at `offset`.
    prefixes: Vec<Match>,
    /// The length of the last match, which a shorter prefix continues to delete.
    matched_length: usize,
}

struct Scanner<'a> {
    pattern: &'a [char],
    candidates: Vec<Candidate>,
    matches: Vec<Match>,
    /// The matches in the texts of splices that are out of range.
    unapplied_matches: Vec<(DeltaId, Range<u32>)>,
}

impl ChangeObserver for Scanner<'_> {
    fn shift_offsets(&mut self, deleted: &Range<usize>, inserted: &Range<usize>) {
        for candidate in &mut self.candidates {
            // An insertion at a candidate is probably its replacement, so it stays before that.
            if candidate.offset >= deleted.end.max(deleted.start + 1) {
                candidate.offset = candidate.offset - deleted.end + inserted.end;
            }
        }
    }

    fn scan_unapplied_text(&mut self, delta: DeltaId, text: &str) {
        let ranges = find_occurrences(text, &String::from_iter(self.pattern));
        (self.unapplied_matches).extend(ranges.into_iter().map(|range| (delta, range)));
    }

    fn scan_range(
        &mut self,
        text: &TextBuffer,
        changed: Range<usize>,
        get_clock: impl Fn() -> Clock,
    ) {
        let count_matching = |offset: usize| {
            (self.pattern.iter().zip(offset..))
                .take_while(|&(&character, offset)| text.get_character(offset) == Some(character))
                .count()
        };
        if count_matching(changed.end) >= MIN_PREFIX_LENGTH
            && count_matching(changed.start) < MIN_PREFIX_LENGTH
        {
            let displaced = self
                .candidates
                .iter_mut()
                .filter(|candidate| candidate.offset == changed.start);
            displaced.for_each(|candidate| candidate.offset = changed.end);
        }
        let offsets = changed.start.saturating_sub(self.pattern.len() - 1)..changed.end;
        let mut earlier = BTreeMap::<_, Vec<_>>::new();
        for candidate in
            (self.candidates).extract_if(.., |candidate| offsets.contains(&candidate.offset))
        {
            earlier.entry(candidate.offset).or_default().push(candidate);
        }
        for offset in offsets {
            let length = count_matching(offset);
            let is_complete = length == self.pattern.len();
            let is_in_word = |offset| {
                text.get_character(offset)
                    .is_some_and(char::is_alphanumeric)
            };
            if !is_complete
                && (length < MIN_PREFIX_LENGTH
                    || (offset + length..=offset + length + MAX_MISTYPED_COUNT).all(is_in_word))
            {
                continue;
            }
            let (mut prefixes, mut is_match) = (Vec::new(), is_complete);
            for mut candidate in earlier.remove(&offset).unwrap_or_default() {
                prefixes.append(&mut candidate.prefixes);
                is_match |= length < candidate.matched_length
                    && !is_in_word(offset + length)
                    && changed.end <= offset + length;
            }
            prefixes.push((get_clock(), offset as u32..(offset + length) as u32));
            if is_match {
                self.matches.append(&mut prefixes);
            }
            self.candidates.push(Candidate {
                offset,
                prefixes,
                matched_length: if is_match { length } else { 0 },
            });
        }
        self.candidates.extend(earlier.into_values().flatten());
    }
}

#[derive(Default)]
pub(super) struct HistoryMatches {
    pub selection: Selection,
    /// The imported parts of the matches that an edit has completed. Either part may be the secret.
    pub doubtful_templates: Selection,
}

impl<S: Source> Document<S> {
    /// Selects `pattern` wherever a splice or a merge has produced it.
    pub(super) fn search_histories(
        &mut self,
        pattern: &str,
        occurrences: &mut Occurrences,
    ) -> Result<HistoryMatches> {
        let mut result = HistoryMatches::default();
        self.visit_edited_files(&mut occurrences.gaps, |document, file, clocks| {
            if document.search_history(file, pattern, clocks, &mut result)? && pattern.is_ascii() {
                // ASCII in UTF-16 without a byte-order mark is also valid UTF-8.
                let wide_pattern = Vec::from_iter(pattern.chars().map(String::from)).join("\0");
                document.search_history(file, &wide_pattern, clocks, &mut result)?;
            }
            Ok(())
        })?;
        Ok(result)
    }

    /// Searches the versions around each splice, and `clocks`. Returns whether a splice inserts NUL.
    fn search_history(
        &mut self,
        file: &EditedFile<'_>,
        pattern: &str,
        clocks: &[Clock],
        result: &mut HistoryMatches,
    ) -> Result<bool> {
        let mut scanner = Scanner {
            pattern: &Vec::from_iter(pattern.chars()),
            candidates: Vec::new(),
            matches: Vec::new(),
            unapplied_matches: Vec::new(),
        };
        let has_nul = self.replay_history(file, clocks, &mut scanner)?;
        let (state, file) = (file.state, file.state.entry.file);
        for (delta, range) in scanner.unapplied_matches {
            result.selection.add_range((file, Some(delta)), range);
        }
        let mut select_matches = |matches: &[Match]| {
            let (clock, mut ranges) = (matches[0].0, Vec::new());
            for (_, range) in matches {
                let offsets = range
                    .clone()
                    .zip(scanner.pattern)
                    .filter(|(_, character)| **character != '\0');
                ranges.extend(offsets.map(|(offset, _)| offset..offset + 1));
            }
            join_ranges(&mut ranges);
            self.map_weave(state, &[clock], |index, weave, _| {
                let mut found = Selection::default();
                found.add_visible_text(weave, &index.graph, clock, file, &ranges)?;
                Ok(found)
            })
        };
        for matches in (scanner.matches).chunk_by(|first, second| first.0 == second.0) {
            let mut found = select_matches(matches)?;
            let has_imported_text = found.0.remove(&(file, None)).is_some();
            result.selection.append(found);
            let is_complete = |single: &&[Match]| single[0].1.len() == scanner.pattern.len();
            for single in matches
                .chunks(1)
                .filter(|_| has_imported_text)
                .filter(is_complete)
            {
                let mut imported = select_matches(single)?;
                let inserted = imported.0.extract_if(.., |(_, splice), _| splice.is_some());
                match inserted.flat_map(|(_, ranges)| ranges).flatten().count() {
                    0 => result.selection.append(imported),
                    _ => result.doubtful_templates.append(imported),
                }
            }
        }
        Ok(has_nul)
    }
}
