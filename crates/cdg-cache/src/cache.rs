//! The state machine of a cache.
//!
//! A block that clients wait for has one *source*: the first usable cache of its route, or else one of
//! those replicas. A peer that closes its connection or is silent is avoided. A source that is only late
//! may itself wait for a busy host, so it is avoided only after a *probe* shows that the host is faster.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use cdg_wire::blocks::{BlockId, BlockRoute, SealedBlock};
use cdg_wire::cache_frame::{CACHE_HEARTBEAT_INTERVAL_MS, CacheFrame};

use crate::block_store::BlockStore;
use crate::config::CacheConfig;
use crate::metrics::CacheMetrics;

pub const TICK_INTERVAL_MS: u64 = 25;
/// A longer interval between two inputs was a pause of this process, and counts toward no timeout.
const MAX_STEP_MS: u64 = 200;
const MAX_CLIENT_COUNT: usize = 1024;
const MAX_PEER_COUNT: usize = 1024;
/// The unanswered requests of one client, and of all.
const MAX_CLIENT_REQUEST_COUNT: usize = 16_384;
const MAX_REQUEST_COUNT: usize = 262_144;
/// A peer that owes blocks fails after this silence.
const SILENCE_TIMEOUT_MS: u64 = 600;
const IDLE_PEER_TIMEOUT_MS: u64 = 60_000;
/// How long a failed or slow source is not used.
const AVOIDANCE_MS: u64 = 10_000;
/// If more peers seem slow, the cause is this cache's own link.
const MAX_SLOW_PEER_COUNT: usize = 4;
/// How long another cache waits for a replica of this one to ask for a block that has no source.
const SOURCELESS_TIMEOUT_MS: u64 = 300;
/// A block is late after this time, and the next for each cache in its route. So the children of a slow
/// cache react before their own descendants do.
const LATE_BLOCK_MS: u64 = 600;
const LATE_BLOCK_STEP_MS: u64 = 150;
const MIN_LATE_BLOCK_MS: u64 = 50;
/// That time shrinks by as much as the source has delayed this cache in total, beyond what its bytes
/// take at this rate: 32 MB/s.
const SUFFICIENT_BYTES_PER_MS: u64 = 32_000;
/// A source is slow if the probe takes this many times less than the source has taken.
const SLOW_SOURCE_FACTOR: u64 = 3;
/// The interval doubles with each probe, until one succeeds or none is needed for the longest interval.
const MIN_PROBE_INTERVAL_MS: u64 = 400;
const MAX_PROBE_INTERVAL_MS: u64 = 6400;

/// Chosen by the cache, and never reused.
pub type ConnectionId = u64;

#[derive(Debug, PartialEq, Eq)]
pub enum CacheOutput {
    Connect {
        connection: ConnectionId,
        address: SocketAddr,
    },
    /// [`Cache::poll_frame`] has frames for the connection.
    Wake {
        connection: ConnectionId,
    },
    Close {
        connection: ConnectionId,
    },
}

/// A queue holds no ciphertext, so a slow client keeps no block in memory.
enum QueuedFrame {
    Block(BlockId),
    Other(CacheFrame),
}

#[derive(Default)]
struct Connection {
    /// `Some` if this cache has dialed the other end.
    peer_address: Option<SocketAddr>,
    is_replica: bool,
    queue: VecDeque<QueuedFrame>,
    /// The requests of a client whose blocks are pending.
    waiting_count: usize,
    /// The time of the last frame from a peer, or of the last heartbeat to a client.
    activity_ms: u64,
    /// Until then, a replica is asked for a block only if no other one waits for it.
    slow_until_ms: u64,
    /// What a source at the sufficient rate would have delivered in addition, while this one owed the
    /// oldest pending block.
    deficit_bytes: u64,
}

struct Waiter {
    connection: ConnectionId,
    /// Whether it was asked to fill the block.
    is_asked: bool,
    /// Whether it has no room for the block yet.
    is_prefetch: bool,
}

#[derive(Default)]
struct PendingBlock {
    waiters: Vec<Waiter>,
    /// The caches that have not been tried.
    route: BlockRoute,
    source: Option<ConnectionId>,
    /// Whether a replica has been the source. Other caches may wait for this one then, and a route from
    /// another node could lead to them.
    is_root: bool,
    /// When `source` was chosen.
    start_ms: u64,
}

struct Probe {
    id: BlockId,
    replica: ConnectionId,
    start_ms: u64,
}

/// The driver passes inputs, calls [`Self::handle_tick`] every [`TICK_INTERVAL_MS`], and drains
/// [`Self::poll_output`] after each call.
pub struct Cache {
    config: CacheConfig,
    /// The driver's time, and the same without this process's pauses.
    clock_ms: Option<u64>,
    now_ms: u64,
    store: BlockStore,
    pending: BTreeMap<BlockId, PendingBlock>,
    connections: BTreeMap<ConnectionId, Connection>,
    last_connection: ConnectionId,
    request_count: usize,
    peers: BTreeMap<SocketAddr, ConnectionId>,
    /// Each with the end of its avoidance, in that order.
    failed_peers: VecDeque<(u64, SocketAddr)>,
    slow_peers: VecDeque<(u64, SocketAddr)>,
    last_block_ms: u64,
    probe: Option<Probe>,
    next_probe_ms: u64,
    probe_interval_ms: u64,
    outputs: VecDeque<CacheOutput>,
    metrics: CacheMetrics,
}

impl Cache {
    pub fn new(config: CacheConfig) -> Self {
        Self {
            config,
            clock_ms: None,
            now_ms: 0,
            store: BlockStore::default(),
            pending: BTreeMap::new(),
            connections: BTreeMap::new(),
            last_connection: 0,
            request_count: 0,
            peers: BTreeMap::new(),
            failed_peers: VecDeque::new(),
            slow_peers: VecDeque::new(),
            last_block_ms: 0,
            probe: None,
            next_probe_ms: 0,
            probe_interval_ms: MIN_PROBE_INTERVAL_MS,
            outputs: VecDeque::new(),
            metrics: CacheMetrics::default(),
        }
    }

    pub fn poll_output(&mut self) -> Option<CacheOutput> {
        self.outputs.pop_front()
    }

    pub fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics {
            connection_count: self.connections.len() as u64,
            stored_bytes: self.store.get_byte_count() as u64,
            pending_block_count: self.pending.len() as u64,
            request_count: self.request_count as u64,
            ..self.metrics.clone()
        }
    }

    /// Registers a client, unless there are too many.
    pub fn accept_connection(&mut self) -> Option<ConnectionId> {
        (self.connections.len() - self.peers.len() < MAX_CLIENT_COUNT).then(|| {
            let connection = self.add_connection(None);
            self.send_frame(connection, CacheFrame::Hello(self.config.identity));
            connection
        })
    }

    fn add_connection(&mut self, peer_address: Option<SocketAddr>) -> ConnectionId {
        self.last_connection += 1;
        let state = Connection {
            peer_address,
            activity_ms: self.now_ms,
            ..Connection::default()
        };
        self.connections.insert(self.last_connection, state);
        self.last_connection
    }

    /// Returns the next frame of `connection`. Call it when the socket has room.
    pub fn poll_frame(&mut self, connection: ConnectionId) -> Option<CacheFrame> {
        loop {
            let state = self.connections.get_mut(&connection)?;
            let id = match state.queue.pop_front()? {
                QueuedFrame::Other(frame) => return Some(frame),
                QueuedFrame::Block(id) => id,
            };
            if let Some(block) = self.store.get_block(&id) {
                *match state.is_replica {
                    true => &mut self.metrics.bytes_to_replicas,
                    false => &mut self.metrics.bytes_to_peers,
                } += block.get_ciphertext().len() as u64;
                self.request_count -= 1;
                return Some(CacheFrame::Block(block.clone()));
            }
            self.add_waiter(connection, id, BlockRoute::new(), false);
        }
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: CacheFrame) {
        self.queue_frame(connection, QueuedFrame::Other(frame));
    }

    fn queue_frame(&mut self, connection: ConnectionId, frame: QueuedFrame) {
        if let Some(state) = self.connections.get_mut(&connection) {
            if state.queue.is_empty() {
                self.outputs.push_back(CacheOutput::Wake { connection });
            }
            state.queue.push_back(frame);
        }
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: CacheFrame) {
        let Some(state) = self.connections.get_mut(&connection) else {
            return;
        };
        let is_peer = state.peer_address.is_some();
        if is_peer {
            state.activity_ms = self.now_ms;
        }
        let may_request = !is_peer
            && state.waiting_count + state.queue.len() < MAX_CLIENT_REQUEST_COUNT
            && self.request_count < MAX_REQUEST_COUNT;
        match frame {
            CacheFrame::Get {
                id,
                route,
                can_fill,
            } if may_request => {
                state.is_replica = can_fill;
                let mut waiters = (self.pending.get_mut(&id).into_iter())
                    .flat_map(|pending| &mut pending.waiters);
                if let Some(waiter) =
                    waiters.find(|waiter| waiter.connection == connection && waiter.is_prefetch)
                {
                    waiter.is_prefetch = false;
                    return;
                }
                self.request_count += 1;
                match self.store.get_block(&id) {
                    Some(_) => self.queue_frame(connection, QueuedFrame::Block(id)),
                    None => self.add_waiter(connection, id, route, false),
                }
            }
            CacheFrame::Prefetch { id, route } if may_request => {
                state.is_replica = true;
                if self.store.get_block(&id).is_none() {
                    self.request_count += 1;
                    self.add_waiter(connection, id, route, true);
                }
            }
            CacheFrame::Block(block) => {
                *match is_peer {
                    true => &mut self.metrics.bytes_from_peers,
                    false => &mut self.metrics.bytes_from_replicas,
                } += block.get_ciphertext().len() as u64;
                state.deficit_bytes =
                    (state.deficit_bytes).saturating_sub(block.get_ciphertext().len() as u64);
                self.add_block(connection, block)
            }
            CacheFrame::Missing(id) if is_peer => {
                if let Some(pending) =
                    (self.pending.get_mut(&id)).filter(|pending| pending.source == Some(connection))
                {
                    // The peer has tried the rest of the route.
                    pending.route.clear();
                    self.select_source(id);
                }
            }
            CacheFrame::Hello(_) | CacheFrame::Heartbeat if is_peer => {}
            _ => self.handle_closed(connection),
        }
    }

    fn add_waiter(
        &mut self,
        connection: ConnectionId,
        id: BlockId,
        route: BlockRoute,
        is_prefetch: bool,
    ) {
        let Some(state) = self.connections.get_mut(&connection) else {
            return;
        };
        state.waiting_count += 1;
        let pending = self.pending.entry(id).or_default();
        pending.waiters.push(Waiter {
            connection,
            is_asked: false,
            is_prefetch,
        });
        if pending.waiters.len() == 1 || (pending.source.is_none() && state.is_replica) {
            if !pending.is_root {
                pending.route = route;
            }
            self.select_source(id);
        }
    }

    fn add_block(&mut self, sender: ConnectionId, block: SealedBlock) {
        let (id, byte_count) = (block.get_id(), block.get_ciphertext().len() as u64);
        let Some(pending) = self.pending.remove(&id) else {
            return;
        };
        self.store
            .insert_block(block, self.get_clock_ms(), self.config.max_bytes);
        for Waiter {
            connection,
            is_prefetch,
            ..
        } in pending.waiters
        {
            if let Some(state) = self.connections.get_mut(&connection) {
                state.waiting_count -= 1;
            }
            match is_prefetch || connection == sender {
                true => self.request_count -= 1,
                false => self.queue_frame(connection, QueuedFrame::Block(id)),
            }
        }
        let previous_block_ms = std::mem::replace(&mut self.last_block_ms, self.now_ms);
        if let Some(probe) = self.probe.take_if(|probe| probe.id == id)
            && let Some(source) = pending.source.filter(|&source| source != sender)
            && probe.replica == sender
        {
            let probe_ms = self.now_ms - probe.start_ms;
            // A probe also passes the queue of a saturated host, but then other blocks keep arriving.
            let is_host_fast = probe_ms * SUFFICIENT_BYTES_PER_MS <= byte_count;
            let start_ms = pending
                .start_ms
                .max(if is_host_fast { 0 } else { previous_block_ms });
            if probe_ms * SLOW_SOURCE_FACTOR <= self.now_ms - start_ms {
                (self.next_probe_ms, self.probe_interval_ms) = (0, MIN_PROBE_INTERVAL_MS);
                self.avoid_slow_source(source);
            }
        }
    }

    fn get_clock_ms(&self) -> u64 {
        self.clock_ms.unwrap_or(0)
    }

    /// Requests the pending block `id` from the next cache of its route, or else from a replica.
    fn select_source(&mut self, id: BlockId) {
        let Some(mut pending) = self.pending.remove(&id) else {
            return;
        };
        (pending.source, pending.start_ms) = (None, self.now_ms);
        while pending.source.is_none() && !pending.route.is_empty() {
            pending.source = self.connect_to_peer(pending.route.remove(0));
        }
        if let Some(peer) = pending.source {
            let (route, can_fill) = (pending.route.clone(), false);
            self.send_frame(
                peer,
                CacheFrame::Get {
                    id,
                    route,
                    can_fill,
                },
            );
        } else if let Some(waiter) = self.select_replica(&mut pending.waiters, |_| true) {
            (pending.source, pending.is_root) = (Some(waiter.connection), true);
            if !std::mem::replace(&mut waiter.is_asked, true) {
                self.send_frame(waiter.connection, CacheFrame::Fill(id));
            }
        }
        self.pending.insert(id, pending);
    }

    /// Returns the earliest of the selected waiters that can fill a block, and prefers one that is not slow.
    fn select_replica<'a>(
        &self,
        waiters: &'a mut [Waiter],
        is_selected: impl Fn(&Waiter) -> bool,
    ) -> Option<&'a mut Waiter> {
        (waiters.iter_mut())
            .filter(|waiter| self.connections[&waiter.connection].is_replica && is_selected(waiter))
            .min_by_key(|waiter| self.connections[&waiter.connection].slow_until_ms > self.now_ms)
    }

    fn connect_to_peer(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        if let Some(&connection) = self.peers.get(&address) {
            return Some(connection);
        }
        let mut avoided = self.failed_peers.iter().chain(&self.slow_peers);
        if !self.config.is_peer(address)
            || self.peers.len() + self.failed_peers.len() >= MAX_PEER_COUNT
            || avoided.any(|&(_, other)| other == address)
        {
            return None;
        }
        let connection = self.add_connection(Some(address));
        self.peers.insert(address, connection);
        self.outputs.push_back(CacheOutput::Connect {
            connection,
            address,
        });
        Some(connection)
    }

    fn avoid_slow_source(&mut self, source: ConnectionId) {
        let Some(state) = self.connections.get_mut(&source) else {
            return;
        };
        self.metrics.slow_source_count += 1;
        state.slow_until_ms = self.now_ms + AVOIDANCE_MS;
        let Some(address) = state.peer_address else {
            return self.replace_source(source);
        };
        if self.slow_peers.len() == MAX_SLOW_PEER_COUNT {
            self.slow_peers.pop_front();
        }
        self.slow_peers.push_back((state.slow_until_ms, address));
        self.remove_connection(source);
    }

    /// Reports that `connection` has closed, has failed to connect or has sent an invalid frame.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        if let Some(address) =
            (self.connections.get(&connection)).and_then(|state| state.peer_address)
            && self
                .pending
                .values()
                .any(|pending| pending.source == Some(connection))
        {
            self.metrics.failed_peer_count += 1;
            self.failed_peers
                .push_back((self.now_ms + AVOIDANCE_MS, address));
        }
        self.remove_connection(connection);
    }

    fn remove_connection(&mut self, connection: ConnectionId) {
        let Some(state) = self.connections.remove(&connection) else {
            return;
        };
        self.outputs.push_back(CacheOutput::Close { connection });
        if let Some(address) = state.peer_address {
            self.peers.remove(&address);
        }
        let queued_blocks = state
            .queue
            .iter()
            .filter(|frame| matches!(frame, QueuedFrame::Block(_)));
        self.request_count -= state.waiting_count + queued_blocks.count();
        if state.waiting_count > 0 {
            self.pending.retain(|_, pending| {
                pending
                    .waiters
                    .retain(|waiter| waiter.connection != connection);
                !pending.waiters.is_empty()
            });
        }
        self.replace_source(connection);
    }

    /// Selects another source for the blocks of `source`, in the order in which they were requested.
    fn replace_source(&mut self, source: ConnectionId) {
        let blocks = self
            .pending
            .iter()
            .filter(|(_, pending)| pending.source == Some(source));
        let mut blocks = Vec::from_iter(blocks.map(|(&id, pending)| (pending.start_ms, id)));
        blocks.sort_unstable();
        for (_, id) in blocks {
            self.select_source(id);
        }
    }

    /// Advances the monotonic time.
    pub fn handle_tick(&mut self, clock_ms: u64) {
        let previous_ms = self.clock_ms.replace(clock_ms).unwrap_or(clock_ms);
        let step_ms = (clock_ms - previous_ms).min(MAX_STEP_MS);
        let oldest = self
            .pending
            .values()
            .filter(|pending| pending.start_ms < self.now_ms)
            .min_by_key(|pending| pending.start_ms);
        if let Some(state) = oldest.and_then(|pending| self.connections.get_mut(&pending.source?)) {
            state.deficit_bytes += step_ms * SUFFICIENT_BYTES_PER_MS;
        }
        self.now_ms += step_ms;
        let now_ms = self.now_ms;
        self.store.remove_old_blocks(clock_ms, usize::MAX);
        for peers in [&mut self.failed_peers, &mut self.slow_peers] {
            while peers
                .pop_front_if(|(end_ms, _)| *end_ms <= now_ms)
                .is_some()
            {}
        }
        self.send_heartbeats();
        self.expire_peers();
        self.expire_sourceless_blocks();
        if now_ms >= self.next_probe_ms + MAX_PROBE_INTERVAL_MS {
            self.probe_interval_ms = MIN_PROBE_INTERVAL_MS;
        }
        if now_ms >= self.next_probe_ms {
            self.start_probe();
        }
    }

    fn send_heartbeats(&mut self) {
        for (&connection, state) in &mut self.connections {
            if state.waiting_count > 0
                && state.queue.is_empty()
                && self.now_ms >= state.activity_ms + CACHE_HEARTBEAT_INTERVAL_MS
            {
                state.activity_ms = self.now_ms;
                state
                    .queue
                    .push_back(QueuedFrame::Other(CacheFrame::Heartbeat));
                self.outputs.push_back(CacheOutput::Wake { connection });
            }
        }
    }

    fn expire_peers(&mut self) {
        let mut oldest_request_times = BTreeMap::new();
        for pending in self.pending.values() {
            let time_ms = oldest_request_times
                .entry(pending.source)
                .or_insert(u64::MAX);
            *time_ms = pending.start_ms.min(*time_ms);
        }
        let is_expired = |connection: &ConnectionId| {
            let activity_ms = self.connections[connection].activity_ms;
            self.now_ms
                >= match oldest_request_times.get(&Some(*connection)) {
                    Some(&request_ms) => activity_ms.max(request_ms) + SILENCE_TIMEOUT_MS,
                    None => activity_ms + IDLE_PEER_TIMEOUT_MS,
                }
        };
        for connection in Vec::from_iter(self.peers.values().copied().filter(is_expired)) {
            self.handle_closed(connection);
        }
    }

    fn expire_sourceless_blocks(&mut self) {
        let now_ms = self.now_ms;
        let expired = self.pending.extract_if(.., |_, pending| {
            pending.source.is_none() && now_ms >= pending.start_ms + SOURCELESS_TIMEOUT_MS
        });
        for (id, pending) in Vec::from_iter(expired) {
            for Waiter { connection, .. } in pending.waiters {
                if let Some(state) = self.connections.get_mut(&connection) {
                    state.waiting_count -= 1;
                }
                self.request_count -= 1;
                self.send_frame(connection, CacheFrame::Missing(id));
            }
        }
    }

    /// Asks one more replica for the block that is latest.
    fn start_probe(&mut self) -> Option<()> {
        let get_late_ms = |pending: &PendingBlock| {
            let source = &self.connections[&pending.source?];
            let depth = source.peer_address.map_or(0, |_| pending.route.len() + 1);
            let timeout_ms = (LATE_BLOCK_MS + LATE_BLOCK_STEP_MS * depth as u64)
                .saturating_sub(source.deficit_bytes / SUFFICIENT_BYTES_PER_MS);
            let mut waiters = pending.waiters.iter();
            waiters
                .any(|waiter| !waiter.is_asked && self.connections[&waiter.connection].is_replica)
                .then(|| pending.start_ms + timeout_ms.max(MIN_LATE_BLOCK_MS))
        };
        let blocks = self.pending.iter();
        let (_, id) = (blocks
            .filter_map(|(&id, pending)| Some((get_late_ms(pending)?, id)))
            .min())
        .filter(|&(late_ms, _)| late_ms <= self.now_ms)?;
        let mut pending = self.pending.remove(&id)?;
        if let Some(waiter) = self.select_replica(&mut pending.waiters, |waiter| !waiter.is_asked) {
            waiter.is_asked = true;
            self.send_frame(waiter.connection, CacheFrame::Fill(id));
            self.probe = Some(Probe {
                id,
                replica: waiter.connection,
                start_ms: self.now_ms,
            });
        }
        if let Some(source) = pending
            .source
            .and_then(|source| self.connections.get_mut(&source))
        {
            source.deficit_bytes /= 2;
        }
        self.pending.insert(id, pending);
        self.metrics.probe_count += 1;
        self.next_probe_ms = self.now_ms + self.probe_interval_ms;
        self.probe_interval_ms = MAX_PROBE_INTERVAL_MS.min(2 * self.probe_interval_ms);
        Some(())
    }
}
