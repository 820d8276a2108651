//! The threads that a repository has on disk.
//!
//! ```text
//! host.json       the outcome of the last sync of any thread
//! blobs/          the blobs of the threads of one project
//! blobs.json      the name of that project
//! blobs-HASH/     those of each other project, because a blob's redaction belongs to its project
//! pruned/HASH     the name of a pruned thread, which no new thread may take
//! stores/KEY/
//!   thread.json   its name
//!   unclaimed     exists from `cdg init` until the host has confirmed that the name is free
//!   inherited     exists if it may have started with another thread's edits
//!   deleted       exists if the host has answered its last sync that it was deleted
//!   timeline.json the cluster's timeline at its last sync
//!   store/
//! ```

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use cdg_client::sync::{SyncError, SyncReport};
use cdg_client::{Document, Replica, Store};
use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::{BlobId, Operation};
use cdg_graph::DeltaId;
use cdg_wire::timeline::{find_timeline, is_superseded};
use serde::{Deserialize, Serialize};

use crate::error::{Error, IoContext, Result};
use crate::json::{read_json_file, write_json_file};
use crate::locks::Lease;
use crate::record::{find_first_import, list_git_changes};
use crate::state_files::{create_private_directory, generate_id, list_names};

const BLOB_DIRECTORY_NAME: &str = "blobs";
const BLOB_PROJECT_FILE_NAME: &str = "blobs.json";
const DESCRIPTION_FILE_NAME: &str = "thread.json";
const HOST_FILE_NAME: &str = "host.json";
const TIMELINE_FILE_NAME: &str = "timeline.json";
const UNKNOWN_TIMELINE: u64 = u64::MAX;
const DELETED_FILE_NAME: &str = "deleted";
const INHERITED_FILE_NAME: &str = "inherited";
pub(crate) const UNCLAIMED_FILE_NAME: &str = "unclaimed";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Description {
    name: String,
    /// The name that `cdg init` was given, if an unrelated thread had it.
    requested_name: Option<String>,
    /// Another directory started a thread of this name, at the same commit, and reached the host first.
    is_second_start: bool,
}

#[derive(Clone, PartialEq)]
pub struct LocalThread {
    pub(crate) repository_directory: PathBuf,
    pub(crate) key: String,
    description: Description,
    /// The location of a read-only store of format 1.
    pub(crate) old_store_directory: Option<PathBuf>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HostStatus {
    /// It changes when the cluster is restored, and may have lost acknowledged deltas.
    timeline: u64,
    /// Why the host refused the token.
    pub refusal: Option<String>,
}

impl HostStatus {
    pub fn load(repository_directory: &Path) -> Result<Self> {
        Ok(read_json_file(&repository_directory.join(HOST_FILE_NAME))?.unwrap_or_default())
    }
}

/// A thread of which the host may lack deltas: some are unacknowledged, its store cannot be read, or
/// the cluster has been restored since its last sync.
pub struct UnsyncedThread {
    pub thread: LocalThread,
    pub unacknowledged_count: u64,
}

/// Lists the names of the blob stores in `repository_directory`.
pub(crate) fn list_blob_directories(repository_directory: &Path) -> Result<Vec<String>> {
    let mut names = list_names(repository_directory)?;
    names.retain(|name| {
        name.split('-').next() == Some(BLOB_DIRECTORY_NAME)
            && Store::exists(&repository_directory.join(name))
    });
    Ok(names)
}

impl LocalThread {
    pub(crate) fn load(repository_directory: &Path, key: &str) -> Result<Option<Self>> {
        Self::load_from(
            &Self::format_directory(repository_directory, key),
            repository_directory,
            key,
        )
    }

    /// Reads the description in `directory`.
    pub(crate) fn load_from(
        directory: &Path,
        repository_directory: &Path,
        key: &str,
    ) -> Result<Option<Self>> {
        let path = directory.join(DESCRIPTION_FILE_NAME);
        Ok(read_json_file(&path)?.map(|description| Self {
            repository_directory: repository_directory.to_owned(),
            key: key.to_owned(),
            description,
            old_store_directory: None,
        }))
    }

    pub(crate) fn list_all(repository_directory: &Path) -> Result<Vec<Self>> {
        let keys = list_names(&repository_directory.join("stores"))?;
        keys.iter()
            .filter_map(|key| Self::load(repository_directory, key).transpose())
            .collect()
    }

    pub(crate) fn find(repository_directory: &Path, name: &str) -> Result<Option<Self>> {
        Ok(Self::list_all(repository_directory)?
            .into_iter()
            .find(|thread| thread.get_name() == name))
    }

    pub(crate) fn find_by_store_directory(directory: &Path) -> Result<Option<Self>> {
        let directory = directory.canonicalize().add_context("resolve", directory)?;
        let key = directory
            .parent()
            .and_then(|parent| parent.file_name()?.to_str());
        match key.zip(directory.ancestors().nth(3)) {
            Some((key, root)) if Self::new(root, key, "").get_store_directory() == directory => {
                Self::load(root, key)
            }
            _ => Ok(None),
        }
    }

    pub fn list_unsynced(repository_directory: &Path) -> Result<Vec<UnsyncedThread>> {
        let (timeline, mut unsynced) =
            (HostStatus::load(repository_directory)?.timeline, Vec::new());
        for thread in Self::list_all(repository_directory)? {
            let counts = thread
                .open_store()
                .and_then(|store| Ok(store.get_counts()?));
            let unacknowledged_count = counts
                .as_ref()
                .map_or(0, |counts| counts.unacknowledged_count);
            let may_be_lost = thread.read_timeline()? != timeline && !thread.is_deleted();
            if counts.is_err() || unacknowledged_count > 0 || may_be_lost {
                unsynced.push(UnsyncedThread {
                    thread,
                    unacknowledged_count,
                });
            }
        }
        Ok(unsynced)
    }

    /// Call this before adopting another cluster. Each thread then counts as unsynced until its next sync.
    pub fn mark_all_unsynced(repository_directory: &Path) -> Result<()> {
        Self::list_all(repository_directory)?
            .iter()
            .try_for_each(|thread| {
                write_json_file(
                    &thread.get_directory().join(TIMELINE_FILE_NAME),
                    &UNKNOWN_TIMELINE,
                )
            })
    }

    fn read_timeline(&self) -> Result<u64> {
        Ok(read_json_file(&self.get_directory().join(TIMELINE_FILE_NAME))?.unwrap_or_default())
    }

    /// Returns whether `store`, which is this thread's, may have something that the cluster never had. An
    /// acknowledgement by another cluster, or from before a restore, proves nothing about this one.
    pub fn has_unconfirmed_data(&self, store: &Store) -> Result<bool> {
        Ok(store.has_unconfirmed_data()?
            || self.read_timeline()? != HostStatus::load(&self.repository_directory)?.timeline)
    }

    /// Claims the name, runs `sync_store` and notes its outcome. Returns the thread with its final name.
    pub fn sync(
        &self,
        sync_store: impl Fn(&Store) -> Result<SyncReport>,
    ) -> (Self, Result<SyncReport>) {
        let mut thread = self.clone();
        let result = thread.sync_with_claim(|store| sync_store(store).map(drop), &sync_store);
        let noted = match &result {
            Ok(report) => thread.note_sync(Ok(report)),
            Err(Error::Sync(error)) => thread.note_sync(Err(error)),
            Err(_) => Ok(()),
        };
        (thread, result.and_then(|report| noted.and(Ok(report))))
    }

    pub(crate) fn note_sync(&self, result: Result<&SyncReport, &SyncError>) -> Result<()> {
        let old_status = HostStatus::load(&self.repository_directory)?;
        let status = match result {
            Ok(report) => HostStatus {
                timeline: report.timeline,
                refusal: None,
            },
            Err(error @ SyncError::Unauthorized { .. }) => HostStatus {
                refusal: Some(error.to_string()),
                ..old_status
            },
            // A refusal can show a restore, but never confirms the thread's own timeline.
            Err(SyncError::NotFound(cause)) => {
                let own_timeline = self.read_timeline()?;
                let timeline = find_timeline(&cause.to_string()).filter(|&timeline| {
                    timeline != own_timeline && !is_superseded(timeline, old_status.timeline)
                });
                HostStatus {
                    timeline: timeline.unwrap_or(old_status.timeline),
                    refusal: old_status.refusal.clone(),
                }
            }
            Err(_) => return Ok(()),
        };
        if status != old_status {
            write_json_file(&self.repository_directory.join(HOST_FILE_NAME), &status)?;
        }
        // The marker allows pruning, so it follows the timeline.
        if let Ok(_) | Err(SyncError::NotFound(_)) = result {
            self.set_marker(DELETED_FILE_NAME, result.is_err())?;
        }
        if result.is_ok() && self.read_timeline()? != status.timeline {
            write_json_file(
                &self.get_directory().join(TIMELINE_FILE_NAME),
                &status.timeline,
            )?;
        }
        Ok(())
    }

    /// Creates or removes the empty file `name` in the thread's directory.
    fn set_marker(&self, name: &str, is_present: bool) -> Result<()> {
        let path = self.get_directory().join(name);
        match (is_present, path.try_exists().add_context("inspect", &path)?) {
            (true, false) => File::create(&path).map(drop).add_context("create", &path),
            (false, true) => match fs::remove_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result.add_context("remove", &path),
            },
            _ => Ok(()),
        }
    }

    /// Returns whether the host has answered the last sync that the thread was deleted.
    pub fn is_deleted(&self) -> bool {
        self.get_directory().join(DELETED_FILE_NAME).exists()
    }

    /// A thread that starts with another thread's edits never joins the host's thread of its name, whose
    /// edits may be earlier states of those.
    pub(crate) fn set_inherited(&self, has_inherited_edits: bool) -> Result<()> {
        self.set_marker(INHERITED_FILE_NAME, has_inherited_edits)
    }

    pub(crate) fn read_first_commit(&self) -> Result<Option<String>> {
        let mut replica = Replica::from_store(self.open_store()?, "")?;
        let head = replica.get_head()?;
        Ok(find_first_import(replica.get_document(), &head)?.map(|(_, commit)| commit))
    }

    pub(crate) fn new(repository_directory: &Path, key: &str, name: &str) -> Self {
        Self {
            repository_directory: repository_directory.to_owned(),
            key: key.to_owned(),
            description: Description {
                name: name.to_owned(),
                ..Description::default()
            },
            old_store_directory: None,
        }
    }

    /// Registers a thread that the host already has.
    pub(crate) fn create(repository_directory: &Path, key: &str, name: &str) -> Result<Self> {
        let thread = Self::new(repository_directory, key, name);
        create_private_directory(&thread.get_directory())?;
        thread.save_description()?;
        Ok(thread)
    }

    /// Registers a new thread, under a free name if this repository has or had one called `name`.
    pub(crate) fn start(repository_directory: &Path, name: &str) -> Result<Self> {
        let mut thread = Self::new(repository_directory, &generate_id(), name);
        if Self::find(repository_directory, name)?.is_some() || thread.is_name_pruned(name) {
            thread.select_free_name();
        }
        create_private_directory(&thread.get_directory())?;
        thread.set_marker(UNCLAIMED_FILE_NAME, true)?;
        thread.save_description()?;
        Ok(thread)
    }

    /// Call this before pruning. A new thread of this name and commit would count as a concurrent
    /// start, and merge the earlier edits into the files that have replaced them.
    pub(crate) fn reserve_name(&self) -> Result<()> {
        let name = self.get_name();
        write_json_file(&self.get_reservation_path(name), &name)
    }

    /// Returns whether this thread's repository has pruned a thread called `name`.
    pub fn is_name_pruned(&self, name: &str) -> bool {
        self.get_reservation_path(name).exists()
    }

    fn get_reservation_path(&self, name: &str) -> PathBuf {
        let hash = BlobId::compute(name.as_bytes()).to_string();
        self.repository_directory.join(format!("pruned/{hash:.32}"))
    }

    pub(crate) fn select_free_name(&mut self) {
        self.set_name_suffix(&self.key.clone());
    }

    fn set_name_suffix(&mut self, suffix: &str) {
        let Description {
            name,
            requested_name,
            ..
        } = &mut self.description;
        *name = format!("{}-{suffix:.8}", requested_name.get_or_insert(name.clone()));
    }

    pub(crate) fn save_description(&self) -> Result<()> {
        self.save_description_in(&self.get_directory())
    }

    pub(crate) fn save_description_in(&self, directory: &Path) -> Result<()> {
        write_json_file(&directory.join(DESCRIPTION_FILE_NAME), &self.description)
    }

    pub(crate) fn format_directory(repository_directory: &Path, key: &str) -> PathBuf {
        repository_directory.join("stores").join(key)
    }

    pub(crate) fn get_directory(&self) -> PathBuf {
        Self::format_directory(&self.repository_directory, &self.key)
    }

    pub(crate) fn get_key(&self) -> &str {
        &self.key
    }

    pub fn get_name(&self) -> &str {
        &self.description.name
    }

    /// Returns the name that `cdg init` was given, if the thread had to take another.
    pub fn get_requested_name(&self) -> Option<&str> {
        self.description.requested_name.as_deref()
    }

    /// Returns whether the host has confirmed that the name belongs to this thread.
    pub fn is_claimed(&self) -> bool {
        !self.get_directory().join(UNCLAIMED_FILE_NAME).exists()
    }

    pub(crate) fn is_second_start(&self) -> bool {
        self.description.is_second_start
    }

    pub fn get_store_directory(&self) -> PathBuf {
        (self.old_store_directory.clone()).unwrap_or_else(|| self.get_directory().join("store"))
    }

    /// Opens the store, or creates it if it is missing.
    pub fn open_store(&self) -> Result<Store> {
        if let Some(directory) = &self.old_store_directory {
            return Ok(Store::open_existing(directory)?);
        }
        // A read-only repository must still open, and the next open tries again.
        crate::blob_collection::discarded::remove_discarded_directories(&self.repository_directory)
            .ok();
        self.remove_abandoned_probes().ok();
        let directory = self.get_store_directory();
        if self.get_requested_name().is_some() && Store::exists(&directory) {
            let store = Store::open_existing(&directory)?;
            if store.get_thread() != self.get_name() {
                return Ok(store.rename_thread(self.get_name())?.with_name_check());
            }
        }
        Ok(self.open_store_at(&directory)?.with_name_check())
    }

    pub(crate) fn open_store_at(&self, directory: &Path) -> Result<Store> {
        let is_first_project = (self.find_blob_project(directory)?)
            .is_none_or(|project| project == self.get_project());
        let name = match is_first_project {
            true => BLOB_DIRECTORY_NAME.to_owned(),
            false => {
                let hash = BlobId::compute(self.get_project().as_bytes()).to_string();
                format!("{BLOB_DIRECTORY_NAME}-{hash:.32}")
            }
        };
        let blob_directory = self.repository_directory.join(&name);
        let store = Store::open_with_shared_blobs(directory, self.get_name(), &blob_directory)?;
        if !store.has_cluster()? && !store.is_read_only() {
            for other_name in list_blob_directories(&self.repository_directory)? {
                if other_name != name {
                    store.inherit_cluster(&self.repository_directory.join(other_name))?;
                }
            }
        }
        Ok(store)
    }

    fn get_project(&self) -> &str {
        let name = self.get_name();
        name.split_once('/').map_or(name, |(project, _)| project)
    }

    /// Returns the project that uses `blobs/`, and chooses it before `store_directory` is created.
    /// It is empty if an earlier release has shared that directory between projects.
    fn find_blob_project(&self, store_directory: &Path) -> Result<Option<String>> {
        let path = self.repository_directory.join(BLOB_PROJECT_FILE_NAME);
        if !path.exists() && !Store::exists(store_directory) {
            let _lock = Lease::acquire(&path.with_extension("lock"))?;
            let mut threads = Self::list_all(&self.repository_directory)?;
            threads.retain(|thread| Store::exists(&thread.get_store_directory()));
            let project = threads.first().unwrap_or(self).get_project();
            let is_shared = threads.iter().any(|thread| thread.get_project() != project);
            if !path.exists() {
                write_json_file(&path, &if is_shared { "" } else { project })?;
            }
        }
        read_json_file(&path)
    }

    /// Takes another name if `remote_store` has deltas, but none of this thread's. All replicas of the thread
    /// choose the same one.
    pub(crate) fn resolve_restored_collision(&mut self, remote_store: Store) -> Result<()> {
        let (mut local, mut remote) = (
            Replica::from_store(self.open_store()?, "")?,
            Replica::from_store(remote_store, "")?,
        );
        let (local, remote) = (local.get_document(), remote.get_document());
        let local_head = local.get_head(MAIN_BRANCH)?;
        let is_related = (local.get_graph().list_actors())
            .any(|(actor, _)| remote.get_graph().get_actor_length(actor) > 0);
        if is_related || remote.get_graph().get_frontier().is_empty() {
            return Ok(());
        }
        let suffix = match find_first_import(local, &local_head)? {
            Some((_, commit)) => Some(commit),
            None => find_first_content(local, &local_head)?.map(|delta| delta.actor.to_string()),
        };
        suffix.map_or(Ok(()), |suffix| {
            self.set_name_suffix(&suffix);
            self.save_description()
        })
    }

    pub(crate) fn resolve_collision(&mut self, remote_store: Store) -> Result<()> {
        let (mut local, mut remote) = (
            Replica::from_store(self.open_store()?, "")?,
            Replica::from_store(remote_store, "")?,
        );
        let (local, remote) = (local.get_document(), remote.get_document());
        let (local_head, remote_head) =
            (local.get_head(MAIN_BRANCH)?, remote.get_head(MAIN_BRANCH)?);
        let first_run = local
            .list_history(&local_head, HistoryFilter::All)?
            .first()
            .copied();
        if first_run.is_none_or(|delta| remote.get_graph().contains(delta)) {
            // Another program has uploaded this store.
            return Ok(());
        }
        let imports =
            find_first_import(local, &local_head)?.zip(find_first_import(remote, &remote_head)?);
        // Only the owner of a branch may record git's changes in it.
        if imports.is_some_and(|(local, remote)| local.1 == remote.1)
            && list_git_changes(local, &local_head)?.is_empty()
            && !self.get_directory().join(INHERITED_FILE_NAME).exists()
        {
            self.description.is_second_start = true;
        } else {
            self.select_free_name();
        }
        self.save_description()
    }
}

/// Returns the first creation of a file, or else the first delta. A later redaction or message can be
/// that first delta, so replicas agree on it less often.
fn find_first_content(document: &mut Document, version: &[DeltaId]) -> Result<Option<DeltaId>> {
    let history = document.list_history(version, HistoryFilter::All)?;
    for &delta in &history {
        if let Operation::CreateFile { .. } = document.get_run_structure(delta)?.operation {
            return Ok(Some(delta));
        }
    }
    Ok(history.first().copied())
}
