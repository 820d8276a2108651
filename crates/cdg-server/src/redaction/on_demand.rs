//! Scans the threads that a download or an index query waits for, ahead of the sweep.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cdg_host::Sweep;
use cdg_wire::{Refusal, ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::scanner::{ScanContext, Scanner};

const WORKER_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A thread whose scan has failed cannot be requested for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Further requests are dropped. A waiting client repeats its own.
const MAX_REQUEST_COUNT: usize = 16_384;

#[derive(Default)]
struct Requests {
    queue: VecDeque<ThreadName>,
    /// The queued threads, those that are being scanned, and those that have just failed.
    threads: HashSet<ThreadName>,
}

pub(super) struct OnDemandScan {
    context: Arc<ScanContext>,
    requests: Mutex<Requests>,
    /// One for each queued thread.
    permits: Semaphore,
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
            requests: Mutex::default(),
            permits: Semaphore::new(0),
            scan_ended: Notify::new(),
        }
    }

    pub async fn scan_forever(self: Arc<Self>) {
        for _ in 0..WORKER_COUNT {
            tokio::spawn(self.clone().run_worker());
        }
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let threads = (self.context.inbox).call_node(|node| node.take_scan_requests());
            self.request_scans(threads.await.unwrap_or_default());
        }
    }

    fn request_scans(&self, threads: impl IntoIterator<Item = ThreadName>) {
        let mut requests = self.requests.lock();
        for thread in threads {
            if requests.threads.len() < MAX_REQUEST_COUNT && requests.threads.insert(thread.clone())
            {
                requests.queue.push_back(thread);
                self.permits.add_permits(1);
            }
        }
    }

    async fn run_worker(self: Arc<Self>) {
        let mut scanner = Scanner::new(self.context.clone());
        loop {
            let Ok(Ok(permit)) =
                tokio::time::timeout(WORKER_IDLE_TIMEOUT, self.permits.acquire()).await
            else {
                scanner.stop_worker();
                continue;
            };
            permit.forget();
            let thread = self.requests.lock().queue.pop_front();
            let thread = thread.expect("each permit has a queued thread");
            let (result, scan) = (scanner.cover_thread(&thread).await, self.clone());
            tokio::spawn(async move {
                if let Err(error) = result {
                    tracing::warn!(%thread, %error, "a thread is not served, because its scan for redacted text failed");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                scan.requests.lock().threads.remove(&thread);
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
                if !(uncovered.iter()).any(|thread| self.requests.lock().threads.contains(thread)) {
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
