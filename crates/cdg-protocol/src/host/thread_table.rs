//! The threads in memory. A thread is loaded on first use. Once it has no sessions and no proposed
//! writes it is idle, and idle threads are evicted, oldest first, to stay within a budget.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::thread::Thread;
use crate::{ShardId, ThreadName};

/// Identifies one load of a thread. It is never reused, so a stale ID finds nothing.
pub type ThreadId = u64;

struct Slot {
    thread: Thread,
    /// The key in `idle_threads`, and the bytes counted in `idle_bytes`.
    idle: Option<(u64, usize)>,
    /// The bytes counted in `entry_cache_bytes`.
    entry_cache_bytes: usize,
}

#[derive(Default)]
pub struct ThreadTable {
    slots: FxHashMap<ThreadId, Box<Slot>>,
    ids: BTreeMap<ShardId, BTreeMap<ThreadName, ThreadId>>,
    /// The source of thread IDs and of keys in `idle_threads`.
    counter: u64,
    idle_threads: BTreeMap<u64, ThreadId>,
    idle_bytes: usize,
    caching_threads: BTreeSet<ThreadId>,
    entry_cache_bytes: usize,
}

impl ThreadTable {
    pub fn get_thread_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.idle_bytes + self.entry_cache_bytes
    }

    pub fn find_id(&self, shard: ShardId, name: &ThreadName) -> Option<ThreadId> {
        self.ids.get(&shard)?.get(name).copied()
    }

    pub fn list_ids(&self, shard: ShardId) -> Vec<ThreadId> {
        self.ids
            .get(&shard)
            .map(|ids| ids.values().copied().collect())
            .unwrap_or_default()
    }

    pub fn get_mut(&mut self, id: ThreadId) -> Option<&mut Thread> {
        self.slots.get_mut(&id).map(|slot| &mut slot.thread)
    }

    pub fn insert(&mut self, thread: Thread) -> ThreadId {
        self.counter += 1;
        self.ids
            .entry(thread.log.shard)
            .or_default()
            .insert(thread.log.name.clone(), self.counter);
        self.slots.insert(
            self.counter,
            Box::new(Slot {
                thread,
                idle: None,
                entry_cache_bytes: 0,
            }),
        );
        self.counter
    }

    pub fn remove(&mut self, id: ThreadId) -> Option<Thread> {
        self.mark_active(id);
        let slot = self.slots.remove(&id)?;
        self.caching_threads.remove(&id);
        self.entry_cache_bytes -= slot.entry_cache_bytes;
        self.ids
            .get_mut(&slot.thread.log.shard)?
            .remove(&slot.thread.log.name);
        Some(slot.thread)
    }

    /// Exempts the thread from eviction. Call it before adding a session or a proposed write.
    pub fn mark_active(&mut self, id: ThreadId) {
        if let Some((key, byte_count)) = self.slots.get_mut(&id).and_then(|slot| slot.idle.take()) {
            self.idle_threads.remove(&key);
            self.idle_bytes -= byte_count;
        }
    }

    /// Marks the thread as idle if nothing uses it, and evicts idle threads beyond `max_idle_bytes`.
    pub fn release_thread(&mut self, id: ThreadId, max_idle_bytes: usize) {
        let Some(slot) = self.slots.get_mut(&id) else {
            return;
        };
        if slot.idle.is_some()
            || !slot.thread.sessions.is_empty()
            || !slot.thread.pending.is_empty()
        {
            return;
        }
        slot.thread.pending.shrink_to_fit();
        slot.thread.negotiation = Default::default();
        // Twice the slot covers the name and the entries in this table's maps.
        let byte_count = 2 * size_of::<Slot>() + slot.thread.index.get_memory_bytes();
        self.counter += 1;
        slot.idle = Some((self.counter, byte_count));
        self.idle_threads.insert(self.counter, id);
        self.idle_bytes += byte_count;
        while self.idle_bytes > max_idle_bytes
            && let Some((_, &oldest)) = self.idle_threads.first_key_value()
        {
            self.remove(oldest);
        }
    }

    /// Accounts for the entries that the thread has read, and clears entry caches beyond
    /// `max_bytes`, this thread's last.
    pub fn trim_entry_caches(&mut self, id: ThreadId, max_bytes: usize) {
        self.count_entry_cache(id);
        while self.entry_cache_bytes > max_bytes {
            let victim = self
                .caching_threads
                .iter()
                .copied()
                .find(|&other| other != id);
            self.clear_entry_cache(victim.unwrap_or(id));
        }
    }

    pub fn clear_entry_cache(&mut self, id: ThreadId) {
        if let Some(thread) = self.get_mut(id) {
            thread.log.clear_cache();
            self.count_entry_cache(id);
        }
    }

    fn count_entry_cache(&mut self, id: ThreadId) {
        let Some(slot) = self.slots.get_mut(&id) else {
            return;
        };
        let byte_count = slot.thread.log.get_cached_bytes();
        if byte_count == slot.entry_cache_bytes {
            return;
        }
        self.entry_cache_bytes = self.entry_cache_bytes - slot.entry_cache_bytes + byte_count;
        slot.entry_cache_bytes = byte_count;
        if byte_count == 0 {
            self.caching_threads.remove(&id);
        } else {
            self.caching_threads.insert(id);
        }
    }
}
