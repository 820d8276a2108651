//! Groups the files of a bulk read into batches that fit the memory budget.

use crate::index::Index;
use crate::tree::FileState;

/// The typical size of a weave for each delta of typing. Batches are planned before any is loaded.
const ESTIMATED_BYTES_PER_DELTA: usize = 20;
/// The size of an empty weave.
const ESTIMATED_BYTES_PER_FILE: usize = 4096;
/// A smaller batch takes less time to merge and read than waking other threads does.
const MIN_PARALLEL_BYTES: usize = 256 << 10;

pub(super) struct Batch {
    /// Largest file first, so that the longest merge starts first.
    pub file_indexes: Vec<usize>,
    pub byte_count: usize,
}

impl Batch {
    pub fn is_parallel(&self) -> bool {
        self.byte_count >= MIN_PARALLEL_BYTES
    }
}

fn estimate_weave_bytes(index: &Index, state: &FileState) -> usize {
    let splice_count = index
        .files
        .find_record(state.entry.file)
        .map_or(0, |record| record.splice_count as usize);
    let base_length = state.base.map_or(0, |base| base.scalar_count as usize);
    ESTIMATED_BYTES_PER_FILE + base_length + splice_count * ESTIMATED_BYTES_PER_DELTA
}

/// Returns batches of at most `max_bytes`, or of one larger file. The first has the smallest files.
pub(super) fn plan_batches(index: &Index, states: &[FileState], max_bytes: usize) -> Vec<Batch> {
    let mut files: Vec<_> = states
        .iter()
        .map(|state| estimate_weave_bytes(index, state))
        .zip(0..)
        .collect();
    files.sort_unstable();
    let mut batches = Vec::<Batch>::new();
    for (byte_count, file_index) in files {
        match batches
            .last_mut()
            .filter(|batch| batch.byte_count + byte_count <= max_bytes)
        {
            Some(batch) => {
                batch.file_indexes.push(file_index);
                batch.byte_count += byte_count;
            }
            None => batches.push(Batch {
                file_indexes: vec![file_index],
                byte_count,
            }),
        }
    }
    for batch in &mut batches {
        batch.file_indexes.reverse();
    }
    batches
}
