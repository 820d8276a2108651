//! Mutual exclusion between the threads and processes that share a store.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::{FairMutex, FairMutexGuard};

use super::error::{IoContext, Result};

/// A file with an exclusive advisory lock, which the kernel releases when its holder dies.
pub(super) struct LockableFile {
    pub file: File,
    pub path: PathBuf,
    /// An advisory lock does not exclude threads that share its descriptor.
    thread_lock: FairMutex<()>,
}

pub(super) struct FileGuard<'a> {
    file: &'a File,
    _thread_guard: FairMutexGuard<'a, ()>,
}

impl LockableFile {
    /// Opens `name` in `directory`, and creates it when it is missing.
    pub fn open(directory: &Path, name: &str) -> Result<Self> {
        let path = directory.join(name);
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)
            .add_context("open", &path)?;
        Ok(Self {
            file,
            path,
            thread_lock: FairMutex::new(()),
        })
    }

    pub fn lock(&self) -> Result<FileGuard<'_>> {
        let thread_guard = self.thread_lock.lock();
        loop {
            match self.file.lock() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => break result.add_context("lock", &self.path)?,
            }
        }
        Ok(FileGuard {
            file: &self.file,
            _thread_guard: thread_guard,
        })
    }
}

impl Drop for FileGuard<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.file.unlock() {
            tracing::error!(%error, "failed to release a store lock");
        }
    }
}
