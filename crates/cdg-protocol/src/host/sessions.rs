//! Sessions: the attachment of a connection to one thread, on its host or on a follower.

use super::catalog::{self, ThreadStatus};
use super::downloads::DownloadState;
use super::index::LogIndex;
use super::keys::build_state_hash_key;
use super::log::ThreadLog;
use super::outbox::{Credit, Outbox};
use super::shards::{Completion, ConfirmedRead};
use super::thread::Thread;
use super::thread_table::ThreadId;
use super::uploads::UploadState;
use super::{ConnectionId, Host};
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{FailoverHint, ServerFrame, StateHashReport};
use crate::{AccessRole, Cursor, Identity, Refusal, ThreadName, get_thread_shard};

/// The rate at which the idle clients of a failed node reconnect.
const IDLE_RECONNECTIONS_PER_MS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SessionKind {
    /// Started by an Open frame, on the leader.
    Host,
    /// Started by a Fetch frame, on any replica. It only downloads.
    Fetch,
    /// Its cursors are not in the applied log, and a read index will tell whether that is current.
    Mismatched,
}

pub(super) struct Session {
    pub thread: ThreadId,
    pub kind: SessionKind,
    /// Cached, because every upload checks it.
    has_write_role: bool,
    pub upload: UploadState,
    pub download: DownloadState,
}

impl Session {
    pub fn is_mismatched(&self) -> bool {
        self.kind == SessionKind::Mismatched
    }
}

/// A session, with the state that its frames work on.
pub(super) struct SessionContext<'a> {
    pub identity: &'a Identity,
    pub credit: &'a mut Credit,
    pub session: &'a mut Session,
    pub thread: &'a mut Thread,
    pub outbox: &'a mut Outbox,
}

impl SessionContext<'_> {
    pub fn check_write_role(&self) -> Result<(), Refusal> {
        if self.session.has_write_role {
            return Ok(());
        }
        self.identity
            .check_role(self.thread.log.name.get_project(), AccessRole::Write)
    }

    fn contains_cursors(
        &mut self,
        reader: &mut dyn ShardReader,
        cursors: &[Cursor],
    ) -> Result<bool, ReadError> {
        for &cursor in cursors {
            if cursor != self.thread.index.committed
                && !self.thread.log.contains_cursor(reader, cursor)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Host {
    pub(super) fn find_session(&mut self, connection: ConnectionId) -> Option<SessionContext<'_>> {
        let state = self.connections.get_mut(&connection)?;
        let session = state.session.as_mut()?;
        Some(SessionContext {
            identity: &state.identity,
            credit: &mut state.credit,
            thread: self.threads.get_mut(session.thread)?,
            session,
            outbox: &mut self.outbox,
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

    fn start_session(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        name: &ThreadName,
        kind: SessionKind,
    ) -> Result<(), Refusal> {
        let state = self
            .connections
            .get_mut(&connection)
            .expect("frames come from open connections");
        if state.session.is_some() {
            return Err(Refusal::Invalid(
                "the connection already has a session".into(),
            ));
        }
        state
            .identity
            .check_role(name.get_project(), AccessRole::Read)?;
        let shard_id = get_thread_shard(name, self.config.shard_count);
        let shard = &self.shards[shard_id as usize];
        if kind == SessionKind::Host || !shard.route.is_readable {
            shard.check_leader()?;
        }
        let thread = match self.threads.find_id(shard_id, name) {
            Some(thread) => thread,
            None => {
                shard.check_no_pending_erasure()?;
                let log = ThreadLog::new(shard_id, name.clone());
                let index = match catalog::read_status(reader, shard_id, name)? {
                    ThreadStatus::Deleted => return Err(create_deletion_refusal(name)),
                    ThreadStatus::Present if shard.is_leader => LogIndex::load(reader, &log)?,
                    _ => LogIndex::default(),
                };
                self.threads.insert(Thread::new(log, index))
            }
        };
        self.threads.mark_active(thread);
        state.session = Some(Session {
            thread,
            kind,
            has_write_role: state
                .identity
                .has_role(name.get_project(), AccessRole::Write),
            upload: UploadState::default(),
            download: DownloadState::default(),
        });
        self.get_session(connection, kind)?
            .thread
            .sessions
            .insert(connection);
        Ok(())
    }

    pub(super) fn end_session(&mut self, connection: ConnectionId, id: ThreadId) {
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        thread.sessions.remove(&connection);
        thread.subscribers.remove(&connection);
        thread.negotiation.remove_connection(connection);
        self.shards[thread.log.shard as usize]
            .stalled_fetches
            .remove(&connection);
        self.answer_offers(id);
        self.schedule_repack(id);
        self.threads
            .trim_entry_caches(id, self.config.entry_cache_bytes);
        self.threads
            .release_thread(id, self.config.thread_cache_bytes);
    }

    /// Removes a thread from memory, and closes its sessions with `refusal`.
    pub(super) fn unload_thread(&mut self, id: ThreadId, refusal: &Refusal) {
        for connection in self
            .threads
            .remove(id)
            .into_iter()
            .flat_map(|thread| thread.sessions)
        {
            self.refuse_connection(connection, refusal.clone());
        }
    }

    /// `cursors` are the downloaded and the acknowledged cursor.
    pub(super) fn open_session(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        name: &ThreadName,
        cursors: [Cursor; 2],
    ) -> Result<(), Refusal> {
        self.start_session(reader, connection, name, SessionKind::Host)?;
        let mut context = self.get_session(connection, SessionKind::Host)?;
        let (thread, shard) = (context.session.thread, context.thread.log.shard);
        // A match with committed entries is true even on a deposed leader. A mismatch is not.
        if !context.contains_cursors(reader, &cursors)? {
            context.session.kind = SessionKind::Mismatched;
            return self.queue_read(shard, connection, ConfirmedRead::CursorCheck(cursors));
        }
        context.session.download.next_offset = cursors[0].offset;
        let hint = FailoverHint {
            successor: self.shards[shard as usize].route.successor.clone(),
            max_idle_delay_ms: (self.connections.len() / IDLE_RECONNECTIONS_PER_MS) as u32,
        };
        self.outbox
            .send_frame(connection, ServerFrame::Opened(hint));
        self.threads
            .trim_entry_caches(thread, self.config.entry_cache_bytes);
        Ok(())
    }

    pub(super) fn confirm_mismatch(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        cursors: [Cursor; 2],
    ) -> Result<(), Refusal> {
        if self
            .get_session(connection, SessionKind::Mismatched)?
            .contains_cursors(reader, &cursors)?
        {
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason: "the host had not applied the client's cursor".into(),
            });
        }
        self.outbox.metrics.cursor_mismatch_count += 1;
        self.close_connection(connection, ServerFrame::CursorMismatch);
        Ok(())
    }

    pub(super) fn handle_fetch(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        name: &ThreadName,
        start: Cursor,
        end_offset: u64,
    ) -> Result<(), Refusal> {
        if self
            .find_session(connection)
            .is_none_or(|context| context.thread.log.name != *name)
        {
            self.start_session(reader, connection, name, SessionKind::Fetch)?;
        }
        let context = self.get_session(connection, SessionKind::Fetch)?;
        context.session.download.start_fetch(start, end_offset);
        self.schedule_download(connection);
        Ok(())
    }

    /// Compares a reported state hash with the first report for the same key. A thread remembers
    /// one report for each value of the key's first byte.
    pub(super) fn handle_state_hash(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        report: StateHashReport,
    ) -> Result<(), Refusal> {
        let has_capacity = self.has_bulk_capacity();
        let context = self.get_session(connection, SessionKind::Host)?;
        let (shard, key, hash) = (context.thread.log.shard, report.key, report.hash);
        let storage_key = build_state_hash_key(&context.thread.log.name, key[0]);
        let stored = reader.get(shard, &storage_key)?;
        match stored.as_ref().and_then(|report| report.strip_prefix(&key)) {
            Some(stored_hash) if stored_hash != hash => {
                self.outbox.metrics.hash_mismatch_count += 1;
                self.outbox
                    .send_frame(connection, ServerFrame::StateHashMismatch);
            }
            None if has_capacity
                && context.thread.index.end.offset > 0
                && context.check_write_role().is_ok() =>
            {
                let mut batch = WriteBatch::default();
                batch.put(storage_key, [key, hash].concat());
                self.propose_batch(shard, batch, Completion::Nothing);
            }
            _ => {}
        }
        Ok(())
    }
}

pub(super) fn create_deletion_refusal(name: &ThreadName) -> Refusal {
    Refusal::NotFound(format!("thread {name} was deleted"))
}
