//! Sessions: the attachment of a connection to one thread, on its host or on another node.

use cdg_wire::{
    AccessRole, ClientFrame, Cursor, ExpectedCluster, FailoverHint, FetchRequest, Identity,
    OpenRequest, Refusal, ServerFrame, SessionInfo, StateHashReport, ThreadName, get_thread_shard,
};

use super::cache::Cache;
use super::completion::ConfirmedRead;
use super::download_state::DownloadState;
use super::jobs::JobClass;
use super::keys::ThreadKey;
use super::log_reader::LogReader;
use super::outbox::{Credit, Outbox};
use super::thread::Thread;
use super::upload_state::UploadState;
use super::{ConnectionId, Host, HostConfig, SessionKind, ThreadId};
use crate::store::WriteBatch;

/// The rate at which the idle clients of a failed node reconnect.
const IDLE_RECONNECTIONS_PER_MS: usize = 6;
/// The most frames that wait for a session to open, and the most before one that may be large.
const MAX_DEFERRED_FRAME_COUNT: usize = 1024;
const MAX_DEFERRED_LARGE_FRAME_COUNT: usize = 8;

pub(super) struct Session {
    pub thread: ThreadId,
    pub kind: SessionKind,
    /// `Some` until the thread is loaded and the cursors are checked: the frames that arrived.
    deferred_frames: Option<Vec<ClientFrame>>,
    pub has_write_role: bool,
    pub upload: UploadState,
    pub download: DownloadState,
}

impl Session {
    pub fn is_opening(&self) -> bool {
        self.deferred_frames.is_some()
    }
}

/// A session, with the state that its frames work on.
pub(super) struct SessionContext<'a> {
    pub connection: ConnectionId,
    pub identity: &'a Identity,
    pub credit: &'a mut Credit,
    pub session: &'a mut Session,
    pub thread: &'a mut Thread,
    pub outbox: &'a mut Outbox,
    pub cache: &'a Cache,
    pub config: &'a HostConfig,
}

impl SessionContext<'_> {
    /// Returns true if `cursor` is a prefix of the log, and that is known without a read.
    fn is_known_prefix(&self, cursor: Cursor) -> bool {
        [Cursor::default(), self.thread.index.committed].contains(&cursor)
            || (self.cache.get_entry(self.session.thread, cursor.offset))
                .is_some_and(|entry| entry.start == cursor)
    }
}

impl Host {
    pub(super) fn find_session(&mut self, connection: ConnectionId) -> Option<SessionContext<'_>> {
        let state = self.connections.get_mut(&connection)?;
        let session = state.session.as_mut()?;
        Some(SessionContext {
            connection,
            identity: &state.identity,
            credit: &mut state.credit,
            thread: self.threads.get_mut(session.thread)?,
            session,
            outbox: &mut self.outbox,
            cache: &self.cache,
            config: &self.config,
        })
    }

    pub(super) fn get_session(
        &mut self,
        connection: ConnectionId,
        kind: SessionKind,
    ) -> Result<SessionContext<'_>, Refusal> {
        self.find_session(connection)
            .filter(|context| context.session.kind == kind)
            .ok_or_else(|| {
                Refusal::Invalid(format!("the frame needs an open session of kind {kind:?}"))
            })
    }

    /// Runs `step` if `connection` still has its session, and closes the connection on an error.
    pub(super) fn continue_session(
        &mut self,
        connection: ConnectionId,
        step: impl FnOnce(&mut Host) -> Result<(), Refusal>,
    ) {
        if self.find_session(connection).is_some()
            && let Err(refusal) = step(self)
        {
            self.refuse_connection(connection, refusal);
        }
    }

    /// Starts a session that defers its frames, and runs `open` once its thread is loaded.
    fn start_session(
        &mut self,
        connection: ConnectionId,
        name: &ThreadName,
        kind: SessionKind,
        open: impl FnOnce(&mut Host) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let state = &self.connections[&connection];
        if state.session.is_some() {
            return Err(Refusal::Invalid(
                "the connection already has a session".into(),
            ));
        }
        state
            .identity
            .check_role(name.get_project(), AccessRole::Read)?;
        let has_write_role = state
            .identity
            .has_role(name.get_project(), AccessRole::Write);
        let shard_id = get_thread_shard(name, self.config.shard_count);
        let shard = &self.shards[shard_id as usize];
        if kind == SessionKind::Host || !shard.route.is_readable {
            shard.check_leader()?;
        }
        let id = self.find_or_load_thread(shard_id, name)?;
        self.threads.mark_active(id);
        let session = Session {
            thread: id,
            kind,
            deferred_frames: Some(Vec::new()),
            has_write_role,
            upload: UploadState::default(),
            download: DownloadState::default(),
        };
        self.connections
            .entry(connection)
            .and_modify(|state| state.session = Some(session));
        let thread = &mut self.threads[id];
        thread.sessions.insert(connection);
        match &mut thread.load_continuations {
            Some(continuations) => continuations.push(Box::new(move |host| {
                host.continue_session(connection, open)
            })),
            None => open(self)?,
        }
        Ok(())
    }

    /// Keeps a frame of the handshake until the session is open.
    pub(super) fn defer_frame(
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
            .and_then(|context| context.session.deferred_frames.as_mut())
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

    fn finish_opening(&mut self, connection: ConnectionId) {
        let frames = self
            .find_session(connection)
            .and_then(|context| context.session.deferred_frames.take());
        for frame in frames.into_iter().flatten() {
            self.handle_frame(connection, frame);
        }
        self.schedule_download(connection);
    }

    pub(super) fn end_session(&mut self, connection: ConnectionId, session: Session) {
        let id = session.thread;
        self.pending_bytes -= session.upload.queued_bytes;
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        thread.pending_bytes -= session.upload.queued_bytes;
        thread.sessions.remove(&connection);
        thread.subscribers.remove(&connection);
        thread.negotiation.remove_connection(connection);
        // Small entries pin the storage blocks that they were read from, and are cheap to read again.
        if thread.sessions.len() == thread.subscribers.len() {
            self.cache.remove_small_entries(id, 0..u64::MAX);
        }
        self.shards[thread.shard as usize]
            .stalled_fetches
            .remove(&connection);
        let mut batch = WriteBatch::default();
        if let Some(record) = thread
            .catalog
            .as_mut()
            .filter(|_| thread.sessions.is_empty())
        {
            record.write_if_outdated(&mut batch);
        }
        if !batch.operations.is_empty() {
            self.propose_write(id, batch, None);
        }
        self.answer_offers(id);
        self.schedule_join(id);
        self.release_thread(id);
    }

    pub(super) fn open_session(
        &mut self,
        connection: ConnectionId,
        request: Box<OpenRequest>,
    ) -> Result<(), Refusal> {
        self.start_session(
            connection,
            &request.thread.clone(),
            SessionKind::Host,
            move |host| host.check_cursors(connection, request, false),
        )
    }

    /// Opens the session if the log has the client's cursors. `is_confirmed` is whether a quorum has
    /// confirmed that the log is current.
    pub(super) fn check_cursors(
        &mut self,
        connection: ConnectionId,
        request: Box<OpenRequest>,
        is_confirmed: bool,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        let mut cursors = Vec::from_iter(
            request
                .cursors
                .into_iter()
                .filter(|&cursor| !context.is_known_prefix(cursor)),
        );
        if cursors.is_empty() {
            return self.answer_open(connection, request, true, is_confirmed);
        }
        cursors.dedup();
        let run = move |log: &mut LogReader<'_>| {
            cursors.into_iter().try_fold(true, |is_match, cursor| {
                Ok(is_match && log.contains_cursor(cursor)?)
            })
        };
        self.spawn_session_job(connection, JobClass::Read, run, move |host, has_cursors| {
            host.answer_open(connection, request, has_cursors, is_confirmed)
        });
        Ok(())
    }

    fn answer_open(
        &mut self,
        connection: ConnectionId,
        request: Box<OpenRequest>,
        has_cursors: bool,
        is_confirmed: bool,
    ) -> Result<(), Refusal> {
        let cluster = self.get_cluster()?;
        let context = self.get_session(connection, SessionKind::Host)?;
        let shard = context.thread.shard;
        let is_expected_cluster = match request.cluster {
            ExpectedCluster::Any => true,
            ExpectedCluster::HolderOf(id) => context.thread.index.is_committed(id),
            ExpectedCluster::Id(id) => id == cluster.id,
        };
        // A match with committed entries is true even on a deposed leader. A mismatch is not.
        if !(has_cursors && is_expected_cluster) {
            if !is_confirmed {
                return self.queue_read(shard, connection, ConfirmedRead::CursorCheck(request));
            }
            let is_migrated = matches!(request.cluster, ExpectedCluster::HolderOf(_));
            self.outbox.metrics.cursor_mismatch_count +=
                u64::from(is_expected_cluster && !is_migrated);
            self.close_connection(
                connection,
                ServerFrame::CursorMismatch {
                    cluster,
                    is_expected_cluster,
                },
            );
            return Ok(());
        }
        context.session.download.position = request.position;
        let info = SessionInfo {
            cluster,
            user: context.identity.user.clone(),
            has_write_role: context.session.has_write_role,
            hint: FailoverHint {
                successor: self.shards[shard as usize].route.successor.clone(),
                max_idle_delay_ms: (self.connections.len() / IDLE_RECONNECTIONS_PER_MS) as u32,
            },
        };
        self.announce_version(connection);
        self.outbox
            .send_frame(connection, ServerFrame::Opened(info));
        self.finish_opening(connection);
        Ok(())
    }

    pub(super) fn handle_fetch(
        &mut self,
        connection: ConnectionId,
        request: Box<FetchRequest>,
    ) -> Result<(), Refusal> {
        if (self.find_session(connection))
            .is_none_or(|context| context.thread.name != request.thread)
        {
            return self.start_session(
                connection,
                &request.thread.clone(),
                SessionKind::Fetch,
                move |host| {
                    host.handle_fetch(connection, request)
                        .map(|()| host.finish_opening(connection))
                },
            );
        }
        let context = self.get_session(connection, SessionKind::Fetch)?;
        if (context.thread.redactions.list_offsets().len() as u64)
            < request.delegation.redaction_count
        {
            let reason = "this node has not applied the thread's latest redaction".into();
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason,
            });
        }
        context.session.download.start_fetch(&request);
        self.schedule_download(connection);
        Ok(())
    }

    /// Compares a reported state hash with the first report for the same key.
    pub(super) fn handle_state_hash(
        &mut self,
        connection: ConnectionId,
        report: StateHashReport,
    ) -> Result<(), Refusal> {
        let has_capacity = self.has_bulk_capacity();
        let SessionContext {
            session,
            thread,
            outbox,
            ..
        } = self.get_session(connection, SessionKind::Host)?;
        let (id, slot) = (session.thread, report.key[0]);
        match thread
            .state_hashes
            .get(&slot)
            .filter(|stored| stored.key == report.key)
        {
            Some(stored) if stored.hash != report.hash => {
                outbox.metrics.hash_mismatch_count += 1;
                outbox.send_frame(connection, ServerFrame::StateHashMismatch);
            }
            None if has_capacity && thread.index.end.offset > 0 && session.has_write_role => {
                thread.state_hashes.insert(slot, report);
                let mut batch = WriteBatch::default();
                batch.put(
                    ThreadKey::StateHash.build(&thread.name, slot.into()),
                    [report.key, report.hash].concat(),
                );
                self.propose_write(id, batch, None);
            }
            _ => {}
        }
        Ok(())
    }
}
