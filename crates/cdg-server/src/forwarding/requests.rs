//! Sends the requests of one token's holder to other nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use cdg_protocol::Refusal;
use cdg_protocol::wire::{ClientDecoder, ClientFrame, Request, Response, ServerFrame};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::payloads::PayloadReceiver;
use super::{BlockReader, Lane, Links, Routes, encode_frame};
use crate::refusal::create_retry_refusal;
use crate::transport::Stream;

/// After this long without a new request, a connection is closed if it is idle, and pinged if not.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 64 << 10;

type Reply = oneshot::Sender<Result<Response, Refusal>>;
type QueuedRequest = (Request, Reply);

pub(crate) struct RequestForwarder {
    pub links: Arc<Links>,
    pub routes: Routes,
    pub token: Arc<str>,
    pub runtime: Handle,
    /// The queue of the connection to each address.
    queues: Mutex<FxHashMap<Arc<str>, mpsc::UnboundedSender<QueuedRequest>>>,
}

impl RequestForwarder {
    /// Connections will run on the current runtime.
    pub fn new(links: Arc<Links>, routes: Routes, token: &str) -> Self {
        Self {
            links,
            routes,
            token: token.into(),
            runtime: Handle::current(),
            queues: Mutex::default(),
        }
    }

    /// Queues `request` at once, so requests to one address keep the order of the calls. The caller
    /// bounds their number.
    pub fn send_request(
        &self,
        address: &str,
        request: Request,
    ) -> impl Future<Output = Result<Response, Refusal>> + use<> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| !queue.is_closed());
        let queue = queues.entry(address.into()).or_insert_with_key(|address| {
            let (queue, requests) = mpsc::unbounded_channel();
            let connection = RequestConnection {
                address: address.clone(),
                replies: Mutex::default(),
            };
            let (links, routes, token) =
                (self.links.clone(), self.routes.clone(), self.token.clone());
            self.runtime
                .spawn(connection.serve_requests(links, routes, token, requests));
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
    replies: Mutex<FxHashMap<u64, Reply>>,
}

impl RequestConnection {
    async fn serve_requests(
        self,
        links: Arc<Links>,
        routes: Routes,
        token: Arc<str>,
        mut requests: mpsc::UnboundedReceiver<QueuedRequest>,
    ) {
        let exchange = async {
            let stream = links
                .open_connection(&self.address, Lane::Requests, &token)
                .await?;
            tokio::select! {
                biased;
                result = self.read_responses(stream.reader, &stream.payloads) => result,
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
                Ok(Some((request, reply))) => {
                    self.replies.lock().insert(id, reply);
                    ClientFrame::Request { id, request }
                }
                _ if self.replies.lock().is_empty() => break,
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
        payloads: &PayloadReceiver,
    ) -> Result<(), Refusal> {
        let (mut decoder, mut input) = (ClientDecoder::default(), BytesMut::new());
        loop {
            let frame = decoder.decode_frame(&mut input);
            match frame.map_err(|error| self.create_failure(error))? {
                Some(ServerFrame::Response { id, result }) => {
                    if let Some(reply) = self.replies.lock().remove(&id) {
                        drop(reply.send(result));
                    }
                }
                Some(ServerFrame::Refused(refusal)) => return Err(refusal),

                Some(_) => {}
                None => {
                    input.reserve(READ_BYTES.min(1024 + 2 * input.len()));
                    let payload_count = payloads.get_received_count();
                    match timeout(SILENCE_TIMEOUT, stream.read_buf(&mut input)).await {
                        Ok(Ok(1..)) => {}
                        Ok(_) => return Err(self.create_failure("it closed the connection")),
                        Err(_) if payloads.get_received_count() > payload_count => {}
                        Err(_) => return Err(self.create_failure("it does not respond")),
                    }
                }
            }
        }
    }
}
