//! Tells whether a redaction has changed the offsets of a file in UTF-8 or UTF-16.
//!
//! A placeholder has one code unit, and the erased character may have had more. A redaction is its
//! own cause, so its certainty field is free to record that. Releases up to 0.3 always write `Exact`.

use std::collections::BTreeSet;

use cdg_delta::{BlobId, BlobRange, Certainty, Operation, TextRange, redact_blob};
use cdg_graph::Clock;

use crate::index::RunKind;
use crate::tree::FileState;
use crate::{Document, Result, Source, Unit};

const KEEPS_OFFSETS: Certainty = Certainty::Exact;
const SHIFTS_UTF8: Certainty = Certainty::Inferred;
const SHIFTS_UTF8_AND_UTF16: Certainty = Certainty::Unknown;

fn compare_widths(original: &[u8], redacted: &[u8]) -> Certainty {
    let count_surrogate_pairs = |utf8: &[u8]| utf8.iter().filter(|&&byte| byte >= 0xf0).count();
    if original.len() == redacted.len() {
        KEEPS_OFFSETS
    } else if count_surrogate_pairs(original) == count_surrogate_pairs(redacted) {
        SHIFTS_UTF8
    } else {
        SHIFTS_UTF8_AND_UTF16
    }
}

impl<S: Source> Document<S> {
    /// Returns the certainty field for a redaction of these targets. Unreadable text
    /// must not prevent the redaction, and may have any width.
    pub(crate) fn compute_width_code(
        &mut self,
        ranges: &[TextRange],
        blobs: &[BlobId],
        blob_ranges: &[BlobRange],
    ) -> Certainty {
        let (index, mut code) = (&self.index, KEEPS_OFFSETS);
        let mut splices = BTreeSet::from_iter(ranges.iter().map(|range| range.delta));
        splices.retain(|&id| {
            index
                .runs
                .find_record(id)
                .is_some_and(|run| run.kind == RunKind::Splices)
        });
        let result = self.loader.visit_runs(index, splices, |run| {
            let mut redacted = run.clone();
            redacted.redact(ranges);
            let [original, redacted] = [&run, &redacted].map(|run| run.body.get_text().as_bytes());
            code = code.max(compare_widths(original, redacted));
        });
        for blob in BTreeSet::from_iter(
            blob_ranges
                .iter()
                .map(|range| range.blob)
                .chain(blobs.iter().copied()),
        ) {
            let Ok(content) = self.loader.read_blob(index, blob) else {
                return SHIFTS_UTF8_AND_UTF16;
            };
            let content = content.unwrap_or_default();
            let whole = BlobRange {
                blob,
                is_text: true,
                offset: 0,
                length: u32::MAX,
            };
            let ranges = if blobs.contains(&blob) {
                &[whole]
            } else {
                blob_ranges
            };
            if let Some(redacted) = redact_blob(blob, &content, ranges) {
                code = code.max(compare_widths(&content, &redacted));
            }
        }
        result.map_or(SHIFTS_UTF8_AND_UTF16, |()| code)
    }

    /// Returns whether a redaction outside `clock` has changed the offsets of a file in `unit`. With
    /// `distrusts_widths`, every redaction of the file counts, also one by another thread.
    pub(crate) fn has_shifted_offsets(
        &mut self,
        state: &FileState,
        clock: Clock,
        unit: Unit,
        distrusts_widths: bool,
    ) -> Result<bool> {
        let min_code = match unit {
            Unit::Scalar => return Ok(false),
            _ if distrusts_widths => KEEPS_OFFSETS,
            Unit::Utf8 => SHIFTS_UTF8,
            Unit::Utf16 => SHIFTS_UTF8_AND_UTF16,
        };
        let (index, blob) = (&self.index, state.base.map(|base| base.blob));
        if let Some(blob) = blob.filter(|_| distrusts_widths) {
            let own_ranges = index.redactions.blob_ranges.get(&blob);
            let is_foreign = |range| own_ranges.is_none_or(|ranges| !ranges.contains(range));
            if (self.loader.source.list_blob_ranges(blob)?.iter()).any(is_foreign) {
                return Ok(true);
            }
        }
        let ids = (index.redactions.ids.iter().copied())
            .filter(|&id| index.get_certainty(id) >= min_code && !index.graph.includes(clock, id));
        for id in Vec::from_iter(ids) {
            let (operation, index) = (self.get_run_header(id)?.operation, &self.index);
            let get_file = |range: &TextRange| {
                Some(index.files[index.runs.find_record(range.delta)?.file?].id)
            };
            if let Operation::Redact {
                ranges,
                blobs,
                blob_ranges,
            } = operation
                && (ranges.iter().any(|range| {
                    index.graph.includes(clock, range.delta)
                        && get_file(range) == Some(state.entry.file)
                }) || (blob_ranges
                    .iter()
                    .map(|range| &range.blob)
                    .chain(&blobs[..]))
                .any(|&id| Some(id) == blob))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
