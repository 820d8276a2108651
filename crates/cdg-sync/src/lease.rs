//! One large download for all the processes that share a store.
//!
//! A session needs the store's lease only while more items are on their way, so live edits and small
//! syncs never touch it. Without the lease it pauses, and follows the store's progress. A holder whose
//! transfer has stalled lets the lease expire, because another process may reach another node.

use super::ReplicaStore;
use super::socket::Transport;

const RENEWAL_INTERVAL_MS: u64 = 250;
const POLL_INTERVAL_MS: u64 = 20;
const STALL_TIMEOUT_MS: u64 = 3000;

#[derive(Default)]
pub struct LeaseState {
    /// Whether the last attempt got the lease, and the time of the next attempt.
    attempt: Option<(bool, u64)>,
    /// The time at which the session last became the holder.
    acquired_ms: u64,
    /// Whether another process may have stored what the session has not received.
    pub is_store_ahead: bool,
    /// Whether another process has the lease, and has received something since it took it. Taking
    /// it is no progress, or stalled processes would reset each other's timeouts in turn.
    pub is_holder_advancing: bool,
}

impl LeaseState {
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.attempt.map(|(_, next_ms)| next_ms)
    }

    /// Acquires, renews or releases the lease, and returns whether the session may download.
    pub fn update(
        &mut self,
        transport: &Transport,
        store: &mut dyn ReplicaStore,
        is_downloading: bool,
        has_uncommitted: bool,
    ) -> bool {
        let now_ms = transport.now_ms;
        let is_stalled = now_ms >= self.acquired_ms.max(transport.progress_ms) + STALL_TIMEOUT_MS;
        match self.attempt {
            None if !is_downloading => {}
            Some((true, _)) if !is_downloading && !has_uncommitted => {
                store.release_download_lease();
                self.attempt = None;
            }
            Some((_, next_ms)) if now_ms < next_ms => {}
            Some((true, _)) if is_stalled => {
                self.attempt = Some((true, now_ms + RENEWAL_INTERVAL_MS));
            }
            previous => {
                let is_held = store.acquire_download_lease();
                let interval_ms = if is_held {
                    RENEWAL_INTERVAL_MS
                } else {
                    POLL_INTERVAL_MS
                };
                if !matches!(previous, Some((true, _))) {
                    (self.is_store_ahead, self.acquired_ms) = (true, now_ms);
                }
                if is_held && transport.progress_ms > self.acquired_ms {
                    store.mark_download_progress();
                }
                self.is_holder_advancing = !is_held && store.has_download_progress();
                self.attempt = Some((is_held, now_ms + interval_ms));
            }
        }
        self.attempt.is_none_or(|(is_held, _)| is_held)
    }
}
