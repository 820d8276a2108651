//! Sorts the resolved edits of many forks into document order.

use super::Point;
use crate::piece::MAX_PIECE_LENGTH;

/// Fewer items are a few ascending runs, which the standard sort merges quickly.
const MIN_RADIX_SORT_COUNT: usize = if cfg!(test) { 16 } else { 512 };
const MAX_DIGIT_BITS: u32 = if cfg!(test) { 4 } else { 11 };
const OFFSET_BITS: u32 = MAX_PIECE_LENGTH.ilog2() + 1;

/// Sorts `items` by `get_point`, stably.
pub fn sort_by_point<T: Clone>(items: &mut Vec<T>, get_point: impl Fn(&T) -> Point) {
    if items.len() < MIN_RADIX_SORT_COUNT {
        return items.sort_by_key(get_point);
    }
    // A character's offset is below `MAX_PIECE_LENGTH`, and that of an end point has all bits set.
    let get_key = |item: &T| {
        let point = get_point(item);
        point >> 16 << OFFSET_BITS | point & ((1 << OFFSET_BITS) - 1)
    };
    let key_bits = items
        .iter()
        .fold(1, |bits, item| bits | get_key(item))
        .ilog2()
        + 1;
    let digit_bits = key_bits.div_ceil(key_bits.div_ceil(MAX_DIGIT_BITS));
    let mut buffer = items.clone();
    for shift in (0..key_bits).step_by(digit_bits as usize) {
        let get_digit = |item: &T| (get_key(item) >> shift) as usize % (1 << digit_bits);
        let mut ends = vec![0u32; 1 << digit_bits];
        items.iter().for_each(|item| ends[get_digit(item)] += 1);
        let mut start = 0;
        for end in &mut ends {
            start += std::mem::replace(end, start);
        }
        for item in items.iter() {
            let end = &mut ends[get_digit(item)];
            buffer[*end as usize] = item.clone();
            *end += 1;
        }
        std::mem::swap(items, &mut buffer);
    }
}
