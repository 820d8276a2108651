//! A leader's periodic pass: it moves idle threads to the bucket, and then deletes unreferenced objects.
//!
//! The two steps never overlap, so no object that this node may still commit is taken for garbage.
//!
//! Invariant: a pass stores objects only in a bucket that lists all objects of the shards that this node leads.
//! Any other bucket is not the cluster's, or loses objects, and the nodes would give up their copies for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use cdg_host::archive::garbage::GarbagePlan;
use cdg_host::archive::{Candidate, IdlePage, ObjectName, ObjectPointer, StoredObject};
use cdg_node::ShardRequest;
use cdg_wire::{Refusal, ShardId, ThreadName, Version, get_thread_shard};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;

use super::bucket::Bucket;
use super::format::encrypt_object;
use super::service::Archive;
use crate::counters::ArchiveInventory;
use crate::inbox::Inbox;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest delay of the first pass, and of the one after a failure.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
const MAX_BACKUP_PAUSE: Duration = Duration::from_secs(30);
const CONCURRENT_THREAD_COUNT: usize = 4;
/// Bounds the memory of a pass. With more idle threads, it reads the catalogs again.
const MAX_LISTED_THREAD_COUNT: usize = 200_000;
/// A healthy shard's replicas have all fsynced what was committed this long ago.
const HEALTH_DELAY: Duration = Duration::from_secs(3);
/// For one shard and pass.
const MAX_LOGGED_MISSING_COUNT: usize = 10;

/// The time of a thread's last upload, and its name.
type ActivityKey = (u64, ThreadName);

struct Pass<'a> {
    archive: &'a Archive,
    bucket: &'a Bucket,
    inbox: &'a Inbox,
    shard_count: u32,
}

pub(crate) async fn run_passes(archive: Arc<Archive>, inbox: Arc<Inbox>, shard_count: u32) {
    let (mut end_time, mut is_complete) = (Instant::now(), false);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Ok(bucket) = archive.get_bucket() else {
            continue;
        };
        let interval = bucket.settings.get_pass_interval();
        if end_time.elapsed() < interval && (is_complete || end_time.elapsed() < MAX_RETRY_DELAY) {
            continue;
        }
        let pass = Pass {
            archive: &archive,
            bucket: &bucket,
            inbox: &inbox,
            shard_count,
        };
        let result = pass.run().await;
        if let Err(error) = &result {
            tracing::warn!(%error, "a request to object storage failed; the pass will be repeated");
            archive.counters.archive_errors.increment();
        }
        (end_time, is_complete) = (Instant::now(), matches!(result, Ok(true)));
    }
}

fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Pass<'_> {
    /// Fails only for the bucket. A shard or a thread that cannot be read waits for the next pass.
    /// Returns `false` if missing objects have prevented archiving.
    async fn run(&self) -> object_store::Result<bool> {
        let idle_ms = (self.bucket.settings.idle_seconds.get()).saturating_mul(1000);
        let max_activity_ms = get_unix_ms().saturating_sub(idle_ms);
        let mut after = None;
        loop {
            let threads = self.list_idle_threads(max_activity_ms, after.clone()).await;
            if after.is_none() && !threads.is_empty() && self.has_missing_objects().await? {
                tracing::error!("this node archives no thread while the bucket lacks objects");
                return self.collect_garbage().await.map(|()| false);
            }
            let last_key = threads.keys().nth(MAX_LISTED_THREAD_COUNT - 1).cloned();
            let archive_thread = |((_, name), gaps)| self.archive_thread(name, gaps);
            (stream::iter(threads).map(Ok))
                .try_for_each_concurrent(CONCURRENT_THREAD_COUNT, archive_thread)
                .await?;
            after = last_key;
            if after.is_none() {
                return self.collect_garbage().await.map(|()| true);
            }
        }
    }

    /// Returns `None` unless this node leads `shard`, and the cluster version allows archived chunks.
    async fn get_term(&self, shard: ShardId) -> Option<u64> {
        let term = self.inbox.call_node(move |node| {
            (node.get_leader_term(shard)).filter(|_| node.get_version() >= Version::V4)
        });
        term.await.ok()?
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
                let page = self.inbox.read_shard(shard, move |reader| {
                    IdlePage::read(reader, shard, &name, max_activity_ms, min_bytes)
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

    async fn archive_thread(
        &self,
        thread: ThreadName,
        gaps: Vec<Range<u64>>,
    ) -> object_store::Result<()> {
        for mut gap in gaps {
            while !gap.is_empty()
                && let Some(end_offset) = self.archive_range(&thread, gap.clone()).await?
            {
                gap.start = end_offset;
            }
        }
        Ok(())
    }

    /// Archives the start of `gap`, and returns the end offset of that range.
    async fn archive_range(
        &self,
        thread: &ThreadName,
        gap: Range<u64>,
    ) -> object_store::Result<Option<u64>> {
        self.wait_for_capacity().await;
        let (shard, name) = (get_thread_shard(thread, self.shard_count), thread.clone());
        let Some(term) = self.get_term(shard).await else {
            return Ok(None);
        };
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
        let (byte_count, end_offset) = (bytes.len(), object.pointer.range.end_offset);
        (self.bucket.put_object(shard, object.pointer.name, bytes)).await?;
        if self.commit_object(thread.clone(), object).await.is_none() {
            return Ok(None);
        }
        let counters = &self.archive.counters;
        counters.archive_stored_objects.increment();
        counters.archive_stored_bytes.add(byte_count);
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

    /// Compares the bucket with `shard`, and returns the term too. Returns `None` unless this node leads it throughout.
    async fn read_plan(&self, shard: ShardId) -> object_store::Result<Option<(u64, GarbagePlan)>> {
        let Some(term) = self.get_term(shard).await else {
            return Ok(None);
        };
        let names = self.bucket.list_objects(shard).await?;
        let delay_ms = (self.bucket.settings.deletion_delay_seconds.get()).saturating_mul(1000);
        let plan = self.inbox.read_shard(shard, move |reader| {
            GarbagePlan::read(reader, shard, term, names, get_unix_ms(), delay_ms)
        });
        let plan = plan.await.ok();
        let is_leader = self.get_term(shard).await == Some(term);
        Ok(plan.filter(|_| is_leader).map(|plan| (term, plan)))
    }

    async fn has_missing_objects(&self) -> object_store::Result<bool> {
        for shard in 0..self.shard_count {
            let plan = self.read_plan(shard).await?;
            if plan.is_some_and(|(_, plan)| !plan.missing_objects.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn collect_garbage(&self) -> object_store::Result<()> {
        let (mut inventory, mut deletions) = (ArchiveInventory::default(), Vec::new());
        for shard in 0..self.shard_count {
            let Some((term, plan)) = self.read_plan(shard).await? else {
                continue;
            };
            inventory.object_count += plan.pointer_count as u64;
            inventory.byte_count += plan.referenced_bytes;
            let count = plan.missing_objects.len();
            inventory.missing_count += count as u64;
            for (name, thread) in plan.missing_objects.iter().take(MAX_LOGGED_MISSING_COUNT) {
                let object = self.bucket.build_path(shard, *name);
                let thread = thread.as_ref().map(ThreadName::as_str);
                tracing::error!(shard, count, %object, thread, "the bucket lacks objects");
            }
            if self.write_marks(shard, plan.mark_changes).await.is_ok()
                && !plan.expired_names.is_empty()
            {
                deletions.push((shard, term, plan.expired_names));
            }
        }
        *self.archive.counters.archive_inventory.lock() = inventory;
        if !deletions.is_empty() {
            tokio::time::sleep(HEALTH_DELAY).await;
        }
        for (shard, term, names) in deletions {
            let is_healthy = self.inbox.call_node(move |node| {
                node.get_leader_term(shard) == Some(term)
                    && node.get_status().shards[shard as usize].is_healthy
            });
            if is_healthy.await == Ok(true) {
                self.bucket.delete_objects(shard, &names).await?;
                (self.archive.counters.archive_deleted_objects).add(names.len());
            }
        }
        Ok(())
    }

    async fn write_marks(
        &self,
        shard: ShardId,
        batch: cdg_host::store::WriteBatch,
    ) -> Result<(), Refusal> {
        if !batch.operations.is_empty() {
            (self
                .inbox
                .execute_request(ShardRequest::Write { shard, batch }))
            .await?;
        }
        Ok(())
    }
}

/// Gives `candidate` a new name and key, and returns its stored bytes.
fn create_object(candidate: Candidate, term: u64) -> (StoredObject, Vec<u8>) {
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
        actor_orders: candidate.actor_orders,
    };
    (object, bytes)
}
