//! The items and acknowledgements that a session has received and not yet stored.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{Chunk, DecodeError};
use cdg_graph::ActorId;
use cdg_wire::slicing::partition_runs;
use cdg_wire::{
    ClusterIdentity, Cursor, DownloadPosition, ItemHeader, Restoration, RunSummary, ServerFrame,
    UploaderRecord, Uploaders, count_deltas,
};
use rustc_hash::FxHashMap;

use super::blobs::BlobDownload;
use super::reassembly::Reassembly;
use super::upload_queue::SentDeltas;
use super::{Download, Payload, Progress, ReplicaStore, StoreError, SyncError, SyncState};

/// At this size the session stops decoding frames, and so stops granting credit.
const MAX_INBOX_BYTES: usize = 4 << 20;
/// The same for the decoded size of the files parts, which a replica reads after each commit.
const MAX_INBOX_DECODED_BYTES: usize = 32 << 20;
/// How long a download in progress is batched. Each commit costs an fsync and actor lookups.
const MAX_BATCH_MS: u64 = 500;
/// A download of this size is also batched while an upload is unacknowledged, because the
/// acknowledgement could not be received during its fsync.
const MIN_HELD_BYTES: usize = 64 << 10;
/// The memory of a download beside its chunk, approximately.
const DOWNLOAD_OVERHEAD_BYTES: usize = 512;
/// The delay before a failed commit is repeated. It doubles up to the maximum.
const MIN_BACKOFF_MS: u64 = 250;
const MAX_BACKOFF_MS: u64 = 4000;

/// What a commit has changed.
#[derive(Default)]
pub struct Commit {
    pub delta_count: u64,
    /// Whether it stored a transcript, or a chunk that lacks one.
    pub has_changed_transcripts: bool,
    /// Whether it stored the answer to a request for deltas.
    pub has_finished_read: bool,
}

/// What is known about the uncommitted downloads.
#[derive(Default)]
struct Batch {
    byte_count: usize,
    decoded_bytes: usize,
    deadline_ms: Option<u64>,
    /// Whether a stream has ended, so that a caller may be waiting for the commit.
    has_stream_end: bool,
    commit: Commit,
}

pub struct Inbox {
    progress: Progress,
    /// The state of the last commit.
    pub stored: SyncState,
    pub reassembly: Reassembly,
    batch: Batch,
    /// The start of the answer to a request for deltas, which is stored as a whole if the session lasts.
    requested: Vec<Download>,
    /// The end of each actor's deltas in that request. The store holds all deltas before it.
    pub requested_lengths: FxHashMap<ActorId, u32>,
    /// The fields of [`ServerFrame::Restorations`], until the store has the log up to the end offset.
    restorations: VecDeque<(u64, u64, Vec<Restoration>)>,
    /// Whether the sender of the last item or piece has more.
    expects_items: bool,
    /// Whether an offer or an upload was unanswered at the end of the last turn.
    pub expects_acknowledgement: bool,
    /// Whether some local deltas are acknowledged, which the uploader reads from the store.
    pub has_acknowledgements: bool,
    /// After a failed commit: the time of the next attempt, and the delay before it.
    backoff: Option<(u64, u64)>,
    /// The entries wait until these blobs are stored.
    pub blobs: BlobDownload,
    /// The sender of the downloads that an earlier session has left, until they are stored.
    pub resumed_cluster: Option<ClusterIdentity>,
}

impl Inbox {
    pub fn new(state: SyncState) -> Self {
        Self {
            progress: Progress {
                state,
                ..Progress::default()
            },
            stored: state,
            reassembly: Reassembly::default(),
            batch: Batch::default(),
            requested: Vec::new(),
            requested_lengths: FxHashMap::default(),
            restorations: VecDeque::new(),
            expects_items: false,
            expects_acknowledgement: false,
            has_acknowledgements: false,
            backoff: None,
            blobs: BlobDownload::default(),
            resumed_cluster: None,
        }
    }

    /// Returns the complete items that `cluster` has sent and the store lacks, for the next session.
    pub fn into_interrupted(mut self, cluster: Option<ClusterIdentity>) -> Option<Self> {
        // They complete those pending chunks that they cover.
        self.progress.downloads.append(&mut self.requested);
        if !self.has_downloads() || self.has_acknowledgements || self.backoff.is_some() {
            return None;
        }
        self.batch.commit = Commit {
            has_changed_transcripts: true,
            ..Commit::default()
        };
        Some(Self {
            resumed_cluster: Some(cluster.or(self.resumed_cluster)?),
            progress: self.progress,
            batch: self.batch,
            ..Self::new(self.stored)
        })
    }

    /// Continues the download of `blobs`, for the entries that an earlier session has left.
    pub fn resume_blobs(&mut self, blobs: BlobDownload) {
        self.blobs = blobs;
        let downloads = self.progress.downloads.iter();
        for header in downloads.flat_map(|download| &download.summary.blob_headers) {
            self.blobs.add_header(header);
        }
    }

    /// Returns whether an earlier session has filled the inbox, so that further entries would only
    /// delay its blobs.
    pub fn is_blocked(&self) -> bool {
        self.resumed_cluster.is_some() && self.is_full() && !self.blobs.is_finished()
    }

    /// Returns the state that the next commit stores.
    pub fn get_state(&self) -> &SyncState {
        &self.progress.state
    }

    pub fn get_state_mut(&mut self) -> &mut SyncState {
        &mut self.progress.state
    }

    pub fn get_position(&self) -> DownloadPosition {
        let state = &self.progress.state;
        DownloadPosition {
            entry_offset: state.downloaded.offset,
            transcript_offset: state.transcript_offset,
            redaction_offset: state.redaction_offset,
            restoration_hash: state.restoration_hash,
            partial_items: self.reassembly.list_partial_items(),
        }
    }

    pub fn expects_items(&self) -> bool {
        let state = &self.progress.state;
        self.expects_items || state.transcript_offset < state.downloaded.offset
    }

    pub fn is_full(&self) -> bool {
        self.batch.byte_count >= MAX_INBOX_BYTES
            || self.batch.decoded_bytes >= MAX_INBOX_DECODED_BYTES
    }

    pub fn has_downloads(&self) -> bool {
        !(self.progress.downloads.is_empty() && self.progress.transcripts.is_empty())
    }

    pub fn has_uploaders(&self) -> bool {
        !self.progress.uploaders.is_empty()
    }

    /// Adds to the next commit the restorations whose entries are stored, so that no download undoes them.
    fn release_restorations(&mut self) {
        while let Some((_, hash, records)) = (self.restorations)
            .pop_front_if(|(end_offset, ..)| *end_offset <= self.stored.downloaded.offset)
        {
            self.progress.state.restoration_hash = hash;
            for Restoration { ranges, uploaders } in records {
                self.progress
                    .uploaders
                    .extend(uploaders.list_records(&ranges));
            }
        }
    }

    /// Starts the batch interval, if this turn received the batch's first items.
    pub fn start_batch(&mut self, now_ms: u64) {
        if self.has_downloads() {
            self.batch.deadline_ms.get_or_insert(now_ms + MAX_BATCH_MS);
        }
    }

    /// Discards the start of the answer to a request for deltas.
    pub fn cancel_request(&mut self) {
        self.requested.clear();
    }

    pub fn cancel_backoff(&mut self) {
        self.backoff = None;
    }

    /// Returns when to commit, or `None` if nothing can be committed.
    pub fn get_commit_ms(&self) -> Option<u64> {
        let has_changes = self.has_downloads()
            || self.has_uploaders()
            || self.progress.state != self.stored
            || self.batch.commit.has_finished_read;
        if !(self.has_acknowledgements || (has_changes && self.blobs.is_finished())) {
            return None;
        }
        let is_held = self.expects_acknowledgement && self.batch.byte_count >= MIN_HELD_BYTES;
        let is_batching = ((self.expects_items && !self.batch.has_stream_end) || is_held)
            && !self.has_acknowledgements
            && !self.is_full();
        let commit_ms = self.batch.deadline_ms.filter(|_| is_batching).unwrap_or(0);
        Some(self.backoff.map_or(commit_ms, |(retry_ms, _)| retry_ms))
    }

    /// Takes the progress of the other processes on the store, and returns whether there is any.
    pub fn merge_stored_state(&mut self, store: &mut dyn ReplicaStore) -> Result<bool, SyncError> {
        let (position, mut state) = (self.get_position(), store.get_sync_state()?);
        // The session's own cluster and timeline may be newer than the store's.
        let mut received = state;
        if !(state.merge(&self.stored) && received.merge(&self.progress.state)) {
            return Err(StoreError::Stale.into());
        }
        (self.stored, self.progress.state) = (state, received);
        let has_advanced = self.get_position() != position;
        self.expects_items &= !has_advanced;
        self.release_restorations();
        Ok(has_advanced)
    }

    /// Records that `sent` is in the log that ends at `cursor`, as its last entry if `is_appended`.
    pub fn add_acknowledged(&mut self, cursor: Cursor, sent: SentDeltas, is_appended: bool) {
        for range in &sent.ranges {
            self.has_acknowledgements = true;
            self.progress.acknowledged.push((range.actor, range.end));
            self.progress.state.acknowledged.advance_to(cursor);
        }
        if is_appended {
            self.progress.uploaders.extend(sent.uploaders);
            let start_offset = cursor.offset.saturating_sub(count_deltas(&sent.ranges));
            if start_offset <= self.progress.state.downloaded.offset {
                self.advance_entries(start_offset, cursor, true);
            }
        }
    }

    /// Records that the replica has the log up to `end`, and the transcripts from `start_offset` on
    /// if `is_whole`.
    fn advance_entries(&mut self, start_offset: u64, end: Cursor, is_whole: bool) {
        let state = &mut self.progress.state;
        state.downloaded.advance_to(end);
        if is_whole && state.transcript_offset >= start_offset {
            self.advance_transcripts(end.offset);
        }
    }

    fn advance_transcripts(&mut self, offset: u64) {
        let state = &mut self.progress.state;
        state.transcript_offset = state.transcript_offset.max(offset);
    }

    /// Adds a frame of a download.
    pub fn add_frame(&mut self, frame: ServerFrame) -> Result<(), SyncError> {
        self.expects_items &= matches!(frame, ServerFrame::Restorations { .. });
        match frame {
            ServerFrame::Restorations {
                end_offset,
                hash,
                records,
            } => {
                self.restorations.push_back((end_offset, hash, records));
                self.release_restorations();
            }
            ServerFrame::Piece {
                stream,
                start,
                bytes,
            } => {
                self.expects_items = true;
                self.reassembly.add_piece(stream, start, bytes)?;
            }
            ServerFrame::Item { header, content } => {
                let bytes = self.reassembly.take_item(header.get_stream(), content)?;
                self.add_item(header, bytes)
                    .map_err(SyncError::from_protocol_violation)?;
            }
            ServerFrame::Runs {
                end,
                uploader,
                runs,
            } => {
                let summary =
                    RunSummary::from_runs(&runs).map_err(SyncError::from_protocol_violation)?;
                let record = UploaderRecord::new(uploader);
                let uploaders = summary
                    .ranges
                    .iter()
                    .map(|&range| (range, record.clone()))
                    .collect();
                let download = Download {
                    payload: Payload::Runs(Arc::unwrap_or_clone(runs)),
                    summary,
                    uploaders,
                };
                self.add_entry(end, download)
                    .map_err(SyncError::from_protocol_violation)?;
            }
            ServerFrame::Skip { start_offset, end } => {
                self.advance_entries(start_offset, end, true)
            }
            ServerFrame::TranscriptOffset(offset) => self.advance_transcripts(offset),
            ServerFrame::ReadFinished => {
                (
                    self.batch.has_stream_end,
                    self.batch.commit.has_finished_read,
                ) = (true, true);
                self.progress.downloads.append(&mut self.requested);
            }
            _ => return Err(SyncError::from_protocol_violation("unexpected frame")),
        }
        Ok(())
    }

    fn add_item(&mut self, header: ItemHeader, bytes: Bytes) -> Result<(), DecodeError> {
        match header {
            ItemHeader::Redactions { end, uploaders } => {
                self.expects_items = true;
                let state = &mut self.progress.state;
                state.redaction_offset = state.redaction_offset.max(end.offset);
                self.add_download(end, create_download(bytes, &uploaders, None)?);
            }
            ItemHeader::Requested { end, uploaders } => {
                self.progress.state.acknowledged.advance_to(end);
                let download = create_download(bytes, &uploaders, None)?;
                // After a restore, the other deltas of a later entry may depend on any before it.
                self.requested
                    .extend(match end.offset > self.progress.state.downloaded.offset {
                        true => truncate_download(download, &self.requested_lengths)?,
                        false => Some(download),
                    });
            }
            ItemHeader::Entry {
                end,
                uploaders,
                summary,
                has_more,
            } => {
                self.expects_items = has_more;
                self.batch.has_stream_end |= !has_more;
                self.add_entry(end, create_download(bytes, &uploaders, summary)?)?;
            }
            ItemHeader::Transcript {
                first_id,
                end_offset,
                has_more,
            } => {
                (
                    self.expects_items,
                    self.batch.commit.has_changed_transcripts,
                ) = (has_more, true);
                self.batch.byte_count += bytes.len();
                self.progress.transcripts.push((first_id, bytes));
                self.advance_transcripts(end_offset);
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, end: Cursor, download: Download) -> Result<(), DecodeError> {
        let (received, ranges) = (self.progress.state.downloaded, &download.summary.ranges);
        let start_offset = end.offset.saturating_sub(count_deltas(ranges));
        if start_offset >= received.offset && received.add_ranges(ranges.iter().copied()) != end {
            return Err(DecodeError::Invalid(
                "an entry does not continue the received log",
            ));
        }
        let has_transcript = download.payload.has_transcript();
        self.batch.commit.has_changed_transcripts |= !has_transcript;
        self.advance_entries(start_offset, end, has_transcript);
        self.add_download(end, download);
        Ok(())
    }

    fn add_download(&mut self, end: Cursor, download: Download) {
        self.progress.state.acknowledged.advance_to(end);
        download
            .summary
            .blob_headers
            .iter()
            .for_each(|header| self.blobs.add_header(header));
        self.batch.byte_count += DOWNLOAD_OVERHEAD_BYTES;
        if let Payload::Chunk(chunk) = &download.payload {
            self.batch.byte_count += chunk.as_bytes().len();
            self.batch.decoded_bytes += chunk.get_decoded_file_bytes();
        }
        self.progress.downloads.push(download);
    }

    /// Stores everything, or only the acknowledgements while the entries wait for blobs. After an
    /// error the inbox is unchanged, and the next attempt is delayed.
    pub fn commit_progress(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
    ) -> Result<Commit, SyncError> {
        let Progress {
            state,
            uploaders,
            downloads,
            ..
        } = &mut self.progress;
        let mut records =
            (downloads.iter().flat_map(|download| &download.uploaders)).chain(&*uploaders);
        if state.restoration_hash == 0 && records.any(|(_, record)| record.restored_by.is_some()) {
            state.restoration_hash = Restoration::UNKNOWN_HASH;
        }
        let result = if self.blobs.is_finished() {
            self.commit_batch(store)
        } else {
            self.commit_acknowledgements(store)
        };
        let delay_ms = self.backoff.map_or(MIN_BACKOFF_MS, |(_, delay_ms)| {
            MAX_BACKOFF_MS.min(2 * delay_ms)
        });
        self.backoff = result.is_err().then_some((now_ms + delay_ms, delay_ms));
        self.has_acknowledgements &= result.is_err();
        self.release_restorations();
        Ok(result?)
    }

    fn commit_batch(&mut self, store: &mut dyn ReplicaStore) -> Result<Commit, StoreError> {
        let delta_count = store.commit_progress(&self.progress)?;
        (self.stored, self.resumed_cluster) = (self.progress.state, None);
        self.progress = Progress {
            state: self.stored,
            ..Progress::default()
        };

        Ok(Commit {
            delta_count,
            ..mem::take(&mut self.batch).commit
        })
    }

    fn commit_acknowledgements(
        &mut self,
        store: &mut dyn ReplicaStore,
    ) -> Result<Commit, StoreError> {
        let (progress, mut state) = (&mut self.progress, self.stored);
        (state.cluster, state.timeline) = (progress.state.cluster, progress.state.timeline);
        state.has_unoffered_content = progress.state.has_unoffered_content;
        state.acknowledged = progress.state.acknowledged;
        store.commit_progress(&Progress {
            state,
            acknowledged: progress.acknowledged.clone(),
            uploaders: progress.uploaders.clone(),
            ..Progress::default()
        })?;
        (self.stored, progress.acknowledged, progress.uploaders) = (state, Vec::new(), Vec::new());
        Ok(Commit::default())
    }
}

fn create_download(
    bytes: Bytes,
    uploaders: &Uploaders,
    summary: Option<Arc<RunSummary>>,
) -> Result<Download, DecodeError> {
    let chunk = Chunk::from_bytes(bytes)?;
    let summary = match summary {
        Some(summary) => Arc::unwrap_or_clone(summary),
        None => RunSummary::from_chunk(&chunk)?,
    };
    Ok(Download {
        payload: Payload::Chunk(chunk),
        uploaders: uploaders.list_records(&summary.ranges),
        summary,
    })
}

/// Keeps the deltas of `download` that are within the `lengths` of their actors, if there are any.
fn truncate_download(
    mut download: Download,
    lengths: &FxHashMap<ActorId, u32>,
) -> Result<Option<Download>, DecodeError> {
    let get_length = |actor| lengths.get(&actor).copied().unwrap_or(0);
    let (runs, _) = partition_runs(download.payload.into_runs()?, get_length)?;
    if runs.is_empty() {
        return Ok(None);
    }
    download.uploaders.retain_mut(|(range, _)| {
        range.end = range.end.min(get_length(range.actor));
        range.start < range.end
    });
    Ok(Some(Download {
        summary: RunSummary::from_runs(&runs)?,
        payload: Payload::Runs(runs),
        uploaders: download.uploaders,
    }))
}
