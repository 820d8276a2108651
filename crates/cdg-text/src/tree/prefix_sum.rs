//! Sums of the first lengths of a node, without a loop whose end would be mispredicted.

#[inline(always)]
pub(super) fn sum_prefix<T: Copy + Into<u32>, const N: usize>(
    lengths: &[T; N],
    count: usize,
) -> u32 {
    let masks = &const { &[[u32::MAX; N], [0; N]] }.as_flattened()[N - count..][..N];
    (0..N)
        .map(|index| lengths[index].into() & masks[index])
        .sum()
}

/// As [`sum_prefix`], for `lengths` below 2^15. The compiler needs 150 shuffles to widen those.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn sum_short_prefix<const N: usize>(lengths: &[u16; N], count: usize) -> u32 {
    use std::arch::x86_64::{__m128i, _mm_add_epi32, _mm_madd_epi16, _mm_setzero_si128};
    use std::mem::transmute;

    const { assert!(N.is_multiple_of(8)) };
    let factors = &const { &[[1u16; N], [0; N]] }.as_flattened()[N - count..][..N];
    let pairs = std::iter::zip(lengths.as_chunks::<8>().0, factors.as_chunks::<8>().0);
    // SAFETY: every x86-64 processor has SSE2, and the transmuted types accept all bit patterns.
    let sums = unsafe {
        let load_vector = |values: &[u16; 8]| transmute::<[u16; 8], __m128i>(*values);
        let sums = pairs.fold(_mm_setzero_si128(), |sums, (lengths, factors)| {
            _mm_add_epi32(
                sums,
                _mm_madd_epi16(load_vector(lengths), load_vector(factors)),
            )
        });
        transmute::<__m128i, [u32; 4]>(sums)
    };
    sums.iter().sum()
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) use sum_prefix as sum_short_prefix;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_equal_those_of_a_loop() {
        let lengths: [u16; 32] = std::array::from_fn(|index| i16::MAX as u16 - 1000 * index as u16);
        for count in 0..=lengths.len() {
            let expected: u32 = lengths[..count].iter().copied().map(u32::from).sum();
            assert_eq!(sum_prefix(&lengths, count), expected);
            assert_eq!(sum_short_prefix(&lengths, count), expected);
        }
    }
}
