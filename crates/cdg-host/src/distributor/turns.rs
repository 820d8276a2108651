//! Runs the turns that the scheduler grants: each sends part of one session's download.

use cdg_wire::{Delivery, Refusal, Stream};

use super::Distributor;
use super::cache::CacheKey;
use super::scheduler::{Budget, Priority};
use super::streams::DownloadContext;
use crate::ConnectionId;
use crate::context::Context;
use crate::entry::Entry;
use crate::shard_host::{SessionKind, ThreadTable};

/// The payload that a session receives in one round-robin turn.
const TURN_BYTES: usize = 256 << 10;
/// The number of small turns, and of large ones, in one call of [`crate::Host::run_deferred_work`].
const TURN_COUNT: usize = 8;
/// Downloads through caches may use this many times the budget of a busy node. One copy of the files
/// parts then keeps up with the uploads, and replicas store it while their cores are idle.
const BUSY_CACHED_COST_DIVISOR: usize = 4;
/// Such a turn costs at least this much of that budget. References are small, but each write of them
/// costs several packets, so a session gets those of many uploads at once.
const MIN_BUSY_CACHED_TURN_BYTES: usize = 16 << 10;
/// With this many sessions, other clients of a cache probably need the same blocks.
pub(super) const MIN_SHARING_SESSION_COUNT: u64 = 16;

/// How a session's turn ended.
enum ScheduleOutcome {
    /// The session is at its target or out of credit. A later event schedules it again.
    Blocked,
    /// The session needs a turn of this priority next, at this log offset.
    Requeue(Priority, u64),
    Read(CacheKey),
    Delegate(Stream),
    /// A block that the client has requested no longer exists.
    BlockChanged,
    /// The next entry may hold a fingerprinted text.
    Withheld,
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
        // A fetch cannot skip the session's own uploads, so they must be a small share, unless a cache
        // gets them for many other sessions anyway.
        let own_bytes =
            match download.source.has_cache && session_count >= MIN_SHARING_SESSION_COUNT {
                true => 0,
                false => download.count_own_bytes(entry.start.offset) as u64,
            };
        // A cache may have the download from an earlier session, or keep it for a later one.
        let copy_count = (session_count - 1).max(download.source.has_cache.into());
        let is_fan_out = is_sequential
            && byte_count >= self.config.min_delegated_bytes
            && byte_count * copy_count >= self.config.min_fan_out_bytes
            && byte_count >= 4 * own_bytes;
        // The client may still be receiving this transcript, and pieces from two nodes must not alternate.
        let is_fan_out = is_fan_out
            || (stream == Stream::Transcripts
                && download.source.has_cache
                && entry.start.offset < download.source.cached_transcript_offset);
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
        let unscanned_end = match self.download.is_scanner {
            true => 0,
            false => self.thread.get_unscanned_end(),
        };
        while let Some((id, location, stream)) = self.download.get_requested_block() {
            if location.offset < unscanned_end {
                return ScheduleOutcome::Withheld;
            }
            // The download may wait for this block in any queue, and other caches wait for it too.
            if priority == Priority::Small || *sent_bytes >= TURN_BYTES {
                // It goes before direct downloads, and after the files and messages of caches.
                let offset = u64::from(stream == Stream::Transcripts);
                return ScheduleOutcome::Requeue(Priority::Files, offset);
            }
            match self.send_requested_block(id, location) {
                Ok(Some(byte_count)) => *sent_bytes += byte_count,
                Ok(None) => return ScheduleOutcome::BlockChanged,
                Err(key) => return ScheduleOutcome::Read(key),
            }
        }
        while let Some((stream, offset)) = self
            .download
            .select_stream(self.thread)
            .filter(|&(stream, _)| self.has_credit(stream))
        {
            if self.skip_own_range(stream, offset) {
                continue;
            }
            let entry = match self.find_entry(offset) {
                Ok(entry) => entry,
                Err(key) => return ScheduleOutcome::Read(key),
            };
            if entry.start.offset < unscanned_end && stream != Stream::Redactions {
                return ScheduleOutcome::Withheld;
            }
            let (needed_priority, is_fan_out) = self.classify_download(stream, &entry);
            if is_fan_out && stream == Stream::Transcripts && is_holding_transcripts {
                return ScheduleOutcome::Blocked;
            }
            if is_fan_out && may_delegate {
                return ScheduleOutcome::Delegate(stream);
            }
            if needed_priority > priority || *sent_bytes >= TURN_BYTES {
                let is_urgent = self.download.blocks.is_some() && stream != Stream::Transcripts;
                return ScheduleOutcome::Requeue(needed_priority, offset * u64::from(!is_urgent));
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
    pub fn has_ready_downloads(&self) -> bool {
        self.scheduler.is_ready()
    }

    pub(super) fn schedule_download(&mut self, threads: &ThreadTable, connection: ConnectionId) {
        if let Some(download) = self.downloads.get_mut(&connection)
            && !download.is_scheduled
            && let Some(thread) = threads.get(download.thread)
            && (download.select_stream(thread).is_some()
                || download.get_requested_block().is_some())
        {
            download.is_scheduled = true;
            self.scheduler
                .push_download(Priority::Small, download.thread, connection, 0);
        }
    }

    /// Runs a bounded number of turns. Large downloads may send `link_bytes`, and finish the turn that
    /// exceeds them. Returns what they have sent.
    pub fn serve_downloads(
        &mut self,
        context: &mut Context,
        threads: &ThreadTable,
        link_bytes: usize,
    ) -> usize {
        self.scheduler.set_budget(Budget {
            link_bytes,
            rate_bytes: context.admission.get_download_budget(),
        });
        let (mut small_bytes, mut large_bytes) = (0, 0);
        while small_bytes < TURN_COUNT * TURN_BYTES
            && let Some(connection) = self.scheduler.pop_small_download()
        {
            small_bytes += self
                .serve_turn(context, threads, connection, Priority::Small)
                .max(TURN_BYTES / TURN_COUNT);
        }
        for _ in 0..TURN_COUNT {
            if let Some((connection, priority)) = self.scheduler.pop_large_download()
                && (priority == Priority::Files || self.leave_transcript_queue(connection))
            {
                let sent_bytes = self.serve_turn(context, threads, connection, priority);
                let cost = self.compute_turn_cost(context, threads, connection, sent_bytes);
                self.scheduler.record_large_turn(cost);
                context.admission.record_download(cost.rate_bytes);
                large_bytes += cost.link_bytes;
            }
        }
        large_bytes
    }

    /// Returns whether the session takes its turn, because it is not scheduled for another.
    fn leave_transcript_queue(&mut self, connection: ConnectionId) -> bool {
        self.downloads.get_mut(&connection).is_some_and(|download| {
            download.is_in_transcript_queue = false;
            !download.is_scheduled
        })
    }

    /// Returns what `sent_bytes` for `connection` count as in the budget of large downloads.
    fn compute_turn_cost(
        &self,
        context: &Context,
        threads: &ThreadTable,
        connection: ConnectionId,
        sent_bytes: usize,
    ) -> Budget {
        let download = self.downloads.get(&connection);
        let is_cached = download.is_some_and(|download| download.blocks.is_some());
        let link_bytes = match download {
            // A relaying node gets each payload once for all its sessions.
            Some(download) if download.credit.is_relayed() && !is_cached => {
                sent_bytes / threads[download.thread].sessions.len().isqrt()
            }
            _ => sent_bytes,
        };
        let rate_bytes = match is_cached && sent_bytes > 0 && context.admission.is_busy() {
            true => (sent_bytes / BUSY_CACHED_COST_DIVISOR).max(MIN_BUSY_CACHED_TURN_BYTES),
            false => link_bytes,
        };
        Budget {
            link_bytes,
            rate_bytes,
        }
    }

    /// Returns whether the large transcripts of `connection` must wait. One copy for the caches delays
    /// no upload if a follower sends it, and replicas can store it while their cores are idle.
    fn is_holding_transcripts(&self, connection: ConnectionId) -> bool {
        self.downloads.get(&connection).is_some_and(|download| {
            let audience = &self.audiences[&download.thread];
            let is_exempt =
                download.source.has_cache && audience.cache_source.get_follower_address().is_some();
            audience.transcript_hold.is_active && !is_exempt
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
        let (mut sent_bytes, mut may_delegate, mut unsealed_blocks) = (0, true, Vec::new());
        let is_holding_transcripts = self.is_holding_transcripts(connection);
        while let Some(mut session) = self.find_context(context, threads, connection) {
            let thread = session.download.thread;
            let outcome = session.run_turn(
                priority,
                may_delegate,
                is_holding_transcripts,
                &mut sent_bytes,
            );
            session.report_skipped_transcripts();
            if let Some((stream, location)) = session.untracked_block {
                unsealed_blocks = (session.list_unsealed_blocks(stream, location).into_iter())
                    .map(|key| (thread, key))
                    .collect();
            }
            session.download.is_scheduled = !matches!(
                outcome,
                ScheduleOutcome::Blocked
                    | ScheduleOutcome::Withheld
                    | ScheduleOutcome::Requeue(Priority::Transcripts, _)
            );
            match outcome {
                ScheduleOutcome::Blocked
                    if session.download.select_stream(session.thread).is_none() =>
                {
                    session.download.read_result = Default::default()
                }
                ScheduleOutcome::Blocked => {}
                ScheduleOutcome::Requeue(priority, offset) => {
                    let is_queued = priority == Priority::Transcripts
                        && std::mem::replace(&mut session.download.is_in_transcript_queue, true);
                    if !is_queued {
                        self.scheduler
                            .push_download(priority, thread, connection, offset);
                    }
                }
                ScheduleOutcome::Read(key) => {
                    self.request_read(context, threads, thread, key, Some(connection))
                }
                ScheduleOutcome::Withheld => {
                    session.download.read_result = Default::default();
                    self.withhold_download(context, threads, connection)
                }
                ScheduleOutcome::BlockChanged => {
                    let reason = "a requested block was redacted or rewritten".into();
                    context.refuse_connection(
                        connection,
                        Refusal::Retry {
                            delay_ms: 0,
                            reason,
                        },
                    );
                }
                ScheduleOutcome::Delegate(stream) => {
                    self.delegate_download(context, threads, connection, stream);
                    may_delegate = false;
                    continue;
                }
            }
            break;
        }
        for (thread, key) in unsealed_blocks {
            self.request_read(context, threads, thread, key, None);
        }
        sent_bytes
    }
}
