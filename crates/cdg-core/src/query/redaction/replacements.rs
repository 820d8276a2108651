//! Keeps the characters of a secret that its replacement has reused.
//!
//! An edit keeps the punctuation and the words that the old and the new value share. A redaction
//! names characters by identity, so erasing those would also change the new value.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::FileId;
use cdg_delta::encodings::list_encodings;
use cdg_graph::Clock;
use rustc_hash::FxHashSet;

use super::selection::{Selection, VisibleSpan};
use super::{SearchGap, clip_ranges, find_occurrences, subtract_ranges};
use crate::query::join_ranges;
use crate::{Document, Error, HELD_BRANCH_PREFIX, MAIN_BRANCH, Result, Source};

/// A shorter part of a secret is neither erased as a prefix nor reported.
const MIN_FRAGMENT_LENGTH: usize = 8;

/// Returns the number of kept characters of `secret` from which its redaction is incomplete.
pub(super) fn get_min_reported_length(secret: &str) -> usize {
    get_min_fragment_length(secret.chars().count())
}

/// As [`get_min_reported_length`], for a secret of `scalar_count` characters.
pub(super) fn get_min_fragment_length(scalar_count: usize) -> usize {
    MIN_FRAGMENT_LENGTH.min(scalar_count / 2 + 1)
}

/// Lists those of `copies` that `kept` covers entirely.
///
/// A blob that kept a whole copy could never be served again, so no replacement keeps anything of it.
/// A checkout would take a part that is erased alone for a whole secret, and overwrite it.
pub(super) fn list_covered_ranges(
    copies: &[Range<u32>],
    mut kept: Vec<Range<u32>>,
) -> Vec<Range<u32>> {
    join_ranges(&mut kept);
    let is_covered = |copy: &&Range<u32>| {
        let index = kept.partition_point(|range| range.end <= copy.start);
        (kept.get(index)).is_some_and(|range| range.start <= copy.start && copy.end <= range.end)
    };
    copies.iter().filter(is_covered).cloned().collect()
}

/// The forms in which selected characters are still the secret.
#[derive(Default)]
pub(super) struct SecretForms<'a> {
    text: &'a str,
    /// Whether the selection already has every occurrence of `text` in an imported file.
    pub is_searched_in_blobs: bool,
    /// The selected characters of `text` in each encoding.
    encodings: BTreeSet<String>,
    lines: BTreeSet<&'a str>,
    /// The branch head in which the user has selected `text`.
    selected_head: Option<Clock>,
}

impl<'a> SecretForms<'a> {
    pub fn from_text(text: &'a str) -> Self {
        let encodings = list_encodings(text).into_iter().flat_map(String::from_utf8);
        Self {
            text,
            encodings: (encodings.map(|encoding| encoding.replace('\0', "")))
                .filter(|encoding| !encoding.is_empty())
                .collect(),
            is_searched_in_blobs: true,
            ..Self::default()
        }
    }

    /// A range of a branch head may be a whole file, so each of its lines is a secret of its own.
    pub fn from_range(text: &'a str, selected_head: Option<Clock>) -> Self {
        let lines = text.split_inclusive('\n');
        Self {
            text,
            encodings: BTreeSet::from([text.to_owned()]),
            lines: lines.filter(|_| selected_head.is_some()).collect(),
            selected_head,
            is_searched_in_blobs: false,
        }
    }

    /// Returns whether `fragment` is the secret up to the middle of a word, as while it is typed.
    fn is_truncation(&self, fragment: &str, next_character: Option<&char>) -> bool {
        fragment.chars().count() >= MIN_FRAGMENT_LENGTH
            && fragment.ends_with(char::is_alphanumeric)
            && next_character.is_none_or(|character| !character.is_alphanumeric())
            && (self.text.strip_prefix(fragment))
                .is_some_and(|suffix| suffix.starts_with(char::is_alphanumeric))
    }

    /// Lists those of the sorted `ranges` of `text` that form a whole value with all the letters and
    /// digits of the secret. Any other new separator than a space or a hyphen may make it code.
    fn list_reformatted_ranges(&self, text: &[char], ranges: &[Range<u32>]) -> Vec<Range<u32>> {
        let is_alphanumeric = |character: &char| character.is_alphanumeric();
        let is_in_name =
            |character: &char| is_alphanumeric(character) || "._-/".contains(*character);
        let secret = Vec::from_iter(self.text.chars().filter(is_alphanumeric));
        let values = ranges.chunk_by(|left, right| {
            let gap = &text[left.end as usize..right.start as usize];
            gap.iter().all(|character| matches!(character, ' ' | '-'))
        });
        let is_secret = |value: &&[Range<u32>]| {
            let (start, end) = (value[0].start as usize, value[value.len() - 1].end as usize);
            secret.len() >= MIN_FRAGMENT_LENGTH
                && (text[start..end].iter().copied().filter(is_alphanumeric))
                    .eq(secret.iter().copied())
                && !(text[..start].last().into_iter().chain(text.get(end))).any(is_in_name)
        };
        values.filter(is_secret).flatten().cloned().collect()
    }

    /// Lists the ranges of `text` that `spans` cover, and that are no longer the secret.
    fn list_reused_ranges(&self, text: &[char], spans: &[VisibleSpan]) -> Vec<Range<u32>> {
        let mut ranges = Vec::from_iter(spans.iter().map(VisibleSpan::get_file_range));
        join_ranges(&mut ranges);
        let fragments = Vec::from_iter(
            (ranges.iter())
                .map(|range| String::from_iter(&text[range.start as usize..range.end as usize])),
        );
        // Text that was only inserted into the secret does not replace it.
        // Only the whole text has the secrets whose template is not selected.
        let [mut matches, mut secret_ranges] =
            [fragments.concat(), String::from_iter(text)].map(|text| {
                Vec::from_iter(
                    (self.encodings.iter()).flat_map(|encoding| find_occurrences(&text, encoding)),
                )
            });
        join_ranges(&mut matches);
        let mut joined_offset = 0;
        for (range, fragment) in ranges.iter().zip(&fragments) {
            let window = joined_offset..joined_offset + range.len() as u32;
            joined_offset = window.end;
            secret_ranges.extend(
                clip_ranges(&matches, window)
                    .map(|part| range.start + part.start..range.start + part.end),
            );
            if self.is_truncation(fragment, text.get(range.end as usize)) {
                secret_ranges.push(range.clone());
            }
            let mut start = range.start;
            for line in fragment.split_inclusive('\n') {
                let end = start + line.chars().count() as u32;
                secret_ranges.extend(self.lines.contains(line).then_some(start..end));
                start = end;
            }
        }
        join_ranges(&mut secret_ranges);
        subtract_ranges(&ranges, &secret_ranges)
    }
}

impl<S: Source> Document<S> {
    /// Omits the held branches that have ended, since no directory shows their heads.
    pub(super) fn list_head_clocks(&mut self) -> Result<Vec<(Arc<str>, Clock)>> {
        let (held_branches, branches): (Vec<_>, Vec<_>) = (self.list_branches().into_iter())
            .partition(|branch| branch.starts_with(HELD_BRANCH_PREFIX));
        let mut heads = Vec::new();
        for branch in branches {
            let head = self.get_head(&branch)?;
            heads.push((branch, self.get_clock(&head)?));
        }
        let branch_count = heads.len();
        for branch in held_branches {
            let head = self.get_head(&branch)?;
            let is_closed = head
                .iter()
                .any(|&tip| self.index.check_message(tip).is_ok());
            let is_accepted = (heads[..branch_count].iter()).any(|&(_, clock)| {
                head.iter()
                    .all(|&tip| self.index.graph.includes(clock, tip))
            });
            if !is_closed && !is_accepted {
                heads.push((branch, self.get_clock(&head)?));
            }
        }
        Ok(heads)
    }

    /// Leaves the file tree at the version of all deltas.
    fn is_file_removed(&mut self, branch: &str, file: FileId) -> Result<bool> {
        let head = self.get_head(branch)?;
        self.check_out(&head)?;
        let is_removed = self.tree.find_claim(file).is_none();
        self.check_out(&self.index.graph.get_frontier())?;
        Ok(is_removed)
    }

    /// Returns the characters of `selection` that a branch head shows outside the secret, and adds
    /// the long fragments among them to `gaps`. The file tree must be at the version of all deltas.
    pub(super) fn find_reused_characters(
        &mut self,
        selection: &Selection,
        secret: &SecretForms<'_>,
        gaps: &mut BTreeSet<SearchGap>,
    ) -> Result<Selection> {
        let mut heads = self.list_head_clocks()?;
        heads.sort_by_key(|(branch, _)| &**branch != MAIN_BRANCH);
        let mut clocks = FxHashSet::from_iter(secret.selected_head);
        heads.retain(|&(_, clock)| clocks.insert(clock));
        let min_reported_length = get_min_reported_length(secret.text);
        let files = BTreeSet::<FileId>::from_iter(selection.0.keys().map(|&(file, _)| file));
        let (_, states) = self.list_edited_files(|_, record| files.contains(&record.id))?;
        let mut reused = Selection::default();
        for state in &states {
            let mut erased_copies = Vec::new();
            for &(ref branch, clock) in &heads {
                let result = self.map_weave(state, &[clock], |index, weave, _| {
                    let (graph, file) = (&index.graph, state.entry.file);
                    let spans = selection.list_visible_spans(weave, graph, clock, file)?;
                    let text = Vec::from_iter(weave.read_text(graph, clock)?.chars());
                    Ok((secret.list_reused_ranges(&text, &spans), spans, text))
                });
                let (mut ranges, spans, text) = match result {
                    // The search has reported this file as unreadable.
                    Err(Error::MissingBlob(_) | Error::HistoryTooLong { .. }) => continue,
                    result => result?,
                };
                let reformatted = secret.list_reformatted_ranges(&text, &ranges);
                if !reformatted.is_empty() && self.is_file_removed(branch, state.entry.file)? {
                    ranges = subtract_ranges(&ranges, &reformatted);
                }
                let mut parts = Vec::new();
                for span in spans {
                    let start = span.range.start;
                    let clipped = clip_ranges(&ranges, span.get_file_range());
                    parts.extend(
                        clipped.map(|part| (span.key, start + part.start..start + part.end)),
                    );
                }
                if secret.is_searched_in_blobs {
                    let key = (state.entry.file, None);
                    let mut kept = reused.0.get(&key).cloned().unwrap_or_default();
                    kept.extend(
                        (parts.iter())
                            .filter(|(other, _)| *other == key)
                            .map(|(_, part)| part.clone()),
                    );
                    kept.extend_from_slice(&erased_copies);
                    erased_copies =
                        list_covered_ranges(selection.0.get(&key).map_or(&[], Vec::as_slice), kept);
                    if let Some(ranges) = reused.0.get_mut(&key) {
                        join_ranges(ranges);
                        *ranges = subtract_ranges(ranges, &erased_copies);
                    }
                    let part_count = parts.len();
                    parts.retain(|(other, part)| {
                        *other != key
                            || !erased_copies.iter().any(|copy| copy.contains(&part.start))
                    });
                    if parts.len() < part_count {
                        gaps.insert(SearchGap::ErasedReplacement {
                            path: state.entry.path.clone(),
                            branch: branch.clone(),
                        });
                    }
                }
                if parts.is_empty() {
                    continue;
                }
                // If only separators have changed, short fragments add up to the whole secret.
                let fragments = BTreeSet::from_iter(
                    (ranges.iter()).map(|range| &text[range.start as usize..range.end as usize]),
                );
                let alphanumeric_count = (fragments.into_iter().flatten())
                    .filter(|character| character.is_alphanumeric())
                    .count();
                if alphanumeric_count >= min_reported_length
                    || (ranges.iter()).any(|range| range.len() >= min_reported_length)
                {
                    gaps.insert(SearchGap::ReusedFragment {
                        path: state.entry.path.clone(),
                        branch: branch.clone(),
                    });
                }
                for (key, part) in parts {
                    reused.add_range(key, part);
                }
            }
        }
        reused.0.values_mut().for_each(join_ranges);
        Ok(reused)
    }
}
