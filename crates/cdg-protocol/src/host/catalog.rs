//! The catalog of a shard's threads.
//!
//! ```text
//! record = version bytes(creator) varint(created_ms)
//! ```
//!
//! An empty record marks a deleted thread. It stays, so that no replica uploads the thread again.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use super::keys::{build_catalog_key, build_thread_bounds};
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{MAX_ITEM_COUNT, ThreadSummary};
use crate::{ShardId, ThreadName};

const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadStatus {
    Absent,
    Present,
    Deleted,
}

pub fn read_status(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<ThreadStatus, ReadError> {
    Ok(
        match reader.get(shard, &build_catalog_key(thread.as_str()))? {
            None => ThreadStatus::Absent,
            Some(record) if record.is_empty() => ThreadStatus::Deleted,
            Some(_) => ThreadStatus::Present,
        },
    )
}

pub fn write_creation(batch: &mut WriteBatch, thread: &ThreadName, creator: &str, created_ms: u64) {
    let mut record = vec![FORMAT_VERSION];
    write_bytes(&mut record, creator.as_bytes());
    write_varint(&mut record, created_ms);
    batch.put(build_catalog_key(thread.as_str()), record);
}

pub fn write_deletion(batch: &mut WriteBatch, thread: &ThreadName) {
    let (start, end) = build_thread_bounds(thread);
    batch.delete_range(start, end);
    batch.put(build_catalog_key(thread.as_str()), Vec::new());
    batch.purge = true;
}

/// Reads one page of the threads whose names start with `prefix` and sort after `after`.
/// Also returns the `after` of the next page, which is empty if there is none.
pub fn list_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    prefix: &str,
    after: &str,
) -> Result<(Vec<ThreadSummary>, String), ReadError> {
    let start = build_catalog_key(prefix).max([build_catalog_key(after), vec![0]].concat());
    // No UTF-8 string contains the byte 0xFF.
    let end = [build_catalog_key(prefix), vec![u8::MAX]].concat();
    let mut records = Vec::new();
    if start < end {
        reader.scan(shard, &start, &end, &mut |key, record| {
            records.push((String::from_utf8_lossy(&key[1..]).into_owned(), record));
            records.len() < MAX_ITEM_COUNT
        })?;
    }
    let next_after = records
        .get(MAX_ITEM_COUNT - 1)
        .map(|(name, _)| name.clone());
    let threads = records
        .iter()
        .filter(|(_, record)| !record.is_empty())
        .map(|(name, record)| decode_record(name, record))
        .collect::<Result<_, _>>()?;
    Ok((threads, next_after.unwrap_or_default()))
}

fn decode_record(name: &str, record: &[u8]) -> Result<ThreadSummary, DecodeError> {
    let mut reader = Reader::new(record);
    reader.expect_version(FORMAT_VERSION)?;
    Ok(ThreadSummary {
        name: name
            .parse()
            .map_err(|_| DecodeError::Invalid("invalid thread name"))?,
        creator: reader.read_str()?.to_owned(),
        created_ms: reader.read_varint()?,
    })
}
