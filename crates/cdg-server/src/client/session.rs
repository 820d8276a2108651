//! Passes the frames of an authenticated connection to the node thread, or to the thread's host.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

use cdg_host::ConnectionId;
use cdg_wire::{ClientFrame, Identity, Refusal, ServerFrame, ThreadName};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::rate_limiter::RateLimiter;
use super::reader::{FrameBatch, FrameReader, ReadError, needs_routing, report_progress_during};
use super::relay::Relay;
use super::request_window::{IncomingRequest, RequestWindow};
use super::{Backend, ClientContext, Outbox};
use crate::audit::SessionAudit;
use crate::forwarding::{Hop, Lane, RequestForwarder, Route, encode_frame};
use crate::inbox::Event;
use crate::refusal::create_retry_refusal;

/// A session beyond `max_connections` ends after this long, so that live clients cannot keep its
/// slot. A longer sync reconnects and resumes.
const EXCESS_SESSION_TIMEOUT: Duration = Duration::from_secs(10);
/// A host that refuses a connection has probably just crashed. The session waits this long for its
/// successor, because the client's backoff after a refusal is longer than the election.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// Beyond `max_frames_per_second`, a connection only waits unless it sends more frames than this at once.
/// A new connection would spend its burst on opening the session again.
const MAX_DELAYED_FRAME_COUNT: usize = 64;

/// An authenticated connection. The node thread knows it until it is dropped.
pub(super) struct Client {
    pub id: ConnectionId,
    pub context: Arc<ClientContext>,
    pub identity: Arc<Identity>,
    pub outbox: Arc<Outbox>,
    pub forwarder: Arc<RequestForwarder>,
    /// False for an operator beyond `max_connections`, who gets only requests and a short session.
    pub is_admitted: bool,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.push_event(Event::Disconnected(self.id));
    }
}

type RunningRequests<'a> = Mutex<Option<FuturesUnordered<BoxFuture<'a, ()>>>>;

#[derive(Default)]
struct SessionState {
    is_relayed: bool,
    hop: Hop,
    has_excess_slot: bool,
    /// Whether this node has served a fetch, whose codec state a relayed one would lack.
    is_local_fetch: bool,
    relay: Option<Box<Relay>>,
    audit: Option<Box<SessionAudit>>,
    request_window: Option<Arc<RequestWindow>>,
}

impl Client {
    /// A site node has no node thread.
    pub fn push_event(&self, event: Event) {
        if let Backend::Member { inbox, .. } = &self.context.backend {
            inbox.push_event(event);
        }
    }

    pub async fn exchange_frames(&self, reader: &mut FrameReader) -> Result<Infallible, ReadError> {
        self.push_event(Event::Connected {
            connection: self.id,
            identity: self.identity.clone(),
            outbox: self.outbox.clone(),
            forwarder: self.forwarder.clone(),
        });
        let requests = RunningRequests::default();
        // Polled after the reader, so it starts the requests that the reader has just added.
        let run_requests = std::future::poll_fn(|context| {
            let mut requests = requests.lock();
            while let Some(running) = &mut *requests
                && let Poll::Ready(next) = running.poll_next_unpin(context)
            {
                // Otherwise every frame of a long session would poll the empty set.
                requests.take_if(|_| next.is_none());
            }
            Poll::Pending
        });
        tokio::select! {
            biased;
            result = self.receive_frames(reader, &requests) => result,
            result = run_requests => result,
        }
    }

    async fn receive_frames<'a>(
        &'a self,
        reader: &mut FrameReader,
        requests: &RunningRequests<'a>,
    ) -> Result<Infallible, ReadError> {
        let max_rate = self.context.limits.max_frames_per_second;
        let rate_limiter = RateLimiter::new(max_rate);
        let mut state = SessionState::default();
        loop {
            let is_relaying = state.relay.is_some();
            let batch = reader
                .read_frames(&self.context.budgets, &self.outbox, is_relaying)
                .await?;
            self.outbox.set_input_flag();
            if let Some(audit) = &mut state.audit {
                audit.record_if_due(&self.identity);
            }
            let frame_count = batch.frames.len();
            let exceeds_rate = !rate_limiter.try_admit_frames(frame_count);
            let is_flood = exceeds_rate && frame_count > MAX_DELAYED_FRAME_COUNT;
            let is_keepalive = batch.frames.iter().all(|frame| *frame == ClientFrame::Ping);
            // The batch that exceeds the rate is still delivered, so every attempt makes progress.
            if !is_relaying && !batch.frames.last().is_some_and(needs_routing) {
                self.deliver_batch(batch);
            } else {
                Box::pin(self.route_batch(&mut state, batch, requests)).await?;
            }
            if is_flood {
                let reason = format!("the connection exceeded max_frames_per_second ({max_rate})");
                return Err(create_retry_refusal(reason).into());
            }
            if exceeds_rate {
                let pause = Box::pin(rate_limiter.admit_frames(frame_count));
                match is_keepalive {
                    true => pause.await,
                    false => Box::pin(report_progress_during(pause, &self.outbox)).await,
                }
            }
        }
    }

    fn deliver_batch(&self, batch: FrameBatch) {
        // A ping skips the node thread's backlog, so that clients do not take an overloaded node for a failed one.
        let is_keepalive = match &self.context.backend {
            Backend::Member { inbox, .. } => {
                batch.frames == [ClientFrame::Ping] && inbox.is_node_running()
            }
            Backend::Site(_) => !batch.frames.is_empty(),
        };
        if is_keepalive {
            self.outbox.push_frame(ServerFrame::Pong);
            self.outbox.wake_writer();
        } else if !batch.frames.is_empty() {
            self.push_event(Event::Frames {
                connection: self.id,
                frames: batch.frames,
                byte_count: batch.permit.num_permits(),
                _permit: Some(batch.permit),
            });
        }
    }

    /// Only the last frame of `batch` may need routing.
    async fn route_batch<'a>(
        &'a self,
        state: &mut SessionState,
        mut batch: FrameBatch,
        requests: &RunningRequests<'a>,
    ) -> Result<(), Refusal> {
        if let Some(relay) = &mut state.relay {
            relay.send_bytes(&batch.undecoded).await;
        }
        let Some(frame) = batch.frames.pop() else {
            return Ok(());
        };
        if !(self.is_admitted || state.has_excess_slot) && matches!(frame, ClientFrame::Open(_)) {
            let task = self.acquire_excess_slot()?;
            requests.lock().get_or_insert_default().push(task);
            state.has_excess_slot = true;
        }
        match frame {
            ClientFrame::Request { id, request } => {
                let incoming = IncomingRequest {
                    id,
                    request,
                    byte_count: batch.permit.num_permits(),
                    hop: state.hop,
                };
                let window = state.request_window.get_or_insert_default().clone();
                let task = self.admit_request(window, incoming).await;
                requests.lock().get_or_insert_default().push(task);
                self.deliver_batch(batch);
                return Ok(());
            }
            ClientFrame::Relayed { is_final } => {
                state.hop = match (is_final, std::mem::replace(&mut state.is_relayed, true)) {
                    (true, _) => Hop::Final,
                    (false, true) => Hop::Indirect,
                    (false, false) => Hop::Entry,
                };
                if state.hop != Hop::Entry {
                    self.forwarder.forbid_indirect_routes();
                }
            }
            _ if !(self.is_admitted || state.has_excess_slot) => {
                return Err(self.context.create_full_refusal());
            }
            _ if state.relay.is_some() => {}
            ClientFrame::Open(ref request) => {
                state.relay = self.open_relay(state, &request.thread, None).await?
            }
            ClientFrame::Route { ref thread } => {
                state.relay = self.open_relay(state, thread, None).await?
            }
            // Only the host knows which caches hold a block.
            ClientFrame::Fetch(ref request) if request.cache.is_some() && !state.is_local_fetch => {
                state.relay = self.open_relay(state, &request.thread, None).await?;
                state.is_local_fetch = state.relay.is_none();
            }
            ClientFrame::Fetch(ref request)
                if !(state.is_local_fetch || self.has_replica(&request.thread).await) =>
            {
                let follower = self.select_follower(&request.thread).await;
                state.relay = self.open_relay(state, &request.thread, follower).await?;
            }
            ClientFrame::Fetch(_) => state.is_local_fetch = true,
            _ => {}
        }
        match &mut state.relay {
            Some(relay) => relay.send_bytes(&encode_frame(&frame)).await,
            None => {
                self.audit_download(state, &frame);
                batch.frames.push(frame);
            }
        }
        self.deliver_batch(batch);
        Ok(())
    }

    /// Records the read that `frame` starts on this node, if any.
    fn audit_download(&self, state: &mut SessionState, frame: &ClientFrame) {
        let thread = match frame {
            ClientFrame::Open(request) => &request.thread,
            ClientFrame::Fetch(request) => &request.thread,
            _ => return,
        };
        if let Backend::Member { admin, .. } = &self.context.backend {
            let audit = SessionAudit::start(admin.audit.clone(), &self.identity, thread.clone());
            state.audit = Some(audit.into());
        }
    }

    /// Returns a task that holds the slot, and closes the connection at [`EXCESS_SESSION_TIMEOUT`].
    fn acquire_excess_slot(&self) -> Result<BoxFuture<'_, ()>, Refusal> {
        let refusal = self.context.create_full_refusal();
        let Ok(slot) = self.context.slots.excess_sessions.try_acquire() else {
            return Err(refusal);
        };
        Ok(Box::pin(async move {
            tokio::time::sleep(EXCESS_SESSION_TIMEOUT).await;
            self.outbox.close_with_refusal(refusal);
            drop(slot);
        }))
    }

    async fn has_replica(&self, thread: &ThreadName) -> bool {
        let Backend::Member { inbox, .. } = &self.context.backend else {
            return false;
        };
        let shard = self.context.routes.get_shard(thread);
        inbox.call_node(move |node| node.is_readable(shard)).await == Ok(true)
    }

    /// Returns the follower from which this node relays downloads. Supplying every member would fill the
    /// host's link. The choice is stable, because each link carries a payload once.
    async fn select_follower(&self, thread: &ThreadName) -> Option<Arc<str>> {
        static CHOICE: LazyLock<u32> = LazyLock::new(rand::random);
        let Backend::Member { inbox, .. } = &self.context.backend else {
            return None;
        };
        let shard = self.context.routes.get_shard(thread);
        let address = inbox.call_node(move |node| {
            let replication = node.get_replication();
            let status = replication.get_status().shards.swap_remove(shard as usize);
            let mut followers = status.voters;
            followers.retain(|&node| Some(node) != status.leader && !replication.is_degraded(node));
            let index = (*CHOICE as usize)
                .checked_rem(followers.len())
                .filter(|_| !replication.is_replica(shard))?;
            replication.get_address(followers[index]).map(Arc::from)
        });
        address.await.ok()?
    }

    /// Waits until `thread` has a host, and relays to it or to `follower`. Returns `None` if this node must answer.
    async fn open_relay(
        &self,
        state: &mut SessionState,
        thread: &ThreadName,
        follower: Option<Arc<str>>,
    ) -> Result<Option<Box<Relay>>, Refusal> {
        let (context, hello) = (&self.context, &self.forwarder.hello);
        let (address, stream, host) = if let Backend::Site(upstream) = &context.backend {
            let connection = upstream.connect_to_host(hello, thread);
            let (address, stream) = upstream.report_wait(&self.outbox, connection).await?;
            (address, stream, None)
        } else {
            let route = match self.forwarder.find_indirect_route(None) {
                Some(indirect_route) if !context.routes.has_host(thread) => {
                    Some(Route::Remote(indirect_route))
                }
                _ => context.routes.wait_for_host(thread).await,
            };
            let address = match route {
                Some(Route::Remote(address)) if state.hop != Hop::Final => address,
                Some(_) => return Ok(None),
                None => return Err(create_retry_refusal("the shard has no leader")),
            };
            let (next_address, hop) = self
                .forwarder
                .select_next_hop(follower.as_ref().unwrap_or(&address));
            let open_stream = async {
                let result = context
                    .links
                    .open_connection(&next_address, Lane::Sessions, hop, hello)
                    .await;
                if result.is_err() {
                    tokio::time::sleep(FAILOVER_TIMEOUT).await;
                }
                result
            };
            let stream = tokio::select! {
                stream = open_stream => stream?,
                refusal = context.routes.wait_for_new_host(thread, &address) => return Err(refusal),
            };
            (address.clone(), stream, Some(address.to_string()))
        };
        if !state.is_relayed {
            // The writer is not woken: only a frame from the host shows the client that it is alive.
            self.outbox.push_frame(ServerFrame::Relayed { host });
        }
        let (routes, thread) = (context.routes.clone(), thread.clone());
        let host_change = async move { routes.wait_for_new_host(&thread, &address).await };
        Ok(Some(
            Relay::start(
                stream,
                self.outbox.clone(),
                context.budgets.relayed_frames.clone(),
                host_change,
            )
            .into(),
        ))
    }
}
