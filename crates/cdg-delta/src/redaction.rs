//! The targets of a redaction, and the replacement of their characters.

use std::ops::Range;

use cdg_graph::DeltaId;

use crate::body::{Columns, TextWriter};
use crate::content_range::{BlobRange, TextRange};
use crate::{BlobId, Run, RunBody, split_at_scalar};

/// The character that replaces each redacted character.
pub const REDACTION_PLACEHOLDER: char = '*';

/// Returns a predicate that says, for ascending indexes, whether one of `ranges` has the index.
fn build_range_filter(mut ranges: Vec<Range<usize>>) -> impl FnMut(usize) -> bool {
    ranges.sort_unstable_by_key(|range| range.start);
    let mut ranges = ranges.into_iter().peekable();
    let mut covered_end = 0;
    move |index| {
        while let Some(range) = ranges.next_if(|range| range.start <= index) {
            covered_end = covered_end.max(range.end);
        }
        index < covered_end
    }
}

fn build_range(offset: usize, length: u32) -> Range<usize> {
    offset..offset + length as usize
}

/// Applies those of `ranges` that name `blob` to its `content`. Returns `None` if nothing changes.
pub fn redact_blob(blob: BlobId, content: &[u8], ranges: &[BlobRange]) -> Option<Vec<u8>> {
    let [mut has_byte, mut has_scalar] = [false, true].map(|is_text| {
        let ranges = ranges
            .iter()
            .filter(|range| (range.blob, range.is_text) == (blob, is_text))
            .map(|range| build_range(range.offset as usize, range.length));
        build_range_filter(ranges.collect())
    });
    let (mut scalar_count, mut is_scalar_redacted) = (0, false);
    let mut output = Vec::with_capacity(content.len());
    for (index, &byte) in content.iter().enumerate() {
        let is_continuation = byte & 0xc0 == 0x80;
        if !is_continuation {
            is_scalar_redacted = has_scalar(scalar_count);
            scalar_count += 1;
        }
        if !(is_scalar_redacted && is_continuation) {
            let is_redacted = is_scalar_redacted || has_byte(index);
            output.push(if is_redacted {
                REDACTION_PLACEHOLDER as u8
            } else {
                byte
            });
        }
    }
    (output != content).then_some(output)
}

/// Converts the `ranges` of a blob to ranges of the bytes of its `content`.
pub fn convert_to_byte_ranges(content: &[u8], ranges: &[BlobRange]) -> Vec<Range<usize>> {
    let scalar_starts = std::cell::LazyCell::new(|| {
        Vec::from_iter(
            (0..content.len() as u32).filter(|&index| content[index as usize] & 0xc0 != 0x80),
        )
    });
    Vec::from_iter(ranges.iter().map(|range| {
        let Range { start, end } = build_range(range.offset as usize, range.length);
        let [start, end] = [start, end].map(|offset| match range.is_text {
            true => (scalar_starts.get(offset)).map_or(content.len(), |&index| index as usize),
            false => offset.min(content.len()),
        });
        start..end
    }))
}

/// Lists the parts of `content` that the `ranges` of its blob erase. Ranges that only zero bytes
/// separate, as in UTF-16, give one part.
pub fn list_redacted_parts<'a>(content: &'a [u8], ranges: &[BlobRange]) -> Vec<&'a [u8]> {
    let mut byte_ranges = convert_to_byte_ranges(content, ranges);
    byte_ranges.sort_unstable_by_key(|range| range.start);
    byte_ranges.dedup_by(|next, joined| {
        let gap = content.get(joined.end..next.start).unwrap_or_default();
        let is_adjacent = gap.iter().all(|&byte| byte == 0);
        if is_adjacent {
            joined.end = joined.end.max(next.end);
        }
        is_adjacent
    });
    Vec::from_iter(byte_ranges.into_iter().map(|range| &content[range]))
}

impl Run {
    /// Lists the texts that the sorted `ranges` erase in this run. Adjacent keystrokes give one
    /// text, and so do adjacent lines of a message.
    pub fn list_redacted_texts(&self, ranges: &[TextRange]) -> Vec<String> {
        let (mut joined, mut can_extend) = (Vec::<Range<usize>>::new(), false);
        for range in self.body.convert_ranges(self.header.id, ranges) {
            let is_part = self.body.tags.is_empty() || range.len() == 1;
            match joined.last_mut() {
                Some(last) if can_extend && is_part && last.end == range.start => {
                    last.end = range.end
                }
                _ => joined.push(range),
            }
            can_extend = is_part;
        }
        let characters = std::cell::LazyCell::new(|| Vec::from_iter(self.body.get_text().chars()));
        let texts = joined.into_iter().filter_map(|range| characters.get(range));
        texts.map(String::from_iter).collect()
    }

    /// Converts `ranges` of the body's text, in Unicode scalar values, to one range for each delta.
    pub fn locate_text(&self, ranges: impl IntoIterator<Item = Range<u32>>) -> Vec<TextRange> {
        let offsets = std::cell::LazyCell::new(|| self.body.list_text_offsets());
        let mut located = Vec::new();
        for range in ranges {
            let (start, end) = (range.start as usize, range.end as usize);
            let first_index = offsets.partition_point(|&offset| offset <= start) - 1;
            let bounds = offsets[first_index..].windows(2).zip(first_index..);
            for (bounds, index) in bounds.take_while(|(bounds, _)| bounds[0] < end) {
                let overlap = start.max(bounds[0])..end.min(bounds[1]);
                if !overlap.is_empty() {
                    located.push(TextRange {
                        delta: self.header.id.advance_by(index as u32),
                        offset: (overlap.start - bounds[0]) as u32,
                        length: overlap.len() as u32,
                    });
                }
            }
        }
        located
    }

    /// Applies those of `ranges` that name a delta of this run. Returns whether the text changed.
    pub fn redact(&mut self, ranges: &[TextRange]) -> bool {
        self.body.redact(self.header.id, ranges)
    }
}

impl RunBody {
    /// Returns the scalar offset of each delta's text, then the body's scalar count.
    fn list_text_offsets(&self) -> Vec<usize> {
        let mut offsets = vec![0];
        let add_text = |text: &str| offsets.push(offsets[offsets.len() - 1] + text.chars().count());
        if self.tags.is_empty() {
            self.list_texts().for_each(add_text);
        } else {
            self.list_splices()
                .map(|splice| splice.text)
                .for_each(add_text);
        }
        offsets
    }

    /// Converts those of `ranges` that name a delta of the run at `id` to ranges of its text.
    fn convert_ranges(&self, id: DeltaId, ranges: &[TextRange]) -> Vec<Range<usize>> {
        let offsets = std::cell::LazyCell::new(|| self.list_text_offsets());
        ranges
            .iter()
            .filter(|range| range.delta.actor == id.actor)
            .filter_map(|range| {
                let index = range.delta.sequence.checked_sub(id.sequence)?;
                let start = offsets.get(index as usize)?;
                Some(build_range(start + range.offset as usize, range.length))
            })
            .collect()
    }

    /// As [`Run::redact`], for the body of the run that starts at `id`.
    pub fn redact(&mut self, id: DeltaId, ranges: &[TextRange]) -> bool {
        let ranges = self.convert_ranges(id, ranges);
        if ranges.is_empty() {
            return false;
        }
        let mut is_redacted = build_range_filter(ranges);
        let characters = self.get_text().chars().enumerate();
        let text: String = characters
            .map(|(index, character)| {
                if is_redacted(index) {
                    REDACTION_PLACEHOLDER
                } else {
                    character
                }
            })
            .collect();
        if text == self.get_text() {
            return false;
        }
        let mut columns = self.copy_columns();
        if self.tags.is_empty() {
            // The length codes count bytes and refer to line breaks, and both may have changed.
            let (mut writer, mut remaining_text) = (TextWriter::default(), &text[..]);
            for old_part in self.list_texts() {
                let part;
                (part, remaining_text) = split_at_scalar(remaining_text, old_part.chars().count())
                    .expect("a redaction keeps the scalar count");
                writer.push(part);
            }
            columns.operands = writer.finish().operands;
        }
        *self = Self::from_columns(Columns { text, ..columns });
        true
    }
}
