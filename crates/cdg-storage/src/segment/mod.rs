//! Immutable files of entries that are sorted by key.
//!
//! ```text
//! manifest ──> root block ──> index blocks ──> data blocks ──> large values
//! ```
//!
//! Each arrow is a [`Location`], which includes the checksum of its target. A lost or misdirected
//! write is therefore detected like a flipped bit, and every byte of the file is covered. All
//! blocks are loaded on demand, so an open segment costs one descriptor and its first and last key.

mod block;
mod cache;
mod cursor;
mod layer;
mod shard_sizes;
mod writer;

use std::sync::Arc;

use bytes::Bytes;

use self::block::Block;
pub(crate) use self::block::{Location, SealedReference, Value};
pub(crate) use self::cache::BlockCache;
pub(crate) use self::cursor::SegmentCursor;
pub(crate) use self::layer::Layer;
pub use self::shard_sizes::ShardSizes;
pub(crate) use self::writer::SegmentWriter;
use crate::error::{Result, StorageError};
use crate::file::{Directory, File, FileName};
use crate::key::{Key, KeyRange};

/// The number of blocks on the path from the root to an entry.
const TREE_HEIGHT: usize = 3;
const TRUNCATION_STEP_BYTES: usize = 1 << 20;

/// What the manifest records about a segment.
#[derive(Clone, Debug)]
pub(crate) struct SegmentMetadata {
    pub number: u64,
    /// The segment has no entry that a range tombstone of at most this generation deletes.
    pub generation: u64,
    pub first_key: Key,
    pub last_key: Key,
    /// A compaction has moved the entries before this key, so cursors skip them.
    pub start_key: Key,
    /// The last bytes of the file.
    pub root: Location,
}

#[derive(Clone)]
pub(crate) struct Segment {
    pub metadata: SegmentMetadata,
    file: Arc<File>,
    /// Damaged blocks and values, which cursors skip.
    pub lost_offsets: Vec<u64>,
}

impl Segment {
    pub fn open(directory: &Directory, metadata: SegmentMetadata) -> Result<Self> {
        let file = Arc::new(directory.open_file(FileName::Segment(metadata.number))?);
        let segment = Self {
            metadata,
            file,
            lost_offsets: Vec::new(),
        };
        let (actual, expected) = (segment.file.get_length()?, segment.get_byte_count());
        if actual != expected {
            let reason = format!("length is {actual} bytes, expected {expected}");
            return Err(StorageError::new_corrupt(segment.get_file_name(), reason));
        }
        Ok(segment)
    }

    pub fn get_file_name(&self) -> FileName {
        self.file.get_name().clone()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.metadata.root.get_end_offset()
    }

    /// Frees the blocks of a removed segment in steps, unless a job still reads it. Log syncs can
    /// wait for as long as the file system needs to discard the blocks of one step.
    pub fn free_blocks(self: Arc<Self>) {
        let byte_count = self.get_byte_count();
        if let Some(file) = Arc::into_inner(self).and_then(|segment| Arc::into_inner(segment.file))
        {
            let lengths = (0..byte_count as usize).step_by(TRUNCATION_STEP_BYTES);
            // After an error, closing the file frees the remaining blocks.
            let _ = lengths
                .rev()
                .try_for_each(|length| file.set_length(length as u64));
        }
    }

    pub fn overlaps(&self, range: KeyRange<'_>) -> bool {
        self.metadata.first_key.as_ref() < range.end
            && range.start <= self.metadata.last_key.as_ref()
    }

    /// Reads the bytes at `location` and verifies their checksum.
    pub fn read_location(&self, location: Location) -> Result<Bytes> {
        let Location { offset, length, .. } = location;
        if location.get_end_offset() <= self.get_byte_count() {
            let bytes = self.file.read_at(offset, length as usize)?;
            if crc32fast::hash(&bytes) == location.checksum {
                return Ok(bytes);
            }
        }
        let reason = format!("checksum mismatch in {length} bytes at offset {offset}");
        Err(StorageError::new_corrupt(self.get_file_name(), reason))
    }

    fn load_block(&self, location: Location, cache: &BlockCache) -> Result<Arc<Block>> {
        cache.get_or_load((self.metadata.number, location.offset), || {
            Block::decode(&self.read_location(location)?)
                .map_err(|error| StorageError::from_decode(self.get_file_name(), error))
        })
    }
}
