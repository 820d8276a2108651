//! Sealed files: large values, which compactions leave in place.
//!
//! A sealed file is a segment outside the layers. The layers refer to its values by its ID and their
//! key, so it can be rewritten without them. That happens only to erase values or to free garbage.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;

use crate::error::{Result, StorageError};
use crate::file::FileName;
use crate::key::{KeyRange, KeyRef};
use crate::segment::{BlockCache, Segment, SegmentCursor, Value};

/// A file is rewritten when more than this fraction of it is garbage.
const GARBAGE_DIVISOR: u64 = 4;

/// Keyed by ID, which is the segment number that the file was created with.
pub(super) type SealedFiles = OrdMap<u64, Arc<Segment>>;

pub(super) fn has_excess_garbage(file: &Segment, garbage_bytes: u64) -> bool {
    garbage_bytes > file.get_byte_count() / GARBAGE_DIVISOR
}

pub(super) fn read_sealed_value(
    files: &SealedFiles,
    id: u64,
    key: KeyRef<'_>,
    cache: &BlockCache,
) -> Result<Bytes> {
    if let Some(file) = files.get(&id) {
        let range = KeyRange {
            start: key,
            ..KeyRange::ALL
        };
        let cursor = SegmentCursor::seek_in_segment(file, range, cache)?;
        if cursor.get_key() == Some(key)
            && let Value::Inline(bytes) = cursor.read_value()?
        {
            return Ok(bytes);
        }
    }
    Err(StorageError::new_corrupt(
        FileName::Segment(id),
        "a sealed value is missing",
    ))
}
