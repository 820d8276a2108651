//! A queue that is fair between threads.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::ThreadId;

/// Serves threads in round-robin order, and the items of each thread in arrival order. A storm
/// therefore delays another thread as much as one session would.
pub(super) struct FairQueue<T> {
    threads: VecDeque<ThreadId>,
    /// Each thread's items, and the number of its turns since it last had none.
    items: FxHashMap<ThreadId, (VecDeque<T>, usize)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            threads: VecDeque::new(),
            items: FxHashMap::default(),
        }
    }
}

impl<T> FairQueue<T> {
    pub fn get_thread_count(&self) -> usize {
        self.threads.len()
    }

    pub fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    pub fn push_item(&mut self, thread: ThreadId, item: T) {
        let (items, _) = self.items.entry(thread).or_default();
        if items.is_empty() {
            self.threads.push_back(thread);
        }
        items.push_back(item);
    }

    pub fn pop_item(&mut self) -> Option<T> {
        self.pop_min_item(1, |_| 0)
    }

    /// Removes the next thread's oldest item, and in its following turn the newest.
    pub fn pop_alternating_item(&mut self) -> Option<T> {
        self.pop_selected_item(|items, turn_count| Some(turn_count % 2 * (items.len() - 1)))
    }

    /// Removes the item with the least key among the next thread's `candidate_count` oldest items.
    pub fn pop_min_item(
        &mut self,
        candidate_count: usize,
        get_key: impl Fn(&T) -> u64,
    ) -> Option<T> {
        self.pop_selected_item(|items, _| {
            (0..candidate_count.min(items.len())).min_by_key(|&index| get_key(&items[index]))
        })
    }

    /// `select_index` gets the next thread's items and the number of its turns.
    fn pop_selected_item(
        &mut self,
        select_index: impl FnOnce(&VecDeque<T>, usize) -> Option<usize>,
    ) -> Option<T> {
        let thread = self.threads.pop_front()?;
        let (items, turn_count) = self.items.get_mut(&thread)?;
        let item = items.remove(select_index(items, *turn_count)?);
        *turn_count += 1;
        if items.is_empty() {
            self.items.remove(&thread);
        } else {
            self.threads.push_back(thread);
        }
        item
    }
}
