//! A session with the thread's host. It holds nothing that the next session cannot recover from
//! the store.

use super::dialer::Failure;
use super::erasure_check::ErasureCheck;
use super::follower::FollowerConnection;
use super::inbox::Inbox;
use super::requests::SyncRequests;
use super::socket::{Socket, Transport};
use super::uploader::Uploader;
use super::{ReplicaStore, SyncError, SyncState, SyncStatus};
use crate::ThreadName;
use crate::wire::{ClientFrame, FailoverHint, ServerFrame};

pub struct Session {
    thread: ThreadName,
    pub socket: Socket,
    pub follower: Option<FollowerConnection>,
    pub is_open: bool,
    failover_hint: FailoverHint,
    is_subscribed: bool,
    sent_state_hash: Option<ClientFrame>,
    pub uploader: Uploader,
    pub inbox: Inbox,
    pub erasure_check: ErasureCheck,
}

impl Session {
    pub fn open(mut socket: Socket, thread: ThreadName, state: SyncState) -> Self {
        socket.send_frame(&ClientFrame::Open {
            thread: thread.clone(),
            downloaded: state.downloaded,
            acknowledged: state.acknowledged,
        });
        Self {
            thread,
            socket,
            follower: None,
            is_open: false,
            failover_hint: FailoverHint::default(),
            is_subscribed: false,
            sent_state_hash: None,
            uploader: Uploader::default(),
            inbox: Inbox::new(state),
            erasure_check: ErasureCheck::default(),
        }
    }

    /// Returns the host's hint, without its delay unless the session only listens.
    pub fn take_failover_hint(&mut self) -> FailoverHint {
        let mut hint = std::mem::take(&mut self.failover_hint);
        if !self.uploader.is_idle() {
            hint.max_idle_delay_ms = 0;
        }
        hint
    }

    pub fn set_subscribed(&mut self, is_subscribed: bool) {
        if std::mem::replace(&mut self.is_subscribed, is_subscribed) != is_subscribed {
            self.socket
                .send_frame(&ClientFrame::Subscribe(is_subscribed));
        }
    }

    /// Sends `report` once, and clears it when the session is known to be with the host.
    pub fn send_state_hash(&mut self, report: &mut Option<ClientFrame>) {
        if let Some(frame) = report.as_ref().filter(|_| *report != self.sent_state_hash) {
            self.socket.send_frame(frame);
            self.sent_state_hash.clone_from(report);
        }
        report.take_if(|_| self.is_open);
    }

    /// Handles the frames from the follower and the host, until the inbox is full.
    pub fn receive_frames(
        &mut self,
        transport: &mut Transport,
        store: &mut dyn ReplicaStore,
        requests: &mut SyncRequests,
        status: &mut SyncStatus,
    ) -> Result<(), Failure> {
        self.socket.check_keepalive(transport.now_ms)?;
        self.receive_from_follower(transport);
        while !self.inbox.is_full()
            && let Some(frame) = self.socket.receive_frame()?
        {
            match frame {
                ServerFrame::Refused(refusal) => return Err(Failure::Refused(refusal)),
                ServerFrame::CursorMismatch => {
                    store.reset_progress()?;
                    return Err(SyncError::Unavailable(
                        "the host's log lacks entries that this replica has seen".into(),
                    )
                    .into());
                }
                ServerFrame::Opened(hint) => {
                    (self.is_open, self.failover_hint, status.last_error) = (true, hint, None);
                }
                ServerFrame::Inventory { lengths } => {
                    self.uploader.handle_inventory(&lengths)?;
                    requests.record_negotiation(transport.now_ms);
                }
                ServerFrame::Acknowledged {
                    cursor,
                    is_downloaded,
                } => {
                    let (ranges, uploaded_count) = self.uploader.handle_acknowledgement()?;
                    status.uploaded_count += uploaded_count;
                    status.last_error = None;
                    self.inbox.add_acknowledged(
                        cursor,
                        ranges.iter().map(|range| (range.actor, range.end)),
                    );
                    if is_downloaded {
                        self.inbox.advance_cursor(cursor);
                    }
                }
                ServerFrame::UploadsRefused {
                    accepted_count,
                    delay_ms,
                } => {
                    let delay_ms =
                        u64::from(delay_ms) + transport.draw_number(2 * u64::from(delay_ms));
                    self.uploader
                        .handle_refusal(accepted_count, transport.now_ms + delay_ms);
                    status.last_error = Some(SyncError::Unavailable(format!(
                        "{} refuses uploads: it is overloaded or its disk is full",
                        self.socket.address
                    )));
                }
                ServerFrame::DigestMismatch { accepted_count } => {
                    self.uploader.handle_digest_mismatch(accepted_count)
                }
                ServerFrame::Barrier { id, offset } => requests.handle_barrier(id, offset),
                ServerFrame::Delegate {
                    address,
                    end_offset,
                } => self.start_delegation(transport, address, end_offset),
                ServerFrame::Recall => {
                    if self
                        .follower
                        .as_ref()
                        .is_some_and(FollowerConnection::is_fetching)
                    {
                        self.close_follower(transport);
                        self.send_resume();
                    }
                }
                ServerFrame::StateHashMismatch => {
                    status.hash_mismatch_count += 1;
                    let message = "this replica's state hash differs from another replica's at \
                        the same version: run `cdg verify` on both";
                    return Err(SyncError::Corrupt(message.into()).into());
                }
                entry => self.inbox.add_entry(entry)?,
            }
        }
        Ok(())
    }

    fn start_delegation(&mut self, transport: &mut Transport, address: String, end_offset: u64) {
        if self
            .follower
            .as_ref()
            .is_some_and(|follower| follower.socket.address != address)
        {
            self.close_follower(transport);
        }
        let follower = self
            .follower
            .get_or_insert_with(|| FollowerConnection::connect(transport, address));
        follower.start_fetch(&self.thread, &self.inbox, end_offset);
    }

    fn receive_from_follower(&mut self, transport: &mut Transport) {
        let Some(follower) = &mut self.follower else {
            return;
        };
        let was_fetching = follower.is_fetching();
        let result = follower.receive_entries(transport.now_ms, &mut self.inbox);
        if was_fetching && (result.is_err() || !follower.is_fetching()) {
            self.send_resume();
        }
        if result.is_err() {
            self.close_follower(transport);
        }
    }

    fn send_resume(&mut self) {
        let offset = self.inbox.get_received_cursor().offset;
        self.socket.send_frame(&ClientFrame::Resume { offset });
    }

    pub fn close_follower(&mut self, transport: &mut Transport) {
        if let Some(follower) = self.follower.take() {
            follower.socket.close(transport);
        }
    }

    /// Ends a turn. `has_requests` is whether a sync is waiting.
    pub fn flush_output(&mut self, transport: &mut Transport, has_requests: bool) {
        self.inbox.expects_acknowledgement = self.uploader.is_waiting_for_host();
        self.socket.flush_output(
            transport,
            has_requests || !self.is_open || self.uploader.is_waiting_for_host(),
        );
        if let Some(follower) = &mut self.follower {
            follower
                .socket
                .flush_output(transport, follower.is_fetching());
        }
    }

    pub fn has_output(&self) -> bool {
        self.socket.has_output()
            || self
                .follower
                .as_ref()
                .is_some_and(|follower| follower.socket.has_output())
    }

    pub fn needs_blobs(&self) -> bool {
        !(self.uploader.blobs.is_finished() && self.inbox.blobs.is_finished())
            || self.erasure_check.is_running()
    }

    /// `is_uploading` is false while the session only lingers.
    pub fn get_deadline_ms(&self, now_ms: u64, is_uploading: bool) -> u64 {
        let deadlines = [
            self.inbox.get_commit_ms(),
            self.erasure_check
                .get_deadline_ms()
                .filter(|_| is_uploading),
            self.uploader
                .get_deadline_ms()
                .filter(|_| is_uploading && !self.inbox.has_acknowledgements),
            self.follower
                .as_ref()
                .map(|follower| follower.get_deadline_ms(now_ms)),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.socket.get_deadline_ms(now_ms), u64::min)
    }
}
