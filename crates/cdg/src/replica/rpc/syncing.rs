//! The parts of a session that use the network.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use cdg_client::sync::{ServerConfig, SyncDriver, SyncError, SyncReport, SyncTimeout, Until};
use cdg_client::{ErrorKind, Store};
use cdg_wire::ThreadName;
use cdg_worktree::LocalThread;
use serde::Deserialize;

use super::error::{Result, RpcError};
use super::event::{Event, FinishedSync};
use super::output::{JsonObject, Recipient};
use super::parameters::Parameters;
use super::session::Session;

const DEFAULT_SYNC_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(30));
/// The time after its start beyond which a `sync` never waits for snapshots.
const MAX_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaying fewer deltas takes a new process less than 100 ms.
const LARGE_DOWNLOAD_DELTA_COUNT: u64 = 1_000_000;
/// The upload at the end of input may make no progress for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(2);
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Less traffic than this may be only pings and handshakes.
const MIN_PROGRESS_BYTES: u64 = 8 << 10;

#[derive(Deserialize)]
pub struct UntilParameter {
    #[serde(default)]
    until: Until,
}

#[derive(Deserialize)]
pub struct SyncParameters {
    wait_for_snapshots: Option<bool>,
    #[serde(default)]
    adopt_cluster: bool,
}

/// Makes the store of a working directory check its thread name as `cdg sync` does.
fn add_name_claims(
    store: &Store,
    config: ServerConfig,
    may_adopt_cluster: Arc<AtomicBool>,
) -> Result<Store> {
    let download = move |probe: &Store, report_progress: &dyn Fn()| {
        let thread = (probe.get_thread().parse::<ThreadName>())
            .map_err(|error| SyncError::Invalid(error.to_string().into()))?;
        let driver = SyncDriver::start(config.clone(), thread, probe.clone())?;
        if may_adopt_cluster.load(Ordering::Relaxed) {
            driver.adopt_cluster();
        }
        let (sender, receiver) = mpsc::channel();
        driver.start_sync(DEFAULT_SYNC_TIMEOUT, move |result| {
            drop(sender.send(result))
        });
        let mut reported_bytes = 0;
        loop {
            match receiver.recv_timeout(CLAIM_POLL_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result.expect("the driver ends each sync").map(drop)?),
            }
            let status = driver.get_status();
            if status.bytes_received >= reported_bytes + MIN_PROGRESS_BYTES {
                reported_bytes = status.bytes_received;
                report_progress();
            }
        }
    };
    LocalThread::add_name_claims(store.clone(), download)
        .map_err(|error| RpcError::new(ErrorKind::Storage, error))
}

impl Session {
    pub(super) fn get_driver(&mut self) -> Result<&SyncDriver> {
        let driver = match self.driver.take() {
            Some(driver) => driver,
            None => {
                let config = ServerConfig::from_environment(self.server.as_deref())?;
                let store = add_name_claims(
                    self.replica.get_store(),
                    config.clone(),
                    self.may_adopt_cluster.clone(),
                )?;
                SyncDriver::start(config, self.thread.clone(), store)?
            }
        };
        Ok(self.driver.insert(driver))
    }

    /// Takes `recipient` only if it succeeds.
    pub fn start_sync(
        &mut self,
        recipient: &mut Option<Recipient>,
        parameters: &Parameters,
    ) -> Result<()> {
        let timeout = parameters.get_timeout()?;
        let UntilParameter { until } = parameters.parse()?;
        let SyncParameters {
            wait_for_snapshots,
            adopt_cluster,
        } = parameters.parse()?;
        let deadline = Instant::now() + timeout.unwrap_or(Duration::MAX).min(MAX_SNAPSHOT_TIMEOUT);
        let timeout = timeout.map_or(DEFAULT_SYNC_TIMEOUT, SyncTimeout::Deadline);
        let events = self.events.clone();
        let store = self.replica.get_store().clone();
        let large_delta_count = store.get_delta_count()? + LARGE_DOWNLOAD_DELTA_COUNT;
        if adopt_cluster {
            self.may_adopt_cluster.store(true, Ordering::Relaxed);
            self.get_driver()?.adopt_cluster();
        }
        let driver = self.get_driver()?;
        let has_uploaded = driver.get_status().uploaded_count > 0;
        let should_wait = move |report: &SyncReport| {
            // A process that rejoins has prepared the merges of its own download, and reads next.
            let is_rejoining = until == Until::Files || has_uploaded || report.uploaded_count > 0;
            let has_downloaded = report.downloaded_count >= LARGE_DOWNLOAD_DELTA_COUNT;
            wait_for_snapshots.unwrap_or(!(is_rejoining && has_downloaded))
                && (store.get_delta_count()).is_ok_and(|count| count >= large_delta_count)
        };
        let recipient = recipient.take();
        driver.start_sync_until(until, timeout, move |result| {
            let snapshot_deadline = result.as_ref().is_ok_and(should_wait).then_some(deadline);
            let sync = FinishedSync {
                recipient,
                result,
                snapshot_deadline,
            };
            // The receiver is gone only when the process is exiting after a failure.
            events.send(Event::SyncFinished(sync)).ok();
        });
        self.pending_sync_count += 1;
        Ok(())
    }

    pub fn finish_sync(
        &mut self,
        FinishedSync {
            recipient, result, ..
        }: FinishedSync,
    ) {
        self.pending_sync_count -= 1;
        self.last_activity_time = Instant::now();
        let result = result.map_err(RpcError::from).and_then(|report| {
            // The response also covers earlier downloads, by live sync or by other processes.
            let store = self.replica.get_store();
            if store.extend_flush_to_all_runs()? {
                store.flush()?;
            }
            Ok(JsonObject::default()
                .with("uploaded_count", report.uploaded_count)
                .with("downloaded_count", report.downloaded_count)
                .with("bytes_sent", report.bytes_sent)
                .with("bytes_received", report.bytes_received)
                .with("is_erasure_pending", report.is_erasure_pending))
        });
        self.output.push_response(recipient, result);
    }

    pub fn connect(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let UntilParameter { until } = parameters.parse()?;
        self.get_driver()?.set_live_until(Some(until));
        self.is_live = true;
        Ok(JsonObject::default())
    }

    pub fn disconnect(&mut self, _: &Parameters) -> Result<JsonObject> {
        if let Some(driver) = &self.driver {
            driver.set_live(false);
        }
        self.is_live = false;
        Ok(JsonObject::default())
    }

    /// Lets live sync upload the saved deltas for as long as it makes progress. Returns the number
    /// that it leaves unacknowledged.
    pub fn wait_for_acknowledgements(&self) -> anyhow::Result<u64> {
        let Some(driver) = self.driver.as_ref().filter(|_| self.is_live) else {
            return Ok(0);
        };
        let store = self.replica.get_store();
        let mut actors = store.list_unacknowledged_actors()?;
        let (mut progress_time, mut previous_count, mut previous_bytes) = (Instant::now(), 0, 0);
        let mut previous_progress_count = 0;
        loop {
            let mut count = 0;
            for (actor, state) in &mut actors {
                state.acknowledged_length = store.get_actor(*actor)?.acknowledged_length;
                count += u64::from(state.length.saturating_sub(state.acknowledged_length));
            }
            actors.retain(|(_, state)| state.acknowledged_length < state.length);
            let status = driver.get_status();
            let is_sending = status.last_error.is_none()
                && status.bytes_sent >= previous_bytes + MIN_PROGRESS_BYTES;
            let has_advanced = status.upload_progress_count > previous_progress_count;
            if count < previous_count || is_sending || has_advanced {
                (progress_time, previous_bytes) = (Instant::now(), status.bytes_sent);
            }
            if count == 0 || progress_time.elapsed() >= PROGRESS_TIMEOUT {
                return Ok(count);
            }
            (previous_count, previous_progress_count) = (count, status.upload_progress_count);
            std::thread::sleep(PROGRESS_POLL_INTERVAL);
        }
    }
}
