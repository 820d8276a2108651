//! Work that a long-running process does on other threads, each with a replica of its own.

mod hash_reporter;
mod snapshot_worker;

pub use hash_reporter::StateHashReporter;
pub use snapshot_worker::SnapshotWorker;

/// The author of replicas that never write.
const AUTHOR: &str = "maintenance";

fn lower_thread_priority() {
    // Only on Linux does this leave the process's other threads unchanged.
    #[cfg(target_os = "linux")]
    // SAFETY: `nice` takes no pointer.
    unsafe {
        libc::nice(10)
    };
}
