//! A replica store in memory, for the simulator, load generators and read-only views.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, DecodeError, Operation, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use super::{Progress, ReplicaStore, StoreError, SyncState};
use crate::DeltaRange;

#[derive(Clone, Default)]
struct ActorRecord {
    length: u32,
    acknowledged_length: u32,
    /// Each uploader, after the end sequence number of its deltas.
    uploaders: Vec<(u32, Arc<str>)>,
}

#[derive(Clone, Default)]
pub struct MemoryStore {
    state: SyncState,
    chunks: Vec<Chunk>,
    /// The end sequence number of each actor in each chunk.
    chunk_lengths: Vec<Vec<(ActorId, u32)>>,
    /// The chunks before this index are acknowledged.
    acknowledged_chunk_count: usize,
    actors: FxHashMap<ActorId, ActorRecord>,
    redactions: Vec<Run>,
    /// `None` marks a redacted blob.
    blobs: BTreeMap<BlobId, Option<Bytes>>,
}

fn convert_decode_error(error: DecodeError) -> StoreError {
    StoreError::Corrupt(format!("invalid chunk: {error}"))
}

impl MemoryStore {
    /// Saves the runs of `chunk` that the store lacks, and returns the number of their deltas.
    pub fn save_chunk(&mut self, chunk: Chunk) -> Result<u64, StoreError> {
        let headers = chunk.decode_headers().map_err(convert_decode_error)?;
        self.save_runs(chunk, headers)
    }

    fn save_runs(
        &mut self,
        mut chunk: Chunk,
        mut headers: Vec<RunHeader>,
    ) -> Result<u64, StoreError> {
        let is_new =
            |header: &RunHeader| header.id.sequence >= self.get_actor_length(header.id.actor);
        let run_count = headers.len();
        headers.retain(is_new);
        if headers.is_empty() {
            return Ok(0);
        }
        if headers.len() < run_count {
            let mut runs = chunk.decode_runs().map_err(convert_decode_error)?;
            runs.retain(|run| is_new(&run.header));
            chunk = Chunk::encode(&runs);
        }
        let mut lengths = BTreeMap::new();
        for header in &headers {
            let get_length = |actor| {
                lengths
                    .get(&actor)
                    .copied()
                    .unwrap_or_else(|| self.get_actor_length(actor))
            };
            if let Some(missing) = header
                .list_dependencies()
                .find(|id| id.sequence >= get_length(id.actor))
            {
                return Err(StoreError::Corrupt(format!(
                    "delta {} precedes its dependency {missing}",
                    header.id
                )));
            }
            lengths.insert(header.id.actor, header.get_end_sequence());
        }
        for (&actor, &length) in &lengths {
            self.actors.entry(actor).or_default().length = length;
        }
        let redactions = self.redactions.iter();
        let ranges: Vec<_> = redactions
            .flat_map(|run| run.header.operation.list_redacted_ranges())
            .filter(|range| lengths.contains_key(&range.delta.actor))
            .copied()
            .collect();
        if !ranges.is_empty() {
            chunk = chunk
                .redact(&ranges)
                .map_err(convert_decode_error)?
                .unwrap_or(chunk);
        }
        self.chunks.push(chunk);
        self.chunk_lengths.push(lengths.into_iter().collect());
        headers
            .iter()
            .try_for_each(|header| self.apply_redaction(header))
            .map_err(convert_decode_error)?;
        Ok(headers
            .iter()
            .map(|header| u64::from(header.get_delta_count()))
            .sum())
    }

    fn apply_redaction(&mut self, header: &RunHeader) -> Result<(), DecodeError> {
        let Operation::Redact { ranges, blobs, .. } = &header.operation else {
            return Ok(());
        };
        self.redactions.push(header.clone().into());
        self.blobs.extend(blobs.iter().map(|&id| (id, None)));
        for chunk in &mut self.chunks {
            if let Some(redacted) = chunk.redact(ranges)? {
                *chunk = redacted;
            }
        }
        Ok(())
    }

    /// Lists the runs of a download that differ from the unacknowledged runs with their IDs.
    fn list_different_runs(
        &self,
        chunk: &Chunk,
        headers: &[RunHeader],
    ) -> Result<Vec<DeltaId>, DecodeError> {
        let is_pending = |&RunHeader { id, .. }: &RunHeader| {
            (self.get_acknowledged_length(id.actor)..self.get_actor_length(id.actor))
                .contains(&id.sequence)
        };
        if !headers.iter().any(is_pending) {
            return Ok(Vec::new());
        }
        let runs = chunk
            .decode_runs()?
            .into_iter()
            .filter(|run| is_pending(&run.header));
        let mut different: FxHashMap<_, _> = runs.map(|run| (run.header.id, run)).collect();
        for chunk in &self.chunks[self.acknowledged_chunk_count..] {
            for stored in chunk.decode_runs()? {
                if different.get(&stored.header.id) == Some(&stored) {
                    different.remove(&stored.header.id);
                }
            }
        }
        Ok(different.into_keys().collect())
    }

    fn acknowledge_length(&mut self, actor: ActorId, length: u32) {
        let record = self.actors.entry(actor).or_default();
        record.acknowledged_length = length.clamp(record.acknowledged_length, record.length);
    }

    pub fn insert_blob(&mut self, content: Bytes) -> BlobId {
        let id = BlobId::compute(&content);
        self.blobs.entry(id).or_insert(Some(content));
        id
    }

    /// Returns every run once, in causal order. Only a redaction changes an earlier chunk.
    pub fn list_chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    pub fn get_actor_length(&self, actor: ActorId) -> u32 {
        self.actors.get(&actor).map_or(0, |record| record.length)
    }

    pub fn get_acknowledged_length(&self, actor: ActorId) -> u32 {
        self.actors
            .get(&actor)
            .map_or(0, |record| record.acknowledged_length)
    }

    pub fn get_delta_count(&self) -> u64 {
        self.actors
            .values()
            .map(|record| u64::from(record.length))
            .sum()
    }

    pub fn get_unacknowledged_count(&self) -> u64 {
        self.actors
            .values()
            .map(|record| u64::from(record.length - record.acknowledged_length))
            .sum()
    }

    /// Returns the uploader of a downloaded delta.
    pub fn get_uploader(&self, id: DeltaId) -> Option<&str> {
        let uploaders = &self.actors.get(&id.actor)?.uploaders;
        uploaders
            .iter()
            .find(|(end, _)| id.sequence < *end)
            .map(|(_, uploader)| &**uploader)
    }
}

impl ReplicaStore for MemoryStore {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError> {
        Ok(self.state)
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError> {
        let mut ranges = Vec::new();
        for &(actor, end) in self.chunk_lengths[self.acknowledged_chunk_count..]
            .iter()
            .flatten()
        {
            let record = &self.actors[&actor];
            if end == record.length && record.acknowledged_length < end {
                ranges.push(DeltaRange {
                    actor,
                    start: record.acknowledged_length,
                    end,
                });
            }
        }
        Ok(ranges)
    }

    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Chunk>, StoreError> {
        let is_unsent = |&(actor, end): &(ActorId, u32)| {
            end > get_sent_length(actor).max(self.get_acknowledged_length(actor))
        };
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        for (chunk, lengths) in self
            .chunks
            .iter()
            .zip(&self.chunk_lengths)
            .skip(self.acknowledged_chunk_count)
        {
            if lengths.iter().any(is_unsent) {
                chunks.push(chunk.clone());
                byte_count += chunk.as_bytes().len();
                if byte_count >= max_bytes {
                    break;
                }
            }
        }
        Ok(chunks)
    }

    fn read_unacknowledged_redactions(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>, StoreError> {
        let is_unsent =
            |actor| get_sent_length(actor).max(self.get_acknowledged_length(actor)) == 0;
        let runs = self.redactions.iter();
        Ok(runs
            .filter(|run| is_unsent(run.header.id.actor))
            .cloned()
            .collect())
    }

    fn commit_progress(&mut self, progress: Progress) -> Result<u64, StoreError> {
        let mut state = self.state;
        if !state.merge(&progress.state) {
            return Err(StoreError::Stale);
        }
        for (actor, length) in progress.acknowledged {
            self.acknowledge_length(actor, length);
        }
        let mut delta_count = 0;
        for download in progress.downloads {
            let (chunk, headers) = download.payload.into_chunk();
            let different = self
                .list_different_runs(&chunk, &headers)
                .map_err(convert_decode_error)?;
            delta_count += self.save_runs(chunk, headers)?;
            for (range, uploader) in download.uploaders {
                if range.start <= self.get_acknowledged_length(range.actor) {
                    let ends = different.iter().filter(|id| id.actor == range.actor);
                    let end = ends.map(|id| id.sequence).fold(range.end, u32::min);
                    self.acknowledge_length(range.actor, end);
                }
                let uploaders = &mut self.actors.entry(range.actor).or_default().uploaders;
                match uploaders.last_mut() {
                    Some((end, last_uploader))
                        if *last_uploader == uploader || *end >= range.end =>
                    {
                        *end = range.end.max(*end)
                    }
                    _ => uploaders.push((range.end, uploader)),
                }
            }
        }
        while let Some(lengths) = self.chunk_lengths.get(self.acknowledged_chunk_count)
            && lengths
                .iter()
                .all(|&(actor, end)| end <= self.get_acknowledged_length(actor))
        {
            self.acknowledged_chunk_count += 1;
        }
        self.state = state;
        Ok(delta_count)
    }

    fn reset_progress(&mut self) -> Result<(), StoreError> {
        self.state.reset();
        self.acknowledged_chunk_count = 0;
        self.actors
            .values_mut()
            .for_each(|record| record.acknowledged_length = 0);
        Ok(())
    }

    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError> {
        Ok(self.blobs.contains_key(id))
    }

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>, StoreError> {
        Ok(self.blobs.get(id).cloned().flatten())
    }

    fn has_blobs(&mut self) -> Result<bool, StoreError> {
        Ok(!self.blobs.is_empty())
    }

    fn erase_blobs(&mut self, ids: &[BlobId]) -> Result<(), StoreError> {
        for &id in ids {
            self.blobs.entry(id).and_modify(|content| *content = None);
        }
        Ok(())
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        for (id, content) in blobs {
            self.blobs.entry(id).or_insert(content);
        }
        Ok(())
    }
}
