//! Searches imported and binary files for a text, in any common encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{BlobId, BlobRange, FileId};
use encoding_rs::Encoding;

use super::selection::Selection;
use super::{Occurrences, SearchGap};
use crate::query::join_ranges;
use crate::{Document, Error, Result, Source};

const LEGACY_ENCODINGS: &str = "big5 euc-jp euc-kr gb18030 ibm866 iso-8859-2 iso-8859-5 iso-8859-7 \
    iso-8859-15 koi8-r koi8-u macintosh shift_jis windows-874 windows-1250 windows-1251 \
    windows-1252 windows-1253 windows-1254 windows-1255 windows-1256 windows-1257 windows-1258";
/// gzip, zip, zstd, xz, bzip2 and 7z.
const COMPRESSION_SIGNATURES: [&[u8]; 6] = [
    b"\x1f\x8b",
    b"PK\x03\x04",
    b"\x28\xb5\x2f\xfd",
    b"\xfd7zXZ",
    b"BZh",
    b"7z\xbc\xaf",
];

fn list_encodings(text: &str) -> BTreeSet<Vec<u8>> {
    let code_points = text.chars().map(u32::from);
    let mut patterns = BTreeSet::from([
        text.as_bytes().to_vec(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        code_points.clone().flat_map(u32::to_le_bytes).collect(),
        code_points.flat_map(u32::to_be_bytes).collect(),
    ]);
    for label in LEGACY_ENCODINGS.split(' ') {
        let encoding = Encoding::for_label(label.as_bytes()).expect("the label is standard");
        if let (bytes, _, false) = encoding.encode(text) {
            patterns.insert(bytes.into_owned());
        }
    }
    patterns
}

/// Lists the bytes of `content` that match one of `patterns`. Zero bytes are left out, so that
/// placeholders in UTF-16 and UTF-32 still decode as placeholders.
fn find_byte_ranges(content: &[u8], patterns: &BTreeSet<Vec<u8>>) -> Vec<Range<usize>> {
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
pub(super) fn convert_to_scalars(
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

impl<S: Source> Document<S> {
    /// Returns the files that have each blob in some version, and whether it is their imported text.
    fn list_blob_uses(&mut self) -> Result<BTreeMap<BlobId, Vec<(FileId, bool)>>> {
        self.check_out(&self.index.graph.get_frontier())?;
        let mut uses = BTreeMap::<_, Vec<_>>::new();
        for (file, entry) in self.tree.list_imported_files() {
            uses.entry(entry.blob)
                .or_default()
                .push((file, entry.scalar_count.is_some()));
        }
        for record in self.index.files.list_records() {
            for &blob in record.blob.list_values().flatten() {
                uses.entry(blob).or_default().push((record.id, false));
            }
        }
        Ok(uses)
    }

    /// Adds to `occurrences` those of `ranges` that are in a blob of this thread. Threads share blobs,
    /// so a search no longer finds the ranges that another thread has erased.
    pub fn add_shared_ranges(
        &mut self,
        ranges: &BTreeSet<BlobRange>,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        let uses = self.list_blob_uses()?;
        for range in ranges {
            for &(file, _) in uses.get(&range.blob).into_iter().flatten() {
                occurrences.paths.extend(
                    self.tree
                        .find_last_state(file, &self.index)
                        .map(|state| state.entry.path),
                );
                occurrences.redaction.blob_ranges.push(*range);
            }
        }
        occurrences.redaction.blob_ranges.sort_unstable();
        occurrences.redaction.blob_ranges.dedup();
        Ok(())
    }

    /// Adds imported text to `selection`, and binary content to `occurrences`.
    pub(super) fn search_blobs(
        &mut self,
        pattern: &str,
        selection: &mut Selection,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        let patterns = list_encodings(pattern);
        for (blob, uses) in self.list_blob_uses()? {
            let content = match self.loader.read_blob(&self.index, blob) {
                Err(Error::MissingBlob(_)) => None,
                result => Some(result?.unwrap_or_default()),
            };
            let ranges = find_byte_ranges(content.as_deref().unwrap_or_default(), &patterns);
            for (file, is_text) in uses {
                let path = self
                    .tree
                    .find_last_state(file, &self.index)
                    .map_or_else(|| file.to_string().into(), |state| state.entry.path);
                let Some(content) = &content else {
                    occurrences.gaps.insert(SearchGap::MissingContent(path));
                    continue;
                };
                if is_text && let Ok(text) = str::from_utf8(content) {
                    convert_to_scalars(text, ranges.clone())
                        .for_each(|range| selection.add_range((file, None), range));
                    continue;
                }
                occurrences
                    .paths
                    .extend(ranges.first().map(|_| path.clone()));
                let convert_range = |range: &Range<usize>| BlobRange {
                    blob,
                    is_text: false,
                    offset: range.start as u32,
                    length: range.len() as u32,
                };
                occurrences
                    .redaction
                    .blob_ranges
                    .extend(ranges.iter().map(convert_range));
                if COMPRESSION_SIGNATURES
                    .iter()
                    .any(|signature| content.starts_with(signature))
                {
                    occurrences.gaps.insert(SearchGap::CompressedFile(path));
                }
            }
        }
        Ok(())
    }
}
