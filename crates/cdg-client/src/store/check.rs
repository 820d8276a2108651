//! The full consistency check of the stored history.

use cdg_graph::ActorId;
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

    /// `lengths` has the length of each actor in the chunks before `entry`.
    fn check_chunk(&self, entry: &ChunkEntry, lengths: &FxHashMap<ActorId, u32>) -> Result<()> {
        let chunk = entry.read_chunk(&self.shared.files, true)?;
        let runs = match entry.is_pending() {
            true => chunk.decode_file_runs(),
            false => chunk.decode_runs(),
        };
        let outline = (runs.and_then(|_| ChunkOutline::new(chunk)))
            .map_err(|error| report_corrupt_chunk(entry, error))?;
        let get_length = |actor| lengths.get(&actor).copied().unwrap_or(0);
        let new_ranges = (outline.ranges.iter())
            .filter_map(|range| range.intersect(get_length(range.actor), u32::MAX));
        let mut dependencies = outline.dependencies.values();
        if !new_ranges.eq(entry.ranges.iter().copied())
            || dependencies.any(|(id, _)| id.sequence >= get_length(id.actor))
        {
            return Err(report_corrupt_chunk(entry, "differs from its log record"));
        }
        Ok(())
    }
}
