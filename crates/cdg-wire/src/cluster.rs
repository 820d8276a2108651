//! The identity of a cluster, which keeps a store from syncing with an unrelated one.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::DeltaId;

use crate::range::{read_actor, write_actor};

/// Random, and kept by a restore.
pub type ClusterId = [u8; 16];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterIdentity {
    pub id: ClusterId,
    /// 0 until the first restore or forced recovery. Each of those chooses a new value.
    pub timeline: u64,
}

impl ClusterIdentity {
    pub fn encode(self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.id);
        write_varint(output, self.timeline);
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            id: reader.read_array()?,
            timeline: reader.read_varint()?,
        })
    }
}

/// What a store knows about the cluster that it belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExpectedCluster {
    /// The store has never synced.
    #[default]
    Any,
    /// The store last synced in format 1, which has no cluster ID. Its cluster has this delta,
    /// unless it was restored.
    HolderOf(DeltaId),
    Id(ClusterId),
}

impl ExpectedCluster {
    pub fn encode(self, output: &mut Vec<u8>) {
        match self {
            Self::Any => output.push(0),
            Self::HolderOf(id) => {
                output.push(1);
                write_actor(output, id.actor);
                write_varint(output, id.sequence.into());
            }
            Self::Id(id) => {
                output.push(2);
                output.extend_from_slice(&id);
            }
        }
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(Self::Any),
            1 => Ok(Self::HolderOf(DeltaId::new(
                read_actor(reader)?,
                reader.read_u32()?,
            ))),
            2 => reader.read_array().map(Self::Id),
            _ => Err(DecodeError::Invalid("unknown kind of expected cluster")),
        }
    }
}
