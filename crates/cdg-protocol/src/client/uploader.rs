//! The upload half of a session: negotiation, then a window of pipelined uploads.
//!
//! The store records each acknowledgement, so a new session resumes after the last one.
//! Redactions go first, so the host never holds placeholders without their redaction. Runs whose
//! IDs the host has are replaced by a digest, so only equal content is acknowledged.

use std::collections::VecDeque;

use cdg_delta::{Chunk, DecodeError, Run};
use cdg_graph::ActorId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::blob_upload::BlobUpload;
use super::socket::Socket;
use super::{ReplicaStore, SyncError};
use crate::DeltaRange;
use crate::wire::{ClientFrame, DeltaRanges, MAX_OFFER_COUNT, RunDigest, Upload};

const WINDOW_BYTES: usize = 2 << 20;
/// When this many uploads are unacknowledged, further saves wait and then share one upload.
const WINDOW_UPLOAD_COUNT: usize = 16;
/// The most actors in a session's first offer. It keeps the handshake under 256 bytes.
const SAMPLE_COUNT: usize = 10;
/// Smaller stored chunks are repacked before an upload, because they compress poorly.
const MIN_UNCHANGED_CHUNK_BYTES: usize = 32 << 10;
/// The decoded size at which a digest takes no further run.
const DIGEST_BYTES: usize = 2 << 20;

/// An upload or a digest that the host has not acknowledged.
struct SentFrame {
    ranges: DeltaRanges,
    /// Both counts are 0 for a digest.
    byte_count: usize,
    delta_count: u64,
}

#[derive(Default)]
enum Phase {
    #[default]
    Starting,
    /// `is_sample` is whether it is a first offer that omits some unacknowledged actors.
    Offered {
        ranges: Vec<DeltaRange>,
        is_sample: bool,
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
    /// The length of each actor in the uploads that are queued, in flight or just acknowledged.
    sent_lengths: FxHashMap<ActorId, u32>,
    /// The host's length of each offered actor of which it has unacknowledged deltas.
    host_lengths: FxHashMap<ActorId, u32>,
    /// The cause may be a redaction that the store lacks, so the host must see the runs.
    has_digest_mismatch: bool,
    /// They are sent before `queue`, whose runs may depend on theirs.
    digests: VecDeque<RunDigest>,
    queue: VecDeque<Upload>,
    in_flight: VecDeque<SentFrame>,
    acknowledged_count: u64,
    /// The queue waits until these blobs are durable.
    pub blobs: BlobUpload,
    /// These came from the host, and are sent back only to be acknowledged. Each has one delta.
    pub downloaded_redaction_actors: FxHashSet<ActorId>,
}

impl Uploader {
    pub fn handle_saved(&mut self) {
        self.is_drained = false;
    }

    /// Returns whether every saved delta is acknowledged.
    pub fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Streaming)
            && self.is_drained
            && self.digests.is_empty()
            && self.queue.is_empty()
            && self.in_flight.is_empty()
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
        let Phase::Offered { ranges, is_sample } = &self.phase else {
            return Err(SyncError::from_protocol_violation(
                "inventory without an offer",
            ));
        };
        self.host_lengths = std::iter::zip(ranges, lengths)
            .filter(|(range, length)| **length > range.start && !self.has_digest_mismatch)
            .map(|(range, &length)| (range.actor, length))
            .collect();
        // If the host has some of the sample, it probably has some of the other actors too.
        self.phase = if *is_sample && !self.host_lengths.is_empty() {
            Phase::Paused { retry_ms: 0 }
        } else {
            Phase::Streaming
        };
        self.is_drained = false;
        Ok(())
    }

    /// Returns the ranges of the oldest upload, which is now committed, and the number of deltas
    /// that it transferred.
    pub fn handle_acknowledgement(&mut self) -> Result<(DeltaRanges, u64), SyncError> {
        self.acknowledged_count += 1;
        let oldest = self.in_flight.pop_front();
        oldest
            .map(|sent| (sent.ranges, sent.delta_count))
            .ok_or_else(|| SyncError::from_protocol_violation("acknowledgement without an upload"))
    }

    pub fn handle_refusal(&mut self, accepted_count: u64, retry_ms: u64) {
        self.in_flight
            .truncate(accepted_count.saturating_sub(self.acknowledged_count) as usize);
        self.queue.clear();
        self.digests.clear();
        self.phase = Phase::Paused { retry_ms };
    }

    pub fn handle_digest_mismatch(&mut self, accepted_count: u64) {
        self.has_digest_mismatch = true;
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
        let is_settled = is_store_current
            && self.in_flight.is_empty()
            && self.digests.is_empty()
            && self.queue.is_empty();
        if is_settled {
            self.sent_lengths.clear();
        }
        match self.phase {
            Phase::Starting => self.send_offer(socket, store, SAMPLE_COUNT),
            Phase::Paused { retry_ms } if is_settled && retry_ms <= now_ms => {
                self.send_offer(socket, store, MAX_OFFER_COUNT)
            }
            Phase::Streaming if is_store_current => self.fill_window(socket, store),
            _ => Ok(()),
        }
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
        self.phase = Phase::Offered { ranges, is_sample };
        Ok(())
    }

    fn fill_window(
        &mut self,
        socket: &mut Socket,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), SyncError> {
        let mut window_bytes: usize = self.in_flight.iter().map(|sent| sent.byte_count).sum();
        while window_bytes < WINDOW_BYTES
            && self.in_flight.len() < WINDOW_UPLOAD_COUNT
            && self.blobs.is_finished()
        {
            if let Some(digest) = self.digests.pop_front() {
                self.in_flight.push_back(SentFrame {
                    ranges: digest.ranges.clone(),
                    byte_count: 0,
                    delta_count: 0,
                });
                socket.send_frame(&ClientFrame::Digest(digest));
            } else if let Some(upload) = self.queue.pop_front() {
                window_bytes += upload.get_byte_count();
                let returned_ranges = (upload.ranges.iter())
                    .filter(|range| self.downloaded_redaction_actors.contains(&range.actor));
                self.in_flight.push_back(SentFrame {
                    ranges: upload.ranges.clone(),
                    byte_count: upload.get_byte_count(),
                    delta_count: upload.get_delta_count() - returned_ranges.count() as u64,
                });
                if !upload.blobs.is_empty() {
                    let receipt = self.blobs.get_receipt(&upload.blobs);
                    socket.send_frame(&ClientFrame::BlobReceipt(receipt));
                }
                socket.send_frame(&ClientFrame::Upload(upload.into()));
            } else if self.is_drained {
                break;
            } else {
                self.read_uploads(store)?;
            }
        }
        Ok(())
    }

    fn read_uploads(&mut self, store: &mut dyn ReplicaStore) -> Result<(), SyncError> {
        let get_sent_length = |actor| self.sent_lengths.get(&actor).copied().unwrap_or(0);
        let mut chunks = store.read_unacknowledged(&get_sent_length, WINDOW_BYTES)?;
        self.is_drained = chunks.is_empty();
        if self.is_drained {
            return Ok(());
        }
        // Read after the chunks, so this includes every redaction that they show.
        let redactions = store.read_unacknowledged_redactions(&get_sent_length)?;
        if !redactions.is_empty() {
            chunks = Chunk::encode_all(&redactions);
        }
        self.blobs = BlobUpload::default();
        // Listed after the read, so an actor that is absent here is acknowledged, not newer.
        let starts = store
            .list_unacknowledged()?
            .iter()
            .map(|range| (range.actor, range.start))
            .collect();
        self.queue_chunks(chunks, &starts)
            .map_err(SyncError::from_stored_chunk)
    }

    /// Queues the runs of `chunks` that are neither sent nor before their actor's entry in `starts`.
    fn queue_chunks(
        &mut self,
        chunks: Vec<Chunk>,
        starts: &FxHashMap<ActorId, u32>,
    ) -> Result<(), DecodeError> {
        let is_single = chunks.len() == 1;
        let (mut loose_runs, mut known_runs) = (Vec::new(), Vec::new());
        for chunk in chunks {
            let mut runs = chunk.decode_runs()?;
            let run_count = runs.len();
            runs.retain(|Run { header, .. }| {
                let sent_length = self.sent_lengths.entry(header.id.actor).or_default();
                let is_new = starts
                    .get(&header.id.actor)
                    .is_some_and(|&start| header.id.sequence >= start.max(*sent_length));
                *sent_length = header.get_end_sequence().max(*sent_length);
                is_new
            });
            if !self.host_lengths.is_empty() {
                known_runs.extend(runs.extract_if(.., |Run { header, .. }| {
                    Some(&header.id.sequence) < self.host_lengths.get(&header.id.actor)
                }));
            }
            runs.iter()
                .for_each(|run| self.blobs.add_header(&run.header));
            if runs.len() == run_count
                && (is_single || chunk.as_bytes().len() >= MIN_UNCHANGED_CHUNK_BYTES)
            {
                self.queue_runs(&std::mem::take(&mut loose_runs))?;
                self.queue
                    .push_back(Upload::from_decoded_chunk(chunk, runs)?);
            } else {
                loose_runs.extend(runs);
            }
        }
        self.queue_digests(known_runs);
        self.queue_runs(&loose_runs)
    }

    fn queue_digests(&mut self, runs: Vec<Run>) {
        let (mut group, mut byte_count) = (Vec::new(), 0);
        let mut runs = runs.into_iter();
        while let Some(run) = runs.next() {
            byte_count += size_of::<Run>() + run.body.get_byte_count();
            group.push(run);
            if byte_count >= DIGEST_BYTES || runs.as_slice().is_empty() {
                self.digests
                    .push_back(RunDigest::compute(std::mem::take(&mut group)));
                byte_count = 0;
            }
        }
    }

    fn queue_runs(&mut self, runs: &[Run]) -> Result<(), DecodeError> {
        for chunk in Chunk::encode_all(runs) {
            self.queue.push_back(Upload::from_chunk(chunk)?);
        }
        Ok(())
    }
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
