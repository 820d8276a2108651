//! The storage side of shard transfers: the journal of changed keys, and the reading of chunks.
//!
//! The journal of shard `s` is the storage's shard `shard_count + s`:
//!
//! ```text
//! key   = index of the record's last entry: u64, big-endian
//! value = (index:varint batch:bytes)*
//! ```
//!
//! `batch` is the entry's [`WriteBatch`], with every put replaced by a deletion of its key.

use std::collections::{BTreeSet, VecDeque};
use std::{fmt, mem};

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_replication::{
    ChunkRequest, JournalAppend, JournalCursor, KeyRange, Replication, ShardId, TransferRange,
};
use cdg_storage::{Damage, SegmentStore, ShardRange, ShardSnapshot, Storage, get_successor};

use crate::NodeError;

const TARGET_RECORD_BYTES: usize = 2 << 10;

pub(crate) struct Transfers {
    shard_count: ShardId,
    /// Bounded by the outstanding requests of the peers.
    jobs: VecDeque<ChunkJob>,
    is_job_running: bool,
}

/// Reads one chunk for a peer.
pub struct ChunkJob {
    request: ChunkRequest,
    state: ShardSnapshot,
    journal: ShardSnapshot,
}

#[derive(Debug)]
pub struct ChunkResult {
    request: ChunkRequest,
    /// The payload, and the remainder of the requested range.
    chunk: Result<(Bytes, Option<TransferRange>), NodeError>,
}

impl Transfers {
    pub fn new(shard_count: ShardId) -> Self {
        Self {
            shard_count,
            jobs: VecDeque::new(),
            is_job_running: false,
        }
    }

    pub fn append_journal(
        &self,
        store: &mut SegmentStore,
        append: JournalAppend,
    ) -> Result<(), NodeError> {
        let (shard, mut record) = (append.shard, Vec::new());
        let mut entries = append.entries.into_iter().peekable();
        while let Some((index, payload)) = entries.next() {
            let mut batch = WriteBatch::decode(&payload)
                .map_err(|source| NodeError::InvalidBatch { shard, source })?;
            for operation in &mut batch.operations {
                if let WriteOperation::Put { key, .. } = operation {
                    *operation = WriteOperation::Delete {
                        key: mem::take(key),
                    };
                }
            }
            write_varint(&mut record, index);
            write_bytes(&mut record, &batch.encode());
            if record.len() >= TARGET_RECORD_BYTES || entries.peek().is_none() {
                let [key, value] = [&index.to_be_bytes(), &record[..]].map(Bytes::copy_from_slice);
                store.put(self.shard_count + shard, key, value);
                record.clear();
            }
        }
        Ok(())
    }

    pub fn clear_journal(&self, store: &mut SegmentStore, shard: ShardId) {
        store.delete_shard(self.shard_count + shard);
    }

    /// Starts the repair of `damage`, and returns the shards that have become unreadable.
    pub fn start_repair(
        &self,
        storage: &mut Storage,
        replication: &mut Replication,
        damage: &Damage,
    ) -> Vec<ShardId> {
        let mut shards = Vec::new();
        for ShardRange { shard, start, end } in storage.isolate_damage(damage) {
            match shard.checked_sub(self.shard_count) {
                Some(shard) => replication.discard_journal(shard),
                None => {
                    replication.repair_keys(shard, KeyRange { start, end });
                    shards.push(shard);
                }
            }
        }
        shards
    }

    pub fn add_request(&mut self, store: &mut SegmentStore, request: ChunkRequest) {
        self.jobs.retain(|job| !request.replaces(&job.request));
        self.jobs.push_back(ChunkJob {
            state: store.create_snapshot(request.shard),
            journal: store.create_snapshot(self.shard_count + request.shard),
            request,
        });
    }

    pub fn poll_job(&mut self) -> Option<ChunkJob> {
        let job = self.jobs.pop_front_if(|_| !self.is_job_running)?;
        self.is_job_running = true;
        Some(job)
    }

    pub fn handle_result(
        &mut self,
        replication: &mut Replication,
        result: ChunkResult,
    ) -> Result<(), NodeError> {
        self.is_job_running = false;
        replication.handle_chunk_read(result.request, result.chunk.as_ref().ok().cloned());
        result.chunk.map(drop)
    }
}

impl ChunkJob {
    pub(crate) fn run(self) -> ChunkResult {
        let mut batch = WriteBatch::default();
        let remainder = match self.request.range {
            TransferRange::Keys(ref keys) => self.read_keys(keys, &mut batch),
            TransferRange::Journal { start, last_index } => {
                let next = self.read_changes(start, last_index, &mut batch);
                next.map(|next| next.map(|start| TransferRange::Journal { start, last_index }))
            }
        };
        ChunkResult {
            request: self.request,
            chunk: remainder.map(|remainder| (batch.encode(), remainder)),
        }
    }

    fn read_keys(
        &self,
        keys: &KeyRange,
        batch: &mut WriteBatch,
    ) -> Result<Option<TransferRange>, NodeError> {
        let (mut byte_count, mut remainder) = (0, None);
        self.state
            .scan(&keys.start, keys.end.as_deref(), |key, value| {
                byte_count += key.len() + value.len();
                batch.put(Bytes::copy_from_slice(key), value);
                if byte_count >= self.request.max_bytes {
                    remainder = Some(KeyRange {
                        start: get_successor(key).into(),
                        end: keys.end.clone(),
                    });
                }
                remainder.is_none()
            })?;
        Ok(remainder.map(TransferRange::Keys))
    }

    /// Adds the journal's erasures, and the current value of each key that it lists. Returns where
    /// the next chunk starts.
    ///
    /// Values are read in key order, which is several times faster than the journal's order. Their
    /// sizes are unknown until then, so the changes are taken in groups of doubling length.
    fn read_changes(
        &self,
        start: JournalCursor,
        last_index: u64,
        batch: &mut WriteBatch,
    ) -> Result<Option<JournalCursor>, NodeError> {
        let (mut byte_count, mut next, mut group_length) = (0, Some(start), 1);
        let max_bytes = self.request.max_bytes;
        // The keys that `batch` has written since its last erasure.
        let mut written_keys = BTreeSet::new();
        while let Some(start) = next.filter(|_| byte_count < max_bytes) {
            let mut group = self.read_group(start, last_index, group_length)?;
            if !group.batch.operations.is_empty() {
                written_keys.clear();
            }
            let keys = Vec::from_iter(group.keys.difference(&written_keys).cloned());
            byte_count += group.key_bytes;
            self.state.get_values(&keys, |key, value| {
                byte_count += value.as_ref().map_or(0, Bytes::len);
                match value {
                    Some(value) => group.batch.put(key.clone(), value),
                    None => group.batch.delete(key.clone()),
                }
                byte_count < 2 * max_bytes
            })?;
            if group_length > 1 && byte_count >= 2 * max_bytes {
                break;
            }
            batch.operations.extend(group.batch.operations);
            written_keys.append(&mut group.keys);
            (next, group_length) = (group.next, 2 * group_length);
        }
        Ok(next)
    }

    /// Reads at most `max_count` operations of the journal.
    fn read_group(
        &self,
        start: JournalCursor,
        last_index: u64,
        max_count: usize,
    ) -> Result<ChangeGroup, NodeError> {
        let mut group = ChangeGroup::default();
        let mut add_record = |record: Bytes| {
            for (index, entry) in decode_record(&record)? {
                let cursors = (0..).map(|operation| JournalCursor { index, operation });
                for (cursor, operation) in cursors.zip(entry.operations) {
                    if index > last_index || group.operation_count == max_count {
                        group.next = Some(cursor).filter(|_| index <= last_index);
                        return Ok(false);
                    } else if cursor >= start {
                        group.add_operation(operation, entry.purge);
                    }
                }
            }
            Ok(true)
        };
        let (shard, mut result) = (self.request.shard, Ok(true));
        self.journal
            .scan(&start.index.to_be_bytes(), None, |_, record| {
                result = add_record(record);
                result == Ok(true)
            })?;
        result.map_err(|source| NodeError::InvalidBatch { shard, source })?;
        Ok(group)
    }
}

/// Consecutive operations of a journal.
#[derive(Default)]
struct ChangeGroup {
    /// The erasures. Current values are right after any of them, so they follow all.
    batch: WriteBatch,
    keys: BTreeSet<Bytes>,
    operation_count: usize,
    key_bytes: usize,
    /// The start of the next group.
    next: Option<JournalCursor>,
}

impl ChangeGroup {
    fn add_operation(&mut self, operation: WriteOperation, is_purge: bool) {
        self.operation_count += 1;
        match operation {
            WriteOperation::Put { key, .. } | WriteOperation::Delete { key } => {
                self.key_bytes += key.len();
                if is_purge {
                    self.batch.delete_range(key.clone(), get_successor(&key));
                }
                self.keys.insert(key);
            }
            WriteOperation::DeleteRange { start, end } => {
                self.key_bytes += start.len() + end.len();
                self.batch.delete_range(start, end);
            }
        }
    }
}

/// See [`cdg_replication::Config::extract_erasures`]. A journal chunk expresses all of its erasures as
/// range deletions. An invalid `payload` is returned whole, so that its application fails.
pub(crate) fn extract_erasures(payload: &Bytes) -> Option<Bytes> {
    let Ok(mut batch) = WriteBatch::decode(payload) else {
        return Some(payload.clone());
    };
    batch
        .operations
        .retain(|operation| matches!(operation, WriteOperation::DeleteRange { .. }));
    (batch.purge || !batch.operations.is_empty()).then(|| batch.encode())
}

fn decode_record(record: &Bytes) -> Result<Vec<(u64, WriteBatch)>, DecodeError> {
    let (mut reader, mut entries) = (Reader::new(record), Vec::new());
    while !reader.is_empty() {
        let index = reader.read_varint()?;
        entries.push((
            index,
            WriteBatch::decode(&record.slice_ref(reader.read_bytes()?))?,
        ));
    }
    Ok(entries)
}

impl fmt::Debug for ChunkJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.request.fmt(formatter)
    }
}
