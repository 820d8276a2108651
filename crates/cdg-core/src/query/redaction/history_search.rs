//! Searches every version of a file, by replaying its splices on a plain text.
//!
//! A text can only appear where a splice or a merge changes something, so only the surroundings of
//! each change are searched. The versions are those before and after each splice, each fork and
//! merge, and the branch heads.

use std::collections::VecDeque;
use std::ops::Range;

use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashSet;

use super::search::find_occurrences;
use super::selection::Selection;
use super::{Occurrences, SearchGap};
use crate::query::join_ranges;
use crate::tree::FileState;
use crate::{Document, Error, Result, Source};

const MIN_PREFIX_LENGTH: usize = 8;
/// A prefix that more characters of its word follow is a different word, not a mistyped one.
const MAX_MISTYPED_COUNT: usize = 2;

/// Characters of one version.
type Match = (Clock, Range<u32>);

/// A gap buffer: the text after the gap, followed by the `gap_offset` characters before it.
struct TextBuffer {
    characters: VecDeque<char>,
    gap_offset: usize,
}

impl TextBuffer {
    fn get_character(&self, offset: usize) -> Option<char> {
        let length = self.characters.len();
        let index = offset
            .checked_sub(self.gap_offset)
            .unwrap_or(length - self.gap_offset + offset);
        (offset < length).then(|| self.characters[index])
    }

    /// Returns the range of `text` in the result.
    fn replace_range(&mut self, range: Range<usize>, text: &str) -> Range<usize> {
        match range.start.checked_sub(self.gap_offset) {
            Some(distance) => self.characters.rotate_left(distance),
            None => self.characters.rotate_right(self.gap_offset - range.start),
        }
        self.characters.drain(..range.len());
        let length = self.characters.len();
        self.characters.extend(text.chars());
        self.gap_offset = range.start + self.characters.len() - length;
        range.start..self.gap_offset
    }
}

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
    text: TextBuffer,
    candidates: Vec<Candidate>,
    matches: Vec<Match>,
}

impl Scanner<'_> {
    /// Returns the range of `text` in the result, or `None` if the splice is out of range.
    fn apply_splice(&mut self, offset: u32, delete_count: u32, text: &str) -> Option<Range<usize>> {
        let deleted = offset as usize..offset as usize + delete_count as usize;
        let inserted = (deleted.end <= self.text.characters.len())
            .then(|| self.text.replace_range(deleted.clone(), text))?;
        for candidate in &mut self.candidates {
            // An insertion at a candidate is probably its replacement, so it stays before that.
            if candidate.offset >= deleted.end.max(deleted.start + 1) {
                candidate.offset = candidate.offset - deleted.end + inserted.end;
            }
        }
        Some(inserted)
    }

    fn count_matching(&self, offset: usize) -> usize {
        let pairs = self.pattern.iter().zip(offset..);
        pairs
            .take_while(|&(&character, offset)| self.text.get_character(offset) == Some(character))
            .count()
    }

    /// Finds the matches that touch `changed`. The text is that of the version `get_clock()`.
    fn scan_range(&mut self, changed: Range<usize>, get_clock: impl Fn() -> Clock) {
        if self.count_matching(changed.end) >= MIN_PREFIX_LENGTH
            && self.count_matching(changed.start) < MIN_PREFIX_LENGTH
        {
            let displaced = self
                .candidates
                .iter_mut()
                .filter(|candidate| candidate.offset == changed.start);
            displaced.for_each(|candidate| candidate.offset = changed.end);
        }
        for offset in changed.start.saturating_sub(self.pattern.len() - 1)..changed.end {
            let length = self.count_matching(offset);
            let is_complete = length == self.pattern.len();
            let is_in_word = |offset| {
                self.text
                    .get_character(offset)
                    .is_some_and(char::is_alphanumeric)
            };
            if !is_complete
                && (length < MIN_PREFIX_LENGTH
                    || (offset + length..=offset + length + MAX_MISTYPED_COUNT).all(is_in_word))
            {
                continue;
            }
            let (mut prefixes, mut is_match) = (Vec::new(), is_complete);
            for mut candidate in self
                .candidates
                .extract_if(.., |candidate| candidate.offset == offset)
            {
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
    }
}

impl<S: Source> Document<S> {
    /// Selects `pattern` wherever a splice or a merge has produced it.
    pub(super) fn search_histories(
        &mut self,
        pattern: &str,
        occurrences: &mut Occurrences,
    ) -> Result<Selection> {
        let mut versions = Vec::new();
        for branch in self.list_branches() {
            versions.push(self.get_head(&branch)?);
        }
        versions.extend(
            self.index
                .markers
                .iter()
                .map(|&run| self.index.runs[run].get_id().into()),
        );
        let clocks = versions
            .iter()
            .map(|version| self.get_clock(version))
            .collect::<Result<Vec<_>>>()?;
        let mut selection = Selection::default();
        for state in self.list_edited_files(|_, _| true)?.1 {
            let mut result = self.search_history(&state, pattern, &clocks, &mut selection);
            if matches!(result, Ok(true)) && pattern.is_ascii() {
                // ASCII in UTF-16 without a byte-order mark is also valid UTF-8.
                let wide_pattern = Vec::from_iter(pattern.chars().map(String::from)).join("\0");
                result = self.search_history(&state, &wide_pattern, &clocks, &mut selection);
            }
            occurrences.gaps.extend(match result {
                Ok(_) => None,
                Err(Error::MissingBlob(_)) => Some(SearchGap::MissingContent(state.entry.path)),
                Err(Error::HistoryTooLong { .. }) => {
                    Some(SearchGap::OversizedFile(state.entry.path))
                }
                Err(error) => return Err(error),
            });
        }
        Ok(selection)
    }

    /// Searches the versions around each splice, and `clocks`. Returns whether a splice inserts NUL.
    fn search_history(
        &mut self,
        state: &FileState,
        pattern: &str,
        clocks: &[Clock],
        selection: &mut Selection,
    ) -> Result<bool> {
        let (file, mut clock, mut has_nul) = (state.entry.file, Clock::default(), false);
        let base_text = self.map_weave(state, &[clock], |index, weave, _| {
            Ok(weave.read_text(&index.graph, clock)?)
        })?;
        let mut scanner = Scanner {
            pattern: &Vec::from_iter(pattern.chars()),
            text: TextBuffer {
                characters: base_text.chars().collect(),
                gap_offset: 0,
            },
            candidates: Vec::new(),
            matches: Vec::new(),
        };
        let record = self
            .index
            .files
            .find_record(file)
            .expect("the file has splices");
        let has_merges = record.has_concurrent_splices;
        for (mut id, end_sequence) in self.list_splices_by_actor(state) {
            let parents = self
                .index
                .graph
                .get_parent_clock(id)
                .expect("the run was ingested");
            self.move_scanner(state, &mut scanner, &mut clock, parents)?;
            let graph = &self.index.graph;
            let get_clock = |id| graph.get_delta_clock(id).expect("the run was ingested");
            clock = get_clock(DeltaId::new(id.actor, end_sequence - 1));
            while id.sequence < end_sequence {
                let splices = self.loader.load_splices(&self.index, id, end_sequence)?;
                has_nul |= splices.body.get_text().contains('\0');
                for (splice, delta) in splices
                    .body
                    .list_splices()
                    .zip((0..).map(|index| id.advance_by(index)))
                {
                    match scanner.apply_splice(splice.offset, splice.delete_count, splice.text) {
                        Some(changed) => scanner.scan_range(changed, || get_clock(delta)),
                        None => find_occurrences(splice.text, pattern)
                            .into_iter()
                            .for_each(|range| selection.add_range((file, Some(delta)), range)),
                    }
                }
                id = id.advance_by(splices.count);
            }
        }
        let mut visited_clocks = FxHashSet::default();
        for &next_clock in clocks
            .iter()
            .filter(|&&clock| has_merges && visited_clocks.insert(clock))
        {
            self.move_scanner(state, &mut scanner, &mut clock, next_clock)?;
        }
        for matches in scanner
            .matches
            .chunk_by(|first, second| first.0 == second.0)
        {
            let (clock, mut ranges) = (matches[0].0, Vec::new());
            for (_, range) in matches {
                let offsets = range
                    .clone()
                    .zip(scanner.pattern)
                    .filter(|(_, character)| **character != '\0');
                ranges.extend(offsets.map(|(offset, _)| offset..offset + 1));
            }
            join_ranges(&mut ranges);
            let found = self.map_weave(state, &[clock], |index, weave, _| {
                let mut found = Selection::default();
                found.add_visible_text(weave, &index.graph, clock, file, &ranges)?;
                Ok(found)
            })?;
            for (key, mut ranges) in found.0 {
                selection.0.entry(key).or_default().append(&mut ranges);
            }
        }
        Ok(has_nul)
    }

    /// Lists the first ID and the end sequence number of each record of splices. Keeping the records
    /// of an actor together avoids alternating between concurrent versions.
    fn list_splices_by_actor(&self, state: &FileState) -> Vec<(DeltaId, u32)> {
        let index = &self.index;
        let runs = index
            .files
            .find_record(state.entry.file)
            .into_iter()
            .flat_map(|record| &record.splice_runs);
        let mut runs = Vec::from_iter(
            runs.map(|&run| (index.runs[run].get_id(), index.runs[run].get_end_sequence())),
        );
        runs.sort_by_cached_key(|(id, _)| (index.graph.get_actor_number(id.actor), id.sequence));
        runs
    }

    /// Changes the text of `scanner` from the version `clock` to `next_clock`, and scans the changes.
    fn move_scanner(
        &mut self,
        state: &FileState,
        scanner: &mut Scanner<'_>,
        clock: &mut Clock,
        next_clock: Clock,
    ) -> Result<()> {
        let previous_clock = std::mem::replace(clock, next_clock);
        if previous_clock == next_clock {
            return Ok(());
        }
        let changes = self.map_weave(state, &[previous_clock, next_clock], |index, weave, _| {
            Ok(weave.diff_versions(&index.graph, previous_clock, next_clock)?)
        })?;
        let ranges = changes.iter().filter_map(|change| {
            scanner.apply_splice(change.offset, change.delete_count, &change.text)
        });
        for changed in Vec::from_iter(ranges) {
            scanner.scan_range(changed, || next_clock);
        }
        Ok(())
    }
}
