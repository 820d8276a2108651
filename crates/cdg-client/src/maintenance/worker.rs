//! Runs one job on a thread with a replica of its own.

use std::num::NonZeroUsize;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_core::Options;

use crate::sync::StateHashReport;
use crate::thread_priority::lower_thread_priority;
use crate::{Error, LeaseKind, Replica, Store};

/// The author of replicas that never write.
pub(super) const AUTHOR: &str = "maintenance";
/// A job reads each file once, so it needs only this fraction of its replica's memory budget.
const MEMORY_BUDGET_DIVISOR: usize = 4;
/// The largest file limits what more threads could gain.
const MAX_THREAD_COUNT: usize = 8;
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Job {
    /// Merges the files that nobody has read, unless another process is doing so.
    Snapshots,
    /// The same on several cores, or else waits for the other process, until the deadline.
    RequestedSnapshots(Instant),
    /// Hashes the head of `main`, which all synced replicas of a quiescent thread share.
    Hash,
    /// Encodes the deltas that wait for a connection.
    Backlog,
}

/// Dropping a worker does not stop its job.
pub(super) struct Worker {
    pub job: Job,
    pub start_time: Instant,
    thread: JoinHandle<Result<Option<StateHashReport>, Error>>,
}

impl Worker {
    pub fn start(replica: &Replica, job: Job) -> Self {
        let (store, mut options) = (replica.get_store().clone(), replica.get_options());
        options.memory_budget_bytes /= MEMORY_BUDGET_DIVISOR;
        options.is_parallel = false;
        Self {
            job,
            start_time: Instant::now(),
            thread: std::thread::spawn(move || run_job(job, store, options)),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn join(self) -> Result<Option<StateHashReport>, Error> {
        self.thread.join().expect("the maintenance worker panicked")
    }
}

fn run_job(job: Job, store: Store, options: Options) -> Result<Option<StateHashReport>, Error> {
    if let Job::RequestedSnapshots(deadline) = job {
        return save_requested_snapshots(store, options, deadline).map(|()| None);
    }
    lower_thread_priority();
    if job == Job::Backlog {
        if let Some(lease) = store.try_acquire_lease(LeaseKind::Backlog)? {
            lease.renew_during(|| store.encode_backlog())?;
        }
        return Ok(None);
    }
    if job == Job::Hash {
        let mut replica = Replica::with_options(store, AUTHOR, options)?;
        let head = replica.get_head()?;
        return replica.compute_hash_report(&head);
    }
    if let Some(lease) = store.try_acquire_lease(LeaseKind::Merge)? {
        Replica::new_unrefreshed(store, AUTHOR, options).merge_all_files(&lease, || true)?;
    }
    Ok(None)
}

fn save_requested_snapshots(
    store: Store,
    options: Options,
    deadline: Instant,
) -> Result<(), Error> {
    let has_time = || Instant::now() < deadline;
    let lease = loop {
        match store.try_acquire_lease(LeaseKind::Merge)? {
            Some(lease) => break lease,
            None if has_time() => std::thread::sleep(LEASE_POLL_INTERVAL),
            None => return Ok(()),
        }
    };
    let merge_files = |is_parallel| {
        let options = Options {
            is_parallel,
            ..options
        };
        Replica::new_unrefreshed(store, AUTHOR, options).merge_all_files(&lease, has_time)
    };
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    // Reads in the same process must not queue behind the pass on the global pool.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREAD_COUNT));
    match pool.build() {
        Ok(pool) => pool.install(|| merge_files(core_count > 1)),
        Err(_) => merge_files(false),
    }
}
