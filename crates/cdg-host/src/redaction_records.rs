//! A thread's redaction records, and the ranges that still have to be rewritten.

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{Run, TextRange};
use cdg_graph::DeltaId;
use cdg_wire::{BlobRedaction, DeltaRange, ThreadName};
use imbl::{OrdMap, OrdSet};

use super::entry::Entry;
use super::keys::ThreadKey;
use crate::store::WriteBatch;

/// The redactions of a log. Clones share their memory.
#[derive(Clone, Default)]
pub(super) struct Redactions {
    /// The start offset of each entry of redactions, in ascending order.
    offsets: Arc<Vec<u64>>,
    /// Each with the offset of its entry.
    pending_ranges: OrdSet<(TextRange, u64)>,
    /// The number of pending ranges of each entry that has some.
    pending_counts: OrdMap<u64, usize>,
}

impl Redactions {
    pub fn list_offsets(&self) -> &[u64] {
        &self.offsets
    }

    pub fn has_pending_ranges(&self) -> bool {
        !self.pending_ranges.is_empty()
    }

    /// Adds the last entry of redactions, with its ranges if they are pending.
    pub fn add_entry(&mut self, offset: u64, pending_ranges: Option<Vec<TextRange>>) {
        Arc::make_mut(&mut self.offsets).push(offset);
        for range in pending_ranges.into_iter().flatten() {
            if self.pending_ranges.insert((range, offset)).is_none() {
                *self.pending_counts.entry(offset).or_default() += 1;
            }
        }
    }

    /// Lists the pending ranges that name `delta` or a later one, in ascending order.
    pub(super) fn list_ranges_from(
        &self,
        delta: DeltaId,
    ) -> impl Iterator<Item = (TextRange, u64)> {
        self.pending_ranges
            .range(
                (
                    TextRange {
                        delta,
                        offset: 0,
                        length: 0,
                    },
                    0,
                )..,
            )
            .copied()
    }

    fn list_ranges_in(&self, deltas: &[DeltaRange]) -> impl Iterator<Item = (TextRange, u64)> {
        deltas
            .iter()
            .filter(|_| self.has_pending_ranges())
            .flat_map(|deltas| {
                (self.list_ranges_from(deltas.get_first_id()))
                    .take_while(|(range, _)| deltas.contains(range.delta))
            })
    }

    /// Lists the pending ranges that name a delta of `deltas`.
    pub fn list_pending_ranges(&self, deltas: &[DeltaRange]) -> Vec<TextRange> {
        self.list_ranges_in(deltas)
            .map(|(range, _)| range)
            .collect()
    }

    /// Removes the ranges that name one of the deltas `rewritten`, of the entries before `end_offset`.
    /// Returns the offsets of the entries that have no pending range left.
    pub(super) fn remove_ranges(&mut self, rewritten: &[DeltaRange], end_offset: u64) -> Vec<u64> {
        let applied = Vec::from_iter(
            self.list_ranges_in(rewritten)
                .filter(|&(_, offset)| offset < end_offset),
        );
        let mut finished_offsets = Vec::new();
        for (_, offset) in applied
            .iter()
            .filter_map(|range| self.pending_ranges.remove(range))
        {
            self.pending_counts[&offset] -= 1;
            if self.pending_counts[&offset] == 0 {
                self.pending_counts.remove(&offset);
                finished_offsets.push(offset);
            }
        }
        finished_offsets
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.offsets[..])
            + 2 * self.pending_ranges.len() * size_of::<(TextRange, u64)>()
    }
}

/// If the new `entry` consists of `redactions`, adds its record to `batch` and returns their ranges.
pub(super) fn write_redaction_record(
    batch: &mut WriteBatch,
    thread: &ThreadName,
    entry: &Entry,
    redactions: &[Run],
) -> Option<Vec<TextRange>> {
    redactions.first()?;
    let operations = redactions.iter().map(|run| &run.header.operation);
    let ranges = Vec::from_iter(
        operations
            .flat_map(|operation| operation.list_redacted_ranges())
            .copied(),
    );
    let (offset, is_pending) = (entry.start.offset, !ranges.is_empty());
    batch.purge = true;
    batch.put(
        ThreadKey::Redaction.build(thread, offset),
        Vec::from_iter(is_pending.then_some(1)),
    );
    if is_pending {
        batch.put(
            ThreadKey::Redaction.build_work_key(thread, offset),
            Bytes::new(),
        );
    }
    if redactions.iter().any(erases_blob) {
        batch.put(
            ThreadKey::BlobErasure.build_work_key(thread, offset),
            Bytes::new(),
        );
    }
    Some(ranges)
}

pub(super) fn erases_blob(run: &Run) -> bool {
    !BlobRedaction::from_header(&run.header).is_empty()
}
