//! One mapping that holds a process's buffers over 10 KiB, without size classes.
//!
//! mimalloc dedicates each 32 MiB of its arenas to one kind of size, and rounds sizes over 64 KiB up to a
//! multiple of that. So the memory that one phase of a download frees does not serve the next, and a
//! virtual machine takes 3 ms for each MB that is touched first. See `journal/replica-kernel-time.md`.
//!
//! Invariant: the free bytes of a slice without a release time are zero.

use std::alloc::Layout;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};

use crate::free_extents::FreeExtents;

/// The largest size of mimalloc's small pages. The nodes of [`FreeExtents`] are smaller, so they do not
/// take the lock again.
const MAX_SMALL_BYTES: usize = 10 << 10;
const MAX_BUFFER_BYTES: usize = 64 << 20;
/// Further buffers are left to mimalloc.
const REGION_BYTES: usize = 1 << 30;
/// Buffers share no cache line.
const ALIGNMENT_BYTES: usize = 128;
/// The unit in which memory returns to the kernel. It is a multiple of every page size in use.
const SLICE_BYTES: usize = 64 << 10;
const MIN_PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The number of searches for expired slices in each purge delay.
const PURGES_PER_DELAY: u64 = 4;

pub(crate) static REGION: OnceLock<Region> = OnceLock::new();

pub(crate) struct Region {
    mapping: MmapRaw,
    /// The offset of the first huge page in `mapping`. Other offsets count from there.
    padding_bytes: usize,
    epoch: Instant,
    purge_delay_ms: u64,
    state: Mutex<State>,
}

struct State {
    free_extents: FreeExtents,
    /// For each slice, when its last freed bytes may return to the kernel, or 0 if they have.
    release_times_ms: Box<[u64]>,
    next_purge_ms: u64,
}

/// Returns whether a region takes buffers with `layout`.
#[inline]
pub(crate) fn is_region_layout(layout: Layout) -> bool {
    (MAX_SMALL_BYTES + 1..=MAX_BUFFER_BYTES).contains(&layout.size())
        && layout.align() <= ALIGNMENT_BYTES
}

/// Returns the indexes of the slices that overlap `range`.
fn list_slices(range: &Range<usize>) -> Range<usize> {
    range.start / SLICE_BYTES..range.end.div_ceil(SLICE_BYTES)
}

impl Region {
    /// Freed memory is kept for `purge_delay`.
    pub fn new(purge_delay: Duration) -> std::io::Result<Self> {
        let mut options = MmapOptions::new();
        let options = options.len(REGION_BYTES + HUGE_PAGE_BYTES);
        let mapping = MmapRaw::from(options.no_reserve_swap().map_anon()?);
        // A kernel without huge pages refuses the advice.
        let _ = mapping.advise(Advice::HugePage);
        let purge_delay_ms = purge_delay.as_millis().try_into().unwrap_or(u64::MAX);
        let mut free_extents = FreeExtents::new();
        free_extents.free_extent(0..REGION_BYTES);
        Ok(Self {
            padding_bytes: mapping.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES,
            mapping,
            epoch: Instant::now(),
            purge_delay_ms,
            state: Mutex::new(State {
                free_extents,
                release_times_ms: vec![0; REGION_BYTES / SLICE_BYTES].into(),
                next_purge_ms: purge_delay_ms,
            }),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// It is never 0.
    fn get_time_ms(&self) -> u64 {
        self.epoch.elapsed().as_millis() as u64 + 1
    }

    fn get_pointer(&self, offset: usize) -> *mut u8 {
        (self.mapping.as_mut_ptr()).wrapping_add(self.padding_bytes + offset)
    }

    /// Returns the offset of `pointer`, if it is in the region.
    #[inline]
    pub fn find_offset(&self, pointer: *mut u8) -> Option<usize> {
        let offset = pointer.addr().wrapping_sub(self.get_pointer(0).addr());
        (offset < REGION_BYTES).then_some(offset)
    }

    /// Returns `None` if the region is full.
    pub fn allocate_buffer(&self, size: usize, is_zeroed: bool) -> Option<*mut u8> {
        let mut state = self.lock_state();
        let start = (state.free_extents).allocate_extent(size.next_multiple_of(ALIGNMENT_BYTES))?;
        let dirty_slice = list_slices(&(start..start + size))
            .filter(|_| is_zeroed)
            .rfind(|&index| state.release_times_ms[index] != 0);
        drop(state);
        let pointer = self.get_pointer(start);
        if let Some(index) = dirty_slice {
            // SAFETY: the first `size` bytes at `pointer` are mapped, and no other buffer has them.
            unsafe { pointer.write_bytes(0, size.min((index + 1) * SLICE_BYTES - start)) };
        }
        Some(pointer)
    }

    /// Changes the size of the buffer at `offset` without moving it. A `new_size` of 0 frees it. Returns
    /// false if the bytes after it are not free.
    ///
    /// # Safety
    ///
    /// The region has a buffer of `size` bytes at `offset`, whose bytes after `new_size` are no longer used.
    pub unsafe fn resize_buffer(&self, offset: usize, size: usize, new_size: usize) -> bool {
        let [end, new_end] =
            [size, new_size].map(|size| offset + size.next_multiple_of(ALIGNMENT_BYTES));
        if new_end >= end {
            return new_end == end
                || (self.lock_state().free_extents).allocate_at(end, new_end - end);
        }
        let now_ms = self.get_time_ms();
        let mut state = self.lock_state();
        state.free_extents.free_extent(new_end..end);
        self.schedule_release(&mut state, new_end..end, now_ms);
        self.purge_if_due(&mut state, now_ms);
        true
    }

    fn schedule_release(&self, state: &mut State, range: Range<usize>, now_ms: u64) {
        state.release_times_ms[list_slices(&range)]
            .fill(now_ms.saturating_add(self.purge_delay_ms));
    }

    /// Returns the expired free slices to the kernel, unless the lock is taken, also by this thread.
    pub fn try_purge(&self) {
        if let Ok(mut state) = self.state.try_lock() {
            self.purge_if_due(&mut state, self.get_time_ms());
        }
    }

    fn purge_if_due(&self, state: &mut State, now_ms: u64) {
        if now_ms < state.next_purge_ms {
            return;
        }
        state.next_purge_ms = now_ms + self.purge_delay_ms / PURGES_PER_DELAY;
        let is_expired = |time_ms: &u64| (1..=now_ms).contains(time_ms);
        for extent in state.free_extents.list_extents() {
            let mut index = extent.start.div_ceil(SLICE_BYTES);
            let times_ms = &mut state.release_times_ms[index..index.max(extent.end / SLICE_BYTES)];
            for run in times_ms.chunk_by_mut(|left, right| is_expired(left) == is_expired(right)) {
                if is_expired(&run[0]) && self.release_slices(index..index + run.len()) {
                    run.fill(0);
                }
                index += run.len();
            }
        }
    }

    /// Returns whether the slices `indexes`, which are free under the caller's lock, are now zero.
    fn release_slices(&self, indexes: Range<usize>) -> bool {
        let offset = self.padding_bytes + indexes.start * SLICE_BYTES;
        let (advice, length) = (UncheckedAdvice::DontNeed, indexes.len() * SLICE_BYTES);
        // SAFETY: the range is in the mapping, and no buffer overlaps it.
        unsafe { self.mapping.unchecked_advise_range(advice, offset, length) }.is_ok()
    }

    /// Faults in the huge page `index` if it is free. `MADV_POPULATE_WRITE` would need no allocation, but
    /// it holds the lock of the address space, for which other threads would then wait.
    fn prefault_page(&self, index: usize) {
        let start = index * HUGE_PAGE_BYTES;
        if (self.lock_state().free_extents).allocate_at(start, HUGE_PAGE_BYTES) {
            // SAFETY: the page is a buffer of this thread until it is freed.
            unsafe {
                for offset in (start..start + HUGE_PAGE_BYTES).step_by(MIN_PAGE_BYTES) {
                    self.get_pointer(offset).write_volatile(0);
                }
                self.resize_buffer(start, HUGE_PAGE_BYTES, 0);
            }
        }
    }

    /// It starts at the end, so that it is not in the way of the threads that allocate.
    pub fn prefault_prefix(&self, byte_count: usize) {
        let indexes = 0..byte_count.min(REGION_BYTES) / HUGE_PAGE_BYTES;
        indexes.rev().for_each(|index| self.prefault_page(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_resident_bytes(region: &Region, byte_count: usize) -> usize {
        // SAFETY: the call takes only an integer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let (mut flags, pointer) = (vec![0; byte_count / page_bytes], region.get_pointer(0));
        // SAFETY: `flags` has one byte for each page of the range.
        let code = unsafe { libc::mincore(pointer.cast(), byte_count, flags.as_mut_ptr()) };
        assert_eq!(code, 0);
        flags.iter().filter(|&flag| flag & 1 == 1).count() * page_bytes
    }

    /// Allocates, resizes and frees buffers, and checks that each keeps its content.
    fn run_random_operations(region: &Region, mut seed: u64) {
        let mut draw_number = |limit: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            (seed >> 33) as usize % limit
        };
        let mut buffers = [None::<(*mut u8, usize, u8)>; 16];
        for _ in 0..2000 {
            let (index, new_size) = (draw_number(buffers.len()), 1 + draw_number(300_000));
            let (is_selected, new_value) = (draw_number(2) == 0, 1 + draw_number(255) as u8);
            // SAFETY: each pointer is a live buffer of its size.
            unsafe {
                let has_value = |pointer, size, value| {
                    std::slice::from_raw_parts(pointer, size) == vec![value; size]
                };
                let (pointer, size) = match buffers[index].take() {
                    Some((pointer, size, value)) => {
                        assert!(has_value(pointer, size, value));
                        let offset = region.find_offset(pointer).unwrap();
                        if is_selected {
                            assert!(region.resize_buffer(offset, size, 0));
                            continue;
                        }
                        let is_resized = region.resize_buffer(offset, size, new_size);
                        assert!(has_value(pointer, size.min(new_size), value));
                        (pointer, if is_resized { new_size } else { size })
                    }
                    None => {
                        let pointer = region.allocate_buffer(new_size, is_selected).unwrap();
                        assert!(!is_selected || has_value(pointer, new_size, 0));
                        (pointer, new_size)
                    }
                };
                assert!(pointer.addr().is_multiple_of(ALIGNMENT_BYTES));
                pointer.write_bytes(new_value, size);
                buffers[index] = Some((pointer, size, new_value));
            }
        }
        for (pointer, size, _) in buffers.into_iter().flatten() {
            // SAFETY: the buffer is live, and is not used again.
            unsafe { region.resize_buffer(region.find_offset(pointer).unwrap(), size, 0) };
        }
    }

    #[test]
    fn concurrent_buffers_keep_their_content_during_purges_and_prefaults() {
        for purge_delay in [0, 2, 3_600_000].map(Duration::from_millis) {
            let region = &Region::new(purge_delay).unwrap();
            std::thread::scope(|scope| {
                for seed in 0..3 {
                    scope.spawn(move || run_random_operations(region, seed));
                }
                region.prefault_prefix(16 << 20);
            });
            let state = region.lock_state();
            assert_eq!(
                state.free_extents.list_extents().next(),
                Some(0..REGION_BYTES)
            );
        }
    }

    #[test]
    fn only_free_and_expired_slices_return_to_the_kernel() {
        const BUFFER_BYTES: usize = 2 * HUGE_PAGE_BYTES;
        let region = Region::new(Duration::from_secs(3600)).unwrap();
        for _ in 0..2 {
            let pointer = region.allocate_buffer(BUFFER_BYTES, false).unwrap();
            // SAFETY: the buffer has that size.
            unsafe { pointer.write_bytes(1, BUFFER_BYTES) };
        }
        // SAFETY: the first buffer is not used again.
        unsafe { region.resize_buffer(0, BUFFER_BYTES, 0) };
        for (now_ms, buffer_count) in [(3_500_000, 2), (7_200_000, 1)] {
            region.purge_if_due(&mut region.lock_state(), now_ms);
            let resident_bytes = count_resident_bytes(&region, 2 * BUFFER_BYTES);
            assert_eq!(resident_bytes, buffer_count * BUFFER_BYTES);
        }
    }

    #[test]
    fn full_region_refuses_a_buffer() {
        let region = Region::new(Duration::ZERO).unwrap();
        let buffers = std::iter::from_fn(|| region.allocate_buffer(MAX_BUFFER_BYTES, true));
        assert_eq!(buffers.count(), REGION_BYTES / MAX_BUFFER_BYTES);
        assert_eq!(region.find_offset(region.get_pointer(REGION_BYTES)), None);
    }
}
