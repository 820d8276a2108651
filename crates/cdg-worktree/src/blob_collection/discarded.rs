//! The copies of stores that an interrupted pruning or blob collection leaves. No redaction reaches
//! them, so every open of a thread's store deletes them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cdg_client::{PENDING_PREFIX, Store, revoke_retirement};

use super::{Fingerprints, REQUEST_FILE_NAME, STAGING_DIRECTORY_NAME, read_store_fingerprints};
use crate::error::{IoContext, Result};
use crate::state_files::{generate_id, list_names};
use crate::threads::LocalThread;

const DISCARDED_PREFIX: &str = "discarded-";

/// Takes `directory` out of use in one step.
pub(crate) fn discard_directory(repository_directory: &Path, directory: &Path) -> Result<()> {
    let name = format!("{DISCARDED_PREFIX}{}", generate_id());
    fs::rename(directory, repository_directory.join(name)).add_context("remove", directory)
}

/// Returns a new path for the pending directory of [`Store::begin_retirement`].
pub(crate) fn generate_pending_path(repository_directory: &Path) -> PathBuf {
    repository_directory.join(format!("{PENDING_PREFIX}{}", generate_id()))
}

/// Takes the directory of `thread` out of use. Returns `false`, and keeps it, if its store is open or no
/// longer has `fingerprints`.
pub(crate) fn discard_thread(thread: &LocalThread, fingerprints: &Fingerprints) -> Result<bool> {
    let (directory, store_directory) = (thread.get_directory(), thread.get_store_directory());
    let mut target = generate_pending_path(&thread.repository_directory);
    let retirement = match fs::create_dir(&target).add_context("create", &target) {
        Err(error) if error.is_disk_full() => {
            target.set_file_name(format!("{DISCARDED_PREFIX}{}", generate_id()));
            Store::begin_irrevocable_retirement(&store_directory)
        }
        Err(error) => return Err(error),
        Ok(()) => match Store::begin_retirement(&store_directory, &target) {
            // Another process has opened a store, and removed the pending directory.
            Err(_) if !target.exists() => None,
            result => result.inspect(|_| target.push("thread"))?,
        },
    };
    if retirement.is_none() || read_store_fingerprints(&store_directory)? != *fingerprints {
        return Ok(false);
    }
    match fs::rename(&directory, target) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        result => result.add_context("remove", &directory).map(|()| true),
    }
}

pub(crate) fn remove_discarded_directories(repository_directory: &Path) -> Result<()> {
    for name in list_names(repository_directory)? {
        let directory = repository_directory.join(&name);
        // Releases 0.2 and 0.3 moved a pruned thread into a temporary directory.
        let is_old_discard = name.starts_with(".tmp") && directory.join("0/store").exists();
        if name.starts_with(DISCARDED_PREFIX) || is_old_discard {
            remove_directory(&directory)?;
        } else if name.starts_with(PENDING_PREFIX) {
            remove_directory(&revoke_retirement(&directory).add_context("remove", &directory)?)?;
        } else if name == STAGING_DIRECTORY_NAME {
            // A running collection holds this lock, and removes the directory itself.
            let path = repository_directory.join(REQUEST_FILE_NAME);
            let request = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => File::create(&path),
                result => result,
            };
            let request = request.add_context("open", &path)?;
            let is_current = || {
                request
                    .metadata()
                    .is_ok_and(|metadata| metadata.nlink() > 0)
            };
            if request.try_lock().is_ok() && is_current() {
                remove_directory(&directory)?;
            }
        }
    }
    Ok(())
}

fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", directory),
    }
}
