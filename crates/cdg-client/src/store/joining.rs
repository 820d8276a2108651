//! Joins adjacent small chunks, so that the cost of history does not depend on how it was saved.

use std::ops::Range;

use cdg_delta::limits::{MAX_CHUNK_RUN_COUNT, TARGET_CHUNK_BYTES};
use cdg_delta::{Chunk, DecodeError, Run, join_runs};
use rustc_hash::FxHashMap;

use super::chunks::{ChunkEntry, ChunkRanges};
use super::data_files::DataFiles;
use super::error::Result;
use super::ranges::{SequenceRange, count_deltas};

/// Adjacent chunks that become one.
struct Group {
    indexes: Range<usize>,
    weighted_bytes: usize,
    is_joinable: bool,
    /// Whether the group has a chunk that is not worth keeping as it is.
    is_fragment: bool,
}

impl Group {
    /// A chunk is encoded again only when that doubles it, so a delta is encoded O(log n) times.
    fn should_absorb(&self, previous: &Self) -> bool {
        self.is_joinable
            && previous.is_joinable
            && self.is_fragment
            && (previous.is_fragment || previous.weighted_bytes <= self.weighted_bytes)
            && previous.weighted_bytes + self.weighted_bytes <= TARGET_CHUNK_BYTES
    }
}

/// Divides the indexes of `entries` into the groups to join. Each fits the limits of one chunk.
pub(super) fn group_chunks(
    files: &DataFiles,
    entries: &[&ChunkEntry],
    is_fragment: impl Fn(&ChunkEntry) -> bool,
) -> Result<Vec<Range<usize>>> {
    let mut groups = Vec::new();
    for mut indexes in group_by_size(entries, is_fragment) {
        let ranges = entries[indexes.clone()]
            .iter()
            .flat_map(|entry| &entry.ranges);
        // Each run has a delta, so most groups need no read.
        if indexes.len() > 1 && count_deltas(ranges.copied()) > MAX_CHUNK_RUN_COUNT as u64 {
            let mut total_run_count = 0;
            for index in indexes.clone() {
                let run_count = entries[index].read_chunk(files, false)?.get_run_count();
                total_run_count += run_count;
                if total_run_count > MAX_CHUNK_RUN_COUNT && index > indexes.start {
                    groups.push(indexes.start..index);
                    (indexes.start, total_run_count) = (index, run_count);
                }
            }
        }
        groups.push(indexes);
    }
    Ok(groups)
}

fn group_by_size(
    entries: &[&ChunkEntry],
    is_fragment: impl Fn(&ChunkEntry) -> bool,
) -> Vec<Range<usize>> {
    let mut groups: Vec<Group> = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        let mut group = Group {
            indexes: index..index + 1,
            weighted_bytes: entry.weighted_bytes as usize,
            is_joinable: !entry.is_pending() && entry.duplicate_ranges.is_empty(),
            is_fragment: is_fragment(entry),
        };
        while let Some(previous) = groups.pop_if(|previous| group.should_absorb(previous)) {
            group.indexes.start = previous.indexes.start;
            group.weighted_bytes += previous.weighted_bytes;
        }
        groups.push(group);
    }
    groups.into_iter().map(|group| group.indexes).collect()
}

/// Joins each run with the earlier one that it continues, whatever lies between them. It depends on
/// nothing that the earlier run does not, so the order stays causal.
pub(super) fn join_interleaved_runs(runs: Vec<Run>) -> Vec<Run> {
    let (mut last_indexes, mut first_indexes) = (FxHashMap::default(), Vec::new());
    for (index, Run { header, .. }) in runs.iter().enumerate() {
        let previous = (last_indexes.insert(header.id.actor, index))
            .filter(|&previous| runs[previous].header.is_continued_by(header));
        first_indexes.push(previous.map_or(index, |previous| first_indexes[previous]));
    }
    let mut runs: Vec<_> = first_indexes.into_iter().zip(runs).collect();
    runs.sort_by_key(|(first_index, _)| *first_index);
    join_runs(runs.into_iter().map(|(_, run)| run))
}

/// Returns the entry of one chunk with the deltas of the `chunks` of a group.
pub(super) fn join_chunks(chunks: &[Chunk]) -> Result<ChunkEntry, DecodeError> {
    let mut runs = Vec::new();
    for chunk in chunks {
        runs.extend(chunk.decode_runs()?);
    }
    let runs = join_interleaved_runs(runs);
    Ok(create_entry(&Chunk::encode_verified(&runs)?, &runs))
}

/// Returns the entry of `chunk`, which consists of `runs` and has no delta of another chunk.
pub(super) fn create_entry(chunk: &Chunk, runs: &[Run]) -> ChunkEntry {
    let mut ranges: ChunkRanges = (runs.iter())
        .map(|run| SequenceRange::from(&run.header))
        .collect();
    ranges.sort_unstable();
    ranges.dedup_by(|next, range| range.try_extend(*next));
    ranges.shrink_to_fit();
    ChunkEntry::new(chunk, ranges, Box::default())
}
