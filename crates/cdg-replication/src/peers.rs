//! Sessions with other nodes, their liveness, and the batching of messages into packets.
//!
//! A node may restart with an old disk, or be replaced while its old process still runs, so a
//! message is valid only between the two processes that exchanged it. Each process has an
//! [`Incarnation`], and every node stores the highest one that it knows of each node. A packet
//! names the sender's and the receiver's, and is accepted only if both are the highest.
//!
//! A packet also carries the sender's whole table of incarnations, until the receiver has
//! acknowledged that version of it. So no node learns anything from a peer without also learning
//! which processes that peer knows to be superseded.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use cdg_wire::Version;

use crate::config::{
    DEMOTION_TICKS, ELECTION_TICKS, HEARTBEAT_TICKS, MAX_PEER_COUNT, MIN_BACKLOG_ENTRY_BYTES,
    SUSPICION_TICKS,
};
use crate::format::packet::{
    Envelope, Header, Message, NodeVersions, Ping, write_envelope, write_header,
};
use crate::format::{MIN_SHARED_PAYLOAD_BYTES, VectoredBuffer};
use crate::incarnation::{Incarnation, IncarnationTable};
use crate::latency::{LatencyWindow, NodeLatency};
use crate::membership::Membership;
use crate::{Condition, Conditions, Config, Lane, NodeId, Output};

const TARGET_PACKET_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Peer {
    address: String,
    last_received_tick: u64,
    is_connected: bool,
    /// As of the last packet of the peer's current or refused process.
    versions: Option<NodeVersions>,
    /// Set by the first accepted packet of the peer's current process.
    session: Option<Session>,
    /// The packet under construction for each lane; empty when there is none.
    packets: [VectoredBuffer; Lane::ALL.len()],
    /// Whether the peer has been sent a part of this node's current backlog.
    is_receiving_backlog: bool,
}

impl Peer {
    /// Ends the packet under construction, if there is one. `node` is the peer's ID.
    fn take_packet(&mut self, node: NodeId, lane: Lane) -> Option<Output> {
        let packet = &mut self.packets[lane as usize];
        (!packet.is_empty()).then(|| Output::Send {
            peer: node,
            lane,
            packet: packet.take_parts(),
        })
    }
}

#[derive(Default)]
struct Session {
    /// The version of the peer's incarnation table that this process has adopted.
    adopted_version: u64,
    /// The version of this node's table that the peer has adopted.
    acknowledged_version: u64,
    conditions: Conditions,
    /// Whether the peer is replicating a backlog to this node.
    has_backlog: bool,
    /// Since when the peer has reported a stalled disk.
    stall_tick: Option<u64>,
    /// Since when the peer has reported a blocked recovery.
    blocked_recovery_tick: Option<u64>,
    last_ping: Ping,
    round_trips: LatencyWindow,
}

pub(crate) enum Admission {
    /// The packet is not from the peer's current process, or not for this process.
    Rejected,
    Accepted,
    /// Accepted, and the first packet from this process of the peer.
    NewSession,
}

pub(crate) struct Peers {
    config: Config,
    /// Includes this process.
    incarnations: IncarnationTable,
    table_version: u64,
    has_accepted_packet: bool,
    tick: u64,
    peers: BTreeMap<NodeId, Peer>,
    finished_packets: Vec<Output>,
    has_open_packets: bool,
    has_backlog: bool,
    conditions: Conditions,
    versions: NodeVersions,
}

impl Peers {
    pub fn new(config: &Config, incarnations: IncarnationTable) -> Self {
        Self {
            config: config.clone(),
            incarnations,
            table_version: 0,
            has_accepted_packet: false,
            tick: 0,
            peers: BTreeMap::new(),
            finished_packets: Vec::new(),
            has_open_packets: false,
            has_backlog: false,
            conditions: Conditions::empty(),
            versions: NodeVersions {
                active: config.version,
                latest: Version::LATEST,
            },
        }
    }

    pub fn get_version(&self) -> Version {
        self.versions.active
    }

    /// The versions of this node, or the last known ones of a peer.
    pub fn get_versions(&self, node: NodeId) -> Option<NodeVersions> {
        match node == self.config.node_id {
            true => Some(self.versions),
            false => self.peers.get(&node)?.versions,
        }
    }

    /// Returns whether `version` is above that of this node, which then adopts it.
    pub fn raise_version(&mut self, version: Version) -> bool {
        let is_higher = version > self.versions.active;
        if is_higher {
            // Later messages need headers with the new version.
            self.finish_packets();
            self.versions.active = version;
        }
        is_higher
    }

    /// Notes the versions of a process whose packets are refused, unless its node has another process.
    pub fn record_outdated_process(&mut self, header: &Header) {
        if !self.is_reachable(header.sender)
            && let Some(peer) = self.peers.get_mut(&header.sender)
            && peer.versions.replace(header.versions) != Some(header.versions)
        {
            tracing::warn!(
                peer = header.sender,
                latest_version = %header.versions.latest,
                cluster_version = %self.versions.active,
                "refusing a peer that runs an earlier release; upgrade it"
            );
        }
    }

    /// Starts the handshake with `node`, unless it is already known.
    pub fn add_peer(&mut self, node: NodeId, address: &str) {
        if node == self.config.node_id || self.peers.contains_key(&node) {
            return;
        }
        let peer = Peer {
            address: address.to_owned(),
            last_received_tick: self.tick,
            ..Peer::default()
        };
        self.peers.insert(node, peer);
        self.open_packet(node, Lane::Control);
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        let address = self.peers.get(&node).map(|peer| &peer.address);
        address.or(self.config.seeds.get(&node)).map(String::as_str)
    }

    pub fn get_incarnations(&self) -> &IncarnationTable {
        &self.incarnations
    }

    /// The highest known incarnation of `node`; zero if there is none.
    pub fn get_incarnation(&self, node: NodeId) -> Incarnation {
        self.incarnations.get(&node).copied().unwrap_or_default()
    }

    /// Returns whether `incarnation` is the new highest one of `node`, which ends its session.
    pub fn raise_incarnation(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let has_capacity =
            self.incarnations.len() < MAX_PEER_COUNT || self.incarnations.contains_key(&node);
        if incarnation <= self.get_incarnation(node) || !has_capacity {
            return false;
        }
        // Later messages need headers with the new table.
        self.finish_packets();
        self.incarnations.insert(node, incarnation);
        self.table_version += 1;
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.session, peer.is_connected) = (None, false);
        }
        true
    }

    pub fn has_accepted_packet(&self) -> bool {
        self.has_accepted_packet
    }

    /// Ticks since the last packet from `node`, or since it became known; 0 for this node.
    pub fn get_silent_ticks(&self, node: NodeId) -> u64 {
        self.peers
            .get(&node)
            .map_or(0, |peer| self.tick - peer.last_received_tick)
    }

    /// How long the peer `node` has been unreachable or had a stalled disk; `None` if neither.
    pub fn get_failure_ticks(&self, node: NodeId) -> Option<u64> {
        match self.get_live_session(node) {
            Some(session) => session.stall_tick.map(|tick| self.tick - tick),
            None => (node != self.config.node_id).then(|| self.get_silent_ticks(node)),
        }
    }

    /// Whether this node or a reachable peer has seen the recovery of `node` blocked for [`DEMOTION_TICKS`].
    pub fn is_recovery_blocked(&self, node: NodeId) -> bool {
        self.list_blocked_nodes().any(|other| other == node)
            || self
                .list_live_sessions()
                .any(|session| session.last_ping.blocked_nodes.contains(&node))
    }

    fn list_blocked_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied().filter(|&node| {
            self.get_live_session(node)
                .and_then(|session| session.blocked_recovery_tick)
                .is_some_and(|tick| self.tick - tick >= DEMOTION_TICKS)
        })
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        node == self.config.node_id || self.get_live_session(node).is_some()
    }

    /// The conditions of this node or of a reachable peer; otherwise none.
    pub fn get_conditions(&self, node: NodeId) -> Conditions {
        match self.get_live_session(node) {
            Some(session) => session.conditions,
            None if node == self.config.node_id => self.conditions,
            None => Conditions::empty(),
        }
    }

    pub fn has_any_condition(&self, node: NodeId, conditions: impl Into<Conditions>) -> bool {
        !self.get_conditions(node).is_disjoint(conditions.into())
    }

    pub fn set_condition(&mut self, condition: Condition, is_present: bool) {
        let name = condition.get_name();
        if is_present && self.conditions.insert(condition) {
            tracing::warn!(condition = name, "a node condition began");
        } else if !is_present && self.conditions.remove(condition) {
            tracing::info!(condition = name, "a node condition ended");
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// See [`crate::Replication::set_backlog`].
    pub fn set_backlog(&mut self, has_backlog: bool) {
        if !mem::replace(&mut self.has_backlog, has_backlog) || has_backlog {
            return;
        }
        self.finish_packets();
        for node in self.list_nodes() {
            let peer = self.peers.get_mut(&node).expect("the node is a peer");
            if mem::take(&mut peer.is_receiving_backlog) {
                // This header follows the backlog's last entry.
                self.open_packet(node, Lane::Backlog);
            }
        }
    }

    /// Whether a reachable peer is replicating a backlog to this node.
    pub fn is_receiving_backlog(&self) -> bool {
        let has_backlog = |(&node, peer): (&NodeId, &Peer)| {
            (peer.session.as_ref()).is_some_and(|session| session.has_backlog)
                && self.tick - peer.last_received_tick < SUSPICION_TICKS
                && self.is_reachable(node)
        };
        self.peers.iter().any(has_backlog)
    }

    pub fn can_lead(&self, node: NodeId) -> bool {
        self.is_reachable(node) && !self.has_any_condition(node, Condition::REFUSES_LEADERSHIP)
    }

    /// The members from which `node` receives nothing; empty if `node` is itself unreachable.
    pub fn list_unreachable_from(&self, node: NodeId, membership: &Membership) -> Vec<NodeId> {
        if node == self.config.node_id {
            let members = membership.list_peers().map(|(member, _)| member);
            return members
                .filter(|&member| !self.is_reachable(member))
                .collect();
        }
        let session = self.get_live_session(node);
        session.map_or_else(Vec::new, |session| {
            session.last_ping.unreachable_nodes.clone()
        })
    }

    /// What the reachable peers report about themselves.
    pub fn list_latencies(&self) -> Vec<(NodeLatency, Conditions)> {
        let sessions = self.list_live_sessions();
        sessions
            .map(|session| (session.last_ping.latency, session.conditions))
            .collect()
    }

    /// The round trip to the nearest peer. Only the peer's measurement includes this node's pauses.
    pub fn get_min_round_trip_ms(&self) -> Option<u64> {
        let get_round_trip = |session: &Session| {
            session
                .round_trips
                .get_median()
                .max(session.last_ping.round_trip_ms)
        };
        self.list_live_sessions().filter_map(get_round_trip).min()
    }

    pub fn mark_disconnected(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_connected = false;
        }
    }

    /// Pings the members and any other node that is in contact.
    pub fn handle_tick(&mut self, membership: &Membership, time_ms: u64, latency: NodeLatency) {
        self.tick += 1;
        if !self.tick.is_multiple_of(HEARTBEAT_TICKS) {
            return;
        }
        let unreachable_nodes = self.list_unreachable_from(self.config.node_id, membership);
        let blocked_nodes = Vec::from_iter(self.list_blocked_nodes());
        for node in self.list_nodes() {
            let is_silent = self.get_silent_ticks(node) >= ELECTION_TICKS;
            if is_silent && self.tick.is_multiple_of(ELECTION_TICKS) {
                self.rotate_address(node, membership);
            }
            if membership.members.is_empty() || membership.members.contains_key(&node) || !is_silent
            {
                let session = self.get_live_session(node);
                let ping = Ping {
                    time_ms,
                    round_trip_ms: session.and_then(|session| session.round_trips.get_median()),
                    latency,
                    unreachable_nodes: unreachable_nodes.clone(),
                    blocked_nodes: blocked_nodes.clone(),
                };
                self.send(node, &Message::Ping(ping).into());
            }
        }
    }

    pub fn handle_ping(&mut self, node: NodeId, ping: Ping) {
        self.send(
            node,
            &Message::Pong {
                time_ms: ping.time_ms,
            }
            .into(),
        );
        if let Some(session) = self.get_session_mut(node) {
            session.last_ping = ping;
        }
    }

    pub fn record_round_trip(&mut self, node: NodeId, round_trip_ms: u64) {
        if let Some(session) = self.get_session_mut(node) {
            session.round_trips.add_sample(round_trip_ms);
        }
    }

    /// The incarnations in `header` must have been adopted.
    pub fn admit_packet(&mut self, header: &Header) -> Admission {
        let node = header.sender;
        if self.peers.len() < MAX_PEER_COUNT {
            self.add_peer(node, header.address);
        }
        let is_accepted = header.incarnation == self.get_incarnation(node)
            && header.receiver_incarnation == self.get_incarnation(self.config.node_id);
        let is_reachable = self.is_reachable(node);
        let Some(peer) = self.peers.get_mut(&node) else {
            return Admission::Rejected;
        };
        // A process with a new address and an empty disk needs a reply to choose its number.
        if is_accepted || !is_reachable {
            header.address.clone_into(&mut peer.address);
        }
        if !is_accepted {
            self.open_packet(node, Lane::Control);
            return Admission::Rejected;
        }
        self.has_accepted_packet = true;
        (peer.last_received_tick, peer.is_connected) = (self.tick, true);
        peer.versions = Some(header.versions);
        let is_new = peer.session.is_none();
        let session = peer.session.get_or_insert_default();
        session.adopted_version = session.adopted_version.max(header.table_version);
        session.acknowledged_version = session.acknowledged_version.max(header.adopted_version);
        (session.conditions, session.has_backlog) = (header.conditions, header.has_backlog);
        let is_stalled = header.conditions.contains(Condition::StalledDisk);
        session.stall_tick = is_stalled.then(|| session.stall_tick.unwrap_or(self.tick));
        let is_blocked = header.conditions.contains(Condition::BlockedRecovery);
        session.blocked_recovery_tick =
            is_blocked.then(|| session.blocked_recovery_tick.unwrap_or(self.tick));
        if !is_new {
            return Admission::Accepted;
        }
        self.open_packet(node, Lane::Control);
        Admission::NewSession
    }

    /// Queues `envelope`. Without a session it is dropped, and a handshake is sent instead.
    pub fn send(&mut self, node: NodeId, envelope: &Envelope) {
        self.send_on_lane(node, envelope.message.get_lane(), envelope);
    }

    /// As [`Self::send`], but on `lane` instead of the message's default one.
    pub fn send_on_lane(&mut self, node: NodeId, lane: Lane, envelope: &Envelope) {
        if self.get_session_mut(node).is_none() {
            self.open_packet(node, Lane::Control);
            return;
        }
        let payload_bytes = envelope.message.get_max_payload_bytes();
        let needs_own_packet = payload_bytes >= MIN_SHARED_PAYLOAD_BYTES;
        if needs_own_packet {
            self.finish_packet(node, lane);
        }
        if self.has_backlog
            && lane == Lane::Backlog
            && payload_bytes >= MIN_BACKLOG_ENTRY_BYTES
            && let Some(peer) = self.peers.get_mut(&node)
        {
            peer.is_receiving_backlog = true;
        }
        let Some(packet) = self.open_packet(node, lane) else {
            return;
        };
        write_envelope(packet, envelope);
        if needs_own_packet || packet.get_byte_count() >= TARGET_PACKET_BYTES {
            self.finish_packet(node, lane);
        }
    }

    /// Queues `envelope` for every reachable node.
    pub fn broadcast(&mut self, envelope: &Envelope) {
        for node in self.list_nodes() {
            if self.is_reachable(node) {
                self.send(node, envelope);
            }
        }
    }

    pub fn flush_packets(&mut self, outputs: &mut VecDeque<Output>) {
        self.finish_packets();
        outputs.extend(self.finished_packets.drain(..));
    }

    fn finish_packets(&mut self) {
        if !mem::take(&mut self.has_open_packets) {
            return;
        }
        for (&node, peer) in &mut self.peers {
            let packets = Lane::ALL.map(|lane| peer.take_packet(node, lane));
            self.finished_packets.extend(packets.into_iter().flatten());
        }
    }

    fn finish_packet(&mut self, node: NodeId, lane: Lane) {
        let peer = self.peers.get_mut(&node);
        (self.finished_packets).extend(peer.and_then(|peer| peer.take_packet(node, lane)));
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.peers.keys().copied().collect()
    }

    fn get_session_mut(&mut self, node: NodeId) -> Option<&mut Session> {
        self.peers.get_mut(&node)?.session.as_mut()
    }

    fn get_live_session(&self, node: NodeId) -> Option<&Session> {
        let peer = self.peers.get(&node)?;
        let is_live = peer.is_connected && self.tick - peer.last_received_tick < ELECTION_TICKS;
        peer.session.as_ref().filter(|_| is_live)
    }

    fn list_live_sessions(&self) -> impl Iterator<Item = &Session> {
        self.peers
            .keys()
            .filter_map(|&node| self.get_live_session(node))
    }

    /// Alternates between the configured and the replicated address: either may be outdated.
    fn rotate_address(&mut self, node: NodeId, membership: &Membership) {
        let replicated = membership.members.get(&node).map(|member| &member.address);
        let mut addresses = replicated.into_iter().chain(self.config.seeds.get(&node));
        if let Some(peer) = self.peers.get_mut(&node)
            && let Some(address) = addresses.find(|address| **address != peer.address)
        {
            peer.address.clone_from(address);
        }
    }

    /// Returns the packet under construction. One that stays without messages is a handshake.
    fn open_packet(&mut self, node: NodeId, lane: Lane) -> Option<&mut VectoredBuffer> {
        let peer = self.peers.get_mut(&node)?;
        let packet = &mut peer.packets[lane as usize];
        if packet.is_empty() {
            let (sender, session) = (self.config.node_id, peer.session.as_ref());
            let get_incarnation = |node| self.incarnations.get(&node).copied().unwrap_or_default();
            let has_table =
                session.is_some_and(|session| session.acknowledged_version == self.table_version);
            let header = Header {
                versions: self.versions,
                sender,
                address: &self.config.seeds[&sender],
                incarnation: get_incarnation(sender),
                receiver_incarnation: get_incarnation(node),
                conditions: self.conditions,
                has_backlog: peer.is_receiving_backlog,
                adopted_version: session.map_or(0, |session| session.adopted_version),
                table_version: self.table_version,
                incarnations: if has_table {
                    IncarnationTable::new()
                } else {
                    self.incarnations.clone()
                },
            };
            write_header(&mut packet.inline, &self.config, node, &header);
            self.has_open_packets = true;
        }
        Some(packet)
    }
}
