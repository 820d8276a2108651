//! The order in which a node serves its sessions' downloads.
//!
//! Replies and live edits are sent at once. Then come small downloads, then the files of large ones,
//! then their transcripts. The last two share the driver's quota, and are fair between threads.
//! Within a thread, the session that is furthest behind goes first, so that a storm's downloads end
//! together. All of them give way to the replication of a backlog of uploads.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use cdg_wire::{Delivery, Stream};
use rustc_hash::FxBuildHasher;

use super::Distributor;
use super::cache::CacheKey;
use super::streams::DownloadContext;
use crate::ConnectionId;
use crate::context::Context;
use crate::entry::Entry;
use crate::fair_queue::FairQueue;
use crate::shard_host::{SessionKind, ThreadTable};

/// The payload that a session receives in one round-robin turn.
const TURN_BYTES: usize = 256 << 10;
/// The number of small turns, and of large ones, in one call of [`crate::Host::run_deferred_work`].
const TURN_COUNT: usize = 8;
/// While files are waiting, transcripts get one of this many turns, so that no sync starves.
const TRANSCRIPT_TURN_INTERVAL: u64 = 32;
/// One of this many turns is in arrival order, so that new sessions cannot starve an old one.
const OLDEST_TURN_INTERVAL: u64 = 3;
/// The other turns choose among this many waiting sessions.
const MAX_CANDIDATE_COUNT: usize = 256;
/// Uncommitted writes of this fraction of their limit are a backlog. One client sends less.
const BACKLOG_DIVISOR: usize = 40;
/// A backlog counts for this long after it ends, because uploads arrive in bursts.
const BACKLOG_HOLD_MS: u64 = 100;
/// What large downloads may send between two ticks during a backlog.
const BACKLOG_QUOTA_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Priority {
    Small,
    Files,
    Transcripts,
}

/// How a session's turn ended.
enum ScheduleOutcome {
    /// The session is at its target or out of credit. A later event schedules it again.
    Blocked,
    /// The session needs a turn of this priority next, at this log offset.
    Requeue(Priority, u64),
    Read(CacheKey),
    Delegate(Stream),
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// Every download starts here, and moves on if it turns out to be large.
    small: VecDeque<ConnectionId>,
    files: FairQueue<(ConnectionId, u64)>,
    transcripts: FairQueue<(ConnectionId, u64)>,
    large_turn_count: u64,
    /// What is left of [`BACKLOG_QUOTA_BYTES`]. It is `None` without a backlog.
    backlog_quota_bytes: Option<usize>,
    backlog_end_ms: u64,
    /// `None` if the driver sets no quota.
    quota_bytes: Option<usize>,
    sent_bytes: usize,
}

impl Scheduler {
    fn has_quota(&self) -> bool {
        self.quota_bytes.is_none_or(|quota| self.sent_bytes < quota)
            && self.backlog_quota_bytes != Some(0)
    }

    fn is_ready(&self) -> bool {
        let thread_count = self.files.get_thread_count() + self.transcripts.get_thread_count();
        !self.small.is_empty() || (thread_count > 0 && self.has_quota())
    }

    /// Returns the next large download, unless the quota is used up.
    fn pop_large_download(&mut self) -> Option<(ConnectionId, Priority)> {
        self.has_quota().then_some(())?;
        let mut queues = [
            (&mut self.files, Priority::Files),
            (&mut self.transcripts, Priority::Transcripts),
        ];
        let is_transcript_turn =
            self.large_turn_count % TRANSCRIPT_TURN_INTERVAL == TRANSCRIPT_TURN_INTERVAL - 1;
        if is_transcript_turn {
            queues.reverse();
        }
        // The hash keeps the interval from coinciding with the rotation of threads.
        let is_oldest_turn = FxBuildHasher
            .hash_one(self.large_turn_count)
            .is_multiple_of(OLDEST_TURN_INTERVAL);
        let candidate_count = if is_oldest_turn || is_transcript_turn {
            1
        } else {
            MAX_CANDIDATE_COUNT
        };
        let next = queues.into_iter().find_map(|(queue, priority)| {
            let (connection, _) = queue.pop_min_item(candidate_count, |&(_, offset)| offset)?;
            Some((connection, priority))
        });
        self.large_turn_count += u64::from(next.is_some());
        next
    }
}

impl DownloadContext<'_> {
    /// Returns the priority of the rest of `stream` from `entry` on, and whether it is a *fan-out*:
    /// so large that other nodes should share it.
    fn classify_download(&self, stream: Stream, entry: &Entry) -> (Priority, bool) {
        let download = &self.download;
        let has_transcripts = stream == Stream::Transcripts
            || (stream == Stream::Entries
                && download.delivery == Delivery::Whole
                && self.is_separated(entry));
        let priority = if has_transcripts {
            Priority::Transcripts
        } else {
            Priority::Files
        };
        // Another node has no index, and is only asked for large downloads.
        if self.download.kind == SessionKind::Fetch {
            return (priority, false);
        }
        let is_sequential = matches!(stream, Stream::Entries | Stream::Transcripts);
        let later_bytes = self
            .thread
            .index
            .end_position
            .saturating_sub(entry.end_position);
        let byte_count =
            entry.chunk.byte_count as u64 + if is_sequential { later_bytes } else { 0 };
        // The thread's other sessions probably lack as much.
        let session_count = self.thread.sessions.len() as u64;
        // Another node cannot skip the session's own uploads, so they must be a small share.
        let is_fan_out = is_sequential
            && byte_count >= self.config.min_delegated_bytes
            && byte_count * (session_count - 1) >= self.config.min_fan_out_bytes
            && byte_count >= 4 * download.count_own_bytes(entry.start.offset) as u64;
        let is_large = byte_count * session_count >= self.config.min_bulk_bytes;
        (
            if is_large { priority } else { Priority::Small },
            is_fan_out,
        )
    }

    /// Sends frames of at most `priority`, and adds their size to `sent_bytes`.
    fn run_turn(
        &mut self,
        priority: Priority,
        may_delegate: bool,
        is_holding_transcripts: bool,
        sent_bytes: &mut usize,
    ) -> ScheduleOutcome {
        while let Some((stream, offset)) = self
            .download
            .select_stream(self.thread)
            .filter(|_| self.has_credit())
        {
            if self.skip_own_range(stream, offset) {
                continue;
            }
            let entry = match self.find_entry(offset) {
                Ok(entry) => entry,
                Err(key) => return ScheduleOutcome::Read(key),
            };
            let (needed_priority, is_fan_out) = self.classify_download(stream, &entry);
            if is_fan_out && stream == Stream::Transcripts && is_holding_transcripts {
                return ScheduleOutcome::Blocked;
            }
            if is_fan_out && may_delegate {
                return ScheduleOutcome::Delegate(stream);
            }
            if needed_priority > priority || *sent_bytes >= TURN_BYTES {
                return ScheduleOutcome::Requeue(needed_priority, offset);
            }
            match self.send_next_frame(stream, &entry) {
                Ok(byte_count) => *sent_bytes += byte_count,
                Err(key) => {
                    self.download.read_result.entry = Some(entry);
                    return ScheduleOutcome::Read(key);
                }
            }
        }
        ScheduleOutcome::Blocked
    }
}

impl Distributor {
    /// See [`crate::Host::replace_bulk_quota`].
    pub fn replace_bulk_quota(&mut self, byte_count: usize) -> usize {
        self.scheduler.quota_bytes = Some(byte_count);
        std::mem::take(&mut self.scheduler.sent_bytes)
    }

    pub fn has_ready_downloads(&self) -> bool {
        self.scheduler.is_ready()
    }

    pub(super) fn schedule_download(&mut self, threads: &ThreadTable, connection: ConnectionId) {
        if let Some(download) = self.downloads.get_mut(&connection)
            && !download.is_scheduled
            && let Some(thread) = threads.get(download.thread)
            && download.select_stream(thread).is_some()
        {
            download.is_scheduled = true;
            self.scheduler.small.push_back(connection);
        }
    }

    /// Leaves the node's link to replication while uploads are waiting for it. Call it in each tick.
    pub(super) fn limit_downloads_during_backlog(&mut self, context: &Context) {
        let scheduler = &mut self.scheduler;
        if context.admission.pending_bytes > context.config.max_pending_bytes / BACKLOG_DIVISOR {
            scheduler.backlog_end_ms = context.now_ms + BACKLOG_HOLD_MS;
        }
        scheduler.backlog_quota_bytes =
            (context.now_ms < scheduler.backlog_end_ms).then_some(BACKLOG_QUOTA_BYTES);
    }

    pub fn serve_downloads(&mut self, context: &mut Context, threads: &ThreadTable) {
        let mut small_bytes = 0;
        while small_bytes < TURN_COUNT * TURN_BYTES
            && let Some(connection) = self.scheduler.small.pop_front()
        {
            small_bytes += self
                .serve_turn(context, threads, connection, Priority::Small)
                .max(TURN_BYTES / TURN_COUNT);
        }
        for _ in 0..TURN_COUNT {
            if let Some((connection, priority)) = self.scheduler.pop_large_download()
                && (priority == Priority::Files || self.leave_transcript_queue(connection))
            {
                let sent_bytes = self.serve_turn(context, threads, connection, priority)
                    / self.estimate_copy_count(threads, connection);
                self.scheduler.sent_bytes = self.scheduler.sent_bytes.saturating_add(sent_bytes);
                if let Some(quota) = &mut self.scheduler.backlog_quota_bytes {
                    *quota = quota.saturating_sub(sent_bytes);
                }
            }
        }
    }

    /// Returns whether the session takes its turn, because it is not scheduled for another.
    fn leave_transcript_queue(&mut self, connection: ConnectionId) -> bool {
        self.downloads.get_mut(&connection).is_some_and(|download| {
            download.is_in_transcript_queue = false;
            !download.is_scheduled
        })
    }

    /// Returns about how many clients receive each byte that leaves this node for `connection`. A
    /// relaying node gets each payload once for all its sessions.
    fn estimate_copy_count(&self, threads: &ThreadTable, connection: ConnectionId) -> usize {
        (self.downloads.get(&connection))
            .filter(|download| download.credit.is_relayed())
            .map_or(1, |download| {
                threads[download.thread].sessions.len().isqrt()
            })
    }

    /// Returns the size of what the session received.
    fn serve_turn(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        priority: Priority,
    ) -> usize {
        let (mut sent_bytes, mut may_delegate) = (0, true);
        let is_holding_transcripts = (self.downloads.get(&connection))
            .is_some_and(|download| self.audiences[&download.thread].transcript_hold.is_active);
        while let Some(mut session) = self.find_context(context, threads, connection) {
            let thread = session.download.thread;
            let outcome = session.run_turn(
                priority,
                may_delegate,
                is_holding_transcripts,
                &mut sent_bytes,
            );
            session.report_skipped_transcripts();
            session.download.is_scheduled = !matches!(
                outcome,
                ScheduleOutcome::Blocked | ScheduleOutcome::Requeue(Priority::Transcripts, _)
            );
            match outcome {
                ScheduleOutcome::Blocked
                    if session.download.select_stream(session.thread).is_none() =>
                {
                    session.download.read_result = Default::default()
                }
                ScheduleOutcome::Blocked => {}
                ScheduleOutcome::Requeue(Priority::Small, _) => {
                    self.scheduler.small.push_back(connection)
                }
                ScheduleOutcome::Requeue(Priority::Files, offset) => {
                    self.scheduler.files.push_item(thread, (connection, offset))
                }
                ScheduleOutcome::Requeue(Priority::Transcripts, offset) => {
                    if !std::mem::replace(&mut session.download.is_in_transcript_queue, true) {
                        self.scheduler
                            .transcripts
                            .push_item(thread, (connection, offset));
                    }
                }
                ScheduleOutcome::Read(key) => {
                    self.request_read(context, threads, thread, key, connection)
                }
                ScheduleOutcome::Delegate(stream) => {
                    self.delegate_download(context, threads, connection, stream);
                    may_delegate = false;
                    continue;
                }
            }
            break;
        }
        sent_bytes
    }
}
