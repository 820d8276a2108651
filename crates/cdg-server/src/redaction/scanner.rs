//! Scans one thread at a time in a worker process, and writes its checkpoint.

use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cdg_host::ScanState;
use cdg_node::ShardRequest;
use cdg_wire::{Refusal, ShardId, ThreadName, get_thread_shard};
use tokio::sync::oneshot;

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
        let (context, name) = (self.context.clone(), thread.clone());
        let shard = get_thread_shard(thread, context.config.shard_count);
        let state = context.inbox.read_shard(shard, move |reader| {
            ScanState::read(reader, shard, &name, get_unix_ms())
        });
        let Some(state) = state.await? else {
            return Ok(None);
        };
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
            return Ok(None);
        }
        let task = ScanTask {
            thread: thread.to_string(),
            fingerprints,
            search,
        };
        let result = self.run_task(task).await?.map_err(ScanError::Replica)?;
        if let Some(delta_count) = result.scanned_delta_count {
            let batch = state.build_checkpoint(thread, delta_count, result.has_gaps);
            let request = ShardRequest::Write { shard, batch };
            // Without the checkpoint, the thread is only scanned once more.
            context.inbox.execute_request(request).await.ok();
        }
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
