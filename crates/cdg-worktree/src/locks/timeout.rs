//! Bounds how long a hook waits for running processes, because the agent waits for the hook.

use std::cell::Cell;
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::error::{IoContext, Result};

/// Enough for the hooks of parallel calls to take turns. After it, the event is saved without a scan.
pub const LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// The first hook in a directory creates its state, without which a call's new files are not recorded.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    /// The total time for which this thread may still wait. `None` outside a hook.
    static REMAINING_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
    /// Until this time, a wait outlasts `REMAINING_TIME`.
    static EXTENDED_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Calls `run`, in which all locks together time out after `timeout`.
pub fn run_with_timeout<T>(timeout: Duration, run: impl FnOnce() -> T) -> T {
    let previous = REMAINING_TIME.replace(Some(timeout));
    let value = run();
    REMAINING_TIME.set(previous);
    value
}

/// Calls `run`, in which no lock times out before `timeout` has passed.
pub fn run_with_extended_timeout<T>(timeout: Duration, run: impl FnOnce() -> T) -> T {
    let previous = EXTENDED_DEADLINE.replace(Some(Instant::now() + timeout));
    let value = run();
    EXTENDED_DEADLINE.set(previous);
    value
}

pub(super) fn has_timed_out() -> bool {
    REMAINING_TIME.get().is_some_and(|time| time.is_zero())
        && (EXTENDED_DEADLINE.get()).is_none_or(|deadline| Instant::now() >= deadline)
}

/// Counts the duration of `wait` toward the timeout.
pub(super) fn measure_wait<T>(wait: impl FnOnce() -> T) -> T {
    let (start_time, value) = (Instant::now(), wait());
    REMAINING_TIME
        .set((REMAINING_TIME.get()).map(|time| time.saturating_sub(start_time.elapsed())));
    value
}

/// Sleeps before another attempt to take a lock. Returns `false` after the timeout.
pub(super) fn wait_for_retry() -> bool {
    let can_wait = !has_timed_out();
    if can_wait {
        measure_wait(|| std::thread::sleep(RETRY_INTERVAL));
    }
    can_wait
}

pub fn open_lock_file(path: &Path) -> Result<File> {
    let file = File::options()
        .create(true)
        .read(true)
        .append(true)
        .open(path);
    file.add_context("open", path)
}

/// Takes a lock that nobody can revoke. After a timeout, the error is of kind `WouldBlock`.
pub fn lock_file(path: &Path) -> Result<File> {
    take_lock(path, File::lock, File::try_lock)
}

/// As [`lock_file`], for a lock that only excludes an exclusive one.
pub fn lock_file_shared(path: &Path) -> Result<File> {
    take_lock(path, File::lock_shared, File::try_lock_shared)
}

fn take_lock(
    path: &Path,
    lock: fn(&File) -> io::Result<()>,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> Result<File> {
    let file = open_lock_file(path)?;
    let result = match REMAINING_TIME.get() {
        None => lock(&file),
        Some(_) => loop {
            match try_lock(&file) {
                Err(TryLockError::WouldBlock) if wait_for_retry() => {}
                result => break result.map_err(io::Error::from),
            }
        },
    };
    result.add_context("lock", path).map(|()| file)
}
