//! The queue of frames for one connection's writer.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cdg_wire::{Refusal, Response, ServerFrame};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};

use crate::budget::ByteBudget;

/// A connection that falls this far behind is closed. The host bounds payload bytes by credit.
const MAX_QUEUED_FRAME_COUNT: usize = 16_384;
/// The session's next frames wait behind at most one response more than this.
const MAX_RESPONSE_BYTES_PER_WRITE: usize = 64 << 10;

type RequestResult = Result<Response, Refusal>;

pub(super) enum Outgoing {
    Frame(ServerFrame),
    /// Bytes from the host of a relayed session.
    Encoded(Bytes),
    /// The writer drops it once it has written the preceding frames.
    WriteNotification(oneshot::Sender<()>),
    /// The memory of the preceding frames, which the writer releases in the same way.
    Reservation(OwnedSemaphorePermit),
}

#[derive(Default)]
struct Queue {
    frames: Vec<Outgoing>,
    encoded_bytes: usize,
    /// Covers at most `encoded_bytes`.
    reservation: Option<OwnedSemaphorePermit>,
    /// With the approximate size of each.
    responses: VecDeque<(ServerFrame, usize, oneshot::Sender<()>)>,
    is_closed: bool,
    result_subscribers: FxHashMap<u64, oneshot::Sender<RequestResult>>,
    last_request_id: u64,
}

/// Pushing and waking are separate so that the node thread wakes each writer once in a turn.
#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    changed: Notify,
    emptied: Notify,
    /// Whether the client has sent anything since the flag was last taken.
    has_input: AtomicBool,
}

impl Outbox {
    /// Appends `frame` unless the queue is closed. Returns true when the caller must wake the writer.
    /// A response goes to the subscriber of its ID instead.
    pub fn push_frame(&self, frame: ServerFrame) -> bool {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return false;
        }
        if let ServerFrame::Response { id, result } = frame {
            if let Some(subscriber) = queue.result_subscribers.remove(&id) {
                drop(subscriber.send(result));
            }
            return false;
        }
        // The client may restart the connection before the caller's next step.
        let is_refusal = matches!(frame, ServerFrame::Refused(_));
        queue.frames.push(Outgoing::Frame(frame));
        queue.is_closed = is_refusal || queue.frames.len() == MAX_QUEUED_FRAME_COUNT;
        queue.frames.len() == 1
    }

    /// Appends whole frames in `parts`. Returns the memory of the encoded frames
    /// that the writer has not taken yet.
    pub(super) fn push_encoded(&self, parts: impl IntoIterator<Item = Bytes>) -> usize {
        let mut queue = self.queue.lock();
        if !queue.is_closed {
            for part in parts {
                queue.encoded_bytes += part.len() + size_of::<Outgoing>();
                queue.frames.push(Outgoing::Encoded(part));
            }
        }
        self.wake_writer();
        queue.encoded_bytes
    }

    /// Counts the queued encoded frames in `budget` until they are written. Returns whether they fit.
    pub(super) fn reserve_encoded_bytes(&self, budget: &ByteBudget) -> bool {
        let mut queue = self.queue.lock();
        let reserved_bytes = queue
            .reservation
            .as_ref()
            .map_or(0, OwnedSemaphorePermit::num_permits);
        let Some(mut permit) =
            budget.try_reserve_bytes(queue.encoded_bytes.saturating_sub(reserved_bytes))
        else {
            return false;
        };
        if let Some(earlier) = queue.reservation.take() {
            permit.merge(earlier);
        }
        queue.reservation = Some(permit);
        true
    }

    /// Queues a response of about `byte_count` bytes behind the session's frames, and waits until
    /// it is written.
    pub(super) async fn write_response(&self, id: u64, result: RequestResult, byte_count: usize) {
        let (notification, written) = oneshot::channel();
        let response = (
            ServerFrame::Response { id, result },
            byte_count,
            notification,
        );
        self.queue.lock().responses.push_back(response);
        self.wake_writer();
        written.await.ok();
    }

    /// Ends the connection after the queued frames. The caller must wake the writer.
    pub fn close(&self) {
        self.queue.lock().is_closed = true;
    }

    pub(super) fn close_with_refusal(&self, refusal: Refusal) {
        self.push_frame(ServerFrame::Refused(refusal));
        self.close();
        self.wake_writer();
    }

    /// Tells the client that its frames, or the answers to them, are on their way.
    pub fn report_progress(&self) {
        self.push_frame(ServerFrame::Progress);
        self.wake_writer();
    }

    /// Keeps the client connected while its timeout runs, for a wait that may end in a refusal.
    pub fn send_keepalive(&self) {
        self.push_frame(ServerFrame::Pong);
        self.wake_writer();
    }

    pub(super) fn set_input_flag(&self) {
        self.has_input.store(true, Ordering::Relaxed);
    }

    pub(super) fn take_input_flag(&self) -> bool {
        self.has_input.swap(false, Ordering::Relaxed)
    }

    pub fn wake_writer(&self) {
        self.changed.notify_one();
    }

    /// Returns an ID for a request to the node thread, and the channel of its result.
    pub(super) fn subscribe_to_result(&self) -> (u64, oneshot::Receiver<RequestResult>) {
        let (subscriber, result) = oneshot::channel();
        let queue = &mut *self.queue.lock();
        queue.last_request_id += 1;
        queue
            .result_subscribers
            .insert(queue.last_request_id, subscriber);
        (queue.last_request_id, result)
    }

    pub(super) async fn wait_until_empty(&self) {
        while !self.queue.lock().frames.is_empty() {
            self.emptied.notified().await;
        }
    }

    /// Waits for frames. Returns `None` once the queue is closed and empty.
    pub(super) async fn take_frames(&self) -> Option<Vec<Outgoing>> {
        loop {
            {
                let mut queue = self.queue.lock();
                let (mut frames, mut response_bytes) = (std::mem::take(&mut queue.frames), 0);
                while !queue.is_closed
                    && response_bytes < MAX_RESPONSE_BYTES_PER_WRITE
                    && let Some((frame, byte_count, notification)) = queue.responses.pop_front()
                {
                    frames.extend([
                        Outgoing::Frame(frame),
                        Outgoing::WriteNotification(notification),
                    ]);
                    response_bytes += byte_count;
                }
                if !frames.is_empty() {
                    queue.encoded_bytes = 0;
                    frames.extend(queue.reservation.take().map(Outgoing::Reservation));
                    self.emptied.notify_one();
                    return Some(frames);
                }
                if queue.is_closed {
                    return None;
                }
            }
            self.changed.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn overflow_closes_the_queue_without_a_gap() {
        let outbox = Outbox::default();
        for index in 0..MAX_QUEUED_FRAME_COUNT + 10 {
            assert_eq!(outbox.push_frame(ServerFrame::Pong), index == 0);
        }
        assert_eq!(
            outbox.take_frames().await.unwrap().len(),
            MAX_QUEUED_FRAME_COUNT
        );
        assert!(!outbox.push_frame(ServerFrame::Pong));
        assert!(outbox.take_frames().await.is_none());
    }

    #[tokio::test]
    async fn session_frames_overtake_queued_responses() {
        let outbox = Outbox::default();
        for id in 0..2 {
            let write = outbox.write_response(id, Ok(Response::Done), MAX_RESPONSE_BYTES_PER_WRITE);
            assert!(write.now_or_never().is_none());
        }
        outbox.push_frame(ServerFrame::Pong);
        assert!(matches!(
            outbox.take_frames().await.unwrap()[..],
            [
                Outgoing::Frame(ServerFrame::Pong),
                Outgoing::Frame(ServerFrame::Response { id: 0, .. }),
                Outgoing::WriteNotification(_),
            ]
        ));
    }

    /// A client answers a redirect with a restart marker, which an open session would reject as a frame.
    #[tokio::test]
    async fn a_refusal_ends_the_session_before_it_can_be_written() {
        let (outbox, address) = (Outbox::default(), "host".into());
        outbox.push_frame(ServerFrame::Refused(Refusal::Redirect { address }));
        assert_eq!(outbox.take_frames().await.unwrap().len(), 1);
        outbox.close_with_refusal(Refusal::Invalid("cannot decode the frame".into()));
        assert!(outbox.take_frames().await.is_none());
    }
}
