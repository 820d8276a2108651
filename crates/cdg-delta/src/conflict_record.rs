//! The record of a conflict that a three-way merge found.
//!
//! ```text
//! conflict_record = count (offset length)*
//! ```

use crate::DecodeError;
use crate::binary::{Reader, write_varint};
use crate::limits::{MAX_REFERENCE_COUNT, check_limit};

#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct ConflictRecord {
    /// The offset and length of each conflicting region, in Unicode scalar values at the parents.
    pub regions: Box<[(u32, u32)]>,
}

impl ConflictRecord {
    pub(crate) fn get_max_encoded_bytes(&self) -> usize {
        4 + 10 * self.regions.len()
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        check_limit(
            "conflict region count",
            self.regions.len(),
            MAX_REFERENCE_COUNT,
        )
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.regions.len() as u64);
        for &(offset, length) in &self.regions {
            write_varint(output, offset.into());
            write_varint(output, length.into());
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let regions = reader.read_list("conflict region count", MAX_REFERENCE_COUNT, |reader| {
            Ok((reader.read_u32()?, reader.read_u32()?))
        })?;
        Ok(Self { regions })
    }
}
