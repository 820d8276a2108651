//! Finds the stored text behind what a user wants to erase, and the text that has been erased.

mod blob_search;
mod erased;
mod history_search;
mod search;
mod selection;

use std::ops::Range;

use cdg_delta::{BlobId, BlobRange, Run, TextRange};
use cdg_graph::DeltaId;

pub use self::search::{Occurrences, SearchGap};
use self::selection::Selection;
use crate::cache::ChunkPart;
use crate::{Document, Error, Result, Source, Unit};

/// Stored text and blobs to erase.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redaction {
    pub ranges: Vec<TextRange>,
    /// The blobs to erase as a whole.
    pub blobs: Vec<BlobId>,
    pub blob_ranges: Vec<BlobRange>,
}

impl Redaction {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.blobs.is_empty() && self.blob_ranges.is_empty()
    }
}

/// Lists the parts of the sorted, disjoint `ranges` inside `window`, relative to its start.
fn clip_ranges(ranges: &[Range<u32>], window: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let Range { start, end } = window;
    ranges[ranges.partition_point(|range| range.end <= start)..]
        .iter()
        .take_while(move |range| range.start < end)
        .map(move |range| range.start.max(start) - start..range.end.min(end) - start)
        .filter(|range| !range.is_empty())
}

impl<S: Source> Document<S> {
    /// Locates a range of a file, and the text that it was moved from or to. The range counts
    /// Unicode scalar values, or the bytes of a binary file, whose whole blob has the `length` 0.
    pub fn locate_file_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Redaction> {
        Ok(self
            .search_file_range(version, path, offset, length)?
            .redaction)
    }

    /// As [`Self::locate_file_range`], with the paths that the redaction changes.
    pub fn search_file_range(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: u64,
    ) -> Result<Occurrences> {
        let clock = self.check_out(version)?;
        let state = self.tree.get_file(path)?;
        let mut occurrences = Occurrences::default();
        let Some(blob) = state.entry.blob else {
            let selection = self.map_weave(&state, &[clock], |index, weave, offsets| {
                let offsets = offsets.get_map(weave, &index.graph, clock, Unit::Scalar)?;
                let mut selection = Selection::default();
                selection.add_visible_text(
                    weave,
                    &index.graph,
                    clock,
                    state.entry.file,
                    &[offsets.convert_to_scalars(offset, length)?],
                )?;
                Ok(selection)
            })?;
            self.resolve_selection(selection, &mut occurrences)?;
            return Ok(occurrences);
        };
        occurrences.paths.insert(state.entry.path);
        if length == 0 {
            occurrences.redaction.blobs.push(blob);
            return Ok(occurrences);
        }
        let (end, byte_count) = (
            offset.saturating_add(length),
            self.read_file_bytes(version, path)?.len() as u64,
        );
        if end > byte_count {
            return Err(Error::OffsetPastEnd {
                offset: end,
                length: byte_count,
                unit: Unit::Utf8,
            });
        }
        occurrences.redaction.blob_ranges.push(BlobRange {
            blob,
            is_text: false,
            offset: offset as u32,
            length: length as u32,
        });
        Ok(occurrences)
    }

    /// Locates the whole text of `message`, its chunks and the other messages with its external ID.
    pub fn locate_message(&mut self, message: DeltaId) -> Result<Redaction> {
        self.index.check_message(message)?;
        let mut messages = vec![message];
        if let Some(external_id) = self.get_run_header(message)?.get_external_id() {
            self.update_external_ids()?;
            messages.extend(self.list_external_messages(external_id, None, Some(message))?);
        }
        let stream = messages
            .into_iter()
            .flat_map(|message| self.index.list_message_ranges(message, None));
        let runs = self.load_stream(&Vec::from_iter(stream))?;
        let ranges = runs
            .iter()
            .flat_map(|run| run.locate_text(std::iter::once(0..u32::MAX)));
        Ok(Redaction {
            ranges: ranges.collect(),
            ..Redaction::default()
        })
    }

    fn load_stream(&mut self, ranges: &[(DeltaId, u32)]) -> Result<Vec<Run>> {
        let mut runs = Vec::new();
        for &(id, count) in ranges {
            runs.append(&mut self.loader.load_runs(
                &self.index,
                id,
                count,
                ChunkPart::Transcript,
            )?);
        }
        Ok(runs)
    }
}
