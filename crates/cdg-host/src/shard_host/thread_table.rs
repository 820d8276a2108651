//! The threads in memory. A thread is loaded on first use. Once it has no sessions and no
//! work it is idle, and idle threads are evicted, oldest first, to stay within a budget.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use cdg_wire::{ShardId, ThreadName};
use rustc_hash::FxHashMap;

use super::thread::Thread;
use crate::ThreadId;

struct Slot {
    thread: Thread,
    /// The key in `idle_threads`, and the bytes counted in `idle_bytes`.
    idle: Option<(u64, usize)>,
}

#[derive(Default)]
pub(crate) struct ThreadTable {
    slots: FxHashMap<ThreadId, Box<Slot>>,
    ids: BTreeMap<ShardId, BTreeMap<ThreadName, ThreadId>>,
    /// The source of thread IDs and of keys in `idle_threads`.
    counter: u64,
    idle_threads: BTreeMap<u64, ThreadId>,
    idle_bytes: usize,
}

impl Index<ThreadId> for ThreadTable {
    type Output = Thread;

    fn index(&self, id: ThreadId) -> &Thread {
        &self.slots[&id].thread
    }
}

impl IndexMut<ThreadId> for ThreadTable {
    fn index_mut(&mut self, id: ThreadId) -> &mut Thread {
        self.get_mut(id).expect("the thread is loaded")
    }
}

impl ThreadTable {
    pub fn get_thread_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.idle_bytes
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

    pub fn get(&self, id: ThreadId) -> Option<&Thread> {
        self.slots.get(&id).map(|slot| &slot.thread)
    }

    pub fn get_mut(&mut self, id: ThreadId) -> Option<&mut Thread> {
        self.slots.get_mut(&id).map(|slot| &mut slot.thread)
    }

    pub fn insert(&mut self, thread: Thread) -> ThreadId {
        self.counter += 1;
        self.ids
            .entry(thread.shard)
            .or_default()
            .insert(thread.name.clone(), self.counter);
        self.slots
            .insert(self.counter, Box::new(Slot { thread, idle: None }));
        self.counter
    }

    pub fn remove(&mut self, id: ThreadId) -> Option<Thread> {
        self.mark_active(id);
        let slot = self.slots.remove(&id)?;
        self.ids
            .get_mut(&slot.thread.shard)?
            .remove(&slot.thread.name);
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
        if slot.idle.is_some() || !slot.thread.is_idle() {
            return;
        }
        slot.thread.pending.shrink_to_fit();
        slot.thread.negotiation = Default::default();
        // Twice the slot covers the name and the entries in this table's maps.
        let byte_count = 2 * size_of::<Slot>() + slot.thread.get_memory_bytes();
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
}
