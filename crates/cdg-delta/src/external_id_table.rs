//! The hashes of a chunk's external IDs. A files part has them, so that a write finds a repeated
//! external ID without the transcript.
//!
//! ```text
//! table         = (actor varint(entry count) entry*)*
//! entry         = signed(sequence number, relative to the previous entry's) 64-bit hash
//! compact table = (actor varint(first sequence number) bytes(bitmap) 48-bit hash*)*
//! ```
//!
//! A bitmap has one bit for each of the actor's messages from the first sequence number on, which is set
//! if it has a hash. Neither form refers to the chunk's rows, because a slice keeps the whole table.
//! See `journal/external-id-tables.md`.

use cdg_graph::{ActorId, DeltaId};

use crate::binary::{Annex, Reader, write_bytes, write_signed, write_varint};
use crate::{DecodeError, Operation, Run};

/// The values of [`Annex::kind`].
const FULL_KIND: u8 = 0;
const COMPACT_KIND: u8 = 1;
/// A chunk with fewer external IDs has a full table, which release 0.3.1 also reads.
const MIN_COMPACT_ID_COUNT: usize = 64;
const COMPACT_HASH_BYTES: usize = 6;

/// The first 64 or 48 bits of the BLAKE3 hash of an external ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ExternalIdHash {
    Full([u8; 8]),
    Compact([u8; COMPACT_HASH_BYTES]),
}

fn compute_hash<const N: usize>(external_id: &str) -> [u8; N] {
    let hash = blake3::hash(external_id.as_bytes());
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl ExternalIdHash {
    /// Returns each value that a table may have for `external_id`.
    pub fn list_forms(external_id: &str) -> [Self; 2] {
        [
            Self::Full(compute_hash(external_id)),
            Self::Compact(compute_hash(external_id)),
        ]
    }
}

/// The messages that have an external ID.
pub type ExternalIdTable = Vec<(DeltaId, ExternalIdHash)>;

/// Returns the annex kind of the table that a new chunk of `runs` gets.
pub(crate) fn select_table_kind(runs: &[Run]) -> u8 {
    let ids = runs.iter().filter_map(|run| run.header.get_external_id());
    match ids.count() >= MIN_COMPACT_ID_COUNT {
        true => COMPACT_KIND,
        false => FULL_KIND,
    }
}

/// Returns `None` for an unknown `kind`.
pub(crate) fn encode_external_id_table(runs: &[Run], kind: u8) -> Option<Vec<u8>> {
    match kind {
        FULL_KIND => Some(encode_full_table(runs)),
        COMPACT_KIND => Some(encode_compact_table(runs)),
        _ => None,
    }
}

fn encode_full_table(runs: &[Run]) -> Vec<u8> {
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
            output.extend(compute_hash::<8>(external_id));
            previous_sequence = id.sequence.into();
        }
    }
    output
}

fn encode_compact_table(runs: &[Run]) -> Vec<u8> {
    let mut output = Vec::new();
    let is_consecutive =
        |left: &Run, right: &Run| left.header.get_last_id().advance_by(1) == right.header.id;
    for group in runs.chunk_by(is_consecutive) {
        let headers = group.iter().map(|run| &run.header);
        let messages =
            headers.filter(|header| matches!(header.operation, Operation::Message { .. }));
        let (mut bitmap, mut hashes) = (Vec::new(), Vec::new());
        for (index, header) in messages.enumerate() {
            if let Some(external_id) = header.get_external_id() {
                bitmap.resize(index / 8 + 1, 0);
                bitmap[index / 8] |= 1 << (index % 8);
                hashes.extend(compute_hash::<COMPACT_HASH_BYTES>(external_id));
            }
        }
        if !hashes.is_empty() {
            output.extend(group[0].header.id.actor.0.to_le_bytes());
            write_varint(&mut output, group[0].header.id.sequence.into());
            write_bytes(&mut output, &bitmap);
            output.extend(hashes);
        }
    }
    output
}

/// `list_messages` returns the sequence numbers of an actor's known messages, from a delta on. The result
/// omits unknown messages of a compact table, and is `None` for an unknown kind.
pub(crate) fn decode_external_id_table<'a>(
    annex: Annex<'_>,
    list_messages: impl Fn(DeltaId) -> &'a [u32],
) -> Result<Option<ExternalIdTable>, DecodeError> {
    if ![FULL_KIND, COMPACT_KIND].contains(&annex.kind) {
        return Ok(None);
    }
    let (mut reader, mut table) = (Reader::new(annex.bytes), Vec::new());
    while !reader.is_empty() {
        let (actor, mut sequence) = (ActorId(u64::from_le_bytes(reader.read_array()?)), 0u32);
        if annex.kind == FULL_KIND {
            for _ in 0..reader.read_u32()? {
                sequence = sequence.wrapping_add(reader.read_signed()? as u32);
                let hash = ExternalIdHash::Full(reader.read_array()?);
                table.push((DeltaId { actor, sequence }, hash));
            }
            continue;
        }
        let sequences = list_messages(DeltaId::new(actor, reader.read_u32()?));
        let bitmap = reader.read_bytes()?;
        for index in (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 != 0)
        {
            let hash = ExternalIdHash::Compact(reader.read_array()?);
            let sequence = sequences.get(index);
            table.extend(sequence.map(|&sequence| (DeltaId { actor, sequence }, hash)));
        }
    }
    Ok(Some(table))
}
