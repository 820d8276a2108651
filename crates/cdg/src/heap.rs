//! The global allocator: mimalloc, with an optional budget for large buffers.
//!
//! mimalloc never unmaps an arena, and large buffers of mixed sizes fragment its arenas to more than
//! twice their live size. Buffers beyond the budget are therefore mapped separately by the system
//! allocator, which costs page faults but no unused memory. See `journal/node-memory.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

use mimalloc::MiMalloc;

const MIN_LARGE_BYTES: usize = 128 << 10;

pub struct Heap(Mutex<LargeBuffers>);

struct LargeBuffers {
    /// The total size of the large buffers that mimalloc holds.
    pooled_bytes: usize,
    max_pooled_bytes: usize,
    /// The buffers that the system allocator holds. The nodes of the set are smaller than
    /// `MIN_LARGE_BYTES`, so allocating them does not take the lock again.
    mapped_addresses: BTreeSet<usize>,
}

impl Heap {
    pub const fn new() -> Self {
        Self(Mutex::new(LargeBuffers {
            pooled_bytes: 0,
            max_pooled_bytes: usize::MAX,
            mapped_addresses: BTreeSet::new(),
        }))
    }

    /// Limits the large buffers in mimalloc to `max_bytes` in total, and each to a sixteenth of it.
    pub fn set_pool_limit(&self, max_bytes: usize) {
        // By default glibc raises this threshold, and then keeps freed buffers in its own arenas.
        // SAFETY: the call takes only integers.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MIN_LARGE_BYTES as libc::c_int);
        }
        self.lock_buffers().max_pooled_bytes = max_bytes;
    }

    fn lock_buffers(&self) -> MutexGuard<'_, LargeBuffers> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts a pooled buffer as `new_size` instead of `old_size` bytes, if the budget allows it.
    #[inline]
    fn resize_reservation(&self, old_size: usize, new_size: usize) -> bool {
        if old_size.max(new_size) < MIN_LARGE_BYTES {
            return true;
        }
        let [old_size, new_size] =
            [old_size, new_size].map(|size| if size < MIN_LARGE_BYTES { 0 } else { size });
        let mut buffers = self.lock_buffers();
        let total_bytes = (buffers.pooled_bytes - old_size).saturating_add(new_size);
        let max_bytes = buffers.max_pooled_bytes;
        let is_allowed =
            new_size <= old_size || (total_bytes <= max_bytes && new_size <= max_bytes / 16);
        if is_allowed {
            buffers.pooled_bytes = total_bytes;
        }
        is_allowed
    }

    fn register_mapping(&self, pointer: *mut u8) {
        if !pointer.is_null() {
            self.lock_buffers().mapped_addresses.insert(pointer.addr());
        }
    }

    /// Returns whether the system allocator holds the `size` bytes at `pointer`.
    #[inline]
    fn unregister_mapping(&self, pointer: *mut u8, size: usize) -> bool {
        size >= MIN_LARGE_BYTES && self.lock_buffers().mapped_addresses.remove(&pointer.addr())
    }

    #[inline]
    fn allocate_buffer(
        &self,
        size: usize,
        allocate_pooled: impl FnOnce() -> *mut u8,
        allocate_mapped: impl FnOnce() -> *mut u8,
    ) -> *mut u8 {
        if !self.resize_reservation(0, size) {
            let pointer = allocate_mapped();
            self.register_mapping(pointer);
            return pointer;
        }
        let pointer = allocate_pooled();
        if pointer.is_null() {
            self.resize_reservation(size, 0);
        }
        pointer
    }
}

// SAFETY: each buffer is resized and freed by the allocator that created it, with the caller's
// layout. An address leaves `mapped_addresses` before the system allocator can release it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a valid `layout`.
        unsafe {
            self.allocate_buffer(
                layout.size(),
                || MiMalloc.alloc(layout),
                || System.alloc(layout),
            )
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a valid `layout`.
        unsafe {
            self.allocate_buffer(
                layout.size(),
                || MiMalloc.alloc_zeroed(layout),
                || System.alloc_zeroed(layout),
            )
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`.
        unsafe {
            if self.unregister_mapping(pointer, layout.size()) {
                return System.dealloc(pointer, layout);
            }
            self.resize_reservation(layout.size(), 0);
            MiMalloc.dealloc(pointer, layout);
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let (old_size, max_size) = (layout.size(), layout.size().max(new_size));
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`, and that
        // `new_size` is valid for its alignment.
        unsafe {
            if self.unregister_mapping(pointer, old_size) {
                if new_size >= MIN_LARGE_BYTES {
                    let resized = System.realloc(pointer, layout, new_size);
                    self.register_mapping(if resized.is_null() { pointer } else { resized });
                    return resized;
                }
                self.register_mapping(pointer);
            } else if self.resize_reservation(old_size, max_size) {
                let resized = MiMalloc.realloc(pointer, layout, new_size);
                let size = if resized.is_null() {
                    old_size
                } else {
                    new_size
                };
                self.resize_reservation(max_size, size);
                return resized;
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(pointer, old_size.min(new_size));
                self.dealloc(pointer, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn get_usage(heap: &Heap) -> (usize, usize) {
        let buffers = heap.lock_buffers();
        (buffers.pooled_bytes, buffers.mapped_addresses.len())
    }

    #[test]
    fn buffers_beyond_the_pool_limit_are_mapped() {
        let (heap, layout) = (Heap::new(), Layout::new::<[u8; MIB]>());
        heap.set_pool_limit(16 * MIB);
        // SAFETY: each buffer is freed once, with its layout.
        unsafe {
            let pointers = [(); 20].map(|()| heap.alloc(layout));
            assert_eq!(get_usage(&heap), (16 * MIB, 4));
            for pointer in pointers {
                heap.dealloc(pointer, layout);
            }
        }
        assert_eq!(get_usage(&heap), (0, 0));
    }

    #[test]
    fn resizing_across_allocators_keeps_the_content() {
        let (heap, mut layout) = (Heap::new(), Layout::new::<[u8; 64]>());
        heap.set_pool_limit(16 * MIB);
        // SAFETY: `layout` always describes the buffer at `pointer`, which is fully initialized.
        unsafe {
            let mut pointer = heap.alloc_zeroed(layout);
            let steps = [
                (MIB, (MIB, 0)),
                (MIB / 4, (MIB / 4, 0)),
                (2 * MIB, (0, 1)),
                (8 * MIB, (0, 1)),
                (64, (0, 0)),
            ];
            for (value, (size, expected_usage)) in (0u8..).zip(steps) {
                pointer = heap.realloc(pointer, layout, size);
                let content = std::slice::from_raw_parts(pointer, size.min(layout.size()));
                assert!(content.iter().all(|&byte| byte == value));
                assert_eq!(get_usage(&heap), expected_usage);
                pointer.write_bytes(value + 1, size);
                layout = Layout::array::<u8>(size).unwrap();
            }
            heap.dealloc(pointer, layout);
        }
    }
}
