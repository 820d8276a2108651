//! Supplies threads to the web viewer.
//!
//! The node checks each request's token and passes the query to a worker process, one for each
//! viewed thread. The worker is an ordinary client of the cluster with a temporary, live-synced
//! replica. So any node can show any thread, and a merge that panics, never ends or exhausts memory
//! fails only the queries of its thread.

mod live_replica;
mod process;
mod wire;
mod worker;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::ErrorKind;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_sync::SyncError;
use cdg_web::{IndexSearch, JsonResponse, Query, ThreadFilter, ThreadSource, WebError};
use cdg_wire::{AccessRole, Identity, Refusal, ThreadName};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use self::process::WorkerProcess;
pub use self::worker::run_viewer_worker;
use crate::ServerError;
use crate::admin::AdminClient;
use crate::audit::{AuditAction, ReadRecorder};
use crate::authenticator::Authenticator;
use crate::budget::ByteBudget;
use crate::config::Config;
use crate::worker::{WorkerCommandFactory, remove_old_stores};

const MAX_WORKER_COUNT: usize = 32;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// How long the count of pending erasures waits for a running query.
const BUSY_WORKER_TIMEOUT: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

struct CacheEntry {
    worker: Arc<Mutex<WorkerProcess>>,
    access_time: Instant,
}

impl CacheEntry {
    fn is_expired(&self) -> bool {
        let worker = self.worker.try_lock();
        self.access_time.elapsed() >= IDLE_TIMEOUT
            || worker.is_some_and(|mut worker| worker.is_restart_due())
    }
}

pub(crate) struct ClusterThreads {
    authenticator: Arc<Authenticator>,
    audit: Arc<ReadRecorder>,
    config: Config,
    client_config: ServerConfig,
    create_command: WorkerCommandFactory,
    directory: PathBuf,
    workers: Mutex<HashMap<ThreadName, CacheEntry>>,
    response_budget: ByteBudget,
}

impl ClusterThreads {
    /// Deletes the replicas that an earlier process left in the data directory.
    pub fn new(
        config: &Config,
        authenticator: Arc<Authenticator>,
        audit: Arc<ReadRecorder>,
        create_command: WorkerCommandFactory,
    ) -> Result<Self, ServerError> {
        let directory = config.data_directory.join("viewer");
        remove_old_stores(&directory);
        Ok(Self {
            authenticator,
            audit,
            config: config.clone(),
            client_config: config.create_client_config()?,
            create_command,
            directory,
            workers: Mutex::default(),
            response_budget: ByteBudget::new(2 * wire::MAX_RESPONSE_BYTES),
        })
    }

    pub async fn evict_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EVICTION_INTERVAL).await;
            let threads = self.clone();
            let eviction = tokio::task::spawn_blocking(move || {
                let mut workers = threads.workers.lock();
                workers.retain(|_, entry| !entry.is_expired());
            });
            // The task is cancelled only when the runtime shuts down.
            let _ = eviction.await;
        }
    }

    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Makes every replica apply the cluster's erasures, and counts those that do not confirm it in `timeout`.
    pub async fn count_pending_erasures(self: &Arc<Self>, timeout: Duration) -> usize {
        let workers = Vec::from_iter(
            self.workers
                .lock()
                .values()
                .map(|entry| entry.worker.clone()),
        );
        let checks = workers.into_iter().map(|worker| {
            let threads = self.clone();
            let check = move || {
                worker
                    .try_lock_for(BUSY_WORKER_TIMEOUT)
                    .is_some_and(|mut worker| worker.finish_erasures(&threads.response_budget))
            };
            tokio::time::timeout(timeout, tokio::task::spawn_blocking(check))
        });
        let results = futures_util::future::join_all(Vec::from_iter(checks)).await;
        results
            .iter()
            .filter(|result| !matches!(result, Ok(Ok(true))))
            .count()
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Arc<Identity>, WebError> {
        let token = token.ok_or_else(|| {
            WebError::new(ErrorKind::Unauthorized, "the request has no bearer token")
        })?;
        let grant = Handle::current().block_on(self.authenticator.authenticate(token));
        grant.map(|grant| grant.identity).map_err(convert_refusal)
    }

    /// With the user's token, the hosts return only the threads that the user may read.
    fn create_user_config(&self, token: Option<&str>) -> Result<ServerConfig, WebError> {
        self.authenticate(token)?;
        Ok(ServerConfig {
            token: token.unwrap_or_default().to_owned(),
            ..self.client_config.clone()
        })
    }

    fn get_or_start_worker(
        &self,
        thread: ThreadName,
    ) -> Result<Arc<Mutex<WorkerProcess>>, WebError> {
        let mut workers = self.workers.lock();
        let worker = match workers.remove(&thread) {
            Some(entry) => entry.worker,
            None => {
                let command = (self.create_command)();
                let worker = WorkerProcess::start(command, &self.config, &self.directory, &thread)
                    .map_err(|error| {
                        let message = format!("cannot start a viewer process: {error}");
                        WebError::new(ErrorKind::Unavailable, message)
                    })?;
                Arc::new(worker.into())
            }
        };
        if workers.len() >= MAX_WORKER_COUNT {
            let oldest_time = workers.values().map(|entry| entry.access_time).min();
            workers.retain(|_, entry| Some(entry.access_time) > oldest_time);
        }
        let entry = CacheEntry {
            worker: worker.clone(),
            access_time: Instant::now(),
        };
        workers.insert(thread, entry);
        Ok(worker)
    }
}

impl ThreadSource for ClusterThreads {
    fn get_user(&self, token: Option<&str>) -> Result<String, WebError> {
        Ok(self.authenticate(token)?.user.to_string())
    }

    fn list_threads(
        &self,
        token: Option<&str>,
        filter: &ThreadFilter,
        limit: usize,
    ) -> Result<Vec<String>, WebError> {
        let config = self.create_user_config(token)?;
        let threads = RequestClient::new(config, REQUEST_TIMEOUT)
            .and_then(|mut client| {
                client.filter_threads("", &filter.after, limit, |thread| {
                    filter.matches_name(thread.name.as_str())
                })
            })
            .map_err(convert_sync_error)?;
        Ok(threads
            .iter()
            .map(|thread| thread.name.to_string())
            .collect())
    }

    fn search_index(
        &self,
        token: Option<&str>,
        search: IndexSearch,
    ) -> Result<serde_json::Value, WebError> {
        let query = match search {
            IndexSearch::Titles(names) => cdg_index::Query::GetThreads(names),
            IndexSearch::Latest { limit } => cdg_index::Query::SearchThreads {
                filter: Default::default(),
                limit,
            },
            IndexSearch::Prompts { words, limit } => {
                let filter = cdg_index::Filter {
                    words,
                    ..Default::default()
                };
                cdg_index::Query::SearchPrompts { filter, limit }
            }
        };
        let answer = AdminClient::new(self.create_user_config(token)?, REQUEST_TIMEOUT)
            .and_then(|mut client| client.query_index(&query))
            .map_err(convert_sync_error)?;
        let titles = answer
            .threads
            .iter()
            .map(|thread| (&thread.name, &thread.title));
        Ok(serde_json::json!({
            "titles": Vec::from_iter(titles),
            "prompts": answer.messages,
            "warning": answer.coverage.format_warning(),
        }))
    }

    fn run_query(
        &self,
        token: Option<&str>,
        thread: &str,
        query: Query,
    ) -> Result<JsonResponse, WebError> {
        let identity = self.authenticate(token)?;
        let thread = parse_thread_name(thread)?;
        identity
            .check_thread_role(&thread, AccessRole::Read)
            .map_err(convert_refusal)?;
        (self.audit).record_read(&identity, AuditAction::View, Some(&thread));
        let can_read_project = identity.has_role(thread.get_project(), AccessRole::Read);
        let index_token = token.filter(|_| can_read_project).map(str::to_owned);
        let query = wire::UserQuery { query, index_token };
        let worker = self.get_or_start_worker(thread)?;
        let mut worker = worker.try_lock_for(REQUEST_TIMEOUT).ok_or_else(|| {
            let message = "earlier queries of the thread are still running";
            WebError::new(ErrorKind::Unavailable, message)
        })?;
        worker.run_query(Some(&query), &self.response_budget)
    }
}

fn parse_thread_name(name: &str) -> Result<ThreadName, WebError> {
    name.parse()
        .map_err(|error| WebError::new(ErrorKind::InvalidArgument, error))
}

fn convert_refusal(refusal: Refusal) -> WebError {
    match refusal {
        Refusal::Unauthorized(_) => WebError::new(ErrorKind::Unauthorized, refusal),
        _ => WebError::new(ErrorKind::Unavailable, refusal),
    }
}

fn convert_sync_error(error: SyncError) -> WebError {
    match error {
        SyncError::NotFound(_) => WebError::new(ErrorKind::NotFound, error),
        _ => WebError::new(ErrorKind::Unavailable, error),
    }
}
