//! The scheduling priority of background threads.

pub(crate) fn lower_thread_priority() {
    // Only on Linux does this leave the process's other threads unchanged.
    #[cfg(target_os = "linux")]
    // SAFETY: `nice` takes no pointer.
    unsafe {
        libc::nice(10)
    };
}
