//! Leases, by which one process at a time does work from which all processes on a store gain.
//!
//! The holder locks the lease's file, so the kernel releases the lease of a process that dies, and sets
//! its modification time, so others can take it from a paused one by replacing the file. A lease only
//! avoids repeated work: no answer is wrong if two processes believe that they hold it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, SystemTime};

use super::Store;
use super::disk::{Disk, DiskFile, SystemDisk, is_linked_at};
use super::error::{IoContext, Result};

const LEASE_TIMEOUT: Duration = Duration::from_millis(1500);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseKind {
    Download,
    Merge,
    Backlog,
    /// Held by a write that keeps losing races. Other writes wait for it.
    Write,
}

/// Dropping a lease releases it.
pub struct Lease {
    file: File,
    path: PathBuf,
}

impl Lease {
    /// Extends the lease by 1.5 s. Returns false if another process has taken it.
    pub fn renew(&self) -> bool {
        is_linked_at(&self.file, &self.path) && self.file.set_modified(SystemTime::now()).is_ok()
    }

    /// Makes the lease's file non-empty, until another process takes the lease.
    pub(super) fn mark_progress(&self) {
        // Without the mark, only a change of the store is progress for the other processes.
        self.file.set_len(1).ok();
    }

    /// Runs `operation` while another thread renews the lease.
    pub fn renew_during<T>(&self, operation: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let (_sender, receiver) = channel::<()>();
            scope.spawn(move || {
                while receiver.recv_timeout(LEASE_TIMEOUT / 4) == Err(RecvTimeoutError::Timeout) {
                    self.renew();
                }
            });
            operation()
        })
    }

    pub(super) fn acquire(path: &Path) -> Result<Self> {
        loop {
            if let Some(lease) = Self::try_acquire(path).add_context("lock", path)? {
                return Ok(lease);
            }
            std::thread::sleep(LEASE_POLL_INTERVAL);
        }
    }

    fn try_acquire(path: &Path) -> io::Result<Option<Self>> {
        for _ in 0..2 {
            let file = File::options().append(true).create(true).open(path)?;
            // A new holder sets the time just after it takes the lock.
            if DiskFile::try_lock(&file)? {
                if file.metadata()?.len() > 0 {
                    file.set_len(0)?;
                }
                file.set_modified(SystemTime::now())?;
                let path = path.to_owned();
                return Ok(Some(Self { file, path }).filter(Self::renew));
            }
            if !remove_if_expired(&file, path)? {
                break;
            }
        }
        Ok(None)
    }

    /// Returns whether the lease has a holder, without becoming one.
    fn is_held(path: &Path) -> io::Result<bool> {
        let file = File::open(path)?;
        Ok(!remove_if_expired(&file, path)? && file.try_lock_shared().is_err())
    }
}

/// Returns whether the lease `file` has expired.
fn remove_if_expired(file: &File, path: &Path) -> io::Result<bool> {
    let age = file.metadata()?.modified()?.elapsed();
    let has_expired = age.unwrap_or_else(|error| error.duration()) >= LEASE_TIMEOUT;
    if has_expired && is_linked_at(file, path) {
        SystemDisk.remove(path)?;
    }
    Ok(has_expired)
}

impl Drop for Lease {
    fn drop(&mut self) {
        if is_linked_at(&self.file, &self.path) {
            // A file that remains is unlocked, and so free.
            SystemDisk.remove(&self.path).ok();
        }
    }
}

impl Store {
    fn get_lease_path(&self, kind: LeaseKind) -> PathBuf {
        self.get_directory().join(match kind {
            LeaseKind::Download => "download.lease",
            LeaseKind::Merge => "merge.lease",
            LeaseKind::Backlog => "backlog.lease",
            LeaseKind::Write => "write.lease",
        })
    }

    /// Takes the lease, unless another holder has renewed it within 1.5 s.
    pub fn try_acquire_lease(&self, kind: LeaseKind) -> Result<Option<Lease>> {
        let path = self.get_lease_path(kind);
        Lease::try_acquire(&path).add_context("lock", &path)
    }

    pub(crate) fn acquire_lease(&self, kind: LeaseKind) -> Result<Lease> {
        Lease::acquire(&self.get_lease_path(kind))
    }

    pub(crate) fn is_lease_held(&self, kind: LeaseKind) -> bool {
        Lease::is_held(&self.get_lease_path(kind)).unwrap_or(false)
    }

    pub(super) fn has_lease_progress(&self, kind: LeaseKind) -> bool {
        (self.get_lease_path(kind).metadata()).is_ok_and(|metadata| metadata.len() > 0)
    }

    pub(crate) fn wait_for_write_lease(&self) {
        while self.is_lease_held(LeaseKind::Write) {
            std::thread::sleep(LEASE_POLL_INTERVAL);
        }
    }
}
