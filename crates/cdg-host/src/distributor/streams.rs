//! What one session downloads next. A session that is behind is only a position in the log, so a slow
//! reader costs its credit window and no more.
//!
//! The client applies the same rule as [`Download::advance_entries`], so whole entries advance
//! the transcript stream without a frame of their own.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_wire::{Delivery, ItemContent, ItemHeader, PartialItem, Restoration, ServerFrame, Stream};

use super::block_tracker::{BlockLocation, BlockTracker};
use super::cache::{BLOCK_PIECE_COUNT, Cache, CacheKey};
use super::credit::CreditPool;
use super::download_state::{Download, OwnRange, ReadResult};
use crate::ConnectionId;
use crate::config::HostConfig;
use crate::entry::{Content, ENTRY_OVERHEAD_BYTES, Entry};
use crate::outbox::Outbox;
use crate::restorations::Restorations;
use crate::shard_host::Thread;

/// A download, with the state that sending it needs.
pub(super) struct DownloadContext<'a> {
    pub connection: ConnectionId,
    pub download: &'a mut Download,
    pub thread: &'a Thread,
    pub outbox: &'a mut Outbox,
    pub credits: &'a mut CreditPool,
    pub cache: &'a Cache,
    pub tracker: &'a mut BlockTracker,
    pub config: &'a HostConfig,
    /// The last block that this session has reached before all others.
    pub untracked_block: Option<(Stream, BlockLocation)>,
}

impl DownloadContext<'_> {
    pub fn has_credit(&self, stream: Stream) -> bool {
        match stream {
            Stream::Transcripts => self.credits.has_credit(&self.download.credit),
            _ => self.credits.has_reserved_credit(&self.download.credit),
        }
    }

    /// Sends `frame`, whose payload has `byte_count` bytes.
    pub fn send_payload(&mut self, frame: ServerFrame, byte_count: usize) {
        let credit = &mut self.download.credit;
        self.credits
            .send_payload(self.outbox, self.connection, credit, frame, byte_count);
    }

    /// Advances `stream` past the session's own entry at `offset`, and returns whether there is one.
    pub fn skip_own_range(&mut self, stream: Stream, offset: u64) -> bool {
        let download = &mut self.download;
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
        self.download.position.transcript_offset = end_offset;
        self.download.has_skipped_transcripts = true;
    }

    /// Tells the client how far the transcript stream has advanced without items.
    pub fn report_skipped_transcripts(&mut self) {
        let download = &mut self.download;
        if std::mem::take(&mut download.has_skipped_transcripts) {
            let frame = ServerFrame::TranscriptOffset(download.position.transcript_offset);
            self.send_payload(frame, 0);
        }
    }

    /// Returns the entry at `offset`, or the key to read.
    pub fn find_entry(&self, offset: u64) -> Result<Arc<Entry>, CacheKey> {
        let read_entry = self.download.read_result.entry.as_ref();
        (read_entry.filter(|entry| entry.contains_offset(offset)))
            .or_else(|| self.cache.get_entry(self.download.thread, offset))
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
        let block = match &self.download.read_result.block {
            Some((read_key, bytes)) if *read_key == key => bytes,
            _ => self.cache.get_block(self.download.thread, key).ok_or(key)?,
        };
        Ok(block.slice(range.start - start..range.end.min(end) - start))
    }

    /// Returns the payload of one frame, which starts at `start` in the bytes `item` of the chunk.
    fn find_piece(
        &self,
        entry: &Entry,
        item: &Range<usize>,
        start: usize,
    ) -> Result<Bytes, CacheKey> {
        let chunk = &entry.chunk;
        // The two parts of a large chunk are cut alike in every stream, so a relay receives each once.
        let part = match self.is_separated(entry) && chunk.byte_count > self.config.piece_bytes {
            true if start < chunk.files_bytes => 0..chunk.files_bytes,
            true => chunk.files_bytes..chunk.byte_count,
            false => item.clone(),
        };
        let end = part
            .end
            .min(start + self.credits.get_piece_bytes(&self.download.credit));
        self.find_bytes(entry, &part, start..end)
    }

    /// Returns whether the transcript of `entry` is large enough to travel by itself.
    pub fn is_separated(&self, entry: &Entry) -> bool {
        entry.is_separated(self.config.min_separate_transcript_bytes)
    }

    /// Sends the next frame of the item of `entry` in `stream`. Returns the size of that work, or the
    /// key to read first.
    pub fn send_next_frame(&mut self, stream: Stream, entry: &Entry) -> Result<usize, CacheKey> {
        let (chunk, is_separated) = (&entry.chunk, self.is_separated(entry));
        let is_files_first = self.download.delivery == Delivery::FilesFirst;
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
        let sent = self.download.position.partial_items[stream as usize];
        let sent_bytes = if sent.id == id {
            (sent.byte_count as usize).min(range.len().saturating_sub(1))
        } else {
            0
        };
        let start = range.start + sent_bytes;
        let (sent, bytes) = match self.send_block_reference(stream, entry, start)? {
            Some(block) => (block, Bytes::new()),
            None => {
                let bytes = self.find_piece(entry, &range, start)?;
                (start..start + bytes.len(), bytes)
            }
        };
        let byte_count = bytes.len();
        let (content, inline_bytes) = if sent == range {
            (ItemContent::Inline(bytes), byte_count)
        } else {
            let [start, end] = [sent.start, sent.end].map(|offset| PartialItem {
                id,
                byte_count: (offset - range.start) as u32,
            });
            self.download.position.partial_items[stream as usize] = end;
            let frame = ServerFrame::Piece {
                stream,
                start,
                bytes,
            };
            self.send_payload(frame, byte_count);
            (ItemContent::Pieces(id), 0)
        };
        if sent.end == range.end {
            let header = self.finish_item(
                stream,
                entry,
                chunk.has_transcript && range.end == chunk.byte_count,
            );
            let frame = ServerFrame::Item { header, content };
            self.send_payload(frame, inline_bytes);
            if stream == Stream::Requested {
                self.finish_request();
            }
        }
        Ok(byte_count + ENTRY_OVERHEAD_BYTES)
    }

    /// Advances `stream` past `entry`, and returns the header of that item.
    fn finish_item(&mut self, stream: Stream, entry: &Entry, is_whole: bool) -> ItemHeader {
        let (download, end) = (&mut self.download, entry.end);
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
                entry.to_item_header(!download.get_missing_offsets(self.thread, stream).is_empty())
            }
            Stream::Transcripts => {
                download.position.transcript_offset = end.offset;
                ItemHeader::Transcript {
                    first_id: entry.ranges[0].get_first_id(),
                    end_offset: end.offset,
                    has_more: !download.get_missing_offsets(self.thread, stream).is_empty(),
                }
            }
        }
    }

    /// Ends the request for deltas if all its entries are sent.
    pub fn finish_request(&mut self) {
        if self.download.requested_entries.is_empty() {
            self.download.has_request = false;
            self.outbox
                .send_frame(self.connection, ServerFrame::ReadFinished);
        }
    }

    /// Tells the session what restores have changed in the log.
    pub fn send_restore_records(&mut self) {
        if self.download.has_write_role
            && let Some(frame) = self.thread.list_missing_transcripts(|_, _| true)
        {
            self.outbox.send_frame(self.connection, frame);
        }
        let Restorations { records, hash } = &self.thread.restorations;
        let known_hash = &mut self.download.position.restoration_hash;
        if std::mem::replace(known_hash, *hash) != *hash {
            let frame = ServerFrame::Restorations {
                end_offset: self.thread.index.committed.offset,
                hash: *hash,
                records: records.values().cloned().collect(),
            };
            self.outbox.send_frame(self.connection, frame);
        }
    }

    /// Sends the `records` of the entries before `end_offset` that a backfill has changed.
    pub fn send_changed_restorations(&mut self, end_offset: u64, records: Vec<Restoration>) {
        let hash = Restoration::UNKNOWN_HASH;
        self.download.position.restoration_hash = hash;
        let frame = ServerFrame::Restorations {
            end_offset,
            hash,
            records,
        };
        self.outbox.send_frame(self.connection, frame);
    }
}
