//! The record that names an object and holds its only key.
//!
//! ```text
//! pointer     = version id key varint(term) varint(byte_count)
//!               varint(start_offset) varint(end_offset) varint(end_position)
//! item number = 1:1 object_number:31 byte_offset:32
//! ```

use std::ops::Range;

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use serde::{Deserialize, Serialize};

use crate::entry::{Content, Entry, ItemNumber};

/// It also covers the format of the object.
const FORMAT_VERSION: u8 = 1;
const ARCHIVED_BIT: ItemNumber = 1 << 63;

/// Random, so it is never reused.
pub type ObjectId = [u8; 16];

/// Identifies an object among those of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName {
    /// The Raft term of the leader that stored the object, or 0 after a restore.
    pub term: u64,
    pub id: ObjectId,
}

/// The entries whose end offsets are above `start_offset` and at most `end_offset`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogRange {
    pub start_offset: u64,
    pub end_offset: u64,
    /// The log position of the last entry.
    pub end_position: u64,
}

/// The ranges of one thread's pointers are disjoint.
#[derive(Clone, PartialEq, Eq)]
pub struct ObjectPointer {
    pub name: ObjectName,
    pub key: [u8; 32],
    /// The size of the plaintext.
    pub byte_count: usize,
    pub range: LogRange,
}

/// Returns the object number and the byte offset in `number`, if that item is archived.
pub(crate) fn parse_item_number(number: ItemNumber) -> Option<(u32, usize)> {
    (number & ARCHIVED_BIT != 0).then_some((
        ((number & !ARCHIVED_BIT) >> 32) as u32,
        number as u32 as usize,
    ))
}

/// Returns the number of the object that holds the chunk of `entry`.
pub(crate) fn find_object_number(entry: &Entry) -> Option<u32> {
    match entry.chunk.content {
        Content::Pieces(number) => Some(parse_item_number(number)?.0),
        Content::Inline(_) => None,
    }
}

impl ObjectPointer {
    /// Identifies the pointer within its thread.
    pub(crate) fn get_number(&self) -> u32 {
        u32::from_le_bytes(self.name.id.as_chunks().0[0]) >> 1
    }

    pub(super) fn build_item_number(&self, byte_offset: usize) -> ItemNumber {
        ARCHIVED_BIT | u64::from(self.get_number()) << 32 | byte_offset as u64
    }

    pub(super) fn overlaps(&self, offsets: Range<u64>) -> bool {
        self.range.start_offset < offsets.end && offsets.start < self.range.end_offset
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = [&[FORMAT_VERSION][..], &self.name.id, &self.key].concat();
        for value in [
            self.name.term,
            self.byte_count as u64,
            self.range.start_offset,
            self.range.end_offset,
            self.range.end_position,
        ] {
            write_varint(&mut output, value);
        }
        output
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        let (id, key, term) = (
            reader.read_array()?,
            reader.read_array()?,
            reader.read_varint()?,
        );
        let pointer = Self {
            name: ObjectName { term, id },
            key,
            byte_count: reader.read_u32()? as usize,
            range: LogRange {
                start_offset: reader.read_varint()?,
                end_offset: reader.read_varint()?,
                end_position: reader.read_varint()?,
            },
        };
        reader.expect_end().map(|()| pointer)
    }
}
