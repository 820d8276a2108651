//! Joining: live edits leave one small entry each, and this rewrite merges them and their runs.
//! Cursors count deltas and ignore boundaries, so all of them stay valid.

use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, join_runs};
use cdg_wire::{RunSummary, UploaderRecord, Uploaders, count_deltas};

use super::entry::{Entry, StoredChunk, is_joinable};
use super::keys::ThreadKey;
use super::log_reader::LogReader;
use super::rewrite::LogWriter;
use crate::store::{ReadError, WriteBatch};

/// Skips the entries at `offset` that cannot be joined, and joins the next ones that can. Returns the
/// end offset and the number of the entries that need no further joining.
pub(crate) fn join_entries(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    mut offset: u64,
    max_count: usize,
) -> Result<(u64, usize), ReadError> {
    let (mut candidates, mut read_bytes) = (Vec::new(), 0);
    log.scan_entries(offset, |entry| {
        read_bytes += entry.get_memory_bytes();
        candidates.push(entry);
        candidates.len() < max_count && read_bytes < 2 * TARGET_CHUNK_BYTES
    })?;
    let (mut entries, mut runs) = (Vec::<Entry>::new(), Vec::new());
    let (mut entry_count, mut decoded_bytes) = (0, 0);
    for entry in candidates {
        let chunk = is_joinable(&entry)
            .then(|| log.read_stored_chunk(&entry))
            .transpose()?;
        let entry_bytes = chunk.as_ref().map_or(0, Chunk::get_decoded_bytes)
            + count_deltas(&entry.ranges) as usize;
        let fits = entry.start.offset == offset
            && decoded_bytes + entry_bytes <= TARGET_CHUNK_BYTES
            && entries.first().is_none_or(|first| {
                entry.end_position <= first.end_position + TARGET_CHUNK_BYTES as u64
            });
        let entry_runs = chunk
            .filter(|_| fits)
            .map(|chunk| chunk.decode_runs())
            .transpose()?;
        // An entry of redactions is also delivered ahead of the log, so it holds nothing else.
        let entry_runs =
            entry_runs.filter(|runs| !runs.iter().any(|run| run.header.is_redaction()));
        if entry_runs.is_none() && !entries.is_empty() {
            break;
        }
        (offset, entry_count) = (entry.end.offset, entry_count + 1);
        if let Some(entry_runs) = entry_runs {
            decoded_bytes += entry_bytes;
            runs.extend(entry_runs);
            entries.push(entry);
        }
    }
    if let [first, .., last] = &entries[..] {
        let runs = join_runs(runs);
        let summary = RunSummary::from_runs(&runs)?;
        let (chunk, ranges) = (
            StoredChunk::with_summary(&Chunk::encode_verified(&runs)?, &summary),
            summary.ranges,
        );
        let records = entries
            .iter()
            .flat_map(|entry| entry.uploaders.list_records(&entry.ranges));
        let mut batch = WriteBatch::default();
        for entry in &entries[..entries.len() - 1] {
            batch.delete(ThreadKey::Entry.build(&log.name, entry.end.offset));
        }
        let joined = Entry {
            start: first.start,
            end: last.end,
            end_position: last.end_position,
            uploaders: Uploaders::from_records(
                &ranges,
                records.collect(),
                &UploaderRecord::new("".into()),
            ),
            ranges,
            chunk,
        };
        writer.write_entry(joined, batch);
    }
    Ok((offset, entry_count))
}
