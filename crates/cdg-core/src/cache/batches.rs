//! Groups the files of a bulk read into batches that fit the memory budget.

use crate::index::Index;
use crate::tree::FileState;

/// The typical size of a weave for each delta of typing. Batches are planned before any is loaded.
const ESTIMATED_BYTES_PER_DELTA: usize = 20;
/// Headers have no text sizes, but a series of few deltas is typically an agent's block edits.
const BLOCK_EDITS_PER_SERIES: usize = 8;
const ESTIMATED_BYTES_PER_BLOCK_EDIT: usize = 200;
/// Files share chunks, so each batch may decompress every chunk. Without this limit, the time of a
/// read would be quadratic in the size of the history.
const MAX_BATCH_COUNT: usize = 5;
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

fn estimate_splice_bytes(index: &Index, state: &FileState) -> usize {
    index
        .files
        .find_record(state.entry.file)
        .map_or(0, |record| {
            let delta_count = record.splice_count as usize;
            let block_edit_count =
                delta_count.min(record.splice_runs.len() * BLOCK_EDITS_PER_SERIES);
            (delta_count * ESTIMATED_BYTES_PER_DELTA)
                .max(block_edit_count * ESTIMATED_BYTES_PER_BLOCK_EDIT)
        })
}

fn estimate_weave_bytes(index: &Index, state: &FileState) -> usize {
    let base_length = state.base.map_or(0, |base| base.scalar_count as usize);
    ESTIMATED_BYTES_PER_FILE + base_length + estimate_splice_bytes(index, state)
}

/// Returns batches of at most `max_bytes`, or of one larger file. The first has the smallest files.
/// The limit grows with the history if that would otherwise need more than about `MAX_BATCH_COUNT`.
pub(super) fn plan_batches(index: &Index, states: &[FileState], max_bytes: usize) -> Vec<Batch> {
    let splice_bytes = states
        .iter()
        .map(|state| estimate_splice_bytes(index, state));
    let max_bytes = max_bytes.max(splice_bytes.sum::<usize>() / MAX_BATCH_COUNT);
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
