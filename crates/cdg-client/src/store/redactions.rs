//! The targets of the stored redactions.
//!
//! A redaction takes effect when it is committed: reads apply it until erasure has rewritten the stored
//! payloads, and later payloads are redacted before they are stored.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Chunk, DecodeError, Operation, TextRange, redact_blob};
use cdg_graph::ActorId;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::ranges::SequenceRange;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RedactionTargets {
    pub ranges: Vec<TextRange>,
    pub blobs: Vec<BlobId>,
    pub blob_ranges: Vec<BlobRange>,
}

impl From<&Operation> for RedactionTargets {
    fn from(operation: &Operation) -> Self {
        let Operation::Redact {
            ranges,
            blobs,
            blob_ranges,
        } = operation
        else {
            return Self::default();
        };
        Self {
            ranges: ranges.to_vec(),
            blobs: blobs.to_vec(),
            blob_ranges: blob_ranges.to_vec(),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TextRanges(BTreeSet<TextRange>);

impl TextRanges {
    /// Lists the ranges that name one of `deltas`.
    pub fn find_ranges(&self, deltas: impl IntoIterator<Item = SequenceRange>) -> Vec<TextRange> {
        let get_bound = |delta| TextRange {
            delta,
            offset: 0,
            length: 0,
        };
        let find_in = |range: SequenceRange| {
            (self.0).range(get_bound(range.get_first_id())..get_bound(range.get_end_id()))
        };
        deltas.into_iter().flat_map(find_in).copied().collect()
    }
}

pub(super) fn redact_chunk(chunk: Chunk, ranges: &[TextRange]) -> Result<Chunk, DecodeError> {
    if ranges.is_empty() {
        return Ok(chunk);
    }
    Ok(chunk.redact(ranges)?.unwrap_or(chunk))
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Redactions {
    /// The actor of each redaction delta.
    pub actors: Vec<ActorId>,
    /// The number of erasures by other threads.
    pub foreign_count: usize,
    /// The text that the redactions name, whether or not it is stored.
    pub ranges: TextRanges,
    /// Those of `ranges` that stored chunks may still show.
    pub unapplied_ranges: TextRanges,
    pub erased_blobs: BTreeSet<BlobId>,
    pub blob_ranges: BTreeMap<BlobId, Vec<BlobRange>>,
    /// Those of the two above that the redaction deltas name.
    pub named_blobs: BTreeSet<BlobId>,
    pub named_blob_ranges: BTreeSet<BlobRange>,
    /// Whether a stored blob may still show redacted content.
    pub has_unapplied_blobs: bool,
    /// The redaction count, including that of the shared blob store, at the last complete erasure.
    pub erased_count: usize,
}

impl Redactions {
    pub fn get_count(&self) -> usize {
        self.actors.len() + self.foreign_count
    }

    pub fn add_redaction(&mut self, actor: Option<ActorId>, targets: RedactionTargets) {
        self.actors.extend(actor);
        self.foreign_count += usize::from(actor.is_none());
        if actor.is_some() {
            self.named_blobs.extend(&targets.blobs);
            self.named_blob_ranges.extend(&targets.blob_ranges);
        }
        self.ranges.0.extend(&targets.ranges);
        self.unapplied_ranges.0.extend(targets.ranges);
        self.has_unapplied_blobs |= !targets.blobs.is_empty() || !targets.blob_ranges.is_empty();
        self.erased_blobs.extend(targets.blobs);
        for range in targets.blob_ranges {
            self.blob_ranges.entry(range.blob).or_default().push(range);
        }
    }

    pub fn mark_rewritten(&mut self) {
        (self.unapplied_ranges, self.has_unapplied_blobs) = Default::default();
    }

    pub fn list_blob_targets(&self) -> RedactionTargets {
        RedactionTargets {
            ranges: Vec::new(),
            blobs: self.erased_blobs.iter().copied().collect(),
            blob_ranges: self.blob_ranges.values().flatten().copied().collect(),
        }
    }

    /// Returns those of `blobs` and `ranges` that no stored redaction names, if there are any.
    pub fn select_new_targets(
        &self,
        blobs: &[BlobId],
        ranges: &[BlobRange],
    ) -> Option<RedactionTargets> {
        let is_new_range = |range: &&BlobRange| {
            (self.blob_ranges.get(&range.blob)).is_none_or(|known| !known.contains(range))
        };
        let is_new_blob = |blob: &&BlobId| !self.erased_blobs.contains(blob);
        let targets = RedactionTargets {
            ranges: Vec::new(),
            blobs: blobs.iter().filter(is_new_blob).copied().collect(),
            blob_ranges: ranges.iter().filter(is_new_range).copied().collect(),
        };
        (!targets.blobs.is_empty() || !targets.blob_ranges.is_empty()).then_some(targets)
    }

    /// Returns what remains of the `content` of the blob `id`.
    pub fn redact_blob(&self, id: BlobId, content: Bytes) -> Option<Bytes> {
        if self.erased_blobs.contains(&id) {
            return None;
        }
        let ranges = self.blob_ranges.get(&id);
        let redacted = ranges.and_then(|ranges| redact_blob(id, &content, ranges));
        Some(redacted.map_or(content, Bytes::from))
    }
}
