//! Limits how often the node thread runs under sustained load.
//!
//! Each turn costs several wake-ups, a log sync and one packet for each peer, however few events it
//! has. Waiting lets more events share those costs. A short burst, such as the turns of one sync,
//! is never delayed. See `journal/fleet.md`.

use std::time::Duration;

const MIN_MEAN_TURN_INTERVAL: Duration = Duration::from_micros(200);
/// The number of consecutive turns that may run without a delay.
const BURST_TURN_COUNT: u32 = 64;

#[derive(Default)]
pub(crate) struct TurnPacer {
    next_turn_time: Duration,
}

impl TurnPacer {
    /// Records a turn that ended at `now`, and returns the delay before the next one.
    pub fn record_turn(&mut self, now: Duration) -> Duration {
        let burst_start = now.saturating_sub(BURST_TURN_COUNT * MIN_MEAN_TURN_INTERVAL);
        self.next_turn_time = self.next_turn_time.max(burst_start) + MIN_MEAN_TURN_INTERVAL;
        self.next_turn_time.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_turns_after_a_burst_are_delayed() {
        let mut pacer = TurnPacer::default();
        for now in [1, 2].map(Duration::from_secs) {
            assert!((0..BURST_TURN_COUNT).all(|_| pacer.record_turn(now).is_zero()));
            assert_eq!(pacer.record_turn(now), MIN_MEAN_TURN_INTERVAL);
        }
    }
}
