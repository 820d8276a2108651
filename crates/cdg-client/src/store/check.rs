//! The full consistency check of the stored history.

use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::Store;
use super::chunks::{ChunkEntry, report_corrupt_chunk};
use super::error::Result;
use super::items::visit_items;
use super::outline::ChunkOutline;

impl Store {
    /// Checks every checksum, and that each chunk has the deltas that the log says it has.
    pub fn check_integrity(&self) -> Result<()> {
        let files = &self.shared.files;
        self.shared.log.retry_read(|| {
            let state = self.lock_state()?;
            let entries = state.chunks.clone();
            let (tables, items) = (state.items.tables.clone(), state.items.recent.clone());
            drop(state);
            let mut lengths = FxHashMap::default();
            for entry in entries {
                self.check_chunk(&entry, &lengths)?;
                lengths.extend(entry.ranges.iter().map(|range| (range.actor, range.end)));
            }
            visit_items(files, &tables, items, |(_, payload)| {
                files.read_payload(&payload).map(drop)
            })
        })?;
        (self.shared.blob_store.iter()).try_for_each(Store::check_integrity)
    }

    /// Returns `sample_count` deltas that are evenly spaced in the commit order.
    pub(crate) fn sample_deltas(&self, sample_count: u64) -> Result<Vec<DeltaId>> {
        let state = self.lock_state()?;
        let find_delta = |sample: u64| {
            let mut index = state.actors.delta_count * (2 * sample + 1) / (2 * sample_count);
            (state.chunks.iter().flat_map(|entry| &entry.ranges)).find_map(|range| {
                let id = (index < range.get_delta_count())
                    .then(|| range.get_first_id().advance_by(index as u32));
                index = index.saturating_sub(range.get_delta_count());
                id
            })
        };
        Ok((0..sample_count).filter_map(find_delta).collect())
    }

    /// `lengths` has the length of each actor in the chunks before `entry`.
    fn check_chunk(&self, entry: &ChunkEntry, lengths: &FxHashMap<ActorId, u32>) -> Result<()> {
        let chunk = entry.read_chunk(&self.shared.files, true)?;
        let runs = match entry.is_pending() {
            true => chunk.decode_file_runs(),
            false => chunk.decode_runs(),
        };
        let outline = (runs.and_then(|_| ChunkOutline::decode(chunk)))
            .map_err(|error| report_corrupt_chunk(entry, error))?;
        let get_length = |actor| lengths.get(&actor).copied().unwrap_or(0);
        let new_ranges = (outline.ranges.iter())
            .filter_map(|range| range.intersect(get_length(range.actor), u32::MAX));
        let mut dependencies = outline.summary.dependencies.iter();
        if !new_ranges.eq(entry.ranges.iter().copied())
            || dependencies.any(|id| id.sequence >= get_length(id.actor))
        {
            return Err(report_corrupt_chunk(entry, "differs from its log record"));
        }
        Ok(())
    }
}
