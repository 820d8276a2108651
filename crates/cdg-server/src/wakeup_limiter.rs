//! Limits how often the node thread and the socket workers run under sustained load.
//!
//! Each turn costs wake-ups and system calls, however few events it has; one of the node thread also
//! costs a log sync and a packet for each peer. Waiting lets more events share those costs. A short
//! burst, such as the turns of one sync, is never delayed. See `journal/live-upload-cost.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The number of consecutive turns that may run without a delay.
const BURST_TURN_COUNT: u32 = 64;
/// With fewer connections, sustained load is a bulk transfer or a client's round trips, which
/// waiting would only slow down.
const MIN_BATCHED_CONNECTION_COUNT: usize = 1000;

/// The threads of a group share one rate of turns.
#[derive(Clone, Copy)]
pub(crate) enum ThreadGroup {
    Node,
    Clients,
    Peers,
}

pub(crate) struct WakeupLimiter {
    start_time: Instant,
    has_many_connections: AtomicBool,
    /// Indexed by [`ThreadGroup`].
    next_turn_times: [Mutex<Duration>; 3],
}

impl WakeupLimiter {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            has_many_connections: false.into(),
            next_turn_times: Default::default(),
        }
    }

    pub fn set_connection_count(&self, count: usize) {
        self.has_many_connections
            .store(count >= MIN_BATCHED_CONNECTION_COUNT, Relaxed);
    }

    /// Call when a turn has left no work.
    pub fn wait_for_turn(&self, group: ThreadGroup) {
        std::thread::sleep(self.record_turn(group, self.start_time.elapsed()));
    }

    fn get_min_mean_interval(&self, group: ThreadGroup) -> Duration {
        Duration::from_micros(match (group, self.has_many_connections.load(Relaxed)) {
            (ThreadGroup::Node, false) => 200,
            (_, false) => 0,
            (ThreadGroup::Peers, true) => 250,
            (_, true) => 500,
        })
    }

    /// Records a turn that ended at `now`, and returns the delay before the next one.
    fn record_turn(&self, group: ThreadGroup, now: Duration) -> Duration {
        let interval = self.get_min_mean_interval(group);
        let burst_start = now.saturating_sub(BURST_TURN_COUNT * interval);
        let mut next_turn_time = self.next_turn_times[group as usize].lock();
        *next_turn_time = burst_start.max(*next_turn_time) + interval;
        next_turn_time.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_turns_after_a_burst_are_delayed() {
        for (group, connection_count, expected_us) in [
            (ThreadGroup::Node, 1, 200),
            (ThreadGroup::Clients, 300, 0),
            (ThreadGroup::Clients, 5000, 500),
        ] {
            let limiter = WakeupLimiter::new();
            limiter.set_connection_count(connection_count);
            for now in [1, 2].map(Duration::from_secs) {
                assert!((0..BURST_TURN_COUNT).all(|_| limiter.record_turn(group, now).is_zero()));
                assert_eq!(limiter.record_turn(group, now).as_micros(), expected_us);
            }
        }
    }
}
