//! The catalog of a shard's threads.
//!
//! ```text
//! record = version bytes(creator) varint(created_ms)
//! ```
//!
//! An empty record marks a deleted thread. It stays, so that no replica uploads the thread again.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use super::keys::{build_catalog_key, write_thread_erasure};
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{MAX_ITEM_COUNT, ThreadSummary};
use crate::{ALL_PROJECTS, AccessRole, Identity, ShardId, ThreadName};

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
    write_thread_erasure(batch, thread);
    batch.put(build_catalog_key(thread.as_str()), Vec::new());
    batch.purge = true;
}

/// Returns the key ranges of the threads that `identity` may read, in ascending order.
fn list_readable_ranges(identity: &Identity) -> Vec<(Vec<u8>, Vec<u8>)> {
    if identity.has_role(ALL_PROJECTS, AccessRole::Read) {
        return vec![build_prefix_range("")];
    }
    let projects = identity.roles.keys().filter(|name| !name.contains('/'));
    let mut ranges = Vec::from_iter(projects.flat_map(|project| {
        // A thread without a `/` is its own project.
        let exact_range = (build_catalog_key(project), build_successor_key(project));
        [exact_range, build_prefix_range(&format!("{project}/"))]
    }));
    ranges.sort_unstable();
    ranges
}

fn build_prefix_range(prefix: &str) -> (Vec<u8>, Vec<u8>) {
    // No UTF-8 string contains the byte 0xFF.
    let end = [build_catalog_key(prefix), vec![u8::MAX]].concat();
    (build_catalog_key(prefix), end)
}

fn build_successor_key(name: &str) -> Vec<u8> {
    [build_catalog_key(name), vec![0]].concat()
}

/// Reads one page of the threads whose names start with `prefix` and sort after `after`.
/// Also returns the `after` of the next page, which is empty if there is none. That is a thread
/// name too, so the scan covers only the projects that `identity` may read.
pub fn list_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    identity: &Identity,
    prefix: &str,
    after: &str,
) -> Result<(Vec<ThreadSummary>, String), ReadError> {
    let (prefix_start, prefix_end) = build_prefix_range(prefix);
    let page_start = prefix_start.max(build_successor_key(after));
    let mut records = Vec::new();
    for (start, end) in &list_readable_ranges(identity) {
        let (start, end) = (start.max(&page_start), end.min(&prefix_end));
        if start < end && records.len() < MAX_ITEM_COUNT {
            reader.scan(shard, start, end, &mut |key, record| {
                records.push((String::from_utf8_lossy(&key[1..]).into_owned(), record));
                records.len() < MAX_ITEM_COUNT
            })?;
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryShards;

    #[test]
    fn pages_and_their_cursors_name_only_readable_threads() {
        let mut names = vec!["web".to_owned(), "web2".to_owned()];
        for project in ["payroll", "web", "web-api", "web2"] {
            names.extend((0..=MAX_ITEM_COUNT).map(|index| format!("{project}/{index}")));
        }
        let (mut shards, mut batch) = (MemoryShards::default(), WriteBatch::default());
        for name in &names {
            write_creation(&mut batch, &name.parse().unwrap(), "admin", 0);
        }
        shards.apply(0, &batch);
        let roles = ["web", "web-api"].map(|project| (project.to_owned(), AccessRole::Read));
        let identity = Identity {
            user: "alice".into(),
            roles: roles.into(),
        };
        names.retain(|name| !name.starts_with("payroll") && !name.starts_with("web2"));
        names.sort();

        let (mut listed_names, mut next_page) = (Vec::new(), Some(String::new()));
        while let Some(after) = next_page {
            let (threads, cursor) = list_threads(&mut shards, 0, &identity, "", &after).unwrap();
            assert!(cursor.is_empty() || names.contains(&cursor), "{cursor}");
            listed_names.extend(threads.iter().map(|thread| thread.name.to_string()));
            next_page = Some(cursor).filter(|cursor| !cursor.is_empty());
        }
        assert_eq!(listed_names, names);
    }
}
