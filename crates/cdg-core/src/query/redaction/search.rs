//! The search of a whole thread for a text.

use std::sync::Arc;

use cdg_delta::Run;
use cdg_graph::DeltaId;

use super::history_search::HistoryMatches;
use super::replacements::{SecretForms, get_min_reported_length};
use super::{
    Occurrences, Redaction, SearchGap, SearchedBlobs, clip_ranges, find_occurrences,
    subtract_ranges,
};
use crate::query::join_ranges;
use crate::{Document, Error, Result, Source};

impl<S: Source> Document<S> {
    /// Returns the redaction of [`Self::search_text`].
    pub fn locate_text(&mut self, text: &str) -> Result<Redaction> {
        Ok(self.search_text(text)?.redaction)
    }

    /// Finds `text` in every message, comment and blob, and in every version of every file. It also
    /// finds the prefixes from which `text` was typed. It reads the whole thread.
    pub fn search_text(&mut self, text: &str) -> Result<Occurrences> {
        self.search_text_except(text, &SearchedBlobs::new())
    }

    /// As [`Self::search_text`], without reading `skipped_blobs`, which are known to lack `text`.
    pub fn search_text_except(
        &mut self,
        text: &str,
        skipped_blobs: &SearchedBlobs,
    ) -> Result<Occurrences> {
        let mut occurrences = Occurrences::default();
        if text.is_empty() {
            return Ok(occurrences);
        }
        self.search_messages(text, &mut occurrences)?;
        let HistoryMatches {
            mut selection,
            doubtful_templates,
        } = self.search_histories(text, &mut occurrences)?;
        self.search_blobs(text, skipped_blobs, &mut selection, &mut occurrences)?;
        selection.0.values_mut().for_each(join_ranges);
        for (key, mut ranges) in doubtful_templates.0 {
            join_ranges(&mut ranges);
            let kept_ranges =
                subtract_ranges(&ranges, selection.0.get(&key).map_or(&[], Vec::as_slice));
            if kept_ranges.into_iter().flatten().count() >= get_min_reported_length(text) {
                let state = self.tree.find_last_state(key.0, &self.index);
                (occurrences.gaps)
                    .extend(state.map(|state| SearchGap::ImportedFragment(state.entry.path)));
            }
        }
        self.resolve_selection(
            selection,
            Some(&SecretForms::from_text(text)),
            &mut occurrences,
        )?;
        let names = self
            .list_names()
            .into_iter()
            .filter(|name| name.contains(text));
        occurrences.gaps.extend(names.map(SearchGap::Name));
        Ok(occurrences)
    }

    /// Lists every path and branch name. The file tree must be at the version of all deltas.
    pub(super) fn list_names(&self) -> Vec<Arc<str>> {
        let records = self.index.files.list_records().iter();
        let paths = records.flat_map(|record| record.path.list_values()).chain(
            self.tree
                .list_imported_files()
                .map(|(_, entry)| &entry.path),
        );
        paths.cloned().chain(self.list_branches()).collect()
    }

    /// Lists, for each message and comment, the ranges of deltas that hold its text.
    pub(super) fn list_text_streams(&self) -> Vec<Vec<(DeltaId, u32)>> {
        let (index, mut streams) = (&self.index, Vec::new());
        for (actor, length) in index.graph.list_actors() {
            for &sequence in index.runs.list_messages(actor, 0..length) {
                let mut ranges =
                    Vec::from_iter(index.list_message_ranges(DeltaId { actor, sequence }, None));
                ranges[1..].sort_by_key(|&(id, _)| index.get_order_key(id));
                streams.push(ranges);
            }
        }
        let comments = index.comments.values().flatten();
        streams.extend(comments.map(|comment| vec![(index.runs[comment.run].get_id(), 1)]));
        streams.sort_by_cached_key(|ranges| {
            (index.graph.get_actor_number(ranges[0].0.actor), ranges[0].0)
        });
        streams
    }

    /// Calls `visit` with the ID, the runs and the text of each message and comment.
    pub(super) fn visit_messages(
        &mut self,
        mut visit: impl FnMut(DeltaId, &[Run], &str),
    ) -> Result<Option<SearchGap>> {
        let mut missing_count = 0;
        for stream in self.list_text_streams() {
            let runs = match self.load_stream(&stream) {
                Err(Error::MissingTranscript(_)) => {
                    missing_count += 1;
                    continue;
                }
                result => result?,
            };
            let text: String = runs.iter().map(|run| run.body.get_text()).collect();
            visit(stream[0].0, &runs, &text);
        }
        Ok((missing_count > 0).then_some(SearchGap::MissingMessages(missing_count)))
    }

    fn search_messages(&mut self, pattern: &str, occurrences: &mut Occurrences) -> Result<()> {
        let gap = self.visit_messages(|message, runs, text| {
            let (ranges, mut offset) = (find_occurrences(text, pattern), 0);
            if ranges.is_empty() {
                return;
            }
            occurrences.messages.insert(message);
            for run in runs {
                let end = offset + run.body.get_text().chars().count() as u32;
                let located = run.locate_text(clip_ranges(&ranges, offset..end));
                occurrences.redaction.ranges.extend(located);
                offset = end;
            }
        })?;
        occurrences.gaps.extend(gap);
        Ok(())
    }
}
