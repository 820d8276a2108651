//! Control over memory: the growth of lists, cache hints and wide instructions.

/// Makes room for `count` more `items`. The lists of thousands of files grow during a download, so
/// they start smaller and grow by less than usual.
#[inline(always)]
pub fn reserve_gradually<T>(items: &mut Vec<T>, count: usize) {
    if items.capacity() - items.len() < count {
        items.reserve_exact(count + (items.len() / 3).max(items.len().min(64)));
    }
}

/// Makes room for `count` more `items`. If they must move for that, adds `growth` times their number.
pub fn reserve_in_proportion<T>(items: &mut Vec<T>, count: usize, growth: f32) {
    if items.capacity() - items.len() < count {
        items.reserve_exact(count + (items.len() as f32 * growth) as usize);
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

/// Calls `operation`, compiled for AVX2 if the processor has that. It must be `#[inline(always)]`.
#[inline(always)]
pub fn run_vectorized<T>(operation: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn run_with_avx2<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        // SAFETY: the processor has AVX2.
        return unsafe { run_with_avx2(operation) };
    }
    operation()
}
