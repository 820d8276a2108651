//! Passes the frames of an authenticated connection to the node thread, or to the thread's host.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use cdg_protocol::host::ConnectionId;
use cdg_protocol::wire::{ClientFrame, ServerFrame};
use cdg_protocol::{Identity, Refusal, ThreadName};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::rate_limiter::RateLimiter;
use super::reader::{FrameBatch, FrameReader, ReadError};
use super::relay::Relay;
use super::requests::{IncomingRequest, RequestWindow};
use super::{ClientContext, Outbox};
use crate::forwarding::{RequestForwarder, Route};
use crate::inbox::{Event, create_retry_refusal};

/// An authenticated connection. The node thread knows it until it is dropped.
pub(super) struct Client {
    pub id: ConnectionId,
    pub context: Arc<ClientContext>,
    pub identity: Arc<Identity>,
    pub outbox: Arc<Outbox>,
    pub forwarder: Arc<RequestForwarder>,
    /// False for an operator beyond `max_connections`, who may only send requests.
    pub is_admitted: bool,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.context.inbox.push_event(Event::Disconnected(self.id));
    }
}

type RunningRequests<'a> = Mutex<Option<FuturesUnordered<BoxFuture<'a, ()>>>>;

#[derive(Default)]
struct SessionState {
    is_relayed: bool,
    is_final: bool,
    relay: Option<Box<Relay>>,
    request_window: Option<Arc<RequestWindow>>,
}

impl Client {
    pub async fn exchange_frames(&self, reader: &mut FrameReader) -> Result<Infallible, ReadError> {
        self.context.inbox.push_event(Event::Connected {
            connection: self.id,
            identity: self.identity.clone(),
            outbox: self.outbox.clone(),
            forwarder: self.forwarder.clone(),
        });
        let requests = RunningRequests::default();
        // Polled after the reader, so it starts the requests that the reader has just added.
        let run_requests = std::future::poll_fn(|context| {
            if let Some(requests) = &mut *requests.lock() {
                while let Poll::Ready(Some(())) = requests.poll_next_unpin(context) {}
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
        let mut rate_limiter = RateLimiter::new(max_rate, Instant::now());
        let mut state = SessionState::default();
        loop {
            let is_relaying = state.relay.is_some();
            let batch = reader
                .read_frames(&self.context.budgets, &self.outbox, is_relaying)
                .await?;
            let is_within_rate = rate_limiter.try_consume(batch.frames.len(), Instant::now());
            // The batch that exceeds the rate is still delivered, so every attempt makes progress.
            if !is_relaying && !batch.frames.last().is_some_and(needs_routing) {
                self.deliver_batch(batch);
            } else {
                Box::pin(self.route_batch(&mut state, batch, requests)).await?;
            }
            if !is_within_rate {
                let reason = format!("the connection exceeded max_frames_per_second ({max_rate})");
                return Err(create_retry_refusal(reason).into());
            }
        }
    }

    fn deliver_batch(&self, batch: FrameBatch) {
        if !batch.frames.is_empty() {
            self.context.inbox.push_event(Event::Frames {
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
        match frame {
            ClientFrame::Request { id, request } => {
                let incoming = IncomingRequest {
                    id,
                    request,
                    byte_count: batch.permit.num_permits(),
                    is_final: state.is_final,
                };
                let window = state.request_window.get_or_insert_default().clone();
                let task = self.admit_request(window, incoming).await;
                requests.lock().get_or_insert_default().push(task);
                self.deliver_batch(batch);
                return Ok(());
            }
            ClientFrame::Relayed { is_final } => {
                (state.is_relayed, state.is_final) = (true, is_final)
            }
            _ if !self.is_admitted => return Err(self.context.create_full_refusal()),
            ClientFrame::Open(ref request) if state.relay.is_none() => {
                state.relay = self.open_relay(state, &request.thread).await?.map(Box::new);
            }
            ClientFrame::Route { ref thread } if state.relay.is_none() => {
                state.relay = self.open_relay(state, thread).await?.map(Box::new);
            }
            _ => {}
        }
        match &mut state.relay {
            Some(relay) => relay.send_frame(&frame).await,
            None => batch.frames.push(frame),
        }
        self.deliver_batch(batch);
        Ok(())
    }

    /// Waits until `thread` has a host. Returns `None` if this node must answer.
    async fn open_relay(
        &self,
        state: &mut SessionState,
        thread: &ThreadName,
    ) -> Result<Option<Relay>, Refusal> {
        let address = match self.context.routes.wait_for_host(thread).await {
            Some(Route::Remote(address)) if !state.is_final => address,
            Some(_) => return Ok(None),
            None => return Err(create_retry_refusal("the shard has no leader")),
        };
        if !state.is_relayed {
            let host = self.context.links.is_member.then(|| address.to_string());
            // The writer is not woken: only a frame from the host shows the client that it is alive.
            self.outbox.push_frame(ServerFrame::Relayed { host });
        }
        let relay = Relay::open(
            &self.forwarder,
            address,
            thread.clone(),
            self.outbox.clone(),
        );
        relay.await.map(Some)
    }
}

/// Returns whether `frame` may have to go elsewhere than to the node thread, or changes where later
/// frames go.
pub(super) fn needs_routing(frame: &ClientFrame) -> bool {
    matches!(
        frame,
        ClientFrame::Open { .. }
            | ClientFrame::Route { .. }
            | ClientFrame::Fetch { .. }
            | ClientFrame::Relayed { .. }
            | ClientFrame::Request { .. }
    )
}
