//! The queue from socket tasks and job threads to the node thread.
//!
//! Replication events overtake client events, so a backlog of uploads delays neither heartbeats nor
//! commits. An event with a payload holds a semaphore permit for its bytes, which bounds the queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_host::ConnectionId;
use cdg_host::store::{ReadError, ShardReader};
use cdg_node::{JobResult, Node, NodeId, ShardId, ShardRequest, ShardResponse, SnapshotReader};
use cdg_wire::{ClientFrame, Identity, Refusal};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::client::Outbox;
use crate::forwarding::RequestForwarder;
use crate::refusal::create_retry_refusal;
use cdg_node::Echo;

/// Bounds the client work of one turn of the node thread to a few milliseconds.
const MAX_CLIENT_BYTES_PER_TURN: usize = 512 * 1024;
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) type ShardReply = oneshot::Sender<Result<ShardResponse, Refusal>>;

pub(crate) enum Event {
    Connected {
        connection: ConnectionId,
        identity: Arc<Identity>,
        outbox: Arc<Outbox>,
        forwarder: Arc<RequestForwarder>,
    },
    Frames {
        connection: ConnectionId,
        frames: Vec<ClientFrame>,
        byte_count: usize,
        /// `None` for a request, whose task holds its permit.
        _permit: Option<OwnedSemaphorePermit>,
    },
    Disconnected(ConnectionId),
    Packet {
        packet: Bytes,
        _permit: OwnedSemaphorePermit,
    },
    PeerDisconnected(NodeId),
    Echo(Echo),
    JobFinished(JobResult),
    Request {
        request: ShardRequest,
        reply: ShardReply,
    },
    Call(Box<dyn FnOnce(&mut Node) + Send>),
    Stop,
}

#[derive(Default)]
struct Queues {
    priority_events: Vec<Event>,
    client_events: VecDeque<Event>,
    /// When the node thread last started a turn.
    turn_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Inbox {
    queues: Mutex<Queues>,
    event_added: Condvar,
}

impl Inbox {
    pub fn push_event(&self, event: Event) {
        let mut queues = self.queues.lock();
        match event {
            Event::Connected { .. } | Event::Frames { .. } | Event::Disconnected(_) => {
                queues.client_events.push_back(event)
            }
            _ => queues.priority_events.push(event),
        }
        drop(queues);
        self.event_added.notify_one();
    }

    /// Moves the events of one turn to `events`. Waits at most `timeout` when there are none.
    pub fn take_events(&self, events: &mut Vec<Event>, timeout: Duration) {
        let mut queues = self.queues.lock();
        if queues.priority_events.is_empty()
            && queues.client_events.is_empty()
            && !timeout.is_zero()
        {
            self.event_added.wait_for(&mut queues, timeout);
        }
        queues.turn_time = Some(Instant::now());
        events.append(&mut queues.priority_events);
        let mut byte_count = 0;
        while byte_count < MAX_CLIENT_BYTES_PER_TURN
            && let Some(event) = queues.client_events.pop_front()
        {
            if let Event::Frames {
                byte_count: frame_bytes,
                ..
            } = &event
            {
                byte_count += frame_bytes;
            }
            events.push(event);
        }
    }

    /// Returns whether the node thread is running, though it may have a backlog.
    pub fn is_node_running(&self) -> bool {
        self.queues
            .lock()
            .turn_time
            .is_some_and(|time| time.elapsed() < MAX_TURN_INTERVAL)
    }

    pub fn get_client_event_count(&self) -> usize {
        self.queues.lock().client_events.len()
    }

    /// Runs `function` on the node thread.
    pub async fn call_node<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (reply, result) = oneshot::channel();
        self.push_event(Event::Call(Box::new(|node| {
            drop(reply.send(function(node)))
        })));
        wait_for_reply(result).await
    }

    /// Runs `read` on a snapshot of the local replica of `shard`, off the node thread.
    pub async fn read_shard<T: Send + 'static>(
        &self,
        shard: ShardId,
        read: impl FnOnce(&mut dyn ShardReader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let mut reader = self.create_readers([shard].into()).await?.remove(0).1;
        run_read(move || read(&mut reader)).await
    }

    /// As [`Self::read_shard`], for each of `shards`.
    pub async fn read_shards<T: Send + 'static>(
        &self,
        shards: BTreeSet<ShardId>,
        read: impl Fn(&mut dyn ShardReader, ShardId) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<BTreeMap<ShardId, T>, Refusal> {
        let readers = self.create_readers(shards).await?.into_iter();
        let results =
            readers.map(move |(shard, mut reader)| Ok((shard, read(&mut reader, shard)?)));
        run_read(move || results.collect()).await
    }

    async fn create_readers(
        &self,
        shards: BTreeSet<ShardId>,
    ) -> Result<Vec<(ShardId, SnapshotReader)>, Refusal> {
        let readers = self.call_node(move |node| {
            let create_reader = |shard| match node.is_readable(shard) && !node.lacks_replica(shard)
            {
                true => Ok((shard, node.create_reader(shard))),
                false => Err(create_retry_refusal(format!(
                    "this node has no complete replica of shard {shard}"
                ))),
            };
            shards.into_iter().map(create_reader).collect()
        });
        readers.await?
    }

    /// Whether the change feed had a mark for every write of `shard`, at all times since `feed_term` was read.
    pub async fn is_feed_complete(&self, shard: ShardId, feed_term: u64) -> bool {
        let term = self.call_node(move |node| node.get_replication().get_last_write_term(shard));
        term.await.is_ok_and(|term| term <= feed_term)
    }

    /// Reads or writes a shard that this node leads; otherwise returns a redirect.
    pub async fn execute_request(&self, request: ShardRequest) -> Result<ShardResponse, Refusal> {
        let (reply, result) = oneshot::channel();
        self.push_event(Event::Request { request, reply });
        wait_for_reply(result).await?
    }
}

async fn run_read<T: Send + 'static>(
    read: impl FnOnce() -> Result<T, ReadError> + Send + 'static,
) -> Result<T, Refusal> {
    match tokio::task::spawn_blocking(read).await {
        Ok(result) => Ok(result?),
        Err(error) => Err(create_retry_refusal(error.to_string())),
    }
}

pub(crate) async fn wait_for_reply<T>(result: oneshot::Receiver<T>) -> Result<T, Refusal> {
    result
        .await
        .map_err(|_| create_retry_refusal("the node is stopping"))
}
