//! Pending one-shot syncs. Each finishes when the deltas saved before it are acknowledged, and the
//! log is stored up to a barrier that was sent after it. A fetch of transcripts is a request too.

use cdg_graph::DeltaId;
use cdg_wire::{ClientFrame, DeltaRange};
use rustc_hash::FxHashMap;

use super::blobs::CheckedRequestId;
use super::inbox::Inbox;
use super::socket::{Socket, Transport};
use super::transcripts::TranscriptFetcher;
use super::uploader::Uploader;
use super::{
    Cause, ClientOutput, ReplicaStore, StoreError, SyncError, SyncReport, SyncStatus, SyncTimeout,
    Until,
};

/// Covers a few retransmission timeouts of TCP, and then a new connection.
const SILENCE_ROUND_TRIP_COUNT: u64 = 16;
const MAX_SILENCE_EXTENSION_MS: u64 = 90_000;

/// Extends a silence timeout on a link with a long round trip, such as a deeply queued one.
#[derive(Default)]
pub struct SilenceExtension {
    progress_ms: u64,
    /// The longest since `progress_ms`. A new connection has not met the link's queue yet.
    round_trip_ms: u64,
}

impl SilenceExtension {
    pub fn record_round_trip(&mut self, transport: &Transport, socket: &Socket) {
        if std::mem::replace(&mut self.progress_ms, transport.progress_ms) != transport.progress_ms
        {
            self.round_trip_ms = 0;
        }
        // Before TCP connects, the kernel reports a default of 1 s, which is no measurement.
        if socket.is_connected {
            self.round_trip_ms = self.round_trip_ms.max(socket.link.round_trip_ms);
        }
    }

    pub fn get_duration_ms(&self) -> u64 {
        MAX_SILENCE_EXTENSION_MS.min(SILENCE_ROUND_TRIP_COUNT * self.round_trip_ms)
    }
}

pub enum Goal {
    Sync(Until),
    /// The transcripts of these stored deltas.
    Transcripts(Vec<DeltaId>),
}

/// The parts of an open session that decide whether a request is complete.
pub struct SessionProgress<'a> {
    pub inbox: &'a Inbox,
    pub uploader: &'a Uploader,
    pub transcripts: &'a TranscriptFetcher,
    pub is_reconciled: bool,
    /// The store has applied the project's blob redactions from before the requests up to this one.
    pub checked_request_id: CheckedRequestId,
}

struct SyncRequest {
    id: u64,
    goal: Goal,
    start_ms: u64,
    timeout: SyncTimeout,
    start_status: SyncStatus,
    /// Why the last session during the request ended. A later session may open, and then stall for the same reason.
    session_error: Option<SyncError>,
    /// The deltas that must still be acknowledged. `None` until they are first listed.
    unacknowledged: Option<Vec<DeltaRange>>,
    /// Whether the barrier must follow them: one is a redaction, whose blobs the host erases before it
    /// answers, or another session has uploaded some, so that only the log names their uploader.
    needs_later_barrier: bool,
    is_barrier_sent: bool,
    barrier_offset: Option<u64>,
    connected_ms: Option<u64>,
    negotiated_ms: Option<u64>,
    acknowledged_ms: Option<u64>,
    ready_ms: Option<u64>,
}

impl SyncRequest {
    fn get_deadline_ms(&self, transport: &Transport, extension: &SilenceExtension) -> u64 {
        let (start_ms, duration) = match self.timeout {
            SyncTimeout::Deadline(duration) => (self.start_ms, duration),
            SyncTimeout::Silence(duration) => (
                self.start_ms.max(transport.progress_ms) + extension.get_duration_ms(),
                duration,
            ),
        };
        start_ms.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX))
    }

    fn create_report(&self, now_ms: u64, status: &SyncStatus) -> SyncReport {
        let get_elapsed_ms =
            |time_ms: Option<u64>| time_ms.unwrap_or(now_ms).saturating_sub(self.start_ms);
        SyncReport {
            uploaded_count: status.uploaded_count - self.start_status.uploaded_count,
            downloaded_count: status.downloaded_count - self.start_status.downloaded_count,
            bytes_sent: status.bytes_sent - self.start_status.bytes_sent,
            bytes_received: status.bytes_received - self.start_status.bytes_received,
            connected_ms: get_elapsed_ms(self.connected_ms),
            negotiated_ms: get_elapsed_ms(self.negotiated_ms.or(self.connected_ms)),
            acknowledged_ms: get_elapsed_ms(self.acknowledged_ms),
            ready_ms: get_elapsed_ms(self.ready_ms),
            completed_ms: get_elapsed_ms(None),
            timeline: status.timeline,
            has_write_role: status.has_write_role,
            is_erasure_pending: status.pending_erasure_count
                > self.start_status.pending_erasure_count,
            is_new_timeline: status.new_timeline_count > self.start_status.new_timeline_count,
        }
    }
}

#[derive(Default)]
pub struct SyncRequests {
    pending: Vec<SyncRequest>,
    last_id: u64,
    /// The number of requests that started while none was pending.
    round_count: u64,
    pub extension: SilenceExtension,
}

impl SyncRequests {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns whether a request up to `last_id` is pending.
    pub fn has_pending_up_to(&self, last_id: u64) -> bool {
        self.pending.iter().any(|request| request.id <= last_id)
    }

    pub fn get_last_id(&self) -> u64 {
        self.last_id
    }

    pub fn get_round_count(&self) -> u64 {
        self.round_count
    }

    pub fn get_deadline_ms(&self, transport: &Transport) -> Option<u64> {
        self.pending
            .iter()
            .map(|request| request.get_deadline_ms(transport, &self.extension))
            .min()
    }

    /// Returns whether a sync is waiting only for files.
    pub fn has_files_goal(&self) -> bool {
        self.pending
            .iter()
            .any(|request| matches!(request.goal, Goal::Sync(Until::Files)))
    }

    /// Returns whether a sync has received the log and its transcript stream up to its barrier.
    pub fn has_passed_barrier(&self, transcript_offset: u64) -> bool {
        self.pending.iter().any(|request| {
            matches!(request.goal, Goal::Sync(Until::Complete))
                && request
                    .barrier_offset
                    .is_some_and(|offset| offset <= transcript_offset)
        })
    }

    /// Lists the deltas whose transcripts are requested.
    pub fn list_requested_deltas(&self) -> Vec<DeltaId> {
        let lists = self.pending.iter().map(|request| match &request.goal {
            Goal::Transcripts(deltas) => &deltas[..],
            Goal::Sync(_) => &[],
        });
        lists.flatten().copied().collect()
    }

    pub fn add_request(
        &mut self,
        now_ms: u64,
        timeout: SyncTimeout,
        goal: Goal,
        start_status: SyncStatus,
    ) -> u64 {
        self.last_id += 1;
        self.round_count += u64::from(self.pending.is_empty());
        self.pending.push(SyncRequest {
            id: self.last_id,
            goal,
            start_ms: now_ms,
            timeout,
            start_status,
            unacknowledged: None,
            needs_later_barrier: false,
            session_error: None,
            is_barrier_sent: false,
            barrier_offset: None,
            connected_ms: None,
            negotiated_ms: None,
            acknowledged_ms: None,
            ready_ms: None,
        });
        self.last_id
    }

    /// Forgets what an ended session reported. The next host may have a restored, shorter log.
    pub fn restart_requests(&mut self) {
        for request in &mut self.pending {
            (
                request.unacknowledged,
                request.is_barrier_sent,
                request.barrier_offset,
            ) = (None, false, None);
        }
    }

    /// Lists the deltas that each new request waits for. This must precede its barrier, because their
    /// acknowledgement can arrive in the turn that opens the session.
    pub fn record_unacknowledged(
        &mut self,
        store: &mut dyn ReplicaStore,
    ) -> Result<(), StoreError> {
        for request in &mut self.pending {
            if request.unacknowledged.is_none() {
                let ranges = request.unacknowledged.insert(store.list_unacknowledged()?);
                request.needs_later_barrier |=
                    !ranges.is_empty() && !store.read_unacknowledged_redactions(&|_| 0)?.is_empty();
            }
        }
        Ok(())
    }

    /// Sends one barrier for all requests that lack one.
    pub fn send_barrier(&mut self, socket: &mut Socket) {
        if self.pending.iter().any(|request| !request.is_barrier_sent) {
            socket.send_frame(&ClientFrame::Barrier { id: self.last_id });
            self.pending
                .iter_mut()
                .for_each(|request| request.is_barrier_sent = true);
        }
    }

    pub fn handle_barrier(&mut self, id: u64, offset: u64) {
        for request in self.pending.iter_mut().filter(|request| request.id <= id) {
            request.barrier_offset.get_or_insert(offset);
        }
    }

    pub fn record_negotiation(&mut self, now_ms: u64) {
        self.pending
            .iter_mut()
            .for_each(|request| request.negotiated_ms = Some(now_ms));
    }

    /// Finishes the requests that are complete; others may need a new barrier.
    pub fn finish_completed(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
        session: SessionProgress<'_>,
        status: &SyncStatus,
    ) -> Result<(), StoreError> {
        // The store is the authority, because another process may upload these deltas.
        let ranges = store.list_unacknowledged()?;
        let (stored, uploader) = (&session.inbox.stored, &session.uploader);
        let mut state = store.get_sync_state()?;
        if !state.merge(stored) {
            return Err(StoreError::Stale);
        }
        let starts: FxHashMap<_, _> = ranges
            .iter()
            .map(|range| (range.actor, range.start))
            .collect();
        let now_ms = transport.now_ms;
        for request in &mut self.pending {
            let unacknowledged = request.unacknowledged.get_or_insert_with(|| ranges.clone());
            let is_acknowledged = |range: &mut DeltaRange| {
                starts
                    .get(&range.actor)
                    .is_none_or(|&start| start >= range.end)
            };
            for range in unacknowledged.extract_if(.., is_acknowledged) {
                let spans = store.list_uploaders(range)?.into_iter();
                let known_count: u64 = spans.map(|(span, _)| span.get_delta_count()).sum();
                request.needs_later_barrier |= known_count < range.get_delta_count();
            }
            let is_early = |offset: &mut u64| *offset < state.acknowledged.offset;
            if request.needs_later_barrier
                && unacknowledged.is_empty()
                && request.barrier_offset.take_if(is_early).is_some()
            {
                (request.needs_later_barrier, request.is_barrier_sent) = (false, false);
            }
        }
        self.pending.retain_mut(|request| {
            request.connected_ms.get_or_insert(now_ms);
            let unacknowledged = request.unacknowledged.as_deref().unwrap_or_default();
            request.acknowledged_ms = unacknowledged
                .is_empty()
                .then(|| request.acknowledged_ms.unwrap_or(now_ms));
            let barrier_offset = request.barrier_offset.unwrap_or(u64::MAX);
            let is_uploaded = unacknowledged.is_empty() || uploader.is_finished_with_refusals();
            let is_ready = is_uploaded
                && barrier_offset <= stored.downloaded.offset
                && session.is_reconciled
                && request.id <= session.checked_request_id.redactions;
            if is_ready {
                request.ready_ms.get_or_insert(now_ms);
            }
            let is_complete = barrier_offset <= stored.transcript_offset
                && session.transcripts.is_settled()
                && request.id <= session.checked_request_id.removals;
            let result = match &request.goal {
                Goal::Transcripts(deltas) => session.transcripts.get_result(deltas),
                Goal::Sync(until) if is_ready && (*until == Until::Files || is_complete) => Some(
                    uploader
                        .get_write_refusal()
                        .filter(|_| !unacknowledged.is_empty())
                        .map_or(Ok(()), Err),
                ),
                Goal::Sync(_) => None,
            };
            let output = result.map(|result| ClientOutput::SyncFinished {
                request: request.id,
                result: result.map(|()| request.create_report(now_ms, status)),
            });
            output
                .map(|output| transport.outputs.push_back(output))
                .is_none()
        });
        Ok(())
    }

    pub fn record_session_error(&mut self, error: &SyncError) {
        for request in &mut self.pending {
            request.session_error = Some(error.clone());
        }
    }

    pub fn fail_all(&mut self, transport: &mut Transport, error: &SyncError) {
        for request in self.pending.drain(..) {
            transport.outputs.push_back(ClientOutput::SyncFinished {
                request: request.id,
                result: Err(error.clone()),
            });
        }
    }

    pub fn fail_expired(&mut self, transport: &mut Transport, last_error: Option<&SyncError>) {
        let expired = self.pending.extract_if(.., |request| {
            request.get_deadline_ms(transport, &self.extension) <= transport.now_ms
        });
        for request in Vec::from_iter(expired) {
            let last_error = last_error.cloned().or(request.session_error).map(Box::new);
            let cause = match request.timeout {
                SyncTimeout::Deadline(timeout) => Cause::Deadline {
                    timeout,
                    last_error,
                },
                SyncTimeout::Silence(timeout) => Cause::NoProgress {
                    timeout,
                    last_error,
                },
            };
            transport.outputs.push_back(ClientOutput::SyncFinished {
                request: request.id,
                result: Err(SyncError::Unavailable(cause)),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn round_trip_extends_a_silence_timeout_but_no_deadline() {
        let mut transport = Transport::new(String::new(), 1);
        let mut socket = Socket::connect(&mut transport, "node".into());
        let duration = Duration::from_secs(30);
        for (timeout, is_connected, expected_ms) in [
            (SyncTimeout::Silence(duration), false, 30_000),
            (SyncTimeout::Silence(duration), true, 62_000),
            (SyncTimeout::Deadline(duration), true, 30_000),
        ] {
            socket.is_connected = is_connected;
            let mut requests = SyncRequests::default();
            requests.add_request(
                0,
                timeout,
                Goal::Sync(Until::Complete),
                SyncStatus::default(),
            );
            for round_trip_ms in [2000, 600] {
                socket.link.round_trip_ms = round_trip_ms;
                requests.extension.record_round_trip(&transport, &socket);
            }
            assert_eq!(requests.get_deadline_ms(&transport), Some(expected_ms));
        }
    }
}
