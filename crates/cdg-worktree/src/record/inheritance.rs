//! Keeps the changes that a directory has received protected in its later threads.
//!
//! An editor's buffer outlives `cdg init`, whereas the new thread imports the files without their
//! history. So that thread lists, for each path, the earlier threads that have received a change of it.
//! The gate reads those histories from their own stores, which redactions reach, until they are pruned.
//! That waits until git's `HEAD` has each of those files.
//!
//! The gate also decides the first scan. A file that equals the previous thread's published version
//! undoes nothing there, because the gate of that thread has already accepted it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cdg_client::{Batch, Replica, Store};
use cdg_delta::FileId;
use cdg_gate::Segment;
use serde::{Deserialize, Serialize};

use super::provenance::Provenance;
use super::state::{Inheritance, RecorderState};
use super::{Recorder, read_content};
use crate::diff::read_segments;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;

/// A path at which an earlier thread has a received change.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EarlierFile {
    thread_key: String,
    path: String,
}

/// By the path in the next thread.
pub type EarlierFiles = BTreeMap<String, BTreeSet<EarlierFile>>;

fn format_key(layout: &Layout, path: &str) -> String {
    format!("inherited/{}/{path}", layout.get_id())
}

/// Returns the state of the directory of `layout` in the thread with `key`, unless that has been pruned.
fn find_earlier_layout(layout: &Layout, key: &str) -> Result<Option<Layout>> {
    let earlier =
        (layout.directory).load_layout(&layout.get_thread_directory().with_file_name(key))?;
    Ok(earlier.filter(|earlier| Store::exists(&earlier.get_store_directory())))
}

impl Recorder<'_> {
    /// Lists the files of this thread, and of the earlier ones, that the next thread must protect.
    pub fn list_earlier_files(&mut self) -> Result<EarlierFiles> {
        let (layout, mut files) = (self.capture.get_layout(), EarlierFiles::new());
        let (prefix, mut new_paths) = (format_key(layout, ""), BTreeMap::new());
        if let Inheritance::Active(version) = &self.state.inheritance {
            let diffs =
                (self.replica.get_document()).list_changed_files(version, &self.state.base)?;
            let renames = diffs.into_iter().filter_map(|diff| diff.old.zip(diff.new));
            new_paths.extend(renames.map(|(old, new)| (old.path, new.path)));
        }
        for (key, value) in self.replica.get_store().list_metadata(&prefix)? {
            let (path, earlier) = (&key[prefix.len()..], decode_json::<Vec<_>>(&value, &key)?);
            for path in new_paths
                .get(path)
                .map(|new| &**new)
                .into_iter()
                .chain([path])
            {
                (files.entry(path.to_owned()).or_default()).extend(earlier.iter().cloned());
            }
        }
        for path in self.list_received_paths()? {
            files
                .entry(path.to_string())
                .or_default()
                .insert(EarlierFile {
                    thread_key: layout.get_local_thread().get_key().to_owned(),
                    path: path.to_string(),
                });
        }
        Ok(files)
    }

    /// Returns whether the thread with `key` protects a file of this one that git's `HEAD` lacks.
    pub fn has_uncommitted_inheritance(&mut self, key: &str) -> Result<bool> {
        let mut files = self.list_earlier_files()?;
        files.retain(|_, earlier| earlier.iter().any(|file| file.thread_key == key));
        let Some(repository) = self.capture.get_checkout().filter(|_| !files.is_empty()) else {
            return Ok(false);
        };
        let Some(commit) = repository.resolve_commit("HEAD")? else {
            return Ok(true);
        };
        let mut committed = repository.read_paths(&commit, &files.keys().cloned().collect())?;
        for path in files.keys() {
            let recorded =
                read_content(self.replica.get_document(), self.state.get_base(path), path)?;
            if recorded != committed.remove(path).flatten() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Protects `files`, which the thread with the layout `previous` has listed.
    pub fn inherit_protection(&mut self, previous: &Layout, mut files: EarlierFiles) -> Result<()> {
        let (layout, store) = (self.capture.get_layout(), self.replica.get_store());
        let keys = files.values().flatten().map(|file| file.thread_key.clone());
        let mut stored_keys = BTreeSet::new();
        for key in BTreeSet::from_iter(keys) {
            if key != layout.get_local_thread().get_key()
                && find_earlier_layout(layout, &key)?.is_some()
            {
                stored_keys.insert(key);
            }
        }
        files.retain(|_, earlier| {
            earlier.retain(|file| stored_keys.contains(&file.thread_key));
            !earlier.is_empty()
        });
        if files.is_empty() && self.state.inheritance == Inheritance::None {
            return Ok(());
        }
        let old_entries = store.list_metadata(&format_key(layout, ""))?.into_iter();
        let mut entries = BTreeMap::from_iter(old_entries.map(|(key, _)| (key, None)));
        for (path, earlier) in files {
            entries.insert(format_key(layout, &path), Some(encode_json(&earlier)));
        }
        let mut batch = Batch::default();
        batch.metadata.extend(entries);
        self.state.inheritance = Inheritance::Pending;
        self.state.previous_thread_key = Some(previous.get_local_thread().get_key().to_owned());
        self.state.add_to_batch(layout, &mut batch);
        store.commit_unsynced(batch)?;
        Ok(())
    }

    /// Call this after a complete scan has been recorded.
    pub fn activate_inheritance(&mut self) -> Result<()> {
        if self.state.inheritance == Inheritance::Pending {
            self.update_state(|state| {
                state.inheritance = Inheritance::Active(state.base.clone());
                state.previous_thread_key = None;
            })?;
        }
        Ok(())
    }

    /// Lists the earlier files at the paths of `update`, and at the path at which `file` entered this thread.
    pub(super) fn select_earlier_files(
        &mut self,
        update: &FileUpdate,
        file: Option<FileId>,
    ) -> Result<BTreeSet<EarlierFile>> {
        let mut files = BTreeSet::new();
        let version = match &self.state.inheritance {
            Inheritance::Active(version) => version,
            Inheritance::Pending if self.state.previous_thread_key.is_some() => &self.state.base,
            // Without `previous_thread_key`, published changes cannot be distinguished from new ones.
            Inheritance::Pending | Inheritance::None => return Ok(files),
        };
        let first_entry = file.map(|file| self.replica.get_document().find_entry(version, file));
        let first_entry = first_entry.transpose()?.flatten();
        let first_path = first_entry.as_ref().map(|entry| &*entry.path);
        for path in BTreeSet::from_iter(update.list_paths().chain(first_path)) {
            let key = format_key(self.capture.get_layout(), path);
            if let Some(value) = self.replica.get_store().get_metadata(&key)? {
                files.append(&mut decode_json(&value, key)?);
            }
        }
        Ok(files)
    }
}

/// What the earlier threads have received in one file.
#[derive(Default)]
pub struct InheritedChanges {
    /// The segments of the text in each thread.
    pub histories: Vec<Vec<Segment>>,
    pub has_content: bool,
    pub has_removal: bool,
}

/// An earlier thread, as the directory has left it.
struct EarlierThread {
    replica: Replica,
    state: RecorderState,
    provenance: Provenance,
}

impl EarlierThread {
    fn open(layout: &Layout, key: &str) -> Result<Option<Self>> {
        let Some(layout) = &find_earlier_layout(layout, key)? else {
            return Ok(None);
        };
        let store = Store::open_existing(&layout.get_store_directory())?;
        let state = RecorderState::load(&store, layout)?;
        if !state.has_joined() {
            // The thread was pruned, and has been downloaded again.
            return Ok(None);
        }
        let mut replica = Replica::from_store(store, "")?;
        Ok(Some(Self {
            provenance: Provenance::load(replica.get_document(), layout, &state, &state.base)?,
            replica,
            state,
        }))
    }

    fn add_changes(&mut self, path: &str, changes: &mut InheritedChanges) -> Result<()> {
        let (document, base) = (self.replica.get_document(), self.state.get_base(path));
        let Some(entry) = document.find_file(base, path)? else {
            // The path is listed, so a received change has vacated it.
            changes.has_removal = true;
            return Ok(());
        };
        let writes = document.list_file_writes(base, entry.file)?;
        changes.has_content |= self.provenance.has_received_content(&writes)?;
        if entry.blob.or(entry.imported_blob).is_none() {
            let is_received = |delta| self.provenance.is_received_splice(delta);
            (changes.histories).push(read_segments(document, base, path, is_received)?);
        }
        Ok(())
    }
}

/// Opens each earlier thread once, by its key.
#[derive(Default)]
pub struct EarlierThreads(BTreeMap<String, Option<EarlierThread>>);

impl EarlierThreads {
    fn open_thread(&mut self, layout: &Layout, key: &str) -> Result<Option<&mut EarlierThread>> {
        let thread = match self.0.entry(key.to_owned()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(EarlierThread::open(layout, key)?),
        };
        Ok(thread.as_mut())
    }

    /// Returns whether the thread with `key` has published each of `files`. `None` is an absent file.
    pub fn has_published_files<'a>(
        &mut self,
        layout: &Layout,
        key: &str,
        files: impl Iterator<Item = (&'a str, Option<&'a FileContent>)>,
    ) -> Result<bool> {
        let Some(EarlierThread { replica, state, .. }) = self.open_thread(layout, key)? else {
            return Ok(false);
        };
        for (path, content) in files {
            if read_content(replica.get_document(), state.get_base(path), path)?.as_ref() != content
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn read_changes(
        &mut self,
        layout: &Layout,
        files: &BTreeSet<EarlierFile>,
    ) -> Result<InheritedChanges> {
        let mut changes = InheritedChanges::default();
        for EarlierFile { thread_key, path } in files {
            if let Some(thread) = self.open_thread(layout, thread_key)? {
                thread.add_changes(path, &mut changes)?;
            }
        }
        Ok(changes)
    }
}
