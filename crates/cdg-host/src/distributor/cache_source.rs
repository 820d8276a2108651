//! Selects the node that serves a thread's downloads through caches.
//!
//! It must be one node for all sessions, because the routes of two nodes could form a cycle. The link of
//! a busy host limits the uploads, so a follower serves them then, until there is evidence against it.
//! See `journal/storm-overlap.md`.

/// A follower has failed if no client has received the entries that were delegated this long ago.
const LAG_TIMEOUT_MS: u64 = 600;
/// The source is selected again after this time without a delegation.
const IDLE_TIMEOUT_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct CacheSource {
    /// `None` stands for the host.
    follower_address: Option<String>,
    has_follower_failed: bool,
    last_delegation_ms: u64,
    /// The greatest end offset that the host has delegated to itself.
    host_end_offset: u64,
    /// The greatest entry offset that a client has reported.
    received_offset: u64,
    /// The end offset and the deadline of the oldest delegation beyond `received_offset`.
    pending_delegation: Option<(u64, u64)>,
}

impl CacheSource {
    pub fn get_follower_address(&self) -> Option<&String> {
        self.follower_address.as_ref()
    }

    /// Returns the follower for a delegation up to `end_offset`, or `None` for the host. `candidate` is a
    /// follower if the host is busy.
    pub fn select_follower(
        &mut self,
        now_ms: u64,
        end_offset: u64,
        candidate: Option<&String>,
    ) -> Option<&String> {
        if now_ms >= std::mem::replace(&mut self.last_delegation_ms, now_ms) + IDLE_TIMEOUT_MS {
            (self.follower_address, self.has_follower_failed) = (None, false);
            self.pending_delegation = None;
        }
        if self.follower_address.is_none() && !self.has_follower_failed {
            self.follower_address = candidate.cloned();
        }
        if self.follower_address.is_none() {
            self.host_end_offset = self.host_end_offset.max(end_offset);
        } else if candidate.is_some() && end_offset > self.received_offset {
            (self.pending_delegation).get_or_insert((end_offset, now_ms + LAG_TIMEOUT_MS));
        }
        self.follower_address.as_ref()
    }

    /// Records that a client with a cache has the entries before `entry_offset`.
    pub fn record_position(&mut self, entry_offset: u64) {
        self.received_offset = self.received_offset.max(entry_offset);
        (self.pending_delegation).take_if(|(end_offset, _)| *end_offset <= entry_offset);
    }

    /// Records a fetch from the host. Its client may ignore the follower's address, or not reach it.
    pub fn record_host_fetch(&mut self, end_offset: u64) {
        if end_offset > self.host_end_offset {
            self.record_failure();
        }
    }

    pub fn record_failure(&mut self) {
        self.has_follower_failed |= self.follower_address.is_some();
    }

    /// Returns true once if the host replaces the follower. `followers` are the healthy ones.
    pub fn poll_fallback(&mut self, now_ms: u64, followers: &[String]) -> bool {
        let Some(address) = &self.follower_address else {
            return false;
        };
        self.has_follower_failed |= !followers.contains(address)
            || (self.pending_delegation).is_some_and(|(_, deadline_ms)| deadline_ms <= now_ms);
        (self.follower_address)
            .take_if(|_| self.has_follower_failed)
            .is_some()
    }
}
