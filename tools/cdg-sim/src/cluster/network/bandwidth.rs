//! Node links of a limited rate, shared by TCP connections.
//!
//! Each direction of a node's link is one first-in, first-out queue. A connection has at most its
//! congestion window in flight, and its TCP acknowledgements wait in the queue of the other
//! direction. So many downloads lengthen every round trip, and slow the few replication connections.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_node::NodeId;
use cdg_replication::Lane;

use crate::cluster::scheduler::{Event, Scheduler};

const SEGMENT_BYTES: usize = 32 << 10;
const CLIENT_WINDOW_BYTES: usize = 256 << 10;
const PEER_WINDOW_BYTES: usize = 3 << 19;

/// One direction of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Upload(NodeId, ConnectionId),
    Download(NodeId, ConnectionId),
    Peer {
        sender: NodeId,
        receiver: NodeId,
        lane: Lane,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Ingress(NodeId),
    Egress(NodeId),
}

impl Flow {
    /// Returns the queue of the data, the queue of the acknowledgements, and the congestion window.
    fn get_path(self) -> (Queue, Queue, usize) {
        match self {
            Self::Upload(node, _) => (
                Queue::Ingress(node),
                Queue::Egress(node),
                CLIENT_WINDOW_BYTES,
            ),
            Self::Download(node, _) => (
                Queue::Egress(node),
                Queue::Ingress(node),
                CLIENT_WINDOW_BYTES,
            ),
            Self::Peer {
                sender, receiver, ..
            } => (
                Queue::Egress(sender),
                Queue::Egress(receiver),
                PEER_WINDOW_BYTES,
            ),
        }
    }
}

#[derive(Default)]
struct FlowState {
    /// Each event with the number of its bytes that are not sent yet.
    unsent: VecDeque<(usize, Event)>,
    /// Each segment's size, with the arrival time of its acknowledgement.
    in_flight: VecDeque<(usize, Duration)>,
    in_flight_bytes: usize,
    last_write_time: Option<Duration>,
}

pub(super) struct Bandwidth {
    bytes_per_second: u64,
    /// The nodes whose outgoing link has another rate.
    pub egress_rates: BTreeMap<NodeId, u64>,
    /// The nodes that receive from their peers with a smaller congestion window.
    pub peer_window_bytes: BTreeMap<NodeId, usize>,
    one_way_delay: Duration,
    flows: BTreeMap<Flow, FlowState>,
    /// The time at which each queue is empty.
    idle_times: BTreeMap<Queue, Duration>,
    /// The writes between each node and clients. The events of one flow and instant share one.
    pub client_write_counts: BTreeMap<NodeId, u64>,
}

impl Bandwidth {
    #[cfg(test)]
    pub fn new(bytes_per_second: u64, one_way_delay: Duration) -> Self {
        Self {
            bytes_per_second,
            egress_rates: BTreeMap::new(),
            peer_window_bytes: BTreeMap::new(),
            one_way_delay,
            flows: BTreeMap::new(),
            idle_times: BTreeMap::new(),
            client_write_counts: BTreeMap::new(),
        }
    }

    /// Delivers `event` once `byte_count` bytes have followed the earlier events of `flow`.
    pub fn send_event(
        &mut self,
        scheduler: &mut Scheduler,
        flow: Flow,
        byte_count: usize,
        event: Event,
    ) {
        let state = self.flows.entry(flow).or_default();
        state.unsent.push_back((byte_count, event));
        let is_new_write = state.last_write_time.replace(scheduler.now) != Some(scheduler.now);
        if let Flow::Upload(node, _) | Flow::Download(node, _) = flow {
            *self.client_write_counts.entry(node).or_default() += u64::from(is_new_write);
        }
        while self.send_segment(scheduler, flow) {}
    }

    /// Sends what acknowledgements have allowed. Call it several times in a round trip.
    #[cfg(test)]
    pub fn advance(&mut self, scheduler: &mut Scheduler) {
        self.flows.retain(|_, state| {
            while let Some((byte_count, _)) = state
                .in_flight
                .pop_front_if(|(_, time)| *time <= scheduler.now)
            {
                state.in_flight_bytes -= byte_count;
            }
            !(state.unsent.is_empty() && state.in_flight.is_empty())
        });
        let mut flows = Vec::from_iter(self.flows.keys().copied());
        while !flows.is_empty() {
            flows.retain(|&flow| self.send_segment(scheduler, flow));
        }
    }

    /// Returns whether `flow` had a segment to send, and the window for it.
    fn send_segment(&mut self, scheduler: &mut Scheduler, flow: Flow) -> bool {
        let (queue, reverse_queue, mut window_bytes) = flow.get_path();
        if let Flow::Peer { receiver, .. } = flow {
            window_bytes = *self
                .peer_window_bytes
                .get(&receiver)
                .unwrap_or(&window_bytes);
        }
        let state = self.flows.entry(flow).or_default();
        let Some((unsent_bytes, _)) = state
            .unsent
            .front_mut()
            .filter(|_| state.in_flight_bytes < window_bytes)
        else {
            return false;
        };
        let (now, byte_count) = (scheduler.now, SEGMENT_BYTES.min(*unsent_bytes));
        *unsent_bytes -= byte_count;
        let reverse_delay = self
            .idle_times
            .entry(reverse_queue)
            .or_default()
            .saturating_sub(now);
        let rate = match queue {
            Queue::Egress(node) => self.egress_rates.get(&node),
            Queue::Ingress(_) => None,
        };
        let bytes_per_second = *rate.unwrap_or(&self.bytes_per_second);
        let idle_time = self.idle_times.entry(queue).or_default();
        *idle_time = now.max(*idle_time)
            + Duration::from_nanos(byte_count as u64 * 1_000_000_000 / bytes_per_second);
        let arrival_time = *idle_time + self.one_way_delay;
        state.in_flight.push_back((
            byte_count,
            arrival_time + reverse_delay + self.one_way_delay,
        ));
        state.in_flight_bytes += byte_count;
        if let Some((_, event)) = state
            .unsent
            .pop_front_if(|(unsent_bytes, _)| *unsent_bytes == 0)
        {
            scheduler.schedule_event(arrival_time - now, event);
        }
        true
    }
}
