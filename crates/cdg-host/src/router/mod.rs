//! The router: passes the driver's inputs to the components, and their events to each other.

mod frames;
mod inventory;
mod jobs;
mod replication;
mod requests;
mod validations;

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_wire::{
    ClientFrame, ClusterIdentity, Identity, Refusal, Response, ShardId, ThreadName, Version,
};

pub use self::jobs::{HostJob, HostJobResult};
use self::requests::RequestJobOutput;
use self::validations::{ValidationJobOutput, WaitingValidations};
use crate::ConnectionId;
use crate::admission::Waiter;
use crate::archive::StoredObject;
use crate::blobs::{BlobEvent, BlobJobOutput, BlobService};
use crate::config::{HostConfig, HostMetrics};
use crate::context::{Connection, Context, STARTUP_RETRY_DELAY_MS};
use crate::disk_headroom::DiskHeadroom;
use crate::distributor::{Distributor, DownloadJobOutput};
use crate::jobs::JobQueues;
use crate::outbox::HostOutput;
use crate::retention::{RetentionJobOutput, Sweeper};
use crate::shard_host::{ObjectCommit, ShardEvent, ShardHost, ShardJobOutput};

enum JobOutput {
    Shard(ShardJobOutput),
    Download(DownloadJobOutput),
    Blob(BlobJobOutput),
    Request(RequestJobOutput),
    Retention(RetentionJobOutput),
    Validation(ValidationJobOutput),
}

/// In each turn of its loop, the driver passes inputs to the `handle_*` methods, calls
/// [`Self::run_deferred_work`], and drains [`Self::poll_output`] and [`Self::poll_jobs`].
pub struct Host {
    context: Context,
    shard_host: ShardHost,
    distributor: Distributor,
    blobs: BlobService,
    sweeper: Sweeper,
    jobs: JobQueues<JobOutput>,
    waiting_validations: WaitingValidations,
}

impl Host {
    pub fn new(config: HostConfig) -> Self {
        Self {
            shard_host: ShardHost::default(),
            distributor: Distributor::new(&config),
            blobs: BlobService::new(config.shard_count),
            sweeper: Sweeper::default(),
            jobs: JobQueues::default(),
            waiting_validations: WaitingValidations::new(),
            context: Context::new(config),
        }
    }

    /// No session opens before the first call. A new timeline ends all sessions, so that their
    /// clients learn of it.
    pub fn set_cluster(&mut self, cluster: ClusterIdentity) {
        let previous = self.context.cluster.replace(cluster);
        if previous.is_none_or(|previous| previous == cluster) {
            return;
        }
        for connection in self.shard_host.list_connections() {
            let refusal = Refusal::Retry {
                delay_ms: STARTUP_RETRY_DELAY_MS,
                reason: "the cluster has a new timeline".into(),
            };
            self.context.refuse_connection(connection, refusal);
            self.dispatch_events();
        }
    }

    /// The host writes nothing that needs a later version. The default is the latest.
    pub fn set_cluster_version(&mut self, version: Version) {
        self.context.cluster_version = version;
        for connection in self.shard_host.list_connections() {
            self.context.announce_version(connection);
        }
    }

    /// Registers a connection whose Hello frame the driver has authenticated.
    pub fn handle_connect(
        &mut self,
        connection: ConnectionId,
        identity: Arc<Identity>,
        client_version: Version,
    ) {
        self.context
            .connections
            .insert(connection, Connection::new(identity, client_version));
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.context.remove_connection(connection);
        self.dispatch_events();
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        self.route_frame(connection, frame);
        self.dispatch_events();
    }

    /// Reports the result of a [`HostOutput::Forward`].
    pub fn handle_forwarded(&mut self, id: u64, result: Result<Response, Refusal>) {
        match ShardHost::is_validation_request(id) {
            true => (self.shard_host).finish_remote_validation(&mut self.context, id, result),
            false => self.blobs.handle_forwarded(&mut self.context, id, result),
        }
        self.dispatch_events();
    }

    /// While `reason` is set, uploads are refused with a retry delay. Downloads, redactions and
    /// deletions continue.
    pub fn set_overload(&mut self, reason: Option<&'static str>) {
        self.context.admission.overload_reason = reason;
    }

    /// As [`Self::set_overload`], for a lasting cause such as the disk reserve.
    pub fn set_upload_refusal(&mut self, reason: Option<&'static str>) {
        self.context.admission.upload_refusal = reason;
    }

    /// As [`Self::set_upload_refusal`], for `shards` only.
    pub fn set_shards_without_space(&mut self, shards: BTreeSet<ShardId>) {
        self.context.admission.shards_without_space = shards;
    }

    /// Returns whether a backlog of uploads is arriving or waiting, so that downloads give way.
    pub fn is_busy(&self) -> bool {
        self.context.admission.is_busy()
    }

    /// Downloads also give way while a leader replicates its backlog to this node.
    pub fn set_receiving_backlog(&mut self, is_receiving: bool) {
        self.context.admission.set_receiving_backlog(is_receiving);
    }

    pub fn set_disk_headroom(&mut self, headroom: DiskHeadroom) {
        self.context.admission.set_disk_headroom(headroom);
    }

    pub fn get_recall_budget(&self) -> &crate::archive::RecallBudget {
        &self.shard_host.recall_budget
    }

    /// Sets the addresses of the other healthy members of the cluster.
    pub fn set_members(&mut self, addresses: Vec<String>) {
        self.distributor.set_members(addresses);
    }

    /// Sets the member that gets the blob operations of shards whose leader this node does not know.
    pub fn set_indirect_route(&mut self, address: Option<String>) {
        self.blobs.indirect_route = address;
    }

    /// Queues the migration of `thread` from format 1, if this node is its host.
    pub fn request_migration(&mut self, thread: &ThreadName) {
        self.shard_host.request_migration(&self.context, thread);
        self.dispatch_events();
    }

    /// Returns the threads for whose scan a session has begun to wait since the last call.
    pub fn take_scan_requests(&mut self) -> BTreeSet<ThreadName> {
        self.distributor.take_scan_requests()
    }

    /// Replaces the chunks that `object` holds by its pointer, and calls `on_commit` once that is applied. It drops
    /// `on_commit` if the range has changed since it was read, or is being rewritten, or if leadership ends. Only in
    /// the last case may the pointer still commit.
    pub fn commit_object(
        &mut self,
        thread: &ThreadName,
        object: StoredObject,
        on_commit: Box<dyn FnOnce() + Send>,
    ) -> Result<(), Refusal> {
        let commit = ObjectCommit { object, on_commit }.into();
        let result = self.shard_host.commit_object(&self.context, thread, commit);
        self.dispatch_events();
        result
    }

    /// Replaces the list of the objects of `shard` that the bucket has lost. Writers are then asked for their deltas, and
    /// only a forced deletion of their threads is accepted. The list ends with the leadership.
    pub fn set_lost_objects(&mut self, shard: ShardId, objects: crate::archive::LostObjects) {
        (self.shard_host).set_lost_objects(&self.context, shard, objects);
        self.dispatch_events();
    }

    /// Advances the monotonic time. Call it every 10 to 100 ms.
    pub fn handle_tick(&mut self, now_ms: u64) {
        let context = &mut self.context;
        context.now_ms = now_ms;
        (context.admission).handle_tick(now_ms, self.jobs.has_waiting_decodes());
        self.shard_host.handle_tick(context);
        self.blobs.handle_tick(context);
        self.sweeper
            .handle_tick(context, &mut self.shard_host, &self.blobs);
        context
            .shards
            .retry_read_requests(&mut context.outbox, now_ms);
        self.distributor
            .handle_tick(context, &self.shard_host.threads);
        self.expire_waiting_validations();
        self.dispatch_events();
    }

    /// Does a bounded amount of bulk work, so that live edits never wait long behind it.
    ///
    /// Large downloads may send `link_bytes`, and finish the turn that exceeds them. Returns what they
    /// have sent.
    pub fn run_deferred_work(&mut self, link_bytes: usize) -> usize {
        while let Some((waiter, grant)) = self.context.admission.poll_grant() {
            let context = &mut self.context;
            match waiter {
                Waiter::Step(connection) => self
                    .shard_host
                    .resume_admitted_step(context, connection, grant),
                Waiter::BlobTask(id) => self.blobs.resume_task(context, id, grant),
            }
            self.dispatch_events();
        }
        let sent_bytes = self.distributor.serve_downloads(
            &mut self.context,
            &self.shard_host.threads,
            link_bytes,
        );
        self.dispatch_events();
        sent_bytes
    }

    pub fn has_deferred_work(&self) -> bool {
        self.context.admission.find_ready_stage().is_some()
            || self.distributor.has_ready_downloads()
    }

    pub fn poll_output(&mut self) -> Option<HostOutput> {
        let output = self.context.outbox.outputs.pop_front();
        output.or_else(|| self.context.shards.take_open_proposal())
    }

    pub fn get_metrics(&self) -> HostMetrics {
        let threads = &self.shard_host.threads;
        HostMetrics {
            connection_count: self.context.connections.len() as u64,
            loaded_thread_count: threads.get_thread_count() as u64,
            cached_bytes: (threads.get_cached_bytes() + self.distributor.get_cached_bytes()) as u64,
            pending_bytes: self.context.admission.pending_bytes as u64,
            ..self.context.outbox.metrics.clone()
        }
    }

    /// Lists the `count` users who have uploaded the most bytes of deltas, in descending order.
    pub fn list_top_uploaders(&self, count: usize) -> Vec<(Arc<str>, u64)> {
        let mut users = Vec::from_iter(self.shard_host.uploaded_bytes.clone());
        users.sort_unstable_by(|left, right| (right.1, &left.0).cmp(&(left.1, &right.0)));
        users.truncate(count);
        users
    }

    /// Delivers events until none is left. Every input ends with it, so the next one finds all
    /// components in agreement. Closed connections go first, so that nothing more is sent to them.
    fn dispatch_events(&mut self) {
        loop {
            if let Some(connection) = self.context.closed_connections.pop_front() {
                self.shard_host.end_session(&mut self.context, connection);
                self.distributor.remove_download(connection);
            } else if let Some(event) = self.shard_host.poll_event(&mut self.context) {
                self.route_shard_event(event);
            } else if let Some(event) = self.blobs.poll_event() {
                self.route_blob_event(event);
            } else if let Some(job) = self.distributor.poll_job() {
                self.jobs.push_job(job.map_output(JobOutput::Download));
            } else if let Some(job) = self.sweeper.poll_job() {
                self.jobs.push_job(job.map_output(JobOutput::Retention));
            } else if self.context.closed_connections.is_empty() {
                return;
            }
        }
    }

    fn route_shard_event(&mut self, event: ShardEvent) {
        let (context, threads) = (&mut self.context, &self.shard_host.threads);
        match event {
            ShardEvent::RunJob(job) => self.jobs.push_job(job.map_output(JobOutput::Shard)),
            ShardEvent::SessionOpened(session) => {
                let connection = session.connection;
                if context.is_open(connection) {
                    self.distributor.start_download(context, threads, &session);
                    for frame in session.deferred_frames {
                        self.route_frame(connection, frame);
                    }
                }
            }
            ShardEvent::LogChanged(thread, change) => self
                .distributor
                .handle_log_change(context, threads, thread, change),
            ShardEvent::RedactionCommitted {
                shard,
                thread,
                offset,
            } => self.blobs.start_erasure(shard, thread, offset),
        }
    }

    fn route_blob_event(&mut self, event: BlobEvent) {
        match event {
            BlobEvent::RunJob(job) => self.jobs.push_job(job.map_output(JobOutput::Blob)),
            BlobEvent::BarrierReleased { connection, id } => {
                if let Err(refusal) = self.answer_barrier(connection, id) {
                    self.context.refuse_connection(connection, refusal);
                }
            }
        }
    }
}
