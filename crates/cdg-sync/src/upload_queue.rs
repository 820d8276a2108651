//! Turns a store's unacknowledged saves into uploads.
//!
//! Consecutive saves are joined, so a backlog costs the same however it was saved. Redactions go
//! first, so the host never holds placeholders without their redaction. Deltas whose IDs the host has
//! are replaced by a digest, so only equal content is acknowledged. A save whose format the cluster does
//! not accept yet is *withheld*, with all later ones except redactions.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::limits::MAX_CHUNK_RUN_COUNT;
use cdg_delta::{BASE_FORMAT, BlobId, Chunk, DecodeError, Run, join_runs};
use cdg_graph::ActorId;
use cdg_wire::slicing::{RunCollector, get_decoded_bytes, is_indivisible, partition_runs};
use cdg_wire::{
    BlobKind, ClientFrame, DeltaRange, DeltaRanges, RunDigest, RunSummary, Upload, UploaderRecord,
    Uploaders, Version, is_live_size, list_blobs,
};
use rustc_hash::FxHashMap;

use super::blobs::BlobUpload;
use super::partial_uploads::PartialUploads;
use super::{Payload, ReplicaStore, StoreError};

/// The decoded size of one read. It holds a typical backlog, which compresses best as a whole.
const READ_BYTES: usize = 8 << 20;
/// A larger read is sent as it is stored, because encoding it would take longer than sending it.
const MAX_REENCODED_BYTES: usize = 4 << 20;
/// Stored chunks below this percentage of their read are encoded again. They compress better together.
const MIN_UNCHANGED_PERCENTAGE: usize = 75;
/// The least decoded size of the only chunk of a read that is sent unchanged. A smaller one probably fits the stream encoding.
const MIN_UNCHANGED_SINGLE_CHUNK_BYTES: usize = 640;
/// The same for a read of large chunks.
const MIN_UNCHANGED_BULK_CHUNK_BYTES: usize = 32 << 10;
/// Encoding this many chunks of this compressed size again would take long, and gain little.
const MIN_LARGE_CHUNK_COUNT: usize = 8;
const LARGE_CHUNK_BYTES: usize = 128 << 10;
/// A chunk is also encoded again if this many of its runs continue the run before them.
const MIN_JOINABLE_RUN_COUNT: usize = 64;
/// The decoded size at which a digest takes no further run.
const DIGEST_BYTES: usize = 2 << 20;

/// The deltas that a frame's acknowledgement covers.
#[derive(Default)]
pub struct SentDeltas {
    pub ranges: DeltaRanges,
    /// What the host records if it lacked them. It is empty for a digest.
    pub uploaders: Vec<(DeltaRange, UploaderRecord)>,
}

impl SentDeltas {
    pub fn get_uploaded_count(&self) -> u64 {
        self.uploaders
            .iter()
            .map(|(range, _)| range.get_delta_count())
            .sum()
    }
}

pub struct QueuedUpload {
    /// An upload, a digest or a backfill.
    pub frame: ClientFrame,
    pub deltas: SentDeltas,
    pub blobs: Vec<(BlobKind, BlobId)>,
    /// `Some` if another user has uploaded some of the deltas before.
    pub former_uploaders: Option<Uploaders>,
}

impl QueuedUpload {
    fn new(frame: ClientFrame, ranges: DeltaRanges) -> Self {
        let deltas = SentDeltas {
            ranges,
            uploaders: Vec::new(),
        };
        Self {
            frame,
            deltas,
            blobs: Vec::new(),
            former_uploaders: None,
        }
    }

    /// Returns no bytes if the frame has no chunk.
    pub fn get_chunk_bytes(&self) -> Bytes {
        match &self.frame {
            ClientFrame::Upload(Upload::Chunk(chunk))
            | ClientFrame::TranscriptBackfill {
                upload: Upload::Chunk(chunk),
                ..
            } => chunk.as_bytes().clone(),
            _ => Bytes::new(),
        }
    }
}

#[derive(Default)]
pub struct UploadQueue {
    pub uploads: VecDeque<QueuedUpload>,
    pub user: Arc<str>,
    /// A reader sends only digests.
    pub is_read_only: bool,
    /// The negotiated version of the session.
    pub version: Version,
    /// The format of the save at which the last read has stopped.
    pub withheld_format: Option<Version>,
    /// The length of each actor in the uploads that are queued, in flight or just acknowledged.
    pub sent_lengths: FxHashMap<ActorId, u32>,
    /// The host's length of each offered actor of which it has unacknowledged deltas.
    pub host_lengths: FxHashMap<ActorId, u32>,
    /// The cause may be a redaction that the store lacks, so the host must see the deltas.
    pub has_digest_mismatch: bool,
    pub partial_uploads: PartialUploads,
}

fn get_length(lengths: &FxHashMap<ActorId, u32>, actor: ActorId) -> u32 {
    lengths.get(&actor).copied().unwrap_or(0)
}

fn get_required_format(payload: &Payload) -> Version {
    Version(match payload {
        Payload::Chunk(chunk) => chunk.get_required_format(),
        Payload::Runs(runs) => (runs.iter())
            .map(|run| run.header.operation.get_required_format())
            .fold(BASE_FORMAT, u8::max),
    })
}

/// Returns the deltas of `runs` from `get_start` of their actor on. A download acknowledges a run only
/// up to its first redacted delta, so an indivisible one is sent whole.
fn select_unsent_runs(
    runs: Vec<Run>,
    get_start: impl Fn(ActorId) -> u32,
) -> Result<Vec<Run>, DecodeError> {
    let run_starts: FxHashMap<_, _> = (runs.iter())
        .filter(|run| is_indivisible(run))
        .map(|run| DeltaRange::from(&run.header))
        .filter(|range| (range.start..range.end).contains(&get_start(range.actor)))
        .map(|range| (range.actor, range.start))
        .collect();
    let get_run_start =
        |actor| (run_starts.get(&actor).copied()).unwrap_or_else(|| get_start(actor));
    Ok(partition_runs(runs, get_run_start)?.1)
}

impl UploadQueue {
    /// Queues the next unsent saves and adds their blobs to `blobs`. Returns false if there are none.
    pub fn read_saves(
        &mut self,
        store: &mut dyn ReplicaStore,
        blobs: &mut BlobUpload,
    ) -> Result<bool, StoreError> {
        if self.is_read_only && (self.host_lengths.is_empty() || self.has_digest_mismatch) {
            return Ok(false);
        }
        let get_sent_length = |actor| get_length(&self.sent_lengths, actor);
        let mut payloads = store.read_unacknowledged(&get_sent_length, READ_BYTES)?;
        self.withheld_format = None;
        if payloads.is_empty() {
            return Ok(false);
        }
        // Read after the saves, so this includes every redaction that they show.
        let redactions = store.read_unacknowledged_redactions(&get_sent_length)?;
        if !redactions.is_empty() {
            // A node that refuses other uploads still accepts a small redaction.
            for run in redactions {
                self.sent_lengths.insert(run.header.id.actor, 1);
                self.queue_runs(store, blobs, vec![run])?;
            }
            return Ok(true);
        }
        if let Some(index) =
            (payloads.iter()).position(|payload| get_required_format(payload) > self.version)
        {
            self.withheld_format = Some(get_required_format(&payloads[index]));
            payloads.truncate(index);
        }
        if payloads.is_empty() {
            return Ok(false);
        }
        // Listed after the read, so an actor that is absent here is acknowledged, not newer.
        let starts = FxHashMap::from_iter(
            store
                .list_unacknowledged()?
                .iter()
                .map(|range| (range.actor, range.start)),
        );
        let is_large = |payload: &&Payload| matches!(payload, Payload::Chunk(chunk) if chunk.as_bytes().len() >= LARGE_CHUNK_BYTES);
        let large_count = payloads.iter().filter(is_large).count();
        let sizes = payloads.iter().map(|payload| match payload {
            Payload::Chunk(chunk) => chunk.get_decoded_bytes(),
            Payload::Runs(runs) => runs.iter().map(get_decoded_bytes).sum(),
        });
        let total_bytes: usize = sizes.sum();
        let min_bytes = if payloads.len() == 1 {
            MIN_UNCHANGED_SINGLE_CHUNK_BYTES
        } else if large_count >= MIN_LARGE_CHUNK_COUNT || total_bytes > MAX_REENCODED_BYTES {
            MIN_UNCHANGED_BULK_CHUNK_BYTES
        } else {
            (total_bytes / 100 * MIN_UNCHANGED_PERCENTAGE).max(MIN_UNCHANGED_BULK_CHUNK_BYTES)
        };
        self.partial_uploads.load_record(store);
        self.partial_uploads.remove_acknowledged(&starts);
        let mut loose_runs = Vec::new();
        for payload in payloads {
            let get_start = |actor| {
                starts.get(&actor).map_or(u32::MAX, |&start| {
                    start.max(get_length(&self.sent_lengths, actor))
                })
            };
            if let Payload::Chunk(chunk) = &payload
                && let Some(summary) = self.summarize_if_unchanged(chunk, min_bytes, get_start)?
            {
                self.queue_runs(store, blobs, std::mem::take(&mut loose_runs))?;
                summary
                    .ranges
                    .iter()
                    .for_each(|range| self.mark_sent(*range));
                self.queue_upload(store, blobs, Upload::Chunk(chunk.clone()), summary)?;
                continue;
            }
            let runs = select_unsent_runs(payload.into_runs()?, get_start)?;
            runs.iter()
                .for_each(|run| self.mark_sent((&run.header).into()));
            loose_runs.extend(runs);
        }
        self.queue_runs(store, blobs, loose_runs).map(|()| true)
    }

    pub fn has_unsent_redactions(&self, store: &mut dyn ReplicaStore) -> Result<bool, StoreError> {
        let get_sent_length = |actor| get_length(&self.sent_lengths, actor);
        Ok(!store
            .read_unacknowledged_redactions(&get_sent_length)?
            .is_empty())
    }

    fn mark_sent(&mut self, range: DeltaRange) {
        let length = self.sent_lengths.entry(range.actor).or_default();
        *length = range.end.max(*length);
    }

    /// Returns the summary of a chunk that is sent as it is stored. Only the host can slice one that
    /// lacks its transcript.
    fn summarize_if_unchanged(
        &self,
        chunk: &Chunk,
        min_bytes: usize,
        get_start: impl Fn(ActorId) -> u32,
    ) -> Result<Option<RunSummary>, DecodeError> {
        if !chunk.has_transcript() {
            return RunSummary::from_chunk(chunk).map(Some);
        }
        let is_candidate = (self.partial_uploads.was_sent_unchanged(chunk)?)
            .unwrap_or(chunk.get_decoded_bytes() >= min_bytes);
        if !is_candidate || chunk.get_run_count() > MAX_CHUNK_RUN_COUNT {
            return Ok(None);
        }
        let headers = chunk.decode_structure()?;
        let joinable = headers
            .windows(2)
            .filter(|pair| pair[0].is_continued_by(&pair[1]));
        if joinable.count() >= MIN_JOINABLE_RUN_COUNT {
            return Ok(None);
        }
        let summary = RunSummary::from_headers(headers)?;
        let is_new = |range: &DeltaRange| {
            range.start >= get_start(range.actor).max(get_length(&self.host_lengths, range.actor))
        };
        let is_unchanged = summary.redactions.is_empty() && summary.ranges.iter().all(is_new);
        Ok(is_unchanged.then_some(summary))
    }

    fn queue_runs(
        &mut self,
        store: &mut dyn ReplicaStore,
        blobs: &mut BlobUpload,
        runs: Vec<Run>,
    ) -> Result<(), StoreError> {
        let (mut known_runs, new_runs) =
            partition_runs(runs, |actor| get_length(&self.host_lengths, actor))?;
        if !self.has_digest_mismatch {
            self.queue_digests(std::mem::take(&mut known_runs));
        }
        let segments = [known_runs, new_runs].map(|runs| self.split_at_partial_uploads(runs));
        for runs in segments.into_iter().flatten().map(join_runs) {
            for group in Chunk::group_runs(&runs) {
                let upload = match is_live_size(group) {
                    true => Upload::Runs(group.to_vec()),
                    false => Upload::Chunk(Chunk::encode(group)),
                };
                self.queue_upload(store, blobs, upload, RunSummary::from_runs(group)?)?;
            }
        }
        Ok(())
    }

    /// Keeps the runs of each partly uploaded chunk apart from all others.
    fn split_at_partial_uploads(&self, runs: Vec<Run>) -> Vec<Vec<Run>> {
        let find_chunk = |run: &Run| self.partial_uploads.find_chunk(run.header.id);
        let mut segments = Vec::<Vec<Run>>::new();
        for run in runs {
            match segments.last_mut() {
                Some(segment) if find_chunk(&segment[0]) == find_chunk(&run) => segment.push(run),
                _ => segments.push(vec![run]),
            }
        }
        segments
    }

    fn queue_digests(&mut self, runs: Vec<Run>) {
        let (mut group, mut byte_count) = (Vec::new(), 0);
        let mut runs = runs.into_iter();
        while let Some(run) = runs.next() {
            byte_count += get_decoded_bytes(&run);
            group.push(run);
            if byte_count >= DIGEST_BYTES || runs.as_slice().is_empty() {
                let digest = RunDigest::compute(std::mem::take(&mut group));
                let ranges = digest.ranges.clone();
                self.uploads
                    .push_back(QueuedUpload::new(ClientFrame::Digest(digest), ranges));
                byte_count = 0;
            }
        }
    }

    fn queue_upload(
        &mut self,
        store: &mut dyn ReplicaStore,
        blobs: &mut BlobUpload,
        upload: Upload,
        summary: RunSummary,
    ) -> Result<(), StoreError> {
        if self.is_read_only {
            // A later digest of these actors would acknowledge the deltas that are left out.
            for range in &summary.ranges {
                self.host_lengths.remove(&range.actor);
            }
            return Ok(());
        }
        for header in &summary.blob_headers {
            blobs.add_header(header);
        }
        let mut records = Vec::new();
        for &range in &summary.ranges {
            let former_records = store.list_uploaders(range)?.into_iter();
            records.extend(
                former_records.map(|(range, record)| (range, record.to_restored(&self.user))),
            );
        }
        let uploaders = Uploaders::from_records(
            &summary.ranges,
            records,
            &UploaderRecord::new(self.user.clone()),
        );
        self.uploads.push_back(QueuedUpload {
            frame: ClientFrame::Upload(upload),
            blobs: list_blobs(&summary),
            deltas: SentDeltas {
                uploaders: uploaders.list_records(&summary.ranges),
                ranges: summary.ranges,
            },
            former_uploaders: uploaders.get_only_user().is_none().then_some(uploaders),
        });
        Ok(())
    }

    /// Queues a backfill of the host's entry at `offset`, with the part of its text that the store holds.
    /// Returns false if that is none.
    pub fn read_backfill(
        &mut self,
        store: &mut dyn ReplicaStore,
        offset: u64,
        ranges: &[DeltaRange],
    ) -> Result<bool, StoreError> {
        let mut collector = RunCollector::new(ranges);
        while let Some(id) = collector.get_missing_id() {
            let run_count = collector.runs.len();
            let mut skipped_end = u32::MAX;
            match store.read_payload(id)? {
                Some(Payload::Chunk(chunk)) if !chunk.has_transcript() => {
                    let ranges = RunSummary::from_chunk(&chunk)?.ranges;
                    let pending = ranges.iter().find(|range| range.contains(id));
                    skipped_end = pending.map_or(u32::MAX, |range| range.end);
                }
                Some(payload) => collector.add_runs(&payload.into_runs()?)?,
                None => {}
            }
            if collector.runs.len() == run_count {
                collector.skip_deltas(id.actor, skipped_end);
            }
        }
        if collector.runs.is_empty() {
            return Ok(false);
        }
        let upload = Upload::Chunk(Chunk::encode(&collector.runs));
        self.uploads.push_back(QueuedUpload::new(
            ClientFrame::TranscriptBackfill { offset, upload },
            DeltaRanges::new(),
        ));
        Ok(true)
    }
}
