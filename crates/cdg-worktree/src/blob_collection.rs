//! Garbage collection of the blob stores that a repository's threads share.
//!
//! An open store may rely on a shared blob that none of its deltas names yet. So the used blobs are
//! copied to a new blob store, which replaces the old one only while no store is open, and only if
//! none has changed since it was read.

pub(crate) mod discarded;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use cdg_client::{PENDING_PREFIX, Store};
use rustix::fs::RenameFlags;

use self::discarded::{generate_pending_path, remove_discarded_directories};
use crate::disk::handle::{Fingerprint, Metadata};
use crate::error::{IoContext, Result};
use crate::layout::{Layout, acquire_setup_lease};
use crate::platform::rename_with_flags;
use crate::state_files::list_names;
use crate::threads::{LocalThread, list_blob_directories};

const REQUEST_FILE_NAME: &str = "unused-blobs";
const STAGING_DIRECTORY_NAME: &str = "blobs.new";

pub(crate) type Fingerprints = BTreeMap<PathBuf, Option<Fingerprint>>;

/// The result changes with each commit to the store in `directory`.
pub(crate) fn read_store_fingerprints(directory: &Path) -> Result<Fingerprints> {
    let mut names = list_names(directory)?;
    names.retain(|name| !name.starts_with(PENDING_PREFIX));
    Ok(Fingerprints::from_iter(names.iter().map(|name| {
        let path = directory.join(name);
        let metadata = Metadata::read(&path).ok();
        (path, metadata.map(|metadata| metadata.get_fingerprint()))
    })))
}

impl Layout {
    /// This file exists from the deletion of a thread until its blobs have been collected.
    pub(crate) fn get_collection_request_path(&self) -> PathBuf {
        self.get_repository_directory().join(REQUEST_FILE_NAME)
    }

    /// Deletes the blobs that only deleted threads used. It does nothing while a store is open.
    pub fn collect_blobs(&self) -> Result<()> {
        let (directory, request_path) = (
            self.get_repository_directory(),
            self.get_collection_request_path(),
        );
        let request = File::open(&request_path)
            .ok()
            .filter(|file| file.try_lock().is_ok() && request_path.exists());
        if request.is_none() || self.has_open_store()? {
            return Ok(());
        }
        for name in list_blob_directories(directory)? {
            if !self.collect_blob_store(&name)? {
                return Ok(());
            }
        }
        fs::remove_file(&request_path).add_context("remove", &request_path)
    }

    /// Returns `false` if a store was used meanwhile, so that the blob store `name` is unchanged.
    fn collect_blob_store(&self, name: &str) -> Result<bool> {
        let directory = self.get_repository_directory();
        let staging_directory = directory.join(STAGING_DIRECTORY_NAME);
        if staging_directory.exists() {
            fs::remove_dir_all(&staging_directory).add_context("remove", &staging_directory)?;
        }
        let (fingerprints, mut ids) = (self.read_log_fingerprints()?, BTreeSet::new());
        for thread in self.list_threads()? {
            let store = thread.open_store()?;
            if store.get_blob_directory().ends_with(name) {
                ids.append(&mut store.list_used_blobs()?);
            }
        }
        Store::open_existing(&directory.join(name))?.copy_blobs(&ids, &staging_directory)?;
        let pending_directory = generate_pending_path(directory);
        fs::rename(&staging_directory, &pending_directory)
            .add_context("rename", &staging_directory)?;
        let result = match self.install_blob_store(name, &pending_directory, &fingerprints) {
            // Another process has opened a store, and so revoked the replacement.
            Err(_) if !pending_directory.exists() => Ok(false),
            result => result,
        };
        remove_discarded_directories(directory).and(result)
    }

    /// Exchanges the blob store `name` with `pending_directory`, if the stores still have `fingerprints`.
    fn install_blob_store(
        &self,
        name: &str,
        pending_directory: &Path,
        fingerprints: &Fingerprints,
    ) -> Result<bool> {
        let directory = self.get_repository_directory();
        let _lease = acquire_setup_lease(directory)?;
        // Each open store of a thread has its blob store open.
        let retirement = Store::begin_retirement(&directory.join(name), pending_directory)?;
        if retirement.is_none() || self.read_log_fingerprints()? != *fingerprints {
            return Ok(false);
        }
        Store::copy_erased_digests(&directory.join(name), pending_directory)?;
        let exchange = |parent: File| {
            let pending_name = pending_directory.file_name().unwrap_or_default();
            let pending_name = pending_name.to_string_lossy();
            rename_with_flags(&parent, &pending_name, name, RenameFlags::EXCHANGE)?;
            parent.sync_all()
        };
        let result = File::open(directory).and_then(exchange);
        // A file system without an atomic exchange gets one attempt for each request.
        if result.is_err() && pending_directory.exists() {
            fs::remove_file(self.get_collection_request_path()).ok();
        }
        result
            .add_context("install", pending_directory)
            .map(|()| true)
    }

    fn list_store_directories(&self) -> Result<Vec<PathBuf>> {
        let mut directories = Vec::from_iter(
            self.list_threads()?
                .iter()
                .map(LocalThread::get_store_directory),
        );
        let directory = self.get_repository_directory();
        directories.extend(
            list_blob_directories(directory)?
                .iter()
                .map(|name| directory.join(name)),
        );
        Ok(directories)
    }

    fn has_open_store(&self) -> Result<bool> {
        Ok((self.list_store_directories()?.iter()).any(|directory| Store::is_in_use(directory)))
    }

    fn read_log_fingerprints(&self) -> Result<Fingerprints> {
        let mut fingerprints = Fingerprints::new();
        for directory in self.list_store_directories()? {
            fingerprints.append(&mut read_store_fingerprints(&directory)?);
        }
        Ok(fingerprints)
    }
}
