//! Tells the placeholders of redactions from equal characters that somebody wrote.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::encodings::convert_to_scalars;
use cdg_delta::{BlobId, FileId, Operation, TextRange, convert_to_byte_ranges};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashSet;

use super::Occurrences;
use super::selection::Selection;
use crate::query::join_ranges;
use crate::tree::FileState;
use crate::{Document, Result, Source};

fn get_shown_blob(state: &FileState) -> Option<BlobId> {
    state.entry.blob.or(state.base.map(|base| base.blob))
}

impl<S: Source> Document<S> {
    pub fn has_redactions(&self) -> bool {
        !self.index.redactions.ids.is_empty()
    }

    /// Adds to `occurrences` what the actors that are `is_selected` have redacted since `start_time_ms`.
    pub fn add_past_redactions(
        &mut self,
        is_selected: impl Fn(ActorId) -> bool,
        start_time_ms: u64,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        let (mut deltas, mut shared_ranges) = (BTreeSet::new(), BTreeSet::new());
        let ids = self.index.redactions.ids.iter().copied();
        for id in Vec::from_iter(ids.filter(|id| is_selected(id.actor))) {
            let header = self.get_run_header(id)?;
            if let Operation::Redact {
                ranges,
                blob_ranges,
                ..
            } = &header.operation
                && header.time_ms >= start_time_ms
            {
                deltas.extend(ranges.iter().map(|range| range.delta));
                occurrences.redaction.ranges.extend(ranges.iter());
                shared_ranges.extend(blob_ranges.iter());
            }
        }
        self.add_shared_ranges(&shared_ranges, occurrences)?;
        if deltas.is_empty() {
            return Ok(());
        }
        let is_redacted =
            |&(id, count): &(DeltaId, u32)| deltas.range(id..id.advance_by(count)).next().is_some();
        let streams = self.list_text_streams().into_iter();
        let streams = streams.filter(|stream| stream.iter().any(is_redacted));
        occurrences
            .messages
            .extend(streams.map(|stream| stream[0].0));
        self.check_out(&self.index.graph.get_frontier())?;
        let index = &self.index;
        let files = deltas
            .iter()
            .filter_map(|&id| Some(index.files[index.runs.find_record(id)?.file?].id));
        let states = files.filter_map(|file| self.tree.find_last_state(file, index));
        occurrences
            .paths
            .extend(states.map(|state| state.entry.path));
        Ok(())
    }

    /// Lists the files at `version` that a redaction of this thread names.
    pub fn list_redacted_paths(&mut self, version: &[DeltaId]) -> Result<Vec<Arc<str>>> {
        self.check_out(version)?;
        let (index, redactions) = (&self.index, &self.index.redactions);
        let edited_files = redactions
            .ranges
            .keys()
            .filter(|&&id| index.graph.contains(id))
            .filter_map(|&id| Some(index.files[index.runs.find_record(id)?.file?].id));
        let has_redacted_blob = |state: &&FileState| {
            get_shown_blob(state).is_some_and(|blob| {
                redactions.blobs.contains(&blob) || redactions.blob_ranges.contains_key(&blob)
            })
        };
        let files = self
            .tree
            .list_claims()
            .filter(has_redacted_blob)
            .map(|state| state.entry.file);
        Ok(self
            .tree
            .select_states(files.chain(edited_files))
            .into_iter()
            .map(|state| state.entry.path)
            .collect())
    }

    /// Lists the placeholders of a file as sorted, maximal ranges of its bytes.
    pub fn list_redacted_ranges(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<Vec<Range<usize>>> {
        let mut ranges = self.list_redacted_pieces(version, path)?;
        join_ranges(&mut ranges);
        Ok(ranges)
    }

    /// As [`Self::list_redacted_ranges`], but no range has text of two deltas.
    pub fn list_redacted_pieces(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<Vec<Range<usize>>> {
        let clock = self.check_out(version)?;
        let state = self.tree.get_file(path)?;
        let (file, blob_ranges) = (state.entry.file, self.list_erased_blob_ranges(&state)?);
        if state.entry.blob.is_some() {
            return Ok(blob_ranges
                .into_iter()
                .map(|range| range.start as usize..range.end as usize)
                .collect());
        }
        let ranges = Vec::from_iter(self.index.redactions.ranges.values().flatten().copied());
        let mut erased = Selection::default();
        self.add_splice_ranges(&mut erased, file, &ranges)?;
        blob_ranges
            .into_iter()
            .for_each(|range| erased.add_range((file, None), range));
        if erased.0.is_empty() {
            return Ok(Vec::new());
        }
        erased.0.values_mut().for_each(join_ranges);
        self.map_weave(&state, &[clock], |index, weave, offsets| {
            let spans = erased.list_visible_spans(weave, &index.graph, clock, file)?;
            let offsets = offsets.get_map(weave, &index.graph, clock, crate::Unit::Utf8)?;
            let ranges = (spans.iter()).map(|span| offsets.convert_to_units(span.get_file_range()));
            Ok(ranges
                .map(|(offset, length)| offset as usize..(offset + length) as usize)
                .collect())
        })
    }

    /// Lists the groups of `ranges`, which name splices of `file`, that form one text at a branch
    /// head, or when the last of them was written. Each is in the order of that text.
    pub fn list_adjacent_ranges(
        &mut self,
        file: FileId,
        ranges: &[TextRange],
    ) -> Result<BTreeSet<Vec<TextRange>>> {
        let mut selection = Selection::default();
        for range in ranges {
            selection.add_range(
                (file, Some(range.delta)),
                range.offset..range.offset + range.length,
            );
        }
        selection.0.values_mut().for_each(join_ranges);
        let splices = Vec::from_iter(selection.0.keys().filter_map(|&(_, splice)| splice));
        let last_splices = splices.chunk_by(|left, right| left.actor == right.actor);
        let version = Vec::from_iter(last_splices.filter_map(|splices| splices.last().copied()));
        let mut clocks = FxHashSet::from_iter([self.get_clock(&version)?]);
        clocks.extend(self.list_head_clocks()?.into_iter().map(|(_, clock)| clock));
        let mut groups = BTreeSet::new();
        for state in self.list_edited_files(|_, record| record.id == file)?.1 {
            for &clock in &clocks {
                let spans = self.map_weave(&state, &[clock], |index, weave, _| {
                    selection.list_visible_spans(weave, &index.graph, clock, file)
                })?;
                let texts = spans.chunk_by(|left, right| {
                    left.get_file_range().end == right.get_file_range().start
                });
                groups.extend(texts.map(|spans| {
                    Vec::from_iter(spans.iter().filter_map(|span| {
                        Some(TextRange {
                            delta: span.key.1?,
                            offset: span.range.start,
                            length: span.range.len() as u32,
                        })
                    }))
                }));
            }
        }
        Ok(groups)
    }

    /// Lists the erased bytes of a binary file, or the erased scalars of a file's imported text.
    fn list_erased_blob_ranges(&mut self, state: &FileState) -> Result<Vec<Range<u32>>> {
        let (Some(blob), is_text) = (get_shown_blob(state), state.entry.blob.is_none()) else {
            return Ok(Vec::new());
        };
        let Some(content) = self.loader.read_blob(&self.index, blob)? else {
            return Ok(Vec::from_iter(is_text.then_some(0..u32::MAX)));
        };
        let mut blob_ranges = self.loader.source.list_blob_ranges(blob)?;
        blob_ranges.extend(
            self.index
                .redactions
                .blob_ranges
                .get(&blob)
                .into_iter()
                .flatten(),
        );
        let mut ranges = convert_to_byte_ranges(&content, &blob_ranges);
        ranges.retain(|range| !range.is_empty());
        join_ranges(&mut ranges);
        Ok(match str::from_utf8(&content) {
            Ok(text) if is_text => convert_to_scalars(text, ranges).collect(),
            _ => ranges
                .into_iter()
                .map(|range| range.start as u32..range.end as u32)
                .collect(),
        })
    }

    /// Returns whether the file shows content of a blob that only another thread has erased as a whole.
    pub fn has_foreign_erasure(&mut self, version: &[DeltaId], path: &str) -> Result<bool> {
        self.check_out(version)?;
        let Ok(state) = self.tree.get_file(path) else {
            return Ok(false);
        };
        match get_shown_blob(&state) {
            Some(blob)
                if !self.index.redactions.blobs.contains(&blob)
                    && self.loader.source.is_blob_erased(blob)? =>
            {
                Ok(state.entry.blob.is_some()
                    || !self.list_redacted_ranges(version, path)?.is_empty())
            }
            _ => Ok(false),
        }
    }
}
