//! The scheduling priority of background threads.

pub(crate) fn lower_thread_priority() {
    // Only on Linux does this leave the process's other threads unchanged.
    #[cfg(target_os = "linux")]
    // SAFETY: `nice` takes no pointer.
    unsafe {
        libc::nice(10)
    };
}

/// Lets the calling thread run only on cores that have no other work. A high `nice` value does not, because
/// the scheduler then no longer treats its core as free.
pub(crate) fn set_idle_priority() {
    #[cfg(target_os = "linux")]
    // SAFETY: all zeros is a valid `sched_param`, which outlives the call.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed())
    };
}
