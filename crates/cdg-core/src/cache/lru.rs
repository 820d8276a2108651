//! A map that evicts its least recently used entries by size.

use std::hash::Hash;

use lru::LruCache;
use rustc_hash::FxBuildHasher;

/// Two list pointers, and the two pointers of a slot in a table that can be half empty.
const ENTRY_OVERHEAD_BYTES: usize = 6 * size_of::<usize>();

struct Entry<V> {
    value: V,
    byte_count: usize,
}

pub(crate) struct LruMap<K, V> {
    entries: LruCache<K, Entry<V>, FxBuildHasher>,
    byte_count: usize,
}

impl<K: Hash + Eq, V> Default for LruMap<K, V> {
    fn default() -> Self {
        Self {
            entries: LruCache::unbounded_with_hasher(FxBuildHasher),
            byte_count: 0,
        }
    }
}

impl<K: Hash + Eq + Copy, V> LruMap<K, V> {
    /// Inserts `value`, whose heap size is `heap_bytes`, as the most recently used entry.
    pub fn insert(&mut self, key: K, value: V, heap_bytes: usize) {
        let byte_count = heap_bytes + size_of::<(K, Entry<V>)>() + ENTRY_OVERHEAD_BYTES;
        self.byte_count += byte_count;
        if let Some(replaced) = self.entries.put(key, Entry { value, byte_count }) {
            self.byte_count -= replaced.byte_count;
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, key: K) -> bool {
        self.entries.contains(&key)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let entry = self.entries.pop(&key)?;
        self.byte_count -= entry.byte_count;
        Some(entry.value)
    }

    /// Returns the value of `key`, and marks it as used.
    pub fn get(&mut self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|entry| &entry.value)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().map(|(_, entry)| &entry.value)
    }

    /// Removes and returns entries until only one is left, or all fit in `max_bytes`.
    pub fn evict_to(&mut self, max_bytes: usize) -> Vec<V> {
        let mut evicted = Vec::new();
        while self.entries.len() > 1
            && self.byte_count > max_bytes
            && let Some((_, entry)) = self.entries.pop_lru()
        {
            self.byte_count -= entry.byte_count;
            evicted.push(entry.value);
        }
        evicted
    }
}
