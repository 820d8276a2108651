//! Turns a selection of characters into a redaction: its closure over origins, without reused characters.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_delta::{BlobRange, TextRange};
use cdg_graph::DeltaId;

use super::replacements::SecretForms;
use super::selection::{Selection, TextKey};
use super::{Occurrences, clip_ranges, subtract_ranges};
use crate::query::join_ranges;
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Adds `selection`, and the text that origins connect to it, to `occurrences`, except what a
    /// replacement of `secret` has reused. Moves the file tree to the version of all deltas.
    pub(super) fn resolve_selection(
        &mut self,
        mut selection: Selection,
        secret: Option<&SecretForms<'_>>,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        selection.0.values_mut().for_each(join_ranges);
        let mut imported = selection.0.clone();
        imported.retain(|(_, splice), _| splice.is_none());
        self.follow_origins(&mut selection)?;
        if secret.is_some_and(|secret| secret.is_searched_in_blobs) {
            // Imported text that is only the origin of a part of the secret is a template.
            selection.0.retain(|(_, splice), _| splice.is_some());
            selection.0.append(&mut imported);
        }
        self.check_out(&self.index.graph.get_frontier())?;
        let mut reused = match secret {
            Some(secret) => {
                self.find_reused_characters(&selection, secret, &mut occurrences.gaps)?
            }
            None => Selection::default(),
        };
        for ((file, splice), ranges) in selection.0 {
            let reused_ranges = reused.0.remove(&(file, splice)).unwrap_or_default();
            let ranges = subtract_ranges(&ranges, &reused_ranges);
            let state = self.tree.find_last_state(file, &self.index);
            let base = state.as_ref().and_then(|state| state.base);
            let build_blob_range = |range: Range<u32>| {
                base.map(|base| BlobRange {
                    blob: base.blob,
                    is_text: true,
                    offset: range.start,
                    length: range.len() as u32,
                })
            };
            (occurrences.reused_blob_ranges)
                .extend(reused_ranges.into_iter().filter_map(build_blob_range));
            if ranges.is_empty() {
                continue;
            }
            occurrences
                .paths
                .extend(state.map(|state| state.entry.path));
            let origin =
                splice.and_then(|splice| self.index.get_attribution(splice)?.origin.as_ref());
            occurrences
                .origin_threads
                .extend(origin.and_then(|origin| origin.thread.clone()));
            let redaction = &mut occurrences.redaction;
            for range in ranges {
                let (offset, length) = (range.start, range.len() as u32);
                match splice {
                    Some(delta) => redaction.ranges.push(TextRange {
                        delta,
                        offset,
                        length,
                    }),
                    None => redaction.blob_ranges.extend(build_blob_range(range)),
                }
            }
        }
        // Files with equal content share a blob.
        (occurrences.redaction).exclude_blob_ranges(&occurrences.reused_blob_ranges);
        occurrences.redaction.blob_ranges.sort_unstable();
        occurrences.redaction.blob_ranges.dedup();
        Ok(())
    }

    /// Adds the origins of the selected characters and the characters that have them as origins,
    /// until there are no more.
    fn follow_origins(&mut self, selection: &mut Selection) -> Result<()> {
        // For each text: a connected text, the offsets at which they correspond, and the later splice.
        let mut edges = BTreeMap::<TextKey, Vec<(TextKey, u32, u32, DeltaId)>>::new();
        let index = &self.index;
        for (&id, attribution) in &index.attributions {
            if let Some(origin) = attribution
                .origin
                .as_ref()
                .filter(|origin| origin.thread.is_none())
                && let Some(file) = index.runs.find_record(id).and_then(|run| run.file)
            {
                let (copy, offset) = ((index.files[file].id, Some(id)), origin.character.offset);
                let source = (
                    origin.file,
                    Some(origin.character.delta).filter(|&delta| !self.is_import(delta)),
                );
                edges.entry(copy).or_default().push((source, 0, offset, id));
                edges.entry(source).or_default().push((copy, offset, 0, id));
            }
        }
        let mut pending_keys = Vec::from_iter(selection.0.keys().copied());
        while let Some(key) = pending_keys.pop() {
            for &(other_key, offset, other_offset, copy) in edges.get(&key).into_iter().flatten() {
                let length = self
                    .loader
                    .load_splices(index, copy, copy.sequence + 1)?
                    .body
                    .get_text()
                    .chars()
                    .count() as u32;
                let ranges = clip_ranges(&selection.0[&key], offset..offset.saturating_add(length));
                let known_ranges = selection.0.get(&other_key).cloned().unwrap_or_default();
                let mut joined_ranges = known_ranges.clone();
                joined_ranges.extend(ranges.map(|range| {
                    other_offset.saturating_add(range.start)..other_offset.saturating_add(range.end)
                }));
                join_ranges(&mut joined_ranges);
                if joined_ranges != known_ranges {
                    selection.0.insert(other_key, joined_ranges);
                    pending_keys.push(other_key);
                }
            }
        }
        Ok(())
    }
}
