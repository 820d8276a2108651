//! Reads and changes index entries by path, in memory until [`IndexEditor::save`].

use std::collections::HashMap;

use super::database::Database;
use crate::admission::state::{SEEN_FILES_KEY, SeenFiles};
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::split_path;
use crate::error::Result;

pub struct IndexEditor<'a> {
    database: &'a Database,
    records: HashMap<String, DirectoryRecord>,
    forgotten_paths: Vec<String>,
}

impl<'a> IndexEditor<'a> {
    pub fn new(database: &'a Database) -> Self {
        Self::with_records(database, HashMap::new())
    }

    /// `records` replace the stored records of the same directories.
    pub fn with_records(database: &'a Database, records: HashMap<String, DirectoryRecord>) -> Self {
        Self {
            database,
            records,
            forgotten_paths: Vec::new(),
        }
    }

    pub fn into_records(self) -> HashMap<String, DirectoryRecord> {
        self.records
    }

    pub fn get_directory(&mut self, path: &str) -> Result<&mut DirectoryRecord> {
        if !self.records.contains_key(path) {
            let stored = self.database.read_directory(path)?;
            let record = stored
                .map(|bytes| DirectoryRecord::decode(&bytes))
                .transpose()?;
            self.records
                .insert(path.to_owned(), record.unwrap_or_default());
        }
        Ok(self.records.get_mut(path).expect("inserted above"))
    }

    pub fn get_entry(&mut self, path: &str) -> Result<Option<IndexEntry>> {
        let (directory, name) = split_path(path);
        Ok(self.get_directory(directory)?.files.get(name).copied())
    }

    pub fn insert_entry(&mut self, path: &str, entry: IndexEntry) -> Result<()> {
        let (mut directory, name) = split_path(path);
        self.get_directory(directory)?
            .files
            .insert(name.to_owned(), entry);
        while !directory.is_empty() {
            let (parent, name) = split_path(directory);
            let subdirectories = &mut self.get_directory(parent)?.subdirectories;
            if !subdirectories.contains(name) {
                subdirectories.insert(name.to_owned());
            }
            directory = parent;
        }
        Ok(())
    }

    /// Removes the entry. If the file still exists, the next scan decides on it as on any new file.
    pub fn remove_entry(&mut self, path: &str) -> Result<()> {
        let (directory, name) = split_path(path);
        let record = self.get_directory(directory)?;
        record.files.remove(name);
        record.fingerprint = Default::default();
        Ok(())
    }

    /// Removes the entry of a file that stays on disk, so that the next scan records it as a new one.
    pub fn forget_entry(&mut self, path: &str) -> Result<()> {
        if self.get_entry(path)?.is_some() {
            self.forgotten_paths.push(path.to_owned());
        }
        self.remove_entry(path)
    }

    /// Call this inside a database transaction.
    pub fn save(&self) -> Result<()> {
        if !self.forgotten_paths.is_empty() {
            let mut seen: SeenFiles =
                (self.database.get_value(SEEN_FILES_KEY)?).unwrap_or_default();
            (seen.public_files)
                .extend(self.forgotten_paths.iter().map(|path| (path.clone(), None)));
            self.database.set_value(SEEN_FILES_KEY, &seen)?;
        }
        let mut records = self.records.iter();
        records.try_for_each(|(path, record)| self.database.write_directory(path, record))
    }
}
