//! The list of files in an import, stored as blobs.
//!
//! ```text
//! part = version (bytes(path) mode blob varint(scalar count + 1, or 0 if binary))*
//! ```
//!
//! A part ends where the hash of a path says so, so similar trees share most of their parts.
//! Parts are not compressed, which keeps their IDs independent of the compressor's version.

use std::sync::Arc;

use bytes::Bytes;

use crate::binary::{Reader, write_bytes, write_varint};
use crate::limits::check_limit;
use crate::{BlobId, DecodeError, FileMode, validate_path};

const FORMAT_VERSION: u8 = 1;
const MEAN_PART_ENTRY_COUNT: u32 = 256;
const MAX_PART_ENTRY_COUNT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestEntry {
    pub path: Arc<str>,
    pub mode: FileMode,
    pub blob: BlobId,
    /// The length in Unicode scalar values, or `None` for a binary file.
    pub scalar_count: Option<u32>,
}

/// Encodes `entries`, which are sorted by path, into parts.
pub fn encode_manifest(entries: &[ManifestEntry]) -> Vec<Bytes> {
    let encode_part = |entries: &[ManifestEntry]| {
        let mut output = vec![FORMAT_VERSION];
        for entry in entries {
            write_bytes(&mut output, entry.path.as_bytes());
            output.push(entry.mode as u8);
            output.extend_from_slice(&entry.blob.0);
            write_varint(
                &mut output,
                entry.scalar_count.map_or(0, |count| u64::from(count) + 1),
            );
        }
        Bytes::from(output)
    };
    entries
        .split_inclusive(|entry| {
            crc32fast::hash(entry.path.as_bytes()).is_multiple_of(MEAN_PART_ENTRY_COUNT)
        })
        .flat_map(|entries| entries.chunks(MAX_PART_ENTRY_COUNT))
        .map(encode_part)
        .collect()
}

pub fn decode_manifest_part(bytes: &[u8]) -> Result<Vec<ManifestEntry>, DecodeError> {
    let mut reader = Reader::new(bytes);
    reader.expect_version(FORMAT_VERSION)?;
    let mut entries = Vec::new();
    while !reader.is_empty() {
        let path = reader.read_str()?;
        validate_path(path)?;
        entries.push(ManifestEntry {
            path: path.into(),
            mode: reader.read_u8()?.try_into()?,
            blob: BlobId(reader.read_array()?),
            scalar_count: reader.read_u32()?.checked_sub(1),
        });
        check_limit(
            "manifest part entry count",
            entries.len(),
            MAX_PART_ENTRY_COUNT,
        )?;
    }
    Ok(entries)
}
