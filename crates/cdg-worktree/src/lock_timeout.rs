//! Bounds how long a hook or a command waits for locks, whose holder may be paused. A hook has a
//! timeout, because the agent waits for it. A command waits for as long as the holder runs, or
//! `paused_processes` can make it run.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::error::Error;
use crate::paused_processes::{Pause, find_paused_holder, is_resumable, note_wait};

const RETRY_INTERVAL: Duration = Duration::from_micros(250);
/// A holder counts as paused if it has not run for this long. A CPU limiter stops it more briefly.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(1500);
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The retries of a database lock between two checks, which take about `PAUSE_CHECK_INTERVAL`.
const RETRY_COUNT_PER_CHECK: u32 = 300;

#[derive(Debug, thiserror::Error)]
#[error("process {0} holds the lock and is paused; resume or kill it")]
struct PausedHolder(u32);

impl Error {
    /// Returns whether a paused process caused this error.
    pub fn is_lock_holder_paused(&self) -> bool {
        match self {
            Self::Io { source, .. } => source
                .get_ref()
                .is_some_and(|cause| cause.is::<PausedHolder>()),
            _ => self.is_lock_timeout() && IS_DATABASE_WRITER_PAUSED.get(),
        }
    }
}

thread_local! {
    /// Whether a wait for a database has ended for that reason. Its error cannot say so.
    static IS_DATABASE_WRITER_PAUSED: Cell<bool> = const { Cell::new(false) };
    /// The pause that the last check found, and when a check first found it.
    static LAST_PAUSE: Cell<Option<(Pause, Instant)>> = const { Cell::new(None) };
    static SHOULD_DETECT_PAUSES: Cell<bool> = const { Cell::new(false) };
    /// The total time for which this thread may still wait. `None` outside a hook.
    static REMAINING_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
    /// Until this time, a file lock outlasts the timeout unless its holder is stopped.
    static RUNNING_HOLDER_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Calls `run`, in which all locks together time out after `timeout`.
pub fn run_with_timeout<T>(timeout: Duration, run: impl FnOnce() -> T) -> T {
    let previous = REMAINING_TIME.replace(Some(timeout));
    let value = run();
    REMAINING_TIME.set(previous);
    value
}

/// Calls `run`, in which a file lock whose holder is not stopped times out only after `timeout`.
pub fn run_with_extended_timeout<T>(timeout: Duration, run: impl FnOnce() -> T) -> T {
    let previous = RUNNING_HOLDER_DEADLINE.replace(Some(Instant::now() + timeout));
    let value = run();
    RUNNING_HOLDER_DEADLINE.set(previous);
    value
}

/// Calls `run`, in which a lock fails if its holder is paused and cannot be resumed.
pub fn run_with_pause_detection<T>(run: impl FnOnce() -> T) -> T {
    let previous = SHOULD_DETECT_PAUSES.replace(true);
    let value = run();
    SHOULD_DETECT_PAUSES.set(previous);
    value
}

/// Returns the process of [`find_paused_holder`], if it cannot be resumed, and checks have found the
/// same pause for `MIN_PAUSE_DURATION`.
fn find_stuck_holder(file: Option<&fs::Metadata>) -> Option<u32> {
    let pause = find_paused_holder(file).filter(|pause| !is_resumable(pause.process_id))?;
    let known = LAST_PAUSE.get().filter(|(last, _)| *last == pause);
    let start_time = known.map_or_else(Instant::now, |(_, time)| time);
    LAST_PAUSE.set(Some((pause, start_time)));
    (start_time.elapsed() >= MIN_PAUSE_DURATION).then_some(pause.process_id)
}

/// Waits on another thread, because polling would lose against a watcher that locks repeatedly.
fn lock_unless_paused(file: &File) -> io::Result<()> {
    // Both descriptors share one lock, so a late one ends when the thread drops its descriptor.
    let (duplicate, (sender, receiver)) = (file.try_clone()?, mpsc::channel());
    std::thread::Builder::new().spawn(move || {
        let result = duplicate.lock();
        drop(duplicate);
        sender.send(result).ok();
    })?;
    loop {
        if let Ok(result) = receiver.recv_timeout(PAUSE_CHECK_INTERVAL) {
            return result;
        }
        note_wait();
        if SHOULD_DETECT_PAUSES.get()
            && let Some(id) = find_stuck_holder(Some(&file.metadata()?))
        {
            return Err(io::Error::other(PausedHolder(id)));
        }
    }
}

/// Sleeps after `attempt_count` failed attempts to take a lock. Returns `false` after the timeout.
pub fn wait_for_retry(attempt_count: u32, default_timeout: Duration) -> bool {
    note_wait();
    if SHOULD_DETECT_PAUSES.get()
        && (attempt_count + 1).is_multiple_of(RETRY_COUNT_PER_CHECK)
        && find_stuck_holder(None).is_some()
    {
        IS_DATABASE_WRITER_PAUSED.set(true);
        return false;
    }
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

/// Continues to wait for the lock of `file` within [`run_with_extended_timeout`].
fn wait_for_running_holder(file: &File) -> io::Result<()> {
    while (RUNNING_HOLDER_DEADLINE.get()).is_some_and(|deadline| Instant::now() < deadline)
        && find_paused_holder(Some(&file.metadata()?)).is_none()
    {
        for _ in 0..RETRY_COUNT_PER_CHECK {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => std::thread::sleep(RETRY_INTERVAL),
                result => return Ok(result?),
            }
        }
    }
    Err(io::ErrorKind::WouldBlock.into())
}

/// Takes the exclusive lock of `file`. After a timeout, the error is of kind `WouldBlock`.
pub fn lock_file(file: &File) -> io::Result<()> {
    while REMAINING_TIME.get().is_some() {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if wait_for_retry(0, Duration::ZERO) => {}
            Err(TryLockError::WouldBlock) => return wait_for_running_holder(file),
            result => return Ok(result?),
        }
    }
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => lock_unless_paused(file),
        result => Ok(result?),
    }
}
