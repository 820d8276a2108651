//! Reads a thread's log for a process beside the node, from any replica and without a session.

use bytes::Bytes;
use cdg_graph::DeltaId;
use cdg_wire::{ShardId, ThreadName};
use serde::{Deserialize, Serialize};

use super::loading::read_records;
use super::log_reader::LogReader;
use super::migration::has_format_1_entries;
use crate::store::{ReadError, ShardReader};

/// A page ends with the first entry that reaches this size.
const PAGE_BYTES: usize = 1 << 20;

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
