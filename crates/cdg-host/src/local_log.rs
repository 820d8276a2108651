//! Reads a thread's log for a process beside the node, from any replica and without a session.

use bytes::Bytes;
use cdg_graph::DeltaId;
use cdg_wire::{Cursor, ShardId, ThreadName};
use serde::{Deserialize, Serialize};

use super::keys::ThreadKey;
use super::loading::read_records;
use super::log_reader::LogReader;
use super::migration::has_format_1_entries;
use super::revision::find_last_number;
use crate::store::{ReadError, ShardReader};

/// A page ends with the first entry that reaches this size.
const PAGE_BYTES: usize = 1 << 20;
const FILES_PAGE_BYTES: usize = 2 << 20;

/// One entry of a thread's log, with all redactions applied.
#[derive(Serialize, Deserialize)]
pub struct LogEntry {
    pub start_offset: u64,
    pub end_offset: u64,
    /// The last delta of each range of the entry, with the uploader of that range.
    pub uploaders: Vec<(DeltaId, String)>,
    pub chunk: Bytes,
}

/// Reads entries from the one that contains `offset`. The page is empty at the end of the log, and
/// `None` while the thread is in format 1.
pub fn read_log_page(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
    offset: u64,
) -> Result<Option<Vec<LogEntry>>, ReadError> {
    let mut log = LogReader::new(reader, shard, thread);
    if has_format_1_entries(&mut log)? {
        return Ok(None);
    }
    log.redactions = read_records(&mut log)?.redactions;
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    log.scan_entries(offset, |entry| {
        byte_count += entry.get_memory_bytes().max(entry.chunk.byte_count);
        entries.push(entry);
        byte_count < PAGE_BYTES
    })?;
    let page = entries.iter().map(|entry| {
        let records = entry.uploaders.list_records(&entry.ranges).into_iter();
        let uploaders = records.map(|(range, record)| {
            let last_id = DeltaId::new(range.actor, range.end - 1);
            (last_id, record.user.to_string())
        });
        Ok(Some(LogEntry {
            start_offset: entry.start.offset,
            end_offset: entry.end.offset,
            uploaders: uploaders.collect(),
            chunk: log.read_chunk(entry)?.as_bytes().clone(),
        }))
    });
    page.collect()
}

/// Consecutive entries of a thread's log, as they are stored and without their transcripts.
pub struct FilesPage {
    pub chunks: Vec<Bytes>,
    pub end: Cursor,
    pub has_more: bool,
}

/// Reads the files parts after `start`. The first may also hold earlier deltas, and any may hold redacted text.
pub fn read_files_page(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
    start: Cursor,
) -> Result<FilesPage, ReadError> {
    let mut log = LogReader::new(reader, shard, thread);
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    log.scan_entries(start.offset, |entry| {
        byte_count += entry.get_memory_bytes().max(entry.chunk.files_bytes);
        entries.push(entry);
        byte_count < FILES_PAGE_BYTES
    })?;
    let end = entries.last().map_or(start, |entry| entry.end);
    let chunks = entries.into_iter().map(|mut entry| {
        entry.chunk = entry.chunk.to_files_part();
        Ok(log
            .read_stored_chunk(&entry)?
            .split_transcript()
            .0
            .as_bytes()
            .clone())
    });
    Ok(FilesPage {
        chunks: chunks.collect::<Result<_, ReadError>>()?,
        end,
        has_more: byte_count >= FILES_PAGE_BYTES,
    })
}

/// Returns the number of deltas in the log of `thread`.
pub fn read_end_offset(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<u64, ReadError> {
    Ok(find_last_number(reader, shard, thread, ThreadKey::Entry)?.unwrap_or(0))
}
