//! The visible files at one version.
//!
//! Moving to another version recomputes only the files that the deltas in between change. An
//! import supplies the initial value of a file's registers instead of writing them, so that a
//! concurrent import of the same commit cannot undo a rename or a removal.

mod paths;

use std::sync::Arc;

use cdg_delta::{BlobId, FileId, FileMode, ManifestEntry, decode_manifest_part};
use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Serialize, Serializer};

use self::paths::PathTable;
pub(crate) use self::paths::list_parent_directories;
use crate::cache::Loader;
use crate::index::{ImportRecord, Index};
use crate::{Error, Result, Source};
pub use paths::MAX_NAME_BYTES;

/// Estimates how many runs lie between two versions.
const TYPICAL_RUN_LENGTH: u32 = 64;
/// Recomputing a file's state takes as long as finding the files of this many runs.
const RUNS_PER_STATE_UPDATE: usize = 16;

/// A visible file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileEntry {
    #[serde(serialize_with = "serialize_file_id")]
    pub file: FileId,
    pub path: Arc<str>,
    /// The path that the file has lost to another one, if `path` has the suffix of a collision.
    #[serde(skip)]
    pub claimed_path: Option<Arc<str>>,
    pub mode: FileMode,
    /// The content of a binary file, or `None` for a text file.
    #[serde(serialize_with = "serialize_blob_id")]
    pub blob: Option<BlobId>,
    /// The imported blob that the text equals, if no known splice on any branch has changed it.
    #[serde(skip)]
    pub imported_blob: Option<BlobId>,
}

fn serialize_file_id<S: Serializer>(file: &FileId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(file)
}

fn serialize_blob_id<S: Serializer>(
    blob: &Option<BlobId>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    blob.map(|blob| blob.to_string()).serialize(serializer)
}

/// The imported text that a file starts with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct BaseText {
    pub blob: BlobId,
    pub scalar_count: u32,
}

#[derive(Clone)]
pub(crate) struct FileState {
    pub entry: FileEntry,
    /// The delta that chose the path.
    pub path_write: DeltaId,
    pub base: Option<BaseText>,
    /// The lowest import in the version that lists the file.
    pub import: Option<DeltaId>,
}

#[derive(Default)]
pub(crate) struct Tree {
    clock: Clock,
    /// The imports with a manifest that the version contains, sorted.
    imports: Vec<DeltaId>,
    imported_files: FxHashMap<FileId, (DeltaId, ManifestEntry)>,
    /// The visible files. Here `entry.path` is the claimed path; accessors return the assigned one.
    states: FxHashMap<FileId, Box<FileState>>,
    pub paths: PathTable,
    /// The files whose states a transaction has overridden.
    overridden_files: Vec<FileId>,
}

impl Tree {
    /// Moves to the version `clock` and discards overrides. An error changes nothing.
    pub fn move_to(
        &mut self,
        clock: Clock,
        index: &Index,
        loader: &mut Loader<impl Source>,
    ) -> Result<()> {
        if clock != self.clock {
            let is_included = |import: &&ImportRecord| {
                !import.manifest.is_empty() && index.graph.includes(clock, import.id)
            };
            let mut imports: Vec<_> = index.imports.iter().filter(is_included).collect();
            imports.sort_unstable_by_key(|import| import.id);
            if self.clock == Clock::default()
                || !imports.iter().map(|import| &import.id).eq(&self.imports)
            {
                *self = Self::build(clock, &imports, index, loader)?;
                return Ok(());
            }
            let previous_clock = std::mem::replace(&mut self.clock, clock);
            let mut run_count = 0;
            index
                .graph
                .diff_clocks(previous_clock, clock, |_, from_count, to_count| {
                    run_count += 1 + (from_count.abs_diff(to_count) / TYPICAL_RUN_LENGTH) as usize;
                });
            let records = index.files.list_records();
            if run_count > RUNS_PER_STATE_UPDATE * records.len() {
                records
                    .iter()
                    .for_each(|record| self.update_state(record.id, index));
            } else {
                let changed_files = index.diff_files(previous_clock, clock);
                for &file in changed_files[0].union(&changed_files[1]) {
                    self.update_state(index.files[file].id, index);
                }
            }
        }
        while let Some(file) = self.overridden_files.pop() {
            self.update_state(file, index);
        }
        Ok(())
    }

    fn build(
        clock: Clock,
        imports: &[&ImportRecord],
        index: &Index,
        loader: &mut Loader<impl Source>,
    ) -> Result<Self> {
        let mut tree = Self {
            clock,
            ..Self::default()
        };
        let mut files: Vec<_> = index
            .files
            .list_records()
            .iter()
            .map(|record| record.id)
            .collect();
        let mut visited_parts = FxHashSet::default();
        for import in imports {
            tree.imports.push(import.id);
            for &part in import
                .manifest
                .iter()
                .filter(|&&part| visited_parts.insert(part))
            {
                // A malformed part is malformed on every replica, so all agree that it is empty.
                let bytes = loader.read_blob(index, part)?.unwrap_or_default();
                for entry in decode_manifest_part(&bytes).unwrap_or_default() {
                    let file = FileId::derive(&entry.path, entry.blob);
                    tree.imported_files
                        .entry(file)
                        .or_insert((import.id, entry));
                    files.push(file);
                }
            }
        }
        tree.states.reserve(files.len());
        tree.paths.reserve(files.len());
        for file in files {
            tree.update_state(file, index);
        }
        Ok(tree)
    }

    fn update_state(&mut self, file: FileId, index: &Index) {
        let is_removed = index
            .files
            .find_record(file)
            .is_some_and(|record| index.is_removed(record, self.clock));
        let state = if is_removed {
            None
        } else {
            self.compute_state(file, index)
        };
        self.replace_state(file, state);
    }

    /// Returns the state of `file` with its claimed path, ignoring removals.
    pub fn compute_state(&self, file: FileId, index: &Index) -> Option<FileState> {
        let record = index.files.find_record(file);
        let path = record.and_then(|record| record.path.get_winner(&index.graph, self.clock));
        let mode = record.and_then(|record| record.mode.get_winner(&index.graph, self.clock));
        let blob = record.and_then(|record| record.blob.get_winner(&index.graph, self.clock));
        let imported = match file {
            FileId::Imported(_) => Some(self.imported_files.get(&file)?),
            FileId::Created(creation) if index.graph.includes(self.clock, creation) => None,
            FileId::Created(_) => return None,
        };
        let (path_write, path) = path
            .cloned()
            .or_else(|| imported.map(|(import, entry)| (*import, entry.path.clone())))?;
        let (import, initial) = imported.map(|(import, entry)| (*import, entry)).unzip();
        let base = initial.and_then(|entry| {
            Some(BaseText {
                blob: entry.blob,
                scalar_count: entry.scalar_count?,
            })
        });
        let initial_blob = initial.filter(|_| base.is_none()).map(|entry| entry.blob);
        let blob = blob.map_or(initial_blob, |(_, blob)| *blob);
        let is_unedited =
            blob.is_none() && record.is_none_or(|record| record.splice_runs.is_empty());
        let entry = FileEntry {
            file,
            path,
            claimed_path: None,
            mode: mode
                .map(|(_, mode)| *mode)
                .or(initial.map(|entry| entry.mode))?,
            blob,
            imported_blob: base
                .map(|base| base.blob)
                .filter(|blob| is_unedited && !index.redactions.blobs.contains(blob)),
        };
        Some(FileState {
            entry,
            path_write,
            base,
            import,
        })
    }

    fn replace_state(&mut self, file: FileId, state: Option<FileState>) {
        let old_path = self.states.get(&file).map(|state| &state.entry.path);
        let new_path = state.as_ref().map(|state| &state.entry.path);
        if old_path != new_path {
            if let Some(path) = old_path {
                self.paths.remove_claim(path, file);
            }
            if let Some(path) = new_path {
                self.paths.add_claim(path, file);
            }
        }
        match state {
            Some(state) => self.states.insert(file, Box::new(state)),
            None => self.states.remove(&file),
        };
    }

    /// Replaces the state of `file`, with its claimed path, until the next [`Self::move_to`].
    pub fn override_state(&mut self, file: FileId, state: Option<FileState>) {
        self.overridden_files.push(file);
        self.replace_state(file, state);
    }

    pub fn list_imports(&self) -> &[DeltaId] {
        &self.imports
    }

    /// Returns the state of `file` with its claimed path, if it is visible.
    pub fn find_claim(&self, file: FileId) -> Option<&FileState> {
        self.states.get(&file).map(|state| &**state)
    }

    /// Lists the states of the visible files with their claimed paths, in no particular order.
    pub fn list_claims(&self) -> impl Iterator<Item = &FileState> {
        self.states.values().map(|state| &**state)
    }

    /// Returns the state of `file`, if it is visible.
    pub fn find_state(&self, file: FileId) -> Option<FileState> {
        let mut state = self.find_claim(file)?.clone();
        let path = self.paths.assign_path(&state.entry.path, file);
        if path != state.entry.path {
            state.entry.claimed_path = Some(std::mem::replace(&mut state.entry.path, path));
        }
        Some(state)
    }

    /// Returns the states of the visible ones of `files`, sorted by path and without repeats.
    pub fn select_states(&self, files: impl Iterator<Item = FileId>) -> Vec<FileState> {
        let mut states = Vec::with_capacity(files.size_hint().0);
        states.extend(files.filter_map(|file| self.find_state(file)));
        states.sort_by_cached_key(|state| state.entry.path.clone());
        states.dedup_by_key(|state| state.entry.file);
        states
    }

    /// Returns the states of all visible files, sorted by path.
    pub fn list_states(&self) -> Vec<FileState> {
        self.select_states(self.states.keys().copied())
    }

    pub fn get_file(&self, path: &str) -> Result<FileState> {
        let state = self
            .paths
            .find_file(path)
            .and_then(|file| self.find_state(file));
        state.ok_or_else(|| Error::FileNotFound(path.to_owned()))
    }

    pub fn get_text_file(&self, path: &str) -> Result<FileState> {
        let state = self.get_file(path)?;
        match state.entry.blob {
            Some(_) => Err(Error::BinaryFile(path.to_owned())),
            None => Ok(state),
        }
    }

    /// Checks that a file at `path` would not collide with a file or a directory.
    pub fn check_path_is_free(&self, path: &str) -> Result<()> {
        if self.paths.is_directory(path) {
            return Err(Error::DirectoryExists(path.to_owned()));
        }
        let mut paths = std::iter::once(path).chain(list_parent_directories(path));
        match paths.find(|path| self.paths.find_file(path).is_some()) {
            Some(path) => Err(Error::FileExists(path.to_owned())),
            None => Ok(()),
        }
    }

    /// Returns the state of `file`, which for a removed file has the path that it last claimed.
    pub fn find_last_state(&self, file: FileId, index: &Index) -> Option<FileState> {
        self.find_state(file)
            .or_else(|| self.compute_state(file, index))
    }

    /// Returns the path at which `file` was imported.
    pub fn find_imported_path(&self, file: FileId) -> Option<&Arc<str>> {
        self.imported_files.get(&file).map(|(_, entry)| &entry.path)
    }

    /// Lists the imported files, removed ones included.
    pub fn list_imported_files(&self) -> impl Iterator<Item = (FileId, &ManifestEntry)> {
        self.imported_files
            .iter()
            .map(|(&file, (_, entry))| (file, entry))
    }
}
