//! Fetches transcripts by their deltas: those that a caller needs at once, and those that the
//! transcript stream could not supply because a redaction, a join or a restore changed their chunks.

use cdg_graph::{ActorId, DeltaId};
use cdg_wire::{ClientFrame, DeltaRange};
use rustc_hash::{FxHashMap, FxHashSet};

use super::follower::FollowerConnection;
use super::inbox::Commit;
use super::socket::Socket;
use super::{Cause, PendingTranscript, ReplicaStore, SyncError};

/// The decoded size at which a request takes no further chunk. Its answer is stored in one commit.
const REQUEST_BYTES: usize = 4 << 20;
/// How often an open session asks again for the text that the cluster lacks.
const RETRY_INTERVAL_MS: u64 = 10_000;

#[derive(Default)]
pub struct TranscriptFetcher {
    /// The store's chunks without transcripts. `None` if that may have changed since the last listing.
    pending: Option<Vec<PendingTranscript>>,
    /// The first deltas of the chunks that were requested since the last retry.
    requested_ids: FxHashSet<DeltaId>,
    /// Those that were requested through a cache. Only the session's answer shows that a text is lost.
    cached_ids: FxHashSet<DeltaId>,
    is_waiting: bool,
    retry_ms: Option<u64>,
}

fn holds_any(chunk: &PendingTranscript, deltas: &[DeltaId]) -> bool {
    deltas
        .iter()
        .any(|&id| chunk.ranges.iter().any(|range| range.contains(id)))
}

impl TranscriptFetcher {
    /// Makes the next request list the store again, and include what the cluster has lacked.
    pub fn retry_all(&mut self) {
        (self.pending, self.retry_ms) = (None, None);
        self.requested_ids.clear();
        self.cached_ids.clear();
    }

    /// Makes the next request list the store again.
    pub fn invalidate_listing(&mut self) {
        self.pending = None;
    }

    /// Call it if the connection of the unanswered request has closed.
    pub fn cancel_request(&mut self) {
        self.is_waiting = false;
    }

    pub fn handle_commit(&mut self, commit: &Commit) {
        self.is_waiting &= !commit.has_finished_read;
        if commit.has_changed_transcripts || commit.has_finished_read {
            self.pending = None;
        }
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.retry_ms
    }

    fn is_answered(&self, chunk: &PendingTranscript) -> bool {
        !self.is_waiting && self.requested_ids.contains(&chunk.ranges[0].get_first_id())
    }

    /// Returns whether the store has every transcript that the cluster can supply.
    pub fn is_settled(&self) -> bool {
        (self.pending.as_ref())
            .is_some_and(|pending| pending.iter().all(|chunk| self.is_answered(chunk)))
    }

    /// Returns the result of a fetch of the transcripts of `deltas`, once it is known.
    pub fn get_result(&self, deltas: &[DeltaId]) -> Option<Result<(), SyncError>> {
        match self
            .pending
            .as_ref()?
            .iter()
            .find(|chunk| holds_any(chunk, deltas))
        {
            None => Some(Ok(())),
            Some(chunk) => self.is_answered(chunk).then(|| {
                Err(SyncError::Unavailable(Cause::LostTranscript {
                    first_delta: chunk.ranges[0].get_first_id(),
                }))
            }),
        }
    }

    /// Requests the chunks that hold `urgent_deltas`, or else any others if `is_stream_finished`.
    /// Replaces `requested_lengths` by the end of each actor's requested deltas.
    pub fn send_request(
        &mut self,
        now_ms: u64,
        (socket, follower): (&mut Socket, Option<&mut FollowerConnection>),
        store: &mut dyn ReplicaStore,
        urgent_deltas: &[DeltaId],
        is_stream_finished: bool,
        requested_lengths: &mut FxHashMap<ActorId, u32>,
    ) -> Result<(), SyncError> {
        if self.retry_ms.is_some_and(|retry_ms| retry_ms <= now_ms) {
            self.retry_all();
        }
        if !is_stream_finished && urgent_deltas.is_empty() {
            // Another process may add chunks until then.
            self.pending = None;
            return Ok(());
        }
        let pending = match &mut self.pending {
            Some(pending) => pending,
            pending => pending.insert(store.list_pending_transcripts()?),
        };
        if self.is_waiting || pending.is_empty() {
            return Ok(());
        }
        let get_id = |chunk: &PendingTranscript| chunk.ranges[0].get_first_id();
        let chunks = Vec::from_iter(pending.iter().filter(|chunk| {
            (urgent_deltas.is_empty() || holds_any(chunk, urgent_deltas))
                && !self.requested_ids.contains(&get_id(chunk))
        }));
        // The cache needs those blocks anyway, and many replicas may ask for the same ones.
        let follower = follower.filter(|follower| {
            follower.accepts_request()
                && !(chunks.iter()).any(|chunk| self.cached_ids.contains(&get_id(chunk)))
        });
        let ids = match follower {
            Some(_) => &mut self.cached_ids,
            None => &mut self.requested_ids,
        };
        let (mut ranges, mut byte_count) = (Vec::new(), 0);
        for chunk in chunks {
            if byte_count < REQUEST_BYTES && ids.insert(get_id(chunk)) {
                byte_count += chunk.decoded_bytes;
                ranges.extend_from_slice(&chunk.ranges);
            }
        }
        self.is_waiting = !ranges.is_empty();
        if self.is_waiting {
            let ranges = merge_ranges(ranges);
            *requested_lengths = ranges
                .iter()
                .map(|range| (range.actor, range.end))
                .collect();
            let socket = follower.map_or(socket, |follower| {
                follower.has_request = true;
                &mut follower.socket
            });
            socket.send_frame(&ClientFrame::ReadDeltas(ranges.into()));
        } else {
            self.retry_ms.get_or_insert(now_ms + RETRY_INTERVAL_MS);
        }
        Ok(())
    }
}

/// Returns disjoint ranges with the deltas of `ranges`.
fn merge_ranges(mut ranges: Vec<DeltaRange>) -> Vec<DeltaRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|range, previous| {
        let is_adjacent = range.actor == previous.actor && range.start <= previous.end;
        if is_adjacent {
            previous.end = previous.end.max(range.end);
        }
        is_adjacent
    });
    ranges
}
