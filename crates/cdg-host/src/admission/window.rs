//! A limit on the bytes in one stage of the upload path, with a queue of those that wait for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::ThreadId;
use crate::fair_queue::FairQueue;

/// A grant changes the capacity by this fraction of its size.
const CAPACITY_CHANGE_DIVISOR: usize = 4;

struct Grant {
    byte_count: usize,
    expiry_ms: u64,
}

/// The order of the waiters of one thread.
#[derive(Clone, Copy)]
pub(super) enum WaiterOrder {
    Arrival,
    /// The oldest and the newest take turns. A late waiter then passes a long queue, and an early one
    /// waits at most twice as long as in arrival order.
    Alternating,
}

/// Grants bytes to waiters of type `W`, in round-robin order between threads.
///
/// A grant ends when its holder releases it, or after a timeout. So a slow client or disk cannot
/// block the window, which passes at least `capacity_bytes` in each `timeout_ms`.
///
/// Within its range, the capacity grows with each grant that is released in time while others wait, and
/// shrinks with each that expires. It thus follows what the stage passes in one timeout.
pub(super) struct ByteWindow<W> {
    capacity_bytes: usize,
    capacity_range: RangeInclusive<usize>,
    timeout_ms: u64,
    order: WaiterOrder,
    /// By ID, which is also the order of expiry.
    grants: BTreeMap<u64, Grant>,
    granted_bytes: usize,
    last_id: u64,
    /// Each with the size that it has requested.
    waiters: FairQueue<(W, usize)>,
}

impl<W> ByteWindow<W> {
    pub fn new(capacity_range: RangeInclusive<usize>, timeout_ms: u64, order: WaiterOrder) -> Self {
        Self {
            capacity_bytes: *capacity_range.start(),
            capacity_range,
            timeout_ms,
            order,
            grants: BTreeMap::new(),
            granted_bytes: 0,
            last_id: 0,
            waiters: FairQueue::default(),
        }
    }

    /// Returns the ID of a grant, or else queues `waiter`. `other_bytes` count against the capacity too.
    pub fn request_bytes(
        &mut self,
        now_ms: u64,
        other_bytes: usize,
        thread: ThreadId,
        waiter: W,
        byte_count: usize,
    ) -> Option<u64> {
        if self.waiters.is_empty() && self.has_capacity(other_bytes) {
            return Some(self.add_grant(now_ms, byte_count));
        }
        self.waiters.push_item(thread, (waiter, byte_count));
        None
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Returns the next waiter and the ID of its grant. The caller checks [`Self::has_capacity`].
    pub fn grant_next_waiter(&mut self, now_ms: u64) -> Option<(W, u64)> {
        let (waiter, byte_count) = match self.order {
            WaiterOrder::Arrival => self.waiters.pop_item(),
            WaiterOrder::Alternating => self.waiters.pop_alternating_item(),
        }?;
        Some((waiter, self.add_grant(now_ms, byte_count)))
    }

    /// Ends the grant `id`, unless it has expired.
    pub fn release_grant(&mut self, id: u64) {
        let byte_count = self.grants.remove(&id).map_or(0, |grant| grant.byte_count);
        self.granted_bytes -= byte_count;
        if self.has_waiters() {
            self.capacity_bytes = (self.capacity_bytes + byte_count / CAPACITY_CHANGE_DIVISOR)
                .min(*self.capacity_range.end());
        }
    }

    pub fn expire_grants(&mut self, now_ms: u64) {
        while let Some(oldest) = self
            .grants
            .first_entry()
            .filter(|grant| grant.get().expiry_ms <= now_ms)
        {
            let byte_count = oldest.remove().byte_count;
            self.granted_bytes -= byte_count;
            self.capacity_bytes = (self.capacity_bytes)
                .saturating_sub(byte_count / CAPACITY_CHANGE_DIVISOR)
                .max(*self.capacity_range.start());
        }
    }

    /// One grant is always possible, so that neither `other_bytes` nor its own size starves a waiter.
    pub fn has_capacity(&self, other_bytes: usize) -> bool {
        self.grants.is_empty() || self.granted_bytes + other_bytes < self.capacity_bytes
    }

    fn add_grant(&mut self, now_ms: u64, byte_count: usize) -> u64 {
        let expiry_ms = now_ms + self.timeout_ms;
        self.last_id += 1;
        self.grants.insert(
            self.last_id,
            Grant {
                byte_count,
                expiry_ms,
            },
        );
        self.granted_bytes += byte_count;
        self.last_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a window of 100 bytes and 10 ms that two grants fill, and the ID of the first.
    fn create_full_window() -> (ByteWindow<char>, u64) {
        let mut window = ByteWindow::new(100..=100, 10, WaiterOrder::Arrival);
        let first_id = window.request_bytes(0, 0, 1, 'x', 50).unwrap();
        window.request_bytes(5, 0, 1, 'y', 50).unwrap();
        (window, first_id)
    }

    fn take_waiters(window: &mut ByteWindow<char>, now_ms: u64, other_bytes: usize) -> String {
        window.expire_grants(now_ms);
        let grants = std::iter::from_fn(|| {
            window
                .has_capacity(other_bytes)
                .then(|| window.grant_next_waiter(now_ms))?
        });
        grants.map(|(waiter, _)| waiter).collect()
    }

    #[test]
    fn threads_alternate_and_a_new_request_does_not_overtake() {
        let (mut window, first_id) = create_full_window();
        for (thread, waiter) in [(1, 'a'), (1, 'b'), (1, 'c'), (2, 'd')] {
            assert_eq!(window.request_bytes(5, 0, thread, waiter, 1), None);
        }
        assert_eq!(take_waiters(&mut window, 5, 0), "");
        window.release_grant(first_id);
        assert_eq!(window.request_bytes(5, 0, 1, 'e', 1), None);
        assert_eq!(take_waiters(&mut window, 5, 0), "adbce");
    }

    #[test]
    fn oldest_and_newest_waiters_of_each_thread_alternate() {
        let (mut window, first_id) = create_full_window();
        window.order = WaiterOrder::Alternating;
        for (thread, waiters) in [(1, "abcde"), (2, "123")] {
            for waiter in waiters.chars() {
                window.request_bytes(5, 0, thread, waiter, 1);
            }
        }
        window.release_grant(first_id);
        assert_eq!(take_waiters(&mut window, 5, 0), "a1e3b2dc");
    }

    #[test]
    fn expired_grant_frees_its_bytes_once() {
        let (mut window, first_id) = create_full_window();
        for waiter in ['a', 'b'] {
            window.request_bytes(5, 0, 1, waiter, 50);
        }
        assert_eq!(take_waiters(&mut window, 9, 0), "");
        assert_eq!(take_waiters(&mut window, 10, 0), "a");
        window.release_grant(first_id);
        assert_eq!(take_waiters(&mut window, 14, 0), "");
        assert_eq!(take_waiters(&mut window, 15, 0), "b");
    }

    #[test]
    fn capacity_grows_with_prompt_releases_and_shrinks_with_timeouts() {
        let mut window = ByteWindow::new(40..=80, 10, WaiterOrder::Arrival);
        for _ in 0..100 {
            window.waiters.push_item(1, ('a', 20));
        }
        for expected_bytes in [45, 50, 55, 60, 65, 70, 75, 80, 80] {
            let (_, id) = window.grant_next_waiter(0).unwrap();
            window.release_grant(id);
            assert_eq!(window.capacity_bytes, expected_bytes);
        }
        for (now_ms, expected) in [
            (0, "aaaa"),
            (10, "aaa"),
            (20, "aaa"),
            (30, "aa"),
            (40, "aa"),
        ] {
            assert_eq!(take_waiters(&mut window, now_ms, 0), expected);
        }
    }

    #[test]
    fn window_that_other_bytes_fill_grants_one_request_at_a_time() {
        let (mut window, _) = create_full_window();
        for waiter in ['a', 'b'] {
            window.request_bytes(5, 0, 1, waiter, 1);
        }
        assert_eq!(take_waiters(&mut window, 10, 100), "");
        assert_eq!(take_waiters(&mut window, 15, 100), "a");
        assert_eq!(take_waiters(&mut window, 25, 100), "b");
    }
}
