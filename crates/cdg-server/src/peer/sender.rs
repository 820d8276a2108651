//! Outbound peer connections: one task and one bounded queue for each peer and lane.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_node::{Lane, NodeId};
use cdg_replication::MemberState;
use rustc_hash::FxHashMap;
use tokio::io::WriteHalf;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::PeerContext;
use super::handshake::{SuccessorError, authenticate_outbound};
use super::probes::{receive_echoes, write_padding, write_probe};
use crate::budget::ByteBudget;
use crate::config::MIB;
use crate::inbox::Event;
use crate::transport::{Stream, connect_socket, run_with_timeout};
use crate::write_buffer::WriteBuffer;
use crate::{NodeAddress, Service};
use cdg_node::Probe;

/// Leaves room for a packet of the maximum size behind ordinary traffic.
const MAX_QUEUED_BYTES: usize = cdg_replication::MAX_PACKET_BYTES + 32 * MIB;
const MAX_PACKETS_PER_WRITE: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL_DELAY: Duration = Duration::from_millis(50);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The control lane carries a full-sized packet this often. Otherwise a path that drops those would
/// pass heartbeats but no entries, and a leader would keep shards in which it cannot commit.
const PADDING_INTERVAL: Duration = Duration::from_secs(2);

enum Message {
    Packet(Vec<Bytes>),
    Probe(Probe),
}

type QueuedMessage = (Message, OwnedSemaphorePermit);

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

/// The node thread's handle to all outbound connections.
pub(crate) struct PeerLinks {
    context: Arc<PeerContext>,
    runtime: Handle,
    links: FxHashMap<(NodeId, Lane), PeerLink>,
}

struct PeerLink {
    address: String,
    budget: ByteBudget,
    queue: mpsc::UnboundedSender<QueuedMessage>,
}

impl PeerLinks {
    pub fn new(context: Arc<PeerContext>, runtime: Handle) -> Self {
        Self {
            context,
            runtime,
            links: FxHashMap::default(),
        }
    }

    /// Queues `packet` without blocking, or drops it when the queue is full.
    pub fn send_packet(&mut self, peer: NodeId, address: &str, lane: Lane, packet: Vec<Bytes>) {
        self.send_message(peer, address, lane, Message::Packet(packet));
    }

    /// Queues `probe` behind the log entries for `peer`, so that it waits as long as they do.
    pub fn send_probe(&mut self, peer: NodeId, address: &str, probe: Probe) {
        self.send_message(peer, address, Lane::Log, Message::Probe(probe));
    }

    fn send_message(&mut self, peer: NodeId, address: &str, lane: Lane, message: Message) {
        if self
            .links
            .get(&(peer, lane))
            .is_none_or(|link| link.address != address)
        {
            self.open_link(peer, address.to_owned(), lane);
        }
        let link = &self.links[&(peer, lane)];
        let byte_count = match &message {
            Message::Packet(parts) => count_bytes(parts),
            Message::Probe(_) => size_of::<QueuedMessage>(),
        };
        match link.budget.try_reserve_bytes(byte_count) {
            // Sending fails only while the runtime shuts down.
            Some(permit) => drop(link.queue.send((message, permit))),
            None => self.context.counters.dropped_packets.increment(),
        }
    }

    fn open_link(&mut self, peer: NodeId, address: String, lane: Lane) {
        let (queue, packets) = mpsc::unbounded_channel();
        let task = LinkTask {
            context: self.context.clone(),
            peer,
            address: address.clone(),
            lane,
            packets,
            batch: Vec::new(),
        };
        self.runtime.spawn(task.maintain_connection());
        self.links.insert(
            (peer, lane),
            PeerLink {
                address,
                budget: ByteBudget::new(MAX_QUEUED_BYTES),
                queue,
            },
        );
    }
}

struct LinkTask {
    context: Arc<PeerContext>,
    peer: NodeId,
    address: String,
    lane: Lane,
    packets: mpsc::UnboundedReceiver<QueuedMessage>,
    batch: Vec<QueuedMessage>,
}

impl LinkTask {
    /// Dials whenever there is a packet to send, until the link is dropped.
    async fn maintain_connection(mut self) {
        let mut is_failure_logged = false;
        while self.receive_batch().await {
            let result = match self.dial_peer().await {
                Ok(stream) => {
                    if std::mem::take(&mut is_failure_logged) {
                        tracing::info!(peer = self.peer, "peer is reachable");
                    }
                    self.exchange_messages(stream).await
                }
                Err(error) => Err(error),
            };
            let Err(error) = result else { return };
            if error
                .get_ref()
                .is_some_and(|cause| cause.is::<SuccessorError>())
            {
                self.report_successor().await;
            }
            if self.lane == Lane::Control {
                self.context
                    .inbox
                    .push_event(Event::PeerDisconnected(self.peer));
                if !std::mem::replace(&mut is_failure_logged, true) {
                    tracing::warn!(peer = self.peer, address = self.address, %error, "peer is unreachable");
                }
            }
            self.discard_packets();
            tokio::time::sleep(REDIAL_DELAY).await;
        }
    }

    /// Stops the node if the link's address is that of an active member. Clients that list that address
    /// reach both clusters. A former member, or one that has yet to join, may run a restore drill.
    async fn report_successor(&self) {
        let status = self.context.inbox.call_node(|node| node.get_status()).await;
        let is_member = status.is_ok_and(|status| {
            let has_joined = |id| status.shards.iter().any(|shard| shard.voters.contains(id));
            (status.nodes.iter()).any(|member| {
                member.state == MemberState::Active
                    && member.address == self.address
                    && has_joined(&member.id)
            })
        });
        if is_member {
            // A full channel already stops the node.
            drop(self.context.successor_sender.try_send(self.address.clone()));
        }
    }

    /// Returns false when the link has been dropped.
    async fn receive_batch(&mut self) -> bool {
        self.packets
            .recv_many(&mut self.batch, MAX_PACKETS_PER_WRITE)
            .await
            > 0
    }

    fn discard_packets(&mut self) {
        let queued = std::iter::from_fn(|| self.packets.try_recv().ok());
        self.context
            .counters
            .dropped_packets
            .add(self.batch.drain(..).chain(queued).count());
    }

    async fn dial_peer(&self) -> io::Result<Stream> {
        let address: NodeAddress = self.address.parse().map_err(io::Error::other)?;
        let target = address.format_service(Service::Peer);
        let target = self.context.address_map.get(&target).unwrap_or(&target);
        let socket = connect_socket(target, CONNECT_TIMEOUT).await?;
        run_with_timeout(
            RESPONSE_TIMEOUT,
            authenticate_outbound(socket, &self.context, self.peer, &address),
        )
        .await
    }

    async fn exchange_messages(&mut self, stream: Stream) -> io::Result<()> {
        let (mut read_half, write_half) = tokio::io::split(stream);
        let (peer, inbox) = (self.peer, self.context.inbox.clone());
        let lane = self.lane;
        let read_input = async {
            if lane == Lane::Control {
                tokio::io::copy(&mut read_half, &mut tokio::io::sink()).await?;
            }
            receive_echoes(read_half, peer, &inbox).await
        };
        tokio::select! {
            result = self.send_batches(write_half) => result,
            Err(error) = read_input => Err(error),
        }
    }

    async fn send_batches(&mut self, mut stream: WriteHalf<Stream>) -> io::Result<()> {
        let mut buffer = WriteBuffer::default();
        let mut padding_time = Instant::now();
        loop {
            if self.lane == Lane::Control && padding_time <= Instant::now() {
                padding_time = Instant::now() + PADDING_INTERVAL;
                write_padding(&mut buffer.inline);
            }
            for (message, _) in &self.batch {
                match message {
                    Message::Packet(parts) => {
                        (buffer.inline).extend((count_bytes(parts) as u32).to_be_bytes());
                        let offset = buffer.inline.len();
                        (buffer.shared).extend(parts.iter().map(|part| (offset, part.clone())));
                    }
                    Message::Probe(probe) => write_probe(&mut buffer.inline, probe),
                }
            }
            let byte_count = buffer.write_to(&mut stream).await?;
            self.context.counters.peer_sent_bytes.add(byte_count);
            self.batch.clear();
            if !self.receive_batch().await {
                return Ok(());
            }
        }
    }
}
