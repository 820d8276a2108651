//! The hashes of a chunk's external IDs. A files part has them, so that a write finds a repeated
//! external ID without the transcript.
//!
//! ```text
//! table = (actor varint(entry count) entry*)*
//! entry = signed(sequence number, relative to the previous entry's) hash
//! ```

use cdg_graph::{ActorId, DeltaId};

use crate::binary::{Reader, write_signed, write_varint};
use crate::{DecodeError, Run};

/// The first 64 bits of the BLAKE3 hash of an external ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExternalIdHash([u8; 8]);

impl ExternalIdHash {
    pub fn compute(external_id: &str) -> Self {
        let hash = blake3::hash(external_id.as_bytes());
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The messages that have an external ID.
pub type ExternalIdTable = Vec<(DeltaId, ExternalIdHash)>;

pub(crate) fn encode_external_id_table(runs: &[Run]) -> Vec<u8> {
    let messages = Vec::from_iter(
        (runs.iter()).filter_map(|run| Some((run.header.id, run.header.get_external_id()?))),
    );
    let mut output = Vec::new();
    for group in messages.chunk_by(|(left, _), (right, _)| left.actor == right.actor) {
        output.extend(group[0].0.actor.0.to_le_bytes());
        write_varint(&mut output, group.len() as u64);
        let mut previous_sequence = 0;
        for (id, external_id) in group {
            write_signed(&mut output, i64::from(id.sequence) - previous_sequence);
            output.extend(ExternalIdHash::compute(external_id).0);
            previous_sequence = id.sequence.into();
        }
    }
    output
}

pub(crate) fn decode_external_id_table(bytes: &[u8]) -> Result<ExternalIdTable, DecodeError> {
    let (mut reader, mut table) = (Reader::new(bytes), Vec::new());
    while !reader.is_empty() {
        let (actor, mut sequence) = (ActorId(u64::from_le_bytes(reader.read_array()?)), 0u32);
        for _ in 0..reader.read_u32()? {
            sequence = sequence.wrapping_add(reader.read_signed()? as u32);
            let hash = ExternalIdHash(reader.read_array()?);
            table.push((DeltaId { actor, sequence }, hash));
        }
    }
    Ok(table)
}
