//! The decrypted segments that were read last, and the reads in progress. It is only in memory.
//!
//! A read in progress is never evicted. Its bytes count against the budget of the transfers until it ends.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use cdg_host::archive::ObjectId;
use futures_util::future::{BoxFuture, Shared};

const MAX_CACHE_BYTES: usize = 256 << 20;

/// An object, and the index of a segment.
pub(super) type SegmentKey = (ObjectId, usize);
pub(super) type SegmentRead = Shared<BoxFuture<'static, Result<Bytes, String>>>;

#[derive(Default)]
pub(super) struct SegmentCache {
    reads: HashMap<SegmentKey, SegmentRead>,
    /// Each finished read with its size, oldest first.
    order: VecDeque<(SegmentKey, usize)>,
    byte_count: usize,
}

impl SegmentCache {
    /// Returns the read of `key`. Calls `start_read` if there is none.
    pub fn find_or_start(
        &mut self,
        key: SegmentKey,
        start_read: impl FnOnce() -> SegmentRead,
    ) -> SegmentRead {
        self.reads.entry(key).or_insert_with(start_read).clone()
    }

    pub fn count_running_reads(&self) -> usize {
        self.reads.len() - self.order.len()
    }

    /// Each read calls it once. `byte_count` is `None` after a failure.
    pub fn finish_read(&mut self, key: SegmentKey, byte_count: Option<usize>) {
        let Some(byte_count) = byte_count else {
            return drop(self.reads.remove(&key));
        };
        self.order.push_back((key, byte_count));
        self.byte_count += byte_count;
        while self.byte_count > MAX_CACHE_BYTES
            && let Some((oldest, byte_count)) = self.order.pop_front()
        {
            self.reads.remove(&oldest);
            self.byte_count -= byte_count;
        }
    }
}
