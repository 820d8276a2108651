//! The thread that owns the [`Node`] state machine, and the threads that run its disk jobs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use cdg_host::ConnectionId;
use cdg_node::{Job, JobKind, MAX_ADVANCE_INTERVAL, Node, NodeError, NodeOutput};
use cdg_replication::Condition;
use cdg_wire::ServerFrame;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::ServerError;
use crate::client::Outbox;
use crate::counters::Counters;
use crate::forwarding::{RequestForwarder, RoutePublisher};
use crate::host_worker::HostWorker;
use crate::inbox::{Event, Inbox, ShardReply};
use crate::peer::PeerLinks;
use crate::refusal::create_retry_refusal;
use crate::turn_limiter::TurnLimiter;

/// Waking a task from outside its runtime can cost a system call. Beyond this many in one turn,
/// the node thread starts one task that wakes the others.
const MAX_DIRECT_WAKE_COUNT: usize = 2;
/// More would overflow a worker's queue, which then runs the first tasks last.
const WAKE_BATCH_COUNT: usize = 128;

struct NodeThread {
    node: Node,
    inbox: Arc<Inbox>,
    counters: Arc<Counters>,
    peers: PeerLinks,
    client_runtime: Handle,
    job_queues: BTreeMap<JobKind, mpsc::Sender<Job>>,
    /// Each with the number of frames that it has been given.
    outboxes: FxHashMap<ConnectionId, (Arc<Outbox>, u64)>,
    outboxes_to_wake: Vec<Arc<Outbox>>,
    replies: FxHashMap<u64, ShardReply>,
    request_count: u64,
    start_time: Instant,
    routes: RoutePublisher,
    is_slow: bool,
    /// The key `None` has this node's token.
    forwarders: FxHashMap<Option<ConnectionId>, Arc<RequestForwarder>>,
}

/// Runs `node` until [`Event::Stop`] or a fatal error, which the returned channel reports.
pub(crate) fn spawn_node_thread(
    node: Node,
    inbox: Arc<Inbox>,
    counters: Arc<Counters>,
    peers: PeerLinks,
    routes: RoutePublisher,
    forwarder: RequestForwarder,
) -> Result<oneshot::Receiver<Result<(), NodeError>>, ServerError> {
    let job_queues = JobKind::ALL
        .into_iter()
        .map(|kind| {
            Ok((
                kind,
                spawn_job_thread(kind, inbox.clone(), counters.clone())?,
            ))
        })
        .collect::<Result<_, ServerError>>()?;
    let node_thread = NodeThread {
        node,
        inbox,
        counters,
        peers,
        client_runtime: forwarder.runtime.clone(),
        job_queues,
        outboxes: FxHashMap::default(),
        outboxes_to_wake: Vec::new(),
        replies: FxHashMap::default(),
        request_count: 0,
        start_time: Instant::now(),
        routes,
        is_slow: false,
        forwarders: FxHashMap::from_iter([(None, forwarder.into())]),
    };
    let (sender, result) = oneshot::channel();
    spawn_thread("cdg-node", move || {
        drop(sender.send(node_thread.run_event_loop()))
    })?;
    Ok(result)
}

fn spawn_job_thread(
    kind: JobKind,
    inbox: Arc<Inbox>,
    counters: Arc<Counters>,
) -> Result<mpsc::Sender<Job>, ServerError> {
    // The node has at most one job of each kind outstanding, which bounds the channel.
    let (sender, jobs) = mpsc::channel::<Job>();
    spawn_thread(&format!("cdg-{kind:?}").to_lowercase(), move || {
        if let JobKind::Host(_) = kind {
            return HostWorker {
                inbox,
                batches: jobs,
            }
            .run_batches(None);
        }
        for job in jobs {
            let start_time = Instant::now();
            inbox.push_event(Event::JobFinished(job.run()));
            if kind == JobKind::Log {
                counters
                    .log_sync_durations
                    .lock()
                    .record_sample(start_time.elapsed());
            }
        }
    })?;
    Ok(sender)
}

pub(crate) fn spawn_thread(
    name: &str,
    function: impl FnOnce() + Send + 'static,
) -> Result<(), ServerError> {
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(function)
        .map(drop)
        .map_err(ServerError::Thread)
}

impl NodeThread {
    fn run_event_loop(mut self) -> Result<(), NodeError> {
        let (mut events, mut limiter) = (Vec::new(), TurnLimiter::default());
        let mut timeout = Duration::ZERO;
        loop {
            self.inbox.take_events(&mut events, timeout);
            let turn_start_time = Instant::now();
            for event in events.drain(..) {
                if self.handle_event(event).is_break() {
                    return Ok(());
                }
            }
            let has_more_work = self.node.advance(self.start_time.elapsed());
            timeout = if has_more_work {
                Duration::ZERO
            } else {
                MAX_ADVANCE_INTERVAL
            };
            self.disconnect_clients_if_slow();
            while let Some(output) = self.node.poll_output() {
                self.handle_output(output)?;
            }
            self.wake_writers();
            self.routes.publish_changes(&self.node, turn_start_time);
            let turn_duration = turn_start_time.elapsed();
            self.counters
                .turn_durations
                .lock()
                .record_sample(turn_duration);
            if !has_more_work {
                thread::sleep(limiter.record_turn(self.start_time.elapsed()));
            }
        }
    }

    /// Closes every client connection when the node's link or process becomes slow. The clients then
    /// dial the successors, as after a crash. A redirect would keep them here as relayed sessions.
    fn disconnect_clients_if_slow(&mut self) {
        let is_slow = self
            .node
            .get_replication()
            .has_condition(Condition::SlowResponses);
        if !std::mem::replace(&mut self.is_slow, is_slow) && is_slow {
            // A slow node may need seconds to close them all, so the busiest go first.
            let mut outboxes = Vec::from_iter(self.outboxes.drain());
            outboxes.sort_unstable_by_key(|(_, (_, frame_count))| std::cmp::Reverse(*frame_count));
            for (connection, (outbox, _)) in outboxes {
                self.node.handle_disconnect(connection);
                outbox.close();
                self.outboxes_to_wake.push(outbox);
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> ControlFlow<()> {
        match event {
            Event::Connected {
                connection,
                identity,
                outbox,
                forwarder,
            } => {
                self.outboxes.insert(connection, (outbox, 0));
                (self.node).handle_connect(connection, identity, forwarder.hello.version);
                self.forwarders.insert(Some(connection), forwarder);
            }
            Event::Frames {
                connection, frames, ..
            } => {
                for frame in frames {
                    self.node.handle_frame(connection, frame);
                }
            }
            Event::Disconnected(connection) => {
                self.forwarders.remove(&Some(connection));
                if self.outboxes.remove(&connection).is_some() {
                    self.node.handle_disconnect(connection);
                }
            }
            Event::Packet { packet, .. } => {
                if let Err(error) = self.node.handle_packet(packet) {
                    tracing::warn!(%error, "discarded a peer packet");
                }
            }
            Event::PeerDisconnected(peer) => self.node.handle_peer_disconnected(peer),
            Event::Echo(echo) => self.node.handle_echo(self.start_time.elapsed(), &echo),
            Event::JobFinished(result) => self.node.handle_job_result(result),
            Event::Request { request, reply } => {
                self.request_count += 1;
                self.replies.insert(self.request_count, reply);
                self.node.handle_request(self.request_count, request);
            }
            Event::Call(function) => function(&mut self.node),
            Event::Stop => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn handle_output(&mut self, output: NodeOutput) -> Result<(), NodeError> {
        match output {
            NodeOutput::SendFrame { connection, frame } => self.send_frame(connection, frame),
            NodeOutput::Close { connection } => {
                if let Some((outbox, _)) = self.outboxes.remove(&connection) {
                    outbox.close();
                    self.outboxes_to_wake.push(outbox);
                }
            }
            NodeOutput::SendPacket { peer, lane, packet } => {
                if let Some(address) = self.node.get_address(peer) {
                    self.peers.send_packet(peer, address, lane, packet);
                }
            }
            NodeOutput::SendProbe { peer, probe } => {
                if let Some(address) = self.node.get_address(peer) {
                    self.peers.send_probe(peer, address, probe);
                }
            }
            NodeOutput::Forward {
                id,
                address,
                connection,
                request,
            } => {
                let forwarder = self.forwarders.get(&connection);
                let response = forwarder.map(|forwarder| forwarder.send_request(&address, request));
                let inbox = self.inbox.clone();
                self.client_runtime.spawn(async move {
                    let result = match response {
                        Some(response) => response.await,
                        None => Err(create_retry_refusal("the client has disconnected")),
                    };
                    inbox.push_event(Event::Call(Box::new(move |node| {
                        node.handle_forwarded(id, result)
                    })));
                });
            }
            NodeOutput::RunJob(job) => {
                let queue = &self.job_queues[&job.get_kind()];
                queue
                    .send(job)
                    .expect("job threads outlive the node thread");
            }
            NodeOutput::Response { request_id, result } => {
                if let Some(reply) = self.replies.remove(&request_id) {
                    // The requester may have disconnected.
                    let _ = reply.send(result);
                }
            }
            NodeOutput::Stopped(error) => return Err(error),
        }
        Ok(())
    }

    fn send_frame(&mut self, connection: ConnectionId, frame: ServerFrame) {
        let Some((outbox, frame_count)) = self.outboxes.get_mut(&connection) else {
            return;
        };
        *frame_count += 1;
        if outbox.push_frame(frame) {
            self.outboxes_to_wake.push(outbox.clone());
        }
    }

    fn wake_writers(&mut self) {
        if self.outboxes_to_wake.len() <= MAX_DIRECT_WAKE_COUNT {
            self.outboxes_to_wake
                .drain(..)
                .for_each(|outbox| outbox.wake_writer());
        } else {
            let outboxes = std::mem::take(&mut self.outboxes_to_wake);
            self.client_runtime.spawn(async move {
                for batch in outboxes.chunks(WAKE_BATCH_COUNT) {
                    batch.iter().for_each(|outbox| outbox.wake_writer());
                    if batch.len() == WAKE_BATCH_COUNT {
                        tokio::task::yield_now().await;
                    }
                }
            });
        }
    }
}
