//! Requests outside a session: blobs, thread lists and thread deletion.

use super::blobs::{BlobReader, write_blob_erasure};
use super::catalog::{self, ThreadStatus};
use super::sessions::create_deletion_refusal;
use super::shards::{Completion, ConfirmedRead};
use super::uploads::OVERLOAD_RETRY_DELAY_MS;
use super::{ConnectionId, Host};
use crate::store::{ShardReader, WriteBatch};
use crate::wire::{Request, Response, ServerFrame};
use crate::{AccessRole, Refusal, ShardId, get_project_shard, get_thread_shard};

pub(super) enum Outcome {
    /// A response, and its payload size.
    Reply(Response, usize),
    /// A batch whose commit answers the request.
    Write(WriteBatch),
}

impl Host {
    pub(super) fn handle_request(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        id: u64,
        request: Request,
    ) {
        let result = self
            .route_request(connection, &request)
            .and_then(|shard| match request {
                // A deposed leader can at worst ask for a blob again, and its writes do not commit.
                Request::FindMissingBlobs { .. }
                | Request::CertifyBlobs { .. }
                | Request::PutBlobs { .. }
                | Request::RedactBlobs { .. } => {
                    self.run_request(reader, connection, shard, id, request);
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

    pub(super) fn run_request(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        request: Request,
    ) {
        match self.execute_request(reader, connection, shard, request) {
            Ok(Outcome::Reply(response, byte_count)) => {
                if let Some(state) = self.connections.get_mut(&connection) {
                    let frame = ServerFrame::Response {
                        id,
                        result: Ok(response),
                    };
                    self.outbox
                        .send_payload(connection, &mut state.credit, frame, byte_count);
                }
            }
            Ok(Outcome::Write(batch)) => {
                let completion = Completion::Request {
                    connection,
                    id,
                    is_erasure: batch.purge,
                };
                self.propose_batch(shard, batch, completion);
            }
            Err(refusal) => self.answer_request(connection, id, Err(refusal)),
        }
    }

    fn execute_request(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        shard: ShardId,
        request: Request,
    ) -> Result<Outcome, Refusal> {
        let state = &self.connections[&connection];
        if !self.outbox.has_credit(&state.credit) {
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason: "earlier responses are unread".into(),
            });
        }
        let mut batch = WriteBatch::default();
        match request {
            Request::ListThreads { prefix, after, .. } => {
                let (threads, next_after) =
                    catalog::list_threads(reader, shard, &state.identity, &prefix, &after)?;
                let byte_count = threads
                    .iter()
                    .map(|thread| thread.name.as_str().len() + thread.creator.len())
                    .sum();
                let response = Response::Threads {
                    shard_count: self.config.shard_count,
                    threads,
                    next_after,
                };
                return Ok(Outcome::Reply(response, byte_count));
            }
            Request::FindMissingBlobs { project, ids } => {
                return Ok(BlobReader::new(reader, shard, &project).find_missing(ids)?);
            }
            Request::CertifyBlobs { project, ids, kind } => {
                let complete_parts = &mut self.shards[shard as usize].complete_parts;
                return Ok(BlobReader::new(reader, shard, &project).issue_receipts(
                    &self.config.receipt_key,
                    kind,
                    &ids,
                    complete_parts,
                )?);
            }
            Request::GetBlobs { project, ids } => {
                return Ok(BlobReader::new(reader, shard, &project).read_contents(&ids)?);
            }
            Request::ListRedactedBlobs { project, start } => {
                return Ok(BlobReader::new(reader, shard, &project).list_redacted(&start)?);
            }
            Request::PutBlobs { project, blobs } => {
                self.shards[shard as usize].check_no_pending_erasure()?;
                self.check_bulk_capacity()?;
                BlobReader::new(reader, shard, &project).write_missing(&mut batch, blobs)?;
            }
            Request::RedactBlobs { project, ids } => {
                self.check_bulk_capacity()?;
                write_blob_erasure(&mut batch, &project, &ids);
            }
            Request::DeleteThread { thread } => {
                if catalog::read_status(reader, shard, &thread)? == ThreadStatus::Absent {
                    return Err(Refusal::NotFound(format!("thread {thread} does not exist")));
                }
                catalog::write_deletion(&mut batch, &thread);
                if let Some(id) = self.threads.find_id(shard, &thread) {
                    self.unload_thread(id, &create_deletion_refusal(&thread));
                }
            }
            Request::Admin(_) => unreachable!("route_request refuses administrative requests"),
        }
        Ok(Outcome::Write(batch))
    }

    fn check_bulk_capacity(&self) -> Result<(), Refusal> {
        if self.has_bulk_capacity() {
            return Ok(());
        }
        Err(Refusal::Retry {
            delay_ms: OVERLOAD_RETRY_DELAY_MS,
            reason: self
                .overload_reason
                .unwrap_or("the node is overloaded")
                .into(),
        })
    }
}
