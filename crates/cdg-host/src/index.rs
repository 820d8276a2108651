//! What the host knows about a log without reading it: its end, the length of each actor, and the
//! approximate offsets of each actor's runs. Loading reads a checkpoint and the entries after it.
//!
//! ```text
//! checkpoint = version end varint(end_position) varint(joined_offset) varint(unjoined_count)
//!              count actor*
//! actor      = id varint(length) varint(sample_position) count (varint(sequence) varint(offset))*
//! ```

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::{Cursor, DeltaRange, DeltaRanges, Uploaders, read_actor, write_actor, write_list};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::entry::{Entry, StoredChunk};
use super::keys::ThreadKey;
use super::log_reader::{Locator, LogReader};
use crate::store::ReadError;

const FORMAT_VERSION: u8 = 2;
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
    /// The entries before this offset need no joining.
    pub joined_offset: u64,
    /// The number of entries after `joined_offset`, approximately.
    pub unjoined_count: u64,
    checkpoint_position: u64,
    sample_count: usize,
    actors: FxHashMap<ActorId, ActorRecord>,
}

impl LogIndex {
    pub fn load(log: &mut LogReader<'_>) -> Result<Self, ReadError> {
        let mut index = match log
            .reader
            .get(log.shard, &ThreadKey::Checkpoint.build(&log.name, 0))?
        {
            Some(checkpoint) => Self::decode_checkpoint(&checkpoint)?,
            None => Self::default(),
        };
        log.scan_entries(index.end.offset, |entry| {
            index.add_entry(&entry);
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

    pub fn is_committed(&self, id: DeltaId) -> bool {
        id.sequence < self.get_committed_length(id.actor)
    }

    /// Returns a locator of the disjoint `ranges`.
    pub fn create_locator(&self, mut ranges: Vec<DeltaRange>) -> Locator {
        ranges.sort_unstable();
        ranges.dedup_by(|range, previous| range.intersect(previous).is_some());
        let mut sample_offsets = Vec::new();
        for range in &ranges {
            let samples = self
                .actors
                .get(&range.actor)
                .map_or(&[][..], |record| &record.samples);
            let start = samples.partition_point(|&(sequence, _)| sequence <= range.start);
            let end = samples.partition_point(|&(sequence, _)| sequence < range.end);
            sample_offsets.extend(
                samples[start.saturating_sub(1)..end]
                    .iter()
                    .map(|sample| sample.1),
            );
        }
        sample_offsets.sort_unstable();
        Locator {
            ranges,
            sample_offsets,
        }
    }

    /// Returns a new entry at the end of the log.
    pub fn append_entry(
        &mut self,
        ranges: DeltaRanges,
        uploaders: Uploaders,
        chunk: StoredChunk,
    ) -> Entry {
        let entry = Entry {
            start: self.end,
            end: self.end.add_ranges(ranges.iter().copied()),
            end_position: self.end_position + chunk.byte_count as u64,
            ranges,
            uploaders,
            chunk,
        };
        self.add_entry(&entry);
        entry
    }

    fn add_entry(&mut self, entry: &Entry) {
        (self.end, self.end_position) = (entry.end, entry.end_position);
        self.unjoined_count += 1;
        for range in &entry.ranges {
            let record = self.actors.entry(range.actor).or_default();
            if record.samples.is_empty()
                || entry.end_position > record.sample_position + Locator::SAMPLE_INTERVAL_BYTES
            {
                record.samples.push((record.length, entry.start.offset));
                record.sample_position = entry.end_position;
                self.sample_count += 1;
            }
            record.length = range.end;
        }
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
            self.joined_offset,
            self.unjoined_count,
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
        output
    }

    fn decode_checkpoint(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(FORMAT_VERSION)?;
        let end = Cursor::decode(reader)?;
        let (end_position, joined_offset) = (reader.read_varint()?, reader.read_varint()?);
        let unjoined_count = reader.read_u32()?.into();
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
        reader.expect_end()?;
        Ok(Self {
            end,
            end_position,
            committed: end,
            joined_offset,
            unjoined_count,
            checkpoint_position: end_position,
            sample_count: actors.values().map(|record| record.samples.len()).sum(),
            actors,
        })
    }
}
