//! A worker's replica, which syncs files first and knows whether it is current.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::sync::{ServerConfig, SyncDriver, SyncError, SyncTimeout, Until};
use cdg_client::{ErrorKind, Store};
use cdg_web::{
    Connection, IndexResult, JsonResponse, OriginSources, ProjectIndex, Query, ThreadView, WebError,
};
use parking_lot::Mutex;

use super::wire::{THREAD_DELETED_EXIT_CODE, UserQuery};
use super::{REQUEST_TIMEOUT, convert_sync_error, parse_thread_name};
use crate::admin::AdminClient;
use crate::worker::WorkerSettings;

const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than a failover after a crash.
const PROBE_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(3));
/// A live session is not told when another thread redacts one of its blobs, but each sync asks.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const ERASURE_TIMEOUT: Duration = Duration::from_secs(1);
const INDEX_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica answers only if a successful sync has started within this time. Otherwise it may lack an erasure.
const MAX_SYNC_AGE: Duration = Duration::from_secs(6);

/// It has the rights of the current query's user, and the audit log names that user.
struct ClusterIndex {
    config: ServerConfig,
    token: Arc<Mutex<Option<String>>>,
}

impl ProjectIndex for ClusterIndex {
    fn run_query(&self, query: &cdg_index::Query) -> IndexResult<cdg_index::Answer> {
        let Some(token) = self.token.lock().clone() else {
            return Ok(cdg_index::Answer::default());
        };
        let config = ServerConfig {
            token,
            ..self.config.clone()
        };
        Ok(AdminClient::new(config, INDEX_TIMEOUT)?.query_index(query)?)
    }
}

/// An open connection does not show that the host has a quorum. So each poll of a page starts a
/// sync in the background, and later polls report its result.
#[derive(Default)]
struct Probe {
    is_running: bool,
    error: Option<String>,
    /// The start of the latest successful sync.
    sync_time: Option<Instant>,
}

impl Probe {
    fn record_success(&mut self, start_time: Instant) {
        (self.error, self.sync_time) = (None, self.sync_time.max(Some(start_time)));
    }

    fn is_expired(&self) -> bool {
        (self.sync_time).is_none_or(|time| time.elapsed() >= MAX_SYNC_AGE)
    }
}

pub(super) struct LiveReplica {
    store: Store,
    driver: Arc<SyncDriver>,
    view: ThreadView,
    index_token: Arc<Mutex<Option<String>>>,
    probe: Arc<Mutex<Probe>>,
    probe_time: Instant,
    /// Whether a sync has finished and found the thread.
    is_ready: bool,
}

impl LiveReplica {
    pub fn start(settings: &WorkerSettings<String>) -> Result<Self, WebError> {
        let thread = &settings.argument;
        let config = settings.config.create_client_config();
        let config = config.map_err(|error| WebError::new(ErrorKind::Unavailable, error))?;
        let store = Store::open_temporary(
            &settings.store_directory,
            thread,
            settings.create_space_check(),
        )?;
        let index_token = Arc::default();
        let sources = OriginSources {
            index: Some(Box::new(ClusterIndex {
                config: config.clone(),
                token: Arc::clone(&index_token),
            })),
            ..OriginSources::default()
        };
        let view = ThreadView::open(store.clone(), sources)?;
        let driver = SyncDriver::start(config, parse_thread_name(thread)?, store.clone())
            .map(Arc::new)
            .map_err(convert_sync_error)?;
        driver.set_live_until(Some(Until::Files));
        let polled_driver = driver.clone();
        std::thread::spawn(move || exit_on_deletion(&polled_driver));
        Ok(Self {
            store,
            driver,
            view,
            index_token,
            probe: Arc::default(),
            probe_time: Instant::now(),
            is_ready: false,
        })
    }

    pub fn run_query(&mut self, request: UserQuery) -> Result<JsonResponse, WebError> {
        let query = &request.query;
        *self.index_token.lock() = request.index_token;
        self.is_ready &= !is_scan_pending(&self.driver);
        if !self.is_ready || is_thread_deleted(&self.driver) {
            self.sync_files(REQUEST_TIMEOUT.into())?;
            if self.store.get_counts()?.delta_count == 0 {
                let message = format!("thread {:?} does not exist", self.store.get_thread());
                return Err(WebError::new(ErrorKind::NotFound, message));
            }
            self.is_ready = true;
        } else if self.probe.lock().is_expired() {
            self.sync_files(PROBE_TIMEOUT)?;
        } else if matches!(query, Query::GetStatus { .. }) {
            self.start_probe();
        }
        let sync_error = self.probe.lock().error.clone();
        let connection = Connection {
            driver: Some(&self.driver),
            sync_error: sync_error.as_deref(),
        };
        self.view.run_query(query, connection)
    }

    pub fn run_maintenance(&mut self) -> Duration {
        if self.probe_time.elapsed() >= PROBE_INTERVAL {
            self.probe_time = Instant::now();
            self.start_probe();
        }
        self.view
            .run_maintenance(Some(&self.driver))
            .min(PROBE_INTERVAL)
    }

    /// Succeeds once the store's files lack all text that was redacted before the call.
    pub fn finish_erasures(&self) -> Result<JsonResponse, WebError> {
        self.sync_files(ERASURE_TIMEOUT.into())?;
        self.store.finish_erasure()?;
        Ok(JsonResponse::new(&serde_json::Value::Null))
    }

    fn sync_files(&self, timeout: SyncTimeout) -> Result<(), WebError> {
        let start_time = Instant::now();
        (self.driver.sync_until(Until::Files, timeout)).map_err(convert_sync_error)?;
        self.probe.lock().record_success(start_time);
        Ok(())
    }

    fn start_probe(&self) {
        if std::mem::replace(&mut self.probe.lock().is_running, true) {
            return;
        }
        let (probe, start_time) = (self.probe.clone(), Instant::now());
        self.driver
            .start_sync_until(Until::Files, PROBE_TIMEOUT, move |result| {
                let mut probe = probe.lock();
                probe.is_running = false;
                match result {
                    Ok(_) => probe.record_success(start_time),
                    Err(error) => probe.error = Some(error.to_string()),
                }
            });
    }
}

/// Whether the store may hold a redacted text whose redaction the host has yet to write.
fn is_scan_pending(driver: &SyncDriver) -> bool {
    (driver.get_status().last_error).is_some_and(|error| error.is_pending_scan())
}

fn is_thread_deleted(driver: &SyncDriver) -> bool {
    matches!(driver.get_status().last_error, Some(SyncError::NotFound(_)))
}

fn exit_on_deletion(driver: &SyncDriver) -> ! {
    while !is_thread_deleted(driver) {
        std::thread::sleep(DELETION_POLL_INTERVAL);
    }
    std::process::exit(THREAD_DELETED_EXIT_CODE)
}
