//! The queue of frames from the node thread to one connection's task.

use std::collections::VecDeque;

use cdg_protocol::wire::ServerFrame;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// A connection that falls this far behind is closed. The host bounds payload bytes by credit.
const MAX_QUEUED_FRAME_COUNT: usize = 16_384;

#[derive(Default)]
struct Queue {
    frames: Vec<ServerFrame>,
    is_closed: bool,
    answer_subscribers: VecDeque<oneshot::Sender<()>>,
}

/// Pushing and waking are separate so that the node thread wakes each writer once in a turn.
#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    changed: Notify,
    emptied: Notify,
}

impl Outbox {
    /// Appends `frame` unless the queue is closed. Returns true when the caller must wake the writer.
    pub fn push_frame(&self, frame: ServerFrame) -> bool {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return false;
        }
        if let ServerFrame::Acknowledged { .. } | ServerFrame::Response { .. } = frame {
            queue.answer_subscribers.pop_front();
        }
        queue.frames.push(frame);
        queue.is_closed = queue.frames.len() == MAX_QUEUED_FRAME_COUNT;
        queue.frames.len() == 1
    }

    /// Ends the connection after the queued frames. The caller must wake the writer.
    pub fn close(&self) {
        self.queue.lock().is_closed = true;
    }

    pub fn wake_writer(&self) {
        self.changed.notify_one();
    }

    /// Each acknowledgement or response closes the oldest of the returned channels.
    pub(super) fn subscribe_to_answer(&self) -> oneshot::Receiver<()> {
        let (subscriber, answer) = oneshot::channel();
        let subscribers = &mut self.queue.lock().answer_subscribers;
        subscribers.retain(|subscriber| !subscriber.is_closed());
        subscribers.push_back(subscriber);
        answer
    }

    pub(super) async fn wait_until_empty(&self) {
        while !self.queue.lock().frames.is_empty() {
            self.emptied.notified().await;
        }
    }

    /// Waits for frames. Returns `None` once the queue is closed and empty.
    pub(super) async fn take_frames(&self) -> Option<Vec<ServerFrame>> {
        loop {
            {
                let mut queue = self.queue.lock();
                if !queue.frames.is_empty() {
                    self.emptied.notify_one();
                    return Some(std::mem::take(&mut queue.frames));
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
    use cdg_protocol::wire::Response;

    use super::*;

    #[tokio::test]
    async fn overflow_closes_the_queue_without_a_gap() {
        let outbox = Outbox::default();
        let create_frame = || ServerFrame::Response {
            id: 0,
            result: Ok(Response::Done),
        };
        for index in 0..MAX_QUEUED_FRAME_COUNT + 10 {
            assert_eq!(outbox.push_frame(create_frame()), index == 0);
        }
        assert_eq!(
            outbox.take_frames().await.unwrap().len(),
            MAX_QUEUED_FRAME_COUNT
        );
        assert!(!outbox.push_frame(create_frame()));
        assert!(outbox.take_frames().await.is_none());
    }
}
