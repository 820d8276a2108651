//! Bit-packed columns of integers.
//!
//! ```text
//! table = varint(row_count) column*
//! column = group*                                   one for each 128 rows
//! group = varint(minimum) width varint(length) packed
//! ```
//!
//! `packed` holds the differences from `minimum` in the SIMD layout of `BitPacker4x`, without its
//! trailing zero bytes.

use bitpacking::{BitPacker, BitPacker4x};
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

const GROUP_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const MAX_GROUP_BYTES: usize = GROUP_LENGTH * size_of::<u32>();

/// Writes `columns`, which have equal lengths.
pub fn write_table(output: &mut Vec<u8>, columns: &[Vec<u32>]) {
    let packer = BitPacker4x::new();
    write_varint(output, columns[0].len() as u64);
    for group in columns
        .iter()
        .flat_map(|column| column.chunks(GROUP_LENGTH))
    {
        let minimum = group.iter().copied().fold(u32::MAX, u32::min);
        let mut differences = [0; GROUP_LENGTH];
        for (difference, value) in differences.iter_mut().zip(group) {
            *difference = value - minimum;
        }
        let width = packer.num_bits(&differences);
        let mut packed = [0; MAX_GROUP_BYTES];
        let length = packer.compress(&differences, &mut packed, width);
        let last_index = packed[..length].iter().rposition(|&byte| byte != 0);
        write_varint(output, minimum.into());
        output.push(width);
        write_bytes(output, &packed[..last_index.map_or(0, |index| index + 1)]);
    }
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
        for group in column.as_chunks_mut::<GROUP_LENGTH>().0 {
            let (minimum, width) = (reader.read_u32()?, reader.read_u8()?);
            let packed = reader.read_bytes()?;
            if u32::from(width) > u32::BITS {
                return Err(DecodeError::Invalid("column width exceeds 32 bits"));
            }
            if packed.len() >= BitPacker4x::compressed_block_size(width) {
                packer.decompress(packed, group, width);
            } else {
                let mut padded = [0; MAX_GROUP_BYTES];
                padded[..packed.len()].copy_from_slice(packed);
                packer.decompress(&padded, group, width);
            }
            if minimum != 0 {
                for value in group {
                    *value = value.wrapping_add(minimum);
                }
            }
        }
        column.truncate(row_count);
    }
    Ok(row_count)
}

#[inline(always)]
pub fn push_row<const N: usize>(columns: &mut [Vec<u32>; N], row: [u32; N]) {
    for (column, value) in columns.iter_mut().zip(row) {
        column.push(value);
    }
}

/// Lists the rows of `columns`, which have equal lengths.
#[inline(always)]
pub fn list_rows<const N: usize>(columns: &[Vec<u32>; N]) -> impl Iterator<Item = [u32; N]> {
    let row_count = columns[0].len();
    let columns = columns.each_ref().map(|column| &column[..row_count]);
    (0..row_count).map(move |row| std::array::from_fn(|index| columns[index][row]))
}

/// Visits the rows that satisfy `is_selected`, without a branch on its result.
#[inline(always)]
pub fn visit_selected(
    row_count: usize,
    is_selected: impl Fn(usize) -> bool,
    mut visit: impl FnMut(usize),
) {
    for start in (0..row_count).step_by(u64::BITS as usize) {
        let rows = start..row_count.min(start + u64::BITS as usize);
        let mut mask = rows
            .rev()
            .fold(0, |mask, row| mask << 1 | u64::from(is_selected(row)));
        while mask != 0 {
            visit(start + mask.trailing_zeros() as usize);
            mask &= mask - 1;
        }
    }
}
