//! What a node reports about its disk, from cluster version 4 on.
//!
//! ```text
//! disk usage = spare_bytes count (shard byte_count)*
//! ```

use std::collections::BTreeMap;

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};

use crate::ShardId;
use crate::config::MAX_SHARD_COUNT;

#[derive(Clone, Debug)]
pub struct DiskUsage {
    /// The most that replicas from full nodes may add.
    pub spare_bytes: u64,
    /// A shard without stored data may be absent.
    pub shard_bytes: BTreeMap<ShardId, u64>,
}

impl DiskUsage {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.spare_bytes);
        write_varint(output, self.shard_bytes.len() as u64);
        for (&shard, &byte_count) in &self.shard_bytes {
            write_varint(output, shard.into());
            write_varint(output, byte_count);
        }
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            spare_bytes: reader.read_varint()?,
            shard_bytes: reader.read_list("shard count", MAX_SHARD_COUNT as usize, |reader| {
                Ok((reader.read_u32()?, reader.read_varint()?))
            })?,
        })
    }
}
