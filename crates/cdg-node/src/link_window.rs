//! Limits the bulk downloads in this node's send queues, so that live traffic does not wait long.
//!
//! TCP gives each connection its own congestion window. A hundred downloads therefore build a long
//! queue on the node's link, and leave a replication connection a hundredth of the bandwidth. This
//! is one window for all of them.
//!
//! After each part of the window, the node sends a [`Probe`] on the replication connections of its
//! nearest peers. The probe leaves through the same link as the downloads, so its [`Echo`] releases
//! that part, however distant or slow the clients are. The window grows while the one-way delay of
//! probes is near its unloaded value, and shrinks otherwise. A round trip would also count the queue
//! of the peer's own downloads. See `journal/storm-pacing.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cdg_replication::NodeId;

const MIN_WINDOW_BYTES: u64 = 1 << 20;
const INITIAL_WINDOW_BYTES: u64 = 2 << 20;
const PROBES_PER_WINDOW: u64 = 8;
/// The largest relative change of the window in one round trip.
const WINDOW_GAIN: f64 = 0.2;
/// The permitted queueing delay, in unloaded round trips and within the bounds that follow. A target
/// near the jitter of the path leaves the link partly idle.
const TARGET_ROUND_TRIP_COUNT: i64 = 3;
const MIN_TARGET_DELAY_US: i64 = 2000;
const MAX_TARGET_DELAY_US: i64 = 7000;
/// The first echo counts, so that one stalled peer delays nothing.
const PROBED_PEER_COUNT: usize = 2;
/// The least interval between the probes that go to every peer.
const BROADCAST_INTERVAL_US: u64 = 100_000;
/// A peer that has sent no echo for this long is not waited for.
const ECHO_TIMEOUT_US: u64 = 500_000;
/// After this much silence, its measurements are also dropped.
const PATH_LIFETIME_US: u64 = 10_000_000;
/// Clocks drift, so the window is drained when the last unloaded probe is this old.
const MAX_BASELINE_AGE_US: u64 = 1_000_000;
const BASELINE_SAMPLE_COUNT: usize = 7;
/// Sockets can still hold downloads when the window is drained. During downloads, the unloaded delay
/// therefore rises only as fast as two clocks can diverge: by this fraction of the elapsed time.
const MAX_DRIFT_DIVISOR: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Probe {
    pub sent_us: u64,
    /// The bulk bytes that the node had sent since it started.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that no echo had released. With 0, the probe is *unloaded*.
    pub queued_bytes: u64,
}

pub struct Echo {
    pub peer: NodeId,
    pub probe: Probe,
    /// By the peer's clock, which need not agree with this node's.
    pub received_us: u64,
}

/// The latest unloaded measurements of the path to one peer.
#[derive(Default)]
struct Path {
    /// It includes the offset between the two clocks.
    one_way_delay_us: MovingMedian,
    round_trip_us: MovingMedian,
    last_echo_us: u64,
    last_unloaded_probe: Option<Probe>,
}

#[derive(Default)]
struct MovingMedian {
    samples: VecDeque<i64>,
    median: i64,
}

impl MovingMedian {
    fn add_sample(&mut self, sample: i64) {
        self.samples.truncate(BASELINE_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.median = sorted[(sorted.len() - 1) / 2];
    }
}

/// All `now_us` arguments are microseconds of one monotonic clock.
#[derive(Default)]
pub(crate) struct LinkWindow {
    window_bytes: u64,
    max_window_bytes: u64,
    sent_bytes: u64,
    probed_bytes: u64,
    released_bytes: u64,
    next_broadcast_us: u64,
    last_unloaded_probe_us: u64,
    /// The peers that were sent a packet since the last broadcast.
    contacted_peers: BTreeSet<NodeId>,
    paths: BTreeMap<NodeId, Path>,
}

impl LinkWindow {
    pub fn new(max_window_bytes: u64) -> Self {
        let max_window_bytes = max_window_bytes.max(MIN_WINDOW_BYTES);
        Self {
            window_bytes: INITIAL_WINDOW_BYTES.min(max_window_bytes),
            max_window_bytes,
            ..Self::default()
        }
    }

    /// Returns how many bulk bytes may be sent now. There is no limit while no peer answers.
    pub fn get_available_bytes(&self, now_us: u64) -> usize {
        if self.list_responsive_peers(now_us).next().is_none() {
            usize::MAX
        } else if self.is_draining(now_us) {
            0
        } else {
            self.window_bytes.saturating_sub(self.get_queued_bytes()) as usize
        }
    }

    pub fn record_sent_bytes(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
    }

    /// Records that the node sent `peer` a packet, and so regards it as part of the cluster.
    pub fn record_contact(&mut self, peer: NodeId) {
        self.contacted_peers.insert(peer);
    }

    /// Returns the probe that is due, and its recipients. Call it at the end of each turn.
    pub fn poll_probe(&mut self, now_us: u64) -> Option<(Probe, Vec<NodeId>)> {
        let queued_bytes = self.get_queued_bytes();
        let unprobed_bytes = self.sent_bytes - self.probed_bytes;
        let is_due = unprobed_bytes >= self.window_bytes / PROBES_PER_WINDOW
            || self.is_draining(now_us) && (queued_bytes == 0 || unprobed_bytes > 0);
        let recipients = if now_us >= self.next_broadcast_us && !self.contacted_peers.is_empty() {
            self.next_broadcast_us = now_us + BROADCAST_INTERVAL_US;
            self.paths
                .retain(|_, path| now_us < path.last_echo_us + PATH_LIFETIME_US);
            Vec::from_iter(std::mem::take(&mut self.contacted_peers))
        } else if is_due {
            let mut peers = Vec::from_iter(self.list_responsive_peers(now_us));
            peers.sort_by_key(|peer| self.paths[peer].round_trip_us.median);
            peers.truncate(PROBED_PEER_COUNT);
            peers
        } else {
            return None;
        };
        if queued_bytes == 0 {
            self.last_unloaded_probe_us = now_us;
        }
        self.probed_bytes = self.sent_bytes;
        let probe = Probe {
            sent_us: now_us,
            sent_bytes: self.sent_bytes,
            queued_bytes,
        };
        Some((probe, recipients))
    }

    pub fn handle_echo(&mut self, now_us: u64, echo: &Echo) {
        let probe = echo.probe;
        let byte_count =
            probe.sent_bytes.clamp(self.released_bytes, self.sent_bytes) - self.released_bytes;
        self.released_bytes += byte_count;
        let one_way_delay_us = echo.received_us.wrapping_sub(probe.sent_us) as i64;
        if probe.queued_bytes == 0 {
            let path = self.paths.entry(echo.peer).or_default();
            let previous = path.last_unloaded_probe.replace(probe);
            let max_delay_us =
                match previous.filter(|previous| previous.sent_bytes != probe.sent_bytes) {
                    Some(previous) => (path.one_way_delay_us.median).saturating_add_unsigned(
                        probe.sent_us.saturating_sub(previous.sent_us) / MAX_DRIFT_DIVISOR,
                    ),
                    None => i64::MAX,
                };
            path.one_way_delay_us
                .add_sample(one_way_delay_us.min(max_delay_us));
            path.round_trip_us
                .add_sample(now_us.saturating_sub(probe.sent_us) as i64);
        }
        let Some(path) = self.paths.get_mut(&echo.peer) else {
            return;
        };
        path.last_echo_us = now_us;
        // A window that is mostly unused says nothing about the link.
        if probe.queued_bytes < self.window_bytes / 2 {
            return;
        }
        let queueing_us = one_way_delay_us.wrapping_sub(path.one_way_delay_us.median);
        let target_us = (TARGET_ROUND_TRIP_COUNT * path.round_trip_us.median)
            .clamp(MIN_TARGET_DELAY_US, MAX_TARGET_DELAY_US);
        let error = (1.0 - queueing_us as f64 / target_us as f64).clamp(-1.0, 1.0);
        let change = WINDOW_GAIN * error * byte_count.min(self.window_bytes) as f64;
        self.window_bytes = self
            .window_bytes
            .saturating_add_signed(change as i64)
            .clamp(MIN_WINDOW_BYTES, self.max_window_bytes);
    }

    fn get_queued_bytes(&self) -> u64 {
        self.sent_bytes - self.released_bytes
    }

    fn is_draining(&self, now_us: u64) -> bool {
        now_us >= self.last_unloaded_probe_us + MAX_BASELINE_AGE_US
    }

    fn list_responsive_peers(&self, now_us: u64) -> impl Iterator<Item = NodeId> {
        self.paths
            .iter()
            .filter(move |(_, path)| now_us < path.last_echo_us + ECHO_TIMEOUT_US)
            .map(|(&peer, _)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = 2;
    const STEP_US: u64 = 50;
    const TURN_BYTES: u64 = 256 << 10;
    const SECOND_US: u64 = 1_000_000;

    /// A first-in, first-out link to one peer, whose clock is ahead and runs 100 ppm faster.
    struct SimulatedLink {
        window: LinkWindow,
        bytes_per_us: u64,
        round_trip_us: u64,
        is_peer_silent: bool,
        now_us: u64,
        /// When the last queued byte leaves.
        idle_us: u64,
        echoes: VecDeque<(u64, Echo)>,
    }

    impl SimulatedLink {
        fn new(bytes_per_us: u64, round_trip_us: u64) -> Self {
            let mut link = Self {
                window: LinkWindow::new(64 << 20),
                bytes_per_us,
                round_trip_us,
                is_peer_silent: false,
                now_us: 0,
                idle_us: 0,
                echoes: VecDeque::new(),
            };
            link.advance_time(SECOND_US);
            link
        }

        fn advance_time(&mut self, duration_us: u64) {
            for _ in 0..duration_us / STEP_US {
                self.window.record_contact(PEER);
                if let Some((probe, peers)) = self.window.poll_probe(self.now_us)
                    && peers == [PEER]
                    && !self.is_peer_silent
                {
                    let arrival_us = self.idle_us + self.round_trip_us / 2;
                    let echo = Echo {
                        peer: PEER,
                        probe,
                        received_us: (1 << 50) + arrival_us + arrival_us / 10_000,
                    };
                    self.echoes
                        .push_back((self.idle_us + self.round_trip_us, echo));
                }
                self.now_us += STEP_US;
                self.idle_us = self.idle_us.max(self.now_us);
                while let Some((_, echo)) = self
                    .echoes
                    .pop_front_if(|(time_us, _)| *time_us <= self.now_us)
                {
                    self.window.handle_echo(self.now_us, &echo);
                }
            }
        }

        /// Sends whatever the window allows. Returns the link's utilization and its longest queue.
        fn send_downloads(&mut self, duration_us: u64) -> (f64, u64) {
            let (mut busy_us, mut max_queue_us) = (0, 0);
            for _ in 0..duration_us / STEP_US {
                if self.window.get_available_bytes(self.now_us) > 0 {
                    self.window.record_sent_bytes(TURN_BYTES as usize);
                    self.idle_us += TURN_BYTES / self.bytes_per_us;
                    busy_us += TURN_BYTES / self.bytes_per_us;
                }
                max_queue_us = max_queue_us.max(self.idle_us - self.now_us);
                self.advance_time(STEP_US);
            }
            (busy_us as f64 / duration_us as f64, max_queue_us)
        }

        fn assert_steady_state(&mut self, queue_limit_us: u64) {
            self.send_downloads(2 * SECOND_US);
            let (utilization, max_queue_us) = self.send_downloads(60 * SECOND_US);
            assert!(utilization > 0.95, "utilization is {utilization}");
            assert!(
                max_queue_us < queue_limit_us,
                "the queue reached {max_queue_us} us"
            );
        }
    }

    #[test]
    fn links_are_full_and_their_queues_short() {
        SimulatedLink::new(1250, 200).assert_steady_state(3000);
        SimulatedLink::new(600, 2000).assert_steady_state(9000);
        SimulatedLink::new(125, 200).assert_steady_state(11_000);
        SimulatedLink::new(1250, 30_000).assert_steady_state(40_000);
    }

    #[test]
    fn a_standing_queue_does_not_become_the_unloaded_delay() {
        let mut link = SimulatedLink::new(1250, 200);
        link.send_downloads(SECOND_US);
        link.round_trip_us += 60_000;
        link.send_downloads(15 * SECOND_US);
        assert_eq!(link.window.window_bytes, MIN_WINDOW_BYTES);
        link.advance_time(2 * SECOND_US);
        link.send_downloads(5 * SECOND_US);
        assert!(link.window.window_bytes > 8 * MIN_WINDOW_BYTES);
    }

    #[test]
    fn window_follows_a_link_that_slows_down() {
        let mut link = SimulatedLink::new(3000, 1000);
        link.assert_steady_state(5000);
        link.bytes_per_us = 400;
        link.assert_steady_state(5000);
    }

    #[test]
    fn pacing_is_suspended_while_no_peer_answers() {
        let mut link = SimulatedLink::new(1250, 200);
        link.send_downloads(SECOND_US);
        link.is_peer_silent = true;
        link.advance_time(SECOND_US);
        assert_eq!(link.window.get_available_bytes(link.now_us), usize::MAX);
        link.is_peer_silent = false;
        link.advance_time(2 * BROADCAST_INTERVAL_US);
        link.assert_steady_state(3000);
    }
}
