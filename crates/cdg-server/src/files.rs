//! Owner-only, durable files for configuration, credentials and backups.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::ServerError;

/// Starts the name of a file that [`write_private_file`] has not finished.
pub(crate) const TEMPORARY_FILE_PREFIX: &str = ".tmp";

/// Durably creates `path` and its parents with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), ServerError> {
    let is_new = |path: &&Path| path.file_name().is_some() && !path.is_dir();
    let new_directories = Vec::from_iter(path.ancestors().take_while(is_new));
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(ServerError::wrap_file("create", path))?;
    new_directories
        .iter()
        .try_for_each(|directory| sync_directory(&directory.with_file_name(".")))
}

/// Replaces `path` atomically and durably, with mode 0600.
pub fn write_private_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), ServerError> {
    let directory = path.with_file_name(".");
    let write_file = || -> io::Result<()> {
        let mut file = NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, &directory)?;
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

/// Drops a byte-order mark.
pub(crate) fn read_text_file(path: &Path) -> Result<String, ServerError> {
    let text = fs::read_to_string(path).map_err(ServerError::wrap_file("read", path))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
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
