//! Sessions with other nodes, their liveness, and the batching of messages into packets.
//!
//! A node may restart with an old disk, so a message is valid only between the two processes that
//! exchanged it: a delayed acknowledgement from a previous process may cover entries that the disk
//! no longer has. Processes cannot be ordered by a counter on disk or by a clock, so a handshake
//! orders them. Every packet carries the sender's token (start nonce, challenge) and echoes the
//! receiver's. A new nonce is accepted only with an echo of the current challenge, which then
//! changes. An earlier process ended before that change, so it can never be accepted again.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS, MAX_MEMBER_COUNT};
use crate::format::packet::{Header, Message, SessionToken, write_header, write_message};
use crate::membership::Membership;
use crate::output::take_bytes;
use crate::{Config, GroupId, Lane, NodeId, Output};

const TARGET_PACKET_BYTES: usize = 1 << 20;
const INITIAL_PACKET_CAPACITY: usize = 512;
/// Limit for nodes that are known only from their packets; more are ignored.
const MAX_PEER_COUNT: usize = 8 * MAX_MEMBER_COUNT;

struct Peer {
    address: String,
    /// Starts at 1, so the default token never matches.
    challenge: u64,
    /// The token of the peer's current process.
    session: Option<SessionToken>,
    last_received_tick: u64,
    is_connected: bool,
    accepts_leadership: bool,
    /// The packet under construction for each lane; empty when there is none.
    packets: [Vec<u8>; Lane::ALL.len()],
}

pub(crate) enum Admission {
    /// The packet is not from the peer's current process, or not for this process.
    Rejected,
    Accepted,
    /// Accepted, and the first packet from a new process of the peer.
    NewSession,
}

pub(crate) struct Peers {
    config: Config,
    start_nonce: u64,
    tick: u64,
    peers: BTreeMap<NodeId, Peer>,
    finished_packets: Vec<Output>,
    has_open_packets: bool,
    /// Advertised in every packet.
    pub accepts_leadership: bool,
}

impl Peers {
    pub fn new(config: &Config, start_nonce: u64) -> Self {
        let mut peers = Self {
            config: config.clone(),
            start_nonce,
            tick: 0,
            peers: BTreeMap::new(),
            finished_packets: Vec::new(),
            has_open_packets: false,
            accepts_leadership: true,
        };
        for (&node, address) in &config.seeds {
            peers.add_peer(node, address);
        }
        peers
    }

    /// Starts the handshake with `node`, unless it is already known.
    pub fn add_peer(&mut self, node: NodeId, address: &str) {
        if node == self.config.node_id || self.peers.contains_key(&node) {
            return;
        }
        let peer = Peer {
            address: address.to_owned(),
            challenge: 1,
            session: None,
            last_received_tick: self.tick,
            is_connected: false,
            accepts_leadership: false,
            packets: Default::default(),
        };
        self.peers.insert(node, peer);
        self.open_packet(node, Lane::Control);
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        let address = self.peers.get(&node).map(|peer| &peer.address);
        address.or(self.config.seeds.get(&node)).map(String::as_str)
    }

    /// The start nonce of the current process of `node`.
    pub fn get_nonce(&self, node: NodeId) -> Option<u64> {
        Some(self.peers.get(&node)?.session?.nonce)
    }

    /// Ticks since the last packet from `node`, or since it became known; 0 for this node.
    pub fn get_silent_ticks(&self, node: NodeId) -> u64 {
        self.peers
            .get(&node)
            .map_or(0, |peer| self.tick - peer.last_received_tick)
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        let is_connected = self.peers.get(&node).is_some_and(|peer| peer.is_connected);
        node == self.config.node_id
            || (is_connected && self.get_silent_ticks(node) < ELECTION_TICKS)
    }

    pub fn can_lead(&self, node: NodeId) -> bool {
        self.is_reachable(node)
            && self
                .peers
                .get(&node)
                .is_some_and(|peer| peer.accepts_leadership)
    }

    pub fn mark_disconnected(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_connected = false;
        }
    }

    /// Sends a keepalive to the members and to any other node that is in contact.
    pub fn handle_tick(&mut self, membership: &Membership) {
        self.tick += 1;
        if !self.tick.is_multiple_of(HEARTBEAT_TICKS) {
            return;
        }
        for node in self.list_nodes() {
            if membership.members.is_empty()
                || membership.members.contains_key(&node)
                || self.get_silent_ticks(node) < ELECTION_TICKS
            {
                self.open_packet(node, Lane::Control);
            }
        }
    }

    pub fn admit_packet(&mut self, header: &Header) -> Admission {
        let node = header.sender;
        if self.peers.len() < MAX_PEER_COUNT {
            self.add_peer(node, header.address);
        }
        let Some(peer) = self.peers.get_mut(&node) else {
            return Admission::Rejected;
        };
        let is_for_this_process = header.echo.nonce == self.start_nonce;
        let admission = match &mut peer.session {
            Some(session) if is_for_this_process && session.nonce == header.session.nonce => {
                session.challenge = session.challenge.max(header.session.challenge);
                Admission::Accepted
            }
            _ if is_for_this_process && header.echo.challenge == peer.challenge => {
                peer.session = Some(header.session);
                peer.challenge += 1;
                peer.packets = Default::default();
                header.address.clone_into(&mut peer.address);
                Admission::NewSession
            }
            _ => {
                let challenge = peer.challenge;
                let packet = self.create_packet(node, challenge, header.session).into();
                self.finished_packets.push(Output::Send {
                    peer: node,
                    lane: Lane::Control,
                    packet,
                });
                return Admission::Rejected;
            }
        };
        peer.last_received_tick = self.tick;
        peer.is_connected = true;
        peer.accepts_leadership = header.accepts_leadership;
        if matches!(admission, Admission::NewSession) {
            self.open_packet(node, Lane::Control);
        }
        admission
    }

    /// Queues `message`. Without a session it is dropped, and a handshake is sent instead.
    pub fn send(&mut self, node: NodeId, group: GroupId, message: &Message) {
        if self
            .peers
            .get(&node)
            .is_none_or(|peer| peer.session.is_none())
        {
            self.open_packet(node, Lane::Control);
            return;
        }
        let lane = message.get_lane();
        let Some(packet) = self.open_packet(node, lane) else {
            return;
        };
        write_message(packet, group, message);
        if packet.len() >= TARGET_PACKET_BYTES {
            let packet = take_bytes(packet);
            self.finished_packets.push(Output::Send {
                peer: node,
                lane,
                packet,
            });
        }
    }

    /// Queues `message` for every reachable node.
    pub fn broadcast(&mut self, group: GroupId, message: &Message) {
        for node in self.list_nodes() {
            if self.is_reachable(node) {
                self.send(node, group, message);
            }
        }
    }

    pub fn flush_packets(&mut self, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.finished_packets.drain(..));
        if !mem::take(&mut self.has_open_packets) {
            return;
        }
        for (&node, peer) in &mut self.peers {
            for (lane, packet) in Lane::ALL.into_iter().zip(&mut peer.packets) {
                if !packet.is_empty() {
                    let packet = take_bytes(packet);
                    outputs.push_back(Output::Send {
                        peer: node,
                        lane,
                        packet,
                    });
                }
            }
        }
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.peers.keys().copied().collect()
    }

    /// Returns the packet under construction. One that stays without messages is a keepalive.
    fn open_packet(&mut self, node: NodeId, lane: Lane) -> Option<&mut Vec<u8>> {
        let peer = self.peers.get(&node)?;
        let new_packet = peer.packets[lane as usize]
            .is_empty()
            .then(|| self.create_packet(node, peer.challenge, peer.session.unwrap_or_default()));
        let packet = &mut self.peers.get_mut(&node)?.packets[lane as usize];
        if let Some(new_packet) = new_packet {
            packet.extend(new_packet);
            self.has_open_packets = true;
        }
        Some(packet)
    }

    fn create_packet(&self, node: NodeId, challenge: u64, echo: SessionToken) -> Vec<u8> {
        let header = Header {
            sender: self.config.node_id,
            address: &self.config.seeds[&self.config.node_id],
            session: SessionToken {
                nonce: self.start_nonce,
                challenge,
            },
            echo,
            accepts_leadership: self.accepts_leadership,
        };
        let mut packet = Vec::with_capacity(INITIAL_PACKET_CAPACITY);
        write_header(&mut packet, &self.config, node, &header);
        packet
    }
}
