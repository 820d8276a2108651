//! The global allocator of the programs, and its settings.

use std::time::Duration;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};
#[cfg(not(target_os = "linux"))]
pub use mimalloc::MiMalloc as Allocator;

#[cfg(target_os = "linux")]
pub use crate::region_allocator::Allocator;

/// `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// The purge delay of a replica. It outlasts a large download, which would otherwise fault 70 MiB in
/// twice. See `journal/replica-page-faults.md`.
pub const REPLICA_PURGE_DELAY: Duration = Duration::from_secs(10);

/// Keeps freed memory for `delay` before it returns to the kernel. mimalloc's default is one second, and
/// `MIMALLOC_PURGE_DELAY` overrides both.
///
/// # Safety
///
/// No other thread may be running.
pub unsafe fn set_purge_delay(delay: Duration) {
    // SAFETY: the call stores an integer, which no other thread reads meanwhile.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, delay.as_millis() as std::ffi::c_long) };
}

/// Makes [`Allocator`] keep large buffers in a region, with mimalloc's present purge delay. Only Linux
/// has one.
pub fn enable_region() {
    #[cfg(target_os = "linux")]
    {
        // SAFETY: the call reads an integer.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        // A negative delay disables purging.
        let delay = u64::try_from(delay_ms).map_or(Duration::MAX, Duration::from_millis);
        crate::region_allocator::create_region(delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn option_number_has_the_default_of_the_purge_delay() {
        // SAFETY: no test sets an option.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay_ms, 1000);
    }
}
