//! Sessions: the attachment of a connection to one thread, on its host or on another node.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_wire::{
    AccessRole, ClientFrame, Cursor, ExpectedCluster, FailoverHint, FetchRequest, Identity,
    OpenRequest, Refusal, ServerFrame, SessionInfo, StateHashReport, ThreadName, Version,
    get_thread_shard,
};

use super::ShardHost;
use super::events::{DownloadRequest, OpenedSession, ShardEvent, ThreadJobOutput};
use super::thread::{LoadWaiter, Thread};
use super::upload_state::UploadState;
use crate::context::Context;
use crate::jobs::JobClass;
use crate::keys::ThreadKey;
use crate::shards::ClientRead;
use crate::store::WriteBatch;
use crate::{ConnectionId, ThreadId};

/// The rate at which the idle clients of a failed node reconnect.
const IDLE_RECONNECTIONS_PER_MS: usize = 6;
/// The most frames that wait for a session to open, and the most before one that may be large.
const MAX_DEFERRED_FRAME_COUNT: usize = 1024;
const MAX_DEFERRED_LARGE_FRAME_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SessionKind {
    /// Started by an Open frame, on the leader.
    Host,
    /// Started by a Fetch frame, on any node. It only downloads.
    Fetch,
}

impl SessionKind {
    /// Returns the refusal of a frame that needs a session of this kind.
    pub fn create_absence_refusal(self) -> Refusal {
        Refusal::Invalid(format!("the frame needs an open session of kind {self:?}"))
    }
}

pub(crate) struct Session {
    pub(super) thread: ThreadId,
    kind: SessionKind,
    pub(super) identity: Arc<Identity>,
    pub(super) has_write_role: bool,
    pub(super) client_version: Version,
    /// `Some` until the thread is loaded and the cursors are checked: the frames that arrived.
    deferred_frames: Option<Vec<ClientFrame>>,
    pub(super) upload: UploadState,
}

impl ShardHost {
    /// Lists the connections that have a session.
    pub fn list_connections(&self) -> BTreeSet<ConnectionId> {
        self.sessions.keys().copied().collect()
    }

    pub fn is_opening(&self, connection: ConnectionId) -> bool {
        (self.sessions.get(&connection)).is_some_and(|session| session.deferred_frames.is_some())
    }

    pub(super) fn find_session(
        &mut self,
        connection: ConnectionId,
    ) -> Option<(&mut Session, &mut Thread)> {
        let session = self.sessions.get_mut(&connection)?;
        let thread = self.threads.get_mut(session.thread)?;
        Some((session, thread))
    }

    /// Returns the session of `connection`, which must be of [`SessionKind::Host`], and its thread.
    pub fn get_session(
        &mut self,
        connection: ConnectionId,
    ) -> Result<(&mut Session, &mut Thread), Refusal> {
        self.get_session_of_kind(connection, SessionKind::Host)
    }

    fn get_session_of_kind(
        &mut self,
        connection: ConnectionId,
        kind: SessionKind,
    ) -> Result<(&mut Session, &mut Thread), Refusal> {
        self.find_session(connection)
            .filter(|(session, _)| session.kind == kind)
            .ok_or_else(|| kind.create_absence_refusal())
    }

    /// If `result` is an error, closes `connection` and ends its session before any other step.
    pub(super) fn close_on_refusal(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        result: Result<(), Refusal>,
    ) {
        if let Err(refusal) = result {
            context.refuse_connection(connection, refusal);
            self.end_session(context, connection);
        }
    }

    /// Starts a session that defers its frames. Returns its thread, which may be loading.
    fn start_session(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        name: &ThreadName,
        kind: SessionKind,
    ) -> Result<&mut Thread, Refusal> {
        if self.sessions.contains_key(&connection) {
            return Err(Refusal::Invalid(
                "the connection already has a session".into(),
            ));
        }
        let identity = context.connections[&connection].identity.clone();
        identity.check_thread_role(name, AccessRole::Read)?;
        let shard = get_thread_shard(name, context.config.shard_count);
        if kind == SessionKind::Host || !context.shards[shard].route.is_readable {
            context.shards[shard].check_leader()?;
        }
        let id = self.find_or_load_thread(context, shard, name)?;
        self.threads.mark_active(id);
        let session = Session {
            thread: id,
            kind,
            has_write_role: identity.has_thread_role(name, AccessRole::Write),
            identity,
            client_version: context.connections[&connection].client_version,
            deferred_frames: Some(Vec::new()),
            upload: UploadState::default(),
        };
        self.sessions.insert(connection, session);
        let thread = &mut self.threads[id];
        thread.sessions.insert(connection);
        Ok(thread)
    }

    /// Keeps a frame of the handshake until the session is open.
    pub fn defer_frame(
        &mut self,
        connection: ConnectionId,
        frame: ClientFrame,
    ) -> Result<(), Refusal> {
        let max_count = match frame {
            ClientFrame::Barrier { .. }
            | ClientFrame::Subscribe(_)
            | ClientFrame::SetDelivery(_)
            | ClientFrame::StateHash(_) => MAX_DEFERRED_FRAME_COUNT,
            _ => MAX_DEFERRED_LARGE_FRAME_COUNT,
        };
        match self
            .find_session(connection)
            .and_then(|(session, _)| session.deferred_frames.as_mut())
        {
            Some(frames) if frames.len() < max_count => frames.push(frame),
            _ => {
                let reason = format!("{max_count} frames wait for the session to open");
                return Err(Refusal::Retry {
                    delay_ms: 0,
                    reason,
                });
            }
        }
        Ok(())
    }

    fn finish_opening(&mut self, connection: ConnectionId, request: DownloadRequest) {
        if let Some(session) = self.sessions.get_mut(&connection) {
            self.events
                .push_back(ShardEvent::SessionOpened(Box::new(OpenedSession {
                    connection,
                    thread: session.thread,
                    has_write_role: session.has_write_role,
                    request,
                    deferred_frames: session.deferred_frames.take().unwrap_or_default(),
                })));
        }
    }

    /// Ends the session of the closed `connection`, if it has one.
    pub fn end_session(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(session) = self.sessions.remove(&connection) else {
            return;
        };
        context.admission.remove_backlog(connection);
        context
            .admission
            .release_grant(session.upload.transfer_grant);
        context.admission.release_grant(session.upload.commit_grant);
        let id = session.thread;
        context.admission.pending_bytes -= session.upload.queued_bytes;
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        thread.pending_bytes -= session.upload.queued_bytes;
        thread.sessions.remove(&connection);
        thread.negotiation.remove_connection(connection);
        let mut batch = WriteBatch::default();
        if let Some(record) = thread
            .catalog
            .as_mut()
            .filter(|_| thread.sessions.is_empty())
        {
            record.write_if_outdated(&mut batch);
        }
        if !batch.operations.is_empty() {
            self.propose_write(context, id, batch, None);
        }
        self.answer_offers(context, id);
        self.schedule_join(context, id);
        self.release_thread(context, id);
    }

    /// `is_entry_start` tells, without a read, some of the cursors at which a thread's entries start.
    pub fn open_session(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: Box<OpenRequest>,
        is_entry_start: impl Fn(ThreadId, Cursor) -> bool,
    ) -> Result<(), Refusal> {
        let thread = self.start_session(context, connection, &request.thread, SessionKind::Host)?;
        match &mut thread.load_waiters {
            Some(waiters) => waiters.push(LoadWaiter::Open(connection, request)),
            None => self.check_cursors(context, connection, request, false, is_entry_start)?,
        }
        Ok(())
    }

    /// Repeats a failed check of cursors, after a quorum has confirmed that the log is current.
    pub fn check_confirmed_cursors(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: Box<OpenRequest>,
    ) -> Result<(), Refusal> {
        self.check_cursors(context, connection, request, true, |_, _| false)
    }

    /// Opens the session if the log has the client's cursors.
    pub(super) fn check_cursors(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: Box<OpenRequest>,
        is_confirmed: bool,
        is_entry_start: impl Fn(ThreadId, Cursor) -> bool,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session(connection)?;
        let (id, log_bounds) = (session.thread, [Cursor::default(), thread.index.committed]);
        let mut cursors = Vec::from(request.cursors);
        cursors.retain(|cursor| !log_bounds.contains(cursor) && !is_entry_start(id, *cursor));
        if cursors.is_empty() {
            return self.answer_open(context, connection, request, true, is_confirmed);
        }
        cursors.dedup();
        self.spawn_job(id, JobClass::Read, move |log| {
            let has_cursors = cursors.into_iter().try_fold(true, |is_match, cursor| {
                Ok(is_match && log.contains_cursor(cursor)?)
            });
            ThreadJobOutput::CursorsChecked {
                connection,
                request,
                is_confirmed,
                has_cursors,
            }
        });
        Ok(())
    }

    pub(super) fn answer_open(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: Box<OpenRequest>,
        has_cursors: bool,
        is_confirmed: bool,
    ) -> Result<(), Refusal> {
        let cluster = context.get_cluster()?;
        let (session, thread) = self.get_session(connection)?;
        let shard = thread.shard;
        let is_expected_cluster = match request.cluster {
            ExpectedCluster::Any => true,
            ExpectedCluster::HolderOf(id) => thread.index.is_committed(id),
            ExpectedCluster::Id(id) => id == cluster.id,
        };
        // A match with committed entries is true even on a deposed leader. A mismatch is not.
        if !(has_cursors && is_expected_cluster) {
            if !is_confirmed {
                return context.queue_client_read(
                    shard,
                    connection,
                    ClientRead::CursorCheck(request),
                );
            }
            let is_migrated = matches!(request.cluster, ExpectedCluster::HolderOf(_));
            context.outbox.metrics.cursor_mismatch_count +=
                u64::from(is_expected_cluster && !is_migrated);
            context.close_connection(
                connection,
                ServerFrame::CursorMismatch {
                    cluster,
                    is_expected_cluster,
                },
            );
            return Ok(());
        }
        thread.check_reader(session.client_version)?;
        let info = SessionInfo {
            cluster,
            user: session.identity.user.clone(),
            has_write_role: session.has_write_role,
            hint: FailoverHint {
                successor: context.shards[shard].route.successor.clone(),
                max_idle_delay_ms: (context.connections.len() / IDLE_RECONNECTIONS_PER_MS) as u32,
            },
        };
        context.announce_version(connection);
        context
            .outbox
            .send_frame(connection, ServerFrame::Opened(info));
        // The client must refill these before it sends digests, which could not be checked.
        if session.has_write_role
            && !thread.lost_entries.is_empty()
            && let Some(frame) = thread.list_missing_transcripts(|_, _| true)
        {
            context.outbox.send_frame(connection, frame);
        }
        self.finish_opening(connection, DownloadRequest::Open(request.position));
        Ok(())
    }

    /// Opens a fetch session, or continues the connection's session with another fetch.
    pub fn handle_fetch(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        request: Box<FetchRequest>,
    ) -> Result<(), Refusal> {
        if (self.find_session(connection)).is_none_or(|(_, thread)| thread.name != request.thread) {
            let thread =
                self.start_session(context, connection, &request.thread, SessionKind::Fetch)?;
            if let Some(waiters) = &mut thread.load_waiters {
                waiters.push(LoadWaiter::Fetch(connection, request));
                return Ok(());
            }
        }
        self.start_fetch(connection, request)
    }

    pub(super) fn start_fetch(
        &mut self,
        connection: ConnectionId,
        request: Box<FetchRequest>,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session_of_kind(connection, SessionKind::Fetch)?;
        thread.check_reader(session.client_version)?;
        if (thread.redactions.list_offsets().len() as u64) < request.delegation.redaction_count {
            let reason = "this node has not applied the thread's latest redaction".into();
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason,
            });
        }
        self.finish_opening(connection, DownloadRequest::Fetch(request));
        Ok(())
    }

    /// Compares a reported state hash with the first report for the same key.
    pub fn handle_state_hash(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        report: StateHashReport,
    ) -> Result<(), Refusal> {
        let has_capacity = context.admission.has_bulk_capacity();
        let (session, thread) = self.get_session(connection)?;
        let (id, slot) = (session.thread, report.key[0]);
        match thread
            .state_hashes
            .get(&slot)
            .filter(|stored| stored.key == report.key)
        {
            Some(stored) if stored.hash != report.hash => {
                context.outbox.metrics.hash_mismatch_count += 1;
                context
                    .outbox
                    .send_frame(connection, ServerFrame::StateHashMismatch);
            }
            None if has_capacity
                && thread.is_writable()
                && thread.index.end.offset > 0
                && session.has_write_role =>
            {
                thread.state_hashes.insert(slot, report);
                let mut batch = WriteBatch::default();
                batch.put(
                    ThreadKey::StateHash.build(&thread.name, slot.into()),
                    [report.key, report.hash].concat(),
                );
                self.propose_write(context, id, batch, None);
            }
            _ => {}
        }
        Ok(())
    }
}
