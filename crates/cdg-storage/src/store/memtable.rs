//! The writes since the last checkpoint.
//!
//! A write only appends to a vector. The first reader of a later snapshot sorts it, or else the flush
//! job. Both run outside the node thread.

use std::mem;
use std::ops::Bound;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use imbl::OrdMap;

use crate::key::{KeyRange, KeyRef, ShardId};

/// Bounds the copying that one write can trigger.
const BLOCK_ENTRY_COUNT: usize = 128;
/// The snapshot after this many unread ones sorts at once, which bounds the depth of the recursion.
const MAX_UNREAD_SNAPSHOT_COUNT: usize = 32;
/// The estimated memory of an entry, without its key and value bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A persistent map, so that a snapshot shares it. A value of `None` is a deletion.
pub(super) type SortedEntries = OrdMap<Bytes, Option<Bytes>>;
type SortFunction = Box<dyn FnOnce() -> SortedEntries + Send>;
/// Sorts when it is first read.
pub(super) type LazyEntries = Arc<LazyLock<SortedEntries, SortFunction>>;
pub(super) type MemtableEntry<'a> = (KeyRef<'a>, &'a Option<Bytes>);
pub(super) type MemtableIterator<'a> = Box<dyn Iterator<Item = MemtableEntry<'a>> + 'a>;

struct ShardTable {
    /// The entries of the last snapshot.
    shared: LazyEntries,
    /// The length of the chain of unread snapshots that ends with `shared`, or more.
    unread_count: usize,
    /// Blocks of entries in write order, newer than `shared`.
    unsorted: Vec<Vec<(Bytes, Option<Bytes>)>>,
    /// The total size of the values that a sealed file could hold.
    large_value_bytes: usize,
}

pub(super) struct Memtable {
    /// Increases by one at each checkpoint.
    pub generation: u64,
    /// Indexed by shard ID.
    shards: Vec<ShardTable>,
    sealed_value_bytes: usize,
    byte_count: usize,
}

/// An immutable memtable that readers share with the flush job.
pub(crate) struct FrozenMemtable {
    pub(super) generation: u64,
    /// Indexed by shard ID.
    pub(super) large_value_bytes: Vec<usize>,
    shards: Vec<LazyEntries>,
    byte_count: usize,
}

fn defer_sort(sort: impl FnOnce() -> SortedEntries + Send + 'static) -> LazyEntries {
    Arc::new(LazyLock::new(Box::new(sort)))
}

impl Default for ShardTable {
    fn default() -> Self {
        Self {
            shared: defer_sort(SortedEntries::new),
            unread_count: 0,
            unsorted: Vec::new(),
            large_value_bytes: 0,
        }
    }
}

impl ShardTable {
    fn append_entry(&mut self, key: Bytes, value: Option<Bytes>) {
        match self.unsorted.last_mut() {
            Some(block) if block.len() < BLOCK_ENTRY_COUNT => block.push((key, value)),
            _ => self.unsorted.push(vec![(key, value)]),
        }
    }

    fn share_entries(&mut self) -> LazyEntries {
        if !self.unsorted.is_empty() {
            let is_read = LazyLock::get(&self.shared).is_some();
            self.unread_count = if is_read { 1 } else { self.unread_count + 1 };
            let (earlier, blocks) = (self.shared.clone(), mem::take(&mut self.unsorted));
            self.shared = defer_sort(move || {
                let mut entries = take_entries(earlier);
                entries.extend(blocks.into_iter().flatten());
                entries
            });
        }
        if self.unread_count > MAX_UNREAD_SNAPSHOT_COUNT {
            LazyLock::force(&self.shared);
        }
        self.shared.clone()
    }
}

/// Unless a snapshot still has `entries`, the result shares no node, so that an insertion copies none.
fn take_entries(entries: LazyEntries) -> SortedEntries {
    SortedEntries::clone(&entries)
}

impl Memtable {
    pub fn new(generation: u64, sealed_value_bytes: usize) -> Self {
        Self {
            generation,
            shards: Vec::new(),
            sealed_value_bytes,
            byte_count: 0,
        }
    }

    /// Returns the estimated memory of all writes, including those that were overwritten.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn insert(&mut self, shard: ShardId, key: Bytes, value: Option<Bytes>) {
        let value_bytes = value.as_ref().map_or(0, Bytes::len);
        self.byte_count += ENTRY_OVERHEAD_BYTES + key.len() + value_bytes;
        let index = shard as usize;
        if index >= self.shards.len() {
            self.shards.resize_with(index + 1, ShardTable::default);
        }
        if value_bytes >= self.sealed_value_bytes {
            self.shards[index].large_value_bytes += value_bytes;
        }
        self.shards[index].append_entry(key, value);
    }

    /// Removes the entries in `range`, which lies within one shard.
    pub fn remove_range(&mut self, range: KeyRange<'_>) {
        let shard = range.start.shard;
        let Some(table) = self.shards.get_mut(shard as usize) else {
            return;
        };
        let mut entries = take_entries(table.share_entries());
        table.shared = defer_sort(SortedEntries::new);
        let bounds = (Bound::Included(range.start.bytes), Bound::Unbounded);
        while let Some((key, _)) = entries.range::<_, [u8]>(bounds).next()
            && KeyRef::new(shard, key) < range.end
        {
            entries.remove(&key.clone());
        }
        (table.shared, table.unread_count) = (defer_sort(move || entries), 0);
    }

    pub fn share_entries(&mut self, shard: ShardId) -> LazyEntries {
        let table = self.shards.get_mut(shard as usize);
        table.map_or_else(|| defer_sort(SortedEntries::new), ShardTable::share_entries)
    }

    /// Returns the current entries, and starts the next generation.
    pub fn freeze(&mut self) -> FrozenMemtable {
        let memtable = mem::replace(
            self,
            Self::new(self.generation + 1, self.sealed_value_bytes),
        );
        let share_entries = |mut table: ShardTable| table.share_entries();
        FrozenMemtable {
            generation: memtable.generation,
            large_value_bytes: memtable
                .shards
                .iter()
                .map(|table| table.large_value_bytes)
                .collect(),
            shards: memtable.shards.into_iter().map(share_entries).collect(),
            byte_count: memtable.byte_count,
        }
    }
}

impl FrozenMemtable {
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Iterates from the start of `range` to the end of its last shard.
    pub(super) fn iterate_range<'a>(&'a self, range: KeyRange<'a>) -> MemtableIterator<'a> {
        let starts = (range.start.shard..self.shards.len() as ShardId)
            .map(move |shard| KeyRef::new(shard, &[]).max(range.start))
            .take_while(move |start| *start < range.end);
        Box::new(starts.flat_map(|start| iterate_shard(&self.shards[start.shard as usize], start)))
    }
}

/// Iterates from `start` to the end of its shard.
pub(super) fn iterate_shard<'a>(
    entries: &'a SortedEntries,
    start: KeyRef<'_>,
) -> impl Iterator<Item = MemtableEntry<'a>> + use<'a> {
    let shard = start.shard;
    entries
        .range::<_, [u8]>((Bound::Included(start.bytes), Bound::Unbounded))
        .map(move |(key, value)| (KeyRef::new(shard, key), value))
}
