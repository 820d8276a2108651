//! The requests of one catch-up: finds the two mergers, compares their hashes, and reads the view.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_core::{ENGINE_VERSION, HeadView, HeadViewKey};
use serde::de::DeserializeOwned;

use super::SharedStore;
use super::protocol::{
    CatchUp, HeadViewRequest, MAX_VIEW_BYTES, Merger, MergerState, Operation, PAGE_BYTES,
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
/// A catch-up ends after this long without progress; the second while the nodes have mergers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MERGING_TIMEOUT: Duration = Duration::from_secs(30);
/// How often an idle merger is asked again, and a running one is told that the catch-up continues.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// By then, the read that requested a view has merged by itself.
const REQUESTED_VIEW_TIMEOUT: Duration = Duration::from_secs(10);
/// After a failure, the mergers are located again this often.
const MAX_RETRY_COUNT: usize = 2;
/// A view is not worth more bytes than this for each delta that the replica has not merged.
const MAX_BYTES_PER_DELTA: u64 = 4;

#[derive(PartialEq, Eq)]
enum FetchResult {
    Fetched,
    /// A node has not computed the view yet.
    Pending,
    /// The view is too large for the catch-up, or of another engine.
    Unsuitable,
    /// A node computes no view, or the two disagree.
    Failed,
}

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
    /// The key of the view that was fetched before any read.
    fetched_key: Option<HeadViewKey>,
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
            fetched_key: None,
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
        let progress_count = 2 * counts.delta_count - counts.unacknowledged_count;
        if progress_count >= self.progress.1 + MIN_PROGRESS_DELTA_COUNT {
            self.progress = (Instant::now(), progress_count);
        }
        self.progress.0.elapsed() < timeout && self.slot.needs_view()
    }

    fn connect_to_mergers(&self) -> Result<Option<[NodeClient; 2]>, SyncError> {
        let mut client = NodeClient::new(&self.config, &self.thread, None)?;
        let mergers: Vec<Merger> = client.send_operation(Operation::ListMergers)?;
        let connect = |merger| NodeClient::new(&self.config, &self.thread, Some(merger));
        Ok(match &mergers[..] {
            [first, second] if first.node_id != second.node_id => {
                Some([connect(first)?, connect(second)?])
            }
            _ => None,
        })
    }

    /// Fetches the first view of the head, and then that of the version which a replica starts to read.
    fn follow_mergers(&mut self) -> Result<(), SyncError> {
        let nodes = self
            .is_catching_up(MERGING_TIMEOUT)
            .then(|| self.connect_to_mergers());
        let Some(mut nodes) = nodes.transpose()?.flatten() else {
            return Ok(());
        };
        let (mut timeout, mut delay, mut second_poll_time) =
            (IDLE_TIMEOUT, Duration::ZERO, None::<Instant>);
        let catch_up = self.catch_up;
        let create_poll = |waits_for_view| Operation::Poll {
            catch_up,
            waits_for_view,
        };
        loop {
            if let Some(key) = self.slot.wait_for_request(delay) {
                return self.fetch_requested_view(&mut nodes, key);
            }
            if !self.is_catching_up(timeout) {
                return Ok(());
            }
            let waits_for_view = second_poll_time.is_some() && self.fetched_key.is_none();
            let mut state = nodes[0].send_operation(create_poll(waits_for_view))?;
            if state != MergerState::Idle
                && second_poll_time.is_none_or(|time| time.elapsed() >= KEEPALIVE_INTERVAL)
            {
                match nodes[1].send_operation(create_poll(false))? {
                    MergerState::Idle => state = MergerState::Idle,
                    _ => second_poll_time = Some(Instant::now()),
                }
            }
            self.slot.set_view_expected(state != MergerState::Idle);
            (timeout, delay) = match state {
                MergerState::Idle => (IDLE_TIMEOUT, IDLE_POLL_INTERVAL),
                _ if self.fetched_key.is_some() => (MERGING_TIMEOUT, KEEPALIVE_INTERVAL),
                MergerState::Merging => (MERGING_TIMEOUT, Duration::ZERO),
                MergerState::Ready(summary) => match self.fetch_view(&mut nodes, &summary)? {
                    FetchResult::Pending | FetchResult::Fetched => {
                        (MERGING_TIMEOUT, Duration::ZERO)
                    }
                    // The other backlogs of a storm may still follow.
                    FetchResult::Unsuitable if catch_up.unacknowledged_count > 0 => {
                        (IDLE_TIMEOUT, IDLE_POLL_INTERVAL)
                    }
                    FetchResult::Unsuitable | FetchResult::Failed => return Ok(()),
                },
            };
        }
    }

    fn fetch_requested_view(
        &mut self,
        nodes: &mut [NodeClient; 2],
        key: HeadViewKey,
    ) -> Result<(), SyncError> {
        if (self.fetched_key.as_ref()).is_some_and(|fetched| fetched.has_same_files(&key)) {
            return Ok(());
        }
        let (catch_up, start_time) = (self.catch_up, Instant::now());
        let create_request = |waits_for_view| Operation::BuildView {
            catch_up,
            key: key.clone(),
            has_cursor: false,
            waits_for_view,
        };
        // Both nodes then merge at the same time.
        nodes[1].send_operation::<MergerState>(create_request(false))?;
        while start_time.elapsed() < REQUESTED_VIEW_TIMEOUT && self.store.lock().is_some() {
            let result = match nodes[0].send_operation(create_request(true))? {
                MergerState::Idle => FetchResult::Failed,
                MergerState::Merging => FetchResult::Pending,
                MergerState::Ready(summary) => self.fetch_view(nodes, &summary)?,
            };
            if result != FetchResult::Pending {
                break;
            }
        }
        Ok(())
    }

    /// Gives the store the view of `summary`, which is from the first node, if the second has its hash too.
    fn fetch_view(
        &mut self,
        nodes: &mut [NodeClient; 2],
        summary: &ViewSummary,
    ) -> Result<FetchResult, SyncError> {
        let new_count = (summary.key.cursor.0).saturating_sub(self.catch_up.acknowledged_count);
        if summary.key.engine_version != ENGINE_VERSION
            || summary.byte_count > MAX_VIEW_BYTES
            || summary.byte_count as u64 > new_count.saturating_mul(MAX_BYTES_PER_DELTA)
        {
            return Ok(FetchResult::Unsuitable);
        }
        let request = Operation::BuildView {
            catch_up: self.catch_up,
            key: summary.key.clone(),
            has_cursor: true,
            waits_for_view: true,
        };
        let hash = summary.hash;
        match nodes[1].send_operation(request)? {
            MergerState::Idle => return Ok(FetchResult::Failed),
            MergerState::Merging => return Ok(FetchResult::Pending),
            MergerState::Ready(second) if second.hash == hash => {}
            MergerState::Ready(_) => {
                tracing::warn!(
                    thread = self.thread,
                    "two nodes computed different head views; neither is used"
                );
                let report = Operation::ReportMismatch {
                    hash,
                    is_merged: false,
                };
                return nodes[1]
                    .send_operation(report)
                    .map(|()| FetchResult::Failed);
            }
        }
        let view = read_view(&self.config, nodes, summary)?;
        self.fetched_key = Some(summary.key.clone());
        let (config, thread) = (self.config.clone(), self.thread.clone());
        let report_mismatch = move || {
            let report = Operation::ReportMismatch {
                hash,
                is_merged: true,
            };
            let client = NodeClient::new(&config, &thread, None);
            if let Err(error) = client.and_then(|mut client| client.send_operation::<()>(report)) {
                tracing::warn!(%error, "failed to report a wrong head view to the cluster");
            }
        };
        let start_report = || drop(std::thread::Builder::new().spawn(report_mismatch));
        self.slot.set_view(view, Box::new(start_report));
        Ok(FetchResult::Fetched)
    }
}

/// Reads the view from the cache or from either node, and from the next of them if those bytes do not
/// have its hash.
fn read_view(
    config: &ServerConfig,
    nodes: &mut [NodeClient; 2],
    summary: &ViewSummary,
) -> Result<HeadView, SyncError> {
    let first_index = usize::from(rand::random::<bool>());
    if let Some(address) = &config.cache
        && let Some(view) = nodes[first_index].read_cached_view(address, summary)
    {
        return Ok(view);
    }
    let mut read_from = |index: usize| {
        let view = summary.decode_view(&nodes[index].read_view(summary)?);
        view.ok_or_else(|| {
            SyncError::from_protocol_violation("the head view does not have its hash")
        })
    };
    read_from(first_index).or_else(|_| read_from(1 - first_index))
}
