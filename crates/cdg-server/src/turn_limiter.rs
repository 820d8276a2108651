//! Limits how often the node thread runs under sustained load.
//!
//! Each turn costs a log sync, a packet for each peer and several wake-ups, however few events it has.
//! Waiting lets more events share those costs. A short burst, such as the turns of one sync, is never
//! delayed. The socket workers are not limited: their batches grow with their load. See
//! `journal/fleet-pacing.md`.

use std::time::Duration;

/// The number of consecutive turns that may run without a delay.
const BURST_TURN_COUNT: u32 = 64;
const MIN_MEAN_INTERVAL: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct TurnLimiter {
    next_turn_time: Duration,
}

impl TurnLimiter {
    /// Records a turn that has left no work at `now`, and returns the delay before the next one.
    pub fn record_turn(&mut self, now: Duration) -> Duration {
        let burst_start = now.saturating_sub(BURST_TURN_COUNT * MIN_MEAN_INTERVAL);
        self.next_turn_time = burst_start.max(self.next_turn_time) + MIN_MEAN_INTERVAL;
        self.next_turn_time.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_turns_after_a_burst_are_delayed() {
        let mut limiter = TurnLimiter::default();
        for now in [1, 2].map(Duration::from_secs) {
            assert!((0..BURST_TURN_COUNT).all(|_| limiter.record_turn(now).is_zero()));
            assert_eq!(limiter.record_turn(now), MIN_MEAN_INTERVAL);
        }
    }
}
