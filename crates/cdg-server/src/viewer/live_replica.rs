//! A worker's replica, which syncs files first and knows whether it is current.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_client::sync::{ServerConfig, SyncDriver, SyncError, SyncTimeout, Until};
use cdg_client::{ErrorKind, Store};
use cdg_web::{
    Connection, IndexResult, JsonResponse, OriginSources, ProjectIndex, Query, ThreadView, WebError,
};
use parking_lot::Mutex;

use super::wire::THREAD_DELETED_EXIT_CODE;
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

/// It has the node's token, so it must not return the messages of another project.
struct ClusterIndex {
    config: ServerConfig,
    project: String,
}

impl ProjectIndex for ClusterIndex {
    fn run_query(&self, query: &cdg_index::Query) -> IndexResult<cdg_index::Answer> {
        let mut answer =
            AdminClient::new(self.config.clone(), INDEX_TIMEOUT)?.query_index(query)?;
        answer.messages.retain(|message| {
            parse_thread_name(&message.thread).is_ok_and(|name| name.get_project() == self.project)
        });
        Ok(answer)
    }
}

/// An open connection does not show that the host has a quorum. So each poll of a page starts a
/// sync in the background, and later polls report its result.
#[derive(Default)]
struct Probe {
    is_running: bool,
    error: Option<String>,
}

pub(super) struct LiveReplica {
    store: Store,
    driver: Arc<SyncDriver>,
    view: ThreadView,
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
        let sources = OriginSources {
            index: Some(Box::new(ClusterIndex {
                config: config.clone(),
                project: parse_thread_name(thread)?.get_project().to_owned(),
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
            probe: Arc::default(),
            probe_time: Instant::now(),
            is_ready: false,
        })
    }

    pub fn run_query(&mut self, query: &Query) -> Result<JsonResponse, WebError> {
        self.is_ready &= !is_scan_pending(&self.driver);
        if !self.is_ready || is_thread_deleted(&self.driver) {
            let result = self.driver.sync_until(Until::Files, REQUEST_TIMEOUT);
            result.map_err(convert_sync_error)?;
            if self.store.get_counts()?.delta_count == 0 {
                let message = format!("thread {:?} does not exist", self.store.get_thread());
                return Err(WebError::new(ErrorKind::NotFound, message));
            }
            self.is_ready = true;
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
        self.driver
            .sync_until(Until::Files, ERASURE_TIMEOUT)
            .map_err(convert_sync_error)?;
        self.store.finish_erasure()?;
        Ok(JsonResponse::new(&serde_json::Value::Null))
    }

    fn start_probe(&self) {
        if std::mem::replace(&mut self.probe.lock().is_running, true) {
            return;
        }
        let probe = self.probe.clone();
        self.driver
            .start_sync_until(Until::Files, PROBE_TIMEOUT, move |result| {
                *probe.lock() = Probe {
                    is_running: false,
                    error: result.err().map(|error| error.to_string()),
                };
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
