//! A session's position in the streams that it downloads.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_wire::blocks::{BlockId, CacheIdentity};
use cdg_wire::{Cursor, Delivery, DownloadPosition, FetchRequest, ShardId, Stream};

use super::block_tracker::BlockLocation;
use super::cache::{CacheKey, CacheValue};
use super::credit::Credit;
use crate::ThreadId;
use crate::entry::Entry;
use crate::shard_host::{SessionKind, Thread};

/// The followers count from 1, and the other members follow them.
pub(super) const HOST_INDEX: usize = 0;
/// A move costs a few round trips, so a session keeps its source for at least this long.
const MIN_ASSIGNMENT_MS: u64 = 200;
/// Beyond this many ranges, a session's own uploads are sent back to it like any others.
const MAX_OWN_RANGE_COUNT: usize = 1024;

/// An entry that the session uploaded, and that a stream has not passed yet.
#[derive(Clone, Copy)]
pub(super) struct OwnRange {
    pub(super) start_offset: u64,
    pub(super) end: Cursor,
    pub(super) byte_count: usize,
}

/// What the session's last reads returned. The cache may evict it before the session's next turn.
#[derive(Default)]
pub(super) struct ReadResult {
    pub entry: Option<Arc<Entry>>,
    pub block: Option<(CacheKey, Bytes)>,
    pub sealed: Option<Box<CacheValue>>,
}

/// A fetch whose client gets blocks from a cache.
pub(super) struct BlockFetch {
    pub cache: CacheIdentity,
    /// The blocks that the client may ask for, each with the credit that confirms it.
    pub unconfirmed: VecDeque<(u64, BlockId, BlockLocation, Stream)>,
    /// Those that it has asked for, with those of the transcript stream last.
    pub requested: VecDeque<(BlockId, BlockLocation, Stream)>,
}

/// The node that serves one session's large downloads.
#[derive(Default)]
pub(super) struct DownloadSource {
    pub index: Option<usize>,
    /// The session is not moved before this time.
    pub movable_ms: u64,
    /// The stream that the client is fetching.
    pub delegated_stream: Option<Stream>,
    /// Identifies the latest delegation, because the end of an earlier one may still be in transit.
    pub delegation_number: u64,
    /// After a failed delegation, the session's own connection carries all its downloads.
    pub has_failed: bool,
    /// The client fetches from the thread's cache source, so `index` is not used.
    pub has_cache: bool,
    /// The end offset of the latest delegation of transcripts through the cache.
    pub cached_transcript_offset: u64,
    /// While it is set, new entries wait until this time, so that one delegation covers many uploads.
    pub deferral_end_ms: Option<u64>,
}

impl DownloadSource {
    /// Returns the delegated stream if `number` is the latest delegation.
    pub fn end_delegation(&mut self, number: u64, has_failed: bool) -> Option<Stream> {
        if has_failed {
            (self.index, self.movable_ms, self.has_failed) = (Some(HOST_INDEX), u64::MAX, true);
        }
        (self.delegated_stream).take_if(|_| number == self.delegation_number)
    }

    pub fn assign_index(&mut self, index: usize, now_ms: u64) -> usize {
        self.movable_ms = now_ms + MIN_ASSIGNMENT_MS;
        *self.index.insert(index)
    }
}

pub(super) struct Download {
    pub thread: ThreadId,
    pub kind: SessionKind,
    pub has_write_role: bool,
    /// The scan worker also receives the entries that wait for it.
    pub is_scanner: bool,
    pub credit: Credit,
    pub position: DownloadPosition,
    pub delivery: Delivery,
    /// The offset up to which barriers or a fetch have asked for entries.
    pub requested_offset: u64,
    /// The offset up to which a fetch has asked for transcripts.
    pub(super) fetched_transcript_offset: u64,
    pub(super) has_skipped_transcripts: bool,
    pub is_subscribed: bool,
    /// Whether the session is in a queue of the scheduler, or waits for a read.
    pub is_scheduled: bool,
    /// The queue for transcripts counts apart, so that new files need not wait for that turn.
    pub is_in_transcript_queue: bool,
    /// Whether a request for deltas is unanswered, and the offsets of its entries once they are known.
    pub has_request: bool,
    /// These are ranges because a rewrite may divide an entry before it is sent.
    pub requested_entries: VecDeque<Range<u64>>,
    own_ranges: VecDeque<OwnRange>,
    /// The shard of a fetch that has waited for this follower to apply more of the log.
    pub stalled_shard: Option<ShardId>,
    pub read_result: ReadResult,
    pub source: DownloadSource,
    pub blocks: Option<Box<BlockFetch>>,
}

impl Download {
    pub fn new(
        thread: ThreadId,
        kind: SessionKind,
        has_write_role: bool,
        is_relayed: bool,
    ) -> Self {
        Self {
            thread,
            kind,
            has_write_role,
            is_scanner: false,
            credit: Credit::new(is_relayed),
            position: DownloadPosition::default(),
            delivery: Delivery::default(),
            requested_offset: 0,
            fetched_transcript_offset: 0,
            has_skipped_transcripts: false,
            is_subscribed: false,
            is_scheduled: false,
            is_in_transcript_queue: false,
            has_request: false,
            requested_entries: VecDeque::new(),
            own_ranges: VecDeque::new(),
            stalled_shard: None,
            read_result: ReadResult::default(),
            source: DownloadSource::default(),
            blocks: None,
        }
    }

    /// Returns the offsets that the session lacks of [`Stream::Entries`] or [`Stream::Transcripts`].
    pub fn get_missing_offsets(&self, thread: &Thread, stream: Stream) -> Range<u64> {
        let position = &self.position;
        match (stream, self.kind) {
            (Stream::Transcripts, SessionKind::Host) => {
                position.transcript_offset..position.entry_offset
            }
            (Stream::Transcripts, SessionKind::Fetch) => {
                position.transcript_offset..self.fetched_transcript_offset
            }
            _ if self.is_subscribed => position.entry_offset..thread.index.committed.offset,
            _ => position.entry_offset..self.requested_offset,
        }
    }

    /// Returns the stream with the highest priority that this node should send, and its next offset.
    pub fn select_stream(&self, thread: &Thread) -> Option<(Stream, u64)> {
        let next = match self.requested_entries.front() {
            Some(offsets) => (Stream::Requested, offsets.start),
            None if self.delivery == Delivery::Paused => return None,
            None => [Stream::Entries, Stream::Transcripts]
                .into_iter()
                .take_while(|&stream| self.source.delegated_stream != Some(stream))
                .filter(|&stream| {
                    stream != Stream::Entries || self.source.deferral_end_ms.is_none()
                })
                .find_map(|stream| {
                    Some((stream, self.get_missing_offsets(thread, stream).next()?))
                })?,
        };
        let (offsets, position) = (thread.redactions.list_offsets(), &self.position);
        let sent_offset = position.entry_offset.max(position.redaction_offset);
        let redaction = offsets.get(offsets.partition_point(|&offset| offset < sent_offset));
        Some(redaction.map_or(next, |&offset| (Stream::Redactions, offset)))
    }

    pub fn get_requested_block(&self) -> Option<(BlockId, BlockLocation, Stream)> {
        self.blocks.as_ref()?.requested.front().copied()
    }

    pub fn start_fetch(&mut self, request: &FetchRequest) {
        if let Some(cache) = request
            .cache
            .filter(|_| self.blocks.is_none() && self.credit.is_unused())
        {
            self.credit.set_fixed_window();
            self.blocks = Some(Box::new(BlockFetch {
                cache,
                unconfirmed: VecDeque::new(),
                requested: VecDeque::new(),
            }));
        }
        self.merge_position(&request.position);
        self.delivery = request.delivery;
        (self.requested_offset, self.fetched_transcript_offset) = match request.delegation.stream {
            Stream::Transcripts => (0, request.delegation.end_offset),
            // The transcripts continue after these entries, without a round trip to the host.
            _ if self.blocks.is_some() => (
                request.delegation.end_offset,
                self.fetched_transcript_offset,
            ),
            _ => (request.delegation.end_offset, 0),
        };
    }

    /// Skips what the client reports to have. What this node has sent beyond that is in transit.
    pub fn merge_position(&mut self, client: &DownloadPosition) {
        let position = &mut self.position;
        for (stream, offset, client_offset) in [
            (
                Stream::Redactions,
                &mut position.redaction_offset,
                client.redaction_offset,
            ),
            (
                Stream::Entries,
                &mut position.entry_offset,
                client.entry_offset,
            ),
            (
                Stream::Transcripts,
                &mut position.transcript_offset,
                client.transcript_offset,
            ),
        ] {
            if client_offset >= *offset {
                *offset = client_offset;
                let (item, client_item) = (
                    &mut position.partial_items[stream as usize],
                    client.partial_items[stream as usize],
                );
                if item.id != client_item.id || item.byte_count < client_item.byte_count {
                    *item = client_item;
                }
            }
        }
    }

    /// Records that the client has the entries in `offsets`, with their transcripts if `is_whole`.
    pub fn advance_entries(&mut self, offsets: Range<u64>, is_whole: bool) {
        self.position.entry_offset = offsets.end;
        if is_whole && self.position.transcript_offset >= offsets.start {
            self.position.transcript_offset = offsets.end;
        }
    }

    /// Excludes the session's own `entry` from its download.
    pub fn skip_own_entry(&mut self, entry: &Entry) {
        if self.position.entry_offset == entry.start.offset {
            self.advance_entries(entry.start.offset..entry.end.offset, true);
        }
        self.drop_passed_ranges();
        if self.position.transcript_offset < entry.end.offset
            && self.own_ranges.len() < MAX_OWN_RANGE_COUNT
        {
            self.own_ranges.push_back(OwnRange {
                start_offset: entry.start.offset,
                end: entry.end,
                byte_count: entry.chunk.byte_count,
            });
        }
    }

    fn drop_passed_ranges(&mut self) {
        let offset = self.position.transcript_offset;
        while self
            .own_ranges
            .pop_front_if(|range| range.end.offset <= offset)
            .is_some()
        {}
    }

    pub(super) fn list_own_ranges(&self, offset: u64) -> impl Iterator<Item = &OwnRange> {
        self.own_ranges.range(
            self.own_ranges
                .partition_point(|range| range.end.offset <= offset)..,
        )
    }

    /// Returns the size of the session's own entries after `offset`.
    pub fn count_own_bytes(&self, offset: u64) -> usize {
        self.list_own_ranges(offset)
            .map(|range| range.byte_count)
            .sum()
    }
}
