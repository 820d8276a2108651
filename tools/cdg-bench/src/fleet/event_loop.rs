//! Drives the sockets and timers of many sync clients on one operating system thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cdg_client::sync::{Network, ServerConfig, SocketEvent};
use cdg_protocol::client::{ClientOutput, SocketId, SyncError};
use rustc_hash::FxHashMap;

use super::replica::FleetReplica;
use crate::target::STEP_TIMEOUT;

/// Syncs in progress at once on one event loop, which keeps the nodes' accept queues short.
pub const MAX_PENDING_SYNC_COUNT: usize = 64;
pub const IDLE_TIMEOUT: Duration = Duration::from_millis(10);

/// A socket's ID in the network is the replica's index followed by this many bits of its own ID.
const SOCKET_ID_BITS: u32 = 24;

struct Connection<'a> {
    replica: FleetReplica<'a>,
    /// The earliest of its entries in `timers`.
    timer_ms: Option<u64>,
    dialed_sockets: Vec<SocketId>,
}

pub struct EventLoop<'a> {
    network: Network,
    origin: Instant,
    connections: FxHashMap<usize, Box<Connection<'a>>>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    /// Replicas whose sync has finished since the caller last cleared this list.
    pub synced: Vec<usize>,
    /// A sync that is still running at this time fails with its last error.
    pub sync_deadline: Option<Instant>,
    pub dial_count: u64,
}

impl<'a> EventLoop<'a> {
    pub fn new(config: &ServerConfig) -> Result<Self> {
        Ok(Self {
            network: Network::new(config.clone())?,
            origin: Instant::now(),
            connections: FxHashMap::default(),
            timers: BinaryHeap::new(),
            synced: Vec::new(),
            sync_deadline: None,
            dial_count: 0,
        })
    }

    pub fn add_replica(&mut self, index: usize, replica: FleetReplica<'a>) {
        self.connections.insert(
            index,
            Box::new(Connection {
                replica,
                timer_ms: None,
                dialed_sockets: Vec::new(),
            }),
        );
    }

    pub fn get_replica(&mut self, index: usize) -> &mut FleetReplica<'a> {
        &mut self
            .connections
            .get_mut(&index)
            .expect("the replica was added")
            .replica
    }

    pub fn remove_replica(&mut self, index: usize) -> FleetReplica<'a> {
        let connection = self
            .connections
            .remove(&index)
            .expect("the replica was added");
        for socket in connection.dialed_sockets {
            self.network.close(socket);
        }
        connection.replica
    }

    fn get_time_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    pub fn start_sync(&mut self, index: usize) -> Result<()> {
        let now_ms = self.get_time_ms();
        let timeout = self
            .sync_deadline
            .map_or(STEP_TIMEOUT, |deadline| deadline - Instant::now());
        self.get_replica(index)
            .client
            .start_sync(now_ms, timeout.as_millis() as u64);
        self.advance_client(index)
    }

    /// Syncs each replica of `indexes` once, a few at a time.
    pub fn sync_replicas(
        &mut self,
        indexes: &[usize],
        visit: &mut impl FnMut(usize, &mut FleetReplica<'a>),
    ) -> Result<()> {
        self.synced.clear();
        let mut started_count = 0;
        while self.synced.len() < indexes.len() {
            while started_count
                < indexes
                    .len()
                    .min(self.synced.len() + MAX_PENDING_SYNC_COUNT)
            {
                self.get_replica(indexes[started_count])
                    .client
                    .set_live(true);
                self.start_sync(indexes[started_count])?;
                started_count += 1;
            }
            self.process_events(IDLE_TIMEOUT, visit)?;
        }
        Ok(())
    }

    /// Waits up to `timeout` for sockets, then calls `visit` for each replica that was advanced.
    pub fn process_events(
        &mut self,
        timeout: Duration,
        visit: &mut impl FnMut(usize, &mut FleetReplica<'a>),
    ) -> Result<()> {
        let mut ready = Vec::new();
        self.network.poll_events(Some(timeout), |id, event| {
            let (index, socket) = ((id >> SOCKET_ID_BITS) as usize, id % (1 << SOCKET_ID_BITS));
            let connection = self.connections.get_mut(&index);
            let client = &mut connection
                .expect("a removed replica has no socket")
                .replica
                .client;
            match event {
                SocketEvent::Connected => client.handle_connected(socket),
                SocketEvent::Received(bytes) => client.handle_bytes(socket, bytes),
                SocketEvent::Closed(error) => client.handle_closed(socket, error),
            }
            ready.push(index);
        });
        ready.dedup();
        for index in ready {
            self.advance_client(index)?;
            visit(index, self.get_replica(index));
        }
        let now_ms = self.get_time_ms();
        while let Some(&Reverse((time_ms, index))) =
            self.timers.peek().filter(|timer| timer.0.0 < now_ms)
        {
            self.timers.pop();
            let connection = self.connections.get_mut(&index);
            if connection
                .and_then(|connection| connection.timer_ms.take_if(|timer_ms| *timer_ms == time_ms))
                .is_some()
            {
                self.advance_client(index)?;
                visit(index, self.get_replica(index));
            }
        }
        Ok(())
    }

    /// Runs a client until it has no output. Any error but an unavailable node fails the benchmark.
    pub fn advance_client(&mut self, index: usize) -> Result<()> {
        let now_ms = self.get_time_ms();
        let connection = self
            .connections
            .get_mut(&index)
            .expect("the replica was added");
        let Connection {
            replica: FleetReplica { client, store, .. },
            timer_ms,
            dialed_sockets,
        } = &mut **connection;
        let to_network_id = |socket| (index as SocketId) << SOCKET_ID_BITS | socket;
        client.advance(now_ms, store);
        while let Some(output) = client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    self.dial_count += 1;
                    dialed_sockets.push(to_network_id(socket));
                    self.network.connect(to_network_id(socket), &address)?
                }
                ClientOutput::Send { socket, bytes } => {
                    self.network.send_bytes(to_network_id(socket), &bytes)
                }
                ClientOutput::Close { socket } => self.network.close(to_network_id(socket)),
                ClientOutput::SyncFinished { result, .. } => {
                    result?;
                    self.synced.push(index);
                }
            }
        }
        if let Some(deadline_ms) = client
            .get_deadline_ms()
            .map(|deadline_ms| deadline_ms.max(now_ms))
            && timer_ms.is_none_or(|timer_ms| deadline_ms < timer_ms)
        {
            *timer_ms = Some(deadline_ms);
            self.timers.push(Reverse((deadline_ms, index)));
        }
        match client.get_status().last_error {
            None | Some(SyncError::Unavailable(_)) => Ok(()),
            Some(error) => bail!("replica {index} failed: {error}"),
        }
    }
}
