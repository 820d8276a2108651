//! The host state machine: every thread session and request of one node.
//!
//! The leader of a shard is the single writer of its threads. It validates an upload against
//! committed and proposed entries, assigns it log offsets and proposes it. Only when the proposal
//! is applied does it acknowledge and broadcast the upload. Nothing here outlives leadership:
//! all durable state is in the shard. The host itself reads no disk and decodes no chunk: jobs do.

mod blobs;
mod cache;
mod catalog;
mod commit;
mod completion;
mod config;
mod delegation;
mod deletion;
mod download_state;
mod downloads;
mod duplicates;
mod entry;
mod fair_queue;
mod fills;
mod fingerprints;
mod index;
mod items;
mod jobs;
mod joining;
mod keys;
mod late_redactions;
mod loading;
mod local_log;
mod log_reader;
mod migration;
mod migration_queue;
mod offers;
mod outbox;
mod pieces;
mod redaction;
mod redaction_records;
mod requests;
mod revision;
mod rewrite;
mod scan_state;
mod scheduler;
mod sessions;
mod shards;
pub mod store;
mod streams;
mod thread;
mod thread_table;
mod upload_slots;
mod upload_state;
mod uploads;

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_wire::{
    ClientFrame, ClusterIdentity, Identity, Refusal, Request, ServerFrame, ShardId, Version,
};
pub use loading::read_thread_chunks;
use rustc_hash::FxHashMap;
use upload_state::UploadStep;

use self::blobs::BlobService;
pub use self::blobs::{StoredBlob, is_blob_erasure_key, read_next_blobs};
use self::cache::Cache;
pub use self::config::{HostConfig, HostMetrics};
use self::delegation::Balancer;
pub use self::fingerprints::FingerprintSet;
use self::jobs::JobQueues;
pub use self::jobs::{HostJob, HostJobResult, WORKER_COUNT};
use self::joining::JoinQueue;
pub use self::keys::{ERASURE_VERSION_KEY, build_catalog_key, parse_thread_name};
pub use self::late_redactions::{append_late_redactions, find_redacted_thread};
pub use self::local_log::{LogEntry, read_log_page};
pub use self::log_reader::read_stored_chunks;
pub use self::migration_queue::DiskHeadroom;
use self::migration_queue::MigrationQueue;
use self::outbox::{Credit, Outbox};
pub use self::redaction::count_unfinished_redactions;
pub use self::revision::ThreadRevision;
pub use self::scan_state::ScanState;
use self::scheduler::Scheduler;
use self::sessions::Session;
use self::shards::Shard;
pub use self::shards::ShardRoute;
use self::store::WriteBatch;
use self::thread_table::ThreadTable;
use self::upload_slots::UploadSlots;

/// How long a client waits for a node that has just started to learn the cluster's timeline.
const STARTUP_RETRY_DELAY_MS: u32 = 50;

/// Chosen by the driver, and never reused.
pub type ConnectionId = u64;

#[derive(Debug)]
pub enum HostOutput {
    Send {
        connection: ConnectionId,
        frame: ServerFrame,
    },
    /// Close the connection after its queued frames. The host ignores later frames from it.
    Close { connection: ConnectionId },
    /// Propose `batch`, in order. If it cannot be proposed, call [`Host::handle_leadership_lost`]
    /// before the next [`Host::poll_output`].
    Propose {
        shard: ShardId,
        proposal: u64,
        batch: WriteBatch,
    },
    /// Send `request` to the node at `address`, on a connection that is marked as final, with the
    /// token of `connection` or else this node's. Then call [`Host::handle_forwarded`], also after a failure.
    Forward {
        id: u64,
        address: String,
        connection: Option<ConnectionId>,
        request: Request,
    },
    /// Confirm leadership with a quorum, then call [`Host::handle_read_confirmed`].
    ReadIndex { shard: ShardId, request: u64 },
}

struct Connection {
    identity: Arc<Identity>,
    /// The latest version that the client reads.
    client_version: Version,
    /// Whether a member relays the connection, so that its requests are not forwarded again.
    is_final: bool,
    credit: Credit,
    session: Option<Session>,
    /// The number of barriers and requests that wait for a read index.
    pending_read_count: usize,
}

/// In each turn of its loop, the driver passes inputs to the `handle_*` methods, calls
/// [`Self::run_deferred_work`], and drains [`Self::poll_output`] and [`Self::poll_jobs`].
pub struct Host {
    config: HostConfig,
    cluster: Option<ClusterIdentity>,
    cluster_version: Version,
    now_ms: u64,
    /// The source of proposal and read request IDs.
    last_operation_id: u64,
    shards: Vec<Shard>,
    connections: FxHashMap<ConnectionId, Connection>,
    threads: ThreadTable,
    outbox: Outbox,
    pending_bytes: usize,
    /// The size of the entries that each user has added since the node started.
    uploaded_bytes: FxHashMap<Arc<str>, u64>,
    /// While either reason is set, the node accepts no writes other than erasures.
    overload_reason: Option<&'static str>,
    upload_refusal: Option<&'static str>,
    /// The same holds for these shards, in which no majority has disk space.
    shards_without_space: BTreeSet<ShardId>,
    disk_headroom: DiskHeadroom,
    migrations: MigrationQueue,
    /// The shards with an open proposal.
    proposing_shards: Vec<ShardId>,
    jobs: JobQueues,
    cache: Cache,
    scheduler: Scheduler,
    balancer: Balancer,
    /// The threads with unanswered offers.
    negotiating_threads: BTreeSet<ThreadId>,
    /// The threads that may have unfinished uploads in pieces.
    staging_threads: BTreeSet<ThreadId>,
    upload_slots: UploadSlots,
    join_queue: JoinQueue,
    blobs: BlobService,
}

impl Host {
    pub fn new(config: HostConfig) -> Self {
        Self {
            cluster: None,
            cluster_version: Version::LATEST,
            now_ms: 0,
            last_operation_id: 0,
            shards: (0..config.shard_count).map(|_| Shard::default()).collect(),
            connections: FxHashMap::default(),
            threads: ThreadTable::default(),
            outbox: Outbox::new(&config),
            pending_bytes: 0,
            uploaded_bytes: FxHashMap::default(),
            overload_reason: None,
            upload_refusal: None,
            shards_without_space: BTreeSet::new(),
            disk_headroom: DiskHeadroom::Ample,
            migrations: MigrationQueue::default(),
            proposing_shards: Vec::new(),
            jobs: JobQueues::default(),
            cache: Cache::new(config.entry_cache_bytes),
            scheduler: Scheduler::default(),
            balancer: Balancer::default(),
            negotiating_threads: BTreeSet::new(),
            staging_threads: BTreeSet::new(),
            upload_slots: UploadSlots::default(),
            join_queue: JoinQueue::default(),
            blobs: BlobService::default(),
            config,
        }
    }

    /// No session opens before the first call. A new timeline ends all sessions, so that their
    /// clients learn of it.
    pub fn set_cluster(&mut self, cluster: ClusterIdentity) {
        if self
            .cluster
            .replace(cluster)
            .is_none_or(|previous| previous == cluster)
        {
            return;
        }
        let sessions = self
            .connections
            .iter()
            .filter(|(_, state)| state.session.is_some());
        for connection in BTreeSet::from_iter(sessions.map(|(&connection, _)| connection)) {
            let reason = "the cluster has a new timeline".into();
            self.refuse_connection(
                connection,
                Refusal::Retry {
                    delay_ms: STARTUP_RETRY_DELAY_MS,
                    reason,
                },
            );
        }
    }

    /// The host writes nothing that needs a later version. The default is the latest.
    pub fn set_cluster_version(&mut self, version: Version) {
        self.cluster_version = version;
        let sessions = (self.connections.iter()).filter(|(_, state)| state.session.is_some());
        for connection in BTreeSet::from_iter(sessions.map(|(&connection, _)| connection)) {
            self.announce_version(connection);
        }
    }

    fn announce_version(&mut self, connection: ConnectionId) {
        let version = (self.connections[&connection].client_version).min(self.cluster_version);
        if version > Version::V3 {
            (self.outbox).send_frame(connection, ServerFrame::ClusterVersion(version));
        }
    }

    fn get_unix_ms(&self) -> u64 {
        (self.config.get_unix_ms).map_or(self.now_ms, |get_unix_ms| get_unix_ms())
    }

    fn get_cluster(&self) -> Result<ClusterIdentity, Refusal> {
        self.cluster.ok_or_else(|| Refusal::Retry {
            delay_ms: STARTUP_RETRY_DELAY_MS,
            reason: "the node does not know the cluster's timeline yet".into(),
        })
    }

    /// Registers a connection whose Hello frame the driver has authenticated.
    pub fn handle_connect(
        &mut self,
        connection: ConnectionId,
        identity: Arc<Identity>,
        client_version: Version,
    ) {
        let state = Connection {
            identity,
            client_version,
            is_final: false,
            credit: Credit::default(),
            session: None,
            pending_read_count: 0,
        };
        self.connections.insert(connection, state);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        let Some(mut state) = self.connections.remove(&connection) else {
            return;
        };
        self.outbox.confirm_payload(&mut state.credit, u64::MAX);
        if let Some(session) = state.session {
            self.end_session(connection, session);
        }
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        if let Err(refusal) = self.dispatch_frame(connection, frame) {
            self.refuse_connection(connection, refusal);
        }
    }

    fn dispatch_frame(
        &mut self,
        connection: ConnectionId,
        frame: ClientFrame,
    ) -> Result<(), Refusal> {
        let Some(state) = self.connections.get_mut(&connection) else {
            return Ok(());
        };
        match frame {
            ClientFrame::Ping => self.outbox.send_frame(connection, ServerFrame::Pong),
            ClientFrame::Progress => {
                if let Some(thread) = state
                    .session
                    .as_ref()
                    .and_then(|session| self.threads.get_mut(session.thread))
                {
                    thread.negotiation.renew_lease(connection, self.now_ms);
                }
                self.outbox.send_frame(connection, ServerFrame::Progress);
            }
            ClientFrame::Relayed { is_final } => {
                self.outbox.mark_relayed(&mut state.credit);
                state.is_final = is_final;
            }
            ClientFrame::Route { thread } => {
                let shard = cdg_wire::get_thread_shard(&thread, self.config.shard_count);
                self.shards[shard as usize].check_leader()?;
                self.outbox.send_frame(connection, ServerFrame::Pong);
            }
            ClientFrame::Credit(byte_count) => {
                self.outbox.confirm_payload(&mut state.credit, byte_count);
                self.schedule_download(connection);
            }
            ClientFrame::Request { id, request } => self.handle_request(connection, id, request),
            ClientFrame::Hello { .. } => {
                return Err(Refusal::Invalid("unexpected Hello frame".into()));
            }
            frame if state.session.as_ref().is_some_and(Session::is_opening) => {
                self.defer_frame(connection, frame)?
            }
            ClientFrame::Open(request) => self.open_session(connection, request)?,
            ClientFrame::Fetch(request) => self.handle_fetch(connection, request)?,
            ClientFrame::Offer(lengths) => self.handle_offer(connection, lengths)?,
            ClientFrame::Upload(upload) => self.handle_upload(connection, upload)?,
            ClientFrame::Digest(digest) => {
                self.admit_step(connection, UploadStep::Digest(digest))?
            }
            ClientFrame::Piece {
                hash,
                offset,
                bytes,
            } => self.admit_step(
                connection,
                UploadStep::Piece {
                    hash,
                    offset,
                    bytes,
                },
            )?,
            ClientFrame::Fill { offset, upload } => {
                self.admit_step(connection, UploadStep::Fill { offset, upload })?
            }
            ClientFrame::BlobReceipt(receipt) => {
                let context = self.get_session(connection, SessionKind::Host)?;
                context.session.upload.next_proofs.blob_receipt = receipt;
            }
            ClientFrame::FormerUploaders(uploaders) => {
                let context = self.get_session(connection, SessionKind::Host)?;
                context.session.upload.next_proofs.former_uploaders = uploaders;
            }
            ClientFrame::Barrier { id } => self.handle_barrier(connection, id)?,
            ClientFrame::Subscribe(is_subscribed) => {
                self.handle_subscribe(connection, is_subscribed)?
            }
            ClientFrame::SetDelivery(delivery) => self.handle_delivery(connection, delivery)?,
            ClientFrame::ReadDeltas(ranges) => self.handle_read_deltas(connection, ranges)?,
            ClientFrame::Resume {
                position,
                delegation_number,
                has_failed,
            } => self.handle_resume(connection, &position, delegation_number, has_failed)?,
            ClientFrame::StateHash(report) => self.handle_state_hash(connection, report)?,
        }
        Ok(())
    }

    /// While `reason` is set, uploads are refused with a retry delay. Downloads, redactions and
    /// deletions continue.
    pub fn set_overload(&mut self, reason: Option<&'static str>) {
        self.overload_reason = reason;
    }

    /// As [`Self::set_overload`], for a lasting cause such as the disk reserve.
    pub fn set_upload_refusal(&mut self, reason: Option<&'static str>) {
        self.upload_refusal = reason;
    }

    /// As [`Self::set_upload_refusal`], for `shards` only.
    pub fn set_shards_without_space(&mut self, shards: BTreeSet<ShardId>) {
        self.shards_without_space = shards;
    }

    fn has_disk_space(&self, shard: ShardId) -> bool {
        self.upload_refusal.is_none() && !self.shards_without_space.contains(&shard)
    }

    /// Advances the monotonic time. Call it every 10 to 100 ms.
    pub fn handle_tick(&mut self, now_ms: u64) {
        (self.now_ms, self.outbox.now_ms) = (now_ms, now_ms);
        self.expire_pieces();
        self.start_join();
        self.start_migration_steps();
        self.run_blob_maintenance();
        self.retry_read_requests();
        self.balance_downloads();
        self.limit_downloads_during_backlog();
        for thread in self.negotiating_threads.clone() {
            self.answer_offers(thread);
        }
    }

    /// Lets large downloads send `byte_count` more bytes, and finish the turn that exceeds them.
    /// Returns what they sent since the previous call. Before the first call they have no limit.
    pub fn replace_bulk_quota(&mut self, byte_count: usize) -> usize {
        self.scheduler.replace_quota(byte_count)
    }

    /// Does a bounded amount of bulk work, so that live edits never wait long behind it.
    pub fn run_deferred_work(&mut self) {
        self.grant_upload_slots();
        self.serve_downloads();
    }

    pub fn has_deferred_work(&self) -> bool {
        self.scheduler.is_ready()
    }

    pub fn poll_output(&mut self) -> Option<HostOutput> {
        self.outbox
            .outputs
            .pop_front()
            .or_else(|| self.take_open_proposal())
    }

    pub fn get_metrics(&self) -> HostMetrics {
        HostMetrics {
            connection_count: self.connections.len() as u64,
            loaded_thread_count: self.threads.get_thread_count() as u64,
            cached_bytes: (self.threads.get_cached_bytes() + self.cache.get_byte_count()) as u64,
            pending_bytes: self.pending_bytes as u64,
            ..self.outbox.metrics.clone()
        }
    }

    /// Lists the `count` users who have uploaded the most bytes of deltas, in descending order.
    pub fn list_top_uploaders(&self, count: usize) -> Vec<(Arc<str>, u64)> {
        let mut users = Vec::from_iter(self.uploaded_bytes.clone());
        users.sort_unstable_by(|left, right| (right.1, &left.0).cmp(&(left.1, &right.0)));
        users.truncate(count);
        users
    }

    fn refuse_connection(&mut self, connection: ConnectionId, refusal: Refusal) {
        self.outbox.count_refusal(&refusal);
        self.close_connection(connection, ServerFrame::Refused(refusal));
    }

    fn close_connection(&mut self, connection: ConnectionId, last_frame: ServerFrame) {
        self.outbox.send_frame(connection, last_frame);
        self.outbox
            .outputs
            .push_back(HostOutput::Close { connection });
        self.handle_disconnect(connection);
    }
}

/// Identifies one load of a thread. It is never reused, so a stale ID finds nothing.
pub type ThreadId = u64;

type Continuation = Box<dyn FnOnce(&mut Host) + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SessionKind {
    /// Started by an Open frame, on the leader.
    Host,
    /// Started by a Fetch frame, on any node. It only downloads.
    Fetch,
}
