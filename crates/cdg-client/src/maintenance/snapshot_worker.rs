//! Merges the files that nobody has read, as after a large download, and saves their snapshots.

use std::fs::File;
use std::num::NonZeroUsize;
use std::thread::JoinHandle;
use std::time::Instant;

use cdg_core::Options;

use super::{AUTHOR, lower_thread_priority};
use crate::{Error, Replica, Store};

/// Bounds the memory of a pass. The largest file limits what more threads could gain.
const MAX_THREAD_COUNT: usize = 8;

/// One pass over all files of a store. Dropping it does not stop the pass.
pub struct SnapshotWorker(JoinHandle<Result<(), Error>>);

impl SnapshotWorker {
    /// Starts a complete pass on one low-priority thread.
    pub fn start_in_background(store: Store) -> Self {
        Self(std::thread::spawn(|| {
            lower_thread_priority();
            update_snapshots(store, 1, None)
        }))
    }

    /// Starts a pass on several cores. It starts no further file after `deadline`.
    pub fn start_with_deadline(store: Store, deadline: Instant) -> Self {
        Self(std::thread::spawn(move || {
            let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
            let thread_count = core_count.min(MAX_THREAD_COUNT);
            // Reads in the same process must not queue behind the pass on the global pool.
            match rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .build()
            {
                Ok(pool) => pool.install(|| update_snapshots(store, thread_count, Some(deadline))),
                Err(_) => update_snapshots(store, 1, Some(deadline)),
            }
        }))
    }

    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    pub fn join(self) -> Result<(), Error> {
        self.0.join().expect("the snapshot worker panicked")
    }
}

fn update_snapshots(
    store: Store,
    thread_count: usize,
    deadline: Option<Instant>,
) -> Result<(), Error> {
    // Every idle process on the store gets here at about the same time, and one is enough.
    let directory = File::open(store.get_directory());
    let is_taken = directory
        .as_ref()
        .is_ok_and(|directory| directory.try_lock().is_err());
    if is_taken && deadline.is_none() {
        return Ok(());
    }
    let options = Options {
        is_parallel: thread_count > 1,
        ..Options::default()
    };
    Replica::with_options(store, AUTHOR, options)?
        .save_snapshots_while(|| deadline.is_none_or(|deadline| Instant::now() < deadline))
}
