//! Converts the files that format 1 recorded without their git filters.

use super::Capture;
use super::index_editor::IndexEditor;
use super::migration::UNFILTERED_KEY;
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::join_path;
use crate::disk::scan::Scope;
use crate::error::Result;
use crate::git::Settings;

impl Capture {
    /// Format 1 recorded a file with a git filter in clear text, which an export would commit. This
    /// makes the next scan record the filter's output instead. Call it inside a transaction.
    pub(super) fn migrate_filtered_files(
        &self,
        index: &mut IndexEditor<'_>,
        settings: &Settings,
    ) -> Result<()> {
        let (Some(repository), Some(true)) =
            (&self.repository, self.database.get_value(UNFILTERED_KEY)?)
        else {
            return Ok(());
        };
        let mut paths = Vec::new();
        for (directory, bytes) in self.database.read_directories(&Scope::All)? {
            let names = DirectoryRecord::decode(&bytes)?.files.into_keys();
            paths.extend(names.map(|name| join_path(&directory, &name)));
        }
        let paths = repository.select_filtered_paths(settings, paths)?;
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
        self.request_scan(paths)?;
        self.database.set_value(UNFILTERED_KEY, &false)
    }
}
