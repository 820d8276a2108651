//! Faults in the heap that a large merge will need, while the replica waits for the uploads.
//!
//! The first access to a page takes a virtual machine about 10 µs, which is a quarter of a storm's CPU time.
//! The allocator keeps the freed pages for its purge delay. See `journal/replica-page-faults.md`.

use crate::thread_priority::lower_thread_priority;

/// Less than a process needs to index and read ten million deltas, so its peak does not rise.
const TARGET_RESIDENT_BYTES: usize = 192 << 20;
const STEP_BYTES: usize = 2 << 20;

/// Returns at once. The work runs on a thread of low priority.
pub(crate) fn start_heap_prefault() {
    let builder = std::thread::Builder::new().name("cdg-prefault".into());
    let result = builder.spawn(|| {
        lower_thread_priority();
        drop(fill_buffer(TARGET_RESIDENT_BYTES, read_resident_bytes));
    });
    if let Err(error) = result {
        tracing::debug!(%error, "failed to start the prefault thread");
    }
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
