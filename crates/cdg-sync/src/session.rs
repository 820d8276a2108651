//! A session with the thread's host. It holds nothing that the next session cannot recover from
//! the store.

use cdg_wire::negotiation::ClusterHash;
use cdg_wire::timeline::is_other_restore;
use cdg_wire::{
    BlobRedaction, ClientFrame, ClusterIdentity, Delegation, Delivery, ExpectedCluster,
    FailoverHint, FetchRequest, OpenRequest, Refusal, ServerFrame, SessionInfo, ThreadName,
    Version,
};

use super::blobs::{BlobPipeline, BlobResults, RedactionCheck, Transfers};
use super::dialer::Failure;
use super::first_session::FirstSession;
use super::follower::{FollowerConnection, select_entry_point};
use super::inbox::Inbox;
use super::lease::LeaseState;
use super::requests::{SessionProgress, SyncRequests};
use super::socket::{Socket, Transport};
use super::transcripts::TranscriptFetcher;
use super::uploader::Uploader;
use super::{Cause, ReplicaStore, SocketId, SyncError, SyncStatus};

/// How long a relayed session with a large backlog waits for a connection to its host.
const RELOCATION_TIMEOUT_MS: u64 = 250;
/// A more distant client uploads through the relay, because a handshake would cost it more.
const MAX_RELOCATION_ROUND_TRIP_MS: u64 = 75;
/// How long a cache that has failed is not used.
const CACHE_RETRY_DELAY_MS: u64 = 30_000;
/// The host ends a fetch through a cache if a redaction changes its blocks. After this many failures,
/// the session does without its cache.
const MAX_CACHED_FETCH_FAILURE_COUNT: u32 = 3;
/// The source index and the source count of each delegation to a client with a cache.
const CACHE_SOURCE: (u32, u32) = (0, 1);

pub struct Session {
    /// Uploads wait until then.
    pub relocation_deadline_ms: Option<u64>,
    thread: ThreadName,
    pub socket: Socket,
    pub follower: Option<FollowerConnection>,
    /// Followers to which TCP has not connected.
    unreachable_addresses: Vec<String>,
    pub is_open: bool,
    pub may_adopt_cluster: bool,
    /// See [`super::SyncClient::set_accepted_restore`].
    pub accepted_restore: Option<u64>,
    /// `Some` until the session opens, if its cluster needs an approval.
    pub first_session: Option<FirstSession>,
    /// Set when the session opens.
    pub cluster: Option<ClusterIdentity>,
    /// What a cluster has told earlier sessions, until this one opens.
    pub earlier_blob_results: Option<(ClusterIdentity, BlobResults)>,
    has_reused_blob_results: bool,
    /// The cluster's timeline, while the store's blobs are being offered on it.
    new_timeline: Option<u64>,
    /// The store's count of lost blobs when they were last requested again.
    requested_loss_count: Option<u64>,
    pub failover_hint: FailoverHint,
    delivery: Delivery,
    /// The number of the host's latest delegation.
    delegation_number: u64,
    /// What the host was told.
    has_cache: bool,
    cached_fetch_failure_count: u32,
    lease: LeaseState,
    is_subscribed: bool,
    sent_state_hash: Option<ClientFrame>,
    pub uploader: Uploader,
    pub inbox: Inbox,
    pub transcripts: TranscriptFetcher,
    pub redaction_check: RedactionCheck,
    pub blobs: BlobPipeline,
}

impl Session {
    pub fn open(mut socket: Socket, thread: ThreadName, inbox: Inbox, piece_bytes: usize) -> Self {
        let state = inbox.get_state();
        socket.send_frame(&ClientFrame::Open(Box::new(OpenRequest {
            thread: thread.clone(),
            cluster: state.cluster,
            cursors: [state.downloaded, state.acknowledged],
            position: inbox.get_position(),
        })));
        Self {
            redaction_check: RedactionCheck::new(&thread),
            thread,
            socket,
            relocation_deadline_ms: None,
            follower: None,
            unreachable_addresses: Vec::new(),
            is_open: false,
            may_adopt_cluster: false,
            accepted_restore: None,
            first_session: None,
            cluster: None,
            earlier_blob_results: None,
            has_reused_blob_results: false,
            new_timeline: None,
            requested_loss_count: None,
            failover_hint: FailoverHint::default(),
            delivery: Delivery::Whole,
            delegation_number: 0,
            has_cache: false,
            cached_fetch_failure_count: 0,
            lease: LeaseState::default(),
            is_subscribed: false,
            sent_state_hash: None,
            uploader: Uploader::new(piece_bytes),
            inbox,
            transcripts: TranscriptFetcher::default(),
            blobs: BlobPipeline::default(),
        }
    }

    /// Returns the host's hint, without its delay unless the session only listens.
    pub fn take_failover_hint(&mut self) -> FailoverHint {
        let mut hint = std::mem::take(&mut self.failover_hint);
        if !self.uploader.is_idle() {
            hint.max_idle_delay_ms = 0;
        }
        hint
    }

    /// Repeats the checks that each sync needs.
    pub fn prepare_sync(&mut self) {
        self.requested_loss_count = None;
        self.redaction_check.schedule_now();
        self.uploader.prepare_sync();
        self.inbox.cancel_backoff();
        self.lease.is_store_ahead = true;
    }

    /// Returns whether the cluster has the blobs and the text that it had lost and this store holds,
    /// and the store knows who restored them.
    pub fn is_reconciled(&self) -> bool {
        let stored = &self.inbox.stored;
        (stored.blob_loss_count == stored.blob_recovery_count || self.inbox.blobs.is_finished())
            && self.new_timeline.is_none()
            && !self.uploader.has_backfills()
            && !self.inbox.has_uploaders()
    }

    pub fn has_pending_transcripts(&self) -> bool {
        self.inbox.stored.transcript_offset < self.inbox.stored.downloaded.offset
            || !self.transcripts.is_settled()
    }

    /// Tells the host how to deliver the log, and asks for the transcripts that its stream left out.
    pub fn control_download(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
        requests: &SyncRequests,
        is_files_first: bool,
    ) -> Result<(), SyncError> {
        let (now_ms, was_paused) = (transport.now_ms, self.delivery == Delivery::Paused);
        let is_downloading = self.is_open && (self.inbox.expects_items() || self.is_fetching());
        let has_lease =
            self.lease
                .update(transport, store, is_downloading, self.inbox.has_downloads());
        if !has_lease && self.lease.is_holder_advancing {
            transport.progress_ms = now_ms;
        }
        self.announce_cache(transport);
        let may_download = has_lease && !self.inbox.is_blocked();
        let has_skipped = self.is_open
            && std::mem::take(&mut self.lease.is_store_ahead)
            && self.inbox.merge_stored_state(store)?;
        if !may_download {
            self.close_follower(transport);
        } else if has_skipped || was_paused {
            self.close_follower(transport);
            self.send_resume(false);
        }
        let delivery = match (may_download, is_files_first) {
            (false, _) => Delivery::Paused,
            (true, true) => Delivery::FilesFirst,
            (true, false) => Delivery::Whole,
        };
        if std::mem::replace(&mut self.delivery, delivery) != delivery {
            self.socket.send_frame(&ClientFrame::SetDelivery(delivery));
        }
        if let Some(timeline) = self
            .new_timeline
            .filter(|_| self.uploader.blobs.is_finished())
        {
            let outcome = (timeline, self.uploader.is_read_only());
            let state = self.inbox.get_state_mut();
            (state.timeline, state.has_unoffered_content) = outcome;
            let stored = &self.inbox.stored;
            self.new_timeline
                .take_if(|_| (stored.timeline, stored.has_unoffered_content) == outcome);
        }
        let stored = &self.inbox.stored;
        let has_passed_barrier = requests.has_passed_barrier(stored.transcript_offset);
        let is_stream_finished =
            has_passed_barrier || stored.transcript_offset >= stored.downloaded.offset;
        if has_passed_barrier {
            // Another process may have stored chunks without their transcripts.
            self.transcripts.invalidate_listing();
        }
        let urgent_deltas = requests.list_requested_deltas();
        if self.is_open {
            self.transcripts.send_request(
                now_ms,
                (&mut self.socket, self.follower.as_mut()),
                store,
                &urgent_deltas,
                is_stream_finished,
                &mut self.inbox.requested_lengths,
            )?;
        }
        Ok(())
    }

    /// Stores what the session has received, and returns the number of new deltas.
    pub fn commit_inbox(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<u64, SyncError> {
        let commit = self.inbox.commit_progress(now_ms, store)?;
        self.transcripts.handle_commit(&commit);
        // The store may hold saves of other processes, or deltas that a download did not acknowledge.
        self.uploader.handle_saved();
        Ok(commit.delta_count)
    }

    pub fn set_subscribed(&mut self, is_subscribed: bool) {
        if std::mem::replace(&mut self.is_subscribed, is_subscribed) != is_subscribed {
            self.socket
                .send_frame(&ClientFrame::Subscribe(is_subscribed));
        }
    }

    /// Sends `report` once, and clears it when the session is known to be with the host.
    pub fn send_state_hash(&mut self, report: &mut Option<ClientFrame>) {
        if let Some(frame) = report.as_ref().filter(|_| *report != self.sent_state_hash) {
            self.socket.send_frame(frame);
            self.sent_state_hash.clone_from(report);
        }
        report.take_if(|_| self.is_open);
    }

    /// Handles the frames from the follower and the host, until the inbox is full.
    pub fn receive_frames(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
        requests: &mut SyncRequests,
        status: &mut SyncStatus,
    ) -> Result<(), Failure> {
        self.socket.check_keepalive(transport);
        requests
            .extension
            .record_round_trip(transport, &self.socket);
        // A cache can fill the inbox in every turn, so the session's own frames go before its blocks.
        let cache_id = self.get_cache_id();
        if cache_id.is_none() {
            self.receive_from_follower(transport);
        }
        while let Some(frame) = self.receive_frame()? {
            match frame {
                // A rotation of the cluster secret invalidates receipts. The next session has new ones.
                ServerFrame::Refused(Refusal::Invalid(_)) if self.has_reused_blob_results => {
                    self.uploader.blobs.invalidate_results();
                    return Err(self.create_reconnect_failure());
                }
                ServerFrame::Refused(refusal) => return Err(Failure::Refused(refusal)),
                ServerFrame::Opened(SessionInfo { cluster, .. })
                | ServerFrame::CursorMismatch { cluster, .. }
                    if self.inbox.stored.knows_successor_of(cluster) && !self.may_adopt_cluster =>
                {
                    let (address, thread) = (self.socket.address.clone(), self.thread.clone());
                    // Another configured server may belong to the successor.
                    let cause = Cause::SupersededCluster { address, thread };
                    return Err(SyncError::Unavailable(cause).into());
                }
                ServerFrame::Opened(SessionInfo { cluster, .. })
                | ServerFrame::CursorMismatch { cluster, .. }
                    if let Some(cause) = self.find_restore_refusal(cluster) =>
                {
                    return Err(SyncError::Unavailable(cause).into());
                }
                // Entries of another log are discarded, and the next session asks about the store alone.
                ServerFrame::Opened(SessionInfo { cluster, .. })
                | ServerFrame::CursorMismatch { cluster, .. }
                    if (self.inbox.resumed_cluster).is_some_and(|sender| sender != cluster) =>
                {
                    self.inbox.resumed_cluster = None;
                    return Err(self.create_reconnect_failure());
                }
                ServerFrame::CursorMismatch {
                    cluster,
                    is_expected_cluster,
                } => return self.reset_store(store, cluster, is_expected_cluster, status),
                // Only the log can show that a delta no longer has the restorer that the store names.
                ServerFrame::Opened(SessionInfo { cluster, .. })
                    if self
                        .inbox
                        .stored
                        .has_restorers_from_before(cluster.timeline) =>
                {
                    return self.reset_store(store, cluster, true, status);
                }
                // A cursor matches the same deltas from any uploader.
                ServerFrame::Opened(SessionInfo { cluster, .. })
                    if self
                        .inbox
                        .stored
                        .has_downloads_from_before(cluster.timeline) =>
                {
                    store.clear_downloads()?;
                    return Err(self.create_reconnect_failure());
                }
                ServerFrame::Opened(info) => {
                    self.handle_opened(store, info, status)?;
                    // The next session follows an interrupted one, so it does not start early.
                    if self.uploader.has_unauthorized_start() {
                        return Err(self.create_reconnect_failure());
                    }
                }
                ServerFrame::Inventory { lengths } => {
                    self.uploader.handle_inventory(&lengths)?;
                    requests.record_negotiation(transport.now_ms);
                }
                ServerFrame::Acknowledged {
                    cursor,
                    is_appended,
                } => {
                    let sent = self.uploader.handle_acknowledgement(is_appended)?;
                    status.uploaded_count += sent.get_uploaded_count();
                    status.clear_session_error();
                    self.inbox.add_acknowledged(cursor, sent, is_appended);
                    transport.record_upload_progress();
                }
                ServerFrame::PieceStored { byte_count } => {
                    if self.uploader.handle_piece_stored(byte_count)? {
                        transport.record_upload_progress();
                    }
                }
                ServerFrame::MissingTranscripts(entries) => {
                    self.uploader.handle_missing_transcripts(entries)
                }
                ServerFrame::UploadsRefused {
                    accepted_count,
                    delay_ms: 0,
                } => self.uploader.handle_refusal(accepted_count, 0),
                ServerFrame::UploadsRefused {
                    accepted_count,
                    delay_ms,
                } => {
                    let backoff_ms = (transport.refusal_start_ms)
                        .map_or(0, |start_ms| transport.get_backoff_ms(start_ms));
                    let delay_ms = backoff_ms.max(delay_ms.into())
                        + transport.draw_number(2 * u64::from(delay_ms));
                    transport.record_upload_refusal();
                    self.uploader.was_interrupted = true;
                    self.uploader
                        .handle_refusal(accepted_count, transport.now_ms + delay_ms);
                    let address = self.socket.address.clone();
                    status.last_error =
                        Some(SyncError::Unavailable(Cause::RefusedUploads { address }));
                }
                ServerFrame::DigestMismatch { accepted_count } => {
                    self.uploader.handle_digest_mismatch(accepted_count)
                }
                ServerFrame::Response { id, result } => self.blobs.add_response(id, result),
                ServerFrame::ErasurePending => status.pending_erasure_count += 1,
                ServerFrame::Barrier { id, offset } => requests.handle_barrier(id, offset),
                ServerFrame::Delegate {
                    source,
                    address,
                    number,
                    delegation,
                } => {
                    self.delegation_number = number;
                    let has_cache = self.select_cache(transport).is_some();
                    // The host did not know of the cache, so it has not named the caches' only source.
                    if has_cache && source != CACHE_SOURCE {
                        self.announce_cache(transport);
                        self.send_resume(false);
                        continue;
                    }
                    let address = match self.socket.is_only_route {
                        true if has_cache => String::new(),
                        true => select_entry_point(
                            &transport.configured_servers,
                            &self.socket.address,
                            source,
                        ),
                        false => address,
                    };
                    self.start_delegation(transport, address, delegation);
                }
                ServerFrame::Recall => {
                    if self.is_fetching() {
                        self.close_follower(transport);
                        self.send_resume(false);
                    }
                }
                ServerFrame::StateHashMismatch => {
                    status.hash_mismatch_count += 1;
                    return Err(SyncError::Corrupt(Cause::StateHashMismatch).into());
                }
                frame => self.inbox.add_frame(frame)?,
            }
        }
        if cache_id.is_some() && cache_id == self.get_cache_id() {
            self.receive_from_follower(transport);
        }
        Ok(())
    }

    fn get_cache_id(&self) -> Option<SocketId> {
        Some(self.follower.as_ref()?.cache.as_ref()?.id)
    }

    fn find_restore_refusal(&self, cluster: ClusterIdentity) -> Option<Cause> {
        let known_timeline = self.inbox.stored.find_predecessor_of(cluster)?;
        (is_other_restore(self.accepted_restore?, cluster.timeline) && !self.may_adopt_cluster)
            .then(|| Cause::UnconfirmedRestore {
                address: self.socket.address.clone(),
                timeline: cluster.timeline,
                known_timeline,
            })
    }

    /// A full inbox takes no further entries, but its commit may still need the content of blobs.
    fn receive_frame(&mut self) -> Result<Option<ServerFrame>, SyncError> {
        if let Some(first_session) = &mut self.first_session {
            return first_session.receive_frame(&mut self.socket);
        }
        match self.is_open && self.inbox.is_full() {
            false => self.socket.receive_frame(),
            true if self.inbox.blobs.is_finished() => Ok(None),
            true => self.socket.receive_response(),
        }
    }

    fn handle_opened(
        &mut self,
        store: &mut dyn ReplicaStore,
        info: SessionInfo,
        status: &mut SyncStatus,
    ) -> Result<(), SyncError> {
        (self.cluster, self.first_session) = (Some(info.cluster), None);
        if let Some((cluster, results)) = self.earlier_blob_results.take()
            && cluster == info.cluster
        {
            self.has_reused_blob_results = !results.is_empty();
            self.uploader.blobs.known_results = results;
        }
        let (state, timeline) = (self.inbox.get_state_mut(), info.cluster.timeline);
        state.confirm_log(timeline);
        if std::mem::replace(&mut state.cluster, ExpectedCluster::Id(info.cluster.id))
            == ExpectedCluster::Any
        {
            state.timeline = timeline;
        } else if state.timeline != timeline || (state.has_unoffered_content && info.has_write_role)
        {
            self.new_timeline = Some(timeline);
            status.new_timeline_count += u64::from(state.timeline != timeline);
            if info.has_write_role {
                self.uploader.blobs.is_restoring = true;
                let removal_ids = store.list_removal_ids()?.into_iter().flatten();
                (self.uploader.blobs).add_redactions(removal_ids.map(BlobRedaction::new_erasure));
                for header in store.list_offered_blob_headers()? {
                    self.uploader.blobs.add_header(&header);
                }
            }
        }
        self.uploader
            .handle_opened(info.user, info.has_write_role, self.thread.get_project());
        (self.is_open, self.failover_hint) = (true, info.hint);
        status.timeline = timeline;
        status.clear_session_error();
        status.has_write_role = info.has_write_role;
        Ok(())
    }

    /// Makes the store offer all its deltas to `cluster`, unless it belongs to another one. Either
    /// way the session ends.
    fn reset_store(
        &self,
        store: &mut dyn ReplicaStore,
        cluster: ClusterIdentity,
        is_expected_cluster: bool,
        status: &mut SyncStatus,
    ) -> Result<(), Failure> {
        if !is_expected_cluster && !self.may_adopt_cluster {
            let (address, thread) = (self.socket.address.clone(), self.thread.clone());
            return Err(SyncError::Invalid(Cause::OtherCluster { address, thread }).into());
        }
        status.new_timeline_count += u64::from(!is_expected_cluster);
        store.reset_progress(cluster.id)?;
        Err(self.create_reconnect_failure())
    }

    fn create_reconnect_failure(&self) -> Failure {
        let address = self.socket.address.clone();
        Failure::Refused(Refusal::Redirect { address })
    }

    pub fn send_uploads(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        let is_store_current = !self.inbox.has_acknowledgements;
        self.uploader
            .send_uploads(now_ms, &mut self.socket, store, is_store_current)?;
        let may_start_early = !self.is_open
            && match self.inbox.stored.cluster {
                ExpectedCluster::Any => self.socket.is_connected,
                ExpectedCluster::Id(id) => {
                    self.socket.cluster_hash == Some(ClusterHash::compute(&id))
                }
                ExpectedCluster::HolderOf(_) => false,
            };
        if may_start_early {
            self.uploader.start_early(&mut self.socket, store)?;
        }
        Ok(())
    }

    fn is_fetching(&self) -> bool {
        self.follower
            .as_ref()
            .is_some_and(FollowerConnection::is_fetching)
    }

    fn select_cache<'a>(&self, transport: &'a Transport) -> Option<&'a String> {
        transport.get_usable_cache().filter(|_| {
            self.socket.version >= Version::V4
                && self.cached_fetch_failure_count < MAX_CACHED_FETCH_FAILURE_COUNT
        })
    }

    fn announce_cache(&mut self, transport: &Transport) {
        let has_cache = self.is_open && self.select_cache(transport).is_some();
        if std::mem::replace(&mut self.has_cache, has_cache) != has_cache {
            self.socket.send_frame(&ClientFrame::SetCache(has_cache));
        }
    }

    fn start_delegation(
        &mut self,
        transport: &mut Transport,
        mut address: String,
        delegation: Delegation,
    ) {
        if self.delivery == Delivery::Paused {
            return;
        }
        let is_follower = !address.is_empty() && !self.unreachable_addresses.contains(&address);
        if address.is_empty() {
            address = self.socket.host_hint.clone().unwrap_or_default();
        }
        if address.is_empty() || self.unreachable_addresses.contains(&address) {
            address.clone_from(&self.socket.address);
        }
        let cache = self.select_cache(transport).cloned();
        let is_cache_source_follower = is_follower && cache.is_some();
        if self.follower.as_ref().is_some_and(|follower| {
            follower.socket.address != address
                || follower.cache.is_some() != cache.is_some()
                || follower.is_cache_source_follower != is_cache_source_follower
        }) {
            self.close_follower(transport);
        }
        let follower = self.follower.get_or_insert_with(|| {
            FollowerConnection::connect(transport, address, &self.socket, cache)
        });
        if is_cache_source_follower {
            follower.mark_as_cache_source();
        }
        follower.start_fetch(FetchRequest {
            thread: self.thread.clone(),
            delegation,
            delivery: self.delivery,
            position: self.inbox.get_position(),
            cache: None,
        });
    }

    fn receive_from_follower(&mut self, transport: &mut Transport) {
        let Some(follower) = &mut self.follower else {
            return;
        };
        // Behind a load balancer, the fetch takes the session's route, and any node serves it.
        if let Some(delegation) = follower.take_fetch_if_unusable(transport.now_ms, &self.socket) {
            let address = follower.socket.address.clone();
            self.unreachable_addresses.push(address.clone());
            return self.start_delegation(transport, address, delegation);
        }
        let was_fetching = follower.is_fetching();
        let result = follower.receive_entries(transport, &mut self.inbox);
        let is_expired =
            (follower.get_expiry_ms()).is_some_and(|expiry_ms| expiry_ms <= transport.now_ms);
        if was_fetching && (result.is_err() || !follower.is_fetching()) {
            let is_cached = follower.cache.is_some();
            let has_failed = result.is_err()
                && (!is_cached
                    || (follower.is_cache_source_follower && !follower.has_failed_cache()));
            match &result {
                Err(error) if follower.has_failed_cache() => {
                    transport.cache_failure =
                        Some((error.clone(), transport.now_ms + CACHE_RETRY_DELAY_MS))
                }
                Err(_) => self.cached_fetch_failure_count += u32::from(is_cached),
                Ok(()) => self.cached_fetch_failure_count *= u32::from(!is_cached),
            }
            self.announce_cache(transport);
            self.send_resume(has_failed);
        }
        if result.is_err() || is_expired {
            self.close_follower(transport);
        }
    }

    fn send_resume(&mut self, has_failed: bool) {
        self.socket.send_frame(&ClientFrame::Resume {
            position: self.inbox.get_position().into(),
            delegation_number: self.delegation_number,
            has_failed,
        });
    }

    pub fn close_follower(&mut self, transport: &mut Transport) {
        if let Some(follower) = self.follower.take() {
            if follower.has_request {
                self.transcripts.cancel_request();
                self.inbox.cancel_request();
            }
            follower.close(transport);
        }
    }

    pub fn get_progress(&self) -> SessionProgress<'_> {
        SessionProgress {
            inbox: &self.inbox,
            uploader: &self.uploader,
            transcripts: &self.transcripts,
            is_reconciled: self.is_reconciled(),
            checked_request_id: self.redaction_check.get_checked_request_id(),
        }
    }

    /// Ends a turn. `has_requests` is whether a sync is waiting.
    pub fn flush_output(&mut self, transport: &mut Transport, has_requests: bool) {
        self.inbox.expects_acknowledgement = self.uploader.is_waiting_for_host();
        transport
            .refusal_start_ms
            .take_if(|_| self.uploader.is_idle());
        self.socket.flush_output(
            transport,
            has_requests
                || !self.is_open
                || self.uploader.is_waiting_for_host()
                || self.blobs.is_waiting_for_node()
                // A cache stays connected for seconds after a download, and more probably follows.
                || (self.follower.as_ref()).is_some_and(|follower| follower.cache.is_some()),
        );
        if let Some(follower) = &mut self.follower {
            follower.flush_output(transport);
        }
    }

    pub fn has_output(&self) -> bool {
        self.socket.has_output()
            || self
                .follower
                .as_ref()
                .is_some_and(FollowerConnection::has_output)
    }

    /// Returns whether another connection could take over without repeating any work.
    pub fn is_idle(&self) -> bool {
        self.uploader.is_idle() && self.can_relocate()
    }

    /// As [`Self::is_idle`], but small uploads may be in flight, as they always are for a busy replica.
    pub fn can_relocate(&self) -> bool {
        self.uploader.can_restart()
            && !(self.blobs.is_waiting_for_node()
                || self.is_fetching()
                || self.inbox.expects_items()
                || self.inbox.has_downloads()
                || self.inbox.has_acknowledgements)
    }

    /// Returns whether the session should move to its host before it uploads. A relayed backlog shares
    /// one connection with all others of its relay, which that node's downloads can starve.
    pub fn poll_early_relocation(&mut self, now_ms: u64) -> bool {
        if self.is_open
            && std::mem::take(&mut self.uploader.has_large_backlog)
            && self.socket.link.round_trip_ms <= MAX_RELOCATION_ROUND_TRIP_MS
        {
            self.relocation_deadline_ms = Some(now_ms + RELOCATION_TIMEOUT_MS);
        }
        self.relocation_deadline_ms
            .take_if(|deadline_ms| *deadline_ms <= now_ms);
        self.relocation_deadline_ms.is_some()
    }

    pub fn handle_blob_responses(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        // The session is ending, and its refused blobs must not fail the download.
        if self.uploader.has_unauthorized_start() {
            return Ok(());
        }
        self.request_lost_blobs(store)?;
        let mut transfers = Transfers {
            upload: &mut self.uploader.blobs,
            download: &mut self.inbox.blobs,
            redaction_check: &mut self.redaction_check,
        };
        self.blobs
            .handle_responses(transport, store, &mut transfers)?;
        let has_lost_blob = std::mem::take(&mut self.inbox.blobs.has_lost_blob);
        let (is_finished, state) = (self.inbox.blobs.is_finished(), self.inbox.get_state_mut());
        if has_lost_blob {
            state.blob_loss_count += 1;
        } else if is_finished {
            state.blob_recovery_count = state
                .blob_recovery_count
                .max(self.requested_loss_count.unwrap_or(0));
        }
        Ok(())
    }

    /// Asks once in each sync for the blobs that the cluster had lost, which a replica may have restored.
    fn request_lost_blobs(&mut self, store: &mut dyn ReplicaStore) -> Result<(), SyncError> {
        let state = self.inbox.stored;
        if self.requested_loss_count.is_none() && state.blob_loss_count > state.blob_recovery_count
        {
            for header in store.list_blob_headers()? {
                self.inbox.blobs.add_header(&header);
            }
        }
        self.requested_loss_count
            .get_or_insert(state.blob_loss_count);
        Ok(())
    }

    pub fn send_blob_requests(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        let mut transfers = Transfers {
            upload: &mut self.uploader.blobs,
            download: &mut self.inbox.blobs,
            redaction_check: &mut self.redaction_check,
        };
        self.blobs.send_requests(
            now_ms,
            &mut self.socket,
            store,
            self.thread.get_project(),
            &mut transfers,
        )
    }

    /// `is_uploading` is false while the session only lingers.
    pub fn get_deadline_ms(&self, now_ms: u64, is_uploading: bool) -> u64 {
        let deadlines = [
            self.inbox.get_commit_ms(),
            self.blobs.get_deadline_ms(now_ms),
            self.lease.get_deadline_ms(),
            self.relocation_deadline_ms,
            self.transcripts.get_deadline_ms(),
            self.redaction_check
                .get_deadline_ms()
                .filter(|_| is_uploading),
            self.uploader
                .get_deadline_ms()
                .filter(|_| is_uploading && !self.inbox.has_acknowledgements),
            self.follower
                .as_ref()
                .map(|follower| follower.get_deadline_ms(now_ms)),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.socket.get_deadline_ms(now_ms), u64::min)
    }
}
