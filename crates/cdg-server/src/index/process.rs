//! Runs the index worker, and reports the changes of local storage to it and to the redaction scan.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_index::{Answer, Query, Scope, WorkerRequest};
use cdg_protocol::{ShardId, get_thread_shard};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{ChildStdin, ChildStdout, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::WorkerCommandFactory;
use crate::config::{Config, MIB};
use crate::inbox::Inbox;
use crate::redaction::RedactionService;
use crate::worker::limit_resources;

const INDEX_DIRECTORY: &str = "index";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESTART_DELAY: Duration = Duration::from_secs(5);
const WORKER_TIMEOUT: Duration = Duration::from_secs(600);
/// The node is busy for `BUSY_TIME` after a poll that finds this much change.
const BUSY_THREAD_COUNT: usize = 32;
const BUSY_BYTES: usize = MIB;
const BUSY_TIME: Duration = Duration::from_secs(3);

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
    let mut client = config.create_client_config().map_err(io::Error::other)?;
    client.token = token;
    cdg_index::run_worker(
        &config.data_directory.join(INDEX_DIRECTORY),
        client,
        config.shard_count,
    )
    .map_err(io::Error::other)
}

pub(super) async fn supervise_worker(
    config: Config,
    inbox: Arc<Inbox>,
    redaction: Arc<RedactionService>,
    create_command: WorkerCommandFactory,
    mut queries: mpsc::Receiver<QueuedQuery>,
) {
    cdg_index::clear_attempts(&config.data_directory.join(INDEX_DIRECTORY));
    loop {
        let Err(error) = serve_worker(
            create_command().into(),
            &config,
            &inbox,
            &redaction,
            &mut queries,
        )
        .await;
        let drop_queries = async { while queries.recv().await.is_some() {} };
        if timeout(RESTART_DELAY, drop_queries).await.is_ok() {
            return;
        }
        tracing::warn!(%error, "restarting the index process");
    }
}

async fn serve_worker(
    mut command: Command,
    config: &Config,
    inbox: &Inbox,
    redaction: &RedactionService,
    queries: &mut mpsc::Receiver<QueuedQuery>,
) -> io::Result<Infallible> {
    // A panic message can quote a thread's text, which must not reach the node's log.
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null());
    let mut child = command.process_group(0).spawn()?;
    let mut worker = WorkerProcess {
        input: child.stdin.take().expect("stdin is piped"),
        output: child.stdout.take().expect("stdout is piped"),
        shard_count: config.shard_count,
        listed_shards: BTreeSet::new(),
        absent_shards: BTreeSet::new(),
        idle_time: Instant::now(),
    };
    let result = async {
        let token = config.get_member_secrets().derive_node_token();
        worker
            .input
            .write_all((serde_json::to_string(&(config, token))? + "\n").as_bytes())
            .await?;
        let mut delay = Duration::ZERO;
        loop {
            let query = timeout(delay, queries.recv()).await.ok().flatten();
            let step = async {
                let has_listed = worker.report_changes(inbox, redaction).await?;
                delay = if has_listed {
                    Duration::ZERO
                } else {
                    POLL_INTERVAL
                };
                match query.filter(|query| !query.reply.is_closed()) {
                    Some(query) => worker.run_query(query).await,
                    None => Ok(()),
                }
            };
            timeout(WORKER_TIMEOUT, step).await??;
        }
    }
    .await;
    // At the end of its input, the worker deletes its temporary replica and exits.
    drop(worker);
    drop(timeout(RESTART_DELAY, child.wait()).await);
    child.kill().await.and(result)
}

struct WorkerProcess {
    input: ChildStdin,
    output: ChildStdout,
    shard_count: u32,
    /// The shards whose threads the worker knows.
    listed_shards: BTreeSet<ShardId>,
    /// The shards without a local replica. Their redactions never arrive, so their records are erased.
    absent_shards: BTreeSet<ShardId>,
    idle_time: Instant,
}

impl WorkerProcess {
    async fn send_request(&mut self, request: WorkerRequest) -> io::Result<()> {
        self.input.write_all(&request.encode_frame()).await
    }

    /// Also lists one shard that the worker does not know, and returns whether there was one.
    async fn report_changes(
        &mut self,
        inbox: &Inbox,
        redaction: &RedactionService,
    ) -> io::Result<bool> {
        let (shard_count, mut listed_shards) =
            (self.shard_count, std::mem::take(&mut self.listed_shards));
        let poll = inbox.call_node(move |node| {
            let changes = node.take_thread_changes();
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
            (
                changes.unwrap_or_default(),
                listed_shards,
                BTreeSet::from_iter((0..shard_count).filter(|&shard| node.lacks_replica(shard))),
                unlisted.map(|shard| (shard, node.create_thread_listing(shard))),
            )
        });
        let (changes, listed_shards, absent_shards, listing) =
            poll.await.map_err(io::Error::other)?;
        if changes.threads.len() >= BUSY_THREAD_COUNT || changes.written_bytes >= BUSY_BYTES {
            self.idle_time = Instant::now() + BUSY_TIME;
        }
        redaction.handle_changes(&changes, self.idle_time);
        for shard in &absent_shards - &self.absent_shards {
            self.send_request(WorkerRequest::Listing(shard, Vec::new()))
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
        self.send_request(WorkerRequest::Changes {
            threads,
            is_node_busy: Instant::now() < self.idle_time,
        })
        .await?;
        let Some((shard, listing)) = listing else {
            return Ok(false);
        };
        let threads = tokio::task::spawn_blocking(|| listing.run()).await?;
        self.send_request(WorkerRequest::Listing(
            shard,
            threads.map_err(io::Error::other)?,
        ))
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
        self.send_request(WorkerRequest::Query(scope, query.into()))
            .await?;
        let mut bytes = vec![0; self.output.read_u32().await? as usize];
        self.output.read_exact(&mut bytes).await?;
        let mut answer = Answer::decode(&bytes).map_err(io::Error::other)?;
        answer.coverage.missing_shards = missing_shards;
        drop(reply.send(answer));
        Ok(())
    }
}
