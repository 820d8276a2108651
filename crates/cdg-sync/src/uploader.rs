//! The upload half of a session: negotiation, then a window of pipelined uploads.
//!
//! A small backlog starts *early*, before the host has answered the offer: its blobs are checked or
//! sent, and one small upload without blobs is sent too. The host drops any duplicates.
//!
//! The store records each acknowledgement, so a new session resumes after the last one. Within a
//! large chunk it resumes after the last piece that the host has committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::limits::MAX_CHUNK_BYTES;
use cdg_wire::blobs::RESULT_ID_PREFIX;
use cdg_wire::{
    ClientFrame, ContentHash, DeltaRange, DeltaRanges, MAX_OFFER_COUNT, Upload, UploaderRecord,
    Version, compute_content_hash, count_deltas,
};

use super::blobs::BlobUpload;
use super::socket::Socket;
use super::upload_queue::{QueuedUpload, SentDeltas, UploadQueue};
use super::{Cause, ReplicaStore, SyncError};

/// The window is a multiple of this size and of the count below, which follows the bandwidth-delay
/// product.
const WINDOW_BYTES: usize = 2 << 20;
const MAX_WINDOW_FACTOR: usize = 8;
/// When this many uploads are unacknowledged, further saves wait and then share one upload.
const WINDOW_UPLOAD_COUNT: usize = 16;
/// A session moves to another connection only with at most this much in flight.
const MAX_RESTART_BYTES: usize = 256 << 10;
/// The most actors in a session's first offer. It keeps the handshake under 256 bytes.
const SAMPLE_COUNT: usize = 8;
const MAX_EARLY_DELTA_COUNT: u64 = 1000;
const MIN_LARGE_BACKLOG_DELTA_COUNT: u64 = 10_000;
/// The first chunk of a large backlog is announced from this fraction of a piece on.
const MIN_ANNOUNCED_SIZE_DIVISOR: usize = 8;
/// Fits TCP's initial congestion window, together with the handshake.
const MAX_EARLY_UPLOAD_BYTES: usize = 12 << 10;

/// A frame that the host has not acknowledged.
#[derive(Default)]
struct SentFrame {
    deltas: SentDeltas,
    byte_count: usize,
    /// For a piece, the hash of its chunk.
    piece_hash: Option<ContentHash>,
    backfill_offset: Option<u64>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Starting,
    /// `is_sample` is whether it is a first offer that omits some unacknowledged actors.
    Offered {
        ranges: Vec<DeltaRange>,
        is_sample: bool,
        /// Set if the host has refused the early upload.
        retry_ms: Option<u64>,
    },
    /// The next step is an offer of all actors, at `retry_ms` or later.
    Paused {
        retry_ms: u64,
    },
    Streaming,
}

#[derive(Default)]
pub struct Uploader {
    phase: Phase,
    /// Whether every unacknowledged delta has been read from the store.
    is_drained: bool,
    /// Whether the host has opened the session, which proves that it is the store's cluster.
    is_open: bool,
    /// `None` until an early start has been considered.
    has_started_early: Option<bool>,
    /// For a token without the write role: the error that a local save causes.
    role_error: Option<SyncError>,
    has_refused_saves: bool,
    /// Whether uploads wait for the download of deltas whose digest did not match.
    pub is_waiting_for_duplicates: bool,
    /// Set by the first offer.
    pub has_large_backlog: bool,
    queue: UploadQueue,
    /// The entries whose transcripts the host lacks, and that the store may be able to fill.
    missing_transcripts: BTreeMap<u64, DeltaRanges>,
    piece_bytes: usize,
    /// Whether the previous session ended during an upload, or one was refused. Any chunk that the link
    /// cannot carry quickly then travels in pieces, so that repeated interruptions still allow progress.
    pub was_interrupted: bool,
    /// The hash of the first queued chunk and its sent bytes, while it travels in pieces.
    transfer: Option<(ContentHash, usize)>,
    /// Whether the host was asked for its stored pieces. Only the first large chunk can have any.
    has_probed: bool,
    /// Whether the next chunk starts a large backlog, which waits for the host's admission.
    needs_admission: bool,
    /// Set when the host restarts the negotiation, as one does that takes an announced size for an offset.
    omits_announced_size: bool,
    in_flight: VecDeque<SentFrame>,
    acknowledged_count: u64,
    /// The queue waits until these blobs are durable.
    pub blobs: BlobUpload,
}

impl Uploader {
    pub fn new(piece_bytes: usize) -> Self {
        Self {
            piece_bytes,
            ..Self::default()
        }
    }

    pub fn handle_opened(&mut self, user: Arc<str>, has_write_role: bool, project: &str) {
        self.role_error = (!has_write_role).then(|| {
            SyncError::Unauthorized(Cause::MissingWriteRole {
                user: user.to_string(),
                project: project.to_owned(),
            })
        });
        // An early start has prepared these without the user's name.
        let queued = self
            .queue
            .uploads
            .iter_mut()
            .map(|upload| &mut upload.deltas);
        let sent = self.in_flight.iter_mut().map(|sent| &mut sent.deltas);
        for (_, record) in queued.chain(sent).flat_map(|deltas| &mut deltas.uploaders) {
            *record = UploaderRecord::new(user.clone());
        }
        (self.is_open, self.queue.user, self.queue.is_read_only) = (true, user, !has_write_role);
    }

    pub fn handle_saved(&mut self) {
        self.is_drained = false;
    }

    /// Makes a reader ask again whether others have uploaded its unacknowledged deltas.
    pub fn prepare_sync(&mut self) {
        if self.is_read_only()
            && matches!(self.phase, Phase::Streaming)
            && self.queue.uploads.is_empty()
            && self.in_flight.is_empty()
        {
            (self.phase, self.queue.has_digest_mismatch) = (Phase::Starting, false);
        }
    }

    pub fn is_read_only(&self) -> bool {
        self.role_error.is_some()
    }

    /// Returns whether the session has started early without the write role, so that the host ends it.
    pub fn has_unauthorized_start(&self) -> bool {
        self.is_read_only() && self.has_started_early == Some(true)
    }

    /// Returns why the session does not upload some saves that no host has ever accepted.
    pub fn get_write_refusal(&self) -> Option<SyncError> {
        if self.is_read_only() {
            return self.role_error.clone().filter(|_| self.has_refused_saves);
        }
        let format = self.queue.withheld_format.filter(|_| self.is_idle())?;
        let feature = format!("a saved delta of format {format}, which the store keeps,");
        Some(self.queue.version.require(format, &feature).err()?.into())
    }

    /// Returns whether the session has done all that it can, although some saves may be unacknowledged.
    pub fn is_finished_with_refusals(&self) -> bool {
        (self.is_read_only() || self.queue.withheld_format.is_some()) && self.is_idle()
    }

    /// Returns whether every saved delta that the session can upload is acknowledged.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Streaming)
            && self.is_drained
            && self.queue.uploads.is_empty()
            && self.in_flight.is_empty()
    }

    /// Returns whether the next session would repeat at most a few small uploads.
    pub fn can_restart(&self) -> bool {
        let byte_count: usize = self.in_flight.iter().map(|sent| sent.byte_count).sum();
        matches!(self.phase, Phase::Streaming)
            && self.queue.uploads.is_empty()
            && byte_count <= MAX_RESTART_BYTES
    }

    pub fn has_backfills(&self) -> bool {
        !self.missing_transcripts.is_empty()
    }

    pub fn is_waiting_for_host(&self) -> bool {
        !self.in_flight.is_empty() || matches!(self.phase, Phase::Offered { .. })
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        match self.phase {
            Phase::Paused { retry_ms } if self.in_flight.is_empty() => Some(retry_ms),
            _ => None,
        }
    }

    pub fn handle_inventory(&mut self, lengths: &[u32]) -> Result<(), SyncError> {
        let Phase::Offered {
            ranges,
            is_sample,
            retry_ms,
        } = &self.phase
        else {
            return Err(SyncError::from_protocol_violation(
                "inventory without an offer",
            ));
        };
        self.queue.host_lengths = std::iter::zip(ranges, lengths)
            .filter(|(range, length)| **length > range.start)
            .map(|(range, &length)| (range.actor, length))
            .collect();
        let has_duplicates = !self.queue.host_lengths.is_empty();
        self.phase = match *retry_ms {
            Some(retry_ms) => Phase::Paused { retry_ms },
            // If the host has some of the sample, it probably has some of the other actors too.
            None if *is_sample && has_duplicates => Phase::Paused { retry_ms: 0 },
            None => Phase::Streaming,
        };
        if has_duplicates {
            // What an early start has queued is read again, with digests for the duplicates.
            self.queue.uploads.clear();
        }
        self.is_drained = false;
        Ok(())
    }

    pub fn handle_missing_transcripts(&mut self, entries: Vec<(u64, DeltaRanges)>) {
        if !self.is_read_only() {
            self.missing_transcripts.extend(entries);
        }
    }

    fn pop_sent_frame(&mut self, is_piece: bool) -> Result<SentFrame, SyncError> {
        self.acknowledged_count += 1;
        let oldest = self
            .in_flight
            .pop_front_if(|sent| sent.piece_hash.is_some() == is_piece);
        oldest
            .ok_or_else(|| SyncError::from_protocol_violation("acknowledgement without an upload"))
    }

    /// Returns the deltas of the oldest upload, which is now committed.
    pub fn handle_acknowledgement(&mut self, is_appended: bool) -> Result<SentDeltas, SyncError> {
        let mut sent = self.pop_sent_frame(false)?;
        // The duplicates in an early upload do not count as uploaded.
        for (range, _) in sent.deltas.uploaders.iter_mut().filter(|_| !is_appended) {
            let host_length = self.queue.host_lengths.get(&range.actor);
            range.start = host_length
                .map_or(0, |&length| length)
                .clamp(range.start, range.end);
        }
        if let Some(offset) = sent.backfill_offset {
            self.missing_transcripts.remove(&offset);
        }
        Ok(sent.deltas)
    }

    /// Returns whether the piece had any bytes.
    pub fn handle_piece_stored(&mut self, byte_count: u32) -> Result<bool, SyncError> {
        let sent = self.pop_sent_frame(true)?;
        if let Some((_, sent_bytes)) = self
            .transfer
            .as_mut()
            .filter(|(hash, _)| Some(*hash) == sent.piece_hash)
        {
            *sent_bytes = (*sent_bytes).max(byte_count as usize);
        }
        Ok(sent.byte_count > 0)
    }

    pub fn handle_refusal(&mut self, accepted_count: u64, retry_ms: u64) {
        self.in_flight
            .truncate(accepted_count.saturating_sub(self.acknowledged_count) as usize);
        self.queue.uploads.clear();
        (self.transfer, self.has_probed) = (None, false);
        self.omits_announced_size |= retry_ms == 0;
        // The host may have refused a receipt.
        self.blobs.invalidate_results();
        match &mut self.phase {
            Phase::Offered {
                retry_ms: time_ms, ..
            } => *time_ms = Some(retry_ms),
            phase => *phase = Phase::Paused { retry_ms },
        }
    }

    pub fn handle_digest_mismatch(&mut self, accepted_count: u64) {
        self.queue.has_digest_mismatch = true;
        self.handle_refusal(accepted_count, 0);
    }

    /// Sends what the phase and the window allow. `is_store_current` is whether the store has
    /// recorded every acknowledgement.
    pub fn send_uploads(
        &mut self,
        now_ms: u64,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
        is_store_current: bool,
    ) -> Result<(), SyncError> {
        if std::mem::replace(&mut self.queue.version, socket.version) != socket.version {
            self.is_drained = false;
        }
        let is_settled =
            is_store_current && self.in_flight.is_empty() && self.queue.uploads.is_empty();
        if is_settled {
            self.queue.sent_lengths.clear();
        }
        // An offer waits while a copy of this store is uploading, so its blobs wait too.
        self.blobs.is_paused = self.is_open && matches!(self.phase, Phase::Offered { .. });
        self.blobs.is_session_open = self.is_open;
        match self.phase {
            Phase::Starting => self.send_offer(socket, store, SAMPLE_COUNT),
            Phase::Paused { retry_ms } if is_settled && retry_ms <= now_ms => {
                self.send_offer(socket, store, MAX_OFFER_COUNT)
            }
            Phase::Streaming if is_store_current && self.is_open => {
                self.fill_window(socket, store)?;
                if self.is_idle() {
                    (self.queue.partial_uploads).remove_acknowledged(&Default::default());
                    if self.blobs.is_finished() {
                        self.blobs = BlobUpload::default();
                    }
                }
                self.queue.partial_uploads.save_record(store);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Starts early if the backlog is small. The node must be known to be of the store's cluster.
    pub fn start_early(
        &mut self,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        let (
            Phase::Offered {
                ranges, is_sample, ..
            },
            None,
        ) = (&self.phase, self.has_started_early)
        else {
            return Ok(());
        };
        self.has_started_early = Some(false);
        if self.is_open
            || self.was_interrupted
            || *is_sample
            || count_deltas(ranges) > MAX_EARLY_DELTA_COUNT
            // A restored cluster must get these first, or it would erase text that was allowed.
            || store.list_removal_ids()?.is_some_and(|ids| ids.iter().any(|id| !id.0.starts_with(&RESULT_ID_PREFIX)))
        {
            return Ok(());
        }
        for &range in ranges {
            // The upload of a delta that the cluster has lost depends on the user's name.
            if !store.list_uploaders(range)?.is_empty() {
                return Ok(());
            }
        }
        self.has_started_early = Some(true);
        self.queue.read_saves(store, &mut self.blobs)?;
        if self.blobs.is_finished()
            && self.queue.uploads.len() == 1
            && self.queue.uploads[0].get_chunk_bytes().len()
                <= MAX_EARLY_UPLOAD_BYTES.min(self.piece_bytes)
        {
            self.send_next_frame(socket);
        }
        Ok(())
    }

    fn send_offer(
        &mut self,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
        max_count: usize,
    ) -> Result<(), SyncError> {
        let mut ranges = store.list_unacknowledged()?;
        // After a refusal the host drops uploads until the next offer, even an empty one.
        if ranges.is_empty() && matches!(self.phase, Phase::Starting) {
            (self.phase, self.is_drained) = (Phase::Streaming, true);
            return Ok(());
        }
        self.needs_admission = count_deltas(&ranges) >= MIN_LARGE_BACKLOG_DELTA_COUNT;
        self.has_large_backlog = matches!(self.phase, Phase::Starting) && self.needs_admission;
        let is_sample = ranges.len() > max_count && matches!(self.phase, Phase::Starting);
        if ranges.len() > max_count {
            ranges = sample_ranges(&ranges, max_count);
        }
        socket.send_frame(&ClientFrame::Offer(
            ranges
                .iter()
                .map(|range| (range.actor, range.end))
                .collect(),
        ));
        self.phase = Phase::Offered {
            ranges,
            is_sample,
            retry_ms: None,
        };
        Ok(())
    }

    fn fill_window(
        &mut self,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        while socket.has_send_capacity() && self.has_window(socket) && self.blobs.is_finished() {
            if !self.queue.uploads.is_empty() {
                self.send_next_frame(socket);
            } else if !self.is_drained && !self.must_backfill_first(store)? {
                self.is_waiting_for_duplicates = self.lacks_host_copies(store)?;
                if self.is_waiting_for_duplicates {
                    break;
                }
                self.blobs.known_results = std::mem::take(&mut self.blobs).into_results();
                self.is_drained = !self.queue.read_saves(store, &mut self.blobs)?;
                if self.is_drained && self.is_read_only() {
                    self.queue.host_lengths.clear();
                    self.has_refused_saves = has_local_saves(store)?;
                }
            } else if let Some(entry) = self.missing_transcripts.first_entry()
                && self
                    .in_flight
                    .iter()
                    .all(|sent| sent.backfill_offset.is_none())
            {
                if !self.queue.read_backfill(store, *entry.key(), entry.get())? {
                    entry.remove();
                } else if !self.is_drained && self.queue.has_unsent_redactions(store)? {
                    // The host must have every redaction that the backfill shows.
                    self.queue.uploads.clear();
                }
            } else {
                break;
            }
        }
        Ok(())
    }

    /// The host cannot compare a duplicate with an entry whose object is lost.
    fn must_backfill_first(&self, store: &mut dyn ReplicaStore) -> Result<bool, SyncError> {
        Ok(self.has_backfills()
            && !self.queue.host_lengths.is_empty()
            && !self.queue.has_unsent_redactions(store)?)
    }

    /// After a digest mismatch, the host's copies of the deltas are downloaded before they are sent.
    /// A redaction may be the difference, and the host would store the pieces of the unredacted text.
    fn lacks_host_copies(&self, store: &mut dyn ReplicaStore) -> Result<bool, SyncError> {
        if !self.queue.has_digest_mismatch || self.is_read_only() {
            return Ok(false);
        }
        let duplicates = store
            .list_unacknowledged()?
            .into_iter()
            .filter_map(|range| {
                let end = *self.queue.host_lengths.get(&range.actor)?;
                range.intersect(&DeltaRange {
                    start: 0,
                    end,
                    ..range
                })
            });
        lacks_uploader(store, duplicates)
    }

    fn has_window(&self, socket: &Socket) -> bool {
        let is_probing = (self.in_flight.back())
            .is_some_and(|sent| sent.piece_hash.is_some() && sent.byte_count == 0);
        let upload_count = self
            .in_flight
            .iter()
            .filter(|sent| sent.piece_hash.is_none())
            .count();
        let byte_count: usize = self.in_flight.iter().map(|sent| sent.byte_count).sum();
        let factor = (2 * socket.get_bandwidth_delay_bytes())
            .div_ceil(WINDOW_BYTES)
            .clamp(1, MAX_WINDOW_FACTOR);
        !is_probing
            && upload_count < factor * WINDOW_UPLOAD_COUNT
            && byte_count < factor * WINDOW_BYTES
    }

    /// Sends the first queued upload, or its next piece.
    fn send_next_frame(&mut self, socket: &mut Socket) {
        let bytes = self.queue.uploads[0].get_chunk_bytes();
        let is_large = self.transfer.is_some()
            || bytes.len() > self.piece_bytes
            || (self.was_interrupted && bytes.len() > socket.get_batch_bytes());
        let needs_admission = std::mem::take(&mut self.needs_admission)
            && bytes.len() >= self.piece_bytes / MIN_ANNOUNCED_SIZE_DIVISOR
            && socket.version >= Version::V4;
        if is_large && self.send_piece(socket, &bytes) {
            return;
        } else if needs_admission {
            return self.send_announcement(socket, compute_content_hash(&bytes));
        }
        let QueuedUpload {
            mut frame,
            deltas,
            blobs,
            former_uploaders,
        } = self.queue.uploads.pop_front().expect("an upload is queued");
        let mut sent = SentFrame {
            deltas,
            byte_count: bytes.len(),
            ..SentFrame::default()
        };
        if let ClientFrame::Upload(upload) | ClientFrame::TranscriptBackfill { upload, .. } =
            &mut frame
            && let Some((hash, _)) = self.transfer.take()
        {
            (*upload, sent.byte_count) = (Upload::Pieces(hash), 0);
        }
        if let ClientFrame::TranscriptBackfill { offset, .. } = frame {
            sent.backfill_offset = Some(offset);
        }
        if !blobs.is_empty() {
            socket.send_frame(&ClientFrame::BlobReceipt(self.blobs.get_receipt(&blobs)));
        }
        if let Some(uploaders) = former_uploaders {
            socket.send_frame(&ClientFrame::FormerUploaders(uploaders));
        }
        socket.send_frame(&frame);
        self.in_flight.push_back(sent);
    }

    /// The host replies when it can receive the chunk, and says where an interrupted upload has stopped.
    fn send_announcement(&mut self, socket: &mut Socket, hash: ContentHash) {
        let uploads = self.queue.uploads.iter();
        let byte_count: usize = uploads.map(|upload| upload.get_chunk_bytes().len()).sum();
        self.in_flight.push_back(SentFrame {
            piece_hash: Some(hash),
            ..SentFrame::default()
        });
        let has_size = socket.version >= Version::V4 && !self.omits_announced_size;
        socket.send_frame(&ClientFrame::Piece {
            hash,
            offset: if has_size {
                byte_count.min(MAX_CHUNK_BYTES) as u32
            } else {
                0
            },
            bytes: Bytes::new(),
        });
    }

    /// Sends the next piece of the chunk `bytes`, and returns false if none is left.
    fn send_piece(&mut self, socket: &mut Socket, bytes: &Bytes) -> bool {
        let (hash, sent_bytes) = self.transfer.get_or_insert_with(|| {
            let (hash, queue) = (compute_content_hash(bytes), &mut self.queue);
            (queue.partial_uploads).add_chunk(hash, &queue.uploads[0].deltas.ranges);
            (hash, 0)
        });
        let (hash, start) = (*hash, *sent_bytes);
        if start >= bytes.len() {
            return false;
        }
        if !std::mem::replace(&mut self.has_probed, true) {
            self.send_announcement(socket, hash);
            return true;
        }
        let piece_bytes = self.piece_bytes.min(socket.get_batch_bytes());
        *sent_bytes = bytes.len().min(start + piece_bytes);
        let bytes = bytes.slice(start..*sent_bytes);
        self.in_flight.push_back(SentFrame {
            byte_count: bytes.len(),
            piece_hash: Some(hash),
            ..SentFrame::default()
        });
        socket.send_frame(&ClientFrame::Piece {
            hash,
            offset: start as u32,
            bytes,
        });
        true
    }
}

/// Returns whether some unacknowledged delta has no uploader. The others were lost in a restore.
fn has_local_saves(store: &mut dyn ReplicaStore) -> Result<bool, SyncError> {
    let ranges = store.list_unacknowledged()?;
    lacks_uploader(store, ranges)
}

/// Returns whether the last delta of one of `ranges` was neither uploaded nor downloaded.
fn lacks_uploader(
    store: &mut dyn ReplicaStore,
    ranges: impl IntoIterator<Item = DeltaRange>,
) -> Result<bool, SyncError> {
    for range in ranges {
        if store
            .list_uploaders(DeltaRange {
                start: range.end - 1,
                ..range
            })?
            .is_empty()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Picks `count` of `ranges`: the newest, the oldest, and exponentially spaced ones between them.
fn sample_ranges(ranges: &[DeltaRange], count: usize) -> Vec<DeltaRange> {
    let last_index = ranges.len() - 1;
    let get_distance = |rank: usize| {
        last_index
            .checked_shr((count - 1 - rank) as u32)
            .unwrap_or(0)
            .max(rank)
    };
    let distances = (1..count).rev().map(get_distance).chain([0]);
    distances
        .map(|distance| ranges[last_index - distance])
        .collect()
}
