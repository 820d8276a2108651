//! The allocator settings of a node process.

use std::time::Duration;

const PURGE_DELAY: Duration = Duration::from_secs(60);

/// The total size of the freed large buffers that a node keeps for reuse.
const BUFFER_POOL_BYTES: usize = 64 << 20;
const PREPARING_THREAD_COUNT: usize = 2;

/// Maps large buffers separately, and starts the threads that prepare them. See [`crate::heap`].
pub fn start_buffer_pool() -> std::io::Result<()> {
    crate::ALLOCATOR.enable_pool(BUFFER_POOL_BYTES);
    for _ in 0..PREPARING_THREAD_COUNT {
        let builder = std::thread::Builder::new().name("cdg-buffers".into());
        builder.spawn(|| {
            loop {
                crate::ALLOCATOR.prepare_mapping();
            }
        })?;
    }
    Ok(())
}

/// Keeps freed memory for the next memtable. Otherwise the node thread stalls
/// on page faults after every flush. See `journal/fleet.md`.
pub fn delay_memory_release() {
    // SAFETY: no other thread runs yet.
    unsafe { cdg_buffer::allocator::set_purge_delay(PURGE_DELAY) };
}

/// The first access to a huge page can stall the node thread for several milliseconds, and with it
/// every thread's uploads. See `journal/storm-pacing.md`.
#[cfg(target_os = "linux")]
pub fn disable_huge_pages() {
    let (is_disabled, unused): (libc::c_ulong, libc::c_ulong) = (1, 0);
    // SAFETY: this option takes only integers. If the call fails, huge pages stay enabled.
    unsafe {
        libc::prctl(
            libc::PR_SET_THP_DISABLE,
            is_disabled,
            unused,
            unused,
            unused,
        )
    };
}
