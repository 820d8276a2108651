//! Links between nodes, and client connections.
//!
//! Peer packets are datagrams that can be lost, duplicated, reordered and delivered to a later
//! process, which is harsher than the real transport. Client connections are ordered streams.

mod bandwidth;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::ConnectionId;
use cdg_node::NodeId;
use cdg_replication::Lane;
use rand::Rng;

use self::bandwidth::{Bandwidth, Flow};
use super::scheduler::{Event, Input, Scheduler, SocketEvent};

/// Longer than an election and a restart.
const MAX_LONG_DELAY: Duration = Duration::from_secs(8);

/// The state of one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    #[default]
    Open,
    /// Drops packets silently.
    Cut,
    /// Captures packets instead of delivering them.
    Captured,
    /// Delivers packets and captures a copy.
    Mirrored,
}

/// The probabilities that apply to each peer packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketFaults {
    pub loss: f64,
    pub duplication: f64,
    pub long_delay: f64,
}

struct Connection {
    node: NodeId,
    process_id: u64,
    /// When the last event in either direction arrives.
    arrival_time: Duration,
}

#[derive(Default)]
pub(super) struct Network {
    pub max_latency: Duration,
    pub packet_faults: PacketFaults,
    /// Keyed by (sender, receiver). A missing link is open.
    pub links: BTreeMap<(NodeId, NodeId), LinkState>,
    /// If it is set, it replaces the random delays and the packet faults.
    bandwidth: Option<Bandwidth>,
    captured_packets: Vec<Event>,
    connections: BTreeMap<ConnectionId, Connection>,
}

impl Network {
    pub fn new(max_latency: Duration) -> Self {
        Self {
            max_latency,
            ..Self::default()
        }
    }

    pub fn get_link(&self, sender: NodeId, receiver: NodeId) -> LinkState {
        self.links
            .get(&(sender, receiver))
            .copied()
            .unwrap_or_default()
    }

    pub fn send_packet(
        &mut self,
        scheduler: &mut Scheduler,
        sender: NodeId,
        receiver: NodeId,
        lane: Lane,
        packet: &Bytes,
    ) {
        let create_event = || Event::Packet {
            sender,
            receiver,
            packet: packet.clone(),
        };
        let (link, faults) = (self.get_link(sender, receiver), self.packet_faults);
        if matches!(link, LinkState::Captured | LinkState::Mirrored) {
            self.captured_packets.push(create_event());
        }
        if matches!(link, LinkState::Cut | LinkState::Captured)
            || scheduler.random.random_bool(faults.loss)
        {
            return;
        }
        if let Some(bandwidth) = &mut self.bandwidth {
            let flow = Flow::Peer {
                sender,
                receiver,
                lane,
            };
            return bandwidth.send_event(scheduler, flow, packet.len(), create_event());
        }
        for _ in 0..=u8::from(scheduler.random.random_bool(faults.duplication)) {
            let is_delayed = scheduler.random.random_bool(faults.long_delay);
            let delay = scheduler.draw_delay(if is_delayed {
                MAX_LONG_DELAY
            } else {
                self.max_latency
            });
            scheduler.schedule_event(delay, create_event());
        }
    }

    /// Delivers `event` at most once, as a connection between two nodes does.
    pub fn send_event(
        &mut self,
        scheduler: &mut Scheduler,
        sender: NodeId,
        receiver: NodeId,
        event: Event,
    ) {
        if self.get_link(sender, receiver) != LinkState::Open {
            return;
        }
        if let Some(bandwidth) = &mut self.bandwidth {
            let flow = Flow::Peer {
                sender,
                receiver,
                lane: Lane::Log,
            };
            return bandwidth.send_event(scheduler, flow, 0, event);
        }
        let delay = scheduler.draw_delay(self.max_latency);
        scheduler.schedule_event(delay, event);
    }

    pub fn deliver_captured_packets(&mut self, scheduler: &mut Scheduler) {
        for event in self.captured_packets.drain(..) {
            scheduler.schedule_event(Duration::ZERO, event);
        }
    }

    pub fn add_connection(&mut self, id: ConnectionId, node: NodeId, process_id: u64) {
        self.connections.insert(
            id,
            Connection {
                node,
                process_id,
                arrival_time: Duration::ZERO,
            },
        );
    }

    /// Drops all later traffic of the connection, without notifying either end.
    pub fn cut_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    pub fn send_to_node(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        event: SocketEvent,
    ) {
        if let Some(&Connection {
            node, process_id, ..
        }) = self.connections.get(&id)
        {
            let (byte_count, input) = (event.get_byte_count(), Input::Socket(id, event));
            let event = Event::Input {
                node,
                process_id,
                input,
            };
            self.send_stream_event(scheduler, id, Flow::Upload(node, id), byte_count, event);
        }
    }

    pub fn send_to_client(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        event: SocketEvent,
    ) {
        if let Some(&Connection { node, .. }) = self.connections.get(&id) {
            let byte_count = event.get_byte_count();
            let event = Event::Client {
                connection: id,
                event,
            };
            self.send_stream_event(scheduler, id, Flow::Download(node, id), byte_count, event);
        }
    }

    fn send_stream_event(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        flow: Flow,
        byte_count: usize,
        event: Event,
    ) {
        if let Some(bandwidth) = &mut self.bandwidth {
            bandwidth.send_event(scheduler, flow, byte_count, event);
        } else if let Some(connection) = self.connections.get_mut(&id) {
            let arrival_time = scheduler.now + scheduler.draw_delay(self.max_latency);
            connection.arrival_time = connection.arrival_time.max(arrival_time);
            scheduler.schedule_event(connection.arrival_time - scheduler.now, event);
        }
    }
}

#[cfg(test)]
mod slow_links;
#[cfg(test)]
mod storms;
