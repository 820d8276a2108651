//! What one session downloads next. A session that is behind is only a position in the log, so a slow
//! reader costs its credit window and no more.
//!
//! The client applies the same rule as [`DownloadState::advance_entries`], so whole entries advance
//! the transcript stream without a frame of their own.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::cache::{BLOCK_PIECE_COUNT, CacheKey};
use super::delegation::DownloadSource;
use super::entry::{Content, ENTRY_OVERHEAD_BYTES, Entry};
use super::sessions::{SessionContext, SessionKind};
use crate::Cursor;
use crate::wire::{
    Delivery, DownloadPosition, FetchRequest, ItemContent, ItemHeader, PartialItem, ServerFrame,
    Stream,
};

/// Beyond this many ranges, a session's own uploads are sent back to it like any others.
const MAX_OWN_RANGE_COUNT: usize = 1024;

/// An entry that the session uploaded, and that a stream has not passed yet.
#[derive(Clone, Copy)]
struct OwnRange {
    start_offset: u64,
    end: Cursor,
    byte_count: usize,
}

/// What the session's last reads returned. The cache may evict it before the session's next turn.
#[derive(Default)]
pub(super) struct ReadResult {
    pub entry: Option<Arc<Entry>>,
    pub block: Option<(CacheKey, Bytes)>,
}

#[derive(Default)]
pub(super) struct DownloadState {
    pub position: DownloadPosition,
    pub delivery: Delivery,
    /// The offset up to which barriers or a fetch have asked for entries.
    pub requested_offset: u64,
    /// The offset up to which a fetch has asked for transcripts.
    fetched_transcript_offset: u64,
    has_skipped_transcripts: bool,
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
    pub read_result: ReadResult,
    pub source: DownloadSource,
}

impl DownloadState {
    pub fn start_fetch(&mut self, request: &FetchRequest) {
        self.merge_position(&request.position);
        self.delivery = request.delivery;
        (self.requested_offset, self.fetched_transcript_offset) = match request.delegation.stream {
            Stream::Transcripts => (0, request.delegation.end_offset),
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

    fn list_own_ranges(&self, offset: u64) -> impl Iterator<Item = &OwnRange> {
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

impl SessionContext<'_> {
    /// Returns the offsets that the session lacks of [`Stream::Entries`] or [`Stream::Transcripts`].
    pub fn get_missing_offsets(&self, stream: Stream) -> Range<u64> {
        let download = &self.session.download;
        let position = &download.position;
        match (stream, self.session.kind) {
            (Stream::Transcripts, SessionKind::Host) => {
                position.transcript_offset..position.entry_offset
            }
            (Stream::Transcripts, SessionKind::Fetch) => {
                position.transcript_offset..download.fetched_transcript_offset
            }
            _ if download.is_subscribed => {
                position.entry_offset..self.thread.index.committed.offset
            }
            _ => position.entry_offset..download.requested_offset,
        }
    }

    /// Returns the stream with the highest priority that this node should send, and its next offset.
    pub fn select_stream(&self) -> Option<(Stream, u64)> {
        let download = &self.session.download;
        let next = match download.requested_entries.front() {
            _ if self.session.is_opening() => return None,
            Some(offsets) => (Stream::Requested, offsets.start),
            None if download.delivery == Delivery::Paused => return None,
            None => [Stream::Entries, Stream::Transcripts]
                .into_iter()
                .take_while(|&stream| download.source.get_delegated_stream() != Some(stream))
                .find_map(|stream| Some((stream, self.get_missing_offsets(stream).next()?)))?,
        };
        let (offsets, position) = (self.thread.redactions.list_offsets(), &download.position);
        let sent_offset = position.entry_offset.max(position.redaction_offset);
        let redaction = offsets.get(offsets.partition_point(|&offset| offset < sent_offset));
        Some(redaction.map_or(next, |&offset| (Stream::Redactions, offset)))
    }

    /// Advances `stream` past the session's own entry at `offset`, and returns whether there is one.
    pub fn skip_own_range(&mut self, stream: Stream, offset: u64) -> bool {
        let download = &mut self.session.download;
        let range = download.list_own_ranges(offset).next().copied();
        match (stream, range.filter(|range| range.start_offset <= offset)) {
            (
                Stream::Entries,
                Some(OwnRange {
                    start_offset, end, ..
                }),
            ) => {
                download.advance_entries(start_offset..end.offset, true);
                self.outbox
                    .send_frame(self.connection, ServerFrame::Skip { start_offset, end });
            }
            (Stream::Transcripts, Some(range)) => self.skip_transcripts(range.end.offset),
            _ => return false,
        }
        true
    }

    fn skip_transcripts(&mut self, end_offset: u64) {
        self.session.download.position.transcript_offset = end_offset;
        self.session.download.has_skipped_transcripts = true;
    }

    /// Tells the client how far the transcript stream has advanced without items.
    pub fn report_skipped_transcripts(&mut self) {
        let download = &mut self.session.download;
        if std::mem::take(&mut download.has_skipped_transcripts) {
            let frame = ServerFrame::TranscriptOffset(download.position.transcript_offset);
            self.outbox
                .send_payload(self.connection, self.credit, frame, 0);
        }
    }

    /// Returns the entry at `offset`, or the key to read.
    pub fn find_entry(&self, offset: u64) -> Result<Arc<Entry>, CacheKey> {
        let read_entry = self.session.download.read_result.entry.as_ref();
        (read_entry.filter(|entry| entry.contains_offset(offset)))
            .or_else(|| self.cache.get_entry(self.session.thread, offset))
            .cloned()
            .ok_or(CacheKey::Entry(offset))
    }

    /// Returns a non-empty prefix of the bytes `range` of the chunk of `entry`, or the key to read.
    /// They are part of `item`, and nothing outside it is read.
    fn find_bytes(
        &self,
        entry: &Entry,
        item: &Range<usize>,
        range: Range<usize>,
    ) -> Result<Bytes, CacheKey> {
        let number = match &entry.chunk.content {
            Content::Inline(bytes) => return Ok(bytes.slice(range)),
            Content::Pieces(number) => *number,
        };
        let block_bytes = BLOCK_PIECE_COUNT * self.config.piece_bytes;
        let start = range.start - (range.start - item.start) % block_bytes;
        let end = item.end.min(start + block_bytes);
        let key = CacheKey::Block { number, start, end };
        let block = match &self.session.download.read_result.block {
            Some((read_key, bytes)) if *read_key == key => bytes,
            _ => self.cache.get_block(self.session.thread, key).ok_or(key)?,
        };
        Ok(block.slice(range.start - start..range.end.min(end) - start))
    }

    /// Returns whether the transcript of `entry` is large enough to travel by itself.
    pub fn is_separated(&self, entry: &Entry) -> bool {
        entry.chunk.byte_count - entry.chunk.files_bytes
            >= self.config.min_separate_transcript_bytes
    }

    /// Sends the next frame of the item of `entry` in `stream`. Returns the size of that work, or the
    /// key to read first.
    pub fn send_next_frame(&mut self, stream: Stream, entry: &Entry) -> Result<usize, CacheKey> {
        let (chunk, is_separated) = (&entry.chunk, self.is_separated(entry));
        let is_files_first = self.session.download.delivery == Delivery::FilesFirst;
        let range = match stream {
            Stream::Entries if is_separated && is_files_first => 0..chunk.files_bytes,
            Stream::Transcripts if is_separated => chunk.files_bytes..chunk.byte_count,
            Stream::Transcripts => {
                self.skip_transcripts(entry.end.offset);
                return Ok(ENTRY_OVERHEAD_BYTES);
            }
            _ => 0..chunk.byte_count,
        };
        let id = entry.compute_item_id(&range);
        let sent = self.session.download.position.partial_items[stream as usize];
        let sent_bytes = if sent.id == id {
            (sent.byte_count as usize).min(range.len().saturating_sub(1))
        } else {
            0
        };
        let start = range.start + sent_bytes;
        // The two parts of a large chunk are cut alike in every stream, so a relay receives each once.
        let part = match is_separated && chunk.byte_count > self.config.piece_bytes {
            true if start < chunk.files_bytes => 0..chunk.files_bytes,
            true => chunk.files_bytes..chunk.byte_count,
            false => range.clone(),
        };
        let end = part
            .end
            .min(start + self.outbox.get_piece_bytes(self.credit));
        let bytes = self.find_bytes(entry, &part, start..end)?;
        let byte_count = bytes.len();
        let (content, inline_bytes) = if byte_count == range.len() {
            (ItemContent::Inline(bytes), byte_count)
        } else {
            let [start, end] = [sent_bytes, sent_bytes + byte_count].map(|count| PartialItem {
                id,
                byte_count: count as u32,
            });
            self.session.download.position.partial_items[stream as usize] = end;
            let frame = ServerFrame::Piece {
                stream,
                start,
                bytes,
            };
            self.outbox
                .send_payload(self.connection, self.credit, frame, byte_count);
            (ItemContent::Pieces(id), 0)
        };
        if start + byte_count == range.end {
            let header = self.finish_item(
                stream,
                entry,
                chunk.has_transcript && range.end == chunk.byte_count,
            );
            let frame = ServerFrame::Item { header, content };
            self.outbox
                .send_payload(self.connection, self.credit, frame, inline_bytes);
            if stream == Stream::Requested {
                self.finish_request();
            }
        }
        Ok(byte_count + ENTRY_OVERHEAD_BYTES)
    }

    /// Advances `stream` past `entry`, and returns the header of that item.
    fn finish_item(&mut self, stream: Stream, entry: &Entry, is_whole: bool) -> ItemHeader {
        let (download, end) = (&mut self.session.download, entry.end);
        download.position.partial_items[stream as usize] = PartialItem::default();
        download.read_result = ReadResult::default();
        match stream {
            Stream::Redactions => {
                download.position.redaction_offset = end.offset;
                ItemHeader::Redactions {
                    end,
                    uploaders: entry.uploaders.clone(),
                }
            }
            Stream::Requested => {
                let requested = &mut download.requested_entries;
                while (requested.pop_front_if(|offsets| offsets.end <= end.offset)).is_some() {}
                if let Some(offsets) = requested.front_mut() {
                    offsets.start = offsets.start.max(end.offset);
                }
                ItemHeader::Requested {
                    end,
                    uploaders: entry.uploaders.clone(),
                }
            }
            Stream::Entries => {
                download.advance_entries(entry.start.offset..end.offset, is_whole);
                entry.to_item_header(!self.get_missing_offsets(stream).is_empty())
            }
            Stream::Transcripts => {
                download.position.transcript_offset = end.offset;
                ItemHeader::Transcript {
                    first_id: entry.ranges[0].get_first_id(),
                    end_offset: end.offset,
                    has_more: !self.get_missing_offsets(stream).is_empty(),
                }
            }
        }
    }

    /// Ends the request for deltas if all its entries are sent.
    pub fn finish_request(&mut self) {
        if self.session.download.requested_entries.is_empty() {
            self.session.download.has_request = false;
            self.outbox
                .send_frame(self.connection, ServerFrame::ReadFinished);
        }
    }
}
