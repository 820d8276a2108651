//! The rows of a chunk's splices, kept from its ingestion until its first replay.
//!
//! That replay then decompresses only the bodies. Decoding the headers again would take half as long.

use cdg_delta::{Chunk, DecodeError, FileBodies, Operation, RunBody, SeriesKind, SeriesTable};
use cdg_graph::DeltaId;

use super::lru::LruMap;

/// The headers of a chunk with fewer rows are decoded quickly.
const MIN_ROW_COUNT: usize = 32;

#[derive(Clone, Copy)]
struct SpliceRow {
    id: DeltaId,
    delta_count: u32,
    row_index: u32,
}

#[derive(Default)]
pub(super) struct SpliceRowCache {
    /// By [`Chunk::get_fingerprint`]. Each list is sorted by ID.
    unused_rows: LruMap<u64, Vec<SpliceRow>>,
    /// The chunk that is being replayed.
    current: Option<(Vec<SpliceRow>, FileBodies)>,
    /// The index after the row that was found last. Most lookups are sequential.
    next_index: usize,
}

fn find_row_index(rows: &[SpliceRow], delta: DeltaId) -> Option<usize> {
    let index = (rows.partition_point(|row| row.id <= delta)).checked_sub(1)?;
    let row = rows[index];
    (row.id.actor == delta.actor && delta.sequence - row.id.sequence < row.delta_count)
        .then_some(index)
}

impl SpliceRowCache {
    /// Keeps the rows of `chunk`, whose headers are `table`, and evicts the oldest beyond `max_bytes`.
    pub fn insert_rows(&mut self, chunk: &Chunk, table: &SeriesTable, max_bytes: usize) {
        if table.iter().len() < MIN_ROW_COUNT {
            return;
        }
        let rows = table.iter().zip(0..).filter(|(series, _)| {
            series.kind == SeriesKind::Other
                && matches!(series.template.operation, Operation::Splices { .. })
        });
        let mut rows = Vec::from_iter(rows.map(|(series, row_index)| SpliceRow {
            id: series.id,
            delta_count: series.get_delta_count(),
            row_index,
        }));
        rows.sort_unstable_by_key(|row| row.id);
        rows.shrink_to_fit();
        let byte_count = size_of_val(&rows[..]);
        (self.unused_rows).insert(chunk.get_fingerprint(), rows, byte_count);
        self.unused_rows.evict_to(max_bytes);
    }

    /// Makes `chunk` the current one if its unused rows have `delta`. Otherwise there is no current chunk.
    pub fn open_chunk(&mut self, chunk: &Chunk, delta: DeltaId) -> Result<(), DecodeError> {
        self.current = None;
        if let Some(rows) = self.unused_rows.remove(chunk.get_fingerprint())
            && find_row_index(&rows, delta).is_some()
        {
            self.current = Some((rows, chunk.decode_file_bodies()?));
        }
        Ok(())
    }

    /// Returns the first ID and the delta count of the current chunk's run that has `delta`, and sets `body`.
    #[inline]
    pub fn find_splices(&mut self, delta: DeltaId, body: &mut RunBody) -> Option<(DeltaId, u32)> {
        let (rows, bodies) = self.current.as_ref()?;
        let index = match rows.get(self.next_index) {
            Some(row) if row.id == delta => self.next_index,
            _ => find_row_index(rows, delta)?,
        };
        let row = rows[index];
        self.next_index = index + 1;
        bodies.select_body(row.row_index as usize, body)?;
        Some((row.id, row.delta_count))
    }
}
