//! The compressed form of a page of a [`crate::PagedVec`].
//!
//! ```text
//! page   = zstd(varint(column count) column*), or zstd(0 postcard(items))
//! column = is_differential varint*
//! ```
//!
//! `postcard` writes an item of the index as a row of varints. Most fields rise steadily from one
//! item to the next, so their differences take almost no space.

use std::cell::RefCell;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::zstd_safe::{CCtx, DCtx, compress_bound};

pub const PAGE_LENGTH: usize = 512;
const COMPRESSION_LEVEL: i32 = 1;
/// A wider item is a copy of an earlier one with few changes, which compresses better as a row.
const MAX_COLUMN_COUNT: usize = 12;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

fn write_varints(output: &mut Vec<u8>, values: impl Iterator<Item = u64>) {
    values.for_each(|mut value| {
        while value >= 0x80 {
            output.push(value as u8 | 0x80);
            value >>= 7;
        }
        output.push(value as u8);
    })
}

fn read_values<T: DeserializeOwned>(bytes: &[u8], count: usize) -> Vec<T> {
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    Vec::from_iter(
        (0..count).map(|_| T::deserialize(&mut deserializer).expect("the page was encoded here")),
    )
}

/// Encodes [`PAGE_LENGTH`] `items`, which consist of integers wider than a byte, enums and options.
pub fn encode_page<T: Serialize>(items: &[T]) -> Box<[u8]> {
    let mut output = items
        .iter()
        .try_fold(vec![0], |output, item| postcard::to_extend(item, output))
        .expect("the index is serializable");
    let value_count = output[1..].iter().filter(|byte| byte.is_ascii()).count();
    let column_count = value_count / PAGE_LENGTH;
    if value_count.is_multiple_of(PAGE_LENGTH) && column_count <= MAX_COLUMN_COUNT {
        let values: Vec<u64> = read_values(&output[1..], value_count);
        output = vec![column_count as u8];
        for column in 0..column_count {
            let column = values[column..].iter().step_by(column_count).copied();
            let differences = column.clone().scan(0, |previous, value| {
                let difference = value.wrapping_sub(std::mem::replace(previous, value)) as i64;
                Some((difference << 1 ^ difference >> 63) as u64)
            });
            let count_bits = |value: u64| u64::BITS - value.leading_zeros();
            let sizes = differences.clone().map(count_bits);
            let is_differential =
                4 * sizes.sum::<u32>() < 3 * column.clone().map(count_bits).sum::<u32>();
            output.push(is_differential.into());
            match is_differential {
                true => write_varints(&mut output, differences),
                false => write_varints(&mut output, column),
            }
        }
    }
    let mut page = Vec::with_capacity(compress_bound(output.len()));
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut page, &output, COMPRESSION_LEVEL))
        .expect("compression into a buffer of the zstd bound succeeds");
    page[..].into()
}

pub fn decode_page<T: DeserializeOwned>(page: &[u8]) -> Vec<T> {
    let max_bytes = PAGE_LENGTH * (2 * size_of::<T>() + 11 * MAX_COLUMN_COUNT);
    let mut bytes = Vec::with_capacity(max_bytes);
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress(&mut bytes, page))
        .expect("the page was encoded here");
    if bytes[0] > 0 {
        let mut values = read_values::<u64>(&bytes[1..], usize::from(bytes[0]) * (PAGE_LENGTH + 1));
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
        bytes.truncate(1);
        write_varints(&mut bytes, (1..=PAGE_LENGTH).flat_map(list_row));
    }
    read_values(&bytes[1..], PAGE_LENGTH)
}
