//! Computes and serves head views while many replicas catch up with one thread.
//!
//! Up to three nodes with a replica of the thread's shard each run a *merger* process on their local log.
//! A replica needs equal hashes from two. A node starts a merger only once the requests of replicas show that
//! it saves them `head_view_min_deltas` together, and no request of a sync ever waits for one.

mod process;
mod site_cache;
mod thread_state;
mod wire;
mod worker;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_client::sync::head_views::protocol::{
    CatchUp, HeadViewRequest, MAX_MERGING_NODE_COUNT, Merger, MergerState, Operation, PAGE_BYTES,
};
use cdg_host::read_end_offset;
use cdg_wire::{AccessRole, Identity, Refusal, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::time::timeout;

pub(crate) use self::site_cache::SiteViewCache;
use self::thread_state::{ThreadState, Views};
use self::wire::ViewRequest;
pub use self::worker::run_merger_worker;
use crate::config::Config;
use crate::counters::Counters;
use crate::inbox::Inbox;
use crate::refusal::create_retry_refusal;
use crate::worker::{WorkerCommandFactory, remove_old_stores};

const MAX_MERGER_COUNT: usize = 2;
/// The requested views that wait for one merger. A further one replaces the oldest.
const MAX_REQUEST_COUNT: usize = 16;
const MAX_THREAD_COUNT: usize = 1024;
/// A merger without requests for this long yields to that of another thread.
const MIN_EVICTED_IDLE_TIME: Duration = Duration::from_secs(3);
/// The longest time for which a request waits for the merger.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// Fewer deltas are live edits, which do not outdate a view.
const MIN_BULK_DELTA_COUNT: u64 = 5_000;

pub(crate) struct HeadViewService {
    config: Config,
    inbox: Arc<Inbox>,
    counters: Arc<Counters>,
    create_command: WorkerCommandFactory,
    directory: PathBuf,
    threads: Mutex<HashMap<ThreadName, Arc<ThreadState>>>,
}

fn encode_json(response: impl Serialize) -> Bytes {
    (serde_json::to_vec(&response).expect("responses are serializable")).into()
}

/// Waits while the result of `get_state` is a merge, and returns it encoded.
async fn wait_for_view(state: &ThreadState, get_state: impl Fn(&Views) -> MergerState) -> Bytes {
    let mut views = state.views.subscribe();
    let has_ended = |views: &Views| get_state(views) != MergerState::Merging;
    timeout(POLL_TIMEOUT, views.wait_for(has_ended)).await.ok();
    encode_json(get_state(&views.borrow()))
}

impl HeadViewService {
    pub fn new(
        config: &Config,
        inbox: Arc<Inbox>,
        counters: Arc<Counters>,
        create_command: WorkerCommandFactory,
    ) -> Self {
        let directory = config.data_directory.join("merger");
        remove_old_stores(&directory);
        Self {
            config: config.clone(),
            inbox,
            counters,
            create_command,
            directory,
            threads: Mutex::default(),
        }
    }

    pub async fn handle_request(
        self: &Arc<Self>,
        identity: &Identity,
        request: HeadViewRequest,
    ) -> Result<Bytes, Refusal> {
        let thread = request.thread.parse::<ThreadName>();
        let thread = thread.map_err(|error| Refusal::Invalid(error.to_string()))?;
        identity.check_thread_role(&thread, AccessRole::Read)?;
        if let Some(node_id) = request.node_id.filter(|&id| id != self.config.node_id) {
            let address =
                (self.inbox).call_node(move |node| node.get_address(node_id).map(str::to_owned));
            return Err(match address.await? {
                Some(address) => Refusal::Redirect { address },
                None => create_retry_refusal(format!("node {node_id} has no known address")),
            });
        }
        Ok(match request.operation {
            Operation::ListMergers => encode_json(self.list_mergers(&thread).await?),
            Operation::Poll { catch_up } => {
                let state = self.record_catch_up(&thread, catch_up).await?;
                encode_json(state.views.borrow().get_head_state())
            }
            Operation::BuildView {
                catch_up,
                key,
                has_cursor,
            } => {
                let state = self.record_catch_up(&thread, catch_up).await?;
                let request = ViewRequest { key, has_cursor };
                let get_state = |views: &Views| views.get_request_state(&request);
                if get_state(&state.views.borrow()) == MergerState::Merging {
                    state.request_view(&request);
                }
                wait_for_view(&state, get_state).await
            }
            Operation::CountBacklogDeltas => {
                let state = self.threads.lock().get(&thread).cloned();
                encode_json(state.map_or(0, |state| state.count_backlog_deltas()))
            }
            Operation::Read { hash, offset } => {
                let state = self.threads.lock().get(&thread).cloned();
                let view = state.and_then(|state| state.views.borrow().find_view(&hash));
                let view = view.filter(|view| offset < view.len()).ok_or_else(|| {
                    Refusal::NotFound(format!(
                        "the node has no head view with that hash and offset {offset}"
                    ))
                })?;
                view.slice(offset..view.len().min(offset + PAGE_BYTES))
            }
            Operation::ReportMismatch { hash, is_merged } => {
                self.counters.head_view_mismatches.increment();
                let other = if is_merged {
                    "a replica's merge"
                } else {
                    "another node's view"
                };
                let (user, hash) = (&*identity.user, hex::encode(hash));
                tracing::error!(%thread, user, hash, "a head view differs from {other}");
                encode_json(())
            }
        })
    }

    /// Returns two or three running members with a replica of the thread, the followers first. Nodes that agree
    /// on the shard's state return the same list.
    async fn list_mergers(&self, thread: &ThreadName) -> Result<Vec<Merger>, Refusal> {
        if self.config.limits.head_view_min_deltas == 0 {
            return Ok(Vec::new());
        }
        let (shard, own_id) = (
            get_thread_shard(thread, self.config.shard_count),
            self.config.node_id,
        );
        let list_mergers = move |node: &mut cdg_node::Node| {
            let (leader, mut voters) = (
                node.get_leader(shard),
                node.get_replication().list_voters(shard),
            );
            voters.retain(|&id| id == own_id || !node.is_suspected(id));
            voters.sort_unstable_by_key(|&id| (Some(id) == leader, id));
            let mergers = voters.into_iter().filter_map(|node_id| {
                let address = Some(node.get_address(node_id)?.to_owned());
                Some(Merger { node_id, address })
            });
            Some(Vec::from_iter(mergers.take(MAX_MERGING_NODE_COUNT)))
                .filter(|mergers| mergers.len() >= 2)
        };
        Ok(self
            .inbox
            .call_node(list_mergers)
            .await?
            .unwrap_or_default())
    }

    /// Notes that a replica needs a view of `thread`, and starts the merger if that pays now.
    async fn record_catch_up(
        self: &Arc<Self>,
        thread: &ThreadName,
        catch_up: CatchUp,
    ) -> Result<Arc<ThreadState>, Refusal> {
        let state = {
            let mut threads = self.threads.lock();
            if !threads.contains_key(thread) {
                threads.retain(|_, state| !state.is_expired());
                if threads.len() >= MAX_THREAD_COUNT {
                    return Ok(Arc::default());
                }
            }
            let state = threads.entry(thread.clone()).or_default();
            state.record_catch_up(catch_up);
            state.clone()
        };
        let min_count = self.config.limits.head_view_min_deltas;
        if min_count > 0 && state.may_start_merger() {
            let (shard, name) = (
                get_thread_shard(thread, self.config.shard_count),
                thread.clone(),
            );
            let offset =
                (self.inbox).read_shard(shard, move |reader| read_end_offset(reader, shard, &name));
            if (offset.await).is_ok_and(|offset| state.estimate_merged_count(offset) >= min_count) {
                self.start_merger(thread, &state);
            }
        }
        Ok(state)
    }

    fn start_merger(self: &Arc<Self>, thread: &ThreadName, state: &Arc<ThreadState>) {
        let threads = self.threads.lock();
        if !state.may_start_merger() {
            return;
        }
        let running = threads.values().filter(|state| state.is_merger_needed());
        if running.clone().count() >= MAX_MERGER_COUNT {
            let idlest = running.max_by_key(|state| state.get_idle_time());
            match idlest.filter(|state| state.get_idle_time() >= MIN_EVICTED_IDLE_TIME) {
                Some(idlest) => idlest.request_stop(),
                None => return,
            }
        }
        let (service, runtime, inputs) = (self.clone(), Handle::current(), state.record_start());
        let (thread, merged_state) = (thread.clone(), state.clone());
        let run_merger = move || {
            let result = service.run_merger(&runtime, &thread, &merged_state, &inputs);
            if let Err(error) = &result {
                tracing::warn!(%thread, %error, "a merger process failed; replicas merge by themselves");
            }
            merged_state.record_end(result.is_err());
        };
        let builder = std::thread::Builder::new().name("cdg-merger".into());
        if builder.spawn(run_merger).is_err() {
            state.record_end(true);
        }
    }
}
