//! Gives the slots of `max_connections` to waiting clients in arrival order.
//!
//! A client keeps its connection between one-shot syncs. While others wait, the node asks every client
//! that has a slot to close its connection after its current syncs. The client chooses that moment,
//! because only it knows when a sync has ended. A slot that becomes free goes to the head of the queue,
//! so a client that returns waits behind the others.
//!
//! Invariant: while others wait, only a running client keeps its slot. A client answers each such request
//! with a ping, so the node closes a connection that stays silent through several of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_wire::ServerFrame;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::outbox::Outbox;
use crate::refusal::create_retry_refusal;

/// The other excess connections remain for administrators and for refusals.
const MAX_WAITING_COUNT: usize = 160;
/// The interval at which a waiting client learns its position. The write also detects that it has left.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// While clients wait, a silent holder is asked again at this interval, and closed after this many.
/// Together they exceed the outages and the queues of a slow link.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
const MAX_SILENT_CHECK_COUNT: u32 = 5;

struct Holder {
    outbox: Arc<Outbox>,
    is_close_requested: bool,
    /// The requests to close that were sent since its last input.
    silent_check_count: u32,
}

impl Holder {
    fn request_close(&mut self) {
        self.is_close_requested = true;
        send_frame(&self.outbox, ServerFrame::CloseWhenIdle);
    }

    fn check_silence(&mut self) {
        if self.outbox.take_input_flag() {
            self.silent_check_count = 0;
        } else if self.silent_check_count < MAX_SILENT_CHECK_COUNT {
            self.silent_check_count += 1;
            self.request_close();
        } else {
            let reason = "the connection was silent while other clients waited for it";
            self.outbox.close_with_refusal(create_retry_refusal(reason));
        }
    }
}

#[derive(Default)]
struct State {
    /// The waiting connections, by ticket.
    tickets: BTreeSet<u64>,
    last_ticket: u64,
    /// The clients that have a slot. All were asked to close while any connection waits.
    holders: FxHashMap<ConnectionId, Holder>,
    last_check_time: Option<Instant>,
}

pub(super) struct ConnectionQueue {
    /// Serves its waiters in order, and before any `try_acquire`.
    pub slots: Arc<Semaphore>,
    state: Mutex<State>,
}

/// Ends the registration of a client that has a slot.
pub(super) struct HolderGuard<'a>(&'a ConnectionQueue, ConnectionId);

impl Drop for HolderGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().holders.remove(&self.1);
    }
}

/// Removes a connection from the queue, also if its wait is cancelled.
struct TicketGuard<'a>(&'a ConnectionQueue, u64);

impl Drop for TicketGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().tickets.remove(&self.1);
    }
}

fn send_frame(outbox: &Outbox, frame: ServerFrame) {
    outbox.push_frame(frame);
    outbox.wake_writer();
}

impl ConnectionQueue {
    pub fn new(slot_count: usize) -> Self {
        Self {
            slots: Semaphore::new(slot_count).into(),
            state: Mutex::default(),
        }
    }

    /// Registers a client that has a slot and reads [`ServerFrame::CloseWhenIdle`].
    pub fn register_holder(
        &self,
        connection: ConnectionId,
        outbox: &Arc<Outbox>,
    ) -> HolderGuard<'_> {
        let mut state = self.state.lock();
        let mut holder = Holder {
            outbox: outbox.clone(),
            is_close_requested: false,
            silent_check_count: 0,
        };
        if !state.tickets.is_empty() {
            holder.request_close();
        }
        state.holders.insert(connection, holder);
        HolderGuard(self, connection)
    }

    /// Waits for a slot, and reports the position to `outbox`. Returns `None` if the queue is full.
    pub async fn wait_for_slot(&self, outbox: &Outbox) -> Option<OwnedSemaphorePermit> {
        if let Ok(slot) = self.slots.clone().try_acquire_owned() {
            return Some(slot);
        }
        let ticket = self.take_ticket()?;
        let mut slot = std::pin::pin!(self.slots.clone().acquire_owned());
        loop {
            let position = self.state.lock().tickets.range(..=ticket.1).count() as u32;
            send_frame(outbox, ServerFrame::Queued { position });
            if let Ok(slot) = timeout(REPORT_INTERVAL, &mut slot).await {
                return slot.ok();
            }
            self.check_holders();
        }
    }

    fn check_holders(&self) {
        let mut state = self.state.lock();
        if (state.last_check_time).is_none_or(|time| time.elapsed() >= SILENCE_CHECK_INTERVAL) {
            state.last_check_time = Some(Instant::now());
            state.holders.values_mut().for_each(Holder::check_silence);
        }
    }

    fn take_ticket(&self) -> Option<TicketGuard<'_>> {
        let mut state = self.state.lock();
        if state.tickets.len() == MAX_WAITING_COUNT {
            return None;
        }
        state.last_ticket += 1;
        let ticket = state.last_ticket;
        if state.tickets.is_empty() {
            let holders = state.holders.values_mut();
            (holders.filter(|holder| !holder.is_close_requested)).for_each(Holder::request_close);
        }
        state.tickets.insert(ticket);
        Some(TicketGuard(self, ticket))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::super::outbox::Outgoing;
    use super::*;

    fn take_frames(outbox: &Outbox) -> Vec<ServerFrame> {
        let frames = outbox
            .take_frames()
            .now_or_never()
            .flatten()
            .into_iter()
            .flatten();
        Vec::from_iter(frames.map(|frame| match frame {
            Outgoing::Frame(frame) => frame,
            _ => panic!("the outbox holds something other than a frame"),
        }))
    }

    #[tokio::test]
    async fn free_slot_goes_to_the_oldest_waiting_client() {
        let (queue, holder) = (ConnectionQueue::new(1), Arc::default());
        let slot = queue.wait_for_slot(&holder).await.unwrap();
        let _registration = queue.register_holder(1, &holder);
        assert_eq!(take_frames(&holder), []);

        let outboxes = [(); 3].map(|()| Arc::<Outbox>::default());
        let mut waits = outboxes
            .each_ref()
            .map(|outbox| Box::pin(queue.wait_for_slot(outbox)));
        for ((wait, outbox), position) in waits.iter_mut().zip(&outboxes).zip(1..) {
            assert!(wait.now_or_never().is_none());
            assert_eq!(take_frames(outbox), [ServerFrame::Queued { position }]);
        }
        assert_eq!(take_frames(&holder), [ServerFrame::CloseWhenIdle]);

        let [first, second, mut third] = waits;
        drop((first, slot));
        assert!(queue.slots.try_acquire().is_err());
        assert!(third.as_mut().now_or_never().is_none());
        let _slot = second.await.unwrap();
        let _registration = queue.register_holder(2, &outboxes[1]);
        assert_eq!(take_frames(&outboxes[1]), [ServerFrame::CloseWhenIdle]);
    }

    #[test]
    fn only_a_silent_holder_is_closed() {
        for (is_running, expected_count) in [(true, 0), (false, 1)] {
            let mut holder = Holder {
                outbox: Arc::default(),
                is_close_requested: true,
                silent_check_count: 0,
            };
            let mut refusal_count = 0;
            for _ in 0..4 * MAX_SILENT_CHECK_COUNT {
                holder.check_silence();
                for frame in take_frames(&holder.outbox) {
                    refusal_count += usize::from(matches!(frame, ServerFrame::Refused(_)));
                    if is_running {
                        holder.outbox.set_input_flag();
                    }
                }
            }
            assert_eq!(refusal_count, expected_count);
        }
    }

    #[tokio::test]
    async fn full_queue_refuses_until_a_client_leaves() {
        let (queue, outbox) = (ConnectionQueue::new(0), Outbox::default());
        let mut waits =
            Vec::from_iter((0..MAX_WAITING_COUNT).map(|_| Box::pin(queue.wait_for_slot(&outbox))));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        assert!(queue.wait_for_slot(&outbox).await.is_none());
        waits.pop();
        assert!(queue.wait_for_slot(&outbox).now_or_never().is_none());
    }
}
