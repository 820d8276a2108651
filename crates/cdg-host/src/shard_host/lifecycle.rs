//! Loads a thread on first use or because it has unfinished background work, and unloads or deletes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cdg_graph::ActorId;
use cdg_wire::timeline::append_timeline;
use cdg_wire::{MAX_ITEM_COUNT, Refusal, ShardId, ThreadName};

use super::ShardHost;
use super::events::{LogChange, ShardEvent, ShardJobOutput, ThreadJobOutput};
use super::thread::{LoadWaiter, Thread};
use crate::archive::is_pointer_key;
use crate::archive::refill::list_lost_entries;
use crate::context::Context;
use crate::deletion::{create_deletion_refusal, write_first_actors};
use crate::index::LogIndex;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::keys::parse_thread_name;
use crate::loading::{Records, list_work_keys, read_thread};
use crate::store::{WriteBatch, WriteOperation};
use crate::{ThreadId, catalog};

impl ShardHost {
    /// Returns the thread `name`, and starts to load it if it is not in memory.
    pub fn find_or_load_thread(
        &mut self,
        context: &Context,
        shard: ShardId,
        name: &ThreadName,
    ) -> Result<ThreadId, Refusal> {
        if let Some(id) = self.threads.find_id(shard, name) {
            return Ok(id);
        }
        if self.has_pending_deletion(shard, name) {
            return Err(Refusal::Retry {
                delay_ms: 0,
                reason: format!("the deletion of thread {name} is not committed yet"),
            });
        }
        let id = self.threads.insert(Thread::new(shard, name.clone()));
        self.load_thread(context, id);
        Ok(id)
    }

    pub(super) fn load_thread(&mut self, context: &Context, id: ThreadId) {
        let is_leader = context.shards[self.threads[id].shard].is_leader;
        let unix_ms = context.get_unix_ms();
        let lost_ids = self.list_lost_objects(self.threads[id].shard, &self.threads[id].name);
        self.spawn_job(id, JobClass::Read, move |log| ThreadJobOutput::Loaded {
            is_leader,
            result: read_thread(log, is_leader, unix_ms).and_then(|(index, mut records)| {
                records.lost_entries = list_lost_entries(log, &lost_ids)?;
                Ok((index, records))
            }),
        });
    }

    /// `result` has no index if the thread must be migrated first.
    pub(super) fn finish_load(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        is_leader: bool,
        result: Result<(Option<LogIndex>, Box<Records>), Refusal>,
    ) {
        match result {
            Ok((Some(index), records)) => {
                self.install_thread(context, id, index, *records, is_leader)
            }
            Ok((None, records)) if is_leader => {
                self.threads[id].items.skip_numbers(&records.items);
                self.migrate_thread(context, id);
            }
            Ok((None, _)) => {
                let redirect = context.shards[self.threads[id].shard].create_redirect();
                self.unload_thread(context, id, &redirect);
            }
            Err(refusal) => self.unload_thread(context, id, &refusal),
        }
    }

    fn install_thread(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        index: LogIndex,
        mut records: Records,
        is_leader: bool,
    ) {
        let thread = &mut self.threads[id];
        let mut cleanup = records.truncate(&thread.name, index.end.offset);
        for (offset, record) in records.restorations {
            thread.restorations.replace_record(offset, Some(record));
        }
        (thread.index, thread.redactions) = (index, records.redactions);
        (thread.missing_transcripts, thread.state_hashes) =
            (records.missing_transcripts, records.state_hashes);
        thread.lost_entries.extend(records.lost_entries);
        thread.reader_version = records.reader_version;
        thread.install_coverage(records.coverage, is_leader);
        let waiters = thread.load_waiters.take();
        if is_leader {
            // The previous host may have stopped before it recorded the log's size, and a backup may
            // have the size of a later log.
            let lacks_size = (records.summary.as_ref())
                .is_some_and(|summary| summary.byte_count != thread.index.end_position);
            thread.catalog = records.summary.map(Into::into);
            if let Some(record) = thread.catalog.as_mut().filter(|_| lacks_size) {
                record.record_migration(&mut cleanup, thread.index.end_position, 0);
            }
            thread.rewrite.has_redaction_work = true;
            self.cache_fingerprints(id, 0, records.fingerprints);
            self.install_items(context, id, records.items, &mut cleanup);
            if !cleanup.operations.is_empty() {
                self.propose_write(context, id, cleanup, None);
            }
            self.start_next_rewrite(context, id);
            for offset in records.blob_erasure_offsets {
                self.report_redaction(id, offset);
            }
        }
        for waiter in waiters.into_iter().flatten() {
            self.run_load_waiter(context, id, waiter);
        }
        self.release_thread(context, id);
        self.start_migration_steps(context);
    }

    fn run_load_waiter(&mut self, context: &mut Context, id: ThreadId, waiter: LoadWaiter) {
        let (connection, result) = match waiter {
            LoadWaiter::Open(connection, request) => (
                connection,
                self.check_cursors(context, connection, request, false, |_, _| false),
            ),
            LoadWaiter::Fetch(connection, request) => {
                (connection, self.start_fetch(connection, request))
            }
            LoadWaiter::ObjectCommit(commit) => {
                return self.start_object_commit(context, id, *commit);
            }
            LoadWaiter::ItemErasure if self.threads.get(id).is_none() => return,
            LoadWaiter::ItemErasure => {
                return self.erase_unfinished_items(context, id, |_, _| true);
            }
        };
        self.close_on_refusal(context, connection, result);
    }

    pub(super) fn release_thread(&mut self, context: &Context, id: ThreadId) {
        self.threads
            .release_thread(id, context.config.thread_cache_bytes);
    }

    /// Removes a thread from memory, and closes its sessions with `refusal`. It must have no
    /// proposed writes, unless it is deleted or its shard's leadership is lost.
    pub(super) fn unload_thread(&mut self, context: &mut Context, id: ThreadId, refusal: &Refusal) {
        self.report_change(id, LogChange::Unloaded);
        // A client prunes its copy only if this timeline has acknowledged it.
        let refusal = match (refusal, context.get_cluster()) {
            (Refusal::NotFound(message), Ok(cluster)) => {
                Refusal::NotFound(append_timeline(message, cluster.timeline))
            }
            (Refusal::NotFound(_), Err(retry)) => retry,
            _ => refusal.clone(),
        };
        for connection in self
            .threads
            .remove(id)
            .into_iter()
            .flat_map(|thread| thread.sessions)
        {
            context.refuse_connection(connection, refusal.clone());
        }
    }

    /// Forgets all threads of `shard`, which this node does not lead, and redirects their sessions.
    pub fn unload_shard(&mut self, context: &mut Context, shard: ShardId) {
        self.deleted_threads.remove(&shard);
        self.lost_objects.remove(&shard);
        self.refill_parts.retain_objects(shard, |_| false);
        let refusal = context.shards[shard].create_redirect();
        for thread in self.threads.list_ids(shard) {
            self.unload_thread(context, thread, &refusal);
        }
    }

    /// Drops what this follower has read of the threads whose chunks `batch` erases or archives.
    pub fn unload_erased_threads(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        batch: &WriteBatch,
    ) {
        for (_, key, _) in batch.operations.iter().map(WriteOperation::get_fields) {
            if (batch.purge || is_pointer_key(key))
                && let Some(name) = parse_thread_name(key)
                && let Some(thread) = self.threads.find_id(shard, &name)
            {
                let refusal = context.shards[shard].create_redirect();
                self.unload_thread(context, thread, &refusal);
            }
        }
    }

    /// Returns a flag that is set if a deletion of `name` is pending now, or is proposed later. A job
    /// that starts now may read the shard before such a deletion is applied.
    pub fn watch_deletion(&mut self, shard: ShardId, name: &ThreadName) -> Arc<AtomicBool> {
        let flag = Arc::new(AtomicBool::new(self.has_pending_deletion(shard, name)));
        self.deletion_flags
            .retain(|(_, flag)| flag.strong_count() > 0);
        self.deletion_flags
            .push((name.clone(), Arc::downgrade(&flag)));
        flag
    }

    fn has_pending_deletion(&self, shard: ShardId, name: &ThreadName) -> bool {
        (self.deleted_threads.get(&shard)).is_some_and(|names| names.contains(name))
    }

    /// Unloads the thread `name`, and returns the write that deletes it. The thread is not loaded
    /// again before [`Self::commit_deletion`].
    pub fn start_deletion(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        name: ThreadName,
        first_actors: &[ActorId],
    ) -> WriteBatch {
        if let Some(id) = self.threads.find_id(shard, &name) {
            self.unload_thread(context, id, &create_deletion_refusal(&name, first_actors));
        }
        let mut batch = WriteBatch::default();
        catalog::write_deletion(&mut batch, &name);
        write_first_actors(&mut batch, &name, first_actors);
        let flags = self
            .deletion_flags
            .iter()
            .filter(|(thread, _)| *thread == name);
        for flag in flags.filter_map(|(_, flag)| flag.upgrade()) {
            flag.store(true, Ordering::Relaxed);
        }
        self.deleted_threads
            .entry(shard)
            .or_default()
            .push_back(name);
        batch
    }

    /// Records that the oldest proposed deletion in `shard` is applied.
    pub fn commit_deletion(&mut self, shard: ShardId) {
        self.deleted_threads.entry(shard).or_default().pop_front();
    }

    /// Loads the threads, from the key `start` on, whose work an earlier host left unfinished.
    pub fn resume_background_work(&mut self, shard: ShardId, start: Vec<u8>) {
        let job = Job::new(shard, BACKGROUND_QUEUE, JobClass::Read, move |reader| {
            // After a failed read the node stops leading, and the next host repeats the scan.
            let keys = list_work_keys(reader, shard, &start).unwrap_or_default();
            ShardJobOutput::WorkKeys { shard, keys }
        });
        self.events.push_back(ShardEvent::RunJob(job));
    }

    pub(super) fn load_threads_with_work(
        &mut self,
        context: &Context,
        shard: ShardId,
        keys: &[Vec<u8>],
    ) {
        if !context.shards[shard].is_leader {
            return;
        }
        for name in keys.iter().filter_map(|key| parse_thread_name(key)) {
            // The only error is a deletion, which ends the thread's work.
            let _ = self.find_or_load_thread(context, shard, &name);
        }
        if let Some(last_key) = keys.get(MAX_ITEM_COUNT - 1) {
            self.resume_background_work(shard, [last_key, &[0][..]].concat());
        }
    }
}
