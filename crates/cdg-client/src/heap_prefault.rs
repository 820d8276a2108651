//! Faults in the heap that a large merge will need, while the replica waits for the uploads.
//!
//! The first access to a page takes a virtual machine about 10 µs, which is a quarter of a storm's CPU time.
//! The allocator keeps the freed pages for its purge delay. See `journal/replica-page-faults.md`.
//!
//! Invariant: only a storm that needs that memory anyway gets it.

use std::time::Duration;

use crate::thread_priority::set_idle_priority;

/// Less than the large buffers of a process that indexes and reads [`MIN_BACKLOG_DELTA_COUNT`] deltas.
const PREFAULT_BYTES: usize = 128 << 20;
const MIN_BACKLOG_DELTA_COUNT: u64 = 10_000_000;
/// The replicas of a storm announce their backlogs within about a second.
const COUNT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_COUNT_REQUESTS: usize = 10;

/// Returns at once. The work runs on a thread of idle priority, and only if `count_backlog_deltas`, which
/// returns the total of the announced backlogs or `None` after a failure, reports a large storm.
pub(crate) fn start_heap_prefault(
    count_backlog_deltas: impl FnMut() -> Option<u64> + Send + 'static,
) {
    let Some(prefault_region) = cdg_buffer::get_prefault_function() else {
        return;
    };
    let builder = std::thread::Builder::new().name("cdg-prefault".into());
    let result = builder.spawn(move || {
        if wait_for_large_storm(count_backlog_deltas, COUNT_INTERVAL) {
            set_idle_priority();
            prefault_region(PREFAULT_BYTES);
        }
    });
    if let Err(error) = result {
        tracing::debug!(%error, "failed to start the prefault thread");
    }
}

/// Returns whether the backlogs have reached [`MIN_BACKLOG_DELTA_COUNT`].
fn wait_for_large_storm(
    count_backlog_deltas: impl FnMut() -> Option<u64>,
    interval: Duration,
) -> bool {
    for delta_count in std::iter::from_fn(count_backlog_deltas).take(MAX_COUNT_REQUESTS) {
        if delta_count >= MIN_BACKLOG_DELTA_COUNT {
            return true;
        }
        std::thread::sleep(interval);
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_storm_is_prefaulted() {
        let is_prefaulted = |delta_counts: &[u64]| {
            let mut delta_counts = delta_counts.iter().copied();
            wait_for_large_storm(|| delta_counts.next(), Duration::ZERO)
        };
        assert!(is_prefaulted(&[750_000, 9_000_000, 15_000_000]));
        assert!(!is_prefaulted(&[750_000]), "the second request fails");
        assert!(!wait_for_large_storm(|| Some(750_000), Duration::ZERO));
    }
}
