//! Runs the index worker, and reports the changes of local storage to it and to the redaction scan.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_host::{ThreadRevision, read_log_page};
use cdg_index::{Answer, Query, Scope, WorkerInput, WorkerOutput};
use cdg_node::ThreadChanges;
use cdg_replication::Condition;
use cdg_wire::{ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep_until, timeout};

use crate::WorkerCommandFactory;
use crate::config::{Config, MIB};
use crate::counters::Counters;
use crate::inbox::{Event, Inbox};
use crate::redaction::RedactionService;
use crate::worker::limit_resources;

const INDEX_DIRECTORY: &str = "index";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESTART_DELAY: Duration = Duration::from_secs(5);
const WORKER_TIMEOUT: Duration = Duration::from_secs(600);
/// The node is busy for `BUSY_TIME` after a poll that finds this much change or download.
const BUSY_THREAD_COUNT: usize = 32;
const BUSY_BYTES: usize = MIB;
const BUSY_TIME: Duration = Duration::from_secs(3);
/// While the node is busy, it lists large shards for at most one part in this many of the time.
const BUSY_LISTING_FACTOR: u32 = 4;
const UNPACED_LISTING_TIME: Duration = Duration::from_millis(10);

pub(super) struct QueuedQuery {
    pub scope: Scope,
    pub query: Query,
    pub reply: oneshot::Sender<Answer>,
}

/// Reads one line of settings from standard input, and then calls [`cdg_index::run_worker`].
pub fn run_index_worker() -> io::Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let (config, token): (Config, String) = serde_json::from_str(&line)?;
    limit_resources(u64::from(config.limits.viewer_memory_mib.get()) * MIB as u64)?;
    let directory = config.data_directory.join(INDEX_DIRECTORY);
    // Tantivy creates its files with the default mode, as it did in the directories of release 0.3.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    std::fs::create_dir_all(&directory)?;
    std::fs::set_permissions(&directory, std::fs::Permissions::from_mode(0o700))?;
    let mut client = config.create_client_config().map_err(io::Error::other)?;
    client.token = token;
    cdg_index::run_worker(&directory, client, config.shard_count).map_err(io::Error::other)
}

/// Passes changes to the redaction scan at once, and keeps them until the index worker is ready.
struct ChangeBuffer {
    redaction: Arc<RedactionService>,
    /// `None` if storage has been opened since the worker's last poll.
    changes: Mutex<Option<ThreadChanges>>,
    /// The node counts as busy until then.
    idle_time: Mutex<Instant>,
}

impl ChangeBuffer {
    fn add_changes(&self, changes: Option<ThreadChanges>) {
        if let Some(changes) = &changes {
            self.redaction
                .handle_changes(changes, *self.idle_time.lock());
        }
        match (&mut *self.changes.lock(), changes) {
            (Some(buffered), Some(changes)) => buffered.append(changes),
            (buffered, _) => *buffered = None,
        }
    }

    /// Returns when the node has stopped.
    async fn poll_node(self: Arc<Self>, inbox: Arc<Inbox>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let buffer = self.clone();
            let poll = inbox.call_node(move |node| buffer.add_changes(node.take_thread_changes()));
            if poll.await.is_err() && Arc::strong_count(&self) == 1 {
                return;
            }
        }
    }
}

pub(super) async fn supervise_worker(
    config: Config,
    inbox: Arc<Inbox>,
    counters: Arc<Counters>,
    redaction: Arc<RedactionService>,
    create_command: WorkerCommandFactory,
    mut queries: mpsc::Receiver<QueuedQuery>,
) {
    cdg_index::clear_attempts(&config.data_directory.join(INDEX_DIRECTORY));
    let buffer = Arc::new(ChangeBuffer {
        redaction,
        changes: Mutex::new(None),
        idle_time: Mutex::new(Instant::now()),
    });
    tokio::spawn(buffer.clone().poll_node(inbox.clone()));
    loop {
        let Err(error) = serve_worker(
            create_command().into(),
            &config,
            &inbox,
            &counters,
            &buffer,
            &mut queries,
        )
        .await;
        let drop_queries = async { while queries.recv().await.is_some() {} };
        if timeout(RESTART_DELAY, drop_queries).await.is_ok() {
            return;
        }
        counters.index_restarts.increment();
        tracing::warn!(%error, "restarting the index process");
    }
}

async fn serve_worker(
    mut command: Command,
    config: &Config,
    inbox: &Inbox,
    counters: &Counters,
    buffer: &Arc<ChangeBuffer>,
    queries: &mut mpsc::Receiver<QueuedQuery>,
) -> io::Result<Infallible> {
    // A panic message can quote a thread's text, which must not reach the node's log.
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null());
    let mut child = command.process_group(0).spawn()?;
    let (answer_sender, answers) = mpsc::channel(1);
    let (read_sender, log_reads) = mpsc::channel(1);
    let mut worker = WorkerProcess {
        input: child.stdin.take().expect("stdin is piped"),
        answers,
        log_reads,
        shard_count: config.shard_count,
        listed_shards: BTreeSet::new(),
        absent_shards: BTreeSet::new(),
        reported_erasure_version: None,
        downloaded_bytes: 0,
        idle_time: Instant::now(),
        next_listing_time: Instant::now(),
    };
    let output = child.stdout.take().expect("stdout is piped");
    let result = tokio::select! {
        result = dispatch_outputs(output, counters, answer_sender, read_sender) => result,
        result = worker.run_event_loop(config, inbox, buffer, queries) => result,
    };
    // The worker exits at the end of its input.
    drop(worker);
    drop(timeout(RESTART_DELAY, child.wait()).await);
    child.kill().await.and(result)
}

/// Never waits for the event loop, which may be blocked on the worker's input.
async fn dispatch_outputs(
    mut output: ChildStdout,
    counters: &Counters,
    answers: mpsc::Sender<Box<Answer>>,
    log_reads: mpsc::Sender<(String, u64)>,
) -> io::Result<Infallible> {
    loop {
        let mut bytes = vec![0; output.read_u32().await? as usize];
        output.read_exact(&mut bytes).await?;
        match WorkerOutput::decode(&bytes).map_err(io::Error::other)? {
            WorkerOutput::Answer(answer) => {
                let answer = Answer::decode(&answer).map_err(io::Error::other)?;
                answers.try_send(answer.into()).map_err(io::Error::other)?;
            }
            WorkerOutput::Backlog(backlog) => *counters.index_backlog.lock() = backlog,
            WorkerOutput::ErasuresConfirmed(version) => {
                *counters.index_erasure_version.lock() = Some(version)
            }
            WorkerOutput::FailedThread(thread) => {
                tracing::warn!(%thread, "failed to index a thread")
            }
            WorkerOutput::ReadLog { thread, offset } => log_reads
                .try_send((thread, offset))
                .map_err(io::Error::other)?,
        }
    }
}

struct WorkerProcess {
    input: ChildStdin,
    answers: mpsc::Receiver<Box<Answer>>,
    /// A thread and a log offset.
    log_reads: mpsc::Receiver<(String, u64)>,
    shard_count: u32,
    /// The shards whose threads the worker knows.
    listed_shards: BTreeSet<ShardId>,
    /// The shards without a local replica. Their redactions never arrive, so their records are erased.
    absent_shards: BTreeSet<ShardId>,
    reported_erasure_version: Option<u64>,
    /// The node's total at the last poll.
    downloaded_bytes: u64,
    idle_time: Instant,
    next_listing_time: Instant,
}

impl WorkerProcess {
    async fn run_event_loop(
        &mut self,
        config: &Config,
        inbox: &Inbox,
        buffer: &Arc<ChangeBuffer>,
        queries: &mut mpsc::Receiver<QueuedQuery>,
    ) -> io::Result<Infallible> {
        let token = config.get_member_secrets().derive_node_token();
        let settings = serde_json::to_string(&(config, token))? + "\n";
        self.input.write_all(settings.as_bytes()).await?;
        let mut poll_time = Instant::now();
        loop {
            let query = tokio::select! {
                Some(query) = queries.recv() => Some(query),
                () = sleep_until(poll_time.into()) => None,
                Some((thread, offset)) = self.log_reads.recv() => {
                    timeout(WORKER_TIMEOUT, self.send_log_page(inbox, &thread, offset)).await??;
                    continue;
                }
            };
            let step = async {
                let has_listed = self.report_changes(inbox, buffer).await?;
                poll_time = Instant::now() + POLL_INTERVAL * u32::from(!has_listed);
                match query.filter(|query| !query.reply.is_closed()) {
                    Some(query) => self.run_query(query).await,
                    None => Ok(()),
                }
            };
            timeout(WORKER_TIMEOUT, step).await??;
        }
    }

    async fn send_input(&mut self, input: WorkerInput) -> io::Result<()> {
        self.input.write_all(&input.encode_frame()).await
    }

    async fn send_log_page(&mut self, inbox: &Inbox, thread: &str, offset: u64) -> io::Result<()> {
        let thread: ThreadName = thread.parse().map_err(io::Error::other)?;
        let (shard, name) = (get_thread_shard(&thread, self.shard_count), thread.clone());
        let page = inbox.read_shard(shard, move |reader| {
            read_log_page(reader, shard, &name, offset)
        });
        let page = page.await;
        if let Ok(None) = page {
            inbox.push_event(Event::Call(Box::new(move |node| {
                node.request_migration(&thread)
            })));
        }
        self.send_input(WorkerInput::LogPage(page.ok().flatten()))
            .await
    }

    /// Also lists one shard that the worker does not know, and returns whether there was one.
    async fn report_changes(
        &mut self,
        inbox: &Inbox,
        buffer: &Arc<ChangeBuffer>,
    ) -> io::Result<bool> {
        let (shard_count, mut listed_shards) =
            (self.shard_count, std::mem::take(&mut self.listed_shards));
        let node_buffer = buffer.clone();
        let poll = inbox.call_node(move |node| {
            node_buffer.add_changes(node.take_thread_changes());
            let changes = node_buffer.changes.lock().replace(ThreadChanges::default());
            listed_shards.retain(|shard| {
                changes
                    .as_ref()
                    .is_some_and(|changes| !changes.replaced_shards.contains(shard))
                    && !node.lacks_replica(*shard)
            });
            let unlisted = (0..shard_count).find(|shard| {
                !listed_shards.contains(shard)
                    && node.is_readable(*shard)
                    && !node.lacks_replica(*shard)
            });
            let is_complete = (0..shard_count)
                .all(|shard| listed_shards.contains(&shard) || node.lacks_replica(shard));
            (
                is_complete.then(|| node.get_erasure_version()),
                changes.unwrap_or_default(),
                listed_shards,
                BTreeSet::from_iter((0..shard_count).filter(|&shard| node.lacks_replica(shard))),
                unlisted,
                node.get_downloaded_bytes(),
            )
        });
        let (
            erasure_version,
            changes,
            listed_shards,
            absent_shards,
            unlisted_shard,
            downloaded_bytes,
        ) = poll.await.map_err(io::Error::other)?;
        let previous_bytes = std::mem::replace(&mut self.downloaded_bytes, downloaded_bytes);
        let byte_count =
            changes.written_bytes + downloaded_bytes.saturating_sub(previous_bytes) as usize;
        if changes.threads.len() >= BUSY_THREAD_COUNT || byte_count >= BUSY_BYTES {
            self.idle_time = Instant::now() + BUSY_TIME;
        }
        *buffer.idle_time.lock() = self.idle_time;
        for shard in &absent_shards - &self.absent_shards {
            self.send_input(WorkerInput::Listing(shard, Vec::new()))
                .await?;
        }
        self.absent_shards = absent_shards;
        let is_listed = |name: &str| {
            name.parse()
                .is_ok_and(|name| listed_shards.contains(&get_thread_shard(&name, shard_count)))
        };
        let threads = changes
            .threads
            .into_iter()
            .filter(|(name, _)| is_listed(name))
            .collect();
        self.listed_shards = listed_shards;
        let is_disk_low = inbox.call_node(|node| {
            node.get_replication()
                .has_condition(Condition::LowDiskSpace)
        });
        let is_disk_low = is_disk_low.await.map_err(io::Error::other)?;
        self.send_input(WorkerInput::Changes {
            threads,
            is_disk_low,
            is_node_busy: Instant::now() < self.idle_time,
        })
        .await?;
        if let Some(version) = erasure_version
            && self.reported_erasure_version.replace(version) != erasure_version
        {
            self.send_input(WorkerInput::ConfirmErasures(version))
                .await?;
        }
        let start_time = Instant::now();
        let is_paused = start_time < self.next_listing_time.min(self.idle_time);
        let Some(shard) = unlisted_shard.filter(|_| !is_paused) else {
            return Ok(false);
        };
        // The next poll reports every change since this one, so the snapshot may be newer than it.
        let listing = inbox.read_shard(shard, move |reader| {
            ThreadRevision::list_threads(reader, shard)
        });
        let Ok(threads) = listing.await else {
            return Ok(false);
        };
        self.next_listing_time = start_time
            + start_time.elapsed().saturating_sub(UNPACED_LISTING_TIME) * BUSY_LISTING_FACTOR;
        self.send_input(WorkerInput::Listing(shard, threads))
            .await?;
        Ok(self.listed_shards.insert(shard))
    }

    async fn run_query(
        &mut self,
        QueuedQuery {
            mut scope,
            query,
            reply,
        }: QueuedQuery,
    ) -> io::Result<()> {
        let missing_shards = &scope.shards - &self.listed_shards;
        scope.shards = &scope.shards & &self.listed_shards;
        self.send_input(WorkerInput::Query(scope, query.into()))
            .await?;
        let mut answer = *(self.answers.recv().await).ok_or(io::ErrorKind::UnexpectedEof)?;
        answer.coverage.missing_shards = missing_shards;
        drop(reply.send(answer));
        Ok(())
    }
}
