//! Converts the files that format 1 recorded without their git filters.

use cdg_delta::FileMode;

use super::Capture;
use super::index_editor::IndexEditor;
use super::migration::UNFILTERED_KEY;
use crate::disk::content::FileContent;
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::join_path;
use crate::disk::scan::Scope;
use crate::error::Result;
use crate::git::{Conversion, Settings};
use crate::layout::LeaseKind;

impl Capture {
    pub fn may_have_unfiltered_files(&self) -> Result<bool> {
        Ok(self.database.get_value(UNFILTERED_KEY)? == Some(true))
    }

    /// Lists the indexed files that have a filter, until [`Self::finish_filter_migration`].
    pub fn list_unmigrated_filtered_paths(&self) -> Result<Vec<String>> {
        match self.may_have_unfiltered_files()? {
            true => {
                let mut paths = self.list_indexed_filtered_paths(&self.get_settings()?)?;
                paths.retain(|path| self.has_file(path));
                Ok(paths)
            }
            false => Ok(Vec::new()),
        }
    }

    pub(super) fn list_indexed_filtered_paths(&self, settings: &Settings) -> Result<Vec<String>> {
        let Some(repository) = &self.repository else {
            return Ok(Vec::new());
        };
        let mut paths = Vec::new();
        for (directory, bytes) in self.database.read_directories(&Scope::All)? {
            let names = DirectoryRecord::decode(&bytes)?.files.into_keys();
            paths.extend(names.map(|name| join_path(&directory, &name)));
        }
        repository.select_filtered_paths(settings, paths)
    }

    /// Returns the paths of those `files`, in their stored form, whose checkout differs from the disk.
    pub fn select_unrestorable_paths(
        &self,
        mut files: Vec<(&str, FileContent)>,
    ) -> Result<Vec<String>> {
        let contents = files.iter_mut().map(|(path, content)| (*path, content));
        let report = self.convert_files(
            &self.get_settings()?,
            Conversion::Smudge,
            contents.collect(),
        )?;
        files.retain(|(path, content)| {
            let read_file = || std::fs::read(self.layout.get_root().join(path));
            content.mode != FileMode::Symlink
                && (report.failures.contains_key(*path)
                    || !read_file().is_ok_and(|bytes| bytes == content.bytes))
        });
        Ok(files.into_iter().map(|(path, _)| path.to_owned()).collect())
    }

    /// Makes the next scan read the files at `paths` again, and so record their filter's output.
    pub fn finish_filter_migration(&self, paths: Vec<String>) -> Result<()> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        let mut index = IndexEditor::new(&self.database);
        let IndexEntry {
            fingerprint,
            disk_digest,
            ..
        } = IndexEntry::UNREAD;
        for path in &paths {
            if let Some(entry) = index.get_entry(path)? {
                index.insert_entry(
                    path,
                    IndexEntry {
                        fingerprint,
                        disk_digest,
                        ..entry
                    },
                )?;
            }
        }
        self.database.run_transaction(|| {
            self.request_scan(paths)?;
            self.database.set_value(UNFILTERED_KEY, &false)?;
            index.save()
        })
    }
}
