//! Stored results for each file, which a query computes again only for the files that changed.

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Document, Source};

pub(super) struct FileIndex<T> {
    /// The name under which it is stored. It changes with the layout or the meaning of `T`.
    name: &'static str,
    entries: FxHashMap<FileId, T>,
    /// The files whose entries are not stored yet.
    updated_files: Vec<FileId>,
}

impl<T> FileIndex<T> {
    pub fn get_entry(&self, file: FileId) -> Option<&T> {
        self.entries.get(&file)
    }

    pub fn insert_entry(&mut self, file: FileId, entry: T) {
        self.entries.insert(file, entry);
        self.updated_files.push(file);
    }
}

impl<S: Source> Document<S> {
    /// Loads the entries of the index `name` that are valid for the version `clock`.
    pub(super) fn load_file_index<T: DeserializeOwned>(
        &mut self,
        name: &'static str,
        clock: Clock,
    ) -> FileIndex<T> {
        let mut load_entries = || {
            let (version, mut entries): (Frontier, FxHashMap<FileId, T>) =
                postcard::from_bytes(&self.read_cached(name)?).ok()?;
            // Another process may have stored a version that this one does not know yet.
            let stored_clock = self.get_clock(&version).ok()?;
            for &file in self.index.diff_files(stored_clock, clock).iter().flatten() {
                entries.remove(&self.index.files[file].id);
            }
            Some(entries)
        };
        FileIndex {
            name,
            entries: load_entries().unwrap_or_default(),
            updated_files: Vec::new(),
        }
    }

    /// Stores `index`, which is valid for `version`, unless its new entries are quick to compute.
    pub(super) fn save_file_index<T: Serialize>(
        &mut self,
        index: &FileIndex<T>,
        version: &[DeltaId],
    ) {
        let records = index
            .updated_files
            .iter()
            .filter_map(|&file| self.index.files.find_record(file));
        if records.map(|record| record.splice_count).sum::<u64>()
            >= self.options.snapshot_interval.max(1)
        {
            let bytes = postcard::to_extend(&(version, &index.entries), Vec::new())
                .expect("the index is serializable");
            // A full or read-only disk must not fail the query.
            self.write_cached(index.name, bytes).ok();
        }
    }
}
