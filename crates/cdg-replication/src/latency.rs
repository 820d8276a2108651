//! Detects that this node is much slower than its peers, so that it stops leading.
//!
//! A commit costs a log sync and a round trip to the nearest follower. Each node measures both and
//! tells its peers. The comparison is relative, so nodes that are equally slow change nothing.

use std::collections::VecDeque;

use crate::{Condition, Conditions};

const WINDOW_LENGTH: usize = 5;
/// A latency is excessive above this multiple of the peers' median, plus the margin.
const EXCESS_FACTOR: u64 = 4;
const EXCESS_MARGIN_MS: u64 = 100;
/// Longer than one pause of any length stays in a window.
const DETECTION_MS: u64 = 1200;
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
    /// The round trip to the nearest peer.
    pub round_trip_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SlownessDetector {
    sync_window: LatencyWindow,
    /// For each cause, how long its latency has been excessive; `None` while it is not.
    excess_ms: [Option<u64>; 2],
    last_tick_ms: u64,
    conditions: Conditions,
    hold_down_ticks: u64,
    /// Ticks since the node was last measured as slow.
    fast_ticks: u64,
}

impl SlownessDetector {
    pub fn get_sync_ms(&self) -> Option<u64> {
        self.sync_window.get_median()
    }

    /// Returns the subset of [`Condition::SLOW`] that applies. `sample.sync_ms` is `None` if the
    /// log was idle during this tick. `peers` are the reachable nodes.
    pub fn handle_tick(
        &mut self,
        now_ms: u64,
        sample: NodeLatency,
        peers: &[(NodeLatency, Conditions)],
    ) -> Conditions {
        let elapsed_ms = now_ms.saturating_sub(self.last_tick_ms);
        self.last_tick_ms = now_ms;
        self.fast_ticks += 1;
        let mut causes = Conditions::empty();
        let mut update_excess = |index: usize, cause, is_excessive: bool| {
            let excess_ms = &mut self.excess_ms[index];
            *excess_ms = is_excessive.then(|| excess_ms.map_or(0, |total| total + elapsed_ms));
            if *excess_ms >= Some(DETECTION_MS) {
                causes.insert(cause);
            }
        };
        if let Some(sync_ms) = sample.sync_ms {
            self.sync_window.add_sample(sync_ms);
            let others = peers.iter().map(|(latency, _)| latency.sync_ms);
            update_excess(
                0,
                Condition::SlowDisk,
                is_excessive(self.sync_window.get_median(), others),
            );
        }
        let others = peers.iter().map(|(latency, _)| latency.round_trip_ms);
        update_excess(
            1,
            Condition::SlowResponses,
            is_excessive(sample.round_trip_ms, others),
        );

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
        } else if self.fast_ticks >= self.hold_down_ticks {
            self.conditions.clear();
        }
        self.conditions
    }
}

fn is_excessive(latency_ms: Option<u64>, others: impl Iterator<Item = Option<u64>>) -> bool {
    let mut others = Vec::from_iter(others.flatten());
    others.sort_unstable();
    let median = others.get(others.len() / 2);
    median.is_some_and(|median| latency_ms > Some(median * EXCESS_FACTOR + EXCESS_MARGIN_MS))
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
            [12, 325, 938, 2151, 4564]
        );
    }

    #[test]
    fn only_one_of_three_nodes_is_slow_at_a_time() {
        assert!(list_detection_ticks(Condition::SlowDisk.into()).is_empty());
    }
}
