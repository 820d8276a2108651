//! Scans one thread at a time in a worker process, and writes its checkpoint.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cdg_host::ScanState;
use cdg_host::store::WriteBatch;
use cdg_node::ShardRequest;
use cdg_wire::{Refusal, ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, oneshot};

use super::wire::{ScanResult, ScanTask, SearchTask, ThreadReport};
use crate::config::Config;
use crate::inbox::Inbox;
use crate::worker::{WorkerCommandFactory, WorkerHandle, remove_old_stores, write_json_line};

const STORE_DIRECTORY: &str = "scan";
const THREAD_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Debug, thiserror::Error)]
pub(super) enum ScanError {
    #[error(transparent)]
    Shard(#[from] Refusal),
    #[error("{0}")]
    Replica(String),
    #[error(
        "the scan process failed ({0}); it may have exceeded viewer_memory_mib or the timeout of {THREAD_TIMEOUT:?}"
    )]
    Process(#[from] io::Error),
}

pub(super) fn get_unix_ms() -> u64 {
    std::time::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

/// Counts the copies of threads that running scans have in `data_directory`.
pub(crate) fn count_scanned_copies(data_directory: &std::path::Path) -> usize {
    let count_error = |error: io::Error| usize::from(error.kind() != io::ErrorKind::NotFound);
    let count_stores = |worker: io::Result<std::fs::DirEntry>| {
        worker
            .and_then(|worker| worker.path().read_dir())
            .map_or_else(count_error, Iterator::count)
    };
    data_directory
        .join(STORE_DIRECTORY)
        .read_dir()
        .map_or_else(count_error, |workers| workers.map(count_stores).sum())
}

pub(super) struct ScanContext {
    pub config: Config,
    pub inbox: Arc<Inbox>,
    create_command: WorkerCommandFactory,
    directory: PathBuf,
    /// Two scans of one thread would write each redaction twice.
    thread_locks: Mutex<HashMap<ThreadName, Weak<tokio::sync::Mutex<()>>>>,
}

impl ScanContext {
    pub fn new(config: &Config, inbox: Arc<Inbox>, create_command: WorkerCommandFactory) -> Self {
        let directory = config.data_directory.join(STORE_DIRECTORY);
        remove_old_stores(&directory);
        Self {
            config: config.clone(),
            inbox,
            create_command,
            directory,
            thread_locks: Mutex::default(),
        }
    }

    async fn lock_thread(&self, thread: &ThreadName) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.thread_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks
                .get(thread)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            locks.insert(thread.clone(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Returns `None` if `thread` does not exist.
    async fn read_state(&self, thread: &ThreadName) -> Result<Option<ScanState>, Refusal> {
        let (name, shard) = (
            thread.clone(),
            get_thread_shard(thread, self.config.shard_count),
        );
        let state = self.inbox.read_shard(shard, move |reader| {
            ScanState::read(reader, shard, &name, get_unix_ms())
        });
        state.await
    }

    /// Without this write, the thread is only scanned once more.
    async fn write_progress(&self, thread: &ThreadName, batch: WriteBatch) {
        let shard = get_thread_shard(thread, self.config.shard_count);
        if !batch.operations.is_empty() {
            (self
                .inbox
                .execute_request(ShardRequest::Write { shard, batch }))
            .await
            .ok();
        }
    }

    /// Redirects to the leader of `shard`, or waits until all acknowledged writes are applied.
    pub async fn confirm_leadership(&self, shard: ShardId) -> Result<(), Refusal> {
        let barrier = ShardRequest::Scan {
            shard,
            start: vec![u8::MAX].into(),
            end: None,
            max_bytes: 1,
        };
        self.inbox.execute_request(barrier).await.map(drop)
    }

    /// Returns whether a scan of `thread` may wait for the bucket. After an error it returns `false`, and the scan
    /// reports that error.
    pub async fn is_archived(&self, thread: ThreadName) -> bool {
        let shard = cdg_wire::get_thread_shard(&thread, self.config.shard_count);
        let read = (self.inbox).read_shard(shard, move |reader| {
            cdg_host::archive::has_objects(reader, shard, &thread)
        });
        read.await == Ok(true)
    }
}

pub(super) struct Scanner {
    context: Arc<ScanContext>,
    worker: Option<WorkerHandle>,
}

impl Scanner {
    pub fn new(context: Arc<ScanContext>) -> Self {
        Self {
            context,
            worker: None,
        }
    }

    pub fn stop_worker(&mut self) {
        if let Some(worker) = self.worker.take() {
            tokio::task::spawn_blocking(|| drop(worker));
        }
    }

    /// Redacts the project's fingerprinted texts in `thread`, and that of `search`. Returns `None`
    /// if the thread is deleted, or known to hold none of them.
    pub async fn scan_thread(
        &mut self,
        thread: &ThreadName,
        search: Option<SearchTask>,
    ) -> Result<Option<ThreadReport>, ScanError> {
        let _lock = self.context.lock_thread(thread).await;
        match self.context.read_state(thread).await? {
            Some(state) => self.scan_locked_thread(thread, &state, search).await,
            None => Ok(None),
        }
    }

    /// Scans `thread` only if an unfinished sweep does not cover it.
    pub async fn cover_thread(&mut self, thread: &ThreadName) -> Result<(), ScanError> {
        let _lock = self.context.lock_thread(thread).await;
        let state = self.context.read_state(thread).await?;
        if let Some(state) = state.filter(|state| state.pending_sweep.is_some()) {
            self.scan_locked_thread(thread, &state, None).await?;
        }
        Ok(())
    }

    async fn scan_locked_thread(
        &mut self,
        thread: &ThreadName,
        state: &ScanState,
        search: Option<SearchTask>,
    ) -> Result<Option<ThreadReport>, ScanError> {
        let context = self.context.clone();
        let is_dry_run = search.as_ref().is_some_and(|task| task.search.is_dry_run);
        let mut fingerprints = state.fingerprints.clone();
        let is_skipped = match search.as_ref().map(|task| &task.search) {
            None => state.is_scanned || fingerprints.get_max_text_bytes().is_none(),
            Some(search) if search.is_dry_run => {
                fingerprints = Default::default();
                false
            }
            Some(search) => {
                fingerprints.remove_text(&context.config.get_cluster_id().0, &search.text)
                    && state.is_scanned
                    && !state.has_gaps
            }
        };
        if is_skipped {
            context
                .write_progress(thread, state.build_coverage(thread))
                .await;
            return Ok(None);
        }
        let task = ScanTask {
            thread: thread.to_string(),
            fingerprints,
            search,
        };
        let result = self.run_task(task).await?.map_err(ScanError::Replica)?;
        let batch = match result.scanned_delta_count {
            Some(delta_count) => state.build_checkpoint(thread, delta_count, result.has_gaps),
            None if is_dry_run => WriteBatch::default(),
            // The host checks the missing content when it arrives.
            None => state.build_coverage(thread),
        };
        context.write_progress(thread, batch).await;
        Ok(Some(result.report))
    }

    async fn run_task(&mut self, task: ScanTask) -> io::Result<Result<ScanResult, String>> {
        let (worker, context) = (self.worker.take(), self.context.clone());
        let exchange_lines = move || -> io::Result<_> {
            let mut worker = worker.map_or_else(
                || {
                    WorkerHandle::start(
                        (context.create_command)(),
                        &context.config,
                        &context.directory,
                        (),
                        THREAD_TIMEOUT,
                    )
                },
                Ok,
            )?;
            write_json_line(&mut worker.socket, &task)?;
            let mut line = String::new();
            if BufReader::new(&worker.socket).read_line(&mut line)? == 0 {
                return Err(io::Error::other(worker.kill_child()?.to_string()));
            }
            Ok((worker, serde_json::from_str(&line)?))
        };
        // The runtime would wait for one of its own blocking threads when the node stops.
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().spawn(|| drop(sender.send(exchange_lines())))?;
        let (worker, result) = receiver.await.map_err(io::Error::other)??;
        self.worker = Some(worker);
        Ok(result)
    }
}
