//! Decides when `cdg rpc` saves snapshots, so that a killed process leaves recent ones behind.
//!
//! Files that requests have merged anyway are only encoded, one at a time. Files that nobody
//! has read, as after a large download, are merged by a [`SnapshotWorker`].
//! See journal/snapshot-scheduling.md.

use std::time::{Duration, Instant};

use cdg_client::{Error, Replica, SnapshotWorker};

/// The time between two checks for work, and after which a process without requests is idle.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// While requests arrive, a step is followed by a pause this many times as long.
const BACKOFF_FACTOR: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// The delay after a failure, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// Replaying fewer deltas takes a new process less than 100 ms.
pub const LARGE_DOWNLOAD_DELTA_COUNT: u64 = 1_000_000;
/// How often the worker is polled while a `sync` waits for it.
const WORKER_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The longest time for which the pass after a large download waits for the process to be idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct SnapshotScheduler {
    next_attempt_time: Instant,
    worker: Option<SnapshotWorker>,
    /// The deadline of an urgent pass that has not started yet.
    urgent_deadline: Option<Instant>,
    /// The process's count of downloaded deltas when the last complete pass started.
    covered_download_count: u64,
    /// When the next complete pass starts even if the process is not idle.
    idle_deadline: Option<Instant>,
}

impl SnapshotScheduler {
    pub fn new() -> Self {
        Self {
            next_attempt_time: Instant::now() + SNAPSHOT_INTERVAL,
            worker: None,
            urgent_deadline: None,
            covered_download_count: 0,
            idle_deadline: None,
        }
    }

    /// Requests a pass on several cores, for which the response to a `sync` waits.
    pub fn request_urgent_pass(&mut self, deadline: Instant) {
        self.urgent_deadline = self.urgent_deadline.max(Some(deadline));
    }

    /// Starts a requested pass once no other runs. Returns false if it is certain to have ended.
    pub fn poll_urgent_pass(&mut self, replica: &mut Replica) -> bool {
        if self.is_worker_running() {
            return true;
        }
        let Some(deadline) = self.urgent_deadline.take() else {
            return false;
        };
        self.wait_for_worker();
        // This process has indexed most of the download, and the checkpoint saves the worker from
        // repeating that. The worker reports a failure.
        replica
            .refresh()
            .and_then(|_| replica.save_next_snapshot())
            .ok();
        self.worker = Some(SnapshotWorker::start_with_deadline(
            replica.get_store().clone(),
            deadline,
        ));
        true
    }

    pub fn is_worker_running(&self) -> bool {
        self.worker
            .as_ref()
            .is_some_and(|worker| !worker.is_finished())
    }

    pub fn run_due_work(
        &mut self,
        replica: &mut Replica,
        idle_time: Duration,
        downloaded_count: u64,
    ) {
        let start_time = Instant::now();
        if start_time < self.next_attempt_time {
            return;
        }
        let is_idle = idle_time >= SNAPSHOT_INTERVAL;
        let delay = match self.run_step(replica, is_idle, downloaded_count) {
            Ok(true) if is_idle => Duration::ZERO,
            Ok(true) => (start_time.elapsed() * BACKOFF_FACTOR).min(MAX_BACKOFF),
            Ok(false) => SNAPSHOT_INTERVAL,
            Err(error) => {
                tracing::warn!(%error, "failed to save snapshots");
                RETRY_DELAY
            }
        };
        self.next_attempt_time = Instant::now() + delay;
    }

    pub fn get_delay(&self, has_delayed_sync: bool) -> Duration {
        if has_delayed_sync {
            return WORKER_POLL_INTERVAL;
        }
        self.next_attempt_time
            .saturating_duration_since(Instant::now())
    }

    pub fn wait_for_worker(&mut self) {
        if let Err(error) = self.join_worker() {
            tracing::warn!(%error, "failed to save snapshots");
        }
    }

    /// Returns whether another step may have work at once.
    fn run_step(
        &mut self,
        replica: &mut Replica,
        is_idle: bool,
        downloaded_count: u64,
    ) -> Result<bool, Error> {
        if self.is_worker_running() {
            return Ok(false);
        }
        self.join_worker()?;
        let now = Instant::now();
        let is_overdue = downloaded_count
            >= self.covered_download_count + LARGE_DOWNLOAD_DELTA_COUNT
            && now >= *self.idle_deadline.get_or_insert(now + IDLE_TIMEOUT);
        if !is_overdue && replica.save_next_snapshot()? {
            return Ok(true);
        }
        if is_overdue || (is_idle && replica.are_snapshots_stale()?) {
            (self.covered_download_count, self.idle_deadline) = (downloaded_count, None);
            self.worker = Some(SnapshotWorker::start_in_background(
                replica.get_store().clone(),
            ));
        }
        Ok(false)
    }

    fn join_worker(&mut self) -> Result<(), Error> {
        self.worker.take().map_or(Ok(()), SnapshotWorker::join)
    }
}
