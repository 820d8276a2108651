//! Real caches on virtual time, with their connections and their faults.
//!
//! A cache's link to other caches is one first-in, first-out queue. Its replicas are on its machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cdg_cache::{Cache, CacheConfig, CacheMetrics, CacheOutput, TICK_INTERVAL_MS};
use cdg_host::ConnectionId;
use cdg_wire::cache_frame::{CACHE_SCHEME, CacheDecoder, CacheFrame};

use super::scheduler::{CacheEvent, End, Event, Scheduler, SocketEvent};

const LOCAL_DELAY: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CacheCondition {
    #[default]
    Healthy,
    /// The process has ended, and its machine refuses connections. It starts again empty.
    Dead,
    Paused,
    /// Everything that it sends shares this many bytes a second.
    Slow(u64),
    /// Changes a byte of each block.
    Corrupting,
    /// Sends heartbeats all the time, and no blocks.
    Withholding,
}

#[derive(Clone, Copy, Debug)]
pub struct CacheOptions {
    pub cache_count: usize,
    pub max_bytes: usize,
    pub link_bytes_per_second: u64,
    pub one_way_delay: Duration,
}

impl Default for CacheOptions {
    fn default() -> Self {
        Self {
            cache_count: 0,
            max_bytes: 1 << 30,
            link_bytes_per_second: 300_000_000,
            one_way_delay: Duration::from_millis(1),
        }
    }
}

struct Socket {
    remote: End,
    decoder: CacheDecoder,
    /// When the last event that this end has sent arrives.
    arrival_time: Duration,
}

struct Machine {
    cache: Cache,
    process_number: u64,
    condition: CacheCondition,
    /// What has arrived during a pause.
    deferred_events: Vec<(End, SocketEvent)>,
    link_idle_time: Duration,
}

pub(super) struct Caches {
    options: CacheOptions,
    machines: Vec<Machine>,
    sockets: BTreeMap<End, Socket>,
    /// The last metrics of each process that has ended.
    final_metrics: Vec<CacheMetrics>,
}

pub fn get_cache_address(index: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], 1 + index as u16))
}

fn create_cache(options: CacheOptions, index: usize) -> Cache {
    let networks = ["10.0.0.0/24".parse().expect("the network is valid")];
    Cache::new(CacheConfig::new(
        get_cache_address(index),
        &networks,
        options.max_bytes,
        0,
    ))
}

impl Caches {
    pub fn new(scheduler: &mut Scheduler, options: CacheOptions) -> Self {
        let machines = (0..options.cache_count).map(|index| {
            scheduler.schedule_event(Duration::ZERO, Event::Cache(CacheEvent::Tick(index)));
            Machine {
                cache: create_cache(options, index),
                process_number: 0,
                condition: CacheCondition::Healthy,
                deferred_events: Vec::new(),
                link_idle_time: Duration::ZERO,
            }
        });
        Self {
            options,
            machines: machines.collect(),
            sockets: BTreeMap::new(),
            final_metrics: Vec::new(),
        }
    }

    pub fn list_metrics(&self) -> Vec<CacheMetrics> {
        let current = self
            .machines
            .iter()
            .map(|machine| machine.cache.get_metrics());
        current.chain(self.final_metrics.iter().cloned()).collect()
    }

    fn list_ends(&self, index: usize) -> Vec<End> {
        let ends = End::Cache(index, 0, 0)..End::Cache(index + 1, 0, 0);
        self.sockets.range(ends).map(|(&end, _)| end).collect()
    }

    pub fn set_condition(
        &mut self,
        scheduler: &mut Scheduler,
        index: usize,
        condition: CacheCondition,
    ) {
        let machine = &mut self.machines[index];
        (machine.condition, machine.link_idle_time) = (condition, Duration::ZERO);
        if condition == CacheCondition::Dead {
            let cache = std::mem::replace(&mut machine.cache, create_cache(self.options, index));
            self.final_metrics.push(cache.get_metrics());
            machine.process_number += 1;
            for end in self.list_ends(index) {
                self.send_event(scheduler, end, SocketEvent::Closed);
            }
        }
        for (end, event) in std::mem::take(&mut self.machines[index].deferred_events) {
            self.handle_event(scheduler, CacheEvent::Socket(end, event));
        }
        self.run_outputs(scheduler, index);
    }

    /// Returns the new connection, unless `address` is not that of a cache.
    pub fn open_connection(
        &mut self,
        scheduler: &mut Scheduler,
        address: &str,
    ) -> Option<ConnectionId> {
        let address = address.strip_prefix(CACHE_SCHEME)?.parse().ok()?;
        let connection = scheduler.allocate_id();
        self.connect_end(scheduler, End::Replica(connection), address);
        Some(connection)
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.sockets.contains_key(&End::Replica(connection))
    }

    /// Drops all later traffic of a replica's connection, without notifying either end.
    pub fn cut_connection(&mut self, connection: ConnectionId) {
        if let Some(socket) = self.sockets.remove(&End::Replica(connection)) {
            self.sockets.remove(&socket.remote);
        }
    }

    fn connect_end(&mut self, scheduler: &mut Scheduler, end: End, address: SocketAddr) {
        let index = usize::from(address.port() - 1);
        let machine = &mut self.machines[index];
        let connection =
            (machine.condition != CacheCondition::Dead).then(|| machine.cache.accept_connection());
        let Some(Some(connection)) = connection else {
            return scheduler.schedule_event(LOCAL_DELAY, create_event(end, SocketEvent::Closed));
        };
        let accepted = End::Cache(index, machine.process_number, connection);
        for (local, remote) in [(end, accepted), (accepted, end)] {
            let socket = Socket {
                remote,
                decoder: CacheDecoder::default(),
                arrival_time: Duration::ZERO,
            };
            self.sockets.insert(local, socket);
        }
        self.send_event(scheduler, accepted, SocketEvent::Connected);
        self.run_outputs(scheduler, index);
    }

    /// Sends `event` from `end` to the other end of its connection.
    pub fn send_event(&mut self, scheduler: &mut Scheduler, end: End, event: SocketEvent) {
        let Some(socket) = self.sockets.get_mut(&end) else {
            return;
        };
        let mut arrival_time = scheduler.now + LOCAL_DELAY;
        if let End::Cache(index, ..) = end {
            let machine = &mut self.machines[index];
            let bytes_per_second = match (machine.condition, socket.remote) {
                (CacheCondition::Slow(bytes_per_second), _) => Some(bytes_per_second),
                (_, End::Cache(..)) => Some(self.options.link_bytes_per_second),
                (_, End::Replica(_)) => None,
            };
            if let Some(bytes_per_second) = bytes_per_second {
                let duration = Duration::from_nanos(
                    event.get_byte_count() as u64 * 1_000_000_000 / bytes_per_second,
                );
                machine.link_idle_time = machine.link_idle_time.max(scheduler.now) + duration;
                arrival_time = machine.link_idle_time + self.options.one_way_delay;
            }
        }
        socket.arrival_time = socket.arrival_time.max(arrival_time);
        let is_closed = matches!(event, SocketEvent::Closed);
        scheduler.schedule_event(
            socket.arrival_time - scheduler.now,
            create_event(socket.remote, event),
        );
        if is_closed {
            self.sockets.remove(&end);
        }
    }

    pub fn handle_event(&mut self, scheduler: &mut Scheduler, event: CacheEvent) {
        let index = match event {
            CacheEvent::Tick(index) => {
                scheduler
                    .schedule_event(Duration::from_millis(TICK_INTERVAL_MS), Event::Cache(event));
                let machine = &mut self.machines[index];
                if machine.condition != CacheCondition::Paused {
                    machine.cache.handle_tick(scheduler.now.as_millis() as u64);
                }
                if machine.condition == CacheCondition::Withholding {
                    for end in self.list_ends(index) {
                        let bytes = encode_frame(CacheFrame::Heartbeat, CacheCondition::Healthy);
                        self.send_event(scheduler, end, SocketEvent::Data(bytes));
                    }
                }
                index
            }
            CacheEvent::Socket(End::Replica(_), _) => unreachable!("a replica gets client events"),
            CacheEvent::Socket(end @ End::Cache(index, process_number, connection), event) => {
                let machine = &mut self.machines[index];
                match (event, self.sockets.get_mut(&end)) {
                    _ if process_number != machine.process_number => {}
                    (event, _) if machine.condition == CacheCondition::Paused => {
                        machine.deferred_events.push((end, event))
                    }
                    (SocketEvent::Closed, _) => machine.cache.handle_closed(connection),
                    (SocketEvent::Data(bytes), Some(socket)) => {
                        let mut input = &bytes[..];
                        while let Some(result) = socket.decoder.decode_frame(&mut input).transpose()
                        {
                            let Ok(frame) = result else {
                                machine.cache.handle_closed(connection);
                                break;
                            };
                            machine.cache.handle_frame(connection, frame);
                        }
                    }
                    (SocketEvent::Connected | SocketEvent::Data(_), _) => {}
                }
                index
            }
        };
        self.run_outputs(scheduler, index);
    }

    fn run_outputs(&mut self, scheduler: &mut Scheduler, index: usize) {
        let Machine {
            process_number,
            condition,
            ..
        } = self.machines[index];
        let get_end = |connection| End::Cache(index, process_number, connection);
        while condition != CacheCondition::Paused
            && let Some(output) = self.machines[index].cache.poll_output()
        {
            match output {
                CacheOutput::Connect {
                    connection,
                    address,
                } => self.connect_end(scheduler, get_end(connection), address),
                CacheOutput::Close { connection } => {
                    self.send_event(scheduler, get_end(connection), SocketEvent::Closed)
                }
                CacheOutput::Wake { connection } => {
                    while let Some(frame) = self.machines[index].cache.poll_frame(connection) {
                        let event = SocketEvent::Data(encode_frame(frame, condition));
                        self.send_event(scheduler, get_end(connection), event);
                    }
                }
            }
        }
    }
}

fn encode_frame(frame: CacheFrame, condition: CacheCondition) -> Vec<u8> {
    let (is_block, mut bytes) = (matches!(frame, CacheFrame::Block(_)), Vec::new());
    match condition {
        CacheCondition::Withholding if is_block => CacheFrame::Heartbeat.encode(&mut bytes),
        _ => frame.encode(&mut bytes),
    }
    if is_block && condition == CacheCondition::Corrupting {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
    }
    bytes
}

fn create_event(end: End, event: SocketEvent) -> Event {
    match end {
        End::Replica(connection) => Event::Client { connection, event },
        End::Cache(..) => Event::Cache(CacheEvent::Socket(end, event)),
    }
}
