//! The global allocator: [`Allocator`], and in a node a pool of separately mapped large buffers.
//!
//! mimalloc never unmaps an arena, and a node's large buffers fragment its arenas to more than twice
//! their live size. Separate mappings waste nothing, but a new one costs a page fault for each 4 KiB.
//! The pool therefore keeps the most recently freed ones.
//!
//! A virtual machine serves first accesses at about 300 MB/s for each thread, which is less than a storm
//! uploads. So while the pool grows, other threads prepare its next buffers. See `journal/node-memory.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use cdg_buffer::allocator::Allocator;

const MIN_LARGE_BYTES: usize = 64 << 10;
const SIZE_CLASSES_PER_DOUBLING: usize = 4;
/// A buffer of more than this fraction of the pool is unmapped when it is freed.
const MAX_POOLED_DIVISOR: usize = 8;
const MAPPING_ALIGNMENT: usize = 16;

/// Buffers up to this size are prepared. It covers every packet and log entry of a backlog.
const MAX_PREPARED_BYTES: usize = 320 << 10;
/// The most buffers of one size that are prepared or requested.
const MAX_PREPARED_COUNT: usize = 8;
const PAGE_BYTES: usize = 4096;

pub struct Heap {
    pool: Mutex<Pool>,
    mapping_requested: Condvar,
}

struct FreeMapping {
    address: usize,
    size: usize,
    /// Whether it was prepared, and has not been used yet.
    is_new: bool,
}

/// Its collections allocate less than `MIN_LARGE_BYTES` at a time, which does not take the lock again.
struct Pool {
    /// Zero while mimalloc serves all sizes.
    max_free_bytes: usize,
    free_bytes: usize,
    /// Oldest first.
    free_mappings: VecDeque<FreeMapping>,
    /// The sizes of the mappings to prepare.
    requested_sizes: VecDeque<usize>,
    /// The mappings in use.
    used_addresses: BTreeSet<usize>,
}

#[inline]
fn is_large(layout: Layout) -> bool {
    (MIN_LARGE_BYTES..isize::MAX as usize / 2).contains(&layout.size())
        && layout.align() <= MAPPING_ALIGNMENT
}

/// Rounds the size of a large buffer up to its class.
fn get_mapping_layout(size: usize) -> Layout {
    let size = size.next_multiple_of((1 << size.ilog2()) / SIZE_CLASSES_PER_DOUBLING);
    Layout::from_size_align(size, MAPPING_ALIGNMENT).expect("`is_large` bounds the size")
}

impl Heap {
    pub const fn new() -> Self {
        Self {
            pool: Mutex::new(Pool {
                max_free_bytes: 0,
                free_bytes: 0,
                free_mappings: VecDeque::new(),
                requested_sizes: VecDeque::new(),
                used_addresses: BTreeSet::new(),
            }),
            mapping_requested: Condvar::new(),
        }
    }

    /// Maps large buffers separately from now on, and keeps up to `max_free_bytes` of them for reuse.
    pub fn enable_pool(&self, max_free_bytes: usize) {
        let max_list_bytes = 2 * size_of::<FreeMapping>() * (max_free_bytes / MIN_LARGE_BYTES + 1);
        assert!(
            max_list_bytes < MIN_LARGE_BYTES,
            "max_free_bytes {max_free_bytes} is too large"
        );
        // By default glibc raises this threshold, and then keeps freed buffers in its own arenas.
        // SAFETY: the call takes only integers.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MIN_LARGE_BYTES as libc::c_int);
        }
        self.lock_pool().max_free_bytes = max_free_bytes;
    }

    /// Waits until the pool needs a buffer, and adds one whose pages are present.
    pub fn prepare_mapping(&self) {
        let is_idle = |pool: &mut Pool| pool.requested_sizes.is_empty();
        let pool = self.mapping_requested.wait_while(self.lock_pool(), is_idle);
        let size = (pool.unwrap_or_else(PoisonError::into_inner).requested_sizes).pop_front();
        let layout = get_mapping_layout(size.expect("the queue is not empty"));
        // SAFETY: `layout` is not empty, the writes are within it, and nothing else has the mapping.
        unsafe {
            let pointer = System.alloc(layout);
            if !pointer.is_null() {
                for offset in (0..layout.size()).step_by(PAGE_BYTES) {
                    pointer.add(offset).write_volatile(0);
                }
                self.free_mapping(pointer, layout.size(), true);
            }
        }
    }

    fn lock_pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    fn needs_mapping(&self, layout: Layout) -> bool {
        is_large(layout) && self.lock_pool().max_free_bytes > 0
    }

    #[inline]
    fn is_mapping(&self, pointer: *mut u8, layout: Layout) -> bool {
        is_large(layout) && self.lock_pool().used_addresses.contains(&pointer.addr())
    }

    fn allocate_mapping(&self, size: usize, is_zeroed: bool) -> *mut u8 {
        let layout = get_mapping_layout(size);
        let mut pool = self.lock_pool();
        let mapping = pool.take_mapping(layout.size());
        let is_requested = mapping.as_ref().is_none_or(|mapping| mapping.is_new)
            && pool.request_mappings(layout.size());
        drop(pool);
        if is_requested {
            self.mapping_requested.notify_one();
        }
        let address = mapping.map(|mapping| mapping.address);
        // SAFETY: `layout` is not empty, and a free mapping has its size and no other user.
        let pointer = unsafe {
            match address.map(std::ptr::with_exposed_provenance_mut::<u8>) {
                Some(pointer) => {
                    pointer.write_bytes(0, if is_zeroed { size } else { 0 });
                    pointer
                }
                None if is_zeroed => System.alloc_zeroed(layout),
                None => System.alloc(layout),
            }
        };
        self.register_mapping(pointer);
        pointer
    }

    fn register_mapping(&self, pointer: *mut u8) {
        if !pointer.is_null() {
            (self.lock_pool().used_addresses).insert(pointer.expose_provenance());
        }
    }

    /// # Safety
    ///
    /// `pointer` must be a mapping for `size` bytes that nothing uses any more.
    unsafe fn free_mapping(&self, pointer: *mut u8, size: usize, is_new: bool) {
        let mut excess = self.lock_pool().add_mapping(FreeMapping {
            address: pointer.expose_provenance(),
            size: get_mapping_layout(size).size(),
            is_new,
        });
        while let Some(FreeMapping { address, size, .. }) = excess {
            let pointer = std::ptr::with_exposed_provenance_mut(address);
            // SAFETY: the pool has given up this mapping, which was allocated with that layout.
            unsafe { System.dealloc(pointer, get_mapping_layout(size)) };
            excess = self.lock_pool().pop_excess();
        }
    }

    /// Resizes a mapping, which the system allocator does without a copy.
    ///
    /// # Safety
    ///
    /// `pointer` must be a mapping for `old_size` bytes.
    unsafe fn resize_mapping(&self, pointer: *mut u8, old_size: usize, new_size: usize) -> *mut u8 {
        let [old_layout, new_layout] = [old_size, new_size].map(get_mapping_layout);
        // Another thread may get this address as soon as the mapping has moved.
        self.lock_pool().used_addresses.remove(&pointer.addr());
        // SAFETY: the mapping was allocated with `old_layout`.
        let resized = unsafe { System.realloc(pointer, old_layout, new_layout.size()) };
        self.register_mapping(if resized.is_null() { pointer } else { resized });
        resized
    }
}

impl Pool {
    fn is_pooled_size(&self, size: usize) -> bool {
        size <= self.max_free_bytes / MAX_POOLED_DIVISOR
    }

    fn take_mapping(&mut self, size: usize) -> Option<FreeMapping> {
        let index = (self.free_mappings.iter()).rposition(|mapping| mapping.size == size)?;
        self.free_bytes -= size;
        self.free_mappings.remove(index)
    }

    /// Requests two mappings for one that was not reused, so that the stock grows with the demand.
    /// Returns whether it has requested any.
    fn request_mappings(&mut self, size: usize) -> bool {
        let free_sizes = self.free_mappings.iter().map(|mapping| &mapping.size);
        let sizes = free_sizes.chain(&self.requested_sizes);
        let stock_count = sizes.filter(|&&other| other == size).count();
        let count = match size {
            ..=MAX_PREPARED_BYTES => MAX_PREPARED_COUNT.saturating_sub(stock_count).min(2),
            _ => 0,
        };
        self.requested_sizes
            .extend(std::iter::repeat_n(size, count));
        count > 0
    }

    /// Returns the first mapping that must be unmapped as a result.
    fn add_mapping(&mut self, mapping: FreeMapping) -> Option<FreeMapping> {
        self.used_addresses.remove(&mapping.address);
        if !self.is_pooled_size(mapping.size) {
            return Some(mapping);
        }
        self.free_bytes += mapping.size;
        self.free_mappings.push_back(mapping);
        self.pop_excess()
    }

    fn pop_excess(&mut self) -> Option<FreeMapping> {
        let mapping =
            (self.free_mappings).pop_front_if(|_| self.free_bytes > self.max_free_bytes)?;
        self.free_bytes -= mapping.size;
        Some(mapping)
    }
}

// SAFETY: a buffer is a mapping exactly while it is in `used_addresses`, so each buffer is resized and
// freed by the allocator that created it. An address leaves that set before it can be reused.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match self.needs_mapping(layout) {
            true => self.allocate_mapping(layout.size(), false),
            // SAFETY: the caller guarantees a valid `layout`.
            false => unsafe { Allocator.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match self.needs_mapping(layout) {
            true => self.allocate_mapping(layout.size(), true),
            // SAFETY: the caller guarantees a valid `layout`.
            false => unsafe { Allocator.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`.
        unsafe {
            match self.is_mapping(pointer, layout) {
                true => self.free_mapping(pointer, layout.size(), false),
                false => Allocator.dealloc(pointer, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`, and that
        // `new_size` is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (
                self.is_mapping(pointer, layout),
                self.needs_mapping(new_layout),
            ) {
                (false, false) => return Allocator.realloc(pointer, layout, new_size),
                (true, true)
                    if get_mapping_layout(layout.size()) == get_mapping_layout(new_size) =>
                {
                    return pointer;
                }
                (true, true) if !self.lock_pool().is_pooled_size(layout.size()) => {
                    return self.resize_mapping(pointer, layout.size(), new_size);
                }
                _ => {}
            }
            let moved = self.alloc(new_layout);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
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

    /// Returns the free bytes, and the number of mappings in use.
    fn get_usage(heap: &Heap) -> (usize, usize) {
        let pool = heap.lock_pool();
        (pool.free_bytes, pool.used_addresses.len())
    }

    #[test]
    fn freed_buffers_are_reused_up_to_the_limit() {
        let (heap, layout) = (Heap::new(), Layout::new::<[u8; MIB]>());
        // SAFETY: each buffer is initialized before it is read, and freed once, with its layout.
        unsafe {
            let earlier_pointer = heap.alloc(layout);
            heap.enable_pool(16 * MIB);
            heap.dealloc(earlier_pointer, layout);
            let pointers = [(); 20].map(|()| heap.alloc(layout));
            assert_eq!(get_usage(&heap), (0, 20));
            for pointer in pointers {
                pointer.write_bytes(1, MIB);
                heap.dealloc(pointer, layout);
            }
            assert_eq!(get_usage(&heap), (16 * MIB, 0));
            let reused = heap.alloc_zeroed(Layout::new::<[u8; MIB - 100]>());
            assert_eq!((reused, get_usage(&heap)), (pointers[19], (15 * MIB, 1)));
            assert!(
                std::slice::from_raw_parts(reused, MIB - 100)
                    .iter()
                    .all(|&byte| byte == 0)
            );
        }
    }

    #[test]
    fn buffers_are_prepared_only_while_the_pool_grows() {
        let (heap, layout) = (Heap::new(), Layout::new::<[u8; MIB / 4]>());
        heap.enable_pool(16 * MIB);
        let prepare_mappings = || {
            while !heap.lock_pool().requested_sizes.is_empty() {
                heap.prepare_mapping();
            }
        };
        // SAFETY: each buffer is freed at most once, with its layout.
        unsafe {
            for _ in 0..20 {
                heap.dealloc(heap.alloc(layout), layout);
            }
            prepare_mappings();
            assert_eq!(get_usage(&heap), (3 * MIB / 4, 0));
            for _ in 0..20 {
                assert!(!heap.alloc(layout).is_null());
                prepare_mappings();
            }
            assert_eq!(get_usage(&heap), (MAX_PREPARED_COUNT * MIB / 4, 20));
        }
    }

    #[test]
    fn resizing_across_allocators_keeps_the_content() {
        let (heap, mut layout) = (Heap::new(), Layout::new::<[u8; 64]>());
        heap.enable_pool(16 * MIB);
        // SAFETY: `layout` always describes the buffer at `pointer`, which is fully initialized.
        unsafe {
            let mut pointer = heap.alloc_zeroed(layout);
            let steps = [
                (MIB - 1, (0, 1)),
                (MIB, (0, 1)),
                (MIB / 4, (MIB, 1)),
                (3 * MIB, (MIB + MIB / 4, 1)),
                (8 * MIB, (MIB + MIB / 4, 1)),
                (64, (MIB + MIB / 4, 0)),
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
