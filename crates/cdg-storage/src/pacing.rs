//! Limits the write rate of compactions to what keeps up with the flushes.
//!
//! A compaction at full speed saturates the disk, and log syncs then wait behind it. So its rate
//! follows the *backlog*, the number of layers beyond full tiers. See `journal/overload.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// About 32 MiB/s.
const MAX_DELAY_NS_PER_BYTE: u32 = 30;
/// The rate doubles with each such number of layers in the backlog.
pub(crate) const LAYERS_PER_DOUBLING: usize = 3;

/// The pause after a write. A running job sees each change. By default there is no pause.
#[derive(Clone, Default)]
pub(crate) struct WritePacer {
    delay_ns_per_byte: Arc<AtomicU32>,
}

impl WritePacer {
    pub fn set_backlog(&self, layer_count: usize) {
        let doubling_count = u32::try_from(layer_count / LAYERS_PER_DOUBLING).unwrap_or(u32::MAX);
        let delay_ns = MAX_DELAY_NS_PER_BYTE.unbounded_shr(doubling_count);
        self.delay_ns_per_byte.store(delay_ns, Ordering::Relaxed);
    }

    pub fn get_delay(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64) * self.delay_ns_per_byte.load(Ordering::Relaxed)
    }
}
