//! A map that evicts its least recently used entries by size.

use std::collections::BTreeMap;
use std::hash::Hash;

use rustc_hash::FxHashMap;

struct Entry<V> {
    value: V,
    byte_count: usize,
    last_use: u64,
}

pub(crate) struct LruMap<K, V> {
    entries: FxHashMap<K, Entry<V>>,
    keys_by_use: BTreeMap<u64, K>,
    use_count: u64,
    byte_count: usize,
}

impl<K, V> Default for LruMap<K, V> {
    fn default() -> Self {
        Self {
            entries: FxHashMap::default(),
            keys_by_use: BTreeMap::new(),
            use_count: 0,
            byte_count: 0,
        }
    }
}

impl<K: Hash + Eq + Copy, V> LruMap<K, V> {
    /// Inserts `value`, whose heap size is `heap_bytes`, as the most recently used entry.
    pub fn insert(&mut self, key: K, value: V, heap_bytes: usize) {
        self.remove(key);
        // Both maps can be half empty.
        let byte_count = heap_bytes + 2 * (size_of::<(K, Entry<V>)>() + size_of::<(u64, K)>());
        self.use_count += 1;
        self.byte_count += byte_count;
        self.keys_by_use.insert(self.use_count, key);
        self.entries.insert(
            key,
            Entry {
                value,
                byte_count,
                last_use: self.use_count,
            },
        );
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let entry = self.entries.remove(&key)?;
        self.keys_by_use.remove(&entry.last_use);
        self.byte_count -= entry.byte_count;
        Some(entry.value)
    }

    /// Returns the value of `key`, and marks it as used.
    pub fn get(&mut self, key: K) -> Option<&V> {
        let entry = self.entries.get_mut(&key)?;
        if entry.last_use != self.use_count {
            self.use_count += 1;
            self.keys_by_use.remove(&entry.last_use);
            self.keys_by_use.insert(self.use_count, key);
            entry.last_use = self.use_count;
        }
        Some(&entry.value)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.values().map(|entry| &entry.value)
    }

    /// Removes and returns entries until only one is left, or all fit in `max_bytes`.
    pub fn evict_to(&mut self, max_bytes: usize) -> Vec<V> {
        let mut evicted = Vec::new();
        while self.entries.len() > 1
            && self.byte_count > max_bytes
            && let Some((_, &key)) = self.keys_by_use.first_key_value()
        {
            evicted.extend(self.remove(key));
        }
        evicted
    }
}
