//! What the host knows about a log without reading it: its end, the length of each actor, and the
//! approximate offsets of each actor's runs. Loading reads a checkpoint and the entries after it.
//!
//! ```text
//! checkpoint = version end varint(end_position) varint(packed_offset)
//!              count actor* count (target_actor redaction_actor varint(sequence))*
//! actor      = id varint(length) varint(sample_position) count (varint(sequence) varint(offset))*
//! ```

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{DecodeError, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::keys::build_checkpoint_key;
use super::log::{Entry, ThreadLog};
use crate::Cursor;
use crate::cursor::{read_actor, write_actor};
use crate::store::{ReadError, ShardReader};
use crate::wire::write_list;

const FORMAT_VERSION: u8 = 1;
/// The search for a run reads about this much of the log.
const SAMPLE_INTERVAL_BYTES: u64 = 32 << 10;
/// A checkpoint takes about 16 bytes a sample, so this keeps it under an eighth of the log writes.
const CHECKPOINT_INTERVAL_BYTES_PER_SAMPLE: u64 = 128;

#[derive(Default)]
struct ActorRecord {
    /// The number of deltas in committed and proposed entries.
    length: u32,
    committed_length: u32,
    /// The log position of the last sample.
    sample_position: u64,
    /// Sequence numbers, each with the start offset of its entry, in ascending order.
    samples: SmallVec<[(u32, u64); 1]>,
}

#[derive(Default)]
pub struct LogIndex {
    /// The end of the log, proposed entries included.
    pub end: Cursor,
    pub end_position: u64,
    pub committed: Cursor,
    /// The entries before this offset need no repacking.
    pub packed_offset: u64,
    /// The number of redactions that were appended since the index was loaded.
    pub redaction_count: u64,
    checkpoint_position: u64,
    sample_count: usize,
    actors: FxHashMap<ActorId, ActorRecord>,
    /// The redactions that name runs beyond the log: for a target's actor and a redaction's actor,
    /// the last named sequence number. Only checkpoints record this, so each redaction writes one.
    early_redactions: BTreeMap<(ActorId, ActorId), u32>,
}

fn get_target_bounds(actor: ActorId) -> RangeInclusive<(ActorId, ActorId)> {
    (actor, ActorId(0))..=(actor, ActorId(u64::MAX))
}

impl LogIndex {
    pub fn load(reader: &mut dyn ShardReader, log: &ThreadLog) -> Result<Self, ReadError> {
        let mut index = match reader.get(log.shard, &build_checkpoint_key(&log.name))? {
            Some(checkpoint) => Self::decode_checkpoint(&checkpoint)?,
            None => Self::default(),
        };
        log.scan_entries(reader, index.end.offset, |entry| {
            index.append_entry(&entry);
            index.commit_entry(&entry);
            true
        })?;
        Ok(index)
    }

    /// Returns the number of deltas of `actor`, proposed entries included.
    pub fn get_length(&self, actor: ActorId) -> u32 {
        self.actors.get(&actor).map_or(0, |record| record.length)
    }

    pub fn get_committed_length(&self, actor: ActorId) -> u32 {
        self.actors
            .get(&actor)
            .map_or(0, |record| record.committed_length)
    }

    /// Returns an offset at or shortly before the run with `id`, or `None` if the log lacks `id`.
    pub fn find_search_offset(&self, id: DeltaId) -> Option<u64> {
        let record = self
            .actors
            .get(&id.actor)
            .filter(|record| id.sequence < record.length)?;
        let count = record
            .samples
            .partition_point(|&(sequence, _)| sequence <= id.sequence);
        record.samples[..count].last().map(|&(_, offset)| offset)
    }

    pub fn append_entry(&mut self, entry: &Entry) {
        (self.end, self.end_position) = (entry.end, entry.end_position);
        for range in &entry.ranges {
            let record = self.actors.entry(range.actor).or_default();
            if record.samples.is_empty()
                || entry.end_position > record.sample_position + SAMPLE_INTERVAL_BYTES
            {
                record.samples.push((record.length, entry.start.offset));
                record.sample_position = entry.end_position;
                self.sample_count += 1;
            }
            record.length = range.end;
            self.early_redactions
                .extract_if(get_target_bounds(range.actor), |_, sequence| {
                    *sequence < range.end
                })
                .for_each(drop);
        }
    }

    /// Records a redaction in the last appended entry.
    pub fn add_redaction(&mut self, header: &RunHeader) {
        self.redaction_count += 1;
        for target in header
            .operation
            .list_redacted_ranges()
            .iter()
            .map(|range| range.delta)
        {
            if target.sequence >= self.get_length(target.actor) {
                let key = (target.actor, header.id.actor);
                let sequence = self.early_redactions.entry(key).or_default();
                *sequence = target.sequence.max(*sequence);
            }
        }
    }

    /// Lists the redactions that name a run of `actor` which the log lacks.
    pub fn list_early_redactions(&self, actor: ActorId) -> impl Iterator<Item = DeltaId> {
        self.early_redactions
            .range(get_target_bounds(actor))
            .map(|(&(_, redaction_actor), _)| DeltaId::new(redaction_actor, 0))
    }

    pub fn commit_entry(&mut self, entry: &Entry) {
        self.committed = entry.end;
        for range in &entry.ranges {
            self.actors.entry(range.actor).or_default().committed_length = range.end;
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.actors.capacity() * size_of::<(ActorId, ActorRecord)>()
            + self.sample_count * size_of::<(u32, u64)>()
            + self.early_redactions.len() * size_of::<(ActorId, ActorId, u32)>()
    }

    /// Returns whether the log has grown by at least `interval_bytes` since the last checkpoint.
    pub fn is_checkpoint_due(&self, interval_bytes: u64) -> bool {
        let interval_bytes =
            interval_bytes.max(self.sample_count as u64 * CHECKPOINT_INTERVAL_BYTES_PER_SAMPLE);
        self.end_position >= self.checkpoint_position + interval_bytes
    }

    pub fn take_checkpoint(&mut self) -> Vec<u8> {
        self.checkpoint_position = self.end_position;
        let mut output = vec![FORMAT_VERSION];
        self.end.encode(&mut output);
        for value in [
            self.end_position,
            self.packed_offset,
            self.actors.len() as u64,
        ] {
            write_varint(&mut output, value);
        }
        for (&actor, record) in &self.actors {
            write_actor(&mut output, actor);
            write_varint(&mut output, record.length.into());
            write_varint(&mut output, record.sample_position);
            write_list(
                &mut output,
                &record.samples,
                |output, &(sequence, offset)| {
                    write_varint(output, sequence.into());
                    write_varint(output, offset);
                },
            );
        }
        write_varint(&mut output, self.early_redactions.len() as u64);
        for (&(target_actor, redaction_actor), &sequence) in &self.early_redactions {
            write_actor(&mut output, target_actor);
            write_actor(&mut output, redaction_actor);
            write_varint(&mut output, sequence.into());
        }
        output
    }

    fn decode_checkpoint(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        let end = Cursor::decode(reader)?;
        let (end_position, packed_offset) = (reader.read_varint()?, reader.read_varint()?);
        if packed_offset > end.offset {
            return Err(DecodeError::Invalid(
                "packed_offset is past the end of the log",
            ));
        }
        let actors: FxHashMap<_, _> = reader.read_list("actor count", usize::MAX, |reader| {
            let (actor, length, sample_position) = (
                read_actor(reader)?,
                reader.read_u32()?,
                reader.read_varint()?,
            );
            let samples = reader.read_list("sample count", usize::MAX, |reader| {
                Ok((reader.read_u32()?, reader.read_varint()?))
            })?;
            Ok((
                actor,
                ActorRecord {
                    length,
                    committed_length: length,
                    sample_position,
                    samples,
                },
            ))
        })?;
        let early_redactions = reader.read_list("redaction count", usize::MAX, |reader| {
            Ok((
                (read_actor(reader)?, read_actor(reader)?),
                reader.read_u32()?,
            ))
        })?;
        reader.expect_end()?;
        Ok(Self {
            end,
            end_position,
            committed: end,
            packed_offset,
            redaction_count: 0,
            checkpoint_position: end_position,
            sample_count: actors.values().map(|record| record.samples.len()).sum(),
            actors,
            early_redactions,
        })
    }
}
