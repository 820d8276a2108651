//! Finds the placeholders that a redaction has put into a replacement which its search did not see.
//!
//! A search omits the characters that a replacement shares with the secret. So if a version shows only a
//! few characters of a redacted range, its edit was unknown to that search.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_graph::{Clock, DeltaId};

use super::replacements::get_min_fragment_length;
use super::selection::Selection;
use super::subtract_ranges;
use crate::query::characters::visit_indexed_fragments;
use crate::query::join_ranges;
use crate::tree::FileState;
use crate::{Document, Error, Result, Source};

/// What a version has of one redacted range.
#[derive(Default)]
struct Remnant {
    /// The splice that the range is in, or `None` for imported text.
    splice: Option<DeltaId>,
    range: Range<u32>,
    /// The visible parts, as offsets in the file.
    file_ranges: Vec<Range<u32>>,
    /// The deltas that have deleted the other parts.
    deleters: BTreeSet<DeltaId>,
}

impl<S: Source> Document<S> {
    /// Lists, for each file at `version`, the ranges of scalars that remain of a redacted range after
    /// `author` has replaced it on `branch`. They are so few that a search would have kept them
    /// unreported, or `is_public` holds for the file's path and text, them, and the deleted count.
    pub fn list_reused_placeholders(
        &mut self,
        version: &[DeltaId],
        author: &str,
        branch: &str,
        mut is_public: impl FnMut(&str, &str, &[Range<u32>], usize) -> bool,
    ) -> Result<BTreeMap<Arc<str>, Vec<Range<u32>>>> {
        let redacted_paths = BTreeSet::from_iter(self.list_redacted_paths(version)?);
        let (clock, mut files) = (self.check_out(version)?, BTreeMap::new());
        let records = self.index.files.list_records().iter();
        let edited_files = records
            .filter(|record| record.splice_count > 0)
            .map(|record| record.id);
        for state in self.tree.select_states(edited_files) {
            if state.entry.blob.is_some() {
                continue;
            }
            let mut erased = match redacted_paths.contains(&state.entry.path) {
                true => self.select_erased_insertions(state.entry.file)?,
                false => Selection::default(),
            };
            if let Some(base) = state.base {
                let ranges = self.loader.source.list_blob_ranges(base.blob)?;
                // The scalars of any other erasure are unknown.
                if ranges.iter().any(|range| !range.is_text)
                    || self.loader.source.is_blob_erased(base.blob)?
                {
                    continue;
                }
                for range in ranges {
                    erased.add_range(
                        (state.entry.file, None),
                        range.offset..range.offset.saturating_add(range.length),
                    );
                }
            }
            let mut text = None;
            let (mut reused_ranges, mut secret_ranges) = (Vec::new(), Vec::new());
            let remnants = match self.list_remnants(&state, clock, &erased) {
                // No checkout can write this file either.
                Err(Error::MissingBlob(_) | Error::HistoryTooLong { .. }) => continue,
                result => result?,
            };
            for mut remnant in remnants {
                let visible_count = remnant.file_ranges.iter().map(Range::len).sum::<usize>();
                let mut is_reused = false;
                if (1..remnant.range.len()).contains(&visible_count) {
                    for &deleter in &remnant.deleters {
                        let header = self.get_run_header(deleter)?;
                        is_reused |= *header.author == *author && *header.branch == *branch;
                    }
                }
                if is_reused && visible_count >= get_min_fragment_length(remnant.range.len()) {
                    let text = match &text {
                        Some(text) => text,
                        None => &*text.insert(self.read_file(version, &state.entry.path)?),
                    };
                    let deleted_count = remnant.range.len() - visible_count;
                    is_reused =
                        is_public(&state.entry.path, text, &remnant.file_ranges, deleted_count);
                }
                match is_reused {
                    true => reused_ranges.append(&mut remnant.file_ranges),
                    false => secret_ranges.append(&mut remnant.file_ranges),
                }
            }
            join_ranges(&mut reused_ranges);
            join_ranges(&mut secret_ranges);
            let ranges = subtract_ranges(&reused_ranges, &secret_ranges);
            files.extend((!ranges.is_empty()).then_some((state.entry.path, ranges)));
        }
        Ok(files)
    }

    /// Returns one remnant for each range of `erased` that `clock` contains. The ranges may overlap.
    fn list_remnants(
        &mut self,
        state: &FileState,
        clock: Clock,
        erased: &Selection,
    ) -> Result<Vec<Remnant>> {
        if erased.0.is_empty() {
            return Ok(Vec::new());
        }
        self.map_weave(state, &[clock], |index, weave, _| {
            let mut remnants = BTreeMap::<_, Remnant>::new();
            visit_indexed_fragments(weave, &index.graph, clock, |fragment, first_index| {
                // A typed delta has one character, so none of its ranges is partly deleted.
                let span = fragment.span;
                let ranges = erased
                    .0
                    .get(&(state.entry.file, span.origin))
                    .filter(|_| !span.is_typed);
                for range in ranges.into_iter().flatten() {
                    let (start, end) = (
                        range.start.max(first_index),
                        range.end.min(first_index + span.length),
                    );
                    if start >= end {
                        continue;
                    }
                    let remnant = remnants
                        .entry((span.origin, range.start, range.end))
                        .or_default();
                    (remnant.splice, remnant.range) = (span.origin, range.clone());
                    (remnant.deleters).extend(fragment.deleters.iter().map(|deleter| deleter.id));
                    if fragment.deleters.is_empty() {
                        let [start, end] =
                            [start, end].map(|index| fragment.offset + (index - first_index));
                        remnant.file_ranges.push(start..end);
                    }
                }
            })?;
            remnants
                .values_mut()
                .for_each(|remnant| join_ranges(&mut remnant.file_ranges));
            Ok(remnants.into_values().collect())
        })
    }
}
