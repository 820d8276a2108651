//! Owner-only, durable files for configuration, credentials and backups.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::ServerError;

/// Creates `path` and its parents with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), ServerError> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(ServerError::wrap_file("create", path))
}

/// Replaces `path` atomically and durably, with mode 0600.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), ServerError> {
    let directory = path.with_file_name(".");
    let write_file = || -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(content.as_ref())?;
        file.as_file().sync_all()?;
        Ok(file.persist(path).map(drop)?)
    };
    write_file().map_err(ServerError::wrap_file("write", path))?;
    sync_directory(&directory)
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), ServerError> {
    File::open(path)
        .and_then(|directory| directory.sync_all())
        .map_err(ServerError::wrap_file("sync", path))
}

pub(crate) fn read_text_file(path: &Path) -> Result<String, ServerError> {
    fs::read_to_string(path).map_err(ServerError::wrap_file("read", path))
}

/// Creates the directory `path` and locks it until the returned file is closed.
pub fn lock_directory(path: &Path) -> Result<File, ServerError> {
    create_private_directory(path)?;
    let directory = File::open(path).map_err(ServerError::wrap_file("open", path))?;
    let result = directory.try_lock().map_err(|error| match error {
        fs::TryLockError::WouldBlock => io::Error::other("another process is using the directory"),
        fs::TryLockError::Error(error) => error,
    });
    result.map_err(ServerError::wrap_file("lock", path))?;
    Ok(directory)
}
