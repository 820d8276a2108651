//! Decides when the node is *busy* with a backlog of uploads, and what its downloads may send meanwhile.
//!
//! Downloads delay uploads and their replication, on the host and on its followers: they take the link,
//! the processors and the TCP acknowledgements' position in the queue. No replica is ready before the
//! last upload, so downloads wait, above all on the host. See `journal/storm-acknowledgements.md` and
//! `journal/storm-overlap.md`.

use std::collections::BTreeMap;

use crate::ConnectionId;

/// A smaller offer does not count. A first offer lists only a sample of its actors.
const MIN_BACKLOG_DELTA_COUNT: u64 = 4096;
/// This many offered backlogs make the node busy.
const MIN_BACKLOG_COUNT: usize = 16;
/// Fewer keep it busy for this long after each one that arrives, so the last ones are not overtaken by
/// the downloads, and a few slow clients cost no more.
const ARRIVAL_TIMEOUT_MS: u64 = 200;
/// A slow client keeps uploading after this time, but no longer holds back downloads.
const BACKLOG_TIMEOUT_MS: u64 = 1500;
/// What large downloads may send in each millisecond from the busy node, whose link limits the uploads,
/// and from its followers.
const HOST_BYTES_PER_MS: usize = 20_000;
const FOLLOWER_BYTES_PER_MS: usize = 400_000;
/// After these times, that rate doubles in each interval, so that endless uploads starve no download.
/// A host with a slow link needs the longer one for a storm.
const HOST_RATE_DURATION_MS: u64 = 5000;
const FOLLOWER_RATE_DURATION_MS: u64 = 2000;
const DOUBLING_INTERVAL_MS: u64 = 500;
const MAX_DOUBLING_COUNT: u64 = 8;
/// A late tick grants no more than this time's budget.
const MAX_TICK_INTERVAL_MS: u64 = 100;

/// What the node has accepted and not committed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum WriteLoad {
    Low,
    /// Uploads wait for a grant or a worker. That does not make the node busy, but keeps it so.
    Queued,
    High,
}

#[derive(Default)]
pub(super) struct LoadState {
    /// The sessions that have offered a backlog and not uploaded it, each with its expiry time.
    backlogs: BTreeMap<ConnectionId, u64>,
    pub is_busy: bool,
    /// Whether a leader is replicating its backlog to this node.
    pub is_receiving_backlog: bool,
    last_tick_ms: u64,
    last_arrival_ms: u64,
    /// `None` while downloads are not limited.
    limit: Option<DownloadLimit>,
}

struct DownloadLimit {
    start_ms: u64,
    /// For the time until the next tick.
    budget_bytes: usize,
    /// A turn may exceed the budget, and the excess counts against the next one.
    sent_bytes: usize,
}

impl LoadState {
    /// Records the answer to an offer of `delta_count` deltas that the log lacks.
    pub fn add_backlog(&mut self, now_ms: u64, connection: ConnectionId, delta_count: u64) {
        if delta_count >= MIN_BACKLOG_DELTA_COUNT {
            (self.backlogs).insert(connection, now_ms + BACKLOG_TIMEOUT_MS);
        }
    }

    pub fn remove_backlog(&mut self, connection: ConnectionId) {
        if self.backlogs.remove(&connection).is_some() {
            self.last_arrival_ms = self.last_tick_ms;
        }
    }

    pub fn handle_tick(&mut self, now_ms: u64, write_load: WriteLoad) {
        self.backlogs.retain(|_, expiry_ms| now_ms < *expiry_ms);
        let expects_arrival =
            !self.backlogs.is_empty() && now_ms < self.last_arrival_ms + ARRIVAL_TIMEOUT_MS;
        self.is_busy = write_load == WriteLoad::High
            || self.backlogs.len() >= MIN_BACKLOG_COUNT
            || (self.is_busy && (write_load == WriteLoad::Queued || expects_arrival));
        let interval_ms = now_ms - std::mem::replace(&mut self.last_tick_ms, now_ms);
        let (start_ms, debt_bytes) = (self.limit.take()).map_or((now_ms, 0), |limit| {
            (
                limit.start_ms,
                limit.sent_bytes.saturating_sub(limit.budget_bytes),
            )
        });
        if self.is_busy || self.is_receiving_backlog {
            let (bytes_per_ms, duration_ms) = match self.is_busy {
                true => (HOST_BYTES_PER_MS, HOST_RATE_DURATION_MS),
                false => (FOLLOWER_BYTES_PER_MS, FOLLOWER_RATE_DURATION_MS),
            };
            let doubling_count = (now_ms - start_ms)
                .saturating_sub(duration_ms)
                .div_ceil(DOUBLING_INTERVAL_MS);
            let byte_count = bytes_per_ms * interval_ms.min(MAX_TICK_INTERVAL_MS) as usize;
            self.limit = Some(DownloadLimit {
                start_ms,
                budget_bytes: byte_count << doubling_count.min(MAX_DOUBLING_COUNT),
                sent_bytes: debt_bytes,
            });
        }
    }

    pub fn get_download_budget(&self) -> usize {
        (self.limit.as_ref()).map_or(usize::MAX, |limit| {
            limit.budget_bytes.saturating_sub(limit.sent_bytes)
        })
    }

    pub fn record_download(&mut self, byte_count: usize) {
        if let Some(limit) = &mut self.limit {
            limit.sent_bytes += byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_busy_state() -> LoadState {
        let mut state = LoadState::default();
        for connection in 0..MIN_BACKLOG_COUNT as ConnectionId {
            state.handle_tick(0, WriteLoad::Queued);
            assert!(!state.is_busy);
            state.add_backlog(0, connection, MIN_BACKLOG_DELTA_COUNT);
            state.add_backlog(0, 100 + connection, MIN_BACKLOG_DELTA_COUNT - 1);
        }
        state.handle_tick(10, WriteLoad::Low);
        state
    }

    #[test]
    fn downloads_are_limited_until_the_backlogs_have_arrived() {
        let mut state = create_busy_state();
        state.record_download(250_000);
        assert_eq!(state.get_download_budget(), 0);
        state.handle_tick(20, WriteLoad::Low);
        assert_eq!(state.get_download_budget(), 150_000);
        for connection in (0..MIN_BACKLOG_COUNT).rev() {
            state.remove_backlog(connection as ConnectionId);
            state.handle_tick(20, WriteLoad::Low);
            assert_eq!(state.is_busy, connection > 0);
        }
        assert_eq!(state.get_download_budget(), usize::MAX);
    }

    #[test]
    fn silent_clients_limit_downloads_only_until_the_timeout() {
        let mut state = create_busy_state();
        state.handle_tick(BACKLOG_TIMEOUT_MS - 1, WriteLoad::Low);
        assert!(state.is_busy);
        state.handle_tick(BACKLOG_TIMEOUT_MS, WriteLoad::Low);
        assert_eq!(state.get_download_budget(), usize::MAX);
    }

    #[test]
    fn a_few_slow_clients_limit_downloads_only_briefly() {
        let mut state = create_busy_state();
        state.remove_backlog(0);
        for (now_ms, is_busy) in [
            (9 + ARRIVAL_TIMEOUT_MS, true),
            (10 + ARRIVAL_TIMEOUT_MS, false),
        ] {
            state.handle_tick(now_ms, WriteLoad::Low);
            assert_eq!(state.is_busy, is_busy);
        }
    }

    #[test]
    fn endless_backlog_of_a_leader_does_not_starve_downloads() {
        let mut state = LoadState {
            is_receiving_backlog: true,
            ..LoadState::default()
        };
        let budgets = Vec::from_iter((1..=600).map(|tick| {
            state.handle_tick(10 * tick, WriteLoad::Low);
            state.get_download_budget()
        }));
        assert!(!state.is_busy);
        assert_eq!(
            [budgets[0], budgets[200], budgets[201], budgets[599]],
            [4_000_000, 4_000_000, 8_000_000, 1_024_000_000]
        );
    }
}
