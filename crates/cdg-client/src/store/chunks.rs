//! Stored chunks, and the ways to find them: by delta, by what a reader lacks, and by what is unsent.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::limits::{TARGET_CHUNK_BYTES, TARGET_TRANSCRIPT_BYTES};
use cdg_delta::{Chunk, Run};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::PendingTranscript;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Store;
use super::data_files::{DataFiles, Payload};
use super::error::{Result, StoreError};
use super::ranges::{SequenceRange, count_deltas};
use super::redactions::{Redactions, redact_chunk};

const NEW_CHUNK_BATCH_BYTES: usize = 2 << 20;

/// At most one range for each actor, sorted by actor.
pub(super) type ChunkRanges = SmallVec<[SequenceRange; 1]>;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChunkEntry {
    /// The deltas that no earlier chunk holds. There is at least one.
    pub ranges: ChunkRanges,
    /// The other deltas. A chunk that arrives without its transcript cannot be sliced.
    pub duplicate_ranges: Box<[SequenceRange]>,
    /// The larger decoded size of the two parts, where a transcript is scaled by the target sizes.
    pub weighted_bytes: u32,
    pub files_part: Payload,
    pub transcript: Transcript,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Transcript {
    /// It is small, and stored in `files_part`.
    Included,
    Pending {
        decoded_bytes: u32,
    },
    Separate(Payload),
}

pub struct NewChunks {
    /// Files parts in causal order. They may also hold known deltas.
    pub chunks: Vec<Chunk>,
    pub has_more: bool,
}

impl ChunkEntry {
    /// Returns an entry with inline payloads.
    pub fn new(chunk: &Chunk, ranges: ChunkRanges, duplicate_ranges: Box<[SequenceRange]>) -> Self {
        let (files_part, transcript) = chunk.split_transcript();
        let scaled_transcript_bytes =
            chunk.get_decoded_transcript_bytes() / (TARGET_TRANSCRIPT_BYTES / TARGET_CHUNK_BYTES);
        Self {
            ranges,
            duplicate_ranges,
            weighted_bytes: chunk.get_decoded_file_bytes().max(scaled_transcript_bytes) as u32,
            files_part: Payload::Inline(files_part.as_bytes().clone()),
            transcript: match transcript {
                Some(bytes) => Transcript::Separate(Payload::Inline(bytes)),
                None if chunk.has_transcript() => Transcript::Included,
                None => Transcript::Pending {
                    decoded_bytes: chunk.get_decoded_transcript_bytes() as u32,
                },
            },
        }
    }

    /// Returns the entry of `chunk`, which has the deltas of this one.
    pub fn replace_chunk(&self, chunk: &Chunk) -> Self {
        Self::new(chunk, self.ranges.clone(), self.duplicate_ranges.clone())
    }

    pub fn get_first_id(&self) -> DeltaId {
        self.ranges[0].get_first_id()
    }

    pub fn list_all_ranges(&self) -> impl Iterator<Item = SequenceRange> {
        self.ranges.iter().chain(&self.duplicate_ranges).copied()
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.transcript, Transcript::Pending { .. })
    }

    pub fn get_pending_bytes(&self) -> u64 {
        match self.transcript {
            Transcript::Pending { decoded_bytes } => decoded_bytes.into(),
            _ => 0,
        }
    }

    pub fn list_payloads(&self) -> impl Iterator<Item = &Payload> {
        let transcript = match &self.transcript {
            Transcript::Separate(payload) => Some(payload),
            _ => None,
        };
        std::iter::once(&self.files_part).chain(transcript)
    }

    pub fn list_payloads_mut(&mut self) -> impl Iterator<Item = &mut Payload> {
        let transcript = match &mut self.transcript {
            Transcript::Separate(payload) => Some(payload),
            _ => None,
        };
        std::iter::once(&mut self.files_part).chain(transcript)
    }

    pub fn has_inline_payload(&self) -> bool {
        (self.list_payloads()).any(|payload| matches!(payload, Payload::Inline(_)))
    }

    /// Reads the stored bytes, which may not reflect the latest redactions.
    pub fn read_chunk(&self, files: &DataFiles, needs_transcript: bool) -> Result<Chunk> {
        let bytes = match &self.transcript {
            Transcript::Separate(transcript) if needs_transcript => {
                files.read_concatenated(&[&self.files_part, transcript])?
            }
            _ => files.read_payload(&self.files_part)?,
        };
        Chunk::from_stored_bytes(bytes).map_err(|error| report_corrupt_chunk(self, error))
    }

    /// As [`Self::read_chunk`], and applies the `redactions` of the state that has this entry.
    pub fn read_redacted_chunk(
        &self,
        files: &DataFiles,
        redactions: &Redactions,
        needs_transcript: bool,
    ) -> Result<Chunk> {
        self.redact_stored_chunk(self.read_chunk(files, needs_transcript)?, redactions)
    }

    fn redact_stored_chunk(&self, chunk: Chunk, redactions: &Redactions) -> Result<Chunk> {
        let ranges = (redactions.unapplied_ranges).find_ranges(self.list_all_ranges());
        redact_chunk(chunk, &ranges).map_err(|error| report_corrupt_chunk(self, error))
    }
}

pub(super) fn report_corrupt_chunk(entry: &ChunkEntry, reason: impl ToString) -> StoreError {
    StoreError::new_corrupt(format!("chunk of delta {}", entry.get_first_id()), reason)
}

impl Store {
    /// Returns the chunk that holds the delta `id`. It has its transcript if `needs_transcript` is
    /// true and the transcript has arrived.
    pub fn find_chunk(&self, id: DeltaId, needs_transcript: bool) -> Result<Chunk> {
        self.shared.log.retry_read(|| {
            let state = self.lock_state()?;
            let (_, entry) = state.find_chunk(id).ok_or(StoreError::UnknownDelta(id))?;
            let (entry, redactions) = (entry.clone(), state.redactions.clone());
            drop(state);
            let extent = entry.files_part.get_extent().filter(|_| !needs_transcript);
            match extent.and_then(|extent| self.shared.recent_chunks.take_chunk(extent)) {
                Some(chunk) => entry.redact_stored_chunk(chunk, &redactions),
                None => {
                    entry.read_redacted_chunk(&self.shared.files, &redactions, needs_transcript)
                }
            }
        })
    }

    pub fn contains_deltas(&self, ids: &[DeltaId]) -> Result<bool> {
        let state = self.lock_state()?;
        Ok((ids.iter()).all(|id| id.sequence < state.actors.get_state(id.actor).length))
    }

    /// Returns whether the delta `id` is stored with its transcript.
    pub fn has_transcript(&self, id: DeltaId) -> Result<bool> {
        Ok((self.lock_state()?.find_chunk(id)).is_some_and(|(_, entry)| !entry.is_pending()))
    }

    /// Returns the oldest chunks with deltas that a reader lacks. The reader has `known_count` stored
    /// deltas, which are the prefixes that `get_known_length` gives.
    pub fn read_new_chunks(
        &self,
        known_count: u64,
        get_known_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<NewChunks> {
        let recent_chunks = &self.shared.recent_chunks;
        recent_chunks.drop_expired_chunks();
        self.shared.log.retry_read(|| {
            let (state, mut entries) = (self.lock_state()?, Vec::new());
            let mut missing_count =
                (state.actors.delta_count.checked_sub(known_count)).ok_or(StoreError::Poisoned)?;
            let mut newest_entries = state.chunks.iter().rev();
            while missing_count > 0
                && let Some(entry) = newest_entries.next()
            {
                let new_count =
                    count_deltas((entry.ranges.iter()).filter_map(|range| {
                        range.intersect(get_known_length(range.actor), u32::MAX)
                    }));
                entries.extend((new_count > 0).then(|| entry.clone()));
                missing_count = missing_count.saturating_sub(new_count);
            }
            let redactions = state.redactions.clone();
            drop(state);
            let (mut chunks, mut byte_count) = (Vec::new(), 0);
            while byte_count < NEW_CHUNK_BATCH_BYTES
                && let Some(entry) = entries.pop()
            {
                byte_count += entry.files_part.get_length();
                let extent = entry.files_part.get_extent();
                chunks.push(
                    match extent.and_then(|extent| recent_chunks.find_chunk(extent)) {
                        Some(chunk) => entry.redact_stored_chunk(chunk, &redactions)?,
                        None => {
                            entry.read_redacted_chunk(&self.shared.files, &redactions, false)?
                        }
                    },
                );
            }
            Ok(NewChunks {
                chunks,
                has_more: !entries.is_empty(),
            })
        })
    }

    /// Returns, in order and up to about `max_bytes` when decoded, the chunks with a delta that is neither
    /// acknowledged nor within the prefix of its actor that `get_sent_length` gives.
    pub fn read_unsent_chunks(
        &self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Chunk>> {
        self.shared.log.retry_read(|| {
            let state = self.lock_state()?;
            let ranges = (state.actors.list_unacknowledged())
                .filter_map(|range| range.intersect(get_sent_length(range.actor), u32::MAX));
            let (entries, redactions) = (state.find_chunks(ranges), state.redactions.clone());
            drop(state);
            let (mut chunks, mut byte_count) = (Vec::new(), 0);
            for entry in entries {
                let chunk = entry.read_redacted_chunk(&self.shared.files, &redactions, true)?;
                byte_count += chunk.get_decoded_bytes();
                chunks.push(chunk);
                if byte_count >= max_bytes {
                    break;
                }
            }
            Ok(chunks)
        })
    }

    /// Lists, in order, the chunks whose transcripts have not arrived.
    pub fn list_pending_transcripts(&self) -> Result<Vec<PendingTranscript>> {
        let state = self.lock_state()?;
        let describe = |entry: &Arc<ChunkEntry>| PendingTranscript {
            ranges: entry.ranges.iter().map(|&range| range.into()).collect(),
            decoded_bytes: entry.get_pending_bytes() as usize,
        };
        let entries = state.chunks.iter().filter(|entry| entry.is_pending());
        Ok(entries.map(describe).collect())
    }
}

impl Store {
    /// Returns the unacknowledged redactions whose actor has a `get_sent_length` of 0.
    pub(super) fn read_unsent_redactions(
        &self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>> {
        self.shared.log.retry_read(|| {
            let state = self.lock_state()?;
            let ids: BTreeSet<_> = (state.redactions.actors.iter())
                .filter(|&&actor| state.actors.get_state(actor).acknowledged_length == 0)
                .filter(|&&actor| get_sent_length(actor) == 0)
                .map(|&actor| DeltaId::new(actor, 0))
                .collect();
            let entries = state.find_chunks(ids.iter().map(|&id| id.into()));
            drop(state);
            let mut runs = Vec::new();
            // A redaction without its transcript has no time, so it can only be sent in its chunk.
            for entry in entries.iter().filter(|entry| !entry.is_pending()) {
                let headers = entry.read_chunk(&self.shared.files, true)?.decode_headers();
                let headers = headers.map_err(|error| report_corrupt_chunk(entry, error))?;
                let headers = (headers.into_iter()).filter(|header| ids.contains(&header.id));
                runs.extend(headers.map(Run::from));
            }
            Ok(runs)
        })
    }
}
