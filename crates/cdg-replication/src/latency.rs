//! Detects that this node is much slower than its peers, so that it stops leading.
//!
//! A commit costs a log sync, a round trip to the nearest follower, and any pause of the process. Each
//! node measures these and tells its peers. The comparison is relative, so nodes that are equally slow change nothing.

use std::collections::VecDeque;

use crate::{Condition, Conditions};

const WINDOW_LENGTH: usize = 5;
/// A latency is *severe* above this multiple of the peers' median, plus the larger margin. It is
/// *moderate* above this multiple of their maximum, plus the smaller one: a busy shard loads three
/// nodes, so load alone does not make one node that much slower than all others.
const EXCESS_FACTOR: u64 = 4;
const SEVERE_MARGIN_MS: u64 = 100;
const MODERATE_MARGIN_MS: u64 = 20;
/// The time with a moderate latency, less the time with a normal one, at which a node is slow.
const DETECTION_MS: u64 = 3600;
/// Time with a severe latency counts this many times. One pause of any length leaves a window sooner.
const SEVERE_WEIGHT: u64 = 3;
/// The most time that one sample stands for, so that a single pause is not slowness.
const MAX_SAMPLE_MS: u64 = 400;
/// An idle driver runs at least this often, so only the rest of a longer gap is a pause.
const MAX_IDLE_MS: u64 = 10;
/// The pause that a node reports loses this fraction in each tick.
const PAUSE_DECAY_DIVISOR: u64 = 8;
/// A node may look fast only because it no longer leads, so it stays slow for a hold-down time,
/// which doubles each time that it is slow again soon afterwards.
const MIN_HOLD_DOWN_TICKS: u64 = 300;
const MAX_HOLD_DOWN_TICKS: u64 = 16 * MIN_HOLD_DOWN_TICKS;

/// The most recent samples, in milliseconds.
#[derive(Default)]
pub(crate) struct LatencyWindow(VecDeque<u64>);

impl LatencyWindow {
    pub fn add_sample(&mut self, latency_ms: u64) {
        self.0.truncate(WINDOW_LENGTH - 1);
        self.0.push_front(latency_ms);
    }

    /// `None` until the window is full.
    pub fn get_median(&self) -> Option<u64> {
        let mut samples = Vec::from_iter(self.0.iter().copied());
        samples.sort_unstable();
        (samples.len() == WINDOW_LENGTH).then(|| samples[WINDOW_LENGTH / 2])
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct NodeLatency {
    pub sync_ms: Option<u64>,
    /// The round trip to the nearest peer. A node reports its recent pause instead, if that is longer.
    pub round_trip_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SlownessDetector {
    sync_window: LatencyWindow,
    /// For the disk and for responses: the weighted time that counts toward [`DETECTION_MS`].
    excess_ms: [u64; 2],
    last_turn_ms: Option<u64>,
    /// The longest pause since the last tick.
    pause_ms: u64,
    recent_pause_ms: u64,
    last_tick_ms: u64,
    conditions: Conditions,
    hold_down_ticks: u64,
    /// Ticks since the node was last measured as slow.
    fast_ticks: u64,
}

impl SlownessDetector {
    /// Call in each turn of the driver.
    pub fn record_turn(&mut self, now_ms: u64) {
        let gap_ms = now_ms.saturating_sub(self.last_turn_ms.replace(now_ms).unwrap_or(now_ms));
        self.pause_ms = self.pause_ms.max(gap_ms.saturating_sub(MAX_IDLE_MS));
    }

    /// Returns what to tell the peers after the tick of `sample`.
    pub fn create_report(&self, sample: NodeLatency) -> NodeLatency {
        NodeLatency {
            sync_ms: self.sync_window.get_median(),
            round_trip_ms: sample
                .round_trip_ms
                .map(|time_ms| time_ms.max(self.recent_pause_ms)),
        }
    }

    /// Returns the subset of [`Condition::SLOW`] that applies. `sample.sync_ms` is `None` if the
    /// log was idle during this tick. `peers` are the reachable nodes.
    pub fn handle_tick(
        &mut self,
        now_ms: u64,
        sample: NodeLatency,
        peers: &[(NodeLatency, Conditions)],
    ) -> Conditions {
        let elapsed_ms = now_ms.saturating_sub(self.last_tick_ms).min(MAX_SAMPLE_MS);
        self.last_tick_ms = now_ms;
        self.fast_ticks += 1;
        let mut causes = Conditions::empty();
        let mut update_excess = |index: usize, cause, weight: u64| {
            let excess_ms = &mut self.excess_ms[index];
            *excess_ms = match weight {
                0 => excess_ms.saturating_sub(elapsed_ms),
                _ => DETECTION_MS.min(*excess_ms + weight * elapsed_ms),
            };
            if *excess_ms == DETECTION_MS {
                causes.insert(cause);
            }
        };
        if let Some(sync_ms) = sample.sync_ms {
            self.sync_window.add_sample(sync_ms);
            let others = peers.iter().map(|(latency, _)| latency.sync_ms);
            update_excess(
                0,
                Condition::SlowDisk,
                weigh_excess(self.sync_window.get_median(), others),
            );
        }
        let pause_ms = std::mem::take(&mut self.pause_ms);
        self.recent_pause_ms -= self.recent_pause_ms.div_ceil(PAUSE_DECAY_DIVISOR);
        // The round trips of the next second include a long pause, which must not count twice.
        let round_trip_ms = sample
            .round_trip_ms
            .map(|time_ms| time_ms.saturating_sub(4 * self.recent_pause_ms));
        self.recent_pause_ms = self.recent_pause_ms.max(pause_ms);
        let others = peers.iter().map(|(latency, _)| latency.round_trip_ms);
        // A moderate round trip may only be the distance to a nearby region.
        let weight = match weigh_excess(round_trip_ms, others.clone()) {
            SEVERE_WEIGHT => SEVERE_WEIGHT,
            _ => weigh_excess(Some(pause_ms), others),
        };
        update_excess(1, Condition::SlowResponses, weight);

        // Under overload, each handover would make the next node slow.
        let slow_peers = peers
            .iter()
            .filter(|(_, conditions)| !conditions.is_disjoint(Condition::SLOW));
        let is_within_quota = slow_peers.count() < ((peers.len() + 1) / 3).max(1);
        if !causes.is_empty() && (is_within_quota || !self.conditions.is_empty()) {
            if self.conditions.is_empty() {
                let is_repeated = self.fast_ticks < self.hold_down_ticks + MAX_HOLD_DOWN_TICKS;
                self.hold_down_ticks = (2 * self.hold_down_ticks * u64::from(is_repeated))
                    .clamp(MIN_HOLD_DOWN_TICKS, MAX_HOLD_DOWN_TICKS);
            }
            (self.conditions, self.fast_ticks) = (self.conditions | causes, 0);
        } else if self.fast_ticks >= self.hold_down_ticks && !self.conditions.is_empty() {
            self.conditions.clear();
            // An idle log has no newer samples, so its next sync would make the node slow again.
            (self.sync_window, self.excess_ms) = Default::default();
        }
        self.conditions
    }
}

/// Returns 0 for a normal latency, 1 for a moderate one, and [`SEVERE_WEIGHT`] for a severe one.
fn weigh_excess(latency_ms: Option<u64>, others: impl Iterator<Item = Option<u64>>) -> u64 {
    let mut others = Vec::from_iter(others.flatten());
    others.sort_unstable();
    let exceeds = |other_ms: Option<&u64>, margin_ms| {
        other_ms.is_some_and(|other_ms| {
            latency_ms
                > Some(
                    other_ms
                        .saturating_mul(EXCESS_FACTOR)
                        .saturating_add(margin_ms),
                )
        })
    };
    if exceeds(others.get(others.len() / 2), SEVERE_MARGIN_MS) {
        SEVERE_WEIGHT
    } else {
        exceeds(others.last(), MODERATE_MARGIN_MS).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ticks at which a node becomes slow whose link is congested only while it leads.
    fn list_detection_ticks(peer_conditions: Conditions) -> Vec<u64> {
        let create_latency = |round_trip_ms| NodeLatency {
            sync_ms: None,
            round_trip_ms: Some(round_trip_ms),
        };
        let peers = [peer_conditions, Conditions::empty()]
            .map(|conditions| (create_latency(1), conditions));
        let (mut detector, mut is_leading) = (SlownessDetector::default(), true);
        Vec::from_iter((0..5000).filter(|tick| {
            let sample = create_latency(if is_leading { 500 } else { 1 });
            let is_fast = detector.handle_tick(100 * tick, sample, &peers).is_empty();
            std::mem::replace(&mut is_leading, is_fast) && !is_fast
        }))
    }

    #[test]
    fn hold_down_doubles_while_the_node_is_slow_under_load() {
        assert_eq!(
            list_detection_ticks(Conditions::empty()),
            [12, 324, 936, 2148, 4560]
        );
    }

    #[test]
    fn samples_from_before_a_hold_down_do_not_count_after_it() {
        let create_latency = |sync_ms| NodeLatency {
            sync_ms,
            round_trip_ms: Some(1),
        };
        let peers = [(create_latency(Some(1)), Conditions::empty()); 2];
        let mut detector = SlownessDetector::default();
        let slow_ticks = Vec::from_iter((0..500).filter(|&tick| {
            let sync_ms = match tick {
                0..30 => Some(500),
                30..400 => None,
                _ => Some(1),
            };
            !detector
                .handle_tick(100 * tick, create_latency(sync_ms), &peers)
                .is_empty()
        }));
        assert_eq!(slow_ticks, Vec::from_iter(15..29 + MIN_HOLD_DOWN_TICKS));
    }

    #[test]
    fn only_one_of_three_nodes_is_slow_at_a_time() {
        assert!(list_detection_ticks(Condition::SlowDisk.into()).is_empty());
    }
}
