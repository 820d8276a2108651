//! The files parts of a large download, kept in memory from their commit until their replay.
//!
//! They are then written past the page cache, whose new pages would cost more than decoding them, and the
//! download reuses their buffers. Any later read goes to the disk. See `journal/replica-read-cost.md`.

use std::time::{Duration, Instant};

use cdg_delta::{Chunk, TranscriptCheck};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use super::data_files::Extent;

/// A smaller commit uses the page cache.
const MIN_COMMIT_BYTES: usize = 64 << 10;
/// So does a commit that would exceed this size, or this number of unused checks.
const MAX_BYTES: usize = 48 << 20;
const MAX_CHECK_COUNT: usize = 1 << 16;
/// The chunks that nobody has replayed are dropped this long after the last commit of one.
const RETENTION_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Entries {
    chunks: FxHashMap<Extent, Chunk>,
    byte_count: usize,
    expiry_time: Option<Instant>,
    /// For the chunks whose transcripts are pending.
    checks: FxHashMap<Extent, TranscriptCheck>,
}

#[derive(Default)]
pub(super) struct RecentChunks(Mutex<Entries>);

impl RecentChunks {
    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        let mut entries = self.0.lock();
        if (entries.expiry_time.take_if(|time| *time <= Instant::now())).is_some() {
            (entries.chunks, entries.byte_count) = Default::default();
        }
        entries
    }

    pub fn drop_expired_chunks(&self) {
        drop(self.lock_entries());
    }

    /// Returns whether a commit with `byte_count` bytes of files parts should insert them.
    pub fn accepts_commit(&self, byte_count: usize) -> bool {
        let entries = self.lock_entries();
        (MIN_COMMIT_BYTES..=MAX_BYTES.saturating_sub(entries.byte_count)).contains(&byte_count)
            && entries.checks.len() < MAX_CHECK_COUNT
    }

    /// `chunk` has the bytes of the new `extent`.
    pub fn insert_chunk(&self, extent: Extent, chunk: Chunk, is_pending: bool) {
        let mut entries = self.lock_entries();
        let check = chunk.get_transcript_check().filter(|_| is_pending);
        entries.checks.extend(check.map(|check| (extent, check)));
        entries.byte_count += extent.length as usize;
        entries.expiry_time = Some(Instant::now() + RETENTION_TIME);
        entries.chunks.insert(extent, chunk);
    }

    pub fn find_chunk(&self, extent: Extent) -> Option<Chunk> {
        self.lock_entries().chunks.get(&extent).cloned()
    }

    pub fn take_chunk(&self, extent: Extent) -> Option<Chunk> {
        let mut entries = self.lock_entries();
        let chunk = entries.chunks.remove(&extent)?;
        entries.byte_count -= extent.length as usize;
        Some(chunk)
    }

    pub fn take_check(&self, extent: Extent) -> Option<TranscriptCheck> {
        self.lock_entries().checks.remove(&extent)
    }
}
