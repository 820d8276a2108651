//! The entries and blocks of large chunks that downloads share, and the reads that fetch them.
//!
//! Everything here has its thread's committed redactions applied. A new redaction drops the thread's
//! part of the cache, and the results of the reads that were running.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use bytes::Bytes;
use cdg_wire::blocks::{BlockKey, SealedBlock};
use cdg_wire::{DeltaRange, MAX_PIECE_BYTES};
use rustc_hash::FxHashSet;

use super::block_tracker::BlockLocation;
use crate::ThreadId;
use crate::archive::pointer::find_object_number;
use crate::entry::{Content, ENTRY_OVERHEAD_BYTES, Entry, ItemNumber, is_joinable};
use crate::log_reader::LogReader;
use crate::store::ReadError;

/// One read fetches this many pieces, or entries of that size.
pub(super) const BLOCK_PIECE_COUNT: usize = 4;
/// [`Cache::find_entries`] runs on the node's thread, and searches at most this many entries.
const MAX_SEARCHED_ENTRY_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CacheKey {
    /// The entry that contains this offset. In the cache, it is the entry's last offset.
    Entry(u64),
    /// The bytes `start..end` of a chunk that is stored in pieces.
    Block {
        number: ItemNumber,
        start: usize,
        end: usize,
    },
    /// An encrypted block, for the clients' caches.
    Sealed(BlockLocation),
}

#[derive(Clone)]
pub(crate) enum CacheValue {
    Entry(Arc<Entry>),
    Block(CacheKey, Bytes),
    Sealed(BlockLocation, SealedBlock, BlockKey),
}

impl CacheValue {
    fn get_key(&self) -> CacheKey {
        match self {
            Self::Entry(entry) => CacheKey::Entry(entry.end.offset - 1),
            Self::Block(key, _) => *key,
            Self::Sealed(location, ..) => CacheKey::Sealed(*location),
        }
    }

    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Entry(entry) => entry.get_memory_bytes(),
            Self::Block(_, bytes) => bytes.len() + ENTRY_OVERHEAD_BYTES,
            Self::Sealed(_, block, _) => block.get_ciphertext().len() + ENTRY_OVERHEAD_BYTES,
        }
    }
}

/// Evicts in insertion order, because the downloads of a storm advance together.
pub(super) struct Cache {
    /// Each with its key in `order`.
    values: BTreeMap<(ThreadId, CacheKey), (CacheValue, u64)>,
    order: BTreeMap<u64, (ThreadId, CacheKey)>,
    byte_count: usize,
    max_bytes: usize,
}

impl Cache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            values: BTreeMap::new(),
            order: BTreeMap::new(),
            byte_count: 0,
            max_bytes,
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_entry(&self, thread: ThreadId, offset: u64) -> Option<&Arc<Entry>> {
        match self
            .values
            .range((thread, CacheKey::Entry(offset))..)
            .next()?
        {
            ((id, _), (CacheValue::Entry(entry), _))
                if *id == thread && entry.contains_offset(offset) =>
            {
                Some(entry)
            }
            _ => None,
        }
    }

    /// Returns the offsets of the latest cached entries before `end_offset` that have a transcript and start
    /// with the first delta of one of `ranges`.
    pub fn find_entries(
        &self,
        thread: ThreadId,
        end_offset: u64,
        ranges: &[DeltaRange],
    ) -> Vec<Range<u64>> {
        let first_ids = FxHashSet::from_iter(ranges.iter().map(|range| range.get_first_id()));
        let [start, end] = [0, end_offset].map(|offset| (thread, CacheKey::Entry(offset)));
        let values = (self.values.range(start..end).rev()).take(MAX_SEARCHED_ENTRY_COUNT);
        let mut offsets = Vec::from_iter(values.filter_map(|(_, (value, _))| match value {
            CacheValue::Entry(entry)
                if entry.chunk.has_transcript
                    && first_ids.contains(&entry.ranges.first()?.get_first_id()) =>
            {
                Some(entry.start.offset..entry.end.offset)
            }
            _ => None,
        }));
        offsets.reverse();
        offsets
    }

    pub fn get_block(&self, thread: ThreadId, key: CacheKey) -> Option<&Bytes> {
        match self.values.get(&(thread, key))? {
            (CacheValue::Block(_, bytes), _) => Some(bytes),
            _ => None,
        }
    }

    pub fn get_value(&self, thread: ThreadId, key: CacheKey) -> Option<&CacheValue> {
        self.values.get(&(thread, key)).map(|(value, _)| value)
    }

    pub fn insert_value(&mut self, thread: ThreadId, value: CacheValue) {
        let key = (thread, value.get_key());
        self.remove_values(key..=key, |_| true);
        let sequence = self
            .order
            .last_key_value()
            .map_or(0, |(sequence, _)| sequence + 1);
        self.byte_count += value.get_memory_bytes();
        self.order.insert(sequence, key);
        self.values.insert(key, (value, sequence));
        while self.byte_count > self.max_bytes
            && let Some((_, &oldest)) = self.order.first_key_value()
        {
            self.remove_values(oldest..=oldest, |_| true);
        }
    }

    pub fn remove_thread(&mut self, thread: ThreadId) {
        self.remove_values(
            (thread, CacheKey::Entry(0))..(thread + 1, CacheKey::Entry(0)),
            |_| true,
        );
    }

    /// Removes the entries in `offsets` that are small enough to be joined.
    pub fn remove_small_entries(&mut self, thread: ThreadId, offsets: Range<u64>) {
        let [start, end] = [offsets.start, offsets.end.max(offsets.start)]
            .map(|offset| (thread, CacheKey::Entry(offset)));
        self.remove_values(
            start..end,
            |value| matches!(value, CacheValue::Entry(entry) if is_joinable(entry)),
        );
    }

    fn remove_values(
        &mut self,
        keys: impl RangeBounds<(ThreadId, CacheKey)>,
        is_selected: impl Fn(&CacheValue) -> bool,
    ) {
        for (_, (value, sequence)) in self
            .values
            .extract_if(keys, |_, (value, _)| is_selected(value))
        {
            self.byte_count -= value.get_memory_bytes();
            self.order.remove(&sequence);
        }
    }
}

/// Reads the entry at `offset`, and the following entries up to `max_bytes`. Returns nothing if the
/// applied log lacks it.
pub(super) fn read_entry_values(
    log: &mut LogReader<'_>,
    offset: u64,
    max_bytes: usize,
) -> Result<Vec<CacheValue>, ReadError> {
    let (mut values, mut decoded_bytes) = (Vec::new(), 0);
    for mut entry in log.read_entries(offset, max_bytes)? {
        if decoded_bytes > max_bytes {
            break;
        }
        decoded_bytes += prepare_entry(log, &mut entry)?;
        values.push(CacheValue::Entry(Arc::new(entry)));
    }
    Ok(values)
}

/// Applies the pending redactions to a stored `entry`. Returns the size that this has decoded.
pub(super) fn prepare_entry(
    log: &mut LogReader<'_>,
    entry: &mut Entry,
) -> Result<usize, ReadError> {
    if !log.redactions.list_pending_ranges(&entry.ranges).is_empty() {
        let chunk = log.read_chunk(entry)?;
        entry.chunk = (&chunk).into();
        return Ok(chunk.get_decoded_bytes());
    }
    let mut read_bytes = 0;
    // Otherwise each small chunk of an object would need a job of its own.
    if find_object_number(entry).is_some() && entry.chunk.byte_count <= MAX_PIECE_BYTES {
        entry.chunk.content = Content::Inline(log.read_stored_chunk(entry)?.as_bytes().clone());
        read_bytes = entry.chunk.byte_count;
    }
    if let Content::Inline(bytes) = &mut entry.chunk.content {
        // A slice would retain its whole block or write batch, which the cache does not count.
        *bytes = Bytes::copy_from_slice(bytes);
    }
    Ok(read_bytes)
}
