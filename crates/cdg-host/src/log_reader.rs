//! Reads a thread's log inside a job.
//!
//! A backup that ran beside a join can restore small entries together with a later entry that
//! encloses them. So an entry may start before the previous one ends.

use std::ops::Range;

use bytes::Bytes;
use cdg_delta::limits::{MAX_CHUNK_BYTES, check_limit};
use cdg_delta::{Chunk, DecodeError, Run, TextRange};
use cdg_wire::slicing::{RunCollector, decode_available_runs};
use cdg_wire::{Cursor, DeltaRange, ShardId, ThreadName};

use super::archive::actor_order::decode_order;
use super::archive::pointer::{find_object_number, parse_item_number};
use super::archive::reads::read_object_range;
use super::entry::{Content, Entry, ItemNumber};
use super::keys::{ThreadKey, build_piece_key};
use super::redaction_records::Redactions;
use crate::store::{ReadError, ShardReader};

/// A search reads entries in pages of this size.
const SEARCH_PAGE_BYTES: usize = 64 << 10;

pub(super) struct LogReader<'a> {
    pub reader: &'a mut dyn ShardReader,
    pub shard: ShardId,
    pub name: ThreadName,
    /// Those that were committed when the job was spawned.
    pub redactions: Redactions,
}

/// As [`read_thread_chunks`], but with the text that the rewrite of a redaction has not reached.
pub fn read_stored_chunks(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<Vec<Chunk>, ReadError> {
    LogReader::new(reader, shard, thread).read_all_chunks()
}

impl<'a> LogReader<'a> {
    pub fn new(reader: &'a mut dyn ShardReader, shard: ShardId, name: &ThreadName) -> Self {
        Self {
            reader,
            shard,
            name: name.clone(),
            redactions: Redactions::default(),
        }
    }

    pub(super) fn read_all_chunks(&mut self) -> Result<Vec<Chunk>, ReadError> {
        let entries = self.read_entries(0, usize::MAX)?;
        entries.iter().map(|entry| self.read_chunk(entry)).collect()
    }

    /// Visits the keys in `start..end`, until `visit` returns false or fails.
    pub fn scan_keys(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], Bytes) -> Result<bool, DecodeError>,
    ) -> Result<(), ReadError> {
        let mut result = Ok(true);
        self.reader
            .scan(self.shard, start, end, &mut |key, value| {
                result = visit(key, value);
                result == Ok(true)
            })?;
        Ok(result.map(drop)?)
    }

    /// Visits the stored entries from the one that contains `offset`, until `visit` returns false.
    pub fn scan_entries(
        &mut self,
        mut offset: u64,
        mut visit: impl FnMut(Entry) -> bool,
    ) -> Result<(), ReadError> {
        let start = ThreadKey::Entry.build(&self.name, offset.saturating_add(1));
        let end = ThreadKey::Entry.build(&self.name, u64::MAX);
        self.scan_keys(&start, &end, |_, value| {
            let entry = Entry::decode(&value)?;
            if !entry.contains_offset(offset) {
                return Err(DecodeError::Invalid("the thread log has a gap"));
            }
            offset = entry.end.offset;
            Ok(visit(entry))
        })
    }

    /// Reads the stored entries from the one that contains `offset`, until they reach `max_bytes`.
    pub fn read_entries(&mut self, offset: u64, max_bytes: usize) -> Result<Vec<Entry>, ReadError> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        self.scan_entries(offset, |entry| {
            byte_count += entry.get_memory_bytes();
            entries.push(entry);
            byte_count < max_bytes
        })?;
        Ok(entries)
    }

    /// Reads the entry that contains the committed `offset`.
    pub fn read_entry(&mut self, offset: u64) -> Result<Entry, ReadError> {
        let entry = self.read_entries(offset, 0)?.pop();
        entry.ok_or_else(|| {
            ReadError(format!(
                "the log of thread {} lacks offset {offset}",
                self.name
            ))
        })
    }

    /// Reads the bytes `range` of a chunk that is stored in pieces or in an object, unless some are absent.
    pub fn read_pieces(
        &mut self,
        number: ItemNumber,
        range: Range<usize>,
    ) -> Result<Option<Bytes>, ReadError> {
        check_limit("chunk size in bytes", range.end, MAX_CHUNK_BYTES)?;
        if let Some((object_number, offset)) = parse_item_number(number) {
            let range = offset + range.start..offset + range.end;
            return read_object_range(self.reader, self.shard, &self.name, object_number, range);
        }
        let start = build_piece_key(&self.name, number, range.start as u32 + 1);
        let end = build_piece_key(&self.name, number, u32::MAX);
        let mut output = Vec::with_capacity(range.len());
        self.scan_keys(&start, &end, |key, piece| {
            let piece_end = u32::from_be_bytes(*key.last_chunk().ok_or(DecodeError::Truncated)?);
            let unread_bytes = (piece_end as usize).saturating_sub(range.start + output.len());
            let Some(skipped_bytes) = piece.len().checked_sub(unread_bytes) else {
                return Ok(false);
            };
            let byte_count = unread_bytes.min(range.len() - output.len());
            output.extend_from_slice(&piece[skipped_bytes..][..byte_count]);
            Ok(output.len() < range.len())
        })?;
        Ok((output.len() == range.len()).then(|| output.into()))
    }

    /// Reads the chunk of `entry` as it is stored, which may be with redacted text.
    pub fn read_stored_chunk(&mut self, entry: &Entry) -> Result<Chunk, ReadError> {
        let bytes = match entry.chunk.content {
            Content::Inline(ref bytes) => Some(bytes.clone()),
            Content::Pieces(number) => self.read_pieces(number, 0..entry.chunk.byte_count)?,
        };
        Ok(Chunk::from_bytes(bytes.ok_or(DecodeError::Truncated)?)?)
    }

    /// Returns the chunk of `entry` if it holds text that a redaction erases, with that text erased.
    pub fn redact_entry(&mut self, entry: &Entry) -> Result<Option<Chunk>, ReadError> {
        match &self.redactions.list_pending_ranges(&entry.ranges)[..] {
            [] => Ok(None),
            ranges => Ok(self.read_stored_chunk(entry)?.redact(ranges)?),
        }
    }

    /// Reads the chunk of `entry`, with all redactions applied.
    pub fn read_chunk(&mut self, entry: &Entry) -> Result<Chunk, ReadError> {
        self.redact_entry(entry)?
            .map_or_else(|| self.read_stored_chunk(entry), Ok)
    }

    /// Reads the ranges of the entry of redactions at `offset`.
    pub fn read_redacted_ranges(&mut self, offset: u64) -> Result<Vec<TextRange>, ReadError> {
        let entry = self.read_entry(offset)?;
        let headers = self.read_stored_chunk(&entry)?.decode_structure()?;
        let operations = headers.iter().map(|header| &header.operation);
        Ok(operations
            .flat_map(|operation| operation.list_redacted_ranges())
            .copied()
            .collect())
    }

    /// Applies every redaction of the log to `runs`, which come from a client.
    pub fn redact_runs(&mut self, runs: &mut [Run]) -> Result<(), ReadError> {
        let ranges = self.read_all_redacted_ranges()?;
        for run in runs {
            run.redact(select_ranges(&ranges, run));
        }
        Ok(())
    }

    /// Reads the ranges of every redaction of the log, in ascending order.
    pub fn read_all_redacted_ranges(&mut self) -> Result<Vec<TextRange>, ReadError> {
        let mut ranges = Vec::new();
        for &offset in self.redactions.clone().list_offsets() {
            ranges.extend(self.read_redacted_ranges(offset)?);
        }
        ranges.sort_unstable();
        Ok(ranges)
    }

    /// Visits, in log order, the entries that hold deltas of `locator`, until `visit` returns false.
    pub fn find_entries(
        &mut self,
        locator: &Locator,
        mut visit: impl FnMut(&mut Self, Entry) -> Result<bool, ReadError>,
    ) -> Result<(), ReadError> {
        let mut sample_offsets = locator.sample_offsets.iter().copied().peekable();
        let (mut next_offset, mut max_position) = (None, 0);
        while let Some(offset) = next_offset.take().or(sample_offsets.peek().copied()) {
            let entries = self.read_entries(offset, SEARCH_PAGE_BYTES)?;
            if entries.is_empty() {
                break;
            }
            for entry in entries {
                while sample_offsets
                    .next_if(|&offset| offset < entry.end.offset)
                    .is_some()
                {
                    max_position = entry.end_position + Locator::SAMPLE_INTERVAL_BYTES;
                }
                next_offset = (entry.end_position <= max_position).then_some(entry.end.offset);
                if locator.overlaps(&entry.ranges) && !visit(self, entry)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Reads the deltas of `locator`, unless the log lacks some or all but the last entry's exceed
    /// `max_bytes`. Also returns whether all of them have their transcripts.
    pub fn read_runs(
        &mut self,
        locator: &Locator,
        max_bytes: usize,
    ) -> Result<Option<(Vec<Run>, bool)>, ReadError> {
        let (mut collector, mut has_transcripts) = (RunCollector::new(&locator.ranges), true);
        self.find_entries(locator, |log, entry| {
            has_transcripts &= entry.chunk.has_transcript;
            let runs = decode_available_runs(&log.read_chunk(&entry)?)?;
            Ok(collector.add_runs(&runs).is_ok()
                && collector.get_missing_id().is_some()
                && collector.decoded_bytes <= max_bytes)
        })?;
        let is_complete = collector.get_missing_id().is_none();
        Ok(is_complete.then_some((collector.runs, has_transcripts)))
    }

    /// Returns whether `cursor` is a prefix of the log.
    pub fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool, ReadError> {
        let Some(last_offset) = cursor.offset.checked_sub(1) else {
            return Ok(cursor == Cursor::default());
        };
        let Some(entry) = self.read_entries(last_offset, 0)?.pop() else {
            return Ok(false);
        };
        if entry.end.offset == cursor.offset {
            return Ok(entry.end == cursor);
        }
        let mut prefix = entry.start;
        for mut range in self.read_delta_order(entry)? {
            range.end =
                range.start + range.get_delta_count().min(cursor.offset - prefix.offset) as u32;
            prefix = prefix.add_ranges([range]);
        }
        Ok(prefix == cursor)
    }

    /// Returns the deltas of `entry` in log order.
    fn read_delta_order(&mut self, mut entry: Entry) -> Result<Vec<DeltaRange>, ReadError> {
        if let [range] = entry.ranges[..] {
            return Ok(vec![range]);
        }
        let order_key = ThreadKey::ActorOrder.build(&self.name, entry.end.offset);
        if find_object_number(&entry).is_some()
            && let Some(record) = self.reader.get(self.shard, &order_key)?
        {
            return Ok(decode_order(&entry.ranges, &record)?);
        }
        entry.chunk = entry.chunk.to_files_part();
        let headers = self.read_stored_chunk(&entry)?.decode_structure()?;
        Ok(headers.iter().map(DeltaRange::from).collect())
    }
}

/// Returns those of the sorted `ranges` that name a delta of `run`.
pub(super) fn select_ranges<'a>(ranges: &'a [TextRange], run: &Run) -> &'a [TextRange] {
    let start = ranges.partition_point(|range| range.delta < run.header.id);
    &ranges[start..ranges.partition_point(|range| range.delta <= run.header.get_last_id())]
}

/// What a job needs of the index to find the entries that hold some deltas.
pub struct Locator {
    /// In ascending order.
    pub ranges: Vec<DeltaRange>,
    /// In ascending order. Each of those entries ends at most [`Self::SAMPLE_INTERVAL_BYTES`] after
    /// the entry at one of these offsets.
    pub sample_offsets: Vec<u64>,
}

impl Locator {
    pub const SAMPLE_INTERVAL_BYTES: u64 = 32 << 10;

    pub fn overlaps(&self, ranges: &[DeltaRange]) -> bool {
        ranges.iter().any(|range| {
            let index = (self.ranges)
                .partition_point(|own| (own.actor, own.end) <= (range.actor, range.start));
            self.ranges
                .get(index)
                .is_some_and(|own| own.intersect(range).is_some())
        })
    }
}
