//! Garbage collection of the blob stores that a repository's threads share.
//!
//! An open store may rely on a shared blob that none of its deltas names yet. So the used blobs are
//! copied to a new blob store, which replaces the old one only while no store is open, and only if
//! none has changed since it was read.

pub(crate) mod discarded;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;

use cdg_client::Store;
use rustix::fs::RenameFlags;

use crate::disk::handle::{Fingerprint, Metadata};
use crate::error::{IoContext, Result};
use crate::layout::{Layout, acquire_setup_lease};
use crate::platform::rename_with_flags;
use crate::state_files::list_names;
use crate::threads::{LocalThread, list_blob_directories};

const REQUEST_FILE_NAME: &str = "unused-blobs";
const STAGING_DIRECTORY_NAME: &str = "blobs.new";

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
        if request.is_none() || self.try_lock_stores()?.is_none() {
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
        let setup_lock = acquire_setup_lease(directory)?;
        let locks = self.try_lock_stores()?;
        let is_unchanged = locks.is_some() && self.read_log_fingerprints()? == fingerprints;
        if is_unchanged {
            Store::copy_erased_digests(&directory.join(name), &staging_directory)?;
            let exchange = |parent: File| {
                rename_with_flags(&parent, STAGING_DIRECTORY_NAME, name, RenameFlags::EXCHANGE)?;
                parent.sync_all()
            };
            // A file system without an atomic exchange gets one attempt for each request.
            File::open(directory)
                .and_then(exchange)
                .inspect_err(|_| drop(fs::remove_file(self.get_collection_request_path())))
                .add_context("install", &staging_directory)?;
        }
        drop((locks, setup_lock));
        fs::remove_dir_all(&staging_directory).add_context("remove", &staging_directory)?;
        Ok(is_unchanged)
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

    /// Keeps all stores from being opened. Returns `None` if one is open.
    fn try_lock_stores(&self) -> Result<Option<Vec<File>>> {
        let try_lock = |path| File::open(path).ok().filter(|file| file.try_lock().is_ok());
        Ok(self
            .list_store_directories()?
            .into_iter()
            .map(try_lock)
            .collect())
    }

    /// The result changes with each commit to a store.
    fn read_log_fingerprints(&self) -> Result<BTreeMap<PathBuf, Option<Fingerprint>>> {
        let mut fingerprints = BTreeMap::new();
        for directory in self.list_store_directories()? {
            for path in list_names(&directory)?
                .iter()
                .map(|name| directory.join(name))
            {
                let fingerprint = Metadata::read(&path)
                    .ok()
                    .map(|metadata| metadata.get_fingerprint());
                fingerprints.insert(path, fingerprint);
            }
        }
        Ok(fingerprints)
    }
}
