//! A file lock that others can take from a holder that has stopped running.
//!
//! The holder has the `flock` of the file at the lease's path, so the kernel releases it after a crash.
//! A thread sets the file's modification time. If that stops, a waiter renames a new, locked file over
//! it. The content of that file is the lease's *generation*, by which a resource tells whose writes to reject.

use std::cell::Cell;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, ThreadId};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

use super::timeout::{has_timed_out, measure_wait, open_lock_file};
use crate::error::{Error, IoContext, Result};
use crate::platform::reserve_descriptors;

pub(super) const LEASE_TIMEOUT: Duration = Duration::from_millis(1500);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A waiter sees an old heartbeat stay for this long, because the clock may have jumped.
const MIN_OBSERVATION_TIME: Duration = Duration::from_millis(200);
/// The modification time of a released lease. It says nothing about the next holder.
const NO_HEARTBEAT: SystemTime = UNIX_EPOCH;

/// The leases of this process. `None` until the heartbeat thread runs.
static HOLDERS: Mutex<Option<Vec<Arc<Holder>>>> = Mutex::new(None);

thread_local! {
    /// How many leases of this thread had been revoked when it dropped them.
    static REVOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

struct Holder {
    file: File,
    inode: u64,
    path: PathBuf,
    thread: ThreadId,
}

impl Holder {
    fn check(&self) -> Result<()> {
        if is_linked_at(self.inode, &self.path) {
            return Ok(());
        }
        let message = "another process took it over while this one was paused";
        Err(io::Error::new(ErrorKind::WouldBlock, message)).add_context("keep", &self.path)
    }
}

fn is_linked_at(inode: u64, path: &Path) -> bool {
    path.metadata().is_ok_and(|found| found.ino() == inode)
}

/// Dropping it releases it. The default guards nothing, for a read-only file system.
#[derive(Default)]
pub struct Lease {
    holder: Option<Arc<Holder>>,
    generation: String,
}

enum WaitOutcome {
    Locked,
    Replaced,
    Expired,
}

impl Lease {
    /// Waits for a running holder. After the timeout of a hook, the error is of kind `WouldBlock`.
    pub fn acquire(path: &Path) -> Result<Self> {
        loop {
            let file = open_lock_file(path)?;
            let try_acquire = || {
                let inode = file.metadata()?.ino();
                let outcome = match file.try_lock() {
                    Err(TryLockError::WouldBlock) => wait_for_holder(&file, inode, path)?,
                    result => result.map(|()| WaitOutcome::Locked)?,
                };
                match outcome {
                    WaitOutcome::Locked if is_linked_at(inode, path) => {
                        let mut generation = String::new();
                        (&file).read_to_string(&mut generation)?;
                        Self::start(file, path, generation).map(Some)
                    }
                    WaitOutcome::Locked | WaitOutcome::Replaced => Ok(None),
                    WaitOutcome::Expired => Self::revoke(path).map(Some),
                }
            };
            if let Some(lease) = try_acquire().add_context("lock", path)? {
                // The wait may have been a pause, in which this thread has lost another lease.
                return HeldLeases::list().check().map(|()| lease);
            }
        }
    }

    fn revoke(path: &Path) -> io::Result<Self> {
        let generation = format!("{:016x}", rand::random::<u64>());
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(generation.as_bytes())?;
        file.as_file().lock()?;
        Self::start(file.persist(path)?, path, generation)
    }

    fn start(file: File, path: &Path, generation: String) -> io::Result<Self> {
        let mut holders = HOLDERS.lock();
        if holders.is_none() {
            reserve_descriptors(&file);
            thread::Builder::new().spawn(send_heartbeats)?;
        }
        // After a failure, others may only revoke the lease early.
        file.set_modified(SystemTime::now()).ok();
        let holder = Arc::new(Holder {
            inode: file.metadata()?.ino(),
            file,
            path: path.to_owned(),
            thread: thread::current().id(),
        });
        holders.get_or_insert_default().push(holder.clone());
        Ok(Self {
            holder: Some(holder),
            generation,
        })
    }

    /// Changes at each revocation. It is empty before the first.
    pub fn get_generation(&self) -> &str {
        &self.generation
    }

    /// Keeps the lease under a new generation.
    pub(super) fn advance_generation(&mut self) -> Result<()> {
        if let Some(holder) = self.holder.clone() {
            holder.check()?;
            let next = Self::revoke(&holder.path).add_context("lock", &holder.path)?;
            self.release();
            *self = next;
        }
        Ok(())
    }

    /// Fails if the lease has been revoked.
    pub fn check(&self) -> Result<()> {
        self.holder.iter().try_for_each(|holder| holder.check())
    }

    fn release(&mut self) {
        if let Some(holder) = self.holder.take() {
            let mut holders = HOLDERS.lock();
            (holders.get_or_insert_default()).retain(|other| !Arc::ptr_eq(other, &holder));
            holder.file.set_modified(NO_HEARTBEAT).ok();
            // Closing is not enough: a child process shares the descriptor until it calls `exec`.
            holder.file.unlock().ok();
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.check().is_err() {
            REVOCATION_COUNT.set(REVOCATION_COUNT.get() + 1);
        }
        self.release();
    }
}

fn send_heartbeats() {
    loop {
        thread::sleep(HEARTBEAT_INTERVAL);
        for holder in HOLDERS.lock().iter().flatten() {
            holder.file.set_modified(SystemTime::now()).ok();
        }
    }
}

/// Locks on another thread, because polling would lose against a watcher that locks repeatedly.
fn start_lock_request(file: &File) -> io::Result<mpsc::Receiver<io::Result<()>>> {
    // Both descriptors share one lock, so a late one ends when the thread drops its descriptor.
    let (duplicate, (sender, receiver)) = (file.try_clone()?, mpsc::channel());
    thread::Builder::new().spawn(move || {
        let result = duplicate.lock();
        drop(duplicate);
        sender.send(result).ok();
    })?;
    Ok(receiver)
}

fn wait_for_holder(file: &File, inode: u64, path: &Path) -> io::Result<WaitOutcome> {
    // A sum of polls, because the time for which this process was paused itself must not count.
    let (mut request, mut heartbeat, mut observed_time) = (None, None, Duration::ZERO);
    loop {
        let time = file.metadata()?.modified()?;
        if heartbeat.replace(time) != Some(time) {
            observed_time = Duration::ZERO;
        }
        let is_old = time != NO_HEARTBEAT && time.elapsed().is_ok_and(|age| age >= LEASE_TIMEOUT);
        if !is_linked_at(inode, path) {
            return Ok(WaitOutcome::Replaced);
        } else if observed_time
            >= if is_old {
                MIN_OBSERVATION_TIME
            } else {
                LEASE_TIMEOUT
            }
        {
            return Ok(WaitOutcome::Expired);
        } else if has_timed_out() && !is_old {
            return Err(ErrorKind::WouldBlock.into());
        }
        let receiver = match &request {
            Some(receiver) => receiver,
            None => request.insert(start_lock_request(file)?),
        };
        if let Ok(result) = measure_wait(|| receiver.recv_timeout(POLL_INTERVAL)) {
            return result.map(|()| WaitOutcome::Locked);
        }
        observed_time += POLL_INTERVAL;
    }
}

/// The leases of one thread, which its worker threads can check too.
#[derive(Default)]
pub struct HeldLeases(Vec<Arc<Holder>>);

impl HeldLeases {
    pub fn list() -> Self {
        let (holders, thread) = (HOLDERS.lock(), thread::current().id());
        Self(
            holders
                .iter()
                .flatten()
                .filter(|holder| holder.thread == thread)
                .cloned()
                .collect(),
        )
    }

    /// Fails if one of them has been revoked.
    pub fn check(&self) -> Result<(), Error> {
        self.0.iter().try_for_each(|holder| holder.check())
    }
}

/// Calls `run` again if it fails after one of its leases was revoked. As after a crash, any part of its
/// writes may have taken effect.
pub fn retry_after_revocation<T, E>(mut run: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    loop {
        let (count, result) = (REVOCATION_COUNT.get(), run());
        // The loss of a lease that the caller holds is for the caller to handle.
        if result.is_ok() || REVOCATION_COUNT.get() == count || HeldLeases::list().check().is_err()
        {
            return result;
        }
    }
}

#[cfg(test)]
impl Lease {
    /// Stops the heartbeat, as a pause does, and lets it expire.
    pub(super) fn expire(&self) {
        let holder = self.holder.as_ref().unwrap();
        (HOLDERS.lock().get_or_insert_default()).retain(|other| !Arc::ptr_eq(other, holder));
        holder
            .file
            .set_modified(SystemTime::now() - LEASE_TIMEOUT)
            .unwrap();
    }
}

#[cfg(test)]
mod tests {
    use super::super::timeout::run_with_timeout;
    use super::*;

    #[test]
    fn a_running_holder_keeps_its_lease() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("lock");
        let lease = Lease::acquire(&path).unwrap();
        let result = run_with_timeout(2 * LEASE_TIMEOUT, || Lease::acquire(&path));
        assert!(result.is_err_and(|error| error.is_lock_timeout()));
        lease.check().unwrap();
    }

    #[test]
    fn a_revoked_holder_fails_its_check_and_repeats_its_operation() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut generations) = (directory.path().join("lock"), Vec::new());
        let result = retry_after_revocation(|| {
            let lease = Lease::acquire(&path)?;
            generations.push(lease.get_generation().to_owned());
            if generations.len() == 1 {
                lease.expire();
                generations.push(Lease::acquire(&path)?.get_generation().to_owned());
            }
            lease.check()
        });
        result.unwrap();
        assert_ne!(generations[0], generations[1]);
        assert_eq!(generations[1], generations[2]);
    }
}
