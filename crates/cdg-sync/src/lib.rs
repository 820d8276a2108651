//! The client state machine: one-shot and live sync of one replica of one thread.

mod blobs;
mod cache;
mod cache_speed;
mod dialer;
mod error;
mod first_session;
mod follower;
mod inbox;
mod lease;
mod memory_store;
mod partial_uploads;
mod reassembly;
mod request_channel;
mod requests;
mod resumption;
mod session;
mod socket;
mod stalls;
mod store;
mod sync_state;
mod transcripts;
mod upload_queue;
mod uploader;

use std::time::Duration;

use cdg_graph::DeltaId;
use cdg_wire::{
    ClientFrame, ClusterIdentity, ExpectedCluster, MAX_PIECE_BYTES, Refusal, StateHashReport,
    ThreadName, split_token,
};

pub use self::blobs::download_blob;
use self::blobs::{BlobDownload, BlobResults};
use self::cache::CacheConnection;
use self::dialer::{Dialer, Failure, Relocation};
pub use self::error::{Cause, SyncError};
use self::first_session::FirstSession;
pub use self::first_session::UnapprovedCluster;
use self::inbox::Inbox;
pub use self::memory_store::MemoryStore;
use self::reassembly::Reassembly;
pub use self::request_channel::RequestChannel;
use self::requests::{Goal, SyncRequests};
use self::resumption::Resumption;
use self::session::Session;
pub use self::socket::LinkStatus;
use self::socket::{Socket, Transport};
use self::stalls::StallHistory;
pub use self::store::{Download, Payload, PendingTranscript, Progress, ReplicaStore, StoreError};
pub use self::sync_state::SyncState;

/// How long the session stays open after a one-shot sync, for the next one to reuse.
const SESSION_LINGER_MS: u64 = 5000;

/// Chosen by the client, and never reused. Beside the socket of its session, a client may have one to
/// a follower, one to a cache and a few probes.
pub type SocketId = u64;

/// How much of the log a sync waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Until {
    /// The replica is *ready*: it has everything except some transcripts, which keep arriving.
    Files,
    #[default]
    Complete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncTimeout {
    /// Fails this long after the start.
    Deadline(Duration),
    /// Fails when no transfer has advanced for this long.
    Silence(Duration),
}

impl From<Duration> for SyncTimeout {
    fn from(duration: Duration) -> Self {
        Self::Deadline(duration)
    }
}

#[derive(Clone)]
pub struct ClientConfig {
    pub servers: Vec<String>,
    pub token: String,
    pub thread: ThreadName,
    /// Seeds the jitter and the choice of the first server.
    pub seed: u64,
    /// A larger chunk is uploaded in pieces of this size.
    pub piece_bytes: usize,
}

impl ClientConfig {
    pub fn new(servers: Vec<String>, token: String, thread: ThreadName, seed: u64) -> Self {
        Self {
            servers,
            token,
            thread,
            seed,
            piece_bytes: MAX_PIECE_BYTES,
        }
    }
}

/// What happened between the start and the end of a sync. Bytes are counted before TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SyncReport {
    pub uploaded_count: u64,
    pub downloaded_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// This time and the following ones count from the start of the sync.
    pub connected_ms: u64,
    pub negotiated_ms: u64,
    pub acknowledged_ms: u64,
    pub ready_ms: u64,
    pub completed_ms: u64,
    /// The cluster's timeline. It changes with each restore and forced recovery.
    pub timeline: u64,
    /// Whether the store had last synced on another timeline, or with another cluster.
    pub is_new_timeline: bool,
    /// Whether an unavailable shard has yet to erase blobs that the user has redacted. The host continues that.
    pub is_erasure_pending: bool,
    /// See [`SyncStatus::has_write_role`].
    #[serde(skip)]
    pub has_write_role: bool,
}

/// The counts are totals since the client was created.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncStatus {
    /// Whether live sync is on and has a session with the host.
    pub is_connected: bool,
    /// Whether the host of the last session accepts uploads from this user.
    pub has_write_role: bool,
    pub last_error: Option<SyncError>,
    /// Why the cache last failed. Downloads then came from the nodes.
    pub cache_error: Option<SyncError>,
    pub uploaded_count: u64,
    pub downloaded_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Grows whenever an upload advances.
    pub upload_progress_count: u64,
    pub hash_mismatch_count: u64,
    /// The timeline of the last session, and how often the store has met a new one.
    pub timeline: u64,
    pub new_timeline_count: u64,
    /// The number of barriers that have preceded the erasure of the user's redacted blobs.
    pub pending_erasure_count: u64,
}

#[derive(Debug)]
pub enum ClientOutput {
    Connect {
        socket: SocketId,
        address: String,
    },
    /// Only follows [`SyncClient::handle_connected`].
    Send {
        socket: SocketId,
        bytes: Vec<u8>,
    },
    /// May name a socket that the driver has already reported as closed.
    Close {
        socket: SocketId,
    },
    SyncFinished {
        request: u64,
        result: Result<SyncReport, SyncError>,
    },
}

impl SyncStatus {
    /// A host that withholds content still opens sessions and accepts uploads, so neither ends that error.
    fn clear_session_error(&mut self) {
        self.last_error.take_if(|error| !error.is_pending_scan());
    }
}

/// The input methods only record. In each turn, the driver passes inputs, calls [`Self::advance`],
/// drains [`Self::poll_output`], and sleeps until an input arrives or [`Self::get_deadline_ms`].
pub struct SyncClient {
    thread: ThreadName,
    transport: Transport,
    status: SyncStatus,
    requests: SyncRequests,
    /// `Some` while live sync is on.
    live_until: Option<Until>,
    /// Whether a finished sync has left transcripts to download.
    has_background_download: bool,
    may_adopt_cluster: bool,
    accepted_restore: Option<u64>,
    requires_cluster_approval: bool,
    /// The approval is required only while the store has no cluster.
    has_only_members: bool,
    piece_bytes: usize,
    /// The incomplete items of the last session, for the next one to continue.
    reassembly: Reassembly,
    blob_download: BlobDownload,
    /// Its complete items that are not stored yet.
    interrupted_inbox: Option<Box<Inbox>>,
    /// What it has learned about the blobs of its unfinished upload.
    blob_results: Option<(ClusterIdentity, BlobResults)>,
    resumption: Resumption,
    was_upload_interrupted: bool,
    linger_deadline_ms: u64,
    /// Whether the last turn stopped at a full inbox, with frames left to decode.
    has_buffered_frames: bool,
    state_hash_report: Option<ClientFrame>,
    dialer: Dialer,
    stalls: StallHistory,
    session: Option<Box<Session>>,
}

impl SyncClient {
    pub fn new(config: ClientConfig) -> Self {
        let mut transport = Transport::new(split_token(&config.token).0.to_owned(), config.seed);
        transport.configured_servers.clone_from(&config.servers);
        let first_index = transport.draw_number(config.servers.len().saturating_sub(1) as u64);
        let probe_frame = ClientFrame::Route {
            thread: config.thread.clone(),
        };
        Self {
            thread: config.thread,
            status: SyncStatus::default(),
            requests: SyncRequests::default(),
            live_until: None,
            has_background_download: false,
            may_adopt_cluster: false,
            accepted_restore: None,
            requires_cluster_approval: false,
            has_only_members: false,
            piece_bytes: config.piece_bytes.clamp(1, MAX_PIECE_BYTES),
            reassembly: Reassembly::default(),
            blob_download: BlobDownload::default(),
            interrupted_inbox: None,
            blob_results: None,
            resumption: Resumption::default(),
            was_upload_interrupted: false,
            linger_deadline_ms: 0,
            has_buffered_frames: false,
            state_hash_report: None,
            dialer: Dialer::new(config.servers, first_index as usize, probe_frame),
            stalls: StallHistory::default(),
            session: None,
            transport,
        }
    }

    /// Starts a one-shot sync, and returns the ID that its [`ClientOutput::SyncFinished`] carries.
    pub fn start_sync(&mut self, now_ms: u64, timeout_ms: u64) -> u64 {
        self.start_sync_until(
            now_ms,
            Duration::from_millis(timeout_ms).into(),
            Until::Complete,
        )
    }

    pub fn start_sync_until(&mut self, now_ms: u64, timeout: SyncTimeout, until: Until) -> u64 {
        self.handle_saved();
        if let Some(session) = &mut self.session {
            session.prepare_sync();
        }
        self.add_request(now_ms, timeout, Goal::Sync(until))
    }

    /// Fetches the transcripts of the stored `deltas` ahead of all others. It finishes like a sync,
    /// with [`SyncError::Unavailable`] if the cluster lacks some.
    pub fn fetch_transcripts(
        &mut self,
        now_ms: u64,
        timeout: SyncTimeout,
        deltas: Vec<DeltaId>,
    ) -> u64 {
        self.dialer.cancel_idle_delay();
        self.add_request(now_ms, timeout, Goal::Transcripts(deltas))
    }

    fn add_request(&mut self, now_ms: u64, timeout: SyncTimeout, goal: Goal) -> u64 {
        if self.requests.is_empty() {
            self.dialer.reset_backoff();
        }
        if let Some(session) = &mut self.session {
            session.transcripts.retry_all();
        }
        self.requests
            .add_request(now_ms, timeout, goal, self.get_status())
    }

    /// Makes large downloads use the cache at `address`, a `host:port`.
    pub fn set_cache(&mut self, address: String) {
        self.transport.cache_address = Some(address);
    }

    /// Lets the store move to a cluster other than its own, which then receives all its deltas.
    pub fn adopt_cluster(&mut self) {
        self.may_adopt_cluster = true;
    }

    /// Makes later sessions refuse each restore that is new to the store, except that of `timeline`, with
    /// [`Cause::UnconfirmedRestore`]. Without this call, they accept all.
    pub fn set_accepted_restore(&mut self, timeline: u64) {
        self.accepted_restore = Some(timeline);
    }

    /// Makes each session wait for [`Self::set_cluster_approval`], unless the store has a cluster and the
    /// configuration is known to have only its members.
    pub fn require_cluster_approval(&mut self, has_only_members: bool) {
        (self.requires_cluster_approval, self.has_only_members) = (true, has_only_members);
    }

    pub fn get_unapproved_cluster(&self) -> Option<UnapprovedCluster> {
        let session = self.session.as_ref()?;
        session.first_session.as_ref()?.get_cluster(&session.socket)
    }

    /// Lets the session with [`Self::get_unapproved_cluster`] continue in the next turn, or ends it.
    pub fn set_cluster_approval(&mut self, approval: Result<(), SyncError>) {
        if let Some(first) =
            (self.session.as_mut()).and_then(|session| session.first_session.as_mut())
        {
            first.approval = Some(approval);
        }
    }

    /// Starts or stops live sync, which reconnects by itself.
    pub fn set_live(&mut self, is_live: bool) {
        self.set_live_until(is_live.then_some(Until::Complete));
    }

    /// `None` stops live sync, and the download of the transcripts that a sync has left.
    pub fn set_live_until(&mut self, until: Option<Until>) {
        let had_download = std::mem::take(&mut self.has_background_download);
        if std::mem::replace(&mut self.live_until, until) != until || had_download {
            self.linger_deadline_ms = 0;
            self.dialer.reset_backoff();
            self.handle_saved();
        }
    }

    /// Reports that the store may have new local deltas.
    pub fn handle_saved(&mut self) {
        self.dialer.cancel_idle_delay();
        if let Some(session) = &mut self.session {
            session.uploader.handle_saved();
        }
    }

    /// Sends `report` to the host in the next sync. A mismatch fails that sync as corrupt.
    pub fn report_state_hash(&mut self, report: StateHashReport) {
        self.state_hash_report = Some(ClientFrame::StateHash(report));
    }

    pub fn handle_connected(&mut self, socket: SocketId) {
        if let Some(socket) = self.find_socket(socket) {
            socket.handle_connected();
        } else if let Some(cache) = self.find_cache(socket) {
            cache.is_connected = true;
        }
    }

    pub fn handle_bytes(&mut self, socket: SocketId, bytes: &[u8]) {
        self.status.bytes_received += bytes.len() as u64;
        if let Some(socket) = self.find_socket(socket) {
            socket.handle_bytes(bytes);
        } else if let Some(cache) = self.find_cache(socket) {
            cache.handle_bytes(bytes);
        }
    }

    /// Reports that `socket` closed or failed to connect.
    pub fn handle_closed(&mut self, socket: SocketId, error: SyncError) {
        if let Some(socket) = self.find_socket(socket) {
            socket.handle_closed(error);
        } else if let Some(cache) = self.find_cache(socket) {
            cache.handle_closed(&error);
        }
    }

    /// Lets the client keep its bulk frames back while a socket is busy, and scale its timeouts. Call
    /// it after each send and each wait.
    pub fn update_link(&mut self, get_status: impl FnOnce(SocketId) -> LinkStatus) {
        if let Some(session) = &mut self.session {
            session.socket.link = get_status(session.socket.id);
        }
    }

    fn find_cache(&mut self, id: SocketId) -> Option<&mut CacheConnection> {
        let follower = self.session.as_mut()?.follower.as_mut()?;
        follower.cache.as_mut().filter(|cache| cache.id == id)
    }

    fn find_socket(&mut self, id: SocketId) -> Option<&mut Socket> {
        let sockets = self.session.iter_mut().flat_map(|session| {
            let follower = session
                .follower
                .as_mut()
                .map(|follower| &mut follower.socket);
            std::iter::once(&mut session.socket).chain(follower)
        });
        sockets
            .chain(&mut self.dialer.probes)
            .find(|socket| socket.id == id)
    }

    /// Does all the work that the inputs and the monotonic time `now_ms` allow.
    pub fn advance(&mut self, now_ms: u64, store: &mut dyn ReplicaStore) {
        self.transport.now_ms = now_ms;
        self.has_buffered_frames = false;
        if !self.requests.is_empty() || self.has_background_download {
            self.linger_deadline_ms = now_ms + SESSION_LINGER_MS;
        } else if self.live_until.is_none() && now_ms >= self.linger_deadline_ms {
            match self.end_session() {
                Some(socket) => self.dialer.close_socket(&mut self.transport, socket),
                None => self.dialer.close_probes(&mut self.transport),
            }
            return;
        }
        if let Err(failure) = self.advance_session(store) {
            let hint = self
                .session
                .as_mut()
                .map(|session| session.take_failover_hint());
            let is_host_lost = matches!(failure, Failure::Error(SyncError::Unavailable(_)));
            let socket = self.end_session();
            if let Failure::Refused(Refusal::Retry { delay_ms: 1.., .. }) = failure
                && self.was_upload_interrupted
            {
                self.transport.record_upload_refusal();
            }
            let is_urgent = !self.requests.is_empty();
            if let Some(error) = self
                .dialer
                .handle_failure(&mut self.transport, socket, failure)
            {
                if !matches!(error, SyncError::Unavailable(_)) {
                    self.requests.fail_all(&mut self.transport, &error);
                    self.has_background_download = false;
                }
                self.requests.record_session_error(&error);
                self.status.last_error = Some(error);
            }
            if let Some(hint) = hint.filter(|_| is_host_lost) {
                self.dialer
                    .apply_failover_hint(&mut self.transport, hint, is_urgent);
            }
        }
        let had_requests = !self.requests.is_empty();
        let last_error = self.get_last_error();
        self.requests
            .fail_expired(&mut self.transport, last_error.as_ref());
        self.save_partial_download(store, had_requests && self.requests.is_empty());
        if let Some(session) = &mut self.session {
            session.flush_output(&mut self.transport, !self.requests.is_empty());
        }
        self.yield_connection();
    }

    /// Closes the session if other clients wait for its node, once the syncs that had started by then
    /// have ended. Later ones reconnect, and wait behind those clients.
    fn yield_connection(&mut self) {
        let Some(socket) = (self.session.as_mut().map(|session| &mut session.socket))
            .filter(|socket| socket.is_close_requested)
        else {
            return;
        };
        let last_id = *socket
            .last_admitted_request
            .get_or_insert(self.requests.get_last_id());
        if self.live_until.is_none()
            && !self.has_background_download
            && !self.requests.has_pending_up_to(last_id)
            && let Some(socket) = self.end_session()
        {
            self.dialer.close_socket(&mut self.transport, socket);
        }
    }

    fn save_partial_download(&mut self, store: &mut dyn ReplicaStore, is_stopping: bool) {
        let pieces = match &self.session {
            Some(session)
                if session.is_open
                    && session.is_idle()
                    && self.requests.is_empty()
                    && !is_stopping =>
            {
                return self.resumption.remove_pieces(store);
            }
            Some(session) => (&session.inbox.reassembly, &session.inbox.blobs),
            None => (&self.reassembly, &self.blob_download),
        };
        self.resumption
            .save_pieces(self.transport.now_ms, store, pieces, is_stopping);
    }

    pub fn poll_output(&mut self) -> Option<ClientOutput> {
        self.transport.outputs.pop_front()
    }

    /// Returns the time of the next turn if no input arrives. It is never before the last turn.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        let now_ms = self.transport.now_ms;
        let Some(session) = &self.session else {
            let retry_ms = self.needs_session().then_some(self.dialer.retry_ms)?;
            return Some(
                retry_ms
                    .min(
                        self.requests
                            .get_deadline_ms(&self.transport)
                            .unwrap_or(u64::MAX),
                    )
                    .max(now_ms),
            );
        };
        let deadlines = [
            self.has_buffered_frames.then_some(now_ms),
            self.requests.get_deadline_ms(&self.transport),
            (!self.is_active()).then_some(self.linger_deadline_ms),
            self.dialer.get_probe_deadline_ms(now_ms),
        ];
        Some(
            deadlines
                .into_iter()
                .flatten()
                .fold(session.get_deadline_ms(now_ms, self.is_active()), u64::min)
                .max(now_ms),
        )
    }

    pub fn get_status(&self) -> SyncStatus {
        SyncStatus {
            is_connected: self.live_until.is_some()
                && self
                    .session
                    .as_ref()
                    .is_some_and(|session| session.is_open && !session.socket.is_suspected()),
            bytes_sent: self.transport.bytes_sent,
            upload_progress_count: self.transport.upload_progress_count,
            last_error: self.get_last_error(),
            cache_error: (self.transport.cache_failure.as_ref()).map(|(error, _)| error.clone()),
            ..self.status.clone()
        }
    }

    fn is_active(&self) -> bool {
        self.live_until.is_some() || !self.requests.is_empty()
    }

    fn needs_session(&self) -> bool {
        self.is_active() || self.has_background_download
    }

    fn advance_session(&mut self, store: &mut dyn ReplicaStore) -> Result<(), Failure> {
        if self.session.is_some() {
            self.receive_and_store(store)?;
            self.advance_probes();
        }
        if self.session.is_none()
            && self.needs_session()
            && self.dialer.retry_ms <= self.transport.now_ms
        {
            let state = store.get_sync_state().inspect_err(|error| {
                if let StoreError::NameCheck {
                    has_progress: true, ..
                } = error
                {
                    self.transport.progress_ms = self.transport.now_ms;
                }
            })?;
            self.dialer.expected_timeline = state.timeline;
            let socket = self.dialer.open_socket(&mut self.transport)?;
            if let Some(pieces) = self.resumption.load_pieces(store) {
                (self.reassembly, self.blob_download) = pieces;
            }
            // The merge fails if the store was reset since, which makes the items obsolete.
            let mut inbox = (self.interrupted_inbox.take())
                .and_then(|mut inbox| inbox.merge_stored_state(store).is_ok().then_some(*inbox))
                .unwrap_or_else(|| Inbox::new(state));
            inbox.reassembly = std::mem::take(&mut self.reassembly);
            inbox.resume_blobs(std::mem::take(&mut self.blob_download));
            let mut session = Session::open(socket, self.thread.clone(), inbox, self.piece_bytes);
            let is_new_store = state.cluster == ExpectedCluster::Any;
            if self.requires_cluster_approval && (is_new_store || !self.has_only_members) {
                session.first_session = Some(FirstSession::start(
                    &mut session.socket,
                    (!is_new_store).then_some(state.timeline),
                ));
            }
            session.may_adopt_cluster = self.may_adopt_cluster;
            session.accepted_restore = self.accepted_restore;
            session.earlier_blob_results = self.blob_results.take();
            session.uploader.was_interrupted =
                self.was_upload_interrupted || self.transport.refusal_start_ms.is_some();
            self.session = Some(session.into());
        }
        let is_active = self.is_active();
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        if is_active {
            session.redaction_check.start_if_due(
                self.transport.now_ms,
                self.requests.get_last_id(),
                store,
            )?;
            if session.relocation_deadline_ms.is_none() {
                session.send_uploads(self.transport.now_ms, store)?;
            }
            session.send_state_hash(&mut self.state_hash_report);
        }
        let is_files_first =
            self.live_until == Some(Until::Files) || self.requests.has_files_goal();
        let stored = session.inbox.stored;
        session.control_download(&mut self.transport, store, &self.requests, is_files_first)?;
        // Another process is downloading for the store.
        if session.inbox.stored != stored {
            self.transport.progress_ms = self.transport.now_ms;
        }
        // The host's copies of the duplicates may follow the barrier of a one-shot sync.
        session.set_subscribed(
            self.live_until.is_some() || session.uploader.is_waiting_for_duplicates,
        );
        self.requests.record_unacknowledged(store)?;
        self.requests.send_barrier(&mut session.socket);
        session.send_blob_requests(self.transport.now_ms, store)?;
        if let Some(refusal) = session.uploader.get_write_refusal() {
            self.status.last_error = Some(refusal);
        }
        if session.is_open {
            self.has_background_download |= self.requests.has_files_goal();
            self.has_background_download &= session.has_pending_transcripts();
        }
        if let Some(session) = self
            .session
            .as_deref()
            .filter(|session| session.is_open && !self.requests.is_empty())
        {
            let status = self.get_status();
            self.requests.finish_completed(
                &mut self.transport,
                store,
                session.get_progress(),
                &status,
            )?;
            if self.requests.is_empty() {
                self.status
                    .last_error
                    .take_if(|error| error.is_pending_scan());
            }
        }
        if let Some(session) = &mut self.session {
            self.requests.send_barrier(&mut session.socket);
        }
        // The session may have become idle in this turn.
        if self.dialer.has_answer() && self.requests.is_empty() {
            self.advance_probes();
        }
        Ok(())
    }

    fn receive_and_store(&mut self, store: &mut dyn ReplicaStore) -> Result<(), Failure> {
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        let now_ms = self.transport.now_ms;
        let was_due = session
            .inbox
            .get_commit_ms()
            .is_some_and(|commit_ms| commit_ms <= now_ms);
        let received = session.receive_frames(
            &mut self.transport,
            store,
            &mut self.requests,
            &mut self.status,
        );
        session.inbox.start_batch(now_ms);

        if session.is_open {
            if !session.socket.is_suspected() {
                self.dialer.reset_backoff();
            }
            session.send_state_hash(&mut self.state_hash_report);
            session.handle_blob_responses(&mut self.transport, store)?;
        }

        // Credit goes out a turn before the commit, so the next entries arrive during the commit.
        let is_deferred = !was_due && session.inbox.has_downloads() && session.has_output();
        if let Some(commit_ms) = session.inbox.get_commit_ms()
            && (received.is_err() || (commit_ms <= now_ms && !is_deferred))
        {
            self.has_buffered_frames = session.inbox.is_full();
            match session.commit_inbox(now_ms, store) {
                Ok(delta_count) => {
                    self.status.downloaded_count += delta_count;
                    let has_live_progress = delta_count > 0 && self.requests.is_empty();
                    self.status.last_error.take_if(|error| {
                        matches!(error, SyncError::Storage(_))
                            || (has_live_progress && error.is_pending_scan())
                    });
                }
                // The session keeps what it has received, so a full disk costs no second download.
                Err(error @ SyncError::Storage(_)) => {
                    self.requests.fail_all(&mut self.transport, &error);
                    (self.status.last_error, self.has_buffered_frames) = (Some(error), false);
                }
                Err(error) => return Err(error.into()),
            }
        }
        received
    }

    /// Ends the session if a probe has found a better connection.
    fn advance_probes(&mut self) {
        let Some(session) = &mut self.session else {
            return;
        };
        let is_early = session.poll_early_relocation(self.transport.now_ms);
        let is_long_lived = self.live_until.is_some() || self.requests.get_round_count() > 1;
        let now_ms = self.transport.now_ms;
        let host = session.socket.host_hint.as_ref();
        let relocation = match (
            is_long_lived,
            self.requests.is_empty() && session.can_relocate(),
        ) {
            _ if host.is_some_and(|host| self.stalls.is_avoided(host, now_ms)) => Relocation::Never,
            _ if is_early => Relocation::BeforeUpload,
            (false, _) => Relocation::Never,
            (true, false) => Relocation::Later,
            (true, true) => Relocation::Now,
        };
        let hint = session.is_open.then_some(&session.failover_hint);
        if self
            .dialer
            .advance_probes(&mut self.transport, &session.socket, hint, relocation)
            && let Some(socket) = self.end_session()
        {
            if socket.has_answered && socket.is_suspected() {
                self.stalls.record_stall(&socket.address, now_ms);
            }
            socket.close(&mut self.transport);
        } else if let Some(session) = self
            .session
            .as_mut()
            .filter(|_| self.dialer.probes.is_empty())
        {
            session.relocation_deadline_ms = None;
        }
    }

    /// Returns what delays the session now, or else why the last one ended.
    fn get_last_error(&self) -> Option<SyncError> {
        let session = self.session.as_ref();
        let delay = session.and_then(|session| {
            session
                .socket
                .get_silence_error()
                .or_else(|| session.blobs.get_error())
        });
        delay.or_else(|| self.status.last_error.clone())
    }

    /// Drops the session and closes its other connections. Returns its socket, to be closed.
    fn end_session(&mut self) -> Option<Socket> {
        self.requests.restart_requests();

        let mut session = self.session.take()?;
        session.close_follower(&mut self.transport);
        self.reassembly = std::mem::take(&mut session.inbox.reassembly);
        self.blob_download = std::mem::take(&mut session.inbox.blobs).into_interrupted();
        self.interrupted_inbox = session
            .inbox
            .into_interrupted(session.cluster)
            .map(Box::new);
        self.blob_results = session.earlier_blob_results;
        if let Some(cluster) = session.cluster {
            let uploader = session.uploader;
            self.was_upload_interrupted =
                uploader.is_waiting_for_host() || !uploader.blobs.is_finished();
            self.blob_results = Some((cluster, uploader.blobs.into_results()));
        }
        Some(session.socket)
    }
}
