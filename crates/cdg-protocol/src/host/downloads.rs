//! The download path. A session that is behind is only an offset into the log, so a slow reader
//! costs its credit window and no more.
//!
//! A subscriber that is at the end of the log gets each entry as it commits. All other downloads
//! are deferred work. Large ones are shared with the followers, and limited by the driver's quota.

use std::collections::VecDeque;

use super::delegation::Source;
use super::log::Entry;
use super::sessions::{SessionContext, SessionKind};
use super::shards::ConfirmedRead;
use super::thread::Append;
use super::thread_table::ThreadId;
use super::{ConnectionId, Host, HostConfig};
use crate::store::{ReadError, ShardReader};
use crate::wire::ServerFrame;
use crate::{Cursor, Refusal};

/// The payload that a session receives in one round-robin turn.
const TURN_BYTES: usize = 256 << 10;
/// The number of turns for each queue in one call of [`Host::run_deferred_work`].
const TURN_COUNT: usize = 8;
/// A larger entry reaches subscribers as deferred work, which reads it from the store again.
const MAX_BROADCAST_BYTES: usize = 32 << 10;
/// Beyond this many ranges, a session's own uploads are sent back to it like any others.
const MAX_OWN_RANGE_COUNT: usize = 1024;

/// Entries that the session uploaded, ahead of its download offset.
struct OwnRange {
    start_offset: u64,
    end: Cursor,
    byte_count: u64,
}

#[derive(Default)]
pub(super) struct DownloadState {
    pub next_offset: u64,
    /// The offset that barriers and fetches have asked for.
    requested_offset: u64,
    is_subscribed: bool,
    is_queued: bool,
    own_ranges: VecDeque<OwnRange>,
    /// The start of a fetch, until it is compared with the log.
    unverified_start: Option<Cursor>,
    pub source: Source,
}

impl DownloadState {
    pub fn start_fetch(&mut self, start: Cursor, end_offset: u64) {
        (self.next_offset, self.requested_offset) = (start.offset, end_offset);
        self.unverified_start = Some(start);
    }

    /// Excludes the session's own `entry` from its download. Returns whether that was the next one.
    pub fn skip_own_entry(&mut self, entry: &Entry) -> bool {
        let is_next = self.is_next_entry(entry);
        if is_next {
            self.next_offset = entry.end.offset;
        } else if self.own_ranges.len() < MAX_OWN_RANGE_COUNT {
            let byte_count = entry.chunk.as_bytes().len() as u64;
            self.own_ranges.push_back(OwnRange {
                start_offset: entry.start.offset,
                end: entry.end,
                byte_count,
            });
        }
        is_next
    }

    fn is_next_entry(&self, entry: &Entry) -> bool {
        self.next_offset == entry.start.offset && !self.source.is_delegated()
    }

    /// Advances past the own ranges at the download offset, and returns the new cursor.
    fn skip_own_ranges(&mut self) -> Option<Cursor> {
        let mut end = None;
        while let Some(range) = self
            .own_ranges
            .pop_front_if(|range| range.start_offset <= self.next_offset)
        {
            if range.end.offset > self.next_offset {
                self.next_offset = range.end.offset;
                end = Some(range.end);
            }
        }
        end
    }

    fn join_queue(&mut self, connection: ConnectionId, queue: &mut VecDeque<ConnectionId>) {
        if !std::mem::replace(&mut self.is_queued, true) {
            queue.push_back(connection);
        }
    }
}

/// The entries that a session lacks.
#[derive(Clone, Copy)]
struct Backlog {
    byte_count: u64,
    /// The part that the session uploaded itself.
    own_bytes: u64,
    /// The sessions of the thread, which probably lack as much.
    session_count: u64,
}

impl Backlog {
    fn is_fan_out(self, config: &HostConfig) -> bool {
        // A follower cannot skip the session's own uploads, so they must be a small share.
        self.byte_count >= config.min_delegated_bytes.max(4 * self.own_bytes)
            && self.byte_count * (self.session_count - 1) >= config.min_fan_out_bytes
    }

    fn is_bulk(self, config: &HostConfig) -> bool {
        self.byte_count * self.session_count >= config.min_bulk_bytes
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Queue {
    Small,
    Bulk,
}

/// How a session's turn ended.
enum Turn {
    /// The session is at its target, out of credit or delegated. A later event queues it again.
    Blocked,
    Unfinished,
    /// The applied log ends before the target.
    Stalled,
}

impl SessionContext<'_> {
    pub fn is_behind(&self) -> bool {
        let download = &self.session.download;
        download.next_offset
            < if download.is_subscribed {
                self.thread.index.committed.offset
            } else {
                download.requested_offset
            }
    }

    fn can_download(&self) -> bool {
        self.is_behind()
            && !self.session.download.source.is_delegated()
            && self.outbox.has_credit(self.credit)
    }

    /// Returns `None` for a fetch: a follower has no index, and is only asked for large downloads.
    fn measure_backlog(
        &mut self,
        reader: &mut dyn ShardReader,
    ) -> Result<Option<Backlog>, ReadError> {
        if self.session.kind != SessionKind::Host {
            return Ok(None);
        }
        let (thread, download) = (&mut *self.thread, &self.session.download);
        let entry = thread.log.read_entry(reader, download.next_offset)?;
        Ok(entry.map(|entry| Backlog {
            byte_count: thread.index.end_position - entry.end_position
                + entry.chunk.as_bytes().len() as u64,
            own_bytes: download
                .own_ranges
                .iter()
                .map(|range| range.byte_count)
                .sum(),
            session_count: thread.sessions.len() as u64,
        }))
    }

    fn send_entries(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
    ) -> Result<(Turn, usize), Refusal> {
        let mut sent_bytes = 0;
        while self.can_download() {
            if sent_bytes >= TURN_BYTES {
                return Ok((Turn::Unfinished, sent_bytes));
            }
            let download = &mut self.session.download;
            if let Some(end) = download.skip_own_ranges() {
                self.outbox
                    .send_frame(connection, ServerFrame::Skip { end });
                continue;
            }
            let Some(entry) = self.thread.log.read_entry(reader, download.next_offset)? else {
                return match self.session.kind {
                    SessionKind::Fetch => Ok((Turn::Stalled, sent_bytes)),
                    _ => Err(ReadError(format!(
                        "the log lacks committed offset {}",
                        download.next_offset
                    ))
                    .into()),
                };
            };
            if let Some(start) = download.unverified_start.take()
                && start != entry.start
                && !self.thread.log.contains_cursor(reader, start)?
            {
                return Err(Refusal::Invalid(format!(
                    "the log has another hash at offset {}",
                    start.offset
                )));
            }
            download.next_offset = entry.end.offset;
            sent_bytes += entry.get_memory_bytes();
            let frame = entry.to_frame(self.is_behind());
            self.outbox
                .send_payload(connection, self.credit, frame, entry.chunk.as_bytes().len());
        }
        Ok((Turn::Blocked, sent_bytes))
    }
}

impl Host {
    pub(super) fn handle_barrier(
        &mut self,
        connection: ConnectionId,
        id: u64,
    ) -> Result<(), Refusal> {
        let shard = self
            .get_session(connection, SessionKind::Host)?
            .thread
            .log
            .shard;
        self.queue_read(shard, connection, ConfirmedRead::Barrier { id })
    }

    pub(super) fn answer_barrier(
        &mut self,
        connection: ConnectionId,
        id: u64,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        let offset = context.thread.index.committed.offset;
        context.session.download.requested_offset = offset;
        self.outbox
            .send_frame(connection, ServerFrame::Barrier { id, offset });
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_subscribe(
        &mut self,
        connection: ConnectionId,
        is_subscribed: bool,
    ) -> Result<(), Refusal> {
        let context = self.get_session(connection, SessionKind::Host)?;
        context.session.download.is_subscribed = is_subscribed;
        if is_subscribed {
            context.thread.subscribers.insert(connection);
        } else {
            context.thread.subscribers.remove(&connection);
        }
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn handle_resume(
        &mut self,
        connection: ConnectionId,
        offset: u64,
    ) -> Result<(), Refusal> {
        let download = &mut self
            .get_session(connection, SessionKind::Host)?
            .session
            .download;
        if !download.source.end_delegation(offset) {
            return Err(Refusal::Invalid("Resume frame without a delegation".into()));
        }
        download.next_offset = offset;
        self.schedule_download(connection);
        Ok(())
    }

    pub(super) fn schedule_download(&mut self, connection: ConnectionId) {
        if let Some(session) = self
            .connections
            .get_mut(&connection)
            .and_then(|state| state.session.as_mut())
        {
            session
                .download
                .join_queue(connection, &mut self.download_queue);
        }
    }

    /// Sends a newly committed entry to the subscribers at the end of the log, and queues the rest.
    pub(super) fn broadcast_entry(
        &mut self,
        id: ThreadId,
        Append {
            entry, live_runs, ..
        }: Append,
    ) {
        let Some(thread) = self.threads.get_mut(id) else {
            return;
        };
        let live_frame = live_runs
            .zip(entry.uploaders.iter().next())
            .map(|(runs, uploader)| ServerFrame::Runs {
                end: entry.end,
                uploader: uploader.clone(),
                runs,
            })
            .or_else(|| {
                (entry.chunk.as_bytes().len() <= MAX_BROADCAST_BYTES).then(|| entry.to_frame(false))
            });
        for &connection in &thread.subscribers {
            let Some(state) = self.connections.get_mut(&connection) else {
                continue;
            };
            let Some(download) = state.session.as_mut().map(|session| &mut session.download) else {
                continue;
            };
            if let Some(frame) = &live_frame
                && download.is_next_entry(&entry)
                && self.outbox.has_credit(&state.credit)
            {
                download.next_offset = entry.end.offset;
                self.outbox.send_payload(
                    connection,
                    &mut state.credit,
                    frame.clone(),
                    entry.chunk.as_bytes().len(),
                );
            } else if download.next_offset < entry.end.offset {
                download.join_queue(connection, &mut self.download_queue);
            }
        }
    }

    pub(super) fn serve_downloads(&mut self, reader: &mut dyn ShardReader) {
        for queue in [Queue::Small, Queue::Bulk] {
            let mut turn_count = 0;
            while turn_count < TURN_COUNT
                && let Some(connection) = match queue {
                    Queue::Small => self.download_queue.pop_front(),
                    Queue::Bulk => self.bulk_queue.pop_session(),
                }
            {
                let Some(context) = self.find_session(connection) else {
                    continue;
                };
                context.session.download.is_queued = false;
                if !context.can_download() {
                    continue;
                }
                turn_count += 1;
                let thread = context.session.thread;
                if let Err(refusal) = self.serve_turn(reader, connection, queue) {
                    self.refuse_connection(connection, refusal);
                }
                self.threads
                    .trim_entry_caches(thread, self.config.entry_cache_bytes);
            }
        }
    }

    /// Delegates, serves or queues the download of a session that was first in `queue`.
    fn serve_turn(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        queue: Queue,
    ) -> Result<(), Refusal> {
        let Some(mut context) = self.find_session(connection) else {
            return Ok(());
        };
        let (thread, shard) = (context.session.thread, context.thread.log.shard);
        let backlog = context.measure_backlog(reader)?;
        if backlog.is_some_and(|backlog| backlog.is_fan_out(&self.config))
            && self.delegate_download(connection)
        {
            return Ok(());
        }
        let is_bulk = backlog.is_none_or(|backlog| backlog.is_bulk(&self.config));
        let Some(mut context) = self.find_session(connection) else {
            return Ok(());
        };
        if is_bulk && queue == Queue::Small {
            context.session.download.is_queued = true;
            self.bulk_queue.push_session(thread, connection);
            return Ok(());
        }
        let (turn, sent_bytes) = context.send_entries(reader, connection)?;
        if is_bulk {
            self.bulk_queue.record_sent_bytes(sent_bytes);
        }
        match turn {
            Turn::Blocked => {}
            Turn::Unfinished => self.schedule_download(connection),
            Turn::Stalled => {
                self.shards[shard as usize]
                    .stalled_fetches
                    .insert(connection);
            }
        }
        Ok(())
    }
}
