//! The kernel's scheduling of the threads that every commit passes.

/// Lets the calling thread preempt others when it wakes, without a larger share of the processor.
///
/// Linux 6.12 and later run the thread with the shortest time slice first. Otherwise each step of a commit
/// can wait several milliseconds for a socket worker. See `journal/fleet-pacing.md`.
pub(crate) fn shorten_time_slice() {
    #[cfg(target_os = "linux")]
    if let Some(mut attributes) = linux::read_attributes()
        && attributes.sched_policy == libc::SCHED_OTHER as u32
    {
        attributes.sched_runtime = linux::TIME_SLICE_NS;
        // SAFETY: the call reads only `attributes`. If it fails, the thread keeps its slice.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(target_os = "linux")]
mod linux {
    /// The shortest that the kernel accepts.
    pub const TIME_SLICE_NS: u64 = 100_000;

    pub fn read_attributes() -> Option<libc::sched_attr> {
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all fields are integers, and the call writes at most `size` bytes.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let result = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0);
            (result == 0).then_some(attributes)
        }
    }

    #[test]
    fn shorter_slice_keeps_the_niceness() {
        rustix::process::nice(1).unwrap();
        let before = read_attributes().unwrap();
        super::shorten_time_slice();
        let after = read_attributes().unwrap();
        assert_eq!(after.sched_nice, before.sched_nice);
        // An earlier kernel reports no slice.
        let expected_ns = before.sched_runtime.min(TIME_SLICE_NS);
        assert_eq!(after.sched_runtime, expected_ns);
    }
}
