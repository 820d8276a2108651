//! The compressed form of a page of a [`crate::PagedVec`].
//!
//! ```text
//! page   = zstd(varint(column count) column*), or zstd(0 postcard(items))
//! column = is_differential varint*
//! ```
//!
//! `postcard` writes an item of the index as a row of varints. Most fields rise steadily from one
//! item to the next, so their differences take almost no space.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub const PAGE_LENGTH: usize = 512;
const COMPRESSION_LEVEL: i32 = 1;
/// A wider item is a copy of an earlier one with few changes, which compresses better as a row.
const MAX_COLUMN_COUNT: usize = 12;

fn write_values<T: Serialize>(output: Vec<u8>, values: impl IntoIterator<Item = T>) -> Vec<u8> {
    values.into_iter().fold(output, |output, value| {
        postcard::to_extend(&value, output).expect("integers are serializable")
    })
}

fn read_values<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(value)
    })
}

/// Encodes [`PAGE_LENGTH`] `items`, which consist of integers wider than a byte, enums and options.
pub fn encode_page<T: Serialize>(items: &[T]) -> Box<[u8]> {
    let mut output = write_values(vec![0], items);
    let value_count = output[1..].iter().filter(|byte| byte.is_ascii()).count();
    let column_count = value_count / PAGE_LENGTH;
    if value_count.is_multiple_of(PAGE_LENGTH) && column_count <= MAX_COLUMN_COUNT {
        let values = Vec::<u64>::from_iter(read_values(&output[1..]));
        output = vec![column_count as u8];
        for column in 0..column_count {
            let column = values[column..].iter().step_by(column_count).copied();
            let differences = column.clone().scan(0, |previous, value| {
                Some(value.wrapping_sub(std::mem::replace(previous, value)) as i64)
            });
            let count_bits = |value: u64| u64::BITS - value.leading_zeros();
            let sizes = differences
                .clone()
                .map(|difference| count_bits(difference.unsigned_abs()));
            let is_differential =
                4 * sizes.sum::<u32>() < 3 * column.clone().map(count_bits).sum::<u32>();
            output.push(is_differential.into());
            output = match is_differential {
                true => write_values(output, differences),
                false => write_values(output, column),
            };
        }
    }
    let page = zstd::bulk::compress(&output, COMPRESSION_LEVEL);
    page.expect("compression into a buffer of the zstd bound succeeds")[..].into()
}

pub fn decode_page<T: DeserializeOwned>(page: &[u8]) -> Vec<T> {
    let max_bytes = PAGE_LENGTH * (2 * size_of::<T>() + 11 * MAX_COLUMN_COUNT);
    let mut bytes = zstd::bulk::decompress(page, max_bytes).expect("the page was encoded here");
    if bytes[0] > 0 {
        let mut values = Vec::<u64>::from_iter(read_values(&bytes[1..]));
        let columns = values.as_chunks_mut::<{ PAGE_LENGTH + 1 }>().0;
        for [_, column @ ..] in columns.iter_mut().filter(|column| column[0] != 0) {
            let mut previous = 0u64;
            for value in column {
                previous = previous.wrapping_add(*value >> 1 ^ (*value & 1).wrapping_neg());
                *value = previous;
            }
        }
        let columns = &*columns;
        let list_row = |row: usize| columns.iter().map(move |column| column[row]);
        bytes = write_values(vec![0], (1..=PAGE_LENGTH).flat_map(list_row));
    }
    read_values(&bytes[1..]).collect()
}
