//! A leader's periodic pass: it moves idle threads to the bucket, and then deletes unreferenced objects.
//!
//! The two steps never overlap, so no object that this node may still commit is taken for garbage.
//!
//! Invariant: a pass stores objects in *rounds*, each after an inventory in which the bucket has every object of the
//! shards that this node leads. Any other bucket is not the cluster's, or loses objects.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use cdg_host::archive::{Candidate, IdlePage, ObjectName, ObjectPointer, StoredObject};
use cdg_wire::{ShardId, ThreadName, get_thread_shard};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::format::encrypt_object;
use super::pass_error::PassError;
use super::pass_state::{InventoryState, Pass};
use super::peers::Peers;
use super::service::Archive;
use super::verification::Verifier;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest delay of the first pass, and of the one after a failure.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
const MAX_BACKUP_PAUSE: Duration = Duration::from_secs(30);
const CONCURRENT_THREAD_COUNT: usize = 4;
/// Bounds the memory of a pass. With more idle threads, it reads the catalogs again.
const MAX_LISTED_THREAD_COUNT: usize = 200_000;

/// The time of a thread's last upload, and its name.
type ActivityKey = (u64, ThreadName);
/// The log ranges that a pass has yet to archive.
type GapQueue = Mutex<VecDeque<(ThreadName, Range<u64>)>>;

pub(crate) async fn run_passes(archive: Arc<Archive>, peers: Peers, shard_count: u32) {
    let peers = archive.peers.get_or_init(|| peers.into());
    let inbox = &peers.inbox;
    let (mut end_time, mut is_complete) = (Instant::now(), false);
    let (inventory, mut previous_bucket) = (
        Mutex::<InventoryState>::default(),
        archive.get_bucket().ok(),
    );
    let (mut has_new_settings, mut has_recalls) = (false, false);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Ok(bucket) = archive.get_bucket() else {
            continue;
        };
        if (previous_bucket.replace(bucket.clone())).is_some_and(|old| !Arc::ptr_eq(&old, &bucket))
        {
            (has_new_settings, is_complete) = (true, false);
            inventory.lock().compared_terms.clear();
        }
        let pressure = inbox.call_node(|node| node.take_recall_pressure()).await;
        let pressure = (pressure.unwrap_or_default()).filter(|_| !bucket.settings.is_paused());
        has_recalls |= pressure == Some(true);
        let pass = Pass {
            archive: &archive,
            bucket: &bucket,
            inbox,
            shard_count,
            inventory: &inventory,
            includes_redacted: pressure.is_some(),
            verifier: Verifier::new(&bucket, peers),
        };
        let is_due = end_time.elapsed() >= bucket.settings.get_pass_interval()
            || (!is_complete && end_time.elapsed() >= MAX_RETRY_DELAY)
            || (has_recalls && inventory.lock().is_outdated());
        let has_failed_reads = !archive.failed_reads.lock().is_empty();
        let is_outdated = inventory.lock().is_outdated();
        let needs_inventory = has_new_settings
            || (is_outdated && (has_failed_reads || pass.has_uncompared_shard().await));
        let result = if is_due {
            let result = pass.run().await;
            (end_time, is_complete, has_recalls) = (Instant::now(), true, false);
            result
        } else if needs_inventory {
            (pass.take_inventory().await).map(|inventory| inventory.is_complete)
        } else {
            continue;
        };
        has_new_settings = false;
        is_complete &= matches!(result, Ok(true));
        if let Err(error) = result {
            tracing::warn!(%error, "a pass over object storage has stopped, and will be repeated");
            if !matches!(error, PassError::SettingsChanged) {
                archive.counters.archive_errors.increment();
            }
        }
    }
}

fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Pass<'_> {
    /// A thread that cannot be read waits for the next pass. Returns `false` if objects are or may be missing.
    async fn run(&self) -> Result<bool, PassError> {
        let result = self.archive_idle_threads().await;
        // A full bucket refuses new objects until old ones are deleted.
        let is_complete = self.collect_garbage().await;
        Ok(result? & is_complete?)
    }

    async fn archive_idle_threads(&self) -> Result<bool, PassError> {
        let idle_ms = (self.bucket.settings.idle_seconds.get()).saturating_mul(1000);
        let max_activity_ms = get_unix_ms().saturating_sub(idle_ms);
        let mut after = None;
        loop {
            let threads = self.list_idle_threads(max_activity_ms, after).await;
            after = threads.keys().nth(MAX_LISTED_THREAD_COUNT - 1).cloned();
            let gaps = (threads.into_iter())
                .flat_map(|((_, name), gaps)| gaps.into_iter().map(move |gap| (name.clone(), gap)));
            let queue = GapQueue::new(gaps.collect());
            while !queue.lock().is_empty() {
                self.wait_for_capacity().await;
                let inventory = self.take_inventory().await?;
                if !inventory.is_complete {
                    tracing::error!("this node archives no thread while the bucket lacks objects");
                    return Ok(false);
                }
                let terms = inventory.list_terms();
                // No worker is cancelled, because it may be committing a pointer.
                let workers = (0..CONCURRENT_THREAD_COUNT).map(|_| async {
                    (self.run_round(&queue, &terms).await).inspect_err(|_| queue.lock().clear())
                });
                join_all(workers)
                    .await
                    .into_iter()
                    .collect::<Result<(), _>>()?;
            }
            if after.is_none() {
                return Ok(true);
            }
        }
    }

    /// Archives gaps of `queue` until the inventory is outdated. `terms` has the shards that it covers.
    async fn run_round(
        &self,
        queue: &GapQueue,
        terms: &BTreeMap<ShardId, u64>,
    ) -> Result<(), PassError> {
        loop {
            self.wait_for_capacity().await;
            let is_outdated = self.inventory.lock().is_outdated();
            let Some((thread, gap)) = queue.lock().pop_front_if(|_| !is_outdated) else {
                return Ok(());
            };
            let shard = get_thread_shard(&thread, self.shard_count);
            if let Some(&term) = terms.get(&shard)
                && self.get_term(shard).await == Some(term)
                && let Some(end_offset) = self.archive_range(&thread, gap.clone(), term).await?
                && end_offset < gap.end
            {
                queue.lock().push_front((thread, end_offset..gap.end));
            }
        }
    }

    /// Lists the threads that have been idle longest, with their gaps. Threads of similar age share their files,
    /// so in this order one rewrite of a file frees many of them.
    async fn list_idle_threads(
        &self,
        max_activity_ms: u64,
        after: Option<ActivityKey>,
    ) -> BTreeMap<ActivityKey, Vec<Range<u64>>> {
        let (mut threads, min_bytes) = (
            BTreeMap::new(),
            self.bucket.settings.min_object_bytes as usize,
        );
        for shard in 0..self.shard_count {
            let mut next_after = self.get_term(shard).await.map(|_| String::new());
            while let Some(name) = next_after.take() {
                let includes_redacted = self.includes_redacted;
                let page = self.inbox.read_shard(shard, move |reader| {
                    IdlePage::read(
                        reader,
                        shard,
                        &name,
                        max_activity_ms,
                        includes_redacted,
                        min_bytes,
                    )
                });
                let Ok(page) = page.await else { break };
                for thread in page.threads {
                    let key = (thread.last_activity_ms, thread.name);
                    if Some(&key) > after.as_ref() {
                        threads.insert(key, thread.gaps);
                    }
                    if threads.len() > MAX_LISTED_THREAD_COUNT {
                        threads.pop_last();
                    }
                }
                next_after = Some(page.next_after).filter(|name| !name.is_empty());
            }
        }
        threads
    }

    /// Archives the start of `gap`, and returns the end offset of that range.
    async fn archive_range(
        &self,
        thread: &ThreadName,
        gap: Range<u64>,
        term: u64,
    ) -> Result<Option<u64>, PassError> {
        self.check_settings()?;
        let (shard, name) = (get_thread_shard(thread, self.shard_count), thread.clone());
        let min_bytes = self.bucket.settings.min_object_bytes as usize;
        let read = self.inbox.read_shard(shard, move |reader| {
            let candidate = Candidate::read(reader, shard, &name, gap, min_bytes)?;
            Ok(candidate.map(|candidate| create_object(candidate, term)))
        });
        let read = read.await.inspect_err(|error| {
            tracing::warn!(%thread, %error, "failed to read a thread for object storage");
        });
        let Ok(Some((object, bytes))) = read else {
            return Ok(None);
        };
        let (name, end_offset) = (object.pointer.name, object.pointer.range.end_offset);
        self.bucket.put_object(shard, name, bytes.clone()).await?;
        let result = self.verifier.verify_object(shard, &object.pointer, &bytes);
        if let Err(error) = result.await.and_then(|()| self.check_settings()) {
            // No pointer was proposed. After a failure here, the object is collected as garbage.
            self.bucket.delete_objects(shard, &[name]).await.ok();
            return Err(error);
        }
        if self.commit_object(thread.clone(), object).await.is_none() {
            return Ok(None);
        }
        let counters = &self.archive.counters;
        counters.archive_stored_objects.increment();
        counters.archive_stored_bytes.add(bytes.len());
        Ok(Some(end_offset))
    }

    /// Waits while a backup is scanning, or the store is erasing.
    async fn wait_for_capacity(&self) {
        let backup_pause = MAX_BACKUP_PAUSE.min(self.bucket.settings.get_pass_interval());
        loop {
            let erasure_count =
                (self.inbox).call_node(|node| node.get_pending_storage_erasure_count());
            let is_erasing = erasure_count.await.is_ok_and(|count| count > 0);
            let backup_time = *self.archive.last_backup_time.lock();
            if !is_erasing && backup_time.is_none_or(|time| time.elapsed() >= backup_pause) {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// It has no timeout: once it returns, this leadership proposes no pointer to `object`.
    async fn commit_object(&self, thread: ThreadName, object: StoredObject) -> Option<()> {
        let (sender, receiver) = oneshot::channel();
        let on_commit = Box::new(move || sender.send(()).unwrap_or_default());
        let start =
            (self.inbox).call_node(move |node| node.commit_object(&thread, object, on_commit));
        start.await.flatten().ok()?;
        receiver.await.ok()
    }
}

/// Gives `candidate` a new name and key, and returns its stored bytes.
fn create_object(candidate: Candidate, term: u64) -> (StoredObject, Bytes) {
    let pointer = ObjectPointer {
        name: ObjectName {
            term,
            id: rand::random(),
        },
        key: rand::random(),
        byte_count: candidate.content.len(),
        range: candidate.source.range,
    };
    let bytes = encrypt_object(&pointer, &candidate.content);
    let object = StoredObject {
        pointer,
        source: candidate.source,
        entry_records: candidate.entry_records,
    };
    (object, bytes.into())
}
