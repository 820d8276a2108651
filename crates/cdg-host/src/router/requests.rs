//! Requests outside a session. The driver bounds how many of a connection's run at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cdg_graph::ActorId;
use cdg_wire::{
    AccessRole, ClusterIdentity, Refusal, Request, Response, ShardId, ThreadName, get_thread_shard,
};

use super::{Host, JobOutput};
use crate::ConnectionId;
use crate::archive::refill::check_lost_objects;
use crate::audit::{AuditAction, AuditEvent};
use crate::blobs::check_stored_erasures;
use crate::catalog::{self, ThreadStatus};
use crate::deletion::read_first_actors;
use crate::fingerprints::{FingerprintChange, LIFETIME_MS};
use crate::items::StagedItem;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::log_reader::LogReader;
use crate::pieces::list_staging_threads;
use crate::shards::{ClientRead, Completion};
use crate::store::{ShardReader, WriteBatch};

pub(super) struct RequestJobOutput {
    connection: ConnectionId,
    id: u64,
    shard: ShardId,
    /// The shard's epoch when the job was created.
    leadership_epoch: u64,
    result: Result<RequestAction, Refusal>,
}

/// What remains to do after the reads of a request.
pub(super) enum RequestAction {
    Respond(Response),
    DeleteThread {
        name: ThreadName,
        first_actors: Vec<ActorId>,
        user: Arc<str>,
        /// Whether another deletion of the thread is proposed or applied.
        is_repeated: Arc<AtomicBool>,
    },
    WriteFingerprint {
        batch: WriteBatch,
        project: String,
        /// For a new fingerprint: the threads that store unfinished items.
        staging_threads: Option<Vec<ThreadName>>,
    },
}

impl Host {
    pub(super) fn handle_request(&mut self, connection: ConnectionId, id: u64, request: Request) {
        if let Request::Blobs {
            project,
            operations,
        } = request
        {
            return self.blobs.handle_request(
                &mut self.context,
                connection,
                id,
                project,
                operations,
            );
        }
        if let Request::ValidateChunk {
            thread,
            item_number,
            byte_count,
            hash,
        } = request
        {
            let item = StagedItem {
                hash,
                number: item_number,
                byte_count: byte_count as usize,
            };
            return self.handle_validation_request((connection, id), thread, item);
        }
        let result = self.route_request(connection, &request).and_then(|shard| {
            self.context
                .queue_client_read(shard, connection, ClientRead::Request { id, request })
        });
        if let Err(refusal) = result {
            self.context.answer_request(connection, id, Err(refusal));
        }
    }

    /// Checks the role that `request` needs, and returns its shard if this node leads it.
    fn route_request(
        &self,
        connection: ConnectionId,
        request: &Request,
    ) -> Result<ShardId, Refusal> {
        let (identity, shard_count) = (
            &self.context.connections[&connection].identity,
            self.context.config.shard_count,
        );
        let shard = match request {
            Request::DeleteThread { thread } | Request::ForceDeleteThread { thread } => {
                identity.check_role(thread.get_project(), AccessRole::Admin)?;
                get_thread_shard(thread, shard_count)
            }
            Request::SetFingerprint { shard, project, .. } if *shard < shard_count => identity
                .check_role(project, AccessRole::Write)
                .map(|()| *shard)?,
            Request::ListThreads { prefix, .. }
                if let Some((project, _)) = prefix.split_once('/')
                    && (identity.get_delegation())
                        .is_none_or(|(thread, _)| thread.get_project() != project)
                    && let Err(refusal) = identity.check_role(project, AccessRole::Read) =>
            {
                return Err(refusal);
            }
            Request::ListThreads { shard, .. } | Request::Inventory { shard, .. }
                if *shard < shard_count =>
            {
                *shard
            }
            Request::ListThreads { shard, .. }
            | Request::Inventory { shard, .. }
            | Request::SetFingerprint { shard, .. } => {
                return Err(Refusal::Invalid(format!(
                    "shard {shard} is not below the shard count {shard_count}"
                )));
            }
            Request::Admin(_) | Request::Blobs { .. } | Request::ValidateChunk { .. } => {
                return Err(Refusal::Invalid(
                    "this node serves no administrative requests".into(),
                ));
            }
        };
        self.context.shards[shard].check_leader().map(|()| shard)
    }

    /// Starts the reads of a request whose read index is confirmed.
    pub(super) fn start_request_job(
        &mut self,
        connection: ConnectionId,
        shard: ShardId,
        id: u64,
        request: Request,
    ) {
        if let Request::Inventory { payload, .. } = &request {
            if let Err(refusal) = self.start_inventory_request(connection, shard, id, payload) {
                self.context.answer_request(connection, id, Err(refusal));
            }
            return;
        }
        let lost_ids = match &request {
            Request::DeleteThread { thread } => {
                Some(self.shard_host.list_lost_objects(shard, thread))
            }
            _ => None,
        };
        let is_repeated = match &request {
            Request::DeleteThread { thread } | Request::ForceDeleteThread { thread } => {
                Some(self.shard_host.watch_deletion(shard, thread))
            }
            _ => None,
        };
        let context = &self.context;
        let identity = context.connections[&connection].identity.clone();
        let (cluster, unix_ms) = (context.get_cluster(), context.get_unix_ms());
        let may_be_absent =
            !context.config.is_unrestored || matches!(request, Request::ForceDeleteThread { .. });
        let (shard_count, [key, _]) = (context.config.shard_count, context.config.receipt_keys);
        let is_audited = context.config.get_unix_ms.is_some();
        let job = Job::new(
            shard,
            BACKGROUND_QUEUE,
            JobClass::Read,
            move |reader| match request {
                Request::ListThreads { prefix, after, .. } => {
                    let (threads, next_after) =
                        catalog::list_threads(reader, shard, &identity, &prefix, &after)?;
                    Ok(RequestAction::Respond(Response::Threads {
                        shard_count,
                        threads,
                        next_after,
                    }))
                }
                Request::DeleteThread { thread } | Request::ForceDeleteThread { thread } => {
                    if let Some(lost_ids) = &lost_ids {
                        check_lost_objects(&mut LogReader::new(reader, shard, &thread), lost_ids)?;
                    }
                    prepare_deletion(
                        reader,
                        shard,
                        cluster?,
                        thread,
                        identity.user.clone(),
                        may_be_absent,
                        is_repeated.expect("each deletion request has a flag"),
                    )
                }
                Request::SetFingerprint {
                    project,
                    thread,
                    text,
                    is_active,
                    expected_revision,
                    ..
                } => {
                    let threads = list_staging_threads(reader, shard, &project)?;
                    let change = FingerprintChange {
                        project: project.clone(),
                        thread: thread.map(|thread| thread.to_string()),
                        text,
                        is_active,
                        user: identity.user.clone(),
                    };
                    let event = AuditEvent {
                        time_ms: unix_ms,
                        user: identity.user.clone(),
                        action: AuditAction::Redact,
                        thread: Some(project.clone()),
                        period_ms: Some(if is_active { LIFETIME_MS } else { 0 }),
                    };
                    let (revision, mut batch) =
                        change.build_write(reader, shard, cluster?, key, unix_ms)?;
                    if expected_revision.is_some_and(|expected| expected != revision) {
                        return Ok(RequestAction::Respond(Response::RevisionMismatch(revision)));
                    }
                    if is_audited {
                        event.add_to_batch(&mut batch);
                    }
                    let staging_threads = is_active.then_some(threads);
                    Ok(RequestAction::WriteFingerprint {
                        batch,
                        project,
                        staging_threads,
                    })
                }
                Request::Admin(_)
                | Request::Blobs { .. }
                | Request::ValidateChunk { .. }
                | Request::Inventory { .. } => {
                    unreachable!("these requests are refused or handled earlier")
                }
            },
        );
        self.push_request_job(connection, id, job);
    }

    pub(super) fn push_request_job(
        &mut self,
        connection: ConnectionId,
        id: u64,
        job: Job<Result<RequestAction, Refusal>>,
    ) {
        let shard = job.shard;
        let leadership_epoch = self.context.shards[shard].leadership_epoch;
        self.jobs.push_job(job.map_output(move |result| {
            JobOutput::Request(RequestJobOutput {
                connection,
                id,
                shard,
                leadership_epoch,
                result,
            })
        }));
    }

    /// Answers with a refusal if the job has failed, or if leadership was lost meanwhile.
    pub(super) fn finish_request_job(&mut self, output: RequestJobOutput) {
        let (connection, id, shard) = (output.connection, output.id, output.shard);
        let context = &mut self.context;
        let result = match context.shards[shard].leadership_epoch == output.leadership_epoch {
            true => output.result,
            false => Err(context.shards[shard].create_redirect()),
        };
        match result {
            Err(refusal) => context.answer_request(connection, id, Err(refusal)),
            Ok(RequestAction::Respond(response)) => {
                context.answer_request(connection, id, Ok(response))
            }
            Ok(RequestAction::DeleteThread {
                name,
                first_actors,
                user,
                is_repeated,
            }) => {
                // A client resends a slow request. The answer must still follow the first deletion.
                if is_repeated.load(Ordering::Relaxed) {
                    let completion = Completion::RepeatedDeletion { connection, id };
                    context.propose_batch(shard, WriteBatch::default(), completion);
                    return;
                }
                if let Err(refusal) = self.blobs.check_running_erasures(&name) {
                    return context.answer_request(connection, id, Err(refusal));
                }
                let mut batch =
                    self.shard_host
                        .start_deletion(context, shard, name.clone(), &first_actors);
                context.write_audit_event(&mut batch, user, AuditAction::Delete, &name);
                context.propose_batch(shard, batch, Completion::Deletion { connection, id });
            }
            Ok(RequestAction::WriteFingerprint {
                batch,
                project,
                staging_threads,
            }) => {
                if let Some(threads) = staging_threads {
                    self.shard_host
                        .erase_project_items(context, shard, &project, &threads);
                }
                context.propose_batch(
                    shard,
                    batch,
                    Completion::Fingerprint {
                        connection,
                        id,
                        project,
                    },
                );
            }
        }
    }
}

fn prepare_deletion(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    cluster: ClusterIdentity,
    name: ThreadName,
    user: Arc<str>,
    may_be_absent: bool,
    is_repeated: Arc<AtomicBool>,
) -> Result<RequestAction, Refusal> {
    let status = catalog::read_status(reader, shard, &name)?;
    is_repeated.fetch_or(status == ThreadStatus::Deleted, Ordering::Relaxed);
    // A restored cluster may have lost the thread, which a replica would bring back.
    let is_absent = status == ThreadStatus::Absent;
    if is_absent && cluster.timeline == 0 {
        return Err(Refusal::NotFound(format!("thread {name} does not exist")));
    } else if is_absent && !may_be_absent {
        // A bootstrap starts a timeline too, and has lost nothing.
        return Err(Refusal::Invalid(format!(
            "thread {name} does not exist; if a forced recovery has lost it, --force reserves its name"
        )));
    }
    check_stored_erasures(reader, shard, &name)?;
    let first_actors = read_first_actors(&mut LogReader::new(reader, shard, &name))?;
    Ok(RequestAction::DeleteThread {
        name,
        first_actors,
        user,
        is_repeated,
    })
}
