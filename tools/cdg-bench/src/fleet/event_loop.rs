//! Drives the sockets and timers of many sync clients on one operating system thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use cdg_client::sync::{Network, ServerConfig, SocketEvent};
use cdg_sync::{ClientConfig, ClientOutput, SocketId, SyncClient, SyncError};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::replica::FleetReplica;
use crate::target::STEP_TIMEOUT;

/// Syncs in progress at once on one event loop, which keeps the nodes' accept queues short.
const MAX_PENDING_SYNC_COUNT: usize = 64;
pub const IDLE_TIMEOUT: Duration = Duration::from_millis(10);

/// A socket's ID in the network is the replica's key followed by this many bits of its own ID.
const SOCKET_ID_BITS: u32 = 24;
/// Live replicas have the keys from 0, and each one-shot sync has a new key from this one on.
const FIRST_ONE_SHOT_KEY: usize = 1 << 30;

struct Connection<'a> {
    client: SyncClient,
    replica: FleetReplica<'a>,
    /// The earliest of its entries in `timers`.
    timer_ms: Option<u64>,
    dialed_sockets: Vec<SocketId>,
}

pub struct EventLoop<'a> {
    config: ServerConfig,
    network: Network,
    origin: Instant,
    connections: FxHashMap<usize, Box<Connection<'a>>>,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    live_count: usize,
    /// The syncs of live replicas that are in progress.
    live_sync_count: usize,
    next_one_shot_key: usize,
    /// The replicas whose one-shot sync has finished, with their keys.
    pub finished: Vec<(usize, FleetReplica<'a>)>,
    /// A sync that is still running at this time fails with its last error.
    pub sync_deadline: Option<Instant>,
    /// The connection attempts of live replicas.
    pub dial_count: u64,
}

impl<'a> EventLoop<'a> {
    pub fn new(config: &ServerConfig) -> Result<Self> {
        Ok(Self {
            config: config.clone(),
            network: Network::new(config.clone())?,
            origin: Instant::now(),
            connections: FxHashMap::default(),
            timers: BinaryHeap::new(),
            live_count: 0,
            live_sync_count: 0,
            next_one_shot_key: FIRST_ONE_SHOT_KEY,
            finished: Vec::new(),
            sync_deadline: None,
            dial_count: 0,
        })
    }

    fn add_replica(&mut self, key: usize, mut replica: FleetReplica<'a>) {
        let config = ClientConfig::new(
            self.config.servers.clone(),
            self.config.token.clone(),
            replica.thread.clone(),
            replica.editor.random.random(),
        );
        let connection = Connection {
            client: SyncClient::new(config),
            replica,
            timer_ms: None,
            dialed_sockets: Vec::new(),
        };
        self.connections.insert(key, connection.into());
    }

    /// Adds a replica, which connects in [`Self::continue_live_syncs`].
    pub fn add_live_replica(&mut self, replica: FleetReplica<'a>) {
        self.add_replica(self.live_count, replica);
        self.live_count += 1;
    }

    fn get_connection(&mut self, key: usize) -> &mut Connection<'a> {
        self.connections
            .get_mut(&key)
            .expect("the replica was added")
    }

    pub fn get_replica(&mut self, key: usize) -> &mut FleetReplica<'a> {
        &mut self.get_connection(key).replica
    }

    pub fn remove_replica(&mut self, key: usize) -> FleetReplica<'a> {
        let mut connection = self
            .connections
            .remove(&key)
            .expect("the replica was added");
        for socket in connection.dialed_sockets {
            self.network.close(socket);
        }
        connection.replica.totals.bytes += connection.client.get_status().bytes_sent;
        connection.replica
    }

    fn get_time_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    pub fn send_upload(&mut self, key: usize, scheduled_us: u64) -> Result<()> {
        let connection = self.get_connection(key);
        connection.replica.save_upload(Some(scheduled_us))?;
        connection.client.handle_saved();
        self.advance_client(key)
    }

    fn start_sync(&mut self, key: usize) -> Result<()> {
        let now_ms = self.get_time_ms();
        let timeout = self
            .sync_deadline
            .map_or(STEP_TIMEOUT, |deadline| deadline - Instant::now());
        self.get_connection(key)
            .client
            .start_sync(now_ms, timeout.as_millis() as u64);
        self.advance_client(key)
    }

    /// Syncs `replica` over a new connection. Returns the key that it will have in `finished`.
    pub fn start_one_shot_sync(&mut self, replica: FleetReplica<'a>) -> Result<usize> {
        let key = self.next_one_shot_key;
        self.next_one_shot_key += 1;
        self.add_replica(key, replica);
        self.start_sync(key).map(|()| key)
    }

    /// Runs a one-shot sync of each of `replicas`, a few at a time, and then passes it to `finish`.
    pub fn sync_once(
        &mut self,
        replicas: impl IntoIterator<Item = Result<FleetReplica<'a>>>,
        mut finish: impl FnMut(FleetReplica<'a>),
    ) -> Result<()> {
        let (mut replicas, mut pending_count) = (replicas.into_iter(), 0);
        loop {
            for replica in replicas
                .by_ref()
                .take(MAX_PENDING_SYNC_COUNT - pending_count)
            {
                self.start_one_shot_sync(replica?)?;
                pending_count += 1;
            }
            if pending_count == 0 {
                return Ok(());
            }
            self.process_events(IDLE_TIMEOUT, &mut |_, _| {})?;
            pending_count -= self.finished.len();
            self.finished
                .drain(..)
                .for_each(|(_, replica)| finish(replica));
        }
    }

    /// Starts a sync of the live replicas from `started_count` on, a few at a time. Returns whether
    /// all have finished.
    pub fn continue_live_syncs(&mut self, started_count: &mut usize) -> Result<bool> {
        while *started_count < self.live_count && self.live_sync_count < MAX_PENDING_SYNC_COUNT {
            self.live_sync_count += 1;
            self.get_connection(*started_count).client.set_live(true);
            self.start_sync(*started_count)?;
            *started_count += 1;
        }
        Ok(self.live_sync_count == 0)
    }

    /// Waits up to `timeout` for sockets, then calls `visit` for each live replica that was advanced.
    pub fn process_events(
        &mut self,
        timeout: Duration,
        visit: &mut impl FnMut(usize, &mut FleetReplica<'a>),
    ) -> Result<()> {
        let mut ready = Vec::new();
        self.network.poll_events(Some(timeout), |id, event| {
            let (key, socket) = ((id >> SOCKET_ID_BITS) as usize, id % (1 << SOCKET_ID_BITS));
            let connection = self.connections.get_mut(&key);
            let client = &mut connection.expect("a removed replica has no socket").client;
            match event {
                SocketEvent::Connected => client.handle_connected(socket),
                SocketEvent::Received(bytes) => client.handle_bytes(socket, bytes),
                SocketEvent::Closed(error) => client.handle_closed(socket, error),
            }
            ready.push(key);
        });
        ready.dedup();
        let now_ms = self.get_time_ms();
        while let Some(&Reverse((time_ms, key))) =
            self.timers.peek().filter(|timer| timer.0.0 < now_ms)
        {
            self.timers.pop();
            let connection = self.connections.get_mut(&key);
            if connection
                .and_then(|connection| connection.timer_ms.take_if(|timer_ms| *timer_ms == time_ms))
                .is_some()
            {
                ready.push(key);
            }
        }
        for key in ready {
            self.advance_client(key)?;
            if key < FIRST_ONE_SHOT_KEY {
                visit(key, self.get_replica(key));
            }
        }
        Ok(())
    }

    /// Runs a client until it has no output. Any error but an unavailable node fails the benchmark.
    fn advance_client(&mut self, key: usize) -> Result<()> {
        let now_ms = self.get_time_ms();
        let Some(connection) = self.connections.get_mut(&key) else {
            return Ok(());
        };
        let Connection {
            client,
            replica,
            timer_ms,
            dialed_sockets,
        } = &mut **connection;
        let to_network_id = |socket| (key as SocketId) << SOCKET_ID_BITS | socket;
        client.advance(now_ms, &mut replica.store);
        while let Some(output) = client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    self.dial_count += u64::from(key < FIRST_ONE_SHOT_KEY);
                    dialed_sockets.push(to_network_id(socket));
                    self.network.connect(to_network_id(socket), &address)?
                }
                ClientOutput::Send { socket, bytes } => {
                    self.network.send_bytes(to_network_id(socket), &bytes)
                }
                ClientOutput::Close { socket } => self.network.close(to_network_id(socket)),
                ClientOutput::SyncFinished { result, .. } => {
                    result.with_context(|| format!("cannot sync {}", replica.thread))?;
                    if key >= FIRST_ONE_SHOT_KEY {
                        let replica = self.remove_replica(key);
                        self.finished.push((key, replica));
                        return Ok(());
                    }
                    self.live_sync_count -= 1;
                }
            }
        }
        if let Some(deadline_ms) = client
            .get_deadline_ms()
            .map(|deadline_ms| deadline_ms.max(now_ms))
            && timer_ms.is_none_or(|timer_ms| deadline_ms < timer_ms)
        {
            *timer_ms = Some(deadline_ms);
            self.timers.push(Reverse((deadline_ms, key)));
        }
        match client.get_status().last_error {
            None | Some(SyncError::Unavailable(_)) => Ok(()),
            Some(error) => bail!("a replica of {} failed: {error}", replica.thread),
        }
    }
}
