//! Claims a thread's name on the cluster, or takes a free one after a collision.

use std::fs::{self, File};
use std::path::PathBuf;

use cdg_client::Store;
use cdg_client::sync::SyncError;
use cdg_sync::Cause;

use crate::error::{Error, IoContext, Result};
use crate::locks::{Lease, open_lock_file};
use crate::origins::record_rename;
use crate::state_files::list_names;
use crate::threads::{LocalThread, UNCLAIMED_FILE_NAME};

const CLAIM_LOCK_FILE_NAME: &str = "claim.lock";
/// Each process with a [`ProbeDirectory`] holds a shared lock on it.
const PROBE_LOCK_FILE_NAME: &str = "probe.lock";
/// Earlier releases used it too.
const PROBE_PREFIX: &str = ".tmp";
/// Each process that shares the store can reset it once.
const MAX_CLAIM_ATTEMPT_COUNT: usize = 4;

/// Holds the download of the host's thread during a claim.
struct ProbeDirectory {
    directory: tempfile::TempDir,
    _lock: File,
}

impl ProbeDirectory {
    fn get_store_directory(&self) -> PathBuf {
        self.directory.path().join("store")
    }
}

impl LocalThread {
    /// Returns a handle whose sync claims the name by itself, if `store` belongs to a working directory.
    /// Any other store is identified by its name alone, and is returned as it is. `download` calls its second
    /// argument whenever it has advanced.
    pub fn add_name_claims(
        store: Store,
        download: impl Fn(&Store, &dyn Fn()) -> Result<()> + Send + Sync + 'static,
    ) -> Result<Store> {
        let Some(thread) = Self::find_by_store_directory(store.get_directory())? else {
            return Ok(store);
        };
        Ok(
            store.with_name_resolver(!thread.is_claimed(), move |report_progress| {
                match thread.claim_store(|probe| download(probe, report_progress)) {
                    Ok((_, store)) => Ok(store),
                    Err(Error::Sync(error)) => Err(error),
                    Err(error) => Err(SyncError::Storage(error.to_string().into())),
                }
            }),
        )
    }

    /// Call this before uploading. The first time, and after the cluster has lost deltas of the thread,
    /// it asks the host, through `download`, for a thread of this name. If that one is unrelated, this
    /// one takes a free name.
    pub fn claim_name(&self, download: impl Fn(&Store) -> Result<()>) -> Result<Self> {
        Ok(self.claim_store(download)?.0)
    }

    /// As [`Self::claim_name`], and also returns the handle for the sync that follows.
    pub(crate) fn claim_store(
        &self,
        download: impl Fn(&Store) -> Result<()>,
    ) -> Result<(Self, Store)> {
        self.claim_new_name(&download)?.confirm_name(&download)
    }

    /// Claims the name and runs `sync_store`, again if that finds the name unconfirmed. Updates `self`
    /// if the thread takes another name.
    pub fn sync_with_claim<T>(
        &mut self,
        download: impl Fn(&Store) -> Result<()>,
        mut sync_store: impl FnMut(&Store) -> Result<T>,
    ) -> Result<T> {
        let mut attempt_count = 0;
        loop {
            let store;
            (*self, store) = self.claim_store(&download)?;
            attempt_count += 1;
            match sync_store(&store) {
                Err(Error::Sync(SyncError::Invalid(Cause::UnconfirmedName)))
                    if attempt_count < MAX_CLAIM_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }

    fn reload_description(&self) -> Result<Self> {
        Ok(Self::load(&self.repository_directory, &self.key)?.unwrap_or_else(|| self.clone()))
    }

    fn confirm_name(self, download: impl Fn(&Store) -> Result<()>) -> Result<(Self, Store)> {
        let store = self.open_store()?;
        let Some(check) = store.get_pending_name_check()? else {
            return Ok((self, store));
        };
        let probe = self.create_probe_directory()?;
        let remote_store = self.open_store_at(&probe.get_store_directory())?;
        download(&remote_store)?;
        let _lock = Lease::acquire(&self.get_directory().join(CLAIM_LOCK_FILE_NAME))?;
        let mut thread = self.reload_description()?;
        let is_free = remote_store.get_counts()?.delta_count == 0;
        if thread == self && store.get_pending_name_check()?.is_some() {
            thread.resolve_restored_collision(remote_store)?;
        }
        if let Some(old_name) = thread.get_requested_name() {
            record_rename(&self.repository_directory, old_name, &thread)?;
        }
        let store = thread.open_store()?;
        if is_free && thread == self {
            return Ok((thread, store.with_free_name(check)));
        }
        store.confirm_name()?;
        Ok((thread, store))
    }

    fn create_probe_directory(&self) -> Result<ProbeDirectory> {
        let (parent, lock_path) = (
            self.get_directory(),
            self.get_directory().join(PROBE_LOCK_FILE_NAME),
        );
        let lock = open_lock_file(&lock_path)?;
        lock.lock_shared().add_context("lock", &lock_path)?;
        let directory = tempfile::Builder::new()
            .prefix(PROBE_PREFIX)
            .tempdir_in(&parent);
        Ok(ProbeDirectory {
            directory: directory.add_context("create a directory in", &parent)?,
            _lock: lock,
        })
    }

    /// Removes the downloads of interrupted claims, which no redaction reaches.
    pub(crate) fn remove_abandoned_probes(&self) -> Result<()> {
        let directory = self.get_directory();
        let names = list_names(&directory)?
            .into_iter()
            .filter(|name| name.starts_with(PROBE_PREFIX));
        let paths = Vec::from_iter(
            names
                .map(|name| directory.join(name))
                .filter(|path| path.is_dir()),
        );
        if !paths.is_empty()
            && let lock = open_lock_file(&directory.join(PROBE_LOCK_FILE_NAME))?
            && lock.try_lock().is_ok()
        {
            for path in paths {
                fs::remove_dir_all(&path).add_context("remove", &path)?;
            }
        }
        Ok(())
    }

    fn claim_new_name(&self, download: impl Fn(&Store) -> Result<()>) -> Result<Self> {
        let directory = self.get_directory();
        let marker = directory.join(UNCLAIMED_FILE_NAME);
        if !marker.exists() {
            return self.reload_description();
        }
        let probe = self.create_probe_directory()?;
        let open_probe = || self.open_store_at(&probe.get_store_directory());
        let mut remote_store = open_probe()?;
        if !remote_store.has_cluster()? {
            drop(remote_store);
            self.identify_cluster(&download)?;
            remote_store = open_probe()?;
        }
        let is_other_thread_deleted = match download(&remote_store) {
            // The refusal names the first actors of the deleted thread, which a copy of it shares.
            Err(Error::Sync(SyncError::NotFound(cause))) => {
                let (message, actors) = (
                    cause.to_string(),
                    self.open_store()?.list_unacknowledged_actors()?,
                );
                !actors
                    .iter()
                    .any(|(actor, _)| message.contains(&actor.to_string()))
            }
            result => result.map(|()| false)?,
        };
        let _lock = Lease::acquire(&directory.join(CLAIM_LOCK_FILE_NAME))?;
        let mut thread = self.reload_description()?;
        if !marker.exists() {
            return Ok(thread);
        }
        let counts = thread.open_store()?.get_counts()?;
        // A store that another program has uploaded is the deleted thread itself, and stays deleted.
        if is_other_thread_deleted && counts.unacknowledged_count == counts.delta_count {
            thread.select_free_name();
            thread.save_description()?;
            thread.open_store()?;
        } else if remote_store.get_counts()?.delta_count > 0 {
            thread.resolve_collision(remote_store)?;
            thread.open_store()?;
        }
        if let Some(old_name) = thread.get_requested_name() {
            record_rename(&self.repository_directory, old_name, &thread)?;
        }
        fs::remove_file(&marker).add_context("remove", &marker)?;
        Ok(thread)
    }

    /// Takes the repository's cluster from the threads that an earlier release has synced.
    fn identify_cluster(&self, download: impl Fn(&Store) -> Result<()>) -> Result<()> {
        let mut threads = Self::list_all(&self.repository_directory)?;
        threads.retain(Self::is_claimed);
        // A damaged thread must not keep a new one from syncing. Its own sync reports the damage.
        for store in threads.iter().filter_map(|thread| thread.open_store().ok()) {
            // A cluster may refuse a thread for other reasons, such as its deletion.
            if store.awaits_cluster_id()?
                && let Err(
                    error @ Error::Sync(
                        SyncError::Unavailable(_) | SyncError::Invalid(Cause::OtherCluster { .. }),
                    ),
                ) = download(&store)
            {
                return Err(error);
            }
            store.share_cluster()?;
        }
        Ok(())
    }
}
