//! The migration of a thread's log from format 1, before its first use. Nothing else reads format 1.
//!
//! ```text
//! 't' thread 0 'c'              checkpoint
//! 't' thread 0 'e' run_offset   entry
//! 't' thread 0 'h' slot         reported state hash
//!
//! entry = 1 cursor cursor varint(position) count (actor start end)* count (name varint(run count))*
//!         bytes(applied redactions) chunk
//! ```
//!
//! Each step appends the deltas that the new log lacks, in their order and with their IDs, and then
//! deletes the old entries. The thread is served only when no old entry is left, so the migration is
//! atomic for clients, and any host continues it after a failover or a restore. Without disk space, the same
//! steps run on a copy in memory.

use std::sync::Arc;

use cdg_delta::binary::Reader;
use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;
use cdg_delta::{Chunk, DecodeError, Run, format1, join_runs};
use cdg_wire::slicing::get_decoded_bytes;
use cdg_wire::{
    Cursor, DeltaRange, NameDecoder, RunSummary, ThreadName, UploaderRecord, Uploaders, read_ranges,
};
use rustc_hash::FxHashMap;

use super::catalog::{CatalogRecord, ThreadStatus, read_status};
use super::disk_headroom::DiskHeadroom;
use super::entry::StoredChunk;
use super::index::LogIndex;
use super::keys::{ThreadKey, build_catalog_key, build_thread_key};
use super::log_reader::LogReader;
use super::redaction_records::write_redaction_record;
use super::rewrite::LogWriter;
use crate::store::{MemoryShards, ReadError, WriteBatch};

const CHECKPOINT_KIND: u8 = b'c';
const ENTRY_KIND: u8 = b'e';
const STATE_HASH_KIND: u8 = b'h';

fn build_bounds(thread: &ThreadName, first_kind: u8, last_kind: u8) -> [Vec<u8>; 2] {
    [first_kind, last_kind + 1].map(|kind| build_thread_key(thread, kind, &[]))
}

pub(super) fn has_format_1_entries(log: &mut LogReader<'_>) -> Result<bool, ReadError> {
    let ([start, end], mut has_entries) = (build_bounds(&log.name, ENTRY_KIND, ENTRY_KIND), false);
    log.scan_keys(&start, &end, |_, _| {
        Ok(std::mem::replace(&mut has_entries, true))
    })?;
    Ok(has_entries)
}

/// Adds to `batch` the erasure of the deleted format 1 entries that the disk may still hold.
pub(super) fn write_format_1_erasure(batch: &mut WriteBatch, thread: &ThreadName) {
    let [start, end] = build_bounds(thread, CHECKPOINT_KIND, STATE_HASH_KIND);
    batch.delete_range(start, end);
    batch.purge = true;
}

/// Returns the stored size of the migrated entries.
pub(crate) fn migrate_entries(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    max_bytes: usize,
    headroom: DiskHeadroom,
) -> Result<usize, ReadError> {
    let (mut keys, mut stored_bytes) = (Vec::new(), 0);
    let (mut index, mut last_batch) = (LogIndex::load(log)?, WriteBatch::default());
    let (mut runs, mut records, mut lengths, mut byte_count) =
        (Vec::new(), Vec::new(), FxHashMap::default(), 0);
    let [start, end] = build_bounds(&log.name, ENTRY_KIND, ENTRY_KIND);
    log.scan_keys(&start, &end, |key, value| {
        keys.push(key.to_vec());
        stored_bytes += value.len();
        for (run, user) in decode_entry(&value)? {
            byte_count += get_decoded_bytes(&run);
            let range = DeltaRange::from(&run.header);
            let length = lengths
                .entry(range.actor)
                .or_insert_with(|| index.get_length(range.actor));
            if range.start > *length {
                return Err(DecodeError::Invalid("the thread log has a gap"));
            }
            if range.start == *length {
                *length = range.end;
                records.push((range, UploaderRecord::new(user)));
                runs.push(run);
            }
        }
        byte_count += key.len() + value.len();
        Ok(byte_count < max_bytes)
    })?;
    headroom.write_deletions(&mut last_batch, keys, stored_bytes);
    let last_time_ms = runs.iter().map(|run| run.header.time_ms).fold(0, u64::max);
    records.sort_unstable_by_key(|(range, _)| *range);
    let runs = join_runs(runs);
    let sections =
        runs.chunk_by(|left, right| left.header.is_redaction() == right.header.is_redaction());
    for runs in sections.flat_map(Chunk::group_runs) {
        let (summary, mut batch) = (RunSummary::from_runs(runs)?, WriteBatch::default());
        let uploaders = Uploaders::from_records(
            &summary.ranges,
            records.clone(),
            &UploaderRecord::new("".into()),
        );
        let chunk = StoredChunk::with_summary(&Chunk::encode(runs), &summary);
        let entry = index.append_entry(summary.ranges, uploaders, chunk);
        write_redaction_record(&mut batch, &log.name, &entry, &summary.redactions);
        writer.write_entry(entry, batch);
    }
    let [start, end] = build_bounds(&log.name, STATE_HASH_KIND, STATE_HASH_KIND);
    log.scan_keys(&start, &end, |key, _| {
        last_batch.delete(key.to_vec());
        Ok(true)
    })?;
    last_batch.delete(build_thread_key(&log.name, CHECKPOINT_KIND, &[]));
    last_batch.put(
        ThreadKey::Checkpoint.build(&log.name, 0),
        index.take_checkpoint(),
    );
    if let ThreadStatus::Present(summary) = read_status(log.reader, log.shard, &log.name)? {
        CatalogRecord::from(summary).record_migration(
            &mut last_batch,
            index.end_position,
            last_time_ms,
        );
    }
    writer.batches.push_back(last_batch);
    Ok(stored_bytes)
}

/// Returns the thread's keys as its migration would leave them.
pub(crate) fn migrate_in_memory(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    step_bytes: usize,
) -> Result<MemoryShards, ReadError> {
    let (mut copy, mut batch) = (MemoryShards::default(), WriteBatch::default());
    let [start, end] = build_bounds(&log.name, 0, u8::MAX - 1);
    log.scan_keys(&start, &end, |key, value| {
        batch.put(key.to_vec(), value);
        Ok(true)
    })?;
    let catalog_key = build_catalog_key(log.name.as_str());
    if let Some(record) = log.reader.get(log.shard, &catalog_key)? {
        batch.put(catalog_key, record);
    }
    writer.batches.push_back(batch);
    loop {
        for batch in writer.batches.drain(..) {
            copy.apply(log.shard, &batch);
        }
        let copied_log = &mut LogReader::new(&mut copy, log.shard, &log.name);
        if !has_format_1_entries(copied_log)? {
            return Ok(copy);
        }
        migrate_entries(copied_log, writer, step_bytes, DiskHeadroom::Ample)?;
    }
}

/// Returns each run of an entry with its uploader.
fn decode_entry(bytes: &[u8]) -> Result<Vec<(Run, Arc<str>)>, DecodeError> {
    let reader = &mut Reader::new(bytes);
    reader.expect_version(1)?;
    let _positions = (
        Cursor::decode(reader)?,
        Cursor::decode(reader)?,
        reader.read_varint()?,
        read_ranges(reader)?,
    );
    let mut names = NameDecoder::default();
    let spans: Vec<_> = reader.read_list("uploader count", MAX_CHUNK_RUN_COUNT, |reader| {
        Ok((names.read_name(reader)?, reader.read_u32()? as usize))
    })?;
    let _applied_redactions = reader.read_bytes()?;
    let runs = format1::decode_chunk(reader.get_remaining())?;
    if spans.iter().map(|(_, run_count)| run_count).sum::<usize>() != runs.len() {
        return Err(DecodeError::Invalid(
            "an entry's uploaders do not match its runs",
        ));
    }
    let users = spans
        .into_iter()
        .flat_map(|(user, run_count)| std::iter::repeat_n(user, run_count));
    Ok(runs.into_iter().zip(users).collect())
}
