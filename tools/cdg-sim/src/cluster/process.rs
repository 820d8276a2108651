//! One run of a node, from start to stop. It plays the part of the server's driver.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use cdg_host::ConnectionId;
use cdg_node::{Job, JobKind, Node, NodeError, NodeId, NodeOutput};
use cdg_replication::{PacketError, TICK_INTERVAL_MS};
use cdg_wire::{ClientFrame, Identity, Refusal, ServerDecoder, ServerEncoder, ServerFrame};

use super::scheduler::{Event, ForwardOrigin, Input, Scheduler};
use super::{Environment, Notification, SocketEvent, parse_address};

/// Inputs that arrive within this time can share one call of `Node::advance`.
const MAX_BATCH_DELAY: Duration = Duration::from_micros(500);
/// As in the server, a frame that arrives slowly is reported at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Socket {
    input: BytesMut,
    decoder: ServerDecoder,
    encoder: ServerEncoder,
    /// The start of the incomplete frame, or its last report.
    progress_time: Option<Duration>,
}

/// Faults that last until they are reset, or until the process ends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub is_paused: bool,
    /// No disk job starts.
    pub is_disk_stalled: bool,
    pub extra_disk_latency: Duration,
    /// The clock advances by `1 + clock_drift_factor` seconds a second.
    pub clock_drift_factor: u32,
    /// The node handles inputs, but none of its timeouts expires.
    pub is_clock_stopped: bool,
}

pub(super) struct Process {
    pub id: u64,
    pub node: Node,
    pub clock: Duration,
    pub conditions: Conditions,
    /// Jobs that have not run yet.
    pub jobs: BTreeMap<JobKind, Job>,
    node_id: NodeId,
    last_advance_time: Duration,
    is_advance_scheduled: bool,
    blocked_inputs: Vec<Input>,
    sockets: BTreeMap<ConnectionId, Socket>,
    /// Each request from another node has its own connection.
    forward_origins: BTreeMap<ConnectionId, ForwardOrigin>,
}

impl Process {
    pub fn start(scheduler: &mut Scheduler, node_id: NodeId, node: Node) -> Self {
        let process = Self {
            id: scheduler.allocate_id(),
            node,
            clock: Duration::ZERO,
            conditions: Conditions::default(),
            jobs: BTreeMap::new(),
            node_id,
            last_advance_time: scheduler.now,
            is_advance_scheduled: false,
            blocked_inputs: Vec::new(),
            sockets: BTreeMap::new(),
            forward_origins: BTreeMap::new(),
        };
        process.schedule_input(scheduler, Duration::ZERO, Input::Timer);
        process
    }

    pub fn schedule_input(&self, scheduler: &mut Scheduler, delay: Duration, input: Input) {
        scheduler.schedule_event(
            delay,
            Event::Input {
                node: self.node_id,
                process_id: self.id,
                input,
            },
        );
    }

    pub fn list_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.sockets.keys().copied()
    }

    /// Retries the inputs that `conditions` had blocked, before any later input.
    pub fn retry_blocked_inputs(&mut self, environment: &mut Environment) -> Result<(), NodeError> {
        let mut inputs = mem::take(&mut self.blocked_inputs).into_iter();
        inputs.try_for_each(|input| self.handle_input(environment, input))
    }

    /// Returns an error when the node has stopped itself.
    pub fn handle_input(
        &mut self,
        environment: &mut Environment,
        input: Input,
    ) -> Result<(), NodeError> {
        let Conditions {
            is_paused,
            is_disk_stalled,
            ..
        } = self.conditions;
        if is_paused || (is_disk_stalled && matches!(input, Input::RunJob(_))) {
            self.blocked_inputs.push(input);
            return Ok(());
        }
        match input {
            Input::Timer => {
                let interval = Duration::from_millis(TICK_INTERVAL_MS) / self.get_clock_rate();
                self.schedule_input(&mut environment.scheduler, interval, Input::Timer);
                return self.advance_node(environment);
            }
            Input::Advance => {
                self.is_advance_scheduled = false;
                return self.advance_node(environment);
            }
            Input::Packet(packet) => match self.node.handle_packet(packet) {
                Err(PacketError::Mismatch(field)) if field.name == "restore_id" => {}
                result => result.expect("a peer sent an invalid packet"),
            },
            Input::Echo(echo) => self
                .node
                .handle_echo(self.get_clock(environment.scheduler.now), &echo),
            Input::PeerDisconnected(peer) => self.node.handle_peer_disconnected(peer),
            Input::RunJob(kind) => {
                let result = self
                    .jobs
                    .remove(&kind)
                    .expect("each job is scheduled once")
                    .run();
                self.schedule_disk_input(environment, Input::JobFinished(result));
                return Ok(());
            }
            Input::JobFinished(result) => self.node.handle_job_result(result),
            Input::Request(request_id, request) => self.node.handle_request(request_id, request),
            Input::Forward(origin, request) => {
                let connection = environment.scheduler.allocate_id();
                self.forward_origins.insert(connection, origin);
                self.node.handle_connect(
                    connection,
                    Identity::new_node().into(),
                    cdg_wire::Version::LATEST,
                );
                self.node
                    .handle_frame(connection, ClientFrame::Relayed { is_final: true });
                self.node.handle_frame(
                    connection,
                    ClientFrame::Request {
                        id: origin.id,
                        request,
                    },
                );
            }
            Input::ForwardResult(id, result) => self.node.handle_forwarded(id, result),
            Input::Socket(connection, event) => {
                self.handle_socket_event(environment.scheduler.now, connection, event)
            }
        }
        self.schedule_advance(&mut environment.scheduler);
        Ok(())
    }

    /// Returns the process's clock at the virtual time `now`.
    pub fn get_clock(&self, now: Duration) -> Duration {
        match self.conditions.is_clock_stopped {
            true => self.clock,
            false => self.clock + (now - self.last_advance_time) * self.get_clock_rate(),
        }
    }

    fn get_clock_rate(&self) -> u32 {
        1 + self.conditions.clock_drift_factor
    }

    fn schedule_advance(&mut self, scheduler: &mut Scheduler) {
        if !mem::replace(&mut self.is_advance_scheduled, true) {
            let delay = scheduler.draw_delay(MAX_BATCH_DELAY);
            self.schedule_input(scheduler, delay, Input::Advance);
        }
    }

    /// A job waits twice: before its writes take effect, and before the node learns of them.
    fn schedule_disk_input(&self, environment: &mut Environment, input: Input) {
        let max_latency = environment.max_disk_latency + self.conditions.extra_disk_latency;
        let delay = environment.scheduler.draw_delay(max_latency / 2);
        self.schedule_input(&mut environment.scheduler, delay, input);
    }

    fn handle_socket_event(&mut self, now: Duration, connection: ConnectionId, event: SocketEvent) {
        match event {
            SocketEvent::Connected => drop(self.sockets.insert(connection, Socket::default())),
            SocketEvent::Closed => {
                self.sockets.remove(&connection);
                self.node.handle_disconnect(connection);
            }
            SocketEvent::Data(bytes) => {
                let Some(Socket {
                    input,
                    decoder,
                    progress_time,
                    ..
                }) = self.sockets.get_mut(&connection)
                else {
                    return;
                };
                input.extend_from_slice(&bytes);
                while let Some(frame) = decoder
                    .decode_frame(input)
                    .expect("a client sent an invalid frame")
                {
                    *progress_time = None;
                    match frame {
                        ClientFrame::Hello { token, version } => {
                            self.node.handle_connect(
                                connection,
                                Arc::new(Identity::new_admin(token)),
                                version,
                            );
                        }
                        frame => self.node.handle_frame(connection, frame),
                    }
                }
                if !input.is_empty() && now >= *progress_time.get_or_insert(now) + PROGRESS_INTERVAL
                {
                    *progress_time = Some(now);
                    self.node.handle_frame(connection, ClientFrame::Progress);
                }
            }
        }
    }

    fn advance_node(&mut self, environment: &mut Environment) -> Result<(), NodeError> {
        let Environment {
            scheduler,
            network,
            notifications,
            ..
        } = environment;
        (self.clock, self.last_advance_time) = (self.get_clock(scheduler.now), scheduler.now);
        if self.node.advance(self.clock) {
            self.schedule_advance(scheduler);
        }
        let mut new_jobs = Vec::new();
        while let Some(output) = self.node.poll_output() {
            match output {
                NodeOutput::Forward {
                    id,
                    address,
                    request,
                    ..
                } => {
                    let receiver = parse_address(&address).expect("routes name nodes");
                    let origin = ForwardOrigin {
                        node: self.node_id,
                        process_id: self.id,
                        id,
                    };
                    network.send_event(
                        scheduler,
                        self.node_id,
                        receiver,
                        Event::Forward {
                            receiver,
                            origin,
                            request,
                        },
                    );
                    let timeout = Refusal::Retry {
                        delay_ms: 0,
                        reason: "timeout".into(),
                    };
                    self.schedule_input(
                        scheduler,
                        FORWARD_TIMEOUT,
                        Input::ForwardResult(id, Err(timeout)),
                    );
                }
                NodeOutput::SendFrame {
                    connection,
                    frame: ServerFrame::Response { id, result },
                } if let Some(ForwardOrigin {
                    node, process_id, ..
                }) = self.forward_origins.remove(&connection) =>
                {
                    self.node.handle_disconnect(connection);
                    let input = Input::ForwardResult(id, result);
                    network.send_event(
                        scheduler,
                        self.node_id,
                        node,
                        Event::Input {
                            node,
                            process_id,
                            input,
                        },
                    );
                }
                NodeOutput::SendFrame { connection, frame } => {
                    if let Some(socket) = self.sockets.get_mut(&connection) {
                        let mut bytes = Vec::new();
                        socket.encoder.encode_frame(&frame, &mut bytes);
                        network.send_to_client(scheduler, connection, SocketEvent::Data(bytes));
                    }
                }
                NodeOutput::Close { connection } => {
                    self.sockets.remove(&connection);
                    network.send_to_client(scheduler, connection, SocketEvent::Closed);
                }
                NodeOutput::SendPacket { peer, lane, packet } => {
                    let packet = packet.concat().into();
                    network.send_packet(scheduler, self.node_id, peer, lane, &packet);
                }
                NodeOutput::SendProbe { peer, probe } => {
                    let event = Event::Probe {
                        sender: self.node_id,
                        process_id: self.id,
                        receiver: peer,
                        probe,
                    };
                    network.send_event(scheduler, self.node_id, peer, event);
                }
                NodeOutput::RunJob(job) => new_jobs.push(job),
                NodeOutput::Response { request_id, result } => {
                    notifications.push_back(Notification::Response { request_id, result });
                }
                NodeOutput::Stopped(error) => return Err(error),
            }
        }
        for job in new_jobs {
            let kind = job.get_kind();
            assert!(
                self.jobs.insert(kind, job).is_none(),
                "two jobs of one kind are outstanding"
            );
            self.schedule_disk_input(environment, Input::RunJob(kind));
        }
        Ok(())
    }
}
