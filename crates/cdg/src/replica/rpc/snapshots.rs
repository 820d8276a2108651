//! Decides when `cdg rpc` saves snapshots, so that a killed process leaves recent ones behind.
//!
//! Files that requests have merged anyway are only encoded, between two requests. Files that nobody
//! has read, as after a large download, are merged by a worker thread with a replica of its own.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_client::{Error, Replica, Store};
use cdg_core::Options;

/// The minimum time between two attempts, and the idle time after which the worker may start.
pub const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// Encoding holds up requests for at most the inverse of this share of the time.
const BACKOFF_FACTOR: u32 = 50;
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
        let delay = match self.save_snapshots(replica, idle_time) {
            Ok(()) => (start_time.elapsed() * BACKOFF_FACTOR).clamp(SNAPSHOT_INTERVAL, RETRY_DELAY),
            Err(error) => {
                tracing::warn!(%error, "failed to save snapshots");
                RETRY_DELAY
            }
        };
        self.next_attempt_time = start_time + delay;
    }

    pub fn wait_for_worker(mut self) {
        if let Err(error) = self.join_worker() {
            tracing::warn!(%error, "failed to save snapshots");
        }
    }

    fn save_snapshots(&mut self, replica: &mut Replica, idle_time: Duration) -> Result<(), Error> {
        if self
            .worker
            .as_ref()
            .is_some_and(|worker| !worker.is_finished())
        {
            return Ok(());
        }
        self.join_worker()?;
        replica.save_loaded_snapshots()?;
        if idle_time >= SNAPSHOT_INTERVAL && replica.are_snapshots_stale()? {
            let store = replica.get_store().clone();
            self.worker = Some(std::thread::spawn(|| merge_all_files(store)));
        }
        Ok(())
    }

    fn join_worker(&mut self) -> Result<(), Error> {
        self.worker.take().map_or(Ok(()), |worker| {
            worker.join().expect("the snapshot worker panicked")
        })
    }
}

fn merge_all_files(store: Store) -> Result<(), Error> {
    let options = Options {
        weave_cache_bytes: WORKER_CACHE_BYTES,
        is_parallel: false,
        ..Options::default()
    };
    Replica::with_options(store, "snapshots", options)?.save_snapshots()
}
