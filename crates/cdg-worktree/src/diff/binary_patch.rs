//! Git's patch format for files that are not UTF-8.

use std::io::Read;

use flate2::Compression;
use flate2::read::ZlibEncoder;

use crate::git::compute_object_id;

const BASE85_DIGITS: &[u8; 85] =
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~";
/// A line starts with its byte count, as one of the 52 letters.
const MAX_LINE_BYTES: usize = 52;

/// Returns the `index` line and the hunks, forward and reverse, that turn `old` into `new`. `None` is an
/// absent file. `digit_count` is the length of the repository's object IDs.
pub fn format_binary_patch(old: Option<&[u8]>, new: Option<&[u8]>, digit_count: usize) -> String {
    let [old_id, new_id] = [old, new].map(|bytes| {
        bytes.map_or("0".repeat(digit_count), |bytes| {
            compute_object_id(bytes, digit_count)
        })
    });
    let mut patch = format!("index {old_id}..{new_id}\nGIT binary patch\n");
    for bytes in [new, old].map(Option::unwrap_or_default) {
        patch += &format!("literal {}\n", bytes.len());
        let mut compressed = Vec::new();
        (ZlibEncoder::new(bytes, Compression::fast()).read_to_end(&mut compressed))
            .expect("a slice is readable");
        for line in compressed.chunks(MAX_LINE_BYTES) {
            patch.push(BASE85_DIGITS[9 + line.len()].into());
            for group in line.chunks(4) {
                let value = u32::from_be_bytes(std::array::from_fn(|index| {
                    *group.get(index).unwrap_or(&0)
                }));
                let digits = (0..5)
                    .rev()
                    .map(|exponent| value / 85u32.pow(exponent) % 85);
                patch.extend(digits.map(|digit| char::from(BASE85_DIGITS[digit as usize])));
            }
            patch.push('\n');
        }
        patch.push('\n');
    }
    patch
}
