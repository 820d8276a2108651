//! Sends the requests of one token's holder to other nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::BytesMut;
use cdg_wire::{ClientDecoder, ClientFrame, Refusal, Request, Response, ServerFrame};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::activity::LinkActivity;
use super::{BlockReader, ClientHello, Hop, Lane, Links, Routes, encode_frame};
use crate::client::Outbox;
use crate::refusal::create_retry_refusal;
use crate::transport::Stream;

/// After this long without a new request, a connection is closed if it is idle, and pinged if not.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for a leader that is also silent on its peer port. It leaves time to answer one ping.
const SUSPECTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const READ_BYTES: usize = 64 << 10;

type Reply = oneshot::Sender<Result<Response, Refusal>>;
type RequestQueues = FxHashMap<(Arc<str>, Hop), mpsc::UnboundedSender<QueuedRequest>>;
type QueuedRequest = (Request, Reply);

pub(crate) struct RequestForwarder {
    pub links: Arc<Links>,
    pub routes: Routes,
    pub hello: ClientHello,
    pub runtime: Handle,
    /// The client that is told of progress while its requests cross a slow link.
    pub client_outbox: Option<Arc<Outbox>>,
    /// The queue of the connection to each address.
    queues: Mutex<RequestQueues>,
    /// False if the requests have arrived by an indirect route.
    may_route_indirectly: AtomicBool,
}

impl RequestForwarder {
    /// Connections will run on the current runtime.
    pub fn new(links: Arc<Links>, routes: Routes, hello: ClientHello) -> Self {
        Self {
            links,
            routes,
            hello,
            runtime: Handle::current(),
            client_outbox: None,
            queues: Mutex::default(),
            may_route_indirectly: true.into(),
        }
    }

    pub fn forbid_indirect_routes(&self) {
        self.may_route_indirectly.store(false, Ordering::Relaxed);
    }

    /// See [`Routes::find_indirect_route`].
    pub fn find_indirect_route(&self, target: Option<&str>) -> Option<Arc<str>> {
        self.routes
            .find_indirect_route(target)
            .filter(|_| self.may_route_indirectly.load(Ordering::Relaxed))
    }

    /// Returns the member to dial for the leader at `address`. The indirect route's own address also stands for
    /// the leaders that this node does not know.
    pub fn select_next_hop(&self, address: &str) -> (Arc<str>, Hop) {
        let own_indirect_route = || {
            self.find_indirect_route(None)
                .filter(|indirect_route| **indirect_route == *address)
        };
        match self
            .find_indirect_route(Some(address))
            .or_else(own_indirect_route)
        {
            Some(indirect_route) => (indirect_route, Hop::Indirect),
            // A site node knows no leaders, so the member routes its requests.
            None if !self.links.is_member => (address.into(), Hop::Entry),
            None => (address.into(), Hop::Final),
        }
    }

    /// Queues `request` at once, so requests to one address keep the order of the calls. The caller
    /// bounds their number.
    pub fn send_request(
        &self,
        address: &str,
        request: Request,
    ) -> impl Future<Output = Result<Response, Refusal>> + use<> {
        let (next_address, hop) = self.select_next_hop(address);
        self.queue_request(next_address, hop, request)
    }

    pub fn send_directly(
        &self,
        address: &str,
        request: Request,
    ) -> impl Future<Output = Result<Response, Refusal>> + use<> {
        self.queue_request(address.into(), Hop::Final, request)
    }

    fn queue_request(
        &self,
        address: Arc<str>,
        hop: Hop,
        request: Request,
    ) -> impl Future<Output = Result<Response, Refusal>> + use<> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| !queue.is_closed());
        let queue = queues
            .entry((address, hop))
            .or_insert_with_key(|(address, _)| {
                let (queue, requests) = mpsc::unbounded_channel();
                let connection = RequestConnection {
                    address: address.clone(),
                    hop,
                    replies: Mutex::default(),
                    client_outbox: self.client_outbox.clone(),
                };
                let (links, routes, hello) =
                    (self.links.clone(), self.routes.clone(), self.hello.clone());
                self.runtime
                    .spawn(connection.serve_requests(links, routes, hello, requests));
                queue
            });
        let (reply, result) = oneshot::channel();
        // A connection that has just closed drops `reply`.
        drop(queue.send((request, reply)));
        async {
            let result = result.await;
            result.unwrap_or_else(|_| Err(create_retry_refusal("the forwarding connection closed")))
        }
    }
}

struct RequestConnection {
    address: Arc<str>,
    hop: Hop,
    replies: Mutex<FxHashMap<u64, Reply>>,
    client_outbox: Option<Arc<Outbox>>,
}

impl RequestConnection {
    async fn serve_requests(
        self,
        links: Arc<Links>,
        routes: Routes,
        hello: ClientHello,
        mut requests: mpsc::UnboundedReceiver<QueuedRequest>,
    ) {
        let exchange = async {
            let stream = links
                .open_connection(&self.address, Lane::Requests, self.hop, &hello)
                .await?;
            tokio::select! {
                biased;
                result = self.read_responses(stream.reader, &routes, &stream.payloads.activity) => result,
                result = self.write_requests(stream.writer, &mut requests) => result,
            }
        };
        let result = tokio::select! {
            result = exchange => result,
            () = routes.wait_for_departure(&self.address) => Err(self.create_failure("it no longer leads any shard")),
        };
        requests.close();
        if let Err(refusal) = result {
            let unsent = std::iter::from_fn(|| Some(requests.try_recv().ok()?.1));
            for reply in self.replies.into_inner().into_values().chain(unsent) {
                drop(reply.send(Err(refusal.clone())));
            }
        }
    }

    /// A connection that opens after its node has failed sees no departure.
    async fn wait_for_suspicion(&self, routes: &Routes, activity: &LinkActivity) {
        loop {
            tokio::time::sleep(SUSPECTED_SILENCE_TIMEOUT).await;
            routes.wait_for_silence(&self.address).await;
            if !activity.has_transfer_within(SUSPECTED_SILENCE_TIMEOUT) {
                return;
            }
        }
    }

    fn report_progress(&self) {
        if let Some(outbox) = &self.client_outbox
            && !self.replies.lock().is_empty()
        {
            outbox.report_progress();
        }
    }

    fn create_failure(&self, cause: impl std::fmt::Display) -> Refusal {
        create_retry_refusal(format!("cannot forward to {}: {cause}", self.address))
    }

    async fn write_requests(
        &self,
        mut stream: WriteHalf<Stream>,
        requests: &mut mpsc::UnboundedReceiver<QueuedRequest>,
    ) -> Result<(), Refusal> {
        for id in 0.. {
            let frame = match timeout(PING_INTERVAL, requests.recv()).await {
                // Its client has disconnected, and will send it again.
                Ok(Some((_, reply))) if reply.is_closed() => continue,
                Ok(Some((request, reply))) => {
                    self.replies.lock().insert(id, reply);
                    ClientFrame::Request { id, request }
                }
                _ if self.replies.lock().is_empty() => break,
                Ok(None) if self.replies.lock().values().all(Reply::is_closed) => break,
                Ok(None) => std::future::pending().await,
                Err(_) => ClientFrame::Ping,
            };
            let result = stream.write_all(&encode_frame(&frame)).await;
            result.map_err(|error| self.create_failure(error))?;
        }
        Ok(())
    }

    async fn read_responses(
        &self,
        mut stream: BlockReader,
        routes: &Routes,
        activity: &LinkActivity,
    ) -> Result<(), Refusal> {
        let (mut decoder, mut input) = (ClientDecoder::default(), BytesMut::new());
        loop {
            let frame = decoder.decode_frame(&mut input);
            match frame.map_err(|error| self.create_failure(error))? {
                Some(ServerFrame::Response { id, result }) => {
                    if let Ok(Response::Blobs(_)) = result {
                        activity.record_transfer();
                    }
                    if let Some(reply) = self.replies.lock().remove(&id) {
                        drop(reply.send(result));
                    }
                }
                Some(ServerFrame::Refused(refusal)) => return Err(refusal),
                Some(ServerFrame::Progress) => {
                    activity.record_transfer();
                    self.report_progress();
                }
                Some(_) => {}
                None => {
                    input.reserve(READ_BYTES.min(1024 + 2 * input.len()));
                    let read = timeout(SILENCE_TIMEOUT, stream.read_buf(&mut input));
                    let result = tokio::select! {
                        biased;
                        result = activity.report_during(read, || self.report_progress()) => result,
                        () = self.wait_for_suspicion(routes, activity) => return Err(self.create_failure("it is silent")),
                    };
                    match result {
                        Ok(Ok(1..)) => {}
                        Ok(_) => return Err(self.create_failure("it closed the connection")),
                        Err(_) if activity.has_transfer_within(SILENCE_TIMEOUT) => {}
                        Err(_) => return Err(self.create_failure("it does not respond")),
                    }
                }
            }
        }
    }
}
