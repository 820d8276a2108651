//! A replica store in memory, for the simulator, load generators and read-only views.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_delta::{BlobId, BlobRange, Chunk, DecodeError, Operation, Run, RunHeader, redact_blob};
use cdg_graph::{ActorId, DeltaId};
use cdg_wire::slicing::{RunCollector, align_runs, decode_available_runs, partition_runs};
use cdg_wire::{ClusterId, DeltaRange, DeltaRanges, RunSummary, UploaderRecord, count_deltas};
use rustc_hash::FxHashMap;

use super::{Download, Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState};

#[derive(Clone, Default)]
struct ActorRecord {
    length: u32,
    acknowledged_length: u32,
    /// Disjoint, and in ascending order.
    uploaders: Vec<(DeltaRange, UploaderRecord)>,
}

#[derive(Clone, Default)]
pub struct MemoryStore {
    state: SyncState,
    chunks: Vec<Chunk>,
    /// The deltas of each chunk.
    chunk_ranges: Vec<DeltaRanges>,
    /// The indexes of the chunks that lack their transcripts.
    pending_indexes: Vec<usize>,
    /// The chunks before this index are acknowledged.
    acknowledged_chunk_count: usize,
    actors: FxHashMap<ActorId, ActorRecord>,
    redactions: Vec<Run>,
    /// `None` marks a redacted blob.
    blobs: BTreeMap<BlobId, Option<Bytes>>,
    blob_ranges: Vec<BlobRange>,
    unverified_blobs: Vec<BlobId>,
    partial_download: Option<Vec<u8>>,
    partial_upload: Option<Vec<u8>>,
    /// Whether another process holds the download lease.
    pub is_lease_taken: bool,
    /// Whether that process has received nothing since it took the lease.
    pub is_lease_holder_stalled: bool,
    /// How often the download lease was acquired or renewed.
    pub lease_renewal_count: u64,
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::Corrupt(format!("invalid chunk: {error}"))
    }
}

impl MemoryStore {
    /// Saves the deltas of `chunk` that the store lacks, and returns their number.
    pub fn save_chunk(&mut self, chunk: Chunk) -> Result<u64, StoreError> {
        let summary = RunSummary::from_chunk(&chunk)?;
        self.save_summarized_chunk(chunk, &summary)
    }

    fn save_summarized_chunk(
        &mut self,
        chunk: Chunk,
        summary: &RunSummary,
    ) -> Result<u64, StoreError> {
        let get_length = |actor| self.get_actor_length(actor);
        if summary
            .ranges
            .iter()
            .all(|range| range.end <= get_length(range.actor))
        {
            return Ok(0);
        }
        if summary
            .ranges
            .iter()
            .any(|range| range.start < get_length(range.actor))
        {
            let (_, new_runs) = partition_runs(decode_available_runs(&chunk)?, get_length)?;
            return self.save_chunk(match chunk.has_transcript() {
                true => Chunk::encode(&new_runs),
                false => chunk.replace_file_runs(&new_runs, false),
            });
        }
        if let Some(missing) = summary
            .dependencies
            .iter()
            .find(|id| id.sequence >= get_length(id.actor))
        {
            return Err(StoreError::Corrupt(format!(
                "the chunk of delta {} precedes its dependency {missing}",
                summary.get_first_id()
            )));
        }
        for range in &summary.ranges {
            self.actors.entry(range.actor).or_default().length = range.end;
        }
        self.pending_indexes
            .extend((!chunk.has_transcript()).then_some(self.chunks.len()));
        self.chunks.push(self.redact_chunk(chunk, &summary.ranges)?);
        self.chunk_ranges.push(summary.ranges.clone());
        for run in &summary.redactions {
            self.apply_redaction(&run.header)?;
        }
        Ok(count_deltas(&summary.ranges))
    }

    /// Applies the stored redactions to `chunk`, which holds `deltas`.
    fn redact_chunk(&self, chunk: Chunk, deltas: &[DeltaRange]) -> Result<Chunk, DecodeError> {
        let ranges: Vec<_> = (self.redactions.iter())
            .flat_map(|run| run.header.operation.list_redacted_ranges())
            .filter(|range| deltas.iter().any(|deltas| deltas.contains(range.delta)))
            .copied()
            .collect();
        if ranges.is_empty() {
            return Ok(chunk);
        }
        Ok(chunk.redact(&ranges)?.unwrap_or(chunk))
    }

    /// Completes the pending chunks whose transcripts `progress` has.
    fn fill_transcripts(&mut self, progress: &Progress) -> Result<(), DecodeError> {
        for index in std::mem::take(&mut self.pending_indexes) {
            let (files, ranges) = (&self.chunks[index], &self.chunk_ranges[index]);
            let mut collector = RunCollector::new(ranges);
            for Download {
                payload, summary, ..
            } in &progress.downloads
            {
                let overlaps =
                    |range: &DeltaRange| ranges.iter().any(|own| own.intersect(range).is_some());
                if payload.has_transcript() && summary.ranges.iter().any(overlaps) {
                    collector.add_runs(&payload.clone().into_runs()?)?;
                }
            }
            let complete = match collector.get_missing_id() {
                None => Some(Chunk::encode(&align_runs(files, collector.runs)?)),
                Some(_) => (progress.transcripts.iter())
                    .filter(|(id, _)| ranges.iter().any(|range| range.contains(*id)))
                    .find_map(|(_, part)| files.attach_transcript(part).ok()),
            };
            match complete {
                Some(chunk) => self.chunks[index] = self.redact_chunk(chunk, ranges)?,
                None => self.pending_indexes.push(index),
            }
        }
        Ok(())
    }

    fn record_uploader(&mut self, mut range: DeltaRange, record: &UploaderRecord) {
        let spans = &mut self.actors.entry(range.actor).or_default().uploaders;
        let index = spans.partition_point(|(other, _)| other.end < range.start);
        let mut later_spans = Vec::new();
        for (other, other_record) in spans.split_off(index) {
            if other_record == *record && other.start <= range.end {
                (range.start, range.end) = (range.start.min(other.start), range.end.max(other.end));
                continue;
            }
            let [before, after] = [(0, range.start), (range.end, u32::MAX)].map(|(start, end)| {
                other.intersect(&DeltaRange {
                    start,
                    end,
                    ..range
                })
            });
            spans.extend(before.map(|part| (part, other_record.clone())));
            later_spans.extend(after.map(|part| (part, other_record)));
        }
        spans.push((range, record.clone()));
        spans.append(&mut later_spans);
    }

    fn apply_redaction(&mut self, header: &RunHeader) -> Result<(), DecodeError> {
        let Operation::Redact {
            ranges,
            blobs,
            blob_ranges,
        } = &header.operation
        else {
            return Ok(());
        };
        self.redactions.push(header.clone().into());
        self.blobs.extend(blobs.iter().map(|&id| (id, None)));
        self.redact_blob_ranges(blob_ranges);
        for chunk in &mut self.chunks {
            if let Some(redacted) = chunk.redact(ranges)? {
                *chunk = redacted;
            }
        }
        Ok(())
    }

    /// Returns the length up to which the downloaded `range` of `payload` acknowledges its actor.
    fn find_equal_length(&self, range: DeltaRange, payload: &Payload) -> Result<u32, DecodeError> {
        let (start, end) = (
            self.get_acknowledged_length(range.actor),
            self.get_actor_length(range.actor),
        );
        let Some(overlap) = range.intersect(&DeltaRange {
            start,
            end,
            ..range
        }) else {
            return Ok(range.end);
        };
        let [mut downloaded, mut stored] = [(); 2].map(|()| RunCollector::new(&[overlap]));
        if payload.has_transcript() {
            downloaded.add_runs(&payload.clone().into_runs()?)?;
        }
        for chunk in self.chunks[self.acknowledged_chunk_count..]
            .iter()
            .filter(|chunk| chunk.has_transcript())
        {
            stored.add_runs(&chunk.decode_runs()?)?;
        }
        let different = (stored.runs.iter()).find(|run| {
            !downloaded
                .runs
                .iter()
                .all(|other| run.has_equal_overlap(other))
        });
        let ends = [
            different.map(|run| run.header.id),
            downloaded.get_missing_id(),
            stored.get_missing_id(),
        ];
        Ok(ends
            .into_iter()
            .flatten()
            .map(|id| id.sequence)
            .fold(range.end, u32::min))
    }

    fn acknowledge_length(&mut self, actor: ActorId, length: u32) {
        let record = self.actors.entry(actor).or_default();
        record.acknowledged_length = length.clamp(record.acknowledged_length, record.length);
    }

    fn redact_blob_ranges(&mut self, ranges: &[BlobRange]) {
        self.blob_ranges.extend(ranges);
        for range in ranges {
            if let Some(content) = self.blobs.remove(&range.blob) {
                self.add_blob(range.blob, content);
            }
        }
    }

    fn add_blob(&mut self, id: BlobId, content: Option<Bytes>) {
        let content = content.map(|content| {
            redact_blob(id, &content, &self.blob_ranges).map_or(content, Bytes::from)
        });
        self.blobs.entry(id).or_insert(content);
    }

    pub fn insert_blob(&mut self, content: Bytes) -> BlobId {
        let id = BlobId::compute(&content);
        self.add_blob(id, Some(content));
        id
    }

    /// Returns every delta once, in causal order. Only a redaction or the arrival of its transcript
    /// changes an earlier chunk.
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

    pub fn get_uploader(&self, id: DeltaId) -> Option<&UploaderRecord> {
        let spans = &self.actors.get(&id.actor)?.uploaders;
        spans
            .iter()
            .find(|(range, _)| range.contains(id))
            .map(|(_, record)| record)
    }
}

impl ReplicaStore for MemoryStore {
    fn acquire_download_lease(&mut self) -> bool {
        self.lease_renewal_count += 1;
        !self.is_lease_taken
    }

    fn has_download_progress(&mut self) -> bool {
        !self.is_lease_holder_stalled
    }

    fn get_sync_state(&mut self) -> Result<SyncState, StoreError> {
        Ok(self.state)
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError> {
        let mut ranges = Vec::new();
        for &DeltaRange { actor, end, .. } in self.chunk_ranges[self.acknowledged_chunk_count..]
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
    ) -> Result<Vec<Payload>, StoreError> {
        let is_unsent = |&DeltaRange { actor, end, .. }: &DeltaRange| {
            end > get_sent_length(actor).max(self.get_acknowledged_length(actor))
        };
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        for (chunk, ranges) in self
            .chunks
            .iter()
            .zip(&self.chunk_ranges)
            .skip(self.acknowledged_chunk_count)
        {
            if ranges.iter().any(is_unsent) {
                chunks.push(Payload::Chunk(chunk.clone()));
                byte_count += chunk.get_decoded_bytes();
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

    fn read_payload(&mut self, id: DeltaId) -> Result<Option<Payload>, StoreError> {
        let index = self
            .chunk_ranges
            .iter()
            .position(|ranges| ranges.iter().any(|range| range.contains(id)));
        Ok(index.map(|index| Payload::Chunk(self.chunks[index].clone())))
    }

    fn list_uploaders(
        &mut self,
        range: DeltaRange,
    ) -> Result<Vec<(DeltaRange, UploaderRecord)>, StoreError> {
        let spans = self
            .actors
            .get(&range.actor)
            .into_iter()
            .flat_map(|record| &record.uploaders);
        Ok(spans
            .filter(|(other, _)| other.intersect(&range).is_some())
            .cloned()
            .collect())
    }

    fn list_pending_transcripts(&mut self) -> Result<Vec<PendingTranscript>, StoreError> {
        let describe_chunk = |&index: &usize| PendingTranscript {
            ranges: self.chunk_ranges[index].clone(),
            decoded_bytes: self.chunks[index].get_decoded_transcript_bytes(),
        };
        Ok(self.pending_indexes.iter().map(describe_chunk).collect())
    }

    fn commit_progress(&mut self, progress: &Progress) -> Result<u64, StoreError> {
        let mut state = self.state;
        if !state.merge(&progress.state) {
            return Err(StoreError::Stale);
        }
        for &(actor, length) in &progress.acknowledged {
            self.acknowledge_length(actor, length);
        }
        for (range, record) in &progress.uploaders {
            self.record_uploader(*range, record);
        }
        let mut delta_count = 0;
        for Download {
            payload,
            summary,
            uploaders,
        } in &progress.downloads
        {
            let lengths = uploaders
                .iter()
                .map(|(range, _)| self.find_equal_length(*range, payload));
            let lengths: Vec<_> = lengths.collect::<Result<_, _>>()?;
            delta_count += self.save_summarized_chunk(payload.to_chunk(), summary)?;
            for ((range, record), length) in uploaders.iter().zip(lengths) {
                if range.start <= self.get_acknowledged_length(range.actor) {
                    self.acknowledge_length(range.actor, length);
                }
                self.record_uploader(*range, record);
            }
        }
        self.fill_transcripts(progress)?;
        while let Some(ranges) = self.chunk_ranges.get(self.acknowledged_chunk_count)
            && ranges
                .iter()
                .all(|range| range.end <= self.get_acknowledged_length(range.actor))
        {
            self.acknowledged_chunk_count += 1;
        }
        self.state = state;
        Ok(delta_count)
    }

    fn reset_progress(&mut self, cluster: ClusterId) -> Result<(), StoreError> {
        self.state.reset(cluster);
        self.acknowledged_chunk_count = 0;
        self.actors
            .values_mut()
            .for_each(|record| record.acknowledged_length = 0);
        Ok(())
    }

    fn clear_downloads(&mut self) -> Result<(), StoreError> {
        self.state.clear_downloads();
        Ok(())
    }

    fn list_blob_headers(&mut self) -> Result<Vec<RunHeader>, StoreError> {
        let mut headers = Vec::from_iter(self.redactions.iter().map(|run| run.header.clone()));
        for chunk in &self.chunks {
            headers.extend(RunSummary::from_chunk(chunk)?.blob_headers);
        }
        Ok(headers)
    }

    fn replace_partial_download(&mut self, bytes: Option<&[u8]>) {
        self.partial_download = bytes.map(<[u8]>::to_vec);
    }

    fn read_partial_download(&mut self) -> Option<Bytes> {
        self.partial_download.clone().map(Bytes::from)
    }

    fn replace_partial_upload(&mut self, bytes: Option<&[u8]>) {
        self.partial_upload = bytes.map(<[u8]>::to_vec);
    }

    fn read_partial_upload(&mut self) -> Option<Vec<u8>> {
        self.partial_upload.clone()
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

    fn list_blob_ranges(&mut self, id: &BlobId) -> Result<Vec<BlobRange>, StoreError> {
        Ok(self
            .blob_ranges
            .iter()
            .filter(|range| range.blob == *id)
            .copied()
            .collect())
    }

    fn erase_blobs(&mut self, ids: &[BlobId], ranges: &[BlobRange]) -> Result<(), StoreError> {
        self.redact_blob_ranges(ranges);
        for &id in ids {
            self.blobs.entry(id).and_modify(|content| *content = None);
        }
        Ok(())
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        for (id, content) in blobs {
            if !self.contains_blob(&id)? && !self.list_blob_ranges(&id)?.is_empty() {
                self.unverified_blobs.push(id);
            }
            self.add_blob(id, content);
        }
        Ok(())
    }

    fn list_unverified_blobs(&mut self) -> Result<Vec<BlobId>, StoreError> {
        Ok(self.unverified_blobs.clone())
    }

    fn replace_unverified_blob(&mut self, id: BlobId, content: Bytes) -> Result<(), StoreError> {
        self.unverified_blobs.retain(|other| *other != id);
        let old_content = self.blobs.remove(&id).flatten();
        self.add_blob(id, old_content.map(|_| content));
        Ok(())
    }
}
