//! Virtual time, the event queue and the single source of randomness.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::ConnectionId;
use cdg_node::{Echo, JobKind, JobResult, NodeId, Probe, ShardRequest};
use cdg_wire::{Refusal, Request, Response};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub(super) enum Event {
    /// Reaches whichever process runs on `receiver` when it arrives.
    Packet {
        sender: NodeId,
        receiver: NodeId,
        packet: Bytes,
    },
    /// Reaches whichever process runs on `receiver` when it arrives.
    Forward {
        receiver: NodeId,
        origin: ForwardOrigin,
        request: Request,
    },
    /// Is echoed by whichever process runs on `receiver`, to the process `process_id` of `sender`.
    Probe {
        sender: NodeId,
        process_id: u64,
        receiver: NodeId,
        probe: Probe,
    },
    /// Is dropped when the process `process_id` has ended.
    Input {
        node: NodeId,
        process_id: u64,
        input: Input,
    },
    /// The service manager starts a node again that has exited with an error.
    Restart {
        node: NodeId,
    },
    Client {
        connection: ConnectionId,
        event: SocketEvent,
    },
    Cache(CacheEvent),
}

/// One end of a connection to a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    Replica(ConnectionId),
    /// The index of a cache, the number of its process, and that one's ID of the connection.
    Cache(usize, u64, cdg_cache::ConnectionId),
}

pub(super) enum CacheEvent {
    Tick(usize),
    Socket(End, SocketEvent),
}

pub(super) enum Input {
    Timer,
    /// Ends a batch of inputs.
    Advance,
    Packet(Bytes),
    Echo(Echo),
    PeerDisconnected(NodeId),
    RunJob(JobKind),
    JobFinished(JobResult),
    Request(u64, ShardRequest),
    Forward(ForwardOrigin, Request),
    ForwardResult(u64, Result<Response, Refusal>),
    Socket(ConnectionId, SocketEvent),
}

/// The process that has forwarded a request, and its ID for that request.
#[derive(Clone, Copy)]
pub(super) struct ForwardOrigin {
    pub node: NodeId,
    pub process_id: u64,
    pub id: u64,
}

pub(super) struct Scheduler {
    pub random: StdRng,
    pub now: Duration,
    /// Keyed by time, then by insertion order.
    events: BTreeMap<(Duration, u64), Box<Event>>,
    last_id: u64,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            events: BTreeMap::new(),
            last_id: 0,
        }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns a delay of up to `max_delay`. Short delays are more frequent than long ones.
    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        let bound = self.random.random_range(0..=max_delay.as_micros() as u64);
        Duration::from_micros(1 + self.random.random_range(0..=bound))
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        let key = (self.now + delay, self.allocate_id());
        self.events.insert(key, Box::new(event));
    }

    /// Advances to the next event, or to `deadline` when there is none before it.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<Event> {
        let entry = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= deadline);
        self.now = entry
            .as_ref()
            .map_or(deadline.max(self.now), |entry| entry.key().0);
        Some(*entry?.remove())
    }
}

#[derive(Debug, Hash)]
pub enum SocketEvent {
    Connected,
    Data(Vec<u8>),
    Closed,
}

impl SocketEvent {
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Data(bytes) => bytes.len(),
            Self::Connected | Self::Closed => 0,
        }
    }
}
