//! Faults in the heap that a large merge will need, while the replica waits for the uploads.
//!
//! The first access to a page takes a virtual machine about 10 µs, which is a quarter of a storm's CPU time.
//! The allocator keeps the freed pages for its purge delay. See `journal/replica-page-faults.md`.
//!
//! Invariant: only a storm that needs that memory anyway gets it.

use std::time::Duration;

use crate::thread_priority::lower_thread_priority;

/// Less than a process needs to index and read [`MIN_BACKLOG_DELTA_COUNT`] deltas.
const TARGET_RESIDENT_BYTES: usize = 192 << 20;
const MIN_BACKLOG_DELTA_COUNT: u64 = 10_000_000;
const STEP_BYTES: usize = 2 << 20;
/// The replicas of a storm announce their backlogs within about a second.
const COUNT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_COUNT_REQUESTS: usize = 10;

/// Returns at once. The work runs on a thread of low priority, and only if `count_backlog_deltas`, which
/// returns the total of the announced backlogs or `None` after a failure, reports a large storm.
pub(crate) fn start_heap_prefault(
    count_backlog_deltas: impl FnMut() -> Option<u64> + Send + 'static,
) {
    // Temporary: measures the prefault alone.
    if std::env::var_os("CDG_EXPERIMENT_PREFAULT").is_some_and(|value| value == "0") {
        return;
    }
    let builder = std::thread::Builder::new().name("cdg-prefault".into());
    let result = builder.spawn(|| {
        if wait_for_large_storm(count_backlog_deltas, COUNT_INTERVAL) {
            lower_thread_priority();
            drop(fill_buffer(TARGET_RESIDENT_BYTES, read_resident_bytes));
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

/// Returns `None` except on Linux.
fn read_resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let (_, field) = status.split_once("VmRSS:")?;
    Some(field.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}

/// Extends a buffer until `read_resident_bytes` reaches `target_bytes` or fails. It is one allocation, because
/// mimalloc would reserve the address ranges of several smaller ones for their size class.
fn fill_buffer(
    target_bytes: usize,
    mut read_resident_bytes: impl FnMut() -> Option<usize>,
) -> Vec<u8> {
    let mut buffer = Vec::new();
    while buffer.len() + STEP_BYTES <= target_bytes
        && read_resident_bytes().is_some_and(|byte_count| byte_count < target_bytes)
        && buffer
            .try_reserve_exact(target_bytes - buffer.len())
            .is_ok()
    {
        buffer.resize(buffer.len() + STEP_BYTES, 1);
    }
    std::hint::black_box(buffer)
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

    #[test]
    fn filling_ends_at_the_target_or_at_a_failed_read() {
        let count_steps = |resident_steps: &[usize]| {
            let mut byte_counts = resident_steps.iter().map(|count| count * STEP_BYTES);
            fill_buffer(4 * STEP_BYTES, || byte_counts.next()).len() / STEP_BYTES
        };
        assert_eq!(count_steps(&[4]), 0);
        assert_eq!(count_steps(&[1, 3, 5, 1]), 2);
        assert_eq!(count_steps(&[1]), 1);
        assert_eq!(count_steps(&[1; 9]), 4);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn resident_bytes_include_a_written_buffer() {
        let buffer = std::hint::black_box(vec![1u8; 16 * STEP_BYTES]);
        assert!(read_resident_bytes().unwrap() >= buffer.len());
    }
}
