//! The operation that makes deleted characters visible again.
//!
//! ```text
//! revival = varint(offset) varint(skip count) varint(length)
//! ```

use crate::DecodeError;
use crate::binary::{Reader, write_varint};

/// Adjacent deleted characters of the version at a delta's parents, in Unicode scalar values.
///
/// The delta cancels those of their deletions that are its ancestors. A concurrent deletion still
/// applies, and concurrent revivals of one character give one character.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Revival {
    /// The number of visible characters before them.
    pub offset: u32,
    /// The number of deleted characters between the last of those and them.
    pub skip_count: u32,
    pub length: u32,
}

impl Revival {
    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        for value in [self.offset, self.skip_count, self.length] {
            write_varint(output, value.into());
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            offset: reader.read_u32()?,
            skip_count: reader.read_u32()?,
            length: reader.read_u32()?,
        })
    }
}
