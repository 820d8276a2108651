//! Keeps a store from being deleted or replaced while it is open, and lets no paused process block an open.
//!
//! Each open handle has a shared lock of the store's directory. A process that retires the store locks that
//! directory exclusively, and then makes one rename that needs its *pending directory*. An open that finds
//! the exclusive lock does not wait. It locks the data directory instead, and then revokes the retirement by
//! removing the pending directory. The retiring process links that from the store, and then tests the second
//! lock, so it either sees such an open or is revoked by it. It never holds both locks.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::data_files::DATA_DIRECTORY;
use super::disk::ignore_not_found;
use super::error::{IoContext, Result};
use super::{Store, compute_relative_path};

/// Starts the name of a pending directory, and of its link in the store.
pub const PENDING_PREFIX: &str = "pending-";
const REVOKED_EXTENSION: &str = "revoked";
/// For an open that finds both locks taken, by two retirements or an irrevocable one.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// How often a failed lock is tried again.
const MAX_LOCK_ERROR_COUNT: u32 = 10;

pub(super) struct UsageLock(File);

impl Drop for UsageLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process shares the descriptor until it calls `exec`.
        self.0.unlock().ok();
    }
}

/// Returns whether `error`, which has repeated, is that of a network file system without locks.
fn lacks_locks(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::ENOLCK)
}

fn is_same_file(file: &File, path: &Path) -> io::Result<bool> {
    let (open, named) = (file.metadata()?, ignore_not_found(path.metadata())?);
    Ok(named.is_some_and(|named| (named.dev(), named.ino()) == (open.dev(), open.ino())))
}

/// Makes the rename of the retirement that uses `pending_directory` fail, unless it has happened.
/// Returns the path at which the directory's content remains.
pub fn revoke_retirement(pending_directory: &Path) -> io::Result<PathBuf> {
    let revoked_directory = pending_directory.with_extension(REVOKED_EXTENSION);
    // A rename into a directory that is only being moved could still succeed.
    if fs::remove_dir(pending_directory).is_err() {
        ignore_not_found(fs::rename(pending_directory, &revoked_directory))?;
    }
    Ok(revoked_directory)
}

fn revoke_retirements(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(PENDING_PREFIX)
            && let Some(target) = ignore_not_found(fs::read_link(directory.join(&name)))?
            && target.ends_with(name)
        {
            revoke_retirement(&directory.join(target))?;
        }
    }
    Ok(())
}

impl UsageLock {
    /// Returns `None` if `directory` is absent, or its file system has no locks. Nobody can retire the
    /// store then either. Another error may be one that a retiring process does not get.
    pub fn acquire(directory: &Path) -> Result<Option<Self>> {
        let mut error_count = 0;
        loop {
            for path in [directory, &directory.join(DATA_DIRECTORY)] {
                let lock = match File::open(path).map(|file| (file.try_lock_shared(), file)) {
                    Ok((Ok(()), file)) => Self(file),
                    Ok((Err(TryLockError::WouldBlock), _)) => continue,
                    Err(_) if path != directory => continue,
                    Ok((Err(TryLockError::Error(error)), _)) | Err(error) => {
                        return match error.kind() {
                            ErrorKind::NotFound | ErrorKind::Unsupported => Ok(None),
                            _ if error_count < MAX_LOCK_ERROR_COUNT => {
                                error_count += 1;
                                break;
                            }
                            _ if lacks_locks(&error) => Ok(None),
                            _ => Err(error).add_context("lock", path),
                        };
                    }
                };
                if path != directory {
                    ignore_not_found(revoke_retirements(directory)).add_context("lock", path)?;
                }
                // The store may have been replaced before the lock was taken.
                if is_same_file(&lock.0, path).add_context("inspect", path)? {
                    return Ok(Some(lock));
                }
                break;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

/// The right to make one rename that deletes or replaces a store.
pub struct Retirement {
    link: Option<PathBuf>,
    locks: Vec<UsageLock>,
}

impl Drop for Retirement {
    fn drop(&mut self) {
        // A remaining link only names a directory that no longer exists.
        self.link
            .iter()
            .for_each(|link| drop(fs::remove_file(link)));
    }
}

fn try_lock_exclusively(path: &Path) -> Option<UsageLock> {
    let file = File::open(path).ok()?;
    file.try_lock().is_ok().then(|| UsageLock(file))
}

impl Store {
    /// Returns whether any handle has the store in `directory` open, or that cannot be determined.
    pub fn is_in_use(directory: &Path) -> bool {
        [&directory.join(DATA_DIRECTORY), directory]
            .iter()
            .any(|path| try_lock_exclusively(path).is_none())
    }

    /// Returns `None` if the store in `directory` is open. Otherwise the caller may move it into the empty
    /// `pending_directory`, or exchange it with that directory. That rename fails with `NotFound` if
    /// anybody has opened the store since this call.
    ///
    /// `pending_directory` must exist, and have a unique name that starts with [`PENDING_PREFIX`].
    pub fn begin_retirement(
        directory: &Path,
        pending_directory: &Path,
    ) -> Result<Option<Retirement>> {
        let link = directory.join(pending_directory.file_name().unwrap_or_default());
        // A relative target is short enough to need no block of a full disk.
        let target = compute_relative_path(directory, pending_directory)?;
        symlink(target, &link).add_context("create", &link)?;
        let (link, locks) = (Some(link), Vec::new());
        let mut retirement = Retirement { link, locks };
        let is_unused = try_lock_exclusively(&directory.join(DATA_DIRECTORY)).is_some();
        if is_unused {
            retirement.locks.extend(try_lock_exclusively(directory));
        }
        Ok((!retirement.locks.is_empty()).then_some(retirement))
    }

    /// As [`Self::begin_retirement`], for a disk that has no space for a pending directory. Each open waits
    /// until the result is dropped.
    pub fn begin_irrevocable_retirement(directory: &Path) -> Option<Retirement> {
        let paths = [&directory.join(DATA_DIRECTORY), directory];
        let locks = Option::from_iter(paths.map(try_lock_exclusively))?;
        Some(Retirement { link: None, locks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inherited_descriptor_does_not_keep_a_closed_store_in_use() {
        let directory = tempfile::tempdir().unwrap();
        Store::open(directory.path(), "project/thread").unwrap();
        let lock = UsageLock::acquire(directory.path()).unwrap().unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        assert!(Store::is_in_use(directory.path()));
        drop(lock);
        assert!(!Store::is_in_use(directory.path()));
    }

    #[test]
    fn an_open_revokes_a_retirement_and_prevents_the_next() {
        for has_content in [false, true] {
            let parent = tempfile::tempdir().unwrap();
            let [directory, first, second] =
                ["store", "pending-1", "pending-2"].map(|name| parent.path().join(name));
            Store::open(&directory, "project/thread").unwrap();
            fs::create_dir_all(first.join(if has_content { "data" } else { "" })).unwrap();
            let retirement = Store::begin_retirement(&directory, &first).unwrap();
            assert!(retirement.is_some());
            let store = Store::open_existing(&directory).unwrap();
            assert!(!first.exists());
            drop(retirement);
            fs::create_dir(&second).unwrap();
            let can_retire = || {
                Store::begin_retirement(&directory, &second)
                    .unwrap()
                    .is_some()
            };
            assert!(!can_retire());
            drop(store);
            assert!(can_retire());
        }
    }
}
