//! Bounds how long a hook waits for locks. Their holder may be paused, and the agent waits for the hook.

use std::cell::Cell;
use std::fs::{File, TryLockError};
use std::io;
use std::time::{Duration, Instant};

const RETRY_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    /// The total time for which this thread may still wait. `None` outside a hook.
    static REMAINING_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Calls `run`, in which all locks together time out after `timeout`.
pub fn run_with_timeout<T>(timeout: Duration, run: impl FnOnce() -> T) -> T {
    let previous = REMAINING_TIME.replace(Some(timeout));
    let value = run();
    REMAINING_TIME.set(previous);
    value
}

/// Sleeps after `attempt_count` failed attempts to take a lock. Returns `false` after the timeout.
pub fn wait_for_retry(attempt_count: u32, default_timeout: Duration) -> bool {
    let start_time = Instant::now();
    std::thread::sleep(RETRY_INTERVAL);
    let remaining_time = REMAINING_TIME
        .get()
        .map(|time| time.saturating_sub(start_time.elapsed()));
    REMAINING_TIME.set(remaining_time);
    remaining_time.map_or(RETRY_INTERVAL * attempt_count < default_timeout, |time| {
        !time.is_zero()
    })
}

/// Takes the exclusive lock of `file`. After a timeout, the error is of kind `WouldBlock`.
pub fn lock_file(file: &File) -> io::Result<()> {
    while REMAINING_TIME.get().is_some() {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if wait_for_retry(0, Duration::ZERO) => {}
            result => return Ok(result?),
        }
    }
    file.lock()
}
