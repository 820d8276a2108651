//! The record of the three-way check of one file in a merge.
//!
//! ```text
//! conflict_record = version version count (offset length)*
//! version         = count (actor:u64 sequence)*
//! ```

use cdg_graph::{ActorId, DeltaId, Frontier};

use crate::DecodeError;
use crate::binary::{Reader, write_varint};
use crate::limits::{MAX_PARENT_COUNT, MAX_REFERENCE_COUNT, check_limit};

#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct ConflictRecord {
    /// The target and the source of the merge. Their edits conflict only in `regions`.
    pub sides: [Frontier; 2],
    /// The offset and length of each conflicting region, in Unicode scalar values at the parents.
    pub regions: Box<[(u32, u32)]>,
}

impl ConflictRecord {
    pub(crate) fn get_max_encoded_bytes(&self) -> usize {
        12 + 13 * (self.sides[0].len() + self.sides[1].len()) + 10 * self.regions.len()
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        for side in &self.sides {
            check_limit("tip count", side.len(), MAX_PARENT_COUNT)?;
        }
        check_limit(
            "conflict region count",
            self.regions.len(),
            MAX_REFERENCE_COUNT,
        )
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        for side in &self.sides {
            write_varint(output, side.len() as u64);
            for tip in side.iter() {
                output.extend(tip.actor.0.to_le_bytes());
                write_varint(output, tip.sequence.into());
            }
        }
        write_varint(output, self.regions.len() as u64);
        for &(offset, length) in &self.regions {
            write_varint(output, offset.into());
            write_varint(output, length.into());
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut read_version = || {
            reader.read_list("tip count", MAX_PARENT_COUNT, |reader| {
                let actor = ActorId(u64::from_le_bytes(reader.read_array()?));
                Ok(DeltaId::new(actor, reader.read_u32()?))
            })
        };
        let sides = [read_version()?, read_version()?];
        let regions = reader.read_list("conflict region count", MAX_REFERENCE_COUNT, |reader| {
            Ok((reader.read_u32()?, reader.read_u32()?))
        })?;
        Ok(Self { sides, regions })
    }
}
