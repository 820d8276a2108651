//! Makes the oldest client reconnect when another finds the node at `max_connections`, so that those
//! that keep their connections cannot starve it.

use std::collections::BTreeMap;
use std::time::Duration;

use cdg_protocol::host::ConnectionId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A client keeps its connection for at least this long, so that each attempt makes progress.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(10);
/// Bounds the handshakes that evictions cause, because an evicted live client may evict the next one.
const MIN_EVICTION_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct EvictionQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    /// The start time of each client. Dropping its sender evicts it.
    clients: BTreeMap<ConnectionId, (Instant, oneshot::Sender<()>)>,
    last_eviction_time: Option<Instant>,
}

/// Keeps a client in the queue until it is dropped.
struct QueueEntry<'a>(&'a EvictionQueue, ConnectionId);

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let Self(queue, id) = self;
        queue.0.lock().clients.remove(id);
    }
}

impl EvictionQueue {
    /// Makes the client `id` a candidate for eviction while the future exists.
    pub async fn wait_for_eviction(&self, id: ConnectionId) {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().clients.insert(id, (Instant::now(), sender));
        let _entry = QueueEntry(self, id);
        receiver.await.ok();
    }

    /// Returns false if no client may be evicted yet.
    pub fn evict_oldest_client(&self) -> bool {
        let state = &mut *self.0.lock();
        if (state.last_eviction_time).is_none_or(|time| time.elapsed() >= MIN_EVICTION_INTERVAL)
            && let Some(oldest) = state.clients.first_entry()
            && oldest.get().0.elapsed() >= MIN_CONNECTION_AGE
        {
            oldest.remove();
            state.last_eviction_time = Some(Instant::now());
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn old_clients_are_evicted_in_order_and_at_a_bounded_rate() {
        let queue = EvictionQueue::default();
        assert!(queue.wait_for_eviction(1).now_or_never().is_none());
        let mut clients = [2, 3].map(|id| Box::pin(queue.wait_for_eviction(id).fuse()));
        let mut poll_clients =
            || (clients.each_mut()).map(|client| client.now_or_never().is_some());
        assert_eq!(poll_clients(), [false, false]);
        for (delay, expected) in [
            (MIN_CONNECTION_AGE, [true, false]),
            (MIN_EVICTION_INTERVAL, [false, true]),
        ] {
            assert!(!queue.evict_oldest_client());
            tokio::time::advance(delay).await;
            assert!(queue.evict_oldest_client());
            assert_eq!(poll_clients(), expected);
        }
    }
}
