//! The decrypted segments that were read last, and the reads in progress. It is only in memory.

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
    /// Each key of `reads` with its size, oldest first.
    order: VecDeque<(SegmentKey, usize)>,
    byte_count: usize,
}

impl SegmentCache {
    /// Returns the read of `key`. Calls `start_read` if there is none, or if it has failed.
    pub fn find_or_start(
        &mut self,
        key: SegmentKey,
        byte_count: usize,
        start_read: impl FnOnce() -> SegmentRead,
    ) -> SegmentRead {
        let known = self.reads.get(&key);
        if let Some(read) = known.filter(|read| !matches!(read.peek(), Some(Err(_)))) {
            return read.clone();
        }
        let read = start_read();
        if self.reads.insert(key, read.clone()).is_none() {
            self.order.push_back((key, byte_count));
            self.byte_count += byte_count;
        }
        while self.byte_count > MAX_CACHE_BYTES
            && let Some((oldest, byte_count)) = self.order.pop_front()
        {
            self.reads.remove(&oldest);
            self.byte_count -= byte_count;
        }
        read
    }
}
