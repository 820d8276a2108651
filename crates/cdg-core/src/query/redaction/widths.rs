//! Tells whether a redaction has changed the offsets of a file in UTF-8 or UTF-16.
//!
//! A placeholder has one code unit, and the erased character may have had more. A redaction is its
//! own cause, so its certainty field is free to record that. Releases up to 0.3 always write `Exact`,
//! so that value stands for any width.

use std::collections::BTreeSet;

use cdg_delta::{
    BlobId, BlobRange, Certainty, Operation, REDACTION_PLACEHOLDER, TextRange, list_redacted_parts,
    redact_blob,
};
use cdg_graph::{Clock, DeltaId};

use crate::index::RunKind;
use crate::tree::FileState;
use crate::{Document, Result, Source, Unit};

/// The units in which a redaction may have shortened a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shift {
    None,
    Utf8,
    Utf8AndUtf16,
}

impl From<Certainty> for Shift {
    fn from(code: Certainty) -> Self {
        match code {
            Certainty::Unknown => Self::None,
            Certainty::Inferred => Self::Utf8,
            Certainty::Exact => Self::Utf8AndUtf16,
        }
    }
}

impl From<Shift> for Certainty {
    fn from(shift: Shift) -> Self {
        match shift {
            Shift::None => Self::Unknown,
            Shift::Utf8 => Self::Inferred,
            Shift::Utf8AndUtf16 => Self::Exact,
        }
    }
}

fn compare_widths(original: &[u8], redacted: &[u8]) -> Shift {
    let count_surrogate_pairs = |utf8: &[u8]| utf8.iter().filter(|&&byte| byte >= 0xf0).count();
    if original.len() == redacted.len() {
        Shift::None
    } else if count_surrogate_pairs(original) == count_surrogate_pairs(redacted) {
        Shift::Utf8
    } else {
        Shift::Utf8AndUtf16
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
        let (index, mut shift) = (&self.index, Shift::None);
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
            shift = shift.max(compare_widths(original, redacted));
        });
        for blob in BTreeSet::from_iter(
            blob_ranges
                .iter()
                .map(|range| range.blob)
                .chain(blobs.iter().copied()),
        ) {
            let (Ok(Some(content)), Ok(erased_ranges)) = (
                self.loader.read_blob(index, blob),
                self.loader.source.list_blob_ranges(blob),
            ) else {
                return Shift::Utf8AndUtf16.into();
            };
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
            // Another thread may have erased these characters already, and their widths with them.
            let ranges = Vec::from_iter(ranges.iter().copied().filter(|range| range.blob == blob));
            if erased_ranges.iter().any(|range| range.is_text)
                && (list_redacted_parts(&content, &ranges).iter())
                    .any(|part| part.contains(&(REDACTION_PLACEHOLDER as u8)))
            {
                return Shift::Utf8AndUtf16.into();
            }
            if let Some(redacted) = redact_blob(blob, &content, &ranges) {
                shift = shift.max(compare_widths(&content, &redacted));
            }
        }
        result.map_or(Shift::Utf8AndUtf16, |()| shift).into()
    }

    /// Notes that the caller has seen the placeholders of `paths` at `version`.
    pub(crate) fn record_reads(&mut self, version: &[DeltaId], paths: &[&str]) {
        let redaction_count = self.get_redaction_count();
        if redaction_count > 0 {
            let read = (redaction_count, version.iter().copied().collect());
            let reads = paths.iter().map(|&path| path.to_owned());
            self.last_reads.extend(reads.zip(std::iter::repeat(read)));
        }
    }

    /// Returns whether a redaction outside `clock` may have changed the offsets of a file in `unit`.
    /// That of another thread is outside every clock.
    pub(crate) fn has_shifted_offsets(
        &mut self,
        state: &FileState,
        clock: Clock,
        unit: Unit,
    ) -> Result<bool> {
        let min_shift = match unit {
            Unit::Scalar => return Ok(false),
            Unit::Utf8 => Shift::Utf8,
            Unit::Utf16 => Shift::Utf8AndUtf16,
        };
        let (index, blob) = (&self.index, state.base.map(|base| base.blob));
        if let Some(blob) = blob {
            let own_ranges = index.redactions.blob_ranges.get(&blob);
            let is_foreign = |range| own_ranges.is_none_or(|ranges| !ranges.contains(range));
            let source = &mut self.loader.source;
            let ranges = source.list_blob_ranges(blob)?;
            if ranges.iter().filter(|range| range.is_text).any(is_foreign)
                || !index.redactions.blobs.contains(&blob) && source.is_blob_erased(blob)?
            {
                return Ok(true);
            }
        }
        let ids = (index.redactions.ids.iter().copied())
            .filter(|&id| Shift::from(index.get_certainty(id)) >= min_shift)
            .filter(|&id| !index.graph.includes(clock, id));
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
