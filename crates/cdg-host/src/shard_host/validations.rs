//! Validates large uploads, and shares that work with the followers while the node is busy.
//!
//! Validation is most of a host's CPU time in a storm. The followers have the same pieces, and idle
//! processors. A follower only ever saves the host work: whatever it does not confirm in time, the host
//! validates itself. See `journal/storm-acknowledgements.md`.

use std::collections::BTreeMap;

use cdg_wire::{Refusal, Request, Response, RunSummary, ValidUpload, Version};

use super::ShardHost;
use super::upload_state::{StepEvent, UploadProofs};
use crate::ConnectionId;
use crate::context::Context;
use crate::items::StagedItem;
use crate::jobs::JobClass;
use crate::outbox::HostOutput;
use crate::pieces::UploadedChunk;

/// Sets the IDs of these forwarded requests apart from those of the blob service.
const REQUEST_ID_FLAG: u64 = 1 << 63;
/// A stopped or lagging follower gets no more requests than this.
const MAX_FOLLOWER_REQUEST_COUNT: usize = 24;
/// The host takes an upload back from a follower that has confirmed none for this long, and from any
/// follower after the second time. A deadline alone would repeat the work of one that has a queue.
const SILENCE_TIMEOUT_MS: u64 = 100;
const REQUEST_TIMEOUT_MS: u64 = 400;

/// The unanswered requests to followers.
#[derive(Default)]
pub(super) struct RemoteValidations {
    last_number: u64,
    requests: BTreeMap<u64, RemoteValidation>,
}

struct RemoteValidation {
    address: String,
    start_ms: u64,
    /// When the follower has last confirmed another upload, or else `start_ms`.
    progress_ms: u64,
    /// `None` once the host has taken the upload back.
    upload: Option<(ConnectionId, StagedItem, UploadProofs)>,
}

impl RemoteValidations {
    /// Returns the one of `followers` with the fewest requests, unless all are at their limit.
    fn select_follower<'a>(&self, followers: &'a [String]) -> Option<&'a String> {
        let count_requests = |address: &String| {
            let requests = self.requests.values();
            requests.filter(|other| other.address == *address).count()
        };
        let counts = followers
            .iter()
            .map(|address| (count_requests(address), address));
        let (count, address) = counts.min()?;
        (count < MAX_FOLLOWER_REQUEST_COUNT).then_some(address)
    }
}

impl ShardHost {
    pub fn is_validation_request(id: u64) -> bool {
        id & REQUEST_ID_FLAG != 0
    }

    /// Continues the running step with [`StepEvent::Validated`].
    pub(super) fn start_validation(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        chunk: UploadedChunk,
        proofs: UploadProofs,
    ) -> Result<(), Refusal> {
        let (_, thread) = self.get_session(connection)?;
        let (name, shard) = (thread.name.clone(), thread.shard);
        let needs_follower = thread.validation_count >= context.config.local_validation_count
            && context.admission.is_busy()
            && context.cluster_version >= Version::V4
            && matches!(chunk.get_job_class(), JobClass::Decode);
        let followers = &context.shards[shard].route.followers;
        let Some((item, address)) = (chunk.get_item().filter(|_| needs_follower))
            .and_then(|item| Some((item, self.validations.select_follower(followers)?)))
        else {
            return self.validate_chunk(connection, chunk, proofs, None);
        };
        self.block_steps(connection)?;
        self.validations.last_number += 1;
        let id = REQUEST_ID_FLAG | self.validations.last_number;
        let validation = RemoteValidation {
            address: address.clone(),
            start_ms: context.now_ms,
            progress_ms: context.now_ms,
            upload: Some((connection, item, proofs)),
        };
        self.validations.requests.insert(id, validation);
        context.outbox.outputs.push_back(HostOutput::Forward {
            id,
            address: address.clone(),
            connection: None,
            request: Request::ValidateChunk {
                thread: name,
                item_number: item.number,
                byte_count: item.byte_count as u32,
                hash: item.hash,
            },
        });
        Ok(())
    }

    /// Reports the answer to a [`Request::ValidateChunk`].
    pub fn finish_remote_validation(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        let Some(request) = self.validations.requests.remove(&id) else {
            return;
        };
        let confirmation = match result {
            Ok(Response::ValidChunk(confirmation)) => confirmation,
            _ => None,
        };
        for other in self.validations.requests.values_mut() {
            if confirmation.is_some() && other.address == request.address {
                other.progress_ms = context.now_ms;
            }
        }
        let Some((connection, item, proofs)) = request.upload else {
            return;
        };
        context.outbox.metrics.remote_validation_count += u64::from(confirmation.is_some());
        let event = StepEvent::FollowerAnswered(item, proofs, confirmation);
        self.resume_step(context, connection, event);
    }

    pub(super) fn expire_remote_validations(&mut self, context: &mut Context) {
        let requests = self.validations.requests.values_mut();
        let expired = requests.filter(|request| {
            (request.progress_ms + SILENCE_TIMEOUT_MS).min(request.start_ms + REQUEST_TIMEOUT_MS)
                <= context.now_ms
        });
        for (connection, item, proofs) in
            Vec::from_iter(expired.filter_map(|request| request.upload.take()))
        {
            let event = StepEvent::FollowerAnswered(item, proofs, None);
            self.resume_step(context, connection, event);
        }
    }

    /// Reads `chunk` in a job, which also validates it unless a follower has sent its `confirmation`.
    pub(super) fn validate_chunk(
        &mut self,
        connection: ConnectionId,
        chunk: UploadedChunk,
        proofs: UploadProofs,
        confirmation: Option<Box<(RunSummary, u64)>>,
    ) -> Result<(), Refusal> {
        let (item, is_local) = (chunk.get_item(), confirmation.is_none());
        self.get_session(connection)?.1.validation_count += usize::from(is_local);
        let class = match is_local {
            true => chunk.get_job_class(),
            false => JobClass::Read,
        };
        self.wait_for_job(connection, class, move |log| {
            let build_upload = |chunk| match confirmation.map(|confirmation| *confirmation) {
                Some((summary, time_ms)) => Ok(ValidUpload {
                    chunk,
                    live_runs: None,
                    summary,
                    time_ms,
                }),
                None => ValidUpload::from_chunk(chunk),
            };
            let result = (chunk.read_chunk(log))
                .and_then(|chunk| Ok(chunk.map(build_upload).transpose()?.map(Box::new)));
            StepEvent::Validated {
                item,
                proofs,
                is_local,
                result,
            }
        })
    }
}
