//! Gives the slots of `max_connections` to waiting clients in arrival order.
//!
//! A client keeps its connection between one-shot syncs. While others wait, the node asks every client
//! that has a slot to close its connection after its current syncs. The client chooses that moment,
//! because only it knows when a sync has ended. A slot that becomes free goes to the head of the queue,
//! so a client that returns waits behind the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_wire::ServerFrame;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::outbox::Outbox;

/// The other excess connections remain for administrators and for refusals.
const MAX_WAITING_COUNT: usize = 160;
/// The interval at which a waiting client learns its position. The write also detects that it has left.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct State {
    /// The waiting connections, by ticket.
    tickets: BTreeSet<u64>,
    last_ticket: u64,
    /// The clients that have a slot and were not asked to close. It is empty while any connection waits.
    holders: FxHashMap<ConnectionId, Arc<Outbox>>,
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
        if state.tickets.is_empty() {
            state.holders.insert(connection, outbox.clone());
        } else {
            send_frame(outbox, ServerFrame::CloseWhenIdle);
        }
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
        }
    }

    fn take_ticket(&self) -> Option<TicketGuard<'_>> {
        let mut state = self.state.lock();
        if state.tickets.len() == MAX_WAITING_COUNT {
            return None;
        }
        state.last_ticket += 1;
        let (ticket, holders) = (state.last_ticket, std::mem::take(&mut state.holders));
        state.tickets.insert(ticket);
        drop(state);
        for outbox in holders.values() {
            send_frame(outbox, ServerFrame::CloseWhenIdle);
        }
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
