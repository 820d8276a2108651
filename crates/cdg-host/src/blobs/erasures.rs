//! Erases the blobs that a committed redaction names.
//!
//! The delta commits first, so that no backup finds an erasure without it. A work key in the same write
//! makes every later host of the thread continue, whatever becomes of the client.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_wire::{BlobOperation, BlobRedaction, BlobResult, Refusal, ShardId, ThreadName};

use super::Requester;
use crate::jobs::JobClass;
use crate::keys::ThreadKey;
use crate::log_reader::LogReader;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::{ConnectionId, Host, ThreadId};

const RETRY_DELAY_MS: u64 = 250;

/// By ID.
pub(super) type Erasures = BTreeMap<u64, Erasure>;

pub(super) struct Erasure {
    shard: ShardId,
    thread: ThreadName,
    /// The start of the entry of redactions.
    offset: u64,
    /// The user who uploaded the entry; `None` until it is read.
    user: Option<Arc<str>>,
    /// Those that have not succeeded.
    operations: Vec<BlobOperation>,
    retry_ms: Option<u64>,
    /// The barriers of that user, each with its ID. They are answered at the end.
    barriers: Vec<(ConnectionId, u64)>,
}

/// Returns the uploader of the entry at `offset`, and the operations that erase its blobs.
fn read_operations(
    log: &mut LogReader<'_>,
    offset: u64,
) -> Result<(Option<Arc<str>>, Vec<BlobOperation>), ReadError> {
    let entry = log.read_entry(offset)?;
    let record = entry.uploaders.list_records(&entry.ranges).pop();
    let user = record.map(|(_, record)| record.restored_by.unwrap_or(record.user));
    let headers = log.read_stored_chunk(&entry)?.decode_structure()?;
    let redactions = headers.iter().flat_map(BlobRedaction::from_header);
    Ok((user, redactions.map(Into::into).collect()))
}

/// Delays the deletion of `thread` while `is_erasing`, because it would remove the work key and its entry.
fn delay_deletion(thread: &ThreadName, is_erasing: bool) -> Result<(), Refusal> {
    if !is_erasing {
        return Ok(());
    }
    Err(Refusal::Retry {
        delay_ms: RETRY_DELAY_MS as u32,
        reason: format!("redacted blobs of thread {thread} are not erased yet"),
    })
}

/// Refuses for now if `thread` has the work key of an erasure.
pub(crate) fn check_stored_erasures(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<(), Refusal> {
    let [start, end] =
        [0, u64::MAX].map(|offset| ThreadKey::BlobErasure.build_work_key(thread, offset));
    let mut has_key = false;
    reader.scan(shard, &start, &end, &mut |_, _| {
        has_key = true;
        false
    })?;
    delay_deletion(thread, has_key)
}

impl Host {
    /// Refuses for now if an erasure of `thread` is running.
    pub(crate) fn check_running_erasures(&self, thread: &ThreadName) -> Result<(), Refusal> {
        let mut erasures = self.blobs.erasures.values();
        delay_deletion(thread, erasures.any(|erasure| erasure.thread == *thread))
    }

    /// Starts to erase the blobs of the committed entry of redactions at `offset`, if it names any.
    pub(crate) fn start_blob_erasure(&mut self, thread: ThreadId, offset: u64) {
        let (shard, thread) = (
            self.threads[thread].shard,
            self.threads[thread].name.clone(),
        );
        let mut running = self.blobs.erasures.values();
        if running.any(|erasure| erasure.offset == offset && erasure.thread == thread) {
            return;
        }
        self.blobs.last_id += 1;
        let id = self.blobs.last_id;
        let erasure = Erasure {
            shard,
            thread: thread.clone(),
            offset,
            user: None,
            operations: Vec::new(),
            retry_ms: None,
            barriers: Vec::new(),
        };
        self.blobs.erasures.insert(id, erasure);
        let run = move |reader: &mut dyn ShardReader| {
            read_operations(&mut LogReader::new(reader, shard, &thread), offset)
        };
        self.spawn_job(shard, None, JobClass::Read, run, move |host, result| {
            // After a failed read the node stops leading, and the next host finds the work key.
            let erasure = host.get_erasure(id);
            (erasure.user, erasure.operations) = result.unwrap_or_default();
            match erasure.operations.is_empty() {
                true => host.finish_erasure(id),
                false => host.send_erasure(id),
            }
        });
    }

    /// Keeps the barrier `id` while a redaction by its session's user has blobs left to erase, so that
    /// a successful sync includes them. Returns whether it does.
    pub(crate) fn defer_barrier(&mut self, connection: ConnectionId, id: u64) -> bool {
        let state = &self.connections[&connection];
        let thread = (state.session.as_ref()).map(|session| &self.threads[session.thread].name);
        let erasure = self.blobs.erasures.values_mut().find(|erasure| {
            Some(&erasure.thread) == thread
                && (erasure.user.as_ref()).is_none_or(|user| *user == state.identity.user)
        });
        // The answer to a barrier also completes the earlier ones of its connection.
        erasure.is_some_and(|erasure| {
            let barriers = &mut erasure.barriers;
            barriers
                .retain(|(other, _)| *other != connection && self.connections.contains_key(other));
            barriers.push((connection, id));
            true
        })
    }

    pub(super) fn retry_erasures(&mut self) {
        let erasures = self.blobs.erasures.iter_mut();
        let due_ids = erasures.filter_map(|(&id, erasure)| {
            erasure
                .retry_ms
                .take_if(|retry_ms| *retry_ms <= self.now_ms)
                .and(Some(id))
        });
        for id in Vec::from_iter(due_ids) {
            self.send_erasure(id);
        }
    }

    pub(super) fn handle_erasure_results(&mut self, id: u64, results: &[BlobResult]) {
        let (retry_ms, mut results) = (self.now_ms + RETRY_DELAY_MS, results.iter());
        let shard = self.get_erasure(id).shard;
        if !self.shards[shard as usize].is_leader {
            return self.finish_erasure(id);
        }
        let erasure = self.get_erasure(id);
        (erasure.operations).retain(|_| results.next() != Some(&BlobResult::Done));
        if !erasure.operations.is_empty() {
            erasure.retry_ms = Some(retry_ms);
            return;
        }
        let mut batch = WriteBatch::default();
        batch.delete(ThreadKey::BlobErasure.build_work_key(&erasure.thread, erasure.offset));
        self.propose_maintenance_batch(shard, batch);
        self.finish_erasure(id);
    }

    fn send_erasure(&mut self, id: u64) {
        let erasure = self.get_erasure(id);
        let (project, operations) = (
            erasure.thread.get_project().into(),
            erasure.operations.clone(),
        );
        self.start_blob_request(Requester::Erasure(id), project, operations);
    }

    fn finish_erasure(&mut self, id: u64) {
        let erasure = self.blobs.erasures.remove(&id);
        for (connection, id) in erasure.expect("an erasure ends once").barriers {
            self.continue_session(connection, |host| host.answer_barrier(connection, id));
        }
    }

    fn get_erasure(&mut self, id: u64) -> &mut Erasure {
        self.blobs
            .erasures
            .get_mut(&id)
            .expect("the erasure is running")
    }
}
