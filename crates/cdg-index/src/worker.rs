//! The worker process. One thread answers the node, one for each [`Lane`] indexes threads, and one
//! compacts and verifies segments.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_host::ThreadRevision;
use cdg_wire::ThreadName;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::catch_up::CatchUp;
use crate::checkpoint::CheckpointFile;
use crate::connection::{LogPages, NodeConnection};
use crate::document_cache::DocumentCache;
use crate::extraction::ThreadContent;
use crate::record::hash_content;
use crate::schedule::Lane;
use crate::storage::Storage;
use crate::{Answer, Query, Result, Scope, WorkerInput, WorkerOutput};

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
/// The logs of this many threads are read together, except those with more deltas.
const PREFETCHED_THREAD_COUNT: usize = 128;
const MAX_PREFETCHED_DELTA_COUNT: u64 = 4096;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// After a verification of all files, the worker pauses as long as reading them at this rate takes.
const VERIFIED_BYTES_PER_SECOND: u64 = 8 << 20;
const MIN_VERIFICATION_PAUSE: Duration = Duration::from_secs(2);
const NICENESS: i32 = 19;

#[derive(Default)]
struct LaneState {
    /// Set by a redaction, and by a new state of a shard, which may now have another history.
    are_documents_stale: Mutex<bool>,
    attempt: Mutex<Option<Attempt>>,
}

/// The running extraction of a lane.
struct Attempt {
    path: PathBuf,
    start_time: Instant,
}

struct Worker {
    directory: PathBuf,
    shard_count: u32,
    storage: Storage,
    catch_up: CatchUp,
    checkpoint_file: Mutex<CheckpointFile>,
    /// While this is set, the worker pauses for as long as it has worked.
    is_node_busy: Mutex<bool>,
    is_disk_low: Mutex<bool>,
    /// Indexed by [`Lane`].
    lanes: [LaneState; 2],
    /// The threads of each lane's running batch.
    batches: Mutex<[FxHashSet<ThreadName>; 2]>,
    log_pages: SyncSender<LogPages>,
    compactions: SyncSender<()>,
    /// The erasure version that waits for the first passes.
    reported_version: Mutex<Option<u64>>,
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
    let storage = Storage::open(&directory.join(STORAGE_DIRECTORY), shard_count)?;
    let (checkpoint_file, checkpoint) = CheckpointFile::open(&directory.join(STORAGE_DIRECTORY));
    let (compactions, receiver) = mpsc::sync_channel(1);
    let (log_pages, page_receiver) = mpsc::sync_channel(1);
    let worker = Arc::new(Worker {
        directory: directory.to_owned(),
        shard_count,
        storage,
        catch_up: CatchUp::new(shard_count, checkpoint, Instant::now()),
        checkpoint_file: checkpoint_file.into(),
        reported_version: None.into(),
        is_node_busy: false.into(),
        is_disk_low: false.into(),
        lanes: Default::default(),
        batches: Mutex::default(),
        log_pages,
        unconfirmed_version: None.into(),
        compactions,
    });
    spawn_thread(&worker, move |worker| {
        // Held until the process exits, because the threads write until then.
        let _lock = lock;
        worker.maintain_storage(&receiver)
    });
    let page_receiver = Arc::new(Mutex::new(page_receiver));
    for lane in Lane::ALL {
        let (page_receiver, config) = (page_receiver.clone(), config.clone());
        spawn_thread(&worker, move |worker| {
            let node =
                NodeConnection::new(page_receiver, RequestClient::new(config, BLOB_TIMEOUT)?);
            let mut documents = DocumentCache::new(&node);
            loop {
                let checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
                while Instant::now() < checkpoint_time {
                    worker.index_batch(lane, &node, &mut documents)?;
                }
                worker.save_checkpoint()?;
            }
        });
    }
    Ok(worker)
}

fn serve_node(worker: &Worker) -> Result<()> {
    let (mut length, mut reported_backlog) = ([0; 4], None);
    while io::stdin().read_exact(&mut length).is_ok() {
        let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
        io::stdin().read_exact(&mut bytes)?;
        match postcard::from_bytes(&bytes)? {
            WorkerInput::LogPages(pages) => {
                worker.log_pages.try_send(pages).ok();
                continue;
            }
            input => worker.handle_input(input)?,
        }
        let backlog = worker.catch_up.get_backlog();
        if reported_backlog.replace(backlog) != Some(backlog) {
            WorkerOutput::Backlog(backlog).send_to_node()?;
        }
        let is_overdue = |attempt: &Attempt| attempt.start_time.elapsed() > THREAD_TIMEOUT;
        if (worker.lanes.iter()).any(|lane| lane.attempt.lock().as_ref().is_some_and(is_overdue)) {
            return Err(io::Error::from(io::ErrorKind::TimedOut).into());
        }
    }
    // The locks are kept, so that no further attempt starts.
    for lane in &worker.lanes {
        if let Some(attempt) = parking_lot::MutexGuard::leak(lane.attempt.lock()) {
            fs::remove_file(&attempt.path)?;
        }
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
        let (catch_up, storage, now) = (&self.catch_up, &self.storage, Instant::now());
        // After a failed read, the next request waits for the node's next poll.
        let may_request = matches!(
            input,
            WorkerInput::Changes { .. } | WorkerInput::RevisionPage(Some(_))
        );
        match input {
            WorkerInput::ShardState(shard, state) => {
                self.invalidate_documents();
                catch_up.set_shard_state(storage, shard, state)?;
            }
            WorkerInput::RevisionPage(page) => catch_up.apply_page(storage, page, now)?,
            WorkerInput::FeedHead(shard, head) => catch_up.advance_cursor(shard, head),
            WorkerInput::Changes {
                threads,
                is_node_busy,
                is_disk_low,
            } => {
                *self.is_disk_low.lock() = is_disk_low;
                *self.is_node_busy.lock() = is_node_busy;
                // A full schedule forgets the offset of a redaction, which would invalidate the document.
                if (threads.iter()).any(|(_, revision)| revision.redaction_offset.is_some()) {
                    self.invalidate_documents();
                }
                let threads = threads
                    .into_iter()
                    .filter_map(|(name, revision)| Some((name.parse().ok()?, revision)));
                catch_up.apply_changes(storage, threads.collect(), now)?;
            }
            WorkerInput::Query(scope, query) => {
                let answer = self.run_query(scope, &query)?;
                return Ok(WorkerOutput::Answer(answer.encode()).send_to_node()?);
            }
            WorkerInput::ConfirmErasures(version) => *self.reported_version.lock() = Some(version),
            WorkerInput::LogPages(_) => unreachable!("the caller passes log pages on"),
        }
        let is_cursor_dropped = |file: &CheckpointFile| {
            (0..self.shard_count).any(|shard| file.has_cursor(shard) && !catch_up.has_cursor(shard))
        };
        if is_cursor_dropped(&self.checkpoint_file.lock()) {
            self.save_checkpoint()?;
        }
        let version = (self.reported_version.lock()).take_if(|_| catch_up.is_complete());
        if version.is_some() {
            *self.unconfirmed_version.lock() = version;
        }
        if version.is_some() || storage.is_erasure_pending() {
            self.compactions.try_send(()).ok();
        }
        if let Some((shard, request)) = may_request.then(|| catch_up.poll_request()).flatten() {
            WorkerOutput::ReadRevisions(shard, request).send_to_node()?;
        }
        Ok(())
    }

    fn invalidate_documents(&self) {
        for lane in &self.lanes {
            *lane.are_documents_stale.lock() = true;
        }
    }

    fn save_checkpoint(&self) -> Result<()> {
        let mut file = self.checkpoint_file.lock();
        file.save(self.catch_up.create_checkpoint())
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

    fn run_query(&self, mut scope: Scope, query: &Query) -> Result<Answer> {
        let missing_shards = (scope.shards)
            .extract_if(.., |&shard| !self.catch_up.is_serving(shard))
            .collect();
        let scope = &scope;
        // Counted first: a thread stops being pending only after queries see it.
        let pending_thread_count = self.catch_up.count_pending(scope, |thread| match query {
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
        answer.coverage.missing_shards = missing_shards;
        if let Query::FindFiles { project, .. } = query {
            answer.project_start_ms = self.storage.find_project_start_ms(project)?;
        }
        Ok(answer)
    }

    fn index_batch(
        &self,
        lane: Lane,
        node: &NodeConnection,
        documents: &mut DocumentCache<'_>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let are_documents_stale = &self.lanes[lane as usize].are_documents_stale;
        let mut threads = (self.catch_up.lock_schedule()).list_due_threads(
            lane,
            start_time,
            MAX_BATCH_THREAD_COUNT,
        );
        // A thread can change its lane during an attempt, whose result must not replace a later one.
        let mut batches = self.batches.lock();
        threads.retain(|thread| !batches.iter().any(|batch| batch.contains(thread)));
        batches[lane as usize] = threads.iter().cloned().collect();
        drop(batches);
        if threads.is_empty() || *self.is_disk_low.lock() {
            self.batches.lock()[lane as usize].clear();
            std::thread::sleep(POLL_INTERVAL);
            return Ok(());
        }
        let (mut written_threads, has_time) =
            (Vec::new(), || start_time.elapsed() < COMMIT_INTERVAL);
        for group in threads
            .chunks(PREFETCHED_THREAD_COUNT)
            .take_while(|_| has_time())
        {
            let (schedule, read_time) = (self.catch_up.lock_schedule(), Instant::now());
            let group = group
                .iter()
                .filter(|thread| schedule.is_due(thread, read_time));
            let group = Vec::from_iter(
                group.filter_map(|thread| Some((thread, schedule.get_revision(thread)?))),
            );
            drop(schedule);
            if std::mem::take(&mut *are_documents_stale.lock()) {
                documents.clear();
            }
            let small_threads = group
                .iter()
                .filter(|(_, revision)| revision.end_offset <= MAX_PREFETCHED_DELTA_COUNT);
            node.prefetch_logs(&Vec::from_iter(small_threads.map(|&(thread, _)| thread)))?;
            for (thread, revision) in group {
                // The rest is due in the next batch.
                if *are_documents_stale.lock() || !(has_time() || written_threads.is_empty()) {
                    break;
                }
                let content = self.index_thread(lane, documents, thread, revision)?;
                written_threads.extend(
                    content.map(|content| {
                        (thread, content.thread, content.has_missing_text, read_time)
                    }),
                );
            }
        }
        self.storage.commit_changes()?;
        for (thread, record, has_missing_text, read_time) in written_threads {
            self.storage
                .record_start_time(thread.get_project(), record.start_ms);
            if !has_missing_text {
                (self.catch_up.lock_schedule()).record_commit(
                    thread,
                    record.revision,
                    read_time,
                    Instant::now(),
                );
            }
        }
        self.batches.lock()[lane as usize].clear();
        self.compactions.try_send(()).ok();
        let resume_time = Instant::now() + start_time.elapsed();
        while *self.is_node_busy.lock() && Instant::now() < resume_time {
            std::thread::sleep(POLL_INTERVAL.min(resume_time - Instant::now()));
        }
        Ok(())
    }

    /// Returns what it has written.
    fn index_thread(
        &self,
        lane: Lane,
        documents: &mut DocumentCache<'_>,
        thread: &ThreadName,
        mut revision: ThreadRevision,
    ) -> Result<Option<ThreadContent>> {
        let extract = || documents.extract_thread(thread, revision);
        let content = self.run_attempt(lane, thread, extract)?;
        if (content.as_ref()).is_none_or(|content| content.has_missing_text) {
            let has_failed = (self.catch_up.lock_schedule()).record_failure(thread, Instant::now());
            if has_failed {
                WorkerOutput::FailedThread(thread.to_string()).send_to_node()?;
            }
        }
        let Some(mut content) = content else {
            return Ok(None);
        };
        // Text can return without a new revision. An older one keeps the thread pending.
        revision.end_offset -= u64::from(content.has_missing_text);
        content.thread.revision = revision;
        let is_current = || {
            (self.catch_up.lock_schedule().get_revision(thread))
                .is_some_and(|current| current.is_extension_of(revision))
        };
        Ok(self
            .storage
            .replace_thread(thread, &content, is_current)?
            .then_some(content))
    }

    /// Returns `None` if `thread` cannot be read now.
    fn run_attempt(
        &self,
        lane: Lane,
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
        let attempt = &self.lanes[lane as usize].attempt;
        *attempt.lock() = Some(Attempt {
            path: path.clone(),
            start_time: Instant::now(),
        });
        File::create(&path)?.set_len(crash_count + 1)?;
        let content = extract();
        fs::remove_file(path)?;
        *attempt.lock() = None;
        Ok(content.ok())
    }
}
