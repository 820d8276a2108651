//! The committed log of one thread, as stored in its shard.
//!
//! ```text
//! entry = version start end varint(end_position) count (actor start end)* uploaders
//!         redactions chunk
//! ```
//!
//! An entry's key holds its end offset, so the first key above an offset is the entry with that run.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::TARGET_CHUNK_BYTES;
use cdg_delta::{Chunk, DecodeError};
use cdg_graph::DeltaId;

use super::keys::build_entry_key;
use crate::store::{ReadError, ShardReader};
use crate::wire::{
    DeltaRanges, Redactions, ServerFrame, Uploaders, read_ranges, read_shared_bytes, write_ranges,
};
use crate::{Cursor, ShardId, ThreadName};

const FORMAT_VERSION: u8 = 1;
/// The memory that an entry or a frame takes beside its chunk, approximately.
pub(super) const ENTRY_OVERHEAD_BYTES: usize = 256;
/// One scan reads entries until they reach this size.
const READ_AHEAD_BYTES: usize = 64 << 10;

/// Consecutive runs of the log.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub start: Cursor,
    pub end: Cursor,
    /// The total size of the uploads up to `end`. It estimates distances in the log.
    pub end_position: u64,
    pub ranges: DeltaRanges,
    pub uploaders: Uploaders,
    /// All of them are applied to `chunk`.
    pub redactions: Redactions,
    pub chunk: Chunk,
}

impl Entry {
    pub fn contains_offset(&self, offset: u64) -> bool {
        (self.start.offset..self.end.offset).contains(&offset)
    }

    pub fn contains_delta(&self, id: DeltaId) -> bool {
        self.ranges.iter().any(|range| range.contains(id))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.chunk.as_bytes().len() + self.redactions.get_memory_bytes() + ENTRY_OVERHEAD_BYTES
    }

    pub fn to_frame(&self, has_more: bool) -> ServerFrame {
        ServerFrame::Chunk {
            end: self.end,
            has_more,
            uploaders: self.uploaders.clone(),
            redactions: self.redactions.clone(),
            chunk: self.chunk.clone(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output =
            Vec::with_capacity(self.chunk.as_bytes().len() + 16 * self.ranges.len() + 64);
        output.push(FORMAT_VERSION);
        self.start.encode(&mut output);
        self.end.encode(&mut output);
        write_varint(&mut output, self.end_position);
        write_ranges(&mut output, &self.ranges);
        self.uploaders.encode(&mut output);
        self.redactions.encode(&mut output);
        output.extend_from_slice(self.chunk.as_bytes());
        output
    }

    fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        Ok(Self {
            start: Cursor::decode(reader)?,
            end: Cursor::decode(reader)?,
            end_position: reader.read_varint()?,
            ranges: read_ranges(reader)?,
            uploaders: Uploaders::decode(reader)?,
            redactions: Redactions::decode(reader)?,
            chunk: Chunk::from_bytes(read_shared_bytes(reader, bytes))?,
        })
    }
}

/// Reads the chunks of the committed log of `thread`, in order.
pub fn read_thread_chunks(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<Vec<Chunk>, ReadError> {
    let mut chunks = Vec::new();
    ThreadLog::new(shard, thread.clone()).scan_entries(reader, 0, |entry| {
        chunks.push(entry.chunk);
        true
    })?;
    Ok(chunks)
}

/// Reads a log through a cache, so that concurrent downloads share one copy of each entry.
pub(super) struct ThreadLog {
    pub shard: ShardId,
    pub name: ThreadName,
    /// Entries by end offset.
    cache: BTreeMap<u64, Arc<Entry>>,
    cached_bytes: usize,
}

impl ThreadLog {
    pub fn new(shard: ShardId, name: ThreadName) -> Self {
        Self {
            shard,
            name,
            cache: BTreeMap::new(),
            cached_bytes: 0,
        }
    }

    /// Visits the stored entries from the one that contains `offset`, until `visit` returns false.
    pub fn scan_entries(
        &self,
        reader: &mut dyn ShardReader,
        mut offset: u64,
        mut visit: impl FnMut(Entry) -> bool,
    ) -> Result<(), ReadError> {
        let start = build_entry_key(&self.name, offset.saturating_add(1));
        let end = build_entry_key(&self.name, u64::MAX);
        let mut result = Ok(true);
        reader.scan(self.shard, &start, &end, &mut |_, value| {
            result = Entry::decode(&value).and_then(|entry| {
                if !entry.contains_offset(offset) {
                    return Err(DecodeError::Invalid("the thread log has a gap"));
                }
                offset = entry.end.offset;
                Ok(visit(entry))
            });
            result == Ok(true)
        })?;
        Ok(result.map(drop)?)
    }

    /// Returns the entry that contains `offset`, or `None` at or past the end of the log.
    pub fn read_entry(
        &mut self,
        reader: &mut dyn ShardReader,
        offset: u64,
    ) -> Result<Option<Arc<Entry>>, ReadError> {
        if let Some((_, entry)) = self.cache.range(offset.saturating_add(1)..).next()
            && entry.contains_offset(offset)
        {
            return Ok(Some(entry.clone()));
        }
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        self.scan_entries(reader, offset, |entry| {
            byte_count += entry.get_memory_bytes();
            entries.push(Arc::new(entry));
            byte_count < READ_AHEAD_BYTES
        })?;
        self.cached_bytes += byte_count;
        for entry in &entries {
            let replaced = self.cache.insert(entry.end.offset, entry.clone());
            self.cached_bytes -= replaced.map_or(0, |entry| entry.get_memory_bytes());
        }
        Ok(entries.into_iter().next())
    }

    /// Returns a later entry that holds all the runs of `entry`, or else `entry`. A log has such an
    /// overlap if it was restored from a backup that a repack ran beside.
    pub fn find_enclosing_entry(
        &self,
        reader: &mut dyn ShardReader,
        mut entry: Entry,
    ) -> Result<Entry, ReadError> {
        let max_position = entry.end_position + 2 * TARGET_CHUNK_BYTES as u64;
        self.scan_entries(reader, entry.end.offset, |later| {
            let is_near = later.end_position < max_position;
            if later.contains_offset(entry.start.offset) {
                entry = later;
            }
            is_near
        })?;
        Ok(entry)
    }

    /// Returns whether `cursor` is a prefix of the log.
    pub fn contains_cursor(
        &mut self,
        reader: &mut dyn ShardReader,
        cursor: Cursor,
    ) -> Result<bool, ReadError> {
        let Some(last_offset) = cursor.offset.checked_sub(1) else {
            return Ok(cursor == Cursor::default());
        };
        let Some(entry) = self.read_entry(reader, last_offset)? else {
            return Ok(false);
        };
        if entry.end.offset == cursor.offset {
            return Ok(entry.end == cursor);
        }
        let headers = entry.chunk.decode_headers()?;
        let prefix = headers
            .iter()
            .take((cursor.offset - entry.start.offset) as usize);
        Ok(entry.start.append_suffix(Cursor::from_headers(prefix)) == cursor)
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    pub fn clear_cache(&mut self) {
        self.cache.clear();
        self.cached_bytes = 0;
    }
}
