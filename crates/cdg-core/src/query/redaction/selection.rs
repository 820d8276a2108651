//! Characters of files by identity.

use std::collections::BTreeMap;
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::Weave;

use super::clip_ranges;
use crate::Result;
use crate::query::characters::visit_indexed_fragments;

/// A file, and one of its splices or `None` for its imported text.
pub(super) type TextKey = (FileId, Option<DeltaId>);

/// Ranges of inserted or imported texts.
#[derive(Default)]
pub(super) struct Selection(pub BTreeMap<TextKey, Vec<Range<u32>>>);

/// Selected characters of one text that are adjacent in a version.
pub(super) struct VisibleSpan {
    pub key: TextKey,
    /// Their indexes in that text.
    pub range: Range<u32>,
    file_offset: u32,
}

impl VisibleSpan {
    pub fn get_file_range(&self) -> Range<u32> {
        self.file_offset..self.file_offset + self.range.len() as u32
    }
}

impl Selection {
    /// Lists the selected characters of `file` at `clock`, in order. The ranges must be joined.
    pub fn list_visible_spans(
        &self,
        weave: &mut Weave,
        graph: &Graph,
        clock: Clock,
        file: FileId,
    ) -> Result<Vec<VisibleSpan>> {
        let mut spans = Vec::new();
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            let span = fragment.span;
            let last_origin = (span.origin)
                .map(|origin| origin.advance_by(if span.is_typed { span.length - 1 } else { 0 }));
            let texts = self.0.range((file, span.origin)..=(file, last_origin));
            for (&key, ranges) in texts.filter(|_| fragment.deleters.is_empty()) {
                let offset = fragment.offset
                    + (key.1.zip(span.origin))
                        .map_or(0, |(splice, origin)| splice.sequence - origin.sequence);
                let parts = clip_ranges(ranges, first_index..first_index + span.length);
                spans.extend(parts.map(|part| VisibleSpan {
                    key,
                    range: first_index + part.start..first_index + part.end,
                    file_offset: offset + part.start,
                }));
            }
        })?;
        Ok(spans)
    }

    pub fn append(&mut self, other: Self) {
        for (key, mut ranges) in other.0 {
            self.0.entry(key).or_default().append(&mut ranges);
        }
    }

    pub fn add_range(&mut self, key: TextKey, range: Range<u32>) {
        self.0.entry(key).or_default().push(range);
    }

    /// Adds the characters in the sorted, disjoint `ranges` of the version `clock`.
    pub fn add_visible_text(
        &mut self,
        weave: &mut Weave,
        graph: &Graph,
        clock: Clock,
        file: FileId,
        ranges: &[Range<u32>],
    ) -> Result<()> {
        visit_indexed_fragments(weave, graph, clock, |fragment, first_index| {
            let span = fragment.span;
            let ranges = clip_ranges(ranges, fragment.offset..fragment.offset + span.length);
            for range in ranges.filter(|_| fragment.deleters.is_empty()) {
                match span.origin.filter(|_| span.is_typed) {
                    Some(origin) => range.for_each(|index| {
                        self.add_range((file, Some(origin.advance_by(index))), 0..1)
                    }),
                    None => self.add_range(
                        (file, span.origin),
                        first_index + range.start..first_index + range.end,
                    ),
                }
            }
        })
    }
}
