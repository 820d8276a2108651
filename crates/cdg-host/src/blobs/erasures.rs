//! Erases the blobs that a committed redaction names.
//!
//! The delta commits first, so that no backup finds an erasure without it. A work key in the same write
//! makes every later host of the thread continue, whatever becomes of the client.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_wire::{
    BlobOperation, BlobRedaction, BlobResult, Refusal, ServerFrame, ShardId, ThreadName, Version,
};

use super::{BlobEvent, BlobJobOutput, BlobService, OUTAGE_DELAY_MS, Requester};
use crate::ConnectionId;
use crate::context::Context;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::keys::ThreadKey;
use crate::log_reader::LogReader;
use crate::store::{ReadError, ShardReader, WriteBatch};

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
    /// Since when each attempt has met an unavailable shard.
    failure_start_ms: Option<u64>,
    /// The barriers of that user, each with its ID. They are answered at the end.
    barriers: Vec<(ConnectionId, u64)>,
}

impl Erasure {
    fn is_stalled(&self, now_ms: u64) -> bool {
        (self.failure_start_ms).is_some_and(|start_ms| start_ms + OUTAGE_DELAY_MS <= now_ms)
    }
}

#[derive(Default)]
pub(crate) struct ErasureOperations {
    /// The uploader of the entry of redactions.
    user: Option<Arc<str>>,
    operations: Vec<BlobOperation>,
}

/// Reads the operations that erase the blobs of the entry at `offset`.
fn read_operations(log: &mut LogReader<'_>, offset: u64) -> Result<ErasureOperations, ReadError> {
    let entry = log.read_entry(offset)?;
    let record = entry.uploaders.list_records(&entry.ranges).pop();
    let user = record.map(|(_, record)| record.restored_by.unwrap_or(record.user));
    let headers = log.read_stored_chunk(&entry)?.decode_structure()?;
    let redactions = headers.iter().flat_map(BlobRedaction::from_header);
    Ok(ErasureOperations {
        user,
        operations: redactions.map(Into::into).collect(),
    })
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

impl BlobService {
    /// Refuses for now if an erasure of `thread` is running.
    pub(crate) fn check_running_erasures(&self, thread: &ThreadName) -> Result<(), Refusal> {
        let mut erasures = self.erasures.values();
        delay_deletion(thread, erasures.any(|erasure| erasure.thread == *thread))
    }

    /// Starts to erase the blobs of the committed entry of redactions at `offset`, if it names any.
    pub(crate) fn start_erasure(&mut self, shard: ShardId, thread: ThreadName, offset: u64) {
        let mut running = self.erasures.values();
        if running.any(|erasure| erasure.offset == offset && erasure.thread == thread) {
            return;
        }
        self.last_id += 1;
        let id = self.last_id;
        let erasure = Erasure {
            shard,
            thread: thread.clone(),
            offset,
            user: None,
            operations: Vec::new(),
            retry_ms: None,
            failure_start_ms: None,
            barriers: Vec::new(),
        };
        self.erasures.insert(id, erasure);
        self.spawn_job(Job::new(
            shard,
            BACKGROUND_QUEUE,
            JobClass::Read,
            move |reader| {
                let log = &mut LogReader::new(reader, shard, &thread);
                BlobJobOutput::ErasureRead(id, read_operations(log, offset))
            },
        ));
    }

    pub(super) fn continue_erasure(
        &mut self,
        context: &mut Context,
        id: u64,
        read: ErasureOperations,
    ) {
        let erasure = self.get_erasure(id);
        (erasure.user, erasure.operations) = (read.user, read.operations);
        match erasure.operations.is_empty() {
            true => self.finish_erasure(id),
            false => self.send_erasure(context, id),
        }
    }

    /// Keeps the barrier `id` while a redaction by its session's user has blobs left to erase, so that
    /// a successful sync includes them. Returns whether it does. During an outage of another shard, the
    /// client is told so instead.
    pub(crate) fn defer_barrier(
        &mut self,
        context: &mut Context,
        thread: &ThreadName,
        connection: ConnectionId,
        id: u64,
    ) -> bool {
        let user = context.connections[&connection].identity.user.clone();
        let may_skip = context.get_negotiated_version(connection) >= Version::V4;
        let mut is_pending = false;
        for erasure in self.erasures.values_mut() {
            if erasure.thread != *thread || (erasure.user.as_ref()).is_some_and(|own| *own != user)
            {
                continue;
            }
            is_pending = true;
            if !(may_skip && erasure.is_stalled(context.now_ms)) {
                // The answer to a barrier also completes the earlier ones of its connection.
                let barriers = &mut erasure.barriers;
                barriers.retain(|(other, _)| *other != connection && context.is_open(*other));
                barriers.push((connection, id));
                return true;
            }
        }
        if is_pending {
            context
                .outbox
                .send_frame(connection, ServerFrame::ErasurePending);
        }
        false
    }

    pub(super) fn retry_erasures(&mut self, context: &mut Context) {
        let erasures = self.erasures.iter_mut();
        let due_ids = erasures.filter_map(|(&id, erasure)| {
            erasure
                .retry_ms
                .take_if(|retry_ms| *retry_ms <= context.now_ms)
                .and(Some(id))
        });
        for id in Vec::from_iter(due_ids) {
            self.send_erasure(context, id);
        }
    }

    pub(super) fn handle_erasure_results(
        &mut self,
        context: &mut Context,
        id: u64,
        results: &[BlobResult],
    ) {
        let has_failed =
            (results.iter()).any(|result| matches!(result, BlobResult::Unavailable(_)));
        let (now_ms, mut results) = (context.now_ms, results.iter());
        let shard = self.get_erasure(id).shard;
        if !context.shards[shard].is_leader {
            return self.finish_erasure(id);
        }
        let erasure = self.get_erasure(id);
        (erasure.operations).retain(|_| results.next() != Some(&BlobResult::Done));
        if !erasure.operations.is_empty() {
            erasure.retry_ms = Some(now_ms + RETRY_DELAY_MS);
            erasure.failure_start_ms =
                has_failed.then(|| erasure.failure_start_ms.unwrap_or(now_ms));
            if erasure.is_stalled(now_ms) {
                let barriers = std::mem::take(&mut erasure.barriers);
                self.release_barriers(barriers);
            }
            return;
        }
        let mut batch = WriteBatch::default();
        batch.delete(ThreadKey::BlobErasure.build_work_key(&erasure.thread, erasure.offset));
        self.propose_maintenance_batch(context, Requester::Cleanup, shard, batch);
        self.finish_erasure(id);
    }

    fn send_erasure(&mut self, context: &mut Context, id: u64) {
        let erasure = self.get_erasure(id);
        let (project, operations) = (
            erasure.thread.get_project().into(),
            erasure.operations.clone(),
        );
        self.start_request(context, Requester::Erasure(id), project, operations);
    }

    fn finish_erasure(&mut self, id: u64) {
        let erasure = self.erasures.remove(&id);
        self.release_barriers(erasure.expect("an erasure ends once").barriers);
    }

    fn release_barriers(&mut self, barriers: Vec<(ConnectionId, u64)>) {
        for (connection, id) in barriers {
            self.events
                .push_back(BlobEvent::BarrierReleased { connection, id });
        }
    }

    fn get_erasure(&mut self, id: u64) -> &mut Erasure {
        self.erasures.get_mut(&id).expect("the erasure is running")
    }
}
