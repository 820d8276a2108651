//! Runs the index worker, and reports the changes of local storage to it and to the redaction scan.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_host::feed::{FeedCursor, read_feed_term};
use cdg_host::{RevisionPage, RevisionRequest, read_log_page};
use cdg_index::{Answer, Query, Scope, ShardState, WorkerInput, WorkerOutput};
use cdg_node::ThreadChanges;
use cdg_replication::Condition;
use cdg_wire::{ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep_until, timeout};

use crate::WorkerCommandFactory;
use crate::archive::limit_object_reads;
use crate::config::{Config, MIB};
use crate::counters::Counters;
use crate::inbox::{Event, Inbox};
use crate::redaction::RedactionService;
use crate::worker::limit_resources;

const INDEX_DIRECTORY: &str = "index";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESTART_DELAY: Duration = Duration::from_secs(5);
const WORKER_TIMEOUT: Duration = Duration::from_secs(600);
/// Queries wait during a read. The worker repeats one that has failed, and then finds its segments in the cache.
const OBJECT_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The node is busy for `BUSY_TIME` after a poll that finds this much change or download.
const BUSY_THREAD_COUNT: usize = 32;
const BUSY_BYTES: usize = MIB;
const BUSY_TIME: Duration = Duration::from_secs(3);
const MAX_LOG_RESPONSE_BYTES: usize = 4 * MIB;
const PAGE_THREAD_COUNT: usize = 1024;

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
    // The worker has at most one unanswered read of each kind.
    let (read_sender, reads) = mpsc::channel(2);
    let mut worker = WorkerProcess {
        input: child.stdin.take().expect("stdin is piped"),
        answers,
        reads,
        shard_states: vec![None; config.shard_count as usize],
        head_shard: 0,
        reported_erasure_version: None,
        downloaded_bytes: 0,
        idle_time: Instant::now(),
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
    reads: mpsc::Sender<WorkerRead>,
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
            WorkerOutput::ReadLogs(positions) => reads
                .try_send(WorkerRead::Logs(positions))
                .map_err(io::Error::other)?,
            WorkerOutput::ReadRevisions(shard, request) => reads
                .try_send(WorkerRead::Revisions(shard, request))
                .map_err(io::Error::other)?,
        }
    }
}

enum WorkerRead {
    Logs(Vec<(String, u64)>),
    Revisions(ShardId, RevisionRequest),
}

struct WorkerProcess {
    input: ChildStdin,
    answers: mpsc::Receiver<Box<Answer>>,
    reads: mpsc::Receiver<WorkerRead>,
    /// What the worker knows, indexed by shard ID.
    shard_states: Vec<Option<ShardState>>,
    /// The shard whose change feed the last poll has read.
    head_shard: ShardId,
    reported_erasure_version: Option<u64>,
    /// The node's total at the last poll.
    downloaded_bytes: u64,
    idle_time: Instant,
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
        let [mut poll_time, mut head_time] = [Instant::now(); 2];
        loop {
            let query = tokio::select! {
                Some(query) = queries.recv() => Some(query),
                () = sleep_until(poll_time.into()) => None,
                Some(read) = self.reads.recv() => {
                    timeout(WORKER_TIMEOUT, self.answer_read(inbox, read)).await??;
                    continue;
                }
            };
            let step = async {
                // The changes that are reported next include all from before this head.
                let is_head_due = Instant::now() >= head_time;
                let head = match is_head_due {
                    true => self.read_next_head(inbox).await,
                    false => None,
                };
                head_time = if is_head_due {
                    Instant::now() + POLL_INTERVAL
                } else {
                    head_time
                };
                self.report_changes(inbox, buffer).await?;
                if let Some(head) = head {
                    self.send_input(WorkerInput::FeedHead(self.head_shard, head))
                        .await?;
                }
                poll_time = Instant::now() + POLL_INTERVAL;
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

    /// Reads the newest epoch of one shard after the other.
    async fn read_next_head(&mut self, inbox: &Inbox) -> Option<FeedCursor> {
        let shard_count = self.shard_states.len() as ShardId;
        let mut shards = (self.head_shard + 1..shard_count).chain(0..=self.head_shard);
        let shard = shards
            .find(|&shard| self.shard_states[shard as usize] == Some(ShardState::Readable))?;
        self.head_shard = shard;
        let head = inbox.read_shard(shard, move |reader| FeedCursor::read_head(reader, shard));
        head.await.ok()?
    }

    /// No change is reported during a read, so a page is not older than the reported changes.
    async fn answer_read(&mut self, inbox: &Inbox, read: WorkerRead) -> io::Result<()> {
        match read {
            WorkerRead::Logs(positions) => self.send_log_pages(inbox, positions).await,
            WorkerRead::Revisions(shard, request) => {
                let has_cursor = request.since.is_some();
                let read = inbox.read_shard(shard, move |reader| {
                    let page = request.read_page(reader, shard, PAGE_THREAD_COUNT)?;
                    Ok((page, read_feed_term(reader, shard)?))
                });
                let page = match read.await {
                    Ok((_, term)) if has_cursor && !inbox.is_feed_complete(shard, term).await => {
                        Some(RevisionPage {
                            has_invalid_cursor: true,
                            ..Default::default()
                        })
                    }
                    result => result.ok().map(|(page, _)| page),
                };
                self.send_input(WorkerInput::RevisionPage(page)).await
            }
        }
    }

    async fn send_log_pages(
        &mut self,
        inbox: &Inbox,
        positions: Vec<(String, u64)>,
    ) -> io::Result<()> {
        let mut reads = Vec::new();
        for (name, offset) in positions {
            let thread: ThreadName = name.parse().map_err(io::Error::other)?;
            reads.push((
                get_thread_shard(&thread, self.shard_states.len() as u32),
                thread,
                offset,
            ));
        }
        let shards = BTreeSet::from_iter(reads.iter().map(|&(shard, ..)| shard));
        let readers = inbox.call_node(move |node| {
            let shards = Vec::from_iter(
                shards
                    .into_iter()
                    .filter(|&shard| node.is_readable(shard) && !node.lacks_replica(shard)),
            );
            BTreeMap::from_iter(
                shards
                    .into_iter()
                    .map(|shard| (shard, node.create_reader(shard))),
            )
        });
        let mut readers = readers.await.unwrap_or_default();
        let read_pages = move || {
            let (mut pages, mut unmigrated_threads, mut byte_count) = (Vec::new(), Vec::new(), 0);
            for (shard, thread, offset) in reads {
                let page = (readers.get_mut(&shard))
                    .and_then(|reader| read_log_page(reader, shard, &thread, offset).ok());
                unmigrated_threads.extend(matches!(page, Some(None)).then_some(thread));
                let page = page.flatten();
                byte_count += page
                    .iter()
                    .flatten()
                    .map(|entry| entry.chunk.len())
                    .sum::<usize>();
                pages.push(page);
                if byte_count >= MAX_LOG_RESPONSE_BYTES {
                    break;
                }
            }
            (pages, unmigrated_threads)
        };
        let read_pages = move || limit_object_reads(OBJECT_READ_TIMEOUT, read_pages);
        let (pages, unmigrated_threads) = tokio::task::spawn_blocking(read_pages).await?;
        for thread in unmigrated_threads {
            inbox.push_event(Event::Call(Box::new(move |node| {
                node.request_migration(&thread)
            })));
        }
        self.send_input(WorkerInput::LogPages(pages)).await
    }

    async fn report_changes(
        &mut self,
        inbox: &Inbox,
        buffer: &Arc<ChangeBuffer>,
    ) -> io::Result<()> {
        let (shard_count, node_buffer) = (self.shard_states.len() as u32, buffer.clone());
        let poll = inbox.call_node(move |node| {
            node_buffer.add_changes(node.take_thread_changes());
            let get_state = |shard| match node.lacks_replica(shard) {
                true => Some(ShardState::Absent),
                false => node.is_readable(shard).then_some(ShardState::Readable),
            };
            (
                node_buffer.changes.lock().replace(ThreadChanges::default()),
                Vec::from_iter((0..shard_count).map(get_state)),
                node.get_erasure_version(),
                node.get_downloaded_bytes(),
                node.get_replication()
                    .has_condition(Condition::LowDiskSpace),
            )
        });
        let (changes, states, erasure_version, downloaded_bytes, is_disk_low) =
            poll.await.map_err(io::Error::other)?;
        let (is_reopened, changes) = (changes.is_none(), changes.unwrap_or_default());
        for (shard, state) in (0..).zip(states) {
            let known_state = self.shard_states[shard as usize];
            let is_replaced = changes.replaced_shards.contains(&shard)
                || (is_reopened && known_state.is_some())
                || (known_state == Some(ShardState::Absent) && state != known_state);
            for state in is_replaced
                .then_some(ShardState::Replaced)
                .into_iter()
                .chain(state)
            {
                if self.shard_states[shard as usize].replace(state) != Some(state) {
                    self.send_input(WorkerInput::ShardState(shard, state))
                        .await?;
                }
            }
        }
        let previous_bytes = std::mem::replace(&mut self.downloaded_bytes, downloaded_bytes);
        let byte_count =
            changes.written_bytes + downloaded_bytes.saturating_sub(previous_bytes) as usize;
        if changes.threads.len() >= BUSY_THREAD_COUNT || byte_count >= BUSY_BYTES {
            self.idle_time = Instant::now() + BUSY_TIME;
        }
        *buffer.idle_time.lock() = self.idle_time;
        let is_readable = |name: &str| {
            let get_state = |name| self.shard_states[get_thread_shard(&name, shard_count) as usize];
            name.parse()
                .is_ok_and(|name| get_state(name) == Some(ShardState::Readable))
        };
        let threads = changes
            .threads
            .into_iter()
            .filter(|(name, _)| is_readable(name));
        self.send_input(WorkerInput::Changes {
            threads: threads.collect(),
            is_disk_low,
            is_node_busy: Instant::now() < self.idle_time,
        })
        .await?;
        let is_complete = (self.shard_states.iter())
            .all(|state| matches!(state, Some(ShardState::Readable | ShardState::Absent)));
        if is_complete
            && self.reported_erasure_version.replace(erasure_version) != Some(erasure_version)
        {
            self.send_input(WorkerInput::ConfirmErasures(erasure_version))
                .await?;
        }
        Ok(())
    }

    async fn run_query(
        &mut self,
        QueuedQuery {
            scope,
            query,
            reply,
        }: QueuedQuery,
    ) -> io::Result<()> {
        self.send_input(WorkerInput::Query(scope, query.into()))
            .await?;
        let answer = (self.answers.recv().await).ok_or(io::ErrorKind::UnexpectedEof)?;
        drop(reply.send(*answer));
        Ok(())
    }
}
