//! Requests outside a session. The driver bounds how many of a connection's run at once.

use cdg_wire::{AccessRole, Refusal, Request, Response, ShardId, ThreadName, get_thread_shard};

use super::blobs::check_stored_erasures;
use super::catalog::{self, ThreadStatus};
use super::completion::{Completion, ConfirmedRead};
use super::deletion::{create_deletion_refusal, read_first_actors, write_first_actors};
use super::jobs::JobClass;
use super::log_reader::LogReader;
use super::pieces::list_staging_threads;
use super::uploads::OVERLOAD_RETRY_DELAY_MS;
use super::{ConnectionId, Host};
use crate::store::{ShardReader, WriteBatch};

impl Host {
    pub(super) fn handle_request(&mut self, connection: ConnectionId, id: u64, request: Request) {
        if let Request::Blobs {
            project,
            operations,
        } = request
        {
            return self.handle_blob_request(connection, id, project, operations);
        }
        let result = self.route_request(connection, &request).and_then(|shard| {
            self.queue_read(shard, connection, ConfirmedRead::Request { id, request })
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
        let shard = match request {
            Request::DeleteThread { thread } => {
                identity.check_role(thread.get_project(), AccessRole::Admin)?;
                get_thread_shard(thread, shard_count)
            }
            Request::SetFingerprint { shard, project, .. } if *shard < shard_count => identity
                .check_role(project, AccessRole::Write)
                .map(|()| *shard)?,
            Request::ListThreads { shard, .. } if *shard < shard_count => *shard,
            Request::ListThreads { shard, .. } | Request::SetFingerprint { shard, .. } => {
                return Err(Refusal::Invalid(format!(
                    "shard {shard} is not below the shard count {shard_count}"
                )));
            }
            Request::Admin(_) | Request::Blobs { .. } => {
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

    /// Runs a request whose read index is confirmed.
    pub(super) fn run_request(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        request: Request,
    ) {
        match request {
            Request::ListThreads { prefix, after, .. } => {
                let (identity, shard_count) = (
                    self.connections[&connection].identity.clone(),
                    self.config.shard_count,
                );
                let run = move |reader: &mut dyn ShardReader| {
                    let (threads, next_after) =
                        catalog::list_threads(reader, shard, &identity, &prefix, &after)?;
                    Ok(Response::Threads {
                        shard_count,
                        threads,
                        next_after,
                    })
                };
                self.spawn_request_job(connection, shard, id, run, move |host, response| {
                    host.answer_request(connection, id, Ok(response))
                });
            }
            Request::DeleteThread { thread } => self.delete_thread(connection, shard, id, thread),
            Request::SetFingerprint {
                project,
                thread,
                text,
                is_active,
                expected_revision,
                ..
            } => {
                let thread = thread.map(|thread| thread.to_string());
                let build_write = self.prepare_fingerprint(
                    connection,
                    shard,
                    project.clone(),
                    thread,
                    text,
                    is_active,
                );
                let run = move |reader: &mut dyn ShardReader| {
                    let threads = list_staging_threads(reader, shard, &project)?;
                    Ok((build_write(reader)?, project, threads))
                };
                self.spawn_request_job(
                    connection,
                    shard,
                    id,
                    run,
                    move |host, ((revision, batch), project, threads)| {
                        if expected_revision.is_some_and(|expected| expected != revision) {
                            let response = Response::RevisionMismatch(revision);
                            return host.answer_request(connection, id, Ok(response));
                        }
                        if is_active {
                            host.erase_project_items(shard, &project, &threads);
                        }
                        host.propose_batch(shard, batch, Completion::Erasure { connection, id });
                    },
                );
            }
            Request::Admin(_) | Request::Blobs { .. } => {
                unreachable!("route_request refuses these requests")
            }
        }
    }

    /// Answers request `id` with a refusal if `run` fails, or if leadership is lost meanwhile.
    fn spawn_request_job<T: Send + 'static>(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        run: impl FnOnce(&mut dyn ShardReader) -> Result<T, Refusal> + Send + 'static,
        complete: impl FnOnce(&mut Host, T) + Send + 'static,
    ) {
        let epoch = self.shards[shard as usize].leadership_epoch;
        self.spawn_job(shard, None, JobClass::Read, run, move |host, result| {
            let state = &host.shards[shard as usize];
            let result = if state.leadership_epoch == epoch {
                result
            } else {
                Err(state.create_redirect())
            };
            match result {
                Ok(value) => complete(host, value),
                Err(refusal) => host.answer_request(connection, id, Err(refusal)),
            }
        });
    }

    fn delete_thread(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        name: ThreadName,
    ) {
        let cluster = self.get_cluster();
        let run = move |reader: &mut dyn ShardReader| {
            // A restored cluster may have lost the thread, which a replica would bring back.
            if cluster?.timeline == 0
                && catalog::read_status(reader, shard, &name)? == ThreadStatus::Absent
            {
                return Err(Refusal::NotFound(format!("thread {name} does not exist")));
            }
            check_stored_erasures(reader, shard, &name)?;
            Ok((
                read_first_actors(&mut LogReader::new(reader, shard, &name))?,
                name,
            ))
        };
        self.spawn_request_job(connection, shard, id, run, move |host, (actors, name)| {
            if let Err(refusal) = host.check_running_erasures(&name) {
                return host.answer_request(connection, id, Err(refusal));
            }
            if let Some(thread) = host.threads.find_id(shard, &name) {
                host.unload_thread(thread, &create_deletion_refusal(&name, &actors));
            }
            let mut batch = WriteBatch::default();
            catalog::write_deletion(&mut batch, &name);
            write_first_actors(&mut batch, &name, &actors);
            host.shards[shard as usize].deleted_threads.push(name);
            host.propose_batch(shard, batch, Completion::Erasure { connection, id });
        });
    }

    pub(super) fn check_bulk_capacity(&self, shard: ShardId) -> Result<(), Refusal> {
        let has_disk_space = self.has_disk_space(shard);
        if self.has_bulk_capacity() && has_disk_space {
            return Ok(());
        }
        Err(Refusal::Retry {
            delay_ms: OVERLOAD_RETRY_DELAY_MS,
            reason: self
                .upload_refusal
                .or((!has_disk_space).then_some("no majority of the shard's nodes has disk space"))
                .or(self.overload_reason)
                .unwrap_or("the node is overloaded")
                .into(),
        })
    }
}
