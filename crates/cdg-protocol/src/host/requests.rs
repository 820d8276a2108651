//! Requests outside a session: blobs, thread lists and thread deletion.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::blobs::{BlobReader, write_blob_erasure};
use super::catalog::{self, ThreadStatus};
use super::jobs::JobClass;
use super::sessions::create_deletion_refusal;
use super::shards::{Completion, ConfirmedRead};
use super::uploads::OVERLOAD_RETRY_DELAY_MS;
use super::{ConnectionId, Host};
use crate::store::{ShardReader, WriteBatch};
use crate::wire::{BlobReceipt, Request, Response, ServerFrame};
use crate::{AccessRole, Identity, Refusal, ShardId, get_project_shard, get_thread_shard};

/// The most requests of one connection that wait for its running one.
const MAX_QUEUED_REQUEST_COUNT: usize = 1024;

/// The requests of a connection run one at a time, which bounds the memory of their results.
#[derive(Default)]
pub(super) struct RequestQueue {
    waiting: VecDeque<(ShardId, u64, Request)>,
    is_running: bool,
}

/// What a request's job needs of the host.
struct RequestContext {
    identity: Arc<Identity>,
    shard: ShardId,
    shard_count: u32,
    receipt_key: [u8; 32],
    complete_parts: FxHashSet<BlobReceipt>,
    is_restored: bool,
}

pub(super) enum Outcome {
    /// A response, and its payload size.
    Reply(Response, usize),
    /// A batch whose commit answers the request.
    Write(WriteBatch),
}

impl Host {
    pub(super) fn handle_request(&mut self, connection: ConnectionId, id: u64, request: Request) {
        let result = self
            .route_request(connection, &request)
            .and_then(|shard| match request {
                // A deposed leader can at worst ask for a blob again, and its writes do not commit.
                Request::FindMissingBlobs { .. }
                | Request::CertifyBlobs { .. }
                | Request::PutBlobs { .. }
                | Request::RedactBlobs { .. } => {
                    self.queue_request(connection, shard, id, request);
                    Ok(())
                }
                _ => self.queue_read(shard, connection, ConfirmedRead::Request { id, request }),
            });
        if let Err(refusal) = result {
            self.answer_request(connection, id, Err(refusal));
        }
    }

    /// Checks the role that `request` needs, and returns its shard if this node leads it.
    fn route_request(
        &self,
        connection: ConnectionId,
        request: &Request,
    ) -> Result<ShardId, Refusal> {
        let (identity, shard_count) = (
            &self.connections[&connection].identity,
            self.config.shard_count,
        );
        let route_project = |project, role| {
            identity
                .check_role(project, role)
                .map(|()| get_project_shard(project, shard_count))
        };
        let shard = match request {
            Request::FindMissingBlobs { project, .. }
            | Request::CertifyBlobs { project, .. }
            | Request::GetBlobs { project, .. }
            | Request::ListRedactedBlobs { project, .. } => {
                route_project(project, AccessRole::Read)?
            }
            Request::PutBlobs { project, .. } | Request::RedactBlobs { project, .. } => {
                route_project(project, AccessRole::Write)?
            }
            Request::DeleteThread { thread } => {
                identity.check_role(thread.get_project(), AccessRole::Admin)?;
                get_thread_shard(thread, shard_count)
            }
            Request::ListThreads { shard, .. } if *shard < shard_count => *shard,
            Request::ListThreads { shard, .. } => {
                return Err(Refusal::Invalid(format!(
                    "shard {shard} is not below the shard count {shard_count}"
                )));
            }
            Request::Admin(_) => {
                return Err(Refusal::Invalid(
                    "this node serves no administrative requests".into(),
                ));
            }
        };
        self.shards[shard as usize].check_leader().map(|()| shard)
    }

    pub(super) fn answer_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        if self.connections.contains_key(&connection) {
            self.outbox.send_response(connection, id, result);
        }
    }

    pub(super) fn queue_request(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        request: Request,
    ) {
        let Some(queue) = self
            .connections
            .get_mut(&connection)
            .map(|state| &mut state.requests)
        else {
            return;
        };
        if queue.waiting.len() >= MAX_QUEUED_REQUEST_COUNT
            || (queue.is_running && matches!(request, Request::PutBlobs { .. }))
        {
            let reason = "earlier requests are unanswered".into();
            return self.answer_request(
                connection,
                id,
                Err(Refusal::Retry {
                    delay_ms: 0,
                    reason,
                }),
            );
        }
        queue.waiting.push_back((shard, id, request));
        self.start_next_request(connection);
    }

    fn start_next_request(&mut self, connection: ConnectionId) {
        while let Some(queue) = self
            .connections
            .get_mut(&connection)
            .map(|state| &mut state.requests)
            && let Some((shard, id, request)) = queue.waiting.pop_front_if(|_| !queue.is_running)
        {
            if let Err(refusal) = self.start_request(connection, shard, id, request) {
                self.answer_request(connection, id, Err(refusal));
            }
        }
    }

    fn start_request(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        request: Request,
    ) -> Result<(), Refusal> {
        self.shards[shard as usize].check_leader()?;
        if let Request::PutBlobs { .. } = request {
            self.shards[shard as usize].check_no_pending_erasure()?;
            self.check_bulk_capacity()?;
        }
        let is_restored = self.get_cluster()?.timeline != 0;
        let state = self
            .connections
            .get_mut(&connection)
            .expect("the connection is open");
        if !self.outbox.has_credit(&state.credit) {
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason: "earlier responses are unread".into(),
            });
        }
        state.requests.is_running = true;
        let shard_state = &mut self.shards[shard as usize];
        let erasure_epoch = shard_state.erasure_epoch;
        let mut context = RequestContext {
            identity: state.identity.clone(),
            shard,
            shard_count: self.config.shard_count,
            receipt_key: self.config.receipt_key,
            complete_parts: std::mem::take(&mut shard_state.complete_parts),
            is_restored,
        };
        let deleted_thread = match &request {
            Request::DeleteThread { thread } => Some(thread.clone()),
            _ => None,
        };
        let run = move |reader: &mut dyn ShardReader| {
            (
                context.execute_request(reader, request),
                context.complete_parts,
            )
        };
        self.spawn_job(
            shard,
            None,
            JobClass::Read,
            run,
            move |host, (outcome, complete_parts)| {
                let shard_state = &mut host.shards[shard as usize];
                let is_current = shard_state.erasure_epoch == erasure_epoch;
                if is_current {
                    shard_state.complete_parts = complete_parts;
                }
                match shard_state.check_leader().and(outcome) {
                    Ok(Outcome::Reply(response, byte_count)) => {
                        if let Some(state) = host.connections.get_mut(&connection) {
                            let frame = ServerFrame::Response {
                                id,
                                result: Ok(response),
                            };
                            host.outbox.send_payload(
                                connection,
                                &mut state.credit,
                                frame,
                                byte_count,
                            );
                        }
                    }
                    Ok(Outcome::Write(batch)) if batch.purge || is_current => {
                        if let Some(name) = deleted_thread {
                            if let Some(thread) = host.threads.find_id(shard, &name) {
                                host.unload_thread(thread, &create_deletion_refusal(&name));
                            }
                            host.shards[shard as usize].deleted_threads.push(name);
                        }
                        let is_erasure = batch.purge;
                        host.propose_batch(
                            shard,
                            batch,
                            Completion::Request {
                                connection,
                                id,
                                is_erasure,
                            },
                        );
                    }
                    Ok(Outcome::Write(_)) => {
                        let reason = "an erasure in the shard overlapped the request".into();
                        host.answer_request(
                            connection,
                            id,
                            Err(Refusal::Retry {
                                delay_ms: 0,
                                reason,
                            }),
                        );
                    }
                    Err(refusal) => host.answer_request(connection, id, Err(refusal)),
                }
                if let Some(state) = host.connections.get_mut(&connection) {
                    state.requests.is_running = false;
                }
                host.start_next_request(connection);
            },
        );
        Ok(())
    }

    fn check_bulk_capacity(&self) -> Result<(), Refusal> {
        if self.has_bulk_capacity() {
            return Ok(());
        }
        Err(Refusal::Retry {
            delay_ms: OVERLOAD_RETRY_DELAY_MS,
            reason: self
                .upload_refusal
                .or(self.overload_reason)
                .unwrap_or("the node is overloaded")
                .into(),
        })
    }
}

impl RequestContext {
    fn execute_request(
        &mut self,
        reader: &mut dyn ShardReader,
        request: Request,
    ) -> Result<Outcome, Refusal> {
        let (shard, mut batch) = (self.shard, WriteBatch::default());
        match request {
            Request::ListThreads { prefix, after, .. } => {
                let (threads, next_after) =
                    catalog::list_threads(reader, shard, &self.identity, &prefix, &after)?;
                let byte_count = threads
                    .iter()
                    .map(|thread| thread.name.as_str().len() + thread.creator.len())
                    .sum();
                let response = Response::Threads {
                    shard_count: self.shard_count,
                    threads,
                    next_after,
                };
                return Ok(Outcome::Reply(response, byte_count));
            }
            Request::FindMissingBlobs { project, ids } => {
                return Ok(BlobReader::new(reader, shard, &project).find_missing(ids)?);
            }
            Request::CertifyBlobs { project, ids, kind } => {
                return Ok(BlobReader::new(reader, shard, &project).issue_receipts(
                    &self.receipt_key,
                    kind,
                    &ids,
                    &mut self.complete_parts,
                )?);
            }
            Request::GetBlobs { project, ids } => {
                return Ok(BlobReader::new(reader, shard, &project).read_contents(&ids)?);
            }
            Request::ListRedactedBlobs { project, start } => {
                return Ok(BlobReader::new(reader, shard, &project).list_redacted(&start)?);
            }
            Request::PutBlobs { project, blobs } => {
                BlobReader::new(reader, shard, &project).write_missing(&mut batch, blobs)?;
            }
            Request::RedactBlobs { project, ids } => write_blob_erasure(&mut batch, &project, &ids),
            Request::DeleteThread { thread } => {
                // A restored cluster may have lost the thread, which a replica would bring back.
                if !self.is_restored
                    && catalog::read_status(reader, shard, &thread)? == ThreadStatus::Absent
                {
                    return Err(Refusal::NotFound(format!("thread {thread} does not exist")));
                }
                catalog::write_deletion(&mut batch, &thread);
            }
            Request::Admin(_) => unreachable!("route_request refuses administrative requests"),
        }
        Ok(Outcome::Write(batch))
    }
}
