//! Positions in a thread's log, and the hash chain that identifies a prefix of it.
//!
//! The chain is a polynomial in the digests of the run headers. It does not depend on how runs are
//! grouped into chunks, or on their text, so repacking and redaction keep every cursor valid. It
//! detects a log that was restored or replaced; it is not a defence against a hostile server.

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{DecodeError, RunHeader};
use cdg_graph::{ActorId, DeltaId};

const CHAIN_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A prefix of a thread's log. The default is the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The number of runs in the prefix.
    pub offset: u64,
    pub hash: u64,
}

impl Cursor {
    /// Returns the cursor of a log that holds exactly `headers`.
    pub(crate) fn from_headers<'a>(headers: impl IntoIterator<Item = &'a RunHeader>) -> Self {
        headers.into_iter().fold(Self::default(), |cursor, header| {
            cursor.append_suffix(Self {
                offset: 1,
                hash: compute_digest(header),
            })
        })
    }

    /// Returns the cursor of this log followed by the log `suffix`.
    pub(crate) fn append_suffix(self, suffix: Self) -> Self {
        let factor = CHAIN_MULTIPLIER.wrapping_pow(suffix.offset as u32);
        Self {
            offset: self.offset + suffix.offset,
            hash: self.hash.wrapping_mul(factor).wrapping_add(suffix.hash),
        }
    }

    /// Replaces the cursor by `other` if that is further in the same log.
    pub(crate) fn advance_to(&mut self, other: Self) {
        if other.offset > self.offset {
            *self = other;
        }
    }

    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, self.offset);
        output.extend_from_slice(&self.hash.to_le_bytes());
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            offset: reader.read_varint()?,
            hash: u64::from_le_bytes(reader.read_array()?),
        })
    }
}

/// The SplitMix64 output function: a bijection in which each input bit affects every output bit.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(CHAIN_MULTIPLIER);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn compute_digest(header: &RunHeader) -> u64 {
    [header.id, header.get_last_id(), header.cause]
        .iter()
        .chain(header.parents.iter())
        .flat_map(|id| [id.actor.0, id.sequence.into()])
        .fold(mix_bits(header.time_ms), |digest, word| {
            mix_bits(digest ^ word)
        })
}

/// The deltas of `actor` with sequence numbers in `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeltaRange {
    pub actor: ActorId,
    pub start: u32,
    pub end: u32,
}

impl DeltaRange {
    pub fn contains(&self, id: DeltaId) -> bool {
        self.actor == id.actor && (self.start..self.end).contains(&id.sequence)
    }

    pub fn get_delta_count(&self) -> u64 {
        (self.end - self.start).into()
    }
}

impl From<&RunHeader> for DeltaRange {
    fn from(header: &RunHeader) -> Self {
        Self {
            actor: header.id.actor,
            start: header.id.sequence,
            end: header.get_end_sequence(),
        }
    }
}

pub(crate) fn write_actor(output: &mut Vec<u8>, actor: ActorId) {
    output.extend_from_slice(&actor.0.to_le_bytes());
}

pub(crate) fn read_actor(reader: &mut Reader<'_>) -> Result<ActorId, DecodeError> {
    Ok(ActorId(u64::from_le_bytes(reader.read_array()?)))
}
