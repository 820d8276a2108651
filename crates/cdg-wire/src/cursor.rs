//! Positions in a thread's log, and the hash that identifies a prefix of it.
//!
//! The hash is a sum over the *set* of delta IDs in the prefix: a range of one actor adds
//! `F(actor, end) - F(actor, start)`. Adjacent ranges telescope, so joining runs, slicing them and
//! redacting their text keep every cursor valid. The hash detects a log that was restored or
//! replaced; it is not a defence against a hostile server.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::ActorId;

use crate::DeltaRange;

/// A prefix of a thread's log. The default is the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The number of deltas in the prefix.
    pub offset: u64,
    pub hash: u64,
}

impl Cursor {
    /// Returns the cursor of this prefix followed by the deltas of `ranges`.
    pub fn add_ranges(self, ranges: impl IntoIterator<Item = DeltaRange>) -> Self {
        ranges.into_iter().fold(self, |cursor, range| Self {
            offset: cursor.offset + range.get_delta_count(),
            hash: (cursor.hash)
                .wrapping_add(hash_length(range.actor, range.end))
                .wrapping_sub(hash_length(range.actor, range.start)),
        })
    }

    /// Replaces the cursor by `other` if that is further in the same log.
    pub fn advance_to(&mut self, other: Self) {
        if other.offset > self.offset {
            *self = other;
        }
    }

    pub fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, self.offset);
        output.extend_from_slice(&self.hash.to_le_bytes());
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            offset: reader.read_varint()?,
            hash: u64::from_le_bytes(reader.read_array()?),
        })
    }
}

/// The SplitMix64 output function: a bijection in which each input bit affects every output bit.
pub fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn hash_length(actor: ActorId, length: u32) -> u64 {
    mix_bits(mix_bits(actor.0) ^ u64::from(length))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_cursor(ranges: &[(u64, u32, u32)]) -> Cursor {
        Cursor::default().add_ranges(ranges.iter().map(|&(actor, start, end)| DeltaRange {
            actor: ActorId(actor),
            start,
            end,
        }))
    }

    #[test]
    fn cursor_depends_only_on_the_set_of_deltas() {
        let cursor = compute_cursor(&[(1, 0, 5), (2, 0, 3)]);
        assert_eq!(cursor.offset, 8);
        assert_eq!(cursor, compute_cursor(&[(1, 0, 2), (2, 0, 3), (1, 2, 5)]));
        assert_ne!(cursor, compute_cursor(&[(1, 0, 3), (2, 0, 5)]));
        assert_ne!(cursor, compute_cursor(&[(1, 0, 5), (3, 0, 3)]));
    }
}
