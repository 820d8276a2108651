//! The writes since the last checkpoint.
//!
//! A write only appends to a vector. Sorting waits for the first read of the shard, or for the
//! flush job. Followers rarely read, so most sorting happens outside the node thread. A shard that
//! has been read will probably be read again, and sorts each block of writes when it is full.

use std::mem;
use std::ops::Bound;
use std::sync::LazyLock;

use bytes::Bytes;
use imbl::OrdMap;

use crate::key::{KeyRange, KeyRef, ShardId};

/// Bounds the copying or sorting that one write can trigger.
const BLOCK_ENTRY_COUNT: usize = 128;
/// The estimated memory of an entry, without its key and value bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A persistent map, so that a snapshot shares it. A value of `None` is a deletion.
pub(super) type SortedEntries = OrdMap<Bytes, Option<Bytes>>;
type SortFunction = Box<dyn FnOnce() -> SortedEntries + Send>;
pub(super) type MemtableEntry<'a> = (KeyRef<'a>, &'a Option<Bytes>);
pub(super) type MemtableIterator<'a> = Box<dyn Iterator<Item = MemtableEntry<'a>> + 'a>;

#[derive(Default)]
struct ShardTable {
    sorted: SortedEntries,
    /// Blocks of entries in write order, newer than `sorted`.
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
    shards: Vec<LazyLock<SortedEntries, SortFunction>>,
    byte_count: usize,
}

impl ShardTable {
    fn append_entry(&mut self, key: Bytes, value: Option<Bytes>) {
        let is_full = |block: &Vec<_>| block.len() == BLOCK_ENTRY_COUNT;
        if self.unsorted.last().is_none_or(is_full) {
            if !self.sorted.is_empty() {
                self.sort_entries();
            }
            self.unsorted.push(Vec::with_capacity(BLOCK_ENTRY_COUNT));
        }
        let block = self.unsorted.last_mut().expect("a block has room");
        block.push((key, value));
    }

    fn sort_entries(&mut self) -> &mut SortedEntries {
        self.sorted.extend(self.unsorted.drain(..).flatten());
        &mut self.sorted
    }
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
        let entries = table.sort_entries();
        let bounds = (Bound::Included(range.start.bytes), Bound::Unbounded);
        while let Some((key, _)) = entries.range::<_, [u8]>(bounds).next()
            && KeyRef::new(shard, key) < range.end
        {
            entries.remove(&key.clone());
        }
    }

    pub fn clone_entries(&mut self, shard: ShardId) -> SortedEntries {
        let table = self.shards.get_mut(shard as usize);
        table.map_or_else(SortedEntries::new, |table| table.sort_entries().clone())
    }

    /// Returns the current entries, and starts the next generation.
    pub fn freeze(&mut self) -> FrozenMemtable {
        let memtable = mem::replace(
            self,
            Self::new(self.generation + 1, self.sealed_value_bytes),
        );
        let defer_sort = |mut table: ShardTable| {
            LazyLock::new(Box::new(move || mem::take(table.sort_entries())) as SortFunction)
        };
        FrozenMemtable {
            generation: memtable.generation,
            large_value_bytes: memtable
                .shards
                .iter()
                .map(|table| table.large_value_bytes)
                .collect(),
            shards: memtable.shards.into_iter().map(defer_sort).collect(),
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
