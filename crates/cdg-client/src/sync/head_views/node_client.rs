//! The requests for head views to one node.

use std::time::Duration;

use bytes::Bytes;
use cdg_core::HeadView;
use serde::de::DeserializeOwned;

use super::protocol::{HeadViewRequest, Merger, Operation, PAGE_BYTES, ViewSummary};
use crate::sync::cached_pages::read_cached_pages;
use crate::sync::{RequestClient, ServerConfig, SyncError};

/// Longer than a node holds a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub struct NodeClient {
    client: RequestClient,
    thread: String,
    node_id: Option<u64>,
}

impl NodeClient {
    /// Dials `merger` itself if that is possible, so that no node relays the other's hash.
    pub fn new(
        config: &ServerConfig,
        thread: &str,
        merger: Option<&Merger>,
    ) -> Result<Self, SyncError> {
        let mut config = config.clone();
        if let Some(address) = merger.and_then(|merger| merger.address.as_ref()) {
            config.servers.retain(|server| server != address);
            config.servers.insert(0, address.clone());
        }
        Ok(Self {
            client: RequestClient::new(config, REQUEST_TIMEOUT)?,
            thread: thread.to_owned(),
            node_id: merger.map(|merger| merger.node_id),
        })
    }

    fn send_operations(
        &mut self,
        operations: impl Iterator<Item = Operation>,
    ) -> Result<Vec<Bytes>, SyncError> {
        let requests = operations.map(|operation| {
            let request = HeadViewRequest {
                thread: self.thread.clone(),
                node_id: self.node_id,
                operation,
            };
            Bytes::from(serde_json::json!({ "head_view": request }).to_string())
        });
        self.client.send_admin_batch(Vec::from_iter(requests))
    }

    pub fn send_operation<T: DeserializeOwned>(
        &mut self,
        operation: Operation,
    ) -> Result<T, SyncError> {
        let response = self.send_operations(std::iter::once(operation))?.remove(0);
        serde_json::from_slice(&response).map_err(SyncError::from_protocol_violation)
    }

    pub fn read_view(&mut self, summary: &ViewSummary) -> Result<HeadView, SyncError> {
        let pages = self.read_pages(summary, 0..summary.byte_count.div_ceil(PAGE_BYTES))?;
        (summary.decode_view(&pages.concat().into())).ok_or_else(|| {
            SyncError::from_protocol_violation("the head view does not have its hash")
        })
    }

    fn read_pages(
        &mut self,
        summary: &ViewSummary,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<Vec<Bytes>, SyncError> {
        let (offsets, hash) = (indexes.map(|index| index * PAGE_BYTES), summary.hash);
        self.send_operations(offsets.map(|offset| Operation::Read { hash, offset }))
    }

    /// Reads from this node only the pages that the cache at `address` asks for.
    pub fn read_cached_view(&mut self, address: &str, summary: &ViewSummary) -> Option<HeadView> {
        if summary.page_names.len() != summary.byte_count.div_ceil(PAGE_BYTES) {
            return None;
        }
        let pages = read_cached_pages(address, &summary.hash, &summary.page_names, |indexes| {
            (self.read_pages(summary, indexes.iter().copied())).map_err(std::io::Error::other)
        });
        let pages = pages
            .inspect_err(|error| tracing::debug!(%error, "the cache has not supplied a head view"));
        summary.decode_view(&pages.ok()?.concat().into())
    }
}
