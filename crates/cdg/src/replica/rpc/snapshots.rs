//! Decides when `cdg rpc` saves snapshots, so that a killed process leaves recent ones behind.
//!
//! Files that requests have merged anyway are only encoded, one at a time. Files that nobody
//! has read, as after a large download, are merged by a worker thread with a replica of its own.

use std::fs::File;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_client::{Error, Replica, Store};
use cdg_core::Options;

/// The time between two checks for work, and after which a process without requests is idle.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// While requests arrive, a step is followed by a pause this many times as long.
const BACKOFF_FACTOR: u32 = 20;
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// The delay after a failure, such as a full disk.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// A small budget makes the worker write each snapshot soon after its merge.
const WORKER_CACHE_BYTES: usize = 16 << 20;

pub struct SnapshotScheduler {
    next_attempt_time: Instant,
    worker: Option<JoinHandle<Result<(), Error>>>,
}

impl SnapshotScheduler {
    pub fn new() -> Self {
        Self {
            next_attempt_time: Instant::now() + SNAPSHOT_INTERVAL,
            worker: None,
        }
    }

    pub fn run_due_work(&mut self, replica: &mut Replica, idle_time: Duration) {
        let start_time = Instant::now();
        if start_time < self.next_attempt_time {
            return;
        }
        let is_idle = idle_time >= SNAPSHOT_INTERVAL;
        let delay = match self.run_step(replica, is_idle) {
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

    pub fn get_delay(&self) -> Duration {
        self.next_attempt_time
            .saturating_duration_since(Instant::now())
    }

    pub fn wait_for_worker(mut self) {
        if let Err(error) = self.join_worker() {
            tracing::warn!(%error, "failed to save snapshots");
        }
    }

    /// Returns whether another step may have work at once.
    fn run_step(&mut self, replica: &mut Replica, is_idle: bool) -> Result<bool, Error> {
        if self
            .worker
            .as_ref()
            .is_some_and(|worker| !worker.is_finished())
        {
            return Ok(false);
        }
        self.join_worker()?;
        if replica.save_next_snapshot()? {
            return Ok(true);
        }
        if is_idle && replica.are_snapshots_stale()? {
            let store = replica.get_store().clone();
            self.worker = Some(std::thread::spawn(|| merge_all_files(store)));
        }
        Ok(false)
    }

    fn join_worker(&mut self) -> Result<(), Error> {
        self.worker.take().map_or(Ok(()), |worker| {
            worker.join().expect("the snapshot worker panicked")
        })
    }
}

fn merge_all_files(store: Store) -> Result<(), Error> {
    // Every idle process on the store gets here at about the same time, and one is enough.
    let directory = File::open(store.get_directory());
    if directory
        .as_ref()
        .is_ok_and(|directory| directory.try_lock().is_err())
    {
        return Ok(());
    }
    // On Linux, this lowers the priority of the calling thread only.
    #[cfg(target_os = "linux")]
    // SAFETY: `nice` takes no pointer.
    unsafe {
        libc::nice(10)
    };
    let options = Options {
        weave_cache_bytes: WORKER_CACHE_BYTES,
        is_parallel: false,
        ..Options::default()
    };
    Replica::with_options(store, "snapshots", options)?.save_snapshots()
}
