//! Selects the node that serves a thread's downloads through caches.
//!
//! It must be one node for all sessions, because the routes of two nodes could form a cycle. The link of
//! a busy host limits the uploads, so a follower serves them then, until there is evidence against it.
//! See `journal/storm-overlap.md`.

use cdg_wire::{Delegation, DownloadPosition, Stream};

/// A follower has failed if no client has received what was delegated this long ago: entries while the host
/// is busy, and either stream afterwards.
const BUSY_LAG_TIMEOUT_MS: u64 = 600;
const LAG_TIMEOUT_MS: u64 = 2000;
/// A commit needs only one follower. The source is replaced if it stores the log this much later than
/// another, and after this many such changes by the host.
const REPLICATION_LAG_TIMEOUT_MS: u64 = 150;
const MAX_SWITCH_COUNT: u32 = 3;
/// The source is selected again after this time without a delegation.
const IDLE_TIMEOUT_MS: u64 = 5000;

pub(super) fn find_matched_index(indexes: &[(String, u64)], address: &str) -> Option<u64> {
    let (_, index) = indexes.iter().find(|(other, _)| other == address)?;
    Some(*index)
}

/// The progress of the fastest client in one stream, or of the follower in the shard's log.
#[derive(Default)]
struct StreamProgress {
    delegated_offset: u64,
    received_offset: u64,
    /// An earlier `delegated_offset`, and the time by which `received_offset` must reach it.
    deadline: Option<(u64, u64)>,
}

impl StreamProgress {
    /// Returns whether the deadline has passed. Once it is met, the next one follows after `timeout_ms`.
    fn poll_lag(&mut self, now_ms: u64, timeout_ms: u64) -> bool {
        (self.deadline).take_if(|(offset, _)| *offset <= self.received_offset);
        self.delegated_offset > self.received_offset
            && now_ms
                >= (self
                    .deadline
                    .get_or_insert((self.delegated_offset, now_ms + timeout_ms)))
                .1
    }
}

#[derive(Default)]
pub(super) struct CacheSource {
    /// `None` stands for the host.
    follower_address: Option<String>,
    has_follower_failed: bool,
    last_delegation_ms: u64,
    /// The greatest end offset that the host has delegated to itself.
    host_end_offset: u64,
    entries: StreamProgress,
    transcripts: StreamProgress,
    replication: StreamProgress,
    switch_count: u32,
}

impl CacheSource {
    pub fn get_follower_address(&self) -> Option<&String> {
        self.follower_address.as_ref()
    }

    /// Returns the follower for `delegation`, or `None` for the host. `candidate` is a
    /// follower if the host is busy.
    pub fn select_follower(
        &mut self,
        now_ms: u64,
        delegation: Delegation,
        candidate: Option<&String>,
    ) -> Option<&String> {
        if now_ms >= std::mem::replace(&mut self.last_delegation_ms, now_ms) + IDLE_TIMEOUT_MS {
            *self = Self {
                last_delegation_ms: now_ms,
                host_end_offset: self.host_end_offset,
                ..Self::default()
            };
        }
        if self.follower_address.is_none() && !self.has_follower_failed {
            self.follower_address = candidate.cloned();
        }
        let offset = match (&self.follower_address, delegation.stream) {
            (None, _) => &mut self.host_end_offset,
            (Some(_), Stream::Transcripts) => &mut self.transcripts.delegated_offset,
            (Some(_), _) => &mut self.entries.delegated_offset,
        };
        *offset = delegation.end_offset.max(*offset);
        self.follower_address.as_ref()
    }

    /// Records that a client with a cache has reached `position`.
    pub fn record_position(&mut self, position: &DownloadPosition) {
        for (progress, offset) in [
            (&mut self.entries, position.entry_offset),
            (&mut self.transcripts, position.transcript_offset),
        ] {
            progress.received_offset = progress.received_offset.max(offset);
        }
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

    /// Returns true once if the follower is behind another in `matched_indexes`. The next delegation selects
    /// the source again.
    pub fn poll_switch(&mut self, now_ms: u64, matched_indexes: &[(String, u64)]) -> bool {
        let Some(index) = (self.follower_address.as_ref())
            .and_then(|address| find_matched_index(matched_indexes, address))
        else {
            return false;
        };
        let indexes = matched_indexes.iter().map(|(_, index)| *index);
        self.replication.delegated_offset = indexes.max().unwrap_or(index);
        self.replication.received_offset = index;
        if !(self.replication).poll_lag(now_ms, REPLICATION_LAG_TIMEOUT_MS) {
            return false;
        }
        self.switch_count += 1;
        self.has_follower_failed = self.switch_count >= MAX_SWITCH_COUNT;
        self.follower_address = None;
        (self.entries, self.transcripts, self.replication) = Default::default();
        true
    }

    /// Returns true once if the host replaces the follower. `followers` are the healthy ones.
    pub fn poll_fallback(&mut self, now_ms: u64, is_busy: bool, followers: &[String]) -> bool {
        let Some(address) = &self.follower_address else {
            return false;
        };
        self.has_follower_failed |= !followers.contains(address)
            || match is_busy {
                true => self.entries.poll_lag(now_ms, BUSY_LAG_TIMEOUT_MS),
                false => {
                    self.entries.poll_lag(now_ms, LAG_TIMEOUT_MS)
                        || self.transcripts.poll_lag(now_ms, LAG_TIMEOUT_MS)
                }
            };
        (self.follower_address)
            .take_if(|_| self.has_follower_failed)
            .is_some()
    }
}
