//! Provenance in both directions: from characters to messages, and from a message to its text.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::Certainty;
use cdg_graph::DeltaId;
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{Document, FileReader, Result, Source, Unit};

/// A maximal range of characters that one delta inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BlameSpan {
    pub offset: u64,
    pub length: u64,
    pub delta: DeltaId,
    pub message: DeltaId,
    /// How the link from `delta` to `message` was established.
    pub certainty: Certainty,
    /// Set if `delta` restored or moved earlier text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<BlameOrigin>,
}

/// The earlier text behind a [`BlameSpan`]. [`Document::trace_character`] gives all of its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct BlameOrigin {
    pub delta: DeltaId,
    pub message: DeltaId,
    pub certainty: Certainty,
    /// Whether `delta` and `message` belong to another thread.
    pub is_foreign: bool,
}

/// A maximal range of characters that one message caused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ChangeSpan {
    pub path: Arc<str>,
    pub offset: u64,
    pub length: u64,
}

impl FileReader<'_> {
    fn list_blame_spans(&mut self, range: Range<u32>) -> Result<Vec<BlameSpan>> {
        let index = self.index;
        let mut spans = Vec::<BlameSpan>::new();
        let mut offset = u64::from(range.start);
        self.visit_spans(range, |span| {
            let (delta_count, length) = if span.is_typed {
                (span.length, 1)
            } else {
                (1, span.length.into())
            };
            let (certainty, attribution) = match index.find_unattributed_record(span.delta) {
                Some(record) => (record.certainty, None),
                None => (
                    index.get_link_certainty(span.delta),
                    index.get_attribution(span.delta),
                ),
            };
            let origin = attribution.and_then(|attribution| attribution.origin.as_ref());
            let origin = origin.map(|origin| BlameOrigin {
                delta: origin.character.delta,
                message: origin.message,
                certainty: origin.certainty,
                is_foreign: origin.thread.is_some(),
            });
            for delta in (0..delta_count).map(|index| span.delta.advance_by(index)) {
                match spans.last_mut() {
                    Some(last) if last.delta == delta => last.length += length,
                    _ => spans.push(BlameSpan {
                        offset,
                        length,
                        delta,
                        message: span.message,
                        certainty,
                        origin,
                    }),
                }
                offset += length;
            }
        })?;
        Ok(spans)
    }

    fn list_change_spans(&mut self, message: DeltaId, unit: Unit) -> Result<Vec<ChangeSpan>> {
        let mut ranges = Vec::<Range<u32>>::new();
        let (mut offset, length) = (0, self.get_length()?);
        let (index, clock) = (self.index, self.clock);
        let record = index.files.find_record(self.state.entry.file);
        self.visit_spans(0..length, |span| {
            // The cause of a merge's copy is only the last message of the source.
            let origin = index.get_attribution(span.delta).and_then(|attribution| {
                let origin = attribution.origin.as_ref()?;
                let mut merges = record?.list_writing_merges(&index.graph, clock, span.delta);
                merges.next().map(|_| origin)
            });
            if origin.map_or(span.message, |origin| origin.message) == message {
                match ranges.last_mut() {
                    Some(last) if last.end == offset => last.end += span.length,
                    _ => ranges.push(offset..offset + span.length),
                }
            }
            offset += span.length;
        })?;
        let offsets = self.build_offset_map(unit)?;
        let ranges = ranges
            .into_iter()
            .map(|range| offsets.convert_to_units(range));
        Ok(ranges
            .map(|(offset, length)| ChangeSpan {
                path: self.state.entry.path.clone(),
                offset,
                length,
            })
            .collect())
    }
}

impl<S: Source> Document<S> {
    /// Traces a range of a file to deltas and messages. Without `length`, the range runs to the end.
    pub fn blame_file(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
        unit: Unit,
    ) -> Result<Vec<BlameSpan>> {
        self.map_file(version, path, |reader| {
            let offsets = reader.build_offset_map(unit)?;
            let length = length.unwrap_or(offsets.get_unit_count().saturating_sub(offset));
            let mut spans = reader.list_blame_spans(offsets.convert_to_scalars(offset, length)?)?;
            if unit != Unit::Scalar {
                for span in &mut spans {
                    (span.offset, span.length) = offsets
                        .convert_to_units(span.offset as u32..(span.offset + span.length) as u32);
                }
            }
            Ok(spans)
        })
    }

    /// As [`Self::blame_file`], for the first `limit` spans from `offset` on. The next page starts at
    /// the end of the last span.
    pub fn blame_page(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        limit: usize,
        unit: Unit,
    ) -> Result<Vec<BlameSpan>> {
        let offsets = self.map_file(version, path, |reader| reader.build_offset_map(unit))?;
        let start = offsets.convert_to_scalars(offset, 0)?.start;
        let mut scalar_count = (limit as u64).saturating_add(1);
        loop {
            let end = offsets
                .get_scalar_count()
                .min(scalar_count.saturating_add(start.into()));
            let (_, length) = offsets.convert_to_units(start..end as u32);
            let mut spans = self.blame_file(version, path, offset, Some(length), unit)?;
            if spans.len() > limit || end == offsets.get_scalar_count() {
                spans.truncate(limit);
                return Ok(spans);
            }
            scalar_count *= 4;
        }
    }

    /// Lists the text that `message` caused and that is visible at `version`, by path and offset.
    pub fn list_changes(
        &mut self,
        version: &[DeltaId],
        message: DeltaId,
        unit: Unit,
    ) -> Result<Vec<ChangeSpan>> {
        let clock = self.check_out(version)?;
        let index = &self.index;
        index.check_message(message)?;
        let mut files: FxHashSet<_> = index.list_edited_files(message).collect();
        let copies = (self.list_origins()).filter(|(.., origin)| origin.message == message);
        files.extend(copies.map(|(file, ..)| file));
        let is_caused = |&import: &DeltaId| index.get_cause(import) == message;
        if self.tree.list_imports().iter().any(is_caused) {
            let imported = self
                .tree
                .list_claims()
                .filter(|state| state.import.as_ref().is_some_and(is_caused));
            files.extend(imported.map(|state| state.entry.file));
        }
        let states = self.tree.select_states(files.into_iter());
        Ok(self
            .map_text_files(states, clock, |reader| {
                reader.list_change_spans(message, unit)
            })?
            .concat())
    }
}
