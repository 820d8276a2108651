//! The requests of one catch-up: finds the two mergers, compares their hashes, and reads the view.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_core::{ENGINE_VERSION, HeadView};
use serde::de::DeserializeOwned;

use super::SharedStore;
use super::protocol::{
    CatchUp, HeadViewRequest, MAX_VIEW_BYTES, Merger, MergerState, Operation, PAGE_BYTES, ViewHash,
    ViewSummary,
};
use crate::Store;
use crate::head_view_slot::HeadViewSlot;
use crate::sync::cached_pages::read_cached_pages;
use crate::sync::{RequestClient, ServerConfig, SyncError};

/// Longer than a node holds a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Fewer new deltas are live edits, which neither extend a catch-up nor outdate a view.
const MIN_PROGRESS_DELTA_COUNT: u64 = 5_000;
/// A catch-up ends after this long without progress; the second while a view is being computed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MERGING_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the bytes that a catch-up spends on views which a growing thread outdates.
const MAX_FETCH_COUNT: usize = 4;
/// After a failure, the mergers are located again this often.
const MAX_RETRY_COUNT: usize = 2;
/// A view is not worth more bytes than this for each delta that the replica has not merged.
const MAX_BYTES_PER_DELTA: u64 = 4;

struct NodeClient {
    client: RequestClient,
    thread: String,
    node_id: Option<u64>,
}

impl NodeClient {
    /// Dials `merger` itself if that is possible, so that no node relays the other's hash.
    fn new(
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

    fn send_operation<T: DeserializeOwned>(
        &mut self,
        operation: Operation,
    ) -> Result<T, SyncError> {
        let response = self.send_operations(std::iter::once(operation))?.remove(0);
        serde_json::from_slice(&response).map_err(SyncError::from_protocol_violation)
    }

    fn read_view(&mut self, summary: &ViewSummary) -> Result<Bytes, SyncError> {
        let pages = self.read_pages(summary, 0..summary.byte_count.div_ceil(PAGE_BYTES))?;
        Ok(pages.concat().into())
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
    fn read_cached_view(&mut self, address: &str, summary: &ViewSummary) -> Option<HeadView> {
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

pub(super) struct Fetcher {
    config: ServerConfig,
    thread: String,
    store: SharedStore,
    slot: Arc<HeadViewSlot>,
    catch_up: CatchUp,
    /// The store's deltas, counting acknowledged ones twice, when they last grew by much.
    progress: (Instant, u64),
    delta_count: u64,
    /// The log offset of each view that was fetched.
    fetched_offsets: Vec<u64>,
}

impl Fetcher {
    pub fn new(
        config: ServerConfig,
        store: &Store,
        shared_store: SharedStore,
        catch_up: CatchUp,
    ) -> Self {
        Self {
            config,
            thread: store.get_thread().to_owned(),
            store: shared_store,
            slot: store.get_head_view_slot().clone(),
            catch_up,
            progress: (Instant::now(), 0),
            delta_count: 0,
            fetched_offsets: Vec::new(),
        }
    }

    pub fn run(mut self) {
        for _ in 0..=MAX_RETRY_COUNT {
            let Err(error) = self.follow_mergers() else {
                break;
            };
            tracing::debug!(%error, "failed to fetch a head view");
            if !matches!(error, SyncError::Unavailable(_)) {
                break;
            }
        }
        self.slot.finish_catch_up();
    }

    /// Returns whether the sync has made progress within `timeout`.
    fn is_catching_up(&mut self, timeout: Duration) -> bool {
        let counts = self.store.lock().as_ref().map(Store::get_counts);
        let Some(Ok(counts)) = counts else {
            return false;
        };
        self.delta_count = counts.delta_count;
        let progress_count = 2 * counts.delta_count - counts.unacknowledged_count;
        if progress_count >= self.progress.1 + MIN_PROGRESS_DELTA_COUNT {
            self.progress = (Instant::now(), progress_count);
        }
        self.progress.0.elapsed() < timeout
            && self.slot.needs_view()
            && self.fetched_offsets.len() < MAX_FETCH_COUNT
    }

    fn follow_mergers(&mut self) -> Result<(), SyncError> {
        if !self.is_catching_up(MERGING_TIMEOUT) {
            return Ok(());
        }
        let mut client = NodeClient::new(&self.config, &self.thread, None)?;
        let mergers: Vec<Merger> = client.send_operation(Operation::ListMergers)?;
        drop(client);
        let Some([first, second]) = mergers
            .first_chunk()
            .filter(|[first, second]| first.node_id != second.node_id)
        else {
            return Ok(());
        };
        let [first, second] =
            [first, second].map(|merger| NodeClient::new(&self.config, &self.thread, Some(merger)));
        let (mut nodes, mut known_state, mut timeout) = ([first?, second?], None, IDLE_TIMEOUT);
        let catch_up = self.catch_up;
        while self.is_catching_up(timeout) {
            let state = nodes[0].send_operation(Operation::Poll {
                catch_up,
                known_state,
            })?;
            timeout = IDLE_TIMEOUT;
            known_state = Some(MergerState::clone(&state));
            match state {
                MergerState::Idle => self.slot.set_view_expected(false),
                MergerState::Merging => {
                    let poll = Operation::Poll {
                        catch_up,
                        known_state: None,
                    };
                    let is_merging =
                        nodes[1].send_operation::<MergerState>(poll)? != MergerState::Idle;
                    self.slot.set_view_expected(is_merging);
                    timeout = MERGING_TIMEOUT;
                }
                MergerState::Ready(summary) if self.is_worth_fetching(&summary) => {
                    let key = summary.key.clone();
                    match nodes[1].send_operation::<Option<ViewHash>>(Operation::ComputeHash {
                        catch_up,
                        key,
                    })? {
                        Some(hash) if hash == summary.hash => {
                            self.fetch_view(&mut nodes, &summary)?
                        }
                        Some(_) => {
                            tracing::warn!(
                                thread = self.thread,
                                "two nodes computed different head views; neither is used"
                            );
                            let (hash, is_merged) = (summary.hash, false);
                            return nodes[1]
                                .send_operation(Operation::ReportMismatch { hash, is_merged });
                        }
                        None => (known_state, timeout) = (None, MERGING_TIMEOUT),
                    }
                }
                MergerState::Ready(_) => {}
            }
        }
        Ok(())
    }

    /// A second view is fetched only once the download has passed the first.
    fn is_worth_fetching(&self, summary: &ViewSummary) -> bool {
        let (offset, _) = summary.key.cursor;
        let new_count = offset.saturating_sub(self.catch_up.acknowledged_count);
        summary.key.engine_version == ENGINE_VERSION
            && summary.byte_count <= MAX_VIEW_BYTES
            && summary.byte_count as u64 <= new_count.saturating_mul(MAX_BYTES_PER_DELTA)
            && (self.fetched_offsets.last()).is_none_or(|&last| {
                offset >= last + MIN_PROGRESS_DELTA_COUNT && self.delta_count >= last
            })
    }

    /// Reads the view from the cache or from either node, and from the next of them if those bytes do not
    /// have its hash.
    fn fetch_view(
        &mut self,
        nodes: &mut [NodeClient; 2],
        summary: &ViewSummary,
    ) -> Result<(), SyncError> {
        self.slot.set_view_expected(true);
        let first_index = usize::from(rand::random::<bool>());
        let cached_view = (self.config.cache.as_ref())
            .and_then(|address| nodes[first_index].read_cached_view(address, summary));
        let mut read_view = |index: usize| {
            let view = summary.decode_view(&nodes[index].read_view(summary)?);
            view.ok_or_else(|| {
                SyncError::from_protocol_violation("the head view does not have its hash")
            })
        };
        let view = match cached_view {
            Some(view) => view,
            None => read_view(first_index).or_else(|_| read_view(1 - first_index))?,
        };
        self.fetched_offsets.push(summary.key.cursor.0);
        let (config, thread, hash) = (self.config.clone(), self.thread.clone(), summary.hash);
        let report_mismatch = move || {
            let report = Operation::ReportMismatch {
                hash,
                is_merged: true,
            };
            let result = NodeClient::new(&config, &thread, None)
                .and_then(|mut client| client.send_operation::<()>(report));
            if let Err(error) = result {
                tracing::warn!(%error, "failed to report a wrong head view to the cluster");
            }
        };
        let start_report = || drop(std::thread::Builder::new().spawn(report_mismatch));
        self.slot.set_view(view, Box::new(start_report));
        Ok(())
    }
}
