//! Stored results for each file, which a query computes again only for the files that changed.

use std::marker::PhantomData;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Document, Source};

pub(super) struct FileIndex<T> {
    /// The name under which it is stored. It changes with the layout or the meaning of `T`.
    name: &'static str,
    /// A query decodes only the entries that it uses.
    entries: FxHashMap<FileId, Vec<u8>>,
    /// The files whose entries are not stored yet.
    updated_files: Vec<FileId>,
    /// Whether the stored index is of a later version, which a read of the past must not replace.
    is_stored_newer: bool,
    entry_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> FileIndex<T> {
    pub fn get_entry(&self, file: FileId) -> Option<T> {
        postcard::from_bytes(self.entries.get(&file)?).ok()
    }

    pub fn insert_entry(&mut self, file: FileId, entry: &T) {
        let bytes = postcard::to_extend(entry, Vec::new()).expect("the entry is serializable");
        self.entries.insert(file, bytes);
        self.updated_files.push(file);
    }
}

impl<S: Source> Document<S> {
    /// Loads the entries of the index `name` that are valid for the version `clock`.
    pub(super) fn load_file_index<T>(&mut self, name: &'static str, clock: Clock) -> FileIndex<T> {
        let mut load_entries = || {
            let bytes = self.read_cached(name)?;
            let (version, mut entries): (Frontier, FxHashMap<FileId, &[u8]>) =
                postcard::from_bytes(&bytes).ok()?;
            // Another process may have stored a version that this one does not know yet.
            let stored_clock = self.get_clock(&version).ok()?;
            let changed_files = self.index.diff_files(stored_clock, clock);
            for &file in changed_files.iter().flatten() {
                entries.remove(&self.index.files[file].id);
            }
            let entries = entries
                .into_iter()
                .map(|(file, entry)| (file, entry.to_vec()));
            let is_newer = !changed_files[0].is_empty() && changed_files[1].is_empty();
            Some((
                entries.collect(),
                is_newer && !self.index.branches.has_head_clock(clock),
            ))
        };
        let (entries, is_stored_newer) = load_entries().unwrap_or_default();
        FileIndex {
            name,
            entries,
            updated_files: Vec::new(),
            is_stored_newer,
            entry_type: PhantomData,
        }
    }

    /// Stores `index`, which is valid for `version`, unless its new entries are quick to compute.
    pub(super) fn save_file_index<T>(&mut self, index: &FileIndex<T>, version: &[DeltaId]) {
        let records = index
            .updated_files
            .iter()
            .filter_map(|&file| self.index.files.find_record(file));
        if !index.is_stored_newer
            && records.map(|record| record.splice_count).sum::<u64>()
                >= self.options.snapshot_interval.max(1)
        {
            let bytes = postcard::to_extend(&(version, &index.entries), Vec::new())
                .expect("the index is serializable");
            // A full or read-only disk must not fail the query.
            self.write_cached(index.name, bytes).ok();
        }
    }
}
