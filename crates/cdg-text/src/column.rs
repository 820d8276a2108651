//! Bit-packed columns of integers.
//!
//! ```text
//! table = varint(row_count) column*
//! column = group*                                   one for each 128 rows
//! group = varint(minimum) width packed
//! ```
//!
//! `packed` holds the differences from `minimum` in the SIMD layout of `BitPacker4x`, without the
//! words that hold no row.

use bitpacking::{BitPacker, BitPacker4x};
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};

use crate::memory::run_vectorized;

const GROUP_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const MAX_GROUP_BYTES: usize = GROUP_LENGTH * size_of::<u32>();

/// Writes the first `row_count` values of each of `columns`.
pub fn write_table(output: &mut Vec<u8>, columns: &[impl AsRef<[u32]>], row_count: usize) {
    write_varint(output, row_count as u64);
    let (mut differences, mut packed) = ([0; GROUP_LENGTH], [0; MAX_GROUP_BYTES]);
    let packer = BitPacker4x::new();
    for column in columns {
        for group in column.as_ref()[..row_count].chunks(GROUP_LENGTH) {
            let (minimum, bits) = run_vectorized(
                #[inline(always)]
                || subtract_minimum(group, &mut differences),
            );
            differences[group.len()..].fill(0);
            let width = (u32::BITS - bits.leading_zeros()) as u8;
            packer.compress(&differences, &mut packed, width);
            write_varint(output, minimum.into());
            output.push(width);
            output.extend_from_slice(&packed[..get_packed_bytes(group.len(), width)]);
        }
    }
}

/// Returns the minimum of `values`, and the union of the bits of their `differences` from it.
#[inline(always)]
fn subtract_minimum(values: &[u32], differences: &mut [u32]) -> (u32, u32) {
    let (minimum, mut bits) = (values.iter().copied().fold(u32::MAX, u32::min), 0);
    for (difference, value) in differences.iter_mut().zip(values) {
        *difference = value - minimum;
        bits |= *difference;
    }
    (minimum, bits)
}

/// Returns the size of `count` packed values, which fill four interleaved lanes of 32-bit words.
fn get_packed_bytes(count: usize, width: u8) -> usize {
    (count.div_ceil(4) * usize::from(width)).div_ceil(32) * 16
}

/// Reads a table into `columns`, and returns its row count.
pub fn read_table(reader: &mut Reader<'_>, columns: &mut [Vec<u32>]) -> Result<usize, DecodeError> {
    let packer = BitPacker4x::new();
    let row_count = reader.read_u32()? as usize;
    if row_count / GROUP_LENGTH > reader.get_remaining().len() {
        return Err(DecodeError::Truncated);
    }
    for column in columns {
        column.resize(row_count.next_multiple_of(GROUP_LENGTH), 0);
        let groups = column.as_chunks_mut::<GROUP_LENGTH>().0.iter_mut();
        for (group, start) in groups.zip((0..).step_by(GROUP_LENGTH)) {
            let (minimum, width) = (reader.read_u32()?, reader.read_u8()?);
            if u32::from(width) > u32::BITS {
                return Err(DecodeError::Invalid("column width exceeds 32 bits"));
            }
            let count = GROUP_LENGTH.min(row_count - start);
            let packed = reader.read_slice(get_packed_bytes(count, width))?;
            if packed.len() >= BitPacker4x::compressed_block_size(width) {
                packer.decompress(packed, group, width);
            } else {
                let mut padded = [0; MAX_GROUP_BYTES];
                padded[..packed.len()].copy_from_slice(packed);
                packer.decompress(&padded, group, width);
            }
            if minimum != 0 {
                run_vectorized(
                    #[inline(always)]
                    move || {
                        for value in group {
                            *value = value.wrapping_add(minimum);
                        }
                    },
                );
            }
        }
        column.truncate(row_count);
    }
    Ok(row_count)
}

/// Sets `columns` to the rows that `get_row` returns for `items`.
#[inline(always)]
pub fn set_rows<T, const N: usize>(
    columns: &mut [Vec<u32>; N],
    items: &[T],
    get_row: impl Fn(&T) -> [u32; N],
) {
    let mut slices: [&mut [u32]; N] = std::array::from_fn(|_| Default::default());
    for (slice, column) in slices.iter_mut().zip(columns) {
        column.resize(items.len(), 0);
        *slice = &mut column[..items.len()];
    }
    for (index, item) in items.iter().enumerate() {
        let row = get_row(item);
        (0..N).for_each(|column| slices[column][index] = row[column]);
    }
}

/// Lists the rows of `columns`, which have equal lengths.
#[inline(always)]
pub fn list_rows<const N: usize>(columns: &[Vec<u32>; N]) -> impl Iterator<Item = [u32; N]> {
    // The compiler does not always inline `array::map`, and then checks each index.
    let (row_count, mut slices) = (columns[0].len(), [&[][..]; N]);
    (0..N).for_each(|column| slices[column] = &columns[column][..row_count]);
    (0..row_count).map(move |index| {
        let mut row = [0; N];
        (0..N).for_each(|column| row[column] = slices[column][index]);
        row
    })
}
