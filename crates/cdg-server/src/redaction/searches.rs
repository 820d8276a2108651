//! The searches that clients have requested. Their texts exist only in memory.
//!
//! A search has one queue for all the shards of this node. It holds one page of each, newest thread first. It continues without
//! its client, unless it is a dry run. After a failover or the move of a replica, the
//! client's next poll starts it on the new leader, which skips the threads whose checkpoints have
//! nothing to report.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_delta::BlobRange;
use cdg_host::{FingerprintState, ScanState, ThreadPage};
use cdg_wire::{AccessRole, Identity, Refusal, ShardId, ThreadName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::scanner::{ScanContext, ScanError, Scanner, get_unix_ms};
use super::wire::{
    MAX_SHARED_RANGE_COUNT, ReportCursor, Search, SearchPoll, SearchProgress, SearchTask,
    ThreadReport, UNSEARCHED_PREFIX,
};
use crate::refusal::create_retry_refusal;

const MAX_SEARCH_COUNT: usize = 1024;
/// The most searches of one user that have threads left.
const MAX_ACTIVE_SEARCH_COUNT: usize = 4;
const MAX_WORKER_COUNT: usize = 4;
/// A search without work, or a dry run, ends when its client has been silent for this long.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// The delays before the attempts to scan a thread.
const ATTEMPT_DELAYS_MS: [u64; 4] = [0, 500, 2000, 8000];
/// The number of reports, paths, messages and ranges at which a response takes no further report.
const PAGE_ITEM_COUNT: usize = 4096;

/// A search, and the user who requested it.
type SearchKey = (Search, Arc<str>);

struct SearchState {
    /// Threads by their creation times.
    queue: BinaryHeap<(u64, ThreadName, ShardId)>,
    shards: HashMap<ShardId, ShardReports>,
    blob_ranges: BTreeSet<BlobRange>,
    start_time_ms: u64,
    min_write_time_ms: u64,
    poll_time: Instant,
}

struct ShardReports {
    list_id: u64,
    /// The threads of the pages so far that have no report yet.
    queued_count: usize,
    /// The `after` of the next page of threads, if there is one.
    next_page: Option<String>,
    skipped_threads: BTreeSet<String>,
    /// See [`SearchTask::start_revision`].
    start_revision: u64,
    /// The number of earlier reports, which the client has received.
    dropped_count: usize,
    reports: VecDeque<ThreadReport>,
}

impl ShardReports {
    /// Returns a lower bound, which is 0 only at the end.
    fn count_remaining_threads(&self) -> usize {
        self.queued_count + usize::from(self.next_page.is_some())
    }
}

impl SearchState {
    fn is_active(&self) -> bool {
        (self.shards.values()).any(|shard| shard.count_remaining_threads() > 0)
    }

    fn add_blob_ranges<'a>(&mut self, ranges: impl IntoIterator<Item = &'a BlobRange>) {
        if self.blob_ranges.len() < MAX_SHARED_RANGE_COUNT {
            self.blob_ranges.extend(ranges);
        }
    }

    fn add_page(&mut self, shard: ShardId, (mut threads, next_page): ThreadPage) {
        if let Some(state) = self.shards.get_mut(&shard) {
            threads.retain(|(_, thread)| !state.skipped_threads.contains(thread.as_str()));
            (state.queued_count, state.next_page) = (state.queued_count + threads.len(), next_page);
            (self.queue)
                .extend((threads.into_iter()).map(|(time_ms, thread)| (time_ms, thread, shard)));
        }
    }

    /// The client's next poll is redirected, and starts the search on the leader.
    fn remove_shard(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
        self.queue.retain(|&(.., other)| other != shard);
    }

    /// Returns `None` if the search has not started in the shard.
    fn answer_poll(&mut self, poll: &SearchPoll) -> Option<SearchProgress> {
        self.poll_time = Instant::now();
        self.start_time_ms = (self.start_time_ms)
            .min(get_unix_ms().saturating_sub(poll.elapsed_ms))
            .min(poll.cursor.start_time_ms.unwrap_or(u64::MAX));
        self.min_write_time_ms =
            (self.min_write_time_ms).max(poll.cursor.start_time_ms.unwrap_or(0));
        self.add_blob_ranges(&poll.blob_ranges);
        let shard = self.shards.get_mut(&poll.shard)?;
        while poll.cursor.list_id == shard.list_id
            && shard.dropped_count < poll.cursor.report_count
            && shard.reports.pop_front().is_some()
        {
            shard.dropped_count += 1;
        }
        let mut item_count = 0;
        let page = shard.reports.iter().take_while(|report| {
            let has_space = item_count < PAGE_ITEM_COUNT;
            item_count += 1 + report.paths.len() + report.messages.len();
            item_count += report.failures.len() + report.blob_ranges.len();
            has_space
        });
        let reports = Vec::from_iter(page.cloned());
        let report_count = shard.dropped_count + reports.len();
        let remaining_count = shard.reports.len() - reports.len() + shard.count_remaining_threads();
        Some(SearchProgress {
            reports,
            cursor: ReportCursor {
                list_id: shard.list_id,
                report_count,
                start_time_ms: Some(self.start_time_ms),
            },
            remaining_count,
        })
    }
}

pub(super) struct Searches {
    context: Arc<ScanContext>,
    states: Mutex<HashMap<SearchKey, Arc<Mutex<SearchState>>>>,
    worker_permits: Semaphore,
}

impl Searches {
    pub fn new(context: Arc<ScanContext>) -> Self {
        Self {
            context,
            states: Mutex::default(),
            worker_permits: Semaphore::new(MAX_WORKER_COUNT),
        }
    }

    /// Lists the projects in which a search has threads left to redact.
    pub fn list_active_projects(&self) -> BTreeSet<String> {
        let states = self.states.lock();
        let active = (states.iter())
            .filter(|((search, _), state)| !search.is_dry_run && state.lock().is_active());
        active
            .map(|((search, _), _)| search.project.clone())
            .collect()
    }

    pub async fn poll_search(
        self: &Arc<Self>,
        identity: &Identity,
        poll: SearchPoll,
    ) -> Result<SearchProgress, Refusal> {
        let (shard, project) = (poll.shard, poll.search.project.clone());
        let role = match poll.search.is_dry_run {
            true => AccessRole::Read,
            false => AccessRole::Write,
        };
        identity.check_role(&project, role)?;
        let key = (poll.search.clone(), identity.user.clone());
        // A node that has lost the leadership still finishes its threads, through the new leader.
        let state = self.states.lock().get(&key).cloned();
        if let Some(progress) = state.and_then(|state| state.lock().answer_poll(&poll)) {
            return Ok(progress);
        }
        self.context.confirm_leadership(shard).await?;
        if poll.is_time_request {
            let start_time_ms = Some(get_unix_ms().saturating_sub(poll.elapsed_ms));
            return Ok(SearchProgress {
                reports: Vec::new(),
                cursor: ReportCursor {
                    start_time_ms,
                    ..poll.cursor
                },
                remaining_count: 1,
            });
        }
        let start_revision = self.read_revision(poll.search.clone(), shard).await?;
        let state = self.start_search(key)?;
        let page = self.read_page(project, shard, String::new()).await?;
        let state = &mut *state.lock();
        if let Entry::Vacant(entry) = state.shards.entry(shard) {
            entry.insert(ShardReports {
                list_id: rand::random(),
                queued_count: 0,
                next_page: None,
                skipped_threads: poll.skipped_threads.clone(),
                start_revision,
                dropped_count: 0,
                reports: VecDeque::new(),
            });
            state.add_page(shard, page);
        }
        Ok(state.answer_poll(&poll).expect("the shard was added"))
    }

    async fn read_revision(&self, search: Search, shard: ShardId) -> Result<u64, Refusal> {
        let cluster = self.context.config.get_cluster_id().0;
        let state = self.context.inbox.read_shard(shard, move |reader| {
            let key = (search.project.as_str(), search.text.as_str());
            FingerprintState::read(reader, shard, key, &cluster, get_unix_ms())
        });
        Ok(state.await?.revision)
    }

    async fn read_page(
        &self,
        project: String,
        shard: ShardId,
        after: String,
    ) -> Result<ThreadPage, Refusal> {
        let page = self.context.inbox.read_shard(shard, move |reader| {
            ScanState::list_threads(reader, shard, &project, &after)
        });
        page.await
    }

    /// Fills an empty queue with the next page of each shard.
    async fn refill_queue(&self, project: &str, state: &Mutex<SearchState>) {
        while state.lock().queue.is_empty() {
            let pages = Vec::from_iter(
                (state.lock().shards.iter())
                    .filter_map(|(&shard, reports)| Some((shard, reports.next_page.clone()?))),
            );
            if pages.is_empty() {
                return;
            }
            for (shard, after) in pages {
                match self.read_page(project.to_owned(), shard, after).await {
                    Ok(page) => state.lock().add_page(shard, page),
                    Err(_) => state.lock().remove_shard(shard),
                }
            }
        }
    }

    /// Returns the search `key`, which may be running already.
    fn start_search(self: &Arc<Self>, key: SearchKey) -> Result<Arc<Mutex<SearchState>>, Refusal> {
        let mut states = self.states.lock();
        if let Some(state) = states.get(&key) {
            return Ok(state.clone());
        }
        let own_searches =
            (states.iter()).filter(|((_, user), state)| *user == key.1 && state.lock().is_active());
        if own_searches.count() >= MAX_ACTIVE_SEARCH_COUNT || states.len() >= MAX_SEARCH_COUNT {
            return Err(create_retry_refusal(format!(
                "a node runs at most {MAX_ACTIVE_SEARCH_COUNT} searches for one user, and {MAX_SEARCH_COUNT} in all"
            )));
        }
        let state = Arc::new(Mutex::new(SearchState {
            queue: BinaryHeap::new(),
            shards: HashMap::new(),
            blob_ranges: BTreeSet::new(),
            start_time_ms: u64::MAX,
            min_write_time_ms: 0,
            poll_time: Instant::now(),
        }));
        states.insert(key.clone(), state.clone());
        tokio::spawn(self.clone().run_search(key, state.clone()));
        Ok(state)
    }

    async fn run_search(self: Arc<Self>, key: SearchKey, state: Arc<Mutex<SearchState>>) {
        let (mut scanner, mut permit) = (Scanner::new(self.context.clone()), None);
        loop {
            self.refill_queue(&key.0.project, &state).await;
            let next = state.lock().queue.pop();
            let is_abandoned = state.lock().poll_time.elapsed() > CLIENT_TIMEOUT;
            if is_abandoned && (next.is_none() || key.0.is_dry_run) {
                break;
            }
            let Some((_, thread, shard)) = next else {
                scanner.stop_worker();
                permit = None;
                tokio::time::sleep(IDLE_INTERVAL).await;
                continue;
            };
            if permit.is_none() {
                permit = self.worker_permits.acquire().await.ok();
            }
            let start_time_ms = state.lock().start_time_ms;
            let min_write_time_ms = state.lock().min_write_time_ms;
            let start_revision =
                (state.lock().shards.get(&shard)).map_or(0, |reports| reports.start_revision);
            let task = SearchTask {
                start_revision: (!key.0.is_dry_run).then_some(start_revision),
                start_time_ms,
                min_write_time_ms,
                search: key.0.clone(),
                user: key.1.clone(),
                blob_ranges: state.lock().blob_ranges.clone(),
            };
            let report = self.scan_with_retries(&mut scanner, shard, &thread, task);
            let (report, mut state) = (report.await, state.lock());
            let Some(report) = report else {
                state.remove_shard(shard);
                continue;
            };
            state.add_blob_ranges(&report.blob_ranges);
            if let Some(shard) = state.shards.get_mut(&shard) {
                shard.queued_count = shard.queued_count.saturating_sub(1);
                // Without a client, the reports of all threads would accumulate.
                if !is_abandoned || !report.is_empty() {
                    shard.reports.push_back(report);
                }
            }
        }
        scanner.stop_worker();
        self.states.lock().remove(&key);
    }

    /// Returns whether this node neither stores nor leads `shard`, as after the node's removal.
    async fn has_lost_replica(&self, shard: ShardId) -> bool {
        (self.context.inbox.read_shard(shard, |_| Ok(())).await).is_err()
            && self.context.confirm_leadership(shard).await.is_err()
    }

    /// Returns `None` if another node must scan `thread`, because this one has lost `shard`.
    async fn scan_with_retries(
        &self,
        scanner: &mut Scanner,
        shard: ShardId,
        thread: &ThreadName,
        task: SearchTask,
    ) -> Option<ThreadReport> {
        let (mut failures, mut has_crashed) = (Vec::new(), false);
        for delay_ms in ATTEMPT_DELAYS_MS {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            failures.clear();
            match scanner.scan_thread(thread, Some(task.clone())).await {
                Ok(Some(report)) => return Some(report),
                Ok(None) => break,
                Err(_) if self.has_lost_replica(shard).await => return None,
                Err(error) => {
                    failures.push(format!("{UNSEARCHED_PREFIX}{error}"));
                    if matches!(error, ScanError::Process(_))
                        && std::mem::replace(&mut has_crashed, true)
                    {
                        break;
                    }
                }
            }
        }
        Some(ThreadReport {
            thread: thread.to_string(),
            failures,
            ..ThreadReport::default()
        })
    }
}
