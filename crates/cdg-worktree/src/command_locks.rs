//! Shows whether the process that records an enclosing call is alive. It can die without ending the call.

use std::fs::{File, TryLockError};
use std::path::PathBuf;

use crate::error::{IoContext, Result};
use crate::layout::Layout;

pub struct CommandLock {
    path: PathBuf,
    _file: File,
}

fn get_path(layout: &Layout, call_id: &str) -> PathBuf {
    layout
        .get_state_directory()
        .join(format!("command-{call_id}.lock"))
}

impl CommandLock {
    pub fn acquire(layout: &Layout, call_id: &str) -> Result<Self> {
        let path = get_path(layout, call_id);
        let file = File::create(&path).add_context("create", &path)?;
        file.lock().add_context("lock", &path)?;
        Ok(Self { path, _file: file })
    }

    /// Also removes the file of a process that has died.
    pub fn is_held(layout: &Layout, call_id: &str) -> Result<bool> {
        let path = get_path(layout, call_id);
        let result = File::open(&path).and_then(|file| match file.try_lock_shared() {
            Ok(()) => std::fs::remove_file(&path).map(|()| false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) => Err(error),
        });
        match result {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            result => result.add_context("inspect", &path),
        }
    }
}

impl Drop for CommandLock {
    fn drop(&mut self) {
        std::fs::remove_file(&self.path).ok();
    }
}
