//! Decides when a long-running process prepares merges, saves snapshots, encodes its backlog and checks for
//! divergence.
//!
//! Files that requests have merged anyway are only encoded, between requests. All other work runs on
//! one worker thread. See journal/snapshot-scheduling.md and journal/divergence-detection.md.

mod worker;

use std::time::{Duration, Instant};

use crate::sync::SyncDriver;
use crate::{Counts, Error, LeaseKind, Replica};
use worker::{Job, Worker};

/// The time between two checks for work, and after which a process without requests is idle.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How often a download in progress is checked for new runs.
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How often the worker is polled while a caller waits for it.
const WORKER_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Fewer downloaded deltas between two calls are live edits, not a download.
const MIN_DOWNLOAD_DELTA_COUNT: u64 = 10_000;
const MIN_LARGE_DOWNLOAD_DELTA_COUNT: u64 = 500_000;
/// The longest time for which the snapshots after a download wait for the process to be idle.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A request that delays the next call for this long has probably merged the download.
const MIN_BULK_READ_TIME: Duration = Duration::from_millis(500);
/// While requests arrive, saving a snapshot is followed by a pause this many times as long.
const SNAPSHOT_BACKOFF_FACTOR: u32 = 10;
/// The requests that follow a read through a head view get this long before its merges delay them.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// The delay after a failure, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// A store is quiescent when it has not changed for this long.
const QUIESCENCE_INTERVAL: Duration = Duration::from_secs(2);
/// A hash is followed by a pause this many times as long, so hashing takes at most 1% of a core.
const HASH_BACKOFF_FACTOR: u32 = 100;

/// The background work of one replica. Its owner calls [`Self::run_due_work`] between requests.
pub struct Maintenance {
    worker: Option<Worker>,
    next_check_time: Instant,
    /// The store's counts at the last check, and when they last changed.
    counts: Counts,
    change_time: Instant,
    /// The process's count of downloaded deltas at the last call, and when it last rose by much.
    downloaded_count: u64,
    download_time: Option<Instant>,
    /// Whether a long request has followed the download, which restarts `download_time` once.
    has_read_download: bool,
    step_end_time: Instant,
    has_merges_to_prepare: bool,
    /// When the merge of the files that were read through a head view starts, if there are any.
    confirmation_time: Option<Instant>,
    /// `downloaded_count` when the last pass over all files started.
    covered_download_count: u64,
    /// The deadline of a requested pass that has not started yet.
    requested_deadline: Option<Instant>,
    hashed_delta_count: u64,
    next_hash_time: Instant,
}

impl Default for Maintenance {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            worker: None,
            next_check_time: now + CHECK_INTERVAL,
            counts: Counts::default(),
            change_time: now,
            downloaded_count: 0,
            download_time: None,
            has_read_download: false,
            step_end_time: now,
            has_merges_to_prepare: false,
            confirmation_time: None,
            covered_download_count: 0,
            requested_deadline: None,
            hashed_delta_count: 0,
            next_hash_time: now,
        }
    }
}

impl Maintenance {
    /// Does one short step, and returns the time until the next call. `idle_time` is the time for
    /// which no request has been in progress.
    pub fn run_due_work(
        &mut self,
        replica: &mut Replica,
        driver: Option<&SyncDriver>,
        idle_time: Duration,
    ) -> Duration {
        if let Err(error) = self.run_step(replica, driver, idle_time >= CHECK_INTERVAL) {
            tracing::warn!(%error, "background work on the store failed");
            (self.next_check_time, self.has_merges_to_prepare) =
                (Instant::now() + RETRY_DELAY, false);
            self.confirmation_time = self.confirmation_time.map(|_| self.next_check_time);
        }
        self.step_end_time = Instant::now();
        if self.has_merges_to_prepare {
            Duration::ZERO
        } else if self.is_request_pending() {
            WORKER_POLL_INTERVAL
        } else if self.is_downloading() || self.confirmation_time.is_some() {
            DOWNLOAD_POLL_INTERVAL
        } else {
            (self.next_check_time).saturating_duration_since(Instant::now())
        }
    }

    /// Requests the snapshots of all files, on several cores and until `deadline`. If another process
    /// is building them, it waits for that one.
    pub fn request_snapshots(&mut self, deadline: Instant) {
        self.requested_deadline = self.requested_deadline.max(Some(deadline));
        // The caller must not wait for that job, which continues by itself.
        self.worker.take_if(|worker| worker.job == Job::Backlog);
    }

    /// Returns whether the work of [`Self::request_snapshots`] has yet to end.
    pub fn is_request_pending(&self) -> bool {
        let is_requested = |worker: &Worker| matches!(worker.job, Job::RequestedSnapshots(_));
        self.requested_deadline
            .is_some_and(|deadline| Instant::now() < deadline)
            || self.worker.as_ref().is_some_and(is_requested)
    }

    /// Leaves the snapshots that let the next process start quickly.
    pub fn finish(self, replica: &mut Replica) -> Result<(), Error> {
        let worker = self
            .worker
            .filter(|worker| !matches!(worker.job, Job::Hash | Job::Backlog));
        worker.map(Worker::join).transpose()?;
        replica.save_snapshots()
    }

    /// A pass that starts in a pause of a large download would merge most files twice.
    fn is_downloading(&self) -> bool {
        let is_large =
            self.downloaded_count >= self.covered_download_count + MIN_LARGE_DOWNLOAD_DELTA_COUNT;
        let duration = if is_large {
            IDLE_TIMEOUT
        } else {
            CHECK_INTERVAL
        };
        (self.download_time).is_some_and(|time| time.elapsed() < duration)
    }

    fn run_step(
        &mut self,
        replica: &mut Replica,
        driver: Option<&SyncDriver>,
        is_idle: bool,
    ) -> Result<(), Error> {
        let now = Instant::now();
        let downloaded_count = driver.map_or(0, |driver| driver.get_status().downloaded_count);
        let previous_count = std::mem::replace(&mut self.downloaded_count, downloaded_count);
        if downloaded_count >= previous_count + MIN_DOWNLOAD_DELTA_COUNT {
            (self.download_time, self.has_merges_to_prepare) = (Some(now), true);
            self.has_read_download = false;
        } else if !self.has_read_download && now >= self.step_end_time + MIN_BULK_READ_TIME {
            // The requests that use the result of that read come next.
            self.download_time = self.download_time.map(|_| now);
            self.has_read_download = true;
        }
        if let Some(worker) = self.worker.take_if(|worker| worker.is_finished()) {
            let duration = worker.start_time.elapsed();
            if let Some((report, driver)) = worker.join()?.zip(driver) {
                driver.report_state_hash(report);
                self.next_hash_time =
                    now + duration.saturating_sub(CHECK_INTERVAL) * HASH_BACKOFF_FACTOR;
            }
        }
        if replica.get_head_view_status().unconfirmed_file_count == 0 {
            self.confirmation_time = None;
        } else {
            self.confirmation_time
                .get_or_insert(now + CONFIRMATION_DELAY);
        }
        if let Some(time) = self.confirmation_time {
            self.has_merges_to_prepare = now >= time && replica.confirm_next_file_view()?;
        } else if let Some(deadline) = self.requested_deadline.take_if(|_| self.worker.is_none()) {
            self.has_merges_to_prepare = false;
            self.start_snapshot_pass(replica, Job::RequestedSnapshots(deadline))?;
        } else if self.has_merges_to_prepare {
            let is_merged_elsewhere = replica.get_store().is_lease_held(LeaseKind::Merge);
            self.has_merges_to_prepare = !is_merged_elsewhere && replica.prepare_merges()?;
        } else if now >= self.next_check_time && !self.is_downloading() {
            self.next_check_time = now + CHECK_INTERVAL;
            if self.worker.is_none() && !replica.get_store().is_read_only() {
                self.start_due_job(replica, driver, is_idle)?;
            }
        }
        Ok(())
    }

    fn start_due_job(
        &mut self,
        replica: &mut Replica,
        driver: Option<&SyncDriver>,
        is_idle: bool,
    ) -> Result<(), Error> {
        let (now, counts) = (Instant::now(), replica.get_store().get_counts()?);
        let previous_counts = std::mem::replace(&mut self.counts, counts);
        if counts != previous_counts {
            self.change_time = now;
        }
        let is_growing =
            counts.delta_count >= previous_counts.delta_count + MIN_DOWNLOAD_DELTA_COUNT;
        let is_overdue = self.downloaded_count
            >= self.covered_download_count + MIN_DOWNLOAD_DELTA_COUNT
            && self
                .download_time
                .is_some_and(|time| now >= time + IDLE_TIMEOUT);
        if replica.save_next_snapshot()? {
            let backoff_factor = if is_idle || is_overdue {
                0
            } else {
                SNAPSHOT_BACKOFF_FACTOR
            };
            self.next_check_time =
                Instant::now() + (now.elapsed() * backoff_factor).min(IDLE_TIMEOUT);
        } else if is_overdue || is_idle && !is_growing && replica.are_snapshots_stale()? {
            self.start_snapshot_pass(replica, Job::Snapshots)?;
        } else if now >= self.change_time + QUIESCENCE_INTERVAL
            && driver.is_none_or(|driver| !driver.get_status().is_connected)
            && replica.get_store().is_backlog_encoding_due()?
        {
            self.worker = Some(Worker::start(replica, Job::Backlog));
        } else if driver.is_some()
            && counts.unacknowledged_count == 0
            && counts.delta_count != self.hashed_delta_count
            && now
                >= self
                    .next_hash_time
                    .max(self.change_time + QUIESCENCE_INTERVAL)
        {
            self.hashed_delta_count = counts.delta_count;
            self.worker = Some(Worker::start(replica, Job::Hash));
        }
        Ok(())
    }

    fn start_snapshot_pass(&mut self, replica: &mut Replica, job: Job) -> Result<(), Error> {
        (self.covered_download_count, self.download_time) = (self.downloaded_count, None);
        // The worker then repeats none of the indexing and merging of this replica.
        replica.save_loaded_snapshots()?;
        self.worker = Some(Worker::start(replica, job));
        Ok(())
    }
}
