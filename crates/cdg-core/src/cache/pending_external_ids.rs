//! The external IDs of messages whose transcripts are not stored, from the tables of their files parts.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::ExternalIdHash;
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::loader::ActorRanges;
use crate::index::Index;
use crate::{Error, Result, Source};

#[derive(Default)]
pub(super) struct PendingExternalIds {
    scanned_ranges: FxHashSet<(ActorId, Range<u32>)>,
    messages: FxHashMap<ExternalIdHash, SmallVec<[DeltaId; 1]>>,
    /// The ranges that have a message in a chunk of release 0.2 or 0.3, which has no table.
    unlisted_ranges: FxHashSet<(ActorId, Range<u32>)>,
}

impl PendingExternalIds {
    /// Reads the tables for the messages in `ranges`, unless an earlier call has.
    pub fn scan_ranges(
        &mut self,
        index: &Index,
        source: &mut impl Source,
        ranges: &ActorRanges,
    ) -> Result<()> {
        // Another process may have stored deltas that this one has not ingested.
        let known_ranges = ranges.iter().map(|(&actor, range)| {
            (
                actor,
                range.start..range.end.min(index.graph.get_actor_length(actor)),
            )
        });
        let new_ranges = Vec::from_iter(
            known_ranges.filter(|key| !key.1.is_empty() && !self.scanned_ranges.contains(key)),
        );
        let mut remaining = BTreeSet::new();
        for (actor, range) in &new_ranges {
            let sequences = index.runs.list_messages(*actor, range.clone());
            remaining.extend(
                sequences
                    .iter()
                    .map(|&sequence| DeltaId::new(*actor, sequence)),
            );
        }
        while let Some(delta) = remaining.pop_first() {
            let chunk = source.read_chunk(delta, false)?;
            let report_damage = |cause| Error::CorruptChunk { delta, cause };
            let Some(table) = chunk.decode_external_id_table().map_err(report_damage)? else {
                self.unlisted_ranges.extend(ranges.clone());
                break;
            };
            for (id, hash) in table {
                self.messages.entry(hash).or_default().push(id);
            }
            for row in chunk.decode_series().map_err(report_damage)?.iter() {
                row.visit_headers(|header| {
                    remaining.remove(&header.id);
                });
            }
        }
        self.scanned_ranges.extend(new_ranges);
        Ok(())
    }

    pub fn list_messages(&self, external_id: &str) -> impl Iterator<Item = DeltaId> {
        let messages = self.messages.get(&ExternalIdHash::compute(external_id));
        messages.into_iter().flatten().copied()
    }

    /// Returns whether only the transcript has the external IDs of a scanned `range` of `actor`.
    pub fn is_unlisted(&self, actor: ActorId, range: &Range<u32>) -> bool {
        self.unlisted_ranges.contains(&(actor, range.clone()))
    }
}
