//! The viewer worker: a process that syncs one thread and answers its node's queries.

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use cdg_client::sync::SyncDriver;
use cdg_client::{ErrorKind, Store};
use cdg_protocol::client::SyncError;
use cdg_web::{JsonResponse, Query, ThreadView, WebError};

use super::wire::{THREAD_DELETED_EXIT_CODE, WorkerSettings, write_response};
use super::{REQUEST_TIMEOUT, convert_sync_error, parse_thread_name};
use crate::config::MIB;

const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Serves a node over standard input and output. The process exits when the node closes them.
pub fn run_viewer_worker() -> io::Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let settings: WorkerSettings = serde_json::from_str(&line)?;
    limit_resources(u64::from(settings.config.limits.viewer_memory_mib.get()) * MIB as u64)?;

    // A separate thread reads, so that the worker also ends with its node during a long query.
    let (sender, lines) = mpsc::channel();
    let store_directory = settings.store_directory.clone();
    std::thread::Builder::new().spawn(move || forward_input(&sender, &store_directory))?;

    let mut replica = None;
    for line in lines {
        let query = serde_json::from_str(&line)?;
        let result = match &mut replica {
            Some(replica) => Ok(replica),
            None => LiveReplica::start(&settings).map(|started| replica.insert(started)),
        };
        let response = result.and_then(|replica| replica.run_query(query));
        write_response(&mut io::stdout(), response.unwrap_or_else(Into::into))?;
    }
    Ok(())
}

fn limit_resources(memory_bytes: u64) -> io::Result<()> {
    // Linux then kills workers before the node when the machine is out of memory.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let limit = memory_bytes.min(rlimit::Resource::DATA.get_soft()?);
    rlimit::Resource::DATA.set(limit, limit)?;
    // No redaction would reach the text in a core dump.
    rlimit::Resource::CORE.set(0, 0)
}

fn forward_input(sender: &mpsc::Sender<String>, store_directory: &Path) -> ! {
    for line in io::stdin().lines().map_while(Result::ok) {
        sender.send(line).ok();
    }
    // The node's next start deletes whatever this leaves.
    std::fs::remove_dir_all(store_directory).ok();
    std::process::exit(0)
}

struct LiveReplica {
    driver: Arc<SyncDriver>,
    view: ThreadView,
    has_synced: bool,
}

impl LiveReplica {
    fn start(settings: &WorkerSettings) -> Result<Self, WebError> {
        let config = settings.config.create_client_config();
        let config = config.map_err(|error| WebError::new(ErrorKind::Unavailable, error))?;
        let store = Store::open(&settings.store_directory, &settings.thread)?;
        let view = ThreadView::open(store.clone())?;
        let driver = SyncDriver::start(config, parse_thread_name(&settings.thread)?, store)
            .map(Arc::new)
            .map_err(convert_sync_error)?;
        driver.set_live(true);
        let polled_driver = driver.clone();
        std::thread::spawn(move || exit_on_deletion(&polled_driver));
        Ok(Self {
            driver,
            view,
            has_synced: false,
        })
    }

    fn run_query(&mut self, query: Query) -> Result<JsonResponse, WebError> {
        if !self.has_synced || is_thread_deleted(&self.driver) {
            let result = self.driver.sync(REQUEST_TIMEOUT);
            result.map_err(convert_sync_error)?;
            self.has_synced = true;
        }
        self.view.run_query(query)
    }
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
