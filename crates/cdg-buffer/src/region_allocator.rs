//! A global allocator that divides buffers between mimalloc and the [`Region`].

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_ulonglong, c_void};
use std::time::Duration;

use mimalloc::MiMalloc;

use crate::region::{REGION, Region, is_region_layout};

/// It equals mimalloc until [`crate::allocator::enable_region`] is called.
pub struct Allocator;

/// Does nothing if the address space is limited, because the region would take it from mimalloc.
pub(crate) fn create_region(purge_delay: Duration) {
    extern "C" fn purge_region(_: bool, _: c_ulonglong, _: *mut c_void) {
        REGION.get().inspect(|region| region.try_purge());
    }
    let is_unlimited = |resource| {
        let mut limit = libc::rlimit {
            rlim_cur: 0,
            rlim_max: 0,
        };
        // SAFETY: `limit` is valid during the call. A failure leaves it at 0.
        unsafe { libc::getrlimit(resource, &mut limit) };
        limit.rlim_cur == libc::RLIM_INFINITY
    };
    if [libc::RLIMIT_AS, libc::RLIMIT_DATA]
        .into_iter()
        .all(is_unlimited)
        && let Ok(region) = Region::new(purge_delay)
        && REGION.set(region).is_ok()
    {
        // mimalloc calls it whenever it would purge its own memory, so a process that has only small
        // allocations left also releases the region's.
        // SAFETY: the function allocates nothing, and ignores its arguments.
        unsafe {
            libmimalloc_sys::mi_register_deferred_free(Some(purge_region), std::ptr::null_mut())
        };
    }
}

#[inline]
fn select_region(layout: Layout) -> Option<&'static Region> {
    is_region_layout(layout).then(|| REGION.get())?
}

/// Returns the region and the offset of the buffer at `pointer`, unless mimalloc has it.
#[inline]
fn find_buffer(pointer: *mut u8, layout: Layout) -> Option<(&'static Region, usize)> {
    let region = select_region(layout)?;
    Some((region, region.find_offset(pointer)?))
}

// SAFETY: a buffer in the region always has a layout that `is_region_layout` accepts, and no buffer of
// mimalloc has an address there. So each is resized and freed by the allocator that created it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        (select_region(layout).and_then(|region| region.allocate_buffer(layout.size(), false)))
            // SAFETY: the caller guarantees a valid `layout`.
            .unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        (select_region(layout).and_then(|region| region.allocate_buffer(layout.size(), true)))
            // SAFETY: the caller guarantees a valid `layout`.
            .unwrap_or_else(|| unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`.
        unsafe {
            match find_buffer(pointer, layout) {
                Some((region, offset)) => _ = region.resize_buffer(offset, layout.size(), 0),
                None => MiMalloc.dealloc(pointer, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `pointer` is a live buffer with `layout`, and that
        // `new_size` is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_buffer(pointer, layout), select_region(new_layout)) {
                (None, None) => return MiMalloc.realloc(pointer, layout, new_size),
                // A full region must not make each growth of such a buffer a copy.
                (None, Some(_)) if is_region_layout(layout) => {
                    return MiMalloc.realloc(pointer, layout, new_size);
                }
                (Some((region, offset)), Some(_))
                    if region.resize_buffer(offset, layout.size(), new_size) =>
                {
                    return pointer;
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

    #[test]
    fn resized_buffer_keeps_its_content_between_the_allocators() {
        create_region(Duration::ZERO);
        let mut layout = Layout::new::<[u8; 100]>();
        // SAFETY: `pointer` is always a live buffer with `layout`, of at least 100 bytes.
        unsafe {
            let mut pointer = Allocator.alloc_zeroed(layout);
            pointer.write_bytes(7, 100);
            for size in [20_000, 5 << 20, 30_000, 65 << 20, 40_000, 200] {
                pointer = Allocator.realloc(pointer, layout, size);
                layout = Layout::from_size_align(size, 1).unwrap();
                assert_eq!(*pointer.cast::<[u8; 100]>(), [7; 100]);
                let is_in_region = find_buffer(pointer, layout).is_some();
                assert_eq!(is_in_region, select_region(layout).is_some(), "{size}");
            }
            Allocator.dealloc(pointer, layout);
        }
    }
}
