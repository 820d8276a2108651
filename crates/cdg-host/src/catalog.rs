//! The catalog of a shard's threads.
//!
//! ```text
//! record = version bytes(creator) varint(created_ms) varint(byte_count) varint(last_activity_ms)
//! ```
//!
//! An empty record marks a deleted thread. It stays, so that no replica uploads the thread again.
//! A thread that has not been migrated yet has a record of version 1, without the last two fields.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_wire::{
    ALL_PROJECTS, AccessRole, Identity, MAX_ITEM_COUNT, ShardId, ThreadName, ThreadSummary,
};

use super::keys::{build_catalog_key, write_thread_erasure};
use crate::store::{ReadError, ShardReader, WriteBatch};

const FORMAT_VERSION: u8 = 2;
/// The longest time for which uploads leave the record of a thread with sessions unchanged.
const UPDATE_INTERVAL_MS: u64 = 60_000;

#[derive(PartialEq, Eq)]
pub enum ThreadStatus {
    Absent,
    Present(ThreadSummary),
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
            Some(record) => ThreadStatus::Present(decode_record(thread.as_str(), &record)?),
        },
    )
}

/// The record of a thread in memory, which is written less often than it changes.
pub struct CatalogRecord {
    summary: ThreadSummary,
    /// The last activity in the stored record, if that record is outdated.
    stored_activity_ms: Option<u64>,
}

impl From<ThreadSummary> for CatalogRecord {
    fn from(summary: ThreadSummary) -> Self {
        Self {
            summary,
            stored_activity_ms: None,
        }
    }
}

impl CatalogRecord {
    pub fn new(name: ThreadName, creator: &str, created_ms: u64) -> Self {
        ThreadSummary {
            name,
            creator: creator.to_owned(),
            created_ms,
            byte_count: 0,
            last_activity_ms: 0,
        }
        .into()
    }

    /// Records that the log has grown to `byte_count`, and adds the record to `batch` if that is due.
    pub fn record_upload(&mut self, batch: &mut WriteBatch, byte_count: u64, unix_ms: u64) {
        let stored_ms = *self
            .stored_activity_ms
            .get_or_insert(self.summary.last_activity_ms);
        let is_first = std::mem::replace(&mut self.summary.byte_count, byte_count) == 0;
        self.summary.last_activity_ms = unix_ms;
        if is_first || unix_ms.abs_diff(stored_ms) >= UPDATE_INTERVAL_MS {
            self.write_if_outdated(batch);
        }
    }

    /// Adds to `batch` the record of a log that was migrated up to `byte_count`, with deltas until `unix_ms`.
    pub fn record_migration(&mut self, batch: &mut WriteBatch, byte_count: u64, unix_ms: u64) {
        self.record_upload(
            batch,
            byte_count,
            unix_ms.max(self.summary.last_activity_ms),
        );
        self.write_if_outdated(batch);
    }

    pub fn write_if_outdated(&mut self, batch: &mut WriteBatch) {
        if self.stored_activity_ms.take().is_some() {
            let (mut record, summary) = (vec![FORMAT_VERSION], &self.summary);
            write_bytes(&mut record, summary.creator.as_bytes());
            for value in [
                summary.created_ms,
                summary.byte_count,
                summary.last_activity_ms,
            ] {
                write_varint(&mut record, value);
            }
            batch.put(build_catalog_key(summary.name.as_str()), record);
        }
    }
}

pub fn write_deletion(batch: &mut WriteBatch, thread: &ThreadName) {
    write_thread_erasure(batch, thread);
    batch.put(build_catalog_key(thread.as_str()), Vec::new());
    batch.purge = true;
}

/// A part of a listing, and the cursor of the next part.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Page<T, C> {
    pub items: Vec<T>,
    pub next: Option<C>,
}

/// Returns an identity that may read exactly the threads of the valid `project`.
pub fn create_project_reader(project: &str) -> Identity {
    Identity {
        user: "".into(),
        roles: [(project.to_owned(), AccessRole::Read)].into(),
    }
}

/// Lists the projects that `identity` may read, in ascending order. Returns `None` for all.
pub fn list_readable_projects(identity: &Identity) -> Option<impl Iterator<Item = &String>> {
    (!identity.has_role(ALL_PROJECTS, AccessRole::Read))
        .then(|| identity.roles.keys().filter(|name| !name.contains('/')))
}

/// Returns the key ranges of the threads that `identity` may read, in ascending order.
fn list_readable_ranges(identity: &Identity) -> Vec<(Vec<u8>, Vec<u8>)> {
    let Some(projects) = list_readable_projects(identity) else {
        return vec![build_prefix_range("")];
    };
    if let Some((thread, _)) = identity.get_delegation() {
        return vec![(
            build_catalog_key(thread.as_str()),
            build_successor_key(thread.as_str()),
        )];
    }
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
    let version = reader.read_u8()?;
    let (creator, created_ms) = (reader.read_str()?.to_owned(), reader.read_varint()?);
    let (byte_count, last_activity_ms) = match version {
        1 => (0, created_ms),
        FORMAT_VERSION => (reader.read_varint()?, reader.read_varint()?),
        _ => return Err(DecodeError::UnsupportedVersion(version)),
    };
    let name = name
        .parse()
        .map_err(|_| DecodeError::Invalid("invalid thread name"))?;
    Ok(ThreadSummary {
        name,
        creator,
        created_ms,
        byte_count,
        last_activity_ms,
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
            CatalogRecord::new(name.parse().unwrap(), "admin", 0).record_upload(&mut batch, 1, 0);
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
