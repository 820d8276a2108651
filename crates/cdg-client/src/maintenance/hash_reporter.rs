//! Detects divergence by reporting state hashes to the host, which compares those of equal versions.
//!
//! Replicas need no agreement on which versions to hash: once a thread is quiescent, all synced
//! replicas have the same head of `main`. See journal/divergence-detection.md.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_core::Options;

use super::worker::{AUTHOR, lower_thread_priority};
use crate::sync::{StateHashReport, SyncDriver};
use crate::{Error, Replica, Store};

/// A store is quiescent when it has gained no delta for this long.
const QUIESCENCE_INTERVAL: Duration = Duration::from_secs(2);
/// A hash is followed by a pause this many times as long, so hashing takes at most 1% of a core.
const BACKOFF_FACTOR: u32 = 100;
/// Each file is read once, so a larger cache would gain nothing.
const MEMORY_BUDGET_BYTES: usize = 64 << 20;

pub struct StateHashReporter {
    store: Store,
    next_check_time: Instant,
    /// The store's delta count at the last check.
    checked_delta_count: u64,
    /// The store's delta count when the last worker started.
    hashed_delta_count: u64,
    worker: Option<JoinHandle<Result<WorkerOutput, Error>>>,
}

struct WorkerOutput {
    report: Option<StateHashReport>,
    duration: Duration,
}

impl StateHashReporter {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            next_check_time: Instant::now(),
            checked_delta_count: 0,
            hashed_delta_count: 0,
            worker: None,
        }
    }

    /// Starts a hash if one is due, or passes a finished one to `driver`. It never waits for a
    /// hash. Call it a few times a second.
    pub fn run_due_work(&mut self, driver: &SyncDriver) {
        if let Err(error) = self.run_step(driver) {
            tracing::warn!(%error, "failed to compute the state hash");
        }
    }

    fn run_step(&mut self, driver: &SyncDriver) -> Result<(), Error> {
        let now = Instant::now();
        if let Some(worker) = self.worker.take_if(|worker| worker.is_finished()) {
            let WorkerOutput { report, duration } =
                worker.join().expect("the hash worker panicked")?;
            if let Some(report) = report {
                driver.report_state_hash(report);
            }
            self.next_check_time = now + duration * BACKOFF_FACTOR;
        }
        if self.worker.is_some() || now < self.next_check_time {
            return Ok(());
        }
        self.next_check_time = now + QUIESCENCE_INTERVAL;
        let counts = self.store.get_counts()?;
        let previous_count = std::mem::replace(&mut self.checked_delta_count, counts.delta_count);
        let is_quiescent = counts.delta_count == previous_count && counts.unacknowledged_count == 0;
        if is_quiescent && counts.delta_count != self.hashed_delta_count {
            self.hashed_delta_count = counts.delta_count;
            let store = self.store.clone();
            self.worker = Some(std::thread::spawn(|| hash_main_branch(store)));
        }
        Ok(())
    }
}

fn hash_main_branch(store: Store) -> Result<WorkerOutput, Error> {
    let start_time = Instant::now();
    lower_thread_priority();
    let options = Options {
        memory_budget_bytes: MEMORY_BUDGET_BYTES,
        is_parallel: false,
        ..Options::default()
    };
    let mut replica = Replica::with_options(store, AUTHOR, options)?;
    let head = replica.get_head()?;
    let report = replica.compute_hash_report(&head)?;
    Ok(WorkerOutput {
        report,
        duration: start_time.elapsed(),
    })
}
