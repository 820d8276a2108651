//! Migrates the blobs of format 1, which lie whole in their project's shard.
//!
//! ```text
//! 'b' project 0 'm' blob    marker
//! 'b' project 0 'r' blob    empty: the blob was redacted
//! 'b' project 0 'v' blob    compressed content
//! ```
//!
//! The shard's leader uploads them as a client would, redactions first, and deletes each batch once it
//! is committed elsewhere. Every step is idempotent, so the next leader continues with what is left.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::Reader;
use cdg_delta::limits::MAX_V3_BLOB_BYTES;
use cdg_delta::{BlobId, DecodeError};
use cdg_wire::blobs::{collect_batch, count_pieces};
use cdg_wire::{
    BlobOperation, BlobRedaction, BlobResult, MAX_ITEM_COUNT, MAX_PIECE_BYTES, ShardId,
};

use super::{BlobJobOutput, BlobService, Requester};
use crate::context::Context;
use crate::disk_headroom::DiskHeadroom;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::store::{ReadError, ShardReader, WriteBatch};

const STEP_BYTES: usize = 4 << 20;
const RETRY_DELAY_MS: u64 = 200;

pub(crate) struct Step {
    shard: ShardId,
    project: Arc<str>,
    requests: VecDeque<Vec<BlobOperation>>,
    /// Deletes the old keys, after the requests have succeeded.
    cleanup: Option<WriteBatch>,
    /// The size of the old values.
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Migration {
    /// The shards that may have blobs in format 1.
    pub shards: BTreeSet<ShardId>,
    step: Option<Step>,
    is_running: bool,
    retry_ms: u64,
}

pub(super) fn build_key(project: &str, suffix: &[u8]) -> Vec<u8> {
    [b"b", project.as_bytes(), suffix].concat()
}

fn find_first_key(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    start: &[u8],
    end: &[u8],
) -> Result<Option<Vec<u8>>, ReadError> {
    let mut first_key = None;
    reader.scan(shard, start, end, &mut |key, _| {
        first_key.replace(key.to_vec()).is_some()
    })?;
    Ok(first_key)
}

pub(super) fn has_blobs(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
) -> Result<bool, ReadError> {
    let first_key = find_first_key(
        reader,
        shard,
        &build_key(project, &[0]),
        &build_key(project, &[1]),
    );
    Ok(first_key?.is_some())
}

fn read_step(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    headroom: DiskHeadroom,
) -> Result<Option<Step>, ReadError> {
    let Some(first_key) = find_first_key(reader, shard, b"b", b"c")? else {
        return Ok(None);
    };
    let project = String::from_utf8_lossy(
        first_key[1..]
            .split(|&byte| byte == 0)
            .next()
            .unwrap_or_default(),
    );
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    reader.scan(
        shard,
        &build_key(&project, b"\0r"),
        &build_key(&project, b"\0w"),
        &mut |key, value| {
            byte_count += value.len();
            entries.push((key.to_vec(), value));
            byte_count < STEP_BYTES && entries.len() < MAX_ITEM_COUNT
        },
    )?;
    let (mut cleanup, mut operations) = (WriteBatch::default(), VecDeque::new());
    if entries.is_empty() {
        // A later redaction relies on the old copies being gone from the disk.
        cleanup.delete_range(build_key(&project, &[0]), build_key(&project, &[1]));
        cleanup.purge = true;
    }
    let mut keys = Vec::new();
    for (key, value) in entries {
        let id = key
            .last_chunk()
            .ok_or(DecodeError::Invalid("blob key is too short"))?;
        operations.extend(convert_blob(BlobId(*id), &value)?);
        keys.push(key);
    }
    headroom.write_deletions(&mut cleanup, keys, byte_count);
    let requests =
        std::iter::repeat_with(|| collect_batch(MAX_PIECE_BYTES, || operations.pop_front()));
    Ok(Some(Step {
        shard,
        project: project.into(),
        requests: requests
            .take_while(|operations| !operations.is_empty())
            .collect(),
        cleanup: Some(cleanup),
        byte_count,
    }))
}

pub(super) fn decode_blob(value: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    Reader::new(value).read_compressed(MAX_V3_BLOB_BYTES)
}

fn convert_blob(id: BlobId, value: &Bytes) -> Result<Vec<BlobOperation>, DecodeError> {
    if value.is_empty() {
        return Ok(vec![BlobRedaction::new_erasure(id).into()]);
    }
    let content = decode_blob(value)?;
    let pieces =
        (0..count_pieces(&content)).map(|index| BlobOperation::new_put(id, &content, index));
    Ok(pieces
        .chain(BlobOperation::new_finish(id, &content))
        .collect())
}

impl BlobService {
    /// Starts the next job, request or write. Only one runs on a node, which bounds the memory.
    pub(super) fn continue_migration(&mut self, context: &mut Context) {
        let (may_start_step, headroom) = (
            context.admission.may_start_migration_step(),
            context.admission.get_disk_headroom(),
        );
        let migration = &mut self.migration;
        if migration.is_running || context.now_ms < migration.retry_ms {
            return;
        }
        migration.is_running = true;
        if let Some(step) = migration
            .step
            .as_mut()
            .filter(|step| context.shards[step.shard].is_leader)
        {
            if let Some(operations) = step.requests.front().cloned() {
                let project = step.project.clone();
                return self.start_request(context, Requester::Migration, project, operations);
            }
            if let (shard, Some(cleanup)) = (step.shard, step.cleanup.take()) {
                context.admission.record_migrated_bytes(step.byte_count);
                return self.propose_maintenance_batch(
                    context,
                    Requester::Migration,
                    shard,
                    cleanup,
                );
            }
        }
        migration
            .shards
            .extend(migration.step.take().map(|step| step.shard));
        migration
            .shards
            .retain(|&shard| context.shards[shard].is_leader);
        let Some(shard) = may_start_step
            .then(|| migration.shards.pop_first())
            .flatten()
        else {
            migration.is_running = false;
            return;
        };
        let leadership_epoch = context.shards[shard].leadership_epoch;
        self.spawn_job(Job::new(
            shard,
            BACKGROUND_QUEUE,
            JobClass::Large,
            move |reader| {
                let step = read_step(reader, shard, headroom);
                BlobJobOutput::MigrationStep {
                    shard,
                    leadership_epoch,
                    step,
                }
            },
        ));
    }

    /// `step` is `None` if its read must be repeated, and `Some(None)` if `shard` has no step left.
    pub(super) fn handle_migration_step(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        step: Option<Option<Step>>,
    ) {
        let migration = &mut self.migration;
        match step {
            Some(step) => migration.step = step,
            None => {
                migration.shards.insert(shard);
                migration.retry_ms = context.now_ms + RETRY_DELAY_MS;
            }
        }
        migration.is_running = false;
        self.continue_migration(context);
    }

    /// Keeps the operations of the current request that have not succeeded.
    pub(super) fn handle_migration_results(
        &mut self,
        context: &mut Context,
        results: &[BlobResult],
    ) {
        let migration = &mut self.migration;
        migration.is_running = false;
        if results.iter().any(|result| {
            matches!(
                result,
                BlobResult::Unavailable(_) | BlobResult::Missing { .. }
            )
        }) {
            migration.retry_ms = context.now_ms + RETRY_DELAY_MS;
        }
        if let Some(step) = &mut migration.step
            && let Some(operations) = step.requests.front_mut()
        {
            let mut remaining_results = results.iter();
            operations.retain(|_| {
                !matches!(
                    remaining_results.next(),
                    Some(BlobResult::Done | BlobResult::Stored(_))
                )
            });
            let missing_count = results
                .iter()
                .filter(|result| matches!(result, BlobResult::Missing { .. }))
                .count();
            if operations.is_empty() {
                step.requests.pop_front();
            } else if missing_count == operations.len() {
                // A redaction has discarded earlier pieces, so the step is read again.
                (step.requests, step.cleanup) = (VecDeque::new(), None);
            }
        }
        self.continue_migration(context);
    }
}
