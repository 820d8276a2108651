//! The entries and acknowledgements that a session has received and not yet stored.

use std::sync::Arc;

use super::blobs::BlobDownload;
use super::{Download, Payload, Progress, ReplicaStore, SyncError, SyncState};
use crate::wire::ServerFrame;
use crate::{Cursor, DeltaRange};
use cdg_graph::ActorId;

/// At this size the session stops decoding frames, and so stops granting credit.
const MAX_INBOX_BYTES: usize = 4 << 20;
/// How long a download in progress is batched. Each commit costs an fsync and actor lookups.
const MAX_BATCH_MS: u64 = 500;
/// A download of this size is also batched while an upload is unacknowledged, because the
/// acknowledgement could not be received during its fsync.
const MIN_HELD_BYTES: usize = 64 << 10;
/// The memory of a decoded run header, approximately.
const HEADER_BYTES: usize = 128;

pub struct Inbox {
    progress: Progress,
    /// The state of the last commit.
    pub stored: SyncState,
    byte_count: usize,
    /// Whether the sender of the last entry has more.
    expects_entries: bool,
    /// Whether an offer or an upload was unanswered at the end of the last turn.
    pub expects_acknowledgement: bool,
    /// Whether some local deltas are acknowledged, which the uploader reads from the store.
    pub has_acknowledgements: bool,
    batch_deadline_ms: Option<u64>,
    /// The entries wait until these blobs are stored.
    pub blobs: BlobDownload,
    /// The actors of the redactions that are attached to the entries.
    pub redaction_actors: Vec<ActorId>,
}

impl Inbox {
    pub fn new(state: SyncState) -> Self {
        Self {
            progress: Progress {
                state,
                ..Progress::default()
            },
            stored: state,
            byte_count: 0,
            expects_entries: false,
            expects_acknowledgement: false,
            has_acknowledgements: false,
            batch_deadline_ms: None,
            blobs: BlobDownload::default(),
            redaction_actors: Vec::new(),
        }
    }

    pub fn get_received_cursor(&self) -> Cursor {
        self.progress.state.downloaded
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_INBOX_BYTES
    }

    fn is_empty(&self) -> bool {
        self.progress.acknowledged.is_empty()
            && !self.has_downloads()
            && self.progress.state == self.stored
    }

    pub fn has_downloads(&self) -> bool {
        !self.progress.downloads.is_empty()
    }

    /// Starts the batch interval, if this turn received the batch's first entries.
    pub fn start_batch(&mut self, now_ms: u64) {
        if self.has_downloads() {
            self.batch_deadline_ms.get_or_insert(now_ms + MAX_BATCH_MS);
        }
    }

    /// Returns when to commit, or `None` if nothing can be committed.
    pub fn get_commit_ms(&self) -> Option<u64> {
        let is_held = self.expects_acknowledgement && self.byte_count >= MIN_HELD_BYTES;
        let is_batching =
            (self.expects_entries || is_held) && !self.has_acknowledgements && !self.is_full();
        let commit_ms = self.batch_deadline_ms.filter(|_| is_batching).unwrap_or(0);
        (!self.is_empty() && self.blobs.is_finished()).then_some(commit_ms)
    }

    /// Records the acknowledgement of an offer or an upload.
    pub fn add_acknowledged(
        &mut self,
        cursor: Cursor,
        lengths: impl ExactSizeIterator<Item = (ActorId, u32)>,
    ) {
        self.has_acknowledgements |= lengths.len() > 0;
        for length in lengths {
            self.progress.acknowledged.push(length);
            self.progress.state.acknowledged.advance_to(cursor);
        }
    }

    /// Records that the replica has received the log up to `end`.
    pub fn advance_cursor(&mut self, end: Cursor) {
        self.progress.state.downloaded.advance_to(end);
    }

    /// Adds a Chunk, Runs or Skip frame.
    pub fn add_entry(&mut self, frame: ServerFrame) -> Result<(), SyncError> {
        self.expects_entries = matches!(frame, ServerFrame::Chunk { has_more: true, .. });
        match frame {
            ServerFrame::Chunk {
                end,
                uploaders,
                redactions,
                chunk,
                ..
            } => {
                if !redactions.is_empty() {
                    self.byte_count += redactions.get_memory_bytes();
                    let actors = redactions.list_runs().iter().map(|run| run.header.id.actor);
                    self.redaction_actors.extend(actors);
                    self.progress.downloads.push(Download {
                        payload: Payload::Runs(redactions.list_runs().to_vec()),
                        uploaders: Vec::new(),
                    });
                }
                let headers = chunk
                    .decode_headers()
                    .map_err(SyncError::from_protocol_violation)?;
                self.byte_count += chunk.as_bytes().len();
                self.add_payload(end, Payload::Chunk { chunk, headers }, uploaders.iter())
            }
            ServerFrame::Runs {
                end,
                uploader,
                runs,
            } => self.add_payload(
                end,
                Payload::Runs(Arc::unwrap_or_clone(runs)),
                std::iter::repeat(&uploader),
            ),
            ServerFrame::Skip { end } => {
                self.advance_cursor(end);
                Ok(())
            }
            _ => Err(SyncError::from_protocol_violation("unexpected frame")),
        }
    }

    fn add_payload<'a>(
        &mut self,
        end: Cursor,
        payload: Payload,
        run_uploaders: impl Iterator<Item = &'a Arc<str>>,
    ) -> Result<(), SyncError> {
        let mut uploaders: Vec<(DeltaRange, Arc<str>)> = Vec::new();
        let mut run_count = 0;
        for (header, uploader) in payload.list_headers().zip(run_uploaders) {
            run_count += 1;
            self.blobs.add_header(header);
            match uploaders.last_mut() {
                Some((range, last_uploader))
                    if range.actor == header.id.actor && last_uploader == uploader =>
                {
                    range.end = header.get_end_sequence();
                }
                _ => uploaders.push((header.into(), uploader.clone())),
            }
        }
        let received_offset = self.get_received_cursor().offset;
        if end.offset > received_offset + run_count {
            return Err(SyncError::from_protocol_violation(format!(
                "the log has a gap at offset {received_offset}"
            )));
        }
        self.byte_count += run_count as usize * HEADER_BYTES;
        self.progress.state.acknowledged.advance_to(end);
        self.advance_cursor(end);
        self.progress
            .downloads
            .push(Download { payload, uploaders });
        Ok(())
    }

    /// Stores everything, and returns the number of new deltas.
    pub fn commit_progress(&mut self, store: &mut dyn ReplicaStore) -> Result<u64, SyncError> {
        let state = self.progress.state;
        let progress = std::mem::replace(self, Self::new(state)).progress;
        Ok(store.commit_progress(progress)?)
    }
}
