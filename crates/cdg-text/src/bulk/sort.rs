//! Sorts the resolved edits of many forks into document order.

use super::Point;
use crate::piece::MAX_PIECE_LENGTH;

/// Fewer items are a few ascending runs, which the standard sort merges quickly.
const MIN_RADIX_SORT_COUNT: usize = if cfg!(test) { 16 } else { 1024 };
const MAX_DIGIT_BITS: u32 = if cfg!(test) { 4 } else { 13 };
const OFFSET_BITS: u32 = MAX_PIECE_LENGTH.ilog2() + 1;

/// Sorts `items` by `get_point`, stably.
pub fn sort_by_point<T: Clone>(items: &mut Vec<T>, get_point: impl Fn(&T) -> Point) {
    if items.len() < MIN_RADIX_SORT_COUNT {
        return items.sort_by_key(get_point);
    }
    // Only an end point has more offset bits, and it has all of them.
    let ordinal_bits = items
        .iter()
        .fold(1, |bits, item| bits | get_point(item) >> 16)
        .ilog2()
        + 1;
    let digit_bits = ordinal_bits.div_ceil(ordinal_bits.div_ceil(MAX_DIGIT_BITS));
    let mut buffer = items.clone();
    sort_by_digit(&buffer, items, OFFSET_BITS, &get_point);
    for shift in (16..16 + ordinal_bits).step_by(digit_bits as usize) {
        sort_by_digit(items, &mut buffer, digit_bits, |item| {
            get_point(item) >> shift
        });
        std::mem::swap(items, &mut buffer);
    }
}

/// Sets `sorted` to `items`, stably sorted by the lowest `bit_count` bits of `get_key`.
#[inline(never)]
fn sort_by_digit<T: Clone>(
    items: &[T],
    sorted: &mut [T],
    bit_count: u32,
    get_key: impl Fn(&T) -> u64,
) {
    let mask = (1 << bit_count) - 1;
    let ends = &mut vec![0u32; mask + 1][..=mask];
    items
        .iter()
        .for_each(|item| ends[get_key(item) as usize & mask] += 1);
    let mut start = 0;
    for end in ends.iter_mut() {
        start += std::mem::replace(end, start);
    }
    for item in items {
        let end = &mut ends[get_key(item) as usize & mask];
        sorted[*end as usize] = item.clone();
        *end += 1;
    }
}
