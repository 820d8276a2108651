//! Limits the objects that redactions copy back to the nodes, whose disks may be far smaller than the bucket.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crate::store::ReadError;

/// Recalls leave this much of the headroom to uploads.
const MIN_HEADROOM_BYTES: u64 = 32 << 20;
/// A recalled byte is also in the write-ahead log and in the rewrite of its erasure, and other leaders recall too.
const SPACE_FACTOR: u64 = 6;
/// Bounds the memory of concurrent recalls. It exceeds the largest object.
const MAX_RUNNING_BYTES: usize = 128 << 20;

/// The host shares it with its jobs.
#[derive(Default)]
pub struct RecallBudget {
    /// How far the disk lowers [`MAX_RUNNING_BYTES`].
    deficit_bytes: AtomicUsize,
    running_bytes: AtomicUsize,
    has_requests: AtomicBool,
}

/// Holds a part of the budget until the writes of a recall are committed.
pub(crate) struct RecallReservation(Arc<RecallBudget>, usize);

impl RecallBudget {
    /// `headroom_bytes` is the free space of the node's disk beyond its reserve.
    pub fn set_headroom_bytes(&self, headroom_bytes: u64) {
        let max_bytes = headroom_bytes.saturating_sub(MIN_HEADROOM_BYTES) / SPACE_FACTOR;
        let deficit_bytes = (MAX_RUNNING_BYTES as u64).saturating_sub(max_bytes);
        self.deficit_bytes.store(deficit_bytes as usize, Relaxed);
    }

    pub fn is_limited_by_disk(&self) -> bool {
        self.deficit_bytes.load(Relaxed) > 0
    }

    /// Returns whether a recall has started or waited since the last call.
    pub fn take_requests(&self) -> bool {
        self.has_requests.swap(false, Relaxed)
    }

    pub(crate) fn reserve_bytes(
        self: &Arc<Self>,
        byte_count: usize,
    ) -> Result<RecallReservation, ReadError> {
        self.has_requests.store(true, Relaxed);
        let max_bytes = MAX_RUNNING_BYTES - self.deficit_bytes.load(Relaxed);
        let add_bytes = |running: usize| Some(running + byte_count).filter(|&sum| sum <= max_bytes);
        match self.running_bytes.fetch_update(Relaxed, Relaxed, add_bytes) {
            Ok(_) => Ok(RecallReservation(self.clone(), byte_count)),
            Err(_) => Err(ReadError(format!(
                "the recall of {byte_count} bytes waits for disk space or for other recalls"
            ))),
        }
    }
}

impl Drop for RecallReservation {
    fn drop(&mut self) {
        self.0.running_bytes.fetch_sub(self.1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_recalls_share_a_part_of_the_headroom() {
        let budget = Arc::<RecallBudget>::default();
        budget.set_headroom_bytes(MIN_HEADROOM_BYTES + 10 * SPACE_FACTOR);
        let first = budget.reserve_bytes(6).unwrap();
        assert!(budget.reserve_bytes(5).is_err());
        drop(first);
        assert!(budget.reserve_bytes(10).is_ok());
        budget.set_headroom_bytes(MIN_HEADROOM_BYTES);
        assert!(budget.reserve_bytes(1).is_err());
    }
}
