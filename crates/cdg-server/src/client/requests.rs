//! Runs the requests of one connection concurrently, within memory limits.
//!
//! A request starts only when there is memory for its response, and keeps it until the response is
//! written. So a client may pipeline any number, and TCP sets the rate.

use std::sync::Arc;

use cdg_wire::{BlobOperation, ClientFrame, Refusal, Request, Response};
use futures_util::future::BoxFuture;

use super::Backend;
use super::request_window::{IncomingRequest, RequestWindow};
use super::session::Client;
use crate::admin::MAX_PAGE_BYTES;
use crate::forwarding::Hop;
use crate::inbox::Event;
use crate::refusal::create_retry_refusal;

const TYPICAL_LIST_BYTES: usize = 64 << 10;
const TYPICAL_SUMMARY_BYTES: usize = 4 << 10;
/// Approximates the memory of a running request, apart from its payload.
const REQUEST_OVERHEAD_BYTES: usize = 1024;
/// A request up to this size may take all of its connection's exempt budget. A batch of reads fits.
const MAX_EXEMPT_REQUEST_BYTES: usize = 64 << 10;

impl Client {
    /// Waits until there is memory for `incoming`, and returns the task that answers it.
    pub async fn admit_request(
        &self,
        window: Arc<RequestWindow>,
        incoming: IncomingRequest,
    ) -> BoxFuture<'_, ()> {
        let budgets = &self.context.budgets;
        let byte_count = incoming.byte_count + REQUEST_OVERHEAD_BYTES;
        let response_bytes = get_max_response_bytes(&incoming.request);
        // The forwarding member has counted the request. Otherwise two nodes could each wait for
        // the other's budget.
        let is_forwarded = incoming.hop != Hop::Entry;
        let reserve_memory = async {
            let connection_permit = window.requests.reserve_bytes(byte_count).await;
            let node_budget = match response_bytes {
                _ if is_forwarded => return (connection_permit, None),
                0 => &budgets.requests,
                _ => &budgets.read_requests,
            };
            let may_be_exempt = byte_count <= MAX_EXEMPT_REQUEST_BYTES;
            let node_permit = tokio::select! {
                biased;
                permit = window.exempt_requests.reserve_bytes(byte_count), if may_be_exempt => permit,
                permit = node_budget.reserve_bytes(byte_count) => permit,
            };
            (connection_permit, Some(node_permit))
        };
        // The memory may be held by requests that are crossing a slow link.
        let request_permits = (self.context.links.activity)
            .report_during(reserve_memory, || self.outbox.report_progress())
            .await;
        Box::pin(async move {
            let _request_permits = request_permits;
            let _response_permits = match response_bytes {
                0 => None,
                _ => Some((
                    window.responses.reserve_bytes(response_bytes).await,
                    tokio::select! {
                        biased;
                        permit = window.exempt_response.reserve_bytes(1) => permit,
                        permit = budgets.responses.reserve_bytes(response_bytes) => permit,
                    },
                )),
            };
            let id = incoming.id;
            let result = self.execute_request(incoming).await;
            self.outbox.write_response(id, result, response_bytes).await;
        })
    }

    async fn execute_request(&self, incoming: IncomingRequest) -> Result<Response, Refusal> {
        let admin = match &self.context.backend {
            Backend::Member { admin, .. } => admin,
            Backend::Site(upstream) => {
                let forward = |request| upstream.send_request(&self.forwarder, request);
                return self
                    .context
                    .site_view_cache
                    .handle_request(incoming.request, forward)
                    .await;
            }
        };
        let result = match &incoming.request {
            Request::Admin(payload) => {
                let result = Box::pin(admin.handle_request(&self.identity, payload, incoming.hop));
                result.await.map(Response::Admin)
            }
            request => {
                self.execute_on_node(request.clone(), incoming.byte_count)
                    .await
            }
        };
        let address = match result {
            Err(Refusal::Redirect { address }) if incoming.hop != Hop::Final => address,
            // The leader may be a node from which this one receives nothing.
            Err(refusal @ Refusal::Retry { .. }) if incoming.hop == Hop::Entry => self
                .forwarder
                .find_indirect_route(None)
                .ok_or(refusal)?
                .to_string(),
            result => return result,
        };
        match self
            .forwarder
            .send_request(&address, incoming.request)
            .await
        {
            Err(Refusal::Redirect { .. }) => Err(create_retry_refusal(format!(
                "{address} no longer leads the shard"
            ))),
            result => result,
        }
    }

    async fn execute_on_node(
        &self,
        request: Request,
        byte_count: usize,
    ) -> Result<Response, Refusal> {
        let (id, result) = self.outbox.subscribe_to_result();
        self.push_event(Event::Frames {
            connection: self.id,
            frames: vec![ClientFrame::Request { id, request }],
            byte_count,
            _permit: None,
        });
        let result = result.await;
        result.unwrap_or_else(|_| Err(create_retry_refusal("the node is stopping")))
    }
}

fn get_max_response_bytes(request: &Request) -> usize {
    match request {
        Request::Blobs { operations, .. } => operations
            .iter()
            .map(BlobOperation::get_max_result_bytes)
            .sum(),
        Request::Admin(_) => MAX_PAGE_BYTES,
        Request::ValidateChunk { .. } => TYPICAL_SUMMARY_BYTES,
        _ => TYPICAL_LIST_BYTES,
    }
}
