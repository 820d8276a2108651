//! The requests of one catch-up: finds the mergers, asks them concurrently, and reads the agreed view.

use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::Builder;
use std::time::{Duration, Instant};

use cdg_core::{ENGINE_VERSION, HeadViewKey};
use parking_lot::Mutex;

use super::SharedStore;
use super::agreement::{Agreement, Outcome};
use super::node_client::NodeClient;
use super::protocol::{
    CatchUp, MAX_MERGING_NODE_COUNT, MAX_VIEW_BYTES, Merger, MergerState, Operation, ViewSummary,
};
use crate::Store;
use crate::head_view_slot::HeadViewSlot;
use crate::heap_prefault::start_heap_prefault;
use crate::sync::{ServerConfig, SyncError};

/// Fewer new deltas are live edits, which neither extend a catch-up nor outdate a view.
const MIN_PROGRESS_DELTA_COUNT: u64 = 5_000;
/// A catch-up ends after this long without progress; the second while the nodes have mergers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MERGING_TIMEOUT: Duration = Duration::from_secs(30);
/// The shortest time between two requests to one node: if it has no merger, if the replica waits for
/// any view of the head, for a certain view, and if it only tells the node that the catch-up continues.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
const BUILD_INTERVAL: Duration = Duration::from_millis(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// By then, the read that requested a view has merged by itself.
const REQUESTED_VIEW_TIMEOUT: Duration = Duration::from_secs(10);
/// After a failure, the mergers are located again this often.
const MAX_RETRY_COUNT: usize = 2;
/// A view is not worth more bytes than this for each delta that the replica has not merged.
const MAX_BYTES_PER_DELTA: u64 = 4;

enum Event {
    /// A replica has started to read this version.
    Requested(HeadViewKey),
    /// With the index of the node.
    Answered(usize, Result<MergerState, SyncError>),
}

struct Node {
    client: Arc<Mutex<NodeClient>>,
    /// A node that has failed stays busy.
    is_busy: bool,
    next_request_time: Instant,
}

impl Node {
    /// Sends `operation` on another thread, so that a slow node delays no request to the others.
    fn start_request(&mut self, index: usize, operation: Operation, events: &Sender<Event>) {
        let (client, events) = (self.client.clone(), events.clone());
        let send_request = move || {
            let result = client.lock().send_operation(operation);
            events.send(Event::Answered(index, result)).ok();
        };
        let thread = Builder::new().name("cdg-head-view".into());
        self.is_busy = thread.spawn(send_request).is_ok();
    }
}

pub(super) struct Fetcher {
    config: ServerConfig,
    thread: String,
    store: SharedStore,
    slot: Arc<HeadViewSlot>,
    catch_up: CatchUp,
    /// Only a replica with a backlog waits for uploads, and it prefaults its heap once.
    should_prefault: bool,
    /// The store's deltas, counting acknowledged ones twice, when they last grew by much.
    progress: (Instant, u64),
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
            should_prefault: catch_up.unacknowledged_count > 0,
            progress: (Instant::now(), 0),
        }
    }

    pub fn run(mut self) {
        (self.slot).record_catch_up(self.catch_up.unacknowledged_count > 0);
        for _ in 0..=MAX_RETRY_COUNT {
            let Err(error) = self.follow_mergers() else {
                break;
            };
            tracing::debug!(%error, "failed to fetch a head view");
            self.slot.set_view_expected(false);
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

    /// Returns nodes with distinct IDs.
    fn connect_to_mergers(&self) -> Result<Vec<Node>, SyncError> {
        let mut client = NodeClient::new(&self.config, &self.thread, None)?;
        let mut mergers: Vec<Merger> = client.send_operation(Operation::ListMergers)?;
        let mut node_ids = std::collections::BTreeSet::new();
        mergers.retain(|merger| node_ids.insert(merger.node_id));
        let connect = |merger| {
            let client = NodeClient::new(&self.config, &self.thread, Some(merger))?;
            Ok(Node {
                client: Arc::new(client.into()),
                is_busy: false,
                next_request_time: Instant::now(),
            })
        };
        (mergers.iter().take(MAX_MERGING_NODE_COUNT).map(connect)).collect()
    }

    /// Fetches the first view of the head, and then that of the version which a replica starts to read.
    fn follow_mergers(&mut self) -> Result<(), SyncError> {
        if !self.is_catching_up(MERGING_TIMEOUT) {
            return Ok(());
        }
        let mut nodes = self.connect_to_mergers()?;
        let (sender, events) = channel();
        let request_sender = sender.clone();
        self.slot.set_request_listener(Box::new(move |key| {
            request_sender.send(Event::Requested(key)).ok();
        }));
        let mut agreement = Agreement::new(self.catch_up, nodes.len());
        let (mut request_time, mut working_count) = (None::<Instant>, nodes.len());
        let mut is_last_view_suitable = true;
        while working_count >= 2 && !agreement.has_requested_view() {
            let has_mergers = agreement.has_two_mergers();
            let timeout = match has_mergers && is_last_view_suitable {
                true => MERGING_TIMEOUT,
                false => IDLE_TIMEOUT,
            };
            let has_request_failed = request_time
                .is_some_and(|time| !has_mergers || time.elapsed() >= REQUESTED_VIEW_TIMEOUT);
            if has_request_failed || !self.is_catching_up(timeout) {
                break;
            }
            self.slot.set_view_expected(has_mergers);
            if let Some(index) = agreement.find_merger().filter(|_| has_mergers)
                && std::mem::take(&mut self.should_prefault)
            {
                let client = nodes[index].client.clone();
                start_heap_prefault(move || {
                    (client.lock().send_operation(Operation::CountBacklogDeltas)).ok()
                });
            }
            let delay = start_due_requests(&mut nodes, &agreement, &sender);
            let (index, result) = match events.recv_timeout(delay) {
                Ok(Event::Answered(index, result)) => (index, result),
                Ok(Event::Requested(key)) => {
                    agreement.set_requested_key(key);
                    request_time = Some(Instant::now());
                    schedule_requests(&mut nodes);
                    continue;
                }
                Err(_) => continue,
            };
            let mut state = match result {
                Ok(state) => {
                    nodes[index].is_busy = false;
                    state
                }
                Err(error) if working_count == 2 => return Err(error),
                Err(_) => {
                    working_count -= 1;
                    MergerState::Idle
                }
            };
            if let MergerState::Ready(summary) = &state {
                is_last_view_suitable = self.is_view_suitable(summary);
                match is_last_view_suitable {
                    true => {}
                    // The other backlogs of a storm may still follow.
                    false if self.catch_up.unacknowledged_count > 0 && request_time.is_none() => {
                        state = MergerState::Merging
                    }
                    false => break,
                }
            } else if state == MergerState::Idle {
                nodes[index].next_request_time = Instant::now() + IDLE_POLL_INTERVAL;
            }
            match agreement.handle_state(index, state) {
                Outcome::Unchanged => {}
                Outcome::Offered => schedule_requests(&mut nodes),
                Outcome::Agreed(summary, indexes) => self.fetch_view(&nodes, indexes, &summary)?,
                Outcome::Disagreed(ViewSummary { hash, .. }) => {
                    tracing::warn!(
                        thread = self.thread,
                        "two nodes computed different head views; neither is used"
                    );
                    let is_merged = false;
                    let report = Operation::ReportMismatch { hash, is_merged };
                    return nodes[index].client.lock().send_operation(report);
                }
            }
        }
        Ok(())
    }

    /// Returns false if the view is too large for the catch-up, or of another engine.
    fn is_view_suitable(&self, summary: &ViewSummary) -> bool {
        let new_count = (summary.key.cursor.0).saturating_sub(self.catch_up.acknowledged_count);
        summary.key.engine_version == ENGINE_VERSION
            && summary.byte_count <= MAX_VIEW_BYTES
            && summary.byte_count as u64 <= new_count.saturating_mul(MAX_BYTES_PER_DELTA)
    }

    /// Gives the store the view of `summary`, on which the nodes `indexes` agree. It reads from the cache
    /// or from either node, and from the next of them if those bytes do not have the hash.
    fn fetch_view(
        &self,
        nodes: &[Node],
        mut indexes: [usize; 2],
        summary: &ViewSummary,
    ) -> Result<(), SyncError> {
        // The third node is the host, whose link is the busiest.
        indexes.sort_unstable();
        if indexes == [0, 1] && rand::random() {
            indexes.reverse();
        }
        let [first, second] = indexes.map(|index| &nodes[index].client);
        let cached_view = (self.config.cache.as_ref())
            .and_then(|address| first.lock().read_cached_view(address, summary));
        let view = match cached_view {
            Some(view) => view,
            None => {
                (first.lock().read_view(summary)).or_else(|_| second.lock().read_view(summary))?
            }
        };
        let (config, thread, hash) = (self.config.clone(), self.thread.clone(), summary.hash);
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
        self.slot.set_view(view, Box::new(report_mismatch));
        Ok(())
    }
}

fn schedule_requests(nodes: &mut [Node]) {
    (nodes.iter_mut()).for_each(|node| node.next_request_time = Instant::now());
}

/// Returns the time until the next request is due.
fn start_due_requests(
    nodes: &mut [Node],
    agreement: &Agreement,
    events: &Sender<Event>,
) -> Duration {
    let now = Instant::now();
    for (index, node) in nodes.iter_mut().enumerate() {
        if !node.is_busy && node.next_request_time <= now {
            let operation = agreement.create_operation(index);
            node.next_request_time = now
                + match operation {
                    Operation::BuildView { .. } => BUILD_INTERVAL,
                    _ if agreement.needs_view() => HEAD_POLL_INTERVAL,
                    _ => KEEPALIVE_INTERVAL,
                };
            node.start_request(index, operation, events);
        }
    }
    let idle_nodes = nodes.iter().filter(|node| !node.is_busy);
    let delays = idle_nodes.map(|node| node.next_request_time.saturating_duration_since(now));
    delays.min().unwrap_or(KEEPALIVE_INTERVAL)
}
