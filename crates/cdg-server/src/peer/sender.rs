//! Outbound peer connections: one task and one bounded queue for each peer and lane.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_node::{Lane, NodeId};
use rustc_hash::FxHashMap;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::PeerContext;
use super::handshake::authenticate_outbound;
use crate::budget::ByteBudget;
use crate::config::MIB;
use crate::inbox::Event;
use crate::transport::{Stream, configure_socket, run_with_timeout};
use crate::write_buffer::WriteBuffer;
use crate::{NodeAddress, Service};

/// Leaves room for a packet of the maximum size behind ordinary traffic.
const MAX_QUEUED_BYTES: usize = cdg_replication::MAX_PACKET_BYTES + 32 * MIB;
const MAX_PACKETS_PER_WRITE: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL_DELAY: Duration = Duration::from_millis(50);
/// An unresponsive connection is replaced after this long. Otherwise the exponential backoff of TCP
/// retransmission would keep it silent long after a partition has healed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

type QueuedPacket = (Bytes, OwnedSemaphorePermit);

/// The node thread's handle to all outbound connections.
pub(crate) struct PeerLinks {
    context: Arc<PeerContext>,
    runtime: Handle,
    links: FxHashMap<(NodeId, Lane), Link>,
}

struct Link {
    address: String,
    budget: ByteBudget,
    queue: mpsc::UnboundedSender<QueuedPacket>,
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
    pub fn send_packet(&mut self, peer: NodeId, address: &str, lane: Lane, packet: Bytes) {
        if self
            .links
            .get(&(peer, lane))
            .is_none_or(|link| link.address != address)
        {
            self.open_link(peer, address.to_owned(), lane);
        }
        let link = &self.links[&(peer, lane)];
        match link.budget.try_reserve_bytes(packet.len()) {
            // Sending fails only while the runtime shuts down.
            Some(permit) => drop(link.queue.send((packet, permit))),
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
            Link {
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
    packets: mpsc::UnboundedReceiver<QueuedPacket>,
    batch: Vec<QueuedPacket>,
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
                    self.send_batches(stream).await
                }
                Err(error) => Err(error),
            };
            let Err(error) = result else { return };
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
        let socket = run_with_timeout(CONNECT_TIMEOUT, TcpStream::connect(target)).await?;
        configure_socket(&socket)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(RESPONSE_TIMEOUT))?;
        run_with_timeout(
            RESPONSE_TIMEOUT,
            authenticate_outbound(socket, &self.context, self.peer, &address),
        )
        .await
    }

    async fn send_batches(&mut self, mut stream: Stream) -> io::Result<()> {
        let mut buffer = WriteBuffer::default();
        loop {
            for (packet, _) in &self.batch {
                buffer.inline.extend((packet.len() as u32).to_be_bytes());
                buffer.shared.push((buffer.inline.len(), packet.clone()));
            }
            let byte_count = buffer.write_to(&mut stream).await?;
            self.context.counters.peer_sent_bytes.add(byte_count);
            self.batch.clear();
            tokio::select! {
                is_open = self.receive_batch() => if !is_open { return Ok(()) },
                // The acceptor sends nothing, so a completed read means that it has closed.
                result = stream.read_u8() => {
                    return Err(result.err().unwrap_or_else(|| io::ErrorKind::InvalidData.into()));
                }
            }
        }
    }
}
