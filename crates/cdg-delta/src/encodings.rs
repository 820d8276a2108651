//! Finds a text in content of any common character encoding.

use std::collections::BTreeSet;
use std::ops::Range;

use encoding_rs::{Encoding, UTF_16BE, UTF_16LE};

use crate::{BlobId, BlobRange, join_ranges};

/// UTF-32 takes this many bytes for one byte of ASCII.
pub const MAX_ENCODING_FACTOR: usize = 4;
const LEGACY_ENCODINGS: &str = "big5 euc-jp euc-kr gb18030 ibm866 iso-8859-2 iso-8859-5 iso-8859-7 \
    iso-8859-15 koi8-r koi8-u macintosh shift_jis windows-874 windows-1250 windows-1251 \
    windows-1252 windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258";

fn list_legacy_encodings() -> impl Iterator<Item = &'static Encoding> {
    let labels = LEGACY_ENCODINGS.split(' ');
    labels.map(|label| Encoding::for_label(label.as_bytes()).expect("the label is standard"))
}

pub fn list_encodings(text: &str) -> BTreeSet<Vec<u8>> {
    let code_points = text.chars().map(u32::from);
    let mut patterns = BTreeSet::from([
        text.as_bytes().to_vec(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        code_points.clone().flat_map(u32::to_le_bytes).collect(),
        code_points.flat_map(u32::to_be_bytes).collect(),
    ]);
    for encoding in list_legacy_encodings() {
        if let (bytes, _, false) = encoding.encode(text) {
            patterns.insert(bytes.into_owned());
        }
    }
    patterns
}

/// The inverse of [`list_encodings`]: calls `visit` with each conversion of `content` to UTF-8.
/// With `is_ascii`, only ASCII text needs to be converted.
pub fn visit_decodings(content: &[u8], is_ascii: bool, visit: &mut dyn FnMut(&[u8])) {
    visit(content);
    let has_nul = content.contains(&0);
    if has_nul {
        visit(&Vec::from_iter(
            content.iter().copied().filter(|&byte| byte != 0),
        ));
    }
    if is_ascii || (!has_nul && str::from_utf8(content).is_ok()) {
        return;
    }
    let list_alignments = |unit_bytes| (0..unit_bytes).filter_map(|start| content.get(start..));
    let wide = list_alignments(2).flat_map(|bytes| [(UTF_16LE, bytes), (UTF_16BE, bytes)]);
    for (encoding, bytes) in wide.chain(list_legacy_encodings().map(|encoding| (encoding, content)))
    {
        visit(encoding.decode_without_bom_handling(bytes).0.as_bytes());
    }
    for bytes in list_alignments(4) {
        for decode_unit in [u32::from_le_bytes, u32::from_be_bytes] {
            let units = bytes.as_chunks().0.iter().copied().map(decode_unit);
            visit(String::from_iter(units.filter_map(char::from_u32)).as_bytes());
        }
    }
}

/// gzip, zip, zstd, xz, bzip2 and 7z.
const COMPRESSION_SIGNATURES: [&[u8]; 6] = [
    b"\x1f\x8b",
    b"PK\x03\x04",
    b"\x28\xb5\x2f\xfd",
    b"\xfd7zXZ",
    b"BZh",
    b"7z\xbc\xaf",
];

pub fn has_compression_signature(content: &[u8]) -> bool {
    (COMPRESSION_SIGNATURES.iter()).any(|signature| content.starts_with(signature))
}

/// Lists the bytes of `content` that match one of `patterns`. Zero bytes are left out, so that
/// placeholders in UTF-16 and UTF-32 still decode as placeholders.
pub fn find_byte_ranges(content: &[u8], patterns: &BTreeSet<Vec<u8>>) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    for pattern in patterns {
        for mut start in memchr::memmem::find_iter(content, pattern) {
            for part in pattern.split(|&byte| byte == 0) {
                ranges.extend((!part.is_empty()).then_some(start..start + part.len()));
                start += part.len() + 1;
            }
        }
    }
    join_ranges(&mut ranges);
    ranges
}

/// Converts sorted byte `ranges` of `text` to the scalars that they touch.
pub fn convert_to_scalars(
    text: &str,
    ranges: Vec<Range<usize>>,
) -> impl Iterator<Item = Range<u32>> {
    let (mut byte_offset, mut offset) = (0, 0);
    ranges.into_iter().map(move |range| {
        let start = text.floor_char_boundary(range.start);
        offset += text[std::mem::replace(&mut byte_offset, start)..start]
            .chars()
            .count() as u32;
        offset
            ..offset
                + text[start..text.ceil_char_boundary(range.end)]
                    .chars()
                    .count() as u32
    })
}

/// The encodings of a text, for the search of a blob that no known file has.
pub struct BlobPatterns(BTreeSet<Vec<u8>>);

impl BlobPatterns {
    pub fn new(text: &str) -> Self {
        Self(list_encodings(text))
    }

    /// Lists the occurrences in the `content` of `blob`. In UTF-8 they count scalars, so that the
    /// blob keeps its length as imported text.
    pub fn find_ranges(&self, blob: BlobId, content: &[u8]) -> Vec<BlobRange> {
        let ranges = find_byte_ranges(content, &self.0);
        let text = str::from_utf8(content).ok();
        let ranges = match text {
            Some(text) => Vec::from_iter(convert_to_scalars(text, ranges)),
            None => Vec::from_iter(
                ranges
                    .iter()
                    .map(|range| range.start as u32..range.end as u32),
            ),
        };
        Vec::from_iter(ranges.into_iter().map(|range| BlobRange {
            blob,
            is_text: text.is_some(),
            offset: range.start,
            length: range.len() as u32,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_decoding_restores_the_text_from_each_encoding_at_each_alignment() {
        for text in [
            "secret-123",
            "sécret-123",
            "пароль-123",
            "秘密の言葉123",
            "key-😀-123",
        ] {
            for (encoded, prefix_bytes) in list_encodings(text)
                .iter()
                .flat_map(|encoded| (0..4).map(move |count| (encoded, count)))
            {
                let (content, mut is_found) =
                    ([&b"a= "[..prefix_bytes], encoded, b" \xff"].concat(), false);
                visit_decodings(&content, text.is_ascii(), &mut |bytes| {
                    is_found |= String::from_utf8_lossy(bytes).contains(text);
                });
                assert!(is_found, "{text} in {content:?}");
            }
        }
    }
}
