//! Control over memory: the growth of lists, and cache hints.

/// Makes room for `count` more `items`. The lists of thousands of files grow during a download, so
/// they start smaller and grow by less than usual.
#[inline(always)]
pub fn reserve_gradually<T>(items: &mut Vec<T>, count: usize) {
    if items.capacity() - items.len() < count {
        items.reserve_exact(count + (items.len() / 3).max(items.len().min(64)));
    }
}

/// How many items ahead a pass prefetches: about one memory latency of work.
pub const PREFETCH_DISTANCE: usize = 8;

#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
