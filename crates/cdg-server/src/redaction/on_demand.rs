//! Scans the threads that a download or an index query waits for, ahead of the sweep.
//!
//! Invariant: no thread without objects waits for the bucket. So those with objects have their own queue and workers.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cdg_host::Sweep;
use cdg_wire::{Refusal, ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::scanner::{ScanContext, Scanner};

const WORKER_COUNT: usize = 4;
const ARCHIVE_WORKER_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A thread whose scan has failed cannot be requested for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Further requests are dropped. A waiting client repeats its own.
const MAX_REQUEST_COUNT: usize = 16_384;

struct ThreadQueue {
    threads: Mutex<VecDeque<ThreadName>>,
    /// One for each of `threads`.
    permits: Semaphore,
}

impl ThreadQueue {
    fn new() -> Self {
        Self {
            threads: Mutex::default(),
            permits: Semaphore::new(0),
        }
    }

    fn push_thread(&self, thread: ThreadName) {
        self.threads.lock().push_back(thread);
        self.permits.add_permits(1);
    }

    /// Returns `None` if the queue stays empty for `timeout`.
    async fn pop_thread(&self, timeout: Duration) -> Option<ThreadName> {
        let permit = tokio::time::timeout(timeout, self.permits.acquire()).await;
        permit.ok()?.ok()?.forget();
        self.threads.lock().pop_front()
    }
}

pub(super) struct OnDemandScan {
    context: Arc<ScanContext>,
    /// The queued threads, those that are being scanned, and those that have just failed.
    requested_threads: Mutex<HashSet<ThreadName>>,
    /// Its workers pass the threads that have objects to `archive_queue`.
    queue: ThreadQueue,
    archive_queue: ThreadQueue,
    scan_ended: Notify,
}

/// The unfinished sweeps of some shards at one time.
pub(super) struct Sweeps {
    shard_count: u32,
    by_shard: BTreeMap<ShardId, BTreeMap<String, Sweep>>,
}

impl Sweeps {
    pub fn is_empty(&self) -> bool {
        self.by_shard.values().all(BTreeMap::is_empty)
    }

    pub fn includes_thread(&self, thread: &ThreadName) -> bool {
        (self
            .by_shard
            .get(&get_thread_shard(thread, self.shard_count)))
        .is_some_and(|sweeps| sweeps.contains_key(thread.get_project()))
    }
}

impl OnDemandScan {
    pub fn new(context: Arc<ScanContext>) -> Self {
        Self {
            context,
            requested_threads: Mutex::default(),
            queue: ThreadQueue::new(),
            archive_queue: ThreadQueue::new(),
            scan_ended: Notify::new(),
        }
    }

    pub async fn scan_forever(self: Arc<Self>) {
        for index in 0..WORKER_COUNT + ARCHIVE_WORKER_COUNT {
            tokio::spawn(self.clone().run_worker(index >= WORKER_COUNT));
        }
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let threads = (self.context.inbox).call_node(|node| node.take_scan_requests());
            self.request_scans(threads.await.unwrap_or_default());
        }
    }

    fn request_scans(&self, threads: impl IntoIterator<Item = ThreadName>) {
        let mut requested = self.requested_threads.lock();
        for thread in threads {
            if requested.len() < MAX_REQUEST_COUNT && requested.insert(thread.clone()) {
                self.queue.push_thread(thread);
            }
        }
    }

    async fn run_worker(self: Arc<Self>, is_archive_worker: bool) {
        let mut scanner = Scanner::new(self.context.clone());
        let queue = match is_archive_worker {
            true => &self.archive_queue,
            false => &self.queue,
        };
        loop {
            let Some(thread) = queue.pop_thread(WORKER_IDLE_TIMEOUT).await else {
                scanner.stop_worker();
                continue;
            };
            if !is_archive_worker && self.context.is_archived(thread.clone()).await {
                self.archive_queue.push_thread(thread);
                continue;
            }
            let (result, scan) = (scanner.cover_thread(&thread).await, self.clone());
            tokio::spawn(async move {
                if let Err(error) = result {
                    tracing::warn!(%thread, %error, "a thread is not served, because its scan for redacted text failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                scan.requested_threads.lock().remove(&thread);
                scan.scan_ended.notify_waiters();
            });
        }
    }

    pub async fn list_sweeps(&self, shards: BTreeSet<ShardId>) -> Result<Sweeps, Refusal> {
        let read = (self.context.inbox).read_shards(shards, |reader, shard| {
            Sweep::list_unfinished(reader, shard)
        });
        Ok(Sweeps {
            shard_count: self.context.config.shard_count,
            by_shard: read.await?,
        })
    }

    /// Scans those of `threads` that need it, for at most `timeout`. Returns those that are then covered.
    pub async fn cover_threads(
        &self,
        threads: &BTreeSet<ThreadName>,
        timeout: Duration,
    ) -> Result<BTreeSet<ThreadName>, Refusal> {
        let uncovered = self.list_uncovered_threads(threads).await?;
        self.request_scans(uncovered.iter().cloned());
        let wait = async {
            loop {
                let scan_ended = self.scan_ended.notified();
                if !(uncovered.iter()).any(|thread| self.requested_threads.lock().contains(thread))
                {
                    return;
                }
                scan_ended.await;
            }
        };
        tokio::time::timeout(timeout, wait).await.ok();
        Ok(threads - &self.list_uncovered_threads(&uncovered).await?)
    }

    async fn list_uncovered_threads(
        &self,
        threads: &BTreeSet<ThreadName>,
    ) -> Result<BTreeSet<ThreadName>, Refusal> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for thread in threads {
            let shard = get_thread_shard(thread, self.context.config.shard_count);
            by_shard.entry(shard).or_default().push(thread.clone());
        }
        let shards = by_shard.keys().copied().collect();
        let read = self
            .context
            .inbox
            .read_shards(shards, move |reader, shard| {
                let mut uncovered = Vec::new();
                for thread in &by_shard[&shard] {
                    if let Some(sweep) = Sweep::read(reader, shard, thread.get_project())?
                        && !sweep.covers_thread(reader, shard, thread)?
                    {
                        uncovered.push(thread.clone());
                    }
                }
                Ok(uncovered)
            });
        Ok(read.await?.into_values().flatten().collect())
    }
}
