//! Blob requests. Blobs are spread over all shards by their hash, and a client sends all its operations
//! to one node. That node splits a request into tasks: one for each shard that it leads, and one for
//! each other leader. It answers when all have ended, with a result for each operation, so an
//! unavailable shard fails only its own. During an outage, the shard of a client's thread takes their place.

mod erasures;
mod expiry;
mod format1;
mod piece_offsets;
mod redaction_keys;
mod relocation;
mod result_queries;
mod results;
mod routing;
mod secret_search;
mod storage;
mod unmigrated;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_wire::Version;
use cdg_wire::blobs::check_piece_count;
use cdg_wire::blobs::{collect_batch, get_blob_shard_key};
use cdg_wire::{
    AccessRole, BlobOperation, BlobResult, MAX_PIECE_BYTES, Refusal, Request, Response, ShardId,
};
use rustc_hash::FxHashMap;

pub(super) use self::erasures::check_stored_erasures;
use self::erasures::{ErasureOperations, Erasures};
use self::expiry::UnfinishedBlobs;
use self::format1::{Migration, Step};
pub use self::redaction_keys::is_blob_erasure_key;
pub(super) use self::redaction_keys::{read_removal_ids, write_removal_id};
use self::relocation::Relocation;
use self::result_queries::ResultQueries;
use self::results::ResultKeys;
pub use self::storage::listing::{BlobWindow, StoredBlob, fold_next_blobs, read_next_blobs};
use self::storage::{BlobOutcome, BlobScope, RelocationStep};
use crate::admission::{Admission, Grant, Stage, Waiter};
use crate::context::Context;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass, get_request_queue};
use crate::outbox::HostOutput;
use crate::shards::{Completion, ConfirmedRead};
use crate::store::{ReadError, WriteBatch};
use crate::{ConnectionId, ThreadId};

/// A shard that is unavailable for longer than this has more than a failover.
const OUTAGE_DELAY_MS: u64 = 3000;

pub(crate) enum BlobEvent {
    RunJob(Job<BlobJobOutput>),
    /// The erasure that the barrier `id` has waited for has ended.
    BarrierReleased {
        connection: ConnectionId,
        id: u64,
    },
}

pub(crate) enum BlobJobOutput {
    Task {
        shard: ShardId,
        id: u64,
        outcome: Result<BlobOutcome, Refusal>,
    },
    UnfinishedBlobs(ShardId, UnfinishedBlobs),
    ErasureRead(u64, Result<ErasureOperations, ReadError>),
    RelocationStep(Result<(Option<RelocationStep>, bool), ReadError>),
    MigrationStep {
        shard: ShardId,
        leadership_epoch: u64,
        step: Result<Option<Step>, ReadError>,
    },
}

pub fn get_blob_shard(id: &BlobId, shard_count: u32) -> ShardId {
    get_blob_shard_key(id) % shard_count
}

#[derive(Clone, Copy)]
enum Requester {
    Client {
        connection: ConnectionId,
        id: u64,
        may_forward: bool,
        /// Another node uploads blobs only to migrate them.
        is_node: bool,
        is_administrator: bool,
        is_scanner: bool,
    },
    Migration,
    Relocation,
    /// Nothing waits for its result.
    Cleanup,
    Erasure(u64),
    /// Records what an upload has found. After a failure, a blob lacks a result ID in some shard, or
    /// the next attempt finds its secret again.
    Redactions,
    /// Lists the result IDs of this query ID in every shard.
    ResultQuery(BlobId),
}

impl Requester {
    /// Returns the queue in which the requester's jobs and uploads wait for their turn.
    fn get_queue(self) -> ThreadId {
        match self {
            Self::Client { connection, .. } => get_request_queue(connection),
            _ => BACKGROUND_QUEUE,
        }
    }
}

struct PendingRequest {
    requester: Requester,
    results: Vec<BlobResult>,
    task_count: usize,
}

/// How a task uses its shard, in ascending order of restriction.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    #[default]
    Read,
    /// Writes that commute, so they need not see each other.
    Shared,
    /// A write that must see all earlier ones, and that no later one may overtake.
    Exclusive,
}

#[derive(Default)]
struct Task {
    request: u64,
    project: Arc<str>,
    /// `None` if the task is forwarded.
    shard: Option<ShardId>,
    access: Access,
    /// The position of each operation in the request.
    indexes: Vec<usize>,
    operations: Vec<BlobOperation>,
    /// Whether it may write a relocation key.
    is_fallback_write: bool,
    /// They wait here for the commit.
    results: Vec<BlobResult>,
    /// Held from the start of a large upload until its commit.
    grant: Option<Grant>,
}

impl Task {
    fn get_uploaded_bytes(&self) -> usize {
        let sizes = self.operations.iter().map(|operation| match operation {
            BlobOperation::Put { piece, .. } => piece.compressed.len(),
            _ => 0,
        });
        sizes.sum()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Destination {
    /// An exclusive operation has its own task, which follows the shard's other operations.
    Local {
        shard: ShardId,
        exclusive_index: Option<usize>,
    },
    Remote(String),
}

#[derive(Default)]
pub(super) struct BlobService {
    requests: FxHashMap<u64, PendingRequest>,
    tasks: BTreeMap<u64, Task>,
    last_id: u64,
    migration: Migration,
    relocation: Relocation,
    /// When a request first found each shard without a leader.
    outage_start_times: BTreeMap<ShardId, u64>,
    erasures: Erasures,
    result_queries: ResultQueries,
    last_scan_ms: u64,
    /// The member that gets the operations of shards whose leader this node does not know.
    pub indirect_route: Option<String>,
    /// Indexed by shard.
    shards: Vec<ShardBlobs>,
    events: VecDeque<BlobEvent>,
}

impl BlobService {
    pub fn new(shard_count: u32) -> Self {
        Self {
            shards: (0..shard_count).map(|_| ShardBlobs::default()).collect(),
            ..Self::default()
        }
    }

    pub fn poll_event(&mut self) -> Option<BlobEvent> {
        self.events.pop_front()
    }

    pub fn handle_job_output(&mut self, context: &mut Context, output: BlobJobOutput) {
        match output {
            BlobJobOutput::Task { shard, id, outcome } => {
                self.propose_task(context, shard, id, outcome)
            }
            BlobJobOutput::UnfinishedBlobs(shard, blobs) => {
                self.discard_stale_blobs(context, shard, blobs)
            }
            // After a failed read the node stops leading, and the next host finds the work key.
            BlobJobOutput::ErasureRead(id, result) => {
                self.continue_erasure(context, id, result.unwrap_or_default())
            }
            BlobJobOutput::RelocationStep(result) => self.run_relocation_step(context, result),
            BlobJobOutput::MigrationStep {
                shard,
                leadership_epoch,
                step,
            } => {
                // After a loss of leadership, the job may have read a partial replica.
                let is_current = context.shards[shard].leadership_epoch == leadership_epoch;
                self.handle_migration_step(context, shard, step.ok().filter(|_| is_current));
            }
        }
    }

    fn spawn_job(&mut self, job: Job<BlobJobOutput>) {
        self.events.push_back(BlobEvent::RunJob(job));
    }

    fn add_request(&mut self, requester: Requester, operation_count: usize) -> u64 {
        self.last_id += 1;
        let results = vec![BlobResult::Done; operation_count];
        self.requests.insert(
            self.last_id,
            PendingRequest {
                requester,
                results,
                task_count: 0,
            },
        );
        self.last_id
    }

    fn add_task(&mut self, task: Task) -> u64 {
        self.last_id += 1;
        self.requests
            .get_mut(&task.request)
            .expect("the request is pending")
            .task_count += 1;
        self.tasks.insert(self.last_id, task);
        self.last_id
    }
}

/// What the leader of a shard keeps for its blobs. Writes pass a first-in, first-out read-write lock,
/// which each holds from its reads to its commit.
#[derive(Default)]
struct ShardBlobs {
    waiting_writes: VecDeque<u64>,
    running_write_count: usize,
    is_exclusive: bool,
    unfinished: UnfinishedBlobs,
}

/// Refuses `results` if a client of `client_version` cannot decode them.
fn check_readable(results: &[BlobResult], client_version: Version) -> Result<(), Refusal> {
    results.iter().try_for_each(|result| match result {
        BlobResult::Piece { piece_count, .. } => check_piece_count(*piece_count, client_version)
            .map_err(|_| {
                Refusal::Invalid("this thread has a file over 64 MiB: upgrade cdg".into())
            }),
        _ => Ok(()),
    })
}

/// Returns whether `operation` belongs to an upload or a download, and so erases nothing.
fn is_transfer(operation: &BlobOperation) -> bool {
    match operation {
        BlobOperation::Check { .. }
        | BlobOperation::Put { .. }
        | BlobOperation::Finish { .. }
        | BlobOperation::Certify { .. }
        | BlobOperation::Get { .. }
        | BlobOperation::GetPart { .. }
        | BlobOperation::GetUnmigrated { .. }
        | BlobOperation::ListRedactions { .. }
        | BlobOperation::AwaitMigration => true,
        BlobOperation::InShard { operation, .. } => is_transfer(operation),
        BlobOperation::Redact { .. } | BlobOperation::Discard { .. } => false,
    }
}

impl BlobService {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        id: u64,
        project: Arc<str>,
        operations: Vec<BlobOperation>,
    ) {
        let state = &context.connections[&connection];
        let is_write = operations.iter().any(BlobOperation::is_write);
        let role = if is_write {
            AccessRole::Write
        } else {
            AccessRole::Read
        };
        let requester = Requester::Client {
            connection,
            id,
            may_forward: !state.is_final,
            is_node: state.identity.is_node(),
            is_administrator: state.identity.has_role(&project, AccessRole::Admin),
            is_scanner: state.identity.is_scanner(),
        };
        let piece_count = operations
            .iter()
            .map(BlobOperation::get_min_piece_count)
            .max();
        // The threads of a project share its blobs.
        let permission = match state.identity.get_delegation() {
            Some((thread, _))
                if thread.get_project() == &*project && operations.iter().all(is_transfer) =>
            {
                state.identity.check_thread_role(&thread, role)
            }
            _ => state.identity.check_role(&project, role),
        };
        let permission = permission
            .and_then(|()| check_piece_count(piece_count.unwrap_or(0), context.cluster_version));
        match permission {
            Ok(()) => self.start_request(context, requester, project, operations),
            Err(refusal) => context.answer_request(connection, id, Err(refusal)),
        }
    }

    fn start_request(
        &mut self,
        context: &mut Context,
        requester: Requester,
        project: Arc<str>,
        operations: Vec<BlobOperation>,
    ) {
        let (connection, may_forward) = match requester {
            Requester::Client {
                connection,
                may_forward,
                ..
            } => (Some(connection), may_forward),
            _ => (None, true),
        };
        let (request, shard_count) = (
            self.add_request(requester, operations.len()),
            context.config.shard_count,
        );
        let create_task = || Task {
            request,
            project: project.clone(),
            ..Task::default()
        };
        let (mut tasks, mut unroutable) = (BTreeMap::new(), create_task());
        for (index, operation) in operations.into_iter().enumerate() {
            let route = self.route_operation(context, &project, operation, may_forward);
            for shard in route.shards.clone() {
                let (state, mut access) =
                    (&context.shards[shard], route.get_access(shard, shard_count));
                let mut exclusive_index = (access == Access::Exclusive).then_some(index);
                // The redactions of other shards' blobs take only the shared lock.
                if route.is_fallback_write(shard, shard_count) {
                    access = Access::Exclusive;
                    exclusive_index.get_or_insert(usize::MAX);
                }
                let destination = match state.route.leader.as_ref().or(self.indirect_route.as_ref())
                {
                    _ if state.is_leader => Destination::Local {
                        shard,
                        exclusive_index,
                    },
                    Some(address) if may_forward => Destination::Remote(address.clone()),
                    _ => {
                        unroutable.indexes.push(index);
                        continue;
                    }
                };
                let task = tasks.entry(destination).or_insert_with(create_task);
                task.access = task.access.max(access);
                task.indexes.push(index);
                task.operations.push(route.get_operation(shard));
            }
        }
        // This task ends last, so that the request stays pending while the others start.
        let last_task = self.add_task(unroutable);
        for (destination, task) in tasks {
            match destination {
                Destination::Local { shard, .. } => self.start_local_task(context, shard, task),
                Destination::Remote(address) => {
                    self.forward_task(context, &address, connection, task)
                }
            }
        }
        self.fail_task(context, last_task, "the shard of a blob has no leader");
    }

    fn forward_task(
        &mut self,
        context: &mut Context,
        address: &str,
        connection: Option<ConnectionId>,
        mut task: Task,
    ) {
        let mut remaining = task.operations.into_iter();
        while !task.indexes.is_empty() {
            let operations = collect_batch(MAX_PIECE_BYTES, || remaining.next());
            let indexes = task.indexes.drain(..operations.len()).collect();
            context.outbox.outputs.push_back(HostOutput::Forward {
                id: self.add_task(Task {
                    request: task.request,
                    indexes,
                    ..Task::default()
                }),
                address: address.to_owned(),
                connection,
                request: Request::Blobs {
                    project: task.project.clone(),
                    operations,
                },
            });
        }
    }

    /// Reports the result of a [`HostOutput::Forward`].
    pub fn handle_forwarded(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        let Some(task) = self.tasks.get_mut(&id).filter(|task| task.shard.is_none()) else {
            return;
        };
        match result {
            Ok(Response::Blobs(results)) if results.len() == task.indexes.len() => {
                task.results = results;
                self.finish_task(context, id);
            }
            Ok(_) => self.fail_task(
                context,
                id,
                "the leader of a blob's shard sent an invalid response",
            ),
            Err(refusal) => self.fail_task(context, id, &refusal.to_string()),
        }
    }

    fn start_local_task(&mut self, context: &mut Context, shard: ShardId, task: Task) {
        // A deposed leader could serve redacted content, or deny a blob. For the other operations it
        // can at worst ask for a blob again, and its writes do not commit.
        let needs_quorum = (task.operations.iter()).any(|operation| {
            !operation.is_write() && !matches!(operation.get_inner(), BlobOperation::Check { .. })
        });
        let id = self.add_task(Task {
            shard: Some(shard),
            ..task
        });
        if needs_quorum {
            context.queue_read(shard, ConfirmedRead::Blobs(id));
        } else {
            self.schedule_task(context, shard, id);
        }
    }

    pub fn schedule_task(&mut self, context: &mut Context, shard: ShardId, id: u64) {
        if self.tasks[&id].access == Access::Read {
            return self.run_task(context, shard, id);
        }
        self.shards[shard as usize].waiting_writes.push_back(id);
        self.start_waiting_writes(context, shard);
    }

    /// Makes a running task start again, after the earlier ones.
    fn requeue_task(&mut self, context: &mut Context, shard: ShardId, id: u64) {
        let lock = &mut self.shards[shard as usize];
        let index = lock.waiting_writes.partition_point(|&other| other < id);
        lock.waiting_writes.insert(index, id);
        lock.running_write_count -= 1;
        self.start_waiting_writes(context, shard);
    }

    fn start_waiting_writes(&mut self, context: &mut Context, shard: ShardId) {
        while let lock = &mut self.shards[shard as usize]
            && let Some(&id) = lock.waiting_writes.front()
            && let is_exclusive = self.tasks[&id].access == Access::Exclusive
            && (lock.running_write_count == 0 || !(is_exclusive || lock.is_exclusive))
        {
            lock.waiting_writes.pop_front();
            (lock.running_write_count, lock.is_exclusive) =
                (lock.running_write_count + 1, is_exclusive);
            self.run_task(context, shard, id);
        }
    }

    /// Starts the job of a task that may run, once the commit window has capacity for its pieces.
    fn run_task(&mut self, context: &mut Context, shard: ShardId, id: u64) {
        let task = self.tasks.get_mut(&id).expect("the task is pending");
        context.admission.release_grant(task.grant.take());
        let queue = self.requests[&task.request].requester.get_queue();
        let byte_count = task.get_uploaded_bytes();
        match context.admission.request_bytes(
            Stage::Commit,
            queue,
            Waiter::BlobTask(id),
            byte_count,
        ) {
            Admission::Exempt => {}
            Admission::Granted(grant) => task.grant = Some(grant),
            Admission::Queued => return,
        }
        self.spawn_task_job(context, shard, id);
    }

    /// Starts the job of the task `id` that has waited for `grant`, unless the task has failed meanwhile.
    pub fn resume_task(&mut self, context: &mut Context, id: u64, grant: Grant) {
        let Some(task) = self.tasks.get_mut(&id) else {
            return context.admission.release_grant(Some(grant));
        };
        task.grant = Some(grant);
        let shard = task.shard.expect("only local tasks wait");
        self.spawn_task_job(context, shard, id);
    }

    fn spawn_task_job(&mut self, context: &Context, shard: ShardId, id: u64) {
        let task = &self.tasks[&id];
        let (operations, project) = (task.operations.clone(), task.project.clone());
        let requester = self.requests[&task.request].requester;
        let queue = requester.get_queue();
        let class = if task.access == Access::Read {
            JobClass::Read
        } else {
            JobClass::Decode
        };
        let scope = context.get_cluster().map(|cluster| BlobScope {
            shard,
            shard_count: context.config.shard_count,
            project,
            keys: ResultKeys {
                result_key: context.config.result_key,
                receipt_keys: context.config.receipt_keys,
            },
            cluster,
            unix_ms: context.get_unix_ms(),
            collected_results: self.result_queries.get_results(cluster.timeline),
            needs_secret_check: matches!(
                requester,
                Requester::Client {
                    is_scanner: false,
                    ..
                }
            ),
            is_administrator: matches!(
                requester,
                Requester::Client {
                    is_administrator: true,
                    ..
                } | Requester::Relocation
            ),
        });
        self.spawn_job(Job::new(shard, queue, class, move |reader| {
            let outcome = scope.and_then(|scope| Ok(scope.execute_operations(reader, operations)?));
            BlobJobOutput::Task { shard, id, outcome }
        }));
    }

    /// Proposes the writes that the job of task `id` has prepared.
    fn propose_task(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        id: u64,
        outcome: Result<BlobOutcome, Refusal>,
    ) {
        // A loss of leadership has ended the task.
        let Some(task) = self.tasks.get_mut(&id) else {
            return;
        };
        let is_upload = (task.operations.iter())
            .any(|operation| matches!(operation.get_inner(), BlobOperation::Put { .. }));
        let admission = match (self.requests[&task.request].requester, &outcome) {
            _ if !is_upload => Ok(()),
            // Its step was admitted as a whole.
            (Requester::Migration, _) => Ok(()),
            (Requester::Client { is_node: true, .. }, Ok(outcome)) => context
                .admission
                .admit_migrated_bytes(shard, outcome.batch.get_byte_count()),
            _ => context.admission.check_bulk_capacity(shard),
        };
        let (project, batch, redactions, query_ids);
        (task.results, batch, redactions, query_ids) = match admission.and(outcome) {
            Ok(outcome) if outcome.needs_exclusive_lock && task.access == Access::Shared => {
                task.access = Access::Exclusive;
                return self.requeue_task(context, shard, id);
            }
            Ok(outcome) => (
                outcome.results,
                outcome.batch,
                outcome.redactions,
                outcome.query_ids,
            ),
            Err(refusal) => return self.fail_task(context, id, &refusal.to_string()),
        };
        task.is_fallback_write = (task.operations.iter()).any(|operation| {
            matches!(operation, BlobOperation::InShard { .. }) && operation.is_write()
        });
        (task.operations, project) = (Vec::new(), task.project.clone());
        if batch.operations.is_empty() {
            self.finish_task(context, id);
        } else {
            context.propose_batch(shard, batch, Completion::Blobs(id));
        }
        for query_id in query_ids {
            self.start_result_query(context, project.clone(), query_id);
        }
        if !redactions.is_empty() {
            let operations = redactions.into_iter().map(Into::into).collect();
            self.start_request(context, Requester::Redactions, project, operations);
        }
    }

    fn propose_maintenance_batch(
        &mut self,
        context: &mut Context,
        requester: Requester,
        shard: ShardId,
        batch: WriteBatch,
    ) {
        let request = self.add_request(requester, 0);
        let id = self.add_task(Task {
            request,
            shard: Some(shard),
            ..Task::default()
        });
        context.propose_batch(shard, batch, Completion::Blobs(id));
    }

    fn fail_task(&mut self, context: &mut Context, id: u64, reason: &str) {
        if let Some(task) = self.tasks.get_mut(&id) {
            task.results = vec![BlobResult::Unavailable(reason.into()); task.indexes.len()];
            self.finish_task(context, id);
        }
    }

    pub fn finish_task(&mut self, context: &mut Context, id: u64) {
        let task = self.tasks.remove(&id).expect("a task ends once");
        (self.relocation.pending_shards).extend(task.shard.filter(|_| task.is_fallback_write));
        context.admission.release_grant(task.grant);
        if let Some(shard) = task
            .shard
            .filter(|&shard| task.access != Access::Read && context.shards[shard].is_leader)
        {
            self.shards[shard as usize].running_write_count -= 1;
            self.start_waiting_writes(context, shard);
        }
        let mut request = self
            .requests
            .remove(&task.request)
            .expect("the request is pending");
        // An operation may have a result from each shard, and the first failure counts.
        for (index, result) in task.indexes.into_iter().zip(task.results) {
            if result != BlobResult::Done
                && matches!(
                    request.results[index],
                    BlobResult::Done | BlobResult::Unmigrated
                )
            {
                request.results[index] = result;
            }
        }
        request.task_count -= 1;
        match request.requester {
            _ if request.task_count > 0 => drop(self.requests.insert(task.request, request)),
            Requester::Client { connection, id, .. } => {
                let state = context.connections.get(&connection);
                let version = state.map_or(Version::V3, |state| state.client_version);
                unmigrated::adapt_results(&mut request.results, version);
                let result = check_readable(&request.results, version);
                context.answer_request(
                    connection,
                    id,
                    result.map(|()| Response::Blobs(request.results)),
                )
            }
            Requester::Migration => self.handle_migration_results(context, &request.results),
            Requester::Relocation => self.handle_relocation_results(context, &request.results),
            Requester::Cleanup | Requester::Redactions => {}
            Requester::ResultQuery(id) => self.result_queries.finish_query(id, request.results),
            Requester::Erasure(id) => self.handle_erasure_results(context, id, &request.results),
        }
    }

    pub fn handle_leadership_gained(&mut self, shard: ShardId) {
        self.migration.shards.insert(shard);
        self.relocation.pending_shards.insert(shard);
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.continue_migration(context);
        self.start_relocation(context);
        self.expire_unfinished_blobs(context);
        self.retry_erasures(context);
    }

    /// Ends the tasks of a shard that this node no longer leads.
    pub fn handle_leadership_lost(&mut self, context: &mut Context, shard: ShardId) {
        self.shards[shard as usize] = ShardBlobs::default();
        let tasks = self
            .tasks
            .iter()
            .filter(|(_, task)| task.shard == Some(shard));
        for id in Vec::from_iter(tasks.map(|(&id, _)| id)) {
            self.fail_task(context, id, "the shard of a blob has a new leader");
        }
    }
}
