//! The search of a whole thread for a text.

use std::sync::Arc;

use super::history_search::HistoryMatches;
use super::replacements::{SecretForms, get_min_reported_length};
use super::{Occurrences, Redaction, SearchGap, SearchedBlobs, subtract_ranges};
use crate::query::join_ranges;
use crate::{Document, Result, Source};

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
        self.run_without_head_view(|document| document.find_occurrences(text, skipped_blobs))
    }

    fn find_occurrences(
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

    /// Lists every path and branch name, also those of git. The file tree must be at the version of all deltas.
    pub(super) fn list_names(&self) -> Vec<Arc<str>> {
        let records = self.index.files.list_records().iter();
        let paths = records.flat_map(|record| record.path.list_values()).chain(
            self.tree
                .list_imported_files()
                .map(|(_, entry)| &entry.path),
        );
        let git_records = self.index.git_records.iter();
        let git_branches = git_records.filter_map(|(_, record)| record.git_branch.as_ref());
        let names = paths.chain(git_branches).cloned();
        names.chain(self.list_branches()).collect()
    }
}
