//! The worker process. One thread answers the node, one indexes threads, and one compacts and
//! verifies segments.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_delta::BlobId;
use cdg_host::{LogEntry, ThreadRevision};
use cdg_wire::{ThreadName, get_thread_shard};
use parking_lot::Mutex;

use crate::document_cache::DocumentCache;
use crate::extraction::ThreadContent;
use crate::record::hash_content;
use crate::schedule::Schedule;
use crate::source::NodeReader;
use crate::storage::Storage;
use crate::{Answer, Error, Query, Result, Scope, WorkerInput, WorkerOutput};

/// Its number is the version of the records and keys. Other versions are deleted and rebuilt.
const STORAGE_DIRECTORY: &str = "records-3";
/// Holds a file for the thread that is being read, and for each that has crashed a worker.
const ATTEMPT_DIRECTORY: &str = "attempts";
const CRASH_RETRY_DELAY: Duration = Duration::from_secs(3600);
const THREAD_TIMEOUT: Duration = Duration::from_secs(1800);
const BLOB_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_BATCH_THREAD_COUNT: usize = 16_384;
/// While the node is busy, the worker pauses for this multiple of the time that it has worked.
const BUSY_PAUSE_FACTOR: u32 = 50;
const BUSY_COMMIT_INTERVAL: Duration = Duration::from_millis(20);
/// After a verification of all files, the worker pauses as long as reading them at this rate takes.
const VERIFIED_BYTES_PER_SECOND: u64 = 8 << 20;
const MIN_VERIFICATION_PAUSE: Duration = Duration::from_secs(2);
const NICENESS: i32 = 19;

/// The indexing thread's access to the node.
struct NodeConnection {
    log_pages: Receiver<Option<Vec<LogEntry>>>,
    client: RefCell<RequestClient>,
}

impl NodeReader for NodeConnection {
    fn read_log_page(&self, thread: &ThreadName, offset: u64) -> Result<Vec<LogEntry>> {
        let thread = thread.to_string();
        WorkerOutput::ReadLog { thread, offset }.send_to_node()?;
        let page = self.log_pages.recv().ok().flatten();
        page.ok_or(Error::UnreadableLog { offset })
    }

    fn download_blob(&self, project: &str, blob: BlobId) -> Result<Option<Bytes>> {
        Ok(self.client.borrow_mut().download_blob(project, blob)?)
    }
}

struct Worker {
    directory: PathBuf,
    shard_count: u32,
    storage: Storage,
    schedule: Mutex<Schedule>,
    is_node_busy: Mutex<bool>,
    is_disk_low: Mutex<bool>,
    /// Set by a listing, because the shard may now have another history.
    are_documents_stale: Mutex<bool>,
    log_pages: SyncSender<Option<Vec<LogEntry>>>,
    /// The file and the start time of the running attempt.
    attempt: Mutex<Option<(PathBuf, Instant)>>,
    compactions: SyncSender<()>,
    /// The erasure version that the next compaction confirms.
    unconfirmed_version: Mutex<Option<u64>>,
}

/// Forgets the unfinished attempts in `directory`, which the exit of the node may have interrupted.
pub fn clear_attempts(directory: &Path) {
    fs::remove_dir_all(directory.join(ATTEMPT_DIRECTORY)).ok();
}

/// Serves a node over standard input and output, until the node closes them.
pub fn run_worker(directory: &Path, config: ServerConfig, shard_count: u32) -> Result<()> {
    // An operator may copy or replace the data directory as soon as the node has exited.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
        .map_err(io::Error::from)?;
    // On Linux a priority belongs to a thread and to those that it starts, so queries keep theirs.
    let worker = std::thread::scope(|scope| {
        let startup = scope.spawn(|| start_worker(directory, config, shard_count));
        startup.join().expect("the startup does not panic")
    })?;
    serve_node(&worker)
}

fn start_worker(directory: &Path, config: ServerConfig, shard_count: u32) -> Result<Arc<Worker>> {
    rustix::process::nice(NICENESS).ok();
    fs::create_dir_all(directory.join(ATTEMPT_DIRECTORY))?;
    // The previous worker may still be exiting.
    let lock = File::open(directory)?;
    lock.lock()?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name() != STORAGE_DIRECTORY && entry.file_name() != ATTEMPT_DIRECTORY {
            fs::remove_dir_all(entry.path()).ok();
        }
    }
    let (storage, mut schedule) = (
        Storage::open(&directory.join(STORAGE_DIRECTORY))?,
        Schedule::new(shard_count),
    );
    for thread in storage.list_threads()? {
        schedule.record_stored(&thread.name.parse()?, thread.revision, thread.start_ms);
    }
    let (compactions, receiver) = mpsc::sync_channel(1);
    let (log_pages, page_receiver) = mpsc::sync_channel(1);
    let worker = Arc::new(Worker {
        directory: directory.to_owned(),
        shard_count,
        storage,
        schedule: schedule.into(),
        is_node_busy: false.into(),
        is_disk_low: false.into(),
        are_documents_stale: false.into(),
        log_pages,
        attempt: None.into(),
        unconfirmed_version: None.into(),
        compactions,
    });
    spawn_thread(&worker, move |worker| {
        // Held until the process exits, because the threads write until then.
        let _lock = lock;
        worker.maintain_storage(&receiver)
    });
    spawn_thread(&worker, |worker| {
        let node = NodeConnection {
            log_pages: page_receiver,
            client: RequestClient::new(config, BLOB_TIMEOUT)?.into(),
        };
        let mut documents = DocumentCache::new(&node);
        loop {
            worker.index_batch(&mut documents)?
        }
    });
    Ok(worker)
}

fn serve_node(worker: &Worker) -> Result<()> {
    let (mut length, mut reported_backlog) = ([0; 4], None);
    while io::stdin().read_exact(&mut length).is_ok() {
        let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
        io::stdin().read_exact(&mut bytes)?;
        worker.handle_input(postcard::from_bytes(&bytes)?)?;
        let backlog = worker.schedule.lock().get_backlog();
        if reported_backlog.replace(backlog) != Some(backlog) {
            WorkerOutput::Backlog(backlog).send_to_node()?;
        }
        if worker
            .attempt
            .lock()
            .as_ref()
            .is_some_and(|(_, time)| time.elapsed() > THREAD_TIMEOUT)
        {
            return Err(io::Error::from(io::ErrorKind::TimedOut).into());
        }
    }
    // The lock is kept, so that no further attempt starts.
    if let Some((path, _)) = parking_lot::MutexGuard::leak(worker.attempt.lock()) {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// If `run` fails, the process exits, and the node starts another.
fn spawn_thread(worker: &Arc<Worker>, run: impl FnOnce(&Worker) -> Result<()> + Send + 'static) {
    let worker = worker.clone();
    std::thread::spawn(move || {
        drop(std::panic::catch_unwind(std::panic::AssertUnwindSafe(
            || run(&worker),
        )));
        std::process::exit(1)
    });
}

impl Worker {
    fn handle_input(&self, input: WorkerInput) -> Result<()> {
        let parse_names = |threads: Vec<(String, ThreadRevision)>| {
            threads
                .into_iter()
                .filter_map(|(name, revision)| Some((name.parse::<ThreadName>().ok()?, revision)))
        };
        let now = Instant::now();
        let erased_threads = match input {
            WorkerInput::Listing(shard, threads) => {
                *self.are_documents_stale.lock() = true;
                self.schedule
                    .lock()
                    .apply_listing(shard, parse_names(threads).collect(), now)
            }
            WorkerInput::Changes {
                threads,
                is_node_busy,
                is_disk_low,
            } => {
                *self.is_disk_low.lock() = is_disk_low;
                *self.is_node_busy.lock() = is_node_busy;
                let mut schedule = self.schedule.lock();
                let erased = parse_names(threads)
                    .filter(|(thread, change)| schedule.apply_change(thread, *change, now));
                erased.map(|(thread, _)| thread).collect()
            }
            WorkerInput::Query(scope, query) => {
                let answer = self.run_query(&scope, &query)?;
                return Ok(WorkerOutput::Answer(answer.encode()).send_to_node()?);
            }
            WorkerInput::ConfirmErasures(version) => {
                *self.unconfirmed_version.lock() = Some(version);
                self.compactions.try_send(()).ok();
                return Ok(());
            }
            WorkerInput::LogPage(page) => {
                self.log_pages.try_send(page).ok();
                return Ok(());
            }
        };
        if !erased_threads.is_empty() {
            self.storage.erase_threads(&erased_threads)?;
            self.compactions.try_send(()).ok();
        }
        Ok(())
    }

    /// Damage ends the process, and the next worker rebuilds the index.
    fn maintain_storage(&self, compactions: &Receiver<()>) -> Result<()> {
        self.run_compaction()?;
        let mut pause = MIN_VERIFICATION_PAUSE;
        loop {
            let due_time = Instant::now() + pause;
            while let Some(timeout) = due_time.checked_duration_since(Instant::now()) {
                if compactions.recv_timeout(timeout).is_ok() {
                    self.run_compaction()?;
                }
            }
            let byte_count = self.storage.verify_files()?;
            pause = MIN_VERIFICATION_PAUSE
                + Duration::from_secs(byte_count / VERIFIED_BYTES_PER_SECOND);
        }
    }

    fn run_compaction(&self) -> Result<()> {
        let version = self.unconfirmed_version.lock().take();
        self.storage.compact_segments()?;
        if let Some(version) = version {
            WorkerOutput::ErasuresConfirmed(version).send_to_node()?;
        }
        Ok(())
    }

    fn run_query(&self, scope: &Scope, query: &Query) -> Result<Answer> {
        // Counted first: a thread stops being pending only after queries see it.
        let pending_thread_count =
            self.schedule
                .lock()
                .count_pending(scope, |thread| match query {
                    Query::SearchThreads { filter, .. } | Query::SearchPrompts { filter, .. } => {
                        thread.as_str().starts_with(&filter.prefix)
                    }
                    Query::FindFiles { project, .. } => thread.get_project() == project,
                    Query::GetMessages(messages) => {
                        messages.iter().any(|(name, _)| **name == *thread.as_str())
                    }
                    Query::GetThreads(_) => false,
                });
        let mut answer = self.storage.run_query(scope, query)?;
        answer.coverage.pending_thread_count = pending_thread_count;
        if let Query::FindFiles { project, .. } = query {
            answer.project_start_ms = self.schedule.lock().get_project_start_ms(project);
        }
        Ok(answer)
    }

    fn index_batch(&self, documents: &mut DocumentCache<'_>) -> Result<()> {
        let start_time = Instant::now();
        let threads = self
            .schedule
            .lock()
            .list_due_threads(start_time, MAX_BATCH_THREAD_COUNT);
        if threads.is_empty() || *self.is_disk_low.lock() {
            std::thread::sleep(POLL_INTERVAL);
            return Ok(());
        }
        let mut thread_count = 0;
        for thread in &threads {
            self.index_thread(documents, thread)?;
            thread_count += 1;
            let interval = match *self.is_node_busy.lock() {
                true => BUSY_COMMIT_INTERVAL,
                false => COMMIT_INTERVAL,
            };
            if start_time.elapsed() > interval {
                break;
            }
        }
        self.storage.commit_changes()?;
        threads[..thread_count]
            .iter()
            .for_each(|thread| self.schedule.lock().record_commit(thread));
        self.compactions.try_send(()).ok();
        let resume_time = Instant::now() + start_time.elapsed() * BUSY_PAUSE_FACTOR;
        while *self.is_node_busy.lock() && Instant::now() < resume_time {
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn index_thread(&self, documents: &mut DocumentCache<'_>, thread: &ThreadName) -> Result<()> {
        let revision = self.schedule.lock().get_revision(thread);
        let Some(mut revision) =
            revision.filter(|_| self.schedule.lock().is_due(thread, Instant::now()))
        else {
            return Ok(());
        };
        if std::mem::take(&mut *self.are_documents_stale.lock()) {
            documents.clear();
        }
        let extract = || documents.extract_thread(thread, revision);
        let content = self.run_attempt(thread, extract)?;
        if (content.as_ref()).is_none_or(|content| content.has_missing_text) {
            let has_failed = self.schedule.lock().record_failure(thread, Instant::now());
            if has_failed {
                WorkerOutput::FailedThread(thread.to_string()).send_to_node()?;
            }
        }
        let Some(mut content) = content else {
            return Ok(());
        };
        // Text can return without a new revision. An older one keeps the thread pending.
        revision.end_offset -= u64::from(content.has_missing_text);
        content.thread.revision = revision;
        self.storage.replace_thread(
            thread,
            get_thread_shard(thread, self.shard_count),
            &content,
            || {
                let mut schedule = self.schedule.lock();
                let is_current = schedule
                    .get_revision(thread)
                    .is_some_and(|current| current.is_extension_of(revision));
                if is_current {
                    schedule.record_stored(thread, revision, content.thread.start_ms);
                }
                is_current
            },
        )
    }

    /// Returns `None` if `thread` cannot be read now.
    fn run_attempt(
        &self,
        thread: &ThreadName,
        extract: impl FnOnce() -> Result<ThreadContent>,
    ) -> Result<Option<ThreadContent>> {
        let path = self
            .directory
            .join(ATTEMPT_DIRECTORY)
            .join(hash_content(thread.as_str()).to_string());
        // The file's length counts the attempts that never ended. One may have had another cause.
        let metadata = path.metadata().ok();
        let crash_count = metadata.as_ref().map_or(0, |metadata| metadata.len());
        let age = metadata.and_then(|metadata| metadata.modified().ok()?.elapsed().ok());
        if crash_count > 1 && age.is_some_and(|age| age < CRASH_RETRY_DELAY) {
            return Ok(None);
        }
        *self.attempt.lock() = Some((path.clone(), Instant::now()));
        File::create(&path)?.set_len(crash_count + 1)?;
        let content = extract();
        fs::remove_file(path)?;
        *self.attempt.lock() = None;
        Ok(content.ok())
    }
}
