//! A follower's side of [`Request::ValidateChunk`](cdg_wire::Request::ValidateChunk).
//!
//! The request can overtake the commit of its pieces, so it waits until the last one is applied.

use std::collections::BTreeMap;

use cdg_wire::{Refusal, Response, RunSummary, ShardId, ThreadName, ValidUpload, get_thread_shard};

use super::{Host, JobOutput};
use crate::ConnectionId;
use crate::items::StagedItem;
use crate::jobs::{Job, JobClass, get_request_queue};
use crate::keys::build_piece_key;
use crate::log_reader::LogReader;
use crate::pieces::UploadedChunk;
use crate::store::WriteBatch;

/// The host has long validated the chunk itself by then.
const PIECE_TIMEOUT_MS: u64 = 500;

/// A connection, and the ID of its request.
type RequestKey = (ConnectionId, u64);

/// The requests whose pieces may not be applied yet.
pub(super) type WaitingValidations = BTreeMap<RequestKey, WaitingValidation>;

pub(super) struct WaitingValidation {
    shard: ShardId,
    thread: ThreadName,
    item: StagedItem,
    last_piece_key: Vec<u8>,
    deadline_ms: u64,
}

pub(super) enum ValidationJobOutput {
    Searched { key: RequestKey, has_pieces: bool },
    Validated(RequestKey, Option<Box<(RunSummary, u64)>>),
}

impl Host {
    pub(super) fn handle_validation_request(
        &mut self,
        key @ (connection, id): RequestKey,
        thread: ThreadName,
        item: StagedItem,
    ) {
        let context = &mut self.context;
        if !context.connections[&connection].identity.is_node() {
            let refusal = Refusal::Unauthorized("only a node may request a validation".into());
            return context.answer_request(connection, id, Err(refusal));
        }
        let shard = get_thread_shard(&thread, context.config.shard_count);
        if !context.shards[shard].route.is_readable {
            return context.answer_request(connection, id, Ok(Response::ValidChunk(None)));
        }
        let piece_key = build_piece_key(&thread, item.number, item.byte_count as u32);
        let validation = WaitingValidation {
            shard,
            thread,
            item,
            last_piece_key: piece_key.clone(),
            deadline_ms: context.now_ms + PIECE_TIMEOUT_MS,
        };
        self.waiting_validations.insert(key, validation);
        let queue = get_request_queue(connection);
        let job = Job::new(shard, queue, JobClass::Read, move |reader| {
            let has_pieces = matches!(reader.get(shard, &piece_key), Ok(Some(_)));
            JobOutput::Validation(ValidationJobOutput::Searched { key, has_pieces })
        });
        self.jobs.push_job(job);
    }

    /// Starts the validations whose last piece is in the applied `batch`.
    pub(super) fn start_applied_validations(&mut self, shard: ShardId, batch: &WriteBatch) {
        let is_applied = |(_, validation): &(_, &WaitingValidation)| {
            validation.shard == shard
                && (batch.operations.iter())
                    .any(|operation| *operation.get_fields().1 == validation.last_piece_key)
        };
        let applied = self.waiting_validations.iter().filter(is_applied);
        for key in Vec::from_iter(applied.map(|(&key, _)| key)) {
            self.start_validation_job(key);
        }
    }

    fn start_validation_job(&mut self, key: RequestKey) {
        let Some(validation) = self.waiting_validations.remove(&key) else {
            return;
        };
        let (shard, chunk) = (validation.shard, UploadedChunk::Staged(validation.item));
        let (queue, class) = (get_request_queue(key.0), chunk.get_job_class());
        self.jobs
            .push_job(Job::new(shard, queue, class, move |reader| {
                let chunk =
                    chunk.read_chunk(&mut LogReader::new(reader, shard, &validation.thread));
                // The host finds the reason of a failure, and the headers that the response cannot hold.
                let confirmation = (chunk.ok().flatten())
                    .and_then(|chunk| ValidUpload::from_chunk(chunk).ok())
                    .map(|upload| (upload.summary, upload.time_ms))
                    .filter(|(summary, _)| {
                        summary.redactions.is_empty() && summary.blob_headers.is_empty()
                    });
                JobOutput::Validation(ValidationJobOutput::Validated(
                    key,
                    confirmation.map(Box::new),
                ))
            }));
    }

    pub(super) fn finish_validation_job(&mut self, output: ValidationJobOutput) {
        match output {
            ValidationJobOutput::Searched {
                key,
                has_pieces: true,
            } => self.start_validation_job(key),
            ValidationJobOutput::Searched { .. } => {}
            ValidationJobOutput::Validated((connection, id), confirmation) => {
                let response = Response::ValidChunk(confirmation);
                self.context.answer_request(connection, id, Ok(response));
            }
        }
    }

    pub(super) fn expire_waiting_validations(&mut self) {
        let now_ms = self.context.now_ms;
        for ((connection, id), _) in (self.waiting_validations)
            .extract_if(.., |_, validation| validation.deadline_ms <= now_ms)
        {
            (self.context).answer_request(connection, id, Ok(Response::ValidChunk(None)));
        }
    }
}
