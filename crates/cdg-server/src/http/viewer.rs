//! Supplies threads to the web viewer.
//!
//! The node is an ordinary client of its cluster here: it keeps a temporary, live-synced replica of
//! each viewed thread. So any node can show any thread, and merging stays off the node thread.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::sync::{RequestClient, ServerConfig, SyncDriver};
use cdg_client::{ErrorKind, Store};
use cdg_protocol::client::SyncError;
use cdg_protocol::{AccessRole, Identity, Refusal, ThreadName};
use cdg_web::{ThreadSource, WebError};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Handle;

use crate::ServerError;
use crate::authenticator::Authenticator;

const MAX_REPLICA_COUNT: usize = 32;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The fields drop in this order, so the directory is deleted after its last writer has stopped.
struct LiveReplica {
    driver: SyncDriver,
    store: Store,
    has_synced: Mutex<bool>,
    _directory: TempDir,
}

impl LiveReplica {
    fn is_thread_deleted(&self) -> bool {
        matches!(
            self.driver.get_status().last_error,
            Some(SyncError::NotFound(_))
        )
    }
}

struct CacheEntry {
    replica: Arc<LiveReplica>,
    access_time: Instant,
}

pub(crate) struct ClusterThreads {
    authenticator: Arc<Authenticator>,
    client_config: ServerConfig,
    directory: PathBuf,
    replicas: Mutex<HashMap<ThreadName, CacheEntry>>,
}

impl ClusterThreads {
    /// Deletes the replicas that an earlier process left in `directory`.
    pub fn new(
        authenticator: Arc<Authenticator>,
        client_config: ServerConfig,
        directory: PathBuf,
    ) -> Result<Self, ServerError> {
        if directory.exists() {
            std::fs::remove_dir_all(&directory)
                .map_err(ServerError::wrap_file("delete", &directory))?;
        }
        Ok(Self {
            authenticator,
            client_config,
            directory,
            replicas: Mutex::default(),
        })
    }

    pub async fn evict_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EVICTION_INTERVAL).await;
            let threads = self.clone();
            let eviction = tokio::task::spawn_blocking(move || {
                let mut replicas = threads.replicas.lock();
                replicas.retain(|_, entry| {
                    entry.access_time.elapsed() < IDLE_TIMEOUT && !entry.replica.is_thread_deleted()
                });
            });
            // The task is cancelled only when the runtime shuts down.
            let _ = eviction.await;
        }
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Arc<Identity>, WebError> {
        let token = token.ok_or_else(|| {
            WebError::new(ErrorKind::Unauthorized, "the request has no bearer token")
        })?;
        let grant = Handle::current().block_on(self.authenticator.authenticate(token));
        grant.map(|grant| grant.identity).map_err(convert_refusal)
    }

    fn find_replica(&self, thread: ThreadName) -> Result<Arc<LiveReplica>, WebError> {
        let mut replicas = self.replicas.lock();
        let replica = match replicas.remove(&thread) {
            Some(entry) => entry.replica,
            None => Arc::new(self.start_replica(&thread)?),
        };
        if replicas.len() >= MAX_REPLICA_COUNT {
            let oldest_time = replicas.values().map(|entry| entry.access_time).min();
            replicas.retain(|_, entry| Some(entry.access_time) > oldest_time);
        }
        replicas.insert(
            thread,
            CacheEntry {
                replica: replica.clone(),
                access_time: Instant::now(),
            },
        );
        Ok(replica)
    }

    fn start_replica(&self, thread: &ThreadName) -> Result<LiveReplica, WebError> {
        let directory = std::fs::create_dir_all(&self.directory)
            .and_then(|()| TempDir::new_in(&self.directory))
            .map_err(|error| WebError::new(ErrorKind::Storage, error))?;
        let store = Store::open(directory.path(), thread.as_str())
            .map_err(|error| WebError::new(error.get_kind(), error))?;
        let driver = SyncDriver::start(self.client_config.clone(), thread.clone(), store.clone())
            .map_err(convert_sync_error)?;
        driver.set_live(true);
        Ok(LiveReplica {
            driver,
            store,
            has_synced: false.into(),
            _directory: directory,
        })
    }
}

impl ThreadSource for ClusterThreads {
    fn list_threads(
        &self,
        token: Option<&str>,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<String>, WebError> {
        self.authenticate(token)?;
        // With the user's token, the hosts return only the threads that the user may read.
        let config = ServerConfig {
            token: token.unwrap_or_default().to_owned(),
            ..self.client_config.clone()
        };
        let threads = RequestClient::new(config, REQUEST_TIMEOUT)
            .and_then(|mut client| client.list_threads(prefix, limit))
            .map_err(convert_sync_error)?;
        Ok(threads
            .iter()
            .map(|thread| thread.name.to_string())
            .collect())
    }

    fn open_thread(&self, token: Option<&str>, thread: &str) -> Result<Store, WebError> {
        let identity = self.authenticate(token)?;
        let thread: ThreadName = thread
            .parse()
            .map_err(|error| WebError::new(ErrorKind::InvalidArgument, error))?;
        identity
            .check_role(thread.get_project(), AccessRole::Read)
            .map_err(convert_refusal)?;
        let replica = self.find_replica(thread)?;
        if !*replica.has_synced.lock() || replica.is_thread_deleted() {
            replica
                .driver
                .sync(REQUEST_TIMEOUT)
                .map_err(convert_sync_error)?;
            *replica.has_synced.lock() = true;
        }
        Ok(replica.store.clone())
    }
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
